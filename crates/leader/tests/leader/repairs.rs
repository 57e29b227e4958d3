//! Where repair copies to, when it begins, and what stores may free meanwhile.

use reshard_base::{Error, NodeId};
use reshard_wire::{
    DiskTrouble, Durability, ExtentId, Inventory, Placed, Standing,
    message::{CatalogRequest, CatalogResponse, Closing, Receipt},
};

use crate::{
    rig::{FIRST, Rig, heartbeat, heartbeat_with, peer, placed, register},
    upkeep::{guidance, report},
};

const EXTENT: ExtentId = ExtentId { publish: FIRST, index: 0 };

/// Store 1 is dead, and stores 3 to `last` are empty. All but the last fail so. Gives the seconds until that is asked.
fn seconds_until_the_last_is_asked(last: u64, error: Error) -> Option<u64> {
    let mut rig = Rig::with_version();
    (4..=last).for_each(|store| drop(rig.catalog.apply(register(store, store))));
    let beats = Vec::from_iter((2..=last).map(|store| report(store, store == 2)));
    rig.pass(20, &beats);
    (1..=60).find(|_| {
        rig.pass(1, &beats);
        let asked = rig.asked_stores();
        asked.iter().filter(|store| **store != last).for_each(|store| rig.answer(*store, Err(error.clone())));
        asked.contains(&last)
    })
}

#[test]
fn repair_tries_each_full_store_once_before_it_tries_any_again() {
    assert_eq!(seconds_until_the_last_is_asked(9, Error::full("its disk is full")), Some(7));
}

#[test]
fn repair_turns_away_from_stores_that_cannot_reach_the_source_or_keep_failing() {
    assert!(seconds_until_the_last_is_asked(5, Error::conflict("a source didn't answer")).is_some());
    assert!(seconds_until_the_last_is_asked(9, Error::unavailable("its disk is read-only")).is_some());
}

#[test]
fn a_copy_on_a_disk_that_fails_is_made_again_and_is_a_source_for_that() {
    let mut rig = Rig::with_version();
    let CatalogRequest::Heartbeat(mut failing) = report(1, true) else { unreachable!() };
    let failure = Some("Read-only file system".into());
    failing.condition.disk_trouble =
        Some(DiskTrouble { folder: "extents".into(), hangs: false, failure }.into());
    let beats = [CatalogRequest::Heartbeat(failing), report(3, false)];
    rig.pass(22, &beats);
    let (problems, asked) = (rig.status().problems(), rig.asked_stores());
    assert!(
        problems.iter().any(|it| it.ends_with("store1:7400 fails: Read-only file system")),
        "{problems:?}"
    );
    let status = rig.status();
    assert_eq!((status.extents, status.extents_unreported, asked), (1, 1, vec![3]));
}

#[test]
fn a_version_with_two_damaged_copies_is_called_unreadable_only_once_repair_has_failed() {
    let mut rig = Rig::with_version();
    let has = Inventory { damaged: [EXTENT].into_iter().collect(), ..Default::default() };
    let beats = [heartbeat(1, 1, Some(has.clone())), heartbeat(2, 2, Some(has)), report(3, false)];
    rig.pass(3, &beats);
    let status = rig.status();
    assert_eq!((status.extents_unreported, status.unreadable.len(), rig.asked_stores()), (1, 0, vec![1]));
    rig.answer(1, Err(Error::not_found("a chunk is in neither file")));
    rig.pass(2, &beats);
    let status = rig.status();
    assert_eq!((status.extents_unreported, status.unreadable.len()), (0, 1));
}

#[test]
fn a_copy_in_memory_of_a_version_that_asks_for_a_disk_is_repaired() {
    let mut rig = Rig::with_version();
    let [sound, in_memory] = [(); 2].map(|()| [EXTENT].into_iter().collect());
    let unsaved = heartbeat(1, 1, Some(Inventory { sound, in_memory, ..Default::default() }));
    rig.pass(3, &[unsaved, report(2, true), report(3, false)]);
    assert_eq!((rig.status().extents_with_one_copy, rig.asked_stores()), (1, vec![1]));
}

/// Stores 2 and 3 report for some seconds, and each repeats what it was last told of silent stores.
fn pass_without_store_1(rig: &mut Rig, standing: &mut Standing, seconds: u64) {
    for _ in 0..seconds {
        for store in [2, 3] {
            let sound = (store == 2).then_some(EXTENT).into_iter().collect();
            let beat =
                heartbeat_with(store, Some(Inventory { sound, ..Default::default() }), standing.clone());
            standing.silences = guidance(rig, beat).silences;
        }
        rig.pass(1, &[]);
    }
}

