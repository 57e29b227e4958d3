//! Having the stores read committed versions back, and logging each as saved or as lost.
//!
//! That happens in a [`round`]. [`due`] says when one begins, and [`pace`] what happens if they can't keep up.

mod due;
mod pace;
mod round;

use std::{
    collections::BTreeSet,
    ops::{Range, RangeBounds},
};

use reshard_base::{
    NodeId, Result, Scope,
    metered::{Metered, note_scan},
    timing::STORE_LOST_AFTER,
};
use reshard_catalog::{Catalog, Model, Version};
use reshard_wire::{
    ExtentId, Placed, PublishId, UnsavedStatus,
    limits::SAVED_AT_ONCE_AFTER_A_WAIT,
    message::{CatalogResponse, Receipt, SaveQuery},
};

use self::{
    due::Outlook,
    pace::{Pace, RESERVE_FROM_SHARE},
    round::Saver,
};
use super::{Call, Step, Ticket, absences::Urge, crowded::Crowded, nodes::Nodes, repair::Repair};

/// What this leader knows of an open writer group's saving, also while all its versions are saved.
#[derive(Debug, Default)]
struct Writer {
    /// The last sequence that is saved at once. The first two are, since nothing can say yet whether a caller will wait.
    at_once_through: u64,
    /// Whether this leader has seen an unsaved version of it. The first may have been waited for under another leader.
    is_known: bool,
    pace: Pace,
}

#[derive(Debug, Default)]
pub(super) struct Saves {
    savers: Metered<String, Saver>,
    waiting: Metered<SaveQuery, Vec<Call>>,
    /// By group.
    writers: Metered<u64, Writer>,
    outlook: Outlook,
    crowded: Crowded,
}

impl Saves {
    pub fn wait(&mut self, step: &mut Step, nodes: &Nodes, call: Call, query: SaveQuery) {
        if query.only_starts {
            self.start(step, nodes, &query.model);
            return step.reply(call, Ok(CatalogResponse::Done));
        }
        self.waiting.entry(query.clone()).or_default().push(call);
        self.answer(step, &query..=&query);
        let Some(model) = step.catalog.models.get(&query.model) else { return };
        self.advance_saver(step, nodes, &query.model, model);
        // A writer says in its receipts whether it is likely to wait again.
        if let Some(group) = model.group.filter(|_| query.publish.is_none()) {
            let next = PublishId { group, sequence: step.catalog.groups[&group].committed };
            self.expect_waits(next, SAVED_AT_ONCE_AFTER_A_WAIT);
        }
    }

    pub fn note_receipt(&mut self, step: &Step, Receipt { publish, closing, .. }: &Receipt) {
        if let Some(closing) = closing.as_ref().filter(|it| it.awaited_publishes > 0)
            && step.catalog.outcome(*publish) == Ok(None)
        {
            self.expect_waits(*publish, closing.awaited_publishes);
        }
    }

    /// Has so many publishes saved at once, from this one on, and all before.
    fn expect_waits(&mut self, from: PublishId, publishes: u8) {
        let through = &mut self.writers.entry(from.group).or_default().at_once_through;
        *through = from.sequence.saturating_add(u64::from(publishes) - 1).max(*through);
    }

    /// Has the versions that the model has now saved at once.
    pub fn start(&mut self, step: &mut Step, nodes: &Nodes, name: &str) {
        if let Some(model) = step.catalog.models.get(name)
            && let Some(newest) = model.unsaved().next_back()
        {
            self.expect_waits(newest.info.publish, 1);
            self.advance_saver(step, nodes, name, model);
        }
    }

    /// The same for all models, whose saving frees room.
    pub fn start_all(&mut self, step: &mut Step, nodes: &Nodes) {
        Vec::from_iter(self.savers.keys().cloned()).iter().for_each(|name| self.start(step, nodes, name));
    }

    /// Whether the ranks may hear of this commit now. If so, they count as told.
    pub fn lets_answer(&mut self, step: &Step, nodes: &Nodes, publish: PublishId) -> bool {
        let known = step.catalog.model_of(publish).zip(self.writers.get_mut(&publish.group));
        known.is_none_or(|(name, writer)| {
            let model = &step.catalog.models[name];
            let is_in_reserve = model.trail_share() > RESERVE_FROM_SHARE;
            let reading = self.savers.get(name).and_then(|it| it.reading_for(step, nodes, is_in_reserve));
            writer.pace.lets_answer(step.now, model, reading)
        })
    }

