//! How much the leader has yet to do. See `journal/many-hosts.md`.

use std::sync::Arc;

/// With more requests, proposals and barriers waiting than this, the leader is overloaded. They are about 0.1 s of its work.
const MAX_BACKLOG: usize = 1024;

/// Each clone counts as one piece of waiting work, until it is dropped.
#[derive(Clone, Default)]
pub(super) struct Backlog(Arc<()>);

impl Backlog {
    pub fn is_too_long(&self) -> bool {
        Arc::strong_count(&self.0) > MAX_BACKLOG
    }

    /// Counts `work` from now until it ends.
    pub fn count<F: Future>(&self, work: F) -> impl Future<Output = F::Output> + use<F> {
        let piece = self.clone();
        futures::FutureExt::inspect(work, move |_| drop(piece))
    }
}
