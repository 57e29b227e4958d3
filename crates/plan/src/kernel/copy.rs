//! The strided copy kernel.

#[cfg(target_arch = "x86_64")]
mod squares;
#[cfg(target_arch = "x86_64")]
mod streamed;

use smallvec::SmallVec;

use super::{
    Boxes,
    cast::{self, Convert},
};
use crate::DType;

/// A box with at most this many runs is unrolled into the list of places, where it has no loop of its own.
const MAX_UNROLLED_RUNS: usize = 16;
/// How many arrays and places are copied together. See `journal/copy-kernel.md`.
const TILE_ARRAYS: usize = 256;
const TILE_PLACES: usize = 16;
/// How many arrays or rows ahead the source is asked for.
const PREFETCH_DISTANCE: usize = 4;
/// The side of the squares in which a transposed box is copied.
const TRANSPOSE_TILE: usize = 32;

/// One loop of a copy, with its strides in bytes.
#[derive(Clone, Copy, Debug)]
struct Axis {
    count: usize,
    from: isize,
    to: isize,
}

#[derive(Clone, Copy)]
struct Pointers {
    from: *const u8,
    to: *mut u8,
}

#[derive(Clone, Copy)]
struct Offsets {
    from: isize,
    to: isize,
}

type Places = SmallVec<[Offsets; MAX_UNROLLED_RUNS]>;

impl Pointers {
    #[inline(always)]
    fn at(self, offsets: Offsets) -> Self {
        Self { from: self.from.wrapping_offset(offsets.from), to: self.to.wrapping_offset(offsets.to) }
    }
}

impl Axis {
    #[inline(always)]
    fn step(self, index: usize) -> Offsets {
        Offsets { from: self.from * index as isize, to: self.to * index as isize }
    }
}

/// The smallest thing that a copy moves.
#[derive(Clone, Copy)]
enum Element {
    Bytes(usize),
    Cast(DType, DType),
}

impl Element {
    fn sizes(self) -> (usize, usize) {
        match self {
            Self::Bytes(len) => (len, len),
            Self::Cast(from, to) => (from.size(), to.size()),
        }
    }
}

/// The copy of one box: nested loops around a run of elements that is contiguous on both sides.
struct Nest {
    element: Element,
    run: usize,
    /// Innermost first.
    axes: SmallVec<[Axis; 4]>,
}

/// Calls `$body` with `$run` as the [`Run`] that suits a nest, so that each width gets loops of its own.
macro_rules! with_run {
    ($nest:expr, |$run:ident| $body:expr) => {
        match $nest.element {
            Element::Cast(from, to) => {
                let $run = Cast(cast::converter(from, to), $nest.run);
                $body
            }
            Element::Bytes(len) => with_run!(@bytes len * $nest.run, $run, $body,
                1 2 4 8 16 32 64 128; 2 4 8 16 32 64 128),
        }
    };
    (@bytes $len:expr, $run:ident, $body:expr, $($exact:literal)*; $($half:literal)*) => {
        match $len {
            $($exact => { let $run = Exact::<$exact>; $body })*
            $(len if len <= 2 * $half => { let $run = Ends::<$half>(len); $body })*
            len => { let $run = Long(len); $body }
        }
    };
}

impl Nest {
    /// `axes` come innermost first, and none is empty. Those that continue one another are merged.
    fn new(element: Element, axes: impl Iterator<Item = Axis>) -> Self {
        let mut nest = Self { element, run: 1, axes: SmallVec::new() };
        let (from, to) = element.sizes();
        for axis in axes.filter(|axis| axis.count > 1) {
            let continues = |inner: Axis| {
                inner.from.checked_mul(inner.count as isize) == Some(axis.from)
                    && inner.to.checked_mul(inner.count as isize) == Some(axis.to)
            };
            match nest.axes.last_mut() {
                None if continues(Axis { count: nest.run, from: from as isize, to: to as isize }) => {
                    nest.run *= axis.count;
                }
                Some(inner) if continues(*inner) => inner.count *= axis.count,
                _ => nest.axes.push(axis),
            }
        }
        nest
    }

    /// Copies one box.
    ///
    /// # Safety
    /// Every element that the loops reach must be readable at `from` and writable at `to`, with no overlap.
    unsafe fn copy(&self, from: *const u8, to: *mut u8) {
        // SAFETY: the caller's promise is the same.
        unsafe { with_run!(self, |run| copy_box(run, &self.axes, Pointers { from, to })) }
    }

