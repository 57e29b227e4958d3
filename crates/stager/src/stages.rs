//! The whole stagings of one model: the newest, and any that a reader or a relay still uses.

use std::sync::{
    Arc, OnceLock, Weak,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use parking_lot::Mutex;
use reshard_base::{Error, Hash, Result, encode};
use reshard_memory::Pool;
use reshard_plan::{Demand, Layout, Plan, Seams};
use reshard_session::{Recent, Session};
use reshard_transfer::pull::{Pull, Reach, Tally, Transfer};
use reshard_wire::{Manifest, PublishId, message::Goal};
use tokio::sync::{Notify, watch};

use super::{
    Loan, Staging,
    notices::{Herald, Outlook},
    patches::Patchings,
    peers::{Peers, PeersOfTransfer},
    planning::PlanBudget,
    slots::{Slots, Space},
    spill::SpillFolder,
};

/// How many plans a model keeps. It has several while readers come and go.
const PLANS_KEPT: usize = 4;

/// Why a staging is opened.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Need {
    /// A reader waits for it, and can wait a moment for memory that is on its way back.
    Reader,
    /// A reader has waited for memory in vain.
    ImpatientReader,
    /// To pull ahead. It takes only the room that the next version would take anyway.
    Speculative,
}

/// A far site's keepers, as a reader has them from its node.
#[derive(Clone)]
pub struct KnownKeepers {
    /// Their table.
    pub table: Arc<reshard_wire::message::Keepers>,
    /// The address of that node, which is away when they are needed.
    pub own_node: String,
    /// After this too many of them may have gone.
    pub until: tokio::time::Instant,
}

/// The stagings of one model, in a node or in a reader of its own.
pub struct Stagings {
    pub(super) session: Arc<Session>,
    pub(super) model: String,
    pub(super) pool: Arc<Pool>,
    spill: Option<Arc<SpillFolder>>,
    /// Without them, all pulls go to the known keepers or to stores.
    pub(super) peers: Option<Arc<Peers>>,
    known_keepers: Option<KnownKeepers>,
    stagings: Mutex<Vec<Arc<Staging>>>,
    /// Those that are damaged. They take room for as long as a reader has them on loan.
    condemned: Mutex<Vec<Weak<Staging>>>,
    /// Each with the demand that it is for.
    plans: Recent<(Demand, Arc<Plan>), PLANS_KEPT>,
    plan_budget: Arc<PlanBudget>,
    pub(super) patchings: Patchings,
    last_layout: Mutex<Option<Arc<Layout>>>,
    /// Whether a reader has a version to patch, or is taking one together with all other hosts.
    has_joined: AtomicBool,
    /// Is told when either changes.
    news: Arc<Notify>,
    outlook: OnceLock<watch::Sender<Outlook>>,
}

impl Stagings {
    /// The stagings of a process that pulls from the stores, for itself alone.
    pub fn new(session: Arc<Session>, model: &str, pool: Arc<Pool>) -> Self {
        Self {
            session,
            model: model.to_owned(),
            pool,
            spill: None,
            peers: None,
            known_keepers: None,
            stagings: Mutex::default(),
            condemned: Mutex::default(),
            plans: Recent::default(),
            plan_budget: Arc::default(),
            patchings: Patchings::new(Arc::default()),
            last_layout: Mutex::default(),
            has_joined: AtomicBool::new(false),
            news: Arc::default(),
            outlook: OnceLock::new(),
        }
    }

    /// Has them ask these keepers before the stores.
    pub fn with_keepers(self, known_keepers: Option<KnownKeepers>) -> Self {
        Self { known_keepers, ..self }
    }

    /// Makes them a node's. Demands that don't fit the pool's budget go to files in `spill`.
    pub(crate) fn of_node(
        self,
        spill: Option<Arc<SpillFolder>>,
        peers: Option<Peers>,
        news: Arc<Notify>,
        plan_budget: Arc<PlanBudget>,
    ) -> Self {
        let patchings = Patchings::new(plan_budget.clone());
        Self { spill, peers: peers.map(Arc::new), news, plan_budget, patchings, ..self }
    }

