//! Versions in which store 3 has taken the delta for store 1, while store 2 has the whole chain.

use reshard_base::{
    Error,
    ErrorKind::{Conflict, Denied},
    NodeId,
    metered::entries_scanned,
};
use reshard_catalog::Command;
use reshard_wire::{
    ExtentId, Inventory, Placed, PublishId, StandIn, Standing, VersionState,
    change::{Change, RequestId},
    message::{CatalogRequest, CatalogResponse, SaveQuery},
};

use crate::{
    restarts::replacing,
    rig::{FIRST, MODEL, Rig, assert_refused, closing, heartbeat, heartbeat_with, placed, register},
    upkeep::report,
};

const EXTENT: ExtentId = ExtentId { publish: FIRST, index: 0 };

fn receipt(publish: PublishId, holder: u64, store: u64) -> CatalogRequest {
    let CatalogRequest::Receipt(mut receipt) = closing(publish, 0, [1, 2], Default::default()) else {
        unreachable!()
    };
    let stand_in = StandIn::new(NodeId(store), [NodeId(holder)]);
    receipt.extents[0].1 = Placed { is_delta: true, stand_in, ..placed([1, 2]) };
    CatalogRequest::Receipt(receipt)
}

fn with_stand_in() -> Rig {
    let mut rig = Rig::with_group(1);
    rig.send(receipt(FIRST, 1, 3));
    rig.confirm_all();
    rig
}

/// The heartbeats of the holder with the chain, and of the stand-in.
fn present() -> Vec<CatalogRequest> {
    let loose = Inventory { damaged: [EXTENT].into_iter().collect(), ..Default::default() };
    vec![report(2, true), heartbeat(3, 3, Some(loose))]
}

fn with(beat: CatalogRequest) -> Vec<CatalogRequest> {
    [present(), vec![beat]].concat()
}

/// The holders, and then the stand-in.
fn named(rig: &Rig) -> Vec<u64> {
    rig.catalog.version_of(FIRST).unwrap().extents[0].stores().map(|id| id.0).collect()
}

#[test]
fn a_stand_in_is_asked_only_for_patches_and_an_absent_holder_last() {
    let manifest = with_stand_in().catalog.describe(MODEL, 1).unwrap().manifest;
    let mut extent = manifest.located().next().unwrap();
    extent.index = 1;
    assert_eq!(Vec::from_iter(extent.addresses()), ["store2:7400", "store1:7400"]);
    assert_eq!(Vec::from_iter(extent.addresses_for(true)), ["store3:7400", "store2:7400", "store1:7400"]);
}

#[test]
fn a_stand_in_is_neither_forgotten_nor_given_the_only_whole_chain() {
    let mut rig = with_stand_in();
    let (request, change) = (RequestId { number: 1, after: None }, Change::RemoveNode(NodeId(3)));
    assert_refused(rig.catalog.apply(Command::Change { request, change }), Conflict, "still holds");
    let onto_it = Command::Move { extent: EXTENT, from: NodeId(2), to: NodeId(3) };
    assert_refused(rig.catalog.apply(onto_it), Conflict, "has changed");
}

#[test]
fn an_empty_store_replaces_a_stand_in_with_the_last_delta_only_on_an_operators_word() {
    let mut rig = with_stand_in();
    rig.pass(10, &[report(1, false)]);
    assert_eq!(rig.status().nodes[2].last_copies, 1);
    assert_refused(rig.ask(replacing(13, 3, true)), Denied, "--lose-data");
    rig.pass(3, &[report(2, true)]);
    rig.ask(replacing(13, 3, true)).unwrap();
}

#[test]
fn a_holder_that_returns_fills_its_gap_and_only_then_is_the_delta_freed() {
    let mut rig = with_stand_in();
    let frees = |rig: &mut Rig, beats: &[CatalogRequest]| {
        (0..8).any(|_| {
            rig.pass(1, beats);
            rig.confirm_all();
            matches!(rig.ask(present().remove(1)), Ok(CatalogResponse::Guidance(it)) if it.surplus.extents == [EXTENT])
        })
    };
    assert!(!frees(&mut rig, &present()));
    assert_eq!(named(&rig), [1, 2, 3], "no chain is copied while nobody waits");
    let has_it = Inventory { sound: [EXTENT].into_iter().collect(), ..Default::default() };
    let stopping = heartbeat_with(1, Some(has_it), Standing { is_stopping: true, ..Default::default() });
    assert!(!frees(&mut rig, &with(stopping)), "readers are still sent to the stand-in");

    rig.send(report(1, false));
    rig.tick(2);
    assert_eq!((rig.asked_stores(), rig.status().extents_with_one_copy), (vec![1], 1));
    rig.answer(1, Ok(()));
    assert_eq!(named(&rig), [1, 2]);
    assert!(frees(&mut rig, &with(report(1, true))));
}

