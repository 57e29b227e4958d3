//! Two holders of one chain end up with the same base.

use super::*;

impl Rig {
    /// The sequences of the bases of these versions.
    fn bases<const N: usize>(&self, sequences: [u64; N]) -> [u64; N] {
        sequences.map(|sequence| self.base_of(sequence).seal.id.publish.sequence)
    }

    async fn fold_for_room(&self) {
        self.store.chains.index.lock().set_tight(true);
        self.store.compactor.compact(state(40)).await.unwrap();
    }
}

/// Passes each store's notes to the other, as the leader does, for so many seconds.
pub(crate) async fn relay(stores: [&Store; 2], seconds: u64) {
    for _ in 0..seconds {
        for [from, to] in [stores, [stores[1], stores[0]]] {
            to.twins.hear(from.twins.take_notes());
        }
        sleep(Duration::from_secs(1)).await;
    }
}

#[tokio::test]
async fn holders_that_fold_a_few_versions_apart_both_take_the_mark() {
    for oldest_live in 32..=36 {
        let rig = Rig::with_chain(oldest_live + 1).await;
        rig.free(0..oldest_live);
        rig.store.compactor.compact(state(oldest_live + 1)).await.unwrap();
        assert_eq!(rig.bases([oldest_live]), [32]);
    }
}

#[tokio::test(start_paused = true)]
async fn the_holder_with_the_earlier_base_follows_the_other_and_a_pinned_version_keeps_its_own() {
    let [first, second] = [Rig::with_chain(40).await, Rig::with_chain(40).await];
    for (rig, oldest_live) in [(&first, 35), (&second, 38)] {
        rig.free(0..3);
        rig.free(4..oldest_live);
        rig.store.compactor.follow(state(oldest_live).id, false).await.unwrap();
    }
    first.free(35..38);
    assert_eq!([first.bases([3, 40]), second.bases([3, 40])], [[0, 35], [0, 38]]);
    relay([&first.store, &second.store], 5).await;
    assert_eq!([first.bases([3, 40]), second.bases([3, 40])], [[0, 38]; 2]);
    assert_eq!([first.read(3).await, first.read(40).await], [Some(bytes(3)), Some(bytes(40))]);
}

#[tokio::test(start_paused = true)]
async fn a_holder_that_missed_the_news_hears_it_after_its_restart_or_within_a_minute() {
    for restarts in [true, false] {
        let [mut late, early] = [Rig::with_chain(40).await, Rig::with_chain(40).await];
        [&late, &early].iter().for_each(|rig| rig.free(0..38));
        early.fold_for_room().await;
        [&late, &early].iter().for_each(|rig| _ = rig.store.twins.take_notes());
        if restarts {
            late = Rig::open(late.dir, false);
            late.free(0..38);
        }
        relay([&late.store, &early.store], if restarts { 5 } else { 65 }).await;
        assert_eq!(late.bases([40]), [38]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_holder_keeps_its_old_files_while_it_cannot_write_the_twins_base_or_read_it_back() {
    for lies in [true, false] {
        let [sick, twin] = [Rig::with_chain(40).await, Rig::with_chain(40).await];
        [&sick, &twin].iter().for_each(|rig| rig.free(0..38));
        twin.fold_for_room().await;
        if lies { &sick.lies } else { &sick.is_full }.store(true, Relaxed);
        relay([&sick.store, &twin.store], 5).await;
        let sick = sick.restart();
        assert_eq!(sick.read(40).await, Some(bytes(40)));
    }
}
