//! Having versions yield their room: those that only silent leases keep, to a publish or to repair, and those that only an
//! archive keeps, to the repair of an acknowledged copy and to nothing else.
//!
//! Yielding deletes versions, and only the stores know what that frees. So they are asked first, and nothing yields unless
//! the extent that was refused then has a place. `journal/yielding-room.md` has the reasons.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use reshard_base::{Hash, NodeId, Result, Scope};
use reshard_catalog::{Command, Version};
use reshard_plan::Layout;
use reshard_wire::{
    Durability, ExtentId, HoldId, Peer, PublishId, Tenure, Time,
    message::{CatalogResponse, Deletions, Lack},
    sizing::max_file_bytes,
};

use super::{Action, Call, Pending, Step, archiving::Archiving, holds::Holds, nodes::Nodes, predecessor};

/// So many lots are tried one by one. Each further try doubles their number, which bounds the stores' work.
const LOTS_TRIED_SINGLY: usize = 8;

/// Some of a model's versions, which yield together.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Lot {
    /// Whether these are the ones that its archive keeps. They go only after the leases of all models.
    is_archives: bool,
    model: String,
}

/// What could go of one lot.
#[derive(Debug, Default)]
struct Surplus {
    leases: Vec<HoldId>,
    /// The publishes that end if the lot yields.
    now: BTreeSet<PublishId>,
    /// What they have stored, which only orders the lots.
    bytes: u64,
    /// Those that end once reads have ended or fallen silent, later versions are saved, and uploads are done.
    later: BTreeSet<PublishId>,
}

/// Who wants room.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Claimant {
    Group(u64),
    Repair,
}

/// One question to the stores.
#[derive(Debug, Default)]
struct Inquiry {
    calls: Vec<Call>,
    /// What the one who began it lacks.
    lack: Lack,
    /// What the refused extent's file takes, if it is whole. Stores code those that shrink.
    stored_len: u32,
    /// The publishes that have gone or yielded, and whose room is on its way. The first round has them.
    removed: BTreeSet<PublishId>,
    /// Whether what archives keep may go too.
    takes_archives: bool,
    /// In the order in which they would yield.
    lots: Vec<(Lot, Surplus)>,
    /// How many of them have yielded after each round, from none on. One more round has all that goes later.
    counts: Vec<usize>,
    /// The stores that are lost or drained, or that the rank can't reach.
    away: BTreeSet<NodeId>,
    awaited: BTreeSet<NodeId>,
    /// Each store's room after each round.
    room: BTreeMap<NodeId, Vec<u64>>,
    /// The stores that have failed to answer.
    unknown: BTreeSet<NodeId>,
}

impl Inquiry {
    fn new(
        step: &Step,
        holds: &Holds,
        (own, scope): (Option<&str>, &Scope),
        removed: BTreeSet<PublishId>,
        takes_archives: bool,
    ) -> Self {
        let mut lots = Vec::from_iter(surplus(step, holds, takes_archives));
        lots.sort_by_cached_key(|(Lot { model, is_archives }, it)| {
            let is_foreign = (Some(model.as_str()) != own, !scope.has(model));
            (it.now.is_empty(), *is_archives, is_foreign, Reverse(it.bytes))
        });
        let all = lots.partition_point(|(_, it)| !it.now.is_empty());
        let counts = (0..=all).filter(|it| *it <= LOTS_TRIED_SINGLY || it.is_power_of_two() || *it == all);
        Self { removed, takes_archives, lots, counts: counts.collect(), ..Self::default() }
    }

    /// The lack is in plain bytes, and the stores' room in those of files. The stores that have refused say how they compare.
    fn set_lack(&mut self, step: &Step, nodes: &Nodes, group: u64, mut lack: Lack) {
        let told =
            step.catalog.stores.keys().filter_map(|id| nodes.standing(step, *id)?.shrinkage.get(&group));
        let least = told.min().filter(|_| lack.durability == Durability::Disk);
        let scale = |bytes| least.map_or(bytes, |share| share.scale(bytes));
        if lack.delta.is_none() {
            lack.all_bytes = scale(lack.all_bytes);
        }
        (self.stored_len, self.lack) = (scale(lack.len.into()) as u32, lack);
    }

