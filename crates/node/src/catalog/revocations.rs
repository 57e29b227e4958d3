//! A voter's part in revoking credentials.

use std::collections::BTreeMap;

use bytes::Bytes;
use parking_lot::Mutex;
use reshard_base::{Error, NodeId, Result, Stamp};
use reshard_catalog::Command;
use reshard_raft::{Leadership, VoterInfo};
use reshard_wire::change::fingerprint;
use reshard_wire::{
    NodeStats,
    change::Warrants,
    message::{CatalogResponse, Heartbeat},
};

use super::CatalogServer;

/// What keeps a revocation from stopping the catalog.
#[derive(Default)]
pub(super) struct VoterCredentials {
    /// The credential that each voter's last heartbeat came with, the leadership that heard it, and the process that sent it.
    by_voter: Mutex<BTreeMap<NodeId, (u64, Leadership, u64)>>,
    /// Revocations take turns, since two that are each harmless may not be so together.
    turn: tokio::sync::Mutex<()>,
}

impl CatalogServer {
    /// Puts this voter's own catalog in force, so that a call finds every revocation that was acknowledged before it.
    /// It returns the fingerprint.
    pub(super) fn take_in_revocations(&self) -> u64 {
        self.voter.read(|catalog| {
            self.session.take_revocations(&catalog.revoked, &catalog.warrants);
            fingerprint(&catalog.revoked)
        })
    }

    /// A voter that is stopping may come back with another credential, or not at all.
    pub(super) fn note_credential(&self, beat: &Heartbeat, credential: u64) {
        let node = beat.peer.id;
        if beat.condition.unready {
            self.credentials.by_voter.lock().remove(&node);
        } else if self.voter.has_member(node) {
            let leadership = self.voter.leadership().borrow().clone();
            self.credentials.by_voter.lock().insert(node, (credential, leadership, beat.standing.process));
        }
    }

    /// Carries out an administrator's revocation, on the leader.
    pub(super) async fn revoke(&self, credential: u64, warrant: Bytes) -> Result<CatalogResponse> {
        let signer = self.check_warrant(credential, &warrant)?;
        self.log_revocation(credential, warrant, signer).await.map(|()| CatalogResponse::Done)
    }

    /// Adds the revocations that a node knows and a forced majority has lost, and lists all.
    pub(super) async fn exchange_revocations(
        &self,
        mut known: Warrants,
        is_node: bool,
    ) -> Result<CatalogResponse> {
        let listed = self.voter.read(|catalog| catalog.revoked.clone());
        // Nothing else loses a revocation.
        let was_forced = self.voter.sighting(Stamp::default()).stamp.line.era.number > 0;
        known.retain(|credential, _| was_forced && !listed.contains(credential));
        // All are checked before any is logged, since one may revoke the administrator who signed another.
        let signers: Vec<_> = known.iter().map(|(id, warrant)| self.check_warrant(*id, warrant)).collect();
        let mut lost: Vec<_> = known.into_iter().zip(signers.clone()).collect();
        lost.sort_by_cached_key(|((credential, _), _)| signers.contains(&Ok(*credential)));
        for ((credential, warrant), signer) in lost {
            match async { self.log_revocation(credential, warrant, signer?).await }.await {
                Ok(()) => tracing::warn!(
                    "credential {credential:016x} is revoked again, since a node knows that it was"
                ),
                Err(error) if error.is_transient() => return Err(error),
                Err(error) => tracing::warn!(
                    "a node lists credential {credential:016x} as revoked, which only `reshard credential revoke` can \
                     make it for the cluster: {error}"
                ),
            }
        }
        Ok(self.voter.read(|catalog| {
            let warrants = if is_node { catalog.warrants.clone() } else { Warrants::new() };
            CatalogResponse::Revocations(catalog.revoked.clone(), warrants)
        }))
    }

