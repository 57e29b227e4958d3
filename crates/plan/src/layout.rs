//! A model's tensors, and where their bytes are.

use std::{cmp::Reverse, fmt, ops::Range};

use reshard_base::{Error, Hash, Result};
use serde::{Deserialize, Serialize};

use crate::{
    DType, Declaration, MAX_EXTENT_BYTES, MAX_EXTENTS, MAX_MODEL_BYTES,
    class::{Class, ClassRecord},
    codec, declaration,
    names::{FrontCoded, Names},
    seal,
};

const WHAT: &str = "a layout";
/// Extents start on cache lines, and so on elements.
const EXTENT_ALIGNMENT: u64 = 64;

/// The tensors of a model, and which writer rank owns which boxes. Immutable, and named by its hash.
pub struct Layout {
    encoded: Vec<u8>,
    hash: Hash,
    pub(crate) names: Names,
    /// One for each name. An alias has its target's.
    pub(crate) slots: Vec<Slot>,
    /// The indices of each alias and its target, in order.
    aliases: Vec<(u32, u32)>,
    pub(crate) classes: Vec<Class>,
    pub(crate) snapshots: Vec<Snapshot>,
}

/// A [`Layout`] as it is stored.
#[derive(Serialize, Deserialize)]
pub(crate) struct LayoutRecord {
    pub world_size: u32,
    pub extent_bytes: u64,
    pub names: FrontCoded,
    /// The class of each name that is no alias.
    pub tensors: Vec<u32>,
    pub aliases: Vec<(u32, u32)>,
    pub classes: Vec<ClassRecord>,
}

/// A tensor's place in its class.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Slot {
    pub class: u32,
    pub member: u32,
}

/// The blocks that one rank owns, end to end, and their cut into extents.
pub(crate) struct Snapshot {
    pub bytes: u64,
    pub extents: Range<u32>,
    /// The length of every extent but the last.
    pub extent_bytes: u64,
    pub width_ends: WidthEnds,
}

/// Where a snapshot's elements of at least 4 bytes end, and where those of at least 2 do.
pub(crate) type WidthEnds = [u64; 2];

/// A tensor or an alias in a [`Layout`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TensorInfo<'a> {
    /// Its name.
    pub name: &'a str,
    /// The stored dtype.
    pub dtype: DType,
    /// The whole tensor's shape.
    pub shape: &'a [u64],
    /// For an alias, the tensor whose bytes it shares.
    pub alias_of: Option<&'a str>,
}

/// Which bytes of which rank's snapshot an extent is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ExtentInfo {
    /// The writer rank.
    pub rank: u32,
    /// Where it starts in that rank's snapshot.
    pub offset: u64,
    /// From 1 to [`MAX_EXTENT_BYTES`].
    pub len: u64,
}

impl Layout {
    /// Checks that the ranks agree and cover every tensor, and gives each box one owner.
    pub fn seal(ranks: &[Declaration]) -> Result<Self> {
        Self::seal_with_extent_bytes(ranks, MAX_EXTENT_BYTES)
    }

    /// [`Layout::seal`] with a lower bound on extents' lengths than [`MAX_EXTENT_BYTES`]: a multiple of 8.
    pub fn seal_with_extent_bytes(ranks: &[Declaration], extent_bytes: usize) -> Result<Self> {
        if let Some(given) = ranks.first().and_then(|first| first.layout(ranks.len())) {
            return given;
        }
        let record = seal::seal(ranks, extent_bytes as u64)?;
        Self::build(codec::pack(&record, "the layout")?, record)
    }

    /// The bytes that [`Layout::decode`] takes.
    pub fn encode(&self) -> Vec<u8> {
        self.encoded.clone()
    }

    /// Reads an encoded layout, distrusting it.
    pub fn decode(bytes: &[u8]) -> Result<Self> {
        Self::build(bytes.to_vec(), codec::unpack(bytes, WHAT)?)
    }

    fn build(encoded: Vec<u8>, record: LayoutRecord) -> Result<Self> {
        declaration::check_world_size(record.world_size as usize)?;
        let names = Names::decode(&record.names)?;
        let (slots, members) = place_tensors(&record, names.len())?;
        let classes = record.classes.into_iter().zip(members);
        let classes = classes.map(|(class, members)| Class::decode(class, members, record.world_size));
        let mut classes = classes.collect::<Result<Vec<_>>>()?;
        let snapshots = cut_snapshots(&place_blocks(&mut classes, record.world_size)?, record.extent_bytes)?;
        let hash = Hash::of(&encoded);
        Ok(Self { encoded, hash, names, slots, aliases: record.aliases, classes, snapshots })
    }

