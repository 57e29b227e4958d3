//! Adds up a part's changes, at the places where a patch would put them.
//!
//! A view's boxes have few shapes. So the keys within a box are worked out once, and a change then costs one lookup
//! and one product.

use smallvec::SmallVec;

use super::parts::{Holder, Part};
use crate::{
    Sum,
    changes::Changes,
    kernel::{Placer, vectors::Level},
    stencil::WIDTHS,
    sums::{Key, Nearby, Steps},
};

/// The most lanes of a box that has a table of keys, and the most tables that are kept.
const MAX_LANES: usize = 1 << 15;
const MAX_TABLES: usize = 8;
/// With fewer changes in a box, moving its sum to its place costs more than a table saves.
const MIN_BOX_CHANGES: usize = 6;

/// All that the keys within a part's boxes depend on.
#[derive(PartialEq)]
struct Shape {
    element_bytes: u32,
    packed_stride: u32,
    /// The count, the packed stride and the extent's stride of each axis.
    axes: SmallVec<[[u32; 3]; 4]>,
}

/// The key of each packed lane from one box's start to the next one's, for the shapes that were last seen.
#[derive(Default)]
pub(super) struct BoxKeys {
    tables: Vec<(Shape, Vec<Key>)>,
}

impl BoxKeys {
    /// What those of the changes that fall in the part add to the extent's sum. `holders` are its own.
    pub fn sum(&mut self, level: Level, part: &Part, holders: &[Holder], changes: &Changes) -> Sum {
        let before = |number| changes.indices.partition_point(|&index| index < part.packed_of(number));
        let range = before(0)..before(holders.len());
        if range.len() >= MIN_BOX_CHANGES * holders.len()
            && let Some(keys) = self.table(level, part, range.len())
        {
            return sum_by_table(part, holders, keys, &changes.indices[range.clone()], &changes.steps[range]);
        }
        let mut steps = Nearby::new(lane_shift(part));
        placer(level, part, holders.len()).place(changes, |number, within, step| {
            steps.add(step, part.extent_of(holders[number]) + within as u32);
        });
        steps.sum()
    }

    /// The part's table. A new one is made only if that costs no more than placing so many changes.
    fn table(&mut self, level: Level, part: &Part, changes: usize) -> Option<&[Key]> {
        let axes = part.axes.iter().map(|axis| [axis.count, axis.packed, axis.extent]).collect();
        let shape = Shape { element_bytes: part.element_bytes, packed_stride: part.packed_stride, axes };
        if let Some(known) = self.tables.iter().position(|(known, _)| *known == shape) {
            return Some(&self.tables[known].1);
        }
        let shift = lane_shift(part);
        let lanes = part.packed_stride >> shift;
        if lanes as usize > changes.min(MAX_LANES) {
            return None;
        }
        // Each lane of the first box is placed as a change whose step is the lane's number.
        let (mut every_lane, mut keys) = (Changes::default(), vec![Key::NONE; lanes as usize]);
        (0..lanes).for_each(|lane| every_lane.push(part.packed_of(0) + (lane << shift), lane.into()));
        placer(level, part, 1)
            .place(&every_lane, |_, within, lane| keys[lane as usize] = Key::at(within as u32));
        self.tables.truncate(MAX_TABLES - 1);
        self.tables.insert(0, (shape, keys));
        Some(&self.tables[0].1)
    }
}

/// A lane of the part has `1 << shift` bytes.
fn lane_shift(part: &Part) -> u32 {
    part.element_bytes.min(WIDTHS[0]).ilog2()
}

/// Places changes in the extent, within the part's first boxes.
fn placer(level: Level, part: &Part, boxes: usize) -> Placer {
    let axes = part.axes.iter().map(|axis| (axis.count, axis.extent as isize));
    Placer::new(level, part.element_bytes, &part.packing(0), boxes, axes)
}

/// No offset may lie before the first box.
fn sum_by_table(part: &Part, holders: &[Holder], keys: &[Key], offsets: &[u32], steps: &[i64]) -> Sum {
    let (mut sum, mut at, shift, steps) = (Sum::default(), 0, lane_shift(part), &steps[..offsets.len()]);
    for (number, &holder) in holders.iter().enumerate() {
        let (start, mut in_box) = (part.packed_of(number), Steps::default());
        while at < offsets.len()
            && let Some(&key) = keys.get(((offsets[at] - start) >> shift) as usize)
        {
            in_box += Steps::keyed(steps[at], key);
            at += 1;
        }
        sum += in_box.sum() * Key::at(part.extent_of(holder));
    }
    sum
}
