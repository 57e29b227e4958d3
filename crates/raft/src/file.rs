//! Records in a redb file, written in batches by one thread.
//!
//! A commit costs one sync. redb takes a damaged last commit for a torn one and goes back to the one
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
};

use futures::future::BoxFuture;
use parking_lot::Mutex;
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition};
use reshard_base::{Checksum, Context, Error, Result};
use reshard_net::is_damaged_metadata;
use tokio_util::sync::CancellationToken;

use crate::{
    disk::{Change, Disk, Done, Records},
    progress::Progress,
};

pub(crate) const DATABASE: &str = "log.redb";
pub(crate) const WATERMARK: &str = "log.mark";
/// Covers the tables, and the encodings of all records in `storage` and `machine`.
const FORMAT: u64 = 1;
const CACHE_BYTES: usize = 4 << 20;

/// Each record with the checksum of its key and bytes.
const RECORDS: TableDefinition<u64, (u64, &[u8])> = TableDefinition::new("records");
pub(crate) const HEADER: TableDefinition<&str, u64> = TableDefinition::new("header");

/// Work for the writer thread.
enum Write {
    Synced(Vec<Change>, Done),
    Note(Progress),
}

/// The two files of a voter's folder, locked against other processes.
pub(crate) struct Files {
    dir: PathBuf,
    database: Database,
    watermark: File,
    commits: u64,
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
        let database = Database::builder()
            .set_cache_size(CACHE_BYTES)
            .set_check_integrity_on_open(true)
            .open(dir.join(DATABASE))?;
        let (commits, records) = read(&database)?;
        if commits < acknowledged {
            return Err(Failure::damage(format!(
                "it holds {commits} of the {acknowledged} commits that were synced"
            )));
        }
        let watermark = File::options().create(true).write(true).truncate(false).open(dir.join(WATERMARK))?;
        Ok((Self { dir: dir.into(), database, watermark, commits }, records))
    }

    /// Returns once `changes` are synced.
    pub fn commit(&mut self, changes: impl IntoIterator<Item = Change>) -> Result<()> {
        self.commits += 1;
        without_panic(|| {
            commit(&self.database, self.commits, changes)?;
            let mark = [self.commits.to_le_bytes(), record_sum(self.commits, &[]).to_le_bytes()];
            Ok(self.watermark.write_all_at(mark.as_flattened(), 0)?)
        })
        .context(|| format!("cannot write the Raft log in {:?}", self.dir))
    }

    fn serve(mut self, writes: mpsc::Receiver<Write>) {
        let mut outcome = Ok(());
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
                }
            }
            if waiting.is_empty() {
                continue;
            }
            // After a failed sync the kernel may have dropped the pages, so a later one proves nothing.
            outcome = outcome.and_then(|()| self.commit(changes));
            waiting.into_iter().for_each(|done| done(outcome.clone()));
        }
    }
}

/// Builds the database under another name, so that a crash leaves none or a whole one.
fn create(dir: &Path) -> Result<(), Failure> {
    fs::create_dir_all(dir)?;
    let draft = dir.join("log.new");
    File::create(&draft)?;
    let database = Database::create(&draft)?;
    commit(&database, 0, [])?;
    drop(database);
    fs::rename(draft, dir.join(DATABASE))?;
    for folder in dir.canonicalize()?.ancestors().take(2) {
        File::open(folder)?.sync_all()?;
    }
    Ok(())
}

fn commit(
    database: &Database,
    number: u64,
    changes: impl IntoIterator<Item = Change>,
) -> Result<(), redb::Error> {
    let transaction = database.begin_write()?;
    {
        let mut header = transaction.open_table(HEADER)?;
        header.insert("format", FORMAT)?;
        header.insert("commits", number)?;
        let mut records = transaction.open_table(RECORDS)?;
        for change in changes {
            match change {
                Change::Put(key, bytes) => drop(records.insert(key, (record_sum(key, &bytes), &*bytes))?),
                Change::Remove(keys) => records.retain_in(keys, |_, _| false)?,
            }
        }
    }
    Ok(transaction.commit()?)
}

fn read(database: &Database) -> Result<(u64, Records), Failure> {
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
    for row in transaction.open_table(RECORDS)?.iter()? {
        let (key, value) = row?;
        let (key, (sum, bytes)) = (key.value(), value.value());
        if sum != record_sum(key, bytes) {
            return Err(Failure::damage(format!("record {key} fails its checksum")));
        }
        records.insert(key, bytes.to_vec());
    }
    Ok((field("commits")?, records))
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
    fn damage(cause: impl std::fmt::Display) -> Self {
        Self::Damage(damaged(cause))
    }

    /// The error for a caller that tried to open `dir`.
    pub fn in_opening(self, dir: &Path) -> Error {
        Error::from(self).context(format_args!("cannot open the Raft log in {dir:?}"))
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
}

impl FileDisk {
    pub fn start(files: Files) -> Result<Self> {
        let (sender, writes) = mpsc::channel();
        let closed = CancellationToken::new();
        let guard = closed.clone().drop_guard();
        thread::Builder::new().name("raft-log".into()).spawn(move || {
            files.serve(writes);
            drop(guard);
        })?;
        Ok(Self { writes: Mutex::new(Some(sender)), closed })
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

    fn note(&self, progress: Progress) {
        _ = self.send(Write::Note(progress));
    }

    fn close(&self) -> BoxFuture<'_, ()> {
        self.writes.lock().take();
        Box::pin(self.closed.cancelled())
    }
}
