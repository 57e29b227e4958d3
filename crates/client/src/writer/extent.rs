//! Getting one extent onto two stores.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use reshard_base::{
    Context, ErrorCode, ErrorKind, NodeId, Result,
    timing::{PATIENCE, PUT_SLOW_ON_A_CHAIN},
};
use reshard_net::{Address, Lane};
use reshard_plan::{Sum, Summed};
use reshard_proto::{
    Durability, ExtentId, Footprint, Placed, PublishId,
    message::{Base, Body, Change, DataRequest, DataResponse, Descent, Witness},
    placement::StoreEntry,
};
use reshard_session::{exchange, expect};
use tokio::time::{Instant, sleep};

use super::{
    holders::Parent,
    memory::WholeBytes,
    rank::Rank,
    sealed::Sealed,
    snapshot::{Difference, Packed},
    waiting::{Shortfall, Waiting},
};

/// A version with fewer extents than this commits too soon for an early report to gain anything.
const MIN_EXTENTS_TO_HURRY: u32 = 16;
/// The pause after every store has failed an extent.
const ROUND_PAUSE: Duration = Duration::from_millis(200);
/// The most failed rounds that lengthen the patience.
const MAX_PATIENT_ROUNDS: u32 = 6;
/// A third store is tried when an extent has taken this many times as long as the slowest whole one last did, for its bytes.
const SLOW_FACTOR: u32 = 3;
/// How many extents a rank sends at a time. Deltas mostly wait for the stores' disks.
pub(super) const EXTENTS_IN_FLIGHT: usize = 16;
/// How many of those may be whole. They fill the link, and should finish one after another.
pub(super) const WHOLES_IN_FLIGHT: usize = 4;
const DELTAS_PER_WHOLE_IN_FLIGHT: f64 = (EXTENTS_IN_FLIGHT / WHOLES_IN_FLIGHT) as f64;
/// A whole extent is never called slow sooner than this.
const SLOW_AT_LEAST: Duration = Duration::from_secs(1);
/// A whole extent with no earlier one to compare with is slow after this long.
const SLOW_AT_FIRST: Duration = Duration::from_secs(10);

/// A store that has an extent.
pub(super) struct Holder {
    pub store: StoreEntry,
    kept: Kept,
}

/// How a store has kept an extent.
struct Kept {
    is_delta: bool,
    file_bytes: u64,
}

/// How an extent continues the chain of the last version's.
struct Link {
    parent: Parent,
    /// The changes from the parent's bytes, if the snapshot had those.
    delta: Option<Summed>,
    /// The linear sum of the bytes that `delta` was made from.
    parent_sum: Sum,
}

/// One extent on its way.
pub(super) struct Extent {
    rank: Arc<Rank>,
    /// Its place among its host's extents.
    turn: u32,
    seal: Sealed,
    whole: Box<dyn WholeBytes>,
    link: Option<Link>,
    footprint: Footprint,
}

impl Extent {
    pub fn new(rank: Arc<Rank>, publish: PublishId, packed: Packed) -> Self {
        let Packed { index, whole, sums, difference, mut footprint } = packed;
        let seal = Sealed::new(ExtentId { publish, index }, rank.layout.extent(index).len as u32, sums);
        let parent = rank.outlook.lock().parent(index).cloned();
        let has_delta = matches!(difference, Difference::Delta { .. });
        let link = parent.and_then(|parent| Link::new(parent, &seal, difference));
        if has_delta && link.as_ref().is_some_and(|link| link.delta.is_none()) {
            // It was compared with a publish that was skipped, and not with the version before.
            (footprint.compared, footprint.changed) = (0, 0);
        }
        let turn = rank.turn + index - rank.layout.extents_of(rank.rank).start;
        Self { rank, turn, seal, whole, link, footprint }
    }

    pub fn index(&self) -> u32 {
        self.seal.id.index
    }

    /// Whether there is no delta to send in its place.
    pub fn is_whole(&self) -> bool {
        self.link.as_ref().is_none_or(|link| link.delta.is_none())
    }

    pub fn as_base(&self) -> Base {
        Base { publish: self.seal.id.publish, digest: self.seal.digest() }
    }

    pub fn footprint(&self, holders: &[Holder]) -> Footprint {
        let stored_bytes = holders.iter().map(|holder| holder.kept.file_bytes).min().unwrap_or(0);
        Footprint { stored_bytes, ..self.footprint }
    }

    pub fn placed(&self, holders: [&Holder; 2]) -> Placed {
        let is_delta = holders.iter().any(|holder| holder.kept.is_delta);
        Placed {
            digest: self.seal.digest(),
            holders: holders.map(|holder| holder.store.peer.id).into(),
            is_delta,
            stand_in: None,
        }
    }

