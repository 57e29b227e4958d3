//! Which stores could give which extent. No other judge looks at a store or its files.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
};

use reshard_base::Hash;
use reshard_store::Audit;
use reshard_wire::{Durability, ExtentId, Generation, Inventory};

use super::{deletion, saving};
use crate::{
    disk::{Disk, Mounted},
    world::{note, world},
};

/// The right bytes of an extent, as long as its digest is the manifest's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Replica {
    pub digest: Hash,
    pub durability: Durability,
}

/// How durably a store has each extent's own bytes, whole or as a delta.
pub type Parts = BTreeMap<ExtentId, Durability>;

pub type Replicas = BTreeMap<ExtentId, Replica>;

/// A disk's count of changes, and the generation of its store's inventory.
type State = (u64, Option<Generation>);

/// What is known of one machine.
#[derive(Default)]
struct Known {
    /// The audit, and the disk's count of changes when it was made.
    audit: Option<(u64, Rc<Audit>)>,
    /// What its store lists, while it is up.
    inventory: Option<Rc<Inventory>>,
    /// The replicas, and the state in which they were listed.
    replicas: Option<(State, Rc<Replicas>)>,
}

#[derive(Default)]
pub(super) struct Record(BTreeMap<usize, Known>);

fn known<T>(machine: usize, with: impl FnOnce(&mut Known) -> T) -> T {
    with(world().judge.copies.borrow_mut().0.entry(machine).or_default())
}

/// The machine's node has ended, or its disk was swapped.
pub fn forget(machine: usize) {
    known(machine, std::mem::take);
}

/// What could be read from the machine's disk after a loss of power.
fn audit(machine: usize) -> Rc<Audit> {
    let world = world();
    let disk = world.machines[machine].disk.borrow();
    known(machine, |known| {
        known.audit.take_if(|(changes, _)| *changes != disk.changes);
        let read = || (disk.changes, Rc::new(audit_of(disk.synced_part())));
        known.audit.get_or_insert_with(read).1.clone()
    })
}

/// The extents that the machine's synced files give, whether or not its store lists them.
pub fn intact(machine: usize) -> BTreeSet<ExtentId> {
    audit(machine).intact.iter().map(|(id, _)| *id).collect()
}

/// How many synced files of each extent are right in themselves.
pub fn sound_files(machine: usize) -> BTreeMap<ExtentId, usize> {
    count_sound(&audit(machine))
}

/// The same for whole files alone.
pub fn sound_wholes(machine: usize) -> BTreeMap<ExtentId, usize> {
    count_sound(&audit_of(world().machines[machine].disk.borrow().whole_part()))
}

fn count_sound(audit: &Audit) -> BTreeMap<ExtentId, usize> {
    let mut counts = BTreeMap::new();
    audit.sound_files.iter().for_each(|id| *counts.entry(*id).or_default() += 1);
    counts
}

/// What the machine's store says that it has, if it is up.
pub fn inventory(machine: usize) -> Option<Rc<Inventory>> {
    known(machine, |known| known.inventory.clone())
}

pub(super) fn lists(inventory: &Inventory, id: ExtentId) -> bool {
    inventory.sound.contains(id) || inventory.damaged.contains(id)
}

/// The extents that the machine could give. A file that its store has freed doesn't count, though it lingers.
pub fn replicas(machine: usize) -> Rc<Replicas> {
    let (world, inventory) = (world(), inventory(machine));
    let state = (world.machines[machine].disk.borrow().changes, inventory.as_ref().map(|has| has.generation));
    if let Some((_, replicas)) =
        known(machine, |known| known.replicas.clone()).filter(|(then, _)| *then == state)
    {
        return replicas;
    }
    let store = world.node(machine).and_then(|node| node.store.clone());
    let audit = audit(machine);
    let in_memory = store.iter().flat_map(|store| store.only_in_memory(&audit.sound_files));
    let on_disk = audit.intact.iter().filter(|(id, _)| inventory.as_ref().is_none_or(|has| lists(has, *id)));
    let replica = |durability| move |(id, digest)| (id, Replica { digest, durability });
    let all =
        in_memory.map(replica(Durability::Memory)).chain(on_disk.copied().map(replica(Durability::Disk)));
    let replicas = Rc::new(all.collect::<Replicas>());
    known(machine, |known| known.replicas = Some((state, replicas.clone())));
    replicas
}

/// Whether the machine's files have all of the extent's bytes, though some of them have lost their header.
pub fn has_without_header(machine: usize, id: ExtentId, digest: Hash) -> bool {
    let (world, extent) = (world(), (id, digest));
    let Some(disk) = world.machines[machine].disk.borrow().with_sound_headers() else { return false };
    // Repair may have mended the extent as the base of a later one. That twin isn't listed yet, so the file still counts.
    let needs_a_header = !audit(machine).intact.contains(&extent) || has_headerless_file(machine, extent);
    needs_a_header && audit_of(disk).intact.contains(&extent)
}

