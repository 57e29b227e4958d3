//! Which arrays a write has changed.

use std::{fmt, sync::Arc};

use super::{patches::Patches, plans::Bound};

/// The arrays that a write may have changed. All others have the bytes that they had before it.
#[derive(Clone)]
pub struct Changed(Option<(Arc<Bound>, Arc<Patches>)>);

impl fmt::Debug for Changed {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("Changed").field(&self.shards()).finish()
    }
}

impl Changed {
    pub(super) const ALL: Self = Self(None);

    pub(super) fn by(bound: &Arc<Bound>, patches: &Arc<Patches>) -> Self {
        Self(Some((bound.clone(), patches.clone())))
    }

    /// Their places among the reader's shards, in order. It is `None` if all were written, as from a whole version or a
    /// mirror. The first call for a set of patches decodes them, so a write that isn't asked pays nothing.
    pub fn shards(&self) -> Option<&[u32]> {
        self.0.as_ref().map(|(bound, patches)| patches.shards(bound))
    }
}
