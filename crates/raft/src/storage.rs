//! The vote, the log and the snapshot. Compaction keeps them small enough to be read from memory,
//! and every change goes to the disk in order.

#[cfg(test)]
mod tests;

use std::{
    collections::BTreeMap,
    fmt::Debug,
    io,
    ops::{Bound, Range, RangeBounds},
    sync::Arc,
};

use openraft::{
    EntryPayload, LogIdOptionExt, LogState, RaftLogReader,
    storage::{IOFlushed, RaftLogStorage},
};
use parking_lot::{Mutex, MutexGuard};
use reshard_base::{BareSighting, Error, NodeId, Reign, Result, Sighting, decode, encode};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::sync::{Semaphore, oneshot, watch};
use tokio_util::task::{TaskTracker, task_tracker::TaskTrackerToken};

use crate::{
    disk::{Change, Disk, Done, Records},
    file::damaged,
    lineage::Lineage,
    pieces::{self, FIRST_PIECE_KEY},
    progress::Progress,
    types::{Entry, Id, LogId, Snapshot, StoredMembership, Types, Vote},
};

const FOUNDER_KEY: u64 = 0;
const AUTHOR_KEY: u64 = 1;
/// The vote, and after it the progress if that is known.
const VOTE_KEY: u64 = 2;
const PURGED_KEY: u64 = 3;
/// The snapshot, or its description and then the keys of its pieces.
const SNAPSHOT_KEY: u64 = 4;
const STANDING_KEY: u64 = 5;
/// Present from when a voter finds that it has lost its log until it has caught up.
const BLANK_KEY: u64 = 6;
/// Present if the last force was made on a copy of the folder.
const FORCED_COPY_KEY: u64 = 7;
const FIRST_ENTRY_KEY: u64 = 16;

/// Appends wait while this much is queued for the disk.
const MAX_QUEUED_BYTES: usize = 128 << 20;
/// The entries of one message, unless the first alone is larger.
const MAX_APPEND_BYTES: usize = 4 << 20;

/// What a voter knows about its log's place among other histories. A log without this record has the default.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(from = "StoredStanding", into = "StoredStanding")]
pub(crate) struct Standing {
    pub lineage: Lineage,
    /// A catalog that another node has seen, and that this log didn't cover when the voter heard of it.
    pub rival: Option<Sighting>,
    /// The addresses that an operator has given up on, by forcing a majority here.
    pub written_off: Vec<String>,
}

#[derive(Serialize, Deserialize)]
struct StoredStanding(Lineage, Option<BareSighting>, Vec<String>, Reign);

impl From<Standing> for StoredStanding {
    fn from(Standing { lineage, rival, written_off }: Standing) -> Self {
        let (rival, reign) = rival.map(Into::into).unzip();
        Self(lineage, rival, written_off, reign.unwrap_or_default())
    }
}

impl From<StoredStanding> for Standing {
    fn from(StoredStanding(lineage, rival, written_off, reign): StoredStanding) -> Self {
        Self { lineage, rival: rival.map(|rival| (rival, reign).into()), written_off }
    }
}

/// What a voter's disk holds, or will once the queued writes are done.
#[derive(Default)]
pub(crate) struct Contents {
    pub founder: bool,
    /// Whether it comes from a copy of the voter's folder, which has not caught up with a leader yet.
    pub is_copy: bool,
    /// Whether the voter has lost its log, and has not caught up with a leader yet.
    pub is_blank: bool,
    pub was_forced_on_a_copy: bool,
    author: Option<Id>,
    pub standing: Standing,
    pub vote: Option<Vote>,
    /// Unknown until this release has seen a commit in this log.
    pub progress: Option<Progress>,
    purged: Option<LogId>,
    pub snapshot: Option<Snapshot>,
    /// The keys of all pieces of snapshots, also of those that were replaced or never finished.
    pub piece_keys: Range<u64>,
    /// By index, each with its encoded size.
    entries: BTreeMap<u64, (Entry, usize)>,
}

