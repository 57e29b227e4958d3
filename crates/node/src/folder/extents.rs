//! Keeping a folder of extents to one cluster.

use std::{collections::BTreeSet, fs, io, path::Path};

use reshard_base::{Error, Result};
use reshard_net::OpenDir;

use super::record::is_garbled;

/// What the names of a cluster's extent files start with.
pub(super) fn prefix_of(cluster: u64) -> String {
    format!("{cluster}-")
}

const SUFFIX: &str = ".extent";

/// The cluster that an extent file's name gives, and the rest of that name.
fn split(name: &str) -> Option<(u64, &str)> {
    let (cluster, rest) = name.split_once('-').filter(|_| name.ends_with(SUFFIX))?;
    Some((cluster.parse().ok()?, rest))
}

pub(super) fn has_files(dir: &Path) -> io::Result<bool> {
    let is_extent = |file: &fs::DirEntry| file.file_name().to_string_lossy().ends_with(SUFFIX);
    Ok(dir.read_dir()?.find(|file| file.as_ref().map_or(true, is_extent)).transpose()?.is_some())
}

/// Makes the files that name a cluster name this one.
pub(super) fn rename_for(dir: &OpenDir, cluster: u64) -> io::Result<()> {
    for file in dir.path().read_dir()?.collect::<io::Result<Vec<_>>>()? {
        if let Some((_, rest)) = file.file_name().to_str().and_then(split) {
            fs::rename(file.path(), dir.path().join(prefix_of(cluster) + rest))?;
        }
    }
    dir.sync()
}

/// Refuses a folder whose files name other clusters alone. All clusters number their extents alike, so this one
/// would free some of those files, and find others in the way of its own.
///
/// Files of an earlier release name no cluster. Errors in listing the folder are left to the store.
pub(super) fn check_cluster(dir: &OpenDir, own: u64) -> Result<()> {
    let names = dir.path().read_dir().into_iter().flatten().map_while(|file| Some(file.ok()?.file_name()));
    let clusters = BTreeSet::from_iter(names.filter_map(|name| Some(split(name.to_str()?)?.0)));
    if clusters.is_empty() || clusters.iter().any(|&named| named == own || is_garbled(named, own)) {
        return Ok(());
    }
    Err(Error::invalid(format!(
        "{:?} has the files of another cluster than this URL's. Give this store an empty folder, or delete them \
         if that cluster is gone for good",
        dir.name()
    )))
}
