//! Keeping copies in different racks, and as many as the model asks for.

use reshard_base::{Error, ErrorKind::*, NodeId, Result};
use reshard_catalog::Command;
use reshard_leader::Event;
use reshard_wire::{
    ExtentId, Inventory, Place, PublishId, Standing, VersionState, VoterStatus,
    change::{Change, RequestId},
    limits::MAX_UNSAVED_VERSIONS,
    message::{CatalogRequest, CatalogResponse, Heartbeat},
};

use crate::{
    reverts::{assert_put_off, confirmed, revert},
    rig::{FIRST, MODEL, Rig, assert_refused, closing, placed},
    sources::{holders, receipt_on, with_three_holders},
    upkeep::{guidance, report},
};

fn change(rig: &mut Rig, change: Change) -> Result<CatalogResponse> {
    let made = rig.catalog.changes_made();
    rig.ask(CatalogRequest::Change { request: RequestId { number: made, after: Some(made) }, change })
}

pub fn set_copies(rig: &mut Rig, copies: u32) -> Result<CatalogResponse> {
    change(
        rig,
        Change::Configure {
            model: MODEL.into(),
            retain: None,
            durability: None,
            copies: Some(copies),
            archive: None,
        },
    )
}

/// The heartbeats of stores in these racks. The first two have the version. Rack "far" is at another site.
fn beats(racks: &[&str]) -> Vec<CatalogRequest> {
    let beat = |(store, rack): (u64, &&str)| {
        let CatalogRequest::Heartbeat(beat) = report(store, store <= 2) else { unreachable!() };
        let place = Place::new((*rack == "far").then_some("far"), Some(rack)).unwrap();
        CatalogRequest::Heartbeat(Heartbeat { place, ..beat })
    };
    (1..).zip(racks).map(beat).collect()
}

/// With version 1 on stores 1 and 2, which have passed all its read-backs.
fn committed_among(beats: &[CatalogRequest], copies: u32) -> Rig {
    let mut rig = Rig::with_group(1);
    set_copies(&mut rig, copies).unwrap();
    rig.pass(1, beats);
    rig.send(receipt_on([1, 2].into()));
    rig.confirm_all();
    rig
}

fn state_after(rig: &mut Rig, seconds: u64, beats: &[CatalogRequest]) -> VersionState {
    for _ in 0..seconds {
        rig.pass(1, beats);
        for (_, ticket, _) in std::mem::take(&mut rig.passes) {
            rig.handle(Event::ReadBack(ticket, Ok(Vec::new())));
        }
    }
    rig.catalog.version_of(FIRST).unwrap().info.state
}

#[test]
fn a_version_is_saved_only_once_repair_has_put_its_copies_in_two_racks() {
    let beats = &beats(&["a", "a", "a", "far", "b"]);
    let rig = &mut committed_among(beats, 2);
    assert_eq!((state_after(rig, 5, beats), rig.asked_stores()), (VersionState::Committed, vec![5]));
    assert_eq!(
        rig.status().problems(),
        ["1 of 1 extents have two copies in one rack, until repair has moved one"]
    );
    rig.answer(5, Ok(()));
    assert!(holders(rig).contains(&5) && rig.status().problems().is_empty());
    assert_eq!(state_after(rig, 2, beats), VersionState::Saved);
}

/// [`beats`] in which the store `twin` is on the host of store 1. An empty name is no rack.
fn beats_with_twin(racks: &[&str], twin: usize) -> Vec<CatalogRequest> {
    let mut all = beats(racks);
    let [CatalogRequest::Heartbeat(first), CatalogRequest::Heartbeat(twin)] =
        all.get_disjoint_mut([0, twin - 1]).unwrap()
    else {
        unreachable!()
    };
    twin.host.clone_from(&first.host);
    all
}

#[test]
fn a_store_that_names_no_rack_is_in_that_of_its_host() {
    for racks in [["", "a", "a", "b"], ["a", "a", "", "b"]] {
        let beats = &beats_with_twin(&racks, 3);
        let rig = &mut committed_among(beats, 2);
        assert_eq!((state_after(rig, 5, beats), rig.asked_stores()), (VersionState::Committed, vec![4]));
        rig.answer(4, Ok(()));
        assert_eq!((state_after(rig, 2, beats), rig.status().health()), (VersionState::Saved, "healthy"));
    }
}

