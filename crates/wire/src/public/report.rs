//! What the cluster tells operators.

use reshard_base::NodeId;
use serde::{Deserialize, Serialize};

use crate::{PublishId, Settings, VersionInfo, WholeRead};

/// A model and its versions.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ModelSummary {
    /// Its name.
    pub name: String,
    /// The highest number ever committed.
    pub latest: Option<u64>,
    /// Its settings.
    pub settings: Settings,
    /// The versions that can be read, oldest first. Their `meta` is left out.
    pub versions: Vec<VersionInfo>,
    /// The commits that a forced majority has parked, likewise. Their numbers are 0, and `publish` names them.
    #[serde(default)]
    pub parked: Vec<VersionInfo>,
    /// Where it is archived.
    #[serde(default)]
    pub archive: Option<crate::ArchiveSettings>,
}

/// A commit that a forced majority has parked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ParkedStatus {
    /// Its model.
    pub model: String,
    /// Its id.
    pub publish: PublishId,
    /// Whether it has an extent with no copy.
    pub is_lost: bool,
}

/// A version that is committed, and has yet to be saved.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnsavedStatus {
    /// Its model.
    pub model: String,
    /// Its number.
    pub version: u64,
    /// How long it has waited under this leader, since its saving came due.
    pub waited_ms: u64,
    /// Whether nothing needs it saved yet, so that it waits for later versions to share a pass with.
    #[serde(default, skip_serializing_if = "reshard_base::wire::is_default")]
    pub is_put_off: bool,
    /// The time that the leader keeps between the model's publishes, if the stores can't save them as fast as they come.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub paced_ms: Option<u64>,
    /// Whether its copies have been read back, and no store has room for a third that it lacks.
    #[serde(default, skip_serializing_if = "reshard_base::wire::is_default")]
    pub waits_for_room: bool,
}

/// The cluster as its leader sees it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterStatus {
    /// The members of the catalog's Raft group.
    pub voters: Vec<VoterStatus>,
    /// Every registered store, and every other node heard from lately.
    pub nodes: Vec<NodeStatus>,
    /// The extents of all versions.
    pub extents: u64,
    /// Those with one copy that can be read now.
    pub extents_with_one_copy: u64,
    /// Those with none.
    pub extents_with_no_copy: u64,
    /// Those with two, whose model asks for three.
    #[serde(default)]
    pub extents_without_a_third_copy: u64,
    /// Those of them for which every store that could take the third is full.
    #[serde(default, skip_serializing_if = "reshard_base::wire::is_default")]
    pub third_copies_without_room: u64,
    /// Those with two copies in one rack, although another rack at that site has none.
    #[serde(default)]
    pub extents_sharing_a_rack: u64,
    /// The most copies that a model asks for.
    #[serde(default)]
    pub most_copies: crate::Copies,
    /// Those with no known copy, and a store that has yet to say whether it has one, or to try mending one.
    pub extents_unreported: u64,
    /// The versions that have an extent with no copy, as (model, number).
    pub unreadable: Vec<(String, u64)>,
    /// The versions that have yet to be saved.
    #[serde(default)]
    pub unsaved: Vec<UnsavedStatus>,
    /// The models whose latest version is lost, each with its number.
    #[serde(default)]
    pub lost: Vec<(String, u64)>,
    /// How many versions have ever been lost between their commit and their saving.
    #[serde(default)]
    pub lost_count: u64,
    /// Copies that repair is making now.
    pub repairs_running: u64,
    /// Extents that have waited too long for repair.
    pub repairs_overdue: u64,
    /// Copies that levelling has yet to move, or that have moved and are yet to be freed.
    pub copies_moving: u64,
    /// Whether the other stores could easily take over the chains of any one.
    pub has_room_for_a_loss: bool,
    /// About how large the catalog is.
    pub catalog_bytes: u64,
    /// The number above which a forced majority has made every model go on, or 0.
    pub numbers_above: u64,
    /// What every node is known to understand.
    pub feature_level: crate::FeatureLevel,
    /// The commits that wait for an operator to promote or discard them.
    #[serde(default)]
    pub parked: Vec<ParkedStatus>,
    /// The models that have an archive.
    #[serde(default)]
    pub archives: Vec<crate::ArchiveStatus>,
    /// Held versions.
    pub holds: Vec<HoldStatus>,
    /// Writer groups that are opening or open.
    pub groups: Vec<GroupStatus>,
    /// The ids of revoked credentials.
    pub revoked: Vec<u64>,
    /// The clients that have lately read without a node.
    pub direct_reads: Vec<DirectReads>,
    /// How far each model has got at each named site.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub sites: Vec<SiteStatus>,
}

