//! Arrays in host memory, with a snapshot beside them.

use std::{collections::BTreeMap, iter::from_fn, sync::Arc, thread, time::Duration};

use futures::future::{BoxFuture, join_all, ready};
use parking_lot::Mutex;
use reshard_base::Result;
use reshard_memory::Memory;
use reshard_net::{thread_cpu_time, thread_niceness, try_thread_niceness};
use reshard_plan::{Layout, MAX_EXTENT_BYTES, ReplicaSums, SnapshotPlan, Sources, Update};
use tokio::time::Instant;

use super::{Compared, Inlet, RankLayout, WholeBytes, WriterMemory, pages::Pages};

/// A thread does at least so many extents, so that the first are on their way while it compares the rest.
const MIN_EXTENTS_PER_THREAD: usize = 2;
/// It does at most so many if there are cores enough. A rank that is pinned to its own cores shares them with nobody.
const MAX_EXTENTS_PER_THREAD: usize = 16;
/// More threads than this only wait for memory.
const MAX_THREADS: usize = 16;
/// What a long compare adds to its threads' niceness, if its host's ranks have over so many threads for each core. Its deltas
/// would otherwise wait for it, while the readers' links are idle. See `journal/early-announcements.md`.
const COMPARE_NICENESS: i32 = 8;
const CROWDED_THREADS_PER_CORE: f64 = 1.5;
/// It stops giving way once it has taken so many times as long as on idle cores, since other programs then get the gain.
const MAX_SLOWDOWN: f64 = 3.0;
/// A thread may wait this long for its first turn.
const FIRST_TURN: Duration = Duration::from_millis(20);

/// The memory of a writer whose arrays the host can address.
pub struct HostMemory {
    threads: usize,
    /// The share of a core that each thread has on an idle host.
    core_share: f64,
    extents: Arc<Extents>,
}

struct Extents {
    layout: Arc<Layout>,
    plan: SnapshotPlan,
    /// The snapshot of each, by its index.
    all: BTreeMap<u32, Mutex<Arc<Pages>>>,
}

impl Inlet for Extents {
    fn fill(&self, index: u32, bytes: Arc<Pages>) -> Result<Arc<Pages>> {
        Ok(std::mem::replace(&mut self.all[&index].lock(), bytes))
    }

    fn screen(&self, index: u32, old: Option<&[u8]>, new: &[u8]) -> Result<Option<String>> {
        self.plan.screen_whole(&self.layout, index, old, new)
    }
}

impl HostMemory {
    /// Takes all its page faults now, so that the first publish takes none.
    pub async fn new(RankLayout { layout, rank, hosts, shards, environment }: RankLayout) -> Result<Self> {
        let plan = SnapshotPlan::new(&layout, rank, &shards)?;
        // A snapshot that can't fit is refused here, though each of its extents would.
        drop(Memory::private(plan.bytes() as usize)?);
        let extent = |index| Ok((index, Pages::new(Memory::private(layout.extent(index).len as usize)?)));
        let extents = layout.extents_of(rank).map(extent).collect::<Result<Vec<_>>>()?;
        let (threads, core_share) =
            threads_for(plan.bytes(), layout.bytes() / u64::from(hosts.max(1)), environment.threads());
        let populate = |share: &[(u32, Arc<Pages>)]| {
            let share = share.to_vec();
            environment.blocking(move || share.into_iter().for_each(|(_, pages)| pages.memory().populate()))
        };
        join_all(extents.chunks(extents.len().div_ceil(threads).max(1)).map(populate)).await;
        let all = extents.into_iter().map(|(index, pages)| (index, pages.into())).collect();
        Ok(Self { threads, core_share, extents: Extents { layout, plan, all }.into() })
    }
}

/// A rank's threads, and the cores for each. It has the same share of its host's cores as of a host's bytes.
fn threads_for(bytes: u64, host_bytes: u64, cores: usize) -> (usize, f64) {
    let extents = bytes as usize / MAX_EXTENT_BYTES;
    let share = cores as f64 * bytes as f64 / host_bytes.max(1) as f64;
    let wanted =
        (share.round() as usize).clamp(extents / MAX_EXTENTS_PER_THREAD, extents / MIN_EXTENTS_PER_THREAD);
    let threads = wanted.min(cores).clamp(1, MAX_THREADS);
    (threads, share / threads as f64)
}

impl WriterMemory for HostMemory {
    type Arrays<'a> = Sources<'a>;

    fn check(&self, arrays: &Sources<'_>) -> Result<()> {
        self.extents.plan.check(arrays)
    }

    /// It has several threads if its host has cores to spare.
    fn compare(
        &mut self,
        arrays: &Sources<'_>,
        extents: &[u32],
        update: Update,
        ready: &(dyn Fn(Compared) + Sync),
    ) -> Result<()> {
        let (layout, plan) = (&*self.extents.layout, &self.extents.plan);
        let compare = |&index: &u32| {
            let pages = &mut *self.extents.all[&index].lock();
            let updated = plan.update(layout, index, arrays, Pages::make_mut(pages)?, update)?;
            ready(Compared { index, updated, whole: Box::new(pages.clone()) });
            Ok(())
        };
        let (threads, is_crowded) =
            (self.threads.min(extents.len()), CROWDED_THREADS_PER_CORE * self.core_share < 1.0);
        // A whole copy is far ahead of any link, and with one full extent for each thread there is little to overlap.
        let bytes: u64 = extents.iter().map(|index| layout.extent(*index).len).sum();
        if is_crowded && update.wants_delta && bytes > (self.threads * MAX_EXTENT_BYTES) as u64 {
            for_each_giving_way((threads, self.core_share), extents.iter(), compare)
        } else {
            for_each_on_threads(threads, extents.iter(), compare)
        }
    }

