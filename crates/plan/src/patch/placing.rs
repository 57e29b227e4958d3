//! Finds the element that each of a cut's changes belongs to. Verifying and patching share it.

use smallvec::SmallVec;

use super::parts::{Axis, Part};
use crate::{MAX_EXTENT_BYTES, changes::Changes};

/// A packed offset is below 2^25, so with twice as many bits a product with a reciprocal is the exact quotient.
const RECIPROCAL_BITS: u32 = 2 * MAX_EXTENT_BYTES.ilog2();
const _: () = assert!(RECIPROCAL_BITS <= u64::BITS);

/// Division of packed offsets by one number.
#[derive(Clone, Copy)]
struct Divisor {
    value: u32,
    reciprocal: u64,
}

impl Divisor {
    fn new(value: u32) -> Self {
        // The reciprocal of one doesn't fit in 64 bits, so the dividend is doubled instead.
        Self { value, reciprocal: (1u64 << 63).div_ceil(value.into()) }
    }

    #[inline(always)]
    fn divide(self, offset: u32) -> (u32, u32) {
        let quotient = ((u128::from(2 * u64::from(offset)) * u128::from(self.reciprocal)) >> 64) as u32;
        (quotient, offset - quotient * self.value)
    }
}

#[derive(Clone, Copy)]
struct Level {
    count: u32,
    packed: Divisor,
    stride: isize,
}

/// Maps a part's packed offsets to offsets in boxes with other strides: the extent's, or an array's.
pub(super) struct Placer {
    first: u32,
    boxes: Divisor,
    /// The loops around a run that is adjacent on both sides, outermost first.
    levels: SmallVec<[Level; 4]>,
    run: u32,
}

impl Placer {
    /// Box zero starts at the packed offset `first`. `strides` has one stride for each of the part's axes.
    pub fn new(part: &Part, first: u32, strides: impl Iterator<Item = isize>) -> Self {
        let (mut run, mut levels) = (part.element_bytes, SmallVec::<[Level; 4]>::new());
        for (&Axis { count, packed, .. }, stride) in
            part.axes.iter().zip(strides).filter(|(axis, _)| axis.count > 1)
        {
            if levels.is_empty() && packed == run && stride == run as isize {
                run *= count;
            } else {
                levels.push(Level { count, packed: Divisor::new(packed), stride });
            }
        }
        levels.reverse();
        Self { first, boxes: Divisor::new(part.packed_stride), levels, run }
    }

    /// Visits the changes at `span` that are the part's, each with its box's number, its offset there, and its step.
    #[inline(always)]
    pub fn place(&self, changes: &Changes, span: std::ops::Range<u32>, visit: impl FnMut(usize, isize, i64)) {
        let before = |offset| changes.indices.partition_point(|&index| index < offset);
        let range = before(span.start)..before(span.end);
        let (offsets, steps) = (&changes.indices[range.clone()], &changes.steps[range]);
        // The usual depths get loops of their own.
        match self.levels[..] {
            [] => self.place_by(&[], offsets, steps, visit),
            [level] => self.place_by(&[level], offsets, steps, visit),
            ref levels => self.place_by(levels, offsets, steps, visit),
        }
    }

    #[inline(always)]
    fn place_by(
        &self,
        levels: &[Level],
        offsets: &[u32],
        steps: &[i64],
        mut visit: impl FnMut(usize, isize, i64),
    ) {
        let Self { first, boxes, run, .. } = *self;
        for (&offset, &step) in offsets.iter().zip(steps) {
            let (number, mut rest) = boxes.divide(offset - first);
            let (mut within, mut is_inside) = (0isize, true);
            for level in levels {
                let index;
                (index, rest) = level.packed.divide(rest);
                within = within.wrapping_add(level.stride.wrapping_mul(index as isize));
                is_inside &= index < level.count;
            }
            if is_inside && rest < run {
                visit(number as usize, within + rest as isize, step);
            }
        }
    }
}
