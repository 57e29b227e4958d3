//! Makes a delta from an extent's two states, section by section.

use std::ops::Range;

use super::{
    Delta, Lanes,
    delta::{Chunk, write_header},
    section::SectionCodec,
};
use crate::CHUNK_BYTES;

/// An extent is dense, and gets no delta, if more than one lane in this many changed.
const DENSE_ONE_IN: usize = 4;
/// A sample has a window for each this many bytes, within [`SAMPLE_WINDOWS`].
const BYTES_PER_WINDOW: usize = 256 << 10;
const SAMPLE_WINDOWS: Range<usize> = 16..64;
const WINDOW_BYTES: usize = 64;
/// An extent of fewer bytes is cheaper to try than to sample.
const MIN_SAMPLED_BYTES: usize = 4 << 10;

/// The delta from `old` to `new`, unless over about a quarter of the lanes changed.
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
    if sample.is_dense() {
        return None;
    }
    let mut encoder = Encoder::new(lanes);
    for (section, width) in lanes.sections(0..old.len()) {
        let (old, new) = (&old[section.clone()], &new[section.clone()]);
        encoder.add(section.start, width, old, new)?;
    }
    Some(encoder.finish())
}

/// An estimate of how much of an extent changed.
#[derive(Default)]
pub(crate) struct Sample {
    windows: usize,
    /// The sum of each window's share of changed lanes, and of its square.
    shares: f64,
    squares: f64,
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
        let changed = old.chunks(width).zip(new.chunks(width)).filter(|(old, new)| old != new).count();
        let share = (changed * width) as f64 / old.len() as f64;
        self.windows += 1;
        self.shares += share;
        self.squares += share * share;
    }

    /// Whether the extent is dense by three standard errors. A nearer case is encoded until it is known.
    pub fn is_dense(&self) -> bool {
        let windows = self.windows.max(1) as f64;
        let mean = self.shares / windows;
        let variance = (self.squares / windows - mean * mean).max(0.0);
        mean - 3.0 * (variance / windows).sqrt() > 1.0 / DENSE_ONE_IN as f64
    }
}

/// Takes every section of an extent in order, and gives its delta.
pub(crate) struct Encoder {
    codec: SectionCodec,
    /// The header, and the chunks that are complete.
    delta: Vec<u8>,
    /// The chunk in progress: its number, its lists, and their count of changes.
    chunk: usize,
    lists: Vec<u8>,
    chunk_changes: usize,
    changes: usize,
    max_changes: usize,
}

impl Encoder {
    pub fn new(lanes: &Lanes) -> Self {
        let mut delta = Vec::new();
        write_header(lanes, &mut delta);
        Self {
            codec: SectionCodec::default(),
            delta,
            chunk: 0,
            lists: Vec::new(),
            chunk_changes: 0,
            changes: 0,
            max_changes: lanes.count() / DENSE_ONE_IN,
        }
    }

    /// Encodes the section at `start`, and returns where its list begins in `lists`, unless the extent has
    /// turned out to be dense.
    pub(super) fn add(&mut self, start: usize, width: usize, old: &[u8], new: &[u8]) -> Option<usize> {
        if start / CHUNK_BYTES != self.chunk {
            self.end_chunk();
            self.chunk = start / CHUNK_BYTES;
        }
        let list_start = self.lists.len();
        let changes = self.codec.encode(width, old, new, &mut self.lists);
        self.chunk_changes += changes;
        self.changes += changes;
        (self.changes <= self.max_changes).then_some(list_start)
    }

    /// Encodes the section at `start`, decodes that into `old`, and says whether the result is `new`. If not,
    /// or if the extent has turned out to be dense, `old` holds anything and there can be no delta.
    pub fn add_and_prove(&mut self, start: usize, width: usize, old: &mut [u8], new: &[u8]) -> bool {
        self.add(start, width, old, new).is_some_and(|list_start| self.prove(list_start, width, old, new))
    }

    /// Whether the last list turns `old` into `new`. The comparison shares no code with the search for changes.
    pub(super) fn prove(&mut self, list_start: usize, width: usize, old: &mut [u8], new: &[u8]) -> bool {
        let mut list = &self.lists[list_start..];
        self.codec.patch(width, &mut list, old).is_ok() && list.is_empty() && old == new
    }

    fn end_chunk(&mut self) {
        if self.chunk_changes > 0 {
            Chunk { number: self.chunk, changes: self.chunk_changes, lists: &self.lists }
                .write(&mut self.delta);
        }
        self.lists.clear();
        self.chunk_changes = 0;
    }

    pub fn finish(mut self) -> Vec<u8> {
        self.end_chunk();
        let parsed = Delta::parse(&self.delta).expect("a delta's own headers are sound");
        assert_eq!(parsed.changes(), self.changes as u64);
        self.delta
    }
}
