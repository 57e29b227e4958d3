//! How a store cuts a delta for many stencils. See `journal/cutting-deltas.md`.

use std::ops::Range;

use reshard_base::{Error, Hash, Result};

use crate::{
    Delta, MAX_EXTENT_BYTES, Stencil, Sum,
    changes::{Changes, ListCodec},
    cut::{self, Section},
    gather::Piece,
};

/// The low bits of a [`Change`], which hold any offset up to an extent's end.
const OFFSET_BITS: u32 = MAX_EXTENT_BYTES.ilog2() + 1;
/// So many changes are copied for every run, whether it has them or not, so that short runs need no branch.
const EAGER_CHANGES: usize = 4;
/// The bitmap is built once a stencil has a run for every so many of its words. Until then runs are searched.
const WORDS_PER_SEARCH: u64 = 64;

/// A step, above a byte offset.
#[derive(Clone, Copy, Default)]
struct Change(i64);

impl Change {
    #[inline(always)]
    fn new(offset: u32, step: i64) -> Self {
        Self(step << OFFSET_BITS | i64::from(offset))
    }

    #[inline(always)]
    fn offset(self) -> u32 {
        self.0 as u32 % (1 << OFFSET_BITS)
    }

    #[inline(always)]
    fn step(self) -> i64 {
        self.0 >> OFFSET_BITS
    }
}

#[derive(Clone, Copy)]
struct Record {
    change: Change,
    /// What all earlier changes add to the extent's sum.
    before: Sum,
}

/// Which of 64 lanes changed, and how many changes come before them.
#[derive(Clone, Copy, Default)]
struct Word {
    bits: u64,
    rank: u32,
}

/// Cuts one delta at a time by any number of stencils. It keeps its memory from one delta to the next.
#[derive(Default)]
pub struct Cutter {
    codec: ListCodec,
    changes: Changes,
    /// The loaded delta's length, which is zero if there is none, and its runs of lanes with their widths.
    extent_len: usize,
    lanes: Vec<(Range<usize>, usize)>,
    /// What each cut's value holds beside the change of the sum.
    hop: Sum,
    /// The changes in order, and then [`EAGER_CHANGES`] records at the extent's end.
    records: Vec<Record>,
    /// A bit for each `1 << shift` bytes. It is empty until a stencil needs it.
    bitmap: Vec<Word>,
    shift: u32,
    taken: Vec<Change>,
}

impl Cutter {
    /// Decodes a delta for the cuts that follow, which [`PatchPlan::verify`](crate::PatchPlan::verify) checks.
    pub fn load(&mut self, delta: &Delta<'_>) -> Result<()> {
        self.load_between(delta, Hash::default(), Hash::default())
    }

    /// [`Cutter::load`], with the digests of the two states that the delta leads between. Its cuts pass
    /// [`PatchPlan::verify_between`](crate::PatchPlan::verify_between) only as a part of an unbroken path.
    pub fn load_between(&mut self, delta: &Delta<'_>, from: Hash, to: Hash) -> Result<()> {
        self.extent_len = 0;
        self.bitmap.clear();
        self.records.clear();
        delta.decode(&mut self.codec, &mut self.changes)?;
        self.extent_len = delta.extent_len();
        self.lanes = delta.lanes().runs().collect();
        self.shift = self.lanes.iter().map(|(_, width)| width.ilog2()).min().unwrap_or(0);
        self.hop = Sum::of_digest(to) - Sum::of_digest(from);
        let mut total = Sum::default();
        self.records.extend(self.changes.indices.iter().zip(&self.changes.steps).map(|(&offset, &step)| {
            let record = Record { change: Change::new(offset, step), before: total };
            total += Sum::of_step(step, offset);
            record
        }));
        let end = Record { change: Change::new(self.extent_len as u32, 0), before: total };
        self.records.extend([end; EAGER_CHANGES]);
        Ok(())
    }

    /// Appends the loaded delta's cut for a stencil, which it distrusts. On an error it appends nothing.
    pub fn cut(&mut self, stencil: &Stencil, out: &mut Vec<u8>) -> Result<()> {
        self.check(stencil)?;
        let runs: u64 = stencil.pieces().map(|(_, piece)| piece.len() / u64::from(piece.run)).sum();
        let words = (self.extent_len >> self.shift) / 64 + 1;
        let has_changes = self.records.len() > EAGER_CHANGES;
        if has_changes && self.bitmap.is_empty() && runs * WORDS_PER_SEARCH > words as u64 {
            self.build_bitmap(words);
        }
        self.changes.clear();
        let mut value = self.hop;
        for (section, gather) in stencil.sections().zip(&stencil.gathers).filter(|_| has_changes) {
            value += self.cut_section(section, &gather.pieces)?;
        }
        cut::write(&mut self.codec, &self.changes, value, out);
        Ok(())
    }

