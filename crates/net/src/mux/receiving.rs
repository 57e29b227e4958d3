//! Reading frames, and giving each to its stream.
//!
//! A long frame is left in the socket, so that its stream can read it straight into place. If the stream doesn't come
//! for it, it is put aside like a short one. A stream's window bounds what it can have put aside.

use std::{
    collections::VecDeque,
    io::{self, ErrorKind::WouldBlock},
    pin::Pin,
    task::{Context, Waker},
    time::Duration,
};

use tokio::{
    io::Interest,
    time::{Instant, Sleep},
};

use super::{
    Ending, Frame, HEADER_BYTES, Load, MAX_STREAMS, Outflow, Slot, State,
    frame::{MAX_CREDIT_BYTES, violation},
    wake,
};
use crate::{
    checksums::{self, CHECKSUM_BYTES},
    stream::Stream,
};

/// What a client may send on a new stream before any is read.
pub(super) const FIRST_WINDOW_BYTES: usize = 256 << 10;
/// The window of a stream in full flow. It outlasts a round trip and a wait for a core.
const WINDOW_BYTES: usize = 4 << 20;
/// The window for answers over a long link.
const LONG_WINDOW_BYTES: usize = 32 << 20;
pub(super) const MIN_WINDOW_BYTES: usize = 32 << 10;
/// The most by which a server widens the windows of one connection, in all.
const WIDENING_BYTES: usize = 64 << 20;
/// A shorter frame is cheaper to copy than to hand over.
const MIN_DIRECT_BYTES: usize = 32 << 10;
/// How long a frame waits in the socket for its stream. It holds up the others for that long.
const GRACE: Duration = Duration::from_millis(4);
/// The same while no other stream is known. A task that only waits for a core would otherwise have its bytes copied.
const GRACE_ALONE: Duration = Duration::from_millis(40);
/// After so many reads, other tasks get a turn.
const READS_IN_A_ROW: usize = 256;

/// Where a stream's bytes go.
pub(super) enum Sink<'a> {
    Into(&'a mut [u8]),
    Visit(usize, &'a mut dyn FnMut(&[u8])),
}

/// One stream's way in.
pub(super) struct Inflow {
    aside: VecDeque<u8>,
    pub window: usize,
    /// How much of the window is from [`WIDENING_BYTES`].
    widened: usize,
    /// What the peer may still send.
    pub allowed: usize,
    /// What has been read since the last credit.
    used: usize,
    /// Whether it has let a frame wait, and not read since.
    is_lagging: bool,
    pub reader: Option<Waker>,
}

impl Inflow {
    fn new(window: usize) -> Self {
        Self {
            aside: VecDeque::new(),
            window,
            widened: 0,
            allowed: window,
            used: 0,
            is_lagging: false,
            reader: None,
        }
    }

    pub fn of_answers(is_long: bool) -> Self {
        Self::new(if is_long { LONG_WINDOW_BYTES } else { WINDOW_BYTES })
    }

    pub fn aside_bytes(&self) -> usize {
        self.aside.len()
    }

    fn take_aside(&mut self, sink: &mut Sink<'_>) -> usize {
        let (ready, most) = (self.aside.as_slices().0, sink.len());
        let piece = &ready[..ready.len().min(most)];
        match sink {
            Sink::Into(into) => into[..piece.len()].copy_from_slice(piece),
            Sink::Visit(_, visit) => visit(piece),
        }
        let count = piece.len();
        self.aside.drain(..count);
        count
    }
}

impl Sink<'_> {
    fn len(&self) -> usize {
        match self {
            Self::Into(into) => into.len(),
            Self::Visit(most, _) => *most,
        }
    }
}

/// A connection's place in what comes.
pub(super) struct Receiver {
    header: [u8; HEADER_BYTES + CHECKSUM_BYTES],
    header_len: usize,
    /// The stream of the last data frame, and how much of that is unread.
    stream: u32,
    pub left: usize,
    /// Since when that frame has been left to its stream.
    offered: Option<Instant>,
    is_grace_watched: bool,
    /// Whether the last read has found the socket empty. A stream that was offered its frame then would only come in vain.
    is_dry: bool,
    spare_widening: usize,
    is_long: Option<bool>,
    pub heard: Instant,
    /// Counts of the data frames so far, and of the crowded ones.
    pub frames: u64,
    pub crowded_frames: u64,
}

impl Receiver {
    pub fn new() -> Self {
        Self {
            header: [0; _],
            header_len: 0,
            stream: 0,
            left: 0,
            offered: None,
            is_grace_watched: false,
            is_dry: false,
            spare_widening: WIDENING_BYTES,
            is_long: None,
            heard: Instant::now(),
            frames: 0,
            crowded_frames: 0,
        }
    }

    pub fn is_long(&mut self, wire: &Stream) -> bool {
        *self.is_long.get_or_insert_with(|| wire.socket.round_trip().is_long())
    }

    pub fn take_back(&mut self, inflow: &Inflow) {
        self.spare_widening += inflow.widened;
    }

