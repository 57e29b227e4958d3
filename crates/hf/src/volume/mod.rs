//! Where a checkpoint's files are: on this machine, in a bucket or on the Hub.
//!
//! The rules for folders are written once, over [`Volume`]. A remote file's path is its URL, and every call blocks.

mod file;
mod lock;
mod note;
mod remote;

use std::{
    collections::BTreeSet,
    fs, io,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

pub use file::OpenFile;
use futures::future::Either;
use lock::ExportLock;
pub use remote::Remote;
use reshard_base::{Context, Error, Result};
use reshard_files::{self as files, Draft, ORDINARY, path_error};
use reshard_objects::Upload;

use crate::Stop;

/// A tree of files.
#[derive(Clone)]
pub enum Volume {
    Local,
    Remote(Arc<Remote>),
}

/// What a path leads to.
#[derive(Clone, Copy, PartialEq)]
pub enum Found {
    File { bytes: u64 },
    Folder,
    Other,
}

/// A file that nobody sees until it is placed. Dropping it leaves nothing behind.
pub enum Staged {
    File(Draft),
    Small(PathBuf, Vec<u8>),
    Large(Upload),
}

impl Staged {
    pub fn checksum(&self) -> Result<u64> {
        match self {
            Self::File(draft) => OpenFile::local(draft.temporary_path())?.checksum(),
            Self::Small(_, bytes) => Ok(reshard_base::checksum(bytes)),
            Self::Large(upload) => Ok(upload.checksum()),
        }
    }

    pub fn sync(&self) -> Result<()> {
        if let Self::File(draft) = self { draft.sync() } else { Ok(()) }
    }
}

impl Volume {
    /// The volume of a local path or a URL, and its path as that takes it.
    pub async fn at(place: &Path, stop: &Stop) -> Result<(Self, PathBuf)> {
        match place.to_str() {
            Some(url) if url.starts_with("s3://") => Remote::in_bucket(&url.parse()?, stop),
            Some(url) if url.starts_with("hf://") => Remote::on_hub(&url.parse()?, stop).await,
            _ => Ok((Self::Local, place.to_owned())),
        }
    }

    /// [`Self::at`] for an export. It clears a bucket of what this machine's killed exports to the same URL have left.
    pub async fn to_write_at(place: &Path, stop: &Stop) -> Result<(Self, PathBuf)> {
        if place.to_str().is_some_and(|url| url.starts_with("hf://")) {
            return Err(Error::invalid(format!("cannot export to {place:?}: name a local path or a bucket")));
        }
        let (volume, path) = Self::at(place, stop).await?;
        if let Self::Remote(remote) = &volume {
            remote.begin_export(&path).await;
        }
        Ok((volume, path))
    }

    /// Fails if any request has. A failed request may have looked like a missing file, so ask before acting on that.
    pub fn check_answered(&self) -> Result<()> {
        if let Self::Remote(remote) = self { remote.check_answered() } else { Ok(()) }
    }

    /// Makes later calls see what has changed since earlier ones.
    pub fn refresh(&self) {
        if let Self::Remote(remote) = self {
            remote.refresh();
        }
    }

    pub fn find(&self, path: &Path) -> Result<Found> {
        if let Self::Remote(remote) = self {
            return remote.find(path);
        }
        Ok(match fs::metadata(path).map_err(|error| path_error("read", path, error))? {
            found if found.is_file() => Found::File { bytes: found.len() },
            found if found.is_dir() => Found::Folder,
            _ => Found::Other,
        })
    }

    pub fn has(&self, path: &Path) -> bool {
        self.find(path).is_ok() || self.is_unreadable(path)
    }

    /// Such a file counts as there, so that whoever needs it meets the error. A bucket has [`Self::check_answered`].
    fn is_unreadable(&self, path: &Path) -> bool {
        let is_missing = |kind| matches!(kind, io::ErrorKind::NotFound | io::ErrorKind::NotADirectory);
        matches!(self, Self::Local) && fs::metadata(path).is_err_and(|error| !is_missing(error.kind()))
    }

    pub fn has_file(&self, path: &Path) -> bool {
        matches!(self.find(path), Ok(Found::File { .. })) || self.is_unreadable(path)
    }

    pub fn has_folder(&self, path: &Path) -> bool {
        self.find(path) == Ok(Found::Folder)
    }

    /// Whether a file can't take this name. In a bucket, an object and a prefix may share one.
    pub fn is_taken_by_a_folder(&self, path: &Path) -> bool {
        matches!(self, Self::Local) && path.symlink_metadata().is_ok_and(|found| found.is_dir())
    }

    /// The names in a folder that are text and not hidden.
    pub fn visible(&self, folder: &Path) -> Result<BTreeSet<String>> {
        let names = match self {
            Self::Local => (fs::read_dir(folder).and_then(Iterator::collect::<Result<Vec<_>, _>>))
                .map_err(|error| path_error("list", folder, error))?
                .iter()
                .filter_map(|entry| entry.file_name().into_string().ok())
                .collect(),
            Self::Remote(remote) => remote.names(folder)?,
        };
        Ok(names.into_iter().filter(|name| !name.starts_with('.')).collect())
    }

    pub fn open(&self, path: &Path) -> Result<OpenFile> {
        // Asked first, since opening a pipe would wait for its writer.
        if !matches!(self.find(path)?, Found::File { .. }) {
            return Err(Error::invalid(format!("{path:?} is not a regular file")));
        }
        match self {
            Self::Local => OpenFile::local(path),
            Self::Remote(remote) => Ok(OpenFile::Remote(remote.clone(), remote.object(path)?)),
        }
    }

    /// A whole file. One of more than `limit` bytes gives `None`.
    pub fn read(&self, path: &Path, limit: u64) -> Result<Option<Vec<u8>>> {
        match self {
            Self::Local => files::read(path, limit),
            Self::Remote(remote) => remote.read_whole(path, limit),
        }
    }

    pub fn read_text(&self, path: &Path) -> Result<String> {
        files::decode_text(path, self.read(path, files::MAX_TEXT_BYTES)?)
    }

    /// Makes a folder, and clears it of what killed exports have left.
    pub fn prepare(&self, folder: &Path) -> Result<()> {
        if let Self::Local = self {
            fs::create_dir_all(folder).map_err(|error| path_error("create", folder, error))?;
            Draft::remove_abandoned(folder);
        }
        Ok(())
    }

    /// Keeps other exports out of a folder.
    pub async fn lock(
        &self,
        folder: &Path,
        timeout: Duration,
    ) -> Result<Either<ExportLock, remote::Lock<'_>>> {
        match self {
            Self::Local => ExportLock::take(folder, timeout).await.map(Either::Left),
            Self::Remote(remote) => remote.lock(folder).await.map(Either::Right),
        }
    }

    pub fn stage(&self, path: &Path, bytes: &[u8]) -> Result<Staged> {
        match self {
            Self::Local => Draft::with_bytes(path, ORDINARY, bytes).map(Staged::File),
            Self::Remote(_) => Ok(Staged::Small(path.to_owned(), bytes.to_vec())),
        }
    }

    /// Gives the files their names, in any order.
    pub fn place(&self, staged: impl IntoIterator<Item = Staged>) -> Result<()> {
        if let Self::Remote(remote) = self {
            return remote.place(staged);
        }
        staged.into_iter().try_for_each(|staged| match staged {
            Staged::File(draft) => draft.place(),
            _ => unreachable!("a volume places only its own files"),
        })
    }

    /// Places the files, and syncs the folders that they are in.
    pub fn place_and_sync(&self, staged: Vec<Staged>) -> Result<()> {
        let folders = BTreeSet::from_iter(staged.iter().filter_map(|staged| match staged {
            Staged::File(draft) => Some(files::parent(draft.path()).to_owned()),
            _ => None,
        }));
        self.place(staged)?;
        folders.iter().try_for_each(|folder| files::sync_folder(folder))
    }

    /// Removes those of the files that are there.
    pub fn remove(&self, mut paths: impl Iterator<Item = PathBuf>) -> Result<()> {
        if let Self::Remote(remote) = self {
            return remote.remove(paths);
        }
        paths.try_for_each(|path| match fs::remove_file(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            removed => removed.context(|| format!("cannot remove {path:?}")),
        })
    }

    pub fn sync_folder(&self, folder: &Path) -> Result<()> {
        if let Self::Local = self { files::sync_folder(folder) } else { Ok(()) }
    }
}
