//! Repair under load, and the copies that it leaves behind.

use std::{convert::Infallible, fs};

use reshard_client::{Durability, Selector};

use crate::{
    common::{WAIT, tensors},
    damage::{extent_files, files_of},
    rig::*,
};

const STORES: [usize; 3] = [1, 2, 3];

/// Three stores and one version of one extent. Gives its two holders, then the other store.
async fn with_one_extent() -> (Rig, [usize; 3]) {
    let rig = Rig::launch(&[VOTER, STORE, STORE, STORE], &[]).await;
    commit(&mut [Rank::open(&rig.store, &weights(1), 0, 1).await], &weights(1)).await;
    let mut hosts = STORES;
    hosts.sort_by_key(|host| files_of(&rig, *host, &weights(1)).is_empty());
    (rig, hosts)
}

async fn until_only_on(rig: &Rig, holders: [usize; 2]) {
    let is_right = |host| {
        let expected = usize::from(holders.contains(&host));
        (extent_files(rig, host).len(), files_of(rig, host, &weights(1)).len()) == (expected, expected)
    };
    until("only the holders have a file", async || STORES.into_iter().all(is_right)).await;
}

pub async fn set_draining(rig: &Rig, host: usize, draining: bool) {
    let status = rig.status().await;
    let node = status.nodes.iter().find(|node| node.address == rig.address(host)).unwrap();
    match draining {
        true => rig.store.drain(node.id, WAIT).await.unwrap(),
        false => rig.store.undrain(node.id, WAIT).await.unwrap(),
    }
}

async fn until_drained(rig: &Rig, host: usize) {
    let is_drained = async || {
        rig.status().await.nodes.iter().any(|node| node.address == rig.address(host) && node.extents == 0)
    };
    until("the store is drained", is_drained).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_that_moves_away_and_back_is_freed_only_where_it_has_left() {
    let (rig, [first, second, third]) = with_one_extent().await;
    set_draining(&rig, first, true).await;
    until_drained(&rig, first).await;
    set_draining(&rig, first, false).await;
    set_draining(&rig, third, true).await;
    until_only_on(&rig, [first, second]).await;
    rig.kill(second);
    rig.check(1, &weights(1)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stale_copy_that_is_the_only_good_one_mends_the_holders_before_it_goes() {
    let (rig, [stale, second, third]) = with_one_extent().await;
    rig.kill(stale);
    set_draining(&rig, stale, true).await;
    until_drained(&rig, stale).await;
    for host in [second, third] {
        let path = files_of(&rig, host, &weights(1)).remove(0);
        let mut bytes = fs::read(&path).unwrap();
        bytes[HEADER_BYTES] ^= 1;
        fs::write(path, bytes).unwrap();
    }
    rig.start(stale).unwrap();
    until_only_on(&rig, [second, third]).await;
    for host in [second, third] {
        rig.restart(host).unwrap();
    }
    rig.check(1, &weights(1)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn repair_goes_on_while_a_store_is_never_idle() {
    // A store that waited 2 s for a lull before each extent, two at a time, would need minutes for these.
    const VERSIONS: u32 = 200;
    let (rig, tiny) = (Rig::launch(&[VOTER, STORE, STORE], &[]).await, sized(1, 2048));
    rig.configure(VERSIONS, Durability::Disk).await;
    let mut ranks = [Rank::open(&rig.store, &tiny, 0, 1).await];
    // Every byte changes, so that each version is stored whole and repair has all of it to copy.
    for version in 0..VERSIONS {
        commit(&mut ranks, &sized(version.into(), 2048)).await;
    }
    rig.wipe(2).unwrap();
    rig.start(2).unwrap();
    let load = async || -> Infallible {
        loop {
            tensors::publish(&rig.store, "live", &weights(2)).await.unwrap();
        }
    };
    let is_repaired = async || rig.counters(2).await.repaired_bytes >= 2048 * u64::from(VERSIONS);
    tokio::select! {
        never = load() => match never {},
        () = until("every copy is back", is_repaired) => {}
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_version_gains_a_third_copy_and_then_outlasts_both_of_its_first_holders() {
    let (rig, [first, second, _]) = with_one_extent().await;
    rig.store.configure(MODEL, None, None, Some(3), WAIT).await.unwrap();
    let has_three = async || {
        let info = rig.store.info(MODEL, Selector::Number(1), WAIT).await.unwrap();
        info.manifest.extents[0].holders.len() == 3
    };
    until("repair has added a holder", has_three).await;
    [first, second].into_iter().for_each(|host| rig.kill(host));
    rig.check(1, &weights(1)).await;
}
