//! Promise 1 for racks and for three copies, judged by the machines' own places and disks.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use reshard_base::FeatureLevel;
use reshard_catalog::Catalog;
use reshard_wire::{Copies, ExtentId, Placed, PublishId, Time, VersionState};

use super::saving;
use crate::world::{note, now, world};

/// How far the leader's catalog may be behind the log.
const LEADER_TRAILS: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Record {
    /// Since when each model has asked for three copies.
    threes: BTreeMap<String, Time>,
    /// The versions that are read back, and wait for a second rack or for a later version that has one. By model and number.
    waiting: BTreeSet<(String, u64)>,
    /// Those, and the ones that the last entry has deleted within one rack.
    crowded: BTreeSet<(String, u64)>,
}

pub(super) fn applied(before: &Catalog, after: &Catalog) {
    let world = world();
    let record = &mut world.judge.racks.borrow_mut().threes;
    let threes = after.models.iter().filter(|(_, model)| model.settings.copies == Copies::THREE);
    *record = threes.map(|(name, _)| (name.clone(), record.get(name).copied().unwrap_or(now()))).collect();
    for (model, version) in super::versions(after) {
        let (info, was) = (&version.info, super::state_in(before, model, version.info.number));
        let is_news =
            info.state == VersionState::Saved && was != Some(info.state) && info.reverted_to.is_none();
        if is_news
            && record.get(model).is_some_and(|since| *since + LEADER_TRAILS < saving::closed(info.publish))
        {
            note("saved with three copies", info.publish);
            let has_three = version.extents.iter().all(|placed| placed.holders.len() >= 3);
            require!(
                Saving,
                has_three,
                "version {} of {model:?} was saved with two copies of three",
                info.number
            );
        }
    }
}

/// Whether one rack has all copies of an extent, although a store that isn't draining is in another rack of that site.
fn is_in_one_rack(catalog: &Catalog, placed: &Placed) -> bool {
    let place = |id| {
        let store = catalog.stores.get(id)?;
        Some((&store.place.site, store.place.rack.as_ref().ok_or(&store.host)))
    };
    let places = BTreeSet::from_iter(placed.holders.iter().map(place));
    let Some(&Some((site, rack))) = places.first().filter(|_| places.len() == 1) else { return false };
    let open = catalog.stores.iter().filter(|(_, store)| !store.draining);
    open.filter_map(|(id, _)| place(id)).any(|other| other.0 == site && other.1 != rack)
}

/// Works out which versions wait after an entry. The catalog must say the same of those that it has.
pub(super) fn settle(before: &Catalog, after: &Catalog) {
    let is_saved = |model: &str, number| {
        super::committed(model, number).is_some_and(|it| it.info.state == VersionState::Saved)
    };
    let mut waiting = std::mem::take(&mut world().judge.racks.borrow_mut().waiting);
    for (model, version) in super::versions(before).chain(super::versions(after)) {
        let (number, key) = (version.info.number, (model.clone(), version.info.number));
        let is_crowded = after.feature_level() >= FeatureLevel::SECOND
            && version.extents.iter().any(|placed| is_in_one_rack(after, placed));
        if !is_crowded {
            waiting.remove(&key);
        } else if super::state_in(before, model, number) != Some(VersionState::Saved) {
            waiting.insert(key);
        }
    }
    waiting.retain(|(model, number)| is_saved(model, *number));
    let crowded = waiting.clone();
    waiting.retain(|(model, number)| {
        let mut later = after.models[model].visible().map(|it| it.info.number).filter(|it| it > number);
        super::state_in(after, model, *number).is_some()
            || !later.any(|it| is_saved(model, it) && !crowded.contains(&(model.clone(), it)))
    });
    world().judge.racks.borrow_mut().waiting = waiting;
    world().judge.racks.borrow_mut().crowded = crowded;
    for (model, version) in super::versions(after) {
        let (number, waits) = (version.info.number, is_waiting(model, version.info.number));
        let flaw = if waits { "is acknowledged within one rack" } else { "waits for a rack in vain" };
        require!(Saving, after.models[model].awaits_racks(number) == waits, "version {number} {flaw}");
    }
}

