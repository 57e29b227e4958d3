//! Cuts and sums a list of changes, for all stencils in one sweep. See `journal/cutting-deltas.md`.

use std::ops::Range;

use reshard_base::{Error, Result};

use super::{
    table::Table,
    wide::Walker,
    window::{Runs, Taken, Window},
};
use crate::{
    Lanes, Stencil, Sum,
    changes::{Changes, passes::with_width},
    gather::Piece,
    kernel::{
        prefetch, prefetch_bytes,
        vectors::{Level, Vectors, with_vectors},
    },
    sums::Steps,
};

/// How much of an extent is indexed at a time.
pub(super) const WINDOW_BYTES: u32 = 256 << 10;
/// Runs are walked through if they have so many changes on average.
const WIDE_RUN_CHANGES: u64 = 3;
/// Shorter runs aren't worth counting.
const MIN_WIDE_RUN_BYTES: u32 = 128;
/// While a cut is joined, so many cache lines are asked for of what was found so many windows later.
const PREFETCH_LINES: usize = 4;
const PREFETCH_WINDOWS: usize = 4;

/// It keeps its memory from one list to the next.
#[derive(Default)]
pub(super) struct ListCutter {
    pub table: Table,
    pub window: Window,
    walker: Walker,
    taken: Taken,
}

/// How far the sweep has come in one piece of a stencil.
pub(super) struct Cursor<'a> {
    pub piece: &'a Piece,
    /// The bytes in a lane.
    pub width: u32,
    /// The piece's length, and how much of it is done.
    pub len: u32,
    pub done: u32,
    /// Whether its runs have enough changes to be walked through.
    pub is_wide: bool,
    /// The change of the sum of what windows have done, and of the rest.
    sum: Steps,
    pub reduced_sum: Sum,
    /// What it has taken from each window, as ranges of [`Taken::changes`].
    pub found: Vec<Range<usize>>,
}

