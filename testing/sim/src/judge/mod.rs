//! The checkers, one module for each promise. They see what clients were told, what is on the disks, and
//! each committed entry.

/// Breaks a promise unless the condition holds.
macro_rules! require {
    ($promise:ident, $condition:expr, $($message:tt)+) => {
        if !$condition {
            $crate::judge::broken($crate::Promise::$promise, format!($($message)+));
        }
    };
}

pub mod claims;
pub mod copies;
pub mod deletion;
mod joining;
pub mod order;
pub mod pins;
pub mod progress;
pub mod racks;
pub mod reading;
pub mod recovery;
pub mod refusals;
pub mod reverting;
pub mod saving;
#[cfg(test)]
mod tests;
pub mod window;

use std::{
    cell::RefCell,
    collections::BTreeMap,
    fmt,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use reshard_base::{Error, ErrorKind, Result};
use reshard_catalog::{Catalog, Command, Outcome, Version};
use reshard_wire::{PublishId, Selector, Time, VersionInfo, VersionState};

use crate::{
    tensor::Content,
    world::{note, now, sleep_ms, world},
};

/// What the system promises.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Promise {
    /// 1. An acknowledged version is on two hosts, and survives any single crash and a loss of all power. One that
    ///    is only committed survives any one fault.
    Saving,
    /// 2. A read gives exactly the bytes that one launch wrote for that version.
    Reading,
    /// 3. Uncommitted versions are invisible, and the latest only grows.
    Order,
    /// 4. Calls may be delayed or refused, but never answered wrongly.
    Refusals,
    /// 5. Nothing that is held, pinned or retained is deleted, and all else is freed.
    Deletion,
    /// 6. A node that returns with an old or empty disk catches up first.
    Recovery,
    /// Once faults stop, everything commits, is read, and has two copies again.
    Progress,
}

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    /// Which.
    pub promise: Promise,
    /// When, on the virtual clock.
    pub time: Time,
    /// What was seen.
    pub evidence: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?} is broken at {:?}: {}", self.promise, self.time, self.evidence)
    }
}

/// A version that the log has committed.
#[derive(Clone)]
struct Committed {
    /// With its present state.
    info: VersionInfo,
    time: Time,
    /// When a user removed it, or it was deleted or lost.
    hidden: Option<Time>,
}

#[derive(Default)]
pub struct Judge {
    /// By model and number.
    history: RefCell<BTreeMap<(String, u64), Committed>>,
    claims: RefCell<claims::Record>,
    copies: RefCell<copies::Record>,
    saving: RefCell<saving::Record>,
    window: RefCell<window::Record>,
    reading: RefCell<reading::Record>,
    order: RefCell<order::Record>,
    refusals: RefCell<refusals::Record>,
    deletion: RefCell<deletion::Record>,
    progress: RefCell<progress::Record>,
    racks: RefCell<racks::Record>,
    pins: RefCell<pins::Record>,
    reverting: RefCell<reverting::Record>,
}

/// Ends the run.
pub fn broken(promise: Promise, evidence: String) {
    let world = world();
    world.violation.borrow_mut().get_or_insert(Violation { promise, time: now(), evidence });
    world.finished.notify_one();
}

fn committed(model: &str, number: u64) -> Option<Committed> {
    world().judge.history.borrow().get(&(model.to_owned(), number)).cloned()
}

fn versions(catalog: &Catalog) -> impl Iterator<Item = (&String, &Version)> {
    catalog
        .models
        .iter()
        .flat_map(|(name, model)| model.versions.values().map(move |version| (name, version)))
}

fn state_in(catalog: &Catalog, model: &str, number: u64) -> Option<VersionState> {
    Some(catalog.models.get(model)?.versions.get(&number)?.info.state)
}

/// Marks one of a model's versions, or all, as no longer there for new readers.
fn hide(model: &str, only: Option<u64>) {
    for ((name, number), version) in world().judge.history.borrow_mut().iter_mut() {
        if name == model && only.is_none_or(|only| only == *number) {
            version.hidden.get_or_insert(now());
        }
    }
}

/// An entry was committed.
pub fn applied(before: &Catalog, command: &Command, outcome: &Result<Outcome>, after: &Catalog) {
    match command {
        Command::OpenGroup { group, .. } => note("entry", ("open", &group.run, &group.tokens, outcome)),
        _ => note("entry", (command, outcome)),
    }
    saving::applied(before, command, after);
    racks::applied(before, after);
    reading::applied(command, outcome);
    deletion::applied(before, command, outcome);
    for (model, version) in versions(after) {
        match state_in(before, model, version.info.number) {
            None => appears(model, version, command, before),
            Some(state) if state != version.info.state => leaves_window(model, version, state),
            Some(_) => {}
        }
        pins::check_saved(&after.models[model], &version.info);
    }
    let is_deleted = |(model, old): &(&String, &Version)| state_in(after, model, old.info.number).is_none();
    for (model, version) in versions(before).filter(is_deleted) {
        settled_by(command, version).inspect(|it| leaves_window(model, it, version.info.state));
    }
    racks::settle(before, after);
    pins::settle();
    for (model, version) in versions(before).filter(is_deleted) {
        note("version deleted", (model, version.info.number));
        refusals::deleted(version);
        deletion::deleted(model, &version.info, after);
        hide(model, Some(version.info.number));
    }
    pins::lose_orphans();
    pins::compare(after);
}

