//! Adds up the steps of consecutive deltas, lane by lane.

use std::ops::Range;

use reshard_base::{Error, Result};

use crate::{
    Lanes,
    changes::Decoded,
    kernel::vectors::{GROUP, Level, Vectors, with_vectors},
};

/// So many groups are added up at a time, in the first-level cache.
const WINDOW_GROUPS: usize = 32;

/// The steps of some lanes of one width. All are zero between uses.
struct Window {
    /// The lanes' bytes in the extent, their width, and the first one's number.
    bytes: Range<usize>,
    width: usize,
    first: usize,
    steps: [[i64; GROUP]; WINDOW_GROUPS],
    /// Marks the lanes that any delta has changed.
    touched: [u64; WINDOW_GROUPS],
}

/// Replaces `merged` by the sum of the hops. With `is_layered`, the steps of one digit go in a layer.
pub(super) fn merge(
    level: Level,
    lanes: &Lanes,
    hops: &[Decoded],
    is_layered: bool,
    merged: &mut Decoded,
) -> Result<()> {
    merged.clear();
    merged.deepen(is_layered.into(), lanes.count());
    let (mut window, mut listed) = (Box::new(Window::new()), vec![0; hops.len()]);
    for (run, width) in lanes.runs() {
        let window_bytes = WINDOW_GROUPS * GROUP * width;
        for start in run.clone().step_by(window_bytes) {
            (window.bytes, window.width) = (start..run.end.min(start + window_bytes), width);
            window.first = lanes.lane_at(start);
            let magnitudes = with_vectors!(level, |vectors| {
                for (hop, listed) in hops.iter().zip(&mut listed) {
                    window.add_layers(vectors, hop);
                    window.add_list(hop, listed);
                }
                window.drain(vectors, merged)
            });
            if magnitudes >> (8 * width) != 0 {
                return Err(Error::invalid(
                    "deltas don't follow one another: a step leaves its lane's range",
                ));
            }
        }
    }
    merged.index(level);
    Ok(())
}

impl Window {
    fn new() -> Self {
        Self { bytes: 0..0, width: 1, first: 0, steps: [[0; _]; _], touched: [0; _] }
    }

    #[inline(always)]
    fn add_layers(&mut self, vectors: impl Vectors, hop: &Decoded) {
        let len = self.bytes.len() / self.width;
        for (number, layer) in hop.layers().iter().enumerate() {
            let layer = layer.indexed();
            if layer.rank(self.first) == layer.rank(self.first + len) {
                continue;
            }
            layer.for_groups(
                self.first,
                len,
                #[inline(always)]
                |group, _, marks, rank| {
                    let (steps, digits) = (&mut self.steps[group], vectors.expand(layer.digits(rank), marks));
                    for lane in 0..GROUP {
                        steps[lane] += i64::from(digits[lane].cast_signed()) << (8 * number);
                    }
                    self.touched[group] |= marks;
                },
            );
        }
    }

    /// `next` is the first change of the hop's list that no window has taken.
    #[inline(always)]
    fn add_list(&mut self, hop: &Decoded, next: &mut usize) {
        let shift = self.width.ilog2();
        while let Some(&offset) = hop.list.indices.get(*next)
            && (offset as usize) < self.bytes.end
        {
            let lane = (offset as usize - self.bytes.start) >> shift;
            self.steps[lane / GROUP][lane % GROUP] += hop.list.steps[*next];
            self.touched[lane / GROUP] |= 1 << (lane % GROUP);
            *next += 1;
        }
    }

    /// Moves the steps to `merged`, and returns all the bits of the magnitudes that it has listed.
    #[inline(always)]
    fn drain(&mut self, vectors: impl Vectors, merged: &mut Decoded) -> u64 {
        let mut magnitudes = 0;
        for group in 0..WINDOW_GROUPS {
            let (steps, mut unlisted) = (&mut self.steps[group], std::mem::take(&mut self.touched[group]));
            if unlisted == 0 {
                continue;
            }
            if let [layer] = merged.layers_mut() {
                let (mut digits, mut is_long) = ([0; GROUP], [0; GROUP]);
                for lane in 0..GROUP {
                    digits[lane] = steps[lane] as u8;
                    is_long[lane] = u8::from(i64::from(steps[lane] as i8) != steps[lane]);
                }
                unlisted = vectors.test(&is_long, 1);
                let marks = vectors.test_any(&digits, u8::MAX) & !unlisted;
                layer.fill(
                    self.first + group * GROUP,
                    GROUP,
                    #[inline(always)]
                    |filler| filler.add_group(vectors, marks, &digits),
                );
            }
            while unlisted != 0 {
                let lane = unlisted.trailing_zeros() as usize;
                // A lane that has come back to its first value has no change.
                if steps[lane] != 0 {
                    let offset = self.bytes.start + (group * GROUP + lane) * self.width;
                    merged.list.push(offset as u32, steps[lane]);
                    magnitudes |= steps[lane].unsigned_abs();
                }
                unlisted &= unlisted - 1;
            }
            *steps = [0; GROUP];
        }
        magnitudes
    }
}
