//! The writer's one pass over an extent: pack, compare, encode, decode, prove and checksum.

use std::ops::Range;

use reshard_base::{Error, Result};

use super::SnapshotPlan;
use crate::{
    CHUNK_BYTES, Checksums, DType, Layout, Sources, Sum, Summed,
    changes::{ChunkSums, Encoder, SECTION_BYTES, Sample},
    kernel::{Held, cast, extend_checksum},
    region,
    transfer::{Batch, Bundle},
};

/// A whole copy is checksummed after each this many bytes, while they are in the core's own cache.
const COPY_BYTES: usize = 256 << 10;

/// What [`SnapshotPlan::update`] made of an extent.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Updated {
    /// The checksums of its new bytes.
    pub sums: Checksums,
    /// The [`Delta`](crate::Delta) from its old bytes, unless it was copied whole.
    pub delta: Option<Summed>,
    /// With a delta, the checksum of each chunk of the old bytes as they were compared.
    pub old_sums: Vec<u64>,
    /// How many lanes it has.
    pub lanes: u64,
    /// How many of them have changed, if they were compared. Without a delta it is estimated from a sample.
    pub changed: Option<u64>,
}

/// Where one array is in the snapshot.
#[derive(Debug)]
pub(super) struct Stretch {
    pub bytes: Range<u64>,
    pub bundle: u32,
    pub member: u32,
}

/// The stretches of all members, in the snapshot's order.
pub(super) fn stretches(bundles: &[Bundle]) -> Vec<Stretch> {
    let mut stretches = Vec::new();
    for (bundle, number) in bundles.iter().zip(0..) {
        let Batch { cut, places } = &bundle.batches[0];
        for (member, place) in bundle.members.iter().zip(0..) {
            let skipped = u64::from(member.position - bundle.members[0].position) * cut.position_stride;
            let start = places[0].packed + skipped;
            stretches.push(Stretch {
                bytes: start..start + cut.position_stride,
                bundle: number,
                member: place,
            });
        }
    }
    stretches.sort_unstable_by_key(|stretch| stretch.bytes.start);
    stretches
}

impl SnapshotPlan {
    /// Checks every array against its shard, as [`Self::update`] does for those of one extent.
    pub fn check(&self, sources: &Sources<'_>) -> Result<()> {
        self.forms.check(&sources.0)
    }

    /// Brings one extent of the snapshot up to date with the arrays. On an error it writes nothing.
    ///
    /// If asked to `compare`, it gives the delta from the extent's old bytes, unless that would take over
    /// about half of them. The delta is proved: the snapshot is updated by decoding it, and is then compared with the
    /// arrays. Several threads may update different extents at once. If something writes to the arrays meanwhile, the
    /// snapshot gets a mixture of their states, which the delta and the checksums still describe.
    pub fn update(
        &self,
        layout: &Layout,
        extent: u32,
        sources: &Sources<'_>,
        snapshot_of_extent: &mut [u8],
        compare: bool,
    ) -> Result<Updated> {
        let mut packer = self.packer(layout, extent, sources, snapshot_of_extent.len())?;
        let lanes = layout.lanes(extent);
        let sample = compare.then(|| packer.sample(Sample::windows(&lanes), snapshot_of_extent));
        let is_worth_it = sample.as_ref().is_some_and(|sample| !sample.saves_little(&lanes));
        // An extent that is too short to be sampled is counted in full.
        let sample = sample.map(|sample| match Sample::windows(&lanes).next() {
            Some(_) => sample,
            None => packer.sample(lanes.sections(0..lanes.bytes()), snapshot_of_extent),
        });
        let mut encoder = is_worth_it.then(|| Encoder::new(&lanes));
        let (mut sums, mut old_sums) = (Checksums::default(), Vec::new());
        for start in (0..snapshot_of_extent.len()).step_by(CHUNK_BYTES) {
            let end = snapshot_of_extent.len().min(start + CHUNK_BYTES);
            let (mut proved, mut chunk) = (start, ChunkSums::default());
            for (section, width) in lanes.sections(start..end) {
                let Some(encoding) = &mut encoder else { break };
                let next = packer.address_of_section(section.end);
                let (old, new) = (&mut snapshot_of_extent[section.clone()], packer.bytes(section.clone()));
                if encoding.add_and_prove(section.start, width, old, new, &mut chunk) {
                    sums.linear += Sum::of_bytes_prefetching(new, section.start, next);
                    proved = section.end;
                } else {
                    encoder = None;
                }
            }
            for start in (proved..end).step_by(COPY_BYTES) {
                let bytes = &mut snapshot_of_extent[start..end.min(start + COPY_BYTES)];
                packer.copy(start, bytes);
                chunk.new = extend_checksum(chunk.new, bytes);
                sums.linear += Sum::of_bytes(bytes, start);
            }
            sums.push(chunk.new);
            old_sums.push(chunk.old);
        }
        let (delta, lanes) = (encoder.and_then(Encoder::finish), lanes.count() as u64);
        let changed = match &delta {
            Some(delta) => Some(crate::Delta::parse(&delta.bytes)?.changes()),
            None => sample.map(|sample| (sample.changed_share() * lanes as f64).round() as u64),
        };
        Ok(Updated { sums, delta, old_sums, lanes, changed })
    }

