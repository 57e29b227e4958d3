//! One rank of a writer group: the calls that the trainer makes.
//!
//! [`Writer::publish`] brings the rank's `snapshot` up to date, and hands each extent to the `session` as soon as
//! it is ready. There an `upload` gets each `extent` onto two `holders`, and the `rank`'s last receipt brings the
//! outcome, which the caller's `commit` waits for. The `history` keeps ranks in step when they open again.

mod commit;
mod extent;
mod history;
mod holders;
mod rank;
mod session;
mod snapshot;
mod upload;
mod waiting;

use std::{sync::Arc, time::Duration};

pub use commit::Commit;
use commit::{Launch, Outcome};
use history::Seat;
use rank::Rank;
use reshard_base::{Error, Hash, Result, encode};
use reshard_plan::{Declaration, Shard, SnapshotPlan, Sources};
use reshard_proto::{
    PublishOptions, Rendezvous,
    limits::{check_name, check_rank},
};
use session::{Job, Unbegun};
use snapshot::Snapshot;
use tokio::{
    sync::{mpsc, oneshot, watch},
    task::JoinHandle,
    time::{Instant, timeout as after},
};

use crate::Store;

/// A rank's place in its launch. The default is a launch of one rank.
#[derive(Clone, Debug)]
pub struct WriterOptions {
    /// From 0.
    pub rank: u32,
    /// How many ranks open together.
    pub world_size: u32,
    /// Shared by one launch's ranks, and unique to that launch.
    pub run: String,
    /// More names for tensors, as (alias, tensor). Tied weights are stored once this way.
    pub aliases: Vec<(String, String)>,
}

impl Default for WriterOptions {
    #[expect(clippy::disallowed_methods, reason = "the simulation names its runs")]
    fn default() -> Self {
        Self {
            rank: 0,
            world_size: 1,
            run: format!("{:016x}", reshard_base::random_u64()),
            aliases: Vec::new(),
        }
    }
}

/// How a group opens.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Manner {
    /// Its run's name is the user's, so another launch may have it too.
    Named,
    /// Its run's name was drawn at random.
    Drawn,
    /// The same, and it fences the model's older group only with its first commit.
    Standby,
}

/// One rank of a writer group. The k-th publish of every rank forms one version.
///
/// In a group of several ranks every publish gives [`PublishOptions::step`] or [`PublishOptions::version`].
/// Nothing else could show that a rank has left a publish out, and so is at another step than the rest.
///
/// A publish that fails or is cancelled ends the group, since this rank would be a step behind the others
/// from then on. Dropping the writer ends it too, once the last publish has its outcome.
///
/// Every rank then opens a new writer. They may have heard of the failure one step apart. If they give
/// [`PublishOptions::step`], those that are behind skip publishes until they have caught up.
pub struct Writer {
    launch: Launch,
    rank: Arc<Rank>,
    /// `None` once the group is over for this rank.
    jobs: Option<mpsc::Sender<Job>>,
    /// `None` if this writer took over another's session.
    session: Option<JoinHandle<()>>,
    snapshot: Snapshot,
    last: Option<Commit>,
    /// Whether the next publish needs no step: see [`Self::vouch`].
    vouched: bool,
}

impl Writer {
    pub(crate) async fn open(
        store: &Store,
        model: &str,
        shards: Vec<Shard>,
        options: WriterOptions,
        manner: Manner,
        timeout: Duration,
    ) -> Result<Self> {
        store.session().environment.check_running()?;
        check_name("model", model)?;
        check_name("run", &options.run)?;
        check_rank(options.rank, options.world_size)?;
        let declaration = Declaration::new(&shards, &options.aliases, options.world_size)
            .map_err(|error| error.context(format!("rank {}", options.rank)))?;
        let seat = Seat::new(store, model, options.rank, options.world_size);
        let declared = Hash::of(&encode(&declaration));
        let (rank, jobs, session) = match seat.take_over(declared) {
            Some((rank, jobs)) => (rank, jobs, None),
            None => {
                let variable = |name: &str| store.session().environment.variable(name);
                let master = Rendezvous::wanted(variable, options.rank, options.world_size);
                let master = master.filter(|_| manner == Manner::Named);
                let among = master
                    .as_ref()
                    .map_or("", |_| ", with ranks whose MASTER_ADDR and MASTER_PORT name one place");
                let what = format!("opening a writer of model {model:?}{among}");
                let launch =
                    Launch { store: store.clone(), model: model.to_owned(), run: options.run.clone() };
                let join =
                    Rank::join(store, model, (&options, manner), seat, master, (declaration, declared));
                let rank = Arc::new(launch.within(timeout, &what, join).await?);
                // From here on the session tells the other ranks if this one fails.
                let (jobs, receiver) = mpsc::channel(1);
                let session = store.session().spawn_goodbye(session::run(rank.clone(), receiver));
                (rank, jobs, Some(session))
            }
        };
        let launch = Launch { store: store.clone(), model: model.to_owned(), run: rank.record.run.clone() };
        let plan = SnapshotPlan::new(&rank.layout, options.rank, &shards)?;
        let (environment, deltas) = (&store.session().environment, store.session().delta);
        let snapshot = Snapshot::new(environment, rank.layout.clone(), options.rank, plan, deltas).await?;
        Ok(Self { launch, rank, jobs: Some(jobs), session, snapshot, last: None, vouched: false })
    }

