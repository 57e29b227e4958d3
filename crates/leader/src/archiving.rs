//! Having the stores upload the versions that are due to be archived.
//!
//! Each model uploads one version at a time, the oldest that can be read. One holder of each extent uploads it, and the
//! manifest is ordered only once the bucket has acknowledged them all. A new leader begins the version again.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use reshard_base::{Error, Hash, NodeId, Result, Scope, timing::NODE_DEAD_AFTER};

use super::{Action, Pending, Step, Ticket, nodes::Nodes, repair::Repair, saving::Saves};
use reshard_catalog::{Archive, Command, Model, Version};
use reshard_wire::{
    ArchiveStatus, Peer, Placed, Time,
    change::{ArchiveChange, Change},
    message::{ArchiveOrder, ArchivePart, ArchivedExtent, ManifestName, Uploaded},
};

/// The most extents of one model that a store uploads at a time.
const ORDERS_PER_STORE: usize = 8;
/// The pause after a failure. It doubles while nothing succeeds, up to the second.
const FIRST_REST: Duration = Duration::from_millis(500);
const LONGEST_REST: Duration = Duration::from_secs(16);
/// A store that has answered no order for this long is raced by the stores that are idle.
const STALLS_AFTER: Duration = Duration::from_secs(10);
/// How long a store that has failed or stalled is the last choice for a model's later versions.
const FAILURES_LAST: Duration = Duration::from_secs(600);

/// An extent by its index, or else the manifest, the mark or the pins.
type Part = Option<u32>;

/// One store's share of an upload.
#[derive(Debug, Default)]
struct Share {
    queued: VecDeque<Part>,
    running: BTreeMap<Ticket, Part>,
    /// When it last got an order or answered one.
    moved_at: Time,
    failed_at: Option<Time>,
}

impl Share {
    fn parts(&self) -> impl Iterator<Item = Part> {
        self.running.values().chain(&self.queued).copied()
    }
}

#[derive(Clone, Copy, Debug)]
enum Cargo {
    Version,
    /// The mark of a version's removal.
    Removal,
    /// The model's pins, with at least so many changes.
    Pins(u64),
}

/// One cargo on its way up.
#[derive(Debug)]
struct Upload {
    manifest: ManifestName,
    base: Option<ManifestName>,
    cargo: Cargo,
    /// Whether its entry is on the way through the log.
    is_done: bool,
    /// Whether it began as a push, which shares no reading.
    is_checked: bool,
    /// See [`ArchiveOrder::is_checked`].
    reads_back: bool,
    /// The versions that were waiting when the last reading of its chains began.
    read_for: BTreeSet<u64>,
    /// Whether the pins have gone up since it ended.
    precedes_pins: bool,
    /// By index, what the extents that are up have become.
    objects: BTreeMap<u32, Hash>,
    bytes: u64,
    shares: BTreeMap<NodeId, Share>,
    /// The parts that no store has been given, and when they are dealt out next.
    undealt: Vec<Part>,
    deal_at: Time,
    rest: Duration,
    trouble: Option<String>,
}

impl Upload {
    fn new(name: &str, model: &Model, archive: &Archive, number: u64, last: Option<&Upload>) -> Self {
        let version = &model.versions[&number];
        let parts = match version.extents.len() as u32 {
            0 => vec![None],
            count => (0..count).map(Some).collect(),
        };
        let base = model.archive_base_for(version).map(|base| archive.name_of(name, base));
        let is_checked = archive.unchecked.contains(&number);
        // A version rests only on bytes that were read or sent after it became due. Those that wait together share a reading.
        let shared = last
            .filter(|it| !is_checked && Some(&it.manifest) == base.as_ref() && it.read_for.contains(&number));
        let is_only_relisted = !is_checked && base.as_ref().is_some_and(|base| base.number == number);
        Self {
            reads_back: is_checked || (base.is_some() && shared.is_none() && !is_only_relisted),
            read_for: match shared {
                Some(last) => last.read_for.clone(),
                None if is_only_relisted => BTreeSet::new(),
                None => archive.waiting.clone(),
            },
            base,
            is_checked,
            ..Self::of_parts(archive.name_of(name, version), parts)
        }
    }

