//! Checksums of the boxes that several ranks hold, of which only one rank's bytes are stored.
//!
//! A box's checksum is taken of its linear sum, since a device can take that too.

use reshard_base::{Hash, Result, checksum, encode};

use crate::{
    DType, Sources, Sum,
    class::Replica,
    kernel::{Forms, Held},
    region,
    transfer::{Batch, Bundle, Member},
};

/// A box that needs packing for its checksum goes through a buffer that stays in the cache.
const SUM_BUFFER_BYTES: u64 = 128 << 10;

/// One rank's checksums of the boxes that other ranks hold too.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ReplicaSums {
    /// All of them in one number, for [`Self::agree`].
    ///
    /// Each holder of a cell adds the hash of its checksums, except the first, which takes its own away once
    /// for each of the others. So all ranks' numbers add up to zero if the replicas are equal, and telling
    /// that takes no layout.
    pub balance: u64,
    /// One for each box, for [`Layout::check_replicas`](crate::Layout::check_replicas).
    pub boxes: Vec<u32>,
}

impl ReplicaSums {
    /// Whether all replicas are equal, given the balance of every rank.
    pub fn agree(balances: impl IntoIterator<Item = u64>) -> bool {
        balances.into_iter().fold(0, u64::wrapping_add) == 0
    }
}

/// A shard that other ranks hold too.
#[derive(Debug)]
pub(crate) struct Shared {
    pub shard: u32,
    pub stored_dtype: DType,
    /// Where it starts in the snapshot, if this rank stores it.
    pub packed: Option<u64>,
}

impl Shared {
    /// The length of its stored form.
    pub fn bytes(&self, forms: &Forms) -> u64 {
        forms.get(self.shard).size.iter().product::<u64>() * self.stored_dtype.bytes()
    }
}

/// One cell of every member of a class. Those boxes have the same holders.
#[derive(Debug)]
struct Cell {
    /// The class, and the cell in it.
    id: (u32, u32),
    /// How often it counts in this rank's balance.
    weight: i64,
    shards: Vec<Shared>,
}

/// A rank's replicated boxes, in the order of class, cell and member.
#[derive(Debug, Default)]
pub(crate) struct Replicas(Vec<Cell>);

impl Replicas {
    pub fn push(&mut self, class: u32, replica: &Replica, rank: u32, shared: Shared) {
        let id = (class, replica.cell);
        match self.0.last_mut().filter(|cell| cell.id == id) {
            Some(cell) => cell.shards.push(shared),
            None => {
                let weight = if replica.ranks[0] == rank { 1 - replica.ranks.len() as i64 } else { 1 };
                self.0.push(Cell { id, weight, shards: vec![shared] });
            }
        }
    }

    pub fn all(&self) -> impl Iterator<Item = &Shared> {
        self.0.iter().flat_map(|cell| &cell.shards)
    }

    pub fn sums(&self, forms: &Forms, sources: &Sources<'_>, snapshot: &[&[u8]]) -> Result<ReplicaSums> {
        if self.0.is_empty() {
            return Ok(ReplicaSums::default());
        }
        forms.check(&sources.0)?;
        let mut summer = Summer { arrays: sources.held(forms), snapshot, buffer: Vec::new() };
        Ok(self.join(self.all().map(|shared| summer.sum(shared))))
    }

    /// Takes the sum of each box, in order.
    pub fn join(&self, mut boxes: impl Iterator<Item = Sum>) -> ReplicaSums {
        let mut sums = ReplicaSums::default();
        for cell in &self.0 {
            let start = sums.boxes.len();
            sums.boxes.extend(
                boxes
                    .by_ref()
                    .take(cell.shards.len())
                    .map(|sum| checksum(&u64::from(sum).to_le_bytes()) as u32),
            );
            // Sums are linear, so differences in two places could cancel without a real hash.
            let hash = Hash::of(&encode(&(cell.id, &sums.boxes[start..])));
            let term = checksum(&encode(&hash)).wrapping_mul(cell.weight.cast_unsigned());
            sums.balance = sums.balance.wrapping_add(term);
        }
        sums
    }
}

/// The sum of bytes that come in parts, however many they are.
#[derive(Default)]
struct RunningSum {
    sum: Sum,
    len: u64,
}

impl RunningSum {
    fn update(&mut self, bytes: &[u8]) -> Sum {
        for part in bytes.chunks(crate::MAX_EXTENT_BYTES) {
            self.sum += Sum::of_bytes(part, 0).moved_by(self.len);
            self.len += part.len() as u64;
        }
        self.sum
    }
}

/// Checksums the stored form of boxes, from arrays that have passed [`Forms::check`].
struct Summer<'a> {
    arrays: Held<'a>,
    snapshot: &'a [&'a [u8]],
    buffer: Vec<u8>,
}

impl Summer<'_> {
    /// A box is copied only if its stored form exists nowhere yet.
    fn sum(&mut self, shared @ &Shared { shard, stored_dtype, packed }: &Shared) -> Sum {
        let form = self.arrays.forms.get(shard);
        let len = shared.bytes(self.arrays.forms) as usize;
        if let Some(start) = packed {
            return self.sum_of_snapshot(start as usize, len);
        }
        match self.arrays.row_major(shard) {
            Some(bytes) if form.dtype == stored_dtype => RunningSum::default().update(bytes),
            _ => self.pack_and_sum(shard, stored_dtype),
        }
    }

    fn sum_of_snapshot(&self, mut start: usize, len: usize) -> Sum {
        let (part_len, end, mut sum) = (self.snapshot[0].len(), start + len, RunningSum::default());
        while start < end {
            let bytes = &self.snapshot[start / part_len][start % part_len..];
            let taken = (part_len - start % part_len).min(end - start);
            sum.update(&bytes[..taken]);
            start += taken;
        }
        sum.sum
    }

    fn pack_and_sum(&mut self, shard: u32, stored_dtype: DType) -> Sum {
        self.buffer.resize(SUM_BUFFER_BYTES as usize, 0);
        // The extra axis gives a scalar one to be split along.
        let mut size = self.arrays.forms.get(shard).size.clone();
        size.insert(0, 1);
        let (elements, step) = (size.iter().product(), SUM_BUFFER_BYTES / stored_dtype.bytes());
        let bundle = Bundle { stored_dtype, members: vec![Member { position: 0, shard }], batches: vec![] };
        let mut sum = RunningSum::default();
        for start in (0..elements).step_by(step as usize) {
            region::split_range(&size, start..(start + step).min(elements), |origin, size| {
                let batch = Batch::dense(1, &origin[1..], &size[1..], stored_dtype, 0);
                bundle.pack(&batch, self.arrays, &mut self.buffer);
                sum.update(&self.buffer[..batch.cut.position_stride as usize]);
            });
        }
        sum.sum
    }
}
