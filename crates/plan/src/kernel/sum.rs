//! Sums boxes of elements where they lie in memory, by cutting them into tiles that share a table of keys.

mod crossed;
mod tiles;
#[cfg(target_arch = "x86_64")]
mod x86;

use smallvec::SmallVec;

use self::{
    crossed::{Cross, CrossTable},
    tiles::{TILE_BYTES, Table, Tile},
};
use super::{Boxes, boxes::Loop};
use crate::Sum;

/// How many tiles are listed before they are summed. The kernel prefetches only within a list.
const BATCH_TILES: usize = 512;

/// One loop over a box, with its strides in bytes.
#[derive(Clone, Copy, Debug)]
struct Stride {
    count: u32,
    memory: isize,
    extent: u32,
}

/// A box's first byte: where it is in memory, and its offset in the extent.
#[derive(Clone, Copy)]
struct Corner {
    memory: *const u8,
    extent: u32,
}

impl Corner {
    #[inline(always)]
    fn along(self, stride: Stride, steps: u32) -> Self {
        let memory = self.memory.wrapping_offset(stride.memory * steps as isize);
        Self { memory, extent: self.extent + stride.extent * steps }
    }
}

/// A tile's memory: so many rows, each of `run` adjacent bytes.
#[derive(Clone, Copy)]
pub(super) struct Rows {
    pub first: *mut u8,
    pub count: u32,
    pub run: u32,
    pub stride: isize,
}

/// What is shown each tile, just after it was summed.
type Visit<'a, 'b> = Option<&'a mut (dyn FnMut(Rows) + 'b)>;

/// Sums boxes, and keeps its memory between them.
#[derive(Default)]
pub(crate) struct Summer {
    table: Table,
    crossed: CrossTable,
    tiles: Vec<Tile>,
    sum: Sum,
}

// SAFETY: its only pointers are in lists of tiles, which each sum empties before it lists its own.
unsafe impl Send for Summer {}

impl Summer {
    #[cfg(test)]
    pub fn at_level(level: super::vectors::Level) -> Self {
        let mut summer = Self::default();
        summer.table.level = level;
        summer
    }

    /// Sums the boxes, given each axis's stride in the extent, and where each box starts there.
    pub fn sum(
        &mut self,
        boxes: &Boxes<'_>,
        strides: impl Iterator<Item = u32>,
        starts: impl Iterator<Item = u32>,
    ) -> Sum {
        self.sum_and_visit(boxes, strides, starts, None)
    }

    /// [`Self::sum`], which also visits the tiles: box by box, and within each in the order of memory.
    pub(super) fn sum_and_visit(
        &mut self,
        boxes: &Boxes<'_>,
        strides: impl Iterator<Item = u32>,
        starts: impl Iterator<Item = u32>,
        visit: Visit<'_, '_>,
    ) -> Sum {
        let narrow = |count| u32::try_from(count).expect("a box lies in one extent");
        let stride =
            |(&Loop { count, stride }, extent)| Stride { count: narrow(count), memory: stride, extent };
        let mut strides: SmallVec<[_; 4]> = boxes.loops.iter().zip(strides).map(stride).collect();
        let (run, strides) = simplify(narrow(boxes.element_bytes), &mut strides);
        let corners = boxes.corners.iter().zip(starts).map(|(&memory, extent)| Corner { memory, extent });
        // SAFETY: these are the boxes' own corners and loops.
        unsafe {
            match Cross::find(run, strides).filter(|_| visit.is_none()) {
                Some(cross) => self.sum_transposed(run, strides, cross, corners.collect()),
                None => self.sum_loops(run, strides, corners, visit),
            }
        }
    }

