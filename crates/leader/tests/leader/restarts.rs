//! What the status says of a store that has just started, or is full.

use reshard_base::{ErrorKind, NodeId, Scope};
use reshard_leader::{Call, Event};
use reshard_wire::{
    ExtentId, Inventory, Ledger, PublishId, Standing,
    change::Change,
    message::{CatalogRequest, CatalogResponse},
};

use crate::rig::{FIRST, MODEL, Rig, assert_refused, closing, heartbeat_with, peer};

const SECOND: PublishId = PublishId { sequence: 1, ..FIRST };

fn report(store: u64, process: u64, publishes: &[PublishId]) -> CatalogRequest {
    let sound = publishes.iter().map(|&publish| ExtentId { publish, index: 0 }).collect();
    heartbeat_with(
        store,
        Some(Inventory { sound, ..Default::default() }),
        Standing { process, ..Default::default() },
    )
}

fn healthy() -> Rig {
    let mut rig = Rig::with_version();
    rig.pass(3, &[report(1, 1, &[FIRST]), report(2, 1, &[FIRST]), report(3, 1, &[])]);
    assert_eq!(rig.status().problems(), [""; 0]);
    rig
}

#[test]
fn what_a_stores_last_process_confirmed_does_not_count_for_the_next() {
    for restarts_before_the_entry in [false, true] {
        let mut rig = healthy();
        rig.send(closing(SECOND, 0, [1, 2], Default::default()));
        rig.stalled = restarts_before_the_entry;
        rig.confirm_all();
        rig.tick(1);
        if !restarts_before_the_entry {
            assert_eq!(rig.status().problems(), [""; 0], "inventories trail a commit");
        }
        rig.send(report(1, 2, &[FIRST]));
        rig.resume();
        assert_eq!(rig.status().extents_with_one_copy, 1);
    }
}

#[test]
fn a_store_is_not_ready_until_this_leader_has_the_inventory_of_its_present_process() {
    let mut rig = healthy();
    rig.send(heartbeat_with(1, None, Standing { process: 2, ..Default::default() }));
    assert_eq!(
        rig.status().problems(),
        [
            "1 of 1 extents have only one copy within reach",
            "store 0000000000000001 at store1:7400 is starting or stopping"
        ]
    );
    rig.send(report(1, 2, &[FIRST]));
    assert_eq!(rig.status().problems(), [""; 0]);
}

#[test]
fn a_store_is_not_healthy_until_it_has_read_its_files_back() {
    let mut rig = healthy();
    rig.send(heartbeat_with(1, None, Standing { process: 1, unchecked_files: 3, ..Default::default() }));
    assert!(matches!(&rig.status().problems()[..], [problem] if problem.contains("3 files")));
}

#[test]
fn a_refusal_is_a_problem_until_the_model_has_another_version_or_is_gone() {
    for is_removed in [false, true] {
        let (mut rig, refusals) = (healthy(), [(SECOND, "it is full".into())].into());
        rig.send(heartbeat_with(1, None, Standing { process: 1, refusals, ..Default::default() }));
        assert!(matches!(&rig.status().problems()[..], [problem] if problem.ends_with("\"m\": it is full")));
        if is_removed {
            let change = Change::Remove { model: MODEL.into(), version: None };
            rig.send(CatalogRequest::Change { request: 1.into(), change });
        } else {
            rig.send(closing(SECOND, 0, [2, 3], Default::default()));
            rig.confirm_all();
            assert_eq!(rig.status().problems(), [""; 0]);
            let change = Change::Remove { model: MODEL.into(), version: Some(2) };
            rig.send(CatalogRequest::Change { request: 1.into(), change });
        }
        assert_eq!(rig.status().problems(), [""; 0]);
    }
}

#[test]
fn a_new_leader_neither_counts_nor_misses_a_copy_before_its_store_has_reported() {
    let unknown = |rig: &mut Rig| {
        let status = rig.status();
        assert_eq!(
            (status.health(), status.extents_with_two_copies(), status.unreadable),
            ("unknown", 0, vec![])
        );
    };
    let mut rig = healthy();
    rig.change_leader();
    unknown(&mut rig);
    // These were made before the commit, and have been on their way to the last leader since.
    rig.pass(1, &[report(1, 1, &[]), heartbeat_with(2, None, Standing { process: 1, ..Default::default() })]);
    unknown(&mut rig);
    rig.pass(2, &[report(1, 1, &[]), report(2, 1, &[])]);
    // A store that is no holder may have a copy too.
    unknown(&mut rig);
    rig.pass(2, &[1, 2, 3].map(|store| report(store, 1, &[])));
    assert_eq!(rig.status().unreadable, [(MODEL.into(), 1)]);
}

#[test]
fn a_copy_counts_only_if_the_process_that_listed_it_has_answered() {
    for (answers, health, with_one_copy) in
        [(vec![(1, 1), (2, 1)], "healthy", 0), (vec![(1, 1), (2, 2)], "degraded", 1), (vec![], "unknown", 0)]
    {
        let (mut rig, call) = (healthy(), Call(0));
        let answers = answers.into_iter().map(|(store, process)| (NodeId(store), process)).collect();
        rig.handle(Event::Recount(call, Scope::ALL, answers));
        let Some(Ok(CatalogResponse::Status(status))) = rig.reply(call) else { panic!("no status") };
        assert_eq!((status.health(), status.extents_with_one_copy), (health, with_one_copy));
    }
}

