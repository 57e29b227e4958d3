//! A trainer that takes sparse steps, and workers that keep their arrays and count what they receive.

use std::ops::Deref;

use futures::future::join_all;
use reshard_client::{DType, Durability, Reader, Selector, Shard, Staged, Store};
use safetensors::Dtype;

use crate::{
    common::{
        WAIT,
        tensors::{Model, Piece, assert_filled, cut, destinations, poisoned, random_model, shards},
    },
    rig::*,
};

/// Each rank's rows are one extent, and so one piece of a view.
pub const RANKS: u32 = 32;
/// The host that has a node and no store.
pub const HOST: usize = 2;
/// A step changes one byte in this many.
const CHANGES_ONE_IN: usize = 200;

/// Gives a reader's boxes of a model, with the bytes that its arrays must have.
pub type View = fn(&Model) -> Vec<Piece>;

/// The right half of the columns.
pub fn columns(model: &Model) -> Vec<Piece> {
    cut(model, &[(0, 1), (1, 2)])
}

/// [`columns`], with bf16 read as f32.
pub fn cast(model: &Model) -> Vec<Piece> {
    let widen = |(shard, bytes): Piece| match shard.dtype {
        DType::BF16 => {
            let bytes = bytes.chunks(2).flat_map(|it| [0, 0, it[0], it[1]]).collect();
            (Shard { dtype: DType::F32, cast: true, ..shard }, bytes)
        }
        _ => (shard, bytes),
    };
    columns(model).into_iter().map(widen).collect()
}

/// [`columns`], and some of them a second time.
pub fn overlapping(model: &Model) -> Vec<Piece> {
    [columns(model), cut(model, &[(1, 3), (3, 4)])].concat()
}

pub struct Job {
    pub rig: Rig,
    /// By number, from 1.
    versions: Vec<Model>,
    ranks: Vec<Rank>,
    pub random: fastrand::Rng,
}

impl Deref for Job {
    type Target = Rig;

    fn deref(&self) -> &Rig {
        &self.rig
    }
}

impl Job {
    /// It has published version 1.
    pub async fn launch(seed: u64, node_args: &[&str]) -> Self {
        Self::on(Rig::launch(&[BOTH, STORE, STAGER], node_args).await, seed).await
    }

    pub async fn on(rig: Rig, seed: u64) -> Self {
        rig.configure(1000, Durability::Disk).await;
        let tensors: [(_, _, &[u64]); 3] = [
            ("a", Dtype::BF16, &[1024, 1022]),
            ("b", Dtype::F32, &[256, 1000]),
            ("c", Dtype::U8, &[1024, 998]),
        ];
        let mut model = random_model(seed, &tensors);
        // A cast may change a NaN's bits, and with this bit clear there is none.
        model.get_mut("a").unwrap().bytes.iter_mut().for_each(|byte| *byte &= !0x40);
        let mut job =
            Self { rig, versions: Vec::new(), ranks: Vec::new(), random: fastrand::Rng::with_seed(seed) };
        job.open(&model, RANKS).await;
        job.publish(model).await;
        job
    }

    async fn open(&mut self, like: &Model, ranks: u32) {
        join_all(self.ranks.drain(..).map(|rank| rank.writer.close(WAIT))).await;
        let run = format!("launch-{}", self.random.u64(..));
        self.ranks =
            join_all((0..ranks).map(|rank| Rank::open_in(&run, &self.rig.store, like, rank, ranks))).await;
    }

    /// Starts the trainer again. Another number of ranks gives another layout.
    pub async fn relaunch(&mut self, ranks: u32) {
        self.open(&self.version(self.newest()).clone(), ranks).await;
    }

    pub async fn publish(&mut self, model: Model) -> u64 {
        assert_eq!(commit(&mut self.ranks, &model).await, self.newest() + 1);
        self.versions.push(model);
        self.newest()
    }

    /// Publishes a version in which a few elements have changed.
    pub async fn step(&mut self) -> u64 {
        let mut model = self.version(self.newest()).clone();
        for bytes in model.values_mut().map(|tensor| &mut tensor.bytes) {
            for _ in 0..bytes.len() / CHANGES_ONE_IN {
                let at = self.random.usize(..bytes.len());
                bytes[at] ^= 1;
            }
        }
        self.publish(model).await
    }

    /// Publishes a version in which every byte is redrawn, so that no delta would be shorter.
    pub async fn dense_step(&mut self) -> u64 {
        let mut model = self.version(self.newest()).clone();
        model.values_mut().for_each(|tensor| self.random.fill(&mut tensor.bytes));
        self.publish(model).await
    }

