//! Hosts that wait for a newer version, and what they can pull before it commits.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use reshard_base::timing::ANNOUNCE_DELTAS_WITHIN;

use super::{
    Call, Step,
    publishing::{OpenPublish, Publishes},
};
use crate::{
    PublishId, Time,
    message::{Announcement, CatalogResponse, Cursor},
};

/// The longest that a stored extent goes unannounced while it waits for a batch to fill.
const ANNOUNCE_WITHIN: Duration = Duration::from_millis(250);
/// With at least this many extents, the last deltas are worth pulling while the commit is on its way.
const MIN_EXTENTS_FOR_LAST_BATCH: usize = 64;

#[derive(Debug)]
struct Watcher {
    after: u64,
    seen: Option<Cursor>,
}

#[derive(Debug)]
pub(super) struct Watchers {
    term: u64,
    by_model: BTreeMap<String, BTreeMap<Call, Watcher>>,
    /// For each open publish, how many of its extents are in a batch. All hosts get the same batches, so that
    /// they can fetch them from each other.
    batched: BTreeMap<PublishId, usize>,
    /// Hosts that wait for a model's layout, to prepare their buffers.
    preparing: BTreeMap<Call, String>,
    /// Those that follow a pin, by its model, its name and the version that they have.
    following: BTreeMap<(String, String, u64), BTreeSet<Call>>,
}

impl Watchers {
    pub fn new(term: u64) -> Self {
        let (by_model, batched, preparing, following) = Default::default();
        Self { term, by_model, batched, preparing, following }
    }

    pub fn watch(&mut self, call: Call, model: String, after: u64, seen: Option<Cursor>) {
        self.by_model.entry(model).or_default().insert(call, Watcher { after, seen });
    }

    pub fn watch_pin(&mut self, step: &mut Step, call: Call, model: String, pin: String, from: u64) {
        self.following.entry((model, pin, from)).or_default().insert(call);
        self.answer_followers(step);
    }

    fn answer_followers(&mut self, step: &mut Step) {
        let models = &step.catalog.models;
        let is_over = |(model, pin, from): &(String, String, u64), calls: &mut BTreeSet<Call>| {
            calls.is_empty() || models.get(model).is_some_and(|it| it.pinned_other_than(pin, *from).is_some())
        };
        for call in self.following.extract_if(.., is_over).flat_map(|(_, calls)| calls) {
            step.reply(call, Ok(CatalogResponse::Done));
        }
    }

    pub fn await_group(&mut self, call: Call, model: String) {
        self.preparing.insert(call, model);
    }

    pub fn hangup(&mut self, call: Call) {
        self.preparing.remove(&call);
        self.following.values_mut().for_each(|calls| _ = calls.remove(&call));
        self.by_model.values_mut().for_each(|watchers| _ = watchers.remove(&call));
    }

    /// Answers the watchers for whom there is news.
    pub fn answer(&mut self, step: &mut Step, publishes: &Publishes) {
        self.answer_followers(step);
        let catalog = step.catalog;
        self.preparing.retain(|call, model| {
            let group = catalog.models.get(model).and_then(|model| catalog.groups.get(&model.group?));
            group.map(|group| step.reply(*call, Ok(CatalogResponse::Upcoming(group.sealed.layout)))).is_none()
        });
        self.by_model.retain(|_, watchers| !watchers.is_empty());
        self.batched.retain(|publish, _| matches!(catalog.outcome(*publish), Ok(None)));
        for (name, watchers) in &mut self.by_model {
            let Some(model) = catalog.models.get(name) else { continue };
            let newest = model.newest().unwrap_or(0);
            for (call, _) in watchers.extract_if(.., |_, watcher| newest > watcher.after) {
                step.reply(call, Ok(CatalogResponse::Done));
            }
            let Some((group, open)) = model.group.and_then(|id| Some((id, publishes.open_in(catalog, id)?)))
            else {
                continue;
            };
            let (publish, sealed) = (
                PublishId { group, sequence: catalog.groups[&group].committed },
                &catalog.groups[&group].sealed,
            );
            let batched = self.batched.entry(publish).or_default();
            if has_batch(step.now, open, *batched, sealed.extent_count() as usize) {
                *batched = open.arrivals.len();
            }
            let cursor = Cursor { term: self.term, publish, count: *batched as u32 };
            watchers.retain(|call, watcher| {
                let Some(told) = watcher.told_of(cursor).filter(|told| told < batched) else { return true };
                let new =
                    open.arrivals[told..*batched].iter().map(|(index, _)| (*index, open.extents[index]));
                let news = Announcement { cursor, layout: sealed.layout, manifest: catalog.manifest(new) };
                step.reply(*call, Ok(CatalogResponse::Announced(news)));
                false
            });
        }
    }
}

impl Watcher {
    /// How many extents it has been told of, counted as `cursor` counts them. `None` if it doesn't pull ahead.
    fn told_of(&self, cursor: Cursor) -> Option<usize> {
        let seen = self.seen?;
        Some(if (seen.term, seen.publish) == (cursor.term, cursor.publish) { seen.count as usize } else { 0 })
    }
}

/// Whether the extents after the first `batched` make a batch. Those of whole extents start small, so that links fill early,
/// and then grow, so that a publish costs each host only a few messages.
fn has_batch(now: Time, open: &OpenPublish, batched: usize, total: usize) -> bool {
    let new @ [(index, oldest), ..] = &open.arrivals[batched..] else { return false };
    if open.extents[index].is_delta {
        let is_last = open.arrivals.len() == total && total >= MIN_EXTENTS_FOR_LAST_BATCH;
        return is_last || now >= *oldest + ANNOUNCE_DELTAS_WITHIN;
    }
    // With everything in, the commit is about to bring the whole manifest.
    let full = open.arrivals.len() < total && new.len() >= (3 * batched).clamp(total / 10, total / 2);
    full || now >= *oldest + ANNOUNCE_WITHIN
}
