//! The changes that lead from one state of the view to another.

use std::sync::Arc;

use bytes::Bytes;
use reshard_base::{Checksum, Error, Hash, Result};
use reshard_plan::{PatchPlan, Placed, Sum};
use reshard_wire::message::{Basis, Bridge, Patch};

use super::{
    plans::Bound,
    state::{Contents, State},
};
use crate::memory::PatchSet;

/// Verified patches, and the states that they lead from and to.
pub(super) struct Patches {
    pub base: Arc<State>,
    pub target: Arc<State>,
    pub set: Arc<PatchSet>,
    /// The checksum that each patch had before it was verified.
    checksums: Vec<u64>,
}

/// Patches as they arrived, perhaps before the commit. Each has the digest that it is said to lead to, and the sum that
/// it leads to if it could be verified.
pub(super) struct Received {
    base: Arc<State>,
    layout: Hash,
    pieces: Vec<Patch>,
    lists: Vec<Option<Arc<Placed>>>,
    checksums: Vec<u64>,
    ends: Vec<Option<(Hash, Sum)>>,
    /// If they start from an origin, which stands for the base in a new layout, the sums that they start from.
    origin: Option<Vec<Sum>>,
}

/// The patches to a committed version, with the sum that each leads to unless it was refused.
pub(super) struct Draft {
    base: Arc<State>,
    contents: Contents,
    pieces: Vec<Patch>,
    lists: Vec<Option<Arc<Placed>>>,
    checksums: Vec<u64>,
    sums: Vec<Option<Sum>>,
}

impl Received {
    /// Continues the `earlier` ones if they have this base and this layout.
    pub fn new(bound: &Bound, base: Arc<State>, earlier: Option<Self>) -> Self {
        let (layout, basis) = (bound.layout.hash(), base.contents.basis);
        let count = bound.own_plan().extents().len();
        let earlier = earlier.filter(|it| it.base.contents == base.contents && it.layout == layout);
        earlier.unwrap_or_else(|| Self {
            base,
            layout,
            pieces: vec![Patch::Cuts(Vec::new()); count],
            lists: vec![None; count],
            checksums: vec![0; count],
            ends: vec![None; count],
            origin: (basis.layout != layout || basis.publish.is_origin())
                .then(|| vec![Sum::default(); count]),
        })
    }

    /// Verifies and takes patches, each with its extent and the digest that it leads to.
    pub fn add(&mut self, bound: &Bound, mut patches: Vec<((u32, Hash), Patch)>) -> Result<()> {
        let plan = bound.pieces();
        let pieces: Result<Vec<_>, _> =
            patches.iter().map(|((extent, _), _)| plan.extents().binary_search(extent)).collect();
        let pieces = pieces.map_err(|_| Error::unavailable("a patch arrived for no piece of the view"))?;
        let threads = bound.threads.for_patches(patches.iter().map(|(_, patch)| patch.bytes()).sum());
        let detach = |(_, patch): &mut (_, Patch)| self.origin.as_ref().and_then(|_| Bridge::detach(patch));
        let bridges = Vec::from_iter(patches.iter_mut().map(detach));
        let verify = |at: usize| match (pieces[at], &patches[at]) {
            (piece, (_, Patch::Whole(bytes))) => sum_of(plan, piece, bytes).map(|sum| (sum, sum, None)),
            (piece, ((_, new), Patch::Cuts(cuts))) if self.origin.is_some() => {
                let Bridge { from, sum } = bridges[at]?;
                let (added, list) = plan.verify_and_keep(piece, cuts, from, *new).ok()?;
                Some((sum - added, sum, list.map(Arc::new)))
            }
            (piece, ((extent, new), Patch::Cuts(cuts))) => {
                let (old, sum) = (*self.base.contents.digests.get(*extent as usize)?, self.base.sums[piece]);
                let (added, list) = plan.verify_and_keep(piece, cuts, old, *new).ok()?;
                Some((sum, sum + added, list.map(Arc::new)))
            }
        };
        let sums = threads.map(patches.len(), |at| (checksum_of(&patches[at].1), verify(at)));
        for ((piece, ((_, digest), patch)), (checksum, sums)) in pieces.into_iter().zip(patches).zip(sums) {
            self.checksums[piece] = checksum;
            (self.pieces[piece], self.ends[piece]) =
                (patch, sums.as_ref().map(|(_, after, _)| (digest, *after)));
            if let (Some(origin), Some((before, ..))) = (&mut self.origin, &sums) {
                origin[piece] = *before;
            }
            self.lists[piece] = sums.and_then(|(.., list)| list);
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
        let Basis { publish, layout } = contents.basis;
        let basis = Basis { publish: self.base.contents.basis.base_for(publish, layout), layout };
        let origin =
            |sums: Vec<_>| State { contents: Contents { basis, digests: Arc::default() }, sums: sums.into() };
        Draft {
            base: self.origin.map_or(self.base, |sums| Arc::new(origin(sums))),
            contents,
            pieces: self.pieces,
            lists: self.lists,
            checksums: self.checksums,
            sums,
        }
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
            (self.pieces[piece], self.lists[piece]) = (Patch::Whole(bytes.clone()), None);
            self.checksums[piece] = checksum_of(&self.pieces[piece]);
            self.sums[piece] = sum_of(bound.pieces(), piece, &bytes);
        }
    }

    /// It gives `None` while a piece is refused.
    pub fn finish(self) -> Option<Patches> {
        let sums = self.sums.into_iter().collect::<Option<_>>()?;
        let target = Arc::new(State { contents: self.contents, sums });
        let set = PatchSet {
            base: self.base.sums.clone(),
            target: target.sums.clone(),
            pieces: self.pieces,
            lists: self.lists,
        };
        Some(Patches { base: self.base, target, set: Arc::new(set), checksums: self.checksums })
    }
}

fn sum_of(plan: &PatchPlan, piece: usize, bytes: &[u8]) -> Option<Sum> {
    let stencil = plan.stencil(piece);
    (bytes.len() as u64 == stencil.bytes()).then(|| stencil.sum(bytes))
}

fn checksum_of(patch: &Patch) -> u64 {
    match patch {
        Patch::Whole(bytes) => Checksum::extend(0, bytes),
        Patch::Cuts(cuts) => cuts.iter().fold(0, |before, cut| Checksum::extend(before, cut)),
    }
}

impl Patches {
    /// The pieces whose patches have changed in memory since they were verified.
    pub fn damaged(&self, bound: &Bound) -> Vec<usize> {
        let pieces = &self.set.pieces;
        let threads = bound.threads.for_reading(pieces.iter().map(|patch| patch.bytes() as usize).sum());
        let found = threads.map(pieces.len(), |piece| checksum_of(&pieces[piece]));
        (0..pieces.len()).filter(|&piece| found[piece] != self.checksums[piece]).collect()
    }

    /// A draft of the same patches, in which some can be replaced.
    pub fn reopen(&self) -> Draft {
        Draft {
            base: self.base.clone(),
            contents: self.target.contents.clone(),
            pieces: self.set.pieces.clone(),
            lists: self.set.lists.clone(),
            checksums: self.checksums.clone(),
            sums: self.target.sums.iter().copied().map(Some).collect(),
        }
    }
}
