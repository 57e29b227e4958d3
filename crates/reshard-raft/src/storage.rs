//! The vote, the log and the snapshot. Compaction keeps them small enough to be read from memory,
//! and every change goes to the disk in order.

#[cfg(test)]
mod tests;

use std::{
    collections::BTreeMap,
    fmt::Debug,
    io,
    ops::{Bound, RangeBounds},
    sync::Arc,
};

use bytes::Bytes;
use openraft::{
    EntryPayload, LogIdOptionExt, LogState, RaftLogReader,
    storage::{IOFlushed, RaftLogStorage},
};
use parking_lot::{Mutex, MutexGuard};
use reshard_base::{Error, NodeId, Result, decode, encode};
use serde::de::DeserializeOwned;
use tokio::sync::{Semaphore, oneshot, watch};

use crate::{
    disk::{Change, Disk, Done, Records},
    file::damaged,
    types::{Entry, Id, LogId, Snapshot, SnapshotMeta, StoredMembership, Types, Vote},
};

const FOUNDER_KEY: u64 = 0;
const OWNER_KEY: u64 = 1;
const VOTE_KEY: u64 = 2;
const PURGED_KEY: u64 = 3;
const SNAPSHOT_KEY: u64 = 4;
const FIRST_ENTRY_KEY: u64 = 16;

/// Appends wait while this much is queued for the disk.
const MAX_QUEUED_BYTES: usize = 128 << 20;
/// The entries of one message, unless the first alone is larger.
const MAX_APPEND_BYTES: usize = 4 << 20;

/// What a voter's disk holds, or will once the queued writes are done.
#[derive(Default)]
pub(crate) struct Contents {
    pub founder: bool,
    owner: Option<Id>,
    pub vote: Option<Vote>,
    purged: Option<LogId>,
    pub snapshot: Option<Snapshot>,
    /// By index, each with its encoded size.
    entries: BTreeMap<u64, (Entry, usize)>,
}

impl Contents {
    /// Decodes the records of voter `id`.
    pub fn load(records: Records, id: Id) -> Result<Self> {
        let snapshot: Option<(SnapshotMeta, Bytes)> = field(&records, SNAPSHOT_KEY, "the snapshot")?;
        let mut contents = Self {
            founder: records.contains_key(&FOUNDER_KEY),
            owner: owner(&records)?,
            vote: field(&records, VOTE_KEY, "the vote")?,
            purged: field(&records, PURGED_KEY, "the start of the log")?,
            snapshot: snapshot.map(|(meta, snapshot)| Snapshot { meta, snapshot }),
            entries: BTreeMap::new(),
        };
        if let Some(owner) = contents.owner.filter(|&owner| owner != id) {
            return Err(Error::invalid(format!("it belongs to voter {}, not {}", NodeId(owner), NodeId(id))));
        }
        if contents.purged > contents.snapshot_end() {
            return Err(damaged("its snapshot ends before its log starts"));
        }
        for (index, (_, bytes)) in (contents.purged.next_index()..).zip(records.range(FIRST_ENTRY_KEY..)) {
            let entry: Entry = decode(bytes, "an entry").map_err(damaged)?;
            if entry.log_id.index != index {
                return Err(damaged(format!("entry {index} is missing")));
            }
            contents.entries.insert(index, (entry, bytes.len()));
        }
        Ok(contents)
    }

    fn log_end(&self) -> Option<LogId> {
        self.entries.last_key_value().map(|(_, (entry, _))| entry.log_id).or(self.purged)
    }

    fn snapshot_end(&self) -> Option<LogId> {
        self.snapshot.as_ref().and_then(|snapshot| snapshot.meta.last_log_id)
    }

    /// A received snapshot is ahead of the log until the log is purged.
    pub fn last_log_id(&self) -> Option<LogId> {
        self.log_end().max(self.snapshot_end())
    }

    /// The entries that follow the snapshot.
    pub fn past_snapshot(&self) -> impl DoubleEndedIterator<Item = &Entry> {
        let covered = self.snapshot_end();
        let entries = self.entries.range(covered.next_index()..).map(|(_, (entry, _))| entry);
        entries.filter(move |entry| Some(entry.log_id) > covered)
    }

