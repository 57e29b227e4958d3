//! The changes that lead from one state of the view to another.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use bytes::Bytes;
use reshard_base::{Error, Hash, Result};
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
    pub pieces: Vec<Patch>,
}

/// Patches as they arrived, perhaps before the commit. Each has the digest that it is said to lead to, and the sum that
/// it leads to if it could be verified.
pub(super) struct Received {
    base: Arc<State>,
    pieces: Vec<Patch>,
    ends: Vec<Option<(Hash, Sum)>>,
}

/// The patches to a committed version, with the sum that each leads to unless it was refused.
pub(super) struct Draft {
    base: Arc<State>,
    contents: Contents,
    pieces: Vec<Patch>,
    sums: Vec<Option<Sum>>,
}

impl Received {
    /// Continues the `earlier` ones if they have this base.
    pub fn new(base: Arc<State>, earlier: Option<Self>) -> Self {
        let count = base.sums.len();
        let earlier = earlier.filter(|earlier| earlier.base.contents == base.contents);
        earlier.unwrap_or_else(|| Self {
            base,
            pieces: vec![Patch::Cuts(Vec::new()); count],
            ends: vec![None; count],
        })
    }

    /// Verifies and takes patches, each with its extent and the digest that it leads to.
    pub fn add(&mut self, bound: &Bound, patches: Vec<((u32, Hash), Patch)>) -> Result<()> {
        let plan = bound.pieces();
        let pieces: Result<Vec<_>, _> =
            patches.iter().map(|((extent, _), _)| plan.extents().binary_search(extent)).collect();
        let pieces = pieces.map_err(|_| Error::unavailable("a patch arrived for no piece of the view"))?;
        let threads = bound.threads.for_patches(patches.iter().map(|(_, patch)| patch.bytes()).sum());
        let sums = threads.map(patches.len(), |at| match (pieces[at], &patches[at]) {
            (piece, (_, Patch::Whole(bytes))) => sum_of(plan, piece, bytes),
            (piece, ((extent, new), Patch::Cuts(cuts))) => {
                let old = *self.base.contents.digests.get(*extent as usize)?;
                Some(self.base.sums[piece] + plan.verify_between(piece, cuts, old, *new).ok()?)
            }
        });
        for ((piece, ((_, digest), patch)), sum) in pieces.into_iter().zip(patches).zip(sums) {
            (self.pieces[piece], self.ends[piece]) = (patch, sum.map(|sum| (digest, sum)));
        }
        Ok(())
    }

    /// Refuses the patches that lead elsewhere than to what was committed.
    pub fn into_draft(self, bound: &Bound, contents: Contents) -> Draft {
        let committed = |(end, extent): (Option<(Hash, Sum)>, &u32)| {
            end.filter(|(digest, _)| contents.digests.get(*extent as usize) == Some(digest))
                .map(|(_, sum)| sum)
        };
        let sums = self.ends.into_iter().zip(bound.pieces().extents()).map(committed).collect();
        Draft { base: self.base, contents, pieces: self.pieces, sums }
    }
}

impl Draft {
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

    /// Brings private memory to the target in one pass, which patches each piece while its sum has it in cache. If a piece
    /// is lacking, it undoes what it has done and gives `false`. It fails only before it writes.
    pub fn try_write(
        &self,
        bound: &Bound,
        plan: &PatchPlan,
        destinations: &mut Destinations<'_>,
    ) -> Result<bool> {
        let mut writers: Vec<_> =
            plan.writers(destinations)?.into_iter().map(|writer| (writer, false)).collect();
        let is_lacking = AtomicBool::new(false);
        bound.threads.for_each_piece(plan, &mut writers, |piece, (writer, is_patched)| {
            let Patch::Cuts(cuts) = &self.pieces[piece] else { return };
            if is_lacking.load(Relaxed) {
                return;
            }
            match writer.sum() {
                sum if sum == self.target.sums[piece] => {}
                sum if sum == self.base.sums[piece] => {
                    cuts.iter().for_each(|cut| writer.patch(cut));
                    *is_patched = true;
                }
                _ => is_lacking.store(true, Relaxed),
            }
        });
        // Whole pieces can't be undone, so they have waited.
        let is_lacking = is_lacking.into_inner();
        bound.threads.for_each(writers.into_iter().zip(&self.pieces), |((mut writer, is_patched), patch)| {
            match patch {
                Patch::Cuts(cuts) if is_lacking && is_patched => {
                    cuts.iter().rev().for_each(|cut| writer.unpatch(cut))
                }
                Patch::Whole(bytes) if !is_lacking => writer.write(bytes),
                _ => {}
            }
        });
        Ok(!is_lacking)
    }

    /// Brings private memory that has the sums `found`, and lacks no piece, to the target. It fails only before it writes.
    pub fn write(
        &self,
        bound: &Bound,
        plan: &PatchPlan,
        found: &[Sum],
        destinations: &mut Destinations<'_>,
    ) -> Result<()> {
        bound.threads.for_each_piece(plan, &mut plan.writers(destinations)?, |piece, writer| {
            match &self.pieces[piece] {
                _ if found[piece] == self.target.sums[piece] => {}
                Patch::Cuts(cuts) => cuts.iter().for_each(|cut| writer.patch(cut)),
                Patch::Whole(bytes) => writer.write(bytes),
            }
        });
        Ok(())
    }
}
