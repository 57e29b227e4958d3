//! From receipts to one commit, and reads of what is committed.

use reshard_base::{Error, ErrorKind::*, NodeId, Result};
use reshard_wire::{
    Durability, PublishId, PublishOptions,
    change::Change,
    limits::MAX_VERSION,
    message::{CatalogRequest, CatalogResponse, Receipt, Trail},
};

use crate::rig::{FIRST, MODEL, Rig, assert_refused, closing, heartbeat, placed, register};

const COMMITTED: Option<Result<CatalogResponse>> = Some(Ok(CatalogResponse::Committed {
    version: 1,
    is_unchanged: false,
    durability: Durability::Disk,
    trail: Trail { from: 0, end: PublishId { sequence: 1, ..FIRST }, unsaved: Vec::new(), lost: Vec::new() },
}));

fn close(rank: u32, holders: [u64; 2]) -> CatalogRequest {
    closing(FIRST, rank, holders, PublishOptions::default())
}

fn redo(lost: impl IntoIterator<Item = u64>) -> Option<Result<CatalogResponse>> {
    let mut lost = lost.into_iter().map(NodeId);
    Some(Ok(CatalogResponse::Redo {
        lost: lost.next(),
        also_lost: lost.collect(),
        durability: Durability::Disk,
        needs_chains: false,
    }))
}

fn manifest(rig: &Rig) -> Vec<[u64; 2]> {
    rig.catalog
        .extents()
        .map(|(_, placed)| placed.holders.map(|holder| holder.0)[..].try_into().unwrap())
        .collect()
}

#[test]
fn an_acknowledgement_follows_all_ranks_all_holders_and_one_entry() {
    let mut rig = Rig::with_group(2);
    rig.stalled = true;
    let first = rig.send(close(0, [1, 2]));
    assert_eq!(rig.asked_stores(), []);
    let second = rig.send(close(1, [2, 3]));
    for store in [1, 2, 3] {
        assert_eq!(rig.proposals.len(), 0);
        rig.answer(store, Ok(()));
    }
    assert_eq!((rig.proposals.len(), rig.reply(first), rig.reply(second)), (1, None, None));
    rig.resume();
    assert_eq!([rig.reply(first), rig.reply(second)], [COMMITTED; 2]);
    assert_eq!(manifest(&rig), [[1, 2], [2, 3]]);
}

#[test]
fn only_the_ranks_on_a_failed_store_store_again() {
    let mut rig = Rig::with_group(2);
    let calls = [rig.send(close(0, [1, 2])), rig.send(close(1, [2, 3]))];
    rig.answer(3, Err(Error::unavailable("it is down")));
    assert_eq!(calls.map(|call| rig.reply(call)), [None, redo(Some(3))]);
    let again = rig.send(close(1, [2, 1]));
    // The first round's answers say nothing of the new copy.
    [1, 2].into_iter().for_each(|store| rig.answer(store, Ok(())));
    assert_eq!((rig.catalog.latest(MODEL), rig.asked_stores()), (None, vec![1, 2]));
    rig.confirm_all();
    assert_eq!([rig.reply(calls[0]), rig.reply(again)], [COMMITTED; 2]);
    assert_eq!(manifest(&rig), [[1, 2], [2, 1]]);
}

#[test]
fn copies_on_one_host_or_only_in_memory_are_sent_back() {
    let mut rig = Rig::with_group(1);
    rig.catalog.apply(register(4, 1)).unwrap();
    assert_eq!(Some(rig.ask(close(0, [1, 4]))), redo(Some(4)));
    assert_eq!(Some(rig.ask(close(0, [9, 1]))), redo(Some(9)));
    let CatalogRequest::Receipt(mut in_memory) = close(0, [1, 2]) else { unreachable!() };
    in_memory.closing.as_mut().unwrap().durability = Durability::Memory;
    assert_eq!(Some(rig.ask(CatalogRequest::Receipt(in_memory))), redo(None));
}

#[test]
fn a_copy_on_a_store_that_was_drained_meanwhile_is_sent_back() {
    let mut rig = Rig::with_group(1);
    for store in [1, 2] {
        let change = Change::Drain { node: NodeId(store), draining: true };
        rig.send(CatalogRequest::Change { request: store.into(), change });
    }
    assert_eq!(Some(rig.ask(close(0, [1, 2]))), redo(Some(1)));
    assert_eq!(Some(rig.ask(close(0, [3, 2]))), redo(Some(2)));
}

#[test]
fn a_commit_with_an_unknown_outcome_is_safe_to_retry() {
    for first_entry_survives in [true, false] {
        let mut rig = Rig::with_group(1);
        rig.stalled = true;
        rig.send(close(0, [1, 2]));
        rig.confirm_all();
        rig.change_leader();
        rig.proposals.retain(|_| first_entry_survives);
        let retry = rig.send(close(0, [1, 2]));
        rig.confirm_all();
        rig.resume();
        assert_eq!([rig.reply(retry), Some(rig.ask(close(0, [1, 2])))], [COMMITTED; 2]);
        assert_eq!((rig.catalog.latest(MODEL), manifest(&rig)), (Some(1), vec![[1, 2]]));
    }
}

