//! Many calls on one connection. See `journal/one-connection-for-each-pair.md`.
//!
//! Each call has a stream, which is a [`Link`](crate::Link) like any socket. A stream's task reads and writes the
//! connection itself, under one lock, so that a payload is copied no more often than on a connection of its own. The
//! connection's task, [`Driver`], does what no stream is there to do: it waits for the socket, puts aside
//! the bytes of a stream that isn't reading, and sends what had to queue, by rank.

mod call;
mod frame;
mod lines;
mod load;
mod receiving;
mod sending;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, VecDeque},
    io,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, Waker},
    time::Duration,
};

pub(crate) use call::CallStream;
pub use frame::{Frame, HEADER_BYTES};
pub(crate) use lines::Lines;
pub use load::Load;
pub(crate) use load::Urgency;
use parking_lot::Mutex;
use receiving::{Inflow, Receiver};
use reshard_base::{Creator, timing::PATIENCE};
use sending::{Outflow, Sender};
use tokio::time::{Instant, Sleep, sleep};

use crate::stream::Stream;

/// The calls that a client has on one connection. It opens another for more.
pub const MAX_CALLS: usize = 256;
/// The streams that a server has on one connection, with those that are cancelled and haven't stopped yet.
const MAX_STREAMS: usize = 2 * MAX_CALLS;
/// A client closes a connection that has had no call for this long, which is longer than the time between two syncs.
const MAX_IDLE: Duration = Duration::from_secs(300);
/// A connection whose packets are being lost gets no more calls after this silence, which a failed call has waited out.
const LOST_AFTER: Duration = PATIENCE.saturating_sub(Duration::from_millis(100));
/// The same if they arrive. The peer is then stalled, and a handshake would only add to its work. But a proxy may be at fault.
const STALLED_AFTER: Duration = LOST_AFTER.saturating_mul(2);

/// One end of a shared connection.
pub(crate) struct Mux {
    state: Mutex<State>,
    creator: Creator,
    is_loopback: bool,
    is_encrypted: bool,
    has_checksums: bool,
}

struct State {
    /// The connection, or why it has ended.
    wire: Result<Stream, Ending>,
    is_client: bool,
    streams: BTreeMap<u32, Slot>,
    receiver: Receiver,
    sender: Sender,
    driver: Waker,
    /// A client's last stream.
    last_id: u32,
    /// The streams that a server has yet to take.
    arrivals: VecDeque<u32>,
    /// Whether a client's connection takes no more calls, and closes after its last.
    is_retired: bool,
    /// The same, but only until the server is heard again. Behind a long queue no handshake would get through.
    is_shelved: bool,
    last_used: Instant,
    /// Since when the server has been silent, while a ping is unanswered.
    silent_since: Option<Instant>,
}

/// One stream.
struct Slot {
    inflow: Inflow,
    outflow: Outflow,
    /// Set once the peer has left it.
    ending: Option<Ending>,
}

/// An error that many can be told.
#[derive(Clone)]
struct Ending(io::ErrorKind, Arc<str>);

impl Ending {
    fn closed() -> Self {
        Self(io::ErrorKind::UnexpectedEof, "the connection was closed".into())
    }

    fn error(&self) -> io::Error {
        io::Error::new(self.0, &*self.1)
    }
}

impl From<io::Error> for Ending {
    /// The kernel's timeout must not pass for a caller's patience, after which a wait may go on.
    fn from(error: io::Error) -> Self {
        let is_timeout = error.kind() == io::ErrorKind::TimedOut;
        Self(if is_timeout { io::ErrorKind::Other } else { error.kind() }, error.to_string().into())
    }
}

fn wake(waker: &mut Option<Waker>) {
    waker.take().into_iter().for_each(Waker::wake);
}

impl Slot {
    fn wake(&mut self) {
        wake(&mut self.inflow.reader);
        wake(&mut self.outflow.writer);
    }
}

/// Drives a connection, and closes it when dropped.
pub(crate) struct Driver {
    mux: Arc<Mux>,
    grace: Pin<Box<Sleep>>,
    idle: Pin<Box<Sleep>>,
}

impl Driver {
    pub fn new(wire: Stream, is_client: bool) -> Self {
        let (is_loopback, is_encrypted) = (wire.socket.is_loopback(), wire.is_encrypted());
        let has_checksums = wire.has_checksums;
        let state = State {
            sender: Sender::new(&wire),
            wire: Ok(wire),
            is_client,
            streams: BTreeMap::new(),
            receiver: Receiver::new(),
            driver: Waker::noop().clone(),
            last_id: 0,
            arrivals: VecDeque::new(),
            is_retired: false,
            is_shelved: false,
            last_used: Instant::now(),
            silent_since: None,
        };
        let mux = Arc::new(Mux {
            state: state.into(),
            creator: Creator::current(),
            is_loopback,
            is_encrypted,
            has_checksums,
        });
        Self { mux, grace: Box::pin(sleep(Duration::ZERO)), idle: Box::pin(sleep(MAX_IDLE)) }
    }

