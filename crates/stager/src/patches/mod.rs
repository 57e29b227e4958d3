//! Bringing a version to a host as its changes: a patch for each view and extent, from the state that the readers'
//! own arrays hold. The host keeps no copy of the model.

mod handover;
mod orders;
mod patching;
mod puller;
mod routes;

use std::sync::Arc;

pub(crate) use handover::send_patches;
use orders::Orders;
use parking_lot::Mutex;
pub(crate) use patching::Patching;
pub use patching::{ViewPatches, pull_pieces};
use puller::Goal;
use reshard_base::{Error, Hash, Result, encode};
use reshard_plan::{Demand, Layout};
use reshard_proto::{
    HoldId, Manifest, PublishId,
    message::{Basis, Resolved},
};
use reshard_session::Recent;

use crate::{Stagings, Tally};

/// How many sets of views a model keeps the stencils of. It has several while readers come and go.
const ORDERS_KEPT: usize = 3;
/// How many patchings a model keeps, for readers and relays that ask late.
const PATCHINGS_KEPT: usize = 3;
/// Why a version is staged whole if its writers sent it so.
const DENSE: &str = "too much of the version has changed";

/// The readers that one process stages a model for.
#[derive(Clone)]
pub struct Audience {
    /// Their distinct views, in the same order on every host that has them.
    pub views: Vec<Demand>,
    /// The union of those.
    pub demand: Demand,
    /// The newest state that any of them can be patched from.
    pub basis: Option<Basis>,
}

impl Audience {
    /// One reader.
    pub fn of_one(view: &Demand, basis: Option<Basis>) -> Self {
        Self { views: vec![view.clone()], demand: view.clone(), basis }
    }
}

/// One model's patchings.
#[derive(Default)]
pub(crate) struct Patchings {
    orders: Recent<Arc<Orders>, ORDERS_KEPT>,
    /// Oldest first.
    recent: Mutex<Vec<Arc<Patching>>>,
}

impl Patchings {
    fn find(
        &self,
        publish: PublishId,
        basis: Basis,
        wanted: impl Fn(&Orders) -> bool,
    ) -> Option<Arc<Patching>> {
        find(&self.recent.lock(), publish, basis, wanted)
    }
}

fn find(
    patchings: &[Arc<Patching>],
    publish: PublishId,
    basis: Basis,
    wanted: impl Fn(&Orders) -> bool,
) -> Option<Arc<Patching>> {
    let fits = |goal: &Goal| (goal.publish, goal.basis) == (publish, Some(basis)) && wanted(&goal.orders);
    patchings.iter().find(|patching| fits(&patching.goal)).cloned()
}

