//! Having silent leases, and versions that only an archive keeps, yield their room to a publish or to repair.
//!
//! Yielding deletes versions. So the stores first say what room that would leave them, and nothing yields unless every copy
//! that a commit takes then has a place. Versions that wait for an archive yield only if that goes for the acknowledgement too.
//! The publisher's own models go first. `journal/yielding-room.md` has the reasons.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use reshard_base::{FeatureLevel, NodeId, Result, Scope, timing::STORES_UNREACHABLE_FOR};

use super::{
    Action, Call, Pending, Step,
    fitting::{Goal, fits},
    holds::Holds,
    lacking::{Lengths, Stored},
    nodes::Nodes,
    publishing::Publishes,
};
use reshard_catalog::{Command, Version};
use reshard_wire::{
    Copies, Durability, ExtentId, HoldId, Peer, PublishId, Tenure, Time,
    message::{CatalogResponse, Deletions, Lack, Unstored},
};

/// How long the stores may take to free a version that has yielded, and to say so.
const FREED_WITHIN: Duration = Duration::from_secs(5);
/// How long ranks of release 0.5, which don't say who they are, wait for the others: half of what they wait in all.
const OLD_RANKS_ASK_WITHIN: Duration = Duration::from_secs(STORES_UNREACHABLE_FOR.as_secs() / 2);
/// A rank that still lacks room asks again sooner than this.
const LACK_LASTS: Duration = Duration::from_secs(8);
/// So many lots are tried one by one. Each further try doubles their number, which bounds the stores' work.
const LOTS_TRIED_SINGLY: usize = 8;
/// More stores than have, or are to get, any one extent.
const MAX_STORES_NAMED: usize = 8;

/// Some of a model's versions, which yield together.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Lot {
    model: String,
    /// Whether these are the ones that wait for its archive. The others go first, and under a looser rule.
    is_due: bool,
}

/// What could go of one lot.
#[derive(Debug, Default)]
struct Surplus {
    leases: Vec<HoldId>,
    has_archived: bool,
    /// The publishes that end if those yield.
    now: BTreeSet<PublishId>,
    /// What they have stored, which only orders the models.
    bytes: u64,
    /// Those that end once reads have ended or fallen silent, and later versions are saved.
    later: BTreeSet<PublishId>,
}

/// What the ranks of one publish lack.
#[derive(Debug)]
struct Need {
    sequence: u64,
    since: Time,
    by_rank: BTreeMap<u32, (Time, Vec<Unstored>)>,
    /// Whether no rank is waited for any more.
    is_known: bool,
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
    /// The one store on which repair wants that.
    target: Option<NodeId>,
    /// Whether repair replaces a lost copy, which is worth its room whatever else the version lacks.
    replaces_copy: bool,
    /// What the publish's stored extents lack.
    stored: Vec<Unstored>,
    /// What its model asks for.
    copies: Copies,
    /// Whether some rank had yet to say what it lacks.
    awaits_ranks: bool,
    /// In the order in which they would yield.
    lots: Vec<(Lot, Surplus)>,
    /// How many of them have yielded after each round, from none on. One more round has all that goes later.
    counts: Vec<usize>,
    awaited: BTreeSet<NodeId>,
    /// Each store's room after each round.
    room: BTreeMap<NodeId, Vec<u64>>,
    /// The stores that have failed to answer.
    unknown: BTreeSet<NodeId>,
}

impl Inquiry {
    fn new(step: &Step, holds: &Holds, (own, scope): (Option<&str>, &Scope), lack: Lack) -> Self {
        let (mut lots, mut bytes) = (Vec::from_iter(surplus(step, holds)), BTreeMap::<_, u64>::new());
        lots.iter().for_each(|(lot, it)| *bytes.entry(lot.model.clone()).or_default() += it.bytes);
        lots.sort_by_cached_key(|(Lot { model, .. }, it)| {
            (it.now.is_empty(), Some(model.as_str()) != own, !scope.has(model), Reverse(bytes[model]))
        });
        let all = lots.partition_point(|(_, it)| !it.now.is_empty());
        let counts = (0..=all).filter(|it| *it <= LOTS_TRIED_SINGLY || it.is_power_of_two() || *it == all);
        let copies = own.map(|model| step.catalog.copies(model)).unwrap_or_default();
        Self { lack, copies, lots, counts: counts.collect(), ..Self::default() }
    }

