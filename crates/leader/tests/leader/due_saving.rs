//! When saving begins, and how a trainer is slowed that the disks can't keep up with.

use reshard_base::timing::SAVING_PUT_OFF_AT_MOST;
use reshard_catalog::Command;
use reshard_leader::{Call, Event};
use reshard_wire::{
    ExtentId, Inventory, PublishId, PublishOptions, Selector, Standing,
    limits::{MAX_UNSAVED_VERSIONS, SAVED_AT_ONCE_AFTER_A_WAIT},
    message::{CatalogRequest, SaveQuery},
};

use crate::rig::{FIRST, MODEL, Rig, closing, heartbeat_with};

impl Rig {
    /// Two versions are saved, and nobody has waited for either.
    fn past_its_start() -> Self {
        let mut rig = Self::with_group(1);
        for _ in 0..2 {
            rig.commit();
            rig.end_pass();
        }
        rig
    }

    fn commit(&mut self) -> Call {
        self.commit_with(PublishOptions::default(), 0)
    }

    fn commit_with(&mut self, options: PublishOptions, awaited_publishes: u8) -> Call {
        let publish = PublishId { sequence: self.catalog.groups[&FIRST.group].committed, ..FIRST };
        let CatalogRequest::Receipt(mut receipt) = closing(publish, 0, [1, 2], options) else {
            unreachable!()
        };
        receipt.closing.as_mut().unwrap().awaited_publishes = awaited_publishes;
        let call = self.send(CatalogRequest::Receipt(receipt));
        std::mem::take(&mut self.asked).into_iter().for_each(|(_, it)| self.handle(Event::Unproven(it)));
        call
    }

    fn end_pass(&mut self) {
        [1, 2].into_iter().for_each(|store| self.read_back(store, &[]));
    }

    /// The number of versions in each pass that a store was asked for, and hasn't answered.
    fn passes_of(&self, store: u64) -> Vec<usize> {
        self.passes.iter().filter(|it| it.0 == store).map(|it| it.2).collect()
    }

    /// Lets time pass with stores that have all that they should.
    fn idle(&mut self, seconds: u64) {
        self.pass(seconds, &signs_of_life());
    }

    fn wait_for(&mut self, version: u64) -> Call {
        self.send(CatalogRequest::AwaitSaved(SaveQuery::new(MODEL, version, None)))
    }
}

fn signs_of_life() -> Vec<CatalogRequest> {
    let stores = reshard_base::Hash::of(&[]);
    let rank = CatalogRequest::Attend { group: FIRST.group, rank: 0, stores, own_store: None, site: None };
    (1..=3).map(|store| beat(store, Standing::default())).chain([rank]).collect()
}

fn beat(store: u64, standing: Standing) -> CatalogRequest {
    let extents = (0..400).map(|sequence| ExtentId::from((FIRST.group, sequence, 0))).filter(|_| store < 3);
    heartbeat_with(store, Some(Inventory { sound: extents.collect(), ..Default::default() }), standing)
}

#[test]
fn versions_that_nobody_waits_for_are_saved_eight_at_a_time() {
    let mut rig = Rig::past_its_start();
    for _ in 0..3 {
        (rig.catalog.unsaved().count()..7).for_each(|_| _ = rig.commit());
        assert!(rig.passes.is_empty() && rig.status().unsaved.iter().all(|it| it.is_put_off));
        (0..2).for_each(|_| _ = rig.commit());
        assert_eq!(rig.passes_of(1), [8]);
        rig.end_pass();
    }
}

#[test]
fn a_version_is_put_off_for_five_minutes_and_is_overdue_five_minutes_later() {
    let (mut rig, seconds) = (Rig::past_its_start(), SAVING_PUT_OFF_AT_MOST.as_secs());
    let is_overdue = |rig: &mut Rig| rig.status().problems().iter().any(|it| it.ends_with("to be saved"));
    rig.commit();
    rig.idle(seconds - 1);
    rig.commit();
    assert_eq!(rig.passes_of(1), [0; 0]);
    rig.idle(2);
    assert_eq!((rig.passes_of(1), is_overdue(&mut rig)), (vec![2], false));
    rig.idle(300);
    assert!(is_overdue(&mut rig));
}

