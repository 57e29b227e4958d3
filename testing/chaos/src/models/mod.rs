//! The models that the load publishes, and their bytes.

mod steps;

use std::ops::Range;

use reshard_client::{DType, Durability, Shard};
use serde::{Deserialize, Serialize};
use steps::{Weights, mix};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Model {
    /// Steady, and mostly sparse.
    Policy,
    /// Small and fast. Only holds and pins keep more than its newest version.
    Value,
    /// Slow, with extents of several chunks.
    Large,
    /// Its durability keeps changing. Overlapping faults may lose a version that is in memory only.
    Scratch,
    /// Its ranks outlive their writer groups: they recover from a failed publish by opening again.
    Adapter,
}

pub struct Spec {
    pub name: &'static str,
    pub retain: u32,
    /// What it starts with.
    pub durability: Durability,
    /// The mean pause between publishes.
    pub pause_ms: u64,
    /// In the launches that have dense steps, one step in this many is.
    dense_every: u32,
    rows: u64,
}

struct Tensor {
    name: &'static str,
    dtype: DType,
    rows: u64,
    columns: u64,
}

/// Indices into [`Model::tensors`].
const FROZEN: usize = 2;
const REPLICATED: usize = 3;
const HOT: usize = 4;

/// One publish: the `step`-th of a launch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Edition {
    pub launch: u64,
    pub step: u32,
}

/// A box of one tensor.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Region {
    pub tensor: usize,
    pub rows: Range<u64>,
    pub columns: Range<u64>,
}

/// The same piece of every tensor.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Cut {
    /// Bit k is set if tensor k is cut by columns, not by rows.
    pub by_columns: u8,
    pub piece: u32,
    pub pieces: u32,
}

impl Model {
    pub const ALL: [Self; 5] = [Self::Policy, Self::Value, Self::Large, Self::Scratch, Self::Adapter];

    pub fn spec(self) -> Spec {
        let (name, retain, durability, pause_ms, dense_every, rows) = match self {
            Self::Policy => ("chaos-policy", 3, Durability::Disk, 200, 11, 1021),
            Self::Value => ("chaos-value", 1, Durability::Disk, 60, 1, 101),
            Self::Large => ("chaos-large", 4, Durability::Disk, 1200, 5, 4099),
            Self::Scratch => ("chaos-scratch", 2, Durability::Memory, 300, 7, 307),
            Self::Adapter => ("chaos-adapter", 2, Durability::Disk, 250, 1, 53),
        };
        Spec { name, retain, durability, pause_ms, dense_every, rows }
    }

