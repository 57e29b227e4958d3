//! Keeping a folder to one process, also among the clients of a network file system.

use std::{
    fs::{File, TryLockError},
    io,
    os::unix::fs::{MetadataExt, OpenOptionsExt},
    path::Path,
};

use crate::is_damaged_metadata;

/// Locked instead of a file with a bad inode, which can be neither opened nor removed.
const SPARE_FILE: &str = "lock.spare";

/// A folder's lock, which lasts until it is dropped or the process ends.
///
/// NFS keeps a lock on a directory to the client that took it, and passes one on a file to the server if the file
/// is open for writing. So the lock is on a file in the folder. The directory is locked as well, which still holds
/// on this machine after the folder has been emptied.
pub struct FolderLock {
    folder: File,
    _file: File,
}

impl FolderLock {
    /// The name of the locked file. It is never removed, or two processes could each lock a file of that name.
    pub const FILE: &str = "lock";

    /// Locks `dir`, or gives `None` if another has it.
    pub fn try_take(dir: &Path) -> io::Result<Option<Self>> {
        let (folder, file) = open(dir)?;
        match folder.try_lock().and_then(|()| file.try_lock()) {
            Ok(()) => Ok(Some(Self { folder, _file: file })),
            Err(TryLockError::WouldBlock) => Ok(None),
            Err(TryLockError::Error(error)) => Err(error),
        }
    }

    /// Whether `dir` still names the folder that was locked.
    pub fn is_on(&self, dir: &Path) -> io::Result<bool> {
        let (locked, named) = (self.folder.metadata()?, dir.metadata()?);
        Ok((locked.dev(), locked.ino()) == (named.dev(), named.ino()))
    }

    /// Waits until `dir` is free, and locks it.
    pub fn take(dir: &Path) -> io::Result<Self> {
        let (folder, file) = open(dir)?;
        folder.lock()?;
        file.lock()?;
        Ok(Self { folder, _file: file })
    }
}

fn open(dir: &Path) -> io::Result<(File, File)> {
    let mut options = File::options();
    options.read(true).write(true).create(true).truncate(false).mode(0o600);
    let file = match options.open(dir.join(FolderLock::FILE)) {
        Err(error) if is_damaged_metadata(&error) => options.open(dir.join(SPARE_FILE)),
        opened => opened,
    };
    Ok((File::open(dir)?, file?))
}
