//! Keeping version numbers unique when a forced majority has lost the commits that used them.
//!
//! Each era has a band of numbers. A force opens a band above all that any earlier era is known to have reached, and
//! every model goes on from there, whether or not the survivor has heard of it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::Model;

/// How many numbers an era has. Those of the Nth era start at N times this, plus one.
pub const BAND: u64 = 1_000_000_000_000;
/// A model whose numbers are this high leaps by itself. The others then stay under 2^53, where JSON is exact.
const OUTLIER: u64 = 1 << 52;

/// The numbers that may have been used and lost. This is a stored type.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Numbering {
    /// No model may commit a number up to this.
    floor: u64,
    /// The floors of the outliers.
    own_floors: BTreeMap<String, u64>,
    /// The highest number of any model, outliers aside.
    highest: u64,
}

impl Numbering {
    /// The numbering of a catalog that has these models, and no era before.
    pub fn of(models: &BTreeMap<String, Model>) -> Self {
        let mut numbering = Self::default();
        models.values().for_each(|model| numbering.note(model.latest));
        numbering
    }

    pub fn note(&mut self, number: u64) {
        if number < OUTLIER {
            self.highest = self.highest.max(number);
        }
    }

    /// The highest band that is in use, or that lost commits may have crossed into.
    pub fn reach(&self) -> u64 {
        (self.highest + BAND / 2) / BAND
    }

    pub fn floor(&self, model: &str) -> u64 {
        self.own_floors.get(model).map_or(self.floor, |own| self.floor.max(*own))
    }

    pub fn leap(&mut self, era: u64, models: &BTreeMap<String, Model>) {
        self.floor = era.saturating_mul(BAND);
        for (name, model) in models.iter().filter(|(_, model)| model.latest >= OUTLIER) {
            let used = model.latest.max(self.floor(name));
            self.own_floors.insert(name.clone(), used.saturating_add(self.floor));
        }
    }
}
