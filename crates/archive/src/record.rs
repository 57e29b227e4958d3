//! The object in which a series records its model's pins.

use std::collections::BTreeMap;

use reshard_wire::message::{ArchivedPin, PinRecord};
use serde::{Deserialize, Serialize};

use crate::{
    Origin,
    manifest::{by_series_name, series_name},
};

/// The stored form of a [`PinRecord`]. The fields are stored under these names.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Record {
    pub pins: BTreeMap<String, Change>,
    pub seen: BTreeMap<String, u64>,
    #[serde(default)]
    pub lineage: Vec<Origin>,
    /// As in a manifest.
    pub follows: BTreeMap<String, u64>,
}

/// The stored form of an [`ArchivedPin`].
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Change {
    pub to: Option<Origin>,
    #[serde(with = "series_name")]
    pub series: u64,
    pub number: u64,
}

impl Record {
    pub fn new(PinRecord { pins, seen, lineage }: PinRecord, follows: &BTreeMap<u64, u64>) -> Self {
        let stored = |ArchivedPin { version, series, change }| Change {
            to: version.map(Origin::from),
            series,
            number: change,
        };
        Self {
            pins: pins.into_iter().map(|(name, pin)| (name, stored(pin))).collect(),
            seen: by_series_name(&seen),
            lineage: lineage.into_iter().map(Origin::from).collect(),
            follows: by_series_name(follows),
        }
    }

    /// Whether its job had read this change when it began.
    pub fn has_seen(&self, change: &Change) -> bool {
        self.seen.get(&series_name(change.series)).copied().unwrap_or(0) >= change.number
    }

    /// If its pins have come down from this version or a later one of its series: the versions that they had passed before.
    pub fn lineage_before(&self, version: Origin) -> Option<&[Origin]> {
        let is_it = |it: &Origin| it.series == version.series && it.version >= version.version;
        Some(&self.lineage[..self.lineage.iter().position(is_it)?])
    }

    /// Whether this version was in the archive then.
    pub fn began_after(&self, version: Origin) -> bool {
        self.follows.get(&series_name(version.series)) >= Some(&version.version)
    }
}

impl From<Change> for ArchivedPin {
    fn from(Change { to, series, number }: Change) -> Self {
        Self { version: to.map(Into::into), series, change: number }
    }
}
