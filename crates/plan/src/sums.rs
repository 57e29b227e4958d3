//! Sums that are linear in the elements, and keyed by their places. See `journal/linear-sums.md`.

mod digits;
mod nearby;

use std::{
    cell::RefCell,
    iter,
    ops::{Add, AddAssign, Mul, Neg, Sub},
};

use reshard_base::Hash;
use serde::{Deserialize, Serialize};

pub(crate) use self::{digits::DigitKeys, nearby::Nearby};
use crate::{
    MAX_EXTENT_BYTES,
    kernel::{Boxes, Buffer, Summer},
};

/// The first safe prime from 2^63 divided by the golden ratio on. A prime near a power of two would not do,
/// since a small change at one byte could then cancel a small change at another.
pub(crate) const PRIME: u64 = 0x4f1bbcdcbfa53e57;
/// The inverse of [`PRIME`] modulo 2^64. Each round of Newton's method doubles the number of correct bits.
const INVERSE: u64 = {
    let mut inverse = PRIME;
    while inverse.wrapping_mul(PRIME) != 1 {
        inverse = inverse.wrapping_mul(2u64.wrapping_sub(inverse.wrapping_mul(PRIME)));
    }
    inverse
};

/// The sum of some of an extent's bytes, each times 256 to the power of its offset, modulo a prime.
///
/// A change to the elements adds a value that follows from their steps and offsets alone.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "u64")]
pub struct Sum(pub(crate) u64);

/// A power of 256. It is kept times 2^64, so that a product needs no division (Montgomery's form).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(transparent)]
pub(crate) struct Key(pub u64);

/// A sum of words times keys that has not been reduced yet. It has room for 2^62 of them.
#[derive(Clone, Copy, Default)]
pub(crate) struct Products {
    pub low: u128,
    pub high: u64,
}

/// A sum of steps times keys that has not been reduced yet. It has room for a step in every lane of an extent.
#[derive(Clone, Copy, Default)]
#[repr(C, packed(8))]
pub(crate) struct Steps(i128);

// The magnitude of its upper half stays below the prime.
const _: () = assert!(u32::BITS + MAX_EXTENT_BYTES.ilog2() < u64::BITS);

/// Divides by 2^64 modulo the prime. The upper half of `value` must be below the prime.
#[inline(always)]
const fn reduce(value: u128) -> u64 {
    let multiple = (value as u64).wrapping_mul(INVERSE) as u128 * PRIME as u128;
    subtract((value >> 64) as u64, (multiple >> 64) as u64)
}

#[inline(always)]
pub(crate) const fn subtract(from: u64, value: u64) -> u64 {
    let (difference, borrowed) = from.overflowing_sub(value);
    // The borrow is as likely as not, so a branch would be slow.
    difference.wrapping_add(PRIME & (borrowed as u64).wrapping_neg())
}

/// An offset's key is the product of one for its low bits and one for the rest.
const LOW_BITS: u32 = 11;
const BYTE_KEY: Key = Key(((256u128 << 64) % PRIME as u128) as u64);
static LOW_KEYS: [Key; 1 << LOW_BITS] = BYTE_KEY.powers();
static HIGH_KEYS: [Key; MAX_EXTENT_BYTES >> LOW_BITS] =
    LOW_KEYS[(1 << LOW_BITS) - 1].times(BYTE_KEY).powers();

impl Key {
    /// Stands for a place that adds nothing to a sum.
    pub const NONE: Self = Self(0);
    /// The key of offset zero.
    const ONE: Self = Self(((1u128 << 64) % PRIME as u128) as u64);
    /// The key of offset 8, which is 2^64.
    const WORD: Self = Self((((Self::ONE.0 as u128) << 64) % PRIME as u128) as u64);

    /// The key of a byte offset in an extent.
    #[inline(always)]
    pub fn at(offset: u32) -> Self {
        LOW_KEYS[offset as usize % LOW_KEYS.len()].times(HIGH_KEYS[(offset >> LOW_BITS) as usize])
    }

    const fn powers<const N: usize>(self) -> [Self; N] {
        let mut powers = [Self::ONE; N];
        let mut exponent = 1;
        while exponent < N {
            powers[exponent] = powers[exponent - 1].times(self);
            exponent += 1;
        }
        powers
    }

    /// The key of the sum of two keys' offsets.
    #[inline(always)]
    pub const fn times(self, other: Self) -> Self {
        Self(reduce(self.0 as u128 * other.0 as u128))
    }
}

