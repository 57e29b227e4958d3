//! Keeping a folder of extents to one store, and to one cluster.
//!
//! A link or a mount can give two nodes the same one. Their two copies would then be on one disk, and each would take
//! the other's files for its own at its next start, and free them.

use std::{
    collections::BTreeSet,
    fs::{File, TryLockError},
    io,
    path::Path,
};

use reshard_base::{Error, Result};
use reshard_net::FolderLock;

use super::record::is_garbled;

/// What the names of a cluster's extent files start with.
pub(super) fn prefix_of(cluster: u64) -> String {
    format!("{cluster}-")
}

/// Refuses a folder whose files name other clusters alone. All clusters number their extents alike, so this one
/// would free some of those files, and find others in the way of its own.
///
/// Files of an earlier release name no cluster. Errors in listing the folder are left to the store.
pub(super) fn check_cluster(dir: &Path, own: u64) -> Result<()> {
    let names = dir.read_dir().into_iter().flatten().map_while(|file| Some(file.ok()?.file_name()));
    let cluster_in = |name: &str| name.strip_suffix(".extent")?.split_once('-')?.0.parse::<u64>().ok();
    let clusters = BTreeSet::from_iter(names.filter_map(|name| cluster_in(name.to_str()?)));
    if clusters.is_empty() || clusters.iter().any(|&named| named == own || is_garbled(named, own)) {
        return Ok(());
    }
    Err(Error::invalid(format!(
        "{dir:?} has the files of another cluster than this URL's. Give this store an empty folder, or delete them \
         if that cluster is gone for good"
    )))
}

#[allow(dead_code, reason = "the fields do their work when they are dropped")]
pub(super) enum Lock {
    Everywhere(FolderLock),
    OnThisMachine(File),
}

impl Lock {
    /// Gives `None` if another store has the folder. A link or a network file system gets a lock that other machines
    /// see. A local disk doesn't, since that lock would keep it from being made read-only.
    ///
    /// A disk that can't take that lock, as when it is read-only or damaged, may have last copies, so the store starts.
    pub fn try_take(dir: &Path) -> io::Result<Option<Self>> {
        let may_be_shared = dir.is_symlink() || FolderLock::is_needed_across_machines(dir);
        match may_be_shared.then(|| FolderLock::try_take(dir)) {
            Some(Ok(lock)) => return Ok(lock.map(Self::Everywhere)),
            Some(Err(error)) => tracing::warn!(%error, "cannot keep other machines' stores out of {dir:?}"),
            None => {}
        }
        let folder = File::open(dir)?;
        let is_taken = matches!(folder.try_lock(), Err(TryLockError::WouldBlock));
        Ok((!is_taken).then_some(Self::OnThisMachine(folder)))
    }
}
