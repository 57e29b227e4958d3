//! Keeping version numbers unique when a forced majority has lost the commits that used them.
//!
//! Each era has a band of numbers. A force opens a band above all that any earlier era is known to have reached, and
//! every model goes on from there. That includes new ones, since the lost voters may have known them.
//!
//! Two forces on one backup know nothing of each other, and open the same band. Only the clock differs, so each starts
//! as far into the band as milliseconds have passed. The later one is then above what the earlier has counted to.

use reshard_wire::limits::BAND;
use std::collections::BTreeMap;

use reshard_base::{Era, Line};
use serde::{Deserialize, Serialize};

use super::Model;

/// The start of 2026 in Unix milliseconds, from which the time of a force is counted.
const EPOCH_MS: i64 = 1_767_225_600_000;
/// A model whose numbers are this high leaps by itself. The others then stay under 2^53, where JSON is exact.
pub(super) const OUTLIER: u64 = 1 << 52;

/// Where the survivor's log ended when release 0.3 forced a majority. It only gives old snapshots their meaning.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Fork {
    pub end: End,
    /// The number of the era that the force opened.
    pub era: u64,
    pub groups: (u64, u64),
}

/// A stamp of release 0.3.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct End {
    pub line: Line,
    pub entries: u64,
    pub alone: bool,
    pub reach: u64,
}

/// The number up to which no model may commit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Floor {
    /// No majority has been forced.
    #[default]
    None,
    At(u64),
    /// Release 0.3 let new models start from 1 after a force. A `NoteLoss` raises this to the band of the fork's era.
    Watching(u64, Fork),
}

/// The numbers that may have been used and lost.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Numbering {
    pub(super) floor: Floor,
    /// The floors of the models that existed at a force.
    pub(super) own_floors: BTreeMap<String, u64>,
    /// The highest number of any model, outliers aside.
    pub(super) highest: u64,
}

impl Numbering {
    pub fn note(&mut self, number: u64) {
        if number < OUTLIER {
            self.highest = self.highest.max(number);
        }
    }

    /// The highest band that is in use, or that lost commits may have crossed into.
    pub fn reach(&self) -> u64 {
        (self.highest + BAND / 2) / BAND
    }

    pub fn common_floor(&self) -> u64 {
        match self.floor {
            Floor::None => 0,
            Floor::At(floor) | Floor::Watching(floor, _) => floor,
        }
    }

    pub fn floor(&self, model: &str) -> u64 {
        self.own_floors.get(model).copied().unwrap_or(0).max(self.common_floor())
    }

    pub fn is_watching(&self) -> bool {
        matches!(self.floor, Floor::Watching(..))
    }

    pub fn note_loss(&mut self) {
        if let Floor::Watching(_, fork) = self.floor {
            self.floor = Floor::At(band_start(fork.era));
        }
    }

    pub fn leap(&mut self, era: Era, models: &BTreeMap<String, Model>) {
        let floor = band_start(era.number).saturating_add(head_start(era));
        for (name, model) in models {
            let own = if model.latest >= OUTLIER { model.latest.max(self.floor(name)) } else { 0 };
            self.own_floors.insert(name.clone(), own.saturating_add(floor));
        }
        self.floor = Floor::At(floor);
    }
}

/// How far into its band an era starts. It keeps to the lower half, and so begins again every 15.8 years.
pub(super) fn head_start(era: Era) -> u64 {
    ((era.forced_at_us / 1000) as i64 - EPOCH_MS).rem_euclid(BAND as i64 / 2) as u64
}

fn band_start(era: u64) -> u64 {
    era.saturating_mul(BAND)
}
