//! The extent store: every extent on disk, whole or as a delta on a chain, and the newest in memory too.
//!
//! It knows nothing of tensors or versions. It takes extents, cuts parcels by the strides that a reader
//! sends, and frees an extent only on the catalog's word.

#![forbid(unsafe_code)]
#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

mod archiver;
mod arrival;
mod audit;
mod cache;
mod chain;
#[cfg(test)]
mod chain_tests;
mod chains;
mod coded;
#[cfg(all(test, target_arch = "x86_64"))]
mod coded_tests;
mod compactor;
mod copy;
mod direct;
mod disk;
mod duties;
mod fault;
mod file;
#[cfg(test)]
mod file_tests;
mod gates;
mod header;
mod health;
mod index;
mod ingest;
mod parity;
mod repairer;
mod schedule;
mod server;
mod share;
#[cfg(test)]
mod tests;
mod twins;
mod verifier;

use std::{collections::BTreeSet, sync::Arc, time::Duration};

pub use archiver::Archiver;
pub use arrival::Offer;
pub use audit::Audit;
use cache::Cache;
use chains::{Chains, Part};
use compactor::Compactor;
pub use disk::{Attributes, Disk, FileReader, Folder, Space};
use fault::Fault;
pub use ingest::Ingest;
pub use parity::file_bytes;
pub use repairer::Repairer;
use reshard_base::{Context, NodeId, Result};
use reshard_memory::Budget;
use reshard_net::OpenDir;
use reshard_session::{Environment, serve::Failure};
use reshard_wire::{Discard, DiskTrouble, ExtentId, Generation, Inventory, NodeStats, PublishId, Standing};
pub use server::Server;
pub use twins::Twins;
pub use verifier::Verifier;

/// The pauses between a stopping store's tries to save what it has only in memory.
const SAVE_AGAIN_AFTER_MS: [u64; 4] = [500, 1000, 2000, 4000];

impl From<Fault> for Failure {
    fn from(fault: Fault) -> Self {
        Self::Refused(fault.into())
    }
}

/// A node's store. Each of its parts owns its state, and uses only the parts before it.
pub struct Store {
    chains: Arc<Chains>,
    cache: Arc<Cache>,
    compactor: Arc<Compactor>,
    /// Vouches for extents.
    pub verifier: Arc<Verifier>,
    /// Keeps its bases equal to those of the other holders.
    pub twins: Arc<Twins>,
    /// Uploads extents to archives.
    pub archiver: Arc<Archiver>,
    /// Copies extents from other stores.
    pub repairer: Arc<Repairer>,
    /// Takes extents from writers.
    pub ingest: Arc<Ingest>,
    /// Gives extents out.
    pub server: Arc<Server>,
}

impl Store {
    /// Lists the extents on the disk, and starts the background work.
    pub fn open(id: NodeId, dir: OpenDir, memory: Arc<Budget>, disk: Arc<Budget>) -> Result<Arc<Self>> {
        let what = format!("the store's folder {:?}", dir.name());
        let chains =
            Chains::open(Environment::real(), Box::new(Folder::new(dir)), id, disk).context(|| what)?;
        Ok(Self::idle(chains, memory, true).start())
    }

    /// [`Store::open`] in any environment and on any disk. It doesn't look at the machine's free memory.
    pub fn open_on(
        environment: Environment,
        disk: Box<dyn Disk>,
        id: NodeId,
        memory: Arc<Budget>,
        disk_budget: Arc<Budget>,
    ) -> Result<Arc<Self>> {
        Ok(Self::idle(Chains::open(environment, disk, id, disk_budget)?, memory, false).start())
    }

    /// A store that does no background work.
    fn idle(chains: Arc<Chains>, memory: Arc<Budget>, watches_the_machine: bool) -> Arc<Self> {
        let cache = Cache::new(chains.clone(), memory, watches_the_machine);
        let compactor = Compactor::new(chains.clone(), cache.clone());
        let verifier = Verifier::new(chains.clone(), cache.clone(), compactor.clone());
        let twins = Twins::new(chains.clone(), compactor.clone(), verifier.clone());
        let archiver = Archiver::new(chains.clone());
        let repairer = Repairer::new(
            chains.clone(),
            cache.clone(),
            compactor.clone(),
            verifier.clone(),
            archiver.clone(),
        );
        let ingest =
            Ingest::new(chains.clone(), cache.clone(), compactor.clone(), verifier.clone(), repairer.clone());
        let server = Server::new(chains.clone(), cache.clone());
        Arc::new(Self { chains, cache, compactor, verifier, twins, archiver, repairer, ingest, server })
    }

