//! Damage in the bases and deltas of chains, which reaches every later version until it is mended.

use std::fs;

use crate::{chain_files::*, damage::damage_found, rig::*};

const LAST: u64 = 8;
const RETAINED: [u64; 4] = [5, 6, 7, 8];

/// Harms the files of both stores while they are down, which are listed by version from 1. Then each store must get
/// back every retained version, and take the next delta.
async fn survives(harm: impl FnOnce(&[File], &[File])) {
    let rig = Rig::launch(&[VOTER, STORE, STORE], &[]).await;
    let mut trainer = Trainer::launch(&rig, 0).await;
    trainer.run_to(LAST).await;
    STORES.into_iter().for_each(|host| rig.kill(host));
    let [first, second] = STORES.map(|host| files(&rig, host));
    assert_eq!([first.len(), second.len()], [LAST as usize; 2]);
    let before: Vec<_> = first.iter().chain(&second).map(|file| fs::read(&file.path).unwrap()).collect();
    harm(&first, &second);
    let harmed = |(file, before): (&File, Vec<u8>)| {
        Some((file.path.clone(), fs::read(&file.path).ok().filter(|now| *now != before)?))
    };
    let harmed: Vec<_> = first.iter().chain(&second).zip(before).filter_map(harmed).collect();
    STORES.into_iter().for_each(|host| rig.start(host).unwrap());

    for host in STORES {
        until("the damage is found", async || damage_found(&rig, host).await > 0).await;
    }
    until("the damaged files are replaced", async || harmed.iter().all(|(path, _)| !path.exists())).await;
    until("the cluster is healthy", async || rig.status().await.problems().is_empty()).await;
    check_each_store(&rig, STORES, &RETAINED).await;
    trainer.run_to(LAST + 1).await;
    assert!(STORES.iter().all(|host| versions_on(&rig, *host).1.contains(&(LAST + 1))));
    check(&rig, [LAST + 1]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn bases_and_deltas_that_are_damaged_in_different_places_mend_each_other() {
    survives(|first, second| {
        first[0].harm_chunk(0);
        second[0].harm_chunk(1);
        first[2].harm_chunk(1);
        second[6].harm_chunk(0);
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn one_delta_that_is_damaged_twice_in_different_chunks_is_mended() {
    survives(|first, second| {
        first[2].harm_chunk(0);
        second[2].harm_chunk(1);
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_chain_survives_the_loss_of_headers_and_files() {
    survives(|first, second| {
        for file in [&first[0], &second[0], &first[3], &second[3]] {
            file.zero_header();
        }
        fs::remove_file(&first[1].path).unwrap();
        fs::File::options().write(true).open(&second[5].path).unwrap().set_len(5000).unwrap();
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn stores_that_compacted_at_different_points_mend_each_other() {
    survives(|first, second| {
        second[3].compacted().harm_chunk(1);
        second[..4].iter().for_each(|file| fs::remove_file(&file.path).unwrap());
        first[0].harm_chunk(0);
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_compaction_that_is_torn_on_both_stores_loses_nothing() {
    survives(|first, second| {
        first[4].compacted().harm_chunk(1);
        second[4].compacted().harm_chunk(1);
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_store_mends_its_chain_before_it_takes_a_delta() {
    let rig = Rig::launch(&[VOTER, STORE, STORE], &[]).await;
    let mut trainer = Trainer::launch(&rig, 0).await;
    trainer.run_to(3).await;
    rig.kill(1);
    files(&rig, 1)[0].harm_chunk(1);
    rig.start(1).unwrap();
    trainer.run_to(4).await;
    rig.kill(2);
    check(&rig, [4]).await;
}
