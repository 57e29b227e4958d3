//! Getting one extent onto its stores.

use std::{sync::Arc, time::Duration};

use reshard_base::{
    Result,
    timing::{PATIENCE, PUT_SLOW_ON_A_CHAIN},
};
use reshard_session::Effort;
use reshard_wire::{
    Copies, Durability, ExtentId, Footprint, Place, Placed, PublishId,
    message::{Base, CatalogRequest, CatalogResponse, Lack},
    placement::{StoreEntry, Wish},
};
use tokio::time::{Instant, sleep};

use super::{
    holders::Parent,
    memory::WholeBytes,
    put::{Link, Offer},
    rank::Rank,
    round::Round,
    sealed::Sealed,
    snapshot::{Difference, Packed},
    takers::{Taker, Takers},
    waiting::{Shortfall, Waiting},
};

/// A version with fewer extents than this commits too soon for an early report to gain anything.
const MIN_EXTENTS_TO_HURRY: u32 = 16;
/// The pause after every store has failed an extent.
const ROUND_PAUSE: Duration = Duration::from_millis(200);
/// The most failed rounds that lengthen the patience.
const MAX_PATIENT_ROUNDS: u32 = 6;
/// One more store is tried when an extent has taken this many times as long as the slowest whole one last did, for its bytes.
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

