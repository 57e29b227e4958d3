//! Reading committed versions back.

use reshard_wire::message::{Pass, UnsavedPart};

use super::*;
use crate::server::Asker;

impl Rig {
    /// Whether the store would have the version saved by its commit.
    async fn is_proven(&self, sequence: u64) -> bool {
        let State { id, digest } = state(sequence);
        self.store
            .verifier
            .confirm(id.publish, &[(0, digest)], Durability::Disk, Occasion::Commit)
            .await
            .unwrap()
    }

    /// Gives the versions that fail.
    async fn pass(&self, sequences: impl IntoIterator<Item = u64>) -> Vec<u64> {
        self.pass_as(true, sequences).await.unwrap()
    }

    async fn pass_as(&self, is_awaited: bool, sequences: impl IntoIterator<Item = u64>) -> Result<Vec<u64>> {
        let part = |State { id, digest }| UnsavedPart {
            publish: id.publish,
            extents: vec![(0, digest)],
            durability: Durability::Disk,
        };
        let parts = Vec::from_iter(sequences.into_iter().map(state).map(part));
        let failed = self.store.verifier.read_back_all(&parts, Pass { is_awaited, retain: 4 }).await?;
        Ok(failed.iter().rev().map(|extent| extent.publish.sequence).collect())
    }
}

#[tokio::test]
async fn a_commit_reads_nothing_and_its_pass_finds_silent_damage() {
    let rig = Rig::with_chain(1).await;
    assert_eq!((rig.pass([1]).await, rig.is_proven(1).await), (vec![], true));
    rig.harm_base();
    rig.add(2, &bytes(2)).await;
    rig.openings.store(0, Relaxed);
    assert_eq!([rig.is_proven(0).await, rig.is_proven(2).await], [true, false]);
    assert_eq!(rig.openings.load(Relaxed), 0);
    assert_eq!(rig.pass([2]).await, [2]);
}

#[tokio::test]
async fn a_store_that_trusts_its_disk_needs_no_pass() {
    let rig = Rig::with_chain(1).await;
    rig.store.verifier.trust_disk();
    assert!(rig.is_proven(1).await);
}

#[tokio::test]
async fn a_pass_reads_no_more_for_many_versions_than_for_one_and_nothing_a_second_time() {
    let mut openings = Vec::new();
    for oldest in [8, 1] {
        let rig = Rig::with_chain(8).await.restart();
        for _ in 0..2 {
            rig.openings.store(0, Relaxed);
            assert_eq!(rig.pass(oldest..=8).await, [0; 0]);
            openings.push(rig.openings.load(Relaxed));
        }
    }
    assert!(openings[0] > 0 && openings[1..] == [0, openings[0], 0], "{openings:?}");
}

#[tokio::test]
async fn a_pass_checks_each_unsaved_seal_and_not_only_the_newest() {
    let rig = Rig::with_chain(0).await;
    // The second delta undoes the mistake of the first.
    rig.add(1, &bytes(5)).await;
    rig.add_between(0, 2, [&bytes(5), &bytes(2)], Durability::Disk).await;
    assert_eq!(rig.pass(1..=2).await, [1, 2]);
}

#[tokio::test]
async fn a_pass_rebuilds_from_the_bytes_that_it_reads_back() {
    let mut openings = Vec::new();
    for base_is_in_memory in [true, false] {
        let rig = Rig::open(tempfile::tempdir().unwrap(), true);
        rig.add_chain(1, Durability::Disk).await;
        assert!(base_is_in_memory || rig.base_of(0).uncache());
        rig.openings.store(0, Relaxed);
        assert_eq!(rig.pass([1]).await, [0; 0]);
        openings.push(rig.openings.load(Relaxed));
    }
    assert!(openings[0] > 0 && openings[0] == openings[1], "{openings:?}");
}

#[tokio::test(start_paused = true)]
async fn a_pass_that_has_given_way_to_syncs_or_is_in_a_hurry_still_gives_way_to_a_fill() {
    for (newest, waits) in [(3, [1, 1, 2]), (11, [0, 0, 1])] {
        let rig = Rig::with_chain(newest).await.restart();
        let copy = rig.store.chains.find_readable(state(3).id, state(3).digest).unwrap();
        let mut took = Vec::new();
        for (sequence, asker) in (1..).zip([Asker::Far, Asker::Patient, Asker::Waiting]) {
            rig.store.chains.traffic.note();
            rig.store.server.uncut(None, &copy, asker, true).await.unwrap();
            let began = tokio::time::Instant::now();
            assert_eq!(rig.pass([sequence]).await, [0; 0]);
            took.push(began.elapsed().as_millis());
        }
        assert_eq!(took, waits);
    }
}

#[tokio::test(start_paused = true)]
async fn a_pass_gives_way_to_a_sync_but_ends_on_a_store_that_is_never_idle() {
    let rig = Rig::with_chain(2).await.restart();
    let mut took = Vec::new();
    for (sequence, is_busy) in [(1, false), (2, true)] {
        sleep(Duration::from_secs(1)).await;
        let (began, traffic) = (tokio::time::Instant::now(), &rig.store.chains.traffic);
        let syncs = async {
            loop {
                traffic.note();
                sleep(Duration::from_millis(100)).await;
            }
        };
        tokio::select! {
            biased;
            () = syncs, if is_busy => {}
            failed = rig.pass([sequence]) => assert_eq!(failed, [0; 0]),
        }
        took.push(began.elapsed().as_millis());
    }
    assert_eq!(took, [0, 1]);
}

