//! What a layer of digits adds to the sum of a stencil, at a cost by the lane.

use foldhash::HashMap;

use super::{Key, Steps, Sum};
use crate::{
    changes::Indexed,
    kernel::vectors::{GROUP, LIMBS, Limbs, Vectors},
    stencil::{TILE_LANES, Tile},
};

/// The most tables that are kept, of up to 16 KiB each.
const MAX_TABLES: usize = 64;

/// Rows of lanes, which follow one another in a table.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Shape {
    width: u32,
    /// The lanes of a row in the table, and the bytes from one row to the next in the extent.
    len: usize,
    stride: u32,
}

/// The keys of tiles' lanes, counted from their corners.
#[derive(Default)]
pub(crate) struct DigitKeys {
    places: HashMap<Shape, usize>,
    tables: Vec<Vec<Limbs>>,
    last: (Shape, usize),
}

impl DigitKeys {
    /// The sum of a tile's digits, if they were the lowest. The layer has the extent's lanes, and the tile's first
    /// is `first`.
    #[inline(always)]
    pub fn sum_uncut(&mut self, vectors: impl Vectors, layer: Indexed<'_>, first: usize, tile: Tile) -> Sum {
        let (groups, stride) = (tile.len.div_ceil(GROUP), tile.lane_stride());
        let table = self.table(tile, groups * GROUP);
        let mut sums = Default::default();
        if groups == 1 {
            for (row, limbs) in table.iter().enumerate() {
                let lane = first + row * stride;
                let digits = vectors.expand(layer.digits(layer.rank(lane)), layer.marks(lane, tile.len));
                vectors.multiply(&mut sums, &digits, limbs);
            }
        } else {
            for row in 0..tile.rows {
                add_run(vectors, &mut sums, layer, first + row * stride, tile.len, &table[row * groups..]);
            }
        }
        finish(vectors, &sums) * Key::at(tile.offset)
    }

    /// [`Self::sum_uncut`] for a layer that has the stencil's lanes.
    #[inline(always)]
    pub fn sum_cut(&mut self, vectors: impl Vectors, layer: Indexed<'_>, tile: Tile) -> Sum {
        let mut sums = Default::default();
        add_run(vectors, &mut sums, layer, tile.packed, tile.rows * tile.len, self.table(tile, tile.len));
        finish(vectors, &sums) * Key::at(tile.offset)
    }

    /// The keys of a tile whose rows take `len` lanes of the table each.
    #[inline(always)]
    fn table(&mut self, tile: Tile, len: usize) -> &[Limbs] {
        let groups = (tile.rows * len).div_ceil(GROUP);
        let (len, stride) = if tile.rows == 1 { (TILE_LANES, 0) } else { (len, tile.stride) };
        let shape = Shape { width: tile.width, len, stride };
        if self.last.0 != shape || self.tables[self.last.1].len() < groups {
            self.prepare(shape, groups);
        }
        &self.tables[self.last.1][..groups]
    }

    /// A table grows only as far as it is used, so making it never costs much more than using it.
    fn prepare(&mut self, shape: Shape, groups: usize) {
        if self.tables.len() == MAX_TABLES && !self.places.contains_key(&shape) {
            *self = Self::default();
        }
        let place = *self.places.entry(shape).or_insert(self.tables.len());
        self.tables.resize_with(self.tables.len().max(place + 1), Vec::new);
        self.last = (shape, place);
        let table = &mut self.tables[place];
        for group in table.len()..groups {
            let mut limbs = Limbs([[0; GROUP]; LIMBS]);
            for lane in 0..GROUP {
                let (row, column) = ((group * GROUP + lane) / shape.len, (group * GROUP + lane) % shape.len);
                let offset = row * shape.stride as usize + column * shape.width as usize;
                // A lane past the extent's end is padding, which no tile marks.
                let mut key = Key::at((offset % crate::MAX_EXTENT_BYTES) as u32).0.cast_signed();
                for limb in &mut limbs.0 {
                    limb[lane] = key as i16;
                    key = (key - i64::from(limb[lane])) >> i16::BITS;
                }
            }
            table.push(limbs);
        }
    }
}

#[inline(always)]
fn add_run<V: Vectors>(
    vectors: V,
    sums: &mut [V::LimbSums; LIMBS],
    layer: Indexed<'_>,
    first: usize,
    len: usize,
    table: &[Limbs],
) {
    let table = &table[..len.div_ceil(GROUP)];
    layer.for_groups(
        first,
        len,
        #[inline(always)]
        |group, _, marks, rank| {
            vectors.multiply(sums, &vectors.expand(layer.digits(rank), marks), &table[group])
        },
    );
}

#[inline(always)]
fn finish<V: Vectors>(vectors: V, sums: &[V::LimbSums; LIMBS]) -> Sum {
    let mut total = 0;
    for limb in 0..LIMBS {
        total += i128::from(vectors.total(&sums[limb])) << (i16::BITS as usize * limb);
    }
    Steps(total).sum()
}