    /// Whether opening this rank now would continue in its old group, after a publish that was skipped. The
    /// other ranks aren't opening then, so the caller must not wait for them.
    pub fn would_continue(store: &Store, model: &str, rank: u32, world_size: u32) -> bool {
        Seat::new(store, model, rank, world_size).vacant().is_some()
    }

    /// Lets the next publish do without a step. It is for code whose ranks have just agreed among themselves on
    /// this one publish, and have drawn the run's name for it, as a checkpoint's save does.
    #[doc(hidden)]
    pub fn vouch(&mut self) {
        self.vouched = true;
    }

    /// Waits for the previous commit, copies what has changed in the arrays, and returns.
    ///
    /// The copy runs on this thread, with helpers if the rank holds gigabytes. Uploads begin meanwhile on the
    /// runtime's other threads.
    pub async fn publish(
        &mut self,
        sources: &Sources<'_>,
        options: PublishOptions,
        timeout: Duration,
    ) -> Result<Commit> {
        let number = self.rank.record.progress.lock().begin_publish();
        options.step.inspect(|step| self.rank.record.progress.lock().note_step(*step));
        // Taken out until the job is sent, so that any other way out of this call ends the group.
        let jobs = self.jobs.take().ok_or_else(|| self.rank.ended())?;
        let commit = async {
            self.check_step(&options)?;
            self.check_and_wait(sources, &options, timeout).await?;
            self.send(&jobs, number, sources, options)
        };
        let commit = commit.await.inspect_err(|error| self.rank.fail(error))?;
        self.jobs = Some(jobs);
        self.rank.record.progress.lock().note_sent();
        Ok(self.last.insert(commit).clone())
    }

    /// Waits for the previous commit, as [`Self::publish`] does first.
    /// The wait doesn't borrow the writer, so that can be closed meanwhile.
    pub fn ready(&self, timeout: Duration) -> impl Future<Output = Result<()>> + use<> {
        let previous = self.last.clone();
        async move {
            let Some(previous) = previous else { return Ok(()) };
            match previous.settle(timeout).await? {
                Outcome::Saved(_) | Outcome::Skipped(_) => Ok(()),
                Outcome::Failed(error) => Err(error),
            }
        }
    }

    /// Whether [`Self::publish`] would wait.
    pub fn is_committing(&self) -> bool {
        self.last.as_ref().is_some_and(Commit::is_pending)
    }

    fn check_step(&mut self, options: &PublishOptions) -> Result<()> {
        let is_known = std::mem::take(&mut self.vouched) || self.rank.layout.world_size() == 1;
        if is_known || options.step.is_some() || options.version.is_some() {
            return Ok(());
        }
        Err(Error::invalid(
            "a publish of several ranks must say which step it is, or a rank that left one out would mix two steps in \
             a version; add `step=` with the training step, or `version=`, to `publish` on every rank",
        ))
    }

    async fn check_and_wait(
        &self,
        sources: &Sources<'_>,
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
        self.snapshot.check(sources)
    }

    /// Starts the job, and then feeds it. Nothing commits unless this gets to its end.
    fn send(
        &mut self,
        jobs: &mpsc::Sender<Job>,
        number: u64,
        sources: &Sources<'_>,
        options: PublishOptions,
    ) -> Result<Commit> {
        let (ready, extents) = mpsc::unbounded_channel();
        let (finished, replicas) = oneshot::channel();
        let (outcome, receiver) = watch::channel(None);
        let trail = options.step.and_then(|step| self.rank.record.progress.lock().send_step(step));
        let unbegun = Unbegun { rank: self.rank.clone(), outcome, is_begun: false };
        jobs.try_send(Job { extents, options, trail, replicas, unbegun }).map_err(|_| self.rank.ended())?;
        // A job that is skipped, or fails, stops listening, and its outcome says why.
        let updated = self.snapshot.update(sources, |extent| _ = ready.send(extent));
        _ = finished.send(updated.inspect_err(|error| self.rank.fail(error))?);
        Ok(Commit::new(self.launch.clone(), self.rank.record.clone(), number, receiver))
    }

    /// Notes the step of a publish that failed before it came to [`Self::publish`]. It helps to level the ranks again.
    pub fn note_failed_step(&self, step: i64) {
        self.rank.record.progress.lock().note_failed_step(step);
    }

    /// Ends the group in place of this rank's next publish. `reason` is shown to the others.
    pub fn abandon(&mut self, reason: &str) {
        self.rank.record.progress.lock().abandon();
        self.stop(reason);
    }

    /// Ends the group between two publishes, without waiting as [`Self::close`] does.
    pub fn stop(&mut self, reason: &str) {
        self.rank.fail(&Error::conflict(reason));
        self.jobs = None;
    }

    /// Waits for the last commit, and ends the group. It returns a failure that nobody has seen yet.
    pub async fn close(self, timeout: Duration) -> Result<()> {
        let Self { jobs, session, last, rank, .. } = self;
        drop(jobs);
        let began = Instant::now();
        if let Some(commit) = last {
            commit.finish(timeout).await?;
        }
        // If the catalog can't be told, it notices by itself.
        if let Some(session) = session.filter(|_| !rank.record.is_vacant()) {
            _ = after(timeout.saturating_sub(began.elapsed()), session).await;
        }
        Ok(())
    }
}
