//! The folder of a job's node. Its name follows from the job, so a node that starts again finds it.

use std::{
    fs::{self, DirBuilder, File, OpenOptions, TryLockError},
    io::{self, Write},
    os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt},
    path::{self, Path, PathBuf},
};

use reshard_base::{Error, NodeId, Result};
use reshard_net::Url;
use reshard_node::Order;
use shell_words::quote;

use crate::files::{PRIVATE, path_error};

/// It has the job's variables for a shell, and is locked while a node uses the folder.
const VARIABLES_FILE: &str = "job.env";

pub struct Folder {
    pub path: PathBuf,
    pub node: NodeId,
    index: usize,
    _lock: File,
}

impl Folder {
    pub fn make(parent: &Path, admin: &Url, index: usize, variables: &[(&str, String)]) -> Result<Self> {
        let path = path_in(parent, admin, index)?;
        DirBuilder::new().mode(0o700).create(&path).map_err(|error| match error.kind() {
            io::ErrorKind::AlreadyExists => Error::conflict(format!(
                "{path:?} exists; give --again to start its node again, or draw a new secret for a new job"
            )),
            _ => path_error("make a folder in", parent, error),
        })?;
        let fill = || {
            // The folder is new, so no disk can be late for it.
            let order = Order { founds: index == 0, ..Order::default() };
            let node = reshard_node::format(&path, admin.cluster_id(), &order)?.id;
            let mut file = OpenOptions::new()
                .write(true)
                .create_new(true)
                .mode(PRIVATE)
                .open(path.join(VARIABLES_FILE))?;
            file.lock()?;
            for (name, value) in variables {
                writeln!(file, "export {name}={}", quote(value))?;
            }
            file.sync_all()?;
            [&path, parent].into_iter().try_for_each(|folder| File::open(folder)?.sync_all())?;
            Ok(Self { path: path.clone(), node, index, _lock: file })
        };
        fill().inspect_err(|_| _ = fs::remove_dir_all(&path))
    }

    /// It never makes a folder, since new ones on most voters would found the cluster a second time.
    pub fn find(parent: &Path, admin: &Url, index: usize) -> Result<Self> {
        let path = path_in(parent, admin, index)?;
        let gone = || Error::not_found(format!("the job's folder {path:?} is gone, so this host stays out"));
        let is_ours = |it: fs::Metadata| it.is_dir() && it.uid() == rustix::process::geteuid().as_raw();
        let file = match fs::symlink_metadata(&path).map(is_ours) {
            Ok(false) => return Err(gone()),
            looked => looked.and_then(|_| OpenOptions::new().write(true).open(path.join(VARIABLES_FILE))),
        };
        let file = file.map_err(|error| match error.kind() {
            io::ErrorKind::NotFound => gone(),
            _ => path_error("open", &path, error),
        })?;
        file.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => Error::unavailable(format!("a node still runs on {path:?}")),
            TryLockError::Error(error) => path_error("lock", &path, error),
        })?;
        let node = reshard_node::survey(&path)?.id;
        Ok(Self { path, node, index, _lock: file })
    }

    pub fn delete(&self) -> Result<()> {
        fs::remove_dir_all(&self.path).map_err(|error| path_error("delete", &self.path, error))
    }

    /// How to get at its versions after the job.
    pub fn advice(&self) -> String {
        let variables = self.path.join(VARIABLES_FILE);
        format!(
            "{:?} stays, since it may have versions that aren't archived. To start its node again, run \
             `. {}; reshard job node --again --index {}`. With the other hosts' nodes up too, `reshard job finish` \
             archives them. Then delete the folders.",
            self.path,
            quote(&variables.to_string_lossy()),
            self.index
        )
    }
}

fn path_in(parent: &Path, admin: &Url, index: usize) -> Result<PathBuf> {
    let parent = path::absolute(parent).map_err(|error| path_error("find", parent, error))?;
    Ok(parent.join(format!("reshard-job-{:016x}-{index}", admin.cluster_id())))
}
