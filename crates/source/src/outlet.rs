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
use reshard_session::{
    Environment,
    serve::{Failure, Served, reply, working},
};
use reshard_wire::message::PeerResponse;
use tokio::time::{Instant, timeout};

use crate::{Parcel, turns::Turns};

/// How many parcels a stager has on their way out at a time, unless its link is fast.
const STAGER_SENDS: usize = 8;
/// How many a store has. It pulls nothing itself, and its acknowledgements may be slow while writers fill its link.
const STORE_SENDS: usize = 32;
/// How long a slow or paused asker can keep one of those turns.
const TURN_LASTS: Duration = Duration::from_secs(1);

/// The most that one slow asker makes the outlet expect of the next.
const MAX_EXPECTED_DRAIN: Duration = Duration::from_millis(160);

/// The turns in which one role sends its parcels.
pub struct Outlet {
    environment: Environment,
    turns: Turns,
    /// Those of the calls that give way, for which no other call must wait.
    late_turns: Turns,
    bulk: crate::bulk::Bulk,
    sent_bytes: AtomicU64,
    counts_own_host: bool,
    /// How long the last parcel took to drain.
    drain_time: Mutex<Duration>,
}

impl Outlet {
    /// The outlet of a stager.
    pub fn of_stager(environment: &Environment) -> Self {
        Self::new(environment, STAGER_SENDS, false)
    }

    /// The outlet of a store.
    pub fn of_store(environment: &Environment) -> Self {
        Self::new(environment, STORE_SENDS, true)
    }

    fn new(environment: &Environment, turns: usize, counts_own_host: bool) -> Self {
        Self {
            environment: environment.clone(),
            turns: Turns::new(turns),
            late_turns: Turns::new(turns),
            bulk: Default::default(),
            sent_bytes: AtomicU64::new(0),
            counts_own_host,
            drain_time: Mutex::default(),
        }
    }

    /// The bytes of all payloads that it has sent. Coded ones count as what has crossed the link.
    pub fn sent_bytes(&self) -> u64 {
        self.sent_bytes.load(Relaxed)
    }

    /// Sends parcels in one message, each for the order at its place. There are several only if they
    /// [may share](Parcel::may_share_a_message) it.
    pub(crate) async fn send(&self, connection: &mut Connection, parcels: Vec<(u32, Parcel)>) -> Served {
        let parcels = match <[_; 1]>::try_from(parcels) {
            Ok([(place, parcel)]) => return self.send_one(connection, place, parcel).await,
            Err(parcels) => parcels,
        };
        let (heads, bodies): (_, Vec<_>) =
            parcels.into_iter().map(|(place, it)| ((place, it.head), it.body)).unzip();
        let body = Vec::from_iter(bodies.iter().flatten().map(|part| &part[..])).concat();
        reply(connection, PeerResponse::Parcels { heads, is_coded: false }, &body).await?;
        self.sent_bytes.fetch_add(self.counted(connection, body.len() as u64), Relaxed);
        Ok(())
    }

    /// What an owner hands to its own host has been counted by the store that sent it.
    fn counted(&self, connection: &Connection, bytes: u64) -> u64 {
        if self.counts_own_host || !connection.is_local() { bytes } else { 0 }
    }

    /// Sends a parcel when its turn comes.
    async fn send_one(&self, connection: &mut Connection, place: u32, mut parcel: Parcel) -> Served {
        let gives_way = !parcel.is_far && connection.gives_way();
        parcel.is_bulk |= gives_way;
        // Loopback has no queue, and patches are too short to fill one. Bytes for another site queue at that site's link.
        if connection.is_loopback() || parcel.is_far || !parcel.is_whole() {
            return self.write(connection, place, parcel).await;
        }
        let turns = if gives_way { &self.late_turns } else { &self.turns };
        let turn = working(connection, async { Ok(turns.take().await) }).await?;
        let mut send = pin!(async {
            self.write(connection, place, parcel).await?;
            let (began, expected) = (Instant::now(), *self.drain_time.lock());
            _ = timeout(TURN_LASTS, connection.drained(expected.min(MAX_EXPECTED_DRAIN))).await;
            *self.drain_time.lock() = began.elapsed();
            Ok(())
        });
        let sent = timeout(TURN_LASTS, &mut send).await;
        drop(turn);
        if let Ok(sent) = sent { sent } else { send.await }
    }

    async fn write(&self, connection: &mut Connection, order: u32, parcel: Parcel) -> Served {
        let (plain_bytes, sent_before) = (parcel.bytes(), connection.frame_bytes().sent);
        let Parcel { head, body, is_pooled, is_coded, may_be_coded, is_bulk, room: _room, .. } = parcel;
        let codes = may_be_coded
            && matches!(&body[..], [plain] if self.environment.chooses_to_code(connection, plain));
        let is_coded = is_coded || codes;
        let response = Ok::<_, Error>(PeerResponse::Parcels { heads: vec![(order, head)], is_coded });
        let write = async {
            if is_bulk && !connection.is_loopback() {
                connection.send(&response).await?;
                for part in body {
                    self.bulk.send(connection, &part, codes).await?;
                }
                return Ok(());
            }
            let mut rest = body.into_iter();
            let first = &rest.next().unwrap_or_default();
            match is_pooled {
                _ if codes => connection.send_coded(&response, first).await?,
                true => connection.lend(&response, first).await?,
                false => connection.send_with(&response, first).await?,
            }
            for part in rest {
                connection.send_payload(&part).await?;
            }
            Ok(())
        };
        write.await.map_err(Failure::Broken)?;
        let bytes = if codes { connection.frame_bytes().sent - sent_before } else { plain_bytes };
        self.sent_bytes.fetch_add(self.counted(connection, bytes), Relaxed);
        Ok(())
    }
}
