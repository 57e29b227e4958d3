//! Connections in memory, under the product's frames, keepalives and patience. Each write travels as a whole, except
//! that a link with a rate takes payload one turn's worth at a time. Faults befall the messages and payloads inside a
//! shared connection's frames, as they do those on a connection of their own.

use std::{
    cell::{Cell, RefCell},
    collections::VecDeque,
    io::{self, ErrorKind, IoSlice, Read},
    os::fd::{BorrowedFd, OwnedFd},
    pin::Pin,
    rc::Rc,
    task::{Context, Poll, Waker},
};

use reshard_net::{Frame, HEADER_BYTES as FRAME_HEADER_BYTES, Lane, Link, RoundTrip};
use send_wrapper::SendWrapper;
use tokio::{
    io::Interest,
    time::{Instant, Sleep, sleep_until},
};

use crate::{
    geography::TURN,
    network::{self, MAX_DELAY_MS},
    process::Process,
    tap::note_ask,
    world::{chance, mishap, note, sleep_ms, some_ms, world},
};

const CLIENT: usize = 0;
const HEADER_BYTES: usize = size_of::<u32>();
/// For how long after a request the client's writes are part of its duplicate.
const DUPLICATED_FOR_MS: u64 = 100;

/// What kind of connection a wire is.
#[derive(Clone, Copy, PartialEq)]
pub enum Way {
    Unix,
    /// Over TCP, for one call at a time.
    Own,
    /// Over TCP, for streams.
    Shared,
}

struct Segment {
    arrives: Instant,
    bytes: VecDeque<u8>,
    fd: Option<OwnedFd>,
}

/// What is on its way to one end.
#[derive(Default)]
struct Inbound {
    segments: VecDeque<Segment>,
    /// When the end of the stream arrives. Nothing is added once this is set.
    ends: Option<Instant>,
    waker: Option<Waker>,
    fds: VecDeque<OwnedFd>,
}

impl Inbound {
    fn last_arrival(&self) -> Instant {
        self.segments.back().map_or_else(Instant::now, |last| last.arrives)
    }

    fn next_arrival(&self) -> Option<Instant> {
        self.segments.front().map(|first| first.arrives).or(self.ends)
    }

    fn wake(&mut self) {
        self.waker.take().into_iter().for_each(Waker::wake);
    }

    fn end(&mut self, at: Instant) {
        let at = at.max(self.last_arrival());
        self.ends.get_or_insert(at);
        self.wake();
    }
}

/// One connection. Each array has the client's side first.
pub struct Wire {
    id: u64,
    lane: Lane,
    is_unix: bool,
    is_shared: bool,
    /// The stream of the last data frame that each side has begun, and how much of that is yet to be written.
    unfinished: [Cell<(u32, usize)>; 2],
    owners: [Rc<Process>; 2],
    inbound: [RefCell<Inbound>; 2],
    closed: [Cell<bool>; 2],
    /// When each side's last write has passed the links on its way.
    passed: [Cell<Instant>; 2],
    /// A stream, and the client's writes on it that are to be sent once more.
    duplicate: RefCell<Option<(u32, Vec<u8>)>>,
}

/// One side of a [`Wire`].
pub struct End {
    wire: SendWrapper<Rc<Wire>>,
    side: usize,
    timer: Pin<Box<Sleep>>,
    write_timer: Pin<Box<Sleep>>,
}

impl Wire {
    pub fn lay(id: u64, owners: [Rc<Process>; 2], lane: Lane, way: Way) -> [End; 2] {
        let (inbound, closed, duplicate, unfinished) = Default::default();
        let (is_unix, is_shared) = (way == Way::Unix, way == Way::Shared);
        let passed = [Instant::now(); 2].map(Cell::new);
        let wire = Rc::new(Self {
            id,
            lane,
            is_unix,
            is_shared,
            unfinished,
            owners,
            inbound,
            closed,
            passed,
            duplicate,
        });
        world().network.wires.borrow_mut().insert(id, wire.clone());
        let timer = || Box::pin(sleep_until(Instant::now()));
        [0, 1].map(|side| End {
            wire: SendWrapper::new(wire.clone()),
            side,
            timer: timer(),
            write_timer: timer(),
        })
    }

