//! The passes over one section's lanes: finding its changes, and applying them.

use reshard_base::{Error, Result};

use super::{
    ListCodec, SECTION_BYTES,
    block::{BLOCK, BlockCodec},
    list::{ListReader, write_number},
    vectors::{GROUP, Level, Vectors, with_vectors},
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
        let room = old.len() / width + GROUP;
        if self.found.len() < room {
            self.found.resize(room, 0);
        }
        let (blocks, found) = (&mut *self.lists.blocks, &mut self.found[..]);
        with_vectors!(self.lists.level, |vectors| with_width!(
            width,
            encode(vectors, blocks, found, old, new, out)
        ))
    }

    /// Applies the list at the start of `input`, advances past it, and returns its number of changes.
    pub fn patch(&mut self, width: usize, input: &mut &[u8], bytes: &mut [u8]) -> Result<usize> {
        let blocks = &mut *self.lists.blocks;
        with_vectors!(self.lists.level, |vectors| with_width!(width, patch(vectors, blocks, input, bytes)))
    }
}

#[inline(always)]
fn encode<const WIDTH: usize>(
    vectors: impl Vectors,
    blocks: &mut BlockCodec,
    found: &mut [u16],
    old: &[u8],
    new: &[u8],
    out: &mut Vec<u8>,
) -> usize {
    let old = old.as_chunks::<WIDTH>().0;
    let new = &new.as_chunks::<WIDTH>().0[..old.len()];
    let count = find(vectors, old, new, found);
    write_number(count, out);
    let (mut indices, mut steps, mut start) = ([0; BLOCK], [0; BLOCK], 0);
    for found in found[..count].chunks(BLOCK) {
        let (indices, steps) = (&mut indices[..found.len()], &mut steps[..found.len()]);
        for (index, &lane) in indices.iter_mut().zip(found) {
            *index = u32::from(lane);
        }
        for (step, &lane) in steps.iter_mut().zip(found) {
            *step = value(new[usize::from(lane)]) - value(old[usize::from(lane)]);
        }
        out.extend_from_slice(blocks.encode(vectors, start, indices, steps));
        start = indices[found.len() - 1] + 1;
    }
    count
}

/// Lists the lanes that differ, and returns their number.
#[inline(always)]
fn find<const WIDTH: usize>(
    vectors: impl Vectors,
    old: &[[u8; WIDTH]],
    new: &[[u8; WIDTH]],
    found: &mut [u16],
) -> usize {
    let (old_groups, new_groups) = (old.as_chunks().0, new.as_chunks().0);
    let mut count = 0;
    for (group, (old, new)) in old_groups.iter().zip(new_groups).enumerate() {
        count += vectors.list_few(vectors.differing(old, new), (group * GROUP) as u16, &mut found[count..]);
    }
    for lane in old_groups.len() * GROUP..old.len() {
        found[count] = lane as u16;
        count += usize::from(old[lane] != new[lane]);
    }
    count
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
        for (&index, &step) in indices.iter().zip(steps) {
            let lane = &mut lanes[index as usize];
            let new = value(*lane) + step;
            lane.copy_from_slice(&new.to_le_bytes()[..WIDTH]);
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
    word[..WIDTH].copy_from_slice(&lane);
    i64::from_le_bytes(word)
}
