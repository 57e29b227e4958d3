//! Promise 5: what may be deleted, and what may be freed.

use std::collections::{BTreeMap, BTreeSet};

use reshard_base::{Result, timing::HOLD_LEASE};
use reshard_catalog::{Catalog, Command, Outcome};
use reshard_wire::{
    ExtentId, HoldId, PublishId, Tenure, Time, VersionInfo, VersionState, change::Change,
    message::CatalogRequest,
};

use super::{copies, pins};
use crate::world::{note, now, world};

struct Lease {
    /// When a leader last heard of it.
    heard: Time,
    /// Whether it has ever gone unheard of for a whole lease.
    lapsed: bool,
    /// When a leader first heard of it.
    taken: Time,
    /// Whether a reader has renewed it for its node.
    is_adopted: bool,
}

#[derive(Default)]
pub(super) struct Record {
    leases: BTreeMap<HoldId, Lease>,
    /// What a leader has given for each hold.
    granted: BTreeMap<HoldId, VersionInfo>,
    /// The publish and the number that readers were told that they hold.
    held: BTreeMap<(HoldId, Tenure), (PublishId, u64)>,
    /// The last time at which an operator ended silent holds.
    silence_ended_holds: Option<Time>,
    /// The last time at which a publish asked for room.
    room_wanted: Option<Time>,
    /// The changes that have been made, so that a retry is passed over.
    requests: BTreeSet<u64>,
    freed: BTreeSet<PublishId>,
}

pub fn leader_hears(request: &CatalogRequest) {
    let (holder, holds) = match request {
        CatalogRequest::Resolve { hold, .. } | CatalogRequest::Keep { hold, .. } => {
            (hold.holder(), std::slice::from_ref(hold))
        }
        CatalogRequest::Renew { holder, holds, .. } => (*holder, &holds[..]),
        CatalogRequest::ReleaseSilent { .. } => {
            world().judge.deletion.borrow_mut().silence_ended_holds = Some(now());
            return;
        }
        CatalogRequest::MakeRoom { .. } => {
            world().judge.deletion.borrow_mut().room_wanted = Some(now());
            return;
        }
        _ => return,
    };
    for hold in holds {
        let known = world().judge.deletion.borrow().leases.get(hold).map(|it| (it.taken, it.is_adopted));
        let (taken, was_adopted) = known.unwrap_or((now(), false));
        let (lapsed, is_adopted) =
            (known.is_some() && has_lapsed(*hold), was_adopted || holder != hold.holder());
        world()
            .judge
            .deletion
            .borrow_mut()
            .leases
            .insert(*hold, Lease { heard: now(), lapsed, taken, is_adopted });
    }
}

/// Whether a live reader may lose a hold that it was promised with this tenure. Neither silence nor its node's death is
/// enough, since no run lasts an hour.
pub(super) fn may_end(hold: HoldId, tenure: Tenure) -> bool {
    let world = world();
    let record = world.judge.deletion.borrow();
    let has_come = |last: Option<Time>| last.is_some_and(|when| when >= record.leases[&hold].taken);
    has_lapsed(hold)
        && (has_come(record.silence_ended_holds) || tenure == Tenure::Lease && has_come(record.room_wanted))
}

/// A hold that a node has taken and kept. Those end by themselves, since every node comes back. A client that dies
/// before it has a lifeline to the leader leaves its holds to the operator.
pub(super) fn hold_of_a_node(catalog: &Catalog) -> Option<String> {
    let world = world();
    let leases = &world.judge.deletion.borrow().leases;
    let mut of_nodes = catalog.holds.iter().filter(|(id, hold)| hold.by_node && !leases[id].is_adopted);
    of_nodes.next().map(|(hold, _)| format!("{hold:?} of a node never ends"))
}

