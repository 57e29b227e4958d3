//! The passes over one section's lanes: finding its changes, and applying them.

use reshard_base::{Error, Result};

use super::{
    ListCodec, SECTION_BYTES,
    block::{BLOCK, BlockCodec, pad},
    list::{ListReader, write_number},
    vectors::{GROUP, Level, Vectors, array_mut, prefetch, with_vectors},
};

/// Calls a function that is generic over the width of lanes.
macro_rules! with_width {
    ($width:expr, $function:ident($($argument:expr),*)) => {
        match $width {
            1 => $function::<1>($($argument),*),
            2 => $function::<2>($($argument),*),
            _ => $function::<4>($($argument),*),
        }
    };
}

const LINE_BYTES: usize = 64;
/// The passes over a section ask for the next pair of lines after this many bytes, or this many changes.
/// At 2% changed, that spreads a section's worth over all of them.
const BYTES_PER_PREFETCH: usize = 256;
const CHANGES_PER_PREFETCH: usize = 4;

/// Fetches the memory that follows both states of a section, while the processor works on the section itself.
#[derive(Clone, Copy)]
pub(super) struct Ahead {
    starts: [*const u8; 2],
    fetched: usize,
    len: usize,
}

impl Ahead {
    pub const NOTHING: Self = Self { starts: [std::ptr::null(); 2], fetched: 0, len: 0 };

    pub fn after(old: &[u8], new: &[u8]) -> Self {
        Self { starts: [old.as_ptr_range().end, new.as_ptr_range().end], fetched: 0, len: old.len() }
    }

    #[inline(always)]
    fn step(&mut self) {
        if self.fetched < self.len {
            prefetch(self.starts[0].wrapping_add(self.fetched));
            prefetch(self.starts[1].wrapping_add(self.fetched));
            self.fetched += LINE_BYTES;
        }
    }
}

/// The scratch memory for comparing and patching sections.
#[derive(Default)]
pub(super) struct SectionCodec {
    pub lists: ListCodec,
    /// The indices of the changed lanes.
    found: Vec<u16>,
}

impl SectionCodec {
    /// Appends the list of the lanes that differ, and returns their number.
    pub fn encode(
        &mut self,
        width: usize,
        old: &[u8],
        new: &[u8],
        ahead: &mut Ahead,
        out: &mut Vec<u8>,
    ) -> usize {
        assert!(old.len() == new.len() && old.len() <= SECTION_BYTES);
        let room = old.len() / width + BLOCK;
        if self.found.len() < room {
            self.found.resize(room, 0);
        }
        let (level, blocks, found) = (self.lists.level, &mut *self.lists.blocks, &mut self.found[..]);
        let count = with_vectors!(level, |vectors| with_width!(width, find(vectors, old, new, ahead, found)));
        write_number(count, out);
        let found = &found[..count];
        with_vectors!(level, |vectors| with_width!(
            width,
            encode(vectors, blocks, found, old, new, ahead, out)
        ));
        count
    }

    /// Applies the list at the start of `input`, advances past it, and returns its number of changes.
    pub fn patch(
        &mut self,
        width: usize,
        input: &mut &[u8],
        bytes: &mut [u8],
        ahead: &mut Ahead,
    ) -> Result<usize> {
        let (level, blocks) = (self.lists.level, &mut *self.lists.blocks);
        with_vectors!(level, |vectors| with_width!(width, patch(vectors, blocks, input, bytes, ahead)))
    }

    /// Whether two states are equal. It shares no logic with the search for changes, which it checks.
    pub fn are_equal(&self, old: &[u8], new: &[u8], ahead: &mut Ahead) -> bool {
        with_vectors!(self.lists.level, |_vectors| are_equal(old, new, *ahead))
    }
}

