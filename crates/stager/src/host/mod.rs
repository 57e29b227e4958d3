//! The stager: it pulls its host's demand once into shared memory, for all the host's readers, and serves
//! other hosts. It keeps nothing durable.

mod lag;
mod readers;
mod reading;
mod serve;
mod steps;
mod views;
mod waits;

use std::{
    collections::BTreeMap,
    sync::{
        Arc, Weak,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use parking_lot::Mutex;
use reshard_base::Result;
use reshard_memory::{Budget, Pool};
use reshard_proto::{
    WholeRead,
    limits::check_name,
    message::{Reading, Roster, RosterKey},
};
use reshard_session::Session;
use reshard_source::{Outlet, Workshop};
use tokio::sync::Notify;

use crate::{SpillFolder, Stagings, depot::Depot, peers::Peers, planning::PlanBudget};

/// One model on this host. It lives, with its buffers, while a reader is open or a version is held.
struct Model {
    stages: Stagings,
    views: Mutex<views::Views>,
    steps: steps::Steps,
    lag: Mutex<lag::Lag>,
    profile: Mutex<reading::OwnProfile>,
    /// The last version that a reader took whole and why, unless a later one has been patched.
    whole_read: Mutex<Option<(u64, &'static str)>>,
}

impl Model {
    /// Names the roster that this host is in.
    fn roster_key(&self) -> RosterKey {
        RosterKey { model: self.stages.model.clone(), lag: self.lag.lock().versions() }
    }

    /// Logs the first reader that takes a version whole, and keeps the reason for `reshard status`. It tells whether this
    /// reader is that one.
    fn note_whole(&self, version: u64, reason: &'static str) -> bool {
        let is_first = self.whole_read.lock().replace((version, reason)) != Some((version, reason));
        if is_first {
            tracing::info!(
                "a reader takes version {version} of model {:?} whole: {reason}",
                self.stages.model
            );
        }
        is_first
    }

    fn note_patched(&self, version: u64) {
        self.whole_read.lock().take_if(|(whole, _)| *whole < version);
    }
}

/// The stager of a node, which serves all the readers of its host.
pub struct Stager {
    session: Arc<Session>,
    budget: Arc<Budget>,
    plan_budget: Arc<PlanBudget>,
    spill: Option<Arc<SpillFolder>>,
    relay_as: Option<String>,
    models: Mutex<BTreeMap<String, Weak<Model>>>,
    /// Tells the heartbeat that this host's readings may have changed.
    pub views_changed: Arc<Notify>,
    workshop: Arc<Workshop>,
    whole_read_count: AtomicU64,
    /// Where it sends parcels to other hosts.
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
            workshop: Workshop::new(&session.environment),
            session,
            plan_budget: Arc::new(PlanBudget::of_node(budget.limit())),
            budget,
            spill: spill.map(Arc::new),
            relay_as,
            models: Mutex::default(),
            views_changed: Arc::default(),
            whole_read_count: AtomicU64::new(0),
            outlet: Outlet::of_stager(),
            waits: waits::Waits::new(),
        }
    }

    /// The open readers, and the bytes of staging buffers.
    pub fn usage(&self) -> (u64, u64) {
        (self.models().iter().map(|(_, model)| model.views.lock().readers()).sum(), self.budget.used())
    }

    /// The folder of spill files, if its disk hangs.
    pub fn hung_spill_folder(&self) -> Option<String> {
        Some(self.spill.as_ref()?.hung_dir()?.display().to_string())
    }

    /// How many versions a reader has taken whole although it had an earlier one.
    pub fn whole_read_count(&self) -> u64 {
        self.whole_read_count.load(Relaxed)
    }

    /// The models that this host's readers last took whole.
    pub fn whole_reads(&self) -> Vec<WholeRead> {
        let describe = |(name, model): (String, Arc<Model>)| {
            let (version, reason) = (*model.whole_read.lock())?;
            Some(WholeRead { model: name, version, reason: reason.into() })
        };
        self.models().into_iter().filter_map(describe).collect()
    }

    /// What this host reads, by the keys of its rosters.
    pub fn readings(&self) -> BTreeMap<RosterKey, Reading> {
        let describe =
            |(_, model): (_, Arc<Model>)| Some((model.roster_key(), model.reading(&self.views_changed)?));
        self.models().into_iter().filter_map(describe).collect()
    }

    /// Takes the rosters that the leader has sent, and frees what other hosts no longer ask for.
    pub fn follow(&self, mut rosters: BTreeMap<RosterKey, Roster>) {
        self.workshop.trim();
        let mut couriers = Vec::new();
        for (_, model) in self.models() {
            let Some(peers) = &model.stages.peers else { continue };
            peers.depot.trim();
            if let Some(roster) = rosters.remove(&model.roster_key()) {
                peers.roster.send_replace(Arc::new(roster));
            }
            let roster = peers.roster.borrow();
            if roster.members.len() > couriers.len() {
                let fit = roster.members.iter().filter(|member| !member.is_slow);
                couriers = fit.map(|member| member.address.clone()).collect();
            }
        }
        self.session.set_couriers(couriers);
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
            let peers = self.relay_as.clone().map(|me| {
                let depot = Depot::new(self.session.clone(), self.workshop.clone(), self.budget.clone());
                Peers::new(self.session.environment.clone(), me, depot)
            });
            let stages = Stagings::new(self.session.clone(), name, pool);
            let stages = stages.of_node(
                self.spill.clone(),
                peers,
                self.views_changed.clone(),
                self.plan_budget.clone(),
            );
            let model = Arc::new(Model {
                stages,
                views: Mutex::default(),
                steps: Default::default(),
                lag: Mutex::default(),
                profile: Mutex::default(),
                whole_read: Mutex::default(),
            });
            models.insert(name.to_owned(), Arc::downgrade(&model));
            model
        }))
    }
}
