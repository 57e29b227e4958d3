//! A catalog with many pins, or past its limit.

use bytes::Bytes;
use reshard_base::{ErrorKind, Hash, Scope};
use reshard_catalog::{Command, Commit};
use reshard_wire::{
    HoldId, PublishId, PublishOptions, Selector,
    change::Change,
    limits::MAX_CATALOG_BYTES,
    message::{CatalogRequest, CatalogResponse},
};

use crate::{
    catalog::{commit, open},
    rig::{FIRST, MODEL, Rig, assert_refused, closing, opening, with_stores},
};

#[test]
fn its_measured_size_is_a_little_over_that_of_its_snapshot() {
    let mut rig = Rig::with_group(1);
    for sequence in 0..1000 {
        let (meta, pin) = (Some("7".repeat(1000)), Some(format!("step-{sequence}")));
        let options = PublishOptions { meta, pin, ..Default::default() };
        rig.send(closing(PublishId { sequence, ..FIRST }, 0, [1, 2], options));
        rig.confirm_all();
    }
    let (measured, stored) = (rig.catalog.bytes(), rig.catalog.to_stored().len() as u64);
    assert!(rig.catalog.models[MODEL].versions.len() == 1000 && (stored..stored * 5 / 4).contains(&measured));
}

/// If each release compared every version with every pin, this would take days.
#[test]
fn a_release_takes_no_longer_with_many_pins() {
    let mut catalog = with_stores();
    catalog.apply(open("a", &[1])).unwrap();
    for sequence in 0..20_000 {
        let options = PublishOptions { pin: Some(format!("step-{sequence}")), ..Default::default() };
        catalog.apply(Command::Commit(Commit { options, ..commit(1, sequence) })).unwrap();
        let (id, selector) = (HoldId(sequence), Selector::Number(1));
        catalog
            .apply(Command::Hold {
                id,
                model: MODEL.into(),
                selector,
                by_node: true,
                tenure: Default::default(),
                credential: None,
            })
            .unwrap();
        catalog.apply(Command::Release(vec![id])).unwrap();
    }
    assert_eq!((catalog.models[MODEL].versions.len(), catalog.holds.len()), (20_000, 0));
}

#[test]
fn past_its_limit_it_takes_no_version_or_pin_until_it_has_shrunk() {
    let (mut rig, layout) = (Rig::with_version(), Bytes::from(vec![0; 1 << 20]));
    let ballast = (0..MAX_CATALOG_BYTES >> 20).map(|place| Hash::of(&place.to_le_bytes()));
    rig.catalog.layouts.extend(ballast.clone().map(|hash| (hash, layout.clone())));
    rig.pass(1, &[]);
    let refused = rig.ask(closing(PublishId { sequence: 1, ..FIRST }, 0, [1, 2], Default::default()));
    assert_refused(refused, ErrorKind::Full, "its limit is 1280 MiB");
    let change = Change::Pin { model: MODEL.into(), version: 1, name: "best".into() };
    assert_refused(rig.ask(CatalogRequest::Change { request: 1.into(), change }), ErrorKind::Full, "`unpin`");
    assert!(rig.status().problems().iter().any(|problem| problem.contains("the catalog has")));
    assert_eq!(
        rig.ask(CatalogRequest::Latest { model: MODEL.into() }),
        Ok(CatalogResponse::Numbers(vec![1]))
    );

    ballast.for_each(|hash| drop(rig.catalog.layouts.remove(&hash)));
    rig.pass(1, &[]);
    rig.send(opening("b", 0, 1, 9));
    rig.send(closing(PublishId { group: 2, sequence: 0 }, 0, [1, 2], Default::default()));
    rig.confirm_all();
    assert_eq!(rig.catalog.latest(MODEL), Some(2));
}

#[test]
fn the_models_of_one_quota_leave_half_of_the_catalog_to_the_others() {
    let pin = |rig: &mut Rig, request: u64| {
        rig.pass(1, &[]);
        let change = Change::Pin { model: MODEL.into(), version: 1, name: format!("pin-{request}") };
        rig.ask(CatalogRequest::Change { request: request.into(), change })
    };
    let set_quota = |rig: &mut Rig, request: u64, models: &str| {
        let change = Change::Quota { models: Scope::of([models]).unwrap(), limit_bytes: Some(u64::MAX) };
        rig.ask(CatalogRequest::Change { request: request.into(), change }).unwrap();
    };
    let mut rig = Rig::with_version();
    let ballast = Bytes::from(vec![0; MAX_CATALOG_BYTES as usize / 2]);
    *rig.catalog.layouts.values_mut().next().unwrap() = ballast;
    set_quota(&mut rig, 11, "other/*");
    pin(&mut rig, 1).unwrap();

    set_quota(&mut rig, 12, MODEL);
    assert_refused(pin(&mut rig, 2), ErrorKind::Full, "half of the catalog");
    assert_refused(rig.ask(crate::reverts::revert(3, 1)), ErrorKind::Full, "half of the catalog");
    let refused = rig.ask(closing(PublishId { sequence: 1, ..FIRST }, 0, [1, 2], Default::default()));
    assert_refused(refused, ErrorKind::Full, "half of the catalog");
}
