//! The writer's CRC-64 of a section, and how a few changed lanes change that, at a cost by the change.
//!
//! A CRC is affine. So the checksums of two states differ by the sum of each lane's two values, times x to the number
//! of bits from that lane to the end. Polynomials are reflected, as in the CRC: a word's lowest bit has its highest power.

use reshard_base::Checksum;

/// [`Checksum::extend`]. Its library multiplies only 128 bits at a time unless there is AVX-512, though Zen 3 can do 256.
pub(crate) fn extend_checksum(before: u64, bytes: &[u8]) -> u64 {
    #[cfg(target_arch = "x86_64")]
    if !is_x86_feature_detected!("avx512vl") {
        return x86::extend_with_avx2(before, bytes);
    }
    Checksum::extend(before, bytes)
}

/// How the checksums of `old` and `new` differ, if the two differ only in `lanes`, which rise. `before` is how the
/// checksums of the bytes ahead of them differ. It gives `None` if the processor can't multiply without carries.
#[cfg_attr(not(target_arch = "x86_64"), expect(unused_variables, reason = "it always gives `None` there"))]
pub(crate) fn checksum_difference<const WIDTH: usize>(
    before: u64,
    lanes: &[u16],
    old: &[u8],
    new: &[u8],
) -> Option<u64> {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("pclmulqdq") {
        // SAFETY: the processor has the instruction.
        return Some(unsafe { x86::difference::<WIDTH>(before, lanes, old, new) });
    }
    None
}

#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::{arch::x86_64::*, mem::transmute};

    use reshard_base::Checksum;

    use crate::changes::passes::value;

    /// That of CRC-64/NVME.
    const POLYNOMIAL: u64 = 0x9a6c_9329_ac4b_c9b5;
    /// The bytes that [`KEYS`] covers. It stays in the first-level cache.
    const SPAN_BYTES: usize = 4096;

    /// What moves a word from each byte of a span to its end. A reflected product gains a factor x, so these lack one.
    static KEYS: [u64; SPAN_BYTES] = {
        let (mut keys, mut at) = ([times_x(1 << 63, 7); SPAN_BYTES], SPAN_BYTES - 1);
        while at > 0 {
            keys[at - 1] = times_x(keys[at], 8);
            at -= 1;
        }
        keys
    };

    const fn times_x(mut word: u64, mut power: u32) -> u64 {
        while power > 0 {
            word = word >> 1 ^ POLYNOMIAL & (word & 1).wrapping_neg();
            power -= 1;
        }
        word
    }

    /// So many vectors are folded side by side, so that none waits for its last product.
    const VECTORS: usize = 4;
    type Block = [u8; VECTORS * size_of::<__m256i>()];

    pub fn extend_with_avx2(before: u64, bytes: &[u8]) -> u64 {
        let can_fold = is_x86_feature_detected!("avx2") && is_x86_feature_detected!("vpclmulqdq");
        match bytes.as_chunks() {
            ([first, later @ ..], rest) if can_fold => {
                // SAFETY: the processor has the instructions.
                let block = unsafe { fold(!before, first, later) };
                Checksum::extend(Checksum::extend(!0, &block), rest)
            }
            _ => Checksum::extend(before, bytes),
        }
    }

    /// One block that takes a CRC's register from zero to where all these take it from `register`. A checksum is its
    /// register inverted.
    #[target_feature(enable = "avx2,vpclmulqdq")]
    fn fold(register: u64, first: &Block, later: &[Block]) -> Block {
        // SAFETY: any bytes are vectors.
        let load = |block: &Block| unsafe { transmute::<Block, [__m256i; VECTORS]>(*block) };
        const KEY: u64 = KEYS[SPAN_BYTES - size_of::<Block>()];
        let (lower, upper) = (const { times_x(KEY, 64).cast_signed() }, KEY.cast_signed());
        let (moves, mut sums) = (_mm256_setr_epi64x(lower, upper, lower, upper), load(first));
        sums[0] = _mm256_xor_si256(sums[0], _mm256_setr_epi64x(register.cast_signed(), 0, 0, 0));
        for block in later {
            let next = load(block);
            for at in 0..VECTORS {
                let lower = _mm256_xor_si256(_mm256_clmulepi64_epi128::<0>(sums[at], moves), next[at]);
                sums[at] = _mm256_xor_si256(lower, _mm256_clmulepi64_epi128::<0x11>(sums[at], moves));
            }
        }
        // SAFETY: any vectors are bytes.
        unsafe { transmute::<[__m256i; VECTORS], Block>(sums) }
    }

    #[target_feature(enable = "pclmulqdq")]
    pub fn difference<const WIDTH: usize>(before: u64, lanes: &[u16], old: &[u8], new: &[u8]) -> u64 {
        // The last span ends with the bytes, so the first may begin ahead of them.
        let padding = old.len().wrapping_neg() % SPAN_BYTES;
        let spans = (0..padding + old.len()).step_by(SPAN_BYTES);
        let old = old.as_chunks::<WIDTH>().0;
        let new = &new.as_chunks::<WIDTH>().0[..old.len()];
        let times = |word: i64, key: u64| {
            _mm_clmulepi64_si128::<0>(_mm_cvtsi64_si128(word), _mm_cvtsi64_si128(key.cast_signed()))
        };
        // A sum has 128 bits, of which the lower half has 64 more factors x.
        let moves = _mm_set_epi64x(KEYS[0].cast_signed(), const { times_x(KEYS[0], 64).cast_signed() });
        let (mut sum, mut at) = (times(before.cast_signed(), KEYS[padding]), 0);
        for start in spans {
            if start > 0 {
                let lower = _mm_clmulepi64_si128::<0>(sum, moves);
                sum = _mm_xor_si128(lower, _mm_clmulepi64_si128::<0x11>(sum, moves));
            }
            while at < lanes.len()
                && let lane = usize::from(lanes[at])
                && let Some(&key) = KEYS.get(padding + lane * WIDTH - start)
            {
                sum = _mm_xor_si128(sum, times(value(old[lane]) ^ value(new[lane]), key));
                at += 1;
            }
        }
        let (lower, upper) = (_mm_cvtsi128_si64(sum), _mm_cvtsi128_si64(_mm_unpackhi_epi64(sum, sum)));
        times_x(lower.cast_unsigned(), 64) ^ upper.cast_unsigned()
    }
}

