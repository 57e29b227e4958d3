//! A store's background work: keeping the spares that the next publishes need, and scrubbing the disk.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::{Duration, Instant},
};

use reshard_base::Result;
use tokio::time::sleep;

use super::{Store, receive::PUBLISHES_CACHED};

/// How long the store must have been idle for background work to run.
const LULL: Duration = Duration::from_millis(150);
/// How long a freed file is kept beyond those that the next publish needs. Frees come with heartbeats, so a
/// group that publishes more often than that needs several at once.
const SURPLUS_LASTS: Duration = Duration::from_secs(2);
/// How long after it was written a copy is first scrubbed. Each later gap is twice the last.
const FIRST_SCRUB_AFTER: Duration = Duration::from_secs(30);
/// The longest gap between scrubs of one copy.
const MAX_SCRUB_GAP: Duration = Duration::from_secs(6 * 3600);
/// How fast the scrub reads.
const SCRUB_BYTES_PER_S: f64 = 64e6;
/// How long the scrub gives way to live traffic, for each copy.
const SCRUB_YIELDS_FOR: Duration = Duration::from_secs(1);
/// How often it looks for copies that are due.
const SCRUB_POLL: Duration = Duration::from_secs(1);

/// When a copy is scrubbed next.
pub(super) struct Scrub {
    due: Instant,
    gap: Duration,
}

impl Scrub {
    /// A copy that was found on the disk is due at once.
    pub fn new(just_written: bool) -> Self {
        let wait = if just_written { FIRST_SCRUB_AFTER } else { Duration::ZERO };
        Self { due: Instant::now() + wait, gap: FIRST_SCRUB_AFTER }
    }

    fn take_if_due(&mut self) -> bool {
        let due = self.due <= Instant::now();
        if due {
            self.gap = (2 * self.gap).min(MAX_SCRUB_GAP);
            self.due = Instant::now() + self.gap;
        }
        due
    }
}

/// How many spares of each length are wanted.
#[derive(Default)]
struct Wanted(BTreeMap<usize, usize>);

impl Wanted {
    fn add(&mut self, len: usize) {
        *self.0.entry(len).or_default() += 1;
    }

    /// Crosses one off, if any of this length is wanted.
    fn take(&mut self, len: usize) -> bool {
        self.0.get_mut(&len).filter(|count| **count > 0).map(|count| *count -= 1).is_some()
    }

    fn lens(&self) -> impl Iterator<Item = usize> {
        self.0.iter().flat_map(|(len, count)| std::iter::repeat_n(*len, *count))
    }
}

impl Store {
    /// Waits until the store is idle, but no longer than `at_most`.
    pub(super) async fn lull(&self, at_most: Duration) {
        let began = Instant::now();
        while !self.is_idle() && began.elapsed() < at_most {
            sleep(LULL / 2).await;
        }
    }

    fn is_idle(&self) -> bool {
        self.last_busy.lock().elapsed() >= LULL
    }

    /// After each heartbeat, frees the spares that no open group will use and prepares those that one will.
    pub(super) async fn keep_spares(self: Arc<Self>) {
        let mut open_groups = self.open_groups.subscribe();
        while open_groups.changed().await.is_ok() {
            let groups = open_groups.borrow_and_update().clone();
            // A full budget only means that the next publish finds no spare.
            _ = self.blocking(move |store| store.match_spares(&groups)).await;
        }
    }

    fn match_spares(&self, groups: &BTreeSet<u64>) -> Result<()> {
        self.unload_idle();
        let (mut buffers, mut files) = self.wanted_spares(groups);
        self.pool.keep_spares(|len| buffers.take(len));
        self.files
            .keep_spares(|len, age| files.take(len) || (age < SURPLUS_LASTS && files.0.contains_key(&len)));
        buffers
            .lens()
            .take_while(|_| self.is_idle())
            .try_for_each(|len| self.pool.prepare(len).map(|touch| touch()))?;
        files.lens().take_while(|_| self.is_idle()).try_for_each(|len| self.files.prepare(len))
    }

    /// A group's next publish will bring the same extents as its newest did.
    fn wanted_spares(&self, groups: &BTreeSet<u64>) -> (Wanted, Wanted) {
        let mut extents = BTreeMap::new();
        let mut newest = BTreeMap::new();
        for copy in self.copies().into_iter().filter(|copy| groups.contains(&copy.seal.id.publish.group)) {
            let (id, on_disk) = (copy.seal.id, copy.file.get().is_some());
            newest.insert(id.publish.group, id.publish.sequence);
            let (last, cached) = extents.entry((id.publish.group, id.index)).or_insert((copy.clone(), 0));
            *cached += u64::from(on_disk && copy.memory.lock().is_some());
            *last = copy;
        }
        let (mut buffers, mut files) = (Wanted::default(), Wanted::default());
        for (last, cached) in extents.into_values() {
            let publish = last.seal.id.publish;
            // The newest publish may be only half here, so the one before counts too.
            if publish.sequence.saturating_add(1) >= newest[&publish.group] {
                (cached < PUBLISHES_CACHED).then(|| buffers.add(last.seal.len as usize));
                last.file.get().inspect(|_| files.add(last.seal.len as usize));
            }
        }
        (buffers, files)
    }

    /// Reads every file back from the disk now and then, so that damage is repaired before it is needed.
    pub(super) async fn scrub(self: Arc<Self>) {
        loop {
            sleep(SCRUB_POLL).await;
            let on_disk = self.copies().into_iter().filter(|copy| copy.file.get().is_some());
            let due = on_disk.filter(|copy| copy.scrub.lock().take_if_due());
            // Weak, so that a long pass doesn't keep deleted extents.
            for copy in due.map(|copy| Arc::downgrade(&copy)).collect::<Vec<_>>() {
                self.lull(SCRUB_YIELDS_FOR).await;
                let Some(copy) = copy.upgrade() else { continue };
                // A damaged copy is dropped and logged where it is found.
                _ = self.verify(&copy).await;
                let pause = Duration::from_secs_f64(f64::from(copy.seal.len) / SCRUB_BYTES_PER_S);
                drop(copy);
                sleep(pause).await;
            }
        }
    }
}
