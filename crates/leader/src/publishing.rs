//! Turning receipts into one commit.

use std::{collections::BTreeSet, ops::RangeBounds};

use reshard_base::{Error, NodeId, Result};
use reshard_plan::{Layout, ReplicaSums};

use super::{Call, Pending, Reach, Step, Ticket, aligning::Alignment, confirming::Confirmation, durability};
use reshard_base::metered::{Metered, note_scan};
use reshard_catalog::{Catalog, Command, Commit, NewGroup};
use reshard_wire::{
    Durability, Placed, PublishId, PublishOptions, Time, VersionState,
    launch::{Beginning, Footing, unequal_first_steps},
    limits::{MAX_VERSION, check_rank},
    message::{CatalogResponse, Closing, Occasion, Receipt},
};

#[derive(Debug, Default)]
enum Phase {
    #[default]
    Collecting,
    /// Waiting for the holders' answers.
    Confirming(Confirmation),
    /// A commit or an abort is on its way through the log.
    Deciding,
}

/// A publish with no outcome yet.
#[derive(Debug, Default)]
pub(super) struct OpenPublish {
    phase: Phase,
    /// When the holders were first asked to confirm it.
    closed: Option<Time>,
    /// When the holders were last asked to confirm it.
    confirming_since: Time,
    /// For each time that holders have been passed by for being slow to confirm, which they were.
    passed_by: Vec<BTreeSet<NodeId>>,
    /// Whether the ranks have been sent back to put copies in different racks. They may not reach those, so it happens once.
    has_spread: bool,
    /// Whether a holder is absent or misplaced, or has said that it must read something back before the version is saved.
    is_unproven: bool,
    pub extents: Metered<u32, Placed>,
    /// Extents in the order of their first receipts.
    pub arrivals: Vec<(u32, Time)>,
    closings: Metered<u32, Closing>,
    /// The ranks that wait for the outcome.
    calls: Metered<Call, u32>,
    alignment: Alignment,
}

impl OpenPublish {
    pub fn has_closed(&self, rank: u32) -> bool {
        self.closings.contains_key(&rank)
    }

    /// Whether the other ranks are waiting for this one.
    pub fn awaits(&self, rank: u32) -> bool {
        let waits_itself = !self.alignment.calls.is_empty() && self.alignment.is_ready(rank);
        !self.has_closed(rank) && !waits_itself
    }

    fn durability(&self) -> Durability {
        self.closings.values().map(|closing| closing.durability).min().unwrap_or_default()
    }

    fn has_stand_ins(&self) -> bool {
        self.extents.values().any(|placed| placed.stand_in.is_some())
    }

    fn stand_ins_rest_on(&self) -> impl Iterator<Item = PublishId> {
        self.closings.values().flat_map(|closing| &closing.stand_ins_rest_on).copied()
    }

    /// Whether it has stand-ins that don't count.
    fn needs_chains(&self, catalog: &Catalog, group: &NewGroup) -> bool {
        let is_kept = |parent| catalog.models[&group.model].bears_stand_ins(parent);
        self.has_stand_ins() && !(may_trail(catalog, group) && self.stand_ins_rest_on().all(is_kept))
    }

    /// Whether it must be saved by its commit, and would need repair for that.
    fn needs_holders(&self, step: &Step, group: &NewGroup) -> bool {
        let copies = step.catalog.copies(&group.model).count();
        let is_misplaced = |Placed { holders, .. }: &Placed| {
            holders.len() < copies || !self.has_spread && step.racks.crowded(holders).is_some()
        };
        !may_trail(step.catalog, group) && self.extents.values().any(is_misplaced)
    }

