//! What one section of a delta adds to its extent's linear sum.

use std::ops::Range;

use reshard_base::Result;

use super::SectionCodec;
use crate::{
    Sum,
    kernel::vectors::{Level, Vectors, with_vectors},
    stencil::{TILE_LANES, Tile},
    sums::{DigitKeys, Key, Nearby},
};

/// Reads the section at the start of `input`, and returns its number of changes and their value.
pub(super) fn read_value(
    codec: &mut SectionCodec,
    digit_keys: &mut DigitKeys,
    input: &mut &[u8],
    section: Range<usize>,
    width: usize,
) -> Result<(usize, Sum)> {
    let (lanes, level) = (section.len() / width, codec.lists.level);
    let count = codec.read(width, lanes, input)?;
    codec.decoded.index(level);
    let mut value = Nearby::sum_sorted(width.ilog2(), &codec.decoded.list);
    for (number, layer) in codec.decoded.layers().iter().enumerate().filter(|(_, layer)| layer.count() > 0) {
        for packed in (0..lanes).step_by(TILE_LANES) {
            let (offset, len) = ((packed * width + number) as u32, TILE_LANES.min(lanes - packed));
            let tile = Tile { width: width as u32, offset, stride: 0, rows: 1, len, packed };
            value += with_vectors!(level, |vectors| digit_keys.sum_cut(vectors, layer.indexed(), tile));
        }
    }
    Ok((count, value * Key::at(section.start as u32)))
}