    /// Makes the next version from an earlier one. The next step then changes that version's bytes.
    pub async fn revert(&mut self, number: u64) -> u64 {
        let version = self.store.revert(MODEL, Selector::Number(number), WAIT).await.unwrap();
        self.versions.push(self.version(number).clone());
        assert_eq!(version, self.newest());
        version
    }

    pub fn newest(&self) -> u64 {
        self.versions.len() as u64
    }

    pub fn version(&self, number: u64) -> &Model {
        &self.versions[number as usize - 1]
    }
}

/// What a read moved over the network.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Cost {
    /// Under a sixth of the view: a few steps' changes, and perhaps a piece or two.
    Little,
    Between,
    /// The view, and little else.
    Whole,
    Excessive,
}

pub struct Worker {
    pub store: Store,
    pub reader: Reader,
    pub arrays: Vec<Vec<u8>>,
    pub view: View,
    pub has_node: bool,
    pub received: u64,
}

impl Worker {
    pub async fn open(job: &Job, has_node: bool, view: View) -> Self {
        Self::on(job, job.client(has_node.then_some(HOST), true).await, has_node, view).await
    }

    pub async fn on(job: &Job, store: Store, has_node: bool, view: View) -> Self {
        let shards = shards(&view(job.version(1)));
        let (arrays, reader) = (poisoned(&shards), store.reader(MODEL, shards, WAIT).await.unwrap());
        let mut worker = Self { store, reader, arrays, view, has_node, received: 0 };
        worker.take_received(job).await;
        worker
    }

    /// One with a node and one without, which both have version 1.
    pub async fn pair(job: &Job, view: View) -> [Self; 2] {
        let mut pair = [Self::open(job, true, view).await, Self::open(job, false, view).await];
        for worker in &mut pair {
            assert_eq!(worker.fetch(job, 1).await, Cost::Whole);
        }
        pair
    }

    pub async fn fetch(&mut self, job: &Job, version: u64) -> Cost {
        let mut into = destinations(&mut self.arrays);
        assert_eq!(self.reader.fetch(Selector::Number(version), &mut into, WAIT).await, Ok(version));
        self.assert_holds(job, version);
        self.cost(job).await
    }

    pub async fn stage(&self, version: u64) -> Staged {
        self.reader.stage(Selector::Number(version), WAIT).await.unwrap()
    }

    pub async fn apply(&mut self, job: &Job, staged: &Staged) -> Cost {
        staged.apply(&mut destinations(&mut self.arrays)).unwrap();
        self.assert_holds(job, staged.version().number);
        self.cost(job).await
    }

    /// Copies a corner of the view into other arrays.
    pub async fn copy(&mut self, job: &Job, staged: &Staged) -> Cost {
        let expected = cut(job.version(staged.version().number), &[(1, 5), (2, 3)]);
        let mut arrays = poisoned(&shards(&expected));
        staged.copy(&shards(&expected), &mut destinations(&mut arrays)).unwrap();
        assert_filled(&arrays, &expected);
        self.cost(job).await
    }

    pub fn overwrite(&mut self) {
        self.arrays.iter_mut().for_each(|array| array.fill(0));
    }

    #[track_caller]
    pub fn assert_holds(&self, job: &Job, version: u64) {
        assert_filled(&self.arrays, &(self.view)(job.version(version)));
        assert_eq!(self.reader.version(), Some(version));
    }

    /// What it and its node have received since the last look.
    pub async fn take_received(&mut self, job: &Job) -> u64 {
        let by_node = if self.has_node { job.counters(HOST).await.received_bytes } else { 0 };
        let total = by_node + self.store.traffic().received;
        total - std::mem::replace(&mut self.received, total)
    }

    pub async fn cost(&mut self, job: &Job) -> Cost {
        let needed = view_bytes(job);
        let received = self.take_received(job).await;
        println!("received {received} bytes for a view of {needed}");
        match received {
            bytes if bytes < needed / 6 => Cost::Little,
            bytes if bytes < needed => Cost::Between,
            bytes if bytes < needed + needed / 4 => Cost::Whole,
            _ => Cost::Excessive,
        }
    }
}

/// The stored bytes of every view here.
pub fn view_bytes(job: &Job) -> u64 {
    job.version(1).values().map(|tensor| tensor.bytes.len() as u64).sum::<u64>() / 2
}
