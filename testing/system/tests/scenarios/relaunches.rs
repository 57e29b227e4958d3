//! What a new writer reads of the newest version, and what it then sends.

use std::sync::Arc;

use reshard_client::{
    Compared, Error, HostMemory, Inlet, Pages, PublishOptions, Result, Sources, Writer, WriterMemory,
    WriterOptions,
};
use reshard_memory::Memory;
use reshard_plan::{ReplicaSums, Update};

use crate::{
    common::{
        WAIT,
        tensors::{Model, cut, shards, sources},
    },
    rig::*,
    sending::{BYTES, EXTENTS, SPARSE, deltas, has_a_base, step, train, with_one_rank},
};

/// Host memory that gets what this function makes of each extent that it is filled with.
pub struct Faulty<Inner>(Inner, fn(&mut [u8]) -> Result<()>);

impl Faulty<HostMemory> {
    /// Opens a trainer of one rank.
    pub async fn writer(rig: &Rig, like: &Model, fault: fn(&mut [u8]) -> Result<()>) -> Writer<Self> {
        let memory = async |layout| Ok(Self(HostMemory::new(layout).await?, fault));
        let boxes = shards(&cut(like, &[]));
        rig.store.writer_in(memory, MODEL, boxes, WriterOptions::default(), WAIT).await.unwrap()
    }

    pub async fn commit(writer: &mut Writer<Self>, model: &Model) -> u64 {
        let commit = writer.publish(&sources(&cut(model, &[])), PublishOptions::default(), WAIT).await;
        commit.unwrap().wait(WAIT).await.unwrap()
    }
}

impl WriterMemory for Faulty<HostMemory> {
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
        self.0.compare(arrays, extents, update, ready)
    }

    fn replica_sums(&self, arrays: &Sources<'_>) -> Result<ReplicaSums> {
        self.0.replica_sums(arrays)
    }

    fn inlet(&self) -> Arc<dyn Inlet> {
        Arc::new(Faulty(self.0.inlet(), self.1))
    }
}

impl Inlet for Faulty<Arc<dyn Inlet>> {
    fn fill(&self, index: u32, bytes: Arc<Pages>) -> Result<Arc<Pages>> {
        let mut copy = Memory::private(bytes.memory().len())?;
        copy.copy_from_slice(bytes.memory());
        self.1(&mut copy)?;
        self.0.fill(index, Pages::new(copy))
    }

    fn screen(&self, index: u32, old: Option<&[u8]>, new: &[u8]) -> Result<Option<String>> {
        self.0.screen(index, old, new)
    }
}

pub fn flip_a_bit(extent: &mut [u8]) -> Result<()> {
    extent[extent.len() - 1] ^= 4;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_relaunched_trainer_fills_its_snapshot_from_its_hosts_own_store() {
    let mut model = sized(0, BYTES);
    let rig = Rig::launch(&[BOTH, STORE], &[]).await;
    let client = rig.client_on(1).await;
    commit(&mut [Rank::open(&client, &model, 0, 1).await], &model).await;
    train(&mut model, 1);
    assert!(step(&rig, &client, &mut [Rank::open(&client, &model, 0, 1).await], &model).await < SPARSE);
    assert!(client.traffic().received < SPARSE);
    assert_eq!(deltas(&rig).await, [true; EXTENTS]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fill_goes_round_a_paused_store_and_needs_no_publish() {
    let mut model = sized(0, BYTES);
    let (rig, _client, _fenced) = with_one_rank(&model).await;
    let client = rig.client_on(0).await;
    rig.pause(1);
    let mut ranks = [Rank::open(&client, &model, 0, 1).await];
    until("the snapshot is filled", async || client.traffic().received >= BYTES).await;
    rig.resume(1);
    train(&mut model, 1);
    assert!(step(&rig, &client, &mut ranks, &model).await < 2 * SPARSE);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fill_whose_version_goes_costs_no_byte() {
    let mut model = sized(0, BYTES);
    let (rig, client, _fenced) = with_one_rank(&model).await;
    let mut ranks = [Rank::open(&client, &model, 0, 1).await];
    rig.store.remove(MODEL, Some(1), WAIT).await.unwrap();
    until("the version is freed", async || !(1..=4).any(|host| has_a_base(&rig, host))).await;
    train(&mut model, 1);
    assert!(step(&rig, &client, &mut ranks, &model).await >= BYTES);
}

#[tokio::test(flavor = "multi_thread")]
async fn after_a_fill_that_fails_or_is_wrong_the_stores_find_the_deltas() {
    let mut model = sized(0, BYTES);
    let (rig, _client, _fenced) = with_one_rank(&model).await;
    for (seed, fault) in (1..).zip([flip_a_bit, |_: &mut [u8]| Err(Error::full("the device is full"))]) {
        train(&mut model, seed);
        let version = Faulty::commit(&mut Faulty::writer(&rig, &model, fault).await, &model).await;
        rig.check(version, &model).await;
        assert_eq!(deltas(&rig).await, [true; EXTENTS]);
    }
}
