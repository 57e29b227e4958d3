//! The order of a demand's bytes in a staging buffer, and their cut into parcels.

use std::{fmt, ops::Range, sync::OnceLock};

use reshard_base::{Hash, encode};

use crate::{
    Demand, Gather, Layout, MAX_PARCEL_BYTES, Stencil,
    gather::Piece,
    layout::Slot,
    region::{self, Dims},
    selection::{Selection, Take},
    stencil::WIDTHS,
};

/// Enough parcels to deal out evenly among twins, unless that would make them too small to move in bulk.
const WANTED_PARCELS: u64 = 512;
const MIN_PARCEL_BYTES: u64 = 64 << 10;
/// The most memory for one take while a plan is made: twice its own in a growing list, and as much for its segments.
const PEAK_BYTES_PER_TAKE: u64 = 3 * size_of::<Take>() as u64;

/// What one demand needs of one layout, and where it sits in a staging buffer.
///
/// It is a pure function of the two, so every host that has them derives the same parcels. Processes that share
/// staged bytes compare [`Plan::order`] all the same, since they may be different builds.
pub struct Plan {
    pub(crate) layout: Hash,
    pub(crate) selection: Selection,
    /// They tile the staging buffer, in order.
    pub(crate) segments: Vec<Segment>,
    /// The extents that have wanted bytes, in order.
    shares: Vec<Share>,
    bytes: u64,
    parcel_count: u32,
    order: OnceLock<Hash>,
}

/// A range of a take's packed bytes that is contiguous in staging. It may span extents.
#[derive(Clone)]
pub(crate) struct Segment {
    pub take: u32,
    pub packed: Range<u64>,
    pub staged: u64,
}

impl Segment {
    /// Its part in a window of the staging buffer, placed from the window's start.
    pub fn within(&self, window: &Range<u64>) -> Option<Self> {
        let start = self.staged.max(window.start);
        let end = (self.staged + self.packed.end - self.packed.start).min(window.end);
        let packed = |staged: u64| self.packed.start + staged - self.staged;
        (start < end).then(|| Self {
            take: self.take,
            packed: packed(start)..packed(end),
            staged: start - window.start,
        })
    }
}

/// The wanted bytes of one extent.
#[derive(Default)]
struct Share {
    extent: u32,
    first_parcel: u32,
    parcel_bytes: u32,
    len: u32,
    staged: u64,
    /// Where the extent starts in its rank's snapshot.
    extent_offset: u64,
}

impl Share {
    fn staged(&self) -> Range<u64> {
        self.staged..self.staged + u64::from(self.len)
    }
}

/// One unit of transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Parcel {
    /// The extent that it is cut from.
    pub extent: u32,
    /// Where it goes in the staging buffer.
    pub offset: u64,
    /// From 1 to [`MAX_PARCEL_BYTES`].
    pub len: u32,
}

impl Plan {
    /// Plans a demand. Unknown tensors and boxes of the wrong rank are skipped, and the rest are clipped
    /// to their tensors, so that one reader's mistake doesn't stop its host.
    pub fn new(layout: &Layout, demand: &Demand) -> Self {
        Self::in_parcels(layout, demand, MIN_PARCEL_BYTES)
    }

    /// [`Plan::new`] for a transfer that no twins share.
    pub(crate) fn in_few_parcels(layout: &Layout, demand: &Demand) -> Self {
        Self::in_parcels(layout, demand, MAX_PARCEL_BYTES as u64)
    }

    fn in_parcels(layout: &Layout, demand: &Demand, min_parcel_bytes: u64) -> Self {
        let selection = Selection::new(layout, demand);
        let (mut segments, mut shares, mut bytes) = (Vec::<Segment>::new(), Vec::<Share>::new(), 0);
        for (extent, take, packed) in cut_at_extents(layout, &selection) {
            let len = packed.end - packed.start;
            match segments.last_mut() {
                Some(last) if last.take == take => last.packed.end = packed.end,
                _ => segments.push(Segment { take, packed, staged: bytes }),
            }
            match shares.last_mut() {
                Some(last) if last.extent == extent => last.len += len as u32,
                _ => {
                    let extent_offset = layout.extent(extent).offset;
                    shares.push(Share {
                        extent,
                        len: len as u32,
                        staged: bytes,
                        extent_offset,
                        ..Share::default()
                    });
                }
            }
            bytes += len;
        }
        let target = (bytes / WANTED_PARCELS).clamp(min_parcel_bytes, MAX_PARCEL_BYTES as u64) as u32;
        let mut parcel_count = 0;
        for share in &mut shares {
            share.parcel_bytes = share.len.div_ceil(share.len.div_ceil(target)).next_multiple_of(8);
            share.first_parcel = parcel_count;
            parcel_count += share.len.div_ceil(share.parcel_bytes);
        }
        shares.shrink_to_fit();
        Self {
            layout: layout.hash(),
            selection,
            segments,
            shares,
            bytes,
            parcel_count,
            order: OnceLock::new(),
        }
    }

