//! Versions that share the extents of an earlier one, and readers that follow a pin.

use reshard_base::{Error, ErrorKind, NodeId, Result};
use reshard_catalog::Command;
use reshard_leader::Event;
use reshard_wire::{
    Durability, ExtentId, PublishId, Selector,
    change::Change,
    message::{CatalogRequest, CatalogResponse},
};

use crate::{
    rig::{FIRST, MODEL, Rig, assert_refused, closing, register},
    upkeep::report,
};

fn commit(rig: &mut Rig, sequence: u64) {
    rig.send(closing(PublishId { sequence, ..FIRST }, 0, [1, 2], Default::default()));
    rig.confirm_all();
}

pub fn revert(request: u64, number: u64) -> CatalogRequest {
    CatalogRequest::Revert {
        request: request.into(),
        model: MODEL.into(),
        selector: Selector::Number(number),
    }
}

/// Reverts while every holder confirms.
pub fn confirmed(rig: &mut Rig, request: CatalogRequest) -> Result<CatalogResponse> {
    let call = rig.send(request);
    rig.confirm_all();
    rig.reply(call).expect("it is answered once the holders have")
}

#[track_caller]
pub fn assert_put_off(answer: Option<Result<CatalogResponse>>, words: &str) {
    let says_so =
        matches!(&answer, Some(Ok(CatalogResponse::Unconfirmed(awaited, _))) if awaited.contains(words));
    assert!(says_so, "{answer:?}");
}

fn change(rig: &mut Rig, request: u64, change: Change) {
    rig.ask(CatalogRequest::Change { request: request.into(), change }).unwrap();
}

fn numbers(numbers: &[u64]) -> Result<CatalogResponse> {
    Ok(CatalogResponse::Numbers(numbers.into()))
}

#[test]
fn infinities_are_judged_again_if_a_rollback_comes_before_their_commit() {
    let [second, third] = [1, 2].map(|sequence| PublishId { sequence, ..FIRST });
    let judged_by = |publish| {
        let CatalogRequest::Receipt(mut receipt) = closing(third, 0, [1, 2], Default::default()) else {
            unreachable!()
        };
        receipt.closing.as_mut().unwrap().judged_by = Some(publish);
        CatalogRequest::Receipt(receipt)
    };
    let removal = Change::Remove { model: MODEL.into(), version: Some(2) };
    for rollback in [revert(7, 1), CatalogRequest::Change { request: 7.into(), change: removal }] {
        for is_on_its_way in [false, true] {
            let mut rig = Rig::with_version();
            commit(&mut rig, 1);
            rig.stalled = is_on_its_way;
            rig.send(rollback.clone());
            rig.confirm_all();
            assert_eq!(confirmed(&mut rig, judged_by(second)), Ok(CatalogResponse::JudgeAgain));
            rig.resume();
            let outcome = confirmed(&mut rig, judged_by(FIRST));
            assert!(matches!(outcome, Ok(CatalogResponse::Committed { .. })), "{outcome:?}");
        }
    }
}

#[test]
fn a_revert_is_made_once_wakes_readers_and_leaves_the_writers_open() {
    let mut rig = Rig::with_version();
    commit(&mut rig, 1);
    let watch = rig.send(CatalogRequest::Watch { model: MODEL.into(), after: 2, seen: None });
    assert_eq!([confirmed(&mut rig, revert(7, 1)), rig.ask(revert(7, 1))], [numbers(&[3]), numbers(&[3])]);
    assert_eq!(rig.reply(watch), Some(Ok(CatalogResponse::Done)));
    assert_eq!(confirmed(&mut rig, revert(8, 3)), numbers(&[4]));
    let [old, new] = [1, 4].map(|number| rig.catalog.describe(MODEL, number).unwrap());
    assert_eq!((new.version.publish, new.version.reverted_to, new.manifest), (FIRST, Some(1), old.manifest));
    commit(&mut rig, 2);
    assert_eq!(
        rig.ask(CatalogRequest::Versions { model: MODEL.into(), polled: None }),
        numbers(&[2, 3, 4, 5])
    );
    assert_refused(rig.ask(revert(9, 1)), ErrorKind::NotFound, "was deleted");
}

#[test]
fn extents_live_and_move_with_every_version_that_has_them() {
    let mut rig = Rig::with_version();
    [7, 8].into_iter().for_each(|request| _ = confirmed(&mut rig, revert(request, 1)));
    let remove = |number| Change::Remove { model: MODEL.into(), version: Some(number) };
    change(&mut rig, 1, remove(1));
    assert_eq!(rig.catalog.outcome(FIRST), Ok(Some(1)), "a writer that asks again hears its own number");
    let extent = ExtentId { publish: FIRST, index: 0 };
    rig.catalog.apply(Command::Move { extent, from: NodeId(1), to: NodeId(3) }).unwrap();
    assert!(rig.catalog.extents().all(|(_, placed)| placed.holders == [3, 2].map(NodeId).into()));
    for (number, is_dead) in [(2, false), (3, true)] {
        change(&mut rig, number, remove(number));
        assert_eq!(rig.catalog.is_dead(FIRST), is_dead);
    }
}

