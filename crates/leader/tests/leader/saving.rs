//! From a commit to the entry that saves or loses it.

use reshard_base::{Error, ErrorKind::*, Result};
use reshard_leader::{Call, Event, Ticket};
use reshard_wire::{
    ExtentId, Inventory, PublishId, Selector, VersionState,
    limits::MAX_UNSAVED_VERSIONS,
    message::{CatalogRequest, CatalogResponse, Occasion, SaveQuery},
};

use crate::rig::{FIRST, MODEL, Rig, assert_refused, closing, heartbeat, heartbeat_with};

const EXTENT: ExtentId = ExtentId { publish: FIRST, index: 0 };
const SAVED: Option<Result<CatalogResponse>> = Some(Ok(CatalogResponse::Done));

/// The heartbeat of a store that has the first version's extent, or doesn't.
fn beat(store: u64, has_it: bool) -> CatalogRequest {
    let sound = has_it.then_some(EXTENT).into_iter().collect();
    heartbeat(store, store, Some(Inventory { sound, ..Default::default() }))
}

impl Rig {
    fn with_unsaved() -> Self {
        let mut rig = Self::with_group(1);
        rig.commit_unproven(0, [1, 2]);
        rig
    }

    pub fn commit_unproven(&mut self, sequence: u64, holders: [u64; 2]) -> Call {
        let call = self.send(closing(PublishId { sequence, ..FIRST }, 0, holders, Default::default()));
        std::mem::take(&mut self.asked).into_iter().for_each(|(_, it)| self.handle(Event::Unproven(it)));
        call
    }

    /// Each store that is reading, with the number of versions that it was asked for.
    fn reading(&self) -> Vec<(u64, usize)> {
        self.passes.iter().map(|(store, _, versions)| (*store, *versions)).collect()
    }

    fn take_pass(&mut self, store: u64) -> Ticket {
        self.passes.remove(self.passes.iter().position(|it| it.0 == store).expect("it was asked")).1
    }

    pub fn read_back(&mut self, store: u64, failed: &[ExtentId]) {
        let ticket = self.take_pass(store);
        self.handle(Event::ReadBack(ticket, Ok(failed.to_vec())));
    }

    pub fn await_first(&mut self) -> Call {
        self.send(CatalogRequest::AwaitSaved(SaveQuery::new(MODEL, 1, None)))
    }

    fn unsaved(&mut self) -> Vec<u64> {
        self.status().unsaved.iter().map(|it| it.version).collect()
    }
}

#[test]
fn a_version_with_nothing_to_read_back_is_saved_by_its_commit() {
    let mut rig = Rig::with_version();
    let call = rig.await_first();
    assert_eq!((rig.reply(call), rig.reading()), (SAVED, vec![]));
}

#[test]
fn a_pass_saves_the_commits_before_its_start_and_no_other() {
    let mut rig = Rig::with_unsaved();
    let call = rig.await_first();
    (1..3).for_each(|sequence| _ = rig.commit_unproven(sequence, [1, 2]));
    assert_eq!(rig.reading(), [(1, 1), (2, 1)]);
    rig.read_back(1, &[]);
    assert_eq!((rig.reply(call), rig.unsaved()), (None, vec![1, 2, 3]));
    rig.read_back(2, &[]);
    assert_eq!((rig.reply(call), rig.unsaved(), rig.reading()), (SAVED, vec![2, 3], vec![(1, 2), (2, 2)]));
    [1, 2].into_iter().for_each(|store| rig.read_back(store, &[]));
    assert_eq!((rig.unsaved(), rig.reading()), (vec![], vec![]));
}

#[test]
fn both_holders_pass_in_one_round_also_after_a_failure_or_an_election() {
    for has_election in [false, true] {
        let mut rig = Rig::with_unsaved();
        rig.read_back(1, &[]);
        let ticket = rig.take_pass(2);
        match has_election {
            true => rig.change_leader(),
            false => rig.handle(Event::ReadBack(ticket, Err(Error::unavailable("it restarts")))),
        }
        rig.pass(1, &[]);
        rig.read_back(2, &[]);
        assert_eq!(rig.unsaved(), [1]);
        rig.read_back(1, &[]);
        assert_eq!(rig.unsaved(), [0; 0]);
    }
}

#[test]
fn a_holder_that_has_gone_since_its_pass_does_not_count() {
    let mut rig = Rig::with_unsaved();
    rig.read_back(1, &[]);
    rig.pass(4, &[beat(2, true)]);
    rig.read_back(2, &[]);
    assert_eq!(rig.unsaved(), [1]);
}

#[test]
fn a_copy_is_made_early_only_for_a_version_that_is_waited_for() {
    let (mut rig, beats) = (Rig::with_unsaved(), [beat(2, true), beat(3, false)]);
    rig.pass(6, &beats);
    assert_eq!(rig.asked_stores(), [0; 0]);
    rig.await_first();
    rig.pass(2, &beats);
    assert_eq!(rig.asked_stores(), [3]);
}