    fn ask(&mut self, step: &mut Step, claimant: Claimant, id: NodeId) {
        let spans = [0].iter().chain(&self.counts).zip(&self.counts);
        let now = spans.skip(1).map(|(from, to)| self.lots[*from..*to].iter().flat_map(|(_, it)| &it.now));
        let now = now.map(|round| round.copied().collect());
        let later = self.lots.iter().flat_map(|(_, it)| &it.later).copied().collect();
        let deletions = Deletions {
            rounds: [self.removed.iter().copied().collect()].into_iter().chain(now).chain([later]).collect(),
            durability: self.lack.durability,
            base_len: if self.delta_len_on(id).is_some() { self.lack.len } else { 0 },
            transfer_len: self.delta_len_on(id).unwrap_or(self.lack.len),
        };
        let store = Peer { id, address: step.catalog.address(id) };
        step.start(Pending::Forecast(claimant, id), |ticket| Action::Forecast { ticket, store, deletions });
        self.awaited.insert(id);
    }

    /// Any store may stand in with the delta for a holder of the chain that is away.
    fn delta_len_on(&self, store: NodeId) -> Option<u32> {
        let (len, chain) = self.lack.delta.as_ref()?;
        chain.iter().any(|id| *id == store || self.away.contains(id)).then_some(*len)
    }

    /// Whether enough hosts could take the refused extent after this round, and the stores all that is lacking.
    fn fits(&self, step: &Step, round: usize, unknown_bytes: u64) -> bool {
        let unknown = self.unknown.iter().map(|id| (*id, unknown_bytes));
        let room = Vec::from_iter(self.room.iter().map(|(id, room)| (*id, room[round])).chain(unknown));
        let takes_it = |(id, room): &&(NodeId, u64)| {
            let len = u64::from(self.delta_len_on(*id).unwrap_or(self.stored_len));
            *room >= if self.lack.durability == Durability::Disk { max_file_bytes(len, 1) } else { len }
        };
        let takers = room.iter().filter(takes_it).filter_map(|(id, _)| step.catalog.stores.get(id));
        let hosts =
            BTreeSet::from_iter(takers.map(|it| &it.host).filter(|it| !self.lack.holders.contains(it)));
        hosts.len() >= self.lack.copies.into()
            && room.iter().map(|(_, room)| *room).fold(0, u64::saturating_add) >= self.lack.all_bytes
    }

    /// Has as few lots yield as make the room, and gives their publishes.
    fn yield_enough(&self, step: &mut Step, holds: &Holds) -> Option<Vec<PublishId>> {
        let gains = |round: usize| self.lack.copies == 0 || self.room.values().any(|it| it[round] > it[0]);
        let round = (1..self.counts.len()).find(|it| gains(*it) && self.fits(step, *it, 0))?;
        // A version may have been pinned or held while the stores were asked.
        let mut present = surplus(step, holds, self.takes_archives);
        let lots = self.lots[..self.counts[round]].iter().map(|(lot, asked)| {
            present.remove_entry(lot).filter(|(_, it)| {
                asked.now.difference(&it.now).all(|publish| step.catalog.version_of(*publish).is_none())
            })
        });
        let lots = lots.collect::<Option<Vec<_>>>()?;
        give_up(step, &lots);
        Some(lots.into_iter().flat_map(|(_, it)| it.now).collect())
    }
}

#[derive(Debug, Default)]
pub(super) struct Room {
    inquiries: BTreeMap<Claimant, Inquiry>,
    /// What has yielded, until every store has reported since. A refusal may be older than the freeing.
    yielded: BTreeSet<PublishId>,
    last_yield: Time,
    /// The extents' lengths by layout, since a large one is slow to decode.
    lengths: BTreeMap<Hash, Vec<u32>>,
}

impl Room {
    /// The publishes whose room is on its way.
    fn removed(&mut self, step: &Step, nodes: &Nodes) -> BTreeSet<PublishId> {
        let stores = || step.catalog.stores.keys().copied();
        if stores().all(|id| !nodes.is_storing(step, id) || nodes.has_stored_since(step, id, self.last_yield))
        {
            self.yielded.clear();
        }
        stores().flat_map(|id| nodes.freeing(step, id)).chain(self.yielded.iter().copied()).collect()
    }

    /// Has as few silent leases yield as are enough, and tells the caller whether its publish should go on waiting.
    pub fn make(
        &mut self,
        step: &mut Step,
        (nodes, holds, archiving): (&Nodes, &Holds, &Archiving),
        (call, group, scope): (Call, u64, &Scope),
        lack: Lack,
    ) {
        let (catalog, claimant) = (step.catalog, Claimant::Group(group));
        if catalog.groups.get(&group).is_some_and(|it| it.ended.is_some()) {
            return reply(step, call, false);
        }
        if let Some(inquiry) = self.inquiries.get_mut(&claimant) {
            return inquiry.calls.push(call);
        }
        let own = catalog.groups.get(&group).map(|it| it.sealed.model.as_str());
        let mut inquiry = Inquiry::new(step, holds, (own, scope), self.removed(step, nodes), false);
        inquiry.set_lack(step, nodes, group, lack);
        // An upload that is under way will free some room, and a dead bucket isn't waited for.
        inquiry.lots.retain(|(lot, _)| !lot.is_archives || archiving.is_moving(&lot.model));
        if inquiry.lots.is_empty() && inquiry.removed.is_empty() {
            return reply(step, call, false);
        }
        inquiry.calls.push(call);
        let (away, open): (Vec<_>, Vec<_>) = catalog.stores.iter().partition(|(id, store)| {
            store.draining || nodes.is_lost(step, **id) || inquiry.lack.silent.contains(&store.host)
        });
        inquiry.away.extend(away.into_iter().map(|(id, _)| id));
        if inquiry.lack.copies > 0 {
            open.into_iter().for_each(|(id, _)| inquiry.ask(step, claimant, *id));
        }
        self.decide_if_answered(step, holds, claimant, inquiry);
    }

