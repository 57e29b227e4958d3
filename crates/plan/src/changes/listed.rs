//! The few changes of a sparse section, taken from each tile while that is in the first-level cache.

use super::{
    passes::{are_equal, value},
    section::list_limit,
};
use crate::kernel::{
    AHEAD_BYTES, Marks, TILE_BYTES, prefetch_bytes,
    vectors::{GROUP, Level, Vectors, array, with_vectors},
};

/// A section's changes so far. The first `count` of each list are in use.
#[derive(Default)]
pub(crate) struct Listed {
    level: Level,
    count: usize,
    /// With so many changes, a section is no list.
    limit: usize,
    lanes: Vec<u16>,
    steps: Vec<i64>,
    /// Whether nearly all groups of the last tile were unchanged. Only then does a branch on each pay.
    was_rare: bool,
    /// Whether the steps have led to the new state in every tile.
    is_proved: bool,
}

impl Listed {
    /// Begins a section of so many lanes.
    pub fn begin(&mut self, lanes: usize) {
        (self.count, self.limit, self.is_proved) = (0, list_limit(lanes), true);
        self.lanes.resize(self.lanes.len().max(self.limit + lanes.min(TILE_BYTES) + GROUP), 0);
        self.steps.resize(self.steps.len().max(self.limit), 0);
    }

    /// Lists the marked lanes of a tile that starts at lane `first`, and makes `old` equal to `new`. It does nothing,
    /// and says so, if the section would have too many.
    ///
    /// It asks for a later tile of `old`, a quarter before each of its loops, so that memory works while they do.
    pub fn take<const WIDTH: usize>(
        &mut self,
        first: usize,
        marks: &Marks,
        old: &mut [u8],
        new: &[u8],
    ) -> bool {
        let marks = &marks[..(old.len() / WIDTH).div_ceil(GROUP)];
        let (lanes, steps) = (&mut self.lanes[self.count..], &mut self.steps[self.count..]);
        let ahead = old.as_ptr().wrapping_add(AHEAD_BYTES);
        with_vectors!(self.level, |vectors| {
            ask(ahead, 0);
            let count = match self.was_rare {
                true => find::<true>(vectors, first, marks, lanes),
                false => find::<false>(vectors, first, marks, lanes),
            };
            self.was_rare = 8 * count < marks.len();
            if self.count + count >= self.limit {
                return false;
            }
            self.count += count;
            let (lanes, steps) = (&lanes[..count], &mut steps[..count]);
            ask(ahead, 1);
            take_steps::<WIDTH>(first, lanes, (old, new), steps);
            ask(ahead, 2);
            let is_in_range = add::<WIDTH>(first, lanes, steps, 1, old);
            ask(ahead, 3);
            // The comparison shares no code with the search.
            if !(is_in_range && are_equal(old, new)) {
                self.is_proved = false;
                old.copy_from_slice(new);
            }
            true
        })
    }

    /// Takes all the steps back from the section, and tells whether that has given its old state.
    pub fn undo<const WIDTH: usize>(&self, section: &mut [u8]) -> bool {
        add::<WIDTH>(0, &self.lanes[..self.count], &self.steps[..self.count], -1, section) && self.is_proved
    }

    /// The lanes and their steps, if those have led to the new state.
    pub(super) fn proved(&self) -> Option<(&[u16], &[i64])> {
        self.is_proved.then(|| (&self.lanes[..self.count], &self.steps[..self.count]))
    }
}

#[inline(always)]
fn ask(tile: *const u8, quarter: usize) {
    prefetch_bytes(tile.wrapping_add(quarter * TILE_BYTES / 4), TILE_BYTES / 4);
}

#[inline(always)]
fn find<const IS_RARE: bool>(vectors: impl Vectors, first: usize, marks: &[u64], lanes: &mut [u16]) -> usize {
    let mut count = 0;
    for group in 0..marks.len() {
        if !IS_RARE || marks[group] != 0 {
            count += vectors.list_few(
                marks[group],
                (first + group * GROUP) as u16,
                &mut lanes[count..count + GROUP],
            );
        }
    }
    count
}

#[inline(always)]
fn take_steps<const WIDTH: usize>(
    first: usize,
    lanes: &[u16],
    (old, new): (&[u8], &[u8]),
    steps: &mut [i64],
) {
    let old = old.as_chunks::<WIDTH>().0;
    let new = &new.as_chunks::<WIDTH>().0[..old.len()];
    for at in 0..lanes.len().min(steps.len()) {
        let lane = usize::from(lanes[at]).wrapping_sub(first);
        steps[at] = value(new[lane]) - value(old[lane]);
    }
}

/// Adds the steps, times `sign`, to lanes that start with `first`. It tells whether all stayed in their range.
#[inline(always)]
fn add<const WIDTH: usize>(first: usize, lanes: &[u16], steps: &[i64], sign: i64, bytes: &mut [u8]) -> bool {
    let (values, mut all_values) = (bytes.as_chunks_mut::<WIDTH>().0, 0);
    for at in 0..lanes.len().min(steps.len()) {
        let lane = &mut values[usize::from(lanes[at]).wrapping_sub(first)];
        let new = value(*lane) + sign * steps[at];
        *lane = *array(&new.to_le_bytes());
        all_values |= new;
    }
    all_values >> (8 * WIDTH) == 0
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::changes::{Delta, Encoder, Lanes};

    #[test]
    fn a_search_that_misses_a_lane_gives_no_delta_and_the_right_bytes() {
        let (old, mut new) = ([5; 400], [5; 400]);
        (new[10], new[399]) = (6, 0);
        for level in Level::all() {
            for (last_marks, is_proved) in [(1 << 7, true), (0, false)] {
                let (mut listed, mut marks, mut bytes) = (Listed { level, ..Listed::default() }, [0; _], old);
                (marks[0], marks[3]) = (1 << 5, last_marks);
                listed.begin(200);
                assert!(listed.take::<2>(0, &marks, &mut bytes, &new) && bytes == new);
                let mut encoder = Encoder::new(&Lanes::uniform(2, 400));
                assert_eq!(encoder.add_listed_and_prove(0, &listed), is_proved);
                assert_eq!(listed.undo::<2>(&mut bytes), is_proved);
                if is_proved {
                    Delta::parse(&encoder.finish().unwrap().bytes).unwrap().patch(0, &mut bytes).unwrap();
                    assert_eq!(bytes, new);
                }
            }
        }
    }
}
