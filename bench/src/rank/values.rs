//! An element's bits, from its position and the version, at a cost that doesn't grow with the version.
//!
//! Each element has a fixed random *phase*, and a *generation* that counts its changes so far. Most elements
//! change at one even pace, each at the moments that its phase gives it. A few *restless* ones change in
//! every version. With [`Changes::Random`] each generation's value is a fresh draw. With [`Changes::Steps`]
//! it is a normal weight plus the generation times the element's own random step.
//!
//! All arithmetic is on 32-bit lanes and has no branches, so that the compiler turns it into vector code.

use crate::workload::{Changes, Element};

/// The share of a version's changes that falls on restless elements.
const RESTLESS_SHARE: f64 = 1.0 / 16.0;
const PHASES: f64 = (1u64 << 32) as f64;
/// Out of 65,536 steps, how many are ±1, and how many are at most ±7.
const UNIT_STEPS: i32 = 65_536 * 85 / 100;
const SMALL_STEPS: i32 = 65_536 * 98 / 100;
/// The standard deviation of weights. Formats with few exponent bits hold theirs scaled up.
const DEVIATION: f32 = 0.02;
const SCALED_DEVIATION: f32 = 16.0;

/// How far the elements have come in one version.
#[derive(Clone, Copy)]
pub struct Progress {
    version: u32,
    generation: u32,
    /// Elements with a phase below this are one generation further.
    ahead_below: u32,
    restless_above: u32,
}

impl Progress {
    pub fn new(version: u64, changed_fraction: f64) -> Self {
        let restless = changed_fraction * RESTLESS_SHARE;
        let changes = version as f64 * ((changed_fraction - restless) / (1.0 - restless));
        let calm_phases = (1.0 - restless) * PHASES;
        Self {
            version: version as u32,
            generation: changes as u64 as u32,
            ahead_below: (changes.fract() * calm_phases) as u32,
            restless_above: calm_phases as u32,
        }
    }

    #[inline(always)]
    fn generation(self, phase: u32) -> u32 {
        let calm = self.generation.wrapping_add(u32::from(phase < self.ahead_below));
        if phase > self.restless_above { self.version } else { calm }
    }
}

/// The values of one tensor.
#[derive(Clone, Copy)]
pub struct Values {
    keys: [u32; 2],
    steps: bool,
    /// The bits that a drawn value may have set.
    drawn_bits: u32,
    deviation: f32,
    /// What to take from an `f32`'s magnitude, and then how far to shift it, to get this format's.
    rebias: u32,
    dropped_bits: u32,
}

/// One version of a block of elements. `positions` are counted in elements from the tensor's start.
pub struct Block<'a> {
    pub values: Values,
    pub positions: &'a [u32],
    pub progress: Progress,
}

/// What a check found.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Found {
    pub wrong_bytes: u64,
    /// The bytes of the elements that should differ from the earlier version.
    pub changed_bytes: u64,
    pub changed_elements: u64,
}

impl std::ops::AddAssign for Found {
    fn add_assign(&mut self, other: Self) {
        self.wrong_bytes += other.wrong_bytes;
        self.changed_bytes += other.changed_bytes;
        self.changed_elements += other.changed_elements;
    }
}

impl Values {
    pub fn new(key: u64, dtype: Element, changes: Changes) -> Self {
        // An integer gets the bit patterns of a float that is as wide.
        let (exponent_bits, mantissa_bits, deviation) = match (dtype, dtype.bytes()) {
            (Element::F16, _) => (5, 10, DEVIATION),
            (Element::F8E5m2, _) => (5, 2, SCALED_DEVIATION),
            (_, 1) => (4, 3, SCALED_DEVIATION),
            (_, 2) => (8, 7, DEVIATION),
            _ => (8, 23, DEVIATION),
        };
        Self {
            keys: [key as u32, (key >> 32) as u32],
            steps: changes == Changes::Steps && dtype != Element::Bool,
            drawn_bits: if dtype == Element::Bool { 1 } else { u32::MAX },
            deviation,
            rebias: (128 - (1 << (exponent_bits - 1))) << 23,
            dropped_bits: 23 - mantissa_bits,
        }
    }

    #[inline(always)]
    fn bits<const WIDTH: usize, const STEPS: bool>(&self, position: u32, progress: Progress) -> [u8; WIDTH] {
        let phase = stir(stir(position ^ self.keys[0], 0x7feb_352d).wrapping_add(self.keys[1]), 0x846c_a68b);
        let generation = progress.generation(phase);
        let bits = if STEPS {
            let dice = stir(phase, 0x9e37_79b1);
            let weight = self.weight::<WIDTH>(phase, stir(dice, 0x85eb_ca6b));
            weight.wrapping_add(step(dice).wrapping_mul(generation as i32) as u64)
        } else {
            let low = stir(stir(phase, 0x9e37_79b1).wrapping_add(generation), 0x85eb_ca6b);
            u64::from(low & self.drawn_bits) | u64::from(stir(low, 0xc2b2_ae35)) << 32
        };
        *bits.to_le_bytes().first_chunk().expect("no element has more than 8 bytes")
    }

