//! What became of one publish, and how much of that its caller knows.

use std::sync::{Arc, Once, OnceLock};

use parking_lot::Mutex;
use reshard_base::Error;
use reshard_session::Session;
use reshard_wire::launch::Unanswered;
use tokio::sync::watch;

use super::{
    progress::Progress,
    saves::{Save, Saves},
};

/// What became of a publish.
#[derive(Clone)]
pub(super) enum Outcome {
    Committed(Arc<Save>),
    /// The rank was behind the others. The group goes on.
    Skipped(Error),
    Failed(Error),
}

/// It lasts while the publish is under way, or has a [`Commit`](super::Commit).
pub(super) struct Fate {
    pub progress: Arc<Mutex<Progress>>,
    pub saves: Arc<Saves>,
    /// Which of the writer's publishes it is, from 1.
    pub number: u64,
    name: Unanswered,
    outcome: watch::Receiver<Option<Outcome>>,
    /// Set once a caller has been told of a failure.
    pub seen: OnceLock<()>,
    /// Whether the job still expects a version of it. That is settled once the rank has opened another writer.
    is_expected: OnceLock<bool>,
    followed: Once,
}

impl Fate {
    pub fn new(
        progress: Arc<Mutex<Progress>>,
        saves: Arc<Saves>,
        number: u64,
        name: Unanswered,
        outcome: watch::Receiver<Option<Outcome>>,
    ) -> Arc<Self> {
        Arc::new(Self {
            progress,
            saves,
            number,
            name,
            outcome,
            seen: OnceLock::new(),
            is_expected: OnceLock::new(),
            followed: Once::new(),
        })
    }

    pub fn group(&self) -> u64 {
        self.name.group
    }

    pub fn is_pending(&self) -> bool {
        self.outcome.borrow().is_none() && self.outcome.has_changed().is_ok()
    }

    pub fn is_committed(&self) -> bool {
        matches!(*self.outcome.borrow(), Some(Outcome::Committed(_)))
    }

    pub async fn outcome(&self) -> Outcome {
        let outcome =
            self.outcome.clone().wait_for(Option::is_some).await.ok().and_then(|outcome| outcome.clone());
        outcome.unwrap_or_else(|| {
            Outcome::Failed(Error::timeout("the client stopped before the commit's outcome was known"))
        })
    }

    /// Whether the caller's last wait for it has ended with an error. A timeout counts only among several ranks, where it
    /// is how a rank learns that another is missing.
    fn has_troubled_caller(&self) -> bool {
        self.seen.get().is_some()
            || self.name.world_size > 1 && self.progress.lock().was_awaited_in_vain(self.number)
    }

    /// Its name, if it is no version though its caller has had no error for it.
    pub fn unanswered(&self) -> Option<Unanswered> {
        (!self.is_committed() && !self.has_troubled_caller()).then_some(self.name)
    }

    /// Notes that every rank has made this publish, and none has had an error for it.
    pub fn note_expected(&self) {
        _ = self.is_expected.set(true);
    }

    /// Notes that the job has gone on, which gives the publish up unless every rank expected it.
    pub fn note_overtaken(&self) {
        _ = self.is_expected.set(false);
    }

    /// Whether the job has recovered from its failure, if it has failed.
    pub fn is_given_up(&self) -> bool {
        self.is_expected.get() == Some(&false)
    }

    /// Notes that the rank is in a new group. No later commit brings news of the old one's versions, and the catalog
    /// doesn't keep that news for ever, so it is asked for now.
    pub fn note_new_group(self: &Arc<Self>, session: &Arc<Session>) {
        if self.has_troubled_caller() {
            self.note_overtaken();
        }
        let (fate, asker) = (self.clone(), session.clone());
        self.followed.call_once(|| {
            session.environment.spawn(async move {
                if let Outcome::Failed(error) = fate.outcome().await
                    && !fate.has_troubled_caller()
                {
                    tracing::warn!("an earlier writer's last publish has failed: {error}");
                }
                fate.saves.outstanding().iter().for_each(|save| fate.saves.follow(&asker, save));
            });
        });
    }
}
