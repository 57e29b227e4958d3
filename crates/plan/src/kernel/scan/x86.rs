//! The loop over a whole tile, for x86-64.
//!
//! A CRC is *folded*: one line stands for all lines so far, and takes the CRC's register from zero to where they take it.
//! The sum treats each place in a vector as if it were the first, and corrects the places once for each *span*. So a
//! vector needs only one key, and the table is small enough to stay in the first-level cache.

use std::{arch::x86_64::*, mem::transmute};

use super::{
    Scanner, TILE_BYTES, Tile,
    summers::{Summer, Sums},
};
use crate::{
    kernel::{
        crc::{extend_checksum, x86::moves_by},
        prefetch,
        vectors::{Avx2, Avx512, GROUP, Level, Vectors, WideAvx2},
    },
    sums::Key,
};

pub(super) const LINE_BYTES: usize = 64;
pub(super) type Line = [u8; LINE_BYTES];
/// The lines of a group of the widest lanes.
const STEP_LINES: usize = 4;
pub(super) const SPAN_BYTES: usize = 4 * TILE_BYTES;

/// What a [`Scanner`] hasn't reduced yet.
pub(super) struct Pending {
    wide: Option<WideAvx2>,
    /// The folded line of each state, if its checksum is behind.
    folded: [Option<Line>; 2],
    /// The bytes of the extent that `sums` stand for.
    span: std::ops::Range<usize>,
    sums: Sums,
}

impl Default for Pending {
    fn default() -> Self {
        Self { wide: WideAvx2::detect(), folded: [None; 2], span: 0..0, sums: [[0; _]; _] }
    }
}

#[cfg(test)]
impl Pending {
    /// As on a processor that multiplies only 128 bits at a time without carries.
    pub fn narrow() -> Self {
        Self { wide: None, ..Self::default() }
    }
}

pub(super) fn settle(scanner: &mut Scanner) {
    for (checksum, folded) in scanner.checksums.iter_mut().zip(&mut scanner.pending.folded) {
        // A checksum is its register inverted.
        *checksum = folded.take().map_or(*checksum, |line| extend_checksum(!0, &line));
    }
    end_span(scanner);
}

fn end_span(Scanner { level, pending: Pending { span, sums, .. }, sum, .. }: &mut Scanner) {
    let total = match *level {
        _ if span.start == span.end => return,
        Level::Avx512(vectors) => vectors.enable(
            #[inline(always)]
            || Avx512::reduce(sums),
        ),
        _ => Avx2::reduce(sums),
    };
    *sum += total * Key::at(span.start as u32);
    (*span, *sums) = (0..0, [[0; _]; _]);
}

/// [`Scanner::add`] for a whole tile, at any level but the portable one.
pub(super) fn scan<const WIDTH: usize>(scanner: &mut Scanner, tile: Tile<'_>) -> bool {
    if scanner.pending.span.end != tile.offset || scanner.pending.span.len() == SPAN_BYTES {
        end_span(scanner);
        scanner.pending.span = tile.offset..tile.offset;
    }
    macro_rules! run {
        ($enabler:expr, $vectors:expr) => {
            match tile.old.is_some() {
                true => $enabler.enable(
                    #[inline(always)]
                    || scan_lines::<WIDTH, true, _, _>($vectors, $enabler, scanner, tile),
                ),
                false => $enabler.enable(
                    #[inline(always)]
                    || scan_lines::<WIDTH, false, _, _>($vectors, $enabler, scanner, tile),
                ),
            }
        };
    }
    match (scanner.level, scanner.pending.wide) {
        (Level::Avx512(vectors), _) => run!(vectors, vectors),
        (Level::Avx2(vectors), Some(wide)) => run!(wide, vectors),
        (Level::Avx2(vectors), None) => run!(vectors, vectors),
        (Level::Portable(_), _) => unreachable!("it has no such loop"),
    }
}

