//! What the leader keeps apart between credentials for different models.

use reshard_base::{ErrorKind, Scope};
use reshard_catalog::{Command, NewGroup};
use reshard_leader::Event;
use reshard_wire::{
    HoldId, HolderId, PublishId, Selector, StagingReport, Standing,
    message::{CatalogRequest, CatalogResponse, Subject},
};

use crate::rig::{FIRST, MODEL, Rig, assert_refused, heartbeat, heartbeat_with};

fn own() -> Scope {
    Scope::of([MODEL]).unwrap()
}

fn other() -> Scope {
    Scope::of(["other/*"]).unwrap()
}

fn resolve(model: &str, hold: HoldId) -> CatalogRequest {
    CatalogRequest::Resolve {
        model: model.into(),
        selector: Selector::Latest,
        hold,
        by_node: true,
        heard: None,
    }
}

#[test]
fn another_scope_can_neither_renew_a_hold_nor_declare_its_holder_dead() {
    let (mut rig, holder) = (Rig::with_version(), HolderId(7));
    let hold = HoldId::new(holder, 1);
    rig.send(resolve(MODEL, hold));
    let speak_and_die = |rig: &mut Rig, scope: Scope| {
        rig.scope = scope;
        rig.pass(1, &[]);
        let lifeline = rig.send(CatalogRequest::Lifeline(1));
        let renewed = rig.ask(CatalogRequest::Renew {
            process: 0,
            tenures: vec![],
            inherited: vec![],
            holder,
            name: "reader".into(),
            holds: vec![hold],
            lifeline: Some(1),
        });
        rig.handle(Event::Hangup(lifeline));
        rig.pass(100, &[]);
        (renewed.unwrap(), rig.catalog.holds.len())
    };
    let renewed = |lapsed| CatalogResponse::Renewed { lapsed, has_lifeline: true };
    assert_eq!(speak_and_die(&mut rig, other()), (renewed(vec![hold]), 1));
    assert_eq!(speak_and_die(&mut rig, own()), (renewed(vec![]), 0));
}

#[test]
fn a_holds_id_never_gives_another_models_version() {
    let mut rig = Rig::with_version();
    rig.ask(resolve(MODEL, HoldId(1))).unwrap();
    assert_refused(rig.ask(resolve("other/m", HoldId(1))), ErrorKind::Conflict, "another model");
}

#[test]
fn a_group_that_the_catalog_has_forgotten_is_known_by_its_version() {
    let mut rig = Rig::with_version();
    let sealed = rig.catalog.groups[&FIRST.group].sealed.clone();
    for token in 100..400 {
        let group = NewGroup { tokens: vec![token], ..sealed.clone() };
        rig.catalog.apply(Command::OpenGroup { group, layout: Default::default() }).unwrap();
    }
    assert!(!rig.catalog.groups.contains_key(&FIRST.group));
    let check = |scope, group| rig.catalog.check_scope(&scope, &Subject::Group(group));
    assert_eq!(check(own(), FIRST.group), Ok(()));
    assert_refused(check(other(), FIRST.group), ErrorKind::Denied, "writer group 1");
    assert_refused(check(own(), 2), ErrorKind::Conflict, "too long ago");
    // The next group may be anybody's, and may be on its way into the log.
    assert_refused(check(own(), 302), ErrorKind::Unavailable, "yet");
}

#[test]
fn a_stager_reports_only_on_its_own_scopes_syncs() {
    let mut rig = Rig::with_version();
    let CatalogRequest::Heartbeat(mut beat) = heartbeat(9, 9, None) else { unreachable!() };
    (beat.store, beat.condition.stagings) = (false, vec![(FIRST, 0, StagingReport::default())]);
    for (scope, hosts) in [(other(), 0), (own(), 1)] {
        rig.scope = scope;
        rig.ask(CatalogRequest::Heartbeat(beat.clone())).unwrap();
        rig.scope = Scope::ALL;
        let Ok(CatalogResponse::Timeline(syncs)) = rig.ask(CatalogRequest::Timeline { detail: None }) else {
            panic!("no timeline")
        };
        assert_eq!(syncs[0].host_count, hosts);
    }
}

