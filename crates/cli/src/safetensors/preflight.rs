//! What can be known of an import's fate beforehand.
//!
//! That saves sending a model in vain. And an import that fills the stores before it fails could make the model's running
//! trainer fail too.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::{Duration, Instant},
};

use reshard_base::{Error, Result, timing::STORES_UNREACHABLE_FOR};
use reshard_client::{PublishOptions, Store};
use reshard_memory::{Memory, memory_limit};
use reshard_net::Role;
use reshard_proto::GroupPhase;
use reshard_proto::{ClusterStatus, DiskTrouble, Durability, NodeStatus, limits::MAX_VERSION};

use crate::output;

/// Every extent is stored on this many hosts.
const COPIES: usize = 2;
/// How long an import that lacks room waits for the trainer's open publish to end, before it takes that for stuck.
const PUBLISH_ENDS_WITHIN: Duration = Duration::from_secs(10);
/// How long the size of the trainer's versions is waited for. It never comes if the open publish is another import's.
const SIZE_KNOWN_WITHIN: Duration = Duration::from_secs(5);
/// What a store keeps besides a version's bytes, such as checksums and parity.
const OVERHEAD_AT_MOST_ONE_IN: u64 = 4;
const RETRY_AFTER: Duration = Duration::from_millis(100);

/// Fails unless this process can have a model of `bytes` in memory, and one share of it twice.
pub fn check_memory(bytes: u64, largest_share: u64) -> Result<()> {
    let (needed, memory) = (bytes.saturating_add(largest_share), memory_limit());
    if needed > memory {
        return Err(Error::full(format!(
            "an import of the model's {} takes {} of memory, and this process may use {}",
            output::size(bytes),
            output::size(needed),
            output::size(memory)
        )));
    }
    // This only reserves addresses, which a limit such as `ulimit -v` may refuse.
    Memory::private(needed as usize).map(drop)
}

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
    room_for(store, model, bytes, timeout).await?;
    // This comes last, since a running trainer goes on taking numbers.
    check_number_and_pin(store, model, options, timeout).await
}

/// Whether the import's only chance is the room that a stuck publish of the model has taken, and that a fence would free.
pub async fn must_fence_first(store: &Store, model: &str, bytes: u64, timeout: Duration) -> Result<bool> {
    let start = Instant::now();
    while room_for(store, model, bytes, timeout).await? == Room::MayBeInOpenPublish {
        if start.elapsed() > PUBLISH_ENDS_WITHIN {
            return Ok(true);
        }
        tokio::time::sleep(RETRY_AFTER).await;
    }
    Ok(false)
}

#[derive(PartialEq)]
enum Room {
    /// Nothing shows a lack of it.
    Likely,
    /// It lacks, but the model's open publish may have taken that much.
    MayBeInOpenPublish,
}

async fn room_for(store: &Store, model: &str, bytes: u64, timeout: Duration) -> Result<Room> {
    let status = wait_for_stores(store, timeout).await?;
    let mut groups = status.groups.iter().filter(|group| group.model == model).peekable();
    // With no trainer to harm, the stores may as well decide for themselves.
    let (Some(_), Err(lack)) = (groups.peek(), check_room(&status, bytes, 0)) else {
        return Ok(Room::Likely);
    };
    let found = store.models(timeout).await?.into_iter().find(|found| found.name == model);
    if found.is_some_and(|found| found.settings.durability != Durability::Disk) {
        return Ok(Room::Likely);
    }
    let groups = Vec::from_iter(groups.filter(|group| group.phase != GroupPhase::Opening));
    if !groups.iter().any(|group| group.phase == GroupPhase::Publishing) {
        return Err(lack);
    }
    // Only the trainer's size can be asked for, and not that of another import.
    if groups.len() == 1
        && let Ok(open_bytes) = store.upcoming_bytes(model, timeout.min(SIZE_KNOWN_WITHIN)).await
    {
        check_room(&status, bytes, open_bytes + open_bytes / OVERHEAD_AT_MOST_ONE_IN).map_err(|_| lack)?;
    }
    Ok(Room::MayBeInOpenPublish)
}

fn usable_stores(status: &ClusterStatus) -> impl Iterator<Item = &NodeStatus> {
    let has_a_disk =
        |node: &&NodeStatus| !node.disk_trouble.as_ref().is_some_and(DiskTrouble::stops_the_store);
    status.nodes.iter().filter(|node| node.store && node.alive && !node.draining).filter(has_a_disk)
}

/// A host takes at most one copy. A store whose room is unknown is taken to have enough. Each store counts
/// with `freed_bytes` more than it has.
fn check_room(status: &ClusterStatus, bytes: u64, freed_bytes: u64) -> Result<()> {
    let mut by_host = BTreeMap::<_, u64>::new();
    for store in usable_stores(status) {
        let room = by_host.entry(&store.host).or_default();
        *room = room.saturating_add(store.room_bytes.unwrap_or(bytes)).saturating_add(freed_bytes).min(bytes);
    }
    let (room, needed) = (by_host.values().sum::<u64>(), bytes * COPIES as u64);
    if room < needed {
        return Err(Error::full(format!(
            "{COPIES} copies on different hosts take {}, and the stores have room for {} of that; make room first, \
             since the import would take it from the model's open writers",
            output::size(needed),
            output::size(room)
        )));
    }
    Ok(())
}

async fn wait_for_stores(store: &Store, timeout: Duration) -> Result<ClusterStatus> {
    let start = Instant::now();
    loop {
        let status = store.status(timeout).await?;
        let hosts = usable_stores(&status).map(|node| &node.host).collect::<BTreeSet<_>>().len();
        if hosts >= COPIES {
            return Ok(status);
        }
        if start.elapsed() > timeout.min(STORES_UNREACHABLE_FOR) {
            return Err(Error::unavailable(format!(
                "a version needs stores on {COPIES} hosts, and the cluster has them on {hosts}; see `reshard status`"
            )));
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
