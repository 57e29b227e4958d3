//! Changes as gaps and steps, which a device adds in one scatter.

use reshard_base::Result;

use super::{Batch, Op, Sink};

/// A change takes up to 24 bytes of its batch, and the device widens its index to 8 more.
const SCRATCH_PER_CHANGE: usize = 64;
/// What a gap costs that doesn't fit its list.
const JUMP_BYTES: usize = 16;

/// The changes to lanes of one width that are in no batch yet.
#[derive(Default)]
struct Changes {
    last: i64,
    gaps: Vec<i64>,
    steps: Vec<u32>,
}

/// Makes the batches that patch some pieces.
pub struct StepBatcher<'a> {
    limit: usize,
    /// It is -1 for batches that undo.
    sign: i64,
    sink: Sink<'a>,
    /// For lanes of 1, 2 and 4 bytes.
    widths: [Changes; 3],
    count: usize,
    batch: Batch,
    outcome: Result<()>,
}

impl<'a> StepBatcher<'a> {
    /// One with no changes yet.
    pub fn new(scratch_bytes: usize, sink: Sink<'a>) -> Self {
        let limit = scratch_bytes / SCRATCH_PER_CHANGE;
        Self {
            limit,
            sign: 1,
            sink,
            widths: Default::default(),
            count: 0,
            batch: Batch::default(),
            outcome: Ok(()),
        }
    }

    /// Its batches take the steps away again, whatever the elements were.
    pub fn undoing(self) -> Self {
        Self { sign: -1, ..self }
    }

    /// Adds a step to the lane of `1 << shift` bytes that lies so many bytes from the origin.
    #[inline(always)]
    pub(crate) fn add(&mut self, shift: u32, offset: u64, step: i64) {
        let (changes, index) = (&mut self.widths[shift as usize], (offset >> shift) as i64);
        changes.gaps.push(index - std::mem::replace(&mut changes.last, index));
        changes.steps.push((step * self.sign) as u32);
        self.count += 1;
        if self.count == self.limit {
            self.send();
        }
    }

    /// The sink's first error. No batch is handed over after that.
    pub(crate) fn outcome(&self) -> Result<()> {
        self.outcome.clone()
    }

    #[inline(never)]
    fn send(&mut self) {
        let ([bytes, halves, words], batch) = (&mut self.widths, &mut self.batch);
        bytes.move_to::<1>(batch);
        halves.move_to::<2>(batch);
        words.move_to::<4>(batch);
        let earlier = self.outcome.clone();
        self.outcome =
            earlier.clone().and(batch.send(&|batch| earlier.clone().and_then(|()| (self.sink)(batch))));
        self.count = 0;
    }

    /// Hands over the last batch.
    pub fn finish(mut self) -> Result<()> {
        self.send();
        self.outcome
    }
}

impl Changes {
    fn move_to<const WIDTH: usize>(&mut self, batch: &mut Batch) {
        let long = self.gaps.iter().filter(|&&gap| !fits::<2>(gap) && fits::<4>(gap)).count();
        match self.gaps.len() {
            0 => {}
            count if long * JUMP_BYTES <= count * 2 => self.write::<WIDTH, 2>(batch),
            _ => self.write::<WIDTH, 4>(batch),
        }
        self.last = 0;
        self.gaps.clear();
        self.steps.clear();
    }

    fn write<const WIDTH: usize, const GAP: usize>(&self, batch: &mut Batch) {
        let is_jump = |(_, gap): &(i64, i64)| !fits::<GAP>(*gap);
        let (places, jumps): (Vec<_>, Vec<_>) = (0..).zip(self.gaps.iter().copied()).filter(is_jump).unzip();
        let op = Op::Add {
            word_bytes: WIDTH,
            gap_bytes: GAP,
            gaps: batch.add(self.gaps.iter().map(|&gap| lowest::<GAP>(gap))),
            jump_places: batch.add_indices(&places),
            jumps: batch.add_indices(&jumps),
            steps: batch.add(self.steps.iter().map(|&step| lowest::<WIDTH>(step.into()))),
        };
        batch.ops.push(op);
    }
}

#[inline(always)]
fn fits<const BYTES: usize>(gap: i64) -> bool {
    (gap + (1 << (8 * BYTES - 1))) >> (8 * BYTES) == 0
}

#[inline(always)]
fn lowest<const BYTES: usize>(value: i64) -> [u8; BYTES] {
    *value.to_le_bytes().first_chunk().expect("it has 8 bytes")
}