    fn ask_all(&mut self, step: &mut Step, nodes: &Nodes, claimant: Claimant) {
        let catalog = step.catalog;
        for (id, store) in &catalog.stores {
            if !(store.draining || nodes.is_lost(step, *id) || self.lack.silent.contains(&store.host)) {
                self.ask(step, nodes, claimant, *id);
            }
        }
    }

    fn ask(&mut self, step: &mut Step, nodes: &Nodes, claimant: Claimant, id: NodeId) {
        // Release 0.5 can't tell, and may have any amount.
        if nodes.is_below(id, FeatureLevel::SECOND) {
            self.room.insert(id, vec![u64::MAX; self.counts.len() + 1]);
            return;
        }
        let spans = [0].iter().chain(&self.counts).zip(&self.counts);
        let now = spans
            .map(|(from, to)| self.lots[*from..*to].iter().flat_map(|(_, it)| &it.now).copied().collect());
        let later = self.lots.iter().flat_map(|(_, it)| &it.later).copied().collect();
        let continued = self.lack.extents.iter().filter(|it| it.delta.iter().any(|(_, on)| on.contains(&id)));
        let transfers = self.lack.extents.iter().map(|it| it.delta.as_ref().map_or(it.len, |(len, _)| *len));
        let deletions = Deletions {
            rounds: now.chain([later]).collect(),
            durability: self.lack.durability,
            base_len: continued.map(|it| it.len).max().unwrap_or(0),
            transfer_len: transfers.max().unwrap_or(0),
        };
        let store = Peer { id, address: step.catalog.address(id) };
        step.start(Pending::Forecast(claimant, id), |ticket| Action::Forecast { ticket, store, deletions });
        self.awaited.insert(id);
    }

    fn room_after(&self, round: usize) -> BTreeMap<NodeId, u64> {
        self.room.iter().map(|(id, room)| (*id, room[round])).collect()
    }

    /// Whether the publish could commit in this room, or repair could give each of its extents a second copy.
    fn could_commit(&self, step: &Step, room: BTreeMap<NodeId, u64>, unstored: &[&Unstored]) -> bool {
        let goal = (Goal::Commit, self.lack.durability);
        let on_target = |id| room.range(id..=id).map(|(id, room)| (*id, *room)).collect();
        self.target.is_none_or(|id| fits(step.catalog, on_target(id), &self.lack.extents, goal))
            && fits(step.catalog, room, unstored.iter().copied().chain(&self.stored), goal)
    }

    /// Whether it could be acknowledged. A store that is away may come back with any room, and must stop no commit meanwhile.
    fn could_be_acknowledged(&self, step: &Step, round: usize, unstored: &[&Unstored]) -> bool {
        let open = step.catalog.stores.iter().filter(|(_, store)| !store.draining);
        let room = open.map(|(id, _)| (*id, self.room.get(id).map_or(u64::MAX, |room| room[round])));
        let racks = step.catalog.awaited_racks();
        let goal = (Goal::Acknowledgement(self.copies.count(), racks.as_ref()), self.lack.durability);
        fits(step.catalog, room.collect(), unstored.iter().copied().chain(&self.stored), goal)
    }

    /// Whether a version that waits for an archive goes by this round.
    fn skips_archiving(&self, round: usize) -> bool {
        let count = self.counts.get(round).copied().unwrap_or(self.lots.len());
        self.lots[..count].iter().any(|(_, it)| it.has_archived)
    }

    /// Whether what goes by this round is worth giving up for so much room. A silent lease keeps nothing that was
    /// promised, so it yields to whatever may then commit.
    fn is_worth(
        &self,
        step: &Step,
        round: usize,
        room: BTreeMap<NodeId, u64>,
        extents: &[&Unstored],
    ) -> bool {
        if self.skips_archiving(round) {
            self.could_commit(step, room, extents)
                && (self.replaces_copy || self.could_be_acknowledged(step, round, extents))
        } else {
            self.may_commit(step, room, extents)
        }
    }