impl Contents {
    /// Decodes the records of voter `id`.
    pub fn load(records: Records, id: Id) -> Result<Self> {
        let mut contents = Self {
            founder: records.contains_key(&FOUNDER_KEY),
            is_copy: false,
            is_blank: records.contains_key(&BLANK_KEY),
            was_forced_on_a_copy: records.contains_key(&FORCED_COPY_KEY),
            author: author(&records)?,
            standing: field(&records, STANDING_KEY, "the lineage")?.unwrap_or_default(),
            vote: field(&records, VOTE_KEY, "the vote")?,
            progress: records.get(&VOTE_KEY).and_then(|record| progress_in(record)),
            purged: field(&records, PURGED_KEY, "the start of the log")?,
            snapshot: records.get(&SNAPSHOT_KEY).map(|record| pieces::load(record, &records)).transpose()?,
            piece_keys: pieces::keys_in(&records),
            entries: BTreeMap::new(),
        };
        if let Some(author) = contents.author.filter(|&author| author != id) {
            return Err(Error::invalid(format!(
                "it belongs to voter {}, not {}",
                NodeId(author),
                NodeId(id)
            )));
        }
        if contents.purged > contents.snapshot_end() {
            return Err(damaged("its snapshot ends before its log starts"));
        }
        for (index, (_, bytes)) in
            (contents.purged.next_index()..).zip(records.range(FIRST_ENTRY_KEY..FIRST_PIECE_KEY))
        {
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

    /// How many entries there have been, with those that were purged.
    pub fn entry_count(&self) -> u64 {
        self.last_log_id().next_index()
    }

    /// How many entries the log itself shows to be committed: a membership is written only once the one before is.
    pub fn proven_count(&self) -> u64 {
        let mut memberships =
            self.past_snapshot().filter(|entry| matches!(entry.payload, EntryPayload::Membership(_)));
        memberships.nth_back(1).map(|entry| entry.log_id).or(self.snapshot_end()).next_index()
    }

    /// Raises the known progress, if `committed` is an entry of this log. Returns the progress.
    pub fn note_committed(&mut self, committed: Option<LogId>) -> Progress {
        let is_logged =
            |id: &LogId| self.entries.get(&id.index).is_some_and(|(entry, _)| entry.log_id == *id);
        let committed = committed.filter(is_logged).max(self.progress.and_then(|known| known.committed));
        *self.progress.insert(Progress { line: self.standing.lineage.tip(), committed })
    }

    fn progress_change(&self) -> Option<Change> {
        Some(vote_change(self.vote.as_ref()?, Some(self.progress?)))
    }

    /// The changes that leave an empty log in another history.
    pub fn start_afresh(&self, lineage: Lineage) -> Vec<Change> {
        let is_ahead = |rival: &Sighting| rival.stamp.line.era > lineage.era || lineage.admits(rival.stamp);
        let rival = self.standing.rival.clone().filter(is_ahead);
        afresh_changes(&Standing { lineage, rival, written_off: Vec::new() })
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

    /// The entries in a range of indexes.
    pub fn entries(&self, indexes: impl RangeBounds<u64>) -> impl Iterator<Item = &Entry> {
        self.range(indexes).map(|(entry, _)| entry)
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
pub(crate) fn author(records: &Records) -> Result<Option<Id>> {
    field(records, AUTHOR_KEY, "the author")
}

/// Marks a disk as the founder's.
pub(crate) fn founder_mark() -> Change {
    Change::Put(FOUNDER_KEY, Vec::new())
}

/// Marks a force as one on a copy.
pub(crate) fn forced_copy_mark() -> Change {
    Change::Put(FORCED_COPY_KEY, Vec::new())
}

/// Removes all but the author, and sets the standing.
pub(crate) fn afresh_changes(standing: &Standing) -> Vec<Change> {
    vec![
        Change::Remove(FOUNDER_KEY..=FOUNDER_KEY),
        Change::Remove(VOTE_KEY..=u64::MAX),
        standing_change(standing),
    ]
}

fn standing_change(standing: &Standing) -> Change {
    Change::Put(STANDING_KEY, encode(standing))
}

/// Replaces the vote, the snapshot and all of the log up to `end`, where the snapshot ends.
pub(crate) fn restart_changes(vote: &Vote, snapshot: &Snapshot, end: LogId) -> Vec<Change> {
    [vote_change(vote, None), snapshot_change(snapshot, None)].into_iter().chain(purge_changes(end)).collect()
}

fn vote_change(vote: &Vote, progress: Option<Progress>) -> Change {
    Change::Put(VOTE_KEY, progress.map_or_else(|| encode(vote), |progress| encode(&(vote, progress))))
}

fn progress_in(vote_record: &[u8]) -> Option<Progress> {
    decode::<(Vote, Progress)>(vote_record, "the progress").ok().map(|(_, progress)| progress)
}

fn snapshot_change(snapshot: &Snapshot, piece_keys: Option<Range<u64>>) -> Change {
    Change::Put(SNAPSHOT_KEY, pieces::record(snapshot, piece_keys))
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
    /// Set in the clones that one instance of Raft can write through.
    _user: Option<TaskTrackerToken>,
}

impl Storage {
    pub fn new(disk: Arc<dyn Disk>, records: Records, id: Id) -> Result<Self> {
        let storage = Self {
            contents: Arc::new(Mutex::new(Contents::load(records, id)?)),
            disk,
            queue_room: Arc::new(Semaphore::new(MAX_QUEUED_BYTES)),
            failure: watch::Sender::new(None),
            _user: None,
        };
        // A log that has never had a vote shows by itself how little it knows.
        match storage.disk.is_copy() && storage.contents().vote.is_some() {
            true => storage.contents().is_copy = true,
            false => storage.disk.own(),
        }
        if storage.contents().author.is_none() {
            storage.write(vec![Change::Put(AUTHOR_KEY, encode(&id))], Box::new(drop));
        }
        Ok(storage)
    }

    pub fn contents(&self) -> MutexGuard<'_, Contents> {
        self.contents.lock()
    }

    /// Notes that the voter has lost its log. It reaches the disk before any later write.
    pub fn queue_blank(&self) {
        let mut contents = self.contents();
        self.write(vec![Change::Put(BLANK_KEY, Vec::new())], Box::new(drop));
        contents.is_blank = true;
    }

    /// Ends the doubt about a copied folder or a lost log, whose queued writes make it whole.
    pub async fn own(&self) -> io::Result<()> {
        if self.contents().is_copy {
            self.disk.own();
        }
        if self.contents().is_blank {
            self.write(vec![Change::Remove(BLANK_KEY..=BLANK_KEY)], Box::new(drop));
        }
        self.synced().await?;
        let mut contents = self.contents();
        (contents.is_copy, contents.is_blank) = (false, false);
        Ok(())
    }

    /// A clone that keeps `users` waiting until it and its own clones are dropped.
    pub fn lend(&self, users: &TaskTracker) -> Self {
        Self { _user: Some(users.token()), ..self.clone() }
    }

    /// Takes effect at once, and reaches the disk before any later write.
    pub fn queue_standing(&self, standing: Standing) {
        let mut contents = self.contents();
        self.write(vec![standing_change(&standing)], Box::new(drop));
        contents.standing = standing;
    }

    /// Carries out `changes` that begin with [`afresh_changes`]. Raft must have stopped.
    pub async fn replace(&self, changes: Vec<Change>, id: Id) -> Result<()> {
        let put = |change: &Change| match change {
            Change::Put(key, bytes) => Some((*key, bytes.clone())),
            Change::Remove(_) => None,
        };
        let next = Contents::load(changes.iter().filter_map(put).collect(), id)?;
        self.write_synced(changes).await?;
        let mut contents = self.contents();
        *contents = Contents { author: Some(id), is_copy: contents.is_copy, ..next };
        Ok(())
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
    pub fn write_synced(&self, changes: Vec<Change>) -> impl Future<Output = io::Result<()>> + use<> {
        let (sender, outcome) = oneshot::channel();
        self.write(changes, Box::new(|outcome| drop(sender.send(outcome))));
        async { outcome.await.map_err(io::Error::other)?.map_err(io::Error::other) }
    }

    /// Waits for all that is queued.
    pub async fn synced(&self) -> io::Result<()> {
        self.write_synced(Vec::new()).await
    }

    /// Runs long work where it holds up no task.
    pub async fn aside<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> io::Result<T> {
        let (sender, result) = oneshot::channel();
        self.disk.aside(Box::new(|| drop(sender.send(work()))));
        result.await.map_err(io::Error::other)
    }

    /// Keeps `snapshot`, unless a newer one arrived while it was being built. `piece_keys` have its bytes already.
    pub async fn save_snapshot(&self, snapshot: Snapshot, piece_keys: Option<Range<u64>>) -> io::Result<()> {
        let change = snapshot_change(&snapshot, piece_keys);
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
        Self { _user: None, ..self.clone() }
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        self.contents().vote = Some(*vote);
        let change = vote_change(vote, self.contents().progress);
        self.write_synced(vec![change]).await
    }

    // Only a forced majority uses it. After a start, a voter applies nothing until a leader says so.
    async fn save_committed(&mut self, committed: Option<LogId>) -> io::Result<()> {
        let progress = self.contents().note_committed(committed);
        self.disk.note(progress);
        Ok(())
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
        changes.extend(self.contents().progress_change());
        let done = move |outcome: Result<()>| {
            drop(room);
            flushed.io_completed(outcome.map_err(io::Error::other));
        };
        self.write(changes, Box::new(done));
        Ok(())
    }

    async fn truncate_after(&mut self, last: Option<LogId>) -> io::Result<()> {
        self.contents().entries.split_off(&last.next_index());
        self.write(
            vec![Change::Remove(FIRST_ENTRY_KEY + last.next_index()..=FIRST_PIECE_KEY - 1)],
            Box::new(drop),
        );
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
