//! Sums, patches and fills a part's boxes in the caller's memory.

use smallvec::SmallVec;

use super::{
    parts::{Holder, Part},
    placing::Placer,
};
use crate::{
    Sum,
    arrays::Arrays,
    changes::{Changes, vectors::Level},
    kernel::{self, Axis, Element, Nest, Offsets, Pointers},
    region,
    sums::{Corner, Stride, Summer},
    transfer::Forms,
};

/// How many changes ahead of the one that is written an element is asked for.
const PREFETCH_CHANGES: usize = 128;
/// Before that, each page of a box is touched, so that its address is translated in time. That happens about so
/// many bytes ahead, but at most so many boxes, and only for boxes that span no more than this.
const TOUCH_AHEAD_BYTES: usize = 16 << 10;
const MAX_TOUCH_AHEAD_BOXES: usize = 8;
const MAX_TOUCHED_BYTES: usize = 64 << 10;
const PAGE_BYTES: usize = 4096;

/// Those of a part's boxes that follow one another, in arrays with the same strides.
pub(super) struct Boxes<'a> {
    part: &'a Part,
    /// The first one's number in the part.
    first: usize,
    corners: &'a [Corner],
    /// One for each of the part's axes.
    strides: SmallVec<[isize; 4]>,
}

/// Where a piece's bytes are.
#[derive(Clone, Copy)]
pub(super) enum Home<'a> {
    Arrays(&'a Forms, &'a Arrays),
    /// The address of its first packed byte.
    Mirror(*mut u8),
}

impl Home<'_> {
    /// Visits all of a part's boxes. `holders` are its own, and `corners` is scratch memory.
    pub fn for_boxes(
        self,
        part: &Part,
        holders: &[Holder],
        corners: &mut Vec<Corner>,
        mut visit: impl FnMut(Boxes<'_>),
    ) {
        match self {
            Self::Mirror(piece) => {
                corners.clear();
                corners.extend(holders.iter().zip(0..).map(|(&holder, number)| Corner {
                    memory: piece.wrapping_add(part.packed_of(number) as usize),
                    extent: part.extent_of(holder),
                }));
                let strides = part.axes.iter().map(|axis| axis.packed as isize).collect();
                visit(Boxes { part, first: 0, corners, strides });
            }
            Self::Arrays(forms, arrays) => {
                let mut first = 0;
                for alike in holders.chunk_by(|a, b| arrays.have_same_strides(a.shard, b.shard)) {
                    let row_major =
                        region::strides(&forms.get(alike[0].shard).size, part.element_bytes.into());
                    let strides: SmallVec<[isize; 4]> = match arrays.get(alike[0].shard).1 {
                        Some(given) => given.iter().rev().copied().collect(),
                        None => row_major.iter().rev().map(|&stride| stride as isize).collect(),
                    };
                    let origin = part
                        .axes
                        .iter()
                        .zip(&strides)
                        .map(|(axis, stride)| axis.origin as isize * stride)
                        .sum();
                    corners.clear();
                    corners.extend(alike.iter().map(|&holder| Corner {
                        memory: arrays.get(holder.shard).0.wrapping_offset(origin),
                        extent: part.extent_of(holder),
                    }));
                    visit(Boxes { part, first, corners, strides });
                    first += alike.len();
                }
            }
        }
    }
}

