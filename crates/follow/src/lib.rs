//! Keeps one replica of an inference engine at a model's newest version, or at a pin.
//!
//! A follower moves no tensors. It tells the engine when to stage a version and when to load it, and whether it is too
//! far behind to be ready. `reshard follow` and Python's `Store.follow` both run this. See `journal/following.md`.

#![forbid(unsafe_code)]

mod engine;
mod lag;
mod proof;
mod running;
mod state;
mod timeline;
mod token;
mod update;
mod watching;

use std::{
    convert::Infallible,
    num::NonZeroU32,
    sync::{OnceLock, atomic::AtomicU64},
    time::Duration,
};

pub use proof::{Admission, admit, proof};
use reshard_base::{Error, Result};
use reshard_client::{Listing, Selector, Store};
use reshard_wire::limits::{check_name, check_pin};
pub use running::Running;
pub use state::{Status, Update};
pub use token::engine_token;
use tokio::{
    sync::{Mutex, watch},
    time::timeout,
};

use crate::{
    engine::Engine,
    lag::{Lag, MAX_COUNTED},
    state::State,
    watching::unless_fatal,
};

/// A model keeps four versions by default, so a replica whose own has just gone is unready.
pub const DEFAULT_MAX_BEHIND: usize = 3;
/// The default of [`Options::timeout`].
pub const DEFAULT_TIMEOUT: Duration = Duration::from_secs(1800);
/// Stands for a timeout that never comes, which JSON and Python's locks lack. It is over 30 years.
const MAX_TIMEOUT: Duration = Duration::from_secs(1_000_000_000);
/// How long a follower that stops tries to say so.
const LEAVES_WITHIN: Duration = Duration::from_secs(2);

/// What to follow, and how.
#[derive(Clone, Debug)]
pub struct Options {
    /// The model.
    pub model: String,
    /// The pin to follow, or else the newest version.
    pub pin: Option<String>,
    /// The replica's own HTTP address.
    pub engine: String,
    /// What the replica is listed as among the model's readers.
    pub name: Option<String>,
    /// The number or the pin of the version that the engine's own checkpoint probably equals.
    pub assume: Option<Selector>,
    /// The replica is unready once it has missed more versions than this.
    pub max_behind: usize,
    /// How many replicas may pause at once, of those whose followers have the same model and pin, and a limit.
    pub max_paused: Option<NonZeroU32>,
    /// What a load does with the requests that are running.
    pub running: Running,
    /// The longest that staging or loading one version may take.
    pub timeout: Duration,
}

/// Asks the catalog why a staged version must not be loaded any more. An engine does so after it has waited.
pub async fn objection(
    store: &Store,
    model: &str,
    pin: Option<&str>,
    version: u64,
    timeout: Duration,
) -> Result<Option<&'static str>> {
    let mut lag = Lag::new(pin.is_some());
    lag.note(store.history(model, pin, timeout).await?);
    Ok(lag.objection(version))
}

/// One replica's follower. It does nothing until [`Self::run`].
pub struct Follower {
    options: Options,
    engine: Engine,
    state: watch::Sender<State>,
    /// Held while the catalog is asked about the model.
    looking: Mutex<()>,
    id: u64,
    reports: AtomicU64,
    /// Its line in the model's timeline, while it runs and knows its cluster.
    listing: parking_lot::Mutex<Option<Listing>>,
}

impl Follower {
    /// Checks the options.
    pub fn new(mut options: Options) -> Result<Self> {
        check_name("model", &options.model)?;
        options.pin.as_deref().map_or(Ok(()), check_pin)?;
        options.name.as_deref().map_or(Ok(()), |name| check_name("reader", name))?;
        if let Some(Selector::Pin(pin)) = &options.assume {
            check_pin(pin)?;
        }
        if options.max_behind >= MAX_COUNTED {
            return Err(Error::invalid(format!("the limit on versions behind must be below {MAX_COUNTED}")));
        }
        options.timeout = options.timeout.min(MAX_TIMEOUT);
        let (engine, state) = (Engine::new(&options)?, watch::Sender::new(State::new(&options)));
        Ok(Self {
            options,
            engine,
            state,
            looking: Mutex::new(()),
            id: reshard_base::random_u64(),
            reports: AtomicU64::new(0),
            listing: Default::default(),
        })
    }

