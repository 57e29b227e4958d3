//! How the last syncs went: what hosts report with their heartbeats, and what the leader makes of it.
//!
//! Hosts report durations and never times, so their clocks needn't agree.

use std::collections::BTreeMap;

use reshard_base::checksum;
use serde::{Deserialize, Serialize};

use crate::PublishId;

/// The most sources that a host lists for one version: those that failed it most, then those that sent most.
pub const MAX_SOURCES: usize = 128;

/// Stands for an advertised address in a few bytes, since every host lists nearly every other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SourceKey([u8; 4]);

impl SourceKey {
    /// The key of this address.
    pub fn of(address: &str) -> Self {
        Self((checksum(address.as_bytes()) as u32).to_le_bytes())
    }
}

/// What one host got from one store or relay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceShare {
    /// The source.
    #[serde(rename = "k", with = "reshard_base::wire::frozen")]
    pub key: SourceKey,
    /// The bytes that it sent, as deltas or in full.
    #[serde(rename = "b")]
    pub bytes: u64,
    /// The pulls from it that failed or were cancelled.
    #[serde(rename = "f")]
    pub failed: u32,
}

/// Whether a host's readers have their version.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum StagingState {
    /// They wait, as far as the leader has heard.
    #[default]
    Waiting,
    /// It is staged.
    Done,
    /// They gave up, or got an error.
    Abandoned,
}

/// One host's staging of one version.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StagingReport {
    /// Whether it has ended.
    pub state: StagingState,
    /// How long the host had been pulling when its readers asked for the committed version.
    pub ahead_ms: u64,
    /// How long they then waited.
    pub wait_ms: u64,
    /// The size of the host's demand.
    pub needed_bytes: u64,
    /// How much of that is staged.
    pub staged_bytes: u64,
    /// What stores sent for it.
    pub store_bytes: u64,
    /// What relays sent for it.
    pub relay_bytes: u64,
    /// The pulls that failed or were cancelled. Counted once it has ended.
    pub failed_pulls: u64,
    /// Listed once it has ended.
    pub sources: Vec<SourceShare>,
}

/// A version that a host took whole, although it could have been patched or its readers had an earlier one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WholeRead {
    /// The model.
    pub model: String,
    /// The version.
    pub version: u64,
    /// Why it wasn't patched.
    pub reason: String,
}

/// Why a reader that has read before asks for bytes whole. Its node can't tell that by itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "`reason` describes each")]
pub enum Relapse {
    Overwritten,
    MovedOn,
    NeedsMirror,
    SpillFailed,
    WrongPatches,
    /// The layout has changed, and the arrays don't have the sums that the patches start from.
    Unbridged,
    Misassumed,
    AllDense,
    LostVersion,
}

impl Relapse {
    /// What users are told.
    pub fn reason(self) -> &'static str {
        match self {
            Self::Overwritten => "its arrays were overwritten; mirror=True keeps a copy to patch",
            Self::MovedOn => "it has applied another version since this one was staged",
            Self::NeedsMirror => "it had no mirror to copy from; mirror=True keeps one from the start",
            Self::SpillFailed => "its node's spill file failed, or staged memory was damaged",
            Self::AllDense => "too much of the last versions has changed, so it has kept none to patch",
            Self::LostVersion => "a version that it may have read was lost before it was saved",
            Self::Misassumed => "its arrays differ from the version that it assumed",
            Self::Unbridged => "its arrays differ from what the writers' new layout began with",
            Self::WrongPatches => "its patches didn't add up to their stores' sums",
        }
    }
}

/// What a heartbeat tells operators. Nothing that is decided depends on it, except on `disk_trouble`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Condition {
    /// The release of reshard that the node runs.
    pub version: String,
    /// The levels at which that release can run.
    pub feature_levels: crate::FeatureLevels,
    /// The node is stopping, or its voter is still recovering.
    pub unready: bool,
    /// Its store's scrub has fallen far behind.
    pub scrub_overdue: bool,
    /// Its store's disk is slow or hangs.
    pub disk_trouble: Option<Box<crate::DiskTrouble>>,
    /// The models that its readers last took whole.
    pub whole_reads: Vec<WholeRead>,
    /// The stagings that the leader doesn't know the end of, each with the milliseconds since readers asked.
    pub stagings: Vec<(PublishId, u64, StagingReport)>,
    /// The bytes that it has taken from other sites for each publish, unless the leader knows.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub crossed: Vec<(PublishId, u64)>,
    /// What it proves, and what it refuses.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub credentials: Option<Box<Credentials>>,
}

/// What a node says of credentials.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Credentials {
    /// The id of its own.
    pub own: u64,
    /// The [fingerprint](crate::change::fingerprint) of the catalog's revocations that it has in force.
    pub revoked: u64,
}

/// One host's part in a [`SyncReport`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostReport {
    /// Its failure domain.
    pub host: String,
    /// Its node's address.
    pub address: String,
    /// How long after the commit its readers asked. It is 0 if another leader's clock has timed the commit.
    pub asked_ms: u64,
    /// How that went.
    pub staging: StagingReport,
    /// Why a reader there took the version whole, although it had an earlier one or others were patched.
    pub whole_reason: Option<String>,
}

/// How a version's ranks handed it in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PublishReport {
    /// From the first receipt for a stored extent to the commit.
    pub duration_ms: u64,
    /// The rank that finished last.
    pub last_rank: u32,
    /// How long after the median rank it did.
    pub last_rank_behind_ms: u64,
}

/// One version's way from its writers to its readers' hosts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SyncReport {
    /// The model.
    pub model: String,
    /// The version.
    pub version: u64,
    /// Its publish.
    pub publish: PublishId,
    /// When it was committed, in Unix milliseconds.
    pub time_ms: u64,
    /// What it has changed and added.
    pub footprint: Option<crate::Footprint>,
    /// Absent if another leader committed it.
    pub publishing: Option<PublishReport>,
    /// How many hosts have asked for it.
    pub host_count: u64,
    /// How many of them took it whole, by their reasons.
    pub whole_hosts: BTreeMap<String, u64>,
    /// The wait of the median host.
    pub median_wait_ms: u64,
    /// What stores sent to all hosts.
    pub store_bytes: u64,
    /// What relays did.
    pub relay_bytes: u64,
    /// The hosts that waited longest, longest first.
    pub slowest: Vec<HostReport>,
}

impl SyncReport {
    /// The hosts that took the version whole, and why. It is empty if none did.
    pub fn explain_whole_reads(&self) -> String {
        Vec::from_iter(self.whole_hosts.iter().map(|(reason, hosts)| format!("{hosts}: {reason}"))).join("; ")
    }
}

#[cfg(test)]
mod tests {
    use reshard_base::wire::encode;

    use super::*;

    #[test]
    fn a_heartbeat_grows_by_little() {
        let (bytes, wait_ms) = (140_000_000_000, 10_000);
        let mut staging = StagingReport {
            wait_ms,
            needed_bytes: bytes,
            staged_bytes: bytes,
            relay_bytes: bytes,
            ..Default::default()
        };
        let size =
            |stagings| encode(&Condition { version: "0.3.0".into(), stagings, ..Default::default() }).len();
        assert!(size(vec![]) < 128);
        assert!(size(vec![(PublishId::default(), wait_ms, staging.clone())]) < 288);
        staging.sources =
            vec![SourceShare { key: SourceKey::of("a:1"), bytes: bytes / 128, failed: 0 }; MAX_SOURCES];
        assert!(size(vec![(PublishId::default(), wait_ms, staging)]) < 2700);
    }
}
