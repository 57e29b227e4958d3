//! Taking extents in from writers, and finding memory for them.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use reshard_base::{Error, ErrorKind, Result, checksum, timing::STORE_MEMORY_WAIT};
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

use super::{
    ExtentCopy, Store,
    admission::Transfer,
    header::{DeltaFrame, Header},
    parity::Tail,
    settle::Check,
};

/// How long an extent waits for memory that no arriving extent has. Readers may be about to let go of some.
const WAIT_FOR_MEMORY: Duration = Duration::from_secs(2);
/// How often it looks again.
const MEMORY_POLL: Duration = Duration::from_millis(5);
/// How many of a group's publishes stay in memory: the newest, and the one that readers may still be on.
pub(super) const PUBLISHES_CACHED: u64 = 2;

/// How many files are written at a time. Their syncs share the file system's commits, and each takes a thread.
pub(super) const WRITES_AT_ONCE: usize = 64;

/// The memory of an extent that isn't saved yet.
pub(super) struct Arrival {
    pub buffer: Buffer,
    /// Counts it among [`Store::arrivals`].
    pub counted: TaskTrackerToken,
    /// The tail of its file, if it is a whole extent that goes to the disk.
    tail: Option<Tail>,
}

/// An extent that a writer offers.
pub struct Offer {
    /// Orders the extents that wait.
    pub turn: u32,
    /// Whether the writer has no other store left, and so waits for a slow disk.
    pub insists: bool,
    /// What its bytes must be.
    pub seal: Seal,
    /// How it must be kept.
    pub durability: Durability,
}

impl Offer {
    /// Whether it needs the disk, and another store's would do.
    fn may_leave(&self) -> bool {
        self.durability == Durability::Disk && !self.insists
    }
}

impl Offer {
    /// The sending of so many bytes for it.
    pub(super) fn transfer(&self, len: u32, connection: &Connection) -> Transfer {
        let (group, turn) = (self.seal.id.publish.group, self.turn);
        Transfer { group, turn, bytes: len.into(), is_on_the_link: !connection.is_local() }
    }
}

impl Store {
    /// Has it keep nothing only in memory, for a node that is going to restart by itself.
    pub fn save_everything(&self) {
        self.saves_all.store(true, Relaxed);
    }

