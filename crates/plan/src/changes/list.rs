//! A sorted list of changes, to and from bytes: its length, and then its blocks.

use reshard_base::Result;

use super::{
    block::{BLOCK, BlockCodec, pad},
    damaged, ensure,
};
use crate::{
    MAX_EXTENT_BYTES,
    kernel::vectors::{Level, Vectors, with_vectors},
};

/// Changes, in the order of their indices.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Changes {
    /// Where each change is.
    pub indices: Vec<u32>,
    /// For each index, the new value less the old.
    pub steps: Vec<i64>,
}

impl Changes {
    /// The number of changes.
    pub fn len(&self) -> usize {
        self.indices.len()
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.indices.is_empty()
    }

    /// Removes all changes, and keeps their memory.
    pub fn clear(&mut self) {
        self.indices.clear();
        self.steps.clear();
    }

    /// Adds a change after the others.
    pub fn push(&mut self, index: u32, step: i64) {
        self.indices.push(index);
        self.steps.push(step);
    }
}

/// Encodes and decodes lists of changes. It holds only scratch memory, and is meant to be reused.
#[derive(Default)]
pub struct ListCodec {
    pub(crate) level: Level,
    pub(super) blocks: Box<BlockCodec>,
}

impl ListCodec {
    /// Appends a list to `out`.
    ///
    /// # Panics
    /// Unless there is a step for each index, the indices rise and are below [`MAX_EXTENT_BYTES`], and each
    /// step's magnitude is from 1 to `u32::MAX`.
    pub fn encode(&mut self, indices: &[u32], steps: &[i64], out: &mut Vec<u8>) {
        with_vectors!(self.level, |vectors| write_list(vectors, &mut self.blocks, indices, steps, out));
    }

    /// Replaces `out` by the list at the start of `input`, and advances past it. It distrusts the input: what
    /// it gives is fit for [`Self::encode`], and has only indices below `limit`.
    pub fn decode(&mut self, input: &mut &[u8], limit: u32, out: &mut Changes) -> Result<()> {
        out.clear();
        with_vectors!(self.level, |vectors| {
            let mut list = ListReader::new(input, limit as usize)?;
            while let Some((indices, steps)) = list.next_block(vectors, &mut self.blocks)? {
                out.indices.extend_from_slice(indices);
                out.steps.extend_from_slice(steps);
            }
            Ok(())
        })
    }

    /// Whether `code` is exactly the list of these changes.
    pub(super) fn decodes_to(&mut self, mut code: &[u8], lanes: &[u16], steps: &[i64]) -> bool {
        with_vectors!(self.level, |vectors| {
            let Ok(mut list) = ListReader::new(&mut code, MAX_EXTENT_BYTES) else { return false };
            let (mut wrong_lanes, mut wrong_steps) = (u32::from(list.unread != lanes.len()), 0);
            for (lanes, steps) in lanes.chunks(BLOCK).zip(steps.chunks(BLOCK)) {
                let Ok(Some((indices, own_steps))) = list.next_block(vectors, &mut self.blocks) else {
                    return false;
                };
                for at in 0..lanes.len().min(indices.len()) {
                    wrong_lanes |= indices[at] ^ u32::from(lanes[at]);
                }
                for at in 0..steps.len().min(own_steps.len()) {
                    wrong_steps |= own_steps[at] ^ steps[at];
                }
            }
            wrong_lanes == 0 && wrong_steps == 0 && code.is_empty()
        })
    }
}

#[inline(always)]
fn write_list(
    vectors: impl Vectors,
    blocks: &mut BlockCodec,
    indices: &[u32],
    steps: &[i64],
    out: &mut Vec<u8>,
) {
    assert_eq!(indices.len(), steps.len());
    write_number(indices.len(), out);
    let (whole_indices, rest_indices) = indices.as_chunks();
    let (whole_steps, rest_steps) = steps.as_chunks();
    let (mut start, mut padded) = (0, None);
    for block in 0..indices.len().div_ceil(BLOCK) {
        let (indices, steps, count) = if block < whole_indices.len() {
            (&whole_indices[block], &whole_steps[block], BLOCK)
        } else {
            let ((indices, steps), count) = (padded.insert(([0; BLOCK], [0; BLOCK])), rest_indices.len());
            indices[..count].copy_from_slice(rest_indices);
            steps[..count].copy_from_slice(rest_steps);
            pad(indices, steps, count);
            (&*indices, &*steps, count)
        };
        out.extend_from_slice(blocks.encode(vectors, start, indices, steps, count));
        start = indices[count - 1] + 1;
    }
}

/// Reads a list block by block.
pub(super) struct ListReader<'a, 'b> {
    input: &'a mut &'b [u8],
    unread: usize,
    /// The least index that the next change may have.
    start: u32,
    limit: u32,
}

impl<'a, 'b> ListReader<'a, 'b> {
    #[inline(always)]
    pub fn new(input: &'a mut &'b [u8], limit: usize) -> Result<Self> {
        let (unread, limit) = (read_number(input)?, limit.min(MAX_EXTENT_BYTES));
        ensure(unread <= limit, "it has more changes than lanes")?;
        Ok(Self { input, unread, start: 0, limit: limit as u32 })
    }

    /// The indices and steps of the next block, unless the list has ended.
    #[inline(always)]
    pub fn next_block<'c>(
        &mut self,
        vectors: impl Vectors,
        blocks: &'c mut BlockCodec,
    ) -> Result<Option<(&'c [u32], &'c [i64])>> {
        if self.unread == 0 {
            return Ok(None);
        }
        let count = self.unread.min(BLOCK);
        let (indices, steps) = blocks.decode(vectors, self.input, self.start..self.limit, count)?;
        self.unread -= count;
        self.start = indices[count - 1] + 1;
        Ok(Some((indices, steps)))
    }
}

/// A number takes seven bits a byte, lowest first, and this bit says that more follow.
const MORE: u8 = 0x80;
/// No length or count in a delta takes more bytes.
const MAX_NUMBER_BYTES: usize = 4;

#[inline(always)]
pub(crate) fn write_number(mut number: usize, out: &mut Vec<u8>) {
    while number >= usize::from(MORE) {
        out.push(number as u8 | MORE);
        number >>= 7;
    }
    out.push(number as u8);
}

pub(crate) fn read_number(input: &mut &[u8]) -> Result<usize> {
    let mut number = 0;
    for place in 0..MAX_NUMBER_BYTES {
        let byte = *input.split_off_first().ok_or_else(|| damaged("it is cut short"))?;
        number |= usize::from(byte & !MORE) << (7 * place);
        if byte & MORE == 0 {
            return Ok(number);
        }
    }
    Err(damaged("a number is too long"))
}
