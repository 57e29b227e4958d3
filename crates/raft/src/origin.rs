//! Telling a voter's own folder from a copy of it.
//!
//! A copy may be old, and its original may still run, yet its bytes are those of a folder that was only restarted. What
//! no copy keeps is the time at which the file system made each file, and its handle. So a small file holds its own and the
//! database's.
//!
//! A backup that is written over the present files keeps their births, but it can't take a name back. So an empty file is
//! renamed to the number of each commit before that is acknowledged. Restoring an earlier state then leaves two such
//! files, or one with another birth, or one that is ahead of the log.
//!
//! A snapshot of a whole disk keeps those times, and passes for the original. A missing file says nothing: the node's
//! labels then tell a copy.

use std::{
    fs::{self, File},
    io::{self, ErrorKind, Write},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use reshard_base::{checksum, decode, encode};
use reshard_net::{draft_name, file_handle, is_damaged_metadata, replace_file};
use rustix::{
    fs::{AtFlags, renameat, unlinkat},
    io::Errno,
};
use serde::{Deserialize, Serialize};

use crate::file::DATABASE;

pub(crate) const FILE: &str = "log.origin";
/// The file that counts the commits has a folder to itself, so that a backup reads it right after it has listed it.
const COUNT_FOLDER: &str = "count";

/// What an operator can do about copies that are too many to elect a leader. It follows a sentence that names them.
pub(crate) const ADVICE_ON_COPIES: &str = "A copy may lack commits, and its original may still run. After restoring backups, run \
    `reshard force-majority`, or `reshard restore` if no original folder is left. \
    To move voters, run `reshard retire` on each original, copy it again, and run \
    `reshard format --moved` on the copy";

/// What a folder's files say of themselves.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Origin {
    /// The voter made these very files, and they had this many commits, if it has counted them.
    Own(Option<u64>),
    Copy,
    /// No voter of this release has run there yet, or the file is missing or damaged.
    Unknown,
}

/// What tells a file from its copies. This is a stored type.
#[derive(Clone, Serialize, Deserialize)]
pub struct Birth {
    /// Since 1970, if the file system says.
    time: Option<Duration>,
    handle: Option<Vec<u8>>,
    /// Proves nothing. A file system gives the numbers again, and gVisor and FUSE change them at each mount.
    inode: u64,
}

impl Birth {
    /// That of an open file.
    pub fn of(file: &File) -> io::Result<Self> {
        let status = file.metadata()?;
        let time = status.created().ok().and_then(|time| time.duration_since(SystemTime::UNIX_EPOCH).ok());
        Ok(Self { time: time.filter(|time| !time.is_zero()), handle: file_handle(file), inode: status.ino() })
    }

    /// A number that a copy doesn't share, if the file system gives handles or times. Files of one tick share their time.
    pub fn fingerprint(&self) -> u64 {
        let time = self.time.unwrap_or_default().as_nanos().to_le_bytes();
        checksum(self.handle.as_deref().unwrap_or(&time))
    }

    /// Whether the file system gives anything that tells a copy.
    pub fn is_known(&self) -> bool {
        self.time.is_some() || self.handle.is_some()
    }

    /// Whether both may be of one file. A copy has neither the time nor the handle, so one is enough. Where the file
    /// system gives neither, nothing tells a copy.
    pub fn may_be(&self, other: &Self) -> bool {
        let times = self.time.zip(other.time).map(|(own, other)| own == other);
        let handles = self.handle.as_ref().zip(other.handle.as_ref()).map(|(own, other)| own == other);
        times.max(handles).unwrap_or(true)
    }
}

/// The births of `file`, of the database, and of the file that has the name `count`.
fn births(dir: &Path, file: &str, count: Option<u64>) -> io::Result<Vec<Birth>> {
    let paths = [dir.join(file), dir.join(DATABASE)].into_iter().chain(count.map(|it| count_path(dir, it)));
    paths.map(|path| Birth::of(&File::open(path)?)).collect()
}

fn count_path(dir: &Path, count: u64) -> PathBuf {
    dir.join(COUNT_FOLDER).join(count.to_string())
}

/// The numbers that name files in the folder of the count.
fn counts(dir: &Path) -> io::Result<Vec<u64>> {
    let entries = match fs::read_dir(dir.join(COUNT_FOLDER)) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
        entries => entries?.collect::<io::Result<Vec<_>>>()?,
    };
    Ok(entries.iter().filter_map(|entry| entry.file_name().to_str()?.parse().ok()).collect())
}

