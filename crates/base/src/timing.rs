//! The periods and deadlines that must agree with each other, in one table. The build fails if they don't.
//!
//! A duration that only one module depends on stands in that module.

use std::time::Duration;

const fn ms(duration: Duration) -> u128 {
    duration.as_millis()
}

// Calls.

/// How often a node that is working on a request shows the caller that it lives.
pub const KEEPALIVE: Duration = Duration::from_millis(250);
/// How long a peer may be silent before another is tried.
pub const PATIENCE: Duration = Duration::from_millis(1500);
/// How long a host's own node may be silent. Going on without it costs the relay, so this is generous.
pub const NODE_PATIENCE: Duration = Duration::from_secs(5);
/// How long a peer may stall in mid-exchange while it holds one of a node's buffers.
pub const PEER_PATIENCE: Duration = Duration::from_secs(10);

const _: () = {
    // A peer that works isn't given up on because a few keepalives were late.
    assert!(4 * ms(KEEPALIVE) <= ms(PATIENCE));
    // A node has tried another source before a reader, or a peer, that waits for it gives up.
    assert!(ms(PATIENCE) < ms(NODE_PATIENCE));
    assert!(ms(PATIENCE) < ms(PEER_PATIENCE));
};

// Voters.

/// How often a leader calls each of its followers.
pub const RAFT_HEARTBEAT: Duration = Duration::from_millis(100);
/// How long the followers of a healthy group bear a silent leader.
pub const RAFT_MIN_SILENCE: Duration = Duration::from_millis(750);
/// How long the followers of a starved group bear a silent leader.
pub const RAFT_MAX_SILENCE: Duration = Duration::from_secs(10);
/// How much longer a leader bears silent followers, since their answers also wait for their disks.
pub const RAFT_LEADER_OUTWAITS: Duration = Duration::from_millis(1750);
/// openraft refuses writes once its newest answered heartbeat was sent this long ago.
pub const RAFT_LEASE: Duration = Duration::from_secs(20);
/// The longest that a proposal, a read barrier or a change of membership waits.
pub const RAFT_DEADLINE: Duration = Duration::from_secs(20);
/// How long a voter may be silent in a call from another. One that is merely slow sends keepalives.
pub const RAFT_PATIENCE: Duration = Duration::from_secs(4);
/// How long a voter that is stuck but alive may take to give its status.
pub const RAFT_STATUS_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a peer's message waits for a voter to start Raft.
pub const RAFT_START_WAIT: Duration = Duration::from_secs(1);
/// How long a sole voter with no witness listens for a leader before it leads.
pub const RAFT_LISTEN_ALONE: Duration = Duration::from_millis(600);

const _: () = {
    // A leader that works is heard several times before a follower campaigns, or a sole voter leads.
    assert!(4 * ms(RAFT_HEARTBEAT) <= ms(RAFT_MIN_SILENCE));
    assert!(4 * ms(RAFT_HEARTBEAT) <= ms(RAFT_LISTEN_ALONE));
    // Our own count of silence ends a leadership before openraft's lease does, or a proposal's deadline.
    assert!(ms(RAFT_MIN_SILENCE) <= ms(RAFT_MAX_SILENCE));
    assert!(ms(RAFT_MAX_SILENCE) + ms(RAFT_LEADER_OUTWAITS) < ms(RAFT_LEASE));
    assert!(ms(RAFT_MAX_SILENCE) + ms(RAFT_LEADER_OUTWAITS) < ms(RAFT_DEADLINE));
    // The transport notices a silent voter first, and doesn't take a slow or a starting one for silent.
    assert!(ms(RAFT_PATIENCE) < ms(RAFT_STATUS_TIMEOUT));
    assert!(4 * ms(KEEPALIVE) <= ms(RAFT_PATIENCE));
    assert!(ms(RAFT_START_WAIT) < ms(RAFT_PATIENCE));
};

// Nodes.

