//! Who is alive, what each store has, and who reads what.

mod places;
mod replacements;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use reshard_base::{
    Error, NodeId, Result, Scope,
    timing::{INVENTORY_TRAILS, NODE_DEAD_AFTER, STORE_LOST_AFTER, STORES_REPORT_WITHIN},
};

use super::{Pending, Step, hosts::Hosts, predecessor, repair::placement};
use reshard_base::metered::{Metered, note_scan};
use reshard_catalog::Command;
use reshard_wire::{
    DiskTrouble, Durability, ExtentId, FeatureLevels, Holders, Inventory, Peer, Place, PublishId, Standing,
    Time, Usage,
    change::Change,
    message::{Guidance, Heartbeat},
    placement::{StoreEntry, Stores},
};

/// A store is asked for its inventory again after this long, although it sends each change by itself.
const INVENTORY_LASTS: Duration = Duration::from_secs(15);
/// How long a store's word is kept. By then it has sent a newer inventory, or counts as dead.
const WORD_KEPT_FOR: Duration = INVENTORY_TRAILS.saturating_add(NODE_DEAD_AFTER.saturating_mul(2));
/// A node that is silent for this long is forgotten.
const FORGET_AFTER: Duration = Duration::from_secs(120);

/// What a store has of an extent, best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Has {
    Sound,
    Damaged,
    /// Perhaps the base or some of the deltas, as an absent holder or one of its stand-ins.
    Part,
    /// Files without a header, of which one may be the extent.
    Nameless,
}

/// A store that repair may get some of an extent from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Source {
    pub store: NodeId,
    pub has: Has,
    /// See [`Node::steady_since`]. What the store couldn't give before then proves nothing.
    steady_since: Time,
}

#[derive(Debug, Default)]
pub(super) struct Node {
    pub address: String,
    pub host: String,
    pub place: Place,
    pub version: String,
    pub feature_levels: FeatureLevels,
    pub usage: Usage,
    pub unready: bool,
    pub scrub_overdue: bool,
    pub credentials: reshard_wire::Credentials,
    pub disk_trouble: Option<DiskTrouble>,
    /// Whether it runs as a store now. A store's folder may be started again without `--store`.
    pub store: bool,
    pub standing: Standing,
    /// When this leader first heard from the store's present process.
    process_since: Time,
    /// Since when it has had that process, and its disk has neither stopped working nor come back.
    steady_since: Time,
    heard: Time,
    /// When that process was heard the time before. A node sends one heartbeat at a time, so its last is newer than this.
    heard_before: Option<Time>,
    heard_as_store: Option<Time>,
    inventory: Option<Inventory>,
    inventory_heard: Time,
}

impl Node {
    /// Keeps the newest inventory, and none if a newer one has gone to another leader.
    fn note_inventory(&mut self, step: &Step, new: Option<Inventory>) {
        self.inventory.take_if(|old| old.generation.is_before(self.standing.reported));
        let is_late = |new: &Inventory| {
            self.inventory.as_ref().is_some_and(|old| new.generation.is_before(old.generation))
        };
        if let Some(new) = new.filter(|new| !is_late(new)) {
            (self.inventory, self.inventory_heard) = (Some(new), step.now);
        }
    }

    /// A store whose disk hangs or fails counts as silent, so that its copies are made again elsewhere.
    fn is_a_working_store(&self) -> bool {
        self.store && !self.disk_trouble.as_ref().is_some_and(DiskTrouble::stops_the_store)
    }

    fn disk_fails(&self) -> bool {
        self.disk_trouble.as_ref().is_some_and(|trouble| trouble.failure.is_some())
    }

    /// Whether this node, whose id is `id`, may have the holder's disk. A store that loses its record gets a new id.
    fn has_disk_of(&self, step: &Step, id: NodeId, holder: NodeId) -> bool {
        holder == id || step.catalog.stores.get(&holder).is_some_and(|store| store.address == self.address)
    }

    /// The deltas that the manifests expect of this store and that it can't rebuild, if it has asked.
    fn lacking(&self, step: &Step, id: NodeId) -> Option<Vec<ExtentId>> {
        let inventory = self.inventory.as_ref().filter(|inventory| inventory.asks_what_it_lacks)?;
        let is_here = |holder: &NodeId| self.has_disk_of(step, id, *holder);
        let held = step
            .catalog
            .extents()
            .filter(|(_, placed)| placed.is_delta && placed.holders.iter().any(is_here));
        Some(held.map(|(extent, _)| extent).filter(|extent| !inventory.sound.contains(*extent)).collect())
    }
}

