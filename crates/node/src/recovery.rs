//! What an operator does to a stopped node's folder after a disaster: forcing a majority, and restoring a cluster.

use std::{fmt, path::Path, str::FromStr};

use reshard_base::{Context, Era, Error, NodeId, Result};
use reshard_raft::Force;

use crate::{
    Roles,
    catalog::Replicated,
    folder::{self, Folder},
    seen,
};

/// Makes the stopped voter in `dir` the only one. `lost` has the id or the address of each other voter.
pub fn force_majority(dir: &Path, lost: &[String]) -> Result<()> {
    // Saving the record ends an earlier release's folder's one chance to label itself.
    let cluster = Folder::open(dir)?.recorded_cluster();
    cluster.map_or(Ok(()), |cluster| folder::adopt(dir, cluster))?;
    let folder = Folder::open(dir)?;
    // `reshard format --restored` would afterwards take the forced log for one more copy.
    if let Some(cluster) = folder.labelled_cluster().filter(|_| folder.has_log()) {
        folder::obstacle(dir, cluster, Roles { voter: true, store: false })?.map_or(Ok(()), Err)?;
    }
    folder.save()?;
    force(&folder, Force::Majority { lost })?;
    seen::forget_voters(dir).context(|| format!("cannot write in {dir:?}"))
}

fn force(folder: &Folder, how: Force) -> Result<()> {
    let stamp = seen::load(&folder.path()).stamp;
    let era = Era { number: stamp.last_era_taken(), ..stamp.line.era };
    reshard_raft::force_majority::<Replicated>(&folder.catalog(), folder.id, era, how)?;
    crate::level::raise(&folder.path())
}

/// The founding of a new cluster from the folders of an old one. Its text is no secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Restoration {
    from: u64,
    into: u64,
    /// The voter whose log the new cluster begins with.
    founder: NodeId,
}

impl Restoration {
    /// Plans to found the cluster `into` from the log in `dir`. It changes nothing.
    pub fn plan(dir: &Path, into: u64) -> Result<Self> {
        folder::check_stands_alone(dir)?;
        let folder = Folder::open(dir)?;
        let (from, founder) = (cluster_of(&folder, dir)?, folder.id);
        match folder.into_log().is_some_and(|log| log.seats.values().any(|voter| *voter == founder)) {
            true => Ok(Self { from, into, founder }),
            false => Err(Error::not_found(format!(
                "{dir:?} has no voter's log that can be read; choose the folder whose log is newest"
            ))),
        }
    }

    /// Makes the founder's folder the new cluster's only voter. It can be repeated until any node has started.
    pub fn found(self, dir: &Path) -> Result<()> {
        let folder = self.open(dir)?;
        if folder.id != self.founder {
            return Err(Error::conflict(format!("this restore was begun on node {}", self.founder)));
        }
        drop(folder);
        // The label comes first, so that a log which needs no original can never lead in the old cluster.
        folder::relabel(dir, self.from, self.into)?;
        force(&Folder::open(dir)?, Force::Restore)?;
        seen::forget_all(dir).context(|| format!("cannot write in {dir:?}"))
    }

    /// Gives any other folder to the new cluster, with its extents and without its log. Says whether it was the old one's.
    pub fn join(self, dir: &Path) -> Result<bool> {
        let folder = self.open(dir)?;
        if folder.labelled_cluster() == Some(self.into) {
            drop(folder);
            return folder::relabel_late_extents(dir, self.from);
        }
        if folder.id == self.founder {
            return Err(Error::conflict(format!(
                "{dir:?} is another copy of node {}, whose folder has founded the new cluster",
                folder.id
            )));
        }
        if folder.has_log() {
            reshard_raft::set_aside(&dir.join("catalog"))?;
        }
        seen::forget_all_but_numbers(dir).context(|| format!("cannot write in {dir:?}"))?;
        drop(folder);
        folder::relabel(dir, self.from, self.into).map(|_| true)
    }

    /// The new cluster would free the extents of any third one.
    fn open(self, dir: &Path) -> Result<Folder> {
        folder::check_stands_alone(dir)?;
        let folder = Folder::open(dir)?;
        match [self.from, self.into].contains(&cluster_of(&folder, dir)?) {
            true => Ok(folder),
            false => Err(Error::invalid(format!(
                "{dir:?} belongs to another cluster than the one that is restored"
            ))),
        }
    }
}

fn cluster_of(folder: &Folder, dir: &Path) -> Result<u64> {
    let unknown = || {
        Error::not_found(format!("{dir:?} doesn't say which cluster it is from; unpack all of its backup"))
    };
    folder.labelled_cluster().or(folder.recorded_cluster()).ok_or_else(unknown)
}

impl fmt::Display for Restoration {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}-{:016x}-{:016x}", self.from, self.into, self.founder.0)
    }
}

impl FromStr for Restoration {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let number = |part: &str| u64::from_str_radix(part, 16).ok().filter(|_| part.len() == 16);
        match text.trim().split('-').map(number).collect::<Option<Vec<_>>>().as_deref() {
            Some(&[from, into, founder]) => Ok(Self { from, into, founder: NodeId(founder) }),
            _ => Err(Error::invalid(
                "this is no restore's id; the first `reshard restore` wrote that to restore.id",
            )),
        }
    }
}
