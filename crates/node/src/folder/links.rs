//! The links through which a path leads to a node's folder. A disk may hide those and leave the folder in reach.

use std::{
    fs,
    path::{Path, PathBuf},
};

use super::mounts;

/// A link as it was when the folder was opened.
pub(super) struct Link {
    /// Its real path.
    pub path: PathBuf,
    pub target: PathBuf,
    mount_id: Option<String>,
}

impl Link {
    /// All links that the kernel follows for this path.
    pub fn on_the_way_to(path: &Path) -> Vec<Self> {
        let (mut links, mut paths) = (Vec::<Self>::new(), vec![path.to_owned()]);
        while let Some(path) = paths.pop() {
            // With a slash at its end, a link would be followed.
            for link in path.components().as_path().ancestors().filter_map(Self::at) {
                if links.iter().all(|known| known.path != link.path) {
                    paths.push(link.folder().join(&link.target));
                    links.push(link);
                }
            }
        }
        links
    }

    fn at(path: &Path) -> Option<Self> {
        let target = fs::read_link(path).ok()?;
        let path = path.with_file_name(".").canonicalize().ok()?.join(path.file_name()?);
        Some(Self { mount_id: mounts::id_of(&path), path, target })
    }

    pub fn folder(&self) -> &Path {
        self.path.parent().expect("a link is in a folder")
    }

    /// Whether another disk lies over its own. One that an operator has deleted, changed or unmounted isn't hidden.
    pub fn is_hidden(&self) -> bool {
        self.mount_id.as_ref().is_some_and(|id| mounts::is_overlaid(id, &self.path))
    }
}
