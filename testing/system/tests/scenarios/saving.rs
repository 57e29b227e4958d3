//! Between a version's commit and its saving.

use std::{fs, time::Duration};

use futures::future::join_all;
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

async fn braked() -> Rig {
    let spec = ClusterSpec { braked_hosts: STORES.into(), ..spec(&[VOTER, STORE, STORE], &[]) };
    Rig::on(Cluster::launch(spec, WAIT).await.unwrap(), 3).await
}

/// Two stores, and a rank that has saved version 1.
async fn started() -> (Rig, Rank) {
    let rig = braked().await;
    let mut rank = Rank::open(&rig.store, &model(1), 0, 1).await;
    rank.publish(&model(1), None).await.wait(WAIT).await.unwrap();
    (rig, rank)
}

/// A store that still has a base in memory would mend its file from there.
async fn empty_caches(rig: &Rig) {
    STORES.into_iter().for_each(|host| rig.kill(host));
    STORES.into_iter().for_each(|host| rig.start(host).unwrap());
    until("the stores have checked their files", async || rig.status().await.problems().is_empty()).await;
}

/// Spoils a store's first base beyond its parity, and leaves all that the file system knows of it.
fn rot_base(rig: &Rig, host: usize) {
    let base = files(rig, host).into_iter().min_by_key(|file| file.seal.id).unwrap();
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
    // The call that timed out may or may not have reached the catalog. Only the publish asks for "best".
    rig.store.pin(MODEL, 2, "other", WAIT).await.unwrap();
    let pins = vec!["best".into(), "other".into()];
    assert_eq!((info().await.state, info().await.pins), (VersionState::Saved, pins));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_check_fails_if_a_version_is_lost_while_it_waits() {
    let (rig, rank) = started().await;
    assert_eq!(exit_code_after_a_loss(&rig, rank, &["status", "--check"]).await, Some(5));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_drain_fails_if_a_version_is_lost_while_it_waits() {
    let spec = ClusterSpec { braked_hosts: vec![1], ..spec(&[VOTER, STORE, STORE, STORE], &[]) };
    let rig = Rig::on(Cluster::launch(spec, WAIT).await.unwrap(), 4).await;
    let empty = rig.status().await.nodes.into_iter().find(|it| it.address == rig.address(3)).unwrap().id;
    rig.store.drain_spare(empty, WAIT).await.unwrap();
    let mut rank = Rank::open(&rig.store, &model(1), 0, 1).await;
    rank.publish(&model(1), None).await.wait(WAIT).await.unwrap();
    assert_eq!(exit_code_after_a_loss(&rig, rank, &["drain", rig.address(3)]).await, Some(9));
}

/// Loses version 2 while a command waits for its saving.
async fn exit_code_after_a_loss(rig: &Rig, mut rank: Rank, args: &[&str]) -> Option<i32> {
    use std::io::{BufRead, BufReader};

    rig.pace_disk(1, DiskPace::ReadsHang).unwrap();
    assert_eq!(rank.publish(&model(2), None).await.wait_committed(WAIT).await, Ok(2));
    let home = Home::new();
    let mut command = home.command(args);
    command.env("RESHARD_URL", rig.url().unwrap().reveal()).env("RESHARD_LOG", "debug");
    let mut check = command.stderr(std::process::Stdio::piped()).spawn().unwrap();
    let mut log = BufReader::new(check.stderr.take().unwrap()).lines();
    assert!(log.any(|line| line.unwrap().contains("the check waits for 1 versions")));
    rig.store.remove(MODEL, Some(2), WAIT).await.unwrap();
    log.for_each(drop);
    check.wait().unwrap().code()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_base_that_fails_its_read_back_is_mended_before_the_version_is_acknowledged() {
    let (rig, mut rank) = started().await;
    empty_caches(&rig).await;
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
    empty_caches(&rig).await;
    STORES.into_iter().for_each(|host| rot_base(&rig, host));
    let commit = rank.publish(&model(2), None).await;
    assert_eq!(commit.wait_committed(WAIT).await, Ok(2));
    assert_error(rig.store.wait_saved(MODEL, 2, WAIT).await, Lost, &["version 2", "extent 0"]);
    assert_eq!(worker.fetch(Selector::Latest, &model(2)).await.unwrap_err().code, ErrorCode::VersionLost);

    assert_eq!(rank.publish(&model(3), None).await.wait(WAIT).await, Ok(3));
    assert_eq!(worker.fetch(Selector::After(1), &model(3)).await, Ok(3));
    assert_error(rank.writer.close(WAIT).await, Lost, &["version 2"]);
    assert_error(commit.wait(WAIT).await, Lost, &["version 2"]);
    until("the cluster is healthy", async || rig.status().await.problems().is_empty()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_version_outlives_its_lost_parent_and_a_reader_of_that_takes_it_whole() {
    let (rig, first) = (braked().await, model(1));
    let mut ranks = join_all((0..4).map(|rank| Rank::open(&rig.store, &first, rank, 4))).await;
    commit(&mut ranks, &first).await;
    let mut worker = Worker::open(&rig, 0, &first, &[]).await;
    worker.fetch(Selector::Latest, &first).await.unwrap();
    // The first extent of version 3 is new, and so rests on nothing.
    let mut third = model(3);
    fastrand::Rng::with_seed(1).fill(&mut third.get_mut("w").unwrap().bytes[..BYTES as usize / 4]);
    STORES.into_iter().for_each(|host| rig.pace_disk(host, DiskPace::ReadsHang).unwrap());
    for next in [&model(2), &third] {
        let publish =
            async |rank: &mut Rank| rank.publish(next, None).await.wait_committed(WAIT).await.unwrap();
        join_all(ranks.iter_mut().map(publish)).await;
    }
    worker.fetch(Selector::Number(2), &model(2)).await.unwrap();
    for host in STORES {
        rot_base(&rig, host);
        rig.kill(host);
        rig.pace_disk(host, DiskPace::Full).unwrap();
    }
    STORES.into_iter().for_each(|host| rig.start(host).unwrap());
    assert_error(rig.store.wait_saved(MODEL, 2, WAIT).await, Lost, &["extent 0"]);
    rig.store.wait_saved(MODEL, 3, WAIT).await.unwrap();
    assert_eq!(worker.fetch(Selector::After(2), &third).await, Ok(3));
    assert_eq!(worker.reader.last_read().unwrap().received_bytes, BYTES);
}
