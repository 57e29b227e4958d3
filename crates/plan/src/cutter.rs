//! How a delta is cut for many stencils. See `journal/cutting-deltas.md` and `journal/dense-deltas.md`.

mod layers;
mod lists;
mod merge;
mod table;
mod wide;
mod window;

use std::ops::Range;

use reshard_base::{Error, Hash, Result};

use self::{
    layers::Task,
    lists::{Cursor, ListCutter},
};
use crate::{
    Delta, Lanes, Stencil, Sum,
    changes::{Changes, Decoded, SectionCodec},
    cut,
    gather::Piece,
    sums::DigitKeys,
};

/// Changes are cut as layers once one lane in this many has one, in the chunks that changed at all.
const LAYERS_ONE_IN: u64 = 28;

/// Layers are cut for so many stencils at a time.
const BATCH_STENCILS: usize = 16;

/// Cuts one delta, or one path of deltas, at a time by any number of stencils. It keeps its memory between them.
#[derive(Default)]
pub struct Cutter {
    codec: SectionCodec,
    /// The loaded extent's lanes. There are none if nothing is loaded.
    lanes: Lanes,
    /// The changes that are cut.
    loaded: Decoded,
    /// If those are the sum of several deltas, the changes of each.
    unmerged: Vec<Decoded>,
    /// What each cut's value holds beside the change of the sum.
    hop: Sum,
    lists: ListCutter,
    keys: DigitKeys,
    /// Every cut borrows this list, which so stays in the cache.
    joined: Changes,
    cuts: [Decoded; BATCH_STENCILS],
}

impl Cutter {
    /// Decodes a delta for the cuts that follow, which [`PatchPlan::verify`](crate::PatchPlan::verify) checks.
    pub fn load(&mut self, delta: &Delta<'_>) -> Result<()> {
        self.load_between(delta, Hash::default(), Hash::default())
    }

    /// [`Cutter::load`], with the digests of the two states that the delta leads between. Its cuts pass
    /// [`PatchPlan::verify_between`](crate::PatchPlan::verify_between) only as a part of an unbroken path.
    pub fn load_between(&mut self, delta: &Delta<'_>, from: Hash, to: Hash) -> Result<()> {
        self.load_path(&[(delta.clone(), from, to)])
    }

