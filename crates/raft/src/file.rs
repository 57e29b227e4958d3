//! Records in a redb file, written in batches by one thread. Small batches go to the [`Tail`] first.
//!
//! A commit costs one sync, and another for its [`Count`]. redb takes a damaged last commit for a torn one and goes back to the one
//! before, unless every commit is synced twice. So each commit is numbered instead, and its number is
//! then written to a second file with no sync. That file may lag but never leads, so a database that
//! is behind it has lost a commit.

use std::{
    fs::{self, File},
    io::{self, ErrorKind},
    os::unix::fs::FileExt,
    panic::{AssertUnwindSafe, catch_unwind},
    path::{Path, PathBuf},
    sync::mpsc,
    thread,
    time::{Duration, Instant},
};

use futures::future::BoxFuture;
use parking_lot::Mutex;
use redb::{
    Database, ReadableDatabase, ReadableTable, StorageBackend, TableDefinition, TableError,
    backends::{FileBackend, InMemoryBackend},
};
use reshard_base::{Checksum, Context, Error, Result};
use reshard_net::{is_damaged_metadata, replace_file, shown};
use tokio_util::sync::CancellationToken;

use crate::{
    disk::{Change, Disk, Done, Records},
    origin::{Count, Origin},
    pieces::FIRST_PIECE_KEY,
    progress::Progress,
    stranded,
    tail::Tail,
};

pub(crate) const DATABASE: &str = "log.redb";
pub(crate) const WATERMARK: &str = "log.mark";
/// Covers the tables, and the encodings of all records in `storage` and `machine`.
const FORMAT: u64 = 1;
const CACHE_BYTES: usize = 4 << 20;
/// A commit that takes this long is logged. On a majority of the voters it holds up every publish and read.
const SLOW_COMMIT: Duration = Duration::from_secs(1);

/// Each record with the checksum of its key and bytes.
const RECORDS: TableDefinition<u64, (u64, &[u8])> = TableDefinition::new("records");
/// The same for the pieces of snapshots. Beside one of those, each new entry would get a page of its own.
const PIECES: TableDefinition<u64, (u64, &[u8])> = TableDefinition::new("pieces");
pub(crate) const HEADER: TableDefinition<&str, u64> = TableDefinition::new("header");

/// Work for the writer thread.
enum Write {
    Synced(Vec<Change>, Done),
    Note(Progress),
    Own,
}

/// The files of a voter's folder, locked against other processes.
pub(crate) struct Files {
    dir: PathBuf,
    database: Database,
    tail: Tail,
    watermark: File,
    commits: u64,
    /// Missing in a copy, and until a voter first runs on these files.
    count: Option<Count>,
    /// Whether they were copies when they were opened.
    pub is_copy: bool,
}

impl Files {
    /// Opens a folder, or starts an empty one, and checks all that it holds.
    pub fn open(dir: &Path) -> Result<(Self, Records)> {
        Self::load(dir).map_err(|failure| failure.in_opening(dir))
    }

    /// [`Self::open`], for a caller that acts on the kind of failure.
    pub fn load(dir: &Path) -> Result<(Self, Records), Failure> {
        without_panic(|| Self::load_unguarded(dir))
    }

    fn load_unguarded(dir: &Path) -> Result<(Self, Records), Failure> {
        let acknowledged = read_watermark(dir)?;
        if !dir.join(DATABASE).try_exists()? {
            if acknowledged > 0 {
                return Err(Failure::damage(format!("{DATABASE} is missing")));
            }
            create(dir)?;
        }
        stranded::write_again(dir, |image| has_every_commit(dir, image))?;
        let origin = Origin::of(dir)?;
        let mut is_copy = origin == Origin::Copy;
        let database = Database::builder()
            .set_cache_size(CACHE_BYTES)
            .set_check_integrity_on_open(true)
            .open(dir.join(DATABASE))?;
        let (mut commits, has_tail, mut records) = read(&database)?;
        let tail = Tail::open(dir, has_tail, commits, is_copy)?;
        tail.changes().for_each(|change| change.apply(&mut records));
        commits += tail.len();
        // A running voter's files are copied one after the other, and a copy is taken for an old disk in any case.
        if commits < acknowledged && !is_copy {
            return Err(Failure::damage(format!(
                "it holds {commits} of the {acknowledged} commits that were synced"
            )));
        }
        let watermark = File::options().create(true).write(true).truncate(false).open(dir.join(WATERMARK))?;
        let mut count = None;
        if let Origin::Own(Some(counted)) = origin {
            count = Count::resume(dir, counted)?.follow(commits)?;
            is_copy = count.is_none();
        }
        Ok((Self { dir: dir.into(), database, tail, watermark, commits, count, is_copy }, records))
    }

