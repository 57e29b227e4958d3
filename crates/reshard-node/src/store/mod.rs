//! The extent store: every extent on disk, and the newest in memory too.
//!
//! It knows nothing of tensors or versions. It takes extents, cuts parcels by the strides that a reader
//! sends, and frees a publish only when the catalog says that a committed entry has ended it.

mod admission;
mod cut;
mod direct;
mod file;
mod read;
mod receive;
#[cfg(test)]
mod tests;
mod upkeep;

use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Instant,
};

use file::{ExtentFile, Files};
use parking_lot::Mutex;
use reshard_base::{Context, Error, ErrorKind, Hash, NodeId, Result};
use reshard_net::{Budget, Buffer, Pool};
use reshard_proto::{Durability, ExtentId, NodeStats, PublishId, Seal, message::Inventory};
use tokio::sync::{Semaphore, watch};

use crate::outlet::Outlet;

/// How many parcels are packed or read from the disk at a time, which bounds their scratch memory.
const CUTS_AT_ONCE: usize = 32;

/// This store's copy of one extent.
struct Copy {
    seal: Seal,
    digest: Hash,
    memory: Mutex<Option<Arc<Buffer>>>,
    file: OnceLock<ExtentFile>,
    /// Whether this process has written or verified it. Only then does it count towards a commit.
    checked: AtomicBool,
    scrub: Mutex<upkeep::Scrub>,
    reads: tokio::sync::Mutex<read::Reads>,
}

impl Copy {
    fn new(seal: Seal, memory: Option<Arc<Buffer>>, file: Option<ExtentFile>) -> Arc<Self> {
        Arc::new(Self {
            digest: seal.digest(),
            seal,
            checked: memory.is_some().into(),
            scrub: Mutex::new(upkeep::Scrub::new(memory.is_some())),
            reads: Default::default(),
            memory: Mutex::new(memory),
            file: file.map_or_else(OnceLock::new, OnceLock::from),
        })
    }

    fn is_as_durable_as(&self, durability: Durability) -> bool {
        durability == Durability::Memory || self.file.get().is_some()
    }

    /// Lets go of the memory, if the disk has the extent too.
    fn uncache(&self) -> bool {
        self.file.get().is_some() && self.memory.lock().take().is_some()
    }

    fn free(&self) {
        self.file.get().inspect(|file| file.free());
    }
}

#[derive(Default)]
struct Index {
    copies: BTreeMap<ExtentId, Arc<Copy>>,
    /// Grows with every change.
    generation: u64,
}

#[derive(Default)]
struct Counters {
    stored: AtomicU64,
    repaired: AtomicU64,
    damaged: AtomicU64,
}

pub(crate) struct Store {
    id: NodeId,
    index: Mutex<Index>,
    files: Arc<Files>,
    memory: Arc<Budget>,
    pool: Arc<Pool>,
    scratch: Arc<Pool>,
    admission: admission::Admission,
    /// Has a clone for each extent that has memory and isn't saved yet.
    arrivals: Arc<()>,
    cuts: Semaphore,
    reading: read::Permits,
    deltas: Mutex<cut::Deltas>,
    /// When it last took an extent or cut a parcel. Background work waits for a lull.
    last_busy: Mutex<Instant>,
    open_groups: watch::Sender<BTreeSet<u64>>,
    stopping: AtomicBool,
    outlet: Outlet,
    counters: Counters,
}

impl Store {
    /// Lists the extents on the disk, and starts the background work.
    pub fn open(id: NodeId, dir: &Path, memory: Arc<Budget>, disk: Arc<Budget>) -> Result<Arc<Self>> {
        let (files, extents) = Files::open(dir, disk).context(|| format!("the store's folder {dir:?}"))?;
        let mut index = Index::default();
        for (seal, file) in extents {
            // A crash can leave an extent twice, and one of the two torn.
            if index.copies.contains_key(&seal.id) && file.verify(&seal).is_err() {
                continue;
            }
            index.copies.insert(seal.id, Copy::new(seal, None, Some(file))).inspect(|other| other.free());
        }
        let store = Arc::new(Self {
            id,
            index: Mutex::new(index),
            files,
            pool: Pool::new(memory.clone(), false),
            memory,
            scratch: cut::scratch_pool(),
            admission: Default::default(),
            arrivals: Arc::default(),
            cuts: Semaphore::new(CUTS_AT_ONCE),
            reading: Default::default(),
            deltas: Mutex::default(),
            last_busy: Mutex::new(Instant::now()),
            open_groups: watch::Sender::default(),
            stopping: false.into(),
            outlet: Outlet::of_store(),
            counters: Counters::default(),
        });
        tokio::spawn(store.clone().keep_spares());
        tokio::spawn(store.clone().scrub());
        Ok(store)
    }