#[cfg(test)]
pub(super) fn make_wait(model: &str, number: u64) {
    world().judge.racks.borrow_mut().waiting.insert((model.into(), number));
    world().judge.racks.borrow_mut().crowded.insert((model.into(), number));
}

pub fn is_waiting(model: &str, number: u64) -> bool {
    world().judge.racks.borrow().waiting.contains(&(model.into(), number))
}

/// Whether a version that was there before the last entry has its own copies in one rack.
pub(super) fn is_crowded(model: &str, number: u64) -> bool {
    world().judge.racks.borrow().crowded.contains(&(model.into(), number))
}

/// A caller is told that a version is saved only once it is in two racks, or is deleted and a later one is.
pub(super) fn acknowledged(model: &str, number: u64) {
    require!(Saving, !is_waiting(model, number), "version {number} was acknowledged within one rack");
}

/// A version that is removed while it waits for a rack was never acknowledged, so it is lost. So are the deleted ones
/// that waited for it alone.
pub(super) fn removed(before: &Catalog, name: &str, only: Option<u64>) {
    let (world, model) = (world(), &before.models[name]);
    let goes = |number: u64| only.is_none_or(|only| only == number);
    let last_left = model.versions.keys().copied().rfind(|it| !goes(*it) && is_waiting(name, *it));
    let waited = world.judge.racks.borrow().waiting.clone();
    let deleted = waited
        .iter()
        .filter(|(of, it)| of == name && !model.versions.contains_key(it) && Some(*it) > last_left);
    let removed = model.versions.keys().filter(|it| goes(**it) && is_waiting(name, **it));
    for &number in removed.chain(deleted.map(|(_, number)| number)) {
        let mut history = world.judge.history.borrow_mut();
        history.entry((name.into(), number)).and_modify(|it| it.info.state = VersionState::Lost);
    }
}

/// So is one that the leader gives up on, which it may do only if the stores' files can't give it, and only after more
/// faults than a saved version must survive.
pub(super) fn lost(before: &Catalog, publish: PublishId) {
    for (model, version) in super::versions(before).filter(|(_, it)| it.info.publish == publish) {
        let number = version.info.number;
        if is_waiting(model, number) {
            let mut extents = (0..).zip(version.extents.iter());
            let is_gone = extents.any(|(index, it)| !saving::is_recoverable(ExtentId { publish, index }, it));
            require!(
                Saving,
                is_gone,
                "version {number} of {model:?} was called lost with all its files there"
            );
            require!(
                Saving,
                saving::is_excused(publish),
                "version {number} of {model:?} is lost after one fault at most"
            );
            note("version lost within one rack", publish);
            removed(before, model, Some(number));
            super::hide(model, Some(number));
        }
    }
}

/// A host that names no rack is its own.
pub fn rack_of(host: &str) -> String {
    let world = world();
    let machine = world.machines.iter().find(|it| it.host == host).expect("it is a machine's host");
    machine.place.borrow().rack.as_deref().unwrap_or(host).to_owned()
}

pub fn good_racks(id: ExtentId, placed: &Placed) -> BTreeSet<String> {
    saving::good_hosts(id, placed).iter().map(|host| rack_of(host)).collect()
}

/// A saved extent with other than its number of copies, or in fewer racks than the running stores allow.
pub fn misplaced(catalog: &Catalog) -> Option<String> {
    let world = world();
    let running = (0..world.store_count()).filter(|machine| world.node(*machine).is_some());
    let racks = BTreeSet::from_iter(running.map(|machine| rack_of(&world.machines[machine].host))).len();
    let (id, placed) = saving::saved_extents(catalog).find(|&(id, placed)| {
        let copies = catalog.copies_of(id.publish);
        let is_right = [placed.holders.len(), saving::good_hosts(id, placed).len()] == [copies; 2]
            && good_racks(id, placed).len() >= copies.min(racks);
        !is_right && saving::is_recoverable(id, placed)
    })?;
    Some(format!("{id} has copies in {:?}: {placed:?}", good_racks(id, placed)))
}

/// Whether every extent has a whole copy outside this rack.
pub fn can_spare(rack: &str) -> bool {
    let is_elsewhere = |(id, placed)| good_racks(id, placed).iter().any(|other| other != rack);
    world().log.borrow().catalog.extents().all(is_elsewhere)
}
