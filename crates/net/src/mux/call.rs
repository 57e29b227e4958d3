//! One call's stream, which behaves like a socket of its own.

use std::{
    io::{self, IoSlice},
    net::SocketAddr,
    os::fd::{BorrowedFd, OwnedFd},
    sync::Arc,
    task::{Context, Poll},
};

use parking_lot::Mutex;
use tokio::{io::Interest, time::Instant};

use super::{
    Frame, Load, Mux,
    lines::Ticket,
    receiving::{MIN_WINDOW_BYTES, Sink},
    sending::Leaving,
};
use crate::{Link, RoundTrip};

/// A stream of a shared connection. Dropping it tells the peer.
pub(crate) struct CallStream {
    mux: Arc<Mux>,
    id: u32,
    began: Instant,
    leaving: Mutex<Leaving>,
    /// The frame that was arriving when this stream was last found silent, and how much of it had yet to come.
    ahead: (u64, u64),
    /// How often such a frame has moved on.
    moves_ahead: u64,
    /// How many bytes had then yet to be acknowledged before all of this stream's were, and how often they have fallen.
    unacknowledged: u64,
    falls: u64,
    _ticket: Option<Ticket>,
}

impl CallStream {
    pub(super) fn new(mux: Arc<Mux>, id: u32, ticket: Option<Ticket>) -> Self {
        let (began, leaving) = (Instant::now(), Leaving::Closed.into());
        Self {
            mux,
            id,
            began,
            leaving,
            ahead: (0, 0),
            moves_ahead: 0,
            unacknowledged: 0,
            falls: 0,
            _ticket: ticket,
        }
    }

    /// What the client has said that the call moves.
    pub fn load(&self) -> Load {
        Load { rank: self.mux.state.lock().slot(self.id).outflow.rank }
    }

    fn of_socket<T: Default>(&self, ask: impl FnOnce(&dyn Link) -> T) -> T {
        self.mux.state.lock().wire.as_ref().map(|wire| ask(&*wire.socket)).unwrap_or_default()
    }
}

impl Link for CallStream {
    fn is_unix(&self) -> bool {
        false
    }

    fn is_loopback(&self) -> bool {
        self.mux.is_loopback
    }

    fn is_encrypted(&self) -> bool {
        self.mux.is_encrypted
    }

    fn has_checksums(&self) -> bool {
        self.mux.has_checksums
    }

    fn is_stream(&self) -> bool {
        true
    }

    /// A stream carries one call, and is never used again.
    fn is_quiet(&self) -> bool {
        false
    }

    fn queued_bytes(&self) -> io::Result<(u64, u64)> {
        let state = &mut *self.mux.state.lock();
        Ok((state.slot(self.id).inflow.aside_bytes() as u64, state.unacknowledged_bytes(self.id)?))
    }

    /// Other streams' bytes count only if this one's must wait behind them.
    fn progress(&mut self, is_overdue: bool) -> io::Result<(u64, u64)> {
        let (state, id) = (&mut *self.mux.state.lock(), self.id);
        state.advance();
        if is_overdue {
            state.doubt(self.began);
            state.flush();
        }
        let Ok(wire) = &state.wire else { return Ok((0, 0)) };
        let to_come = (state.receiver.left as u64).saturating_sub(wire.socket.queued_bytes()?.0);
        let (frame, before) = std::mem::replace(&mut self.ahead, (state.receiver.frames, to_come));
        self.moves_ahead += u64::from(frame == state.receiver.frames && to_come < before);
        // Only a fall shows that the peer is there. The count rises with the head of any frame that this end writes.
        let unacknowledged = state.unacknowledged_bytes(id)?;
        let before = std::mem::replace(&mut self.unacknowledged, unacknowledged);
        self.falls += u64::from(unacknowledged < before);
        let inflow = &state.streams[&id].inflow;
        let come = inflow.aside_bytes() as u64 + state.receiver.crowded_frames + self.moves_ahead;
        Ok((come, self.falls + state.sent_ahead_of(id)))
    }

    fn poll_ready(
        &mut self,
        context: &mut Context<'_>,
        interest: Interest,
        _: usize,
    ) -> Poll<io::Result<()>> {
        let (state, id) = (&mut *self.mux.state.lock(), self.id);
        let is_ready = match interest.is_readable() {
            true => state.slot(id).inflow.aside_bytes() > 0 || state.receiver.is_offered_to(id),
            false => state.has_room(id),
        };
        if is_ready || state.ending(id).is_some() {
            return Poll::Ready(Ok(()));
        }
        let slot = state.slot(id);
        let waker = if interest.is_readable() { &mut slot.inflow.reader } else { &mut slot.outflow.writer };
        *waker = Some(context.waker().clone());
        if !interest.is_readable() {
            state.await_room(id);
        }
        Poll::Pending
    }

    fn poll_closed(&mut self, context: &mut Context<'_>) -> Poll<()> {
        let state = &mut *self.mux.state.lock();
        if state.ending(self.id).is_some() {
            return Poll::Ready(());
        }
        // Only the end and credit wake a writer that isn't waiting for room.
        state.slot(self.id).outflow.writer = Some(context.waker().clone());
        Poll::Pending
    }

    fn try_read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        self.mux.state.lock().read(self.id, Sink::Into(into))
    }

    fn try_visit(&mut self, most: usize, visit: &mut dyn FnMut(&[u8])) -> Option<io::Result<usize>> {
        // Plain bytes must be read into a buffer anyway, and the caller's is visited without the lock.
        self.mux.is_encrypted.then(|| self.mux.state.lock().read(self.id, Sink::Visit(most, visit)))
    }

    fn try_write(&self, slices: &[IoSlice<'_>], _: Option<BorrowedFd<'_>>) -> io::Result<usize> {
        self.mux.state.lock().write(self.id, slices, false)
    }

    fn try_lend(&self, bytes: &[u8]) -> io::Result<usize> {
        self.mux.state.lock().write(self.id, &[IoSlice::new(bytes)], true)
    }

    fn take_fd(&mut self) -> Option<OwnedFd> {
        None
    }

    fn discard_unsent_on_close(&self) {
        *self.leaving.lock() = Leaving::Cancelled;
    }

    fn detach(&mut self) {
        *self.leaving.get_mut() = Leaving::Finished;
    }

    fn dismiss(&self) {
        self.mux.state.lock().sender.note(0, Frame::Dismiss);
    }

    fn peer_address(&self) -> Option<SocketAddr> {
        self.of_socket(|socket| socket.peer_address())
    }

    fn round_trip(&self) -> RoundTrip {
        self.of_socket(|socket| socket.round_trip())
    }

    fn pace(&self) {
        self.of_socket(|socket| socket.pace());
    }

    fn limit_window(&self, bytes: usize) {
        let state = &mut *self.mux.state.lock();
        let slot = state.slot(self.id);
        assert!(!slot.outflow.is_open, "a window is limited before the request is sent");
        let window = bytes.clamp(MIN_WINDOW_BYTES, slot.inflow.window) >> 10 << 10;
        (slot.inflow.window, slot.inflow.allowed) = (window, window);
    }
}

impl Drop for CallStream {
    fn drop(&mut self) {
        // In a forked child the lock may be held for ever, and the stream is its parent's.
        if self.mux.creator.is_current() {
            self.mux.state.lock().leave(self.id, *self.leaving.get_mut(), self.began);
        }
    }
}
