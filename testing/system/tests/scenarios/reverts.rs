//! A revert is acknowledged only with two copies, like any commit.

use std::time::Duration;

use reshard_client::{Durability, ErrorKind::*, Result, Selector};

use crate::{
    common::{WAIT, assert_error},
    rig::*,
};

/// The timeout of a revert that must not be acknowledged.
const BRIEFLY: Duration = Duration::from_secs(1);

/// Hosts 1 and 2 have versions 1 and 2.
async fn with_two_versions(durability: Durability) -> Rig {
    let rig = Rig::launch(&[VOTER, STORE, STORE], &[]).await;
    rig.configure(8, durability).await;
    for version in [1, 2] {
        assert_eq!(rig.publish(&weights(version)).await, Ok(version));
    }
    rig
}

async fn revert(rig: &Rig, timeout: Duration) -> Result<u64> {
    rig.store.revert(MODEL, Selector::Number(1), timeout).await
}

/// Reverts time out, and say that they waited for one of these hosts. On a busy machine the first few may end before
/// the leader has said that.
async fn assert_reverts_wait_for(rig: &Rig, hosts: &[usize]) {
    until("a timeout names the store", async || {
        let error = revert(rig, BRIEFLY).await.unwrap_err();
        assert_eq!(error.kind, Timeout, "{error}");
        let names = |host: &usize| error.message.contains(&format!("at {}", rig.address(*host)));
        error.message.contains("two copies of version 1") && hosts.iter().any(names)
    })
    .await;
    assert_eq!(rig.latest().await, Some(2));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_revert_waits_until_a_lost_copy_is_back_and_then_outlives_the_other() {
    let rig = with_two_versions(Durability::Disk).await;
    rig.kill(1);
    rig.wipe(1).unwrap();
    assert_reverts_wait_for(&rig, &[1]).await;
    rig.start(1).unwrap();
    assert_eq!(revert(&rig, WAIT).await, Ok(3));
    rig.kill(2);
    rig.check(3, &weights(1)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_revert_waits_while_no_copy_is_in_reach_and_is_refused_once_none_is_left() {
    let (rig, stores) = (with_two_versions(Durability::Disk).await, [1, 2]);
    stores.into_iter().for_each(|host| rig.kill(host));
    assert_reverts_wait_for(&rig, &stores).await;
    for host in stores {
        rig.wipe(host).unwrap();
        rig.start(host).unwrap();
    }
    assert_error(revert(&rig, WAIT).await, NotFound, &["version 1", "lost", "nothing was committed"]);
    assert_eq!(rig.latest().await, Some(2));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_revert_finds_files_that_went_unnoticed_and_waits_for_their_repair() {
    let rig = with_two_versions(Durability::Disk).await;
    for file in crate::common::extent_files(&rig.data_dir(1)) {
        // A spare file may go meanwhile.
        _ = std::fs::remove_file(file.path());
    }
    assert_eq!(revert(&rig, WAIT).await, Ok(3));
    assert!(rig.is_on_two_disks(&weights(1)));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_version_in_memory_is_reverted_to_only_while_the_model_asks_for_no_more() {
    let rig = with_two_versions(Durability::Memory).await;
    rig.configure(8, Durability::Disk).await;
    assert_error(revert(&rig, WAIT).await, Conflict, &["version 1", "memory", "disk"]);
    assert_eq!(rig.latest().await, Some(2));
    rig.configure(8, Durability::Memory).await;
    assert_eq!(revert(&rig, WAIT).await, Ok(3));
    rig.check(3, &weights(1)).await;
}
