//! What the loop for x86-64 does with the new bytes, but for their checksum.
//!
//! A proof exists only if the processor has the instructions, bytes and vectors have no invalid values, and each pointer
//! is to a vector's length. Every `unsafe` block rests on that.

use std::{arch::x86_64::*, mem::transmute, sync::LazyLock};

use super::x86::{LINE_BYTES, Line, SPAN_BYTES};
use crate::{
    Sum,
    kernel::vectors::{Avx2, Avx512, Vectors},
    sums::{Key, Products, Steps},
};

const SPAN_LINES: usize = SPAN_BYTES / LINE_BYTES;
/// AVX2 multiplies half a word by a third of a key. A span's products then add up within 64 bits.
const LIMB_BITS: usize = 21;
const _: () = assert!(32 + LIMB_BITS + (2 * SPAN_LINES).ilog2() as usize <= 64);
/// AVX-512 multiplies each byte by each signed byte of its key, and adds four such products to 32 bits.
const _: () = assert!(4 * 255 * 128 * SPAN_LINES <= i32::MAX as usize);
/// The upper 16 bits of a float that isn't finite are at least this, without the sign. That holds for all of 2 bytes or more.
const LEAST_NONFINITE: u16 = 0x7c00;

/// The vectors of a span's sums, between two tiles.
pub(super) type Sums = [[u64; 8]; 8];

pub(super) trait Summer: Vectors {
    /// The sums, and the largest upper 16 bits of any lane, without the sign.
    type Totals;
    /// What one line is multiplied by.
    type Keys: 'static;

    fn keys() -> &'static [Self::Keys; SPAN_LINES];

    /// Reads each byte once.
    ///
    /// # Safety
    /// A line must be readable at `from` and writable at `to`.
    unsafe fn copy_line(self, from: *const u8, to: *mut u8) -> Line;

    fn start(self, sums: &Sums) -> Self::Totals;

    fn add<const WIDTH: usize>(self, totals: &mut Self::Totals, line: &Line, keys: &Self::Keys);

    /// Tells whether a lane has reached [`LEAST_NONFINITE`].
    fn finish(self, totals: Self::Totals, sums: &mut Sums) -> bool;

    /// The sum of a span that starts its extent.
    fn reduce(sums: &Sums) -> Sum;
}

#[derive(Clone, Copy)]
#[repr(C, packed)]
struct Unaligned<T>(T);

/// What differs only in the type and the number of vectors.
macro_rules! alike {
    ($vector:ty, $count:literal) => {
        type Totals = ([$vector; $count], $vector);

        #[inline(always)]
        unsafe fn copy_line(self, from: *const u8, to: *mut u8) -> Line {
            // SAFETY: see above.
            unsafe {
                let mut vectors = [std::mem::zeroed(); LINE_BYTES / size_of::<$vector>()];
                for at in 0..vectors.len() {
                    vectors[at] = from.cast::<Unaligned<$vector>>().add(at).read_volatile().0;
                    to.cast::<$vector>().add(at).write_unaligned(vectors[at]);
                }
                transmute::<[$vector; LINE_BYTES / size_of::<$vector>()], Line>(vectors)
            }
        }

        #[inline(always)]
        fn start(self, sums: &Sums) -> Self::Totals {
            // SAFETY: see above.
            unsafe {
                let mut totals: Self::Totals = std::mem::zeroed();
                for at in 0..$count {
                    totals.0[at] = sums[at].as_ptr().cast::<$vector>().read_unaligned();
                }
                totals
            }
        }

        #[inline(always)]
        fn finish(self, (totals, largest): Self::Totals, sums: &mut Sums) -> bool {
            // SAFETY: see above.
            unsafe {
                for at in 0..$count {
                    sums[at].as_mut_ptr().cast::<$vector>().write_unaligned(totals[at]);
                }
                let mut is_reached = false;
                for lane in transmute::<$vector, [u16; size_of::<$vector>() / 2]>(largest) {
                    is_reached |= lane >= LEAST_NONFINITE;
                }
                is_reached
            }
        }
    };
}

/// The upper 16 bits of each lane in 32, without the sign.
#[inline(always)]
const fn upper_bits(width: usize) -> i32 {
    if width == 2 { 0x7fff_7fff } else { 0x7fff_0000 }
}