    /// Stores an extent that no version needs, so it waits for no store to come back or to make room.
    pub async fn store_as_parent(&self) -> Result<Parent> {
        let (mut holders, durability) = (Vec::new(), self.rank.outlook.lock().durability);
        if self.try_all_stores(&mut holders, durability, PATIENCE).await.is_err() {
            self.try_all_stores(&mut holders, durability, 2 * PATIENCE).await.map_err(|it| it.error())?;
        }
        Ok(Parent { base: self.as_base(), holders: holders.into_iter().map(|it| it.store.peer).collect() })
    }

    /// Adds stores to `holders` until there are two.
    pub async fn store(&self, mut holders: Vec<Holder>, durability: Durability) -> Result<Vec<Holder>> {
        let (began, mut waiting) = (Instant::now(), Waiting::default());
        for round in 0.. {
            let patience = PATIENCE * (1 + round.min(MAX_PATIENT_ROUNDS));
            let Err(shortfall) = self.try_all_stores(&mut holders, durability, patience).await else { break };
            let error = shortfall.error();
            let elapsed = began.elapsed();
            if !waiting.goes_on(&shortfall, elapsed)
                && !Box::pin(waiting.goes_on_for_leases(&shortfall, elapsed, self.rank.make_room())).await
            {
                return Err(error);
            }
            self.rank.session.note(&error);
            sleep(ROUND_PAUSE).await;
        }
        Ok(holders)
    }

    /// Tries each store at most once. A slow one isn't cancelled but raced, since the delay may be ours.
    async fn try_all_stores(
        &self,
        holders: &mut Vec<Holder>,
        durability: Durability,
        patience: Duration,
    ) -> Result<(), Shortfall> {
        let (mut puts, mut trying, mut failed) = (FuturesUnordered::new(), Vec::new(), BTreeMap::new());
        let (mut wanted, mut slow_after, mut raced) = (2, self.slow_after(), Vec::new());
        while holders.len() < 2 {
            while holders.len() + trying.len() < wanted {
                let taken = |store: &StoreEntry| {
                    let mut others = holders.iter().map(|holder| &holder.store).chain(&trying);
                    others.any(|other| other.host == store.host)
                };
                let Some(store) =
                    self.best_store(|store| !taken(store) && !failed.contains_key(&store.peer.id))
                else {
                    break;
                };
                trying.push(store.clone());
                puts.push(async move { (self.put(&store, durability, patience).await, store) });
            }
            let Ok(finished) = tokio::time::timeout(slow_after, puts.next()).await else {
                (wanted, slow_after) = (wanted + 1, slow_after * 2);
                raced.clone_from(&trying);
                continue;
            };
            let Some((result, store)) = finished else {
                let holder = holders.first().map(|holder| holder.store.host.clone());
                return Err(Shortfall { holder, failures: failed.into_values().collect() });
            };
            trying.retain(|other| *other != store);
            match result {
                Ok(kept) => {
                    let holder = Holder { store, kept };
                    if holders.is_empty() {
                        self.report_first_copy(&holder);
                    }
                    holders.push(holder);
                }
                Err(error) => {
                    // A store with no room for one more chain still has room for the deltas of those that it has.
                    if error.kind != ErrorKind::Full || self.is_whole() {
                        self.rank.outlook.lock().shun(store.peer.id);
                    }
                    failed.insert(store.peer.id, (store.host, error));
                }
            }
        }
        // Such a race is over before the store can tell that its disk is slow, and the next publish shouldn't repeat it.
        for loser in raced.iter().filter(|store| self.link.is_none() && trying.contains(store)) {
            self.rank.outlook.lock().shun(loser.peer.id);
        }
        Ok(())
    }

    fn slow_after(&self) -> Duration {
        let at_least = if self.link.is_some() { PUT_SLOW_ON_A_CHAIN } else { SLOW_AT_LEAST };
        let delta = self.link.as_ref().and_then(|link| link.delta.as_ref());
        // Deltas share the link with more others than whole extents do, and a long one takes seconds on a healthy store.
        let share =
            |delta: &Summed| delta.bytes.len() as f64 / f64::from(self.seal.len) * DELTAS_PER_WHOLE_IN_FLIGHT;
        match (self.rank.outlook.lock().slowest_whole, delta.map(share)) {
            (Some(slowest), share) => at_least.max(slowest.mul_f64(share.unwrap_or(1.0)) * SLOW_FACTOR),
            (None, Some(_)) => at_least,
            (None, None) => SLOW_AT_FIRST,
        }
    }

