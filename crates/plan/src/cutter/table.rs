//! Cuts pieces that lie side by side in the same rows, with one division and one lookup for each change.
//!
//! Two passes keep a piece's sum apart from its changes. The first adds up each column, and knows no pieces. The
//! second deals the changes out, and must give each piece as many as its columns have.

use std::ops::Range;

use super::{
    lists::Cursor,
    window::{Change, Taken},
};
use crate::{
    Sum,
    changes::Changes,
    divisor::Divisor,
    kernel::{
        prefetch,
        vectors::{Level, Vectors, with_vectors},
    },
    sums::{Key, Steps},
};

/// How many changes are located together, which the compiler does with vector instructions.
const BATCH_CHANGES: usize = 256;
/// A table has at most this many columns, which bounds its memory and keeps it in a core's cache.
const MAX_COLUMNS: usize = 1 << 16;
/// How far ahead of a piece's newest change its memory is asked for.
const PREFETCH_CHANGES: usize = 16;
/// Looking up a run in a window, or adding up a column, costs as much as so many visits to a change.
const VISITS_PER_RUN: u64 = 4;
/// The most pieces that may share a column. It bounds the search for a piece's layer.
const MAX_LAYERS: u64 = 16;
/// The owner of a column that no piece of a layer takes.
const NOBODY: u32 = u32::MAX;

/// Rows of lanes in an extent.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Rows {
    /// A lane has `1 << shift` bytes.
    shift: u32,
    stride: u32,
    count: u32,
    start: u32,
}

/// Where one piece's changes go.
struct Slot {
    /// The place of its next change in [`Taken::changes`].
    next: usize,
    first_column: u32,
    columns: u32,
}

/// It keeps its memory from one set of rows to the next.
#[derive(Default)]
pub(super) struct Table {
    row_keys: Vec<Key>,
    /// For each column, the number of its changes, and what they would add to the sum in the first column.
    counts: Vec<u32>,
    sums: Vec<Steps>,
    /// The piece that takes each column, layer after layer. Pieces that overlap are in different layers.
    owners: Vec<u32>,
    slots: Vec<Slot>,
}

impl Rows {
    /// The rows that start with this piece, if it has exactly one loop.
    fn of(cursor: &Cursor<'_>) -> Option<Self> {
        let &[(count, stride)] = &cursor.piece.loops[..] else { return None };
        Some(Self { shift: cursor.width.ilog2(), stride, count, start: cursor.piece.offset })
    }

    /// Whether a piece that starts no earlier has one run in each of them.
    fn hold(self, cursor: &Cursor<'_>) -> bool {
        Self::of(cursor).is_some_and(|own| Self { start: self.start, ..own } == self)
            && cursor.piece.offset + cursor.piece.run <= self.start + self.stride
    }

    fn columns(self) -> usize {
        (self.stride >> self.shift) as usize
    }

    fn columns_of(self, cursor: &Cursor<'_>) -> Range<usize> {
        let first = ((cursor.piece.offset - self.start) >> self.shift) as usize;
        first..first + (cursor.piece.run >> self.shift) as usize
    }

    /// Visits changes in batches, with their rows, columns and steps.
    #[inline(always)]
    fn locate(self, offsets: &[u32], steps: &[i64], mut visit: impl FnMut(&[u32], &[u32], &[i64])) {
        let stride = Divisor::new(self.stride);
        let (mut rows, mut columns) = ([0; BATCH_CHANGES], [0; BATCH_CHANGES]);
        for first in (0..offsets.len()).step_by(BATCH_CHANGES) {
            let len = BATCH_CHANGES.min(offsets.len() - first);
            let offsets = &offsets[first..][..len];
            for at in 0..len {
                let (row, rest) = stride.divide(offsets[at].wrapping_sub(self.start));
                (rows[at], columns[at]) = (row, rest >> self.shift);
            }
            visit(&rows[..len], &columns[..len], &steps[first..][..len]);
        }
    }
}

