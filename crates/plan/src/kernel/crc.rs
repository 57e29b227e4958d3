//! The CRC-64 of many bytes.
//!
//! Polynomials are reflected, as in the CRC: a word's lowest bit has its highest power.

use reshard_base::Checksum;

/// [`Checksum::extend`]. Its library multiplies only 128 bits at a time unless there is AVX-512, though Zen 3 can do 256.
pub(crate) fn extend_checksum(before: u64, bytes: &[u8]) -> u64 {
    #[cfg(target_arch = "x86_64")]
    if !is_x86_feature_detected!("avx512vl") {
        return x86::extend_with_avx2(before, bytes);
    }
    Checksum::extend(before, bytes)
}

#[cfg(target_arch = "x86_64")]
pub(super) mod x86 {
    use std::{arch::x86_64::*, mem::transmute};

    use reshard_base::Checksum;

    /// That of CRC-64/NVME.
    const POLYNOMIAL: u64 = 0x9a6c_9329_ac4b_c9b5;

    /// The factors that move the two halves of 16 bytes so much further on. A reflected product gains a factor x, so
    /// these lack one.
    pub const fn moves_by(bytes: usize) -> [u64; 2] {
        let key = times_x(1 << 63, 8 * bytes as u32 - 1);
        [times_x(key, 64), key]
    }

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
        let [lower, upper] = const { moves_by(size_of::<Block>()) }.map(u64::cast_signed);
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
}

#[cfg(all(test, target_arch = "x86_64"))]
mod tests {
    use super::*;

    #[test]
    fn folded_bytes_have_the_same_checksum() {
        let (mut random, mut all) = (fastrand::Rng::with_seed(1), vec![0; 70_000]);
        random.fill(&mut all);
        for len in (0..400).chain([4096, 65_536]) {
            let (before, bytes) = (random.u64(..), &all[len % 9..][..len]);
            assert_eq!(x86::extend_with_avx2(before, bytes), Checksum::extend(before, bytes), "{len} bytes");
        }
    }
}
