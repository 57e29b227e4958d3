//! The changes that lead from one state of the view to another.

use std::sync::Arc;

use bytes::Bytes;
use reshard_base::{Error, Result};
use reshard_plan::{Destinations, PatchPlan, Sum};
use reshard_proto::message::Patch;

use super::{
    base::{Contents, State},
    plans::Bound,
};

/// One verified patch for each piece.
pub(super) struct Patches {
    pub base: Arc<State>,
    pub target: Arc<State>,
    pieces: Vec<Patch>,
}

/// Patches as they arrived, with the sum that each leads to if it could be verified.
pub(super) struct Draft {
    base: Arc<State>,
    contents: Contents,
    pieces: Vec<Patch>,
    sums: Vec<Option<Sum>>,
}

impl Draft {
    pub fn verify(bound: &Bound, base: Arc<State>, contents: Contents, pieces: Vec<Patch>) -> Result<Self> {
        let plan = bound.pieces();
        if pieces.len() != plan.extents().len() {
            return Err(Error::unavailable(
                "the patches that arrived are not one for each piece of the view",
            ));
        }
        let sums = bound.threads.map(pieces.len(), |piece| match &pieces[piece] {
            Patch::Whole(bytes) => sum_of(plan, piece, bytes),
            Patch::Cuts(cuts) => {
                let digest = |of: &Contents| of.digests.get(plan.extents()[piece] as usize).copied();
                let change = plan.verify_between(piece, cuts, digest(&base.contents)?, digest(&contents)?);
                Some(base.sums[piece] + change.ok()?)
            }
        });
        Ok(Self { base, contents, pieces, sums })
    }

    /// The pieces whose patches were refused.
    pub fn refused(&self) -> Vec<usize> {
        (0..self.sums.len()).filter(|&piece| self.sums[piece].is_none()).collect()
    }

    /// Puts whole pieces in the place of their patches.
    pub fn replace(&mut self, bound: &Bound, pieces: &[usize], pulled: Vec<Bytes>) {
        for (&piece, bytes) in pieces.iter().zip(pulled) {
            self.sums[piece] = sum_of(bound.pieces(), piece, &bytes);
            self.pieces[piece] = Patch::Whole(bytes);
        }
    }

    /// It gives `None` while a piece is refused.
    pub fn finish(self) -> Option<Patches> {
        let sums = self.sums.into_iter().collect::<Option<_>>()?;
        let target = Arc::new(State { contents: self.contents, sums });
        Some(Patches { base: self.base, target, pieces: self.pieces })
    }
}

fn sum_of(plan: &PatchPlan, piece: usize, bytes: &[u8]) -> Option<Sum> {
    let stencil = plan.stencil(piece);
    (bytes.len() as u64 == stencil.bytes()).then(|| stencil.sum(bytes))
}

impl Patches {
    /// The pieces that can't be brought to the target from memory that has these sums.
    pub fn lacking(&self, found: &[Sum]) -> Vec<usize> {
        let is_lacking = |&piece: &usize| {
            let is_known = found[piece] == self.base.sums[piece] || found[piece] == self.target.sums[piece];
            !is_known && matches!(self.pieces[piece], Patch::Cuts(_))
        };
        (0..self.pieces.len()).filter(is_lacking).collect()
    }

    /// A draft of the same patches, in which some can be replaced.
    pub fn reopen(&self) -> Draft {
        Draft {
            base: self.base.clone(),
            contents: self.target.contents.clone(),
            pieces: self.pieces.clone(),
            sums: self.target.sums.iter().copied().map(Some).collect(),
        }
    }

    /// Brings memory that has the sums `found`, and lacks no piece, to the target. It fails only before it writes.
    pub fn write(
        &self,
        bound: &Bound,
        plan: &PatchPlan,
        found: &[Sum],
        destinations: &mut Destinations<'_>,
    ) -> Result<()> {
        let writers = plan.writers(destinations)?.into_iter().enumerate();
        let outdated = writers.filter(|&(piece, _)| found[piece] != self.target.sums[piece]);
        bound.threads.for_each(outdated, |(piece, mut writer)| match &self.pieces[piece] {
            Patch::Cuts(cuts) => cuts.iter().for_each(|cut| writer.patch(cut)),
            Patch::Whole(bytes) => writer.write(bytes),
        });
        Ok(())
    }
}