fn has_lapsed(hold: HoldId) -> bool {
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

pub fn hold_taken(hold: HoldId, tenure: Tenure, version: &VersionInfo) {
    let name = (version.publish, version.number);
    let exists = super::versions(&world().log.borrow().catalog)
        .any(|(_, it)| (it.info.publish, it.info.number) == name);
    require!(
        Deletion,
        exists || may_end(hold, tenure),
        "version {} went as it was being held",
        version.number
    );
    world().judge.deletion.borrow_mut().held.insert((hold, tenure), name);
}

pub fn hold_dropped(hold: HoldId, tenure: Tenure) {
    world().judge.deletion.borrow_mut().held.remove(&(hold, tenure));
}

pub(super) fn applied(before: &Catalog, command: &Command, outcome: &Result<Outcome>) {
    let world = world();
    let mut record = world.judge.deletion.borrow_mut();
    match (command, outcome) {
        (Command::Change { request, change }, Ok(_)) if record.requests.insert(request.number) => {
            match change.clone() {
                Change::Pin { model, version, name } => pins::ask(&model, &name, version, false),
                Change::MovePin { model, version, name } => pins::ask(&model, &name, version, true),
                Change::BidForPin { model, version, name } => pins::bid(&model, &name, version),
                Change::Unpin { model, name } => pins::set(&model, &name, None),
                Change::Remove { model, version } => {
                    super::racks::removed(before, &model, version);
                    super::hide(&model, version)
                }
                _ => {}
            }
        }
        (Command::SettleMove { model, version, pin, since, loss }, _)
            if before.models[model].unchecked_move(*version, pin) == Ok(Some(*since)) =>
        {
            pins::checked(model, pin, &before.models[model].versions[version], loss.is_some())
        }
        (Command::Lose { publish, .. }, _) => super::racks::lost(before, *publish),
        (Command::Yield(leases), _) => note("leases yield", leases),
        _ => {}
    }
}

pub(super) fn committed(model: &str, version: &VersionInfo, command: &Command) {
    let world = world();
    let (record, publish) = (world.judge.deletion.borrow(), version.publish);
    require!(Deletion, !record.freed.contains(&publish), "{publish:?} committed after a store had freed it");
    if let Command::Commit(commit) = command {
        commit.options.pin.iter().for_each(|pin| pins::promise(model, pin, version.number, false));
    }
}

pub(super) fn deleted(model: &str, version: &VersionInfo, catalog: &Catalog) {
    let (world, number) = (world(), version.number);
    let record = world.judge.deletion.borrow();
    for ((hold, tenure), _) in record.held.iter().filter(|(_, name)| **name == (version.publish, number)) {
        note("hold lapsed", hold);
        require!(
            Deletion,
            may_end(*hold, *tenure),
            "version {number} of {model:?} was deleted under {hold:?}"
        );
    }
    pins::deleted(model, number);
    let pin = pins::on(model, number);
    require!(Deletion, pin.is_none(), "version {number} was deleted under the pin {pin:?}");
    let history = world.judge.history.borrow();
    let mut from_it_on = history.range((model.to_owned(), number)..=(model.to_owned(), u64::MAX));
    let removed = from_it_on.next().is_some_and(|(_, version)| version.hidden.is_some());
    let newer = from_it_on.filter(|(_, version)| version.hidden.is_none());
    let is_superseded = newer.clone().any(|(_, version)| version.info.state == VersionState::Saved);
    require!(Deletion, removed || is_superseded, "version {number} went before a newer one was saved");
    let newer = newer.count();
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
    let is_here = |holder: &_| catalog.address(*holder) == catalog.address(store);
    let lost_deltas = extents
        .iter()
        .filter(|(id, placed)| placed.is_delta && placed.holders.iter().any(is_here) && is_lost(id));
    let lost_deltas = Vec::from_iter(lost_deltas.map(|(id, _)| *id));
    (unneeded.find(|id| !is_lost(id)).map(|id| format!("{id} is never freed on {store}")))
        .or(nameless.then(|| format!("the nameless files of {store} are never freed")))
        .or_else(|| copies::unlisted_file(machine, &lost_deltas))
}

/// Once everyone has left: what is still kept for no reason.
pub(super) fn leftover(catalog: &Catalog) -> Option<String> {
    let world = world();
    let history = world.judge.history.borrow();
    let unkept = super::versions(catalog).find(|(name, version)| {
        let (model, number) = (&catalog.models[*name], version.info.number);
        let is_shown = |number: &u64| history[&((*name).clone(), *number)].hidden.is_none();
        let newest = model.versions.keys().copied().rev().filter(is_shown);
        !newest.take(model.settings.retain as usize).any(|retained| retained == number)
            && pins::on(name, number).is_none()
    });
    let layouts: BTreeSet<_> = super::versions(catalog).map(|(_, version)| version.info.layout).collect();
    let garbage = (0..world.store_count()).find_map(|machine| garbage(catalog, machine));
    let layout = catalog.layouts.keys().find(|layout| !layouts.contains(layout));
    (catalog.holds.keys().next().map(|hold| format!("{hold:?} never ends")))
        .or(unkept.map(|(model, version)| format!("version {} of {model:?} stays", version.info.number)))
        .or(garbage)
        .or(layout.map(|layout| format!("layout {layout} stays")))
}
