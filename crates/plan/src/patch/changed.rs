//! Which of a piece's boxes its patch changes.

use std::ops::Range;

use reshard_base::Result;

use super::parts::Part;
use crate::{
    Placed, Stencil,
    changes::{Decoded, SectionCodec},
    cut,
};

/// Tells which of a piece's boxes a cut changes. Boxes of one tensor whose rows lie between each other's count together.
#[derive(Clone, Copy)]
pub(super) enum Touched<'a> {
    All,
    Listed(&'a Placed),
    Decoded(&'a Decoded, &'a Stencil),
}

impl<'a> Touched<'a> {
    /// It decodes the cut into `changes`, unless its list was `kept` and is sound.
    pub fn by(
        codec: &mut SectionCodec,
        (cut, kept): (&[u8], Option<&'a Placed>),
        stencil: &'a Stencil,
        changes: &'a mut Decoded,
    ) -> Result<Self> {
        if let Some(kept) = kept.filter(|kept| kept.is_sound()) {
            return Ok(Self::Listed(kept));
        }
        cut::read(codec, cut, stencil, changes).map(|_| Self::Decoded(changes, stencil))
    }

    /// Whether it changes any of the boxes with these numbers.
    pub fn includes(self, part: &Part, numbers: Range<usize>) -> bool {
        let bytes = || part.span_of(numbers.start).start..part.span_of(numbers.end - 1).end;
        match self {
            Self::All => true,
            Self::Listed(list) => list.changes(bytes()),
            Self::Decoded(changes, stencil) => has_change(changes, stencil, bytes()),
        }
    }
}

impl Part {
    /// The packed bytes from the first to the last of the box with this number.
    fn span_of(&self, number: usize) -> Range<u32> {
        let last: u32 = self.axes.iter().map(|axis| (axis.count - 1) * axis.packed).sum();
        self.packed_of(number)..self.packed_of(number) + last + self.element_bytes
    }
}

/// Whether a cut changes any of these packed bytes, which are whole lanes of one width.
fn has_change(cut: &Decoded, stencil: &Stencil, bytes: Range<u32>) -> bool {
    let indices = &cut.list.indices;
    if indices
        .get(indices.partition_point(|index| *index < bytes.start))
        .is_some_and(|index| *index < bytes.end)
    {
        return true;
    }
    cut.layers().iter().any(|layer| {
        let section = stencil
            .sections()
            .find(|it| (it.first_byte..it.first_byte + it.lanes * it.width).contains(&bytes.start));
        let section = section.expect("a stencil's sections have all its bytes");
        let rank = |byte: u32| {
            layer.indexed().rank((section.first_lane + (byte - section.first_byte) / section.width) as usize)
        };
        rank(bytes.start) < rank(bytes.end)
    })
}
