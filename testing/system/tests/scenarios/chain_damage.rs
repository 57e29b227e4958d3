//! Damage in the bases and deltas of chains, which reaches every later version until it is mended.

use std::fs;

use crate::{chain_files::*, damage::damage_found, rig::*, surplus::set_draining};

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
async fn one_delta_that_is_damaged_twice_is_mended_wherever_the_damage_is() {
    survives(|first, second| {
        // The first bytes of a delta say how to read all the rest.
        for (delta, places) in [(1, [0, 3]), (2, [8, 5000]), (3, [6000, 9]), (4, [10, 100])] {
            first[delta].harm_beyond_parity(places[0]);
            second[delta].harm_beyond_parity(places[1]);
        }
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn holders_that_have_counted_differently_mend_each_others_deltas() {
    // A count above 127 would take a second byte in the files.
    const LONG_RUN: u64 = 130;
    let rig = Rig::launch(&[VOTER, STORE, STORE], &[]).await;
    let mut trainer = Trainer::launch(&rig, 0).await;
    trainer.run_to(LONG_RUN).await;
    // A store that can't take the chain over gets the extent whole, and counts from there.
    rig.kill(1);
    rig.wipe(2).unwrap();
    rig.start(2).unwrap();
    tokio::join!(trainer.run_to(LONG_RUN + 1), async {
        until("the extent comes whole", async || rig.counters(2).await.stored_bytes >= BYTES).await;
        rig.start(1).unwrap();
    });
    trainer.run_to(LONG_RUN + 3).await;
    STORES.into_iter().for_each(|host| rig.kill(host));

    // In the second delta one file is also left without a name.
    for (version, bad_blocks) in [(LONG_RUN + 2, [2..4, 1..2]), (LONG_RUN + 3, [2..4, 0..2])] {
        let deltas = STORES.map(|host| {
            files(&rig, host).into_iter().find(|file| file.version() == version && file.link.is_some())
        });
        for (delta, blocks) in deltas.into_iter().zip(bad_blocks) {
            delta.unwrap().spoil_blocks(blocks);
        }
    }
    STORES.into_iter().for_each(|host| rig.start(host).unwrap());
    check(&rig, [LONG_RUN + 2, LONG_RUN + 3]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_same_block_of_every_file_is_mended_on_both_stores() {
    survives(|first, second| first.iter().chain(second).for_each(|file| file.rot(1))).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_only_good_base_is_kept_below_a_gap() {
    let below = |lose: fn(&[File])| {
        survives(move |first, second| {
            lose(first);
            first[7].compacted().harm_chunk(0);
            second[0].harm_chunk(1);
        })
    };
    let remove = |files: &[File]| files[1..].iter().for_each(|file| fs::remove_file(&file.path).unwrap());
    tokio::join!(
        below(|files| files[1].cut_to(0)),
        below(|files| fs::remove_file(&files[2].path).unwrap()),
        below(remove)
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn gaps_in_different_places_are_filled_from_both_stores() {
    survives(|first, second| {
        [&second[0], &first[1], &second[2], &first[3], &second[4]].iter().for_each(|file| file.cut_to(0))
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_only_good_base_is_found_on_a_store_that_compacted_later_and_lost_its_newest_deltas() {
    // The stores' ids decide which of them is told to repair first, so both orders are tried.
    let with = |lower_id_has_the_base: bool| {
        survives(move |first, second| {
            let is_first = (first[0].store_id() < second[0].store_id()) == lower_id_has_the_base;
            let (with_base, with_deltas) = if is_first { (first, second) } else { (second, first) };
            with_base[2].compacted();
            with_base[..=2].iter().for_each(|file| fs::remove_file(&file.path).unwrap());
            with_base[4..].iter().for_each(|file| file.cut_to(0));
            with_deltas[0].harm_chunk(0);
        })
    };
    tokio::join!(with(true), with(false));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_store_that_has_every_delta_finds_a_later_base_by_itself() {
    let rig = Rig::launch(&[VOTER, STORE, STORE], &[]).await;
    Trainer::launch(&rig, 0).await.run_to(LAST).await;
    // A store that is being drained isn't repaired, so it can't mend the chain for the other.
    set_draining(&rig, 1, true).await;
    STORES.into_iter().for_each(|host| rig.kill(host));
    let [with_base, with_deltas] = STORES.map(|host| files(&rig, host));
    with_base[2].compacted();
    with_base[..=2].iter().for_each(|file| fs::remove_file(&file.path).unwrap());
    with_base[4..].iter().for_each(|file| file.cut_to(0));
    with_deltas[0].harm_chunk(0);
    STORES.into_iter().for_each(|host| rig.start(host).unwrap());
    check(&rig, RETAINED).await;
}

/// Harms the files of a running store. The version that is acknowledged next must survive the loss of the other store.
async fn acknowledged_after(harm: impl FnOnce(&[File])) {
    let rig = Rig::launch(&[VOTER, STORE, STORE], &[]).await;
    let mut trainer = Trainer::launch(&rig, 0).await;
    trainer.run_to(5).await;
    harm(&files(&rig, 1));
    trainer.run_to(6).await;
    rig.wipe(2).unwrap();
    rig.kill(1);
    STORES.into_iter().for_each(|host| rig.start(host).unwrap());
    check(&rig, [6]).await;
    until("the cluster is healthy", async || rig.status().await.problems().is_empty()).await;
    check_each_store(&rig, STORES, &[6]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_version_is_acknowledged_on_a_file_that_is_gone_or_was_written_to() {
    tokio::join!(
        acknowledged_after(|files| fs::remove_file(&files[0].path).unwrap()),
        acknowledged_after(|files| fs::remove_file(&files[2].path).unwrap()),
        acknowledged_after(|files| files[0].cut_to(MIB)),
        acknowledged_after(|files| files[0].harm_chunk(1)),
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_block_of_each_file_may_rot_unnoticed_before_the_other_store_is_lost() {
    let rot = |block| acknowledged_after(move |files| files.iter().for_each(|file| file.rot(block)));
    tokio::join!(rot(0), rot(1), rot(2));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_chain_survives_the_loss_of_headers_and_files() {
    survives(|first, second| {
        for file in [&first[0], &second[0], &first[3], &second[3]] {
            file.zero_header();
        }
        fs::remove_file(&first[1].path).unwrap();
        second[5].cut_to(5000);
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_base_without_a_header_is_found_among_the_deltas_that_it_replaced() {
    survives(|first, second| {
        for files in [first, second] {
            files[2].compacted().zero_header();
            fs::remove_file(&files[0].path).unwrap();
        }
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