    /// Lets readers start on each host's first extent while the second copies are still on their way. That
    /// is enough to fill their links, and a receipt for every first copy would double the leader's work.
    /// A delta's second copy comes too soon after its first for that to gain anything.
    fn report_first_copy(&self, holder: &Holder) {
        let (rank, publish) = (self.rank.clone(), self.seal.id.publish);
        if self.turn == 0
            && !publish.is_origin()
            && self.is_whole()
            && rank.layout.extent_count() >= MIN_EXTENTS_TO_HURRY
        {
            let extents = vec![(self.index(), self.placed([holder; 2]))];
            self.rank.session.environment.spawn(tokio::time::timeout(PATIENCE, async move {
                rank.send_receipt(publish, extents, None).await
            }));
        }
    }

    fn best_store(&self, allowed: impl Fn(&StoreEntry) -> bool) -> Option<StoreEntry> {
        let (rank, spread_index) = (&self.rank, self.index() + self.rank.spread);
        let outlook = rank.outlook.lock();
        let ranked = match &self.link {
            Some(link) => outlook.ranked_for_chain(self.index(), &link.parent, spread_index),
            None => outlook.stores.ranked(&rank.host, spread_index, self.turn + rank.spread),
        };
        outlook.best(ranked.into_iter().filter(|store| allowed(store))).cloned()
    }

    async fn put(&self, store: &StoreEntry, durability: Durability, patience: Duration) -> Result<Kept> {
        let address = self.rank.address_of(&store.peer);
        let send = |link| self.send(store.peer.id, &address, link, durability, patience);
        match send(self.link.as_ref()).await {
            // A store that can't use the delta can still use the whole.
            Err(error) if error.kind == ErrorKind::InvalidArgument && self.link.is_some() => send(None).await,
            Err(error) if error.code == ErrorCode::DamagedPut => {
                tracing::warn!("{error}, so store {} gets the extent whole", store.peer.address);
                self.seal.mend(&*self.whole, &self.rank.session.environment).await?;
                send(None).await
            }
            result => result,
        }
        .context(|| format!("store {}", store.peer.address))
    }

    async fn send(
        &self,
        store: NodeId,
        address: &Address,
        link: Option<&Link>,
        durability: Durability,
        patience: Duration,
    ) -> Result<Kept> {
        let mut connection =
            self.rank.session.endpoint.connect(address, Lane::Data, patience).await?.trusted_with(None)?;
        let base = link.map(|link| self.descent(link));
        // Patience grows only once every store has been tried, and then a slow disk is better than none.
        let insists = patience > PATIENCE;
        let offer =
            DataRequest::Put { store, turn: self.turn, insists, seal: self.seal.get(), durability, base };
        let mut response = exchange(&mut connection, &offer).await?;
        if let DataResponse::Admitted { delta: wants_delta } = response {
            match link.and_then(|link| link.delta.as_ref()).filter(|_| wants_delta) {
                Some(Summed { bytes, .. }) => {
                    connection.send_with(&Body::Delta(bytes.len() as u32), bytes).await?
                }
                None => self.whole.fetch().await?.send(&mut connection).await?,
            }
            response = connection.recv::<Result<DataResponse>>().await??;
        }
        let kept =
            expect!(response, DataResponse::Kept { is_delta, file_bytes } => Kept { is_delta, file_bytes })?;
        connection.recycle();
        Ok(kept)
    }

    fn descent(&self, link: &Link) -> Descent {
        let change = match &link.delta {
            Some(delta) => {
                Change::of_delta(delta, Witness { parent_sum: link.parent_sum, guard: self.seal.guard() })
            }
            None => Change::Unknown(self.rank.layout.lanes(self.index())),
        };
        let holders = self.rank.outlook.lock().sources(&link.parent);
        Descent { base: link.parent.base, holders, stand_ins: Vec::new(), is_for_stand_in: false, change }
    }
}

impl Link {
    /// A store can tell a delta from the wrong bytes only if it has the parent's sum. So one is offered only if the bytes
    /// that it was made from have the parent's digest. After a skipped publish, for one, they don't.
    fn new(parent: Parent, seal: &Sealed, difference: Difference) -> Option<Self> {
        let (parent_sum, delta) = match difference {
            Difference::Whole => return None,
            Difference::Unknown => Default::default(),
            Difference::Delta { from, delta } => {
                let id = ExtentId { publish: parent.base.publish, ..seal.id };
                let (parent_sum, compared) = (from.linear, Sealed::new(id, seal.len, from));
                (parent_sum, (compared.digest() == parent.base.digest).then_some(delta))
            }
        };
        Some(Self { parent, delta, parent_sum })
    }
}
