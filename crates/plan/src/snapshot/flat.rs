//! The writer's copy on a device, by way of batches. See `journal/writer-on-a-device.md`.

use std::ops::Range;

use reshard_base::Result;

use super::{SnapshotPlan, stretch::overlapping};
use crate::{
    DType, DeviceSources, Layout, PlanId, ReplicaSums, Sum,
    flat::{FillBatcher, MAX_WORD_BYTES, PackBatcher, Sink, SumBatcher, Totals},
    kernel::{Boxes, Buffer},
    region,
};

/// Some bytes of a shard's stored form, and where they go on the tray.
struct Item {
    shard: u32,
    stored_dtype: DType,
    within: Range<u64>,
    start: u64,
}

/// What a device puts on its tray at one time, and which parts of the tray it then sums.
#[derive(Default)]
pub struct Load {
    items: Vec<Item>,
    summed: Vec<Range<u64>>,
}

impl SnapshotPlan {
    /// Its identity, for whoever keeps what follows from it.
    pub fn id(&self) -> &PlanId {
        &self.id
    }

    /// Checks every array against its shard. The other methods for a device panic if one doesn't fit.
    pub fn check_device(&self, sources: &DeviceSources) -> Result<()> {
        self.check(&sources.all)
    }

    /// One of the rank's extents, which is summed as one.
    pub fn load_of(&self, layout: &Layout, extent: u32) -> Load {
        let info = layout.extent(extent);
        let wanted = info.offset..info.offset + info.len;
        let items = overlapping(&self.stretches, wanted.clone()).iter().map(|stretch| {
            let (bundle, bytes) = (&self.bundles[stretch.bundle as usize], &stretch.bytes);
            let (start, end) = (bytes.start.max(wanted.start), bytes.end.min(wanted.end));
            Item {
                shard: bundle.members[stretch.member as usize].shard,
                stored_dtype: bundle.stored_dtype,
                within: start - bytes.start..end - bytes.start,
                start: start - wanted.start,
            }
        });
        Load { items: items.collect(), summed: std::iter::once(0..info.len).collect() }
    }

    /// The boxes that other ranks hold too, for a tray of this size.
    pub fn replica_loads(&self, tray_bytes: u64) -> Vec<Load> {
        let (mut loads, mut used) = (Vec::<Load>::new(), tray_bytes);
        for shared in self.replicas.all() {
            let (mut done, len) = (0, shared.bytes(&self.forms));
            while done < len {
                if used == tray_bytes {
                    loads.push(Load::default());
                    used = 0;
                }
                let (load, taken) =
                    (loads.last_mut().expect("there is one"), (len - done).min(tray_bytes - used));
                let (shard, stored_dtype) = (shared.shard, shared.stored_dtype);
                load.items.push(Item { shard, stored_dtype, within: done..done + taken, start: used });
                load.summed.push(used..used + taken);
                done += taken;
                used += taken.next_multiple_of(MAX_WORD_BYTES as u64);
            }
        }
        loads
    }

    /// [`Self::replica_sums`], given all the sums of those loads.
    pub fn replica_sums_from<'a>(&self, loads: impl Iterator<Item = &'a Load>, sums: &[Sum]) -> ReplicaSums {
        let mut boxes = Vec::new();
        for (item, sum) in loads.flat_map(|load| &load.items).zip(sums) {
            match boxes.last_mut().filter(|_| item.within.start > 0) {
                Some(earlier) => *earlier += sum.moved_by(item.within.start),
                None => boxes.push(*sum),
            }
        }
        self.replicas.join(boxes.into_iter())
    }

    /// Makes the batches that put a load's arrays from the host on the tray. They serve only once.
    pub fn batch_fills(
        &self,
        load: &Load,
        sources: &DeviceSources,
        (scratch_bytes, sink): (usize, Sink<'_>),
    ) -> Result<()> {
        let mut batcher = FillBatcher::new(scratch_bytes, sink);
        for item in load.items.iter().filter(|item| !sources.is_on_device[item.shard as usize]) {
            let dtypes = Some((self.forms.get(item.shard).dtype, item.stored_dtype));
            self.for_boxes(item, sources, |from, to| batcher.add((to, 0), from, dtypes))?;
        }
        batcher.send()
    }

    /// Makes the batches that put its other arrays there, and then those that sum the tray.
    pub fn batch_packs(
        &self,
        load: &Load,
        sources: &DeviceSources,
        (scratch_bytes, sink): (usize, Sink<'_>),
    ) -> Result<Totals> {
        let mut packs = PackBatcher::new(scratch_bytes, sink);
        for item in load.items.iter().filter(|item| sources.is_on_device[item.shard as usize]) {
            self.for_boxes(item, sources, |from, to| packs.add((from, sources.span().start), to))?;
        }
        packs.send()?;
        let mut sums = SumBatcher::new(load.summed.len(), scratch_bytes, sink);
        for (number, bytes) in load.summed.iter().enumerate() {
            let (run, start) = ([(bytes.end - bytes.start, 1)].into_iter(), [bytes.start].into_iter());
            sums.add(
                number,
                (&Boxes::in_buffer(Buffer::tray(), 1, run, start, [0]), 0),
                &[1],
                [0].into_iter(),
            )?;
        }
        sums.finish()
    }

    /// Visits an item's boxes in its array and on the tray.
    fn for_boxes(
        &self,
        item: &Item,
        sources: &DeviceSources,
        mut visit: impl FnMut(&Boxes<'_>, &Boxes<'_>) -> Result<()>,
    ) -> Result<()> {
        let (arrays, width) = (sources.all.held(&self.forms), item.stored_dtype.bytes());
        // The extra axis gives a scalar one to be split along.
        let mut size = self.forms.get(item.shard).size.clone();
        size.insert(0, 1);
        let (mut start, mut outcome) = (item.start, Ok(()));
        region::split_range(&size, item.within.start / width..item.within.end / width, |origin, size| {
            let (counts, strides) = (size[1..].iter().rev().copied(), region::strides(&size[1..], width));
            let from = Boxes::in_arrays(
                arrays,
                [item.shard].into_iter(),
                counts.clone(),
                [origin[1..].iter().rev().copied()],
            );
            let axes = counts.zip(strides.into_iter().rev());
            if outcome.is_ok() {
                outcome = visit(
                    &from,
                    &Boxes::in_buffer(Buffer::tray(), width as usize, axes, [start].into_iter(), [0]),
                );
            }
            start += size.iter().product::<u64>() * width;
        });
        outcome
    }
}
