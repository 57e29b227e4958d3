//! A file that is being read, and that another program may be saving again.
//!
//! A local file is read and never mapped: a map would show whatever was written after the check, and would kill the
//! process if the file were cut short.

use std::{
    fs::{File, Metadata},
    io::{self, Read},
    ops::Range,
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, SystemTime},
};

use bytes::Bytes;
use parking_lot::Mutex;
use reshard_base::{Checksum, Error, Result, checksum};
use reshard_memory::Memory;
use reshard_objects::{Object, Payload, RANGE_BYTES};

use super::Remote;
use reshard_files::{is_at, path_error};

/// The coarsest tick of a file system's clock. A second write within one tick leaves a file's times as they were.
const COARSEST_TICK: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub enum OpenFile {
    Local(Arc<LocalFile>),
    Remote(Arc<Remote>, Object),
    InMemory(Bytes),
}

impl OpenFile {
    pub(super) fn local(path: &Path) -> Result<Self> {
        let cannot_read = |error| path_error("read", path, error);
        let file = File::open(path).map_err(cannot_read)?;
        let opened = file.metadata().map_err(cannot_read)?;
        let was_just_written =
            opened.modified().map_err(cannot_read)?.elapsed().unwrap_or_default() < COARSEST_TICK;
        let (path, seen) = (path.to_owned(), Mutex::default());
        Ok(Self::Local(Arc::new(LocalFile { path, file, opened, was_just_written, seen })))
    }

    pub fn bytes(&self) -> u64 {
        match self {
            Self::Local(file) => file.opened.len(),
            Self::Remote(_, object) => object.size,
            Self::InMemory(bytes) => bytes.len() as u64,
        }
    }

    /// Reads from its start, and blocks. A file has only one.
    pub fn reader(&self) -> impl Read {
        Reader { file: self, position: 0 }
    }

    /// Reads all of it, and blocks.
    pub fn checksum(&self) -> Result<u64> {
        let (mut reader, mut sum, mut buffer) =
            (self.reader(), Checksum::default(), vec![0; RANGE_BYTES as usize]);
        loop {
            match reader.read(&mut buffer)? {
                0 => return Ok(sum.finish()),
                count => sum.update(&buffer[..count]),
            }
        }
    }

    pub async fn read(&self, range: Range<u64>) -> Result<Payload> {
        match self {
            Self::Local(file) => tokio::task::block_in_place(|| file.read_and_note(range)).map(Payload::from),
            Self::Remote(remote, object) => remote.read(object, range).await,
            Self::InMemory(bytes) => Ok(bytes.slice(range.start as usize..range.end as usize).into()),
        }
    }

    /// Whether its name still leads to it.
    pub fn is_in_place(&self) -> bool {
        match self {
            Self::Local(file) => is_at(&file.file, &file.path),
            Self::Remote(remote, object) => {
                remote.entry(&object.key).is_ok_and(|now| now.as_ref() == Some(object))
            }
            Self::InMemory(_) => true,
        }
    }

    /// Fails unless it has had the bytes that were read ever since it was opened.
    pub fn check_unchanged(&self) -> Result<()> {
        match self {
            Self::Local(file) => file.check_unchanged(),
            _ => self.check_in_place(),
        }
    }

    /// Fails unless its name still leads to it.
    pub fn check_in_place(&self) -> Result<()> {
        match self {
            Self::Local(file) if !self.is_in_place() => Err(changed(&file.path)),
            Self::Remote(remote, object) if !self.is_in_place() => {
                remote.check_answered().and(Err(changed(&remote.path(&object.key))))
            }
            _ => Ok(()),
        }
    }

    /// When it came to be as it is here. Unlike [`Self::written_at`], no copy can keep an older time.
    pub fn arrived_at(&self) -> Option<SystemTime> {
        match self {
            Self::Local(file) => {
                let (seconds, nanos) =
                    (file.opened.ctime().try_into().ok()?, file.opened.ctime_nsec() as u32);
                SystemTime::UNIX_EPOCH.checked_add(Duration::new(seconds, nanos))
            }
            Self::Remote(_, object) => object.written_at,
            Self::InMemory(_) => None,
        }
    }

    /// When it was last written before it was opened. An object's time is in whole seconds.
    pub fn written_at(&self) -> Option<SystemTime> {
        if let Self::Local(file) = self { file.opened.modified().ok() } else { self.arrived_at() }
    }

    /// It changes whenever the bytes do, and no copy to this name can bring it back with other bytes.
    pub fn stamp(&self) -> Option<String> {
        match self {
            Self::Local(file) => {
                let it = &file.opened;
                Some(format!("{} {} {}.{:09}", it.len(), it.ino(), it.ctime(), it.ctime_nsec()))
            }
            Self::Remote(_, object) => object.tag.as_ref().map(|tag| format!("{} {tag}", object.size)),
            Self::InMemory(_) => None,
        }
    }
}

struct Reader<'a> {
    file: &'a OpenFile,
    position: u64,
}

impl Read for Reader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let range = self.position..self.file.bytes().min(self.position + buffer.len() as u64);
        let buffer = &mut buffer[..(range.end - range.start) as usize];
        self.position = range.end;
        match self.file {
            OpenFile::Local(local) => {
                (&local.file).read_exact(buffer)?;
                local.seen.lock().push((range, checksum(buffer)));
            }
            OpenFile::Remote(remote, object) => {
                let bytes = remote.wait(remote.read(object, range)).map_err(io::Error::other)?;
                buffer.copy_from_slice(&Bytes::from(bytes));
            }
            OpenFile::InMemory(bytes) => {
                buffer.copy_from_slice(&bytes[range.start as usize..range.end as usize])
            }
        }
        Ok(buffer.len())
    }
}

pub struct LocalFile {
    path: PathBuf,
    file: File,
    /// What the file system said of it before anything was read.
    opened: Metadata,
    was_just_written: bool,
    /// Each range that was read, with its checksum.
    seen: Mutex<Vec<(Range<u64>, u64)>>,
}

impl LocalFile {
    fn read(&self, range: &Range<u64>) -> Result<Memory> {
        let mut bytes = Memory::private((range.end - range.start) as usize)?;
        match self.file.read_exact_at(&mut bytes, range.start) {
            Ok(()) => Ok(bytes),
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Err(changed(&self.path)),
            Err(error) => Err(path_error("read", &self.path, error)),
        }
    }

    fn read_and_note(&self, range: Range<u64>) -> Result<Bytes> {
        let bytes = self.read(&range)?;
        let sum = checksum(&bytes);
        self.seen.lock().push((range, sum));
        Ok(Bytes::from_owner(bytes))
    }

    fn check_unchanged(&self) -> Result<()> {
        let now = self.file.metadata().map_err(|error| path_error("read", &self.path, error))?;
        let written = |it: &Metadata| (it.len(), it.mtime(), it.mtime_nsec());
        if written(&now) != written(&self.opened) {
            return Err(changed(&self.path));
        }
        // The inode's time moves if a copy has put the old time back, but also if the file has only lost its name.
        let touched = |it: &Metadata| (it.ctime(), it.ctime_nsec());
        let is_doubtful = self.was_just_written || touched(&now) != touched(&self.opened);
        for (range, sum) in self.seen.lock().iter().filter(|_| is_doubtful) {
            if checksum(&self.read(range)?) != *sum {
                return Err(changed(&self.path));
            }
        }
        Ok(())
    }
}

fn changed(path: &Path) -> Error {
    Error::conflict(format!("{path:?} changed while it was read; import it again"))
}