/// One extent on its way.
pub(super) struct Extent {
    pub offer: Arc<Offer>,
    whole: Arc<dyn WholeBytes>,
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
        let whole = Arc::from(whole);
        let offer = Arc::new(Offer { rank, turn, seal, link, whole: Arc::downgrade(&whole) });
        Self { offer, whole, footprint }
    }

    pub fn rank(&self) -> &Arc<Rank> {
        &self.offer.rank
    }

    pub fn index(&self) -> u32 {
        self.offer.seal.id.index
    }

    /// Whether there is no delta to send in its place.
    pub fn is_whole(&self) -> bool {
        self.offer.delta().is_none()
    }

    /// What the next version's extent continues, once this one is committed.
    pub fn as_parent(&self, takers: &Takers) -> Parent {
        let base = Base { publish: self.offer.seal.id.publish, digest: self.offer.seal.digest() };
        let stand_in = takers.stand_in.as_ref().map(|it| it.store.peer.clone());
        let holders = takers.of_chain().cloned().collect();
        Parent::new(base, holders, stand_in, self.offer.link.as_ref().map(|link| &link.parent))
    }

    pub fn footprint(&self, takers: &Takers) -> Footprint {
        let stored_bytes = takers.all().map(|taker| taker.kept.file_bytes).min().unwrap_or(0);
        Footprint { stored_bytes, ..self.footprint }
    }

    pub fn placed(&self, takers: &Takers) -> Placed {
        let ((holders, stand_in), is_delta) = (takers.ids(), takers.all().any(|taker| taker.kept.is_delta));
        Placed { digest: self.offer.seal.digest(), holders, is_delta, stand_in }
    }

    /// Stores an extent that no version needs, so it waits for no store to come back or to make room.
    pub async fn store_as_parent(&self) -> Result<Parent> {
        let (mut takers, durability) = (Takers::default(), self.rank().outlook.lock().durability);
        if Round::new(self, &mut takers, durability, PATIENCE).run().await.is_err() {
            Round::new(self, &mut takers, durability, 2 * PATIENCE).run().await.map_err(|it| it.error())?;
        }
        Ok(self.as_parent(&takers))
    }

    /// Adds stores to `takers` until they are enough.
    pub async fn store(&self, mut takers: Takers, durability: Durability) -> Result<Takers> {
        let (began, mut waiting) = (Instant::now(), Waiting::default());
        for round in 0.. {
            let patience = PATIENCE * (1 + round.min(MAX_PATIENT_ROUNDS));
            let Err(shortfall) = Round::new(self, &mut takers, durability, patience).run().await else {
                break;
            };
            let error = shortfall.error();
            let copies = self.note_copies(shortfall.holders.len());
            let elapsed = began.elapsed();
            let make_room = || self.ask_for_room(durability, copies, &shortfall);
            if !waiting.goes_on(&shortfall, elapsed)
                && !Box::pin(waiting.goes_on_for_leases(&shortfall, elapsed, make_room())).await
            {
                return Err(error);
            }
            self.rank().session.note_failure(Effort::Put(self.index()), &error);
            sleep(ROUND_PAUSE).await;
        }
        self.rank().session.note_success(Effort::Put(self.index()));
        self.rank().lacking.lock().remove(&self.index());
        self.whole.release();
        Ok(takers)
    }

    /// Notes that so many hosts have it, and returns how many more a commit needs at least.
    pub fn note_copies(&self, holders: usize) -> u8 {
        let needed = if self.is_whole() { self.rank().outlook.lock().copies } else { Copies::TWO };
        let copies = needed.count().saturating_sub(holders);
        let len = self.offer.delta().map_or(self.offer.seal.len as usize, <[u8]>::len);
        self.rank().lacking.lock().insert(self.index(), (copies * len) as u64);
        copies as u8
    }

    /// Has silent leases yield, and tells whether room may come.
    async fn ask_for_room(&self, durability: Durability, copies: u8, shortfall: &Shortfall) -> bool {
        let chain = self.offer.link.iter().flat_map(|link| &link.parent.holders).map(|holder| holder.id);
        let lack = Lack {
            durability,
            len: self.offer.seal.len,
            delta: self.offer.delta().map(|delta| (delta.len() as u32, chain.collect())),
            holders: shortfall.holders.clone(),
            copies,
            all_bytes: self.rank().lacking.lock().values().sum(),
            silent: shortfall.silent_hosts(),
        };
        let request = CatalogRequest::MakeRoom { group: self.rank().group, lack };
        self.rank().session.call(&request).await == Ok(CatalogResponse::RoomMayCome(true))
    }

    /// How long it should take, to judge by the last whole extents.
    fn expected(&self) -> Option<Duration> {
        // Deltas share the link with more others than whole extents do, and a long one takes seconds on a healthy store.
        let share =
            |delta: &[u8]| delta.len() as f64 / f64::from(self.offer.seal.len) * DELTAS_PER_WHOLE_IN_FLIGHT;
        Some(self.rank().outlook.lock().slowest_whole?.mul_f64(self.offer.delta().map_or(1.0, share)))
    }

    /// How long all stores may be silent before one more is asked to be a holder.
    pub fn slow_after(&self) -> Duration {
        let at_least = if self.offer.link.is_some() { PUT_SLOW_ON_A_CHAIN } else { SLOW_AT_LEAST };
        match self.expected() {
            Some(expected) => at_least.max(expected * SLOW_FACTOR),
            None if self.is_whole() => SLOW_AT_FIRST,
            None => at_least,
        }
    }

    /// How long a holder may take over the delta before a stand-in is asked too.
    pub fn late_after(&self) -> Duration {
        let (bytes, expected) = (self.offer.delta().map_or(0, <[u8]>::len), self.expected());
        self.rank().outlook.lock().pace.late_after(bytes, expected.unwrap_or(SLOW_AT_LEAST))
    }

    /// If it has a delta, the stores on which that continues the chain.
    pub fn holders_of_chain(&self) -> Option<Vec<StoreEntry>> {
        let link = self.offer.link.as_ref().filter(|link| link.delta.is_some())?;
        let outlook = self.rank().outlook.lock();
        outlook.holders_of_chain(self.index(), &link.parent, &self.rank().as_sender(&outlook.stores))
    }

    /// Lets readers start on each host's first extent while the second copies are still on their way. That
    /// is enough to fill their links, and a receipt for every first copy would double the leader's work.
    /// A delta's second copy comes too soon after its first for that to gain anything.
    pub fn report_first_copy(&self, holder: &Taker) {
        let (rank, publish) = (self.rank().clone(), self.offer.seal.id.publish);
        if self.offer.turn == 0
            && !publish.is_origin()
            && self.is_whole()
            && rank.layout.extent_count() >= MIN_EXTENTS_TO_HURRY
        {
            let (digest, holders) = (self.offer.seal.digest(), [holder.store.peer.id; 2].into());
            let extents = vec![(
                self.index(),
                Placed { digest, holders, is_delta: holder.kept.is_delta, stand_in: None },
            )];
            self.rank().session.environment.spawn(tokio::time::timeout(PATIENCE, async move {
                rank.send_receipt(publish, extents, None).await
            }));
        }
    }

    /// The best store for one more copy, given where the `other_copies` are and where stores have `failed`.
    pub fn best_store(
        &self,
        other_copies: &[&Place],
        failed: &[&Place],
        allowed: impl Fn(&StoreEntry) -> bool,
    ) -> Option<StoreEntry> {
        let (rank, extent) = (self.rank(), self.index() + self.rank().spread);
        let outlook = rank.outlook.lock();
        let sender = rank.as_sender(&outlook.stores);
        let preferred = &match &self.offer.link {
            Some(link) => outlook.preferred_for_chain(self.index(), &link.parent, &sender),
            None => outlook.stores.dealt(&sender, outlook.copies, extent, self.offer.turn + rank.spread),
        };
        let wish = Wish { near: sender.place, extent, preferred, other_copies, failed };
        outlook.stores.choose(&wish, allowed, |id| outlook.is_shunned(id)).cloned()
    }
}
