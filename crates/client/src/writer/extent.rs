//! Getting one extent onto its stores.

use std::{sync::Arc, time::Duration};

use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use reshard_base::{NodeId, Result, timing::PATIENCE};
use reshard_session::Effort;
use reshard_transfer::put::{Action, Event, Load, Parent, Role, Round, Shortfall, Takers};
use reshard_wire::{
    Copies, Durability, ExtentId, Footprint, Placed, PublishId,
    message::{Base, CatalogRequest, CatalogResponse, Lack},
};
use tokio::time::{Instant, sleep, timeout_at};

use super::{
    memory::WholeBytes,
    packed::{Difference, Packed},
    put::{Link, Offer},
    rank::Rank,
    sealed::Sealed,
    waiting::{Clock, Waiting},
};

/// A version with fewer extents than this commits too soon for an early report to gain anything.
const MIN_EXTENTS_TO_HURRY: u32 = 16;
/// An extent of this many bytes costs the leader far less to hear of twice than it costs a link to carry.
const MIN_BYTES_TO_HURRY: u32 = 4 << 20;
/// The pause after every store has failed an extent.
const ROUND_PAUSE: Duration = Duration::from_millis(200);
/// The most failed rounds that lengthen the patience.
const MAX_PATIENT_ROUNDS: u32 = 6;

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
        let clock = &mut Clock::new();
        if self.round(&mut takers, durability, PATIENCE, clock).await.is_err() {
            self.round(&mut takers, durability, 2 * PATIENCE, clock).await.map_err(|it| it.error())?;
        }
        Ok(self.as_parent(&takers))
    }

    /// Adds stores to `takers` until they are enough.
    pub async fn store(&self, mut takers: Takers, durability: Durability) -> Result<Takers> {
        let (mut clock, mut waiting) = (Clock::new(), Waiting::default());
        for round in 0.. {
            let patience = PATIENCE * (1 + round.min(MAX_PATIENT_ROUNDS));
            let Err(shortfall) = self.round(&mut takers, durability, patience, &mut clock).await else {
                break;
            };
            let error = shortfall.error();
            let copies = self.note_copies(shortfall.holders.len());
            let elapsed = clock.elapsed();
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

    /// Carries out one round.
    async fn round(
        &self,
        takers: &mut Takers,
        durability: Durability,
        patience: Duration,
        clock: &mut Clock,
    ) -> Result<(), Shortfall> {
        let (offer, outlook) = (&self.offer, &self.rank().outlook);
        let (parent, delta_len) =
            (offer.link.as_ref().map(|link| &link.parent), offer.delta().map(<[u8]>::len));
        let load = Load { index: self.index(), turn: offer.turn, len: offer.seal.len, parent, delta_len };
        let mut round = Round::new(Instant::now(), &outlook.lock(), load, takers);
        // Dropping these cancels them.
        let (mut puts, mut event) = (FuturesUnordered::new(), Event::Begun);
        loop {
            let now = Instant::now();
            let (actions, mut wake_at) = (round.handle(now, &mut outlook.lock(), event), now);
            for action in actions {
                match action {
                    Action::Offer(store, role) => {
                        let put = async move {
                            let result = offer.put(&store, role, durability, patience).await;
                            (now, store, role, result)
                        };
                        puts.push(put.boxed());
                    }
                    Action::OfferOnChain(store, late_after) => {
                        let put = offer.put_on_chain(store.clone(), durability, patience, late_after);
                        puts.push(put.map(move |result| (now, store, Role::Holder, result)).boxed());
                    }
                    Action::NoteFirstCopy(store, is_delta) => self.report_first_copy(store, is_delta),
                    Action::WakeAt(at) => wake_at = at,
                    Action::Stored => return Ok(()),
                    Action::Failed(shortfall) => return Err(shortfall),
                }
            }
            event = timeout_at(wake_at, puts.next()).await.map_or(Event::Woken, |answer| {
                let (began, store, role, result) = answer.expect("a round waits only for its offers");
                clock.note_put(began, patience, result.as_ref().err());
                Event::Answered(store, role, result)
            });
        }
    }

    /// Lets readers start on a large extent, and on each host's first, while the second copy is still on its way.
    /// A receipt for every small one would double the leader's work.
    /// A delta's second copy comes too soon after its first for that to gain anything.
    fn report_first_copy(&self, holder: NodeId, is_delta: bool) {
        let (rank, publish) = (self.rank().clone(), self.offer.seal.id.publish);
        if (self.offer.turn == 0 || self.offer.seal.len >= MIN_BYTES_TO_HURRY)
            && !publish.is_origin()
            && self.is_whole()
            && rank.layout.extent_count() >= MIN_EXTENTS_TO_HURRY
        {
            let (digest, holders) = (self.offer.seal.digest(), [holder; 2].into());
            let extents = vec![(self.index(), Placed { digest, holders, is_delta, stand_in: None })];
            self.rank().session.environment.spawn(tokio::time::timeout(PATIENCE, async move {
                rank.send_receipt(publish, extents, None).await
            }));
        }
    }
}
