//! The extent store: every extent on disk, and the newest in memory too.
//!
//! It knows nothing of tensors or versions. It takes extents, cuts parcels by the strides that a reader
//! sends, and frees an extent only on the catalog's word.

#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

mod admission;
mod audit;
mod cut;
mod direct;
mod disk;
mod fault;
mod file;
mod header;
mod index;
mod mend;
mod patches;
mod read;
mod receive;
mod remains;
mod scrub;
mod share;
#[cfg(test)]
mod tests;
mod upkeep;

use std::{
    collections::BTreeSet,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
};

pub use audit::Audit;
pub use disk::{Disk, FileReader, Folder, Space};
use fault::Fault;
use file::{ExtentFile, Files};
use index::{ExtentCopy, Index};
use parking_lot::Mutex;
use reshard_base::{Context, Error, Hash, NodeId, Result};
use reshard_memory::{Budget, Pool};
use reshard_proto::{Discard, Durability, ExtentId, Generation, Inventory, NodeStats, PublishId, Seal};
use reshard_session::serve::Failure;
use reshard_session::{Environment, outlet::Outlet};
use tokio::sync::{Semaphore, watch};

/// How many parcels are packed or read from the disk at a time, which bounds their scratch memory.
const CUTS_AT_ONCE: usize = 32;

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
    pool: Arc<Pool>,
    scratch: Arc<Pool>,
    admission: admission::Admission,
    /// Has a clone for each extent that has memory and isn't saved yet.
    arrivals: Arc<()>,
    cuts: Semaphore,
    patch_cuts: patches::Cuts,
    reading: read::Permits,
    deltas: Mutex<cut::Deltas>,
    traffic: share::Traffic,
    repair_share: share::Share,
    scrub_deadline: scrub::Deadline,
    open_groups: watch::Sender<BTreeSet<u64>>,
    stopping: AtomicBool,
    outlet: Outlet,
    counters: Counters,
}

impl Store {
    /// Lists the extents on the disk, and starts the background work.
    pub fn open(id: NodeId, dir: &Path, memory: Arc<Budget>, disk: Arc<Budget>) -> Result<Arc<Self>> {
        let open = |folder| Self::open_on(Environment::real(), Box::new(folder), id, memory, disk);
        Folder::open(dir).and_then(open).context(|| format!("the store's folder {dir:?}"))
    }

