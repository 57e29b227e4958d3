//! Finds the weights of a step that has diverged. See `journal/diverged-steps.md`.

use std::ops::Range;

use reshard_base::{Error, ErrorCode, Result};

use super::{
    SnapshotPlan,
    stretch::{Stretch, overlapping},
};
use crate::{
    DType, Layout,
    changes::passes::{self, with_width},
    kernel::vectors::{Level, Vectors, with_vectors},
    transfer::Bundle,
};

/// How a kind of float shows that it isn't finite.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Format {
    bytes: usize,
    /// A number's *rank* is its bits, with these flipped, and only the others kept.
    flipped: u64,
    kept: u64,
    /// The least rank that isn't finite. Those above it are NaN.
    limit: u64,
    /// Whether that rank is an infinity, and no NaN.
    has_infinity: bool,
}

impl Format {
    pub fn of(dtype: DType) -> Option<Self> {
        let signed = |bytes: usize, limit, has_infinity| {
            Some(Self { bytes, flipped: 0, kept: u64::MAX >> (65 - 8 * bytes), limit, has_infinity })
        };
        let one_nan = |nan: u64| {
            Some(Self { bytes: 1, flipped: nan ^ 0xff, kept: 0xff, limit: 0xff, has_infinity: false })
        };
        match dtype {
            DType::F64 => signed(8, f64::INFINITY.to_bits(), true),
            DType::F32 | DType::C64 => signed(4, f32::INFINITY.to_bits().into(), true),
            DType::BF16 => signed(2, 0x7f80, true),
            DType::F16 => signed(2, 0x7c00, true),
            DType::F8E5M2 => signed(1, 0x7c, true),
            DType::F8E4M3 => signed(1, 0x7f, false),
            DType::F8E4M3Fnuz | DType::F8E5M2Fnuz => one_nan(0x80),
            DType::F8E8M0 => one_nan(0xff),
            DType::I64 | DType::I32 | DType::I16 | DType::I8 | DType::Bool | DType::F4X2 => None,
            DType::U64 | DType::U32 | DType::U16 | DType::U8 => None,
        }
    }

    fn rank(self, number: &[u8]) -> u64 {
        (number.iter().rev().fold(0, |bits, &byte| bits << 8 | u64::from(byte)) ^ self.flipped) & self.kept
    }

    /// If this is false, all the numbers are finite. It takes both halves of an f64 for upper ones.
    fn may_reach_limit(self, level: Level, numbers: &[u8]) -> bool {
        let width = self.bytes.min(4);
        let [flipped, kept, limit] =
            [self.flipped, self.kept, self.limit].map(|it| (it >> (8 * (self.bytes - width))) as u32);
        with_vectors!(level, |_vectors| with_width!(width, passes::largest(numbers, flipped, kept))) >= limit
    }
}

/// The runs of the snapshot that have floats of one format.
pub(super) fn floats(bundles: &[Bundle], stretches: &[Stretch]) -> Vec<(Range<u64>, Format)> {
    let mut runs = Vec::<(Range<u64>, Format)>::new();
    for Stretch { bytes, bundle, .. } in stretches {
        let Some(format) = Format::of(bundles[*bundle as usize].stored_dtype) else { continue };
        match runs.last_mut().filter(|last| last.0.end == bytes.start && last.1 == format) {
            Some(last) => last.0.end = bytes.end,
            None => runs.push((bytes.clone(), format)),
        }
    }
    runs
}

/// What a [`Screen`] has passed that isn't finite.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum NonFinite {
    /// Nothing.
    #[default]
    Absent,
    /// Only what the old bytes have too.
    Old,
    /// An infinity whose old value it wasn't given.
    Unjudged,
}

