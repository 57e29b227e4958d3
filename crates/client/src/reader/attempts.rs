//! Staging a version over as many calls as it takes. See `journal/watches.md`.
//!
//! A call that times out leaves its attempt running, and the next call with the same selector waits for that attempt.
//! The calls of a *watch* count as one, so that call takes what the attempt has staged. [`Selector::After`] is a watch, and so
//! is a number, which never means another version. A watch drops a version that has been removed. With any other selector an answer must be no older than its call,
//! which therefore asks the catalog again.

use std::{
    future::ready,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::FutureExt;
use parking_lot::{Mutex, Once};
use reshard_base::{Error, ErrorKind, Result};
use reshard_wire::{Relapse, Selector, Tenure};
use tokio::time::Instant;

use super::{
    base::Standing,
    hold::Hold,
    presence::Presence,
    source::Source,
    stage::Stage,
    supply::{Request, Supply},
};
use crate::{
    Held,
    errands::{Errand, Errands},
    moving_on::MovingOn,
};

/// A reader that casts is warned if more than this share of a version has changed.
const MOSTLY_CHANGED: f64 = 0.5;
/// How many selectors a reader remembers whose attempts have given way.
const SELECTORS_SPARED: usize = 4;
/// By how much a call may outlast its timeout, to hear that the catalog has raised its hold's tenure.
const RAISED_WITHIN: Duration = Duration::from_secs(1);
/// That doubles after each miss, so that a slow catalog starves no poll, but at most this often.
const MAX_RAISE_DOUBLINGS: u32 = 3;
const RAISING: &str = ", while asking the catalog to hold the staged version until it is closed";
const UNCONFIRMED: &str = ", while checking that an earlier call's work is still the answer; if that keeps happening, give \
                           a longer timeout, use stage(wait=False), or poll with after=";
const IN_DOUBT: &str = ", while asking the catalog whether the version that is staged still exists";
const OVERTAKEN: &str = ", having dropped an earlier call's work because this store has since been told of a newer \
                         version; if that keeps happening, use stage(wait=False), or give this reader a store of its own";

/// The number of the call that began an attempt, and what the attempt gave.
type Finished = (u64, Outcome);

enum Outcome {
    /// `confirmation` is a later hold, which has shown that the selector still means this version.
    Staged {
        stage: Arc<Stage>,
        confirmation: Option<Box<Held>>,
        keeps_loan: bool,
    },
    /// A call has given this, which ended its watch. It was then closed while it pulled what the arrays lack.
    Closed(Arc<Stage>),
    Failed(Error, Tried),
    /// It took this long. The node has the version whole, and may use its room if another read needs it.
    LeftWithNode(Duration),
}

/// Which try has failed.
enum Tried {
    First,
    /// The question that was to confirm an earlier outcome.
    Question,
    /// A second attempt, before which the selector meant this version.
    Again(Arc<Presence>),
}

impl Outcome {
    /// Whether a later call must ask the catalog before it gives this. A number that was refused may have been committed since.
    fn needs_confirming(&self, selector: &Selector) -> bool {
        match (self, selector) {
            (Self::Failed(_, Tried::First), _) | (Self::Failed(..), Selector::Number(_)) => true,
            (Self::Closed(_), _) => true,
            _ => !is_watch(selector),
        }
    }

    fn presence(&self) -> Option<&Arc<Presence>> {
        match self {
            Self::Staged { stage, .. } | Self::Closed(stage) => Some(&stage.presence),
            Self::Failed(_, Tried::Again(presence)) => Some(presence),
            _ => None,
        }
    }

    fn has_less_than(&self, tenure: Tenure) -> bool {
        matches!(self, Self::Staged { stage, .. } if stage.hold.keeper.tenure() < tenure)
    }

    /// Raises a staged version's tenure. If its lease has yielded and the version is gone, or it was begun as a lease
    /// that others share, the call begins again.
    async fn kept(self, tenure: Tenure) -> Self {
        let Self::Staged { stage, .. } = &self else { return self };
        if tenure > Tenure::Lease && stage.hold.keeper.is_shared() {
            return Self::LeftWithNode(Duration::ZERO);
        }
        match stage.hold.keeper.keep(tenure).await {
            Ok(()) => self,
            Err(error) if error.kind == ErrorKind::NotFound => Self::LeftWithNode(Duration::ZERO),
            Err(error) => Self::Failed(error, Tried::First),
        }
    }
}

/// Makes an outcome fit to wait for the next call.
fn keepable((call, outcome): Finished) -> Finished {
    outcome.presence().inspect(|presence| presence.set_parked(true));
    let outcome = match outcome {
        Outcome::Staged { stage, keeps_loan: false, .. } if stage.is_only_a_loan() => {
            Outcome::LeftWithNode(stage.meter.read().stage)
        }
        Outcome::Staged { stage, keeps_loan, .. } => {
            Outcome::Staged { stage, confirmation: None, keeps_loan }
        }
        other => other,
    };
    (call, outcome)
}

fn is_watch(selector: &Selector) -> bool {
    matches!(selector, Selector::After(_) | Selector::Number(_))
}

/// One reader's attempts to stage.
pub(super) struct Attempts {
    pub source: Arc<Source>,
    pub standing: Arc<Standing>,
    stager: Arc<Stager>,
    errands: Errands<Selector, Finished>,
    /// How many calls have begun.
    calls: AtomicU64,
    /// How many calls in a row have given up on raising a tenure.
    missed_raises: AtomicU32,
    /// An attempt gives way to a call that asks for something else, but only once: these may be polled in turn.
    gave_way: Mutex<Vec<Selector>>,
    /// Each staged version has a clone.
    _stages: Arc<()>,
}

/// What an attempt needs. It may outlive the call that began it.
struct Stager {
    source: Arc<Source>,
    standing: Arc<Standing>,
    moving_on: MovingOn,
    /// Whether a second call has come for a watch's work. Borrowing the node's buffer again may outlast any of its calls.
    is_polled: AtomicBool,
    stages: Weak<()>,
    has_warned_of_cast: Once,
}

impl Attempts {
    pub fn new(source: Source, standing: Standing) -> Self {
        let (source, standing, stages) = (Arc::new(source), Arc::new(standing), Arc::new(()));
        let stager = Arc::new(Stager {
            source: source.clone(),
            standing: standing.clone(),
            moving_on: MovingOn::default(),
            is_polled: AtomicBool::new(false),
            stages: Arc::downgrade(&stages),
            has_warned_of_cast: Once::new(),
        });
        let (errands, calls, missed_raises, gave_way) = Default::default();
        Self { source, standing, stager, errands, calls, missed_raises, gave_way, _stages: stages }
    }

    pub fn moving_on(&self) -> &MovingOn {
        &self.stager.moving_on
    }

    /// Gives the staged version, with the hold that has confirmed it if that was needed. It may be dropped at any time.
    ///
    /// A call that times out leaves only a lease. So one that has asked for more outlasts its timeout for the answer, and
    /// drops the work if none comes. See `journal/bugs/short-stage-poll-holds-for-good.md`.
    pub async fn stage(
        &self,
        selector: &Selector,
        wish: (Option<u64>, Tenure),
        timeout: Duration,
        what: impl FnOnce() -> String,
    ) -> Result<(Arc<Stage>, Option<Held>)> {
        let setback = Mutex::new("");
        let is_raising = || *setback.lock() == RAISING;
        let mut call = self.resume_or_begin(selector, wish, timeout, &setback).boxed();
        let mut answer = tokio::time::timeout(timeout, &mut call).await;
        if answer.is_err() && is_raising() {
            let doublings = self.missed_raises.load(Relaxed).min(MAX_RAISE_DOUBLINGS);
            answer = tokio::time::timeout(RAISED_WITHIN * (1 << doublings), &mut call).await;
        }
        drop(call);
        if let Ok(answer) = answer {
            self.missed_raises.store(0, Relaxed);
            return answer;
        }
        if is_raising() {
            self.missed_raises.fetch_add(1, Relaxed);
            self.errands.forget(selector);
        }
        Err(self.source.session().timed_out(timeout, &(what() + *setback.lock())))
    }

    /// If it can't give an earlier call's work as it is, it sets `setback` to the reason.
    async fn resume_or_begin(
        &self,
        selector: &Selector,
        (preferred, tenure): (Option<u64>, Tenure),
        timeout: Duration,
        setback: &Mutex<&'static str>,
    ) -> Result<(Arc<Stage>, Option<Held>)> {
        let (call, began) = (self.calls.fetch_add(1, Relaxed) + 1, Instant::now());
        let told = if matches!(selector, Selector::After(_)) { self.stager.told() } else { 0 };
        let begin = |spent| self.begin(call, selector, (preferred, tenure), spent);
        let mut errand = match self.errands.resume(&self.source.session().environment, selector) {
            Some(earlier) if preferred.is_none() => {
                self.stager.is_polled.fetch_or(is_watch(selector), Relaxed);
                earlier
            }
            earlier => {
                earlier.into_iter().for_each(Errand::stop);
                begin(Duration::ZERO)
            }
        };
        let answer = loop {
            let (begun_in, mut outcome) = errand.await;
            let is_unconfirmed = begun_in != call && outcome.needs_confirming(selector);
            if is_unconfirmed {
                *setback.lock() = UNCONFIRMED;
            }
            let presence = outcome.presence().cloned();
            let is_overtaken = presence.as_ref().is_some_and(|it| it.is_overtaken_by(told));
            if let Some(presence) =
                presence.as_ref().filter(|_| begun_in != call && !is_unconfirmed && !is_overtaken)
            {
                // As an errand, the work outlasts a call that is cancelled meanwhile.
                let parked = self.errand(begun_in, selector, ready(outcome));
                presence.refresh(began, timeout.saturating_sub(began.elapsed()) / 2).await;
                (_, outcome) = parked.await;
            }
            let doubted = presence.clone().filter(|it| begun_in != call && it.is_in_doubt(began));
            errand = match outcome {
                Outcome::LeftWithNode(took) => begin(took),
                outcome if is_unconfirmed => self.errand(
                    call,
                    selector,
                    self.stager.clone().confirm(selector.clone(), outcome, tenure),
                ),
                _ if presence.is_some_and(|it| it.is_removed()) => match selector {
                    Selector::Number(number) => {
                        let model = &self.source.wanted.model;
                        break Err(Error::not_found(format!(
                            "version {number} of model {model:?} no longer exists"
                        )));
                    }
                    _ => begin(Duration::ZERO),
                },
                _ if is_overtaken => {
                    *setback.lock() = OVERTAKEN;
                    begin(Duration::ZERO)
                }
                outcome if doubted.is_some() => {
                    *setback.lock() = IN_DOUBT;
                    self.errand(begun_in, selector, async move {
                        if let Some(presence) = doubted {
                            presence.outwait_doubt(began).await;
                        }
                        outcome
                    })
                }
                outcome if outcome.has_less_than(tenure) => {
                    let earlier = std::mem::replace(&mut *setback.lock(), RAISING);
                    let (_, outcome) = self.errand(call, selector, outcome.kept(tenure)).await;
                    *setback.lock() = earlier;
                    self.errand(call, selector, ready(outcome))
                }
                Outcome::Staged { stage, confirmation, .. } => {
                    stage.presence.set_parked(false);
                    break Ok((stage, confirmation.map(|held| *held)));
                }
                Outcome::Closed(_) => unreachable!("no call has the number 0, so this was confirmed"),
                Outcome::Failed(error, _) if self.makes_room_after(&error) => begin(Duration::ZERO),
                Outcome::Failed(error, _) => break Err(error),
            };
        };
        self.stager.is_polled.store(false, Relaxed);
        self.errands.forget(selector);
        answer
    }

    /// Finished work that waits for a later call may have the room that this call lacks, and is then dropped. Tells whether
    /// any was. Two polls that stopped each other's unfinished work would never end.
    pub fn makes_room_after(&self, error: &Error) -> bool {
        error.kind == ErrorKind::Full && self.errands.drop_finished()
    }

    /// Keeps a staged version for the next call with its selector.
    pub fn set_aside(&self, stage: Arc<Stage>) {
        let (selector, keeps_loan) = (stage.selector.clone(), is_watch(&stage.selector));
        drop(self.errand(0, &selector, ready(Outcome::Staged { stage, confirmation: None, keeps_loan })));
    }

    /// The same for one that a call has returned, and whose pull is unfinished. The next call takes it only if it is still
    /// the answer. A number always is.
    pub fn set_aside_closed(&self, stage: Arc<Stage>) {
        match stage.selector.clone() {
            Selector::Number(_) => self.set_aside(stage),
            selector => drop(self.errand(0, &selector, ready(Outcome::Closed(stage)))),
        }
    }

    fn errand(
        &self,
        call: u64,
        selector: &Selector,
        work: impl Future<Output = Outcome> + Send + 'static,
    ) -> Errand<Selector, Finished> {
        let work = async move { (call, work.await) };
        self.errands.begin(&self.source.session().environment, selector.clone(), work, keepable)
    }

    /// `spent` is the time of an earlier attempt, whose bytes the node has kept.
    fn begin(
        &self,
        call: u64,
        selector: &Selector,
        (preferred, tenure): (Option<u64>, Tenure),
        spent: Duration,
    ) -> Errand<Selector, Finished> {
        {
            let mut gave_way = self.gave_way.lock();
            let stopped = self.errands.stop_all_but(&gave_way);
            gave_way.splice(..0, stopped);
            gave_way.truncate(SELECTORS_SPARED);
        }
        let (stager, key, selector) = (self.stager.clone(), selector, selector.clone());
        let attempt = async move {
            let staged = stager.attempt(&selector, preferred, tenure, None).await;
            stager.outcome(staged.inspect(|stage| stage.meter.add_staging(spent)), Tried::First)
        };
        self.errand(call, key, attempt)
    }
}

impl Stager {
    fn told(&self) -> u64 {
        self.source.session().marks.lock().of(&self.source.wanted.model).told()
    }

    fn outcome(&self, staged: Result<Arc<Stage>>, tried: Tried) -> Outcome {
        match staged {
            Ok(stage) => {
                let keeps_loan = is_watch(&stage.selector) && self.is_polled.load(Relaxed);
                Outcome::Staged { stage, confirmation: None, keeps_loan }
            }
            Err(error) => Outcome::Failed(error, tried),
        }
    }

    /// Asks what the selector means now, and begins again unless an earlier call's outcome is still the answer.
    async fn confirm(self: Arc<Self>, selector: Selector, earlier: Outcome, tenure: Tenure) -> Outcome {
        // The question must not wait for a pin that has moved back, or it would keep the earlier version held.
        let (question, unwanted) = match &selector {
            Selector::Changed(pin, from) => (Selector::Pin(pin.clone()), Some(*from)),
            Selector::After(_) if matches!(earlier, Outcome::Closed(_)) => (Selector::Latest, None),
            other => (other.clone(), None),
        };
        // As patches, each newer version would need that pull from its start, and a loop of short applies would starve.
        let whole_for = if let Outcome::Closed(stage) = &earlier { stage.pulled_for() } else { None };
        let (told, asked_at) = (self.told(), Instant::now());
        let held = match Held::take(&self.source.store, &self.source.wanted.model, question, true).await {
            Ok(held) => Some(held).filter(|held| Some(held.version().number) != unwanted),
            Err(error) if error.kind == ErrorKind::NotFound && selector.waits() => None,
            Err(error) => return Outcome::Failed(error, Tried::Question),
        };
        // A revert has the same publish under another number, which the reader would go on to misreport.
        let meant = held.as_ref().map(|held| (held.version().publish, held.version().number));
        let number = meant.map(|(_, number)| number);
        match earlier {
            Outcome::Staged { stage, .. } | Outcome::Closed(stage)
                if meant == Some((stage.hold.version.publish, stage.hold.version.number)) =>
            {
                return Outcome::Staged { stage, confirmation: held.map(Box::new), keeps_loan: false };
            }
            // An old error counts only once it has come twice for the same version.
            Outcome::Failed(error, Tried::Again(before)) if Some(before.number()) == number => {
                return Outcome::Failed(error, Tried::Again(before));
            }
            stale => drop((stale, held)),
        }
        let again = |number| Tried::Again(self.presence(number, asked_at, told));
        let tried = number.filter(|_| whole_for.is_none()).map_or(Tried::First, again);
        self.outcome(self.attempt(&selector, None, tenure, whole_for).await, tried)
    }

    fn presence(&self, number: u64, since: Instant, told: u64) -> Arc<Presence> {
        Arc::new(Presence::new(&self.source.store, &self.source.wanted.model, number, since, told))
    }

    /// `whole_for` is a reason to do without the reader's base.
    async fn attempt(
        &self,
        selector: &Selector,
        preferred: Option<u64>,
        tenure: Tenure,
        whole_for: Option<Relapse>,
    ) -> Result<Arc<Stage>> {
        let (Self { source, standing, .. }, told) = (self, self.told());
        let (hold, supply) = Box::pin(self.bring_readable(selector, preferred, tenure, whole_for)).await?;
        let is_dense = matches!(&supply, Supply::Whole(whole) if whole.is_dense);
        let is_large = is_dense || hold.version.changed_fraction() > Some(MOSTLY_CHANGED);
        if is_large && standing.last_read.lock().is_some() && hold.bound.narrows {
            self.has_warned_of_cast.call_once(|| warn_of_cast(&source.wanted.model, hold.version.number));
        }
        standing.note_staged(hold.version.publish, is_dense);
        let siblings = self.stages.upgrade().unwrap_or_default();
        let presence = self.presence(hold.version.number, hold.asked_at, told);
        let stage = Arc::new(Stage::new(hold, supply, selector.clone(), presence, siblings));
        // Then an engine that stages while it sleeps never falls behind. But a mirror that ran ahead of another staged
        // version would cost that one the whole view.
        if standing.wants_mirror.load(Relaxed) && stage.is_alone() {
            let (began, staged, standing) = (Instant::now(), stage.clone(), standing.clone());
            let advance = move || standing.advance_mirror(&staged.hold.bound, &staged.supply);
            source.session().environment.blocking(advance).await;
            stage.meter.add_staging(began.elapsed());
        }
        Ok(stage)
    }

    /// Brings the first version here that can be read: the preferred one, and then those that the selector means.
    async fn bring_readable(
        &self,
        selector: &Selector,
        mut preferred: Option<u64>,
        tenure: Tenure,
        whole_for: Option<Relapse>,
    ) -> Result<(Arc<Hold>, Supply)> {
        let Self { source, standing, moving_on, .. } = self;
        loop {
            if preferred.is_none() {
                moving_on.leave_dead_end(&source.store, &source.wanted.model, selector).await;
            }
            *source.wanted.misfit.lock() = None;
            let request = Request {
                held_as: &preferred.map_or_else(|| selector.clone(), Selector::Number),
                selector,
                is_own: tenure > Tenure::Lease,
                base: &|| standing.base().filter(|_| whole_for.is_none()),
                relapse: (source.session().delta && !standing.keeps_base())
                    .then_some(Relapse::AllDense)
                    .or(whole_for),
                held: &Mutex::new(preferred.take()),
            };
            let error = match source.stage(&request).await {
                Ok((hold, supply)) => match (standing.reason_to_distrust(&hold.version, &supply), supply) {
                    (Some(why), Supply::Patches(_)) => {
                        match Box::pin(source.stage_again((&hold, selector), None, why)).await {
                            Ok(whole) => return Ok((hold, whole)),
                            Err(error) => error,
                        }
                    }
                    (_, supply) => return Ok((hold, supply)),
                },
                Err(error) => error,
            };
            let unread = request.held.lock().filter(|_| source.wanted.misfit.lock().is_none());
            if !unread.is_some_and(|number| moving_on.resolves_again(selector, number, &error)) {
                return Err(error);
            }
        }
    }
}

fn warn_of_cast(model: &str, version: u64) {
    tracing::warn!(
        "most of version {version} of model {model:?} has changed, and this reader casts it to a narrower dtype. Nearly \
         all f32 weights change in every step, and few of their 16-bit forms do: publish with store_as set to that dtype"
    );
}