    fn check(&self, stencil: &Stencil) -> Result<()> {
        stencil.check(self.extent_len as u64)?;
        let fits = |(width, piece): (u32, &Piece)| {
            self.lanes.iter().any(|(bytes, own)| {
                *own == width as usize
                    && bytes.start <= piece.offset as usize
                    && piece.end() <= bytes.end as u64
            })
        };
        if !stencil.pieces().all(fits) {
            return Err(Error::invalid("a stencil's elements have other widths than its extent's"));
        }
        Ok(())
    }

    fn build_bitmap(&mut self, words: usize) {
        self.bitmap.resize(words, Word::default());
        let (bitmap, shift) = (&mut self.bitmap[..], self.shift);
        for record in &self.records[..self.records.len() - EAGER_CHANGES] {
            let lane = record.change.offset() >> shift;
            bitmap[lane as usize / 64].bits |= 1 << (lane % 64);
        }
        let mut rank = 0;
        for word in bitmap {
            word.rank = rank;
            rank += word.bits.count_ones();
        }
    }

    /// Adds the changes in these pieces to `changes`, and returns the change of their sum.
    fn cut_section(&mut self, section: Section, pieces: &[Piece]) -> Result<Sum> {
        let (records, bitmap, shift) = (&self.records[..], &self.bitmap[..], self.shift);
        let found = if bitmap.is_empty() {
            let rank = |offset| records.partition_point(|record| record.change.offset() < offset);
            take(records, rank, pieces, &mut self.taken)
        } else {
            let rank = |offset: u32| {
                let lane = offset >> shift;
                let word = bitmap[lane as usize / 64];
                (word.rank + (word.bits & ((1 << (lane % 64)) - 1)).count_ones()) as usize
            };
            take(records, rank, pieces, &mut self.taken)
        };
        if !found.is_exact || found.bytes != section.lanes * section.width {
            return Err(Error::invalid("the index of a delta disagrees with its changes"));
        }
        let (taken, shift) = (&self.taken[..found.count], section.width.ilog2());
        self.changes
            .indices
            .extend(taken.iter().map(|change| section.first_lane + (change.offset() >> shift)));
        self.changes.steps.extend(taken.iter().map(|change| change.step()));
        Ok(found.sum)
    }
}

/// What [`take`] has found so far.
struct Found {
    count: usize,
    /// The packed length of the runs.
    bytes: u32,
    /// The change of the runs' sum, from the uncut delta.
    sum: Sum,
    /// Whether the records on both sides of each run's ends bear out its ranks. The sum rests on the same ranks
    /// as the changes, so the reader would not notice a wrong one.
    is_exact: bool,
}

/// Writes the changes in some pieces to the start of `taken`, with their packed offsets. `rank` gives the number
/// of records before an offset.
#[inline(always)]
fn take(records: &[Record], rank: impl Fn(u32) -> usize, pieces: &[Piece], taken: &mut Vec<Change>) -> Found {
    let mut found = Found { count: 0, bytes: 0, sum: Sum::default(), is_exact: true };
    let divides = |rank: usize, offset: u32| {
        let is_after_last = rank == 0 || records[rank - 1].change.offset() < offset;
        is_after_last & (offset <= records[rank].change.offset())
    };
    for piece in pieces {
        piece.for_each_row(|first, count, stride| {
            for start in (0..count).map(|index| first + index * stride) {
                let end = start + piece.run;
                let (low, high) = (rank(start), rank(end));
                found.is_exact &= divides(low, start) & divides(high, end);
                found.sum += records[high].before - records[low].before;
                let room = found.count + (high - low) + EAGER_CHANGES;
                if taken.len() < room {
                    taken.resize(room.next_power_of_two(), Change::default());
                }
                let moved = i64::from(found.bytes) - i64::from(start);
                let mut copied = 0;
                loop {
                    let from = &records[low + copied..][..EAGER_CHANGES];
                    for (to, from) in taken[found.count + copied..][..EAGER_CHANGES].iter_mut().zip(from) {
                        *to = Change(from.change.0 + moved);
                    }
                    copied += EAGER_CHANGES;
                    if low + copied >= high {
                        break;
                    }
                }
                found.count += high - low;
                found.bytes += piece.run;
            }
        });
    }
    found
}
