//! The few operations that the codec takes from the processor's vector instructions.
//!
//! The codec is written once, generic over [`Vectors`], and compiled for each [`Level`]. Without
//! link-time optimisation, the compiler leaves some of the standard library's small functions as calls there, such as those behind `zip` and
//! `copy_from_slice`, which stops it from vectorising. So the hot loops index their arrays instead.

#[cfg(target_arch = "x86_64")]
mod x86;

#[cfg(target_arch = "x86_64")]
pub(crate) use x86::{Avx2, Avx512, WideAvx2};

/// The number of lanes or bytes that one word of bits stands for.
pub(crate) const GROUP: usize = u64::BITS as usize;
/// A byte for each lane of a group.
pub(crate) type Group = [u8; GROUP];

/// The number of signed parts of 16 bits that a factor of [`Vectors::multiply`] has.
pub(crate) const LIMBS: usize = 4;
/// A factor for each lane of a group, from its lowest limb on.
#[repr(align(64))]
pub(crate) struct Limbs(pub [[i16; GROUP]; LIMBS]);

/// The most groups whose products are added up at a time. With eight sums of 32 bits, none can overflow.
pub(crate) const MAX_MULTIPLIED: usize = 32;
const _: () = assert!((MAX_MULTIPLIED * GROUP / 8) << (7 + 15) <= i32::MAX as usize);

/// [`Vectors::accumulate`] takes a multiple of this many numbers.
const ACCUMULATED: usize = 16;

/// The instructions to use. The default is the best that this processor has.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Level {
    Portable(Portable),
    #[cfg(target_arch = "x86_64")]
    Avx2(x86::Avx2),
    #[cfg(target_arch = "x86_64")]
    Avx512(x86::Avx512),
}

impl Level {
    /// The levels that this processor has, the best last.
    pub fn all() -> impl Iterator<Item = Self> {
        let levels = [
            Some(Self::Portable(Portable)),
            #[cfg(target_arch = "x86_64")]
            x86::Avx2::detect().map(Self::Avx2),
            #[cfg(target_arch = "x86_64")]
            x86::Avx512::detect().map(Self::Avx512),
        ];
        levels.into_iter().flatten()
    }
}

impl Default for Level {
    fn default() -> Self {
        Self::all().last().expect("every processor has the portable level")
    }
}

/// Evaluates `$body`, compiled for a level's instructions. So is whatever it calls that is always inlined.
macro_rules! with_vectors {
    ($level:expr, |$vectors:ident| $body:expr) => {
        match $level {
            Level::Portable($vectors) => with_vectors!(@enable $vectors, $body),
            #[cfg(target_arch = "x86_64")]
            Level::Avx2($vectors) => with_vectors!(@enable $vectors, $body),
            #[cfg(target_arch = "x86_64")]
            Level::Avx512($vectors) => with_vectors!(@enable $vectors, $body),
        }
    };
    (@enable $vectors:ident, $body:expr) => {
        $vectors.enable(
            #[inline(always)]
            || $body,
        )
    };
}
pub(crate) use with_vectors;

/// The first items of a slice, to be read in one load.
#[inline(always)]
pub(crate) fn array<T, const LEN: usize>(items: &[T]) -> &[T; LEN] {
    items.first_chunk().expect("there are enough")
}

/// The first items of a slice, to be assigned in one store.
#[inline(always)]
pub(crate) fn array_mut<T, const LEN: usize>(items: &mut [T]) -> &mut [T; LEN] {
    items.first_chunk_mut().expect("there is room")
}

const LOW_BITS: u64 = u64::from_le_bytes([1; 8]);
/// Byte `k` has bit `k`.
const RISING_BITS: u64 = 0x8040_2010_0804_0201;
const HIGH_BITS: u64 = LOW_BITS << 7;

/// For each byte, the places of its ones.
static ONES: [[u16; 8]; 256] = {
    let mut table = [[0; 8]; 256];
    let mut byte = 0;
    while byte < table.len() {
        let (mut rest, mut count) = (byte, 0);
        while rest != 0 {
            table[byte][count] = rest.trailing_zeros() as u16;
            rest &= rest - 1;
            count += 1;
        }
        byte += 1;
    }
    table
};

/// A proof that the processor has a set of instructions. The default methods are the portable ones.
pub(crate) trait Vectors: Copy {
    /// What [`Self::multiply`] keeps for each limb.
    type LimbSums: Default;

    /// Calls `work` where these instructions may be used.
    #[inline(always)]
    fn enable<T>(self, work: impl FnOnce() -> T) -> T {
        work()
    }

    /// Marks the bytes that have `bit`, which is a power of two.
    #[inline(always)]
    fn test(self, bytes: &[u8; GROUP], bit: u8) -> u64 {
        let mut marks = 0;
        for (place, word) in bytes.as_chunks().0.iter().enumerate() {
            let ones = u64::from_le_bytes(*word) >> bit.trailing_zeros() & LOW_BITS;
            // The product has the lowest bit of each byte in its top byte.
            marks |= ones.wrapping_mul(0x0102_0408_1020_4080) >> 56 << (8 * place);
        }
        marks
    }

