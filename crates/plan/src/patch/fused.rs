//! Sums a piece and patches it in one pass. See `journal/fused-pause.md`.

use smallvec::SmallVec;

use super::{
    PatchPlan, PieceWriter, Scratch,
    changed::Touched,
    with_scratch,
    writer::{Stretch, addends},
};
use crate::{Destinations, Placed, Sum, cut, kernel::Additions};

/// Smaller boxes count as changed together, since summing them takes less than passing over each.
const MIN_SKIPPED_BYTES: usize = 2048;

/// Which of a piece's boxes are summed as a cut is added.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Summing {
    /// All of them.
    All,
    /// Those that the cut changes. The others aren't read. See [`PatchPlan::sum_apart`].
    Changed,
}

impl PatchPlan {
    /// [`Self::sum`], and the share of it that comes from boxes which a verified cut leaves alone.
    pub fn sum_apart(
        &self,
        piece: usize,
        destinations: &Destinations<'_>,
        (cut, kept): (&[u8], Option<&Placed>),
    ) -> (Sum, Sum) {
        let (reader, mut sums) = (self.to_read(piece, destinations), [Sum::default(); 2]);
        with_scratch(|Scratch { codec, changes, summer, .. }| {
            // A cut that was damaged since it was verified will be found, and replaced.
            let touched =
                Touched::by(codec, (cut, kept), self.stencil(piece), changes).unwrap_or(Touched::All);
            reader.for_runs(touched, |stretch, is_changed| {
                sums[usize::from(is_changed)] += stretch.sum(&reader.boxes(stretch), summer);
            });
        });
        (sums[0] + sums[1], sums[0])
    }
}

impl PieceWriter<'_> {
    /// Adds a cut's steps whatever the elements are, and gives the sum that they had. If that is wrong, the caller
    /// must [undo](Self::unpatch) it. `kept` is the cut's list, which is used unless it is damaged.
    ///
    /// # Panics
    /// As [`Self::patch`] does.
    pub fn sum_and_patch(&mut self, (cut, kept): (&[u8], Option<&Placed>), summing: Summing) -> Sum {
        let (stencil, mut sum) = (&self.piece.stencil, Sum::default());
        with_scratch(|Scratch { codec, changes, placed, spare, summer, .. }| {
            let (level, mut is_spare_read) = (codec.lists.level, false);
            let touched = Touched::by(codec, (cut, kept), stencil, changes).expect("the cut was verified");
            let (list, decoded) = match touched {
                Touched::Listed(kept) => (kept, None),
                Touched::Decoded(changes, _) => {
                    placed.fill(level, &changes.list);
                    (&*placed, Some(changes))
                }
                Touched::All => unreachable!("a cut says what it changes"),
            };
            self.for_runs(
                if summing == Summing::All { Touched::All } else { touched },
                |stretch, is_changed| {
                    if !is_changed {
                        return;
                    }
                    let (boxes, packing, width) =
                        (self.boxes(stretch), stretch.packing(), stretch.lane_bytes());
                    if boxes.are_in_order(&packing) {
                        let layers: SmallVec<[_; 4]> =
                            decoded.iter().flat_map(|it| addends(it, width, false)).collect();
                        let first_lane =
                            if layers.is_empty() { 0 } else { self.in_lanes(&packing, width).first };
                        let additions =
                            Additions { level, list, layers: &layers, first_byte: packing.first, first_lane };
                        sum += boxes.sum_and_add(summer, stretch.in_extent(), &additions);
                        return;
                    }
                    if decoded.is_none() && !std::mem::replace(&mut is_spare_read, true) {
                        cut::read(codec, cut, stencil, spare).expect("the cut was verified");
                    }
                    sum += stretch.sum(&boxes, summer);
                    self.add_decoded(level, (stretch, &boxes), decoded.unwrap_or(spare), false);
                },
            );
        });
        sum
    }

    /// [`Self::patch`], from the cut's `kept` list unless that is damaged.
    pub fn patch_from(&mut self, (cut, kept): (&[u8], Option<&Placed>)) {
        let Some(kept) = kept.filter(|kept| kept.is_sound()) else { return self.patch(cut) };
        with_scratch(|Scratch { codec, changes, .. }| {
            let mut is_read = false;
            self.for_boxes(|stretch, boxes| {
                if boxes.add_placed(&stretch.packing(), kept) {
                    return;
                }
                if !std::mem::replace(&mut is_read, true) {
                    cut::read(codec, cut, &self.piece.stencil, changes).expect("the cut was verified");
                }
                self.add_decoded(codec.lists.level, (stretch, &boxes), changes, false);
            });
        });
    }

    /// Visits stretches whose boxes are all changed, or all unchanged, and tells which.
    fn for_runs(&self, touched: Touched<'_>, mut visit: impl FnMut(&Stretch<'_>, bool)) {
        self.for_stretches(|Stretch { part, holders, first }| {
            let step = MIN_SKIPPED_BYTES.div_ceil(part.packed_stride as usize);
            let is_changed =
                |at: usize| touched.includes(part, first + at..first + holders.len().min(at + step));
            let (mut start, mut state) = (0, is_changed(0));
            while start < holders.len() {
                let end = match touched {
                    Touched::All => None,
                    _ => (start + step..holders.len()).step_by(step).find(|&at| is_changed(at) != state),
                };
                let end = end.unwrap_or(holders.len());
                visit(&Stretch { part, holders: &holders[start..end], first: first + start }, state);
                (start, state) = (end, !state);
            }
        });
    }
}
