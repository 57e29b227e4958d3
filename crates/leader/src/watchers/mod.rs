//! Hosts that wait for a newer version, and what they can pull before it commits.

mod shared;

use std::{collections::BTreeMap, time::Duration};

use reshard_base::{Result, timing::ANNOUNCE_DELTAS_WITHIN};
use shared::Shared;

use super::{
    Call, Step,
    publishing::{OpenPublish, Publishes},
};
use reshard_base::{metered::Metered, multimap::MultiMap};
use reshard_catalog::NewGroup;
use reshard_wire::{
    Manifest, PublishId, Time,
    limits::{check_name, check_pin},
    message::{Announcement, CatalogRequest, Cursor, Wait, WaitEnd},
};

/// The longest that a stored extent goes unannounced while it waits for a batch to fill.
const ANNOUNCE_WITHIN: Duration = Duration::from_millis(250);
/// It waits only for one part in this many of the publish's time so far, since hosts' links are idle meanwhile. But it
/// waits for the second of these, and for the third for each host that must be told.
const WAITS_ONE_IN: u32 = 16;
const WAITS_AT_LEAST: Duration = Duration::from_millis(50);
const WAIT_PER_WATCHER: Duration = Duration::from_millis(2);
/// With at least this many extents, the last deltas are worth pulling while the commit is on its way.
const MIN_EXTENTS_FOR_LAST_BATCH: usize = 64;
/// Deltas needn't wait once they stand for one part in this many of the model, and for this many bytes.
const DELTA_BATCHES: u64 = 32;
const MIN_DELTA_BATCH_BYTES: u64 = 32 << 20;
/// Each batch costs each host a request to each of its sources. So deltas that stand for fewer bytes than this, and for less
/// than one part in this many of the model, wait longer for others. See `journal/many-extents.md`.
const MIN_WORTHWHILE_BYTES: u64 = 4 << 20;
const MOST_SMALL_BATCHES: u64 = 8;
const SMALL_BATCH_WAITS: Duration = Duration::from_secs(1);
/// Full batches are this far apart for each host that waits, so the leader sends 800 announcements a second at most.
const BATCH_GAP_PER_WATCHER: Duration = Duration::from_micros(1250);

/// The batches of one open publish.
#[derive(Debug, Default)]
struct Batches {
    /// How many extents are in them.
    extents: usize,
    /// When the last was made.
    made: Option<Time>,
    /// The most hosts that have waited at once. Those that have just been answered are away for a moment.
    watchers: usize,
    /// What a host lacks of them, by how many extents it has been told. Hosts come back for that one by one.
    lacking: BTreeMap<usize, Manifest>,
}

/// A [`Cursor`], as a key.
type Seen = (u64, PublishId, u32);

fn key_of(cursor: &Cursor) -> Seen {
    (cursor.term, cursor.publish, cursor.count)
}

/// Who waits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Waiter {
    Call(Call),
    /// A wait of a shared watch, by its watcher and its id.
    Enlisted(u64, u64),
}

/// The waits on one model. Those for the same thing are looked at together.
#[derive(Debug, Default)]
struct Waiting {
    waits: Metered<Waiter, Wait>,
    /// How many of them wait for a version.
    watchers: usize,
    by_version: MultiMap<u64, Waiter>,
    by_cursor: MultiMap<Seen, Waiter>,
    by_pin: MultiMap<(String, u64), Waiter>,
    preparing: MultiMap<(), Waiter>,
}

impl Waiting {
    fn insert(&mut self, waiter: Waiter, wait: Wait) {
        match &wait {
            Wait::Version { after, seen } => {
                self.watchers += 1;
                self.by_version.insert(*after, waiter);
                seen.iter().for_each(|seen| self.by_cursor.insert(key_of(seen), waiter));
            }
            Wait::Pin { pin, from } => self.by_pin.insert((pin.clone(), *from), waiter),
            Wait::Group => self.preparing.insert((), waiter),
        }
        self.waits.insert(waiter, wait);
    }

    fn remove(&mut self, waiter: Waiter) {
        match self.waits.remove(&waiter).expect("it waits on this model") {
            Wait::Version { after, seen } => {
                self.watchers -= 1;
                self.by_version.remove(&after, &waiter);
                seen.iter().for_each(|seen| self.by_cursor.remove(&key_of(seen), &waiter));
            }
            Wait::Pin { pin, from } => self.by_pin.remove(&(pin, from), &waiter),
            Wait::Group => self.preparing.remove(&(), &waiter),
        }
    }
}

