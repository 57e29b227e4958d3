//! A parcel's cells, each of which a reader takes or leaves. A spill file is sorted by them, and in memory each has a sum.
//! See `journal/sorted-spills.md` and `journal/sums-of-cells.md`.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use reshard_base::{checksum, encode};
use serde::{Deserialize, Serialize};

use crate::{
    Demand, Layout, Plan, Sum,
    kernel::Buffer,
    region::{Region, Span},
    selection,
    slab::{Slab, copy_common},
};

/// It bounds the message that has them. Without a seam, readers only read more of their neighbours' bytes.
const MAX_SEAMS: usize = 1 << 16;
/// A slab may be cut into this many cells, or into one for each [`BYTES_PER_CELL`]. Otherwise it stays whole.
const CELLS_PER_SLAB: u64 = 64;
const BYTES_PER_CELL: u64 = 1 << 10;
/// A view with more slabs than this in one block takes all of the block's cells, and doesn't compare them.
const MAX_COMPARED: usize = 256;

/// The places where a host's views begin or end: each is a class of tensors, an axis, and an index on that.
/// Any set of them gives a valid order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seams(BTreeSet<(u32, u8, u64)>);

/// The sums by which a host's readers each check their own bytes of a staging buffer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CellSums {
    /// What makes the cells.
    pub seams: Seams,
    /// For each parcel that the seams cut, one for each of its cells.
    pub parcels: BTreeMap<u32, Vec<Sum>>,
}

impl Seams {
    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Those of these views.
    pub fn of(layout: &Layout, views: &[Demand]) -> Self {
        let mut seams = BTreeSet::new();
        for group in views.iter().flat_map(|view| selection::group(layout, view, false)) {
            let shape = &layout.class(group.class).shape;
            for (axis, span) in group.boxes.boxes().iter().flat_map(|region| region.0.iter().enumerate()) {
                let inner = [span.start, span.end].into_iter().filter(|at| (1..shape[axis]).contains(at));
                seams.extend(inner.map(|at| (group.class, axis as u8, at)).take(MAX_SEAMS - seams.len()));
            }
        }
        Self(seams)
    }

    /// The boxes into which they cut a slab's region.
    fn cut(&self, class: u32, slab: &Slab<'_>) -> Vec<Region> {
        let limit = CELLS_PER_SLAB.max(slab.bytes() / BYTES_PER_CELL) as usize;
        let mut cells = vec![Region::default()];
        for (span, axis) in slab.region.0.iter().zip(0..) {
            let inner = self.0.range((class, axis, span.start + 1)..(class, axis, span.end)).take(limit);
            let edges =
                Vec::from_iter([span.start].into_iter().chain(inner.map(|it| it.2)).chain([span.end]));
            if cells.len() * (edges.len() - 1) > limit {
                return vec![slab.region.clone()];
            }
            let extend = |cell: &Region, pair: &[u64]| {
                cell.0.iter().copied().chain([Span { start: pair[0], end: pair[1] }]).collect()
            };
            cells =
                cells.iter().flat_map(|cell| edges.windows(2).map(move |pair| extend(cell, pair))).collect();
        }
        cells
    }
}

/// One parcel's slabs, cut at the seams into *cells*, each of which is unbroken in the sorted parcel.
pub struct Sorting<'a> {
    /// They are placed from the parcel's start.
    slabs: Vec<Slab<'a>>,
    /// Each with the number of its slab. They are placed in the sorted parcel, and in that order.
    cells: Vec<(usize, Slab<'a>)>,
    is_in_order: bool,
    order: u64,
    extent: u32,
    extent_offset: u64,
}

impl<'a> Sorting<'a> {
    /// # Panics
    /// If `index` is not below [`Plan::parcel_count`].
    pub fn new(plan: &'a Plan, seams: &Seams, index: u32) -> Self {
        let parcel = plan.parcel(index);
        let mut slabs = plan.slabs(parcel.offset..parcel.offset + u64::from(parcel.len));
        slabs.iter_mut().for_each(|slab| slab.staged -= parcel.offset);
        let mut regions = Vec::new();
        for (number, slab) in slabs.iter().enumerate() {
            let cut = seams.cut(plan.selection.groups[slab.take.group as usize].class, slab);
            regions.extend(cut.into_iter().enumerate().map(|(place, region)| (place, number, region)));
        }
        // A tensor-parallel rank takes the same cell of each slab.
        regions.sort_unstable_by_key(|&(place, number, _)| (place, number));
        let (order, mut end) = (checksum(&encode(&regions)), 0);
        let place = |(_, number, region): (usize, usize, Region)| {
            let cell = Slab { region, staged: end, ..slabs[number].clone() };
            end += cell.bytes();
            (number, cell)
        };
        let cells: Vec<_> = regions.into_iter().map(place).collect();
        assert_eq!(end, u64::from(parcel.len), "the cells make up the parcel");
        let (extent, extent_offset) = (parcel.extent, plan.extent_offset(index));
        Self { is_in_order: cells.len() == slabs.len(), slabs, cells, order, extent, extent_offset }
    }

