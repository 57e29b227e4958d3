//! One rank's part of one publish: sending its extents as they become ready, and reporting them.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use futures::{FutureExt, future::OptionFuture};
use reshard_base::{NodeId, Result, timing::PATIENCE};
use reshard_transfer::{
    lateness::Usual,
    put::{EXTENTS_IN_FLIGHT, Takers, WHOLES_IN_FLIGHT},
};
use reshard_wire::{Durability, Footprint, Placed, PublishId, placement::Racks};
use tokio::{
    sync::mpsc,
    task::JoinSet,
    time::{Instant, sleep_until},
};

use super::{extent::Extent, packed::Packed, rank::Rank};

/// A rank's early receipts are this far apart for each rank of its group, so the leader gets 2,500 a second at most.
const RECEIPT_GAP_PER_RANK: Duration = Duration::from_micros(400);
/// They are also so many of their own round trips apart. Announcements wait in the leader's queue too, and ranks that
/// asked again at once would keep that full. See `journal/early-announcements.md`.
const RECEIPT_GAP_ROUND_TRIPS: u32 = 2;

pub(super) struct Upload {
    rank: Arc<Rank>,
    publish: PublishId,
    durability: Durability,
    /// The extents that the caller's thread is still packing.
    arriving: mpsc::UnboundedReceiver<Packed>,
    /// The extents that have arrived and aren't being sent, each with the stores that have it.
    extents: BTreeMap<u32, (Extent, Takers)>,
    slowest_whole: Option<Duration>,
}

impl Upload {
    pub fn new(rank: Arc<Rank>, publish: PublishId, arriving: mpsc::UnboundedReceiver<Packed>) -> Self {
        let durability = rank.outlook.lock().durability;
        Self { rank, publish, durability, arriving, extents: BTreeMap::new(), slowest_whole: None }
    }

    pub fn publish(&self) -> PublishId {
        self.publish
    }

    /// Makes this publish, which has committed, the base of the next.
    pub fn note_commit(&self) {
        let parents = self.extents.iter().map(|(index, (extent, takers))| (*index, extent.as_parent(takers)));
        let mut outlook = self.rank.outlook.lock();
        outlook.note_commit(self.publish, parents.collect());
        outlook.pace.note_commit(self.usual(), self.slowest_whole);
    }

    fn usual(&self) -> Option<Usual> {
        let deltas =
            || self.extents.values().filter_map(|(extent, takers)| Some((extent.offer.delta()?, takers)));
        let took = deltas().flat_map(|(_, takers)| takers.all()).map(|taker| taker.kept.took).max()?;
        Some(Usual { took, size: deltas().map(|(delta, _)| delta.len() as u64).max()? })
    }

    /// Forgets the copies that the leader won't accept.
    pub fn redo(&mut self, lost: &[NodeId], durability: Durability, needs_chains: bool) {
        let all_are_lost = durability > self.durability;
        self.durability = self.durability.max(durability);
        let mut outlook = self.rank.outlook.lock();
        let racks = needs_chains.then(|| Racks::new(&outlook.stores, |_| true));
        for (_, takers) in self.extents.values_mut() {
            if all_are_lost {
                *takers = Takers::default();
            }
            lost.iter().for_each(|lost| takers.forget(*lost));
            racks.as_ref().inspect(|racks| takers.keep_chains(outlook.copies, racks));
        }
        outlook.needs_chains |= needs_chains;
        lost.iter().for_each(|lost| outlook.pace.note_unconfirmed(Instant::now(), *lost));
    }

    /// What the stored extents have changed and added.
    pub fn footprint(&self) -> Footprint {
        self.extents.values().map(|(extent, takers)| extent.footprint(takers)).sum()
    }

    pub fn stand_ins_rest_on(&self) -> BTreeSet<PublishId> {
        let stood_in = self.extents.values().filter(|(_, takers)| !takers.absent.is_empty());
        stood_in.filter_map(|(extent, _)| Some(extent.offer.link.as_ref()?.parent.base.publish)).collect()
    }