#[derive(Debug)]
pub(super) struct Watchers {
    term: u64,
    by_model: Metered<String, Waiting>,
    model_of: Metered<Waiter, String>,
    shared: Shared,
    /// All hosts get the same batches, so that they can fetch them from each other.
    batched: BTreeMap<PublishId, Batches>,
}

impl Watchers {
    pub fn new(term: u64) -> Self {
        let (by_model, model_of, batched) = Default::default();
        Self { term, by_model, model_of, shared: Shared::new(term), batched }
    }

    pub fn request(
        &mut self,
        step: &mut Step,
        publishes: &Publishes,
        call: Call,
        request: CatalogRequest,
    ) -> Result<()> {
        let (model, wait) = match request {
            CatalogRequest::Watch { model, after, seen } => (model, Wait::Version { after, seen }),
            CatalogRequest::WatchPin { model, pin, from } => (model, Wait::Pin { pin, from }),
            CatalogRequest::Upcoming { model } => (model, Wait::Group),
            CatalogRequest::Enlist { enlistment, done } => {
                let (watcher, id) = (enlistment.watcher, enlistment.id);
                check(&enlistment.model, &enlistment.wait)?;
                done.into_iter().for_each(|id| self.drop_enlisted(watcher, id));
                if self.shared.enlist(step.now, &enlistment)? {
                    self.park(
                        step,
                        publishes,
                        Waiter::Enlisted(watcher, id),
                        enlistment.model,
                        enlistment.wait,
                    );
                }
                step.reply(call, Ok(self.shared.receipt(watcher, id)));
                return Ok(());
            }
            CatalogRequest::Listen { watcher, name, done, is_spare } => {
                done.into_iter().for_each(|id| self.drop_enlisted(watcher, id));
                self.shared.listen(step, call, (watcher, name), is_spare);
                return Ok(());
            }
            _ => unreachable!("not a wait"),
        };
        check(&model, &wait).map(|()| self.park(step, publishes, Waiter::Call(call), model, wait))
    }

    fn park(&mut self, step: &mut Step, publishes: &Publishes, waiter: Waiter, model: String, wait: Wait) {
        self.model_of.insert(waiter, model.clone());
        self.by_model.entry(model.clone()).or_default().insert(waiter, wait);
        self.answer_model(step, publishes, &model);
    }

    fn drop_enlisted(&mut self, watcher: u64, id: u64) {
        self.shared.drop_wait(watcher, id);
        self.remove(Waiter::Enlisted(watcher, id));
    }

    pub fn hangup(&mut self, call: Call) {
        self.shared.hangup(call);
        self.remove(Waiter::Call(call));
    }

    fn remove(&mut self, waiter: Waiter) {
        let Some(name) = self.model_of.remove(&waiter) else { return };
        let waiting = self.by_model.get_mut(&name).expect("something waits on it");
        waiting.remove(waiter);
        if waiting.waits.is_empty() {
            self.by_model.remove(&name);
        }
    }

    pub fn tick(&mut self, step: &mut Step, publishes: &Publishes) {
        self.shared.expire(step.now).into_iter().for_each(|(watcher, id)| self.drop_enlisted(watcher, id));
        self.answer(step, publishes);
    }

    /// Answers the watchers of all models for whom there is news.
    pub fn answer(&mut self, step: &mut Step, publishes: &Publishes) {
        self.batched.retain(|publish, _| matches!(step.catalog.outcome(*publish), Ok(None)));
        for name in Vec::from_iter(self.by_model.keys().cloned()) {
            self.end_waits(step, publishes, &name);
        }
        self.shared.tell(step);
    }

    /// Answers the watchers of one model for whom there is news. The others cost nothing.
    pub fn answer_model(&mut self, step: &mut Step, publishes: &Publishes, name: &str) {
        self.end_waits(step, publishes, name);
        self.shared.tell(step);
    }

    fn end_waits(&mut self, step: &mut Step, publishes: &Publishes, name: &str) {
        let ended = self.ended(step, name);
        self.reply(step, ended);
        let announced = self.announced(step, publishes, name);
        self.reply(step, announced);
    }

    fn reply(&mut self, step: &mut Step, answers: Option<Vec<(Waiter, WaitEnd)>>) {
        for (waiter, end) in answers.into_iter().flatten() {
            self.remove(waiter);
            match waiter {
                Waiter::Call(call) => step.reply(call, Ok(end.response())),
                Waiter::Enlisted(watcher, id) => self.shared.end(watcher, id, end),
            }
        }
    }

