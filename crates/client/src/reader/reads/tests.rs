//! Each test gives one event at a time, and compares all commands. Work is named by its version's number.

use reshard_base::{Error, Hash};
use reshard_wire::{Durability, PublishId, Relapse, Selector::*, Tenure, VersionInfo};

use super::*;

const NOTHING: [Command<u64>; 0] = [];
const LONG: u64 = 10_000;

struct Rig {
    reads: Reads<u64>,
    start: Instant,
    now: Instant,
    calls: u64,
    tenure: Tenure,
    told: u64,
}

impl Rig {
    fn new() -> Self {
        let start = Instant::now();
        Self { reads: Reads::default(), start, now: start, calls: 0, tenure: Tenure::Lease, told: 0 }
    }

    /// A poll of this selector has timed out, and job 1 has then staged version 2.
    fn with_finished(selector: Selector) -> Self {
        let mut rig = Self::new();
        assert_eq!(rig.call(selector.clone(), 0), [stage(1, selector), late(1, None)]);
        assert_eq!(rig.report(1, Report::Staged(work(2))), NOTHING);
        rig
    }

    /// Moves the clock with no tick, as a pause of the process does.
    fn at(&mut self, ms: u64) -> &mut Self {
        self.now = self.start + Duration::from_millis(ms);
        self
    }

    fn handle(&mut self, event: Event<u64>) -> Vec<Command<u64>> {
        let mut commands = self.reads.handle(event, self.now);
        for command in &mut commands {
            if let Command::Answer(_, Answer::Staged(work)) = command {
                work.dating.take().expect("work is dated for the call that may hand it back");
            }
        }
        commands
    }

    fn call(&mut self, selector: Selector, timeout_ms: u64) -> Vec<Command<u64>> {
        self.calls += 1;
        let deadline = Some(self.now + Duration::from_millis(timeout_ms));
        let wish =
            Wish { selector, preferred: None, tenure: self.tenure, told: self.told, deadline, woke_at: None };
        self.handle(Event::Called(CallId(self.calls), wish))
    }

    fn report(&mut self, job: u64, report: Report<u64>) -> Vec<Command<u64>> {
        self.handle(Event::Reported(JobId(job), report))
    }

    /// Gives the next tick, which must be due then.
    fn tick(&mut self, ms: u64) -> Vec<Command<u64>> {
        assert_eq!(self.reads.next_tick(self.now).map(|it| (it - self.start).as_millis() as u64), Some(ms));
        self.at(ms).handle(Event::Tick)
    }

    fn hand_back(&mut self, selector: Selector, work: Work<u64>, how: HandBack) -> Vec<Command<u64>> {
        let dating = Some(Dating { existed_at: self.now, told: 0 });
        self.handle(Event::HandedBack(selector, Work { dating, ..work }, how))
    }

    fn jobs(&self) -> Vec<u64> {
        self.reads.jobs().map(|job| job.0).collect()
    }
}

fn version(number: u64) -> Box<VersionInfo> {
    Box::new(VersionInfo {
        number,
        meta: None,
        run: String::new(),
        time_ms: 0,
        pins: Vec::new(),
        bytes: 0,
        durability: Durability::default(),
        layout: Hash::default(),
        publish: PublishId { group: 1, sequence: number },
        step: None,
        footprint: None,
        reverted_to: None,
        state: Default::default(),
        lost_count: 0,
        archive: None,
    })
}

fn work(number: u64) -> Work<u64> {
    Work {
        stage: number,
        version: version(number),
        tenure: Tenure::Lease,
        is_shared: false,
        loan: None,
        dating: None,
    }
}

fn order(selector: Selector) -> Order {
    Order { selector, preferred: None, tenure: Tenure::Lease, whole_for: None, spent: Duration::ZERO }
}

fn start(job: u64, what: Job<u64>) -> Command<u64> {
    Command::Start(JobId(job), what)
}

fn stage(job: u64, selector: Selector) -> Command<u64> {
    start(job, Job::Stage(order(selector)))
}

fn answer(call: u64, answer: Answer<u64>) -> Command<u64> {
    Command::Answer(CallId(call), answer)
}

