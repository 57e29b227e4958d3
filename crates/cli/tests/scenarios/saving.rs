//! Between a version's commit and its saving.

use std::{fs, time::Duration};

use reshard_client::{ErrorKind::*, *};
use reshard_kit::{Cluster, ClusterSpec, DiskPace};

use crate::{
    chain_files::*,
    common::{
        Home, Ran, WAIT, assert_error, assert_mentions,
        tensors::{cut, sources},
    },
    rig::*,
    worker::Worker,
};

/// Two stores, and a rank that has saved version 1.
async fn started() -> (Rig, Rank) {
    let spec = ClusterSpec { braked_hosts: STORES.into(), ..spec(&[VOTER, STORE, STORE], &[]) };
    let rig = Rig::on(Cluster::launch(spec, WAIT).await.unwrap(), 3).await;
    let mut rank = Rank::open(&rig.store, &model(1), 0, 1).await;
    rank.publish(&model(1), None).await.wait(WAIT).await.unwrap();
    (rig, rank)
}

/// Spoils a store's base beyond its parity, and leaves all that the file system knows of it.
fn rot_base(rig: &Rig, host: usize) {
    let base = files(rig, host).remove(0);
    let file = fs::File::options().write(true).open(&base.path).unwrap();
    let modified = file.metadata().unwrap().modified().unwrap();
    rig.pause(host);
    base.harm_chunk(1);
    file.set_modified(modified).unwrap();
    rig.resume(host);
}

#[tokio::test(flavor = "multi_thread")]
async fn readers_have_a_version_before_it_is_saved_and_saving_needs_neither_its_writer_nor_its_leader() {
    let (rig, mut rank) = started().await;
    let mut worker = Worker::open(&rig, 0, &model(1), &[]).await;
    worker.fetch(Selector::Latest, &model(1)).await.unwrap();
    rig.pace_disk(1, DiskPace::ReadsHang).unwrap();
    let options = PublishOptions { pin: Some("best".into()), ..Default::default() };
    let commit = rank.writer.publish(&sources(&cut(&model(2), &[])), options, WAIT).await.unwrap();
    assert_eq!(commit.wait_committed(WAIT).await, Ok(2));
    assert_eq!(worker.fetch(Selector::Latest, &model(2)).await, Ok(2));
    assert_error(commit.wait(Duration::from_millis(50)).await, Timeout, &["to be saved"]);
    assert_error(rank.writer.close(Duration::from_millis(50)).await, Timeout, &["to be saved"]);
    assert_error(
        rig.store.pin(MODEL, 2, "other", Duration::from_millis(50)).await,
        Timeout,
        &["to be saved"],
    );
    let info = async || rig.store.info(MODEL, Selector::Latest, WAIT).await.unwrap().version;
    assert_eq!((info().await.state, info().await.pins), (VersionState::Committed, vec![]));
    let (home, url) = (Home::new(), rig.url().unwrap().reveal());
    let run = |args: &[&str]| Ran::of(home.command(args).env("RESHARD_URL", &url));
    assert_eq!(run(&["ls", MODEL, "--json"]).json()["versions"][1]["state"], "committed");
    let checked = run(&["status", "--check", "--timeout", "2"]);
    assert_eq!(checked.code, Some(5));
    assert_mentions(&run(&["status"]).ok(), &["unsaved", "version 2"]);

    drop(commit);
    rig.kill(0);
    rig.pace_disk(1, DiskPace::Full).unwrap();
    rig.start(0).unwrap();
    rig.store.wait_saved(MODEL, 2, WAIT).await.unwrap();
    assert_eq!((info().await.state, info().await.pins), (VersionState::Saved, vec!["best".into()]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_base_that_fails_its_read_back_is_mended_before_the_version_is_acknowledged() {
    let (rig, mut rank) = started().await;
    rot_base(&rig, 1);
    let commit = rank.publish(&model(2), None).await;
    until("a loop of short waits ends", async || commit.wait(Duration::ZERO).await == Ok(2)).await;
    rig.kill(2);
    rig.kill(1);
    rig.start(1).unwrap();
    check(&rig, [2]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_version_that_cannot_be_mended_is_lost_and_its_writer_and_readers_go_on() {
    let (rig, mut rank) = started().await;
    rig.configure(1, Durability::Disk).await;
    let mut worker = Worker::open(&rig, 0, &model(1), &[]).await;
    worker.fetch(Selector::Latest, &model(1)).await.unwrap();
    STORES.into_iter().for_each(|host| rig.pace_disk(host, DiskPace::ReadsHang).unwrap());
    let commit = rank.publish(&model(2), None).await;
    worker.fetch(Selector::After(1), &model(2)).await.unwrap();
    STORES.into_iter().for_each(|host| rot_base(&rig, host));
    STORES.into_iter().for_each(|host| rig.kill(host));
    STORES.into_iter().for_each(|host| rig.pace_disk(host, DiskPace::Full).unwrap());
    STORES.into_iter().for_each(|host| rig.start(host).unwrap());
    assert_error(rig.store.wait_saved(MODEL, 2, WAIT).await, Lost, &["version 2", "extent 0"]);
    assert_eq!(worker.fetch(Selector::Latest, &model(2)).await.unwrap_err().code, ErrorCode::VersionLost);

    // The reader has the very bytes of the next version, and the sum to match. It must not count on that.
    assert_eq!(rank.publish(&model(2), None).await.wait(WAIT).await, Ok(3));
    assert_eq!(worker.fetch(Selector::After(2), &model(2)).await, Ok(3));
    assert_eq!(worker.reader.last_read().unwrap().received_bytes, BYTES);
    assert_error(rank.writer.close(WAIT).await, Lost, &["version 2"]);
    assert_error(commit.wait(WAIT).await, Lost, &["version 2"]);
    until("the cluster is healthy", async || rig.status().await.problems().is_empty()).await;
}
