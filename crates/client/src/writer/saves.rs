//! A rank's versions, from their commit until its caller knows whether they were saved.

use std::sync::{
    Arc, Once, OnceLock,
    atomic::{AtomicU8, Ordering::Relaxed},
};

use parking_lot::Mutex;
use reshard_base::{ErrorKind, Result};
use reshard_session::Session;
use reshard_wire::{
    PublishId,
    limits::SAVED_AT_ONCE_AFTER_A_WAIT,
    message::{CatalogRequest, SaveQuery, Trail},
};
use tokio::sync::watch;

/// A committed version.
pub(super) struct Save {
    pub version: u64,
    publish: PublishId,
    verdict: Verdict,
    outcome: watch::Receiver<Option<Result<()>>>,
    asked: Once,
    /// Set once a caller has been told of a failure.
    seen: OnceLock<()>,
}

impl Save {
    /// Gives the caller the outcome, after [`Saves::settled`].
    pub fn tell(&self) -> Result<()> {
        self.outcome.borrow().clone().expect("it has settled").inspect_err(|_| _ = self.seen.set(()))
    }

    fn is_accounted_for(&self) -> bool {
        self.seen.get().is_some() || matches!(*self.outcome.borrow(), Some(Ok(())))
    }
}

/// Where the news of a version goes.
#[derive(Clone)]
struct Verdict {
    outcome: watch::Sender<Option<Result<()>>>,
    warns: bool,
}

impl Verdict {
    fn give(&self, news: Result<()>) {
        self.outcome.send_modify(|outcome| {
            outcome.get_or_insert_with(|| {
                news.map_err(|error| match error.kind {
                    ErrorKind::Lost => {
                        self.warns.then(|| tracing::warn!("{error}"));
                        error
                    }
                    _ => error
                        .context("the publish has committed, but this rank can't tell whether it was saved"),
                })
            });
        });
    }
}

/// The versions that aren't known to be saved, and those whose loss no caller has been told of.
pub(super) struct Saves {
    model: String,
    /// The first rank warns of each loss, since its caller may wait only for commits.
    warns: bool,
    open: Mutex<Vec<Arc<Save>>>,
    /// What the next receipt asks for: so many publishes are saved at once.
    awaited_publishes: AtomicU8,
}

impl Saves {
    pub fn new(model: &str, rank: u32) -> Arc<Self> {
        Arc::new(Self {
            model: model.to_owned(),
            warns: rank == 0,
            open: Mutex::default(),
            awaited_publishes: 0.into(),
        })
    }

    /// Notes that the caller begins to wait for a version's saving. One that comes only after the commit may well do so
    /// again, and shouldn't find that no pass has begun.
    pub fn note_wait(&self, is_committed: bool) {
        self.awaited_publishes.fetch_max(if is_committed { SAVED_AT_ONCE_AFTER_A_WAIT } else { 1 }, Relaxed);
    }

    /// How many publishes the waits since the last call ask to have saved at once.
    pub fn take_awaited(&self) -> u8 {
        self.awaited_publishes.swap(0, Relaxed)
    }

    /// Follows a new version, and takes the news that came with its commit.
    pub fn add(&self, version: u64, publish: PublishId, trail: &Trail) -> Arc<Save> {
        let (sender, outcome) = watch::channel(None);
        let verdict = Verdict { outcome: sender, warns: self.warns };
        let new =
            Arc::new(Save { version, publish, verdict, outcome, asked: Once::new(), seen: OnceLock::new() });
        let mut open = self.open.lock();
        open.push(new.clone());
        for save in open.iter() {
            if let Some(outcome) = trail.outcome(save.version, save.publish) {
                save.verdict.give(outcome.map_err(|loss| loss.error(&self.model)));
            }
        }
        open.retain(|save| !save.is_accounted_for());
        new
    }

    /// Returns once a version is saved or lost. The question outlasts this call, so a loop of short waits gets its answer.
    ///
    /// Nothing is asked before a caller waits, since the leader hurries repair for a version that is waited for.
    pub async fn settled(&self, session: &Arc<Session>, save: &Save) {
        self.follow(session, save);
        _ = save.outcome.clone().wait_for(Option::is_some).await;
    }

    /// Asks for a version's outcome in the background.
    pub fn follow(&self, session: &Arc<Session>, save: &Save) {
        if save.outcome.borrow().is_none() {
            save.asked.call_once(|| self.ask(session.clone(), save));
        }
    }

    /// Those that `close` must wait for, or tell of.
    pub fn outstanding(&self) -> Vec<Arc<Save>> {
        self.open.lock().iter().filter(|save| !save.is_accounted_for()).cloned().collect()
    }

    fn ask(&self, session: Arc<Session>, save: &Save) {
        let query = SaveQuery::new(self.model.clone(), save.version, Some(save.publish));
        let (request, verdict) = (CatalogRequest::AwaitSaved(query), save.verdict.clone());
        session.environment.clone().spawn(async move {
            tokio::select! {
                biased;
                answer = session.call(&request) => verdict.give(answer.map(drop)),
                () = verdict.outcome.closed() => {}
            }
        });
    }
}