    /// The same for a copy that repair can place nowhere, and that this store has just refused.
    pub fn make_for_copy(
        &mut self,
        step: &mut Step,
        (nodes, holds): (&Nodes, &Holds),
        extent: ExtentId,
        store: NodeId,
    ) {
        let catalog = step.catalog;
        let is_idle = !self.inquiries.contains_key(&Claimant::Repair);
        let Some(Version { info, .. }) = catalog.version_of(extent.publish).filter(|_| is_idle) else {
            return;
        };
        let (model, ancestors) = (catalog.model_of(extent.publish), predecessor::ancestors(catalog, extent));
        // Repair takes a chain's newest version first, and that brings back those on which it rests.
        let takes_archives = ancestors.iter().chain([&extent]).any(|it| has_lost_a_copy(step, nodes, *it));
        let mut inquiry =
            Inquiry::new(step, holds, (model, &Scope::ALL), self.removed(step, nodes), takes_archives);
        if inquiry.counts.len() == 1 {
            return;
        }
        let Some(len) = self.length(step, info.layout, extent.index) else { return };
        // Only the stores know a delta's length, so it is taken to be in proportion to its version's.
        let share = info.stored_bytes().map_or(1.0, |stored| (stored as f64 / info.bytes as f64).min(1.0));
        let has_chain = catalog.placed(extent).is_some_and(|it| it.is_absent(store))
            || nodes
                .inventory(step, store)
                .is_some_and(|has| ancestors.iter().any(|it| has.sound.contains(*it)));
        let delta = has_chain.then(|| ((f64::from(len) * share) as u32, vec![store]));
        let lack = Lack { durability: info.durability, len, delta, copies: 1, ..Lack::default() };
        inquiry.set_lack(step, nodes, extent.publish.group, lack);
        inquiry.ask(step, Claimant::Repair, store);
        self.inquiries.insert(Claimant::Repair, inquiry);
    }

    fn length(&mut self, step: &Step, layout: Hash, index: u32) -> Option<u32> {
        let layouts = &step.catalog.layouts;
        if !self.lengths.contains_key(&layout) {
            self.lengths.retain(|hash, _| layouts.contains_key(hash));
            let decoded = Layout::decode(layouts.get(&layout)?).ok()?;
            let lengths = (0..decoded.extent_count()).map(|index| decoded.extent(index).len as u32);
            self.lengths.insert(layout, lengths.collect());
        }
        self.lengths[&layout].get(index as usize).copied()
    }

    /// Takes a store's word for its room after each round.
    pub fn answered(
        &mut self,
        step: &mut Step,
        holds: &Holds,
        claimant: Claimant,
        store: NodeId,
        room: Result<Vec<u64>>,
    ) {
        let Some(mut inquiry) = self.inquiries.remove(&claimant) else { return };
        inquiry.awaited.remove(&store);
        match room {
            Ok(room) if room.len() == inquiry.counts.len() + 1 => _ = inquiry.room.insert(store, room),
            _ => _ = inquiry.unknown.insert(store),
        }
        self.decide_if_answered(step, holds, claimant, inquiry);
    }

    pub fn hangup(&mut self, call: Call) {
        self.inquiries.values_mut().for_each(|inquiry| inquiry.calls.retain(|it| *it != call));
    }

    fn decide_if_answered(&mut self, step: &mut Step, holds: &Holds, claimant: Claimant, inquiry: Inquiry) {
        if !inquiry.awaited.is_empty() {
            self.inquiries.insert(claimant, inquiry);
            return;
        }
        let is_wanted = claimant == Claimant::Repair || !inquiry.calls.is_empty();
        let is_outdated = !self.yielded.is_subset(&inquiry.removed);
        let mut is_on_its_way = is_outdated || !inquiry.removed.is_empty() && inquiry.fits(step, 0, 0);
        if is_wanted
            && !is_on_its_way
            && let Some(yielded) = inquiry.yield_enough(step, holds)
        {
            self.yielded.extend(yielded);
            (self.last_yield, is_on_its_way) = (step.now, true);
        }
        // It could fit once all has gone that may, and all stores have answered.
        let may_come = is_on_its_way || inquiry.fits(step, inquiry.counts.len(), u64::MAX);
        inquiry.calls.iter().for_each(|call| reply(step, *call, may_come));
    }
}

