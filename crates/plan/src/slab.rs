//! A plan's bytes as boxes of tensors, and their copy from one plan's order to another's.

use std::ops::Range;

use reshard_base::{Error, Result};

use crate::{
    Layout, Plan, Sum,
    kernel::{Boxes, Buffer},
    patch::with_summer,
    region::{self, Region, Span},
    selection::Take,
};

/// One box of some of a take's tensors, which is row-major and unbroken in the staging buffer.
#[derive(Clone)]
pub(crate) struct Slab<'a> {
    pub take: &'a Take,
    pub positions: Range<u32>,
    /// The tensors' numbers in their class.
    pub members: &'a [u32],
    pub region: Region,
    pub staged: u64,
}

impl Slab<'_> {
    /// The bytes of one tensor's box.
    pub fn box_bytes(&self) -> u64 {
        self.region.volume() * self.take.element_bytes
    }

    pub fn bytes(&self) -> u64 {
        self.positions.len() as u64 * self.box_bytes()
    }

    /// Its part that has a run of its tensors.
    pub fn of_tensors(&self, run: Range<usize>) -> Self {
        Self {
            positions: self.positions.start + run.start as u32..self.positions.start + run.end as u32,
            staged: self.staged + run.start as u64 * self.box_bytes(),
            members: &self.members[run],
            ..self.clone()
        }
    }

    /// The staging buffer's strides along the box's axes, and where `inner` starts for the first tensor.
    pub fn locate(&self, inner: &Region) -> (region::Dims, u64) {
        let strides = region::strides(&self.region.size(), self.take.element_bytes);
        let start = self.staged + region::dot(&inner.origin_in(&self.region), &strides);
        (strides, start)
    }

    /// What a box of each of its tensors adds to the sum of their extent, which starts at `extent_offset` in its snapshot.
    pub fn sum(&self, inner: &Region, bytes: &[u8], extent_offset: u64) -> Sum {
        let Take { element_bytes, cell_region, block_offset, first_member, .. } = self.take;
        let ((strides, start), box_bytes) = (self.locate(inner), self.box_bytes());
        // Tensors that follow each other are one more axis, so that small boxes share a tile.
        let is_run =
            self.members.last().map(|last| (last - self.members[0]) as usize + 1) == Some(self.members.len());
        let (run, firsts) = if is_run { (self.members.len(), &self.members[..1]) } else { (1, self.members) };
        let axes = (0..inner.dims()).rev().map(|axis| (inner.0[axis].len(), strides[axis]));
        let axes = axes.chain([(run as u64, box_bytes)]);
        let starts = (0..firsts.len() as u64).map(|number| start + number * box_bytes);
        let boxes = Boxes::in_buffer(Buffer::of(bytes), *element_bytes as usize, axes, starts, [0]);
        let strides = region::strides(&cell_region.size(), *element_bytes);
        let first = block_offset + region::dot(&inner.origin_in(cell_region), &strides);
        let member_bytes = cell_region.volume() * element_bytes;
        let start =
            |member: &u32| (first + u64::from(member - first_member) * member_bytes - extent_offset) as u32;
        with_summer(|summer| {
            summer.sum(
                &boxes,
                strides.iter().rev().chain([&member_bytes]).map(|&stride| stride as u32),
                firsts.iter().map(start),
            )
        })
    }
}

impl Plan {
    /// What a parcel of this staging buffer adds to its extent's sum. It reads `step` bytes at a time, which must be a
    /// multiple of 8, and then shows them to `visit` while they are in the cache.
    pub fn sum_parcel(&self, index: u32, staged: &[u8], step: usize, mut visit: impl FnMut(&[u8])) -> Sum {
        let (parcel, mut sum) = (self.parcel(index), Sum::default());
        let end = parcel.offset + u64::from(parcel.len);
        for start in (parcel.offset..end).step_by(step) {
            let end = end.min(start + step as u64);
            for slab in self.slabs(start..end) {
                sum += slab.sum(&slab.region, staged, self.extent_offset(index));
            }
            visit(&staged[start as usize..end as usize]);
        }
        sum
    }

