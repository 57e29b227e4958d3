//! Hosts that wait for a newer version, and what they can pull before it commits.

use std::{collections::BTreeMap, time::Duration};

use super::{Call, Step, publishing::Publishes};
use crate::{
    PublishId, Selector,
    message::{Announcement, CatalogResponse, Cursor},
};

/// The longest that a stored extent goes unannounced while it waits for a batch to fill.
const ANNOUNCE_WITHIN: Duration = Duration::from_millis(250);

#[derive(Debug)]
struct Watcher {
    after: u64,
    seen: Option<Cursor>,
}

#[derive(Debug)]
pub(super) struct Watchers {
    term: u64,
    by_model: BTreeMap<String, BTreeMap<Call, Watcher>>,
    /// Hosts that wait for a model's layout, to prepare their buffers.
    preparing: BTreeMap<Call, String>,
}

impl Watchers {
    pub fn new(term: u64) -> Self {
        Self { term, by_model: BTreeMap::new(), preparing: BTreeMap::new() }
    }

    pub fn watch(&mut self, call: Call, model: String, after: u64, seen: Option<Cursor>) {
        self.by_model.entry(model).or_default().insert(call, Watcher { after, seen });
    }

    pub fn await_group(&mut self, call: Call, model: String) {
        self.preparing.insert(call, model);
    }

    pub fn hangup(&mut self, call: Call) {
        self.preparing.remove(&call);
        self.by_model.values_mut().for_each(|watchers| _ = watchers.remove(&call));
    }

    /// Answers the watchers for whom there is news.
    pub fn answer(&mut self, step: &mut Step, publishes: &Publishes) {
        let catalog = step.catalog;
        self.preparing.retain(|call, model| {
            let group = catalog.models.get(model).and_then(|model| catalog.groups.get(&model.group?));
            group.map(|group| step.reply(*call, Ok(CatalogResponse::Upcoming(group.sealed.layout)))).is_none()
        });
        self.by_model.retain(|_, watchers| !watchers.is_empty());
        for (name, watchers) in &mut self.by_model {
            let Some(model) = step.catalog.models.get(name) else { continue };
            // Followers wait on if the newest version has been removed.
            let latest = model.resolve(&Selector::Latest).unwrap_or(0);
            watchers.retain(|call, watcher| {
                let news = match latest > watcher.after {
                    true => Some(CatalogResponse::Done),
                    false => model.group.zip(watcher.seen).and_then(|(group, seen)| {
                        announcement(step, publishes, self.term, group, seen).map(CatalogResponse::Announced)
                    }),
                };
                news.map(|news| step.reply(*call, Ok(news))).is_none()
            });
        }
    }
}

/// The group's new extents, if they make a batch. Batches start small, so that links fill early, and then
/// grow, so that a publish costs each host only a few messages.
fn announcement(
    step: &Step,
    publishes: &Publishes,
    term: u64,
    group: u64,
    seen: Cursor,
) -> Option<Announcement> {
    let open = publishes.open_in(step.catalog, group)?;
    let state = &step.catalog.groups[&group];
    let (total, count) = (state.sealed.extent_count() as usize, open.arrivals.len());
    let cursor =
        Cursor { term, publish: PublishId { group, sequence: state.committed }, count: count as u32 };
    let seen = if (seen.term, seen.publish) == (term, cursor.publish) { seen.count as usize } else { 0 };
    let new @ [(_, oldest), ..] = open.arrivals.get(seen..)? else { return None };
    // With everything in, the commit is about to bring the whole manifest.
    let full = count < total && new.len() >= (3 * seen).clamp(total / 10, total / 2);
    (full || step.now >= *oldest + ANNOUNCE_WITHIN).then(|| Announcement {
        cursor,
        layout: state.sealed.layout,
        manifest: step.catalog.manifest(new.iter().map(|(index, _)| (*index, open.extents[index]))),
    })
}
