//! Promise 1 for racks and for three copies, judged by the machines' own places and disks.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use reshard_proto::{Copies, ExtentId, Placed, Time, VersionState, catalog::Catalog};

use super::saving;
use crate::world::{note, now, world};

/// How far the leader's catalog may be behind the log.
const LEADER_TRAILS: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Record {
    /// Since when each model has asked for three copies.
    threes: BTreeMap<String, Time>,
    /// The versions that had never been acknowledged before the last entry, by model and number.
    waiting: BTreeSet<(String, u64)>,
}

pub(super) fn applied(before: &Catalog, after: &Catalog) {
    let world = world();
    let Record { threes: record, waiting } = &mut *world.judge.racks.borrow_mut();
    waiting.extend(super::versions(before).map(|(model, version)| (model.clone(), version.info.number)));
    waiting.retain(|(model, number)| {
        before.models[model].awaits_racks(*number)
            || super::state_in(before, model, *number) == Some(VersionState::Committed)
    });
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

/// A version that is removed while it waits for a rack was never acknowledged, so it is lost. So are the deleted ones
/// that waited for it alone.
pub(super) fn removed(before: &Catalog, name: &str, only: Option<u64>) {
    let (world, model) = (world(), &before.models[name]);
    let goes = |number: u64| only.is_none_or(|only| only == number);
    let last_left = model.versions.keys().copied().rfind(|it| !goes(*it) && model.awaits_racks(*it));
    let waited = world.judge.racks.borrow().waiting.clone();
    let deleted = waited
        .iter()
        .filter(|(of, it)| of == name && !model.versions.contains_key(it) && Some(*it) > last_left);
    let removed = model.versions.keys().filter(|it| goes(**it) && model.awaits_racks(**it));
    for &number in removed.chain(deleted.map(|(_, number)| number)) {
        let mut history = world.judge.history.borrow_mut();
        history.entry((name.into(), number)).and_modify(|it| it.info.state = VersionState::Lost);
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
