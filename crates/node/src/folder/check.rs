//! The rule that only an operator makes a folder a member.
//!
//! An empty folder may be a new disk, or the mount point of one that comes later and hides all that was stored meanwhile. A
//! copy may be a move, or an old backup. A node can't tell, so it runs only where the labels match, and otherwise waits.

use std::{
    fs::{self, Permissions},
    io::ErrorKind,
    os::unix::fs::PermissionsExt,
    path::Path,
};

use reshard_base::{Context, Error, Result};
use reshard_net::{OpenDir, is_damaged_metadata};

use super::{
    extents,
    label::{Found, Label, Part},
};

/// What a node does besides staging.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Roles {
    pub voter: bool,
    pub store: bool,
}

impl Roles {
    pub(super) fn inner_parts(self) -> impl Iterator<Item = Part> {
        let parts = [self.store.then_some(Part::Extents), self.voter.then_some(Part::Catalog)];
        parts.into_iter().flatten()
    }
}

/// One part of a folder. Whatever the node later writes there goes through this descriptor.
pub(super) struct Place {
    pub part: Part,
    pub dir: OpenDir,
    pub found: Option<Found>,
}

impl Place {
    /// Opens a part of `folder`, or gives `None` if it doesn't exist. It writes nothing.
    pub fn open(folder: &Path, part: Part) -> Result<Option<Self>> {
        let name = part.place(folder);
        let dir = match OpenDir::open(&name) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            opened => opened.context(|| format!("cannot open the folder {name:?}"))?,
        };
        Ok(Some(Self { part, found: Label::read(&dir, part)?, dir }))
    }

    /// Opens those of the parts that exist.
    pub fn open_all(folder: &Path, parts: &[Part]) -> Result<Vec<Self>> {
        parts.iter().filter_map(|part| Self::open(folder, *part).transpose()).collect()
    }

    pub fn label(&self) -> Option<&Label> {
        self.found.as_ref().map(|found| &found.label)
    }

    pub fn write(&mut self, label: Label) -> Result<()> {
        label.write(&self.dir, self.part)?;
        self.found = Some(Found { label, is_copy: false, is_whole: true });
        Ok(())
    }

    /// Whether it is the part that the folder with this label was formatted with.
    pub fn belongs_to(&self, folder: &Label) -> bool {
        self.label().is_some_and(|own| {
            (own.cluster, own.node) == (folder.cluster, folder.node)
                && (self.part == Part::Folder || folder.parts.get(&self.part) == Some(&own.serial))
        })
    }

    /// Whether it has extent files or a log, even one with a bad inode.
    pub fn has_files(&self) -> Result<bool> {
        let has_files = match self.part {
            Part::Folder => Ok(false),
            Part::Extents => extents::has_files(&self.dir.path()),
            Part::Catalog => match reshard_raft::log_files(&self.dir.path())[0].try_exists() {
                Err(error) if is_damaged_metadata(&error) => Ok(true),
                exists => exists,
            },
        };
        has_files.context(|| format!("cannot read the folder {:?}", self.dir.name()))
    }

    /// Keeps other users out. A folder that this user doesn't own stays as its owner has set it.
    pub fn make_private(&self) {
        let path = self.dir.path();
        let narrow = |mode: u32| match mode & 0o077 {
            0 => Ok(()),
            _ => fs::set_permissions(&path, Permissions::from_mode(mode & !0o077)),
        };
        if let Err(error) = fs::metadata(&path).and_then(|found| narrow(found.permissions().mode())) {
            tracing::warn!("cannot keep other users out of {:?}: {error}", self.dir.name());
        }
    }

    pub fn is_retired(&self) -> bool {
        self.label().is_some_and(|label| label.is_retired)
    }

    /// Whether its label is a copy, or a backup of the log was written over it. That passes once the folder is restored.
    pub fn is_copy(&self, folder: &Label) -> bool {
        self.found.as_ref().is_some_and(|found| found.is_copy)
            || self.part == Part::Catalog
                && !folder.has_restored_log
                && reshard_raft::was_copied(&self.dir.path())
    }

    /// Fails for a part of another cluster, which would tell this node to free extents that the other one needs.
    pub fn check_cluster(&self, cluster: u64) -> Result<()> {
        match self.label() {
            Some(label) if label.cluster != cluster => Err(super::foreign(self.dir.name())),
            _ => Ok(()),
        }
    }

    /// Why a node whose folder has this label can't run on this part.
    pub fn obstacle(&self, folder: &Label) -> Option<Error> {
        let name = self.dir.name();
        let message = if self.found.is_none() {
            return Some(unlabelled(name));
        } else if !self.belongs_to(folder) {
            format!(
                "{name:?} is not the one that this node's folder was formatted with. Mount the right disk, or run \
                 `reshard format --restored` if this is an earlier one of this node's"
            )
        } else if self.is_retired() && self.is_copy(folder) {
            format!(
                "{name:?} is the copy of a folder that was retired. Run `reshard format --moved` to end the move"
            )
        } else if self.is_retired() {
            format!(
                "{name:?} was retired, and is the original. Mount or start its copy, and run `reshard format --moved` \
                 unless you have"
            )
        } else if self.is_copy(folder) {
            format!(
                "{name:?} is a copy, so it may be out of date. Run `reshard format --restored` if it is a backup. To move \
                 a node, run `reshard retire --to` on the original, copy it again, and run `reshard format --moved`"
            )
        } else {
            return None;
        };
        Some(Error::conflict(message))
    }
}

fn unlabelled(name: &Path) -> Error {
    Error::conflict(format!(
        "{name:?} has no label. If its disk isn't mounted, mount it. If it is a new disk, run `reshard format`"
    ))
}

/// The parts that a store or a voter runs on, with labels that match.
pub(super) struct Checked {
    pub folder: Place,
    pub inner: Vec<Place>,
}

/// The inner error says what the node must wait for. The outer one stops it.
pub(super) fn check(dir: &Path, cluster: u64, roles: Roles) -> Result<Result<Checked>> {
    let Some(folder) = Place::open(dir, Part::Folder)? else { return Ok(Err(unlabelled(dir))) };
    folder.check_cluster(cluster)?;
    let Some(label) = folder.label() else { return Ok(Err(unlabelled(dir))) };
    if let Some(obstacle) = folder.obstacle(label) {
        return Ok(Err(obstacle));
    }
    let mut inner = Vec::new();
    for part in roles.inner_parts() {
        let Some(place) = Place::open(dir, part)? else { return Ok(Err(unlabelled(&part.place(dir)))) };
        place.check_cluster(cluster)?;
        if let Some(obstacle) = place.obstacle(label) {
            return Ok(Err(obstacle));
        }
        inner.push(place);
    }
    Ok(Ok(Checked { folder, inner }))
}

/// Fails if `dir` is a copy whose link still leads to a part of its original, which may only be stopped for now.
pub(crate) fn check_stands_alone(dir: &Path) -> Result<()> {
    let Some(own) =
        Place::open(dir, Part::Folder)?.and_then(|place| place.found).filter(|found| found.is_copy)
    else {
        return Ok(());
    };
    let is_the_originals = |place: &&Place| {
        place.dir.name().is_symlink() && place.belongs_to(&own.label) && !place.is_copy(&own.label)
    };
    Place::open_all(dir, &Part::INNER)?.iter().find(is_the_originals).map_or(Ok(()), |place| {
            Err(Error::conflict(format!(
                "{:?} is a link to the original node's files, which this would change. Copy them too, as `cp -aL` \
                 does. If they are this folder's own, run `reshard format --restored` first",
                place.dir.name()
            )))
        })
}