fn appears(model: &str, version: &Version, command: &Command, before: &Catalog) {
    let VersionInfo { number, publish, durability, state, .. } = *version.info;
    note("version committed", (model, number));
    let asked = before.models[model].settings.durability;
    require!(
        Saving,
        durability >= asked,
        "version {number} of {model:?} is less durable than its model asks"
    );
    match (command, state) {
        (Command::Commit(_), VersionState::Saved) => saving::saved(version),
        (Command::Commit(_), _) => window::committed(version),
        _ => reverting::made(model, version),
    }
    order::committed(model, number);
    claims::committed(model, &version.info, before.latest(model));
    refusals::committed(publish);
    deletion::committed(model, &version.info, command);
    let record = Committed { info: (*version.info).clone(), time: now(), hidden: None };
    world().judge.history.borrow_mut().insert((model.into(), number), record);
}

/// An unsaved version as it was for an instant, in an entry that has saved or lost it and then deleted it.
fn settled_by(command: &Command, version: &Version) -> Option<Version> {
    let state = match command {
        _ if version.info.state != VersionState::Committed => return None,
        Command::Save(publishes) if publishes.contains(&version.info.publish) => VersionState::Saved,
        Command::Lose { publish, .. } if *publish == version.info.publish => VersionState::Lost,
        _ => return None,
    };
    let mut settled = version.clone();
    Arc::make_mut(&mut settled.info).state = state;
    Some(settled)
}

fn leaves_window(model: &str, version: &Version, before: VersionState) {
    let VersionInfo { number, state, .. } = *version.info;
    let is_removed = committed(model, number).is_some_and(|it| it.hidden.is_some());
    window::ends(version, before, is_removed);
    world().judge.history.borrow_mut().entry((model.into(), number)).and_modify(|it| it.info.state = state);
    if state == VersionState::Lost {
        return hide(model, Some(number));
    }
    note("version saved", (model, number));
    saving::saved(version);
    refusals::saved(version.info.publish);
}

/// A rank was told whether its version is saved.
pub fn told_of_saving(model: &str, number: u64, outcome: &Result<()>) {
    match outcome {
        Ok(()) => {
            saving::acknowledged(model, number);
            racks::acknowledged(model, number);
            pins::acknowledged(model, number);
        }
        Err(error) if error.kind == ErrorKind::Timeout => {}
        Err(error) => refusals::saving_failed(model, number, error),
    }
}

/// A rank was told whether its publish has committed. The publish has no name if the rank sent no receipt for it, as when the
/// step had been committed before the group reopened.
pub fn told(model: &str, publish: Option<PublishId>, content: Content, outcome: &Result<u64>) {
    match outcome {
        Ok(number) => {
            publish.inspect(|publish| saving::numbered(model, *number, *publish));
            reading::acknowledged(model, *number, content);
            order::seen(model, *number);
        }
        Err(error) => _ = publish.inspect(|publish| refusals::publish_failed(*publish, error)),
    }
}

/// A question about a model, made just before it is sent.
#[derive(Clone, Copy)]
pub struct Question {
    model: &'static str,
    asked: Time,
    /// The highest number that any client had been told by then.
    floor: u64,
}

impl Question {
    pub fn new(model: &'static str) -> Self {
        Self { model, asked: now(), floor: order::newest_seen(model) }
    }

    pub fn latest(self, number: u64) {
        order::latest(&self, number);
    }

    pub fn versions(self, numbers: &[u64]) {
        numbers.iter().for_each(|number| order::seen(self.model, *number));
        refusals::listed(&self, numbers);
    }

    pub fn resolved(self, selector: &Selector, answer: Result<u64, &Error>) {
        if let Ok(number) = answer {
            match selector {
                Selector::Latest => order::latest(&self, number),
                Selector::After(_) => order::newest(&self, number),
                _ => order::seen(self.model, number),
            }
        }
        refusals::resolved(&self, selector, answer);
    }
}

/// A reader's calls with the same [`Selector::After`] or number. Those that time out and the one that ends them count as one.
#[derive(Default)]
pub struct Watch {
    firsts: BTreeMap<Selector, Question>,
    /// The highest latest that its client has been told, and when it asked for that.
    told: Option<(u64, Question)>,
}

impl Watch {
    pub fn called(&mut self, selector: &Selector, question: Question) {
        self.firsts.entry(selector.clone()).or_insert(question);
    }

    /// Notes that a call has read its version, so that the next one begins afresh.
    pub fn ended(&mut self, selector: &Selector) {
        self.firsts.remove(selector);
    }

    pub fn told(&mut self, latest: u64, question: Question) {
        self.told = self.told.filter(|(earlier, _)| *earlier >= latest).or(Some((latest, question)));
    }

    /// The question that this number must be a right answer to. One below the client's latest is right only if it has
    /// been the newest since, because those above it were removed.
    pub fn question_for(&self, selector: &Selector, number: u64) -> Question {
        let first = self.firsts[selector];
        if *selector == Selector::Number(number) {
            return first;
        }
        if number < order::newest_seen(first.model) {
            note("watch overtaken", number);
        }
        let told = self.told.filter(|(latest, question)| number < *latest && question.asked > first.asked);
        told.map_or(first, |(_, question)| question)
    }
}

/// Looks at the disks now and then.
pub async fn patrol() {
    loop {
        sleep_ms(0..2000).await;
        saving::check_survival();
        saving::notice_repair();
        for node in (0..world().machines.len()).filter_map(|machine| world().node(machine)) {
            let cancelled = node.session.counters.cancelled.swap(0, Relaxed);
            (0..cancelled).for_each(|_| note("pull cancelled", node.process.machine));
        }
    }
}
