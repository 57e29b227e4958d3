//! Freeing what stores keep of live versions although no manifest names it: copies that repair or a drain has
//! moved, a writer's third copies, the deltas of stand-ins that are no longer named, and files that have lost their headers.
//!
//! | Step | What it rules out |
//! |---|---|
//! | All holders read their copies back. | The surplus copy is the only good one. A damaged holder is mended from it. |
//! | An entry passes through the log. | This leader is deposed, or an earlier leader's move is still on its way. |
//! | The order is checked again as it is handed out. | The copy has moved back, or a repair is moving it back. |
//! | The store checks the order against its [`Ledger`](reshard_wire::Ledger). | The order was overtaken by a later repair. |

use std::{
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
    time::Duration,
};

use reshard_base::{NodeId, Result, timing::NODE_DEAD_AFTER};

use super::{
    Pending, Step,
    nodes::Nodes,
    publishing::Publishes,
    repair::{Repair, order_copy, placement},
};
use reshard_catalog::Command;
use reshard_wire::{Discard, ExtentId, Generation, Holders, Inventory, PublishId, Time};

/// How often the stores' inventories are searched for surplus.
const SCAN_EVERY: Duration = Duration::from_secs(1);
/// How long a surplus copy is left alone, for the readers that are pulling by an older manifest.
const GRACE: Duration = Duration::from_secs(2);
/// How long the holders' checks stay good enough to free a copy on. After that, the work starts again.
const CHECK_LASTS: Duration = Duration::from_secs(5);
/// The most extents whose holders are reading them back at a time.
const CHECKS_AT_ONCE: usize = 8;

/// The reading back of one extent by its holders.
#[derive(Debug)]
struct Check {
    holders: Holders,
    unanswered: usize,
    failed: bool,
}

/// What one store may be told to free.
#[derive(Debug, Default)]
struct Plan {
    generation: Generation,
    extents: Vec<ExtentId>,
    nameless: bool,
}

#[derive(Debug, Default)]
pub(super) struct Surplus {
    next_scan: Time,
    /// The extents that some store has a surplus copy of, each with the time of its next check.
    due: BTreeMap<ExtentId, Time>,
    /// The extents whose check was due at the last scan, and hasn't begun.
    queue: Vec<ExtentId>,
    checking: BTreeMap<ExtentId, Check>,
    /// The holders that have passed a check, and when.
    checked: BTreeMap<ExtentId, (Holders, Time)>,
    /// For each store with nameless files, when it first reported them, and the extents that it lacked then.
    suspects: BTreeMap<NodeId, (Time, Vec<ExtentId>)>,
    /// The plans that wait for their entry to pass through the log.
    proposed: Option<BTreeMap<NodeId, Plan>>,
    /// The plans that wait for their stores' heartbeats.
    approved: BTreeMap<NodeId, Plan>,
}

impl Surplus {
    pub fn tick(&mut self, step: &mut Step, nodes: &Nodes, publishes: &Publishes) {
        if step.now < self.next_scan {
            return;
        }
        self.next_scan = step.now + SCAN_EVERY;
        self.checked.retain(|_, (_, when)| step.now <= *when + CHECK_LASTS);
        self.suspects.retain(|id, _| nodes.inventory(step, *id).is_some_and(|inventory| inventory.nameless));
        let (mut due, mut plans) = (BTreeMap::new(), BTreeMap::new());
        for &store in step.catalog.stores.keys() {
            let Some(inventory) = nodes.inventory(step, store) else { continue };
            let mut extents = surplus_of(step, store, inventory);
            for extent in &extents {
                due.insert(*extent, self.due.get(extent).copied().unwrap_or(step.now + GRACE));
            }
            extents.retain(|extent| self.checked.contains_key(extent));
            if inventory.nameless {
                self.suspects
                    .entry(store)
                    .or_insert_with(|| (step.now, missing(step, publishes, store, inventory)));
            }
            let nameless = self.may_free_nameless(step, nodes, store);
            if nameless || !extents.is_empty() {
                plans.insert(store, Plan { generation: inventory.generation, extents, nameless });
            }
        }
        self.queue = due.iter().filter(|(_, due)| **due <= step.now).map(|(extent, _)| *extent).collect();
        self.due = due;
        if !plans.is_empty() && self.proposed.is_none() {
            self.proposed = Some(plans);
            // Releasing no hold changes nothing. Unlike a barrier, it comes after every entry that is on its way.
            step.propose(Pending::Surplus, Command::Release(Vec::new()));
        }
        self.start_checks(step, nodes);
    }

    fn start_checks(&mut self, step: &mut Step, nodes: &Nodes) {
        while self.checking.len() < CHECKS_AT_ONCE
            && let Some(extent) = self.queue.pop()
        {
            let Some(holders) = serving_holders(step, nodes, extent) else { continue };
            let Entry::Vacant(entry) = self.checking.entry(extent) else { continue };
            entry.insert(Check { holders, unanswered: holders.len(), failed: false });
            let sources = nodes.sources(step, extent, holders);
            // A check falls due one grace after its copy was seen to be surplus, and later if it is repeated.
            let since = self.due.get(&extent).map_or(step.now, |due| due.saturating_sub(GRACE));
            for holder in holders {
                order_copy(
                    step,
                    Pending::Check(extent),
                    holder,
                    extent,
                    &sources,
                    Some(since),
                    Default::default(),
                );
            }
        }
    }

