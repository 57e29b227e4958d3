//! An extent's delta and checksums, from only the lanes that a device has found to differ.
//!
//! The encoder is given sections that have zeros wherever nothing has changed, which gives the same delta. A CRC is affine,
//! so a chunk's new one is its old one XOR those of the two sparse states.

use std::ops::Range;

use reshard_base::{Error, Result};

use crate::{
    CHUNK_BYTES, Checksums, Delta, Lanes, NonFinite, Screen, Sum, Updated,
    changes::{Encoder, SECTION_BYTES},
    kernel::extend_checksum,
};

/// A listed lane's index has 16 bits within a block of this many lanes.
const BLOCK_LANES: usize = 1 << 16;

/// Lanes of one width that a device compares at once.
#[derive(Clone, Debug)]
pub struct Run {
    /// Where they are in the extent.
    pub bytes: Range<usize>,
    /// The bytes in a lane.
    pub width: usize,
}

/// What a device has found in a [`Run`].
#[derive(Clone, Copy)]
pub struct Differences<'a> {
    /// For each block of 65,536 lanes, how many are listed up to its end, as `i64`. It is empty if all lanes are given.
    pub ends: &'a [u8],
    /// The index of each listed lane in its block, as `u16`.
    pub places: &'a [u8],
    /// Those lanes in the snapshot.
    pub old: &'a [u8],
    /// Those lanes in the arrays.
    pub new: &'a [u8],
}

impl Run {
    /// The least scratch memory in which a device can compare a section.
    pub const MIN_SCRATCH_BYTES: usize = 16 * SECTION_BYTES;

    /// Whole sections that cover an extent. A lane needs 9 bytes of scratch memory, and three times its own.
    pub fn all(lanes: &Lanes, scratch_bytes: usize) -> Vec<Self> {
        let mut runs = Vec::<Self>::new();
        for (bytes, width) in lanes.sections(0..lanes.bytes()) {
            let most = scratch_bytes / (10 + 3 * width) * width;
            match runs.last_mut().filter(|run| run.width == width && bytes.end - run.bytes.start <= most) {
                Some(run) => run.bytes.end = bytes.end,
                None => runs.push(Self { bytes, width }),
            }
        }
        runs
    }
}

/// A section's share of its run's differences.
struct Section<'a> {
    bytes: Range<usize>,
    width: usize,
    /// The index of its first lane in its block, and those of the listed lanes. Without them, all lanes are given.
    places: Option<(u16, &'a [[u8; 2]])>,
    old: &'a [u8],
    new: &'a [u8],
}

impl<'a> Differences<'a> {
    /// How many lanes are given before this one of the run.
    fn before(&self, lane: usize) -> Option<usize> {
        let (ends, places) = (self.ends.as_chunks().0, self.places.as_chunks().0);
        let end_of =
            |block: usize| ends.get(block).map_or(places.len(), |&end| i64::from_le_bytes(end) as usize);
        let start = (lane / BLOCK_LANES).checked_sub(1).map_or(0, end_of);
        let block = places.get(start..end_of(lane / BLOCK_LANES))?;
        let listed = start + block.partition_point(|&place| u16::from_le_bytes(place) < lane as u16);
        Some(if ends.is_empty() { lane } else { listed })
    }

    fn section(&self, run: &Run, bytes: Range<usize>) -> Option<Section<'a>> {
        let (width, [first, end]) =
            (run.width, [bytes.start, bytes.end].map(|at| (at - run.bytes.start) / run.width));
        let given = self.before(first)?..self.before(end)?;
        let places = match self.ends.is_empty() {
            true => None,
            false => Some((first as u16, self.places.as_chunks().0.get(given.clone())?)),
        };
        let values = given.start * width..given.end * width;
        Some(Section { bytes, width, places, old: self.old.get(values.clone())?, new: self.new.get(values)? })
    }
}

