//! The part of a store that a piece of upkeep looks at.
//!
//! A parent has the same index as its child, which `Link::check` sees to. So whether a copy is needed, and what a fold
//! would gain, never depends on an extent with another index.

use std::collections::BTreeSet;

use reshard_wire::ExtentId;

#[derive(Debug, PartialEq)]
pub(crate) enum Scope {
    All,
    /// The extents with these indices, in every publish.
    Only(BTreeSet<u32>),
}

impl Scope {
    const NONE: Self = Self::Only(BTreeSet::new());

    pub fn is_empty(&self) -> bool {
        *self == Self::NONE
    }

    pub fn contains(&self, id: &ExtentId) -> bool {
        self.contains_index(id.index)
    }

    pub fn contains_index(&self, index: u32) -> bool {
        match self {
            Self::All => true,
            Self::Only(indices) => indices.contains(&index),
        }
    }

    pub(super) fn add(&mut self, id: ExtentId) {
        if let Self::Only(indices) = self {
            indices.insert(id.index);
        }
    }

    pub(super) fn add_all(&mut self, other: Self) {
        match (self, other) {
            (Self::Only(indices), Self::Only(more)) => indices.extend(more),
            (own, _) => *own = Self::All,
        }
    }

    pub(super) fn take(&mut self) -> Self {
        std::mem::replace(self, Self::NONE)
    }
}
