//! Learning which credentials are revoked, as every process must that checks one.
//!
//! Each reply of the catalog has a fingerprint of its list. A process that finds another than it knows asks for the
//! list before it acts on that reply, so a client never takes a revoked store's address from the catalog and uses it.

use std::collections::BTreeSet;

use parking_lot::Mutex;
use reshard_base::Era;
use reshard_net::Role;
use reshard_wire::{
    change::{Warrants, fingerprint},
    message::{CatalogRequest, CatalogResponse},
};
use tokio::sync::watch;

use super::Session;

/// The fingerprints of the catalog's lists, and a node's warrants.
#[derive(Default)]
pub(super) struct Revocations {
    warrants: watch::Sender<Warrants>,
    heard: Mutex<Option<u64>>,
    /// With the era that was known when the list was asked for. A force may bring the catalog back to the same list, and
    /// this process may have learnt of more meanwhile, from its own voter.
    fetched: Mutex<Option<(u64, Era)>>,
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

    /// The fingerprint of the newest list of the catalog that is all in force here. This process may know further ones.
    pub fn revocations_taken(&self) -> u64 {
        let taken = self.revocations.last_heard().filter(|theirs| !self.lacks_revocations(*theirs));
        taken.unwrap_or_else(|| self.revocations())
    }

    /// Puts revocations in force. Whoever sees them in [`reshard_net::Endpoint::revoked`] finds their warrants here.
    pub fn take_revocations(&self, revoked: &BTreeSet<u64>, warrants: &Warrants) {
        if !warrants.keys().all(|id| self.has_warrant(id)) {
            self.revocations.warrants.send_modify(|known| known.extend(warrants.clone()));
        }
        self.endpoint.revoke(revoked);
    }

    /// Follows the warrants of the revocations. A node that was a stager gets them later than their ids.
    pub fn warrants(&self) -> watch::Receiver<Warrants> {
        self.revocations.warrants.subscribe()
    }

    fn has_warrant(&self, id: &u64) -> bool {
        self.revocations.warrants.borrow().contains_key(id)
    }

    /// Whether the catalog gives this process the warrants, and takes them back after a forced majority.
    fn keeps_warrants(&self) -> bool {
        self.endpoint.url().access().covers(Role::Node)
    }

    fn era(&self) -> Era {
        self.sighting().borrow().stamp.line.era
    }

    pub(super) fn lacks_revocations(&self, theirs: u64) -> bool {
        let lacks_a_warrant = || !self.endpoint.revoked().borrow().iter().all(|id| self.has_warrant(id));
        // It asks once in an era, since the catalog may know less after a force, and has no warrants from format 2.
        (theirs != self.revocations() || self.keeps_warrants() && lacks_a_warrant())
            && Some((theirs, self.era())) != *self.revocations.fetched.lock()
    }

    /// Takes the catalog's revocations. A voter or a store also gives its own, which a forced majority may have lost.
    pub async fn exchange_revocations(&self) {
        let (mut known, era) = (Warrants::new(), self.era());
        if self.keeps_warrants() {
            known.extend(self.endpoint.revoked().borrow().iter().map(|id| (*id, Default::default())));
            known.extend(self.warrants().borrow().clone());
        }
        if let Ok(CatalogResponse::Revocations(revoked, warrants)) =
            self.search_and_ask(&CatalogRequest::Revocations { known }, &mut 0).await
        {
            self.take_revocations(&revoked, &warrants);
            *self.revocations.fetched.lock() = Some((fingerprint(&revoked), era));
        }
    }
}
