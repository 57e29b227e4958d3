//! When the leader ends a hold that nobody renews.

use std::time::Duration;

use reshard_base::timing::LEADER_TICK;
use reshard_proto::{
    HoldId, HolderId, Selector, Standing,
    catalog::{Change, Command},
    leader::{Call, Event},
    message::{CatalogRequest, CatalogResponse},
};

use crate::rig::{MODEL, Rig, heartbeat_with};

const HOLDER: HolderId = HolderId(7);
const LIFELINE: u64 = 1;

fn renewal(holder: HolderId, holds: &[HoldId]) -> CatalogRequest {
    CatalogRequest::Renew { holder, name: "worker".into(), holds: holds.to_vec(), lifeline: Some(LIFELINE) }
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
fn a_lifeline_that_is_reset_shows_no_death_and_is_asked_for_again() {
    let (mut rig, hold, lifeline) = with_hold();
    rig.handle(Event::Severed(lifeline));
    rig.pass(100, &[]);
    let renewed = rig.ask(renewal(HOLDER, &[hold]));
    assert_eq!(renewed, Ok(CatalogResponse::Renewed { lapsed: vec![], has_lifeline: false }));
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
fn a_silent_hold_stays_on_a_store_that_is_short_of_room_and_its_holder_is_named() {
    let short = [heartbeat_with(1, None, Standing { is_short: true, ..Default::default() })];
    let (mut rig, _, _) = with_hold();
    rig.pass(100, &short);
    assert_eq!(
        rig.ask(CatalogRequest::SilentHolds),
        Ok(CatalogResponse::Holds(vec![])),
        "it is retained anyway"
    );
    let change = Change::Remove { model: MODEL.into(), version: Some(1) };
    rig.send(CatalogRequest::Change { request: 1.into(), change });
    let holds = rig.status().holds;
    assert_eq!(holds[0].silent_holders, ["worker"]);
    assert_eq!(rig.ask(CatalogRequest::SilentHolds), Ok(CatalogResponse::Holds(holds)));
    assert_eq!(lasts(&mut rig, &short), Some(3501));
}

#[test]
fn a_tick_looks_at_only_some_of_very_many_holds_and_all_have_their_turn() {
    let (mut rig, _, lifeline) = with_hold();
    for serial in 2..5000 {
        let (id, model) = (HoldId::new(HOLDER, serial), MODEL.into());
        rig.catalog.apply(Command::Hold { id, model, selector: Selector::Latest, by_node: true }).unwrap();
    }
    let holds = Vec::from_iter(rig.catalog.holds.keys().copied());
    rig.send(renewal(HOLDER, &holds));
    rig.handle(Event::Hangup(lifeline));
    for _ in 0..Duration::from_secs(32).div_duration_f64(LEADER_TICK) as u32 {
        let before = rig.catalog.holds.len();
        rig.tick(1);
        assert!(before - rig.catalog.holds.len() < 2000);
    }
    assert!(rig.catalog.holds.is_empty());
}

#[test]
fn nothing_is_read_for_a_caller_that_has_hung_up() {
    let mut rig = Rig::with_version();
    rig.stalled = true;
    let [gone, waiting] = [(); 2].map(|()| rig.send(CatalogRequest::Models));
    rig.handle(Event::Hangup(gone));
    rig.resume();
    assert_eq!([gone, waiting].map(|call| rig.reply(call).is_some()), [false, true]);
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

#[test]
fn a_reader_that_has_taken_a_hold_over_does_not_end_it_for_the_others_that_share_it() {
    let (mut rig, hold, lifeline) = with_hold();
    let reader = |holds: &[HoldId]| CatalogRequest::Renew {
        holder: HolderId(8),
        name: "reader".into(),
        holds: holds.to_vec(),
        lifeline: None,
    };
    rig.send(reader(&[hold]));
    rig.pass(100, &[reader(&[])]);
    assert_eq!(rig.catalog.holds.len(), 1);
    rig.handle(Event::Hangup(lifeline));
    assert_eq!(lasts(&mut rig, &[reader(&[])]), Some(22));
}

/// An open bug, which `journal/bugs/held-version-deleted-in-partition.md` describes.
#[test]
#[should_panic(expected = "a live reader lost its hold")]
fn a_reader_that_is_cut_off_for_over_an_hour_keeps_its_hold() {
    let (mut rig, hold, _) = with_hold();
    rig.pass(3700, &[]);
    let kept = Ok(CatalogResponse::Renewed { lapsed: vec![], has_lifeline: true });
    assert_eq!(rig.ask(renewal(HOLDER, &[hold])), kept, "a live reader lost its hold");
}