impl Summer for Avx2 {
    alike!(__m256i, 6);
    /// The thirds of the key of each half of the line.
    type Keys = [[i32; 3]; 2];

    fn keys() -> &'static [Self::Keys; SPAN_LINES] {
        static KEYS: LazyLock<[[[i32; 3]; 2]; SPAN_LINES]> = LazyLock::new(|| {
            let limbs =
                |key: Key| [0, 1, 2].map(|limb| ((key.0 >> (limb * LIMB_BITS)) % (1 << LIMB_BITS)) as i32);
            std::array::from_fn(|line| [0, 32].map(|half| limbs(Key::at((line * LINE_BYTES + half) as u32))))
        });
        &KEYS
    }

    #[inline(always)]
    fn add<const WIDTH: usize>(self, (sums, largest): &mut Self::Totals, line: &Line, keys: &Self::Keys) {
        for half in 0..2 {
            // SAFETY: see above.
            unsafe {
                let words = _mm256_loadu_si256(line[32 * half..].as_ptr().cast());
                let upper = _mm256_srli_epi64::<32>(words);
                for limb in 0..3 {
                    let key = _mm256_set1_epi32(keys[half][limb]);
                    sums[limb] = _mm256_add_epi64(sums[limb], _mm256_mul_epu32(words, key));
                    sums[3 + limb] = _mm256_add_epi64(sums[3 + limb], _mm256_mul_epu32(upper, key));
                }
                if WIDTH > 1 {
                    *largest = _mm256_max_epu16(
                        *largest,
                        _mm256_and_si256(words, _mm256_set1_epi32(upper_bits(WIDTH))),
                    );
                }
            }
        }
    }

    fn reduce(sums: &Sums) -> Sum {
        let mut total = Products::default();
        for (place, half) in (0..8).map(|at| (at / 2, at % 2)) {
            let low = (0..3).map(|limb| u128::from(sums[3 * half + limb][place]) << (limb * LIMB_BITS)).sum();
            total.add(Products { low, high: 0 }.sum().0, Key::at((8 * place + 4 * half) as u32));
        }
        total.sum()
    }
}

impl Summer for Avx512 {
    alike!(__m512i, 8);
    /// For each digit of a key, those of the line's first four bytes.
    type Keys = [i32; 8];

    fn keys() -> &'static [Self::Keys; SPAN_LINES] {
        static KEYS: LazyLock<[[i32; 8]; SPAN_LINES]> = LazyLock::new(|| {
            std::array::from_fn(|line| {
                let keys = [0, 1, 2, 3].map(|byte| Key::at((line * LINE_BYTES + byte) as u32));
                // With 128 added to each digit, a key's digits are its bytes.
                let digit =
                    |key: Key, number: usize| (key.0 + 0x8080_8080_8080_8080).to_le_bytes()[number] ^ 0x80;
                std::array::from_fn(|number| i32::from_le_bytes(keys.map(|key| digit(key, number))))
            })
        });
        &KEYS
    }

    #[inline(always)]
    fn add<const WIDTH: usize>(self, (sums, largest): &mut Self::Totals, line: &Line, keys: &Self::Keys) {
        // SAFETY: see above.
        unsafe {
            let bytes = _mm512_loadu_si512(line.as_ptr().cast());
            for digit in 0..8 {
                sums[digit] = _mm512_dpbusd_epi32(sums[digit], bytes, _mm512_set1_epi32(keys[digit]));
            }
            if WIDTH > 1 {
                *largest =
                    _mm512_max_epu16(*largest, _mm512_and_si512(bytes, _mm512_set1_epi32(upper_bits(WIDTH))));
            }
        }
    }

    #[inline(always)]
    fn reduce(sums: &Sums) -> Sum {
        // SAFETY: see above.
        let sums = unsafe { transmute::<&Sums, &[[i32; 16]; 8]>(sums) };
        // A place's upper four digits count as the next place's lower ones.
        let mut joined = [0; 17];
        for digit in 0..8 {
            for place in 0..16 {
                joined[place + digit / 4] += i64::from(sums[digit][place]) << (8 * (digit % 4));
            }
        }
        let mut total = Steps::default();
        for place in 0..joined.len() {
            total += Steps::of(joined[place], 4 * place as u32);
        }
        // Both factors of each product were keys, so it has one factor 2^64 too many.
        total.sum() * Key(1)
    }
}