    /// Whether a frame waits in the socket for this stream.
    pub fn is_offered_to(&self, id: u32) -> bool {
        self.offered.is_some() && self.stream == id
    }
}

impl State {
    /// Reads until the socket is empty, or a frame is left to its stream.
    pub(super) fn receive(&mut self) -> io::Result<()> {
        for _ in 0..READS_IN_A_ROW {
            let Receiver { stream, left, .. } = self.receiver;
            let slot = self.streams.get_mut(&stream).filter(|slot| slot.ending.is_none());
            let read = match slot {
                _ if left == 0 => self.read_header(),
                Some(slot) if !slot.inflow.is_lagging && (left >= MIN_DIRECT_BYTES) => {
                    if !(self.receiver.is_dry && self.is_empty()?) {
                        wake(&mut self.slot(stream).inflow.reader);
                        self.offer();
                    }
                    return Ok(());
                }
                _ => self.put_aside(),
            };
            match read {
                Err(error) if error.kind() == WouldBlock && self.is_empty()? => return Ok(()),
                Err(error) if error.kind() != WouldBlock => return Err(error),
                _ => {}
            }
        }
        self.driver.wake_by_ref();
        Ok(())
    }

    /// Follows a read that would have blocked. If it is true, the driver is woken by what comes next.
    fn is_empty(&mut self) -> io::Result<bool> {
        let wire = self.wire.as_mut().map_err(|ending| ending.error())?;
        let (coming, context) =
            (wire.sure_to_come(self.receiver.left), &mut Context::from_waker(&self.driver));
        self.receiver.offered = None;
        self.receiver.is_dry = wire.socket.poll_ready(context, Interest::READABLE, coming)?.is_pending();
        Ok(self.receiver.is_dry)
    }

    fn offer(&mut self) {
        self.receiver.offered.get_or_insert_with(Instant::now);
        if !self.receiver.is_grace_watched {
            self.driver.wake_by_ref();
        }
    }

    /// Follows the opening of a client's stream, which may have ended another's time alone.
    pub(super) fn shorten_grace(&mut self) {
        if self.streams.len() == 2 && std::mem::take(&mut self.receiver.is_grace_watched) {
            self.driver.wake_by_ref();
        }
    }

    /// [`Self::advance`] for the driver, which needn't be woken to watch a frame that it has offered itself.
    pub(super) fn advance_and_watch(&mut self, mut timer: Pin<&mut Sleep>, context: &mut Context<'_>) {
        self.watch_grace(timer.as_mut(), context);
        let was_watched = std::mem::replace(&mut self.receiver.is_grace_watched, true);
        self.advance();
        self.receiver.is_grace_watched = was_watched;
        if let Some(offered) = self.receiver.offered.filter(|_| !was_watched) {
            timer.as_mut().reset(offered + self.grace());
            self.receiver.is_grace_watched = true;
            timer.poll(context).is_ready().then(|| context.waker().wake_by_ref());
        }
    }

    fn grace(&self) -> Duration {
        if self.streams.len() > 1 { GRACE } else { GRACE_ALONE }
    }

    /// Has a frame put aside once it has waited for too long.
    fn watch_grace(&mut self, mut timer: Pin<&mut Sleep>, context: &mut Context<'_>) {
        while !self.receiver.is_grace_watched || timer.as_mut().poll(context).is_ready() {
            let due = self.receiver.offered.map(|since| since + self.grace());
            let later = due.filter(|due| *due > Instant::now());
            self.receiver.is_grace_watched = later.is_some();
            let Some(later) = later else {
                let slot = self.streams.get_mut(&self.receiver.stream).filter(|_| due.is_some());
                return slot.into_iter().for_each(|slot| slot.inflow.is_lagging = true);
            };
            timer.as_mut().reset(later);
        }
    }

    /// Takes in what the peer sent before a write failed, since that may be its reason.
    pub(super) fn receive_the_rest(&mut self) {
        self.streams.values_mut().for_each(|slot| slot.inflow.is_lagging = true);
        _ = self.receive();
    }

    fn hear(&mut self) {
        (self.receiver.heard, self.receiver.is_dry, self.silent_since) = (Instant::now(), false, None);
        self.is_shelved = false;
    }

    fn put_aside(&mut self) -> io::Result<()> {
        let wire = self.wire.as_mut().map_err(|ending| ending.error())?;
        let mut slot = self.streams.get_mut(&self.receiver.stream).filter(|slot| slot.ending.is_none());
        self.receiver.offered = None;
        self.receiver.left -= wire.try_visit(self.receiver.left, &mut |piece| {
            if let Some(Slot { inflow, .. }) = &mut slot {
                inflow.aside.extend(piece);
                wake(&mut inflow.reader);
            }
        })?;
        self.hear();
        Ok(())
    }

    fn read_header(&mut self) -> io::Result<()> {
        let (wire, receiver) = (self.wire.as_mut().map_err(|ending| ending.error())?, &mut self.receiver);
        let has_checksum = wire.has_checksums;
        let len = HEADER_BYTES + if has_checksum { CHECKSUM_BYTES } else { 0 };
        receiver.header_len += wire.try_read(&mut receiver.header[receiver.header_len..len])?;
        self.hear();
        if self.receiver.header_len < len {
            return Ok(());
        }
        self.receiver.header_len = 0;
        let (header, sum) = self.receiver.header.split_first_chunk().expect("it has room for a header");
        if has_checksum {
            checksums::check(header, sum)?;
        }
        let (id, frame) = Frame::decode(*header)?;
        self.take_frame(id, frame)
    }

