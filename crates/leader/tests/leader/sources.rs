//! Extents with more than two holders, and the places of stores.

use reshard_base::{ErrorKind::InvalidArgument, NodeId};
use reshard_catalog::Catalog;
use reshard_wire::{
    Holders, Place,
    message::{CatalogRequest, Heartbeat},
};

use crate::{
    racks::set_copies,
    rig::{FIRST, MODEL, Rig, assert_refused, closing, heartbeat, register},
    upkeep::report,
};

pub fn receipt_on(holders: Holders<u64>) -> CatalogRequest {
    let CatalogRequest::Receipt(mut receipt) = closing(FIRST, 0, [1, 2], Default::default()) else {
        unreachable!()
    };
    receipt.extents[0].1.holders = holders.map(NodeId);
    CatalogRequest::Receipt(receipt)
}

pub fn holders(rig: &Rig) -> Vec<u64> {
    rig.catalog.version_of(FIRST).unwrap().extents[0].holders.map(|id| id.0).to_vec()
}

pub fn with_three_holders() -> Rig {
    let mut rig = Rig::with_group(1);
    set_copies(&mut rig, 3).unwrap();
    rig.send(receipt_on([1, 2, 3].into()));
    assert_eq!(rig.asked_stores(), [1, 2, 3], "each confirms before the commit");
    rig.confirm_all();
    rig
}

fn beat_of(store: u64, edit: impl FnOnce(&mut Heartbeat)) -> CatalogRequest {
    let CatalogRequest::Heartbeat(mut beat) = heartbeat(store, store, None) else { unreachable!() };
    edit(&mut beat);
    CatalogRequest::Heartbeat(beat)
}

#[test]
fn readers_get_every_source_with_its_place() {
    let (mut rig, place) = (with_three_holders(), Place::new(Some("far"), Some("r7")).unwrap());
    rig.send(beat_of(3, |beat| beat.place = place.clone()));
    // The place is in the log, so it needs neither the leader nor the store.
    let catalog = Catalog::from_stored(&rig.catalog.to_stored()).unwrap();
    let mut extent = catalog.describe(MODEL, 1).unwrap().manifest.located().next().unwrap();
    let places = Vec::from_iter(extent.sources.iter().map(|source| source.place.clone()));
    assert_eq!(places, [Place::default(), Place::default(), place]);
    extent.index = 2;
    assert_eq!(Vec::from_iter(extent.addresses()), ["store3:7400", "store1:7400", "store2:7400"]);
}

#[test]
fn one_of_three_holders_is_replaced_by_a_store_on_none_of_the_others_hosts() {
    let mut rig = with_three_holders();
    rig.catalog.apply(register(4, 3)).unwrap();
    let mut live = vec![report(2, true), report(3, true), heartbeat(4, 3, Some(Default::default()))];
    rig.pass(25, &live);
    assert_eq!(rig.asked_stores(), []);
    assert_eq!(rig.status().extents_with_two_copies(), 1);
    live.push(report(5, false));
    rig.pass(2, &live);
    rig.answer(5, Ok(()));
    assert_eq!(holders(&rig), [5, 2, 3]);
}

#[test]
fn a_receipt_with_under_two_holders_is_refused() {
    for holders in [[].into(), [1].into()] {
        assert_refused(Rig::with_group(1).ask(receipt_on(holders)), InvalidArgument, "doesn't fit");
    }
}
