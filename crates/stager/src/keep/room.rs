//! The memory and the processor time that a node spends on keeping, for all its models.

use std::sync::{
    Arc, Weak,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use parking_lot::Mutex;
use reshard_base::timing::CUTS_LAST;
use reshard_memory::{Budget, Pool};
use reshard_session::Environment;
use reshard_source::Traffic;
use tokio::{sync::Semaphore, time::Instant};

use super::Keep;

/// By default it may take one part in this many of the limit on staging, beside that.
const SHARE_OF_STAGING: u64 = 4;
/// Whole extents leave one part in this many to deltas, which a sync waits for.
const SHARE_FOR_DELTAS: u64 = 4;
/// How many extents are rebuilt or checked at a time. That bounds the memory beyond the limit, as it does spare buffers.
const WORKS_AT_ONCE: usize = 4;

/// What a node spends on keeping.
pub struct Room {
    environment: Environment,
    limit: u64,
    used: AtomicU64,
    /// Only tells what the host can spare.
    staging: Arc<Budget>,
    works: Arc<Semaphore>,
    /// All that share it.
    keeps: Mutex<Vec<Weak<Keep>>>,
    pub(super) pool: Arc<Pool>,
    /// When this host last pulled or served a parcel.
    pub(crate) traffic: Traffic,
    /// When it last pulled patches.
    pub(crate) patching: Traffic,
    /// The bytes of extents, deltas and parcels that it has fetched.
    pub fetched_bytes: AtomicU64,
    /// The microseconds spent on rebuilding and checking extents.
    pub busy_us: AtomicU64,
}

/// Counts some bytes as used, for as long as it lives.
pub(super) struct Charge(Arc<Room>, u64);

impl Drop for Charge {
    fn drop(&mut self) {
        self.0.used.fetch_sub(self.1, Relaxed);
    }
}

impl Room {
    pub(crate) fn new(environment: &Environment, limit: Option<u64>, staging: Arc<Budget>) -> Arc<Self> {
        let (used, traffic, fetched_bytes, busy_us) = Default::default();
        Arc::new(Self {
            environment: environment.clone(),
            limit: limit.unwrap_or(staging.limit() / SHARE_OF_STAGING),
            works: Semaphore::new(WORKS_AT_ONCE).into(),
            pool: Pool::new(Budget::new("a keeper's memory", u64::MAX), false),
            keeps: Mutex::default(),
            used,
            staging,
            traffic,
            patching: Traffic::default(),
            fetched_bytes,
            busy_us,
        })
    }

    pub(super) fn add(&self, keep: &Arc<Keep>) {
        let mut keeps = self.keeps.lock();
        keeps.retain(|other| other.strong_count() > 0);
        keeps.push(Arc::downgrade(keep));
    }

    pub(super) fn keeps(&self) -> Vec<Arc<Keep>> {
        self.keeps.lock().iter().filter_map(Weak::upgrade).collect()
    }

    /// The bytes that are kept.
    pub fn used(&self) -> u64 {
        self.used.load(Relaxed)
    }

    pub(super) fn exists(&self) -> bool {
        self.limit > 0
    }

    /// What is staged will be copied to arrays whose pages may not have been touched, so that much must stay free too.
    pub(super) fn fits_whole(&self, bytes: u64) -> bool {
        self.used() + bytes <= self.limit - self.limit / SHARE_FOR_DELTAS
            && self.staging.has_free(bytes + self.staging.used() + 2 * self.reserve())
    }

    pub(super) fn fits_deltas(&self, bytes: u64) -> bool {
        self.used() + bytes <= self.limit
    }

    /// Whether deltas have used half of what is left to them.
    pub(super) fn is_tight(&self) -> bool {
        !self.fits_deltas(self.limit / SHARE_FOR_DELTAS / 2)
    }

    /// Whether the host needs the memory back.
    pub(super) fn is_short(&self) -> bool {
        self.used() > 0 && !self.staging.has_free(self.reserve())
    }

    fn reserve(&self) -> u64 {
        self.staging.limit() / SHARE_OF_STAGING / 2
    }

    pub(super) fn charge(self: &Arc<Self>, bytes: u64) -> Charge {
        self.used.fetch_add(bytes, Relaxed);
        Charge(self.clone(), bytes)
    }

    /// Runs work on a whole extent when its turn comes.
    pub(super) async fn work<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Arc<Self>) -> T + Send + 'static,
    ) -> T {
        let (turn, room) = (self.works.clone().acquire_owned().await, self.clone());
        let timed = move || {
            let (_turn, began) = (turn, Instant::now());
            let result = work(&room);
            room.busy_us.fetch_add(began.elapsed().as_micros() as u64, Relaxed);
            result
        };
        self.environment.blocking(timed).await
    }

    /// Frees spare buffers, but for a few while there is traffic.
    pub(crate) fn trim(&self) {
        let kept = if self.traffic.quiet_for() < CUTS_LAST { WORKS_AT_ONCE } else { 0 };
        if self.pool.spare_ids().len() > kept {
            let (pool, mut places) = (self.pool.clone(), 0..kept);
            drop(self.environment.blocking(move || pool.keep_spares(|_| places.next().is_some())));
        }
    }
}
