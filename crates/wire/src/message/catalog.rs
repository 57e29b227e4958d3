//! Messages to and from the catalog's leader.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use reshard_base::{Hash, NodeId, Scope, wire::is_default};
use reshard_plan::Declaration;
use serde::{Deserialize, Serialize};

use super::{
    Bookmark, Reading, Repeat, Report, Roll, Roster, RosterChanges, RosterKey, SaveQuery, Sequel, Shortfall,
    Subject, Trail, Update,
};
use crate::{
    Among, ClusterStatus, Condition, Copies, Discard, Durability, ExtentId, Fleet, HoldId, HoldStatus,
    HolderId, Inventory, Manifest, ModelSummary, Peer, Placed, PublishId, PublishOptions, Selector, Settings,
    Standing, SyncReport, Tenure, Usage, VersionInfo,
    change::{Change, RequestId, Warrants},
    launch::{Beginning, ClaimId, Footing, LaunchId, Unanswered},
    placement::{Shift, Stores},
};

/// A request to the leader.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields are described with their variant")]
#[allow(clippy::large_enum_variant, reason = "the large variant is the usual one")]
pub enum CatalogRequest {
    /// Joins a group. Answered with `Opened` once every rank has, or at once with `Waiting`.
    Open(Opening),
    /// Shows that a rank lives. Answered with `Attended` after a while, or with the error that ended
    /// the group. `stores` is the epoch of the list that the rank has, and `own_store` the one on its host.
    Attend { group: u64, rank: u32, stores: Hash, own_store: Option<NodeId>, site: Option<Arc<str>> },
    /// Ends a group. `reason` completes "rank N ...". The other ranks get `Full` if this one lacks room, or else `Conflict`.
    /// With `ends_launch` this rank will never open again, so they are refused when they do.
    Leave {
        group: u64,
        rank: u32,
        reason: String,
        code: reshard_base::ErrorCode,
        lacks_room: bool,
        ends_launch: bool,
    },
    /// Gives a rank's step, and its first in the launch, before the first publish of a group that has reopened.
    /// Answered with `Done` once all ranks are at that step, or with `Behind`.
    Align {
        publish: PublishId,
        rank: u32,
        first_step: i64,
        step: i64,
        #[serde(default)]
        beginning: Beginning,
    },
    /// Reports stored extents. The closing one is answered with `Committed`, `Redo`, `ReplicasDiffer` or `JudgeAgain`.
    Receipt(Receipt),
    /// Waits until a version is saved, and is then answered with `Done`.
    AwaitSaved(SaveQuery),
    /// Answered with `Archive`: how the model's archive is doing, and how far this version has come.
    Archiving { model: String, version: u64 },
    /// Which ranks of a launch the others are waiting for. Answered with `Numbers`.
    Awaited { model: String, launch: LaunchId },
    /// Resolves a version and takes a lease on it, in one step. Answered with `Resolved`. Asking again with the
    /// same hold gives the same version, with its current manifest. That is abridged if the host has `heard` of it.
    Resolve {
        model: String,
        selector: Selector,
        hold: HoldId,
        by_node: bool,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        heard: Option<super::Heard>,
    },
    /// Raises a hold's tenure, and takes the hold again if it has lapsed. Answered with `Done`. A client that has the hold
    /// to itself names its `credential`, whose revocation then ends the hold.
    Keep { hold: HoldId, model: String, version: u64, by_node: bool, tenure: Tenure, credential: Option<u64> },
    /// Extends all the holds that a holder has. Answered with `Renewed`. `name` is for people, and `lifeline` is the one
    /// that it keeps open. A hold that has less than its entry in `tenures` counts as lapsed.
    Renew {
        holder: HolderId,
        name: String,
        holds: Vec<HoldId>,
        lifeline: Option<u64>,
        tenures: Vec<(HoldId, Tenure)>,
        /// The holds of an earlier node for which it speaks: it is their only reader, or has seen their readers finish or die.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        inherited: Vec<HoldId>,
        /// Tells a node's processes apart, which are one holder. It is 0 from any other, and from nodes of release 0.7.
        #[serde(default, skip_serializing_if = "is_default")]
        process: u64,
    },
    /// Says that the stores have no room for this group's publish, so that what may yield does. Answered with `RoomMayCome`.
    MakeRoom {
        group: u64,
        #[serde(default, skip_serializing_if = "is_default")]
        lack: Lack,
    },
    /// Makes this connection a lifeline with this random name. It carries nothing more, and its holder never closes
    /// it, so its end shows that the holder has died. Answered with `Done`.
    ///
    /// The name's lowest 16 bits are the holder's port, or 0 if it has none. From any other port it is refused.
    Lifeline(u64),
    /// Ends a model's silent holds. Answered with `Numbers`: their versions.
    ReleaseSilent { model: String },
    /// Answered with `Holds`: the versions that only holds keep, if some of those are silent.
    SilentHolds,
    /// Answered with `Done`. It only shows who leads.
    Ping,
    /// Ends a hold.
    Release(HoldId),
    /// Waits for a version newer than `after`, and is then answered with `Done`. If `seen` is given, it may
    /// be answered sooner, with `Announced`: extents of the open publish past that cursor.
    Watch { model: String, after: u64, seen: Option<Cursor> },
    /// Waits until a pin names another version than `from`, and is then answered with `Done`.
    WatchPin { model: String, pin: String, from: u64 },
    /// Waits until the model has an open writer group. Answered with `Upcoming`: its layout.
    Upcoming { model: String },
    /// Adds a wait to the caller's shared watch, and drops those that are `done`. Answered at once with `Watched`.
    Enlist { enlistment: super::Enlistment, done: BTreeSet<u64> },
    /// Drops the waits that are `done`, and waits until another of that watch has ended. Answered with `Watched`. A spare
    /// call is answered only while no other listens.
    Listen { watcher: u64, name: Bookmark, done: BTreeSet<u64>, is_spare: bool },
    /// Answered with `Layout`.
    Layout(Hash),
    /// Answered with `Numbers`: none or one.
    Latest { model: String },
    /// Answered with `Numbers`. A poll names the version that it has staged, whose removal then waits while it trusts the answer.
    Versions {
        model: String,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        polled: Option<u64>,
    },
    /// Answered with `Numbers`: the lowest that the model's next version may have.
    NextNumber { model: String },
    /// Answered with `Resolved`, but takes no hold and doesn't wait.
    Info { model: String, selector: Selector },
    /// Answered with `Lost`: whether repair has given up on an extent that its holders couldn't give.
    IsLost(ExtentId),
    /// Answered with `Models`.
    Models,
    /// Answered with `Names`: those of the models, without the versions that make `Models` long.
    Names,
    /// Answered with `Quotas`.
    Quotas,
    /// Answered with `Status`.
    Status,
    /// Answered with `Numbers`: the one that a new [`RequestId`] comes after.
    ChangesMade,
    /// Makes a change once, however often it is sent with this `request`.
    Change { request: RequestId, change: Change },
    /// Commits a version's contents under a new number, once for each `request`. Answered with `Numbers`: that one,
    /// or with `Unconfirmed`.
    Revert { request: RequestId, model: String, selector: Selector },
    /// The same for a parked commit.
    Promote { request: RequestId, model: String, publish: PublishId },
    /// Answered with `Revocations`: all of them. The catalog first adds those `known` to a voter or a store, whose
    /// warrants are empty where it has none.
    Revocations { known: Warrants },
    /// Revokes a credential. Doing so twice does no harm.
    Revoke { credential: u64, warrant: Bytes },
    /// Asks who runs which release. Answered with `Upgrade`, which the voter makes from its leader's `Census`.
    Census,
    /// A node's answer to a census. Answered with `Done`.
    Clients(super::ClientList),
    /// Raises the feature level, if everybody can follow. Answered with `Upgrade`.
    FinishUpgrade,
    /// A node's report. Answered with `Guidance`.
    Heartbeat(Heartbeat),
    /// Answered with `Timeline`: the last syncs, newest first. `detail`, or else the newest that any host has
    /// read, lists many hosts, and the others only their slowest.
    Timeline { detail: Option<PublishId> },
    /// Answered with `Traces`: one for each model that was asked about.
    Trace(super::TraceQuery),
    /// Another request, encoded. If its answer is long, `Hashed` comes in its place.
    ByHash(Bytes),
    /// Answered with `Answer`: the encoded answer for which this voter lately gave this hash.
    Answer(Hash),
    /// Answered with `Done` if the subject belongs to the scope. A node asks this before it serves a limited credential.
    Vet { scope: Scope, subject: Subject },
    /// Tells what readers hold. Answered with `Reported`.
    Report(Report),
    /// Waits for a roll call after `heard` that concerns this reporter. Answered with `Roll`.
    AwaitRoll { reporter: u64, heard: Roll },
    /// Calls the roll of a model's readers. Answered with `Fleets`: that one, with all its readers.
    Readers { model: String },
    /// Answered with `Fleets`: a summary for each model, from the last reports.
    Fleets,
    /// Answered with the `Names` of those that have confirmed the version once they are enough, or with `Shortfall` after about
    /// `within_ms` at most.
    WaitApplied { model: String, version: u64, among: Among, within_ms: u64 },
    /// Takes part in a rolling update. Answered with `Rollout` once that differs from what the follower has heard, or after a while.
    Follow(super::FollowerReport),
    /// Answered with `History`.
    History { model: String, pin: Option<String> },
    /// Answered with the `Names` of the models that have an archive. A voter that knows of any answers even if it doesn't lead.
    ArchivedModels,
    /// Answered with `Owner`: the claim of the trainer that has the model.
    Owner { model: String },
    /// Answered with the `Numbers` of the versions that will get a pin once they are saved.
    Bidders { model: String },
    /// Has the holders read a version back, which has this pin or a bid for it. Answered with `Done`, also if the version is
    /// gone, or with `Unconfirmed`.
    Verify { model: String, version: u64, pin: String },
}

