//! Chains of deltas on the stores: their length, what they keep, and where they go.

use std::fs;

use reshard_client::{Durability, ErrorKind};
use reshard_kit::Cluster;
use rustix::process::{Pid, Resource, Rlimit, prlimit};

use crate::{
    chain_files::*,
    common::{WAIT, tensors::Model},
    damage::extent_files,
    rig::*,
    surplus::set_draining,
};

async fn two_stores(durability: Durability, node_args: &[&str]) -> (Rig, Trainer) {
    let rig = Rig::launch(&[VOTER, STORE, STORE], node_args).await;
    rig.configure(4, durability).await;
    let trainer = Trainer::launch(&rig, 0).await;
    (rig, trainer)
}

async fn until_stored(rig: &Rig, what: &str, is_so: impl Fn(&[u64], &[u64]) -> bool) {
    let holds = |host| {
        let (wholes, deltas) = versions_on(rig, host);
        is_so(&wholes, &deltas)
    };
    until(what, async || STORES.into_iter().all(holds)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_long_run_keeps_one_base_and_a_short_chain() {
    let (rig, mut trainer) = two_stores(Durability::Disk, &[]).await;
    for last in [45, 90] {
        trainer.run_to(last).await;
        let is_folded = |wholes: &[u64], deltas: &[u64]| {
            wholes.len() == 1 && wholes[0] + 40 >= last && deltas.len() <= 40 && deltas.contains(&(last - 7))
        };
        until_stored(&rig, "one base and a short chain are left", is_folded).await;
        check(&rig, last - 3..=last).await;
    }
    for host in STORES {
        until("no spare is left", async || extent_files(&rig, host).len() == files(&rig, host).len()).await;
        assert!(rig.counters(host).await.stored_bytes < 2 * BYTES);
    }
    crash(&rig, &STORES);
    trainer.run_to(92).await;
    assert!(STORES.iter().all(|host| versions_on(&rig, *host).1.contains(&92)));
    check_each_store(&rig, STORES, &[89, 92]).await;

    trainer.close().await;
    rig.store.remove(MODEL, None, WAIT).await.unwrap();
    until("every file goes", async || STORES.iter().all(|host| extent_files(&rig, *host).is_empty())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn removing_a_version_frees_nothing_that_others_rest_on_and_a_pin_keeps_only_its_ancestors() {
    let (rig, mut trainer) = two_stores(Durability::Disk, &[]).await;
    trainer.run_to(6).await;
    rig.store.pin(MODEL, 4, "old", WAIT).await.unwrap();
    for version in [3, 5, 6] {
        rig.store.remove(MODEL, Some(version), WAIT).await.unwrap();
    }
    trainer.run_to(7).await;
    check(&rig, [4, 7]).await;
    trainer.run_to(60).await;
    let is_pruned = |wholes: &[u64], deltas: &[u64]| {
        wholes.len() == 2 && deltas.starts_with(&[2, 3, 4]) && deltas[3] > 20
    };
    until_stored(&rig, "what lies between the pin and the new base goes", is_pruned).await;
    check_each_store(&rig, STORES, &[4, 57, 60]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_version_on_disk_takes_its_ancestors_there() {
    let (rig, mut trainer) = two_stores(Durability::Memory, &[]).await;
    trainer.run_to(70).await;
    assert!(STORES.iter().all(|host| files(&rig, *host).is_empty()));
    for (last, durability) in [(71, Durability::Disk), (73, Durability::Memory), (74, Durability::Disk)] {
        rig.configure(4, durability).await;
        trainer.run_to(last).await;
    }
    for host in STORES {
        assert!(rig.counters(host).await.stored_bytes < 2 * BYTES, "only the first version came whole");
    }
    crash(&rig, &STORES);
    check_each_store(&rig, STORES, &[71, 74]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_chain_in_memory_survives_a_clean_stop() {
    let (rig, mut trainer) = two_stores(Durability::Memory, &[]).await;
    trainer.run_to(5).await;
    for host in STORES {
        rig.stop(host, WAIT).await.unwrap();
    }
    STORES.into_iter().for_each(|host| rig.start(host).unwrap());
    check(&rig, [4, 5]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_disk_with_little_room_beside_two_bases_compacts() {
    let (rig, mut trainer) = two_stores(Durability::Disk, &["--disk", "5196KiB"]).await;
    // Versions come faster than heartbeats here, so the trainer waits for each base before the disk can fill.
    for last in [44, 76, 108] {
        trainer.run_to(last).await;
        until_stored(&rig, "the base is new", |wholes, _| wholes.len() == 1 && wholes[0] + 20 > last).await;
    }
    check_each_store(&rig, STORES, &[105, 108]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_disk_that_is_full_refuses_a_delta_and_loses_nothing() {
    let rig = Rig::launch(&[VOTER, STORE, STORE], &["--disk", "4424KiB"]).await;
    rig.configure(100, Durability::Disk).await;
    // With two ranks, the first error might be that of a rank which only hears that the other has failed.
    let (mut last, mut rank) = (0, Rank::open(&rig.store, &model(1), 0, 1).await);
    let refusal = loop {
        match rank.publish(&model(last + 1), None).await.wait(WAIT).await {
            Ok(version) => last = version,
            Err(error) => break error,
        }
        assert!(last < 20, "the disk never filled");
    };
    assert_eq!((refusal.kind, last > 2), (ErrorKind::Full, true), "{refusal}");
    crash(&rig, &STORES);
    check_each_store(&rig, STORES, &[1, last]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn repair_adds_no_delta_to_a_full_chain_that_cannot_be_compacted() {
    /// The version with a chain's 64th delta.
    const FULL: u64 = 65;
    let mut spec = spec(&[VOTER, STORE, STORE, STORE, STORE], &[]);
    spec.program.splice(..0, ["sh", "-c", r#"trap '' XFSZ; exec "$0" "$@""#].map(Into::into));
    let rig = Rig::on(Cluster::launch(spec, WAIT).await.unwrap(), 5).await;
    let mut trainer = Trainer::launch(&rig, 0).await;
    trainer.run_to(1).await;
    let holders = Vec::from_iter((1..=4).filter(|host| !files(&rig, *host).is_empty()));
    let (sick, drained) = (holders[0], holders[1]);
    // Deltas fit and bases don't, so the chain fills up and then moves to another store.
    let limit = Rlimit { current: Some(BYTES / 2), maximum: Some(BYTES / 2) };
    prlimit(Pid::from_raw(rig.pid(sick).unwrap() as i32), Resource::Fsize, limit).unwrap();
    trainer.run_to(FULL + 2).await;
    let has_only_its_chain = async || versions_on(&rig, sick).1.iter().all(|delta| *delta <= FULL);
    until("it has freed what it took as a stand-in", has_only_its_chain).await;

    // Repair turns first to a store that has most of the chain.
    set_draining(&rig, drained, true).await;
    until("the store is drained", async || files(&rig, drained).is_empty()).await;
    let (_, deltas) = versions_on(&rig, sick);
    assert!(deltas.iter().all(|delta| *delta <= FULL), "{deltas:?}");
    check(&rig, FULL..=FULL + 2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_survivor_hands_a_chain_over_and_repair_copies_only_what_is_missing() {
    let rig = Rig::launch(&[VOTER, STORE, STORE, STORE], &[]).await;
    let (holders, survivor, heir) = ([1, 2], 2, 3);
    // Otherwise it would stand in for a holder that a busy machine has held up.
    set_draining(&rig, heir, true).await;
    let mut trainer = Trainer::launch(&rig, 0).await;
    trainer.run_to(6).await;
    assert!(files(&rig, heir).is_empty());
    set_draining(&rig, heir, false).await;
    rig.kill(holders[0]);
    let before = rig.store.traffic().sent;
    trainer.run_to(7).await;
    assert!(rig.store.traffic().sent - before < BYTES / 10, "the writer sent no base");
    assert_eq!(versions_on(&rig, heir), (vec![1], vec![2, 3, 4, 5, 6, 7]));

    rig.wipe(holders[0]).unwrap();
    rig.start(holders[0]).unwrap();
    until("the cluster is healthy", async || rig.status().await.problems().is_empty()).await;
    for host in [heir, holders[0]] {
        assert!(rig.counters(host).await.repaired_bytes < BYTES + BYTES / 10, "a base is copied once");
    }
    rig.kill(survivor);
    check(&rig, 4..=7).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_versions_in_a_chain_that_was_handed_over_outlive_both_of_their_holders() {
    let rig = Rig::launch(&[VOTER, STORE, STORE, STORE, STORE], &[]).await;
    let mut trainer = Trainer::launch(&rig, 0).await;
    trainer.run_to(3).await;
    rig.store.pin(MODEL, 1, "first", WAIT).await.unwrap();
    let holders = Vec::from_iter((1..=4).filter(|host| !files(&rig, *host).is_empty()));
    rig.kill(holders[0]);
    trainer.run_to(4).await;
    holders.iter().for_each(|host| rig.wipe(*host).unwrap());
    // By then the chain has been compacted, which would free a base that nobody answers for.
    trainer.run_to(50).await;
    holders.iter().for_each(|host| rig.start(*host).unwrap());
    until("the cluster is healthy", async || rig.status().await.problems().is_empty()).await;
    check(&rig, [1, 50]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn repair_reads_a_chain_about_once_however_many_versions_rest_on_it() {
    const KEPT: u64 = 30;
    let (rig, mut trainer) = two_stores(Durability::Disk, &[]).await;
    rig.configure(KEPT as u32, Durability::Disk).await;
    trainer.run_to(KEPT).await;
    rig.wipe(2).unwrap();
    rig.start(2).unwrap();
    until("the cluster is healthy", async || rig.status().await.problems().is_empty()).await;
    let io = fs::read_to_string(format!("/proc/{}/io", rig.pid(2).unwrap())).unwrap();
    let read: u64 = io.lines().find_map(|line| line.strip_prefix("rchar: ")).unwrap().parse().unwrap();
    assert!(read < 6 * BYTES, "the new store read {read} bytes");
    check_each_store(&rig, STORES, &[1, KEPT]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_aborted_publish_leaves_the_chain_to_the_next_launch() {
    let (rig, mut model): (_, Model) = (Rig::launch(&[VOTER, STORE, STORE], &[]).await, sized(0, BYTES));
    let mut ranks = Rank::open_two([&rig.store; 2], &model).await;
    commit(&mut ranks, &model).await;
    let mut aborted = model.clone();
    train(&mut aborted, 100);
    let _never_committed = ranks[0].publish(&aborted, None).await;
    until_stored(&rig, "one rank's delta is stored", |_, deltas| deltas.len() == 1).await;
    drop(ranks);

    train(&mut model, 2);
    let mut ranks = Rank::open_two([&rig.store; 2], &model).await;
    let version = commit(&mut ranks, &model).await;
    let is_on_the_old_bases = |wholes: &[u64], deltas: &[u64]| wholes.len() == 2 && deltas == [1, 1];
    until_stored(&rig, "only the new launch's deltas are left", is_on_the_old_bases).await;
    crash(&rig, &STORES);
    rig.check(version, &model).await;
}
