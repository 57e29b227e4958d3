//! What carries a connection's bytes, and the one loop that waits on it.

use std::{
    future::poll_fn,
    io::{self, ErrorKind::WouldBlock, IoSlice},
    ops::{Deref, DerefMut},
    os::fd::{BorrowedFd, OwnedFd},
    pin::Pin,
    task::{Context, Poll},
    time::Duration,
};

use reshard_base::Result;
use tokio::{
    io::Interest,
    time::{Instant, sleep, timeout_at},
};

use crate::{Address, Lane};

/// Patience is spent in this many slices. However long this process is paused, that costs the peer one.
pub(crate) const PATIENCE_SLICES: u32 = 4;
/// Stands in for longer slices, which could overflow the clock.
pub(crate) const MAX_SLICE: Duration = Duration::from_secs(365 * 24 * 3600);
/// A receiver may put off acknowledging this much.
const DRAINED_BYTES: u64 = 20 << 10;
/// Draining is noticed late by at most its time, so far or expected, over this, or a tick of the timer.
const DRAIN_POLLS: u32 = 8;
/// A wait of no time would hold a simulated clock still.
const LEAST_DRAIN_POLL: Duration = Duration::from_micros(1);
/// No idle network inside a site takes this long.
const LONG_ROUND_TRIP: Duration = Duration::from_millis(10);

/// How long a link takes to answer, as its sender has measured that.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RoundTrip {
    /// The least lately, which is that of an idle link.
    pub least: Duration,
    /// The recent mean, with the time in queues.
    pub usual: Duration,
}

impl RoundTrip {
    /// Whether the peer is so far away that round trips are worth saving.
    pub fn is_long(self) -> bool {
        self.least >= LONG_ROUND_TRIP
    }
}

/// One end of a stream of bytes. Its calls never block, but fail with `WouldBlock`.
pub trait Link: Send + Sync {
    /// Whether it is a Unix socket.
    fn is_unix(&self) -> bool;
    /// Whether it stays on this host.
    fn is_loopback(&self) -> bool;
    /// Whether it is this process's, is open, and has nothing to read.
    fn is_quiet(&self) -> bool;

    /// Whether it is one stream of a shared connection.
    fn is_stream(&self) -> bool {
        false
    }

    /// Whether it is a stream of a connection that has TLS.
    fn is_encrypted(&self) -> bool {
        false
    }

    /// Whether it is a stream of a connection that has checksums.
    fn has_checksums(&self) -> bool {
        false
    }

    /// Has the client make its next calls on another connection, if this is a stream.
    fn dismiss(&self) {}

    /// Whether the last packet was sent more than once, and still isn't acknowledged.
    fn is_resending(&self) -> bool {
        false
    }

    /// Has it refuse writes while it holds so many bytes that it hasn't sent.
    fn limit_unsent(&self, _bytes: usize) {}

    /// Counts that change while bytes move that a wait depends on. The wait is overdue after half of its patience.
    fn progress(&mut self, _is_overdue: bool) -> io::Result<(u64, u64)> {
        self.queued_bytes()
    }

    /// [`Link::try_read`] without the copy, if it has the bytes in memory.
    fn try_visit(&mut self, _most: usize, _visit: &mut dyn FnMut(&[u8])) -> Option<io::Result<usize>> {
        None
    }

