//! Bringing a version to a host as its changes: a patch for each view and extent, from the state that the readers'
//! own arrays hold. The host keeps no copy of the model.

mod distance;
mod handover;
mod orders;
mod patching;
mod shelf;

use std::sync::Arc;

use distance::Distance;
pub(crate) use handover::{Handover, send_patches};
pub(crate) use orders::{Orders, RecentOrders, key_of};
use parking_lot::Mutex;
pub(crate) use patching::Patching;
pub use patching::{ViewPatches, pull_fingerprints, pull_pieces};
use reshard_base::{Error, Hash, Result, encode};
use reshard_plan::{Demand, Layout};
use reshard_session::Recent;
use reshard_wire::{
    HoldId, Manifest, PublishId, Selector,
    message::{Basis, Goal, Resolved, Waiter},
};
use shelf::ALWAYS_FITS_BYTES;
pub(crate) use shelf::longest_patches;

use crate::Stagings;

/// How many patchings a model keeps, for readers and relays that ask late.
const PATCHINGS_KEPT: usize = 8;
/// A patching of an earlier publish isn't kept for them if it has more bytes than this.
const MAX_EARLIER_BYTES: u64 = 128 << 20;
/// A version is staged whole if more than this share of what the views take would come as whole pieces.
const MAX_WHOLE_SHARE: f64 = 0.5;
/// Why a version is staged whole if its writers sent it so.
const DENSE: &str = "too much of the version has changed";
const NEW_LAYOUT: &str = "the writers' layout has changed";
const OUT_OF_REACH: &str = "the stores have no deltas from the version that it had";
const TOO_FINE: &str = "its boxes are too many for the node to plan";

/// A publish that patches may lead to.
#[derive(Clone, Copy)]
pub(crate) struct Target<'a> {
    pub publish: PublishId,
    pub layout: &'a Arc<Layout>,
    /// Its extents that are known so far.
    pub manifests: &'a [&'a Manifest],
}

impl Target<'_> {
    pub fn has_deltas(&self) -> bool {
        self.manifests.iter().flat_map(|manifest| manifest.extents.iter()).any(|entry| entry.is_delta)
    }

    /// Whether readers with any base would take it whole, now that one does so for `reason`.
    pub fn is_dense(&self, reason: &str) -> bool {
        reason == DENSE || !self.has_deltas()
    }
}

/// One model's patchings.
pub(crate) struct Patchings {
    pub orders: Arc<RecentOrders>,
    distances: Recent<Distance, PATCHINGS_KEPT>,
    /// Oldest first.
    recent: Mutex<Vec<Arc<Patching>>>,
}

impl Patchings {
    pub fn new(budget: Arc<crate::planning::PlanBudget>) -> Self {
        Self {
            orders: Arc::new(RecentOrders::new(budget)),
            distances: Recent::default(),
            recent: Mutex::default(),
        }
    }

    pub fn find(&self, wanted: impl Fn(&Patching) -> bool) -> Option<Arc<Patching>> {
        self.recent.lock().iter().find(|patching| wanted(patching)).cloned()
    }

    /// The patching that brings a waiting reader to this publish, if one has begun.
    pub fn of(&self, Waiter { view, basis }: Waiter, publish: PublishId) -> Option<Arc<Patching>> {
        let Basis { publish: base, layout } = basis?;
        self.find(|it| {
            (it.goal.publish, it.goal.base, it.goal.layout) == (publish, Some(base), layout)
                && it.orders().place_of(view).is_some()
        })
    }

    /// The patching of the views that have this key, if one has begun.
    pub fn with_key(&self, goal: &Goal, key: Hash) -> Option<Arc<Patching>> {
        self.find(|it| it.goal == *goal && it.orders().key == key)
    }

    /// Whether patches of this publish are being pulled, or have been.
    pub fn has(&self, publish: PublishId) -> bool {
        self.find(|patching| patching.goal.publish == publish).is_some()
    }
}