/// How often a node reports to the leader.
pub const HEARTBEAT: Duration = Duration::from_millis(500);
/// How often the catalog's leader is told that time has passed.
pub const LEADER_TICK: Duration = Duration::from_millis(50);
/// The most that the leader's clock moves between two events. A leader that was paused or starved must not blame
/// others for the silence.
pub const MAX_CLOCK_STEP: Duration = Duration::from_millis(250);
/// How long after its last answered heartbeat a node is still ready.
pub const NODE_READY_FOR: Duration = Duration::from_secs(5);
/// A node that is silent for this long gets no new extents, and leaves its cohorts.
pub const NODE_DEAD_AFTER: Duration = Duration::from_secs(3);
/// A store that is silent for this long has its extents copied elsewhere. A restart is shorter.
pub const STORE_LOST_AFTER: Duration = Duration::from_secs(20);
/// How long a new leader waits for a store's first inventory before it takes the store to be out of reach.
pub const STORES_REPORT_WITHIN: Duration = Duration::from_secs(8);
/// For this long after a commit, the holders' confirmations are newer than their inventories.
pub const INVENTORY_TRAILS: Duration = Duration::from_millis(1500);
/// A new leader's cohorts are incomplete for this long, so nodes keep the lists that they have.
pub const COHORTS_SETTLE: Duration = Duration::from_millis(1500);

const _: () = {
    // The leader's clock keeps time between ticks, and a pause costs a node less than one heartbeat.
    assert!(ms(LEADER_TICK) < ms(MAX_CLOCK_STEP));
    assert!(ms(MAX_CLOCK_STEP) < ms(HEARTBEAT));
    // A node isn't called dead because one heartbeat met a silent voter, nor lost because it was called dead.
    assert!(2 * ms(HEARTBEAT) + ms(PATIENCE) < ms(NODE_DEAD_AFTER));
    assert!(ms(NODE_DEAD_AFTER) < ms(STORE_LOST_AFTER));
    // A node stays ready while a healthy group replaces its leader.
    assert!(2 * ms(HEARTBEAT) + ms(PATIENCE) + 2 * ms(RAFT_MIN_SILENCE) < ms(NODE_READY_FOR));
    // A store may have to try four lost voters before it finds the leader.
    assert!(ms(HEARTBEAT) + 4 * ms(PATIENCE) < ms(STORES_REPORT_WITHIN));
    // Every node has reported twice before the leader believes what the reports lack.
    assert!(2 * ms(HEARTBEAT) < ms(INVENTORY_TRAILS));
    assert!(2 * ms(HEARTBEAT) < ms(COHORTS_SETTLE));
};

// Holds.

/// How long a hold lasts without being renewed.
pub const HOLD_LEASE: Duration = Duration::from_secs(30);
/// How often a hold is renewed, and how often a reader asks its node whether it still does that.
pub const HOLD_RENEWAL: Duration = Duration::from_secs(3);
/// How long a round of renewals may take. Giving up now and then lets newer holds join in.
pub const RENEWAL_ROUND: Duration = Duration::from_secs(10);
/// A node whose renewals haven't reached the catalog for this long has its reader renew the hold too.
pub const HOLD_OVERDUE_AFTER: Duration = Duration::from_secs(15);

const _: () = {
    // One slow round of renewals isn't overdue, and a reader that takes over from its node is in time.
    assert!(ms(HOLD_RENEWAL) + ms(RENEWAL_ROUND) < ms(HOLD_OVERDUE_AFTER));
    assert!(ms(HOLD_OVERDUE_AFTER) + ms(HOLD_RENEWAL) + ms(RENEWAL_ROUND) < ms(HOLD_LEASE));
    assert!(2 * ms(HOLD_RENEWAL) + ms(NODE_PATIENCE) + ms(RENEWAL_ROUND) < ms(HOLD_LEASE));
};

// Writer groups.

