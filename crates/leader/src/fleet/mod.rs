//! Who has which version. `journal/who-has-what.md` has the reasons.
//!
//! Any report may be out of date by the time that it arrives. So reports only tell when a question is worth putting:
//! before the leader answers, it *calls the roll*, and counts only the readers that have spoken since.

mod history;
mod register;
mod replicas;
mod tally;
mod view;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use register::Register;
pub(super) use replicas::{Commit, Replicas, Traced};
use reshard_base::{
    Error, Result, Scope,
    timing::{PATIENCE, ROLL_CALL_LASTS},
};
use tally::Tally;
use view::Listed;

use super::{Call, Pending, Step, holds::Holds};
use crate::Action;
use reshard_wire::{
    Among, Fleet, Time,
    limits::{MAX_VERSION, check_name},
    message::{CatalogRequest, CatalogResponse, Repeated, Shortfall},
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
    /// Whether that roll call began when the time was up, only to find out who has the version.
    is_last_roll: bool,
    until: Time,
}

#[derive(Debug)]
pub(super) struct Fleets {
    register: Register,
    questions: BTreeMap<Call, Question>,
    next_scan: Time,
    has_news: bool,
}

impl Fleets {
    pub fn new(term: u64, now: Time) -> Self {
        Self { register: Register::new(term), questions: BTreeMap::new(), next_scan: now, has_news: false }
    }

    pub fn forget_lifeline(&mut self, name: u64) {
        self.register.forget_lifeline(name);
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
                let response = self.register.report(step, holds, report);
                step.reply(call, response);
            }
            CatalogRequest::AwaitRoll { reporter, heard } => {
                self.register.listen(step, call, reporter, heard)
            }
            CatalogRequest::Readers { model } => confirm_lead(step, call, model, None, PATIENCE)?,
            CatalogRequest::WaitApplied { model, version, among, within_ms } => {
                if !(1..=MAX_VERSION).contains(&version) {
                    return Err(Error::invalid(format!("a version is 1 to {MAX_VERSION}, not {version}")));
                }
                among.check()?;
                confirm_lead(step, call, model, Some((version, among)), Duration::from_millis(within_ms))?;
            }
            _ => unreachable!("not about readers"),
        }
        Ok(())
    }

    pub fn repeat(&mut self, step: &Step, reporter: u64, sequence: u64) -> Option<Repeated> {
        self.register.repeat(step.now, reporter, sequence).map(|roll| Repeated::Report { roll })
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
        let fleets = models.into_iter().map(|(name, listed)| summarize(step, name, listed, MAX_NAMED));
        CatalogResponse::Fleets(fleets.collect())
    }

    /// One model's summary, with up to so many readers.
    pub fn furthest_behind(&self, step: &Step, model: &str, named: usize) -> Fleet {
        let mut models = view::by_model(self.register.members(step.now), |name| name == model);
        summarize(step, model, models.remove(model).unwrap_or_default(), named)
    }

    /// The open and the ended replicas of each model that is `wanted` and has any.
    pub fn replicas<'a>(
        &'a self,
        step: &Step<'a>,
        wanted: impl Fn(&str) -> bool,
    ) -> BTreeMap<&'a str, Replicas<'a>> {
        let mut models = BTreeMap::<&str, Vec<_>>::new();
        for line in self.register.lines(step.now).filter(|line| wanted(&line.report.model)) {
            models.entry(&line.report.model).or_default().push(line);
        }
        let replicas =
            |(name, lines)| (name, Replicas::new(lines, step.catalog.models.get(name), step.unix_ms));
        models.into_iter().map(replicas).collect()
    }

    /// Questions are answered here and not as reports come, so that a crowd of either costs one pass for each tick.
    pub fn tick(&mut self, step: &mut Step, holds: &Holds) {
        if step.now >= self.next_scan {
            self.register.expire(step, holds);
            (self.next_scan, self.has_news) = (step.now + SCAN_EVERY, true);
        }
        let is_due = self.questions.values().any(|question| step.now >= question.until);
        if (std::mem::take(&mut self.has_news) || is_due) && !self.questions.is_empty() {
            self.answer(step);
        }
    }

    fn answer(&mut self, step: &mut Step) {
        let asked: BTreeSet<_> = self.questions.values().map(|question| question.model.clone()).collect();
        let models = view::by_model(self.register.members(step.now), |model| asked.contains(model));
        let (mut tallies, mut to_call) = (BTreeMap::new(), BTreeSet::new());
        self.questions.retain(|call, question| {
            let listed = models.get(&*question.model).map_or(&[][..], Vec::as_slice);
            let tally = question.goal.as_ref().map(|goal| {
                let key = (question.model.clone(), goal.clone());
                &*tallies.entry(key).or_insert_with(|| Tally::new(listed, goal))
            });
            let is_late = step.now >= question.until;
            let seems_met = tally.is_none_or(|tally| tally.answered.is_some());
            question.roll.take_if(|_| !seems_met && !question.is_last_roll);
            if question.roll.is_none() && (seems_met || is_late) {
                (question.roll, question.is_last_roll) = (Some(self.register.next_roll()), is_late);
                question.until = question.until.max(step.now + ROLL_CALL_LASTS);
                to_call.insert(question.model.clone());
            }
            let response = match tally {
                Some(tally) => question.verdict(step, tally),
                None => question.list(step, listed),
            };
            response.map(|response| step.reply(*call, Ok(response))).is_none()
        });
        if !to_call.is_empty() {
            self.register.call_roll(step, &to_call);
        }
    }
}

/// Names the readers that need attention most.
fn summarize(step: &Step, model: &str, listed: Vec<Listed>, named: usize) -> Fleet {
    let mut fleet = view::describe(step, model, listed.into_iter());
    fleet.readers.sort_by_key(|reader| (reader.state, reader.version));
    fleet.readers.truncate(named);
    fleet
}

fn confirm_lead(
    step: &mut Step,
    call: Call,
    model: String,
    goal: Option<(u64, Among)>,
    within: Duration,
) -> Result<()> {
    check_name("model", &model)?;
    let question =
        Question { model, goal, roll: None, is_last_roll: false, until: step.now + within.min(MAX_WAIT) };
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
    fn verdict(&self, step: &Step, tally: &Tally) -> Option<CatalogResponse> {
        let roll = self.roll?;
        let confirmed = || tally.confirmed(roll).map(|reader| reader.name.to_owned()).collect();
        if tally.answered >= Some(roll) {
            return Some(CatalogResponse::Names(confirmed()));
        }
        if step.now < self.until && !(self.is_last_roll && tally.have_all_answered(roll)) {
            return None;
        }
        let model = step.catalog.models.get(&self.model);
        Some(CatalogResponse::Shortfall(Shortfall {
            matching: tally.matching.len() as u64,
            confirmed: confirmed(),
            behind: tally.behind(roll).take(MAX_NAMED).map(|reader| reader.status(model)).collect(),
        }))
    }
}
