//! Whole bytes on their way to a device. The host packs and casts them, so only the view's own cross the bus.

use reshard_base::Result;

use super::{
    Batch, MAX_WORD_BYTES, MAX_WRITTEN_WORD_BYTES, Op, Sink,
    tiles::{Grid, TileShape, offsets},
};
use crate::{
    DType,
    codec::OrderedMap,
    kernel::{Boxes, Buffer},
    region,
};

/// The device needs the rest of its scratch memory for an index of 8 bytes for each word.
const SCRATCH_PER_BYTE: usize = 8;
const INDEX_BYTES: usize = size_of::<i64>();

/// Where those tiles of one shape begin that are in the batch: there, and on the device.
#[derive(Default)]
struct Tiles {
    sources: Vec<i64>,
    starts: Vec<i64>,
}

/// Makes the batches that fill some boxes.
pub(crate) struct FillBatcher<'a> {
    scratch_bytes: usize,
    sink: Sink<'a>,
    shapes: OrderedMap<TileShape, Tiles>,
    batch: Batch,
    list_bytes: usize,
}

impl<'a> FillBatcher<'a> {
    pub fn new(scratch_bytes: usize, sink: Sink<'a>) -> Self {
        Self { scratch_bytes, sink, shapes: OrderedMap::default(), batch: Batch::default(), list_bytes: 0 }
    }

    /// Adds what [`Boxes::fill_from`] would copy.
    pub fn add(
        &mut self,
        (boxes, origin): (&Boxes<'_>, u64),
        from: &Boxes<'_>,
        dtypes: Option<(DType, DType)>,
    ) -> Result<()> {
        let (element_bytes, strides) = (boxes.element_bytes(), boxes.strides());
        for grid in Grid::all(boxes, self.scratch_bytes) {
            let (shape, dense) =
                (grid.shape(boxes, MAX_WRITTEN_WORD_BYTES), grid.dense_strides(element_bytes));
            let (word_bytes, tile_bytes) = (shape.word_bytes, shape.bytes());
            let entry = self.shapes.entry(shape);
            let number = entry.index();
            entry.or_default();
            for (at, address) in boxes.addresses().enumerate() {
                for within in grid.origins() {
                    let (room, tiles) = (self.batch.grow(tile_bytes), &mut self.shapes[number]);
                    let indices =
                        if tiles.starts.is_empty() { tile_bytes / word_bytes + MAX_WORD_BYTES } else { 2 };
                    self.list_bytes += indices * INDEX_BYTES;
                    tiles.sources.push((room.start / word_bytes) as i64);
                    tiles
                        .starts
                        .push((address - origin + region::dot(&within, &strides)) as i64 / word_bytes as i64);
                    let axes = grid.size.iter().copied().zip(dense.iter().copied());
                    let buffer = Buffer::of_mut(&mut self.batch.bytes[room]);
                    Boxes::in_buffer(buffer, element_bytes, axes, [0].into_iter(), [0])
                        .fill_from(&from.part(at, &within, &grid.size), dtypes);
                    if self.batch.bytes.len() + self.list_bytes >= self.scratch_bytes / SCRATCH_PER_BYTE {
                        self.send()?;
                    }
                }
            }
        }
        Ok(())
    }

    /// Hands over what has been added.
    pub fn send(&mut self) -> Result<()> {
        let batch = &mut self.batch;
        for (shape, tiles) in self.shapes.iter_mut().filter(|(_, tiles)| !tiles.starts.is_empty()) {
            let op = Op::Fill {
                word_bytes: shape.word_bytes,
                offsets: batch.add(offsets(&shape.axes).into_iter().map(u64::to_le_bytes)),
                sources: batch.add(tiles.sources.drain(..).map(i64::to_le_bytes)),
                starts: batch.add(tiles.starts.drain(..).map(i64::to_le_bytes)),
            };
            batch.ops.push(op);
        }
        self.list_bytes = 0;
        batch.send(self.sink)
    }
}
