//! Rolling updates.

use reshard_base::{
    ErrorKind,
    timing::{ROLLOUT_WAITS, TURN_LEASE, TURNS_CLAIMED_WITHIN},
};
use reshard_wire::{
    PublishId,
    message::{CatalogRequest, CatalogResponse, FollowerReport, ReplicaProgress, RolloutOrder},
};

use crate::rig::{FIRST, MODEL, Rig, assert_refused, closing};

/// A leader that gives turns, with version 2, and followers whose replicas have version 1.
fn fleet<const COUNT: usize>(limit: u32) -> (Rig, [FollowerReport; COUNT]) {
    let mut rig = Rig::with_version();
    commit(&mut rig, 2);
    rig.pass(TURNS_CLAIMED_WITHIN.as_secs(), &[]);
    let mut followers = std::array::from_fn(|index| FollowerReport {
        model: MODEL.into(),
        pin: None,
        site: None,
        follower: index as u64,
        sequence: 0,
        limit: limit.try_into().unwrap(),
        replica: having(1),
        heard: RolloutOrder::default(),
    });
    followers.iter_mut().for_each(|it| assert_eq!(report(&mut rig, it, having(1)), (2, None)));
    (rig, followers)
}

fn commit(rig: &mut Rig, version: u64) {
    rig.send(closing(PublishId { sequence: version - 1, ..FIRST }, 0, [1, 2], Default::default()));
    rig.confirm_all();
}

fn having(version: u64) -> ReplicaProgress {
    ReplicaProgress { version: Some(version), ..Default::default() }
}

fn asking(attempt: u64) -> ReplicaProgress {
    ReplicaProgress { attempt: Some(attempt), ..having(1) }
}

/// The version and the turn that the follower has after this report.
fn report(rig: &mut Rig, follower: &mut FollowerReport, replica: ReplicaProgress) -> (u64, Option<u64>) {
    rig.tick(1);
    (follower.replica, follower.sequence) = (replica, follower.sequence + 1);
    let call = rig.send(CatalogRequest::Follow(follower.clone()));
    match rig.reply(call) {
        Some(Ok(CatalogResponse::Rollout(order))) => follower.heard = order,
        other => assert_eq!(other, None),
    }
    (follower.heard.version.unwrap(), follower.heard.turn)
}

#[test]
fn turns_go_to_the_first_that_ask_within_the_lowest_limit() {
    let (mut rig, [mut a, mut b, mut c, mut d]) = fleet(3);
    d.limit = 2.try_into().unwrap();
    assert_eq!(report(&mut rig, &mut d, asking(1)), (2, Some(1)));
    assert_eq!(report(&mut rig, &mut c, asking(1)), (2, Some(1)));
    assert_eq!(report(&mut rig, &mut b, asking(1)), (2, None));
    assert_eq!(report(&mut rig, &mut a, asking(1)), (2, None));
    // A new attempt goes to the back, and the old one's delayed report doesn't take its turn again.
    let delayed = CatalogRequest::Follow(c.clone());
    assert_eq!(report(&mut rig, &mut c, asking(2)), (2, None));
    assert_refused(rig.ask(delayed), ErrorKind::Conflict, "a later report");
    assert_eq!(report(&mut rig, &mut a, asking(1)), (2, None));
    assert_eq!(report(&mut rig, &mut b, asking(1)), (2, Some(1)));
}

#[test]
fn a_turn_lasts_until_its_follower_falls_silent() {
    let (mut rig, [mut a, mut b]) = fleet(1);
    report(&mut rig, &mut a, asking(1));
    report(&mut rig, &mut b, asking(1));
    rig.pass(60, &[a, b.clone()].map(CatalogRequest::Follow));
    rig.pass(TURN_LEASE.as_secs() - 2, &[CatalogRequest::Follow(b.clone())]);
    assert_eq!(report(&mut rig, &mut b, asking(1)), (2, None));
    rig.pass(1, &[]);
    assert_eq!(report(&mut rig, &mut b, asking(1)), (2, Some(1)));
}

#[test]
fn a_new_leader_hears_who_has_a_turn_before_it_gives_one() {
    let (mut rig, [mut a, mut b]) = fleet(1);
    report(&mut rig, &mut a, asking(1));
    rig.change_leader();
    assert_eq!(report(&mut rig, &mut b, asking(1)), (2, None));
    assert_eq!(report(&mut rig, &mut a, asking(1)), (2, Some(1)));
    rig.pass(TURNS_CLAIMED_WITHIN.as_secs(), &[]);
    assert_eq!(report(&mut rig, &mut b, asking(1)), (2, None));
    report(&mut rig, &mut a, having(2));
    assert_eq!(report(&mut rig, &mut b, asking(1)), (2, Some(1)));
}

#[test]
fn a_leader_without_a_quorum_gives_no_turn() {
    let (mut rig, [mut a]) = fleet(1);
    rig.stalled = true;
    assert_eq!(report(&mut rig, &mut a, asking(1)), (2, None));
}

#[test]
fn a_rollout_keeps_its_version_until_each_replica_has_it_or_has_failed() {
    let (mut rig, [mut a, mut b, mut c]) = fleet(1);
    commit(&mut rig, 3);
    assert_eq!(report(&mut rig, &mut a, having(2)), (2, None));
    assert_eq!(report(&mut rig, &mut b, ReplicaProgress::default()), (2, None));
    assert_eq!(report(&mut rig, &mut c, ReplicaProgress { failed: Some(2), ..having(1) }), (3, None));
}

#[test]
fn a_rollout_outwaits_any_turn_but_not_a_replica_that_stages_for_ever() {
    let (mut rig, [mut a, slow]) = fleet(1);
    commit(&mut rig, 3);
    report(&mut rig, &mut a, asking(1));
    rig.pass(2 * ROLLOUT_WAITS.as_secs(), &[a.clone(), slow.clone()].map(CatalogRequest::Follow));
    for (seconds, version) in [(0, 2), (ROLLOUT_WAITS.as_secs() - 1, 2), (1, 3)] {
        rig.pass(seconds, &[a.clone(), slow.clone()].map(CatalogRequest::Follow));
        assert_eq!(report(&mut rig, &mut a, having(2)), (version, None));
    }
}

#[test]
fn a_slow_site_keeps_neither_a_turn_nor_a_version_from_another() {
    let (mut rig, [mut near]) = fleet(1);
    let mut far = FollowerReport { site: Some("far".into()), follower: 9, ..near.clone() };
    assert_eq!(report(&mut rig, &mut far, asking(1)), (2, Some(1)));
    assert_eq!(report(&mut rig, &mut near, asking(1)), (2, Some(1)));
    commit(&mut rig, 3);
    assert_eq!(report(&mut rig, &mut near, having(2)), (3, None));
    assert_eq!(report(&mut rig, &mut far, asking(1)), (2, Some(1)));
}
