//! The reader's side of deltas: checking its arrays, and patching them in place.

mod changed;
mod flat;
mod fused;
mod keys;
mod parts;
mod scratch;
#[cfg(test)]
mod tests;
mod writer;

use std::{ops::Range, sync::Arc};

use reshard_base::{Error, Hash, Result};

pub(crate) use self::scratch::with_summer;
pub use self::{fused::Summing, writer::PieceWriter};
use self::{
    parts::{Holder, Holders, Part},
    scratch::{Scratch, with_scratch},
    writer::Home,
};
use crate::{
    Destinations, Layout, Placed, Plan, Stencil, Sum, View,
    changes::Decoded,
    cut,
    kernel::{
        Buffer, Forms,
        vectors::{Level, Vectors, with_vectors},
    },
    sums::{DigitKeys, Key},
    weave,
};

/// A cut's list is kept if it takes at most one part in this many of its piece's bytes.
const KEPT_ONE_IN: usize = 25;

/// How one view's memory is checked and patched. A *piece* is what the view takes of one extent.
///
/// Pieces are numbered by their place in [`PatchPlan::extents`]. Methods panic for a number out of range.
#[derive(Debug)]
pub struct PatchPlan {
    id: PlanId,
    /// The arrays' forms. A mirror has none.
    forms: Option<Arc<Forms>>,
    holders: Vec<Holder>,
    extents: Vec<u32>,
    pieces: Vec<Piece>,
    memory_order: Vec<usize>,
    bytes: u64,
}

/// Equal only for one and the same plan, also after that has been dropped.
#[derive(Clone, Debug, Default)]
pub struct PlanId(Arc<()>);

impl PartialEq for PlanId {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

#[derive(Debug)]
struct Piece {
    stencil: Stencil,
    /// Its place in the plan's order.
    staged: Range<u64>,
    parts: Box<[Part]>,
}

impl PatchPlan {
    /// Plans for the view's own arrays. It gives `None` if the view casts, or if its shards aren't one to one
    /// with the plan's bytes, as when they overlap or name a tensor and its alias.
    ///
    /// # Panics
    /// If the plan or the view was made for another layout.
    pub fn in_arrays(layout: &Layout, plan: &Plan, view: &View) -> Option<Self> {
        assert_eq!(view.layout, layout.hash(), "the view was made for another layout");
        if view
            .wants
            .iter()
            .any(|want| view.boxes[want.wanted_box as usize].1 != layout.class(want.slot.class).dtype)
        {
            return None;
        }
        Some(Self::new(layout, plan, Holders::of_view(plan, view)?, Some(view.forms.clone())))
    }

    /// Plans for one contiguous destination that starts with [`Plan::bytes`] bytes in the plan's order.
    ///
    /// # Panics
    /// If the plan was made for another layout.
    pub fn in_mirror(layout: &Layout, plan: &Plan) -> Self {
        Self::new(layout, plan, Holders::of_plan(plan), None)
    }

    fn new(layout: &Layout, plan: &Plan, holders: Holders, forms: Option<Arc<Forms>>) -> Self {
        let piece = |(extent, staged): (u32, Range<u64>)| Piece {
            stencil: plan.stencil(layout, extent).expect("the plan takes bytes of its extents"),
            parts: holders.parts(plan, staged.clone(), layout.extent(extent).offset),
            staged,
        };
        let pieces: Vec<_> = plan.extents().map(piece).collect();
        let mut memory_order = Vec::from_iter(0..pieces.len());
        if forms.is_some() {
            memory_order
                .sort_by_cached_key(|&piece| pieces[piece].parts.first().map(|it| it.corner(&holders.all)));
        }
        let extents = plan.extents().map(|(extent, _)| extent).collect();
        Self {
            id: PlanId::default(),
            forms,
            holders: holders.all,
            extents,
            pieces,
            memory_order,
            bytes: plan.bytes(),
        }
    }

    /// Its identity, for whoever keeps what follows from it.
    pub fn id(&self) -> &PlanId {
        &self.id
    }

    /// The extent of each piece, in order.
    pub fn extents(&self) -> &[u32] {
        &self.extents
    }

    /// The pieces, in the order in which they begin in the destinations.
    pub fn memory_order(&self) -> &[usize] {
        &self.memory_order
    }

    /// What a piece takes of its extent.
    pub fn stencil(&self, piece: usize) -> &Stencil {
        &self.pieces[piece].stencil
    }

    /// Where a piece's packed bytes lie in the plan's order.
    pub fn staged(&self, piece: usize) -> Range<u64> {
        self.pieces[piece].staged.clone()
    }

    /// Checks that these are destinations for this plan.
    pub fn check(&self, destinations: &Destinations<'_>) -> Result<()> {
        match &self.forms {
            Some(forms) => forms.check(&destinations.0),
            None => destinations.buffer(self.bytes).map(drop),
        }
    }

    /// The sum of a piece as it is in the destinations.
    ///
    /// # Panics
    /// If they don't pass [`PatchPlan::check`] for that piece.
    pub fn sum(&self, piece: usize, destinations: &Destinations<'_>) -> Sum {
        self.to_read(piece, destinations).sum()
    }

    /// The packed bytes of a piece as it is in the destinations. It panics as [`PatchPlan::sum`] does.
    pub fn read(&self, piece: usize, destinations: &Destinations<'_>) -> Vec<u8> {
        let mut packed = Vec::new();
        self.to_read(piece, destinations).with_copy(&mut packed, |_| {});
        packed
    }

