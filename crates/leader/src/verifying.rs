//! Having a pinned version's holders read it back as for a revert, to find damage that nobody knows of.
//!
//! A pin *moves* once each part has a sound copy and no working store has an unsound one, so that a dead store stops no
//! rollback. The leader sees to that whether or not the caller still waits. The *call* is answered once all copies are
//! sound and in their racks. Meanwhile repair replaces the holders that are down, or whose disks are in trouble.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use reshard_base::{
    Error, NodeId, Result,
    timing::{HEARTBEAT, NODE_DEAD_AFTER},
};

use super::{
    Action, Call, Pending, Step, Ticket,
    absences::Urge,
    nodes::Nodes,
    repair::Repair,
    reverting::{MISPLACED, is_lost, name},
};
use reshard_catalog::{Command, Version};
use reshard_wire::{
    ExtentId, Peer, PublishId, Time,
    message::{CatalogResponse, Occasion},
};

/// A new version has just been written or read back. That counts for as long after its commit as reading it at this rate
/// would take in whole seconds, so that a pin which follows each step doesn't have the model read twice.
const FRESH_AT_BYTES_PER_SECOND: u64 = 50_000_000;
const FRESH_AT_MOST: Duration = Duration::from_secs(30);
/// How long a check waits for its caller, who asks again a heartbeat after hearing of an obstacle.
const CALLER_RETURNS_WITHIN: Duration = NODE_DEAD_AFTER;

/// A pin, and the version that has it or is to get it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Subject {
    pub model: String,
    pub version: u64,
    pub pin: String,
}

impl Subject {
    fn version<'a>(&self, step: &Step<'a>) -> Option<&'a Version> {
        step.catalog.models.get(&self.model)?.versions.get(&self.version)
    }

    fn unchecked_move(&self, step: &Step) -> Result<Option<u64>> {
        step.catalog.models.get(&self.model).map_or(Ok(None), |it| it.unchecked_move(self.version, &self.pin))
    }

    fn loss(&self) -> Error {
        let Self { model, version, .. } = self;
        Error::lost(format!(
            "every copy of a part of version {version} of model {model:?} is gone or damaged beyond repair; pin another version"
        ))
    }

    fn is_misplaced(&self, step: &Step, Version { extents, .. }: &Version) -> bool {
        extents.iter().any(|it| !step.is_well_placed(&self.model, it.holders))
            || step.catalog.is_crowded(extents)
    }
}

/// What the holders have said since a check began.
#[derive(Debug, Default)]
struct Findings {
    /// The move that they count for, and whether its entry has been proposed.
    decides: Option<(u64, bool)>,
    confirmed: BTreeSet<(u32, NodeId)>,
    asked: BTreeMap<NodeId, (Ticket, Vec<u32>)>,
    failed: BTreeMap<NodeId, (Time, Error)>,
}

impl Findings {
    fn new(step: &Step, version: &Version, unchecked: Option<u64>) -> Self {
        let confirmed = copies(version).filter(|_| is_fresh(step, version)).collect();
        Self { decides: unchecked.map(|since| (since, false)), confirmed, ..Self::default() }
    }

    /// Asks each holder that is free for the copies that it has yet to confirm.
    fn ask(&mut self, step: &mut Step, nodes: &Nodes, subject: &Subject, version: &Version) {
        let mut due = BTreeMap::<NodeId, Vec<u32>>::new();
        for (index, holder) in copies(version).filter(|copy| !self.confirmed.contains(copy)) {
            due.entry(holder).or_default().push(index);
        }
        for (id, indices) in due {
            let rests = self.failed.get(&id).is_some_and(|(when, _)| step.now < *when + HEARTBEAT);
            if rests || self.asked.contains_key(&id) || is_down(step, nodes, id) {
                continue;
            }
            let confirm = |ticket| Action::Confirm {
                ticket,
                store: Peer { id, address: step.catalog.address(id) },
                publish: version.info.publish,
                extents: indices.iter().map(|it| (*it, version.extents[*it as usize].digest)).collect(),
                durability: version.info.durability,
                occasion: Occasion::Revert,
            };
            let ticket = step.start(Pending::Verify(subject.clone(), id), confirm);
            self.asked.insert(id, (ticket, indices));
        }
    }