#[test]
fn a_holder_that_keeps_dying_in_its_pass_is_passed_by() {
    let mut rig = Rig::with_unsaved();
    rig.await_first();
    for process in 1..=4 {
        rig.read_back(2, &[]);
        let pass = rig.take_pass(1);
        rig.handle(Event::ReadBack(pass, Err(Error::unavailable("it has died"))));
        let inventory = Inventory { sound: [EXTENT].into_iter().collect(), ..Default::default() };
        let standing = reshard_wire::Standing { process, ..Default::default() };
        rig.pass(2, &[heartbeat_with(1, Some(inventory), standing), beat(2, true), beat(3, false)]);
        assert!(process > 1 || rig.asked_stores().is_empty(), "one restart moves nothing");
    }
    assert_eq!(rig.asked_stores(), [3]);
}

#[test]
fn a_store_that_was_replaced_for_a_failed_pass_takes_copies_again() {
    let mut rig = Rig::with_unsaved();
    rig.await_first();
    let pass = rig.take_pass(1);
    rig.handle(Event::ReadBack(pass, Err(Error::unavailable("it is cut off"))));
    rig.pass(6, &[beat(2, true), beat(3, false)]);
    rig.answer(3, Ok(()));
    // Store 1 is back, and store 2 dies before the version is saved.
    let beats = [beat(1, false), beat(3, true)];
    rig.pass(10, &beats);
    assert_eq!(rig.asked_stores(), [0; 0], "its failure is recent");
    rig.pass(10, &beats);
    assert_eq!((rig.unsaved(), rig.asked_stores()), (vec![1], vec![1]));
}

#[test]
fn a_version_is_lost_only_on_the_word_of_both_holders_and_its_writer_hears_of_it() {
    let (mut rig, beats) = (Rig::with_unsaved(), [1, 2, 3].map(|store| beat(store, false)));
    let call = rig.await_first();
    rig.pass(10, &beats);
    rig.read_back(1, &[EXTENT]);
    rig.read_back(2, &[]);
    rig.pass(1, &beats);
    assert_eq!(rig.reply(call), None);
    [1, 2].into_iter().for_each(|store| rig.read_back(store, &[EXTENT]));
    assert_refused(rig.reply(call).unwrap(), Lost, "extent 0");
    let status = rig.status();
    assert_eq!((status.lost, status.lost_count), (vec![(MODEL.into(), 1)], 1));

    let next = rig.commit_unproven(1, [1, 2]);
    let Some(Ok(CatalogResponse::Committed { trail, .. })) = rig.reply(next) else { panic!("no commit") };
    assert_eq!((trail.unsaved, trail.lost[0].number), (vec![2], 1));
}

/// Three unsaved versions on so many damaged chains. The first attempt at the last chain has just failed.
fn after_a_defeat(chains: u32) -> (Rig, [CatalogRequest; 2]) {
    let mut rig = Rig::with_group(chains);
    let all = (0..3).flat_map(|it| (0..chains).map(move |index| ExtentId::from((FIRST.group, it, index))));
    for ExtentId { publish, index } in all.clone() {
        let holders = if publish.sequence == 1 { [2, 1] } else { [1, 2] };
        rig.send(closing(publish, index, holders, Default::default()));
        std::mem::take(&mut rig.asked).into_iter().for_each(|(_, it)| rig.handle(Event::Unproven(it)));
    }
    let damaged = || Some(Inventory { damaged: all.clone().collect(), ..Default::default() });
    let beats = [1, 2].map(|store| heartbeat(store, store, damaged()));
    rig.pass(10, &beats);
    rig.answer(1, Err(Error::not_found("a chunk is in neither file")));
    (rig, beats)
}

#[test]
fn the_unsaved_versions_of_a_defeated_chain_are_tried_before_other_chains() {
    // The two stores have room for four attempts.
    let order = after_a_defeat(5).0.last_repair.unwrap();
    assert_eq!((order.id, order.hopeless_for.is_some()), (ExtentId::from((FIRST.group, 1, 4)), true));
}

#[test]
fn a_chains_defeat_outlasts_the_version_that_it_has_ended() {
    let (mut rig, beats) = after_a_defeat(1);
    let at_first = rig.last_repair.take().unwrap().hopeless_for.unwrap();
    let publish = PublishId { sequence: 2, ..FIRST };
    rig.catalog.apply(reshard_catalog::Command::Lose { publish, reason: "rot".into() }).unwrap();
    rig.pass(2, &beats);
    rig.answer(1, Err(Error::not_found("the same files have just failed")));
    assert_eq!(rig.last_repair.unwrap().hopeless_for, Some(at_first + std::time::Duration::from_secs(2)));
}

#[test]
fn a_version_whose_holders_are_both_away_is_not_lost() {
    let mut rig = Rig::with_unsaved();
    rig.change_leader();
    rig.pass(301, &[beat(3, false)]);
    assert_eq!(rig.unsaved(), [1]);
    assert!(rig.status().problems().iter().any(|problem| problem.ends_with("to be saved")));
}

