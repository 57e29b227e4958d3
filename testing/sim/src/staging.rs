//! One demand of one publish, pulled as the real [`Scheduler`] orders.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    rc::Rc,
};

use futures::{StreamExt, future::abortable, stream::FuturesUnordered};
use reshard_base::{Error, ErrorKind, Hash, Result};
use reshard_plan::{Demand, Layout, Plan};
use reshard_proto::{
    ExtentId, Located, Manifest, PublishId,
    message::{Base, ParcelName, Relay},
    pull::{Ending, Kind, Order, Scheduler},
};
use tokio::sync::Notify;

use crate::{
    network::{Payload, address, call},
    node::Node,
    reader::Stager,
    store::Store,
    world::{below, note, now, sleep_ms, until},
};

#[derive(Clone)]
struct Filled {
    digest: Hash,
    sum: u64,
    bytes: Vec<u8>,
}

pub struct Staging {
    pub layout: Rc<Layout>,
    pub plan: Plan,
    publish: PublishId,
    scheduler: RefCell<Scheduler>,
    extents: RefCell<BTreeMap<u32, Located>>,
    filled: RefCell<BTreeMap<u32, Filled>>,
    /// How often each parcel's whole route has failed.
    failures: RefCell<BTreeMap<u32, u32>>,
    /// News of a stuck parcel, with its extent if both holders lack that.
    stuck: Cell<Option<Option<u32>>>,
    halted: Cell<bool>,
    wants: Cell<usize>,
    changed: Notify,
}

/// Keeps a staging pulling.
pub struct Want(Rc<Staging>);

impl Drop for Want {
    fn drop(&mut self) {
        self.0.wants.update(|wants| wants - 1);
    }
}

impl Staging {
    pub fn new(publish: PublishId, layout: Rc<Layout>, demand: &Demand) -> Rc<Self> {
        let plan = Plan::new(&layout, demand);
        let parcels = (0..plan.parcel_count()).map(|index| plan.parcel(index));
        let scheduler = Scheduler::new(parcels.map(|parcel| (parcel.extent, parcel.len)), below(64) as u32);
        let scheduler = RefCell::new(scheduler);
        let (extents, filled, failures, stuck, halted, wants, changed) = Default::default();
        Rc::new(Self {
            layout,
            plan,
            publish,
            scheduler,
            extents,
            filled,
            failures,
            stuck,
            halted,
            wants,
            changed,
        })
    }

    pub fn is_complete(&self) -> bool {
        self.scheduler.borrow().is_complete()
    }

    pub async fn completion(&self) {
        until(25, || self.is_complete()).await;
    }

    pub async fn next_stuck(&self) -> Option<u32> {
        until(50, || self.stuck.get().is_some()).await;
        self.stuck.take().flatten()
    }

    pub fn want(self: &Rc<Self>, manifest: &Manifest) -> Want {
        self.wants.update(|wants| wants + 1);
        self.locate(manifest);
        Want(self.clone())
    }

    pub fn locate(&self, manifest: &Manifest) {
        self.halted.set(false);
        manifest.located().for_each(|extent| self.locate_one(extent));
    }

    fn locate_one(&self, extent: Located) {
        self.scheduler.borrow_mut().locate(now(), &extent);
        self.extents.borrow_mut().insert(extent.index, extent);
        self.changed.notify_one();
    }

    /// The complete buffer, if it came from the extents that the commit names.
    pub fn bytes(&self, manifest: &Manifest) -> Result<Vec<u8>> {
        let filled = self.filled.borrow();
        let committed = |parcel: u32| manifest.extents[self.plan.parcel(parcel).extent as usize].digest;
        match filled.iter().all(|(parcel, filled)| filled.digest == committed(*parcel)) {
            true => Ok(filled.values().flat_map(|filled| filled.bytes.clone()).collect()),
            false => Err(Error::unavailable("what was pulled ahead isn't what was committed")),
        }
    }

    fn parcel(&self, index: u32) -> Option<Filled> {
        self.filled.borrow().get(&index).cloned()
    }