    /// About how much more memory it takes to plan this demand than all of the layout, unless that is over `limit`.
    /// Finding out takes next to none.
    pub fn extra_memory(layout: &Layout, demand: &Demand, limit: u64) -> Option<u64> {
        let takes = Selection::extra_takes(layout, demand, (limit / PEAK_BYTES_PER_TAKE) as usize)?;
        Some(takes as u64 * PEAK_BYTES_PER_TAKE)
    }

    /// Names the byte order: which bytes of which extents make each parcel. It hashes the gathers themselves, so
    /// a build that orders them differently gets another name without anyone having to remember to change it.
    pub fn order(&self) -> Hash {
        *self.order.get_or_init(|| {
            let describe = |index| Hash::of(&encode(&(self.parcel(index).extent, self.gather(index)))).0;
            let parcels: Vec<_> = (0..self.parcel_count).map(describe).collect();
            Hash::of(&encode(&parcels))
        })
    }

    /// The size of the staging buffer, which is also the bytes to transfer.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// How many pairs of a wanted box and a writer's box overlap, over all tensors.
    pub fn intersections(&self) -> u64 {
        self.selection.takes.iter().map(|take| take.positions.len() as u64).sum()
    }

    /// The number of parcels. They are in extent order, and tile the staging buffer.
    pub fn parcel_count(&self) -> u32 {
        self.parcel_count
    }

    /// Describes a parcel.
    ///
    /// # Panics
    /// If `index` is not below [`Plan::parcel_count`].
    pub fn parcel(&self, index: u32) -> Parcel {
        let share = self.share_of(index);
        let start = (index - share.first_parcel) * share.parcel_bytes;
        let len = share.parcel_bytes.min(share.len - start);
        Parcel { extent: share.extent, offset: share.staged + u64::from(start), len }
    }

    /// The parcel that has this byte of the staging buffer, which must be below [`Plan::bytes`].
    pub fn parcel_at(&self, offset: u64) -> u32 {
        let share = &self.shares[self.shares.partition_point(|share| share.staged <= offset) - 1];
        share.first_parcel + (offset - share.staged) as u32 / share.parcel_bytes
    }

    /// The parcels that are cut from an extent.
    pub fn parcels_of(&self, extent: u32) -> Range<u32> {
        let first_parcel =
            |at: usize| self.shares.get(at).map_or(self.parcel_count, |share| share.first_parcel);
        first_parcel(self.shares.partition_point(|share| share.extent < extent))
            ..first_parcel(self.shares.partition_point(|share| share.extent <= extent))
    }

    /// How to cut a parcel from its extent.
    ///
    /// # Panics
    /// If `index` is not below [`Plan::parcel_count`].
    pub fn gather(&self, index: u32) -> Gather {
        let Parcel { offset: start, len, .. } = self.parcel(index);
        let extent_offset = self.share_of(index).extent_offset;
        let mut gather = Gather::default();
        for (take, packed) in self.takes_at(start..start + u64::from(len)) {
            self.add_pieces(take, packed, extent_offset, &mut gather);
        }
        gather
    }

    /// The extents that it takes bytes of, in order, each with the place of those bytes in the staging buffer.
    pub fn extents(&self) -> impl ExactSizeIterator<Item = (u32, Range<u64>)> {
        self.shares.iter().map(|share| (share.extent, share.staged()))
    }

    /// What it takes of an extent, unless that is nothing.
    ///
    /// # Panics
    /// If the plan was made for another layout.
    pub fn stencil(&self, layout: &Layout, extent: u32) -> Option<Stencil> {
        assert_eq!(self.layout, layout.hash(), "the plan was made for another layout");
        let share = &self.shares[self.shares.binary_search_by_key(&extent, |share| share.extent).ok()?];
        let mut stencil = Stencil::default();
        for (take, packed) in self.takes_at(share.staged()) {
            let element_bytes = self.selection.takes[take as usize].element_bytes;
            let kind = WIDTHS.iter().position(|&width| u64::from(width) <= element_bytes);
            let gather = &mut stencil.gathers[kind.expect("an element has a byte")];
            self.add_pieces(take, packed, share.extent_offset, gather);
        }
        Some(stencil)
    }