    /// A nearly normal number: the sum of three uniform ones, whose deviation is half of their range.
    #[inline(always)]
    fn weight<const WIDTH: usize>(&self, phase: u32, dice: u32) -> u64 {
        let sum = i32::from(phase as i16).wrapping_add(dice as i32 >> 16).wrapping_add((dice as i16).into());
        let weight = sum as f32 * (self.deviation / 32_768.0);
        if WIDTH == 8 {
            return f64::from(weight).to_bits();
        }
        let magnitude = weight.abs().to_bits().saturating_sub(self.rebias) >> (self.dropped_bits % 32);
        u64::from(weight.to_bits() >> 31 << (8 * WIDTH - 1) | magnitude)
    }
}

/// One round of a hash. Each round is one to one.
#[inline(always)]
fn stir(word: u32, odd: u32) -> u32 {
    let product = word.wrapping_mul(odd);
    product ^ product >> 15
}

/// A step of ±1 (85%), ±2 to ±7 (13%) or ±8 to ±127 (2%).
#[inline(always)]
fn step(dice: u32) -> i32 {
    let (kind, fraction) = ((dice >> 16) as i32, (dice & 0x7fff) as i32);
    let (least, choices) = if kind < SMALL_STEPS { (2, 6) } else { (8, 120) };
    let size = if kind < UNIT_STEPS { 1 } else { least + (fraction.wrapping_mul(choices) >> 15) };
    if dice & 0x8000 == 0 { size } else { size.wrapping_neg() }
}

/// What to do with a block's bytes.
#[derive(Clone, Copy)]
pub enum Task {
    /// Write the values, with each byte XORed with this one.
    Write(u8),
    /// Compare the bytes with the values, and the values with those of this earlier version.
    Check(Progress),
}

impl Block<'_> {
    /// Does `task` on `bytes`, which has one element for each position, with the widest vectors there are.
    pub fn run(&self, task: Task, bytes: &mut [u8]) -> Found {
        #[cfg(target_arch = "x86_64")]
        {
            if is_x86_feature_detected!("avx512bw") && is_x86_feature_detected!("avx512vl") {
                // SAFETY: the processor has the instructions that the function is compiled for.
                return unsafe { self.run_avx512(task, bytes) };
            }
            if is_x86_feature_detected!("avx2") {
                // SAFETY: the processor has the instructions that the function is compiled for.
                return unsafe { self.run_avx2(task, bytes) };
            }
        }
        self.run_portably(task, bytes)
    }

    #[cfg(target_arch = "x86_64")]
    #[target_feature(enable = "avx512bw,avx512vl")]
    fn run_avx512(&self, task: Task, bytes: &mut [u8]) -> Found {
        self.run_portably(task, bytes)
    }

    #[cfg(target_arch = "x86_64")]
    #[target_feature(enable = "avx2")]
    fn run_avx2(&self, task: Task, bytes: &mut [u8]) -> Found {
        self.run_portably(task, bytes)
    }

    #[inline(always)]
    fn run_portably(&self, task: Task, bytes: &mut [u8]) -> Found {
        match (bytes.len() / self.positions.len(), self.values.steps) {
            (1, false) => self.run_as::<1, false>(task, bytes),
            (2, false) => self.run_as::<2, false>(task, bytes),
            (4, false) => self.run_as::<4, false>(task, bytes),
            (_, false) => self.run_as::<8, false>(task, bytes),
            (1, true) => self.run_as::<1, true>(task, bytes),
            (2, true) => self.run_as::<2, true>(task, bytes),
            (4, true) => self.run_as::<4, true>(task, bytes),
            (_, true) => self.run_as::<8, true>(task, bytes),
        }
    }

    #[inline(always)]
    fn run_as<const WIDTH: usize, const STEPS: bool>(&self, task: Task, bytes: &mut [u8]) -> Found {
        let Self { values, positions, progress } = *self;
        let elements = bytes.as_chunks_mut::<WIDTH>().0;
        let earlier = match task {
            Task::Check(earlier) => earlier,
            Task::Write(flip) => {
                for (element, &position) in elements.iter_mut().zip(positions) {
                    *element = values.bits::<WIDTH, STEPS>(position, progress);
                }
                if flip != 0 {
                    bytes.iter_mut().for_each(|byte| *byte ^= flip);
                }
                return Found::default();
            }
        };
        let (mut any_wrong, mut changed) = (false, 0u32);
        for (element, &position) in elements.iter().zip(positions) {
            let expected = values.bits::<WIDTH, STEPS>(position, progress);
            any_wrong |= *element != expected;
            changed =
                changed.wrapping_add((expected != values.bits::<WIDTH, STEPS>(position, earlier)).into());
        }
        let wrong_in = |(element, &position): (&[u8; WIDTH], &u32)| {
            let expected = values.bits::<WIDTH, STEPS>(position, progress);
            element.iter().zip(expected).filter(|&(&byte, expected)| byte != expected).count() as u64
        };
        let wrong_bytes = if any_wrong { elements.iter().zip(positions).map(wrong_in).sum() } else { 0 };
        Found {
            wrong_bytes,
            changed_bytes: u64::from(changed) * WIDTH as u64,
            changed_elements: changed.into(),
        }
    }
}
