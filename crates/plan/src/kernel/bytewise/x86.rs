//! [`Bytewise`] for x86-64.
//!
//! Every `unsafe` block rests on two facts: `self` proves the instructions, none of which touches memory, and any bytes
//! are a vector, and the other way round.

use std::{arch::x86_64::*, mem::transmute};

use super::{Bytewise, Pairs};
use crate::kernel::vectors::{Avx2, Avx512, GROUP, Group};

/// Evaluates `$body` for each half of some groups.
macro_rules! halves {
    (|$($group:ident),*| $body:expr) => {
        // SAFETY: see the module.
        unsafe {
            $(let $group = transmute::<Group, [__m256i; 2]>(*$group);)*
            transmute::<[__m256i; 2], Group>([{ $(let $group = $group[0];)* $body }, { $(let $group = $group[1];)* $body }])
        }
    };
}

/// Evaluates `$body` for some groups.
macro_rules! whole {
    (|$($group:ident),*| $body:expr) => {
        // SAFETY: see the module.
        unsafe {
            $(let $group = transmute::<Group, __m512i>(*$group);)*
            transmute::<__m512i, Group>($body)
        }
    };
}

impl Bytewise for Avx2 {
    #[inline(always)]
    fn unzip<const TURNS: bool>(self, pairs: &Pairs) -> [Group; 2] {
        // SAFETY: see the module.
        unsafe {
            let pairs = transmute::<Pairs, [__m256i; 4]>(*pairs);
            let (mut low, mut high) = (pairs, pairs);
            for part in 0..4 {
                let mut own = pairs[part];
                if TURNS {
                    own = _mm256_or_si256(_mm256_add_epi16(own, own), _mm256_srli_epi16::<15>(own));
                }
                low[part] = _mm256_and_si256(own, _mm256_set1_epi16(0xff));
                high[part] = _mm256_srli_epi16::<8>(own);
            }
            // Packing works within 16 bytes, so the quarters of its result are then put in order.
            transmute::<[__m256i; 4], [Group; 2]>([
                _mm256_permute4x64_epi64::<0xd8>(_mm256_packus_epi16(low[0], low[1])),
                _mm256_permute4x64_epi64::<0xd8>(_mm256_packus_epi16(low[2], low[3])),
                _mm256_permute4x64_epi64::<0xd8>(_mm256_packus_epi16(high[0], high[1])),
                _mm256_permute4x64_epi64::<0xd8>(_mm256_packus_epi16(high[2], high[3])),
            ])
        }
    }

    #[inline(always)]
    fn zip<const TURNS: bool>(self, low: &Group, high: &Group, pairs: &mut Pairs) {
        // SAFETY: see the module.
        unsafe {
            let halves = transmute::<[Group; 2], [__m256i; 4]>([*low, *high]);
            let mut parts = halves;
            for half in 0..2 {
                let low = _mm256_permute4x64_epi64::<0xd8>(halves[half]);
                let high = _mm256_permute4x64_epi64::<0xd8>(halves[2 + half]);
                parts[2 * half] = _mm256_unpacklo_epi8(low, high);
                parts[2 * half + 1] = _mm256_unpackhi_epi8(low, high);
            }
            for part in 0..if TURNS { 4 } else { 0 } {
                parts[part] = _mm256_or_si256(
                    _mm256_srli_epi16::<1>(parts[part]),
                    _mm256_slli_epi16::<15>(parts[part]),
                );
            }
            *pairs = transmute::<[__m256i; 4], Pairs>(parts);
        }
    }

    #[inline(always)]
    fn splat(self, byte: u8) -> Group {
        // SAFETY: see the module.
        unsafe { transmute::<[__m256i; 2], Group>([_mm256_set1_epi8(byte.cast_signed()); 2]) }
    }

    #[inline(always)]
    fn add(self, bytes: &Group, others: &Group) -> Group {
        halves!(|bytes, others| _mm256_add_epi8(bytes, others))
    }

    #[inline(always)]
    fn min(self, bytes: &Group, others: &Group) -> Group {
        halves!(|bytes, others| _mm256_min_epu8(bytes, others))
    }

    #[inline(always)]
    fn lower(self, bytes: &Group, bits: u8) -> Group {
        let bits = &self.splat(bits);
        halves!(|bytes, bits| _mm256_and_si256(_mm256_srli_epi16::<3>(bytes), bits))
    }

