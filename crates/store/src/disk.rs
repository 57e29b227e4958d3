//! All of the store's access to the file system. It knows nothing of what the files hold.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::{Path, PathBuf},
};

use reshard_base::{Result, random_u64};
use rustix::fs::{Advice, OFlags, fadvise, fstatvfs};

use super::direct::write_from_start;

const SUFFIX: &str = "extent";

/// The folder of extent files.
pub(super) struct Disk {
    dir: PathBuf,
    handle: File,
}

/// The size of a file system.
pub(super) struct Space {
    pub total_bytes: u64,
    pub free_bytes: u64,
}

/// A file that is open for reading.
pub(super) struct Reader(File);

impl Disk {
    pub fn open(dir: &Path) -> Result<Self> {
        reshard_net::create_dir(dir)?;
        Ok(Self { dir: dir.to_owned(), handle: File::open(dir)? })
    }

    /// The paths of the extent files. An error ends the list.
    pub fn list(&self) -> io::Result<impl Iterator<Item = io::Result<PathBuf>> + use<>> {
        let paths = fs::read_dir(&self.dir)?.map(|entry| Ok(entry?.path()));
        let is_other = |path: &PathBuf| path.extension().is_none_or(|suffix| suffix != SUFFIX);
        Ok(paths.filter(move |path| !path.as_ref().is_ok_and(is_other)))
    }

    pub fn dir(&self) -> &Path {
        &self.dir
    }

    /// A path that no file has.
    pub fn new_path(&self) -> PathBuf {
        self.dir.join(format!("{:016x}.{SUFFIX}", random_u64()))
    }

    pub fn space(&self) -> io::Result<Space> {
        let disk = fstatvfs(&self.handle)?;
        Ok(Space { total_bytes: disk.f_blocks * disk.f_frsize, free_bytes: disk.f_bavail * disk.f_frsize })
    }

    /// Creates or overwrites a file, and returns once it would survive a loss of power.
    pub fn write(&self, path: &Path, new: bool, parts: [&[u8]; 2]) -> io::Result<()> {
        let file = File::options().write(true).create_new(new).mode(0o600).open(path)?;
        write_from_start(&file, parts)?;
        file.sync_data()?;
        if new { self.sync_names() } else { Ok(()) }
    }

    /// Makes the files' names survive a loss of power.
    pub fn sync_names(&self) -> io::Result<()> {
        self.handle.sync_all()
    }

    pub fn read(&self, path: &Path) -> io::Result<Reader> {
        // A wrong bit in an inode can turn a file into a pipe, and opening a pipe would wait for ever.
        File::options().read(true).custom_flags(OFlags::NONBLOCK.bits() as i32).open(path).map(Reader)
    }

    pub fn remove(&self, path: &Path) -> io::Result<()> {
        fs::remove_file(path)
    }
}

impl Reader {
    pub fn len(&self) -> io::Result<u64> {
        Ok(self.0.metadata()?.len())
    }

    /// Fills `bytes` from `offset` on.
    pub fn read_at(&self, bytes: &mut [u8], offset: usize) -> io::Result<()> {
        self.0.read_exact_at(bytes, offset as u64)
    }

    pub fn sync(&self) -> io::Result<()> {
        self.0.sync_data()
    }

    /// Makes the next reads come from the disk, and not from the page cache.
    pub fn forget_cache(&self) -> io::Result<()> {
        Ok(fadvise(&self.0, 0, None, Advice::DontNeed)?)
    }
}
