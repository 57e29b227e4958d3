//! Large buffers, reused because touching fresh pages costs many times more than copying into old ones.

use std::{
    ops::{Deref, DerefMut},
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
};

use parking_lot::Mutex;
use reshard_base::{Error, Result, random_u64};
use reshard_net::Memory;

/// A limit on the memory of several pools.
#[derive(Debug)]
pub struct Budget {
    /// What the limit is called where a user sets it.
    name: &'static str,
    limit: u64,
    used: AtomicU64,
}

impl Budget {
    /// A budget of `limit` bytes.
    pub fn new(name: &'static str, limit: u64) -> Arc<Self> {
        Arc::new(Self { name, limit, used: AtomicU64::new(0) })
    }

    /// The bytes in use.
    pub fn used(&self) -> u64 {
        self.used.load(Relaxed)
    }

    /// Counts `bytes` more as used, if they fit.
    pub fn claim(&self, bytes: u64) -> Result<()> {
        let fits = |used: u64| used.checked_add(bytes).filter(|sum| *sum <= self.limit);
        self.used.fetch_update(Relaxed, Relaxed, fits).map(drop).map_err(|used| {
            let Self { name, limit, .. } = self;
            Error::full(format!("{bytes} more bytes don't fit in {name}: {used} of {limit} are in use"))
        })
    }

    /// Counts `bytes` as free again.
    pub fn give_back(&self, bytes: u64) {
        self.used.fetch_sub(bytes, Relaxed);
    }
}

struct Allocation {
    memory: Memory,
    id: u64,
    touched: AtomicBool,
    budget: Arc<Budget>,
}

impl Drop for Allocation {
    fn drop(&mut self) {
        self.budget.give_back(self.memory.len() as u64);
    }
}

/// Buffers of the sizes that were used before.
pub struct Pool {
    budget: Arc<Budget>,
    shared: bool,
    spares: Mutex<Vec<Allocation>>,
}

impl Pool {
    /// A pool of private memory, or of memory that other processes can map.
    pub fn new(budget: Arc<Budget>, shared: bool) -> Arc<Self> {
        Arc::new(Self { budget, shared, spares: Mutex::default() })
    }

    /// A buffer of exactly `len` bytes, with any contents.
    pub fn take(self: &Arc<Self>, len: usize) -> Result<Buffer> {
        let spare = {
            let mut spares = self.spares.lock();
            spares.iter().rposition(|spare| spare.memory.len() == len).map(|at| spares.swap_remove(at))
        };
        match spare {
            Some(allocation) => Ok(self.lend(allocation, false)),
            None => self.allocate(len).or_else(|_| {
                self.keep_spares(|_| false);
                self.allocate(len)
            }),
        }
    }

    /// Makes a spare of `len` bytes and touches its pages, if the budget allows. This blocks.
    pub fn prepare(self: &Arc<Self>, len: usize) -> Result<()> {
        self.allocate(len).map(|buffer| buffer.touch())
    }

    /// Frees the spares whose length `keep` refuses.
    pub fn keep_spares(&self, mut keep: impl FnMut(usize) -> bool) {
        let freed: Vec<_> = self.spares.lock().extract_if(.., |spare| !keep(spare.memory.len())).collect();
        // Unmapping is slow, so it happens outside the lock.
        drop(freed);
    }

    /// The ids of the spares.
    pub fn spare_ids(&self) -> Vec<u64> {
        self.spares.lock().iter().map(|spare| spare.id).collect()
    }

    fn allocate(self: &Arc<Self>, len: usize) -> Result<Buffer> {
        self.budget.claim(len as u64)?;
        let memory = if self.shared { Memory::shared(len) } else { Memory::private(len) };
        let memory = memory.inspect_err(|_| self.budget.give_back(len as u64))?;
        Ok(self.lend(
            Allocation {
                memory,
                id: random_u64(),
                touched: AtomicBool::new(false),
                budget: self.budget.clone(),
            },
            true,
        ))
    }

    fn lend(self: &Arc<Self>, allocation: Allocation, fresh: bool) -> Buffer {
        Buffer {
            allocation: Some(allocation),
            pool: Arc::downgrade(self),
            fresh,
            retired: AtomicBool::new(false),
        }
    }
}

/// Memory on loan from a [`Pool`].
pub struct Buffer {
    allocation: Option<Allocation>,
    pool: Weak<Pool>,
    fresh: bool,
    retired: AtomicBool,
}

impl Buffer {
    fn allocation(&self) -> &Allocation {
        self.allocation.as_ref().expect("present until dropped")
    }

    /// The memory itself.
    pub fn memory(&self) -> &Memory {
        &self.allocation().memory
    }

    /// Names the memory, through all its loans.
    pub fn id(&self) -> u64 {
        self.allocation().id
    }

    /// Whether this is the memory's first loan.
    pub fn is_fresh(&self) -> bool {
        self.fresh
    }

    /// Whether [`Self::touch`] has run on this memory.
    pub fn is_touched(&self) -> bool {
        self.allocation().touched.load(Relaxed)
    }

    /// Has the kernel back every page now. This blocks.
    pub fn touch(&self) {
        self.memory().populate();
        self.allocation().touched.store(true, Relaxed);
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

impl DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.allocation.as_mut().expect("present until dropped").memory
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        if let Some(pool) = self.pool.upgrade().filter(|_| !*self.retired.get_mut()) {
            pool.spares.lock().extend(self.allocation.take());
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
        assert_eq!((again.id(), again.is_fresh()), (first, false));
        again.retire();
        drop(again);
        assert_eq!(budget.used(), 0);
        assert_ne!(pool.take(60).unwrap().id(), first);
    }

    #[test]
    fn spares_make_room_and_loans_do_not() {
        let pool = Pool::new(Budget::new("the test's budget", 100), false);
        drop(pool.take(60));
        let _loan = pool.take(70).unwrap();
        assert_eq!(pool.take(60).err().map(|error| error.kind), Some(ErrorKind::Full));
    }
}