    /// Whether it could commit, if the extents that an import has yet to read turn out to be short deltas.
    fn may_commit(&self, step: &Step, room: BTreeMap<NodeId, u64>, extents: &[&Unstored]) -> bool {
        self.could_commit(step, room, &Vec::from_iter(extents.iter().copied().filter(|it| !it.is_unread)))
    }

    /// Has as few lots yield as make room for these extents, and tells whether any did.
    fn yield_to(&self, step: &mut Step, holds: &Holds, extents: &[&Unstored]) -> bool {
        // A rank of release 0.5 lists no extents.
        let is_enough = |round: &usize| {
            let gains = |(id, room): (&NodeId, &Vec<u64>)| {
                self.target.is_none_or(|it| it == *id) && (room[*round] > room[0] || room[0] == u64::MAX)
            };
            (self.lack.extents.is_empty() || self.room.iter().any(gains))
                && self.is_worth(step, *round, self.room_after(*round), extents)
        };
        let Some(round) = (1..self.counts.len()).find(is_enough) else { return false };
        // A version may have been pinned or held while the stores were asked.
        let mut present = surplus(step, holds);
        let lots = self.lots[..self.counts[round]].iter().map(|(lot, asked)| {
            present.remove_entry(lot).filter(|(_, it)| {
                asked.now.difference(&it.now).all(|publish| step.catalog.version_of(*publish).is_none())
            })
        });
        lots.collect::<Option<Vec<_>>>().map(|lots| give_up(step, &lots)).is_some()
    }

    /// Whether they could fit once all has gone that may, and all stores have answered.
    fn has_hope_for(&self, step: &Step, extents: Vec<&Unstored>) -> bool {
        let room_after = |round| {
            let mut room = self.room_after(round);
            room.extend(self.unknown.iter().map(|id| (*id, u64::MAX)));
            room
        };
        let last = self.counts.len();
        // What ends by itself makes room also for a publish to which nothing yields.
        let may_end = self.lots.iter().any(|(_, it)| !it.later.is_empty());
        may_end && self.may_commit(step, room_after(last), &extents)
            || (1..=last).rev().any(|round| self.is_worth(step, round, room_after(round), &extents))
    }
}

#[derive(Debug, Default)]
pub(super) struct Room {
    /// By group.
    needs: BTreeMap<u64, Need>,
    inquiries: BTreeMap<Claimant, Inquiry>,
    /// Until then the room of what yielded last is on its way.
    freeing_until: Time,
    lengths: Lengths,
}

impl Room {
    /// Has as few lots yield as are enough, and tells the caller whether its publish should go on waiting.
    pub fn make(
        &mut self,
        step: &mut Step,
        (nodes, holds, publishes): (&Nodes, &Holds, &Publishes),
        (call, group, scope): (Call, u64, &Scope),
        lack: Lack,
    ) {
        let (catalog, claimant) = (step.catalog, Claimant::Group(group));
        let most_extents = catalog.groups.get(&group).map_or(0, |it| it.sealed.extent_count() as usize);
        if catalog.groups.get(&group).is_some_and(|it| it.ended.is_some())
            || !is_possible(&lack, most_extents)
        {
            return reply(step, call, false);
        }
        self.note_lack(step, publishes, group, &lack);
        if step.now < self.freeing_until {
            return reply(step, call, true);
        }
        if let Some(inquiry) = self.inquiries.get_mut(&claimant) {
            return inquiry.calls.push(call);
        }
        let own = catalog.groups.get(&group).map(|it| it.sealed.model.as_str());
        let mut inquiry = Inquiry { calls: vec![call], ..Inquiry::new(step, holds, (own, scope), lack) };
        if inquiry.lots.is_empty() {
            return reply(step, call, false);
        }
        if let Some(need) = self.needs.get(&group) {
            inquiry.awaits_ranks = !need.is_known;
            if let Some(open) = publishes
                .open_in(catalog, group)
                .filter(|_| need.is_known && !inquiry.lack.extents.is_empty())
            {
                let (sealed, publish) =
                    (&catalog.groups[&group].sealed, PublishId { group, sequence: need.sequence });
                let listed =
                    BTreeSet::from_iter(need.by_rank.values().flat_map(|it| &it.1).map(|it| it.index));
                let rest =
                    open.extents.iter().map(|(index, it)| (*index, *it)).filter(|it| !listed.contains(&it.0));
                let stored = Stored { step, nodes, publish, model: &sealed.model, layout: sealed.layout };
                inquiry.stored = stored.lacking(&mut self.lengths, rest);
            }
        }
        if !inquiry.lack.extents.is_empty() {
            inquiry.ask_all(step, nodes, claimant);
        }
        self.decide_if_answered(step, holds, claimant, inquiry);
    }

