//! A node's folder: its identity, and a lock so that only one process uses it.

use std::{
    collections::BTreeSet,
    fs::{self, DirBuilder, File},
    io::{ErrorKind, Write},
    os::unix::fs::{DirBuilderExt, OpenOptionsExt},
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use reshard_base::{Context, Error, NodeId, Result, random_u64};
use serde::{Deserialize, Serialize};

/// The version of the folder's format, which covers the catalog's commands and state too.
const FORMAT: u32 = 2;
const RECORD: &str = "node.json";
/// A node that has just been killed keeps its lock until its last thread has exited.
const LOCK_WAIT: Duration = Duration::from_secs(2);
const LOCK_POLL: Duration = Duration::from_millis(20);

#[derive(Serialize, Deserialize)]
struct Record {
    format: u32,
    id: NodeId,
    /// Unknown until the node first runs.
    cluster: Option<u64>,
    /// Kept so that a restarted node refuses them before it has heard from the catalog.
    revoked: BTreeSet<u64>,
}

pub(crate) struct Folder {
    pub id: NodeId,
    dir: PathBuf,
    lock: File,
}

impl Folder {
    /// Opens the folder. One that is new or was wiped gets a new id.
    pub fn open(dir: &Path) -> Result<Self> {
        let what = || format!("the folder {dir:?}");
        create_dir(dir).context(what)?;
        let lock = File::open(dir).context(what)?;
        let began = Instant::now();
        while lock.try_lock().is_err() {
            if began.elapsed() > LOCK_WAIT {
                return Err(Error::conflict(format!("another node is using {}", what())));
            }
            std::thread::sleep(LOCK_POLL);
        }
        let mut folder = Self { id: NodeId(random_u64()), dir: dir.to_owned(), lock };
        match dir.join(RECORD).try_exists().context(what)? {
            true => folder.id = folder.upgrade()?.id,
            false => folder.write(&Record {
                format: FORMAT,
                id: folder.id,
                cluster: None,
                revoked: BTreeSet::new(),
            })?,
        }
        Ok(folder)
    }

    pub fn catalog(&self) -> PathBuf {
        self.dir.join("catalog")
    }

    pub fn extents(&self) -> PathBuf {
        self.dir.join("extents")
    }

    /// Ties the folder to a cluster. Another cluster would tell it to free extents that this one needs.
    pub fn join(&self, cluster: u64) -> Result<()> {
        let record = self.read()?;
        match record.cluster {
            None => self.write(&Record { cluster: Some(cluster), ..record }),
            Some(own) if own == cluster => Ok(()),
            Some(_) => Err(Error::invalid(format!(
                "the folder {:?} belongs to another cluster than this URL",
                self.dir
            ))),
        }
    }

    pub fn revoked(&self) -> Result<BTreeSet<u64>> {
        Ok(self.read()?.revoked)
    }

    pub fn set_revoked(&self, revoked: BTreeSet<u64>) -> Result<()> {
        self.write(&Record { revoked, ..self.read()? })
    }

    /// Raises the format's number before anything is written in that format, so that an earlier release
    /// refuses the folder. Its older contents stay as they are, since this release reads them.
    fn upgrade(&self) -> Result<Record> {
        let mut record = self.read()?;
        if record.format < FORMAT {
            record.format = FORMAT;
            self.write(&record)?;
        }
        Ok(record)
    }

    fn read(&self) -> Result<Record> {
        let path = self.dir.join(RECORD);
        let bytes = fs::read(&path).context(|| format!("reading {path:?}"))?;
        let record: Record = serde_json::from_slice(&bytes)
            .map_err(|error| Error::invalid(format!("{path:?} is damaged: {error}")))?;
        match record.format {
            1..=FORMAT => Ok(record),
            format => Err(Error::invalid(format!(
                "{path:?} has format {format}, and this release reads 1 to {FORMAT}"
            ))),
        }
    }

    fn write(&self, record: &Record) -> Result<()> {
        let (path, draft) = (self.dir.join(RECORD), self.dir.join("node.json.new"));
        let write = || {
            let mut file =
                File::options().write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
            file.write_all(&serde_json::to_vec(record)?)?;
            file.sync_all()?;
            fs::rename(&draft, &path)?;
            self.lock.sync_all()
        };
        write().context(|| format!("writing {path:?}"))
    }
}

/// Creates a private folder and its parents, so that they survive a loss of power.
pub(crate) fn create_dir(dir: &Path) -> std::io::Result<()> {
    let dir = std::path::absolute(dir)?;
    let Some(parent) = dir.parent().filter(|_| !dir.is_dir()) else { return Ok(()) };
    create_dir(parent)?;
    match DirBuilder::new().mode(0o700).create(&dir) {
        Err(error) if error.kind() != ErrorKind::AlreadyExists || !dir.is_dir() => Err(error),
        _ => File::open(parent)?.sync_all(),
    }
}
