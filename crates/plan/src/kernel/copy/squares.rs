//! Transposes small squares in registers.

use std::arch::x86_64::*;

use super::{Axis, Pointers};

const VECTOR_BYTES: usize = 16;

/// Copies the whole squares of a box of elements of `BYTES`, if one side's are adjacent along each axis. It returns how
/// many steps along each axis that has covered.
///
/// # Safety
/// Every element of the box must be readable at `at.from` and writable at `at.to`, with no overlap.
#[inline(always)]
pub(super) unsafe fn copy<const BYTES: usize>(first: Axis, second: Axis, at: Pointers) -> [usize; 2] {
    let (side, element) = (VECTOR_BYTES / BYTES, BYTES as isize);
    let (read, written) = match (first.from, second.to, second.from, first.to) {
        (from, to, ..) if from == element && to == element => (first, second),
        (.., from, to) if from == element && to == element => (second, first),
        _ => return [0; 2],
    };
    for row in (0..read.count / side).map(|row| at.at(read.step(row * side))) {
        for corner in (0..written.count / side).map(|column| row.at(written.step(column * side))) {
            // SAFETY: every x86-64 processor has SSE2, and each vector is `side` adjacent elements of the box.
            unsafe {
                let mut vectors = [_mm_setzero_si128(); VECTOR_BYTES];
                for line in 0..side {
                    vectors[line] = _mm_loadu_si128(corner.at(written.step(line)).from.cast());
                }
                // Each round turns an element's number by one bit, so these swap its row and its column.
                for _ in 0..side.ilog2() {
                    let before = vectors;
                    for pair in 0..side / 2 {
                        let (upper, lower) = (before[pair], before[side / 2 + pair]);
                        [vectors[2 * pair], vectors[2 * pair + 1]] = match BYTES {
                            1 => [_mm_unpacklo_epi8(upper, lower), _mm_unpackhi_epi8(upper, lower)],
                            2 => [_mm_unpacklo_epi16(upper, lower), _mm_unpackhi_epi16(upper, lower)],
                            _ => [_mm_unpacklo_epi32(upper, lower), _mm_unpackhi_epi32(upper, lower)],
                        };
                    }
                }
                for line in 0..side {
                    _mm_storeu_si128(corner.at(read.step(line)).to.cast(), vectors[line]);
                }
            }
        }
    }
    [first, second].map(|axis| axis.count / side * side)
}
