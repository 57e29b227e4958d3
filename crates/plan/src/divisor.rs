//! Division that the compiler can turn into vector instructions.

use crate::MAX_EXTENT_BYTES;

/// Division of offsets in an extent by one number, through its reciprocal.
#[derive(Clone, Copy)]
pub(crate) struct Divisor {
    value: u32,
    reciprocal: u32,
    shift: u32,
}

impl Divisor {
    pub fn new(value: u32) -> Self {
        // The reciprocal's error times any offset in an extent stays below `1 << shift`, so quotients are exact.
        let shift = MAX_EXTENT_BYTES.ilog2() + value.next_power_of_two().ilog2();
        Self { value, reciprocal: (1u64 << shift).div_ceil(value.into()) as u32, shift }
    }

    #[inline(always)]
    pub fn divide(self, offset: u32) -> (u32, u32) {
        let quotient = (u64::from(offset).wrapping_mul(self.reciprocal.into()) >> self.shift) as u32;
        (quotient, offset.wrapping_sub(quotient.wrapping_mul(self.value)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn division_is_exact_for_every_packed_offset() {
        const LIMIT: u32 = MAX_EXTENT_BYTES as u32;
        let near_powers = (1..LIMIT.ilog2()).flat_map(|bits| [(1 << bits) - 1, (1 << bits) + 1]);
        for value in (1..10_000).chain(near_powers).chain((1..LIMIT).step_by(997)).chain([LIMIT - 1, LIMIT]) {
            // The error is largest just below the highest multiple.
            let multiple = LIMIT / value * value;
            for offset in [0, value - 1, multiple - 1, multiple.min(LIMIT - 1), LIMIT - 1] {
                assert_eq!(Divisor::new(value).divide(offset), (offset / value, offset % value));
            }
        }
    }
}
