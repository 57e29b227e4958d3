//! Which source is asked for which extents' patches, and when. It does no I/O.
//!
//! Each extent has an owner in the cohort. The owner asks the stores, and the other members ask the owner. An extent
//! whose source fails or falls silent moves on to the next. Patches are values and not writes to a buffer, so a slow
//! request is left to run, and whichever answer comes first counts.

use std::collections::{BTreeMap, VecDeque};

use reshard_base::timing::PATCH_SOURCE_SLOW_AFTER;
use reshard_proto::{Located, Time, pull::Kind};

/// How many requests one source has at a time. Several keep its link busy while it cuts or waits for more.
const REQUESTS_PER_SOURCE: usize = 3;
/// The most extents in one request.
const BATCH_EXTENTS: usize = 256;
/// The most packed bytes of the views that one request to a store covers. At 2% changed, its answer has about 400 kB.
/// A relay gets its extents in an order that the asker can't know, so it is asked for many, and limits its answer.
const BATCH_BYTES: u64 = 32 << 20;

/// A store or a relay.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Source {
    pub is_relay: bool,
    pub address: String,
}

impl Source {
    pub fn kind(&self) -> Kind {
        if self.is_relay { Kind::Relay } else { Kind::Store }
    }
}

#[derive(Default)]
struct Line {
    queue: VecDeque<u32>,
    requests: usize,
    /// When it last answered, or got a request while it had none.
    heard: Time,
    /// It has failed or fallen silent, and is tried last.
    shunned: bool,
}

/// An extent whose patches haven't come.
struct Job {
    located: Located,
    bytes: u64,
    /// Another host waits for it. Asking a relay in turn could close a cycle.
    from_stores: bool,
    tried: Vec<Source>,
    /// The stores that have said that they lack it.
    lacked_by: Vec<String>,
    /// `None` once every source has been tried.
    source: Option<Source>,
}

/// An extent that no source would give. It rests until it is located again.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct Stuck {
    pub extent: u32,
    /// Whether both holders said that they lack it.
    pub lacking: bool,
}

#[derive(Default)]
pub(super) struct Routes {
    jobs: BTreeMap<u32, Job>,
    lines: BTreeMap<Source, Line>,
    /// The cohort's addresses, with `None` in this host's place.
    owners: Vec<Option<String>>,
    stuck: Vec<Stuck>,
}

impl Routes {
    pub fn set_cohort(&mut self, members: &[String], me: &str) {
        self.owners = members.iter().map(|member| (member != me).then(|| member.clone())).collect();
    }

    /// Asks for an extent of which the views take `bytes`, or gives its holders again.
    pub fn locate(&mut self, located: Located, bytes: u64, from_stores: bool) {
        let extent = located.index;
        let job = self.jobs.entry(extent).or_insert_with(|| Job {
            located: located.clone(),
            bytes,
            from_stores,
            tried: Vec::new(),
            lacked_by: Vec::new(),
            source: None,
        });
        job.located = located;
        job.from_stores |= from_stores;
        match &job.source {
            Some(source) if source.is_relay && from_stores => _ = self.advance(extent),
            Some(_) => {}
            None => {
                job.tried.retain(|source| source.is_relay);
                job.lacked_by.clear();
                self.advance(extent);
            }
        }
    }

    pub fn located(&self, extent: u32) -> Option<&Located> {
        self.jobs.get(&extent).map(|job| &job.located)
    }

    /// The requests to send now.
    pub fn poll(&mut self, now: Time) -> Vec<(Source, Vec<Located>)> {
        self.leave_slow_sources(now);
        let mut requests = Vec::new();
        for (source, line) in &mut self.lines {
            while line.requests < REQUESTS_PER_SOURCE {
                let batch = take_batch(&mut line.queue, source, &self.jobs);
                if batch.is_empty() {
                    break;
                }
                if line.requests == 0 {
                    line.heard = now;
                }
                line.requests += 1;
                requests.push((source.clone(), batch));
            }
        }
        requests
    }

