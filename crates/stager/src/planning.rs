//! The memory that a node's plans may take.
//!
//! A plan grows with the pairs of a reader's box and a writer's box that overlap, however few bytes those have. So a
//! reader of a tiny model could otherwise take all of its node's memory.

use std::{
    any::Any,
    sync::{Arc, Weak},
};

use parking_lot::Mutex;
use reshard_plan::{Demand, Layout, Plan};

/// Plans may take this share of the budget for staging, beside it.
const SHARE_OF_STAGING: u64 = 4;
const MIN_BYTES: u64 = 256 << 20;

/// The default has no limit, and is for a process that plans only for itself.
#[derive(Default)]
pub(crate) struct PlanBudget {
    limit: Option<u64>,
    /// Each value counts for as long as it lives.
    charges: Mutex<Vec<(Weak<dyn Any + Send + Sync>, u64)>>,
}

impl PlanBudget {
    pub fn of_node(staging_bytes: u64) -> Self {
        Self { limit: Some((staging_bytes / SHARE_OF_STAGING).max(MIN_BYTES)), charges: Mutex::default() }
    }

    /// Calls `plan`, which plans these demands, if that fits.
    pub fn charge<T: Send + Sync + 'static>(
        &self,
        layout: &Layout,
        demands: &[Demand],
        plan: impl FnOnce() -> T,
    ) -> Option<Arc<T>> {
        let Some(limit) = self.limit else { return Some(Arc::new(plan())) };
        let add = |sum: u64, demand| Some(sum + Plan::extra_memory(layout, demand, limit - sum)?);
        let bytes = demands.iter().try_fold(0, add)?;
        if bytes == 0 {
            return Some(Arc::new(plan()));
        }
        let mut charges = self.charges.lock();
        charges.retain(|(value, _)| value.strong_count() > 0);
        if charges.iter().map(|(_, bytes)| bytes).sum::<u64>() + bytes > limit {
            return None;
        }
        let value = Arc::new(plan());
        charges.push((Arc::downgrade(&value) as Weak<_>, bytes));
        Some(value)
    }
}
