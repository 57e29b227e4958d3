//! What can be known of an import's fate beforehand.
//!
//! That saves sending a model in vain. And an import that fills the stores before it fails could make the model's running
//! trainer fail too.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::{Duration, Instant},
};

use reshard_base::{Error, ErrorKind, Result, timing::STORES_UNREACHABLE_FOR};
use reshard_client::{PublishOptions, Store};
use reshard_net::Role;
use reshard_wire::{ArchiveState, ClusterStatus, DiskTrouble, Durability, NodeStatus, limits::MAX_VERSION};
use reshard_wire::{GroupPhase, GroupStatus, ModelSummary, PublishId, VersionState, list_ranks};

use crate::size;

/// How long an import that lacks room waits for the trainer's open publish to end, before it takes that for stuck.
const PUBLISH_ENDS_WITHIN: Duration = Duration::from_secs(10);
/// How long an error waits for the names of the open publishes.
const EXPLAINED_WITHIN: Duration = Duration::from_secs(5);
const RETRY_AFTER: Duration = Duration::from_millis(100);

/// Fails if a version of so many bytes, with these options, can't be committed now.
pub async fn check_cluster(
    store: &Store,
    model: &str,
    bytes: u64,
    options: &PublishOptions,
    timeout: Duration,
) -> Result<()> {
    options.check()?;
    // A credential that is too weak is better refused by the catalog at once than after a wait.
    if !store.url().role().covers(Role::Writer) {
        return Ok(());
    }
    wait_for_room(store, model, bytes, timeout).await?;
    // This comes last, since a running trainer goes on taking numbers.
    check_number_and_pin(store, model, options, timeout).await
}

/// Fails if the import would take the room of the model's open writers. It waits for a publish that is under way,
/// and for the stores to free what was removed.
async fn wait_for_room(store: &Store, model: &str, bytes: u64, timeout: Duration) -> Result<()> {
    let (start, mut awaited) = (Instant::now(), None);
    let models = store.models(timeout).await?;
    let found = models.iter().find(|found| found.name == model);
    let settings = found.map(|found| found.settings).unwrap_or_default();
    let copies = settings.copies.count();
    loop {
        let status = wait_for_stores(store, copies, timeout).await?;
        // With no trainer to harm, the stores may as well decide for themselves.
        let has_trainer = status.groups.iter().any(|group| group.model == model);
        let (true, Err(lack)) =
            (has_trainer, check_room(&status, yielding_bytes(&status, &models), bytes, copies))
        else {
            return Ok(());
        };
        // Nor is a team told the stores' room.
        if settings.durability != Durability::Disk || store.url().scope().is_limited() {
            return Ok(());
        }
        let open = Vec::from_iter(open_publishes(&status, model));
        let is_busy = !open.is_empty() || status.unsaved.iter().any(|it| !it.is_put_off);
        if awaited.is_none() && (!is_busy || start.elapsed() > timeout.min(PUBLISH_ENDS_WITHIN)) {
            // A trainer goes on removing versions, so later ones aren't waited for.
            awaited = Some(freeing(&status));
            tracing::info!("waiting until the stores, which lack room, have freed all that was removed");
        }
        let has_counted = usable_stores(&status).all(|store| store.room_bytes.is_some());
        if has_counted && awaited.as_ref().is_some_and(|it| it.is_disjoint(&freeing(&status))) {
            return Err(name_publishes(lack, open));
        }
        if start.elapsed() > timeout {
            return Err(Error::timeout(
                "the stores have yet to free what was removed, or to count their room",
            ));
        }
        tokio::time::sleep(RETRY_AFTER).await;
    }
}

/// The removed publishes whose room some store doesn't count yet.
fn freeing(status: &ClusterStatus) -> BTreeSet<PublishId> {
    usable_stores(status).flat_map(|store| &store.freeing).copied().collect()
}

/// Adds to the stores' `Full` which publishes of the model, besides that of `own_run`, may have taken the room.
pub async fn explain(store: &Store, model: &str, own_run: &str, error: Error) -> Error {
    if error.kind == ErrorKind::Full
        && error.code != reshard_base::ErrorCode::OverQuota
        && let Ok(status) = store.status(EXPLAINED_WITHIN).await
    {
        return name_publishes(error, open_publishes(&status, model).filter(|group| group.run != own_run));
    }
    error
}

fn open_publishes<'a>(status: &'a ClusterStatus, model: &'a str) -> impl Iterator<Item = &'a GroupStatus> {
    status.groups.iter().filter(move |group| group.model == model && group.phase == GroupPhase::Publishing)
}

