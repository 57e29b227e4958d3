//! The checker passes a good record, and rejects each way of spoiling it.

mod reverts;
mod window;

use std::collections::BTreeSet;

use reshard_base::{Error, checksum};
use reshard_client::{Durability, Selector, VersionState};
use reshard_wire::limits::BAND;

use super::{
    judge,
    order::{Operation, Place, inversions},
};
use crate::{
    extents::{Chains, Extent, Loose},
    load::Manner,
    models::{Edition, Model, tally},
    record::{Call, Entry, Event, Found, Origin, Time, Way},
    report::Rule,
};

/// It retains one version.
const MODEL: Model = Model::Value;
/// The extents of a publish.
const ALL: &[usize] = &[0, 1, 2, 3, 4];

fn edition(launch: u64, step: u32) -> Edition {
    Edition { launch, step }
}

fn extent(edition: Edition, index: usize) -> Extent {
    let tally = tally(&MODEL.bytes(edition, &MODEL.whole()[index]));
    Extent { publish: (edition.launch, edition.step.into()), index: index as u64, tally }
}

/// A record in which everything takes 5 ns.
#[derive(Default)]
struct Record(Vec<Entry>);

impl Record {
    /// Two ranks commit version 1 at 100 and version 2 at 200, and each is read.
    fn good() -> Self {
        let opened = Self::default().open(10, 1);
        let first = opened.commit(100, edition(1, 0), 1).read(120, 1, edition(1, 0));
        first.commit(200, edition(1, 1), 2).read(220, 2, edition(1, 1))
    }

    fn event(mut self, from: Time, event: Event) -> Self {
        self.0.push(Entry { who: format!("client-{}", self.0.len()), from, to: from + 5, event });
        self
    }

    fn call(self, at: Time, call: Call) -> Self {
        self.event(at, Event::Call(MODEL, call))
    }

    fn open(self, at: Time, launch: u64) -> Self {
        let open = |rank| Call::Open { launch, run: "run".into(), rank, world_size: 2, result: Ok(()) };
        self.call(at, open(0)).call(at, open(1))
    }

    fn begin(self, at: Time, edition: Edition, rank: u32) -> Self {
        self.call(at, Call::Publishing { edition, rank, version: None, pin: None })
    }

    fn unanswered(self, at: Time, edition: Edition) -> Self {
        self.begin(at, edition, 0).begin(at, edition, 1)
    }

    /// The version is saved at once.
    fn commit(self, at: Time, edition: Edition, version: u64) -> Self {
        self.commit_only(at, edition, version).saved(at, version)
    }

    fn saved(self, at: Time, version: u64) -> Self {
        self.call(at, Call::Saved { version, result: Ok(()) })
    }

    fn commit_only(self, at: Time, edition: Edition, version: u64) -> Self {
        self.unanswered(at, edition).call(at, Call::Published { edition, result: Ok(version) })
    }

    fn read(self, at: Time, version: u64, bytes_of: Edition) -> Self {
        let sums = MODEL.whole().iter().map(|region| checksum(&MODEL.bytes(bytes_of, region))).collect();
        self.call(at, Call::Read { version, regions: MODEL.whole(), result: Ok(sums) })
    }

    fn latest(self, at: Time, version: u64) -> Self {
        self.call(at, Call::Latest(Ok(Some(version))))
    }

    fn found(self, at: Time, selector: Selector, version: u64, edition: Edition) -> Self {
        let (publish, durability) = ((edition.launch, edition.step.into()), Durability::Disk);
        let origin = Some(Origin {
            run: "run".into(),
            edition: Some(edition),
            publish,
            durability,
            is_revert: false,
            state: VersionState::Saved,
        });
        self.call(at, Call::Resolve { selector, result: Ok(Found { version, origin }) })
    }

    /// Changes what the last call has found.
    fn amend(mut self, change: fn(&mut Origin)) -> Self {
        let Event::Call(_, Call::Resolve { result: Ok(found), .. }) = &mut self.0.last_mut().unwrap().event
        else {
            panic!("the last call found nothing")
        };
        change(found.origin.as_mut().unwrap());
        self
    }

    fn missing(self, at: Time, selector: Selector) -> Self {
        self.call(at, Call::Resolve { selector, result: Err(Error::not_found("gone")) })
    }

