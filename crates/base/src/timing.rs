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
/// After this share of its patience, a caller asks the other voters whether a silent one still leads.
pub const QUIET_SHARE_OF_PATIENCE: f64 = 0.4;
/// How long a store at another site may be silent. A full link loses packets, and what is given up crosses it again.
pub const FAR_PATIENCE: Duration = Duration::from_secs(4);
/// After this silence and a round trip, such a store is left as soon as another holder answers, unless a parcel is half here.
pub const FAR_STORE_QUIET_AFTER: Duration = Duration::from_millis(600);
/// After this silence in a call, a client asks its own node a short question beside it.
pub const NODE_QUIET_AFTER: Duration = Duration::from_millis(600);
/// A node that leaves that unanswered for this long is taken to be paused.
pub const NODE_ANSWERS_WITHIN: Duration = Duration::from_secs(1);
/// How long a node that answers it may be silent in the call. Going on without it costs the relay, so this is generous.
pub const NODE_PATIENCE: Duration = Duration::from_secs(5);
/// How long a peer may stall in mid-exchange while it holds one of a node's buffers.
pub const PEER_PATIENCE: Duration = Duration::from_secs(10);

const _: () = {
    // A peer that works isn't given up on because a few keepalives were late.
    assert!(4 * ms(KEEPALIVE) <= ms(PATIENCE));
    // One late keepalive troubles no other voter.
    assert!(((2 * ms(KEEPALIVE)) as f64) < QUIET_SHARE_OF_PATIENCE * ms(PATIENCE) as f64);
    // Nor does it make a far site leave a store.
    assert!(2 * ms(KEEPALIVE) < ms(FAR_STORE_QUIET_AFTER));
    // Nor does it trouble a host's own node, which gets no less time than a peer.
    assert!(2 * ms(KEEPALIVE) < ms(NODE_QUIET_AFTER));
    assert!(ms(PATIENCE) <= ms(NODE_QUIET_AFTER) + ms(NODE_ANSWERS_WITHIN));
    // A node has tried another source before a reader, or a peer, that waits for it gives up.
    assert!(ms(PATIENCE) < ms(NODE_PATIENCE));
    assert!(ms(PATIENCE) < ms(PEER_PATIENCE));
    assert!(ms(FAR_PATIENCE) < ms(NODE_PATIENCE));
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
/// How often a leader tries whether large messages reach its followers and come back.
pub const RAFT_ECHO_EVERY: Duration = Duration::from_secs(5);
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
/// In a large cluster, a node that is no store reports more rarely while it has no news, but at least this often.
pub const MAX_HEARTBEAT_GAP: Duration = Duration::from_secs(1);
/// A renewal or a report that no heartbeat has repeated within this time is made by itself.
pub const REPEATED_WITHIN: Duration = Duration::from_millis(1500);
/// The longest time over which the nodes of a large cluster spread their renewals and reports to a new leader.
pub const MAX_FLEET_SPREAD: Duration = Duration::from_secs(4);
/// How often the catalog's leader is told that time has passed.
pub const LEADER_TICK: Duration = Duration::from_millis(50);
/// The most that the leader's clock moves between two events. A leader that was paused or starved must not blame
/// others for the silence.
pub const MAX_CLOCK_STEP: Duration = Duration::from_millis(250);
/// How long after its last answered heartbeat a node is still ready.
pub const NODE_READY_FOR: Duration = Duration::from_secs(5);
/// How long a client that runs may be without a connection, after its node or the leader has restarted.
pub const CLIENTS_RECONNECT_WITHIN: Duration = Duration::from_secs(5);
/// A node that is silent for this long gets no new extents, and leaves its rosters.
pub const NODE_DEAD_AFTER: Duration = Duration::from_secs(3);
/// A store that is silent for this long has its extents copied elsewhere. A restart is shorter.
pub const STORE_LOST_AFTER: Duration = Duration::from_secs(20);
/// How long a new leader waits to hear from a store before it takes the store to be out of reach.
pub const STORES_REPORT_WITHIN: Duration = Duration::from_secs(8);
/// A holder's confirmation outweighs its inventory, until it has sent two heartbeats later than this after it.
pub const INVENTORY_TRAILS: Duration = Duration::from_millis(500);
/// A new leader's rosters are incomplete for this long, so nodes keep the lists that they have.
pub const ROSTERS_SETTLE: Duration = Duration::from_millis(1500);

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
    assert!(2 * ms(HEARTBEAT) < ms(ROSTERS_SETTLE));
    // In a large cluster a reader host has reported once by then, and outlives a silent voter too.
    assert!(ms(MAX_HEARTBEAT_GAP) < ms(ROSTERS_SETTLE));
    assert!(ms(MAX_HEARTBEAT_GAP) + ms(PATIENCE) < ms(NODE_DEAD_AFTER));
    // A renewal that waits for the search, and then for its turn, is made within its round.
    assert!(ms(REPEATED_WITHIN) + 2 * ms(MAX_FLEET_SPREAD) < ms(RENEWAL_ROUND));
    // A healthy node's repeat finds a heartbeat.
    assert!(ms(MAX_HEARTBEAT_GAP) < ms(REPEATED_WITHIN));
};

