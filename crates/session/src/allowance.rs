//! How much a process spends on entropy coding: the rule that tells whether the link or the processor is the limit.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::Environment;

/// The plain bytes that a process codes or decodes in a second, for each of its cores. That takes about a third of
/// them. A link that carries more, over 2 Gbit/s for each core, is not the limit.
const CODED_BYTES_PER_CORE: f64 = 256e6;
/// How much of the allowance may be spent in advance.
const BURST: Duration = Duration::from_secs(1);

/// When all that has been coded so far is paid for.
#[derive(Default)]
struct PaidAt(Mutex<Option<Instant>>);

impl Environment {
    /// Whether this process has the cores to code or decode more bytes now.
    pub fn may_code(&self) -> bool {
        self.global::<PaidAt>().0.lock().is_none_or(|paid_at| paid_at < Instant::now() + BURST)
    }

    /// Counts plain bytes that this process codes or decodes.
    pub fn note_coded(&self, bytes: u64) {
        let cost = Duration::from_secs_f64(bytes as f64 / CODED_BYTES_PER_CORE / self.threads() as f64);
        let (paid_at, now) = (self.global::<PaidAt>(), Instant::now());
        let mut paid_at = paid_at.0.lock();
        *paid_at = Some(paid_at.unwrap_or(now).max(now) + cost);
    }
}
