//! Keeping the spare files and buffers that the next publishes need.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use reshard_base::Result;

use super::{Store, receive::PUBLISHES_CACHED};

/// How long a freed file is kept beyond those that the next publish needs. Frees come with heartbeats, so a
/// group that publishes more often than that needs several at once.
const SURPLUS_LASTS: Duration = Duration::from_secs(2);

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
            .take_while(|_| self.traffic.is_idle())
            .try_for_each(|len| self.pool.prepare(len).map(|touch| touch()))?;
        files.lens().take_while(|_| self.traffic.is_idle()).try_for_each(|len| self.files.prepare(len))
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
}
