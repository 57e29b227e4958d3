//! Every version of a scripted fleet's matrix.

use std::ops::Range;

use fastrand::Rng;

/// The standard deviation of a weight.
const SCALE: f32 = 0.02;

pub struct Weights {
    shape: [u64; 2],
    random: Rng,
    /// From version 1 on.
    versions: Vec<Vec<u16>>,
}

impl Weights {
    pub fn new(shape: [u64; 2], random: Rng) -> Self {
        Self { shape, random, versions: Vec::new() }
    }

    pub fn newest(&self) -> u64 {
        self.versions.len() as u64
    }

    /// Moves this share of the elements to a neighbouring value. The first version, and a share of 1, are drawn anew.
    pub fn step(&mut self, share: f64) {
        let random = &mut self.random;
        let next = match self.versions.last().filter(|_| share < 1.0) {
            Some(last) => {
                let mut change = || if random.f64() < share { [-1, 1][random.usize(..2)] } else { 0 };
                last.iter().map(|bits| bits.wrapping_add_signed(change())).collect()
            }
            None => (0..self.shape[0] * self.shape[1]).map(|_| weight(random)).collect(),
        };
        self.versions.push(next);
    }

    pub fn bytes(&self, version: u64, rows: &Range<u64>, columns: &Range<u64>) -> Vec<u8> {
        let all_rows = self.versions[version as usize - 1].chunks(self.shape[1] as usize);
        let rows = all_rows.take(rows.end as usize).skip(rows.start as usize);
        let elements = rows.flat_map(|row| &row[columns.start as usize..columns.end as usize]);
        elements.flat_map(|bits| bits.to_le_bytes()).collect()
    }
}

/// A bf16 with the exponents of real weights. The sum of three even draws is near enough to a normal one.
fn weight(random: &mut Rng) -> u16 {
    let value = (0..3).map(|_| 2.0 * random.f32() - 1.0).sum::<f32>() * SCALE;
    (value.to_bits() >> u16::BITS) as u16
}