impl CatalogRequest {
    /// Names it in a [`Repeat`].
    pub fn checksum(&self) -> u64 {
        reshard_base::checksum(&reshard_base::wire::encode(self))
    }
}

/// The leader's answer. See [`CatalogRequest`] for which goes with which.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "described with their requests")]
pub enum CatalogResponse {
    /// This node doesn't lead. It may know who does.
    Elsewhere(Option<String>),
    /// The request must be sent again, with the stamp of this reply.
    Again,
    /// The leader is overloaded, and has done nothing. Only a caller that has offered to wait is told so.
    Later,
    Done,
    Opened(Opened),
    Attended {
        stores: Option<Stores>,
        durability: Durability,
        #[serde(default)]
        copies: Copies,
        predecessor: Option<Predecessor>,
        /// The rank's extents whose chains should change stores, by index.
        shifts: BTreeMap<u32, Shift>,
    },
    Committed {
        /// Whether every element is as it was in the version before.
        is_unchanged: bool,
        version: u64,
        durability: Durability,
        #[serde(default)]
        trail: Trail,
    },
    /// The rank must store its extents again: those on `lost`, or all if they are less durable than this.
    Redo {
        /// Whether stand-ins don't count, because saving trails too far or their deltas rest on a version that may go.
        /// Nor do extents with too few holders then, or with two in one rack.
        #[serde(default)]
        needs_chains: bool,
        lost: Option<NodeId>,
        /// Further stores that are treated like `lost`, such as the rest of its rack.
        #[serde(default)]
        also_lost: Vec<NodeId>,
        durability: Durability,
    },
    /// The opening would decide the fate of the rank that waits with this token. Its sender must ask again with that, which
    /// shows that it didn't die before that rank came.
    Waiting(u64),
    /// The rank must close again, with its `replica_sums`.
    ReplicasDiffer,
    /// The rank must close again, since its [`Closing::judged_by`] may not be the newest version any more.
    JudgeAgain,
    /// Another rank is at the step `ahead`. The asker's step may have been committed before it reopened.
    Behind {
        ahead: i64,
        committed_as: Option<(u64, PublishId)>,
    },
    Resolved(Resolved),
    /// The catalog doesn't have the `lapsed` holds. Unless this leader `has_lifeline`, the holder opens another.
    Renewed {
        lapsed: Vec<HoldId>,
        has_lifeline: bool,
    },
    Holds(Vec<HoldStatus>),
    /// Whether the publish may yet fit, in room that is being freed or may soon be.
    RoomMayCome(bool),
    Announced(Announcement),
    Upcoming(Hash),
    /// The watch has no name if this leader doesn't have it. Its waits must then be enlisted again.
    Watched {
        name: Option<Bookmark>,
        ended: Vec<super::EndedWait>,
    },
    Layout(Bytes),
    Numbers(Vec<u64>),
    Lost(bool),
    Archive(Box<crate::ArchiveStatus>, Option<crate::ArchiveState>),
    Models(Vec<ModelSummary>),
    Names(Vec<String>),
    Quotas(Vec<crate::Quota>),
    Status(ClusterStatus),
    Settings(Settings),
    Guidance(Guidance),
    Census(super::Census),
    Upgrade(crate::UpgradeStatus),
    /// The ids of the revoked credentials, and for a voter or a store their warrants.
    Revocations(BTreeSet<u64>, Warrants),
    Timeline(Vec<SyncReport>),
    Traces(Vec<crate::ModelTrace>),
    Hashed(Hash),
    Answer(Bytes),
    /// The revert must be asked for again. The text completes "waiting for ...". The number is a later
    /// [`RequestId::after`] for it, since none of that many changes has decided it.
    Unconfirmed(String, u64),
    /// Unless the leader `has_all` of the reporter's readers, it has ignored the report and needs a complete one.
    Reported {
        roll: Roll,
        has_all: bool,
        has_lifeline: bool,
    },
    Roll(Roll),
    Fleets(Vec<Fleet>),
    Shortfall(Shortfall),
    Rollout(super::RolloutOrder),
    History(super::History),
    Owner(Option<ClaimId>),
}