    /// Checks the arguments of [`Self::update`], and the arrays that it will read.
    fn packer<'a>(
        &'a self,
        layout: &Layout,
        extent: u32,
        sources: &'a Sources<'a>,
        len: usize,
    ) -> Result<Packer<'a>> {
        if layout.hash() != self.layout || !layout.extents_of(self.rank).contains(&extent) {
            return Err(Error::invalid(format!(
                "extent {extent} is not in the snapshot of rank {}",
                self.rank
            )));
        }
        let info = layout.extent(extent);
        if info.len != len as u64 {
            return Err(Error::invalid(format!("extent {extent} has {} bytes, not {len}", info.len)));
        }
        let stretches = overlapping(&self.stretches, info.offset..info.offset + info.len);
        let shard = |it: &Stretch| self.bundles[it.bundle as usize].members[it.member as usize].shard;
        self.forms.check_some(&sources.0, stretches.iter().map(shard))?;
        let arrays = sources.held(&self.forms);
        Ok(Packer { plan: self, arrays, stretches, offset: info.offset, buffer: Vec::new() })
    }
}

pub(super) fn overlapping(stretches: &[Stretch], bytes: Range<u64>) -> &[Stretch] {
    let stretches = &stretches[stretches.partition_point(|stretch| stretch.bytes.end <= bytes.start)..];
    &stretches[..stretches.partition_point(|stretch| stretch.bytes.start < bytes.end)]
}

/// Gives an extent's new bytes, from arrays that have been checked.
struct Packer<'a> {
    plan: &'a SnapshotPlan,
    arrays: Held<'a>,
    stretches: &'a [Stretch],
    /// Where the extent starts in the snapshot.
    offset: u64,
    buffer: Vec<u8>,
}

impl Packer<'_> {
    fn sample(&mut self, windows: impl Iterator<Item = (Range<usize>, usize)>, old: &[u8]) -> Sample {
        let mut sample = Sample::default();
        for (window, width) in windows {
            sample.add(width, &old[window.clone()], self.bytes(window));
        }
        sample
    }

    /// A copy of whole elements of the extent. The caller's other threads may be writing to the arrays, so whatever
    /// reads an element twice must read it from a copy.
    fn bytes(&mut self, range: Range<usize>) -> &[u8] {
        let mut buffer = std::mem::take(&mut self.buffer);
        buffer.resize(buffer.len().max(range.len()), 0);
        self.copy(range.start, &mut buffer[..range.len()]);
        self.buffer = buffer;
        &self.buffer[..range.len()]
    }

    /// Fills `out` with whole elements of the extent, from byte `start` on.
    fn copy(&self, start: usize, out: &mut [u8]) {
        let wanted = self.offset + start as u64..self.offset + (start + out.len()) as u64;
        for stretch in overlapping(self.stretches, wanted.clone()) {
            let (start, end) = (stretch.bytes.start.max(wanted.start), stretch.bytes.end.min(wanted.end));
            let within = start - stretch.bytes.start..end - stretch.bytes.start;
            let target = &mut out[(start - wanted.start) as usize..(end - wanted.start) as usize];
            let (shard, stored_dtype) = self.source_of(stretch);
            let dtype = self.plan.forms.get(shard).dtype;
            match self.arrays.row_major(shard) {
                Some(array) if dtype == stored_dtype => {
                    target.copy_from_slice(&array[within.start as usize..within.end as usize]);
                }
                Some(array) => {
                    let (first, count) =
                        (within.start / stored_dtype.bytes(), target.len() / stored_dtype.size());
                    let source = &array[first as usize * dtype.size()..][..count * dtype.size()];
                    cast(dtype, source, stored_dtype, target);
                }
                None => self.pack(stretch, within, target),
            }
        }
    }

    /// Where a section that starts at this byte of the extent begins in the arrays, if most of it follows there.
    fn address_of_section(&self, start: usize) -> Option<*const u8> {
        let start = self.offset + start as u64;
        let [stretch] = overlapping(self.stretches, start..start + SECTION_BYTES as u64 / 2) else {
            return None;
        };
        let (shard, stored_dtype) = self.source_of(stretch);
        let skipped = start.checked_sub(stretch.bytes.start)? / stored_dtype.bytes();
        let skipped_bytes = skipped as usize * self.plan.forms.get(shard).dtype.size();
        Some(self.arrays.row_major(shard)?.as_ptr().wrapping_add(skipped_bytes))
    }

    /// A stretch's shard, and its stored dtype.
    fn source_of(&self, stretch: &Stretch) -> (u32, DType) {
        let bundle = &self.plan.bundles[stretch.bundle as usize];
        (bundle.members[stretch.member as usize].shard, bundle.stored_dtype)
    }

    /// Packs some bytes of an array's stored form.
    fn pack(&self, stretch: &Stretch, within: Range<u64>, mut unfilled: &mut [u8]) {
        let bundle = &self.plan.bundles[stretch.bundle as usize];
        let (member, dtype) = (stretch.member as usize, bundle.stored_dtype);
        // The extra axis gives a scalar one to be split along.
        let mut size = self.plan.forms.get(bundle.members[member].shard).size.clone();
        size.insert(0, 1);

        region::split_range(
            &size,
            within.start / dtype.bytes()..within.end / dtype.bytes(),
            |origin, size| {
                let mut batch = Batch::dense(1, &origin[1..], &size[1..], dtype, 0);
                batch.cut.members = member..member + 1;
                let room =
                    unfilled.split_off_mut(..batch.cut.position_stride as usize).expect("the boxes fit");
                bundle.pack(&batch, self.arrays, room);
            },
        );
    }
}
