//! Retention, pins, holds, removal and retries, on the replicated state alone.

mod bids;
mod owners;
mod quotas;
mod racks;
mod saving;

use bytes::Bytes;
use reshard_base::{Error, ErrorKind::*, Hash, NodeId, Result};
use reshard_catalog::{Catalog, Command, Commit, NewGroup, Outcome};
use reshard_wire::{
    Durability, ExtentId, HoldId, PublishId, PublishOptions, Selector, Settings,
    change::{Change, RequestId, forgotten_request},
    limits::MAX_VERSION,
};

use crate::rig::{FIRST, MODEL, assert_refused, placed, register, with_stores};

/// A group whose versions have one extent.
pub fn open(run: &str, tokens: &[u64]) -> Command {
    let group = NewGroup {
        model: MODEL.into(),
        run: run.into(),
        layout: Hash::of(run.as_bytes()),
        bytes: 8,
        tokens: tokens.to_vec(),
        extents: (0..tokens.len() as u32).map(|rank| rank.min(1)..1).collect(),
        turns: vec![0; tokens.len()],
        footing: Default::default(),
        members: None,
        claim: None,
    };
    Command::OpenGroup { group, layout: Bytes::copy_from_slice(run.as_bytes()) }
}

pub fn commit(group: u64, sequence: u64) -> Commit {
    Commit {
        footprint: None,
        stand_ins_rest_on: Default::default(),
        state: Default::default(),
        publish: PublishId { group, sequence },
        options: PublishOptions::default(),
        time_ms: 1_700_000_000_000,
        durability: Durability::Disk,
        extents: vec![placed([1, 2])],
    }
}

struct Subject {
    catalog: Catalog,
    requests: u64,
}

impl Subject {
    fn with_versions(count: u64) -> Self {
        let mut subject = Self { catalog: with_stores(), requests: 0 };
        subject.catalog.apply(open("a", &[1])).unwrap();
        (0..count).for_each(|_| _ = subject.publish(PublishOptions::default()).unwrap());
        subject
    }

    fn at_second_level(mut self) -> Self {
        self.catalog.apply(Command::RaiseLevel { to: reshard_wire::FeatureLevel::SECOND }).unwrap();
        self
    }

    fn publish(&mut self, options: PublishOptions) -> Result<Outcome> {
        let (id, group) = self.catalog.groups.last_key_value().unwrap();
        self.catalog.apply(Command::Commit(Commit { options, ..commit(*id, group.committed) }))
    }

    fn change(&mut self, change: Change) -> Result<Outcome> {
        self.requests += 1;
        self.catalog.apply(Command::Change { request: self.requests.into(), change })
    }

    fn retain(&mut self, count: u32) -> Result<Outcome> {
        self.change(Change::Configure {
            model: MODEL.into(),
            retain: Some(count),
            durability: None,
            copies: None,
            archive: None,
        })
    }

    fn pin(&mut self, version: u64, name: &str) -> Result<Outcome> {
        self.change(Change::Pin { model: MODEL.into(), version, name: name.into() })
    }

    fn unpin(&mut self, name: &str) -> Result<Outcome> {
        self.change(Change::Unpin { model: MODEL.into(), name: name.into() })
    }

    fn remove(&mut self, version: Option<u64>) -> Result<Outcome> {
        self.change(Change::Remove { model: MODEL.into(), version })
    }

    fn hold(&mut self, id: u64, selector: Selector) -> Result<Outcome> {
        self.catalog.apply(Command::Hold {
            id: HoldId(id),
            model: MODEL.into(),
            selector,
            by_node: false,
            tenure: Default::default(),
            credential: None,
        })
    }

    fn release(&mut self, id: u64) {
        self.catalog.apply(Command::Release(vec![HoldId(id)])).unwrap();
    }

    fn stored(&self) -> Vec<u64> {
        self.catalog.models[MODEL].versions.keys().copied().collect()
    }

    fn dead(&self, group: u64) -> Vec<u64> {
        (0..8).filter(|&sequence| self.catalog.is_dead(PublishId { group, sequence })).collect()
    }
}

#[test]
fn a_logged_pin_that_is_spelled_like_a_step_never_comes_to_mean_another_version() {
    let mut subject = Subject::with_versions(1);
    let resolve = |subject: &Subject| subject.catalog.models[MODEL].resolve(&Selector::Step(60));
    assert_refused(resolve(&subject), NotFound, "none of its versions was published with a step");
    subject.pin(1, "step:60").unwrap();
    assert_eq!(resolve(&subject), Ok(1));
    subject.publish(PublishOptions { step: Some(60), ..Default::default() }).unwrap();
    assert_refused(resolve(&subject), Conflict, "2 versions");
    subject.unpin("step:60").unwrap();
    assert_eq!(resolve(&subject), Ok(2));
}

