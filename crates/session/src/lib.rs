//! One process's way to a cluster: its connections, the search for the leader, leases, layouts and couriers.
//! Clients and nodes each have one [`Session`].

#![forbid(unsafe_code)]
#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

mod allowance;
mod answers;
mod catalog;
mod claims;
mod crossed;
mod envelope;
mod environment;
mod lease;
mod marks;
mod once;
mod pace;
mod peer_call;
mod recent;
mod repeats;
mod reporter;
mod revocations;
mod search;
pub mod serve;
mod succession;
mod trouble;
mod watch;

use std::{
    path::PathBuf,
    sync::{Arc, OnceLock, atomic::AtomicU64},
    time::Duration,
};

use bytes::Bytes;
pub use catalog::{call_voter, patience_for};
pub use crossed::Crossed;
pub use envelope::{CatalogCall, CatalogReply, Errand, Signed};
pub use environment::{BlockingWork, Environment, Globals, Process};
pub use lease::Claim;
pub use lease::Lease;
pub use lease::Renewal;
pub use marks::Mark;
pub use pace::Pace;
use parking_lot::Mutex;
pub use peer_call::{Callee, PeerCall};
pub use recent::Recent;
pub use repeats::Repeaters;
pub use reporter::Heard;
use reshard_base::{Error, Hash, Result, timing::PATIENCE};
pub use reshard_net::Load;
use reshard_net::{Address, Connection, Endpoint, Lane, RoundTrip};
use reshard_plan::Layout;
use reshard_wire::{
    Place,
    message::{CatalogRequest, CatalogResponse, Crossing, PeerRequest, PeerResponse, Request},
};
use tokio::task::JoinHandle;
use tokio_util::task::TaskTracker;
pub use trouble::Effort;

/// How many layouts a process keeps.
const LAYOUTS_KEPT: usize = 16;
/// How many of the leader's answers a courier keeps.
const ANSWERS_KEPT: usize = 8;

/// Takes the expected variant out of a response. Any other is an error.
#[macro_export]
macro_rules! expect {
    ($response:expr, $pattern:pat => $value:expr) => {
        match $response {
            $pattern => Ok($value),
            _ => Err($crate::unexpected_answer()),
        }
    };
}

/// The error of [`expect`].
pub fn unexpected_answer() -> Error {
    Error::unavailable("a node's answer doesn't fit the request")
}

/// Counters of one process's pulls.
#[derive(Debug, Default)]
pub struct PullCounters {
    /// Parcel bytes staged, after patching.
    pub staged_bytes: AtomicU64,
    /// Pulls that were cancelled.
    pub cancelled: AtomicU64,
    /// Bytes that it took uncut, as their owner.
    pub owned: AtomicU64,
    /// What came from other sites.
    pub crossed: Mutex<Crossed>,
}

/// One process's way to a cluster.
pub struct Session {
    /// Its credential and connections.
    pub endpoint: Endpoint,
    /// Whether it asks for and sends deltas.
    pub delta: bool,
    /// What it has pulled.
    pub counters: PullCounters,
    /// In a node, its own address and the socket that is a shorter way there.
    own: Option<(String, PathBuf)>,
    place: OnceLock<Place>,
    bearings: catalog::Bearings,
    /// The newest versions that its caller has seen.
    pub marks: Mutex<marks::Marks>,
    leases: Mutex<lease::Leases>,
    revocations: revocations::Revocations,
    reporter: reporter::Reporter,
    repeats: repeats::Waiting,
    watch: watch::Watch,
    layouts: Recent<Arc<Layout>, LAYOUTS_KEPT>,
    answers: Recent<Bytes, ANSWERS_KEPT>,
    couriers: Mutex<Vec<String>>,
    overtaken_courier: Mutex<Option<String>>,
    /// How many hosts the largest of this host's rosters has.
    pub roster_size: Mutex<usize>,
    /// Tells that this host, as a courier, has kept the answer to a call of its own.
    answer_kept: tokio::sync::Notify,
    trouble: Mutex<Option<trouble::Trouble>>,
    /// Goodbyes that a clean exit waits for: releases of holds, and ranks leaving their groups.
    pub goodbyes: TaskTracker,
    /// Its tasks, randomness and surroundings.
    pub environment: Environment,
}

impl Session {
    /// Must be called inside the runtime that is to run its background tasks.
    pub fn new(endpoint: Endpoint, delta: bool, own: Option<(String, PathBuf)>) -> Arc<Self> {
        Self::new_in(Environment::real(), endpoint, delta, own)
    }

    /// [`Session::new`] in any environment.
    pub fn new_in(
        environment: Environment,
        endpoint: Endpoint,
        delta: bool,
        own: Option<(String, PathBuf)>,
    ) -> Arc<Self> {
        let bearings = catalog::Bearings::new(endpoint.url().addresses());
        Self::with_bearings(environment, endpoint, delta, own, bearings)
    }