/// The newest version of one model that has arrived at one site.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SiteStatus {
    /// The site.
    pub site: String,
    /// The model.
    pub model: String,
    /// The newest version that a host there has staged. Absent while the first is on its way.
    pub version: Option<u64>,
    /// By how much the model's newest number exceeds that.
    pub behind: u64,
    /// For how long the site has lacked a newer version.
    pub lag_ms: u64,
    /// How many of its hosts have staged the version.
    pub hosts: u64,
    /// The longest that readers there waited for it.
    pub slowest_wait_ms: u64,
    /// What its hosts took from other sites for it.
    pub crossed_bytes: u64,
}

/// One host's reads of one model that went straight to the stores.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DirectReads {
    /// The host's IP address, as the leader sees it.
    pub from: String,
    /// The model.
    pub model: String,
    /// How many.
    pub reads: u64,
    /// The seconds since the last.
    pub idle_s: u64,
}

/// A member of the Raft group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoterStatus {
    /// The node.
    pub id: NodeId,
    /// Its address.
    pub address: String,
    /// False while it catches up as a learner.
    pub voting: bool,
    /// Whether it leads.
    pub leader: bool,
    /// How many log entries it lacks, if known.
    pub behind: Option<u64>,
    /// Why the leader can't count on it for the next commit. It completes "the voter is ...".
    pub trouble: Option<String>,
}

/// A node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeStatus {
    /// The node.
    pub id: NodeId,
    /// Its address.
    pub address: String,
    /// Its failure domain.
    pub host: String,
    /// The release of reshard that it runs, unless this leader hasn't heard from it.
    pub version: Option<String>,
    /// The levels at which that release can run.
    pub feature_levels: Option<crate::FeatureLevels>,
    /// Where it is.
    pub place: crate::Place,
    /// Whether it is a store. Every node stages.
    pub store: bool,
    /// Whether the leader has heard from it lately.
    pub alive: bool,
    /// Whether the leader is new, and hasn't heard from it yet.
    pub awaited: bool,
    /// False while it stops, and after a start until its voter has recovered and its store has reported.
    pub ready: bool,
    /// Changes whenever its store starts.
    pub process: u64,
    /// How many files its store has yet to read back after its start.
    pub unchecked_files: u64,
    /// Set while its store has no room for a model's next version. It completes "the store ...".
    pub refusal: Option<String>,
    /// How much more its store could keep on its disk, if that is known.
    pub room_bytes: Option<u64>,
    /// The publishes that have been removed, and whose room that doesn't include yet.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub freeing: Vec<PublishId>,
    /// Whether its extents are being moved away.
    pub draining: bool,
    /// Whether it has yet to confirm to this leader that it refuses every revoked credential.
    #[serde(default)]
    pub lacks_revocations: bool,
    /// Whether its scrub has fallen far behind, so that damage may go unnoticed.
    pub scrub_overdue: bool,
    /// Present while its disk is slow or hangs.
    pub disk_trouble: Option<DiskTrouble>,
    /// The models that its readers last took whole, and why.
    pub whole_reads: Vec<WholeRead>,
    /// The extents that versions and open publishes expect it to hold.
    pub extents: u64,
    /// How many of those no other store is known to have now.
    #[serde(default)]
    pub last_copies: u64,
    /// What it last reported.
    pub usage: Usage,
}

/// A store's disk that doesn't answer in time, or fails. Writers go to other stores meanwhile. A disk of spill files that hangs is
/// reported in the same way.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskTrouble {
    /// The node's folder on that disk.
    pub folder: String,
    /// Whether it doesn't answer at all, so that the store's copies don't count.
    pub hangs: bool,
    /// The error, if it can't write a small file and read it back. The store's copies don't count then either.
    pub failure: Option<String>,
}

impl DiskTrouble {
    /// Whether the store's copies don't count.
    pub fn stops_the_store(&self) -> bool {
        self.hangs || self.failure.is_some()
    }
}

/// What a node has in use.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    /// Open readers on its host.
    pub readers: u64,
    /// Staging buffers, spare ones included.
    pub stage_memory_bytes: u64,
    /// What it keeps for its site's other hosts.
    #[serde(default)]
    pub keep_memory_bytes: u64,
    /// Extents in memory, spare buffers included.
    pub store_memory_bytes: u64,
    /// Extent files, spare ones included.
    pub disk_bytes: u64,
}

