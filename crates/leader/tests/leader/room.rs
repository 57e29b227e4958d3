//! What yields its room to a publish or to repair, and what room a drain may take.

use reshard_base::{Error, ErrorKind, NodeId};
use reshard_catalog::{Command, Commit, NewGroup};
use reshard_leader::Event;
use reshard_plan::{DType, Declaration, Layout, Shard};
use reshard_wire::{
    ExtentId, FeatureLevel, FeatureLevels, Fraction, HoldId, HolderId, Inventory, Placed, PublishId,
    Selector, Standing,
    change::{ArchiveChange, Change},
    message::{CatalogRequest, CatalogResponse, Heartbeat, Keeping, Lack},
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

/// Groups 1 and 2 write models "a" and "b". Each has a version of 1 MiB that only its archive or a silent lease keeps.
fn with_two_models(has_archives: bool) -> Rig {
    let mut rig = Rig::new();
    rig.catalog.apply(Command::RaiseLevel { to: FeatureLevel::THIRD }).unwrap();
    let shards = [Shard::whole("w", DType::U8, &[MIB])];
    let layout = Layout::seal(&[Declaration::new(&shards, &[], 1).unwrap()]).unwrap();
    for (id, model) in [(1, "a"), (2, "b")] {
        let mut apply = |command| rig.catalog.apply(command).unwrap();
        let Command::OpenGroup { group, .. } = open(model, &[id, id]) else { unreachable!() };
        let group = NewGroup { model: model.into(), bytes: MIB, layout: layout.hash(), ..group };
        apply(Command::OpenGroup { group, layout: layout.encode().into() });
        let archive = ArchiveChange::Set { url: Some("s3://bucket/x".into()), series: id, every: Some(1) };
        let (retain, archive) = (Some(1), has_archives.then_some(archive));
        let change =
            Change::Configure { model: model.into(), retain, durability: None, copies: None, archive };
        apply(Command::Change { request: id.into(), change });
        apply(Command::Commit(commit(id, 0)));
        if !has_archives {
            let (model, hold) = (model.into(), HoldId::new(HolderId(id as u32), 1));
            rig.ask(CatalogRequest::Resolve {
                model,
                selector: Selector::Latest,
                hold,
                by_node: false,
                heard: None,
            })
            .unwrap();
        }
        rig.catalog.apply(Command::Commit(commit(id, 1))).unwrap();
    }
    rig.pass(if has_archives { 1 } else { 32 }, &beats(0));
    rig.room_without = |store, dead| Ok(if store < 3 { dead.len() as u64 * MIB * 9 / 8 } else { 0 });
    rig
}

/// A rank of model "b" lacks two copies of so many extents, of so many MiB each.
fn lack(extents: u64, mib: u32) -> Lack {
    Lack { len: mib << 20, copies: 2, all_bytes: 2 * extents * u64::from(mib << 20), ..Default::default() }
}

fn versions(rig: &Rig) -> [usize; 2] {
    ["a", "b"].map(|model| rig.catalog.models[model].versions.len())
}

/// Gives the answer, and how many versions each model has then.
fn ask(rig: &mut Rig, lack: Lack) -> (bool, [usize; 2]) {
    let answer = rig.ask(CatalogRequest::MakeRoom { group: 2, lack }).unwrap();
    (answer == CatalogResponse::RoomMayCome(true), versions(rig))
}

#[test]
fn a_publish_waits_for_an_upload_but_takes_no_room_from_a_version_that_waits_for_its_bucket() {
    let rig = &mut with_two_models(true);
    assert_eq!(ask(rig, lack(1, 3)), (false, [2, 2]), "it wouldn't fit after the uploads");
    assert_eq!(ask(rig, lack(1, 1)), (true, [2, 2]));
    for (_, ticket, _) in std::mem::take(&mut rig.uploads) {
        rig.handle(Event::Uploaded(ticket, Err(Error::unavailable("the bucket is dead"))));
    }
    assert_eq!(ask(rig, lack(1, 1)), (false, [2, 2]));
}

#[test]
fn no_lease_yields_to_a_publish_that_would_not_fit_even_then() {
    for (lack, outcome) in
        [(lack(1, 3), (false, [2, 2])), (lack(3, 1), (false, [2, 2])), (lack(2, 1), (true, [1, 1]))]
    {
        assert_eq!(ask(&mut with_two_models(false), lack.clone()), outcome, "{lack:?}");
    }
}

/// Has the first store's heartbeats say this too.
fn tell(rig: &mut Rig, edit: impl FnOnce(&mut Heartbeat)) {
    let mut beats = beats(0);
    let CatalogRequest::Heartbeat(beat) = &mut beats[0] else { unreachable!() };
    edit(beat);
    rig.pass(1, &beats);
}

#[test]
fn a_lease_yields_to_extents_that_fit_only_since_they_shrink() {
    for (group, outcome) in [(2, (true, [1, 1])), (1, (false, [2, 2]))] {
        let rig = &mut with_two_models(false);
        tell(rig, |beat| beat.standing.shrinkage = [(group, Fraction::of(2, 3))].into());
        assert_eq!(ask(rig, lack(1, 3)), outcome);
    }
}

#[test]
fn a_publish_waits_for_the_room_of_a_removed_version_for_as_long_as_a_store_is_freeing_it() {
    let removed = PublishId { group: 1, sequence: 0 };
    let edits: [fn(&mut Heartbeat, PublishId); 2] = [
        |beat, publish| beat.standing.freeing = [publish].into(),
        |beat, publish| {
            let sound = [ExtentId { publish, index: 0 }].into_iter().collect();
            beat.inventory = Some(Inventory { sound, ..Default::default() });
        },
    ];
    for edit in edits {
        let rig = &mut with_two_models(false);
        let holds = rig.catalog.holds.iter().filter(|(_, hold)| hold.model == "a").map(|(id, _)| *id);
        rig.catalog.apply(Command::Release(holds.collect())).unwrap();
        for _ in 0..10 {
            tell(rig, |beat| edit(beat, removed));
            assert_eq!(ask(rig, lack(1, 1)), (true, [1, 2]), "no lease yields meanwhile");
        }
        assert_eq!(ask(rig, lack(1, 3)), (false, [1, 2]));
    }
}

#[test]
fn versions_stay_if_the_stores_would_gain_nothing_by_them() {
    let rig = &mut with_two_models(false);
    rig.room_without = |_, _| Ok(MIB / 2);
    assert_eq!(ask(rig, lack(1, 1)), (false, [2, 2]));
    assert_eq!(ask(rig, lack(1, 0)), (true, [2, 2]));
}

#[test]
fn room_on_one_host_does_not_do_for_two_copies() {
    let rig = &mut with_two_models(false);
    rig.room_without = |store, dead| Ok(dead.len() as u64 * [100 * MIB, MIB, 0][store as usize - 1]);
    assert_eq!(ask(rig, lack(1, 2)), (false, [2, 2]));
}

#[test]
fn a_delta_is_short_only_on_the_stores_that_have_its_chain() {
    for (chain, outcome) in [([1, 3], (false, [2, 2])), ([1, 2], (true, [2, 1]))] {
        let own = Lack { len: 8 << 20, delta: Some((1 << 20, chain.map(NodeId).into())), ..lack(1, 1) };
        assert_eq!(ask(&mut with_two_models(false), own), outcome);
    }
}

#[test]
fn a_version_that_a_revert_shares_frees_nothing() {
    let rig = &mut with_two_models(false);
    let revert = Command::Revert { request: 9.into(), model: "a".into(), version: 1, time_ms: 0 };
    rig.catalog.apply(revert).unwrap();
    assert_eq!(ask(rig, lack(1, 2)), (false, [2, 2]));
}

#[test]
fn the_room_of_a_store_that_the_rank_cannot_reach_does_not_count() {
    let rig = &mut with_two_models(false);
    let host = rig.catalog.stores[&NodeId(2)].host.clone();
    for (silent, may_come) in [(vec![host], false), (vec![], true)] {
        assert_eq!(ask(rig, Lack { silent, ..lack(1, 1) }).0, may_come);
    }
}

#[test]
fn a_store_that_does_not_answer_the_leader_is_waited_for_only_if_its_room_is_needed() {
    let rig = &mut with_two_models(false);
    rig.room_without = |store, dead| {
        if store < 3 { Ok(dead.len() as u64 * MIB) } else { Err(Error::unavailable("it restarts")) }
    };
    assert_eq!(ask(rig, lack(1, 1)), (true, [1, 1]));
    let (other, holders) = (&mut with_two_models(false), vec![rig.catalog.stores[&NodeId(1)].host.clone()]);
    other.room_without = rig.room_without;
    assert_eq!(ask(other, Lack { holders, copies: 1, ..lack(1, 8) }), (true, [2, 2]));
}

#[test]
fn the_publishers_own_model_yields_first_and_another_only_if_that_is_too_little() {
    let rig = &mut with_two_models(false);
    assert_eq!([0, 1].map(|_| ask(rig, lack(1, 1))), [(true, [2, 1]); 2]);
    rig.pass(6, &beats(1));
    assert_eq!(ask(rig, lack(1, 1)), (true, [1, 1]));
}

#[test]
fn a_drain_is_refused_unless_the_others_have_room_beside_the_next_publishes() {
    let drain = |room| {
        let mut rig = with_two_models(true);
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

/// The stores `with_it` have the newest extent of model "b", and one refuses its copy twice. Store 3 runs only for that.
fn refuse_copies(rig: &mut Rig, with_it: [bool; 3], refusing: u64) -> [[usize; 2]; 2] {
    let extent = ExtentId { publish: PublishId { group: 2, sequence: 1 }, index: 0 };
    let mut beats = beats(0)[..refusing.max(2) as usize].to_vec();
    for (beat, has) in beats.iter_mut().zip(with_it) {
        let CatalogRequest::Heartbeat(beat) = beat else { unreachable!() };
        beat.inventory =
            Some(Inventory { sound: has.then_some(extent).into_iter().collect(), ..Default::default() });
    }
    [5, 5].map(|seconds| {
        rig.pass(seconds, &beats);
        rig.answer(refusing, Err(Error::full("no room")));
        versions(rig)
    })
}

#[test]
fn a_lost_copy_that_no_store_has_room_for_makes_its_own_model_yield_if_that_is_enough() {
    for has_archives in [true, false] {
        let rig = &mut with_two_models(has_archives);
        assert_eq!(refuse_copies(rig, [false, true, false], 1), [[2, 2], [2, 1]]);
        let rig = &mut with_two_models(has_archives);
        rig.room_without = |_, dead| Ok(dead.len() as u64 * MIB / 4);
        assert_eq!(refuse_copies(rig, [false, true, false], 1), [[2, 2]; 2]);
    }
}

#[test]
fn only_leases_yield_to_a_further_copy() {
    for (has_archives, kept) in [(true, 2), (false, 1)] {
        let rig = &mut with_two_models(has_archives);
        rig.room_without = |_, dead| Ok(dead.len() as u64 * MIB * 9 / 8);
        let (retain, durability, archive) = Default::default();
        let change = Change::Configure { model: "b".into(), retain, durability, copies: Some(3), archive };
        rig.catalog.apply(Command::Change { request: 9.into(), change }).unwrap();
        assert_eq!(refuse_copies(rig, [true, true, false], 3), [[2, 2], [2, kept]]);
    }
}