#[test]
fn a_stores_silence_adds_up_over_elections() {
    let (mut rig, mut standing) = (Rig::with_version(), Standing::default());
    for _ in 0..3 {
        pass_without_store_1(&mut rig, &mut standing, 7);
        assert_eq!(rig.asked_stores(), []);
        rig.change_leader();
    }
    pass_without_store_1(&mut rig, &mut standing, 3);
    assert_eq!(rig.asked_stores(), [], "the store has time to find the new leader");
    pass_without_store_1(&mut rig, &mut standing, 2);
    assert_eq!(rig.asked_stores(), [3]);
}

#[test]
fn a_store_that_a_new_leader_has_heard_owes_nothing_for_its_earlier_silence() {
    let (mut rig, mut standing) = (Rig::with_version(), Standing::default());
    pass_without_store_1(&mut rig, &mut standing, 19);
    rig.change_leader();
    pass_without_store_1(&mut rig, &mut standing, 1);
    rig.send(report(1, true));
    pass_without_store_1(&mut rig, &mut standing, 19);
    assert_eq!(rig.asked_stores(), []);
}

/// The heartbeat of store 4, which has the address and the disk that store 1 had.
fn renamed(inventory: Inventory) -> CatalogRequest {
    let CatalogRequest::Heartbeat(mut beat) = heartbeat(4, 1, Some(inventory)) else { unreachable!() };
    beat.peer.address = peer(1).address;
    CatalogRequest::Heartbeat(beat)
}

/// Whether the first of these stores is told to free its nameless files within ten seconds.
fn frees_nameless(rig: &mut Rig, beats: &[CatalogRequest]) -> bool {
    (0..10).any(|_| {
        rig.pass(1, &beats[1..]);
        guidance(rig, beats[0].clone()).surplus.nameless
    })
}

#[test]
fn a_store_with_a_new_id_keeps_its_nameless_files_until_repair_is_done() {
    let mut rig = Rig::with_version();
    rig.send(report(1, true));
    let has = |sound: &[ExtentId]| Inventory {
        sound: sound.iter().copied().collect(),
        nameless: true,
        ..Default::default()
    };
    assert!(!frees_nameless(&mut rig, &[renamed(has(&[])), report(2, true)]));
    rig.answer(4, Ok(()));
    assert_eq!(rig.catalog.version_of(FIRST).unwrap().extents[0].holders, [4, 2].map(NodeId).into());
    assert!(frees_nameless(&mut rig, &[renamed(has(&[EXTENT])), report(2, true)]));
}

#[test]
fn nameless_files_stay_until_the_holders_have_read_back_what_they_found_at_their_start() {
    let mut rig = Rig::with_version();
    let has = Inventory { sound: [EXTENT].into_iter().collect(), nameless: true, ..Default::default() };
    let with = |unchecked_files| {
        [
            heartbeat_with(1, Some(has.clone()), Standing { unchecked_files, ..Default::default() }),
            report(2, true),
        ]
    };
    assert!(!frees_nameless(&mut rig, &with(1)));
    assert!(frees_nameless(&mut rig, &with(0)));
}

#[test]
fn a_store_is_told_of_a_delta_that_it_lacks_under_a_new_id_too_and_for_as_long_as_the_version_lives() {
    let mut rig = Rig::with_group(1);
    let closing = Some(Closing { durability: Durability::Disk, ..Default::default() });
    let extents = vec![(0, Placed { is_delta: true, ..placed([1, 2]) })];
    rig.send(CatalogRequest::Receipt(Receipt { publish: FIRST, rank: 0, extents, closing }));
    rig.confirm_all();
    let asking = renamed(Inventory { asks_what_it_lacks: true, ..Default::default() });
    assert_eq!(guidance(&mut rig, asking.clone()).lacking, Some(vec![EXTENT]));

    rig.pass(8, &[asking.clone(), report(2, false), report(3, false)]);
    rig.answer(2, Err(Error::not_found("no source has the delta")));
    rig.pass(2, &[asking.clone(), report(2, false), report(3, false)]);
    assert_eq!(rig.status().unreadable.len(), 1);
    assert_eq!(guidance(&mut rig, asking).lacking, Some(vec![EXTENT]));
}

