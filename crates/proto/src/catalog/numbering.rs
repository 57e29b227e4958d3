//! Keeping version numbers unique when a forced majority has lost the commits that used them.
//!
//! Each era has a band of numbers. A force opens a band above all that any earlier era is known to have reached, and
//! every model that the survivor knows goes on from there. So do all others, once there is a sign that entries were lost.

use std::collections::BTreeMap;

use reshard_base::Stamp;

use super::Model;

/// How many numbers an era has. Those of the Nth era start at N times this, plus one.
pub const BAND: u64 = 1_000_000_000_000;
/// A model whose numbers are this high leaps by itself. The others then stay under 2^53, where JSON is exact.
pub(super) const OUTLIER: u64 = 1 << 52;

/// Where the survivor's log ended when a majority was forced.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fork {
    pub(super) end: Stamp,
    /// The number of the era that the force opened.
    pub(super) era: u64,
    /// The last group that the survivor knew, and the last id that it passed over.
    pub(super) groups: (u64, u64),
}

impl Fork {
    /// Whether a catalog from before the force, with this stamp, may have had more than the survivor.
    pub fn is_passed_by(&self, seen: Stamp) -> bool {
        let is_older_era = seen.entries > 0 && seen.line.era.number < self.era;
        is_older_era && (seen.line != self.end.line || seen.entries > self.end.entries)
    }

    /// Whether only the lost voters can have opened this writer group.
    pub fn has_lost(&self, group: u64) -> bool {
        self.groups.0 < group && group <= self.groups.1
    }
}

/// The number up to which no model may commit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Floor {
    /// No majority has been forced.
    #[default]
    None,
    At(u64),
    /// It rises to the band of the fork's era at the first sign of a loss.
    Watching(u64, Fork),
}

/// The numbers that may have been used and lost.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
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

    fn common_floor(&self) -> u64 {
        match self.floor {
            Floor::None => 0,
            Floor::At(floor) | Floor::Watching(floor, _) => floor,
        }
    }

    pub fn floor(&self, model: &str) -> u64 {
        self.own_floors.get(model).copied().unwrap_or(0).max(self.common_floor())
    }

    pub fn fork(&self) -> Option<Fork> {
        match self.floor {
            Floor::Watching(_, fork) => Some(fork),
            Floor::None | Floor::At(_) => None,
        }
    }

    pub fn note_loss(&mut self) {
        if let Some(fork) = self.fork() {
            self.floor = Floor::At(band_start(fork.era));
        }
    }

    /// Without a `fork`, entries are known to be lost.
    pub fn leap(&mut self, era: u64, fork: Option<Fork>, models: &BTreeMap<String, Model>) {
        for (name, model) in models {
            let own = if model.latest >= OUTLIER { model.latest.max(self.floor(name)) } else { 0 };
            self.own_floors.insert(name.clone(), own.saturating_add(band_start(era)));
        }
        self.floor = match fork {
            Some(fork) => Floor::Watching(self.common_floor(), fork),
            None => Floor::At(band_start(era)),
        };
    }
}

fn band_start(era: u64) -> u64 {
    era.saturating_mul(BAND)
}
