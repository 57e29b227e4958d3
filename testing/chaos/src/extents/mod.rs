//! Reading a node's extent files. It shares no code with the store but the checksums and the codes of deltas and of floats,
//! and asks no process.

mod chain;
mod file;
#[cfg(test)]
mod tests;

use std::{
    collections::BTreeSet,
    fs, io,
    path::{Path, PathBuf},
};

use chain::Files;
pub use chain::{Chains, Holdings, Part, Tallies};
pub use file::{BLOCK_BYTES, HEADER_BYTES, Publish, State, parity_of};
use reshard_base::{Context, Error, Result};
use reshard_client::VersionInfo;
use serde::{Deserialize, Serialize};

use crate::record::{Clock, Event, Recorder};

/// An extent may move to another file or node during one pass, but not again during the next.
const PASSES: usize = 2;

/// An extent that a node has intact: as a sound file, or as a sound chain whose every state matches its checksums.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Extent {
    pub publish: Publish,
    pub index: u64,
    pub tally: u64,
}

/// A sound delta on a node that lacks what it rests on, as a stand-in does. With other nodes' files it gives the extent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loose {
    pub extent: Extent,
    pub parent: Publish,
}

impl Extent {
    /// Whether this is one of that version's.
    pub fn is_of(&self, version: &VersionInfo) -> bool {
        self.publish == (version.publish.group, version.publish.sequence)
    }
}

/// The extent files in a node's folder.
pub fn files(node: &Path) -> Result<Vec<PathBuf>> {
    let folder = node.join("extents");
    let is_label = |path: &PathBuf| path.extension().is_some_and(|suffix| suffix == "label");
    let paths = fs::read_dir(&folder).and_then(|items| {
        items.map(|item| Ok(item?.path())).filter(|path| !path.as_ref().is_ok_and(is_label)).collect()
    });
    match paths {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        paths => paths.context(|| format!("cannot list {folder:?}")),
    }
}

/// What is in each of these nodes' folders. The nodes may be running.
pub fn find(nodes: &[&Path], tallies: &mut Tallies) -> Result<Vec<Holdings>> {
    let mut found = Vec::from_iter(nodes.iter().map(|_| Files::default()));
    for _ in 0..PASSES {
        for (node, sound) in nodes.iter().zip(&mut found) {
            files(node)?.into_iter().for_each(|path| sound.add(path));
        }
    }
    Ok(chain::holdings(&found, tallies))
}

/// The states that have both a delta's file and the header of a whole one. A compaction makes such a pair.
pub fn doubled(node: &Path) -> Result<BTreeSet<State>> {
    let (mut wholes, mut deltas) = (BTreeSet::new(), BTreeSet::new());
    for (_, header) in files(node)?.iter().filter_map(|path| file::open(path)) {
        if header.link.is_some() { &mut deltas } else { &mut wholes }.insert(header.state);
    }
    Ok(&wholes & &deltas)
}

impl Holdings {
    /// Its entry in the record.
    pub fn listing(&self, survey: String, node: String) -> Event {
        let extents = self.intact.keys().copied().collect();
        Event::Listing { survey, node, extents, loose: self.loose.clone(), chains: self.chains.clone() }
    }
}

/// Runs `reshard-chaos --list-extents`.
pub fn write_listing(node: &Path, survey: &str, out: &Path) -> Result<()> {
    // Its id tells two nodes from one that was listed twice.
    let path = node.join("node.json");
    let identity =
        fs::read(&path).map_err(|error| Error::invalid(format!("cannot read {path:?}: {error}")))?;
    let identity = serde_json::from_slice::<serde_json::Value>(&identity).ok();
    let id = identity.as_ref().and_then(|identity| identity.get("id"));
    let id = id.ok_or_else(|| Error::invalid(format!("{path:?} names no node")))?;
    let recorder = Recorder::create(out, "extents", Clock::set_now())?;
    let from = recorder.now();
    let holdings = find(&[node], &mut Tallies::new())?.remove(0);
    recorder.write(from, holdings.listing(survey.to_owned(), id.to_string()))
}