/// A store's word that it has something.
#[derive(Clone, Copy, Debug)]
struct Vouched {
    asked: Time,
    answered: Time,
}

#[derive(Debug)]
pub(super) struct Nodes {
    pub heard: Metered<NodeId, Node>,
    started: Time,
    /// How long earlier leaders hadn't heard from each silent store, by the word of the others.
    earlier_silences: BTreeMap<NodeId, Duration>,
    /// The stores that counted as dead at the last tick, so that no heartbeat has to look at all.
    silent: Vec<NodeId>,
    /// The process of each store on trial, and when this leader first heard from it.
    on_trial: BTreeMap<NodeId, (u64, Time)>,
    /// The last few commits, and the last few copies that repair has made. Inventories may not have them yet.
    committed: BTreeMap<PublishId, Vouched>,
    copied: BTreeMap<(ExtentId, NodeId), Vouched>,
    /// The stores whose registration is on its way through the log.
    registering: BTreeSet<NodeId>,
    /// See [`Self::is_disputed`].
    disputed: BTreeSet<NodeId>,
    pub hosts: Hosts,
}

impl Nodes {
    pub fn new(term: u64, now: Time) -> Self {
        let (heard, earlier_silences, committed, copied) = Default::default();
        Self {
            on_trial: BTreeMap::new(),
            silent: Vec::new(),
            registering: BTreeSet::new(),
            disputed: BTreeSet::new(),
            heard,
            started: now,
            earlier_silences,
            committed,
            copied,
            hosts: Hosts::new(term, now),
        }
    }

    pub fn heartbeat(&mut self, step: &mut Step, mut beat: Heartbeat) -> Result<Guidance> {
        let catalog = step.catalog;
        catalog.feature_level.map_or(Ok(()), |level| beat.condition.feature_levels.check(level))?;
        self.check_replacement(step, &beat)?;
        self.note_earlier_silences(step, &beat);
        let silences = if beat.store { self.silences(step) } else { BTreeMap::new() };
        let known =
            self.heard.get(&beat.peer.id).filter(|node| node.standing.process == beat.standing.process);
        let heard_before = known.map(|node| node.heard);
        let node = self.heard.entry(beat.peer.id).or_default();
        let of_models = self.hosts.heartbeat(step, &mut beat);
        (node.address, node.host) = (beat.peer.address.clone(), beat.host.clone());
        (node.heard_before, node.heard, node.usage) = (heard_before, step.now, beat.usage);
        (node.unready, node.store) = (beat.condition.unready, beat.store);
        let has_new_place = std::mem::replace(&mut node.place, beat.place.clone()) != beat.place;
        node.feature_levels = beat.condition.feature_levels;
        node.credentials = *beat.condition.credentials.unwrap_or_default();
        node.version = beat.condition.version;
        node.scrub_overdue = beat.condition.scrub_overdue;
        let before = (node.is_a_working_store(), node.standing.process, node.standing.disk_failures);
        node.disk_trouble = beat.condition.disk_trouble.map(|trouble| *trouble);
        if before != (node.is_a_working_store(), beat.standing.process, beat.standing.disk_failures) {
            node.steady_since = step.now;
        }
        if node.is_a_working_store() {
            node.heard_as_store = Some(step.now);
        }
        // A new process may run on an older disk, so nothing that the last one said counts for it.
        if node.standing.process != beat.standing.process {
            (node.inventory, node.process_since) = (None, step.now);
        }
        node.standing = *beat.standing;
        let is_due_on_disk =
            |publish| catalog.version_of(publish).is_some_and(|it| it.info.durability == Durability::Disk);
        beat.inventory.iter_mut().for_each(|inventory| inventory.demote(is_due_on_disk));
        node.note_inventory(step, beat.inventory);
        let outdated = node.inventory.is_none() || step.now > node.inventory_heard + INVENTORY_LASTS;

        let registered = catalog.stores.get(&beat.peer.id);
        let current = registered.is_some_and(|store| {
            let has_moved = has_new_place && store.place != node.place;
            store.address == node.address && store.host == node.host && !has_moved
        }) && !catalog.displaced.contains(&beat.peer.id)
            && (node.standing.is_stopping || !catalog.restarting.contains(&beat.peer.id));
        let store = beat.peer.id;
        if beat.store && !current && self.registering.insert(store) {
            note_move(step, &beat.peer);
            let (peer, place) = (beat.peer.clone(), self.place_for(step, store));
            step.propose(Pending::Register(store), Command::RegisterStore { peer, host: beat.host, place });
        }
        let node = &self.heard[&store];
        let publishes = node.inventory.as_ref().map(Inventory::publishes).unwrap_or_default();
        let is_open = |group: &u64| catalog.groups.get(group).is_some_and(|group| group.ended.is_none());
        let groups = publishes.iter().map(|publish| publish.group).collect();
        Ok(Guidance {
            far_bases: self.hosts.far_bases(step, &groups),
            lacks_far_bases: beat.store && step.now <= self.started + STORES_REPORT_WITHIN,
            send_inventory: beat.store && outdated,
            free: publishes.iter().copied().filter(|publish| catalog.is_dead(*publish)).collect(),
            lacking: node.lacking(step, beat.peer.id),
            silences,
            open_groups: groups.into_iter().filter(is_open).collect(),
            last_plain_group: step.catalog.last_plain_group,
            nodes: self.heard.len() as u32,
            ..of_models
        })
    }

