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
use reshard_base::{Error, Result, decode, encode};
use serde::de::DeserializeOwned;
use tokio::time::timeout;

use crate::{
    message::{Envelope, Request, Status, Transport},
    types::{Id, StoredMembership},
};

const MAX_KNOWN_ADDRESSES: usize = 256;
/// The transport notices a silent peer much sooner. These end calls to one that is stuck but alive.
const STATUS_TIMEOUT: Duration = Duration::from_secs(5);
const CALL_TIMEOUT: Duration = Duration::from_secs(120);

pub(crate) type Statuses = BTreeMap<Id, Status>;

pub(crate) struct Peers {
    pub id: Id,
    pub address: String,
    pub seeds: Vec<String>,
    transport: Arc<dyn Transport>,
    /// Where each voter last said it was. Changing the membership's addresses takes a leader, and
    /// voters that have moved need these to elect one.
    heard_at: Mutex<BTreeMap<Id, String>>,
    messages: AtomicU64,
    bytes: AtomicU64,
}

impl Peers {
    pub fn new(id: Id, address: String, seeds: Vec<String>, transport: Arc<dyn Transport>) -> Self {
        Self {
            id,
            address,
            seeds,
            transport,
            heard_at: Mutex::default(),
            messages: 0.into(),
            bytes: 0.into(),
        }
    }

    pub fn note_address(&self, id: Id, address: &str) {
        let mut heard_at = self.heard_at.lock();
        if heard_at.len() >= MAX_KNOWN_ADDRESSES {
            heard_at.clear();
        }
        heard_at.insert(id, address.into());
    }

    /// Where to reach `id`, which the membership lists at `listed`.
    pub fn locate(&self, id: Id, listed: &str) -> String {
        self.heard_at.lock().get(&id).map_or(listed, String::as_str).into()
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
        let (limit, counted) = match &request {
            Request::Status => (STATUS_TIMEOUT, false),
            Request::Append { request, .. } => (CALL_TIMEOUT, !request.entries.is_empty()),
            other => (CALL_TIMEOUT, matches!(other, Request::Snapshot { .. })),
        };
        let count = |message: &[u8]| {
            if counted {
                self.messages.fetch_add(1, Relaxed);
                self.bytes.fetch_add(message.len() as u64, Relaxed);
            }
        };
        let request = encode(&Envelope { from: self.id, from_address: self.address.clone(), to, request });
        count(&request);
        let late = |_| Error::timeout(format!("the voter at {address:?} took over {limit:?} to answer"));
        let reply = timeout(limit, self.transport.call(address, request)).await.map_err(late)??;
        count(&reply);
        decode(&reply, "a voter's reply")?
    }

    pub async fn status_at(&self, address: &str) -> Result<Status> {
        let status: Status = self.call(None, address, Request::Status).await?;
        self.note_address(status.id, &status.address);
        Ok(status)
    }

    /// Every address where another voter may be.
    pub fn addresses(&self, membership: &StoredMembership) -> BTreeSet<String> {
        let members = membership.nodes().flat_map(|(&id, listed)| [listed.clone(), self.locate(id, listed)]);
        members.chain(self.seeds.iter().cloned()).filter(|address| *address != self.address).collect()
    }

    /// Adds the others' statuses to `answers` until they are `enough`, or all have answered or failed.
    pub async fn survey(
        &self,
        membership: &StoredMembership,
        answers: &mut Statuses,
        enough: impl Fn(&Statuses) -> bool,
    ) -> bool {
        let addresses = self.addresses(membership);
        let mut calls: FuturesUnordered<_> =
            addresses.into_iter().map(|address| async move { self.status_at(&address).await }).collect();
        while !enough(answers) {
            match calls.next().await {
                Some(Ok(status)) => drop(answers.insert(status.id, status)),
                Some(Err(error)) => tracing::debug!(%error, "a voter gave no status"),
                None => return false,
            }
        }
        true
    }
}