    /// The hash of [`Layout::encode`].
    pub fn hash(&self) -> Hash {
        self.hash
    }

    /// The number of writer ranks.
    pub fn world_size(&self) -> u32 {
        self.snapshots.len() as u32
    }

    /// The size of one version. Replicas and aliases add nothing.
    pub fn bytes(&self) -> u64 {
        self.snapshots.iter().map(|snapshot| snapshot.bytes).sum()
    }

    /// The number of tensors, aliases included.
    pub fn tensor_count(&self) -> usize {
        self.names.len()
    }

    /// The tensors and aliases by name, with the numbers in names ordered by value.
    pub fn tensors(&self) -> impl ExactSizeIterator<Item = TensorInfo<'_>> {
        (0..self.names.len()).map(|index| self.info(index))
    }

    /// The tensor or alias with this name.
    pub fn tensor(&self, name: &str) -> Option<TensorInfo<'_>> {
        self.names.find(name).map(|index| self.info(index))
    }

    fn info(&self, index: usize) -> TensorInfo<'_> {
        let class = self.class(self.slots[index].class);
        let alias = self.aliases.binary_search_by_key(&(index as u32), |&(alias, _)| alias).ok();
        let alias_of = alias.map(|at| self.names.get(self.aliases[at].1 as usize));
        TensorInfo { name: self.names.get(index), dtype: class.dtype, shape: &class.shape, alias_of }
    }

    pub(crate) fn class(&self, number: u32) -> &Class {
        &self.classes[number as usize]
    }

    /// The number of extents in one version.
    pub fn extent_count(&self) -> u32 {
        self.snapshots.last().map_or(0, |snapshot| snapshot.extents.end)
    }

    /// The extents of one rank's snapshot. There are none if it owns nothing or is out of range.
    pub fn extents_of(&self, rank: u32) -> Range<u32> {
        let none = self.extent_count()..self.extent_count();
        self.snapshots.get(rank as usize).map_or(none, |snapshot| snapshot.extents.clone())
    }

    /// Describes an extent.
    ///
    /// # Panics
    /// If `index` is not below [`Layout::extent_count`].
    pub fn extent(&self, index: u32) -> ExtentInfo {
        let rank = self.snapshots.partition_point(|snapshot| snapshot.extents.end <= index);
        let snapshot = &self.snapshots[rank];
        let offset = u64::from(index - snapshot.extents.start) * snapshot.extent_bytes;
        ExtentInfo { rank: rank as u32, offset, len: snapshot.extent_bytes.min(snapshot.bytes - offset) }
    }

    /// Compares every rank's [`ReplicaSums::boxes`](crate::ReplicaSums::boxes), and names one that differs.
    pub fn check_replicas(&self, sums_by_rank: &[Vec<u32>]) -> Result<()> {
        let miscount =
            |rank| Error::invalid(format!("rank {rank} sent the wrong number of replica checksums"));
        let sums_of = |rank| sums_by_rank.get(rank).map_or(&[][..], Vec::as_slice);
        let mut unread: Vec<_> = (0..self.snapshots.len()).map(sums_of).collect();
        for (number, class) in self.classes.iter().enumerate() {
            let mut next = |rank: u32| {
                let sums = unread[rank as usize].split_off(..class.members as usize);
                sums.ok_or_else(|| miscount(rank as usize))
            };
            for replica in &class.replicas {
                let (first, expected) = (replica.ranks[0], next(replica.ranks[0])?);
                for &rank in &replica.ranks[1..] {
                    if let Some(member) = next(rank)?.iter().zip(expected).position(|(a, b)| a != b) {
                        return Err(Error::invalid(format!(
                            "tensor {:?}: rank {first} and rank {rank} both give the box {:?}, with \
                             different contents, so nothing was committed. If these are shards, give each its \
                             own offset. Buffers such as batch norm's under DDP differ by design: broadcast \
                             them from one rank before publishing, or give them on one rank only",
                            self.name_of(Slot { class: number as u32, member: member as u32 }),
                            class.tiling.cell(replica.cell as usize)
                        )));
                    }
                }
            }
        }
        unread.iter().position(|sums| !sums.is_empty()).map_or(Ok(()), |rank| Err(miscount(rank)))
    }

    fn name_of(&self, slot: Slot) -> &str {
        let info = self.info(self.slots.iter().position(|&other| other == slot).expect("members have names"));
        info.alias_of.unwrap_or(info.name)
    }
}

