//! A store on a disk that is slow or has bad sectors.

use std::{os::unix::fs::symlink, path::Path, time::Duration};

use reshard_base::ErrorKind;
use reshard_wire::{Durability, Seal};
use tokio::time::sleep;

use super::*;

const LEN: usize = 4096;

/// A store with memory for one extent.
fn open(dir: &Path) -> Result<Arc<Store>> {
    Store::open(
        NodeId(1),
        reshard_net::OpenDir::open(dir)?,
        Budget::new("its memory", LEN as u64),
        Budget::new("its disk", u64::MAX),
    )
}

fn seal(index: u32) -> Seal {
    Seal::of(ExtentId { publish: PublishId::default(), index }, &[0; LEN])
}

/// Takes in an extent that needs `delay` to get from memory to safety.
async fn take_in(store: &Arc<Store>, index: u32, delay: Duration, durability: Durability) -> Result<()> {
    let arrival = store.cache.buffer_for(&seal(index)).await?;
    sleep(delay).await;
    store.ingest.save(seal(index), arrival, durability).await
}

#[tokio::test(start_paused = true)]
async fn memory_that_is_on_its_way_to_a_slow_disk_is_waited_for() {
    let (dir, slow) = (tempfile::tempdir().unwrap(), Duration::from_secs(20));
    let store = open(dir.path()).unwrap();
    let extents = (0..4).map(|index| take_in(&store, index, slow, Durability::Disk));
    assert_eq!(futures::future::join_all(extents).await, [const { Ok(()) }; 4]);
}

#[tokio::test(start_paused = true)]
async fn memory_that_stays_in_use_is_refused() {
    for (delay, durability) in [(20, Durability::Memory), (3600, Durability::Disk)] {
        let dir = tempfile::tempdir().unwrap();
        let store = open(dir.path()).unwrap();
        let take_in = |index| take_in(&store, index, Duration::from_secs(delay), durability);
        let (first, second) = tokio::join!(take_in(0), take_in(1));
        assert_eq!((first, second.map_err(|error| error.kind)), (Ok(()), Err(ErrorKind::Full)));
    }
}

#[tokio::test]
async fn a_bad_sector_under_one_header_costs_only_that_extent() {
    let dir = tempfile::tempdir().unwrap();
    take_in(&open(dir.path()).unwrap(), 0, Duration::ZERO, Durability::Disk).await.unwrap();
    // Reading the start of this file fails with EIO.
    symlink("/proc/self/mem", dir.path().join("bad.extent")).unwrap();
    let inventory = open(dir.path()).unwrap().inventory_since(None).unwrap();
    assert_eq!((Vec::from_iter(inventory.sound.iter()), inventory.nameless), (vec![seal(0).id], true));
}
