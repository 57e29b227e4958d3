//! Waiting for the other ranks of a launch, and naming those that keep it waiting.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use reshard_base::{Error, Result};
use reshard_proto::{
    list_ranks,
    message::{CatalogRequest, CatalogResponse},
};
use tokio::{sync::watch, time::timeout as after};

use crate::Store;

/// How long a call that has timed out waits to learn which ranks are to blame.
const BLAME_WITHIN: Duration = Duration::from_millis(500);

/// A group, by the names that its users know.
#[derive(Clone)]
pub(super) struct Launch {
    pub store: Store,
    pub model: String,
    pub run: String,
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
        let request = CatalogRequest::Awaited { model: self.model.clone(), run: self.run.clone() };
        let blame = match self.store.ask(request, BLAME_WITHIN).await {
            Ok(CatalogResponse::Numbers(ranks)) if !ranks.is_empty() => {
                let ranks: Vec<_> = ranks.into_iter().map(|rank| rank as u32).collect();
                format!("; run {:?} is waiting for {}", self.run, list_ranks(&ranks))
            }
            _ => String::new(),
        };
        Err(self.store.engine().timed_out(timeout, &format!("{what}{blame}")))
    }
}

/// A publish on its way to becoming a version.
#[derive(Clone)]
pub struct Commit {
    launch: Launch,
    outcome: watch::Receiver<Option<Result<u64>>>,
    /// Set once a caller has been told of a failure.
    seen: Arc<OnceLock<()>>,
}

impl Commit {
    pub(super) fn new(launch: Launch, outcome: watch::Receiver<Option<Result<u64>>>) -> Self {
        Self { launch, outcome, seen: Arc::default() }
    }

    pub(super) fn failure_was_seen(&self) -> bool {
        self.seen.get().is_some()
    }

    /// Returns the version's number once it is saved. After a timeout the outcome is unknown: wait again.
    pub async fn wait(&self, timeout: Duration) -> Result<u64> {
        let what = "waiting for a commit, which may still happen: wait again";
        let outcome = self.launch.within(timeout, what, async { Ok(self.outcome().await) }).await?;
        outcome.inspect_err(|_| _ = self.seen.set(()))
    }

    pub(super) async fn outcome(&self) -> Result<u64> {
        let outcome =
            self.outcome.clone().wait_for(Option::is_some).await.ok().and_then(|outcome| outcome.clone());
        outcome.unwrap_or_else(|| {
            Err(Error::timeout("the client stopped before the commit's outcome was known"))
        })
    }
}
