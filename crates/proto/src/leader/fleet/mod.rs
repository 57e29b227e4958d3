//! Who has which version. `journal/who-has-what.md` has the reasons.
//!
//! Any report may be out of date by the time that it arrives. So reports only tell when a question is worth putting:
//! before the leader answers, it *calls the roll*, and counts only the readers that have spoken since.

mod copies;
mod inheritance;
mod register;
mod view;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use copies::Copies;
use inheritance::Inheritance;
use register::Register;
use reshard_base::{
    Error, ErrorKind, NodeId, Result, Scope,
    timing::{PATIENCE, READERS_REPORT_WITHIN, REPORT_REPEATED_WITHIN, ROLL_CALL_LASTS},
};
use view::Listed;

use super::{Call, Pending, Step, holds::Holds};
use crate::{
    Among, Time,
    leader::Action,
    limits::{MAX_VERSION, check_name},
    message::{CatalogRequest, CatalogResponse, Census, Shortfall, name_pattern},
};

/// How often reporters are looked through, and questions for which there is no news.
const SCAN_EVERY: Duration = Duration::from_millis(250);
/// The longest that one call waits. The caller then asks again, so no confirmation is much older than this.
const MAX_WAIT: Duration = Duration::from_secs(2);
/// How many readers a shortfall, or a model's summary, names.
const MAX_NAMED: usize = 32;

/// A call that waits for readers.
#[derive(Debug)]
pub(super) struct Question {
    model: String,
    /// The version that they should have. With none, the caller wants the list.
    goal: Option<(u64, Among)>,
    /// The roll call that must be answered, once one is under way.
    roll: Option<u64>,
    until: Time,
}

/// The readers that match a goal.
struct Tally<'a> {
    matching: Vec<Listed<'a>>,
    /// If enough of them seem to have the version, the last roll call that enough of those have answered.
    answered: Option<u64>,
}

impl<'a> Tally<'a> {
    fn new(listed: &[Listed<'a>], (version, among): &(u64, Among), is_settling: bool) -> Self {
        let pattern = among.pattern.as_deref().map(|text| name_pattern(text).expect("it was checked"));
        let matches = |reader: &&Listed| pattern.as_ref().is_none_or(|pattern| pattern.matches(reader.name));
        let matching: Vec<_> = listed.iter().filter(matches).copied().collect();
        let have_it = matching.iter().filter(|reader| reader.version == Some(*version) && !reader.is_silent);
        let mut answers: Vec<u64> = have_it.map(|reader| reader.answered).collect();
        answers.sort_unstable();
        let answered = match among.count {
            None if is_settling || answers.len() < matching.len() => None,
            None => answers.first().copied(),
            Some(0) => Some(u64::MAX),
            Some(count) => answers.iter().rev().nth(count as usize - 1).copied(),
        };
        Self { matching, answered }
    }
}

#[derive(Debug)]
pub(super) struct Fleets {
    register: Register,
    copies: Copies,
    inheritance: Inheritance,
    questions: BTreeMap<Call, Question>,
    began: Time,
    /// Until then there may be readers that this leader doesn't know. It is worked out at the first tick.
    settles: Option<Time>,
    next_scan: Time,
    has_news: bool,
}

impl Fleets {
    pub fn new(term: u64, now: Time) -> Self {
        let (register, copies, questions) = (Register::new(term), Copies::default(), BTreeMap::new());
        let inheritance = Inheritance::new(0, Census::default());
        Self {
            register,
            copies,
            inheritance,
            questions,
            began: now,
            settles: None,
            next_scan: now,
            has_news: false,
        }
    }

    pub fn inherit(&mut self, raft_term: u64, own: Census) {
        self.register.inherit(&Census::default(), &own, self.began);
        self.inheritance = Inheritance::new(raft_term, own);
    }

    pub fn note_voters(&mut self, voters: Vec<NodeId>) {
        self.copies.voters = voters;
    }

    /// Whether the list has all readers that earlier leaders have acknowledged.
    fn has_inherited(&mut self) -> bool {
        self.inheritance.reign(&self.copies.voters).is_some()
    }