#[test]
fn a_pins_follower_waits_until_it_exists_and_names_another_version() {
    let mut rig = Rig::with_version();
    commit(&mut rig, 1);
    let follow = |from| CatalogRequest::WatchPin { model: MODEL.into(), pin: "prod".into(), from };
    let pin = |version| Change::MovePin { model: MODEL.into(), version, name: "prod".into() };
    let [new, current] = [0, 2].map(|from| rig.send(follow(from)));
    assert_eq!(rig.reply(new), None);
    change(&mut rig, 1, pin(2));
    assert_eq!([rig.reply(new), rig.reply(current)], [Some(Ok(CatalogResponse::Done)), None]);
    let selector = Selector::Changed("prod".into(), 2);
    assert_refused(rig.catalog.models[MODEL].resolve(&selector), ErrorKind::NotFound, "no version but 2");
    change(&mut rig, 2, pin(1));
    assert_eq!(rig.reply(current), Some(Ok(CatalogResponse::Done)));
    assert_eq!(rig.catalog.models[MODEL].resolve(&selector), Ok(1));
}

#[test]
fn a_revert_is_proposed_only_once_both_holders_have_confirmed() {
    let mut rig = Rig::with_version();
    let call = rig.send(revert(7, 1));
    assert_eq!(rig.asked_stores(), [1, 2]);
    rig.answer(2, Ok(()));
    assert_eq!((rig.reply(call), rig.catalog.latest(MODEL)), (None, Some(1)));
    rig.answer(1, Ok(()));
    assert_eq!((rig.reply(call), rig.asked_stores()), (Some(numbers(&[2])), vec![]));
}

#[test]
fn a_holder_that_fails_is_named_and_the_next_attempt_follows_repair() {
    let mut rig = Rig::with_version();
    let call = rig.send(revert(7, 1));
    rig.answer(1, Err(Error::not_found("no such file")));
    assert_put_off(rig.reply(call), "at store1:7400 didn't confirm its own: no such file");
    rig.answer(2, Ok(()));
    assert_eq!(rig.catalog.latest(MODEL), Some(1));
    let extent = ExtentId { publish: FIRST, index: 0 };
    rig.catalog.apply(Command::Move { extent, from: NodeId(1), to: NodeId(3) }).unwrap();
    let call = rig.send(revert(7, 1));
    assert_eq!(rig.asked_stores(), [2, 3]);
    rig.confirm_all();
    assert_eq!(rig.reply(call), Some(numbers(&[2])));
}

#[test]
fn a_silent_holder_ends_the_attempt_and_then_no_store_is_asked() {
    let mut rig = Rig::with_version();
    let call = rig.send(revert(7, 1));
    rig.answer(2, Ok(()));
    rig.pass(4, &[report(2, true)]);
    assert_put_off(rig.reply(call), "at store1:7400 is down");
    rig.confirm_all();
    assert_put_off(Some(rig.ask(revert(7, 1))), "at store1:7400 is down");
    assert_eq!((rig.asked_stores(), rig.catalog.latest(MODEL)), (vec![], Some(1)));
}

#[test]
fn two_copies_on_one_host_are_not_enough_even_if_that_happens_late() {
    let mut rig = Rig::with_version();
    let call = rig.send(revert(7, 1));
    rig.catalog.apply(register(2, 1)).unwrap();
    rig.confirm_all();
    assert_refused(rig.reply(call).unwrap(), ErrorKind::Unavailable, "changed");
    assert_put_off(Some(rig.ask(revert(7, 1))), "on one host");
    rig.catalog.apply(register(2, 2)).unwrap();
    assert_eq!(confirmed(&mut rig, revert(7, 1)), numbers(&[2]));
}

#[test]
fn a_version_beyond_repair_is_refused_unless_its_holders_turn_out_to_have_it() {
    let mut rig = Rig::with_version();
    rig.pass(4, &[1, 2, 3].map(|store| report(store, false)));
    let call = rig.send(revert(7, 1));
    [1, 2].into_iter().for_each(|store| rig.answer(store, Err(Error::not_found("no such file"))));
    assert_refused(rig.reply(call).unwrap(), ErrorKind::NotFound, "version 1 of model \"m\" is lost");
    assert_eq!(confirmed(&mut rig, revert(8, 1)), numbers(&[2]));
    assert_refused(rig.ask(revert(7, 1)), ErrorKind::NotFound, "is lost");
}

