//! The stager: it pulls its host's demand once into shared memory, for all the host's readers, and relays
//! it to the cohort. It keeps nothing durable.

mod lag;
mod readers;
mod relay;
mod steps;
mod views;
mod waits;

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
};

use crate::{SpillFolder, Stagings};
use parking_lot::Mutex;
use reshard_base::{Hash, Result, encode};
use reshard_memory::{Budget, Pool};
use reshard_proto::{WholeRead, limits::check_name, message::Cohort};
use reshard_session::Session;
use reshard_session::outlet::Outlet;
use tokio::sync::{Notify, watch};

/// One model on this host. It lives, with its buffers, while a reader is open or a version is held.
struct Model {
    stages: Stagings,
    views: Mutex<views::Views>,
    steps: steps::Steps,
    lag: Mutex<lag::Lag>,
    /// The last version that a reader took whole and why, unless a later one has been patched.
    whole_read: Mutex<Option<(u64, &'static str)>>,
}

impl Model {
    /// Logs the first reader that takes a version whole, and keeps the reason for `reshard status`.
    fn note_whole(&self, version: u64, reason: &'static str) {
        if self.whole_read.lock().replace((version, reason)) != Some((version, reason)) {
            tracing::info!(
                "a reader takes version {version} of model {:?} whole: {reason}",
                self.stages.model
            );
        }
    }

    fn note_patched(&self, version: u64) {
        self.whole_read.lock().take_if(|(whole, _)| *whole < version);
    }
}

/// The stager of a node, which serves all the readers of its host.
pub struct Stager {
    session: Arc<Session>,
    budget: Arc<Budget>,
    spill: Option<Arc<SpillFolder>>,
    relay_as: Option<String>,
    models: Mutex<BTreeMap<String, Weak<Model>>>,
    /// Tells the heartbeat that this host's cohorts may have changed.
    pub views_changed: Notify,
    /// Where it sends parcels to the cohort.
    pub outlet: Outlet,
    /// How long its readers wait.
    pub waits: waits::Waits,
}

impl Stager {
    /// `relay_as` is this node's address, if it relays.
    pub fn new(
        session: Arc<Session>,
        budget: Arc<Budget>,
        spill: Option<SpillFolder>,
        relay_as: Option<String>,
    ) -> Self {
        Self {
            session,
            budget,
            spill: spill.map(Arc::new),
            relay_as,
            models: Mutex::default(),
            views_changed: Notify::new(),
            outlet: Outlet::of_relay(),
            waits: waits::Waits::new(),
        }
    }

    /// The open readers, and the bytes of staging buffers.
    pub fn usage(&self) -> (u64, u64) {
        (self.models().iter().map(|(_, model)| model.views.lock().readers()).sum(), self.budget.used())
    }

    /// The models that this host's readers last took whole.
    pub fn whole_reads(&self) -> Vec<WholeRead> {
        let describe = |(name, model): (String, Arc<Model>)| {
            let (version, reason) = (*model.whole_read.lock())?;
            Some(WholeRead { model: name, version, reason: reason.into() })
        };
        self.models().into_iter().filter_map(describe).collect()
    }

    /// The cohorts that this host is in, each with a way to update its list.
    pub fn cohorts(&self) -> Vec<(Hash, watch::Sender<Cohort>)> {
        let models = self.models().into_iter().filter(|_| self.relay_as.is_some());
        let cohorts = models.flat_map(|(name, model)| {
            let current = model.views.lock().demand().map(|demand| demand.hash());
            let lag = model.lag.lock().versions();
            let keyed = move |(demand, cohort)| (Hash::of(&encode(&(&name, demand, lag))), cohort);
            model.stages.cohorts(current).into_iter().map(keyed)
        });
        cohorts.collect()
    }

    fn models(&self) -> Vec<(String, Arc<Model>)> {
        let mut models = self.models.lock();
        models.retain(|_, model| model.strong_count() > 0);
        models.iter().filter_map(|(name, model)| Some((name.clone(), model.upgrade()?))).collect()
    }

    fn model(&self, name: &str) -> Result<Arc<Model>> {
        check_name("model", name)?;
        let mut models = self.models.lock();
        Ok(models.get(name).and_then(Weak::upgrade).unwrap_or_else(|| {
            let pool = Pool::new(self.budget.clone(), true);
            let stages = Stagings::new(self.session.clone(), name, pool, self.relay_as.clone())
                .spilling_to(self.spill.clone());
            let model = Arc::new(Model {
                stages,
                views: Mutex::default(),
                steps: Default::default(),
                lag: Mutex::default(),
                whole_read: Mutex::default(),
            });
            models.insert(name.to_owned(), Arc::downgrade(&model));
            model
        }))
    }
}
