//! Opening writer groups, and noticing that their ranks are gone.

use reshard_base::{ErrorKind::*, Hash};
use reshard_leader::{Call, Event};
use reshard_wire::{
    PublishOptions,
    message::{CatalogRequest, CatalogResponse},
};

use crate::rig::{FIRST, MODEL, Rig, assert_refused, closing, opening};

fn group(rig: &mut Rig, call: Call) -> Option<u64> {
    match rig.reply(call)? {
        Ok(CatalogResponse::Opened(opened)) => Some(opened.group),
        other => panic!("{other:?}"),
    }
}

fn attend(group: u64, rank: u32) -> CatalogRequest {
    CatalogRequest::Attend { group, rank, stores: Hash::default(), own_store: None, site: None }
}

#[test]
fn ranks_of_two_launches_never_combine() {
    let mut rig = Rig::new();
    let calls = [("a", 0, 1), ("b", 1, 2)].map(|(run, rank, token)| rig.send(opening(run, rank, 2, token)));
    assert_eq!(calls.map(|call| group(&mut rig, call)), [None, None]);
    let awaited = CatalogRequest::Awaited { model: MODEL.into(), launch: crate::rig::launch("b") };
    assert_eq!(rig.ask(awaited), Ok(CatalogResponse::Numbers(vec![0])));
    let last = rig.send(opening("b", 0, 2, 3));
    assert_eq!([calls[0], calls[1], last].map(|call| group(&mut rig, call)), [None, Some(1), Some(1)]);
}

#[test]
fn a_retry_keeps_its_group_and_a_second_open_starts_one() {
    let mut rig = Rig::with_group(1);
    let calls = [0, 5, 0].map(|token| rig.send(opening("a", 0, 1, token)));
    assert_eq!(calls.map(|call| group(&mut rig, call)), [Some(1), Some(2), Some(1)]);
    assert_refused(rig.ask(closing(FIRST, 0, [1, 2], PublishOptions::default())), Conflict, "fenced");
}

#[test]
fn retries_at_a_fresh_leader_join_the_group_that_is_on_its_way() {
    for early_retries in [1, 2] {
        let mut rig = Rig::new();
        rig.stalled = true;
        let open = |rig: &mut Rig, rank: u32| rig.send(opening("a", rank, 2, rank.into()));
        (0..2).for_each(|rank| _ = open(&mut rig, rank));
        rig.change_leader();
        let mut calls: Vec<_> = (0..early_retries).map(|rank| open(&mut rig, rank)).collect();
        rig.resume();
        calls.extend((early_retries..2).map(|rank| open(&mut rig, rank)));
        rig.pass(1, &[]);
        assert_eq!(calls.into_iter().map(|call| group(&mut rig, call)).collect::<Vec<_>>(), [Some(1); 2]);
        assert_eq!(rig.catalog.groups.len(), 1);
    }
}

#[test]
fn ranks_that_do_not_fit_together_are_refused() {
    let mut rig = Rig::new();
    let first = rig.send(opening("a", 0, 2, 1));
    let second = rig.send(opening("a", 0, 2, 2));
    assert_refused(rig.reply(first).unwrap(), Conflict, "another writer has opened as rank 0");
    assert_refused(rig.ask(opening("a", 1, 3, 3)), InvalidArgument, "world size");
    assert_refused(rig.reply(second).unwrap(), InvalidArgument, "rank 0 says 2, and rank 1 says 3");
    assert_refused(rig.ask(opening("", 0, 1, 4)), InvalidArgument, "run name");
    assert!(rig.catalog.groups.is_empty());
}

#[test]
fn a_rank_that_gave_up_opening_is_not_counted() {
    let mut rig = Rig::new();
    let gone = rig.send(opening("a", 0, 2, 1));
    rig.handle(Event::Hangup(gone));
    let other = rig.send(opening("a", 1, 2, 2));
    assert_eq!(group(&mut rig, other), None);
}

/// Rank 0 publishes and waits. Gives the second in which it was told of rank 1, and the message.
fn blame(rig: &mut Rig, each_second: &[CatalogRequest]) -> Option<(u64, String)> {
    let publish = reshard_wire::PublishId { group: rig.catalog.models[MODEL].group.unwrap(), sequence: 0 };
    let waiting = rig.send(closing(publish, 0, [1, 2], PublishOptions::default()));
    (1..=100).find_map(|second| {
        rig.pass(1, each_second);
        Some((second, rig.reply(waiting)?.unwrap_err().message))
    })
}

fn ended(second: u64, reason: &str) -> Option<(u64, String)> {
    Some((second, format!("the writer group has ended: rank 1 {reason}; open a new writer on every rank")))
}

#[test]
fn a_lost_rank_is_named() {
    let mut rig = Rig::with_group(2);
    let call = rig.send(attend(1, 1));
    rig.handle(Event::Hangup(call));
    assert_eq!(blame(&mut rig, &[]), ended(9, "has exited or lost its connection"));

    assert_eq!(blame(&mut Rig::with_group(2), &[]), ended(41, "has been silent for too long"));

    let mut rig = Rig::with_group(2);
    rig.send(opening("a", 1, 2, 77));
    assert_eq!(blame(&mut rig, &[attend(1, 1)]), ended(9, "has opened a new writer"));

    let leave = CatalogRequest::Leave {
        group: 1,
        rank: 1,
        reason: "has closed its writer".into(),
        code: Default::default(),
        lacks_room: false,
        ends_launch: false,
    };
    assert_eq!(blame(&mut Rig::with_group(2), &[leave]), ended(1, "has closed its writer"));
}

#[test]
fn a_slow_rank_that_attends_is_waited_for() {
    let mut rig = Rig::with_group(2);
    let call = rig.send(attend(1, 1));
    rig.handle(Event::Hangup(call));
    assert_eq!(blame(&mut rig, &[attend(1, 1)]), None);
}

#[test]
fn a_late_copy_of_an_old_opening_ends_nothing() {
    let mut rig = Rig::with_group(2);
    for (rank, token) in [(0, 10), (1, 11), (1, 1)] {
        rig.send(opening("a", rank, 2, token));
    }
    assert_eq!(blame(&mut rig, &[attend(2, 1)]), None);
}

#[test]
fn a_publish_that_died_with_its_leader_is_ended_by_the_next() {
    for has_begun in [true, false] {
        let mut rig = Rig::with_group(2);
        rig.change_leader();
        rig.pass(42, &[crate::upkeep::report(1, has_begun)]);
        assert_eq!(rig.catalog.is_dead(FIRST), has_begun, "an idle group outlasts a debugger");
    }
}

#[test]
fn a_dead_ranks_opening_neither_displaces_nor_contradicts_nor_completes_the_live_ranks() {
    for (rank, world_size) in [(0, 2), (1, 3), (1, 2)] {
        let mut rig = Rig::new();
        let first = rig.send(opening("a", 0, 2, 1));
        let dead = rig.send_once(opening("a", rank, world_size, 9));
        assert_eq!(rig.reply(dead), Some(Ok(CatalogResponse::Waiting(1))));
        let second = rig.send(opening("a", 1, 2, 2));
        assert_eq!([first, second].map(|call| group(&mut rig, call)), [Some(1); 2]);
        assert_eq!(rig.catalog.groups[&1].sealed.tokens, [1, 2]);
    }
}
