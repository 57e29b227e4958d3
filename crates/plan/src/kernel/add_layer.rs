//! Adds a layer's digits to boxes, at a cost by the lane.

use smallvec::SmallVec;

use super::{
    Boxes, Packing, prefetch,
    sum::Rows,
    vectors::{GROUP, Group, Level, Vectors, with_vectors},
};
use crate::changes::{
    Indexed,
    passes::{add_digit, with_width},
};

const LINE_BYTES: usize = 64;
/// About how far ahead memory is asked for.
const PREFETCH_BYTES: usize = 4096;

/// So many lanes or runs, and the lanes of the packed order and the bytes of memory from one to the next.
#[derive(Clone, Copy)]
struct Loop {
    count: usize,
    lanes: usize,
    memory: isize,
}

/// A box, as loops around a run of lanes that are adjacent in the packed order.
struct Shape {
    run: Loop,
    /// Innermost first.
    loops: SmallVec<[Loop; 4]>,
}

/// What is added to the boxes.
#[derive(Clone, Copy)]
pub(crate) struct Addend<'a> {
    pub layer: Indexed<'a>,
    /// What a digit of one adds to a lane, with wrap-around.
    pub factor: u32,
}

impl Boxes<'_> {
    /// Adds the boxes' lanes of a layer. `packing` says where they are in it, in lanes.
    ///
    /// # Panics
    /// If the boxes aren't writable.
    pub fn add_layer(&self, level: Level, packing: &Packing, addend: Addend<'_>) {
        assert!(self.is_writable);
        let (shape, width) = (Shape::new(self, packing), self.lane_bytes());
        with_vectors!(level, |vectors| for (number, &corner) in self.corners.iter().enumerate() {
            let first = packing.first as usize + number * packing.stride as usize;
            let next = *self.corners.get(number + 2).unwrap_or(&corner);
            // SAFETY: the box is writable, and has this shape and lanes of this width.
            unsafe { with_width!(width, Shape::add(&shape, vectors, addend, first, corner, next)) };
        });
    }
}

impl Shape {
    fn new(boxes: &Boxes<'_>, packing: &Packing) -> Self {
        let width = boxes.lane_bytes();
        let mut run = Loop { count: boxes.element_bytes / width, lanes: 1, memory: width as isize };
        let mut loops = SmallVec::new();
        for (axis, &lanes) in boxes.loops.iter().zip(&packing.strides).filter(|(axis, _)| axis.count > 1) {
            let own = Loop { count: axis.count, lanes: lanes as usize, memory: axis.stride };
            if !loops.is_empty() || own.lanes != run.count {
                loops.push(own);
            } else if run.count == 1 {
                run = own;
            } else if run.memory.checked_mul(run.count as isize) == Some(own.memory) {
                run.count *= own.count;
            } else {
                loops.push(own);
            }
        }
        Self { run, loops }
    }

    /// Adds to the box at `corner`, whose first lane is `first`. `next` is the corner of a box that follows soon.
    ///
    /// # Safety
    /// The box must be writable, not in use by anything else, and have lanes of `WIDTH` bytes.
    #[inline(always)]
    unsafe fn add<const WIDTH: usize>(
        &self,
        vectors: impl Vectors,
        addend: Addend<'_>,
        first: usize,
        corner: *mut u8,
        next: *const u8,
    ) {
        let (&rows, outer) =
            self.loops.split_first().unwrap_or((&Loop { count: 1, lanes: 0, memory: 0 }, &[]));
        let run_bytes = self.run.count * WIDTH;
        let ahead = match rows.count {
            _ if run_bytes > 2 * PREFETCH_BYTES => PREFETCH_BYTES as isize,
            1 => next.addr().wrapping_sub(corner.addr()).cast_signed(),
            _ => rows.memory.wrapping_mul(PREFETCH_BYTES.div_ceil(run_bytes) as isize),
        };
        for mut rest in 0..outer.iter().map(|outer| outer.count).product() {
            let (mut lane, mut memory) = (first, corner);
            for outer in outer {
                lane += rest % outer.count * outer.lanes;
                memory = memory.wrapping_offset((rest % outer.count) as isize * outer.memory);
                rest /= outer.count;
            }
            for _ in 0..rows.count {
                // SAFETY: the loops reach only runs of the box.
                unsafe { add_run::<WIDTH>(vectors, addend, lane, memory, self.run, ahead) };
                (lane, memory) = (lane + rows.lanes, memory.wrapping_offset(rows.memory));
            }
        }
    }
}

/// Adds to rows that are in the cache, and whose lanes follow each other from `first` on.
///
/// # Safety
/// The rows must be whole, writable lanes of `WIDTH` bytes that nothing else uses.
#[inline(always)]
pub(super) unsafe fn add_rows<const WIDTH: usize>(
    vectors: impl Vectors,
    addend: Addend<'_>,
    first: usize,
    rows: Rows,
) {
    let run = Loop { count: rows.run as usize / WIDTH, lanes: 1, memory: WIDTH as isize };
    for row in 0..rows.count as usize {
        let memory = rows.first.wrapping_offset(row as isize * rows.stride);
        // SAFETY: the caller vouches for the row.
        unsafe { add_run::<WIDTH>(vectors, addend, first + row * run.count, memory, run, 0) };
    }
}

/// # Safety
/// The run's lanes must be writable, and not in use by anything else.
#[inline(always)]
unsafe fn add_run<const WIDTH: usize>(
    vectors: impl Vectors,
    Addend { layer, factor }: Addend<'_>,
    first: usize,
    memory: *mut u8,
    run: Loop,
    ahead: isize,
) {
    layer.for_groups(
        first,
        run.count,
        #[inline(always)]
        |group, len, mut marks, rank| {
            if marks != 0 && len == GROUP && run.memory == WIDTH as isize {
                let start = memory.wrapping_add(group * GROUP * WIDTH);
                for line in 0..WIDTH {
                    prefetch(start.wrapping_offset(ahead).wrapping_add(line * LINE_BYTES));
                }
                // SAFETY: the run has a whole group of adjacent lanes here, and bytes need no alignment.
                let lanes = unsafe { &mut *start.cast::<[[u8; WIDTH]; GROUP]>() };
                return add_group(lanes, &vectors.expand(layer.digits(rank), marks), factor);
            }
            for &digit in &layer.digits(rank)[..marks.count_ones() as usize] {
                let place = group * GROUP + marks.trailing_zeros() as usize;
                let lane = memory.wrapping_offset(place as isize * run.memory).cast::<[u8; WIDTH]>();
                // SAFETY: only lanes of the run are marked.
                unsafe { *lane = add_digit(*lane, digit, factor) };
                marks &= marks - 1;
            }
        },
    );
}

#[inline(always)]
fn add_group<const WIDTH: usize>(lanes: &mut [[u8; WIDTH]; GROUP], digits: &Group, factor: u32) {
    let mut sums = *lanes;
    for lane in 0..GROUP {
        sums[lane] = add_digit(sums[lane], digits[lane], factor);
    }
    *lanes = sums;
}