    /// [`Store::open`] in any environment and on any disk.
    pub fn open_on(
        environment: Environment,
        disk: Box<dyn Disk>,
        id: NodeId,
        memory: Arc<Budget>,
        disk_budget: Arc<Budget>,
    ) -> Result<Arc<Self>> {
        let (files, found) = Files::open(environment.clone(), disk, disk_budget)?;
        let store = Arc::new(Self {
            id,
            index: Mutex::new(Index::new(found, environment.random_u64())),
            patch_cuts: patches::Cuts::new(environment.threads()),
            environment,
            files,
            pool: Pool::new(memory.clone(), false),
            memory,
            scratch: cut::scratch_pool(),
            admission: Default::default(),
            arrivals: Arc::default(),
            cuts: Semaphore::new(CUTS_AT_ONCE),
            reading: Default::default(),
            deltas: Mutex::default(),
            traffic: share::Traffic::new(),
            repair_share: mend::repair_share(),
            scrub_deadline: Default::default(),
            open_groups: watch::Sender::default(),
            stopping: false.into(),
            outlet: Outlet::of_store(),
            counters: Counters::default(),
        });
        store.environment.spawn(store.clone().keep_spares());
        store.environment.spawn(store.clone().scrub());
        Ok(store)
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

    /// Frees the publishes that the catalog has ended and the copies that it doesn't need, and notes which groups
    /// may publish again.
    pub fn follow(&self, dead: Vec<PublishId>, surplus: Discard, open_groups: BTreeSet<u64>) {
        self.trim_scratch();
        self.patch_cuts.trim(&open_groups);
        let mut index = self.index.lock();
        dead.into_iter().for_each(|publish| index.free_publish(publish));
        index.discard(surplus);
        self.open_groups.send_replace(open_groups);
    }

    /// Checks that it has these extents, as durably as asked.
    pub fn confirm(&self, publish: PublishId, extents: &[(u32, Hash)], durability: Durability) -> Result<()> {
        self.check_running()?;
        for (index, digest) in extents {
            let copy = self.find(ExtentId { publish, index: *index }, *digest)?;
            if !copy.checked.load(Relaxed) || !copy.is_as_durable_as(durability) {
                return Err(Error::unavailable(format!(
                    "store {} can't vouch for {}",
                    self.id, copy.seal.id
                )));
            }
        }
        Ok(())
    }

    /// Takes no more extents, and writes those that are only in memory to the disk, so that stopping a node
    /// cleanly loses no copy.
    pub async fn stop(self: &Arc<Self>) {
        self.stopping.store(true, Relaxed);
        self.blocking(|store| {
            for copy in store.copies().into_iter().filter(|copy| copy.file.get().is_none()) {
                let Some(memory) = copy.memory.lock().clone() else { continue };
                match store.files.write(&copy.seal, &memory, 0) {
                    Ok(file) => drop(copy.file.set(file)),
                    Err(error) => tracing::warn!(%error, "can't save {}", copy.seal.id),
                }
            }
        })
        .await;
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

    /// The sound copy. Only bytes that match the digest are ever served.
    fn find(&self, id: ExtentId, digest: Hash) -> Result<Arc<ExtentCopy>, Fault> {
        let copy = self.index.lock().sound(id).filter(|copy| copy.digest == digest).cloned();
        copy.ok_or_else(|| self.absent(id))
    }

    /// The sound copy, or else one in quarantine, which may still have the chunks that a read needs.
    fn find_readable(&self, id: ExtentId, digest: Hash) -> Result<Arc<ExtentCopy>, Fault> {
        let copy = self.index.lock().candidates(id, digest).next().cloned();
        copy.ok_or_else(|| self.absent(id))
    }

    fn absent(&self, id: ExtentId) -> Fault {
        Fault::Absent(format!("store {} doesn't have {id}", self.id))
    }

    /// Reads a copy back from the disk. One that an earlier process wrote is synced first.
    async fn verify(self: &Arc<Self>, copy: &Arc<ExtentCopy>) -> Result<(), Fault> {
        let copy = copy.clone();
        self.blocking(move |store| {
            if !copy.checked.load(Relaxed) {
                store.with_file(&copy, |file, _| file.sync())?;
            }
            store.with_file(&copy, |file, seal| file.verify(seal))?;
            copy.checked.store(true, Relaxed);
            store.index.lock().free_replaced_by(&copy);
            Ok(())
        })
        .await
    }

    /// [`Self::with_file`] on another thread.
    async fn on_disk<T: Send + 'static>(
        self: &Arc<Self>,
        copy: &Arc<ExtentCopy>,
        work: impl FnOnce(&ExtentFile, &Seal) -> Result<T, Fault> + Send + 'static,
    ) -> Result<T, Fault> {
        let copy = copy.clone();
        self.blocking(move |store| store.with_file(&copy, work)).await
    }

    /// Runs `work` on a copy's file. A copy that turns out to be damaged goes into quarantine.
    fn with_file<T>(
        &self,
        copy: &Arc<ExtentCopy>,
        work: impl FnOnce(&ExtentFile, &Seal) -> Result<T, Fault>,
    ) -> Result<T, Fault> {
        let file = copy.file.get().ok_or_else(|| self.absent(copy.seal.id))?;
        let result = work(file, &copy.seal);
        if let Err(Fault::Damaged(why)) = &result {
            self.index.lock().quarantine(copy, why);
        }
        result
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