#[cfg(all(test, target_arch = "x86_64"))]
mod tests {
    use super::*;
    use crate::changes::passes::with_width;

    #[test]
    fn folded_bytes_have_the_same_checksum() {
        let (mut random, mut all) = (fastrand::Rng::with_seed(1), vec![0; 70_000]);
        random.fill(&mut all);
        for len in (0..400).chain([4096, 65_536]) {
            let (before, bytes) = (random.u64(..), &all[len % 9..][..len]);
            assert_eq!(x86::extend_with_avx2(before, bytes), Checksum::extend(before, bytes), "{len} bytes");
        }
    }

    #[test]
    fn the_changed_lanes_give_the_difference_of_two_checksums() {
        let mut random = fastrand::Rng::with_seed(1);
        let checksum = |before, bytes: &[u8]| Checksum::extend(before, bytes);
        for (width, one_in) in [1, 2, 4].into_iter().flat_map(|width| [1, 50, 9000].map(|it| (width, it))) {
            for len in [width, 100, 4096 - width, 4096, 4096 + width, 50_000, 65_536] {
                let old = Vec::from_iter((0..len).map(|_| random.u8(..)));
                let (mut new, mut lanes) = (old.clone(), Vec::new());
                for (lane, bytes) in new.chunks_mut(width).enumerate() {
                    if random.u32(..one_in) == 0 {
                        random.fill(bytes);
                        lanes.push(lane as u16);
                    }
                }
                let (before_old, before_new) = (random.u64(..), random.u64(..));
                assert_eq!(
                    with_width!(width, checksum_difference(before_old ^ before_new, &lanes, &old, &new)),
                    Some(checksum(before_old, &old) ^ checksum(before_new, &new)),
                    "{len} bytes in lanes of {width}, of which one in {one_in} changed"
                );
            }
        }
    }
}