    pub fn hangup(&mut self, call: Call) {
        self.waiting.values_mut().for_each(|calls| calls.retain(|other| *other != call));
    }

    /// Answers the callers whose versions are settled, and starts the rounds that are due.
    pub fn advance(&mut self, step: &mut Step, nodes: &Nodes) {
        self.answer(step, ..);
        note_scan(step.catalog.models.len());
        for (name, model) in &step.catalog.models {
            self.advance_saver(step, nodes, name, model);
        }
    }

    /// [`Self::advance`] for one model.
    pub fn advance_model(&mut self, step: &mut Step, nodes: &Nodes, name: &str) {
        self.answer(step, queries_about(name));
        self.advance_saver(step, nodes, name, &step.catalog.models[name]);
    }

    fn advance_saver(&mut self, step: &mut Step, nodes: &Nodes, name: &str, model: &Model) {
        if model.unsaved().len() > 0 {
            let needed = self.last_needed(step, name, model);
            self.savers.entry(name.to_owned()).or_default().advance(step, nodes, (name, model), needed);
        } else if self.savers.get(name).is_some_and(Saver::is_idle) {
            self.savers.remove(name);
        }
    }

    /// The model's newest unsaved version that something waits for, or soon may.
    fn last_needed(&mut self, step: &Step, name: &str, model: &Model) -> Option<PublishId> {
        let newest = model.unsaved().next_back()?.info.publish;
        if model.awaits_saving() || self.outlook.presses(step, model) {
            return Some(newest);
        }
        let writer = self.writers.entry(newest.group).or_default();
        if !std::mem::replace(&mut writer.is_known, true) {
            writer.at_once_through = writer.at_once_through.max(newest.sequence).max(1);
        }
        let awaited = self.waiting.range(queries_about(name)).next_back().map(|(query, _)| query.version);
        let is_needed = |Version { info, .. }: &&Version| {
            info.publish.sequence <= writer.at_once_through || Some(info.number) <= awaited
        };
        model.unsaved().rfind(is_needed).map(|version| version.info.publish)
    }

    pub fn tick(&mut self, step: &mut Step, nodes: &Nodes, repair: &Repair) {
        let groups = &step.catalog.groups;
        self.writers.retain(|id, _| groups.get(id).is_some_and(|group| group.ended.is_none()));
        self.outlook =
            if self.savers.is_empty() { Outlook::default() } else { Outlook::of(step, nodes, repair) };
        for saver in self.savers.values_mut().filter(|saver| !saver.is_reading()) {
            saver.lose_hopeless(step, nodes, repair);
        }
        self.crowded.tick(step, nodes, repair);
        self.advance(step, nodes);
    }

    /// Takes a store's answer: the extents that it has failed to read back.
    pub fn answered(
        &mut self,
        step: &mut Step,
        (nodes, repair): (&Nodes, &Repair),
        (model, store): (&str, NodeId),
        ticket: Ticket,
        failed: Result<Vec<ExtentId>>,
    ) {
        let Some(saver) = self.savers.get_mut(model) else { return };
        if let Some(took) = saver.note_answer(step.now, ticket, store, failed)
            && let Some(writer) = step.catalog.models[model].group.and_then(|it| self.writers.get_mut(&it))
        {
            writer.pace.last_pass = took;
        }
        saver.save_passed(step, nodes, model);
        if !saver.is_reading() {
            saver.lose_hopeless(step, nodes, repair);
            self.advance_model(step, nodes, model);
        }
    }

    /// What waits for the versions of this publish's model to be saved. Commits soon do once the trail is half full.
    pub fn urge(&self, catalog: &Catalog, publish: PublishId) -> Urge {
        match catalog.model_of(publish) {
            Some(model) if catalog.models[model].trail_share() >= 0.5 => Urge::Commit,
            Some(model) if self.waiting.range(queries_about(model)).next().is_some() => Urge::Caller,
            _ => Urge::None,
        }
    }

