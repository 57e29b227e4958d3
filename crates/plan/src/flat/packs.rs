//! A writer's arrays on their way to the tray, where they lie in the snapshot's order.

use reshard_base::Result;

use super::{
    Batch, MAX_WORD_BYTES, MAX_WRITTEN_WORD_BYTES, Op, Sink,
    tiles::{Grid, TileShape, offsets},
};
use crate::{codec::OrderedMap, kernel::Boxes, region};

/// The shape of some tiles in the arrays and on the tray, and whether they are narrowed on the way.
type Class = (TileShape, TileShape, bool);

/// Makes the batches that copy some boxes to the tray.
pub(crate) struct PackBatcher<'a> {
    scratch_bytes: usize,
    sink: Sink<'a>,
    /// Where the tiles begin that are in no batch yet: in the arrays, and on the tray.
    classes: OrderedMap<Class, (Vec<i64>, Vec<i64>)>,
    indices: usize,
    batch: Batch,
}

impl<'a> PackBatcher<'a> {
    pub fn new(scratch_bytes: usize, sink: Sink<'a>) -> Self {
        Self { scratch_bytes, sink, classes: OrderedMap::default(), indices: 0, batch: Batch::default() }
    }

    /// Adds a box of an array, and its place on the tray. If that has shorter elements, they go from f32 to bf16.
    pub fn add(&mut self, (from, origin): (&Boxes<'_>, u64), to: &Boxes<'_>) -> Result<()> {
        let start_in = |boxes: &Boxes<'_>, shape: &TileShape, origin: u64| {
            let first = boxes.addresses().next().expect("there is a box") - origin;
            let (strides, word_bytes) = (boxes.strides(), shape.word_bytes as u64);
            move |within: &[u64]| ((first + region::dot(within, &strides)) / word_bytes) as i64
        };
        for grid in Grid::all(from, self.scratch_bytes) {
            let (source, target) = (grid.shape(from, MAX_WORD_BYTES), grid.shape(to, MAX_WRITTEN_WORD_BYTES));
            let (source_at, target_at) = (start_in(from, &source, origin), start_in(to, &target, 0));
            let words = target.bytes() / target.word_bytes;
            let entry = self.classes.entry((source, target, from.element_bytes() != to.element_bytes()));
            let class = entry.index();
            entry.or_default();
            for within in grid.origins() {
                let (sources, starts) = &mut self.classes[class];
                self.indices += if sources.is_empty() { words + MAX_WORD_BYTES } else { 2 };
                sources.push(source_at(&within));
                starts.push(target_at(&within));
                if self.indices * size_of::<i64>() >= self.scratch_bytes / 4 {
                    self.send()?;
                }
            }
        }
        Ok(())
    }

    /// Hands over what has been added.
    pub fn send(&mut self) -> Result<()> {
        let batch = &mut self.batch;
        for ((shape, target, narrows), (sources, starts)) in
            self.classes.iter_mut().filter(|(_, it)| !it.0.is_empty())
        {
            let op = Op::Pack {
                shape: shape.clone(),
                sources: batch.add(sources.drain(..).map(i64::to_le_bytes)),
                narrows: *narrows,
                word_bytes: target.word_bytes,
                offsets: batch.add(offsets(&target.axes).into_iter().map(u64::to_le_bytes)),
                starts: batch.add(starts.drain(..).map(i64::to_le_bytes)),
            };
            batch.ops.push(op);
        }
        self.indices = 0;
        batch.send(self.sink)
    }
}
