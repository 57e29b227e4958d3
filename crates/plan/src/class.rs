//! Tensors that are cut and held alike.

use std::ops::Range;

use reshard_base::Result;
use serde::{Deserialize, Serialize};

use crate::{
    DType, codec,
    region::Dims,
    shard,
    tiling::{Tiling, TilingRecord},
};

/// Tensors, its *members*, with the same dtype, shape, cells and holders.
///
/// The members are divided evenly into *parts*, so that the holders of a cell can share it. A *block* is
/// one cell of one part's members. It has one owner, in whose snapshot it is a row-major array with the
/// member as its first axis.
#[derive(Debug)]
pub(crate) struct Class {
    pub dtype: DType,
    pub shape: Dims,
    pub tiling: Tiling,
    /// The cells that several ranks hold, in order.
    pub replicas: Vec<Replica>,
    pub members: u32,
    pub parts: u32,
    /// By cell, then by part.
    pub owners: Vec<u32>,
    /// Where each block starts in its owner's snapshot.
    pub offsets: Vec<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Replica {
    pub cell: u32,
    pub ranks: Vec<u32>,
}

/// A [`Class`] as it is stored.
#[derive(PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct ClassRecord {
    dtype: DType,
    shape: Dims,
    tiling: TilingRecord,
    replicas: Vec<Replica>,
    parts: u32,
    /// The step from each owner to the next, which repeats where the ranks wouldn't.
    owner_steps: Vec<i32>,
}

impl Class {
    pub fn block(&self, cell: usize, part: u32) -> usize {
        cell * self.parts as usize + part as usize
    }

    pub fn members_of(&self, part: u32) -> Range<u32> {
        let start =
            |part: u32| (u64::from(part) * u64::from(self.members)).div_ceil(self.parts.into()) as u32;
        start(part)..start(part + 1)
    }

    pub fn part_of(&self, member: u32) -> u32 {
        (u64::from(member) * u64::from(self.parts) / u64::from(self.members)) as u32
    }

    /// The bytes of one member in one cell.
    pub fn cell_bytes(&self, cell: usize) -> u64 {
        self.tiling.cell(cell).volume() * self.dtype.bytes()
    }

    /// The bytes of each block, in order.
    pub fn block_bytes(&self) -> impl Iterator<Item = u64> {
        (0..self.tiling.len()).flat_map(move |cell| {
            let bytes = self.cell_bytes(cell);
            (0..self.parts).map(move |part| bytes.saturating_mul(self.members_of(part).len() as u64))
        })
    }

    pub fn replica(&self, cell: usize) -> Option<&Replica> {
        let at = self.replicas.binary_search_by_key(&cell, |replica| replica.cell as usize).ok()?;
        Some(&self.replicas[at])
    }

    pub fn encode(&self) -> ClassRecord {
        let before = std::iter::once(&0).chain(&self.owners);
        ClassRecord {
            dtype: self.dtype,
            shape: self.shape.clone(),
            tiling: self.tiling.encode(),
            replicas: self.replicas.clone(),
            parts: self.parts,
            owner_steps: self.owners.iter().zip(before).map(|(&now, &was)| now as i32 - was as i32).collect(),
        }
    }

    /// Checks a record. The layout fills in `offsets`.
    pub fn decode(record: ClassRecord, members: u32, world_size: u32) -> Result<Self> {
        let ClassRecord { dtype, shape, tiling, replicas, parts, owner_steps } = record;
        let ensure = |sound, flaw| codec::ensure(sound, "a layout", flaw);
        shard::check_shape(&shape, dtype)?;
        let tiling = Tiling::decode(&shape, tiling)?;
        let blocks = tiling.len().checked_mul(parts as usize);
        ensure((1..=members).contains(&parts) && blocks == Some(owner_steps.len()), "a box has no owner")?;
        let mut owner = 0u32;
        let next_owner = |&step: &i32| {
            owner = owner.wrapping_add_signed(step);
            owner
        };
        let owners: Vec<_> = owner_steps.iter().map(next_owner).collect();
        let mut ranks = owners.iter().chain(replicas.iter().flat_map(|replica| &replica.ranks));
        ensure(ranks.all(|&rank| rank < world_size), "a rank is out of range")?;
        let sound = |replica: &Replica| {
            (replica.cell as usize) < tiling.len()
                && replica.ranks.len() > 1
                && replica.ranks.is_sorted_by(|a, b| a < b)
        };
        let sorted = replicas.is_sorted_by(|a, b| a.cell < b.cell);
        ensure(sorted && replicas.iter().all(sound), "its replicas are wrong")?;
        Ok(Self { dtype, shape, tiling, replicas, members, parts, owners, offsets: Vec::new() })
    }
}
