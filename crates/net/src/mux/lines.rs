//! A process's shared connections, and the choice of one for each call.
//!
//! A peer has one. A connection keeps only one core busy at each end, so heavy calls that overlap get more, up to a
//! bound for the process. Each belongs to the runtime that dialled it, since no other can wait for its socket.

use std::{
    collections::BTreeMap,
    future::poll_fn,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use reshard_base::{Error, Result};
use tokio::{
    runtime::{self, Handle},
    sync::SetOnce,
    time::{Instant, timeout},
};

use super::{CallStream, Driver, Load, MAX_CALLS, Mux};
use crate::{
    Access, Address, Endpoint, Lane,
    link::{MAX_SLICE, PATIENCE_SLICES, silent},
};

/// The connections that a process adds for heavy calls, to all its peers and to one. A far peer may get all of them,
/// and far peers as many again, since a connection carries only its buffer in a round trip.
const MAX_EXTRA: usize = 32;
const MAX_EXTRA_FOR_A_PEER: usize = 15;

type Key = (Address, Lane, runtime::Id);

/// The shared connections that an endpoint has dialled.
#[derive(Default)]
pub(crate) struct Lines(Mutex<Directory>);

#[derive(Default)]
struct Directory {
    /// None of the lists is empty.
    by_peer: BTreeMap<(Address, Lane), Vec<Arc<Line>>>,
    count: usize,
}

/// A connection, from the start of its dialling.
struct Line {
    runtime: runtime::Id,
    patience: Duration,
    outcome: SetOnce<Result<Established>>,
    calls: AtomicUsize,
    large_calls: AtomicUsize,
    /// Whether it has ever been shelved. Only then does choosing take its connection's lock.
    was_shelved: AtomicBool,
}

/// A connection whose handshake is done.
#[derive(Clone)]
struct Established {
    mux: Arc<Mux>,
    access: Access,
    protocol: u16,
    is_long: bool,
}

/// One call's count on its connection.
pub(super) struct Ticket(Arc<Line>, Load);

impl Ticket {
    fn new(line: Arc<Line>, load: Load) -> Self {
        line.calls.fetch_add(1, Relaxed);
        line.large_calls.fetch_add(load.is_large().into(), Relaxed);
        Self(line, load)
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        self.0.calls.fetch_sub(1, Relaxed);
        self.0.large_calls.fetch_sub(self.1.is_large().into(), Relaxed);
    }
}

impl Line {
    fn established(&self) -> Option<Established> {
        self.outcome.get()?.as_ref().ok().cloned()
    }

    fn takes_calls(&self) -> bool {
        let is_shelved =
            self.was_shelved.load(Relaxed) && self.established().is_some_and(|it| it.mux.is_shelved());
        !is_shelved && self.calls.load(Relaxed) < MAX_CALLS
    }

    /// Waits for the handshake. Only a caller that has `patience` counts the time itself.
    async fn outcome(&self, patience: Option<Duration>) -> Result<Established> {
        let slice = patience.map_or(MAX_SLICE, |patience| (patience / PATIENCE_SLICES).min(MAX_SLICE));
        for _ in 0..PATIENCE_SLICES {
            if let Ok(outcome) = timeout(slice, self.outcome.wait()).await {
                return outcome.clone();
            }
        }
        Err(silent(slice * PATIENCE_SLICES).into())
    }
}

impl Lines {
    /// A new stream to a peer, with what the peer has proved and the protocol's version.
    pub async fn open(
        self: &Arc<Self>,
        endpoint: &Endpoint,
        (address, lane): (&Address, Lane),
        load: Load,
        patience: Duration,
    ) -> Result<(CallStream, Access, u16)> {
        let key = (address.clone(), lane, Handle::current().id());
        loop {
            let (ticket, is_new) = self.choose(endpoint, &key, load, patience);
            let line = ticket.0.clone();
            let outcome = match line.established() {
                Some(established) => Ok(established),
                None => line.outcome((patience < line.patience).then_some(patience)).await,
            };
            let Established { mux, access, protocol, .. } = match outcome {
                Err(error) if error.is_transient() && patience > line.patience => continue,
                outcome => outcome?,
            };
            let stream = mux.open(load).map(|id| CallStream::new(mux.clone(), id, Some(ticket)));
            match stream.filter(|stream| is_new || endpoint.may_reuse(stream, (address, lane), &access)) {
                Some(stream) => return Ok((stream, access, protocol)),
                None if mux.is_shelved() => line.was_shelved.store(true, Relaxed),
                None => {
                    self.remove(&key, &line);
                    mux.retire();
                }
            }
            if is_new {
                return Err(Error::unavailable("the connection was closed"));
            }
        }
    }

    /// Dials a peer in the background, unless it has a connection. One that it has counts as used.
    pub fn prepare(self: &Arc<Self>, endpoint: &Endpoint, address: &Address, lane: Lane, patience: Duration) {
        let key = (address.clone(), lane, Handle::current().id());
        if let Some(established) = self.choose(endpoint, &key, Load::MESSAGES, patience).0.0.established() {
            established.mux.state.lock().last_used = Instant::now();
        }
    }

    /// Takes the connection with the fewest large models' calls, and tells whether it has dialled that.
    fn choose(
        self: &Arc<Self>,
        endpoint: &Endpoint,
        key: &Key,
        load: Load,
        patience: Duration,
    ) -> (Ticket, bool) {
        let mut directory = self.0.lock();
        let (peers, extra) = (directory.by_peer.len(), directory.count - directory.by_peer.len());
        let lines = directory.by_peer.entry((key.0.clone(), key.1)).or_default();
        let usable = lines.iter().filter(|line| line.runtime == key.2 && line.takes_calls());
        let is_long = lines.iter().any(|line| line.established().is_some_and(|it| it.is_long));
        // A heavy call gains more from a connection of its own than it loses by a handshake, but for a far peer's patches.
        let waits = if is_long { load.is_whole() } else { load.is_heavy() };
        let is_late = |line: &Line| !waits && !line.outcome.initialized();
        let best = usable.clone().min_by_key(|line| (is_late(line), line.large_calls.load(Relaxed))).cloned();
        let may_add = match is_long {
            true => load.is_large() && extra < 2 * MAX_EXTRA && lines.len() < MAX_EXTRA,
            false => {
                load.is_heavy()
                    && extra < MAX_EXTRA
                    && lines.len() <= MAX_EXTRA_FOR_A_PEER.min(MAX_EXTRA / peers.max(1))
            }
        };
        let wants_more = may_add && usable.clone().all(|line| line.large_calls.load(Relaxed) > 0);
        if let Some(best) = best.clone().filter(|_| !wants_more) {
            return (Ticket::new(best, load), false);
        }
        let (outcome, calls, large_calls, was_shelved) = Default::default();
        let line = Arc::new(Line { runtime: key.2, patience, outcome, calls, large_calls, was_shelved });
        lines.push(line.clone());
        directory.count += 1;
        let chosen = best.filter(|_| !waits);
        let is_new = chosen.is_none();
        let ticket = Ticket::new(chosen.unwrap_or_else(|| line.clone()), load);
        drop(directory);
        endpoint.spawn(Box::pin(Listing(Arc::downgrade(self), key.clone(), line).run(endpoint.clone())));
        (ticket, is_new)
    }

    fn remove(&self, key: &Key, line: &Arc<Line>) {
        let (directory, peer) = (&mut *self.0.lock(), (key.0.clone(), key.1));
        let Some(lines) = directory.by_peer.get_mut(&peer) else { return };
        directory.count -= lines.extract_if(.., |listed| Arc::ptr_eq(listed, line)).count();
        if lines.is_empty() {
            directory.by_peer.remove(&peer);
        }
    }
}

impl Drop for Lines {
    fn drop(&mut self) {
        let lines = self.0.get_mut().by_peer.values().flatten();
        lines.filter_map(|line| line.established()).for_each(|established| established.mux.retire());
    }
}

/// A connection's place in the directory, for as long as its task runs.
struct Listing(Weak<Lines>, Key, Arc<Line>);

impl Listing {
    /// The dialling goes on when its callers have given up, so that their next tries needn't begin again.
    async fn run(self, endpoint: Endpoint) {
        let (Self(_, (address, lane, _), line), is_shared) = (&self, true);
        let (wire, access) = match Box::pin(endpoint.dial(address, *lane, is_shared, line.patience)).await {
            Ok(dialled) => dialled,
            Err(error) => return self.fail(error),
        };
        let (protocol, is_long) = (wire.protocol, wire.socket.round_trip().is_long());
        let mut driver = Driver::new(wire, true);
        _ = line.outcome.set(Ok(Established { mux: driver.mux.clone(), access, protocol, is_long }));
        drop(endpoint);
        _ = poll_fn(|context| driver.poll_drive(context)).await;
    }

    fn fail(&self, error: Error) {
        self.0.upgrade().inspect(|lines| lines.remove(&self.1, &self.2));
        _ = self.2.outcome.set(Err(error));
    }
}

impl Drop for Listing {
    fn drop(&mut self) {
        self.fail(Error::unavailable("the connection was closed"));
    }
}