#[test]
fn the_status_names_lost_and_refused_versions_only_to_their_own_scope() {
    let mut rig = Rig::with_version();
    let refusals = [(PublishId { sequence: 1, ..FIRST }, "no room".to_owned())].into();
    rig.pass(
        100,
        &[heartbeat_with(3, Some(Default::default()), Standing { refusals, ..Default::default() })],
    );
    for (scope, count) in [(own(), 1), (other(), 0)] {
        rig.scope = scope;
        let status = rig.status();
        let refused = status.nodes.iter().filter(|node| node.refusal.is_some()).count();
        assert_eq!([status.extents as usize, status.unreadable.len(), refused], [count; 3]);
    }
}

#[test]
fn a_model_takes_only_so_many_holds_and_those_that_it_has_go_on() {
    let (mut rig, id) = (Rig::with_version(), |holder| HoldId::new(HolderId(holder), 1));
    for holder in 1..reshard_wire::limits::MAX_HOLDS_PER_MODEL as u32 {
        let (id, model, selector, tenure) = (id(holder), MODEL.into(), Selector::Latest, Default::default());
        rig.catalog
            .apply(Command::Hold { id, model, selector, by_node: false, tenure, credential: None })
            .unwrap();
    }
    let resolve = |model: &str, hold| CatalogRequest::Resolve {
        model: model.into(),
        selector: Selector::Latest,
        hold,
        by_node: false,
        heard: None,
    };
    let keep = |hold| {
        let (model, tenure) = (MODEL.into(), reshard_wire::Tenure::Hour);
        CatalogRequest::Keep { hold, model, version: 1, by_node: false, tenure, credential: None }
    };
    let (last, further) = (id(0), id(u32::MAX));
    for request in [resolve(MODEL, last), resolve(MODEL, last), keep(last)] {
        rig.ask(request).unwrap();
    }
    for request in [resolve(MODEL, further), keep(further)] {
        assert_refused(rig.ask(request), ErrorKind::Full, "reshard release");
    }
    assert_refused(rig.ask(resolve("another", further)), ErrorKind::NotFound, "");
    rig.catalog.apply(Command::Release(vec![last])).unwrap();
    rig.ask(resolve(MODEL, further)).unwrap();
}

#[test]
fn a_node_lacks_a_revocation_until_it_has_confirmed_that_or_is_itself_revoked() {
    let mut rig = Rig::with_version();
    rig.catalog.revoked.insert(7);
    let beat = |(store, own, revoked)| {
        let CatalogRequest::Heartbeat(mut beat) = heartbeat(store, store, None) else { unreachable!() };
        beat.condition.credentials = Some(Box::new(reshard_wire::Credentials { own, revoked }));
        CatalogRequest::Heartbeat(beat)
    };
    rig.pass(1, &[(1, 1, 7), (2, 1, 0), (3, 7, 0)].map(beat));
    let lacking = rig.status().nodes.into_iter().filter(|it| it.lacks_revocations);
    assert_eq!(Vec::from_iter(lacking.map(|it| it.id.0)), [2]);
}

/// A limit of the fault model: see `journal/bugs/node-can-forge-weights.md`.
#[test]
fn a_seal_catches_damage_but_not_bytes_that_were_made_to_match_it() {
    // All bytes that end in their own CRC have one CRC.
    let [sealed, mut other] =
        [[1; 64], [2; 64]].map(|it| [&it[..], &reshard_base::checksum(&it).to_le_bytes()].concat());
    let seal = reshard_wire::Seal::of(reshard_wire::ExtentId { publish: FIRST, index: 0 }, &sealed);
    assert!(seal.matches(0, &other));
    other[0] ^= 1;
    assert!(!seal.matches(0, &other));
}
