//! The stored form of an extent's changes.
//!
//! A delta is its format's number, the number of runs of lanes, and each run's width and bytes. For each chunk
//! that changed, there follow its number, its count of changes, the bytes of its sections' codes, and those
//! codes.

use std::{cell::RefCell, ops::Range};

use reshard_base::{Error, Result};

use super::{
    Changes, Decoded, Lanes, ListCodec, MAX_LAYERS, damaged, ensure,
    ladder::take,
    lanes::WIDTHS,
    list::{ListReader, read_number, write_number},
    passes::next_steps,
    section::{SectionCodec, is_list},
    value::read_value,
};
use crate::{
    CHUNK_BYTES, Sum,
    kernel::vectors::{GROUP, Level, Vectors, with_vectors},
    sums::DigitKeys,
};

/// A delta of format 1 is one of this format in which every section is a list.
const FORMAT: usize = 2;

thread_local! {
    static CODEC: RefCell<SectionCodec> = RefCell::default();
    static DIGIT_KEYS: RefCell<DigitKeys> = RefCell::default();
}

/// What changed in one extent. Each chunk can be applied alone.
#[derive(Clone, Debug)]
pub struct Delta<'a> {
    lanes: Lanes,
    /// The chunks that changed, in order.
    pub(super) chunks: Vec<Chunk<'a>>,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Chunk<'a> {
    pub number: usize,
    pub changes: usize,
    pub sections: &'a [u8],
}

pub(super) fn write_header(lanes: &Lanes, out: &mut Vec<u8>) {
    write_number(FORMAT, out);
    write_number(lanes.runs().count(), out);
    for (bytes, width) in lanes.runs() {
        write_number(width, out);
        write_number(bytes.len(), out);
    }
}

impl<'a> Chunk<'a> {
    pub fn write(&self, out: &mut Vec<u8>) {
        write_number(self.number, out);
        write_number(self.changes, out);
        write_number(self.sections.len(), out);
        out.extend_from_slice(self.sections);
    }

    fn read(input: &mut &'a [u8]) -> Result<Self> {
        let (number, changes, len) = (read_number(input)?, read_number(input)?, read_number(input)?);
        let sections = take(input, len)?;
        ensure(changes <= CHUNK_BYTES, "a chunk has too many changes")?;
        Ok(Self { number, changes, sections })
    }

    fn bytes(&self) -> Range<usize> {
        self.number * CHUNK_BYTES..(self.number + 1) * CHUNK_BYTES
    }

    /// Lets `read` take each section's code from the input. It gets the section's bytes and width, and returns its
    /// number of changes.
    fn read_sections(
        &self,
        lanes: &Lanes,
        mut read: impl FnMut(&mut &'a [u8], Range<usize>, usize) -> Result<usize>,
    ) -> Result<()> {
        let (mut unread, mut changes) = (self.sections, 0);
        for (section, width) in lanes.sections(self.bytes()) {
            changes += read(&mut unread, section, width)?;
        }
        ensure(unread.is_empty() && changes == self.changes, "a chunk's sections don't match its header")
    }
}

impl<'a> Delta<'a> {
    /// Reads a delta's headers, distrusting them. Its sections are checked as they are decoded.
    pub fn parse(mut bytes: &'a [u8]) -> Result<Self> {
        let input = &mut bytes;
        let format = read_number(input)?;
        ensure((1..=FORMAT).contains(&format), "its format is unknown to this version of reshard")?;
        let run_count = read_number(input)?;
        ensure(run_count <= WIDTHS.len(), "it has too many runs of lanes")?;
        let runs = (0..run_count).map(|_| Ok((read_number(input)?, read_number(input)?)));
        let lanes = Lanes::from_runs(runs.collect::<Result<Vec<_>>>()?);
        lanes.check(lanes.bytes()).map_err(|error| damaged(&error.message))?;
        let (mut chunks, mut allowed) = (Vec::new(), 0..lanes.bytes().div_ceil(CHUNK_BYTES));
        while !input.is_empty() {
            let chunk = Chunk::read(input)?;
            ensure(allowed.contains(&chunk.number), "a chunk is out of order or out of range")?;
            allowed.start = chunk.number + 1;
            chunks.push(chunk);
        }
        Ok(Self { lanes, chunks })
    }

    /// The extent's lanes.
    pub fn lanes(&self) -> &Lanes {
        &self.lanes
    }

    /// The extent's length in bytes.
    pub fn extent_len(&self) -> usize {
        self.lanes.bytes()
    }

    /// The number of lanes that changed.
    pub fn changes(&self) -> u64 {
        self.chunks.iter().map(|chunk| chunk.changes as u64).sum()
    }

    /// Turns whole chunks of the old state, from `first_chunk` on, into the new. After an error, `bytes` may
    /// be partly patched.
    pub fn patch(&self, first_chunk: usize, bytes: &mut [u8]) -> Result<()> {
        let (start, len) = (first_chunk.saturating_mul(CHUNK_BYTES), self.extent_len());
        let end = start.saturating_add(bytes.len());
        if end > len || end < len && !end.is_multiple_of(CHUNK_BYTES) {
            return Err(Error::invalid(format!(
                "bytes {start} to {end} are not whole chunks of a delta's extent of {len} bytes"
            )));
        }
        let mut chunks = self.chunks.iter().filter(|chunk| (start..end).contains(&chunk.bytes().start));
        CODEC.with_borrow_mut(|codec| {
            chunks.try_for_each(|chunk| {
                chunk.read_sections(&self.lanes, |input, section, width| {
                    codec.patch(width, input, &mut bytes[section.start - start..section.end - start])
                })
            })
        })
    }

