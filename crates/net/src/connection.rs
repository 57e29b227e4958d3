//! Frames over an authenticated stream: a little-endian `u32` length, then that many bytes of [`wire`], and in a plain
//! cluster their [checksum](checksums).

mod calls;

use std::{
    fmt, io,
    os::fd::{BorrowedFd, OwnedFd},
    pin::pin,
    sync::{Arc, Weak},
    time::Duration,
};

use reshard_base::{Error, ErrorCode, ErrorKind, Introduction, Result, timing::KEEPALIVE, wire};
use serde::{Serialize, de::DeserializeOwned};
use tokio::sync::OwnedSemaphorePermit;

use crate::{
    Access, Address, Lane, Load, RoundTrip, Traffic,
    burden::Burden,
    checksums::{self, CHECKSUM_BYTES},
    coding::{self, BlockDecoder},
    mux::Urgency,
    pool::ConnectionPool,
    stream::Stream,
    trust::Trust,
};

/// The longest message. Payloads don't count.
pub const MAX_FRAME_BYTES: usize = 256 << 20;

/// The lengths that stand for a keepalive and for a passed file descriptor. Neither has a body.
const KEEPALIVE_FRAME: u32 = 0;
const FD_FRAME: u32 = u32::MAX;
const HEADER_BYTES: usize = size_of::<u32>();
/// A frame's buffer starts at this size, and doubles only once the peer has filled it.
const FIRST_READ_BYTES: usize = 64 << 10;

/// A shorter payload is cheaper to copy than to lend and wait for.
const MIN_LOAN_BYTES: usize = 128 << 10;

/// Which end this is.
pub(crate) enum Side {
    Client { pool: Weak<ConnectionPool> },
    Server { _slot: Option<OwnedSemaphorePermit>, burden: Option<Burden>, urgency: Arc<Urgency>, load: Load },
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    /// Every operation so far ran to its end.
    Settled,
    /// A read gave up before its first byte, and can be tried again.
    Expecting,
    /// An operation is running, or stopped part of the way, so the place in the stream is unknown.
    Torn,
}

/// An authenticated connection, or one stream of a shared one, that carries one request at a time.
///
/// Dropping it in the middle of an operation ends it at once and discards unsent bytes, which is how a
/// request is cancelled. Dropping it between operations delivers what was sent.
///
/// An operation fails with `Unavailable` once no byte has moved for the connection's patience, however
/// long it takes in all. Errors name the peer.
pub struct Connection {
    stream: Stream,
    peer: Address,
    peer_access: Access,
    lane: Lane,
    side: Side,
    trust: Arc<Trust>,
    frame_bytes: Traffic,
    /// The payload that has been read since this side last wrote.
    unanswered_bytes: usize,
    state: State,
    /// Present while the payload that is being read is coded.
    decoder: Option<Box<BlockDecoder>>,
}

impl Connection {
    pub(crate) fn new(
        stream: Stream,
        peer: Address,
        peer_access: Access,
        lane: Lane,
        side: Side,
        trust: Arc<Trust>,
    ) -> Self {
        Self {
            stream,
            peer,
            peer_access,
            lane,
            side,
            trust,
            frame_bytes: Traffic::default(),
            unanswered_bytes: 0,
            state: State::Settled,
            decoder: None,
        }
    }

    /// The address that was dialled, or that the client came from.
    pub fn peer(&self) -> &Address {
        &self.peer
    }

    /// What the credential that the peer proved allows.
    pub fn peer_access(&self) -> &Access {
        &self.peer_access
    }

    /// The connection, if the peer's scope has `model`. Without a model it must be the whole cluster, as a store's is.
    ///
    /// An address or a socket may have passed to another team's stager, which must neither learn of the model nor
    /// supply its bytes. To the caller that is a node that has gone.
    pub fn trusted_with(self, model: Option<&str>) -> Result<Self> {
        let scope = &self.peer_access.scope;
        match model.map_or(!scope.is_limited(), |model| scope.has(model)) {
            true => Ok(self),
            false => Err(Error::unavailable(format!("the node at {} is for other models", self.peer))),
        }
    }