    fn placed(&self, index: u32) -> Option<(u32, Placed)> {
        let (extent, takers) = self.extents.get(&index)?;
        takers.are_enough.then(|| (index, extent.placed(takers)))
    }

    /// Stores every extent, and lists them. Early ones are reported on the way, so that
    /// readers can start on them.
    pub async fn store_all(&mut self) -> Result<(Vec<(u32, Placed)>, Durability)> {
        let (rank, publish) = (self.rank.clone(), self.publish);
        let indices = rank.layout.extents_of(rank.rank);
        let mut to_arrive = indices.len() - self.extents.len();
        let lacking = self.extents.extract_if(.., |_, (_, takers)| !takers.are_enough);
        let mut queue = Queue { waiting: lacking.map(|(_, extent)| extent).collect(), ..Default::default() };
        let (mut unreported, mut reporting) = (Vec::new(), None);
        loop {
            queue.start(&rank, self.durability);
            if queue.running.is_empty() && to_arrive == 0 {
                return Ok((indices.filter_map(|index| self.placed(index)).collect(), self.durability));
            }
            if reporting.is_none() && !unreported.is_empty() {
                reporting = Some(report(&rank, publish, std::mem::take(&mut unreported)).boxed());
            }
            tokio::select! {
                biased;
                Some(sent) = queue.next() => {
                    let Sent { extent, takers, took } = sent?;
                    let index = extent.index();
                    if extent.is_whole() {
                        self.slowest_whole = self.slowest_whole.max(Some(took));
                    }
                    self.extents.insert(index, (extent, takers));
                    unreported.extend(self.placed(index));
                }
                packed = self.arriving.recv(), if to_arrive > 0 => {
                    let packed = packed.ok_or_else(|| rank.ended())?;
                    to_arrive -= 1;
                    let extent = Extent::new(rank.clone(), publish, packed);
                    extent.note_copies(0);
                    queue.waiting.push_back((extent, Takers::default()));
                }
                Some(()) = OptionFuture::from(reporting.as_mut()) => reporting = None,
            }
        }
    }
}

/// Sends an early receipt, and returns when the next may follow.
async fn report(rank: &Rank, publish: PublishId, extents: Vec<(u32, Placed)>) {
    let began = Instant::now();
    // The closing receipt learns of any failure again.
    _ = rank.send_receipt(publish, extents, None).await;
    sleep_until(began + receipt_gap(rank.layout.world_size(), began.elapsed())).await;
}

fn receipt_gap(ranks: u32, round_trip: Duration) -> Duration {
    (RECEIPT_GAP_PER_RANK * ranks).max((RECEIPT_GAP_ROUND_TRIPS * round_trip).min(PATIENCE))
}

/// An extent that has enough copies.
struct Sent {
    extent: Extent,
    takers: Takers,
    took: Duration,
}

/// The extents that lack a copy, in their order.
#[derive(Default)]
struct Queue {
    waiting: VecDeque<(Extent, Takers)>,
    running: JoinSet<Result<Sent>>,
    wholes_running: usize,
}

impl Queue {
    fn start(&mut self, rank: &Rank, durability: Durability) {
        while self.running.len() < EXTENTS_IN_FLIGHT {
            let may_start =
                |(next, _): &mut (Extent, _)| !next.is_whole() || self.wholes_running < WHOLES_IN_FLIGHT;
            let Some((extent, takers)) = self.waiting.pop_front_if(may_start) else { break };
            self.wholes_running += usize::from(extent.is_whole());
            rank.session.environment.spawn_in(&mut self.running, async move {
                let began = Instant::now();
                let takers = extent.store(takers, durability).await?;
                Ok(Sent { extent, takers, took: began.elapsed() })
            });
        }
    }

    async fn next(&mut self) -> Option<Result<Sent>> {
        let joined = self.running.join_next().await?;
        let sent = joined.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()));
        Some(sent.inspect(|sent| self.wholes_running -= usize::from(sent.extent.is_whole())))
    }
}
