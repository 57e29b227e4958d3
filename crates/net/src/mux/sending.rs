//! Writing frames, the lowest rank first.
//!
//! While the socket has room, a stream writes straight to it. Otherwise its bytes queue here, and not in the kernel,
//! where nothing could overtake them and no cancel could take them back.

use std::{
    collections::{BTreeSet, VecDeque},
    io::{self, ErrorKind::WouldBlock, IoSlice},
    task::{Context, Waker},
    time::Duration,
};

use tokio::{io::Interest, time::Instant};

use super::{
    Frame, Load, State,
    frame::{MAX_BODY_BYTES, violation},
    load::GIVES_WAY_FOR,
    receiving::{FIRST_WINDOW_BYTES, MIN_WINDOW_BYTES},
    wake,
};
use crate::{
    checksums,
    stream::{Stream, TLS_BATCH_BYTES},
};

/// A stream queues no further write once it has this much in the queue.
const MAX_QUEUED_BYTES: usize = 128 << 10;
/// The most bytes of frames without a body that wait for a peer that doesn't read.
const MAX_NOTES_BYTES: usize = 256 << 10;
/// A keepalive or a message up to this length goes before any payload.
const URGENT_BYTES: usize = 1 << 10;
/// Every so many frames, one goes to the stream that has waited longest, so that no rank starves.
const FAIR_EVERY: u64 = 16;
/// The bounds of what the kernel may hold unsent, and its start.
const MIN_SLICE_BYTES: usize = MIN_WINDOW_BYTES / 2;
/// The lower bound while it has only calls for large models. Short slices cost both ends a wake-up each, and are there for
/// short calls to overtake.
const MIN_LARGE_SLICE_BYTES: usize = 2 * MAX_QUEUED_BYTES;
const FIRST_SLICE_BYTES: usize = 64 << 10;
const MAX_SLICE_BYTES: usize = 4 << 20;
/// That doubles if the socket has room again sooner than the first of these, and halves if later than the second.
const QUICK: Duration = Duration::from_millis(2);
const SLOW: Duration = Duration::from_millis(8);

/// One stream's way out.
pub(super) struct Outflow {
    pub rank: u8,
    /// What it may still send.
    credit: usize,
    /// Its writes that wait for the socket, how much of the first has left, and how much of all has not.
    queue: VecDeque<Vec<u8>>,
    queue_start: usize,
    queued_bytes: usize,
    /// The connection's counts of frames and of bytes after its last frame.
    last_turn: u64,
    last_byte: u64,
    /// Whether the peer knows of the stream.
    pub is_open: bool,
    /// Whether its owner has left, so that it ends with its queue.
    is_left: bool,
    pub writer: Option<Waker>,
}

impl Outflow {
    pub fn of_requests(load: Load) -> Self {
        Self { is_open: false, ..Self::of_answers(load.rank, FIRST_WINDOW_BYTES) }
    }

    pub fn of_answers(rank: u8, credit: usize) -> Self {
        let (queue, queue_start, queued_bytes, last_turn, last_byte, is_left, writer) = Default::default();
        Self {
            rank,
            credit,
            queue,
            queue_start,
            queued_bytes,
            last_turn,
            last_byte,
            is_open: true,
            is_left,
            writer,
        }
    }

    pub fn grant(&mut self, bytes: usize) {
        self.credit = self.credit.saturating_add(bytes);
        wake(&mut self.writer);
    }
}

/// A connection's way out.
pub(super) struct Sender {
    /// Frames without a body, which leave with the next write.
    notes: Vec<u8>,
    /// Whether they may wait for that write.
    are_notes_due: bool,
    has_checksums: bool,
    /// The streams that have a queue, and those that wait for room without one.
    queued: BTreeSet<u32>,
    waiting: BTreeSet<u32>,
    /// Since when the socket has been full.
    full_since: Option<Instant>,
    /// How much the kernel may hold unsent.
    slice_bytes: usize,
    max_body_bytes: usize,
    /// When it has last had a call that isn't for a large model.
    last_short_call: Option<Instant>,
    pub frames: u64,
    bytes: u64,
    last_frame_bytes: usize,
}

