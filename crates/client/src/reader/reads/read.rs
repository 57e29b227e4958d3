//! The work for one selector, and when a call may have its outcome.
//!
//! A call may have whatever a job has vouched for that began during that call. Otherwise it depends on the selector.
//! [`Selector::After`] and a number are *watches*, whose calls count as one: a later call has the outcome if its version
//! still exists. Any other selector must be resolved again. See `journal/watches.md` and `journal/polls-and-removals.md`.

use std::time::Duration;

use reshard_base::{Error, ErrorKind, timing::HOLD_OVERDUE_AFTER};
use reshard_wire::{Relapse, Selector, Tenure, VersionInfo};
use tokio::time::Instant;

use super::{
    Out,
    events::*,
    evidence::{Call, Evidence},
};

pub(super) struct Read<S> {
    pub selector: Selector,
    state: State<S>,
    /// When it came to that state.
    since: Instant,
    evidence: Evidence,
    call: Option<Call>,
    /// What the last call asked for, and had been told.
    tenure: Tenure,
    told: u64,
    /// Whether a second call has come for it. Borrowing the node's buffer again may outlast any of a watch's calls.
    is_polled: bool,
}

enum State<S> {
    /// The next call begins to stage. An earlier job has `spent` this long, and left its bytes with the node.
    Idle {
        spent: Duration,
    },
    /// `failed_before` is there if the last job failed, with the version that it held.
    Staging {
        job: JobId,
        failed_before: Option<Option<u64>>,
    },
    Done(Outcome<S>),
    /// The catalog is asked whether the selector still leads to this.
    Confirming(JobId, Outcome<S>),
    Raising(JobId, Work<S>),
}

enum Outcome<S> {
    Staged(Work<S>),
    /// See [`HandBack::Closed`].
    Closed(Work<S>, Option<Relapse>),
    /// A later call gets an error only if it `is_repeated`: two jobs in a row have failed at the same version.
    Failed {
        error: Error,
        is_repeated: bool,
    },
    /// The version that the selector names by its number is gone.
    Removed,
}

/// What becomes of an outcome.
enum Step {
    Wait,
    Give,
    Confirm,
    Raise,
    StageAgain,
    /// Let go of it, having spent this long on bytes that the node keeps.
    Drop(Duration),
    Refuse,
}

impl<S: Clone> Read<S> {
    pub fn new(selector: Selector, now: Instant) -> Self {
        Self {
            selector,
            state: State::Idle { spent: Duration::ZERO },
            since: now,
            evidence: Evidence::new(None, Dating { existed_at: now, told: 0 }, None),
            call: None,
            tenure: Tenure::Lease,
            told: 0,
            is_polled: false,
        }
    }

    pub fn of_work(selector: Selector, work: Work<S>, how: HandBack, now: Instant) -> Self {
        let dating = work.dating.expect("a call was given it");
        let (evidence, tenure) = (Evidence::new(Some(work.version.number), dating, None), work.tenure);
        let outcome = match (how, &selector) {
            (HandBack::SetAside, _) | (_, Selector::Number(_)) => Outcome::Staged(work),
            (HandBack::Closed(why), _) => Outcome::Closed(work, why),
        };
        Self { state: State::Done(outcome), evidence, tenure, told: dating.told, ..Self::new(selector, now) }
            .polled()
    }

    pub fn polled(self) -> Self {
        Self { is_polled: true, ..self }
    }

    pub fn attach(&mut self, call: Call) {
        (self.tenure, self.told, self.call) = (call.tenure, call.told, Some(call));
    }

    pub fn detach(&mut self) -> Call {
        self.call.take().expect("it has a call")
    }

    pub fn note_cancelled(&mut self) {
        self.evidence.is_impatient |= matches!(self.state, State::Done(_));
    }

    pub fn caller(&self) -> Option<CallId> {
        self.call.as_ref().map(|call| call.id)
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.call.as_ref()?.deadline
    }

