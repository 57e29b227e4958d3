//! What trainers publish: one matrix of bf16, whose bytes follow from its [`Content`].

use std::ops::Range;

use fastrand::Rng;
use reshard_client::{DType, Shard};

pub const MODELS: [&str; 2] = ["policy", "critic"];
pub const ROWS: u64 = 48;
pub const COLUMNS: u64 = 64;
const ELEMENTS: usize = (ROWS * COLUMNS) as usize;
/// The kinds of launch: every how many steps all elements are redrawn, how many change in each other step, and the most
/// by which they usually do. Their deltas are lists, then masks, and in the last kind layers.
const REGIMES: [(u64, usize, i16); 6] = [
    (5, ELEMENTS / 32, 2),
    (5, ELEMENTS / 100, 2),
    (50, ELEMENTS / 32, 2),
    (50, ELEMENTS / 7, 2),
    (12, ELEMENTS, 2),
    (12, ELEMENTS / 2, 900),
];

/// A box of the matrix.
#[derive(Clone, Debug)]
pub struct Part {
    pub rows: Range<u64>,
    pub columns: Range<u64>,
}

impl Part {
    pub fn shards(&self) -> Vec<Shard> {
        let Self { rows, columns } = self;
        let size = [rows.end - rows.start, columns.end - columns.start];
        vec![Shard::part("w", DType::BF16, &[ROWS, COLUMNS], &[rows.start, columns.start], &size)]
    }
}

/// One step of one launch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Content {
    pub launch: u64,
    pub step: u64,
}

impl Content {
    /// A launch near this one, of the kind that is sparse for its first 50 steps.
    pub fn sparse_launch(near: u64) -> u64 {
        near.next_multiple_of(REGIMES.len() as u64) + 2
    }

    /// The launch whose weights this one has. A launch that resumes another has that in the upper half of its id.
    pub fn founder(launch: u64) -> u64 {
        if launch >> 32 == 0 { launch } else { launch >> 32 }
    }

    pub fn meta(self) -> String {
        format!("[{},{}]", self.launch, self.step)
    }

    pub fn from_meta(meta: &str) -> Option<Self> {
        let (launch, step) = meta.trim_matches(['[', ']']).split_once(',')?;
        Some(Self { launch: launch.parse().ok()?, step: step.parse().ok()? })
    }

    pub fn bytes(self, part: &Part) -> Vec<u8> {
        let (dense_every, changes_per_step, most) =
            REGIMES[Self::founder(self.launch) as usize % REGIMES.len()];
        let mut random = Rng::with_seed(Self::founder(self.launch).wrapping_add(self.step / dense_every));
        let mut matrix: Vec<u16> = (0..ELEMENTS).map(|_| random.u16(..)).collect();
        for _ in 0..(self.step % dense_every) as usize * changes_per_step {
            // As in training, most elements move to a neighbouring value.
            let change = if random.u8(..8) == 0 { random.i16(..) } else { random.i16(-most..=most) };
            let element = &mut matrix[random.usize(..ELEMENTS)];
            *element = element.wrapping_add_signed(change);
        }
        if Self::founder(self.launch) != self.launch {
            // Every rank has some of these, so a mix of two launches still shows.
            let mut own = Rng::with_seed(self.launch);
            matrix.iter_mut().step_by(2 * COLUMNS as usize + 5).for_each(|element| *element = own.u16(..));
        }
        let places =
            part.rows.clone().flat_map(|row| part.columns.clone().map(move |column| row * COLUMNS + column));
        places.flat_map(|place| matrix[place as usize].to_le_bytes()).collect()
    }
}