    /// The holders of copies that aren't known to be sound, and whether each part has one that is.
    fn doubts(&self, step: &Step, nodes: &Nodes, version: &Version) -> (BTreeSet<NodeId>, bool) {
        let (mut doubted, mut is_whole) = (BTreeSet::new(), true);
        for (index, placed) in (0..).zip(version.extents.iter()) {
            let is_sound = |id: &NodeId| {
                self.confirmed.contains(&(index, *id))
                    && !is_down(step, nodes, *id)
                    && !nodes.lacks(*id, ExtentId { publish: version.info.publish, index })
            };
            is_whole &= placed.holders.iter().any(is_sound);
            doubted.extend(placed.holders.into_iter().filter(|id| !is_sound(id)));
        }
        (doubted, is_whole)
    }

    /// What is wrong with a doubted holder, unless it is only reading.
    fn obstacle(&self, step: &Step, nodes: &Nodes, store: NodeId) -> Option<String> {
        let trouble = match self.failed.get(&store) {
            _ if is_out_of_order(step, nodes, store) => "is down, or its disk is in trouble".into(),
            Some((_, error)) => format!("didn't confirm its own: {error}"),
            None if self.asked.contains_key(&store) => return None,
            None => "has lost its own".into(),
        };
        Some(format!("{} {trouble}", name(step, store)))
    }
}

#[derive(Debug, Default)]
struct Check {
    findings: Option<Findings>,
    calls: Vec<Call>,
    /// When a caller or a move last waited for it.
    wanted: Time,
}

impl Check {
    /// Returns what its callers are told, if anything.
    fn advance(
        &mut self,
        step: &mut Step,
        (nodes, repair): (&Nodes, &Repair),
        subject: &Subject,
    ) -> Result<Option<CatalogResponse>> {
        let unchecked = subject.unchecked_move(step)?;
        let Some(version) = subject.version(step) else { return Ok(Some(CatalogResponse::Done)) };
        if unchecked.is_some() || !self.calls.is_empty() {
            self.wanted = step.now;
        }
        self.findings.take_if(|it| unchecked.is_some() && unchecked != it.decides.map(|(since, _)| since));
        let findings = self.findings.get_or_insert_with(|| Findings::new(step, version, unchecked));
        let loss = is_lost(step, nodes, repair, version).then(|| subject.loss());
        if loss.is_none() {
            findings.ask(step, nodes, subject, version);
        }
        let (doubted, is_whole) = findings.doubts(step, nodes, version);
        let may_move = is_whole && doubted.iter().all(|store| is_out_of_order(step, nodes, *store));
        match (unchecked, loss) {
            (None, Some(loss)) => return Err(loss),
            (Some(since), loss) if may_move || loss.is_some() => {
                if findings.decides.replace((since, true)) == Some((since, false)) {
                    let Subject { model, version, pin } = subject.clone();
                    let command = Command::SettleMove { model, version, pin, since, loss };
                    step.propose(Pending::Verified(subject.clone()), command);
                }
                return Ok(None);
            }
            _ => {}
        }
        let obstacle = match doubted.is_empty() {
            true if !subject.is_misplaced(step, version) => return Ok(Some(CatalogResponse::Done)),
            true => Some(MISPLACED.into()),
            false => doubted.iter().find_map(|store| findings.obstacle(step, nodes, *store)),
        };
        Ok(obstacle.map(|obstacle| {
            let Subject { model, version, .. } = subject;
            let state = match unchecked {
                Some(_) => "the version is kept, and the pin has yet to move",
                None => "the pin was set",
            };
            let awaited = format!("the copies of version {version} of model {model:?}: {obstacle}; {state}");
            CatalogResponse::Unconfirmed(awaited, step.catalog.changes_made())
        }))
    }
}

#[derive(Debug, Default)]
pub(super) struct Verifications {
    checks: BTreeMap<Subject, Check>,
}

