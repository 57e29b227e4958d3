//! Sums, patches and fills pieces that lie on a device, by way of batches.

use reshard_base::Result;

use super::{
    PatchPlan, PieceWriter, Scratch, with_scratch,
    writer::{Home, Stretch},
};
use crate::{
    DeviceArrays, Stencil,
    changes::{Changes, Layer},
    cut,
    flat::{FillBatcher, Sink, StepBatcher, SumBatcher, Totals},
    kernel::{
        Boxes, Buffer, Placer,
        vectors::{GROUP, Level},
    },
    region::Dims,
};

impl PatchPlan {
    /// Checks that these are arrays for this plan. The other methods for a device panic if they aren't.
    pub fn check_device(&self, arrays: &DeviceArrays) -> Result<()> {
        self.check(&arrays.0)
    }

    /// Makes the batches that sum all pieces.
    pub fn batch_sums(&self, arrays: &DeviceArrays, scratch_bytes: usize, sink: Sink<'_>) -> Result<Totals> {
        let mut batcher = SumBatcher::new(self.pieces.len(), scratch_bytes, sink);
        for piece in 0..self.pieces.len() {
            self.for_device_boxes(piece, arrays, |Stretch { part, holders, .. }, boxes| {
                let strides: Dims = part.axes.iter().map(|axis| axis.extent.into()).collect();
                let starts = holders.iter().map(|&holder| part.extent_of(holder));
                batcher.add(piece, (boxes, arrays.origin()), &strides, starts)
            })?;
        }
        batcher.finish()
    }

    /// Adds the steps of a piece's cut.
    pub fn batch_steps(
        &self,
        (piece, cut): (usize, &[u8]),
        arrays: &DeviceArrays,
        batcher: &mut StepBatcher<'_>,
    ) -> Result<()> {
        with_scratch(|Scratch { codec, changes, .. }| {
            let (level, stencil) = (codec.lists.level, self.stencil(piece));
            cut::read(codec, cut, stencil, changes)?;
            let mut list = std::mem::take(&mut changes.list);
            self.place(level, (piece, &list), arrays, batcher)?;
            for (layer, number) in changes.layers().iter().zip(0..) {
                list_layer(layer, number, stencil, &mut list);
                self.place(level, (piece, &list), arrays, batcher)?;
            }
            changes.list = list;
            Ok(())
        })
    }

    fn place(
        &self,
        level: Level,
        (piece, list): (usize, &Changes),
        arrays: &DeviceArrays,
        batcher: &mut StepBatcher<'_>,
    ) -> Result<()> {
        if list.is_empty() {
            return Ok(());
        }
        self.for_device_boxes(piece, arrays, |&Stretch { part, first, .. }, boxes| {
            let offsets: Vec<_> = boxes.addresses().map(|address| address - arrays.origin()).collect();
            let axes =
                part.axes.iter().zip(boxes.strides()).map(|(axis, stride)| (axis.count, stride as isize));
            let shift = boxes.lane_bytes().ilog2();
            Placer::new(level, part.element_bytes, &part.packing(first), offsets.len(), axes)
                .place(list, |number, within, step| {
                    batcher.add(shift, offsets[number] + within as u64, step)
                });
            batcher.outcome()
        })
    }

    /// [`Self::read`] for a device. `download` fills a buffer from so many bytes past the arrays' origin.
    pub fn read_from_device(
        &self,
        piece: usize,
        arrays: &DeviceArrays,
        mut download: impl FnMut(u64, &mut [u8]) -> Result<()>,
    ) -> Result<Vec<u8>> {
        let (mut packed, mut span) = (vec![0; self.stencil(piece).bytes() as usize], Vec::new());
        self.for_device_boxes(piece, arrays, |&Stretch { part, holders, first }, boxes| {
            let axes = Vec::from_iter(boxes.size().into_iter().zip(boxes.strides()));
            let last: u64 = axes.iter().map(|(count, stride)| (count - 1) * stride).sum();
            span.resize(last as usize + boxes.element_bytes(), 0);
            boxes.addresses().enumerate().try_for_each(|(at, address)| {
                download(address - arrays.origin(), &mut span)?;
                let (axes, start) = (axes.iter().copied(), std::iter::once(0));
                let read = Boxes::in_buffer(Buffer::of(&span), boxes.element_bytes(), axes, start, [0]);
                let one = Stretch { part, holders: &holders[at..=at], first: first + at };
                one.in_buffer(Buffer::of_mut(&mut packed), 0).fill_from(&read, None);
                Ok(())
            })
        })?;
        Ok(packed)
    }

    /// Makes the batches that replace some pieces by their packed bytes.
    pub fn batch_fills<'a>(
        &self,
        pieces: impl IntoIterator<Item = (usize, &'a [u8])>,
        arrays: &DeviceArrays,
        (scratch_bytes, sink): (usize, Sink<'_>),
    ) -> Result<()> {
        let mut batcher = FillBatcher::new(scratch_bytes, sink);
        for (piece, packed) in pieces {
            self.for_device_boxes(piece, arrays, |stretch, boxes| {
                batcher.add((boxes, arrays.origin()), &stretch.in_buffer(Buffer::of(packed), 0), None)
            })?;
        }
        batcher.send()
    }

    fn for_device_boxes(
        &self,
        piece: usize,
        arrays: &DeviceArrays,
        mut visit: impl FnMut(&Stretch<'_>, &Boxes<'_>) -> Result<()>,
    ) -> Result<()> {
        let (forms, mut outcome) = (self.forms.as_ref().expect("a mirror is on the host"), Ok(()));
        let writer =
            PieceWriter { plan: self, piece: &self.pieces[piece], home: Home::Arrays(arrays.0.held(forms)) };
        writer.for_boxes(|stretch, boxes| {
            if outcome.is_ok() {
                outcome = visit(stretch, &boxes);
            }
        });
        outcome
    }
}

/// Replaces `list` by what the layer with this number adds, at packed byte offsets.
fn list_layer(layer: &Layer, number: u32, stencil: &Stencil, list: &mut Changes) {
    list.clear();
    let indexed = layer.indexed();
    // A higher digit only says that the lane has wrapped around.
    for section in stencil.sections().filter(|section| number < section.width) {
        indexed.for_groups(
            section.first_lane as usize,
            section.lanes as usize,
            |group, _, mut marks, rank| {
                for digit in indexed.digits_in(rank..rank + marks.count_ones() as usize) {
                    let lane = (group * GROUP) as u32 + marks.trailing_zeros();
                    list.push(
                        section.first_byte + lane * section.width,
                        i64::from(digit.cast_signed()) << (8 * number),
                    );
                    marks &= marks - 1;
                }
            },
        );
    }
}
