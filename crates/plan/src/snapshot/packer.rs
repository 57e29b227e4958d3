//! Gives an extent's new bytes, whatever the forms of the arrays that they come from.

use std::ops::Range;

use super::{
    SnapshotPlan,
    stretch::{Stretch, overlapping},
};
use crate::{
    DType,
    kernel::{AHEAD_BYTES, Held, TILE_BYTES, cast, prefetch, prefetch_bytes},
    region,
    transfer::Batch,
};

/// So much of a strided array is packed at a time. A transposed one then gives whole cache lines, even if it is wide.
const STAGED_BYTES: usize = 512 << 10;
/// A cast asks for later memory after each so many bytes that it has made.
const CAST_BYTES: usize = TILE_BYTES / 4;

/// What an extent has of one array.
struct Part<'a> {
    /// Where it is in the extent.
    bytes: Range<usize>,
    stored_dtype: DType,
    source: Source<'a>,
}

enum Source<'a> {
    /// Adjacent elements, from the part's first on.
    Dense(&'a [u8], DType),
    Strided(&'a Stretch),
}

impl<'a> Part<'a> {
    /// The elements of these bytes of the extent, if they are adjacent.
    #[inline(always)]
    fn dense(&self, bytes: Range<usize>) -> Option<(&'a [u8], DType)> {
        let Source::Dense(array, dtype) = self.source else { return None };
        let place =
            |at: usize| (at - self.bytes.start) << dtype.size().ilog2() >> self.stored_dtype.size().ilog2();
        Some((&array[place(bytes.start)..place(bytes.end)], dtype))
    }
}

/// The caller's other threads may be writing to the arrays, so they are only ever copied, and each element once.
pub(super) struct Packer<'a> {
    plan: &'a SnapshotPlan,
    arrays: Held<'a>,
    /// Where the extent starts in the snapshot.
    offset: u64,
    parts: Vec<Part<'a>>,
    /// The parts that [`Self::next`] and [`Self::ahead`] have come to.
    current: usize,
    wanted: usize,
    /// Some bytes of the extent that were packed early.
    staged: Range<usize>,
    stage: Vec<u8>,
}

