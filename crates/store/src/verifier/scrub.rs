//! Reading every copy back now and then, from the disk or else from memory, so that damage is repaired before it is needed.

use std::{
    cmp::Reverse,
    collections::BTreeSet,
    sync::{Arc, Weak, atomic::Ordering::Relaxed},
    time::Duration,
};

use parking_lot::Mutex;
use reshard_wire::ExtentId;
use tokio::time::{Instant, sleep, sleep_until};

use super::Verifier;
use crate::{
    chains::Part,
    copy::ExtentCopy,
    fault::Fault,
    schedule::{MAX_GAP, MAX_GAP_IN_CHAIN},
    share::Share,
};

/// How fast the scrub reads an idle store, unless the store is too large for that.
const BYTES_PER_S: f64 = 64e6;
/// The scrub keeps one part in this many of its speed on a busy store.
const SHARE_ONE_IN: u32 = 3;
/// The longest that the scrub gives way to live traffic, for each copy.
const YIELDS_AT_MOST: Duration = Duration::from_secs(1);
/// How often it looks for copies that are due, also while it has some left.
const POLL: Duration = Duration::from_secs(1);
/// The time that a copy may take on top of that for its bytes.
const ALLOWANCE_PER_COPY: Duration = Duration::from_millis(200);
/// How far the scrub may fall behind its guaranteed pace before it is overdue.
const OVERDUE_AFTER: Duration = Duration::from_secs(60);

/// The copies that are due in one [`Lane`](crate::schedule::Lane).
#[derive(Default)]
struct Queue {
    /// The one that has been due longest comes last. They are weak, so that the scrub keeps no deleted extent.
    due: Vec<(Instant, Weak<ExtentCopy>)>,
    /// How much more of the scrub's time it has had than the queue that has had least.
    lead: Duration,
}

/// The moment at which a scrub that has work becomes overdue. Each copy that it reads puts that moment off.
#[derive(Default)]
pub(super) struct Deadline(Mutex<Option<Instant>>);

impl Deadline {
    pub fn has_passed(&self) -> bool {
        self.0.lock().is_some_and(|deadline| Instant::now() > deadline)
    }

    fn set_has_work(&self, has_work: bool) {
        let mut deadline = self.0.lock();
        *deadline = has_work.then(|| deadline.unwrap_or(Instant::now() + OVERDUE_AFTER));
    }

    /// Time that was saved isn't kept, so a disk that hangs shows as soon after a fast pass as after a slow one.
    fn extend(&self, by: Duration) {
        let mut deadline = self.0.lock();
        *deadline = deadline.map(|deadline| (deadline + by).min(Instant::now() + OVERDUE_AFTER));
    }
}

impl Verifier {
    /// Whether the scrub has fallen far behind its guaranteed pace.
    pub fn is_scrub_overdue(&self) -> bool {
        self.scrub_deadline.has_passed()
    }

    pub(crate) async fn scrub(self: Arc<Self>) {
        let share = Share::new(SHARE_ONE_IN, YIELDS_AT_MOST);
        let mut queues = <[Queue; 3]>::default();
        loop {
            let bytes_per_s = self.plan_scrub(&mut queues);
            let (next_plan, mut failure) = (Instant::now() + POLL, None);
            while Instant::now() < next_plan
                && let Some(queue) =
                    queues.iter_mut().filter(|it| !it.due.is_empty()).min_by_key(|it| it.lead)
            {
                self.scrub_deadline.set_has_work(true);
                let (began, copy) = (Instant::now(), queue.due.pop());
                let work = async { self.scrub_copy(copy?.1.upgrade()?, bytes_per_s).await.err() };
                failure = share.run(&self.chains.traffic, work).await.or(failure);
                queue.lead += began.elapsed();
            }
            let waiting = || queues.iter().filter(|queue| !queue.due.is_empty());
            // A scrub that has caught up is behind in nothing, however soon the next copy falls due.
            self.scrub_deadline.set_has_work(failure.is_some() || waiting().next().is_some());
            let least = waiting().map(|queue| queue.lead).min().unwrap_or(Duration::MAX);
            queues.iter_mut().for_each(|queue| queue.lead = queue.lead.saturating_sub(least));
            if let Some(error) = failure {
                tracing::warn!(%error, "the scrub can't check a file, and will try again");
            }
            sleep_until(next_plan).await;
        }
    }

