//! The rounds in which one model's versions are read back.
//!
//! Each model has one round at a time. A round asks every holder once, for all the versions that were unsaved at its start.
//! A version is saved only if all its holders pass it in the same round. After a failure the next round asks them all
//! again, which costs little, since a store reads a version back only once. Repair does any mending meanwhile.
//!
//! A round goes on without a store that lags. That store's answer counts for the round during which it comes.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use reshard_base::{
    NodeId, Result,
    timing::{NODE_DEAD_AFTER, STORE_LOST_AFTER},
};
use reshard_catalog::{Command, Model, Version};
use reshard_wire::{
    ExtentId, Peer, Placed, PublishId, Time, VersionState,
    message::{Pass, UnsavedPart},
};

use super::due::Dates;
use crate::{Action, Pending, Step, Ticket, crowded::no_copy_of, nodes::Nodes, repair::Repair};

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
    /// When the stores began to read. That was in an earlier round, if this one has overtaken that.
    reading_since: Time,
    /// Whether anything waited for it when it began.
    is_awaited: bool,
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
pub(super) struct Saver {
    pub dates: Dates,
    /// Those whose entry is on its way through the log.
    decided: BTreeSet<PublishId>,
    /// The round that runs, or else the last.
    round: Round,
    /// [`Round::fully_answered`] of the round before that.
    pub answered: BTreeSet<PublishId>,
    /// The stores that have yet to answer an earlier round, each with the versions as that round had them.
    laggards: BTreeMap<NodeId, BTreeMap<PublishId, Arc<[Placed]>>>,
    /// Since when each store has failed every pass, and when it last did.
    failing: BTreeMap<NodeId, (Time, Time)>,
    /// The stores whose failures a restart has excused. The next restart excuses none, until the store has answered.
    excused: BTreeSet<NodeId>,
    longest_pass: Duration,
}

impl Saver {
    /// Something waits for the versions up to the one that is `needed`.
    pub fn advance(
        &mut self,
        step: &mut Step,
        nodes: &Nodes,
        (name, model): (&str, &Model),
        needed: Option<PublishId>,
    ) {
        self.decided.retain(|publish| model.unsaved().any(|it| it.info.publish == *publish));
        let mut open = Vec::from_iter(model.unsaved().filter(|it| !self.decided.contains(&it.info.publish)));
        let is_awaited = open.first().is_some_and(|oldest| Some(oldest.info.publish) <= needed);
        self.dates.update(step.now, model, is_awaited);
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
        // A round that nobody waited for also compacts, and may lack the version. The next takes over what it has read.
        let is_overtaken = is_awaited && !round.is_awaited && !round.awaited.is_empty();
        if is_overtaken {
            std::mem::take(&mut round.awaited).keys().for_each(|it| _ = step.outbox.pending.remove(it));
            open.retain(|it| {
                Some(it.info.publish) <= needed || round.candidates.contains_key(&it.info.publish)
            });
        }
        let is_due = open.iter().any(|version| self.dates.due_since(version.info.publish).is_some());
        let has_news = open.iter().any(|version| !round.candidates.contains_key(&version.info.publish));
        if round.awaited.is_empty()
            && is_due
            && (is_overtaken || has_news || step.now >= round.began + RETRY_AFTER)
        {
            self.dates.update(step.now, model, true);
            self.answered = self.round.fully_answered();
            let reading_since = if is_overtaken { self.round.reading_since } else { step.now };
            self.round = Round { reading_since, ..self.start_round(step, nodes, name, &open, is_awaited) };
        }
    }

    fn start_round(
        &self,
        step: &mut Step,
        nodes: &Nodes,
        name: &str,
        versions: &[&Version],
        is_awaited: bool,
    ) -> Round {
        let mut round = Round { began: step.now, is_awaited, ..Round::default() };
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
            let pass = Pass { is_awaited, retain: step.catalog.models[name].settings.retain };
            let read_back = |ticket| Action::ReadBack { ticket, store, parts, pass };
            round.awaited.insert(step.start(Pending::ReadBack(name.to_owned(), id), read_back), id);
        }
        round
    }

    /// Gives the time of the reading, if this is the round's last answer.
    pub fn note_answer(
        &mut self,
        now: Time,
        ticket: Ticket,
        store: NodeId,
        failed: Result<Vec<ExtentId>>,
    ) -> Option<Duration> {
        let asked_earlier = self.laggards.remove(&store);
        let (belongs, round) = (self.round.awaited.remove(&ticket).is_some(), &mut self.round);
        let Ok(failed) = failed else {
            self.failing.entry(store).or_insert((now, now)).1 = now;
            return None;
        };
        self.failing.remove(&store);
        self.excused.remove(&store);
        if belongs {
            round.answers += 1;
            self.longest_pass = self.longest_pass.max(now.saturating_sub(round.began));
        } else if asked_earlier.is_none() {
            return None;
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
        (belongs && round.awaited.is_empty()).then(|| now.saturating_sub(round.reading_since))
    }

    /// Saves the versions that every holder has passed, unless one is known to have lost a copy since.
    pub fn save_passed(&mut self, step: &mut Step, nodes: &Nodes, model: &str) {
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
    pub fn lose_hopeless(&mut self, step: &mut Step, nodes: &Nodes, repair: &Repair) {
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

    /// How long the stores have been reading, as far as that says how fast the disks are. A few stores that are late
    /// slow nobody until the trail `is_in_reserve`, and silent ones never do.
    pub fn reading_for(&self, step: &Step, nodes: &Nodes, is_in_reserve: bool) -> Option<Duration> {
        let Round { reading_since, awaited, answers, .. } = &self.round;
        let counts = (is_in_reserve || *answers < awaited.len())
            && awaited.values().all(|id| nodes.is_storing(step, *id));
        (!awaited.is_empty())
            .then(|| if counts { step.now.saturating_sub(*reading_since) } else { Duration::ZERO })
    }

    /// A round outlasts its versions, so that no store gets a second pass while it is busy with one.
    pub fn is_idle(&self) -> bool {
        !self.is_reading() && self.laggards.is_empty()
    }

    pub fn is_reading(&self) -> bool {
        !self.round.awaited.is_empty()
    }

    pub fn laggards(&self) -> impl Iterator<Item = NodeId> {
        self.laggards.keys().copied()
    }

    pub fn is_an_obstacle(&self, step: &Step, nodes: &Nodes, store: NodeId) -> bool {
        nodes.silence(step, store) > NODE_DEAD_AFTER
            || self.laggards.contains_key(&store)
            || self.failing.get(&store).is_some_and(|(since, _)| step.now > *since + NODE_DEAD_AFTER)
    }
}
