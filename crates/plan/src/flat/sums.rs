//! The linear sums of pieces, as products of small integers that a device adds up exactly.

use std::ops::Range;

use reshard_base::{Error, Result};
use smallvec::SmallVec;

use super::{
    Batch, MAX_WORD_BYTES, Op, Sink,
    tiles::{Grid, TileShape, offsets},
};
use crate::{Sum, codec::OrderedMap, kernel::Boxes, region, sums::Key};

/// A key's digits to the base 256.
const KEY_DIGITS: usize = 8;
/// What a tile takes in a batch, what a piece's totals take on the device, and the padding of an operation's lists.
const TILE_COST: usize = 20;
const PIECE_COST: usize = 512;
const OP_COST: usize = 4 * MAX_WORD_BYTES;

/// All that a tile's keys depend on: its shape in memory, and the counts and strides of its bytes in the extent.
type Class = (TileShape, SmallVec<[(u64, u64); 4]>);

/// A class's keys, and those of its tiles that are in no batch yet.
#[derive(Default)]
struct Tiles {
    keys: Vec<[u8; KEY_DIGITS]>,
    /// The sum of a tile whose bytes are all 128.
    bias: Sum,
    starts: Vec<i64>,
    factors: Vec<[u8; 8]>,
    pieces: Vec<[u8; 4]>,
}

/// Makes the batches that sum some pieces. They serve for as long as the arrays stay where they are.
pub struct SumBatcher<'a> {
    scratch_bytes: usize,
    sink: Sink<'a>,
    classes: OrderedMap<Class, Tiles>,
    batch: Batch,
    cost: usize,
    biases: Vec<Sum>,
}

/// Turns the totals of those batches into sums.
#[derive(Clone, Debug)]
pub struct Totals(Vec<Sum>);

impl<'a> SumBatcher<'a> {
    /// One for so many pieces.
    pub fn new(pieces: usize, scratch_bytes: usize, sink: Sink<'a>) -> Self {
        let (classes, biases) = (OrderedMap::default(), vec![Sum::default(); pieces]);
        Self { scratch_bytes, sink, classes, batch: Batch::default(), cost: 0, biases }
    }

    /// Adds boxes of a piece, given their strides and starts in its extent. Pieces must come in order.
    pub(crate) fn add(
        &mut self,
        piece: usize,
        (boxes, origin): (&Boxes<'_>, u64),
        extent_strides: &[u64],
        extent_starts: impl Iterator<Item = u32> + Clone,
    ) -> Result<()> {
        let strides = boxes.strides();
        for grid in Grid::all(boxes, self.scratch_bytes) {
            let shape = grid.shape(boxes, MAX_WORD_BYTES);
            let word_bytes = shape.word_bytes as u64;
            let entry = self.classes.entry((shape, grid.byte_axes(boxes.element_bytes(), extent_strides)));
            let class = entry.index();
            entry.or_insert_with_key(|(_, axes)| Tiles::new(axes));
            for (address, extent_start) in boxes.addresses().zip(extent_starts.clone()) {
                for within in grid.origins() {
                    let start = (address - origin + region::dot(&within, &strides)) / word_bytes;
                    let key = Key::at(extent_start + region::dot(&within, extent_strides) as u32);
                    self.add_tile(class, piece, start, key)?;
                }
            }
        }
        Ok(())
    }

    fn add_tile(&mut self, class: usize, piece: usize, start: u64, key: Key) -> Result<()> {
        if self.cost + (piece - self.batch.pieces.start) * PIECE_COST > self.scratch_bytes / 4 {
            self.send()?;
            self.batch.pieces.start = piece;
        }
        self.batch.pieces.end = piece + 1;
        let tiles = &mut self.classes[class];
        self.cost +=
            if tiles.starts.is_empty() { tiles.keys.len() * KEY_DIGITS + OP_COST } else { TILE_COST };
        tiles.starts.push(start as i64);
        tiles.factors.push(signed_digits(key, 0x8000_8000_8000_8000));
        tiles.pieces.push(((piece - self.batch.pieces.start) as i32).to_le_bytes());
        self.biases[piece] += tiles.bias * key;
        Ok(())
    }

    fn send(&mut self) -> Result<()> {
        let batch = &mut self.batch;
        for ((shape, _), tiles) in self.classes.iter_mut().filter(|(_, tiles)| !tiles.starts.is_empty()) {
            let len = tiles.keys.len();
            let op = Op::Sum {
                shape: shape.clone(),
                keys: batch.add((0..KEY_DIGITS * len).map(|at| [tiles.keys[at % len][at / len]])),
                starts: batch.add(tiles.starts.drain(..).map(i64::to_le_bytes)),
                factors: batch.add(tiles.factors.drain(..)),
                pieces: batch.add(tiles.pieces.drain(..)),
            };
            batch.ops.push(op);
        }
        self.cost = 0;
        batch.send(self.sink)
    }

    /// Hands over the last batch.
    pub fn finish(mut self) -> Result<Totals> {
        self.send().map(|()| Totals(self.biases))
    }
}

impl Tiles {
    fn new(axes: &[(u64, u64)]) -> Self {
        let all: Vec<_> = offsets(axes).into_iter().map(|offset| Key::at(offset as u32)).collect();
        let mut keys: Vec<_> = all.iter().map(|&key| signed_digits(key, 0x8080_8080_8080_8080)).collect();
        keys.resize(keys.len().next_multiple_of(MAX_WORD_BYTES), [0; KEY_DIGITS]);
        Self { keys, bias: all.iter().map(|&key| Sum::from(128) * key).sum(), ..Self::default() }
    }
}

/// A key's plain value in signed digits. `signs` has the highest bit of each digit, and the prime leaves room to add it.
fn signed_digits(key: Key, signs: u64) -> [u8; 8] {
    ((u64::from(Sum::from(1) * key) + signs) ^ signs).to_le_bytes()
}

impl Totals {
    /// How many totals a piece has. None overflows: each is four sums over at most 2^25 bytes of products below 2^30.
    pub const PER_PIECE: usize = 14;

    /// Takes what a device has answered for a batch with these pieces.
    pub fn add(&mut self, pieces: Range<usize>, totals: &[i64]) -> Result<()> {
        if totals.len() != pieces.len() * Self::PER_PIECE {
            return Err(Error::unavailable("a device gave the wrong number of sums"));
        }
        for (sum, totals) in self.0[pieces].iter_mut().zip(totals.chunks(Self::PER_PIECE)) {
            for (&total, place) in totals.iter().zip(0..) {
                let magnitude = Sum::from(total.unsigned_abs()) * Key::at(place);
                *sum += if total < 0 { -magnitude } else { magnitude };
            }
        }
        Ok(())
    }

    /// Each piece's sum, once every batch has been added.
    pub fn into_sums(self) -> Vec<Sum> {
        self.0
    }
}