    /// Replaces `out` by all the changes, with their lanes' byte offsets in the extent as their indices. No
    /// step is wider than its lane.
    pub fn decode(&self, out: &mut Changes) -> Result<()> {
        CODEC.with_borrow_mut(|codec| self.decode_as_list(codec, out))
    }

    /// What it adds to its extent's linear sum. That takes no base, and checks every section's code.
    pub fn value(&self) -> Result<Sum> {
        let mut total = Sum::default();
        for chunk in &self.chunks {
            chunk.read_sections(&self.lanes, |input, section, width| {
                let (count, value) = CODEC.with_borrow_mut(|codec| {
                    DIGIT_KEYS.with_borrow_mut(|keys| read_value(codec, keys, input, section, width))
                })?;
                total += value;
                Ok(count)
            })?;
        }
        Ok(total)
    }

    /// The bytes of each chunk that changed.
    pub(crate) fn changed_chunks(&self) -> impl Iterator<Item = Range<usize>> {
        self.chunks.iter().map(Chunk::bytes)
    }

    /// One delta for each chunk that changed.
    pub(crate) fn by_chunk(&self) -> impl Iterator<Item = Self> {
        self.chunks.iter().map(|chunk| Self { lanes: self.lanes.clone(), chunks: vec![*chunk] })
    }

    pub(crate) fn decode_as_list(&self, codec: &mut SectionCodec, out: &mut Changes) -> Result<()> {
        out.clear();
        self.chunks.iter().try_for_each(|chunk| {
            chunk.read_sections(&self.lanes, |input, section, width| {
                let before = out.len();
                if is_list(input) {
                    decode_list(&mut codec.lists, input, section, width, out)?;
                } else {
                    codec.read(width, section.len() / width, input)?;
                    list_layers(codec, section, width, out)?;
                }
                Ok(out.len() - before)
            })
        })
    }

    /// Replaces `out` by layers of all the extent's lanes, and a list by byte offset of the steps that the delta
    /// lists and that have several digits.
    pub(crate) fn decode_as_layers(&self, codec: &mut SectionCodec, out: &mut Decoded) -> Result<()> {
        out.clear();
        let lanes = self.lanes.count();
        for chunk in &self.chunks {
            chunk.read_sections(&self.lanes, |input, section, width| {
                let count = codec.read(width, section.len() / width, input)?;
                let (own, first) = (&codec.decoded, self.lanes.lane_at(section.start));
                for (layer, own) in out.deepen(own.layers().len().max(1), lanes).iter_mut().zip(own.layers())
                {
                    with_vectors!(codec.lists.level, |_vectors| layer.append(first, own));
                }
                for (&lane, &step) in own.list.indices.iter().zip(&own.list.steps) {
                    match i8::try_from(step) {
                        // Digits are kept in the lanes' order, so none can join those that were just appended.
                        Ok(digit) if own.layers().is_empty() => {
                            out.layers_mut()[0].add(first + lane as usize, digit.cast_unsigned());
                        }
                        _ => out.list.push((section.start + lane as usize * width) as u32, step),
                    }
                }
                Ok(count)
            })?;
        }
        out.trim();
        out.index(codec.lists.level);
        Ok(())
    }
}

fn decode_list(
    codec: &mut ListCodec,
    input: &mut &[u8],
    section: Range<usize>,
    width: usize,
    out: &mut Changes,
) -> Result<()> {
    with_vectors!(codec.level, |vectors| {
        let mut list = ListReader::new(input, section.len() / width)?;
        let (start, width_shift, mut all_magnitudes) = (section.start as u32, width.ilog2(), 0);
        while let Some((indices, steps)) = list.next_block(vectors, &mut codec.blocks)? {
            let before = out.len();
            out.indices.extend_from_slice(indices);
            for index in &mut out.indices[before..] {
                *index = start + (*index << width_shift);
            }
            out.steps.extend_from_slice(steps);
            for step in steps {
                all_magnitudes |= step.unsigned_abs();
            }
        }
        ensure(all_magnitudes >> (8 * width) == 0, "a step is wider than its lane")
    })
}

/// Appends the changes of the section that was last read.
fn list_layers(codec: &SectionCodec, section: Range<usize>, width: usize, out: &mut Changes) -> Result<()> {
    let (own, mut ranks, mut all_magnitudes) = (&codec.decoded, [0; MAX_LAYERS], 0);
    let mut listed = own.list.indices.iter().map(|&lane| lane as usize).zip(&own.list.steps).peekable();
    with_vectors!(codec.lists.level, |vectors| for group in 0..(section.len() / width).div_ceil(GROUP) {
        let (mut steps, mut changed) = next_steps(vectors, own.layers(), group, &mut ranks);
        while let Some((lane, &step)) = listed.next_if(|(lane, _)| lane / GROUP == group) {
            steps[lane % GROUP] = step;
            changed |= 1 << (lane % GROUP);
        }
        while changed != 0 {
            let lane = changed.trailing_zeros() as usize;
            out.push((section.start + (group * GROUP + lane) * width) as u32, steps[lane]);
            all_magnitudes |= steps[lane].unsigned_abs();
            changed &= changed - 1;
        }
    });
    ensure(all_magnitudes >> (8 * width) == 0, "a step is wider than its lane")
}
