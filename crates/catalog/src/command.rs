//! The entries of the catalog's log.

use reshard_wire::change::Change;
use std::{collections::BTreeSet, ops::Range};

use bytes::Bytes;
use reshard_base::{Error, FeatureLevel, Hash, NodeId};
use serde::{Deserialize, Serialize};

use reshard_wire::change::RequestId;
use reshard_wire::{
    Durability, ExtentId, HoldId, Peer, Placed, PublishId, PublishOptions, Selector, Settings, Tenure,
    launch::{ClaimId, Footing, LaunchId, Members},
};

/// A change to the catalog.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields are described with their variant")]
pub enum Command {
    /// Adds a store, or updates its address, host and place.
    RegisterStore {
        peer: Peer,
        host: String,
        #[serde(default)]
        place: reshard_wire::Place,
    },
    /// Raises the cluster's feature level. A voter whose release doesn't support the new one reads no further.
    RaiseLevel { to: FeatureLevel },
    /// See [`reshard_base::pretend`].
    #[cfg(feature = "pretend")]
    PretendToCount(#[serde(deserialize_with = "reshard_base::pretend::variant")] u64),
    /// Opens a group with its encoded layout, and fences the model's older group.
    OpenGroup { group: NewGroup, layout: Bytes },
    /// Ends a group, and so aborts its open publish.
    EndGroup { group: u64, reason: Error },
    /// Makes a publish a version.
    Commit(Commit),
    /// Saves committed versions, whose copies have been read back, and gives them their pins.
    Save(Vec<PublishId>),
    /// Gives up on a committed version that can't be read back, or that waits for a rack. An acknowledged one stays as it is.
    Lose { publish: PublishId, reason: String },
    /// Moves a pin whose bid has waited `since` that call for its version to be read back, or drops the bid for its `loss`.
    SettleMove { model: String, version: u64, pin: String, since: u64, loss: Option<Error> },
    /// Resolves a version and holds it, or raises the tenure of a hold that exists. Revoking `credential` ends the hold.
    Hold {
        id: HoldId,
        model: String,
        selector: Selector,
        by_node: bool,
        #[serde(default)]
        tenure: Tenure,
        #[serde(default)]
        credential: Option<u64>,
    },
    /// Ends holds.
    Release(Vec<HoldId>),
    /// Ends those of the holds that are still only leases.
    Yield(Vec<HoldId>),
    /// Notes that a version's manifest is in the archive, and how many bytes the version has added there.
    Archived { manifest: reshard_wire::message::ManifestName, bytes: u64 },
    /// `Archived`, and whether all that the version rests on was read back.
    Uploaded { manifest: reshard_wire::message::ManifestName, bytes: u64, is_checked: bool },
    /// Notes that the archive has so many of the changes to a model's pins.
    RecordedPins { manifest: reshard_wire::message::ManifestName, changes: u64 },
    /// Notes that the archive has the mark of a version's removal.
    MarkedRemoved(reshard_wire::message::ManifestName),
    /// Notes that a pushed version is whole in the archive, and that a mark there has it as removed.
    FoundRemoved(reshard_wire::message::ManifestName),
    /// Gives up on archiving a version.
    SkipArchiving { model: String, version: u64, reason: String },
    /// Deletes the versions that only archives keep. Only old logs have it.
    YieldArchives,
    /// The same for these models alone.
    YieldArchivesOf(Vec<String>),
    /// Notes for later leaders which holds' holders are proven dead, and which have spoken again after all.
    NoteDeaths { dead: Vec<HoldId>, alive: Vec<HoldId> },
    /// Notes that a store is stopping cleanly, until it is registered again.
    AnnounceRestart(NodeId),
    /// Replaces one holder of an extent with a store that has made a copy, which may be the same store. Either way that
    /// holder needs no stand-in any more.
    Move { extent: ExtentId, from: NodeId, to: NodeId },
    /// Makes a store that has made a copy one more holder, if the extent has fewer than its model asks for.
    AddHolder { extent: ExtentId, store: NodeId },
    /// Takes a holder from each of these extents that has more than its model asks for. Its copy is then surplus.
    DropHolders(Vec<(ExtentId, NodeId)>),
    /// A user's change, applied once for each `request` number.
    Change { request: RequestId, change: Change },
    /// Has new models' numbers leap too, after a majority that release 0.3 has forced.
    NoteLoss,
    /// Gives a version's extents a new number as well, once for each `request` number. Its holders have confirmed them.
    Revert { request: RequestId, model: String, version: u64, time_ms: u64 },
    /// The same for a parked commit.
    Promote { request: RequestId, model: String, publish: PublishId, time_ms: u64 },
    /// Records that a revert is refused, unless its `request` has an outcome already.
    Refuse { request: RequestId, reason: Error },
    /// Revokes a credential, and keeps the administrator's signature on that.
    Revoke { credential: u64, warrant: Bytes },
    /// Like `OpenGroup`, but the model's older groups are fenced only by this one's first commit.
    OpenStandby { group: NewGroup, layout: Bytes },
    /// An earlier release's command that now means nothing.
    Obsolete {},
    /// Notes that a known store is moving to these stores' address, and so is no successor of theirs.
    Displace(Vec<NodeId>),
}

impl Command {
    /// The lowest feature level at which every voter understands all of this command. No leader logs it before then.
    pub fn level(&self) -> FeatureLevel {
        #[cfg(feature = "pretend")]
        if let Self::PretendToCount(_) = self {
            return FeatureLevel::PRETENDED;
        }
        match self {
            Self::OpenGroup { group, .. } | Self::OpenStandby { group, .. } if group.claim.is_some() => {
                FeatureLevel::SECOND
            }
            Self::Change { change: Change::FinishJob | Change::BidForPin { .. }, .. } => FeatureLevel::SECOND,
            Self::YieldArchivesOf(_) | Self::NoteDeaths { .. } | Self::SettleMove { .. } => {
                FeatureLevel::SECOND
            }
            Self::Uploaded { .. }
            | Self::RecordedPins { .. }
            | Self::MarkedRemoved(_)
            | Self::FoundRemoved(_) => FeatureLevel::SECOND,
            Self::Change { change: Change::Claim { .. }, .. } => FeatureLevel::THIRD,
            Self::Hold { selector: Selector::Step(_), .. } => FeatureLevel::THIRD,
            Self::Commit(commit) if commit.options.restored.is_some() => FeatureLevel::SECOND,
            _ => FeatureLevel::FIRST,
        }
    }

