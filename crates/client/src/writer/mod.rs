//! One rank of a writer group: the calls that the trainer makes.
//!
//! [`Writer::publish`] has the rank's `memory` bring its `snapshot` up to date, and hands each extent to the `session`'s
//! `inbox` as soon as it is ready. There an `upload` gets each `extent` onto two `holders`, and the `rank`'s last receipt brings the
//! outcome, which the caller's `commit` waits for. A `seat` outlives its writers, and holds the rank to the rule for
//! `steps`, by which ranks that open again are brought level. A `fill` gives a new writer's snapshot the newest version.
//! By `succession`, a store's new writer knows the `fate` of its last one's publish.

mod commit;
mod extent;
mod fate;
mod fill;
mod inbox;
mod judge;
mod memory;
mod options;
mod packed;
mod progress;
mod put;
mod rank;
mod saves;
mod sealed;
mod seat;
mod session;
mod snapshot;
mod steps;
mod succession;
mod upload;
mod verbatim;
mod waiting;

use std::{sync::Arc, time::Duration};

pub use commit::Commit;
use commit::Launch;
use fate::Outcome;
use fill::Fill;
use futures::future::OptionFuture;
use inbox::{Copied, Job, Unbegun, Vacancy, ms};
use judge::Judge;
pub use memory::{
    Compared, Inlet, RankLayout, WholeBytes, WriterMemory,
    device::{Comparer, DeviceSnapshot, DeviceSource},
    host::HostMemory,
    pages::Pages,
};
pub use options::WriterOptions;
use rank::Rank;
use reshard_base::{Error, Hash, Result, encode};
use reshard_plan::{Declaration, Shard};
use reshard_wire::{
    PublishOptions, RankTimes,
    launch::{ClaimId, LaunchId},
    limits::check_name,
};
pub use seat::StepLog;
use seat::{Place, Seat};
use snapshot::Snapshot;
use steps::Given;
pub(crate) use succession::LastWriters;
use tokio::{
    sync::{mpsc, oneshot, watch},
    task::JoinHandle,
    time::{Instant, timeout as after},
};
pub use verbatim::ExtentSource;

use crate::Store;

/// Where a rank stands in a launch that it has been in.
#[doc(hidden)]
#[derive(Clone, Copy, Debug, Default)]
pub struct LaunchState {
    /// It has met a failure, and seen no commit since.
    pub has_failed: bool,
    /// Opening now would continue in its old group, after a publish that was skipped. The other ranks aren't opening
    /// then, so the caller must not wait for them.
    pub would_continue: bool,
}

impl LaunchState {
    /// Where this process stands as one rank of a launch.
    pub fn of(store: &Store, model: &str, launch: LaunchId, rank: u32, world_size: u32) -> Self {
        let place = Place::new(store.session(), model, rank, world_size);
        Seat::find(store.session(), &place, launch).map_or_else(Self::default, |seat| Self {
            has_failed: seat.has_failed(),
            would_continue: Vacancy::exists(store.session(), &seat),
        })
    }
}

/// One rank of a writer group. The k-th publish of every rank forms one version.
///
/// In a group of several ranks every publish gives [`PublishOptions::step`] or [`PublishOptions::version`].
/// Nothing else could show that a rank has left a publish out, and so is at another step than the rest.
///
/// A publish that fails or is cancelled ends the group, since this rank would be a step behind the others
/// from then on. Dropping the writer ends it too, once the last publish has its outcome.
///
/// Every rank then opens a new writer in the same launch. They may have heard of the failure one step apart, so those
/// that are behind skip publishes until they have caught up.
///
/// Within a [launch](WriterOptions::launch) all ranks begin at one step. A step never falls, and repeats only after its
/// publish has failed. Breaking that ends the launch. Going back to a checkpoint, or restarting a rank, takes a new one.
pub struct Writer<Memory = HostMemory> {
    launch: Launch,
    rank: Arc<Rank>,
    /// `None` once the group is over for this rank.
    jobs: Option<mpsc::Sender<Job>>,
    /// `None` if this writer took over another's session.
    session: Option<JoinHandle<()>>,
    snapshot: Snapshot<Memory>,
    last: Option<Commit>,
    /// Whether the caller gave a launch, and so is held to its rule for steps.
    has_launch: bool,
    /// Whether the next publish's step is only a label: see [`Self::vouch`].
    vouched: bool,
    /// What the caller has spent on the next publish.
    spent: RankTimes,
}

