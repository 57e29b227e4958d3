//! A non-blocking TCP or Unix socket, and the one loop that waits on it.

use std::{
    collections::VecDeque,
    io::{self, ErrorKind::WouldBlock, IoSlice, IoSliceMut},
    mem::MaybeUninit,
    net::SocketAddr,
    os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd, RawFd},
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use reshard_base::{Error, Owner, Result};
use rustix::{
    io::Errno,
    net::{
        self, AddressFamily, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
        SendAncillaryMessage, SendFlags, SocketAddrUnix, SocketFlags, SocketType, sockopt,
    },
};
use serde::{Deserialize, Serialize};
use tokio::{
    io::{Interest, unix::AsyncFd},
    time::{Instant, sleep, timeout, timeout_at},
};

use crate::{Address, fork::SocketFd, splice::try_splice};

/// Patience is spent in this many slices. However long this process is paused, that costs the peer one.
const PATIENCE_SLICES: u32 = 4;
/// Stands in for longer slices, which could overflow the clock.
const MAX_SLICE: Duration = Duration::from_secs(365 * 24 * 3600);
/// File descriptors that have arrived and have not been asked for.
const MAX_WAITING_FDS: usize = 16;
/// The size of `sun_path`, less its terminator.
const MAX_SOCKET_PATH_BYTES: usize = 107;
/// The kernel lowers this to `net.core.wmem_max`.
const UNIX_BUFFER_BYTES: usize = 4 << 20;
/// The kernel gives no event when a Unix listener's full backlog has room again.
const BACKLOG_POLL: Duration = Duration::from_millis(10);
/// A reader that expects at least the first of these is woken for up to the second at a time.
const MIN_LOW_WATER_BYTES: usize = 16 << 10;
const MAX_LOW_WATER_BYTES: usize = 256 << 10;
/// A receiver may put off acknowledging this much.
const DRAINED_BYTES: libc::c_int = 20 << 10;
/// Draining is noticed late by at most its time, so far or expected, over this, or a tick of the timer.
const DRAIN_POLLS: u32 = 8;
/// With these three, a peer whose host has vanished is noticed within a minute.
const PROBE_AFTER: Duration = Duration::from_secs(30);
const PROBE_EVERY: Duration = Duration::from_secs(10);
const PROBE_COUNT: u32 = 3;

pub(crate) const SOCKET_FLAGS: SocketFlags = SocketFlags::CLOEXEC.union(SocketFlags::NONBLOCK);

/// Bytes moved in each direction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Traffic {
    /// Bytes sent.
    pub sent: u64,
    /// Bytes received.
    pub received: u64,
}

/// The [`Traffic`] of many TCP sockets.
#[derive(Default)]
pub(crate) struct Meter {
    sent: AtomicU64,
    received: AtomicU64,
}

impl Meter {
    pub fn read(&self) -> Traffic {
        Traffic { sent: self.sent.load(Relaxed), received: self.received.load(Relaxed) }
    }
}

enum Kind {
    Tcp { loopback: bool, meter: Arc<Meter> },
    Unix { fds: VecDeque<OwnedFd> },
}

pub(crate) struct Socket {
    /// Made at the first wait, by the runtime that waits. Declared before `fd`, which must outlive it.
    registration: Option<AsyncFd<RawFd>>,
    fd: SocketFd,
    kind: Kind,
    owner: Owner,
    pub patience: Duration,
    /// How many bytes are sure to arrive, so that a wait needn't end for fewer.
    pub coming: usize,
    low_water: usize,
}

/// A socket that is not yet bound or connected.
pub(crate) fn open_tcp(address: SocketAddr) -> io::Result<SocketFd> {
    let family = if address.is_ipv4() { AddressFamily::INET } else { AddressFamily::INET6 };
    let fd = SocketFd::open(|| net::socket_with(family, SocketType::STREAM, SOCKET_FLAGS, None))?;
    // Clients set it too, or their ephemeral port could keep a restarting node from its own.
    sockopt::set_socket_reuseaddr(&fd, true)?;
    if address.ip().to_canonical().is_loopback() {
        // Loopback has no congestion, and BBR's pacing timers would double the cost of a byte. They stay on
        // if the choice is changed after connecting. If it is refused, only time is lost.
        let _ = sockopt::set_tcp_congestion(&fd, "reno");
    }
    Ok(fd)
}

