//! The kernel of the sums: words of memory times a table of keys.

use std::slice;

use super::{Corner, Rows, Stride, Visit};
use crate::{
    kernel::{
        prefetch,
        vectors::{Level, Portable, Vectors, with_vectors},
    },
    sums::{Key, PRIME, Products, Sum, subtract},
};

/// The most bytes in a tile. Its table then stays in the first-level cache.
pub(super) const TILE_BYTES: u32 = 4096;
pub(super) const WORD_BYTES: usize = 8;
pub(super) const LINE_BYTES: usize = 64;
pub(super) const LINE_WORDS: usize = LINE_BYTES / WORD_BYTES;
/// Vectors multiply half a word by a third of a key. A tile's products then add up within 64 bits.
pub(super) const LIMB_BITS: u32 = 21;
const _: () = assert!(32 + LIMB_BITS + (TILE_BYTES / WORD_BYTES as u32).ilog2() <= u64::BITS);
const _: () = assert!(PRIME >> (3 * LIMB_BITS) == 0);
/// About how far ahead memory is asked for.
const PREFETCH_BYTES: usize = 4096;
const MAX_PREFETCH_TILES: usize = 16;
/// A tile's ends are asked for this many tiles ahead, so that its pages are looked up before its lines are wanted.
const PAGE_WALK_TILES: usize = 8;

/// Rows of adjacent bytes, with the strides of a [`Table`].
#[derive(Clone, Copy)]
pub(super) struct Tile {
    pub corner: Corner,
    pub rows: u32,
    pub run: u32,
}

/// The keys of eight adjacent words, in thirds from the lowest.
#[derive(Clone, Copy)]
#[repr(align(64))]
#[cfg_attr(not(target_arch = "x86_64"), expect(dead_code, reason = "only vectors multiply by thirds"))]
pub(super) struct Limbs(pub [[u64; LINE_WORDS]; 3]);

impl Limbs {
    pub fn of(keys: &[Key; LINE_WORDS]) -> Self {
        let mut limbs = [[0; LINE_WORDS]; 3];
        for (limb, number) in limbs.iter_mut().zip(0..) {
            for word in 0..LINE_WORDS {
                limb[word] = keys[word].0 >> (number * LIMB_BITS) & ((1 << LIMB_BITS) - 1);
            }
        }
        Self(limbs)
    }
}

/// A way to add up whole lines of words times their keys.
pub(super) trait Multiplier: Vectors {
    type Sums;

    fn start(self) -> Self::Sums;

    fn add_line(
        self,
        sums: &mut Self::Sums,
        line: &[u8; LINE_BYTES],
        keys: &[Key; LINE_WORDS],
        limbs: &Limbs,
    );

    /// It may be called once at most a tile's lines have been added.
    fn finish(self, sums: Self::Sums) -> Products;
}

impl Multiplier for Portable {
    type Sums = Products;

    #[inline(always)]
    fn start(self) -> Products {
        Products::default()
    }

    #[inline(always)]
    fn add_line(self, sums: &mut Products, line: &[u8; LINE_BYTES], keys: &[Key; LINE_WORDS], _: &Limbs) {
        let words = line.as_chunks().0;
        for index in 0..LINE_WORDS {
            sums.add(u64::from_le_bytes(words[index]), keys[index]);
        }
    }

    #[inline(always)]
    fn finish(self, sums: Products) -> Products {
        sums
    }
}

/// The tiles that a [`Table`] is for.
#[derive(Clone, Copy, Default, PartialEq)]
struct Shape {
    run: u32,
    extent_stride: u32,
    /// Whether the rows are adjacent in memory, and long enough to be read as one row with [`Seam`]s.
    is_flat: bool,
}

/// Corrects a word of a flat tile in which a row ends, since its later bytes lie elsewhere in the extent.
#[derive(Clone, Copy)]
struct Seam {
    word: u32,
    /// The bits of the word that belong to the earlier row.
    shift: u32,
    /// The key that the other bits should have, less the one that they got.
    key: Key,
}

/// The keys of a tile's words, counted from its corner. A row's last word may be a part of one.
#[derive(Default)]
pub(super) struct Table {
    pub level: Level,
    shape: Shape,
    /// The rows that it has keys for, and those that a tile may have.
    keyed_rows: u32,
    rows: u32,
    row_stride: isize,
    keys: Vec<Key>,
    limbs: Vec<Limbs>,
    /// In a flat tile, one for each row that begins within a word.
    seams: Vec<Seam>,
}