    fn held(mut self, version: u64, from: Time, to: Time) -> Self {
        self.0.push(Entry { who: "holder".into(), from, to, event: Event::Call(MODEL, Call::Held(version)) });
        self
    }

    /// Each node has these extents of `edition`, which has one for each tensor.
    fn survey(self, at: Time, edition: Edition, nodes: &[&[usize]]) -> Self {
        nodes.iter().enumerate().fold(self, |record, (node, indices)| {
            record.listing(
                at,
                node,
                indices.iter().map(|index| extent(edition, *index)).collect(),
                Vec::new(),
            )
        })
    }

    fn listing(self, at: Time, node: usize, extents: Vec<Extent>, loose: Vec<Loose>) -> Self {
        let (survey, node) = (at.to_string(), node.to_string());
        self.event(at, Event::Listing { survey, node, extents, loose, chains: Chains::default() })
    }

    /// Makes every call one on another model.
    fn of(mut self, model: Model) -> Self {
        for entry in &mut self.0 {
            if let Event::Call(of, _) = &mut entry.event {
                *of = model;
            }
        }
        self
    }

    /// A majority is forced, and may lose what happened between these times.
    fn forced(mut self, from: Time, to: Time) -> Self {
        self.0.push(Entry { who: "faults".into(), from, to, event: Event::Forced });
        self
    }

    fn broken_with_skew(mut self, skew: Time) -> Vec<Rule> {
        self.0.sort_by_key(|entry| entry.to);
        let rules = judge(&self.0, skew).violations.into_iter().map(|violation| violation.rule);
        BTreeSet::from_iter(rules).into_iter().collect()
    }

    fn broken(self) -> Vec<Rule> {
        self.broken_with_skew(0)
    }
}

#[test]
fn a_good_record_passes_and_an_idle_one_does_not() {
    assert_eq!(Record::good().latest(198, 1).latest(202, 2).broken(), []);
    assert_eq!(Record::default().open(10, 1).broken(), [Rule::Progress]);
}

#[test]
fn bytes_of_another_step_or_launch_are_rejected() {
    assert_eq!(Record::good().read(300, 2, edition(1, 0)).broken(), [Rule::Bytes]);
    assert_eq!(Record::good().read(300, 2, edition(2, 1)).broken(), [Rule::Bytes]);
    assert_eq!(Record::good().call(300, Call::Scribbled).broken(), [Rule::Bytes]);
}

#[test]
fn ranks_that_give_no_step_commit_nothing_even_if_they_are_in_step() {
    let broken = |launch| {
        let committed = Record::default().open(10, launch).commit(100, edition(launch, 0), 1);
        committed.read(120, 1, edition(launch, 0)).of(Model::Adapter).broken()
    };
    for launch in 0..Manner::ALL.len() as u64 {
        assert_eq!(broken(launch).contains(&Rule::Commits), Manner::of(launch) == Manner::Plain);
    }
}

#[test]
fn a_stale_latest_is_rejected_beyond_the_skew() {
    assert_eq!(Record::good().latest(300, 1).broken(), [Rule::Order]);
    assert_eq!(Record::good().call(300, Call::Latest(Ok(None))).broken(), [Rule::Order]);
    assert_eq!(Record::good().latest(300, 1).broken_with_skew(94), [Rule::Order]);
    assert_eq!(Record::good().latest(300, 1).broken_with_skew(95), []);
}

#[test]
fn one_clients_latest_may_not_fall_whatever_the_skew() {
    let mut record = Record::good().latest(300, 2).latest(310, 1);
    record.0.iter_mut().for_each(|entry| entry.who = "one".into());
    assert_eq!(record.broken_with_skew(1000), [Rule::Order]);
}

#[test]
fn only_a_watch_may_be_overtaken_and_only_since_it_began_and_unknown_to_its_client() {
    let broken = |began, selector, told: Option<u64>| {
        let mut record = Record::good().call(250, Call::Versions(Ok(vec![2])));
        let others = record.0.len();
        record = record.call(began, Call::Watching(Selector::After(0)));
        record = told.into_iter().fold(record, |record, latest| record.latest(280, latest));
        record = record.found(300, selector, 1, edition(1, 0));
        record.0[others..].iter_mut().for_each(|entry| entry.who = "watcher".into());
        record.broken()
    };
    assert_eq!(broken(150, Selector::After(0), None), []);
    assert_eq!(broken(150, Selector::After(0), Some(2)), [Rule::Order]);
    assert_eq!(broken(230, Selector::After(0), None), [Rule::Order]);
    assert_eq!(broken(270, Selector::After(0), None), [Rule::Order, Rule::Kept]);
    assert_eq!(broken(150, Selector::Latest, None), [Rule::Order, Rule::Kept]);
    let anothers = Record::good().call(150, Call::Watching(Selector::After(0)));
    assert_eq!(anothers.found(300, Selector::After(0), 1, edition(1, 0)).broken(), [Rule::Order]);
}

