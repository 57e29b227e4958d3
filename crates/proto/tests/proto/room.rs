//! What yields its room to a publish, and what room a drain may take.

use reshard_base::{Error, ErrorKind, NodeId};
use reshard_proto::{
    ExtentId, FeatureLevel, FeatureLevels, Footprint, Inventory, Placed, PublishId, Standing,
    catalog::{ArchiveChange, Change, Command, Commit, NewGroup},
    message::{CatalogRequest, CatalogResponse, Keeping, Lack},
};

use crate::{
    catalog::{commit, open},
    rig::{FIRST, MODEL, Rig, assert_refused, heartbeat, heartbeat_with, placed},
};

const MIB: u64 = 1 << 20;

/// Of three stores of 16 MiB, which have so many left.
fn beats(room: u64) -> Vec<CatalogRequest> {
    let standing = Standing { capacity_bytes: 16 * MIB, room_bytes: room * MIB, ..Default::default() };
    let beat = |store| {
        let CatalogRequest::Heartbeat(mut beat) = heartbeat_with(store, None, standing.clone()) else {
            unreachable!()
        };
        beat.condition.feature_levels = FeatureLevels::own();
        CatalogRequest::Heartbeat(beat)
    };
    (1..=3).map(beat).collect()
}

/// Groups 1 and 2 write models "a" and "b", with two ranks. Each has a version of 1 MiB that only its archive keeps.
fn with_two_archives() -> Rig {
    let mut rig = Rig::new();
    let mut apply = |command| rig.catalog.apply(command).unwrap();
    apply(Command::RaiseLevel { to: FeatureLevel::SECOND });
    for (id, model) in [(1, "a"), (2, "b")] {
        let Command::OpenGroup { group, layout } = open(model, &[id, id]) else { unreachable!() };
        apply(Command::OpenGroup { group: NewGroup { model: model.into(), bytes: MIB, ..group }, layout });
        let archive =
            Some(ArchiveChange::Set { url: Some("s3://bucket/x".into()), series: id, every: Some(1) });
        let change = Change::Configure {
            model: model.into(),
            retain: Some(1),
            durability: None,
            copies: None,
            archive,
        };
        apply(Command::Change { request: id.into(), change });
        (0..2).for_each(|sequence| _ = apply(Command::Commit(commit(id, sequence))));
    }
    rig.pass(1, &beats(0));
    rig
}

/// A rank of model "b" lacks so many MiB, in extents of that many. Gives the answer, and how many versions each model has then.
fn ask(rig: &mut Rig, rank: u32, all: u64, extent: u64) -> (bool, [usize; 2]) {
    let lack = Lack { rank, bytes: all * MIB, extent_bytes: extent * MIB, copies: 2, ..Default::default() };
    let may_come =
        rig.ask(CatalogRequest::MakeRoom { group: 2, lack }) == Ok(CatalogResponse::RoomMayCome(true));
    (may_come, ["a", "b"].map(|model| rig.catalog.models[model].versions.len()))
}

#[test]
fn nothing_yields_to_a_publish_that_would_not_fit_even_then() {
    assert_eq!(ask(&mut with_two_archives(), 0, 4, 3), (false, [2, 2]), "no store could take the extent");
    let rig = &mut with_two_archives();
    assert_eq!(ask(rig, 0, 4, 1), (true, [2, 2]), "one rank alone would fit");
    assert_eq!(ask(rig, 1, 4, 1), (false, [2, 2]));
}

/// Model "a" has eight small deltas more, of which every second one has been removed.
fn with_sparse_versions() -> Rig {
    let mut rig = with_two_archives();
    for sequence in 2..10 {
        let extents = vec![Placed { is_delta: true, ..placed([1, 2]) }];
        let footprint = Some(Footprint { stored_bytes: 1 << 14, ..Default::default() });
        rig.catalog.apply(Command::Commit(Commit { extents, footprint, ..commit(1, sequence) })).unwrap();
    }
    for version in [4, 6, 8] {
        let change = Change::Remove { model: "a".into(), version: Some(version) };
        rig.catalog.apply(Command::Change { request: version.into(), change }).unwrap();
    }
    rig
}

