//! The bytes of every version, as a pure function of seed, version, tensor and position.
//!
//! Nothing here comes from the planner, so a mistake in its arithmetic can't cancel out.
//!
//! A tensor is a stream of random 8-byte words for each *generation*. With a changed fraction `f`, version
//! `v` has reached generation `v × f`: each element has a fixed random phase in [0, 1), and takes the next
//! generation's value once the fractional part has passed that phase. So a scattered share `f` is drawn anew
//! for each version, and no version needs the one before it.

use serde::{Deserialize, Serialize};

use crate::workload::{Element, Part};

const WORD: usize = 8;

/// Makes and checks the data of one workload.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Data {
    pub seed: u64,
    pub changed_fraction: f64,
}

impl Data {
    /// Fills `array`, which is `part`'s box of tensor `index`, with `version`.
    pub fn make(&self, version: u64, part: &Part, index: u64, array: &mut [u8]) {
        self.visit(version, part, index, array, store);
    }

    /// Makes every byte of `array` differ from `version`.
    pub fn poison(&self, version: u64, part: &Part, index: u64, array: &mut [u8]) {
        self.visit(version, part, index, array, |bytes, word| store(bytes, !word));
    }

    /// Counts the bytes of `array` that differ from `version`.
    pub fn check(&self, version: u64, part: &Part, index: u64, array: &mut [u8]) -> u64 {
        let mut wrong = 0;
        self.visit(version, part, index, array, |bytes, word| {
            let expected = &word.to_le_bytes()[..bytes.len()];
            if bytes != expected {
                wrong +=
                    bytes.iter().zip(expected).filter(|(byte, expected)| byte != expected).count() as u64;
            }
        });
        wrong
    }

    /// Calls `visit` with up to 8 bytes of `array` at a time, and a word that begins with their right values.
    fn visit(
        &self,
        version: u64,
        part: &Part,
        index: u64,
        array: &mut [u8],
        visit: impl FnMut(&mut [u8], u64),
    ) {
        let tensor = mix(mix(self.seed, part.entry), index);
        let progress = version as f64 * self.changed_fraction;
        let (generation, threshold) = (progress as u64, (progress.fract() * 2f64.powi(32)) as u32);
        let [phases, old, new] = [0, generation + 1, generation + 2].map(|stream| mix(tensor, stream));
        let bits = if part.dtype == Element::Bool { 0x0101_0101_0101_0101 } else { u64::MAX };
        if threshold == 0 {
            return visit_box(part, array, |at| mix(old, at) & bits, visit);
        }
        let blend = |at, advanced: u64| (mix(old, at) & !advanced | mix(new, at) & advanced) & bits;
        match part.dtype.bytes() {
            1 => visit_box(part, array, |at| blend(at, advanced::<8>(mix(phases, at), threshold)), visit),
            2 => visit_box(part, array, |at| blend(at, advanced::<16>(mix(phases, at), threshold)), visit),
            4 => visit_box(part, array, |at| blend(at, advanced::<32>(mix(phases, at), threshold)), visit),
            _ => visit_box(part, array, |at| blend(at, advanced::<64>(mix(phases, at), threshold)), visit),
        }
    }
}

/// Word `at` of the SplitMix64 stream that starts from `key`.
#[inline(always)]
fn mix(key: u64, at: u64) -> u64 {
    let word = key.wrapping_add(at.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15));
    let word = (word ^ (word >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let word = (word ^ (word >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    word ^ (word >> 31)
}

/// A mask of the `BITS`-wide elements of a word whose phase is below `threshold`.
#[inline(always)]
fn advanced<const BITS: u32>(phases: u64, threshold: u32) -> u64 {
    (0..64 / BITS).fold(0, |mask, lane| {
        let passed = (phases.rotate_right(lane * BITS) as u32) < threshold;
        mask | ((u64::from(passed).wrapping_neg() >> (64 - BITS)) << (lane * BITS))
    })
}

#[inline(always)]
fn store(bytes: &mut [u8], word: u64) {
    bytes.copy_from_slice(&word.to_le_bytes()[..bytes.len()]);
}

/// Walks a box in row-major order, as runs that are contiguous in the whole tensor.
fn visit_box(
    part: &Part,
    array: &mut [u8],
    word: impl Fn(u64) -> u64,
    mut visit: impl FnMut(&mut [u8], u64),
) {
    if array.is_empty() {
        return;
    }
    let (mut strides, mut stride) = (vec![0; part.shape.len()], part.dtype.bytes());
    for axis in (0..part.shape.len()).rev() {
        (strides[axis], stride) = (stride, stride * part.shape[axis]);
    }
    let outer_axes = (0..part.shape.len()).rfind(|&axis| part.size[axis] != part.shape[axis]).unwrap_or(0);
    let run_bytes = part.size[outer_axes..].iter().product::<u64>() * part.dtype.bytes();

    let mut position: u64 = part.offset.iter().zip(&strides).map(|(offset, stride)| offset * stride).sum();
    let mut counters = vec![0; outer_axes];
    for run in array.chunks_exact_mut(run_bytes as usize) {
        visit_run(run, position, &word, &mut visit);
        for axis in (0..outer_axes).rev() {
            counters[axis] += 1;
            position += strides[axis];
            if counters[axis] < part.size[axis] {
                break;
            }
            counters[axis] = 0;
            position -= part.size[axis] * strides[axis];
        }
    }
}

#[inline(always)]
fn visit_run(
    mut run: &mut [u8],
    position: u64,
    word: impl Fn(u64) -> u64,
    mut visit: impl FnMut(&mut [u8], u64),
) {
    let (mut at, skipped) = (position / WORD as u64, position as usize % WORD);
    if skipped != 0 {
        let head;
        (head, run) = run.split_at_mut(run.len().min(WORD - skipped));
        visit(head, word(at) >> (8 * skipped));
        at += 1;
    }
    let (words, tail) = run.as_chunks_mut::<WORD>();
    for bytes in words {
        visit(bytes, word(at));
        at += 1;
    }
    if !tail.is_empty() {
        visit(tail, word(at));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn part(dtype: Element, shape: &[u64], offset: &[u64], size: &[u64]) -> Part {
        let (shape, offset, size) = (shape.to_vec(), offset.to_vec(), size.to_vec());
        Part { name: "t".into(), entry: 3, first: 0, step: 1, count: 1, dtype, shape, offset, size }
    }

    fn made(changed_fraction: f64, version: u64, part: &Part, index: u64) -> Vec<u8> {
        let mut array = vec![0; part.box_bytes() as usize];
        Data { seed: 7, changed_fraction }.make(version, part, index, &mut array);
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
        let (data, part) =
            (Data { seed: 7, changed_fraction: 1.0 }, part(Element::F16, &[6, 9], &[1, 1], &[4, 7]));
        let mut array = made(1.0, 2, &part, 0);
        assert_eq!(data.check(2, &part, 0, &mut array), 0);
        assert!(data.check(3, &part, 0, &mut array) > 50, "another version");
        assert!(data.check(2, &part, 1, &mut array) > 50, "another tensor");
        for at in 0..array.len() {
            array[at] ^= 0x10;
            assert_eq!(data.check(2, &part, 0, &mut array), at as u64 + 1);
        }
        data.poison(2, &part, 0, &mut array);
        assert_eq!(data.check(2, &part, 0, &mut array), 56);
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
