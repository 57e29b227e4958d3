//! Hosts that want different parts of the same extents, and share them through owners.

use std::time::Duration;

use futures::future::join_all;
use reshard_base::timing::PEER_PATIENCE;
use reshard_client::Selector;
use reshard_kit::Cluster;
use tokio::time::sleep;

use crate::{
    common::{
        WAIT,
        tensors::{Model, check_fetch, cut, shards},
    },
    rig::*,
    worker::{Worker, step},
};

const BYTES: u64 = 32 * MIB;
const FIRST_READER_HOST: usize = 3;
/// For each reader host, the quarters of the columns that its workers want. No two hosts are twins.
const QUARTERS: [&[u64]; 5] = [&[0, 1, 2, 3], &[0, 1, 2], &[1, 2, 3], &[0, 2, 3], &[0, 1, 3]];
const WANTED_BYTES: u64 = 4 * BYTES;

struct Fleet {
    rig: Rig,
    model: Model,
    ranks: [Rank; 2],
    /// Each with its host.
    workers: Vec<(usize, Worker)>,
    version: u64,
}

/// The bytes of one sync.
#[derive(Debug)]
struct Sent {
    /// One copy of the version.
    stored: u64,
    by_stores: u64,
    by_stagers: u64,
}

impl Fleet {
    /// Its workers have the first version. No host keeps anything, since keepers fetch at moments of their own.
    async fn launch() -> Self {
        Self::launch_with(&["--keep-memory", "0"]).await
    }

    async fn launch_with(node_args: &[&str]) -> Self {
        let roles = [&[VOTER, STORE, STORE][..], &[STAGER; QUARTERS.len()]].concat();
        let (rig, model, mut workers) = (Rig::launch(&roles, node_args).await, sized(0, BYTES), Vec::new());
        for (host, quarters) in (FIRST_READER_HOST..).zip(QUARTERS) {
            for quarter in quarters {
                workers.push((host, Worker::open(&rig, host, &model, &[(0, 1), (*quarter, 4)]).await));
            }
        }
        let ranks = Rank::open_two([&rig.store; 2], &model).await;
        let mut fleet = Self { rig, model, ranks, workers, version: 0 };
        fleet.sync().await;
        fleet
    }

    /// Publishes the model while the workers wait for it, and checks their arrays.
    async fn sync(&mut self) {
        let after = Selector::After(self.version);
        let fetches = self.workers.iter_mut().map(|(_, worker)| worker.fetch(after.clone(), &self.model));
        let (fetched, version) = tokio::join!(join_all(fetches), commit(&mut self.ranks, &self.model));
        assert!(fetched.iter().all(|fetched| *fetched == Ok(version)), "{fetched:?}");
        self.version = version;
    }

