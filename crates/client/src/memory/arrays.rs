//! The caller's arrays on the host, whether they are its own or shared with other processes.

use std::{ops::Range, sync::Arc};

use reshard_base::Result;
use reshard_memory::Sharing;
use reshard_plan::{Destinations, Sum, View};

use super::{
    ViewMemory,
    batches::{PatchSet, Patched, Pieces, Prior, Window, WriteError},
    private, shared,
};

impl ViewMemory for Destinations<'_> {
    fn spans(&self) -> Arc<[Range<usize>]> {
        Destinations::spans(self).clone()
    }

    fn sharing(&self) -> Sharing {
        Sharing::of(Destinations::spans(self))
    }

    fn may_be_mapped_twice(&self) -> bool {
        Destinations::may_be_mapped_twice(self)
    }

    fn fits(&self, view: &View) -> Result<()> {
        view.check(self)
    }

    fn sum(&self, pieces: Pieces<'_>, only: Option<&[usize]>) -> Result<Vec<Sum>> {
        Ok(pieces.sum_each(only, |piece| pieces.plan.sum(piece, self)))
    }

    fn sum_apart(&self, pieces: Pieces<'_>, patches: &PatchSet) -> Result<(Vec<Sum>, Option<Vec<Sum>>)> {
        let mut sums = vec![Default::default(); patches.pieces.len()];
        pieces.threads.for_each_piece(pieces.plan, &mut sums, |piece, sums| {
            *sums = match patches.lone_cut(piece) {
                Some(cut) => pieces.plan.sum_apart(piece, self, cut),
                None => (pieces.plan.sum(piece, self), Sum::default()),
            }
        });
        let (sums, unchanged) = sums.into_iter().unzip();
        Ok((sums, Some(unchanged)))
    }

    fn checksum(&self, view: &View) -> Option<u64> {
        view.checksum(self).ok()
    }

    fn read(&self, pieces: Pieces<'_>, piece: usize) -> Result<Vec<u8>> {
        Ok(pieces.plan.read(piece, self))
    }

    fn patch(
        &mut self,
        pieces: Pieces<'_>,
        patches: &Arc<PatchSet>,
        prior: Prior<'_>,
    ) -> Result<Patched, WriteError> {
        let writers = pieces.plan.writers(self)?;
        Ok(match prior {
            Prior::Summed(found) => private::patch(pieces, patches, found, writers),
            Prior::Dated(found, unchanged) => {
                private::sum_and_patch(pieces, patches, (Some(found), unchanged), writers)
            }
            Prior::Unknown => private::sum_and_patch(pieces, patches, (None, None), writers),
            Prior::Shared => shared::patch(pieces, patches, writers),
        })
    }

    fn copy(&mut self, window: &Window<'_>) -> Result<(), WriteError> {
        Ok(window.with_copies(|copies| copies.run(window.bytes, self))?)
    }
}
