//! When the leader ends a hold that nobody renews.

use std::time::Duration;

use reshard_base::{ErrorKind, timing::LEADER_TICK};
use reshard_catalog::Command;
use reshard_leader::{Call, Event};
use reshard_wire::{
    HoldId, HolderId, Selector, Standing, Tenure,
    change::Change,
    message::{CatalogRequest, CatalogResponse},
};

use crate::rig::{MODEL, Rig, assert_refused, heartbeat_with};

const HOLDER: HolderId = HolderId(7);
const LIFELINE: u64 = 1;

fn renewal(holder: HolderId, holds: &[HoldId]) -> CatalogRequest {
    CatalogRequest::Renew {
        holder,
        name: "worker".into(),
        holds: holds.to_vec(),
        lifeline: Some(LIFELINE),
        tenures: vec![],
        inherited: vec![],
        process: 0,
    }
}

fn resolve(hold: HoldId) -> CatalogRequest {
    CatalogRequest::Resolve {
        model: MODEL.into(),
        selector: Selector::Latest,
        hold,
        by_node: true,
        heard: None,
    }
}

fn keep(hold: HoldId, tenure: Tenure, credential: Option<u64>) -> CatalogRequest {
    CatalogRequest::Keep { hold, model: MODEL.into(), version: 1, by_node: true, tenure, credential }
}

fn change(rig: &mut Rig, change: Change) {
    rig.ask(CatalogRequest::Change { request: 1.into(), change }).unwrap();
}

/// After this only holds keep version 1.
fn remove_version(rig: &mut Rig) {
    change(rig, Change::Remove { model: MODEL.into(), version: Some(1) });
}

/// Asks as a publish that doesn't fit, and tells whether that should wait.
fn make_room(rig: &mut Rig) -> bool {
    rig.ask(CatalogRequest::MakeRoom { group: 1, lack: Default::default() })
        == Ok(CatalogResponse::RoomMayCome(true))
}

fn with_hold() -> (Rig, HoldId, Call) {
    with_hold_for(Tenure::Hour)
}

/// With a hold on version 1, and the call that is its holder's lifeline.
fn with_hold_for(tenure: Tenure) -> (Rig, HoldId, Call) {
    let (mut rig, hold) = (Rig::with_version(), HoldId::new(HOLDER, 1));
    let lifeline = rig.send(CatalogRequest::Lifeline(LIFELINE));
    rig.send(resolve(hold));
    if tenure > Tenure::Lease {
        assert_eq!(rig.ask(keep(hold, tenure, None)), Ok(CatalogResponse::Done));
    }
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
    for tenure in [Tenure::Lease, Tenure::Hour, Tenure::UntilClosed] {
        let (mut rig, _, lifeline) = with_hold_for(tenure);
        rig.handle(Event::Hangup(lifeline));
        assert_eq!(lasts(&mut rig, &[]), Some(31));
    }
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
fn a_dead_processs_late_renewal_does_not_end_its_successors_hold() {
    let of = |process, lifeline, holds: &[HoldId]| {
        let (name, holds, tenures, inherited) = ("node".into(), holds.to_vec(), vec![], vec![]);
        CatalogRequest::Renew { holder: HOLDER, name, holds, lifeline, tenures, inherited, process }
    };
    let open = |rig: &mut Rig, process, name, holds: &[HoldId]| {
        let call = rig.send(CatalogRequest::Lifeline(name));
        let counts = CatalogResponse::Renewed { lapsed: vec![], has_lifeline: true };
        assert_eq!(rig.ask(of(process, Some(name), holds)), Ok(counts));
        call
    };
    for successor_has_lifeline in [false, true] {
        let (mut rig, hold) = (Rig::with_version(), HoldId::new(HOLDER, 1));
        rig.send(of(1, None, &[]));
        let dead = open(&mut rig, 1, 10, &[]);
        rig.send(of(2, None, &[]));
        successor_has_lifeline.then(|| open(&mut rig, 2, 20, &[]));
        rig.send(resolve(hold));
        rig.send(keep(hold, Tenure::UntilClosed, None));
        rig.pass(1, &[]);
        rig.send(of(1, Some(10), &[]));
        rig.handle(Event::Hangup(dead));
        assert_eq!(lasts(&mut rig, &[]), None);
        // The successor's own death still shows.
        rig.send(of(2, None, &[hold]));
        let own = open(&mut rig, 2, 21, &[hold]);
        rig.handle(Event::Hangup(own));
        assert_eq!(lasts(&mut rig, &[]), Some(31));
    }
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
    let (mut rig, _, _) = with_hold_for(Tenure::UntilClosed);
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
    remove_version(&mut rig);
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
        let (selector, tenure) = (Selector::Latest, Tenure::UntilClosed);
        rig.catalog
            .apply(Command::Hold { id, model, selector, by_node: true, tenure, credential: None })
            .unwrap();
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
    let (mut rig, _, _) = with_hold_for(Tenure::UntilClosed);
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
        tenures: vec![],
        inherited: vec![],
        process: 0,
    };
    rig.send(reader(&[hold]));
    rig.pass(100, &[reader(&[])]);
    assert_eq!(rig.catalog.holds.len(), 1);
    rig.handle(Event::Hangup(lifeline));
    assert_eq!(lasts(&mut rig, &[reader(&[])]), Some(22));
}