    /// The model's versions, newest first, that a caller wants archived, and that have long lacked a store for their saving.
    /// A job never gets that store. So they go up unsaved: an upload checks every byte, as a read-back does.
    pub fn stranded(&self, step: &Step, nodes: &Nodes, name: &str) -> Vec<u64> {
        let Some(saver) = self.savers.get(name) else { return Vec::new() };
        let lacks_a_store = |Placed { holders, .. }: &Placed| {
            holders.len() < step.catalog.copies(name).count()
                || holders.iter().any(|id| nodes.is_lost(step, *id))
        };
        let is_stranded = |Version { info, extents, .. }: &&Version| {
            let mut queries = self.waiting.range(queries_about(name));
            queries.any(|(query, calls)| {
                query.ignores_racks && query.version == info.number && !calls.is_empty()
            }) && !step.catalog.has_archived(name, info.number)
                && saver.dates.due_since(info.publish).is_some_and(|due| step.now > due + STORE_LOST_AFTER)
                && extents.iter().any(lacks_a_store)
        };
        step.catalog.models[name].unsaved().rev().filter(is_stranded).map(|it| it.info.number).collect()
    }

    /// Whether the store is down, or has failed or lagged in reading back.
    pub fn is_an_obstacle(&self, step: &Step, nodes: &Nodes, store: NodeId) -> bool {
        self.savers.values().any(|saver| saver.is_an_obstacle(step, nodes, store))
    }

    /// The stores that read back far more slowly than the others.
    pub fn laggards(&self) -> BTreeSet<NodeId> {
        self.savers.values().flat_map(Saver::laggards).collect()
    }

    /// The stores that keep an awaited version from being saved, since they are down, fail, or read far too slowly.
    pub fn obstacles(&self, step: &Step, nodes: &Nodes) -> BTreeSet<(PublishId, NodeId)> {
        let (catalog, mut found) = (step.catalog, BTreeSet::new());
        for (name, saver) in self.savers.iter() {
            for &store in catalog.stores.keys().filter(|id| saver.is_an_obstacle(step, nodes, **id)) {
                let unsaved = catalog.models[name].unsaved().map(|it| (it.info.publish, store));
                found.extend(
                    unsaved.filter(|(publish, _)| self.urge(catalog, *publish).outranks(catalog, store)),
                );
            }
        }
        found
    }

    /// The publishes that are `cramped` have a third copy for which no store has room.
    pub fn status(&self, step: &Step, scope: &Scope, cramped: &BTreeSet<PublishId>) -> Vec<UnsavedStatus> {
        let status = |(model, version): (&str, &Version)| {
            let (saver, publish) = (self.savers.get(model), version.info.publish);
            let since = saver.and_then(|saver| saver.dates.due_since(publish));
            let waited = step.now.saturating_sub(since.unwrap_or(step.now));
            let is_newest = step.catalog.models[model].latest == version.info.number;
            let gap =
                self.writers.get(&publish.group).filter(|_| is_newest).and_then(|it| it.pace.gap(step.now));
            UnsavedStatus {
                model: model.into(),
                version: version.info.number,
                waited_ms: waited.as_millis() as u64,
                is_put_off: since.is_none(),
                paced_ms: gap.map(|gap| gap.as_millis() as u64),
                waits_for_room: cramped.contains(&publish)
                    && saver.is_some_and(|it| it.answered.contains(&publish)),
            }
        };
        step.catalog.unsaved().filter(|(model, _)| scope.has(model)).map(status).collect()
    }

    fn answer(&mut self, step: &mut Step, among: impl RangeBounds<SaveQuery>) {
        let is_over = |query: &SaveQuery, calls: &mut Vec<Call>| {
            note_scan(1);
            let test = if query.ignores_racks { Catalog::is_read_back } else { Catalog::is_saved };
            let is_saved = test(step.catalog, &query.model, query.version, query.publish);
            if is_saved != Ok(false)
                || query.ignores_racks && step.catalog.has_archived(&query.model, query.version)
            {
                let response = is_saved.map(|_| CatalogResponse::Done);
                calls.drain(..).for_each(|call| step.reply(call, response.clone()));
            }
            calls.is_empty()
        };
        self.waiting.extract_if(among, is_over).for_each(drop);
    }
}

fn queries_about(model: &str) -> Range<SaveQuery> {
    let first = |model| SaveQuery::new(model, 0, None);
    first(model.to_owned())..first(format!("{model}\0"))
}
