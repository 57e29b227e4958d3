//! Hosts that share a version's patches.

use futures::future::join_all;
use reshard_client::Selector;

use crate::{
    common::tensors::Model,
    rig::*,
    worker::{Worker, step},
};

const BYTES: u64 = 32 * MIB;
const READER_HOSTS: [usize; 3] = [3, 4, 5];

struct Fleet {
    rig: Rig,
    model: Model,
    ranks: [Rank; 2],
    /// Two for each host, with half of the columns each.
    workers: Vec<Worker>,
    version: u64,
}

impl Fleet {
    /// Its workers have the first version.
    async fn launch() -> Self {
        let (rig, model) =
            (Rig::launch(&[VOTER, STORE, STORE, STAGER, STAGER, STAGER], &[]).await, sized(0, BYTES));
        let mut workers = Vec::new();
        for (host, half) in READER_HOSTS.into_iter().flat_map(|host| [(host, 0), (host, 1)]) {
            workers.push(Worker::open(&rig, host, &model, &[(0, 1), (half, 2)]).await);
        }
        let ranks = Rank::open_two([&rig.store; 2], &model).await;
        let mut fleet = Self { rig, model, ranks, workers, version: 0 };
        fleet.sync().await;
        fleet
    }

    /// Publishes a step while the workers wait for it.
    async fn sync(&mut self) {
        step(&mut self.model, self.version);
        let fetches =
            self.workers.iter_mut().map(|worker| worker.fetch(Selector::After(self.version), &self.model));
        let (fetched, version) = tokio::join!(join_all(fetches), commit(&mut self.ranks, &self.model));
        assert!(fetched.iter().all(|fetched| *fetched == Ok(version)), "{fetched:?}");
        self.version = version;
    }

    /// The bytes that stores and stagers have sent to readers' hosts, and those of one copy of all that is stored.
    async fn sent(&self) -> (u64, u64, u64) {
        let counters = join_all((1..=5).map(|host| self.rig.counters(host))).await;
        (
            counters.iter().map(|it| it.store_sent_bytes).sum(),
            counters.iter().map(|it| it.relay_sent_bytes).sum(),
            counters.iter().map(|it| it.stored_bytes).sum::<u64>() / 2,
        )
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn twins_take_each_delta_from_the_stores_once_and_keep_no_model() {
    let mut fleet = Fleet::launch().await;
    // A host that is slow, or hasn't heard of its twins yet, goes to the stores.
    until("a sync is relayed in full", async || {
        let before = fleet.sent().await;
        fleet.sync().await;
        let after = fleet.sent().await;
        let (from_stores, relayed) = (after.0 - before.0, after.1 - before.1);
        assert!(from_stores + relayed < 3 * BYTES / 10, "{from_stores} and {relayed}");
        // Cuts are about as long as the delta that they are cut from.
        from_stores == after.2 - before.2 && relayed.abs_diff(2 * from_stores) < from_stores / 10
    })
    .await;
    for host in READER_HOSTS {
        until("the buffer goes", async || {
            fleet.rig.counters(host).await.usage.stage_memory_bytes < BYTES / 10
        })
        .await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_host_takes_each_change_once_however_its_views_overlap() {
    let (rig, model) = (Rig::launch(&[VOTER, STORE, STORE, STAGER], &[]).await, sized(0, BYTES / 4));
    let mut workers = Vec::new();
    for cut in [[(0, 1), (0, 1)], [(0, 1), (0, 2)], [(0, 1), (1, 4)], [(1, 2), (0, 1)], [(1, 3), (2, 3)]] {
        workers.push(Worker::open(&rig, 3, &model, &cut).await);
    }
    let ranks = Rank::open_two([&rig.store; 2], &model).await;
    let mut fleet = Fleet { rig, model, ranks, workers, version: 0 };
    fleet.sync().await;
    let counts = async |rig: &Rig| {
        let stores = join_all([1, 2].map(|host| rig.counters(host))).await;
        (
            stores.iter().map(|it| it.store_sent_bytes).sum::<u64>(),
            stores.iter().map(|it| it.stored_bytes).sum::<u64>() / 2,
        )
    };
    until("a sync takes little more than its deltas", async || {
        let before = counts(&fleet.rig).await;
        fleet.sync().await;
        let after = counts(&fleet.rig).await;
        let (sent, published) = (after.0 - before.0, after.1 - before.1);
        published < BYTES / 40 && sent <= published + published / 10
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn patches_come_round_a_paused_relay_and_a_dead_store() {
    let mut fleet = Fleet::launch().await;
    fleet.sync().await;
    let _idle = fleet.workers.split_off(4);
    fleet.rig.pause(5);
    let before = fleet.rig.counters(3).await.received_bytes;
    fleet.sync().await;

    step(&mut fleet.model, 99);
    commit(&mut fleet.ranks, &fleet.model).await;
    fleet.rig.kill(1);
    for worker in &mut fleet.workers {
        worker.fetch(Selector::Latest, &fleet.model).await.unwrap();
    }
    assert!(fleet.rig.counters(3).await.received_bytes - before < BYTES / 4);
}

#[tokio::test(flavor = "multi_thread")]
async fn status_says_why_a_host_took_a_version_whole() {
    let mut fleet = Fleet::launch().await;
    let reasons = async |rig: &Rig| {
        let reads = rig.status().await.nodes.into_iter().flat_map(|node| node.whole_reads);
        reads.map(|read| (read.version, read.reason)).collect::<Vec<_>>()
    };
    fleet.model = sized(1, BYTES);
    fleet.sync().await;
    let expected = vec![(2, "too much of the version has changed".to_owned()); READER_HOSTS.len()];
    until("status has the reason", async || reasons(&fleet.rig).await == expected).await;
    fleet.sync().await;
    until("the reason goes", async || reasons(&fleet.rig).await.is_empty()).await;
}