    /// The extents that have got stuck since this was last called.
    pub fn take_stuck(&mut self) -> Vec<Stuck> {
        std::mem::take(&mut self.stuck)
    }

    pub fn arrived(&mut self, extent: u32) {
        self.jobs.remove(&extent);
    }

    /// Ends a request that was answered, after [`Self::arrived`] for what it brought.
    pub fn answered(&mut self, now: Time, source: &Source, asked: &[u32], lacking: &[u32]) {
        let line = self.lines.get_mut(source).expect("it was asked");
        (line.requests, line.heard) = (line.requests - 1, now);
        for &extent in asked.iter().rev() {
            let Some(job) = self.jobs.get_mut(&extent).filter(|job| job.source.as_ref() == Some(source))
            else {
                continue;
            };
            if lacking.contains(&extent) {
                job.lacked_by.push(source.address.clone());
                self.advance_or_stick(extent);
            } else {
                let queue = &mut self.lines.get_mut(source).expect("it was asked").queue;
                // A store left it out for lack of room. A relay may still be waiting for it.
                if source.is_relay { queue.push_back(extent) } else { queue.push_front(extent) }
            }
        }
    }

    /// Ends a request that failed. The source loses all its extents.
    pub fn failed(&mut self, source: &Source) {
        let line = self.lines.get_mut(source).expect("it was asked");
        (line.requests, line.shunned) = (line.requests - 1, true);
        for extent in self.extents_of(source) {
            self.advance_or_stick(extent);
        }
    }

    fn leave_slow_sources(&mut self, now: Time) {
        let is_slow = |line: &Line| line.requests > 0 && now > line.heard + PATCH_SOURCE_SLOW_AFTER;
        let slow: Vec<_> =
            self.lines.iter().filter(|(_, line)| is_slow(line)).map(|(it, _)| it.clone()).collect();
        for source in slow {
            let line = self.lines.get_mut(&source).expect("just listed");
            (line.heard, line.shunned) = (now, true);
            for extent in self.extents_of(&source) {
                // An extent with no other source stays.
                self.advance(extent);
            }
        }
    }

    fn extents_of(&self, source: &Source) -> Vec<u32> {
        let jobs = self.jobs.iter().filter(|(_, job)| job.source.as_ref() == Some(source));
        jobs.map(|(extent, _)| *extent).collect()
    }

    fn advance_or_stick(&mut self, extent: u32) {
        if !self.advance(extent) {
            let job = self.jobs.get_mut(&extent).expect("the caller has it");
            job.source = None;
            let lacking = job.located.holders.iter().all(|holder| job.lacked_by.contains(holder));
            self.stuck.push(Stuck { extent, lacking });
        }
    }

    /// Queues an extent at its next source, and tells whether it has one.
    fn advance(&mut self, extent: u32) -> bool {
        let job = self.jobs.get_mut(&extent).expect("the caller has it");
        let is_shunned = |source: &Source| self.lines.get(source).is_some_and(|line| line.shunned);
        let owner = (extent as usize).checked_rem(self.owners.len()).and_then(|at| self.owners[at].clone());
        let relay = owner.map(|address| Source { is_relay: true, address });
        let relay = relay.filter(|relay| !job.from_stores && job.tried.is_empty() && !is_shunned(relay));
        // Every cohort begins with the same holder, so that only one of the two decodes the delta.
        let holder = |turn: usize| job.located.holders[(extent as usize + turn) % 2].clone();
        let stores = [0, 1].map(|turn| Source { is_relay: false, address: holder(turn) });
        let untried = relay.into_iter().chain(stores).filter(|source| !job.tried.contains(source));
        let Some(source) = untried.min_by_key(is_shunned) else { return false };
        job.tried.push(source.clone());
        job.source = Some(source.clone());
        self.lines.entry(source).or_default().queue.push_back(extent);
        true
    }
}

