//! What a writer takes of an extent's bytes and of its delta, so that a store can tell if either was damaged since.

use reshard_base::checksum;

use crate::{CHUNK_BYTES, Sum, kernel::extend_checksum};

/// [`checksum`], but quicker for many bytes on a processor without AVX-512.
pub fn chunk_checksum(chunk: &[u8]) -> u64 {
    extend_checksum(0, chunk)
}

/// What an extent's bytes must give.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Checksums {
    /// The checksum of each chunk.
    pub chunks: Vec<u64>,
    /// The linear sum of all the bytes. It is read from them: one that follows from a delta would prove nothing of that.
    pub linear: Sum,
    /// The checksum of `chunks` as they were taken. Without the base, nothing else could show damage to one of them.
    pub guard: u64,
}

impl Checksums {
    /// Guards checksums that have just been taken.
    pub fn new(chunks: Vec<u64>, linear: Sum) -> Self {
        Self { guard: Self::guard_of(&chunks), chunks, linear }
    }

    /// Reads a whole extent.
    pub fn of(bytes: &[u8]) -> Self {
        let mut sums = Self::default();
        for (number, chunk) in bytes.chunks(CHUNK_BYTES).enumerate() {
            sums.push(chunk_checksum(chunk));
            sums.linear += Sum::of_bytes(chunk, number * CHUNK_BYTES);
        }
        sums
    }

    /// The [`guard`](Self::guard) of these chunks' checksums.
    pub fn guard_of(chunks: &[u64]) -> u64 {
        chunks.iter().copied().fold(0, extend_guard)
    }

    /// Adds the next chunk's checksum, and guards it at once.
    pub(crate) fn push(&mut self, chunk: u64) {
        self.guard = extend_guard(self.guard, chunk);
        self.chunks.push(chunk);
    }
}

fn extend_guard(guard: u64, chunk: u64) -> u64 {
    checksum([guard, chunk].map(u64::to_le_bytes).as_flattened())
}

/// A delta's bytes, and the checksum that they had when they were proved. It is never taken again.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Summed {
    /// See [`Delta`](crate::Delta).
    pub bytes: Vec<u8>,
    /// Their checksum.
    pub checksum: u64,
}

impl Summed {
    /// Checksums a delta whose proof is still to come.
    pub fn new(bytes: Vec<u8>) -> Self {
        Self { checksum: checksum(&bytes), bytes }
    }
}