/// A socket that is not yet bound or connected.
pub(crate) fn open_unix() -> io::Result<SocketFd> {
    SocketFd::open(|| net::socket_with(AddressFamily::UNIX, SocketType::STREAM, SOCKET_FLAGS, None))
}

pub(crate) fn unix_address(path: &Path) -> Result<SocketAddrUnix> {
    let length = path.as_os_str().len();
    if length > MAX_SOCKET_PATH_BYTES {
        return Err(Error::invalid(format!(
            "the socket's path is too long: {length} bytes, and the kernel allows {MAX_SOCKET_PATH_BYTES}"
        )));
    }
    SocketAddrUnix::new(path).map_err(|error| Error::invalid(format!("not a socket's path: {error}")))
}

fn silent(patience: Duration) -> io::Error {
    io::Error::new(io::ErrorKind::TimedOut, format!("silent for {patience:.1?}"))
}

impl Socket {
    fn new(fd: SocketFd, kind: Kind, patience: Duration) -> Self {
        Self { registration: None, fd, kind, owner: Owner::current(), patience, coming: 0, low_water: 1 }
    }

    pub fn tcp(fd: SocketFd, peer: SocketAddr, meter: &Arc<Meter>, patience: Duration) -> io::Result<Self> {
        sockopt::set_tcp_nodelay(&fd, true)?;
        sockopt::set_socket_keepalive(&fd, true)?;
        sockopt::set_tcp_keepidle(&fd, PROBE_AFTER)?;
        sockopt::set_tcp_keepintvl(&fd, PROBE_EVERY)?;
        sockopt::set_tcp_keepcnt(&fd, PROBE_COUNT)?;
        let kind = Kind::Tcp { loopback: peer.ip().to_canonical().is_loopback(), meter: meter.clone() };
        Ok(Self::new(fd, kind, patience))
    }

    pub fn unix(fd: SocketFd, patience: Duration) -> io::Result<Self> {
        sockopt::set_socket_send_buffer_size(&fd, UNIX_BUFFER_BYTES)?;
        let kind = Kind::Unix { fds: VecDeque::new() };
        Ok(Self::new(fd, kind, patience))
    }

    pub async fn connect(address: &Address, meter: &Arc<Meter>, patience: Duration) -> Result<Self> {
        match address {
            Address::Unix(path) => Ok(Self::connect_unix(&unix_address(path)?, patience).await?),
            Address::Tcp(name) => {
                let peers = timeout(patience, tokio::net::lookup_host(name))
                    .await
                    .map_err(|_| Error::unavailable("the name took too long to resolve"))??;
                let mut outcome = Err(io::Error::other("the name resolves to no address"));
                for peer in peers {
                    outcome = Self::connect_tcp(peer, meter, patience).await;
                    if outcome.is_ok() {
                        break;
                    }
                }
                Ok(outcome?)
            }
        }
    }

    async fn connect_tcp(peer: SocketAddr, meter: &Arc<Meter>, patience: Duration) -> io::Result<Self> {
        let mut socket = Self::tcp(open_tcp(peer)?, peer, meter, patience)?;
        let attempt = |socket: &mut Self| match net::connect(&socket.fd, &peer) {
            Ok(()) | Err(Errno::ISCONN) => Ok(()),
            Err(Errno::INPROGRESS | Errno::ALREADY) => Err(WouldBlock.into()),
            Err(error) => Err(error.into()),
        };
        socket.patiently(Interest::WRITABLE, attempt).await?;
        // Dialling a free local port can be given that very port as its source, and reach itself.
        if net::getsockname(&socket.fd)? == peer.into() {
            socket.discard_unsent_on_close();
            return Err(Errno::CONNREFUSED.into());
        }
        Ok(socket)
    }