#[test]
fn a_drained_store_that_is_down_does_not_keep_its_host_out_of_its_rack() {
    let mut rig = Rig::with_group(1);
    rig.pass(1, &beats_with_twin(&["", "", "", ""], 3));
    rig.catalog.stores.get_mut(&NodeId(1)).unwrap().draining = true;
    rig.catalog.apply(Command::AnnounceRestart(NodeId(1))).unwrap();
    rig.pass(1, &beats_with_twin(&["", "a", "a", "b"], 3)[1..]);
    assert!(rig.catalog.is_crowded(&[placed([2, 3])]) && !rig.catalog.is_crowded(&[placed([3, 4])]));
    assert!(rig.catalog.stores[&NodeId(1)].draining && rig.catalog.restarting.contains(&NodeId(1)));
}

#[test]
fn a_host_whose_stores_name_two_racks_is_no_second_rack_and_fails_the_check() {
    for racks in [["a", "b", "b", "a"], ["b", "b", "a", "a"]] {
        let beats = &beats_with_twin(&racks, 3);
        let rig = &mut committed_among(beats, 2);
        assert_eq!(state_after(rig, 5, &beats[..3]), VersionState::Committed, "the other rack is away");
        rig.answer(4, Err(Error::unavailable("it is away")));
        assert_eq!((state_after(rig, 5, beats), rig.asked_stores()), (VersionState::Committed, vec![4]));
        rig.answer(4, Ok(()));
        assert_eq!((state_after(rig, 2, beats), holders(rig)), (VersionState::Saved, vec![4, 2]));
        let problems = rig.status().problems();
        assert!(problems.len() == 1 && problems[0].contains("name different racks"), "{problems:?}");
        assert!(rig.status().obstacles_to_a_restart().is_empty());
    }
}

#[test]
fn one_rack_will_do_if_the_site_has_no_other() {
    let beats = &beats(&["a", "a", "a", "far"]);
    let rig = &mut committed_among(beats, 2);
    assert_eq!((state_after(rig, 3, beats), rig.asked_stores()), (VersionState::Saved, vec![]));
    assert_eq!(rig.status().health(), "healthy");
}

#[test]
fn saving_waits_for_no_rack_that_is_down_or_fails_to_copy() {
    let beats = &beats(&["a", "a", ""]);
    assert_eq!(state_after(&mut committed_among(beats, 2), 5, &beats[..2]), VersionState::Saved);
    let rig = &mut committed_among(beats, 2);
    assert_eq!(state_after(rig, 2, beats), VersionState::Committed, "a host with no rack is its own");
    rig.answer(3, Err(Error::full("no room")));
    assert_eq!((state_after(rig, 2, beats), rig.status().extents_sharing_a_rack), (VersionState::Saved, 1));
}

#[test]
fn a_lost_copy_is_made_again_at_its_site_and_outside_the_others_rack() {
    let beats = &beats(&["a", "b", "b", "far", "a"]);
    let rig = &mut committed_among(beats, 2);
    rig.pass(22, &beats[1..]);
    assert_eq!(rig.asked_stores(), [5]);
}

#[test]
fn behind_a_full_trail_the_writer_itself_must_place_the_copies() {
    for (racks, copies, redos) in [(["a", "a", "b"], 2, [true, false]), (["a", "b", "c"], 3, [true, true])] {
        let rig = &mut committed_among(&beats(&racks), copies);
        let mut is_redone = |sequence| {
            let call = rig.send(closing(PublishId { sequence, ..FIRST }, 0, [1, 2], Default::default()));
            rig.confirm_all();
            matches!(rig.reply(call), Some(Ok(CatalogResponse::Redo { needs_chains: true, .. })))
        };
        assert!(!(1..MAX_UNSAVED_VERSIONS as u64).any(&mut is_redone));
        assert_eq!([MAX_UNSAVED_VERSIONS as u64; 2].map(is_redone), redos);
    }
}

