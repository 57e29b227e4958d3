//! Having the stores read committed versions back, and logging each as saved or as lost.
//!
//! Each model has one round at a time. A round asks every holder once, for all the versions that were unsaved at its start.
//! A version is saved only if all its holders pass it in the same round. After a failure the next round asks them all
//! again, which costs little, since a store reads a version back only once. Repair does any mending meanwhile.
//!
//! A round goes on without a store that lags. That store's answer counts for the round during which it comes.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::{Range, RangeBounds},
    sync::Arc,
    time::Duration,
};

use reshard_base::{
    NodeId, Result, Scope,
    timing::{NODE_DEAD_AFTER, STORE_LOST_AFTER},
};

use super::{
    Action, Call, Pending, Step, Ticket,
    absences::Urge,
    crowded::{Crowded, no_copy_of},
    nodes::Nodes,
    repair::Repair,
};
use reshard_base::metered::{Metered, note_scan};
use reshard_catalog::{Catalog, Command, Model, Version};
use reshard_wire::{
    ExtentId, Peer, Placed, PublishId, Time, UnsavedStatus, VersionState,
    message::{CatalogResponse, Pass, SaveQuery, UnsavedPart},
};

/// The pause between two rounds, unless a version has been committed since the first began.
const RETRY_AFTER: Duration = Duration::from_millis(500);
/// A round goes on without a store that takes this much longer than [`LAG_FACTOR`] times the longest pass of any other.
const LAGS_AFTER: Duration = reshard_base::timing::SAVING_YIELDS_AT_MOST;
const LAG_FACTOR: u32 = 4;
/// How long a failed pass counts. A store that repair has replaced gets no other pass with which to clear itself.
const FAILURE_COUNTS_FOR: Duration = STORE_LOST_AFTER;

/// One version in a round.
#[derive(Debug)]
struct Candidate {
    extents: Arc<[Placed]>,
    /// The holders that have yet to pass it.
    unpassed: BTreeSet<NodeId>,
}

#[derive(Debug, Default)]
struct Round {
    began: Time,
    awaited: BTreeMap<Ticket, NodeId>,
    answers: usize,
    candidates: BTreeMap<PublishId, Candidate>,
    /// The holders that have said that they have no sound copy of an extent.
    denials: BTreeMap<ExtentId, BTreeSet<NodeId>>,
}

impl Round {
    /// The versions of which every holder has read back what it has.
    fn fully_answered(&self) -> BTreeSet<PublishId> {
        let denied = self.denials.iter().flat_map(|(it, stores)| stores.iter().map(|id| (it.publish, *id)));
        let denied = BTreeSet::from_iter(denied);
        let is_answered = |(publish, it): &(&PublishId, &Candidate)| {
            it.unpassed.iter().all(|id| denied.contains(&(**publish, *id)))
        };
        self.candidates.iter().filter(is_answered).map(|(publish, _)| *publish).collect()
    }
}

/// The saving of one model's versions, while it has unsaved ones.
#[derive(Debug, Default)]
struct Saver {
    /// When this leader first saw each unsaved version.
    seen: BTreeMap<PublishId, Time>,
    /// Those whose entry is on its way through the log.
    decided: BTreeSet<PublishId>,
    /// The round that runs, or else the last.
    round: Round,
    /// [`Round::fully_answered`] of the round before that.
    answered: BTreeSet<PublishId>,
    /// The stores that have yet to answer an earlier round, each with the versions as that round had them.
    laggards: BTreeMap<NodeId, BTreeMap<PublishId, Arc<[Placed]>>>,
    /// Since when each store has failed every pass, and when it last did.
    failing: BTreeMap<NodeId, (Time, Time)>,
    /// The stores whose failures a restart has excused. The next restart excuses none, until the store has answered.
    excused: BTreeSet<NodeId>,
    longest_pass: Duration,
}

