//! Keeping the spare files and buffers that the next publishes need.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use reshard_base::Result;

use super::{Cache, PUBLISHES_CACHED};
use crate::chains::Part;

/// How long a freed file is kept beyond those that the next publish needs. Frees come with heartbeats, so a
/// group that publishes more often than that needs several at once.
const SURPLUS_LASTS: Duration = Duration::from_secs(2);

/// The most spare files, and buffers, for groups that have published once. Their next versions may be deltas.
const SPECULATIVE_BYTES: usize = 256 << 20;
/// How many buffers for compaction and repair are kept while a group may publish.
const READ_BUFFERS_KEPT: usize = 2;

/// How many spares of each length are wanted.
#[derive(Default)]
struct Wanted(BTreeMap<usize, usize>);

impl Wanted {
    fn add(&mut self, len: usize) {
        *self.0.entry(len).or_default() += 1;
    }

    /// Crosses one off, if any of this length is wanted.
    fn take(&mut self, len: usize) -> bool {
        let Some(count @ 1..) = self.0.get_mut(&len) else { return false };
        *count -= 1;
        true
    }

    fn lens(&self) -> impl Iterator<Item = usize> {
        self.0.iter().flat_map(|(len, count)| std::iter::repeat_n(*len, *count))
    }
}

impl Cache {
    /// After each heartbeat, frees the spares that no open group will use and prepares those that one will.
    pub(crate) async fn keep_spares(self: Arc<Self>) {
        let mut open_groups = self.chains.open_groups.subscribe();
        while open_groups.changed().await.is_ok() {
            let groups = open_groups.borrow_and_update().clone();
            // A full budget only means that the next publish finds no spare.
            _ = self.blocking(move |part| part.match_spares(&groups)).await;
        }
    }

    fn match_spares(&self, groups: &BTreeSet<u64>) -> Result<()> {
        self.unload_idle();
        self.chains.files.deltas.keep_spares(|_| false);
        (self.chains.traffic.quiet_for() > SURPLUS_LASTS).then(|| self.chains.files.trim_buffers());
        let (mut buffers, mut files) = self.wanted_spares(groups);
        let lacking = self.memory_lacking();
        if lacking > 0 {
            self.shrink_cache(lacking);
            buffers = Wanted::default();
        }
        self.pool.keep_spares(|len| buffers.take(len));
        let mut deltas = self.wanted_for_deltas(groups);
        self.reading.keep_spares(if deltas.0.is_empty() && self.chains.traffic.is_idle() {
            0
        } else {
            READ_BUFFERS_KEPT
        });
        self.delta_pool.keep_spares(|len| deltas.take(len));
        self.chains
            .files
            .keep_spares(|len, age| files.take(len) || (age < SURPLUS_LASTS && files.0.contains_key(&len)));
        buffers
            .lens()
            .take_while(|_| self.chains.traffic.is_idle() && self.memory_lacking() == 0)
            .try_for_each(|len| self.pool.prepare(len).map(|touch| touch()))?;
        files
            .lens()
            .take_while(|_| self.chains.traffic.is_idle())
            .try_for_each(|len| self.chains.files.prepare(len))
    }

    /// No more buffers than those in which open groups' deltas are cached.
    fn wanted_for_deltas(&self, groups: &BTreeSet<u64>) -> Wanted {
        let mut wanted = Wanted::default();
        for copy in self.chains.copies().iter().filter(|copy| groups.contains(&copy.seal.id.publish.group)) {
            copy.delta.lock().as_ref().inspect(|delta| wanted.add(delta.capacity()));
        }
        wanted
    }

    /// A group's next publish will bring the same extents whole as its newest did.
    fn wanted_spares(&self, groups: &BTreeSet<u64>) -> (Wanted, Wanted) {
        let copies: Vec<_> = {
            let index = self.chains.index.lock();
            let open =
                index.listed().filter(|id| groups.contains(&id.publish.group) && !id.publish.is_origin());
            // An extent that was compacted came as a delta.
            open.filter_map(|id| index.sound(id).next_back()).cloned().collect()
        };
        let mut extents = BTreeMap::new();
        let mut newest = BTreeMap::new();
        for copy in copies {
            let (id, on_disk) = (copy.seal.id, copy.file.get().is_some());
            newest.insert(id.publish.group, id.publish.sequence);
            let (last, cached) = extents.entry((id.publish.group, id.index)).or_insert((copy.clone(), 0));
            *cached += u64::from(on_disk && copy.memory.lock().is_some());
            *last = copy;
        }
        let (mut buffers, mut files) = (Wanted::default(), Wanted::default());
        let mut speculative_bytes = 0;
        for (last, cached) in extents.into_values().filter(|(last, _)| last.link.is_none()) {
            let (publish, len) = (last.seal.id.publish, last.seal.len as usize);
            if publish.sequence == 0 {
                speculative_bytes += len;
            }
            // The newest publish may be only half here, so the one before counts too.
            let is_recent = publish.sequence.saturating_add(1) >= newest[&publish.group];
            if is_recent && (publish.sequence > 0 || speculative_bytes <= SPECULATIVE_BYTES) {
                (cached < PUBLISHES_CACHED).then(|| buffers.add(len));
                last.file.get().inspect(|file| files.add(file.body_len()));
            }
        }
        (buffers, files)
    }
}
