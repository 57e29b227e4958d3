//! The cluster's feature level, which says what its nodes may ask of each other and write to the log.
//!
//! A release must not use a request, a command or a field that matters before the level says that every node knows it.
//! The level only rises, by a command in the log.

use reshard_base::{Error, ErrorCode, Result};
use serde::{Deserialize, Serialize};

/// A feature level. A catalog whose log has never raised it is at the first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FeatureLevel(pub u32);

impl Default for FeatureLevel {
    fn default() -> Self {
        Self(1)
    }
}

/// The levels at which a release can run, with both ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the ends need no more words")]
pub struct FeatureLevels {
    pub lowest: FeatureLevel,
    pub highest: FeatureLevel,
}

impl Default for FeatureLevels {
    fn default() -> Self {
        Self::SUPPORTED
    }
}

impl FeatureLevels {
    /// Those of this release.
    pub const SUPPORTED: Self = Self { lowest: FeatureLevel(1), highest: FeatureLevel(1) };

    /// Refuses a node with these levels in a cluster that is at another.
    pub fn check(self, cluster: FeatureLevel) -> Result<()> {
        if (self.lowest..=self.highest).contains(&cluster) {
            return Ok(());
        }
        let (level, lowest, highest) = (cluster.0, self.lowest.0, self.highest.0);
        let release = if level > highest { "a later" } else { "an earlier" };
        let message = format!(
            "the cluster is at feature level {level}, and this node supports {lowest} to {highest}; run {release} \
             release of reshard on it"
        );
        Err(Error::conflict(message).with_code(ErrorCode::UnsupportedFeatureLevel))
    }
}
