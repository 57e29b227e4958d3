//! Applies the log to the caller's state machine, and takes its snapshots.

use std::{
    collections::{BTreeMap, VecDeque},
    fmt::Debug,
    io,
    sync::Arc,
};

use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use openraft::{
    EntryPayload, RaftSnapshotBuilder,
    storage::{EntryResponder, RaftStateMachine},
};
use parking_lot::{Mutex, RwLock};
use reshard_base::{Era, NodeId, Result, decode, encode};
use serde::{Serialize, de::DeserializeOwned};

use crate::{
    pieces,
    reigns::{Reigns, name_in},
    storage::Storage,
    types::{Entry, Id, LogId, Snapshot, SnapshotMeta, StoredMembership, Types},
};

/// How many former voters are remembered, and kept from rejoining unless their address still has a seat.
const MAX_RETIRED: usize = 4096;

/// What a voter keeps on its disk: a command in the log, or the state in a snapshot.
pub trait Saved: Sized {
    /// Its bytes.
    fn save(&self) -> Vec<u8>;

    /// Reads bytes that this release or an earlier one has saved.
    fn load(saved: &[u8]) -> Result<Self>;
}

/// A type with only one format is saved as its encoding.
impl<T: Serialize + DeserializeOwned> Saved for T {
    fn save(&self) -> Vec<u8> {
        encode(self)
    }

    fn load(saved: &[u8]) -> Result<Self> {
        decode(saved, "a command or a state in the Raft log")
    }
}

/// Makes the saved form of a state as it once was.
pub type Frozen = Box<dyn FnOnce() -> Vec<u8> + Send + Sync>;

/// The replicated state.
pub trait Machine: Default + Saved + Send + Sync + 'static {
    /// A change to the state.
    type Command: Saved + Clone + Debug + Send + Sync + 'static;
    /// What the proposer of a command is told.
    type Outcome: Serialize + DeserializeOwned + Debug + Send + Sync + 'static;

    /// Runs on every voter, so it may depend on nothing but the state and the command.
    fn apply(&mut self, command: Self::Command) -> Self::Outcome;

    /// Begins a snapshot. Nothing is applied during this call, so a large state leaves the work to the result.
    fn freeze(&self) -> Frozen {
        let saved = self.save();
        Box::new(|| saved)
    }

    /// Runs when a majority is forced. Commands after this state may be lost, and yet have been answered. So may those
    /// of any other era below `era`. The log went on with the commands `in_doubt`, which may never have been committed.
    fn note_force(&mut self, _era: Era, _in_doubt: Vec<Self::Command>) {}

    /// Follows [`Self::note_force`] when the state founds a new cluster, which no client of the old one can reach.
    fn note_restore(&mut self) {}

    /// An era that a forced majority must exceed, because this state uses names that belong to it.
    fn reach(&self) -> u64 {
        0
    }

    /// The addresses of the nodes that remember which state they have seen, and run [`crate::serve_as_witness`].
    fn witnesses(&self) -> BTreeMap<NodeId, String> {
        BTreeMap::new()
    }
}

/// A [`Machine`] seen as bytes, which keeps its type out of the rest of this crate.
pub(crate) trait State: Send + Sync {
    fn apply(&self, command: &[u8]) -> Result<Bytes>;
    fn freeze(&self) -> Frozen;
    fn load(&self, saved: &[u8]) -> Result<()>;
    fn note_force(&self, era: Era, in_doubt: &[&Bytes]) -> Result<()>;
    fn note_restore(&self);
    fn reach(&self) -> u64;
    fn witnesses(&self) -> BTreeMap<NodeId, String>;
    /// Another state of the same type, to which nothing has been applied.
    fn blank(&self) -> Box<dyn State>;
}

impl<M: Machine> State for RwLock<M> {
    fn apply(&self, command: &[u8]) -> Result<Bytes> {
        let command = M::Command::load(command)?;
        let outcome = self.write().apply(command);
        Ok(reshard_base::wire::encode(&outcome).into())
    }

    fn freeze(&self) -> Frozen {
        self.read().freeze()
    }

    fn load(&self, saved: &[u8]) -> Result<()> {
        *self.write() = M::load(saved)?;
        Ok(())
    }

    fn note_force(&self, era: Era, in_doubt: &[&Bytes]) -> Result<()> {
        let in_doubt = in_doubt.iter().map(|command| M::Command::load(command)).collect::<Result<_>>()?;
        self.write().note_force(era, in_doubt);
        Ok(())
    }

    fn note_restore(&self) {
        self.write().note_restore();
    }

    fn reach(&self) -> u64 {
        self.read().reach()
    }

    fn witnesses(&self) -> BTreeMap<NodeId, String> {
        self.read().witnesses()
    }

    fn blank(&self) -> Box<dyn State> {
        Box::new(Self::default())
    }
}

/// What the applied entries say about the group itself.
#[derive(Clone, Default)]
pub(crate) struct Applied {
    pub last: Option<LogId>,
    /// The index of the first entry applied from the leader that wrote `last`.
    pub leader_since: u64,
    pub membership: StoredMembership,
    pub retired: VecDeque<Id>,
    pub reigns: Reigns,
}