    /// Fetches a layout that this process's own readers need.
    pub(crate) async fn layout(&self, hash: Hash) -> Result<Arc<Layout>> {
        let layout = self.session.layout(hash, None).await?;
        if self.last_layout.lock().replace(layout.clone()).is_none_or(|last| last.hash() != hash) {
            self.news.notify_one();
        }
        Ok(layout)
    }

    pub(crate) fn last_layout(&self) -> Option<Arc<Layout>> {
        self.last_layout.lock().clone()
    }

    pub(crate) fn has_joined(&self) -> bool {
        self.has_joined.load(Relaxed)
    }

    pub(crate) fn note_joined(&self) {
        if !self.has_joined.swap(true, Relaxed) {
            self.news.notify_one();
        }
    }

    /// Waits a moment if this host has yet to learn who keeps these extents.
    pub(crate) async fn await_keepers(&self, manifest: &Manifest) {
        if let Some(peers) = &self.peers {
            peers.keep.await_table(manifest).await;
        }
    }

    /// Has the sources of the next version told what `views` will ask for, now that they have this one.
    pub fn give_notice(&self, layout: &Arc<Layout>, manifest: &Manifest, views: Vec<Demand>) {
        if !self.session.delta {
            return;
        }
        let is_known = |known: &Outlook| known.views == views && *known.manifest == *manifest;
        if self.outlook.get().is_some_and(|outlook| is_known(&outlook.borrow())) {
            return;
        }
        let outlook = Outlook { layout: layout.clone(), manifest: Arc::new(manifest.clone()), views };
        let start = || {
            let orders = self.patchings.orders.clone();
            Herald::start(
                self.session.clone(),
                self.model.clone(),
                self.peers.clone(),
                orders,
                outlook.clone(),
            )
        };
        self.outlook.get_or_init(start).send_replace(outlook);
    }

    /// Whether such a transfer is under way here, or has been.
    pub(crate) fn is_pulling(&self, goal: &Goal) -> bool {
        match goal.base {
            Some(_) => self.patchings.find(|patching| patching.goal == *goal).is_some(),
            None => self.stagings.lock().iter().any(|staging| staging.publish() == goal.publish),
        }
    }

    /// Whom a transfer may ask, if its twins have `key`.
    pub(super) fn reach(&self, key: Hash, has_owners: bool) -> Reach {
        let of_transfer = |peers| Reach::Peers(Box::new(PeersOfTransfer { peers, key, has_owners }));
        let known = self.known_keepers.clone().filter(|known| tokio::time::Instant::now() < known.until);
        let alone =
            known.map_or(Reach::Stores(None), |known| Reach::Keepers(known.table, Some(known.own_node)));
        self.peers.clone().map_or(alone, of_transfer)
    }

    /// The first staging that `wanted` accepts.
    pub fn find(&self, wanted: impl Fn(&Staging) -> bool) -> Option<Loan> {
        self.stagings.lock().iter().find(|staging| is_sound(staging) && wanted(staging)).map(Loan::of)
    }

    /// Evicts the stagings that `unwanted` accepts, unless something uses or wants them.
    pub fn evict(&self, unwanted: impl Fn(&Staging) -> bool) {
        evict(&mut self.stagings.lock(), unwanted);
    }

    /// Forgets a spill file or a buffer in which a reader has found damage, so that its version is pulled afresh.
    pub(crate) fn condemn(&self, space: u64) {
        let (mut stagings, mut condemned) = (self.stagings.lock(), self.condemned.lock());
        condemned.retain(|staging| staging.strong_count() > 0);
        for staging in stagings.extract_if(.., |staging| staging.slots.space.id() == space) {
            staging.slots.space.buffer().inspect(|buffer| buffer.retire());
            condemned.push(Arc::downgrade(&staging));
        }
    }

    /// A damaged file that has this demand, with its staging. It is filled again, since there may be no room for two.
    fn file_to_mend(
        &self,
        publish: PublishId,
        layout: Hash,
        demand: &Demand,
    ) -> Option<(Arc<Staging>, Space)> {
        self.condemned.lock().iter().filter_map(Weak::upgrade).find_map(|old| {
            let Space::File(file) = &old.slots.space else { return None };
            let serves = (old.publish(), old.layout()) == (publish, layout)
                && (old.demand.hash() == demand.hash() || old.demand.covers(demand));
            let file = serves.then(|| file.again(self.session.environment.random_u64()))??;
            Some((old, Space::File(file)))
        })
    }

