//! Ranks that fail or die.

use std::{process::Stdio, time::Duration};

use reshard_client::{Commit, ConnectOptions, ErrorKind::*, PublishOptions, Sources, Store};
use reshard_net::Role;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpListener,
};

use crate::{
    common::{
        WAIT, assert_error, free_addresses,
        tensors::{cut, sources},
    },
    rig::*,
};

fn at(step: u64) -> PublishOptions {
    PublishOptions { step: Some(step as i64), ..Default::default() }
}

async fn publish_step(ranks: &mut [Rank; 2], rank: usize, step: u64) -> Commit {
    let pieces = cut(&weights(step), &[(rank as u64, 2)]);
    ranks[rank].writer.publish(&sources(&pieces), at(step), WAIT).await.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn ranks_that_reopen_one_step_apart_meet_again_across_a_change_of_leader() {
    let rig = Rig::launch(&[BOTH, STORE], &[]).await;
    let mut ranks = Rank::reopen_two([&rig.store; 2], &weights(0)).await;
    let orphan = publish_step(&mut ranks, 1, 1).await;
    ranks[0].writer.note_failed_step(1).unwrap();
    ranks[0].writer.abandon("out of memory");
    assert_error(orphan.wait(WAIT).await, Conflict, &["out of memory"]);
    let nothing = Sources::contiguous([]);
    assert_error(ranks[1].writer.publish(&nothing, at(2), WAIT).await, Conflict, &[]);

    let mut ranks = Rank::reopen_two([&rig.store; 2], &weights(0)).await;
    let ahead = publish_step(&mut ranks, 1, 3).await;
    assert_error(publish_step(&mut ranks, 0, 2).await.wait(WAIT).await, Conflict, &["step 2 was skipped"]);
    rig.stop(0, WAIT).await.unwrap();
    rig.start(0).unwrap();
    assert_eq!(publish_step(&mut ranks, 0, 3).await.wait(WAIT).await, Ok(1));
    assert_eq!(ahead.wait(WAIT).await, Ok(1));
    rig.check(1, &weights(3)).await;
}

/// On one thread, the session can't run between the takeover and the old writer's publish.
#[tokio::test]
async fn a_publish_that_its_session_never_begins_gets_a_conflict() {
    let rig = Rig::launch(&[BOTH, STORE], &[]).await;
    let mut ranks = Rank::reopen_two([&rig.store; 2], &weights(0)).await;
    let orphan = publish_step(&mut ranks, 1, 1).await;
    ranks[0].writer.note_failed_step(1).unwrap();
    ranks[0].writer.abandon("out of memory");
    assert_error(orphan.wait(WAIT).await, Conflict, &["out of memory"]);
    assert_error(ranks[1].writer.publish(&Sources::contiguous([]), at(2), WAIT).await, Conflict, &[]);
    let mut ranks = Rank::reopen_two([&rig.store; 2], &weights(0)).await;
    let ahead = publish_step(&mut ranks, 1, 3).await;
    assert_error(publish_step(&mut ranks, 0, 2).await.wait(WAIT).await, Conflict, &["step 2 was skipped"]);

    let like = weights(0);
    let (successor, dropped) =
        tokio::join!(biased; Rank::open(&rig.store, &like, 0, 2), publish_step(&mut ranks, 0, 3));
    assert_error(dropped.wait(WAIT).await, Conflict, &["open a new writer"]);
    ranks[0] = successor;
    assert_eq!(publish_step(&mut ranks, 0, 3).await.wait(WAIT).await, Ok(1));
    assert_eq!(ahead.wait(WAIT).await, Ok(1));
}

#[tokio::test(flavor = "multi_thread")]
async fn one_ranks_publish_fails_and_the_trainer_carries_on() {
    let rig = Rig::launch(&[BOTH, STORE], &[]).await;
    let mut ranks = Rank::reopen_two([&rig.store; 2], &weights(0)).await;
    assert_eq!(commit(&mut ranks, &weights(1)).await, 1);

    let orphan = ranks[0].publish(&weights(2), None).await;
    let (writer, short) = (&mut ranks[1].writer, Sources::contiguous([&[0; 3][..]]));
    assert_error(writer.publish(&short, at(2), WAIT).await, InvalidArgument, &["\"w\""]);
    // Its next step must not complete the other rank's last one.
    let next = vec![0; weights(3)["w"].bytes.len() / 2];
    let next = writer.publish(&Sources::contiguous([&next[..]]), at(3), WAIT).await;
    assert_error(next, Conflict, &["open a new writer"]);
    assert_error(orphan.wait(WAIT).await, Conflict, &["rank 1 failed to publish"]);
    assert_eq!(rig.latest().await, Some(1));

    // Rank 1 has tried three steps and rank 0 two, so only `step` can show that they are level again.
    let mut ranks = Rank::reopen_two([&rig.store; 2], &weights(0)).await;
    let refused = ranks[0].writer.publish(&short, PublishOptions::default(), WAIT).await;
    assert_error(refused, InvalidArgument, &["several ranks", "`step=`"]);
    let mut ranks = Rank::reopen_two([&rig.store; 2], &weights(0)).await;
    let commits = [publish_step(&mut ranks, 0, 3).await, publish_step(&mut ranks, 1, 3).await];
    for commit in commits {
        assert_eq!(commit.wait(WAIT).await, Ok(2));
    }
    rig.check(1, &weights(1)).await;
    rig.check(2, &weights(3)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dead_rank_is_named_and_the_others_extents_are_freed() {
    let rig = Rig::launch(&[BOTH, STORE], &[]).await;
    let publish_once = async |store, rank| {
        let mut ranks = [Rank::open(&store, &weights(0), rank, 2).await];
        assert_eq!(commit(&mut ranks, &weights(1)).await, 1);
        ranks
    };
    let ([mut survivor], (process, _never_closed)) = tokio::join!(
        publish_once(rig.store.clone(), 0),
        rig.frozen_after(None, async move |store| publish_once(store, 1).await)
    );
    let orphan = survivor.publish(&weights(2), None).await;
    until("its half is stored", async || rig.disks_with(&weights(2), 0).len() == 2).await;
    tokio::task::spawn_blocking(|| drop(process)).await.unwrap();

    assert_error(orphan.wait(WAIT).await, Conflict, &["rank 1 has"]);
    assert_eq!(rig.versions().await, [1]);
    until("its half is freed", async || rig.disks_with(&weights(2), 0).is_empty()).await;
    rig.check(1, &weights(1)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fenced_writer_closes_without_a_second_error() {
    let rig = Rig::launch(&[BOTH, STORE], &[]).await;
    let store = rig.client_on(1).await;
    let mut fenced = Rank::open(&store, &weights(0), 0, 1).await.writer;
    assert_eq!(rig.publish(&weights(1)).await, Ok(1));
    // Returns once the writer's background task has heard of the fence.
    store.close(WAIT).await;

    let bytes = &weights(2)["w"].bytes;
    let refused = fenced.publish(&Sources::contiguous([&bytes[..]]), PublishOptions::default(), WAIT).await;
    assert_error(refused, Conflict, &["fenced"]);
    assert_eq!(fenced.close(WAIT).await, Ok(()));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rank_that_is_revoked_in_mid_publish_admits_that_it_may_commit() {
    let rig = Rig::launch(&[BOTH, STORE], &[]).await;
    let url = rig.url().unwrap().issue(reshard_net::Role::Writer).unwrap();
    let options = ConnectOptions { url: Some(url.reveal()), no_node: true, ..Default::default() };
    let store = Store::connect(options, WAIT).await.unwrap();
    let [mut revoked, mut other] = Rank::open_two([&store, &rig.store], &weights(0)).await;
    let early = revoked.publish(&weights(1), None).await;
    until("the leader waits only for the other rank", async || {
        early.wait(Duration::ZERO).await.unwrap_err().message.contains("waiting for rank 1")
    })
    .await;
    rig.store.revoke(url.credential_id(), WAIT).await.unwrap();
    assert_error(early.wait(WAIT).await, Denied, &["may have committed"]);
    // The leader may or may not have given up on the revoked rank by now.
    let late = other.publish(&weights(1), None).await.wait(WAIT).await;
    assert_eq!(late.ok(), rig.latest().await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rank_whose_cluster_is_upgraded_in_mid_publish_admits_that_it_may_commit() {
    let rig = Rig::launch(&[BOTH, STORE], &[]).await;
    let [mut rank, _other] = Rank::open_two([&rig.store; 2], &weights(0)).await;
    let early = rank.publish(&weights(1), None).await;
    until("the leader waits only for the other rank", async || {
        early.wait(Duration::ZERO).await.unwrap_err().message.contains("waiting for rank 1")
    })
    .await;
    rig.kill(0);
    let upgraded = TcpListener::bind(rig.address(0)).await.unwrap();
    tokio::spawn(async move {
        while let Ok((mut peer, _)) = upgraded.accept().await {
            let only = (reshard_net::PROTOCOL_VERSIONS.highest + 1).to_le_bytes();
            _ = peer.write_all(&[&b"reshard\0"[..], &only, &only].concat()).await;
            _ = peer.read_to_end(&mut Vec::new()).await;
        }
    });
    assert_error(early.wait(WAIT).await, Denied, &["may have committed", "protocol version"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_full_third_store_doesnt_shorten_the_wait_for_one_that_restarts() {
    let rig = Rig::launch(&[BOTH, STORE], &[]).await;
    let [address] = free_addresses();
    crate::common::format(&rig.folder().join("full"), &rig.url().unwrap().reveal());
    let _full = tokio::process::Command::new(env!("CARGO_BIN_EXE_reshard-tested"))
        .args([
            "node",
            "--store",
            "--disk",
            "1KiB",
            "--host-id",
            "full",
            "--threads",
            "2",
            "--listen",
            &address,
        ])
        .args(["--dir".as_ref(), rig.folder().join("full").as_os_str()])
        .args(["--socket".as_ref(), rig.folder().join("full.sock").as_os_str()])
        .env("RESHARD_URL", rig.url().unwrap().issue(Role::Node).unwrap().reveal())
        .stderr(Stdio::null())
        .kill_on_drop(true)
        .spawn()
        .unwrap();
    let stores =
        async || rig.store.status(WAIT).await.unwrap().nodes.iter().filter(|node| node.store).count();
    until("the full store has joined", async || stores().await == 3).await;
    let mut rank = Rank::open(&rig.store, &weights(0), 0, 1).await;
    rig.stop(1, WAIT).await.unwrap();

    let commit = rank.publish(&weights(1), None).await;
    // This is longer than the wait for a full store.
    assert_error(commit.wait(Duration::from_secs(7)).await, Timeout, &["--disk"]);
    rig.start(1).unwrap();
    assert_eq!(commit.wait(WAIT).await, Ok(1));
    rig.check(1, &weights(1)).await;
}