    /// Where an extent's wanted bytes are in the staging buffer, if it has any.
    pub(crate) fn staged_of(&self, extent: u32) -> Option<Range<u64>> {
        Some(self.shares[self.shares.binary_search_by_key(&extent, |share| share.extent).ok()?].staged())
    }

    /// The takes that fill a range of the staging buffer, each with that range of its packed bytes.
    pub(crate) fn takes_at(&self, staged: Range<u64>) -> impl Iterator<Item = (u32, Range<u64>)> {
        let Range { start, end } = staged;
        let first = self.segments.partition_point(|segment| segment.staged <= start) - 1;
        self.segments[first..].iter().take_while(move |segment| segment.staged < end).map(move |segment| {
            let packed_at = |staged: u64| segment.packed.start + staged.saturating_sub(segment.staged);
            (segment.take, packed_at(start)..packed_at(end).min(segment.packed.end))
        })
    }

    /// Each staged tensor with its group and position, sorted.
    pub(crate) fn staged_tensors(&self) -> Vec<(Slot, u32, u32)> {
        let mut staged = Vec::new();
        for (group, number) in self.selection.groups.iter().zip(0..) {
            let entry = |(&member, position)| (Slot { class: group.class, member }, number, position);
            staged.extend(group.members.iter().zip(0..).map(entry));
        }
        staged.sort_unstable();
        staged
    }

    /// Where the extent of a parcel starts in its rank's snapshot.
    pub(crate) fn extent_offset(&self, parcel: u32) -> u64 {
        self.share_of(parcel).extent_offset
    }

    fn share_of(&self, parcel: u32) -> &Share {
        assert!(parcel < self.parcel_count, "parcel {parcel} is out of range");
        &self.shares[self.shares.partition_point(|share| share.first_parcel <= parcel) - 1]
    }

    fn add_pieces(&self, take: u32, packed: Range<u64>, extent_offset: u64, gather: &mut Gather) {
        let footprint = self.selection.footprint(&self.selection.takes[take as usize]);
        let mut packed_size = footprint.size.clone();
        packed_size.insert(0, footprint.members.len() as u64);
        region::split_range(&packed_size, packed, |origin, size| {
            let within = region::dot(&origin[1..], &footprint.strides);
            let mut members = &footprint.members[origin[0] as usize..][..size[0] as usize];
            let (mut size, mut strides) = (Dims::from_slice(size), footprint.strides.clone());
            strides.insert(0, 0);
            while let [first, rest @ ..] = members {
                let step = rest.first().map_or(1, |second| second - first);
                let count = 1 + members.windows(2).take_while(|pair| pair[1] - pair[0] == step).count();
                (size[0], strides[0]) = (count as u64, u64::from(step) * footprint.member_bytes);
                gather.push(Piece::new(footprint.start_of(*first) + within - extent_offset, &size, &strides));
                members = &members[count..];
            }
        });
    }
}

impl fmt::Debug for Plan {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Plan({} bytes in {} parcels)", self.bytes, self.parcel_count)
    }
}

/// The extent, take and packed range of everything wanted, in staging order.
fn cut_at_extents(
    layout: &Layout,
    selection: &Selection,
) -> impl Iterator<Item = (u32, u32, Range<u64>)> + use<> {
    // Takes are large, so they are visited in the order in which they lie, and only the cuts are sorted.
    let mut cuts = Vec::with_capacity(selection.takes.len());
    for (take, number) in selection.takes.iter().zip(0..) {
        let (footprint, snapshot) = (selection.footprint(take), &layout.snapshots[take.rank as usize]);
        let ((first, last), mut start) = (footprint.bounds(), 0);
        for extent in first / snapshot.extent_bytes..=last / snapshot.extent_bytes {
            let end = footprint.bytes_before((extent + 1) * snapshot.extent_bytes);
            if start < end {
                cuts.push((snapshot.extents.start + extent as u32, take.block_offset, number, start..end));
            }
            start = end;
        }
    }
    cuts.sort_unstable_by_key(|&(extent, block_offset, number, _)| (extent, block_offset, number));
    cuts.into_iter().map(|(extent, _, number, packed)| (extent, number, packed))
}