fn given(call: u64, number: u64) -> Command<u64> {
    answer(call, Answer::Staged(work(number)))
}

fn late(call: u64, setback: Option<Setback>) -> Command<u64> {
    answer(call, Answer::Late(setback))
}

fn pin() -> Selector {
    Pin("prod".into())
}

#[test]
fn a_call_that_sees_its_own_work_end_asks_nothing_more() {
    for selector in [Latest, After(1), Number(2), pin()] {
        let mut rig = Rig::new();
        assert_eq!(rig.call(selector.clone(), 10 * LONG), [stage(1, selector)]);
        assert_eq!(rig.at(LONG).report(1, Report::Held(2)), NOTHING);
        assert_eq!(rig.at(9 * LONG).report(1, Report::Staged(work(2))), [given(1, 2)]);
        assert_eq!(rig.reads.next_tick(rig.now), None);
    }
}

#[test]
fn polls_wait_for_one_job_and_go_by_a_recent_word() {
    let mut rig = Rig::new();
    assert_eq!(rig.call(After(1), 10), [stage(1, After(1))]);
    assert_eq!(rig.tick(10), [late(1, None)]);
    assert_eq!(rig.call(After(1), 0), [late(2, None)]);
    assert_eq!(rig.at(500).report(1, Report::Staged(work(2))), NOTHING);
    assert_eq!(rig.tick(1000), [start(2, Job::Ask(2))]);
    assert_eq!(rig.report(2, Report::Exists(Some(true))), NOTHING);
    assert_eq!(rig.at(2999).call(After(1), 0), [given(3, 2)]);
}

#[test]
fn a_poll_waits_for_its_own_word_for_half_of_its_timeout() {
    let mut rig = Rig::with_finished(After(1));
    assert_eq!(rig.call(After(1), 100), [start(2, Job::Ask(2))]);
    assert_eq!(rig.tick(50), [given(2, 2)]);

    let mut rig = Rig::with_finished(After(1));
    assert_eq!(rig.call(After(1), 100), [start(2, Job::Ask(2))]);
    assert_eq!(rig.report(2, Report::Exists(Some(false))), [stage(3, After(1))]);
}

#[test]
fn the_call_after_one_that_was_cancelled_in_its_question_goes_without() {
    let mut rig = Rig::with_finished(After(1));
    assert_eq!(rig.call(After(1), LONG), [start(2, Job::Ask(2))]);
    assert_eq!(rig.handle(Event::Cancelled(CallId(2))), NOTHING);
    assert_eq!(rig.call(After(1), LONG), [given(3, 2)]);
}

#[test]
fn a_hold_that_is_heard_of_after_a_pause_is_as_old_as_its_request() {
    for selector in [After(1), Number(2)] {
        let mut rig = Rig::new();
        assert_eq!(rig.call(selector.clone(), 0), [stage(1, selector.clone()), late(1, None)]);
        assert_eq!(rig.at(5000).call(selector.clone(), 10), NOTHING);
        assert_eq!(rig.report(1, Report::Held(2)), [start(2, Job::Ask(2))]);
        assert_eq!(rig.report(1, Report::Staged(work(2))), NOTHING);
        assert_eq!((rig.tick(5005), rig.tick(5010)), (vec![], vec![late(2, Some(Setback::InDoubt))]));
        let restarts = if selector == After(1) { vec![stage(3, After(1))] } else { vec![] };
        assert_eq!(rig.report(2, Report::Exists(Some(false))), restarts);
        let told = if selector == After(1) { late(3, None) } else { answer(3, Answer::Removed(2)) };
        assert_eq!(rig.call(selector, 0), [told]);
    }
}

#[test]
fn an_answer_that_is_read_after_a_pause_is_as_old_as_its_question() {
    let mut rig = Rig::with_finished(After(1));
    assert_eq!(rig.tick(1000), [start(2, Job::Ask(2))]);
    assert_eq!(rig.at(3000).report(2, Report::Exists(Some(true))), [start(3, Job::Ask(2))]);
    assert_eq!(rig.call(After(1), 0), [late(2, Some(Setback::InDoubt))]);
    assert_eq!(rig.report(3, Report::Exists(Some(true))), NOTHING);
    assert_eq!(rig.call(After(1), 0), [given(3, 2)]);
}

