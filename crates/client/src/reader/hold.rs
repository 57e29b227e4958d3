//! The hold that a staged version has.

use std::sync::Arc;

use reshard_base::Result;
use reshard_session::Lease;
use reshard_wire::{HoldId, VersionInfo, message::Resolved};
use tokio::time::Instant;

use super::{plans::Bound, source::Source};
use crate::keeper::Keeper;

/// A version that is held, with the view bound to its layout.
pub(super) struct Hold {
    pub id: HoldId,
    pub version: VersionInfo,
    pub bound: Arc<Bound>,
    pub keeper: Keeper,
    /// When the wait for the version ended, and staging began.
    pub since: Instant,
}

impl Hold {
    /// One that this process has from the catalog itself. It comes with where the version is.
    pub async fn of_lease(source: &Source, lease: Lease) -> Result<(Arc<Self>, Resolved)> {
        let (id, resolved, since) = (lease.id(), lease.resolved.clone(), Instant::now());
        let (version, keeper) = (resolved.version.clone(), Keeper::Own(Box::new(lease)));
        let bound = source.wanted.bind_version(&source.store, &version).await?;
        Ok((Arc::new(Self { id, version, bound, keeper, since }), resolved))
    }
}
