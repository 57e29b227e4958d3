//! One rank of a writer group: the calls that the trainer makes. The rest happens in [`session`].

mod session;
mod upload;

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use reshard_base::{Error, ErrorKind, Result, checksum, random_u64};
use reshard_net::Memory;
use reshard_plan::{Declaration, Shard, SnapshotPlan, Sources};
use reshard_proto::{
    PublishOptions,
    limits::{check_name, check_rank},
    list_ranks,
    message::{CatalogRequest, CatalogResponse, Opening},
};
use session::{Job, Rank};
use tokio::{
    sync::{mpsc, watch},
    task::JoinHandle,
    time::{sleep, timeout as after},
};

use crate::{Store, expect, store::variable};

/// How long a call that has timed out waits to learn which ranks are to blame.
const BLAME_WITHIN: Duration = Duration::from_millis(500);
/// How long after its first commit a writer that is still open prepares its second snapshot.
const PREPARE_AFTER: Duration = Duration::from_millis(100);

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

/// A group, by the names that its users know.
#[derive(Clone)]
struct Launch {
    store: Store,
    model: String,
    run: String,
}

impl Launch {
    /// Gives `work` a deadline, and names the ranks that held it up. `what` completes "timed out ...".
    async fn within<T>(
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
    /// Returns the version's number once it is saved. After a timeout the outcome is unknown: wait again.
    pub async fn wait(&self, timeout: Duration) -> Result<u64> {
        let what = "waiting for a commit, which may still happen: wait again";
        let outcome = self.launch.within(timeout, what, async { Ok(self.outcome().await) }).await?;
        outcome.inspect_err(|_| _ = self.seen.set(()))
    }

    async fn outcome(&self) -> Result<u64> {
        let outcome =
            self.outcome.clone().wait_for(Option::is_some).await.ok().and_then(|outcome| outcome.clone());
        outcome.unwrap_or_else(|| {
            Err(Error::timeout("the client stopped before the commit's outcome was known"))
        })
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
    last: Option<(Commit, Arc<Memory>)>,
    /// The buffer for the next snapshot. The last one stays as it is, as the base of deltas.
    spare: Arc<OnceLock<Arc<Memory>>>,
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
        let rank = launch.within(timeout, &what, join(&launch, &options, declaration)).await?;

        // From here on the session tells the other ranks if this one fails.
        let (jobs, receiver) = mpsc::channel(1);
        let session = store.engine().farewells.spawn(session::run(rank.clone(), receiver));
        let plan = SnapshotPlan::new(&rank.layout, options.rank, &shards)?;
        let len = plan.bytes() as usize;
        let first = tokio::task::spawn_blocking(move || touched(len)).await.expect("it doesn't panic")?;
        Ok(Self { launch, rank, plan, jobs: Some(jobs), session, last: None, spare: Arc::new(first.into()) })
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
        let job = self.snapshot(sources, options, timeout).await;
        let (job, commit) =
            job.inspect_err(|error| self.rank.fail(&format!("failed to publish ({error})")))?;
        if jobs.try_send(job).is_err() {
            // Nothing was sent, so `close` has no outcome to wait for.
            self.last = None;
            return Err(self.rank.ended());
        }
        self.jobs = Some(jobs);
        Ok(commit)
    }

    async fn snapshot(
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
        if let Some((previous, _)) = &self.last {
            previous.wait(timeout).await?;
        }
        let first = self.last.is_none();
        let last = self.last.take().map(|(_, snapshot)| snapshot);
        let (spare, base) = match self.launch.store.engine().delta || first {
            true => (std::mem::take(&mut self.spare).get().cloned(), last),
            false => (last, None),
        };
        let spare = spare.and_then(Arc::into_inner);
        let mut snapshot = spare.map_or_else(|| Memory::private(self.plan.bytes() as usize), Ok)?;
        self.plan.run(sources, &mut snapshot)?;
        let replica_sums = if first { self.plan.replica_sums(sources)? } else { Vec::new() };

        let (sender, outcome) = watch::channel(None);
        let (commit, snapshot) =
            (Commit { launch: self.launch.clone(), outcome, seen: Arc::default() }, Arc::new(snapshot));
        match &base {
            Some(base) => _ = self.spare.set(base.clone()),
            None if self.launch.store.engine().delta => self.prepare_spare(commit.clone()),
            None => {}
        }
        self.last = Some((commit.clone(), snapshot.clone()));
        Ok((Job { snapshot, base, options, replica_sums, outcome: sender }, commit))
    }

    /// A writer that is closed after one publish never needs a second snapshot.
    fn prepare_spare(&self, commit: Commit) {
        let (spare, len) = (Arc::downgrade(&self.spare), self.plan.bytes() as usize);
        tokio::spawn(async move {
            commit.outcome().await.ok()?;
            sleep(PREPARE_AFTER).await;
            spare.upgrade()?;
            let memory = tokio::task::spawn_blocking(move || touched(len)).await.ok()?.ok()?;
            spare.upgrade()?.set(memory).ok()
        });
    }

    /// Ends the group because this rank can't publish its next version. `reason` is shown to the others.
    pub fn abandon(&mut self, reason: &str) {
        self.rank.fail(&format!("failed to publish ({reason})"));
        self.jobs = None;
    }

    /// Waits for the last commit, and ends the group. It returns a failure that nobody has seen yet.
    pub async fn close(self, timeout: Duration) -> Result<()> {
        let Self { jobs, session, last, .. } = self;
        drop(jobs);
        if let Some((commit, _)) = last.filter(|(commit, _)| commit.seen.get().is_none()) {
            commit.wait(timeout).await?;
        }
        // If the catalog can't be told, it notices by itself.
        _ = after(timeout, session).await;
        Ok(())
    }
}

fn touched(len: usize) -> Result<Arc<Memory>> {
    Memory::private(len).inspect(Memory::populate).map(Arc::new)
}

async fn join(launch: &Launch, options: &WriterOptions, declaration: Declaration) -> Result<Arc<Rank>> {
    let Launch { store, model, run } = launch.clone();
    let node = match store.node() {
        Some(node) => node.identify().await.map(|stats| (stats, node.address.clone())),
        None => None,
    };
    let host = node.as_ref().map(|(stats, _)| stats.host.clone()).or_else(|| variable("RESHARD_HOST_ID"));
    let host = host.map_or_else(reshard_net::default_host_id, Ok)?;
    let spread = u32::from(checksum(model.as_bytes()) as u16);
    let (rank, world_size, token) = (options.rank, options.world_size, random_u64());
    let request = CatalogRequest::Open(Opening {
        model,
        run,
        rank,
        world_size,
        token,
        host: host.clone(),
        declaration,
    });
    let opened = expect!(store.engine().call(&request).await?, CatalogResponse::Opened(opened) => opened)?;
    let layout = store.layout(opened.layout).await.map_err(|error| match error.kind {
        // An open group keeps its layout.
        ErrorKind::NotFound => Error::conflict(
            "the writer group ended as it opened: a newer one has fenced this one, or a rank has left",
        ),
        _ => error,
    })?;
    let local = node.map(|(stats, socket)| (stats.id, socket));
    Ok(Arc::new(Rank::new(store.engine().clone(), rank, host, local, layout, opened, spread)))
}
