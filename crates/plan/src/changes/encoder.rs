//! Makes a delta from an extent's two states, section by section.

use std::ops::Range;

use reshard_base::{Checksum, checksum};

use super::{
    Changes, Delta, Lanes, Listed, SECTION_BYTES,
    delta::{Chunk, write_header},
    passes::{are_equal, value},
    section::SectionCodec,
};
use crate::{
    CHUNK_BYTES, Summed,
    kernel::vectors::{Level, Vectors, with_vectors},
};

/// An extent goes whole if its delta would take more of its length than this. Such a delta costs twice the processor
/// time of a copy, and is slower on a fast link. See `journal/dense-deltas.md`.
const MAX_SHARE: f64 = 0.5;
/// That time doesn't count in an extent of one section, so a delta that small may take this much.
const MAX_SMALL_SHARE: f64 = 0.75;
/// About what a change takes beside the bits of its magnitude.
const CHANGE_BITS: u32 = 2;
/// A sample has a window for each this many bytes, within [`SAMPLE_WINDOWS`].
const BYTES_PER_WINDOW: usize = 256 << 10;
const SAMPLE_WINDOWS: Range<usize> = 16..64;
const WINDOW_BYTES: usize = 64;
/// An extent of fewer bytes is cheaper to try than to sample.
const MIN_SAMPLED_BYTES: usize = 4 << 10;

/// The delta from `old` to `new`, unless it would take over about half of their bytes.
///
/// # Panics
/// If the lanes don't pass [`Lanes::check`] for the lengths of both states.
pub fn encode(lanes: &Lanes, old: &[u8], new: &[u8]) -> Option<Vec<u8>> {
    assert_eq!(old.len(), new.len());
    lanes.check(old.len()).expect("the lanes are the extent's");
    let mut sample = Sample::default();
    for (window, width) in Sample::windows(lanes) {
        sample.add(width, &old[window.clone()], &new[window]);
    }
    if sample.saves_little(lanes) {
        return None;
    }
    let mut encoder = Encoder::new(lanes);
    for (section, width) in lanes.sections(0..old.len()) {
        let (old, new) = (&old[section.clone()], &new[section.clone()]);
        encoder.add(section.start, width, old, new)?;
    }
    encoder.finish().map(|delta| delta.bytes)
}

/// The most bytes in a delta of this extent.
fn max_len(lanes: &Lanes) -> usize {
    let len = lanes.bytes();
    (len as f64 * MAX_SHARE).max(len.min(SECTION_BYTES) as f64 * MAX_SMALL_SHARE) as usize
}

/// An estimate of the share of an extent's length that its delta takes.
#[derive(Default)]
pub(crate) struct Sample {
    windows: usize,
    /// The sum of each window's share, and of its square.
    shares: f64,
    squares: f64,
    /// The lanes in the windows, and those that have changed.
    lanes: usize,
    changed: usize,
}

impl Sample {
    /// The bytes to compare, and their lanes' width.
    pub fn windows(lanes: &Lanes) -> impl Iterator<Item = (Range<usize>, usize)> {
        let len = lanes.bytes();
        let count = (len / BYTES_PER_WINDOW).clamp(SAMPLE_WINDOWS.start, SAMPLE_WINDOWS.end);
        let stride = len / count;
        (0..count).filter(move |_| len >= MIN_SAMPLED_BYTES).flat_map(move |number| {
            // Even spacing could fall on the same columns of every row, so the golden ratio varies it.
            let jitter = ((number as f64 * 0.618_033_988_75).fract() * stride as f64) as usize;
            let start = (number * stride + jitter) / WINDOW_BYTES * WINDOW_BYTES;
            lanes.sections(start..start + WINDOW_BYTES)
        })
    }

