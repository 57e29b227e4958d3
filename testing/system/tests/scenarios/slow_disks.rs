//! One disk that is slow or hangs, under a node that lives on.

use reshard_client::Selector;
use reshard_kit::{Cluster, ClusterSpec, DiskPace, Roles};

use crate::{chain_files::*, common::WAIT, rig::*};

async fn braked(roles: &[Roles]) -> Rig {
    let spec = ClusterSpec { braked_hosts: (0..roles.len()).collect(), ..spec(roles, &[]) };
    Rig::on(Cluster::launch(spec, WAIT).await.unwrap(), roles.len()).await
}

/// The hosts that the newest version's manifest names.
async fn holders(rig: &Rig, hosts: usize) -> Vec<usize> {
    let manifest = rig.store.info(MODEL, Selector::Latest, WAIT).await.unwrap().manifest;
    (0..hosts)
        .filter(|host| manifest.stores.iter().any(|store| store.address == rig.address(*host)))
        .collect()
}

/// Waits for a problem that names the host's disk, and ends with `trouble`.
async fn until_named(rig: &Rig, host: usize, trouble: &str) {
    let folder = rig.data_dir(host).join("extents");
    let words = [folder.to_str().unwrap(), rig.address(host)];
    let names_it =
        |problem: &String| problem.ends_with(trouble) && words.iter().all(|it| problem.contains(it));
    until("the status names the disk", async || rig.status().await.problems().iter().any(names_it)).await;
}

async fn until_healthy(rig: &Rig) {
    until("the cluster is healthy", async || rig.status().await.problems().is_empty()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_chain_leaves_a_disk_that_is_slow_or_hangs() {
    let leave = async |pace, trouble| {
        let rig = braked(&[VOTER, STORE, STORE, STORE]).await;
        let mut trainer = Trainer::launch(&rig, 0).await;
        trainer.run_to(4).await;
        let sick = holders(&rig, 4).await[0];
        rig.pace_disk(sick, pace).unwrap();
        trainer.run_to(5).await;
        // A disk that hangs is called slow for its first few seconds.
        until_named(&rig, sick, "").await;
        trainer.run_to(8).await;
        assert!(!holders(&rig, 4).await.contains(&sick));
        check(&rig, 5..=8).await;
        until_named(&rig, sick, trouble).await;
        rig.pace_disk(sick, DiskPace::Full).unwrap();
        until_healthy(&rig).await;
    };
    tokio::join!(leave(DiskPace::Slow, "is slow"), leave(DiskPace::Hung, "hangs"));
}

#[tokio::test(flavor = "multi_thread")]
async fn whole_versions_avoid_the_leaders_disk_while_it_is_slow_or_hangs() {
    let avoid = async |pace, trouble| {
        let rig = braked(&[BOTH; 3]).await;
        let leader = rig.leader().await;
        // This rank would send one copy of everything to its own host.
        let mut ranks = [Rank::open(&rig.client_on(leader).await, &weights(0), 0, 1).await];
        commit(&mut ranks, &weights(1)).await;
        rig.pace_disk(leader, pace).unwrap();
        for version in 2..=5 {
            assert_eq!(commit(&mut ranks, &weights(version)).await, version);
            assert!(version == 2 || !holders(&rig, 3).await.contains(&leader), "{version} at {pace:?}");
            rig.check(version, &weights(version)).await;
        }
        until_named(&rig, leader, trouble).await;
    };
    tokio::join!(avoid(DiskPace::Slow, "is slow"), avoid(DiskPace::Hung, "hangs"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slow_disk_is_waited_for_if_there_is_no_other() {
    let rig = braked(&[VOTER, STORE, STORE]).await;
    let mut trainer = Trainer::launch(&rig, 0).await;
    trainer.run_to(2).await;
    rig.pace_disk(1, DiskPace::Slow).unwrap();
    trainer.run_to(3).await;
    until_named(&rig, 1, "is slow").await;
    trainer.run_to(4).await;
    rig.kill(2);
    check(&rig, [4]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_writer_sends_its_snapshot_when_no_holder_can_hand_the_chain_over() {
    let rig = braked(&[VOTER, STORE, STORE, STORE, STORE]).await;
    let mut trainer = Trainer::launch(&rig, 0).await;
    trainer.run_to(4).await;
    let before = holders(&rig, 5).await;
    rig.kill(before[0]);
    rig.pace_disk(before[1], DiskPace::ReadsHang).unwrap();
    trainer.run_to(6).await;
    check(&rig, [6]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_disk_that_hangs_is_drained_from_the_other_copies_and_counts_as_down() {
    let rig = braked(&[VOTER, STORE, STORE, STORE]).await;
    let mut trainer = Trainer::launch(&rig, 0).await;
    trainer.run_to(4).await;
    let before = holders(&rig, 4).await;
    // Repair asks the holders in the manifest's order, so the first is the one to hang.
    let manifest = rig.store.info(MODEL, Selector::Latest, WAIT).await.unwrap().manifest;
    let first = &manifest.stores[manifest.extents[0].holders[0] as usize];
    let (sick, well): (Vec<_>, Vec<_>) = before.iter().partition(|host| rig.address(**host) == first.address);
    rig.pace_disk(sick[0], DiskPace::ReadsHang).unwrap();
    rig.store.drain(first.id, WAIT).await.unwrap();
    let is_drained =
        async || rig.status().await.nodes.iter().any(|node| node.id == first.id && node.extents == 0);
    until("the store is drained", is_drained).await;
    until_named(&rig, sick[0], "hangs").await;
    rig.kill(well[0]);
    check(&rig, 1..=4).await;
}