fn reply(step: &mut Step, call: Call, may_come: bool) {
    step.reply(call, Ok(CatalogResponse::RoomMayCome(may_come)));
}

/// Whether the extent was acknowledged with a copy that it no longer has, or that now shares its host with another.
fn has_lost_a_copy(step: &Step, nodes: &Nodes, extent: ExtentId) -> bool {
    let catalog = step.catalog;
    catalog.placed(extent).filter(|_| catalog.is_acknowledged(extent.publish)).is_some_and(|placed| {
        catalog.too_close(placed.holders).is_some()
            || placed.holders.iter().any(|id| nodes.is_lost(step, *id) || nodes.lacks(*id, extent))
    })
}

/// The versions that only leases, an archive or saving keep.
fn surplus(step: &Step, holds: &Holds, takes_archives: bool) -> BTreeMap<Lot, Surplus> {
    let (catalog, mut versions, mut of_archives) =
        (step.catalog, BTreeMap::<_, Vec<_>>::new(), BTreeSet::new());
    for (name, model) in &catalog.models {
        // By publish, so that a revert is in its original's lot.
        of_archives.extend(model.kept_only_for_archive().map(|number| model.versions[&number].info.publish));
        let numbers = model.kept_only_for_archive().chain(model.kept_only_for_saving());
        versions.extend(numbers.map(|number| ((name.as_str(), number), Vec::new())));
    }
    for (id, hold) in &catalog.holds {
        let key = (hold.model.as_str(), hold.version);
        if versions.contains_key(&key) || !catalog.models[key.0].keeps(key.1) {
            versions.entry(key).or_default().push(*id);
        }
    }
    versions.retain(|_, ids| ids.iter().all(|id| catalog.holds[id].tenure == Tenure::Lease));
    let mut lots = BTreeMap::<_, Surplus>::new();
    for (&(name, number), leases) in &versions {
        let (model, info) = (&catalog.models[name], &catalog.models[name].versions[&number].info);
        let lot = Lot { model: name.into(), is_archives: of_archives.contains(&info.publish) };
        let may_yield = takes_archives || !lot.is_archives;
        let surplus = lots.entry(lot).or_default();
        if may_yield && !model.keeps(number) && leases.iter().all(|id| holds.is_silent(step, *id)) {
            surplus.leases.extend(leases);
            surplus.now.insert(info.publish);
            surplus.bytes += info.stored_bytes().unwrap_or(info.bytes);
        } else {
            surplus.later.insert(info.publish);
        }
    }
    // A revert shares its original's publish, which ends only with the last of them.
    for (Lot { model, .. }, Surplus { now, later, .. }) in &mut lots {
        let name = model.as_str();
        let kept =
            catalog.models[name].versions.iter().filter(|(it, _)| !versions.contains_key(&(name, **it)));
        let kept = BTreeSet::from_iter(kept.map(|(_, it)| it.info.publish));
        now.retain(|it| !kept.contains(it) && !later.contains(it));
        later.retain(|it| !kept.contains(it));
    }
    lots
}

/// Room that is unknown counts as none.
pub(super) fn room_of(step: &Step, nodes: &Nodes, store: NodeId, durability: Durability) -> u64 {
    known_room(step, nodes, store, durability).unwrap_or(0)
}

pub(super) fn known_room(step: &Step, nodes: &Nodes, store: NodeId, durability: Durability) -> Option<u64> {
    nodes.standing(step, store).and_then(|it| match durability {
        Durability::Disk => (it.capacity_bytes > 0).then_some(it.room_bytes),
        Durability::Memory => it.memory_room_bytes,
    })
}

fn give_up(step: &mut Step, lots: &[(Lot, Surplus)]) {
    let leases = Vec::from_iter(lots.iter().flat_map(|(_, it)| &it.leases).copied());
    if !leases.is_empty() {
        step.propose(Pending::Nothing, Command::Yield(leases));
    }
    let models =
        Vec::from_iter(lots.iter().filter(|(lot, _)| lot.is_archives).map(|(lot, _)| lot.model.clone()));
    if !models.is_empty() {
        step.propose(Pending::Nothing, Command::YieldArchivesOf(models));
    }
}
