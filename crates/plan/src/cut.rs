//! The changes of one delta that fall in one stencil, as they travel.
//!
//! A cut is a list of changes, indexed by lane in the stencil's packed order. If it has layers of those lanes too,
//! they come first, after their number plus [`LAYERED`]. The store's value for the change of the stencil's [`Sum`]
//! follows in 8 bytes, which are left out if it is zero.

use reshard_base::Result;

use crate::{
    MAX_EXTENT_BYTES, Stencil, Sum,
    changes::{Decoded, MAX_LAYERS, SectionCodec, read_number, write_number},
    codec,
    kernel::vectors::{Level, Vectors, with_vectors},
    stencil::WIDTHS,
    weave,
};

const WHAT: &str = "a cut";

/// No list has more changes than this.
const LAYERED: usize = MAX_EXTENT_BYTES;
/// A cut that starts with a higher number is [woven](crate::weave) of others.
pub(crate) const WOVEN: usize = LAYERED + 64;

pub(crate) fn write(codec: &mut SectionCodec, changes: &Decoded, value: Sum, out: &mut Vec<u8>) {
    if !changes.layers().is_empty() {
        write_number(LAYERED + changes.layers().len(), out);
        changes.layers().iter().for_each(|layer| layer.write(&mut codec.ladders, out));
    }
    codec.lists.encode(&changes.list.indices, &changes.list.steps, out);
    write_value(value, out);
}

/// A cut with no changes.
pub(crate) fn empty(value: Sum) -> Vec<u8> {
    let mut cut = Vec::new();
    write_number(0, &mut cut);
    write_value(value, &mut cut);
    cut
}

fn write_value(value: Sum, out: &mut Vec<u8>) {
    if value != Sum::default() {
        out.extend(u64::from(value).to_le_bytes());
    }
}

/// Reads a cut, distrusting it, and returns its value. The list's indices become packed byte offsets.
pub(crate) fn read(
    codec: &mut SectionCodec,
    cut: &[u8],
    stencil: &Stencil,
    out: &mut Decoded,
) -> Result<Sum> {
    let read = if weave::strands(cut).is_some() { weave::read } else { read_plain };
    read(codec, cut, stencil, out)
}

/// [`read`] for a cut that isn't woven.
pub(crate) fn read_plain(
    codec: &mut SectionCodec,
    mut cut: &[u8],
    stencil: &Stencil,
    out: &mut Decoded,
) -> Result<Sum> {
    let (level, lanes, mut after_number) = (codec.lists.level, stencil.lanes(), cut);
    out.clear();
    if let depth @ 1.. = read_number(&mut after_number)?.saturating_sub(LAYERED) {
        codec::ensure(depth <= MAX_LAYERS, WHAT, "it has too many layers")?;
        cut = after_number;
        out.deepen(depth, lanes).iter_mut().try_for_each(|layer| layer.read(&mut codec.ladders, &mut cut))?;
        out.index(level);
    }
    let changes = &mut out.list;
    codec.lists.decode(&mut cut, lanes as u32, changes)?;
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