#[test]
fn an_earlier_watch_does_not_excuse_a_later_one() {
    let broken = |starts: &[Time]| {
        let mut record = Record::good();
        let others = record.0.len();
        record =
            starts.iter().fold(record, |record, at| record.call(*at, Call::Watching(Selector::After(0))));
        record = record.found(300, Selector::After(0), 1, edition(1, 0));
        record.0[others..].iter_mut().for_each(|entry| entry.who = "watcher".into());
        record.broken()
    };
    assert_eq!(broken(&[150, 400]), []);
    assert_eq!(broken(&[150, 230]), [Rule::Order]);
}

#[test]
fn a_commit_that_nobody_was_told_of_may_show_but_never_goes_back() {
    let unanswered = || Record::good().unanswered(300, edition(1, 2));
    assert_eq!(unanswered().latest(400, 2).broken(), []);
    assert_eq!(unanswered().latest(400, 3).read(410, 3, edition(1, 2)).broken(), []);
    assert_eq!(unanswered().latest(400, 3).latest(500, 2).broken(), [Rule::Order]);
}

#[test]
fn a_version_that_was_not_published_whole_is_rejected() {
    assert_eq!(Record::good().latest(300, 3).broken(), [Rule::Commits]);
    let half = || Record::good().begin(300, edition(1, 2), 0);
    assert_eq!(half().latest(400, 3).broken(), [Rule::Commits]);
    assert_eq!(half().found(400, Selector::Latest, 3, edition(1, 2)).broken(), [Rule::Commits]);
    let early = Record::good().found(250, Selector::Latest, 3, edition(1, 2)).commit(300, edition(1, 2), 3);
    assert_eq!(early.broken(), [Rule::Order]);
}

#[test]
fn a_publish_that_was_refused_or_fenced_may_not_commit() {
    let refusal = Call::Published { edition: edition(1, 1), result: Err(Error::conflict("fenced")) };
    assert_eq!(Record::good().call(210, refusal).broken(), [Rule::Commits]);
    assert_eq!(Record::good().open(150, 2).broken(), [Rule::Commits]);
    assert_eq!(Record::good().open(198, 2).broken(), []);
}

#[test]
fn a_number_names_one_publish_and_a_publish_has_one_number() {
    assert_eq!(Record::good().commit(300, edition(1, 2), 2).broken(), [Rule::Commits]);
    assert_eq!(Record::good().found(300, Selector::Latest, 3, edition(1, 1)).broken(), [Rule::Commits]);
    assert_eq!(Record::good().found(300, Selector::Number(1), 2, edition(1, 1)).broken(), [Rule::Commits]);
}

#[test]
fn only_a_version_that_nothing_keeps_may_be_missing() {
    let first = || Selector::Number(1);
    assert_eq!(Record::good().missing(300, first()).broken(), []);
    assert_eq!(Record::good().missing(150, first()).broken(), [Rule::Kept]);
    assert_eq!(Record::good().missing(300, Selector::Latest).broken(), [Rule::Kept]);
    assert_eq!(Record::good().held(1, 130, 400).missing(300, first()).broken(), [Rule::Kept]);
    assert_eq!(Record::good().held(1, 130, 290).missing(300, first()).broken(), []);
    let listed = Call::Versions(Ok(vec![2]));
    assert_eq!(Record::good().held(1, 130, 400).call(300, listed).broken(), [Rule::Kept]);
}

#[test]
fn only_a_release_excuses_the_loss_of_a_silent_hold() {
    let broken = |released: Option<Time>| {
        let mut record = Record::good().missing(300, Selector::Number(1));
        let mut add = |from, to, event| record.0.push(Entry { who: "holder".into(), from, to, event });
        add(130, 400, Event::Call(MODEL, Call::HeldInSilence(1)));
        released.into_iter().for_each(|at| add(at, at + 5, Event::Releasing));
        record.broken()
    };
    assert_eq!(broken(Some(200)), []);
    for released in [None, Some(100), Some(350)] {
        assert_eq!(broken(released), [Rule::Kept]);
    }
}

