//! The folder of a local cluster, which remembers its ports and credentials.

use std::{
    env, fs,
    path::{Path, PathBuf},
};

use reshard_base::{Error, Result};
use reshard_net::{FolderLock, Role, Url};
use serde::{Deserialize, Serialize};

use super::ports::{self, Reserved, address};
use crate::{
    files::{self, Draft, PRIVATE, path_error},
    init::{FewVoters, create_cluster, remove_url_files, url_file},
};

pub const MAX_VOTERS: usize = 3;
const DEFAULT_NODES: usize = 3;
const MAX_NODES: usize = 256;

/// A cluster's folder, locked for as long as this lives.
pub struct Folder {
    pub path: PathBuf,
    pub admin: Url,
    /// One for each node.
    pub ports: Vec<u16>,
    /// A new cluster's ports, from the moment when they were chosen.
    _chosen: Vec<Reserved>,
    _lock: FolderLock,
}

#[derive(Serialize, Deserialize)]
struct Record {
    ports: Vec<u16>,
}

impl Folder {
    /// Opens the cluster in a folder, or creates it.
    pub fn open(
        path: Option<PathBuf>,
        nodes: Option<usize>,
        first_port: Option<u16>,
        few_voters: &FewVoters,
    ) -> Result<Self> {
        match nodes {
            Some(..2) => return Err(Error::invalid("fewer than 2 nodes can't hold two copies of a version")),
            Some(nodes) if nodes > MAX_NODES => {
                return Err(Error::invalid(format!("--nodes is at most {MAX_NODES}")));
            }
            _ => {}
        }
        let path = path.map_or_else(default_path, Ok)?;
        files::create_private_dir(&path)?;
        let path = fs::canonicalize(&path).map_err(|error| path_error("open", &path, error))?;
        if path.to_str().is_none() {
            return Err(Error::invalid(format!(
                "{path:?} is not UTF-8, so its nodes' commands can't be printed"
            )));
        }
        let lock = lock(&path)?;

        let (record_path, mut chosen) = (path.join("up.json"), Vec::new());
        if !record_path.exists() {
            let nodes = nodes.unwrap_or(DEFAULT_NODES);
            few_voters.check(nodes, "ask for three nodes")?;
            chosen = ports::choose(nodes, first_port)?;
            let ports = Vec::from_iter(chosen.iter().map(|reserved| reserved.port));
            let voters = ports.iter().take(MAX_VOTERS).copied().map(address).collect();
            was_only_begun(&path).then(|| remove_url_files(&path)).transpose()?;
            create_cluster(&path, &node_dir(&path, 0), voters, false)?;
            let record = serde_json::to_vec(&Record { ports }).expect("numbers have an encoding");
            Draft::commit([Draft::with_bytes(&record_path, PRIVATE, &record)?])?;
        }
        let Record { ports } = serde_json::from_str(&files::read_text(&record_path)?)
            .map_err(|error| Error::invalid(format!("{record_path:?} is damaged: {error}")))?;
        if !(2..=MAX_NODES).contains(&ports.len()) {
            return Err(Error::invalid(format!(
                "{record_path:?} is damaged: it lists {} nodes",
                ports.len()
            )));
        }
        if nodes.is_some_and(|nodes| nodes != ports.len()) || first_port.is_some_and(|port| port != ports[0])
        {
            return Err(Error::invalid(format!(
                "{path:?} holds a cluster of {} nodes from port {}; leave out --nodes and --port to bring it \
                 back, or give another --dir",
                ports.len(),
                ports[0]
            )));
        }
        Ok(Self {
            admin: files::read_url(&url_file(&path, Role::Admin))?,
            path,
            ports,
            _chosen: chosen,
            _lock: lock,
        })
    }
}

pub fn node_dir(folder: &Path, index: usize) -> PathBuf {
    folder.join(format!("node-{index}"))
}

/// Whether an interrupted `up` made the founder's log, and started no node. A folder with data may have lost its record too.
fn was_only_begun(folder: &Path) -> bool {
    let [founder, second] = [0, 1].map(|index| node_dir(folder, index));
    let log = || reshard_node::survey(&founder).ok()?.log;
    founder.exists() && !second.exists() && log().is_some_and(|log| log.author.is_none())
}

fn default_path() -> Result<PathBuf> {
    let data_home = env::var_os("XDG_DATA_HOME").map(PathBuf::from).filter(|path| path.is_absolute());
    let data_home = data_home.or_else(|| Some(env::home_dir()?.join(".local/share")));
    Ok(data_home.ok_or_else(|| Error::invalid("you have no home folder; give --dir"))?.join("reshard/up"))
}

fn lock(folder: &Path) -> Result<FolderLock> {
    FolderLock::try_take(folder).map_err(|error| path_error("lock", folder, error))?.ok_or_else(|| {
        Error::conflict(format!("{folder:?} is in use by another `reshard up`; give another --dir"))
    })
}