impl Stagings {
    /// The patches that bring `view` from `basis` to a held version, or else why it must be staged whole.
    pub async fn patches(
        &self,
        view: &Demand,
        basis: Option<Basis>,
        read: (HoldId, &Selector),
        resolved: &Resolved,
        layout: &Arc<Layout>,
    ) -> Result<Result<ViewPatches, &'static str>> {
        let target = Target { publish: resolved.version.publish, layout, manifests: &[&resolved.manifest] };
        match self.patching_for(view.hash(), basis, vec![view.clone()], target).await {
            Ok(patching) => patching.fill(read, resolved).await.map(|()| patching.patches_of(view.hash())),
            Err(reason) => Ok(Err(reason)),
        }
    }

    /// A patching from `basis` that covers `view`, or else why the version is to be staged whole. This is the one place
    /// where that is decided. If need be it begins one, for those of `views` that no other covers.
    pub(crate) async fn patching_for(
        &self,
        view: Hash,
        basis: Option<Basis>,
        mut views: Vec<Demand>,
        target @ Target { publish, layout, manifests }: Target<'_>,
    ) -> Result<Arc<Patching>, &'static str> {
        let goal = self.goal_from(basis, publish, layout)?;
        // A dense model is spared the stencils. The way back from a later version takes none of the target's own deltas.
        let needs_its_deltas = goal.base < Some(publish);
        let unless_bridged =
            |reason| if goal.base.is_some_and(PublishId::is_origin) { NEW_LAYOUT } else { reason };
        if needs_its_deltas && !target.has_deltas() {
            return Err(unless_bridged(DENSE));
        }
        let covering =
            |view: Hash| self.patchings.find(|it| it.goal == goal && it.orders().place_of(view).is_some());
        let begun = covering(view);
        let orders = match &begun {
            Some(patching) => patching.orders().clone(),
            None => {
                views.retain(|other| other.hash() == view || covering(other.hash()).is_none());
                self.patchings.orders.get(&self.session.environment, layout, &views).await.ok_or(TOO_FINE)?
            }
        };
        if needs_its_deltas && !self.may_come_whole(&orders, orders.whole_share(manifests)) {
            return Err(DENSE);
        }
        let patching = match begun {
            Some(patching) => patching,
            None => match self.distance(&goal, &orders, target).await {
                Distance::OutOfReach => return Err(unless_bridged(OUT_OF_REACH)),
                distance => covering(view)
                    .unwrap_or_else(|| self.begin_patching(goal.clone(), layout, orders, distance)),
            },
        };
        patching.given_up().map_or(Ok(patching), Err)
    }

    /// Begins the patching that a twin asks for, if this host's `views` have the `key` that it names.
    pub(crate) async fn patching_to_relay(
        &self,
        goal: &Goal,
        key: Hash,
        views: Vec<Demand>,
    ) -> Result<Arc<Patching>> {
        if key_of(&views) != key {
            return Err(Error::unavailable("this host has other views now"));
        }
        let is_in_the_way = |other: &Patching| {
            other.goal.publish == goal.publish || Some(other.goal.publish) > goal.base.max(Some(goal.publish))
        };
        if self.patchings.find(is_in_the_way).is_some() {
            return Err(Error::unavailable(
                "this host takes other patches, or has moved on to a newer version",
            ));
        }
        let layout = self.session.layout(goal.layout, None).await?;
        let basis = goal.base.map(|publish| Basis { publish, layout: goal.layout });
        let goal = self.goal_from(basis, goal.publish, &layout).map_err(Error::unavailable)?;
        let orders = self.patchings.orders.get(&self.session.environment, &layout, &views).await;
        let orders = orders.ok_or_else(|| Error::unavailable(TOO_FINE))?;
        let distance = goal.base.and_then(|base| Distance::between(base, goal.publish));
        Ok(self.begin_patching(goal, &layout, orders, distance.unwrap_or(Distance::Other)))
    }

    fn goal_from(
        &self,
        basis: Option<Basis>,
        publish: PublishId,
        layout: &Layout,
    ) -> Result<Goal, &'static str> {
        match basis {
            _ if !self.session.delta => Err("deltas are turned off"),
            None => Err("it has no earlier version to patch"),
            Some(basis) => Ok(Goal {
                model: self.model.clone(),
                layout: layout.hash(),
                model_bytes: layout.bytes(),
                publish,
                base: Some(basis.base_for(publish, layout.hash())),
            }),
        }
    }

    /// Whether this share of the views may come as whole pieces, which the node and its readers keep on their heaps.
    fn may_come_whole(&self, orders: &Orders, share: f64) -> bool {
        let bytes = (share * orders.bytes as f64) as u64;
        share <= MAX_WHOLE_SHARE && (bytes <= ALWAYS_FITS_BYTES || self.pool.budget().could_hold(bytes))
    }

    async fn distance(&self, goal: &Goal, orders: &Orders, target: Target<'_>) -> Distance {
        let base = goal.base.expect("a patching for readers has a base");
        if let Some(distance) = Distance::between(base, goal.publish) {
            return distance;
        }
        let measure = async {
            Ok(Distance::measure(&self.session, orders, base, goal.publish, target.manifests).await)
        };
        let key = Hash::of(&encode(&(goal, orders.key)));
        self.patchings.distances.get_or_fetch(key, measure).await.expect("measuring doesn't fail")
    }

    fn begin_patching(
        &self,
        goal: Goal,
        layout: &Arc<Layout>,
        orders: Arc<Orders>,
        distance: Distance,
    ) -> Arc<Patching> {
        self.note_joined();
        self.free_before(goal.publish);
        let mut recent = self.patchings.recent.lock();
        if let Some(patching) = recent.iter().find(|it| it.goal == goal && it.orders().key == orders.key) {
            return patching.clone();
        }
        // Whoever still waits for an earlier one keeps it alive.
        recent.retain(|other| {
            let is_last = Some(other.goal.publish) >= goal.base && other.bytes() <= MAX_EARLIER_BYTES;
            other.goal.publish >= goal.publish || is_last
        });
        if recent.len() == PATCHINGS_KEPT {
            recent.remove(0);
        }
        let reach = self.reach(orders.key, distance == Distance::OneStep);
        let patching = Patching::start(&self.session, goal, layout, orders, reach, Some(self.pool.clone()));
        recent.push_mut(Arc::new(patching)).clone()
    }
}
