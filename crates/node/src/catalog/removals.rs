//! Acknowledging a removal only once no poll can return its version. See `journal/polls-and-removals.md`.

use reshard_base::timing::{LEADER_TICK, PRESENCE_TRUSTED_FOR};
use reshard_catalog::Catalog;
use tokio::time::{Instant, sleep};

/// The removal of a version, or of all of a model's.
pub(super) struct Removal {
    pub model: String,
    pub version: Option<u64>,
}

impl Removal {
    /// Whether a reader may have staged what was removed.
    pub fn is_held(&self, catalog: &Catalog) -> bool {
        let mut holds = catalog.holds.values();
        holds.any(|hold| hold.model == self.model && self.version.is_none_or(|it| it == hold.version))
    }
}

/// Waits after a removal until its versions' holds have ended, or no reader trusts an earlier answer.
pub(super) async fn outwait_polls(is_held: impl Fn() -> bool) {
    let began = Instant::now();
    while began.elapsed() <= PRESENCE_TRUSTED_FOR + LEADER_TICK && is_held() {
        sleep(LEADER_TICK).await;
    }
}