#[test]
fn the_status_names_a_rack_with_most_voters_if_there_are_three_racks() {
    for (racks, is_named) in [
        (&["a", "a", "b", "c"][..], true),
        (&["a", "a", "b", "b", "far"], false),
        (&["a", "b", "", "a"], false),
        (&["a", "b", "a", ""], false),
    ] {
        let mut rig = Rig::new();
        rig.pass(2, &beats(racks));
        let mut status = rig.status();
        let (address, behind, trouble) = (String::new(), None, None);
        let voter = VoterStatus { id: NodeId(0), address, voting: true, leader: false, behind, trouble };
        status.voters = (1..=3).map(|id| VoterStatus { id: NodeId(id), ..voter.clone() }).collect();
        let named = status.problems().iter().any(|it| it.starts_with(r#"rack "a" has 2 of the 3 voters"#));
        assert_eq!(named, is_named, "{racks:?}");
        assert!(!status.obstacles_to_a_restart().iter().any(|it| it.starts_with("rack")), "no wait ends it");
    }
}

#[test]
fn a_third_copy_goes_to_a_third_rack_before_the_version_is_saved() {
    let beats = &beats(&["a", "b", "a", "c"]);
    let rig = &mut committed_among(beats, 3);
    assert_eq!((state_after(rig, 3, beats), rig.asked_stores()), (VersionState::Committed, vec![4]));
    assert_eq!(rig.status().problems(), ["1 of 1 extents have only two of their three copies within reach"]);
    rig.answer(4, Ok(()));
    assert_eq!((state_after(rig, 2, beats), holders(rig)), (VersionState::Saved, vec![1, 2, 4]));
}

#[test]
fn a_third_copy_holds_up_restarts_unless_every_store_that_could_take_it_is_full() {
    let beats = &beats(&["a", "b", "c", "d"]);
    let rig = &mut committed_among(beats, 3);
    let may_restart = |rig: &mut Rig| {
        let status = rig.status();
        let may = status.obstacles_to_a_restart().is_empty();
        assert_eq!((status.unsaved[0].waits_for_room, status.health()), (may, "degraded"));
        may
    };
    for _ in 0..2 {
        state_after(rig, 1, beats);
        assert!(!may_restart(rig));
        rig.answer(rig.asked_stores()[0], Err(Error::full("no room")));
    }
    assert!(may_restart(rig));
    assert!(rig.status().nodes.iter().map(|it| it.state()).eq(["up", "up", "FULL", "FULL"]));
    // The next attempt takes long, so there may be room by now.
    state_after(rig, 13, beats);
    assert!(!may_restart(rig));
}

#[test]
fn a_third_holder_is_dropped_only_while_the_other_two_serve() {
    let (rig, extent) = (&mut with_three_holders(), ExtentId { publish: FIRST, index: 0 });
    rig.catalog.apply(Command::DropHolders(vec![(extent, NodeId(3))])).unwrap();
    set_copies(rig, 2).unwrap();
    rig.pass(5, &[report(1, true)]);
    assert_eq!(holders(rig), [1, 2, 3]);
    rig.pass(2, &[report(1, true), report(3, true)]);
    assert_eq!(holders(rig), [1, 3]);
}

#[test]
fn the_only_holder_outside_a_rack_is_not_dropped_for_being_away() {
    let beats = beats(&["b", "a", "a"]);
    let (rig, extent) = (&mut committed_among(&beats, 3), ExtentId { publish: FIRST, index: 0 });
    rig.catalog.apply(Command::AddHolder { extent, store: NodeId(3) }).unwrap();
    let CatalogRequest::Heartbeat(third) = report(3, true) else { unreachable!() };
    let third = CatalogRequest::Heartbeat(Heartbeat { place: Place::new(None, Some("a")).unwrap(), ..third });
    let beats = [beats[0].clone(), beats[1].clone(), third];
    rig.pass(10, &beats[1..]);
    set_copies(rig, 2).unwrap();
    rig.pass(3, &beats[1..]);
    assert_eq!(holders(rig), [1, 2, 3]);
    rig.pass(3, &beats);
    assert!(holders(rig).len() == 2 && holders(rig).contains(&1));
}

#[test]
fn three_copies_need_three_hosts_that_take_extents() {
    let rig = &mut Rig::new();
    assert_refused(set_copies(rig, 4), InvalidArgument, "copies is 2 or 3, not 4");
    set_copies(rig, 3).unwrap();
    assert_refused(change(rig, Change::DrainSpare(NodeId(1))), Conflict, "fewer than three hosts");
    set_copies(rig, 2).unwrap();
    change(rig, Change::Drain { node: NodeId(1), draining: true }).unwrap();
    assert_refused(set_copies(rig, 3), Conflict, "the cluster has them on 2");
}

#[test]
fn a_revert_waits_for_the_racks_and_for_a_third_copy() {
    let rig = &mut Rig::with_version();
    rig.pass(2, &beats(&["a", "a", "b"]));
    assert_put_off(Some(rig.ask(revert(7, 1))), "to another rack");
    rig.answer(3, Ok(()));
    assert_eq!(confirmed(rig, revert(7, 1)), Ok(CatalogResponse::Numbers(vec![2])));

    let call = rig.send(revert(8, 1));
    set_copies(rig, 3).unwrap();
    rig.confirm_all();
    assert_put_off(rig.reply(call), "three copies of version 1");
}

#[test]
fn a_writer_that_reaches_only_one_rack_does_not_lengthen_a_full_trail() {
    let rig = &mut committed_among(&beats(&["a", "a", "b"]), 2);
    rig.catalog.apply(Command::RaiseLevel { to: reshard_wire::FeatureLevel::SECOND }).unwrap();
    for sequence in (1..46).flat_map(|sequence| [sequence; 2]) {
        rig.send(closing(PublishId { sequence, ..FIRST }, 0, [1, 2], Default::default()));
        rig.confirm_all();
    }
    assert_eq!(rig.catalog.unsaved().count(), MAX_UNSAVED_VERSIONS);
    assert_eq!(rig.catalog.is_saved(MODEL, 46, None), Ok(false));
}

#[test]
fn a_copy_outside_the_holders_one_rack_is_kept_and_becomes_a_holder() {
    let mut beats = beats(&["a", "a", "b", "b"]);
    let (CatalogRequest::Heartbeat(beat), CatalogRequest::Heartbeat(has_it)) =
        (&mut beats[3], report(4, true))
    else {
        unreachable!()
    };
    beat.inventory = has_it.inventory;
    let rig = &mut committed_among(&beats, 2);
    for _ in 0..10 {
        rig.pass(1, &beats[..3]);
        rig.asked_stores()
            .into_iter()
            .filter(|store| *store <= 2)
            .for_each(|store| rig.answer(store, Ok(())));
        assert_eq!(guidance(rig, beats[3].clone()).surplus.extents, []);
    }
    assert_eq!(rig.asked_stores(), [4]);
}

#[test]
fn a_drain_waits_for_a_full_store_where_any_other_would_put_all_copies_in_one_rack() {
    let beats = &beats(&["a", "b", "a", "b"]);
    let rig = &mut committed_among(beats, 2);
    assert_eq!(state_after(rig, 3, beats), VersionState::Saved);
    change(rig, Change::Drain { node: NodeId(2), draining: true }).unwrap();
    for _ in 0..4 {
        rig.pass(5, beats);
        assert_eq!(rig.asked_stores(), [4]);
        rig.answer(4, Err(Error::full("no room")));
    }
    change(rig, Change::Drain { node: NodeId(4), draining: true }).unwrap();
    rig.pass(5, beats);
    assert_eq!(rig.asked_stores(), [3], "the site has no other rack now");
}

#[test]
fn a_slow_holder_keeps_its_copy_where_any_other_store_is_in_the_other_rack() {
    for (spare, asked) in [("a", vec![]), ("b", vec![3])] {
        let beats = &beats(&["a", "b", spare]);
        let rig = &mut Rig::with_group(1);
        rig.pass(1, beats);
        rig.commit_unproven(0, [1, 2]);
        rig.await_first();
        rig.read_back(1, &[]);
        rig.pass(8, beats);
        assert_eq!(rig.asked_stores(), asked);
    }
}

#[test]
fn repair_leaves_a_chain_to_a_store_that_is_back_only_if_levelling_returns_it() {
    // Store 2 has the chain's base, and store 4 is in its rack.
    for (is_short, asked) in [(false, 2), (true, 4)] {
        let mut beats = beats(&["a", "b", "a", "b"]);
        let rig = &mut Rig::with_group(1);
        rig.pass(1, &beats);
        let CatalogRequest::Receipt(mut receipt) = receipt_on([1, 2].into()) else { unreachable!() };
        receipt.extents[0].1.is_delta = true;
        rig.send(CatalogRequest::Receipt(receipt));
        rig.confirm_all();
        state_after(rig, 3, &beats);
        rig.pass(22, &[beats[0].clone(), beats[2].clone()]);
        rig.answer(3, Ok(()));
        for (store, beat) in (1..).zip(&mut beats) {
            let CatalogRequest::Heartbeat(beat) = beat else { unreachable!() };
            let sound = (store % 2 == 1).then_some(ExtentId { publish: FIRST, index: 0 });
            beat.inventory = Some(Inventory { sound: sound.into_iter().collect(), ..Default::default() });
            let (is_short, room_bytes) = (is_short && store == 2, 1 << 20);
            beat.standing = Standing { is_short, room_bytes, ..Default::default() }.into();
        }
        rig.pass(23, &beats);
        assert_eq!(rig.asked_stores(), [asked]);
        rig.answer(asked, Ok(()));
        assert_eq!(rig.status().extents_sharing_a_rack, 0);
    }
}
