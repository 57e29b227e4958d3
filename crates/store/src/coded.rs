//! The body of a coded extent file. See `journal/coding-on-disks.md`.
//!
//! Each chunk has a *slot*, and the slots begin at even distances, the *stride*. So one number says where all chunks are, the
//! two copies of an extent are the same byte for byte, and freed files fit the next publish.
//!
//! A slot has a *mark*, the chunk's [blocks](floats), zeros, and the mark again. The mark is the extent's length and the
//! stride, with their checksum. It is read only from a file that has lost its header.

mod mixed;

use std::ops::Range;

pub(super) use mixed::join_chunk;
use reshard_base::checksum;
use reshard_plan::{CHUNK_BYTES, MAX_EXTENT_BYTES, floats};

use crate::parity::BLOCK_BYTES;

/// A stride is a multiple of this.
pub(super) const STRIDE_STEP_BYTES: usize = 16 << 10;
pub(super) const MARK_BYTES: usize = 16;
/// An extent is coded only if that saves one part in this many.
const SAVES_ONE_IN: usize = 16;
const MAX_STRIDE_BYTES: usize = CHUNK_BYTES - CHUNK_BYTES / SAVES_ONE_IN;
/// The room that [`Coded::encode`] needs.
pub(super) const MAX_ROOM_BYTES: usize = MAX_EXTENT_BYTES + BLOCK_BYTES;

/// Where the chunks of a coded file are.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Coded {
    /// The extent's length.
    pub len: u32,
    pub stride: u32,
}

/// Whether an extent that starts with these bytes, and has at least a chunk, is likely to be coded. That depends on
/// nothing but the bytes, so that all its copies get one form.
pub(super) fn may_be_coded(bytes: &[u8]) -> bool {
    let chunks = bytes.as_chunks::<CHUNK_BYTES>().0;
    !chunks.is_empty() && chunks.iter().all(|chunk| floats::is_worth_coding(chunk))
}

/// The most that a chunk of this length takes of its slot.
pub(super) fn max_slot_len(chunk_len: usize) -> usize {
    2 * MARK_BYTES + floats::max_coded_len(chunk_len)
}

/// Fills a chunk from its slot. Damage gives `None` or wrong bytes.
pub(super) fn decode_slot(slot: &[u8], chunk: &mut [u8]) -> Option<()> {
    floats::decode(slot.get(MARK_BYTES..)?, chunk).map(drop)
}

impl Coded {
    /// Gives `None` for numbers that no store writes.
    pub fn new(len: u32, stride: u32) -> Option<Self> {
        let is_valid = (CHUNK_BYTES..=MAX_EXTENT_BYTES).contains(&(len as usize))
            && (1..=MAX_STRIDE_BYTES).contains(&(stride as usize))
            && (stride as usize).is_multiple_of(STRIDE_STEP_BYTES);
        is_valid.then_some(Self { len, stride })
    }

    /// Each form that an extent of this length may have.
    pub fn all(len: u32) -> impl Iterator<Item = Self> {
        (0..=MAX_STRIDE_BYTES as u32)
            .step_by(STRIDE_STEP_BYTES)
            .filter_map(move |stride| Self::new(len, stride))
    }

    /// What a mark says, if it is one.
    pub fn of_mark(mark: &[u8; MARK_BYTES]) -> Option<Self> {
        let word = |at: usize| u32::from_le_bytes(mark.as_chunks().0[at]);
        Self::new(word(0), word(1)).filter(|coded| coded.mark() == *mark)
    }

    pub fn body_len(self) -> usize {
        self.slot(self.chunks() - 1).end
    }

    /// A chunk's place in the body. A short last chunk has a slot that would hold it plain.
    pub fn slot(self, chunk: usize) -> Range<usize> {
        let (stride, chunk_len) =
            (self.stride as usize, CHUNK_BYTES.min(self.len as usize - chunk * CHUNK_BYTES));
        chunk * stride..chunk * stride + stride.min(max_slot_len(chunk_len).next_multiple_of(BLOCK_BYTES))
    }

    /// Writes an extent's body to the start of `room`, unless that would save too little.
    pub fn encode(bytes: &[u8], room: &mut [u8]) -> Option<Self> {
        // Chunks differ little, so the first mostly settles the stride, and none has to move.
        let (mut coded, mut places) = (Self::new(bytes.len() as u32, STRIDE_STEP_BYTES as u32)?, Vec::new());
        for (chunk, bytes) in bytes.chunks(CHUNK_BYTES).enumerate() {
            let start = coded.slot(chunk).start + MARK_BYTES;
            let len = floats::encode(bytes, &mut room[start..]);
            let needed = (len + 2 * MARK_BYTES).next_multiple_of(STRIDE_STEP_BYTES) as u32;
            coded = Self::new(coded.len, coded.stride.max(needed))?;
            places.push(start..start + len);
        }
        if coded.body_len() > bytes.len() - bytes.len() / SAVES_ONE_IN {
            return None;
        }
        for (chunk, place) in places.into_iter().enumerate().rev() {
            let Range { start, end } = coded.slot(chunk);
            if place.start != start + MARK_BYTES {
                room.copy_within(place.clone(), start + MARK_BYTES);
            }
            room[start..][..MARK_BYTES].copy_from_slice(&coded.mark());
            room[start + MARK_BYTES + place.len()..end - MARK_BYTES].fill(0);
            room[end - MARK_BYTES..end].copy_from_slice(&coded.mark());
        }
        Some(coded)
    }

    fn chunks(self) -> usize {
        (self.len as usize).div_ceil(CHUNK_BYTES)
    }

    fn mark(self) -> [u8; MARK_BYTES] {
        let numbers = u64::from(self.len) | u64::from(self.stride) << 32;
        (u128::from(numbers) | u128::from(checksum(&numbers.to_le_bytes())) << 64).to_le_bytes()
    }
}
