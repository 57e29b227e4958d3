//! Finding the bits that have flipped in a staging buffer since its parcels came. See `journal/sums-of-cells.md`.
//!
//! Where several views' bytes lie between each other's, the node sums each cell of a parcel, and a reader checks its own.
//!
//! A reader may also take a few bytes of a parcel at a time. So the first check of a whole parcel also checksums each of its
//! pages, and later checks read only the pages that are used.

use std::{
    ops::Range,
    sync::{Arc, OnceLock},
};

use reshard_base::{Checksum, Hash};
use reshard_plan::{CellSums, Plan, Seams, Sorting, Sum, chunk_checksum};
use reshard_wire::message::ParcelName;

const PAGE_BYTES: usize = 32 << 10;
/// So many bytes are summed, and then checksummed while they are in the core's cache.
const SUMMED_BYTES: usize = 16 * PAGE_BYTES;
/// It bounds the message that has the sums of a buffer's cells. A parcel with more than its share is checked whole.
const MAX_CELLS: usize = 1 << 20;

/// Finds the values of the cells of a parcel that views share, as it arrives.
pub(crate) struct CellSummer<'a> {
    sorting: Sorting<'a>,
    key: Sum,
    /// If the parcel is in order, the checksums of the cells that have come, and that of the start of the next with its bytes.
    ended: Vec<Sum>,
    open: (u64, usize),
}

impl<'a> CellSummer<'a> {
    pub fn new(plan: &'a Plan, seams: &Seams, name: ParcelName) -> Option<Self> {
        let sorting = (!seams.is_empty()).then(|| Sorting::new(plan, seams, name.index))?;
        let is_of_use =
            sorting.is_shared() && sorting.cell_count() <= MAX_CELLS / plan.parcel_count() as usize;
        is_of_use.then(|| Self { key: key_of(name, &sorting), sorting, ended: Vec::new(), open: (0, 0) })
    }

    /// Takes the parcel's next bytes, while they are in the core's cache.
    pub fn add(&mut self, mut piece: &[u8]) {
        while self.sorting.is_in_order() && !piece.is_empty() {
            let (len, (checksum, done)) = (self.sorting.bytes(self.ended.len()) as usize, self.open);
            let part = piece.split_off(..piece.len().min(len - done)).expect("it is no longer");
            self.open = (Checksum::extend(checksum, part), done + part.len());
            if self.open.1 == len {
                self.ended.push(std::mem::take(&mut self.open).0.into());
            }
        }
    }

    /// The values, once the parcel has been verified.
    pub fn finish(mut self, parcel: &[u8]) -> Vec<Sum> {
        let left = self.ended.len()..self.sorting.cell_count();
        self.ended.extend(left.map(|cell| self.sorting.check_value(parcel, cell)));
        self.ended.into_iter().map(|sum| sum + self.key).collect()
    }
}

/// It is added to every cell's sum, so that another version's bytes fail too.
fn key_of(name: ParcelName, sorting: &Sorting<'_>) -> Sum {
    name.checksum(&sorting.order().to_le_bytes()).into()
}