impl Products {
    #[inline(always)]
    pub fn add(&mut self, word: u64, key: Key) {
        self.add_wide(u128::from(word) * u128::from(key.0));
    }

    #[inline(always)]
    pub fn add_products(&mut self, other: Self) {
        self.add_wide(other.low);
        self.high += other.high;
    }

    #[inline(always)]
    pub fn add_wide(&mut self, product: u128) {
        let (low, carried) = self.low.overflowing_add(product);
        self.low = low;
        self.high += u64::from(carried);
    }

    #[inline(always)]
    pub fn sum(self) -> Sum {
        let upper = Sum(reduce(u128::from(self.high) << 64 | self.low >> 64));
        upper * Key::WORD + Sum(reduce(u128::from(self.low as u64)))
    }
}

impl Steps {
    /// What a step changes at a byte offset.
    #[inline(always)]
    pub fn of(step: i64, offset: u32) -> Self {
        Self::keyed(step, Key::at(offset))
    }

    /// What a step changes at the offset of this key.
    #[inline(always)]
    pub fn keyed(step: i64, key: Key) -> Self {
        Self(i128::from(step) * i128::from(key.0 as i64))
    }

    #[inline(always)]
    pub fn sum(self) -> Sum {
        // A multiple of the prime makes the upper half positive, with no branch on its sign.
        let upper = ((self.0 >> 64) as i64 + (PRIME as i64 & (self.0 >> 127) as i64)) as u64;
        Sum(reduce(u128::from(upper) << 64 | u128::from(self.0 as u64)))
    }
}

impl AddAssign for Steps {
    #[inline(always)]
    fn add_assign(&mut self, other: Self) {
        self.0 += other.0;
    }
}

impl Sub for Steps {
    type Output = Self;

    #[inline(always)]
    fn sub(self, other: Self) -> Self {
        Self(self.0 - other.0)
    }
}

impl Sum {
    /// The sum of adjacent bytes that begin at this offset of an extent.
    ///
    /// # Panics
    /// If they reach past the longest extent.
    pub fn of_bytes(bytes: &[u8], offset: usize) -> Self {
        thread_local! {
            static SUMMER: RefCell<Summer> = RefCell::default();
        }
        assert!(offset + bytes.len() <= MAX_EXTENT_BYTES);
        if bytes.is_empty() {
            return Self::default();
        }
        let run = Boxes::in_buffer(Buffer::of(bytes), bytes.len(), iter::empty(), iter::once(0), [0]);
        SUMMER.with_borrow_mut(|summer| summer.sum(&run, iter::empty(), iter::once(offset as u32)))
    }

    /// The sum that the same bytes have when they lie so much further on, even past the longest extent.
    pub(crate) fn moved_by(mut self, bytes: u64) -> Self {
        const STEP: u64 = MAX_EXTENT_BYTES as u64 / 2;
        (0..bytes / STEP).for_each(|_| self = self * Key::at(STEP as u32));
        self * Key::at((bytes % STEP) as u32)
    }

    /// A value that stands for one state of one extent.
    pub(crate) fn of_digest(digest: Hash) -> Self {
        Self((u128::from_le_bytes(digest.0) % u128::from(PRIME)) as u64)
    }
}

impl From<u64> for Sum {
    fn from(value: u64) -> Self {
        Self(value % PRIME)
    }
}

impl From<Sum> for u64 {
    fn from(sum: Sum) -> Self {
        sum.0
    }
}

impl Add for Sum {
    type Output = Self;

    #[inline(always)]
    #[expect(clippy::suspicious_arithmetic_impl, reason = "it subtracts the negative")]
    fn add(self, other: Self) -> Self {
        Self(subtract(self.0, PRIME - other.0))
    }
}

impl AddAssign for Sum {
    #[inline(always)]
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl Sub for Sum {
    type Output = Self;

    #[inline(always)]
    fn sub(self, other: Self) -> Self {
        Self(subtract(self.0, other.0))
    }
}

impl Neg for Sum {
    type Output = Self;

    fn neg(self) -> Self {
        Self::default() - self
    }
}

/// Gives the sum that the same bytes have when they lie further on by the key's offset.
impl Mul<Key> for Sum {
    type Output = Self;

