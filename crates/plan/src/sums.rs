//! Sums that are linear in the elements, and keyed by their places. See `journal/linear-sums.md`.

use std::{
    iter,
    ops::{Add, AddAssign, Mul, Neg, Sub},
};

use serde::{Deserialize, Serialize};

/// The first safe prime from 2^63 divided by the golden ratio on. A prime near a power of two would not do,
/// since a small change at one byte could then cancel a small change at another.
const PRIME: u64 = 0x4f1bbcdcbfa53e57;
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
pub struct Sum(u64);

/// A power of 256. It is kept times 2^64, so that a product needs no division (Montgomery's form).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(transparent)]
pub(crate) struct Key(u64);

/// A sum of words times keys that has not been reduced yet. It has room for 2^62 of them.
#[derive(Clone, Copy, Default)]
pub(crate) struct Products {
    low: u128,
    high: u64,
}

/// Divides by 2^64 modulo the prime. The upper half of `value` must be below the prime.
#[inline(always)]
const fn reduce(value: u128) -> u64 {
    let multiple = (value as u64).wrapping_mul(INVERSE) as u128 * PRIME as u128;
    subtract((value >> 64) as u64, (multiple >> 64) as u64)
}

#[inline(always)]
const fn subtract(from: u64, value: u64) -> u64 {
    let (difference, borrowed) = from.overflowing_sub(value);
    if borrowed { difference.wrapping_add(PRIME) } else { difference }
}

/// The keys of the offsets that have one byte other than zero, by that byte's place and value.
static DIGIT_KEYS: [[Key; 256]; 4] = {
    let mut keys = [[Key::ONE; 256]; 4];
    let mut factor = Key(((256u128 << 64) % PRIME as u128) as u64);
    let mut place = 0;
    while place < keys.len() {
        let mut digit = 1;
        while digit < 256 {
            keys[place][digit] = keys[place][digit - 1].times(factor);
            digit += 1;
        }
        factor = keys[place][255].times(factor);
        place += 1;
    }
    keys
};

impl Key {
    /// The key of offset zero.
    pub const ONE: Self = Self(((1u128 << 64) % PRIME as u128) as u64);

    /// The key of a byte offset.
    pub fn at(offset: u32) -> Self {
        let key = |place: usize| DIGIT_KEYS[place][usize::from(offset.to_le_bytes()[place])];
        key(0).times(key(1)).times(key(2).times(key(3)))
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
        let (low, carried) = self.low.overflowing_add(u128::from(word) * u128::from(key.0));
        self.low = low;
        self.high += u64::from(carried);
    }

    #[inline(always)]
    pub fn sum(self) -> Sum {
        // The upper two words count 2^64 times, and `Key::ONE` is 2^64 modulo the prime.
        let upper = Sum(reduce(u128::from(self.high) << 64 | self.low >> 64));
        const SHIFT: Key = Key(((Key::ONE.0 as u128) << 64).rem_euclid(PRIME as u128) as u64);
        upper * SHIFT + Sum(reduce(u128::from(self.low as u64)))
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