    /// Returns once `changes`, and all before them, are synced in the database.
    pub fn commit(&mut self, changes: impl IntoIterator<Item = Change>) -> Result<()> {
        self.numbered(|files| files.fold(&Vec::from_iter(changes), false))
    }

    /// Returns once `changes` are synced, in the tail if they fit there.
    pub fn append(&mut self, changes: Vec<Change>) -> Result<()> {
        let (began, bytes) = (Instant::now(), changes.iter().map(Change::bytes).sum::<usize>());
        self.numbered(|files| match files.tail.append(files.commits, changes)? {
            Ok(()) => Ok(()),
            Err(changes) => files.fold(&changes, true),
        })?;
        if began.elapsed() >= SLOW_COMMIT {
            let seconds = began.elapsed().as_secs_f64();
            tracing::warn!(
                "the disk of {:?} took {seconds:.1} s to sync {bytes} bytes of the Raft log",
                shown(&self.dir)
            );
        }
        Ok(())
    }

    /// Has `sync` make the next commit, and then marks it.
    fn numbered(&mut self, sync: impl FnOnce(&mut Self) -> Result<(), Failure>) -> Result<()> {
        self.commits += 1;
        without_panic(|| {
            sync(self)?;
            let mark = [self.commits.to_le_bytes(), record_sum(self.commits, &[]).to_le_bytes()];
            self.watermark.write_all_at(mark.as_flattened(), 0)?;
            Ok(self.count.as_mut().map_or(Ok(()), |count| count.advance(self.commits))?)
        })
        .context(|| format!("cannot write the Raft log in {:?}", shown(&self.dir)))
    }

    /// Commits the tail's changes and these to the database. `has_tail` says whether the tail is used afterwards.
    fn fold(&mut self, changes: &[Change], has_tail: bool) -> Result<(), Failure> {
        if has_tail && !self.tail.is_in_use() {
            self.tail.prepare(&self.dir)?;
        }
        commit(&self.database, self.commits, has_tail, self.tail.changes().chain(changes))?;
        self.tail.restart(has_tail);
        Ok(())
    }

    fn serve(mut self, writes: mpsc::Receiver<Write>) {
        // A copy's tail may have blocks from beyond its end, which later commits would lead up to.
        let mut outcome = if self.is_copy { self.commit([]) } else { Ok(()) };
        let (mut is_owned, mut has_warned) = (false, false);
        while let Ok(first) = writes.recv() {
            let (mut changes, mut waiting) = (Vec::new(), Vec::new());
            for write in [first].into_iter().chain(writes.try_iter()) {
                match write {
                    Write::Synced(more, done) => {
                        changes.extend(more);
                        waiting.push(done);
                    }
                    // Nothing depends on a note, and a disk that fails is reported by the next commit.
                    Write::Note(progress) => _ = progress.write(&self.dir),
                    Write::Own => is_owned = true,
                }
            }
            if !waiting.is_empty() {
                // After a failed sync the kernel may have dropped the pages, so a later one proves nothing.
                outcome = outcome.and_then(|()| self.append(changes));
            }
            // Without a free inode the files stay what they were, and the next write tries again.
            if is_owned && outcome.is_ok() && self.count.is_none() {
                match Count::start(&self.dir, self.commits) {
                    Ok(count) => self.count = Some(count),
                    Err(_) if std::mem::replace(&mut has_warned, true) => {}
                    Err(error) => {
                        tracing::warn!("cannot mark {:?} as this voter's own: {error}", shown(&self.dir))
                    }
                }
            }
            waiting.into_iter().for_each(|done| done(outcome.clone()));
        }
        if outcome.is_ok() && self.tail.is_in_use() {
            // If this fails, the next start finds the same commits in the tail.
            _ = self.commit([]);
        }
    }
}

