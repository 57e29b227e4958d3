//! Copies between the caller's arrays and a packed buffer, in either direction.

use std::ops::Range;

use crate::{
    DType,
    kernel::{Boxes, Buffer, Held},
    region::{self, Dims},
};

/// Boxes that are at most this far apart count as one [span](Batch::spans).
const SPAN_GAP_BYTES: u64 = 32 << 10;

/// Arrays of one form that take part in the same copies.
#[derive(Debug)]
pub(crate) struct Bundle {
    pub stored_dtype: DType,
    pub members: Vec<Member>,
    pub batches: Vec<Batch>,
}

/// Every batch, with its bundle.
pub(crate) fn batches(bundles: &[Bundle]) -> impl Iterator<Item = (&Bundle, &Batch)> {
    bundles.iter().flat_map(|bundle| bundle.batches.iter().map(move |batch| (bundle, batch)))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Member {
    /// Its index on the packed side's member axis.
    pub position: u32,
    pub shard: u32,
}

/// Boxes of one size, at several places in each of several arrays.
#[derive(Clone, Debug)]
pub(crate) struct Batch {
    pub cut: Cut,
    pub places: Vec<Place>,
}

/// What the boxes of a batch have in common.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Cut {
    /// A range of the bundle's members.
    pub members: Range<usize>,
    pub size: Dims,
    /// The packed side's strides, for one position and then for each axis.
    pub position_stride: u64,
    pub strides: Dims,
}

#[derive(Clone, Debug)]
pub(crate) struct Place {
    /// Where the box of the cut's first member starts in the packed buffer.
    pub packed: u64,
    /// Where the box starts in each array.
    pub origin: Dims,
}

impl Cut {
    /// The bytes from one member's box to a later member's, on the packed side.
    fn distance(&self, from: Member, to: Member) -> u64 {
        u64::from(to.position - from.position) * self.position_stride
    }
}

impl Batch {
    /// One box of the first `members` arrays, packed row-major from `packed` on.
    pub fn dense(members: usize, origin: &[u64], size: &[u64], stored_dtype: DType, packed: u64) -> Self {
        let cut = Cut {
            members: 0..members,
            size: Dims::from_slice(size),
            position_stride: size.iter().product::<u64>() * stored_dtype.bytes(),
            strides: region::strides(size, stored_dtype.bytes()),
        };
        Self { cut, places: vec![Place { packed, origin: Dims::from_slice(origin) }] }
    }

    /// Its size on the packed side.
    pub fn bytes(&self, bundle: &Bundle) -> u64 {
        self.loops().fold(bundle.stored_dtype.bytes(), u64::saturating_mul)
    }

    /// Each box on the packed side, from its first byte to its last.
    pub fn spans(&self, bundle: &Bundle) -> impl Iterator<Item = Range<u64>> {
        let Cut { members, size, strides, .. } = &self.cut;
        let last: u64 = size.iter().zip(strides).map(|(count, stride)| (count - 1) * stride).sum();
        let (members, len) = (&bundle.members[members.clone()], last + bundle.stored_dtype.bytes());
        // Members that follow each other closely make one span, or a plan would have one for each pair of boxes.
        let runs = members.chunk_by(move |one, next| self.cut.distance(*one, *next) <= len + SPAN_GAP_BYTES);
        runs.flat_map(move |run| {
            let [first, last] = [run[0], run[run.len() - 1]].map(|it| self.cut.distance(members[0], it));
            self.places.iter().map(move |place| place.packed + first..place.packed + last + len)
        })
    }

    /// The lengths of the copy's loops, outermost first: members, places, and the box's axes.
    fn loops(&self) -> impl Iterator<Item = u64> {
        [self.cut.members.len() as u64, self.places.len() as u64]
            .into_iter()
            .chain(self.cut.size.iter().copied())
    }

    /// One of `count` disjoint parts that make up the batch, unless it is empty. They are cut along the
    /// outermost loop that is long enough, which keeps the runs whole.
    pub fn slice(&self, bundle: &Bundle, index: u64, count: u64) -> Option<Self> {
        let (level, len) = self.loops().enumerate().min_by_key(|&(_, len)| count.saturating_sub(len))?;
        let (start, end) = (len * index / count, len * (index + 1) / count);
        if start == end {
            return None;
        }
        let (mut cut, range) = (self.cut.clone(), start as usize..end as usize);
        let mut places = if level == 1 { &self.places[range.clone()] } else { &self.places }.to_vec();
        if level == 0 {
            let (members, first) = (&bundle.members[cut.members.clone()], cut.members.start);
            let skipped = cut.distance(members[0], members[range.start]);
            cut.members = first + range.start..first + range.end;
            places.iter_mut().for_each(|place| place.packed += skipped);
        } else if let Some(axis) = level.checked_sub(2) {
            cut.size[axis] = end - start;
            for place in &mut places {
                place.origin[axis] += start;
                place.packed += start * cut.strides[axis];
            }
        }
        Some(Self { cut, places })
    }
}

impl Bundle {
    /// Copies one of its batches, or a slice of one, from the arrays.
    pub fn pack(&self, batch: &Batch, arrays: Held<'_>, packed: &mut [u8]) {
        self.for_boxes(batch, arrays, Buffer::of_mut(packed), |in_arrays, packed, dtype| {
            packed.fill_from(in_arrays, Some((dtype, self.stored_dtype)));
        });
    }

    /// Copies one of its batches, or a slice of one, to the arrays.
    pub fn unpack(&self, batch: &Batch, packed: &[u8], arrays: Held<'_>) {
        self.for_boxes(batch, arrays, Buffer::of(packed), |in_arrays, packed, dtype| {
            in_arrays.fill_from(packed, Some((self.stored_dtype, dtype)));
        });
    }

    /// Visits a batch's boxes in the arrays and on the packed side, with the arrays' dtype.
    pub fn for_boxes(
        &self,
        Batch { cut, places }: &Batch,
        arrays: Held<'_>,
        packed: Buffer<'_>,
        mut visit: impl FnMut(&Boxes<'_>, &Boxes<'_>, DType),
    ) {
        let members = &self.members[cut.members.clone()];
        for alike in members.chunk_by(|a, b| arrays.are_alike(a.shard, b.shard)) {
            let (shards, size) = (alike.iter().map(|member| member.shard), cut.size.iter().rev().copied());
            let origins = places.iter().map(|place| place.origin.iter().rev().copied());
            let in_arrays = Boxes::in_arrays(arrays, shards, size.clone(), origins);
            let axes = size.zip(cut.strides.iter().rev().copied());
            let starts = alike.iter().map(|&member| cut.distance(members[0], member));
            let places = places.iter().map(|place| place.packed);
            let packed = Boxes::in_buffer(packed, self.stored_dtype.size(), axes, starts, places);
            visit(&in_arrays, &packed, arrays.forms.get(alike[0].shard).dtype);
        }
    }
}