#[test]
fn a_version_in_memory_is_refused_once_the_model_asks_for_the_disk() {
    let mut rig = Rig::with_group(1);
    let configure = |it| Change::Configure {
        model: MODEL.into(),
        retain: None,
        durability: Some(it),
        copies: None,
        archive: None,
    };
    change(&mut rig, 1, configure(Durability::Memory));
    let CatalogRequest::Receipt(mut receipt) = closing(FIRST, 0, [1, 2], Default::default()) else {
        unreachable!()
    };
    receipt.closing.as_mut().unwrap().durability = Durability::Memory;
    rig.send(CatalogRequest::Receipt(receipt));
    rig.confirm_all();
    assert_eq!(confirmed(&mut rig, revert(7, 1)), numbers(&[2]));
    let call = rig.send(revert(8, 1));
    change(&mut rig, 2, configure(Durability::Disk));
    rig.confirm_all();
    assert_refused(rig.reply(call).unwrap(), ErrorKind::Unavailable, "changed");
    assert_refused(rig.ask(revert(8, 1)), ErrorKind::Conflict, "has durability \"memory\"");
    assert_eq!(rig.catalog.latest(MODEL), Some(2));
}

#[test]
fn the_confirmed_version_commits_though_its_pin_moves_and_none_does_if_it_goes() {
    let mut rig = Rig::with_version();
    commit(&mut rig, 1);
    let pin = |version| Change::MovePin { model: MODEL.into(), version, name: "prod".into() };
    let to_pin = |request: u64| CatalogRequest::Revert {
        request: request.into(),
        model: MODEL.into(),
        selector: Selector::Pin("prod".into()),
    };
    let original = |rig: &Rig, number| rig.catalog.models[MODEL].versions[&number].info.reverted_to;
    change(&mut rig, 1, pin(1));
    let call = rig.send(to_pin(7));
    change(&mut rig, 2, pin(2));
    rig.confirm_all();
    assert_eq!((rig.reply(call), original(&rig, 3)), (Some(numbers(&[3])), Some(1)));

    let call = rig.send(to_pin(8));
    change(&mut rig, 3, pin(1));
    change(&mut rig, 4, Change::Remove { model: MODEL.into(), version: Some(2) });
    rig.confirm_all();
    assert_refused(rig.reply(call).unwrap(), ErrorKind::Unavailable, "changed");
    assert_eq!((confirmed(&mut rig, to_pin(8)), original(&rig, 4)), (numbers(&[4]), Some(1)));
}

#[test]
fn a_retry_is_answered_without_any_store_once_an_earlier_attempt_commits() {
    for changes_leader in [false, true] {
        let mut rig = Rig::with_version();
        rig.stalled = true;
        rig.send(revert(7, 1));
        rig.confirm_all();
        if changes_leader {
            rig.change_leader();
        }
        let retry = rig.send(revert(7, 1));
        rig.resume();
        rig.tick(1);
        assert_eq!(rig.reply(retry), Some(numbers(&[2])));
        rig.confirm_all();
        rig.change_leader();
        assert_eq!((rig.ask(revert(7, 1)), rig.asked_stores()), (numbers(&[2]), vec![]));
        assert_eq!(rig.catalog.latest(MODEL), Some(2));
    }
}

#[test]
fn attempts_that_race_through_the_log_all_get_the_first_ones_answer() {
    let mut rig = Rig::with_version();
    rig.stalled = true;
    let [first, second] = [7, 7].map(|request| rig.send(revert(request, 1)));
    rig.confirm_all();
    // The leader would refuse this one, as it would a retry whose version has just been deleted.
    let third = rig.send(revert(7, 9));
    assert_eq!(rig.reply(third), None, "a leader that can't commit refuses nothing");
    rig.resume();
    assert_eq!([first, second, third].map(|call| rig.reply(call)), [2; 3].map(|it| Some(numbers(&[it]))));
    assert_eq!(rig.catalog.latest(MODEL), Some(2));
}

#[test]
fn a_revert_whose_caller_hangs_up_before_the_holders_answer_never_commits() {
    let mut rig = Rig::with_version();
    let call = rig.send(revert(7, 1));
    rig.handle(Event::Hangup(call));
    rig.confirm_all();
    rig.pass(5, &[]);
    assert_eq!((rig.reply(call), rig.catalog.latest(MODEL)), (None, Some(1)));
    assert_eq!((rig.catalog.outcome_of(7.into()), rig.asked_stores()), (None, vec![]));
}
