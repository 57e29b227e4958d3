//! The hold that a staged version has.

use std::sync::Arc;

use reshard_wire::{HoldId, VersionInfo};
use tokio::time::Instant;

use super::plans::Bound;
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
