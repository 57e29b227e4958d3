//! What the leader asks of stores for a model's archive.

use std::collections::BTreeMap;

use reshard_base::Hash;
use serde::{Deserialize, Serialize};

use crate::{VersionInfo, chain::State, limits::MAX_NAME_BYTES};

/// Names one version's manifest in an archive.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ManifestName {
    /// The archive.
    pub url: String,
    /// The model.
    pub model: String,
    /// Drawn when the model was given this URL, so that no other cluster or model writes to the same folder.
    pub series: u64,
    /// The version's number.
    pub number: u64,
    /// The hash of the series, the number and the contents, so that other bytes never have the same name.
    pub id: Hash,
}

/// Where a version was first committed. All its copies, in any series, go by this.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchiveOrigin {
    /// The series that its model had then, or got next.
    pub series: u64,
    /// Its number there.
    pub number: u64,
}

/// A model's pins, each with its version.
pub type ArchivedPins = BTreeMap<String, ArchiveOrigin>;

/// The last change of one pin.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchivedPin {
    /// The version that has the pin, unless the change has removed it.
    pub version: Option<ArchiveOrigin>,
    /// The series that made the change.
    pub series: u64,
    /// The change's number there.
    pub change: u64,
}

/// What one series knows of its model's pins.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PinRecord {
    /// By name.
    pub pins: BTreeMap<String, ArchivedPin>,
    /// By series, the last change that the cluster had read when it began.
    pub seen: BTreeMap<u64, u64>,
    /// The versions through which its pins have come down whole, oldest first. The last is the one that it resumed.
    pub lineage: Vec<ArchiveOrigin>,
}

/// Where a version stands among those of other series.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchiveDescent {
    /// By series, the highest number that the version supersedes there.
    pub follows: BTreeMap<u64, u64>,
    /// The id of the archived version of which it is only a copy.
    pub copy_of: Option<Hash>,
    /// Its origin, if that is in another series. A commit has none if it restores another model's version.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub origin: Option<ArchiveOrigin>,
    /// Whether it is a copy of what was the newest version. No other copy supersedes what it `follows`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub was_newest: bool,
    /// The pins with which the model goes on. Only a commit has this.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pins: Option<PinRecord>,
    /// A hash of the job that has started from an id, and of that id.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub job: Option<Hash>,
    /// Whether the restore keeps the model's `job` and its pins. Only a commit has this.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub keeps_job: bool,
    /// A hash of the URL of the archive that it is restored from. Only a commit has this.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub source: Option<Hash>,
    /// The highest number under which the archive has the version. Only a commit has this.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_number: Option<u64>,
}

impl ArchiveDescent {
    /// The most series that one names.
    pub const MAX_SERIES: usize = 1024;
    /// The most pins that one names.
    pub const MAX_PINS: usize = 1024;

    /// Whether it is within those limits.
    pub fn is_bounded(&self) -> bool {
        let fit = |PinRecord { pins, seen, lineage }: &PinRecord| {
            pins.len() <= Self::MAX_PINS
                && seen.len().max(lineage.len()) <= Self::MAX_SERIES
                && pins.keys().all(|name| name.len() <= MAX_NAME_BYTES)
        };
        self.follows.len() <= Self::MAX_SERIES && self.pins.iter().all(fit)
    }
}

/// One extent of a version that is both in the archive and in the catalog.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchivedExtent {
    /// Its version in the archive.
    pub manifest: ManifestName,
    /// Its bytes on the stores.
    pub state: State,
}

/// Has a store upload one part of a version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchiveOrder {
    /// The version.
    pub manifest: ManifestName,
    /// Its layout.
    pub layout: Hash,
    /// The part.
    pub part: ArchivePart,
    /// Whether every byte on which the part rests in the bucket is read back first.
    #[serde(default)]
    pub is_checked: bool,
}

/// A part of a version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields are described with their variant")]
pub enum ArchivePart {
    /// An extent, as a delta from `base` if the store has that too.
    Extent { state: State, base: Option<ArchivedExtent> },
    /// The manifest, with the object that each extent has become.
    Manifest {
        info: VersionInfo,
        objects: Vec<Hash>,
        #[serde(default)]
        descent: Option<Box<ArchiveDescent>>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        model_pins: Option<ArchivedPins>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pin_changes: Option<u64>,
    },
    /// The mark that a user has removed the version. The order's `id` and `layout` mean nothing.
    Removal { origin: Option<ArchiveOrigin> },
    /// The model's pins after so many `changes`, and what its series `follows`. The order names the newest archived version,
    /// and its `id` and `layout` mean nothing.
    Pins { record: PinRecord, changes: u64, follows: BTreeMap<u64, u64> },
}

/// What the bucket has acknowledged for an [`ArchiveOrder`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Uploaded {
    /// The name of the object that has the part.
    pub object: Hash,
    /// How much was sent.
    pub bytes: u64,
    /// Whether the bucket marks the version as removed. Only a manifest that is checked, and no copy, says so.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_removed: bool,
}
