//! Files that appear whole or not at all.

use std::{
    fs::{self, File, Permissions, TryLockError},
    io::Write,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

use reshard_base::{Context, Error, Result};
use rustix::io::Errno;
use tempfile::NamedTempFile;

use super::{is_at, parent, path_error};

/// A draft's name is the prefix, random letters and digits, and the suffix.
const PREFIX: &str = ".reshard-";
const RANDOM_LETTERS: usize = 12;
const SUFFIX: &str = ".draft";
/// How often a draft is made anew because another process removed it before it was locked.
const MAX_ATTEMPTS: u32 = 100;

/// A file being written beside its final place. Dropping it removes it.
///
/// It is locked for as long as it is open, which tells it from one that a killed process has left.
pub struct Draft {
    file: NamedTempFile,
    path: PathBuf,
}

impl Draft {
    /// An empty one, which is to get this path.
    pub fn new(path: &Path, mode: u32) -> Result<Self> {
        let mut builder = tempfile::Builder::new();
        builder.prefix(PREFIX).rand_bytes(RANDOM_LETTERS).suffix(SUFFIX);
        builder.permissions(Permissions::from_mode(mode));
        for _ in 0..MAX_ATTEMPTS {
            let file = builder.tempfile_in(parent(path)).map_err(|error| path_error("write", path, error))?;
            // Any other error means a file system without locks, where nobody removes drafts.
            let is_being_removed = matches!(file.as_file().try_lock(), Err(TryLockError::WouldBlock));
            if !is_being_removed && is_at(file.as_file(), file.path()) {
                return Ok(Self { file, path: path.to_owned() });
            }
        }
        Err(Error::conflict(format!("cannot write {path:?}: something keeps removing its temporary file")))
    }

    /// One that has these bytes.
    pub fn with_bytes(path: &Path, mode: u32, bytes: &[u8]) -> Result<Self> {
        let draft = Self::new(path, mode)?;
        draft.file().write_all(bytes).context(|| format!("cannot write {path:?}"))?;
        Ok(draft)
    }

    /// The open file.
    pub fn file(&self) -> &File {
        self.file.as_file()
    }

    /// The path that it is to get.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Where it lies until then.
    pub fn temporary_path(&self) -> &Path {
        self.file.path()
    }

    /// Changes the name that it is to get in its folder.
    pub fn set_name(&mut self, name: &str) {
        self.path.set_file_name(name);
    }

    /// Waits until its bytes are on the disk.
    pub fn sync(&self) -> Result<()> {
        self.file().sync_all().context(|| format!("cannot sync {:?}", self.path))
    }

    /// Gives the file its name, and syncs nothing.
    pub fn place(self) -> Result<()> {
        let Self { file, path } = self;
        file.persist(&path)
            .map(drop)
            .map_err(|failure| failure.error)
            .context(|| format!("cannot write {path:?}"))
    }

    /// Puts the files in place, in order. None moves until all are on disk.
    pub fn commit(drafts: impl IntoIterator<Item = Self>) -> Result<()> {
        let drafts: Vec<Self> = drafts.into_iter().collect();
        drafts.iter().try_for_each(Self::sync)?;
        for Self { file, path } in drafts {
            file.persist(&path).map_err(|failure| path_error("write", &path, failure.error))?;
            sync_folder(parent(&path))?;
        }
        Ok(())
    }

    /// Removes the drafts that killed processes have left in a folder, as far as it can.
    pub fn remove_abandoned(folder: &Path) {
        for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
            let is_file = entry.file_type().is_ok_and(|kind| kind.is_file());
            if !is_file || !entry.file_name().to_str().is_some_and(is_draft_name) {
                continue;
            }
            // NFS grants an exclusive lock only on a file that is open for writing.
            let Ok(file) = File::options().write(true).open(entry.path()) else { continue };
            if file.try_lock().is_ok() {
                let _ = fs::remove_file(entry.path());
            }
        }
    }
}

fn is_draft_name(name: &str) -> bool {
    let random = name.strip_prefix(PREFIX).and_then(|rest| rest.strip_suffix(SUFFIX));
    random.is_some_and(|random| random.len() == RANDOM_LETTERS)
}

/// Makes a folder's renames last through a loss of power, where that is possible.
pub fn sync_folder(folder: &Path) -> Result<()> {
    /// Many network and FUSE file systems can't sync a folder, and one that isn't readable can't be opened.
    const IMPOSSIBLE: [Errno; 6] =
        [Errno::INVAL, Errno::NOTSUP, Errno::NOSYS, Errno::BADF, Errno::ACCESS, Errno::PERM];
    match File::open(folder).and_then(|open| open.sync_all()) {
        Err(error) if Errno::from_io_error(&error).is_some_and(|errno| IMPOSSIBLE.contains(&errno)) => Ok(()),
        synced => synced.context(|| format!("cannot sync {folder:?}")),
    }
}