#[test]
fn a_commit_is_not_missed_because_its_stores_heartbeats_are_late() {
    let mut rig = healthy();
    rig.pass(1, &[report(1, 1, &[FIRST]), report(2, 1, &[FIRST]), report(3, 1, &[])]);
    rig.send(closing(SECOND, 0, [1, 2], Default::default()));
    rig.confirm_all();
    rig.tick(35);
    assert_eq!(rig.status().problems(), [""; 0]);
}

#[test]
fn only_a_stores_newest_inventory_counts() {
    let mut ledger = Ledger::new(1);
    let [first, second, third] = [(); 3].map(|()| {
        ledger.note_change();
        ledger.generation()
    });
    let standing = |reported| Standing { process: 1, reported, ..Default::default() };
    let whole = |generation| {
        let sound = [ExtentId { publish: FIRST, index: 0 }].into_iter().collect();
        heartbeat_with(1, Some(Inventory { generation, sound, ..Default::default() }), standing(first))
    };
    let mut rig = healthy();
    rig.send(heartbeat_with(
        1,
        Some(Inventory { generation: second, ..Default::default() }),
        standing(first),
    ));
    rig.send(whole(first));
    assert_eq!(rig.status().extents_with_one_copy, 1, "a late heartbeat changes nothing");

    let mut rig = healthy();
    rig.send(whole(second));
    rig.send(heartbeat_with(1, None, standing(third)));
    assert_eq!(rig.status().extents_with_one_copy, 1, "the third went to a deposed leader");
}

#[test]
fn the_status_names_an_unreadable_revert_too() {
    let mut rig = healthy();
    rig.send(CatalogRequest::Revert {
        request: 1.into(),
        model: MODEL.into(),
        selector: reshard_wire::Selector::Number(1),
    });
    rig.confirm_all();
    rig.pass(4, &[]);
    assert_eq!(rig.status().unreadable, [1, 2].map(|number| (MODEL.into(), number)));
}

#[test]
fn a_store_is_not_drained_while_repair_copies_to_it() {
    let mut rig = healthy();
    rig.pass(22, &[report(2, 1, &[FIRST]), report(3, 1, &[])]);
    assert_eq!(rig.asked_stores(), [3]);
    rig.send(CatalogRequest::Change {
        request: 1.into(),
        change: Change::Drain { node: NodeId(3), draining: true },
    });
    assert_eq!(rig.status().nodes[2].state(), "draining");
}

#[test]
fn a_version_is_not_named_while_a_failing_disk_still_lists_it() {
    let mut rig = healthy();
    let CatalogRequest::Heartbeat(mut failing) = report(1, 1, &[FIRST]) else { unreachable!() };
    let trouble = reshard_wire::DiskTrouble {
        folder: "extents".into(),
        hangs: false,
        failure: Some("read-only".into()),
    };
    failing.condition.disk_trouble = Some(trouble.into());
    rig.pass(5, &[CatalogRequest::Heartbeat(failing)]);
    let status = rig.status();
    assert_eq!(
        (status.health(), status.nodes[0].state(), status.unreadable),
        ("unknown", "DISK FAILS", vec![])
    );
}

#[test]
fn a_version_is_not_named_while_a_disk_that_seems_to_hang_still_lists_it() {
    let mut rig = healthy();
    let CatalogRequest::Heartbeat(mut slow) = report(1, 1, &[FIRST]) else { unreachable!() };
    let trouble = reshard_wire::DiskTrouble { folder: "extents".into(), hangs: true, failure: None };
    slow.condition.disk_trouble = Some(trouble.into());
    rig.pass(5, &[CatalogRequest::Heartbeat(slow)]);
    let status = rig.status();
    assert_eq!((status.health(), status.unreadable), ("unknown", vec![]));
}

/// The heartbeat of the empty store `id`, at the address that store `seat` had first.
pub fn replacing(id: u64, seat: u64, is_on_trial: bool) -> CatalogRequest {
    let standing = Standing { process: 77, is_on_trial, ..Default::default() };
    let CatalogRequest::Heartbeat(mut beat) = heartbeat_with(seat, Some(Inventory::default()), standing)
    else {
        unreachable!()
    };
    beat.peer.id = peer(id).id;
    CatalogRequest::Heartbeat(beat)
}

#[test]
fn an_empty_store_replaces_one_with_last_copies_only_on_an_operators_word() {
    // One that takes a voter's old seat has its predecessor's id.
    for id in [11, 1] {
        let mut rig = healthy();
        // The other holder was heard a moment ago, but has just died too.
        assert_refused(rig.ask(replacing(id, 1, true)), ErrorKind::Unavailable, "confirm");
        rig.pass(60, &[report(3, 1, &[])]);
        assert_eq!(Vec::from_iter(rig.status().nodes.iter().map(|node| node.last_copies)), [1, 1, 0]);
        assert_refused(rig.ask(replacing(id, 1, true)), ErrorKind::Denied, "--lose-data");
        rig.ask(replacing(14, 4, true)).expect("a store at a new address replaces nobody");
        rig.ask(replacing(id, 1, false)).unwrap();
    }
}

#[test]
fn an_empty_store_is_accepted_once_the_other_holder_has_spoken() {
    let mut rig = healthy();
    assert_refused(rig.ask(replacing(11, 1, true)), ErrorKind::Unavailable, "confirm");
    rig.pass(3, &[report(2, 1, &[FIRST])]);
    rig.ask(replacing(11, 1, true)).unwrap();
}
