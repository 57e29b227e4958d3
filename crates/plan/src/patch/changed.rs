//! Which arrays a piece's patch changes.

use std::ops::Range;

use reshard_base::Result;

use super::{
    PatchPlan,
    parts::Part,
    scratch::{Scratch, with_scratch},
};
use crate::{Stencil, changes::Decoded, cut};

impl PatchPlan {
    /// The shards that hold some of a piece, in a plan for arrays. One may come several times.
    pub fn shards(&self, piece: usize) -> impl Iterator<Item = u32> {
        let parts = self.pieces[piece].parts.iter();
        parts.flat_map(|part| &self.holders[part.holders.clone()]).map(|holder| holder.shard)
    }

    /// Those of them that these cuts change. Shards of one tensor whose rows lie between each other's count together.
    pub fn shards_changed(
        &self,
        piece: usize,
        cuts: impl IntoIterator<Item = impl AsRef<[u8]>>,
    ) -> Result<Vec<u32>> {
        let (stencil, mut shards) = (self.stencil(piece), Vec::new());
        with_scratch(|Scratch { codec, changes, .. }| {
            for cut in cuts {
                cut::read(codec, cut.as_ref(), stencil, changes)?;
                for part in &self.pieces[piece].parts {
                    let boxes = self.holders[part.holders.clone()].iter().enumerate();
                    let changed =
                        boxes.filter(|(number, _)| has_change(changes, stencil, part.span_of(*number)));
                    shards.extend(changed.map(|(_, holder)| holder.shard));
                }
            }
            Ok(shards)
        })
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