/// Its chain has a mark at the 32nd delta.
async fn idle_with_chain(last: u64) -> Rig {
    let rig = Rig::with_chain(last).await.restart();
    rig.store.verifier.settle(state(last), Durability::Disk, Check::Unchecked).await.unwrap();
    rig
}

#[tokio::test]
async fn a_pass_writes_the_base_that_is_due_unless_a_caller_waits_and_it_is_not_overdue() {
    for (last, is_awaited, base) in [(34, false, 0), (35, false, 32), (42, true, 0), (43, true, 40)] {
        let rig = idle_with_chain(last).await;
        assert_eq!(rig.pass_as(is_awaited, last - 7..=last).await.unwrap(), [0; 0]);
        assert_eq!(rig.base_of(last).state(), state(base));
        // The saving may never be logged, and then the last saved version is all that counts.
        let rig = rig.restart();
        assert_eq!(
            [rig.read(last - 8).await, rig.read(last).await],
            [Some(bytes(last - 8)), Some(bytes(last))]
        );
    }
}

#[tokio::test]
async fn a_base_that_a_pass_fails_to_write_or_to_read_back_frees_nothing_and_fails_no_version() {
    for lies in [false, true] {
        let rig = idle_with_chain(36).await;
        if lies { &rig.lies } else { &rig.is_full }.store(true, Relaxed);
        assert_eq!(rig.pass_as(false, 29..=36).await.unwrap(), [0; 0]);
        rig.free(0..33);
        assert_eq!((rig.base_of(36).state(), rig.read(36).await), (state(0), Some(bytes(36))));
    }
}

#[tokio::test]
async fn a_pass_writes_the_same_base_however_many_later_versions_have_come() {
    for last in [36, 37, 40] {
        let rig = idle_with_chain(last).await;
        assert_eq!(rig.pass_as(false, 29..=36).await.unwrap(), [0; 0]);
        assert_eq!(rig.base_of(last).state(), state(33));
    }
}

#[tokio::test(start_paused = true)]
async fn a_pass_waits_for_the_memory_that_other_models_proofs_have_and_needs_no_more_than_there_is() {
    let rig = Rig::open_with_memory(1, u64::MAX, Rig::with_chain(36).await.dir, true);
    rig.store.compactor.take_stock().unwrap();
    let chain = rig.store.chains.index.lock().chain(state(36)).unwrap();
    let others = rig.store.verifier.memory.take(&chain, false).await;
    let mut pass = Box::pin(rig.pass_as(false, 29..=36));
    rig.openings.store(0, Relaxed);
    assert!(tokio::time::timeout(Duration::from_secs(60), &mut pass).await.is_err());
    assert_eq!(rig.openings.load(Relaxed), 0);
    drop(others);
    assert_eq!((pass.await.unwrap(), rig.base_of(36).state()), (vec![], state(33)));
}

#[tokio::test]
async fn a_pass_makes_no_base_above_a_wrong_delta() {
    let rig = idle_with_chain(30).await;
    // The second delta undoes the mistake of the first.
    rig.add(31, &bytes(50)).await;
    rig.add_between(0, 32, [&bytes(50), &bytes(32)], Durability::Disk).await;
    for sequence in 33..=36 {
        rig.add(sequence, &bytes(sequence)).await;
    }
    assert_eq!(rig.pass_as(false, 30..=36).await.unwrap(), Vec::from_iter(31..=36));
}

#[tokio::test(start_paused = true)]
async fn a_later_pass_ends_the_one_that_it_covers() {
    let rig = idle_with_chain(3).await;
    rig.store.chains.traffic.note();
    let (first, second) = tokio::join!(biased; rig.pass_as(false, 1..=2), rig.pass_as(true, 1..=3));
    assert_eq!((first.is_err(), second.unwrap()), (true, vec![]));
}

#[tokio::test]
async fn a_chain_that_has_missed_its_fold_is_full_at_its_next_mark() {
    // The second extent's marks are at 13 and 45.
    for (last, length) in [(44, 44), (45, chain::RECENT_DELTAS)] {
        let rig = Rig::open(tempfile::tempdir().unwrap(), true);
        rig.add_chain_of(1, last, Durability::Disk).await;
        let head = State::of(&seal_of(1, last));
        rig.store.compactor.fold_if_full(head).await.unwrap();
        assert_eq!(rig.store.chains.index.lock().chain(head).unwrap().deltas.len(), length);
    }
}

#[tokio::test(start_paused = true)]
async fn the_scrub_leaves_a_chain_to_the_pass_that_is_to_come_but_not_for_ever() {
    for is_committed in [false, true] {
        let rig = Rig::with_chain(2).await;
        assert!(!is_committed || !rig.is_proven(2).await);
        let base = rig.base_of(2);
        sleep(Duration::from_secs(40)).await;
        rig.harm_base();
        sleep(Duration::from_secs(300)).await;
        assert_eq!(base.quarantined.load(Relaxed), !is_committed);
        sleep(Duration::from_secs(600)).await;
        assert!(base.quarantined.load(Relaxed));
    }
}

#[tokio::test(start_paused = true)]
async fn the_scrub_awaits_no_pass_for_a_version_that_only_repair_has_asked_about() {
    let rig = Rig::with_chain(2).await;
    rig.store.repairer.repair(&session(), &repair_of(2)).await.unwrap();
    let base = rig.base_of(2);
    sleep(Duration::from_secs(40)).await;
    rig.harm_base();
    sleep(Duration::from_secs(100)).await;
    assert!(base.quarantined.load(Relaxed));
}
