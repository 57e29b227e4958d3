//! What a view holds, by content.

use std::sync::Arc;

use reshard_base::Hash;
use reshard_plan::Sum;
use reshard_wire::{VersionInfo, message::Basis};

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
    pub sums: Arc<[Sum]>,
}