    /// A copy beyond the majority's may have a reader that the others' disks were too slow for. But one that comes long
    /// after would bring back the dead.
    fn takes_copies(&mut self, now: Time) -> bool {
        now < self.began + READERS_REPORT_WITHIN || !self.has_inherited()
    }

    fn settle_copies(&mut self, step: &mut Step) {
        let reign = self.inheritance.reign(&self.copies.voters);
        self.copies.settle(step, &self.register, reign);
    }

    pub fn forget_lifeline(&mut self, name: u64) {
        self.register.forget_lifeline(name);
    }

    /// Forgets the model's readers that nobody speaks for, on an operator's word. It tells whether there were any.
    pub fn release_silent(&mut self, step: &Step, model: &str) -> bool {
        self.register.forget_silent(step.now, |reader, _| reader.model == model)
    }

    pub fn request(
        &mut self,
        step: &mut Step,
        holds: &Holds,
        call: Call,
        request: CatalogRequest,
    ) -> Result<()> {
        match request {
            CatalogRequest::Report(report) => {
                self.has_news = true;
                let before = self.register.changes();
                let response = self.register.report(step.now, holds, report);
                // No wait may take "all readers" for those that there was room for.
                if response.as_ref().is_err_and(|error| error.kind == ErrorKind::Full) {
                    self.settles = Some(step.now + REPORT_REPEATED_WITHIN);
                }
                match response {
                    Ok(response) if self.register.changes() != before => {
                        self.copies.reply_once_copied(step.now, call, self.register.changes(), response)
                    }
                    response => step.reply(call, response),
                }
                self.settle_copies(step);
            }
            CatalogRequest::AwaitRoll { reporter, heard } => {
                self.register.listen(step, call, reporter, heard)
            }
            CatalogRequest::Census { voter, known, readers } => {
                if self.takes_copies(step.now) && self.inheritance.lacks(known) {
                    let Some(readers) = readers else {
                        step.reply(call, Ok(CatalogResponse::CopyWanted));
                        return Ok(());
                    };
                    let newer = Census { revision: known, readers };
                    self.register.inherit(&self.inheritance.newest, &newer, self.began);
                    self.inheritance.newest = newer;
                }
                self.inheritance.note_compared(voter);
                self.copies.ask(step, call, voter, known);
                self.settle_copies(step);
            }
            CatalogRequest::Readers { model } => confirm_lead(step, call, model, None, PATIENCE)?,
            CatalogRequest::WaitApplied { model, version, among, within_ms } => {
                if !(1..=MAX_VERSION).contains(&version) {
                    return Err(Error::invalid(format!("a version is 1 to {MAX_VERSION}, not {version}")));
                }
                among.pattern.as_deref().map(name_pattern).transpose()?;
                confirm_lead(step, call, model, Some((version, among)), Duration::from_millis(within_ms))?;
            }
            _ => unreachable!("not about readers"),
        }
        Ok(())
    }

    /// Takes a question, once a quorum has confirmed that no other leader knows of more readers.
    pub fn ask(&mut self, call: Call, question: Question) {
        self.questions.insert(call, question);
        self.has_news = true;
    }

    /// Every model of the scope that has a version or a reader, as last reported.
    pub fn summaries(&self, step: &Step, scope: &Scope) -> CatalogResponse {
        let mut models = view::by_model(self.register.members(step.now), |model| scope.has(model));
        for (name, _) in
            step.catalog.models.iter().filter(|(name, model)| scope.has(name) && model.newest().is_some())
        {
            models.entry(name).or_default();
        }
        let summarize = |(name, listed): (&str, Vec<Listed>)| {
            let mut fleet = view::describe(step, name, listed.into_iter());
            fleet.readers.sort_by_key(|reader| (reader.state, reader.version));
            fleet.readers.truncate(MAX_NAMED);
            fleet
        };
        CatalogResponse::Fleets(models.into_iter().map(summarize).collect())
    }

