//! When the leader lets a store free what no manifest names, and when it gives an extent up.

use reshard_base::{Error, NodeId};
use reshard_catalog::Command;
use reshard_wire::{
    ClusterStatus, Discard, ExtentId, Inventory,
    change::Change,
    message::{CatalogRequest, CatalogResponse},
};

use crate::{
    rig::{FIRST, Rig, heartbeat},
    upkeep::{guidance, report},
};

const EXTENT: ExtentId = ExtentId { publish: FIRST, index: 0 };

fn everyone_has_it() -> [CatalogRequest; 3] {
    [1, 2, 3].map(|store| report(store, true))
}

fn damaged(store: u64) -> CatalogRequest {
    heartbeat(store, store, Some(Inventory { damaged: [EXTENT].into_iter().collect(), ..Default::default() }))
}

fn nameless(store: u64, has_it: bool) -> CatalogRequest {
    let sound = has_it.then_some(EXTENT).into_iter().collect();
    heartbeat(store, store, Some(Inventory { sound, nameless: true, ..Default::default() }))
}

fn drain(store: u64) -> CatalogRequest {
    CatalogRequest::Change {
        request: store.into(),
        change: Change::Drain { node: NodeId(store), draining: true },
    }
}

fn status(rig: &mut Rig) -> ClusterStatus {
    let Ok(CatalogResponse::Status(status)) = rig.ask(CatalogRequest::Status) else { panic!("no status") };
    status
}

fn is_lost(rig: &mut Rig) -> bool {
    rig.ask(CatalogRequest::IsLost(EXTENT)) == Ok(CatalogResponse::Lost(true))
}

/// All that the stores are told to free while they send these heartbeats for some seconds.
fn orders(rig: &mut Rig, seconds: u64, beats: &[CatalogRequest]) -> Vec<Discard> {
    let mut orders = Vec::new();
    for _ in 0..seconds {
        orders.extend(beats.iter().map(|beat| guidance(rig, beat.clone()).surplus));
        rig.pass(1, &[]);
    }
    orders.retain(|order| order.nameless || !order.extents.is_empty());
    orders
}

/// Store 3 has a copy too, and both holders have been asked to read theirs back.
fn with_surplus() -> Rig {
    let mut rig = Rig::with_version();
    assert_eq!(orders(&mut rig, 10, &everyone_has_it()), []);
    assert_eq!(rig.asked_stores(), [1, 2]);
    rig
}

#[test]
fn a_surplus_copy_goes_once_both_holders_have_read_theirs_back() {
    let mut rig = with_surplus();
    rig.answer(1, Ok(()));
    rig.answer(2, Err(Error::full("it can't mend its copy")));
    assert_eq!(orders(&mut rig, 10, &everyone_has_it()), []);
    rig.confirm_all();
    assert_eq!(orders(&mut rig, 3, &everyone_has_it()[..2]), []);
    assert_eq!(guidance(&mut rig, report(3, true)).surplus.extents, [EXTENT]);
}

#[test]
fn a_leader_that_cannot_commit_frees_no_surplus() {
    let mut rig = with_surplus();
    rig.stalled = true;
    rig.confirm_all();
    assert_eq!(orders(&mut rig, 4, &everyone_has_it()), []);
}

#[test]
fn an_earlier_leaders_move_that_commits_late_saves_the_copy() {
    let mut rig = with_surplus();
    rig.stalled = true;
    rig.proposals.push_back((None, Command::Move { extent: EXTENT, from: NodeId(1), to: NodeId(3) }));
    rig.confirm_all();
    rig.pass(2, &everyone_has_it());
    rig.resume();
    assert_eq!(orders(&mut rig, 1, &everyone_has_it()), []);
}

#[test]
fn a_copy_that_repair_is_moving_back_is_not_freed() {
    let mut rig = with_surplus();
    rig.confirm_all();
    rig.send(drain(1));
    assert_eq!(orders(&mut rig, 4, &everyone_has_it()), []);
    assert_eq!(rig.asked_stores(), [3]);
}

