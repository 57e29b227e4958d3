//! The bytes of every version, as a pure function of seed, version, tensor and position.
//!
//! Nothing here comes from the planner, so a mistake in its arithmetic can't cancel out.

use serde::{Deserialize, Serialize};

use super::values::{Block, Found, Progress, Task, Values};
use crate::workload::{Changes, Part, mix};

/// How many elements are made or checked at a time. Their positions stay in the nearest cache.
const BLOCK: usize = 2048;
/// Positions are written this many at a time, so that a short row needs no loop for its tail.
const STRIDE: usize = 16;
/// The positions that fit in 32 bits. Each such span of a tensor has its positions scrambled another way.
const SPAN: u64 = 1 << 32;
/// 2^64 over the golden ratio. Its multiples spread evenly, however few are taken.
const GOLDEN: u64 = 0x9e37_79b9_7f4a_7c15;

/// Makes and checks the data of one workload.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Data {
    pub seed: u64,
    pub changed_fraction: f64,
    pub changes: Changes,
    pub spoiled_fraction: f64,
}

/// What is overwritten in a reader's arrays before a read.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Spoiling {
    Nothing,
    /// The element that holds this byte, counted through all arrays and modulo their size.
    Element(u64),
    Everything,
}

impl Data {
    /// Fills `array`, which is `part`'s box of tensor `index`, with `version`.
    pub fn make(&self, version: u64, part: &Part, index: u64, array: &mut [u8]) {
        self.run(Task::Write(0), version, part, index, array);
    }

    /// Makes every byte of `array` differ from `version`.
    pub fn poison(&self, version: u64, part: &Part, index: u64, array: &mut [u8]) {
        self.run(Task::Write(u8::MAX), version, part, index, array);
    }

    /// Compares `array` with `version`, and counts what has changed since `earlier`: all, if there is none.
    pub fn check(
        &self,
        version: u64,
        earlier: Option<u64>,
        part: &Part,
        index: u64,
        array: &mut [u8],
    ) -> Found {
        let task = Task::Check(Progress::new(earlier.unwrap_or(version), self.changed_fraction));
        let found = self.run(task, version, part, index, array);
        let changed_bytes = array.len() as u64;
        let all = Found { changed_bytes, changed_elements: changed_bytes / part.dtype.bytes(), ..found };
        if earlier.is_some() { found } else { all }
    }

    /// What happens to the arrays of the reader with this rank before it reads `version`.
    pub fn spoiling(&self, rank: u32, version: u64) -> Spoiling {
        let lot = mix(self.seed, version).wrapping_add(GOLDEN.wrapping_mul(rank.into()));
        match (lot >> 32) as f64 / 2f64.powi(32) {
            share if share < self.spoiled_fraction / 2.0 => Spoiling::Everything,
            share if share < self.spoiled_fraction => Spoiling::Element(mix(lot, 0)),
            _ => Spoiling::Nothing,
        }
    }

    fn run(&self, task: Task, version: u64, part: &Part, index: u64, array: &mut [u8]) -> Found {
        let values = Values::new(mix(mix(self.seed, part.entry), index), part.dtype, self.changes);
        let (progress, width) = (Progress::new(version, self.changed_fraction), part.dtype.bytes() as usize);
        let (mut walk, mut buffer, mut total) = (Walk::new(part), [0; BLOCK + STRIDE], Found::default());
        for bytes in array.chunks_mut(BLOCK * width) {
            let positions = walk.take(bytes.len() / width, &mut buffer);
            total += Block { values, positions, progress }.run(task, bytes);
        }
        total
    }
}

/// Goes through a box in row-major order, as runs that are contiguous in the whole tensor.
struct Walk {
    /// The axes along which runs follow each other, innermost first.
    axes: Vec<Axis>,
    run_len: u64,
    run_start: u64,
    taken_of_run: u64,
}

struct Axis {
    size: u64,
    stride: u64,
    at: u64,
}

impl Walk {
    fn new(part: &Part) -> Self {
        let stride = |axis: usize| part.shape[axis + 1..].iter().product::<u64>();
        let outer_axes =
            (0..part.shape.len()).rfind(|&axis| part.size[axis] != part.shape[axis]).unwrap_or(0);
        let axis = |axis: usize| Axis { size: part.size[axis], stride: stride(axis), at: 0 };
        Self {
            axes: (0..outer_axes).rev().map(axis).collect(),
            run_len: part.size[outer_axes..].iter().product(),
            run_start: part.offset.iter().enumerate().map(|(axis, offset)| offset * stride(axis)).sum(),
            taken_of_run: 0,
        }
    }

