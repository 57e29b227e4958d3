//! Bringing along the files that a disk hides when it is mounted over a running node's folder.
//!
//! Nothing tells a new node that a disk is still to come, so it may have taken commits on the mount point. Only the
//! descriptors that it has open reach those files afterwards.

use std::{
    fs::{self, File},
    io,
    os::{fd::AsRawFd, unix::fs::MetadataExt},
    path::{Path, PathBuf},
    pin::pin,
    sync::Arc,
    time::Duration,
};

use reshard_base::{Context, Result, random_u64};
use reshard_net::{FolderLock, create_dir};
use reshard_store::Store;

use super::{
    CATALOG, EXTENTS, Folder,
    record::{self, Found, Record},
};

const TRY_AGAIN_AFTER: Duration = Duration::from_secs(2);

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
    /// Comes once the node has stopped. No later process can reach the files, so it tries until `give_up` resolves.
    pub async fn bring_hidden_files(&self, store: Option<&Arc<Store>>, give_up: impl Future<Output = ()>) {
        let (mut give_up, mut said) = (pin!(give_up), String::new());
        while let Err(error) = self.try_to_bring(store).await {
            if said != error.message {
                tracing::error!(
                    "{error}. The node waits until that is mended; stopping it leaves them hidden"
                );
                said = error.message;
            }
            if tokio::time::timeout(TRY_AGAIN_AFTER, &mut give_up).await.is_ok() {
                return;
            }
        }
    }

    async fn try_to_bring(&self, store: Option<&Arc<Store>>) -> Result<()> {
        if self.move_hidden_files()?
            && let Some(store) = store
        {
            // What it has in memory had no folder to go to. Its own syncs of names reach only the hidden one.
            store.stop().await;
            if let Err(error) = File::open(self.extents()).and_then(|folder| folder.sync_all()) {
                tracing::warn!("cannot sync {:?}: {error}", self.extents());
            }
        }
        Ok(())
    }

    /// A new disk gets the whole folder, and one that has a node already gets the extents. A failure leaves the disk as it was.
    fn move_hidden_files(&self) -> Result<bool> {
        let [dir, extents] = self.opened.each_ref().map(|it| it.as_ref().and_then(Opened::if_hidden));
        if dir.is_none() && extents.is_none() {
            return Ok(false);
        }
        let cluster = self.record.lock().cluster;
        let (from, to) = match (Record::read(&self.dir)?, dir, extents) {
            (Found::Sound(other), ..) if other.cluster.is_some_and(|it| Some(it) != cluster) => {
                return Ok(false);
            }
            (Found::Missing, Some(dir), _) if !self.catalog().exists() => (dir, self.dir.clone()),
            (_, _, Some(extents)) => (extents, self.dir.join(EXTENTS)),
            _ => return Ok(false),
        };
        let mut copy = Copying::default();
        if let Err(error) = copy.folder(&from, &to) {
            for path in copy.made.iter().rev() {
                _ = fs::remove_file(path).or_else(|_| fs::remove_dir(path));
            }
            return Err(error).context(|| format!("cannot move the files that a disk hides into {to:?}"));
        }
        tracing::warn!("a disk was mounted over {to:?}, so the files below it were moved onto that disk");
        // A record that stayed behind would let the mount point pass for this node's disk.
        let delete = || copy.originals.iter().try_for_each(fs::remove_file);
        if let Err(error) = reshard_raft::finish_move(&from.join(CATALOG), &to.join(CATALOG), delete) {
            tracing::error!("cannot finish the move into {to:?}: {error}");
        }
        Ok(true)
    }
}

/// One try at copying a folder.
#[derive(Default)]
struct Copying {
    /// The files that have been copied.
    originals: Vec<PathBuf>,
    /// What it has added, with folders before their files.
    made: Vec<PathBuf>,
}

impl Copying {
    /// Copies and syncs the files that `to` lacks.
    fn folder(&mut self, from: &Path, to: &Path) -> io::Result<()> {
        self.made.extend((!to.exists()).then(|| to.to_owned()));
        create_dir(to)?;
        let mut entries = fs::read_dir(from)?.collect::<io::Result<Vec<_>>>()?;
        // The record comes last, so that a move which is cut short doesn't pass for the whole node.
        entries.sort_by_key(|entry| entry.file_name() == record::FILE);
        for entry in entries.into_iter().filter(|entry| entry.file_name() != FolderLock::FILE) {
            let (kind, old, new) = (entry.file_type()?, entry.path(), to.join(entry.file_name()));
            if kind.is_dir() {
                self.folder(&old, &new)?;
            } else if kind.is_symlink() && !new.is_symlink() && !new.exists() {
                std::os::unix::fs::symlink(fs::read_link(&old)?, &new)?;
                self.made.push(new);
            } else if kind.is_file() && !new.exists() {
                self.file(old, new)?;
            } else if kind.is_file() && new.extension().is_some_and(|suffix| suffix == "extent") {
                // A store writes new extents into old files, so one name may stand for two of them.
                self.file(old, new.with_extension(format!("{:016x}.extent", random_u64())))?;
            }
        }
        File::open(to)?.sync_all()
    }

    fn file(&mut self, old: PathBuf, new: PathBuf) -> io::Result<()> {
        let draft = new.with_added_extension("moving");
        let copied = fs::copy(&old, &draft).and_then(|_| File::open(&draft)?.sync_all());
        if let Err(error) = copied.and_then(|()| fs::rename(&draft, &new)) {
            _ = fs::remove_file(draft);
            // A damaged file must not keep the others back.
            let read = File::open(&old).and_then(|mut file| io::copy(&mut file, &mut io::sink()));
            let Err(damage) = read else { return Err(error) };
            tracing::warn!("the file for {new:?} can't be read, and stays below the disk: {damage}");
            return Ok(());
        }
        self.originals.push(old);
        self.made.push(new);
        Ok(())
    }
}
