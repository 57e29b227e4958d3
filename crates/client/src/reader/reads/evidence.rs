//! What the catalog has said of a read's version, and whether that is good enough for a call. See
//! `journal/polls-and-removals.md`.

use reshard_base::timing::PRESENCE_TRUSTED_FOR;
use reshard_wire::Tenure;
use tokio::time::Instant;

use super::{Out, events::*};
use crate::moving_on::LOOK_FOR_REMOVAL_EVERY;

/// A call that waits for a read.
pub(super) struct Call {
    pub id: CallId,
    pub preferred: Option<u64>,
    pub tenure: Tenure,
    pub told: u64,
    pub deadline: Option<Instant>,
    woke_at: Option<Instant>,
    /// This job and all later ones began during the call.
    first_job: JobId,
    /// Until when it waits for its own word that the version exists. It is set when the call finds the work done.
    pub patient_until: Option<Option<Instant>>,
    pub setback: Option<Setback>,
}

impl Call {
    pub fn new(id: CallId, wish: &Wish, first_job: JobId) -> Self {
        let Wish { preferred, tenure, told, deadline, woke_at, .. } = *wish;
        Self { id, preferred, tenure, told, deadline, woke_at, first_job, patient_until: None, setback: None }
    }

    pub fn has_begun(&self, job: Option<JobId>) -> bool {
        job >= Some(self.first_job)
    }

    /// It gives half of the time that it has left.
    fn is_patient(&mut self, now: Instant) -> bool {
        let halfway = self.deadline.map(|deadline| now + deadline.saturating_duration_since(now) / 2);
        self.patient_until.get_or_insert(halfway).is_none_or(|until| now < until)
    }
}

pub(super) struct Evidence {
    /// The version that the work is about, once it is held.
    pub number: Option<u64>,
    pub dating: Dating,
    /// The last job whose answer shows that the work was right when that job began.
    pub vouched_by: Option<JobId>,
    pub is_removed: bool,
    /// Whether a call was cancelled after the work was done. Its caller might cancel every wait for the catalog.
    pub is_impatient: bool,
    /// The last job that asked whether the version exists.
    question: Option<Question>,
}

#[derive(Clone, Copy)]
struct Question {
    job: JobId,
    sent_at: Instant,
    is_open: bool,
}

impl Evidence {
    pub fn new(number: Option<u64>, dating: Dating, vouched_by: Option<JobId>) -> Self {
        Self { number, dating, vouched_by, is_removed: false, is_impatient: false, question: None }
    }

    pub fn open_question(&self) -> Option<JobId> {
        self.question.filter(|it| it.is_open).map(|it| it.job)
    }

    /// None is due while one is open.
    pub fn next_question_at(&self) -> Option<Instant> {
        let last = self.question.map_or(self.dating.existed_at, |it| it.sent_at);
        self.open_question().is_none().then(|| last + LOOK_FOR_REMOVAL_EVERY)
    }

    pub fn ask<S>(&mut self, now: Instant, out: &mut Out<S>) {
        let job = out.start(Job::Ask(self.number.expect("a version is held")));
        self.question = Some(Question { job, sent_at: now, is_open: true });
    }

    pub fn note_answer(&mut self, exists: Option<bool>) {
        let question = self.question.as_mut().expect("it was asked");
        question.is_open = false;
        match exists {
            Some(true) => {
                self.dating.existed_at = question.sent_at;
                self.vouched_by = self.vouched_by.max(Some(question.job));
            }
            Some(false) => self.is_removed = true,
            None => {}
        }
    }

    /// Asks whether the version exists, when that is due. It tells whether the call may go by an earlier answer.
    pub fn is_trusted<S>(&mut self, mut call: Option<&mut Call>, now: Instant, out: &mut Out<S>) -> bool {
        let (is_open, last) = (self.open_question().is_some(), self.question.map(|it| it.job));
        let is_recent = now < self.dating.existed_at + PRESENCE_TRUSTED_FOR
            && call.as_ref().is_none_or(|call| call.woke_at <= Some(self.dating.existed_at));
        let wants_own = !self.is_impatient
            && call.as_mut().is_some_and(|call| call.is_patient(now) && (is_open || !call.has_begun(last)));
        match call {
            Some(_) if is_recent && !wants_own => return true,
            Some(call) if !is_recent => call.setback = Some(Setback::InDoubt),
            _ => {}
        }
        if self.next_question_at().is_some_and(|due| wants_own || now >= due) {
            self.ask(now, out);
        }
        false
    }
}
