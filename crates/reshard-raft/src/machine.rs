//! Applies the log to the caller's state machine, and takes its snapshots.

use std::{collections::VecDeque, fmt::Debug, io, sync::Arc};

use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use openraft::{
    EntryPayload, RaftSnapshotBuilder,
    storage::{EntryResponder, RaftStateMachine},
};
use parking_lot::{Mutex, RwLock};
use reshard_base::{Result, decode, encode};
use serde::{Serialize, de::DeserializeOwned};

use crate::{
    store::Store,
    types::{Entry, Id, LogId, Snapshot, SnapshotMeta, StoredMembership, Types},
};

/// How many former voters are remembered, and kept from rejoining unless their address still has a seat.
const MAX_RETIRED: usize = 4096;

/// The replicated state. Its encoding, and its commands', are stored in snapshots and in the log.
pub trait Machine: Default + Serialize + DeserializeOwned + Send + Sync + 'static {
    /// A change to the state.
    type Command: Serialize + DeserializeOwned + Clone + Debug + Send + Sync + 'static;
    /// What the proposer of a command is told.
    type Outcome: Serialize + DeserializeOwned + Debug + Send + Sync + 'static;

    /// Runs on every voter, so it may depend on nothing but the state and the command.
    fn apply(&mut self, command: Self::Command) -> Self::Outcome;
}

/// A [`Machine`] seen as bytes, which keeps its type out of the rest of this crate.
pub(crate) trait State: Send + Sync {
    fn apply(&self, command: &[u8]) -> Result<Bytes>;
    fn save(&self) -> Vec<u8>;
    fn load(&self, saved: &[u8]) -> Result<()>;
}

impl<M: Machine> State for RwLock<M> {
    fn apply(&self, command: &[u8]) -> Result<Bytes> {
        let command = decode(command, "a command in the Raft log")?;
        let outcome = self.write().apply(command);
        Ok(encode(&outcome).into())
    }

    fn save(&self) -> Vec<u8> {
        encode(&*self.read())
    }

    fn load(&self, saved: &[u8]) -> Result<()> {
        *self.write() = decode(saved, "the state in a Raft snapshot")?;
        Ok(())
    }
}

/// What the applied entries say about the group itself.
#[derive(Default)]
pub(crate) struct Applied {
    pub last: Option<LogId>,
    /// The index of the first entry applied from the leader that wrote `last`.
    pub leader_since: u64,
    pub membership: StoredMembership,
    pub retired: VecDeque<Id>,
}

#[derive(Clone)]
pub(crate) struct Applier {
    pub applied: Arc<Mutex<Applied>>,
    state: Arc<dyn State>,
    store: Store,
}

impl Applier {
    /// Starts from the store's snapshot.
    pub fn new(state: Arc<dyn State>, store: Store) -> Result<Self> {
        let snapshot = store.contents().snapshot.clone();
        let applier = Self { applied: Arc::default(), state, store };
        snapshot.map_or(Ok(()), |snapshot| applier.restore(&snapshot))?;
        Ok(applier)
    }

    fn restore(&self, Snapshot { meta, snapshot }: &Snapshot) -> Result<()> {
        let (retired, state): (_, &[u8]) = decode(snapshot, "a Raft snapshot")?;
        self.state.load(state)?;
        let membership = meta.last_membership.clone();
        *self.applied.lock() = Applied { last: meta.last_log_id, leader_since: 0, membership, retired };
        Ok(())
    }

    fn apply_entry(&self, Entry { log_id, payload }: Entry) -> Result<Vec<Bytes>> {
        let outcomes = match &payload {
            EntryPayload::Normal(batch) => batch.0.iter().map(|command| self.state.apply(command)).collect(),
            _ => Ok(Vec::new()),
        }?;
        let applied = &mut *self.applied.lock();
        if let EntryPayload::Membership(next) = payload {
            applied.retired.extend(applied.membership.voter_ids().filter(|id| next.get_node(id).is_none()));
            applied.retired.drain(..applied.retired.len().saturating_sub(MAX_RETIRED));
            applied.membership = StoredMembership::new(Some(log_id), next);
        }
        if applied.last.replace(log_id).is_none_or(|last| last.leader_id != log_id.leader_id) {
            applied.leader_since = log_id.index;
        }
        Ok(outcomes)
    }
}

impl RaftStateMachine<Types> for Applier {
    type SnapshotData = Bytes;
    type SnapshotBuilder = UnsavedSnapshot;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembership)> {
        let applied = self.applied.lock();
        Ok((applied.last, applied.membership.clone()))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        while let Some((entry, responder)) = entries.try_next().await? {
            let outcomes = self.apply_entry(entry).map_err(io::Error::other)?;
            if let Some(responder) = responder {
                responder.send(outcomes);
            }
        }
        Ok(())
    }

    // openraft applies nothing during this call, so the state and `applied` agree.
    async fn get_snapshot_builder(&mut self) -> UnsavedSnapshot {
        let state = Bytes::from(self.state.save());
        let applied = self.applied.lock();
        let meta = SnapshotMeta { last_log_id: applied.last, last_membership: applied.membership.clone() };
        let snapshot = Snapshot { meta, snapshot: encode(&(&applied.retired, state)).into() };
        UnsavedSnapshot { snapshot, store: self.store.clone() }
    }

    async fn install_snapshot(&mut self, meta: &SnapshotMeta, snapshot: Bytes) -> io::Result<()> {
        let snapshot = Snapshot { meta: meta.clone(), snapshot };
        self.restore(&snapshot).map_err(io::Error::other)?;
        self.store.save_snapshot(snapshot).await
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        Ok(self.store.contents().snapshot.clone())
    }
}

pub(crate) struct UnsavedSnapshot {
    snapshot: Snapshot,
    store: Store,
}

impl RaftSnapshotBuilder<Types> for UnsavedSnapshot {
    type SnapshotData = Bytes;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        self.store.save_snapshot(self.snapshot.clone()).await?;
        Ok(self.snapshot.clone())
    }
}