/// Builds the database under another name, so that a crash leaves none or a whole one.
fn create(dir: &Path) -> Result<(), Failure> {
    reshard_net::create_dir(dir)?;
    replace_file(&File::open(dir)?, DATABASE, |file| {
        let database = Database::builder().create_with_backend(FileBackend::new(file.try_clone()?))?;
        commit(&database, 0, false, []).map(drop)
    })?;
    if let Some(parent) = dir.canonicalize()?.parent() {
        File::open(parent)?.sync_all()?;
    }
    Ok(())
}

/// `has_tail` says whether later commits may be in the tail.
fn commit<'a>(
    database: &Database,
    number: u64,
    has_tail: bool,
    changes: impl IntoIterator<Item = &'a Change>,
) -> Result<(), redb::Error> {
    let transaction = database.begin_write()?;
    {
        let mut header = transaction.open_table(HEADER)?;
        header.insert("format", FORMAT)?;
        header.insert("commits", number)?;
        header.insert("tail", u64::from(has_tail))?;
        let mut tables = [transaction.open_table(RECORDS)?, transaction.open_table(PIECES)?];
        for change in changes {
            match change {
                Change::Put(key, bytes) => {
                    let table = &mut tables[usize::from(*key >= FIRST_PIECE_KEY)];
                    table.insert(key, (record_sum(*key, bytes), &bytes[..]))?;
                }
                Change::Remove(keys) => {
                    tables.iter_mut().try_for_each(|table| table.retain_in(keys.clone(), |_, _| false))?
                }
            }
        }
    }
    Ok(transaction.commit()?)
}

/// The number of its last commit, whether later ones may be in the tail, and its records.
fn read(database: &Database) -> Result<(u64, bool, Records), Failure> {
    let transaction = database.begin_read()?;
    let header = transaction.open_table(HEADER)?;
    let field = |name| match header.get(name)? {
        Some(value) => Ok(value.value()),
        None => Err(Failure::damage(format!("its header has no {name:?}"))),
    };
    let format = field("format")?;
    if format != FORMAT {
        let message = format!("it has format {format}, and this build reads format {FORMAT}");
        return Err(Failure::Obstacle(Error::invalid(message)));
    }
    let mut records = Records::new();
    let pieces = match transaction.open_table(PIECES) {
        Err(TableError::TableDoesNotExist(_)) => None,
        table => Some(table?),
    };
    let (main, pieces) = (transaction.open_table(RECORDS)?, pieces.as_ref().map(|it| it.iter()).transpose()?);
    for row in main.iter()?.chain(pieces.into_iter().flatten()) {
        let (key, value) = row?;
        let (key, (sum, bytes)) = (key.value(), value.value());
        if sum != record_sum(key, bytes) {
            return Err(Failure::damage(format!("record {key} fails its checksum")));
        }
        records.insert(key, bytes.to_vec());
    }
    Ok((field("commits")?, header.get("tail")?.is_some_and(|has| has.value() > 0), records))
}

/// Whether the log in `dir` would have every acknowledged commit, with this image for its database. Only the count proves
/// that, since the watermark may lag.
pub(crate) fn has_every_commit(dir: &Path, image: &[u8]) -> bool {
    let Ok(Origin::Own(Some(counted))) = Origin::of(dir) else { return false };
    let commits = without_panic(|| {
        let backend = InMemoryBackend::new();
        backend
            .set_len(image.len() as u64)
            .and_then(|()| backend.write(0, image))
            .map_err(io::Error::from)?;
        let database = Database::builder()
            .set_cache_size(CACHE_BYTES)
            .set_check_integrity_on_open(true)
            .create_with_backend(backend)?;
        let (commits, has_tail, _) = read(&database)?;
        Ok(commits + Tail::open(dir, has_tail, commits, false)?.len())
    });
    commits.is_ok_and(|commits| commits >= counted)
}

/// The last commit known to be synced. A power cut may leave this file in any state, which reads as 0.
fn read_watermark(dir: &Path) -> io::Result<u64> {
    let bytes = match fs::read(dir.join(WATERMARK)) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(0),
        other => other?,
    };
    let ([commits, sum], []) = bytes.as_chunks() else { return Ok(0) };
    let commits = u64::from_le_bytes(*commits);
    Ok(if u64::from_le_bytes(*sum) == record_sum(commits, &[]) { commits } else { 0 })
}

