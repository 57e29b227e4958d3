//! What a host knows of the other hosts that read a model, and what it keeps for them.

use std::sync::Arc;

use futures::{FutureExt, future::BoxFuture};
use parking_lot::Mutex;
use reshard_base::{Hash, encode};
use reshard_plan::Layout;
use reshard_session::{Environment, Recent};
use reshard_transfer::{
    pull::{Neighbours, Sighted, Transfer, is_worth_sharing},
    schedule::{Hindsight, Owners, Routes},
};
use reshard_wire::{
    Located,
    message::{Keepers, PullTime, Roster, Tier},
};
use tokio::sync::watch;

use crate::{
    depot::{Depot, Due},
    keep::Keep,
};

/// How many plans of owners a model keeps: one for each form of transfer, by this roster and the last.
const PLANS_KEPT: usize = 4;

/// One model's peers.
pub(crate) struct Peers {
    environment: Environment,
    /// The address at which they reach this host.
    pub me: String,
    /// It also changes with the table of keepers.
    pub roster: watch::Sender<Arc<Roster>>,
    pub depot: Depot,
    pub keep: Arc<Keep>,
    hindsight: Mutex<Hindsight>,
    plans: Recent<Arc<Owners>, PLANS_KEPT>,
    last_pull: Mutex<Option<PullTime>>,
}

impl Peers {
    pub fn new(environment: Environment, me: String, depot: Depot, keep: Arc<Keep>) -> Self {
        let (roster, hindsight, plans, last_pull) = Default::default();
        Self { environment, me, roster, depot, keep, hindsight, plans, last_pull }
    }

    pub fn last_pull(&self) -> Option<PullTime> {
        *self.last_pull.lock()
    }

    /// The routes of a transfer whose twins have `key`, and whose parcels have `weights`.
    pub async fn routes(
        &self,
        roster: Arc<Roster>,
        layout: &Arc<Layout>,
        has_owners: bool,
        key: Hash,
        weights: &[u32],
        takes_patches: bool,
    ) -> Routes {
        let me = roster.members.iter().position(|member| member.address == self.me);
        let Some(me) = me.filter(|_| is_worth_sharing(layout)) else {
            return Routes::direct(takes_patches);
        };
        let owners =
            if has_owners { self.owners(&roster, me, layout, takes_patches).await } else { Arc::default() };
        Routes::new(roster, me, owners, key, weights, takes_patches)
    }

    async fn owners(
        &self,
        roster: &Arc<Roster>,
        me: usize,
        layout: &Arc<Layout>,
        takes_patches: bool,
    ) -> Arc<Owners> {
        let members = Vec::from_iter(roster.members.iter().map(|member| (member.interest, member.set)));
        let inputs =
            (&roster.interests, members, roster.stores, roster.parts, me, layout.hash(), takes_patches);
        let keepers = self.keep.table();
        let key = Hash::of(&encode(&(inputs, &keepers.hosts, &keepers.firsts)));
        let plan = async {
            let (roster, layout) = (roster.clone(), layout.clone());
            let plan = move || Owners::plan(&roster, me, &keepers, &layout, takes_patches);
            Ok(Arc::new(self.environment.blocking(plan).await))
        };
        self.plans.get_or_fetch(key, plan).await.expect("planning doesn't fail")
    }
}

/// One transfer's way to the peers: to the twins that have `key`, to the keepers, and to the owners if it `has_owners`.
pub(crate) struct PeersOfTransfer {
    pub peers: Arc<Peers>,
    pub key: Hash,
    pub has_owners: bool,
}

impl Neighbours for PeersOfTransfer {
    fn roster(&self) -> watch::Receiver<Arc<Roster>> {
        self.peers.roster.subscribe()
    }

    fn routes<'a>(
        &'a self,
        roster: Arc<Roster>,
        transfer: &'a Transfer,
    ) -> BoxFuture<'a, (Routes, Arc<Keepers>)> {
        let Transfer { layout, weights, takes_patches, .. } = transfer;
        let routes = self.peers.routes(roster, layout, self.has_owners, self.key, weights, *takes_patches);
        routes.map(|routes| (routes, self.peers.keep.table())).boxed()
    }

    fn hindsight(&self) -> Hindsight {
        self.peers.hindsight.lock().clone()
    }

    fn note_located(&self, transfer: &Transfer, routes: &Routes, extents: Vec<Sighted>) {
        let (Peers { me, depot, keep, .. }, mut owned, mut kept) = (&*self.peers, Vec::new(), Vec::new());
        let Transfer { goal, layout, weights, takes_patches, .. } = transfer;
        for Sighted { extent, is_news, parcels } in extents {
            match routes.cutter_of_kept(me, &extent) {
                Some((Tier::Keeper, keeper)) if keeper == me => {
                    kept.extend((is_news && (self.has_owners || !takes_patches)).then_some(extent));
                    continue;
                }
                Some((Tier::Owner, owner)) => keep.note_owner(goal.layout, extent.index, owner),
                _ => {}
            }
            if let Some(wanted_by_others) = routes.owns(&extent).filter(|_| is_news) {
                let own_bytes = parcels.map(|parcel| u64::from(weights[parcel as usize])).sum();
                owned.push((Located::clone(&extent), Due::new(own_bytes, wanted_by_others)));
            }
        }
        takes_patches.then(|| keep.room.patching.note());
        depot.take_ahead(goal, layout, owned);
        keep.take_ahead(goal, layout, kept);
    }

    fn note_arrival(&self, transfer: &Transfer) {
        let room = &self.peers.keep.room;
        room.traffic.note();
        transfer.takes_patches.then(|| room.patching.note());
    }

    fn note_complete(&self, time: PullTime, hindsight: Option<Hindsight>) {
        *self.peers.last_pull.lock() = Some(time);
        if let Some(hindsight) = hindsight {
            self.peers.keep.sick.lock().clone_from(&hindsight.sick);
            self.peers.keep.slow.lock().clone_from(&hindsight.slow);
            *self.peers.hindsight.lock() = hindsight;
        }
    }
}
