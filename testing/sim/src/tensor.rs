//! What trainers publish: one matrix, whose bytes follow from its [`Content`].

use std::ops::Range;

use fastrand::Rng;
use reshard_plan::{DType, Shard};

pub const MODELS: [&str; 2] = ["policy", "critic"];
pub const ROWS: u64 = 24;
pub const COLUMNS: u64 = 64;
/// Every this many steps, all elements change. In between, a few do.
const DENSE_EVERY: u64 = 5;
const CHANGES_PER_STEP: usize = 20;

/// A box of the matrix.
#[derive(Clone, Debug)]
pub struct Part {
    pub rows: Range<u64>,
    pub columns: Range<u64>,
}

impl Part {
    pub fn shards(&self) -> [Shard; 1] {
        let Self { rows, columns } = self;
        let size = [rows.end - rows.start, columns.end - columns.start];
        [Shard::part("w", DType::U8, &[ROWS, COLUMNS], &[rows.start, columns.start], &size)]
    }
}

/// One step of one launch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Content {
    pub launch: u64,
    pub step: u64,
}

impl Content {
    pub fn meta(self) -> String {
        format!("[{},{}]", self.launch, self.step)
    }

    pub fn from_meta(meta: &str) -> Option<Self> {
        let (launch, step) = meta.trim_matches(['[', ']']).split_once(',')?;
        Some(Self { launch: launch.parse().ok()?, step: step.parse().ok()? })
    }

    pub fn bytes(self, part: &Part) -> Vec<u8> {
        let mut random = Rng::with_seed(self.launch.wrapping_add(self.step / DENSE_EVERY));
        let mut matrix = vec![0; (ROWS * COLUMNS) as usize];
        random.fill(&mut matrix);
        for _ in 0..(self.step % DENSE_EVERY) as usize * CHANGES_PER_STEP {
            matrix[random.usize(..(ROWS * COLUMNS) as usize)] = random.u8(..);
        }
        let places =
            part.rows.clone().flat_map(|row| part.columns.clone().map(move |column| row * COLUMNS + column));
        places.map(|place| matrix[place as usize]).collect()
    }
}