/// Refuses an extent that has a NaN, or a weight that was finite and is infinite.
pub struct Screen<'a> {
    plan: &'a SnapshotPlan,
    level: Level,
    /// Where the extent starts in the snapshot.
    offset: u64,
    /// The floats that it hasn't passed yet.
    floats: &'a [(Range<u64>, Format)],
    /// Whether the old bytes that it is given are an earlier state of the weights.
    has_old: bool,
    passed: NonFinite,
    /// Where the first infinity that it has passed is in the snapshot.
    first_passed: Option<u64>,
}

impl SnapshotPlan {
    /// The screen of one of the rank's extents. Without [`has_old`](super::Update::has_old), it heeds no old bytes.
    pub fn screen(&self, layout: &Layout, extent: u32, has_old: bool) -> Screen<'_> {
        let offset = layout.extent(extent).offset;
        let floats = &self.floats[self.floats.partition_point(|(bytes, _)| bytes.end <= offset)..];
        Screen {
            plan: self,
            level: Level::default(),
            offset,
            floats,
            has_old,
            passed: NonFinite::Absent,
            first_passed: None,
        }
    }

    /// Screens a whole extent, and names the first tensor in which an infinity has passed.
    pub fn screen_whole(
        &self,
        layout: &Layout,
        extent: u32,
        old: Option<&[u8]>,
        new: &[u8],
    ) -> Result<Option<String>> {
        let mut screen = self.screen(layout, extent, true);
        screen.check(0, old, new)?;
        Ok(screen.first_passed.map(|offset| self.tensor_at(offset).0))
    }

    fn tensor_at(&self, offset: u64) -> (String, DType) {
        let (shard, dtype) = self.source_of(&overlapping(&self.stretches, offset..offset + 1)[0]);
        (self.forms.name(shard).to_string(), dtype)
    }
}

impl Screen<'_> {
    /// Checks whole elements of the extent, from byte `start` on, which must not fall from call to call. An infinity
    /// passes if the `old` bytes have one there too, or aren't known.
    pub fn check(&mut self, start: usize, old: Option<&[u8]>, new: &[u8]) -> Result<()> {
        let (start, end) = (self.offset + start as u64, self.offset + (start + new.len()) as u64);
        let old = old.filter(|_| self.has_old);
        while self.floats.first().is_some_and(|(bytes, _)| bytes.end <= start) {
            self.floats = &self.floats[1..];
        }
        for (bytes, format) in self.floats.iter().take_while(|(bytes, _)| bytes.start < end) {
            let within = (bytes.start.max(start) - start) as usize..(bytes.end.min(end) - start) as usize;
            if format.may_reach_limit(self.level, &new[within.clone()]) {
                for at in within.step_by(format.bytes) {
                    let number = at..at + format.bytes;
                    self.judge(
                        *format,
                        start + at as u64,
                        old.map(|old| &old[number.clone()]),
                        &new[number],
                    )?;
                }
            }
        }
        Ok(())
    }

    /// What it has passed so far.
    pub fn passed(&self) -> NonFinite {
        self.passed
    }

    fn judge(&mut self, format: Format, offset: u64, old: Option<&[u8]>, new: &[u8]) -> Result<()> {
        let fault = match (format.rank(new), old) {
            (rank, _) if rank < format.limit => return Ok(()),
            (rank, _) if rank > format.limit || !format.has_infinity => "has a NaN",
            (_, Some(old)) if format.rank(old) < format.limit => {
                "has a weight that was finite and is now infinite"
            }
            (_, old) => {
                self.passed = self.passed.max(old.map_or(NonFinite::Unjudged, |_| NonFinite::Old));
                self.first_passed.get_or_insert(offset);
                return Ok(());
            }
        };
        let (name, dtype) = self.plan.tensor_at(offset);
        let message = format!(
            "tensor {name:?} {fault} in {dtype}, so this step isn't published and readers keep the last version; go \
             back to sound weights, or give the Publisher `allow_nonfinite=True` if the model is meant to have such values"
        );
        Err(Error::invalid(message).with_code(ErrorCode::Diverged))
    }
}
