//! Taking extents in from writers, and finding memory for them.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use reshard_base::{Error, Result, checksum, timing::STORE_MEMORY_WAIT};
use reshard_memory::{Buffer, Pool};
use reshard_net::Connection;
use reshard_plan::CHUNK_BYTES;
use reshard_proto::{
    Durability, ExtentId, PublishId, Seal,
    chain::{Link, State, check_seal},
    message::{Body, Change, DataResponse, Descent},
};
use reshard_session::{
    Session,
    serve::{Failure, Served, reply, working},
};
use tokio::time::{Instant, sleep};
use tokio_util::task::task_tracker::TaskTrackerToken;

use super::{ExtentCopy, Store, header::DeltaFrame, settle::Check};

/// How long an extent waits for memory that no arriving extent has. Readers may be about to let go of some.
const WAIT_FOR_MEMORY: Duration = Duration::from_secs(2);
/// How often it looks again.
const MEMORY_POLL: Duration = Duration::from_millis(5);
/// How many of a group's publishes stay in memory: the newest, and the one that readers may still be on.
pub(super) const PUBLISHES_CACHED: u64 = 2;

/// The memory of an extent that isn't saved yet.
pub(super) struct Arrival {
    pub buffer: Buffer,
    /// Counts it among [`Store::arrivals`].
    pub counted: TaskTrackerToken,
}

/// An extent that a writer offers.
pub struct Offer {
    /// Orders the extents that wait.
    pub turn: u32,
    /// What its bytes must be.
    pub seal: Seal,
    /// How it must be kept.
    pub durability: Durability,
}

impl Store {
    /// Takes an extent from a writer, and answers once it is as safe as asked.
    pub async fn put(
        self: &Arc<Self>,
        session: &Session,
        connection: &mut Connection,
        offer: Offer,
        descent: Option<Descent>,
    ) -> Served {
        self.traffic.note();
        check_seal(&offer.seal)?;
        let state = State::of(&offer.seal);
        let parent = descent.as_ref().map(|Descent { base, .. }| State {
            id: ExtentId { publish: base.publish, ..state.id },
            digest: base.digest,
        });
        if !working(connection, self.has(state, offer.durability)).await? {
            self.take(session, connection, &offer, parent.zip(descent)).await?;
            self.traffic.note();
        }
        let is_delta = self.index.lock().delta(state).is_some_and(|delta| delta.parent() == parent);
        reply(connection, DataResponse::Kept { is_delta }, &[]).await
    }

    /// Keeps the extent as a delta if it can, and otherwise whole.
    async fn take(
        self: &Arc<Self>,
        session: &Session,
        connection: &mut Connection,
        offer: &Offer,
        descent: Option<(State, Descent)>,
    ) -> Served {
        match descent {
            Some((parent, Descent { holders, change: Change::Delta { len, sum, inline }, .. })) => {
                let link = Link { seal: offer.seal.clone(), parent, count: 0, len, sum };
                let _anchor = self.index.lock().anchor(parent.id);
                let footing = self.footing(session, &link, &holders, offer.durability);
                if link.check().is_ok()
                    && let Some(chain) = working(connection, footing).await?
                {
                    let count = chain.next_count(&self.index.lock());
                    drop(chain);
                    return self.take_delta(connection, offer, Link { count, ..link.clone() }, inline).await;
                }
            }
            Some((parent, Descent { change: Change::Unknown(lanes), .. })) => {
                lanes.check(offer.seal.len as usize)?;
                let whole = self.take_whole(connection, offer).await?;
                return working(connection, self.save_as_delta(offer, (parent, lanes), whole)).await;
            }
            None => {}
        }
        let whole = self.take_whole(connection, offer).await?;
        working(connection, self.save(offer.seal.clone(), whole, offer.durability)).await
    }

    async fn take_whole(&self, connection: &mut Connection, offer: &Offer) -> Result<Arrival, Failure> {
        // The host's own writers don't use the link.
        let remote = !connection.is_local();
        let admitted = async {
            let permit = if remote { Some(self.admission.enter(offer.turn).await) } else { None };
            Ok((permit, self.buffer_for(&offer.seal).await?))
        };
        let (_permit, mut arrival) = working(connection, admitted).await?;
        reply(connection, DataResponse::Admitted { delta: false }, &[]).await?;
        if connection.recv::<Body>().await.map_err(Failure::Broken)? != Body::Full {
            return Err(Failure::Broken(Error::invalid("a delta came unasked")));
        }
        let sums = read_chunks(connection, &mut arrival.buffer).await.map_err(Failure::Broken)?;
        Ok(check_arrival(&offer.seal, &sums).map(|()| arrival)?)
    }

