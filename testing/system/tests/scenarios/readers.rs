//! Readers that pause, or lose their node.

use reshard_base::timing::HOLD_RENEWAL;
use reshard_client::{Durability, Held, Selector, Staged, Store};
use tokio::runtime::Runtime;

use crate::{
    common::{
        WAIT,
        tensors::{Piece, assert_filled, check_fetch, cut, destinations, poisoned, shards},
    },
    rig::*,
};

fn check_copy(staged: &Staged, expected: &[Piece]) {
    let mut arrays = poisoned(&shards(expected));
    staged.copy(&shards(expected), &mut destinations(&mut arrays)).unwrap();
    assert_filled(&arrays, expected);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reader_pauses_in_mid_apply_while_ten_versions_go_by() {
    let rig = Rig::launch(&[BOTH, STORE, STAGER], &[]).await;
    rig.configure(1, Durability::Disk).await;
    let mut ranks = Rank::open_two([&rig.store; 2], &weights(0)).await;
    commit(&mut ranks, &weights(1)).await;
    let (process, (_reader, staged)) = rig
        .frozen_after(Some(2), async |store| {
            let reader = store.reader(MODEL, shards(&cut(&weights(1), &[])), WAIT).await.unwrap();
            let staged = reader.stage(Selector::Latest, WAIT).await.unwrap();
            check_copy(&staged, &cut(&weights(1), &[(0, 2)]));
            (reader, staged)
        })
        .await;

    // A neighbour with the same view makes the node want its buffers back.
    let neighbour = rig.client_on(2).await;
    for version in 2..=11 {
        commit(&mut ranks, &weights(version)).await;
        assert_eq!(
            check_fetch(&neighbour, MODEL, Selector::Latest, &cut(&weights(version), &[])).await,
            version
        );
    }
    until("the versions between go", async || rig.versions().await == [1, 11]).await;
    check_copy(&staged, &cut(&weights(1), &[(1, 2)]));
    rig.check(1, &weights(1)).await;

    process.shutdown_background();
    until("the dead reader's version goes", async || rig.versions().await == [11]).await;
    // While a group is open, stores keep a freed file for its next publish to overwrite.
    drop(ranks);
    let is_freed =
        |version| [0, 1].into_iter().all(|rank| rig.disks_with(&weights(version), rank).is_empty());
    until("the disks come back", async || (1..=10).all(is_freed)).await;
    assert!(rig.is_on_two_disks(&weights(11)));
}

/// Publishes a version for each of these hosts, which a paused reader there holds, and one more that nobody holds.
async fn paused_holders(rig: &Rig, hosts: &[usize]) -> Vec<(Runtime, Held)> {
    rig.configure(1, Durability::Disk).await;
    let mut holders = Vec::new();
    for (version, host) in (1..).zip(hosts) {
        rig.publish(&weights(version)).await.unwrap();
        let hold = async |store: Store| store.hold(MODEL, Selector::Latest, WAIT).await.unwrap();
        holders.push(rig.frozen_after(Some(*host), hold).await);
    }
    rig.publish(&weights(hosts.len() as u64 + 1)).await.unwrap();
    holders
}

/// Ends readers without a release.
fn kill(holders: Vec<(Runtime, Held)>) {
    // Dropping a runtime blocks, so that its descriptors are closed afterwards.
    tokio::task::block_in_place(|| drop(holders));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_paused_reader_keeps_its_version_when_its_node_dies_or_stops() {
    let rig = Rig::launch(&[BOTH, STORE, STAGER, STAGER, STAGER], &[]).await;
    let mut holders = paused_holders(&rig, &[2, 3, 4]).await;
    rig.kill(2);
    rig.stop(3, WAIT).await.unwrap();
    // The third dies with its node. Its hold ends a renewal later than the others' would.
    tokio::time::sleep(HOLD_RENEWAL).await;
    rig.kill(4);
    kill(holders.split_off(2));
    until("the dead reader's version goes", async || !rig.versions().await.contains(&3)).await;
    assert_eq!(rig.versions().await, [1, 2, 4]);
    kill(holders);
    until("the other versions go with their readers", async || rig.versions().await == [4]).await;
}
