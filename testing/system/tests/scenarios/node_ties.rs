//! A client's ties to its node, its sources and its runtime.

use std::{fs, os::unix::fs::symlink, time::Duration};

use reshard_client::{ErrorKind, Selector};
use reshard_kit::{Cluster, ClusterSpec, DiskPace};

use crate::{
    common::{
        WAIT, assert_error,
        tensors::{check_fetch, cut},
    },
    rig::*,
    worker::Worker,
};

#[tokio::test(flavor = "multi_thread")]
async fn a_store_whose_runtime_has_ended_gives_no_hold() {
    let rig = Rig::launch(&[BOTH, STORE], &[]).await;
    rig.publish(&weights(1)).await.unwrap();
    let (runtime, store) = rig.frozen_after(Some(0), async |store| store).await;
    tokio::task::spawn_blocking(|| drop(runtime)).await.unwrap();
    let held = store.hold(MODEL, Selector::Latest, WAIT).await;
    assert_error(held.map(drop), ErrorKind::InvalidArgument, &["runtime", "connect again"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn short_calls_go_round_a_paused_node_and_return_to_it() {
    let rig = Rig::launch(&[BOTH, STORE, STAGER], &[]).await;
    rig.publish(&weights(1)).await.unwrap();
    let store = rig.client_on(2).await;
    rig.pause(2);
    // None of them lasts as long as the client's patience with its node.
    let hold = async || store.hold(MODEL, Selector::Latest, Duration::from_secs(3)).await;
    until("a short hold succeeds", async || hold().await.is_ok()).await;

    rig.resume(2);
    let before = rig.counters(2).await.received_bytes;
    until("a read goes through the node", async || {
        check_fetch(&store, MODEL, Selector::Latest, &cut(&weights(1), &[])).await;
        rig.counters(2).await.received_bytes >= before + MIB / 4
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_idle_staging_of_the_same_version_gives_way() {
    let rig = Rig::launch(&[BOTH, STORE, STAGER], &["--stage-memory", "24MiB", "--spill-disk", "0"]).await;
    let model = sized(1, 20 * MIB);
    rig.publish(&model).await.unwrap();
    let mut half = Worker::open(&rig, 2, &model, &[(0, 2)]).await;
    half.fetch(Selector::Latest, &model).await.unwrap();
    Worker::open(&rig, 2, &model, &[]).await.fetch(Selector::Latest, &model).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_link_at_spill_is_followed_and_only_spill_files_are_deleted() {
    let rig = Rig::launch(&[BOTH, STORE, STAGER], &["--stage-memory", "1MiB"]).await;
    let (link, target) = (rig.data_dir(2).join("spill"), tempfile::tempdir().unwrap());
    let [foreign, left] = ["notes", "0123456789abcdef"].map(|name| target.path().join(name));
    [&foreign, &left].iter().for_each(|file| fs::write(file, "x").unwrap());
    rig.stop(2, WAIT).await.unwrap();
    symlink(target.path(), &link).unwrap();
    rig.start(2).unwrap();

    let model = sized(1, 4 * MIB);
    rig.publish(&model).await.unwrap();
    let worker = Worker::open(&rig, 2, &model, &[]).await;
    until("the node spills", async || {
        worker.reader.stage(Selector::Latest, WAIT).await.unwrap().is_spilled()
    })
    .await;
    assert_eq!([link.is_symlink(), foreign.exists(), left.exists()], [true, true, false]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_read_of_one_request_turns_from_a_disk_that_hangs() {
    let spec = ClusterSpec { braked_hosts: vec![1], ..spec(&[BOTH, STORE], &[]) };
    let rig = Rig::on(Cluster::launch(spec, WAIT).await.unwrap(), 2).await;
    rig.publish(&weights(1)).await.unwrap();
    // After a restart it has nothing in memory.
    rig.stop(1, WAIT).await.unwrap();
    rig.start(1).unwrap();
    until("it is back", async || rig.status().await.problems().is_empty()).await;
    rig.pace_disk(1, DiskPace::ReadsHang).unwrap();
    // Each store is the first choice for one of the two extents.
    for half in 0..2 {
        check_fetch(&rig.store, MODEL, Selector::Latest, &cut(&weights(1), &[(half, 2)])).await;
    }
}
