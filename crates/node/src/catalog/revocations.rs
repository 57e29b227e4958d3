//! A voter's part in revoking credentials.

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;
use reshard_base::{Error, NodeId, Result, Stamp};
use reshard_proto::{
    catalog::{Change, Command},
    message::{CatalogRequest, CatalogResponse},
};
use reshard_session::fingerprint;
use tokio::sync::MutexGuard;

use super::CatalogServer;

/// What keeps a revocation from stopping the catalog.
#[derive(Default)]
pub(super) struct VoterCredentials {
    /// The credential that each voter's last heartbeat came with.
    by_voter: Mutex<BTreeMap<NodeId, u64>>,
    revoking: tokio::sync::Mutex<()>,
}

impl CatalogServer {
    /// Puts this voter's own catalog in force, so that a call finds every revocation that was acknowledged before it.
    /// It returns the fingerprint.
    pub(super) fn take_in_revocations(&self) -> u64 {
        self.voter.read(|catalog| {
            self.session.endpoint.revoke(&catalog.revoked);
            fingerprint(&catalog.revoked)
        })
    }

    pub(super) fn note_credential(&self, node: NodeId, credential: u64) {
        if self.voter.voters().iter().any(|voter| voter.id == node) {
            self.credentials.by_voter.lock().insert(node, credential);
        }
    }

    /// Fails if revoking the credential would leave nobody to run the cluster, or to undo the harm.
    pub(super) fn check_revocable(&self, id: u64, caller: u64) -> Result<()> {
        let url = self.session.endpoint.url();
        if id == caller || id == url.credential_id() {
            return Err(Error::invalid(
                "revoking the caller's or the leader's own credential would lock the cluster",
            ));
        }
        if id == url.key_credential_id() {
            return Err(Error::invalid(
                "that is admin.url, which alone can issue credentials; if it has leaked, create a new cluster",
            ));
        }
        let mut voters = self.voter.voters();
        voters.retain(|voter| voter.voting);
        let (credentials, revoked) =
            (self.credentials.by_voter.lock().clone(), self.session.endpoint.revoked());
        let (using, others): (Vec<_>, Vec<_>) =
            voters.iter().partition(|voter| credentials.get(&voter.id) == Some(&id));
        let is_revoked =
            |voter: &NodeId| credentials.get(voter).is_some_and(|it| revoked.borrow().contains(it));
        let working = others.iter().filter(|voter| voter.trouble.is_none() && !is_revoked(&voter.id)).count();
        if !using.is_empty() && 2 * working <= voters.len() {
            let addresses: Vec<_> = using.iter().map(|voter| &voter.address).collect();
            return Err(Error::invalid(format!(
                "the voters at {addresses:?} use that credential, and the rest that work are no majority; restart \
                 them with another first"
            )));
        }
        Ok(())
    }

    /// Checks a revocation again once the one before it is in force, since two that are each harmless may not be so
    /// together. The result keeps the next one waiting.
    pub(super) async fn turn_to_revoke(
        &self,
        request: &CatalogRequest,
    ) -> Result<Option<MutexGuard<'_, ()>>> {
        let CatalogRequest::Change { change: Change::Revoke(id), .. } = request else { return Ok(None) };
        let turn = self.credentials.revoking.lock().await;
        self.take_in_revocations();
        self.check_revocable(*id, self.session.endpoint.url().credential_id())?;
        Ok(Some(turn))
    }

    /// Adds the revocations that a node knows and a forced majority has lost, and lists all.
    pub(super) async fn exchange_revocations(&self, known: &BTreeSet<u64>) -> Result<CatalogResponse> {
        let listed = || self.voter.read(|catalog| catalog.revoked.clone());
        let own = self.session.endpoint.url().credential_id();
        // Nothing else loses a revocation, and a node may not make one.
        let was_forced = self.voter.sighting(Stamp::default()).stamp.line.era.number > 0;
        for &id in
            known.difference(&listed()).filter(|&&id| was_forced && self.check_revocable(id, own).is_ok())
        {
            tracing::warn!("credential {id:016x} is revoked again, since a node knows that it was before");
            // Revoking twice does no harm, so it needs no place among the changes.
            let request = self.session.environment.random_u64().into();
            self.voter.propose(Command::Change { request, change: Change::Revoke(id) }).await??;
        }
        Ok(CatalogResponse::Revocations(listed()))
    }
}