impl Verifications {
    /// The catalog must have the caller's change.
    pub fn begin(&mut self, step: &mut Step, cluster: (&Nodes, &Repair), call: Call, subject: Subject) {
        self.checks.entry(subject.clone()).or_default().calls.push(call);
        self.advance(step, cluster, &subject);
    }

    /// Takes a holder's answer, with the ticket and the store that it is from.
    pub fn answered(
        &mut self,
        step: &mut Step,
        cluster: (&Nodes, &Repair),
        subject: &Subject,
        (ticket, store, result): (Ticket, NodeId, Result<()>),
    ) {
        let Some(findings) = self.checks.get_mut(subject).and_then(|it| it.findings.as_mut()) else { return };
        let mut asked = findings.asked.extract_if(store..=store, |_, (asked, _)| *asked == ticket);
        let Some((_, (_, indices))) = asked.next() else { return };
        drop(asked);
        match result {
            Ok(()) => {
                findings.failed.remove(&store);
                findings.confirmed.extend(indices.into_iter().map(|index| (index, store)));
            }
            Err(error) => _ = findings.failed.insert(store, (step.now, error)),
        }
        self.advance(step, cluster, subject);
    }

    pub fn advance(&mut self, step: &mut Step, cluster: (&Nodes, &Repair), subject: &Subject) {
        let Some(check) = self.checks.get_mut(subject) else { return };
        let Some(response) = check.advance(step, cluster, subject).transpose() else { return };
        let is_over = !check.calls.is_empty() && !matches!(response, Ok(CatalogResponse::Unconfirmed(..)));
        check.calls.drain(..).for_each(|call| step.reply(call, response.clone()));
        if is_over {
            self.checks.remove(subject);
        }
    }

    pub fn tick(&mut self, step: &mut Step, cluster: (&Nodes, &Repair)) {
        self.checks.retain(|_, it| !it.calls.is_empty() || step.now < it.wanted + CALLER_RETURNS_WITHIN);
        for (name, model) in &step.catalog.models {
            for (version, pin) in model.unchecked_moves() {
                self.checks.entry(Subject { model: name.clone(), version, pin: pin.clone() }).or_default();
            }
        }
        for subject in Vec::from_iter(self.checks.keys().cloned()) {
            self.advance(step, cluster, &subject);
        }
    }

    /// The stores whose copies repair should make elsewhere, since a pin waits for them.
    pub fn obstacles(&self, step: &Step, nodes: &Nodes) -> BTreeSet<(PublishId, NodeId)> {
        let mut found = BTreeSet::new();
        for (subject, check) in &self.checks {
            let Some((version, findings)) = subject.version(step).zip(check.findings.as_ref()) else {
                continue;
            };
            let doubted = findings.doubts(step, nodes, version).0.into_iter();
            let stuck = doubted
                .filter(|it| is_out_of_order(step, nodes, *it) && Urge::Caller.outranks(step.catalog, *it));
            found.extend(stuck.map(|store| (version.info.publish, store)));
        }
        found
    }

    pub fn hangup(&mut self, call: Call) {
        self.checks.values_mut().for_each(|check| check.calls.retain(|other| *other != call));
    }
}

/// Each extent's index, with each of its holders.
fn copies(version: &Version) -> impl Iterator<Item = (u32, NodeId)> {
    let extents = (0..).zip(version.extents.iter());
    extents.flat_map(|(index, placed)| placed.holders.into_iter().map(move |holder| (index, holder)))
}

fn is_fresh(step: &Step, Version { info, .. }: &Version) -> bool {
    let age = Duration::from_millis(step.unix_ms.abs_diff(info.time_ms));
    age < Duration::from_secs(info.bytes / FRESH_AT_BYTES_PER_SECOND).min(FRESH_AT_MOST)
}

fn is_down(step: &Step, nodes: &Nodes, store: NodeId) -> bool {
    nodes.silence(step, store) > NODE_DEAD_AFTER
}

fn is_out_of_order(step: &Step, nodes: &Nodes, store: NodeId) -> bool {
    is_down(step, nodes, store) || nodes.has_disk_trouble(store)
}