    pub fn setback(&self) -> Option<Setback> {
        if self.is_raising() { Some(Setback::Raising) } else { self.call.as_ref()?.setback }
    }

    pub fn since(&self) -> Instant {
        self.since
    }

    fn job(&self) -> Option<JobId> {
        match self.state {
            State::Staging { job, .. } | State::Confirming(job, _) | State::Raising(job, _) => Some(job),
            State::Idle { .. } | State::Done(_) => None,
        }
    }

    pub fn jobs(&self) -> impl Iterator<Item = JobId> + use<S> {
        self.job().into_iter().chain(self.evidence.open_question())
    }

    pub fn staging_job(&self) -> Option<JobId> {
        self.job().filter(|_| matches!(self.state, State::Staging { .. }))
    }

    pub fn is_working(&self) -> bool {
        self.job().is_some()
    }

    /// Whether its call waits for more than a lease.
    pub fn is_raising(&self) -> bool {
        matches!(self.state, State::Raising(..)) && self.tenure > Tenure::Lease
    }

    pub fn has_work(&self) -> bool {
        matches!(self.state, State::Done(Outcome::Staged(_) | Outcome::Closed(..)))
    }

    /// When [`Self::advance`] may find something to do, with no other event.
    pub fn times(&self) -> [Option<Instant>; 3] {
        let patience = self.call.as_ref().and_then(|call| call.patient_until.flatten());
        match &self.state {
            State::Done(it) if self.watches(it) => {
                [patience, self.evidence.next_question_at(), Some(self.lapses_at())]
            }
            _ => [None; 3],
        }
    }

    /// Takes the report of one of its jobs.
    pub fn report(&mut self, report: Report<S>, now: Instant, out: &mut Out<S>) {
        match report {
            Report::Exists(exists) => self.evidence.note_answer(exists),
            Report::Held(number) => {
                self.note_held(Some(number));
                // The answer is then there by the time that staging ends.
                if self.is_watch() && self.call.as_ref().is_some_and(|call| !call.has_begun(self.job())) {
                    self.evidence.ask(now, out);
                }
            }
            report => self.end_job(report, now, out),
        }
    }

    /// A job that stages may move on from one version to another. Each is dated by the job's start.
    fn note_held(&mut self, number: Option<u64>) {
        if number != self.evidence.number {
            self.evidence =
                Evidence::new(number, Dating { existed_at: self.since, ..self.evidence.dating }, self.job());
        }
    }

    fn end_job(&mut self, report: Report<S>, now: Instant, out: &mut Out<S>) {
        match &report {
            Report::Staged(work) => self.note_held(Some(work.version.number)),
            Report::Failed(_, number) => self.note_held(*number),
            _ => {}
        }
        let outcome = match (self.take_state(), report) {
            (State::Staging { .. }, Report::Staged(work)) => Outcome::Staged(work),
            (State::Staging { failed_before, .. }, Report::Failed(error, number)) => {
                Outcome::Failed { error, is_repeated: failed_before == Some(number) }
            }
            (State::Confirming(job, earlier), Report::Resolved(meant)) => {
                match self.confirmed(earlier, meant) {
                    Ok(outcome) => {
                        (self.evidence.vouched_by, self.evidence.dating.existed_at) = (Some(job), self.since);
                        outcome
                    }
                    Err(whole_for) => return self.stage_with(Duration::ZERO, whole_for, None, now, out),
                }
            }
            (State::Raising(job, work), Report::Raised) => {
                // The call that began this job had been cleared for the work.
                self.evidence.vouched_by = Some(job);
                Outcome::Staged(work)
            }
            // Its lease had yielded, and the version is gone.
            (State::Raising(..), Report::Failed(error, _)) if error.kind == ErrorKind::NotFound => return,
            (_, Report::Failed(error, _)) => Outcome::Failed { error, is_repeated: false },
            _ => unreachable!("a job reports what it was started for"),
        };
        (self.state, self.since) = (State::Done(outcome), now);
    }

