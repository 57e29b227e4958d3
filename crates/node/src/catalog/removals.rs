//! Acknowledging a removal only once no poll can return its version. See `journal/polls-and-removals.md`.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use reshard_base::timing::{LEADER_TICK, PRESENCE_TRUSTED_FOR};
use reshard_catalog::Catalog;
use tokio::time::{Instant, sleep};

/// The removal of a version, or of all of a model's.
pub(super) struct Removal {
    pub model: String,
    pub version: Option<u64>,
}

impl Removal {
    fn covers(&self, model: &str, version: u64) -> bool {
        model == self.model && self.version.is_none_or(|it| it == version)
    }

    /// Whether a reader may have staged what was removed.
    pub fn is_held(&self, catalog: &Catalog) -> bool {
        catalog.holds.values().any(|hold| self.covers(&hold.model, hold.version))
    }
}

/// What polls have lately been told. They go by that even if their holds have been ended meanwhile.
#[derive(Default)]
pub(super) struct Polls {
    /// By model and version, until when.
    trusted: Mutex<BTreeMap<(String, u64), Instant>>,
    /// The same for whatever an earlier leader has said.
    all_trusted: Mutex<Option<Instant>>,
}

impl Polls {
    /// It must come before the catalog is read for the answer.
    pub fn note_question(&self, model: &str, version: u64) {
        let (now, mut trusted) = (Instant::now(), self.trusted.lock());
        if trusted.insert((model.to_owned(), version), now + PRESENCE_TRUSTED_FOR).is_none() {
            trusted.retain(|_, until| now <= *until);
        }
    }

    pub fn note_succession(&self) {
        *self.all_trusted.lock() = Some(Instant::now() + PRESENCE_TRUSTED_FOR);
    }

    /// Waits after a removal until no reader trusts an earlier answer. A hold is such an answer for as long as it lasts.
    pub async fn outwait(&self, removal: &Removal, is_held: impl Fn() -> bool) {
        let began = Instant::now();
        let asked =
            self.trusted.lock().iter().filter(|(it, _)| removal.covers(&it.0, it.1)).map(|it| *it.1).max();
        let trusted_until = asked.max(*self.all_trusted.lock());
        while began.elapsed() <= PRESENCE_TRUSTED_FOR + LEADER_TICK
            && (trusted_until.is_some_and(|until| Instant::now() <= until) || is_held())
        {
            sleep(LEADER_TICK).await;
        }
    }
}
