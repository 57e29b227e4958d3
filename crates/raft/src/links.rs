//! What a leader knows of its links to the other voters, beyond that heartbeats pass.
//!
//! Heartbeats are small, so they also pass a link that loses large packets, as one with a wrong MTU does. A leader
//! behind such a link can't send entries, or can't hear its clients, and nobody would replace it. So it has large
//! messages echoed now and then, and gives way if only small ones come back.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use bytes::Bytes;
use futures::{
    StreamExt,
    future::{join_all, ready},
    stream::FuturesUnordered,
};
use openraft::{Instant as _, LogIdOptionExt};
use parking_lot::Mutex;
use reshard_base::timing::{RAFT_ECHO_EVERY, RAFT_PATIENCE};
use tokio::time::{Instant, sleep};

use crate::{
    Leadership,
    member::Member,
    message::Request,
    quorum::{Doubt, suffices},
    types::{Id, Metrics, Raft},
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

#[derive(Default)]
pub(crate) struct Links {
    /// Whether it has given way in vain, and so may lead until another does.
    is_last_resort: AtomicBool,
    /// The members that answer small messages, and no large ones.
    choked: Mutex<BTreeSet<Id>>,
    /// The members that lack entries, each with how many it has, and since when.
    waiting: Mutex<BTreeMap<Id, (u64, Instant)>>,
}

impl Links {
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

    /// Why a leader can't count on this member for its next commit. It completes "the voter is ...".
    pub fn trouble(&self, id: Id, metrics: &Metrics) -> Option<&'static str> {
        let heard = metrics.heartbeat.as_ref()?.get(&id).copied().flatten();
        if id != metrics.id && heard.is_none_or(|heard| heard.elapsed() > RAFT_PATIENCE) {
            return Some("not answering the leader's Raft messages");
        }
        if self.choked.lock().contains(&id) {
            return Some("losing large packets to or from the leader, as with a wrong MTU");
        }
        let since = self.waiting.lock().get(&id)?.1;
        (since.elapsed() > RAFT_PATIENCE).then_some("slow to take new log entries, or its disk hangs")
    }
}

impl Member {
    /// Whether this voter's large messages reach no quorum, while the voters that they miss could form one without it.
    pub fn must_give_way(&self) -> bool {
        let choked = self.links.choked.lock().clone();
        if choked.is_empty() || self.links.is_last_resort.load(Relaxed) {
            return false;
        }
        let stored = self.storage.contents().membership();
        let is_quorum = |are_choked: bool| {
            let voters = stored.voter_ids().filter(|id| choked.contains(id) == are_choked);
            suffices(stored.membership(), &voters.map(|id| (id, Doubt::None)).collect())
        };
        is_quorum(true) && !is_quorum(false)
    }

    /// A leader tries all its links. Another voter tries only those that were bad when it led.
    pub async fn try_links(&self, raft: &Raft) {
        let mut led = Instant::now();
        loop {
            let is_well = self.links.choked.lock().is_empty();
            let leadership = self.leadership.borrow().clone();
            if is_well || matches!(leadership, Leadership::Following { leader: Some(_) }) {
                self.links.is_last_resort.store(false, Relaxed);
            }
            if !self.must_give_way() || leadership != (Leadership::Following { leader: None }) {
                led = Instant::now();
            } else if led.elapsed() > SUCCESSOR_WAIT {
                self.links.is_last_resort.store(true, Relaxed);
            }
            sleep(if is_well { RAFT_ECHO_EVERY } else { ECHO_AGAIN_AFTER }).await;
            let stored = self.storage.contents().membership();
            self.links.choked.lock().retain(|id| stored.get_node(id).is_some());
            let is_due =
                |id: &Id| *id != self.peers.id && (raft.is_leader() || self.links.choked.lock().contains(id));
            let due = stored.nodes().filter(|(id, _)| is_due(id));
            join_all(due.map(|(id, listed)| self.try_link(*id, self.peers.locate(*id, listed)))).await;
        }
    }

    async fn try_link(&self, id: Id, address: String) {
        let echoes = async |bytes: usize| {
            let request = Request::Echo(vec![0; bytes].into());
            self.peers.call::<Bytes>(Some(id), &address, request).await.is_ok()
        };
        // The tries overlap, each on its own connection, since TCP soon stops repeating a packet that is often lost.
        let loses_only_large = async |number| {
            sleep(TRIES_APART * number).await;
            // One full packet and no more: the kernel queues a longer write as a whole, and a busy link never has room.
            let Ok(full_bytes) = self.peers.transport.packet_bytes(&address).await else { return false };
            let large_bytes = full_bytes.unwrap_or(LARGE_BYTES).min(LARGE_BYTES);
            // A link that loses small messages too is busy or cut, and Raft sees the second by itself.
            !echoes(large_bytes).await && echoes(SMALL_BYTES.min(large_bytes / 2)).await
        };
        if !(0..FAILURES_TO_BE_SURE).map(loses_only_large).collect::<FuturesUnordered<_>>().all(ready).await {
            self.links.choked.lock().remove(&id);
        } else if self.links.choked.lock().insert(id) {
            tracing::warn!(
                "large packets to or from the voter at {address:?} are lost; check both hosts' MTU"
            );
        }
    }
}