    /// The same for a copy that repair can place nowhere. Unless it replaces a lost one, all else that its version lacks
    /// must have a place too.
    pub fn make_for_copy(
        &mut self,
        step: &mut Step,
        (nodes, holds): (&Nodes, &Holds),
        extent: ExtentId,
        store: NodeId,
    ) {
        let (catalog, publish) = (step.catalog, extent.publish);
        let is_idle = step.now >= self.freeing_until && !self.inquiries.contains_key(&Claimant::Repair);
        let Some(Version { info, extents, .. }) = catalog.version_of(publish).filter(|_| is_idle) else {
            return;
        };
        let Some(model) = catalog.model_of(publish) else { return };
        let stored = Stored { step, nodes, publish, model, layout: info.layout };
        let Some(own) = stored.describe(&mut self.lengths, extent.index, &extents[extent.index as usize])
        else {
            return;
        };
        let had = if catalog.is_acknowledged(publish) { catalog.copies(model) } else { Copies::TWO };
        let replaces_copy = own.holders.len() < had.count();
        let len = own.delta.filter(|(_, chain)| chain.contains(&store)).map_or(own.len, |(len, _)| len);
        let copy = Unstored { len, copies: 1, ..Unstored::default() };
        let lack = Lack { durability: info.durability, extents: vec![copy], ..Lack::default() };
        let mut inquiry = Inquiry {
            target: Some(store),
            replaces_copy,
            ..Inquiry::new(step, holds, (Some(model), &Scope::ALL), lack)
        };
        if inquiry.counts.len() > 1 {
            inquiry.stored = stored.lacking(&mut self.lengths, (0..).zip(extents.iter().copied()));
            inquiry.ask_all(step, nodes, Claimant::Repair);
            self.decide_if_answered(step, holds, Claimant::Repair, inquiry);
        }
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
        let need = if let Claimant::Group(id) = claimant { self.needs.get(&id) } else { None };
        let lacked_since = |since: Time| match need {
            Some(need) => need.by_rank.values().filter(|it| it.0 >= since).flat_map(|it| &it.1).collect(),
            None => Vec::from_iter(inquiry.lack.extents.iter().filter(|_| inquiry.target.is_none())),
        };
        let is_wanted = claimant == Claimant::Repair || !inquiry.calls.is_empty();
        let awaits_ranks = inquiry.awaits_ranks || need.is_some_and(|it| !it.is_known);
        if is_wanted
            && step.now >= self.freeing_until
            && !awaits_ranks
            && inquiry.yield_to(step, holds, &lacked_since(Time::ZERO))
        {
            self.freeing_until = step.now + FREED_WITHIN;
        }
        // A rank that hasn't asked again may have found room since.
        let may_come = step.now < self.freeing_until
            || inquiry.has_hope_for(step, lacked_since(step.now.saturating_sub(LACK_LASTS)));
        // A rank of release 0.5 knows only the usual answer.
        let response = match may_come && awaits_ranks && !inquiry.lack.extents.is_empty() {
            true => CatalogResponse::RanksAwaited,
            false => CatalogResponse::RoomMayCome(may_come),
        };
        inquiry.calls.iter().for_each(|call| step.reply(*call, Ok(response.clone())));
    }