    /// The slabs that fill a range of the staging buffer, in order.
    pub(crate) fn slabs(&self, staged: Range<u64>) -> Vec<Slab<'_>> {
        let (mut slabs, mut at) = (Vec::new(), staged.start);
        for (take, packed) in self.takes_at(staged) {
            let take = &self.selection.takes[take as usize];
            let members = &self.selection.groups[take.group as usize].members;
            let mut size = take.region.size();
            size.insert(0, take.positions.len() as u64);
            let elements = packed.start / take.element_bytes..packed.end / take.element_bytes;
            region::split_range(&size, elements, |origin, size| {
                let span = |(axis, span): (usize, &Span)| {
                    let start = span.start + origin[axis + 1];
                    Span { start, end: start + size[axis + 1] }
                };
                let first = take.positions.start + origin[0] as u32;
                slabs.push(Slab {
                    take,
                    positions: first..first + size[0] as u32,
                    members: &members[first as usize..][..size[0] as usize],
                    region: take.region.0.iter().enumerate().map(span).collect(),
                    staged: at,
                });
                at += size.iter().product::<u64>() * take.element_bytes;
            });
        }
        slabs
    }

    /// Fills the start of `out` with this plan's bytes, from the staging buffer of a plan that covers it.
    /// On an error, `out` may be partly written.
    pub fn repack(&self, layout: &Layout, from: &Plan, staged: &[u8], out: &mut [u8]) -> Result<()> {
        let copied = self.repack_window(layout, from, (0..from.bytes(), staged), (0..self.bytes(), out))?;
        if copied != self.bytes() {
            return Err(Error::invalid("the view is not all staged"));
        }
        Ok(())
    }

    /// [`Plan::repack`] from one window of that buffer, which `staged` starts with, into the `wanted` ones of this
    /// plan's bytes, which `out` starts with. The window must start and end between parcels, and `wanted` between
    /// extents. It returns how many bytes it has written.
    pub fn repack_window(
        &self,
        layout: &Layout,
        from: &Plan,
        (window, staged): (Range<u64>, &[u8]),
        (wanted, out): (Range<u64>, &mut [u8]),
    ) -> Result<u64> {
        if self.layout != layout.hash() || from.layout != layout.hash() {
            return Err(Error::invalid("a plan was made for another layout"));
        }
        for (len, range) in [(staged.len(), &window), (out.len(), &wanted)] {
            let needed = range.end.saturating_sub(range.start);
            if (len as u64) < needed {
                return Err(Error::invalid(format!("a staging buffer has {len} of {needed} bytes")));
            }
        }
        let (source, target) = ((Buffer::of(staged), window.start), (Buffer::of_mut(out), wanted.start));
        let is_wanted = |(_, ours): &(u32, Range<u64>)| wanted.start <= ours.start && ours.end <= wanted.end;
        let (mut our_extents, mut copied) = (self.extents().filter(is_wanted).peekable(), 0);
        for (extent, theirs) in from.extents() {
            while our_extents.next_if(|&(other, _)| other < extent).is_some() {}
            let Some((_, ours)) = our_extents.next_if(|&(other, _)| other == extent) else { continue };
            let theirs = theirs.start.max(window.start)..theirs.end.min(window.end);
            if theirs.is_empty() {
                continue;
            }
            // An extent's slabs are in the order of their blocks.
            let theirs = from.slabs(theirs);
            let is_inside = |slab: &Slab<'_>| slab.staged + slab.bytes() <= window.end;
            if !theirs.last().is_none_or(is_inside) {
                return Err(Error::invalid("a window of a staging buffer splits an element"));
            }
            for to in self.slabs(ours) {
                let block = to.take.block_offset;
                let first = theirs.partition_point(|slab| slab.take.block_offset < block);
                for from in theirs[first..].iter().take_while(|slab| slab.take.block_offset == block) {
                    copied += copy_common(from, &to, source, target);
                }
            }
        }
        Ok(copied)
    }
}

/// Copies the elements that two slabs of one block have in common, and returns their bytes.
/// Each buffer comes with where it starts among its plan's bytes.
pub(crate) fn copy_common(
    from: &Slab<'_>,
    to: &Slab<'_>,
    source: (Buffer<'_>, u64),
    target: (Buffer<'_>, u64),
) -> u64 {
    let Some(common) = from.region.intersect(&to.region) else { return 0 };
    let number = |(member, ours): (&u32, u64)| Some([from.members.binary_search(member).ok()? as u64, ours]);
    let numbers: Vec<_> = to.members.iter().zip(0..).filter_map(number).collect();
    if numbers.is_empty() {
        return 0;
    }
    let boxes = |side: usize, slab: &Slab<'_>, (buffer, buffer_start): (_, u64)| {
        let ((strides, start), box_bytes) = (slab.locate(&common), slab.box_bytes());
        let axes = (0..common.dims()).rev().map(|axis| (common.0[axis].len(), strides[axis]));
        let starts = numbers.iter().map(|numbers| start + numbers[side] * box_bytes - buffer_start);
        Boxes::in_buffer(buffer, slab.take.element_bytes as usize, axes, starts, [0])
    };
    boxes(1, to, target).fill_from(&boxes(0, from, source), None);
    numbers.len() as u64 * common.volume() * to.take.element_bytes
}
