//! What a reader has, from which the next version is patched.

use std::sync::{
    Arc,
    atomic::{AtomicBool, AtomicU64},
};

use parking_lot::Mutex;
use reshard_base::Hash;
use reshard_plan::Sum;
use reshard_proto::{PublishId, VersionInfo, message::Basis};

use super::mirror::Mirror;

/// A reader whose arrays are overwritten again within this many versions gets a mirror.
const OVERWRITES_REMEMBERED_FOR: u32 = 8;
/// After this many dense versions in a row, a reader stops paying for a base that nothing is patched from. The next
/// sparse version then comes whole too.
const DENSE_VERSIONS_TO_GIVE_UP: u32 = 4;

/// Names a version by what it holds, and never by its number.
#[derive(Clone, PartialEq, Eq)]
pub(super) struct Contents {
    pub basis: Basis,
    /// The committed digest of each extent.
    pub digests: Arc<[Hash]>,
}

impl Contents {
    pub fn new(version: &VersionInfo, digests: Vec<Hash>) -> Self {
        Self { basis: Basis { publish: version.publish, layout: version.layout }, digests: digests.into() }
    }
}

/// One version of the view, with the sum of each piece.
pub(super) struct State {
    pub contents: Contents,
    pub sums: Vec<Sum>,
}

/// Where the base is.
#[derive(Default)]
pub(super) enum Base {
    #[default]
    Nowhere,
    /// The arrays were left in this state. The caller may have changed them since.
    Arrays(Arc<State>),
    Mirror(Arc<Mirror>),
}

impl Base {
    pub fn state(&self) -> Option<&Arc<State>> {
        match self {
            Self::Nowhere => None,
            Self::Arrays(state) => Some(state),
            Self::Mirror(mirror) => Some(&mirror.state),
        }
    }
}

/// What a reader and its staged versions share.
pub(super) struct Standing {
    has_deltas: bool,
    /// How many of the last versions were dense, with no other between them, and the last of them.
    dense_in_a_row: Mutex<(u32, Option<PublishId>)>,
    /// The number of the version that was applied last, or 0.
    pub version: AtomicU64,
    /// Whether the caller has said that it gives other arrays each time.
    pub wants_mirror: AtomicBool,
    /// It is locked while a mirror is changed.
    pub base: Mutex<Base>,
    /// For how many more versions the last overwrite of the arrays counts.
    overwrite_counts_for: Mutex<u32>,
}

impl Standing {
    pub fn new(has_deltas: bool) -> Self {
        Self {
            has_deltas,
            dense_in_a_row: Mutex::default(),
            version: AtomicU64::new(0),
            wants_mirror: AtomicBool::new(false),
            base: Mutex::default(),
            overwrite_counts_for: Mutex::default(),
        }
    }

    /// Whether a whole version becomes the base.
    pub fn keeps_base(&self) -> bool {
        self.has_deltas && self.dense_in_a_row.lock().0 < DENSE_VERSIONS_TO_GIVE_UP
    }

    pub fn note_staged(&self, publish: PublishId, is_dense: bool) {
        let (count, last) = &mut *self.dense_in_a_row.lock();
        let is_another = last.replace(publish) != Some(publish);
        *count = if is_dense { count.saturating_add(is_another.into()) } else { 0 };
    }

    pub fn base(&self) -> Option<Arc<State>> {
        self.base.lock().state().cloned()
    }

    /// Records what was written to the arrays. A mirror stays the base.
    pub fn note_written(&self, state: Arc<State>, was_overwritten: bool) {
        let mut counts_for = self.overwrite_counts_for.lock();
        *counts_for = if was_overwritten { OVERWRITES_REMEMBERED_FOR } else { counts_for.saturating_sub(1) };
        let mut base = self.base.lock();
        if !matches!(*base, Base::Mirror(_)) {
            *base = Base::Arrays(state);
        }
    }

    pub fn has_mirror(&self) -> bool {
        matches!(*self.base.lock(), Base::Mirror(_))
    }

    pub fn was_overwritten_lately(&self) -> bool {
        *self.overwrite_counts_for.lock() > 0
    }
}