    /// A frame for a stream that this side has left is dropped, since it may have crossed the news.
    fn take_frame(&mut self, id: u32, frame: Frame) -> io::Result<()> {
        let is_full = self.streams.len() >= MAX_STREAMS;
        match (frame, self.streams.get_mut(&id), self.is_client) {
            (Frame::Data { len, is_crowded }, slot, _) => {
                if let Some(Slot { inflow, .. }) = slot {
                    let allowed = inflow.allowed.checked_sub(len);
                    inflow.allowed = allowed.ok_or_else(|| violation("more than a stream's window"))?;
                }
                (self.receiver.stream, self.receiver.left) = (id, len);
                self.receiver.frames += 1;
                self.receiver.crowded_frames += u64::from(is_crowded);
            }
            (Frame::Open { .. }, None, false) if is_full => {
                // Its streams may hang for long, and the client's next calls must not depend on them.
                self.sender.note(0, Frame::Dismiss);
                self.sender.note(id, Frame::Cancel);
            }
            (Frame::Open { rank, window_kib }, None, false) => {
                let outflow = Outflow::of_answers(rank, usize::from(window_kib) << 10);
                self.streams
                    .insert(id, Slot { inflow: Inflow::new(FIRST_WINDOW_BYTES), outflow, ending: None });
                self.sender.note_call(Load { rank });
                self.arrivals.push_back(id);
                self.driver.wake_by_ref();
            }
            (Frame::Credit(bytes), Some(slot), _) => slot.outflow.grant(bytes),
            (Frame::End | Frame::Cancel, Some(slot), _) => {
                if frame == Frame::Cancel {
                    slot.inflow.aside = VecDeque::new();
                }
                slot.ending = Some(Ending::closed());
                slot.wake();
                self.drop_unsent(id);
            }
            (Frame::Credit(_) | Frame::End | Frame::Cancel, None, _) | (Frame::Pong, _, true) => {}
            (Frame::Ping, _, false) => self.sender.note(0, Frame::Pong),
            (Frame::Dismiss, _, true) => self.is_retired = true,
            _ => return Err(violation(format!("a frame that is out of place, {frame:?} on stream {id}"))),
        }
        Ok(())
    }

    /// Gives a stream some of its bytes. Part of a TLS record gives none, but is progress.
    pub(super) fn read(&mut self, id: u32, mut sink: Sink<'_>) -> io::Result<usize> {
        let is_next = self.receiver.stream == id && self.receiver.left > 0;
        let inflow = &mut self.slot(id).inflow;
        inflow.is_lagging = false;
        if !inflow.aside.is_empty() {
            let count = inflow.take_aside(&mut sink);
            self.count_read(id, count);
            return Ok(count);
        }
        if let Some(ending) = self.ending(id) {
            return Err(ending.error());
        }
        if !is_next {
            return Err(WouldBlock.into());
        }
        let count = self.read_directly(&mut sink).inspect_err(|error| {
            if error.kind() != WouldBlock {
                self.end(io::Error::new(error.kind(), error.to_string()).into());
            }
        })?;
        self.count_read(id, count);
        if self.receiver.left == 0 {
            self.receiver.offered = None;
            self.advance();
        } else {
            self.offer();
        }
        Ok(count)
    }

    fn read_directly(&mut self, sink: &mut Sink<'_>) -> io::Result<usize> {
        loop {
            let (most, wire) = (self.receiver.left.min(sink.len()), self.wire()?);
            let read = match sink {
                Sink::Into(into) => wire.try_read(&mut into[..most]),
                Sink::Visit(_, visit) => wire.try_visit(most, visit),
            };
            match read {
                Err(error) if error.kind() == WouldBlock && !self.is_empty()? => {}
                Err(error) => return Err(error),
                Ok(count) => {
                    self.receiver.left -= count;
                    self.hear();
                    if count > 0 {
                        return Ok(count);
                    }
                }
            }
        }
    }

    fn count_read(&mut self, id: u32, count: usize) {
        let inflow = &mut self.streams.get_mut(&id).expect("it has just read").inflow;
        inflow.used += count;
        if inflow.used < inflow.window / 4 {
            return;
        }
        let wanted = if self.is_client { 0 } else { WINDOW_BYTES - inflow.window };
        let widening = wanted.min(self.receiver.spare_widening);
        self.receiver.spare_widening -= widening;
        (inflow.window, inflow.widened) = (inflow.window + widening, inflow.widened + widening);
        let credit = (inflow.used + widening).min(MAX_CREDIT_BYTES);
        (inflow.used, inflow.allowed) = (inflow.used + widening - credit, inflow.allowed + credit);
        self.sender.note(id, Frame::Credit(credit));
        self.flush();
    }
}
