//! All of the store's access to the file system. It knows nothing of what the files hold.

use std::{
    ffi::OsStr,
    fs::{self, File},
    io,
    num::NonZeroU64,
    path::{Path, PathBuf},
    sync::atomic::{AtomicU64, Ordering::SeqCst},
};

use parking_lot::Mutex;
use reshard_base::Result;
use reshard_net::OpenDir;
use rustix::fs::{
    Advice, AtFlags, Mode, OFlags, Stat, fadvise, fstat, fstatvfs, openat, stat, statat, unlinkat,
};

use super::direct::{self, write_from_start};

/// The folder of a store's files.
pub trait Disk: Send + Sync {
    /// Where it is.
    fn dir(&self) -> &Path;
    /// The paths of its files. An error ends the list.
    fn list(&self) -> io::Result<Vec<io::Result<PathBuf>>>;
    /// The size of its file system.
    fn space(&self) -> io::Result<Space>;
    /// Creates or overwrites a file, and returns once it would survive a loss of power. The attributes are from before the
    /// sync, so that it shows what else writes to the file meanwhile.
    fn write(&self, path: &Path, new: bool, parts: [&[u8]; 3]) -> io::Result<Attributes>;
    /// Makes the files' names survive a loss of power.
    fn sync_names(&self) -> io::Result<()>;
    /// Looks at a file without opening it.
    fn attributes(&self, path: &Path) -> io::Result<Attributes>;
    /// Opens a file for reading.
    fn read(&self, path: &Path) -> io::Result<Box<dyn FileReader>>;
    /// Deletes a file. A loss of power may bring it back, until the names are synced.
    fn remove(&self, path: &Path) -> io::Result<()>;
}

/// A file that is open for reading.
pub trait FileReader {
    /// Its length in bytes.
    fn size(&self) -> io::Result<u64>;
    /// Fills `bytes` from `offset` on.
    fn read_at(&self, bytes: &mut [u8], offset: usize) -> io::Result<()>;
    /// [`Self::read_at`] for bytes that won't be read again soon, and so needn't pass through the page cache.
    fn read_once_at(&self, bytes: &mut [u8], offset: usize) -> io::Result<()> {
        self.read_at(bytes, offset)
    }
    /// Makes its bytes survive a loss of power.
    fn sync(&self) -> io::Result<()>;
    /// Makes the next reads come from the disk, and not from the page cache.
    fn forget_cache(&self) -> io::Result<()>;
}

/// What the file system knows of a file. It changes whenever any program writes to the file, replaces it, or changes
/// who may read it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Attributes {
    /// The file's length.
    pub len: u64,
    /// The number of its inode.
    pub inode: u64,
    /// When it was last written.
    pub modified_ns: i128,
    /// Its mode, its owner and its group.
    pub access: [u32; 3],
}

impl From<Stat> for Attributes {
    fn from(file: Stat) -> Self {
        let modified_ns = i128::from(file.st_mtime) * 1_000_000_000 + i128::from(file.st_mtime_nsec);
        Self {
            len: file.st_size as u64,
            inode: file.st_ino,
            modified_ns,
            access: [file.st_mode, file.st_uid, file.st_gid],
        }
    }
}

/// The size of a file system.
pub struct Space {
    /// All of it.
    pub total_bytes: u64,
    /// What this user may still take.
    pub free_bytes: u64,
    /// How many more files it has inodes for. Some file systems don't count them, and say 0.
    pub free_files: Option<NonZeroU64>,
}

/// A folder of the operating system's. Every call goes through its descriptor, whatever has taken its name since.
pub struct Folder {
    dir: OpenDir,
    /// Locked while a file is created. The kernel creates one at a time too, but its waiters spin on their cores.
    creating: Mutex<()>,
    /// How many syncs of the names have begun.
    name_syncs: AtomicU64,
    /// The number of the last that succeeded. It is locked during a sync.
    names_synced: Mutex<u64>,
}

impl Folder {
    /// Opens the folder, and creates it if need be.
    pub fn open(dir: &Path) -> Result<Self> {
        reshard_net::create_dir(dir)?;
        Ok(Self::new(OpenDir::open(dir)?))
    }

    /// A folder that is open already.
    pub fn new(dir: OpenDir) -> Self {
        Self { dir, creating: Mutex::default(), name_syncs: 0.into(), names_synced: 0.into() }
    }

    fn create_file(&self, path: &Path) -> io::Result<File> {
        let _turn = self.creating.lock();
        self.open_file(path, OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL)
    }

    fn open_file(&self, path: &Path, flags: OFlags) -> io::Result<File> {
        Ok(openat(&self.dir, name_of(path), flags | OFlags::CLOEXEC, Mode::RUSR | Mode::WUSR)?.into())
    }
}

fn name_of(path: &Path) -> &OsStr {
    path.file_name().unwrap_or_default()
}

impl Disk for Folder {
    fn dir(&self) -> &Path {
        self.dir.name()
    }

    fn list(&self) -> io::Result<Vec<io::Result<PathBuf>>> {
        Ok(fs::read_dir(self.dir.path())?.map(|entry| Ok(self.dir().join(entry?.file_name()))).collect())
    }

    fn space(&self) -> io::Result<Space> {
        let disk = fstatvfs(&self.dir)?;
        Ok(Space {
            total_bytes: disk.f_blocks * disk.f_frsize,
            free_bytes: disk.f_bavail * disk.f_frsize,
            free_files: NonZeroU64::new(disk.f_favail),
        })
    }

    fn write(&self, path: &Path, new: bool, parts: [&[u8]; 3]) -> io::Result<Attributes> {
        let file = if new { self.create_file(path)? } else { self.open_file(path, OFlags::WRONLY)? };
        write_from_start(&file, parts)?;
        let attributes = fstat(&file)?.into();
        file.sync_data()?;
        if new { self.sync_names().map(|()| attributes) } else { Ok(attributes) }
    }

    /// Callers that wait share one sync, but only one that begins after their call.
    fn sync_names(&self) -> io::Result<()> {
        let too_early = self.name_syncs.load(SeqCst);
        let mut synced = self.names_synced.lock();
        if *synced <= too_early {
            let number = self.name_syncs.fetch_add(1, SeqCst) + 1;
            self.dir.sync()?;
            *synced = number;
        }
        Ok(())
    }

    fn attributes(&self, path: &Path) -> io::Result<Attributes> {
        match path == self.dir() {
            true => Ok(stat(path)?.into()),
            false => Ok(statat(&self.dir, name_of(path), AtFlags::empty())?.into()),
        }
    }

    fn read(&self, path: &Path) -> io::Result<Box<dyn FileReader>> {
        // A wrong bit in an inode can turn a file into a pipe, and opening a pipe would wait for ever.
        Ok(Box::new(self.open_file(path, OFlags::RDONLY | OFlags::NONBLOCK)?))
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        Ok(unlinkat(&self.dir, name_of(path), AtFlags::empty())?)
    }
}

impl FileReader for File {
    fn size(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn read_at(&self, bytes: &mut [u8], offset: usize) -> io::Result<()> {
        direct::read_at(self, bytes, offset)
    }

    fn read_once_at(&self, bytes: &mut [u8], offset: usize) -> io::Result<()> {
        direct::read_once_at(self, bytes, offset)
    }

    fn sync(&self) -> io::Result<()> {
        self.sync_data()
    }

    fn forget_cache(&self) -> io::Result<()> {
        Ok(fadvise(self, 0, None, Advice::DontNeed)?)
    }
}
