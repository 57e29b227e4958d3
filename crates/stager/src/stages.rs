//! The stagings of one model: the newest complete one, as the base of deltas, the one being pulled, and
//! any that a reader still uses.

use std::{
    collections::BTreeMap,
    sync::{Arc, OnceLock},
};

use parking_lot::Mutex;
use reshard_base::{Error, Hash, Result, encode};
use reshard_memory::Pool;
use reshard_plan::{Demand, Layout, Plan};
use reshard_proto::{PublishId, message::Cohort};
use tokio::sync::{mpsc, watch};

use super::{
    Staging,
    patches::Patchings,
    pull::{Membership, Puller},
    repairs::Progress,
    staging::Slots,
};
use reshard_session::{Recent, Session};

/// How many plans a model keeps. It has several while readers come and go.
const PLANS_KEPT: usize = 4;

/// Why a staging is opened.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Need {
    /// A reader waits for it.
    Reader,
    /// To pull ahead or to relay. It takes only the room that the next version would take anyway.
    Speculative,
}

/// The stagings of one model, in a node or in a reader of its own.
pub struct Stagings {
    pub(super) session: Arc<Session>,
    pub(super) model: String,
    pool: Arc<Pool>,
    /// This host's address, if it relays.
    relay_as: Option<String>,
    stagings: Mutex<Vec<Arc<Staging>>>,
    plans: Recent<Arc<Plan>, PLANS_KEPT>,
    pub(super) patchings: Patchings,
    /// By demand.
    cohorts: Mutex<BTreeMap<Hash, watch::Sender<Cohort>>>,
}

impl Stagings {
    /// `relay_as` is the address at which the cohort reaches this host. Without it, all pulls go to stores.
    pub fn new(session: Arc<Session>, model: &str, pool: Arc<Pool>, relay_as: Option<String>) -> Self {
        Self {
            session,
            model: model.to_owned(),
            pool,
            relay_as,
            stagings: Mutex::default(),
            plans: Recent::default(),
            patchings: Patchings::default(),
            cohorts: Mutex::default(),
        }
    }

    /// The first staging that `wanted` accepts.
    pub fn find(&self, wanted: impl Fn(&Staging) -> bool) -> Option<Arc<Staging>> {
        self.stagings.lock().iter().find(|staging| wanted(staging)).cloned()
    }

    /// Evicts the stagings that `unwanted` accepts, unless something uses or wants them.
    pub fn evict(&self, unwanted: impl Fn(&Staging) -> bool) {
        evict(&mut self.stagings.lock(), unwanted);
    }

    /// Frees room for a read of `publish` that doesn't fit, by evicting whatever else no reader or relay uses:
    /// bases of deltas, and what is being pulled ahead.
    pub fn give_way(&self, publish: PublishId) {
        self.stagings.lock().retain(|staging| is_used(staging) || staging.publish() == publish);
    }

    /// The ids of the buffers that may be handed to readers again.
    pub fn buffer_ids(&self) -> Vec<u64> {
        let mut ids: Vec<_> = self.stagings.lock().iter().map(|staging| staging.slots.buffer.id()).collect();
        ids.extend(self.pool.spare_ids());
        ids
    }

    /// The cohorts of `current` and of all staged demands, with a way to update each. Others are forgotten.
    pub fn cohorts(&self, current: Option<Hash>) -> Vec<(Hash, watch::Sender<Cohort>)> {
        let demands: Vec<_> =
            self.stagings.lock().iter().map(|staging| staging.slots.demand).chain(current).collect();
        let mut cohorts = self.cohorts.lock();
        cohorts.retain(|demand, _| demands.contains(demand));
        demands.into_iter().map(|demand| (demand, cohorts.entry(demand).or_default().clone())).collect()
    }

