//! Taking extents in from writers, and finding memory for them.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use reshard_base::{Error, Hash, Result, checksum};
use reshard_memory::Buffer;
use reshard_net::Connection;
use reshard_plan::{CHUNK_BYTES, Delta, MAX_EXTENT_BYTES};
use reshard_proto::{
    Durability, ExtentId, PublishId, Seal,
    message::{Base, Body, DataResponse, Descent},
};
use reshard_session::serve::{Failure, Served, reply, working};
use tokio::time::{Instant, sleep};

use super::{ExtentCopy, Store, read::Whole};

/// How long an extent waits for memory that no arriving extent has. Readers may be about to let go of some.
const WAIT_FOR_MEMORY: Duration = Duration::from_secs(2);
/// How long it waits in all, behind extents on a slow link or on their way to a slow disk.
const WAIT_BEHIND_ARRIVALS: Duration = Duration::from_secs(120);
/// How often it looks again.
const MEMORY_POLL: Duration = Duration::from_millis(5);
/// How many of a group's publishes stay in memory: the newest, and the base of its deltas.
pub(super) const PUBLISHES_CACHED: u64 = 2;

/// The memory of an extent that isn't saved yet.
pub(super) struct Arrival {
    pub buffer: Buffer,
    /// A clone of [`Store::arrivals`].
    pub _counted: Arc<()>,
}

impl Store {
    /// Takes an extent from a writer, and answers once it is as safe as asked.
    pub async fn put(
        self: &Arc<Self>,
        connection: &mut Connection,
        turn: u32,
        seal: Seal,
        durability: Durability,
        base: Option<Descent>,
    ) -> Served {
        self.traffic.note();
        if !working(connection, self.has(seal.id, seal.digest(), durability)).await? {
            let arrival = self.take_body(connection, turn, &seal, base).await?;
            let len = u64::from(seal.len);
            working(connection, self.save(seal, arrival, durability)).await?;
            self.counters.stored.fetch_add(len, Relaxed);
            self.traffic.note();
        }
        reply(connection, DataResponse::Kept { is_delta: false }, &[]).await
    }

    async fn take_body(
        self: &Arc<Self>,
        connection: &mut Connection,
        turn: u32,
        seal: &Seal,
        base: Option<Descent>,
    ) -> Result<Arrival, Failure> {
        // The host's own writers don't use the link.
        let remote = !connection.is_local();
        let admitted = async {
            let permit = if remote { Some(self.admission.enter(turn).await) } else { None };
            Ok((
                permit,
                self.buffer_for(seal).await?,
                self.base_for(seal, base.map(|descent| descent.base)).await,
            ))
        };
        let (_permit, mut arrival, base) = working(connection, admitted).await?;
        let buffer = &mut arrival.buffer;
        reply(connection, DataResponse::Admitted { delta: base.is_some() }, &[]).await?;
        match (connection.recv().await.map_err(Failure::Broken)?, base) {
            (Body::Full, _) => {
                let sums = read_chunks(connection, buffer).await.map_err(Failure::Broken)?;
                Ok(check_arrival(seal, &sums).map(|()| arrival)?)
            }
            (Body::Delta(len), Some(base)) if len as usize <= buffer.len() => {
                let mut delta = vec![0; len as usize];
                connection.read_payload(&mut delta).await.map_err(Failure::Broken)?;
                buffer.copy_from_slice(&base);
                Delta::parse(&delta)?.patch(0, buffer)?;
                if !seal.matches(0, buffer) {
                    return Err(
                        Error::invalid(format!("the delta for {} gave the wrong bytes", seal.id)).into()
                    );
                }
                Ok(arrival)
            }
            (Body::Delta(_), _) => {
                Err(Failure::Broken(Error::invalid("a delta came unasked, or is too long")))
            }
        }
    }

    async fn base_for(self: &Arc<Self>, seal: &Seal, base: Option<Base>) -> Option<Whole> {
        let Base { publish, digest } = base?;
        let copy = self.find(ExtentId { publish, index: seal.id.index }, digest).ok()?;
        self.read_whole(&copy).await.ok().filter(|_| copy.seal.len == seal.len)
    }

    /// Whether it has the extent already, as durably as asked.
    async fn has(self: &Arc<Self>, id: ExtentId, digest: Hash, durability: Durability) -> Result<bool> {
        self.check_running()?;
        Ok(match self.find(id, digest) {
            Ok(copy) if copy.is_as_durable_as(durability) => {
                copy.checked.load(Relaxed) || self.verify(&copy).await.is_ok()
            }
            _ => false,
        })
    }

    /// Memory for an extent: that of the same extent two publishes ago, a spare, or the oldest cached one's.
    pub(super) async fn buffer_for(&self, seal: &Seal) -> Result<Arrival> {
        let (ExtentId { publish, index }, len) = (seal.id, seal.len as usize);
        check_shape(seal)?;
        if let Some(sequence) = publish.sequence.checked_sub(PUBLISHES_CACHED) {
            let old = ExtentId { publish: PublishId { sequence, ..publish }, index };
            self.index.lock().sound(old).map(|copy| copy.uncache());
        }
        let began = Instant::now();
        let mut give_up = began + WAIT_FOR_MEMORY;
        loop {
            if Arc::strong_count(&self.arrivals) > 1 {
                give_up = (Instant::now() + WAIT_FOR_MEMORY).min(began + WAIT_BEHIND_ARRIVALS);
            }
            match self.pool.take(len) {
                Ok(buffer) => return Ok(Arrival { buffer, _counted: self.arrivals.clone() }),
                Err(_) if self.index.lock().evict_one() => {}
                Err(error) if Instant::now() > give_up => return Err(error),
                Err(_) => sleep(MEMORY_POLL).await,
            }
        }
    }

    pub(super) async fn save(
        self: &Arc<Self>,
        seal: Seal,
        arrival: Arrival,
        durability: Durability,
    ) -> Result<()> {
        if durability == Durability::Memory {
            self.index.lock().insert(ExtentCopy::new(seal, Some(Arc::new(arrival.buffer)), None))?;
            // If the store began to stop meanwhile, this copy may not be saved with the rest.
            return self.check_running();
        }
        self.blocking(move |store| {
            let Arrival { buffer, _counted } = arrival;
            let file = store.files.write(&seal, &buffer, 0)?;
            store.index.lock().insert(ExtentCopy::new(seal, Some(Arc::new(buffer)), Some(file)))
        })
        .await
    }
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

/// Checks a seal that a peer has sent.
pub(super) fn check_shape(seal: &Seal) -> Result<()> {
    let len = seal.len as usize;
    if !(1..=MAX_EXTENT_BYTES).contains(&len) || seal.sums.len() != len.div_ceil(CHUNK_BYTES) {
        return Err(Error::invalid(format!(
            "an extent has 1 to {MAX_EXTENT_BYTES} bytes, and a checksum for each chunk"
        )));
    }
    Ok(())
}

pub(super) fn check_arrival(seal: &Seal, sums: &[u64]) -> Result<()> {
    match seal.sums == sums {
        true => Ok(()),
        false => Err(Error::unavailable(format!("{} was damaged on its way", seal.id))),
    }
}