    /// Without this, every election would put repair off anew. Only a first heartbeat repeats an earlier leader's word.
    fn note_earlier_silences(&mut self, step: &Step, beat: &Heartbeat) {
        if !self.heard.contains_key(&beat.peer.id) && step.now <= self.started + NODE_DEAD_AFTER {
            for (store, silence) in &beat.standing.silences {
                let earlier = self.earlier_silences.entry(*store).or_default();
                *earlier = STORE_LOST_AFTER.min(*silence).max(*earlier);
            }
        }
    }

    /// The stores that count as dead, or that did for an earlier leader and haven't been heard since.
    fn silences(&self, step: &Step) -> BTreeMap<NodeId, Duration> {
        let suspects = self.silent.iter().chain(self.earlier_silences.keys());
        let known = suspects.filter(|id| step.catalog.stores.contains_key(id));
        let all = known.map(|id| (*id, self.silence(step, *id) + self.earlier_silence(*id)));
        all.filter(|(_, silence)| *silence > NODE_DEAD_AFTER).collect()
    }

    fn earlier_silence(&self, id: NodeId) -> Duration {
        let is_unheard = self.heard.get(&id).is_none_or(|node| node.heard_as_store.is_none());
        self.earlier_silences.get(&id).copied().filter(|_| is_unheard).unwrap_or_default()
    }

    pub fn registered(&mut self, id: NodeId) {
        self.registering.remove(&id);
    }

    pub fn forget(&mut self, id: NodeId) {
        self.heard.remove(&id);
        self.on_trial.remove(&id);
        self.hosts.forget(id);
    }

    /// Notes a commit whose holders were `asked` to confirm it at that time.
    pub fn note_commit(&mut self, step: &Step, publish: PublishId, asked: Time) {
        self.committed.insert(publish, Vouched { asked, answered: step.now });
    }

    /// Notes a copy that a store was `asked` to make at that time.
    pub fn note_copy(&mut self, step: &Step, extent: ExtentId, store: NodeId, asked: Time) {
        self.copied.insert((extent, store), Vouched { asked, answered: step.now });
    }

    pub fn tick(&mut self, step: &mut Step) {
        self.review_places(step);
        let stores = step.catalog.stores.keys().copied();
        self.silent = stores.filter(|id| self.silence(step, *id) > NODE_DEAD_AFTER).collect();
        self.committed.retain(|_, word| step.now <= word.answered + WORD_KEPT_FOR);
        self.copied.retain(|_, word| step.now <= word.answered + WORD_KEPT_FOR);
        self.heard.retain(|id, node| {
            if step.now > node.heard + FORGET_AFTER {
                self.hosts.forget(*id);
            } else if step.now > node.heard + NODE_DEAD_AFTER {
                self.hosts.retire(*id);
            }
            step.now <= node.heard + FORGET_AFTER
        });
        self.hosts.tick(step);
    }