impl Section<'_> {
    fn changed(&self) -> usize {
        let differ =
            || self.old.chunks(self.width).zip(self.new.chunks(self.width)).filter(|(old, new)| old != new);
        self.places.map_or_else(|| differ().count(), |(_, places)| places.len())
    }

    /// Fills `out` with one state's `values`, and with zeros between them.
    fn spread(&self, values: &[u8], out: &mut Vec<u8>) -> Option<()> {
        fn scatter<const WIDTH: usize>(
            (first, places): (u16, &[[u8; 2]]),
            values: &[u8],
            out: &mut [u8],
        ) -> Option<()> {
            let lanes = out.as_chunks_mut::<WIDTH>().0;
            places.iter().zip(values.as_chunks().0).try_for_each(|(&place, value)| {
                lanes
                    .get_mut(usize::from(u16::from_le_bytes(place).wrapping_sub(first)))
                    .map(|lane| *lane = *value)
            })
        }
        out.clear();
        let Some(places) = self.places else {
            out.extend_from_slice(values);
            return Some(());
        };
        out.resize(self.bytes.len(), 0);
        match self.width {
            1 => scatter::<1>(places, values, out),
            2 => scatter::<2>(places, values, out),
            _ => scatter::<4>(places, values, out),
        }
    }
}

/// What an extent's differences come to.
pub enum Change {
    /// A delta, with the checksums that follow from it.
    Delta(Updated),
    /// So many lanes have changed, and a delta would be too long.
    Dense(u64),
    /// They don't lead from the old sum to the new, so the snapshot or the differences were damaged.
    Unproved,
}

impl Change {
    /// Encodes an extent that had the checksums `old`, and whose bytes in the arrays have the sum `linear`. Unless it is
    /// unproved, all of its changes have passed the screen.
    pub fn of<'a>(
        lanes: &Lanes,
        (old, linear): (&Checksums, Sum),
        found: impl Iterator<Item = (&'a Run, Differences<'a>)>,
        mut screen: Option<&mut Screen<'_>>,
    ) -> Result<Self> {
        let of_run = |(run, found): (&'a Run, Differences<'a>)| {
            lanes.sections(run.bytes.clone()).map(move |(bytes, _)| found.section(run, bytes))
        };
        let sections: Option<Vec<_>> = found.flat_map(of_run).collect();
        let sections =
            sections.ok_or_else(|| Error::unavailable("a device gave lists of the wrong length"))?;
        let (mut encoder, mut chunks) = (Some(Encoder::new(lanes)), old.chunks.clone());
        let (mut before, mut after) = (Vec::new(), Vec::new());
        let by_chunk = sections.chunk_by(|a, b| a.bytes.start / CHUNK_BYTES == b.bytes.start / CHUNK_BYTES);
        for chunk in by_chunk.filter(|chunk| chunk.iter().any(|section| !section.new.is_empty())) {
            let (mut old_checksum, mut new_checksum) = (0, 0);
            for section in chunk {
                if section
                    .spread(section.old, &mut before)
                    .and(section.spread(section.new, &mut after))
                    .is_none()
                {
                    return Ok(Self::Unproved);
                }
                if let Some(screen) = screen.as_mut().filter(|_| !section.new.is_empty()) {
                    screen.check(section.bytes.start, Some(&before), &after)?;
                }
                encoder.take_if(|encoder| {
                    old_checksum = extend_checksum(old_checksum, &before);
                    new_checksum = extend_checksum(new_checksum, &after);
                    !encoder.add_and_prove(section.bytes.start, section.width, &mut before, &after)
                });
                if encoder.is_none() && screen.is_none() {
                    return Ok(Self::dense(&sections));
                }
            }
            chunks[chunk[0].bytes.start / CHUNK_BYTES] ^= old_checksum ^ new_checksum;
        }
        let sums = Checksums::new(chunks, linear);
        let Some(delta) = encoder.and_then(Encoder::finish) else { return Ok(Self::dense(&sections)) };
        let parsed = Delta::parse(&delta.bytes)?;
        if old.linear + parsed.value()? != linear || old.guard != Checksums::guard_of(&old.chunks) {
            return Ok(Self::Unproved);
        }
        let (changed, old_sums, lanes) = (Some(parsed.changes()), old.chunks.clone(), lanes.count() as u64);
        Ok(Self::Delta(Updated {
            sums,
            delta: Some(delta),
            old_sums,
            lanes,
            changed,
            non_finite: NonFinite::Absent,
        }))
    }

    fn dense(sections: &[Section<'_>]) -> Self {
        Self::Dense(sections.iter().map(|section| section.changed() as u64).sum())
    }
}
