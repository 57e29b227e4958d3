//! What a process runs, and the cluster's feature level, which says what processes may ask of each other and store.
//!
//! A release must not use a request, a command or a field that matters before the level says that everybody knows it.
//! The level only rises, by a command in the log. `journal/rolling-upgrades.md` has the reasons.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Error, ErrorCode, Result};

/// The levels of this release. A leader raises a cluster that is below them before it answers anything.
const SUPPORTED: FeatureLevels = FeatureLevels { lowest: FeatureLevel::THIRD, highest: FeatureLevel::THIRD };

/// A feature level. Whatever doesn't name one is at the first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FeatureLevel(pub u32);

impl FeatureLevel {
    /// The level of the first release that had levels.
    pub const FIRST: Self = Self(1);
    /// The level that release 0.6 adds.
    pub const SECOND: Self = Self(2);
    /// The level that release 0.7 adds.
    pub const THIRD: Self = Self(3);
    /// The level of the [pretended release](crate::pretend).
    #[cfg(feature = "pretend")]
    pub const PRETENDED: Self = Self(SUPPORTED.highest.0 + 1);

    /// Refuses something that takes the level `needed`, in a cluster that is at this one.
    pub fn require(self, needed: Self) -> Result<()> {
        if needed <= self {
            return Ok(());
        }
        let message = format!(
            "this takes feature level {needed}, and the cluster is at {self}; run `reshard upgrade --finish` first"
        );
        Err(Error::conflict(message).with_code(ErrorCode::UnsupportedFeatureLevel))
    }
}

impl Default for FeatureLevel {
    fn default() -> Self {
        Self::FIRST
    }
}

impl fmt::Display for FeatureLevel {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// The levels at which a release can run, with both ends.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the ends need no more words")]
pub struct FeatureLevels {
    pub lowest: FeatureLevel,
    pub highest: FeatureLevel,
}

impl FeatureLevels {
    /// Those of this process.
    pub fn own() -> Self {
        #[cfg(feature = "pretend")]
        if crate::pretend::is_on() {
            return Self { highest: FeatureLevel::PRETENDED, ..SUPPORTED };
        }
        SUPPORTED
    }

    /// Whether the release can run at `level`.
    pub fn contains(self, level: FeatureLevel) -> bool {
        (self.lowest..=self.highest).contains(&level)
    }

    /// Refuses a process with these levels in a cluster that is at another.
    pub fn check(self, cluster: FeatureLevel) -> Result<()> {
        if self.contains(cluster) {
            return Ok(());
        }
        let release = if cluster > self.highest { "a later" } else { "an earlier" };
        let message = format!(
            "the cluster is at feature level {cluster}, and this process supports {self}; run {release} release of reshard"
        );
        Err(Error::conflict(message).with_code(ErrorCode::UnsupportedFeatureLevel))
    }

    /// Refuses what was stored at a later level. A release reads all earlier ones, even if it can't run at them.
    pub fn check_stored(self, stored: FeatureLevel) -> Result<()> {
        self.check(stored.max(self.lowest))
    }
}

impl fmt::Display for FeatureLevels {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.lowest == self.highest {
            true => write!(formatter, "level {}", self.lowest),
            false => write!(formatter, "levels {} to {}", self.lowest, self.highest),
        }
    }
}

/// A release of reshard.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Release {
    /// Its number, which is only for people.
    pub version: String,
    /// The levels at which it can run.
    pub feature_levels: FeatureLevels,
}

impl Release {
    /// That of this process.
    pub fn own() -> Self {
        let feature_levels = FeatureLevels::own();
        let suffix = if feature_levels == SUPPORTED { "" } else { "+next" };
        Self { version: [env!("CARGO_PKG_VERSION"), suffix].concat(), feature_levels }
    }
}

/// What a client says of itself in each handshake. Nothing proves it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Introduction {
    /// Its host's name and its process's id.
    pub name: String,
    /// What it runs.
    pub release: Release,
    /// A word for what it does, where its requests wouldn't show that.
    pub purpose: Option<String>,
}
