//! Waiting for the other ranks of a launch, and naming those that keep it waiting.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use futures::future::join_all;
use parking_lot::Mutex;
use reshard_base::{Error, Result};
use reshard_proto::{
    list_ranks,
    message::{CatalogRequest, CatalogResponse},
};
use tokio::{
    sync::watch,
    time::{Instant, timeout as after},
};

use super::{
    progress::Progress,
    rank::Rank,
    saves::{Save, Saves},
    seat::Seat,
    steps::Given,
};
use crate::Store;

/// How long a call that has timed out waits to learn which ranks are to blame.
const BLAME_WITHIN: Duration = Duration::from_millis(500);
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

/// What became of a publish.
#[derive(Clone)]
pub(super) enum Outcome {
    Committed(Arc<Save>),
    /// The rank was behind the others. The group goes on.
    Skipped(Error),
    Failed(Error),
}

/// A publish on its way to becoming a version.
#[derive(Clone)]
pub struct Commit {
    launch: Launch,
    progress: Arc<Mutex<Progress>>,
    saves: Arc<Saves>,
    given: Option<Given>,
    /// Which of the writer's publishes it is, from 1.
    number: u64,
    outcome: watch::Receiver<Option<Outcome>>,
    /// Set once a caller has been told of a failure.
    seen: Arc<OnceLock<()>>,
}

impl Commit {
    pub(super) fn new(
        launch: Launch,
        rank: &Rank,
        given: Option<Given>,
        number: u64,
        outcome: watch::Receiver<Option<Outcome>>,
    ) -> Self {
        let (progress, saves) = (rank.progress.clone(), rank.saves.clone());
        Self { launch, progress, saves, given, number, outcome, seen: Arc::default() }
    }

    pub(super) fn is_pending(&self) -> bool {
        self.outcome.borrow().is_none() && self.outcome.has_changed().is_ok()
    }

    /// Whether it and its writer's earlier versions are saved, or a caller has been told why they aren't.
    pub fn is_accounted_for(&self) -> bool {
        let is_committed = matches!(*self.outcome.borrow(), Some(Outcome::Committed(_)));
        (is_committed || self.seen.get().is_some()) && self.saves.outstanding().is_empty()
    }

    /// Whether its writer's caller has met any failure, such as a wait for this commit that timed out.
    pub fn has_troubled_caller(&self) -> bool {
        self.progress.lock().has_failed()
    }

    /// Waits until it and its writer's earlier versions are saved. It returns no failure that a caller has seen already.
    pub async fn finish(&self, timeout: Duration) -> Result<()> {
        let began = Instant::now();
        if self.seen.get().is_none() {
            self.committed(timeout).await?;
        }
        let (session, saves) = (self.launch.store.session(), self.saves.outstanding());
        let all = join_all(saves.iter().map(|save| self.saves.settled(session, save)));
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
        let save = self.committed(timeout).await?;
        self.tell(true);
        self.progress.lock().begin_wait(self.number);
        let settled =
            after(timeout.saturating_sub(began.elapsed()), self.saves.settled(session, &save)).await;
        settled.map_err(|_| session.timed_out(timeout, AWAITING_SAVE))?;
        save.tell()?;
        self.progress.lock().end_wait(self.number);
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
                _ = self.seen.set(());
                self.progress.lock().tell_of_skip(self.number);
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
        let what = "waiting for a commit, which may still happen: wait again";
        self.progress.lock().begin_wait(self.number);
        let outcome = self.launch.within(timeout, what, async { Ok(self.outcome().await) }).await?;
        match outcome {
            Outcome::Committed(_) | Outcome::Skipped(_) => self.progress.lock().end_wait(self.number),
            Outcome::Failed(_) => _ = self.seen.set(()),
        }
        Ok(outcome)
    }

    pub(super) async fn outcome(&self) -> Outcome {
        let outcome =
            self.outcome.clone().wait_for(Option::is_some).await.ok().and_then(|outcome| outcome.clone());
        outcome.unwrap_or_else(|| {
            Outcome::Failed(Error::timeout("the client stopped before the commit's outcome was known"))
        })
    }
}
