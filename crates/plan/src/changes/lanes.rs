//! The widths of an extent's elements.

use std::ops::Range;

use reshard_base::{Error, Result};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::SECTION_BYTES;
use crate::{Layout, MAX_EXTENT_BYTES};

/// The widths of lanes in bytes, in the order in which a snapshot has them.
pub(super) const WIDTHS: [usize; 3] = [4, 2, 1];

/// The widths of an extent's lanes, as runs. An element of 8 bytes is two lanes of 4.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Lanes(SmallVec<[Run; WIDTHS.len()]>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Run {
    width: u8,
    bytes: u32,
}

impl Lanes {
    /// `len` bytes of lanes of one width.
    pub fn uniform(width: usize, len: usize) -> Self {
        Self::from_runs([(width, len)])
    }

    /// Joins runs, each a width and a number of bytes. [`Self::check`] tells whether they are sound.
    pub fn from_runs(runs: impl IntoIterator<Item = (usize, usize)>) -> Self {
        let mut lanes = Self::default();
        for (width, bytes) in runs.into_iter().filter(|&(_, bytes)| bytes > 0) {
            let width = u8::try_from(width).unwrap_or(u8::MAX);
            let bytes = u32::try_from(bytes).unwrap_or(u32::MAX);
            match lanes.0.last_mut() {
                Some(last) if last.width == width => last.bytes = last.bytes.saturating_add(bytes),
                _ => lanes.0.push(Run { width, bytes }),
            }
        }
        lanes
    }

    /// Each run's bytes in the extent, and its width.
    pub fn runs(&self) -> impl Iterator<Item = (Range<usize>, usize)> {
        self.0.iter().scan(0, |end, run| {
            let start = *end;
            *end += run.bytes as usize;
            Some((start..*end, usize::from(run.width)))
        })
    }

    /// Checks that the runs are whole lanes, widest first, and make up an extent of this length.
    pub fn check(&self, extent_len: usize) -> Result<()> {
        let is_whole = |(bytes, width): (Range<usize>, usize)| {
            WIDTHS.contains(&width) && !bytes.is_empty() && bytes.len().is_multiple_of(width)
        };
        if !self.0.is_sorted_by(|a, b| a.width > b.width) || !self.runs().all(is_whole) {
            return Err(Error::invalid("an extent's lanes must be whole, of 4, 2 and then 1 bytes"));
        }
        let bytes = self.bytes();
        if bytes != extent_len {
            return Err(Error::invalid(format!(
                "lanes of {bytes} bytes don't make an extent of {extent_len}"
            )));
        }
        if bytes > MAX_EXTENT_BYTES {
            return Err(Error::invalid(format!("an extent is over the limit of {MAX_EXTENT_BYTES} bytes")));
        }
        Ok(())
    }

    pub(crate) fn bytes(&self) -> usize {
        self.0.iter().map(|run| run.bytes as usize).sum()
    }

    /// The number of lanes.
    pub fn count(&self) -> usize {
        self.lane_at(self.bytes())
    }

    /// The number of the lane that starts at this byte.
    #[inline]
    pub(crate) fn lane_at(&self, offset: usize) -> usize {
        self.runs()
            .map(|(bytes, width)| (offset.clamp(bytes.start, bytes.end) - bytes.start) >> width.ilog2())
            .sum()
    }

    /// The runs within some bytes, cut at every multiple of [`SECTION_BYTES`].
    pub(crate) fn sections(&self, within: Range<usize>) -> impl Iterator<Item = (Range<usize>, usize)> {
        self.runs().flat_map(move |(run, width)| {
            let (mut start, end) = (run.start.max(within.start), run.end.min(within.end));
            std::iter::from_fn(move || {
                let section = start..end.min((start + 1).next_multiple_of(SECTION_BYTES));
                start = section.end;
                (!section.is_empty()).then_some((section, width))
            })
        })
    }
}

impl Layout {
    /// The lanes of an extent.
    ///
    /// # Panics
    /// If `extent` is not below [`Layout::extent_count`].
    pub fn lanes(&self, extent: u32) -> Lanes {
        let info = self.extent(extent);
        let snapshot = &self.snapshots[info.rank as usize];
        let clamp = |at: u64| at.clamp(info.offset, info.offset + info.len) as usize;
        let [wide_end, half_end] = snapshot.width_ends;
        let bounds = [0, wide_end, half_end, snapshot.bytes].map(clamp);
        Lanes::from_runs(WIDTHS.into_iter().zip(bounds.windows(2).map(|pair| pair[1] - pair[0])))
    }
}
