//! What a writer sends, and to which stores.

use std::{
    collections::BTreeSet,
    fs,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use futures::future::BoxFuture;
use reshard_client::{
    Compared, ConnectOptions,
    ErrorKind::{Conflict, Timeout},
    HostMemory, Inlet, Pages, PublishOptions, Result, Selector, Sources, Store, WholeBytes, WriterMemory,
    WriterOptions,
};
use reshard_net::Endpoint;
use reshard_plan::{ReplicaSums, Update};
use reshard_session::{Lease, Session};
use reshard_wire::Manifest;

use crate::{
    common::{
        WAIT, assert_error,
        tensors::{Model, cut, shards, sources},
    },
    rig::*,
};

pub const BYTES: u64 = 8 * MIB;
/// How many extents those bytes make.
pub const EXTENTS: usize = 4;
/// The most that two copies of a sparse step may take, with all messages.
pub const SPARSE: u64 = 2 * BYTES / 50;

/// Changes about one element in a hundred, and always the last.
pub fn train(model: &mut Model, seed: u64) {
    let (mut random, bytes) = (fastrand::Rng::with_seed(seed), &mut model.get_mut("w").unwrap().bytes);
    let len = bytes.len();
    for at in (0..len / 100).map(|_| random.usize(..len)).chain([len - 1]) {
        bytes[at] = bytes[at].wrapping_add(1);
    }
}

/// Publishes, checks every byte, and gives what the client sent over the network.
pub async fn step(rig: &Rig, client: &Store, ranks: &mut [Rank], model: &Model) -> u64 {
    let before = client.traffic().sent;
    let version = commit(ranks, model).await;
    let sent = client.traffic().sent - before;
    rig.check(version, model).await;
    sent
}

async fn manifest(rig: &Rig) -> Manifest {
    let session = Session::new(Endpoint::new(rig.url().unwrap()).unwrap(), true, None);
    Lease::take(&session, MODEL, Selector::Latest).await.unwrap().resolved.manifest.clone()
}

/// The hosts that hold each extent of the newest version.
async fn holders(rig: &Rig) -> Vec<BTreeSet<usize>> {
    let host = |address: &String| (0..).find(|host| rig.address(*host) == address).unwrap();
    manifest(rig)
        .await
        .located()
        .map(|extent| extent.sources.iter().map(|it| host(&it.address)).collect())
        .collect()
}

/// The bytes that each store has kept of what writers sent it. Levelling may change the holders at any time, but not this.
async fn taken_from_writers(rig: &Rig) -> Vec<u64> {
    futures::future::join_all((1..=4).map(async |host| rig.counters(host).await.stored_bytes)).await
}

/// Which extents of the newest version are deltas.
pub async fn deltas(rig: &Rig) -> Vec<bool> {
    manifest(rig).await.extents.iter().map(|entry| entry.is_delta).collect()
}

pub fn files(rig: &Rig, host: usize) -> impl Iterator<Item = Vec<u8>> {
    let entries = crate::common::extent_files(&rig.data_dir(host));
    entries.filter_map(|entry| fs::read(entry.path()).ok())
}

/// Spares are left out, since a store makes them at a time of its own.
fn disk_bytes(rig: &Rig, host: usize) -> u64 {
    files(rig, host).filter(|file| file.get(8..15) != Some(b"RSHDSPR")).map(|file| file.len() as u64).sum()
}

/// A spare keeps its old bytes, but not its header.
pub fn has_a_base(rig: &Rig, host: usize) -> bool {
    files(rig, host).any(|file| file.get(8..15) == Some(b"RSHDEXT"))
}

/// Four stores, on hosts 1 to 4, and one rank on host 1 that has published `model`.
pub async fn with_one_rank(model: &Model) -> (Rig, Store, [Rank; 1]) {
    let rig = Rig::launch(&[VOTER, STORE, STORE, STORE, STORE], &[]).await;
    let client = rig.client_on(1).await;
    let mut ranks = [Rank::open(&client, model, 0, 1).await];
    assert!(step(&rig, &client, &mut ranks, model).await >= BYTES);
    (rig, client, ranks)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_writer_sends_what_has_changed_however_much_changed_before() {
    let rig = Rig::launch(&[BOTH, STORE], &[]).await;
    let mut ranks = Rank::open_two([&rig.store; 2], &sized(0, BYTES)).await;
    for seed in 0..2 {
        let mut model = sized(seed, BYTES);
        assert!((2 * BYTES..2 * BYTES + SPARSE).contains(&step(&rig, &rig.store, &mut ranks, &model).await));
        assert_eq!(deltas(&rig).await, [false; EXTENTS]);
        train(&mut model, seed);
        assert!(step(&rig, &rig.store, &mut ranks, &model).await < SPARSE);
        assert!(step(&rig, &rig.store, &mut ranks, &model).await < 16 << 10, "nothing has changed");
        assert_eq!(deltas(&rig).await, [true; EXTENTS]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_writer_without_deltas_sends_all() {
    let (rig, model) = (Rig::launch(&[BOTH, STORE], &[]).await, sized(0, BYTES));
    let url = Some(rig.url().unwrap().reveal());
    let options = ConnectOptions { url, no_node: true, no_delta: true, ..Default::default() };
    let client = Store::connect(options, WAIT).await.unwrap();
    let mut ranks = [Rank::open(&client, &model, 0, 1).await];
    for _ in 0..2 {
        assert!(step(&rig, &client, &mut ranks, &model).await >= 2 * BYTES);
        assert_eq!(deltas(&rig).await, [false; EXTENTS]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dense_extent_goes_whole_beside_sparse_ones() {
    let (rig, mut model) = (Rig::launch(&[BOTH, STORE], &[]).await, sized(0, BYTES));
    let mut ranks = [Rank::open(&rig.store, &model, 0, 1).await];
    commit(&mut ranks, &model).await;
    train(&mut model, 1);
    model.get_mut("w").unwrap().bytes[..BYTES as usize / EXTENTS].fill(0);
    let sent = step(&rig, &rig.store, &mut ranks, &model).await;
    assert!((BYTES / 2..BYTES / 2 + SPARSE).contains(&sent), "{sent}");
    assert_eq!(deltas(&rig).await, [false, true, true, true]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_chain_moves_without_the_writers_link_and_drifts_back_when_its_store_returns() {
    let mut model = sized(0, BYTES);
    let (rig, client, mut ranks) = with_one_rank(&model).await;
    let (first, local_bytes) = (holders(&rig).await, disk_bytes(&rig, 1));
    train(&mut model, 1);
    assert!(step(&rig, &client, &mut ranks, &model).await < SPARSE);
    assert_eq!(holders(&rig).await, first);
    assert!(disk_bytes(&rig, 1) < local_bytes + SPARSE, "the host's own store gets deltas too");

    rig.kill(1);
    train(&mut model, 2);
    assert!(step(&rig, &client, &mut ranks, &model).await < SPARSE);
    let moved = holders(&rig).await;
    let survivors_stay = first.iter().zip(&moved).all(|(old, new)| old.difference(new).eq(&[1]));
    assert!(survivors_stay, "{first:?} became {moved:?}");
    assert_eq!(deltas(&rig).await, [true; EXTENTS]);

    rig.start(1).unwrap();
    until("the store has all its chains again", async || holders(&rig).await == first).await;
    // A new writer goes on with the chains that have come back.
    let (level, mut ranks) = (first, [Rank::open(&client, &model, 0, 1).await]);
    for seed in [3, 4] {
        train(&mut model, seed);
        step(&rig, &client, &mut ranks, &model).await;
        assert_eq!((holders(&rig).await, deltas(&rig).await), (level.clone(), vec![true; EXTENTS]));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_store_that_restarts_cleanly_fetches_only_the_deltas_that_it_has_missed() {
    let mut model = sized(0, BYTES);
    let (rig, _client, [mut rank]) = with_one_rank(&model).await;
    rig.stop(1, WAIT).await.unwrap();
    train(&mut model, 1);
    let commit = rank.publish(&model, None).await;
    assert_eq!(commit.wait_committed(WAIT).await, Ok(2));
    // A caller that waits would have had the chains of a killed store copied by then.
    assert_error(commit.wait(std::time::Duration::from_secs(2)).await, Timeout, &[]);
    assert!(manifest(&rig).await.extents.iter().all(|entry| entry.stand_in.is_some()));
    rig.check(2, &model).await;

    rig.start(1).unwrap();
    assert_eq!(commit.wait(WAIT).await, Ok(2));
    for host in 1..=4 {
        let repaired_bytes = rig.counters(host).await.repaired_bytes;
        assert!(
            repaired_bytes < SPARSE && (host != 1 || repaired_bytes > 0),
            "{repaired_bytes} on host {host}"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_writer_goes_on_where_a_drain_has_put_its_chains() {
    let mut model = sized(0, BYTES);
    let (rig, client, mut ranks) = with_one_rank(&model).await;
    let drained = rig.counters(1).await.id;
    rig.store.drain(drained, WAIT).await.unwrap();
    until("the chains have moved", async || holders(&rig).await.iter().all(|hosts| !hosts.contains(&1)))
        .await;
    until("the old copies are freed", async || !has_a_base(&rig, 1)).await;
    // Once the store is open again, only the leader's word keeps the writer from it.
    rig.store.undrain(drained, WAIT).await.unwrap();
    let before = taken_from_writers(&rig).await;
    train(&mut model, 1);
    assert!(step(&rig, &client, &mut ranks, &model).await < SPARSE);
    assert_eq!((taken_from_writers(&rig).await[0], deltas(&rig).await), (before[0], vec![true; EXTENTS]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_trainer_that_is_relaunched_on_another_host_continues_the_chains() {
    let mut model = sized(0, BYTES);
    let (rig, _client, _fenced) = with_one_rank(&model).await;
    let (before, client) = (taken_from_writers(&rig).await, rig.client_on(0).await);
    let mut ranks = [Rank::open(&client, &model, 0, 1).await];
    for seed in [1, 2] {
        train(&mut model, seed);
        let sent = step(&rig, &client, &mut ranks, &model).await;
        assert!(sent < SPARSE, "{sent}");
        assert_eq!(deltas(&rig).await, [true; EXTENTS]);
    }
    let grown = taken_from_writers(&rig).await.into_iter().zip(before).map(|(now, before)| now - before);
    assert!(grown.sum::<u64>() < 2 * SPARSE, "every copy went to a store that had its base");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_extent_goes_whole_when_no_store_has_its_base() {
    let mut model = sized(0, BYTES);
    let (rig, client, mut ranks) = with_one_rank(&model).await;
    rig.store.remove(MODEL, Some(1), WAIT).await.unwrap();
    for host in 1..=4 {
        until("the base is freed", async || !has_a_base(&rig, host)).await;
    }
    train(&mut model, 1);
    assert!(step(&rig, &client, &mut ranks, &model).await >= BYTES);
    assert_eq!(deltas(&rig).await, [false; EXTENTS]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_delta_from_a_skipped_step_is_not_put_on_the_last_version() {
    let (rig, mut model) = (Rig::launch(&[BOTH, STORE], &[]).await, sized(0, BYTES));
    let publish = async |rank: &mut Rank, place, model: &Model, step| {
        let options = PublishOptions { step: Some(step), ..Default::default() };
        rank.writer.publish(&sources(&cut(model, &[(place, 2)])), options, WAIT).await.unwrap()
    };
    let mut ranks = Rank::reopen_two([&rig.store; 2], &model).await;
    commit(&mut ranks, &model).await;
    ranks[0].writer.abandon("out of memory");

    let [mut behind, mut ahead] = Rank::reopen_two([&rig.store; 2], &model).await;
    // The skipped step and the next differ only in one element, so the delta between them fits any base.
    train(&mut model, 2);
    let skipped = model.clone();
    model.get_mut("w").unwrap().bytes[0] ^= 1;
    let waiting = publish(&mut ahead, 1, &model, 3).await;
    assert_error(publish(&mut behind, 0, &skipped, 2).await.wait(WAIT).await, Conflict, &["skipped"]);
    assert_eq!(publish(&mut behind, 0, &model, 3).await.wait(WAIT).await, Ok(2));
    assert_eq!(waiting.wait(WAIT).await, Ok(2));
    rig.check(2, &model).await;
    // Stores that had been offered the wrong delta would have refused it by its sum, and begun new chains.
    assert!(!deltas(&rig).await.contains(&false));
}

/// Stands for a device's memory, and counts the whole extents that come down from it.
struct Distant<Inner>(Inner, Arc<AtomicUsize>);

impl WriterMemory for Distant<HostMemory> {
    type Arrays<'a> = Sources<'a>;

    fn check(&self, arrays: &Sources<'_>) -> Result<()> {
        self.0.check(arrays)
    }

    fn compare(
        &mut self,
        arrays: &Sources<'_>,
        extents: &[u32],
        update: Update,
        ready: &(dyn Fn(Compared) + Sync),
    ) -> Result<()> {
        let distant = |it: Compared| Compared { whole: Box::new(Distant(it.whole, self.1.clone())), ..it };
        self.0.compare(arrays, extents, update, &|compared| ready(distant(compared)))
    }

    fn replica_sums(&self, arrays: &Sources<'_>) -> Result<ReplicaSums> {
        self.0.replica_sums(arrays)
    }

    fn inlet(&self) -> Arc<dyn Inlet> {
        self.0.inlet()
    }
}

impl WholeBytes for Distant<Box<dyn WholeBytes>> {
    fn fetch(&self) -> BoxFuture<'_, Result<Arc<Pages>>> {
        self.1.fetch_add(1, Relaxed);
        self.0.fetch()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sparse_step_asks_the_writers_memory_for_no_whole_extent() {
    let (rig, mut model) = (Rig::launch(&[BOTH, STORE], &[]).await, sized(0, BYTES));
    let (fetched, boxes) = (Arc::<AtomicUsize>::default(), shards(&cut(&model, &[])));
    let memory = async |layout| Ok(Distant(HostMemory::new(layout).await?, fetched.clone()));
    let mut writer = rig.store.writer_in(memory, MODEL, boxes, WriterOptions::default(), WAIT).await.unwrap();
    for version in 1..=3 {
        train(&mut model, version);
        let commit = writer.publish(&sources(&cut(&model, &[])), PublishOptions::default(), WAIT).await;
        assert_eq!(commit.unwrap().wait(WAIT).await, Ok(version));
        rig.check(version, &model).await;
        let fetched = fetched.swap(0, Relaxed);
        assert!(
            if version == 1 { fetched >= EXTENTS } else { fetched == 0 },
            "{fetched} in version {version}"
        );
    }
}