/// One rank's wish to join a group.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Opening {
    /// The model.
    pub model: String,
    /// A label for people. Rank 0's counts.
    pub run: String,
    /// The rank.
    pub rank: u32,
    /// The group's size.
    pub world_size: u32,
    /// Random for each open, so that a retry can be told from a second open.
    pub token: u64,
    /// The rank's failure domain.
    pub host: String,
    /// The rank's boxes.
    pub declaration: Declaration,
    /// Only ranks of one launch gather.
    pub launch: LaunchId,
    /// Random, and the same whenever one process opens as this rank of this launch.
    pub process: u64,
    /// Whether it has been in a group of this launch.
    pub has_opened: bool,
    /// What [`CatalogResponse::Waiting`] last told it.
    pub has_heard_of: Option<u64>,
    /// Whether the group leaves the model's open one alone until its own first commit.
    pub is_standby: bool,
    /// One rank's claim is enough for its group. If no rank has any, the launch takes the model over.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub claim: Option<ClaimId>,
    /// If all of that publish's ranks say this, they are answered with `Done`, and open again once it has its outcome.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unanswered: Option<Unanswered>,
}

/// A rank's place in a sealed group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Opened {
    /// The group.
    pub group: u64,
    /// Its layout.
    pub layout: Hash,
    /// How many extents lower ranks on the same host have, which spreads the host's second copies.
    pub turn: u32,
    /// How many hosts have extents, which tells a rank its share of its own host's cores.
    #[serde(default)]
    pub hosts: u32,
    /// The stores.
    pub stores: Stores,
    /// What the model asks for.
    pub durability: Durability,
    /// How many copies it asks for.
    #[serde(default)]
    pub copies: Copies,
    /// Whether the ranks are in step.
    pub footing: Footing,
    /// What the rank can build on.
    pub predecessor: Option<Predecessor>,
    /// The number of the model's newest version, if that has another layout than the group.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub in_other_layout: Option<u64>,
    /// The group's claim, unless it stands by.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub claim: Option<ClaimId>,
}