    /// Carries out the schedule, until every parcel is staged.
    pub async fn pull(self: Rc<Self>, stager: Rc<Stager>, base: Option<Rc<Self>>) {
        let (mut pulls, mut cancels) = (FuturesUnordered::new(), BTreeMap::new());
        while !self.is_complete() {
            for order in self.poll(&stager) {
                match order {
                    Order::Pull { parcel, kind, address, .. } => {
                        let (pull, cancel) =
                            abortable(self.pull_parcel(&stager, base.as_deref(), parcel, kind, address));
                        cancels.insert(parcel, cancel);
                        pulls.push(async move { (parcel, pull.await.unwrap_or(Ending::Cancelled)) });
                    }
                    Order::Cancel(parcel) => {
                        note("pull cancelled", (stager.process.machine, self.publish, parcel));
                        cancels[&parcel].abort();
                    }
                    Order::Stuck { parcel, lacking } => {
                        note("parcel stuck", (stager.process.machine, self.publish, parcel, lacking));
                        *self.failures.borrow_mut().entry(parcel).or_default() += 1;
                        if !self.halted.replace(self.halted.get() || lacking) {
                            self.stuck.set(Some(lacking.then(|| self.plan.parcel(parcel).extent)));
                        }
                    }
                }
            }
            let busy = self.scheduler.borrow().is_busy();
            tokio::select! {
                biased;
                Some((parcel, ending)) = pulls.next() => {
                    self.scheduler.borrow_mut().finished(now(), parcel, ending);
                }
                () = self.changed.notified() => {}
                () = sleep_ms(50..51), if busy => {}
            }
        }
    }

    fn poll(&self, stager: &Stager) -> Vec<Order> {
        let mut scheduler = self.scheduler.borrow_mut();
        if let Some(cohort) = &*stager.cohort.borrow() {
            scheduler.set_cohort(now(), &cohort.members, &address(stager.process.machine));
        }
        scheduler.set_eager(now(), self.wants.get() > 0 && !self.halted.get());
        scheduler.poll(now())
    }

    async fn pull_parcel(
        &self,
        stager: &Stager,
        base: Option<&Self>,
        parcel: u32,
        kind: Kind,
        address: String,
    ) -> Ending {
        let extent = self.extents.borrow()[&self.plan.parcel(parcel).extent].clone();
        let name = ParcelName {
            digest: extent.digest,
            demand: stager.demand.hash(),
            order: self.plan.order(),
            index: parcel,
        };
        let base = base.and_then(|base| Some((base.publish, base.parcel(parcel)?)));
        // A delta that gives the wrong bytes is followed by the whole parcel.
        for base in base.map(Some).into_iter().chain([None]) {
            let offer = base.as_ref().map(|(publish, old)| Base { publish: *publish, digest: old.digest });
            let (sum, payload) = match self.request(stager, kind, &address, name, &extent, offer).await {
                Ok(answer) => answer,
                Err(error) if error.kind == ErrorKind::NotFound => return Ending::Lacking,
                Err(_) => return Ending::Failed,
            };
            let bytes = payload.receive(base.as_ref().map(|(_, old)| &old.bytes[..]));
            if name.checksum(&bytes) == sum {
                let earlier =
                    self.filled.borrow_mut().insert(parcel, Filled { digest: name.digest, sum, bytes });
                assert!(earlier.is_none(), "a parcel is staged once");
                return Ending::Staged;
            }
        }
        Ending::Failed
    }

    async fn request(
        &self,
        stager: &Stager,
        kind: Kind,
        address: &str,
        name: ParcelName,
        extent: &Located,
        base: Option<Base>,
    ) -> Result<(u64, Payload)> {
        let (publish, layout) = (self.publish, self.layout.hash());
        if kind == Kind::Store {
            let (id, gather) = (ExtentId { publish, index: extent.index }, self.plan.gather(name.index));
            let cut = async move |node: Rc<Node>| Store::meant(&node, node.id)?.cut(id, name, &gather, base);
            return call(&stager.process, address, cut).await;
        }
        let (model, base) = (stager.model.into(), base.map(|base| base.publish));
        let request = Relay { model, layout, publish, name, extent: extent.clone(), base };
        call(&stager.process, address, async |node| relay(&node, request).await).await
    }
}

/// Serves a member of the cohort, reading through to a store if need be.
async fn relay(node: &Node, request: Relay) -> Result<(u64, Payload)> {
    let stager = node.stager.as_ref().expect("only stagers are in cohorts");
    let (staging, index) = (stager.staging(request.publish, request.layout).await?, request.name.index);
    if staging.parcel(index).is_none() {
        if !staging.extents.borrow().contains_key(&request.extent.index) {
            staging.locate_one(request.extent);
        }
        staging.scheduler.borrow_mut().read_through(now(), index);
        staging.changed.notify_one();
        let failures = || staging.failures.borrow().get(&index).copied();
        let before = failures();
        until(10, || staging.filled.borrow().contains_key(&index) || failures() != before).await;
    }
    let parcel = staging.parcel(index).filter(|parcel| parcel.digest == request.name.digest);
    let parcel = parcel.ok_or_else(|| Error::not_found("no store would give this relay the parcel"))?;
    let base = request.base.and_then(|base| stager.stagings.borrow().get(&base)?.0.parcel(index));
    note("parcel relayed", ());
    Ok((parcel.sum, Payload::of(&parcel.bytes, base.as_ref().map(|base| &base.bytes[..]))))
}
