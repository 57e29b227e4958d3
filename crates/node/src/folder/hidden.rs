//! Bringing along the files that a disk hides when it is mounted over a running node's folder.
//!
//! Nothing tells a new node that a disk is still to come, so it may have taken commits on the mount point. Only the
//! descriptors that it has open reach those files afterwards.

use std::{
    fs::{self, File},
    io,
    os::{fd::AsRawFd, unix::fs::MetadataExt},
    path::{Path, PathBuf},
};

use reshard_base::{Context, Result};
use reshard_net::{FolderLock, create_dir};

use super::{
    EXTENTS, Folder,
    record::{self, Found, Record},
};

/// A folder that stays within reach whatever is mounted over it.
pub(super) struct Opened {
    handle: File,
    real_path: PathBuf,
}

impl Opened {
    pub fn new(dir: &Path) -> io::Result<Self> {
        Ok(Self { handle: File::open(dir)?, real_path: dir.canonicalize()? })
    }

    /// A path to it, if it is where it was and its name now leads elsewhere. One that was moved or deleted isn't hidden.
    fn if_hidden(&self) -> Option<PathBuf> {
        let link = PathBuf::from(format!("/proc/self/fd/{}", self.handle.as_raw_fd()));
        let inode = |file: fs::Metadata| (file.dev(), file.ino());
        let is_covered = match fs::metadata(&self.real_path) {
            Ok(named) => inode(named) != inode(self.handle.metadata().ok()?),
            Err(error) => error.kind() == io::ErrorKind::NotFound,
        };
        (is_covered && fs::read_link(&link).ok()? == self.real_path).then_some(link)
    }
}

impl Folder {
    /// Comes once the node has stopped. A new disk gets the whole folder, and one that has a node already gets the extents.
    pub fn move_hidden_files(&self) -> Result<()> {
        let [dir, extents] = self.opened.each_ref().map(|it| it.as_ref().and_then(Opened::if_hidden));
        if dir.is_none() && extents.is_none() {
            return Ok(());
        }
        let cluster = self.record.lock().cluster;
        let (from, to) = match (Record::read(&self.dir)?, dir, extents) {
            (Found::Sound(other), ..) if other.cluster.is_some_and(|it| Some(it) != cluster) => return Ok(()),
            (Found::Missing, Some(dir), _) if !self.catalog().exists() => (dir, self.dir.clone()),
            (_, _, Some(extents)) => (extents, self.dir.join(EXTENTS)),
            _ => return Ok(()),
        };
        tracing::warn!("a disk was mounted over {to:?}, so the files below it are moved onto that disk");
        let mut copied = Vec::new();
        copy_folder(&from, &to, &mut copied)
            .context(|| format!("cannot move the hidden files into {to:?}"))?;
        // A record that stayed behind would let the mount point pass for this node's disk.
        copied
            .iter()
            .try_for_each(fs::remove_file)
            .context(|| format!("cannot delete the files below {to:?}"))
    }
}

/// Copies and syncs the files that `to` lacks, and notes their old paths.
fn copy_folder(from: &Path, to: &Path, copied: &mut Vec<PathBuf>) -> Result<()> {
    create_dir(to)?;
    let mut entries = fs::read_dir(from)?.collect::<io::Result<Vec<_>>>()?;
    // The record comes last, so that a move which is cut short doesn't pass for the whole node.
    entries.sort_by_key(|entry| entry.file_name() == record::FILE);
    for entry in entries.into_iter().filter(|entry| entry.file_name() != FolderLock::FILE) {
        let (kind, old, new) = (entry.file_type()?, entry.path(), to.join(entry.file_name()));
        if kind.is_dir() {
            copy_folder(&old, &new, copied)?;
        } else if kind.is_symlink() && !new.is_symlink() && !new.exists() {
            std::os::unix::fs::symlink(fs::read_link(&old)?, new)?;
        } else if kind.is_file() && !new.exists() {
            let draft = new.with_added_extension("moving");
            fs::copy(&old, &draft)?;
            File::open(&draft)?.sync_all()?;
            fs::rename(draft, new)?;
            copied.push(old);
        }
    }
    Ok(File::open(to)?.sync_all()?)
}