    /// Sends ranks back to store extents again.
    fn redo(&mut self, step: &mut Step, group: &NewGroup, lost: impl IntoIterator<Item = NodeId>) {
        let lost = Vec::from_iter(lost);
        let durability = durability(step.catalog, &group.model);
        let (extents, needs_chains) = (&self.extents, self.needs_chains(step.catalog, group));
        let needs_holders = self.needs_holders(step, group);
        self.has_spread |= needs_holders;
        let needs_chains = needs_chains || needs_holders;
        let on_lost = |index| {
            let placed: &Placed = &extents[&index];
            placed.stores().any(|id| lost.contains(&id))
                || needs_chains && placed.stand_in.is_some()
                || needs_holders && !step.is_well_placed(&group.model, placed.holders)
        };
        self.closings.retain(|rank, closing| {
            closing.durability >= durability && !group.extents[*rank as usize].clone().any(on_lost)
        });
        for (call, _) in self.calls.extract_if(.., |_, rank| !self.closings.contains_key(rank)) {
            let (lost, also_lost) = (lost.first().copied(), lost.iter().skip(1).copied().collect());
            step.reply(call, Ok(CatalogResponse::Redo { lost, also_lost, durability, needs_chains }));
        }
        self.phase = Phase::Collecting;
    }

    /// Once every rank has closed, checks them against each other, then asks the holders.
    fn advance(&mut self, step: &mut Step, id: PublishId) {
        let catalog = step.catalog;
        let Ok(None) = catalog.outcome(id) else { return };
        let group = &catalog.groups[&id.group].sealed;
        if !matches!(self.phase, Phase::Collecting) || self.closings.len() < group.tokens.len() {
            return;
        }
        let checked = self.check_first_steps(id, group).and_then(|()| self.options());
        if let Err(reason) = checked.and_then(|_| check_numbers_left(catalog, &group.model)) {
            return self.abort(step, id, reason);
        }
        if !ReplicaSums::agree(self.closings.values().map(|closing| closing.replica_balance)) {
            return self.blame_replicas(step, id, group);
        }
        let newest = catalog.models[&group.model].visible().next_back().filter(|_| self.has_stand_ins());
        let before =
            BTreeSet::from_iter(newest.iter().flat_map(|it| it.extents.iter()).flat_map(|it| it.holders));
        let misplaced = self.extents.values().find_map(|placed| misplaced_holder(catalog, placed, &before));
        if misplaced.is_some()
            || self.needs_chains(catalog, group)
            || self.needs_holders(step, group)
            || self.durability() < durability(catalog, &group.model)
        {
            return self.redo(step, group, misplaced);
        }
        let extents = self.extents.iter().map(|(index, placed)| (*index, placed));
        let pending = |holder| Pending::Confirm(id, holder);
        let closed_for = step.now.saturating_sub(*self.closed.get_or_insert(step.now));
        let occasion =
            if may_trail(catalog, group) { Occasion::Commit } else { Occasion::Publish { closed_for } };
        let durability = self.durability();
        // Behind a full trail only the racks can be amiss, and the catalog then holds back the acknowledgement.
        self.is_unproven = self.has_stand_ins()
            || may_trail(catalog, group)
                && !self.extents.values().all(|placed| step.is_well_placed(&group.model, placed.holders));
        self.phase = Phase::Confirming(Confirmation::start(step, id, extents, durability, occasion, pending));
        self.confirming_since = step.now;
        self.commit_if_confirmed(step, id);
    }

    fn commit_if_confirmed(&mut self, step: &mut Step, id: PublishId) {
        if matches!(&self.phase, Phase::Confirming(round) if round.is_complete())
            && self.check_judgements(step, id)
        {
            self.phase = Phase::Deciding;
            let commit = Commit {
                publish: id,
                options: self.options().expect("checked before confirming"),
                time_ms: step.unix_ms,
                durability: self.durability(),
                extents: self.extents.values().copied().collect(),
                stand_ins_rest_on: self.stand_ins_rest_on().collect(),
                footprint: Some(self.closings.values().map(|closing| closing.footprint).sum()),
                state: if self.is_unproven { VersionState::Committed } else { VersionState::Saved },
            };
            step.propose(Pending::Commit(id), Command::Commit(commit));
        }
    }

    /// Sends back the ranks whose infinities were judged by a version that may not be the newest at the commit, and tells
    /// whether there were none. A rollback that is on its way through the log would come first.
    fn check_judgements(&mut self, step: &mut Step, id: PublishId) -> bool {
        let Ok(group) = step.catalog.group(id.group) else { return true };
        let (name, count) = (&group.sealed.model, self.closings.len());
        let is_outdated = |by| {
            step.catalog.models[name].visible().next_back().is_some_and(|newest| newest.info.publish != by)
                || step
                    .outbox
                    .reaches
                    .values()
                    .any(|it| matches!(it, Reach::Rollback(model) if model == name))
        };
        self.closings.retain(|_, closing| !closing.judged_by.is_some_and(is_outdated));
        if self.closings.len() == count {
            return true;
        }
        for (call, _) in self.calls.extract_if(.., |_, rank| !self.closings.contains_key(rank)) {
            step.reply(call, Ok(CatalogResponse::JudgeAgain));
        }
        self.phase = Phase::Collecting;
        false
    }