    fn of_note(name: &str, archive: &Archive, number: u64, cargo: Cargo) -> Self {
        let (url, model, series) = (archive.settings.url.clone(), name.to_owned(), archive.series);
        let manifest = ManifestName { url, model, series, number, id: Hash::default() };
        Self { cargo, ..Self::of_parts(manifest, vec![None]) }
    }

    fn of_parts(manifest: ManifestName, undealt: Vec<Part>) -> Self {
        Self {
            manifest,
            base: None,
            cargo: Cargo::Version,
            is_done: false,
            is_checked: false,
            reads_back: false,
            read_for: BTreeSet::new(),
            precedes_pins: false,
            objects: BTreeMap::new(),
            bytes: 0,
            shares: BTreeMap::new(),
            undealt,
            deal_at: Time::ZERO,
            rest: FIRST_REST,
            trouble: None,
        }
    }

    fn is_wanted(&self, model: &Model, archive: &Archive) -> bool {
        let number = &self.manifest.number;
        self.manifest.series == archive.series
            && match self.cargo {
                Cargo::Version => {
                    archive.waiting.contains(number) || model.unsaved().any(|it| it.info.number == *number)
                }
                Cargo::Removal => archive.removals.contains(number),
                Cargo::Pins(_) => true,
            }
    }

    /// An extent that it waits for, and that no holder can give now.
    fn stuck_at(&self, step: &Step, nodes: &Nodes, model: &Model) -> Option<u32> {
        let version = model.versions.get(&self.manifest.number)?;
        let running = self.shares.values().flat_map(|share| share.running.values());
        running.chain(&self.undealt).flatten().copied().find(|index| !can_read(step, nodes, version, *index))
    }

    fn advance(&mut self, step: &mut Step, (nodes, repair): (&Nodes, &Repair), model: &Model) {
        if !self.undealt.is_empty() && step.now >= self.deal_at {
            self.skip_if_lost(step, (nodes, repair), model);
            self.deal(step, nodes, model);
        }
        self.race_stalled(step, nodes, model);
        let mut shares = std::mem::take(&mut self.shares);
        for (&id, share) in &mut shares {
            while share.running.len() < ORDERS_PER_STORE
                && let Some(part) = share.queued.pop_front()
            {
                let (store, order) =
                    (Peer { id, address: step.catalog.address(id) }, self.order(model, part));
                let pending = Pending::Archive(self.manifest.model.clone(), id);
                let ticket = step.start(pending, |ticket| Action::Archive { ticket, store, order });
                share.running.insert(ticket, part);
                share.moved_at = step.now;
            }
        }
        self.shares = shares;
    }

    fn is_up(&self, part: Part) -> bool {
        part.map_or(self.is_done, |index| self.objects.contains_key(&index))
    }

    /// The running stores that could upload a part.
    fn able(&self, step: &Step, nodes: &Nodes, model: &Model, part: Part) -> Vec<NodeId> {
        let mut stores = match part {
            Some(index) => {
                model.versions[&self.manifest.number].extents[index as usize].whole_holders().collect()
            }
            None => Vec::from_iter(step.catalog.stores.keys().copied()),
        };
        stores.retain(|id| nodes.is_alive(step, *id));
        stores
    }

    /// One store's link to the bucket may be silent. Only idle stores race it, so a slow bucket isn't sent everything twice.
    fn race_stalled(&mut self, step: &Step, nodes: &Nodes, model: &Model) {
        let is_stalled =
            |share: &Share| !share.running.is_empty() && step.now > share.moved_at + STALLS_AFTER;
        let with = |test: &dyn Fn(&Share) -> bool| {
            Vec::from_iter(self.shares.iter().filter(|(_, it)| test(it)).map(|(id, _)| *id))
        };
        let (stalled, busy) = (with(&is_stalled), with(&|share| share.parts().next().is_some()));
        for id in stalled {
            for part in Vec::from_iter(self.shares[&id].parts().filter(|part| !self.is_up(*part))) {
                let able = self.able(step, nodes, model, part);
                let Some(&idle) = able.iter().find(|other| !busy.contains(other)) else { continue };
                let mut moving =
                    able.iter().filter_map(|other| self.shares.get(other)).filter(|it| !is_stalled(it));
                if moving.any(|share| share.parts().any(|other| other == part)) {
                    continue;
                }
                self.shares.entry(idle).or_default().queued.push_back(part);
                let share = self.shares.entry(id).or_default();
                share.queued.retain(|other| *other != part);
                share.failed_at = Some(step.now);
            }
        }
    }

