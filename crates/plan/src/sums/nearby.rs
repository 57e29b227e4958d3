//! Adding up steps that lie near each other, with one lookup and one product for each.

use std::sync::OnceLock;

use super::{Key, Steps, Sum};
use crate::changes::Changes;

/// The bytes that one table of keys covers. It stays in a core's own cache.
const SPAN_BYTES: u32 = 64 << 10;
/// A sorted list uses only so many keys of a table. Beside threads that stream through memory, all 256 KiB of one
/// keep leaving the cache, and waiting for them takes as long as decoding. See `journal/work-for-each-change.md`.
const SORTED_SPAN_LANES: usize = 4096;

/// A sum of steps in lanes of one width. Each move to another span costs as much as a few steps.
pub(crate) struct Nearby {
    keys: &'static [Key],
    shift: u32,
    /// Where the span of the last step starts, and the steps since it was entered, with keys that count from there.
    start: u32,
    in_span: Steps,
    earlier: Sum,
}

impl Nearby {
    /// For lanes of `1 << shift` bytes.
    #[inline(always)]
    pub fn new(shift: u32) -> Self {
        static KEYS: [OnceLock<Vec<Key>>; 3] = [const { OnceLock::new() }; 3];
        let keys =
            KEYS[shift as usize].get_or_init(|| (0..SPAN_BYTES).step_by(1 << shift).map(Key::at).collect());
        Self { keys, shift, start: 0, in_span: Steps::default(), earlier: Sum::default() }
    }

    /// The keys of the first few lanes of `1 << shift` bytes.
    pub fn sorted_keys(shift: u32) -> &'static [Key] {
        &Self::new(shift).keys[..SORTED_SPAN_LANES]
    }

    /// The sum of changes whose indices count lanes of `1 << shift` bytes.
    pub fn sum_sorted(shift: u32, changes: &Changes) -> Sum {
        let (lanes, steps) = (&changes.indices[..], &changes.steps[..changes.len()]);
        let (keys, mut sum, mut at) = (Self::sorted_keys(shift), Sum::default(), 0);
        while at < lanes.len() {
            let (first, mut in_span) = (lanes[at], Steps::default());
            while at < lanes.len()
                && let Some(&key) = keys.get(lanes[at].wrapping_sub(first) as usize)
            {
                in_span += Steps::keyed(steps[at], key);
                at += 1;
            }
            sum += in_span.sum() * Key::at(first << shift);
        }
        sum
    }

    /// Adds the step of the lane at this byte offset.
    #[inline(always)]
    pub fn add(&mut self, step: i64, offset: u32) {
        // A lane that is out of line with the span's start has no key in the table.
        if offset.wrapping_sub(self.start) & !(SPAN_BYTES - (1 << self.shift)) != 0 {
            (self.earlier, self.in_span, self.start) = (self.sum(), Steps::default(), offset);
        }
        self.in_span += Steps::keyed(step, self.keys[((offset - self.start) >> self.shift) as usize]);
    }

    #[inline(always)]
    pub fn sum(&self) -> Sum {
        self.earlier + self.in_span.sum() * Key::at(self.start)
    }
}
