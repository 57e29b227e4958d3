//! Adds changes to boxes whose memory is in the packed order, tile by tile as a sum brings them into the cache.

use super::{
    Addend, Boxes, Packing, Summer,
    add_layer::add_rows,
    add_list::{Ring, add_step},
    sum::Rows,
    vectors::{Level, Vectors, with_vectors},
};
use crate::{Placed, Sum, changes::passes::with_width, divisor::Divisor, placed::Walk};

/// Shorter runs and smaller boxes have too few changes to be worth a loop each.
const MIN_WALKED_BYTES: usize = 256;

/// What is added to boxes.
pub(crate) struct Additions<'a> {
    pub level: Level,
    pub list: &'a Placed,
    pub layers: &'a [Addend<'a>],
    /// Where the first box starts in the packed bytes, and among the layers' lanes.
    pub first_byte: u32,
    pub first_lane: u32,
}

impl Boxes<'_> {
    /// Whether they fill a range of the packed bytes, have rows with no gaps, follow the packed order in memory, and
    /// aren't tiny.
    pub fn are_in_order(&self, packing: &Packing) -> bool {
        let (mut bytes, mut apart) = (self.element_bytes, 0);
        for (axis, &packed) in self.loops.iter().zip(&packing.strides).filter(|(axis, _)| axis.count > 1) {
            let is_next = if apart == 0 { axis.stride == bytes as isize } else { axis.stride > apart };
            if !is_next || packed as usize != bytes {
                return false;
            }
            (bytes, apart) = (bytes * axis.count, axis.stride);
        }
        bytes >= MIN_WALKED_BYTES && (self.corners.len() == 1 || packing.stride as usize == bytes)
    }

    /// Gives what [`Summer::sum`] does, and adds the changes. The boxes must be [in order](Self::are_in_order).
    ///
    /// # Panics
    /// If they aren't writable.
    pub fn sum_and_add(
        &self,
        summer: &mut Summer,
        (strides, starts): (impl Iterator<Item = u32>, impl Iterator<Item = u32>),
        additions: &Additions<'_>,
    ) -> Sum {
        assert!(self.is_writable);
        let (width, mut walk, mut done) =
            (self.lane_bytes(), additions.list.walk_from(additions.first_byte), 0);
        let mut divisor = (1, Divisor::new(1));
        let mut add = |rows: Rows| {
            let is_flat = rows.count == 1 || rows.stride == rows.run as isize;
            let rows = if is_flat { Rows { count: 1, run: rows.count * rows.run, ..rows } } else { rows };
            if !is_flat && divisor.0 != rows.run {
                divisor = (rows.run, Divisor::new(rows.run));
            }
            let (start, lane) =
                (additions.first_byte + done, (additions.first_lane + done / width as u32) as usize);
            // SAFETY: a tile's rows are whole lanes of the boxes, which are writable. The sum is done with them.
            unsafe {
                with_width!(width, add_listed(&mut walk, start, rows, divisor.1));
                for &layer in additions.layers {
                    with_vectors!(additions.level, |vectors| with_width!(
                        width,
                        add_rows(vectors, layer, lane, rows)
                    ));
                }
            }
            done += rows.count * rows.run;
        };
        summer.sum_and_visit(self, strides, starts, Some(&mut add))
    }

    /// Adds a list's changes with no sum, unless the boxes are unfit for that, and tells whether it has.
    ///
    /// # Panics
    /// If they aren't writable.
    pub fn add_placed(&self, packing: &Packing, list: &Placed) -> bool {
        assert!(self.is_writable);
        let (mut run, mut outer) = (self.element_bytes, &self.loops[..]);
        while let [axis, rest @ ..] = outer
            && (axis.count == 1 || axis.stride == run as isize)
        {
            (run, outer) = (run * axis.count, rest);
        }
        let count: usize = outer.iter().map(|axis| axis.count).product();
        if !self.are_in_order(packing) || run < MIN_WALKED_BYTES || list.len() < count * self.corners.len() {
            return false;
        }
        let runs = self.corners.iter().flat_map(|&corner| {
            (0..count).map(move |number| {
                let along = |(start, rest): (*mut u8, usize), axis: &super::boxes::Loop| {
                    (start.wrapping_offset((rest % axis.count) as isize * axis.stride), rest / axis.count)
                };
                outer.iter().fold((corner, number), along).0
            })
        });
        // SAFETY: these are the runs of the boxes, which are writable.
        unsafe { with_width!(self.lane_bytes(), add_to_runs(list, packing.first, runs, run as u32)) };
        true
    }
}

/// Adds the changes to rows whose packed bytes begin at `start`. If there are several, `by_run` divides by their length.
///
/// # Safety
/// The rows must be whole, writable lanes of `WIDTH` bytes that nothing else uses.
#[inline(always)]
unsafe fn add_listed<const WIDTH: usize>(walk: &mut Walk<'_>, start: u32, rows: Rows, by_run: Divisor) {
    // SAFETY: the walk gives only offsets within the rows' bytes, and each is rounded down to a lane's start.
    let add = |row: *mut u8, within: u32, step| unsafe {
        add_step::<WIDTH>(row.add(within as usize / WIDTH * WIDTH), step);
    };
    if rows.count == 1 {
        return walk.take(start, rows.run, |within, step| add(rows.first, within, step));
    }
    walk.take(start, rows.count * rows.run, |within, step| {
        let (row, within) = by_run.divide(within);
        add(rows.first.wrapping_offset(row as isize * rows.stride), within, step);
    });
}

/// Adds the changes to runs of `len` bytes, whose packed bytes begin at `start`.
///
/// # Safety
/// The runs must be whole, writable lanes of `WIDTH` bytes that nothing else uses.
unsafe fn add_to_runs<const WIDTH: usize>(
    list: &Placed,
    mut start: u32,
    runs: impl Iterator<Item = *mut u8>,
    len: u32,
) {
    let (mut walk, mut ring) = (list.walk_from(start), Ring::<WIDTH>::default());
    for run in runs {
        // SAFETY: the walk gives only offsets within the run, and each is rounded down to a lane's start.
        walk.take(start, len, |within, step| unsafe {
            ring.add(run.add(within as usize / WIDTH * WIDTH), step)
        });
        start += len;
    }
    // SAFETY: the runs are still borrowed.
    unsafe { ring.finish() };
}
