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
/// How far ahead the search asks for both states. Processors don't prefetch across pages by themselves.
const PREFETCH_BYTES: usize = 4096;

/// The scratch memory for comparing and patching sections.
#[derive(Default)]
pub(super) struct SectionCodec {
    pub lists: ListCodec,
    /// The indices of the changed lanes.
    found: Vec<u16>,
}

impl SectionCodec {
    /// Appends the list of the lanes that differ, and returns their number.
    pub fn encode(&mut self, width: usize, old: &[u8], new: &[u8], out: &mut Vec<u8>) -> usize {
        assert!(old.len() == new.len() && old.len() <= SECTION_BYTES);
        let room = old.len() / width + BLOCK;
        if self.found.len() < room {
            self.found.resize(room, 0);
        }
        let (level, blocks, found) = (self.lists.level, &mut *self.lists.blocks, &mut self.found[..]);
        let count = with_vectors!(level, |vectors| with_width!(width, find(vectors, old, new, found)));
        write_number(count, out);
        let found = &found[..count];
        with_vectors!(level, |vectors| with_width!(width, encode(vectors, blocks, found, old, new, out)));
        count
    }

    /// Applies the list at the start of `input`, advances past it, and returns its number of changes.
    pub fn patch(&mut self, width: usize, input: &mut &[u8], bytes: &mut [u8]) -> Result<usize> {
        let (level, blocks) = (self.lists.level, &mut *self.lists.blocks);
        with_vectors!(level, |vectors| with_width!(width, patch(vectors, blocks, input, bytes)))
    }
}

/// Lists the lanes that differ, and returns their number.
#[inline(always)]
fn find<const WIDTH: usize>(vectors: impl Vectors, old: &[u8], new: &[u8], found: &mut [u16]) -> usize {
    let (old, new) = (old.as_chunks::<WIDTH>().0, new.as_chunks::<WIDTH>().0);
    let (old_groups, new_groups) = (old.as_chunks().0, new.as_chunks().0);
    let mut count = 0;
    for group in 0..old_groups.len().min(new_groups.len()) {
        for line in 0..GROUP * WIDTH / LINE_BYTES {
            let ahead = PREFETCH_BYTES + line * LINE_BYTES;
            prefetch(old_groups[group].as_ptr().cast::<u8>().wrapping_add(ahead));
            prefetch(new_groups[group].as_ptr().cast::<u8>().wrapping_add(ahead));
        }
        let marks = vectors.differing(&old_groups[group], &new_groups[group]);
        count += vectors.list_few(marks, (group * GROUP) as u16, &mut found[count..]);
    }
    for lane in old_groups.len() * GROUP..old.len() {
        found[count] = lane as u16;
        count += usize::from(old[lane] != new[lane]);
    }
    count
}

#[inline(always)]
fn encode<const WIDTH: usize>(
    vectors: impl Vectors,
    blocks: &mut BlockCodec,
    found: &[u16],
    old: &[u8],
    new: &[u8],
    out: &mut Vec<u8>,
) {
    let old = old.as_chunks::<WIDTH>().0;
    let new = &new.as_chunks::<WIDTH>().0[..old.len()];
    let (mut indices, mut steps, mut start) = ([0; BLOCK], [0; BLOCK], 0);
    for found in found.chunks(BLOCK) {
        for place in 0..found.len() {
            let lane = usize::from(found[place]);
            indices[place] = lane as u32;
            steps[place] = value(new[lane]) - value(old[lane]);
        }
        pad(&mut indices, &mut steps, found.len());
        out.extend_from_slice(blocks.encode(vectors, start, &indices, &steps, found.len()));
        start = indices[found.len() - 1] + 1;
    }
}

#[inline(always)]
fn patch<const WIDTH: usize>(
    vectors: impl Vectors,
    blocks: &mut BlockCodec,
    input: &mut &[u8],
    bytes: &mut [u8],
) -> Result<usize> {
    let lanes = bytes.as_chunks_mut::<WIDTH>().0;
    let mut list = ListReader::new(input, lanes.len())?;
    let (mut count, mut all_values) = (0, 0);
    while let Some((indices, steps)) = list.next_block(vectors, blocks)? {
        for place in 0..indices.len().min(steps.len()) {
            let lane = &mut lanes[indices[place] as usize];
            let new = value(*lane) + steps[place];
            *lane = *array_mut(&mut new.to_le_bytes());
            all_values |= new;
        }
        count += indices.len();
    }
    if all_values >> (8 * WIDTH) != 0 {
        return Err(Error::invalid("a delta was not made from these bytes: a step leaves its lane's range"));
    }
    Ok(count)
}

#[inline(always)]
fn value<const WIDTH: usize>(lane: [u8; WIDTH]) -> i64 {
    let mut word = [0; 8];
    *array_mut(&mut word) = lane;
    i64::from_le_bytes(word)
}