#[test]
fn a_word_that_comes_while_a_call_stages_costs_it_no_time() {
    let mut rig = Rig::new();
    assert_eq!(rig.call(After(1), 0), [stage(1, After(1)), late(1, None)]);
    assert_eq!(rig.at(5000).call(After(1), LONG), NOTHING);
    assert_eq!(rig.report(1, Report::Held(2)), [start(2, Job::Ask(2))]);
    assert_eq!(rig.report(2, Report::Exists(Some(true))), NOTHING);
    assert_eq!(rig.at(9000).report(1, Report::Staged(work(2))), [given(2, 2)]);
}

#[test]
fn a_word_about_one_version_does_not_vouch_for_the_one_that_the_job_moves_on_to() {
    let mut rig = Rig::new();
    assert_eq!(rig.call(After(1), 0), [stage(1, After(1)), late(1, None)]);
    assert_eq!(rig.at(5000).call(After(1), LONG), NOTHING);
    assert_eq!(rig.report(1, Report::Held(2)), [start(2, Job::Ask(2))]);
    assert_eq!(rig.report(2, Report::Exists(Some(true))), NOTHING);
    assert_eq!(rig.report(1, Report::Staged(work(3))), [start(3, Job::Ask(3))]);
}

#[test]
fn work_whose_hold_may_have_lapsed_is_dropped() {
    let mut rig = Rig::with_finished(After(1));
    assert_eq!(rig.tick(1000), [start(2, Job::Ask(2))]);
    assert_eq!((rig.tick(15_000), rig.jobs()), (vec![], vec![]));
    assert_eq!(rig.call(After(1), LONG), [stage(3, After(1))]);
}

#[test]
fn a_watch_begins_again_only_if_its_client_was_told_of_more_since_it_began() {
    let mut rig = Rig::with_finished(After(1));
    rig.told = 3;
    assert_eq!(rig.call(After(1), 0), [stage(2, After(1)), late(2, Some(Setback::Overtaken))]);
    // Version 3 is gone.
    assert_eq!(rig.report(2, Report::Staged(work(2))), NOTHING);
    assert_eq!(rig.call(After(1), 0), [given(3, 2)]);

    let mut rig = Rig::with_finished(Number(2));
    rig.told = 3;
    assert_eq!(rig.call(Number(2), 0), [given(2, 2)]);
}

#[test]
fn any_other_selector_is_resolved_again_in_each_call() {
    for (selector, question) in [(Latest, Latest), (pin(), pin()), (Changed("prod".into(), 1), pin())] {
        let mut rig = Rig::with_finished(selector.clone());
        let unconfirmed = late(2, Some(Setback::Unconfirmed));
        assert_eq!(rig.call(selector.clone(), 0), [start(2, Job::Resolve(question.clone())), unconfirmed]);
        assert_eq!(rig.call(selector.clone(), LONG), NOTHING);
        assert_eq!(rig.report(2, Report::Resolved(Some(version(2)))), [start(3, Job::Resolve(question))]);
        let pinned = Box::new(VersionInfo { pins: vec!["prod".into()], ..*version(2) });
        let fresh = answer(3, Answer::Staged(Work { version: pinned.clone(), ..work(2) }));
        assert_eq!(rig.report(3, Report::Resolved(Some(pinned))), [fresh]);
    }
}

#[test]
fn work_is_dropped_if_its_selector_means_another_number_or_publish() {
    let (reverted, replaced) = (
        Box::new(VersionInfo { number: 3, ..*version(2) }),
        Box::new(VersionInfo { number: 2, ..*version(3) }),
    );
    for meant in [None, Some(version(1)), Some(reverted), Some(replaced)] {
        let mut rig = Rig::with_finished(pin());
        assert_eq!(rig.call(pin(), LONG), [start(2, Job::Resolve(pin()))]);
        assert_eq!(rig.report(2, Report::Resolved(meant)), [stage(3, pin())]);
    }
}

