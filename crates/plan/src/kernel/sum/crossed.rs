//! Sums transposed boxes, whose elements are adjacent along one axis in memory, and along another in the extent.
//!
//! A few columns that are neighbours in the extent make one word for each row, so whole lines are multiplied as usual.

use super::{
    Corner, Stride,
    tiles::{LINE_BYTES, LINE_WORDS, Limbs, Multiplier, TILE_BYTES, WORD_BYTES},
};
use crate::{
    kernel::{
        prefetch,
        vectors::{Level, Vectors, array, with_vectors},
    },
    sums::{Key, Products, Sum},
};

const TILE_LINES: u32 = TILE_BYTES / LINE_BYTES as u32;
/// How many tiles ahead memory is asked for.
const PREFETCH_TILES: usize = 2;

/// The part of a box's two axes that makes whole lines.
#[derive(Clone, Copy)]
pub(super) struct Cross {
    element_bytes: u32,
    /// Adjacent in memory. Their count is a multiple of a line's words.
    pub rows: Stride,
    /// Adjacent in the extent. They make whole words.
    pub columns: Stride,
}

/// So many lines of rows, in so many words of columns.
#[derive(Clone, Copy)]
struct Tile {
    corner: Corner,
    lines: u32,
    words: u32,
}

/// The keys of a tile's lines, word by word.
#[derive(Default)]
pub(super) struct CrossTable {
    /// A tile's most lines of rows, and the rows' stride in the extent.
    shape: (u32, u32),
    lines: Vec<([Key; LINE_WORDS], Limbs)>,
    tiles: Vec<Tile>,
}

impl Cross {
    /// With the number of the columns' axis. `strides` are in the order of memory.
    pub fn find(element_bytes: u32, strides: &[Stride]) -> Option<(Self, usize)> {
        let rows = strides
            .first()
            .filter(|it| matches!(element_bytes, 1 | 2 | 4) && it.memory == element_bytes as isize)?;
        let axis = 1 + strides[1..].iter().position(|it| it.extent == element_bytes)?;
        let whole = |axis: Stride, unit: u32| Stride { count: axis.count / unit * unit, ..axis };
        let (rows, columns) =
            (whole(*rows, LINE_WORDS as u32), whole(strides[axis], WORD_BYTES as u32 / element_bytes));
        (rows.count > 0 && columns.count > 0).then_some((Self { element_bytes, rows, columns }, axis))
    }
}

impl CrossTable {
    /// Sums a cross at each corner.
    ///
    /// # Safety
    /// Each must be readable.
    pub unsafe fn sum(&mut self, level: Level, cross: Cross, corners: &[Corner]) -> Sum {
        let (per_word, all_lines) =
            (WORD_BYTES as u32 / cross.element_bytes, cross.rows.count / LINE_WORDS as u32);
        let (lines, all_words) = (all_lines.min(TILE_LINES), cross.columns.count / per_word);
        let words = all_words.min(TILE_LINES / lines);
        if self.shape != (lines, cross.rows.extent) || self.lines.len() < (lines * words) as usize {
            let line = |number: u32| {
                let row = |at: usize| number % lines * LINE_WORDS as u32 + at as u32;
                let keys = std::array::from_fn(|at| {
                    Key::at(row(at) * cross.rows.extent + number / lines * WORD_BYTES as u32)
                });
                (keys, Limbs::of(&keys))
            };
            (self.shape, self.lines) = ((lines, cross.rows.extent), (0..lines * words).map(line).collect());
        }
        self.tiles.clear();
        for corner in corners {
            for word in (0..all_words).step_by(words as usize) {
                self.tiles.extend((0..all_lines).step_by(lines as usize).map(|line| {
                    Tile {
                        corner: corner
                            .along(cross.columns, word * per_word)
                            .along(cross.rows, line * LINE_WORDS as u32),
                        lines: lines.min(all_lines - line),
                        words: words.min(all_words - word),
                    }
                }));
            }
        }
        let apart = cross.columns.memory;
        // SAFETY: the tiles cover exactly the crosses.
        with_vectors!(level, |vectors| unsafe {
            match cross.element_bytes {
                1 => self.sum_tiles::<1>(vectors, apart),
                2 => self.sum_tiles::<2>(vectors, apart),
                _ => self.sum_tiles::<4>(vectors, apart),
            }
        })
    }

