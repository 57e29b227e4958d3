//! Having silent leases, and versions that only an archive keeps, yield their room to a publish or to repair.
//!
//! Yielding deletes versions. So nothing yields unless the publish could then fit, by an upper bound on the room and a
//! lower bound on its need, and the publisher's own models go first. `journal/yielding-room.md` has the reasons.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use reshard_base::{FeatureLevel, NodeId, Scope};
use reshard_plan::MAX_EXTENT_BYTES;

use super::{Pending, Step, holds::Holds, nodes::Nodes, predecessor, publishing::Publishes};
use crate::{
    Durability, ExtentId, HoldId, Tenure, Time,
    catalog::{Command, Version},
    message::Lack,
    sizing::max_file_bytes,
};

/// How long the stores may take to free a version that has yielded, and to say so.
const FREED_WITHIN: Duration = Duration::from_secs(5);
/// How long the first rank that lacks room waits for the others to say what they lack.
const RANKS_ASK_WITHIN: Duration = Duration::from_secs(4);
/// What a rank has said counts for this long. It asks again sooner.
const LACK_LASTS: Duration = Duration::from_secs(8);

/// A store compacts a chain of short deltas less often than this.
const DELTAS_PER_BASE: u64 = 16;

/// What could go of one model.
#[derive(Default)]
struct Surplus {
    leases: Vec<HoldId>,
    has_archived: bool,
    /// The most that each store frees if those yield.
    bytes_now: BTreeMap<NodeId, u64>,
    /// The same for the versions that go once reads have ended or fallen silent, and later versions are saved.
    bytes_later: BTreeMap<NodeId, u64>,
}

/// What the ranks of one publish lack.
#[derive(Debug)]
struct Need {
    sequence: u64,
    since: Time,
    by_rank: BTreeMap<u32, (Time, u64)>,
}

#[derive(Debug, Default)]
pub(super) struct Room {
    /// By group.
    needs: BTreeMap<u64, Need>,
    /// Until then the room of what yielded last is on its way.
    freeing_until: Time,
}

impl Room {
    /// Has as few models yield as may be enough. It tells whether the publish should go on waiting.
    pub fn make(
        &mut self,
        step: &mut Step,
        (nodes, holds, publishes): (&Nodes, &Holds, &Publishes),
        (group, scope): (u64, &Scope),
        lack: Lack,
    ) -> bool {
        if step.catalog.groups.get(&group).is_some_and(|it| it.ended.is_some()) {
            return false;
        }
        let own = step.catalog.groups.get(&group).map(|it| it.sealed.model.as_str());
        let (bytes, have_all_asked) = self.note_lack(step, publishes, group, &lack);
        if step.now < self.freeing_until {
            return true;
        }
        let (lack, mut models) = (Lack { bytes, ..lack }, Vec::from_iter(surplus(step, holds)));
        let all = models.iter().flat_map(|(_, it)| [&it.bytes_now, &it.bytes_later]);
        if models.is_empty() || !may_fit(step, nodes, &lack, all) {
            return false;
        }
        models.retain(|(_, it)| have_all_asked && !it.bytes_now.is_empty());
        models.sort_by_cached_key(|(name, it)| {
            (Some(*name) != own, !scope.has(name), Reverse(it.bytes_now.values().sum::<u64>()))
        });
        let is_enough =
            |count: &usize| may_fit(step, nodes, &lack, models[..*count].iter().map(|(_, it)| &it.bytes_now));
        if let Some(count) = (1..=models.len()).find(is_enough) {
            self.freeing_until = step.now + FREED_WITHIN;
            give_up(step, &models[..count]);
        }
        true
    }

    /// The same for a copy that repair can place nowhere. What yields must free as much on the store as the extent has added,
    /// and a store without the chain must then have room for its base.
    pub fn make_for_copy(
        &mut self,
        step: &mut Step,
        (nodes, holds): (&Nodes, &Holds),
        extent: ExtentId,
        store: NodeId,
    ) {
        let (catalog, publish) = (step.catalog, extent.publish);
        let Some(Version { info, extents, .. }) =
            catalog.version_of(publish).filter(|_| step.now >= self.freeing_until)
        else {
            return;
        };
        let [added, whole] =
            [info.stored_bytes().unwrap_or(info.bytes), info.bytes].map(|it| it / extents.len() as u64);
        let has_chain = nodes.inventory(step, store).is_some_and(|has| {
            predecessor::ancestors(catalog, extent).iter().any(|it| has.sound.contains(*it))
        });
        let base =
            if has_chain { 0 } else { whole.saturating_sub(room_of(step, nodes, store, info.durability)) };
        let needed = added.max(base);
        let freed = |(_, it): &(_, Surplus)| it.bytes_now.get(&store).copied().unwrap_or(0);
        let mut models = Vec::from_iter(surplus(step, holds).into_iter().filter(|it| freed(it) > 0));
        models.sort_by_key(|it| (Some(it.0) != catalog.model_of(publish), Reverse(freed(it))));
        if let Some(count) =
            (1..=models.len()).find(|count| models[..*count].iter().map(freed).sum::<u64>() >= needed)
        {
            self.freeing_until = step.now + FREED_WITHIN;
            give_up(step, &models[..count]);
        }
    }