    /// Gives the signer. Whoever has a revoked administrator's credential can still sign with it.
    fn check_warrant(&self, credential: u64, warrant: &[u8]) -> Result<u64> {
        let signer = self.session.endpoint.url().check_revocation(credential, warrant)?;
        match self.voter.read(|catalog| catalog.revoked.contains(&signer)) {
            true => Err(Error::denied("the credential that signed it has been revoked")),
            false => Ok(signer),
        }
    }

    async fn log_revocation(&self, credential: u64, warrant: Bytes, signer: u64) -> Result<()> {
        let _turn = self.credentials.turn.lock().await;
        // The last turn may have ended with its entry on the way, if its caller hung up. This empty one comes after it.
        self.voter.propose_at_level(Command::Release(Vec::new())).await??;
        self.take_in_revocations();
        if !self.voter.read(|catalog| catalog.revoked.contains(&credential)) {
            self.check_revocable(credential, signer).await?;
        }
        self.voter.propose_at_level(Command::Revoke { credential, warrant }).await?.map(drop)
    }

    /// Fails if revoking the credential would leave nobody to run the cluster, or to undo the harm.
    async fn check_revocable(&self, id: u64, signer: u64) -> Result<()> {
        let url = self.session.endpoint.url();
        if id == signer || id == url.credential_id() {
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
        // A voter that was killed, or started again with this credential, has yet to show that in any other way.
        let asked = voters.iter().filter(|voter| !voter.leader && voter.trouble.is_none());
        let answers = self.ask_all(asked.map(|voter| (voter.id, &*voter.address)).collect()).await;
        self.check_majority_without(id, &voters, &answers)
    }

    /// The error is transient while the answer depends on voters that have only just fallen silent, or whose credentials
    /// this leader has yet to see.
    fn check_majority_without(
        &self,
        id: u64,
        voters: &[VoterInfo],
        answers: &BTreeMap<NodeId, NodeStats>,
    ) -> Result<()> {
        let (heard, leadership) =
            (self.credentials.by_voter.lock().clone(), self.voter.leadership().borrow().clone());
        let revoked = self.session.endpoint.revoked().borrow().clone();
        let credential = |voter: &VoterInfo| {
            let own = voter.leader.then(|| self.session.endpoint.url().credential_id());
            own.or(heard
                .get(&voter.id)
                .filter(|(_, by, process)| {
                    *by == leadership && answers.get(&voter.id).is_none_or(|it| it.process == *process)
                })
                .map(|(credential, ..)| *credential))
        };
        let has_answered = |voter: &VoterInfo| {
            voter.leader || answers.get(&voter.id).is_some_and(|it| it.voter && !it.unready)
        };
        let addresses = |with: Option<u64>| {
            Vec::from_iter(voters.iter().filter(|it| credential(it) == with).map(|it| &it.address))
        };
        let would_be_majority = |counts_unknown: bool| {
            let stays = |voter| {
                (counts_unknown || has_answered(voter))
                    && credential(voter).map_or(counts_unknown, |it| it != id && !revoked.contains(&it))
            };
            2 * voters.iter().filter(|voter| voter.trouble.is_none() && stays(voter)).count() > voters.len()
        };
        let (using, unknown) = (addresses(Some(id)), addresses(None));
        if !using.is_empty() && !would_be_majority(true) {
            return Err(Error::invalid(format!(
                "the voters at {using:?} use that credential, and the rest that work are no majority; restart them \
                 with another first"
            )));
        }
        if !unknown.is_empty() && !would_be_majority(false) {
            return Err(Error::unavailable(format!(
                "the leader has yet to hear which credential the voters at {unknown:?} use"
            )));
        }
        if !using.is_empty() && !would_be_majority(false) {
            let silent = Vec::from_iter(voters.iter().filter(|it| !has_answered(it)).map(|it| &it.address));
            return Err(Error::unavailable(format!(
                "the voters at {using:?} use that credential, and those at {silent:?} don't answer"
            )));
        }
        Ok(())
    }
}
