//! Sending parcels a few at a time, which keeps the link's queue short.
//!
//! A host's own requests and acknowledgements wait in that queue, so with a long one it falls behind as a
//! receiver. Askers who wait here get keepalives, where in the queue they would hear nothing and give up.

use std::{
    pin::pin,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use parking_lot::Mutex;
use reshard_base::Error;
use reshard_net::Connection;
use reshard_proto::message::DataResponse;
use tokio::{
    sync::Semaphore,
    time::{Instant, timeout},
};

use crate::serve::{Failure, Served, working};

/// How many parcels a relay has on their way out at a time.
const RELAY_SENDS: usize = 8;
/// How many a store has. It pulls nothing itself, and its acknowledgements may be slow while writers fill its link.
const STORE_SENDS: usize = 32;
/// How long a slow or paused asker can keep one of those turns.
const TURN_LASTS: Duration = Duration::from_secs(1);

/// The most that one slow asker makes the outlet expect of the next.
const MAX_EXPECTED_DRAIN: Duration = Duration::from_millis(160);

/// What is sent for a parcel.
#[derive(Clone, Copy)]
pub enum Payload<'a> {
    /// The parcel, on the heap.
    Heap(&'a [u8]),
    /// The parcel in a pool's buffer, whose pages the kernel may send without copying them.
    Pooled(&'a [u8]),
}

/// The turns in which one role sends its parcels.
pub struct Outlet {
    turns: Semaphore,
    sent_bytes: AtomicU64,
    /// How long the last parcel took to drain.
    drain_time: Mutex<Duration>,
}

impl Outlet {
    /// The outlet of a stager.
    pub fn of_relay() -> Self {
        Self::new(RELAY_SENDS)
    }

    /// The outlet of a store.
    pub fn of_store() -> Self {
        Self::new(STORE_SENDS)
    }

    fn new(turns: usize) -> Self {
        Self { turns: Semaphore::new(turns), sent_bytes: AtomicU64::new(0), drain_time: Mutex::default() }
    }

    /// The bytes of all payloads that it has sent.
    pub fn sent_bytes(&self) -> u64 {
        self.sent_bytes.load(Relaxed)
    }

    /// Counts bytes that were sent without a turn.
    pub fn count(&self, bytes: u64) {
        self.sent_bytes.fetch_add(bytes, Relaxed);
    }

    /// Sends a parcel when its turn comes. `sum` is the parcel's checksum.
    pub async fn send(&self, connection: &mut Connection, sum: u64, payload: Payload<'_>) -> Served {
        // Loopback has no queue.
        if connection.is_loopback() {
            return self.write(connection, sum, payload).await;
        }
        let turn = working(connection, async { Ok(self.turns.acquire().await) }).await?;
        let mut send = pin!(async {
            self.write(connection, sum, payload).await?;
            let (began, expected) = (Instant::now(), *self.drain_time.lock());
            _ = timeout(TURN_LASTS, connection.drained(expected.min(MAX_EXPECTED_DRAIN))).await;
            *self.drain_time.lock() = began.elapsed();
            Ok(())
        });
        let sent = timeout(TURN_LASTS, &mut send).await;
        drop(turn);
        if let Ok(sent) = sent { sent } else { send.await }
    }

    async fn write(&self, connection: &mut Connection, sum: u64, payload: Payload<'_>) -> Served {
        let (Payload::Heap(bytes) | Payload::Pooled(bytes)) = payload;
        let response = Ok::<_, Error>(DataResponse::Parcel { sum });
        let written = match payload {
            Payload::Pooled(_) => connection.lend(&response, bytes).await,
            Payload::Heap(_) => connection.send_with(&response, bytes).await,
        };
        written.map_err(Failure::Broken)?;
        self.count(bytes.len() as u64);
        Ok(())
    }
}