    /// The membership in effect, which need not be committed.
    pub fn membership(&self) -> StoredMembership {
        let logged = self.past_snapshot().rev().find_map(|entry| {
            let EntryPayload::Membership(membership) = &entry.payload else { return None };
            Some(StoredMembership::new(Some(entry.log_id), membership.clone()))
        });
        logged.or_else(|| Some(self.snapshot.as_ref()?.meta.last_membership.clone())).unwrap_or_default()
    }

    /// The number of entries in a range of indexes, and their bytes.
    pub fn measure(&self, indexes: impl RangeBounds<u64>) -> (u64, usize) {
        self.range(indexes).fold((0, 0), |(count, total), (_, bytes)| (count + 1, total + bytes))
    }

    /// Unlike `BTreeMap::range`, takes a reversed range as empty.
    fn range(&self, indexes: impl RangeBounds<u64>) -> impl Iterator<Item = &(Entry, usize)> {
        let from = self.entries.range((indexes.start_bound().cloned(), Bound::Unbounded));
        from.take_while(move |(index, _)| indexes.contains(index)).map(|(_, entry)| entry)
    }
}

fn field<T: DeserializeOwned>(records: &Records, key: u64, what: &str) -> Result<Option<T>> {
    records.get(&key).map(|bytes| decode(bytes, what).map_err(damaged)).transpose()
}

/// The voter that wrote `records`, once one has.
pub(crate) fn owner(records: &Records) -> Result<Option<Id>> {
    field(records, OWNER_KEY, "the owner")
}

/// Marks a disk as the founder's.
pub(crate) fn founder_mark() -> Change {
    Change::Put(FOUNDER_KEY, Vec::new())
}

/// Replaces the vote, the snapshot and all of the log up to `end`, where the snapshot ends.
pub(crate) fn restart_changes(vote: &Vote, snapshot: &Snapshot, end: LogId) -> Vec<Change> {
    [vote_change(vote), snapshot_change(snapshot)].into_iter().chain(purge_changes(end)).collect()
}

fn vote_change(vote: &Vote) -> Change {
    Change::Put(VOTE_KEY, encode(vote))
}

fn snapshot_change(snapshot: &Snapshot) -> Change {
    Change::Put(SNAPSHOT_KEY, encode(&(&snapshot.meta, &snapshot.snapshot)))
}

fn purge_changes(upto: LogId) -> Vec<Change> {
    vec![
        Change::Put(PURGED_KEY, encode(&upto)),
        Change::Remove(FIRST_ENTRY_KEY..=FIRST_ENTRY_KEY + upto.index),
    ]
}

#[derive(Clone)]
pub(crate) struct Storage {
    contents: Arc<Mutex<Contents>>,
    disk: Arc<dyn Disk>,
    queue_room: Arc<Semaphore>,
    failure: watch::Sender<Option<Error>>,
}

impl Storage {
    pub fn new(disk: Arc<dyn Disk>, records: Records, id: Id) -> Result<Self> {
        let storage = Self {
            contents: Arc::new(Mutex::new(Contents::load(records, id)?)),
            disk,
            queue_room: Arc::new(Semaphore::new(MAX_QUEUED_BYTES)),
            failure: watch::Sender::new(None),
        };
        if storage.contents().owner.is_none() {
            storage.write(vec![Change::Put(OWNER_KEY, encode(&id))], Box::new(drop));
        }
        Ok(storage)
    }