#[test]
fn a_pin_keeps_its_version_until_it_is_removed() {
    let pinned = || Record::good().call(130, Call::Pinned { name: "p".into(), version: 1 });
    let by_pin = || Selector::Pin("p".into());
    assert_eq!(pinned().missing(300, by_pin()).broken(), [Rule::Kept]);
    assert_eq!(pinned().found(300, by_pin(), 2, edition(1, 1)).broken(), [Rule::Kept]);
    assert_eq!(pinned().call(290, Call::Unpinning("p".into())).missing(300, by_pin()).broken(), []);
}

#[test]
fn a_deleted_version_may_not_come_back() {
    let list = |record: Record, at, versions: &[u64]| record.call(at, Call::Versions(Ok(versions.to_vec())));
    let first = |record: Record, at| record.found(at, Selector::Number(1), 1, edition(1, 0));
    for proof in [Call::Versions(Ok(vec![2])), Call::Removed(1)] {
        let deleted = || Record::good().call(300, proof.clone());
        assert_eq!(first(list(deleted(), 302, &[1, 2]), 302).broken(), []);
        assert_eq!(list(deleted(), 400, &[1, 2]).broken(), [Rule::Kept]);
        assert_eq!(first(deleted(), 400).broken(), [Rule::Kept]);
    }
}

#[test]
fn a_removed_pin_may_not_come_back() {
    let unpinned = || Record::good().call(300, Call::Unpinned("p".into()));
    let by_pin = |at| unpinned().found(at, Selector::Pin("p".into()), 1, edition(1, 0));
    assert_eq!(by_pin(302).broken(), []);
    assert_eq!(by_pin(400).broken(), [Rule::Kept]);
    assert_eq!(unpinned().call(400, Call::Unpinned("p".into())).broken(), [Rule::Kept]);
}

#[test]
fn numbers_are_listed_in_order_and_skipped_only_on_request() {
    assert_eq!(Record::good().call(300, Call::Versions(Ok(vec![2, 1, 2]))).broken(), [Rule::Order]);
    let skipped = || Record::good().commit(300, edition(1, 2), 5);
    assert_eq!(skipped().broken(), [Rule::Commits]);
    let request = Call::Publishing { edition: edition(1, 2), rank: 0, version: Some(5), pin: None };
    assert_eq!(skipped().call(300, request).broken(), []);
}

#[test]
fn every_extent_must_be_on_two_nodes_unless_one_was_just_harmed() {
    let (newest, all) = (edition(1, 1), ALL);
    assert_eq!(Record::good().survey(300, newest, &[all, &[0, 1], &[2, 3, 4]]).broken(), []);
    assert_eq!(Record::good().survey(300, newest, &[all, &[0, 1, 2, 3]]).broken(), [Rule::Copies]);
    assert_eq!(Record::good().survey(300, edition(1, 0), &[all, all]).broken(), [Rule::Copies]);
    let harmed = |at| Record::good().event(at, Event::Harm);
    assert_eq!(harmed(250).survey(300, newest, &[all]).broken(), []);
    assert_eq!(harmed(250).survey(300, newest, &[&[0, 1, 2, 3]]).broken(), [Rule::Copies]);
    assert_eq!(harmed(150).survey(300, newest, &[all]).broken(), [Rule::Copies]);
    assert_eq!(harmed(250).event(270, Event::Repaired).survey(300, newest, &[all]).broken(), [Rule::Copies]);
}

#[test]
fn an_idle_step_is_not_found_in_the_files_of_the_step_before() {
    let (busy, idle) = (edition(1, 8), edition(1, 9));
    assert!(MODEL.whole().iter().all(|region| MODEL.bytes(busy, region) == MODEL.bytes(idle, region)));
    let record = || {
        let first = Record::default().open(10, 1).commit(100, busy, 1).found(110, Selector::Latest, 1, busy);
        first.commit(200, idle, 2).read(220, 2, idle)
    };
    assert_eq!(record().survey(300, idle, &[ALL, ALL]).broken(), []);
    assert_eq!(record().survey(300, busy, &[ALL, ALL]).broken(), [Rule::Copies]);
}

