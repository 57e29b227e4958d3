//! A writer's memory, which is on the host or on a device as its first arrays were.

use std::sync::Arc;

use reshard_client::{
    Compared, DeviceSnapshot, DeviceSource, Error, HostMemory, Inlet, RankLayout, Result, Sources,
    WriterMemory,
};
use reshard_plan::{ReplicaSums, Update};

use crate::device::TorchDevice;

pub enum Source {
    Host(Sources<'static>),
    Device(Box<DeviceSource<TorchDevice>>),
}

pub enum Snapshot {
    Host(Box<HostMemory>),
    Device(DeviceSnapshot<TorchDevice>),
}

impl Snapshot {
    pub async fn new(rank: RankLayout, source: &Source) -> Result<Self> {
        match source {
            Source::Host(_) => HostMemory::new(rank).await.map(Box::new).map(Self::Host),
            Source::Device(source) => DeviceSnapshot::new(rank, source.device().clone()).map(Self::Device),
        }
    }
}

/// Makes a call on a snapshot and a source of one kind.
macro_rules! matched {
    ($pair:expr, |$memory:ident, $arrays:ident| $call:expr) => {
        match $pair {
            (Snapshot::Host($memory), Source::Host($arrays)) => $call,
            (Snapshot::Device($memory), Source::Device($arrays)) => $call,
            _ => Err(Error::invalid("a writer's arrays must be on a device if, and only if, its first were")),
        }
    };
}

impl WriterMemory for Snapshot {
    type Arrays<'a> = Source;

    fn check(&self, source: &Source) -> Result<()> {
        matched!((self, source), |memory, arrays| memory.check(arrays))
    }

    fn compare(
        &mut self,
        source: &Source,
        extents: &[u32],
        update: Update,
        ready: &(dyn Fn(Compared) + Sync),
    ) -> Result<()> {
        matched!((self, source), |memory, arrays| memory.compare(arrays, extents, update, ready))
    }

    fn replica_sums(&self, source: &Source) -> Result<ReplicaSums> {
        matched!((self, source), |memory, arrays| memory.replica_sums(arrays))
    }

    fn inlet(&self) -> Arc<dyn Inlet> {
        match self {
            Self::Host(memory) => memory.inlet(),
            Self::Device(memory) => memory.inlet(),
        }
    }
}
