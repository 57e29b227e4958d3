//! Rolling updates: what a replica's follower and the leader tell each other.

use std::{collections::BTreeMap, num::NonZeroU32, sync::Arc};

use serde::{Deserialize, Serialize};

/// All that the leader needs to know of one follower. Those with the same model, pin and site take turns with each other.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FollowerReport {
    /// The model.
    pub model: String,
    /// The pin that it follows, or else it follows the newest version.
    pub pin: Option<String>,
    /// Its site. One behind a thin link would otherwise keep the others from newer versions.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub site: Option<Arc<str>>,
    /// Random for each follower.
    pub follower: u64,
    /// Counts its reports, so that a delayed one changes nothing.
    pub sequence: u64,
    /// How many replicas may pause at once. The lowest limit counts.
    pub limit: NonZeroU32,
    /// How far its replica has come.
    pub replica: ReplicaProgress,
    /// The last answer that it got, from any leader.
    pub heard: RolloutOrder,
}

/// How far a replica has come in a rollout.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaProgress {
    /// The version that it serves.
    pub version: Option<u64>,
    /// The last version that it has failed to load.
    pub failed: Option<u64>,
    /// Present while it wants a turn or uses one. Each attempt has a new number.
    pub attempt: Option<u64>,
}

/// What a follower is to do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RolloutOrder {
    /// The version that is being rolled out, or was last.
    pub version: Option<u64>,
    /// The attempt that may pause its replica.
    pub turn: Option<u64>,
}

/// What a follower judges its replica's version by.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    /// The commit times of the versions that a reader can get, by their numbers.
    pub listed: BTreeMap<u64, u64>,
    /// The same for the last that retention has deleted. Those that were removed or lost are in neither.
    pub retired: BTreeMap<u64, u64>,
    /// Up to this number, `retired` may lack some.
    pub forgotten: u64,
    /// The last versions that the pin has named, ending with its present one.
    pub pinned: Vec<u64>,
}