    /// The connections that the client's credential has to this server, with this one. Nodes' aren't counted.
    pub fn connections_of_peer(&self) -> usize {
        match &self.side {
            Side::Server { burden: Some(burden), .. } => burden.connections_of_credential(),
            _ => 0,
        }
    }

    /// What the client opened the connection for.
    pub fn lane(&self) -> Lane {
        self.lane
    }

    /// The highest version of the protocol that both sides speak.
    pub fn protocol(&self) -> u16 {
        self.stream.protocol
    }

    /// What the peer has said of itself, if it is a client.
    pub fn introduction(&self) -> Option<Arc<Introduction>> {
        self.stream.introduction.clone()
    }

    /// Whether this is a Unix socket.
    pub fn is_local(&self) -> bool {
        self.stream.socket.is_unix()
    }

    /// Whether this is a Unix socket, or TCP to a loopback address.
    pub fn is_loopback(&self) -> bool {
        self.stream.socket.is_loopback()
    }

    /// This end's port, if this is TCP.
    pub fn own_port(&self) -> Option<u16> {
        self.stream.socket.own_port()
    }

    /// Lets the peer of a stream send only so many bytes ahead of what is read. It comes before the request.
    pub fn limit_window(&mut self, bytes: usize) {
        self.stream.socket.limit_window(bytes);
    }

    pub(crate) fn peer_address(&self) -> Option<std::net::SocketAddr> {
        self.stream.socket.peer_address()
    }

    /// The bytes that fill one packet, if this is TCP.
    pub fn packet_bytes(&self) -> Option<usize> {
        self.stream.socket.packet_bytes()
    }

    /// The round trip to the peer, as the kernel has measured it.
    pub fn round_trip(&self) -> RoundTrip {
        self.stream.socket.round_trip()
    }

    /// Readies this end to send bulk over a link between sites. See [`Link::pace`](crate::Link::pace).
    pub fn pace(&self) {
        self.stream.socket.pace();
    }

    /// Whether the client of a Unix socket is known to be in this process's network namespace.
    pub fn peer_shares_network(&self) -> bool {
        self.stream.socket.peer_shares_network()
    }

    /// A descriptor that keeps the connection open after it is dropped. Whoever has it can use this process's network.
    pub fn share(&mut self) -> Option<OwnedFd> {
        self.stream.socket.share()
    }

    /// Whether the connection uses TLS.
    pub fn is_encrypted(&self) -> bool {
        self.stream.is_encrypted()
    }

    /// The longest that the peer may be silent in one operation.
    pub fn patience(&self) -> Duration {
        self.stream.socket.patience
    }

    /// Sets that.
    pub fn set_patience(&mut self, patience: Duration) {
        self.stream.socket.patience = patience;
    }

    /// The bytes of this connection's messages and payloads so far, keepalives aside.
    pub fn frame_bytes(&self) -> Traffic {
        self.frame_bytes
    }

    /// Sends a message.
    pub async fn send<T: Serialize + Sync + ?Sized>(&mut self, message: &T) -> Result<()> {
        self.send_with(message, &[]).await
    }

    /// Sends a message and then raw bytes. The message must tell the peer how many.
    pub async fn send_with<T: Serialize + Sync + ?Sized>(
        &mut self,
        message: &T,
        payload: &[u8],
    ) -> Result<()> {
        self.write(&self.frame(message)?, payload, None).await
    }

    /// [`Connection::send_with`] for a payload that has no checksum of its own. The peer calls [`Connection::read_guarded`].
    pub async fn send_guarded<T: Serialize + Sync + ?Sized>(
        &mut self,
        message: &T,
        payload: &[u8],
    ) -> Result<()> {
        let mut head = self.frame(message)?;
        if self.stream.has_checksums {
            head.extend(checksums::of(payload));
        }
        self.write(&head, payload, None).await
    }

    /// [`Connection::send_with`], but the kernel may send the payload from where it is, without a copy.
    ///
    /// It returns once the peer has read the payload, and shown that by writing, recycling or hanging up.
    /// After an error or a cancel the peer may still get what is written there later. So lend only memory
    /// that never holds secrets, which rules out the heap, and only bytes that the peer checks.
    pub async fn lend<T: Serialize + Sync + ?Sized>(&mut self, message: &T, payload: &[u8]) -> Result<()> {
        if !self.may_be_lent(payload.len()) {
            return self.send_with(message, payload).await;
        }
        let head = self.frame(message)?;
        self.begin()?;
        self.stream.lend(&head, payload).await.map_err(|error| self.failure(error))?;
        match self.stream.readable().await {
            Err(error) if !is_hangup(&error) => return Err(self.failure(error)),
            _ => self.wrote(head.len() + payload.len()),
        }
        Ok(())
    }