// Holds.

/// How long any hold lasts without being renewed. After that it is silent.
pub const HOLD_LEASE: Duration = Duration::from_secs(30);
/// How long a silent hold lasts if it expires at all, unless its holder is known to be gone.
pub const SILENT_HOLD_LASTS: Duration = Duration::from_secs(3600);
/// How long a reader has to take over a hold, once the leader has learnt that its node no longer keeps it.
pub const HOLD_TAKEN_OVER_WITHIN: Duration = Duration::from_secs(20);
/// How often a hold is renewed, and how often a reader asks its node whether it still does that.
pub const HOLD_RENEWAL: Duration = Duration::from_secs(3);
/// How long a round of renewals may take. Giving up now and then lets newer holds join in.
pub const RENEWAL_ROUND: Duration = Duration::from_secs(10);
/// A node whose renewals haven't reached the catalog for this long has its reader renew the hold too.
pub const HOLD_OVERDUE_AFTER: Duration = Duration::from_secs(15);
/// How long the catalog's word that a held version exists is good for a poll. The version's removal waits that out.
pub const PRESENCE_TRUSTED_FOR: Duration = Duration::from_secs(2);

const _: () = {
    // One slow round of renewals isn't overdue, and a reader that takes over from its node is in time.
    assert!(ms(HOLD_RENEWAL) + ms(RENEWAL_ROUND) < ms(HOLD_OVERDUE_AFTER));
    assert!(ms(HOLD_OVERDUE_AFTER) + ms(HOLD_RENEWAL) + ms(RENEWAL_ROUND) < ms(HOLD_LEASE));
    assert!(2 * ms(HOLD_RENEWAL) + ms(NODE_PATIENCE) + ms(RENEWAL_ROUND) < ms(HOLD_LEASE));
    // A reader that was cut off together with its node has a whole round of renewals after the cut.
    assert!(ms(HOLD_RENEWAL) + ms(RENEWAL_ROUND) < ms(HOLD_TAKEN_OVER_WITHIN));
    assert!(ms(HOLD_LEASE) < ms(SILENT_HOLD_LASTS));
};

// Who has which version.

/// How often a reader reports to its node, and a reporter to the leader, while nothing changes.
pub const READER_REPORTS_EVERY: Duration = Duration::from_secs(2);
/// A reader that hasn't been heard of for this long is listed as silent.
pub const READER_SILENT_AFTER: Duration = Duration::from_secs(6);
/// A reader that hasn't been heard of for this long leaves the list, until it reports again.
pub const READER_FORGOTTEN_AFTER: Duration = Duration::from_secs(30);
/// The least time that readers get to answer a roll call.
pub const ROLL_CALL_LASTS: Duration = Duration::from_millis(500);
/// How long a reader that opens waits to be listed. If its node hasn't seen to that by then, it also reports by itself.
pub const READER_LISTED_WITHIN: Duration = Duration::from_secs(1);

const _: () = {
    // A reader isn't called silent because one report met a silent voter.
    assert!(2 * ms(READER_REPORTS_EVERY) + ms(PATIENCE) < ms(READER_SILENT_AFTER));
    // A reader whose node falls silent has reported by itself before it is forgotten, even past four lost voters.
    assert!(ms(READER_REPORTS_EVERY) + ms(NODE_PATIENCE) + 4 * ms(PATIENCE) < ms(READER_FORGOTTEN_AFTER));
    // A roll call spans several of the ticks at which its answers are counted.
    assert!(4 * ms(LEADER_TICK) <= ms(ROLL_CALL_LASTS));
};

// Followers of replicas.

