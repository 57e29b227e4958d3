//! Who has which version, while leaders, nodes and readers fail.

use std::time::Duration;

use futures::future::join_all;
use reshard_client::{ErrorKind::*, *};
use reshard_kit::{Cluster, ClusterSpec, Network, Roles};
use tokio::runtime::Runtime;

use crate::{
    common::{
        WAIT, assert_error,
        tensors::{cut, destinations, poisoned, shards},
    },
    rig::*,
};

/// A wait that must not succeed is given this long. Giving it longer would only make the test stricter.
const BRIEF: Duration = Duration::from_secs(1);

struct Worker {
    reader: Reader,
    arrays: Vec<Vec<u8>>,
}

impl Worker {
    async fn open(store: &Store, name: &str) -> Self {
        let (shards, options) = (shards(&cut(&weights(1), &[])), Some(named(name)));
        Self {
            arrays: poisoned(&shards),
            reader: store.reader_listed_as(MODEL, shards, options, WAIT).await.unwrap(),
        }
    }

    async fn at(store: &Store, name: &str, version: u64) -> Self {
        let mut worker = Self::open(store, name).await;
        worker.fetch(version).await;
        worker
    }

    async fn fetch(&mut self, version: u64) {
        self.reader
            .fetch(Selector::Number(version), &mut destinations(&mut self.arrays), WAIT)
            .await
            .unwrap();
    }
}

fn named(name: &str) -> ListingOptions {
    ListingOptions { name: Some(name.into()), ..Default::default() }
}

async fn with_two_versions(roles: &[Roles]) -> Rig {
    let rig = Rig::launch(roles, &[]).await;
    for version in [1, 2] {
        assert_eq!(rig.publish(&weights(version)).await, Ok(version));
    }
    rig
}

/// Waits until the list is this, in words.
async fn until_listed(rig: &Rig, expected: &[&str]) {
    until(&format!("the readers are {expected:?}"), async || {
        let readers = rig.store.readers(MODEL, WAIT).await.unwrap().readers;
        let words = |it: &ReaderStatus| match it.state {
            ReaderState::Silent | ReaderState::Empty => format!("{} {}", it.name, it.state.name()),
            _ => format!("{} {}", it.name, it.version.unwrap()),
        };
        readers.iter().map(words).eq(expected.iter().copied())
    })
    .await;
}

/// Waits for exactly these readers, which are in order.
async fn wait_for(rig: &Rig, version: u64, names: &[&str]) {
    let confirmed = rig.store.wait_applied(MODEL, version, Among::names(names.iter().copied()), WAIT).await;
    assert_eq!(confirmed.unwrap(), names);
}

/// No wait succeeds, and one that the catalog answers has these words.
async fn assert_held_up(rig: &Rig, version: u64, among: Among, words: &str) {
    until(&format!("a wait says {words:?}"), async || {
        let error = rig.store.wait_applied(MODEL, version, among.clone(), BRIEF).await.unwrap_err().error;
        assert_eq!(error.kind, Timeout);
        error.message.contains(words)
    })
    .await;
}

/// A reader at version 2 that then stands still, once the leader knows of it.
async fn frozen(rig: &Rig, host: Option<usize>, name: &'static str) -> (Runtime, Worker) {
    let open = async move |store: Store| {
        let worker = Worker::at(&store, name, 2).await;
        store.wait_applied(MODEL, 2, Among::names([name]), WAIT).await.unwrap();
        worker
    };
    rig.frozen_after(host, open).await
}