    /// Whether it has the extent already, as durably as asked. It is listed then, even if it was only an ancestor.
    async fn has(self: &Arc<Self>, state: State, durability: Durability) -> Result<bool> {
        self.check_running()?;
        let _anchor = self.index.lock().anchor(state.id);
        let has_it = self.settle(state, durability, Check::Unchecked).await.is_ok();
        has_it.then(|| self.index.lock().list(state.id));
        Ok(has_it)
    }

    /// Memory for an extent: that of the same extent two publishes ago, a spare, or the oldest cached one's.
    pub(super) async fn buffer_for(&self, seal: &Seal) -> Result<Arrival> {
        check_seal(seal)?;
        self.uncache_before(seal.id);
        if self.is_memory_short_for(seal) {
            self.index.lock().evict_whole();
        }
        self.wait_for_memory(&self.pool, seal.len as usize).await
    }

    /// Memory for the body of a delta's file.
    pub(super) async fn buffer_for_delta(&self, link: &Link) -> Result<Arrival> {
        self.uncache_before(link.seal.id);
        self.wait_for_memory(&self.delta_pool, delta_capacity(link)).await
    }

    /// [`Self::buffer_for_delta`], unless it would wait.
    pub(super) fn buffer_for_delta_now(&self, link: &Link) -> Option<Arrival> {
        self.take_memory(&self.delta_pool, delta_capacity(link)).ok()
    }

    fn uncache_before(&self, ExtentId { publish, index }: ExtentId) {
        let Some(sequence) = publish.sequence.checked_sub(PUBLISHES_CACHED) else { return };
        for copy in self.index.lock().sound(ExtentId { publish: PublishId { sequence, ..publish }, index }) {
            copy.uncache();
            copy.uncache_delta();
        }
    }

    async fn wait_for_memory(&self, pool: &Arc<Pool>, len: usize) -> Result<Arrival> {
        let began = Instant::now();
        let mut give_up = began + WAIT_FOR_MEMORY;
        loop {
            if !self.arrivals.is_empty() {
                give_up = (Instant::now() + WAIT_FOR_MEMORY).min(began + STORE_MEMORY_WAIT);
            }
            match self.take_memory(pool, len) {
                Err(_) if Instant::now() <= give_up => sleep(MEMORY_POLL).await,
                result => return result,
            }
        }
    }

    fn take_memory(&self, pool: &Arc<Pool>, len: usize) -> Result<Arrival> {
        loop {
            let full = match pool.take(len) {
                Ok(buffer) => return Ok(Arrival { buffer, counted: self.arrivals.token() }),
                Err(full) => full,
            };
            let has_evicted = self.index.lock().evict_one();
            if !has_evicted {
                return Err(full);
            }
        }
    }

    pub(super) async fn save(
        self: &Arc<Self>,
        seal: Seal,
        arrival: Arrival,
        durability: Durability,
    ) -> Result<()> {
        let (len, copy) = (seal.len, ExtentCopy::of_whole(seal, arrival.buffer));
        self.keep_listed(copy, arrival.counted, durability).await?;
        self.counters.stored.fetch_add(len.into(), Relaxed);
        Ok(())
    }

    /// Adds a copy that has arrived to the inventory, once it is as safe as asked.
    pub(super) async fn keep_listed(
        self: &Arc<Self>,
        copy: Arc<ExtentCopy>,
        counted: TaskTrackerToken,
        durability: Durability,
    ) -> Result<()> {
        let list = |store: &Self, copy: Arc<ExtentCopy>| {
            let (id, mut index) = (copy.seal.id, store.index.lock());
            index.insert(copy).map(|()| index.list(id))
        };
        if durability == Durability::Memory {
            list(self, copy)?;
            // If the store began to stop meanwhile, this copy may not be saved with the rest.
            return self.check_running();
        }
        self.blocking(move |store| {
            let _counted = counted;
            copy.save(&store.files, 0)?;
            list(store, copy)
        })
        .await
    }
}

/// There are few sizes, so that buffers are reused.
fn delta_capacity(link: &Link) -> usize {
    DeltaFrame::of(link).len().next_power_of_two()
}

/// Fills the buffer, and checksums each chunk while it is still in the cache.
pub(super) async fn read_chunks(connection: &mut Connection, buffer: &mut [u8]) -> Result<Vec<u64>> {
    let mut sums = Vec::new();
    for chunk in buffer.chunks_mut(CHUNK_BYTES) {
        connection.read_payload(chunk).await?;
        sums.push(checksum(chunk));
    }
    Ok(sums)
}

pub(super) fn check_arrival(seal: &Seal, sums: &[u64]) -> Result<()> {
    match seal.sums == sums {
        true => Ok(()),
        false => Err(Error::unavailable(format!("{} was damaged on its way", seal.id))),
    }
}