    /// What the ranks gave, merged.
    fn options(&self) -> Result<PublishOptions> {
        Ok(PublishOptions {
            step: self.agreed_step()?,
            version: self.agreed("version", |options| &options.version)?,
            meta: self.agreed("meta", |options| &options.meta)?,
            pin: self.agreed("pin", |options| &options.pin)?,
            restored: self.closings.values().find_map(|closing| closing.options.restored.clone()),
            move_pin: self.closings.values().any(|closing| closing.options.move_pin),
        })
    }

    /// Ranks that disagree in a launch's first publish can't mend that by opening again.
    fn check_first_steps(&self, id: PublishId, group: &NewGroup) -> Result<()> {
        let is_first = id.sequence == 0 && group.footing == Footing::Together;
        let mut steps = self.closings.iter().filter_map(|(rank, it)| Some((*rank, it.options.step?)));
        let Some(first) = steps.next().filter(|_| is_first) else { return Ok(()) };
        steps.find(|other| other.1 != first.1).map_or(Ok(()), |other| Err(unequal_first_steps(first, other)))
    }

    /// Unlike the other options, a step can't be left out by some ranks: those could be at any step.
    fn agreed_step(&self) -> Result<Option<i64>> {
        let mut steps = self.closings.iter().map(|(rank, closing)| (rank, closing.options.step));
        let Some((first, step)) = steps.next() else { return Ok(None) };
        let Some((rank, other)) = steps.find(|(_, other)| *other != step) else { return Ok(step) };
        let [step, other] =
            [step, other].map(|step| step.map_or("no step".into(), |step| format!("step {step}")));
        Err(Error::invalid(format!(
            "rank {first} and rank {rank} disagree on `step`: they gave {step} and {other}, so nothing was committed; open a new writer on every rank"
        )))
    }

    fn agreed<T: Clone + PartialEq>(
        &self,
        what: &str,
        field: fn(&PublishOptions) -> &Option<T>,
    ) -> Result<Option<T>> {
        let mut given = self
            .closings
            .iter()
            .filter_map(|(rank, closing)| Some((rank, field(&closing.options).as_ref()?)));
        let Some((first, value)) = given.next() else { return Ok(None) };
        match given.find(|(_, other)| *other != value) {
            Some((rank, _)) => Err(Error::invalid(format!(
                "rank {first} and rank {rank} disagree on `{what}`, so nothing was committed; open a new writer on every rank"
            ))),
            None => Ok(Some(value.clone())),
        }
    }

    /// Ends the group with an error that names the box whose replicas differ. That takes every box's checksum
    /// and the layout, so only now are the ranks asked for the one, and is the other decoded.
    fn blame_replicas(&mut self, step: &mut Step, id: PublishId, group: &NewGroup) {
        let sums: Option<Vec<_>> =
            self.closings.values().map(|closing| closing.replica_sums.clone()).collect();
        let Some(sums) = sums else {
            self.closings.retain(|_, closing| closing.replica_sums.is_some());
            for (call, _) in self.calls.extract_if(.., |_, rank| !self.closings.contains_key(rank)) {
                step.reply(call, Ok(CatalogResponse::ReplicasDiffer));
            }
            return;
        };
        let compared =
            Layout::decode(&step.catalog.layouts[&group.layout]).and_then(|it| it.check_replicas(&sums));
        let unnamed = || Error::invalid("the ranks' replicas differ, so nothing was committed");
        self.abort(step, id, compared.err().unwrap_or_else(unnamed));
    }

    fn abort(&mut self, step: &mut Step, id: PublishId, reason: Error) {
        self.phase = Phase::Deciding;
        step.propose(Pending::Nothing, Command::EndGroup { group: id.group, reason });
    }
}

#[derive(Debug, Default)]
pub(super) struct Publishes {
    open: Metered<PublishId, OpenPublish>,
}

