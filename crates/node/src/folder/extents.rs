//! Keeping a folder of extents to one store.
//!
//! A link or a mount can give two nodes the same one. Their two copies would then be on one disk, and each would take
//! the other's files for its own at its next start, and free them.

use std::{
    fs::{File, TryLockError},
    io,
    path::Path,
};

use reshard_net::FolderLock;

#[allow(dead_code, reason = "the fields do their work when they are dropped")]
pub(super) enum Lock {
    Everywhere(FolderLock),
    OnThisMachine(File),
}

impl Lock {
    /// Gives `None` if another store has the folder. A link may lead to a network file system, so it gets a lock that
    /// other machines see. A mount point doesn't, since that lock would keep it from being made read-only.
    ///
    /// A disk that can't take that lock, as when it is read-only or damaged, may have last copies, so the store starts.
    pub fn try_take(dir: &Path) -> io::Result<Option<Self>> {
        match dir.is_symlink().then(|| FolderLock::try_take(dir)) {
            Some(Ok(lock)) => return Ok(lock.map(Self::Everywhere)),
            Some(Err(error)) => tracing::warn!(%error, "cannot keep other machines' stores out of {dir:?}"),
            None => {}
        }
        let folder = File::open(dir)?;
        let is_taken = matches!(folder.try_lock(), Err(TryLockError::WouldBlock));
        Ok((!is_taken).then_some(Self::OnThisMachine(folder)))
    }
}