/// One rank's extents in the model's newest version, which has the layout of the rank's group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Predecessor {
    /// The publish that made the version.
    pub publish: PublishId,
    /// The rank's extents, with their holders as they are now.
    pub manifest: Manifest,
}

/// Extents that a rank has stored twice.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// The publish.
    pub publish: PublishId,
    /// The rank.
    pub rank: u32,
    /// By index in the layout. A closing receipt lists all of the rank's.
    pub extents: Vec<(u32, Placed)>,
    /// Present when the rank is done.
    pub closing: Option<Closing>,
}

/// The rest of a rank's last receipt.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Closing {
    /// What the caller gave.
    pub options: PublishOptions,
    /// How the extents were stored.
    pub durability: Durability,
    /// See [`ReplicaSums::balance`](reshard_plan::ReplicaSums::balance).
    pub replica_balance: u64,
    /// The checksums of the boxes that other ranks hold too, once the leader has asked for them.
    pub replica_sums: Option<Vec<u32>>,
    /// What the rank's extents have changed and added.
    pub footprint: crate::Footprint,
    /// The publishes on which the deltas of its stand-ins rest.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub stand_ins_rest_on: BTreeSet<PublishId>,
    /// So many publishes, from this one on, are saved at once, since the rank's caller waits for that.
    #[serde(default, skip_serializing_if = "reshard_base::wire::is_default")]
    pub awaited_publishes: u8,
    /// How long the rank took until it first closed, for the timeline.
    #[serde(default)]
    pub times: crate::RankTimes,
    /// The publish whose version has excused the rank's infinities. Nothing commits while another is newest.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub judged_by: Option<PublishId>,
}