    fn start(self: Arc<Self>) -> Arc<Self> {
        // The first heartbeat tells its room. If the disk doesn't say, the next count logs why.
        _ = self.compactor.take_stock();
        let environment = &self.chains.environment;
        environment.spawn(self.cache.clone().keep_spares());
        environment.spawn(self.verifier.clone().scrub());
        environment.spawn(self.chains.clone().watch_disk());
        environment.spawn(self.verifier.clone().watch_files());
        environment.spawn(self.compactor.clone().keep_compacting());
        environment.spawn(self.compactor.clone().keep_room());
        environment.spawn(self.twins.clone().keep_following());
        environment.spawn(self.repairer.clone().keep_replacing());
        self
    }

    /// Has it keep nothing only in memory, for a node that is going to restart by itself.
    pub fn save_everything(&self) {
        self.chains.save_everything();
    }

    /// How it is doing, for the leader.
    pub fn standing(&self) -> Standing {
        self.compactor.standing()
    }

    /// The room that it would have after each round of deletions.
    pub async fn forecast(&self, deletions: reshard_wire::message::Deletions) -> Result<Vec<u64>> {
        self.compactor.blocking(move |compactor| compactor.forecast(&deletions)).await
    }

    /// What operators and the leader are told of a disk that is slow, hangs or fails.
    pub fn disk_trouble(&self) -> Option<DiskTrouble> {
        self.chains.disk_trouble()
    }

    /// Resolves when the disk's trouble begins, changes or ends.
    pub async fn disk_news(&self) {
        self.chains.disk_news().await;
    }

    /// Starts the names of its new extent files with this. Only the first call counts.
    pub fn name_files(&self, prefix: String) {
        self.chains.files.name_prefix.get_or_init(|| prefix);
    }

    /// The bytes of memory and of disk in use.
    pub fn usage(&self) -> (u64, u64) {
        (self.cache.memory.used(), self.chains.files.used())
    }

    /// Adds its counters to the node's.
    pub fn report(&self, stats: &mut NodeStats) {
        stats.stored_bytes = self.ingest.stored_bytes();
        stats.store_sent_bytes = self.server.sent_bytes();
        stats.repaired_bytes = self.repairer.repaired_bytes();
        stats.process = self.chains.index.lock().process();
        stats.damaged_extents = self.chains.index.lock().damage_found();
    }

    /// What it has, unless the generation of that is `known`.
    pub fn inventory_since(&self, known: Option<Generation>) -> Option<Inventory> {
        self.chains.index.lock().inventory_since(known)
    }

    /// Takes the leader's word for which of its extents it has no sound copy of.
    pub fn note_lacking(&self, lacking: Vec<ExtentId>) {
        self.chains.index.lock().note_lacking(lacking);
    }

    /// Takes the leader's word for the last writer group whose extents stay plain.
    pub fn note_last_plain_group(&self, group: u64) {
        *self.chains.files.last_plain_group.lock() = Some(group);
    }

    /// Takes the leader's word for what readers at far sites have. The deltas from there on stay, while there is room.
    /// If it `lacks_some`, the earlier ones stand too.
    pub fn note_far_bases(&self, bases: BTreeSet<PublishId>, lacks_some: bool) {
        self.chains.index.lock().note_far_bases(bases, lacks_some);
    }

    /// Frees the publishes that the catalog has ended and the copies that it doesn't need, and notes which groups
    /// may publish again.
    pub fn follow(&self, dead: Vec<PublishId>, surplus: Discard, open_groups: BTreeSet<u64>) {
        self.server.trim();
        let frees = !dead.is_empty() || !surplus.extents.is_empty();
        self.chains.index.lock().free(dead, surplus, open_groups.clone());
        frees.then(|| self.compactor.resume());
        self.chains.open_groups.send_replace(open_groups);
    }

    /// Takes no more extents, and writes those that are only in memory to the disk, so that stopping a node
    /// cleanly loses no copy.
    pub async fn stop(&self) {
        self.chains.begin_to_stop();
        let mut pauses = SAVE_AGAIN_AFTER_MS.into_iter().map(Duration::from_millis);
        while self.compactor.blocking(Compactor::save_all).await
            && let Some(pause) = pauses.next()
        {
            tokio::time::sleep(pause).await;
        }
    }
}
