//! The window between a version's commit and its saving. From the saving on, [`saving`] has the rules.
//!
//! The log says only what the system claims of a version. Each claim is judged by what is on the disks.

use std::{
    cell::LazyCell,
    collections::{BTreeMap, BTreeSet},
};

use reshard_base::NodeId;
use reshard_catalog::{Catalog, Version};
use reshard_wire::{Durability, ExtentId, PublishId, Time, VersionState};

use super::{copies, joining, saving};
use crate::world::{note, now, world};

/// A fault has taken a store's own file of an extent: the whole one, or the delta.
struct Loss {
    time: Time,
    host: String,
    durability: Durability,
    is_silent: bool,
}

#[derive(Default)]
pub(super) struct Record {
    losses: BTreeMap<(ExtentId, NodeId), Loss>,
    /// The machines that have lost each extent since the cluster was last seen to be whole.
    harmed: BTreeMap<ExtentId, BTreeSet<usize>>,
    /// The extents of which a fault has spoiled a whole file, on machines whose other files still give them. Each has the
    /// number of sound whole files that were left. Nobody can see such damage yet, so it outlasts [`heal`].
    masked: BTreeMap<(ExtentId, usize), usize>,
    /// The extent on which each delta rests, among those that a store had at some unsaved commit.
    links: BTreeMap<ExtentId, ExtentId>,
    /// The publishes on which each one's deltas rest, until it is saved.
    parents: BTreeMap<PublishId, BTreeSet<PublishId>>,
}

pub(super) fn extents_of(version: &Version) -> impl Iterator<Item = ExtentId> {
    (0..version.extents.len() as u32).map(|index| ExtentId { publish: version.info.publish, index })
}

/// Whether the publish is committed, and neither saved nor lost.
pub fn is_unsaved(catalog: &Catalog, publish: PublishId) -> bool {
    catalog.version_of(publish).is_some_and(|version| version.info.state == VersionState::Committed)
}

/// The same for a version's number.
pub fn is_open(model: &str, number: u64) -> bool {
    super::state_in(&world().log.borrow().catalog, model, number) == Some(VersionState::Committed)
}

/// Comes after a fault on a machine, which had these [`copies::parts`] as that store.
pub(super) fn count(machine: usize, store: NodeId, mut lost: copies::Parts, is_silent: bool) {
    let (world, left) = (world(), copies::parts(machine));
    lost.retain(|id, durability| left.get(id) < Some(durability));
    for (id, durability) in lost {
        let loss = Loss { time: now(), host: world.machines[machine].host.clone(), durability, is_silent };
        world.judge.window.borrow_mut().losses.insert((id, store), loss);
        harm(machine, id);
    }
}

pub(super) fn harm(machine: usize, id: ExtentId) {
    world().judge.window.borrow_mut().harmed.entry(id).or_default().insert(machine);
}

/// A spoiled base that compaction has made shows only once the freed files that it has replaced are deleted.
pub(super) fn note_masked(machine: usize, wholes_before: BTreeMap<ExtentId, usize>) {
    let (intact, wholes) = (copies::intact(machine), copies::sound_wholes(machine));
    for (id, before) in wholes_before {
        let left = wholes.get(&id).copied().unwrap_or(0);
        if left < before && intact.contains(&id) {
            world().judge.window.borrow_mut().masked.insert((id, machine), left);
        }
    }
}

/// Such a fault counts from when it has cost the machine a state that it needs. Damage to a freed file never does, nor
/// damage to a base that has been written again.
fn unmask() {
    let masked = world().judge.window.borrow().masked.clone();
    for ((id, machine), left) in masked {
        let intact = copies::intact(machine);
        let is_listed = |id| copies::inventory(machine).is_none_or(|has| copies::lists(&has, id));
        let is_orphan = |&(child, _): &(ExtentId, ExtentId)| {
            is_listed(child) && !intact.contains(&child) && copies::ancestors(machine, child).contains(&id)
        };
        if !intact.contains(&id) {
            world().judge.window.borrow_mut().masked.remove(&(id, machine));
            (is_listed(id) || copies::parents(machine).iter().any(is_orphan)).then(|| harm(machine, id));
        } else if copies::sound_wholes(machine).get(&id) > Some(&left) {
            world().judge.window.borrow_mut().masked.remove(&(id, machine));
        }
    }
}

/// How many machines have lost the extent, or a file that it rests on.
fn faults_on(id: ExtentId) -> usize {
    unmask();
    let world = world();
    let record = world.judge.window.borrow();
    let chain = std::iter::successors(Some(&id), |id| record.links.get(id));
    BTreeSet::from_iter(chain.filter_map(|id| record.harmed.get(id)).flatten()).len()
}

