//! Finding and calling the other voters.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use reshard_base::{
    Error, Line, Result, Sighting,
    timing::RAFT_STATUS_TIMEOUT,
    wire::{decode, encode},
};
use serde::de::DeserializeOwned;
use tokio::time::timeout;

use crate::{
    message::{Account, Envelope, Request, Status, Transport},
    types::{Id, StoredMembership},
};

const MAX_KNOWN_ADDRESSES: usize = 256;
const CALL_TIMEOUT: Duration = Duration::from_secs(120);

pub(crate) type Statuses = BTreeMap<Id, Status>;

/// What the node around a voter has seen.
pub type OwnSighting = Arc<dyn Fn() -> Sighting + Send + Sync>;

/// Whether a leader has accepted the node around a voter. It gets the leader's address, which the node may lack.
pub type IsAccepted = Arc<dyn Fn(&str) -> bool + Send + Sync>;

pub(crate) struct Peers {
    pub id: Id,
    pub address: String,
    pub process: u64,
    pub seeds: Vec<String>,
    pub own_sighting: OwnSighting,
    pub is_accepted: IsAccepted,
    pub trusts_log: bool,
    /// The tip of this voter's lineage.
    line: Mutex<Line>,
    /// Where other nodes say that the voters are, while this voter is behind.
    hints: Mutex<BTreeSet<String>>,
    /// The nodes that have called and may know more than this voter, each with whether it is still to be asked.
    callers: Mutex<BTreeMap<String, bool>>,
    pub transport: Arc<dyn Transport>,
    /// The last address that each voter has claimed here. It outweighs the log, which may be behind. Changing the log
    /// also takes a leader, and voters that have moved need these to elect one.
    claims: Mutex<BTreeMap<Id, String>>,
    messages: AtomicU64,
    bytes: AtomicU64,
}

impl Peers {
    pub fn new(
        id: Id,
        address: String,
        process: u64,
        seeds: Vec<String>,
        own_sighting: OwnSighting,
        transport: Arc<dyn Transport>,
    ) -> Self {
        Self {
            id,
            address,
            process,
            seeds,
            own_sighting,
            is_accepted: Arc::new(|_| true),
            trusts_log: false,
            line: Mutex::default(),
            hints: Mutex::default(),
            callers: Mutex::default(),
            transport,
            claims: Mutex::default(),
            messages: 0.into(),
            bytes: 0.into(),
        }
    }

    /// Counts `id` at `address` from now on.
    pub fn note_claim(&self, id: Id, address: &str) {
        let mut claims = self.claims.lock();
        // A wiped node claims its address under a new id, and so the list stays short.
        claims.retain(|_, claimed| claimed != address);
        claims.insert(id, address.into());
    }

    pub fn claims(&self) -> BTreeMap<Id, String> {
        self.claims.lock().clone()
    }

    pub fn line(&self) -> Line {
        *self.line.lock()
    }

    pub fn set_line(&self, line: Line) {
        *self.line.lock() = line;
    }

    pub fn add_hints(&self, addresses: &[String]) {
        let mut hints = self.hints.lock();
        if hints.len() >= MAX_KNOWN_ADDRESSES {
            hints.clear();
        }
        hints.extend(addresses.iter().take(MAX_KNOWN_ADDRESSES).cloned());
    }

    pub fn clear_hints(&self) {
        self.hints.lock().clear();
    }

    /// Has the node at `address` asked soon what it has seen.
    pub fn note_contact(&self, address: &str) {
        let mut callers = self.callers.lock();
        if callers.len() >= MAX_KNOWN_ADDRESSES {
            callers.clear();
        }
        if address != self.address {
            callers.insert(address.into(), true);
        }
    }

    /// The callers that are still to be asked. They are then taken as asked.
    pub fn take_contacts(&self) -> BTreeSet<String> {
        let mut due = BTreeSet::new();
        for (address, is_due) in self.callers.lock().iter_mut().filter(|(_, is_due)| **is_due) {
            *is_due = false;
            due.insert(address.clone());
        }
        due
    }

    pub fn callers(&self) -> BTreeSet<String> {
        self.callers.lock().keys().cloned().collect()
    }

    /// Where to reach `id`, which the membership lists at `listed`.
    pub fn locate(&self, id: Id, listed: &str) -> String {
        self.claims.lock().get(&id).map_or(listed, String::as_str).into()
    }

