//! The fixed random tables that all data is made from. They are small enough for the nearest caches.

use std::{array, f64::consts::TAU, sync::OnceLock};

use crate::workload::{Changes, Element, mix};

/// How many places a window into a table may start at.
pub const STARTS: usize = 4096;
/// How many consecutive positions share their windows.
pub const SPAN: usize = 1024;
/// A span's worth of entries may be taken from any place in a window.
const ENTRIES: usize = STARTS + 2 * SPAN;
/// The standard deviation of weights. Formats of one byte hold theirs scaled up.
const DEVIATION: f64 = 0.02;
const SCALED_DEVIATION: f64 = 16.0;
/// The kinds of table: one for each dtype that takes steps, and one of uniform bytes in the place of `Bool`.
const KINDS: usize = Element::Bool as usize + 1;

/// Each table goes on, past its last start, with its first entries again, so that all are used equally often.
pub struct Tables {
    pub noise: [[u16; ENTRIES]; 2],
    pub steps: [i8; ENTRIES],
    /// Elements in the dtype's width: normal weights if `takes_steps`, and otherwise uniform bytes.
    pub origins: [u8; ENTRIES * size_of::<u64>()],
    /// The low bits of a weight that may be replaced by noise.
    pub loose_bits: u16,
    pub takes_steps: bool,
}

impl Tables {
    pub fn of(dtype: Element, changes: Changes) -> &'static Self {
        static TABLES: [OnceLock<Tables>; KINDS] = [const { OnceLock::new() }; KINDS];
        let kind = if changes == Changes::Steps { dtype } else { Element::Bool };
        TABLES[kind as usize].get_or_init(|| Self::new(kind))
    }

    fn new(kind: Element) -> Self {
        let draw = |table: u64, entry: usize| mix(mix(table, 0), (entry % STARTS) as u64);
        let (takes_steps, format) = (kind != Element::Bool, Format::of(kind));
        let origin = |entry| match takes_steps {
            true => format.weight(draw(0, entry)).to_le_bytes().into_iter().take(kind.bytes() as usize),
            false => draw(0, entry).to_le_bytes().into_iter().take(size_of::<u64>()),
        };
        let mut origins = (0..ENTRIES).flat_map(origin);
        let mut order: Vec<usize> = (0..STARTS).collect();
        order.sort_by_key(|&entry| draw(1, entry));
        Self {
            noise: [2, 3].map(|table| array::from_fn(|entry| draw(table, entry) as u16)),
            steps: array::from_fn(|entry| step(order[entry % STARTS], draw(4, entry))),
            origins: array::from_fn(|_| origins.next().unwrap_or(0)),
            loose_bits: ((1u64 << (format.mantissa_bits - 1)) - 1) as u16,
            takes_steps,
        }
    }
}

/// Of all `place`s below [`STARTS`], 85% give ±1, 13% give ±2 to ±7, and 2% give ±8 to ±127.
fn step(place: usize, dice: u64) -> i8 {
    let size = match place * 100 / STARTS {
        ..85 => 1,
        85..98 => 2 + dice % 6,
        _ => 8 + dice % 120,
    };
    if place.is_multiple_of(2) { size as i8 } else { -(size as i8) }
}

/// A floating-point format. An integer gets the bit patterns of a float that is as wide.
struct Format {
    exponent_bits: u32,
    mantissa_bits: u32,
    deviation: f64,
}

impl Format {
    fn of(dtype: Element) -> Self {
        let (exponent_bits, mantissa_bits, deviation) = match (dtype, dtype.bytes()) {
            (Element::F16, _) => (5, 10, DEVIATION),
            (Element::F8E5m2, _) => (5, 2, SCALED_DEVIATION),
            (_, 1) => (4, 3, SCALED_DEVIATION),
            (_, 2) => (8, 7, DEVIATION),
            (_, 4) => (8, 23, DEVIATION),
            _ => (11, 52, DEVIATION),
        };
        Self { exponent_bits, mantissa_bits, deviation }
    }

    /// The bits of a normal number, by the Box-Muller transform. One too small for the format becomes zero.
    fn weight(&self, dice: u64) -> u64 {
        let [radius, angle] =
            [dice as u32, (dice >> 32) as u32].map(|half| (f64::from(half) + 0.5) / 2f64.powi(32));
        let weight = (-2.0 * radius.ln()).sqrt() * (TAU * angle).cos() * self.deviation;
        // Machines may differ in the last bits of a logarithm, so those are rounded away.
        let weight = f64::from(weight as f32);
        let rebias = (1024 - (1 << (self.exponent_bits - 1))) << 52;
        let magnitude = weight.abs().to_bits().saturating_sub(rebias) >> (52 - self.mantissa_bits);
        u64::from(weight < 0.0) << (self.exponent_bits + self.mantissa_bits) | magnitude
    }
}
