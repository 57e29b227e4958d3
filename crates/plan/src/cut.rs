//! The changes of one delta that fall in one stencil, as they travel.
//!
//! A cut is a list of changes, indexed by lane in the stencil's packed order. The store's value for the change
//! of the stencil's [`Sum`] follows in 8 bytes, which are left out if it is zero.

use reshard_base::Result;

use crate::{
    Stencil, Sum,
    changes::{
        Changes, ListCodec,
        vectors::{Level, Vectors, with_vectors},
    },
    codec,
    stencil::WIDTHS,
};

const WHAT: &str = "a cut";

pub(crate) fn write(codec: &mut ListCodec, changes: &Changes, value: Sum, out: &mut Vec<u8>) {
    codec.encode(&changes.indices, &changes.steps, out);
    if value != Sum::default() {
        out.extend(u64::from(value).to_le_bytes());
    }
}

/// Reads a cut, distrusting it, and returns its value. The changes' indices become packed byte offsets.
pub(crate) fn read(
    level: Level,
    codec: &mut ListCodec,
    mut cut: &[u8],
    stencil: &Stencil,
    changes: &mut Changes,
) -> Result<Sum> {
    codec.decode(&mut cut, stencil.sections().map(|section| section.lanes).sum(), changes)?;
    let (mut indices, mut steps) = (&mut changes.indices[..], &changes.steps[..]);
    for section in stencil.sections() {
        let count = indices.partition_point(|&lane| lane < section.first_lane + section.lanes);
        let indices = indices.split_off_mut(..count).expect("they were counted");
        let steps = steps.split_off(..count).expect("each index has a step");
        let bits = with_vectors!(level, |_vectors| section.locate(indices, steps));
        codec::ensure(bits >> (8 * section.width) == 0, WHAT, "a step is too large for its element")?;
    }
    if cut.is_empty() {
        return Ok(Sum::default());
    }
    let value = cut.try_into().map_err(|_| codec::damaged(WHAT, "its sum is not 8 bytes long"))?;
    Ok(u64::from_le_bytes(value).into())
}

/// The lanes of one width in a stencil's packed order.
#[derive(Clone, Copy)]
pub(crate) struct Section {
    pub width: u32,
    pub first_lane: u32,
    pub first_byte: u32,
    pub lanes: u32,
}

impl Section {
    /// Turns its lanes' indices into packed byte offsets, and returns all the bits of the steps' magnitudes.
    #[inline(always)]
    fn locate(self, indices: &mut [u32], steps: &[i64]) -> u64 {
        for index in indices {
            *index = self.first_byte + (*index - self.first_lane) * self.width;
        }
        let mut bits = 0;
        for step in steps {
            bits |= step.unsigned_abs();
        }
        bits
    }
}

impl Stencil {
    /// One section for each gather.
    pub(crate) fn sections(&self) -> impl Iterator<Item = Section> {
        let (mut first_lane, mut first_byte) = (0, 0);
        WIDTHS.into_iter().zip(&self.gathers).map(move |(width, gather)| {
            let section = Section { width, first_lane, first_byte, lanes: gather.len() as u32 / width };
            first_lane += section.lanes;
            first_byte += section.lanes * width;
            section
        })
    }
}
