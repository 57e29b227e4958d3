//! Cuts runs that have several changes each, by walking through them. That needs no index.

use super::window::{Change, Runs, Taken};
use crate::{
    Sum,
    sums::{Key, Nearby, Products, Steps},
};

/// A hint is kept for each so many bytes, and there are so many.
const HINT_BYTES: u32 = 64;
const HINTS: usize = 4096;

/// It keeps its memory from one window to the next.
pub(super) struct Walker {
    /// The ranks at which runs have ended, by their offsets. A neighbour's run starts there.
    hints: Box<[u32; HINTS]>,
}

impl Default for Walker {
    fn default() -> Self {
        Self { hints: Box::new([0; _]) }
    }
}

impl Walker {
    /// Adds the changes in these runs of lanes of `WIDTH` bytes to `taken`, and returns the change of their sum, from the
    /// uncut changes. The window must have all that the runs have.
    ///
    /// The sum rests on the same first rank as the changes, so that is checked against the changes on both sides of it.
    pub fn take<const WIDTH: usize>(
        &mut self,
        (offsets, steps): (&[u32], &[i64]),
        runs: Runs,
        taken: &mut Taken,
    ) -> Option<Sum> {
        if taken.changes.len() < taken.count + offsets.len() {
            taken.changes.resize(taken.count + offsets.len(), Change::default());
        }
        let is_rank = |rank: usize, offset| {
            offsets.get(rank).map_or(rank == offsets.len(), |&at| at >= offset)
                && (rank == 0 || offsets[rank - 1] < offset)
        };
        let (keys, mut sum) = (Nearby::sorted_keys(WIDTH.ilog2()), Products::default());
        let (mut run_key, stride_key) =
            (Key::at(runs.start), Key::at(if runs.count > 1 { runs.stride } else { 0 }));
        for run in 0..runs.count {
            let (start, packed) = (runs.start + run * runs.stride, runs.packed + run * runs.len);
            let (end, moved) = (start + runs.len, packed.wrapping_sub(start));
            let mut rank = self.hints[(start / HINT_BYTES) as usize % HINTS] as usize;
            if !is_rank(rank, start) {
                rank =
                    Some(offsets.partition_point(|&at| at < start)).filter(|&rank| is_rank(rank, start))?;
            }
            // A long run takes several spans of keys.
            let (mut first, mut key) = (start, run_key);
            loop {
                let keys = &keys[..keys.len().min((end - first) as usize / WIDTH)];
                let (changes, out) = ((&offsets[rank..], &steps[rank..]), &mut taken.changes[taken.count..]);
                let (count, in_span) = walk::<WIDTH>(changes, (first, keys), moved, out);
                sum.add(in_span.sum().0, key);
                (rank, taken.count) = (rank + count, taken.count + count);
                let Some(&next) = offsets.get(rank).filter(|&&next| next < end) else { break };
                (first, key) = (Some(next).filter(|&next| next > first)?, Key::at(next));
            }
            self.hints[(end / HINT_BYTES) as usize % HINTS] = rank as u32;
            run_key = run_key.times(stride_key);
        }
        Some(sum.sum())
    }
}

/// Moves changes to `out` for as long as they have keys, which count from `first`. It gives their number and their sum.
/// On its own, it keeps all in registers.
#[inline(never)]
fn walk<const WIDTH: usize>(
    (offsets, steps): (&[u32], &[i64]),
    (first, keys): (u32, &[Key]),
    moved: u32,
    out: &mut [Change],
) -> (usize, Steps) {
    let (mut at, mut sum, len) = (0, Steps::default(), offsets.len().min(steps.len()).min(out.len()));
    while at < len
        && let Some(&key) = keys.get(offsets[at].wrapping_sub(first) as usize / WIDTH)
    {
        sum += Steps::keyed(steps[at], key);
        out[at] = Change::new(offsets[at].wrapping_add(moved), steps[at]);
        at += 1;
    }
    (at, sum)
}
