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
        let part = |State { id, digest }| UnsavedPart {
            publish: id.publish,
            extents: vec![(0, digest)],
            durability: Durability::Disk,
        };
        let parts = Vec::from_iter(sequences.into_iter().map(state).map(part));
        let failed =
            self.store.verifier.read_back_all(&parts, Pass { is_awaited: true, retain: 4 }).await.unwrap();
        failed.iter().rev().map(|extent| extent.publish.sequence).collect()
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