    /// The staging of this demand of this publish, begun if need be.
    pub fn open(
        &self,
        publish: PublishId,
        layout: &Layout,
        demand: &Demand,
        need: Need,
    ) -> Result<Arc<Staging>> {
        let mut stagings = self.stagings.lock();
        let same_plan = |staging: &&Arc<Staging>| {
            (staging.layout(), staging.slots.demand) == (layout.hash(), demand.hash())
        };
        if let Some(staging) = stagings.iter().filter(same_plan).find(|staging| staging.publish() == publish)
        {
            return Ok(staging.clone());
        }
        if need == Need::Speculative && stagings.iter().any(|staging| staging.publish() > publish) {
            return Err(Error::unavailable("this host has moved on to a newer version"));
        }
        let plan = self.plan(layout, demand);
        let bases =
            stagings.iter().filter(same_plan).filter(|staging| self.session.delta && staging.is_complete());
        let mut base = bases.max_by_key(|staging| staging.publish()).cloned();
        let mut take_buffer = || {
            evict(&mut stagings, |staging| staging.publish() != publish);
            self.pool.take(plan.bytes() as usize)
        };
        let buffer = match take_buffer() {
            Err(_) if need == Need::Reader && base.take().is_some() => take_buffer(),
            buffer => buffer,
        }?;
        let mut room = self.buffers().saturating_sub(stagings.len() + 1);
        self.pool.keep_spares(|len| {
            len == buffer.memory().len() && room.checked_sub(1).map(|rest| room = rest).is_some()
        });
        let slots = Arc::new(Slots {
            model: self.model.clone(),
            publish,
            layout: layout.hash(),
            demand: demand.hash(),
            tally: Default::default(),
            filled: (0..plan.parcel_count()).map(|_| OnceLock::new()).collect(),
            plan,
            buffer,
        });
        let staging = self.start(slots, base.map(|base| base.slots.clone()), demand.clone());
        stagings.push(staging.clone());
        Ok(staging)
    }

    fn plan(&self, layout: &Layout, demand: &Demand) -> Arc<Plan> {
        let key = Hash::of(&encode(&(layout.hash(), demand.hash())));
        let plan = self.plans.get(key).unwrap_or_else(|| Arc::new(Plan::new(layout, demand)));
        self.plans.insert(key, plan.clone());
        plan
    }

    /// This host's place in the cohort of a demand, if it relays.
    pub(super) fn membership(&self, demand: Hash) -> Option<Membership> {
        let me = self.relay_as.clone()?;
        Some(Membership { me, cohort: self.cohorts.lock().entry(demand).or_default().subscribe() })
    }

    fn start(&self, slots: Arc<Slots>, base: Option<Arc<Slots>>, demand: Demand) -> Arc<Staging> {
        let membership = self.membership(slots.demand);
        let ((inputs, receiver), (sender, progress)) =
            (mpsc::unbounded_channel(), watch::channel(Progress::Pulling));
        let puller = Puller::new(self.session.clone(), slots.clone(), base, membership, sender);
        self.session.environment.spawn(puller.run(receiver));
        Arc::new(Staging { session: self.session.clone(), demand, slots, inputs, progress })
    }

    /// Readies the buffer of the first version, so that it doesn't wait for fresh pages.
    pub(super) fn prepare_first(&self, layout: &Layout, demand: &Demand) {
        self.ready_buffers(&self.plan(layout, demand), 1);
    }

    /// Readies the buffer of the version after `staging`. Any sooner, its pages would compete with this one's.
    pub fn prepare_next(&self, staging: &Staging) {
        self.ready_buffers(staging.plan(), self.buffers());
    }

    fn ready_buffers(&self, plan: &Plan, count: usize) {
        let (stagings, len) = (self.stagings.lock(), plan.bytes() as usize);
        self.pool.keep_spares(|spare| spare == len);
        let in_use = stagings.iter().filter(|staging| staging.plan().bytes() == plan.bytes()).count();
        for touch in (in_use + self.pool.spare_ids().len()..count).map_while(|_| self.pool.prepare(len).ok())
        {
            drop(self.session.environment.blocking(touch));
        }
    }

    /// One for the version that is pulled, and one for the base of its deltas.
    fn buffers(&self) -> usize {
        1 + usize::from(self.session.delta)
    }
}

/// The list has the only reference to a staging that no reader, relay or base uses.
fn is_used(staging: &Arc<Staging>) -> bool {
    Arc::strong_count(staging) > 1
}

fn evict(stagings: &mut Vec<Arc<Staging>>, unwanted: impl Fn(&Staging) -> bool) {
    // Each `Want` is a weak reference.
    stagings.retain(|staging| is_used(staging) || Arc::weak_count(staging) > 0 || !unwanted(staging));
}