#[test]
fn a_version_that_is_said_to_be_on_disk_must_be_there_whatever_its_model_began_with() {
    let record =
        || Record::default().open(10, 1).commit(100, edition(1, 0), 1).survey(300, edition(2, 0), &[ALL]);
    assert!(!record().of(Model::Scratch).broken().contains(&Rule::Copies));
    let said = record().found(110, Selector::Latest, 1, edition(1, 0));
    assert!(said.of(Model::Scratch).broken().contains(&Rule::Copies));
}

#[test]
fn the_report_names_what_was_never_reached() {
    let report = judge(&Record::good().call(300, Call::Came(Way::Patched)).0, 0);
    assert_eq!(report.reached.patches, 1);
    assert!(report.unreached.contains(&"spills") && !report.unreached.contains(&"patches in place"));
    assert!(report.to_string().contains("UNREACHED"));
}

#[test]
fn unfair_errors_crashes_stalls_and_leaks_are_violations() {
    assert_eq!(Record::good().call(300, Call::Latest(Err(Error::timeout("late")))).broken(), []);
    assert_eq!(Record::good().call(300, Call::Latest(Err(Error::denied("no")))).broken(), [Rule::Errors]);
    let events = [Event::Leak as fn(String) -> Event, Event::Crash, Event::Stall];
    let record = events.iter().fold(Record::good(), |record, event| record.event(300, event(String::new())));
    assert_eq!(record.broken(), [Rule::Freed, Rule::Crash, Rule::Progress]);
    assert_eq!(Record::good().event(300, Event::Loss(String::new())).broken(), [Rule::Copies]);
    assert_eq!(Record::good().event(300, Event::Misadvice(String::new())).broken(), [Rule::Errors]);
}

#[test]
fn a_reader_must_know_what_it_holds_and_a_lapsed_hold_must_say_so() {
    let claimed = |said| Record::good().call(300, Call::Claimed { said, read: Some(2) }).broken();
    assert_eq!(claimed(Some(2)), []);
    assert_eq!(claimed(Some(1)), [Rule::Bytes]);
    assert_eq!(claimed(None), [Rule::Bytes]);
    let lapsed = |result| Record::good().call(300, Call::ReadLapsed { version: 1, result }).broken();
    assert_eq!(lapsed(Err(Error::not_found("gone"))), []);
    assert_eq!(lapsed(Err(Error::timeout("late"))), [Rule::Kept]);
    assert_eq!(lapsed(Ok(())), [Rule::Kept]);
}

#[test]
fn a_forced_majority_may_lose_only_the_commits_of_its_lapse() {
    assert_eq!(Record::good().forced(190, 250).latest(300, 1).broken(), []);
    assert_eq!(Record::good().forced(210, 250).latest(300, 1).broken(), [Rule::Order]);
    assert_eq!(Record::good().forced(190, 250).latest(230, 1).broken(), [Rule::Order]);
    assert_eq!(Record::good().forced(190, 250).call(300, Call::Latest(Ok(None))).broken(), [Rule::Order]);
    let carried_on = || Record::good().forced(190, 250).open(300, 2).commit(310, edition(2, 0), 9);
    assert_eq!(carried_on().latest(400, 9).broken(), []);
    assert_eq!(carried_on().latest(400, 1).broken(), [Rule::Order]);
}

#[test]
fn a_forced_majority_may_skip_numbers_but_not_reuse_one_or_lower_a_clients_latest() {
    let forced = || Record::good().forced(190, 250);
    assert_eq!(forced().commit(300, edition(1, 2), 9).broken(), []);
    assert_eq!(
        forced().commit(300, edition(1, 2), 9).commit(400, edition(1, 3), 12).broken(),
        [Rule::Commits]
    );
    assert_eq!(forced().open(300, 2).commit(310, edition(2, 0), 2).broken(), [Rule::Commits]);
    let mut record = forced().latest(230, 2).latest(300, 1);
    record.0.iter_mut().for_each(|entry| entry.who = "one".into());
    assert_eq!(record.broken(), [Rule::Order]);
}