#[test]
fn a_repair_that_fails_while_a_disk_does_proves_no_loss_and_is_tried_again_at_once() {
    let has = Inventory { damaged: [EXTENT].into_iter().collect(), ..Default::default() };
    let beats = |disk_failures, failure: Option<&str>| {
        let second = heartbeat_with(2, Some(has.clone()), Standing { disk_failures, ..Default::default() });
        let CatalogRequest::Heartbeat(mut second) = second else { unreachable!() };
        let trouble =
            |why: &str| DiskTrouble { folder: "extents".into(), hangs: false, failure: Some(why.into()) };
        second.condition.disk_trouble = failure.map(|why| trouble(why).into());
        [heartbeat(1, 1, Some(has.clone())), CatalogRequest::Heartbeat(second), report(3, false)]
    };
    // The second failure is over between two heartbeats.
    for (during, after) in
        [(beats(0, Some("Input/output error")), beats(0, None)), (beats(0, None), beats(1, None))]
    {
        let mut rig = Rig::with_version();
        rig.pass(3, &during);
        rig.answer(1, Err(Error::not_found("a chunk is in neither file")));
        for _ in 0..3 {
            assert_eq!(rig.ask(CatalogRequest::IsLost(EXTENT)), Ok(CatalogResponse::Lost(false)));
            assert_eq!(rig.status().unreadable, []);
            rig.pass(1, &after);
        }
        assert_eq!(rig.asked_stores(), [1]);
    }
}

#[test]
fn a_version_is_not_called_unreadable_while_a_store_that_is_no_holder_has_it() {
    let mut rig = Rig::with_version();
    for _ in 0..30 {
        rig.pass(1, &[report(3, true)]);
        assert_eq!(rig.status().unreadable, []);
    }
    assert_eq!(rig.asked_stores(), [3]);
}

#[test]
fn a_holder_that_a_new_leader_has_yet_to_hear_leaves_no_other_with_last_copies() {
    let mut rig = Rig::with_version();
    rig.change_leader();
    assert_eq!(Vec::from_iter(rig.status().nodes.iter().map(|node| node.last_copies)), [0, 0, 0]);
}

#[test]
fn a_delta_is_not_lost_before_repair_has_asked_the_store_that_has_its_base() {
    let (mut rig, next) = (Rig::with_version(), ExtentId::from((FIRST.group, 1, 0)));
    let closing = Some(Closing { durability: Durability::Disk, ..Default::default() });
    let extents = vec![(0, Placed { is_delta: true, ..placed([1, 2]) })];
    rig.send(CatalogRequest::Receipt(Receipt { publish: next.publish, rank: 0, extents, closing }));
    rig.confirm_all();
    let has = Inventory { damaged: [EXTENT, next].into_iter().collect(), ..Default::default() };
    let beats = |has_base| {
        [heartbeat(1, 1, Some(has.clone())), heartbeat(2, 2, Some(has.clone())), report(3, has_base)]
    };
    rig.pass(3, &beats(false));
    rig.answer(1, Err(Error::not_found("no source has the base")));
    rig.pass(3, &beats(true));
    assert_eq!(rig.ask(CatalogRequest::IsLost(next)), Ok(CatalogResponse::Lost(false)));
}

#[test]
fn chains_that_have_defeated_repair_leave_its_turns_to_the_others() {
    let mut rig = Rig::with_group(3);
    for (sequence, rank) in (0..4).flat_map(|sequence| (0..3).map(move |rank| (sequence, rank))) {
        let holders = if rank < 2 { [1, 2] } else { [2, 3] };
        rig.send(crate::rig::closing(
            reshard_wire::PublishId { sequence, ..FIRST },
            rank,
            holders,
            Default::default(),
        ));
        rig.confirm_all();
    }
    let all = |indices: std::ops::Range<u32>| {
        (0..4)
            .flat_map(|it| indices.clone().map(move |index| ExtentId::from((FIRST.group, it, index))))
            .collect()
    };
    let has = |sound| Some(Inventory { sound, damaged: all(0..2), ..Default::default() });
    // Store 3 is dead, and only store 1 can take its copies. That is busy with the two damaged chains.
    rig.pass(25, &[heartbeat(1, 1, has(all(0..0))), heartbeat(2, 2, has(all(2..3)))]);
    rig.answer(1, Err(Error::not_found("a chunk is in neither file")));
    let (_, next) = rig.asked.pop().unwrap();
    rig.handle(reshard_leader::Event::Answered(next, Ok(())));
    assert_eq!(rig.catalog.placed(ExtentId::from((FIRST.group, 3, 2))), Some(placed([2, 1])));
}