    /// The positions of the next `count` elements.
    fn take<'a>(&mut self, count: usize, buffer: &'a mut [u32; BLOCK + STRIDE]) -> &'a [u32] {
        let mut filled = 0;
        while filled < count {
            let position = self.run_start + self.taken_of_run;
            let len =
                (self.run_len - self.taken_of_run).min(SPAN - position % SPAN).min((count - filled) as u64);
            let first = (position as u32).wrapping_add((position / SPAN).wrapping_mul(GOLDEN) as u32);
            let mut next: [u32; STRIDE] = std::array::from_fn(|lane| first.wrapping_add(lane as u32));
            for positions in &mut buffer[filled..].as_chunks_mut().0[..(len as usize).div_ceil(STRIDE)] {
                *positions = next;
                next = next.map(|position| position.wrapping_add(STRIDE as u32));
            }
            filled += len as usize;
            self.taken_of_run += len;
            if self.taken_of_run == self.run_len {
                self.next_run();
            }
        }
        &buffer[..count]
    }

    fn next_run(&mut self) {
        self.taken_of_run = 0;
        for axis in &mut self.axes {
            axis.at += 1;
            self.run_start += axis.stride;
            if axis.at < axis.size {
                return;
            }
            axis.at = 0;
            self.run_start -= axis.size * axis.stride;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::Element;

    fn data(changed_fraction: f64) -> Data {
        Data { seed: 7, changed_fraction, changes: Changes::Random, spoiled_fraction: 0.0 }
    }

    fn part(dtype: Element, shape: &[u64], offset: &[u64], size: &[u64]) -> Part {
        let (shape, offset, size) = (shape.to_vec(), offset.to_vec(), size.to_vec());
        Part { name: "t".into(), entry: 3, first: 0, step: 1, count: 1, dtype, shape, offset, size }
    }

    fn made(changed_fraction: f64, version: u64, part: &Part, index: u64) -> Vec<u8> {
        let mut array = vec![0; part.box_bytes() as usize];
        data(changed_fraction).make(version, part, index, &mut array);
        array
    }

    #[test]
    fn a_box_holds_the_whole_tensors_elements() {
        for dtype in [Element::U8, Element::Bf16, Element::F32, Element::F64] {
            for (offset, size) in [([1, 2, 3], [2, 3, 9]), ([1, 1, 0], [3, 2, 13]), ([2, 0, 0], [1, 5, 13])] {
                let whole = made(0.3, 5, &part(dtype, &[4, 5, 13], &[0; 3], &[4, 5, 13]), 0);
                let inside = |flat: u64| {
                    let point = [flat / 65, flat / 13 % 5, flat % 13];
                    (0..3).all(|axis| (offset[axis]..offset[axis] + size[axis]).contains(&point[axis]))
                };
                let elements =
                    whole.chunks(dtype.bytes() as usize).zip(0..).filter(|(_, flat)| inside(*flat));
                let expected: Vec<u8> = elements.flat_map(|(bytes, _)| bytes.to_vec()).collect();
                assert_eq!(made(0.3, 5, &part(dtype, &[4, 5, 13], &offset, &size), 0), expected);
            }
        }
    }

    #[test]
    fn the_checker_counts_each_wrong_byte() {
        let (data, part) = (data(1.0), part(Element::F16, &[6, 9], &[1, 1], &[4, 7]));
        let mut array = made(1.0, 2, &part, 0);
        assert_eq!(data.check(2, None, &part, 0, &mut array).wrong_bytes, 0);
        assert!(data.check(3, None, &part, 0, &mut array).wrong_bytes > 50, "another version");
        assert!(data.check(2, None, &part, 1, &mut array).wrong_bytes > 50, "another tensor");
        for at in 0..array.len() {
            array[at] ^= 0x10;
            assert_eq!(data.check(2, None, &part, 0, &mut array).wrong_bytes, at as u64 + 1);
        }
        data.poison(2, &part, 0, &mut array);
        assert_eq!(data.check(2, None, &part, 0, &mut array).wrong_bytes, 56);
    }

    #[test]
    fn the_changed_fraction_holds_for_every_version() {
        let part = part(Element::Bf16, &[100_000], &[0], &[100_000]);
        for (fraction, expected) in
            [(0.0, 0..1), (0.02, 1800..2200), (0.7, 69_000..71_000), (1.0, 99_990..100_001)]
        {
            for version in [1, 2, 49, 50, 51] {
                let (old, new) = (made(fraction, version, &part, 0), made(fraction, version + 1, &part, 0));
                let changed = old.chunks(2).zip(new.chunks(2)).filter(|(old, new)| old != new).count();
                assert!(
                    expected.contains(&changed),
                    "{changed} changed at {fraction} after version {version}"
                );
            }
        }
    }

    #[test]
    fn scalars_and_bools_are_valid() {
        assert_ne!(made(1.0, 1, &part(Element::F64, &[], &[], &[]), 0), [0; 8]);
        let bools = made(1.0, 1, &part(Element::Bool, &[999], &[0], &[999]), 0);
        assert_eq!(bools.into_iter().collect::<std::collections::BTreeSet<_>>(), [0, 1].into());
    }
}