impl<Memory: WriterMemory> Writer<Memory> {
    pub(crate) async fn open<Made: Future<Output = Result<Memory>>>(
        store: &Store,
        model: &str,
        shards: Vec<Shard>,
        options: WriterOptions,
        make_memory: impl FnOnce(RankLayout) -> Made,
        timeout: Duration,
    ) -> Result<Self> {
        store.session().environment.check_running()?;
        check_name("model", model)?;
        options.check()?;
        let declaration =
            Declaration::new(&shards, &options.aliases, options.world_size).map_err(|error| {
                error
                    .context(format!("rank {}", options.rank))
                    .with_code(reshard_base::ErrorCode::InvalidShards)
            })?;
        let place = Place::new(store.session(), model, options.rank, options.world_size);
        let seat = match options.launch {
            Some(launch) => Seat::take(store.session(), place, launch),
            None => Seat::new(store.session(), place, store.launch()),
        };
        seat.steps.lock().check()?;
        let launch = Launch { store: store.clone(), model: model.to_owned(), seat: seat.clone() };
        let declared = Hash::of(&encode(&declaration));
        let (rank, jobs, session) = match Vacancy::take(store.session(), &seat, declared) {
            Some((rank, jobs)) => (rank, jobs, None),
            None => {
                let what = format!("opening a writer of model {model:?}");
                let join = Rank::join(store, model, &options, false, seat, (declaration, declared));
                let rank = Arc::new(launch.within(timeout, &what, join).await?);
                // From here on the session tells the other ranks if this one fails.
                let (jobs, receiver) = mpsc::channel(1);
                let session = store.session().spawn_goodbye(session::run(rank.clone(), receiver));
                (rank, jobs, Some(session))
            }
        };
        rank.seat.steps.lock().note_new_writer();
        let (layout, environment) = (rank.layout.clone(), store.session().environment.clone());
        let memory =
            make_memory(RankLayout { layout, rank: options.rank, hosts: rank.hosts, shards, environment })
                .await?;
        let deltas = store.session().delta;
        let fill = deltas.then(|| Fill::start(&rank, &launch, memory.inlet())).flatten();
        let snapshot = Snapshot::new(memory, rank.layout.extents_of(rank.rank), deltas, fill);
        let has_launch = options.launch.is_some();
        Ok(Self {
            launch,
            rank,
            jobs: Some(jobs),
            session,
            snapshot,
            last: None,
            has_launch,
            vouched: false,
            spent: RankTimes::default(),
        })
    }

    /// From now on, a publish fails if it has a NaN, or if a finite weight has become infinite. The error has the code
    /// [`Diverged`](reshard_base::ErrorCode::Diverged), and names the tensor. Call it before the first publish.
    ///
    /// It keeps a diverged step from the readers, for under 3% of a sparse publish's time. A writer starts without it
    /// because it stores any bits, so call it for weights that are served. See `journal/diverged-steps.md`.
    pub fn refuse_divergence(&mut self) {
        let (rank, launch, inlet) = (self.rank.clone(), self.launch.clone(), self.snapshot.inlet());
        self.snapshot.judge = Some(Judge { rank, launch, inlet, are_trained_finite: false });
    }

    /// Says that no trained tensor of the next publish has an infinity. The others' then pass if the newest version is lost.
    #[doc(hidden)]
    pub fn note_trained_are_finite(&mut self) {
        self.snapshot.judge.iter_mut().for_each(|judge| judge.are_trained_finite = true);
    }

    /// Makes the next publish's step a mere label, which may repeat, fall or be left out. The group's count of its
    /// publishes pairs the ranks instead. It is for code whose ranks vote before each publish, and start a new launch
    /// after any failure, as checkpoints and the adapters do.
    #[doc(hidden)]
    pub fn vouch(&mut self) {
        self.vouched = true;
    }

    /// Tells the timeline how long an adapter has prepared the next publish, and then waited for [`Self::ready`].
    #[doc(hidden)]
    pub fn note_spent(&mut self, preparing: Duration, waiting: Duration) {
        (self.spent.prepare_ms, self.spent.wait_ms) = (ms(preparing), ms(waiting));
    }

