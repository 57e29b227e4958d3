//! Waiting for the other ranks of a launch, and naming those that keep it waiting.

use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use reshard_base::Result;
use reshard_wire::{
    list_ranks,
    message::{CatalogRequest, CatalogResponse},
};
use tokio::time::{Instant, timeout as after};

use super::{
    fate::{Fate, Outcome},
    saves::Save,
    seat::Seat,
    steps::Given,
};
use crate::Store;

/// How long a call that has timed out waits to learn which ranks are to blame.
const BLAME_WITHIN: Duration = Duration::from_millis(500);
const AWAITING_COMMIT: &str = "waiting for a commit, which may still happen: wait again";
const AWAITING_SAVE: &str = "waiting for a committed version to be saved, which may still happen: wait again";

/// A rank's launch, and the way to ask about it.
#[derive(Clone)]
pub(super) struct Launch {
    pub store: Store,
    pub model: String,
    pub seat: Arc<Seat>,
}

impl Launch {
    /// Gives `work` a deadline, and names the ranks that held it up. `what` completes "timed out ...".
    pub async fn within<T>(
        &self,
        timeout: Duration,
        what: &str,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let mut work = std::pin::pin!(work);
        if let Ok(result) = after(timeout, &mut work).await {
            return result;
        }
        let request = CatalogRequest::Awaited { model: self.model.clone(), launch: self.seat.launch };
        let blame = match self.store.ask(request, BLAME_WITHIN).await {
            Ok(CatalogResponse::Numbers(ranks)) if !ranks.is_empty() => {
                let ranks: Vec<_> = ranks.into_iter().map(|rank| rank as u32).collect();
                format!("; the launch is waiting for {}", list_ranks(&ranks))
            }
            _ => String::new(),
        };
        Err(self.store.session().timed_out(timeout, &format!("{what}{blame}")))
    }
}

/// A publish on its way to becoming a version.
#[derive(Clone)]
pub struct Commit {
    pub(super) launch: Launch,
    pub(super) given: Option<Given>,
    pub(super) fate: Arc<Fate>,
}

impl Commit {
    /// Whether [`Self::finish_unless_given_up`] has nothing to wait for or to tell.
    pub fn is_accounted_for(&self) -> bool {
        let fate = &self.fate;
        !fate.is_pending()
            && (fate.is_committed() || fate.seen.get().is_some() || fate.is_given_up())
            && fate.saves.outstanding().is_empty()
    }

    /// Waits until it and its writer's earlier versions are saved. It returns no failure that a caller has seen already.
    pub async fn finish(&self, timeout: Duration) -> Result<()> {
        let began = Instant::now();
        if self.fate.seen.get().is_none() {
            self.committed(timeout).await?;
        }
        self.all_saved(began, timeout).await
    }

    /// Like [`Self::finish`], but it passes over a failure from which the job has recovered with new writers: one for which
    /// some rank has had an error, or of a publish that some rank never made.
    pub async fn finish_unless_given_up(&self, timeout: Duration) -> Result<()> {
        if !self.fate.is_given_up() {
            return self.finish(timeout).await;
        }
        let began = Instant::now();
        self.launch.within(timeout, AWAITING_COMMIT, async { Ok(self.fate.outcome().await) }).await?;
        self.all_saved(began, timeout).await
    }

    async fn all_saved(&self, began: Instant, timeout: Duration) -> Result<()> {
        let (session, saves) = (self.launch.store.session(), self.fate.saves.outstanding());
        let all = join_all(saves.iter().map(|save| self.fate.saves.settled(session, save)));
        let settled = after(timeout.saturating_sub(began.elapsed()), all).await;
        settled.map_err(|_| session.timed_out(timeout, AWAITING_SAVE))?;
        // The first failure stands for all.
        Vec::from_iter(saves.iter().map(|save| save.tell())).into_iter().collect()
    }

    /// Returns the version's number once it is saved. After a timeout the outcome is unknown: wait again.
    ///
    /// A publish that was skipped, to let this rank catch up, gives `Conflict`. A version that was committed and can't be
    /// saved gives `Lost`. Both leave the writer open.
    pub async fn wait(&self, timeout: Duration) -> Result<u64> {
        let (began, session) = (Instant::now(), self.launch.store.session());
        self.fate.saves.note_wait(self.fate.is_committed());
        let save = self.committed(timeout).await?;
        self.tell(true);
        self.fate.progress.lock().begin_wait(self.fate.number);
        let settled =
            after(timeout.saturating_sub(began.elapsed()), self.fate.saves.settled(session, &save)).await;
        settled.map_err(|_| session.timed_out(timeout, AWAITING_SAVE))?;
        save.tell()?;
        self.fate.progress.lock().end_wait(self.fate.number);
        self.tell(false);
        Ok(save.version)
    }

    /// Like [`Self::wait`], but returns as soon as readers can have the version. It may still be lost then.
    pub async fn wait_committed(&self, timeout: Duration) -> Result<u64> {
        Ok(self.committed(timeout).await?.version)
    }

    async fn committed(&self, timeout: Duration) -> Result<Arc<Save>> {
        self.tell(true);
        match self.settle(timeout).await? {
            Outcome::Committed(save) => {
                self.tell(false);
                Ok(save)
            }
            Outcome::Skipped(error) => {
                _ = self.fate.seen.set(());
                self.fate.progress.lock().tell_of_skip(self.fate.number);
                Err(error)
            }
            Outcome::Failed(error) => Err(error),
        }
    }

    /// Notes what the caller knows of this publish, and so whether it may give its step again.
    pub(super) fn tell(&self, has_failed: bool) {
        self.given.inspect(|given| self.launch.seat.steps.lock().tell(*given, has_failed));
    }

    /// Waits for the outcome on the caller's behalf. Only a timeout is an error.
    pub(super) async fn settle(&self, timeout: Duration) -> Result<Outcome> {
        self.fate.progress.lock().begin_wait(self.fate.number);
        let outcome =
            self.launch.within(timeout, AWAITING_COMMIT, async { Ok(self.fate.outcome().await) }).await?;
        match outcome {
            Outcome::Committed(_) | Outcome::Skipped(_) => {
                self.fate.progress.lock().end_wait(self.fate.number)
            }
            Outcome::Failed(_) => _ = self.fate.seen.set(()),
        }
        Ok(outcome)
    }
}