    async fn counted_sync(&mut self) -> Sent {
        let count = async |rig: &Rig| {
            let all = join_all((1..FIRST_READER_HOST + QUARTERS.len()).map(|host| rig.counters(host))).await;
            let sum = |each: fn(&reshard_wire::NodeStats) -> u64| all.iter().map(each).sum::<u64>();
            [sum(|it| it.stored_bytes) / 2, sum(|it| it.store_sent_bytes), sum(|it| it.relay_sent_bytes)]
        };
        let before = count(&self.rig).await;
        self.sync().await;
        let after = count(&self.rig).await;
        Sent {
            stored: after[0] - before[0],
            by_stores: after[1] - before[1],
            by_stagers: after[2] - before[2],
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn stores_send_about_one_copy_to_hosts_that_want_different_parts() {
    let mut fleet = Fleet::launch().await;
    // A host that is slow, or hasn't heard of the others yet, goes to the stores.
    until("a step goes through owners", async || {
        step(&mut fleet.model, fleet.version);
        let sent = fleet.counted_sync().await;
        assert!(sent.by_stores + sent.by_stagers < WANTED_BYTES / 5, "{sent:?}");
        sent.by_stores < sent.stored * 5 / 4
    })
    .await;
    until("a whole version goes through owners", async || {
        fleet.model = sized(fleet.version, BYTES);
        fleet.counted_sync().await.by_stores < BYTES * 5 / 4
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn steps_and_whole_versions_come_round_a_paused_owner_and_a_dead_one() {
    for is_whole in [false, true] {
        let mut fleet = Fleet::launch_with(&[]).await;
        let _idle =
            fleet.workers.extract_if(.., |(host, _)| *host < FIRST_READER_HOST + 2).collect::<Vec<_>>();
        fleet.rig.pause(FIRST_READER_HOST);
        fleet.rig.kill(FIRST_READER_HOST + 1);
        match is_whole {
            true => fleet.model = sized(1, BYTES),
            false => step(&mut fleet.model, 1),
        }
        fleet.sync().await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn hosts_keep_a_sparse_model_between_them_until_it_is_removed() {
    let mut fleet = Fleet::launch_with(&["--stage-memory", "1GiB"]).await;
    step(&mut fleet.model, 1);
    fleet.sync().await;
    let Fleet { rig, model, .. } = &fleet;
    let kept = async || {
        let all = join_all((0..QUARTERS.len()).map(|host| rig.counters(FIRST_READER_HOST + host))).await;
        all.iter().map(|stats| stats.usage.keep_memory_bytes).sum::<u64>()
    };
    until("the model is kept", async || kept().await >= BYTES).await;
    let mut joiner = Worker::open(rig, FIRST_READER_HOST + 1, model, &[(0, 1), (7, 8)]).await;
    assert_eq!(joiner.fetch(Selector::Latest, model).await, Ok(2));
    rig.store.fence(MODEL, WAIT).await.unwrap();
    rig.store.remove(MODEL, None, WAIT).await.unwrap();
    until("nothing is kept", async || kept().await == 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_host_whose_readers_sleep_owns_nothing() {
    let mut fleet = Fleet::launch().await;
    let _asleep = fleet.workers.extract_if(.., |(host, _)| *host == FIRST_READER_HOST).collect::<Vec<_>>();
    let before = fleet.rig.counters(FIRST_READER_HOST).await.received_bytes;
    fleet.model = sized(1, BYTES);
    fleet.sync().await;
    assert!(fleet.rig.counters(FIRST_READER_HOST).await.received_bytes - before < MIB);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_host_that_reads_whole_on_its_own_receives_only_its_demand() {
    let (mut fleet, host) = (Fleet::launch().await, FIRST_READER_HOST + 1);
    until("a whole version goes through owners", async || {
        fleet.model = sized(fleet.version, BYTES);
        fleet.counted_sync().await.by_stores < BYTES * 5 / 4
    })
    .await;
    let received = async |fleet: &Fleet| fleet.rig.counters(host).await.received_bytes;
    let limit = BYTES * 3 / 4 + MIB / 2;

    let mut late: Vec<_> = fleet.workers.extract_if(.., |(its, _)| *its == host).collect();
    fleet.model = sized(fleet.version, BYTES);
    fleet.sync().await;
    let before = received(&fleet).await;
    for (_, worker) in &mut late {
        worker.fetch(Selector::Latest, &fleet.model).await.unwrap();
    }
    assert!(received(&fleet).await - before < limit, "it came after the others");

    for ((_, worker), quarter) in late.iter_mut().zip(QUARTERS[1]) {
        *worker = Worker::open(&fleet.rig, host, &fleet.model, &[(0, 1), (*quarter, 4)]).await;
    }
    fleet.workers.extend(late);
    step(&mut fleet.model, 1);
    let before = received(&fleet).await;
    fleet.sync().await;
    assert!(received(&fleet).await - before < limit, "the others took patches");
}

#[tokio::test(flavor = "multi_thread")]
async fn readers_that_are_paused_in_mid_transfer_keep_nothing_that_another_needs() {
    let mut spec = spec(&[BOTH, STORE], &[]);
    spec.program.splice(..0, ["env", "RESHARD_LOG=info,reshard_node::server=debug"].map(Into::into));
    let (rig, model) = (Rig::on(Cluster::launch(spec, WAIT).await.unwrap(), 2).await, sized(1, 256 * MIB));
    rig.publish(&model).await.unwrap();
    let freeze = (0..8).map(|_| {
        let view = shards(&cut(&model, &[(0, 1), (0, 2)]));
        rig.frozen_after(None, async move |store| {
            let reader = store.reader(MODEL, view, WAIT).await.unwrap();
            tokio::spawn(async move { reader.stage(Selector::Latest, WAIT).await.map(drop) });
            while store.traffic().received < 8 * MIB {
                sleep(Duration::from_millis(1)).await;
            }
        })
    });
    let frozen = join_all(freeze).await;
    let before = calls_given_up(&rig);
    check_fetch(&rig.store, MODEL, Selector::Latest, &cut(&model, &[(0, 64), (0, 2)])).await;
    // The stores give a paused reader's calls up in the end. The healthy one must not have had to wait for that.
    assert!(calls_given_up(&rig) < before + 8, "{} calls, after {before}", calls_given_up(&rig));
    until("the stores give the paused readers up", async || calls_given_up(&rig) >= 8).await;
    frozen.into_iter().for_each(|(runtime, ())| runtime.shutdown_background());
}

fn calls_given_up(rig: &Rig) -> usize {
    let log = |host| std::fs::read_to_string(rig.log(host)).unwrap();
    ["host0", "host1"]
        .map(|host| log(host).matches(&format!("silent for {PEER_PATIENCE:.1?}")).count())
        .iter()
        .sum()
}