#[test]
fn a_reader_that_is_cut_off_for_over_an_hour_keeps_its_hold_and_the_status_says_so() {
    let (mut rig, hold, _) = with_hold_for(Tenure::UntilClosed);
    let is_named = |rig: &mut Rig| rig.status().problems().iter().any(|it| it.contains("reshard release"));
    assert!(!is_named(&mut rig));
    assert_eq!(lasts(&mut rig, &[]), None);
    rig.change_leader();
    assert_eq!(lasts(&mut rig, &[]), None);
    assert!(is_named(&mut rig));
    let kept = Ok(CatalogResponse::Renewed { lapsed: vec![], has_lifeline: false });
    assert_eq!(rig.ask(renewal(HOLDER, &[hold])), kept, "a live reader lost its hold");
    assert!(!is_named(&mut rig));
}

#[test]
fn a_silent_lease_is_no_problem_and_lasts_an_hour_if_no_publish_needs_its_room() {
    let (mut rig, _, _) = with_hold_for(Tenure::Lease);
    remove_version(&mut rig);
    rig.pass(100, &[]);
    assert!(rig.status().problems().iter().all(|it| !it.contains("reshard release")));
    assert_eq!(lasts(&mut rig, &[]), Some(3501));
}

#[test]
fn a_publish_waits_until_a_lease_is_silent_and_then_for_its_room() {
    let (mut rig, hold, _) = with_hold_for(Tenure::Lease);
    remove_version(&mut rig);
    let full = CatalogRequest::MakeRoom { group: 1, lack: Default::default() };
    rig.pass(100, &[full.clone(), renewal(HOLDER, &[hold])]);
    rig.pass(28, &[]);
    assert!(make_room(&mut rig) && rig.catalog.holds.len() == 1);
    // A new leader doesn't know for how long the holder has been silent.
    rig.change_leader();
    assert_eq!(lasts(&mut rig, &[full]), Some(32));
    assert!(rig.catalog.models[MODEL].versions.is_empty());
    for freeing in [vec![crate::rig::FIRST], vec![]] {
        let standing =
            reshard_wire::Standing { freeing: freeing.iter().copied().collect(), ..Default::default() };
        rig.pass(10, &[crate::rig::heartbeat_with(1, None, standing)]);
        assert_eq!(make_room(&mut rig), !freeing.is_empty());
    }
    assert_refused(rig.ask(keep(hold, Tenure::Hour, None)), ErrorKind::NotFound, "");
}

#[test]
fn only_a_lease_yields_under_any_leader() {
    for tenure in [Tenure::Hour, Tenure::UntilClosed] {
        let (mut rig, hold, _) = with_hold_for(tenure);
        // Neither a repeated step nor a weaker wish lowers it.
        rig.send(resolve(hold));
        rig.send(keep(hold, Tenure::Lease, None));
        remove_version(&mut rig);
        rig.change_leader();
        rig.pass(100, &[]);
        assert!(!make_room(&mut rig) && rig.catalog.holds.len() == 1);
    }
}

