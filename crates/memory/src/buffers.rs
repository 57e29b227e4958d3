//! Large buffers, reused because touching fresh pages costs many times more than copying into old ones.

use std::{
    ops::{Deref, DerefMut, Range},
    sync::{
        Arc, Once, Weak,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
};

use parking_lot::Mutex;
use reshard_base::{Error, Result, random_u64};
use tokio::sync::watch;

use crate::{HUGE_PAGE_BYTES, Memory, memory_available, memory_limit};

/// A budget that follows the free memory takes smaller claims without looking at that.
const MIN_WATCHED_BYTES: u64 = 16 << 20;

/// A limit on the memory of several pools.
pub struct Budget {
    /// What the limit is called where a user sets it.
    name: &'static str,
    limit: u64,
    used: AtomicU64,
    pools: Mutex<Vec<Weak<Pool>>>,
    follows_free_memory: bool,
    /// Changes whenever a buffer of its pools is freed.
    freed: watch::Sender<()>,
}

impl Budget {
    /// A budget of `limit` bytes.
    pub fn new(name: &'static str, limit: u64) -> Arc<Self> {
        Self::with(name, limit, false)
    }

    /// A budget of half of this process's memory, of which no claim may take more than half of what is free at that
    /// moment. The other half is for whoever the bytes are copied to, whose pages may not have been touched yet.
    pub fn following_free_memory(name: &'static str) -> Arc<Self> {
        Self::with(name, memory_limit() / 2, true)
    }

    fn with(name: &'static str, limit: u64, follows_free_memory: bool) -> Arc<Self> {
        let (used, pools, freed) = Default::default();
        Arc::new(Self { name, limit, used, pools, follows_free_memory, freed })
    }

    /// Whether `bytes` would fit if all that it has in use were freed.
    pub fn could_hold(&self, bytes: u64) -> bool {
        bytes <= self.limit && self.is_free(bytes, self.used())
    }

    /// Whether `bytes` may be taken before they are needed. Whoever they are for may not have touched its own memory yet,
    /// and may have more of it than this, so that leaves twice as much free.
    pub fn can_spare_early(&self, bytes: u64) -> bool {
        self.is_free(bytes + bytes / 2, 0)
    }

    /// Whether the machine has `bytes` free. A budget whose limit a user has set doesn't look.
    pub fn has_free(&self, bytes: u64) -> bool {
        self.is_free(bytes / 2, 0)
    }

    /// The error for `bytes` that don't fit.
    pub fn refusal(&self, bytes: u64) -> Error {
        let (Self { name, limit, .. }, used) = (self, self.used());
        let free = match self.follows_free_memory {
            true => {
                format!(", and by default it takes at most half of the {} that are free", memory_available())
            }
            false => String::new(),
        };
        Error::full(format!("{bytes} more bytes don't fit in {name}: {used} of {limit} are in use{free}"))
    }

    /// Changes whenever a buffer of its pools has been freed.
    pub fn freed(&self) -> watch::Receiver<()> {
        self.freed.subscribe()
    }

    /// Whether the machine could spare `bytes`, once `returned` bytes have come back.
    fn is_free(&self, bytes: u64, returned: u64) -> bool {
        !self.follows_free_memory || bytes < MIN_WATCHED_BYTES || bytes <= (memory_available() + returned) / 2
    }

    /// The most bytes that may be in use.
    pub fn limit(&self) -> u64 {
        self.limit
    }

    /// The bytes in use.
    pub fn used(&self) -> u64 {
        self.used.load(Relaxed)
    }

    /// Counts `bytes` more as used, if they fit.
    pub fn claim(&self, bytes: u64) -> Result<()> {
        let fits = |used: u64| used.checked_add(bytes).filter(|sum| *sum <= self.limit);
        if !self.is_free(bytes, 0) {
            return Err(self.refusal(bytes));
        }
        self.used.fetch_update(Relaxed, Relaxed, fits).map(drop).map_err(|_| self.refusal(bytes))
    }

    /// Counts `bytes` as free again.
    pub fn give_back(&self, bytes: u64) {
        self.used.fetch_sub(bytes, Relaxed);
    }
}

struct Allocation {
    memory: Memory,
    id: u64,
    /// One for each huge page, run when the kernel has backed it.
    touched: Box<[Once]>,
    budget: Arc<Budget>,
    /// Its pool's when it was made.
    generation: u64,
}

impl Allocation {
    fn touch(&self, page: usize) {
        self.touched[page].call_once(|| self.memory.populate_page(page));
    }
}

impl Drop for Allocation {
    fn drop(&mut self) {
        self.budget.give_back(self.memory.len() as u64);
        self.budget.freed.send_replace(());
    }
}

/// Buffers of the sizes that were used before.
pub struct Pool {
    budget: Arc<Budget>,
    shared: bool,
    spares: Mutex<Vec<Arc<Allocation>>>,
    /// Memory of an earlier generation is not lent again. It changes only while `spares` is locked.
    generation: AtomicU64,
}

impl Pool {
    /// A pool of private memory, or of memory that other processes can map.
    pub fn new(budget: Arc<Budget>, shared: bool) -> Arc<Self> {
        let pool = Arc::new(Self { budget, shared, spares: Mutex::default(), generation: AtomicU64::new(0) });
        let mut pools = pool.budget.pools.lock();
        pools.retain(|pool| pool.strong_count() > 0);
        pools.push(Arc::downgrade(&pool));
        drop(pools);
        pool
    }

    /// A buffer of exactly `len` bytes, with any contents. The spares of the budget's pools make room for it.
    pub fn take(self: &Arc<Self>, len: usize) -> Result<Buffer> {
        let spare = {
            let mut spares = self.spares.lock();
            // The one that was used last may still be in the cache.
            spares.iter().rposition(|spare| spare.memory.len() == len).map(|at| spares.remove(at))
        };
        let allocation = spare.map_or_else(|| self.allocate(len), Ok).or_else(|_| {
            let pools: Vec<_> = self.budget.pools.lock().iter().filter_map(Weak::upgrade).collect();
            pools.iter().for_each(|pool| pool.keep_spares(|_| false));
            self.allocate(len)
        })?;
        Ok(Buffer { allocation, pool: Arc::downgrade(self), retired: AtomicBool::new(false) })
    }

    /// Adds a spare of `len` bytes if the budget allows, and returns the blocking work of touching its pages.
    /// The spare can be lent before that has run.
    pub fn prepare(&self, len: usize) -> Result<impl FnOnce() + Send + use<>> {
        let allocation = self.allocate(len)?;
        let (pages, weak) = (allocation.touched.len(), Arc::downgrade(&allocation));
        self.spares.lock().push(allocation);
        Ok(move || {
            (0..pages)
                .map_while(|page| Some((page, weak.upgrade()?)))
                .for_each(|(page, spare)| spare.touch(page))
        })
    }

    /// Frees the spares whose length `keep` refuses.
    pub fn keep_spares(&self, mut keep: impl FnMut(usize) -> bool) {
        let freed: Vec<_> = self.spares.lock().extract_if(.., |spare| !keep(spare.memory.len())).collect();
        // Unmapping is slow, so it happens outside the lock.
        drop(freed);
    }

    /// If `generation` is a later one than the last, retires all the memory that the pool has now, also that on loan.
    pub fn retire_before(&self, generation: u64) {
        let mut spares = self.spares.lock();
        let is_later = self.generation.fetch_max(generation, Relaxed) < generation;
        let freed = is_later.then(|| std::mem::take(&mut *spares));
        drop(spares);
        drop(freed);
    }

    /// Its budget.
    pub fn budget(&self) -> &Budget {
        &self.budget
    }

    /// Whether it has a spare of exactly `len` bytes.
    pub fn has_spare(&self, len: usize) -> bool {
        self.spares.lock().iter().any(|spare| spare.memory.len() == len)
    }

    /// The ids of the spares.
    pub fn spare_ids(&self) -> Vec<u64> {
        self.spares.lock().iter().map(|spare| spare.id).collect()
    }

    fn allocate(&self, len: usize) -> Result<Arc<Allocation>> {
        self.budget.claim(len as u64)?;
        let memory = if self.shared { Memory::shared(len) } else { Memory::private(len) };
        let memory = memory.inspect_err(|_| self.budget.give_back(len as u64))?;
        let touched = (0..len.div_ceil(HUGE_PAGE_BYTES)).map(|_| Once::new()).collect();
        let (budget, generation) = (self.budget.clone(), self.generation.load(Relaxed));
        Ok(Arc::new(Allocation { memory, id: random_u64(), touched, budget, generation }))
    }
}

/// Memory on loan from a [`Pool`].
pub struct Buffer {
    allocation: Arc<Allocation>,
    pool: Weak<Pool>,
    retired: AtomicBool,
}

impl Buffer {
    /// The memory itself.
    pub fn memory(&self) -> &Memory {
        &self.allocation.memory
    }

    /// Names the memory, through all its loans.
    pub fn id(&self) -> u64 {
        self.allocation.id
    }

    /// The blocking work of touching the pages of these bytes, unless that has been done. Shared memory only
    /// gets huge pages cheaply before it is first written.
    pub fn touching(&self, bytes: Range<usize>) -> Option<impl FnOnce() + Send + use<>> {
        let pages = bytes.start / HUGE_PAGE_BYTES..bytes.end.div_ceil(HUGE_PAGE_BYTES);
        let allocation = self.allocation.clone();
        let fresh = !allocation.touched[pages.clone()].iter().all(Once::is_completed);
        fresh.then_some(move || pages.for_each(|page| allocation.touch(page)))
    }

    /// Keeps the memory from ever being lent again, because some process may still read it.
    pub fn retire(&self) {
        self.retired.store(true, Relaxed);
    }
}

impl Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        self.memory()
    }
}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

