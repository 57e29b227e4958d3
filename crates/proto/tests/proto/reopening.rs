//! Ranks that open again after a failure, and ranks that are left from an earlier attempt.

use reshard_base::ErrorKind::*;
use reshard_proto::{
    Attempt, PublishId, PublishOptions, Rendezvous, Selector,
    message::{CatalogRequest, CatalogResponse, Opening},
    rejoin::{Footing, Progress, Trail},
};

use crate::rig::{FIRST, MODEL, Rig, assert_refused, closing, opening, reopening};

const REOPENED: PublishId = PublishId { group: 2, sequence: 0 };

fn at(step: i64) -> PublishOptions {
    PublishOptions { step: Some(step), ..Default::default() }
}

fn align(rank: u32, step: i64) -> CatalogRequest {
    CatalogRequest::Align { publish: REOPENED, rank, trail: Trail::at(REOPENED, step) }
}

/// Step 10 is version 1. Both ranks then failed.
fn reopened() -> Rig {
    let mut rig = Rig::with_group(2);
    (0..2).for_each(|rank| _ = rig.send(closing(FIRST, rank, [1, 2], at(10))));
    rig.confirm_all();
    for rank in 0..2 {
        rig.send(reopening(1, rank, u64::from(rank) + 10));
    }
    assert_eq!(rig.catalog.groups[&2].sealed.footing, Footing::Reopened);
    rig
}

#[test]
fn a_rank_that_is_behind_is_sent_on_until_it_is_level() {
    let mut rig = reopened();
    let behind = |saved_as| Ok(CatalogResponse::Behind { ahead: 12, saved_as });
    let early = rig.send(align(0, 10));
    assert_eq!(rig.reply(early), None);
    let ahead = rig.send(align(1, 12));
    assert_eq!(rig.reply(early), Some(behind(Some(1))));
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
    assert_eq!(rig.ask(align(0, 10)), Ok(CatalogResponse::Behind { ahead: 12, saved_as: Some(1) }));
}

#[test]
fn a_rank_that_is_behind_gets_the_number_of_its_step_only_if_that_was_saved_in_this_epoch() {
    // Group 1 has saved step 10. Epochs run from 10 to 19, and each pair is a group and the rank's step in it.
    for (steps, saved_as) in [([(0, 19), (1, 10)], Some(1)), ([(1, 19), (2, 10)], None)] {
        let mut progress = Progress::new(0, Footing::Together);
        for (group, step) in steps.into_iter().chain([(2, 10)]) {
            let last = std::mem::replace(&mut progress, Progress::new(group, Footing::Reopened));
            progress.follow(&last);
            progress.send_step(step);
        }
        let trail = progress.send_step(10).unwrap();
        let mut rig = reopened();
        rig.send(align(1, 12));
        let answer = rig.ask(CatalogRequest::Align { publish: REOPENED, rank: 0, trail });
        assert_eq!(answer, Ok(CatalogResponse::Behind { ahead: 12, saved_as }));
    }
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
        lacks_room: false,
    });
    assert_refused(rig.reply(asking).unwrap(), Conflict, "rank 1 has closed");
}

fn requeued(count: u64, rank: u32) -> CatalogRequest {
    let CatalogRequest::Open(opening) = opening("a", rank, 2, count * 2 + u64::from(rank)) else {
        unreachable!()
    };
    let variable = |name: &str| match name {
        "SLURM_JOB_ID" => Some("7".into()),
        "SLURM_RESTART_COUNT" => Some(count.to_string()),
        _ => None,
    };
    CatalogRequest::Open(Opening { attempt: Attempt::of(variable, "host1", 2), ..opening })
}

#[test]
fn a_rank_from_an_earlier_attempt_neither_joins_nor_disturbs_the_restarted_ones() {
    let mut rig = Rig::new();
    let before = rig.send(requeued(0, 0));
    rig.send(requeued(1, 1));
    assert_refused(rig.reply(before).unwrap(), Conflict, "rank 0 is left from an earlier attempt");
    assert_refused(rig.ask(requeued(0, 1)), Conflict, "rank 1 is left from an earlier attempt");
    rig.send(requeued(1, 0));
    assert_eq!(rig.catalog.groups[&1].sealed.tokens, [2, 3]);

    rig.send(requeued(0, 1));
    let waiting = rig.send(closing(FIRST, 0, [1, 2], at(1)));
    rig.pass(20, &[]);
    assert_eq!(rig.reply(waiting), None);
}

#[test]
fn a_step_that_an_earlier_launch_saved_under_the_same_run_name_is_not_this_ones() {
    let mut rig = Rig::with_group(2);
    (0..2).for_each(|rank| _ = rig.send(closing(FIRST, rank, [1, 2], at(10))));
    rig.confirm_all();
    (0..2).for_each(|rank| _ = rig.send(opening("a", rank, 2, u64::from(rank) + 10)));
    for rank in 0..2 {
        rig.send(reopening(2, rank, u64::from(rank) + 20));
    }
    let publish = PublishId { group: 3, sequence: 0 };
    rig.send(CatalogRequest::Align { publish, rank: 1, trail: Trail::at(publish, 12) });
    let answer = rig.ask(CatalogRequest::Align { publish, rank: 0, trail: Trail::at(publish, 10) });
    assert_eq!(answer, Ok(CatalogResponse::Behind { ahead: 12, saved_as: None }));
}

/// The opening of a rank on `host`, whose master has these names.
fn opening_at(host: &str, names: &[&str], port: u32, rank: u32, token: u64) -> CatalogRequest {
    let CatalogRequest::Open(opening) = opening("a", rank, 2, token) else { unreachable!() };
    let rendezvous = Rendezvous::at(&Vec::from_iter(names.iter().map(|name| name.to_string())), port, host);
    CatalogRequest::Open(Opening { attempt: Attempt { rendezvous, ..Attempt::default() }, ..opening })
}

#[test]
fn two_launches_with_one_run_name_gather_apart_however_each_node_spells_their_masters() {
    let mut rig = Rig::new();
    rig.send(opening_at("a", &["a", "10.0.0.1"], 1, 0, 10));
    rig.send(opening_at("c", &["10.0.0.1"], 2, 1, 21));
    rig.send(opening_at("c", &["b", "10.0.0.2"], 1, 1, 31));
    assert!(rig.catalog.groups.is_empty());
    rig.send(opening_at("b", &["b", "10.0.0.2"], 1, 0, 30));
    assert_eq!(rig.catalog.groups[&1].sealed.tokens, [30, 31]);
    rig.send(opening_at("c", &["10.0.0.1"], 1, 1, 11));
    assert_eq!(rig.catalog.groups[&2].sealed.tokens, [10, 11]);
}

#[test]
fn two_launches_gather_apart_though_their_masters_have_one_bridge_address() {
    let mut rig = Rig::new();
    rig.send(opening_at("a", &["a", "172.17.0.1"], 1, 0, 10));
    rig.send(opening_at("b", &["b", "172.17.0.1"], 1, 1, 21));
    assert!(rig.catalog.groups.is_empty());
    rig.send(opening_at("a", &["a", "172.17.0.1"], 1, 1, 11));
    assert_eq!(rig.catalog.groups[&1].sealed.tokens, [10, 11]);
}