impl fmt::Debug for Layout {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (tensors, ranks) = (self.tensor_count(), self.world_size());
        write!(formatter, "Layout({}, {tensors} tensors, {ranks} ranks)", self.hash)
    }
}

/// Each name's slot, and each class's number of members.
fn place_tensors(record: &LayoutRecord, count: usize) -> Result<(Vec<Slot>, Vec<u32>)> {
    let aliases = &record.aliases;
    let is_alias = |index| aliases.binary_search_by_key(&index, |&(alias, _)| alias).is_ok();
    let sound = record.tensors.len() + aliases.len() == count
        && aliases.is_sorted_by(|a, b| a.0 < b.0)
        && aliases.iter().all(|&(alias, target)| (alias.max(target) as usize) < count && !is_alias(target))
        && record.tensors.iter().all(|&class| (class as usize) < record.classes.len());
    codec::ensure(sound, WHAT, "a name has no tensor")?;
    let (mut slots, mut members) = (vec![Slot::default(); count], vec![0; record.classes.len()]);
    for (index, &class) in (0..count).filter(|&index| !is_alias(index as u32)).zip(&record.tensors) {
        slots[index] = Slot { class, member: members[class as usize] };
        members[class as usize] += 1;
    }
    for &(alias, target) in aliases {
        slots[alias as usize] = slots[target as usize];
    }
    Ok((slots, members))
}

/// Fills in the blocks' offsets, and returns the size of each rank's snapshot, and where its widths end.
fn place_blocks(classes: &mut [Class], world_size: u32) -> Result<Vec<(u64, WidthEnds)>> {
    let (mut sizes, mut total) = (vec![(0, [0; 2]); world_size as usize], 0u64);
    // With the widest dtypes first, every element is aligned and nothing needs padding.
    let mut classes: Vec<_> = classes.iter_mut().collect();
    classes.sort_by_key(|class| Reverse(class.dtype.size()));
    for class in classes {
        let mut offsets = Vec::with_capacity(class.owners.len());
        for (&owner, bytes) in class.owners.iter().zip(class.block_bytes()) {
            total = total.saturating_add(bytes);
            if total > MAX_MODEL_BYTES {
                return Err(Error::invalid(format!(
                    "the model is over the limit of {MAX_MODEL_BYTES} bytes"
                )));
            }
            let (size, [wide_end, half_end]) = &mut sizes[owner as usize];
            offsets.push(*size);
            *size += bytes;
            if class.dtype.size() >= 4 {
                *wide_end = *size;
            }
            if class.dtype.size() >= 2 {
                *half_end = *size;
            }
        }
        class.offsets = offsets;
    }
    Ok(sizes)
}

fn cut_snapshots(sizes: &[(u64, WidthEnds)], limit: u64) -> Result<Vec<Snapshot>> {
    if !(1..=MAX_EXTENT_BYTES as u64).contains(&limit) || !limit.is_multiple_of(8) {
        return Err(Error::invalid(format!(
            "the extent size is {limit}, but must be a multiple of 8 up to {MAX_EXTENT_BYTES}"
        )));
    }
    let mut next = 0;
    let cut = |&(bytes, width_ends): &(u64, WidthEnds)| {
        let even = bytes.div_ceil(bytes.div_ceil(limit).max(1));
        let extent_bytes = even.max(1).next_multiple_of(EXTENT_ALIGNMENT).min(limit);
        let first = next;
        next += bytes.div_ceil(extent_bytes);
        if next > MAX_EXTENTS {
            return Err(Error::invalid(format!("the model is over the limit of {MAX_EXTENTS} extents")));
        }
        Ok(Snapshot { bytes, extents: first as u32..next as u32, extent_bytes, width_ends })
    };
    sizes.iter().map(cut).collect()
}