    /// Whether the peer is known to have hung up, even if some of its bytes are unread.
    fn has_hung_up(&self) -> bool {
        false
    }
    /// The bytes that have arrived and are unread, and those that were written and aren't acknowledged.
    fn queued_bytes(&self) -> io::Result<(u64, u64)>;
    /// Waits until an attempt that would have blocked is worth repeating. `coming` bytes are sure to arrive, so a
    /// wait to read needn't end for fewer.
    fn poll_ready(
        &mut self,
        context: &mut Context<'_>,
        interest: Interest,
        coming: usize,
    ) -> Poll<io::Result<()>>;
    /// Waits until the peer has hung up, and reads nothing.
    fn poll_closed(&mut self, context: &mut Context<'_>) -> Poll<()>;
    /// Reads at least one byte; the end of the stream is an error. Passed descriptors are queued.
    fn try_read(&mut self, into: &mut [u8]) -> io::Result<usize>;
    /// Writes what fits. `fd` travels with the first byte.
    fn try_write(&self, slices: &[IoSlice<'_>], fd: Option<BorrowedFd<'_>>) -> io::Result<usize>;
    /// The oldest descriptor that reads have brought in.
    fn take_fd(&mut self) -> Option<OwnedFd>;
    /// Frees the network at once when this end closes.
    fn discard_unsent_on_close(&self);

    /// The other end's address, if it has one.
    fn peer_address(&self) -> Option<std::net::SocketAddr> {
        None
    }

    /// The bytes that fill one of its packets, if it has packets.
    fn packet_bytes(&self) -> Option<usize> {
        None
    }

    /// Its round trip, or zero if it has none worth measuring.
    fn round_trip(&self) -> RoundTrip {
        RoundTrip::default()
    }

    /// Has it keep its rate across idle times and the network's queues short, if it can.
    fn pace(&self) {}

    /// This end's TCP port, if it has one.
    fn own_port(&self) -> Option<u16> {
        None
    }

    /// Lets the peer send only about so many bytes ahead of what is read.
    fn limit_window(&self, _bytes: usize) {}

    /// Writes what fits of `head`, which leaves together with the next bytes.
    fn try_write_ahead(&self, head: &[u8]) -> io::Result<usize> {
        self.try_write(&[IoSlice::new(head)], None)
    }

    /// Writes what fits, without copying it where that is possible.
    fn try_lend(&self, bytes: &[u8]) -> io::Result<usize> {
        self.try_write(&[IoSlice::new(bytes)], None)
    }

    /// A descriptor that keeps the link open after this end is dropped, if the link has one.
    fn share(&mut self) -> Option<OwnedFd> {
        None
    }

    /// Whether the peer of a Unix socket is known to be in this process's network namespace.
    fn peer_shares_network(&self) -> bool {
        false
    }

    /// Follows a complete exchange. A socket leaves the runtime that last waited, so that any other can take it on.
    fn detach(&mut self) {}
}

/// What [`Transport::dial`] gives.
pub type Dialling<'a> = Pin<Box<dyn Future<Output = Result<Box<dyn Link>>> + Send + 'a>>;

/// Stands in for the kernel's sockets, between endpoints of one process that all have the same URL.
pub trait Transport: Send + Sync {
    /// Opens a link, whose other end it gives to [`Endpoint::adopt`](crate::Endpoint::adopt).
    fn dial<'a>(
        &'a self,
        address: &'a Address,
        lane: Lane,
        is_shared: bool,
        patience: Duration,
    ) -> Dialling<'a>;
    /// Starts the task of a shared connection.
    fn spawn(&self, task: Pin<Box<dyn Future<Output = ()> + Send>>);
}

/// A link, and how long its peer may be silent.
pub(crate) struct Patient<L: ?Sized = dyn Link> {
    link: Box<L>,
    pub patience: Duration,
    /// How many bytes are sure to arrive, so that a wait needn't end for fewer.
    pub coming: usize,
}

pub(crate) fn silent(patience: Duration) -> io::Error {
    io::Error::new(io::ErrorKind::TimedOut, format!("silent for {patience:.1?}"))
}

impl<L: Link + ?Sized> Patient<L> {
    pub fn new(link: Box<L>, patience: Duration) -> Self {
        Self { link, patience, coming: 0 }
    }

    pub fn into_link(self) -> Box<L> {
        self.link
    }

    /// Repeats `attempt` until it no longer would block, or the peer has been silent for too long.
    ///
    /// An attempt follows every wait, so the peer is never blamed for bytes that this process was too
    /// starved to see. Cancel-safe.
    pub async fn patiently<T>(
        &mut self,
        interest: Interest,
        mut attempt: impl FnMut(&mut Self) -> io::Result<T>,
    ) -> io::Result<T> {
        tokio::task::coop::consume_budget().await;
        let (slice, mut round_trip) = ((self.patience / PATIENCE_SLICES).min(MAX_SLICE), Duration::ZERO);
        let (mut silent_slices, mut slice_end, mut queues) = (0, None, None);
        loop {
            match attempt(self) {
                Err(error) if error.kind() == WouldBlock => {}
                outcome => return outcome,
            }
            if silent_slices == PATIENCE_SLICES {
                return Err(silent(self.patience));
            }
            let end = *slice_end.get_or_insert_with(|| Instant::now() + slice + round_trip);
            let ready = poll_fn(|context| self.link.poll_ready(context, interest, self.coming));
            if let Ok(ready) = timeout_at(end, ready).await {
                ready?;
                continue;
            }
            // Bytes may be moving the other way: a request still draining into a slow link, or
            // keepalives from a peer that isn't reading yet.
            let now = self.progress(2 * (silent_slices + 1) >= PATIENCE_SLICES)?;
            let moved = queues.replace(now).is_some_and(|before| before != now);
            silent_slices = if moved { 0 } else { silent_slices + 1 };
            // A long or a full link delays every sign of life, and the repeat of one that was lost.
            (slice_end, round_trip) = (None, self.round_trip().usual);
        }
    }

    /// Resolves when the peer has hung up. It reads nothing, and is cancel-safe.
    pub async fn closed(&mut self) {
        poll_fn(|context| self.link.poll_closed(context)).await;
    }

    /// Waits until the peer has acknowledged nearly all that was written. The kernel has no event for that.
    pub async fn drained(&self, expected: Duration) {
        let began = Instant::now();
        while self.queued_bytes().is_ok_and(|(_, unacknowledged)| unacknowledged > DRAINED_BYTES) {
            sleep((began.elapsed().max(expected) / DRAIN_POLLS).max(LEAST_DRAIN_POLL)).await;
        }
    }
}

impl<L: ?Sized> Deref for Patient<L> {
    type Target = L;

    fn deref(&self) -> &L {
        &self.link
    }
}

impl<L: ?Sized> DerefMut for Patient<L> {
    fn deref_mut(&mut self) -> &mut L {
        &mut self.link
    }
}

/// For rustls, which writes its records through this trait.
impl io::Write for Patient {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.try_write(&[IoSlice::new(bytes)], None)
    }

    fn write_vectored(&mut self, slices: &[IoSlice<'_>]) -> io::Result<usize> {
        self.try_write(slices, None)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