#[test]
fn a_publish_behind_a_full_trail_is_read_back_before_its_commit() {
    let (mut rig, count) = (Rig::with_group(1), MAX_UNSAVED_VERSIONS as u64);
    (0..count).for_each(|sequence| _ = rig.commit_unproven(sequence, [1, 2]));
    assert_eq!(rig.last_occasion, Some(Occasion::Commit));
    rig.send(closing(PublishId { sequence: count, ..FIRST }, 0, [2, 3], Default::default()));
    assert!(matches!(rig.last_occasion, Some(Occasion::Publish { .. })));
    rig.confirm_all();
    assert_eq!(rig.catalog.models[MODEL].versions[&(count + 1)].info.state, VersionState::Saved);
}

#[test]
fn a_revert_waits_until_its_version_is_saved() {
    let mut rig = Rig::with_unsaved();
    let revert =
        CatalogRequest::Revert { request: 1.into(), model: MODEL.into(), selector: Selector::Latest };
    assert!(matches!(rig.ask(revert.clone()), Ok(CatalogResponse::Unconfirmed(..))));
    [1, 2].into_iter().for_each(|store| rig.read_back(store, &[]));
    rig.send(revert);
    rig.confirm_all();
    assert_eq!(rig.catalog.latest(MODEL), Some(2));
}

#[test]
fn a_store_that_reads_far_slower_than_the_rest_holds_up_no_version_that_it_has_no_part_in() {
    let (mut rig, beats) = (Rig::with_unsaved(), [1, 2, 3].map(|store| heartbeat(store, store, None)));
    rig.commit_unproven(1, [1, 2]);
    rig.commit_unproven(2, [2, 3]);
    [1, 2, 2, 3].into_iter().for_each(|store| rig.read_back(store, &[]));
    rig.commit_unproven(3, [2, 3]);
    assert_eq!((rig.unsaved(), rig.reading()), (vec![2, 4], vec![(1, 1)]));
    rig.pass(6, &beats);
    [2, 3].into_iter().for_each(|store| rig.read_back(store, &[]));
    assert_eq!(rig.unsaved(), [2]);
}

#[test]
fn the_slow_one_of_two_holders_is_passed_by() {
    let mut rig = Rig::with_unsaved();
    rig.await_first();
    rig.read_back(2, &[]);
    rig.pass(8, &[beat(1, true), beat(2, true), beat(3, false)]);
    assert_eq!(rig.asked_stores(), [3]);
}

#[test]
fn a_laggards_late_answer_saves_the_versions_that_it_was_asked_for() {
    let (mut rig, beats) = (Rig::with_unsaved(), [1, 2].map(|store| heartbeat(store, store, None)));
    rig.read_back(2, &[]);
    rig.commit_unproven(1, [1, 2]);
    rig.pass(6, &beats);
    assert_eq!(rig.reading(), [(1, 1), (2, 2)]);
    [1, 2].into_iter().for_each(|store| rig.read_back(store, &[]));
    assert_eq!(rig.unsaved(), [2]);
}

#[test]
fn a_publish_that_finds_no_room_waits_for_what_saving_will_free() {
    let mut rig = Rig::with_version();
    let may_come = [1, 2, 3, 4].map(|sequence| {
        rig.commit_unproven(sequence, [1, 2]);
        rig.ask(CatalogRequest::MakeRoom { group: 1, lack: Default::default() })
            == Ok(CatalogResponse::RoomMayCome(true))
    });
    assert_eq!(may_come, [false, false, false, true]);
}

#[test]
fn repair_of_a_delta_asks_each_store_that_has_anything_of_an_earlier_version() {
    let first = || [EXTENT].into_iter().collect();
    let (damaged, unlisted, sound) = (
        Inventory { damaged: first(), ..Default::default() },
        Inventory { unlisted: first(), ..Default::default() },
        Inventory { sound: first(), ..Default::default() },
    );
    for (has, last) in [(damaged, 1), (unlisted, 1), (sound, MAX_UNSAVED_VERSIONS as u64 - 1)] {
        let mut rig = Rig::with_group(1);
        rig.commit_unproven(0, [1, 3]);
        for sequence in 1..=last {
            let mut receipt = closing(PublishId { sequence, ..FIRST }, 0, [1, 2], Default::default());
            let CatalogRequest::Receipt(it) = &mut receipt else { unreachable!() };
            it.extents[0].1.is_delta = true;
            rig.send(receipt);
            std::mem::take(&mut rig.asked).into_iter().for_each(|(_, it)| rig.handle(Event::Unproven(it)));
        }
        // Store 1 has nothing left, and store 2 only the deltas.
        let delta = |sequence| ExtentId::from((FIRST.group, sequence, 0));
        let deltas = Inventory { damaged: (1..=last).map(delta).collect(), ..Default::default() };
        let beats = [beat(1, false), heartbeat(2, 2, Some(deltas)), heartbeat(3, 3, Some(has))];
        let mut orders = (0..30).filter_map(|_| {
            rig.pass(1, &beats);
            let order = rig.last_repair.take();
            rig.asked_stores().into_iter().for_each(|it| rig.answer(it, Err(Error::unavailable("not yet"))));
            order
        });
        assert!(
            orders.any(|it| it.id == delta(last) && it.sources == ["store2:7400", "store3:7400"]),
            "{last}"
        );
    }
}