    pub fn name(self) -> &'static str {
        self.spec().name
    }

    fn tensors(self) -> [Tensor; 5] {
        let rows = self.spec().rows;
        [
            ("up", DType::BF16, rows, 602),
            ("down", DType::F32, 211, rows),
            ("frozen", DType::BF16, rows, 67),
            ("norm", DType::F32, 5, 97),
            ("gate", DType::F8E4M3, rows, 131),
        ]
        .map(|(name, dtype, rows, columns)| Tensor { name, dtype, rows, columns })
    }

    pub fn whole(self) -> Vec<Region> {
        self.regions(Cut { by_columns: 0, piece: 0, pieces: 1 })
    }

    pub fn regions(self, cut: Cut) -> Vec<Region> {
        let piece = |len: u64| {
            let edge = |at: u32| len * u64::from(at) / u64::from(cut.pieces);
            edge(cut.piece)..edge(cut.piece + 1)
        };
        let region = |(tensor, Tensor { rows, columns, .. })| match cut.by_columns >> tensor & 1 {
            // Replicas that differ would reveal ranks that are out of step.
            _ if tensor == REPLICATED && self != Self::Adapter => {
                Region { tensor, rows: 0..rows, columns: 0..columns }
            }
            0 => Region { tensor, rows: piece(rows), columns: 0..columns },
            _ => Region { tensor, rows: 0..rows, columns: piece(columns) },
        };
        self.tensors().into_iter().enumerate().map(region).collect()
    }

    pub fn random_region(self, random: &mut fastrand::Rng) -> Region {
        let Region { tensor, rows, columns } = random.choice(self.whole()).expect("a model has tensors");
        let mut within = |len: u64| {
            let start = random.u64(..len);
            start..random.u64(start + 1..=len)
        };
        Region { tensor, rows: within(rows.end), columns: within(columns.end) }
    }

    pub fn has(self, region: &Region) -> bool {
        let fits = |range: &Range<u64>, len: u64| range.start < range.end && range.end <= len;
        let tensors = self.tensors();
        let tensor = tensors.get(region.tensor);
        tensor.is_some_and(|it| fits(&region.rows, it.rows) && fits(&region.columns, it.columns))
    }

    pub fn shard(self, Region { tensor, rows, columns }: &Region) -> Shard {
        let it = &self.tensors()[*tensor];
        let size = [rows.end - rows.start, columns.end - columns.start];
        Shard::part(it.name, it.dtype, &[it.rows, it.columns], &[rows.start, columns.start], &size)
    }

    pub fn shards(self, regions: &[Region]) -> Vec<Shard> {
        regions.iter().map(|region| self.shard(region)).collect()
    }

    pub fn buffers(self, regions: &[Region]) -> Vec<Vec<u8>> {
        regions.iter().map(|region| vec![0; self.shard(region).bytes() as usize]).collect()
    }

    /// The bytes that `edition` writes to `region`, row-major.
    pub fn bytes(self, edition: Edition, region: &Region) -> Vec<u8> {
        let mut bytes = vec![0; self.shard(region).bytes() as usize];
        self.fill(edition, region, &mut bytes);
        bytes
    }

    pub fn fill(self, edition: Edition, region: &Region, bytes: &mut [u8]) {
        let tensor = &self.tensors()[region.tensor];
        let step = if region.tensor == FROZEN { 0 } else { edition.step };
        let weights = Weights::new(self, region.tensor, Edition { step, ..edition });
        let row_bytes = (region.columns.end - region.columns.start) as usize * tensor.dtype.size();
        for (row, bytes) in region.rows.clone().zip(bytes.chunks_exact_mut(row_bytes)) {
            let first = (row * tensor.columns + region.columns.start) as u32;
            match tensor.dtype.size() {
                1 => fill_row::<1>(&weights, first, bytes),
                2 => fill_row::<2>(&weights, first, bytes),
                _ => fill_row::<4>(&weights, first, bytes),
            }
        }
    }
}

/// `first` is the index of the row's first element.
fn fill_row<const SIZE: usize>(weights: &Weights, first: u32, bytes: &mut [u8]) {
    for (at, element) in bytes.as_chunks_mut::<SIZE>().0.iter_mut().enumerate() {
        element.copy_from_slice(&weights.element(first.wrapping_add(at as u32)).to_le_bytes()[..SIZE]);
    }
}

/// A sum over bytes that ignores their order, and zeros. The tallies of a version's extents add up to that of its
/// tensors, however they were cut and packed, so a version can be found on the disks by content.
pub fn tally(bytes: &[u8]) -> u64 {
    let terms: [u64; 256] = std::array::from_fn(|byte| u64::from(mix(byte as u32)).pow(2));
    bytes.iter().map(|byte| terms[usize::from(*byte)]).fold(0, u64::wrapping_add)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_pieces_of_any_cut_tally_to_the_whole() {
        let (model, edition) = (Model::Value, Edition { launch: 7, step: 2 });
        let sum = |regions: Vec<Region>| {
            let split = regions.iter().filter(|region| region.tensor != REPLICATED);
            split.map(|region| tally(&model.bytes(edition, region))).fold(0, u64::wrapping_add)
        };
        let pieces = (0..3).flat_map(|piece| model.regions(Cut { by_columns: 0b10011, piece, pieces: 3 }));
        assert_eq!(sum(pieces.collect()), sum(model.whole()));
    }
}
