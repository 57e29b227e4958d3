//! What a leader knows of its links to the other voters, beyond that heartbeats pass.
//!
//! Heartbeats are small, so they also pass a link that loses large packets, as one with a wrong MTU does. A leader
//! behind such a link can't send entries, or can't hear its clients, and nobody would replace it. So it has large
//! messages echoed now and then, and gives way if only small ones come back. Heartbeats also pass a firewall that lets
//! nobody connect to the leader, so it has the others call it back as well.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use futures::{
    StreamExt,
    future::{join, join_all, ready},
    stream::FuturesUnordered,
};
use openraft::{Instant as _, LogIdOptionExt};
use parking_lot::Mutex;
use reshard_base::{
    Error, ErrorKind,
    timing::{RAFT_ECHO_EVERY, RAFT_PATIENCE},
};
use tokio::time::{Instant, sleep};

use crate::{
    instance::{Leadership, Raft},
    local::Local,
    message::Request,
    quorum::{Doubt, suffices},
    types::{Id, Metrics},
};

/// More than a jumbo frame holds.
const LARGE_BYTES: usize = 9500;
/// With its headers it fits in 1,280 bytes, the least MTU of IPv6. A full queue would still have room for an empty one.
const SMALL_BYTES: usize = 900;
/// A wrong MTU loses every large packet, and a full queue only most of them. So one success clears a link.
const FAILURES_TO_BE_SURE: u32 = 16;
const TRIES_APART: Duration = Duration::from_millis(400);
/// The pause between two rounds while a link is bad, so that a voter soon learns that it may lead again.
const ECHO_AGAIN_AFTER: Duration = Duration::from_millis(500);
/// How long a voter that has given way waits for a successor. The others' links may be no better than its own.
const SUCCESSOR_WAIT: Duration = Duration::from_secs(10);

pub(crate) struct Links {
    local: Arc<Local>,
    /// Whether it has given way in vain, and so may lead until another does.
    is_last_resort: AtomicBool,
    /// The members that answer small messages, but no large ones or can't call back, each with its trouble.
    choked: Mutex<BTreeMap<Id, &'static str>>,
    /// The members that lack entries, each with how many it has, and since when.
    waiting: Mutex<BTreeMap<Id, (u64, Instant)>>,
    /// The members that have said that their logs have no room, and have answered no append since.
    full: Mutex<BTreeSet<Id>>,
}

impl Links {
    pub fn new(local: Arc<Local>) -> Self {
        let (is_last_resort, choked, waiting, full) = Default::default();
        Self { local, is_last_resort, choked, waiting, full }
    }

    /// Takes openraft's state at each tick.
    pub fn note_progress(&self, metrics: &Metrics) {
        let mut waiting = self.waiting.lock();
        let members = metrics.replication.iter().flatten().map(|(id, matched)| (*id, matched.next_index()));
        let behind = members.filter(|(_, entries)| Some(*entries) <= metrics.last_log_index);
        let since = |(id, entries)| {
            let unchanged = waiting.get(&id).filter(|(before, _)| *before == entries);
            (id, unchanged.copied().unwrap_or((entries, Instant::now())))
        };
        *waiting = behind.map(since).collect();
    }

    /// Takes the outcome of each append.
    pub fn note_answer(&self, id: Id, error: Option<&Error>) {
        match error.map(|error| error.kind) {
            None => _ = self.full.lock().remove(&id),
            Some(ErrorKind::Full) => _ = self.full.lock().insert(id),
            Some(_) => {}
        }
    }

