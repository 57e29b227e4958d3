//! Promise 5: what may be deleted, and what may be freed.

use std::collections::{BTreeMap, BTreeSet};

use reshard_base::{Result, timing::HOLD_LEASE};
use reshard_proto::{
    ExtentId, HoldId, PublishId, Time, VersionInfo,
    catalog::{Catalog, Change, Command, Outcome},
    message::CatalogRequest,
};

use super::copies;
use crate::world::{note, now, world};

struct Lease {
    /// When a leader last heard of it.
    heard: Time,
    /// Whether it has ever gone unheard of for a whole lease.
    lapsed: bool,
}

#[derive(Default)]
pub(super) struct Record {
    leases: BTreeMap<HoldId, Lease>,
    /// What a leader has given for each hold.
    granted: BTreeMap<HoldId, VersionInfo>,
    /// What readers were told that they hold.
    held: BTreeMap<HoldId, PublishId>,
    /// By model and name.
    pins: BTreeMap<(String, String), u64>,
    /// The changes that have been made, so that a retry is passed over.
    requests: BTreeSet<u64>,
    freed: BTreeSet<PublishId>,
}

pub fn leader_hears(request: &CatalogRequest) {
    let holds = match request {
        CatalogRequest::Resolve { hold, .. } => std::slice::from_ref(hold),
        CatalogRequest::Renew(holds) => holds,
        _ => return,
    };
    for hold in holds {
        let known = world().judge.deletion.borrow().leases.contains_key(hold);
        let lease = Lease { heard: now(), lapsed: known && has_lapsed(*hold) };
        world().judge.deletion.borrow_mut().leases.insert(*hold, lease);
    }
}

pub(super) fn has_lapsed(hold: HoldId) -> bool {
    let world = world();
    let lease = &world.judge.deletion.borrow().leases[&hold];
    lease.lapsed || now() > lease.heard + HOLD_LEASE
}

pub fn hold_granted(hold: HoldId, version: &VersionInfo) {
    world().judge.deletion.borrow_mut().granted.insert(hold, version.clone());
}

pub fn granted(hold: HoldId) -> Option<VersionInfo> {
    world().judge.deletion.borrow().granted.get(&hold).cloned()
}

pub fn hold_taken(hold: HoldId, version: &VersionInfo) {
    let exists = world().log.borrow().catalog.version_of(version.publish).is_some();
    require!(Deletion, exists || has_lapsed(hold), "version {} went as it was being held", version.number);
    world().judge.deletion.borrow_mut().held.insert(hold, version.publish);
}

pub fn hold_dropped(hold: HoldId) {
    world().judge.deletion.borrow_mut().held.remove(&hold);
}

pub(super) fn applied(command: &Command, outcome: &Result<Outcome>) {
    let world = world();
    let mut record = world.judge.deletion.borrow_mut();
    match (command, outcome) {
        (Command::Change { request, change }, Ok(_)) if record.requests.insert(*request) => {
            match change.clone() {
                Change::Pin { model, version, name } => _ = record.pins.insert((model, name), version),
                Change::Unpin { model, name } => _ = record.pins.remove(&(model, name)),
                Change::Remove { model, version } => super::hide(&model, version),
                _ => {}
            }
        }
        _ => {}
    }
}

pub(super) fn committed(model: &str, version: &VersionInfo, command: &Command) {
    let world = world();
    let (mut record, publish) = (world.judge.deletion.borrow_mut(), version.publish);
    require!(Deletion, !record.freed.contains(&publish), "{publish:?} committed after a store had freed it");
    if let Command::Commit(commit) = command {
        record.pins.extend(commit.options.pin.clone().map(|pin| ((model.into(), pin), version.number)));
    }
}

pub(super) fn deleted(model: &str, version: &VersionInfo, catalog: &Catalog) {
    let (world, number) = (world(), version.number);
    let record = world.judge.deletion.borrow();
    for (hold, _) in record.held.iter().filter(|(_, publish)| **publish == version.publish) {
        note("hold lapsed", hold);
        require!(Deletion, has_lapsed(*hold), "version {number} of {model:?} was deleted under {hold:?}");
    }
    let pin = record.pins.iter().find(|((name, _), pinned)| name == model && **pinned == number);
    require!(Deletion, pin.is_none(), "version {number} was deleted under the pin {pin:?}");
    let history = world.judge.history.borrow();
    let mut from_it_on = history.range((model.to_owned(), number)..=(model.to_owned(), u64::MAX));
    let removed = from_it_on.next().is_some_and(|(_, version)| version.hidden.is_some());
    let newer = from_it_on.filter(|(_, version)| version.hidden.is_none()).count();
    let retain = catalog.models[model].settings.retain as usize;
    require!(Deletion, removed || newer >= retain, "version {number} went with {newer} of {retain} newer");
}

/// A store has freed a publish that is no version. One that frees part of a version is judged with promise 1.
pub(super) fn freed(publish: PublishId) {
    world().judge.deletion.borrow_mut().freed.insert(publish);
}

/// A file that no manifest needs. What is left of an extent that is lost may stay as long as its version.
fn garbage(catalog: &Catalog, machine: usize) -> Option<String> {
    let (store, has) = (world().machines[machine].disk.borrow().id, copies::inventory(machine)?);
    let extents: BTreeMap<_, _> = catalog.extents().collect();
    let is_lost = |id: &ExtentId| {
        extents.get(id).is_some_and(|placed| super::saving::good_hosts(*id, placed).is_empty())
    };
    let is_held = |id: &ExtentId| extents.get(id).is_some_and(|placed| placed.holders.contains(&store));
    let mut unneeded = has.sound.iter().filter(|id| !is_held(id)).chain(has.damaged.iter());
    let nameless = has.nameless && !extents.keys().any(is_lost);
    (unneeded.find(|id| !is_lost(id)).map(|id| format!("{id} is never freed on {store}")))
        .or(nameless.then(|| format!("the nameless files of {store} are never freed")))
        .or_else(|| copies::unlisted_file(machine))
}

/// Once everyone has left: what is still kept for no reason.
pub(super) fn leftover(catalog: &Catalog) -> Option<String> {
    let world = world();
    let (record, history) = (world.judge.deletion.borrow(), world.judge.history.borrow());
    let unkept = super::versions(catalog).find(|(name, version)| {
        let (model, number) = (&catalog.models[*name], version.info.number);
        let is_shown = |number: &u64| history[&((*name).clone(), *number)].hidden.is_none();
        let newest = model.versions.keys().copied().rev().filter(is_shown);
        !newest.take(model.settings.retain as usize).any(|retained| retained == number)
            && !record.pins.iter().any(|((model, _), pinned)| model == *name && *pinned == number)
    });
    let layouts: BTreeSet<_> = super::versions(catalog).map(|(_, version)| version.info.layout).collect();
    let garbage = (0..world.store_count()).find_map(|machine| garbage(catalog, machine));
    let layout = catalog.layouts.keys().find(|layout| !layouts.contains(layout));
    (catalog.holds.keys().next().map(|hold| format!("{hold:?} never ends")))
        .or(unkept.map(|(model, version)| format!("version {} of {model:?} stays", version.info.number)))
        .or(garbage)
        .or(layout.map(|layout| format!("layout {layout} stays")))
}
