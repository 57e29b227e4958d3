//! An index of a delta's changes in one short range of its extent.

use std::ops::Range;

use crate::{
    MAX_EXTENT_BYTES,
    kernel::vectors::{Level, Vectors, with_vectors},
    sums::Steps,
};

/// The low bits of a [`Change`], which hold any offset in an extent.
const OFFSET_BITS: u32 = MAX_EXTENT_BYTES.ilog2();
/// So many changes are copied for every run, whether it has them or not, so that short runs need no branch.
const EAGER_CHANGES: usize = 4;
const WORD_LANES: u32 = u64::BITS;

/// A step, above a byte offset.
#[derive(Clone, Copy, Default)]
pub(super) struct Change(i64);

impl Change {
    #[inline(always)]
    pub fn new(offset: u32, step: i64) -> Self {
        Self(step << OFFSET_BITS | i64::from(offset))
    }

    #[inline(always)]
    pub fn offset(self) -> u32 {
        self.0 as u32 % (1 << OFFSET_BITS)
    }

    #[inline(always)]
    pub fn step(self) -> i64 {
        self.0 >> OFFSET_BITS
    }
}

/// Which of 64 lanes changed, and how many changes come before them.
#[derive(Clone, Copy, Default)]
struct Word {
    bits: u64,
    rank: u32,
}

/// What lies between one change and the next.
#[derive(Clone, Copy, Default)]
struct Gap {
    /// The offsets from just past the one up to and including the other.
    first: u32,
    width: u32,
    /// What all earlier changes in the window add to the extent's sum.
    before: Steps,
}

/// Evenly spaced runs of an extent's bytes, which are adjacent in a stencil's packed order.
#[derive(Clone, Copy)]
pub(super) struct Runs {
    pub start: u32,
    pub len: u32,
    pub count: u32,
    pub stride: u32,
    pub packed: u32,
}

/// The changes that runs have taken, with their packed offsets.
#[derive(Default)]
pub(super) struct Taken {
    /// The first `count` are in use. The rest is room that is already initialised.
    pub changes: Vec<Change>,
    pub count: usize,
}

/// It is small enough to stay in a core's cache while every stencil takes its changes from it.
#[derive(Default)]
pub(super) struct Window {
    pub level: Level,
    start: u32,
    /// The bitmap has a bit for each `1 << shift` bytes.
    shift: u32,
    bitmap: Vec<Word>,
    /// [`EAGER_CHANGES`] unused ones follow the changes.
    changes: Vec<Change>,
    /// One before each change, and one after the last.
    gaps: Vec<Gap>,
}

impl Window {
    /// Indexes the changes that lie in `bytes`. Every offset must be a multiple of `1 << shift`.
    pub fn fill(&mut self, changes: (&[u32], &[i64]), bytes: Range<u32>, shift: u32) {
        with_vectors!(self.level, |_vectors| self.fill_inlined(changes, bytes, shift));
    }

    #[inline(always)]
    fn fill_inlined(&mut self, (offsets, steps): (&[u32], &[i64]), bytes: Range<u32>, shift: u32) {
        let steps = &steps[..offsets.len()];
        (self.start, self.shift) = (bytes.start, shift);
        self.bitmap.clear();
        self.changes.resize(offsets.len() + EAGER_CHANGES, Change::default());
        self.gaps.resize(offsets.len() + 1, Gap::default());
        if offsets.is_empty() {
            return;
        }
        self.bitmap.resize((bytes.len() >> shift) / WORD_LANES as usize + 1, Word::default());
        let (bitmap, changes, gaps) = (&mut self.bitmap[..], &mut self.changes[..], &mut self.gaps[..]);
        let (mut first, mut before) = (bytes.start, Steps::default());
        for index in 0..offsets.len() {
            let (offset, step) = (offsets[index], steps[index]);
            let lane = (offset - bytes.start) >> shift;
            bitmap[(lane / WORD_LANES) as usize].bits |= 1 << (lane % WORD_LANES);
            changes[index] = Change::new(offset, step);
            gaps[index] = Gap { first, width: offset - first, before };
            first = offset + 1;
            before += Steps::of(step, offset);
        }
        gaps[offsets.len()] = Gap { first, width: bytes.end - first, before };
        let mut rank = 0;
        for word in bitmap {
            word.rank = rank;
            rank += word.bits.count_ones();
        }
    }

    /// Adds the changes in these runs to `taken`, and returns the change of their sum, from the uncut changes.
    ///
    /// The sum rests on the same ranks as the changes, so a reader would not notice a wrong rank. Each is
    /// therefore checked against the changes on both sides of it, and the result is `None` if one fails.
    pub fn take(&self, runs: Runs, taken: &mut Taken) -> Option<Steps> {
        with_vectors!(self.level, |_vectors| self.take_inlined(runs, taken))
    }

    #[inline(always)]
    fn take_inlined(&self, runs: Runs, taken: &mut Taken) -> Option<Steps> {
        if self.bitmap.is_empty() {
            return Some(Steps::default());
        }
        let (bitmap, changes, gaps) = (&self.bitmap[..], &self.changes[..], &self.gaps[..]);
        if taken.changes.len() < taken.count + changes.len() {
            taken.changes.resize(taken.count + changes.len(), Change::default());
        }
        let (window_start, shift) = (self.start, self.shift);
        let rank = |offset: u32| {
            let lane = (offset - window_start) >> shift;
            let word = bitmap[(lane / WORD_LANES) as usize];
            (word.rank + (word.bits & ((1 << (lane % WORD_LANES)) - 1)).count_ones()) as usize
        };
        let (out, mut count, mut sum) = (&mut taken.changes[..], taken.count, Steps::default());
        let (mut start, mut moved) = (runs.start, i64::from(runs.packed) - i64::from(runs.start));
        for _ in 0..runs.count {
            let end = start + runs.len;
            let (low, high) = (rank(start), rank(end));
            let (opening, closing) = (gaps[low], gaps[high]);
            if start.wrapping_sub(opening.first) > opening.width
                || end.wrapping_sub(closing.first) > closing.width
            {
                return None;
            }
            sum += closing.before - opening.before;
            let from: [Change; EAGER_CHANGES] = *changes[low..].first_chunk()?;
            *out[count..].first_chunk_mut()? = from.map(|change| Change(change.0 + moved));
            if high - low > EAGER_CHANGES {
                let (from, to) = (&changes[low..high], &mut out[count..][..high - low]);
                for index in EAGER_CHANGES..from.len() {
                    to[index] = Change(from[index].0 + moved);
                }
            }
            count += high - low;
            start += runs.stride;
            moved += i64::from(runs.len) - i64::from(runs.stride);
        }
        taken.count = count;
        Some(sum)
    }
}