impl Table {
    /// Finishes the cursors that a table serves faster than windows would, and leaves the others as they are. It
    /// gives `None` if its two passes disagree.
    pub fn take(
        &mut self,
        level: Level,
        all: &Changes,
        cursors: &mut [Cursor<'_>],
        taken: &mut Taken,
    ) -> Option<()> {
        let mut cursors: Vec<_> = cursors.iter_mut().filter(|cursor| Rows::of(cursor).is_some()).collect();
        cursors.sort_by_key(|cursor| Rows::of(cursor));
        let mut cursors = &mut cursors[..];
        while let Some(rows) = cursors.first().and_then(|cursor| Rows::of(cursor)) {
            let count = cursors.iter().take_while(|cursor| rows.hold(cursor)).count();
            let alike = cursors.split_off_mut(..count)?;
            if alike.iter().all(|cursor| cursor.is_wide) {
                continue;
            }
            let end = alike.iter().map(|cursor| cursor.piece.end() as u32).max()?;
            let before = |offset| all.indices.partition_point(|&index| index < offset);
            let range = before(rows.start)..before(end);
            let (offsets, steps) = (&all.indices[range.clone()], &all.steps[range]);
            if rows.columns() <= MAX_COLUMNS && self.assign(rows, alike, offsets.len()) {
                with_vectors!(level, |_vectors| self.add_up(rows, offsets, steps));
                self.make_room(rows, alike, taken);
                with_vectors!(level, |_vectors| self.deal(rows, offsets, steps, &mut taken.changes));
                let is_full = |(slot, cursor): (&Slot, &&mut Cursor<'_>)| slot.next == cursor.found[0].end;
                self.slots.iter().zip(&*alike).all(is_full).then_some(())?;
            }
        }
        Some(())
    }

    /// Gives each column its owners, unless the table would cost more than looking up the pieces' runs.
    fn assign(&mut self, rows: Rows, cursors: &[&mut Cursor<'_>], changes: usize) -> bool {
        let budget = VISITS_PER_RUN * cursors.len() as u64 * u64::from(rows.count);
        let pass = changes as u64 + VISITS_PER_RUN * rows.columns() as u64;
        // The first pass needs no layer.
        let max_layers = (budget / pass).saturating_sub(1);
        let mut layer_ends = Vec::new();
        self.owners.clear();
        for (cursor, number) in cursors.iter().zip(0..) {
            let columns = rows.columns_of(cursor);
            let layer = layer_ends.iter().position(|&end| end <= columns.start).unwrap_or(layer_ends.len());
            if layer as u64 >= max_layers.min(MAX_LAYERS) {
                return false;
            }
            if layer == layer_ends.len() {
                layer_ends.push(0);
                self.owners.resize(layer_ends.len() * rows.columns(), NOBODY);
            }
            layer_ends[layer] = columns.end;
            self.owners[layer * rows.columns()..][columns].fill(number);
        }
        true
    }

    #[inline(always)]
    fn add_up(&mut self, rows: Rows, offsets: &[u32], steps: &[i64]) {
        self.row_keys.clear();
        self.row_keys.extend((0..rows.count).map(|row| Key::at(rows.start + row * rows.stride)));
        self.counts.clear();
        self.counts.resize(rows.columns(), 0);
        self.sums.clear();
        self.sums.resize(rows.columns(), Steps::default());
        let (keys, counts) = (&self.row_keys[..], &mut self.counts[..]);
        let sums = &mut self.sums[..counts.len()];
        rows.locate(
            offsets,
            steps,
            #[inline(always)]
            |rows, columns, steps| {
                for at in 0..steps.len() {
                    let column = columns[at] as usize;
                    counts[column] += 1;
                    sums[column] += Steps::keyed(steps[at], keys[rows[at] as usize]);
                }
            },
        );
    }

    /// Gives each piece the sum of its columns, and room for their changes.
    fn make_room(&mut self, rows: Rows, cursors: &mut [&mut Cursor<'_>], taken: &mut Taken) {
        self.slots.clear();
        for cursor in cursors {
            let columns = rows.columns_of(cursor);
            let sum = |column: usize| self.sums[column].sum() * Key::at((column as u32) << rows.shift);
            cursor.reduced_sum = columns.clone().map(sum).sum::<Sum>();
            cursor.done = cursor.len;
            let next = taken.count;
            taken.count += self.counts[columns.clone()].iter().sum::<u32>() as usize;
            cursor.found.push(next..taken.count);
            self.slots.push(Slot { next, first_column: columns.start as u32, columns: columns.len() as u32 });
        }
        if taken.changes.len() < taken.count {
            taken.changes.resize(taken.count, Change::default());
        }
    }

    #[inline(always)]
    fn deal(&mut self, rows: Rows, offsets: &[u32], steps: &[i64], out: &mut [Change]) {
        let (layers, slots, shift) = (self.owners.chunks(rows.columns()), &mut self.slots[..], rows.shift);
        rows.locate(
            offsets,
            steps,
            #[inline(always)]
            |rows, columns, steps| {
                for owners in layers.clone() {
                    for at in 0..steps.len() {
                        let Some(slot) = slots.get_mut(owners[columns[at] as usize] as usize) else {
                            continue;
                        };
                        let (lane, next) =
                            (rows[at] * slot.columns + columns[at] - slot.first_column, slot.next);
                        slot.next = next + 1;
                        prefetch(out.as_ptr().wrapping_add(next + PREFETCH_CHANGES).cast());
                        out[next] = Change::new(lane << shift, steps[at]);
                    }
                }
            },
        );
    }
}

#[cfg(test)]
impl Table {
    /// Whether it has cut anything since the last call.
    pub fn take_use(&mut self) -> bool {
        !std::mem::take(&mut self.slots).is_empty()
    }
}