/// The births in the file, unless it is damaged. The third is missing until a voter has run there and counted, and a
/// folder that was disowned has none.
fn noted_births(dir: &Path) -> io::Result<Option<Vec<Birth>>> {
    let bytes = fs::read(dir.join(FILE))?;
    let record = decode(&bytes, FILE).ok().filter(|(sum, record): &(u64, &[u8])| checksum(record) == *sum);
    Ok(record.and_then(|(_, record)| {
        if record.is_empty() {
            return Some(Vec::new());
        }
        let three = decode::<[Birth; 3]>(record, FILE).map(Vec::from);
        three.or_else(|_| decode::<[Birth; 2]>(record, FILE).map(Vec::from)).ok()
    }))
}

impl Origin {
    pub fn of(dir: &Path) -> io::Result<Self> {
        match Self::read(dir) {
            Err(error) if is_damaged_metadata(&error) => Ok(Self::Unknown),
            read => read,
        }
    }

    fn read(dir: &Path) -> io::Result<Self> {
        let noted = match noted_births(dir) {
            Err(error) if error.kind() == ErrorKind::NotFound => None,
            noted => noted?,
        };
        let Some(noted) = noted else { return Ok(Self::Unknown) };
        let count = match noted.len() {
            0 => return Ok(Self::Copy),
            2 => None,
            _ => match counts(dir)?[..] {
                [count] => Some(count),
                _ => return Ok(Self::Copy),
            },
        };
        let is_own = births(dir, FILE, count)?.iter().zip(&noted).all(|(found, noted)| found.may_be(noted));
        Ok(if is_own { Self::Own(count) } else { Self::Copy })
    }
}

/// Makes the files in `dir` a stopped voter's own. A loss of power may leave them what they were.
pub fn renew(dir: &Path) -> io::Result<()> {
    note_births(dir, None)
}

fn note_births(dir: &Path, count: Option<u64>) -> io::Result<()> {
    replace_file(&File::open(dir)?, FILE, |file| {
        let record = Vec::from_iter(births(dir, &draft_name(FILE), count)?.iter().flat_map(encode));
        file.write_all(&encode(&(checksum(&record), &record[..])))
    })?;
    // A file system on which a rename changes a file's birth can't tell copies, and must not see them everywhere.
    match Origin::of(dir)? {
        Origin::Copy => fs::remove_file(dir.join(FILE)),
        Origin::Own(_) | Origin::Unknown => Ok(()),
    }
}

/// Makes the files in `dir` count as a copy until their voter has caught up.
pub fn disown(dir: &Path) -> io::Result<()> {
    let mut file = File::create(dir.join(FILE))?;
    file.write_all(&encode(&(checksum(&[]), &[0u8; 0][..])))?;
    file.sync_all()
}

/// Whether the files in `dir` show that their voter made them.
pub fn is_original(dir: &Path) -> bool {
    matches!(Origin::of(dir), Ok(Origin::Own(_)))
}

/// Whether somebody has copied files into `dir`. Damage can take the count away too, and needs no operator.
pub fn was_copied(dir: &Path) -> bool {
    let has_only_lost_its_count = || {
        let (Some(noted), []) = (noted_births(dir).ok()?, &counts(dir).ok()?[..]) else { return None };
        let found = births(dir, FILE, None).ok()?;
        Some(noted.len() == 3 && found.iter().zip(&noted).all(|(found, noted)| found.may_be(noted)))
    };
    matches!(Origin::of(dir), Ok(Origin::Copy)) && has_only_lost_its_count() != Some(true)
}

/// The file whose name is the number of a voter's last commit. It may lag the log by a commit that was never acknowledged.
pub(crate) struct Count {
    folder: File,
    commits: u64,
}

impl Count {
    /// Goes on with the file that [`Origin::Own`] has found.
    pub fn resume(dir: &Path, commits: u64) -> io::Result<Self> {
        Ok(Self { folder: File::open(dir.join(COUNT_FOLDER))?, commits })
    }

    /// Makes the files in `dir` the voter's own, with this many commits.
    pub fn start(dir: &Path, commits: u64) -> io::Result<Self> {
        fs::create_dir_all(dir.join(COUNT_FOLDER))?;
        counts(dir)?.into_iter().try_for_each(|earlier| fs::remove_file(count_path(dir, earlier)))?;
        // Without a journal, syncing the folder leaves the new inode unwritten.
        File::create_new(count_path(dir, commits))?.sync_all()?;
        let count = Self::resume(dir, commits)?;
        count.folder.sync_all()?;
        note_births(dir, Some(commits))?;
        File::open(dir)?.sync_all()?;
        Ok(count)
    }

    /// Follows a commit that has been synced. It takes no new inode, so it works on a disk that has none left.
    pub fn advance(&mut self, commits: u64) -> io::Result<()> {
        match renameat(&self.folder, self.commits.to_string(), &self.folder, commits.to_string()) {
            // A folder that has lost the file is a copy at its next start.
            Err(Errno::NOENT) => return Ok(()),
            renamed => renamed?,
        }
        self.commits = commits;
        self.folder.sync_all()
    }