#[test]
fn a_pass_starts_at_once_for_all_that_needs_it() {
    let send = |rig: &mut Rig, request| _ = rig.send(request);
    let apply = |rig: &mut Rig, command| _ = rig.catalog.apply(command).unwrap();
    let others = || [1, 2].map(|store| beat(store, Standing::default()));
    type Cause<'a> = &'a dyn Fn(&mut Rig);
    let causes: [(&str, Cause); 12] = [
        ("a wait", &|rig| _ = rig.wait_for(3)),
        ("a writer's wait", &|rig| _ = rig.commit_with(PublishOptions::default(), 1)),
        ("a check", &|rig| {
            let query = SaveQuery { only_starts: true, ..SaveQuery::new(MODEL, 0, None) };
            rig.ask(CatalogRequest::AwaitSaved(query)).unwrap();
        }),
        ("a pin", &|rig| {
            _ = rig.commit_with(PublishOptions { pin: Some("best".into()), ..Default::default() }, 0)
        }),
        ("a revert", &|rig| {
            send(
                rig,
                CatalogRequest::Revert { request: 1.into(), model: MODEL.into(), selector: Selector::Latest },
            )
        }),
        ("a lack of room", &|rig| send(rig, CatalogRequest::MakeRoom { group: 1, lack: Default::default() })),
        ("a store that is short", &|rig| {
            send(rig, beat(3, Standing { is_short: true, ..Default::default() }))
        }),
        ("a store with little room", &|rig| {
            send(rig, beat(3, Standing { capacity_bytes: 1, room_bytes: 0, ..Default::default() }))
        }),
        ("a store that stops", &|rig| {
            send(rig, beat(3, Standing { is_stopping: true, ..Default::default() }))
        }),
        ("a silent store", &|rig| rig.pass(4, &others())),
        ("a writer's end", &|rig| {
            apply(
                rig,
                Command::EndGroup { group: FIRST.group, reason: reshard_base::Error::conflict("it died") },
            )
        }),
        ("a new leader", &|rig| rig.change_leader()),
    ];
    for (name, cause) in causes {
        let mut rig = Rig::past_its_start();
        rig.commit();
        rig.idle(1);
        assert_eq!(rig.passes_of(1), [0; 0]);
        cause(&mut rig);
        rig.tick(1);
        assert_eq!(rig.passes_of(1).len(), 1, "{name}");
    }
}

#[test]
fn a_caller_that_has_come_late_finds_its_next_versions_saved() {
    for is_writer in [false, true] {
        let mut rig = Rig::past_its_start();
        (!is_writer).then(|| rig.wait_for(2));
        for step in 0..SAVED_AT_ONCE_AFTER_A_WAIT {
            let asked = if is_writer && step == 0 { SAVED_AT_ONCE_AFTER_A_WAIT } else { 0 };
            rig.commit_with(PublishOptions::default(), asked);
            rig.end_pass();
        }
        rig.commit();
        assert_eq!(rig.passes_of(1), [0; 0]);
    }
}

#[test]
fn a_wait_overtakes_a_pass_that_nobody_waited_for_and_adds_no_later_version_to_it() {
    for (awaited, versions) in [(5, 8), (11, 9)] {
        let mut rig = Rig::past_its_start();
        (0..10).for_each(|_| _ = rig.commit());
        let call = rig.wait_for(awaited);
        assert_eq!(rig.passes_of(1), [8, versions]);
        rig.end_pass();
        assert_eq!(rig.reply(call), None, "the first pass no longer counts");
        rig.end_pass();
        assert!(rig.reply(call).unwrap().is_ok());
    }
}

#[test]
fn a_pass_that_is_overtaken_goes_on_slowing_the_trainer() {
    let mut rig = Rig::past_its_start();
    (0..10).for_each(|_| _ = rig.commit());
    rig.idle(30);
    rig.wait_for(5);
    assert_eq!(rig.passes_of(1), [8, 8]);
    // Twelve versions may come during a pass, so these two are 2.5 s apart.
    let [_, call] = [(); 2].map(|()| rig.commit());
    rig.idle(2);
    assert_eq!(rig.reply(call), None);
    rig.idle(2);
    assert!(rig.reply(call).unwrap().is_ok());
}

#[test]
fn a_trainer_that_outruns_the_disks_is_slowed_evenly_and_told_why() {
    // A pass takes 120 ticks, and the trainer could publish at every third.
    let (mut rig, mut waits) = (Rig::past_its_start(), Vec::new());
    let (mut call, mut asked_at, mut next_at, mut read_for) = (None, 0, 0, 0);
    for tick in 0..2000 {
        if call.is_none() && tick >= next_at {
            (call, asked_at) = (Some(rig.commit()), tick);
        }
        if call.take_if(|call| rig.reply(*call).map(Result::unwrap).is_some()).is_some() {
            waits.push(tick - asked_at);
            next_at = tick + 3;
        }
        read_for += usize::from(!rig.passes.is_empty());
        if read_for == 120 {
            rig.end_pass();
            read_for = 0;
        }
        (tick % 10 == 0).then(signs_of_life).into_iter().flatten().for_each(|it| _ = rig.send(it));
        rig.tick(1);
        assert!(rig.catalog.unsaved().count() < MAX_UNSAVED_VERSIONS);
    }
    assert!(waits.iter().all(|it| *it < 30) && waits[60..].iter().all(|it| *it <= 10), "{waits:?}");
    let status = rig.status();
    assert!(
        status.unsaved.last().unwrap().to_string().contains("slowed to one in 0.50 s"),
        "{:?}",
        status.unsaved
    );
}