impl Sender {
    pub fn new(wire: &Stream) -> Self {
        // Loopback has no queue but the receiver's.
        let slice_bytes = if wire.socket.is_loopback() { MAX_SLICE_BYTES } else { FIRST_SLICE_BYTES };
        wire.socket.limit_unsent(slice_bytes);
        let (notes, are_notes_due, queued, waiting, full_since, frames, bytes, last_frame_bytes) =
            Default::default();
        Self {
            notes,
            are_notes_due,
            has_checksums: wire.has_checksums,
            queued,
            waiting,
            full_since,
            slice_bytes,
            last_short_call: None,
            max_body_bytes: if wire.is_encrypted() { TLS_BATCH_BYTES } else { MAX_BODY_BYTES },
            frames,
            bytes,
            last_frame_bytes,
        }
    }

    /// Has the next flush send a frame.
    pub fn note(&mut self, id: u32, frame: Frame) {
        self.add(id, frame);
        self.are_notes_due = true;
    }

    /// Has a frame's header leave with the next write.
    fn add(&mut self, id: u32, frame: Frame) {
        let header = frame.encode(id);
        self.notes.extend(header);
        if self.has_checksums {
            self.notes.extend(checksums::of(&header));
        }
    }

    pub fn note_call(&mut self, load: Load) {
        self.last_short_call = (!load.is_large()).then(Instant::now).or(self.last_short_call);
    }

    fn body_bytes(&self) -> usize {
        self.slice_bytes.min(self.max_body_bytes)
    }

    fn found_room(&mut self, wire: &Stream) {
        let Some(since) = self.full_since.take().filter(|_| !wire.socket.is_loopback()) else { return };
        let fitting = match since.elapsed() {
            waited if waited < QUICK => (2 * self.slice_bytes).min(MAX_SLICE_BYTES),
            waited if waited > SLOW => self.slice_bytes / 2,
            _ => self.slice_bytes,
        };
        let has_short_calls = self.last_short_call.is_some_and(|last| last.elapsed() < GIVES_WAY_FOR);
        let fitting = fitting.max(if has_short_calls { MIN_SLICE_BYTES } else { MIN_LARGE_SLICE_BYTES });
        if std::mem::replace(&mut self.slice_bytes, fitting) != fitting {
            wire.socket.limit_unsent(fitting);
        }
    }
}

/// How a stream's owner leaves it.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Leaving {
    /// The exchange is complete, so the peer needn't hear of it before the next one.
    Finished,
    /// What was written is delivered.
    Closed,
    /// What is unsent is dropped.
    Cancelled,
}

impl State {
    /// Tells the server of a client's stream, with the next write.
    pub(super) fn announce(&mut self, id: u32) {
        let slot = self.slot(id);
        if !std::mem::replace(&mut slot.outflow.is_open, true) {
            let frame =
                Frame::Open { rank: slot.outflow.rank, window_kib: (slot.inflow.window >> 10) as u16 };
            self.sender.note(id, frame);
        }
    }

    /// Whether a write of a whole slice would take something.
    pub(super) fn has_room(&self, id: u32) -> bool {
        let outflow = &self.streams[&id].outflow;
        let may_queue = self.streams.len() > 1 && outflow.queued_bytes < MAX_QUEUED_BYTES;
        outflow.credit >= MIN_SLICE_BYTES && (self.is_clear() || may_queue)
    }

    /// Has a stream woken when it may write, if it waits for the socket and not for credit or for its own queue.
    pub(super) fn await_room(&mut self, id: u32) {
        let outflow = &self.streams[&id].outflow;
        if !self.is_clear() && outflow.credit >= MIN_SLICE_BYTES && outflow.queue.is_empty() {
            self.sender.waiting.insert(id);
        }
    }

    fn wake_the_waiting(&mut self) {
        for id in std::mem::take(&mut self.sender.waiting) {
            self.streams.get_mut(&id).into_iter().for_each(|slot| wake(&mut slot.outflow.writer));
        }
    }

    /// Whether the kernel has all that was written.
    pub(super) fn is_clear(&self) -> bool {
        self.sender.full_since.is_none() && self.sender.queued.is_empty()
    }

