//! Moving a node's folder: `reshard retire`, and `reshard format --moved`.
//!
//! All copies of a retired folder are alike, so the original names the one place in which a copy may run.

use std::{fmt, fs::File, path::Path, str::FromStr};

use reshard_base::{Context, Error, NodeId, Result};
use reshard_raft::Birth;
use serde::{Deserialize, Serialize};

use super::{
    check::Place,
    format::{Formatted, Stopped},
    label::{Label, Part},
    record,
};

/// Names a folder whatever it holds, and wherever it is mounted. A copy of the folder has another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FolderId(u64);

impl FolderId {
    /// That of a folder on this machine.
    pub fn of(dir: &Path) -> Result<Self> {
        if !dir.is_dir() {
            return Err(Error::not_found(format!("there is no folder {dir:?}")));
        }
        // A handle is unique only within its file system, and the roots of all ext4 disks have the same.
        let identify = |file| Ok(Birth::of(&file)?.fingerprint() ^ rustix::fs::fstatvfs(&file)?.f_fsid);
        File::open(dir).and_then(identify).map(Self).context(|| format!("cannot open the folder {dir:?}"))
    }
}

impl fmt::Display for FolderId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

impl FromStr for FolderId {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let id = u64::from_str_radix(text, 16).ok().filter(|_| text.len() == 16);
        id.map(Self)
            .ok_or_else(|| Error::invalid("a folder's id is the 16 digits that `reshard folder-id` prints"))
    }
}

impl Stopped {
    fn has_part_at(&self, id: FolderId) -> Result<bool> {
        let ids = self.places().map(|place| FolderId::of(&place.dir.path()));
        Ok(ids.collect::<Result<Vec<_>>>()?.contains(&id))
    }

    /// The folder's label, if all the parts that it lists are there and `is_fit`.
    fn whole(&self, is_fit: impl Fn(&Place, &Label) -> Result<()>) -> Result<Label> {
        let name = self.folder.dir.name();
        let label = self.folder.label().ok_or_else(|| Error::invalid(format!("{name:?} has no label")))?;
        is_fit(&self.folder, label)?;
        for part in label.parts.keys() {
            let place = self.inner.iter().find(|place| place.part == *part && place.belongs_to(label));
            let absent = || {
                let place = part.place(name);
                Error::conflict(format!(
                    "{place:?} lacks this node's label. Mount its disk, or copy all of it"
                ))
            };
            is_fit(place.ok_or_else(absent)?, label)?;
        }
        Ok(label.clone())
    }

    fn set_successor(&mut self, folder: Label, successor: Option<FolderId>) -> Result<()> {
        let is_retired = successor.is_some();
        for place in self.inner.iter_mut().filter(|place| place.belongs_to(&folder)) {
            let own = place.label().expect("it belongs to the folder").clone();
            place.write(Label { is_retired, ..own })?;
        }
        self.folder.write(Label { is_retired, successor, ..folder })
    }

    pub(super) fn finish_move(&mut self) -> Result<Formatted> {
        let label = self.whole(|place, _| match place.found.as_ref() {
            // An interrupted call may have done an inner part.
            Some(found) if found.label.is_retired || place.part != Part::Folder && !found.is_copy => Ok(()),
            _ => Err(Error::conflict(format!(
                "{:?} wasn't retired before it was copied, so its original may still run, or be newer. Run `reshard \
                 retire` on the original and copy it again, or use --restored",
                place.dir.name()
            ))),
        })?;
        let is_retired_original = |place: &Place| place.is_retired() && !place.is_copy(&label);
        let name = self.folder.dir.name();
        if self.places().filter(|place| place.belongs_to(&label)).all(is_retired_original) {
            return Err(Error::conflict(format!(
                "{name:?} is the original that was retired, so its copy may be newer. Mount or start that copy. If it \
                 has never run, delete it and run `reshard retire --undo`"
            )));
        }
        if !label.successor.map_or(Ok(true), |id| self.has_part_at(id))? {
            return Err(Error::conflict(format!(
                "{name:?} is not in the folder that `reshard retire --to` named, so another copy may have run. Start \
                 that one, or use --restored"
            )));
        }
        if let Some(log) = self.log()?.filter(|_| !label.has_restored_log) {
            reshard_raft::renew(&log.dir.path())
                .context(|| format!("cannot write in {:?}", log.dir.name()))?;
        }
        let id = label.node;
        self.set_successor(label, None).map(|()| Formatted { id, has_changed: true })
    }
}

fn check_is_original(place: &Place, folder: &Label) -> Result<()> {
    match place.is_copy(folder) {
        true => Err(Error::conflict(format!("{:?} is a copy; run this on its original", place.dir.name()))),
        false => Ok(()),
    }
}

/// Disables a stopped node's folder, so that its copy in the folder `to` can take its place. Returns the node's id.
pub fn retire(dir: &Path, to: FolderId) -> Result<NodeId> {
    let mut stopped = Stopped::open(dir)?;
    if let Some(cluster) = stopped.record.as_ref().and_then(|record| record.cluster) {
        stopped.adopt(cluster)?;
    }
    let mut label = stopped.whole(check_is_original)?;
    if stopped.has_part_at(to)? {
        return Err(Error::invalid(format!("the destination is {dir:?} itself, or a part of it")));
    }
    if label.is_retired {
        return Err(Error::conflict(format!(
            "{dir:?} is retired already. If its copy has run, mount or start that, and don't copy over it. If not, go on \
             with the move, or delete the copy and run `reshard retire --undo`"
        )));
    }
    label.has_restored_log &= stopped.log()?.is_some_and(|log| !reshard_raft::is_original(&log.dir.path()));
    let id = label.node;
    // An earlier release knows nothing of labels, and must refuse the folder too.
    if let Some(record) = &mut stopped.record {
        record.format = record::FORMAT;
        record.save(&stopped.folder.dir.path())?;
    }
    stopped.set_successor(label, Some(to)).map(|()| id)
}

/// Lets a retired original run again. Only the operator knows that its copy never has. Returns the node's id.
pub fn undo_retirement(dir: &Path) -> Result<NodeId> {
    let mut stopped = Stopped::open(dir)?;
    let label = stopped.whole(check_is_original)?;
    if !label.is_retired {
        return Err(Error::conflict(format!(
            "{dir:?} isn't retired. If its move has ended, mount the new disk"
        )));
    }
    let id = label.node;
    stopped.set_successor(label, None).map(|()| id)
}