    /// Follows until `stop` resolves. It outwaits an engine or a cluster that is away, and fails only if one of them
    /// refuses the follower itself.
    pub async fn run<Connecting: Future<Output = Result<Store>>>(
        &self,
        connect: impl Fn() -> Connecting,
        stop: impl Future<Output = ()>,
    ) -> Result<()> {
        let (connected, _listed) = (OnceLock::new(), timeline::Unlists(self));
        let with_cluster = async {
            let store = loop {
                match unless_fatal(connect().await)? {
                    Ok(store) => break connected.get_or_init(|| store),
                    Err(error) => self.outwait(error).await,
                }
            };
            tokio::try_join!(biased; self.keep_listed(store), self.watch_model(store), self.watch_rollout(store), self.keep_updating(store))
        };
        tokio::select! {
            failure = with_cluster => return failure.map(drop),
            failure = self.watch_engine() => return failure,
            never = self.narrate() => match never {},
            () = stop => {}
        }
        _ = timeout(LEAVES_WITHIN, self.leave(connected.get())).await;
        Ok(())
    }

    async fn leave(&self, store: Option<&Store>) {
        let (verdict, attempt, turn) = self.read(|it| (it.verdict(), it.attempt, it.order.turn));
        let from_rollout = async {
            // An engine finishes its load by itself, so a turn that is in use is left to run out.
            let limit = self.options.max_paused.filter(|_| attempt.is_none() || attempt != turn)?;
            store?.report_follower(self.report(limit, Default::default(), Default::default())).await.ok()
        };
        _ = tokio::join!(self.engine.status(verdict, true), from_rollout);
    }

    /// How the replica is doing.
    pub fn status(&self) -> Status {
        self.read(State::status)
    }

    /// Whether the cluster has left its last question unanswered.
    pub fn is_cut_off(&self) -> bool {
        self.read(|state| state.cluster_error.is_some())
    }

    /// Waits until the replica is ready, and has this version if one is given. Without a pin, a later one will do.
    pub async fn ready(&self, version: Option<u64>) -> u64 {
        self.until(|state| state.version().filter(|_| state.has_reached(version))).await
    }

    /// Logs each change of the status.
    async fn narrate(&self) -> Infallible {
        let (engine, mut last) = (&self.options.engine, String::new());
        loop {
            last = self.until(|state| Some(self.describe(state)).filter(|line| *line != last)).await;
            match self.status().error {
                Some(_) => tracing::warn!("{engine} is {last}"),
                None => tracing::info!("{engine} is {last}"),
            }
        }
    }

    /// The status in words.
    pub fn summary(&self) -> String {
        self.read(|state| self.describe(state))
    }

    fn describe(&self, state: &State) -> String {
        let (status, model) = (state.status(), &self.options.model);
        let mut line = match (status.version, &self.options.pin) {
            (None, None) => format!("unready, with no version of model {model:?}"),
            (None, Some(pin)) => format!("unready, with no version for pin {pin:?} of model {model:?}"),
            (Some(version), _) if status.ready => format!("ready, with version {version}"),
            (Some(version), _) if status.behind > self.options.max_behind => {
                format!("unready, since version {version} is {} behind", status.behind)
            }
            (Some(version), _) if state.is_withdrawn() => format!("unready, since version {version} is gone"),
            (Some(version), _) => format!("still unready, with version {version}"),
        };
        if let Some(error) = &status.error {
            line += &format!("; {error}");
        } else if let Some(update) = status.last_update.filter(|it| Some(it.version) == status.version) {
            let Update { received_bytes, stage_s, pause_s, recomputed_tokens, .. } = update;
            let megabytes = received_bytes as f64 / 1e6;
            line +=
                &format!("; it staged {megabytes:.1} MB in {stage_s:.2} s, and paused for {pause_s:.3} s");
            if recomputed_tokens > 0 {
                line += &format!("; it computes {recomputed_tokens} tokens again");
            }
        }
        line
    }

    fn read<T>(&self, look: impl FnOnce(&State) -> T) -> T {
        look(&self.state.borrow())
    }

    async fn until<T>(&self, look: impl Fn(&State) -> Option<T>) -> T {
        let mut changes = self.state.subscribe();
        loop {
            if let Some(found) = look(&changes.borrow_and_update()) {
                return found;
            }
            changes.changed().await.expect("the follower has the sender");
        }
    }
}
