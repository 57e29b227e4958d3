//! Where one staging's bytes came from, for operators.

use std::{cmp::Reverse, collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use reshard_proto::{MAX_SOURCES, SourceKey, SourceShare, StagingReport, StagingState, pull::Kind};
use tokio::time::Instant;

use super::Staging;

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
    pub(super) fn asked(&self, address: &str) {
        let mut counts = self.0.lock();
        counts.first_pull.get_or_insert_with(Instant::now);
        counts.sources.entry(SourceKey::of(address)).or_default().1 += 1;
    }

    /// Follows [`Self::asked`], when `sent` bytes have come that stand for `staged` bytes of the demand.
    pub(super) fn received(&self, address: &str, kind: Kind, sent: u64, staged: u64) {
        let counts = &mut *self.0.lock();
        counts.staged_bytes += staged;
        *if kind == Kind::Store { &mut counts.store_bytes } else { &mut counts.relay_bytes } += sent;
        let (bytes, undelivered) = counts.sources.entry(SourceKey::of(address)).or_default();
        (*bytes, *undelivered) = (*bytes + sent, undelivered.saturating_sub(1));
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

impl Staging {
    /// Where its bytes have come from so far.
    pub fn tally(&self) -> &Tally {
        &self.slots.tally
    }
}
