//! An element's bits, from its position and the version, at a cost that doesn't grow with the version.
//!
//! Each element has a fixed random *phase*, and a *generation* that counts its changes so far. Most elements
//! change at the version's pace, each at the moments that its phase gives it. A few *restless* ones change in
//! every version. With [`Changes::Random`] each generation's value is a fresh draw. With [`Changes::Steps`]
//! it is a normal weight plus the generation times the element's own random step.
//!
//! Hashing each position would cost more than the sync that is measured. So one hash picks, for a whole
//! [`SPAN`] of positions, a window into each of the [`Tables`] and a salt, and an element's numbers are mixed
//! from its entries in those windows. That takes no branches, and the compiler turns it into vector code.

use super::tables::{SPAN, STARTS, Tables};
use crate::workload::{Changes, Element, Shares, mix};

/// Elements are made this many at a time.
const LANES: usize = 16;
/// The elements of a block, which begin within its first span, and room for what [`Values::fill`] overwrites.
pub type Buffer<const WIDTH: usize> = [[u8; WIDTH]; 2 * SPAN];
/// The share of the sparsest version's changes that falls on restless elements.
const RESTLESS_SHARE: f64 = 1.0 / 16.0;
const PHASES: f64 = 65_536.0;
/// An odd number with no pattern in its bits, however few of them are taken.
const MULTIPLIER: u64 = 0xbf58_476d_1ce4_e5b5;

/// How far the elements have come in one version.
#[derive(Clone, Copy)]
pub struct Progress {
    version: u16,
    generation: u16,
    /// Elements with a phase below this are one generation further.
    ahead_below: u16,
    restless_above: u16,
}

impl Progress {
    pub fn new(version: u64, shares: &Shares) -> Self {
        let restless = shares.least() * RESTLESS_SHARE;
        let changes = shares.sum_to(version, |share| (share - restless) / (1.0 - restless));
        let calm_phases = ((1.0 - restless) * PHASES).round();
        Self {
            version: version as u16,
            generation: changes as u64 as u16,
            ahead_below: (changes.fract() * calm_phases) as u16,
            restless_above: (calm_phases - 1.0) as u16,
        }
    }

    #[inline(always)]
    fn generation(self, phase: u16) -> u16 {
        let calm = self.generation.wrapping_add(u16::from(phase < self.ahead_below));
        if phase > self.restless_above { self.version } else { calm }
    }
}

/// The values of one tensor.
#[derive(Clone, Copy)]
pub struct Values {
    key: u64,
    tables: &'static Tables,
    /// The bits that a drawn value may have set.
    drawn_bits: u64,
}

impl Values {
    pub fn new(key: u64, dtype: Element, changes: Changes) -> Self {
        let drawn_bits = if dtype == Element::Bool { 1 } else { u64::MAX };
        Self { key, tables: Tables::of(dtype, changes), drawn_bits }
    }

    pub fn takes_steps(&self) -> bool {
        self.tables.takes_steps
    }

    /// Writes the `len` elements from `position` on, which lie in one span, for each of `versions`. They go to
    /// that version's buffer from `at` on, and up to `LANES - 1` elements after them are overwritten too.
    #[inline(always)]
    pub fn fill<const WIDTH: usize, const STEPS: bool, const VERSIONS: usize>(
        &self,
        (position, len): (u64, usize),
        versions: &[Progress; VERSIONS],
        (buffers, at): (&mut [Buffer<WIDTH>; VERSIONS], usize),
    ) {
        let (lot, place) = (mix(self.key, position / SPAN as u64), (position % SPAN as u64) as usize);
        let start = |table: u32| (lot >> (table * STARTS.ilog2())) as usize % STARTS + place;
        let (salt, tables, loose_bits) = ((lot >> 48) as u16, self.tables, self.tables.loose_bits);
        let (first, second) = (window(&tables.noise[0], start(0)), window(&tables.noise[1], start(1)));
        let (steps, origins) =
            (window(&tables.steps, start(2)), window(tables.origins.as_chunks::<WIDTH>().0, start(3)));
        // The remainder and the minimum change nothing. They prove to the compiler that no index needs a check.
        let at = at % SPAN;
        for vector in 0..len.min(SPAN).div_ceil(LANES) {
            let (first, second, steps, origins) =
                (first[vector], second[vector], steps[vector], origins[vector]);
            for (progress, buffer) in versions.iter().zip(&mut *buffers) {
                let mut elements = [[0; WIDTH]; LANES];
                for lane in 0..LANES {
                    let phase = first[lane].wrapping_mul(salt | 1).wrapping_add(second[lane] ^ salt);
                    let noise = first[lane].wrapping_sub(second[lane] ^ salt);
                    let (origin, generation) = (widen(origins[lane]), u64::from(progress.generation(phase)));
                    elements[lane] = narrow(if STEPS {
                        let weight = origin ^ u64::from(noise & loose_bits);
                        weight.wrapping_add(generation.wrapping_mul(steps[lane] as u64))
                    } else {
                        let moved = generation.wrapping_mul(u64::from(phase | 1));
                        scramble::<WIDTH>((origin ^ u64::from(noise)).wrapping_add(moved)) & self.drawn_bits
                    });
                }
                buffer[at + vector * LANES..][..LANES].copy_from_slice(&elements);
            }
        }
    }
}

#[inline(always)]
fn window<T>(table: &[T], start: usize) -> &[[T; LANES]; SPAN / LANES] {
    table[start..].as_chunks().0.first_chunk().expect("a table has a whole span after each start")
}

/// A hash of the low `WIDTH` bytes that is one to one on them.
#[inline(always)]
fn scramble<const WIDTH: usize>(word: u64) -> u64 {
    let product = widen(narrow::<WIDTH>(word.wrapping_mul(MULTIPLIER)));
    product ^ product >> (4 * WIDTH)
}

#[inline(always)]
fn widen<const WIDTH: usize>(element: [u8; WIDTH]) -> u64 {
    let mut bytes = [0; size_of::<u64>()];
    bytes[..WIDTH].copy_from_slice(&element);
    u64::from_le_bytes(bytes)
}

#[inline(always)]
fn narrow<const WIDTH: usize>(word: u64) -> [u8; WIDTH] {
    *word.to_le_bytes().first_chunk().expect("no element has more than 8 bytes")
}