#[inline(always)]
fn scan_lines<const WIDTH: usize, const COMPARES: bool, V: Summer, F: Folder>(
    vectors: V,
    folder: F,
    Scanner { checksums, pending, .. }: &mut Scanner,
    Tile { source, new, old, ahead, .. }: Tile<'_>,
) -> bool {
    let mut unused = [0; _];
    let (old, marks) = old.unwrap_or((&[0; TILE_BYTES], &mut unused));
    let (old, new) = (&old[..TILE_BYTES], new[..TILE_BYTES].as_mut_ptr());
    let source = source.map_or(new.cast_const(), |source| source[..TILE_BYTES].as_ptr());
    let keys = &V::keys()[pending.span.len() / LINE_BYTES..][..TILE_BYTES / LINE_BYTES];
    let (mut folded, mut registers) = ([folder.load(&[0; _]); 2], [!checksums[0], !checksums[1]]);
    for state in 0..2 {
        if let Some(line) = &pending.folded[state] {
            (folded[state], registers[state]) = (folder.load(line), 0);
        }
    }
    let mut totals = vectors.start(&pending.sums);
    for step in 0..TILE_BYTES / LINE_BYTES / STEP_LINES {
        let mut copied = [[0; LINE_BYTES]; STEP_LINES];
        for within in 0..STEP_LINES {
            let (line, at) = (step * STEP_LINES + within, (step * STEP_LINES + within) * LINE_BYTES);
            prefetch(ahead.wrapping_add(at));
            // SAFETY: both are a tile long.
            copied[within] = unsafe { vectors.copy_line(source.add(at), new.add(at)) };
            vectors.add::<WIDTH>(&mut totals, &copied[within], &keys[line]);
            folder.fold(&mut folded[1], &copied[within], std::mem::take(&mut registers[1]));
            if COMPARES {
                folder.fold(&mut folded[0], &old.as_chunks().0[line], std::mem::take(&mut registers[0]));
            }
        }
        // SAFETY: arrays have no padding. Without link-time optimisation, `as_flattened` would be a call.
        let copied = unsafe { transmute::<&[Line; STEP_LINES], &[u8; STEP_LINES * LINE_BYTES]>(&copied) };
        for within in 0..if COMPARES { STEP_LINES / WIDTH } else { 0 } {
            let group = step * (STEP_LINES / WIDTH) + within;
            marks[group] = vectors.differing::<WIDTH>(lanes(old, group), lanes(copied, within));
        }
    }
    for state in usize::from(!COMPARES)..2 {
        pending.folded[state] = Some(folder.store(folded[state]));
    }
    pending.span.end += TILE_BYTES;
    vectors.finish(totals, &mut pending.sums) || WIDTH == 1
}

/// One group of lanes.
#[inline(always)]
fn lanes<const WIDTH: usize>(bytes: &[u8], group: usize) -> &[[u8; WIDTH]; GROUP] {
    &bytes.as_chunks().0.as_chunks().0[group]
}

/// A way to fold a CRC.
trait Folder: Copy {
    type Folded: Copy;

    fn load(self, line: &Line) -> Self::Folded;

    /// `register` is the CRC's register before the first line, and zero afterwards.
    fn fold(self, folded: &mut Self::Folded, line: &Line, register: u64);

    fn store(self, folded: Self::Folded) -> Line;
}

// SAFETY, for all of it: a proof exists only if the processor has the instructions, and bytes and vectors have no invalid
// values.
macro_rules! folder {
    ($proof:ty, $vector:ty, $multiply:ident $xor:ident) => {
        impl Folder for $proof {
            type Folded = [$vector; LINE_BYTES / size_of::<$vector>()];

            #[inline(always)]
            fn load(self, line: &Line) -> Self::Folded {
                // SAFETY: see above.
                unsafe { transmute::<Line, Self::Folded>(*line) }
            }

            #[inline(always)]
            fn fold(self, folded: &mut Self::Folded, line: &Line, register: u64) {
                // SAFETY: see above.
                unsafe {
                    let moves =
                        transmute::<[[u64; 2]; 4], Self::Folded>(const { [moves_by(LINE_BYTES); 4] })[0];
                    let mut next = self.load(line);
                    next[0] = $xor(
                        next[0],
                        transmute::<[u64; 8], Self::Folded>([register, 0, 0, 0, 0, 0, 0, 0])[0],
                    );
                    for at in 0..folded.len() {
                        let lower = $xor($multiply::<0>(folded[at], moves), next[at]);
                        folded[at] = $xor(lower, $multiply::<0x11>(folded[at], moves));
                    }
                }
            }

            #[inline(always)]
            fn store(self, folded: Self::Folded) -> Line {
                // SAFETY: see above.
                unsafe { transmute::<Self::Folded, Line>(folded) }
            }
        }
    };
}
folder!(Avx2, __m128i, _mm_clmulepi64_si128 _mm_xor_si128);
folder!(WideAvx2, __m256i, _mm256_clmulepi64_epi128 _mm256_xor_si256);
folder!(Avx512, __m512i, _mm512_clmulepi64_epi128 _mm512_xor_si512);
