//! Folders that stay the same whatever is mounted over their names.

use std::{
    fs::{self, File},
    io,
    os::{
        fd::{AsFd, AsRawFd, BorrowedFd},
        unix::fs::MetadataExt,
    },
    path::{Path, PathBuf},
};

use rustix::fs::{Mode, OFlags, open};

const DESCRIPTORS: &str = "/proc/self/fd";

/// A folder's descriptor, and the name by which it was opened.
#[derive(Debug)]
pub struct OpenDir {
    handle: File,
    name: PathBuf,
}

impl OpenDir {
    /// Opens the folder that has this name now.
    pub fn open(name: &Path) -> io::Result<Self> {
        let handle = open(name, OFlags::RDONLY | OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?;
        Ok(Self { handle: handle.into(), name: name.into() })
    }

    /// Another descriptor of the same folder.
    pub fn try_clone(&self) -> io::Result<Self> {
        Ok(Self { handle: self.handle.try_clone()?, name: self.name.clone() })
    }

    /// What people call it. That may lead elsewhere by now.
    pub fn name(&self) -> &Path {
        &self.name
    }

    /// A path that leads to this very folder, for as long as `self` lives. Messages show it through [`shown`].
    pub fn path(&self) -> PathBuf {
        Path::new(DESCRIPTORS).join(self.handle.as_raw_fd().to_string())
    }

    /// Whether `path` leads to this folder.
    pub fn is_at(&self, path: &Path) -> io::Result<bool> {
        let (own, there) = (self.handle.metadata()?, path.metadata()?);
        Ok((own.dev(), own.ino()) == (there.dev(), there.ino()))
    }

    /// Makes the names in it survive a loss of power.
    pub fn sync(&self) -> io::Result<()> {
        self.handle.sync_all()
    }
}

impl AsFd for OpenDir {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.handle.as_fd()
    }
}

/// A path for a message. One that starts with [`OpenDir::path`] gets that folder's name.
pub fn shown(path: &Path) -> PathBuf {
    let named = || {
        let mut rest = path.strip_prefix(DESCRIPTORS).ok()?.components();
        let mut named = fs::read_link(Path::new(DESCRIPTORS).join(rest.next()?)).ok()?;
        named.extend(rest);
        Some(named)
    };
    named().unwrap_or_else(|| path.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn its_path_leads_to_the_same_folder_after_another_has_taken_the_name() {
        let home = tempfile::tempdir().unwrap();
        let [name, aside] = ["name", "aside"].map(|it| home.path().canonicalize().unwrap().join(it));
        fs::create_dir(&name).unwrap();
        let dir = OpenDir::open(&name).unwrap();
        assert_eq!(shown(&dir.path().join("file")), name.join("file"));
        fs::rename(&name, &aside).and_then(|()| fs::create_dir(&name)).unwrap();
        fs::write(dir.path().join("file"), "").unwrap();
        assert!(aside.join("file").exists() && !dir.is_at(&name).unwrap());
    }
}