    /// The bytes of memory and of disk in use.
    pub fn usage(&self) -> (u64, u64) {
        (self.memory.used(), self.files.used())
    }

    pub fn report(&self, stats: &mut NodeStats) {
        stats.stored_bytes = self.counters.stored.load(Relaxed);
        stats.store_sent_bytes = self.outlet.sent_bytes();
        stats.repaired_bytes = self.counters.repaired.load(Relaxed);
        stats.damaged_extents = self.counters.damaged.load(Relaxed);
    }

    /// What it has, with the generation of that, unless that is `known`.
    pub fn inventory_since(&self, known: Option<u64>) -> Option<(u64, Inventory)> {
        let index = self.index.lock();
        (known != Some(index.generation)).then(|| {
            let mut inventory = Inventory::new();
            for id in index.copies.keys() {
                inventory.entry(id.publish).or_default().insert(id.index);
            }
            (index.generation, inventory)
        })
    }

    /// Frees the publishes that the catalog has ended, and notes which groups may publish again.
    pub fn follow(&self, dead: Vec<PublishId>, open_groups: BTreeSet<u64>) {
        self.trim_scratch();
        let mut index = self.index.lock();
        for publish in dead {
            let extents = ExtentId { publish, index: 0 }..=ExtentId { publish, index: u32::MAX };
            index.copies.extract_if(extents, |_, _| true).for_each(|(_, copy)| copy.free());
            index.generation += 1;
        }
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
                match store.files.write(&copy.seal, &memory) {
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

    fn copies(&self) -> Vec<Arc<Copy>> {
        self.index.lock().copies.values().cloned().collect()
    }

    /// Only bytes that match the digest are ever served.
    fn find(&self, id: ExtentId, digest: Hash) -> Result<Arc<Copy>> {
        let copy = self.index.lock().copies.get(&id).filter(|copy| copy.digest == digest).cloned();
        copy.ok_or_else(|| Error::not_found(format!("store {} doesn't have {id}", self.id)))
    }

    /// Adds a copy, unless one that is as good came first. A copy that was acknowledged is never replaced by
    /// other bytes, or by a less durable one.
    fn insert(&self, copy: Arc<Copy>) -> Result<()> {
        let mut index = self.index.lock();
        if let Some(first) = index.copies.get(&copy.seal.id) {
            if first.digest != copy.digest {
                copy.free();
                return Err(Error::conflict(format!(
                    "store {} has other bytes as {}",
                    self.id, copy.seal.id
                )));
            }
            if copy.file.get().is_none() {
                return Ok(());
            }
        }
        index.generation += 1;
        index.copies.insert(copy.seal.id, copy).inspect(|replaced| replaced.free());
        Ok(())
    }

    async fn verify(self: &Arc<Self>, copy: &Arc<Copy>) -> Result<()> {
        self.on_disk(copy, |file, seal| file.verify(seal))
            .await
            .inspect(|()| copy.checked.store(true, Relaxed))
    }

    /// Runs `work` on a copy's file. A copy that turns out to be damaged is dropped, so that it is repaired.
    async fn on_disk<T: Send + 'static>(
        self: &Arc<Self>,
        copy: &Arc<Copy>,
        work: impl FnOnce(&ExtentFile, &Seal) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let copy = copy.clone();
        self.blocking(move |store| {
            let result =
                work(copy.file.get().expect("a copy that isn't in memory is on the disk"), &copy.seal);
            if let Some(error) = result.as_ref().err().filter(|error| error.kind == ErrorKind::NotFound) {
                let mut index = store.index.lock();
                if index.copies.get(&copy.seal.id).is_some_and(|listed| Arc::ptr_eq(listed, &copy)) {
                    tracing::warn!(%error, "{} is damaged, and is dropped", copy.seal.id);
                    index.copies.remove(&copy.seal.id);
                    index.generation += 1;
                    store.counters.damaged.fetch_add(1, Relaxed);
                }
            }
            result
        })
        .await
    }

    /// Runs `work` to its end on another thread, even if the caller is cancelled.
    async fn blocking<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        let store = self.clone();
        match tokio::task::spawn_blocking(move || work(&store)).await {
            Ok(result) => result,
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            // The process is exiting.
            Err(_) => std::future::pending().await,
        }
    }

    fn note_busy(&self) {
        *self.last_busy.lock() = Instant::now();
    }
}
