//! Pairs of states to measure on.

use fastrand::Rng;
use reshard_plan::DType;

/// Many times any cache.
const SYNTHETIC_BYTES: usize = 256 << 20;
/// The lanes in a row of the `rows` input.
const ROW_LANES: usize = 4096;

pub struct Input {
    pub dtype: DType,
    pub old: Vec<u8>,
    pub new: Vec<u8>,
}

impl Input {
    pub fn read(old: &str, new: &str) -> std::io::Result<Self> {
        Ok(Self { dtype: DType::BF16, old: std::fs::read(old)?, new: std::fs::read(new)? })
    }

    /// The index and the step of each lane that changed.
    pub fn changes(&self) -> impl Iterator<Item = (usize, i64)> {
        let (old, new) = (self.old.chunks_exact(self.dtype.size()), self.new.chunks_exact(self.dtype.size()));
        old.zip(new).map(|(old, new)| value(new) - value(old)).enumerate().filter(|&(_, step)| step != 0)
    }

    /// `steps` moves lanes as an optimiser does, `rows` does so to whole rows, and `random` redraws them.
    pub fn synthetic(kind: &str, dtype: DType, share: f64) -> Self {
        let (random, width) = (&mut Rng::with_seed(1), dtype.size());
        let mut old = vec![0; SYNTHETIC_BYTES];
        random.fill(&mut old);
        // The top bits say "the middle of the range", so that no step wraps around, and no number is NaN.
        if kind != "random" {
            old.iter_mut().skip(width - 1).step_by(width).for_each(|top| *top = *top / 16 + 56);
        }
        let mut new = old.clone();
        for run in new.chunks_mut(if kind == "rows" { ROW_LANES * width } else { width }) {
            if random.f64() < share {
                match kind {
                    "random" => random.fill(run),
                    _ => run.chunks_mut(width).for_each(|lane| step(random, lane)),
                }
            }
        }
        Self { dtype, old, new }
    }
}

/// The mix of the benchmark's `steps` workload.
fn step(random: &mut Rng, lane: &mut [u8]) {
    let magnitude = match random.u8(..100) {
        ..85 => 1,
        85..98 => random.i64(2..=7),
        _ => random.i64(8..=127),
    };
    let new = value(lane) + if random.bool() { magnitude } else { -magnitude };
    lane.copy_from_slice(&new.to_le_bytes()[..lane.len()]);
}

pub fn value(lane: &[u8]) -> i64 {
    lane.iter().rev().fold(0, |value, &byte| value << 8 | i64::from(byte))
}