    /// [`Cutter::load_between`] for consecutive deltas of one extent, oldest first. Each stencil then gets one cut,
    /// which leads from the first digest to the last, and names each lane at most once. Its sum is taken from the
    /// deltas one by one, so a reader refuses a wrong merge.
    ///
    /// Until the next load, it keeps about 12 bytes for each change of a sparse delta, and for a denser one a byte
    /// for each change and a fifth of a byte for each lane.
    pub fn load_path(&mut self, path: &[(Delta<'_>, Hash, Hash)]) -> Result<()> {
        self.lanes = Lanes::default();
        self.unmerged.clear();
        let Some((first, ..)) = path.first() else { return Err(Error::invalid("a path has no deltas")) };
        if !is_unbroken(path) {
            return Err(Error::invalid("the deltas of a path don't follow one another"));
        }
        if path.len() == 1 {
            decode(&mut self.codec, first, &mut self.loaded)?;
        } else {
            for (delta, ..) in path {
                decode(&mut self.codec, delta, self.unmerged.push_mut(Decoded::default()))?;
            }
            let is_layered = is_layered(first.lanes(), path.iter().map(|(delta, ..)| delta));
            merge::merge(
                self.codec.lists.level,
                first.lanes(),
                &self.unmerged,
                is_layered,
                &mut self.loaded,
            )?;
        }
        self.lanes = first.lanes().clone();
        self.hop = value_of_hops(path);
        Ok(())
    }

    /// If no delta of an unbroken path changes anything, the cut that every stencil would get.
    pub fn cut_of_unchanged(path: &[(Delta<'_>, Hash, Hash)]) -> Option<Vec<u8>> {
        let is_unchanged = is_unbroken(path) && path.iter().all(|(delta, ..)| delta.changes() == 0);
        is_unchanged.then(|| cut::empty(value_of_hops(path)))
    }

    /// [`Cutter::cut_all`] for one stencil.
    pub fn cut(&mut self, stencil: &Stencil, out: &mut Vec<u8>) -> Result<()> {
        self.cut_all(&[stencil], out).map(drop)
    }

    /// Appends the loaded changes' cut for each stencil, and returns where each lies in `out`. It distrusts the
    /// stencils, and appends nothing on an error.
    ///
    /// A call takes a few passes over each delta. Its other work and memory follow the stencils' packed lengths.
    pub fn cut_all(&mut self, stencils: &[&Stencil], out: &mut Vec<u8>) -> Result<Vec<Range<usize>>> {
        stencils.iter().try_for_each(|stencil| self.check(stencil))?;
        // Neighbours share cache lines, so they go in the same batch.
        let mut order: Vec<_> = (0..stencils.len()).collect();
        order.sort_by_cached_key(|&at| {
            stencils[at].pieces().next().map(|(_, it)| (it.run.ilog2(), it.offset))
        });
        let stencils: Vec<_> = order.iter().map(|&at| stencils[at]).collect();
        let mut values = self.sums_of_unmerged(&stencils)?;

        let Self { codec, lanes, loaded, lists, keys, joined, cuts, .. } = self;
        let (found, is_summed) = (lists.find(&loaded.list, lanes, &stencils)?, self.unmerged.is_empty());
        let mut places = vec![0..0; stencils.len()];
        for first in (0..stencils.len()).step_by(BATCH_STENCILS) {
            let batch = stencils[first..].iter().zip(&mut values[first..]).zip(&mut *cuts);
            let tasks = batch.map(|((stencil, value), cut)| {
                cut.clear();
                Task { stencil, sum: is_summed.then_some(value), cut: Some(cut) }
            });
            layers::run(codec.lists.level, keys, loaded, lanes, &mut Vec::from_iter(tasks));
            for (at, cut) in (first..stencils.len()).zip(&mut *cuts) {
                let listed = found[at].iter().filter(|_| is_summed).map(Cursor::sum).sum();
                lists.collect(&found[at], joined);
                std::mem::swap(&mut cut.list, joined);
                cut.trim();
                let start = out.len();
                cut::write(codec, cut, self.hop + values[at] + listed, out);
                std::mem::swap(&mut cut.list, joined);
                places[order[at]] = start..out.len();
            }
        }
        Ok(places)
    }

    /// What the deltas that were merged add to each stencil's sum.
    fn sums_of_unmerged(&mut self, stencils: &[&Stencil]) -> Result<Vec<Sum>> {
        let mut sums = vec![Sum::default(); stencils.len()];
        for hop in &self.unmerged {
            for (sum, cursors) in sums.iter_mut().zip(self.lists.find(&hop.list, &self.lanes, stencils)?) {
                *sum += cursors.iter().map(Cursor::sum).sum();
            }
            let task = |(&stencil, sum)| Task { stencil, sum: Some(sum), cut: None };
            let mut tasks: Vec<_> = stencils.iter().zip(&mut sums).map(task).collect();
            for batch in tasks.chunks_mut(BATCH_STENCILS) {
                layers::run(self.codec.lists.level, &mut self.keys, hop, &self.lanes, batch);
            }
        }
        Ok(sums)
    }

    fn check(&self, stencil: &Stencil) -> Result<()> {
        stencil.check(self.lanes.bytes() as u64)?;
        let fits = |(width, piece): (u32, &Piece)| {
            self.lanes.runs().any(|(bytes, own)| {
                own == width as usize
                    && bytes.start <= piece.offset as usize
                    && piece.end() <= bytes.end as u64
            })
        };
        if !stencil.pieces().all(fits) {
            return Err(Error::invalid("a stencil's elements have other widths than its extent's"));
        }
        Ok(())
    }
}

fn is_unbroken(path: &[(Delta<'_>, Hash, Hash)]) -> bool {
    path.windows(2).all(|pair| pair[0].2 == pair[1].1 && pair[0].0.lanes() == pair[1].0.lanes())
}

fn value_of_hops(path: &[(Delta<'_>, Hash, Hash)]) -> Sum {
    path.iter().map(|&(_, from, to)| Sum::of_digest(to) - Sum::of_digest(from)).sum()
}

/// Whether these deltas together have enough changes to be cut as layers, whatever their sections' forms.
fn is_layered<'a>(lanes: &Lanes, deltas: impl Iterator<Item = &'a Delta<'a>> + Clone) -> bool {
    let mut chunks: Vec<_> = deltas.clone().flat_map(Delta::changed_chunks).collect();
    chunks.sort_unstable_by_key(|chunk| chunk.start);
    chunks.dedup();
    let lanes: usize = chunks.iter().map(|chunk| lanes.lane_at(chunk.end) - lanes.lane_at(chunk.start)).sum();
    deltas.map(Delta::changes).sum::<u64>() * LAYERS_ONE_IN > lanes as u64
}

fn decode(codec: &mut SectionCodec, delta: &Delta<'_>, out: &mut Decoded) -> Result<()> {
    if is_layered(delta.lanes(), std::iter::once(delta)) {
        return delta.decode_as_layers(codec, out);
    }
    out.clear();
    delta.decode_as_list(codec, &mut out.list)
}

#[cfg(test)]
mod tests {
    use super::{lists::WINDOW_BYTES, *};
    use crate::{
        changes::{self},
        kernel::vectors::Level,
    };

    /// The changes are cut as a list, as a layer and a list, and as layers. Two deltas are merged as well.
    #[test]
    fn every_level_gives_the_same_cut() {
        let (old, mut random) = (vec![0x80; 3 * WINDOW_BYTES as usize], fastrand::Rng::with_seed(1));
        let mut stencil = Stencil::default();
        stencil.gathers[1].push(Piece::new(10, &[700, 66], &[1000, 1]));
        stencil.gathers[1].push(Piece::new(100, &[700, 800], &[1000, 1]));
        for (one_in, hops) in [(200, 1), (200, 2), (30, 1), (30, 2), (2, 1), (2, 2)] {
            let mut new = old.clone();
            (0..old.len() / one_in).for_each(|_| new[random.usize(..old.len())] = random.u8(0x70..0x90));
            let delta = changes::encode(&Lanes::uniform(2, old.len()), &old, &new).unwrap();
            let path = vec![(Delta::parse(&delta).unwrap(), Hash::default(), Hash::default()); hops];
            let cut = |level| {
                let (mut cutter, mut cut) = (Cutter::default(), Vec::new());
                (cutter.codec, cutter.lists.window.level) = (SectionCodec::at_level(level), level);
                cutter.load_path(&path).unwrap();
                cutter.cut(&stencil, &mut cut).unwrap();
                cut
            };
            let cuts: Vec<_> = Level::all().map(cut).collect();
            assert!(
                cuts.iter().all(|cut| cut.len() > 1000 && *cut == cuts[0]),
                "one in {one_in}, {hops} hops"
            );
        }
    }

    /// Wide columns, with long and short rows and hot stretches, are walked through. The changes are listed plainly too.
    #[test]
    fn wide_runs_give_their_changes_and_their_sum() {
        const LANES: usize = 600_000;
        for (seed, width) in (0..12).zip([1, 2, 4].into_iter().cycle()) {
            let (mut random, old) = (fastrand::Rng::with_seed(seed), vec![0x80; LANES * width]);
            let (mut new, lanes) = (old.clone(), Lanes::uniform(width, old.len()));
            (0..LANES / 100).for_each(|_| new[random.usize(..old.len())] = 3);
            new[random.usize(..LANES / 2)..][..5000].fill(0x81);
            let mut cutter = Cutter::default();
            cutter.load(&Delta::parse(&changes::encode(&lanes, &old, &new).unwrap()).unwrap()).unwrap();
            let run = [500, 9000, 150_000][seed as usize / 4] * width;
            let rows = old.len() / (3 * run);
            let stencil = |first: usize| {
                let (mut stencil, [rows, run]) = (Stencil::default(), [rows, run].map(|it| it as u64));
                stencil.gathers[2 - width.ilog2() as usize].push(Piece::new(
                    first as u64,
                    &[rows, run],
                    &[3 * run, 1],
                ));
                stencil
            };
            let (firsts, mut all) = ([0, run, run + width, 2 * run], Vec::new());
            let stencils = firsts.map(stencil);
            for (at, place) in cutter.cut_all(&stencils.each_ref(), &mut all).unwrap().into_iter().enumerate()
            {
                let runs = || (0..rows).map(|row| firsts[at] + row * 3 * run).map(|start| start..start + run);
                let sum = |state: &[u8]| {
                    runs().map(|run| Sum::of_bytes(&state[run.clone()], run.start)).sum::<Sum>()
                };
                let [old_packed, new_packed] =
                    [&old, &new].map(|it| Vec::from_iter(runs().flat_map(|run| it[run].to_vec())));
                let (mut expected, mut cut) = (Changes::default(), Decoded::default());
                let delta =
                    changes::encode(&Lanes::uniform(width, rows * run), &old_packed, &new_packed).unwrap();
                Delta::parse(&delta).unwrap().decode(&mut expected).unwrap();
                let value = cut::read(&mut cutter.codec, &all[place], &stencils[at], &mut cut).unwrap();
                assert!(cut.list == expected && value == sum(&new) - sum(&old), "seed {seed}, stencil {at}");
            }
        }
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
        // With these unchanged bytes at the end, the changes are few enough to be cut as a list.
        const FROZEN_BYTES: usize = 200_000;
        let runs = [4, 2, 1].map(|width| (width, BYTES as usize));
        let lanes = Lanes::from_runs(runs.into_iter().chain([(1, FROZEN_BYTES)]));
        for (seed, level) in (0..20).flat_map(|seed| Level::all().map(move |level| (seed, level))) {
            let (mut random, mut old) = (fastrand::Rng::with_seed(seed), vec![0; 3 * BYTES as usize]);
            random.fill(&mut old);
            let mut new = old.clone();
            (0..old.len() / 25).for_each(|_| new[random.usize(..old.len())] = random.u8(..));
            [&mut old, &mut new].into_iter().for_each(|state| state.extend([0; FROZEN_BYTES]));
            let mut cutter = Cutter::default();
            (cutter.codec, cutter.lists.window.level) = (SectionCodec::at_level(level), level);
            cutter.load(&Delta::parse(&changes::encode(&lanes, &old, &new).unwrap()).unwrap()).unwrap();
            for (width, start) in [(4, 0), (2, BYTES), (1, 2 * BYTES)] {
                let (stencils, mut all) = (random_columns(&mut random, width, start..start + BYTES), vec![]);
                let places = cutter.cut_all(&Vec::from_iter(&stencils), &mut all).unwrap();
                assert!(cutter.lists.table.take_use(), "seed {seed} made no table");
                for (stencil, place) in stencils.iter().zip(places) {
                    let mut alone = Vec::new();
                    cutter.cut(stencil, &mut alone).unwrap();
                    assert!(
                        !cutter.lists.table.take_use() && alone == all[place],
                        "seed {seed}, {stencil:?}"
                    );
                }
            }
        }
    }
}
