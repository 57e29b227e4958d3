//! Staging a version over as many calls as it takes.
//!
//! A call that times out leaves its attempt running. The next call with the same selector waits for that attempt, and
//! then asks what the selector means now, since its answer must be no older than the call.

use std::{
    future::ready,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use parking_lot::{Mutex, Once};
use reshard_base::{Error, Result};
use reshard_proto::{PublishId, Relapse, Selector, VersionInfo};
use tokio::time::{Instant, timeout, timeout_at};

use super::{base::Standing, registration::Registration, source::Source, stage::Stage, supply::Supply};
use crate::{
    Held,
    errands::{Errand, Errands},
};

/// The least time that a call gets to confirm an earlier call's version, however short its timeout is.
const CONFIRMATION_PATIENCE: Duration = Duration::from_millis(500);
/// A confirmation that is later than this shows an outage, and not a slow catalog.
const LATEST_ANSWER: Duration = Duration::from_secs(5);

/// A reader that casts is warned if more than this share of a version has changed.
const MOSTLY_CHANGED: f64 = 0.5;
/// How many selectors a reader remembers whose attempts have given way.
const SELECTORS_SPARED: usize = 4;

/// What an attempt gave.
#[derive(Clone)]
enum Outcome {
    Staged(Arc<Stage>),
    Failed(Error),
    /// It took this long. The node has the version whole, and may use its room if another read needs it.
    LeftWithNode(Duration),
}

impl Outcome {
    fn keepable(self) -> Self {
        match self {
            Self::Staged(stage) if stage.is_only_a_loan() => Self::LeftWithNode(stage.meter.read().stage),
            other => other,
        }
    }
}

/// One reader's attempts to stage.
pub(super) struct Attempts {
    pub source: Arc<Source>,
    pub standing: Arc<Standing>,
    registration: Arc<Registration>,
    errands: Errands<Selector, Outcome>,
    /// What the selector meant when an attempt last turned out to be of no use, unless a call has ended since.
    missed: Mutex<Option<PublishId>>,
    /// How long a confirmation took that came after its call had ended. The next is given twice that.
    late_answer: Arc<Mutex<Duration>>,
    /// An attempt gives way to a call that asks for something else, but only once: these may be polled in turn.
    gave_way: Mutex<Vec<Selector>>,
    /// Each staged version has a clone.
    stages: Arc<()>,
    has_warned_of_cast: Arc<Once>,
}

impl Attempts {
    pub fn new(source: Source, standing: Standing, registration: Registration) -> Self {
        Self {
            source: Arc::new(source),
            standing: Arc::new(standing),
            registration: Arc::new(registration),
            errands: Errands::default(),
            missed: Mutex::default(),
            late_answer: Arc::default(),
            gave_way: Mutex::default(),
            stages: Arc::default(),
            has_warned_of_cast: Arc::new(Once::new()),
        }
    }

    /// Gives the staged version, with a fresh hold on it if an earlier call began it. `None` means that time ran out.
    pub async fn stage(
        &self,
        selector: &Selector,
        limit: Duration,
    ) -> Option<Result<(Arc<Stage>, Option<Held>)>> {
        let ended = self.resume_or_begin(selector, limit).await?;
        *self.missed.lock() = None;
        self.errands.forget(selector);
        Some(ended)
    }

    async fn resume_or_begin(
        &self,
        selector: &Selector,
        limit: Duration,
    ) -> Option<Result<(Arc<Stage>, Option<Held>)>> {
        let began = Instant::now();
        let left = |at_least: Duration| limit.saturating_sub(began.elapsed()).max(at_least);
        let (mut patience, mut spent) = (Duration::ZERO, Duration::ZERO);
        if let Some(earlier) = self.errands.resume(&self.source.session().environment, selector) {
            let outcome = timeout(limit, earlier).await.ok()?;
            let unconfirmed = self.finished(selector, outcome.clone());
            let to_hold = CONFIRMATION_PATIENCE.max(2 * std::mem::take(&mut *self.late_answer.lock()));
            let held = self.confirm(selector, left(to_hold)).await?;
            unconfirmed.stop();
            let held = match held {
                Ok(held) => held,
                Err(error) => return Some(Err(error)),
            };
            let meant = held.version().publish;
            let missed = self.missed.lock().replace(meant);
            if let Outcome::LeftWithNode(took) = outcome {
                spent = took;
            }
            // A revert has the same publish under another number, which the reader would go on to misreport.
            let is_meant =
                |staged: &VersionInfo| (staged.publish, staged.number) == (meant, held.version().number);
            patience = match outcome {
                Outcome::Staged(stage) if is_meant(&stage.hold.version) => {
                    return Some(Ok((stage, Some(held))));
                }
                Outcome::Failed(error) if missed == Some(meant) => return Some(Err(error)),
                // Versions come or go faster than short calls collect them, so only a longer call can return one.
                Outcome::Staged(stage) if missed.is_some() => 2 * stage.meter.read().stage + to_hold,
                Outcome::LeftWithNode(took) if missed.is_some() => 2 * took + to_hold,
                Outcome::LeftWithNode(_) => to_hold,
                _ => Duration::ZERO,
            };
        }
        match timeout(left(patience), self.begin(selector)).await.ok()? {
            Outcome::Staged(stage) => {
                stage.meter.add_staging(spent);
                Some(Ok((stage, None)))
            }
            Outcome::Failed(error) => Some(Err(error)),
            Outcome::LeftWithNode(_) => unreachable!("only an outcome that is kept is left with the node"),
        }
    }

    /// Asks what the selector means now. An answer that misses the `limit` still shows how long the next may take.
    async fn confirm(&self, selector: &Selector, limit: Duration) -> Option<Result<Held>> {
        let (store, model, selector) =
            (self.source.store.clone(), self.source.wanted.model.clone(), selector.clone());
        let mut answer = Box::pin(async move { Held::take(&store, &model, selector, true).await });
        let asked = Instant::now();
        if let Ok(held) = timeout(limit, &mut answer).await {
            return Some(held);
        }
        let late_answer = self.late_answer.clone();
        self.source.session().environment.spawn(async move {
            if let Ok(Ok(_)) = timeout_at(asked + LATEST_ANSWER, answer).await {
                *late_answer.lock() = asked.elapsed();
            }
        });
        None
    }

    /// Keeps a staged version for the next call with this selector.
    pub fn set_aside(&self, selector: &Selector, stage: Arc<Stage>) {
        drop(self.finished(selector, Outcome::Staged(stage)));
    }

    fn finished(&self, selector: &Selector, outcome: Outcome) -> Errand<Selector, Outcome> {
        self.errands.begin(
            &self.source.session().environment,
            selector.clone(),
            ready(outcome),
            Outcome::keepable,
        )
    }

    fn begin(&self, selector: &Selector) -> Errand<Selector, Outcome> {
        {
            let mut gave_way = self.gave_way.lock();
            let stopped = self.errands.stop_all_but(&gave_way);
            gave_way.splice(..0, stopped);
            gave_way.truncate(SELECTORS_SPARED);
        }
        let (source, standing, registration) =
            (self.source.clone(), self.standing.clone(), self.registration.clone());
        let (key, selector) = (selector.clone(), selector.clone());
        let (stages, warning) = (Arc::downgrade(&self.stages), self.has_warned_of_cast.clone());
        let attempt = async move {
            let relapse = (source.session().delta && !standing.keeps_base()).then_some(Relapse::AllDense);
            let (hold, supply) =
                match Box::pin(source.stage(&registration, &selector, &|| standing.base(), relapse)).await {
                    Ok(staged) => staged,
                    Err(error) => return Outcome::Failed(error),
                };
            let is_dense = matches!(&supply, Supply::Whole(whole) if whole.is_dense);
            let is_large = is_dense || hold.version.changed_fraction() > Some(MOSTLY_CHANGED);
            if is_large && standing.last_read.lock().is_some() && hold.bound.narrows {
                warning.call_once(|| warn_of_cast(&source.wanted.model, hold.version.number));
            }
            standing.note_staged(hold.version.publish, is_dense);
            let stage = Arc::new(Stage::new(hold, supply, stages.upgrade().unwrap_or_default()));
            // Then an engine that stages while it sleeps never falls behind. But a mirror that ran ahead of another staged
            // version would cost that one the whole view.
            if standing.wants_mirror.load(Relaxed) && stage.is_alone() {
                let (began, staged) = (Instant::now(), stage.clone());
                let advance = move || standing.advance_mirror(&staged.hold.bound, &staged.supply);
                source.session().environment.blocking(advance).await;
                stage.meter.add_staging(began.elapsed());
            }
            Outcome::Staged(stage)
        };
        self.errands.begin(&self.source.session().environment, key, attempt, Outcome::keepable)
    }
}

fn warn_of_cast(model: &str, version: u64) {
    tracing::warn!(
        "most of version {version} of model {model:?} has changed, and this reader casts it to a narrower dtype. Nearly \
         all f32 weights change in every step, and few of their 16-bit forms do: publish with store_as set to that dtype"
    );
}
