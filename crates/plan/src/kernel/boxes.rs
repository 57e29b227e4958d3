//! Strided boxes of memory, which are checked once and then trusted by the kernels.

use std::marker::PhantomData;

use smallvec::SmallVec;

use super::arrays::Held;
use crate::region::{self, Dims};

/// A borrowed slice, which several threads may share out.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Buffer<'a> {
    data: *mut u8,
    len: usize,
    is_writable: bool,
    borrow: PhantomData<&'a [u8]>,
}

// SAFETY: it stands for a borrow of bytes, and the module's documentation says who keeps writers apart.
unsafe impl Send for Buffer<'_> {}
// SAFETY: as for `Send`.
unsafe impl Sync for Buffer<'_> {}

impl<'a> Buffer<'a> {
    pub fn of(bytes: &'a [u8]) -> Self {
        // SAFETY: the slice is borrowed for as long, and is only read.
        unsafe { Self::from_raw(bytes.as_ptr().cast_mut(), bytes.len(), false) }
    }

    pub fn of_mut(bytes: &'a mut [u8]) -> Self {
        // SAFETY: the slice is borrowed exclusively for as long.
        unsafe { Self::from_raw(bytes.as_mut_ptr(), bytes.len(), true) }
    }

    /// # Safety
    /// The bytes must be borrowed for `'a`, and exclusively if they are to be writable.
    pub(super) unsafe fn from_raw(data: *mut u8, len: usize, is_writable: bool) -> Self {
        Self { data, len, is_writable, borrow: PhantomData }
    }
}

/// One axis of a box, with its stride in bytes.
#[derive(Clone, Copy, Debug)]
pub(super) struct Loop {
    pub count: usize,
    pub stride: isize,
}

/// Boxes with the same size and strides, at each of some places from each of some corners. Every byte of every box
/// lies in memory that is borrowed for `'a`.
pub(crate) struct Boxes<'a> {
    pub(super) element_bytes: usize,
    /// Innermost first. None is empty.
    pub(super) loops: SmallVec<[Loop; 4]>,
    /// Each corner is that of the box at the first place. Only copies use the other places.
    pub(super) corners: SmallVec<[*mut u8; 4]>,
    pub(super) places: SmallVec<[isize; 4]>,
    pub(super) is_writable: bool,
    borrow: PhantomData<&'a [u8]>,
}

/// Where some boxes lie in a piece's packed order, in bytes or in lanes.
#[derive(Clone)]
pub(crate) struct Packing {
    /// The first box's start, and the distance to the next one's.
    pub first: u32,
    pub stride: u32,
    /// One for each axis, innermost first.
    pub strides: SmallVec<[u32; 4]>,
}

impl<'a> Boxes<'a> {
    /// Boxes at each of `starts` plus each of `places`. `axes` has counts and strides, innermost first.
    ///
    /// # Panics
    /// If a box is empty or reaches past the buffer, or if there are no places.
    pub fn in_buffer(
        buffer: Buffer<'a>,
        element_bytes: usize,
        axes: impl Iterator<Item = (u64, u64)>,
        starts: impl Iterator<Item = u64>,
        places: impl IntoIterator<Item = u64>,
    ) -> Self {
        let (mut reach, mut last_start, mut last_place) = (element_bytes as u64, 0, 0);
        let loops = axes.map(|(count, stride)| {
            reach = reach
                .saturating_add(count.checked_sub(1).expect("a box is not empty").saturating_mul(stride));
            Loop { count: count as usize, stride: stride as isize }
        });
        let loops = loops.collect();
        let starts = starts.inspect(|&start| last_start = last_start.max(start));
        let corners = starts.map(|start| buffer.data.wrapping_add(start as usize)).collect();
        let places = places.into_iter().inspect(|&place| last_place = last_place.max(place));
        let places = places.map(|place| place as isize).collect();
        let end = last_start.saturating_add(last_place).saturating_add(reach);
        assert!(element_bytes > 0 && end <= buffer.len as u64, "a box reaches past its buffer");
        Self::new(element_bytes, loops, corners, places, buffer.is_writable)
    }

