//! A cut that is made of the cuts of strands. It goes only from a node to its readers.
//!
//! It starts with the number of strands plus [`WOVEN`]. Their places follow, and then each one's cut after its length.

use std::{cell::RefCell, ops::Range};

use reshard_base::{Result, decode, encode};

use super::{MAX_RUNS, MAX_STRANDS};
use crate::{
    Stencil, Sum,
    changes::{Decoded, SectionCodec, read_number, write_number},
    codec::{damaged, ensure},
    cut::{self, Section, WOVEN},
    kernel::vectors::{Level, Vectors, with_vectors},
};

const WHAT: &str = "a woven cut";

thread_local! {
    static STRANDS: RefCell<Vec<Decoded>> = RefCell::default();
}

/// Lanes that follow one another both in a strand and in the view.
struct Run {
    /// In the view's packed bytes.
    bytes: Range<u32>,
    width: u32,
    strand: usize,
    /// Where it starts in the strand.
    first_byte: u32,
    first_lane: u32,
    /// Its part of the strand's list.
    listed: Range<usize>,
}

pub(super) fn header<'a>(places: impl ExactSizeIterator<Item = &'a Stencil>) -> Vec<u8> {
    let mut header = Vec::new();
    write_number(WOVEN + places.len(), &mut header);
    places.for_each(|place| put(&encode(place), &mut header));
    header
}

pub(super) fn join(header: &[u8], cuts: &[&[u8]]) -> Vec<u8> {
    let mut woven = Vec::with_capacity(header.len() + cuts.iter().map(|cut| cut.len() + 4).sum::<usize>());
    woven.extend_from_slice(header);
    cuts.iter().for_each(|cut| put(cut, &mut woven));
    woven
}

fn put(bytes: &[u8], out: &mut Vec<u8>) {
    write_number(bytes.len(), out);
    out.extend_from_slice(bytes);
}

fn take<'a>(input: &mut &'a [u8]) -> Result<&'a [u8]> {
    let len = read_number(input)?;
    input.split_off(..len).ok_or_else(|| damaged(WHAT, "it is cut short"))
}

/// The number of strands in a cut, if it is woven.
pub(crate) fn strands(mut cut: &[u8]) -> Option<usize> {
    read_number(&mut cut).ok()?.checked_sub(WOVEN).filter(|count| (1..=MAX_STRANDS).contains(count))
}

/// [`cut::read`] for a woven cut. The value is the sum of its strands'. They must fill the stencil exactly.
pub(crate) fn read(
    codec: &mut SectionCodec,
    mut cut: &[u8],
    stencil: &Stencil,
    out: &mut Decoded,
) -> Result<Sum> {
    let (count, input) = (read_number(&mut cut)? - WOVEN, &mut cut);
    let places = (0..count).map(|_| decode(take(input)?, WHAT)).collect::<Result<Vec<Stencil>>>()?;
    let (mut bytes, mut runs) = (0, 0);
    for place in &places {
        bytes += u64::from(place.check(stencil.bytes())?);
        runs += place.runs();
    }
    ensure(bytes == stencil.bytes() && runs <= MAX_RUNS, WHAT, "its strands don't fill its piece")?;
    STRANDS.with_borrow_mut(|strands| {
        strands.resize_with(strands.len().max(count), Decoded::default);
        let (mut value, mut runs) = (Sum::default(), Vec::with_capacity(runs as usize));
        for (number, (place, strand)) in places.iter().zip(&mut *strands).enumerate() {
            value += cut::read_plain(codec, take(input)?, place, strand)?;
            list_runs(number, place, strand, &mut runs);
        }
        ensure(input.is_empty(), WHAT, "it has bytes after its end")?;
        runs.sort_by_key(|run| run.bytes.start);
        interleave(codec.lists.level, &strands[..count], &runs, stencil, out).map(|()| value)
    })
}

fn list_runs(strand: usize, place: &Stencil, changes: &Decoded, runs: &mut Vec<Run>) {
    let (mut first_byte, mut first_lane, mut next) = (0, 0, 0);
    for (width, bytes) in place.each_run() {
        let (len, rest) = (bytes.len() as u32, &changes.list.indices[next..]);
        // A run has at most one change for each of its lanes.
        let rest = &rest[..rest.len().min((len / width) as usize)];
        let listed = next..next + rest.partition_point(|offset| *offset < first_byte + len);
        next = listed.end;
        runs.push(Run { bytes, width, strand, first_byte, first_lane, listed });
        (first_byte, first_lane) = (first_byte + len, first_lane + len / width);
    }
}

/// `runs` are in the order of the view.
fn interleave(
    level: Level,
    strands: &[Decoded],
    runs: &[Run],
    stencil: &Stencil,
    out: &mut Decoded,
) -> Result<()> {
    let (sections, mut end) = (Vec::from_iter(stencil.sections()), 0);
    out.clear();
    out.deepen(strands.iter().map(|strand| strand.layers().len()).max().unwrap_or(0), stencil.lanes());
    for run in runs {
        let has_run = |it: &&Section| {
            it.width == run.width
                && it.first_byte <= run.bytes.start
                && run.bytes.end <= it.first_byte + it.lanes * it.width
        };
        let section = sections.iter().find(has_run).filter(|_| run.bytes.start == end);
        let section = section.ok_or_else(|| damaged(WHAT, "its strands don't fill its piece"))?;
        let (strand, shift) = (&strands[run.strand], run.bytes.start.wrapping_sub(run.first_byte));
        out.list
            .indices
            .extend(strand.list.indices[run.listed.clone()].iter().map(|it| it.wrapping_add(shift)));
        out.list.steps.extend_from_slice(&strand.list.steps[run.listed.clone()]);
        let lane = (section.first_lane + (run.bytes.start - section.first_byte) / run.width) as usize;
        let (first, len) = (run.first_lane as usize, run.bytes.len() / run.width as usize);
        for (from, to) in strand.layers().iter().zip(out.layers_mut()) {
            let from = from.indexed();
            with_vectors!(level, |_vectors| {
                let digits = from.digits_in(from.rank(first)..from.rank(first + len));
                to.fill(
                    lane,
                    digits.len(),
                    #[inline(always)]
                    |filler| {
                        from.for_groups(first, len, |_, lanes, marks, _| filler.add_marks(marks, lanes));
                        filler.add_digits(digits);
                    },
                );
            });
        }
        end = run.bytes.end;
    }
    out.index(level);
    Ok(())
}
