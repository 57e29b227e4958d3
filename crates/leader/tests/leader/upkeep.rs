//! What the leader does as time passes: freeing and repair.

use reshard_base::{Error, NodeId};
use reshard_wire::{
    ExtentId, Inventory,
    change::Change,
    message::{CatalogRequest, CatalogResponse, Guidance},
};

use crate::rig::{FIRST, Rig, heartbeat, peer, placed};

/// The heartbeat of a store that has the first publish's extent, or nothing.
pub fn report(store: u64, has_it: bool) -> CatalogRequest {
    let sound = has_it.then_some(ExtentId { publish: FIRST, index: 0 }).into_iter().collect();
    heartbeat(store, store, Some(Inventory { sound, ..Default::default() }))
}

pub fn guidance(rig: &mut Rig, heartbeat: CatalogRequest) -> Guidance {
    let Ok(CatalogResponse::Guidance(guidance)) = rig.ask(heartbeat) else { panic!("no guidance") };
    guidance
}

#[track_caller]
fn assert_holders(rig: &Rig, holders: [u64; 2]) {
    assert_eq!(*rig.catalog.version_of(FIRST).unwrap().extents, [placed(holders)]);
}

#[test]
fn only_a_committed_entry_frees_bytes() {
    let mut rig = Rig::new();
    rig.pass(200, &[report(1, true)]);
    assert_eq!(guidance(&mut rig, report(1, true)).free, [], "its group is unknown");

    let mut rig = Rig::with_group(1);
    let attend =
        CatalogRequest::Attend { group: 1, rank: 0, stores: Default::default(), own_store: None, site: None };
    rig.pass(200, &[report(1, true), attend]);
    rig.stalled = true;
    rig.send(CatalogRequest::Leave {
        group: 1,
        rank: 0,
        reason: "has left".into(),
        code: Default::default(),
        lacks_room: false,
        ends_launch: false,
    });
    assert_eq!(guidance(&mut rig, report(1, true)).free, []);
    rig.resume();
    assert_eq!(guidance(&mut rig, report(1, true)).free, [FIRST]);
}

#[test]
fn a_store_is_asked_again_for_an_inventory_that_may_be_stale() {
    let (mut rig, unchanged) = (Rig::with_version(), heartbeat(1, 1, None));
    assert!(guidance(&mut rig, unchanged.clone()).send_inventory);
    assert!(!guidance(&mut rig, report(1, true)).send_inventory);
    rig.pass(15, std::slice::from_ref(&unchanged));
    assert!(!guidance(&mut rig, unchanged.clone()).send_inventory);
    rig.pass(1, &[]);
    assert!(guidance(&mut rig, unchanged).send_inventory);
}

#[test]
fn a_silent_store_is_replaced_only_after_the_new_copy_is_safe() {
    let (mut rig, others) = (Rig::with_version(), [report(2, true), report(3, false)]);
    rig.pass(20, &others);
    assert_eq!(rig.asked_stores(), []);
    rig.pass(1, &others);
    rig.answer(3, Err(Error::full("its disk is full")));
    rig.pass(2, &others);
    assert_eq!(rig.asked_stores(), [], "a store that failed rests");
    rig.pass(3, &others);
    assert_eq!(rig.asked_stores(), [3]);
    assert_holders(&rig, [1, 2]);
    rig.answer(3, Ok(()));
    assert_holders(&rig, [3, 2]);
}

#[test]
fn a_store_that_returns_as_a_mere_stager_is_replaced() {
    let mut rig = Rig::with_version();
    let CatalogRequest::Heartbeat(mut stager) = heartbeat(1, 1, None) else { unreachable!() };
    stager.store = false;
    let live = [CatalogRequest::Heartbeat(stager), report(2, true), report(3, false)];
    rig.send(report(1, true));
    rig.pass(20, &live);
    let Ok(CatalogResponse::Status(status)) = rig.ask(CatalogRequest::Status) else { panic!("no status") };
    assert_eq!((status.extents_with_one_copy, status.roles(&status.nodes[0])), (1, "stager".into()));
    assert_eq!(rig.asked_stores(), []);
    rig.pass(2, &live);
    rig.answer(3, Ok(()));
    assert_holders(&rig, [3, 2]);
}

#[test]
fn a_store_that_lost_its_copy_gets_it_back() {
    let mut rig = Rig::with_version();
    rig.pass(5, &[report(1, false), report(2, true), report(3, false)]);
    assert_eq!(rig.asked_stores(), [1]);
    rig.answer(1, Ok(()));
    rig.pass(5, &[report(1, true), report(2, true), report(3, false)]);
    assert_eq!(rig.asked_stores(), []);
    assert_holders(&rig, [1, 2]);
}