    /// Frees room for a read that doesn't fit, by evicting whatever no reader or relay uses: versions that have been
    /// applied, and what is being pulled ahead. The stagings of `spared` stay.
    pub fn give_way(&self, spared: Option<PublishId>) {
        self.stagings.lock().retain(|staging| is_lent(staging) || Some(staging.publish()) == spared);
    }

    /// Frees what only whole transfers need, now that `publish` comes as patches. Until then the last buffer is
    /// kept, since a dense model would need it again.
    pub(crate) fn free_before(&self, publish: PublishId) {
        let is_idle = |staging: &Arc<Staging>| staging.publish() < publish && !is_lent(staging);
        let idle: Vec<_> = self.stagings.lock().extract_if(.., |staging| is_idle(staging)).collect();
        if idle.is_empty() && self.pool.spare_ids().is_empty() {
            return;
        }
        // Freeing gigabytes takes a while.
        let pool = self.pool.clone();
        drop(self.session.environment.blocking(move || {
            drop(idle);
            pool.keep_spares(|_| false);
        }));
    }

    /// The ids of the buffers that may be handed to readers again.
    pub fn buffer_ids(&self) -> Vec<u64> {
        let stagings = self.stagings.lock();
        let mut ids: Vec<_> =
            stagings.iter().filter_map(|staging| Some(staging.slots.space.buffer()?.id())).collect();
        ids.extend(self.pool.spare_ids());
        ids
    }

    /// The staging of this demand of this publish, begun if need be. On a node it may be of a wider demand.
    pub fn open(
        &self,
        publish: PublishId,
        layout: &Arc<Layout>,
        demand: &Demand,
        need: Need,
    ) -> Result<Loan> {
        self.open_for(publish, layout, (demand, &[]), need)
    }

    /// [`Self::open`] for the demand of several views, by which its parcels are cut into cells.
    pub(crate) fn open_for(
        &self,
        publish: PublishId,
        layout: &Arc<Layout>,
        (demand, views): (&Demand, &[Demand]),
        need: Need,
    ) -> Result<Loan> {
        let mut stagings = self.stagings.lock();
        stagings.retain(|staging| is_sound(staging));
        let name = |staging: &Staging| (staging.publish(), staging.layout(), staging.slots.demand);
        let begun = |demand: &Demand| {
            stagings
                .iter()
                .find(|staging| name(staging) == (publish, layout.hash(), demand.hash()))
                .map(Loan::of)
        };
        if let Some(staging) = begun(demand) {
            return Ok(staging);
        }
        if need == Need::Speculative && stagings.iter().any(|staging| staging.publish() > publish) {
            return Err(Error::unavailable("this host has moved on to a newer version"));
        }
        let ((demand, plan), mended) = match self.file_to_mend(publish, layout.hash(), demand) {
            Some((old, file)) => ((old.demand.clone(), old.plan().clone()), Some(file)),
            None => (self.plan(layout, demand), None),
        };
        if let Some(staging) = begun(&demand) {
            return Ok(staging);
        }
        evict(&mut stagings, |staging| staging.publish() != publish);
        let seams = if views.len() > 1 { Seams::of(layout, views) } else { Seams::default() };
        let slots = Arc::new(Slots {
            model: self.model.clone(),
            publish,
            layout: layout.hash(),
            demand: demand.hash(),
            space: mended.map_or_else(|| self.space(&plan, &seams, need), Ok)?,
            seams,
            cells: Mutex::default(),
            filled: (0..plan.parcel_count()).map(|_| OnceLock::new()).collect(),
            failure: OnceLock::new(),
            environment: self.session.environment.clone(),
            plan,
        });
        Ok(Loan::of(stagings.push_mut(self.start(slots, layout.clone(), demand, need))))
    }