    /// A session on the caller's runtime that shares this one's connections and what it knows of the catalog.
    pub fn reconnect(&self) -> Arc<Self> {
        let (endpoint, own) = (self.endpoint.clone(), self.own.clone());
        Self::with_bearings(Environment::real(), endpoint, self.delta, own, self.bearings.shared())
    }

    fn with_bearings(
        environment: Environment,
        endpoint: Endpoint,
        delta: bool,
        own: Option<(String, PathBuf)>,
        bearings: catalog::Bearings,
    ) -> Arc<Self> {
        let leases = lease::Leases::new(&environment, own.as_ref());
        Arc::new(Self {
            bearings,
            marks: Mutex::default(),
            endpoint,
            delta,
            counters: PullCounters::default(),
            own,
            place: OnceLock::new(),
            leases: Mutex::new(leases),
            revocations: Default::default(),
            reporter: Default::default(),
            repeats: Default::default(),
            watch: Default::default(),
            layouts: Recent::default(),
            answers: Recent::default(),
            couriers: Mutex::default(),
            overtaken_courier: Mutex::default(),
            roster_size: Mutex::default(),
            answer_kept: Default::default(),
            trouble: Mutex::default(),
            goodbyes: TaskTracker::new(),
            environment,
        })
    }

    /// Says where this process is. Only the first call counts.
    pub fn set_place(&self, place: Place) {
        _ = self.place.set(place);
    }

    /// Where this process is, once it knows.
    pub fn place(&self) -> Option<&Place> {
        self.place.get()
    }

    /// Whether `place` is known to be at another site than this process.
    pub fn is_far_from(&self, place: &Place) -> bool {
        self.place().is_some_and(|own| own.is_far_from(place))
    }

    /// The round trip to the voter that last answered.
    pub fn round_trip(&self) -> RoundTrip {
        *self.bearings.round_trip.lock()
    }

    /// What to tell a store at another site in a request.
    pub fn crossing(&self) -> Crossing {
        Crossing { site: self.place().and_then(|place| place.site.clone()) }
    }

    /// In a node that is far from the leader, sees to it that the next request to a store there finds a connection open.
    pub fn prepare_call(&self, store: &Address) {
        if self.own.is_some() && self.round_trip().is_long() {
            self.endpoint.prepare(store, Lane::Data);
        }
    }

    /// Starts a task that a clean exit waits for.
    pub fn spawn_goodbye<T: Send + 'static>(
        &self,
        task: impl Future<Output = T> + Send + 'static,
    ) -> JoinHandle<T> {
        self.environment.spawn(self.goodbyes.track_future(task))
    }

    /// The way to the node at an advertised address: its socket, if it is this very node.
    pub fn way_to(&self, address: &str) -> Address {
        match &self.own {
            Some((own, socket)) if own == address => Address::Unix(socket.clone()),
            _ => Address::Tcp(address.to_owned()),
        }
    }

    /// Readies a call to the node at an advertised address.
    pub async fn call_peer(&self, address: &str, callee: Callee<'_>, patience: Duration) -> Result<PeerCall> {
        PeerCall::open(self, &self.way_to(address), callee, patience).await
    }

    /// Makes one exchange that has no payload with a node.
    pub async fn ask<R: Request>(
        &self,
        address: &Address,
        request: &R,
        patience: Duration,
    ) -> Result<R::Response> {
        PeerCall::open(self, address, Callee::AnyNode, patience).await?.ask(request).await
    }

    /// The layout with this hash, fetched once: from the host's node if one is given, and otherwise from the catalog.
    pub async fn layout(&self, hash: Hash, node: Option<&Address>) -> Result<Arc<Layout>> {
        let fetch = async {
            let bytes = match node {
                Some(node) => {
                    expect!(self.ask(node, &PeerRequest::Layout(hash), PATIENCE).await?, PeerResponse::Layout(bytes) => bytes)?
                }
                None => {
                    expect!(self.call_alike(&CatalogRequest::Layout(hash)).await?, CatalogResponse::Layout(bytes) => bytes)?
                }
            };
            if Hash::of(&bytes) != hash {
                return Err(Error::unavailable(format!("layout {hash} arrived damaged")));
            }
            Layout::decode(&bytes).map(Arc::new)
        };
        // Boxed, or each layer above would hold further copies of this large future on the stack.
        self.layouts.get_or_fetch(hash, Box::pin(fetch)).await
    }

    /// Gives `work` a deadline. `what` completes "timed out after N s ...".
    pub async fn within<T>(
        &self,
        timeout: Duration,
        what: impl FnOnce() -> String,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        tokio::time::timeout(timeout, work).await.unwrap_or_else(|_| Err(self.timed_out(timeout, &what())))
    }
}

/// Sends a request in a reader's conversation with its own node, and takes the node's refusal as the error.
pub async fn exchange<R: Request>(connection: &mut Connection, request: &R) -> Result<R::Response> {
    connection.call(&request.envelope()).await?
}
