//! A list of changes in the form that is quickest to add: three bytes for each, in the order of a piece's packed bytes.
//! See `journal/fused-pause.md`.

use std::ops::Range;

use reshard_base::Checksum;

use crate::{
    changes::Changes,
    kernel::vectors::{Level, Vectors, array, with_vectors},
};

/// A change has its offset in a block of `1 << BLOCK_BITS` bytes.
const BLOCK_BITS: u32 = u16::BITS;
/// If more than one step in this many needs more than a byte, all take four.
const WIDE_FROM_ONE_IN: usize = 4;
/// So many steps are looked at together for one that needs more than a byte.
const SEARCHED_STEPS: usize = 64;

/// A cut's list of changes, decoded. It has its own checksum, since it may wait in memory for long.
#[derive(Default)]
pub struct Placed {
    /// Each step's lowest byte, with a sign.
    narrow: List<1>,
    /// What that leaves of some steps, modulo 2^32.
    wide: List<4>,
    checksum: u64,
}

/// Changes whose steps have `STEP` bytes.
#[derive(Default)]
struct List<const STEP: usize> {
    /// For each block, how many changes lie in it and before it. Blocks after the last change are left out.
    ends: Vec<[u8; 4]>,
    offsets: Vec<[u8; 2]>,
    steps: Vec<[u8; STEP]>,
}

/// Goes through a [`Placed`] once, in order.
pub(crate) struct Walk<'a> {
    placed: &'a Placed,
    /// The next change of each list.
    narrow: usize,
    wide: usize,
}

impl Placed {
    /// It gives `None` if that would take more than `most_bytes`.
    pub(crate) fn within(level: Level, changes: &Changes, most_bytes: usize) -> Option<Self> {
        if 3 * changes.len() > most_bytes {
            return None;
        }
        let mut placed = Self::default();
        placed.fill(level, changes);
        placed.checksum = placed.find_checksum();
        (placed.narrow.bytes() + placed.wide.bytes() <= most_bytes).then_some(placed)
    }

    /// Replaces its changes by these, whose indices are packed bytes. It takes no checksum.
    pub(crate) fn fill(&mut self, level: Level, Changes { indices, steps }: &Changes) {
        let rest = |step: i64| step - i64::from(step as i8);
        let (mut wide_indices, mut wide_steps) = (Vec::new(), Vec::new());
        let mut is_narrow = true;
        for start in (0..steps.len()).step_by(SEARCHED_STEPS) {
            let some = &steps[start..steps.len().min(start + SEARCHED_STEPS)];
            if with_vectors!(level, |_vectors| are_narrow(some)) {
                continue;
            }
            for (&step, &index) in some.iter().zip(&indices[start..]).filter(|(step, _)| rest(**step) != 0) {
                wide_indices.push(index);
                wide_steps.push(rest(step));
            }
            if wide_steps.len() > steps.len() / WIDE_FROM_ONE_IN {
                is_narrow = false;
                break;
            }
        }
        if is_narrow {
            self.narrow.fill(level, indices, steps);
            self.wide.fill(level, &wide_indices, &wide_steps);
        } else {
            self.narrow.fill(level, &[], &[]);
            self.wide.fill(level, indices, steps);
        }
    }

    fn find_checksum(&self) -> u64 {
        self.narrow.parts().into_iter().chain(self.wide.parts()).fold(0, Checksum::extend)
    }

    /// Whether it is still as it was made.
    pub(crate) fn is_sound(&self) -> bool {
        self.find_checksum() == self.checksum
    }

    /// The number of its changes.
    pub(crate) fn len(&self) -> usize {
        self.narrow.offsets.len().max(self.wide.offsets.len())
    }

    /// Whether it changes any of these packed bytes.
    pub(crate) fn changes(&self, bytes: Range<u32>) -> bool {
        self.narrow.before(bytes.start) < self.narrow.before(bytes.end)
            || self.wide.before(bytes.start) < self.wide.before(bytes.end)
    }

    /// Its changes from a packed byte on.
    pub(crate) fn walk_from(&self, start: u32) -> Walk<'_> {
        Walk { placed: self, narrow: self.narrow.before(start), wide: self.wide.before(start) }
    }
}

