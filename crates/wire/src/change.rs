//! What users and operators ask the catalog to change. The log stores these as they arrive.

use std::collections::BTreeMap;

use bytes::Bytes;
use reshard_base::{Error, ErrorCode, NodeId, Scope};
use serde::{Deserialize, Serialize};

use crate::{Durability, PublishId, launch::ClaimId};

/// What users and operators change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields are described with their variant")]
pub enum Change {
    /// Names a version and keeps it.
    Pin { model: String, version: u64, name: String },
    /// Removes a pin.
    Unpin { model: String, name: String },
    /// Removes a version, or the whole model. Held versions go when their holds do.
    Remove { model: String, version: Option<u64> },
    /// Deletes a parked commit, with its pins.
    Discard { model: String, publish: PublishId },
    /// Sets the settings that are given.
    Configure {
        model: String,
        retain: Option<u32>,
        durability: Option<Durability>,
        copies: Option<u32>,
        archive: Option<ArchiveChange>,
    },
    /// Starts or stops moving a store's extents away.
    Drain { node: NodeId, draining: bool },
    /// Forgets a store that holds nothing.
    RemoveNode(NodeId),
    /// Revokes a credential with no warrant, as releases before 0.4 did. No leader takes it now.
    Revoke(u64),
    /// Like `Pin`, but takes the name from the version that has it, if one does.
    MovePin { model: String, version: u64, name: String },
    /// Starts a drain, unless that would leave too few hosts for the copies that some model asks for.
    DrainSpare(NodeId),
    /// Makes a saved version due to be archived.
    Archive { model: String, version: u64 },
    /// Ends a model's writer groups, and so aborts their open publishes.
    Fence { model: String },
    /// Limits the bytes that these models keep between them, or ends that limit.
    Quota { models: Scope, limit_bytes: Option<u64> },
    /// Ends the writer groups of the models that have an archive, and refuses all later changes to their versions and pins.
    FinishJob,
    /// Like `MovePin`, but both versions are kept, and the name stays, until the new one has been read back.
    #[serde(rename = "ClaimPin")]
    BidForPin { model: String, version: u64, name: String },
    /// Gives a model to a trainer, and fences the last one. It does nothing unless the claim is still `from`.
    Claim { model: String, from: Option<ClaimId>, to: ClaimId },
}

impl Change {
    /// The one model that it concerns, unless it concerns the cluster.
    pub fn model(&self) -> Option<&str> {
        use Change::*;
        match self {
            Pin { model, .. } | MovePin { model, .. } | BidForPin { model, .. } | Unpin { model, .. } => {
                Some(model)
            }
            Remove { model, .. } | Discard { model, .. } | Configure { model, .. } => Some(model),
            Archive { model, .. } | Fence { model } | Claim { model, .. } => Some(model),
            Drain { .. } | DrainSpare(_) | RemoveNode(_) | Revoke(_) | Quota { .. } | FinishJob => None,
        }
    }
}

/// A change to a model's archive.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields are described with their variant")]
pub enum ArchiveChange {
    /// Sets those of the [`ArchiveSettings`](crate::ArchiveSettings) that are given. A new URL begins the random `series`.
    Set { url: Option<String>, series: u64, every: Option<u32> },
    /// Archives nothing more. What is in the bucket stays.
    Stop,
}

/// How many changes are remembered, so that a retry gets the first answer. It is enough for one from every reader of
/// the design target, twice over, even if a change of leader loses all their answers.
pub const CHANGES_KEPT: usize = 8192;

/// Names one call that changes the catalog, in all its attempts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RequestId {
    /// Random.
    pub number: u64,
    /// The catalog's count of changes at a time when it hadn't been decided. Entries from before release 0.4 have none.
    pub after: Option<u64>,
}

impl From<u64> for RequestId {
    fn from(number: u64) -> Self {
        Self { number, after: None }
    }
}

/// The answer to an attempt that comes too late to tell whether an earlier one was carried out.
pub fn forgotten_request() -> Error {
    Error::conflict(format!(
        "the catalog made over {CHANGES_KEPT} other changes before this one was answered, so it can't tell whether it \
         made this one, and will not make it now; look before you repeat it"
    ))
    .with_code(ErrorCode::ForgottenRequest)
}

/// Tells lists of revoked credentials apart. Their ids are hashes already.
pub fn fingerprint(revoked: &std::collections::BTreeSet<u64>) -> u64 {
    revoked.iter().fold(0, |sum, id| sum.wrapping_add(*id))
}

/// By the id of a revoked credential, an administrator's signature on its revocation.
pub type Warrants = BTreeMap<u64, Bytes>;
