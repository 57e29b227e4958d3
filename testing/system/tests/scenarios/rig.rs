//! A cluster with a role for each host, and one model of one matrix.

use std::{
    fs,
    ops::Deref,
    time::{Duration, Instant},
};

use reshard_client::*;
use reshard_kit::{Cluster, ClusterSpec, HostSpec, Roles};
use safetensors::Dtype;
use tokio::{runtime::Runtime, task::spawn_blocking, time::sleep};

use crate::common::{
    WAIT,
    tensors::{self, Model, check_fetch, cut, random_model, shards, sources},
};

pub const MODEL: &str = "policy";
pub const VOTER: Roles = Roles { voter: true, store: false };
pub const STORE: Roles = Roles { voter: false, store: true };
pub const BOTH: Roles = Roles { voter: true, store: true };
pub const STAGER: Roles = Roles { voter: false, store: false };
pub const MIB: u64 = 1 << 20;
/// Where an extent file's bytes begin.
pub const HEADER_BYTES: usize = 4096;

/// A matrix of this many bytes.
pub fn sized(seed: u64, bytes: u64) -> Model {
    random_model(seed, &[("w", Dtype::U8, &[bytes / 1024, 1024])])
}

pub fn weights(seed: u64) -> Model {
    sized(seed, MIB / 4)
}

/// Waits for something that happens in the background.
pub async fn until(what: &str, mut happened: impl AsyncFnMut() -> bool) {
    let deadline = Instant::now() + WAIT;
    while !happened().await {
        assert!(Instant::now() < deadline, "this never happened: {what}");
        sleep(Duration::from_millis(20)).await;
    }
}

pub fn spec(roles: &[Roles], node_args: &[&str]) -> ClusterSpec {
    let host =
        |(index, roles): (usize, &Roles)| HostSpec { name: format!("host{index}"), node: Some(*roles) };
    ClusterSpec {
        program: vec![env!("CARGO_BIN_EXE_reshard-tested").into()],
        hosts: roles.iter().enumerate().map(host).collect(),
        node_args: ["--threads", "2"].iter().chain(node_args).map(Into::into).collect(),
        ..Default::default()
    }
}

pub struct Rig {
    cluster: Cluster,
    hosts: usize,
    /// A client on a host without a node.
    pub store: Store,
}

impl Deref for Rig {
    type Target = Cluster;

    fn deref(&self) -> &Cluster {
        &self.cluster
    }
}

impl Rig {
    pub async fn launch(roles: &[Roles], node_args: &[&str]) -> Self {
        Self::on(Cluster::launch(spec(roles, node_args), WAIT).await.unwrap(), roles.len()).await
    }

    pub async fn on(cluster: Cluster, hosts: usize) -> Self {
        Self { store: Store::connect(options(&cluster, None), WAIT).await.unwrap(), cluster, hosts }
    }

    pub async fn client_on(&self, host: usize) -> Store {
        Store::connect(options(self, Some(host)), WAIT).await.unwrap()
    }

    pub async fn client(&self, host: Option<usize>, has_deltas: bool) -> Store {
        Store::connect(ConnectOptions { no_delta: !has_deltas, ..options(self, host) }, WAIT).await.unwrap()
    }

    /// Runs `work` with a client on a runtime of its own, which then stands still, like a stopped process.
    /// Shutting the runtime down closes its connections without a word, like a killed one.
    pub async fn frozen_after<T: Send + 'static>(
        &self,
        host: Option<usize>,
        work: impl AsyncFnOnce(Store) -> T + Send + 'static,
    ) -> (Runtime, T) {
        let options = options(self, host);
        let run = move || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
            let result = runtime.block_on(async { work(Store::connect(options, WAIT).await.unwrap()).await });
            (runtime, result)
        };
        spawn_blocking(run).await.unwrap()
    }

    /// From two ranks, each with half of the rows.
    pub async fn publish(&self, model: &Model) -> Result<u64> {
        tensors::publish(&self.store, MODEL, model).await
    }

    pub async fn configure(&self, retain: u32, durability: Durability) {
        self.store.configure(MODEL, Some(retain), Some(durability), None, WAIT).await.unwrap();
    }

    pub async fn check(&self, version: u64, model: &Model) {
        check_fetch(&self.store, MODEL, Selector::Number(version), &cut(model, &[])).await;
    }

    pub async fn latest(&self) -> Option<u64> {
        self.store.latest(MODEL, WAIT).await.unwrap()
    }

    pub async fn versions(&self) -> Vec<u64> {
        self.store.versions(MODEL, WAIT).await.unwrap()
    }

    pub async fn status(&self) -> ClusterStatus {
        self.store.status(WAIT).await.unwrap()
    }

    pub async fn counters(&self, host: usize) -> NodeStats {
        self.stats(host, WAIT).await.unwrap()
    }

    pub async fn leader(&self) -> usize {
        let leader = self.status().await.voters.into_iter().find(|voter| voter.leader).unwrap();
        (0..self.hosts).find(|host| self.address(*host) == leader.address).unwrap()
    }

    /// The hosts whose disks have what one of two ranks wrote. It asks no node.
    pub fn disks_with(&self, model: &Model, rank: u64) -> Vec<usize> {
        let (_, bytes) = cut(model, &[(rank, 2)]).remove(0);
        let has_it = |host: &usize| {
            let files = crate::common::extent_files(&self.data_dir(*host));
            let mut contents = files.filter_map(|file| fs::read(file.path()).ok());
            contents.any(|file| file.get(HEADER_BYTES..).is_some_and(|rest| rest.starts_with(&bytes)))
        };
        (0..self.hosts).filter(has_it).collect()
    }

    pub fn is_on_two_disks(&self, model: &Model) -> bool {
        [0, 1].into_iter().all(|rank| self.disks_with(model, rank).len() >= 2)
    }
}