    /// A running store would register again at once.
    pub fn check_change(&self, step: &Step, change: &Change) -> Result<()> {
        match change {
            Change::RemoveNode(id) if self.is_storing(step, *id) => {
                Err(Error::conflict(format!("store {id} was running a moment ago; stop it, then try again")))
            }
            _ => Ok(()),
        }
    }

    /// How long this leader hasn't heard from the node as a store.
    pub fn silence(&self, step: &Step, id: NodeId) -> Duration {
        // Every walk over the stores asks this.
        note_scan(1);
        let heard = self.heard.get(&id).and_then(|node| node.heard_as_store);
        step.now.saturating_sub(heard.unwrap_or(self.started))
    }

    /// Whether this leader has heard from the node lately.
    pub fn is_alive(&self, step: &Step, id: NodeId) -> bool {
        self.heard.get(&id).is_some_and(|node| step.now <= node.heard + NODE_DEAD_AFTER)
    }

    /// Whether the node is alive, and runs as a store.
    pub fn is_storing(&self, step: &Step, id: NodeId) -> bool {
        self.is_alive(step, id) && self.heard[&id].is_a_working_store()
    }

    /// Whether the store works, by a heartbeat that it made after this time.
    pub fn has_stored_since(&self, step: &Step, id: NodeId, since: Time) -> bool {
        self.is_storing(step, id) && !self.heard[&id].unready && self.heard[&id].heard_before >= Some(since)
    }

    /// Whether this leader first heard of the node's present process after this time.
    pub fn has_started_since(&self, id: NodeId, since: Time) -> bool {
        self.heard.get(&id).is_some_and(|node| node.process_since > since)
    }

    /// Whether the store says that its disk is slow or hangs.
    pub fn has_disk_trouble(&self, id: NodeId) -> bool {
        self.heard.get(&id).is_some_and(|node| node.disk_trouble.is_some())
    }

    /// Whether another store has taken this silent one's address, as after a wipe. A store that has moved there from
    /// elsewhere shows nothing of this one's disk.
    pub fn is_replaced(&self, step: &Step, id: NodeId) -> bool {
        let (stores, displaced) = (&step.catalog.stores, &step.catalog.displaced);
        let successor = |address: &str| {
            let mut there =
                stores.iter().filter(|(other, store)| store.address == address && !displaced.contains(other));
            there.any(|(other, _)| self.is_storing(step, *other))
        };
        self.silence(step, id) > NODE_DEAD_AFTER
            && !displaced.contains(&id)
            && stores.get(&id).is_some_and(|store| successor(&store.address))
    }

    /// Whether to give up on the store's copies. What earlier leaders saw counts once it has had time to find this one.
    pub fn is_lost(&self, step: &Step, id: NodeId) -> bool {
        let silence = self.silence(step, id);
        silence > NODE_DEAD_AFTER && silence + self.earlier_silence(id) > STORE_LOST_AFTER
            || self.is_replaced(step, id)
    }

    /// Whether the store's last inventory is without this extent, and its present process hasn't just vouched for it.
    pub fn lacks(&self, id: NodeId, extent: ExtentId) -> bool {
        let Some(node) = self.heard.get(&id) else { return false };
        let words = || self.committed.get(&extent.publish).into_iter().chain(self.copied.get(&(extent, id)));
        let outweighs_inventory = |word: &Vouched| {
            word.asked >= node.process_since
                && node.heard_before.is_none_or(|before| before <= word.answered + INVENTORY_TRAILS)
        };
        node.inventory.as_ref().is_some_and(|has| {
            !has.sound.contains(extent) && (has.damaged.contains(extent) || !words().any(outweighs_inventory))
        })
    }

    /// How a store that runs is doing.
    pub fn standing(&self, step: &Step, id: NodeId) -> Option<&Standing> {
        self.heard.get(&id).filter(|_| self.is_storing(step, id)).map(|node| &node.standing)
    }

    /// The publishes that have ended, and whose room a store that runs doesn't count yet.
    pub fn freeing(&self, step: &Step, id: NodeId) -> impl Iterator<Item = PublishId> + use<> {
        let mut publishes = self.inventory(step, id).map(Inventory::publishes).unwrap_or_default();
        publishes.retain(|publish| step.catalog.is_dead(*publish));
        let freed = self.standing(step, id).into_iter().flat_map(|standing| &standing.freeing);
        publishes.extend(freed.filter(|publish| step.catalog.is_dead(**publish)));
        publishes.into_iter()
    }