/// An extent that a rank has found no room for.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lack {
    /// Whether the room is on the disks or in memory.
    pub durability: Durability,
    /// Its length.
    pub len: u32,
    /// The length of its delta, and the stores that have what that rests on.
    pub delta: Option<(u32, Vec<NodeId>)>,
    /// The hosts that have it.
    pub holders: Vec<String>,
    /// How many more it needs.
    pub copies: u8,
    /// The least that all copies take which the rank has yet to store.
    pub all_bytes: u64,
    /// The hosts whose stores don't answer the rank, so that their room is of no use to it.
    pub silent: Vec<String>,
}

/// A version and where its bytes are.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Resolved {
    /// The version.
    pub version: VersionInfo,
    /// All its extents, in order.
    pub manifest: Manifest,
    /// If that has only the extents which a host hadn't heard of, the hash of the whole.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub abridged_from: Option<Hash>,
    /// The newest version that a new reader can get, or 0. It is below this one if that has been removed.
    pub newest: u64,
}

/// How much of an open publish a watcher has been told.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    /// The leader's term. Each leader gets receipts in its own order.
    pub term: u64,
    /// The publish.
    pub publish: PublishId,
    /// How many extents.
    pub count: u32,
}

/// Extents that can be pulled ahead of their commit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Announcement {
    /// What to send with the next watch.
    pub cursor: Cursor,
    /// The publish's layout.
    pub layout: Hash,
    /// The new extents.
    pub manifest: Manifest,
}