    /// Copies a box at each of `places` from each of `starts`. It may add to `places`.
    ///
    /// # Safety
    /// As for [`Nest::copy`], at each of those.
    unsafe fn copy_many(mut self, starts: &[Pointers], places: &mut Places) {
        if self.runs() <= MAX_UNROLLED_RUNS {
            self.axes.drain(..).rev().for_each(|axis| unroll(places, axis));
        }
        #[cfg(target_arch = "x86_64")]
        if let Some(run) = streamed::Streamed::choose(&self, starts, places) {
            // SAFETY: the caller's promise is the same, and the fence comes before anything else runs.
            unsafe { copy_boxes(run, &self.axes, starts, places) };
            return run.fence();
        }
        #[cfg(target_arch = "x86_64")]
        if let Some(rows) = streamed::Joined::choose(&self, starts, places) {
            // SAFETY: as above, and the rows stand for the innermost axis.
            unsafe { copy_boxes(rows, &self.axes[1..], starts, places) };
            return rows.fence();
        }
        // SAFETY: the caller's promise is the same.
        unsafe { with_run!(self, |run| copy_boxes(run, &self.axes, starts, places)) }
    }

    fn runs(&self) -> usize {
        self.axes.iter().map(|axis| axis.count).product()
    }
}

impl Boxes<'_> {
    /// Copies each of `from` to the same one of these. With `dtypes`, it casts from the first to the second. A large
    /// copy may go past the cache.
    ///
    /// # Panics
    /// If these aren't writable, or the two sides differ in size or number.
    pub fn fill_from(&self, from: &Boxes<'_>, dtypes: Option<(DType, DType)>) {
        let nest = self.nest(from, dtypes);
        let starts = from.corners.iter().zip(&self.corners).map(|(&from, &to)| Pointers { from, to });
        let places = from.places.iter().zip(&self.places).map(|(&from, &to)| Offsets { from, to });
        // SAFETY: the loops reach exactly the boxes of both sides, which stand for different borrows.
        unsafe { nest.copy_many(&starts.collect::<SmallVec<[_; 4]>>(), &mut places.collect()) };
    }

    /// [`Self::fill_from`] for one box, which stays in the cache.
    pub fn fill_one_from(&self, from: &Boxes<'_>) {
        // SAFETY: the loops reach exactly the first box of both sides, which stand for different borrows.
        unsafe { self.nest(from, None).copy(from.corners[0], self.corners[0]) };
    }

    fn nest(&self, from: &Boxes<'_>, dtypes: Option<(DType, DType)>) -> Nest {
        let element = match dtypes {
            Some((from, to)) if from != to => Element::Cast(from, to),
            _ => Element::Bytes(self.element_bytes),
        };
        let counts = |boxes: &Boxes<'_>| [boxes.loops.len(), boxes.corners.len(), boxes.places.len()];
        assert!(self.is_writable && element.sizes() == (from.element_bytes, self.element_bytes));
        assert_eq!(counts(from), counts(self));
        let axes = from.loops.iter().zip(&self.loops).map(|(from, to)| {
            assert_eq!(from.count, to.count);
            Axis { count: to.count, from: from.stride, to: to.stride }
        });
        Nest::new(element, axes)
    }
}

/// Copies to memory that won't be read soon, without first loading its old bytes into the cache.
///
/// # Panics
/// If the lengths differ.
pub fn copy_past_cache(from: &[u8], to: &mut [u8]) {
    assert_eq!(from.len(), to.len());
    #[cfg(target_arch = "x86_64")]
    if let Some(run) = streamed::Streamed::long(from.len()) {
        // SAFETY: both slices have the run's length, and one is borrowed exclusively.
        unsafe { run.copy(Pointers { from: from.as_ptr(), to: to.as_mut_ptr() }) };
        return run.fence();
    }
    to.copy_from_slice(from);
}

/// Replaces each place by one for each step along `axis`.
fn unroll(places: &mut Places, axis: Axis) {
    let count = places.len();
    places.resize(count * axis.count, Offsets { from: 0, to: 0 });
    for index in (0..places.len()).rev() {
        let (place, step) = (places[index / axis.count], axis.step(index % axis.count));
        places[index] = Offsets { from: place.from + step.from, to: place.to + step.to };
    }
}

/// Visits each place of each array, along with the same place of an array that comes soon.
#[inline(always)]
fn tiled(starts: &[Pointers], places: &[Offsets], mut visit: impl FnMut(Pointers, Pointers)) {
    for starts in starts.chunks(TILE_ARRAYS) {
        for places in places.chunks(TILE_PLACES) {
            for (index, start) in starts.iter().enumerate() {
                let soon = starts.get(index + PREFETCH_DISTANCE).unwrap_or(start);
                places.iter().for_each(|&place| visit(start.at(place), soon.at(place)));
            }
        }
    }
}

unsafe fn copy_boxes(run: impl Run, axes: &[Axis], starts: &[Pointers], places: &[Offsets]) {
    // SAFETY: the caller vouches for a box at each place.
    unsafe {
        if axes.is_empty() {
            tiled(starts, places, |at, soon| run.prefetch_and_copy(at, soon));
        } else {
            tiled(starts, places, |at, _| copy_box(run, axes, at));
        }
    }
}

