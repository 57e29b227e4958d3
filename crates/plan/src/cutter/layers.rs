//! Cuts and sums layers, at a cost by the lane.
//!
//! A narrow stencil uses a small part of a few cache lines in each row. So a batch of neighbours goes through the
//! extent side by side, a tile at a time.

use crate::{
    Lanes, Stencil, Sum,
    changes::{Decoded, Indexed, Layer},
    kernel::vectors::{GROUP, Level, Vectors, with_vectors},
    stencil::Tile,
    sums::{DigitKeys, Key},
};

/// What is wanted of one stencil of a batch.
pub(super) struct Task<'a> {
    pub stencil: &'a Stencil,
    /// What the layers add to its sum is added here. That shares nothing with the cut but the stencil's tiles.
    pub sum: Option<&'a mut Sum>,
    /// This gets its lanes of each layer.
    pub cut: Option<&'a mut Decoded>,
}

pub(super) fn run(level: Level, keys: &mut DigitKeys, all: &Decoded, lanes: &Lanes, tasks: &mut [Task<'_>]) {
    for (number, layer) in all.layers().iter().enumerate() {
        let (layer, mut sums) = (layer.indexed(), vec![Sum::default(); tasks.len()]);
        let mut active: Vec<_> = (tasks.iter_mut().zip(&mut sums))
            .map(|(Task { stencil, sum: wanted, cut }, sum)| {
                let cut = cut.as_mut().map(|cut| &mut cut.deepen(number + 1, stencil.lanes())[number]);
                (stencil.tiles(true), wanted.is_some().then_some(sum), cut)
            })
            .collect();
        while !active.is_empty() {
            active.retain_mut(|(tiles, sum, cut)| {
                let Some(tile) = tiles.next() else { return false };
                let first = lanes.lane_at(tile.offset as usize);
                let end = first + (tile.rows - 1) * tile.lane_stride() + tile.len;
                let most = (layer.rank(end) - layer.rank(first)).min(tile.rows * tile.len);
                if let Some(sum) = sum.as_mut().filter(|_| most > 0) {
                    **sum += with_vectors!(level, |vectors| keys.sum_uncut(vectors, layer, first, tile));
                }
                if let Some(cut) = cut.as_mut().filter(|_| most > 0) {
                    with_vectors!(level, |_vectors| take_tile(layer, first, tile, most, cut));
                }
                true
            });
        }
        drop(active);
        for (task, sum) in tasks.iter_mut().zip(sums) {
            task.sum.iter_mut().for_each(|total| **total += sum * Key::at(number as u32));
        }
    }
}

#[inline(always)]
fn take_tile(layer: Indexed<'_>, first: usize, tile: Tile, most: usize, out: &mut Layer) {
    out.fill(
        tile.packed,
        most,
        #[inline(always)]
        |filler| {
            let (stride, len) = (tile.lane_stride(), tile.len);
            if len <= GROUP {
                for row in 0..tile.rows {
                    let lane = first + row * stride;
                    filler.add_run(layer.marks(lane, len), len, layer.digits(layer.rank(lane)));
                }
                return;
            }
            for row in 0..tile.rows {
                let lane = first + row * stride;
                layer.for_groups(
                    lane,
                    len,
                    #[inline(always)]
                    |_, len, marks, _| filler.add_marks(marks, len),
                );
                filler.add_digits(layer.digits_in(layer.rank(lane)..layer.rank(lane + len)));
            }
        },
    );
}