    /// Waits for the previous commit, copies what has changed in the arrays, and returns.
    ///
    /// The copy blocks this thread. Uploads begin meanwhile on the runtime's other threads. A writer's first
    /// publish may also wait, for half of `timeout` at most, until it has read the version to compare the arrays with.
    /// To judge an infinity, any publish asks the catalog for the newest version, and may wait for the other half.
    pub async fn publish(
        &mut self,
        arrays: &Memory::Arrays<'_>,
        options: PublishOptions,
        timeout: Duration,
    ) -> Result<Commit> {
        let number = self.rank.progress.lock().begin_publish();
        let given = self.check_step(&options);
        // Taken out until the job is sent, so that any other way out of this call ends the group.
        let jobs = self.jobs.take();
        let given = given.inspect_err(|error| self.rank.fail(error))?;
        let jobs = jobs.ok_or_else(|| self.rank.ended())?;
        let commit = async {
            let began = Instant::now();
            self.check_and_wait(arrays, &options, timeout).await?;
            self.spent.wait_ms = self.spent.wait_ms.saturating_add(ms(began.elapsed()));
            self.send(&jobs, (number, given), arrays, options, timeout).await
        };
        let commit = commit.await.inspect_err(|error| self.rank.fail(error))?;
        self.jobs = Some(jobs);
        self.rank.progress.lock().note_sent();
        commit.tell(false);
        Ok(self.last.insert(commit).clone())
    }

    /// Waits for the previous commit, as [`Self::publish`] does first.
    /// The wait doesn't borrow the writer, so that can be closed meanwhile.
    pub fn ready(&self, timeout: Duration) -> impl Future<Output = Result<()>> + use<Memory> {
        let previous = self.last.clone();
        async move {
            let Some(previous) = previous else { return Ok(()) };
            match previous.settle(timeout).await? {
                Outcome::Committed(_) | Outcome::Skipped(_) => Ok(()),
                Outcome::Failed(error) => Err(error),
            }
        }
    }

    /// Whether [`Self::publish`] would wait.
    pub fn is_committing(&self) -> bool {
        self.last.as_ref().is_some_and(|commit| commit.fate.is_pending())
    }

    /// Gives the step that places this publish in its launch, if one does.
    fn check_step(&mut self, options: &PublishOptions) -> Result<Option<Given>> {
        if std::mem::take(&mut self.vouched) {
            let reopened =
                || Error::invalid("ranks that count their publishes need a new launch after a failure");
            return if self.rank.progress.lock().must_align() { Err(reopened()) } else { Ok(None) };
        }
        if let Some(step) = options.step.filter(|_| self.has_launch) {
            return self.give(step).map(Some);
        }
        if self.rank.layout.world_size() == 1 || options.version.is_some() {
            return Ok(None);
        }
        Err(Error::invalid(
            "a publish of several ranks must say which step it is, or a rank that left one out would mix two steps in \
             a version; add `step=` with the training step, or `version=`, to `publish` on every rank",
        ))
    }

    fn give(&self, step: i64) -> Result<Given> {
        let mut steps = self.rank.seat.steps.lock();
        steps.check()?;
        steps.give(step).inspect_err(|_| {
            // The session may have ended already, while the other ranks wait for this one to open again.
            let (rank, last) = (self.rank.clone(), self.last.clone());
            self.rank.session.spawn_goodbye(async move {
                OptionFuture::from(last.as_ref().map(|commit| commit.fate.outcome())).await;
                rank.try_to_leave().await;
            });
        })
    }

    async fn check_and_wait(
        &self,
        arrays: &Memory::Arrays<'_>,
        options: &PublishOptions,
        timeout: Duration,
    ) -> Result<()> {
        options.check()?;
        if let Some(meta) = &options.meta {
            // Only the syntax is checked, which sets no limit on depth or on numbers.
            let parsed = serde_json::from_str::<serde::de::IgnoredAny>(meta);
            parsed.map_err(|error| Error::invalid(format!("meta isn't JSON: {error}")))?;
        }
        self.ready(timeout).await?;
        self.snapshot.check(arrays)
    }