    /// Takes the start of a stream's bytes. If they are lent, the kernel may send them from where they are.
    pub(super) fn write(&mut self, id: u32, slices: &[IoSlice<'_>], is_lent: bool) -> io::Result<usize> {
        let len = slices.iter().map(|slice| slice.len()).sum::<usize>();
        match self.ending(id) {
            // The server's reason for leaving is yet to be read.
            Some(_) if self.is_client && self.streams[&id].inflow.aside_bytes() > 0 => return Ok(len),
            Some(ending) => return Err(ending.error()),
            None if len == 0 => return Ok(0),
            None => self.announce(id),
        }
        let (is_clear, is_alone, body_bytes) =
            (self.is_clear(), self.streams.len() == 1, self.sender.body_bytes());
        let outflow = &mut self.slot(id).outflow;
        // A stream that is alone has nobody to overtake, and saves the copy.
        let may_queue = !is_alone && outflow.queued_bytes < MAX_QUEUED_BYTES;
        if outflow.credit < len.min(MIN_SLICE_BYTES) || !(is_clear || may_queue) {
            return Err(WouldBlock.into());
        }
        let count = len.min(outflow.credit).min(if is_clear { body_bytes } else { MAX_QUEUED_BYTES });
        outflow.credit -= count;
        let mut left = count;
        let body = slices.iter().map(|slice| {
            let part = &slice[..slice.len().min(left)];
            left -= part.len();
            part
        });
        let body = Vec::from_iter(body.filter(|part| !part.is_empty()));
        if is_clear {
            let sent = self.send_data(id, &body, is_lent);
            self.settle(sent);
        } else {
            outflow.queue.push_back(body.concat());
            outflow.queued_bytes += count;
            self.sender.queued.insert(id);
            // The queues may never be empty again, so a stream that waited alone must join them.
            self.wake_the_waiting();
        }
        Ok(count)
    }

    fn send_data(&mut self, id: u32, body: &[&[u8]], is_lent: bool) -> io::Result<()> {
        let (len, sender) = (body.iter().map(|part| part.len()).sum(), &mut self.sender);
        let is_crowded = sender.queued.iter().any(|other| *other != id);
        sender.add(id, Frame::Data { len, is_crowded });
        (sender.frames, sender.bytes, sender.last_frame_bytes) =
            (sender.frames + 1, sender.bytes + len as u64, len);
        let outflow = &mut self.streams.get_mut(&id).expect("it has bytes to send").outflow;
        (outflow.last_turn, outflow.last_byte) = (sender.frames, sender.bytes);
        self.send_notes(body, is_lent)
    }

    fn send_notes(&mut self, body: &[&[u8]], is_lent: bool) -> io::Result<()> {
        let wire = self.wire.as_mut().map_err(|ending| ending.error())?;
        let sent = wire.hand_over(&self.sender.notes, body, is_lent);
        self.sender.notes.clear();
        self.sender.are_notes_due = false;
        sent
    }

    /// Sends what waits, for as long as the socket has room.
    pub(super) fn flush(&mut self) {
        self.settle(Ok(()));
    }

    /// [`Self::flush`], after a write with this outcome.
    fn settle(&mut self, mut outcome: io::Result<()>) {
        loop {
            outcome = match outcome {
                Ok(()) => match self.send_next() {
                    Ok(false) => return,
                    sent => sent.map(drop),
                },
                Err(error) if error.kind() == WouldBlock => match self.is_full() {
                    Ok(true) => return,
                    full => full.map(drop),
                },
                Err(error) => {
                    self.receive_the_rest();
                    return self.end(error.into());
                }
            }
        }
    }

    /// Follows a write that would have blocked. If it is true, the driver is woken when there is room.
    fn is_full(&mut self) -> io::Result<bool> {
        if self.sender.notes.len() > MAX_NOTES_BYTES {
            return Err(violation("frames, and reads none of the answers"));
        }
        self.sender.full_since.get_or_insert_with(Instant::now);
        let wire = self.wire.as_mut().map_err(|ending| ending.error())?;
        Ok(wire
            .socket
            .poll_ready(&mut Context::from_waker(&self.driver), Interest::WRITABLE, 0)?
            .is_pending())
    }

    /// Tells whether there was anything to send.
    fn send_next(&mut self) -> io::Result<bool> {
        let Ok(wire) = &mut self.wire else { return Ok(false) };
        if self.sender.full_since.is_some() {
            wire.try_flush()?;
            self.sender.found_room(wire);
        }
        if let Some(id) = self.next_in_turn() {
            return self.send_queued(id).map(|()| true);
        }
        if self.sender.are_notes_due {
            return self.send_notes(&[], false).map(|()| true);
        }
        self.wake_the_waiting();
        Ok(false)
    }

    fn next_in_turn(&self) -> Option<u32> {
        let is_fair_turn = self.sender.frames.is_multiple_of(FAIR_EVERY);
        self.sender.queued.iter().copied().min_by_key(|id| {
            let outflow = &self.streams[id].outflow;
            let rank = if is_fair_turn { 0 } else { outflow.rank };
            (outflow.queued_bytes > URGENT_BYTES, rank, outflow.last_turn)
        })
    }

    fn send_queued(&mut self, id: u32) -> io::Result<()> {
        let (body_bytes, outflow) = (self.sender.body_bytes(), &mut self.slot(id).outflow);
        let (first, start) = (outflow.queue.pop_front().expect("it has a queue"), outflow.queue_start);
        let end = first.len().min(start + body_bytes);
        let sent = self.send_data(id, &[&first[start..end]], false);
        let outflow = &mut self.slot(id).outflow;
        (outflow.queued_bytes, outflow.queue_start) =
            (outflow.queued_bytes - (end - start), end % first.len());
        if end < first.len() {
            outflow.queue.push_front(first);
        }
        if outflow.queued_bytes < MAX_QUEUED_BYTES {
            wake(&mut outflow.writer);
        }
        if outflow.queue.is_empty() {
            if outflow.is_left {
                self.sender.note(id, Frame::End);
            }
            self.drop_unsent(id);
        }
        sent
    }

    /// Empties a stream's queue, and forgets the stream if its owner has left.
    pub(super) fn drop_unsent(&mut self, id: u32) {
        self.sender.queued.remove(&id);
        let outflow = &mut self.slot(id).outflow;
        (outflow.queue, outflow.queue_start, outflow.queued_bytes) = Default::default();
        if outflow.is_left {
            self.sender.waiting.remove(&id);
            self.remove(id);
        }
    }

    /// Ends a stream for its owner.
    pub(super) fn leave(&mut self, id: u32, leaving: Leaving, began: Instant) {
        let needs_word = self.ending(id).is_none() && self.slot(id).outflow.is_open;
        let outflow = &mut self.slot(id).outflow;
        outflow.is_left = true;
        if needs_word && leaving != Leaving::Cancelled && !outflow.queue.is_empty() {
            return;
        }
        self.drop_unsent(id);
        match leaving {
            _ if !needs_word => {}
            Leaving::Finished => self.sender.add(id, Frame::End),
            Leaving::Closed => self.sender.note(id, Frame::End),
            Leaving::Cancelled => self.sender.note(id, Frame::Cancel),
        }
        if needs_word && leaving != Leaving::Finished {
            self.doubt(began);
        }
        if self.receiver.is_offered_to(id) {
            self.advance()
        } else {
            self.flush()
        }
        self.close_if_done();
    }

    /// About how many bytes must yet be acknowledged before all of a stream's are.
    pub(super) fn unacknowledged_bytes(&mut self, id: u32) -> io::Result<u64> {
        let owed = if self.sender.full_since.is_some() { self.sender.last_frame_bytes } else { 0 };
        let all = self.wire()?.socket.queued_bytes()?.1 + owed as u64;
        let (outflow, sender) = (&self.streams[&id].outflow, &self.sender);
        let is_behind_all = !outflow.queue.is_empty() || sender.waiting.contains(&id);
        let behind = if is_behind_all { 0 } else { sender.bytes - outflow.last_byte };
        Ok(all.saturating_sub(behind) + outflow.queued_bytes as u64)
    }

    /// A count that grows while the connection sends what a stream waits behind.
    pub(super) fn sent_ahead_of(&self, id: u32) -> u64 {
        if self.sender.queued.contains(&id) { self.sender.bytes } else { 0 }
    }
}
