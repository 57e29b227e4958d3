//! Ranks that open again within their launch, and processes that don't belong to it.

use reshard_base::ErrorKind::*;
use reshard_catalog::{Command, NewGroup};
use reshard_wire::{
    PublishId, PublishOptions, Selector,
    change::Change,
    launch::{Footing, Members},
    message::{CatalogRequest, CatalogResponse, Opening},
};

use crate::rig::{FIRST, MODEL, Rig, assert_refused, closing, launch, opening, reopening};

const REOPENED: PublishId = PublishId { group: 2, sequence: 0 };

fn at(step: i64) -> PublishOptions {
    PublishOptions { step: Some(step), ..Default::default() }
}

fn align(rank: u32, step: i64) -> CatalogRequest {
    CatalogRequest::Align { publish: REOPENED, rank, first_step: 10, step, beginning: Default::default() }
}

/// The model has a claim, and no group.
fn owned_by(claim: &str) -> Rig {
    let (mut rig, change) =
        (Rig::new(), Change::Claim { model: MODEL.into(), from: None, to: launch(claim) });
    rig.catalog.apply(Command::Change { request: 1.into(), change }).unwrap();
    rig
}

/// Step 10 is version 1. Both ranks then failed.
fn reopened() -> Rig {
    let mut rig = Rig::with_group(2);
    (0..2).for_each(|rank| _ = rig.send(closing(FIRST, rank, [1, 2], at(10))));
    rig.confirm_all();
    for rank in 0..2 {
        rig.send(reopening(rank, u64::from(rank) + 10));
    }
    assert_eq!(rig.catalog.groups[&2].sealed.footing, Footing::Reopened);
    rig
}

#[test]
fn a_rank_that_is_behind_is_sent_on_until_it_is_level() {
    let mut rig = reopened();
    let behind = |committed_as| Ok(CatalogResponse::Behind { ahead: 12, committed_as });
    let early = rig.send(align(0, 10));
    assert_eq!(rig.reply(early), None);
    let ahead = rig.send(align(1, 12));
    assert_eq!(rig.reply(early), Some(behind(Some((1, FIRST)))));
    assert_eq!(rig.ask(align(0, 11)), behind(None));
    assert_eq!(rig.reply(ahead), None);
    assert_eq!(rig.ask(align(0, 12)), Ok(CatalogResponse::Done));
    assert_eq!(rig.reply(ahead), Some(Ok(CatalogResponse::Done)));
}

#[test]
fn a_rank_that_is_behind_gets_the_number_of_its_publish_and_not_of_a_revert() {
    let mut rig = reopened();
    let selector = Selector::Number(1);
    rig.send(CatalogRequest::Revert { request: 1.into(), model: MODEL.into(), selector });
    rig.confirm_all();
    assert_eq!(rig.catalog.latest(MODEL), Some(2));
    rig.send(align(1, 12));
    assert_eq!(
        rig.ask(align(0, 10)),
        Ok(CatalogResponse::Behind { ahead: 12, committed_as: Some((1, FIRST)) })
    );
}

#[test]
fn a_new_leader_takes_a_receipt_for_the_question_that_the_old_one_answered() {
    let mut rig = reopened();
    rig.change_leader();
    let asking = rig.send(align(0, 12));
    rig.send(closing(REOPENED, 1, [1, 2], at(12)));
    assert_eq!(rig.reply(asking), Some(Ok(CatalogResponse::Done)));
}

#[test]
fn a_rank_that_waits_to_be_level_hears_of_the_groups_end() {
    let mut rig = reopened();
    let asking = rig.send(align(0, 12));
    rig.send(CatalogRequest::Leave {
        group: 2,
        rank: 1,
        reason: "has closed its writer".into(),
        code: Default::default(),
        lacks_room: false,
        ends_launch: false,
    });
    assert_refused(rig.reply(asking).unwrap(), Conflict, "rank 1 has closed");
}

fn changed(request: CatalogRequest, change: impl FnOnce(&mut Opening)) -> CatalogRequest {
    let CatalogRequest::Open(mut opening) = request else { unreachable!() };
    change(&mut opening);
    CatalogRequest::Open(opening)
}

#[test]
fn two_launches_with_one_run_name_gather_apart() {
    let mut rig = Rig::new();
    let open = |name, rank, token| changed(opening(name, rank, 2, token), |it| it.run = "job".into());
    rig.send(open("a", 1, 11));
    rig.send(open("b", 0, 20));
    assert!(rig.catalog.groups.is_empty());
    rig.send(open("b", 1, 21));
    assert_eq!(rig.catalog.groups[&1].sealed.tokens, [20, 21]);
}

#[test]
fn a_new_process_neither_joins_a_launch_nor_disturbs_it() {
    let mut rig = Rig::with_group(2);
    let restarted = changed(opening("a", 1, 2, 7), |it| it.process = 99);
    assert_refused(rig.ask(restarted), InvalidArgument, "admits no new process");
    assert_refused(rig.ask(opening("a", 0, 1, 8)), InvalidArgument, "admits no new process");
    let waiting = rig.send(closing(FIRST, 0, [1, 2], at(1)));
    rig.pass(20, &[]);
    assert_eq!(rig.reply(waiting), None);
}