#[test]
fn a_check_from_before_a_copy_moved_away_and_back_frees_nothing() {
    let mut rig = with_surplus();
    rig.confirm_all();
    for (from, to) in [(1, 3), (3, 1)] {
        let change = Change::Drain { node: NodeId(to), draining: false };
        rig.send(CatalogRequest::Change { request: (10 + to).into(), change });
        rig.send(drain(from));
        rig.pass(1, &everyone_has_it());
        [to, 2].into_iter().for_each(|store| rig.answer(store, Ok(())));
    }
    assert_eq!(orders(&mut rig, 10, &everyone_has_it()), []);
    assert_eq!(rig.asked_stores(), [1, 2]);
}

#[test]
fn nameless_files_stay_until_their_store_lacks_nothing() {
    let mut rig = Rig::with_version();
    assert_eq!(orders(&mut rig, 10, &[nameless(1, false), report(2, true), report(3, false)]), []);
    rig.answer(1, Ok(()));
    assert!(orders(&mut rig, 3, &[nameless(1, true), report(2, true), report(3, false)])[0].nameless);

    let mut rig = Rig::with_version();
    rig.pass(2, &[]);
    let only_hope = [report(1, false), report(2, false), nameless(3, false)];
    assert_eq!(orders(&mut rig, 10, &only_hope), []);
}

#[test]
fn an_extent_is_lost_only_once_repair_has_tried_all_that_is_left() {
    let (mut rig, beats) = (Rig::with_version(), [damaged(1), nameless(2, false), report(3, false)]);
    rig.pass(5, &beats);
    rig.answer(1, Err(Error::conflict("a source didn't answer")));
    assert!(!is_lost(&mut rig));
    rig.pass(5, &beats);
    rig.answer(1, Err(Error::not_found("no source has a chunk")));
    rig.pass(5, &beats);
    assert!(is_lost(&mut rig));
    assert_eq!(rig.asked_stores(), []);

    rig.pass(2, &[damaged(1), nameless(2, false), report(3, true)]);
    assert!(!is_lost(&mut rig), "a stale copy has turned up");
    assert_eq!(rig.asked_stores(), [1]);
}

#[test]
fn an_extent_is_not_lost_while_a_holder_is_cut_off_from_the_leader() {
    let mut rig = Rig::with_version();
    rig.pass(30, &[report(1, false), report(3, false)]);
    assert!(!is_lost(&mut rig));
    rig.pass(1, &[report(1, false), report(2, false), report(3, false)]);
    assert!(is_lost(&mut rig));
}

#[test]
fn a_drain_that_makes_no_headway_is_overdue() {
    let (mut rig, beats) = (Rig::with_version(), [report(1, true), report(2, true), report(3, false)]);
    rig.send(drain(1));
    rig.pass(55, &beats);
    assert_eq!(status(&mut rig).problems(), [""; 0]);
    rig.pass(10, &beats);
    assert_eq!(status(&mut rig).problems(), ["repair is overdue: 1 extents have waited for over 60 s"]);
    [3, 2].into_iter().for_each(|store| rig.answer(store, Ok(())));
    rig.pass(2, &everyone_has_it());
    assert_eq!(status(&mut rig).problems(), [""; 0]);
}

#[test]
fn an_overdue_scrub_is_a_problem() {
    let mut rig = Rig::with_version();
    let CatalogRequest::Heartbeat(mut behind) = report(2, true) else { unreachable!() };
    behind.condition.scrub_overdue = true;
    rig.pass(1, &[report(1, true), CatalogRequest::Heartbeat(behind), report(3, false)]);
    let problems = status(&mut rig).problems();
    assert!(
        matches!(&problems[..], [one] if one.contains("store2:7400") && one.contains("scrub")),
        "{problems:?}"
    );
}

#[test]
fn two_copies_on_one_host_count_as_one() {
    let mut rig = Rig::with_version();
    rig.pass(1, &[report(1, true), heartbeat(2, 1, None), report(3, false)]);
    assert_eq!(status(&mut rig).extents_with_one_copy, 1);
}