/// Whether the synced files of these machines together give the extent.
pub fn have_together(machines: impl Iterator<Item = usize>, id: ExtentId, digest: Hash) -> bool {
    let disks = machines.map(|machine| world().machines[machine].disk.borrow().clone());
    audit_of(Disk::pooled(disks)).intact.contains(&(id, digest))
}

/// Whether one of the files that have lost their header is the extent's own, whole or as a delta.
fn has_headerless_file(machine: usize, extent: (ExtentId, Hash)) -> bool {
    let files = audit_of(world().machines[machine].disk.borrow().headerless_part());
    files.intact.contains(&extent) || files.parents.iter().any(|(child, _)| *child == extent.0)
}

/// Each extent of which the machine has a delta, synced or only in memory, and the extent on which that rests.
pub fn parents(machine: usize) -> BTreeSet<(ExtentId, ExtentId)> {
    let store = world().node(machine).and_then(|node| node.store.clone());
    let in_memory = store.iter().flat_map(|store| store.parents_in_memory());
    audit(machine).parents.iter().copied().chain(in_memory).collect()
}

/// The extents whose own bytes the machine has, whether or not it has what they rest on.
pub fn parts(machine: usize) -> Parts {
    let (store, replicas) = (world().node(machine).and_then(|node| node.store.clone()), replicas(machine));
    let deltas = store.iter().flat_map(|store| store.parents_in_memory()).map(|(child, _)| child);
    let in_memory = deltas.chain(replicas.keys().copied()).map(|id| (id, Durability::Memory));
    in_memory.chain(audit(machine).sound_files.iter().map(|id| (*id, Durability::Disk))).collect()
}

/// The extents on which the machine's deltas for this one rest.
pub fn ancestors(machine: usize, id: ExtentId) -> Vec<ExtentId> {
    let parents = parents(machine);
    let parent = |id: &ExtentId| parents.iter().find(|(child, _)| child == id).map(|(_, parent)| *parent);
    std::iter::successors(parent(&id), parent).collect()
}

fn audit_of(disk: Disk) -> Audit {
    let copy = Mounted::new(Rc::new(RefCell::new(disk)));
    Audit::of(world().background.environment(), copy).expect("a disk in memory can be read")
}

/// An extent that is still on the disk, although the store has freed it and lists nothing that rests on it. The
/// `lost_deltas` are those that a store at its address should hold, and that no holder can rebuild.
pub(super) fn unlisted_file(machine: usize, lost_deltas: &[ExtentId]) -> Option<String> {
    let (has, audit) = (inventory(machine)?, audit(machine));
    let mut needed: BTreeSet<_> = has.sound.iter().chain(has.damaged.iter()).collect();
    // A parent is of a lower publish than its child, so one pass downwards finds all ancestors.
    for (child, parent) in parents(machine).into_iter().rev() {
        if needed.contains(&child) {
            needed.insert(parent);
        }
    }
    // A lost extent stays as long as its version, and so does what a missing part of its chain may have rested on.
    let lost = || has.damaged.iter().filter(|id| !has.sound.contains(*id)).chain(lost_deltas.iter().copied());
    let is_below_a_loss = |id: &ExtentId| lost().any(|lost| lost.index == id.index && *id < lost);
    let (id, _) = audit.intact.iter().find(|(id, _)| !needed.contains(id) && !is_below_a_loss(id))?;
    Some(format!("the file of {id} is never deleted on machine {machine}"))
}

/// Comes after each step of a node, and judges what its store has let go of in that step.
pub fn notice_frees(machine: usize) {
    let (world, before) = (world(), inventory(machine));
    let Some(store) = world.node(machine).and_then(|node| node.store.clone()) else { return };
    let Some(after) = store.inventory_since(before.as_ref().map(|has| has.generation)) else { return };
    let after = Rc::new(after);
    known(machine, |known| known.inventory = Some(after.clone()));
    let Some(before) = before else { return };
    if after.damaged.iter().any(|id| before.sound.contains(id) && !after.sound.contains(id)) {
        note("damage found", machine);
    }
    if before.nameless && !after.nameless {
        note("nameless files freed", machine);
    }
    let gone = before.sound.iter().chain(before.damaged.iter()).filter(|id| !lists(&after, *id));
    let is_version = |id: &ExtentId| world.log.borrow().catalog.version_of(id.publish).is_some();
    let (surplus, dead): (Vec<_>, Vec<_>) = gone.partition(is_version);
    for id in surplus {
        note("surplus freed", (machine, id));
        saving::discarded(machine, id);
    }
    for publish in dead.iter().map(|id| id.publish).collect::<BTreeSet<_>>() {
        note("publish freed", (machine, publish));
        deletion::freed(publish);
    }
    for id in after.sound.iter().filter(|id| !before.sound.contains(*id)) {
        saving::became_sound(machine, id);
        if is_version(&id) {
            note("copy repaired", (machine, id));
            saving::repaired(machine, id);
        }
    }
}