    fn replica_sums(&self, arrays: &Sources<'_>) -> Result<ReplicaSums> {
        let extents = Vec::from_iter(self.extents.all.values().map(Mutex::lock));
        self.extents.plan.replica_sums(arrays, &Vec::from_iter(extents.iter().map(|pages| &**pages.memory())))
    }

    fn inlet(&self) -> Arc<dyn Inlet> {
        self.extents.clone()
    }
}

impl WholeBytes for Arc<Pages> {
    fn fetch(&self) -> BoxFuture<'_, Result<Arc<Pages>>> {
        Box::pin(ready(Ok(self.clone())))
    }
}

/// [`for_each_on_threads`] at a lower priority, for as long as the threads get enough of their share of a core. That takes
/// threads of its own, since only a privileged one could have its priority back.
fn for_each_giving_way<T: Send>(
    (threads, core_share): (usize, f64),
    items: impl Iterator<Item = T> + Send,
    work: impl Fn(T) -> Result<()> + Sync,
) -> Result<()> {
    let (mut items, began) = (items.peekable(), Instant::now());
    let has_share = || began.elapsed() < FIRST_TURN + thread_cpu_time().mul_f64(MAX_SLOWDOWN / core_share);
    let lowered = || {
        try_thread_niceness(thread_niceness() + COMPARE_NICENESS);
        for_each_on_threads(threads, from_fn(|| items.next_if(|_| has_share())).fuse(), &work)
    };
    thread::scope(|scope| match thread::Builder::new().spawn_scoped(scope, lowered) {
        Ok(thread) => thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)),
        Err(_) => Ok(()),
    })?;
    let threads = if items.peek().is_some() { threads } else { 1 };
    for_each_on_threads(threads, items, work)
}

/// Works through `items` in their order, on this thread and `threads - 1` others.
pub(super) fn for_each_on_threads<T>(
    threads: usize,
    items: impl Iterator<Item = T> + Send,
    work: impl Fn(T) -> Result<()> + Sync,
) -> Result<()> {
    let items = Mutex::new(items);
    let run = || from_fn(|| items.lock().next()).try_for_each(&work);
    thread::scope(|scope| {
        // If the system has no more threads to give, the others do their share.
        let helpers: Vec<_> =
            (1..threads).filter_map(|_| thread::Builder::new().spawn_scoped(scope, run).ok()).collect();
        run()?;
        helpers
            .into_iter()
            .try_for_each(|helper| helper.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
    })
}

#[cfg(test)]
mod tests {
    use reshard_base::Error;

    use super::*;

    #[test]
    fn ranks_share_their_hosts_cores() {
        let threads = |mib: u64, ranks: u64, cores| threads_for(mib << 20, (ranks * mib) << 20, cores).0;
        assert_eq!([4, 16, 64, 256].map(|cores| threads(520, 8, cores)), [1, 2, 8, 8]);
        assert_eq!([0, 100, 256, 1 << 20].map(|mib| threads(mib, 1, 32)), [1, 1, 4, MAX_THREADS]);
        assert_eq!([2, 8].map(|pinned_to| threads(2048, 8, pinned_to)), [2, 4]);
        assert_eq!([4, 8, 64].map(|cores| threads_for(520 << 20, 4160 << 20, cores).1), [0.5, 1.0, 1.0]);
    }

    #[test]
    fn work_gives_way_only_while_it_gets_a_core_and_its_caller_never_does() {
        let (usual, seen) = (thread_niceness(), Mutex::new(Vec::new()));
        let lowered = (usual + COMPARE_NICENESS).min(19);
        let starve = |item| {
            seen.lock().push((item, thread_niceness()));
            thread::sleep(2 * FIRST_TURN);
            Ok(())
        };
        for_each_giving_way((1, 1e-12), 0..2, starve).unwrap();
        for_each_giving_way((1, 1.0), 2..5, starve).unwrap();
        let seen = seen.into_inner();
        // On a busy machine the first turn may be too late already.
        assert_eq!(seen, [(0, lowered), (1, lowered), (2, seen[2].1), (3, usual), (4, usual)]);
        assert_eq!(thread_niceness(), usual);
    }

    #[test]
    fn threads_do_each_item_once_and_report_a_failure() {
        let mut counts = [0; 100];
        let count = |count: &mut u8| {
            *count += 1;
            Ok(())
        };
        for_each_on_threads(4, counts.iter_mut(), count).unwrap();
        assert_eq!(counts, [1; 100]);
        let fail_one = |item| if item == 50 { Err(Error::full("no room")) } else { Ok(()) };
        assert_eq!(for_each_on_threads(4, 0..100, fail_one), Err(Error::full("no room")));
    }
}