/// Takes one request's extents from the front of a source's queue, passing over those that have come or moved on.
fn take_batch(queue: &mut VecDeque<u32>, source: &Source, jobs: &BTreeMap<u32, Job>) -> Vec<Located> {
    let (mut batch, mut bytes) = (Vec::new(), 0);
    while batch.len() < BATCH_EXTENTS && (source.is_relay || bytes < BATCH_BYTES) {
        let Some(extent) = queue.pop_front() else { break };
        if let Some(job) = jobs.get(&extent).filter(|job| job.source.as_ref() == Some(source)) {
            bytes += job.bytes;
            batch.push(job.located.clone());
        }
    }
    batch
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    fn located(index: u32) -> Located {
        Located { index, digest: Default::default(), holders: ["a".into(), "b".into()] }
    }

    fn source(address: &str) -> Source {
        Source { is_relay: address == "peer", address: address.into() }
    }

    fn routes(extents: u32) -> Routes {
        let mut routes = Routes::default();
        routes.set_cohort(&["me".into(), "peer".into()], "me");
        (0..extents).for_each(|index| routes.locate(located(index), 1, false));
        routes
    }

    fn polled(routes: &mut Routes, seconds: u64) -> Vec<(String, Vec<u32>)> {
        let describe = |(source, batch): (Source, Vec<Located>)| {
            (source.address, batch.iter().map(|located| located.index).collect())
        };
        routes.poll(Duration::from_secs(seconds)).into_iter().map(describe).collect()
    }

    #[test]
    fn owners_ask_the_stores_and_the_others_ask_the_owner() {
        assert_eq!(polled(&mut routes(4), 0), [("a".into(), vec![0, 2]), ("peer".into(), vec![1, 3])]);
    }

    #[test]
    fn an_extent_that_another_host_waits_for_never_waits_for_a_relay() {
        let mut routes = routes(2);
        polled(&mut routes, 0);
        routes.locate(located(1), 1, true);
        assert_eq!(polled(&mut routes, 0), [("b".into(), vec![1])]);
    }

    #[test]
    fn a_silent_source_loses_its_extents_and_the_last_one_keeps_them() {
        let mut routes = routes(2);
        polled(&mut routes, 0);
        assert_eq!(polled(&mut routes, 2), [("b".into(), vec![0, 1])]);
        assert_eq!(polled(&mut routes, 4), [("a".into(), vec![1])]);
        assert_eq!((polled(&mut routes, 6), routes.take_stuck()), (vec![], vec![]));
    }

    #[test]
    fn what_an_answer_leaves_out_is_asked_for_again() {
        let mut routes = routes(4);
        polled(&mut routes, 0);
        routes.arrived(0);
        routes.answered(Time::ZERO, &source("a"), &[0, 2], &[]);
        assert_eq!(polled(&mut routes, 0), [("a".into(), vec![2])]);
    }

    #[test]
    fn a_relay_is_asked_for_extents_of_any_size_at_once() {
        let mut routes = routes(0);
        (0..6).for_each(|index| routes.locate(located(index), BATCH_BYTES, false));
        let asked: Vec<_> = polled(&mut routes, 0).into_iter().map(|(_, extents)| extents).collect();
        assert_eq!(asked, [vec![0], vec![2], vec![4], vec![1, 3, 5]]);
    }

    #[test]
    fn an_extent_is_lacking_only_if_both_holders_say_so() {
        let mut routes = routes(1);
        for lacking in [false, true] {
            let (first, _) = polled(&mut routes, 0).remove(0);
            routes.answered(Time::ZERO, &source(&first), &[0], &[0]);
            let (second, _) = polled(&mut routes, 0).remove(0);
            match lacking {
                true => routes.answered(Time::ZERO, &source(&second), &[0], &[0]),
                false => routes.failed(&source(&second)),
            }
            assert_eq!(
                (polled(&mut routes, 0), routes.take_stuck()),
                (vec![], vec![Stuck { extent: 0, lacking }])
            );
            routes.locate(located(0), 1, false);
        }
    }
}