#[test]
fn work_that_was_closed_in_a_pull_is_continued_only_while_it_is_the_newest() {
    let whole = start(2, Job::Stage(Order { whole_for: Some(Relapse::Overwritten), ..order(After(1)) }));
    for (newest, next) in [(2, given(1, 2)), (3, whole)] {
        let mut rig = Rig::new();
        assert_eq!(rig.hand_back(After(1), work(2), HandBack::Closed(Some(Relapse::Overwritten))), NOTHING);
        assert_eq!(rig.call(After(1), LONG), [start(1, Job::Resolve(Latest))]);
        assert_eq!(rig.report(1, Report::Resolved(Some(version(newest)))), [next]);
    }
}

#[test]
fn an_old_error_counts_once_it_has_come_twice_for_a_version_that_still_exists() {
    let (error, mut rig) = (Error::invalid("it doesn't fit"), Rig::new());
    let again = |job| [stage(job, After(1)), late(job, Some(Setback::Unconfirmed))];
    assert_eq!(rig.call(After(1), 0), [stage(1, After(1)), late(1, None)]);
    for (job, number) in [(1, 2), (2, 3)] {
        assert_eq!(rig.report(job, Report::Failed(error.clone(), Some(number))), NOTHING);
        assert_eq!(rig.call(After(1), 0), again(job + 1));
    }
    assert_eq!(rig.report(3, Report::Failed(error.clone(), Some(3))), NOTHING);
    assert_eq!(rig.at(5000).call(After(1), LONG), [start(4, Job::Ask(3))]);
    assert_eq!(rig.report(4, Report::Exists(Some(true))), [answer(4, Answer::Failed(error))]);
}

#[test]
fn a_number_that_was_refused_is_always_asked_for_again() {
    let (error, mut rig) = (Error::not_found("not yet"), Rig::new());
    assert_eq!(rig.call(Number(2), 0), [stage(1, Number(2)), late(1, None)]);
    for job in 2..5 {
        assert_eq!(rig.report(job - 1, Report::Failed(error.clone(), None)), NOTHING);
        assert_eq!(rig.call(Number(2), 0), [stage(job, Number(2)), late(job, Some(Setback::Unconfirmed))]);
    }
}

#[test]
fn a_call_outlasts_its_timeout_for_a_lasting_hold_and_drops_the_work_if_none_comes() {
    let (mut rig, lasting) = (Rig::with_finished(After(1)), Tenure::UntilClosed);
    rig.tenure = lasting;
    assert_eq!(rig.call(After(1), 0), [start(2, Job::Raise(2, lasting))]);
    assert_eq!((rig.tick(1000), rig.jobs()), (vec![late(2, Some(Setback::Raising))], vec![]));

    assert_eq!(
        rig.call(After(1), 0),
        [start(3, Job::Stage(Order { tenure: lasting, ..order(After(1)) })), late(3, None)]
    );
    assert_eq!(rig.report(3, Report::Staged(work(2))), NOTHING);
    assert_eq!(rig.call(After(1), 0), [start(4, Job::Raise(2, lasting))]);
    assert_eq!(rig.at(2999).handle(Event::Tick), NOTHING);
    assert_eq!(
        rig.report(4, Report::Raised),
        [answer(4, Answer::Staged(Work { tenure: lasting, ..work(2) }))]
    );
}

#[test]
fn a_lease_that_others_share_or_that_has_yielded_is_not_raised() {
    let own = |job| start(job, Job::Stage(Order { tenure: Tenure::UntilClosed, ..order(Number(2)) }));
    let mut rig = Rig { tenure: Tenure::UntilClosed, ..Rig::new() };
    rig.hand_back(Number(2), Work { is_shared: true, ..work(2) }, HandBack::SetAside);
    assert_eq!(rig.call(Number(2), 0), [own(1), late(1, None)]);
    assert_eq!(rig.report(1, Report::Staged(work(2))), NOTHING);
    assert_eq!(rig.call(Number(2), 0), [start(2, Job::Raise(2, Tenure::UntilClosed))]);
    assert_eq!(rig.report(2, Report::Failed(Error::not_found("gone"), None)), [own(3), late(2, None)]);
}

