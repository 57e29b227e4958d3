//! A trainer's memory that flips bits in what the writer has already proved and checksummed.

use std::{rc::Rc, sync::Arc};

use futures::future::BoxFuture;
use reshard_client::{
    Compared, HostMemory, Inlet, Pages, RankLayout, Result, Sources, Sum, WholeBytes, WriterMemory,
};
use reshard_memory::Memory;
use reshard_plan::{ReplicaSums, Summed, Update, Updated};

use crate::{
    Promise,
    judge::broken,
    network::flip_a_bit,
    tensor::MODELS,
    trainer::Launch,
    world::{below, chance, mishap, note, world},
};

/// What goes wrong in a launch's memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flips {
    /// A few deltas and seals are damaged, until the faults are over.
    Rare,
    /// Many are.
    Many,
    /// Every delta is damaged, and then so is the snapshot. Nothing can mend that.
    WithSnapshots,
}

pub struct Flipping {
    memory: HostMemory,
    flips: Flips,
}

impl Flipping {
    pub async fn new(layout: RankLayout, flips: Flips) -> Result<Self> {
        Ok(Self { memory: HostMemory::new(layout).await?, flips })
    }
}

impl WriterMemory for Flipping {
    type Arrays<'a> = Sources<'a>;

    fn check(&self, arrays: &Sources<'_>) -> Result<()> {
        self.memory.check(arrays)
    }

    fn compare(
        &mut self,
        arrays: &Sources<'_>,
        extents: &[u32],
        update: Update,
        ready: &(dyn Fn(Compared) + Sync),
    ) -> Result<()> {
        let flips = self.flips;
        self.memory.compare(arrays, extents, update, &|compared| ready(flips.strike(compared)))
    }

    fn replica_sums(&self, arrays: &Sources<'_>) -> Result<ReplicaSums> {
        self.memory.replica_sums(arrays)
    }

    fn inlet(&self) -> Arc<dyn Inlet> {
        Arc::new(FlippingInlet(self.memory.inlet()))
    }
}

/// It flips a bit in some of the extents that a snapshot is filled with.
struct FlippingInlet(Arc<dyn Inlet>);

impl Inlet for FlippingInlet {
    fn fill(&self, index: u32, bytes: Arc<Pages>) -> Result<Arc<Pages>> {
        note("snapshot filled", index);
        if !mishap(0.05) {
            return self.0.fill(index, bytes);
        }
        note("fill flipped", index);
        let mut damaged = Memory::private(bytes.memory().len())?;
        damaged.copy_from_slice(bytes.memory());
        flip_a_bit(&mut damaged);
        self.0.fill(index, Pages::new(damaged))
    }

    fn screen(&self, index: u32, old: Option<&[u8]>, new: &[u8]) -> Result<Option<String>> {
        self.0.screen(index, old, new)
    }

    fn tamper(&self, bytes: &mut [u8]) {
        if mishap(0.15) {
            note("origin flipped", ());
            flip_a_bit(bytes);
        }
    }
}

impl Flips {
    fn strike(self, mut compared: Compared) -> Compared {
        match (self, &mut compared.updated.delta) {
            (Self::Rare, _) if mishap(0.01) => flip_one(&mut compared.updated),
            (Self::Many, _) if chance(0.2) => flip_one(&mut compared.updated),
            (Self::WithSnapshots, Some(delta)) => {
                flip_a_bit(&mut delta.bytes);
                compared.whole = Box::new(Damaged(compared.whole));
            }
            _ => {}
        }
        compared
    }

    /// Publishes through such a memory in a cluster with no other fault. The usual judges watch what is committed and read.
    pub(crate) async fn play(self, trusts_disk: bool) {
        let stores = (0..world().store_count()).filter_map(|machine| world().node(machine)?.store.clone());
        stores.filter(|_| trusts_disk).for_each(|store| store.verifier.trust_disk());
        let usual = Rc::into_inner(Launch::new(MODELS[0], None)).expect("it isn't shared yet");
        let launch = Rc::new(Launch { flips: self, steps: 12, recoveries: 0, ..usual });
        launch.clone().run().await;
        let steps = if self == Self::WithSnapshots { 1 } else { launch.steps };
        let (told, expected) = (launch.acknowledgements.get(), steps * u64::from(launch.world_size));
        if told != expected {
            broken(Promise::Progress, format!("ranks heard of {told} commits, and not {expected}"));
        }
    }
}

fn flip_one(Updated { sums, delta, .. }: &mut Updated) {
    let (bit, chunk) = (1 << below(64), below(sums.chunks.len()));
    let what = match (below(7), delta) {
        (0, Some(delta)) => {
            flip_a_bit(&mut delta.bytes);
            "delta flipped"
        }
        (1, Some(delta)) => {
            delta.checksum ^= bit;
            "delta's checksum flipped"
        }
        // So it would be if a proof had passed a wrong delta.
        (2 | 3, Some(delta)) => {
            flip_a_bit(&mut delta.bytes);
            *delta = Summed::new(delta.bytes.clone());
            "delta flipped before its checksum"
        }
        (4, _) => {
            sums.linear = Sum::from(u64::from(sums.linear) ^ bit);
            "seal's sum flipped"
        }
        (5, _) => {
            sums.guard ^= bit;
            "seal's guard flipped"
        }
        _ => {
            sums.chunks[chunk] ^= bit;
            "seal's checksum flipped"
        }
    };
    note(what, ());
}

/// A snapshot whose first bit has flipped.
struct Damaged(Box<dyn WholeBytes>);

impl WholeBytes for Damaged {
    fn fetch(&self) -> BoxFuture<'_, Result<Arc<Pages>>> {
        Box::pin(async {
            let sound = self.0.fetch().await?;
            let mut damaged = Memory::private(sound.memory().len())?;
            damaged.copy_from_slice(sound.memory());
            damaged[0] ^= 1;
            Ok(Pages::new(damaged))
        })
    }
}