    /// Compares one window.
    pub fn add(&mut self, width: usize, old: &[u8], new: &[u8]) {
        let value = |lane: &[u8]| value::<4>(std::array::from_fn(|at| lane.get(at).copied().unwrap_or(0)));
        let bits = |(old, new)| {
            value(new).abs_diff(value(old)).checked_ilog2().map_or(0, |log| log + 1 + CHANGE_BITS)
        };
        let share = f64::from(old.chunks(width).zip(new.chunks(width)).map(bits).sum::<u32>())
            / (8 * old.len()) as f64;
        self.windows += 1;
        self.lanes += old.len() / width;
        self.changed += old.chunks(width).zip(new.chunks(width)).filter(|(old, new)| old != new).count();
        self.shares += share;
        self.squares += share * share;
    }

    /// The share of the lanes that have changed.
    pub fn changed_share(&self) -> f64 {
        self.changed as f64 / self.lanes.max(1) as f64
    }

    /// Whether the delta is too long by three standard errors. A nearer case is encoded until it is known.
    pub fn saves_little(&self, lanes: &Lanes) -> bool {
        let windows = self.windows.max(1) as f64;
        let mean = self.shares / windows;
        let variance = (self.squares / windows - mean * mean).max(0.0);
        mean - 3.0 * (variance / windows).sqrt() > max_len(lanes) as f64 / lanes.bytes() as f64
    }
}

/// Takes every section of an extent in order, and gives its delta.
pub(crate) struct Encoder {
    codec: SectionCodec,
    /// The header, and the chunks that are complete.
    delta: Vec<u8>,
    /// The chunk in progress: its number, its sections' codes, and their count of changes.
    chunk: usize,
    sections: Vec<u8>,
    chunk_changes: usize,
    /// The checksum of `sections`, to which each was added before its proof.
    checksum: Checksum,
    /// The number, the count of changes and the checksum of each chunk in `delta`.
    chunks: Vec<(usize, usize, u64)>,
    lanes: Lanes,
    max_len: usize,
    /// Scratch memory for a list's indices.
    indices: Vec<u32>,
}

impl Encoder {
    pub fn new(lanes: &Lanes) -> Self {
        let mut delta = Vec::new();
        write_header(lanes, &mut delta);
        Self {
            codec: SectionCodec::default(),
            delta,
            chunk: 0,
            sections: Vec::new(),
            chunk_changes: 0,
            checksum: Checksum::default(),
            chunks: Vec::new(),
            lanes: lanes.clone(),
            max_len: max_len(lanes),
            indices: Vec::new(),
        }
    }

    /// Encodes the section at `start`, and returns where its code begins in `sections`, unless the delta has
    /// turned out to be too long.
    pub(super) fn add(&mut self, start: usize, width: usize, old: &[u8], new: &[u8]) -> Option<usize> {
        self.add_code(start, |codec, out| codec.encode(width, old, new, out))
    }

    /// `encode` appends a section's code, and returns its number of changes.
    fn add_code(
        &mut self,
        start: usize,
        encode: impl FnOnce(&mut SectionCodec, &mut Vec<u8>) -> usize,
    ) -> Option<usize> {
        if start / CHUNK_BYTES != self.chunk {
            self.end_chunk();
            self.chunk = start / CHUNK_BYTES;
        }
        let code_start = self.sections.len();
        let changes = encode(&mut self.codec, &mut self.sections);
        self.chunk_changes += changes;
        self.checksum.update(&self.sections[code_start..]);
        (self.delta.len() + self.sections.len() <= self.max_len).then_some(code_start)
    }

    /// Encodes a chunk from its `changes` alone, which are listed by byte offset, unless the delta turns out too long.
    pub(super) fn add_changes(&mut self, chunk: Range<usize>, changes: &Changes) -> Option<()> {
        // Any two states that differ by a step will do. These have zero in the lower of the two.
        let (mut old, mut new) = (vec![0; SECTION_BYTES], vec![0; SECTION_BYTES]);
        let mut unwritten = changes.indices.iter().map(|&at| at as usize).zip(&changes.steps).peekable();
        for (section, width) in self.lanes.clone().sections(chunk) {
            let (old, new) = (&mut old[..section.len()], &mut new[..section.len()]);
            old.fill(0);
            new.fill(0);
            while let Some((at, step)) = unwritten.next_if(|(at, _)| section.contains(at)) {
                let higher = if *step > 0 { &mut *new } else { &mut *old };
                higher[at - section.start..][..width]
                    .copy_from_slice(&step.unsigned_abs().to_le_bytes()[..width]);
            }
            self.add(section.start, width, old, new)?;
        }
        Some(())
    }