#[tokio::test(flavor = "multi_thread")]
async fn readers_with_and_without_a_node_are_listed_until_they_close() {
    let rig = with_two_versions(&[BOTH, STORE, STAGER]).await;
    let mut near = Worker::at(&rig.client_on(2).await, "near", 1).await;
    let mut alone = Worker::open(&rig.store, "alone").await;
    until_listed(&rig, &["alone empty", "near 1"]).await;
    assert_eq!(rig.store.readers(MODEL, WAIT).await.unwrap().readers[1].host, "host2");
    assert_held_up(&rig, 2, Among::count(2), r#"0 of 2 have it, and 2 must; "alone" has none, "near" has 1"#)
        .await;

    let staged = near.reader.stage(Selector::Latest, WAIT).await.unwrap();
    alone.fetch(2).await;
    assert_held_up(&rig, 2, Among::count(2), r#"1 of 2 have it, and 2 must; "near" has 1"#).await;
    until("a wait that runs out tells who has the version", async || {
        let among = Among::names(["alone", "near", "typo"]);
        let failure = rig.store.wait_applied(MODEL, 2, among, BRIEF).await.unwrap_err();
        failure.confirmed == ["alone"] && failure.error.message.contains(r#"no reader is listed as ["typo"]"#)
    })
    .await;
    tokio::join!(wait_for(&rig, 2, &["alone", "near"]), near.fetch(2));
    near.fetch(1).await;
    assert_held_up(&rig, 2, Among::count(2), r#""near" has 1"#).await;

    // A staged version doesn't keep its reader listed.
    drop((near, alone));
    until_listed(&rig, &[]).await;
    assert_held_up(&rig, 2, Among::count(1), "no reader is listed").await;
    drop(staged);
    let unnamed = rig.store.listing(MODEL, named(""), WAIT).await.map(drop);
    assert_error(unnamed, InvalidArgument, &["a reader name has 1 to 512 bytes"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_target_that_is_being_written_never_counts() {
    let rig = with_two_versions(&[BOTH, STORE]).await;
    for store in [rig.client_on(1).await, rig.store.clone()] {
        let listing = store.listing(MODEL, named("a"), WAIT).await.unwrap();
        listing.set(Some(1));
        wait_for(&rig, 1, &["a"]).await;
        let write = listing.begin_write();
        assert_held_up(&rig, 1, Among::count(1), r#""a" has none"#).await;
        write.leaves(Some(2));
        assert_held_up(&rig, 2, Among::count(1), r#""a" has none"#).await;
        drop(write);
        wait_for(&rig, 2, &["a"]).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_paused_reader_holds_a_wait_up_and_a_killed_one_drops_out() {
    let rig = with_two_versions(&[BOTH, STORE]).await;
    let _healthy = Worker::at(&rig.client_on(1).await, "healthy", 2).await;
    for host in [Some(1), None] {
        let (runtime, worker) = frozen(&rig, host, "paused").await;
        let both = Among::count(2);
        assert_held_up(&rig, 2, both, r#""paused" doesn't answer"#).await;
        rig.store.wait_applied(MODEL, 2, Among::count(1), WAIT).await.unwrap();
        runtime.shutdown_background();
        until_listed(&rig, &["healthy 2"]).await;
        drop(worker);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn readers_stay_listed_while_their_node_is_paused_killed_or_stopped() {
    let rig = with_two_versions(&[BOTH, STORE, STAGER]).await;
    let store = rig.client_on(2).await;
    let mut worker = Worker::at(&store, "behind", 1).await;
    let _done = Worker::at(&rig.store, "done", 2).await;
    until_listed(&rig, &["behind 1", "done 2"]).await;
    let faults = async {
        rig.pause(2);
        until_listed(&rig, &["behind 1", "done 2"]).await;
        rig.resume(2);
        until_listed(&rig, &["behind 1", "done 2"]).await;
        rig.kill(2);
        until_listed(&rig, &["behind 1", "done 2"]).await;
        rig.start(2).unwrap();
        until("the reader answers a roll call through its node again", async || {
            let before = store.traffic().sent;
            until_listed(&rig, &["behind 1", "done 2"]).await;
            store.traffic().sent == before
        })
        .await;
        rig.stop(2, WAIT).await.unwrap();
        until_listed(&rig, &["behind 1", "done 2"]).await;
        rig.start(2).unwrap();
    };
    tokio::select! {
        outcome = rig.store.wait_applied(MODEL, 2, Among::count(2), FOREVER) => panic!("{outcome:?}"),
        () = faults => {}
    }
    worker.fetch(2).await;
    wait_for(&rig, 2, &["behind", "done"]).await;
    drop(worker);
    until_listed(&rig, &["done 2"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_leader_passes_over_no_reader_that_it_has_never_heard_from() {
    let rig = with_two_versions(&[BOTH, BOTH, BOTH, STAGER]).await;
    let mut workers = Vec::new();
    for host in 0..3 {
        workers.push(Worker::at(&rig.client_on(host).await, &format!("on-{host}"), 2).await);
    }
    let (runtime, _paused) = frozen(&rig, Some(3), "paused").await;
    let (healthy, all) = (["on-0", "on-1", "on-2"], Among::names(["on-0", "on-1", "on-2", "paused"]));

    let leader = rig.leader().await;
    rig.pause(3);
    rig.kill(leader);
    wait_for(&rig, 2, &healthy).await;
    assert_held_up(&rig, 2, all.clone(), r#"no reader is listed as ["paused"]"#).await;

    rig.start(leader).unwrap();
    (0..3).for_each(|voter| rig.kill(voter));
    (0..3).for_each(|voter| rig.start(voter).unwrap());
    wait_for(&rig, 2, &healthy).await;
    assert_held_up(&rig, 2, Among::count(4), "3 of 3 have it, and 4 must").await;
    rig.resume(3);
    until_listed(&rig, &["on-0 2", "on-1 2", "on-2 2", "paused silent"]).await;
    assert_held_up(&rig, 2, all, r#""paused" doesn't answer"#).await;
    runtime.shutdown_background();
    until_listed(&rig, &["on-0 2", "on-1 2", "on-2 2"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wait_outlasts_a_paused_leader() {
    let rig = with_two_versions(&[BOTH; 3]).await;
    let leader = rig.leader().await;
    let mut workers =
        [Worker::at(&rig.client_on(leader).await, "near", 1).await, Worker::at(&rig.store, "alone", 1).await];
    until_listed(&rig, &["alone 1", "near 1"]).await;
    let sync = async {
        rig.pause(leader);
        join_all(workers.iter_mut().map(|worker| worker.fetch(2))).await;
    };
    tokio::join!(wait_for(&rig, 2, &["alone", "near"]), sync);
    rig.resume(leader);
    until_listed(&rig, &["alone 2", "near 2"]).await;
    assert_held_up(&rig, 1, Among::count(1), "0 of 2 have it").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_hosts_reports_add_nothing_to_the_log() {
    const READERS: usize = 200;
    let rig = with_two_versions(&[BOTH, STORE, STAGER]).await;
    let (store, names) = (rig.client_on(2).await, (0..READERS).map(|at| format!("r{at:03}")));
    let before = rig.counters(0).await.log_entries;
    let listings =
        join_all(names.map(async |name| store.listing(MODEL, named(&name), WAIT).await.unwrap())).await;
    let all = Among::count(READERS as u64);
    for version in 1..=10 {
        listings.iter().for_each(|listing| listing.set(Some(version)));
        rig.store.wait_applied(MODEL, version, all.clone(), WAIT).await.unwrap();
    }
    // The writers' last entries may still have been on their way.
    assert!(rig.counters(0).await.log_entries - before < 10);
    assert_held_up(&rig, 11, all, r#""r031" has 10, and 168 more"#).await;
}

/// A client whose sockets are in one host's network namespace.
struct Inside(Option<Runtime>, Store);

impl Inside {
    async fn new(cluster: &Cluster, host: usize) -> Self {
        let namespace = cluster.fabric().unwrap().host(host).clone();
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        builder.worker_threads(1).enable_all().on_thread_start(move || namespace.enter().unwrap());
        let (runtime, url) = (builder.build().unwrap(), Some(cluster.url().unwrap().reveal()));
        let options = ConnectOptions { url, socket: Some(cluster.socket(host)), ..Default::default() };
        let store = runtime.spawn(Store::connect(options, WAIT)).await.unwrap().unwrap();
        Self(Some(runtime), store)
    }

    async fn list(&self, name: &'static str, version: u64) -> Listing {
        let store = self.1.clone();
        let list = async move { store.listing(MODEL, named(name), WAIT).await.unwrap() };
        let listing = self.0.as_ref().unwrap().spawn(list).await.unwrap();
        listing.set(Some(version));
        listing
    }

    async fn wait(&self, version: u64, count: u64, pattern: &str, timeout: Duration) -> Result<Vec<String>> {
        let (store, among) = (self.1.clone(), Among { pattern: Some(pattern.into()), ..Among::count(count) });
        let wait = async move { store.wait_applied(MODEL, version, among, timeout).await };
        self.0.as_ref().unwrap().spawn(wait).await.unwrap().map_err(Error::from)
    }
}

impl Drop for Inside {
    fn drop(&mut self) {
        self.0.take().unwrap().shutdown_background();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn neither_side_of_a_partition_gets_a_wrong_answer() {
    let network = Network::Namespaces { link_mbit: None };
    let cluster = match Cluster::new(ClusterSpec { network, ..spec(&[BOTH, BOTH, BOTH, STAGER], &[]) }) {
        Ok(cluster) => cluster,
        Err(error) => return reshard_kit::skip(error),
    };
    cluster.start_all(cluster.init().await.unwrap()).unwrap();
    cluster.wait_ready(WAIT).await.unwrap();
    let status = cluster.admin(|store| async move { store.status(WAIT).await }).await.unwrap();
    let leader = status.voters.iter().find(|voter| voter.leader).unwrap();
    let leader = (0..3).find(|host| cluster.address(*host) == leader.address).unwrap();
    let (minority, majority) = (Inside::new(&cluster, leader).await, Inside::new(&cluster, 3).await);
    let (cut_off, other) = (minority.list("a-cut-off", 1).await, majority.list("other", 1).await);
    majority.wait(1, 2, "*", WAIT).await.unwrap();

    cluster.fabric().unwrap().isolate(leader).unwrap();
    [&cut_off, &other].iter().for_each(|listing| listing.set(Some(2)));
    let late = majority.list("a-late", 1).await;
    // All that the old leader knows by this name have the version.
    assert_error(minority.wait(2, 1, "a-*", 3 * BRIEF).await, Timeout, &[]);
    majority.wait(2, 1, "other", WAIT).await.unwrap();
    // All that the new leader has ever heard by this name have version 1, and so had the other one.
    assert_error(majority.wait(1, 2, "a-*", BRIEF).await, Timeout, &[]);

    cluster.fabric().unwrap().rejoin(leader).unwrap();
    late.set(Some(2));
    for side in [&minority, &majority] {
        side.wait(2, 3, "*", WAIT).await.unwrap();
    }
}
