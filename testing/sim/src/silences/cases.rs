//! One scripted story for each rule about holds that takes time, in a cluster with no other fault.

use std::{fmt::Debug, time::Duration};

use reshard_session::Session;
use reshard_wire::{Tenure, change::Change};
use tokio::time::sleep;

use super::sleeper::{Sleeper, machine, publish};
use crate::{
    Promise,
    drills::MODEL,
    judge::{broken, order, progress::launch_succeeds},
    log, node, operator,
    process::Process,
    reader::Parked,
    trainer::Launch,
    world::{until, world},
};

const HOLD: Parked = Parked::Holding(Tenure::UntilClosed);
const STAGED: Parked = Parked::Staged(Tenure::Hour);
/// Within this time the leader has ended every hold that it has a reason to.
const SETTLED: Duration = Duration::from_secs(70);

/// A story about a silence. The tests in `tests/holds.rs` say what each shows.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs, reason = "see above")]
pub enum Case {
    NodeDies,
    NodeDiesAndVersionIsRemoved,
    NodeRestartsUnderANewLeader,
    NodeGoesAndTheLeaderChanges,
    Released,
    ReleasedBelowAChain,
    SilentForOverAnHour,
    DisksFill,
    LeaderIsReplaced,
    /// See `tests/flips.rs`.
    BitsFlip {
        flips: crate::Flips,
        trusts_disk: bool,
    },
}

impl Case {
    pub(crate) async fn play(self) {
        let session = Process::new(0).session(None);
        let retention = Change::Configure {
            model: MODEL.into(),
            retain: Some(1),
            durability: None,
            copies: None,
            archive: None,
        };
        _ = operator::change(&session, retention).await;
        match self {
            Self::NodeDies => node_dies(&session, false).await,
            Self::NodeDiesAndVersionIsRemoved => node_dies(&session, true).await,
            Self::NodeRestartsUnderANewLeader => node_restarts_under_a_new_leader().await,
            Self::NodeGoesAndTheLeaderChanges => node_goes_and_the_leader_changes().await,
            Self::Released => released(&session).await,
            Self::ReleasedBelowAChain => released_below_a_chain(&session).await,
            Self::SilentForOverAnHour => silent_for_over_an_hour().await,
            Self::LeaderIsReplaced => super::leader::is_left_for_its_successor(&session).await,
            Self::BitsFlip { flips, trusts_disk } => flips.play(trusts_disk).await,
            Self::DisksFill => super::publish_past_silent_readers(&session).await,
        }
    }
}

fn expect<T: PartialEq + Debug>(what: &str, found: T, expected: T) {
    if found != expected {
        broken(Promise::Deletion, format!("{what}: {found:?}, and not {expected:?}"));
    }
}

/// Expects these versions in the catalog, removed ones included, once the leader has had its time.
async fn expect_versions(versions: &[u64]) {
    sleep(SETTLED).await;
    let found = Vec::from_iter(world().log.borrow().catalog.models[MODEL].versions.keys().copied());
    expect("the versions", &found[..], versions);
}

fn kill_node() {
    world().machines[machine()].node.take().inspect(|node| node.process.kill());
}

fn pause_node(paused: bool) {
    world().node(machine()).expect("it is up").process.set_paused(paused);
}

/// The readers run on, and the node doesn't come back until they are done.
async fn node_dies(session: &Session, removes: bool) {
    let holding = Sleeper::on_a_new_version(HOLD, true).await;
    let staged = Sleeper::on_a_new_version(STAGED, true).await;
    publish().await;
    if removes {
        _ = operator::change(session, Change::Remove { model: MODEL.into(), version: None }).await;
    }
    let retained = if removes { &[][..] } else { &[3] };
    kill_node();
    [&holding, &staged].iter().for_each(|sleeper| sleeper.process.set_paused(false));
    expect_versions(&[&[1, 2], retained].concat()).await;
    expect("the held read", holding.wake().await, Some(1));
    expect_versions(&[&[2], retained].concat()).await;
    expect("the staged read", staged.wake().await, Some(2));
    // Another reader may have shared that hold, and only the node can tell.
    node::start(machine());
    expect_versions(retained).await;
}