    /// Gives what all ranks lack together, and whether any that hasn't said so is no longer waited for.
    fn note_lack(&mut self, step: &Step, publishes: &Publishes, id: u64, lack: &Lack) -> (u64, bool) {
        let groups = &step.catalog.groups;
        self.needs.retain(|id, need| {
            groups.get(id).is_some_and(|it| it.ended.is_none() && it.committed == need.sequence)
        });
        let Some(group) = groups.get(&id) else { return (lack.bytes, true) };
        let (sequence, ranks) = (group.committed, 0..group.sealed.tokens.len() as u32);
        let need =
            self.needs.entry(id).or_insert(Need { sequence, since: step.now, by_rank: BTreeMap::new() });
        need.by_rank.insert(lack.rank, (step.now, lack.bytes));
        let open = publishes.open_in(step.catalog, id);
        let is_storing = |rank: &u32| ranks.contains(rank) && open.is_none_or(|it| !it.has_closed(*rank));
        need.by_rank.retain(|rank, (asked, _)| is_storing(rank) && step.now <= *asked + LACK_LASTS);
        let have_all_asked = ranks.clone().filter(is_storing).all(|rank| need.by_rank.contains_key(&rank));
        let bytes = need.by_rank.values().map(|(_, bytes)| *bytes).fold(0, u64::saturating_add);
        (bytes, have_all_asked || step.now >= need.since + RANKS_ASK_WITHIN)
    }
}

/// By model, the versions that only leases, the archive or saving keep.
fn surplus<'a>(step: &Step<'a>, holds: &Holds) -> BTreeMap<&'a str, Surplus> {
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
    let mut models = BTreeMap::<_, Surplus>::new();
    let mut last = None;
    for ((name, number), leases) in versions {
        let (model, surplus) = (&catalog.models[name], models.entry(name).or_default());
        let may_yield = !model.keeps(number) && leases.iter().all(|id| holds.is_silent(step, *id));
        if may_yield {
            surplus.leases.extend(leases);
            surplus.has_archived |= model.kept_only_for_archive().any(|kept| kept == number);
        }
        let version = &model.versions[&number];
        let chain = (name, may_yield, version.info.layout);
        let steps =
            last.replace((chain, number)).filter(|(it, _)| *it == chain).map(|(_, last)| number - last);
        add_bytes(if may_yield { &mut surplus.bytes_now } else { &mut surplus.bytes_later }, version, steps);
    }
    models
}

/// Adds the most that deleting a version frees on each store. A delta may take its base with it.
///
/// If it is so many `steps` after one that has been counted, that base has been too. Each step then adds a delta, and its share of
/// later bases: a store writes one for every so many deltas, or once they are as long.
fn add_bytes(by_store: &mut BTreeMap<NodeId, u64>, version: &Version, steps: Option<u64>) {
    let mut counts = BTreeMap::<NodeId, u64>::new();
    version
        .extents
        .iter()
        .flat_map(|placed| placed.stores())
        .for_each(|id| *counts.entry(id).or_default() += 1);
    let files = 1 + u64::from(version.extents.iter().any(|placed| placed.is_delta));
    for (store, count) in counts {
        let bytes = version.info.bytes.min(count * MAX_EXTENT_BYTES as u64);
        let whole = max_file_bytes(bytes, count);
        let step = version.info.stored_bytes().map(|it| 2 * it + whole / DELTAS_PER_BASE);
        let own = step.zip(steps).map_or(u64::MAX, |(bytes, steps)| bytes.saturating_mul(steps));
        *by_store.entry(store).or_default() += own.min(files * whole);
    }
}

/// Whether the stores would have room for all that is lacking, and enough hosts for the refused extent. A store that is
/// silent, or doesn't say how much it has, may have any amount.
fn may_fit<'a>(
    step: &Step,
    nodes: &Nodes,
    lack: &Lack,
    freed: impl Iterator<Item = &'a BTreeMap<NodeId, u64>> + Clone,
) -> bool {
    let (mut total, mut hosts) = (0, BTreeSet::new());
    for (id, store) in step
        .catalog
        .stores
        .iter()
        .filter(|(id, it)| !it.draining && !nodes.is_lost(step, **id) && !lack.silent.contains(&it.host))
    {
        let room = freed
            .clone()
            .filter_map(|it| it.get(id).copied())
            .fold(room_of(step, nodes, *id, lack.durability), u64::saturating_add);
        let capacity = nodes.standing(step, *id).map(|it| it.capacity_bytes);
        let room = room
            .min(capacity.filter(|it| *it > 0 && lack.durability == Durability::Disk).unwrap_or(u64::MAX));
        total = room.saturating_add(total);
        hosts.extend(
            (room >= lack.extent_bytes && !lack.holders.contains(&store.host)).then_some(&store.host),
        );
    }
    total >= lack.bytes && hosts.len() >= lack.copies as usize
}

pub(super) fn room_of(step: &Step, nodes: &Nodes, store: NodeId, durability: Durability) -> u64 {
    let room = nodes.standing(step, store).and_then(|it| match durability {
        Durability::Disk => (it.capacity_bytes > 0).then_some(it.room_bytes),
        Durability::Memory => it.memory_room_bytes,
    });
    room.unwrap_or(u64::MAX)
}

fn give_up(step: &mut Step, models: &[(&str, Surplus)]) {
    let leases = Vec::from_iter(models.iter().flat_map(|(_, it)| &it.leases).copied());
    if !leases.is_empty() {
        step.propose(Pending::Nothing, Command::Yield(leases));
    }
    let archived =
        Vec::from_iter(models.iter().filter(|(_, it)| it.has_archived).map(|(name, _)| name.to_string()));
    if !archived.is_empty() {
        let is_known = step.catalog.feature_level() >= FeatureLevel::SECOND;
        step.propose(
            Pending::Nothing,
            if is_known { Command::YieldArchivesOf(archived) } else { Command::YieldArchives },
        );
    }
}