    fn take_state(&mut self) -> State<S> {
        std::mem::replace(&mut self.state, State::Idle { spent: Duration::ZERO })
    }

    /// The outcome, if the selector still means its version. Otherwise, any reason to stage the next one whole.
    fn confirmed(
        &self,
        earlier: Outcome<S>,
        meant: Option<Box<VersionInfo>>,
    ) -> Result<Outcome<S>, Option<Relapse>> {
        // A revert has the same publish under another number, which the reader would go on to misreport.
        let is_unwanted = |number| matches!(self.selector, Selector::Changed(_, from) if from == number);
        let meant = meant.filter(|it| Some(it.number) == self.evidence.number && !is_unwanted(it.number));
        match (earlier, meant) {
            (Outcome::Staged(work) | Outcome::Closed(work, _), Some(version))
                if version.publish == work.version.publish =>
            {
                Ok(Outcome::Staged(Work { version, ..work }))
            }
            (failed @ Outcome::Failed { .. }, Some(_)) => Ok(failed),
            // As patches, each newer version would need that pull from its start, and a loop of short applies would starve.
            (Outcome::Closed(_, why), _) => Err(why),
            _ => Err(None),
        }
    }

    /// Goes as far as it can, and gives its call's answer if there is one.
    pub fn advance(&mut self, now: Instant, out: &mut Out<S>) -> Option<Answer<S>> {
        loop {
            let outcome = match self.take_state() {
                State::Idle { spent } if self.call.is_some() => {
                    if self.is_polled && !self.is_watch() {
                        self.set_back(Setback::Unconfirmed, Step::StageAgain);
                    }
                    self.stage_with(spent, None, None, now, out);
                    return None;
                }
                State::Done(outcome) => outcome,
                other => {
                    self.state = other;
                    return None;
                }
            };
            match (self.next_step(&outcome, now, out), outcome) {
                (Step::Give, Outcome::Staged(work)) => {
                    return Some(Answer::Staged(Work { dating: Some(self.evidence.dating), ..work }));
                }
                (Step::Give, Outcome::Failed { error, .. }) => return Some(Answer::Failed(error)),
                (Step::Give, _) => return self.evidence.number.map(Answer::Removed),
                (Step::Wait, outcome) => {
                    self.state = State::Done(outcome);
                    return None;
                }
                (Step::Confirm, outcome) => {
                    let job = out.start(Job::Resolve(self.question()));
                    (self.state, self.since) = (State::Confirming(job, outcome), now);
                }
                (Step::Raise, Outcome::Staged(work)) => {
                    let job = out.start(Job::Raise(work.stage.clone(), self.tenure));
                    (self.state, self.since) =
                        (State::Raising(job, Work { tenure: self.tenure, ..work }), now);
                }
                (Step::StageAgain, Outcome::Failed { .. }) => {
                    self.stage_with(Duration::ZERO, None, Some(self.evidence.number), now, out)
                }
                (Step::StageAgain | Step::Raise, _) => self.stage(now, out),
                (Step::Drop(spent), _) => {
                    (self.state, self.evidence) =
                        (State::Idle { spent }, Evidence::new(None, self.evidence.dating, None))
                }
                (Step::Refuse, _) => self.state = State::Done(Outcome::Removed),
            }
        }
    }