/// A node's report.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heartbeat {
    /// The node.
    pub peer: Peer,
    /// Its failure domain.
    pub host: String,
    /// Where it is.
    #[serde(default, skip_serializing_if = "crate::Place::is_unnamed")]
    pub place: crate::Place,
    /// Whether it is a store.
    pub store: bool,
    /// Sent when it has changed, or the leader asks.
    #[serde(default, skip_serializing_if = "is_default")]
    pub inventory: Option<Inventory>,
    /// How its store is doing.
    #[serde(default, skip_serializing_if = "is_default")]
    pub standing: Box<Standing>,
    /// What its host reads.
    pub readings: BTreeMap<RosterKey, Reading>,
    /// What it keeps for its site, by model.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub keeping: BTreeMap<String, super::Keeping>,
    /// What it has in use.
    pub usage: Usage,
    /// What else it tells operators.
    pub condition: Condition,
    /// With one, it names only the models that have changed.
    #[serde(default, skip_serializing_if = "is_default")]
    pub sequel: Option<Box<Sequel>>,
    /// The requests that it makes again.
    #[serde(default, skip_serializing_if = "is_default")]
    pub repeats: Vec<Repeat>,
}

/// The leader's answer to a heartbeat.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Guidance {
    /// The leader has no inventory of this store.
    #[serde(default, skip_serializing_if = "is_default")]
    pub send_inventory: bool,
    /// A census that the node should answer, with `Clients`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub census: Option<Roll>,
    /// Publishes that a committed entry has aborted or deleted.
    #[serde(default, skip_serializing_if = "is_default")]
    pub free: Vec<PublishId>,
    /// What it has of live versions, and no manifest needs.
    #[serde(default, skip_serializing_if = "is_default")]
    pub surplus: Discard,
    /// The deltas of versions that this store should be able to rebuild and can't, if its inventory asks.
    #[serde(default, skip_serializing_if = "is_default")]
    pub lacking: Option<Vec<ExtentId>>,
    /// For a store: how long each store that counts as dead has been silent.
    #[serde(default, skip_serializing_if = "is_default")]
    pub silences: BTreeMap<NodeId, std::time::Duration>,
    /// The writer groups in its inventory that may publish again.
    #[serde(default, skip_serializing_if = "is_default")]
    pub open_groups: BTreeSet<u64>,
    /// For a store: the last writer group whose extents a release without coded files may have written.
    #[serde(default, skip_serializing_if = "is_default")]
    pub last_plain_group: u64,
    /// For a store: what the other holders of its extents have said of their bases.
    #[serde(default, skip_serializing_if = "is_default")]
    pub twins_bases: Vec<crate::BaseNote>,
    /// For a store: the publishes of its models that readers at far sites have, or are loading.
    #[serde(default, skip_serializing_if = "is_default")]
    pub far_bases: BTreeSet<PublishId>,
    /// The leader is so new that it may not have heard of all of them.
    #[serde(default, skip_serializing_if = "is_default")]
    pub lacks_far_bases: bool,
    /// The rosters that have changed, by the keys of the node's readings.
    #[serde(rename = "new_rosters", default, skip_serializing_if = "is_default")]
    pub rosters: BTreeMap<RosterKey, Update<Roster, RosterChanges>>,
    /// The news for what the node keeps, by model. For any other model the last news stands.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub keepers: BTreeMap<String, super::KeeperNews>,
    /// How many nodes the leader has heard from. Nodes pace their calls by it.
    #[serde(default)]
    pub nodes: u32,
    /// For the next heartbeat's [`Sequel`]. Without one, the leader has ignored this one's models, and needs them all.
    #[serde(default, skip_serializing_if = "is_default")]
    pub bookmark: Option<Bookmark>,
    /// The answer to each repeat, unless the leader doesn't have that request.
    #[serde(default, skip_serializing_if = "is_default")]
    pub repeated: Vec<Option<super::Repeated>>,
}
