//! Refusing a node whose id another running process has, as after a folder was copied.
//!
//! The two would take each other's extents in turn, and either's heartbeats would hide the other's death.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use reshard_base::{Error, NodeId, Result};
use reshard_wire::message::{Heartbeat, PeerRequest, PeerResponse};

use super::{Consensus, passing::Routes};

/// The most stores and voters whose processes are remembered.
const MAX_HOLDERS: usize = 1 << 16;

/// A process that has an id.
#[derive(Clone, PartialEq)]
struct Holder {
    address: String,
    /// Unknown until this voter, as the leader, has had a heartbeat from it.
    process: Option<u64>,
}

pub(super) struct DuplicateIds {
    voter: Arc<dyn Consensus>,
    routes: Arc<Routes>,
    /// Each id's last holder, and the address that the catalog had for it then.
    holders: Mutex<BTreeMap<NodeId, (Holder, Option<String>)>>,
}

impl DuplicateIds {
    pub fn new(voter: Arc<dyn Consensus>, routes: Arc<Routes>) -> Self {
        Self { voter, routes, holders: Mutex::default() }
    }

    /// Comes before the leader takes a heartbeat. An id passes to another process only if the last one doesn't answer.
    pub async fn check(&self, beat: &Heartbeat) -> Result<()> {
        let (id, address) = (beat.peer.id, &beat.peer.address);
        let listed = self.voter.read(|catalog| catalog.stores.get(&id).map(|store| store.address.clone()));
        if listed.is_none() && !beat.store {
            return Ok(());
        }
        let sender = Holder { address: address.clone(), process: Some(beat.standing.process) };
        let known = self.holders.lock().get(&id).cloned();
        // Another leader may have moved the id since this voter last led.
        let is_current = |(holder, was_listed): &&(Holder, _)| {
            *was_listed == listed || Some(&holder.address) == listed.as_ref()
        };
        let holder = known.as_ref().filter(is_current).map(|(holder, _)| holder.clone());
        let holder = holder.or(listed.clone().map(|address| Holder { address, process: None }));
        let is_another = |holder: &Holder| {
            holder.address != *address
                || holder.process.is_some_and(|process| process != beat.standing.process)
        };
        if let Some(holder) = holder.filter(is_another)
            && let Ok(PeerResponse::Stats(stats)) = self.routes.ask(&holder.address, PeerRequest::Stats).await
            && stats.id == id
            && stats.process != beat.standing.process
        {
            return Err(Error::conflict(format!(
                "node {id} already runs at {:?}, so this folder is a copy of that one's. To move the node, stop it \
                 there first. To add a node, start it on an empty folder",
                holder.address
            )));
        }
        let mut holders = self.holders.lock();
        if holders.get(&id).is_some_and(|now| now.0 != sender && Some(now) != known.as_ref()) {
            return Err(Error::unavailable(format!("another process has just reported as node {id}")));
        }
        if holders.len() >= MAX_HOLDERS {
            holders.clear();
        }
        holders.insert(id, (sender, listed));
        Ok(())
    }
}