impl Saver {
    fn advance(&mut self, step: &mut Step, nodes: &Nodes, name: &str, model: &Model) {
        let since = |publish| (publish, self.seen.get(&publish).copied().unwrap_or(step.now));
        self.seen = model.unsaved().map(|version| since(version.info.publish)).collect();
        self.decided.retain(|publish| self.seen.contains_key(publish));
        self.failing.retain(|id, (since, last)| {
            step.now < *last + FAILURE_COUNTS_FOR
                && !(nodes.has_started_since(*id, *since) && self.excused.insert(*id))
        });
        let round = &mut self.round;
        let is_late = step.now > round.began + LAGS_AFTER + self.longest_pass * LAG_FACTOR;
        if is_late && round.answers >= round.awaited.len() {
            for store in std::mem::take(&mut round.awaited).into_values() {
                let asked = round.candidates.iter().map(|(publish, it)| (*publish, it.extents.clone()));
                self.laggards.insert(store, asked.collect());
            }
        }
        let due = Vec::from_iter(model.unsaved().filter(|it| !self.decided.contains(&it.info.publish)));
        let has_news = due.iter().any(|version| !round.candidates.contains_key(&version.info.publish));
        if round.awaited.is_empty() && !due.is_empty() && (has_news || step.now >= round.began + RETRY_AFTER)
        {
            self.answered = self.round.fully_answered();
            self.round = self.start_round(step, nodes, name, &due);
        }
    }

    fn start_round(&self, step: &mut Step, nodes: &Nodes, name: &str, versions: &[&Version]) -> Round {
        let mut round = Round { began: step.now, ..Round::default() };
        let mut passes = BTreeMap::<NodeId, Vec<UnsavedPart>>::new();
        for Version { info, extents, .. } in versions {
            let (publish, durability) = (info.publish, info.durability);
            let mut by_holder = BTreeMap::<NodeId, Vec<_>>::new();
            for (index, placed) in (0..).zip(extents.iter()) {
                placed
                    .holders
                    .iter()
                    .for_each(|id| by_holder.entry(*id).or_default().push((index, placed.digest)));
            }
            let unpassed = by_holder.keys().copied().collect();
            round.candidates.insert(publish, Candidate { extents: extents.clone(), unpassed });
            for (holder, extents) in by_holder {
                passes.entry(holder).or_default().push(UnsavedPart { publish, extents, durability });
            }
        }
        passes.retain(|id, _| !self.laggards.contains_key(id) && nodes.silence(step, *id) <= NODE_DEAD_AFTER);
        for (id, parts) in passes {
            let store = Peer { id, address: step.catalog.address(id) };
            let pass = Pass { is_awaited: true, retain: step.catalog.models[name].settings.retain };
            let read_back = |ticket| Action::ReadBack { ticket, store, parts, pass };
            round.awaited.insert(step.start(Pending::ReadBack(name.to_owned(), id), read_back), id);
        }
        round
    }

    fn note_answer(&mut self, now: Time, ticket: Ticket, store: NodeId, failed: Result<Vec<ExtentId>>) {
        let asked_earlier = self.laggards.remove(&store);
        let (belongs, round) = (self.round.awaited.remove(&ticket).is_some(), &mut self.round);
        let Ok(failed) = failed else {
            self.failing.entry(store).or_insert((now, now)).1 = now;
            return;
        };
        self.failing.remove(&store);
        self.excused.remove(&store);
        if belongs {
            round.answers += 1;
            self.longest_pass = self.longest_pass.max(now.saturating_sub(round.began));
        } else if asked_earlier.is_none() {
            return;
        }
        for (publish, candidate) in &mut round.candidates {
            // Repair may have given a laggard more of the version since it was asked.
            let was_asked = |then: &Arc<[Placed]>| {
                let mut extents = then.iter().zip(candidate.extents.iter());
                extents.all(|(then, now)| then.holders.contains(&store) || !now.holders.contains(&store))
            };
            if asked_earlier.as_ref().is_none_or(|asked| asked.get(publish).is_some_and(was_asked))
                && failed.iter().all(|extent| extent.publish != *publish)
            {
                candidate.unpassed.remove(&store);
            }
        }
        failed.into_iter().for_each(|extent| _ = round.denials.entry(extent).or_default().insert(store));
    }

