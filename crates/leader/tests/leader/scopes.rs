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
    CatalogRequest::Resolve { model: model.into(), selector: Selector::Latest, hold, by_node: true }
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

/// It is expected to fail: see `journal/bugs/one-team-has-no-limit-on-holds.md`.
#[test]
#[should_panic(expected = "has no limit")]
fn one_team_gets_only_so_many_holds() {
    let mut rig = Rig::with_version();
    rig.scope = own();
    let is_refused = |holder| {
        let (model, hold) = (MODEL.into(), HoldId::new(HolderId(holder), 1));
        rig.ask(CatalogRequest::Resolve { model, selector: Selector::Latest, hold, by_node: false }).is_err()
    };
    assert!((0..20_000).any(is_refused), "it has no limit");
}

/// It is expected to fail: see `journal/bugs/node-can-forge-weights.md`.
#[test]
#[should_panic(expected = "pass for the sealed ones")]
fn a_node_cannot_make_other_bytes_with_the_same_seal() {
    // All bytes that end in their own CRC have one CRC.
    let [sealed, other] =
        [[1; 64], [2; 64]].map(|it| [&it[..], &reshard_base::checksum(&it).to_le_bytes()].concat());
    let seal = reshard_wire::Seal::of(reshard_wire::ExtentId { publish: FIRST, index: 0 }, &sealed);
    assert!(!seal.matches(0, &other), "they pass for the sealed ones");
}
