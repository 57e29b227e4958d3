use std::collections::{BTreeSet, HashSet};

use parking_lot::RwLock;
use reshard_base::Error;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::credential::{Grant, PublicKey};

/// Checked grants that are remembered, to save one signature check per handshake.
const MAX_KNOWN_GRANTS: usize = 4096;

/// Why a credential was refused. A refusal comes from a peer that has proved nothing yet, so it is a
/// code and not text.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Refusal {
    OtherCluster,
    NotGenuine,
    Revoked,
}

impl Refusal {
    /// `whose` is how the message names the credential.
    pub fn error(self, whose: &str) -> Error {
        let reason = match self {
            Refusal::OtherCluster => "belongs to another cluster",
            Refusal::NotGenuine => "is not genuine",
            Refusal::Revoked => "has been revoked",
        };
        Error::denied(format!("{whose} {reason}"))
    }

    /// The same for a server's credential. To its clients a revoked server is one that has gone, so that they turn to
    /// another.
    pub fn of_server(self, whose: &str) -> Error {
        let error = self.error(whose);
        if self == Refusal::Revoked { Error::unavailable(error.message) } else { error }
    }
}

/// Decides which grants a process honours.
pub(crate) struct Trust {
    cluster: PublicKey,
    known: RwLock<HashSet<Grant>>,
    pub revoked: watch::Sender<BTreeSet<u64>>,
}

impl Trust {
    pub fn new(cluster: PublicKey) -> Self {
        Self { cluster, known: RwLock::default(), revoked: watch::Sender::default() }
    }

    pub fn check(&self, grant: &Grant) -> Result<(), Refusal> {
        if grant.terms.cluster != self.cluster {
            return Err(Refusal::OtherCluster);
        }
        if !self.known.read().contains(grant) {
            if !grant.is_genuine() {
                return Err(Refusal::NotGenuine);
            }
            let mut known = self.known.write();
            if known.len() >= MAX_KNOWN_GRANTS {
                known.clear();
            }
            known.insert(grant.clone());
        }
        self.check_not_revoked(grant.terms.credential_id())
    }

    pub fn check_not_revoked(&self, credential_id: u64) -> Result<(), Refusal> {
        if self.revoked.borrow().contains(&credential_id) { Err(Refusal::Revoked) } else { Ok(()) }
    }

    pub fn revoke(&self, credential_ids: &BTreeSet<u64>) {
        if !credential_ids.is_subset(&self.revoked.borrow()) {
            self.revoked.send_modify(|revoked| revoked.extend(credential_ids));
        }
    }
}