    /// Starts the job, and then feeds it. Nothing commits unless this gets to its end.
    async fn send(
        &mut self,
        jobs: &mpsc::Sender<Job>,
        (number, given): (u64, Option<Given>),
        arrays: &Memory::Arrays<'_>,
        options: PublishOptions,
        timeout: Duration,
    ) -> Result<Commit> {
        let (began, spent) = (Instant::now(), std::mem::take(&mut self.spent));
        let (ready, extents) = mpsc::unbounded_channel();
        let (finished, replicas) = oneshot::channel();
        let (outcome, receiver) = watch::channel(None);
        let unbegun = Unbegun { rank: self.rank.clone(), outcome, is_begun: false };
        let fate = self.rank.fate(given, number, receiver);
        let job = Job { extents, options, given, replicas, unbegun, fate: fate.clone() };
        jobs.try_send(job).map_err(|_| self.rank.ended())?;
        // A job that is skipped, or fails, stops listening, and its outcome says why.
        let impatience = || async { after(timeout / 2, ready.closed()).await };
        let updated = self.snapshot.update(arrays, impatience, |extent| _ = ready.send(extent)).await;
        let case =
            self.snapshot.take_case().or_else(|error| if ready.is_closed() { Ok(None) } else { Err(error) });
        let times = RankTimes { copy_ms: ms(began.elapsed()), ..spent };
        let (replicas, case) =
            updated.and_then(|sums| Ok((sums, case?))).inspect_err(|error| self.rank.fail(error))?;
        let case = case.map(|case| Box::new((case, timeout / 2)));
        _ = finished.send(Copied { replicas, case, times, at: Instant::now() });
        self.rank.last_writer.note_publish(&fate);
        Ok(Commit { launch: self.launch.clone(), given, fate })
    }

    /// Its group's claim, and whether that is its launch, which has then taken the model over.
    pub fn claim(&self) -> (ClaimId, bool) {
        let claim = *self.rank.seat.claim.get().unwrap_or(&self.rank.seat.launch);
        (claim, claim == self.rank.seat.launch)
    }

    /// For a binding whose callers can still offer steps after [`Self::close`].
    #[doc(hidden)]
    pub fn step_log(&self) -> StepLog {
        StepLog(self.has_launch.then(|| self.rank.seat.clone()))
    }

    /// Notes the step of a publish that failed before it came to [`Self::publish`]. The launch's rule counts that too.
    pub fn note_failed_step(&self, step: i64) -> Result<()> {
        match self.has_launch && !self.vouched {
            true => self.give(step).map(drop),
            false => Ok(()),
        }
    }

    /// Notes that the caller has lost the last publish's commit to an error of its own, and so may give its step again.
    #[doc(hidden)]
    pub fn note_lost_commit(&self) {
        self.last.iter().for_each(|commit| commit.tell(true));
    }

    /// Ends the group in place of this rank's next publish. `reason` is shown to the others.
    pub fn abandon(&mut self, reason: &str) {
        self.abandon_for(&Error::conflict(reason));
    }

    /// [`Self::abandon`], for a cause that may have a code.
    pub fn abandon_for(&mut self, cause: &Error) {
        if self.jobs.is_some() {
            self.rank.seat.steps.lock().note_abandoned();
        }
        self.rank.progress.lock().abandon();
        self.rank.fail(cause);
        self.jobs = None;
    }

    /// Ends the group between two publishes, without waiting as [`Self::close`] does.
    pub fn stop(&mut self, reason: &str) {
        self.rank.fail(&Error::conflict(reason));
        self.jobs = None;
    }

    /// Waits until its versions are saved, and ends the group. It returns a failure that nobody has seen yet.
    pub async fn close(self, timeout: Duration) -> Result<()> {
        let Self { jobs, session, last, rank, .. } = self;
        drop(jobs);
        let began = Instant::now();
        if let Some(commit) = last {
            commit.finish(timeout).await?;
        }
        // If the catalog can't be told, it notices by itself.
        if let Some(session) = session.filter(|_| !Vacancy::exists(&rank.session, &rank.seat)) {
            _ = after(timeout.saturating_sub(began.elapsed()), session).await;
        }
        Ok(())
    }
}
