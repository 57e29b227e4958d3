//! What a [`ViewMemory`](super::ViewMemory) is given, and what it answers.

use std::{ops::Range, sync::Arc};

use reshard_base::{Error, Result};
use reshard_plan::{ApplyPlan, Layout, PatchPlan, Placed, Plan, Sum, View};
use reshard_wire::message::Patch;

use super::threads::Threads;

/// All pieces of a view.
#[derive(Clone, Copy)]
pub struct Pieces<'a> {
    /// Where their elements lie. It stays the same for as long as the writers' layout does.
    pub plan: &'a PatchPlan,
    pub(crate) threads: Threads,
}

impl Pieces<'_> {
    /// Gives [`ViewMemory::sum`](super::ViewMemory::sum) from the sum of each piece, on the view's threads.
    pub(crate) fn sum_each(self, only: Option<&[usize]>, sum_of: impl Fn(usize) -> Sum + Sync) -> Vec<Sum> {
        if let Some(only) = only {
            return self.threads.map(only.len(), |at| sum_of(only[at]));
        }
        let mut sums = vec![Sum::default(); self.plan.extents().len()];
        self.threads.for_each_piece(self.plan, &mut sums, |piece, sum| *sum = sum_of(piece));
        sums
    }
}

/// One verified patch for each piece.
pub struct PatchSet {
    /// The sum that each piece has before its patch.
    pub base: Arc<[Sum]>,
    /// The sum that each has after it.
    pub target: Arc<[Sum]>,
    /// The patches.
    pub pieces: Vec<Patch>,
    /// For some of those that are one cut, its decoded list.
    pub lists: Vec<Option<Arc<Placed>>>,
}

impl PatchSet {
    /// A piece's cuts, each with its list if that was kept. A whole piece has none.
    pub fn cuts(&self, piece: usize) -> impl ExactSizeIterator<Item = (&[u8], Option<&Placed>)> {
        let cuts = if let Patch::Cuts(cuts) = &self.pieces[piece] { &cuts[..] } else { &[] };
        cuts.iter().map(move |cut| (&cut[..], self.lists[piece].as_deref()))
    }

    /// The cut of a piece that has one, which changes it.
    pub(crate) fn lone_cut(&self, piece: usize) -> Option<(&[u8], Option<&Placed>)> {
        let mut cuts = self.cuts(piece);
        cuts.next().filter(|_| cuts.len() == 0 && self.base[piece] != self.target[piece])
    }

    /// The pieces that can't be brought to the target from memory that has these sums.
    pub fn lacking(&self, found: &[Sum]) -> Vec<usize> {
        let is_lacking = |&piece: &usize| {
            let is_known = found[piece] == self.base[piece] || found[piece] == self.target[piece];
            !is_known && matches!(self.pieces[piece], Patch::Cuts(_))
        };
        (0..self.pieces.len()).filter(is_lacking).collect()
    }
}

/// What is known of some memory when it is patched.
#[derive(Clone, Copy)]
pub enum Prior<'a> {
    /// Its pieces have these sums, and none is [lacking](PatchSet::lacking).
    Summed(&'a [Sum]),
    /// They had these sums, but code that may write them has run since. What is patched must be summed again, and if that
    /// is lacking, they hold no version. The second sums are from [`ViewMemory::sum_apart`](super::ViewMemory::sum_apart).
    Dated(&'a [Sum], Option<&'a [Sum]>),
    /// Nothing. If a piece turns out to be lacking, all must be left as they were.
    Unknown,
    /// Other processes may be patching it at the same time, so steps may be added only to a private copy of a piece.
    Shared,
}

/// How a patch ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Patched {
    /// Every piece is at the target.
    All,
    /// Some piece is of neither version.
    Lacking {
        /// Whether others have been written. That may happen only on a device, or with [`Prior::Shared`].
        is_torn: bool,
    },
}

/// A write that has failed. One that is made from an [`Error`] has changed nothing.
#[derive(Debug)]
pub struct WriteError {
    /// Why.
    pub error: Error,
    /// Whether it has changed any element. The memory then holds no version.
    pub is_torn: bool,
}

impl WriteError {
    /// One that came after some elements were written.
    pub fn torn(error: Error) -> Self {
        Self { error, is_torn: true }
    }
}

impl From<Error> for WriteError {
    fn from(error: Error) -> Self {
        Self { error, is_torn: false }
    }
}

/// Verified bytes of a whole version, which may include some that the view doesn't take.
pub struct Window<'a> {
    /// The version's tensors.
    pub layout: &'a Layout,
    /// The order of the bytes.
    pub plan: &'a Plan,
    /// Which of the plan's bytes these are.
    pub range: Range<u64>,
    /// It starts with them.
    pub bytes: &'a [u8],
    /// The shards to fill.
    pub view: &'a View,
    /// The way from here to the view, if it has been planned already.
    pub(crate) apply: Option<&'a ApplyPlan>,
}

impl<'a> Window<'a> {
    /// All of a plan's bytes, for which `apply` was made.
    pub(crate) fn all(
        layout: &'a Layout,
        (plan, bytes): (&'a Plan, &'a [u8]),
        (view, apply): (&'a View, &'a ApplyPlan),
    ) -> Self {
        Self { layout, plan, range: 0..plan.bytes(), bytes, view, apply: Some(apply) }
    }

    /// Gives `run` the copies that take these bytes to the view's arrays.
    pub fn with_copies<T>(&self, run: impl FnOnce(&ApplyPlan) -> Result<T>) -> Result<T> {
        match self.apply {
            Some(apply) => run(apply),
            None => run(&ApplyPlan::of_window(self.layout, self.plan, self.view, self.range.clone())?),
        }
    }
}