impl Publishes {
    /// The group's open publish, if any rank has begun it.
    pub fn open_in(&self, catalog: &Catalog, group: u64) -> Option<&OpenPublish> {
        self.open.get(&PublishId { group, sequence: catalog.groups.get(&group)?.committed })
    }

    pub fn confirming_since(&self, id: PublishId) -> Option<Time> {
        self.open.get(&id).map(|publish| publish.confirming_since)
    }

    pub fn align(
        &mut self,
        step: &mut Step,
        call: Call,
        id: PublishId,
        rank: u32,
        (first_step, training_step, beginning): (i64, i64, Beginning),
    ) -> Result<()> {
        if let Some(response) = outcome(step.catalog, id) {
            step.reply(call, response);
            return Ok(());
        }
        let group = &step.catalog.groups[&id.group].sealed;
        check_rank(rank, group.tokens.len() as u32)?;
        let publish = self.open.entry(id).or_default();
        let asked = publish.alignment.ask(call, rank, (first_step, beginning), training_step);
        match asked.and_then(|()| publish.alignment.check_beginnings(group)) {
            _ if matches!(publish.phase, Phase::Deciding) => {}
            Ok(()) => publish.alignment.answer(step, group, &publish.closings),
            Err(reason) => publish.abort(step, id, reason),
        }
        Ok(())
    }

    pub fn receive(&mut self, step: &mut Step, call: Call, receipt: Receipt) -> Result<()> {
        let id = receipt.publish;
        if let Some(response) = outcome(step.catalog, id) {
            step.reply(call, response);
            return Ok(());
        }
        let group = &step.catalog.groups[&id.group].sealed;
        check_receipt(group, &receipt)?;
        let publish = self.open.entry(id).or_default();
        let closing = receipt.closing.is_some();
        // A late partial receipt must not undo the closing one, and nothing changes a decided publish.
        if !matches!(publish.phase, Phase::Deciding) && (closing || !publish.has_closed(receipt.rank)) {
            let mut changed = false;
            for (index, placed) in receipt.extents {
                let before = publish.extents.insert(index, placed);
                changed |= before != Some(placed);
                if before.is_none() {
                    publish.arrivals.push((index, step.now));
                }
            }
            if let Some(closing) = receipt.closing {
                changed |= publish.closings.insert(receipt.rank, closing.clone()) != Some(closing);
            }
            if changed {
                publish.phase = Phase::Collecting;
            }
        }
        if closing {
            publish.calls.insert(call, receipt.rank);
            publish.alignment.answer(step, group, &publish.closings);
        } else {
            step.reply(call, Ok(CatalogResponse::Done));
        }
        publish.advance(step, id);
        Ok(())
    }

    pub fn note_unproven(&mut self, id: PublishId) {
        self.open.entry(id).and_modify(|publish| publish.is_unproven = true);
    }

    pub fn confirmed(
        &mut self,
        step: &mut Step,
        id: PublishId,
        ticket: Ticket,
        store: NodeId,
        result: Result<()>,
    ) {
        let Some(publish) = self.open.get_mut(&id) else { return };
        let (Phase::Confirming(round), Ok(group)) = (&mut publish.phase, step.catalog.group(id.group)) else {
            return;
        };
        match (round.note_answer(ticket, step.now), result) {
            (false, _) => {}
            (true, Ok(())) => publish.commit_if_confirmed(step, id),
            (true, Err(_)) => publish.redo(step, &group.sealed, Some(store)),
        }
    }

    /// Sends ranks away from stores that are silent, or far slower than the others.
    pub fn pass_laggards_by(&mut self, step: &mut Step) {
        for (id, publish) in self.open.scan_mut() {
            if let (Phase::Confirming(round), Ok(group)) = (&publish.phase, step.catalog.group(id.group))
                && let Some(stores) = round.laggards(step.now, publish.extents.values(), &publish.passed_by)
            {
                publish.passed_by.push(stores.clone());
                publish.redo(step, &group.sealed, stores);
            }
        }
    }

    /// A commit that was refused without ending the group is checked again, which finds what changed.
    pub fn commit_applied(&mut self, step: &mut Step, id: PublishId) {
        if let Some(publish) = self.open.get_mut(&id) {
            publish.phase = Phase::Collecting;
            publish.advance(step, id);
        }
    }

