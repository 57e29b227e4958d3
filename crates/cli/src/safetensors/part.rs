//! One safetensors file of a checkpoint, which another program may be saving again.
//!
//! The file is read and never mapped: a map would show whatever was written after the check, and would kill the
//! process if the file were cut short.

use std::{
    fs::{self, File, Metadata},
    io::{self, Seek},
    os::unix::fs::{FileExt, MetadataExt},
    path::PathBuf,
    time::Duration,
};

use reshard_base::{Context, Error, Result};

use super::header::{Entry, Header};
use crate::files::{is_at, path_error};

/// The coarsest tick of a file system's clock. A second write within one tick leaves a file's times as they were.
const COARSEST_TICK: Duration = Duration::from_secs(2);
const COMPARE_BYTES: usize = 1 << 20;

pub struct Part {
    pub path: PathBuf,
    pub header: Header,
    file: File,
    data_start: u64,
    /// What the file system said of it before anything was read.
    opened: Metadata,
    was_just_written: bool,
}

impl Part {
    pub fn open(path: PathBuf) -> Result<Self> {
        let cannot_read = |error| path_error("read", &path, error);
        // Asked first, since opening a pipe would wait for its writer.
        if !fs::metadata(&path).map_err(cannot_read)?.is_file() {
            return Err(Error::invalid(format!("{path:?} is not a regular file")));
        }
        let file = File::open(&path).map_err(cannot_read)?;
        let opened = file.metadata().map_err(cannot_read)?;
        let age = opened.modified().map_err(cannot_read)?.elapsed().unwrap_or_default();
        let (header, data_start) = Header::read(&file, opened.len())
            .map_err(|error| Error::invalid(error.message))
            .context(|| format!("{path:?}"))?;
        Ok(Self { path, header, file, data_start, opened, was_just_written: age < COARSEST_TICK })
    }

    pub fn is_in_place(&self) -> bool {
        is_at(&self.file, &self.path)
    }

    pub fn read(&self, entry: &Entry, bytes: &mut [u8]) -> Result<()> {
        self.file
            .read_exact_at(bytes, self.data_start + entry.range.start)
            .map_err(|error| self.failure(error))
    }

    /// Fails unless the file has had this header and these tensors since it was opened.
    pub fn check_unchanged<'a>(&self, tensors: impl Iterator<Item = (&'a Entry, &'a [u8])>) -> Result<()> {
        let now = self.file.metadata().map_err(|error| self.failure(error))?;
        let written = |it: &Metadata| (it.len(), it.mtime(), it.mtime_nsec());
        if written(&now) != written(&self.opened) {
            return Err(self.changed());
        }
        // The inode's time moves if a copy has put the old time back, but also if the file has only lost its name.
        let touched = |it: &Metadata| (it.ctime(), it.ctime_nsec());
        let is_doubtful = self.was_just_written || touched(&now) != touched(&self.opened);
        if is_doubtful && !self.still_has(tensors).map_err(|error| self.failure(error))? {
            return Err(self.changed());
        }
        Ok(())
    }

    fn still_has<'a>(&self, tensors: impl Iterator<Item = (&'a Entry, &'a [u8])>) -> io::Result<bool> {
        (&self.file).rewind()?;
        let header = Header::read(&self.file, self.opened.len());
        if !header.is_ok_and(|(header, start)| header == self.header && start == self.data_start) {
            return Ok(false);
        }
        let mut found = vec![0; COMPARE_BYTES];
        for (entry, bytes) in tensors {
            let offsets = (self.data_start + entry.range.start..).step_by(COMPARE_BYTES);
            for (offset, expected) in offsets.zip(bytes.chunks(COMPARE_BYTES)) {
                self.file.read_exact_at(&mut found[..expected.len()], offset)?;
                if found[..expected.len()] != *expected {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }

    fn failure(&self, error: io::Error) -> Error {
        match error.kind() {
            io::ErrorKind::UnexpectedEof => self.changed(),
            _ => path_error("read", &self.path, error),
        }
    }

    fn changed(&self) -> Error {
        Error::conflict(format!("{:?} changed while it was read; import it again", self.path))
    }
}