impl Table {
    /// Makes it fit the tiles of these rows, each of which has `run` bytes.
    pub fn prepare(&mut self, run: u32, rows: Stride) {
        let is_flat = rows.memory == run as isize && (WORD_BYTES as u32 + 1..=TILE_BYTES).contains(&run);
        let shape = Shape { run: run.min(TILE_BYTES), extent_stride: rows.extent, is_flat };
        self.rows = rows.count.min(TILE_BYTES / shape.run.next_multiple_of(WORD_BYTES as u32));
        self.row_stride = rows.memory;
        // A box's first and last rows often come by themselves, and the keys of the others' first row serve them too.
        let is_like_a_row = rows.count == 1
            && !self.shape.is_flat
            && (LINE_BYTES as u32..=self.shape.run).contains(&shape.run)
            && self.shape.run <= 4 * shape.run;
        if is_like_a_row || self.shape == shape && self.rows <= self.keyed_rows {
            return;
        }
        (self.shape, self.keyed_rows) = (shape, self.rows);
        self.keys.clear();
        self.limbs.clear();
        self.seams.clear();
        let (run, stride) = (shape.run, rows.extent);
        if is_flat {
            self.add_row(self.rows * run, |at| at / run * stride + at % run);
            self.seams.extend(
                (1..self.rows).filter(|row| !(row * run).is_multiple_of(WORD_BYTES as u32)).map(|row| {
                    let (word, shift) =
                        (row * run / WORD_BYTES as u32, row * run % WORD_BYTES as u32 * u8::BITS);
                    let got = (row - 1) * stride + run;
                    Seam { word, shift, key: Key(subtract(Key::at(row * stride).0, Key::at(got).0)) }
                }),
            );
        } else {
            (0..self.rows).for_each(|row| self.add_row(run, |at| row * stride + at));
        }
    }

    /// Adds the keys of `len` bytes that are adjacent in memory. `offset` says where each lies in the extent.
    fn add_row(&mut self, len: u32, offset: impl Fn(u32) -> u32) {
        let first = self.keys.len();
        self.keys.extend((0..len).step_by(WORD_BYTES).map(|at| Key::at(offset(at))));
        self.limbs
            .extend(self.keys[first..].as_chunks().0[..len as usize / LINE_BYTES].iter().map(Limbs::of));
    }

    /// The most rows in a tile.
    pub fn rows(&self) -> u32 {
        self.rows
    }

    /// # Safety
    /// Each tile's rows must be readable. Its run must be the table's, unless it has one row and a shorter run.
    pub unsafe fn sum(&self, tiles: &[Tile], visit: &mut Visit<'_, '_>) -> Sum {
        // SAFETY: the caller's promise is the same.
        unsafe {
            match self.shape.run {
                1 => self.sum_narrow::<1>(tiles, visit),
                2 => self.sum_narrow::<2>(tiles, visit),
                3 => self.sum_narrow::<3>(tiles, visit),
                4 => self.sum_narrow::<4>(tiles, visit),
                6 => self.sum_narrow::<6>(tiles, visit),
                8 => self.sum_narrow::<8>(tiles, visit),
                _ => with_vectors!(self.level, |vectors| self.sum_wide(vectors, tiles, visit)),
            }
        }
    }

    #[inline(always)]
    fn show(&self, tile: &Tile, visit: &mut Visit<'_, '_>) {
        if let Some(visit) = visit {
            visit(Rows {
                first: tile.corner.memory.cast_mut(),
                count: tile.rows,
                run: tile.run,
                stride: self.row_stride,
            });
        }
    }

    /// How many tiles ahead memory is asked for.
    fn ahead(&self) -> usize {
        PREFETCH_BYTES.div_ceil((self.rows * self.shape.run) as usize).min(MAX_PREFETCH_TILES)
    }

