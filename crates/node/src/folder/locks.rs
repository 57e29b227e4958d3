//! Keeping a folder's inner parts to one process.
//!
//! A link or a mount can give two folders the same part. Two stores would then each take the other's files for their
//! own, and free them, and a command that is run on a copy would change a running node.

use std::{
    fs::{File, TryLockError},
    io,
    path::Path,
};

use reshard_base::Result;
use reshard_net::{FolderLock, shown};

use super::check::Place;

/// Locks the inner parts of a `folder` that is locked itself. Links may put several in one place, which is locked once.
pub(super) fn take(folder: &Place, inner: &[Place]) -> Result<Vec<Lock>> {
    let (mut locked, mut locks) = (vec![folder], Vec::new());
    for place @ Place { dir, .. } in inner {
        let is_at = locked.iter().map(|other| dir.is_at(&other.dir.path()));
        if !is_at.collect::<io::Result<Vec<_>>>()?.contains(&true) {
            locks.push(super::lock(dir, |path| Lock::try_take(path, dir.name().is_symlink()))?);
            locked.push(place);
        }
    }
    Ok(locks)
}

#[allow(dead_code, reason = "the fields do their work when they are dropped")]
pub(super) enum Lock {
    Everywhere(FolderLock),
    OnThisMachine(File),
}

impl Lock {
    /// Gives `None` if another process has the folder. A link or a network file system gets a lock that other machines
    /// see. A local disk doesn't, since that lock would keep it from being made read-only.
    ///
    /// A disk that can't take that lock, as when it is read-only or damaged, may have last copies, so the store starts.
    fn try_take(dir: &Path, is_link: bool) -> io::Result<Option<Self>> {
        let may_be_shared = is_link || FolderLock::is_needed_across_machines(dir);
        match may_be_shared.then(|| FolderLock::try_take(dir)) {
            Some(Ok(lock)) => return Ok(lock.map(Self::Everywhere)),
            Some(Err(error)) => {
                tracing::warn!(%error, "cannot keep other machines' nodes out of {:?}", shown(dir))
            }
            None => {}
        }
        let folder = File::open(dir)?;
        let is_taken = matches!(folder.try_lock(), Err(TryLockError::WouldBlock));
        Ok((!is_taken).then_some(Self::OnThisMachine(folder)))
    }
}
