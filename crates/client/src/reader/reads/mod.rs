//! A reader's reads: what goes on for each selector, and what each call is answered. Nothing here waits or does I/O.
//!
//! A call that times out or is cancelled leaves its [`Read`] running, and the next call with the same selector waits for
//! that read. So short polls add up. See `journal/a-reader-that-one-can-hold.md`.
//!
//! The [task](super::task) gives each [`Event`] to [`Reads::handle`], carries out the [`Command`]s, stops the jobs that
//! [`Reads::jobs`] no longer lists, and sends [`Event::Tick`] at [`Reads::next_tick`].

mod events;
mod evidence;
mod read;
#[cfg(test)]
mod tests;

use std::time::Duration;

use reshard_base::ErrorKind;
use reshard_wire::Selector;
use tokio::time::Instant;

pub(super) use self::events::*;
use self::{evidence::Call, read::Read};

/// How long a read waits for the next call, at first. It holds a version and a buffer meanwhile.
const KEPT_FOR: Duration = Duration::from_secs(30);
/// Each time that no call came, the next read waits twice as long, but at most 2 to this power times as long.
const MAX_DOUBLINGS: u32 = 7;
/// A job that is this old when a call gives up on it is stopped, in case it hangs. The next may take twice as long.
const MAX_AGE: Duration = Duration::from_secs(120);
/// How many reads wait for a call at once. The oldest gives way.
const MAX_KEPT: usize = 2;
/// How many selectors are remembered whose reads have given way.
const SELECTORS_SPARED: usize = 4;
/// By how much a call may outlast its timeout, to hear that the catalog has raised its hold's tenure.
const RAISED_WITHIN: Duration = Duration::from_secs(1);
/// That doubles after each miss, so that a slow catalog starves no poll, but at most this often.
const MAX_RAISE_DOUBLINGS: u32 = 3;

/// All reads of one reader. `S` is what a job has staged.
pub(super) struct Reads<S> {
    /// Each with the moment at which it is dropped, while no call waits for it.
    reads: Vec<(Read<S>, Option<Instant>)>,
    out: Out<S>,
    /// A read gives way to a call that asks for something else, but only once: these may be polled in turn.
    gave_way: Vec<Selector>,
    misses: Misses,
}

/// What has run out since a call last got its answer. Each miss doubles its limit, so that slow work still ends.
#[derive(Default)]
struct Misses {
    calls: u32,
    jobs: u32,
    raises: u32,
}

/// The commands of the event that is being handled.
struct Out<S> {
    commands: Vec<Command<S>>,
    next_job: JobId,
}

impl<S> Out<S> {
    fn start(&mut self, job: Job<S>) -> JobId {
        let id = self.next_job;
        self.next_job.0 += 1;
        self.commands.push(Command::Start(id, job));
        id
    }
}

impl<S> Default for Reads<S> {
    fn default() -> Self {
        let out = Out { commands: Vec::new(), next_job: JobId(1) };
        Self { reads: Vec::new(), out, gave_way: Vec::new(), misses: Misses::default() }
    }
}

impl<S: Clone> Reads<S> {
    pub fn handle(&mut self, event: Event<S>, now: Instant) -> Vec<Command<S>> {
        match event {
            Event::Called(id, wish) => self.call(id, wish, now),
            Event::Cancelled(id) => {
                if let Some(at) = self.reads.iter().position(|(read, _)| read.caller() == Some(id)) {
                    let (mut read, _) = self.reads.remove(at);
                    read.note_cancelled();
                    self.leave(read, now);
                }
            }
            Event::HandedBack(selector, work, how) => self.keep(Read::of_work(selector, work, how, now), now),
            Event::Reported(job, report) => {
                if let Some((read, _)) = self.reads.iter_mut().find(|(it, _)| it.jobs().any(|id| id == job)) {
                    read.report(report, now, &mut self.out);
                }
            }
            Event::Tick => {}
        }
        let expired = self.reads.extract_if(.., |(_, until)| until.is_some_and(|it| it <= now)).count();
        self.misses.calls = MAX_DOUBLINGS.min(self.misses.calls + expired as u32);
        while self.advance(now) {}
        std::mem::take(&mut self.out.commands)
    }

    /// The jobs that are still wanted.
    pub fn jobs(&self) -> impl Iterator<Item = JobId> {
        self.reads.iter().flat_map(|(read, _)| read.jobs())
    }

