//! A cluster whose voters come and go, and what an operator does to it.

use std::{collections::BTreeSet, ops::Deref, sync::Arc};

use reshard_base::{NodeId, Sighting};
use tokio::{task::JoinSet, time::sleep};

use super::{
    cluster::Cluster,
    history::{List, registration},
    ms, witness,
};
use crate::{disk::Records, machine::State, storage::Contents, types::Id};

/// A copy of a host's whole folder.
#[derive(Clone)]
pub struct Backup {
    pub id: Id,
    records: Records,
    seen: Sighting,
}

impl Backup {
    /// Whether a majority can be forced from it.
    pub fn lists_its_author(&self) -> bool {
        Contents::load(self.records.clone(), self.id).unwrap().membership().get_node(&self.id).is_some()
    }

    /// Whether it knows no other node, and so cannot notice that it has been cut off from them.
    pub fn is_blind(&self, host: usize) -> bool {
        let contents = Contents::load(self.records.clone(), self.id).unwrap();
        let state = parking_lot::RwLock::new(List::default());
        contents.replay(&state).unwrap();
        let mut known = BTreeSet::from_iter(state.witnesses().into_values());
        known.retain(|address| {
            *address != format!("host{host}") && !contents.standing.written_off.contains(address)
        });
        known.is_empty()
    }
}

/// Every host stores, and some vote. The URL names only the founders.
pub struct Site {
    pub cluster: Arc<Cluster>,
    pub tasks: JoinSet<()>,
}

impl Deref for Site {
    type Target = Cluster;

    fn deref(&self) -> &Cluster {
        &self.cluster
    }
}

impl Site {
    /// The first `founders` hosts are to vote. None is running.
    pub fn new(seed: u64, hosts: usize, founders: usize) -> Self {
        let (cluster, mut tasks) = (Cluster::new(seed, hosts), JoinSet::new());
        for index in cluster.all() {
            let mut host = cluster.hosts[index].lock();
            (host.votes, host.seeds) = (index < founders, Some(Vec::from_iter(0..founders)));
            tasks.spawn(witness::report(cluster.clone(), index));
        }
        Self { cluster, tasks }
    }

    pub async fn found(&self) {
        self.start_all();
        self.converge().await;
    }

    pub async fn register_stores(&self) {
        for host in self.all() {
            self.register_store(host).await;
        }
    }

    pub async fn register_store(&self, host: usize) {
        let voter = self.voter(self.leader().await).unwrap();
        assert!(self.history.write(&voter, registration(host)).await);
    }

    pub fn start_all(&self) {
        self.all().for_each(|host| self.start(host));
    }

    /// The hosts that run a voter when they are up.
    pub fn voting(&self) -> Vec<usize> {
        self.all().filter(|&host| self.hosts[host].lock().votes).collect()
    }

    /// Waits until the voters agree, and every node has seen a state newer than any backup so far.
    pub async fn settle(&self) {
        self.converge().await;
        let goal = self.voter(self.leader().await).unwrap().sighting(Default::default()).stamp;
        let is_informed = |host: usize| {
            let seen = self.hosts[host].lock().seen.lock().stamp;
            seen.line == goal.line && seen.entries >= goal.entries
        };
        self.until("every node has seen the catalog", || self.all().all(is_informed)).await;
    }

    /// Whether a host's voter has caught up in a group of several.
    pub fn follows_others(&self, host: usize) -> bool {
        let applied = self.voter(host).unwrap().sighting(Default::default());
        self.is_trusted(host) && applied.stamp.entries > 0 && !applied.stamp.alone
    }

    pub fn copy(&self, host: usize) -> Backup {
        let seen = self.hosts[host].lock().seen.lock().clone();
        Backup { id: self.id(host), records: self.backup(host), seen }
    }

    /// Stops a host, and takes its whole disk back to a snapshot.
    pub fn restore(&self, host: usize, backup: &Backup) {
        self.roll_back(host, backup.records.clone());
        let mut host = self.hosts[host].lock();
        host.id = backup.id;
        *host.seen.lock() = backup.seen.clone();
    }

    /// [`Self::restore`], by copying files. Its node then forgets which catalog it has seen.
    pub fn restore_files(&self, host: usize, backup: &Backup) {
        self.restore(host, backup);
        self.copy_back(host, backup.records.clone());
        self.hosts[host].lock().seen.lock().stamp = Default::default();
    }

    /// Starts a voter with a new id and no log on a host, which finds the others through its node.
    pub fn enroll(&self, host: usize) {
        self.wipe(host);
        self.hosts[host].lock().votes = true;
        self.start(host);
    }

    /// Restarts a host as a mere store.
    pub fn retire(&self, host: usize) {
        self.crash(host);
        self.hosts[host].lock().votes = false;
        self.start(host);
    }

    /// Removes a running voter from the group, and retires its host.
    pub async fn remove(&self, host: usize) {
        let id = NodeId(self.id(host));
        let others = Vec::from_iter(self.voting().into_iter().filter(|&other| other != host));
        let is_gone = || {
            let lacks_it =
                |&other: &usize| self.voter(other).unwrap().voters().iter().all(|voter| voter.id != id);
            others.iter().any(|other| self.leads(*other) && lacks_it(other) && self.is_trusted(*other))
        };
        for _ in 0..100 {
            _ = self.voter(self.leader().await).unwrap().remove_voter(id).await;
            sleep(ms(2000)).await;
            if is_gone() {
                return self.retire(host);
            }
        }
        panic!("STUCK: a voter can't be removed");
    }
}