    /// Gives each part to a store that runs: the longest without a failure, then one with the base, then the idlest.
    fn deal(&mut self, step: &Step, nodes: &Nodes, model: &Model) {
        let base = self.base.as_ref().and_then(|base| model.versions.get(&base.number));
        for part in std::mem::take(&mut self.undealt) {
            if self.is_up(part) {
                continue;
            }
            let with_base = base.zip(part).map(|(base, index)| base.extents[index as usize].holders);
            let best = self.able(step, nodes, model, part).into_iter().min_by_key(|id| {
                let Share { queued, failed_at, .. } = self.shares.entry(*id).or_default();
                (*failed_at, !with_base.is_some_and(|holders| holders.contains(id)), queued.len())
            });
            match best {
                Some(id) => self.shares.entry(id).or_default().queued.push_back(part),
                None => self.undealt.push(part),
            }
        }
        self.deal_at = step.now + FIRST_REST;
    }

    /// A version that nobody can read would hold up all later ones.
    fn skip_if_lost(&mut self, step: &mut Step, (nodes, repair): (&Nodes, &Repair), model: &Model) {
        let ManifestName { model: name, number, .. } = &self.manifest;
        // Only the extents that have been dealt out before, in vain, are in doubt.
        let mut doubtful = self.undealt.iter().flatten().filter(|_| self.deal_at > Time::ZERO);
        let Some(version) = model.versions.get(number) else { return };
        if let Some(index) =
            doubtful.find(|it| repair.is_beyond_repair(step, nodes, version.state_of(**it).id))
        {
            let reason = format!("every copy of its extent {index} is gone, or damaged beyond repair");
            step.propose(
                Pending::Nothing,
                Command::SkipArchiving { model: name.clone(), version: *number, reason },
            );
        }
    }

    fn note_answer(&mut self, step: &mut Step, store: NodeId, ticket: Ticket, result: Result<Uploaded>) {
        let running = self.shares.get_mut(&store).and_then(|share| share.running.remove(&ticket));
        let Some(part) = running.filter(|part| !self.is_up(*part)) else { return };
        let share = self.shares.entry(store).or_default();
        (share.moved_at, share.failed_at) = (step.now, None);
        let Uploaded { object, bytes, is_removed } = match result {
            Ok(uploaded) => uploaded,
            Err(error) => {
                share.failed_at = Some(step.now);
                if self.undealt.is_empty() {
                    (self.deal_at, self.rest) = (step.now + self.rest, LONGEST_REST.min(2 * self.rest));
                }
                self.undealt.extend([part].into_iter().chain(share.queued.drain(..)));
                self.trouble = Some(format!("store {}: {}", step.catalog.address(store), error.message));
                return;
            }
        };
        (self.bytes, self.rest) = (self.bytes.saturating_add(bytes), FIRST_REST);
        self.trouble.take_if(|_| self.undealt.is_empty());
        let Some(index) = part else {
            let (manifest, bytes) = (self.manifest.clone(), self.bytes);
            let command = match self.cargo {
                Cargo::Removal => Command::MarkedRemoved(manifest),
                Cargo::Pins(changes) => Command::RecordedPins { manifest, changes },
                Cargo::Version if self.is_checked && is_removed => Command::FoundRemoved(manifest),
                Cargo::Version => Command::Uploaded { manifest, bytes, is_checked: self.is_checked },
            };
            self.is_done = true;
            return step.propose(Pending::Archived(self.manifest.model.clone()), command);
        };
        self.objects.insert(index, object);
        let version = step.catalog.models[&self.manifest.model].versions.get(&self.manifest.number);
        if version.is_some_and(|version| version.extents.len() == self.objects.len()) {
            (self.undealt, self.deal_at) = (vec![None], step.now);
        }
    }

