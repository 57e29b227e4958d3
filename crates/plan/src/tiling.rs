//! The box index: how a tensor is cut into cells.

use reshard_base::Result;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{
    codec,
    region::{Dims, Region, Span},
    sweep::Sweep,
};

/// Disjoint cells that cover a tensor, numbered in sorted order. An empty tensor has none.
#[derive(Clone, Debug)]
pub(crate) enum Tiling {
    /// The cut points of each axis, from 0 to its length.
    Grid(Vec<Vec<u64>>),
    Irregular(Sweep),
}

/// A [`Tiling`] as it is stored.
#[derive(PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum TilingRecord {
    /// The cells' lengths on each axis, which repeat where cut points wouldn't.
    Grid(Vec<Vec<u64>>),
    Irregular(Vec<Region>),
}

/// Why boxes are not a tiling.
pub(crate) enum Flaw {
    /// The indices of two boxes that share elements.
    Overlap(usize, usize),
    /// An element that no box holds.
    Gap(Dims),
}

impl Tiling {
    /// `cells` are sorted, distinct and fit `shape`.
    pub fn new(shape: &[u64], cells: Vec<Region>) -> Result<Self, Flaw> {
        if let Some(grid) = Self::grid(shape, &cells) {
            return Ok(grid);
        }
        let sweep = Sweep::new(cells);
        for (index, cell) in sweep.boxes().iter().enumerate() {
            if let Some(other) = sweep.overlapping(cell).find(|&other| other != index) {
                return Err(Flaw::Overlap(index, other));
            }
        }
        let whole = Region::whole(shape);
        if sweep.volume_in(&whole) < whole.volume() {
            return Err(Flaw::Gap(first_gap(&sweep, whole)));
        }
        Ok(Self::Irregular(sweep))
    }

    fn grid(shape: &[u64], cells: &[Region]) -> Option<Self> {
        let cuts_on = |(axis, &len): (usize, &u64)| {
            let mut cuts: Vec<_> = cells.iter().map(|cell| cell.0[axis].start).chain([0, len]).collect();
            cuts.sort_unstable();
            cuts.dedup();
            cuts.shrink_to_fit();
            cuts
        };
        let grid = Self::Grid(shape.iter().enumerate().map(cuts_on).collect());
        let same = |(index, cell): (usize, &Region)| grid.cell(index) == *cell;
        (grid.len() == cells.len() && cells.iter().enumerate().all(same)).then_some(grid)
    }

    pub fn len(&self) -> usize {
        match self {
            Self::Grid(cuts) => cuts.iter().map(|cuts| cuts.len() - 1).product(),
            Self::Irregular(sweep) => sweep.boxes().len(),
        }
    }

    pub fn cell(&self, mut index: usize) -> Region {
        match self {
            Self::Grid(cuts) => {
                let span_on = |cuts: &Vec<u64>| {
                    let at = index % (cuts.len() - 1);
                    index /= cuts.len() - 1;
                    Span { start: cuts[at], end: cuts[at + 1] }
                };
                let mut cell: Region = cuts.iter().rev().map(span_on).collect();
                cell.0.reverse();
                cell
            }
            Self::Irregular(sweep) => sweep.boxes()[index].clone(),
        }
    }

    /// The cells that overlap `region`, in order. `region` fits the tensor.
    pub fn overlapping(&self, region: &Region) -> SmallVec<[usize; 4]> {
        match self {
            Self::Grid(cuts) => {
                cuts.iter().zip(&region.0).fold(SmallVec::from_elem(0, 1), |outer, (cuts, span)| {
                    let first = cuts.partition_point(|&cut| cut <= span.start) - 1;
                    let end = cuts.partition_point(|&cut| cut < span.end);
                    let within = |outer: usize| (first..end).map(move |at| outer * (cuts.len() - 1) + at);
                    outer.into_iter().flat_map(within).collect()
                })
            }
            Self::Irregular(sweep) => {
                let mut cells: SmallVec<[usize; 4]> = sweep.overlapping(region).collect();
                cells.sort_unstable();
                cells
            }
        }
    }

    pub fn encode(&self) -> TilingRecord {
        let lengths = |cuts: &Vec<u64>| cuts.windows(2).map(|pair| pair[1] - pair[0]).collect();
        match self {
            Self::Grid(cuts) => TilingRecord::Grid(cuts.iter().map(lengths).collect()),
            Self::Irregular(sweep) => TilingRecord::Irregular(sweep.boxes().to_vec()),
        }
    }

    pub fn decode(shape: &[u64], record: TilingRecord) -> Result<Self> {
        let tiling = match record {
            TilingRecord::Grid(lengths) if lengths.len() == shape.len() => {
                let cuts = lengths.iter().zip(shape).map(|(lengths, &len)| cut_points(lengths, len));
                cuts.collect::<Option<_>>().map(Self::Grid)
            }
            TilingRecord::Irregular(cells) if cells.is_sorted() && cells.iter().all(|c| c.fits(shape)) => {
                Self::new(shape, cells).ok()
            }
            _ => None,
        };
        tiling.ok_or_else(|| codec::damaged("a layout", "a tensor's cells don't tile it"))
    }
}

fn cut_points(lengths: &[u64], total: u64) -> Option<Vec<u64>> {
    let (mut cuts, mut at) = (vec![0], 0u64);
    for &len in lengths {
        at = at.checked_add(len).filter(|_| len > 0)?;
        cuts.push(at);
    }
    (at == total).then_some(cuts)
}

/// Halves `region`, which the boxes don't cover, down to one missing element.
fn first_gap(sweep: &Sweep, mut region: Region) -> Dims {
    for axis in 0..region.dims() {
        while region.0[axis].len() > 1 {
            let Span { start, end } = region.0[axis];
            region.0[axis].end = start.midpoint(end);
            if sweep.volume_in(&region) == region.volume() {
                region.0[axis] = Span { start: start.midpoint(end), end };
            }
        }
    }
    region.0.iter().map(|span| span.start).collect()
}