    #[inline(always)]
    fn mul(self, key: Key) -> Self {
        Self(reduce(u128::from(self.0) * u128::from(key.0)))
    }
}

impl iter::Sum for Sum {
    fn sum<I: Iterator<Item = Self>>(sums: I) -> Self {
        sums.fold(Self::default(), Add::add)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::kernel::vectors::Level;

    fn times(a: u64, b: u64) -> u64 {
        (u128::from(a) * u128::from(b) % u128::from(PRIME)) as u64
    }

    fn power(base: u64, exponent: u64) -> u64 {
        let step =
            |power, bit: u32| times(times(power, power), if exponent >> bit & 1 == 1 { base } else { 1 });
        (0..u64::BITS).rev().fold(1, step)
    }

    #[test]
    fn every_level_sums_as_plain_arithmetic_does() {
        let (mut random, mut memory) = (fastrand::Rng::with_seed(1), vec![0xff; 1 << 18]);
        // The first half has the largest words, which would overflow first.
        random.fill(&mut memory[1 << 17..]);
        let mut summers: Vec<_> = Level::all().map(|level| (level, Summer::at_level(level))).collect();
        for run in (1..=140).chain([1068, 2047, 2048, 4095, 4096, 4097, 4100, 9000]) {
            for (padding, start) in [(0, 0), (0, 1 << 17), (3, 1), (3, 1 << 17)] {
                let (count, extent) = (random.u32(1..=1 + 20_000 / run), random.u32(..1 << 24));
                let (apart, extent_stride) = (run + padding, run + random.u32(..500));
                let mut expected = 0;
                for row in 0..count {
                    let bytes = &memory[start + (row * apart) as usize..][..run as usize];
                    let value = bytes.iter().rev().fold(0, |sum, &byte| times(sum, 256) + u64::from(byte));
                    expected =
                        (expected + times(value, power(256, (extent + row * extent_stride).into()))) % PRIME;
                }
                let (rows, starts) = ([(count.into(), apart.into())].into_iter(), [start as u64].into_iter());
                let boxes = Boxes::in_buffer(Buffer::of(&memory), run as usize, rows, starts, [0]);
                for (level, summer) in &mut summers {
                    let sum = summer.sum(&boxes, [extent_stride].into_iter(), [extent].into_iter());
                    assert_eq!(sum, Sum(expected), "{level:?}, {count} runs of {run}, {apart} apart");
                }
            }
        }
    }

    #[test]
    fn the_largest_steps_in_every_lane_add_up() {
        for step in [i64::from(u32::MAX), -i64::from(u32::MAX)] {
            let mut steps = Steps::default();
            (0..MAX_EXTENT_BYTES as u32).step_by(4).for_each(|offset| steps += Steps::of(step, offset));
            let all_ones = Sum(power(256, MAX_EXTENT_BYTES as u64)) - Sum(1);
            assert_eq!(steps.sum(), if step > 0 { all_ones } else { -all_ones });
        }
    }

    #[test]
    fn nearby_steps_may_come_at_any_offsets() {
        let mut random = fastrand::Rng::with_seed(1);
        for (shift, reach) in
            [0, 1, 2].into_iter().flat_map(|shift| [8, 17, 25].map(|bits| (shift, 1 << bits)))
        {
            let (mut nearby, mut plain) = (Nearby::new(shift), Steps::default());
            for _ in 0..1000 {
                let (step, offset) = (i64::from(random.i32(..)), random.u32(..reach));
                nearby.add(step, offset);
                plain += Steps::of(step, offset);
            }
            assert_eq!(nearby.sum(), plain.sum());
        }
    }

    #[test]
    fn a_sorted_list_may_have_any_gaps() {
        let mut random = fastrand::Rng::with_seed(1);
        for (shift, gap) in (0..3).flat_map(|shift| [1, 50, 4095, 4096, 4097].map(|gap| (shift, gap))) {
            let (mut changes, mut plain) = (crate::changes::Changes::default(), Steps::default());
            for lane in (random.u32(..9)..1 << 16).step_by(gap) {
                let step = random.i64(-i64::from(u32::MAX)..=u32::MAX.into());
                changes.push(lane, step);
                plain += Steps::of(step, lane << shift);
            }
            assert_eq!(Nearby::sum_sorted(shift, &changes), plain.sum(), "shift {shift}, gap {gap}");
        }
    }

    /// Two equal keys would let their elements be swapped unnoticed.
    #[test]
    fn no_two_offsets_have_the_same_key() {
        let mut key = BYTE_KEY;
        for _ in 1..MAX_EXTENT_BYTES {
            assert_ne!(key, Key::ONE);
            key = key.times(BYTE_KEY);
        }
    }
}
