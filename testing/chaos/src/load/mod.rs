//! The recorded clients. Each is a process of its own, so that it can be killed and paused.

mod alone;
mod arrays;
mod cast;
mod crew;
mod impatient;
mod keeper;
mod polling;
mod promoter;
mod rank;
mod reader;
mod recovering;
mod saving;
mod sharing;
mod visitors;

use std::{
    fs,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};

pub use alone::alone;
use arrays::Arrays;
pub use cast::{BARE_HOST, HOSTS, KEEPER_HOSTS, SPILLING_HOST, STAGERS, STORES};
pub use crew::{Crew, TEND_EVERY, Troupe};
pub use keeper::RETAKEN_WITHIN;
pub use promoter::MOVING_PIN;
pub use recovering::Manner;
use reshard_base::Result;
use reshard_client::{ConnectOptions, Reader, Selector, Shard, Store, VersionInfo};
use reshard_wire::{Copies, sizing};
use serde::{Deserialize, Serialize};
use tokio::signal::unix::{SignalKind, signal};

use crate::{
    models::{Cut, Model, Region},
    record::{Call, Clock, Event, Found, Origin, Recorder, SECOND, Time},
};

/// The timeout of most calls.
const TIMEOUT: Duration = Duration::from_secs(8);
/// A client that reaches the catalog at least this often isn't cut off, so its holds must last.
pub const MAX_SILENCE: Time = 10 * SECOND;
/// How long every client gets to succeed once faults are undone. It outlasts all of the product's timers.
pub const RECOVER_WITHIN: Duration = Duration::from_secs(90);

/// The kind of client that a process plays.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Part {
    Rank(rank::Rank),
    Reader(Model, Cut, reader::Habit),
    Holder(Model),
    /// It holds only versions whose numbers leave this remainder by two, so that no other keeper hides a lapse.
    Keeper(Model, u64),
    Poller,
    Curator(Model),
    Promoter(Model),
}

/// What one process is to do.
#[derive(Debug, Serialize, Deserialize)]
pub struct Job {
    /// A process that takes another's place has the same name.
    name: String,
    part: Part,
    no_node: bool,
    seed: u64,
    clock: Clock,
    out: PathBuf,
}

/// What a process keeps the last time of in its progress file, each in the place that its number gives.
#[derive(Clone, Copy)]
enum Mark {
    Success,
    TransferBegan,
    SavingEnded,
    SeenUnsaved,
}

impl Mark {
    fn offset(self) -> u64 {
        self as u64 * size_of::<Time>() as u64
    }

    fn write(self, progress: &fs::File, now: Time) -> Result<()> {
        Ok(progress.write_all_at(&now.to_le_bytes(), self.offset())?)
    }
}

/// The file in which the process with this seed keeps its marks.
fn progress_file(out: &Path, seed: u64) -> PathBuf {
    out.join("progress").join(seed.to_string())
}

struct Client {
    store: Store,
    recorder: Arc<Recorder>,
    random: fastrand::Rng,
    progress: Arc<fs::File>,
    /// The selectors of its reader's watches that haven't read a version yet.
    watched: std::cell::RefCell<std::collections::BTreeSet<Selector>>,
}

impl Client {
    fn now(&self) -> Time {
        self.recorder.now()
    }

    fn record(&self, model: Model, from: Time, call: Call) -> Result<()> {
        if let Call::Read { version, result: Ok(_), .. } = call {
            self.watched.borrow_mut().retain(|selector| match *selector {
                Selector::After(after) => version <= after,
                _ => *selector != Selector::Number(version),
            });
        }
        self.recorder.write(from, Event::Call(model, call))
    }

    fn note_progress(&self) -> Result<()> {
        self.mark(Mark::Success)
    }

    fn mark(&self, mark: Mark) -> Result<()> {
        mark.write(&self.progress, self.now())
    }

    /// Waits for as long as the cluster can't be reached.
    async fn open_reader(&self, arrays: &Arrays) -> Result<Reader> {
        loop {
            match self.store.reader(arrays.model.name(), arrays.shards.clone(), TIMEOUT).await {
                Err(error) if error.is_transient() => {}
                reader => return reader,
            }
        }
    }

    /// Mostly short pauses, with a few long ones.
    async fn pause(&mut self, mean_ms: u64) {
        let millis = mean_ms as f64 * 3.0 * self.random.f64().powi(2);
        tokio::time::sleep(Duration::from_millis(millis as u64)).await;
    }

    fn one_in(&mut self, count: u32) -> bool {
        self.random.u32(..count) == 0
    }

    async fn latest(&self, model: Model) -> Result<Option<u64>> {
        let (from, result) = (self.now(), self.store.latest(model.name(), TIMEOUT).await);
        self.record(model, from, Call::Latest(result.clone())).map(|()| result.ok().flatten())
    }

    async fn versions(&self, model: Model) -> Result<Option<Vec<u64>>> {
        let (from, result) = (self.now(), self.store.versions(model.name(), TIMEOUT).await);
        self.record(model, from, Call::Versions(result.clone())).map(|()| result.ok())
    }