    /// A peer that reads late sees what the memory holds by then, which may be any model's bytes.
    fn may_be_lent(&self, payload_bytes: usize) -> bool {
        payload_bytes >= MIN_LOAN_BYTES && !self.is_encrypted() && !self.peer_access.scope.is_limited()
    }

    /// [`Connection::send_with`], but it codes the payload on the way. The message must tell the peer so.
    pub async fn send_coded<T: Serialize + Sync + ?Sized>(
        &mut self,
        message: &T,
        plain: &[u8],
    ) -> Result<()> {
        self.write_coded(&self.frame(message)?, plain).await
    }

    /// [`Connection::send_payload`] for a payload that is coded on the way.
    pub async fn send_coded_payload(&mut self, plain: &[u8]) -> Result<()> {
        self.write_coded(&[], plain).await
    }

    /// Sends raw bytes that an earlier message announced, or the next part of them.
    pub async fn send_payload(&mut self, payload: &[u8]) -> Result<()> {
        self.write(payload, &[], None).await
    }

    /// Passes a file descriptor over a Unix socket, for the peer's [`Connection::recv_fd`].
    pub async fn send_fd(&mut self, fd: BorrowedFd<'_>) -> Result<()> {
        self.check_local()?;
        self.write(&FD_FRAME.to_le_bytes(), &[], Some(fd)).await
    }

    /// Receives a message. Keepalives are skipped, and each restarts the patience.
    pub async fn recv<T: DeserializeOwned>(&mut self) -> Result<T> {
        let length = self.read_header().await?;
        self.read_message(length).await
    }

    /// Receives a message, or else one keepalive.
    pub async fn recv_or_keepalive<T: DeserializeOwned>(&mut self) -> Result<Option<T>> {
        let Some(length) = self.read_header_or_keepalive().await? else { return Ok(None) };
        self.read_message(length).await.map(Some)
    }

    /// Waits until a message or a keepalive has begun to arrive, and reads nothing. Cancel-safe.
    pub async fn await_message(&mut self) -> Result<()> {
        self.check_usable()?;
        self.enter(State::Expecting);
        self.stream.readable().await.map_err(|error| self.failure(error))
    }

    /// A count that changes while bytes arrive that the next message must wait behind.
    pub fn arrivals(&mut self) -> u64 {
        self.stream.socket.progress(false).map_or(0, |(come, _)| come)
    }

    /// Sends a request and receives its answer.
    pub async fn call<Q: Serialize + Sync, A: DeserializeOwned>(&mut self, request: &Q) -> Result<A> {
        self.send(request).await?;
        self.recv().await
    }

    /// Waits for a message for as long as the peer stays connected, and returns `None` once it has left.
    pub async fn next_request<T: DeserializeOwned>(&mut self) -> Result<Option<T>> {
        if let Side::Server { burden: Some(burden), .. } = &mut self.side {
            burden.end_request();
        }
        loop {
            self.check_usable()?;
            self.stream.shrink();
            match self.stream.readable().await {
                Ok(()) => {}
                Err(error) if is_our_timeout(&error) => continue,
                Err(error) if is_hangup(&error) => return Ok(None),
                Err(error) => return Err(self.failure(error)),
            }
            if let Some(message) = self.recv_or_keepalive().await? {
                return Ok(Some(message));
            }
        }
    }

    /// [`Connection::next_request`], but a request that needs a later release is answered with `refusal`, and the
    /// connection carries on. So a new kind of request must not send a payload before its first answer.
    pub async fn next_known_request<T: DeserializeOwned, R: Serialize + Sync>(
        &mut self,
        refusal: impl Fn(Error) -> R,
    ) -> Result<Option<T>> {
        loop {
            let error = match self.next_request().await {
                Err(error) if error.code == ErrorCode::UnknownMessage => error,
                // A payload may follow, so the client must try again on another connection.
                Err(error) if error.kind == ErrorKind::Full => {
                    self.send(&refusal(Error::unavailable(error.message.clone()))).await?;
                    return Err(error);
                }
                outcome => return outcome,
            };
            self.send(&refusal(error)).await?;
        }
    }

