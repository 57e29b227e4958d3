//! Telling a voter's own folder from a copy of it.
//!
//! A copy may be old, and its original may still run, yet its bytes are those of a folder that was only restarted. What
//! no copy keeps is the time at which the file system made each file, and its handle. So a small file holds its own and the
//! database's. It is made anew at each start and stop and after commits, so that a backup which is written over the
//! present files shows too.
//!
//! A snapshot of a whole disk keeps those times, and passes for the original. So does a folder without the file.

use std::{
    fs::{self, File},
    io::{self, ErrorKind, Write},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::{Arc, mpsc},
    thread::{self, JoinHandle},
    time::{Duration, Instant, SystemTime},
};

use parking_lot::Mutex;
use reshard_base::{checksum, decode, encode};
use reshard_net::{file_handle, is_damaged_metadata};
use serde::{Deserialize, Serialize};

use crate::file::DATABASE;

pub(crate) const FILE: &str = "log.origin";
const DRAFT: &str = "log.origin.new";
/// The least time between two renewals for commits. All commits of that time share the next.
const RENEW_PAUSE: Duration = Duration::from_secs(1);

/// What an operator can do about copies that are too many to elect a leader. It follows a sentence that names them.
pub(crate) const ADVICE_ON_COPIES: &str = "A copy may lack commits, and its original may still run. After restoring backups, run \
    `reshard force-majority`. If the folders were only moved, and the originals have not run since and never will, stop \
    each of these voters, delete its `catalog/log.origin`, and start it";

/// What a folder's files say of themselves.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Origin {
    /// The voter made these very files.
    Own,
    Copy,
    /// An earlier release wrote the folder, an operator has vouched for it, or the file is damaged.
    Unknown,
}

/// What tells a file from its copies. This is a stored type.
#[derive(Clone, Serialize, Deserialize)]
struct Birth {
    /// Since 1970, if the file system says.
    time: Option<Duration>,
    handle: Option<Vec<u8>>,
    inode: u64,
}

impl Birth {
    fn of(file: &File) -> io::Result<Self> {
        let status = file.metadata()?;
        let time = status.created().ok().and_then(|time| time.duration_since(SystemTime::UNIX_EPOCH).ok());
        Ok(Self { time: time.filter(|time| !time.is_zero()), handle: file_handle(file), inode: status.ino() })
    }

    /// A copy has neither the time nor the handle, so one is enough. Inode numbers are the last resort, since a file
    /// system gives them again, and a few change them at each mount.
    fn is(&self, other: &Self) -> bool {
        let times = self.time.zip(other.time).map(|(own, other)| own == other);
        let handles = self.handle.as_ref().zip(other.handle.as_ref()).map(|(own, other)| own == other);
        times.max(handles).unwrap_or(self.inode == other.inode)
    }
}

fn births(dir: &Path, file: &str) -> io::Result<[Birth; 2]> {
    let birth = |name| Birth::of(&File::open(dir.join(name))?);
    Ok([birth(file)?, birth(DATABASE)?])
}

impl Origin {
    pub fn of(dir: &Path) -> io::Result<Self> {
        let bytes = match fs::read(dir.join(FILE)) {
            Err(error) if error.kind() == ErrorKind::NotFound || is_damaged_metadata(&error) => {
                return Ok(Self::Unknown);
            }
            read => read?,
        };
        let record =
            decode(&bytes, FILE).ok().filter(|(sum, record): &(u64, &[u8])| checksum(record) == *sum);
        let Some(noted) = record.and_then(|(_, record)| decode::<[Birth; 2]>(record, FILE).ok()) else {
            return Ok(Self::Unknown);
        };
        let is_own = births(dir, FILE)?.iter().zip(&noted).all(|(found, noted)| found.is(noted));
        Ok(if is_own { Self::Own } else { Self::Copy })
    }
}

/// Makes the files in `dir` the voter's own. A loss of power may leave them what they were.
pub(crate) fn renew(dir: &Path) -> io::Result<()> {
    let draft = dir.join(DRAFT);
    _ = fs::remove_file(&draft);
    let mut file = File::create_new(&draft)?;
    let record = encode(&births(dir, DRAFT)?);
    file.write_all(&encode(&(checksum(&record), &record[..])))?;
    file.sync_all()?;
    fs::rename(draft, dir.join(FILE))?;
    // A file system on which a rename changes a file's birth can't tell copies, and must not see them everywhere.
    match Origin::of(dir)? {
        Origin::Copy => fs::remove_file(dir.join(FILE)),
        Origin::Own | Origin::Unknown => Ok(()),
    }
}

/// Runs `delete`, which removes a stopped voter's files in `from`. Their copies in `to` are then what those were.
pub fn finish_move(from: &Path, to: &Path, delete: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
    let was_own = Origin::of(from).is_ok_and(|origin| origin == Origin::Own);
    delete()?;
    if was_own { renew(to) } else { Ok(()) }
}

/// Renews a running voter's file after its commits, on a thread that none of them waits for.
pub(crate) struct Keeper {
    /// Locked while the file is made.
    dir: Arc<Mutex<PathBuf>>,
    commits: mpsc::Sender<()>,
    thread: JoinHandle<()>,
}