impl Boxes<'_> {
    /// # Safety
    /// The boxes must be readable.
    pub unsafe fn sum(&self, summer: &mut Summer) -> Sum {
        let axes = self.part.axes.iter().zip(&self.strides);
        let strides = axes.map(|(axis, &memory)| Stride { count: axis.count, memory, extent: axis.extent });
        // SAFETY: the caller's promise is the same.
        unsafe {
            summer.sum(self.part.element_bytes, &mut strides.collect::<SmallVec<[_; 4]>>(), self.corners)
        }
    }

    /// Adds the steps of those changes that fall in the boxes.
    ///
    /// # Safety
    /// The boxes must be writable, and not in use by anything else. Each change must be at a lane's start.
    pub unsafe fn patch(&self, level: Level, changes: &Changes) {
        let boxes = self.first..self.first + self.corners.len();
        let placer = Placer::new(level, self.part, boxes, self.strides.iter().copied());
        // SAFETY: the caller's promise is the same.
        unsafe {
            match self.part.element_bytes {
                1 => self.patch_lanes::<1>(&placer, changes),
                2 => self.patch_lanes::<2>(&placer, changes),
                _ => self.patch_lanes::<4>(&placer, changes),
            }
        }
    }

    /// Each change waits in a ring while its lane is fetched.
    unsafe fn patch_lanes<const WIDTH: usize>(&self, placer: &Placer, changes: &Changes) {
        let (mut ring, mut count) = ([(std::ptr::null_mut(), 0); PREFETCH_CHANGES], 0);
        // SAFETY: the placer gives only offsets within the boxes, and a lane that starts in one ends in it.
        let add = |(lane, step)| unsafe { add_step::<WIDTH>(lane, step) };
        let (span, mut entered) = (self.span().filter(|&span| span <= MAX_TOUCHED_BYTES), usize::MAX);
        let ahead = span.map(|span| (span, (TOUCH_AHEAD_BYTES / span).clamp(1, MAX_TOUCH_AHEAD_BOXES)));
        placer.place(changes, |number, within, step| {
            if let Some((span, boxes)) = ahead
                && number != entered
            {
                entered = number;
                self.touch(number + boxes, span);
            }
            let lane = self.corners[number].memory.wrapping_offset(within);
            kernel::prefetch(lane);
            let oldest =
                std::mem::replace(&mut ring[count % PREFETCH_CHANGES], (lane.cast_mut(), step as u32));
            if count >= PREFETCH_CHANGES {
                add(oldest);
            }
            count += 1;
        });
        (count.saturating_sub(PREFETCH_CHANGES)..count).for_each(|index| add(ring[index % PREFETCH_CHANGES]));
    }

    /// The bytes from a box's corner to its end, unless it runs backwards.
    fn span(&self) -> Option<usize> {
        self.part.axes.iter().zip(&self.strides).try_fold(
            self.part.element_bytes as usize,
            |span, (axis, &stride)| {
                span.checked_add(usize::try_from(stride.checked_mul(axis.count as isize - 1)?).ok()?)
            },
        )
    }

    /// Asks for a line in each page of a box, if there is one with this number.
    #[inline(always)]
    fn touch(&self, number: usize, span: usize) {
        if let Some(corner) = self.corners.get(number) {
            for offset in (0..span).step_by(PAGE_BYTES) {
                kernel::prefetch(corner.memory.wrapping_add(offset));
            }
            kernel::prefetch(corner.memory.wrapping_add(span - 1));
        }
    }

    /// Copies the boxes from the piece's packed bytes.
    ///
    /// # Safety
    /// The boxes must be writable, and not in use by anything else. `packed` must have the piece's length.
    pub unsafe fn write(&self, packed: &[u8]) {
        let axes = self.part.axes.iter().zip(&self.strides);
        let axes =
            axes.map(|(axis, &to)| Axis { count: axis.count as usize, from: axis.packed as isize, to });
        let nest = Nest::new(Element::Bytes(self.part.element_bytes as usize), axes);
        let start = |(corner, number): (&Corner, usize)| Pointers {
            from: packed.as_ptr().wrapping_add(self.part.packed_of(self.first + number) as usize),
            to: corner.memory.cast_mut(),
        };
        let starts: Vec<_> = self.corners.iter().zip(0..).map(start).collect();
        // SAFETY: the loops reach exactly the boxes, and their bytes in `packed`.
        unsafe { nest.copy_many(&starts, &mut vec![Offsets { from: 0, to: 0 }]) };
    }
}

/// # Safety
/// The lane must have `WIDTH` writable bytes that nothing else uses.
#[inline(always)]
unsafe fn add_step<const WIDTH: usize>(lane: *mut u8, step: u32) {
    let mut value = [0; 4];
    // SAFETY: the caller vouches for the lane, and no lane is wider than the value.
    unsafe {
        lane.copy_to_nonoverlapping(value.as_mut_ptr(), WIDTH);
        value = u32::from_le_bytes(value).wrapping_add(step).to_le_bytes();
        lane.copy_from_nonoverlapping(value.as_ptr(), WIDTH);
    }
}