    /// Says that the payload after the last message comes as [coded](Connection::send_coded). Reads then
    /// give its plain bytes, which the caller must check as it would any others.
    pub fn expect_coded(&mut self) {
        self.decoder = Some(Box::default());
    }

    /// Receives raw bytes that follow a message, or the next part of them.
    pub async fn read_payload(&mut self, into: &mut [u8]) -> Result<()> {
        self.begin()?;
        let read = match &mut self.decoder {
            Some(decoder) => Box::pin(decoder.read(&mut self.stream, into)).await,
            None => self.stream.read_exact(into).await,
        };
        read.map_err(|error| self.failure(error)).map(|()| self.took_payload(into.len()))
    }

    /// Receives the whole payload of a [`Connection::send_guarded`].
    pub async fn read_guarded(&mut self, into: &mut [u8]) -> Result<()> {
        self.begin()?;
        let sum = self.read_checksum().await?;
        self.read(into).await?;
        self.check(into, sum).map(|()| self.took_payload(into.len()))
    }

    /// [`Connection::read_payload`] into a new vector of `len` bytes.
    pub async fn read_new(&mut self, len: usize) -> Result<Vec<u8>> {
        let mut payload = Vec::with_capacity(len);
        self.visit_payload(len, |piece| payload.extend_from_slice(piece)).await?;
        Ok(payload)
    }

    /// [`Connection::read_payload`] for `len` bytes, which `visit` sees piece by piece, while each is in
    /// the core's cache.
    pub async fn visit_payload(&mut self, len: usize, visit: impl FnMut(&[u8])) -> Result<()> {
        self.begin()?;
        let read = match &mut self.decoder {
            Some(decoder) => Box::pin(decoder.visit(&mut self.stream, len, visit)).await,
            None => self.stream.visit(len, visit).await,
        };
        read.map_err(|error| self.failure(error)).map(|()| self.took_payload(len))
    }

    fn took_payload(&mut self, plain_len: usize) {
        let len = self.decoder.as_mut().map_or(plain_len, |decoder| std::mem::take(&mut decoder.read_bytes));
        self.frame_bytes.received += len as u64;
        self.unanswered_bytes += len;
        self.enter(State::Settled);
    }

    /// Receives the file descriptor that the peer passed next.
    pub async fn recv_fd(&mut self) -> Result<OwnedFd> {
        self.check_local()?;
        if self.read_header().await? != FD_FRAME {
            return Err(self.failure("sent a message where a file descriptor was due"));
        }
        let fd = self.stream.socket.take_fd();
        let fd = fd.ok_or_else(|| self.failure("its file descriptor was lost; are too many files open?"))?;
        self.frame_bytes.received += HEADER_BYTES as u64;
        self.enter(State::Settled);
        Ok(fd)
    }

    /// Drives `work` while sending keepalives. Drops it and fails as soon as the peer hangs up.
    ///
    /// A peer that is paused doesn't count as gone. Cancel-safe as far as the connection goes.
    pub async fn working<F: Future>(&mut self, work: F) -> Result<F::Output> {
        self.working_at(KEEPALIVE, work).await
    }

    /// [`Connection::working`], with another period for the keepalives.
    pub async fn working_at<F: Future>(&mut self, period: Duration, work: F) -> Result<F::Output> {
        let mut work = pin!(work);
        loop {
            self.check_usable()?;
            tokio::select! {
                biased;
                output = &mut work => return Ok(output),
                () = self.stream.socket.closed() => return Err(self.failure("the connection was closed")),
                () = tokio::time::sleep(period) => {}
            }
            self.stream.offer(&KEEPALIVE_FRAME.to_le_bytes()).map_err(|error| self.failure(error))?;
        }
    }

    /// Resolves when the peer hangs up. Cancel-safe.
    pub async fn closed(&mut self) {
        self.stream.socket.closed().await;
    }