    /// How many extents have a copy that is yet to be freed.
    pub fn pending(&self) -> usize {
        self.due.len()
    }

    /// Starts an extent's grace afresh. Until its move, it was the new copy that counted as surplus. Earlier checks
    /// are void, even if it has moved back to the holders that passed them.
    pub fn note_move(&mut self, step: &Step, extent: ExtentId) {
        self.checked.remove(&extent);
        self.checking.entry(extent).and_modify(|check| check.failed = true);
        self.queue.retain(|queued| *queued != extent);
        self.due.insert(extent, step.now + GRACE);
    }

    /// Takes a holder's answer to a check.
    pub fn answered(&mut self, step: &mut Step, nodes: &Nodes, extent: ExtentId, result: Result<()>) {
        let check = self.checking.get_mut(&extent).expect("a check stays until all holders have answered");
        check.failed |= result.is_err();
        check.unanswered -= 1;
        if check.unanswered > 0 {
            return;
        }
        if !check.failed {
            self.checked.insert(extent, (check.holders, step.now));
        }
        self.checking.remove(&extent);
        self.queue.retain(|queued| *queued != extent);
        self.due.entry(extent).and_modify(|due| *due = step.now + CHECK_LASTS);
        self.start_checks(step, nodes);
    }

    /// The entry has passed through the log.
    pub fn approve(&mut self) {
        self.approved = self.proposed.take().unwrap_or_default();
    }

    /// What the store whose heartbeat is being answered may free.
    pub fn take_order(&mut self, step: &Step, nodes: &Nodes, repair: &Repair, store: NodeId) -> Discard {
        let Some(Plan { generation, mut extents, nameless }) = self.approved.remove(&store) else {
            return Discard::default();
        };
        extents.retain(|extent| {
            let holders = serving_holders(step, nodes, *extent).filter(|holders| !holders.contains(&store));
            let checked = self.checked.get(extent).map(|(holders, _)| *holders);
            holders.is_some() && holders == checked && !repair.is_copying(*extent)
        });
        extents.retain(|extent| !guards_against_a_rack(step, store, *extent));
        Discard { generation, extents, nameless: nameless && self.may_free_nameless(step, nodes, store) }
    }

    /// A nameless file may hold any extent, so it stays until every extent has two copies that have been read back.
    ///
    /// One holder's word isn't enough: the file may be the other copy, on a store that has come back under a new id.
    /// Its old id must have had the time to count as dead, and repair then reads what it copies.
    fn may_free_nameless(&self, step: &Step, nodes: &Nodes, store: NodeId) -> bool {
        let (Some((since, suspects)), Some(inventory)) =
            (self.suspects.get(&store), nodes.inventory(step, store))
        else {
            return false;
        };
        let is_settled = |extent: &ExtentId| {
            inventory.sound.contains(*extent)
                || step.catalog.is_dead(extent.publish)
                || serving_holders(step, nodes, *extent).is_some_and(|holders| !holders.contains(&store))
        };
        let has_read_back = |holder: NodeId| {
            nodes.inventory(step, holder).is_some()
                && nodes.standing(step, holder).is_some_and(|standing| standing.unchecked_files == 0)
        };
        step.now > *since + NODE_DEAD_AFTER
            && suspects.iter().all(is_settled)
            && step.catalog.extents().all(|(extent, placed)| {
                placed.holders.into_iter().all(|it| nodes.serves(step, it, extent) && has_read_back(it))
            })
    }
}

/// The extents of versions of which the store has a copy, sound or damaged, without being a holder or a stand-in.
fn surplus_of(step: &Step, store: NodeId, inventory: &Inventory) -> Vec<ExtentId> {
    let is_surplus = |extent: &ExtentId| {
        placement(step, *extent).is_some_and(|placed| placed.stores().all(|id| id != store))
            && !guards_against_a_rack(step, store, *extent)
    };
    let extents: BTreeSet<_> =
        inventory.sound.iter().chain(inventory.damaged.iter()).filter(is_surplus).collect();
    extents.into_iter().collect()
}

/// Whether the store's copy would outlive the loss of a rack that takes all holders with it.
fn guards_against_a_rack(step: &Step, store: NodeId, extent: ExtentId) -> bool {
    placement(step, extent).is_some_and(|placed| step.catalog.is_outside_the_crowd(store, placed.holders))
}

/// The extents that versions and open publishes expect the store to have, and that it lacks.
fn missing(step: &Step, publishes: &Publishes, store: NodeId, inventory: &Inventory) -> Vec<ExtentId> {
    let catalog = step.catalog;
    let open = catalog.groups.iter().flat_map(|(&group, state)| {
        let publish = PublishId { group, sequence: state.committed };
        let extents = publishes.open_in(catalog, group).into_iter().flat_map(|open| open.extents.iter());
        extents.map(move |(&index, placed)| (ExtentId { publish, index }, placed))
    });
    let expected = catalog.extents().chain(open).filter(|(_, placed)| placed.stores().any(|id| id == store));
    expected.map(|(extent, _)| extent).filter(|extent| !inventory.sound.contains(*extent)).collect()
}

/// The extent's holders, if all can be read now and are on different hosts.
fn serving_holders(step: &Step, nodes: &Nodes, extent: ExtentId) -> Option<Holders> {
    let holders = placement(step, extent)?.holders;
    let serve = holders.iter().all(|holder| nodes.serves(step, *holder, extent));
    (serve && step.catalog.are_apart(holders)).then_some(holders)
}
