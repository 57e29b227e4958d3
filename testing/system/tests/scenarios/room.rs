//! Stores with little room, and stores that have more than their share.

use reshard_client::{Durability, ErrorKind, PublishOptions, Selector};
use reshard_wire::sizing::Job;

use crate::{
    common::{
        WAIT, assert_error,
        tensors::{Model, cut, sources},
    },
    rig::*,
};

/// Gives one byte in so many a new value.
fn step(model: &mut Model, seed: u64, one_in: usize) {
    let (mut random, bytes) = (fastrand::Rng::with_seed(seed), &mut model.get_mut("w").unwrap().bytes);
    for _ in 0..bytes.len() / one_in {
        let place = random.usize(..bytes.len());
        bytes[place] = random.u8(..);
    }
}

/// A trainer that never waits between its steps.
struct Run {
    ranks: Vec<Rank>,
    model: Model,
    version: u64,
}

impl Run {
    async fn begin(rig: &Rig, bytes: u64, world_size: u32) -> Self {
        let mut run = Self { ranks: Vec::new(), model: sized(0, bytes), version: 0 };
        run.open(rig, world_size).await;
        run
    }

    async fn open(&mut self, rig: &Rig, world_size: u32) {
        let name = format!("from {}", self.version);
        let open = |rank| Rank::open_in(&name, &rig.store, &self.model, rank, world_size);
        self.ranks = futures::future::join_all((0..world_size).map(open)).await;
    }

    async fn steps(&mut self, count: u64, one_in: usize) {
        for _ in 0..count {
            step(&mut self.model, self.version, one_in);
            self.version = commit(&mut self.ranks, &self.model).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_deltas_of_deleted_versions_make_way() {
    // Neither has room for the deltas between two marks. Compaction needs room for a second base.
    for (durability, limit) in
        [(Durability::Disk, ["--disk", "4724KiB"]), (Durability::Memory, ["--store-memory", "5MiB"])]
    {
        let rig = Rig::launch(&[VOTER, STORE, STORE], &limit).await;
        rig.configure(1, durability).await;
        let mut run = Run::begin(&rig, 2 * MIB, 1).await;
        run.steps(36, 40).await;
        rig.check(run.version, &run.model).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_deltas_below_a_pin_and_above_it_make_way() {
    let rig = Rig::launch(&[VOTER, STORE, STORE], &["--disk", "7524KiB"]).await;
    rig.configure(1, Durability::Disk).await;
    let mut run = Run::begin(&rig, 2 * MIB, 1).await;
    run.steps(5, 20).await;
    let pinned = run.model.clone();
    rig.store.pin(MODEL, 5, "old", WAIT).await.unwrap();
    run.steps(40, 20).await;
    rig.check(5, &pinned).await;
    rig.check(run.version, &run.model).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_planned_disk_outlasts_a_dense_step_a_new_layout_and_a_lost_store_at_once() {
    let job = Job {
        model_bytes: 16 * MIB,
        extents: 8,
        changed_share: 0.02,
        retain: 4,
        copies: Default::default(),
        archive_every: None,
    };
    let rig =
        Rig::launch(&[VOTER, STORE, STORE, STORE, STORE], &["--disk", &job.disk_bytes(4).to_string()]).await;
    let mut run = Run::begin(&rig, job.model_bytes, 2).await;
    run.steps(20, 50).await;
    rig.kill(4);
    run.model = sized(1, job.model_bytes);
    run.steps(1, 50).await;
    run.open(&rig, 4).await;
    run.steps(10, 50).await;
    rig.check(run.version, &run.model).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_full_store_says_why_and_is_a_problem_until_it_has_room() {
    let rig = Rig::launch(&[VOTER, STORE, STORE], &["--disk", "5MiB"]).await;
    for seed in 1..=2 {
        rig.publish(&sized(seed, 2 * MIB)).await.unwrap();
    }
    let error = rig.publish(&sized(3, 2 * MIB)).await.unwrap_err();
    let words = ["--disk", "MiB of whole extents", "`retain`", "reshard plan"];
    assert!(error.kind == ErrorKind::Full && words.iter().all(|it| error.message.contains(it)), "{error}");
    let is_full = async || rig.status().await.problems().iter().any(|problem| problem.contains("`retain`"));
    until("the status says so", is_full).await;
    rig.store.remove(MODEL, Some(1), WAIT).await.unwrap();
    until("the cluster is healthy", async || rig.status().await.problems().is_empty()).await;
    rig.publish(&sized(3, 2 * MIB)).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn every_rank_gets_full_whichever_is_refused_first() {
    let rig = Rig::launch(&[VOTER, STORE, STORE], &["--disk", "5MiB"]).await;
    for seed in 1..=2 {
        rig.publish(&sized(seed, 2 * MIB)).await.unwrap();
    }
    let model = sized(3, 2 * MIB);
    let [mut late, mut early] = Rank::open_two([&rig.store; 2], &model).await;
    assert_error(early.publish(&model, None).await.wait(WAIT).await, ErrorKind::Full, &["--disk"]);
    // A rank hears of the group's end as it publishes, or as it waits.
    let (pieces, options) = (cut(&model, &[(0, 2)]), PublishOptions { step: Some(1), ..Default::default() });
    let published = async { late.writer.publish(&sources(&pieces), options, WAIT).await?.wait(WAIT).await };
    assert_error(published.await, ErrorKind::Full, &["--disk"]);
}

/// How many copies of the newest version's extents each of these hosts has.
async fn chains(rig: &Rig, hosts: &[usize]) -> Vec<usize> {
    let manifest = rig.store.info(MODEL, Selector::Latest, WAIT).await.unwrap().manifest;
    let holders: Vec<_> =
        manifest.located().flat_map(|extent| extent.sources.to_vec()).map(|it| it.address).collect();
    hosts.iter().map(|host| holders.iter().filter(|it| *it == rig.address(*host)).count()).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn stores_level_out_after_a_rolling_restart_and_take_in_a_new_one() {
    let rig = Rig::launch(&[VOTER, STORE, STORE, STORE, STAGER], &[]).await;
    let mut run = Run::begin(&rig, 3 * MIB, 12).await;
    run.steps(2, 100).await;
    for host in 1..=3 {
        rig.stop(host, WAIT).await.unwrap();
        run.steps(5, 100).await;
        rig.start(host).unwrap();
        until("the store is back", async || rig.status().await.problems().is_empty()).await;
    }
    let mut is_level = async |hosts: &[usize]| {
        run.steps(1, 100).await;
        chains(&rig, hosts).await == vec![24 / hosts.len(); hosts.len()]
    };
    until("the three are level", async || is_level(&[1, 2, 3]).await).await;
    rig.stop(4, WAIT).await.unwrap();
    rig.set_roles(4, STORE);
    rig.start(4).unwrap();
    until("the four are level", async || is_level(&[1, 2, 3, 4]).await).await;

    until("every version has two copies", async || rig.status().await.problems().is_empty()).await;
    rig.kill(1);
    rig.check(run.version, &run.model).await;
}