    /// Waits for the end of a connection that carries nothing more, and tells whether the peer closed it. Its kernel
    /// does that when it dies. A reset doesn't count, since a firewall sends one too, and so does a kernel that is cut off.
    /// Nor does the end of a stream, which has many causes.
    pub async fn is_closed_by_peer(&mut self) -> bool {
        loop {
            match self.stream.readable().await {
                Err(error) if is_our_timeout(&error) => {}
                _ if self.stream.socket.is_stream() => return false,
                end => return end.is_err_and(|error| error.kind() == io::ErrorKind::UnexpectedEof),
            }
        }
    }

    /// Resolves when the peer has begun to send or has hung up, however long that takes. Cancel-safe.
    pub async fn has_news(&mut self) {
        while self.stream.readable().await.is_err_and(|error| is_our_timeout(&error)) {}
    }

    /// Resolves when what was sent has left this host's queues and the network's. It looks less often if
    /// that is `expected` to take long. Cancel-safe.
    pub async fn drained(&mut self, expected: Duration) {
        self.stream.socket.drained(expected).await;
    }

    /// Ends a client's complete exchange. A connection of its own returns to the pool.
    pub fn recycle(mut self) {
        if let Side::Client { pool } = &self.side
            && let pool = pool.upgrade()
            && self.state == State::Settled
            && self.decoder.take().is_none_or(|decoder| !decoder.has_more())
            && self.end_loan()
        {
            self.stream.shrink();
            self.stream.socket.detach();
            if let Some(pool) = pool {
                pool.put(self);
            }
        }
    }

    /// Tells a peer that may be waiting in [`Connection::lend`] that its payload has been read.
    fn end_loan(&mut self) -> bool {
        let unanswered = std::mem::take(&mut self.unanswered_bytes);
        !self.may_be_lent(unanswered) || self.stream.offer(&KEEPALIVE_FRAME.to_le_bytes()).is_ok()
    }

    /// Whether an idle connection can take another request.
    pub(crate) fn is_reusable(&mut self) -> bool {
        self.check_usable().is_ok() && self.stream.is_quiet()
    }

    fn failure(&self, cause: impl fmt::Display) -> Error {
        Error::unavailable(format!("{}: {cause}", self.peer))
    }

    fn check_local(&self) -> Result<()> {
        if self.is_local() {
            return Ok(());
        }
        Err(Error::invalid(format!("{}: only a Unix socket can pass a file descriptor", self.peer)))
    }

    fn check_usable(&self) -> Result<()> {
        if self.state == State::Torn {
            return Err(self.failure("the connection broke off in an earlier operation"));
        }
        let refusal = self.trust.check_not_revoked(self.peer_access.credential_id);
        refusal.map_err(|refusal| {
            let whose = format!("the credential of {}", self.peer);
            match self.side {
                Side::Client { .. } => refusal.of_server(&whose),
                Side::Server { .. } => refusal.error(&whose),
            }
        })
    }

    fn enter(&mut self, state: State) {
        // A client that stops expecting an answer has given up on its request, but a server that stops
        // expecting a request still owes its last answer.
        let gives_up = state == State::Expecting && matches!(self.side, Side::Client { .. });
        (self.state, self.stream.cancels_on_drop) = (state, gives_up || state == State::Torn);
    }

    /// Marks the connection torn until the operation says that it ended, which covers cancellation too.
    fn begin(&mut self) -> Result<()> {
        self.check_usable()?;
        self.enter(State::Torn);
        Ok(())
    }

    async fn write(&mut self, head: &[u8], body: &[u8], fd: Option<BorrowedFd<'_>>) -> Result<()> {
        self.begin()?;
        self.stream.write(head, body, fd).await.map_err(|error| self.failure(error))?;
        self.wrote(head.len() + body.len());
        Ok(())
    }

    async fn write_coded(&mut self, head: &[u8], plain: &[u8]) -> Result<()> {
        self.begin()?;
        let written = Box::pin(coding::write(&mut self.stream, head, plain)).await;
        self.wrote(written.map_err(|error| self.failure(error))?);
        Ok(())
    }

    fn wrote(&mut self, bytes: usize) {
        self.frame_bytes.sent += bytes as u64;
        self.unanswered_bytes = 0;
        self.enter(State::Settled);
    }