#[test]
fn a_late_partial_receipt_does_not_undo_the_closing_one() {
    let mut rig = Rig::with_group(1);
    rig.send(close(0, [1, 2]));
    let late = Receipt { publish: FIRST, rank: 0, extents: vec![(0, placed([1, 3]))], closing: None };
    assert_eq!(rig.ask(CatalogRequest::Receipt(late)), Ok(CatalogResponse::Done));
    rig.confirm_all();
    assert_eq!(manifest(&rig), [[1, 2]]);
}

#[test]
fn receipts_that_do_not_fit_are_refused() {
    let mut rig = Rig::with_group(2);
    let foreign = Receipt { publish: FIRST, rank: 0, extents: vec![(1, placed([1, 2]))], closing: None };
    assert_refused(rig.ask(CatalogRequest::Receipt(foreign)), InvalidArgument, "doesn't fit");
    assert_refused(rig.ask(close(2, [1, 2])), InvalidArgument, "rank 2 is outside");
    let zero = PublishOptions { version: Some(0), ..Default::default() };
    assert_refused(rig.ask(closing(FIRST, 0, [1, 2], zero)), InvalidArgument, "not 0");
}

#[test]
fn a_publish_past_the_last_number_is_invalid() {
    let (mut rig, version) = (Rig::with_group(1), Some(MAX_VERSION));
    rig.send(closing(FIRST, 0, [1, 2], PublishOptions { version, ..Default::default() }));
    rig.confirm_all();
    let next = closing(PublishId { sequence: 1, ..FIRST }, 0, [1, 2], PublishOptions::default());
    assert_refused(rig.ask(next), InvalidArgument, "the highest number");
}

#[test]
fn ranks_that_disagree_commit_nothing() {
    let mut rig = Rig::with_group(3);
    let calls = [(0, Some("1")), (1, None), (2, Some("2"))].map(|(rank, meta)| {
        let options = PublishOptions { meta: meta.map(String::from), ..Default::default() };
        rig.send(closing(FIRST, rank, [1, 2], options))
    });
    for call in calls {
        assert_refused(rig.reply(call).unwrap(), InvalidArgument, "rank 0 and rank 2 disagree on `meta`");
    }
    assert!(rig.catalog.is_dead(FIRST));
}

#[test]
fn a_step_is_given_by_all_ranks_or_by_none() {
    let publish = |steps: [Option<i64>; 2]| {
        let mut rig = Rig::with_group(2);
        let options = steps.map(|step| PublishOptions { step, ..Default::default() });
        let calls = [0, 1].map(|rank| rig.send(closing(FIRST, rank, [1, 2], options[rank as usize].clone())));
        rig.confirm_all();
        rig.reply(calls[0]).unwrap().map(|_| rig.catalog.version_of(FIRST).unwrap().info.step)
    };
    assert_eq!(publish([Some(-7), Some(-7)]), Ok(Some(-7)));
    assert_eq!(publish([None, None]), Ok(None));
    assert_refused(publish([Some(4), Some(5)]), InvalidArgument, "step 4 and step 5");
    assert_refused(publish([Some(4), None]), InvalidArgument, "step 4 and no step");
}

#[test]
fn nothing_is_read_without_a_quorum() {
    let (mut rig, model) = (Rig::with_version(), String::from(MODEL));
    rig.stalled = true;
    let (selector, hold) = (reshard_wire::Selector::Latest, reshard_wire::HoldId(1));
    let reads = [
        CatalogRequest::Latest { model: model.clone() },
        CatalogRequest::Versions { model: model.clone(), polled: None },
        CatalogRequest::Info { model: model.clone(), selector: selector.clone() },
        CatalogRequest::Resolve { model, selector, hold, by_node: false, heard: None },
        CatalogRequest::Models,
    ];
    let calls = reads.map(|read| rig.send(read));
    assert_eq!(calls.map(|call| rig.reply(call).is_some()), [false; 5]);
    rig.resume();
    let (numbers, resolved) = (CatalogResponse::Numbers(vec![1]), rig.catalog.describe(MODEL, 1).unwrap());
    let models = CatalogResponse::Models(vec![rig.catalog.models[MODEL].summary(Vec::new())]);
    let resolved = CatalogResponse::Resolved(resolved);
    let expected = [numbers.clone(), numbers, resolved.clone(), resolved, models];
    assert_eq!(calls.map(|call| rig.reply(call).unwrap().unwrap()), expected);
}