    /// Sums the part of transposed boxes that makes whole lines, and then the rows and the columns that are left.
    unsafe fn sum_transposed(
        &mut self,
        run: u32,
        strides: &[Stride],
        (cross, axis): (Cross, usize),
        mut corners: Vec<Corner>,
    ) -> Sum {
        for (_, &stride) in strides.iter().enumerate().filter(|(at, _)| ![0, axis].contains(at)) {
            let steps = |&corner: &Corner| (0..stride.count).map(move |step| corner.along(stride, step));
            corners = corners.iter().flat_map(steps).collect();
        }
        let (rows, columns) = (strides[0], strides[axis]);
        let left = |all: Stride, done: Stride| Stride { count: all.count - done.count, ..all };
        let rests = [
            (cross.rows, [left(rows, cross.rows), columns]),
            (cross.columns, [cross.rows, left(columns, cross.columns)]),
        ];
        // SAFETY: the cross and the two rests make up the boxes that the caller vouches for.
        unsafe {
            let mut sum = self.crossed.sum(self.table.level, cross, &corners);
            for (done, loops) in rests.into_iter().filter(|(_, loops)| loops.iter().all(|it| it.count > 0)) {
                sum += self.sum_loops(run, &loops, corners.iter().map(|it| it.along(done, done.count)), None);
            }
            sum
        }
    }

    unsafe fn sum_loops(
        &mut self,
        run: u32,
        strides: &[Stride],
        corners: impl Iterator<Item = Corner>,
        mut visit: Visit<'_, '_>,
    ) -> Sum {
        let single = Stride { count: 1, memory: 0, extent: 0 };
        let (&rows, outer) = strides.split_first().unwrap_or((&single, &[]));
        self.table.prepare(run, rows);
        self.tiles.clear();
        self.sum = Sum::default();
        // SAFETY: the tiles cover exactly the boxes.
        unsafe {
            corners.for_each(|corner| self.add_box(run, rows, outer, corner, &mut visit));
            self.flush(&mut visit);
        }
        self.sum
    }

    unsafe fn add_box(
        &mut self,
        run: u32,
        rows: Stride,
        outer: &[Stride],
        corner: Corner,
        visit: &mut Visit<'_, '_>,
    ) {
        // SAFETY: the loops stay within the box that the caller vouches for.
        unsafe {
            match outer.split_last() {
                None => self.add_rows(run, rows, corner, visit),
                Some((&stride, inner)) => {
                    (0..stride.count)
                        .for_each(|step| self.add_box(run, rows, inner, corner.along(stride, step), visit));
                }
            }
        }
    }

    #[inline(always)]
    unsafe fn add_rows(&mut self, run: u32, rows: Stride, corner: Corner, visit: &mut Visit<'_, '_>) {
        let bytes = Stride { count: run, memory: 1, extent: 1 };
        let mut row = 0;
        while row < rows.count {
            let tile_rows = self.table.rows().min(rows.count - row);
            for start in (0..run).step_by(TILE_BYTES as usize) {
                let corner = corner.along(rows, row).along(bytes, start);
                self.tiles.push(Tile { corner, rows: tile_rows, run: TILE_BYTES.min(run - start) });
            }
            row += tile_rows;
            if self.tiles.len() >= BATCH_TILES {
                // SAFETY: the tiles lie in boxes that the caller vouches for.
                unsafe { self.flush(visit) };
            }
        }
    }

    unsafe fn flush(&mut self, visit: &mut Visit<'_, '_>) {
        // SAFETY: the caller vouches for the tiles, and they were cut to fit the table.
        self.sum += unsafe { self.table.sum(&self.tiles, visit) };
        self.tiles.clear();
    }
}

/// Puts the loops in memory's order, innermost first, and merges those that continue one another.
fn simplify(mut run: u32, strides: &mut [Stride]) -> (u32, &[Stride]) {
    strides.sort_unstable_by_key(|stride| stride.memory.unsigned_abs());
    let mut kept = 0;
    for index in 0..strides.len() {
        let stride = strides[index];
        let continues = |inner: Stride| {
            inner.memory.checked_mul(inner.count as isize) == Some(stride.memory)
                && inner.extent.checked_mul(inner.count) == Some(stride.extent)
        };
        match strides[..kept].last_mut() {
            _ if stride.count == 1 => {}
            None if continues(Stride { count: run, memory: 1, extent: 1 }) => run *= stride.count,
            Some(inner) if continues(*inner) => inner.count *= stride.count,
            _ => {
                strides[kept] = stride;
                kept += 1;
            }
        }
    }
    (run, &strides[..kept])
}
