//! The code of one section's changes, in whichever form suits them.
//!
//! | Form | For | Its first number | What follows |
//! |---|---|---|---|
//! | List | Few changes, or none | Their count | The list's blocks |
//! | Masks | Many steps of one digit | [`MASKS`] | A layer, and a list of the other steps |
//! | Layers | Many longer steps | [`LAYERS`] | A layer for each byte of a lane, and one more |

use reshard_base::{Error, Result};

use super::{
    Changes, ListCodec, SECTION_BYTES,
    block::{BLOCK, BlockCodec, pad},
    ensure,
    ladder::LadderCodec,
    layer::{Decoded, Layer},
    list::{ListReader, read_number, write_number},
    passes::{self, value, with_width},
};
use crate::kernel::vectors::{GROUP, Level, Vectors, array_mut, with_vectors};

/// No list of a section has this many changes.
const MASKS: usize = SECTION_BYTES + 1;
const LAYERS: usize = SECTION_BYTES + 2;

/// Masks are no longer than a list once one lane in this many has a step of one digit, and about as quick.
const MASKS_ONE_IN: usize = 24;
/// With fewer changes, a layer's headers and padding make it longer than a list.
const MIN_MASKED_CHANGES: usize = 128;
/// Longer steps stay in a list, which is shorter than layers are, until one lane in this many has one.
const LAYERS_ONE_IN: usize = 4;

/// A section of so many lanes is a list if it has fewer changes than this.
pub(super) fn list_limit(lanes: usize) -> usize {
    (lanes / MASKS_ONE_IN).max(MIN_MASKED_CHANGES)
}

/// The scratch memory for comparing and patching sections.
#[derive(Default)]
pub(crate) struct SectionCodec {
    pub lists: ListCodec,
    pub ladders: LadderCodec,
    /// The changes that were last read, with the section's lanes as the list's indices.
    pub(super) decoded: Decoded,
    /// A bit for each lane that is to be listed, and the indices of those lanes.
    listed: Vec<u64>,
    found: Vec<u16>,
    /// Whether the last section had too many changes for a list. It spares the next a pass, and changes no byte.
    pub(super) was_dense: bool,
}

impl SectionCodec {
    #[cfg(test)]
    pub fn at_level(level: Level) -> Self {
        let mut codec = Self::default();
        (codec.lists.level, codec.ladders.level) = (level, level);
        codec
    }

    /// Appends the code of the lanes that differ, and returns their number.
    pub(super) fn encode(&mut self, width: usize, old: &[u8], new: &[u8], out: &mut Vec<u8>) -> usize {
        assert!(old.len() == new.len() && old.len() <= SECTION_BYTES);
        let (level, lanes) = (self.lists.level, old.len() / width);
        let enough = list_limit(lanes);
        self.listed.resize(lanes.div_ceil(GROUP), 0);
        let listed = &mut self.listed[..];
        if !self.was_dense {
            let count =
                with_vectors!(level, |vectors| with_width!(width, passes::find(vectors, old, new, listed)));
            if count < enough {
                self.encode_listed(width, count, old, new, out);
                return count;
            }
        }
        self.decoded.clear();
        let layer = &mut self.decoded.deepen(1, lanes)[0];
        let long = with_vectors!(level, |vectors| {
            with_width!(width, passes::take_short_steps(vectors, old, new, listed, layer))
        });
        let count = layer.count() + long;
        self.was_dense = count >= enough;
        if long >= enough.max(lanes / LAYERS_ONE_IN) {
            self.encode_layers(width, old, new, out);
            return count;
        }
        if layer.count() >= enough {
            write_number(MASKS, out);
            layer.write(&mut self.ladders, out);
            self.encode_listed(width, long, old, new, out);
        } else {
            listed.iter_mut().zip(layer.marks()).for_each(|(listed, marks)| *listed |= marks);
            self.encode_listed(width, count, old, new, out);
        }
        count
    }

    fn encode_layers(&mut self, width: usize, old: &[u8], new: &[u8], out: &mut Vec<u8>) {
        write_number(LAYERS, out);
        self.decoded.clear();
        for (number, layer) in self.decoded.deepen(width + 1, old.len() / width).iter_mut().enumerate() {
            with_vectors!(self.lists.level, |vectors| {
                with_width!(width, passes::take_digit(vectors, old, new, number, layer));
            });
            layer.write(&mut self.ladders, out);
        }
    }

    /// Appends the list of the `count` lanes that `listed` marks.
    fn encode_listed(&mut self, width: usize, count: usize, old: &[u8], new: &[u8], out: &mut Vec<u8>) {
        let room = count + BLOCK;
        if self.found.len() < room {
            self.found.resize(room, 0);
        }
        let (blocks, listed, found) = (&mut *self.lists.blocks, &self.listed[..], &mut self.found[..]);
        write_number(count, out);
        with_vectors!(self.lists.level, |vectors| {
            // A branch on each word pays only if nearly all are empty.
            let (is_rare, mut done) = (8 * count < listed.len(), 0);
            for group in 0..listed.len() {
                if !is_rare || listed[group] != 0 {
                    done += vectors.list_few(listed[group], (group * GROUP) as u16, &mut found[done..]);
                }
            }
            with_width!(width, encode_list(vectors, blocks, &found[..count], old, new, out));
        });
    }

