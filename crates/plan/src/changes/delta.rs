//! The stored form of an extent's changes.
//!
//! A delta is its format's number, the number of runs of lanes, and each run's width and bytes. For each chunk
//! that changed, there follow its number, its count of changes, the bytes of its lists, and a list for each
//! of its sections.

use std::ops::Range;

use reshard_base::{Error, Result};

use super::{
    Changes, Lanes, ListCodec, damaged, ensure,
    lanes::WIDTHS,
    list::{ListReader, read_number, write_number},
    section::SectionCodec,
    vectors::{Level, Vectors, with_vectors},
};
use crate::CHUNK_BYTES;

const FORMAT: usize = 1;
/// A change takes at least a sign, a mark for being large, and the end of its gap.
const MIN_CHANGE_BITS: usize = 3;

/// What changed in one extent. Each chunk can be applied alone.
#[derive(Clone, Debug)]
pub struct Delta<'a> {
    lanes: Lanes,
    /// The chunks that changed, in order.
    chunks: Vec<Chunk<'a>>,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Chunk<'a> {
    pub number: usize,
    pub changes: usize,
    pub lists: &'a [u8],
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
        write_number(self.lists.len(), out);
        out.extend_from_slice(self.lists);
    }

    fn read(input: &mut &'a [u8]) -> Result<Self> {
        let (number, changes, len) = (read_number(input)?, read_number(input)?, read_number(input)?);
        let lists = input.split_off(..len).ok_or_else(|| damaged("it is cut short"))?;
        ensure(changes <= CHUNK_BYTES.min(8 * len / MIN_CHANGE_BITS), "a chunk has too many changes")?;
        Ok(Self { number, changes, lists })
    }

    fn bytes(&self) -> Range<usize> {
        self.number * CHUNK_BYTES..(self.number + 1) * CHUNK_BYTES
    }

    /// Checks that reading the lists took all of their bytes, and found all of their changes.
    fn check_end(&self, unread: &[u8], changes: usize) -> Result<()> {
        ensure(unread.is_empty() && changes == self.changes, "a chunk's lists don't match its header")
    }
}

impl<'a> Delta<'a> {
    /// Reads a delta's headers, distrusting them. Its lists are checked as they are decoded.
    pub fn parse(mut bytes: &'a [u8]) -> Result<Self> {
        let input = &mut bytes;
        ensure(read_number(input)? == FORMAT, "its format is unknown to this version of reshard")?;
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
        let mut codec = SectionCodec::default();
        for chunk in self.chunks.iter().filter(|chunk| (start..end).contains(&chunk.bytes().start)) {
            let (mut unread, mut changes) = (chunk.lists, 0);
            for (section, width) in self.lanes.sections(chunk.bytes()) {
                changes += codec.patch(
                    width,
                    &mut unread,
                    &mut bytes[section.start - start..section.end - start],
                )?;
            }
            chunk.check_end(unread, changes)?;
        }
        Ok(())
    }

    /// Replaces `out` by all the changes, with their lanes' byte offsets in the extent as their indices. No
    /// step is wider than its lane.
    pub fn decode(&self, codec: &mut ListCodec, out: &mut Changes) -> Result<()> {
        out.clear();
        out.indices.reserve(self.changes() as usize);
        out.steps.reserve(self.changes() as usize);
        for chunk in &self.chunks {
            let (mut unread, before) = (chunk.lists, out.len());
            for (section, width) in self.lanes.sections(chunk.bytes()) {
                decode_section(codec, &mut unread, section, width, out)?;
            }
            chunk.check_end(unread, out.len() - before)?;
        }
        Ok(())
    }
}

fn decode_section(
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
