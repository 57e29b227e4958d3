//! The bytes of every version, as a pure function of seed, version, tensor and position.
//!
//! Nothing here comes from the planner, so a mistake in its arithmetic can't cancel out.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{
    tables::SPAN,
    values::{Buffer, Progress, Values},
};
use crate::workload::{Changes, Part, Shares, Workload, mix};

/// 2^64 over the golden ratio. Its multiples spread evenly, however few are taken.
const GOLDEN: u64 = 0x9e37_79b9_7f4a_7c15;

/// Makes and checks the data of one workload.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Data {
    pub seed: u64,
    pub changed_fraction: Shares,
    /// The shares of the entries of the workload's `tensors` that have their own.
    pub entry_fractions: BTreeMap<u64, Shares>,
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

/// What a check found.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Found {
    pub wrong_bytes: u64,
    /// The elements that should differ from the earlier version, and their bytes.
    pub changed_elements: u64,
    pub changed_bytes: u64,
}

impl std::ops::AddAssign for Found {
    fn add_assign(&mut self, other: Self) {
        self.wrong_bytes += other.wrong_bytes;
        self.changed_elements += other.changed_elements;
        self.changed_bytes += other.changed_bytes;
    }
}

impl Data {
    pub fn of(workload: &Workload) -> Self {
        Self {
            seed: workload.seed,
            changed_fraction: workload.changed_fraction.clone(),
            entry_fractions: workload.entry_fractions(),
            changes: workload.changes,
            spoiled_fraction: workload.spoiled_fraction,
        }
    }

    fn progress(&self, version: u64, part: &Part) -> Progress {
        Progress::new(version, self.entry_fractions.get(&part.entry).unwrap_or(&self.changed_fraction))
    }

    /// Fills `array`, which is `part`'s box of tensor `index`, with `version`.
    pub fn make(&self, version: u64, part: &Part, index: u64, array: &mut [u8]) {
        self.run(Task::Make, version, part, index, array);
    }

    /// Makes every byte of `array` differ from `version`.
    pub fn poison(&self, version: u64, part: &Part, index: u64, array: &mut [u8]) {
        self.make(version, part, index, array);
        array.iter_mut().for_each(|byte| *byte = !*byte);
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
        let task = Task::Check(self.progress(earlier.unwrap_or(version), part));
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
        let progress = self.progress(version, part);
        let pass = Pass { task, values, progress, part };
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("avx2") {
            // SAFETY: the processor has the instructions that the function is compiled for.
            return unsafe { pass.run_with_avx2(array) };
        }
        pass.run(array)
    }
}

#[derive(Clone, Copy)]
enum Task {
    Make,
    /// Compare the array with its version, and that version with this earlier one.
    Check(Progress),
}

/// One pass over one array.
struct Pass<'a> {
    task: Task,
    values: Values,
    progress: Progress,
    part: &'a Part,
}

impl Pass<'_> {
    #[cfg(target_arch = "x86_64")]
    #[target_feature(enable = "avx2")]
    fn run_with_avx2(&self, array: &mut [u8]) -> Found {
        self.run(array)
    }

    #[inline(always)]
    fn run(&self, array: &mut [u8]) -> Found {
        match (self.part.dtype.bytes(), self.values.takes_steps()) {
            (1, false) => self.run_as::<1, false>(array),
            (2, false) => self.run_as::<2, false>(array),
            (4, false) => self.run_as::<4, false>(array),
            (_, false) => self.run_as::<8, false>(array),
            (1, true) => self.run_as::<1, true>(array),
            (2, true) => self.run_as::<2, true>(array),
            (4, true) => self.run_as::<4, true>(array),
            (_, true) => self.run_as::<8, true>(array),
        }
    }

    #[inline(always)]
    fn run_as<const WIDTH: usize, const STEPS: bool>(&self, array: &mut [u8]) -> Found {
        let (mut walk, mut found) = (Walk::new(self.part), Found::default());
        let mut buffers = [[[0; WIDTH]; 2 * SPAN]; 2];
        for block in array.as_chunks_mut::<WIDTH>().0.chunks_mut(SPAN) {
            let len = block.len();
            let Task::Check(earlier) = self.task else {
                let buffer = std::array::from_mut(&mut buffers[0]);
                self.fill::<WIDTH, STEPS, 1>(&mut walk, len, [self.progress], buffer);
                block.copy_from_slice(&buffers[0][..len]);
                continue;
            };
            self.fill::<WIDTH, STEPS, 2>(&mut walk, len, [self.progress, earlier], &mut buffers);
            let (expected, before) = (&buffers[0][..len], &buffers[1][..len]);
            found.changed_elements += differences(expected, before);
            if block != expected {
                found.wrong_bytes += differences(block.as_flattened(), expected.as_flattened());
            }
        }
        Found { changed_bytes: found.changed_elements * WIDTH as u64, ..found }
    }

    /// Puts each version's next `len` elements at the start of its buffer.
    #[inline(always)]
    fn fill<const WIDTH: usize, const STEPS: bool, const VERSIONS: usize>(
        &self,
        walk: &mut Walk,
        len: usize,
        versions: [Progress; VERSIONS],
        buffers: &mut [Buffer<WIDTH>; VERSIONS],
    ) {
        let mut filled = 0;
        while filled < len {
            let (position, taken) = walk.take(len - filled);
            self.values.fill::<WIDTH, STEPS, VERSIONS>((position, taken), &versions, (buffers, filled));
            filled += taken;
        }
    }
}

