//! What the leader does so that an extent's versions stay together, and reach readers soon.

use std::ops::Range;

use reshard_base::{Hash, NodeId};
use reshard_wire::{
    ExtentId, Inventory, PublishId,
    message::{CatalogRequest, CatalogResponse, Cursor, Predecessor},
};

use crate::rig::{FIRST, MODEL, Rig, closing, heartbeat, opening, register};

fn publish(sequence: u64) -> PublishId {
    PublishId { sequence, ..FIRST }
}

/// Stores 1 to 5, and one version of one extent for each pair of holders.
fn with_versions(holders: &[[u64; 2]]) -> Rig {
    let mut rig = Rig::with_group(1);
    (4..=5).for_each(|store| drop(rig.catalog.apply(register(store, store))));
    for (sequence, holders) in (0..).zip(holders) {
        rig.send(closing(publish(sequence), 0, *holders, Default::default()));
        rig.confirm_all();
    }
    rig
}

fn holders(rig: &Rig) -> Vec<[u64; 2]> {
    rig.catalog
        .extents()
        .map(|(_, placed)| placed.holders.map(|holder| holder.0)[..].try_into().unwrap())
        .collect()
}

/// Lets store 1 be silent until it is given up on.
fn lose_store_1(rig: &mut Rig) {
    let report = |store| {
        let held = rig.catalog.extents().filter(|(_, placed)| placed.holders.contains(&NodeId(store)));
        let sound = held.map(|(id, _): (ExtentId, _)| id).collect();
        heartbeat(store, store, Some(Inventory { sound, ..Default::default() }))
    };
    let reports = [2, 3, 4, 5].map(report);
    rig.pass(22, &reports);
}

/// The publish, and each extent's index and holders.
type Summary = (PublishId, Vec<(u32, [u64; 2])>);

fn summary(predecessor: Option<Predecessor>) -> Option<Summary> {
    let Predecessor { publish, manifest } = predecessor?;
    let id = |at: u32| manifest.stores[at as usize].id.0;
    Some((
        publish,
        manifest
            .extents
            .iter()
            .map(|entry| (entry.index, entry.holders.map(id)[..].try_into().unwrap()))
            .collect(),
    ))
}

#[test]
fn all_versions_of_an_extent_go_to_one_store_and_the_newest_first() {
    let mut rig = with_versions(&[[1, 2]; 3]);
    lose_store_1(&mut rig);
    for expected in [[[1, 2], [1, 2], [3, 2]], [[1, 2], [3, 2], [3, 2]], [[3, 2]; 3]] {
        assert_eq!(rig.asked_stores(), [3]);
        rig.answer(3, Ok(()));
        assert_eq!(holders(&rig), expected);
    }
}

#[test]
fn repair_follows_the_holder_that_a_writer_has_chosen() {
    let mut rig = with_versions(&[[1, 2], [1, 2], [2, 5]]);
    lose_store_1(&mut rig);
    (0..2).for_each(|_| rig.answer(5, Ok(())));
    assert_eq!(holders(&rig), [[5, 2], [5, 2], [2, 5]]);
}

#[test]
fn a_rank_hears_at_once_that_repair_has_moved_its_extent() {
    let mut rig = with_versions(&[[1, 2]]);
    lose_store_1(&mut rig);
    let attend = |rig: &mut Rig, stores| {
        let call =
            rig.send(CatalogRequest::Attend { group: 1, rank: 0, stores, own_store: None, site: None });
        rig.tick(1);
        call
    };
    let call = attend(&mut rig, Hash::default());
    let Some(Ok(CatalogResponse::Attended { stores: Some(stores), .. })) = rig.reply(call) else { panic!() };
    let call = attend(&mut rig, stores.epoch());
    assert_eq!(rig.reply(call), None);
    rig.answer(3, Ok(()));
    rig.tick(1);
    let Some(Ok(CatalogResponse::Attended { predecessor, .. })) = rig.reply(call) else {
        panic!("no answer")
    };
    assert_eq!(summary(predecessor), Some((FIRST, vec![(0, [3, 2])])));
}

#[test]
fn a_relaunched_rank_is_told_of_its_own_extents_if_the_layout_is_the_same() {
    let mut rig = Rig::with_group(2);
    for (rank, holders) in [(0, [1, 2]), (1, [2, 3])] {
        rig.send(closing(FIRST, rank, holders, Default::default()));
    }
    rig.confirm_all();
    let mut relaunch = |run, world_size| {
        let token = |rank| u64::from(world_size * 10 + rank);
        let calls: Vec<_> =
            (0..world_size).map(|rank| rig.send(opening(run, rank, world_size, token(rank)))).collect();
        let predecessor = |call| match rig.reply(call) {
            Some(Ok(CatalogResponse::Opened(opened))) => summary(opened.predecessor),
            other => panic!("{other:?}"),
        };
        calls.into_iter().map(predecessor).collect::<Vec<_>>()
    };
    assert_eq!(relaunch("b", 2), [Some((FIRST, vec![(0, [1, 2])])), Some((FIRST, vec![(1, [2, 3])]))]);
    assert_eq!(relaunch("c", 3), [None, None, None]);
}

#[test]
fn deltas_are_announced_by_the_clock_and_the_last_before_the_commit() {
    let mut rig = Rig::with_group(64);
    let store = |rig: &mut Rig, ranks: Range<u32>| {
        for rank in ranks {
            let CatalogRequest::Receipt(mut receipt) = closing(FIRST, rank, [1, 2], Default::default())
            else {
                unreachable!()
            };
            receipt.extents[0].1.is_delta = true;
            rig.send(CatalogRequest::Receipt(receipt));
        }
    };
    let watch = |rig: &mut Rig, seen| rig.send(CatalogRequest::Watch { model: MODEL.into(), after: 0, seen });
    let announced = |rig: &mut Rig, call| match rig.reply(call) {
        Some(Ok(CatalogResponse::Announced(news))) => (news.cursor, news.manifest.extents.len()),
        other => panic!("{other:?}"),
    };
    let call = watch(&mut rig, Some(Cursor::default()));
    store(&mut rig, 0..50);
    assert_eq!(rig.reply(call), None, "their number makes no batch");
    rig.tick(2);
    let (cursor, count) = announced(&mut rig, call);
    assert_eq!(count, 50);

    let call = watch(&mut rig, Some(cursor));
    store(&mut rig, 50..64);
    assert_eq!((announced(&mut rig, call).1, rig.asked_stores()), (14, vec![1, 2]));
}
