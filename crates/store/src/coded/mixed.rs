//! Making a chunk from the scraps of two damaged files, each of which may be plain or coded.

use std::ops::Range;

use reshard_base::checksum;
use reshard_plan::floats::{self, BLOCK_BYTES};
use reshard_wire::salvage::Scraps;

use super::{MARK_BYTES, decode_slot};

/// The most blocks that are tried for a plain and a coded file. It is enough for ten that may come from either.
const MAX_TRIES: usize = 1 << 14;

/// The `len` bytes with this checksum, if the files have them between them. Nothing says which form either has.
pub(crate) fn join_chunk(files: [&Scraps; 2], len: usize, sum: u64) -> Option<Vec<u8>> {
    let [first, second] = files;
    let mut chunk = vec![0; len];
    let mut gives_chunk = |bytes: &[u8]| {
        if checksum(&bytes[..len]) == sum {
            chunk.copy_from_slice(&bytes[..len]);
            return true;
        }
        decode_slot(bytes, &mut chunk).is_some() && checksum(&chunk) == sum
    };
    let is_found = first.join(second, &mut gives_chunk).is_some()
        || [[first, second], [second, first]].into_iter().any(|[plain, coded]| {
            Mixed { plain, coded, chunk: &mut chunk, sum, tries: 0..MAX_TRIES }.fill(0, MARK_BYTES)
        });
    is_found.then_some(chunk)
}

/// A search for each block of a chunk in a plain file or in a coded one.
///
/// The same bytes always give the same block. So the blocks that have been found tell where the next is in the coded
/// file, however damaged that is up to there.
struct Mixed<'a> {
    plain: &'a Scraps,
    coded: &'a Scraps,
    chunk: &'a mut [u8],
    sum: u64,
    tries: Range<usize>,
}

impl Mixed<'_> {
    /// Tells whether the chunk can be completed from `start` on, whose block is at `coded_at`.
    fn fill(&mut self, start: usize, coded_at: usize) -> bool {
        if start >= self.chunk.len() {
            return checksum(self.chunk) == self.sum;
        }
        let span = start..self.chunk.len().min(start + BLOCK_BYTES);
        self.guesses(span.clone(), coded_at).into_iter().any(|guess| {
            self.chunk[span.clone()].copy_from_slice(&guess);
            self.tries.next().is_some() && {
                let coded_len = floats::encode(&guess, &mut vec![0; floats::max_coded_len(guess.len())]);
                self.fill(span.end, coded_at + coded_len)
            }
        })
    }

    /// What a block may be, the likeliest first.
    fn guesses(&self, span: Range<usize>, coded_at: usize) -> Vec<Vec<u8>> {
        let (plain, mut decoded) = (self.plain.bytes[span.clone()].to_vec(), vec![0; span.len()]);
        let inside = |at: u32| (at as usize).clamp(span.start, span.end) - span.start;
        let doubtful = self.plain.doubtful.iter().map(|range| inside(range.start)..inside(range.end));
        let doubtful = Vec::from_iter(doubtful.filter(|range| !range.is_empty()));
        let block = self.coded.bytes.get(coded_at..).filter(|_| !doubtful.is_empty());
        if block.and_then(|block| floats::decode(block, &mut decoded)).is_none() {
            return vec![plain];
        }
        // Most damage to a coded block spoils only the elements that it has hit.
        let mut patched = plain.clone();
        doubtful.into_iter().for_each(|range| patched[range.clone()].copy_from_slice(&decoded[range]));
        let mut guesses = vec![patched, plain];
        guesses.dedup();
        guesses
    }
}
