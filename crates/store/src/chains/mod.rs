//! The chains that a store has, and the disk below them. Every other part of the store works on these.

mod part;
mod remains;
mod waits;

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use parking_lot::Mutex;
pub(crate) use part::Part;
use reshard_base::{Error, Hash, NodeId, Result};
use reshard_memory::Budget;
use reshard_plan::{CHUNK_BYTES, Delta, Lanes, Summed, changes};
use reshard_session::Environment;
use reshard_source::Resident;
use reshard_wire::{Durability, ExtentId, Seal, chain::State};
use tokio::sync::{Semaphore, watch};

use crate::{
    chain::{Chain, Rebuilder},
    copy::ExtentCopy,
    disk::Disk,
    duties::Duties,
    fault::Fault,
    file::{Files, Wanted},
    index::Index,
    share::Traffic,
};

/// The most threads that read files. The node's other roles need the rest, also while the disk hangs.
const READING_THREADS: usize = 128;

pub(crate) struct Chains {
    pub id: NodeId,
    pub environment: Environment,
    pub index: Mutex<Index>,
    pub files: Arc<Files>,
    pub traffic: Traffic,
    /// The whole extents that are being read or rebuilt for somebody who waits, such as an owner or a relaunched trainer.
    pub rebuilds: Duties,
    /// The writer groups that may publish again. Each heartbeat sets it.
    pub open_groups: watch::Sender<BTreeSet<u64>>,
    threads: Arc<Semaphore>,
    late_reads: waits::LateReads,
    /// Whether it saves even the extents that may stay in memory.
    saves_all: AtomicBool,
    stopping: AtomicBool,
}

impl Chains {
    /// Lists the extents on the disk.
    pub fn open(
        environment: Environment,
        disk: Box<dyn Disk>,
        id: NodeId,
        budget: Arc<Budget>,
    ) -> Result<Arc<Self>> {
        let (files, found) = Files::open(environment.clone(), disk, budget)?;
        Ok(Arc::new(Self {
            id,
            index: Mutex::new(Index::new(found, files.may_hide_files(), environment.random_u64())),
            environment,
            files,
            traffic: Traffic::default(),
            rebuilds: Duties::default(),
            open_groups: watch::Sender::default(),
            threads: Semaphore::new(READING_THREADS).into(),
            late_reads: Default::default(),
            saves_all: false.into(),
            stopping: false.into(),
        }))
    }

    pub fn save_everything(&self) {
        self.saves_all.store(true, Relaxed);
    }

    /// How it keeps an extent that must be at least this durable.
    pub(crate) fn at_least(&self, asked: Durability) -> Durability {
        if self.saves_all.load(Relaxed) { Durability::Disk } else { asked }
    }

    /// Makes [`Self::check_running`] fail from now on.
    pub fn begin_to_stop(&self) {
        self.stopping.store(true, Relaxed);
    }

    pub(crate) fn check_running(&self) -> Result<()> {
        match self.stopping.load(Relaxed) {
            true => Err(Error::unavailable(format!("store {} is stopping", self.id))),
            false => Ok(()),
        }
    }

    pub(crate) fn copies(&self) -> Vec<Arc<ExtentCopy>> {
        self.index.lock().all_sound().cloned().collect()
    }

    /// The sound copy, or else one in quarantine, which may still have the chunks that a read needs. Only bytes
    /// that match the digest are ever served.
    pub(crate) fn find_readable(&self, id: ExtentId, digest: Hash) -> Result<Arc<ExtentCopy>, Fault> {
        let copy = self.index.lock().candidates(State { id, digest }).next().cloned();
        copy.ok_or_else(|| self.absent(id))
    }

    /// The delta from `old` to `new`, if it is short and decoding it gives the sealed bytes.
    pub(crate) fn proven_delta(
        &self,
        seal: &Seal,
        lanes: &Lanes,
        old: &Resident,
        new: &[u8],
    ) -> Option<Summed> {
        let summed = Summed::new(changes::encode(lanes, old, new)?);
        let (delta, mut buffer) = (Delta::parse(&summed.bytes).ok()?, self.files.chunk_buffer().ok()?);
        let is_right = old.chunks(CHUNK_BYTES).enumerate().all(|(chunk, old)| {
            let patched = &mut buffer[..old.len()];
            patched.copy_from_slice(old);
            delta.patch(chunk, patched).is_ok() && seal.matches(chunk, patched)
        });
        // A delta from damaged bytes would pass that proof, and be wrong for everybody else.
        (is_right && old.check(0..old.len())().is_ok()).then_some(summed)
    }

    pub(crate) fn absent(&self, id: ExtentId) -> Fault {
        Fault::Absent(format!("store {} doesn't have {id}", self.id))
    }

    /// Runs `work` on each chain that leads to the copy's state, until one has the chunks that it reads.
    pub(crate) fn rebuild(
        &self,
        copy: &Arc<ExtentCopy>,
        wanted: Wanted,
        mut work: impl FnMut(&Rebuilder) -> Result<(), Fault>,
    ) -> Result<(), Fault> {
        let mut routes = self.index.lock().routes(copy.state());
        // A whole copy can be read to the end even if it was freed meanwhile.
        if routes.is_empty() && copy.link.is_none() {
            routes.push(Chain { base: copy.clone(), deltas: Vec::new() });
        }
        let mut result = Err(self.absent(copy.seal.id));
        for chain in routes {
            result = chain.read(&self.index, wanted, &mut work);
            if matches!(result, Ok(()) | Err(Fault::Failed(_))) {
                break;
            }
        }
        result
    }
}
