//! Having the stores upload the versions that are due to be archived.
//!
//! Each model uploads one version at a time, the oldest first. One holder of each extent uploads it, and the manifest is
//! ordered only once the bucket has acknowledged them all. A new leader begins the version again.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use reshard_base::{Hash, NodeId, Result, Scope};

use super::{Action, Pending, Step, Ticket, nodes::Nodes, repair::Repair};
use crate::{
    ArchiveStatus, Peer, Time,
    catalog::{Archive, Command, Model},
    message::{ArchiveOrder, ArchivePart, ArchivedExtent, ManifestName, Uploaded},
};

/// The most extents of one model that a store uploads at a time.
const ORDERS_PER_STORE: usize = 8;
/// The pause after a failure. It doubles while nothing succeeds, up to the second.
const FIRST_REST: Duration = Duration::from_millis(500);
const LONGEST_REST: Duration = Duration::from_secs(16);

/// An extent by its index, or else the manifest.
type Part = Option<u32>;

/// One store's share of an upload.
#[derive(Debug, Default)]
struct Share {
    queued: VecDeque<Part>,
    running: BTreeMap<Ticket, Part>,
    failed_at: Option<Time>,
}

/// One version on its way up.
#[derive(Debug)]
struct Upload {
    manifest: ManifestName,
    base: Option<ManifestName>,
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
    fn new(name: &str, model: &Model, archive: &Archive, number: u64) -> Self {
        let version = &model.versions[&number];
        Self {
            manifest: archive.name_of(name, version),
            base: model.archive_base_for(version).map(|base| archive.name_of(name, base)),
            objects: BTreeMap::new(),
            bytes: 0,
            shares: BTreeMap::new(),
            undealt: match version.extents.len() as u32 {
                0 => vec![None],
                count => (0..count).map(Some).collect(),
            },
            deal_at: Time::ZERO,
            rest: FIRST_REST,
            trouble: None,
        }
    }

    fn advance(&mut self, step: &mut Step, (nodes, repair): (&Nodes, &Repair), model: &Model) {
        if !self.undealt.is_empty() && step.now >= self.deal_at {
            self.skip_if_lost(step, (nodes, repair), model);
            self.deal(step, nodes, model);
        }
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
            }
        }
        self.shares = shares;
    }

    /// Gives each part to a store that runs: the longest without a failure, then one with the base, then the idlest.
    fn deal(&mut self, step: &Step, nodes: &Nodes, model: &Model) {
        let version = &model.versions[&self.manifest.number];
        let base = self.base.as_ref().and_then(|base| model.versions.get(&base.number));
        for part in std::mem::take(&mut self.undealt) {
            let stores = match part {
                Some(index) => version.extents[index as usize].whole_holders().collect(),
                None => Vec::from_iter(step.catalog.stores.keys().copied()),
            };
            let with_base = base.zip(part).map(|(base, index)| base.extents[index as usize].holders);
            let best = stores.into_iter().filter(|id| nodes.is_alive(step, *id)).min_by_key(|id| {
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
        let version = &model.versions[number];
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
        let Some(share) = self.shares.get_mut(&store) else { return };
        let Some(part) = share.running.remove(&ticket) else { return };
        let Uploaded { object, bytes } = match result {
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
            let archived = Command::Archived { manifest: self.manifest.clone(), bytes: self.bytes };
            return step.propose(Pending::Nothing, archived);
        };
        self.objects.insert(index, object);
        let version = step.catalog.models[&self.manifest.model].versions.get(&self.manifest.number);
        if version.is_some_and(|version| version.extents.len() == self.objects.len()) {
            (self.undealt, self.deal_at) = (vec![None], step.now);
        }
    }

    fn order(&self, model: &Model, part: Part) -> Box<ArchiveOrder> {
        let version = &model.versions[&self.manifest.number];
        let base_of = |index| {
            let manifest = self.base.clone()?;
            Some(ArchivedExtent { state: model.versions.get(&manifest.number)?.state_of(index), manifest })
        };
        let part = match part {
            Some(index) => ArchivePart::Extent { state: version.state_of(index), base: base_of(index) },
            None => ArchivePart::Manifest {
                info: model.info(version),
                objects: self.objects.values().copied().collect(),
            },
        };
        Box::new(ArchiveOrder { manifest: self.manifest.clone(), layout: version.info.layout, part })
    }
}

#[derive(Debug, Default)]
pub(super) struct Archiving {
    uploads: BTreeMap<String, Upload>,
    /// By model, when this leader first saw each version that waits.
    seen: BTreeMap<String, BTreeMap<u64, Time>>,
}

impl Archiving {
    /// Ends the uploads that the catalog has no more use for, begins those that are due, and gives the stores their orders.
    pub fn advance(&mut self, step: &mut Step, nodes: &Nodes, repair: &Repair) {
        let (mut uploads, mut seen) = (std::mem::take(&mut self.uploads), std::mem::take(&mut self.seen));
        for (name, model) in &step.catalog.models {
            let Some(archive @ Archive { waiting, .. }) = &model.archive else { continue };
            let Some(&oldest) = waiting.first() else { continue };
            let seen = seen.remove(name).unwrap_or_default();
            let since = |number: &u64| (*number, seen.get(number).copied().unwrap_or(step.now));
            self.seen.insert(name.clone(), waiting.iter().map(since).collect());
            let is_wanted =
                |it: &Upload| it.manifest.series == archive.series && waiting.contains(&it.manifest.number);
            let mut upload = uploads
                .remove(name)
                .filter(is_wanted)
                .unwrap_or_else(|| Upload::new(name, model, archive, oldest));
            upload.advance(step, (nodes, repair), model);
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

    pub fn status_of(&self, step: &Step, name: &str, archive: &Archive) -> ArchiveStatus {
        let since = self.seen.get(name).and_then(|seen| seen.values().min());
        ArchiveStatus {
            waited_ms: since.map_or(0, |since| step.now.saturating_sub(*since).as_millis() as u64),
            trouble: self.uploads.get(name).and_then(|upload| upload.trouble.clone()),
            ..archive.status(name)
        }
    }

    pub fn status(&self, step: &Step, scope: &Scope) -> Vec<ArchiveStatus> {
        let models = step.catalog.models.iter().filter(|(name, _)| scope.has(name));
        models.filter_map(|(name, model)| Some(self.status_of(step, name, model.archive.as_ref()?))).collect()
    }
}