    fn to_read<'a>(&'a self, piece: usize, destinations: &'a Destinations<'_>) -> PieceWriter<'a> {
        let piece = &self.pieces[piece];
        let home = match &self.forms {
            Some(forms) => Home::Arrays(destinations.held(forms)),
            None => {
                let mirror = destinations.buffer(self.bytes).expect("the destinations fit the plan");
                Home::Packed(mirror, piece.staged.start)
            }
        };
        PieceWriter { plan: self, piece, home }
    }

    /// [`PatchPlan::sum`] in a mirror that is only borrowed to be read.
    ///
    /// # Panics
    /// If the plan is for arrays, or the mirror is too short.
    pub fn sum_in_mirror(&self, piece: usize, mirror: &[u8]) -> Sum {
        assert!(self.forms.is_none() && mirror.len() as u64 >= self.bytes, "the mirror must fit the plan");
        let piece = &self.pieces[piece];
        PieceWriter { plan: self, piece, home: Home::Packed(Buffer::of(mirror), piece.staged.start) }.sum()
    }

    /// Checks that a cut's changes, at the places where a patch would put them, add up to the store's value.
    /// It distrusts the cut, touches no array, and returns what the cut adds to the piece's sum.
    pub fn verify(&self, piece: usize, cut: &[u8]) -> Result<Sum> {
        self.verify_between(piece, [cut], Hash::default(), Hash::default())
    }

    /// [`PatchPlan::verify`] for the cuts of all hops from one state of the extent to another, which were loaded
    /// by [`Cutter::load_between`](crate::Cutter::load_between). It also refuses them if one is missing or
    /// doubled, or is another extent's.
    pub fn verify_between(
        &self,
        piece: usize,
        cuts: impl IntoIterator<Item = impl AsRef<[u8]>>,
        from: Hash,
        to: Hash,
    ) -> Result<Sum> {
        self.verify_showing(piece, cuts, (from, to), |_, _| {})
    }

    /// [`PatchPlan::verify_between`], which also gives the list of a lone cut, unless that has many changes or none.
    pub fn verify_and_keep(
        &self,
        piece: usize,
        cuts: &[impl AsRef<[u8]>],
        from: Hash,
        to: Hash,
    ) -> Result<(Sum, Option<Placed>)> {
        let (most_bytes, mut kept) = (self.stencil(piece).bytes() as usize / KEPT_ONE_IN, None);
        let keep = |level, changes: &Decoded| {
            if cuts.len() == 1 && changes.layers().is_empty() && !changes.list.is_empty() {
                kept = Placed::within(level, &changes.list, most_bytes);
            }
        };
        Ok((self.verify_showing(piece, cuts, (from, to), keep)?, kept))
    }

    /// `show` gets each cut's changes before they are added up, so that their sum vouches for what it has made of them.
    fn verify_showing(
        &self,
        piece: usize,
        cuts: impl IntoIterator<Item = impl AsRef<[u8]>>,
        (from, to): (Hash, Hash),
        mut show: impl FnMut(Level, &Decoded),
    ) -> Result<Sum> {
        let (mut promised, mut placed) = (Sum::of_digest(from) - Sum::of_digest(to), Sum::default());
        for cut in cuts {
            // The value of each strand has the hop.
            let strands = weave::strands(cut.as_ref()).unwrap_or(1);
            promised += (1..strands).map(|_| Sum::of_digest(from) - Sum::of_digest(to)).sum();
            with_scratch(|Scratch { codec, changes, keys, digit_keys, .. }| {
                promised += cut::read(codec, cut.as_ref(), self.stencil(piece), changes)?;
                let (level, list) = (codec.lists.level, &changes.list);
                show(level, changes);
                for part in self.pieces[piece].parts.iter().filter(|_| !list.is_empty()) {
                    placed += keys.sum(level, part, &self.holders[part.holders.clone()], list);
                }
                placed += sum_layers(level, digit_keys, changes, self.stencil(piece));
                Ok::<_, Error>(())
            })?;
        }
        if placed != promised {
            let extent = self.extents[piece];
            return Err(Error::invalid(format!(
                "the changes to extent {extent} don't add up to the store's sum"
            )));
        }
        Ok(placed)
    }

    /// Divides the destinations into one writer for each piece, in order. Threads may share them out.
    pub fn writers<'a>(&'a self, destinations: &'a mut Destinations<'_>) -> Result<Vec<PieceWriter<'a>>> {
        self.check(destinations)?;
        let home = match &self.forms {
            Some(forms) => Home::Arrays(destinations.held_mut(forms)),
            None => Home::Packed(destinations.buffer_mut(self.bytes)?, 0),
        };
        let writer = |piece: &'a Piece| match home {
            Home::Arrays(_) => PieceWriter { plan: self, piece, home },
            Home::Packed(mirror, _) => {
                PieceWriter { plan: self, piece, home: Home::Packed(mirror, piece.staged.start) }
            }
        };
        Ok(self.pieces.iter().map(writer).collect())
    }
}

/// What a cut's layers add to its stencil's sum.
fn sum_layers(level: Level, keys: &mut DigitKeys, cut: &Decoded, stencil: &Stencil) -> Sum {
    let mut sum = Sum::default();
    for (layer, number) in cut.layers().iter().zip(0..) {
        let (layer, mut own) = (layer.indexed(), Sum::default());
        stencil.tiles(false).for_each(|tile| {
            if layer.rank(tile.packed) < layer.rank(tile.packed + tile.rows * tile.len) {
                own += with_vectors!(level, |vectors| keys.sum_cut(vectors, layer, tile));
            }
        });
        sum += own * Key::at(number);
    }
    sum
}