    pub fn is_short_of_room(&self, step: &Step, id: NodeId) -> bool {
        self.standing(step, id).is_some_and(|standing| standing.is_short)
            || self.refusal(step, id, &Scope::ALL).is_some()
    }

    /// Why the store has refused a publish, unless that model has had a version since, or is gone.
    pub fn refusal(&self, step: &Step, id: NodeId, scope: &Scope) -> Option<String> {
        self.standing(step, id)?.refusals.iter().find_map(|(publish, reason)| {
            let name = &step.catalog.groups.get(&publish.group)?.sealed.model;
            let model = step.catalog.models.get(name).filter(|model| !model.removed && scope.has(name))?;
            // It stood by for an older group, which goes on.
            if model.group.is_some_and(|open| open < publish.group) {
                return None;
            }
            // The newest version won't tell, since a revert or a removal makes that an older publish.
            let mut groups =
                step.catalog.groups.range(publish.group..).filter(|(_, it)| it.sealed.model == *name);
            let is_overtaken = groups.any(|(id, it)| {
                it.committed > if *id == publish.group && !publish.is_origin() { publish.sequence } else { 0 }
            });
            (!is_overtaken).then(|| format!("has refused a version of model {name:?}: {reason}"))
        })
    }

    /// Whether this leader may not have heard yet what the store has. A first heartbeat may be older than the last
    /// leader's last commit.
    pub fn is_awaited(&self, step: &Step, id: NodeId) -> bool {
        match self.heard.get(&id) {
            None => self.silence(step, id) <= STORES_REPORT_WITHIN && !self.is_replaced(step, id),
            Some(node) => {
                self.is_storing(step, id) && (node.inventory.is_none() || node.heard_before.is_none())
            }
        }
    }

    /// Whether the store has sent an inventory, even if that doesn't count because of its disk.
    pub fn has_reported(&self, id: NodeId) -> bool {
        self.heard.get(&id).is_some_and(|node| node.inventory.is_some())
    }

    /// Whether the store lists this copy on a disk that fails or hangs. One that is only read-only, or very slow, still
    /// gives it.
    pub fn may_serve(&self, step: &Step, id: NodeId, extent: ExtentId) -> bool {
        self.is_alive(step, id)
            && self.heard[&id].disk_trouble.as_ref().is_some_and(DiskTrouble::stops_the_store)
            && self.has_reported(id)
            && !self.lacks(id, extent)
    }

    /// Whether this copy is known to be readable now.
    pub fn serves(&self, step: &Step, id: NodeId, extent: ExtentId) -> bool {
        // A holder that a store stood in for has had no part in the commit.
        let has_vouched = || !placement(step, extent).is_some_and(|placed| placed.is_absent(id));
        let has_it = |has: &Inventory| has.sound.contains(extent) || !self.lacks(id, extent) && has_vouched();
        self.inventory(step, id).is_some_and(has_it)
    }

    /// The last inventory of a store that runs.
    pub fn inventory(&self, step: &Step, id: NodeId) -> Option<&Inventory> {
        self.heard.get(&id).filter(|_| self.is_storing(step, id))?.inventory.as_ref()
    }

    /// Whether this leader knows all that is left of an extent with these holders. A holder that is silent here may
    /// still be running with a damaged copy, so only its successor's word settles that. The same goes for a stand-in, and for
    /// the stores that have what its delta rests on. Repair may have moved a saved version away from any silent store, so
    /// each of those counts too, until it is drained.
    pub fn have_all_reported(&self, step: &Step, extent: ExtentId, holders: Holders) -> bool {
        let mut named = predecessor::stores_with_parts(step.catalog, extent);
        named.extend(holders);
        if step.catalog.is_acknowledged(extent.publish) {
            named.extend(step.catalog.stores.iter().filter(|(_, store)| !store.draining).map(|(id, _)| *id));
        }
        let is_gone =
            |id| if named.contains(&id) { self.is_replaced(step, id) } else { self.is_lost(step, id) };
        let has_told_all = |id| self.inventory(step, id).is_some_and(|inventory| !inventory.is_partial);
        step.catalog.stores.keys().all(|id| has_told_all(*id) || is_gone(*id))
    }