    pub fn contents(&self) -> MutexGuard<'_, Contents> {
        self.contents.lock()
    }

    fn write(&self, changes: Vec<Change>, done: Done) {
        let failure = self.failure.clone();
        let done = move |outcome: Result<()>| {
            if let Err(error) = &outcome {
                keep_first(&failure, error.clone());
            }
            done(outcome);
        };
        self.disk.write(changes, Box::new(done));
    }

    /// Queues the write at once, and returns a wait for its outcome.
    fn write_synced(&self, changes: Vec<Change>) -> impl Future<Output = io::Result<()>> + use<> {
        let (sender, outcome) = oneshot::channel();
        self.write(changes, Box::new(|outcome| drop(sender.send(outcome))));
        async { outcome.await.map_err(io::Error::other)?.map_err(io::Error::other) }
    }

    /// Waits for all that is queued.
    pub async fn synced(&self) -> io::Result<()> {
        self.write_synced(Vec::new()).await
    }

    /// Keeps `snapshot`, unless a newer one arrived while it was being built.
    pub async fn save_snapshot(&self, snapshot: Snapshot) -> io::Result<()> {
        let change = snapshot_change(&snapshot);
        let synced = {
            // The lock keeps two snapshots in the same order on disk as in memory.
            let mut contents = self.contents();
            let mut changes = Vec::new();
            if snapshot.meta.last_log_id >= contents.snapshot_end() {
                contents.snapshot = Some(snapshot);
                changes.push(change);
            }
            self.write_synced(changes)
        };
        synced.await
    }

    /// Stops the voter for good. The first cause is the one reported.
    pub fn fail(&self, error: Error) {
        keep_first(&self.failure, error);
    }

    pub async fn failed(&self) -> Error {
        let mut failure = self.failure.subscribe();
        let seen = failure.wait_for(Option::is_some).await.ok().and_then(|error| error.clone());
        seen.expect("the storage keeps the sender")
    }

    pub async fn close(&self) {
        self.disk.close().await;
    }
}

fn keep_first(failure: &watch::Sender<Option<Error>>, error: Error) {
    failure.send_modify(|first| _ = first.get_or_insert(error));
}

impl RaftLogReader<Types> for Storage {
    async fn try_get_log_entries<R>(&mut self, indexes: R) -> io::Result<Vec<Entry>>
    where
        R: RangeBounds<u64> + Clone + Debug + Send,
    {
        Ok(self.contents().range(indexes).map(|(entry, _)| entry.clone()).collect())
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        let (mut entries, mut total) = (Vec::new(), 0);
        for (entry, bytes) in self.contents().range(start..end) {
            total += bytes;
            if total > MAX_APPEND_BYTES && !entries.is_empty() {
                break;
            }
            entries.push(entry.clone());
        }
        Ok(entries)
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.contents().vote)
    }
}

// Truncating and purging don't wait for the disk: nothing is acknowledged on their strength alone,
// and whatever is acknowledged later is written after them.
impl RaftLogStorage<Types> for Storage {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let contents = self.contents();
        Ok(LogState { last_purged_log_id: contents.purged, last_log_id: contents.log_end() })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        self.contents().vote = Some(*vote);
        self.write_synced(vec![vote_change(vote)]).await
    }

    async fn append<I>(&mut self, entries: I, flushed: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
        I::IntoIter: Send,
    {
        let (mut changes, mut total) = (Vec::new(), 0);
        for entry in entries {
            let (index, record) = (entry.log_id.index, encode(&entry));
            total += record.len();
            self.contents().entries.insert(index, (entry, record.len()));
            changes.push(Change::Put(FIRST_ENTRY_KEY + index, record));
        }
        let room = self.queue_room.clone().acquire_many_owned(total.min(MAX_QUEUED_BYTES) as u32);
        let room = room.await.map_err(io::Error::other)?;
        let done = move |outcome: Result<()>| {
            drop(room);
            flushed.io_completed(outcome.map_err(io::Error::other));
        };
        self.write(changes, Box::new(done));
        Ok(())
    }

    async fn truncate_after(&mut self, last: Option<LogId>) -> io::Result<()> {
        self.contents().entries.split_off(&last.next_index());
        self.write(vec![Change::Remove(FIRST_ENTRY_KEY + last.next_index()..=u64::MAX)], Box::new(drop));
        Ok(())
    }

    async fn purge(&mut self, upto: LogId) -> io::Result<()> {
        let mut contents = self.contents();
        contents.entries = contents.entries.split_off(&(upto.index + 1));
        contents.purged = Some(upto);
        self.write(purge_changes(upto), Box::new(drop));
        Ok(())
    }
}
