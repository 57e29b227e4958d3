//! Rebuilding an extent from its chain, one chunk at a time, so that all its deltas are applied in the core's cache.

use std::{
    ops::Range,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use parking_lot::Mutex;
use reshard_memory::Buffer;
use reshard_plan::{CHUNK_BYTES, Delta};
use reshard_proto::{Durability, PublishId};

use super::{
    copy::ExtentCopy,
    fault::Fault,
    file::{Files, chunk_len},
    header::COUNT_MODULUS,
    index::Index,
};

/// How many deltas a chain takes between two folds, if they are short.
pub(super) const CHAIN_LENGTH: u32 = 32;
/// A fold for length leaves at most this many deltas on its new base.
pub(super) const RECENT_DELTAS: usize = 8;
/// A chain with this many deltas takes no more until it is folded.
pub(super) const MAX_CHAIN_LENGTH: usize = 2 * CHAIN_LENGTH as usize;

/// A whole copy and the deltas after it, oldest first. Its files aren't reused while it lives.
#[derive(Clone)]
pub(super) struct Chain {
    pub base: Arc<ExtentCopy>,
    pub deltas: Vec<Arc<ExtentCopy>>,
}

impl Chain {
    /// The copy of the state that the chain gives.
    pub fn head(&self) -> &Arc<ExtentCopy> {
        self.deltas.last().unwrap_or(&self.base)
    }

    /// The [`count`](reshard_proto::chain::Link::count) of the next delta.
    pub fn next_count(&self, index: &Index) -> u32 {
        let delta = index.delta(self.head().state());
        let last = delta.and_then(|delta| delta.link.as_ref()).map_or(0, |link| link.count);
        last.wrapping_add(1) % COUNT_MODULUS
    }

    /// Oldest first.
    pub fn copies(&self) -> impl DoubleEndedIterator<Item = &Arc<ExtentCopy>> {
        std::iter::once(&self.base).chain(&self.deltas)
    }

    /// The copies that must be on the disk, oldest first. Those below a file always must.
    pub fn due_on_disk(&self, durability: Durability) -> impl Iterator<Item = &Arc<ExtentCopy>> {
        let may_stay = |copy: &&Arc<ExtentCopy>| durability == Durability::Memory && !copy.is_on_disk();
        self.copies().take(1 + self.deltas.len() - self.copies().rev().take_while(may_stay).count())
    }

    /// Whether all of it is checked, and as durable as asked.
    pub fn is_settled(&self, durability: Durability) -> bool {
        self.copies().all(|copy| copy.checked.load(Relaxed))
            && self.due_on_disk(durability).all(|copy| copy.is_on_disk())
    }

    /// Loads the deltas, and lets `work` read the head's chunks. It starts from the newest state that is in memory.
    pub fn read<T>(
        &self,
        index: &Mutex<Index>,
        work: impl FnOnce(&Rebuilder) -> Result<T, Fault>,
    ) -> Result<T, Fault> {
        let cached =
            |(skipped, copy): (usize, &Arc<ExtentCopy>)| Some((skipped, copy.memory.lock().clone()?));
        let (skipped, start) = self.copies().enumerate().filter_map(cached).last().unzip();
        let copies = &self.deltas[skipped.unwrap_or(0)..];
        let bytes = copies.iter().map(|copy| copy.read_delta(index)).collect::<Result<Vec<_>, _>>()?;
        let mut deltas = Vec::new();
        for (copy, (bytes, _)) in copies.iter().zip(&bytes) {
            deltas.push((copy, Delta::parse(bytes).map_err(|error| blame(index, copy, &error.message))?));
        }
        work(&Rebuilder { index, chain: self, start, deltas })
    }
}

/// Gives the chunks of a chain's head, each checked against its seal.
pub(super) struct Rebuilder<'a> {
    index: &'a Mutex<Index>,
    chain: &'a Chain,
    /// What the deltas are applied to, if not the base's file.
    start: Option<Arc<Buffer>>,
    deltas: Vec<(&'a Arc<ExtentCopy>, Delta<'a>)>,
}