/// Every loss so far has been made good.
pub(super) fn heal() {
    unmask();
    world().judge.window.borrow_mut().harmed.clear();
}

/// When each file was lost. A stand-in's delta is among them, though it never was a copy.
pub(super) fn losses() -> Vec<(ExtentId, Time)> {
    world().judge.window.borrow().losses.iter().map(|((id, _), loss)| (*id, loss.time)).collect()
}

/// Whether the publish, or one that it rests on unchecked, has met more failures than it is promised to survive.
fn is_excused(publish: PublishId) -> bool {
    let parents = world().judge.window.borrow().parents.get(&publish).cloned();
    saving::is_excused(publish) || parents.into_iter().flatten().any(is_excused)
}

/// Two stores must lose files of one chain before a version that isn't saved yet may be lost.
pub(super) fn may_be_lost(version: &Version) -> bool {
    extents_of(version).any(|id| faults_on(id) > 1) || is_excused(version.info.publish)
}

/// Every new byte is synced on two hosts. Nothing is read back before a commit, so silent damage may have come at any
/// time, and any other loss after all ranks were done.
pub(super) fn committed(version: &Version) {
    let (world, publish, durability) = (world(), version.info.publish, version.info.durability);
    note("committed unsaved", publish);
    if version.has_stand_ins() {
        note("committed with a stand-in", publish);
    }
    let links = Vec::from_iter((0..world.store_count()).flat_map(copies::parents));
    world.judge.window.borrow_mut().links.extend(links.clone());
    let parents =
        links.iter().filter(|(child, _)| child.publish == publish).map(|(_, parent)| parent.publish);
    let parents = BTreeSet::from_iter(parents);
    if parents.iter().any(|parent| world.judge.window.borrow().parents.contains_key(parent)) {
        note("committed on an unsaved version", publish);
    }
    world.judge.window.borrow_mut().parents.insert(publish, parents);
    let parts = Vec::from_iter((0..world.store_count()).map(copies::parts));
    for id in extents_of(version) {
        let present = parts.iter().zip(&world.machines).filter(|(has, _)| has.get(&id) >= Some(&durability));
        let record = world.judge.window.borrow();
        let excused = record.losses.iter().filter(|((lost, _), loss)| {
            *lost == id
                && loss.durability >= durability
                && (loss.is_silent || loss.time >= saving::closed(publish))
        });
        let hosts =
            BTreeSet::from_iter(present.map(|(_, it)| &it.host).chain(excused.map(|(_, it)| &it.host)));
        require!(Saving, hosts.len() >= 2, "{id} was committed with its new bytes on {hosts:?} only");
    }
    check_survival(version);
}

/// After one fault the stores together still have the version, and before it they have enough for any.
pub(super) fn check_survival(version: &Version) {
    if is_excused(version.info.publish) {
        return;
    }
    let (redundant, joined) = (LazyCell::new(joining::redundant), LazyCell::new(|| joining::joined(None)));
    for id in extents_of(version) {
        let (given, flaw) = match faults_on(id) {
            0 => (&*redundant, "would be lost with one host"),
            1 => (&*joined, "is lost after one fault"),
            _ => continue,
        };
        require!(Saving, given.contains(&id), "{id} is committed, and {flaw}");
    }
}

/// The log has changed a version's state. One that a user has removed needn't be saved.
pub(super) fn ends(version: &Version, before: VersionState, is_removed: bool) {
    let (publish, state) = (version.info.publish, version.info.state);
    require!(Saving, before == VersionState::Committed, "{publish:?} was {before:?}, and is {state:?}");
    if state == VersionState::Lost && !is_removed {
        note("version lost", publish);
        require!(Saving, may_be_lost(version), "{publish:?} is logged as lost, after one fault at most");
    } else if state == VersionState::Saved {
        world().judge.window.borrow_mut().parents.remove(&publish);
    }
}

/// A version that is neither saved nor lost. One that is superseded may wait for a store that is gone with a part of it.
pub(super) fn unsettled(catalog: &Catalog) -> Option<String> {
    let joined = LazyCell::new(|| joining::joined(None));
    catalog.models.iter().find_map(|(name, model)| {
        let newest = model.visible().rfind(|version| version.info.state != VersionState::Lost)?.info.number;
        let mut unsaved = model.visible().filter(|version| version.info.state == VersionState::Committed);
        let due =
            unsaved.find(|it| it.info.number == newest || extents_of(it).all(|id| joined.contains(&id)))?;
        Some(format!("version {} of {name:?} is never saved", due.info.number))
    })
}