    #[inline(always)]
    fn raise(self, bytes: &Group, bits: u8) -> Group {
        let bits = &self.splat(bits);
        halves!(|bytes, bits| _mm256_slli_epi16::<3>(_mm256_and_si256(bytes, bits)))
    }

    #[inline(always)]
    fn swap_small(self, bytes: &Group, table: &[u8; 16]) -> Group {
        halves!(|bytes| {
            // The index of any other byte is negative, which gives a zero.
            let index = _mm256_adds_epu8(bytes, _mm256_set1_epi8(0x70));
            let table = _mm256_broadcastsi128_si256(transmute::<[u8; 16], __m128i>(*table));
            _mm256_blendv_epi8(_mm256_shuffle_epi8(table, index), bytes, index)
        })
    }
}

/// The places of the even bytes of two vectors, of their odd bytes, and of those bytes in each half of the pairs.
const PLACES: [Group; 4] = {
    let (mut places, mut lane) = ([[0; GROUP]; 4], 0);
    while lane < GROUP {
        let woven = (lane / 2 + lane % 2 * GROUP) as u8;
        (places[0][lane], places[1][lane]) = (2 * lane as u8, 2 * lane as u8 + 1);
        (places[2][lane], places[3][lane]) = (woven, woven + GROUP as u8 / 2);
        lane += 1;
    }
    places
};

impl Bytewise for Avx512 {
    #[inline(always)]
    fn unzip<const TURNS: bool>(self, pairs: &Pairs) -> [Group; 2] {
        // SAFETY: see the module.
        unsafe {
            let [mut first, mut second] = transmute::<Pairs, [__m512i; 2]>(*pairs);
            if TURNS {
                (first, second) =
                    (_mm512_shldi_epi16::<1>(first, first), _mm512_shldi_epi16::<1>(second, second));
            }
            let [even, odd, ..] = transmute::<[Group; 4], [__m512i; 4]>(PLACES);
            transmute::<[__m512i; 2], [Group; 2]>([
                _mm512_permutex2var_epi8(first, even, second),
                _mm512_permutex2var_epi8(first, odd, second),
            ])
        }
    }

    #[inline(always)]
    fn zip<const TURNS: bool>(self, low: &Group, high: &Group, pairs: &mut Pairs) {
        // SAFETY: see the module.
        unsafe {
            let [low, high] = transmute::<[Group; 2], [__m512i; 2]>([*low, *high]);
            let [.., first, second] = transmute::<[Group; 4], [__m512i; 4]>(PLACES);
            let mut first = _mm512_permutex2var_epi8(low, first, high);
            let mut second = _mm512_permutex2var_epi8(low, second, high);
            if TURNS {
                (first, second) =
                    (_mm512_shrdi_epi16::<1>(first, first), _mm512_shrdi_epi16::<1>(second, second));
            }
            *pairs = transmute::<[__m512i; 2], Pairs>([first, second]);
        }
    }

    #[inline(always)]
    fn splat(self, byte: u8) -> Group {
        // SAFETY: see the module.
        unsafe { transmute::<__m512i, Group>(_mm512_set1_epi8(byte.cast_signed())) }
    }

    #[inline(always)]
    fn add(self, bytes: &Group, others: &Group) -> Group {
        whole!(|bytes, others| _mm512_add_epi8(bytes, others))
    }

    #[inline(always)]
    fn min(self, bytes: &Group, others: &Group) -> Group {
        whole!(|bytes, others| _mm512_min_epu8(bytes, others))
    }

    #[inline(always)]
    fn lower(self, bytes: &Group, bits: u8) -> Group {
        let bits = &self.splat(bits);
        whole!(|bytes, bits| _mm512_and_si512(_mm512_srli_epi16::<3>(bytes), bits))
    }

    #[inline(always)]
    fn raise(self, bytes: &Group, bits: u8) -> Group {
        let bits = &self.splat(bits);
        whole!(|bytes, bits| _mm512_slli_epi16::<3>(_mm512_and_si512(bytes, bits)))
    }

    #[inline(always)]
    fn swap_small(self, bytes: &Group, table: &[u8; 16]) -> Group {
        whole!(|bytes| {
            let table = _mm512_broadcast_i32x4(transmute::<[u8; 16], __m128i>(*table));
            _mm512_mask_shuffle_epi8(bytes, _mm512_cmplt_epu8_mask(bytes, _mm512_set1_epi8(16)), table, bytes)
        })
    }
}