    fn next_step(&mut self, outcome: &Outcome<S>, now: Instant, out: &mut Out<S>) -> Step {
        let is_fresh = self.call.as_ref().is_some_and(|call| call.has_begun(self.evidence.vouched_by));
        let is_watched = self.watches(outcome);
        match outcome {
            Outcome::Removed if self.call.is_some() => return Step::Give,
            Outcome::Removed => return Step::Wait,
            _ if self.evidence.is_removed && matches!(self.selector, Selector::Number(_)) => {
                return Step::Refuse;
            }
            _ if self.evidence.is_removed => return Step::StageAgain,
            _ if is_watched && now >= self.lapses_at() && !is_fresh => return Step::Drop(Duration::ZERO),
            // The node may use that room if another read needs it.
            Outcome::Staged(Work { loan: Some(spent), .. })
                if self.call.is_none() && !(is_watched && self.is_polled) =>
            {
                return Step::Drop(*spent);
            }
            _ if self.call.is_some() && self.is_overtaken() => {
                return self.set_back(Setback::Overtaken, Step::StageAgain);
            }
            _ if is_fresh => {}
            _ if is_watched && self.evidence.is_trusted(self.call.as_mut(), now, out) => {}
            _ if is_watched || self.call.is_none() => return Step::Wait,
            Outcome::Failed { is_repeated: false, .. } => {
                return self.set_back(Setback::Unconfirmed, Step::StageAgain);
            }
            // A watch has failed twice before it had any version. A number that was refused may have been committed since.
            Outcome::Failed { .. } if self.evidence.number.is_none() => {
                if !matches!(self.selector, Selector::After(_)) {
                    return self.set_back(Setback::Unconfirmed, Step::StageAgain);
                }
            }
            _ => return self.set_back(Setback::Unconfirmed, Step::Confirm),
        }
        match outcome {
            Outcome::Staged(work) if work.tenure < self.tenure && work.is_shared => Step::StageAgain,
            Outcome::Staged(work) if work.tenure < self.tenure => Step::Raise,
            _ => Step::Give,
        }
    }

    fn set_back(&mut self, setback: Setback, step: Step) -> Step {
        self.call.iter_mut().for_each(|call| call.setback = Some(setback));
        step
    }

    fn is_watch(&self) -> bool {
        matches!(self.selector, Selector::After(_) | Selector::Number(_))
    }

    /// Whether a later call may have this outcome for as long as its version exists.
    fn watches(&self, outcome: &Outcome<S>) -> bool {
        let lasts = matches!(outcome, Outcome::Staged(_) | Outcome::Failed { is_repeated: true, .. });
        self.is_watch() && lasts && self.evidence.number.is_some()
    }

    /// A removal waits only for polls whose holds the catalog has, and one that has been silent for long may have ended.
    fn lapses_at(&self) -> Instant {
        self.since.max(self.evidence.dating.existed_at) + HOLD_OVERDUE_AFTER
    }

    /// Work that began after the client was told of a version is below it only if that version is gone.
    fn is_overtaken(&self) -> bool {
        let Evidence { number, dating, .. } = self.evidence;
        matches!(self.selector, Selector::After(_))
            && number.is_some_and(|it| it.max(dating.told) < self.told)
    }

    /// What confirms an outcome. It must not wait for a pin that has moved back, or it would keep the earlier version held.
    fn question(&self) -> Selector {
        match &self.selector {
            Selector::Changed(pin, _) => Selector::Pin(pin.clone()),
            Selector::After(_) => Selector::Latest,
            other => other.clone(),
        }
    }

    pub fn stage(&mut self, now: Instant, out: &mut Out<S>) {
        self.stage_with(Duration::ZERO, None, None, now, out);
    }

    fn stage_with(
        &mut self,
        spent: Duration,
        whole_for: Option<Relapse>,
        failed_before: Option<Option<u64>>,
        now: Instant,
        out: &mut Out<S>,
    ) {
        let preferred = self.call.as_ref().and_then(|call| call.preferred);
        let order =
            Order { selector: self.selector.clone(), preferred, tenure: self.tenure, whole_for, spent };
        let job = out.start(Job::Stage(order));
        self.evidence = Evidence::new(None, Dating { existed_at: now, told: self.told }, Some(job));
        (self.state, self.since) = (State::Staging { job, failed_before }, now);
    }
}