impl Applied {
    /// Loads a snapshot's state, and returns the rest of it.
    pub fn restore(state: &dyn State, snapshot: Option<&Snapshot>) -> Result<Self> {
        let Some(Snapshot { meta, snapshot }) = snapshot else { return Ok(Self::default()) };
        let (retired, saved): (_, &[u8]) = decode(snapshot, "a Raft snapshot")?;
        state.load(saved)?;
        // A snapshot ends before these if no leader in it had a name, as in formats 1 and 2.
        let (_, _, reigns): (VecDeque<Id>, &[u8], _) =
            decode(snapshot, "a Raft snapshot").unwrap_or_default();
        Ok(Self {
            last: meta.last_log_id,
            leader_since: 0,
            membership: meta.last_membership.clone(),
            retired,
            reigns,
        })
    }

    /// Follows [`apply_commands`].
    pub fn note(&mut self, entry: Entry) {
        let log_id = entry.log_id;
        let is_first = self.last.replace(log_id).is_none_or(|last| last.leader_id != log_id.leader_id);
        if is_first {
            self.leader_since = log_id.index;
        }
        self.reigns.note(&entry, is_first);
        if let EntryPayload::Membership(next) = entry.payload {
            self.retired.extend(self.membership.voter_ids().filter(|id| next.get_node(id).is_none()));
            self.retired.drain(..self.retired.len().saturating_sub(MAX_RETIRED));
            self.membership = StoredMembership::new(Some(log_id), next);
        }
    }

    /// `saved` is the state after the same entries.
    pub fn snapshot(&self, saved: Vec<u8>) -> Snapshot {
        let meta = SnapshotMeta { last_log_id: self.last, last_membership: self.membership.clone() };
        let snapshot = match self.reigns.has_a_name() {
            true => encode(&(&self.retired, Bytes::from(saved), &self.reigns)),
            false => encode(&(&self.retired, Bytes::from(saved))),
        };
        Snapshot { meta, snapshot: snapshot.into() }
    }
}

/// An entry's commands for the state machine.
pub(crate) fn commands_in(entry: &Entry) -> impl Iterator<Item = &Bytes> {
    let commands = if let EntryPayload::Normal(batch) = &entry.payload { &batch.0[..] } else { &[] };
    commands.iter().filter(|command| name_in(command).is_none())
}

/// Applies an entry's commands, and returns their outcomes.
pub(crate) fn apply_commands(state: &dyn State, entry: &Entry) -> Result<Vec<Bytes>> {
    commands_in(entry).map(|command| state.apply(command)).collect()
}

#[derive(Clone)]
pub(crate) struct Applier {
    pub applied: Arc<Mutex<Applied>>,
    pub state: Arc<dyn State>,
    storage: Storage,
}

impl Applier {
    /// Starts from the storage's snapshot.
    pub fn new(state: Arc<dyn State>, storage: Storage) -> Result<Self> {
        let applied = Applied::restore(&*state, storage.contents().snapshot.as_ref())?;
        Ok(Self { applied: Arc::new(Mutex::new(applied)), state, storage })
    }

    /// This applier, writing through `storage`.
    pub fn with_storage(&self, storage: Storage) -> Self {
        Self { storage, ..self.clone() }
    }

    /// Starts again from the storage's snapshot, after the log has been replaced.
    pub fn reload(&self) -> Result<()> {
        let snapshot = self.storage.contents().snapshot.clone();
        self.state.load(&self.state.blank().freeze()())?;
        *self.applied.lock() = Applied::restore(&*self.state, snapshot.as_ref())?;
        Ok(())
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
            let outcomes = apply_commands(&*self.state, &entry).map_err(io::Error::other)?;
            self.applied.lock().note(entry);
            if let Some(responder) = responder {
                responder.send(outcomes);
            }
        }
        Ok(())
    }

    // openraft applies nothing during this call, so the state and `applied` agree.
    async fn get_snapshot_builder(&mut self) -> UnsavedSnapshot {
        let frozen = Some((self.applied.lock().clone(), self.state.freeze()));
        UnsavedSnapshot { frozen, storage: self.storage.clone() }
    }

    async fn install_snapshot(&mut self, meta: &SnapshotMeta, snapshot: Bytes) -> io::Result<()> {
        let snapshot = Snapshot { meta: meta.clone(), snapshot };
        *self.applied.lock() = Applied::restore(&*self.state, Some(&snapshot)).map_err(io::Error::other)?;
        self.storage.save_snapshot(snapshot, None).await
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        Ok(self.storage.contents().snapshot.clone())
    }
}

pub(crate) struct UnsavedSnapshot {
    frozen: Option<(Applied, Frozen)>,
    storage: Storage,
}

impl RaftSnapshotBuilder<Types> for UnsavedSnapshot {
    type SnapshotData = Bytes;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        let (applied, save) =
            self.frozen.take().ok_or_else(|| io::Error::other("a snapshot is built once"))?;
        let snapshot = self.storage.aside(move || applied.snapshot(save())).await?;
        pieces::save(&self.storage, snapshot.clone()).await?;
        Ok(snapshot)
    }
}