    /// Whether it may change a version's holders, or the racks that have stores.
    pub(super) fn may_spread_copies(&self) -> bool {
        use Change::{Drain, DrainSpare, RemoveNode};
        matches!(
            self,
            Self::RegisterStore { .. }
                | Self::Move { .. }
                | Self::AddHolder { .. }
                | Self::DropHolders(_)
                | Self::Change { change: Drain { .. } | DrainSpare(_) | RemoveNode(_), .. }
        )
    }
}

/// What is fixed when a group is sealed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewGroup {
    /// The model.
    pub model: String,
    /// A label for people.
    pub run: String,
    /// The layout's hash.
    pub layout: Hash,
    /// The size of a version.
    pub bytes: u64,
    /// Each rank's opening token.
    pub tokens: Vec<u64>,
    /// Each rank's extents.
    pub extents: Vec<Range<u32>>,
    /// Each rank's [`Opened::turn`](reshard_wire::message::Opened::turn).
    pub turns: Vec<u32>,
    /// Whether its ranks are in step.
    pub footing: Footing,
    /// Its launch. Groups from before release 0.5 have none.
    pub members: Option<Members>,
    /// The claim that it carries, or else its launch. A group that stands by has none.
    #[serde(default, rename = "first_launch", skip_serializing_if = "Option::is_none")]
    pub claim: Option<ClaimId>,
}

impl NewGroup {
    /// Its launch.
    pub fn launch(&self) -> Option<LaunchId> {
        self.members.as_ref().map(|members| members.launch)
    }

    /// How many extents a version has. The ranks' ranges follow each other.
    pub fn extent_count(&self) -> u32 {
        self.extents.last().map_or(0, |range| range.end)
    }
}

/// The one entry that makes a version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commit {
    /// The publish.
    pub publish: PublishId,
    /// What its ranks gave, merged.
    pub options: PublishOptions,
    /// The leader's wall clock. No entry's effect depends on it.
    pub time_ms: u64,
    /// How every extent is stored, at least.
    pub durability: Durability,
    /// The manifest.
    pub extents: Vec<Placed>,
    /// The publishes on which the deltas of its stand-ins rest.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub stand_ins_rest_on: BTreeSet<PublishId>,
    /// The sum of its ranks' footprints. Commits from before release 0.4 have none.
    pub footprint: Option<reshard_wire::Footprint>,
    /// `Committed` if a holder has yet to read something back, and otherwise `Saved`.
    #[serde(default)]
    pub state: reshard_wire::VersionState,
}

/// What an applied command gave.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// Nothing to tell.
    Done,
    /// The new group's id.
    Group(u64),
    /// The committed or held version.
    Version(u64),
    /// The model's settings.
    Settings(Settings),
}
