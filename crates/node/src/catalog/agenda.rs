//! What the leader's one task does next, and what time it is for it.
//!
//! No kind of work may starve another. Above all, a burst of slow reads must not keep renewals and heartbeats waiting.

use std::collections::{BTreeMap, VecDeque};

use futures::{StreamExt, future::BoxFuture, stream::FuturesUnordered};
use reshard_base::{
    Result, Stamp,
    timing::{LEADER_TICK, MAX_CLOCK_STEP},
};
use reshard_leader::{Call, Event};
use reshard_wire::{Time, message::CatalogResponse};
use tokio::{
    sync::{mpsc, oneshot},
    time::{Instant, sleep_until},
};

use super::backlog::Backlog;

/// Where a call's answer goes, and what its caller has seen.
type Reply = (oneshot::Sender<Result<CatalogResponse>>, Stamp);
/// An action that is being carried out.
pub(super) type Work<'a> = BoxFuture<'a, Result<Event>>;

/// What connections send. Dropping a reply tells the caller to look for the leader again.
pub(super) struct Input {
    call: Call,
    event: Box<Event>,
    /// A hang-up has none.
    reply: Option<Reply>,
    arrived: Instant,
    _piece: Option<Backlog>,
}

impl Input {
    pub fn new(call: Call, event: Event, reply: Option<Reply>) -> Self {
        Self { call, event: Box::new(event), reply, arrived: Instant::now(), _piece: None }
    }

    /// Counts it until the leader takes it.
    pub fn counted_in(self, backlog: &Backlog) -> Self {
        Self { _piece: Some(backlog.clone()), ..self }
    }
}

pub(super) struct Agenda<'a> {
    pub running: FuturesUnordered<Work<'a>>,
    /// Each of these is followed by a read, which may be slow. One takes turns with all the inputs that came meanwhile.
    pub barriers: FuturesUnordered<Work<'a>>,
    inputs: &'a mut mpsc::UnboundedReceiver<Input>,
    /// The inputs that go before the next read.
    batch: VecDeque<Input>,
    may_read: bool,
    replies: BTreeMap<Call, Reply>,
    /// Counted from the end of the last tick, since one that outlasts its period would otherwise always be due.
    next_tick: Option<Instant>,
    /// The leader's time, and the moment that it stands for.
    clock: (Time, Instant),
}

impl<'a> Agenda<'a> {
    pub fn new(inputs: &'a mut mpsc::UnboundedReceiver<Input>) -> Self {
        let (running, barriers, batch, replies) = Default::default();
        let (next_tick, clock) = (Some(Instant::now()), (Time::ZERO, Instant::now()));
        Self { running, barriers, inputs, batch, may_read: false, replies, next_tick, clock }
    }

    pub fn reply(&mut self, call: Call, response: Result<CatalogResponse>) {
        if let Some((reply, _)) = self.replies.remove(&call) {
            _ = reply.send(response);
        }
    }

    /// What the sender of an unanswered call has seen.
    pub fn seen(&self, call: Call) -> Stamp {
        self.replies.get(&call).map(|(_, seen)| *seen).unwrap_or_default()
    }

    /// Fails when a proposal or a barrier does.
    pub async fn next(&mut self) -> Result<(Time, Event)> {
        loop {
            let next_tick = *self.next_tick.get_or_insert_with(|| Instant::now() + LEADER_TICK);
            let waiting_since = self.batch.front().map(|input| input.arrived);
            let event = tokio::select! {
                biased;
                () = sleep_until(next_tick) => {
                    self.next_tick = None;
                    Event::Tick
                }
                Some(event) = self.running.next() => event?,
                Some(input) = async { self.batch.pop_front() } => self.take(input),
                Some(event) = self.barriers.next(), if self.may_read || self.inputs.is_empty() => {
                    self.may_read = false;
                    event?
                }
                Some(first) = self.inputs.recv() => {
                    self.batch.push_back(first);
                    self.batch.extend((0..self.inputs.len()).map_while(|_| self.inputs.try_recv().ok()));
                    self.may_read = true;
                    continue;
                }
            };
            // The clock doesn't pass an input that waits, or this leader's queue would count as the others' silence.
            let (now, last) = self.clock;
            let reached = waiting_since.unwrap_or_else(Instant::now).max(last);
            self.clock = (now + (reached - last).min(MAX_CLOCK_STEP), reached);
            return Ok((self.clock.0, event));
        }
    }

    fn take(&mut self, Input { call, event, reply, .. }: Input) -> Event {
        match reply {
            Some(reply) => self.replies.insert(call, reply),
            None => self.replies.remove(&call),
        };
        *event
    }
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, future::ready};

    use super::*;

    const READ: Call = Call(0);
    const RENEWAL: Call = Call(1);

    /// The calls of the next events, with their times. Every event takes four times a tick's period.
    async fn work(agenda: &mut Agenda<'_>, events: usize, mut arrive: impl FnMut()) -> Vec<(Call, Time)> {
        let mut calls = Vec::new();
        for _ in 0..events {
            if let (now, Event::Hangup(call)) = agenda.next().await.unwrap() {
                calls.push((call, now));
                arrive();
            }
            tokio::time::sleep(4 * LEADER_TICK).await;
        }
        calls
    }

    fn renewal() -> Input {
        Input::new(RENEWAL, Event::Hangup(RENEWAL), None)
    }

    #[tokio::test(start_paused = true)]
    async fn slow_ticks_slow_reads_and_inputs_all_have_their_turns() {
        let (sender, mut inputs) = mpsc::unbounded_channel();
        let mut agenda = Agenda::new(&mut inputs);
        agenda.barriers.extend((0..100).map(|_| ready(Ok(Event::Hangup(READ))).boxed()));
        let calls = work(&mut agenda, 8, || _ = sender.send(renewal())).await;
        assert_eq!(Vec::from_iter(calls.iter().map(|(call, _)| *call)), [READ, RENEWAL, READ, RENEWAL]);
    }

    #[tokio::test(start_paused = true)]
    async fn time_in_the_queue_is_nobodys_silence() {
        let (sender, mut inputs) = mpsc::unbounded_channel();
        let mut agenda = Agenda::new(&mut inputs);
        (0..200).for_each(|_| _ = sender.send(renewal()));
        assert_eq!(work(&mut agenda, 400, || {}).await, [(RENEWAL, Time::ZERO); 200]);
    }
}