#[test]
fn a_holder_that_is_far_slower_to_confirm_than_the_others_is_passed_by_once() {
    let mut rig = Rig::with_group(2);
    let beats = [1, 2, 3].map(|store| heartbeat(store, store, None));
    let calls = [rig.send(close(0, [1, 2])), rig.send(close(1, [2, 3]))];
    rig.pass(1, &beats);
    [1, 2].into_iter().for_each(|store| rig.answer(store, Ok(())));
    rig.pass(7, &beats);
    assert_eq!(calls.map(|call| rig.reply(call)), [None, None]);
    rig.pass(2, &beats);
    assert_eq!(calls.map(|call| rig.reply(call)), [None, redo(Some(3))]);
    rig.answer(3, Ok(()));

    let again = rig.send(close(1, [2, 3]));
    [1, 2].into_iter().for_each(|store| rig.answer(store, Ok(())));
    rig.pass(10, &beats);
    rig.answer(3, Ok(()));
    assert_eq!([rig.reply(calls[0]), rig.reply(again)], [COMMITTED, COMMITTED]);
}

#[test]
fn slow_holders_are_passed_by_together_only_if_stand_ins_can_cover_them() {
    let cases = [([1, 3], true, redo([2, 4])), ([1, 2], true, None), ([1, 3], false, None)];
    for (quick, is_delta, reply) in cases {
        let mut rig = Rig::with_group(2);
        let beats = [1, 2, 3, 4].map(|store| heartbeat(store, store, None));
        rig.pass(2, &beats);
        let calls = [close(0, [1, 2]), close(1, [3, 4])].map(|request| {
            let CatalogRequest::Receipt(mut receipt) = request else { unreachable!() };
            receipt.extents[0].1.is_delta = is_delta;
            rig.send(CatalogRequest::Receipt(receipt))
        });
        quick.into_iter().for_each(|store| rig.answer(store, Ok(())));
        rig.pass(10, &beats);
        assert_eq!(calls.map(|call| rig.reply(call)), [reply.clone(), reply]);
    }
}

#[test]
fn of_two_drains_at_once_that_would_leave_one_host_the_second_is_refused() {
    let mut rig = Rig::new();
    let drain = |request: u64, store| CatalogRequest::Change {
        request: request.into(),
        change: Change::DrainSpare(NodeId(store)),
    };
    rig.stalled = true;
    let (first, second) = (rig.send(drain(1, 1)), rig.send(drain(2, 2)));
    rig.pass(2, &[1, 2, 3].map(|store| heartbeat(store, store, None)));
    rig.resume();
    rig.tick(1);
    assert_eq!(rig.reply(first), Some(Ok(CatalogResponse::Done)));
    assert_refused(rig.reply(second).unwrap(), Conflict, "add a store first");
    assert_eq!(rig.ask(drain(3, 1)), Ok(CatalogResponse::Done));
    assert_eq!(Vec::from_iter(rig.catalog.stores.values().map(|it| it.draining)), [true, false, false]);
}

#[test]
fn a_drain_does_not_count_on_a_store_that_is_lost() {
    let mut rig = Rig::new();
    let drain = |request: u64| CatalogRequest::Change {
        request: request.into(),
        change: Change::DrainSpare(NodeId(1)),
    };
    rig.pass(30, &[heartbeat(1, 1, None), heartbeat(2, 2, None)]);
    assert_refused(rig.ask(drain(1)), Conflict, "is down");
    rig.pass(1, &[1, 2, 3].map(|store| heartbeat(store, store, None)));
    let call = rig.send(drain(2));
    rig.pass(2, &[1, 2, 3].map(|store| heartbeat(store, store, None)));
    assert_eq!(rig.reply(call), Some(Ok(CatalogResponse::Done)));
}

#[test]
fn a_drain_counts_neither_a_store_that_has_just_died_nor_one_that_drains_at_the_same_time() {
    let mut rig = Rig::new();
    let drain = |store: u64| CatalogRequest::Change {
        request: store.into(),
        change: Change::DrainSpare(NodeId(store)),
    };
    rig.pass(2, &[1, 2, 3, 4].map(|store| heartbeat(store, store, None)));
    rig.stalled = true;
    let (first, second) = (rig.send(drain(1)), rig.send(drain(2)));
    // Its last heartbeat was still on its way.
    rig.send(heartbeat(4, 4, None));
    let living = [1, 2, 3].map(|store| heartbeat(store, store, None));
    rig.pass(2, &living);
    rig.resume();
    rig.pass(2, &living);
    assert_eq!(rig.reply(first), Some(Ok(CatalogResponse::Done)));
    assert_refused(rig.reply(second).unwrap(), Unavailable, "doesn't answer");
    assert_eq!(
        Vec::from_iter(rig.catalog.stores.values().map(|it| it.draining)),
        [true, false, false, false]
    );
}