    /// Reads the section at the start of `input` into `decoded`, distrusting it, and advances past it. It returns
    /// the number of changes. No lane is both in a layer and in the list.
    pub(super) fn read(&mut self, width: usize, lanes: usize, input: &mut &[u8]) -> Result<usize> {
        self.decoded.clear();
        let depth = read_depth(width, input)?;
        for layer in self.decoded.deepen(depth, lanes) {
            layer.read(&mut self.ladders, input)?;
        }
        if depth > 1 {
            let layers = self.decoded.layers();
            let changed = |group| layers.iter().fold(0, |all, layer| all | layer.marks()[group]);
            return Ok((0..lanes.div_ceil(GROUP)).map(|group| changed(group).count_ones() as usize).sum());
        }
        self.lists.decode(input, lanes as u32, &mut self.decoded.list)?;
        let (layers, Changes { indices, steps }) = (self.decoded.layers(), &self.decoded.list);
        let magnitudes = steps.iter().fold(0, |all, step| all | step.unsigned_abs());
        ensure(magnitudes >> (8 * width) == 0, "a step is wider than its lane")?;
        for marks in layers.iter().map(Layer::marks) {
            let is_marked = |&lane: &u32| marks[lane as usize / GROUP] >> (lane as usize % GROUP) & 1 == 1;
            ensure(!indices.iter().any(is_marked), "a lane has two steps")?;
        }
        Ok(indices.len() + layers.iter().map(Layer::count).sum::<usize>())
    }

    /// Applies the section at the start of `input`, advances past it, and returns its number of changes.
    pub(super) fn patch(&mut self, width: usize, input: &mut &[u8], bytes: &mut [u8]) -> Result<usize> {
        let level = self.lists.level;
        let (count, is_in_range) = if is_list(input) {
            let blocks = &mut *self.lists.blocks;
            with_vectors!(level, |vectors| with_width!(width, patch_list(vectors, blocks, input, bytes)))?
        } else {
            let count = self.read(width, bytes.len() / width, input)?;
            let Changes { indices, steps } = &self.decoded.list;
            let is_in_range = with_vectors!(level, |vectors| match self.decoded.layers() {
                [layer] => with_width!(width, passes::add_short_steps(vectors, layer, bytes)),
                layers => with_width!(width, passes::add_layers(vectors, layers, bytes)),
            });
            (count, is_in_range & with_width!(width, add_listed(indices, steps, bytes)))
        };
        if !is_in_range {
            return Err(Error::invalid(
                "a delta was not made from these bytes: a step leaves its lane's range",
            ));
        }
        Ok(count)
    }
}

/// Whether the section at the start of `input` has no layers, or is damaged.
pub(super) fn is_list(mut input: &[u8]) -> bool {
    !matches!(read_number(&mut input), Ok(MASKS | LAYERS))
}

/// The number of a section's layers. It advances `input` to the first of them, or else to the list.
fn read_depth(width: usize, input: &mut &[u8]) -> Result<usize> {
    if is_list(input) {
        return Ok(0);
    }
    Ok(if read_number(input)? == MASKS { 1 } else { width + 1 })
}

#[inline(always)]
fn encode_list<const WIDTH: usize>(
    vectors: impl Vectors,
    blocks: &mut BlockCodec,
    found: &[u16],
    old: &[u8],
    new: &[u8],
    out: &mut Vec<u8>,
) {
    let old = old.as_chunks::<WIDTH>().0;
    let new = &new.as_chunks::<WIDTH>().0[..old.len()];
    let (mut indices, mut steps, mut start) = ([0; BLOCK], [0; BLOCK], 0);
    for found in found.chunks(BLOCK) {
        for place in 0..found.len() {
            let lane = usize::from(found[place]);
            indices[place] = lane as u32;
            steps[place] = value(new[lane]) - value(old[lane]);
        }
        pad(&mut indices, &mut steps, found.len());
        out.extend_from_slice(blocks.encode(vectors, start, &indices, &steps, found.len()));
        start = indices[found.len() - 1] + 1;
    }
}

/// Returns the number of changes, and whether every lane stayed in its range.
#[inline(always)]
fn patch_list<const WIDTH: usize>(
    vectors: impl Vectors,
    blocks: &mut BlockCodec,
    input: &mut &[u8],
    bytes: &mut [u8],
) -> Result<(usize, bool)> {
    let mut list = ListReader::new(input, bytes.len() / WIDTH)?;
    let (mut count, mut is_in_range) = (0, true);
    while let Some((indices, steps)) = list.next_block(vectors, blocks)? {
        is_in_range &= add_listed::<WIDTH>(indices, steps, bytes);
        count += indices.len();
    }
    Ok((count, is_in_range))
}

/// Returns whether every lane stayed in its range.
#[inline(always)]
fn add_listed<const WIDTH: usize>(indices: &[u32], steps: &[i64], bytes: &mut [u8]) -> bool {
    let (lanes, mut all_values) = (bytes.as_chunks_mut::<WIDTH>().0, 0);
    for place in 0..indices.len().min(steps.len()) {
        let lane = &mut lanes[indices[place] as usize];
        let new = value(*lane) + steps[place];
        *lane = *array_mut(&mut new.to_le_bytes());
        all_values |= new;
    }
    all_values >> (8 * WIDTH) == 0
}
