//! One rank of a writer group: the calls that the trainer makes.
//!
//! [`Writer::publish`] copies the rank's boxes into one of its `snapshots`, and hands that to the `session`.
//! There an `upload` gets each `extent` onto two stores, and the `rank`'s last receipt brings the outcome,
//! which the caller's `commit` waits for.

mod commit;
mod extent;
mod rank;
mod session;
mod snapshots;
mod upload;

use std::{sync::Arc, time::Duration};

pub use commit::Commit;
use commit::Launch;
use rank::Rank;
use reshard_base::{Error, Result, random_u64};
use reshard_plan::{Declaration, Shard, SnapshotPlan, Sources};
use reshard_proto::{
    PublishOptions,
    limits::{check_name, check_rank},
};
use session::Job;
use snapshots::Snapshots;
use tokio::{
    sync::{mpsc, watch},
    task::JoinHandle,
    time::timeout as after,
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
    fn default() -> Self {
        Self { rank: 0, world_size: 1, run: format!("{:016x}", random_u64()), aliases: Vec::new() }
    }
}

/// One rank of a writer group. The k-th publish of every rank forms one version.
///
/// A publish that fails or is cancelled ends the group, since this rank would be a step behind the others
/// from then on. Dropping the writer ends it too, once the last publish has its outcome.
pub struct Writer {
    launch: Launch,
    rank: Arc<Rank>,
    plan: SnapshotPlan,
    /// `None` once the group is over for this rank.
    jobs: Option<mpsc::Sender<Job>>,
    session: JoinHandle<()>,
    snapshots: Snapshots,
    last: Option<Commit>,
}

impl Writer {
    pub(crate) async fn open(
        store: &Store,
        model: &str,
        shards: Vec<Shard>,
        options: WriterOptions,
        timeout: Duration,
    ) -> Result<Self> {
        check_name("model", model)?;
        check_name("run", &options.run)?;
        check_rank(options.rank, options.world_size)?;
        let declaration = Declaration::new(&shards, &options.aliases, options.world_size)
            .map_err(|error| error.context(format!("rank {}", options.rank)))?;
        let launch = Launch { store: store.clone(), model: model.to_owned(), run: options.run.clone() };
        let what = format!("opening a writer of model {model:?}");
        let rank =
            Arc::new(launch.within(timeout, &what, Rank::join(store, model, &options, declaration)).await?);

        // From here on the session tells the other ranks if this one fails.
        let (jobs, receiver) = mpsc::channel(1);
        let session = store.engine().farewells.spawn(session::run(rank.clone(), receiver));
        let plan = SnapshotPlan::new(&rank.layout, options.rank, &shards)?;
        let snapshots = Snapshots::new(plan.bytes() as usize, store.engine().delta).await?;
        Ok(Self { launch, rank, plan, jobs: Some(jobs), session, snapshots, last: None })
    }

    /// Waits for the previous commit, copies the arrays, and returns. The copy runs on this thread.
    pub async fn publish(
        &mut self,
        sources: &Sources<'_>,
        options: PublishOptions,
        timeout: Duration,
    ) -> Result<Commit> {
        // Taken out until the job is sent, so that any other way out of this call ends the group.
        let jobs = self.jobs.take().ok_or_else(|| self.rank.ended())?;
        let first = self.last.is_none();
        let (job, commit) =
            self.next_job(sources, options, timeout).await.inspect_err(|error| self.rank.fail(error))?;
        jobs.try_send(job).map_err(|_| self.rank.ended())?;
        if first {
            self.snapshots.prepare_second(commit.clone());
        }
        self.jobs = Some(jobs);
        Ok(self.last.insert(commit).clone())
    }

    async fn next_job(
        &mut self,
        sources: &Sources<'_>,
        options: PublishOptions,
        timeout: Duration,
    ) -> Result<(Job, Commit)> {
        options.check()?;
        if let Some(meta) = &options.meta {
            let parsed = serde_json::from_str::<serde_json::Value>(meta);
            parsed.map_err(|error| Error::invalid(format!("meta isn't JSON: {error}")))?;
        }
        if let Some(previous) = &self.last {
            previous.wait(timeout).await?;
        }
        let snapshot = self.snapshots.take(|bytes| self.plan.run(sources, bytes))?;
        let replica_sums = if self.last.is_none() { self.plan.replica_sums(sources)? } else { Vec::new() };
        let (outcome, receiver) = watch::channel(None);
        Ok((Job { snapshot, options, replica_sums, outcome }, Commit::new(self.launch.clone(), receiver)))
    }

    /// Ends the group because this rank can't publish its next version. `reason` is shown to the others.
    pub fn abandon(&mut self, reason: &str) {
        self.rank.fail(reason);
        self.jobs = None;
    }

    /// Waits for the last commit, and ends the group. It returns a failure that nobody has seen yet.
    pub async fn close(self, timeout: Duration) -> Result<()> {
        let Self { jobs, session, last, .. } = self;
        drop(jobs);
        if let Some(commit) = last.filter(|commit| !commit.failure_was_seen()) {
            commit.wait(timeout).await?;
        }
        // If the catalog can't be told, it notices by itself.
        _ = after(timeout, session).await;
        Ok(())
    }
}