#[test]
fn versions_that_share_a_base_free_it_only_once() {
    let rig = &mut with_sparse_versions();
    let kept = rig.catalog.models["a"].versions.len();
    assert_eq!([0, 1].map(|rank| ask(rig, rank, 12, 1)), [(false, [kept, 2]); 2]);
}

/// It is expected to fail: see `journal/bugs/hopeless-publish-still-deletes-due-versions.md`.
#[test]
#[should_panic(expected = "would yield in vain")]
fn a_base_that_a_retained_version_rests_on_counts_as_no_room() {
    assert!(!ask(&mut with_sparse_versions(), 0, 4, 1).0, "they would yield in vain");
}

#[test]
fn the_room_of_a_store_that_the_rank_cannot_reach_does_not_count() {
    let rig = &mut with_two_archives();
    rig.pass(1, &beats(16)[2..]);
    let host = rig.catalog.stores[&NodeId(3)].host.clone();
    for (silent, may_come) in [(vec![host], false), (vec![], true)] {
        let lack = Lack { bytes: 12 * MIB, extent_bytes: MIB, copies: 1, silent, ..Default::default() };
        assert_eq!(
            rig.ask(CatalogRequest::MakeRoom { group: 2, lack }),
            Ok(CatalogResponse::RoomMayCome(may_come))
        );
    }
}

#[test]
fn the_publishers_own_model_yields_first_and_another_only_if_that_is_too_little() {
    let rig = &mut with_two_archives();
    ask(rig, 0, 1, 1);
    assert_eq!([1, 0].map(|rank| ask(rig, rank, 1, 1)), [(true, [2, 1]); 2]);
    rig.pass(6, &beats(1));
    assert_eq!(ask(rig, 0, 3, 1), (true, [1, 1]));
}

#[test]
fn a_drain_is_refused_unless_the_others_have_room_beside_the_next_publishes() {
    let drain = |room| {
        let mut rig = with_two_archives();
        let call =
            rig.send(CatalogRequest::Change { request: 9.into(), change: Change::DrainSpare(NodeId(1)) });
        rig.pass(3, &beats(room));
        rig.reply(call).unwrap()
    };
    // Store 2 has the other copies, so only store 3 can take any.
    assert_refused(drain(8), ErrorKind::Conflict, "have room for");
    assert_eq!(drain(9), Ok(CatalogResponse::Done));
}

#[test]
fn a_keeper_is_told_of_a_removed_version_on_which_the_next_does_not_rest() {
    for is_delta in [false, true] {
        let mut rig = Rig::with_version();
        let extents = vec![Placed { is_delta, ..placed([1, 2]) }];
        rig.catalog.apply(Command::Commit(Commit { extents, ..commit(1, 1) })).unwrap();
        let change = Change::Remove { model: MODEL.into(), version: Some(1) };
        rig.catalog.apply(Command::Change { request: 1.into(), change }).unwrap();
        let CatalogRequest::Heartbeat(mut beat) = heartbeat(3, 3, None) else { unreachable!() };
        beat.keeping.insert(MODEL.into(), Keeping { publishes: vec![FIRST], ..Default::default() });
        let Ok(CatalogResponse::Guidance(guidance)) = rig.ask(CatalogRequest::Heartbeat(beat)) else {
            panic!()
        };
        let news = &guidance.keepers[MODEL];
        assert_eq!((news.gone.len(), news.needless.is_empty()), (1, is_delta));
    }
}

#[test]
fn a_copy_that_no_store_has_room_for_makes_its_own_model_yield() {
    let rig = &mut with_two_archives();
    let extent = ExtentId { publish: PublishId { group: 2, sequence: 1 }, index: 0 };
    // Store 1 has lost its copy, and store 3 is down.
    let mut beats = beats(0)[..2].to_vec();
    for (beat, has) in beats.iter_mut().zip([None, Some(extent)]) {
        let CatalogRequest::Heartbeat(beat) = beat else { unreachable!() };
        beat.inventory = Some(Inventory { sound: has.into_iter().collect(), ..Default::default() });
    }
    let versions = [5, 5].map(|seconds| {
        rig.pass(seconds, &beats);
        rig.answer(1, Err(Error::full("no room")));
        ["a", "b"].map(|model| rig.catalog.models[model].versions.len())
    });
    assert_eq!(versions, [[2, 2], [2, 1]]);
}