impl Keeper {
    pub fn start(dir: PathBuf) -> io::Result<Self> {
        let (dir, (commits, noted)) = (Arc::new(Mutex::new(dir)), mpsc::channel());
        let kept = dir.clone();
        let thread = thread::Builder::new().name("raft-origin".into()).spawn(move || {
            let mut is_due = false;
            while std::mem::take(&mut is_due) || noted.recv().is_ok() {
                // A disk that fails is reported by the next commit.
                _ = renew_if_own(&kept.lock());
                let end = Instant::now() + RENEW_PAUSE;
                while end
                    .checked_duration_since(Instant::now())
                    .is_some_and(|it| noted.recv_timeout(it).is_ok())
                {
                    is_due = true;
                }
            }
        })?;
        Ok(Self { dir, commits, thread })
    }

    /// Makes the files the voter's own. If that fails, they stay what they were.
    pub fn own(&self) {
        let dir = self.dir.lock();
        if let Err(error) = renew(&dir) {
            tracing::warn!("cannot write {:?}: {error}", dir.join(FILE));
        }
    }

    pub fn note_commit(&self) {
        _ = self.commits.send(());
    }

    /// Renews the file a last time.
    pub fn stop(self) {
        self.note_commit();
        drop(self.commits);
        _ = self.thread.join();
    }
}

/// A copy stays one, and the folder may have been replaced by a backup while the voter ran.
fn renew_if_own(dir: &Path) -> io::Result<()> {
    if Origin::of(dir)? == Origin::Own { renew(dir) } else { Ok(()) }
}

#[cfg(test)]
pub(crate) mod tests {
    use tempfile::TempDir;

    use super::*;

    /// Files that are made within one tick of the kernel's clock have the same birth.
    pub fn await_tick(dir: &Path) {
        let now = || Birth::of(&tempfile::tempfile_in(dir).unwrap()).unwrap().time;
        let began = now();
        while began.is_some() && now() == began {}
    }

    fn folder() -> TempDir {
        let dir = TempDir::new().unwrap();
        fs::write(dir.path().join(DATABASE), "log").unwrap();
        renew(dir.path()).unwrap();
        await_tick(dir.path());
        dir
    }

    fn copy(from: &TempDir, to: &TempDir) {
        for name in [DATABASE, FILE] {
            fs::copy(from.path().join(name), to.path().join(name)).unwrap();
        }
    }

    fn origin(dir: &TempDir) -> Origin {
        Origin::of(dir.path()).unwrap()
    }

    #[test]
    fn a_copy_shows_until_it_is_renewed_and_a_renamed_folder_is_no_copy() {
        let (own, other) = (folder(), TempDir::new().unwrap());
        copy(&own, &other);
        assert_eq!([&own, &other].map(origin), [Origin::Own, Origin::Copy]);
        renew(other.path()).unwrap();
        assert_eq!(origin(&other), Origin::Own);
        let renamed = other.path().join("renamed");
        fs::rename(own.path(), &renamed).unwrap();
        assert_eq!(Origin::of(&renamed).unwrap(), Origin::Own);
    }

    #[test]
    fn a_backup_that_is_written_over_the_files_shows() {
        let (own, backup) = (folder(), TempDir::new().unwrap());
        copy(&own, &backup);
        renew(own.path()).unwrap();
        copy(&backup, &own);
        assert_eq!(origin(&own), Origin::Copy);
    }

    #[test]
    fn a_copy_stays_one_after_commits_and_a_stop() {
        let (own, other) = (folder(), TempDir::new().unwrap());
        copy(&own, &other);
        let keeper = Keeper::start(other.path().into()).unwrap();
        keeper.note_commit();
        keeper.stop();
        assert_eq!(origin(&other), Origin::Copy);
    }

    #[test]
    fn a_time_or_a_handle_settles_it_before_an_inode_does() {
        let birth = |time: Option<u64>, handle: Option<u8>, inode| Birth {
            time: time.map(Duration::from_secs),
            handle: handle.map(|byte| vec![byte]),
            inode,
        };
        let own = birth(Some(1), Some(1), 1);
        let same = [birth(Some(1), Some(2), 2), birth(Some(2), Some(1), 2), birth(None, None, 1)];
        let others = [birth(None, Some(2), 1), birth(Some(2), None, 1), birth(None, None, 2)];
        assert_eq!([same, others].map(|all| all.map(|it| own.is(&it))), [[true; 3], [false; 3]]);
    }

    #[test]
    fn a_database_that_is_replaced_alone_shows() {
        let (own, backup) = (folder(), folder());
        fs::rename(backup.path().join(DATABASE), own.path().join(DATABASE)).unwrap();
        assert_eq!(origin(&own), Origin::Copy);
    }

    #[test]
    fn damage_never_makes_a_copy_of_a_folder() {
        let own = folder();
        let sound = fs::read(own.path().join(FILE)).unwrap();
        for bit in 0..sound.len() * 8 {
            let mut bytes = sound.clone();
            bytes[bit / 8] ^= 1 << (bit % 8);
            fs::write(own.path().join(FILE), bytes).unwrap();
            assert_ne!(origin(&own), Origin::Copy, "bit {bit}");
        }
    }
}