    pub fn wake(&self) {
        self.inbound.iter().for_each(|inbound| inbound.borrow_mut().wake());
    }

    pub fn close_ends_of(&self, process: &Process) {
        (0..2).filter(|side| std::ptr::eq(&*self.owners[*side], process)).for_each(|side| self.close(side));
    }

    pub fn close(&self, side: usize) {
        if self.closed[side].replace(true) {
            return;
        }
        // A machine that has lost power tells nobody.
        let is_silent = self.owners[side].has_ended() && !self.is_unix && mishap(0.3);
        let at = if is_silent { Instant::now() + some_ms(0..MAX_DELAY_MS) } else { self.arrival(side) };
        self.inbound[1 - side].borrow_mut().end(at);
        if self.closed[1 - side].get() {
            world().network.wires.borrow_mut().remove(&self.id);
        }
    }

    /// The machines of a side and of its peer.
    fn way(&self, side: usize) -> [usize; 2] {
        [side, 1 - side].map(|side| self.owners[side].machine)
    }

    /// When that arrives which a side has just sent.
    fn arrival(&self, side: usize) -> Instant {
        let (world, [from, to]) = (world(), self.way(side));
        let left = self.passed[side].get().max(Instant::now()) + world.geography.round_trip(from, to) / 2;
        left + if self.is_unix { Default::default() } else { world.network.delay() }
    }

    fn is_cut_towards(&self, side: usize) -> bool {
        !world().network.carries(self.owners[1 - side].machine, self.owners[side].machine)
    }

    /// Sends the start of a write, with at most `room` bytes of payload, and gives its length.
    fn send(self: &Rc<Self>, side: usize, mut bytes: Vec<u8>, room: usize, fd: Option<OwnedFd>) -> usize {
        let (mut stream, mut left) =
            if self.is_shared { self.unfinished[side].get() } else { (0, bytes.len()) };
        let (mut start, continues) = (0, self.is_shared && left > 0);
        while left == 0 && start < bytes.len() {
            let (id, frame) = Frame::decode(*bytes[start..].first_chunk().unwrap()).unwrap();
            (stream, left) = (id, if let Frame::Data { len, .. } = frame { len } else { 0 });
            start += FRAME_HEADER_BYTES;
        }
        let message_bytes = if continues { 0 } else { frame_len(&bytes[start..]) };
        // The header of a frame that is lent comes without its body.
        let count = left.min(bytes.len() - start).min(message_bytes.saturating_add(room));
        self.unfinished[side].set((stream, left - count));
        bytes.truncate(start + count);
        bytes.shrink_to_fit();
        let len = bytes.len();
        let is_open = !self.closed[side].get() && self.inbound[1 - side].borrow().ends.is_none();
        if len > 0
            && is_open
            && (count == 0
                || self.befall(side, stream, bytes[start..].split_at_mut(message_bytes), fd.is_some()))
        {
            self.push(1 - side, bytes, fd);
        }
        len
    }

