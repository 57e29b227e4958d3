//! What a set of views takes of each extent. It stays the same from version to version.

use std::collections::BTreeMap;

use reshard_base::{Hash, encode};
use reshard_plan::{Demand, Layout, Plan, Stencil};
use reshard_proto::{
    Manifest,
    message::{BundleName, MAX_ORDER_BYTES},
};

/// Patches are kept in memory, so past this many bytes they may be only [`LARGE_SHARE`] of the views.
const LARGE_BYTES: u64 = 1 << 30;
/// One in this many bytes of large views may come as patches.
const LARGE_SHARE: u64 = 8;
/// One in this many bytes of other views may come as patches.
const SMALL_SHARE: u64 = 2;

/// The stencils of one extent.
#[derive(Default)]
pub(super) struct Wanted {
    pub stencils: Vec<Stencil>,
    /// For each stencil, its view's place in [`Orders::views`].
    pub views: Vec<usize>,
    /// The packed bytes of all stencils.
    pub bytes: u64,
    hash: Hash,
}

/// One view's name and byte order.
#[derive(Clone, Copy, serde::Serialize)]
pub(super) struct OrderedView {
    pub view: Hash,
    pub order: Hash,
}

pub(super) struct Orders {
    /// Equal on hosts that can relay to each other.
    pub key: Hash,
    pub views: Vec<OrderedView>,
    pub extents: BTreeMap<u32, Wanted>,
    /// The packed bytes of all views.
    pub bytes: u64,
}

impl Orders {
    pub fn of_views(layout: &Layout, views: &[Demand]) -> Self {
        let (mut ordered, mut pieces) = (Vec::new(), Vec::new());
        for (place, view) in views.iter().enumerate() {
            let plan = Plan::new(layout, view);
            ordered.push(OrderedView { view: view.hash(), order: plan.order() });
            let piece = |(extent, _)| Some((place, extent, plan.stencil(layout, extent)?));
            pieces.extend(plan.extents().filter_map(piece));
        }
        Self::new(ordered, pieces)
    }

    /// The orders of one view without a name, with at most one stencil for each extent.
    pub fn of_pieces(pieces: Vec<(u32, Stencil)>) -> Self {
        Self::new(Vec::new(), pieces.into_iter().map(|(extent, stencil)| (0, extent, stencil)).collect())
    }

    fn new(views: Vec<OrderedView>, pieces: Vec<(usize, u32, Stencil)>) -> Self {
        let mut extents = BTreeMap::<u32, Wanted>::new();
        for (view, extent, stencil) in pieces {
            let wanted = extents.entry(extent).or_default();
            wanted.bytes += stencil.bytes();
            wanted.stencils.push(stencil);
            wanted.views.push(view);
        }
        for wanted in extents.values_mut() {
            wanted.hash = Hash::of(&encode(&wanted.stencils));
        }
        let bytes = extents.values().map(|wanted| wanted.bytes).sum();
        Self { key: Hash::of(&encode(&views)), views, extents, bytes }
    }

    pub fn name(&self, extent: u32, digest: Hash) -> BundleName {
        BundleName { extent, digest, stencils: self.extents[&extent].hash }
    }

    pub fn place_of(&self, view: Hash) -> Option<usize> {
        self.views.iter().position(|ordered| ordered.view == view)
    }

    /// Whether a store would take each extent's stencils in one order. Very many overlapping views may be too much.
    pub fn fit_requests(&self) -> bool {
        self.extents.values().all(|wanted| wanted.bytes <= MAX_ORDER_BYTES)
    }

    /// The most bytes of patches that are better than a whole transfer.
    pub fn limit(&self) -> u64 {
        (self.bytes / SMALL_SHARE).min(LARGE_BYTES).max(self.bytes / LARGE_SHARE)
    }

    /// Whether so much of what the views take of these extents was stored whole that patching wouldn't pay.
    pub fn are_mostly_whole(&self, manifest: &Manifest) -> bool {
        let (mut listed, mut whole) = (0u128, 0u128);
        for entry in &manifest.extents {
            let bytes = u128::from(self.extents.get(&entry.index).map_or(0, |wanted| wanted.bytes));
            listed += bytes;
            if !entry.is_delta {
                whole += bytes;
            }
        }
        whole * u128::from(self.bytes) > listed * u128::from(self.limit())
    }
}
