//! Faults on a node's folder. With root, each store's folder is a small ext4 file system of its own, which can
//! really be full and really lose what wasn't synced.

use std::{
    fs::{self, File},
    io,
    os::{
        fd::AsRawFd,
        unix::fs::{FileExt, MetadataExt},
    },
    path::{Path, PathBuf},
    process::Command,
};

use reshard_base::{Context, Error, Result};
use rustix::{
    fs::{FallocateFlags, IFlags, fallocate, fstatvfs, ioctl_getflags, ioctl_setflags, syncfs},
    mount::{MountPropagationFlags, UnmountFlags, mount_change, unmount},
    thread::{UnshareFlags, unshare_unsafe},
};

use super::tool;

const DISK_BYTES: u64 = 256 << 20;
pub const LOG: &str = "catalog/log.redb";
pub const LOG_TAIL: &str = "catalog/log.tail";
const FILLER: &str = "filler";
/// `EXT4_IOC_SHUTDOWN`, and its flag for writing neither the journal nor the data.
const SHUTDOWN: u32 = 0x8004_587d;
const NO_LOG_FLUSH: u32 = 2;

use crate::extents::BLOCK_BYTES;

/// Gives this thread, and all that it starts from now on, mounts that nobody else sees. They and their loop
/// devices go away with the last such process.
pub fn make_mounts_private() -> Result<()> {
    // SAFETY: only unsharing the descriptor table is unsafe, and this unshares the mounts alone.
    let private = unsafe { unshare_unsafe(UnshareFlags::NEWNS) }
        .and_then(|()| mount_change("/", MountPropagationFlags::PRIVATE | MountPropagationFlags::REC));
    private.map_err(io::Error::from).context(|| "cannot make a mount namespace; run as root")
}

/// A node's folder.
pub struct Disk {
    pub dir: PathBuf,
    /// Where the fault `roll-back` keeps a copy.
    pub backup: PathBuf,
    /// The file that holds its file system, if it has one.
    image: Option<PathBuf>,
}

impl Disk {
    pub fn new(dir: PathBuf) -> Result<Self> {
        fs::create_dir_all(&dir)?;
        Ok(Self { backup: dir.with_extension("backup"), image: None, dir })
    }

    /// Needs [`make_mounts_private`].
    pub fn give_file_system(&mut self) -> Result<()> {
        let image = self.dir.with_extension("image");
        File::create(&image)?.set_len(DISK_BYTES)?;
        tool(Command::new("mkfs.ext4").args(["-q", "-m", "0", "-b", "4096"]).arg(&image))?;
        self.mount(&image)?;
        self.image = Some(image);
        self.wipe()
    }

    fn mount(&self, image: &Path) -> Result<()> {
        tool(Command::new("mount").args(["-n", "-o", "loop"]).arg(image).arg(&self.dir)).map(drop)
    }

    /// The root of its own file system. What is done through this must never reach the machine's.
    fn own_root(&self) -> Result<File> {
        let root = File::open(&self.dir)?;
        let is_mounted = root.metadata()?.dev() != fs::metadata(self.dir.join(".."))?.dev();
        let root = Some(root).filter(|_| is_mounted && self.image.is_some());
        root.ok_or_else(|| Error::invalid(format!("{:?} is no file system of ours", self.dir)))
    }

    /// Makes what a fault has done outlast a power cut.
    fn settle(&self) -> Result<()> {
        match self.image {
            Some(_) => Ok(syncfs(self.own_root()?).map_err(io::Error::from)?),
            None => Ok(()),
        }
    }

    /// Stops the file system dead: nothing more reaches its disk.
    pub fn cut_power(&self) -> Result<()> {
        let root = self.own_root()?;
        // SAFETY: this request reads one `u32` through the pointer.
        match unsafe { libc::ioctl(root.as_raw_fd(), SHUTDOWN as _, &NO_LOG_FLUSH) } {
            0 => Ok(()),
            _ => Err(io::Error::last_os_error()).context(|| "cannot shut a file system down"),
        }
    }

