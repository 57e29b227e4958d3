//! Plans as flat operations, for memory that only a device can reach. See `journal/reader-on-a-device.md`.
//!
//! An operation knows nothing of tensors or pieces. It sees all of a device's arrays as one row of *words* that begins at
//! the start of their [span](DeviceArrays::span), and names places by their index in that row. So the number of operations follows
//! the bytes and the kinds of strides, and not the number of tensors.
//!
//! A writer's arrays are only read, by [`Op::Pack`]. Its other operations act on a *tray*, which holds one extent at a time.

mod differences;
mod fills;
mod packs;
mod steps;
mod sums;
mod tiles;

use std::ops::Range;

use reshard_base::Result;

pub use self::{
    differences::{Change, Differences, Run},
    steps::StepBatcher,
    sums::{SumBatcher, Totals},
    tiles::TileShape,
};
pub(crate) use self::{fills::FillBatcher, packs::PackBatcher};
#[cfg(doc)]
use crate::DeviceArrays;

/// The most bytes in a word. The origin and every list are aligned to it.
pub(crate) const MAX_WORD_BYTES: usize = 16;
/// Longer words are no integers to a device, and its scatter might compute with them.
const MAX_WRITTEN_WORD_BYTES: usize = 8;

/// Where a list of little-endian signed integers lies in its batch's bytes.
pub type List = Range<usize>;

/// One thing that a device does.
#[derive(Clone, Debug)]
pub enum Op {
    /// Takes 128 from each byte of a tile, and multiplies that row by `keys`, which gives 8 numbers. Each of those, times
    /// each of the tile's `factors`, is added to one of its piece's [`Totals::PER_PIECE`] totals: number `i` times
    /// factor `j` to total `i + 2 * j`.
    Sum {
        /// That of all tiles.
        shape: TileShape,
        /// For each of the 8 numbers, an `i8` for each byte of a tile, and zeros up to a multiple of 16.
        keys: List,
        /// The first word of each tile, as `i64`.
        starts: List,
        /// Four `i16` for each tile.
        factors: List,
        /// Each tile's piece among the batch's, as `i32`.
        pieces: List,
    },
    /// Adds steps to words, with wrap-around. A word may come more than once.
    Add {
        /// The bytes in a word, and in a step.
        word_bytes: usize,
        /// The bytes in a gap.
        gap_bytes: usize,
        /// Each word's index less the one before it.
        gaps: List,
        /// The places of the gaps that didn't fit there, as `i64`.
        jump_places: List,
        /// Those gaps, as `i64`.
        jumps: List,
        /// One for each gap.
        steps: List,
    },
    /// Copies tiles from the batch's bytes, where the words of each are adjacent.
    Fill {
        /// The bytes in a word.
        word_bytes: usize,
        /// Each word's distance from its tile's first, as `i64`.
        offsets: List,
        /// The first word of each tile in the batch's bytes, as `i64`.
        sources: List,
        /// The first word of each tile on the device, as `i64`.
        starts: List,
    },
    /// Copies tiles from a writer's arrays to the tray.
    Pack {
        /// That of all tiles in the arrays.
        shape: TileShape,
        /// The first word of each tile there, as `i64`.
        sources: List,
        /// Whether the elements go from f32 to bf16. They round to even, and any NaN becomes 0x7fc0.
        narrows: bool,
        /// The bytes in a word of the tray.
        word_bytes: usize,
        /// Each word's distance from its tile's first on the tray, as `i64`.
        offsets: List,
        /// The first word of each tile there, as `i64`.
        starts: List,
    },
}

/// Operations with all that they need, which crosses the bus in one copy.
///
/// A batch is made for a device that has so many bytes of scratch memory, and takes at most half of them.
#[derive(Clone, Debug, Default)]
pub struct Batch {
    /// The lists.
    pub bytes: Vec<u8>,
    /// They may run in any order.
    pub ops: Vec<Op>,
    /// The pieces that it has totals for.
    pub pieces: Range<usize>,
}

/// Takes each batch as it becomes full.
pub type Sink<'a> = &'a (dyn Fn(&Batch) -> Result<()> + Sync);

impl Batch {
    /// The least scratch memory that batches can be made for.
    pub const MIN_SCRATCH_BYTES: usize = 1 << 18;

    fn add<const N: usize>(&mut self, items: impl ExactSizeIterator<Item = [u8; N]>) -> List {
        let list = self.grow(items.len() * N);
        self.bytes[list.clone()].as_chunks_mut().0.iter_mut().zip(items).for_each(|(to, item)| *to = item);
        list
    }

    fn add_indices(&mut self, indices: &[i64]) -> List {
        self.add(indices.iter().map(|index| index.to_le_bytes()))
    }

    fn grow(&mut self, bytes: usize) -> List {
        let start = self.bytes.len();
        self.bytes.resize((start + bytes).next_multiple_of(MAX_WORD_BYTES), 0);
        start..start + bytes
    }

    /// Hands it over unless it is empty, and begins the next in its memory.
    fn send(&mut self, sink: Sink<'_>) -> Result<()> {
        let sent = if self.ops.is_empty() { Ok(()) } else { sink(self) };
        self.bytes.clear();
        self.ops.clear();
        sent
    }
}