/// How often a follower speaks to its engine, and to the leader if it takes turns.
pub const FOLLOWER_REPORTS_EVERY: Duration = Duration::from_secs(1);
/// An engine whose HTTP server is silent for this long counts as dead. It loses its turn, as does one whose ranks are.
pub const ENGINE_PATIENCE: Duration = Duration::from_secs(10);
/// A replica whose version was removed or lost, or is another cluster's, stays ready for this long.
pub const WITHDRAWN_SERVES: Duration = Duration::from_secs(30);
/// The same, while another version is on its way to it and no try has failed.
pub const WITHDRAWN_SERVES_AT_MOST: Duration = Duration::from_secs(300);
/// A follower that is silent for this long loses its turn, and its rollout stops waiting for it.
pub const TURN_LEASE: Duration = Duration::from_secs(10);
/// For this long a new leader gives no turns, and hears who has one.
pub const TURNS_CLAIMED_WITHIN: Duration = Duration::from_secs(5);
/// How long a rollout waits for replicas that are still staging, once no other wants a turn.
pub const ROLLOUT_WAITS: Duration = Duration::from_secs(30);

const _: () = {
    // A follower with a turn reaches a new leader in time, even past two silent voters.
    assert!(ms(FOLLOWER_REPORTS_EVERY) + 2 * ms(PATIENCE) < ms(TURNS_CLAIMED_WITHIN));
    assert!(ms(TURNS_CLAIMED_WITHIN) <= ms(TURN_LEASE));
};

// Writer groups.

/// How long the leader keeps a rank's sign of life open before it answers, and the rank sends the next.
pub const ATTEND_FOR: Duration = Duration::from_secs(5);
/// The period of keepalives for those signs of life. At the usual one, they would be most of the leader's packets.
pub const ATTEND_KEEPALIVE: Duration = Duration::from_secs(1);
/// How long the leader may be silent towards a rank that shows that it lives.
pub const ATTEND_PATIENCE: Duration = Duration::from_secs(4);
/// How long a rank that has hung up has to come back before its group is ended.
pub const RANK_HANGUP_GRACE: Duration = Duration::from_secs(8);
/// How long a rank that the others are waiting for may be silent before its group is ended.
pub const RANK_SILENT_WHILE_AWAITED: Duration = Duration::from_secs(40);

const _: () = {
    // A rank stays with a leader that works, and keeps its group if it has to find another.
    assert!(4 * ms(ATTEND_KEEPALIVE) <= ms(ATTEND_PATIENCE));
    // Only the leader may see a connection break. The rank then waits its patience out, and may try two silent voters.
    assert!(ms(ATTEND_PATIENCE) + 2 * ms(PATIENCE) < ms(RANK_HANGUP_GRACE));
    assert!(ms(ATTEND_FOR) + ms(ATTEND_PATIENCE) + ms(RANK_HANGUP_GRACE) < ms(RANK_SILENT_WHILE_AWAITED));
};

// Stores and their chains.

/// How long a publish or an import waits for two stores to be reachable before it fails.
pub const STORES_UNREACHABLE_FOR: Duration = Duration::from_secs(120);
/// A holder that is late with a delta, or with its confirmation, gets a stand-in no sooner than this.
pub const HOLDER_LATE_AT_LEAST: Duration = Duration::from_millis(300);
/// A third store is never asked to be a chain's holder sooner than this, since it would have to copy the chain.
pub const PUT_SLOW_ON_A_CHAIN: Duration = Duration::from_secs(5);
/// A call to a store's disk is stuck once it takes this much longer than its bytes explain. Others stop waiting for it.
pub const DISK_CALL_STUCK_AFTER: Duration = Duration::from_secs(2);
/// A disk hangs once a call is this late. Its store then counts as silent.
pub const DISK_HANGS_AFTER: Duration = Duration::from_secs(10);
/// How long a store waits for another to begin an answer, if the bytes can be had elsewhere.
pub const SOURCE_ANSWERS_WITHIN: Duration = Duration::from_secs(5);
/// How long an extent may wait for memory at a store, behind others on a slow link or on their way to a slow disk.
pub const STORE_MEMORY_WAIT: Duration = Duration::from_secs(120);
/// The longest that repair gives way to live traffic, for each extent.
pub const REPAIR_YIELDS_AT_MOST: Duration = Duration::from_secs(2);
/// How long a holder that answers has to fetch the deltas that a stand-in took, before it is replaced.
pub const GAP_FILLED_WITHIN: Duration = Duration::from_secs(45);
/// The longest that one pass of reading back gives way to syncs, in all.
pub const SAVING_YIELDS_AT_MOST: Duration = Duration::from_secs(5);
/// The longest that it gives way to a relaunched trainer's fill besides. That needs the same disk and cores.
pub const SAVING_YIELDS_TO_FILLS_AT_MOST: Duration = Duration::from_secs(10);
/// The longest that the saving of a version which nothing waits for is put off.
pub const SAVING_PUT_OFF_AT_MOST: Duration = Duration::from_secs(300);
/// A version whose saving has been due for this long is a problem in the status.
pub const SAVING_OVERDUE_AFTER: Duration = Duration::from_secs(300);
/// The longest that a store may take to repair one extent for the leader.
pub const REPAIR_DEADLINE: Duration = Duration::from_secs(180);
/// How long an extent may wait for repair before the cluster's status says so.
pub const REPAIR_OVERDUE_AFTER: Duration = Duration::from_secs(60);

