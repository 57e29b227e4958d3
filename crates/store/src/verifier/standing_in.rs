//! A stand-in's word that it has the deltas that it took for other stores.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use reshard_base::{Hash, Result};
use reshard_wire::{Durability, ExtentId, PublishId, chain::State};

use super::Verifier;
use crate::copy::ExtentCopy;

impl Verifier {
    /// Checks that it has these extents' deltas, as durably as asked.
    pub(super) async fn confirm_deltas(
        self: &Arc<Self>,
        publish: PublishId,
        extents: &[(u32, Hash)],
        durability: Durability,
    ) -> Result<()> {
        let is_safe = |copy: &&Arc<ExtentCopy>| {
            copy.checked.load(Relaxed) && (copy.is_on_disk() || durability == Durability::Memory)
        };
        let find = |&(index, digest): &(u32, Hash)| {
            let (id, held) = (ExtentId { publish, index }, self.chains.index.lock());
            let delta = held.delta(State { id, digest }).filter(|copy| held.is_listed(id) && is_safe(copy));
            delta.cloned().ok_or_else(|| self.chains.absent(id).into())
        };
        let find_all = || self.chains.check_fit().and_then(|()| extents.iter().map(find).collect());
        self.look_at(find_all()?).await?;
        find_all().map(drop)
    }
}