    /// Shows a message with its header, and a payload, to the taps and the faults. It tells whether they are to arrive.
    fn befall(
        self: &Rc<Self>,
        side: usize,
        stream: u32,
        (head, payload): (&mut [u8], &mut [u8]),
        has_fd: bool,
    ) -> bool {
        let network = &world().network;
        if let (Lane::Catalog, Some(frames)) = (self.lane, &mut *network.catalog_frames.borrow_mut())
            && let Some(message) = head.get(HEADER_BYTES..)
        {
            let ([caller, voter], wire, message) = (self.way(CLIENT), self.id, message.to_vec());
            frames.push(network::Frame { wire, stream, caller, voter, is_call: side == CLIENT, message });
        }
        if let Some(message) = head.get(HEADER_BYTES..).filter(|message| !message.is_empty()) {
            let tap = &self.owners[CLIENT].tap;
            match (side, self.lane) {
                (CLIENT, Lane::Data) if self.owners[CLIENT].is_node && !self.is_unix => {
                    note_ask(message, self.way(CLIENT))
                }
                _ if self.owners[CLIENT].is_node => {}
                (CLIENT, Lane::Catalog) => tap.calls_catalog(message),
                (1, Lane::Data) if self.is_unix => tap.hears_node(Rc::as_ptr(self).addr(), message),
                (CLIENT, Lane::Data) if self.is_unix => tap.asks_node(Rc::as_ptr(self).addr(), message),
                _ => {}
            }
            if side == CLIENT
                && !self.is_unix
                && self.duplicate.borrow().is_none()
                && mishap(network.duplication)
            {
                self.duplicate.replace(Some((stream, Vec::new())));
                world().background.spawn(self.clone().send_duplicate());
            }
        }
        let is_keepalive = head == [0; HEADER_BYTES];
        if !self.is_unix && !is_keepalive && mishap(network.loss) {
            note("message lost", self.id);
            let reset =
                |inbound: &RefCell<Inbound>| inbound.borrow_mut().end(Instant::now() + some_ms(0..3000));
            self.inbound.iter().for_each(reset);
            return false;
        }
        if let Some((_, copy)) =
            self.duplicate.borrow_mut().as_mut().filter(|it| side == CLIENT && it.0 == stream)
        {
            copy.extend(head.iter().chain(&*payload));
        }
        // The catalog's lane has only messages, which may be longer than a frame.
        if !payload.is_empty() && !has_fd && self.lane == Lane::Data {
            if side != CLIENT && self.owners[side].machine >= world().store_count() {
                note("parcel relayed", self.id);
            }
            network.tamper(payload);
        }
        true
    }

    fn push(&self, to: usize, bytes: Vec<u8>, fd: Option<OwnedFd>) {
        let inbound = &mut *self.inbound[to].borrow_mut();
        let [sender, receiver] = self.way(1 - to);
        self.passed[1 - to].set(world().geography.carry(sender, receiver, self.lane, bytes.len()));
        let arrives = self.arrival(1 - to).max(inbound.last_arrival());
        inbound.segments.push_back(Segment { arrives, bytes: bytes.into(), fd });
        inbound.wake();
    }

    /// A try that its client had given up on may arrive long after the next one.
    async fn send_duplicate(self: Rc<Self>) {
        sleep_ms(0..DUPLICATED_FOR_MS).await;
        let bytes = self.duplicate.take().map(|(_, bytes)| bytes).filter(|bytes| !bytes.is_empty());
        sleep_ms(0..MAX_DELAY_MS / 2).await;
        let [from, to] = self.owners.each_ref().map(|owner| owner.machine);
        let Some(bytes) = bytes.filter(|_| world().network.carries(from, to)) else { return };
        let Some(end) = network::connect(&Process::new(from), to, self.lane, Way::Own) else { return };
        note("duplicate", (from, to));
        end.wire.push(1, bytes, None);
        sleep_ms(0..if chance(0.5) { 10 } else { 200 }).await;
    }
}

/// The bytes of the frame with which a write begins, or 0 if it is only payload.
fn frame_len(bytes: &[u8]) -> usize {
    let len = bytes.first_chunk().map(|header| HEADER_BYTES + u32::from_le_bytes(*header) as usize);
    len.filter(|len| *len <= bytes.len() && (*len > HEADER_BYTES || *len == bytes.len())).unwrap_or(0)
}

impl End {
    /// When it may write more payload. That is before the last has passed, so that a link never idles.
    fn next_turn(&self) -> Instant {
        self.wire.passed[self.side].get() - TURN
    }

