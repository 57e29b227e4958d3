//! A mirror's memory: the view's bytes in the order of its own plan, with no casts and no overlaps.

use std::{ops::Range, sync::Arc};

use reshard_base::Result;
use reshard_memory::Sharing;
use reshard_plan::{Destinations, Plan, Sum, View};

use super::{
    ViewMemory,
    batches::{PatchSet, Patched, Pieces, Prior, Window, WriteError},
};

pub(crate) struct Packed<'a> {
    plan: &'a Plan,
    bytes: &'a mut [u8],
    /// How many bytes have been copied into it.
    copied: u64,
}

impl<'a> Packed<'a> {
    pub fn new(plan: &'a Plan, bytes: &'a mut [u8]) -> Self {
        Self { plan, bytes, copied: 0 }
    }

    /// Whether the windows that it was given had all of the view.
    pub fn is_filled(&self) -> bool {
        self.copied == self.plan.bytes()
    }
}

impl ViewMemory for Packed<'_> {
    fn spans(&self) -> Arc<[Range<usize>]> {
        let Range { start, end } = self.bytes.as_ptr_range();
        std::iter::once(start.addr()..end.addr()).collect()
    }

    fn sharing(&self) -> Sharing {
        Sharing::Private
    }

    fn fits(&self, _: &View) -> Result<()> {
        Ok(())
    }

    fn sum(&self, pieces: Pieces<'_>, only: Option<&[usize]>) -> Result<Vec<Sum>> {
        Ok(pieces.sum_each(only, |piece| pieces.plan.sum_in_mirror(piece, self.bytes)))
    }

    fn patch(
        &mut self,
        pieces: Pieces<'_>,
        patches: &Arc<PatchSet>,
        prior: Prior<'_>,
    ) -> Result<Patched, WriteError> {
        Destinations::contiguous([&mut *self.bytes]).patch(pieces, patches, prior)
    }

    fn copy(&mut self, window: &Window<'_>) -> Result<(), WriteError> {
        let (from, to) = ((window.range.clone(), window.bytes), (0..self.plan.bytes(), &mut *self.bytes));
        self.copied += self.plan.repack_window(window.layout, window.plan, from, to)?;
        Ok(())
    }
}