/// Only an operator can tell whether a publish is stuck, or is worth its room.
fn name_publishes<'a>(mut full: Error, open: impl IntoIterator<Item = &'a GroupStatus>) -> Error {
    for GroupStatus { model, run, waiting_for, .. } in open {
        let waiting = match waiting_for.is_empty() {
            true => String::new(),
            false => format!(", and is waiting for {}", list_ranks(waiting_for)),
        };
        full.message += &format!(
            ". An open publish of run {run:?} takes room too{waiting}: if it is stuck, run `reshard fence {model}` \
             and import again"
        );
    }
    full
}

fn usable_stores(status: &ClusterStatus) -> impl Iterator<Item = &NodeStatus> {
    let has_a_disk =
        |node: &&NodeStatus| !node.disk_trouble.as_ref().is_some_and(DiskTrouble::stops_the_store);
    status.nodes.iter().filter(|node| node.store && node.alive && !node.draining).filter(has_a_disk)
}

/// What all copies take of the versions that would yield to a publish, since only silent leases keep them.
fn yielding_bytes(status: &ClusterStatus, models: &[ModelSummary]) -> u64 {
    let of_model = |model: &ModelSummary| {
        let has_only_silent_leases = |number| {
            let mut holds = status.holds.iter().filter(|it| it.model == model.name && it.version == number);
            holds.any(|it| it.leases.min(it.silent) == it.holds)
        };
        let unretained = model.versions.iter().rev().skip(model.settings.retain as usize);
        let yielding = unretained.filter(|it| {
            it.state == VersionState::Saved
                && it.pins.is_empty()
                && it.archive != Some(ArchiveState::Waiting)
                && has_only_silent_leases(it.number)
        });
        yielding.map(|it| it.stored_bytes().unwrap_or(it.bytes)).sum::<u64>()
            * model.settings.copies.count() as u64
    };
    models.iter().map(of_model).sum()
}

/// A host takes at most one copy. Room that is unknown counts as none.
fn check_room(status: &ClusterStatus, yielding_bytes: u64, bytes: u64, copies: usize) -> Result<()> {
    let mut by_host = BTreeMap::<_, u64>::new();
    for store in usable_stores(status) {
        let room = by_host.entry(&store.host).or_default();
        *room = room.saturating_add(store.room_bytes.unwrap_or(0)).min(bytes);
    }
    let (room, needed) = (by_host.values().sum::<u64>() + yielding_bytes, bytes * copies as u64);
    if room < needed {
        return Err(Error::full(format!(
            "{copies} copies on different hosts take {}, and the stores have room for {} of that; make room first, \
             since the import would take it from the model's open writers",
            size(needed),
            size(room)
        )));
    }
    Ok(())
}

async fn wait_for_stores(store: &Store, copies: usize, timeout: Duration) -> Result<ClusterStatus> {
    let (start, mut has_said) = (Instant::now(), false);
    loop {
        let status = store.status(timeout).await?;
        let hosts = usable_stores(&status).map(|node| &node.host).collect::<BTreeSet<_>>().len();
        if hosts >= copies {
            return Ok(status);
        }
        if start.elapsed() > timeout.min(STORES_UNREACHABLE_FOR) {
            return Err(Error::unavailable(format!(
                "a version needs stores on {copies} hosts, and the cluster has them on {hosts}; see `reshard status`"
            )));
        }
        if !std::mem::replace(&mut has_said, true) {
            tracing::info!("waiting until stores are up on {copies} hosts");
        }
        tokio::time::sleep(RETRY_AFTER).await;
    }
}

async fn check_number_and_pin(
    store: &Store,
    model: &str,
    options: &PublishOptions,
    timeout: Duration,
) -> Result<()> {
    if let Some(pin) = &options.pin {
        let models = store.models(timeout).await?;
        let mut versions =
            models.iter().filter(|found| found.name == model).flat_map(|found| &found.versions);
        if let Some(pinned) = versions.find(|version| version.pins.contains(pin)) {
            return Err(Error::conflict(format!(
                "pin {pin:?} is on version {} of model {model:?}; unpin it first",
                pinned.number
            )));
        }
    }
    let latest = store.latest(model, timeout).await?.unwrap_or(0);
    let next = store.next_number(model, timeout).await?;
    let number = options.version.unwrap_or(next);
    if latest < number && number < next {
        return Err(Error::conflict(format!(
            "version {number} of model {model:?} may have been used already; the next free number is {next}"
        )));
    }
    if number <= latest || number > MAX_VERSION {
        return Err(Error::conflict(format!(
            "version {number} of model {model:?} is taken: numbers only grow, and the latest is {latest}"
        )));
    }
    Ok(())
}
