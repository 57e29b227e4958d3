//! Where one staging's bytes came from, for operators.

use std::{cmp::Reverse, collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use reshard_wire::{MAX_SOURCES, SourceKey, SourceShare, StagingReport, StagingState};
use tokio::time::Instant;

#[derive(Default)]
struct Counts {
    first_pull: Option<Instant>,
    staged_bytes: u64,
    store_bytes: u64,
    relay_bytes: u64,
    /// Each source's bytes, and its pulls that haven't delivered.
    sources: BTreeMap<SourceKey, (u64, u32)>,
}

/// Counts one staging's pulls. Keeping it doesn't keep the buffer.
#[derive(Clone, Default)]
pub struct Tally(Arc<Mutex<Counts>>);

impl Tally {
    /// What several transfers have counted so far.
    pub fn sum<'a>(tallies: impl Iterator<Item = &'a Self>) -> Self {
        let mut sum = Counts::default();
        for counts in tallies.map(|tally| tally.0.lock()) {
            sum.first_pull = sum.first_pull.into_iter().chain(counts.first_pull).min();
            sum.staged_bytes += counts.staged_bytes;
            sum.store_bytes += counts.store_bytes;
            sum.relay_bytes += counts.relay_bytes;
            for (key, (bytes, pulls)) in &counts.sources {
                let source = sum.sources.entry(*key).or_default();
                *source = (source.0 + bytes, source.1 + pulls);
            }
        }
        Self(Arc::new(Mutex::new(sum)))
    }

    /// Whether both count the same transfer.
    pub fn is(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }

    pub(super) fn asked(&self, address: &str) {
        let mut counts = self.0.lock();
        counts.first_pull.get_or_insert_with(Instant::now);
        counts.sources.entry(SourceKey::of(address)).or_default().1 += 1;
    }

    /// Counts `sent` bytes that have come, and that stand for `staged` bytes of the demand.
    pub(super) fn received(&self, address: &str, is_store: bool, sent: u64, staged: u64) {
        let counts = &mut *self.0.lock();
        counts.staged_bytes += staged;
        *if is_store { &mut counts.store_bytes } else { &mut counts.relay_bytes } += sent;
        counts.sources.entry(SourceKey::of(address)).or_default().0 += sent;
    }

    /// Follows [`Self::asked`], when all of the request's parcels have come.
    pub(super) fn answered(&self, address: &str) {
        self.0.lock().sources.entry(SourceKey::of(address)).or_default().1 -= 1;
    }

    /// The report for readers that asked for `needed_bytes` at `asked`, and have waited for `wait`.
    pub fn report(
        &self,
        state: StagingState,
        asked: Instant,
        wait: Duration,
        needed_bytes: u64,
    ) -> StagingReport {
        let counts = self.0.lock();
        // Until the end, a pull that hasn't delivered may just be on its way.
        let sources = counts.sources.iter().filter(|_| state != StagingState::Waiting);
        let mut sources: Vec<_> =
            sources.map(|(&key, &(bytes, failed))| SourceShare { key, bytes, failed }).collect();
        let failed_pulls = sources.iter().map(|source| u64::from(source.failed)).sum();
        sources.sort_unstable_by_key(|source| Reverse((source.failed, source.bytes)));
        sources.truncate(MAX_SOURCES);
        StagingReport {
            state,
            ahead_ms: asked.duration_since(counts.first_pull.unwrap_or(asked)).as_millis() as u64,
            wait_ms: wait.as_millis() as u64,
            needed_bytes,
            staged_bytes: counts.staged_bytes.min(needed_bytes),
            store_bytes: counts.store_bytes,
            relay_bytes: counts.relay_bytes,
            failed_pulls,
            sources,
        }
    }
}