#[test]
fn a_logged_pin_that_is_spelled_like_a_padded_step_keeps_its_version() {
    let mut subject = Subject::with_versions(1);
    subject.pin(1, "step:0004").unwrap();
    subject.publish(PublishOptions { step: Some(4), ..Default::default() }).unwrap();
    let resolve = |name| subject.catalog.models[MODEL].resolve(&Selector::named(name).unwrap());
    assert_eq!([resolve("step:0004"), resolve("step:4")], [Ok(1), Ok(2)]);
    assert_refused(resolve("step:+4"), NotFound, "step:+4");
}

#[test]
fn retention_keeps_the_newest() {
    let mut subject = Subject::with_versions(6);
    assert_eq!((subject.stored(), subject.dead(1)), (vec![3, 4, 5, 6], vec![0, 1]));
    assert_refused(subject.retain(0), InvalidArgument, "at least 1");
    assert_eq!(subject.retain(2), Ok(Outcome::Settings(Settings { retain: 2, ..Settings::default() })));
    assert_eq!((subject.stored(), subject.dead(1)), (vec![5, 6], vec![0, 1, 2, 3]));
    assert_refused(subject.hold(1, Selector::Number(4)), NotFound, "was deleted");
    assert_refused(subject.hold(1, Selector::Number(7)), NotFound, "no version 7 yet");
    assert_refused(subject.hold(1, Selector::After(6)), NotFound, "after 6");
    assert!(subject.catalog.holds.is_empty());
}

#[test]
fn a_version_goes_with_its_last_hold() {
    let mut subject = Subject::with_versions(1);
    subject.retain(1).unwrap();
    for id in [1, 2] {
        assert_eq!(subject.hold(id, Selector::Latest), Ok(Outcome::Version(1)));
    }
    subject.publish(PublishOptions::default()).unwrap();
    assert_eq!(subject.hold(1, Selector::Latest), Ok(Outcome::Version(1)), "a retry takes nothing new");
    subject.release(1);
    subject.release(1);
    assert_eq!(subject.stored(), [1, 2]);
    subject.release(2);
    assert_eq!(subject.stored(), [2]);
}

#[test]
fn a_pin_keeps_its_version_and_never_moves_by_itself() {
    let mut subject = Subject::with_versions(2);
    subject.pin(1, "best").unwrap();
    subject.pin(1, "best").unwrap();
    subject.retain(1).unwrap();
    assert_eq!(subject.stored(), [1, 2]);
    assert_eq!(subject.catalog.describe(MODEL, 1).unwrap().version.pins, ["best"]);
    assert_refused(subject.pin(2, "best"), Conflict, "is on version 1");
    assert_refused(subject.pin(2, "17"), InvalidArgument, "version number");
    assert_refused(subject.pin(3, "next"), NotFound, "no version 3");
    assert_refused(subject.remove(Some(1)), Conflict, "pinned as \"best\"");
    assert_refused(subject.remove(None), Conflict, "pinned as \"best\"");
    assert_eq!(subject.catalog.models[MODEL].resolve(&Selector::Pin("best".into())), Ok(1));
    subject.unpin("best").unwrap();
    assert_eq!(subject.stored(), [2]);
    assert_refused(subject.unpin("best"), NotFound, "no pin");
}

#[test]
fn a_commit_whose_pin_is_taken_makes_no_version() {
    let mut subject = Subject::with_versions(0);
    let pinned = PublishOptions { pin: Some("best".into()), ..Default::default() };
    assert_eq!(subject.publish(pinned.clone()), Ok(Outcome::Version(1)));
    assert_refused(subject.publish(pinned), Conflict, "is on version 1");
    assert_eq!((subject.stored(), subject.catalog.latest(MODEL)), (vec![1], Some(1)));
    assert_eq!(subject.dead(1), [1, 2, 3, 4, 5, 6, 7]);
}

#[test]
fn after_passes_over_removed_versions() {
    let mut subject = Subject::with_versions(3);
    subject.hold(1, Selector::Latest).unwrap();
    subject.remove(Some(3)).unwrap();
    assert_eq!(subject.hold(2, Selector::After(0)), Ok(Outcome::Version(2)));
    assert_refused(subject.hold(3, Selector::After(2)), NotFound, "after 2");
}

#[test]
fn a_removed_version_stays_only_for_its_holders() {
    let mut subject = Subject::with_versions(2);
    subject.hold(1, Selector::Latest).unwrap();
    subject.remove(Some(2)).unwrap();
    assert_refused(subject.hold(2, Selector::Latest), NotFound, "version 2");
    assert_refused(subject.remove(Some(2)), NotFound, "version 2");
    assert_eq!((subject.stored(), subject.catalog.describe(MODEL, 2).is_ok()), (vec![1, 2], true));
    subject.release(1);
    assert_eq!((subject.stored(), subject.catalog.latest(MODEL)), (vec![1], Some(2)));
}