#[test]
fn a_drained_store_gives_its_copies_away() {
    let mut rig = Rig::with_version();
    rig.send(CatalogRequest::Change {
        request: 1.into(),
        change: Change::Drain { node: NodeId(2), draining: true },
    });
    rig.pass(2, &[report(1, true), report(2, true), report(3, false)]);
    rig.answer(3, Ok(()));
    assert_holders(&rig, [1, 2]);
    // The copy that stays is read back first.
    rig.answer(1, Ok(()));
    assert_holders(&rig, [1, 3]);
}

#[test]
fn copies_that_end_up_on_one_host_are_parted() {
    let mut rig = Rig::with_version();
    rig.pass(2, &[report(1, true), heartbeat(2, 1, None), report(3, false)]);
    rig.answer(3, Ok(()));
    assert_holders(&rig, [1, 3]);
}

#[test]
fn a_wiped_store_is_forgotten_once_its_successor_has_its_copies() {
    let mut rig = Rig::with_version();
    let CatalogRequest::Heartbeat(mut successor) = report(1, false) else { unreachable!() };
    successor.peer.id = NodeId(4);
    let live = [CatalogRequest::Heartbeat(successor), report(2, true)];
    rig.send(report(1, true));
    rig.pass(5, &live);
    rig.answer(4, Ok(()));
    rig.pass(2, &live);
    assert_holders(&rig, [4, 2]);
    let Ok(CatalogResponse::Status(status)) = rig.ask(CatalogRequest::Status) else { panic!("no status") };
    assert_eq!(status.nodes.iter().map(|node| node.id.0).collect::<Vec<_>>(), [2, 3, 4]);
}

#[test]
fn stores_that_move_to_the_holders_addresses_are_not_their_successors() {
    let mut rig = Rig::with_version();
    let empty_at = |store, address| {
        let CatalogRequest::Heartbeat(mut beat) = report(store, false) else { unreachable!() };
        beat.peer.address = peer(address).address;
        CatalogRequest::Heartbeat(beat)
    };
    rig.send(report(4, false));
    let is_lost = CatalogRequest::IsLost(ExtentId { publish: FIRST, index: 0 });
    for _ in 0..2 {
        rig.pass(30, &[empty_at(3, 1), empty_at(4, 2)]);
        assert_eq!(rig.ask(is_lost.clone()), Ok(CatalogResponse::Lost(false)));
        rig.change_leader();
    }

    // Once the holders have been seen at other addresses, new stores there do succeed them.
    rig.pass(1, &[empty_at(1, 3), empty_at(2, 4)]);
    rig.pass(30, &[empty_at(3, 1), empty_at(4, 2), empty_at(5, 3), empty_at(6, 4)]);
    assert_eq!(rig.ask(is_lost), Ok(CatalogResponse::Lost(true)));
}

#[test]
fn a_displaced_store_that_returns_to_its_own_address_loses_the_mark() {
    let mut rig = Rig::with_version();
    let CatalogRequest::Heartbeat(mut moved) = report(3, false) else { unreachable!() };
    moved.peer.address = peer(1).address;
    rig.pass(2, &[CatalogRequest::Heartbeat(moved)]);
    assert!(rig.catalog.displaced.contains(&peer(1).id));
    rig.pass(2, &[report(3, false), report(1, true)]);
    assert!(rig.catalog.displaced.is_empty());
}

#[test]
fn what_a_holder_says_of_its_base_reaches_the_other_holder_once() {
    let rig = &mut Rig::with_version();
    let extent = ExtentId { publish: FIRST, index: 0 };
    let note = reshard_wire::BaseNote { extent, base: FIRST, is_coded: true };
    let mut beat = |store, bases| {
        let standing = reshard_wire::Standing { bases, ..Default::default() };
        guidance(rig, crate::rig::heartbeat_with(store, None, standing)).twins_bases
    };
    assert_eq!([beat(3, vec![note]), beat(2, vec![]), beat(1, vec![note])], [[]; 3], "store 3 is no holder");
    assert_eq!([beat(3, vec![]), beat(2, vec![]), beat(2, vec![])], [vec![], vec![note], vec![]]);
}

#[test]
fn a_new_leader_gives_the_stores_time_to_find_it_before_writers_leave_them() {
    let rig = &mut Rig::with_version();
    rig.change_leader();
    let mut alive_after = |seconds| {
        rig.pass(seconds, &[report(1, true)]);
        let attend = CatalogRequest::Attend {
            group: 1,
            rank: 0,
            stores: Default::default(),
            own_store: None,
            site: None,
        };
        let call = rig.send(attend);
        rig.tick(1);
        let Some(Ok(CatalogResponse::Attended { stores: Some(stores), .. })) = rig.reply(call) else {
            panic!()
        };
        stores.0.iter().filter(|store| store.alive).count()
    };
    assert_eq!([alive_after(5), alive_after(5)], [3, 1]);
}
