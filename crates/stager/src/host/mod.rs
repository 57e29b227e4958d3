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
use reshard_plan::Layout;
use reshard_session::Session;
use reshard_source::{Outlet, Workshop};
use reshard_wire::{
    WholeRead,
    limits::check_name,
    message::{
        HostModels, KeeperNews, Keepers, Keeping, Reading, Resolved, Roster, RosterChanges, RosterKey, Update,
    },
};
use tokio::sync::Notify;

use crate::{
    SpillFolder, Stagings,
    depot::Depot,
    keep::{Keep, Room},
    peers::Peers,
    planning::PlanBudget,
};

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

    fn note_staged(&self, resolved: &Resolved, layout: &Arc<Layout>, is_whole: bool) {
        self.stages.note_joined();
        let Some(peers) = &self.stages.peers else { return };
        if is_whole {
            peers.keep.note_whole_read(layout.hash());
        }
        peers.keep.note_staged(resolved.version.publish, layout, &resolved.manifest);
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
    /// What it keeps for its site, by model.
    keeps: Mutex<BTreeMap<String, Arc<Keep>>>,
    /// What that costs.
    pub keep_room: Arc<Room>,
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
        keep_memory: Option<u64>,
        relay_as: Option<String>,
    ) -> Self {
        Self {
            workshop: Workshop::new(&session.environment),
            keeps: Mutex::default(),
            outlet: Outlet::of_stager(&session.environment),
            keep_room: Room::new(&session.environment, keep_memory, budget.clone()),
            session,
            plan_budget: Arc::new(PlanBudget::of_node(budget.limit())),
            budget,
            spill: spill.map(Arc::new),
            relay_as,
            models: Mutex::default(),
            views_changed: Arc::default(),
            whole_read_count: AtomicU64::new(0),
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

    /// What the leader is told of this host's models.
    pub fn report(&self) -> HostModels {
        HostModels { readings: self.readings(), keeping: self.keeping(), whole_reads: self.whole_reads() }
    }

    /// The models that this host's readers last took whole.
    fn whole_reads(&self) -> BTreeMap<String, WholeRead> {
        let describe = |(name, model): (String, Arc<Model>)| {
            let (version, reason) = (*model.whole_read.lock())?;
            Some((name.clone(), WholeRead { model: name, version, reason: reason.into() }))
        };
        self.models().into_iter().filter_map(describe).collect()
    }

    /// What this host reads, by the keys of its rosters.
    fn readings(&self) -> BTreeMap<RosterKey, Reading> {
        let describe =
            |(_, model): (_, Arc<Model>)| Some((model.roster_key(), model.reading(&self.views_changed)?));
        self.models().into_iter().filter_map(describe).collect()
    }

    /// What this host keeps, by model. It first drops the models that nobody here has read for long.
    fn keeping(&self) -> BTreeMap<String, Keeping> {
        let models = self.models().into_iter().filter(|(_, model)| model.views.lock().readers() > 0);
        let (read, mut reports) = (BTreeMap::from_iter(models), BTreeMap::new());
        self.keeps.lock().retain(|name, keep| {
            let takes_part = keep.takes_part(read.contains_key(name));
            let bases = || read.get(name).map(|model| model.views.lock().bases()).unwrap_or_default();
            reports.extend(takes_part.then(|| (name.clone(), keep.report(bases))));
            takes_part || Arc::strong_count(keep) > 1
        });
        reports
    }

    /// The keepers of a model at this site, for a reader of this host that pulls something itself.
    pub async fn keepers(&self, model: &str) -> Keepers {
        let Some(keep) = self.keeps.lock().get(model).cloned() else { return Keepers::default() };
        keep.await_table_for(reshard_base::timing::KEEPERS_KNOWN_WITHIN).await;
        Keepers::clone(&keep.table())
    }

    /// Flips one bit of what it keeps, for tests, and tells whether there was any.
    pub fn damage_kept(&self, random: u64) -> bool {
        self.keeps.lock().values().any(|keep| keep.damage(random))
    }

    /// Takes what the leader has sent, and frees what other hosts no longer ask for. It tells whether all changes have fitted.
    pub fn follow(
        &self,
        mut rosters: BTreeMap<RosterKey, Update<Roster, RosterChanges>>,
        mut keepers: BTreeMap<String, KeeperNews>,
    ) -> bool {
        let (mut new_tables, mut all_fit) = (Vec::new(), true);
        for (name, keep) in self.keeps.lock().iter() {
            let news = keepers.remove(name);
            new_tables.extend(news.as_ref().is_some_and(|news| news.table.is_some()).then(|| name.clone()));
            all_fit &= keep.follow(news);
        }
        self.keep_room.trim();
        self.workshop.trim();
        let (mut couriers, mut roster_size) = (Vec::new(), 0);
        for (name, model) in self.models() {
            let Some(peers) = &model.stages.peers else { continue };
            peers.depot.trim();
            let roster = rosters.remove(&model.roster_key()).map(|it| it.applied_to(&peers.roster.borrow()));
            all_fit &= !matches!(roster, Some(None));
            if let Some(roster) = roster.flatten() {
                peers.roster.send_replace(Arc::new(roster));
            } else if new_tables.contains(&name) {
                peers.roster.send_modify(|_| {});
            }
            let roster = peers.roster.borrow();
            roster_size = roster_size.max(roster.members.len());
            if roster.members.len() > couriers.len() {
                let fit = roster.members.iter().filter(|member| !member.is_slow);
                // A host that is loading has a full link, so it is a courier only if few others are.
                let has_joined = |member: &&reshard_wire::message::Member| {
                    roster.interests.get(member.interest as usize).is_some_and(|it| !it.is_joining)
                };
                let are_most_joining = 4 * fit.clone().filter(has_joined).count() < roster.members.len();
                couriers = fit
                    .filter(|member| are_most_joining || has_joined(member))
                    .map(|member| member.address.clone())
                    .collect();
            }
        }
        self.session.set_couriers(couriers);
        *self.session.roster_size.lock() = roster_size;
        all_fit && rosters.is_empty() && keepers.is_empty()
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
                let start =
                    || Keep::start(&self.session, self.workshop.clone(), self.keep_room.clone(), name, &me);
                let keep = self.keeps.lock().entry(name.to_owned()).or_insert_with(start).clone();
                let depot = Depot::new(
                    self.session.clone(),
                    self.workshop.clone(),
                    self.budget.clone(),
                    keep.clone(),
                );
                Peers::new(self.session.environment.clone(), me, depot, keep)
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