    /// The messages that carried entries or snapshots, with their replies, and the bytes of both.
    pub fn traffic(&self) -> (u64, u64) {
        (self.messages.load(Relaxed), self.bytes.load(Relaxed))
    }

    pub async fn call<A: DeserializeOwned>(
        &self,
        to: Option<Id>,
        address: &str,
        request: Request,
    ) -> Result<A> {
        // Entries and snapshots take as long as the link needs. The transport gives up when their bytes stop flowing.
        let (limit, counted) = match &request {
            Request::Status | Request::Claim => (RAFT_STATUS_TIMEOUT, false),
            Request::Append { request, .. } if !request.entries.is_empty() => (Duration::MAX, true),
            Request::Snapshot { .. } => (Duration::MAX, true),
            _ => (CALL_TIMEOUT, false),
        };
        let count = |message: &[u8]| {
            if counted {
                self.messages.fetch_add(1, Relaxed);
                self.bytes.fetch_add(message.len() as u64, Relaxed);
            }
        };
        let request = encode(&Envelope {
            from: self.id,
            from_address: self.address.clone(),
            to,
            line: self.line(),
            request,
        });
        count(&request);
        let late = |_| Error::timeout(format!("the voter at {address:?} took over {limit:?} to answer"));
        let reply = timeout(limit, self.transport.call(address, request)).await.map_err(late)??;
        count(&reply);
        decode(&reply, "a voter's reply")?
    }

    pub async fn account_at(&self, address: &str) -> Result<Account> {
        self.call(None, address, Request::Status).await
    }

    /// The status of a voter on this voter's line. Logs on different lines can't be compared.
    pub async fn status_at(&self, address: &str) -> Result<Status> {
        self.ask_status(address, Request::Status).await
    }

    async fn ask_status(&self, address: &str, question: Request) -> Result<Status> {
        let Account { status, .. } = self.call(None, address, question).await?;
        let status =
            status.ok_or_else(|| Error::unavailable(format!("the node at {address:?} is no voter")))?;
        if status.lineage.tip() != self.line() {
            self.note_contact(address);
            return Err(on_another_line(address));
        }
        Ok(status)
    }

    /// Every address where another voter may be.
    pub fn addresses(&self, membership: &StoredMembership) -> BTreeSet<String> {
        let members = membership.nodes().flat_map(|(&id, listed)| [listed.clone(), self.locate(id, listed)]);
        let hints = self.hints.lock().clone();
        members
            .chain(self.seeds.iter().cloned())
            .chain(hints)
            .filter(|address| *address != self.address)
            .collect()
    }

    /// Adds the others' statuses to `answers` until they are `enough`, or all have answered or failed.
    pub async fn survey(
        &self,
        membership: &StoredMembership,
        answers: &mut Statuses,
        enough: impl Fn(&Statuses) -> bool,
    ) -> bool {
        self.survey_with(|| Request::Status, membership, answers, enough).await
    }

    /// [`Self::survey`], with another question.
    pub async fn survey_with(
        &self,
        question: fn() -> Request,
        membership: &StoredMembership,
        answers: &mut Statuses,
        enough: impl Fn(&Statuses) -> bool,
    ) -> bool {
        let ask = |address: String| async move { self.ask_status(&address, question()).await };
        let mut calls: FuturesUnordered<_> = self.addresses(membership).into_iter().map(ask).collect();
        while !enough(answers) {
            match calls.next().await {
                // A copy of this voter is no other voter.
                Some(Ok(status)) if status.id == self.id && status.process != self.process => {}
                Some(Ok(status)) => drop(answers.insert(status.id, status)),
                Some(Err(error)) => tracing::debug!(%error, "a voter gave no status"),
                None => return false,
            }
        }
        true
    }
}

/// The voter with the most advanced log, since this voter's own may be an old one.
pub(crate) fn newest<'a>(own: &'a Status, answers: &'a Statuses) -> &'a Status {
    answers.values().fold(own, |best, other| if other.last_log_id > best.last_log_id { other } else { best })
}

pub(crate) fn newest_membership<'a>(own: &'a Status, answers: &'a Statuses) -> &'a StoredMembership {
    &newest(own, answers).membership
}

pub(crate) fn on_another_line(address: &str) -> Error {
    Error::unavailable(format!("the voter at {address:?} has a log from another history"))
}
