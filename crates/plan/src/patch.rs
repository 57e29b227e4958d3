//! The reader's side of deltas: checking its arrays, and patching them in place.

mod keys;
mod memory;
mod parts;
mod placing;

use std::{cell::RefCell, ops::Range, sync::Arc};

use reshard_base::{Error, Hash, Result};

use self::{
    keys::BoxKeys,
    memory::{Boxes, Home},
    parts::{Holder, Holders, Part},
};
use crate::{
    Destinations, Layout, Plan, Stencil, Sum, View,
    arrays::Arrays,
    changes::{Changes, ListCodec, vectors::Level},
    cut,
    sums::{Corner, Summer},
    transfer::Forms,
};

/// How one view's memory is checked and patched. A *piece* is what the view takes of one extent.
///
/// Pieces are numbered by their place in [`PatchPlan::extents`]. Methods panic for a number out of range.
#[derive(Debug)]
pub struct PatchPlan {
    /// The arrays' forms. A mirror has none.
    forms: Option<Arc<Forms>>,
    holders: Vec<Holder>,
    extents: Vec<u32>,
    pieces: Vec<Piece>,
    bytes: u64,
}

#[derive(Debug)]
struct Piece {
    stencil: Stencil,
    /// Its place in the plan's order.
    staged: Range<u64>,
    parts: Box<[Part]>,
}

/// The memory that a thread reuses from one piece to the next.
#[derive(Default)]
struct Scratch {
    level: Level,
    codec: ListCodec,
    changes: Changes,
    keys: BoxKeys,
    summer: Summer,
    corners: Vec<Corner>,
}

thread_local! {
    static SCRATCH: RefCell<Scratch> = RefCell::default();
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
        let pieces = plan.extents().map(piece).collect();
        let extents = plan.extents().map(|(extent, _)| extent).collect();
        Self { forms, holders: holders.all, extents, pieces, bytes: plan.bytes() }
    }

    /// The extent of each piece, in order.
    pub fn extents(&self) -> &[u32] {
        &self.extents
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
            None => destinations.0.check_buffer(self.bytes),
        }
    }

    /// The sum of a piece as it is in the destinations.
    ///
    /// # Panics
    /// If they don't pass [`PatchPlan::check`] for that piece.
    pub fn sum(&self, piece: usize, destinations: &Destinations<'_>) -> Sum {
        let (piece, arrays) = (&self.pieces[piece], &destinations.0);
        let checked = match &self.forms {
            Some(forms) => {
                let mut holders = piece.parts.iter().flat_map(|part| &self.holders[part.holders.clone()]);
                holders.try_for_each(|holder| arrays.check(holder.shard as usize, forms.get(holder.shard)))
            }
            None => arrays.check_buffer(self.bytes),
        };
        checked.expect("the destinations fit the plan");
        PieceWriter { plan: self, piece, arrays }.sum()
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
        let (mut promised, mut placed) = (Sum::of_digest(from) - Sum::of_digest(to), Sum::default());
        for cut in cuts {
            SCRATCH.with_borrow_mut(|Scratch { level, codec, changes, keys, .. }| {
                promised += cut::read(*level, codec, cut.as_ref(), self.stencil(piece), changes)?;
                for part in self.pieces[piece].parts.iter().filter(|_| !changes.is_empty()) {
                    placed += keys.sum(*level, part, &self.holders[part.holders.clone()], changes);
                }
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
        let arrays = &destinations.0;
        Ok(self.pieces.iter().map(|piece| PieceWriter { plan: self, piece, arrays }).collect())
    }
}

/// The only access to one piece's elements in the destinations.
#[derive(Debug)]
pub struct PieceWriter<'a> {
    plan: &'a PatchPlan,
    piece: &'a Piece,
    /// They fit the plan. Pieces share no element, so each writer may write its own.
    arrays: &'a Arrays,
}

impl PieceWriter<'_> {
    /// The sum of the piece as it is now.
    pub fn sum(&self) -> Sum {
        let mut sum = Sum::default();
        SCRATCH.with_borrow_mut(|Scratch { summer, corners, .. }| {
            // SAFETY: the boxes lie in the destinations, and nothing writes this piece while it is borrowed.
            self.for_boxes(corners, |boxes| sum += unsafe { boxes.sum(summer) });
        });
        sum
    }

    /// Adds a cut's steps to the elements.
    ///
    /// # Panics
    /// If the cut can't be decoded, which [`PatchPlan::verify`] rules out. It then writes nothing.
    pub fn patch(&mut self, cut: &[u8]) {
        self.add(cut, false);
    }

    /// Undoes [`PieceWriter::patch`], whatever the elements were.
    pub fn unpatch(&mut self, cut: &[u8]) {
        self.add(cut, true);
    }

    fn add(&mut self, cut: &[u8], is_undoing: bool) {
        SCRATCH.with_borrow_mut(|Scratch { codec, changes, corners, level, .. }| {
            cut::read(*level, codec, cut, &self.piece.stencil, changes).expect("the cut was verified");
            if is_undoing {
                changes.steps.iter_mut().for_each(|step| *step = -*step);
            }
            if !changes.is_empty() {
                // SAFETY: the boxes lie in the destinations, this writer is borrowed exclusively, and a cut can
                // name only whole lanes.
                self.for_boxes(corners, |boxes| unsafe { boxes.patch(*level, changes) });
            }
        });
    }

    /// Replaces the piece by its packed bytes.
    ///
    /// # Panics
    /// If they don't have the stencil's length. It then writes nothing.
    pub fn write(&mut self, packed: &[u8]) {
        assert_eq!(
            packed.len() as u64,
            self.piece.stencil.bytes(),
            "the bytes must have the stencil's length"
        );
        // SAFETY: the boxes lie in the destinations, and this writer is borrowed exclusively.
        self.for_boxes(&mut Vec::new(), |boxes| unsafe { boxes.write(packed) });
    }

    fn for_boxes(&self, corners: &mut Vec<Corner>, mut visit: impl FnMut(Boxes<'_>)) {
        let home = match &self.plan.forms {
            Some(forms) => Home::Arrays(forms, self.arrays),
            None => Home::Mirror(self.arrays.get(0).0.wrapping_add(self.piece.staged.start as usize)),
        };
        for part in &self.piece.parts {
            home.for_boxes(part, &self.plan.holders[part.holders.clone()], corners, &mut visit);
        }
    }
}