#[test]
fn a_loan_goes_back_to_the_node_unless_a_second_poll_has_come() {
    let (took, mut rig) = (Duration::from_millis(7), Rig::new());
    let loan = Work { loan: Some(took), ..work(2) };
    assert_eq!(rig.call(After(1), 0), [stage(1, After(1)), late(1, None)]);
    assert_eq!(rig.report(1, Report::Staged(loan.clone())), NOTHING);
    assert_eq!(
        rig.call(After(1), 0),
        [start(2, Job::Stage(Order { spent: took, ..order(After(1)) })), late(2, None)]
    );
    assert_eq!(rig.report(2, Report::Staged(loan.clone())), NOTHING);
    assert_eq!(rig.call(After(1), 0), [answer(3, Answer::Staged(loan))]);
}

#[test]
fn only_a_watch_keeps_a_loan_that_was_set_aside() {
    let mut rig = Rig::new();
    rig.hand_back(Latest, Work { loan: Some(Duration::ZERO), ..work(2) }, HandBack::SetAside);
    assert_eq!(rig.call(Latest, 0), [stage(1, Latest), late(1, Some(Setback::Unconfirmed))]);
}

#[test]
fn two_selectors_that_are_polled_in_turn_stop_each_other_only_once() {
    let mut rig = Rig::new();
    let jobs = [1, 2, 1, 2, 1, 2].map(|number| {
        rig.call(Number(number), 0);
        rig.jobs()
    });
    assert_eq!(jobs, [vec![1], vec![2], vec![3], vec![3, 4], vec![4, 3], vec![3, 4]]);
}

#[test]
fn finished_work_yields_its_room_once() {
    let (full, mut rig) = (Error::full("no room"), Rig::new());
    assert_eq!(rig.call(Latest, LONG), [stage(1, Latest)]);
    rig.hand_back(Number(1), work(1), HandBack::SetAside);
    assert_eq!(rig.report(1, Report::Failed(full.clone(), Some(2))), [stage(2, Latest)]);
    assert_eq!(rig.report(2, Report::Failed(full.clone(), Some(2))), [answer(1, Answer::Failed(full))]);
}

#[test]
fn a_read_waits_twice_as_long_after_each_time_that_no_call_came() {
    let mut rig = Rig::new();
    for (job, until) in [(1, 30_000), (2, 90_000), (3, 210_000)] {
        assert_eq!(rig.call(Latest, 0), [stage(job, Latest), late(job, None)]);
        assert_eq!((rig.tick(until), rig.jobs()), (vec![], vec![]));
    }
}

#[test]
fn a_job_that_hangs_is_begun_afresh_and_the_next_may_take_twice_as_long() {
    let mut rig = Rig::new();
    let mut polls = (0..=40).map(|poll| (poll * 10, rig.at(poll * 10_000).call(Latest, 0).len()));
    assert_eq!(
        Vec::from_iter(polls.by_ref().filter(|(_, commands)| *commands == 2).map(|it| it.0)),
        [0, 140, 400]
    );
}

#[test]
fn a_preferred_version_replaces_what_was_kept() {
    let mut rig = Rig::with_finished(After(1));
    let wish = Wish {
        selector: After(1),
        preferred: Some(3),
        tenure: Tenure::Lease,
        told: 0,
        deadline: None,
        woke_at: None,
    };
    let preferring = start(2, Job::Stage(Order { preferred: Some(3), ..order(After(1)) }));
    assert_eq!(rig.handle(Event::Called(CallId(2), wish)), [preferring]);
}

#[test]
fn a_poll_trusts_no_answer_from_before_its_machine_was_suspended() {
    for was_suspended in [false, true] {
        let mut rig = Rig::with_finished(After(1));
        let now = Some(rig.at(100).now);
        let woke_at = now.filter(|_| was_suspended);
        let wish = Wish {
            selector: After(1),
            preferred: None,
            tenure: Tenure::Lease,
            told: 0,
            deadline: now,
            woke_at,
        };
        let commands = rig.handle(Event::Called(CallId(2), wish));
        assert_eq!(
            commands.iter().any(|it| matches!(it, Command::Answer(_, Answer::Staged(_)))),
            !was_suspended
        );
    }
}