    /// How it keeps an extent that must be at least this durable.
    pub(super) fn at_least(&self, asked: Durability) -> Durability {
        if self.saves_all.load(Relaxed) { Durability::Disk } else { asked }
    }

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
        let offer = Offer { durability: self.at_least(offer.durability), ..offer };
        // An extent on no chain can go elsewhere for nothing, so it doesn't wait to see whether a late write was a hiccup.
        if descent.is_none() && offer.may_leave() && self.files.health.is_suspect() {
            return Err(self.slow_disk().into());
        }
        let state = State::of(&offer.seal);
        let parent = descent.as_ref().map(|Descent { base, .. }| State {
            id: ExtentId { publish: base.publish, ..state.id },
            digest: base.digest,
        });
        if !self.for_writer(connection, &offer, self.has(state, offer.durability)).await? {
            match self.take(session, connection, &offer, parent.zip(descent)).await {
                Err(Failure::Refused(error)) if error.kind == ErrorKind::Full => {
                    return Err(self.refuse(&offer, error).await.into());
                }
                taken => taken?,
            }
            self.traffic.note();
        }
        let link = self.index.lock().delta(state).and_then(|delta| delta.link.clone());
        let is_delta = link.as_ref().is_some_and(|link| Some(link.parent) == parent);
        let file_bytes =
            crate::file_bytes(link.map_or(offer.seal.len as usize, |it| DeltaFrame::of(&it).len()));
        reply(connection, DataResponse::Kept { is_delta, file_bytes }, &[]).await
    }

    /// Runs a part of a put. A writer that has other stores to try is sent away as soon as the disk is slow.
    pub(super) async fn for_writer<T>(
        &self,
        connection: &mut Connection,
        offer: &Offer,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T, Failure> {
        working(connection, self.unless_disk(|disk| disk.is_slow && offer.may_leave(), Box::pin(work))).await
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
                let footing = self.footing(session, &link, &holders, offer);
                if link.check().is_ok()
                    && !self.has_refused(&link)
                    && let Some(chain) = self.for_writer(connection, offer, footing).await?
                {
                    let count = chain.next_count(&self.index.lock());
                    drop(chain);
                    return self.take_delta(connection, offer, Link { count, ..link.clone() }, inline).await;
                }
            }
            Some((parent, Descent { change: Change::Unknown(lanes), .. })) => {
                lanes.check(offer.seal.len as usize)?;
                let whole = self.take_whole(connection, offer).await?;
                return self
                    .for_writer(connection, offer, self.save_as_delta(offer, (parent, lanes), whole))
                    .await;
            }
            None => {}
        }
        let whole = self.take_whole(connection, offer).await?;
        self.for_writer(connection, offer, self.save(offer.seal.clone(), whole, offer.durability)).await
    }

    async fn take_whole(&self, connection: &mut Connection, offer: &Offer) -> Result<Arrival, Failure> {
        let transfer = offer.transfer(offer.seal.len, connection);
        let admitted = async {
            let permit = self.admission.enter(transfer).await;
            Ok((permit, self.buffer_for(&offer.seal).await?))
        };
        let (_permit, mut arrival) = self.for_writer(connection, offer, admitted).await?;
        reply(connection, DataResponse::Admitted { delta: false }, &[]).await?;
        if connection.recv::<Body>().await.map_err(Failure::Broken)? != Body::Full {
            return Err(Failure::Broken(Error::invalid("a delta came unasked")));
        }
        if offer.durability == Durability::Disk {
            // If there is no memory for it now, it is made when the file is written.
            arrival.tail = self.files.begin_tail(&Header::of_extent(&offer.seal), arrival.buffer.len()).ok();
        }
        let sums = read_chunks(connection, &mut arrival).await.map_err(Failure::Broken)?;
        Ok(check_arrival(&offer.seal, &sums).map(|()| arrival)?)
    }

    /// Whether it has the extent already, as durably as asked. It is listed then, even if it was only an ancestor.
    pub(super) async fn has(self: &Arc<Self>, state: State, durability: Durability) -> Result<bool> {
        self.check_fit()?;
        let _anchor = self.index.lock().anchor(state.id);
        let has_it = self.look_at_chain(state).await.is_ok()
            && self.settle(state, durability, Check::Unchecked).await.is_ok();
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
                Ok(buffer) => return Ok(Arrival { buffer, counted: self.arrivals.token(), tail: None }),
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
        *copy.tail.lock() = arrival.tail;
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
        if durability == Durability::Memory {
            self.index.lock().insert_listed(copy)?;
            // If the store began to stop meanwhile, this copy may not be saved with the rest.
            return self.check_running();
        }
        // The thread keeps the turn, so that writers who hang up can't pile threads onto a disk that hangs.
        let turn = self.writes.clone().acquire_owned().await;
        self.blocking(move |store| {
            let _held = (counted, turn);
            store.save_making_room(&copy, 0)?;
            store.index.lock().insert_listed(copy)
        })
        .await
    }
}

/// There are few sizes, so that buffers are reused.
fn delta_capacity(link: &Link) -> usize {
    DeltaFrame::of(link).len().next_power_of_two()
}

/// Fills the buffer, and adds each chunk to the checksums and to the tail while it is still in the cache.
pub(super) async fn read_chunks(connection: &mut Connection, arrival: &mut Arrival) -> Result<Vec<u64>> {
    let mut sums = Vec::new();
    for chunk in arrival.buffer.chunks_mut(CHUNK_BYTES) {
        connection.read_payload(chunk).await?;
        if let Some(tail) = &mut arrival.tail {
            tail.add(sums.len() * CHUNK_BYTES, chunk);
        }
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