/// Whether each step fits a byte.
#[inline(always)]
fn are_narrow(steps: &[i64]) -> bool {
    let mut bits = 0;
    for step in steps {
        bits |= step + 128;
    }
    bits >> u8::BITS == 0
}

impl<const STEP: usize> List<STEP> {
    fn fill(&mut self, level: Level, indices: &[u32], steps: &[i64]) {
        let blocks = indices.last().map_or(0, |last| (last >> BLOCK_BITS) + 1);
        let end =
            |block| (indices.partition_point(|index| index >> BLOCK_BITS <= block) as u32).to_le_bytes();
        self.ends.clear();
        self.ends.extend((0..blocks).map(end));
        self.offsets.resize(indices.len(), [0; 2]);
        self.steps.resize(indices.len(), [0; STEP]);
        let (offsets, own, steps) = (&mut self.offsets[..], &mut self.steps[..], &steps[..indices.len()]);
        with_vectors!(level, |_vectors| for at in 0..indices.len().min(offsets.len()).min(own.len()) {
            offsets[at] = (indices[at] as u16).to_le_bytes();
            own[at] = *array(&steps[at].to_le_bytes());
        });
    }

    fn parts(&self) -> [&[u8]; 3] {
        [self.ends.as_flattened(), self.offsets.as_flattened(), self.steps.as_flattened()]
    }

    fn bytes(&self) -> usize {
        self.parts().iter().map(|part| part.len()).sum()
    }

    /// The number of changes up to the end of a block.
    #[inline(always)]
    fn end(&self, block: u32) -> usize {
        self.ends.get(block as usize).map_or(self.offsets.len(), |end| u32::from_le_bytes(*end) as usize)
    }

    /// The number of changes before a packed byte.
    fn before(&self, byte: u32) -> usize {
        let block = byte >> BLOCK_BITS;
        let first = block.checked_sub(1).map_or(0, |earlier| self.end(earlier));
        first
            + self.offsets[first..self.end(block)].partition_point(|it| u16::from_le_bytes(*it) < byte as u16)
    }

    #[inline(always)]
    fn take(&self, next: &mut usize, start: u32, len: u32, visit: &mut impl FnMut(u32, u32)) {
        let mut at = *next;
        for block in start >> BLOCK_BITS..(start + len).div_ceil(1 << BLOCK_BITS) {
            let (end, from_start) = (self.end(block), (block << BLOCK_BITS).wrapping_sub(start));
            let (offsets, steps) = (&self.offsets[..end], &self.steps[..end]);
            while at < end
                && let within = from_start.wrapping_add(u16::from_le_bytes(offsets[at]).into())
                && within < len
            {
                let step = match steps[at][..] {
                    [a, b, c, d] => u32::from_le_bytes([a, b, c, d]),
                    _ => i32::from(steps[at][0].cast_signed()).cast_unsigned(),
                };
                visit(within, step);
                at += 1;
            }
        }
        *next = at;
    }
}

impl Walk<'_> {
    /// Visits the changes in the next `len` bytes, which begin at `start`. It gives each one's offset among them, which is
    /// below `len` whatever the list has, and its step.
    #[inline(always)]
    pub fn take(&mut self, start: u32, len: u32, mut visit: impl FnMut(u32, u32)) {
        self.placed.narrow.take(&mut self.narrow, start, len, &mut visit);
        if self.wide < self.placed.wide.offsets.len() {
            self.placed.wide.take(&mut self.wide, start, len, &mut visit);
        }
    }
}

#[cfg(test)]
impl Placed {
    /// Flips one bit of its lists.
    pub(crate) fn flip(&mut self, random: &mut fastrand::Rng) {
        let Self { narrow, wide, .. } = self;
        let parts = [
            narrow.ends.as_flattened_mut(),
            narrow.offsets.as_flattened_mut(),
            narrow.steps.as_flattened_mut(),
        ];
        let more =
            [wide.ends.as_flattened_mut(), wide.offsets.as_flattened_mut(), wide.steps.as_flattened_mut()];
        let parts = Vec::from_iter(parts.into_iter().chain(more).filter(|part| !part.is_empty()));
        let part = random.choice(parts).expect("it has changes");
        part[random.usize(..part.len())] ^= 1 << random.u8(..8);
    }
}