    /// Whether a store has files that repair doesn't know of yet. Any may be a copy, even if the store is no holder.
    pub fn may_hide_copies(&self, step: &Step) -> bool {
        let stores = &step.catalog.stores;
        let is_unlisted =
            |id| self.inventory(step, id).is_some_and(|has| has.is_partial || !stores.contains_key(&id));
        self.heard.keys().chain(stores.keys()).any(|id| self.is_awaited(step, *id) || is_unlisted(*id))
    }

    /// The running stores that may have some of an extent, best first. A copy that has moved away counts too.
    pub fn sources(&self, step: &Step, extent: ExtentId, holders: Holders) -> Vec<Source> {
        let others = step.catalog.stores.keys().copied().filter(|id| !holders.contains(id));
        let parts = predecessor::stores_with_parts(step.catalog, extent);
        let source = |store| {
            note_scan(1);
            let has_a_holders_disk =
                || holders.iter().any(|it| self.heard[&store].has_disk_of(step, store, *it));
            // A disk that has turned read-only may still give every byte.
            let failing =
                self.heard.get(&store).filter(|node| node.disk_fails() && self.is_alive(step, store));
            let has = match self.inventory(step, store).or_else(|| failing?.inventory.as_ref()) {
                _ if holders.contains(&store) && self.serves(step, store, extent) => Has::Sound,
                Some(inventory) if inventory.sound.contains(extent) => Has::Sound,
                Some(inventory) if inventory.unlisted.contains(extent) => Has::Sound,
                Some(inventory) if inventory.damaged.contains(extent) => Has::Damaged,
                Some(_) if parts.contains(&store) => Has::Part,
                Some(inventory) if inventory.nameless => Has::Nameless,
                // It may have what the extent rests on.
                Some(inventory) if inventory.asks_what_it_lacks && has_a_holders_disk() => Has::Nameless,
                _ => return None,
            };
            Some(Source { store, has, steady_since: self.heard[&store].steady_since })
        };
        let mut sources: Vec<_> = holders.into_iter().chain(others).filter_map(source).collect();
        // A delta that has lost its base can be mended from a store that an earlier version has moved to.
        if !sources.is_empty() && sources.iter().all(|source| source.has != Has::Sound) {
            let ancestors = predecessor::ancestors(step.catalog, extent);
            for &store in step.catalog.stores.keys() {
                // A copy in quarantine may give every byte, with its parity or beside another.
                let has_one = |has: &Inventory| {
                    let lists = [&has.sound, &has.unlisted, &has.damaged];
                    ancestors.iter().any(|it| lists.iter().any(|list| list.contains(*it)))
                };
                if self.inventory(step, store).is_some_and(has_one)
                    && sources.iter().all(|it| it.store != store)
                {
                    sources.push(Source {
                        store,
                        has: Has::Part,
                        steady_since: self.heard[&store].steady_since,
                    });
                }
            }
        }
        sources.sort_by_key(|source| (source.has, self.has_disk_trouble(source.store)));
        sources
    }

    /// The stores for writers. A new leader gives them time to report before it calls them dead.
    pub fn stores(&self, step: &Step) -> Stores {
        // A store may still be reporting to the last leader, which has yet to learn that it is deposed.
        let may_report = |id: NodeId| {
            !self.heard.contains_key(&id) && self.earlier_silence(id).is_zero() && self.is_awaited(step, id)
        };
        let open = step.catalog.stores.iter().filter(|(_, store)| !store.draining);
        let entries = open.map(|(id, store)| StoreEntry {
            peer: Peer { id: *id, address: store.address.clone() },
            host: store.host.clone(),
            place: store.place.clone(),
            alive: self.silence(step, *id) <= NODE_DEAD_AFTER || may_report(*id),
            process: self.heard.get(id).map_or(0, |node| node.standing.process),
        });
        Stores(entries.collect())
    }
}

/// Comes before a store is registered again. If it has moved, it must not pass for the successor of the stores that were there.
fn note_move(step: &mut Step, peer: &Peer) {
    let catalog = step.catalog;
    let Some(known) = catalog.stores.get(&peer.id) else { return };
    let there = catalog.stores.iter().filter(|(id, store)| **id != peer.id && store.address == peer.address);
    let others = Vec::from_iter(there.map(|(id, _)| *id));
    if (known.address != peer.address || catalog.displaced.contains(&peer.id)) && !others.is_empty() {
        step.propose(Pending::Nothing, Command::Displace(others));
    }
}