    /// Fills the queues afresh, and gives the speed at which even a store that is always busy keeps the longest gaps.
    fn plan_scrub(&self, queues: &mut [Queue; 3]) -> f64 {
        queues.iter_mut().for_each(|queue| queue.due.clear());
        // A disk that fails would have all its files put in quarantine, though they may be right once it works again.
        let copies =
            if self.chains.files.health.failure().is_some() { Vec::new() } else { self.chains.copies() };
        let parents: BTreeSet<_> = copies.iter().filter_map(|copy| copy.parent()).collect();
        let (mut bytes_per_s, mut due) = (0.0, Vec::new());
        for copy in &copies {
            let is_in_chain = copy.link.is_some() || parents.contains(&copy.state());
            let gap = if is_in_chain { MAX_GAP_IN_CHAIN } else { MAX_GAP };
            bytes_per_s += copy.bytes() as f64 * f64::from(SHARE_ONE_IN) / gap.as_secs_f64();
            if let Some((since, lane)) = copy.scrub.lock().due(is_in_chain) {
                due.push((since, lane, copy));
            }
        }
        let awaiting = if due.is_empty() { BTreeSet::new() } else { self.awaiting_a_pass() };
        for (since, lane, copy) in due {
            let awaits_a_pass = awaiting.contains(&(copy.seal.id, copy.link.is_some()));
            if !(awaits_a_pass && copy.checked.load(Relaxed) && copy.scrub.lock().may_await_a_pass()) {
                queues[lane as usize].due.push((since, Arc::downgrade(copy)));
            }
        }
        queues.iter_mut().for_each(|queue| queue.due.sort_by_key(|(since, _)| Reverse(*since)));
        BYTES_PER_S.max(bytes_per_s)
    }

    /// The copies that saving will read back within five minutes, each by its extent and whether it is a delta.
    fn awaiting_a_pass(&self) -> BTreeSet<(ExtentId, bool)> {
        let (index, mut found) = (self.chains.index.lock(), BTreeSet::new());
        if self.trusts_disk.load(Relaxed) {
            return found;
        }
        for id in index.confirmed().rev() {
            let head = index
                .sound(id)
                .next()
                .filter(|it| it.was_committed.load(Relaxed) && !it.was_rebuilt.load(Relaxed));
            let chain = head.filter(|_| !found.contains(&(id, true))).and_then(|it| index.chain(it.state()));
            if let Some(chain) = chain.filter(|chain| self.awaits_proof(chain)) {
                found.extend(chain.copies().map(|copy| (copy.seal.id, copy.link.is_some())));
            }
        }
        found
    }

    async fn scrub_copy(
        self: &Arc<Self>,
        copy: Arc<ExtentCopy>,
        bytes_per_s: f64,
    ) -> reshard_base::Result<()> {
        // The cluster isn't healthy until the files that were found at the start are checked, so those aren't paced.
        let (read, is_paced) = (copy.clone(), copy.checked.load(Relaxed));
        // Damage is counted and logged where it is found.
        let is_sound = match self.blocking(move |part| part.verify(&read)).await {
            Err(Fault::Failed(error)) => return Err(error),
            verified => verified.is_ok(),
        };
        copy.scrub.lock().advance();
        let len = copy.link.as_ref().map_or(copy.seal.len, |link| link.len);
        let pause = Duration::from_secs_f64(f64::from(len) / bytes_per_s);
        let allowance = ALLOWANCE_PER_COPY + pause * (SHARE_ONE_IN + 1);
        self.scrub_deadline.extend(allowance);
        let to_upgrade = (is_paced && is_sound).then_some(copy);
        if let Some(copy) = to_upgrade
            && self.shorten_count(copy).await
        {
            self.scrub_deadline.extend(2 * allowance);
        }
        if is_paced {
            sleep(pause).await;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_scrub_is_overdue_when_it_stalls_or_crawls_but_not_when_it_has_much_to_do() {
        let (deadline, second) = (Deadline::default(), Duration::from_secs(1));
        let is_overdue_after = async |copies: u32, each_takes: Duration| {
            for _ in 0..copies {
                deadline.set_has_work(true);
                sleep(each_takes).await;
                deadline.extend(second);
            }
            deadline.has_passed()
        };
        assert!(!is_overdue_after(1000, second / 2).await);
        assert!(is_overdue_after(1, 62 * second).await);
        assert!(!is_overdue_after(1000, second / 2).await);
        assert!(is_overdue_after(100, 2 * second).await);
        deadline.set_has_work(false);
        assert!(!deadline.has_passed());
    }
}
