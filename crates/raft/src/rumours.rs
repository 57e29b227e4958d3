//! Weighing a forced majority that only strangers tell of.
//!
//! A force on a copy opens a later era just as a real one does, and the voters that it adds are strangers to the real
//! group. So are those of a real force whose survivor has moved. What differs is that a real force takes a voter away.
//! So a group goes on while it is whole. While it isn't, it keeps quiet, but saves nothing that could stop it for good.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use reshard_base::{Error, NodeId, Result};
use tokio::time::{Instant, sleep};

use crate::{
    local::Local,
    message::{Account, Status},
    peers::Statuses,
    types::sole_voter,
};

/// How long a rumour lasts unless it is repeated. A forced leader asks every node that it knows several times in this.
const RUMOUR_LASTS: Duration = Duration::from_secs(60);
/// How often a voter that keeps quiet looks whether the missing voters are back.
const WEIGH_EVERY: Duration = Duration::from_millis(500);

/// A stranger's account of a later era, which this voter couldn't refute.
#[derive(Clone)]
struct Rumour {
    address: String,
    /// Only a voter has one.
    status: Option<Status>,
    heard: Instant,
}

pub(crate) struct Rumours {
    local: Arc<Local>,
    /// The one that keeps this voter quiet.
    standing: Mutex<Option<Rumour>>,
}

impl Rumours {
    pub fn new(local: Arc<Local>) -> Self {
        Self { local, standing: Mutex::default() }
    }

    /// Takes the account as a rumour if it is one, and says whether it was.
    pub async fn hear(&self, address: &str, account: &Account) -> Result<bool> {
        let own = self.local.status();
        if account.sighting.stamp.line.era <= own.lineage.era || own.last_log_id.is_none() {
            return Ok(false);
        }
        let own_seat = account.status.as_ref().and_then(|other| other.membership.get_node(&own.id));
        // A sole voter is always whole, even on an old disk, so it believes all but a copy of itself.
        if sole_voter(&own.membership).is_some() {
            return Ok(own_seat.is_some_and(|seat| *seat != own.address));
        }
        let is_member = own_seat == Some(&own.address)
            || own.membership.nodes().any(|(_, listed)| listed == address)
            || self
                .local
                .log
                .logged_witnesses()?
                .get(&NodeId(account.id))
                .is_some_and(|listed| listed == address);
        if !is_member {
            let rumour =
                Rumour { address: address.into(), status: account.status.clone(), heard: Instant::now() };
            self.weigh(rumour).await;
        }
        Ok(!is_member)
    }

    async fn weigh(&self, rumour: Rumour) {
        let own = self.local.status();
        let is_refuted = |here: &Statuses| {
            let runs_here = |id| here.get(&id).is_some_and(|voter| own.counts(voter) || id == own.id);
            let mut forced = rumour.status.iter().flat_map(|other| other.membership.voter_ids());
            own.membership.voter_ids().all(runs_here) || forced.any(runs_here)
        };
        let is_refuted =
            self.local.peers.survey(&own.membership, &mut [(own.id, own.clone())].into(), is_refuted).await;
        let standing = Some(rumour).filter(|rumour| !is_refuted && rumour.heard.elapsed() < RUMOUR_LASTS);
        let was_quiet = std::mem::replace(&mut *self.standing.lock(), standing).is_some();
        if let (false, Err(error)) = (was_quiet, self.check()) {
            tracing::error!("{error}");
        }
    }

    /// Ends each rumour once it is refuted or old. It never returns.
    pub async fn follow(&self) {
        loop {
            sleep(WEIGH_EVERY).await;
            let rumour = self.standing.lock().clone();
            if let Some(rumour) = rumour {
                self.weigh(rumour).await;
            }
        }
    }

    /// Fails while this voter must send and take no message of Raft's.
    pub fn check(&self) -> Result<()> {
        let Some(Rumour { address, .. }) = &*self.standing.lock() else { return Ok(()) };
        Err(Error::unavailable(format!(
            "the node at {address:?} has seen a forced majority, and one of these voters is missing, so this one \
             waits; if that force was on a copy, stop the copy's nodes or start the missing voter"
        )))
    }
}