impl ListCutter {
    /// Finds each stencil's changes. It returns the cursors of each, which hold until the next call.
    pub fn find<'a>(
        &mut self,
        all: &Changes,
        lanes: &Lanes,
        stencils: &[&'a Stencil],
    ) -> Result<Vec<Vec<Cursor<'a>>>> {
        let pieces = stencils.iter().flat_map(|stencil| stencil.pieces());
        let mut cursors: Vec<_> = pieces.map(|(width, piece)| Cursor::new(width, piece, all)).collect();
        self.taken.count = 0;
        if !all.is_empty() && self.sweep(all, lanes, &mut cursors).is_none() {
            return Err(Error::invalid("the index of a delta disagrees with its changes"));
        }
        let mut cursors = cursors.into_iter();
        Ok(stencils.iter().map(|stencil| cursors.by_ref().take(stencil.pieces().count()).collect()).collect())
    }

    /// Replaces `cut` by the changes that a stencil's cursors have found.
    pub fn collect(&self, cursors: &[Cursor<'_>], cut: &mut Changes) {
        with_vectors!(self.window.level, |_vectors| self.join(cursors, cut));
    }

    /// Takes every cursor to its end, by a table or else window by window. It gives `None` if one of its own checks fails.
    fn sweep(&mut self, all: &Changes, lanes: &Lanes, cursors: &mut [Cursor<'_>]) -> Option<()> {
        let shift = lanes.runs().map(|(_, width)| width.ilog2()).min()?;
        let extent_len = lanes.bytes() as u32;
        self.table.take(self.window.level, all, cursors, &mut self.taken)?;
        let mut waiting: Vec<_> = cursors.iter_mut().filter(|cursor| cursor.done < cursor.len).collect();
        waiting.sort_by_key(|cursor| cursor.piece.offset);
        let (mut waiting, mut active) = (waiting.into_iter().peekable(), Vec::new());
        for start in (0..extent_len).step_by(WINDOW_BYTES as usize) {
            let end = extent_len.min(start + WINDOW_BYTES);
            active.extend(std::iter::from_fn(|| waiting.next_if(|cursor| cursor.piece.offset < end)));
            if active.is_empty() {
                continue;
            }
            let before = |offset| all.indices.partition_point(|&index| index < offset);
            let ranks = before(start)..before(end);
            let changes = (&all.indices[ranks.clone()], &all.steps[ranks]);
            if active.iter().any(|cursor| !cursor.is_wide) {
                self.window.fill(changes, start..end, shift);
            } else {
                // Walkers jump about in them.
                prefetch_bytes(changes.0.as_ptr().cast(), size_of_val(changes.0));
                prefetch_bytes(changes.1.as_ptr().cast(), size_of_val(changes.1));
            }
            for cursor in &mut active {
                let first = self.taken.count;
                while let Some(runs) = cursor.next_runs(end) {
                    if cursor.is_wide {
                        let (walker, taken) = (&mut self.walker, &mut self.taken);
                        cursor.reduced_sum +=
                            with_width!(cursor.width, Walker::take(walker, changes, runs, taken))?;
                    } else {
                        cursor.sum += self.window.take(runs, &mut self.taken)?;
                    }
                }
                if first < self.taken.count {
                    cursor.found.push(first..self.taken.count);
                }
            }
            active.retain(|cursor| cursor.done < cursor.len);
        }
        (active.is_empty() && waiting.next().is_none()).then_some(())
    }

    #[inline(always)]
    fn join(&self, cursors: &[Cursor<'_>], cut: &mut Changes) {
        let count = cursors.iter().flat_map(|cursor| &cursor.found).map(Range::len).sum();
        cut.indices.resize(count, 0);
        cut.steps.resize(count, 0);
        let (mut at, mut first_lane) = (0, 0);
        for cursor in cursors {
            let shift = cursor.width.ilog2();
            for (number, found) in cursor.found.iter().enumerate() {
                if let Some(soon) = cursor.found.get(number + PREFETCH_WINDOWS) {
                    let soon = self.taken.changes[soon.clone()].as_ptr().cast::<u8>();
                    (0..PREFETCH_LINES).for_each(|line| prefetch(soon.wrapping_add(64 * line)));
                }
                let found = &self.taken.changes[found.clone()];
                let (indices, steps) =
                    (&mut cut.indices[at..][..found.len()], &mut cut.steps[at..][..found.len()]);
                for index in 0..found.len() {
                    indices[index] = first_lane + (found[index].offset() >> shift);
                    steps[index] = found[index].step();
                }
                at += found.len();
            }
            first_lane += cursor.len >> shift;
        }
    }
}

impl<'a> Cursor<'a> {
    fn new(width: u32, piece: &'a Piece, all: &Changes) -> Self {
        let before = |offset| all.indices.partition_point(|&index| u64::from(index) < offset) as u64;
        let (start, end) = (u64::from(piece.offset), piece.end());
        let is_wide = piece.loops.is_empty()
            || piece.run >= MIN_WIDE_RUN_BYTES
                && (before(end) - before(start)) * u64::from(piece.run) >= WIDE_RUN_CHANGES * (end - start);
        let (sum, reduced_sum) = Default::default();
        Self { piece, width, len: piece.len() as u32, done: 0, is_wide, sum, reduced_sum, found: Vec::new() }
    }

    /// What the changes in its piece add to the sum.
    pub fn sum(&self) -> Sum {
        self.sum.sum() + self.reduced_sum
    }

    /// Advances over as many evenly spaced runs as lie before `end`, or else over a part of one run.
    #[inline(always)]
    fn next_runs(&mut self, end: u32) -> Option<Runs> {
        if self.done == self.len {
            return None;
        }
        let Piece { offset, run, ref loops } = *self.piece;
        let (&(count, stride), outer) = loops.split_first().unwrap_or((&(1, 1), &[]));
        let (within, index) = (self.done % run, self.done / run % count);
        let (mut start, mut rest) = (offset + index * stride + within, self.done / run / count);
        for &(count, stride) in outer {
            start += rest % count * stride;
            rest /= count;
        }
        let room = end.checked_sub(start).filter(|&room| room > 0)?;
        let runs = if within > 0 || room < run {
            Runs { start, len: room.min(run - within), count: 1, stride, packed: self.done }
        } else {
            let count = (count - index).min((room - run) / stride + 1);
            Runs { start, len: run, count, stride, packed: self.done }
        };
        self.done += runs.count * runs.len;
        Some(runs)
    }
}
