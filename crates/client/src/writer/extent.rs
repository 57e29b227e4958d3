//! Getting one extent onto two stores.

use std::{
    collections::BTreeMap,
    sync::{Arc, OnceLock},
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use reshard_base::{Context, ErrorKind, Hash, NodeId, Result};
use reshard_net::{Address, Lane};
use reshard_plan::changes;
use reshard_proto::{
    Durability, ExtentId, Placed, PublishId, Seal,
    message::{Base, Body, Change, DataRequest, DataResponse, Descent},
    placement::StoreEntry,
};
use reshard_session::{PATIENCE, exchange};
use tokio::time::{Instant, sleep};

use super::{
    rank::Rank,
    snapshots::Snapshot,
    waiting::{Shortfall, Waiting},
};

/// A version with fewer extents than this commits too soon for an early report to gain anything.
const MIN_EXTENTS_TO_HURRY: u32 = 16;
/// How long a store that failed is tried last.
const SHUN_FOR: Duration = Duration::from_secs(10);
/// The pause after every store has failed an extent.
const ROUND_PAUSE: Duration = Duration::from_millis(200);
/// The most failed rounds that lengthen the patience.
const MAX_PATIENT_ROUNDS: u32 = 6;
/// A third store is tried when an extent has taken this many times as long as the last publish's slowest.
const SLOW_FACTOR: u32 = 3;
/// But no sooner than this.
const SLOW_AT_LEAST: Duration = Duration::from_secs(1);
/// And with no publish to compare with, after this.
const SLOW_AT_FIRST: Duration = Duration::from_secs(10);

/// What one publish leaves for the next.
pub(super) struct History {
    pub digests: BTreeMap<u32, Hash>,
    pub slowest: Duration,
    pub publish: PublishId,
}

/// What all of a publish's extents share.
pub(super) struct Shared {
    pub rank: Arc<Rank>,
    pub publish: PublishId,
    pub snapshot: Snapshot,
    pub history: Option<History>,
}

/// An extent that has two copies.
pub(super) struct Stored {
    pub index: u32,
    pub digest: Hash,
    pub holders: Vec<StoreEntry>,
    pub took: Duration,
}

/// One extent on its way.
pub(super) struct Extent<'a> {
    shared: &'a Shared,
    /// Its place among its host's extents.
    turn: u32,
    seal: Seal,
    durability: Durability,
    bytes: &'a [u8],
    base: Option<(Base, &'a [u8])>,
    /// Encoded when the first remote store needs it. `None` inside if it wouldn't pay.
    delta: OnceLock<Option<Vec<u8>>>,
}

impl<'a> Extent<'a> {
    pub fn new(shared: &'a Shared, index: u32, durability: Durability) -> Self {
        let info = shared.rank.layout.extent(index);
        let range = info.offset as usize..(info.offset + info.len) as usize;
        let bytes = &shared.snapshot.bytes[range.clone()];
        let base =
            shared.history.as_ref().zip(shared.snapshot.base.as_ref()).and_then(|(history, snapshot)| {
                Some((
                    Base { publish: history.publish, digest: *history.digests.get(&index)? },
                    &snapshot[range],
                ))
            });
        let seal = Seal::of(ExtentId { publish: shared.publish, index }, bytes);
        let turn = shared.rank.turn + index - shared.rank.layout.extents_of(shared.rank.rank).start;
        Self { shared, turn, seal, durability, bytes, base, delta: OnceLock::new() }
    }

    /// Adds stores to `holders` until there are two.
    pub async fn store(self, mut holders: Vec<StoreEntry>) -> Result<Stored> {
        let (began, mut waiting) = (Instant::now(), Waiting::default());
        for round in 0.. {
            let Err(shortfall) =
                self.try_all_stores(&mut holders, PATIENCE * (1 + round.min(MAX_PATIENT_ROUNDS))).await
            else {
                break;
            };
            let error = shortfall.error();
            if !waiting.goes_on(&shortfall, began.elapsed()) {
                return Err(error);
            }
            self.shared.rank.session.note(&error);
            sleep(ROUND_PAUSE).await;
        }
        Ok(Stored { index: self.seal.id.index, digest: self.seal.digest(), holders, took: began.elapsed() })
    }

    /// Tries each store at most once. A slow one isn't cancelled but raced, since the delay may be ours.
    async fn try_all_stores(
        &self,
        holders: &mut Vec<StoreEntry>,
        patience: Duration,
    ) -> Result<(), Shortfall> {
        let rank = &self.shared.rank;
        let history = self.shared.history.as_ref();
        let mut slow_after =
            history.map_or(SLOW_AT_FIRST, |history| (history.slowest * SLOW_FACTOR).max(SLOW_AT_LEAST));
        let (mut puts, mut trying, mut failed) = (FuturesUnordered::new(), Vec::new(), BTreeMap::new());
        let mut wanted = 2;
        while holders.len() < 2 {
            while holders.len() + trying.len() < wanted {
                let taken =
                    |store: &StoreEntry| holders.iter().chain(&trying).any(|other| other.host == store.host);
                let Some(store) =
                    self.best_store(|store| !taken(store) && !failed.contains_key(&store.peer.id))
                else {
                    break;
                };
                trying.push(store.clone());
                puts.push(async move { (self.put(&store, patience).await, store) });
            }
            let Ok(finished) = tokio::time::timeout(slow_after, puts.next()).await else {
                (wanted, slow_after) = (wanted + 1, slow_after * 2);
                continue;
            };
            let Some((result, store)) = finished else {
                let holder = holders.first().map(|holder| holder.host.clone());
                return Err(Shortfall { holder, failures: failed.into_values().collect() });
            };
            trying.retain(|other| *other != store);
            match result {
                Ok(()) => {
                    if holders.is_empty() {
                        self.report_first_copy(store.peer.id);
                    }
                    holders.push(store);
                }
                Err(error) => {
                    rank.outlook.lock().failed.insert(store.peer.id, Instant::now());
                    failed.insert(store.peer.id, (store.host, error));
                }
            }
        }
        Ok(())
    }

    /// Lets readers start on each host's first extent while the second copies are still on their way. That
    /// is enough to fill their links, and a receipt for every first copy would double the leader's work.
    fn report_first_copy(&self, holder: NodeId) {
        let (rank, publish) = (self.shared.rank.clone(), self.shared.publish);
        if self.turn == 0 && rank.layout.extent_count() >= MIN_EXTENTS_TO_HURRY {
            let extents = vec![(
                self.seal.id.index,
                Placed { digest: self.seal.digest(), holders: [holder; 2], is_delta: false },
            )];
            self.shared.rank.session.environment.spawn(tokio::time::timeout(PATIENCE, async move {
                rank.send_receipt(publish, extents, None).await
            }));
        }
    }

    fn best_store(&self, allowed: impl Fn(&StoreEntry) -> bool) -> Option<StoreEntry> {
        let (rank, index) = (&self.shared.rank, self.seal.id.index);
        let outlook = rank.outlook.lock();
        let shunned = |store: &&StoreEntry| {
            outlook.failed.get(&store.peer.id).is_some_and(|when| when.elapsed() < SHUN_FOR)
        };
        let ranked =
            outlook.stores.ranked(&rank.host, index + rank.spread, self.turn + rank.spread).into_iter();
        ranked.filter(|store| allowed(store)).min_by_key(|store| (!store.alive, shunned(store))).cloned()
    }

    async fn put(&self, store: &StoreEntry, patience: Duration) -> Result<()> {
        let (address, delta) = match &self.shared.rank.local {
            Some((id, socket)) if *id == store.peer.id => (socket.clone(), None),
            _ => (Address::Tcp(store.peer.address.clone()), self.delta()),
        };
        match self.send(store.peer.id, &address, delta, patience).await {
            // The store checks what the delta gives it.
            Err(error) if error.kind == ErrorKind::InvalidArgument && delta.is_some() => {
                self.send(store.peer.id, &address, None, patience).await
            }
            result => result,
        }
        .context(|| format!("store {}", store.peer.address))
    }

    fn delta(&self) -> Option<(Base, &[u8])> {
        let (base, base_bytes) = self.base?;
        let delta = self.delta.get_or_init(|| {
            changes::encode(&self.shared.rank.layout.lanes(self.seal.id.index), base_bytes, self.bytes)
        });
        Some((base, delta.as_ref()?))
    }

    async fn send(
        &self,
        store: NodeId,
        address: &Address,
        delta: Option<(Base, &[u8])>,
        patience: Duration,
    ) -> Result<()> {
        let mut connection = self.shared.rank.session.endpoint.connect(address, Lane::Data, patience).await?;
        let base =
            delta.map(|(base, delta)| Descent { base, holders: Vec::new(), change: Change::of_delta(delta) });
        let offer = DataRequest::Put {
            store,
            turn: self.turn,
            seal: self.seal.clone(),
            durability: self.durability,
            base,
        };
        if let DataResponse::Admitted { delta: has_base } = exchange(&mut connection, &offer).await? {
            match delta.filter(|_| has_base) {
                Some((_, delta)) => connection.send_with(&Body::Delta(delta.len() as u32), delta).await?,
                None => connection.lend(&Body::Full, self.bytes).await?,
            }
            connection.recv::<Result<DataResponse>>().await??;
        }
        connection.recycle();
        Ok(())
    }
}
