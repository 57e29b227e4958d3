//! Getting one thing from the first of several sources that has it, as keepers, fills, rescues and repair do.
//!
//! A [`Fetch`] gives its caller each source's answer as far as its head. The caller reads and checks the bytes, and asks for
//! the next answer if they won't do. It gives up once each source has been asked, unlike a [pull](crate::pull).

mod ask;
mod quiet;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

pub use ask::{Answer, Answers, Asker, Source};
use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use parking_lot::Mutex;
use reshard_base::{Error, ErrorKind, Result};
use reshard_session::Session;
use reshard_wire::message::{Goal, Head, Order};
use tokio::time::{Instant, sleep};

use crate::lateness::{Lateness, Margin};

/// How long a source that isn't known to be late has to itself in a race. Nothing has come yet to compare it with.
const RACED_AFTER: Duration = Duration::from_secs(3);

/// What some fetches remember of their sources, by address.
pub type Record = Mutex<Lateness<String>>;

/// Asks a source, given its rival. `None` says that it was left for that.
type Begin<'a, T> = Box<dyn Fn(Source<'a>, Option<&'a str>) -> BoxFuture<'a, Result<Option<T>>> + Send + 'a>;
/// A source, and the beginning of its answer.
type Asking<'a, T> = BoxFuture<'a, (Source<'a>, Result<Option<T>>)>;

/// The search for one thing. Dropping it cancels the requests that are out.
pub struct Fetch<'a, T> {
    begin: Begin<'a, T>,
    /// The sources that are yet to be asked, best first.
    waiting: VecDeque<Source<'a>>,
    /// If slow sources are raced, those that are asked only for that.
    racers: Option<VecDeque<Source<'a>>>,
    /// The rival of the next source.
    rival: Option<&'a str>,
    record: Option<&'a Record>,
    asking: FuturesUnordered<Asking<'a, T>>,
    /// When each source that has yet to answer was asked.
    began: BTreeMap<&'a str, Instant>,
}

impl<'a> Fetch<'a, (Head, Answers<'a>)> {
    /// The search for one parcel. See [`Asker::ask_one`] for its errors.
    pub fn parcel(
        session: &'a Arc<Session>,
        goal: &'a Goal,
        order: &'a Order,
        sources: impl IntoIterator<Item = Source<'a>>,
    ) -> Self {
        Self::new(sources, move |source, rival| {
            Asker { session, goal, source, rival, round: 0 }.ask_one(order.clone()).boxed()
        })
    }

    /// For stores behind one link: if the first is quiet while the second answers, the first goes last.
    pub fn leaving_a_quiet_one(self) -> Self {
        Self { rival: self.waiting.get(1).map(|second| second.address), ..self }
    }
}

impl<'a, T: 'a> Fetch<'a, T> {
    /// The search for anything that `begin` asks a source for. The sources come best first.
    pub fn new(
        sources: impl IntoIterator<Item = Source<'a>>,
        begin: impl Fn(Source<'a>, Option<&'a str>) -> BoxFuture<'a, Result<Option<T>>> + Send + 'a,
    ) -> Self {
        let (racers, rival, record, asking, began) = Default::default();
        Self {
            begin: Box::new(begin),
            waiting: sources.into_iter().collect(),
            racers,
            rival,
            record,
            asking,
            began,
        }
    }

    /// Notes in `record` which sources fail or are late, and asks last those that have failed.
    pub fn with_record(mut self, record: &'a Record) -> Self {
        let (known, now) = (record.lock(), Instant::now());
        self.waiting.make_contiguous().sort_by_key(|source| known.has_failed(now, source.address));
        Self { record: Some(record), ..self }
    }

    /// Asks the next source too while an answer is slow to begin, since a store whose disk is slow keeps sending keepalives.
    /// The `racers` are asked for no other reason.
    pub fn racing(self, racers: impl IntoIterator<Item = Source<'a>>) -> Self {
        Self { racers: Some(racers.into_iter().collect()), ..self }
    }

    /// Asks one more source, and gives the next answer, or `None` once all have answered.
    pub async fn next(&mut self) -> Option<(Source<'a>, Result<T>)> {
        let mut next = self.waiting.pop_front();
        loop {
            if let Some(source) = next.take() {
                self.began.insert(source.address, Instant::now());
                let asking = (self.begin)(source, self.rival.take());
                self.asking.push(asking.map(move |answer| (source, answer)).boxed());
            }
            let race_after = self.race_after();
            let (source, answer) = tokio::select! {
                biased;
                answer = self.asking.next() => answer?,
                () = sleep(race_after.unwrap_or_default()), if race_after.is_some() => {
                    next = self.waiting.pop_front().or_else(|| self.racers.as_mut()?.pop_front());
                    continue;
                }
            };
            let took = self.began.remove(source.address).map_or(Duration::ZERO, |began| began.elapsed());
            match answer {
                Ok(Some(answer)) => {
                    self.note_winner(source, took);
                    return Some((source, Ok(answer)));
                }
                Ok(None) => {
                    self.waiting.push_back(source);
                    next = self.waiting.pop_front();
                }
                Err(error) => {
                    self.note_miss(source, &error);
                    return Some((source, Err(error)));
                }
            }
        }
    }

    /// Notes why a source's answer wouldn't do. One that only lacks the thing, or has declined, hasn't failed.
    pub fn note_miss(&self, source: Source<'_>, error: &Error) {
        if let Some(record) =
            self.record.filter(|_| !matches!(error.kind, ErrorKind::NotFound | ErrorKind::Full))
        {
            record.lock().note_failed(Instant::now(), source.address.to_owned());
        }
    }

    /// Has a source asked again, before all others.
    pub fn retry(&mut self, source: Source<'a>) {
        self.waiting.push_front(source);
    }

    /// How long the sources that have been asked have before one more is, if another may be.
    fn race_after(&self) -> Option<Duration> {
        self.racers.as_ref().filter(|racers| racers.len() + self.waiting.len() > 0)?;
        let is_late = |address: &&str| self.record.is_some_and(|record| record.lock().is_late(*address));
        Some(if self.began.keys().all(is_late) { Duration::ZERO } else { RACED_AFTER })
    }

    fn note_winner(&self, winner: Source<'_>, took: Duration) {
        let Some(record) = self.record else { return };
        let (mut record, limit) = (record.lock(), Margin::BEATEN.over(took));
        let beaten = self.began.iter().filter(|(_, began)| began.elapsed() > limit);
        beaten.for_each(|(address, _)| record.set_late((*address).to_owned(), true));
        if took < RACED_AFTER {
            record.set_late(winner.address.to_owned(), false);
        }
    }
}