    /// Boxes at each of `origins` in each shard's array. Their size and origins come innermost first.
    ///
    /// # Panics
    /// If there are no shards or no origins, the arrays aren't [alike](Held::are_alike) or don't fit their form, or a box
    /// is empty or reaches past them.
    pub fn in_arrays(
        arrays: Held<'a>,
        shards: impl Iterator<Item = u32>,
        size: impl Iterator<Item = u64>,
        origins: impl IntoIterator<Item = impl Iterator<Item = u64>>,
    ) -> Self {
        let mut shards = shards.peekable();
        let first = *shards.peek().expect("there is an array");
        let (form, given) = arrays.checked(first);
        let strides: SmallVec<[isize; 4]> = match given {
            Some(given) => SmallVec::from_slice(given),
            None => region::strides(&form.size, form.dtype.bytes()).iter().map(|&it| it as isize).collect(),
        };
        let loops =
            size.zip(strides.iter().rev()).map(|(count, &stride)| Loop { count: count as usize, stride });
        let loops: SmallVec<[Loop; 4]> = loops.collect();
        let place = |mut origin| {
            let mut offset = 0;
            for (axis, &len) in loops.iter().zip(form.size.iter().rev()) {
                let at: u64 = Iterator::next(&mut origin).expect("an origin has every axis");
                assert!(
                    (1..=len.saturating_sub(at)).contains(&(axis.count as u64)),
                    "a box reaches past its array"
                );
                offset += at as isize * axis.stride;
            }
            offset
        };
        assert_eq!(loops.len(), form.size.len(), "a box has every axis of its array");
        let places = origins.into_iter().map(place).collect();
        let corner = |shard| {
            assert!(arrays.are_alike(first, shard), "boxes lie in arrays that are alike");
            arrays.address(shard)
        };
        Self::new(form.dtype.size(), loops, shards.map(corner).collect(), places, arrays.is_writable)
    }

    fn new(
        element_bytes: usize,
        loops: SmallVec<[Loop; 4]>,
        mut corners: SmallVec<[*mut u8; 4]>,
        mut places: SmallVec<[isize; 4]>,
        is_writable: bool,
    ) -> Self {
        let first = places[0];
        corners.iter_mut().for_each(|corner| *corner = corner.wrapping_offset(first));
        places.iter_mut().for_each(|place| *place -= first);
        Self { element_bytes, loops, corners, places, is_writable, borrow: PhantomData }
    }

    pub fn element_bytes(&self) -> usize {
        self.element_bytes
    }

    /// The count of each axis, innermost first.
    pub fn size(&self) -> Dims {
        self.loops.iter().map(|axis| axis.count as u64).collect()
    }

    /// The stride of each axis, innermost first.
    ///
    /// # Panics
    /// If one is negative.
    pub fn strides(&self) -> Dims {
        self.loops.iter().map(|axis| axis.stride.try_into().expect("no stride is negative")).collect()
    }

    /// The address of each box: all places of the first corner, then those of the next.
    pub fn addresses(&self) -> impl Iterator<Item = u64> {
        let of_corner =
            |&corner: &*mut u8| self.places.iter().map(move |&place| corner.wrapping_offset(place));
        self.corners.iter().flat_map(of_corner).map(|start| start.addr() as u64)
    }

