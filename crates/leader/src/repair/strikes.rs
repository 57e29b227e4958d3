//! Remembering which stores have failed to copy, so that repair turns to others.

use std::{collections::BTreeMap, time::Duration};

use reshard_base::{ErrorKind, NodeId, Result};

use super::{Job, Source};
use reshard_wire::Time;

/// How long a failed copy counts against the store that tried it.
const STRIKES_LAST: Duration = Duration::from_secs(600);
/// A store that has failed this many times more than another is tried after it. One failure may be chance.
const STRIKES_PER_RANK: u32 = 2;

/// The recent failures of each store to copy, by source. Those that are its own fault have itself as the source.
///
/// Resting a store isn't enough: the first of several that are full has rested before the last is tried.
#[derive(Debug, Default)]
pub(super) struct Strikes(BTreeMap<(NodeId, NodeId), (u32, Time)>);

impl Strikes {
    fn add(&mut self, now: Time, to: NodeId, source: NodeId, count: u32) {
        let (strikes, last) = self.0.entry((to, source)).or_default();
        (*strikes, *last) = (*strikes + count, now);
    }

    /// The stores of the lowest rank are tried first. Any one source may do.
    pub fn rank(&self, to: NodeId, sources: &[Source]) -> u32 {
        let count = |source| self.0.get(&(to, source)).map_or(0, |(strikes, _)| *strikes);
        let others = sources.iter().map(|source| source.store).filter(|source| *source != to);
        (count(to) + others.map(count).min().unwrap_or(0)) / STRIKES_PER_RANK
    }

    pub fn has_any(&self, to: NodeId) -> bool {
        self.0.range((to, NodeId(0))..=(to, NodeId(u64::MAX))).next().is_some()
    }

    /// When the store last failed, if it has failed too often for chance.
    pub fn last_of_several(&self, to: NodeId) -> Option<Time> {
        let own = self.0.range((to, NodeId(0))..=(to, NodeId(u64::MAX)));
        own.filter(|(_, (count, _))| *count >= STRIKES_PER_RANK).map(|(_, (_, last))| *last).max()
    }

    pub fn expire(&mut self, now: Time) {
        self.0.retain(|_, (_, last)| now < *last + STRIKES_LAST);
    }

    pub fn note(&mut self, now: Time, job: &Job, result: Result<(), ErrorKind>) {
        let others = job.sources.iter().map(|source| source.store).filter(|source| *source != job.to);
        match result {
            Ok(()) => others.chain([job.to]).for_each(|source| _ = self.0.remove(&(job.to, source))),
            Err(ErrorKind::NotFound) => {}
            Err(ErrorKind::Conflict) => others.for_each(|source| self.add(now, job.to, source, 1)),
            Err(ErrorKind::Full) => self.add(now, job.to, job.to, STRIKES_PER_RANK),
            Err(_) => self.add(now, job.to, job.to, 1),
        }
    }
}