#[test]
fn filling_a_late_stores_gaps_takes_the_leader_a_few_looks_at_each_in_a_tick() {
    const GAPS: u32 = 8000;
    const AT_ONCE: u32 = 16;
    const STORES: u64 = 32;
    let mut rig = Rig::with_group(GAPS);
    (4..=STORES).for_each(|store| drop(rig.catalog.apply(register(store, store))));
    for rank in 0..GAPS {
        let CatalogRequest::Receipt(mut receipt) = receipt(FIRST, 1, 3) else { unreachable!() };
        (receipt.rank, receipt.extents[0].0) = (rank, rank);
        rig.send(CatalogRequest::Receipt(receipt));
    }
    rig.confirm_all();
    let all = || (0..GAPS).map(|index| ExtentId { publish: FIRST, index }).collect();
    let inventory = |store| match store {
        2 => Inventory { sound: all(), ..Default::default() },
        3 => Inventory { damaged: all(), ..Default::default() },
        _ => Inventory::default(),
    };
    let beats = Vec::from_iter((1..=STORES).map(|store| heartbeat(store, store, Some(inventory(store)))));
    rig.pass(2, &beats);

    let before = entries_scanned();
    let mut ticks = 0;
    while rig.catalog.version_of(FIRST).unwrap().extents.iter().any(|placed| placed.stand_in.is_some()) {
        ticks += 1;
        assert!(ticks < GAPS, "the gaps stay");
        (0..3).for_each(|_| rig.confirm_all());
        beats.iter().for_each(|beat| _ = rig.send(beat.clone()));
        rig.tick(1);
    }
    let looks = (entries_scanned() - before) / u64::from(ticks);
    assert!(ticks < GAPS / AT_ONCE / 2, "the store was refilled only once in a tick");
    assert!(looks < 8 * u64::from(GAPS), "{looks} in a tick");
}

#[test]
fn repair_asks_the_stand_in_of_the_version_before_too() {
    let mut rig = with_stand_in();
    rig.catalog.apply(register(4, 4)).unwrap();
    let second = PublishId { sequence: 1, ..FIRST };
    rig.send(receipt(second, 1, 4));
    rig.confirm_all();
    let later = ExtentId { publish: second, ..EXTENT };
    let loose = Inventory { damaged: [later].into_iter().collect(), ..Default::default() };
    // Store 2 has lost the chain. Store 1 is back with its base, but needs a delta from each stand-in.
    let beats = [report(1, false), report(2, false), present().remove(1), heartbeat(4, 4, Some(loose))];
    let order = (0..60).find_map(|_| {
        rig.pass(1, &beats);
        let order = rig.last_repair.take().filter(|order| order.id == later);
        rig.asked_stores()
            .into_iter()
            .for_each(|store| rig.answer(store, Err(Error::unavailable("not yet"))));
        order
    });
    let sources = order.expect("the later extent is repaired").sources;
    assert!(["store3:7400", "store4:7400"].iter().all(|it| sources.contains(&it.to_string())), "{sources:?}");
}

#[test]
fn a_stand_in_on_the_other_holders_host_does_not_count() {
    let mut rig = Rig::with_group(1);
    rig.catalog.apply(register(3, 2)).unwrap();
    assert!(matches!(rig.ask(receipt(FIRST, 1, 3)), Ok(CatalogResponse::Redo { .. })));
}

#[test]
fn a_slow_holder_has_no_part_in_the_commit() {
    let mut rig = Rig::with_group(1);
    rig.pass(2, &with(report(1, false)));
    rig.send(receipt(FIRST, 1, 3));
    assert_eq!(rig.asked_stores(), [2, 3]);
    rig.confirm_all();
    assert_eq!(rig.catalog.version_of(FIRST).unwrap().info.state, VersionState::Committed);
    assert_eq!(rig.status().extents_with_one_copy, 1);
}

#[test]
fn a_caller_waits_for_an_announced_restart_under_a_new_leader_too() {
    for is_stopping in [false, true] {
        let mut rig = with_stand_in();
        rig.ask(heartbeat_with(1, None, Standing { is_stopping, ..Default::default() })).unwrap();
        rig.change_leader();
        rig.send(CatalogRequest::AwaitSaved(SaveQuery::new(MODEL, 1, None)));
        rig.pass(10, &present());
        assert_eq!(rig.asked_stores(), if is_stopping { vec![] } else { vec![3] });
        rig.send(report(1, false));
        assert!(rig.catalog.restarting.is_empty());
    }
}

#[test]
fn a_holder_that_is_stuck_in_filling_its_gap_is_replaced_for_a_caller() {
    let mut rig = with_stand_in();
    rig.pass(1, &with(report(1, false)));
    assert_eq!(rig.asked_stores(), [1]);
    rig.send(CatalogRequest::AwaitSaved(SaveQuery::new(MODEL, 1, None)));
    rig.pass(5, &present());
    assert_eq!(rig.asked_stores(), [1, 3]);
    rig.answer(1, Ok(()));
    assert_eq!(named(&rig), [1, 2, 3], "the late answer isn't taken for the successor's");
    rig.answer(3, Ok(()));
    assert_eq!(named(&rig), [3, 2]);
}

#[test]
fn a_lost_holder_is_replaced_and_the_writer_is_told() {
    let mut rig = with_stand_in();
    rig.pass(19, &present());
    assert_eq!(rig.asked_stores(), []);
    rig.pass(3, &present());
    rig.answer(3, Ok(()));
    assert_eq!(named(&rig), [3, 2]);
    let call = rig.send(CatalogRequest::Attend {
        group: 1,
        rank: 0,
        stores: Default::default(),
        own_store: None,
        site: None,
    });
    rig.tick(1);
    let Some(Ok(CatalogResponse::Attended { shifts, .. })) = rig.reply(call) else { panic!("no answer") };
    assert_eq!((shifts[&0].from, shifts[&0].to), (NodeId(1), NodeId(3)));
}

#[test]
fn a_holder_that_never_fills_its_gap_is_replaced() {
    let mut rig = with_stand_in();
    let failures = (0..60).take_while(|_| {
        rig.pass(1, &with(report(1, false)));
        rig.asked_stores().contains(&1).then(|| rig.answer(1, Err(Error::unavailable("it is stuck"))));
        rig.asked.is_empty()
    });
    assert_eq!(failures.count(), 45);
    assert_eq!(rig.asked_stores(), [3]);
}