#[test]
fn the_log_refuses_a_second_set_of_processes_that_gathered_before_the_first_was_applied() {
    let mut rig = Rig::with_group(2);
    let first = rig.catalog.groups[&1].sealed.clone();
    let layout = rig.catalog.layouts[&first.layout].clone();
    let members = Some(Members { launch: launch("a"), processes: vec![0, 99] });
    let group = NewGroup { tokens: vec![7, 8], members, ..first };
    let refused = rig.catalog.apply(Command::OpenGroup { group, layout }).unwrap_err();
    assert!(refused.message.contains("opening as rank 1 of 2"), "{refused}");
}

#[test]
fn a_launch_that_the_catalog_has_forgotten_takes_back_only_ranks_that_were_in_it() {
    let mut rig = owned_by("a");
    let survivor = rig.send(reopening(0, 10));
    assert_refused(rig.ask(opening("a", 1, 2, 11)), InvalidArgument, "opening as rank 1 of 2");
    assert_refused(rig.reply(survivor).unwrap(), InvalidArgument, "admits no new process");
    (0..2).for_each(|rank| _ = rig.send(reopening(rank, u64::from(rank) + 20)));
    assert_eq!(rig.catalog.groups[&1].sealed.tokens, [20, 21]);
}

#[test]
fn ranks_that_began_at_different_steps_are_never_levelled() {
    let mut rig = Rig::with_group(2);
    let calls = [(0, 9), (1, 0)].map(|(rank, step)| rig.send(closing(FIRST, rank, [1, 2], at(step))));
    assert_refused(rig.reply(calls[0]).unwrap(), InvalidArgument, "First steps must be equal");
    (0..2).for_each(|rank| _ = rig.send(reopening(rank, u64::from(rank) + 10)));
    let calls = [(0, 9), (1, 0)].map(|(rank, first_step)| {
        rig.send(CatalogRequest::Align {
            publish: REOPENED,
            rank,
            first_step,
            step: 9,
            beginning: Default::default(),
        })
    });
    for call in calls {
        assert_refused(rig.reply(call).unwrap(), InvalidArgument, "at step 9 and step 0");
    }
}

#[test]
fn the_other_ranks_of_a_launch_that_is_over_do_not_wait_for_it() {
    let mut rig = Rig::with_group(2);
    let waiting = rig.send(reopening(0, 10));
    let reason = "gave step 0 after step 9".into();
    rig.send(CatalogRequest::Leave {
        group: 1,
        rank: 1,
        reason,
        code: Default::default(),
        lacks_room: false,
        ends_launch: true,
    });
    assert_refused(rig.reply(waiting).unwrap(), InvalidArgument, "the launch is over: rank 1 gave step 0");
    assert_refused(rig.ask(reopening(0, 11)), InvalidArgument, "the launch is over");
}

#[test]
fn a_step_that_an_earlier_launch_saved_under_the_same_run_name_is_not_this_ones() {
    let mut rig = Rig::with_group(2);
    (0..2).for_each(|rank| _ = rig.send(closing(FIRST, rank, [1, 2], at(10))));
    rig.confirm_all();
    for rank in 0..2 {
        rig.send(changed(opening("a", rank, 2, u64::from(rank) + 10), |it| it.launch = launch("b")));
    }
    for rank in 0..2 {
        rig.send(changed(reopening(rank, u64::from(rank) + 20), |it| it.launch = launch("b")));
    }
    let align = |rank, step| {
        let publish = PublishId { group: 3, ..REOPENED };
        CatalogRequest::Align { publish, rank, first_step: 10, step, beginning: Default::default() }
    };
    rig.send(align(1, 12));
    assert_eq!(rig.ask(align(0, 10)), Ok(CatalogResponse::Behind { ahead: 12, committed_as: None }));
}

#[test]
fn one_ranks_claim_admits_its_group_whatever_the_others_carry() {
    let mut rig = owned_by("own");
    let mut opens = |run: &str, token: u64, claims: [Option<&str>; 2]| {
        let calls = [0, 1].map(|rank| {
            let opening = opening(run, rank, 2, token + u64::from(rank));
            rig.send(changed(opening, |it| it.claim = claims[rank as usize].map(launch)))
        });
        calls.map(|call| rig.reply(call).unwrap().is_ok())
    };
    assert_eq!(opens("a", 10, [Some("own"), Some("lost")]), [true; 2]);
    assert_eq!(opens("b", 20, [Some("lost"), Some("own")]), [true; 2]);
    assert_eq!(opens("c", 30, [None, Some("own")]), [true; 2]);
    assert_eq!(opens("d", 40, [None, Some("lost")]), [false; 2]);
    assert_eq!(rig.catalog.owner(MODEL), Some(launch("own")));
}