/// Lists the lanes that differ, and returns their number.
#[inline(always)]
fn find<const WIDTH: usize>(
    vectors: impl Vectors,
    old: &[u8],
    new: &[u8],
    shared_ahead: &mut Ahead,
    found: &mut [u16],
) -> usize {
    let (old, new) = (old.as_chunks::<WIDTH>().0, new.as_chunks::<WIDTH>().0);
    let (old_groups, new_groups) = (old.as_chunks().0, new.as_chunks().0);
    // A copy can stay in registers.
    let (mut count, mut ahead) = (0, *shared_ahead);
    for group in 0..old_groups.len().min(new_groups.len()) {
        if (group * GROUP * WIDTH).is_multiple_of(BYTES_PER_PREFETCH) {
            ahead.step();
        }
        let marks = vectors.differing(&old_groups[group], &new_groups[group]);
        count += vectors.list_few(marks, (group * GROUP) as u16, &mut found[count..]);
    }
    for lane in old_groups.len() * GROUP..old.len() {
        found[count] = lane as u16;
        count += usize::from(old[lane] != new[lane]);
    }
    *shared_ahead = ahead;
    count
}

#[inline(always)]
fn encode<const WIDTH: usize>(
    vectors: impl Vectors,
    blocks: &mut BlockCodec,
    found: &[u16],
    old: &[u8],
    new: &[u8],
    shared_ahead: &mut Ahead,
    out: &mut Vec<u8>,
) {
    let old = old.as_chunks::<WIDTH>().0;
    let new = &new.as_chunks::<WIDTH>().0[..old.len()];
    let (mut indices, mut steps, mut start, mut ahead) = ([0; BLOCK], [0; BLOCK], 0, *shared_ahead);
    for found in found.chunks(BLOCK) {
        for place in 0..found.len() {
            if place.is_multiple_of(CHANGES_PER_PREFETCH) {
                ahead.step();
            }
            let lane = usize::from(found[place]);
            indices[place] = lane as u32;
            steps[place] = value(new[lane]) - value(old[lane]);
        }
        pad(&mut indices, &mut steps, found.len());
        out.extend_from_slice(blocks.encode(vectors, start, &indices, &steps, found.len()));
        start = indices[found.len() - 1] + 1;
    }
    *shared_ahead = ahead;
}

#[inline(always)]
fn patch<const WIDTH: usize>(
    vectors: impl Vectors,
    blocks: &mut BlockCodec,
    input: &mut &[u8],
    bytes: &mut [u8],
    shared_ahead: &mut Ahead,
) -> Result<usize> {
    let lanes = bytes.as_chunks_mut::<WIDTH>().0;
    let mut list = ListReader::new(input, lanes.len())?;
    let (mut count, mut all_values, mut ahead) = (0, 0, *shared_ahead);
    while let Some((indices, steps)) = list.next_block(vectors, blocks)? {
        for place in 0..indices.len().min(steps.len()) {
            if place.is_multiple_of(CHANGES_PER_PREFETCH) {
                ahead.step();
            }
            let lane = &mut lanes[indices[place] as usize];
            let new = value(*lane) + steps[place];
            *lane = *array_mut(&mut new.to_le_bytes());
            all_values |= new;
        }
        count += indices.len();
    }
    *shared_ahead = ahead;
    if all_values >> (8 * WIDTH) != 0 {
        return Err(Error::invalid("a delta was not made from these bytes: a step leaves its lane's range"));
    }
    Ok(count)
}

#[inline(always)]
fn are_equal(old: &[u8], new: &[u8], mut ahead: Ahead) -> bool {
    let (old_spans, old_rest) = old.as_chunks::<BYTES_PER_PREFETCH>();
    let (new_spans, new_rest) = new.as_chunks::<BYTES_PER_PREFETCH>();
    let mut differences = [0; LINE_BYTES];
    for span in 0..old_spans.len().min(new_spans.len()) {
        ahead.step();
        for line in (0..BYTES_PER_PREFETCH).step_by(LINE_BYTES) {
            for byte in 0..LINE_BYTES {
                differences[byte] |= old_spans[span][line + byte] ^ new_spans[span][line + byte];
            }
        }
    }
    old.len() == new.len() && differences == [0; LINE_BYTES] && old_rest == new_rest
}

#[inline(always)]
fn value<const WIDTH: usize>(lane: [u8; WIDTH]) -> i64 {
    let mut word = [0; 8];
    *array_mut(&mut word) = lane;
    i64::from_le_bytes(word)
}
