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

use reshard_base::Hash;
use reshard_plan::{CellSums, Plan, Seams, Sorting, Sum, chunk_checksum};
use reshard_wire::message::ParcelName;

const PAGE_BYTES: usize = 32 << 10;
/// So many bytes are summed, and then checksummed while they are in the core's cache.
const SUMMED_BYTES: usize = 16 * PAGE_BYTES;
/// It bounds the message that has the sums of a buffer's cells. A parcel with more than its share is checked whole.
const MAX_CELLS: usize = 1 << 20;

/// The sums of the cells of a parcel that has just been verified, if views share it.
pub(crate) fn sum_cells(plan: &Plan, seams: &Seams, name: ParcelName, parcel: &[u8]) -> Option<Vec<Sum>> {
    let sorting = (!seams.is_empty()).then(|| Sorting::new(plan, seams, name.index))?;
    let (count, key) = (sorting.cell_count(), key_of(name, &sorting));
    let is_of_use = sorting.is_shared() && count <= MAX_CELLS / plan.parcel_count() as usize;
    is_of_use.then(|| sorting.sums(parcel, 0..count).into_iter().map(|sum| sum + key).collect())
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
            return self.has_sound_cells(name, bytes, view, (cells, &sums.checked));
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

    /// Whether the cells that a view takes of have the `expected` sums. If those are linear, `checked` gets their total.
    fn has_sound_cells(
        &self,
        name: ParcelName,
        parcel: &[u8],
        view: &Plan,
        (expected, checked): (&[Sum], &OnceLock<Sum>),
    ) -> bool {
        let sorting = Sorting::new(&self.plan, &self.cells.seams, name.index);
        let (cells, key) = (sorting.cells_of(view), key_of(name, &sorting));
        let found = sorting.sums(parcel, cells.iter().copied());
        let is_sound = cells.iter().zip(&found).all(|(&cell, &sum)| expected.get(cell) == Some(&(sum + key)));
        if is_sound && !sorting.is_in_order() {
            _ = checked.set(found.into_iter().sum());
        }
        is_sound
    }
}