    fn order(&self, model: &Model, part: Part) -> Box<ArchiveOrder> {
        let (manifest, is_checked) = (self.manifest.clone(), self.reads_back);
        let note = match self.cargo {
            Cargo::Version => None,
            Cargo::Removal => {
                Some(ArchivePart::Removal { origin: model.origin_removed_with(manifest.number) })
            }
            Cargo::Pins(_) => {
                let ledger = model.pin_ledger().cloned().unwrap_or_default();
                let follows = model.descent_of(model.latest).unwrap_or_default().follows;
                Some(ArchivePart::Pins { record: ledger.record, changes: ledger.changes, follows })
            }
        };
        if let Some(part) = note {
            return Box::new(ArchiveOrder { manifest, layout: Hash::default(), part, is_checked });
        }
        let version = &model.versions[&self.manifest.number];
        let base_of = |index| {
            let manifest = self.base.clone()?;
            Some(ArchivedExtent { state: model.versions.get(&manifest.number)?.state_of(index), manifest })
        };
        let part = match part {
            Some(index) => ArchivePart::Extent { state: version.state_of(index), base: base_of(index) },
            None => {
                let (info, objects) = (model.info(version), self.objects.values().copied().collect());
                let pin_changes = model.pin_ledger().map(|it| it.changes);
                let model_pins = Some(model.archived_pins(info.number));
                let descent = model.descent_of(info.number).map(Box::new);
                ArchivePart::Manifest { descent, model_pins, pin_changes, info, objects }
            }
        };
        Box::new(ArchiveOrder { manifest, layout: version.info.layout, part, is_checked })
    }
}

fn can_read(step: &Step, nodes: &Nodes, version: &Version, index: u32) -> bool {
    let may_give =
        |id| nodes.silence(step, id) <= NODE_DEAD_AFTER && !nodes.lacks(id, version.state_of(index).id);
    version.extents[index as usize].whole_holders().any(may_give)
}

/// Holds back a change that takes a model's bucket away while repair may need it. The catalog keeps no earlier URL.
pub(super) fn check_change(step: &Step, nodes: &Nodes, repair: &Repair, change: &Change) -> Result<()> {
    let Change::Configure { model: name, archive: Some(change), .. } = change else { return Ok(()) };
    let Some(model @ Model { archive: Some(archive), .. }) = step.catalog.models.get(name) else {
        return Ok(());
    };
    let old = &archive.settings.url;
    if let ArchiveChange::Set { url, .. } = change
        && url.as_ref().is_none_or(|url| url == old)
    {
        return Ok(());
    }
    let needs_bucket = |version: &&Version| {
        let is_wanted = |(index, placed): (u32, &Placed)| {
            let extent = version.state_of(index).id;
            !placed.holders.iter().any(|id| nodes.serves(step, *id, extent))
                && repair.may_mend(step, nodes, extent, placed.holders)
        };
        (0..).zip(&*version.extents).any(is_wanted) && step.catalog.may_be_in_archive(version.info.publish)
    };
    model.visible().find(needs_bucket).map_or(Ok(()), |Version { info, .. }| {
        Err(Error::unavailable(format!(
            "version {} of model {name:?} has no copy within reach, and repair may need {old} for it; wait for that, or \
             `rm` the version",
            info.number
        )))
    })
}

/// The upload that a model goes on with. A version that can't be read waits behind those that can, and so do the
/// [`stranded`](Saves::stranded) ones.
fn choose(
    step: &Step,
    nodes: &Nodes,
    (name, model): (&str, &Model),
    stranded: &[u64],
    current: Option<Upload>,
    last: Option<&Upload>,
) -> Option<Upload> {
    let archive = model.archive.as_ref().filter(|archive| archive.stopped_at.is_none())?;
    let mut current = current.filter(|upload| upload.is_wanted(model, archive));
    if let Some(upload) = &mut current {
        let Some(index) = upload.stuck_at(step, nodes, model) else { return current };
        let number = upload.manifest.number;
        upload.trouble = Some(format!("no working store has extent {index} of version {number}"));
    }
    if let Some(number) = archive.removals.last() {
        return Some(Upload::of_note(name, archive, *number, Cargo::Removal));
    }
    let pins = model.unrecorded_pins().map(|(_, changes)| {
        Upload::of_note(name, archive, archive.newest().unwrap_or(0), Cargo::Pins(changes))
    });
    // Pins and versions take turns, so that neither can starve the other.
    if pins.is_some() && !last.is_some_and(|it| it.precedes_pins) {
        return pins;
    }
    let is_readable = |number: &&u64| {
        let version = &model.versions[number];
        (0..version.extents.len() as u32).all(|index| can_read(step, nodes, version, index))
    };
    let begin = |number: &u64| Upload::new(name, model, archive, *number, last);
    archive
        .waiting
        .iter()
        .chain(stranded)
        .find(is_readable)
        .map(begin)
        .or(pins)
        .or(current)
        .or_else(|| archive.waiting.first().map(begin))
}

