//! What yields its room to a publish, and what room a drain may take.

use reshard_base::{Error, ErrorKind, NodeId};
use reshard_catalog::{Command, Commit, NewGroup};
use reshard_plan::{DType, Declaration, Layout, Shard};
use reshard_wire::{
    ExtentId, FeatureLevel, FeatureLevels, Footprint, Inventory, Placed, PublishId, Standing,
    change::{ArchiveChange, Change},
    message::{CatalogRequest, CatalogResponse, Keeping, Lack, Unstored},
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
    let shards = [Shard::whole("w", DType::U8, &[MIB])];
    let layout = Layout::seal(&[Declaration::new(&shards, &[], 1).unwrap()]).unwrap();
    for (id, model) in [(1, "a"), (2, "b")] {
        let Command::OpenGroup { group, .. } = open(model, &[id, id]) else { unreachable!() };
        let group = NewGroup { model: model.into(), bytes: MIB, layout: layout.hash(), ..group };
        apply(Command::OpenGroup { group, layout: layout.encode().into() });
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
    rig.room_without = |store, dead| Ok(if store < 3 { dead.len() as u64 * MIB * 9 / 8 } else { 0 });
    rig
}

/// A rank of model "b" lacks two copies of extents of so many MiB.
fn lack(rank: u32, extents: &[u32]) -> Lack {
    let extents = extents.iter().map(|mib| Unstored { len: mib << 20, copies: 2, ..Default::default() });
    Lack { rank, extents: extents.collect(), ..Default::default() }
}

/// Gives the answer, and how many versions each model has then.
fn ask(rig: &mut Rig, lack: Lack) -> (bool, [usize; 2]) {
    let may_come =
        rig.ask(CatalogRequest::MakeRoom { group: 2, lack }).unwrap() != CatalogResponse::RoomMayCome(false);
    (may_come, ["a", "b"].map(|model| rig.catalog.models[model].versions.len()))
}

/// The same while the other rank lacks next to nothing. Both must get one answer.
fn ask_alone(rig: &mut Rig, own: Lack) -> (bool, [usize; 2]) {
    let (first, last) = (ask(rig, own), ask(rig, lack(1, &[0])));
    assert_eq!(first.0, last.0, "the ranks' answers differ");
    last
}

#[test]
fn nothing_yields_to_a_publish_that_would_not_fit_even_then() {
    assert_eq!(
        ask(&mut with_two_archives(), lack(0, &[3])),
        (false, [2, 2]),
        "no store could take the extent"
    );
    let rig = &mut with_two_archives();
    for _ in 0..6 {
        rig.pass(5, &beats(0));
        assert_eq!(ask(rig, lack(0, &[2])), (true, [2, 2]), "one rank alone would fit");
    }
    assert_eq!(ask(rig, lack(1, &[2])), (false, [2, 2]));
}

#[test]
fn the_extents_of_one_rank_must_fit_together() {
    for (count, may_come, kept) in [(2, true, 1), (3, false, 2), (12, false, 2)] {
        let rig = &mut with_two_archives();
        // A rank can't lack more extents than its group has.
        let Command::OpenGroup { group, layout } = open("c", &[3]) else { unreachable!() };
        let group = NewGroup { model: "c".into(), extents: std::iter::once(0..12).collect(), ..group };
        rig.catalog.apply(Command::OpenGroup { group, layout }).unwrap();
        let answer = rig.ask(CatalogRequest::MakeRoom { group: 3, lack: lack(0, &vec![1; count]) });
        assert_eq!(answer, Ok(CatalogResponse::RoomMayCome(may_come)), "{count} extents");
        assert_eq!(["a", "b"].map(|model| rig.catalog.models[model].versions.len()), [kept; 2]);
    }
}

#[test]
fn versions_that_share_a_base_free_it_only_once() {
    // Model "a" gets eight small deltas more, of which every second one is removed.
    let rig = &mut with_two_archives();
    for sequence in 2..10 {
        let extents = vec![Placed { is_delta: true, ..placed([1, 2]) }];
        let footprint = Some(Footprint { stored_bytes: 1 << 14, ..Default::default() });
        rig.catalog.apply(Command::Commit(Commit { extents, footprint, ..commit(1, sequence) })).unwrap();
    }
    for version in [4, 6, 8] {
        let change = Change::Remove { model: "a".into(), version: Some(version) };
        rig.catalog.apply(Command::Change { request: version.into(), change }).unwrap();
    }
    // Only each model's first version frees a base. The newest rests on the second's.
    rig.room_without = |store, dead| {
        let bytes = dead.iter().map(|it| if it.sequence == 0 { MIB * 9 / 8 } else { 1 << 14 });
        Ok(if store < 3 { bytes.sum() } else { 0 })
    };
    let kept = rig.catalog.models["a"].versions.len();
    assert_eq!(ask_alone(rig, lack(0, &[3])), (false, [kept, 2]));
    assert_eq!(ask_alone(rig, lack(0, &[2])), (true, [1, 1]));
}

#[test]
fn nothing_yields_until_a_rank_that_is_minutes_late_has_asked() {
    for (mib, outcome) in [(2, (false, [2, 2])), (0, (true, [1, 1]))] {
        let rig = &mut with_two_archives();
        for _ in 0..60 {
            rig.pass(5, &beats(0));
            let answer = rig.ask(CatalogRequest::MakeRoom { group: 2, lack: lack(0, &[2]) });
            assert_eq!(answer, Ok(CatalogResponse::RanksAwaited));
        }
        assert_eq!(ask(rig, lack(1, &[mib])), outcome);
    }
}

#[test]
fn a_process_that_is_all_ranks_need_ask_only_once() {
    let all = Lack { is_of_group: true, ..lack(1, &[1]) };
    assert_eq!(ask(&mut with_two_archives(), all), (true, [2, 1]));
}

#[test]
fn a_delta_needs_room_for_its_third_copy_too() {
    let rig = &mut with_three_copies();
    assert_eq!(ask_alone(rig, sparse_lack()), (false, [2, 2]));
    rig.room_without = |_, dead| Ok(dead.len() as u64 * MIB * 9 / 8);
    assert_eq!(ask_alone(rig, sparse_lack()), (true, [2, 1]));
}

/// It is expected to fail: see `journal/bugs/hopeless-publish-still-deletes-due-versions.md`.
#[test]
#[should_panic(expected = "have yielded in vain")]
fn versions_stay_if_a_store_that_is_away_comes_back_without_room() {
    let rig = &mut with_three_copies();
    let silent = vec![rig.catalog.stores[&NodeId(3)].host.clone()];
    ask(rig, lack(1, &[0]));
    ask(rig, Lack { silent, ..sparse_lack() });
    rig.pass(6, &beats(0));
    assert_eq!(ask(rig, sparse_lack()).1, [2, 2], "they have yielded in vain");
}

fn with_three_copies() -> Rig {
    let mut rig = with_two_archives();
    let (retain, durability, archive) = Default::default();
    let change = Change::Configure { model: "b".into(), retain, durability, copies: Some(3), archive };
    rig.catalog.apply(Command::Change { request: 9.into(), change }).unwrap();
    rig
}

/// A delta of 1 MiB, whose chain all three stores have.
fn sparse_lack() -> Lack {
    let mut own = lack(0, &[8]);
    own.extents[0].delta = Some((1 << 20, [1, 2, 3].map(NodeId).into()));
    own
}

#[test]
fn versions_stay_if_the_stores_would_gain_nothing_by_them() {
    let rig = &mut with_two_archives();
    rig.room_without = |_, _| Ok(MIB / 2);
    assert_eq!(ask_alone(rig, lack(0, &[1])), (false, [2, 2]));
    assert_eq!(ask_alone(rig, lack(0, &[0])), (true, [2, 2]));
}

#[test]
fn room_on_one_host_does_not_do_for_two_copies() {
    let rig = &mut with_two_archives();
    rig.room_without = |store, dead| Ok(dead.len() as u64 * [100 * MIB, MIB, 0][store as usize - 1]);
    assert_eq!(ask_alone(rig, lack(0, &[2])), (false, [2, 2]));
}

#[test]
fn a_delta_is_short_only_on_the_stores_that_have_its_chain() {
    for (chain, outcome) in [([1, 3], (false, [2, 2])), ([1, 2], (true, [2, 1]))] {
        let mut own = lack(0, &[8]);
        own.extents[0].delta = Some((1 << 20, chain.map(NodeId).into()));
        assert_eq!(ask_alone(&mut with_two_archives(), own), outcome);
    }
}

#[test]
fn a_version_that_a_revert_shares_frees_nothing() {
    let rig = &mut with_two_archives();
    let revert = Command::Revert { request: 9.into(), model: "a".into(), version: 1, time_ms: 0 };
    rig.catalog.apply(revert).unwrap();
    assert_eq!(ask_alone(rig, lack(0, &[3])), (false, [3, 2]));
}

#[test]
fn the_room_of_a_store_that_the_rank_cannot_reach_does_not_count() {
    let rig = &mut with_two_archives();
    let host = rig.catalog.stores[&NodeId(2)].host.clone();
    for (silent, may_come) in [(vec![host], false), (vec![], true)] {
        assert_eq!(ask(rig, Lack { silent, ..lack(0, &[1]) }).0, may_come);
    }
}

#[test]
fn a_store_that_does_not_answer_the_leader_is_waited_for_only_if_its_room_is_needed() {
    let rig = &mut with_two_archives();
    rig.room_without = |store, dead| {
        if store < 3 { Ok(dead.len() as u64 * MIB) } else { Err(Error::unavailable("it restarts")) }
    };
    assert_eq!(ask_alone(rig, lack(0, &[1])), (true, [1, 1]));
    let (other, mut own) = (&mut with_two_archives(), lack(0, &[8]));
    (other.room_without, own.extents[0].copies) = (rig.room_without, 1);
    own.extents[0].holders = vec![other.catalog.stores[&NodeId(1)].host.clone()];
    assert_eq!(ask_alone(other, own), (true, [2, 2]));
}

#[test]
fn the_publishers_own_model_yields_first_and_another_only_if_that_is_too_little() {
    let rig = &mut with_two_archives();
    assert_eq!([0, 1].map(|_| ask_alone(rig, lack(0, &[1]))), [(true, [2, 1]); 2]);
    rig.pass(6, &beats(1));
    assert_eq!(ask(rig, lack(0, &[1])), (true, [1, 1]));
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