    /// Saves the versions that every holder has passed, unless one is known to have lost a copy since.
    fn save_passed(&mut self, step: &mut Step, nodes: &Nodes, model: &str) {
        let has_passed = |&(&publish, candidate): &(&PublishId, &Candidate)| {
            let is_safe = |(index, placed): (u32, &Placed)| {
                let has_it = |id: &NodeId| {
                    nodes.silence(step, *id) <= NODE_DEAD_AFTER
                        && !nodes.lacks(*id, ExtentId { publish, index })
                };
                placed.holders.iter().all(has_it) && step.is_well_placed(model, placed.holders)
            };
            candidate.unpassed.is_empty()
                && !self.decided.contains(&publish)
                && (0..).zip(candidate.extents.iter()).all(is_safe)
        };
        let passed = Vec::from_iter(self.round.candidates.iter().filter(has_passed).map(|(id, _)| *id));
        if !passed.is_empty() {
            self.decided.extend(&passed);
            step.propose(Pending::Nothing, Command::Save(passed));
        }
    }

    /// An inventory may be older than the commit, so a loss also takes the word of each holder that hasn't been replaced.
    fn lose_hopeless(&mut self, step: &mut Step, nodes: &Nodes, repair: &Repair) {
        let Round { candidates, denials, .. } = &self.round;
        for (&publish, _) in candidates.iter().filter(|(_, candidate)| !candidate.unpassed.is_empty()) {
            let is_unsaved = |version: &&Version| version.info.state == VersionState::Committed;
            let Some(version) = step.catalog.version_of(publish).filter(is_unsaved) else { continue };
            let is_hopeless = |&(index, placed): &(u32, &Placed)| {
                let extent = ExtentId { publish, index };
                let denies = |id| denials.get(&extent).is_some_and(|stores| stores.contains(id));
                placed.holders.iter().all(|id| denies(id) || nodes.is_replaced(step, *id))
                    && !repair.is_copying(extent)
                    && repair.is_beyond_repair(step, nodes, extent)
            };
            if let Some((index, _)) = (0..).zip(version.extents.iter()).find(is_hopeless)
                && self.decided.insert(publish)
            {
                step.propose(Pending::Nothing, Command::Lose { publish, reason: no_copy_of(index) });
            }
        }
    }

    fn is_an_obstacle(&self, step: &Step, nodes: &Nodes, store: NodeId) -> bool {
        nodes.silence(step, store) > NODE_DEAD_AFTER
            || self.laggards.contains_key(&store)
            || self.failing.get(&store).is_some_and(|(since, _)| step.now > *since + NODE_DEAD_AFTER)
    }
}

#[derive(Debug, Default)]
pub(super) struct Saves {
    savers: Metered<String, Saver>,
    waiting: Metered<SaveQuery, Vec<Call>>,
    crowded: Crowded,
}

impl Saves {
    pub fn wait(&mut self, step: &mut Step, call: Call, query: SaveQuery) {
        self.waiting.entry(query.clone()).or_default().push(call);
        self.answer(step, &query..=&query);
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
        // A round outlasts its versions, so that no store gets a second pass while it is busy with one.
        let is_idle = |saver: &Saver| saver.round.awaited.is_empty() && saver.laggards.is_empty();
        if model.unsaved().len() > 0 {
            self.savers.entry(name.to_owned()).or_default().advance(step, nodes, name, model);
        } else if self.savers.get(name).is_some_and(is_idle) {
            self.savers.remove(name);
        }
    }

    pub fn tick(&mut self, step: &mut Step, nodes: &Nodes, repair: &Repair) {
        for saver in self.savers.values_mut().filter(|saver| saver.round.awaited.is_empty()) {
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
        saver.note_answer(step.now, ticket, store, failed);
        saver.save_passed(step, nodes, model);
        if saver.round.awaited.is_empty() {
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

    /// Whether the store is down, or has failed or lagged in reading back.
    pub fn is_an_obstacle(&self, step: &Step, nodes: &Nodes, store: NodeId) -> bool {
        self.savers.values().any(|saver| saver.is_an_obstacle(step, nodes, store))
    }

    /// The stores that read back far more slowly than the others.
    pub fn laggards(&self) -> BTreeSet<NodeId> {
        self.savers.values().flat_map(|saver| saver.laggards.keys().copied()).collect()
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
            let since = saver.and_then(|saver| saver.seen.get(&publish));
            let waited = step.now.saturating_sub(since.copied().unwrap_or(step.now));
            UnsavedStatus {
                model: model.into(),
                version: version.info.number,
                waited_ms: waited.as_millis() as u64,
                is_put_off: false,
                paced_ms: None,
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
            if is_saved != Ok(false) {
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
