//! Adds a list of changes to boxes, at a cost by the change.

use super::{Boxes, Packing, Placer, prefetch, vectors::Level};
use crate::changes::{Changes, passes::with_width};

/// How many changes ahead of the one that is written an element is asked for.
const PREFETCH_CHANGES: usize = 128;
/// Before that, each page of a box is touched, so that its address is translated in time. That happens about so
/// many bytes ahead, but at most so many boxes, and only for boxes that span no more than this.
const TOUCH_AHEAD_BYTES: usize = 16 << 10;
const MAX_TOUCH_AHEAD_BOXES: usize = 8;
const MAX_TOUCHED_BYTES: usize = 64 << 10;
const PAGE_BYTES: usize = 4096;

impl Boxes<'_> {
    /// Adds the steps of those changes that fall in the boxes. Their indices and `packing` are in packed bytes.
    ///
    /// # Panics
    /// If the boxes aren't writable.
    pub fn add_list(&self, level: Level, packing: &Packing, changes: &Changes) {
        assert!(self.is_writable);
        let axes = self.loops.iter().map(|axis| (axis.count as u32, axis.stride));
        let placer = Placer::new(level, self.element_bytes as u32, packing, self.corners.len(), axes);
        // SAFETY: the boxes are writable, and the placer was made for them.
        unsafe { with_width!(self.lane_bytes(), Self::add_by(self, &placer, changes)) };
    }

    /// # Safety
    /// The boxes must be writable and have lanes of `WIDTH` bytes, and the placer must be theirs.
    unsafe fn add_by<const WIDTH: usize>(&self, placer: &Placer, changes: &Changes) {
        let mut ring = Ring::<WIDTH>::default();
        let (span, mut entered) = (self.span().filter(|&span| span <= MAX_TOUCHED_BYTES), usize::MAX);
        let ahead = span.map(|span| (span, (TOUCH_AHEAD_BYTES / span).clamp(1, MAX_TOUCH_AHEAD_BOXES)));
        placer.place(changes, |number, within, step| {
            if let Some((span, boxes)) = ahead
                && number != entered
            {
                entered = number;
                self.touch(number + boxes, span);
            }
            // SAFETY: the placer gives only places of whole lanes of the boxes.
            unsafe { ring.add(self.corners[number].wrapping_offset(within), step as u32) };
        });
        // SAFETY: the boxes are still borrowed.
        unsafe { ring.finish() };
    }

    /// The bytes from a box's corner to its end, unless it runs backwards.
    fn span(&self) -> Option<usize> {
        self.loops.iter().try_fold(self.element_bytes, |span, axis| {
            span.checked_add(usize::try_from(axis.stride.checked_mul(axis.count as isize - 1)?).ok()?)
        })
    }

    /// Asks for a line in each page of a box, if there is one with this number.
    #[inline(always)]
    fn touch(&self, number: usize, span: usize) {
        if let Some(corner) = self.corners.get(number) {
            for offset in (0..span).step_by(PAGE_BYTES) {
                prefetch(corner.wrapping_add(offset));
            }
            prefetch(corner.wrapping_add(span - 1));
        }
    }
}

/// Changes to lanes of `WIDTH` bytes, each of which waits here while its lane is fetched.
pub(super) struct Ring<const WIDTH: usize> {
    waiting: [(*mut u8, u32); PREFETCH_CHANGES],
    count: usize,
}

impl<const WIDTH: usize> Default for Ring<WIDTH> {
    fn default() -> Self {
        Self { waiting: [(std::ptr::null_mut(), 0); PREFETCH_CHANGES], count: 0 }
    }
}

impl<const WIDTH: usize> Ring<WIDTH> {
    /// # Safety
    /// As for [`add_step`], until the ring is finished.
    #[inline(always)]
    pub unsafe fn add(&mut self, lane: *mut u8, step: u32) {
        prefetch(lane);
        let (lane, step) = std::mem::replace(&mut self.waiting[self.count % PREFETCH_CHANGES], (lane, step));
        if self.count >= PREFETCH_CHANGES {
            // SAFETY: the caller that gave this lane has vouched for it.
            unsafe { add_step::<WIDTH>(lane, step) };
        }
        self.count += 1;
    }

    /// # Safety
    /// The lanes must still be as they were vouched for.
    #[inline(always)]
    pub unsafe fn finish(&self) {
        for index in self.count.saturating_sub(PREFETCH_CHANGES)..self.count {
            let (lane, step) = self.waiting[index % PREFETCH_CHANGES];
            // SAFETY: the caller vouches for the lanes.
            unsafe { add_step::<WIDTH>(lane, step) };
        }
    }
}

/// # Safety
/// The lane must have `WIDTH` writable bytes that nothing else uses.
#[inline(always)]
pub(super) unsafe fn add_step<const WIDTH: usize>(lane: *mut u8, step: u32) {
    let mut value = [0; 4];
    // SAFETY: the caller vouches for the lane, and no lane is wider than the value.
    unsafe {
        lane.copy_to_nonoverlapping(value.as_mut_ptr(), WIDTH);
        value = u32::from_le_bytes(value).wrapping_add(step).to_le_bytes();
        lane.copy_from_nonoverlapping(value.as_ptr(), WIDTH);
    }
}