    /// Gives the next stream that the peer opens, or the reason for which the connection has ended.
    pub fn poll_drive(&mut self, context: &mut Context<'_>) -> Poll<io::Result<CallStream>> {
        let state = &mut *self.mux.state.lock();
        state.driver.clone_from(context.waker());
        if state.arrivals.is_empty() {
            state.advance_and_watch(self.grace.as_mut(), context);
        }
        while state.is_client && self.idle.as_mut().poll(context).is_ready() {
            let is_unused = state.streams.is_empty() && state.last_used.elapsed() >= MAX_IDLE;
            state.is_retired |= is_unused;
            self.idle.as_mut().reset(Instant::now() + MAX_IDLE / 8);
        }
        state.close_if_done();
        match (state.arrivals.pop_front(), &state.wire) {
            (Some(id), _) => Poll::Ready(Ok(CallStream::new(self.mux.clone(), id, None))),
            (None, Err(ending)) => Poll::Ready(Err(ending.error())),
            (None, Ok(_)) => Poll::Pending,
        }
    }
}

impl Drop for Driver {
    fn drop(&mut self) {
        if self.mux.creator.is_current() {
            self.mux.state.lock().end(Ending::closed());
        }
    }
}

impl Mux {
    /// Has a client's connection take no more calls.
    fn retire(&self) {
        if self.creator.is_current() {
            let mut state = self.state.lock();
            state.is_retired = true;
            state.close_if_done();
        }
    }

    /// Whether a call has found it silent for too long, and it still is.
    fn is_shelved(&self) -> bool {
        self.state.lock().is_shelved
    }

    /// Begins a client's stream, unless the connection is no longer fit for one. Nothing is sent yet.
    fn open(&self, load: Load) -> Option<u32> {
        let state = &mut *self.state.lock();
        // This process may have been too starved to see the peer's answer, or its goodbye.
        state.advance();
        let wire = state.wire.as_ref().ok()?;
        state.is_shelved |= state.silent_since.is_some_and(|since| {
            since.elapsed() >= if wire.socket.is_resending() { LOST_AFTER } else { STALLED_AFTER }
        });
        if state.is_shelved || state.is_retired || state.last_id == u32::MAX {
            state.close_if_done();
            return None;
        }
        let inflow = Inflow::of_answers(state.receiver.is_long(wire));
        (state.last_id, state.last_used) = (state.last_id + 1, Instant::now());
        state
            .streams
            .insert(state.last_id, Slot { inflow, outflow: Outflow::of_requests(load), ending: None });
        state.shorten_grace();
        state.sender.note_call(load);
        Some(state.last_id)
    }
}

impl State {
    fn wire(&mut self) -> io::Result<&mut Stream> {
        self.wire.as_mut().map_err(|ending| ending.error())
    }

    fn slot(&mut self, id: u32) -> &mut Slot {
        self.streams.get_mut(&id).expect("a stream has its slot until it is dropped")
    }

    /// Why a stream has ended, if it has.
    fn ending(&self, id: u32) -> Option<&Ending> {
        self.streams[&id].ending.as_ref().or(self.wire.as_ref().err())
    }

    /// Receives and sends all that needs no stream's task.
    fn advance(&mut self) {
        match self.receive() {
            Ok(()) => self.flush(),
            Err(error) => self.end(error.into()),
        }
    }

    fn end(&mut self, ending: Ending) {
        if self.wire.is_ok() {
            self.wire = Err(ending);
            self.streams.values_mut().for_each(Slot::wake);
            self.driver.wake_by_ref();
        }
    }

    fn close_if_done(&mut self) {
        let Ok(wire) = &mut self.wire else { return };
        if !self.streams.is_empty() {
            return;
        }
        wire.shrink();
        let is_silent = self.silent_since.is_some_and(|since| since.elapsed() >= LOST_AFTER);
        let is_over = self.is_retired || self.is_shelved;
        if is_over && is_silent {
            wire.socket.discard_unsent_on_close();
        }
        if is_over && (is_silent || self.is_clear() || self.last_used.elapsed() >= MAX_IDLE) {
            self.end(Ending::closed());
        }
    }

    fn remove(&mut self, id: u32) {
        let slot = self.streams.remove(&id).expect("it is removed once");
        self.receiver.take_back(&slot.inflow);
        self.last_used = Instant::now();
    }

    /// Has a client ask whether the server is there, which has been silent although a call has waited since `since`.
    fn doubt(&mut self, since: Instant) {
        if self.is_client && self.silent_since.is_none() {
            self.silent_since = Some(since.max(self.receiver.heard));
            self.sender.note(0, Frame::Ping);
        }
    }
}