#[test]
fn a_lease_does_not_yield_where_that_frees_nothing() {
    let (mut rig, _, _) = with_hold_for(Tenure::Lease);
    rig.pass(100, &[]);
    assert!(!make_room(&mut rig), "its version is retained");
    let other = HoldId::new(HolderId(8), 1);
    rig.send(resolve(other));
    remove_version(&mut rig);
    assert!(make_room(&mut rig), "a live read has the version too, and will end");
    rig.send(keep(other, Tenure::Hour, None));
    rig.pass(100, &[]);
    assert!(!make_room(&mut rig) && rig.catalog.holds.len() == 2);
}

#[test]
fn a_lease_that_is_raised_just_before_it_yields_stays() {
    let (mut rig, hold, _) = with_hold_for(Tenure::Lease);
    remove_version(&mut rig);
    rig.pass(100, &[]);
    rig.stalled = true;
    rig.send(CatalogRequest::MakeRoom { group: 1, lack: Default::default() });
    let raising = rig.send(keep(hold, Tenure::Hour, None));
    rig.proposals.swap(0, 1);
    rig.resume();
    assert_eq!((rig.reply(raising), rig.catalog.holds.len()), (Some(Ok(CatalogResponse::Done)), 1));
}

#[test]
fn a_hold_that_a_read_has_brought_back_as_a_lease_counts_as_lapsed() {
    let (mut rig, hold, _) = with_hold_for(Tenure::Lease);
    let (holder, name, tenures) = (HOLDER, "worker".into(), vec![(hold, Tenure::UntilClosed)]);
    let renewal = CatalogRequest::Renew {
        holder,
        name,
        holds: vec![hold],
        lifeline: None,
        tenures,
        inherited: vec![],
        process: 0,
    };
    let renewed = |lapsed| Ok(CatalogResponse::Renewed { lapsed, has_lifeline: false });
    assert_eq!(rig.ask(renewal.clone()), renewed(vec![hold]));
    rig.send(keep(hold, Tenure::UntilClosed, None));
    assert_eq!(rig.ask(renewal), renewed(vec![]));
}

#[test]
fn a_revocation_ends_the_holds_that_only_that_credential_could_close() {
    let (mut rig, of_a_node, _) = with_hold_for(Tenure::UntilClosed);
    let [revoked, other] = [8, 9].map(|holder| HoldId::new(HolderId(holder), 1));
    rig.send(keep(revoked, Tenure::UntilClosed, Some(8)));
    rig.send(keep(other, Tenure::UntilClosed, Some(9)));
    rig.catalog.apply(Command::Revoke { credential: 8, warrant: Default::default() }).unwrap();
    assert_refused(rig.ask(keep(revoked, Tenure::UntilClosed, Some(8))), ErrorKind::Denied, "revoked");
    assert_eq!(Vec::from_iter(rig.catalog.holds.keys().copied()), [of_a_node, other]);
}

#[test]
fn a_death_outlives_an_election_unless_the_holder_speaks_again() {
    for (speaks, seconds) in [(false, Some(31)), (true, None)] {
        let (mut rig, hold, lifeline) = with_hold_for(Tenure::UntilClosed);
        rig.catalog.apply(Command::RaiseLevel { to: reshard_wire::FeatureLevel::SECOND }).unwrap();
        rig.tick(1);
        rig.handle(Event::Hangup(lifeline));
        rig.pass(5, &[]);
        rig.pass(1, &Vec::from_iter(speaks.then(|| renewal(HolderId(8), &[hold]))));
        rig.change_leader();
        assert_eq!(lasts(&mut rig, &[]), seconds);
    }
}

#[test]
fn a_node_that_has_seen_a_holds_claim_close_speaks_for_its_taker() {
    let (mut rig, hold, _) = with_hold_for(Tenure::UntilClosed);
    rig.change_leader();
    rig.pass(1, &[renewal(HolderId(8), &[hold])]);
    let (holder, (name, holds, lifeline, tenures)) = (HolderId(8), Default::default());
    let heir =
        CatalogRequest::Renew { holder, name, holds, lifeline, tenures, inherited: vec![hold], process: 0 };
    assert_eq!(lasts(&mut rig, &[heir]), Some(30));
}
