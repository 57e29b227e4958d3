//! The store's memory: finding some for what arrives, and giving it back when the machine runs short.

mod read;
mod spares;

use std::{sync::Arc, time::Duration};

pub(crate) use read::{Span, Whole};
use reshard_base::{Result, timing::STORE_MEMORY_WAIT};
use reshard_memory::{Budget, Pool, memory_available, memory_limit};
use reshard_wire::{
    ExtentId, PublishId, Seal,
    chain::{Link, check_seal},
};
use tokio::time::{Instant, sleep};
use tokio_util::task::TaskTracker;

use crate::{
    arrival::Arrival,
    chains::{Chains, Part},
    header::DeltaFrame,
};

/// How long an extent waits for memory that no arriving extent has. Readers may be about to let go of some.
const WAIT_FOR_MEMORY: Duration = Duration::from_secs(2);
/// How often it looks again.
const MEMORY_POLL: Duration = Duration::from_millis(5);
/// How many of a group's publishes stay in memory: the newest, and the one that readers may still be on.
const PUBLISHES_CACHED: u64 = 2;
/// The cache leaves one part in this many of the machine's memory free, whatever its budget.
const KEPT_FREE_ONE_IN: u64 = 8;
/// Asking what is free takes system calls, so shorter extents are cached without asking.
const MIN_WATCHED_BYTES: u32 = 4 << 20;

pub(crate) struct Cache {
    chains: Arc<Chains>,
    pub memory: Arc<Budget>,
    pub reading: read::Permits,
    /// Whether it gives way when the machine runs short of memory.
    watches_the_machine: bool,
    pool: Arc<Pool>,
    delta_pool: Arc<Pool>,
    /// Has a token out for each extent that has memory and isn't saved yet.
    arrivals: TaskTracker,
}

impl Part for Cache {
    fn chains(&self) -> &Chains {
        &self.chains
    }
}

impl Cache {
    pub fn new(chains: Arc<Chains>, memory: Arc<Budget>, watches_the_machine: bool) -> Arc<Self> {
        Arc::new(Self {
            chains,
            pool: Pool::new(memory.clone(), false),
            delta_pool: Pool::new(memory.clone(), false),
            memory,
            reading: Default::default(),
            watches_the_machine,
            arrivals: TaskTracker::new(),
        })
    }

    /// Memory for an extent: that of the same extent two publishes ago, a spare, or the oldest cached one's.
    pub(crate) async fn buffer_for(&self, seal: &Seal) -> Result<Arrival> {
        check_seal(seal)?;
        self.uncache_before(seal.id);
        if self.is_memory_short_for(seal) {
            self.chains.index.lock().evict_whole();
        }
        self.wait_for_memory(&self.pool, seal.len as usize).await
    }

    /// Memory for the body of a delta's file.
    pub(crate) async fn buffer_for_delta(&self, link: &Link) -> Result<Arrival> {
        self.uncache_before(link.seal.id);
        self.wait_for_memory(&self.delta_pool, delta_capacity(link)).await
    }

    /// [`Self::buffer_for_delta`], unless it would wait.
    pub(crate) fn buffer_for_delta_now(&self, link: &Link) -> Option<Arrival> {
        self.take_memory(&self.delta_pool, delta_capacity(link)).ok()
    }

    fn uncache_before(&self, id @ ExtentId { publish, index }: ExtentId) {
        if publish.sequence == PUBLISHES_CACHED - 1 {
            self.chains.index.lock().origins_of(id).for_each(|copy| _ = copy.uncache());
        }
        let Some(sequence) = publish.sequence.checked_sub(PUBLISHES_CACHED) else { return };
        for copy in
            self.chains.index.lock().sound(ExtentId { publish: PublishId { sequence, ..publish }, index })
        {
            copy.uncache();
            copy.uncache_delta();
        }
    }

    async fn wait_for_memory(&self, pool: &Arc<Pool>, len: usize) -> Result<Arrival> {
        let began = Instant::now();
        let mut give_up = began + WAIT_FOR_MEMORY;
        loop {
            if !self.arrivals.is_empty() {
                give_up = (Instant::now() + WAIT_FOR_MEMORY).min(began + STORE_MEMORY_WAIT);
            }
            match self.take_memory(pool, len) {
                Err(_) if Instant::now() <= give_up => sleep(MEMORY_POLL).await,
                result => return result,
            }
        }
    }

    fn take_memory(&self, pool: &Arc<Pool>, len: usize) -> Result<Arrival> {
        loop {
            let full = match pool.take(len) {
                Ok(buffer) => return Ok(Arrival { buffer, counted: self.arrivals.token(), tail: None }),
                Err(full) => full,
            };
            let has_evicted = self.chains.index.lock().evict_one();
            if !has_evicted {
                return Err(full);
            }
        }
    }

    /// Whether caching one more extent would take memory that the machine's other processes need.
    fn is_memory_short_for(&self, seal: &Seal) -> bool {
        seal.len >= MIN_WATCHED_BYTES && self.memory_lacking() > 0
    }

    /// How many bytes the machine has too few.
    fn memory_lacking(&self) -> u64 {
        match self.watches_the_machine {
            true => (memory_limit() / KEPT_FREE_ONE_IN).saturating_sub(memory_available()),
            false => 0,
        }
    }

    /// Gives back this many bytes of spare buffers and cached extents, or all that it can.
    fn shrink_cache(&self, bytes: u64) {
        let goal = self.memory.used().saturating_sub(bytes);
        self.pool.keep_spares(|_| false);
        while self.memory.used() > goal && self.chains.index.lock().evict_whole() {
            self.pool.keep_spares(|_| false);
        }
    }
}

/// There are few sizes, so that buffers are reused.
fn delta_capacity(link: &Link) -> usize {
    DeltaFrame::of(link).len().next_power_of_two()
}
