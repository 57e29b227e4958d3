//! A reader's line in the cluster's list of readers.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use reshard_base::{Result, timing::READER_LISTED_WITHIN};
use reshard_session::Session;
use reshard_wire::message::{Aim, ReaderReport, Subject};
use tokio::{
    sync::{Notify, SetOnce},
    task::JoinHandle,
    time::Instant,
};
use tokio_util::task::task_tracker::TaskTrackerToken;

use super::{
    course::{Tracer, Updates},
    reports,
};
use crate::Store;

/// How long an exit waits for the leader to hear that a reader has closed. That covers most elections.
const GOODBYE_WITHIN: Duration = Duration::from_millis(2500);

/// How a reader is listed.
#[derive(Clone, Debug)]
pub struct ListingOptions {
    /// The default is [`Store::default_reader_name`].
    pub name: Option<String>,
    /// Its place in a group.
    pub rank: u32,
    /// The size of its group, by default 1. The ranks give one name, and are listed as one reader, which has a version
    /// only while all of them do.
    pub ranks: u32,
    /// The same on all those ranks. It keeps them apart from other groups that have their name.
    pub group: u64,
    /// Whether it is a rank of an engine that a follower drives.
    pub is_followed: bool,
}

impl Default for ListingOptions {
    fn default() -> Self {
        Self { name: None, rank: 0, ranks: 1, group: 0, is_followed: false }
    }
}

/// What the owner of a target and the task that reports on it share.
#[derive(Default)]
pub(super) struct Target {
    pub state: Mutex<State>,
    pub changed: Notify,
    /// Set once its listing is dropped.
    pub is_closed: SetOnce<()>,
    /// Set once the leader has heard of it.
    pub is_listed: SetOnce<()>,
}

#[derive(Default)]
pub(super) struct State {
    version: Option<u64>,
    /// How many writes to the target are under way.
    writes: u32,
    pub updates: Updates,
}

impl State {
    pub fn version(&self) -> Option<u64> {
        self.version.filter(|_| self.writes == 0)
    }
}

/// Lists one reader for [`Store::readers`] and [`Store::wait_applied`], until it is dropped.
///
/// A [`Reader`](crate::Reader) has its own. One is made by hand for a target that takes a further step after a read,
/// such as a copy to an accelerator. None of its calls blocks.
pub struct Listing {
    name: String,
    target: Arc<Target>,
    session: Arc<Session>,
    /// Present until this is dropped.
    task: Option<JoinHandle<()>>,
    _delays_close: Option<TaskTrackerToken>,
}

/// A clean exit waits until the leader knows, since the process may have no lifeline that would show its end.
impl Drop for Listing {
    fn drop(&mut self) {
        let (Some(task), session) = (self.task.take(), self.session.clone()) else { return };
        _ = self.target.is_closed.set(());
        self.session.spawn_goodbye(async move {
            _ = task.await;
            _ = tokio::time::timeout(GOODBYE_WITHIN, session.readers_reported()).await;
        });
    }
}

impl Listing {
    /// Makes [`Store::close`] wait until this is dropped, for an owner that ends both at once on different threads.
    pub fn closing_with_its_store(mut self) -> Self {
        self._delays_close = Some(self.session.goodbyes.token());
        self
    }

    /// The reader's name.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// Says which version all of the target holds, or that it holds none.
    pub fn set(&self, version: Option<u64>) {
        let mut state = self.target.state.lock();
        match (state.writes, version) {
            (0, Some(_)) => state.updates.end_write(version),
            (0, None) if state.version.is_some() => state.updates.write_began = Some(Instant::now()),
            _ => {}
        }
        state.version = version;
        drop(state);
        self.target.changed.notify_one();
    }

    /// Takes the points of an update that the listing can't see. It sees the pause, which is a write or a time with no version.
    pub fn tracer(&self) -> Tracer {
        Tracer(Arc::downgrade(&self.target))
    }

    /// Lists the target as holding no version until the result is dropped.
    pub fn begin_write(&self) -> BeingWritten {
        // Nobody is woken, which would cost the reader's pause: a roll call finds the write if that matters.
        let mut state = self.target.state.lock();
        if state.writes == 0 {
            state.updates.write_began = Some(Instant::now());
        }
        state.writes += 1;
        BeingWritten(self.target.clone())
    }
}

/// A write to a listed target that is under way.
pub struct BeingWritten(Arc<Target>);

impl BeingWritten {
    /// Says which version the target holds once this is dropped. The default is the one that it had.
    pub fn leaves(&self, version: Option<u64>) {
        self.0.state.lock().version = version;
    }
}

impl Drop for BeingWritten {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        state.writes -= 1;
        if let (0, version) = (state.writes, state.version) {
            state.updates.end_write(version);
        }
        drop(state);
        self.0.changed.notify_one();
    }
}

impl Store {
    /// The name of a reader that is given none: this machine's name and this process's id.
    pub fn default_reader_name(&self) -> String {
        self.session().environment.name()
    }

    /// Lists a reader that holds no version yet. If the leader doesn't answer within a second, that goes on in the background.
    pub async fn listing(&self, model: &str, options: ListingOptions, timeout: Duration) -> Result<Listing> {
        let listing = self.list(model, options, None, READER_LISTED_WITHIN.min(timeout / 2))?;
        _ = tokio::time::timeout(timeout.min(READER_LISTED_WITHIN), listing.target.is_listed.wait()).await;
        Ok(listing)
    }

    /// A follower's line in the model's timeline. It is not among the readers, where the engine's ranks are.
    #[doc(hidden)]
    pub fn follower_listing(&self, model: &str, name: String, aim: Aim) -> Result<Listing> {
        let options = ListingOptions { name: Some(name), ..Default::default() };
        self.list(model, options, Some(aim), READER_LISTED_WITHIN)
    }

    fn list(
        &self,
        model: &str,
        options: ListingOptions,
        follower: Option<Aim>,
        head_start: Duration,
    ) -> Result<Listing> {
        let environment = &self.session().environment;
        let name = options.name.unwrap_or_else(|| self.default_reader_name());
        let report = ReaderReport {
            id: environment.random_u64(),
            model: model.to_owned(),
            name: name.clone(),
            host: environment.host_id()?,
            rank: options.rank,
            ranks: options.ranks,
            group: options.group,
            is_followed: options.is_followed,
            follower,
            ..ReaderReport::default()
        };
        report.check()?;
        // The leader would refuse it, and the reports of this process's other readers with it.
        Subject::Model(model.to_owned()).check_alone(self.url().scope())?;
        let target = Arc::<Target>::default();
        let task = Some(environment.spawn(reports::run(self.clone(), report, target.clone(), head_start)));
        Ok(Listing { name, target, session: self.session().clone(), task, _delays_close: None })
    }
}