    /// Why a leader can't count on this member for its next commit. It completes "the voter is ...".
    pub fn trouble(&self, id: Id, metrics: &Metrics) -> Option<&'static str> {
        let heard = metrics.heartbeat.as_ref()?.get(&id).copied().flatten();
        if self.full.lock().contains(&id) {
            return Some("unable to write its log, since its disk or its quota is full");
        }
        if id != metrics.id && heard.is_none_or(|heard| heard.elapsed() > RAFT_PATIENCE) {
            return Some("not answering the leader's Raft messages");
        }
        if let Some(trouble) = self.choked.lock().get(&id) {
            return Some(trouble);
        }
        let since = self.waiting.lock().get(&id)?.1;
        (since.elapsed() > RAFT_PATIENCE).then_some("slow to take new log entries, or its disk hangs")
    }

    /// Whether this voter's sound links reach no quorum, while the voters behind the others could form one without it.
    pub fn must_give_way(&self) -> bool {
        let choked = self.choked.lock().clone();
        if choked.is_empty() || self.is_last_resort.load(Relaxed) {
            return false;
        }
        let stored = self.local.log.membership();
        let is_quorum = |are_choked: bool| {
            let voters = stored.voter_ids().filter(|id| choked.contains_key(id) == are_choked);
            suffices(stored.membership(), &voters.map(|id| (id, Doubt::None)).collect())
        };
        is_quorum(true) && !is_quorum(false)
    }

    /// A leader tries all its links. Another voter tries only those that were bad when it led.
    pub async fn try_links(&self, raft: &Raft) {
        let mut led = Instant::now();
        loop {
            let is_well = self.choked.lock().is_empty();
            let leadership = self.local.instance.leadership.borrow().clone();
            if is_well || matches!(leadership, Leadership::Following { leader: Some(_) }) {
                self.is_last_resort.store(false, Relaxed);
            }
            if !self.must_give_way() || leadership != (Leadership::Following { leader: None }) {
                led = Instant::now();
            } else if led.elapsed() > SUCCESSOR_WAIT {
                self.is_last_resort.store(true, Relaxed);
            }
            sleep(if is_well { RAFT_ECHO_EVERY } else { ECHO_AGAIN_AFTER }).await;
            let stored = self.local.log.membership();
            self.choked.lock().retain(|id, _| stored.get_node(id).is_some());
            let is_due = |id: &Id| {
                *id != self.local.peers.id && (raft.is_leader() || self.choked.lock().contains_key(id))
            };
            let due = stored.nodes().filter(|(id, _)| is_due(id));
            join_all(due.map(|(id, listed)| self.try_link(*id, self.local.peers.locate(*id, listed)))).await;
        }
    }

    async fn try_link(&self, id: Id, address: String) {
        let echoes = async |bytes: usize| {
            let request = Request::Echo(vec![0; bytes].into());
            self.local.peers.call::<Bytes>(Some(id), &address, request).await.is_ok()
        };
        let loses_only_large = || async {
            // One full packet and no more: the kernel queues a longer write as a whole, and a busy link never has room.
            let Ok(full_bytes) = self.local.peers.transport.packet_bytes(&address).await else {
                return false;
            };
            let large_bytes = full_bytes.unwrap_or(LARGE_BYTES).min(LARGE_BYTES);
            // A link that loses small messages too is busy or cut, and Raft sees the second by itself.
            !echoes(large_bytes).await && echoes(SMALL_BYTES.min(large_bytes / 2)).await
        };
        let cannot_call_back =
            || async { self.local.peers.call(Some(id), &address, Request::CallBack).await == Ok(false) };
        let (trouble, warning) = match join(always(loses_only_large), always(cannot_call_back)).await {
            (true, _) => (
                "losing large packets to or from the leader, as with a wrong MTU",
                format!("large packets to or from the voter at {address:?} are lost; check both hosts' MTU"),
            ),
            (_, true) => (
                "unable to connect to the leader, as with a firewall on the leader's host",
                format!(
                    "the voter at {address:?} can't connect to {:?}; check the firewall and the name",
                    self.local.peers.address
                ),
            ),
            _ => {
                self.choked.lock().remove(&id);
                return;
            }
        };
        if self.choked.lock().insert(id, trouble) != Some(trouble) {
            tracing::warn!("{warning}");
        }
    }
}

/// Whether every try shows the fault. They overlap, each on its own connection, since TCP soon stops repeating a packet
/// that is often lost.
async fn always<F: Future<Output = bool>>(shows_fault: impl Fn() -> F) -> bool {
    let shows_fault = &shows_fault;
    let in_turn = |number| async move {
        sleep(TRIES_APART * number).await;
        shows_fault().await
    };
    (0..FAILURES_TO_BE_SURE).map(in_turn).collect::<FuturesUnordered<_>>().all(ready).await
}
