//! What a host knows of the other hosts that read a model, and what it keeps for them.

use std::sync::Arc;

use parking_lot::Mutex;
use reshard_base::{Hash, encode};
use reshard_plan::Layout;
use reshard_session::{Environment, Recent};
use reshard_transfer::pull::{Hindsight, Owners, Routes};
use reshard_wire::message::{PullTime, Roster};
use tokio::sync::watch;

use crate::{depot::Depot, keep::Keep};

/// How many plans of owners a model keeps: one for each form of transfer, by this roster and the last.
const PLANS_KEPT: usize = 4;
/// A version of up to this many bytes comes straight from the stores: asking a peer would cost as much as all of it.
const MAX_UNSHARED_BYTES: u64 = 4 << 10;

/// One model's peers.
pub(crate) struct Peers {
    environment: Environment,
    /// The address at which they reach this host.
    pub me: String,
    /// It also changes with the table of keepers.
    pub roster: watch::Sender<Arc<Roster>>,
    pub depot: Depot,
    pub keep: Arc<Keep>,
    pub hindsight: Mutex<Hindsight>,
    plans: Recent<Arc<Owners>, PLANS_KEPT>,
    last_pull: Mutex<Option<PullTime>>,
}

impl Peers {
    pub fn new(environment: Environment, me: String, depot: Depot, keep: Arc<Keep>) -> Self {
        let (roster, hindsight, plans, last_pull) = Default::default();
        Self { environment, me, roster, depot, keep, hindsight, plans, last_pull }
    }

    pub fn note_pull(&self, pull: PullTime) {
        *self.last_pull.lock() = Some(pull);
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
        let Some(me) = me.filter(|_| Self::share(layout)) else {
            return Routes::direct(takes_patches);
        };
        let owners =
            if has_owners { self.owners(&roster, me, layout, takes_patches).await } else { Arc::default() };
        Routes::new(roster, me, owners, key, weights, takes_patches)
    }

    /// Whether peers are worth asking for a version of this layout, if a store is as near.
    pub fn share(layout: &Layout) -> bool {
        layout.bytes() > MAX_UNSHARED_BYTES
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