fn options(cluster: &Cluster, host: Option<usize>) -> ConnectOptions {
    let (url, socket) = (Some(cluster.url().unwrap().reveal()), host.map(|host| cluster.socket(host)));
    ConnectOptions { url, no_node: socket.is_none(), socket, ..Default::default() }
}

/// One of a run's ranks, which split the rows.
pub struct Rank {
    pub writer: Writer,
    place: (u64, u64),
    step: i64,
}

impl Rank {
    pub async fn open(store: &Store, like: &Model, rank: u32, world_size: u32) -> Self {
        Self::open_in("launch", store, like, rank, world_size).await
    }

    pub async fn open_in(run: &str, store: &Store, like: &Model, rank: u32, world_size: u32) -> Self {
        // A rig has a cluster of its own, in which a run's name stands for one launch.
        let launch = (world_size > 1)
            .then(|| reshard_client::LaunchId::draw(|| reshard_base::checksum(run.as_bytes())));
        let options = WriterOptions { rank, world_size, launch, run: run.into(), ..Default::default() };
        Self::open_with(options, store, like).await
    }

    /// A single rank that takes the model over, as a trainer must after a force.
    pub async fn relaunch(store: &Store, like: &Model) -> Self {
        let options =
            WriterOptions { launch: Some(store.launch()), run: "launch".into(), ..Default::default() };
        Self::open_with(options, store, like).await
    }

    async fn open_with(options: WriterOptions, store: &Store, like: &Model) -> Self {
        let place = (options.rank.into(), options.world_size.into());
        Self {
            writer: store.writer(MODEL, shards(&cut(like, &[place])), options, WAIT).await.unwrap(),
            place,
            step: 0,
        }
    }

    /// Opens a new launch.
    pub async fn open_two(stores: [&Store; 2], like: &Model) -> [Self; 2] {
        let launch = Some(stores[0].launch());
        let options = |rank| WriterOptions {
            rank,
            world_size: 2,
            launch,
            run: "launch".into(),
            aliases: vec![],
            succession: None,
        };
        tokio::join!(
            Self::open_with(options(0), stores[0], like),
            Self::open_with(options(1), stores[1], like)
        )
        .into()
    }

    /// Opens the same launch each time.
    pub async fn reopen_two(stores: [&Store; 2], like: &Model) -> [Self; 2] {
        tokio::join!(Self::open(stores[0], like, 0, 2), Self::open(stores[1], like, 1, 2)).into()
    }

    pub async fn publish(&mut self, model: &Model, version: Option<u64>) -> Commit {
        self.step += 1;
        let step = (self.place.1 > 1).then_some(self.step);
        let options = PublishOptions { version, step, ..Default::default() };
        self.writer.publish(&sources(&cut(model, &[self.place])), options, WAIT).await.unwrap()
    }
}

/// Publishes from all ranks, and waits for the version.
pub async fn commit(ranks: &mut [Rank], model: &Model) -> u64 {
    let publish = async |rank: &mut Rank| rank.publish(model, None).await.wait(WAIT).await.unwrap();
    let versions = futures::future::join_all(ranks.iter_mut().map(publish)).await;
    assert!(versions.iter().all(|version| *version == versions[0]), "{versions:?}");
    versions[0]
}