#[test]
fn a_removed_model_ends_its_group_and_keeps_its_numbers() {
    let mut subject = Subject::with_versions(2);
    subject.remove(None).unwrap();
    assert_refused(subject.publish(PublishOptions::default()), Conflict, "was removed");
    assert_refused(subject.remove(None), NotFound, "no model");
    assert_eq!((subject.stored(), subject.catalog.layouts.len()), (vec![], 0));
    subject.catalog.apply(open("b", &[2])).unwrap();
    assert_eq!(subject.publish(PublishOptions::default()), Ok(Outcome::Version(3)));
}

#[test]
fn numbers_only_grow() {
    let numbered = |version| PublishOptions { version, ..Default::default() };
    let mut subject = Subject::with_versions(1);
    assert_eq!(subject.publish(numbered(Some(41))), Ok(Outcome::Version(41)));
    assert_eq!(subject.publish(numbered(None)), Ok(Outcome::Version(42)));
    assert_refused(subject.publish(numbered(Some(42))), Conflict, "is taken");
    assert_refused(subject.publish(numbered(Some(50))), Conflict, "version 42");
    subject.catalog.apply(open("b", &[2])).unwrap();
    assert_eq!(subject.publish(numbered(Some(MAX_VERSION))), Ok(Outcome::Version(MAX_VERSION)));
    assert_refused(subject.publish(numbered(None)), Conflict, "is taken");
}

#[test]
fn retries_change_nothing() {
    let mut subject = Subject::with_versions(2);
    let pin = Change::Pin { model: MODEL.into(), version: 1, name: "best".into() };
    let pin = Command::Change { request: 99.into(), change: pin };
    subject.catalog.apply(pin.clone()).unwrap();
    subject.unpin("best").unwrap();
    subject.remove(Some(2)).unwrap();
    let (catalog, before) = (&mut subject.catalog.clone(), subject.catalog);
    assert_eq!(catalog.apply(pin), Ok(Outcome::Done));
    assert_eq!(catalog.apply(open("a", &[1])), Ok(Outcome::Group(1)));
    assert_eq!(catalog.apply(Command::Commit(commit(1, 0))), Ok(Outcome::Version(1)));
    assert_eq!(catalog.apply(Command::Commit(commit(1, 1))), Ok(Outcome::Version(2)), "even once deleted");
    assert_eq!(*catalog, before);
}

#[test]
fn an_opening_joins_only_one_group() {
    let mut catalog = with_stores();
    assert_eq!(catalog.apply(open("a", &[1, 2])), Ok(Outcome::Group(1)));
    assert_refused(catalog.apply(open("a", &[3, 2])), Unavailable, "another group");
    assert_eq!(catalog.apply(open("a", &[3, 4])), Ok(Outcome::Group(2)));
}

#[test]
fn the_first_of_commit_abort_and_fence_wins() {
    let abort = Command::EndGroup { group: 1, reason: Error::conflict("rank 3 has exited") };
    for (end, words) in [(abort, "rank 3"), (open("b", &[2]), "of run \"b\", has fenced")] {
        let mut subject = Subject::with_versions(1);
        subject.catalog.apply(end).unwrap();
        subject.catalog.apply(Command::EndGroup { group: 1, reason: Error::conflict("later") }).unwrap();
        assert_eq!(subject.catalog.apply(Command::Commit(commit(1, 0))), Ok(Outcome::Version(1)));
        assert_refused(subject.catalog.apply(Command::Commit(commit(1, 1))), Conflict, words);
        assert_eq!(subject.dead(1), [1, 2, 3, 4, 5, 6, 7]);
    }
}

#[test]
fn what_the_catalog_has_not_heard_of_is_not_dead() {
    let subject = Subject::with_versions(0);
    assert_eq!((subject.dead(1), subject.dead(2)), (vec![], vec![]));
}

#[test]
fn a_commit_is_checked_again_as_it_is_applied() {
    let mut subject = Subject::with_versions(0);
    subject.catalog.apply(register(4, 1)).unwrap();
    let before = subject.catalog.clone();
    let on = |holders| Commit { extents: vec![placed(holders)], ..commit(1, 0) };
    let in_memory = Commit { durability: Durability::Memory, ..commit(1, 0) };
    let short = Commit { extents: Vec::new(), ..commit(1, 0) };
    for wrong in [on([1, 1]), on([1, 4]), on([1, 9]), in_memory, short, commit(1, 1), commit(2, 0)] {
        assert_refused(subject.catalog.apply(Command::Commit(wrong)), Unavailable, "");
    }
    assert_eq!(subject.catalog, before);
}