const _: () = {
    // A publish outlasts a store that is given up on.
    assert!(ms(STORE_LOST_AFTER) < ms(STORES_UNREACHABLE_FOR));
    // A chain's holder that is silent has failed before it is called slow, so only a live one is raced.
    assert!(ms(PATIENCE) < ms(PUT_SLOW_ON_A_CHAIN));
    // A stand-in is asked before a silent holder has failed.
    assert!(ms(HOLDER_LATE_AT_LEAST) < ms(PATIENCE));
    // A store whose disk is stuck says so before a writer or another store gives up on it, and before it counts as silent.
    assert!(ms(DISK_CALL_STUCK_AFTER) + ms(KEEPALIVE) < ms(PUT_SLOW_ON_A_CHAIN));
    assert!(ms(DISK_CALL_STUCK_AFTER) + ms(KEEPALIVE) < ms(SOURCE_ANSWERS_WITHIN));
    assert!(ms(DISK_CALL_STUCK_AFTER) < ms(DISK_HANGS_AFTER));
    // A repair that gives way to traffic and then waits for memory isn't cut short, and giving way isn't overdue.
    assert!(ms(REPAIR_YIELDS_AT_MOST) + ms(STORE_MEMORY_WAIT) < ms(REPAIR_DEADLINE));
    assert!(ms(REPAIR_YIELDS_AT_MOST) < ms(REPAIR_OVERDUE_AFTER));
    // A holder that returns just before it is lost has as long again for its gaps, and is replaced before an alarm.
    assert!(2 * ms(STORE_LOST_AFTER) < ms(GAP_FILLED_WITHIN));
    assert!(ms(GAP_FILLED_WITHIN) < ms(REPAIR_OVERDUE_AFTER));
};

// Pulling.

/// The longest that a stored delta goes unannounced. Hosts pull deltas as fast as they come, so all that is
/// unannounced at the end delays the sync.
pub const ANNOUNCE_DELTAS_WITHIN: Duration = Duration::from_millis(80);
/// No source is left for being late by less than this: a lost packet or a busy core costs as much.
pub const SOURCE_LATE_AT_LEAST: Duration = Duration::from_millis(300);
/// How long a host that is asked as an owner waits for its own readers to want that version, before it refuses.
pub const OWNER_WAITS_FOR_READERS: Duration = Duration::from_millis(250);
/// A read that named no number leaves its version for another once no source has given some part of it for this long.
pub const UNREADABLE_AFTER: Duration = Duration::from_secs(3);
/// How long cuts, uncut extents and cutters' memory outlast the last request for them.
pub const CUTS_LAST: Duration = Duration::from_secs(5);
/// How long a source expects the stencils of a notice.
pub const NOTICE_LASTS: Duration = Duration::from_secs(15 * 60);
/// A host that pulls a version renews those of its notices that are older than this.
pub const NOTICE_RENEWAL: Duration = Duration::from_secs(5 * 60);
/// How often the leader moves kept extents to keepers that have too few. A host gets some once it has seen a whole period.
pub const KEEPERS_LEVEL_EVERY: Duration = Duration::from_secs(30);
/// How long a far site passes over a keeper that was slow. Its next trial may cost one sync half as long again.
pub const SLOW_KEEPER_RESTS: Duration = Duration::from_secs(5 * 60);
/// How long a keeper keeps what nobody reads, so that an engine can restart.
pub const KEEPER_LINGERS: Duration = Duration::from_secs(10 * 60);
/// How long a host waits for the table of keepers to take account of a new reader, before anything crosses from another site.
pub const KEEPERS_KNOWN_WITHIN: Duration = Duration::from_secs(2);

const _: () = {
    // A source isn't left because it hears of an extent one announcement after its asker, or waits for its readers.
    assert!(ms(ANNOUNCE_DELTAS_WITHIN) < ms(SOURCE_LATE_AT_LEAST));
    assert!(ms(OWNER_WAITS_FOR_READERS) < ms(SOURCE_LATE_AT_LEAST));
    // A host that turns from a slow or silent relay to the owner finds the cuts that were made for its twin.
    assert!(ms(SOURCE_LATE_AT_LEAST) + ms(PATIENCE) < ms(CUTS_LAST));
    assert!(2 * ms(NOTICE_RENEWAL) < ms(NOTICE_LASTS));
};
