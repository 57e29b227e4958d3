//! Learning which credentials are revoked, as every process must that checks one.
//!
//! Each reply of the catalog has a fingerprint of its list. A process that finds another than it knows asks for the
//! list before it acts on that reply, so a client never takes a revoked store's address from the catalog and uses it.

use std::collections::BTreeSet;

use parking_lot::Mutex;
use reshard_net::Role;
use reshard_proto::{
    catalog::Warrants,
    message::{CatalogRequest, CatalogResponse},
};

use super::Session;

/// Tells lists of revoked credentials apart. Their ids are hashes already.
pub fn fingerprint(revoked: &BTreeSet<u64>) -> u64 {
    revoked.iter().fold(0, |sum, id| sum.wrapping_add(*id))
}

/// The fingerprints of the catalog's lists, and a node's warrants.
#[derive(Default)]
pub(super) struct Revocations {
    warrants: Mutex<Warrants>,
    heard: Mutex<Option<u64>>,
    fetched: Mutex<Option<u64>>,
}

impl Revocations {
    pub fn hear(&self, fingerprint: u64) {
        *self.heard.lock() = Some(fingerprint);
    }

    pub fn last_heard(&self) -> Option<u64> {
        *self.heard.lock()
    }
}

impl Session {
    /// The fingerprint of the revocations that this process knows.
    pub fn revocations(&self) -> u64 {
        fingerprint(&self.endpoint.revoked().borrow())
    }

    /// Puts revocations in force. Whoever sees them in [`reshard_net::Endpoint::revoked`] finds their warrants here.
    pub fn take_revocations(&self, revoked: &BTreeSet<u64>, warrants: &Warrants) {
        if !revoked.is_subset(&self.endpoint.revoked().borrow()) {
            self.revocations.warrants.lock().extend(warrants.clone());
            self.endpoint.revoke(revoked);
        }
    }

    /// The warrants that came with the revocations.
    pub fn warrants(&self) -> Warrants {
        self.revocations.warrants.lock().clone()
    }

    pub(super) fn lacks_revocations(&self, theirs: u64) -> bool {
        // A process may know more than the catalog does after a forced majority, and then asks only once.
        theirs != self.revocations() && *self.revocations.fetched.lock() != Some(theirs)
    }

    /// Takes the catalog's revocations. A voter or a store also gives its own, which a forced majority may have lost.
    pub(super) async fn exchange_revocations(&self) {
        let is_believed = self.endpoint.url().access().covers(Role::Node);
        let mut known = Warrants::new();
        if is_believed {
            known.extend(self.endpoint.revoked().borrow().iter().map(|id| (*id, Default::default())));
            known.extend(self.warrants());
        }
        if let Ok(CatalogResponse::Revocations(revoked, warrants)) =
            self.search_and_ask(&CatalogRequest::Revocations { known }, &mut 0).await
        {
            self.take_revocations(&revoked, &warrants);
            *self.revocations.fetched.lock() = Some(fingerprint(&revoked));
        }
    }
}
