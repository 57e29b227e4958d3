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
    catalog::NewGroup,
    message::{Announcement, CatalogResponse, Cursor},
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
/// Such batches are this far apart for each host that waits, so the leader sends 2,000 announcements a second at most.
const BATCH_GAP_PER_WATCHER: Duration = Duration::from_micros(500);

/// The batches of one open publish.
#[derive(Debug, Default)]
struct Batches {
    /// How many extents are in them.
    extents: usize,
    /// When the last was made.
    made: Option<Time>,
    /// The most hosts that have waited at once. Those that have just been answered are away for a moment.
    watchers: usize,
}

#[derive(Debug)]
struct Watcher {
    after: u64,
    seen: Option<Cursor>,
}

#[derive(Debug)]
pub(super) struct Watchers {
    term: u64,
    by_model: BTreeMap<String, BTreeMap<Call, Watcher>>,
    /// All hosts get the same batches, so that they can fetch them from each other.
    batched: BTreeMap<PublishId, Batches>,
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
            let batches = self.batched.entry(publish).or_default();
            batches.watchers = batches.watchers.max(watchers.len());
            if batches.is_next_due(step.now, open, sealed) {
                (batches.extents, batches.made) = (open.arrivals.len(), Some(step.now));
            }
            let batched = &batches.extents;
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
            return is_last || is_full && has_rested || now >= *oldest + ANNOUNCE_DELTAS_WITHIN;
        }
        // With everything in, the commit is about to bring the whole manifest.
        let full = open.arrivals.len() < total && new.len() >= (3 * batched).clamp(total / 10, total / 2);
        let wait = (oldest.saturating_sub(open.arrivals[0].1) / WAITS_ONE_IN)
            .max(WAIT_PER_WATCHER * self.watchers as u32);
        full || now >= *oldest + wait.clamp(WAITS_AT_LEAST, ANNOUNCE_WITHIN)
    }
}