    async fn read(&mut self, into: &mut [u8]) -> Result<()> {
        self.stream.read_exact(into).await.map_err(|error| self.failure(error))
    }

    fn frame<T: Serialize + ?Sized>(&self, message: &T) -> Result<Vec<u8>> {
        let mut frame = frame(message)?;
        if self.stream.has_checksums {
            frame.extend(checksums::of(&frame[HEADER_BYTES..]));
        }
        Ok(frame)
    }

    async fn read_checksum(&mut self) -> Result<Option<[u8; CHECKSUM_BYTES]>> {
        if !self.stream.has_checksums {
            return Ok(None);
        }
        let mut sum = [0; CHECKSUM_BYTES];
        self.read(&mut sum).await?;
        self.frame_bytes.received += CHECKSUM_BYTES as u64;
        Ok(Some(sum))
    }

    /// A failure leaves the connection torn.
    fn check(&self, bytes: &[u8], sum: Option<[u8; CHECKSUM_BYTES]>) -> Result<()> {
        sum.map_or(Ok(()), |sum| checksums::check(bytes, &sum)).map_err(|error| self.failure(error))
    }

    async fn read_header(&mut self) -> Result<u32> {
        loop {
            self.await_message().await?;
            if let Some(length) = self.read_header_or_keepalive().await? {
                return Ok(length);
            }
        }
    }

    async fn read_header_or_keepalive(&mut self) -> Result<Option<u32>> {
        self.begin()?;
        if self.decoder.take().is_some_and(|decoder| decoder.has_more()) {
            return Err(self.failure("sent a coded payload that is longer than it announced"));
        }
        let mut header = [0; HEADER_BYTES];
        self.read(&mut header).await?;
        let length = u32::from_le_bytes(header);
        if length == KEEPALIVE_FRAME {
            self.enter(State::Settled);
            return Ok(None);
        }
        Ok(Some(length))
    }

    async fn read_message<T: DeserializeOwned>(&mut self, length: u32) -> Result<T> {
        if length == FD_FRAME {
            return Err(self.failure("sent a file descriptor where a message was due"));
        }
        let length = length as usize;
        if length > MAX_FRAME_BYTES {
            return Err(
                self.failure(format!("sent a frame of {length} bytes; the limit is {MAX_FRAME_BYTES}"))
            );
        }
        if let Side::Server { burden: Some(burden), .. } = &mut self.side
            && let Err(refusal) = burden.begin_request(length)
        {
            // The client reads no answer until it has sent all of its request.
            self.stream.visit(length, |_| ()).await.map_err(|error| self.failure(error))?;
            self.read_checksum().await?;
            self.enter(State::Settled);
            return Err(refusal);
        }
        let mut body = Vec::new();
        while body.len() < length {
            let filled = body.len();
            body.resize(length.min(FIRST_READ_BYTES.max(2 * filled)), 0);
            self.read(&mut body[filled..]).await?;
        }
        let sum = self.read_checksum().await?;
        self.check(&body, sum)?;
        self.frame_bytes.received += (HEADER_BYTES + length) as u64;
        self.enter(State::Settled);
        wire::decode(&body, "a message").map_err(|error| error.context(&self.peer))
    }
}

impl fmt::Debug for Connection {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Connection({:?} lane, {} at {})", self.lane, self.peer_access.role, self.peer)
    }
}

/// The kernel's own timeouts have an error number; this one is only our patience.
fn is_our_timeout(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::TimedOut && error.raw_os_error().is_none()
}

fn is_hangup(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::UnexpectedEof | io::ErrorKind::ConnectionReset)
}

/// A message with its header.
pub(crate) fn frame<T: Serialize + ?Sized>(message: &T) -> Result<Vec<u8>> {
    let mut frame = wire::encode_after(vec![0; HEADER_BYTES], message);
    let length = frame.len() - HEADER_BYTES;
    if length > MAX_FRAME_BYTES {
        return Err(Error::invalid(format!(
            "a message of {length} bytes is over the limit of {MAX_FRAME_BYTES}"
        )));
    }
    frame[..HEADER_BYTES].copy_from_slice(&(length as u32).to_le_bytes());
    Ok(frame)
}