    /// The answers to the calls whose wait is over.
    fn ended(&self, step: &Step, name: &str) -> Option<Vec<(Waiter, WaitEnd)>> {
        let (waiting, model) = (self.by_model.get(name)?, step.catalog.models.get(name)?);
        let newest = model.newest().unwrap_or(0);
        let moved =
            waiting.by_pin.iter().filter(|((pin, from), _)| model.pinned_other_than(pin, *from).is_some());
        let behind = waiting.by_version.iter().take_while(|(after, _)| newest > **after);
        let done = moved.flat_map(|(_, calls)| calls).chain(behind.flat_map(|(_, calls)| calls));
        let mut answers = Vec::from_iter(done.map(|call| (*call, WaitEnd::Done)));
        if let Some(group) = model.group.and_then(|id| step.catalog.groups.get(&id)) {
            let upcoming = |call: &Waiter| (*call, WaitEnd::Upcoming(group.sealed.layout));
            answers.extend(waiting.preparing.get(&()).map(upcoming));
        }
        Some(answers)
    }

    /// Makes the next batch if it is due, and gives the answers to the hosts that lack some batches.
    fn announced(
        &mut self,
        step: &Step,
        publishes: &Publishes,
        name: &str,
    ) -> Option<Vec<(Waiter, WaitEnd)>> {
        let (catalog, waiting) =
            (step.catalog, self.by_model.get(name).filter(|it| !it.by_version.is_empty())?);
        let group = catalog.models.get(name)?.group?;
        let (open, sealed) = (publishes.open_in(catalog, group)?, &catalog.groups[&group].sealed);
        let publish = PublishId { group, sequence: catalog.groups[&group].committed };
        let batches = self.batched.entry(publish).or_default();
        batches.watchers = batches.watchers.max(waiting.watchers);
        if batches.is_next_due(step.now, open, sealed) {
            (batches.extents, batches.made) = (open.arrivals.len(), Some(step.now));
            batches.lacking.clear();
        }
        let (cursor, mut answers) =
            (Cursor { term: self.term, publish, count: batches.extents as u32 }, Vec::new());
        for (&(term, of, count), calls) in waiting.by_cursor.iter() {
            let told = if (term, of) == (self.term, publish) { count as usize } else { 0 };
            if told < batches.extents {
                let new = open.arrivals[told..batches.extents]
                    .iter()
                    .map(|(index, _)| (*index, open.extents[index]));
                let manifest = batches.lacking.entry(told).or_insert_with(|| catalog.manifest(new)).clone();
                let news = Announcement { cursor, layout: sealed.layout, manifest };
                answers.extend(calls.iter().map(|call| (*call, WaitEnd::Announced(news.clone()))));
            }
        }
        Some(answers)
    }
}

fn check(model: &str, wait: &Wait) -> Result<()> {
    check_name("model", model)?;
    if let Wait::Pin { pin, .. } = wait { check_pin(pin) } else { Ok(()) }
}

impl Batches {
    /// Whether the extents that are in no batch make one. Those of whole extents start small, so that links fill early,
    /// and then grow, so that a publish costs each host only a few messages. Hosts pull deltas as fast as they come.
    fn is_next_due(&self, now: Time, open: &OpenPublish, group: &NewGroup) -> bool {
        let (batched, total) = (self.extents, group.extent_count() as usize);
        let new @ [(index, oldest), ..] = &open.arrivals[batched..] else { return false };
        if open.extents[index].is_delta {
            let is_last = open.arrivals.len() == total && total >= MIN_EXTENTS_FOR_LAST_BATCH;
            let bytes = group.bytes / total as u64 * new.len() as u64;
            let is_full = bytes >= MIN_DELTA_BATCH_BYTES.max(group.bytes / DELTA_BATCHES);
            let has_rested =
                self.made.is_none_or(|made| now >= made + BATCH_GAP_PER_WATCHER * self.watchers as u32);
            let is_worth_it = bytes >= MIN_WORTHWHILE_BYTES.min(group.bytes / MOST_SMALL_BATCHES);
            return is_last
                || is_full && has_rested
                || now >= *oldest + if is_worth_it { ANNOUNCE_DELTAS_WITHIN } else { SMALL_BATCH_WAITS };
        }
        // With everything in, the commit is about to bring the whole manifest.
        let full = open.arrivals.len() < total && new.len() >= (3 * batched).clamp(total / 10, total / 2);
        let wait = (oldest.saturating_sub(open.arrivals[0].1) / WAITS_ONE_IN)
            .max(WAIT_PER_WATCHER * self.watchers as u32);
        full || now >= *oldest + wait.clamp(WAITS_AT_LEAST, ANNOUNCE_WITHIN)
    }
}
