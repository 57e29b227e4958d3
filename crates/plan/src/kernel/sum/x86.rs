//! [`Multiplier`] for x86-64.
//!
//! A value of either type exists only if the processor has its instructions. Every `unsafe` block rests on that.

use std::arch::x86_64::*;

use super::tiles::{LIMB_BITS, LINE_BYTES, Limbs, Multiplier};
use crate::{
    kernel::vectors::{Avx2, Avx512},
    sums::{Key, Products},
};

/// Joins the sums of the words' lower and upper halves times each third of their keys.
#[inline(always)]
fn join([lower, upper]: [[u64; 3]; 2]) -> Products {
    let join = |[a, b, c]: [u64; 3]| {
        u128::from(a) + (u128::from(b) << LIMB_BITS) + (u128::from(c) << (2 * LIMB_BITS))
    };
    let upper = join(upper);
    let mut products = Products { low: upper << 32, high: (upper >> 96) as u64 };
    products.add_wide(join(lower));
    products
}

impl Multiplier for Avx2 {
    type Sums = [[__m256i; 3]; 2];

    #[inline(always)]
    fn start(self) -> Self::Sums {
        // SAFETY: this touches no memory.
        [[unsafe { _mm256_setzero_si256() }; 3]; 2]
    }

    #[inline(always)]
    fn add_line(self, [lower, upper]: &mut Self::Sums, line: &[u8; LINE_BYTES], _: &[Key; 8], limbs: &Limbs) {
        for half in 0..2 {
            // SAFETY: each slice has at least a vector's length.
            unsafe {
                let words = _mm256_loadu_si256(line[32 * half..].as_ptr().cast());
                let shifted = _mm256_srli_epi64::<32>(words);
                for limb in 0..3 {
                    let keys = _mm256_loadu_si256(limbs.0[limb][4 * half..].as_ptr().cast());
                    lower[limb] = _mm256_add_epi64(lower[limb], _mm256_mul_epu32(words, keys));
                    upper[limb] = _mm256_add_epi64(upper[limb], _mm256_mul_epu32(shifted, keys));
                }
            }
        }
    }

    #[inline(always)]
    fn finish(self, sums: Self::Sums) -> Products {
        let mut totals = [[0; 3]; 2];
        for at in 0..6 {
            // SAFETY: any 32 bytes are four integers.
            let [a, b, c, d] = unsafe { std::mem::transmute::<__m256i, [u64; 4]>(sums[at / 3][at % 3]) };
            totals[at / 3][at % 3] = a + b + c + d;
        }
        join(totals)
    }
}

impl Multiplier for Avx512 {
    type Sums = [[__m512i; 3]; 2];

    #[inline(always)]
    fn start(self) -> Self::Sums {
        // SAFETY: this touches no memory.
        [[unsafe { _mm512_setzero_si512() }; 3]; 2]
    }

    #[inline(always)]
    fn add_line(self, [lower, upper]: &mut Self::Sums, line: &[u8; LINE_BYTES], _: &[Key; 8], limbs: &Limbs) {
        // SAFETY: each array has a vector's length.
        unsafe {
            let words = _mm512_loadu_si512(line.as_ptr().cast());
            let shifted = _mm512_srli_epi64::<32>(words);
            for limb in 0..3 {
                let keys = _mm512_loadu_si512(limbs.0[limb].as_ptr().cast());
                lower[limb] = _mm512_add_epi64(lower[limb], _mm512_mul_epu32(words, keys));
                upper[limb] = _mm512_add_epi64(upper[limb], _mm512_mul_epu32(shifted, keys));
            }
        }
    }

    #[inline(always)]
    fn finish(self, sums: Self::Sums) -> Products {
        let mut totals = [[0; 3]; 2];
        for at in 0..6 {
            // SAFETY: this touches no memory.
            totals[at / 3][at % 3] = unsafe { _mm512_reduce_add_epi64(sums[at / 3][at % 3]) } as u64;
        }
        join(totals)
    }
}