/// In how many places two blocks differ. The count is narrow so that a vector holds many.
#[inline(always)]
fn differences<T: PartialEq>(left: &[T], right: &[T]) -> u64 {
    left.iter().zip(right).fold(0u16, |count, (left, right)| count + u16::from(left != right)).into()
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

    /// The first position and the number of the next elements, at most `most`, that lie in one run and one span.
    #[inline(always)]
    fn take(&mut self, most: usize) -> (u64, usize) {
        let position = self.run_start + self.taken_of_run;
        let len =
            (self.run_len - self.taken_of_run).min(SPAN as u64 - position % SPAN as u64).min(most as u64);
        self.taken_of_run += len;
        if self.taken_of_run == self.run_len {
            self.next_run();
        }
        (position, len as usize)
    }

    #[inline(always)]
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
        let (changed_fraction, entry_fractions) = (Shares::constant(changed_fraction), BTreeMap::new());
        Data { seed: 7, changed_fraction, entry_fractions, changes: Changes::Random, spoiled_fraction: 0.0 }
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
    fn an_entry_follows_its_own_list_and_the_last_share_repeats() {
        let listed = [0.13, 0.0, 1.0, 0.6, 0.0002, 0.04];
        let entry_fractions = [(3, serde_json::json!(listed).try_into().unwrap())].into();
        let data = Data { entry_fractions, changes: Changes::Steps, ..data(0.5) };
        let own = part(Element::Bf16, &[1_000_000], &[0], &[1_000_000]);
        let other = Part { entry: 2, ..own.clone() };
        let mut array = vec![0; 2_000_000];
        for (version, share) in (2..).zip(listed.into_iter().chain([0.04; 3])) {
            for (part, share) in [(&own, share), (&other, 0.5)] {
                data.make(version, part, 0, &mut array);
                let changed = data.check(version, Some(version - 1), part, 0, &mut array).changed_elements;
                assert_near(changed as f64 / 1e6, share, 0.005 * share.sqrt());
            }
        }
    }

    /// The bf16 elements of a tensor that takes steps.
    fn stepped(version: u64) -> Vec<u16> {
        let (part, mut array) =
            (part(Element::Bf16, &[2000, 1000], &[0, 0], &[2000, 1000]), vec![0; 4_000_000]);
        Data { changes: Changes::Steps, ..data(0.02) }.make(version, &part, 0, &mut array);
        array.as_chunks().0.iter().copied().map(u16::from_le_bytes).collect()
    }

    /// The position and the step of each element that changes after `version`.
    fn steps_after(version: u64) -> Vec<(usize, i16)> {
        let steps = stepped(version + 1)
            .into_iter()
            .zip(stepped(version))
            .map(|(new, old)| new.wrapping_sub(old) as i16);
        steps.enumerate().filter(|&(_, step)| step != 0).collect()
    }

    #[track_caller]
    fn assert_near(value: f64, expected: f64, tolerance: f64) {
        assert!((value - expected).abs() <= tolerance, "{value} is not {expected} ± {tolerance}");
    }

    #[test]
    fn steps_start_from_normal_weights_and_have_their_distribution() {
        let weights: Vec<f64> =
            stepped(1).into_iter().map(|bits| f32::from_bits(u32::from(bits) << 16).into()).collect();
        for (deviations, expected) in [(1.0, 0.683), (2.0, 0.954), (5.0, 1.0)] {
            let within = weights.iter().filter(|weight| weight.abs() < deviations * 0.02).count();
            assert_near(within as f64 / 2e6, expected, 0.02);
        }
        for version in [1, 53, 5000] {
            let steps = steps_after(version);
            let share = |sizes: std::ops::RangeInclusive<i16>| {
                steps.iter().filter(|(_, step)| sizes.contains(step)).count() as f64 / steps.len() as f64
            };
            assert_near(steps.len() as f64 / 2e6, 0.02, 0.0005);
            assert_near(share(1..=127), 0.5, 0.015);
            assert_near(share(-1..=1), 0.85, 0.01);
            assert_near(share(-7..=7), 0.98, 0.004);
            assert_eq!(share(-127..=127), 1.0);
            let next: std::collections::HashMap<_, _> = steps_after(version + 1).into_iter().collect();
            let again = steps.iter().filter(|(position, _)| next.contains_key(position)).count();
            assert_near(again as f64 / steps.len() as f64, 1.0 / 16.0, 0.01);
        }
    }

    #[test]
    fn the_changes_leave_a_codec_nothing_to_gain() {
        let steps = steps_after(7);
        let gaps: Vec<usize> = steps.windows(2).map(|pair| pair[1].0 - pair[0].0).collect();
        // Independent positions have geometric gaps, whose entropy at 2% is 7.07 bits.
        let mut counts = std::collections::HashMap::<_, f64>::new();
        gaps.iter().for_each(|gap| *counts.entry(gap).or_default() += 1.0 / gaps.len() as f64);
        assert_near(counts.values().map(|share| -share * share.log2()).sum(), 7.07, 0.04);
        let distinct: std::collections::HashSet<_> = gaps.windows(6).collect();
        assert!(gaps.len() - distinct.len() < 20, "runs of gaps repeat");
    }

    #[test]
    fn a_check_counts_exactly_what_changed_and_vectors_agree_with_portable_code() {
        let dtypes = [Element::Bool, Element::F8E4m3, Element::F16, Element::F32, Element::I64];
        for (dtype, changes) in
            dtypes.into_iter().flat_map(|dtype| [(dtype, Changes::Random), (dtype, Changes::Steps)])
        {
            let (data, part) =
                (Data { changes, ..data(0.1) }, part(dtype, &[90, 1500], &[3, 1000], &[80, 34]));
            let [old, mut new] = [3, 5].map(|version| {
                let mut array = vec![0; part.box_bytes() as usize];
                let (values, progress) =
                    (Values::new(mix(mix(7, 3), 0), dtype, changes), data.progress(version, &part));
                Pass { task: Task::Make, values, progress, part: &part }.run(&mut array);
                array
            });
            let width = dtype.bytes() as usize;
            let changed_elements =
                old.chunks(width).zip(new.chunks(width)).filter(|(old, new)| old != new).count() as u64;
            let expected =
                Found { wrong_bytes: 0, changed_elements, changed_bytes: changed_elements * dtype.bytes() };
            assert_eq!(data.check(5, Some(3), &part, 0, &mut new), expected, "{dtype:?} {changes:?}");
            assert!(changed_elements > 200);
        }
    }

    #[test]
    fn the_spoiled_share_of_readers_holds_in_every_version() {
        for (spoiled_fraction, version) in
            [0.0, 0.25, 1.0].into_iter().flat_map(|share| [(share, 2), (share, 3)])
        {
            let data = Data { spoiled_fraction, ..data(0.02) };
            let share = |wanted| {
                (0..256).filter(|&rank| data.spoiling(rank, version) == wanted).count() as f64 / 256.0
            };
            assert_near(
                share(Spoiling::Nothing),
                1.0 - spoiled_fraction,
                0.02 * spoiled_fraction.fract().ceil(),
            );
            assert_near(share(Spoiling::Everything), spoiled_fraction / 2.0, 0.02);
        }
    }

    #[test]
    fn scalars_and_bools_are_valid() {
        assert_ne!(made(1.0, 1, &part(Element::F64, &[], &[], &[]), 0), [0; 8]);
        let bools = made(1.0, 1, &part(Element::Bool, &[999], &[0], &[999]), 0);
        assert_eq!(bools.into_iter().collect::<std::collections::BTreeSet<_>>(), [0, 1].into());
    }
}