    /// Tells the ranks of each of these publishes that has an outcome. They hear of a commit once it `may_be_told`.
    pub fn settle(
        &mut self,
        step: &mut Step,
        among: impl RangeBounds<PublishId>,
        mut may_be_told: impl FnMut(&Step, PublishId) -> bool,
    ) {
        let is_settled = |id: &PublishId, publish: &mut OpenPublish| {
            note_scan(1);
            let Some(response) = outcome(step.catalog, *id) else { return false };
            if response.is_ok() && !may_be_told(step, *id) {
                return false;
            }
            for call in publish.calls.keys().chain(publish.alignment.calls.keys()) {
                step.reply(*call, response.clone());
            }
            true
        };
        self.open.extract_if(among, is_settled).for_each(drop);
    }

    pub fn hangup(&mut self, call: Call) {
        for publish in self.open.values_mut() {
            publish.calls.remove(&call);
            publish.alignment.calls.remove(&call);
        }
    }
}

/// Whether the group's next version may be saved after its commit. If not, it is saved by its commit. Waiting for the
/// earlier versions could last for ever, if they have lost stores that this one doesn't need.
fn may_trail(catalog: &Catalog, group: &NewGroup) -> bool {
    catalog.models[&group.model].trail_share() < 1.0
}

/// The catalog would call this a `Conflict`, after which a trainer reopens in vain. Old logs need it to go on doing so.
fn check_numbers_left(catalog: &Catalog, model: &str) -> Result<()> {
    if catalog.next_number(model) > MAX_VERSION {
        return Err(Error::invalid(format!(
            "model {model:?} has reached version {MAX_VERSION}, the highest number; publish under another name"
        )));
    }
    Ok(())
}

/// A holder whose copy must be stored elsewhere before the commit. `drain` may already have said that a draining one
/// can be removed, since an extent shows only with its receipt. The catalog can't refuse that one itself, because old
/// logs have such commits. But one that still holds some of the version `before` isn't drained yet, and may stay as an absent holder.
fn misplaced_holder(catalog: &Catalog, placed: &Placed, before: &BTreeSet<NodeId>) -> Option<NodeId> {
    let is_closed = |id: &NodeId| catalog.stores.get(id).is_none_or(|store| store.draining);
    let shares_a_host = || {
        catalog
            .too_close(placed.holders)
            .or_else(|| catalog.too_close(placed.takers()))
            .map(|[_, second]| second)
    };
    let stands_alone = placed.stand_in.map(|it| it.store).filter(|_| placed.takers().len() < 2);
    placed
        .stores()
        .filter(|id| !(placed.is_absent(*id) && before.contains(id)))
        .find(is_closed)
        .or_else(shares_a_host)
        .or(stands_alone)
}

/// The answer for a publish that isn't open.
fn outcome(catalog: &Catalog, id: PublishId) -> Option<Result<CatalogResponse>> {
    let model = catalog.groups.get(&id.group).map_or("", |group| &group.sealed.model);
    let is_unchanged = catalog.version_of(id).is_some_and(|it| it.info.changed_fraction() == Some(0.0));
    let committed = |version| CatalogResponse::Committed {
        version,
        is_unchanged,
        durability: durability(catalog, model),
        trail: catalog.trail(id.group),
    };
    catalog.outcome(id).transpose().map(|outcome| outcome.map(committed))
}

fn check_receipt(group: &NewGroup, receipt: &Receipt) -> Result<()> {
    check_rank(receipt.rank, group.tokens.len() as u32)?;
    let own = group.extents[receipt.rank as usize].clone();
    let mut listed = receipt.extents.iter().map(|(index, _)| *index);
    let fits = match &receipt.closing {
        Some(closing) => closing.options.check().map(|()| listed.eq(own))?,
        None => listed.all(|index| own.contains(&index)),
    };
    (fits
        && receipt
            .extents
            .iter()
            .all(|(_, placed)| placed.holders.len() >= 2 && placed.whole_holders().next().is_some()))
    .then_some(())
    .ok_or_else(|| Error::invalid(format!("rank {}'s receipt doesn't fit its extents", receipt.rank)))
}
