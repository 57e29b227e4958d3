//! A non-blocking TCP or Unix socket.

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
    task::{Context, Poll, ready},
    time::Duration,
};

use libc::c_int;
use reshard_base::{Creator, Error, Result};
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
    time::{Instant, sleep, timeout},
};

use crate::{
    Address,
    fork::SocketFd,
    link::{Link, Patient, RoundTrip, silent},
    losses,
    splice::try_splice,
};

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
    creator: Creator,
    low_water: usize,
    /// Whether others have descriptors that are meant to keep it open.
    is_shared: bool,
}

/// Sets an option that rustix doesn't know.
pub(crate) fn set_option(
    socket: BorrowedFd<'_>,
    level: c_int,
    option: c_int,
    value: c_int,
) -> io::Result<()> {
    let len = size_of_val(&value) as libc::socklen_t;
    // SAFETY: the socket is open, and the kernel only reads `len` bytes of the value.
    match unsafe { libc::setsockopt(socket.as_raw_fd(), level, option, (&raw const value).cast(), len) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Names the network namespace in which a socket was made. An accepted Unix socket has its client's.
fn network_of(socket: BorrowedFd<'_>) -> Option<u64> {
    let (mut cookie, mut len) = (0u64, size_of::<u64>() as libc::socklen_t);
    let (fd, value) = (socket.as_raw_fd(), (&raw mut cookie).cast());
    // SAFETY: the socket is open, and the kernel writes at most `len` bytes of the value.
    let failure =
        unsafe { libc::getsockopt(fd, libc::SOL_SOCKET, libc::SO_NETNS_COOKIE, value, &raw mut len) };
    (failure == 0).then_some(cookie)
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

impl Socket {
    fn new(fd: SocketFd, kind: Kind) -> Self {
        Self { registration: None, fd, kind, creator: Creator::current(), low_water: 1, is_shared: false }
    }

    pub fn tcp(fd: SocketFd, peer: SocketAddr, meter: &Arc<Meter>) -> io::Result<Self> {
        sockopt::set_tcp_nodelay(&fd, true)?;
        sockopt::set_socket_keepalive(&fd, true)?;
        sockopt::set_tcp_keepidle(&fd, PROBE_AFTER)?;
        sockopt::set_tcp_keepintvl(&fd, PROBE_EVERY)?;
        sockopt::set_tcp_keepcnt(&fd, PROBE_COUNT)?;
        losses::recover_soon(fd.as_fd());
        let kind = Kind::Tcp { loopback: peer.ip().to_canonical().is_loopback(), meter: meter.clone() };
        Ok(Self::new(fd, kind))
    }

    pub fn unix(fd: SocketFd) -> io::Result<Self> {
        sockopt::set_socket_send_buffer_size(&fd, UNIX_BUFFER_BYTES)?;
        let kind = Kind::Unix { fds: VecDeque::new() };
        Ok(Self::new(fd, kind))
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
                    outcome = losses::dial(|| Self::connect_tcp(peer, meter, patience)).await;
                    if outcome.is_ok() {
                        break;
                    }
                }
                Ok(outcome?)
            }
        }
    }

    async fn connect_tcp(peer: SocketAddr, meter: &Arc<Meter>, patience: Duration) -> io::Result<Self> {
        let mut socket = Patient::new(Box::new(Self::tcp(open_tcp(peer)?, peer, meter)?), patience);
        let attempt = |socket: &mut Patient<Self>| match net::connect(&socket.fd, &peer) {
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
        Ok(*socket.into_link())
    }

    async fn connect_unix(address: &SocketAddrUnix, patience: Duration) -> io::Result<Self> {
        let socket = Self::unix(open_unix()?)?;
        let start = Instant::now();
        loop {
            match net::connect(&socket.fd, address) {
                Err(Errno::AGAIN) if start.elapsed() < patience => sleep(BACKLOG_POLL).await,
                Err(Errno::AGAIN) => return Err(silent(patience)),
                outcome => return Ok(outcome.map(|()| socket)?),
            }
        }
    }

    /// On a link that is slower than the reader, each packet would otherwise wake a thread.
    fn set_low_water(&mut self, coming: usize) -> io::Result<()> {
        let batches = !self.is_unix() && coming >= MIN_LOW_WATER_BYTES;
        let bytes = if batches { coming.min(MAX_LOW_WATER_BYTES) } else { 1 };
        if std::mem::replace(&mut self.low_water, bytes) == bytes {
            return Ok(());
        }
        set_option(self.fd.as_fd(), libc::SOL_SOCKET, libc::SO_RCVLOWAT, bytes as c_int)
    }

    fn register(&mut self) -> io::Result<&AsyncFd<RawFd>> {
        Ok(match &mut self.registration {
            Some(registration) => registration,
            // SAFETY: `fd` is never replaced, and is dropped after the registration.
            empty => empty.insert(unsafe { AsyncFd::register(self.fd.as_raw_fd()) }?),
        })
    }

    /// The words of the kernel's `tcp_info`, up to `tcpi_min_rtt`.
    fn tcp_info(&self) -> [u32; 38] {
        let mut info = [0; _];
        let (fd, mut len) = (self.fd.as_raw_fd(), size_of_val(&info) as libc::socklen_t);
        // SAFETY: the socket is open, and the kernel writes at most `len` bytes. For a Unix socket it writes none.
        unsafe {
            libc::getsockopt(fd, libc::IPPROTO_TCP, libc::TCP_INFO, info.as_mut_ptr().cast(), &raw mut len)
        };
        info
    }

    fn count_sent(&self, count: usize) -> usize {
        if let Kind::Tcp { meter, .. } = &self.kind {
            meter.sent.fetch_add(count as u64, Relaxed);
        }
        count
    }
}

impl Link for Socket {
    fn is_unix(&self) -> bool {
        matches!(self.kind, Kind::Unix { .. })
    }

    fn is_loopback(&self) -> bool {
        matches!(self.kind, Kind::Unix { .. } | Kind::Tcp { loopback: true, .. })
    }

    fn is_quiet(&self) -> bool {
        self.creator.is_current() && net::recv(&self.fd, &mut [0; 1], RecvFlags::PEEK) == Err(Errno::AGAIN)
    }

    fn has_hung_up(&self) -> bool {
        let mut watched = libc::pollfd { fd: self.fd.as_raw_fd(), events: libc::POLLRDHUP, revents: 0 };
        // SAFETY: the kernel reads and writes this one entry, and doesn't wait.
        unsafe { libc::poll(&raw mut watched, 1, 0) > 0 }
    }

    fn queued_bytes(&self) -> io::Result<(u64, u64)> {
        let mut unsent: libc::c_int = 0;
        // SAFETY: TIOCOUTQ writes one int through the pointer.
        if unsafe { libc::ioctl(self.fd.as_raw_fd(), libc::TIOCOUTQ, &raw mut unsent) } != 0 {
            return Err(io::Error::last_os_error());
        }
        Ok((rustix::io::ioctl_fionread(&self.fd)?, unsent as u64))
    }

    fn own_port(&self) -> Option<u16> {
        SocketAddr::try_from(net::getsockname(&self.fd).ok()?).ok().map(|own| own.port())
    }

    fn peer_address(&self) -> Option<SocketAddr> {
        net::getpeername(&self.fd).ok()??.try_into().ok()
    }

    fn packet_bytes(&self) -> Option<usize> {
        let (mut bytes, mut len): (c_int, _) = (0, size_of::<c_int>() as libc::socklen_t);
        let (fd, value) = (self.fd.as_raw_fd(), (&raw mut bytes).cast());
        // SAFETY: the socket is open, and the kernel writes at most `len` bytes of the value.
        let status =
            unsafe { libc::getsockopt(fd, libc::IPPROTO_TCP, libc::TCP_MAXSEG, value, &raw mut len) };
        (status == 0).then_some(bytes as usize)
    }

    fn round_trip(&self) -> RoundTrip {
        // The places of `tcpi_min_rtt` and `tcpi_rtt`.
        let info = self.tcp_info();
        let [least, usual] = [info[37], info[17]].map(|us| Duration::from_micros(us.into()));
        RoundTrip { least: least.min(usual), usual }
    }

    fn is_resending(&self) -> bool {
        // These are `tcpi_retransmits` and `tcpi_probes`, which count while this host's own link refuses the packet.
        let [_, _, resent, probed] = self.tcp_info()[0].to_ne_bytes();
        resent > 0 || probed > 0
    }

    fn limit_unsent(&self, bytes: usize) {
        _ = set_option(self.fd.as_fd(), libc::IPPROTO_TCP, libc::TCP_NOTSENT_LOWAT, bytes as c_int);
    }

    /// BBR alone has no slow start after an idle time. If the kernel lacks or refuses it, only time is lost.
    fn pace(&self) {
        _ = sockopt::set_tcp_congestion(&self.fd, "bbr");
    }

    fn poll_ready(
        &mut self,
        context: &mut Context<'_>,
        interest: Interest,
        coming: usize,
    ) -> Poll<io::Result<()>> {
        let ready = if interest.is_readable() {
            self.set_low_water(coming)?;
            self.register()?.poll_read_ready(context)
        } else {
            self.register()?.poll_write_ready(context)
        };
        ready.map_ok(|mut ready| ready.clear_ready())
    }

    fn poll_closed(&mut self, context: &mut Context<'_>) -> Poll<()> {
        let Ok(registration) = self.register() else { return Poll::Ready(()) };
        while let Ok(mut ready) = ready!(registration.poll_read_ready(context)) {
            if ready.ready().is_read_closed() {
                break;
            }
            // Unread bytes aren't forgotten, because `patiently` tries before it waits.
            ready.clear_ready();
        }
        Poll::Ready(())
    }

    fn try_read(&mut self, into: &mut [u8]) -> io::Result<usize> {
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

    fn try_write(&self, slices: &[IoSlice<'_>], fd: Option<BorrowedFd<'_>>) -> io::Result<usize> {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let mut control = SendAncillaryBuffer::new(&mut space);
        if fd.is_some() {
            control.push(SendAncillaryMessage::ScmRights(fd.as_slice()));
        }
        let count = net::sendmsg(&self.fd, slices, &mut control, SendFlags::NOSIGNAL)?;
        Ok(self.count_sent(count))
    }

    fn take_fd(&mut self) -> Option<OwnedFd> {
        match &mut self.kind {
            Kind::Unix { fds } => fds.pop_front(),
            Kind::Tcp { .. } => None,
        }
    }

    fn discard_unsent_on_close(&self) {
        if self.creator.is_current() {
            // Failing costs only the bandwidth of an ordinary close.
            let _ = sockopt::set_socket_linger(&self.fd, Some(Duration::ZERO));
        }
    }

    fn try_write_ahead(&self, head: &[u8]) -> io::Result<usize> {
        Ok(self.count_sent(net::send(&self.fd, head, SendFlags::NOSIGNAL | SendFlags::MORE)?))
    }

    fn try_lend(&self, bytes: &[u8]) -> io::Result<usize> {
        match try_splice(self.fd.as_fd(), bytes) {
            Some(count) => Ok(self.count_sent(count?)),
            None => self.try_write(&[IoSlice::new(bytes)], None),
        }
    }

    fn share(&mut self) -> Option<OwnedFd> {
        self.is_shared = true;
        self.fd.as_fd().try_clone_to_owned().ok()
    }

    fn peer_shares_network(&self) -> bool {
        let own = open_unix().ok().and_then(|own| network_of(own.as_fd()));
        self.is_unix() && own.is_some() && own == network_of(self.fd.as_fd())
    }

    fn detach(&mut self) {
        self.registration = None;
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        if !self.creator.is_current() {
            // The epoll instance is shared with the parent, which is still waiting on this socket.
            std::mem::forget(self.registration.take());
        } else if !self.is_shared {
            // A child that is being forked still has a copy, which would hide the close from the peer.
            let _ = net::shutdown(&self.fd, net::Shutdown::Write);
        }
    }
}
