//! Sums, patches and fills a part's boxes in the caller's memory.

use smallvec::SmallVec;

use super::{
    parts::{Holder, Part},
    placing::Placer,
};
use crate::{
    Sum,
    arrays::Arrays,
    changes::Changes,
    kernel::{self, Axis, Element, Nest, Offsets, Pointers},
    region,
    sums::{Corner, Stride, Summer},
    transfer::Forms,
};

/// How many changes ahead of the one that is written an element is asked for.
const PREFETCH_CHANGES: usize = 64;

/// Those of a part's boxes that follow one another, in arrays with the same strides.
pub(super) struct Boxes<'a> {
    part: &'a Part,
    /// Where the first one starts in the piece's packed bytes.
    packed: u32,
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
        let mut packed = part.packed;
        match self {
            Self::Mirror(piece) => {
                corners.clear();
                corners.extend(holders.iter().zip(0..).map(|(&holder, number)| Corner {
                    memory: piece.wrapping_add((packed + number * part.packed_stride) as usize),
                    extent: part.extent_of(holder),
                }));
                let strides = part.axes.iter().map(|axis| axis.packed as isize).collect();
                visit(Boxes { part, packed, corners, strides });
            }
            Self::Arrays(forms, arrays) => {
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
                    visit(Boxes { part, packed, corners, strides });
                    packed += alike.len() as u32 * part.packed_stride;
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

    /// Adds the steps of those changes that fall in the boxes. `pending` is scratch memory.
    ///
    /// # Safety
    /// The boxes must be writable, and not in use by anything else. Each change must be at a lane's start.
    pub unsafe fn patch(&self, changes: &Changes, pending: &mut Vec<(*mut u8, u32)>) {
        let end = self.packed + self.corners.len() as u32 * self.part.packed_stride;
        let span = self.packed..end.min(self.part.packed_span().end);
        let placer = Placer::new(self.part, self.packed, self.strides.iter().copied());
        pending.clear();
        placer.place(changes, span, |number, within, step| {
            pending.push((self.corners[number].memory.wrapping_offset(within).cast_mut(), step as u32));
        });
        // SAFETY: the placer gives only offsets within the boxes, and a lane that starts in one ends in it.
        unsafe {
            match self.part.element_bytes {
                1 => add_steps::<1>(pending),
                2 => add_steps::<2>(pending),
                _ => add_steps::<4>(pending),
            }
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
        let start = |(corner, number): (&Corner, u32)| Pointers {
            from: packed.as_ptr().wrapping_add((self.packed + number * self.part.packed_stride) as usize),
            to: corner.memory.cast_mut(),
        };
        let starts: Vec<_> = self.corners.iter().zip(0..).map(start).collect();
        // SAFETY: the loops reach exactly the boxes, and their bytes in `packed`.
        unsafe { nest.copy_many(&starts, &mut vec![Offsets { from: 0, to: 0 }]) };
    }
}

/// # Safety
/// Each address must have `WIDTH` writable bytes that nothing else uses.
unsafe fn add_steps<const WIDTH: usize>(pending: &[(*mut u8, u32)]) {
    pending.iter().take(PREFETCH_CHANGES).for_each(|&(soon, _)| kernel::prefetch(soon));
    for (index, &(address, step)) in pending.iter().enumerate() {
        if let Some(&(soon, _)) = pending.get(index + PREFETCH_CHANGES) {
            kernel::prefetch(soon);
        }
        // SAFETY: the caller vouches for the bytes, and an array of bytes needs no alignment.
        let lane = unsafe { &mut *address.cast::<[u8; WIDTH]>() };
        let mut value = [0; 4];
        value[..WIDTH].copy_from_slice(lane);
        lane.copy_from_slice(&u32::from_le_bytes(value).wrapping_add(step).to_le_bytes()[..WIDTH]);
    }
}
