//! Rebuilding an extent from its chain, one chunk at a time, so that all its deltas are applied in the core's cache.

use std::{
    ops::Range,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use parking_lot::Mutex;
use reshard_plan::{CHUNK_BYTES, Delta};
use reshard_source::Resident;
use reshard_wire::{Durability, PublishId};

use super::{
    compactor::NewBase,
    copy::ExtentCopy,
    fault::Fault,
    file::{Files, Wanted, chunk_len},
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

    /// The [`count`](reshard_wire::chain::Link::count) of the next delta.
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

    /// Whether the disk has given all of it back, so that damaged files may go on its word.
    pub fn is_read_back(&self) -> bool {
        self.copies().all(|copy| copy.was_read_back.load(Relaxed) && copy.checked.load(Relaxed))
    }

    /// Loads the deltas, and lets `work` read the head's chunks. It starts from the newest state that is in memory.
    pub fn read<T>(
        &self,
        index: &Mutex<Index>,
        wanted: Wanted,
        work: impl FnOnce(&Rebuilder) -> Result<T, Fault>,
    ) -> Result<T, Fault> {
        let cached =
            |(skipped, copy): (usize, &Arc<ExtentCopy>)| Some((skipped, copy.memory.lock().clone()?));
        let (skipped, start) = self.copies().enumerate().filter_map(cached).last().unzip();
        let copies = &self.deltas[skipped.unwrap_or(0)..];
        let bytes =
            copies.iter().map(|copy| copy.borrow_delta(index, wanted)).collect::<Result<Vec<_>, _>>()?;
        let mut deltas = Vec::new();
        for (copy, bytes) in copies.iter().zip(&bytes) {
            deltas.push((copy, Delta::parse(bytes).map_err(|error| blame(index, copy, &error.message))?));
        }
        work(&Rebuilder { index, chain: self, wanted, start, deltas })
    }
}

/// Gives the chunks of a chain's head, each checked against its seal.
pub(super) struct Rebuilder<'a> {
    index: &'a Mutex<Index>,
    chain: &'a Chain,
    wanted: Wanted,
    /// What the deltas are applied to, if not the base's file.
    start: Option<Resident>,
    deltas: Vec<(&'a Arc<ExtentCopy>, Delta<'a>)>,
}

impl Rebuilder<'_> {
    /// Fills `bytes` with the chunks from `first_chunk` on.
    pub fn fill(&self, first_chunk: usize, bytes: &mut [u8]) -> Result<(), Fault> {
        let is_direct = self.wanted == Wanted::Once && self.start.is_none();
        if self.deltas.is_empty() && !is_direct {
            return self.read_start(first_chunk, bytes);
        }
        for (chunk, bytes) in (first_chunk..).zip(bytes.chunks_mut(CHUNK_BYTES)) {
            if is_direct && self.fill_directly(chunk, bytes) {
                continue;
            }
            self.read_start(chunk, bytes)?;
            if !self.gives_head(chunk, bytes) {
                self.fill_step_by_step(chunk, bytes)?;
            }
        }
        Ok(())
    }

    /// Tells whether the chunk has come right from a base that was read past the page cache. That needs no check of its own,
    /// since the deltas give the sealed bytes from no other base.
    fn fill_directly(&self, chunk: usize, bytes: &mut [u8]) -> bool {
        self.chain.base.file.get().is_some_and(|base| base.read_unchecked(chunk, bytes).is_ok())
            && self.gives_head(chunk, bytes)
    }

    /// Patches a chunk of the start, and checks the result.
    fn gives_head(&self, chunk: usize, bytes: &mut [u8]) -> bool {
        self.chain.head().seal.is_reached(chunk, bytes, self.deltas.iter().map(|(_, delta)| delta))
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
    ///
    /// It works on the chunks that `read_back` lends as it checks the base's file, so that the disk gives them once. It
    /// returns the `base`, if it has filled that on the way.
    pub fn prove_while(
        &self,
        files: &Files,
        seals_from: PublishId,
        mut base: Option<NewBase>,
        read_back: impl FnOnce(&mut dyn FnMut(usize, &mut [u8])) -> Result<(), Fault>,
    ) -> Result<Option<NewBase>, Fault> {
        let mut right_chunks = 0;
        read_back(&mut |chunk, bytes| {
            let is_right = self.start.is_none() && self.gives_seals(seals_from, chunk, bytes, base.as_mut());
            right_chunks += usize::from(is_right);
        })?;
        let seal = &self.chain.head().seal;
        if right_chunks != seal.sums.len() {
            base.take_if(|base| self.deltas.iter().all(|(copy, _)| !Arc::ptr_eq(copy, &base.of)));
            let mut buffer = files.chunk_buffer()?;
            for chunk in 0..seal.sums.len() {
                let bytes = &mut buffer[..chunk_len(seal, chunk)];
                self.read_start(chunk, bytes)?;
                if !self.gives_seals(seals_from, chunk, bytes, base.as_mut()) {
                    base = None;
                    self.fill_step_by_step(chunk, bytes)?;
                }
            }
        }
        self.mark_rebuilt(seals_from);
        Ok(base)
    }

    /// Patches a chunk of the start with each delta in turn.
    fn gives_seals(
        &self,
        seals_from: PublishId,
        chunk: usize,
        bytes: &mut [u8],
        mut base: Option<&mut NewBase>,
    ) -> bool {
        self.deltas.iter().all(|(copy, delta)| {
            let base = base.take_if(|base| Arc::ptr_eq(copy, &base.of));
            let is_checked = base.is_some() || self.is_to_be_proven(copy, seals_from);
            let is_right =
                delta.patch(chunk, bytes).is_ok() && (!is_checked || copy.seal.matches(chunk, bytes));
            if let Some(base) = base {
                base.bytes[chunk * CHUNK_BYTES..][..bytes.len()].copy_from_slice(bytes);
            }
            is_right
        })
    }

    fn is_to_be_proven(&self, copy: &ExtentCopy, seals_from: PublishId) -> bool {
        copy.seal.id.publish >= seals_from.min(self.chain.head().seal.id.publish)
    }

    fn mark_rebuilt(&self, seals_from: PublishId) {
        let copies = self.deltas.iter().map(|(copy, _)| *copy).chain([self.chain.head()]);
        let proven = copies.filter(|copy| self.is_to_be_proven(copy, seals_from));
        proven.for_each(|copy| copy.was_rebuilt.store(true, Relaxed));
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
        if start.seal().matches(first_chunk, bytes) {
            return Ok(());
        }
        // The memory is at fault, so no delta is blamed, and what lies below it gives the chunks.
        let Chain { base, deltas } = self.chain;
        let below = Chain { base: base.clone(), deltas: deltas[..deltas.len() - self.deltas.len()].to_vec() };
        below.head().drop_damaged(self.index, start);
        below.read(self.index, self.wanted, |rebuilder| rebuilder.fill(first_chunk, bytes))
    }
}

fn blame(index: &Mutex<Index>, copy: &Arc<ExtentCopy>, why: &str) -> Fault {
    index.lock().quarantine(copy, why);
    Fault::Damaged(format!("{} is damaged: {why}", copy.seal.id))
}