fn record_sum(key: u64, bytes: &[u8]) -> u64 {
    let mut sum = Checksum::default();
    sum.update(&key.to_le_bytes());
    sum.update(bytes);
    sum.finish()
}

/// redb indexes its pages with what it read from them, so a damaged file can make it panic.
fn without_panic<T>(work: impl FnOnce() -> Result<T, Failure>) -> Result<T, Failure> {
    catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|_| Err(Failure::damage("a page is malformed")))
}

/// Why the files can't be used.
pub(crate) enum Failure {
    /// Their bytes are wrong.
    Damage(Error),
    /// They may be sound. The system refused a call, another process has them, or their format is another.
    Obstacle(Error),
}

impl Failure {
    pub fn damage(cause: impl std::fmt::Display) -> Self {
        Self::Damage(damaged(cause))
    }

    /// The error for a caller that tried to open `dir`.
    pub fn in_opening(self, dir: &Path) -> Error {
        Error::from(self).context(format_args!("cannot open the Raft log in {:?}", shown(dir)))
    }
}

impl<E: Into<redb::Error>> From<E> for Failure {
    fn from(error: E) -> Self {
        use redb::Error::*;
        match error.into() {
            Io(error) if is_damaged_metadata(&error) => Self::damage(error),
            // redb reports a file that is short, or isn't a database, as an I/O error with no number.
            Io(error) if matches!(error.kind(), ErrorKind::InvalidData | ErrorKind::UnexpectedEof) => {
                Self::damage(error)
            }
            Io(error) => Self::Obstacle(error.into()),
            DatabaseAlreadyOpen => Self::Obstacle(Error::conflict("a running voter is using it")),
            error @ (Corrupted(_)
            | UpgradeRequired(_)
            | TableDoesNotExist(_)
            | TableTypeMismatch(_)
            | TableIsMultimap(_)
            | TypeDefinitionChanged(_)) => Self::damage(error),
            other => Self::Obstacle(Error::unavailable(other.to_string())),
        }
    }
}

impl From<Failure> for Error {
    fn from(failure: Failure) -> Self {
        match failure {
            Failure::Damage(error) | Failure::Obstacle(error) => error,
        }
    }
}

pub(crate) fn damaged(cause: impl std::fmt::Display) -> Error {
    Error::invalid(format!("it is damaged ({cause})"))
}

/// [`Files`] behind their writer thread. `Storage` bounds the queue.
pub(crate) struct FileDisk {
    writes: Mutex<Option<mpsc::Sender<Write>>>,
    closed: CancellationToken,
    is_copy: bool,
}

impl FileDisk {
    pub fn start(files: Files) -> Result<Self> {
        let (sender, writes) = mpsc::channel();
        let closed = CancellationToken::new();
        let (guard, is_copy) = (closed.clone().drop_guard(), files.is_copy);
        thread::Builder::new().name("raft-log".into()).spawn(move || {
            files.serve(writes);
            drop(guard);
        })?;
        Ok(Self { writes: Mutex::new(Some(sender)), closed, is_copy })
    }

    /// Gives the work back if the thread has ended.
    fn send(&self, write: Write) -> Result<(), Write> {
        match &*self.writes.lock() {
            Some(writes) => writes.send(write).map_err(|refused| refused.0),
            None => Err(write),
        }
    }
}

impl Disk for FileDisk {
    fn write(&self, changes: Vec<Change>, done: Done) {
        if let Err(Write::Synced(_, done)) = self.send(Write::Synced(changes, done)) {
            done(Err(Error::unavailable("the Raft log is closed")));
        }
    }

    fn aside(&self, work: Box<dyn FnOnce() + Send>) {
        tokio::task::spawn_blocking(work);
    }

    fn note(&self, progress: Progress) {
        _ = self.send(Write::Note(progress));
    }

    fn is_copy(&self) -> bool {
        self.is_copy
    }

    fn own(&self) {
        _ = self.send(Write::Own);
    }

    fn close(&self) -> BoxFuture<'_, ()> {
        self.writes.lock().take();
        Box::pin(self.closed.cancelled())
    }
}