    /// Memory if there is some. Otherwise a file, unless memory may still come back in time.
    fn space(&self, plan: &Plan, seams: &Seams, need: Need) -> Result<Space> {
        let len = plan.bytes();
        // A reader keeps the buffers that it has mapped, also after its credential is revoked.
        self.pool.retire_before(self.session.endpoint.revoked().borrow().len() as u64);
        // Other models' idle buffers needn't go for a demand that wouldn't fit anyway.
        let may_fit = self.pool.budget().could_hold(len) || self.pool.has_spare(len as usize);
        let spill = self.spill.as_ref().filter(|_| !may_fit || need == Need::ImpatientReader);
        let full = match may_fit {
            true => self.pool.take(len as usize),
            false => Err(self.pool.budget().refusal(len)),
        };
        let full = match full {
            Ok(buffer) => {
                self.pool.keep_spares(|_| false);
                return Ok(Space::Memory(buffer));
            }
            Err(full) => full,
        };
        let Some(spill) = spill else { return Err(full) };
        let file = spill.claim(plan, seams.clone(), self.session.environment.random_u64(), full.clone())?;
        tracing::info!("model {:?} is staged in a file, since {}", self.model, full.message);
        Ok(Space::File(file))
    }

    /// A demand whose plan doesn't fit the budget is widened to whole tensors, which costs bytes in place of memory.
    pub(super) fn plan(&self, layout: &Layout, demand: &Demand) -> (Demand, Arc<Plan>) {
        let key = Hash::of(&encode(&(layout.hash(), demand.hash())));
        let exact = || {
            let plan =
                self.plan_budget.charge(layout, std::slice::from_ref(demand), || Plan::new(layout, demand));
            Some((demand.clone(), plan?))
        };
        let planned = self.plans.get(key).or_else(exact).unwrap_or_else(|| {
            tracing::warn!(
                "readers of model {:?} have too many boxes to plan, so it pulls whole tensors",
                self.model
            );
            let widened = demand.widened(layout);
            let plan = Arc::new(Plan::new(layout, &widened));
            (widened, plan)
        });
        self.plans.insert(key, planned.clone());
        planned
    }

    fn start(&self, slots: Arc<Slots>, layout: Arc<Layout>, demand: Demand, need: Need) -> Arc<Staging> {
        let (session, tally) = (self.session.clone(), Tally::default());
        let transfer = Transfer {
            session: session.clone(),
            goal: Goal {
                model: self.model.clone(),
                layout: layout.hash(),
                model_bytes: layout.bytes(),
                publish: slots.publish,
                base: None,
            },
            layout,
            weights: (0..slots.plan.parcel_count()).map(|index| slots.plan.parcel(index).len).collect(),
            takes_patches: false,
            // Only a publish under way reaches all hosts at once. At other times an owner would take extents for nobody.
            reach: self.reach(slots.demand, need == Need::Speculative),
            tally: Some(tally.clone()),
        };
        let (pull, (loans, wants)) = (Pull::start(transfer, slots.clone()), Default::default());
        Arc::new(Staging { session, demand, slots, pull, tally, loans, wants })
    }

    /// Readies the buffer of the first version, so that it doesn't wait for fresh pages.
    pub(super) fn prepare_first(&self, layout: &Layout, demand: &Demand) {
        let (len, stagings) = (self.plan(layout, demand).1.bytes() as usize, self.stagings.lock());
        self.pool.keep_spares(|spare| spare == len);
        if stagings.is_empty()
            && !self.pool.has_spare(len)
            && self.pool.budget().can_spare_early(len as u64)
            && let Ok(touch) = self.pool.prepare(len)
        {
            drop(self.session.environment.blocking(touch));
        }
    }
}

/// A staging whose spill file has failed is passed over, so that the next read begins another.
fn is_sound(staging: &Staging) -> bool {
    staging.slots.failure.get().is_none()
}

fn is_lent(staging: &Staging) -> bool {
    staging.loans.load(Relaxed) > 0
}

fn evict(stagings: &mut Vec<Arc<Staging>>, unwanted: impl Fn(&Staging) -> bool) {
    stagings.retain(|staging| is_lent(staging) || staging.wants.load(Relaxed) > 0 || !unwanted(staging));
}
