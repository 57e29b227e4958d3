//! The one interface to a writer's memory: a rank's arrays, and its snapshot of them.
//!
//! The memory compares, and the rest of the writer decides what to send. All that crosses here for a sparse step is its
//! deltas and checksums, so arrays and snapshot may be where the host can't address them, as on an accelerator. An
//! extent's whole bytes are asked for only when a store needs them.

pub(super) mod device;
pub(super) mod host;
pub(super) mod pages;

use std::sync::Arc;

use futures::future::BoxFuture;
use reshard_base::Result;
use reshard_plan::{Layout, ReplicaSums, Shard, Update, Updated};
use reshard_session::Environment;

use self::pages::Pages;

/// What a [`WriterMemory`] is made for, once all ranks have opened.
pub struct RankLayout {
    /// The group's layout. The snapshot has the rank's extents of it.
    pub layout: Arc<Layout>,
    /// The rank.
    pub rank: u32,
    /// How many hosts have extents of the group.
    pub hosts: u32,
    /// Its boxes, in the order of its arrays.
    pub shards: Vec<Shard>,
    /// The process's tasks and threads.
    pub environment: Environment,
}

/// Keeps one rank's snapshot, and compares the rank's arrays with it.
pub trait WriterMemory: Send {
    /// What each publish is given.
    type Arrays<'a>;

    /// Refuses arrays that don't fit their shards, before anything is sent.
    fn check(&self, arrays: &Self::Arrays<'_>) -> Result<()>;

    /// Makes these extents of the snapshot equal to the arrays. They are in order, and are usually all of the rank's.
    /// A publish that overtakes the snapshot's filling makes several calls.
    ///
    /// It hands each to `ready` once, as early as it can, in any order and from any thread. It makes deltas only if
    /// `update` wants them, and then each has been compared or filled before. It has finished reading the arrays when
    /// it returns.
    fn compare(
        &mut self,
        arrays: &Self::Arrays<'_>,
        extents: &[u32],
        update: Update,
        ready: &(dyn Fn(Compared) + Sync),
    ) -> Result<()>;

    /// The checksums of the boxes that other ranks have too. A publish asks once, after it has compared every extent.
    fn replica_sums(&self, arrays: &Self::Arrays<'_>) -> Result<ReplicaSums>;

    /// The way by which a stored version gets into the snapshot.
    fn inlet(&self) -> Arc<dyn Inlet>;
}

/// Takes stored bytes into a snapshot, or compares them with its own.
pub trait Inlet: Send + Sync {
    /// Makes one extent of the snapshot equal to `bytes`, and gives back pages that it has no use for: those, or the
    /// ones that they replace. After an error the extent goes whole.
    ///
    /// It is called on a thread that may block, perhaps while [`WriterMemory::compare`] works on other extents.
    fn fill(&self, index: u32, bytes: Arc<Pages>) -> Result<Arc<Pages>>;

    /// [`SnapshotPlan::screen_whole`](reshard_plan::SnapshotPlan::screen_whole). It is called on a thread that may block.
    fn screen(&self, index: u32, old: Option<&[u8]>, new: &[u8]) -> Result<Option<String>>;

    /// Lets the simulation damage an extent of an origin before it has any checksum. Only a reader can tell that.
    #[doc(hidden)]
    fn tamper(&self, _bytes: &mut [u8]) {}
}

/// One extent of the snapshot, just after it was brought up to date.
pub struct Compared {
    /// Its index in the layout.
    pub index: u32,
    /// Its checksums and its delta. The memory has proved that the delta leads from `old_sums` to `sums`.
    pub updated: Updated,
    /// The way to all of its bytes.
    pub whole: Box<dyn WholeBytes>,
}

/// Brings one extent of the snapshot to the host.
pub trait WholeBytes: Send + Sync {
    /// It is called for each store that takes no delta, perhaps for several at once, and never for most sparse steps.
    ///
    /// The bytes matter only until the extent is compared again, since their publish has its outcome by then.
    fn fetch(&self) -> BoxFuture<'_, Result<Arc<Pages>>>;

    /// Says that the extent has its copies. It is fetched again only if a store loses one before the commit.
    fn release(&self) {}
}
