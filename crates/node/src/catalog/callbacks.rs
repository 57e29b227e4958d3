//! Refusing the heartbeats of a store that takes no connections, as behind a firewall.
//!
//! A store opens the connections that carry its heartbeats, and all who want its copies connect to it. So the leader
//! calls each store back. One whose heartbeats are refused counts as down, and repair makes its copies elsewhere.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem::take,
    sync::Arc,
    time::Duration,
};

use futures::future::join_all;
use parking_lot::Mutex;
use reshard_base::{Error, NodeId, Result};
use reshard_wire::message::Heartbeat;
use tokio::time::{sleep, timeout};

use super::passing::Routes;

const CALL_EVERY: Duration = Duration::from_secs(5);
/// The pause while some store has missed its last call.
const CALL_AGAIN_AFTER: Duration = Duration::from_secs(2);
/// Keepalives would let one stuck store hold up the calls to all.
const CALL_DEADLINE: Duration = Duration::from_secs(10);
/// How many calls in a row a store must miss. A busy link or host misses a few.
const MAX_MISSES: u32 = 6;

/// A store's id and address.
type Caller = (NodeId, String);

pub(super) struct Callbacks {
    routes: Arc<Routes>,
    /// The stores that have reported since the last calls. A silent one isn't called, and starts afresh on its return.
    callers: Mutex<BTreeSet<Caller>>,
    refused: Mutex<BTreeSet<Caller>>,
}

impl Callbacks {
    pub fn new(routes: Arc<Routes>) -> Self {
        Self { routes, callers: Mutex::default(), refused: Mutex::default() }
    }

    /// Comes before the leader takes a heartbeat.
    pub fn check(&self, beat: &Heartbeat) -> Result<()> {
        if !beat.store {
            return Ok(());
        }
        let caller = (beat.peer.id, beat.peer.address.clone());
        let is_refused = self.refused.lock().contains(&caller);
        self.callers.lock().insert(caller);
        if is_refused {
            return Err(Error::invalid(format!(
                "the leader can't connect to this store at {:?}, so it counts as down; check the firewall and \
                 --advertise",
                beat.peer.address
            )));
        }
        Ok(())
    }

    pub async fn run(self: Arc<Self>) {
        let mut misses = BTreeMap::new();
        loop {
            sleep(if misses.is_empty() { CALL_EVERY } else { CALL_AGAIN_AFTER }).await;
            let callers = take(&mut *self.callers.lock());
            let answers = join_all(callers.iter().map(|caller| self.answers(caller))).await;
            *self.refused.lock() = judge(&mut misses, callers.into_iter().zip(answers).collect());
        }
    }

    async fn answers(&self, (id, address): &Caller) -> bool {
        timeout(CALL_DEADLINE, self.routes.find(*id, address)).await == Ok(true)
    }
}

/// Counts each store's misses in a row, and gives the stores to refuse.
fn judge(misses: &mut BTreeMap<Caller, u32>, answers: Vec<(Caller, bool)>) -> BTreeSet<Caller> {
    let (called, earlier) = (answers.len(), take(misses));
    for (caller, _) in answers.into_iter().filter(|(_, has_answered)| !has_answered) {
        let count = earlier.get(&caller).map_or(1, |count| count.saturating_add(1));
        misses.insert(caller, count);
    }
    // If half the stores miss, the fault may well be the leader's.
    let is_to_blame = |count: &u32| *count >= MAX_MISSES && 2 * misses.len() < called;
    misses.iter().filter(|(_, count)| is_to_blame(count)).map(|(caller, _)| caller.clone()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many stores are refused after each of these rounds.
    fn refused(rounds: &[&[bool]]) -> Vec<usize> {
        let mut misses = BTreeMap::new();
        let callers = || (0..).map(|id| (NodeId(id), String::new()));
        rounds
            .iter()
            .map(|round| judge(&mut misses, callers().zip(round.iter().copied()).collect()).len())
            .collect()
    }

    #[test]
    fn a_store_is_refused_after_six_misses_until_it_answers_or_falls_silent() {
        let missed: &[bool] = &[true, true, false];
        for end in [&[true; 3][..], &[true; 2]] {
            let rounds = [&[missed; 7][..], &[end, missed]].concat();
            assert_eq!(refused(&rounds), [0, 0, 0, 0, 0, 1, 1, 0, 0]);
        }
    }

    #[test]
    fn none_is_refused_while_half_of_them_miss() {
        assert_eq!(refused(&[&[true, false][..]; 7]), [0; 7]);
        assert_eq!(refused(&[&[true, true, false, false][..]; 7]), [0; 7]);
    }
}