    /// Names the sorted order, so that a build that sorts otherwise can tell.
    pub fn order(&self) -> u64 {
        self.order
    }

    /// Whether sorting moves no byte.
    pub fn is_in_order(&self) -> bool {
        self.is_in_order
    }

    /// The number of cells.
    pub fn cell_count(&self) -> usize {
        self.cells.len()
    }

    /// Whether several views seem to take different cells: the seams cut it, or its slabs are columns that the stores have
    /// [cut apart](Demand::of_host).
    pub fn is_shared(&self) -> bool {
        let differ = |pair: &[Slab<'_>]| {
            pair[0].take.group == pair[1].take.group && pair[0].take.wanted_box != pair[1].take.wanted_box
        };
        !self.is_in_order || self.slabs.windows(2).any(differ)
    }

    /// What a cell adds to the extent's sum, as it lies in the unsorted parcel.
    pub fn sum(&self, parcel: &[u8], cell: usize) -> Sum {
        let (number, cell) = &self.cells[cell];
        self.slabs[*number].sum(&cell.region, parcel, self.extent_offset)
    }

    /// The value by which a cell is checked. That is its [sum](Self::sum), unless the parcel is in order. Each cell is
    /// then unbroken, and gets its checksum, which is quicker.
    pub fn check_value(&self, parcel: &[u8], cell: usize) -> Sum {
        match self.is_in_order {
            true => {
                checksum(&parcel[self.cells[cell].1.staged as usize..][..self.bytes(cell) as usize]).into()
            }
            false => self.sum(parcel, cell),
        }
    }

    /// The bytes of a cell.
    pub fn bytes(&self, cell: usize) -> u64 {
        self.cells[cell].1.bytes()
    }

    /// The numbers of the cells of which a view with this plan takes anything.
    pub fn cells_of(&self, view: &Plan) -> Vec<usize> {
        let wanted = self.slabs_of(view);
        let is_taken = |&number: &usize| {
            let cell = &self.cells[number].1;
            let takes = |slab: &Slab<'_>| {
                slab.region.overlaps(&cell.region)
                    && cell.members.iter().any(|member| slab.members.binary_search(member).is_ok())
            };
            let wanted = in_block_of(cell, &wanted);
            wanted.len() > MAX_COMPARED || wanted.iter().any(takes)
        };
        (0..self.cells.len()).filter(is_taken).collect()
    }

    /// Those that a view with this plan has in the parcel's extent.
    fn slabs_of<'v>(&self, view: &'v Plan) -> Vec<Slab<'v>> {
        let parcels = view.parcels_of(self.extent);
        if parcels.is_empty() {
            return Vec::new();
        }
        let (first, last) = (view.parcel(parcels.start), view.parcel(parcels.end - 1));
        view.slabs(first.offset..last.offset + u64::from(last.len))
    }

    /// Leaves out the cells, and the tensors in them, of which a view with this plan takes nothing.
    pub fn narrow_to(&mut self, view: &Plan) {
        let wanted = self.slabs_of(view);
        for (number, cell) in std::mem::take(&mut self.cells) {
            let wanted = in_block_of(&cell, &wanted);
            let is_wanted = |member| {
                let takes = |slab: &Slab<'_>| {
                    slab.region.overlaps(&cell.region) && slab.members.binary_search(member).is_ok()
                };
                wanted.len() > MAX_COMPARED || wanted.iter().any(takes)
            };
            let mut start = 0;
            for run in Vec::from_iter(cell.members.iter().map(is_wanted)).chunk_by(bool::eq) {
                if run[0] {
                    self.cells.push((number, cell.of_tensors(start..start + run.len())));
                }
                start += run.len();
            }
        }
    }

    /// Where the cells lie in the sorted parcel, in order.
    pub fn ranges(&self) -> impl Iterator<Item = Range<usize>> {
        self.cells.iter().map(|(_, cell)| cell.staged as usize..(cell.staged + cell.bytes()) as usize)
    }

    /// Copies the cells from the parcel to their sorted places.
    pub fn sort(&self, parcel: &[u8], sorted: &mut [u8]) {
        let (source, target) = ((Buffer::of(parcel), 0), (Buffer::of_mut(sorted), 0));
        for (number, cell) in &self.cells {
            copy_common(&self.slabs[*number], cell, source, target);
        }
    }

    /// Copies the cells back, and leaves the rest of the parcel as it is.
    pub fn unsort(&self, sorted: &[u8], parcel: &mut [u8]) {
        let (source, target) = ((Buffer::of(sorted), 0), (Buffer::of_mut(parcel), 0));
        for (number, cell) in &self.cells {
            copy_common(cell, &self.slabs[*number], source, target);
        }
    }
}

/// An extent's slabs are in the order of their blocks.
fn in_block_of<'s, 'v>(cell: &Slab<'_>, slabs: &'s [Slab<'v>]) -> &'s [Slab<'v>] {
    let block = cell.take.block_offset;
    let slabs = &slabs[slabs.partition_point(|slab| slab.take.block_offset < block)..];
    &slabs[..slabs.partition_point(|slab| slab.take.block_offset == block)]
}