    /// Goes on counting for a log that has been opened with this many commits, unless it has gone back. The folder then
    /// stays a copy, however long the log grows.
    pub fn follow(mut self, commits: u64) -> io::Result<Option<Self>> {
        if commits < self.commits {
            unlinkat(&self.folder, self.commits.to_string(), AtFlags::empty())?;
            return self.folder.sync_all().map(|()| None);
        }
        // The voter may now acknowledge the commit that a crash left uncounted, with no further write.
        if commits > self.commits {
            self.advance(commits)?;
        }
        Ok(Some(self))
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use tempfile::TempDir;

    use super::*;
    use crate::{
        disk::{Change, Disk},
        file::{FileDisk, Files, WATERMARK},
        tail,
    };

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
        assert_eq!([&own, &other].map(origin), [Origin::Own(None), Origin::Copy]);
        renew(other.path()).unwrap();
        assert_eq!(origin(&other), Origin::Own(None));
        let renamed = other.path().join("renamed");
        fs::rename(own.path(), &renamed).unwrap();
        assert_eq!(Origin::of(&renamed).unwrap(), Origin::Own(None));
    }

    #[test]
    fn a_backup_that_is_written_over_the_files_shows() {
        let (own, backup) = (folder(), TempDir::new().unwrap());
        copy(&own, &backup);
        renew(own.path()).unwrap();
        copy(&backup, &own);
        assert_eq!(origin(&own), Origin::Copy);
    }

    /// Runs a voter's disk in `dir` until it has made one more commit. Says whether the folder was a copy.
    async fn run(dir: &TempDir) -> bool {
        let disk = FileDisk::start(Files::open(dir.path()).unwrap().0).unwrap();
        if !disk.is_copy() {
            disk.own();
        }
        disk.write(vec![Change::Put(1, vec![])], Box::new(Result::unwrap));
        disk.close().await;
        disk.is_copy()
    }

    #[tokio::test]
    async fn a_backup_that_lacks_only_the_last_commit_is_a_copy_however_it_is_put_back_and_stays_one() {
        // The count is left alone, gets the backup's beside it, is replaced by that, or is missing from the backup.
        for (adds_old, removes_new) in [(false, false), (true, false), (true, true), (false, true)] {
            let dir = TempDir::new().unwrap();
            assert_eq!([run(&dir).await, run(&dir).await], [false; 2]);
            let names = [FILE, DATABASE, WATERMARK, tail::FILE].map(|name| dir.path().join(name));
            let backup = names.each_ref().map(|path| fs::read(path).unwrap());
            let old = counts(dir.path()).unwrap()[0];
            Files::open(dir.path()).unwrap().0.append(vec![Change::Put(2, vec![])]).unwrap();

            await_tick(dir.path());
            names.iter().zip(backup).for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
            if removes_new {
                fs::remove_file(count_path(dir.path(), old + 1)).unwrap();
            }
            if adds_old {
                File::create_new(count_path(dir.path(), old)).unwrap();
            }
            assert_eq!([run(&dir).await, run(&dir).await], [true; 2], "{adds_old} {removes_new}");
            fs::remove_file(dir.path().join(FILE)).unwrap();
            assert_eq!([run(&dir).await, run(&dir).await], [false; 2]);
        }
    }

    #[tokio::test]
    async fn a_crash_between_a_commit_and_its_count_makes_no_copy() {
        let dir = TempDir::new().unwrap();
        run(&dir).await;
        let last = counts(dir.path()).unwrap()[0];
        fs::rename(count_path(dir.path(), last), count_path(dir.path(), last - 1)).unwrap();
        drop(Files::open(dir.path()).unwrap());
        assert_eq!(counts(dir.path()).unwrap(), [last]);
        assert_eq!([run(&dir).await, run(&dir).await], [false; 2]);
    }

    #[test]
    fn only_a_time_or_a_handle_tells_a_copy() {
        let birth = |time: Option<u64>, handle: Option<u8>, inode| Birth {
            time: time.map(Duration::from_secs),
            handle: handle.map(|byte| vec![byte]),
            inode,
        };
        let own = birth(Some(1), Some(1), 1);
        let same = [birth(Some(1), Some(2), 2), birth(Some(2), Some(1), 2), birth(None, None, 2)];
        let others = [birth(None, Some(2), 1), birth(Some(2), None, 1), birth(Some(2), Some(2), 1)];
        assert_eq!([same, others].map(|all| all.map(|it| own.may_be(&it))), [[true; 3], [false; 3]]);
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