    /// Marks the bytes that have any of `bits`.
    #[inline(always)]
    fn test_any(self, bytes: &Group, bits: u8) -> u64 {
        let mut has_any = [0; GROUP];
        for place in 0..GROUP {
            has_any[place] = u8::from(bytes[place] & bits != 0).wrapping_neg();
        }
        self.test(&has_any, 0x80)
    }

    /// Writes the marked bytes in a row. It may write anything to the rest of `out`.
    #[inline(always)]
    fn compress(self, bytes: &Group, mut marks: u64, out: &mut Group) {
        for byte in &mut out[..marks.count_ones() as usize] {
            *byte = bytes[marks.trailing_zeros() as usize % GROUP];
            marks &= marks.wrapping_sub(1);
        }
    }

    /// Deals the first bytes out to the marked places. The other places get zeros.
    #[inline(always)]
    fn expand(self, bytes: &Group, mut marks: u64) -> Group {
        let mut expanded = [0; GROUP];
        for &byte in &bytes[..marks.count_ones() as usize] {
            expanded[marks.trailing_zeros() as usize % GROUP] = byte;
            marks &= marks.wrapping_sub(1);
        }
        expanded
    }

    /// Replaces each byte by its entry in a table.
    #[inline(always)]
    fn translate(self, bytes: &Group, table: &[u8; 256]) -> Group {
        let mut translated = [0; GROUP];
        for place in 0..GROUP {
            translated[place] = table[usize::from(bytes[place])];
        }
        translated
    }

    /// Adds each signed byte times each limb of its factor to that limb's sums. The sums have room for
    /// [`MAX_MULTIPLIED`] groups.
    fn multiply(self, sums: &mut [Self::LimbSums; LIMBS], bytes: &Group, factors: &Limbs);

    /// Adds up one limb's sums.
    fn total(self, sums: &Self::LimbSums) -> i64;

    /// Sets `bits` in the marked bytes.
    #[inline(always)]
    fn set(self, bytes: &mut [u8; GROUP], marks: u64, bits: u8) {
        for (place, word) in bytes.as_chunks_mut().0.iter_mut().enumerate() {
            let own_marks = ((marks >> (8 * place) & 0xff) * LOW_BITS) & RISING_BITS;
            let ones = ((own_marks + !HIGH_BITS) & HIGH_BITS) >> 7;
            *word = (u64::from_le_bytes(*word) | (ones * u64::from(bits))).to_le_bytes();
        }
    }

    /// Marks which of a group of lanes differ.
    #[inline(always)]
    fn differing<const WIDTH: usize>(self, old: &[[u8; WIDTH]; GROUP], new: &[[u8; WIDTH]; GROUP]) -> u64 {
        let mut differs = [0; GROUP];
        for lane in 0..GROUP {
            differs[lane] = u8::from(old[lane] != new[lane]);
        }
        self.test(&differs, 1)
    }

    /// Lists the places of the marks, counted from `first`, and returns their number. It may write anything
    /// to the rest of the first [`GROUP`] entries of `out`.
    #[inline(always)]
    fn list_many(self, marks: u64, first: u16, out: &mut [u16]) -> usize {
        let (out, mut count) = (&mut out[..GROUP], 0);
        for (place, byte) in marks.to_le_bytes().into_iter().enumerate() {
            let mut places = ONES[usize::from(byte)];
            places.iter_mut().for_each(|one| *one += first + 8 * place as u16);
            *array_mut(&mut out[count..]) = places;
            count += byte.count_ones() as usize;
        }
        count
    }

    /// [`Self::list_many`] for marks that are likely to be few.
    #[inline(always)]
    fn list_few(self, marks: u64, first: u16, out: &mut [u16]) -> usize {
        /// This many are listed whether or not they exist, which spares a branch that can't be predicted.
        const FEW: usize = 4;
        let count = marks.count_ones() as usize;
        if count > FEW {
            return self.list_many(marks, first, out);
        }
        let mut rest = marks;
        for place in &mut out[..FEW] {
            *place = first.wrapping_add(rest.trailing_zeros() as u16);
            rest &= rest.wrapping_sub(1);
        }
        count
    }

    /// Replaces each number by the wrapping sum of `start`, itself and those before it.
    #[inline(always)]
    fn accumulate<const LEN: usize>(self, numbers: &mut [u32; LEN], start: u32) {
        const { assert!(LEN.is_multiple_of(ACCUMULATED)) };
        let mut sum = start;
        for number in numbers {
            sum = sum.wrapping_add(*number);
            *number = sum;
        }
    }
}

/// What every processor has.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Portable;

impl Vectors for Portable {
    type LimbSums = i64;

    #[inline(always)]
    fn multiply(self, sums: &mut [i64; LIMBS], bytes: &Group, factors: &Limbs) {
        for limb in 0..LIMBS {
            let mut sum = 0;
            for place in 0..GROUP {
                sum += i32::from(bytes[place].cast_signed()) * i32::from(factors.0[limb][place]);
            }
            sums[limb] += i64::from(sum);
        }
    }

    #[inline(always)]
    fn total(self, sums: &i64) -> i64 {
        *sums
    }
}