unsafe fn copy_box(run: impl Run, axes: &[Axis], at: Pointers) {
    // SAFETY: the loops reach exactly the runs that the caller vouches for.
    unsafe {
        match *axes {
            [] => run.copy(at),
            [axis] => {
                for at in (0..axis.count).map(|index| at.at(axis.step(index))) {
                    run.prefetch_and_copy(at, at.at(axis.step(PREFETCH_DISTANCE)));
                }
            }
            [inner, outer] if outer.from.abs() < inner.from.abs() || outer.to.abs() < inner.to.abs() => {
                copy_transposed(run, inner, outer, at);
            }
            [ref inner @ .., outer] => {
                (0..outer.count).for_each(|index| copy_box(run, inner, at.at(outer.step(index))));
            }
        }
    }
}

/// Goes square by square, so that the side that is walked across its rows uses whole cache lines.
unsafe fn copy_transposed(run: impl Run, inner: Axis, outer: Axis, at: Pointers) {
    let tiles = |axis: Axis| {
        (0..axis.count)
            .step_by(TRANSPOSE_TILE)
            .map(move |start| start..axis.count.min(start + TRANSPOSE_TILE))
    };
    for rows in tiles(outer) {
        for columns in tiles(inner) {
            let corner = at.at(outer.step(rows.start)).at(inner.step(columns.start));
            let (inner, outer) =
                (Axis { count: columns.len(), ..inner }, Axis { count: rows.len(), ..outer });
            // SAFETY: the indices are within the axes that the caller vouches for.
            unsafe {
                let [done_columns, done_rows] = run.copy_squares(inner, outer, corner);
                for row in if done_columns == inner.count { done_rows } else { 0 }..outer.count {
                    let (start, first) =
                        (corner.at(outer.step(row)), if row < done_rows { done_columns } else { 0 });
                    (first..inner.count).for_each(|column| run.copy(start.at(inner.step(column))));
                }
            }
        }
    }
}

/// A way to copy one run.
trait Run: Copy {
    /// # Safety
    /// The run must be readable at `at.from` and writable at `at.to`, with no overlap.
    unsafe fn copy(self, at: Pointers);

    /// # Safety
    /// As for [`Run::copy`]. `soon` may point anywhere.
    #[inline(always)]
    unsafe fn prefetch_and_copy(self, at: Pointers, _soon: Pointers) {
        // SAFETY: the caller's promise is the same.
        unsafe { self.copy(at) }
    }

    /// Copies some of a transposed box's first runs along both axes, in a quicker way, and returns how many.
    ///
    /// # Safety
    /// As for [`Run::copy`], at each step of the axes.
    #[inline(always)]
    unsafe fn copy_squares(self, _inner: Axis, _outer: Axis, _at: Pointers) -> [usize; 2] {
        [0; 2]
    }
}

#[derive(Clone, Copy)]
struct Exact<const N: usize>;

impl<const N: usize> Run for Exact<N> {
    #[inline(always)]
    unsafe fn copy(self, at: Pointers) {
        // SAFETY: the run has `N` bytes.
        unsafe { at.from.copy_to_nonoverlapping(at.to, N) }
    }

    #[cfg(target_arch = "x86_64")]
    #[inline(always)]
    unsafe fn copy_squares(self, inner: Axis, outer: Axis, at: Pointers) -> [usize; 2] {
        // SAFETY: the caller's promise is the same.
        if N <= 4 { unsafe { squares::copy::<N>(inner, outer, at) } } else { [0; 2] }
    }
}

/// From `N` to `2 * N` bytes, as its first `N` and its last `N`.
#[derive(Clone, Copy)]
struct Ends<const N: usize>(usize);

impl<const N: usize> Run for Ends<N> {
    #[inline(always)]
    unsafe fn copy(self, at: Pointers) {
        let last = (self.0 - N) as isize;
        // SAFETY: both ends lie within the run.
        unsafe {
            Exact::<N>.copy(at);
            Exact::<N>.copy(at.at(Offsets { from: last, to: last }));
        }
    }
}

#[derive(Clone, Copy)]
struct Long(usize);

impl Run for Long {
    #[inline(always)]
    unsafe fn copy(self, at: Pointers) {
        // SAFETY: the run has this many bytes.
        unsafe { at.from.copy_to_nonoverlapping(at.to, self.0) }
    }
}

#[derive(Clone, Copy)]
struct Cast(Convert, usize);

impl Run for Cast {
    #[inline(always)]
    unsafe fn copy(self, at: Pointers) {
        // SAFETY: the run has this many elements.
        unsafe { (self.0)(at.from, at.to, self.1) }
    }
}