#[test]
fn a_store_is_removed_only_once_its_copies_have_moved() {
    let mut subject = Subject::with_versions(1);
    let extent = ExtentId { publish: FIRST, index: 0 };
    let moved = |from, to| Command::Move { extent, from: NodeId(from), to: NodeId(to) };
    assert_refused(subject.change(Change::RemoveNode(NodeId(1))), Conflict, "still holds 1");
    assert_refused(subject.catalog.apply(moved(1, 2)), Conflict, "has changed");
    subject.catalog.apply(moved(1, 3)).unwrap();
    assert_eq!(subject.catalog.extents().collect::<Vec<_>>(), [(extent, &placed([3, 2]))]);
    subject.change(Change::RemoveNode(NodeId(1))).unwrap();
    assert_refused(subject.change(Change::RemoveNode(NodeId(1))), NotFound, "no store");
    assert_refused(subject.catalog.apply(moved(3, 1)), Conflict, "has changed");
}

#[test]
fn the_state_stays_bounded() {
    let mut subject = Subject::with_versions(0);
    let mut size_after = |launches: std::ops::Range<u64>| {
        for launch in launches {
            subject.catalog.apply(open(&format!("run{launch}"), &[launch])).unwrap();
            subject.publish(PublishOptions::default()).unwrap();
            subject.retain(4).unwrap();
        }
        (subject.catalog.to_stored().len(), subject.catalog.layouts.len())
    };
    assert_eq!(size_after(2000..4000), size_after(4000..8000));
    assert_refused(subject.catalog.outcome(FIRST), Conflict, "too long ago");
    assert!(subject.catalog.is_dead(FIRST));
}

#[test]
fn a_change_that_may_have_been_forgotten_is_never_made_again() {
    let mut catalog = Subject::with_versions(1).catalog;
    let new = |catalog: &Catalog, number| RequestId { number, after: Some(catalog.changes_made()) };
    let change = Change::Pin { model: MODEL.into(), version: 1, name: "once".into() };
    let first = Command::Change { request: new(&catalog, 0), change };
    assert_eq!(catalog.apply(first.clone()), Ok(Outcome::Done));
    for number in 1..8300 {
        let change = Change::Unpin { model: MODEL.into(), name: "once".into() };
        let unpinned = catalog.apply(Command::Change { request: new(&catalog, number), change });
        assert_eq!(unpinned.err().map(|error| error.kind), (number > 1).then_some(NotFound));
        let answer = if number < 8192 { Ok(Outcome::Done) } else { Err(forgotten_request()) };
        assert_eq!(catalog.apply(first.clone()), answer);
        assert!(!catalog.models[MODEL].is_pinned(1));
    }
}

#[test]
fn a_standby_group_fences_the_older_ones_only_when_it_commits() {
    let mut subject = Subject::with_versions(1);
    let stand_by = |subject: &mut Subject, token| {
        let Command::OpenGroup { group, layout } = open("import", &[token]) else { unreachable!() };
        subject.catalog.apply(Command::OpenStandby { group, layout }).unwrap();
    };
    (2..=5).for_each(|token| stand_by(&mut subject, token));
    let taken = PublishOptions { version: Some(1), ..Default::default() };
    assert_refused(subject.publish(taken), Conflict, "taken");
    let mut commit = |group, sequence| subject.catalog.apply(Command::Commit(commit(group, sequence)));
    assert_eq!([commit(1, 1), commit(3, 0)], [Ok(Outcome::Version(2)), Ok(Outcome::Version(3))]);
    assert_refused(commit(1, 2), Conflict, "fenced");
    assert_refused(commit(2, 0), Conflict, "fenced");
    assert_eq!(subject.catalog.groups[&4].ended, None);

    subject.catalog.apply(open("b", &[6])).unwrap();
    assert_refused(subject.catalog.outcome(PublishId { group: 4, sequence: 0 }), Conflict, "fenced");
    stand_by(&mut subject, 7);
    subject.remove(None).unwrap();
    assert!(subject.catalog.groups.values().all(|group| group.ended.is_some()));
}

#[test]
fn a_fence_ends_the_open_groups_and_its_late_copy_ends_no_newer_one() {
    let mut subject = Subject::with_versions(1);
    let fence = || Command::Change { request: 77.into(), change: Change::Fence { model: MODEL.into() } };
    subject.catalog.apply(fence()).unwrap();
    assert_refused(subject.publish(PublishOptions::default()), Conflict, "`reshard fence`");
    subject.catalog.apply(open("b", &[2])).unwrap();
    subject.catalog.apply(fence()).unwrap();
    assert_eq!(subject.publish(PublishOptions::default()), Ok(Outcome::Version(2)));
}
