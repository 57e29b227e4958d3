//! How a store cuts a delta for many stencils. See `journal/cutting-deltas.md`.

mod table;
mod window;

use std::ops::Range;

use reshard_base::{Error, Hash, Result};

use self::{
    table::Table,
    window::{Runs, Taken, Window},
};
use crate::{
    Delta, Stencil, Sum,
    changes::{
        Changes, ListCodec,
        vectors::{Level, Vectors, with_vectors},
    },
    cut,
    gather::Piece,
    kernel::prefetch,
    sums::Steps,
};

/// How much of an extent is indexed at a time.
const WINDOW_BYTES: u32 = 256 << 10;
/// While a cut is joined, so many cache lines are asked for of what was found so many windows later.
const PREFETCH_LINES: usize = 4;
const PREFETCH_WINDOWS: usize = 4;

/// Cuts one delta at a time by any number of stencils. It keeps its memory from one delta to the next.
#[derive(Default)]
pub struct Cutter {
    codec: ListCodec,
    /// The loaded delta's changes, its length, which is zero if there is none, and its runs of lanes.
    loaded: Changes,
    extent_len: u32,
    lanes: Vec<(Range<usize>, usize)>,
    /// What each cut's value holds beside the change of the sum.
    hop: Sum,
    table: Table,
    window: Window,
    taken: Taken,
    cut: Changes,
}