    /// The tiles must be readable, with elements of `WIDTH` bytes, and columns that are so far `apart` in memory.
    #[inline(always)]
    unsafe fn sum_tiles<const WIDTH: usize>(&self, multiplier: impl Multiplier, apart: isize) -> Sum {
        let (per_word, mut total) = (WORD_BYTES / WIDTH, Products::default());
        for (index, tile) in self.tiles.iter().enumerate() {
            let soon = self.tiles.get(index + PREFETCH_TILES).unwrap_or(tile).corner.memory;
            let mut sums = multiplier.start();
            for word in 0..tile.words as usize {
                let table = &self.lines[word * self.shape.0 as usize..][..tile.lines as usize];
                for (line, (keys, limbs)) in table.iter().enumerate() {
                    let mut words = [0u64; LINE_WORDS];
                    for column in 0..per_word {
                        let at = (word * per_word + column) as isize * apart
                            + (line * LINE_WORDS * WIDTH) as isize;
                        if line % per_word == 0 {
                            prefetch(soon.wrapping_offset(at));
                        }
                        // SAFETY: these are a line's rows of one of the tile's columns, and bytes need no alignment.
                        let elements =
                            unsafe { &*tile.corner.memory.offset(at).cast::<[[u8; WIDTH]; LINE_WORDS]>() };
                        for row in 0..LINE_WORDS {
                            words[row] |= widen(elements[row]) << (8 * WIDTH * column);
                        }
                    }
                    let mut bytes = [[0; WORD_BYTES]; LINE_WORDS];
                    for row in 0..LINE_WORDS {
                        bytes[row] = words[row].to_le_bytes();
                    }
                    multiplier.add_line(&mut sums, array(bytes.as_flattened()), keys, limbs);
                }
            }
            total.add(multiplier.finish(sums).sum().0, Key::at(tile.corner.extent));
        }
        total.sum()
    }
}

#[inline(always)]
fn widen<const WIDTH: usize>(element: [u8; WIDTH]) -> u64 {
    match element[..] {
        [a, b, c, d] => u32::from_le_bytes([a, b, c, d]).into(),
        [a, b] => u16::from_le_bytes([a, b]).into(),
        _ => element[0].into(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::kernel::{Boxes, Buffer, Summer};

    #[test]
    fn every_level_sums_a_transposed_box_as_the_extent_has_it() {
        let (mut random, mut memory) = (fastrand::Rng::with_seed(1), vec![0xff; 1 << 20]);
        // The first half has the largest words, which would overflow first.
        random.fill(&mut memory[1 << 19..]);
        let mut summers = Vec::from_iter(Level::all().map(Summer::at_level));
        for (width, start) in [1, 2, 4].into_iter().flat_map(|width| [(width, 0), (width, 1 << 19)]) {
            for (rows, columns) in [(7, 9), (8, 8), (32, 33), (32, 300), (43, 5), (600, 19), (1030, 3)] {
                let (apart, row_bytes) = ((rows + 3) * width, (columns + 5) * width);
                let (planes_apart, plane_bytes) = (apart * columns + width, (rows + 1) * row_bytes);
                let mut extent = vec![0; 40 + 2 * plane_bytes];
                for number in 0..2 * rows * columns {
                    let (plane, row, column) =
                        (number / (rows * columns), number / columns % rows, number % columns);
                    let element =
                        &memory[start + plane * planes_apart + column * apart + row * width..][..width];
                    extent[40 + plane * plane_bytes + row * row_bytes + column * width..][..width]
                        .copy_from_slice(element);
                }
                let axes = [(columns, apart), (rows, width), (2, planes_apart)]
                    .map(|(count, it)| (count as u64, it as u64));
                let boxes = Boxes::in_buffer(
                    Buffer::of(&memory),
                    width,
                    axes.into_iter(),
                    [start as u64].into_iter(),
                    [0],
                );
                for summer in &mut summers {
                    let strides = [width, row_bytes, plane_bytes].map(|it| it as u32);
                    let sum = summer.sum(&boxes, strides.into_iter(), [40].into_iter());
                    assert_eq!(sum, Sum::of_bytes(&extent, 0), "{rows} by {columns} of {width} bytes");
                }
            }
        }
    }
}