#[derive(Debug, Default)]
pub(super) struct Archiving {
    uploads: BTreeMap<String, Upload>,
    /// By model, the last upload that has ended.
    finished: BTreeMap<String, Upload>,
    /// By model, when each store last failed or stalled.
    failures: BTreeMap<String, Vec<(NodeId, Time)>>,
    /// By model, when this leader first saw each version that waits.
    seen: BTreeMap<String, BTreeMap<u64, Time>>,
}

impl Archiving {
    /// Whether the model has an upload under way, and nothing has gone wrong with that.
    pub fn is_moving(&self, model: &str) -> bool {
        self.uploads.get(model).is_some_and(|upload| upload.trouble.is_none())
    }

    /// Ends the uploads that the catalog has no more use for, begins those that are due, and gives the stores their orders.
    pub fn advance(&mut self, step: &mut Step, nodes: &Nodes, repair: &Repair, saves: &Saves) {
        let (mut uploads, mut seen) = (std::mem::take(&mut self.uploads), std::mem::take(&mut self.seen));
        for (name, model) in &step.catalog.models {
            let Some(Archive { waiting, .. }) = &model.archive else { continue };
            let seen = seen.remove(name).unwrap_or_default();
            let since = |number: &u64| (*number, seen.get(number).copied().unwrap_or(step.now));
            self.seen.insert(name.clone(), waiting.iter().map(since).collect());
            let stranded = saves.stranded(step, nodes, name);
            let Some(mut upload) =
                choose(step, nodes, (name, model), &stranded, uploads.remove(name), self.finished.get(name))
            else {
                continue;
            };
            let failures = self.failures.entry(name.clone()).or_default();
            for &(id, when) in failures.iter().filter(|(_, when)| step.now < *when + FAILURES_LAST) {
                upload
                    .shares
                    .entry(id)
                    .or_insert_with(|| Share { failed_at: Some(when), ..Share::default() });
            }
            upload.advance(step, (nodes, repair), model);
            *failures =
                upload.shares.iter().filter_map(|(id, share)| Some((*id, share.failed_at?))).collect();
            self.uploads.insert(name.clone(), upload);
        }
    }

    /// Takes a store's answer. One for an upload that has ended counts for nothing.
    pub fn answered(
        &mut self,
        step: &mut Step,
        (model, store): (&str, NodeId),
        ticket: Ticket,
        result: Result<Uploaded>,
    ) {
        if let Some(upload) = self.uploads.get_mut(model) {
            upload.note_answer(step, store, ticket, result);
        }
    }

    /// Ends an upload whose entry has been applied. Its version may be due again by now.
    pub fn logged(&mut self, model: &str) {
        for (name, upload) in self.uploads.extract_if(.., |name, upload| name == model && upload.is_done) {
            match upload.cargo {
                Cargo::Pins(_) => self.finished.entry(name).or_insert(upload).precedes_pins = true,
                _ => _ = self.finished.insert(name, upload),
            }
        }
    }

    pub fn status_of(&self, step: &Step, name: &str, archive: &Archive) -> ArchiveStatus {
        let since = self.seen.get(name).and_then(|seen| seen.values().min());
        let (status, model) = (archive.status(name), step.catalog.models.get(name));
        ArchiveStatus {
            waited_ms: since.map_or(0, |since| step.now.saturating_sub(*since).as_millis() as u64),
            trouble: self.uploads.get(name).and_then(|upload| upload.trouble.clone()).or(status.trouble),
            unrecorded_pins: model.and_then(Model::unrecorded_pins),
            awaiting_pins: model.into_iter().flat_map(Model::unchecked_moves).map(|(it, _)| it).collect(),
            forced_at: model.and_then(Model::forced_at),
            ..status
        }
    }

    pub fn status(&self, step: &Step, scope: &Scope) -> Vec<ArchiveStatus> {
        let models = step.catalog.models.iter().filter(|(name, _)| scope.has(name));
        models.filter_map(|(name, model)| Some(self.status_of(step, name, model.archive.as_ref()?))).collect()
    }
}