    /// When something may be due. `now` is the time of the last event.
    pub fn next_tick(&self, now: Instant) -> Option<Instant> {
        let times = self
            .reads
            .iter()
            .flat_map(|(read, until)| read.times().into_iter().chain([*until, self.deadline(read)]));
        times.flatten().filter(|time| *time > now).min()
    }

    /// Drops the finished work that waits for a later call, for its room, and tells whether there was any. Two polls that
    /// stopped each other's unfinished work would never end.
    pub fn make_room(&mut self) -> bool {
        self.reads.extract_if(.., |(read, until)| until.is_some() && read.has_work()).count() > 0
    }

    fn call(&mut self, id: CallId, wish: Wish, now: Instant) {
        // A cancelled call may leave its read only after the next has begun afresh, so the oldest counts.
        let earlier =
            self.take_kept(|selector| *selector == wish.selector).into_iter().min_by_key(Read::since);
        let mut read = match earlier.filter(|_| wish.preferred.is_none()) {
            Some(earlier) => earlier.polled(),
            None => Read::new(wish.selector.clone(), now),
        };
        read.attach(Call::new(id, &wish, self.out.next_job));
        self.reads.push((read, None));
    }

    /// Takes out the reads that no call waits for, and whose selectors are such.
    fn take_kept(&mut self, is_such: impl Fn(&Selector) -> bool) -> Vec<Read<S>> {
        let taken = self.reads.extract_if(.., |(read, until)| until.is_some() && is_such(&read.selector));
        taken.map(|(read, _)| read).collect()
    }

    /// Takes the reads as far as they go, until one changes which there are. It tells whether one has.
    fn advance(&mut self, now: Instant) -> bool {
        for at in 0..self.reads.len() {
            let (read, first_new) = (&mut self.reads[at].0, self.out.next_job);
            if let Some(answer) = read.advance(now, &mut self.out) {
                let (read, _) = self.reads.remove(at);
                self.answer(read, answer, now);
            } else if read.caller().is_some() && read.staging_job() >= Some(first_new) {
                self.give_way();
            } else if self.deadline(&self.reads[at].0).is_some_and(|deadline| deadline <= now) {
                let (read, _) = self.reads.remove(at);
                self.time_out(read, now);
            } else {
                continue;
            }
            return true;
        }
        false
    }

    fn give_way(&mut self) {
        let spared = std::mem::take(&mut self.gave_way);
        let stopped = self.take_kept(|selector| !spared.contains(selector));
        self.gave_way =
            stopped.into_iter().map(|it| it.selector).chain(spared).take(SELECTORS_SPARED).collect();
    }

    fn answer(&mut self, mut read: Read<S>, answer: Answer<S>, now: Instant) {
        if matches!(&answer, Answer::Failed(error) if error.kind == ErrorKind::Full) && self.make_room() {
            read.stage(now, &mut self.out);
            return self.reads.push((read, None));
        }
        self.take_kept(|selector| *selector == read.selector);
        self.misses = Misses::default();
        self.out.commands.push(Command::Answer(read.detach().id, answer));
    }

    fn deadline(&self, read: &Read<S>) -> Option<Instant> {
        let grace = RAISED_WITHIN * (1 << self.misses.raises.min(MAX_RAISE_DOUBLINGS));
        read.deadline()?.checked_add(if read.is_raising() { grace } else { Duration::ZERO })
    }

    /// A call that times out leaves only a lease, so one that has asked for more drops its read. See
    /// `journal/bugs/short-stage-poll-holds-for-good.md`.
    fn time_out(&mut self, read: Read<S>, now: Instant) {
        let id = read.caller().expect("only a call has a deadline");
        self.out.commands.push(Command::Answer(id, Answer::Late(read.setback())));
        if read.is_raising() {
            self.misses.raises += 1;
        } else {
            self.leave(read, now);
        }
    }

    /// Ends a read's call without an answer.
    fn leave(&mut self, mut read: Read<S>, now: Instant) {
        read.detach();
        if read.is_working() && now > read.since() + MAX_AGE * (1 << self.misses.jobs.min(20)) {
            self.misses.jobs += 1;
        } else {
            self.keep(read, now);
        }
    }

    fn keep(&mut self, read: Read<S>, now: Instant) {
        self.reads.push((read, Some(now + KEPT_FOR * (1 << self.misses.calls))));
        let kept = Vec::from_iter((0..self.reads.len()).filter(|&at| self.reads[at].1.is_some()));
        if kept.len() > MAX_KEPT {
            self.reads.remove(kept[0]);
        }
    }
}