/// What a reader takes of a staging buffer.
#[derive(Clone, Copy)]
pub enum Taken<'a> {
    /// Anything.
    Part,
    /// All of the view with this plan.
    View(&'a Plan),
    /// The same, into arrays that it will sum. See [`Guard::sum_checked`].
    SummedView(&'a Plan),
}

/// A reader's checksums of a staging buffer.
pub struct Guard {
    plan: Arc<Plan>,
    demand: Hash,
    digests: Arc<[Hash]>,
    parcels: Vec<Sums>,
    cells: CellSums,
}

#[derive(Default)]
struct Sums {
    /// What the parcel was given when it was cut.
    whole: u64,
    /// Those of its pages, or `None` if it was damaged before its first check.
    pages: OnceLock<Option<Vec<u64>>>,
    checked: OnceLock<Sum>,
    columns: OnceLock<(Sum, u64)>,
}

impl Guard {
    /// The size of a page.
    pub const PAGE_BYTES: usize = PAGE_BYTES;

    /// `digests` are those of all extents, and `sums` those of the plan's parcels.
    pub fn new(plan: Arc<Plan>, demand: Hash, digests: Arc<[Hash]>, sums: Vec<u64>, cells: CellSums) -> Self {
        let parcels = sums.into_iter().map(|whole| Sums { whole, ..Sums::default() }).collect();
        Self { plan, demand, digests, parcels, cells }
    }

    /// The parcels that these sorted ranges of the buffer lie in, each with runs of its pages. No page comes twice.
    pub fn pages(&self, ranges: &[Range<u64>]) -> Vec<(u32, Vec<Range<usize>>)> {
        let mut found = Vec::<(u32, Vec<Range<usize>>)>::new();
        for &Range { mut start, end } in ranges {
            while start < end {
                let index = self.plan.parcel_at(start);
                let parcel = self.plan.parcel(index);
                let stop = end.min(parcel.offset + u64::from(parcel.len));
                let [first, last] = [start, stop - 1].map(|at| (at - parcel.offset) as usize / PAGE_BYTES);
                if found.last().is_none_or(|(other, _)| *other != index) {
                    found.push((index, Vec::new()));
                }
                let (_, runs) = found.last_mut().expect("it was just added");
                match runs.last_mut() {
                    Some(run) if run.end >= first => run.end = last + 1,
                    _ => runs.push(first..last + 1),
                }
                start = stop;
            }
        }
        found
    }

    /// What sound bytes of a parcel add to its extent's sum, if a check has found that. They include all that the view takes.
    /// So arrays whose piece has the sum of all its parcels were copied from sound bytes, and no further check is needed.
    pub fn sum_checked(&self, index: u32) -> Option<Sum> {
        self.parcels.get(index as usize)?.checked.get().copied()
    }

    /// If the parcel has columns that were cut apart, the sum and the bytes of those that the view takes anything of.
    pub fn sum_of_columns(&self, index: u32) -> Option<(Sum, u64)> {
        self.parcels.get(index as usize)?.columns.get().copied()
    }

    /// Whether what is `taken` of a parcel, which lies in these `runs` of its pages, is as it was cut.
    pub fn is_sound(&self, buffer: &[u8], index: u32, runs: &[Range<usize>], taken: Taken<'_>) -> bool {
        let parcel = self.plan.parcel(index);
        let (Some(sums), Some(&digest)) =
            (self.parcels.get(index as usize), self.digests.get(parcel.extent as usize))
        else {
            return false;
        };
        let name = ParcelName { digest, demand: self.demand, order: self.plan.order(), index };
        let bytes = &buffer[parcel.offset as usize..][..parcel.len as usize];
        if let (Taken::View(view) | Taken::SummedView(view), Some(cells)) =
            (taken, self.cells.parcels.get(&index))
        {
            let will_be_summed = matches!(taken, Taken::SummedView(_));
            return self.has_sound_cells(name, bytes, (view, will_be_summed), (cells, sums));
        }
        let mut is_first = false;
        let pages = sums.pages.get_or_init(|| {
            is_first = true;
            let (mut found, mut pages) = (name.begin_checksum(), Vec::new());
            // A page's own checksum and its sum come first, so that the parcel's checksum vouches for them.
            let mut add = |bytes: &[u8]| {
                pages.extend(
                    bytes.chunks(PAGE_BYTES).map(|page| (chunk_checksum(page), found.update(page)).0),
                );
            };
            let takes_all = runs.first() == Some(&(0..bytes.len().div_ceil(PAGE_BYTES)));
            let sum = match taken {
                Taken::SummedView(_) if takes_all => {
                    Some(self.plan.sum_parcel(index, buffer, SUMMED_BYTES, add))
                }
                _ => {
                    add(bytes);
                    None
                }
            };
            (found.finish() == sums.whole).then(|| {
                sum.inspect(|sum| _ = sums.checked.set(*sum));
                pages
            })
        });
        let Some(pages) = pages else { return false };
        let is_right = |run: &Range<usize>| {
            let found = bytes[run.start * PAGE_BYTES..].chunks(PAGE_BYTES);
            found.zip(&pages[run.clone()]).all(|(page, sum)| chunk_checksum(page) == *sum)
        };
        is_first || runs.iter().all(is_right)
    }

    /// Whether the cells that a view takes of have the `expected` values. It notes their total in `sums`.
    fn has_sound_cells(
        &self,
        name: ParcelName,
        parcel: &[u8],
        (view, will_be_summed): (&Plan, bool),
        (expected, sums): (&[Sum], &Sums),
    ) -> bool {
        let sorting = Sorting::new(&self.plan, &self.cells.seams, name.index);
        let (key, sums_columns) = (key_of(name, &sorting), will_be_summed && sorting.is_in_order());
        let (mut total, mut bytes) = (Sum::default(), 0);
        for cell in sorting.cells_of(view) {
            // The sum comes first, so that the checksum vouches for it.
            let sum = sums_columns.then(|| sorting.sum(parcel, cell));
            let found = sorting.check_value(parcel, cell);
            if expected.get(cell) != Some(&(found + key)) {
                return false;
            }
            (total, bytes) = (total + sum.unwrap_or(found), bytes + sorting.bytes(cell));
        }
        if sums_columns {
            _ = sums.columns.set((total, bytes));
        } else if !sorting.is_in_order() {
            _ = sums.checked.set(total);
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use reshard_plan::{DType, Declaration, Demand, Layout, Shard};

    use super::*;

    #[test]
    fn narrow_columns_are_checked_and_summed_where_they_are_staged() {
        let (shape, names) = ([3, 96], ["a", "b", "c", "d"]);
        let whole = names.map(|name| Shard::whole(name, DType::U8, &shape));
        let layout = Layout::seal(&[Declaration::new(&whole, &[], 1).unwrap()]).unwrap();
        let extent = Vec::from_iter((0..251).cycle().take(layout.bytes() as usize));
        for taken in [&names[..], &["a", "c", "d"]] {
            let part = |name, start| Shard::part(name, DType::U8, &shape, &[0, start], &[3, 32]);
            let views =
                [0, 32].map(|at| Demand::of(&Vec::from_iter(taken.iter().map(|it| part(*it, at)))).unwrap());
            let (demand, seams) = (Demand::of_host(&views), Seams::of(&layout, &views));
            let plan = Arc::new(Plan::new(&layout, &demand));
            let mut staged = vec![0; plan.bytes() as usize];
            plan.gather(0).pack(&extent, 0, &mut staged);
            let name =
                ParcelName { digest: Hash::of(b"one"), demand: demand.hash(), order: plan.order(), index: 0 };
            let mut summer = CellSummer::new(&plan, &seams, name).unwrap();
            staged.chunks(100).for_each(|piece| summer.add(piece));
            let cells = CellSums { parcels: [(0, summer.finish(&staged))].into(), seams };

            *staged.last_mut().unwrap() ^= 1;
            let found = views.each_ref().map(|view| {
                let (own, sums) = (Plan::new(&layout, view), vec![0]);
                let guard = Guard::new(plan.clone(), name.demand, [name.digest].into(), sums, cells.clone());
                (guard.is_sound(&staged, 0, &[], Taken::SummedView(&own)), guard.sum_of_columns(0))
            });
            let first = Plan::new(&layout, &views[0]).stencil(&layout, 0).unwrap();
            assert_eq!(found, [(true, Some((first.sum_in(&extent), first.bytes()))), (false, None)]);
        }
    }
}
