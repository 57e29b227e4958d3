//! The kernel of the sums: words of memory times a table of keys.

use super::{Corner, Key, Products, Stride, Sum};
use crate::kernel::prefetch;

/// The most bytes in a tile. Its table then stays in the first-level cache.
pub(super) const TILE_BYTES: u32 = 4096;
const WORD_BYTES: usize = 8;
/// About how far ahead memory is asked for.
const PREFETCH_BYTES: usize = 4096;
const MAX_PREFETCH_TILES: usize = 16;
const LINE_BYTES: usize = 64;

/// Rows of adjacent bytes, with the strides of a [`Table`].
#[derive(Clone, Copy)]
pub(super) struct Tile {
    pub corner: Corner,
    pub rows: u32,
    pub run: u32,
}

/// The keys of a tile's words, counted from its corner. A row's last word may be a part of one.
#[derive(Default)]
pub(super) struct Table {
    keys: Vec<Key>,
    rows: u32,
    row_words: usize,
    row_stride: isize,
}

impl Table {
    pub fn prepare(&mut self, run: u32, rows: Stride, _boxes: usize) {
        self.row_words = (run.min(TILE_BYTES) as usize).div_ceil(WORD_BYTES);
        self.rows = rows.count.min(TILE_BYTES / (self.row_words * WORD_BYTES) as u32);
        self.row_stride = rows.memory;
        self.keys.clear();
        for row in 0..self.rows {
            let key = |word| Key::at(row * rows.extent + (word * WORD_BYTES) as u32);
            self.keys.extend((0..self.row_words).map(key));
        }
    }

    pub fn rows(&self) -> u32 {
        self.rows
    }

    /// # Safety
    /// Each tile's rows must be readable.
    pub unsafe fn sum(&self, tiles: &[Tile]) -> Sum {
        let ahead = PREFETCH_BYTES.div_ceil(self.keys.len() * WORD_BYTES).min(MAX_PREFETCH_TILES);
        let mut total = Products::default();
        for (index, tile) in tiles.iter().enumerate() {
            let soon = tiles.get(index + ahead).unwrap_or(tile).corner.memory;
            let mut products = Products::default();
            for (row, keys) in self.keys.chunks_exact(self.row_words).take(tile.rows as usize).enumerate() {
                let skipped = row as isize * self.row_stride;
                (0..tile.run as usize)
                    .step_by(LINE_BYTES)
                    .for_each(|at| prefetch(soon.wrapping_offset(skipped).wrapping_add(at)));
                // SAFETY: the caller vouches for the row.
                let bytes = unsafe {
                    std::slice::from_raw_parts(tile.corner.memory.wrapping_offset(skipped), tile.run as usize)
                };
                let (words, rest) = bytes.as_chunks::<WORD_BYTES>();
                words.iter().zip(keys).for_each(|(&word, &key)| products.add(u64::from_le_bytes(word), key));
                if !rest.is_empty() {
                    products.add(
                        rest.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte)),
                        keys[words.len()],
                    );
                }
            }
            total.add(products.sum().0, Key::at(tile.corner.extent));
        }
        total.sum()
    }
}
