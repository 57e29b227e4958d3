//! Keeping a folder to one process, also among the clients of a network file system.

use std::{
    fs::{self, File, TryLockError},
    io,
    os::unix::fs::{MetadataExt, OpenOptionsExt},
    path::Path,
};

use rustix::fs::{major, minor};

use crate::is_damaged_metadata;

/// Locked instead of a file with a bad inode, which can be neither opened nor removed.
const SPARE_FILE: &str = "lock.spare";
const MOUNTS: &str = "/proc/self/mountinfo";
/// The options of NFS, Lustre and SMB, and the file system, with which a lock doesn't leave its machine.
const LOCAL_LOCKS: [&str; 6] =
    ["nolock", "local_lock=all", "local_lock=flock", "localflock", "nobrl", "fuse.sshfs"];
/// The types of file systems that other machines can mount too. Those in user space count, since they may be such.
const NETWORK_TYPES: [&str; 13] = [
    "nfs", "nfs4", "cifs", "smb3", "lustre", "ceph", "gpfs", "beegfs", "wekafs", "gfs2", "ocfs2", "virtiofs",
    "fuse",
];

/// A folder's lock, which lasts until it is dropped or the process ends.
///
/// NFS keeps a lock on a directory to the client that took it, and passes one on a file to the server if the file
/// is open for writing. So the lock is on a file in the folder. The directory is locked as well, which still holds
/// on this machine after the folder has been emptied.
pub struct FolderLock {
    _folder: File,
    _file: File,
}

impl FolderLock {
    /// The name of the locked file. It is never removed, or two processes could each lock a file of that name.
    pub const FILE: &str = "lock";

    /// Locks `dir`, or gives `None` if another has it. It fails if other machines could take the lock as well.
    pub fn try_take(dir: &Path) -> io::Result<Option<Self>> {
        check_locks_are_shared(dir)?;
        let (folder, file) = open(dir)?;
        match folder.try_lock().and_then(|()| file.try_lock()) {
            Ok(()) => Ok(Some(Self { _folder: folder, _file: file })),
            Err(TryLockError::WouldBlock) => Ok(None),
            Err(TryLockError::Error(error)) => Err(error),
        }
    }

    /// Whether other machines may have mounted the file system of `dir`.
    pub fn is_needed_across_machines(dir: &Path) -> bool {
        let words = mount_words(dir).unwrap_or_default();
        words
            .first()
            .and_then(|kind| kind.split('.').next())
            .is_some_and(|kind| NETWORK_TYPES.contains(&kind))
    }

    /// Waits until `dir` is free, and locks it.
    pub fn take(dir: &Path) -> io::Result<Self> {
        let (folder, file) = open(dir)?;
        folder.lock()?;
        file.lock()?;
        Ok(Self { _folder: folder, _file: file })
    }
}

fn open(dir: &Path) -> io::Result<(File, File)> {
    let mut options = File::options();
    options.read(true).write(true).create(true).truncate(false).mode(0o600);
    let file = match options.open(dir.join(FolderLock::FILE)) {
        Err(error) if is_damaged_metadata(&error) => options.open(dir.join(SPARE_FILE)),
        opened => opened,
    };
    Ok((File::open(dir)?, file?))
}

/// The type of the file system of `dir`, and then its options.
fn mount_words(dir: &Path) -> io::Result<Vec<String>> {
    let device = fs::metadata(dir)?.dev();
    let device = format!("{}:{}", major(device), minor(device));
    // Without the table nothing is known against the folder.
    let mounts = fs::read(MOUNTS).unwrap_or_default();
    let mounts = String::from_utf8_lossy(&mounts);
    // A line's third field is the device. After a dash come the file system's type, its source and its options.
    let mount = mounts.lines().find(|line| line.split(' ').nth(2) == Some(&device));
    let fields = mount.and_then(|line| line.split_once(" - ")).map_or("", |(_, fields)| fields);
    Ok(fields.split(' ').step_by(2).flat_map(|field| field.split(',')).map(String::from).collect())
}

fn check_locks_are_shared(dir: &Path) -> io::Result<()> {
    mount_words(dir)?.iter().find(|word| LOCAL_LOCKS.contains(&word.as_str())).map_or(Ok(()), |word| {
        Err(io::Error::other(format!(
            "it is mounted with {word}, so a second node on another machine could use it too and delete its files; \
             choose a local folder, or mount it with locks that reach the server"
        )))
    })
}