impl DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        // SAFETY: the memory has one loan at a time. Others who share the allocation only touch its pages,
        // which changes no byte.
        unsafe { std::slice::from_raw_parts_mut(self.memory().as_ptr(), self.memory().len()) }
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        if let Some(pool) = self.pool.upgrade().filter(|_| !*self.retired.get_mut()) {
            let mut spares = pool.spares.lock();
            if self.allocation.generation == pool.generation.load(Relaxed) {
                spares.push(self.allocation.clone());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use reshard_base::ErrorKind;

    use super::*;

    #[test]
    fn a_buffer_is_reused_unless_it_was_retired() {
        let budget = Budget::new("the test's budget", 100);
        let pool = Pool::new(budget.clone(), false);
        let first = pool.take(60).unwrap().id();
        let again = pool.take(60).unwrap();
        assert_eq!(again.id(), first);
        again.retire();
        drop(again);
        assert_eq!(budget.used(), 0);
        assert_ne!(pool.take(60).unwrap().id(), first);
    }

    #[test]
    fn a_new_generation_gets_neither_the_spares_nor_the_loans_of_the_last() {
        let budget = Budget::new("the test's budget", 100);
        let pool = Pool::new(budget.clone(), false);
        let loan = pool.take(30).unwrap();
        drop(pool.take(30));
        pool.retire_before(1);
        drop(loan);
        assert_eq!(budget.used(), 0);
        let fresh = pool.take(30).unwrap().id();
        pool.retire_before(1);
        assert_eq!(pool.take(30).unwrap().id(), fresh);
    }

    #[test]
    fn spares_make_room_and_loans_do_not() {
        let budget = Budget::new("the test's budget", 100);
        let (pool, other) = (Pool::new(budget.clone(), false), Pool::new(budget, false));
        drop(other.take(60));
        let _loan = pool.take(70).unwrap();
        assert_eq!(pool.take(60).err().map(|error| error.kind), Some(ErrorKind::Full));
    }
}
