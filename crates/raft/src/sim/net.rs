//! A network that behaves like TCP seen from above: it delays, stalls and resets.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use futures::future::BoxFuture;
use parking_lot::Mutex;
use reshard_base::{
    Error, NodeId, Result, Sighting, checksum,
    timing::RAFT_PATIENCE,
    wire::{decode, encode},
};
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use super::ms;
use crate::{
    member::Member,
    message::{Envelope, Request, Transport},
    tcp::testify,
};

const RETRANSMIT_MS: u64 = 100;

type Stall = dyn Fn(usize, usize, &Request) -> bool + Send;

#[derive(Clone)]
pub struct Process {
    pub host: usize,
    /// A node that only stores has none.
    pub member: Option<Arc<Member>>,
    pub seen: Arc<Mutex<Sighting>>,
    pub crashed: CancellationToken,
}

impl Process {
    async fn answer(&self, request: Vec<u8>) -> Vec<u8> {
        match &self.member {
            Some(member) => member.answer(request).await,
            None => testify(&request, NodeId(self.host as u64), self.seen.lock().clone()),
        }
    }
}

pub struct Net {
    seed: u64,
    pub began: Instant,
    pub listening: BTreeMap<String, Process>,
    /// Directions in which nothing passes. A message gets through if its link heals soon enough.
    pub cut: BTreeSet<(usize, usize)>,
    /// Picks requests that are held up as if their link were cut.
    pub stall: Box<Stall>,
    pub delay_ms: u64,
    /// What a host's own link adds to each message, to it or from it.
    pub lag_ms: BTreeMap<usize, u64>,
    /// How long a snapshot's bytes flow before they have all arrived.
    pub snapshot_ms: u64,
    /// The share of messages that is reset, and the share that is a hundred times later.
    pub trouble: f32,
}

impl Net {
    pub fn new(seed: u64) -> Self {
        let (listening, cut, lag_ms) = Default::default();
        Self {
            seed,
            began: Instant::now(),
            listening,
            cut,
            stall: Box::new(|_, _, _| false),
            delay_ms: 2,
            lag_ms,
            snapshot_ms: 0,
            trouble: 0.0,
        }
    }
}

/// Moves one message. Its fate depends on the seed, the link and the time, not on the order of tasks.
async fn carry(net: &Mutex<Net>, link: (usize, usize), request: Option<Request>) -> Result<()> {
    let (delay, reset) = {
        let net = net.lock();
        let mut random = fastrand::Rng::with_seed(checksum(&encode(&(net.seed, link, net.began.elapsed()))));
        let slowdown = if random.f32() < net.trouble { 100 } else { 1 };
        let lag: u64 = [link.0, link.1].iter().filter_map(|host| net.lag_ms.get(host)).sum();
        (lag + random.u64(1..=net.delay_ms * slowdown), random.f32() < net.trouble)
    };
    if let Some(Request::Snapshot { .. }) = request {
        let flow = ms(net.lock().snapshot_ms);
        sleep(flow).await;
    }
    let deadline = Instant::now() + RAFT_PATIENCE;
    sleep(ms(delay).min(RAFT_PATIENCE)).await;
    let held = || {
        let net = net.lock();
        net.cut.contains(&link)
            || request.as_ref().is_some_and(|request| (net.stall)(link.0, link.1, request))
    };
    while held() && Instant::now() < deadline {
        sleep(ms(RETRANSMIT_MS)).await;
    }
    if reset || Instant::now() >= deadline {
        return Err(Error::unavailable("the connection broke"));
    }
    Ok(())
}

pub struct SimTransport {
    pub net: Arc<Mutex<Net>>,
    pub host: usize,
    pub crashed: CancellationToken,
}

impl Transport for SimTransport {
    fn call<'a>(&'a self, address: &'a str, request: Vec<u8>) -> BoxFuture<'a, Result<Vec<u8>>> {
        let (net, from, address, crashed) =
            (self.net.clone(), self.host, address.to_owned(), self.crashed.clone());
        let gone = || Error::unavailable("the process is gone");
        let (began, hung_up) = (Instant::now(), CancellationToken::new());
        let waiting = hung_up.clone().drop_guard();
        // A task of its own, since a message that was sent may arrive after its sender has crashed.
        let exchange = tokio::spawn(async move {
            sleep(ms(1)).await;
            let server = net.lock().listening.get(&address).cloned();
            let server = server.filter(|_| !crashed.is_cancelled()).ok_or_else(gone)?;
            carry(&net, (from, server.host), Some(decode::<Envelope>(&request, "a request")?.request))
                .await?;
            // A caller that hangs up cuts a long message short.
            if hung_up.is_cancelled() && began.elapsed() > 2 * RAFT_PATIENCE {
                return Err(gone());
            }
            let reply = server.crashed.run_until_cancelled(server.answer(request)).await;
            let reply = reply.filter(|_| !server.crashed.is_cancelled()).ok_or_else(gone)?;
            carry(&net, (server.host, from), None).await?;
            if crashed.is_cancelled() { Err(gone()) } else { Ok(reply) }
        });
        Box::pin(async move {
            let _waiting = waiting;
            exchange.await.unwrap_or_else(|_| Err(gone()))
        })
    }
}