    async fn connect_unix(address: &SocketAddrUnix, patience: Duration) -> io::Result<Self> {
        let socket = Self::unix(open_unix()?, patience)?;
        let start = Instant::now();
        loop {
            match net::connect(&socket.fd, address) {
                Err(Errno::AGAIN) if start.elapsed() < patience => sleep(BACKLOG_POLL).await,
                Err(Errno::AGAIN) => return Err(silent(patience)),
                outcome => return Ok(outcome.map(|()| socket)?),
            }
        }
    }

    pub fn is_unix(&self) -> bool {
        matches!(self.kind, Kind::Unix { .. })
    }

    pub fn is_loopback(&self) -> bool {
        matches!(self.kind, Kind::Unix { .. } | Kind::Tcp { loopback: true, .. })
    }

    /// Leaves the runtime that last waited, so that any other can take the socket on.
    pub fn detach(&mut self) {
        self.registration = None;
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
        let slice = (self.patience / PATIENCE_SLICES).min(MAX_SLICE);
        let (mut silent_slices, mut slice_end, mut queues) = (0, None, None);
        loop {
            match attempt(self) {
                Err(error) if error.kind() == WouldBlock => {}
                outcome => return outcome,
            }
            if silent_slices == PATIENCE_SLICES {
                return Err(silent(self.patience));
            }
            if interest.is_readable() {
                self.set_low_water()?;
            }
            let end = *slice_end.get_or_insert_with(|| Instant::now() + slice);
            if let Ok(ready) = timeout_at(end, self.register()?.ready(interest)).await {
                ready?.clear_ready();
                continue;
            }
            // Bytes may be moving the other way: a request still draining into a slow link, or
            // keepalives from a peer that isn't reading yet.
            let now = self.queued_bytes()?;
            let moved = queues.replace(now).is_some_and(|before| before != now);
            silent_slices = if moved { 0 } else { silent_slices + 1 };
            slice_end = None;
        }
    }

    /// Resolves when the peer has hung up. It reads nothing, and is cancel-safe.
    pub async fn closed(&mut self) {
        let Ok(registration) = self.register() else { return };
        while let Ok(mut ready) = registration.readable().await {
            if ready.ready().is_read_closed() {
                return;
            }
            // Unread bytes aren't forgotten, because `patiently` tries before it waits.
            ready.clear_ready();
        }
    }

    /// On a link that is slower than the reader, each packet would otherwise wake a thread.
    fn set_low_water(&mut self) -> io::Result<()> {
        let batches = !self.is_unix() && self.coming >= MIN_LOW_WATER_BYTES;
        let bytes = if batches { self.coming.min(MAX_LOW_WATER_BYTES) } else { 1 };
        if std::mem::replace(&mut self.low_water, bytes) == bytes {
            return Ok(());
        }
        let (fd, value) = (self.fd.as_raw_fd(), bytes as libc::c_int);
        let len = size_of_val(&value) as libc::socklen_t;
        // SAFETY: the option is one int, which the kernel only reads.
        match unsafe {
            libc::setsockopt(fd, libc::SOL_SOCKET, libc::SO_RCVLOWAT, (&raw const value).cast(), len)
        } {
            0 => Ok(()),
            _ => Err(io::Error::last_os_error()),
        }
    }

    fn register(&mut self) -> io::Result<&AsyncFd<RawFd>> {
        Ok(match &mut self.registration {
            Some(registration) => registration,
            // SAFETY: `fd` is never replaced, and is dropped after the registration.
            empty => empty.insert(unsafe { AsyncFd::register(self.fd.as_raw_fd()) }?),
        })
    }

    /// The bytes in the kernel's receive and send queues.
    fn queued_bytes(&self) -> io::Result<(u64, libc::c_int)> {
        let mut unsent: libc::c_int = 0;
        // SAFETY: TIOCOUTQ writes one int through the pointer.
        if unsafe { libc::ioctl(self.fd.as_raw_fd(), libc::TIOCOUTQ, &raw mut unsent) } != 0 {
            return Err(io::Error::last_os_error());
        }
        Ok((rustix::io::ioctl_fionread(&self.fd)?, unsent))
    }