    /// Encodes the section at `start`, decodes that into `old`, and says whether the result is `new`. If not,
    /// or if the delta has turned out to be too long, `old` holds anything and there can be no delta.
    pub fn add_and_prove(&mut self, start: usize, width: usize, old: &mut [u8], new: &[u8]) -> bool {
        let Some(code_start) = self.add(start, width, old, new) else { return false };
        self.prove(code_start, width, old, new)
    }

    /// Encodes the sparse section at `start`, and says whether the code gives back exactly the changes that have led to
    /// its new state. If not, or if the delta has turned out to be too long, there can be no delta.
    pub fn add_listed_and_prove(&mut self, start: usize, listed: &Listed) -> bool {
        let Some((lanes, steps)) = listed.proved() else { return false };
        let mut indices = std::mem::take(&mut self.indices);
        indices.clear();
        indices.extend(lanes.iter().map(|&lane| u32::from(lane)));
        let code_start = self.add_code(start, |codec, out| {
            codec.lists.encode(&indices, steps, out);
            lanes.len()
        });
        self.indices = indices;
        code_start.is_some_and(|at| self.codec.lists.decodes_to(&self.sections[at..], lanes, steps))
    }

    /// Whether the last section had too many changes for a list, as the next one then probably has.
    pub fn was_dense(&self) -> bool {
        self.codec.was_dense
    }

    /// Whether the last section's code turns `old` into `new`. The comparison shares no code with the search for
    /// changes.
    pub(super) fn prove(&mut self, code_start: usize, width: usize, old: &mut [u8], new: &[u8]) -> bool {
        let (mut code, level) = (&self.sections[code_start..], self.codec.lists.level);
        self.codec.patch(width, &mut code, old).is_ok()
            && code.is_empty()
            && with_vectors!(level, |_vectors| are_equal(old, new))
    }

    fn end_chunk(&mut self) {
        let checksum = std::mem::take(&mut self.checksum).finish();
        if self.chunk_changes > 0 {
            self.chunks.push((self.chunk, self.chunk_changes, checksum));
            Chunk { number: self.chunk, changes: self.chunk_changes, sections: &self.sections }
                .write(&mut self.delta);
        }
        self.sections.clear();
        self.chunk_changes = 0;
    }

    /// The delta, unless it is too long, or was damaged in memory after a section's proof.
    ///
    /// It is checksummed first and compared with what was proved afterwards, so no moment leaves it unguarded.
    pub fn finish(mut self) -> Option<Summed> {
        self.end_chunk();
        let delta = Summed::new(Some(self.delta).filter(|delta| delta.len() <= self.max_len)?);
        let parsed = Delta::parse(&delta.bytes).ok()?;
        let chunks = parsed.chunks.iter().map(|it| (it.number, it.changes, checksum(it.sections)));
        (*parsed.lanes() == self.lanes && chunks.eq(self.chunks)).then_some(delta)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bit_that_flips_after_its_sections_proof_gives_no_delta() {
        let (old, mut new) = (vec![5; CHUNK_BYTES + 400], vec![5; CHUNK_BYTES + 400]);
        [10, 700, CHUNK_BYTES + 20].into_iter().for_each(|at| new[at] = 6);
        let proved = || {
            let (lanes, mut old) = (Lanes::uniform(2, old.len()), old.clone());
            let mut encoder = Encoder::new(&lanes);
            for (at, width) in lanes.sections(0..old.len()) {
                assert!(encoder.add_and_prove(at.start, width, &mut old[at.clone()], &new[at]));
            }
            encoder
        };
        let sound = proved();
        for at in 0..sound.delta.len() + sound.sections.len() {
            let mut encoder = proved();
            *encoder.delta.iter_mut().chain(&mut encoder.sections).nth(at).unwrap() ^= 1 << (at % 8);
            assert_eq!(encoder.finish(), None, "byte {at}");
        }
        assert!(sound.finish().is_some());
    }
}
