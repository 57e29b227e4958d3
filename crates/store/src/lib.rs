//! The extent store: every extent on disk, whole or as a delta on a chain, and the newest in memory too.
//!
//! It knows nothing of tensors or versions. It takes extents, cuts parcels by the strides that a reader
//! sends, and frees an extent only on the catalog's word.

#![forbid(unsafe_code)]
#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

mod admission;
mod audit;
mod chain;
#[cfg(test)]
mod chain_tests;
mod compact;
mod confirm;
mod copy;
mod copying;
mod deltas;
mod direct;
mod disk;
mod fault;
mod file;
#[cfg(test)]
mod file_tests;
mod fold;
mod gates;
mod header;
mod health;
mod index;
mod lineage;
mod mend;
mod parity;
mod presence;
mod read;
mod receive;
mod remains;
mod room;
mod scrub;
mod serve;
mod settle;
mod share;
mod sources;
#[cfg(test)]
mod tests;
mod upgrade;
mod upkeep;
mod waits;

use std::{
    collections::BTreeSet,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

pub use audit::Audit;
use copy::ExtentCopy;
pub use disk::{Disk, FileReader, Folder, Space, Stamp};
use fault::Fault;
use file::Files;
use index::Index;
pub use parity::file_bytes;
use parking_lot::Mutex;
pub use receive::Offer;
use reshard_base::{Context, Error, Hash, NodeId, Result};
use reshard_memory::{Budget, Pool};
use reshard_proto::{Discard, ExtentId, Generation, Inventory, NodeStats, PublishId, chain::State};
use reshard_session::Environment;
use reshard_session::serve::Failure;
use reshard_source::{Outlet, Workshop};
use tokio::sync::{Semaphore, watch};
use tokio_util::task::TaskTracker;

/// The pauses between a stopping store's tries to save what it has only in memory.
const SAVE_AGAIN_AFTER_MS: [u64; 4] = [500, 1000, 2000, 4000];

impl From<Fault> for Failure {
    fn from(fault: Fault) -> Self {
        Self::Refused(fault.into())
    }
}

#[derive(Default)]
struct Counters {
    stored: AtomicU64,
    repaired: AtomicU64,
}

/// A node's store.
pub struct Store {
    id: NodeId,
    environment: Environment,
    index: Mutex<Index>,
    files: Arc<Files>,
    memory: Arc<Budget>,
    /// Whether the cache gives way when the machine runs short of memory.
    watches_the_machine: AtomicBool,
    /// Whether it confirms chains without reading them back.
    trusts_disk: AtomicBool,
    /// Whether it saves even the extents that may stay in memory.
    saves_all: AtomicBool,
    pool: Arc<Pool>,
    delta_pool: Arc<Pool>,
    admission: admission::Admission,
    /// Has a token out for each extent that has memory and isn't saved yet.
    arrivals: TaskTracker,
    workshop: Arc<Workshop>,
    lately_cut: serve::LatelyCut,
    duties: serve::Duties,
    reading: read::Permits,
    late_reads: waits::LateReads,
    writes: Arc<Semaphore>,
    compaction: compact::Compaction,
    room: room::Room,
    traffic: share::Traffic,
    copying: copying::Copying,
    /// The chains that are being read back for a commit.
    proofs: gates::Gates<State>,
    scrub_deadline: scrub::Deadline,
    open_groups: watch::Sender<BTreeSet<u64>>,
    stopping: AtomicBool,
    outlet: Outlet,
    counters: Counters,
}

impl Store {
    /// Lists the extents on the disk, and starts the background work. `is_foreign` is for [`Folder::avoiding`].
    pub fn open(
        id: NodeId,
        dir: &Path,
        is_foreign: impl Fn() -> bool + Send + Sync + 'static,
        memory: Arc<Budget>,
        disk: Arc<Budget>,
    ) -> Result<Arc<Self>> {
        let open = |folder: Folder| {
            Self::open_on(Environment::real(), Box::new(folder.avoiding(is_foreign)), id, memory, disk)
        };
        let store = Folder::open(dir).and_then(open).context(|| format!("the store's folder {dir:?}"))?;
        store.watches_the_machine.store(true, Relaxed);
        Ok(store)
    }

    /// [`Store::open`] in any environment and on any disk. It doesn't look at the machine's free memory.
    pub fn open_on(
        environment: Environment,
        disk: Box<dyn Disk>,
        id: NodeId,
        memory: Arc<Budget>,
        disk_budget: Arc<Budget>,
    ) -> Result<Arc<Self>> {
        let store = Self::open_idle(environment, disk, id, memory, disk_budget)?;
        store.environment.spawn(store.clone().keep_spares());
        store.environment.spawn(store.clone().scrub());
        store.environment.spawn(store.clone().watch_disk());
        store.environment.spawn(store.clone().watch_files());
        store.environment.spawn(store.clone().keep_compacting());
        store.environment.spawn(store.clone().keep_room());
        store.environment.spawn(store.clone().keep_replacing());
        Ok(store)
    }

    /// Lists the extents on the disk, and starts no background work.
    fn open_idle(
        environment: Environment,
        disk: Box<dyn Disk>,
        id: NodeId,
        memory: Arc<Budget>,
        disk_budget: Arc<Budget>,
    ) -> Result<Arc<Self>> {
        let (files, found) = Files::open(environment.clone(), disk, disk_budget)?;
        Ok(Arc::new(Self {
            id,
            index: Mutex::new(Index::new(found, files.may_hide_files(), environment.random_u64())),
            workshop: Workshop::new(&environment),
            environment,
            files,
            admission: admission::Admission::new(memory.limit()),
            pool: Pool::new(memory.clone(), false),
            delta_pool: Pool::new(memory.clone(), false),
            memory,
            watches_the_machine: false.into(),
            trusts_disk: false.into(),
            saves_all: false.into(),
            arrivals: TaskTracker::new(),
            lately_cut: Default::default(),
            duties: Default::default(),
            reading: Default::default(),
            late_reads: Default::default(),
            writes: Semaphore::new(receive::WRITES_AT_ONCE).into(),
            compaction: Default::default(),
            room: Default::default(),
            traffic: share::Traffic::new(),
            copying: Default::default(),
            proofs: Default::default(),
            scrub_deadline: Default::default(),
            open_groups: watch::Sender::default(),
            stopping: false.into(),
            outlet: Outlet::of_store(),
            counters: Counters::default(),
        }))
    }

    /// Starts the names of its new extent files with this. Only the first call counts.
    pub fn name_files(&self, prefix: String) {
        self.files.name_prefix.get_or_init(|| prefix);
    }

    /// The bytes of memory and of disk in use.
    pub fn usage(&self) -> (u64, u64) {
        (self.memory.used(), self.files.used())
    }

    /// Adds its counters to the node's.
    pub fn report(&self, stats: &mut NodeStats) {
        stats.stored_bytes = self.counters.stored.load(Relaxed);
        stats.store_sent_bytes = self.outlet.sent_bytes();
        stats.repaired_bytes = self.counters.repaired.load(Relaxed);
        stats.process = self.index.lock().process();
        stats.damaged_extents = self.index.lock().damage_found();
    }

    /// Whether the scrub has fallen far behind its guaranteed pace.
    pub fn is_scrub_overdue(&self) -> bool {
        self.scrub_deadline.has_passed()
    }

    /// What it has, unless the generation of that is `known`.
    pub fn inventory_since(&self, known: Option<Generation>) -> Option<Inventory> {
        self.index.lock().inventory_since(known)
    }

    /// Takes the leader's word for which of its extents it has no sound copy of.
    pub fn note_lacking(&self, lacking: Vec<ExtentId>) {
        self.index.lock().note_lacking(lacking);
    }

    /// Frees the publishes that the catalog has ended and the copies that it doesn't need, and notes which groups
    /// may publish again.
    pub fn follow(&self, dead: Vec<PublishId>, surplus: Discard, open_groups: BTreeSet<u64>) {
        self.workshop.trim();
        self.lately_cut.trim();
        let frees = !dead.is_empty() || !surplus.extents.is_empty();
        self.index.lock().free(dead, surplus, open_groups.clone());
        frees.then(|| self.compaction.note_frees());
        self.open_groups.send_replace(open_groups);
    }

    /// Takes no more extents, and writes those that are only in memory to the disk, so that stopping a node
    /// cleanly loses no copy.
    pub async fn stop(self: &Arc<Self>) {
        self.stopping.store(true, Relaxed);
        let mut pauses = SAVE_AGAIN_AFTER_MS.into_iter().map(Duration::from_millis);
        while self.blocking(Self::save_all).await
            && let Some(pause) = pauses.next()
        {
            tokio::time::sleep(pause).await;
        }
    }

    /// Says whether another try might save more.
    fn save_all(&self) -> bool {
        // The headroom is left for the bases that make room.
        if self
            .copies()
            .into_iter()
            .any(|copy| copy.save(&self.files, 0).is_err_and(|it| it.kind == reshard_base::ErrorKind::Full))
        {
            self.fold_all_onto_the_disk();
        }
        let mut may_pass = false;
        for copy in self.copies() {
            if let Err(error) = copy.save(&self.files, file::HEADROOM_ONLY) {
                tracing::warn!(%error, "can't save {}", copy.seal.id);
                may_pass |= error.kind != reshard_base::ErrorKind::Full;
            }
        }
        may_pass && !self.files.is_folder_gone()
    }

    fn check_running(&self) -> Result<()> {
        match self.stopping.load(Relaxed) {
            true => Err(Error::unavailable(format!("store {} is stopping", self.id))),
            false => Ok(()),
        }
    }

    fn copies(&self) -> Vec<Arc<ExtentCopy>> {
        self.index.lock().all_sound().cloned().collect()
    }

    /// The sound copy, or else one in quarantine, which may still have the chunks that a read needs. Only bytes
    /// that match the digest are ever served.
    fn find_readable(&self, id: ExtentId, digest: Hash) -> Result<Arc<ExtentCopy>, Fault> {
        let copy = self.index.lock().candidates(State { id, digest }).next().cloned();
        copy.ok_or_else(|| self.absent(id))
    }

    fn absent(&self, id: ExtentId) -> Fault {
        Fault::Absent(format!("store {} doesn't have {id}", self.id))
    }

    /// Runs `work` to its end on another thread, even if the caller is cancelled.
    async fn blocking<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        let store = self.clone();
        self.environment.blocking(move || work(&store)).await
    }
}