    fn note_lack(&mut self, step: &Step, publishes: &Publishes, id: u64, lack: &Lack) {
        let groups = &step.catalog.groups;
        self.needs.retain(|id, need| {
            groups.get(id).is_some_and(|it| it.ended.is_none() && it.committed == need.sequence)
        });
        let Some(group) = groups.get(&id) else { return };
        let (sequence, ranks) = (group.committed, 0..group.sealed.tokens.len() as u32);
        let new = Need { sequence, since: step.now, by_rank: BTreeMap::new(), is_known: false };
        let need = self.needs.entry(id).or_insert(new);
        if lack.is_of_group {
            need.by_rank.clear();
        }
        need.by_rank.insert(lack.rank, (step.now, lack.extents.clone()));
        let open = publishes.open_in(step.catalog, id);
        let is_storing = |rank: &u32| ranks.contains(rank) && open.is_none_or(|it| !it.has_closed(*rank));
        need.by_rank.retain(|rank, _| is_storing(rank));
        need.is_known = lack.is_of_group
            || lack.extents.is_empty() && step.now >= need.since + OLD_RANKS_ASK_WITHIN
            || ranks.clone().filter(is_storing).all(|rank| need.by_rank.contains_key(&rank));
    }
}

/// Whether a rank could lack this. That bounds the work of placing it on trial.
fn is_possible(lack: &Lack, most_extents: usize) -> bool {
    let stores = |it: &Unstored| {
        (it.holders.len() + usize::from(it.copies)).max(it.delta.as_ref().map_or(0, |(_, on)| on.len()))
    };
    lack.extents.len() <= most_extents && lack.extents.iter().all(|it| stores(it) <= MAX_STORES_NAMED)
}

fn reply(step: &mut Step, call: Call, may_come: bool) {
    step.reply(call, Ok(CatalogResponse::RoomMayCome(may_come)));
}

/// The versions that only leases, the archive or saving keep.
fn surplus(step: &Step, holds: &Holds) -> BTreeMap<Lot, Surplus> {
    let (catalog, mut versions) = (step.catalog, BTreeMap::<_, Vec<_>>::new());
    for (name, model) in &catalog.models {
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
    // By publish, so that a revert is in its original's lot.
    let due = catalog
        .models
        .values()
        .flat_map(|model| model.kept_only_for_archive().map(|number| model.versions[&number].info.publish));
    let (due, mut lots) = (BTreeSet::from_iter(due), BTreeMap::<_, Surplus>::new());
    for (&(name, number), leases) in &versions {
        let model = &catalog.models[name];
        let may_yield = !model.keeps(number) && leases.iter().all(|id| holds.is_silent(step, *id));
        let info = &model.versions[&number].info;
        let surplus =
            lots.entry(Lot { model: name.into(), is_due: due.contains(&info.publish) }).or_default();
        if may_yield {
            surplus.leases.extend(leases);
            surplus.has_archived |= model.kept_only_for_archive().any(|kept| kept == number);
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

pub(super) fn room_of(step: &Step, nodes: &Nodes, store: NodeId, durability: Durability) -> u64 {
    let room = nodes.standing(step, store).and_then(|it| match durability {
        Durability::Disk => (it.capacity_bytes > 0).then_some(it.room_bytes),
        Durability::Memory => it.memory_room_bytes,
    });
    room.unwrap_or(u64::MAX)
}

fn give_up(step: &mut Step, lots: &[(Lot, Surplus)]) {
    let leases = Vec::from_iter(lots.iter().flat_map(|(_, it)| &it.leases).copied());
    if !leases.is_empty() {
        step.propose(Pending::Nothing, Command::Yield(leases));
    }
    let archived =
        Vec::from_iter(lots.iter().filter(|(_, it)| it.has_archived).map(|(lot, _)| lot.model.clone()));
    if !archived.is_empty() {
        let is_known = step.catalog.feature_level() >= FeatureLevel::SECOND;
        step.propose(
            Pending::Nothing,
            if is_known { Command::YieldArchivesOf(archived) } else { Command::YieldArchives },
        );
    }
}