    /// A box within the one that has this number among the [addresses](Self::addresses).
    ///
    /// # Panics
    /// If it is empty, or doesn't lie within that.
    pub fn part(&self, number: usize, origin: &[u64], size: &[u64]) -> Self {
        let (mut loops, mut place) = (self.loops.clone(), self.places[number % self.places.len()]);
        for (at, axis) in loops.iter_mut().enumerate() {
            let room = (axis.count as u64).saturating_sub(origin[at]);
            assert!((1..=room).contains(&size[at]), "a part reaches past its box");
            axis.count = size[at] as usize;
            place += origin[at] as isize * axis.stride;
        }
        let corners = SmallVec::from_elem(self.corners[number / self.places.len()], 1);
        Self::new(self.element_bytes, loops, corners, SmallVec::from_elem(place, 1), self.is_writable)
    }

    /// The bytes in a lane. An element of 8 bytes has two.
    pub fn lane_bytes(&self) -> usize {
        assert!(matches!(self.element_bytes, 1 | 2 | 4 | 8), "an element is whole lanes");
        self.element_bytes.min(4)
    }
}

#[cfg(test)]
mod tests {
    use std::panic::{AssertUnwindSafe, catch_unwind};

    use super::*;
    use crate::{DType, Shard, Sources, kernel::Forms};

    fn is_refused<T>(make: impl FnOnce() -> T) -> bool {
        catch_unwind(AssertUnwindSafe(make)).is_err()
    }

    #[test]
    fn a_box_must_end_within_its_buffer() {
        let buffer = Buffer::of(&[0; 100]);
        let boxes = |count, stride, start, place| {
            Boxes::in_buffer(buffer, 4, [(count, stride)].into_iter(), [start, 0].into_iter(), [0, place])
        };
        assert!(!is_refused(|| boxes(10, 10, 4, 2)));
        for (count, stride, start, place) in [
            (11, 10, 0, 0),
            (10, 10, 5, 2),
            (10, 10, 4, 3),
            (0, 1, 0, 0),
            (3, 1 << 63, 0, 0),
            (1, 1, u64::MAX, 2),
        ] {
            assert!(is_refused(|| boxes(count, stride, start, place)), "{count} {stride} {start} {place}");
        }
    }

    #[test]
    fn a_box_must_lie_within_arrays_that_fit_their_form() {
        let forms = Forms::of(&["a", "b", "c"].map(|name| Shard::whole(name, DType::BF16, &[3, 5])));
        let sources = Sources::contiguous([&[0; 30][..], &[0; 30], &[0; 28]]);
        let boxes = |shards: &[u32], size: &[u64], origin: [u64; 2]| {
            let (shards, size) = (shards.iter().copied(), size.iter().copied());
            Boxes::in_arrays(sources.held(&forms), shards, size, [origin.into_iter()])
        };
        assert!(!is_refused(|| boxes(&[0, 1], &[4, 2], [1, 1])));
        for (size, origin) in [(&[4, 2][..], [2, 1]), (&[4, 2], [1, 2]), (&[0, 2], [0, 0]), (&[4], [0, 0])] {
            assert!(is_refused(|| boxes(&[0], size, origin)), "{size:?} at {origin:?}");
        }
        assert!(
            is_refused(|| boxes(&[2], &[1, 1], [0, 0])) && is_refused(|| boxes(&[0, 2], &[1, 1], [0, 0]))
        );
    }

    #[test]
    fn a_copy_needs_writable_boxes_of_the_same_size() {
        fn run(buffer: Buffer<'_>, count: u64) -> Boxes<'_> {
            Boxes::in_buffer(buffer, 2, [(count, 2)].into_iter(), [0].into_iter(), [0])
        }
        let (from, mut to) = ([7; 10], [0; 10]);
        assert!(is_refused(|| run(Buffer::of(&to), 4).fill_from(&run(Buffer::of(&from), 4), None)));
        assert!(is_refused(|| run(Buffer::of_mut(&mut to), 5).fill_from(&run(Buffer::of(&from), 4), None)));
        run(Buffer::of_mut(&mut to), 4).fill_from(&run(Buffer::of(&from), 4), None);
        assert_eq!(to, [7, 7, 7, 7, 7, 7, 7, 7, 0, 0]);
    }
}
