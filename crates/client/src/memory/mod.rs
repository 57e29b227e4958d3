//! The one way in which a read reaches the memory that holds its view. See `journal/view-memory.md`.
//!
//! The reader decides what is to be done, and a [`ViewMemory`] sums, patches and copies. Each call covers all of a
//! version's pieces or a large window of them, so that an implementation may pay dearly for each call.

mod arrays;
mod batches;
mod device;
mod packed;
mod private;
mod shared;
mod threads;

use std::{ops::Range, sync::Arc};

use reshard_base::{Error, Result};
use reshard_memory::Sharing;
use reshard_plan::{Sum, View};

pub use self::{
    batches::{PatchSet, Patched, Pieces, Prior, Window, WriteError},
    device::{Device, DeviceMemory},
};
pub(crate) use self::{device::Summer, packed::Packed, shared::settle, threads::Threads};

/// Memory that holds a reader's view, or some shards of a version. [`Destinations`](crate::Destinations) is that of
/// arrays on the host, and [`DeviceMemory`] that of arrays on a device.
///
/// A sparse version takes one [`preload`](Self::preload), which may come long before the rest, then one
/// [`sum`](Self::sum) and one [`patch`](Self::patch). With no vote between those two, it takes only the patch. A whole
/// version takes one [`copy`](Self::copy), or one for each window of a spill file, and then one sum.
///
/// Calls come on the thread that polls the read, and no other read of this process touches these addresses during a
/// sum, a patch or a copy. A write must be complete when it returns.
pub trait ViewMemory: Send + Sync {
    /// The addresses that it reaches into: sorted, and apart from each other.
    fn spans(&self) -> Arc<[Range<usize>]>;

    /// Who else can reach it. It may be slow, and is asked once for each check.
    fn sharing(&self) -> Sharing;

    /// Whether two of its addresses may be mappings of one byte of a file.
    fn may_be_mapped_twice(&self) -> bool {
        false
    }

    /// Whether a write may fail after it has begun, so that a replica's ranks must vote again afterwards.
    fn may_fail(&self) -> bool {
        false
    }

    /// Refuses a view whose shards it has no arrays for.
    fn fits(&self, view: &View) -> Result<()>;

    /// Takes verified patches that will probably be applied, and changes no element. It may be given the same ones
    /// again. Pieces that had to be pulled whole come in a new set, whose other patches are the same bytes.
    fn preload(&self, _pieces: Pieces<'_>, _patches: &Arc<PatchSet>) -> Result<()> {
        Ok(())
    }

    /// Frees what it has preloaded of these patches, which won't be applied after all.
    fn unload(&self, _patches: &Arc<PatchSet>) {}

    /// The sums of all pieces, or `only` of these. It is called only after [`Self::fits`] or a write has succeeded.
    fn sum(&self, pieces: Pieces<'_>, only: Option<&[usize]>) -> Result<Vec<Sum>>;

    /// The sums of all pieces. Memory whose patch can pass over the tensors that don't change also gives what those add to each.
    fn sum_apart(&self, pieces: Pieces<'_>, _patches: &PatchSet) -> Result<(Vec<Sum>, Option<Vec<Sum>>)> {
        Ok((self.sum(pieces, None)?, None))
    }

    /// The [`View::checksum`] of memory that may be shared.
    fn checksum(&self, _view: &View) -> Option<u64> {
        None
    }

    /// One piece's packed bytes. Only [`Reader::assume`](crate::Reader::assume) asks, after [`Self::fits`].
    fn read(&self, _pieces: Pieces<'_>, _piece: usize) -> Result<Vec<u8>> {
        Err(Error::invalid("its arrays can't be read back"))
    }

    /// Brings each piece to the patches' target. It adds a patch's cuts only to a piece that has the base's sum, and
    /// leaves one alone that has the target's.
    fn patch(
        &mut self,
        pieces: Pieces<'_>,
        patches: &Arc<PatchSet>,
        prior: Prior<'_>,
    ) -> Result<Patched, WriteError>;

    /// Takes its elements from a window of a whole version.
    fn copy(&mut self, window: &Window<'_>) -> Result<(), WriteError>;
}
