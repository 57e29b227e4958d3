//! Stores that take others' places.
//!
//! An absent store's versions are unavailable, and become lost only once an empty store has replaced it. An operator who
//! formats a folder may not know that, or may do it while there is no leader to ask. So the new store is *on trial* until
//! the leader has found another copy of all that its predecessor held, or the operator has said `--lose-data`.

use std::collections::BTreeMap;

use reshard_base::{Error, NodeId, Result, Scope};

use super::{Nodes, Step};
use reshard_wire::{ExtentId, message::Heartbeat};

impl Nodes {
    /// Refuses a store on trial that would replace one with last copies.
    pub(super) fn check_replacement(&mut self, step: &Step, beat: &Heartbeat) -> Result<()> {
        let (own, address) = (beat.peer.id, &beat.peer.address);
        if !beat.standing.is_on_trial {
            self.on_trial.remove(&own);
            return Ok(());
        }
        let process = beat.standing.process;
        let known = self.on_trial.get(&own).filter(|(known, _)| *known == process);
        let since = known.map_or(step.now, |(_, since)| *since);
        self.on_trial.insert(own, (process, since));
        // A leader has accepted this process, whose label is yet to say so.
        if self.heard.get(&own).is_some_and(|node| node.store && node.standing.process == process) {
            return Ok(());
        }
        let is_replaced = |id: NodeId| {
            id == own || step.catalog.stores.get(&id).is_some_and(|store| store.address == *address)
        };
        let mut is_confirmed = true;
        for (extent, placed) in step.catalog.extents() {
            let Some(replaced) = placed.stores().find(|id| is_replaced(*id)) else { continue };
            let others = || placed.holders.into_iter().filter(|id| !is_replaced(*id));
            if !others().any(|id| self.may_have(step, id, extent)) {
                return Err(Error::denied(format!(
                    "this empty store would replace store {replaced}, which has the last copies of some versions. Mount \
                     that store's disk, or bring back the store that has the other copies. If those are gone for good, \
                     run `reshard format --lose-data {address}`"
                )));
            }
            // The other holder may have been wiped a moment ago too.
            is_confirmed &=
                others().any(|id| self.serves(step, id, extent) && self.has_stored_since(step, id, since));
        }
        let unconfirmed = || Error::unavailable("the stores with the other copies have yet to confirm them");
        is_confirmed.then_some(()).ok_or_else(unconfirmed)
    }

    /// A store that this leader has yet to hear from doesn't count as absent.
    fn may_have(&self, step: &Step, id: NodeId, extent: ExtentId) -> bool {
        self.serves(step, id, extent) || self.is_awaited(step, id)
    }

    /// For each store, how many extents it holds, or stands in for, that every other holder is known to be down for or to lack.
    pub fn last_copies(&self, step: &Step, scope: &Scope) -> BTreeMap<NodeId, u64> {
        let mut by_store = BTreeMap::new();
        for (extent, placed) in step.catalog.extents_in(scope) {
            for store in placed.stores() {
                let has_it = |other: &NodeId| *other != store && self.may_have(step, *other, extent);
                *by_store.entry(store).or_default() += u64::from(!placed.holders.iter().any(has_it));
            }
        }
        by_store
    }

    /// Whether the catalog may drop this store once it holds nothing.
    pub fn can_forget(&self, step: &Step, id: NodeId) -> bool {
        self.is_replaced(step, id) || self.has_given_up_storing(step, id)
    }

    /// Whether the store's own node runs without it, after a drain or for as long as it takes to count as lost.
    fn has_given_up_storing(&self, step: &Step, id: NodeId) -> bool {
        let is_draining = step.catalog.stores.get(&id).is_some_and(|store| store.draining);
        self.is_alive(step, id) && !self.heard[&id].store && (is_draining || self.is_lost(step, id))
    }
}
