//! One rank's part of one publish: sending its extents a few at a time, and reporting them.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{FutureExt, future::OptionFuture};
use reshard_base::{Hash, NodeId, Result};
use reshard_proto::{Durability, Placed, PublishId, placement::StoreEntry};
use tokio::{task::JoinSet, time::Instant};

use super::{
    extent::{Extent, History, Shared},
    rank::Rank,
    snapshots::Snapshot,
};

/// How many of its extents a rank sends at a time.
const EXTENTS_IN_FLIGHT: usize = 4;

pub(super) struct Upload {
    shared: Arc<Shared>,
    durability: Durability,
    /// Each extent's digest, and the stores that have it.
    copies: BTreeMap<u32, (Hash, Vec<StoreEntry>)>,
    slowest: Duration,
}

impl Upload {
    pub fn new(rank: Arc<Rank>, publish: PublishId, snapshot: Snapshot, history: Option<History>) -> Self {
        let durability = rank.outlook.lock().durability;
        let shared = Arc::new(Shared { rank, publish, snapshot, history });
        Self { shared, durability, copies: BTreeMap::new(), slowest: Duration::ZERO }
    }

    pub fn publish(&self) -> PublishId {
        self.shared.publish
    }

    pub fn into_history(self) -> History {
        let digests = self.copies.iter().map(|(index, (digest, _))| (*index, *digest)).collect();
        History { digests, slowest: self.slowest, publish: self.shared.publish }
    }

    /// Forgets the copies that the leader won't accept.
    pub fn redo(&mut self, lost: Option<NodeId>, durability: Durability) {
        if durability > self.durability {
            (self.durability, self.copies) = (durability, BTreeMap::new());
        }
        if let Some(lost) = lost {
            self.shared.rank.outlook.lock().failed.insert(lost, Instant::now());
            self.copies.values_mut().for_each(|(_, holders)| holders.retain(|holder| holder.peer.id != lost));
        }
    }

    fn placed(&self, index: u32) -> Option<(u32, Placed)> {
        let (digest, holders) = self.copies.get(&index)?;
        let [first, second] = &holders[..] else { return None };
        Some((index, Placed { digest: *digest, holders: [first.peer.id, second.peer.id], is_delta: false }))
    }

    /// Brings every extent to two copies, and lists them. Early ones are reported on the way, so that
    /// readers can start on them.
    pub async fn store_all(&mut self) -> Result<(Vec<(u32, Placed)>, Durability)> {
        let shared = self.shared.clone();
        let extents = shared.rank.layout.extents_of(shared.rank.rank);
        let mut waiting =
            extents.clone().filter(|index| self.placed(*index).is_none()).collect::<Vec<_>>().into_iter();
        let (mut running, mut unreported, mut reporting) = (JoinSet::new(), Vec::new(), None);
        loop {
            for index in waiting.by_ref().take(EXTENTS_IN_FLIGHT - running.len()) {
                let holders = self.copies.remove(&index).map(|(_, holders)| holders).unwrap_or_default();
                let (shared, durability) = (shared.clone(), self.durability);
                let store = async move { Extent::new(&shared, index, durability).store(holders).await };
                self.shared.rank.session.environment.spawn_in(&mut running, store);
            }
            if running.is_empty() {
                return Ok((extents.filter_map(|index| self.placed(index)).collect(), self.durability));
            }
            if reporting.is_none() && !unreported.is_empty() {
                reporting = Some(
                    shared.rank.send_receipt(shared.publish, std::mem::take(&mut unreported), None).boxed(),
                );
            }
            tokio::select! {
                biased;
                Some(stored) = running.join_next() => {
                    let stored = stored.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))?;
                    self.slowest = self.slowest.max(stored.took);
                    self.copies.insert(stored.index, (stored.digest, stored.holders));
                    unreported.extend(self.placed(stored.index));
                }
                // The closing receipt learns of any failure again.
                Some(_) = OptionFuture::from(reporting.as_mut()) => reporting = None,
            }
        }
    }
}
