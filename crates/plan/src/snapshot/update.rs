//! Brings one extent of the snapshot up to date.

use std::ops::Range;

use reshard_base::{Error, Result};

use super::{NonFinite, SnapshotPlan, packer::Packer, pass::Pass, stretch::overlapping};
use crate::{
    CHUNK_BYTES, Checksums, Layout, Sources, Summed,
    changes::{Encoder, Sample},
};

/// What is asked of [`SnapshotPlan::update`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Update {
    /// Whether the snapshot has an earlier state of all the extent's weights, by which to judge an infinity.
    pub has_old: bool,
    /// Whether to make the delta from the snapshot's bytes.
    pub wants_delta: bool,
    /// Whether the new bytes must pass the extent's [`Screen`](super::Screen).
    pub screens: bool,
}

impl Update {
    /// A whole copy of any bits.
    pub const COPY: Self = Self { has_old: false, wants_delta: false, screens: false };
    /// A delta to any bits.
    pub const DELTA: Self = Self { has_old: true, wants_delta: true, screens: false };
}

/// What [`SnapshotPlan::update`] made of an extent.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Updated {
    /// The checksums of its new bytes.
    pub sums: Checksums,
    /// The [`Delta`](crate::Delta) from its old bytes, unless it was copied whole.
    pub delta: Option<Summed>,
    /// With a delta, the checksum of each chunk of the old bytes as they were compared.
    pub old_sums: Vec<u64>,
    /// How many lanes it has.
    pub lanes: u64,
    /// How many of them have changed, if they were compared. Without a delta it is estimated from a sample.
    pub changed: Option<u64>,
    /// What it has that isn't finite, if it was screened.
    pub non_finite: NonFinite,
}

impl SnapshotPlan {
    /// Checks every array against its shard, as [`Self::update`] does for those of one extent.
    pub fn check(&self, sources: &Sources<'_>) -> Result<()> {
        self.forms.check(&sources.0)
    }

    /// Brings one extent of the snapshot up to date with the arrays. If it refuses its arguments it writes nothing, but
    /// if the screen refuses the weights, the extent holds a mixture.
    ///
    /// If asked, it gives the delta from the extent's old bytes, unless that would take over about half of them. The
    /// delta is proved: it decodes to the steps that the snapshot was given, and the snapshot is then compared with the
    /// arrays. Several threads may update different extents at once. If something writes to the arrays meanwhile, the
    /// snapshot gets a mixture of their states, which the delta and the checksums still describe.
    pub fn update(
        &self,
        layout: &Layout,
        extent: u32,
        sources: &Sources<'_>,
        snapshot_of_extent: &mut [u8],
        update: Update,
    ) -> Result<Updated> {
        let len = snapshot_of_extent.len();
        let (packer, lanes) = (self.packer(layout, extent, sources, len)?, layout.lanes(extent));
        let sample =
            update.wants_delta.then(|| sample_of(&packer, Sample::windows(&lanes), snapshot_of_extent));
        let is_worth_it = sample.as_ref().is_some_and(|sample| !sample.saves_little(&lanes));
        // An extent that is too short to be sampled is counted in full.
        let sample = sample.map(|sample| match Sample::windows(&lanes).next() {
            Some(_) => sample,
            None => sample_of(&packer, lanes.sections(0..len), snapshot_of_extent),
        });
        let screen = update.screens.then(|| self.screen(layout, extent, update.has_old));
        let mut pass = Pass::new(packer, is_worth_it.then(|| Encoder::new(&lanes)), screen, len);
        let (mut sums, mut old_sums) = (Checksums::default(), Vec::new());
        for start in (0..len).step_by(CHUNK_BYTES) {
            for (section, width) in lanes.sections(start..len.min(start + CHUNK_BYTES)) {
                pass.add(section.start, width, &mut snapshot_of_extent[section])?;
            }
            let [old, new] = pass.scanner.end_chunk();
            sums.push(new);
            old_sums.push(old);
        }
        sums.linear = pass.scanner.sum();
        let non_finite = pass.screen.map_or(NonFinite::Absent, |screen| screen.passed());
        let (delta, lanes) = (pass.encoder.and_then(Encoder::finish), lanes.count() as u64);
        let changed = match &delta {
            Some(delta) => Some(crate::Delta::parse(&delta.bytes)?.changes()),
            None => sample.map(|sample| (sample.changed_share() * lanes as f64).round() as u64),
        };
        Ok(Updated { sums, delta, old_sums, lanes, changed, non_finite })
    }

    /// Checks the arguments of [`Self::update`], and the arrays that it will read.
    fn packer<'a>(
        &'a self,
        layout: &Layout,
        extent: u32,
        sources: &'a Sources<'a>,
        len: usize,
    ) -> Result<Packer<'a>> {
        if layout.hash() != self.layout || !layout.extents_of(self.rank).contains(&extent) {
            return Err(Error::invalid(format!(
                "extent {extent} is not in the snapshot of rank {}",
                self.rank
            )));
        }
        let info = layout.extent(extent);
        if info.len != len as u64 {
            return Err(Error::invalid(format!("extent {extent} has {} bytes, not {len}", info.len)));
        }
        let bytes = info.offset..info.offset + info.len;
        let shards = overlapping(&self.stretches, bytes.clone()).iter().map(|it| self.source_of(it).0);
        self.forms.check_some(&sources.0, shards)?;
        Ok(Packer::new(self, sources.held(&self.forms), bytes))
    }
}

fn sample_of(
    packer: &Packer<'_>,
    windows: impl Iterator<Item = (Range<usize>, usize)>,
    old: &[u8],
) -> Sample {
    let (mut sample, mut new) = (Sample::default(), Vec::new());
    for (window, width) in windows {
        new.resize(window.len(), 0);
        packer.peek(window.start, &mut new);
        sample.add(width, &old[window], &new);
    }
    sample
}