/// How long the leader keeps a rank's sign of life open before it answers, and the rank sends the next.
pub const ATTEND_FOR: Duration = Duration::from_secs(5);
/// The period of keepalives for those signs of life. At the usual one, they would be most of the leader's packets.
pub const ATTEND_KEEPALIVE: Duration = Duration::from_secs(2);
/// How long the leader may be silent towards a rank that shows that it lives.
pub const ATTEND_PATIENCE: Duration = Duration::from_secs(10);
/// How long a rank that has hung up has to come back before its group is ended.
pub const RANK_HANGUP_GRACE: Duration = Duration::from_secs(8);
/// How long a rank that the others are waiting for may be silent before its group is ended.
pub const RANK_SILENT_WHILE_AWAITED: Duration = Duration::from_secs(40);

const _: () = {
    // A rank stays with a leader that works, and keeps its group if it has to find another.
    assert!(4 * ms(ATTEND_KEEPALIVE) <= ms(ATTEND_PATIENCE));
    assert!(2 * ms(PATIENCE) < ms(RANK_HANGUP_GRACE));
    assert!(ms(ATTEND_FOR) + ms(ATTEND_PATIENCE) + ms(RANK_HANGUP_GRACE) < ms(RANK_SILENT_WHILE_AWAITED));
};

// Stores and their chains.

/// How long a publish or an import waits for two stores to be reachable before it fails.
pub const STORES_UNREACHABLE_FOR: Duration = Duration::from_secs(120);
/// An extent on a chain is never called slow sooner than this, since a third store would have to copy the chain.
pub const PUT_SLOW_ON_A_CHAIN: Duration = Duration::from_secs(5);
/// How long an extent may wait for memory at a store, behind others on a slow link or on their way to a slow disk.
pub const STORE_MEMORY_WAIT: Duration = Duration::from_secs(120);
/// The longest that repair gives way to live traffic, for each extent.
pub const REPAIR_YIELDS_AT_MOST: Duration = Duration::from_secs(2);
/// The longest that a store may take to repair one extent for the leader.
pub const REPAIR_DEADLINE: Duration = Duration::from_secs(180);
/// How long an extent may wait for repair before the cluster's status says so.
pub const REPAIR_OVERDUE_AFTER: Duration = Duration::from_secs(60);

const _: () = {
    // A publish outlasts a store that is given up on.
    assert!(ms(STORE_LOST_AFTER) < ms(STORES_UNREACHABLE_FOR));
    // A chain's holder that is silent has failed before it is called slow, so only a live one is raced.
    assert!(ms(PATIENCE) < ms(PUT_SLOW_ON_A_CHAIN));
    // A repair that gives way to traffic and then waits for memory isn't cut short, and giving way isn't overdue.
    assert!(ms(REPAIR_YIELDS_AT_MOST) + ms(STORE_MEMORY_WAIT) < ms(REPAIR_DEADLINE));
    assert!(ms(REPAIR_YIELDS_AT_MOST) < ms(REPAIR_OVERDUE_AFTER));
};

// Patches.

/// The longest that a stored delta goes unannounced. Hosts pull deltas as fast as they come, so all that is
/// unannounced at the end delays the sync.
pub const ANNOUNCE_DELTAS_WITHIN: Duration = Duration::from_millis(80);
/// How long a relay that has some of the patches that it is asked for waits for the rest.
pub const PATCHES_GATHER_FOR: Duration = Duration::from_millis(8);
/// A source of patches that has requests and answers none for this long loses its extents to the next.
pub const PATCH_SOURCE_SLOW_AFTER: Duration = Duration::from_secs(1);
/// How long a store's cuts, and its cutters' memory, outlast the last request for them.
pub const CUTS_LAST: Duration = Duration::from_secs(5);

const _: () = {
    // A relay isn't called slow because it gathers patches, or hears of an extent one announcement after its asker.
    assert!(ms(ANNOUNCE_DELTAS_WITHIN) + ms(PATCHES_GATHER_FOR) < ms(PATCH_SOURCE_SLOW_AFTER));
    // A host that turns from a slow or silent relay to the store finds the cuts that were made for its cohort.
    assert!(ms(PATCH_SOURCE_SLOW_AFTER) + ms(PATIENCE) < ms(CUTS_LAST));
};