impl Rebuilder<'_> {
    /// Fills `bytes` with the chunks from `first_chunk` on.
    pub fn fill(&self, first_chunk: usize, bytes: &mut [u8]) -> Result<(), Fault> {
        if self.deltas.is_empty() {
            return self.read_start(first_chunk, bytes);
        }
        for (chunk, bytes) in (first_chunk..).zip(bytes.chunks_mut(CHUNK_BYTES)) {
            self.read_start(chunk, bytes)?;
            if !self.chain.head().seal.is_reached(chunk, bytes, self.deltas.iter().map(|(_, delta)| delta)) {
                self.fill_step_by_step(chunk, bytes)?;
            }
        }
        Ok(())
    }

    /// Shows `visit` each chunk that `span` touches, with its offset.
    pub fn scan(
        &self,
        files: &Files,
        span: Range<usize>,
        mut visit: impl FnMut(&[u8], usize),
    ) -> Result<(), Fault> {
        let (len, mut buffer) = (self.chain.head().seal.len as usize, files.chunk_buffer()?);
        for chunk in span.start / CHUNK_BYTES..span.end.div_ceil(CHUNK_BYTES) {
            let start = chunk * CHUNK_BYTES;
            let bytes = &mut buffer[..CHUNK_BYTES.min(len - start)];
            self.fill(chunk, bytes)?;
            visit(bytes, start);
        }
        Ok(())
    }

    /// Checks that the head, and each delta from this publish on, gives the bytes of its own seal, and marks those.
    pub fn prove(&self, files: &Files, seals_from: PublishId) -> Result<(), Fault> {
        let (head, mut buffer) = (self.chain.head(), files.chunk_buffer()?);
        let is_wanted = |copy: &ExtentCopy| copy.seal.id.publish >= seals_from.min(head.seal.id.publish);
        for chunk in 0..(head.seal.len as usize).div_ceil(CHUNK_BYTES) {
            let bytes = &mut buffer[..chunk_len(&head.seal, chunk)];
            self.read_start(chunk, bytes)?;
            let is_right = self.deltas.iter().all(|(copy, delta)| {
                delta.patch(chunk, bytes).is_ok() && (!is_wanted(copy) || copy.seal.matches(chunk, bytes))
            });
            if !is_right {
                self.fill_step_by_step(chunk, bytes)?;
            }
        }
        let proven = self.deltas.iter().map(|(copy, _)| *copy).filter(|copy| is_wanted(copy));
        proven.chain([head]).for_each(|copy| copy.was_rebuilt.store(true, Relaxed));
        Ok(())
    }

    /// Checks the chunk after every delta, to find the one that is wrong.
    fn fill_step_by_step(&self, chunk: usize, bytes: &mut [u8]) -> Result<(), Fault> {
        self.read_start(chunk, bytes)?;
        for (copy, delta) in &self.deltas {
            if delta.patch(chunk, bytes).is_err() || !copy.seal.matches(chunk, bytes) {
                return Err(blame(self.index, copy, &format!("its delta gives a wrong chunk {chunk}")));
            }
        }
        Ok(())
    }

    fn read_start(&self, first_chunk: usize, bytes: &mut [u8]) -> Result<(), Fault> {
        let Some(start) = &self.start else {
            return self.chain.base.read_chunks(self.index, first_chunk, bytes);
        };
        let chunks = start.get(first_chunk * CHUNK_BYTES..).and_then(|rest| rest.get(..bytes.len()));
        let chunks = chunks.ok_or_else(|| blame(self.index, self.chain.head(), "it outgrows its base"))?;
        bytes.copy_from_slice(chunks);
        Ok(())
    }
}

fn blame(index: &Mutex<Index>, copy: &Arc<ExtentCopy>, why: &str) -> Fault {
    index.lock().quarantine(copy, why);
    Fault::Damaged(format!("{} is damaged: {why}", copy.seal.id))
}
