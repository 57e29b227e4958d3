//! Choosing a block's form, and the ranks of its exponents, from a sample.

use std::cmp::Reverse;

use super::{
    FORMS, Form,
    rungs::{RANKED, Ranking, bits_of},
    with_form,
};

/// The sample is so many runs of so many bytes, which are spread over the block.
const RUNS: usize = 16;
const RUN_BYTES: usize = 32;
/// Each run is moved on by this much more than the last, so that they fall in different columns of a matrix.
const SKEW_BYTES: usize = 208;
/// A shorter block stays plain.
const MIN_BYTES: usize = 2 * RUNS * RUN_BYTES;
/// A form is taken if it promises to save one part in this many.
const SAVES_ONE_IN: usize = 12;
/// The commonest exponent's place among those that are ranked. Weights reach much further down from it than up.
const COMMONEST_AT: u8 = 11;
/// The order of exponents that the sample can't tell apart, which is that of a normal distribution.
const USUAL_ORDER: [u8; RANKED] = [11, 10, 12, 9, 8, 7, 13, 6, 5, 4, 14, 3, 2, 15, 1, 0];

/// The first form that shortens the sample enough, if one does.
pub(super) fn choose(block: &[u8]) -> Option<(Form, Ranking)> {
    if block.len() < MIN_BYTES {
        return None;
    }
    let (mut sample, stride) = ([[0; RUN_BYTES]; RUNS], block.len() / RUNS);
    for (run, bytes) in sample.iter_mut().enumerate() {
        let start = (run * stride + run * SKEW_BYTES % (stride - RUN_BYTES)) / 4 * 4;
        bytes.copy_from_slice(&block[start..][..RUN_BYTES]);
    }
    let sample = sample.as_flattened();
    FORMS
        .into_iter()
        .find_map(|form| Some((form, with_form!(form, |WIDTH, BITS| rank::<WIDTH, BITS>(sample))?)))
}

fn rank<const WIDTH: usize, const BITS: usize>(sample: &[u8]) -> Option<Ranking> {
    let (elements, mut counts) = (sample.as_chunks::<WIDTH>().0, [0u16; 256]);
    for element in elements {
        let top = u16::from_le_bytes([element[WIDTH.saturating_sub(2)], element[WIDTH - 1]]);
        counts[usize::from((top << 1 >> (16 - BITS)) as u8)] += 1;
    }
    let most = counts[..1 << BITS].iter().copied().max()?;
    let commonest = counts.iter().position(|count| *count == most)? as u8;
    let (lowest, mut order) = (commonest.wrapping_sub(COMMONEST_AT), USUAL_ORDER);
    let count = |place: u8| usize::from(counts[usize::from(lowest.wrapping_add(place))]);
    order.sort_by_key(|place| Reverse(count(*place)));

    let saved = |(rank, place): (usize, &u8)| count(*place) * (bits_of(RANKED) - bits_of(rank));
    let bits = elements.len() * bits_of(RANKED) - order.iter().enumerate().map(saved).sum::<usize>();
    (bits + 8 * sample.len() / SAVES_ONE_IN <= elements.len() * BITS).then_some(Ranking { lowest, order })
}