#[test]
fn only_a_commit_in_the_lapse_of_a_forced_majority_may_get_a_second_number() {
    const LEAPT: u64 = BAND + 1;
    let renumbered = |from, number| {
        let record = Record::good().commit(230, edition(1, 2), 3).forced(from, 250);
        record.found(300, Selector::Latest, number, edition(1, 1))
    };
    assert_eq!(renumbered(190, LEAPT).broken(), []);
    assert!(renumbered(210, LEAPT).broken().contains(&Rule::Commits));
    assert!(renumbered(190, 9).broken().contains(&Rule::Commits));
    let swapped = renumbered(190, LEAPT + 1).found(290, Selector::Latest, LEAPT, edition(1, 2));
    assert!(swapped.broken().contains(&Rule::Commits));
    // Nobody heard more of it than its number.
    let unnamed = |from| Record::good().forced(from, 250);
    assert_eq!(unnamed(190).latest(300, LEAPT).read(310, LEAPT, edition(1, 1)).broken(), []);
    assert_eq!(unnamed(190).latest(300, LEAPT).read(310, LEAPT, edition(1, 0)).broken(), [Rule::Bytes]);
    assert_eq!(unnamed(210).latest(300, LEAPT).broken(), [Rule::Commits]);
    assert_eq!(unnamed(190).latest(300, 9).broken(), [Rule::Commits]);
    assert_eq!(
        unnamed(190).commit(300, edition(1, 2), LEAPT).latest(400, LEAPT + 1).broken(),
        [Rule::Commits]
    );
}

#[test]
fn a_forced_majority_may_undo_only_the_pins_and_deletions_of_its_lapse() {
    let pinned = || Record::good().call(130, Call::Pinned { name: "p".into(), version: 1 });
    for selector in [Selector::Pin("p".into()), Selector::Number(1)] {
        assert_eq!(pinned().forced(120, 250).missing(300, selector.clone()).broken(), []);
        assert_eq!(pinned().forced(120, 250).missing(230, selector.clone()).broken(), [Rule::Kept]);
        assert_eq!(pinned().forced(140, 250).missing(300, selector).broken(), [Rule::Kept]);
    }
    let revived = |from| {
        Record::good().call(230, Call::Removed(1)).forced(from, 250).call(300, Call::Versions(Ok(vec![1, 2])))
    };
    assert_eq!(revived(220).broken(), []);
    assert_eq!(revived(240).broken(), [Rule::Kept]);
    assert_eq!(Record::good().forced(210, 250).missing(300, Selector::Number(2)).broken(), [Rule::Kept]);
}

#[test]
fn a_lower_latest_is_refused_only_until_the_first_commit_after_a_forced_majority() {
    let refused = |record: Record, at| record.call(at, Call::Latest(Err(Error::conflict("lower")))).broken();
    let forced = || Record::good().forced(190, 250).commit(400, edition(1, 2), 9);
    assert_eq!(refused(Record::good(), 300), [Rule::Errors]);
    assert_eq!(refused(forced(), 230), [Rule::Errors]);
    assert_eq!(refused(forced(), 300), []);
    assert_eq!(refused(forced(), 500), [Rule::Errors]);
}

/// The definition of linearizability: some order of the calls fits both their times and a register that only grows.
fn some_order_fits(left: &[Operation], latest: u64) -> bool {
    left.is_empty()
        || left.iter().enumerate().any(|(at, Operation { place, from, .. })| {
            left.iter().all(|other| other.to >= *from)
                && if place.is_read { place.version == latest } else { place.version > latest }
                && some_order_fits(&[&left[..at], &left[at + 1..]].concat(), place.version)
        })
}

#[test]
fn the_order_check_agrees_with_an_exhaustive_search() {
    let mut verdicts = [0; 2];
    for seed in 0..20_000 {
        let mut random = fastrand::Rng::with_seed(seed);
        let commits = (1..=3).map(|version| Place { version, is_read: false });
        let reads = (0..4).map(|_| Place { version: random.u64(..=3), is_read: true });
        let operations = Vec::from_iter(Vec::from_iter(commits.chain(reads)).into_iter().map(|place| {
            let from = place.version as Time * 3 + random.i64(0..8);
            Operation { place, from, to: from + random.i64(0..8) }
        }));
        let is_linearizable = inversions(&operations, 0).is_empty();
        assert_eq!(is_linearizable, some_order_fits(&operations, 0), "seed {seed}: {operations:?}");
        verdicts[usize::from(is_linearizable)] += 1;
    }
    assert!(verdicts.iter().all(|count| *count > 2000), "{verdicts:?}");
}
