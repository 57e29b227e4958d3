//! When the leader ends a hold that nobody renews.

use reshard_proto::{
    HoldId, HolderId, Selector, Standing,
    catalog::Change,
    leader::{Call, Event},
    message::{CatalogRequest, CatalogResponse},
};

use crate::rig::{MODEL, Rig, heartbeat_with};

const HOLDER: HolderId = HolderId(7);
const LIFELINE: u64 = 1;

fn renewal(holder: HolderId, holds: &[HoldId]) -> CatalogRequest {
    CatalogRequest::Renew { holder, holds: holds.to_vec(), lifeline: Some(LIFELINE) }
}

/// With a hold on version 1, and the call that is its holder's lifeline.
fn with_hold() -> (Rig, HoldId, Call) {
    let (mut rig, hold) = (Rig::with_version(), HoldId::new(HOLDER, 1));
    let lifeline = rig.send(CatalogRequest::Lifeline(LIFELINE));
    rig.send(CatalogRequest::Resolve {
        model: MODEL.into(),
        selector: Selector::Latest,
        hold,
        by_node: true,
    });
    let renewed = rig.ask(renewal(HOLDER, &[hold]));
    assert_eq!(renewed, Ok(CatalogResponse::Renewed { lapsed: vec![], has_lifeline: true }));
    (rig, hold, lifeline)
}

/// After how many seconds the hold ends, if these requests come in each.
fn lasts(rig: &mut Rig, requests: &[CatalogRequest]) -> Option<u64> {
    (1..4000).find(|_| {
        rig.pass(1, requests);
        rig.catalog.holds.is_empty()
    })
}

#[test]
fn a_silent_hold_lasts_an_hour_from_its_last_renewal_or_a_new_leader() {
    let (mut rig, hold, _) = with_hold();
    rig.pass(100, &[renewal(HOLDER, &[hold])]);
    rig.pass(28, &[]);
    assert_eq!(rig.status().holds[0].silent, 0);
    rig.pass(2, &[]);
    assert_eq!(rig.status().holds[0].silent, 1);
    rig.change_leader();
    assert_eq!(lasts(&mut rig, &[]), Some(3601));
}

#[test]
fn a_dead_holders_hold_lasts_one_lease() {
    let (mut rig, _, lifeline) = with_hold();
    rig.handle(Event::Hangup(lifeline));
    assert_eq!(lasts(&mut rig, &[]), Some(31));
}

#[test]
fn only_the_lifeline_that_a_holder_counts_on_shows_its_death() {
    let (mut rig, _, _) = with_hold();
    // One is a doubled request, and the holder gave up on the other before it was answered.
    for name in [LIFELINE, LIFELINE + 1] {
        let call = rig.send(CatalogRequest::Lifeline(name));
        rig.handle(Event::Hangup(call));
    }
    assert_eq!(lasts(&mut rig, &[]), Some(3601));
}

#[test]
fn a_new_leader_asks_for_a_lifeline() {
    let (mut rig, hold, _) = with_hold();
    rig.change_leader();
    let renewed = rig.ask(renewal(HOLDER, &[hold]));
    assert_eq!(renewed, Ok(CatalogResponse::Renewed { lapsed: vec![], has_lifeline: false }));
}

#[test]
fn a_hold_that_its_holder_leaves_out_lasts_one_lease_under_any_leader() {
    let (mut rig, _, _) = with_hold();
    rig.change_leader();
    assert_eq!(lasts(&mut rig, &[renewal(HOLDER, &[])]), Some(31));
}

#[test]
fn a_reader_has_time_to_take_over_from_a_node_that_restarted_while_both_were_cut_off() {
    let (mut rig, hold, lifeline) = with_hold();
    rig.pass(100, &[]);
    rig.handle(Event::Hangup(lifeline));
    rig.pass(15, &[renewal(HOLDER, &[])]);
    rig.send(renewal(HolderId(8), &[hold]));
    assert_eq!(lasts(&mut rig, &[renewal(HOLDER, &[])]), Some(3601));
}

#[test]
fn a_silent_hold_gives_way_to_a_store_that_is_short_of_room_if_that_frees_its_version() {
    let short = |store| [heartbeat_with(store, None, Standing { is_short: true, ..Default::default() })];
    let (mut rig, hold, _) = with_hold();
    rig.pass(100, &short(1));
    let change = Change::Remove { model: MODEL.into(), version: Some(1) };
    rig.send(renewal(HOLDER, &[hold]));
    rig.send(CatalogRequest::Change { request: 1, change });
    rig.pass(100, &[short(1)[0].clone(), renewal(HOLDER, &[hold])]);
    rig.pass(100, &short(3));
    assert_eq!(rig.catalog.holds.len(), 1, "it was retained, then renewed, and store 3 has none of it");
    assert_eq!(lasts(&mut rig, &short(1)), Some(1));
}

#[test]
fn an_operator_ends_silent_holds_only() {
    let (mut rig, _, _) = with_hold();
    let release = CatalogRequest::ReleaseSilent { model: MODEL.into() };
    assert_eq!(rig.ask(release.clone()), Ok(CatalogResponse::Numbers(vec![])));
    rig.pass(31, &[]);
    assert_eq!(rig.ask(release), Ok(CatalogResponse::Numbers(vec![1])));
    assert!(rig.catalog.holds.is_empty());
}