    /// Mounts what reached the disk. The node must be gone.
    pub fn restore_power(&self) -> Result<()> {
        let Some(image) = &self.image else { return Ok(()) };
        unmount(&self.dir, UnmountFlags::empty())
            .map_err(io::Error::from)
            .context(|| "cannot unmount a disk")?;
        self.mount(image)
    }

    /// Takes all the space that is left.
    pub fn fill(&self) -> Result<()> {
        let root = self.own_root()?;
        let Ok(filler) = File::options().append(true).create(true).open(self.dir.join(FILLER)) else {
            return Ok(());
        };
        let space = fstatvfs(&root).map_err(io::Error::from)?;
        // It fails once the disk is full, and keeps what it got until then.
        _ = fallocate(
            &filler,
            FallocateFlags::empty(),
            filler.metadata()?.len(),
            space.f_bavail * space.f_frsize,
        );
        Ok(())
    }

    pub fn unfill(&self) -> Result<()> {
        remove(&self.dir.join(FILLER))?;
        self.settle()
    }

    pub fn wipe(&self) -> Result<()> {
        fs::read_dir(&self.dir)?.try_for_each(|item| remove(&item?.path()))?;
        self.settle()
    }

    /// Makes the catalog's log a file that even root can't open for writing, or undoes that.
    pub fn set_log_immutable(&self, immutable: bool) -> Result<()> {
        self.own_root()?;
        let log = File::open(self.dir.join(LOG))?;
        let mut flags = ioctl_getflags(&log).map_err(io::Error::from)?;
        flags.set(IFlags::IMMUTABLE, immutable);
        Ok(ioctl_setflags(&log, flags).map_err(io::Error::from)?)
    }

    /// The node must be paused or gone.
    pub fn back_up(&self, to: &Path) -> Result<()> {
        remove(to)?;
        copy(&self.dir, to)
    }

    pub fn restore(&self, backup: &Path) -> Result<()> {
        self.wipe()?;
        copy(backup, &self.dir)?;
        self.settle()
    }
}

/// Flips a bit in `count` bytes of a file. Zeros are mostly unused space, so it looks for other bytes.
pub fn flip_bits(path: &Path, count: usize, random: &mut fastrand::Rng) {
    // A running node may have deleted it.
    let (Ok(file), Ok(bytes)) = (File::options().write(true).open(path), fs::read(path)) else { return };
    let used: Vec<_> = (0..bytes.len()).step_by(61).filter(|at| bytes[*at] != 0).collect();
    for at in random.choose_multiple(used, count) {
        // On a full disk even this may be refused.
        _ = file.write_all_at(&[bytes[at] ^ 1 << random.u8(..8)], at as u64);
    }
}

/// Spoils one block after the header as a disk would: nothing that the file system knows of the file changes.
pub fn rot(path: &Path, random: &mut fastrand::Rng) -> io::Result<()> {
    let file = File::options().write(true).open(path)?;
    let before = file.metadata()?;
    if let Some(block) = random.choice(1..before.len() as usize / BLOCK_BYTES) {
        file.write_all_at(&[random.u8(..); BLOCK_BYTES], (block * BLOCK_BYTES) as u64)?;
    }
    file.set_modified(before.modified()?)
}

pub fn remove(path: &Path) -> Result<()> {
    match if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) } {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        removed => removed.context(|| format!("cannot remove {path:?}")),
    }
}

pub fn copy(from: &Path, to: &Path) -> Result<()> {
    fs::create_dir_all(to)?;
    for item in fs::read_dir(from)? {
        let item = item?;
        let (source, target) = (item.path(), to.join(item.file_name()));
        if item.file_type()?.is_dir() {
            copy(&source, &target)?;
        } else if item.file_name() != FILLER {
            match fs::copy(&source, &target) {
                // A paused node still finishes a deletion that it had begun.
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                copied => _ = copied.context(|| format!("cannot copy {source:?}"))?,
            }
        }
    }
    Ok(())
}