    /// Makes a call that resolves `selector`, and records which version it gave.
    async fn resolve<T>(
        &self,
        model: Model,
        selector: Selector,
        call: impl AsyncFnOnce(Selector) -> Result<T>,
        version: fn(&T) -> &VersionInfo,
    ) -> Result<Option<T>> {
        let (from, outcome) = (self.now(), call(selector.clone()).await);
        let result = outcome.as_ref().map(version).map_err(Clone::clone).map(|info| {
            let edition = info.meta.as_deref().and_then(|meta| serde_json::from_str(meta).ok());
            let publish = (info.publish.group, info.publish.sequence);
            let (durability, is_revert, state) = (info.durability, info.reverted_to.is_some(), info.state);
            let origin = Origin { run: info.run.clone(), edition, publish, durability, is_revert, state };
            Found { version: info.number, origin: Some(origin) }
        });
        self.record(model, from, Call::Resolve { selector, result }).map(|()| outcome.ok())
    }

    /// Records the start of a watch, unless a reader's call with this selector continues the last one.
    fn note_watch(&self, model: Model, selector: &Selector) -> Result<()> {
        let is_watch = matches!(selector, Selector::After(_) | Selector::Number(_));
        if is_watch && self.watched.borrow_mut().insert(selector.clone()) {
            self.record(model, self.now(), Call::Watching(selector.clone()))?;
        }
        Ok(())
    }

    /// Reads into poisoned buffers, and records what they hold afterwards. Gives how the read ended.
    async fn read(
        &self,
        model: Model,
        version: u64,
        regions: &[Region],
        call: impl AsyncFnOnce(&mut reshard_client::Destinations<'_>) -> Result<()>,
    ) -> Result<Result<()>> {
        self.read_into(&mut Arrays::new(model, regions.to_vec(), false), version, call).await
    }

    /// The same for arrays that hold anything.
    async fn read_into(
        &self,
        arrays: &mut Arrays,
        version: u64,
        call: impl AsyncFnOnce(&mut reshard_client::Destinations<'_>) -> Result<()>,
    ) -> Result<Result<()>> {
        let (model, before, from) = (arrays.model, arrays.sums(), self.now());
        let outcome = call(&mut arrays.destinations()).await;
        let sums = arrays.sums();
        if outcome.is_err() && sums != before {
            self.record(model, from, Call::Scribbled)?;
        }
        let (regions, result) = (arrays.regions.clone(), outcome.clone().map(|()| sums));
        self.record(model, from, Call::Read { version, regions, result }).map(|()| outcome)
    }

    async fn play(mut self, part: Part) -> Result<()> {
        match part {
            Part::Rank(rank) if rank.model == Model::Adapter => self.train_and_recover(rank).await,
            Part::Reader(model, cut, reader::Habit::Impatient) => self.fetch_and_cancel(model, cut).await,
            Part::Reader(model, cut, reader::Habit::Sharing) => self.share_memory(model, cut).await,
            Part::Reader(model, cut, reader::Habit::PollingStage) => {
                self.poll_for_versions(model, cut, true).await
            }
            Part::Reader(model, cut, reader::Habit::PollingFetch) => {
                self.poll_for_versions(model, cut, false).await
            }
            Part::Keeper(model, parity) => self.keep_through_cuts(model, parity).await,
            Part::Rank(rank) => self.train(rank).await,
            Part::Reader(model, cut, habit) => self.follow(model, cut, habit).await,
            Part::Holder(model) => self.keep_holding(model).await,
            Part::Poller => self.poll().await,
            Part::Curator(model) => self.curate(model).await,
            Part::Promoter(model) => self.promote(model).await,
        }
    }
}

/// Plays a part until it is over or SIGTERM comes. An error is the harness's own, never the cluster's.
pub async fn work(job: Job) -> Result<()> {
    let mut terminate = signal(SignalKind::terminate())?;
    let recorder = Arc::new(Recorder::create(&job.out, &job.name, job.clock)?);
    let progress = Arc::new(fs::File::create(progress_file(&job.out, job.seed))?);
    let options = ConnectOptions { no_node: job.no_node, ..Default::default() };
    let store = tokio::select! {
        store = connect(options, Duration::MAX) => store?,
        _ = terminate.recv() => return Ok(()),
    };
    let client = Client {
        store: store.clone(),
        recorder,
        random: fastrand::Rng::with_seed(job.seed),
        progress,
        watched: Default::default(),
    };
    tokio::select! {
        played = client.play(job.part) => played?,
        _ = terminate.recv() => {}
    }
    store.close(Duration::from_secs(2)).await;
    Ok(())
}

/// Waits for a cluster that is down.
async fn connect(options: ConnectOptions, patience: Duration) -> Result<Store> {
    let began = Instant::now();
    loop {
        match Store::connect(options.clone(), TIMEOUT).await {
            Err(error) if error.is_transient() && began.elapsed() < patience => {
                tokio::time::sleep(TEND_EVERY).await
            }
            store => return store,
        }
    }
}

/// Gives the models the settings that the checker assumes.
pub async fn configure(store: Store) -> Result<()> {
    for spec in Model::ALL.map(Model::spec) {
        store.configure(spec.name, Some(spec.retain), Some(spec.durability), None, RECOVER_WITHIN).await?;
    }
    Ok(())
}

/// The `--disk` that the operations guide gives for the models, in their layouts with the most ranks. A pin counts as
/// one more retained version, and any step may be dense.
pub fn planned_disk_bytes(copies: Copies) -> u64 {
    let of_model = |model: Model| {
        let model_bytes = model.shards(&model.whole()).iter().map(Shard::bytes).sum();
        let retain = model.spec().retain + visitors::PINS_KEPT as u32 + u32::from(model == cast::PROMOTED);
        sizing::Job {
            model_bytes,
            extents: crew::MAX_RANKS,
            changed_share: 1.0,
            retain,
            copies,
            archive_every: None,
        }
        .disk_bytes(STORES)
    };
    Model::ALL.into_iter().map(of_model).sum()
}
