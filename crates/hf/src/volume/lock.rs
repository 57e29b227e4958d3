//! Lets one process at a time replace a folder's files.

use std::{
    fs::{self, File, TryLockError},
    io,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use reshard_base::{Error, Result};
use reshard_files::{is_at, path_error};

/// The lock is on a file, since a lock on the folder itself doesn't reach other NFS clients.
const LOCK_FILE: &str = ".reshard-lock";
const RETRY_AFTER: Duration = Duration::from_millis(20);
/// How long a process waits before it says what it waits for.
const WARN_AFTER: Duration = Duration::from_secs(5);

/// Dropping it unlocks the folder, and removes the lock's file.
///
/// The folder is a user's, so the lock leaves nothing in it, and works on a file system without locks. A node's
/// [`FolderLock`](reshard_net::FolderLock) must do neither.
pub struct ExportLock {
    path: PathBuf,
    _file: File,
}

impl ExportLock {
    /// Waits for the lock.
    pub async fn take(folder: &Path, timeout: Duration) -> Result<Self> {
        let (path, start) = (folder.join(LOCK_FILE), Instant::now());
        let busy =
            || format!("another export is replacing the files in {folder:?}; if none is, remove {path:?}");
        let mut warned = false;
        loop {
            if let Some(file) = try_take(&path).map_err(|error| path_error("lock", &path, error))? {
                return Ok(Self { path, _file: file });
            }
            if start.elapsed() > timeout {
                return Err(Error::conflict(busy()));
            }
            if start.elapsed() > WARN_AFTER && !warned {
                tracing::warn!("waiting: {}", busy());
                warned = true;
            }
            tokio::time::sleep(RETRY_AFTER).await;
        }
    }
}

fn try_take(path: &Path) -> io::Result<Option<File>> {
    let (file, created) = match File::create_new(path) {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {
            match File::options().write(true).open(path) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
                opened => (opened?, false),
            }
        }
        made => (made?, true),
    };
    let taken = match file.try_lock() {
        // The last holder may have removed the file since it was opened here.
        Ok(()) => is_at(&file, path),
        Err(TryLockError::WouldBlock) => false,
        // On a file system without locks, whoever created the file holds it.
        Err(TryLockError::Error(_)) => created,
    };
    Ok(taken.then_some(file))
}

impl Drop for ExportLock {
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.path);
    }
}