    /// Waits until the peer has acknowledged nearly all that was written. The kernel has no event for that.
    pub async fn drained(&self, expected: Duration) {
        let began = Instant::now();
        while self.queued_bytes().is_ok_and(|(_, unacknowledged)| unacknowledged > DRAINED_BYTES) {
            sleep(began.elapsed().max(expected) / DRAIN_POLLS).await;
        }
    }

    /// Whether the socket is this process's, is open, and has nothing to read.
    pub fn is_quiet(&self) -> bool {
        self.owner.is_current() && net::recv(&self.fd, &mut [0; 1], RecvFlags::PEEK) == Err(Errno::AGAIN)
    }

    /// Reads at least one byte; the end of the stream is an error. Passed descriptors are queued.
    pub fn try_read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let count = match &mut self.kind {
            Kind::Tcp { meter, .. } => {
                let (count, _) = net::recv(&self.fd, into, RecvFlags::empty())?;
                meter.received.fetch_add(count as u64, Relaxed);
                count
            }
            Kind::Unix { fds } => {
                let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
                let mut control = RecvAncillaryBuffer::new(&mut space);
                let slices = &mut [IoSliceMut::new(into)];
                let count = net::recvmsg(&self.fd, slices, &mut control, RecvFlags::CMSG_CLOEXEC)?.bytes;
                for message in control.drain() {
                    if let RecvAncillaryMessage::ScmRights(passed) = message {
                        fds.extend(passed);
                    }
                }
                if fds.len() > MAX_WAITING_FDS {
                    return Err(io::Error::other("sent file descriptors that nobody asked for"));
                }
                count
            }
        };
        if count == 0 {
            return Err(io::Error::new(io::ErrorKind::UnexpectedEof, "the connection was closed"));
        }
        Ok(count)
    }

    /// Writes what fits. `fd` travels with the first byte.
    pub fn try_write(&self, slices: &[IoSlice<'_>], fd: Option<BorrowedFd<'_>>) -> io::Result<usize> {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let mut control = SendAncillaryBuffer::new(&mut space);
        if fd.is_some() {
            control.push(SendAncillaryMessage::ScmRights(fd.as_slice()));
        }
        let count = net::sendmsg(&self.fd, slices, &mut control, SendFlags::NOSIGNAL)?;
        Ok(self.count_sent(count))
    }

    /// Writes what fits of `head`, which leaves together with the next bytes.
    pub fn try_write_ahead(&self, head: &[u8]) -> io::Result<usize> {
        Ok(self.count_sent(net::send(&self.fd, head, SendFlags::NOSIGNAL | SendFlags::MORE)?))
    }

    /// Writes what fits, without copying it where the kernel allows that.
    pub fn try_lend(&self, bytes: &[u8]) -> io::Result<usize> {
        match try_splice(self.fd.as_fd(), bytes) {
            Some(count) => Ok(self.count_sent(count?)),
            None => self.try_write(&[IoSlice::new(bytes)], None),
        }
    }

    fn count_sent(&self, count: usize) -> usize {
        if let Kind::Tcp { meter, .. } = &self.kind {
            meter.sent.fetch_add(count as u64, Relaxed);
        }
        count
    }

    /// The oldest descriptor that reads have brought in.
    pub fn take_fd(&mut self) -> Option<OwnedFd> {
        match &mut self.kind {
            Kind::Unix { fds } => fds.pop_front(),
            Kind::Tcp { .. } => None,
        }
    }

    /// Frees the link at once when the socket closes.
    pub fn discard_unsent_on_close(&self) {
        if self.owner.is_current() {
            // Failing costs only the bandwidth of an ordinary close.
            let _ = sockopt::set_socket_linger(&self.fd, Some(Duration::ZERO));
        }
    }
}

/// For rustls, which writes its records through this trait.
impl io::Write for Socket {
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

impl Drop for Socket {
    fn drop(&mut self) {
        if self.owner.is_current() {
            // A child that is being forked still has a copy, which would hide the close from the peer.
            let _ = net::shutdown(&self.fd, net::Shutdown::Write);
        } else {
            // The epoll instance is shared with the parent, which is still waiting on this socket.
            std::mem::forget(self.registration.take());
        }
    }
}