/// How long a hold outlasts its holder's silence. Each ends when its holder closes it or is proven dead, and when an
/// operator releases it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Tenure {
    /// For an hour, unless a publish needs its room after 30 s. Every hold begins so, and a read needs no more.
    Lease,
    /// For an hour, like an export or a load of release 0.7, and any hold that release 0.4 has stored.
    #[default]
    Hour,
    /// For ever.
    UntilClosed,
}

/// The holds on one version.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HoldStatus {
    /// The model.
    pub model: String,
    /// The version.
    pub version: u64,
    /// How many. A node takes one for all the readers of its host that ask together.
    pub holds: u64,
    /// How many of them belong to clients that read without a node, and so without the relay.
    pub without_node: u64,
    /// How many of them haven't been renewed for a whole lease. Their holders are paused, cut off or dead.
    pub silent: u64,
    /// The first few of those holders, as far as this leader has heard from them: a node's address, or a client's host and
    /// process id.
    pub silent_holders: Vec<String>,
    /// How many of the silent ones never expire, so that an operator must release them if their holders are gone.
    #[serde(default)]
    pub silent_for_ever: u64,
    /// How many of all the holds are only leases.
    #[serde(default)]
    pub leases: u64,
}

/// A writer group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupStatus {
    /// The model.
    pub model: String,
    /// The launch.
    pub run: String,
    /// Its ranks.
    pub world_size: u32,
    /// What it is doing.
    pub phase: GroupPhase,
    /// The ranks that the others are waiting for.
    pub waiting_for: Vec<u32>,
}

/// What a writer group is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum GroupPhase {
    /// Some ranks have opened.
    Opening,
    /// Between publishes.
    Idle,
    /// Some ranks have published.
    Publishing,
}

/// One node's counters since it started.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeStats {
    /// The node.
    pub id: NodeId,
    /// Its failure domain.
    pub host: String,
    /// Its advertised address.
    pub address: String,
    /// Where it is.
    #[serde(default)]
    pub place: crate::Place,
    /// Whether it is stopping, or has a voter that doesn't count yet.
    pub unready: bool,
    /// Changes whenever its store starts.
    pub process: u64,
    /// Whether it runs a voter.
    pub voter: bool,
    /// Whether it leads the catalog.
    pub leader: bool,
    /// All TCP bytes received, framing included.
    pub received_bytes: u64,
    /// All TCP bytes sent.
    pub sent_bytes: u64,
    /// Bytes of extents and deltas taken from writers.
    pub stored_bytes: u64,
    /// Parcel bytes staged, after patching.
    pub staged_bytes: u64,
    /// Parcel bytes that its store sent.
    pub store_sent_bytes: u64,
    /// Parcel bytes that it relayed.
    pub relay_sent_bytes: u64,
    /// Bytes of extents and deltas that it took uncut, as their owner.
    #[serde(default)]
    pub owned_bytes: u64,
    /// Bytes that it fetched as a keeper.
    #[serde(default)]
    pub keep_fetched_bytes: u64,
    /// Microseconds that it spent as a keeper on rebuilding, folding and checking extents.
    #[serde(default)]
    pub keep_busy_us: u64,
    /// Extent bytes that it copied for repair.
    pub repaired_bytes: u64,
    /// Stored copies found damaged, and put in quarantine.
    pub damaged_extents: u64,
    /// Pulls that were cancelled because their source fell behind.
    pub cancelled_pulls: u64,
    /// Messages to and from the catalog on this node, Raft's included, heartbeats aside.
    pub catalog_messages: u64,
    /// Their bytes.
    pub catalog_bytes: u64,
    /// Entries in its Raft log.
    pub log_entries: u64,
    /// What it has in use now.
    pub usage: Usage,
}

/// Lists ranks for a message, cutting a long list short.
pub fn list_ranks(ranks: &[u32]) -> String {
    const SHOWN: usize = 8;
    let shown = ranks.iter().take(SHOWN).map(u32::to_string).collect::<Vec<_>>().join(", ");
    match ranks.len() {
        1 => format!("rank {shown}"),
        count if count <= SHOWN => format!("ranks {shown}"),
        count => format!("ranks {shown} and {} more", count - SHOWN),
    }
}