    fn has_come(&self, at: Option<Instant>) -> bool {
        at.is_some_and(|at| at <= Instant::now()) && !self.wire.is_cut_towards(self.side)
    }

    fn poll_until(&mut self, context: &mut Context<'_>, when: fn(&Inbound) -> Option<Instant>) -> Poll<()> {
        let at = when(&self.wire.inbound[self.side].borrow());
        if self.has_come(at) {
            return Poll::Ready(());
        }
        self.wire.inbound[self.side].borrow_mut().waker = Some(context.waker().clone());
        let Some(at) = at.filter(|at| *at > Instant::now()) else { return Poll::Pending };
        self.timer.as_mut().reset(at);
        assert!(self.timer.as_mut().poll(context).is_pending(), "the time hasn't come");
        Poll::Pending
    }
}

impl Link for End {
    fn is_unix(&self) -> bool {
        self.wire.is_unix
    }

    fn is_loopback(&self) -> bool {
        self.wire.is_unix
    }

    fn round_trip(&self) -> RoundTrip {
        let [from, to] = self.wire.way(self.side);
        let least = world().geography.round_trip(from, to);
        RoundTrip { least, usual: least }
    }

    fn is_quiet(&self) -> bool {
        !self.has_come(self.wire.inbound[self.side].borrow().next_arrival())
    }

    fn queued_bytes(&self) -> io::Result<(u64, u64)> {
        Ok((0, 0))
    }

    fn poll_ready(
        &mut self,
        context: &mut Context<'_>,
        interest: Interest,
        _: usize,
    ) -> Poll<io::Result<()>> {
        if interest.is_writable() {
            let turn = self.next_turn();
            self.write_timer.as_mut().reset(turn);
            return self.write_timer.as_mut().poll(context).map(Ok);
        }
        self.poll_until(context, Inbound::next_arrival).map(Ok)
    }

    fn poll_closed(&mut self, context: &mut Context<'_>) -> Poll<()> {
        self.poll_until(context, |inbound| inbound.ends)
    }

    fn try_read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        if self.is_quiet() {
            return Err(ErrorKind::WouldBlock.into());
        }
        let inbound = &mut *self.wire.inbound[self.side].borrow_mut();
        let Some(first) = inbound.segments.front_mut() else {
            return Err(io::Error::new(ErrorKind::UnexpectedEof, "the connection was closed"));
        };
        inbound.fds.extend(first.fd.take());
        let count = first.bytes.read(into)?;
        inbound.segments.pop_front_if(|first| first.bytes.is_empty());
        Ok(count)
    }

    fn try_write(&self, slices: &[IoSlice<'_>], fd: Option<BorrowedFd<'_>>) -> io::Result<usize> {
        let bytes = slices.iter().map(|slice| &slice[..]).collect::<Vec<_>>().concat();
        let ([from, to], is_empty) = (self.wire.way(self.side), bytes.is_empty());
        let room = if self.next_turn() > Instant::now() { 0 } else { world().geography.turn_bytes(from, to) };
        match self.wire.send(self.side, bytes, room, fd.map(|fd| fd.try_clone_to_owned()).transpose()?) {
            0 if !is_empty => Err(ErrorKind::WouldBlock.into()),
            count => Ok(count),
        }
    }

    fn is_resending(&self) -> bool {
        (0..2).any(|side| self.wire.is_cut_towards(side))
    }

    fn take_fd(&mut self) -> Option<OwnedFd> {
        self.wire.inbound[self.side].borrow_mut().fds.pop_front()
    }

    /// What a partition has held up is unsent. Anything else has left already.
    fn discard_unsent_on_close(&self) {
        if !self.wire.closed[self.side].get() && self.wire.is_cut_towards(1 - self.side) {
            self.wire.inbound[1 - self.side].borrow_mut().segments.clear();
        }
    }
}

impl Drop for End {
    fn drop(&mut self) {
        self.wire.close(self.side);
    }
}
