//! What the catalog's server needs of a replicated log. A node has Raft's, and the simulation a model of it.

use std::sync::Arc;

use futures::{FutureExt, future::BoxFuture};
use parking_lot::RwLock;
use reshard_base::{Error, NodeId, Result, Sighting, Stamp};
use reshard_catalog::{Catalog, Command, Outcome};
use reshard_leader::{Action, Clock, Event, Leader, SealJob, Ticket};
use reshard_raft::{Leadership, Voter, VoterConfig, VoterInfo};
use tokio::sync::watch;

use super::{Logged, Replicated};

/// One voter's log and applied catalog. The methods without a description are [`Voter`]'s.
#[allow(missing_docs, reason = "they are described there")]
pub trait Consensus: Send + Sync {
    /// Shows `look` the applied catalog.
    fn look(&self, look: &mut dyn FnMut(&Catalog));
    /// Has the leader handle an event, with the applied catalog.
    fn decide(&self, leader: &mut Leader, clock: Clock, event: Event) -> Vec<Action>;
    /// Works a group's layout out, off the leader's thread.
    fn seal(&self, ticket: Ticket, job: SealJob) -> BoxFuture<'_, Event>;
    fn propose(&self, command: Command) -> BoxFuture<'_, Result<Result<Outcome>>>;
    fn read_barrier(&self) -> BoxFuture<'_, Result<()>>;
    fn remove_voter(&self, id: NodeId) -> BoxFuture<'_, Result<()>>;
    fn leadership(&self) -> watch::Receiver<Leadership>;
    fn has_recovered(&self) -> bool;
    fn obstacle(&self) -> Option<Error> {
        None
    }
    fn sighting(&self, seen: Stamp) -> Sighting;
    fn covers(&self, stamp: Stamp) -> bool;
    fn hear_node(&self, address: &str, seen: Stamp) -> bool;
    fn outweighs(&self, stamp: Stamp) -> bool;
    fn voters(&self) -> Vec<VoterInfo>;
    fn has_member(&self, id: NodeId) -> bool;
    fn traffic(&self) -> (u64, u64);
    fn log_entries(&self) -> u64;
}

impl dyn Consensus + '_ {
    /// Takes something from the applied catalog.
    pub(super) fn read<T>(&self, take: impl Fn(&Catalog) -> T) -> T {
        let mut taken = None;
        self.look(&mut |catalog| taken = Some(take(catalog)));
        taken.expect("the catalog is shown once")
    }

    /// Proposes a command, but refuses one that some voter may not understand. The catalog's server proposes only through this.
    pub(super) fn propose_at_level(&self, command: Command) -> BoxFuture<'_, Result<Result<Outcome>>> {
        match self.read(Catalog::feature_level).require(command.level()) {
            Ok(()) => self.propose(command),
            Err(refusal) => std::future::ready(Ok(Err(refusal))).boxed(),
        }
    }
}

/// A node's present voter. Another takes its place when the log is opened again.
pub(crate) struct CurrentVoter(RwLock<Voter<Replicated>>);

impl CurrentVoter {
    pub fn new(voter: Voter<Replicated>) -> Self {
        Self(RwLock::new(voter))
    }

    pub fn get(&self) -> Voter<Replicated> {
        self.0.read().clone()
    }

    pub async fn reopen(self: Arc<Self>, config: VoterConfig) -> Result<()> {
        Voter::reopen(&self.0, config).await
    }
}

impl Consensus for CurrentVoter {
    fn look(&self, look: &mut dyn FnMut(&Catalog)) {
        self.get().read(|catalog| look(&catalog.0));
    }

    fn decide(&self, leader: &mut Leader, clock: Clock, event: Event) -> Vec<Action> {
        self.get().read(|catalog| leader.handle(clock, &catalog.0, event))
    }

    #[expect(clippy::disallowed_methods, reason = "the simulation has its own")]
    fn seal(&self, ticket: Ticket, job: SealJob) -> BoxFuture<'_, Event> {
        Box::pin(async move {
            let sealed = tokio::task::spawn_blocking(|| job.run()).await;
            Event::Sealed(ticket, sealed.unwrap_or_else(|error| Err(Error::invalid(error.to_string()))))
        })
    }

    fn propose(&self, command: Command) -> BoxFuture<'_, Result<Result<Outcome>>> {
        async move { self.get().propose(Logged(command)).await }.boxed()
    }

    fn read_barrier(&self) -> BoxFuture<'_, Result<()>> {
        async move { self.get().read_barrier().await }.boxed()
    }

    fn remove_voter(&self, id: NodeId) -> BoxFuture<'_, Result<()>> {
        async move { self.get().remove_voter(id).await }.boxed()
    }

    fn leadership(&self) -> watch::Receiver<Leadership> {
        self.get().leadership()
    }

    fn has_recovered(&self) -> bool {
        self.get().has_recovered()
    }

    fn obstacle(&self) -> Option<Error> {
        self.get().obstacle()
    }

    fn sighting(&self, seen: Stamp) -> Sighting {
        self.get().sighting(seen)
    }

    fn covers(&self, stamp: Stamp) -> bool {
        self.get().covers(stamp)
    }

    fn hear_node(&self, address: &str, seen: Stamp) -> bool {
        self.get().hear_node(address, seen)
    }

    fn outweighs(&self, stamp: Stamp) -> bool {
        self.get().outweighs(stamp)
    }

    fn voters(&self) -> Vec<VoterInfo> {
        self.get().voters()
    }

    fn has_member(&self, id: NodeId) -> bool {
        self.get().has_member(id)
    }

    fn traffic(&self) -> (u64, u64) {
        self.get().traffic()
    }

    fn log_entries(&self) -> u64 {
        self.get().log_entries()
    }
}