/// How far the sweep has come in one piece of a stencil.
struct Cursor<'a> {
    piece: &'a Piece,
    /// The bytes in a lane.
    width: u32,
    /// The piece's length, and how much of it is done.
    len: u32,
    done: u32,
    /// The change of the sum of what windows have done, and of what a table has.
    sum: Steps,
    column_sum: Sum,
    /// What it has taken from each window, as ranges of [`Taken::changes`].
    found: Vec<Range<usize>>,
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
        delta.decode(&mut self.codec, &mut self.loaded)?;
        self.extent_len = delta.extent_len() as u32;
        self.lanes = delta.lanes().runs().collect();
        self.hop = Sum::of_digest(to) - Sum::of_digest(from);
        Ok(())
    }

    /// [`Cutter::cut_all`] for one stencil.
    pub fn cut(&mut self, stencil: &Stencil, out: &mut Vec<u8>) -> Result<()> {
        self.cut_all(&[stencil], out).map(drop)
    }

    /// Appends the loaded delta's cut for each stencil, and returns where each lies in `out`. It distrusts the
    /// stencils, and appends nothing on an error.
    ///
    /// A call takes a few passes over the delta. Its other work and memory follow the stencils' packed lengths.
    pub fn cut_all(&mut self, stencils: &[&Stencil], out: &mut Vec<u8>) -> Result<Vec<Range<usize>>> {
        stencils.iter().try_for_each(|stencil| self.check(stencil))?;
        let mut cursors: Vec<_> = stencils
            .iter()
            .flat_map(|stencil| stencil.pieces())
            .map(|(width, piece)| Cursor::new(width, piece))
            .collect();
        if !self.loaded.is_empty() && self.sweep(&mut cursors).is_none() {
            return Err(Error::invalid("the index of a delta disagrees with its changes"));
        }
        let (mut cursors, mut places) = (&cursors[..], Vec::with_capacity(stencils.len()));
        for stencil in stencils {
            let start = out.len();
            let own = cursors.split_off(..stencil.pieces().count()).expect("each piece has a cursor");
            with_vectors!(self.window.level, |_vectors| self.collect(own));
            let value = self.hop + own.iter().map(|cursor| cursor.sum.sum() + cursor.column_sum).sum();
            cut::write(&mut self.codec, &self.cut, value, out);
            places.push(start..out.len());
        }
        Ok(places)
    }

    fn check(&self, stencil: &Stencil) -> Result<()> {
        stencil.check(self.extent_len.into())?;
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

    /// Takes every cursor to its end, by a table or else window by window. It gives `None` if one of its own checks fails.
    fn sweep(&mut self, cursors: &mut [Cursor<'_>]) -> Option<()> {
        let shift = self.lanes.iter().map(|(_, width)| width.ilog2()).min()?;
        self.taken.count = 0;
        self.table.take(self.window.level, &self.loaded, cursors, &mut self.taken)?;
        let mut waiting: Vec<_> = cursors.iter_mut().filter(|cursor| cursor.done < cursor.len).collect();
        waiting.sort_by_key(|cursor| cursor.piece.offset);
        let (mut waiting, mut active) = (waiting.into_iter().peekable(), Vec::new());
        for start in (0..self.extent_len).step_by(WINDOW_BYTES as usize) {
            let end = self.extent_len.min(start + WINDOW_BYTES);
            active.extend(std::iter::from_fn(|| waiting.next_if(|cursor| cursor.piece.offset < end)));
            if !active.is_empty() {
                self.window.fill(&self.loaded, start..end, shift);
            }
            for cursor in &mut active {
                let first = self.taken.count;
                while let Some(runs) = cursor.next_runs(end) {
                    cursor.sum += self.window.take(runs, &mut self.taken)?;
                }
                if first < self.taken.count {
                    cursor.found.push(first..self.taken.count);
                }
            }
            active.retain(|cursor| cursor.done < cursor.len);
        }
        (active.is_empty() && waiting.next().is_none()).then_some(())
    }

    /// Joins what a stencil's cursors have found in `cut`.
    #[inline(always)]
    fn collect(&mut self, cursors: &[Cursor<'_>]) {
        let count = cursors.iter().flat_map(|cursor| &cursor.found).map(Range::len).sum();
        self.cut.indices.resize(count, 0);
        self.cut.steps.resize(count, 0);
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
                    (&mut self.cut.indices[at..][..found.len()], &mut self.cut.steps[at..][..found.len()]);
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
    fn new(width: u32, piece: &'a Piece) -> Self {
        let (sum, column_sum) = Default::default();
        Self { piece, width, len: piece.len() as u32, done: 0, sum, column_sum, found: Vec::new() }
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Lanes, changes};

    #[test]
    fn every_level_gives_the_same_cut() {
        let (old, mut random) = (vec![0x80; 3 * WINDOW_BYTES as usize], fastrand::Rng::with_seed(1));
        let mut new = old.clone();
        (0..old.len() / 30).for_each(|_| new[random.usize(..old.len())] = random.u8(..));
        let delta = changes::encode(&Lanes::uniform(2, old.len()), &old, &new).unwrap();
        let mut stencil = Stencil::default();
        stencil.gathers[1].push(Piece::new(10, &[700, 66], &[1000, 1]));
        stencil.gathers[1].push(Piece::new(100, &[700, 800], &[1000, 1]));
        let cuts: Vec<_> = Level::all()
            .map(|level| {
                let (mut cutter, mut cut) = (Cutter::default(), Vec::new());
                cutter.window.level = level;
                cutter.load(&Delta::parse(&delta).unwrap()).unwrap();
                cutter.cut(&stencil, &mut cut).unwrap();
                cut
            })
            .collect();
        assert!(cuts.iter().all(|cut| cut.len() > 1000 && *cut == cuts[0]));
    }

    /// Columns that tile rows, leave gaps or overlap, between lanes of other widths.
    fn random_columns(random: &mut fastrand::Rng, width: u32, bytes: Range<u32>) -> Vec<Stencil> {
        let (columns, mut stencils) = (random.u32(60..200), Vec::new());
        let rows = bytes.len() as u32 / (columns * width);
        for most in [3, 40] {
            let mut first = random.u32(..2);
            while first < columns {
                let (count, mut stencil) = (random.u32(1..=most).min(columns - first), Stencil::default());
                for rows in [0..7, 7..rows] {
                    let offset = bytes.start + (rows.start * columns + first) * width;
                    let size = [rows.len() as u64, (count * width).into()];
                    let piece = Piece::new(offset.into(), &size, &[(columns * width).into(), 1]);
                    stencil.gathers[2 - width.ilog2() as usize].push(piece);
                }
                stencils.push(stencil);
                first += count + random.u32(..8) / 7;
            }
        }
        stencils
    }

    /// A stencil that is cut alone has too few runs for a table.
    #[test]
    fn tables_give_the_same_cuts_as_windows() {
        const BYTES: u32 = 40_000;
        let lanes = Lanes::from_runs([4, 2, 1].map(|width| (width, BYTES as usize)));
        for (seed, level) in (0..20).flat_map(|seed| Level::all().map(move |level| (seed, level))) {
            let (mut random, mut old) = (fastrand::Rng::with_seed(seed), vec![0; 3 * BYTES as usize]);
            random.fill(&mut old);
            let mut new = old.clone();
            (0..old.len() / 25).for_each(|_| new[random.usize(..old.len())] = random.u8(..));
            let mut cutter = Cutter::default();
            cutter.window.level = level;
            cutter.load(&Delta::parse(&changes::encode(&lanes, &old, &new).unwrap()).unwrap()).unwrap();
            for (width, start) in [(4, 0), (2, BYTES), (1, 2 * BYTES)] {
                let (stencils, mut all) = (random_columns(&mut random, width, start..start + BYTES), vec![]);
                let places = cutter.cut_all(&Vec::from_iter(&stencils), &mut all).unwrap();
                assert!(cutter.table.take_use(), "seed {seed} made no table");
                for (stencil, place) in stencils.iter().zip(places) {
                    let mut alone = Vec::new();
                    cutter.cut(stencil, &mut alone).unwrap();
                    assert!(!cutter.table.take_use() && alone == all[place], "seed {seed}, {stencil:?}");
                }
            }
        }
    }
}
