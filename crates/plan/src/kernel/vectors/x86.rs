//! [`Vectors`] for x86-64.
//!
//! A value of either type exists only if the processor has its instructions. Every `unsafe` block rests on that.

use std::{arch::x86_64::*, mem::transmute};

use super::{ACCUMULATED, GROUP, Group, LIMBS, Limbs, ONES, Vectors, array, array_mut};

/// Defines a proof of some processor features.
macro_rules! proof {
    ($(#[$doc:meta])* $name:ident: $($feature:tt)*) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug)]
        pub struct $name(());

        impl $name {
            pub fn detect() -> Option<Self> {
                ($(is_x86_feature_detected!($feature))&&*).then_some(Self(()))
            }

            $(#[target_feature(enable = $feature)])*
            fn call<T>(work: impl FnOnce() -> T) -> T {
                work()
            }
        }
    };
}

proof! {
    /// What Intel's processors have had since Haswell, and AMD's since Zen.
    Avx2: "avx2" "bmi1" "bmi2" "lzcnt" "popcnt" "pclmulqdq"
}
proof! {
    /// What Intel's servers have had since Ice Lake, and AMD's since Zen 4.
    Avx512: "avx512f" "avx512bw" "avx512cd" "avx512dq" "avx512vl" "avx512vbmi" "avx512vbmi2"
        "avx512vnni" "bmi1" "bmi2" "lzcnt" "popcnt" "vpclmulqdq"
}
proof! {
    /// [`Avx2`] with products without carries of 256 bits, as Zen 3 has.
    WideAvx2: "avx2" "bmi1" "bmi2" "lzcnt" "popcnt" "vpclmulqdq"
}

impl WideAvx2 {
    /// Calls `work` where these instructions may be used.
    #[inline(always)]
    pub fn enable<T>(self, work: impl FnOnce() -> T) -> T {
        // SAFETY: `self` proves the features.
        unsafe { Self::call(work) }
    }
}

/// For each byte, the places of its ones as the bytes of a word.
static SHUFFLES: [u64; 256] = {
    let (mut shuffles, mut at) = ([0; 256], 0);
    while at < 8 * 256 {
        shuffles[at / 8] |= (ONES[at / 8][at % 8] as u64) << (8 * (at % 8));
        at += 1;
    }
    shuffles
};

/// This is `as_flattened`, but is always inlined.
#[inline(always)]
fn bytes_of<const WIDTH: usize>(lanes: &[[u8; WIDTH]; GROUP]) -> &[u8] {
    // SAFETY: arrays have no padding.
    unsafe { std::slice::from_raw_parts(lanes.as_ptr().cast(), WIDTH * GROUP) }
}

impl Avx2 {
    /// The vector with this index.
    #[inline(always)]
    fn load(self, bytes: &[u8], index: usize) -> __m256i {
        // SAFETY: the slice has a vector's length.
        unsafe { _mm256_loadu_si256(bytes[32 * index..][..32].as_ptr().cast()) }
    }

    /// All ones in the bytes that one half of the marks stands for.
    #[inline(always)]
    fn spread(self, marks: u64, half: usize) -> __m256i {
        const EACH: i64 = super::LOW_BITS as i64;
        let first = 4 * half as i64;
        // SAFETY: these touch no memory.
        unsafe {
            let sources =
                _mm256_setr_epi64x(first * EACH, (first + 1) * EACH, (first + 2) * EACH, (first + 3) * EACH);
            let spread = _mm256_shuffle_epi8(_mm256_set1_epi64x(marks.cast_signed()), sources);
            let own_bit = _mm256_set1_epi64x(super::RISING_BITS.cast_signed());
            _mm256_cmpeq_epi8(_mm256_and_si256(spread, own_bit), own_bit)
        }
    }

    /// Compares one vector of each side, which gives all ones in the lanes that are equal.
    #[inline(always)]
    fn equal<const WIDTH: usize>(self, old: &[u8], new: &[u8], index: usize) -> __m256i {
        let (old, new) = (self.load(old, index), self.load(new, index));
        // SAFETY: these touch no memory.
        unsafe {
            match WIDTH {
                1 => _mm256_cmpeq_epi8(old, new),
                2 => _mm256_cmpeq_epi16(old, new),
                _ => _mm256_cmpeq_epi32(old, new),
            }
        }
    }
}

impl Vectors for Avx2 {
    type LimbSums = [i32; 8];

    #[inline(always)]
    fn enable<T>(self, work: impl FnOnce() -> T) -> T {
        // SAFETY: `self` proves the features.
        unsafe { Self::call(work) }
    }

    #[inline(always)]
    fn test(self, bytes: &[u8; GROUP], bit: u8) -> u64 {
        let mut marks = 0;
        for half in 0..2 {
            // SAFETY: these touch no memory.
            let half_marks = unsafe {
                let to_top = _mm_cvtsi32_si128(bit.leading_zeros() as i32);
                _mm256_movemask_epi8(_mm256_sll_epi16(self.load(bytes, half), to_top))
            };
            marks |= u64::from(half_marks.cast_unsigned()) << (32 * half);
        }
        marks
    }

    #[inline(always)]
    fn set(self, bytes: &mut [u8; GROUP], marks: u64, bits: u8) {
        for (half, bytes) in bytes.as_chunks_mut::<32>().0.iter_mut().enumerate() {
            // SAFETY: the one store is to an array of a vector's length.
            unsafe {
                let added = _mm256_and_si256(self.spread(marks, half), _mm256_set1_epi8(bits.cast_signed()));
                _mm256_storeu_si256(bytes.as_mut_ptr().cast(), _mm256_or_si256(self.load(bytes, 0), added));
            }
        }
    }

    #[inline(always)]
    fn compress(self, bytes: &Group, marks: u64, out: &mut Group) {
        for part in 0..8 {
            let (word, own) = (i64::from_le_bytes(*array(&bytes[8 * part..])), (marks >> (8 * part)) as u8);
            let before = (marks & ((1 << (8 * part)) - 1)).count_ones() as usize;
            // SAFETY: these touch no memory.
            let kept = unsafe {
                let shuffle = _mm_cvtsi64_si128(SHUFFLES[usize::from(own)].cast_signed());
                _mm_cvtsi128_si64(_mm_shuffle_epi8(_mm_cvtsi64_si128(word), shuffle))
            };
            *array_mut(&mut out[before..]) = kept.to_le_bytes();
        }
    }

    #[inline(always)]
    fn expand(self, bytes: &Group, marks: u64) -> Group {
        // SAFETY: each load is of a slice of its length, and any 64 bytes are a group.
        unsafe {
            let mut halves = [_mm256_setzero_si256(); 2];
            for half in 0..2 {
                // Shuffles work within 16 bytes, so each quarter loads from where its own bytes start.
                let before = |quarter: usize| (marks & ((1 << (16 * quarter)) - 1)).count_ones() as usize;
                let (low, high) = (&bytes[before(2 * half)..][..16], &bytes[before(2 * half + 1)..][..16]);
                let sources = _mm256_loadu2_m128i(high.as_ptr().cast(), low.as_ptr().cast());
                // A marked byte is -1, so the running sums count down, and their complements are the places.
                let marked = self.spread(marks, half);
                let mut sums = _mm256_add_epi8(marked, _mm256_slli_epi64::<8>(marked));
                sums = _mm256_add_epi8(sums, _mm256_slli_epi64::<16>(sums));
                sums = _mm256_add_epi8(sums, _mm256_slli_epi64::<32>(sums));
                let eighth = _mm256_setr_epi64x(-1, 0x0707_0707_0707_0707, -1, 0x0707_0707_0707_0707);
                sums = _mm256_add_epi8(sums, _mm256_shuffle_epi8(sums, eighth));
                let places = _mm256_xor_si256(_mm256_and_si256(sums, marked), _mm256_set1_epi8(-1));
                halves[half] = _mm256_shuffle_epi8(sources, places);
            }
            transmute::<[__m256i; 2], Group>(halves)
        }
    }

    #[inline(always)]
    fn translate(self, bytes: &Group, table: &[u8; 256]) -> Group {
        // SAFETY: each load is of a slice of at least its length, and any 64 bytes are a group.
        unsafe {
            let mut halves = [_mm256_setzero_si256(); 2];
            for upper in 0..2 {
                let flip = _mm256_set1_epi8(i8::MIN * upper as i8);
                let mut rests = [
                    _mm256_xor_si256(self.load(bytes, 0), flip),
                    _mm256_xor_si256(self.load(bytes, 1), flip),
                ];
                // A shuffle looks up 16 entries, and gives zero for a negative index. So a byte finds something in
                // each row up to its own, and the rows' differences add up to its entry.
                let mut last_row = _mm256_setzero_si256();
                for row in 8 * upper..8 * upper + 8 {
                    let row = _mm256_broadcastsi128_si256(_mm_loadu_si128(table[16 * row..].as_ptr().cast()));
                    let difference = _mm256_xor_si256(row, std::mem::replace(&mut last_row, row));
                    for half in 0..2 {
                        halves[half] =
                            _mm256_xor_si256(halves[half], _mm256_shuffle_epi8(difference, rests[half]));
                        rests[half] = _mm256_subs_epi8(rests[half], _mm256_set1_epi8(16));
                    }
                }
            }
            transmute::<[__m256i; 2], Group>(halves)
        }
    }

    #[inline(always)]
    fn total(self, sums: &[i32; 8]) -> i64 {
        // SAFETY: the one load is of an array of a vector's length, and any 32 bytes are four integers.
        let [a, b, c, d] = unsafe {
            let sums = _mm256_loadu_si256(sums.as_ptr().cast());
            let low = _mm256_cvtepi32_epi64(_mm256_castsi256_si128(sums));
            let high = _mm256_cvtepi32_epi64(_mm256_extracti128_si256::<1>(sums));
            transmute::<__m256i, [i64; 4]>(_mm256_add_epi64(low, high))
        };
        a + b + c + d
    }

    #[inline(always)]
    fn multiply(self, sums: &mut [[i32; 8]; LIMBS], bytes: &Group, factors: &Limbs) {
        for quarter in 0..4 {
            // SAFETY: each load and store is of a slice of at least its length.
            unsafe {
                let numbers = _mm256_cvtepi8_epi16(_mm_loadu_si128(bytes[16 * quarter..].as_ptr().cast()));
                for limb in 0..LIMBS {
                    let factors = _mm256_loadu_si256(factors.0[limb][16 * quarter..].as_ptr().cast());
                    let (sums, products) =
                        (sums[limb].as_mut_ptr().cast(), _mm256_madd_epi16(numbers, factors));
                    _mm256_storeu_si256(sums, _mm256_add_epi32(_mm256_loadu_si256(sums), products));
                }
            }
        }
    }

    #[inline(always)]
    fn differing<const WIDTH: usize>(self, old: &[[u8; WIDTH]; GROUP], new: &[[u8; WIDTH]; GROUP]) -> u64 {
        let (old, new, mut equal_marks) = (bytes_of(old), bytes_of(new), 0);
        for half in 0..2 {
            let mut equal = [self.equal::<WIDTH>(old, new, WIDTH * half); 4];
            for part in 1..WIDTH {
                equal[part] = self.equal::<WIDTH>(old, new, WIDTH * half + part);
            }
            let [a, b, c, d] = equal;
            // SAFETY: these touch no memory.
            let half_marks = unsafe {
                // Packing works within each half of a vector, so a permutation restores the lanes' order.
                _mm256_movemask_epi8(match WIDTH {
                    1 => a,
                    2 => _mm256_permute4x64_epi64::<0b11_01_10_00>(_mm256_packs_epi16(a, b)),
                    _ => _mm256_permutevar8x32_epi32(
                        _mm256_packs_epi16(_mm256_packs_epi32(a, b), _mm256_packs_epi32(c, d)),
                        _mm256_setr_epi32(0, 4, 1, 5, 2, 6, 3, 7),
                    ),
                })
            };
            equal_marks |= u64::from(half_marks.cast_unsigned()) << (32 * half);
        }
        !equal_marks
    }

    #[inline(always)]
    fn accumulate<const LEN: usize>(self, numbers: &mut [u32; LEN], start: u32) {
        // SAFETY: each load and store is of an array of a vector's length.
        unsafe {
            let mut before = _mm256_set1_epi32(start.cast_signed());
            for numbers in numbers.as_chunks_mut::<8>().0 {
                let mut sums = _mm256_loadu_si256(numbers.as_ptr().cast());
                sums = _mm256_add_epi32(sums, _mm256_slli_si256::<4>(sums));
                sums = _mm256_add_epi32(sums, _mm256_slli_si256::<8>(sums));
                let half_totals = _mm256_shuffle_epi32::<0xff>(sums);
                sums = _mm256_add_epi32(sums, _mm256_permute2x128_si256::<0x08>(half_totals, half_totals));
                _mm256_storeu_si256(numbers.as_mut_ptr().cast(), _mm256_add_epi32(sums, before));
                before = _mm256_add_epi32(before, _mm256_permutevar8x32_epi32(sums, _mm256_set1_epi32(7)));
            }
        }
    }
}

/// Each byte is its own index.
const PLACES: [u8; GROUP] = {
    let (mut places, mut place) = ([0; GROUP], 0);
    while place < GROUP {
        places[place] = place as u8;
        place += 1;
    }
    places
};

impl Avx512 {
    /// The vector with this index.
    #[inline(always)]
    fn load(self, bytes: &[u8], index: usize) -> __m512i {
        // SAFETY: the slice has a vector's length.
        unsafe { _mm512_loadu_si512(bytes[64 * index..][..64].as_ptr().cast()) }
    }

    /// The places of the marks as bytes, and then zeros.
    #[inline(always)]
    fn places(self, marks: u64) -> __m512i {
        // SAFETY: this touches no memory.
        unsafe { _mm512_maskz_compress_epi8(marks, self.load(&PLACES, 0)) }
    }
}

impl Vectors for Avx512 {
    /// Each half of a group has its own sums, so that neither waits for the other.
    type LimbSums = [[i32; 16]; 2];

    #[inline(always)]
    fn enable<T>(self, work: impl FnOnce() -> T) -> T {
        // SAFETY: `self` proves the features.
        unsafe { Self::call(work) }
    }

    #[inline(always)]
    fn test(self, bytes: &[u8; GROUP], bit: u8) -> u64 {
        // SAFETY: these touch no memory.
        unsafe { _mm512_test_epi8_mask(self.load(bytes, 0), _mm512_set1_epi8(bit.cast_signed())) }
    }

    #[inline(always)]
    fn test_any(self, bytes: &Group, bits: u8) -> u64 {
        self.test(bytes, bits)
    }

    #[inline(always)]
    fn compress(self, bytes: &Group, marks: u64, out: &mut Group) {
        // SAFETY: this touches no memory, and any 64 bytes are a group.
        *out = unsafe { transmute::<__m512i, Group>(_mm512_maskz_compress_epi8(marks, self.load(bytes, 0))) };
    }

    #[inline(always)]
    fn expand(self, bytes: &Group, marks: u64) -> Group {
        // SAFETY: this touches no memory, and any 64 bytes are a group.
        unsafe { transmute::<__m512i, Group>(_mm512_maskz_expand_epi8(marks, self.load(bytes, 0))) }
    }

    #[inline(always)]
    fn translate(self, bytes: &Group, table: &[u8; 256]) -> Group {
        let bytes = self.load(bytes, 0);
        // SAFETY: these touch no memory, and any 64 bytes are a group.
        unsafe {
            let low = _mm512_permutex2var_epi8(self.load(table, 0), bytes, self.load(table, 1));
            let high = _mm512_permutex2var_epi8(self.load(table, 2), bytes, self.load(table, 3));
            transmute::<__m512i, Group>(_mm512_mask_blend_epi8(_mm512_movepi8_mask(bytes), low, high))
        }
    }

    #[inline(always)]
    fn total(self, [low, high]: &Self::LimbSums) -> i64 {
        // SAFETY: each load is of an array of a vector's length.
        unsafe {
            let sums = _mm512_add_epi32(
                _mm512_loadu_si512(low.as_ptr().cast()),
                _mm512_loadu_si512(high.as_ptr().cast()),
            );
            let (even, odd) =
                (_mm512_srai_epi64::<32>(_mm512_slli_epi64::<32>(sums)), _mm512_srai_epi64::<32>(sums));
            _mm512_reduce_add_epi64(_mm512_add_epi64(even, odd))
        }
    }

    #[inline(always)]
    fn multiply(self, sums: &mut [Self::LimbSums; LIMBS], bytes: &Group, factors: &Limbs) {
        for half in 0..2 {
            // SAFETY: each load and store is of a slice of at least its length.
            unsafe {
                let numbers = _mm512_cvtepi8_epi16(_mm256_loadu_si256(bytes[32 * half..].as_ptr().cast()));
                for limb in 0..LIMBS {
                    let factors = _mm512_loadu_si512(factors.0[limb][32 * half..].as_ptr().cast());
                    let sums = sums[limb][half].as_mut_ptr().cast();
                    _mm512_storeu_si512(
                        sums,
                        _mm512_dpwssd_epi32(_mm512_loadu_si512(sums), numbers, factors),
                    );
                }
            }
        }
    }

    #[inline(always)]
    fn set(self, bytes: &mut [u8; GROUP], marks: u64, bits: u8) {
        // SAFETY: the one store is to an array of a vector's length.
        unsafe {
            let added = _mm512_maskz_set1_epi8(marks, bits.cast_signed());
            _mm512_storeu_si512(bytes.as_mut_ptr().cast(), _mm512_or_si512(self.load(bytes, 0), added));
        }
    }

    #[inline(always)]
    fn differing<const WIDTH: usize>(self, old: &[[u8; WIDTH]; GROUP], new: &[[u8; WIDTH]; GROUP]) -> u64 {
        let mut marks = 0;
        for part in 0..WIDTH {
            let (old, new) = (self.load(bytes_of(old), part), self.load(bytes_of(new), part));
            // SAFETY: these touch no memory.
            let part_marks = unsafe {
                match WIDTH {
                    1 => _mm512_cmpneq_epi8_mask(old, new),
                    2 => u64::from(_mm512_cmpneq_epi16_mask(old, new)),
                    _ => u64::from(_mm512_cmpneq_epi32_mask(old, new)),
                }
            };
            marks |= part_marks << (part * GROUP / WIDTH);
        }
        marks
    }

    #[inline(always)]
    fn list_many(self, marks: u64, first: u16, out: &mut [u16]) -> usize {
        let (places, (low, high)) = (self.places(marks), out[..GROUP].split_at_mut(GROUP / 2));
        // SAFETY: each store is to a slice of a vector's length.
        unsafe {
            let first = _mm512_set1_epi16(first.cast_signed());
            let low_places = _mm512_cvtepu8_epi16(_mm512_castsi512_si256(places));
            let high_places = _mm512_cvtepu8_epi16(_mm512_extracti64x4_epi64::<1>(places));
            _mm512_storeu_si512(low.as_mut_ptr().cast(), _mm512_add_epi16(low_places, first));
            _mm512_storeu_si512(high.as_mut_ptr().cast(), _mm512_add_epi16(high_places, first));
        }
        marks.count_ones() as usize
    }

    #[inline(always)]
    fn list_few(self, marks: u64, first: u16, out: &mut [u16]) -> usize {
        const FEW: usize = 16;
        let count = marks.count_ones() as usize;
        if count > FEW {
            return self.list_many(marks, first, out);
        }
        // SAFETY: the one store is to a slice of a vector's length.
        unsafe {
            let places = _mm256_cvtepu8_epi16(_mm512_castsi512_si128(self.places(marks)));
            let places = _mm256_add_epi16(places, _mm256_set1_epi16(first.cast_signed()));
            _mm256_storeu_si256(out[..FEW].as_mut_ptr().cast(), places);
        }
        count
    }

    #[inline(always)]
    fn accumulate<const LEN: usize>(self, numbers: &mut [u32; LEN], start: u32) {
        // SAFETY: each load and store is of an array of a vector's length.
        unsafe {
            let (mut before, zero) = (_mm512_set1_epi32(start.cast_signed()), _mm512_setzero_si512());
            for numbers in numbers.as_chunks_mut::<ACCUMULATED>().0 {
                let mut sums = _mm512_loadu_si512(numbers.as_ptr().cast());
                sums = _mm512_add_epi32(sums, _mm512_alignr_epi32::<15>(sums, zero));
                sums = _mm512_add_epi32(sums, _mm512_alignr_epi32::<14>(sums, zero));
                sums = _mm512_add_epi32(sums, _mm512_alignr_epi32::<12>(sums, zero));
                sums = _mm512_add_epi32(sums, _mm512_alignr_epi32::<8>(sums, zero));
                _mm512_storeu_si512(numbers.as_mut_ptr().cast(), _mm512_add_epi32(sums, before));
                before = _mm512_add_epi32(before, _mm512_permutexvar_epi32(_mm512_set1_epi32(15), sums));
            }
        }
    }
}