impl<'a> Packer<'a> {
    /// The arrays must have been checked.
    pub fn new(plan: &'a SnapshotPlan, arrays: Held<'a>, extent: Range<u64>) -> Self {
        let part = |stretch: &'a Stretch| {
            let (start, end) = (stretch.bytes.start.max(extent.start), stretch.bytes.end.min(extent.end));
            let (shard, stored_dtype) = plan.source_of(stretch);
            let dtype = plan.forms.get(shard).dtype;
            let skipped =
                ((start - stretch.bytes.start) >> stored_dtype.size().ilog2()) as usize * dtype.size();
            let dense = arrays.row_major(shard).map(|array| Source::Dense(&array[skipped..], dtype));
            let bytes = (start - extent.start) as usize..(end - extent.start) as usize;
            Part { bytes, stored_dtype, source: dense.unwrap_or(Source::Strided(stretch)) }
        };
        let parts = overlapping(&plan.stretches, extent.clone()).iter().map(part).collect();
        Self {
            plan,
            arrays,
            offset: extent.start,
            parts,
            current: 0,
            wanted: 0,
            staged: 0..0,
            stage: Vec::new(),
        }
    }

    /// Fills `out` with whole elements of the extent, from any byte on.
    pub fn peek(&self, start: usize, out: &mut [u8]) {
        let (first, end) = (self.parts.partition_point(|part| part.bytes.end <= start), start + out.len());
        for part in self.parts[first..].iter().take_while(|part| part.bytes.start < end) {
            let bytes = part.bytes.start.max(start)..part.bytes.end.min(end);
            self.copy(part, bytes.start, &mut out[bytes.start - start..bytes.end - start]);
        }
    }

    /// [`Self::peek`] for the tile that follows the last. It gives where a later tile is, which the caller should ask
    /// for, and this one's bytes if an array has them as they are. It then leaves `out` alone.
    #[inline(always)]
    pub fn next(&mut self, start: usize, out: &mut [u8]) -> (Option<*const u8>, Option<&'a [u8]>) {
        let (part, end) = (&self.parts[self.current], start + out.len());
        let is_inside = end + AHEAD_BYTES <= part.bytes.end;
        match part.dense(start..end.min(part.bytes.end)) {
            Some((array, dtype)) if end < part.bytes.end && dtype == part.stored_dtype => {
                let ahead = is_inside.then(|| array.as_ptr().wrapping_add(AHEAD_BYTES));
                (ahead.or_else(|| self.ahead(start + AHEAD_BYTES)), Some(array))
            }
            // Such a tile has twice its length in the array.
            Some((array, DType::F32)) if is_inside => {
                let ahead = array.as_ptr().wrapping_add(2 * AHEAD_BYTES);
                for (number, (from, to)) in
                    array.chunks(2 * CAST_BYTES).zip(out.chunks_mut(CAST_BYTES)).enumerate()
                {
                    prefetch_bytes(ahead.wrapping_add(number * CAST_BYTES), CAST_BYTES);
                    cast(DType::F32, from, part.stored_dtype, to);
                }
                (Some(ahead.wrapping_add(TILE_BYTES)), None)
            }
            _ => {
                self.fill(start, out);
                (self.ahead(start + AHEAD_BYTES), None)
            }
        }
    }

    fn fill(&mut self, mut start: usize, mut out: &mut [u8]) {
        while !out.is_empty() {
            let part = &self.parts[self.current];
            let len = out.len().min(part.bytes.end - start);
            let target = out.split_off_mut(..len).expect("it is no longer");
            if matches!(part.source, Source::Dense(..)) || len == part.bytes.len() {
                self.copy(part, start, target);
            } else {
                if start + len > self.staged.end {
                    let mut stage = std::mem::take(&mut self.stage);
                    self.staged = start..part.bytes.end.min(start + STAGED_BYTES);
                    stage.resize(stage.len().max(self.staged.len()), 0);
                    self.copy(part, start, &mut stage[..self.staged.len()]);
                    self.stage = stage;
                }
                target.copy_from_slice(&self.stage[start - self.staged.start..][..len]);
            }
            start += len;
            self.current += usize::from(start == part.bytes.end);
        }
    }

    /// Where a later tile is, if that is in one piece of its length. If not, it is asked for here.
    fn ahead(&mut self, start: usize) -> Option<*const u8> {
        while self.parts.get(self.wanted).is_some_and(|part| part.bytes.end <= start) {
            self.wanted += 1;
        }
        let end = start + TILE_BYTES;
        for part in self.parts[self.wanted..].iter().take_while(|part| part.bytes.start < end) {
            let bytes = part.bytes.start.max(start)..part.bytes.end.min(end);
            let Some((array, _)) = part.dense(bytes.clone()) else { continue };
            if bytes.len() == TILE_BYTES && array.len() <= TILE_BYTES {
                return Some(array.as_ptr());
            }
            prefetch_bytes(array.as_ptr(), array.len());
            prefetch(array.as_ptr_range().end.wrapping_sub(1));
        }
        None
    }

    #[inline(always)]
    fn copy(&self, part: &Part<'_>, start: usize, target: &mut [u8]) {
        match (part.dense(start..start + target.len()), &part.source) {
            (Some((array, dtype)), _) if dtype == part.stored_dtype => target.copy_from_slice(array),
            (Some((array, dtype)), _) => cast(dtype, array, part.stored_dtype, target),
            (None, Source::Strided(stretch)) => {
                self.pack(stretch, self.offset + start as u64 - stretch.bytes.start, target);
            }
            (None, Source::Dense(..)) => unreachable!("its elements are adjacent"),
        }
    }

    /// Packs an array's stored form, from this byte of it on.
    fn pack(&self, stretch: &Stretch, start: u64, mut unfilled: &mut [u8]) {
        let bundle = &self.plan.bundles[stretch.bundle as usize];
        let (member, dtype) = (stretch.member as usize, bundle.stored_dtype);
        // The extra axis gives a scalar one to be split along.
        let mut size = self.plan.forms.get(bundle.members[member].shard).size.clone();
        size.insert(0, 1);
        let elements = start / dtype.bytes()..(start + unfilled.len() as u64) / dtype.bytes();
        region::split_range(&size, elements, |origin, size| {
            let mut batch = Batch::dense(1, &origin[1..], &size[1..], dtype, 0);
            batch.cut.members = member..member + 1;
            let room = unfilled.split_off_mut(..batch.cut.position_stride as usize).expect("the boxes fit");
            bundle.pack(&batch, self.arrays, room);
        });
    }
}
