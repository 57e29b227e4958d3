//! Finds the element that each of a cut's changes belongs to. Verifying and patching share it.

use std::ops::Range;

use smallvec::SmallVec;

use super::{
    Packing,
    vectors::{Level, Vectors, with_vectors},
};
use crate::{changes::Changes, divisor::Divisor};

/// How many changes are located together, one loop at a time, which the compiler turns into vector instructions.
const BATCH_CHANGES: usize = 128;

#[derive(Clone, Copy)]
struct Loop {
    count: u32,
    packed: Divisor,
    stride: isize,
}

/// Where some changes are.
struct Batch {
    /// The number of each one's box, or [`OUTSIDE`].
    numbers: [u32; BATCH_CHANGES],
    within: [isize; BATCH_CHANGES],
}

/// Stands for the box of a change that belongs to another part.
const OUTSIDE: u32 = u32::MAX;

/// Maps packed offsets to offsets in boxes with other strides: the extent's, or an array's. Whatever the changes are,
/// it gives only places where a whole lane of a box lies.
pub(crate) struct Placer {
    level: Level,
    /// The packed bytes of the boxes, from the first one's start.
    span: Range<u32>,
    boxes: Divisor,
    /// The loops around a run that is adjacent on both sides, innermost first.
    loops: SmallVec<[Loop; 4]>,
    /// Where the last lane of a run starts.
    last_lane: u32,
}

impl Placer {
    /// Places so many boxes, which `packing` describes in bytes. `axes` has each axis's count and other stride.
    pub fn new(
        level: Level,
        element_bytes: u32,
        packing: &Packing,
        boxes: usize,
        axes: impl Iterator<Item = (u32, isize)>,
    ) -> Self {
        let (mut run, mut reach, mut loops) = (element_bytes, element_bytes, SmallVec::new());
        for ((count, stride), &packed) in axes.zip(&packing.strides).filter(|((count, _), _)| *count > 1) {
            reach += (count - 1) * packed;
            if loops.is_empty() && packed == run && stride == run as isize {
                run *= count;
            } else {
                loops.push(Loop { count, packed: Divisor::new(packed), stride });
            }
        }
        let span = packing.first..packing.first + (boxes as u32 - 1) * packing.stride + reach;
        Self {
            level,
            span,
            boxes: Divisor::new(packing.stride),
            loops,
            last_lane: run - element_bytes.min(4),
        }
    }

    /// Visits the changes that fall in the boxes, each with its box's number among them, its offset in that box,
    /// and its step.
    #[inline(always)]
    pub fn place(&self, changes: &Changes, mut visit: impl FnMut(usize, isize, i64)) {
        let before = |offset| changes.indices.partition_point(|&index| index < offset);
        let (first, end) = (before(self.span.start), before(self.span.end));
        let mut batch = Batch { numbers: [0; BATCH_CHANGES], within: [0; BATCH_CHANGES] };
        for start in (first..end).step_by(BATCH_CHANGES) {
            let len = BATCH_CHANGES.min(end - start);
            let (offsets, steps) = (&changes.indices[start..][..len], &changes.steps[start..][..len]);
            with_vectors!(self.level, |_vectors| self.locate(offsets, &mut batch));
            for (index, &step) in steps.iter().enumerate() {
                if batch.numbers[index] != OUTSIDE {
                    visit(batch.numbers[index] as usize, batch.within[index], step);
                }
            }
        }
    }

    #[inline(always)]
    fn locate(&self, offsets: &[u32], Batch { numbers, within }: &mut Batch) {
        let (len, first, boxes, last_lane) =
            (offsets.len().min(BATCH_CHANGES), self.span.start, self.boxes, self.last_lane);
        let mut rests = [0; BATCH_CHANGES];
        for at in 0..len {
            (numbers[at], rests[at]) = boxes.divide(offsets[at].wrapping_sub(first));
            within[at] = 0;
        }
        for &Loop { count, packed, stride } in self.loops.iter().rev() {
            for at in 0..len {
                let (index, rest) = packed.divide(rests[at]);
                rests[at] = rest;
                within[at] = within[at].wrapping_add(stride.wrapping_mul(index as isize));
                numbers[at] |= if index < count { 0 } else { OUTSIDE };
            }
        }
        for at in 0..len {
            within[at] = within[at].wrapping_add(rests[at] as isize);
            numbers[at] |= if rests[at] <= last_lane { 0 } else { OUTSIDE };
        }
    }
}