    /// Sums tiles whose rows are one word or less.
    unsafe fn sum_narrow<const RUN: usize>(&self, tiles: &[Tile], visit: &mut Visit<'_, '_>) -> Sum {
        let (ahead, stride, mut total) = (self.ahead(), self.row_stride, Products::default());
        let rows_per_line = (LINE_BYTES / stride.unsigned_abs().max(1)).max(1);
        for (index, tile) in tiles.iter().enumerate() {
            let soon = tiles.get(index + ahead).unwrap_or(tile);
            let mut row = 0;
            while row < soon.rows as usize {
                prefetch(soon.corner.memory.wrapping_offset(row as isize * stride));
                row += rows_per_line;
            }
            prefetch(soon.corner.memory.wrapping_offset((soon.rows - 1) as isize * stride));
            let (mut at, mut products) = (tile.corner.memory, Products::default());
            for &key in &self.keys[..tile.rows as usize] {
                let mut word = [0; WORD_BYTES];
                // SAFETY: the caller vouches for the row, and an array of bytes needs no alignment.
                word[..RUN].copy_from_slice(unsafe { &*at.cast::<[u8; RUN]>() });
                products.add(u64::from_le_bytes(word), key);
                at = at.wrapping_offset(stride);
            }
            total.add(products.sum().0, Key::at(tile.corner.extent));
            self.show(tile, visit);
        }
        total.sum()
    }

    #[inline(always)]
    unsafe fn sum_wide(&self, multiplier: impl Multiplier, tiles: &[Tile], visit: &mut Visit<'_, '_>) -> Sum {
        let (ahead, stride, mut total) = (self.ahead(), self.row_stride, Products::default());
        let (row_words, row_lines) =
            ((self.shape.run as usize).div_ceil(WORD_BYTES), self.shape.run as usize / LINE_BYTES);
        for (index, tile) in tiles.iter().enumerate() {
            let mut at = tile.corner.memory;
            let mut soon = tiles.get(index + ahead).unwrap_or(tile).corner.memory;
            if let Some(far) = tiles.get(index + PAGE_WALK_TILES) {
                let last_row = far.corner.memory.wrapping_offset((far.rows - 1) as isize * stride);
                prefetch(far.corner.memory);
                prefetch(last_row.wrapping_add(far.run as usize - 1));
            }
            let (mut sums, mut rests) = (multiplier.start(), Products::default());
            let (rows, len) =
                if self.shape.is_flat { (1, tile.rows * tile.run) } else { (tile.rows, tile.run) };
            for row in 0..rows as usize {
                // SAFETY: the caller vouches for the row.
                let bytes = unsafe { slice::from_raw_parts(at, len as usize) };
                let (lines, rest) = bytes.as_chunks::<LINE_BYTES>();
                let keys = &self.keys[row * row_words..][..bytes.len().div_ceil(WORD_BYTES)];
                let (line_keys, limbs) =
                    (&keys.as_chunks().0[..lines.len()], &self.limbs[row * row_lines..][..lines.len()]);
                for line in 0..lines.len() {
                    prefetch(soon.wrapping_add(line * LINE_BYTES));
                    multiplier.add_line(&mut sums, &lines[line], &line_keys[line], &limbs[line]);
                }
                if !rest.is_empty() {
                    prefetch(soon.wrapping_add(bytes.len() - 1));
                    add_rest(&mut rests, bytes, lines.len() * LINE_WORDS, keys);
                }
                if self.shape.is_flat {
                    let words = bytes.as_chunks().0;
                    for seam in &self.seams {
                        let Some(&word) = words.get(seam.word as usize) else { break };
                        rests.add(u64::from_le_bytes(word) >> seam.shift, seam.key);
                    }
                }
                (at, soon) = (at.wrapping_offset(stride), soon.wrapping_offset(stride));
            }
            if len as usize >= LINE_BYTES {
                rests.add_products(multiplier.finish(sums));
            }
            total.add(rests.sum().0, Key::at(tile.corner.extent));
            self.show(tile, visit);
        }
        total.sum()
    }
}

/// Adds a row's words from `first` on. There is a key for each, and for the part of a word at its end.
#[inline(always)]
fn add_rest(products: &mut Products, row: &[u8], first: usize, keys: &[Key]) {
    let (words, part) = row.as_chunks::<WORD_BYTES>();
    for index in first..words.len() {
        products.add(u64::from_le_bytes(words[index]), keys[index]);
    }
    if !part.is_empty() {
        let word = match row.last_chunk() {
            Some(&last) => u64::from_le_bytes(last) >> (8 * (WORD_BYTES - part.len())),
            None => part.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte)),
        };
        products.add(word, keys[words.len()]);
    }
}