    /// Questions are answered here and not as reports come, so that a crowd of either costs one pass for each tick.
    pub fn tick(&mut self, step: &mut Step, holds: &Holds) {
        let is_first_leader = step.catalog.stores.is_empty() && step.catalog.models.is_empty();
        let settling = if is_first_leader { Duration::ZERO } else { READERS_REPORT_WITHIN };
        let is_settling = step.now < *self.settles.get_or_insert(self.began + settling);
        if step.now >= self.next_scan {
            self.register.expire(step, holds);
            if !self.takes_copies(step.now) {
                self.register.forget_firsthand();
            }
            (self.next_scan, self.has_news) = (step.now + SCAN_EVERY, true);
        }
        self.settle_copies(step);
        let is_due = self.questions.values().any(|question| step.now >= question.until);
        if (std::mem::take(&mut self.has_news) || is_due) && !self.questions.is_empty() {
            self.answer(step, is_settling);
        }
    }

    fn answer(&mut self, step: &mut Step, is_settling: bool) {
        let has_inherited = self.has_inherited();
        let is_settling = is_settling || !has_inherited;
        let asked: BTreeSet<_> = self.questions.values().map(|question| question.model.clone()).collect();
        let models = view::by_model(self.register.members(step.now), |model| asked.contains(model));
        let (mut tallies, mut to_call) = (BTreeMap::new(), BTreeSet::new());
        self.questions.retain(|call, question| {
            let listed = models.get(&*question.model).map_or(&[][..], Vec::as_slice);
            let tally = question.goal.as_ref().map(|goal| {
                let key = (question.model.clone(), goal.clone());
                &*tallies.entry(key).or_insert_with(|| Tally::new(listed, goal, is_settling))
            });
            if tally.is_some_and(|tally| tally.answered.is_none()) {
                question.roll = None;
            } else if question.roll.is_none() {
                question.roll = Some(self.register.next_roll());
                question.until = question.until.max(step.now + ROLL_CALL_LASTS);
                to_call.insert(question.model.clone());
            }
            let response = match tally {
                Some(tally) => question.verdict(step, tally, is_settling),
                None if !has_inherited && step.now < question.until => None,
                None => question.list(step, listed),
            };
            response.map(|response| step.reply(*call, Ok(response))).is_none()
        });
        if !to_call.is_empty() {
            self.register.call_roll(step, &to_call);
        }
    }
}

fn confirm_lead(
    step: &mut Step,
    call: Call,
    model: String,
    goal: Option<(u64, Among)>,
    within: Duration,
) -> Result<()> {
    check_name("model", &model)?;
    let question = Question { model, goal, roll: None, until: step.now + within.min(MAX_WAIT) };
    step.start(Pending::Question(call, question), Action::Barrier);
    Ok(())
}

impl Question {
    /// The list, once all readers have answered that are likely to.
    fn list(&self, step: &Step, listed: &[Listed]) -> Option<CatalogResponse> {
        let roll = self.roll?;
        let is_over = step.now >= self.until || listed.iter().all(|it| it.is_silent || it.answered >= roll);
        let fleet = || view::describe(step, &self.model, listed.iter().map(|reader| reader.since(roll)));
        is_over.then(|| CatalogResponse::Fleets(vec![fleet()]))
    }

    /// The end of a wait, if it has come.
    fn verdict(&self, step: &Step, tally: &Tally, is_settling: bool) -> Option<CatalogResponse> {
        if self.roll.is_some() && tally.answered >= self.roll {
            return Some(CatalogResponse::Done);
        }
        let (version, among) = self.goal.as_ref().filter(|_| step.now >= self.until)?;
        let readers = tally.matching.iter().map(|reader| reader.since(self.roll.unwrap_or(0)));
        let behind: Vec<_> = readers.filter(|it| it.is_silent || it.version != Some(*version)).collect();
        let model = step.catalog.models.get(&self.model);
        Some(CatalogResponse::Shortfall(Shortfall {
            matching: tally.matching.len() as u64,
            applied: (tally.matching.len() - behind.len()) as u64,
            behind: behind.iter().take(MAX_NAMED).map(|reader| reader.status(model)).collect(),
            is_settling: is_settling && among.count.is_none(),
        }))
    }
}