async fn node_restarts_under_a_new_leader() {
    let paused = Sleeper::on_a_new_version(HOLD, true).await;
    let dead = Sleeper::on_a_new_version(HOLD, true).await;
    publish().await;
    kill_node();
    dead.process.kill();
    log::elect();
    node::start(machine());
    expect_versions(&[1, 3]).await;
    expect("the paused read", paused.wake().await, Some(1));
    expect_versions(&[3]).await;
}

/// The new leader never hears of the node that took the holds.
async fn node_goes_and_the_leader_changes() {
    let paused = Sleeper::on_a_new_version(HOLD, true).await;
    let dead = Sleeper::on_a_new_version(HOLD, true).await;
    publish().await;
    kill_node();
    [&paused, &dead].iter().for_each(|sleeper| sleeper.process.set_paused(false));
    log::elect();
    expect_versions(&[1, 2, 3]).await;
    paused.process.set_paused(true);
    dead.process.kill();
    expect_versions(&[1, 3]).await;
    expect("the paused read", paused.wake().await, Some(1));
    expect_versions(&[3]).await;
}

/// Versions 1 and 3 are held without a node, and 2 and 4 by one. Only the last two outlast the release.
async fn released(session: &Session) {
    let retain = |count| Change::Configure {
        model: MODEL.into(),
        retain: Some(count),
        durability: None,
        copies: None,
        archive: None,
    };
    _ = operator::change(session, retain(2)).await;
    let mut sleepers = Vec::new();
    for by_node in [false, true, false, true] {
        sleepers.push(Sleeper::on_a_new_version(HOLD, by_node).await);
    }
    pause_node(true);
    expect_versions(&[1, 2, 3, 4]).await;
    operator::release_silent(session, MODEL).await;
    expect_versions(&[3, 4]).await;

    // The client of version 4 stays paused, so only its node can hold that version again.
    pause_node(false);
    sleepers[..3].iter().for_each(|sleeper| sleeper.process.set_paused(false));
    sleep(SETTLED).await;
    let tenures = Vec::from_iter(world().log.borrow().catalog.holds.values().map(|hold| hold.tenure));
    expect("the holds that are back", tenures, vec![Tenure::UntilClosed; 2]);
    _ = operator::change(session, retain(1)).await;
    publish().await;
    expect_versions(&[3, 4, 5]).await;
    for (sleeper, read) in sleepers.iter().zip([None, None, Some(3), Some(4)]) {
        expect("a read after the release", sleeper.wake().await, read);
    }
    expect_versions(&[5]).await;
}

/// The stores still have the deleted version's bytes, below the next one's deltas.
async fn released_below_a_chain(session: &Session) {
    let retain = |count| Change::Configure {
        model: MODEL.into(),
        retain: Some(count),
        durability: None,
        copies: None,
        archive: None,
    };
    _ = operator::change(session, retain(2)).await;
    launch_succeeds(Launch::sparse(MODEL, 1, 2)).await;
    until(100, || order::newest_seen(MODEL) == 2).await;
    let sleeper = Sleeper::on(1, HOLD, false).await;
    _ = operator::change(session, retain(1)).await;
    expect_versions(&[1, 2]).await;
    operator::release_silent(session, MODEL).await;
    sleeper.process.set_paused(false);
    expect_versions(&[2]).await;
    expect("a read of the deleted version", sleeper.wake().await, None);
}

async fn silent_for_over_an_hour() {
    let holders = [Sleeper::on_a_new_version(HOLD, false).await, Sleeper::on_a_new_version(HOLD, true).await];
    publish().await;
    pause_node(true);
    sleep(Duration::from_secs(3600)).await;
    expect_versions(&[1, 2, 3]).await;
    pause_node(false);
    for holder in holders {
        expect("a read after an hour", holder.wake().await, Some(holder.version));
    }
    expect_versions(&[3]).await;
}