impl Stagings {
    /// The patches that bring `view` from `basis` to a held version, or else why it must be staged whole.
    pub async fn patches(
        &self,
        view: &Demand,
        basis: Option<Basis>,
        hold: HoldId,
        resolved: &Resolved,
        layout: &Arc<Layout>,
    ) -> Result<Result<ViewPatches, &'static str>> {
        let audience = Audience::of_one(view, basis);
        match self
            .patching_for(Some(view.hash()), &audience, resolved.version.publish, layout, &resolved.manifest)
            .await
        {
            Ok(patching) => patching.fill(hold, resolved).await.map(|()| patching.patches_of(view.hash())),
            Err(reason) => Ok(Err(reason)),
        }
    }

    /// A patching from the audience's basis that covers `view`, begun for the whole audience if need be. Otherwise
    /// it says why the version is to be staged whole. `manifest` has the extents that are known so far.
    pub(crate) async fn patching_for(
        &self,
        view: Option<Hash>,
        audience: &Audience,
        publish: PublishId,
        layout: &Arc<Layout>,
        manifest: &Manifest,
    ) -> Result<Arc<Patching>, &'static str> {
        let basis = self.usable(audience.basis, publish, layout)?;
        // A dense model is spared the stencils.
        if basis.publish != publish && !manifest.extents.iter().any(|entry| entry.is_delta) {
            return Err(DENSE);
        }
        let covers = |orders: &Orders| view.is_none_or(|view| orders.place_of(view).is_some());
        let begun = self.patchings.find(publish, basis, covers);
        let orders = match &begun {
            Some(patching) => patching.goal.orders.clone(),
            None => self.orders(layout, &audience.views).await,
        };
        if !orders.fit_requests() {
            return Err("its readers' views overlap too much");
        }
        if basis.publish != publish && orders.are_mostly_whole(manifest) {
            return Err(DENSE);
        }
        let patching = begun.unwrap_or_else(|| self.begin_patching(orders, audience, publish, basis));
        patching.given_up().map_or(Ok(patching), Err)
    }

    /// Whether patches of this publish are being pulled, or have been.
    pub(crate) fn is_patching(&self, publish: PublishId) -> bool {
        let recent = self.patchings.recent.lock();
        recent.iter().any(|patching| patching.goal.publish == publish && patching.given_up().is_none())
    }

    /// The patching that another host asks for, begun if this host has the same `views`.
    pub(crate) async fn patching_to_relay(
        &self,
        views: Hash,
        audience: Option<Audience>,
        publish: PublishId,
        basis: Basis,
    ) -> Result<Arc<Patching>> {
        if let Some(patching) = self.patchings.find(publish, basis, |orders| orders.key == views) {
            return Ok(patching);
        }
        let other_views = || Error::unavailable("this host has other views now");
        let audience = audience.ok_or_else(other_views)?;
        if self.patchings.recent.lock().iter().any(|patching| patching.goal.publish > publish) {
            return Err(Error::unavailable("this host has moved on to a newer version"));
        }
        let layout = self.session.layout(basis.layout, None).await?;
        self.usable(Some(basis), publish, &layout).map_err(Error::unavailable)?;
        let orders = self.orders(&layout, &audience.views).await;
        if orders.key != views {
            return Err(other_views());
        }
        Ok(self.begin_patching(orders, &audience, publish, basis))
    }

    fn usable(
        &self,
        basis: Option<Basis>,
        publish: PublishId,
        layout: &Layout,
    ) -> Result<Basis, &'static str> {
        match basis {
            _ if !self.session.delta => Err("deltas are turned off"),
            None => Err("it has no earlier version to patch"),
            Some(basis) if basis.layout != layout.hash() => Err("the writers' layout has changed"),
            Some(basis) if basis.publish > publish => Err("it has a newer version than it asks for"),
            Some(basis) => Ok(basis),
        }
    }

    async fn orders(&self, layout: &Arc<Layout>, views: &[Demand]) -> Arc<Orders> {
        let key = Hash::of(&encode(&(layout.hash(), Vec::from_iter(views.iter().map(Demand::hash)))));
        let plan = async {
            let (layout, views) = (layout.clone(), views.to_vec());
            Ok(Arc::new(self.session.environment.blocking(move || Orders::of_views(&layout, &views)).await))
        };
        self.patchings.orders.get_or_fetch(key, plan).await.expect("planning doesn't fail")
    }

    fn begin_patching(
        &self,
        orders: Arc<Orders>,
        audience: &Audience,
        publish: PublishId,
        basis: Basis,
    ) -> Arc<Patching> {
        self.free_before(publish);
        let membership = self.membership(audience.demand.hash());
        let mut recent = self.patchings.recent.lock();
        if let Some(patching) = find(&recent, publish, basis, |begun| begun.key == orders.key) {
            return patching;
        }
        let (session, model, tally) = (self.session.clone(), self.model.clone(), Tally::default());
        let goal = Goal { session, model, publish, basis: Some(basis), orders, tally };
        let patching = Arc::new(Patching::start(goal, membership));
        // Whoever still waits for an earlier one keeps it alive.
        recent.retain(|earlier| earlier.goal.publish >= basis.publish);
        if recent.len() == PATCHINGS_KEPT {
            recent.remove(0);
        }
        recent.push(patching.clone());
        patching
    }
}
