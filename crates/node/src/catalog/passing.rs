//! Carrying calls around a broken link: a client's to the leader, and the leader's to a node.

use std::{collections::BTreeMap, sync::Arc};

use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use reshard_base::{
    Error, NodeId, Result, Stamp,
    timing::{ATTEND_PATIENCE, PATIENCE},
    wire::{decode, encode},
};
use reshard_net::{Address, Lane, Load};
use reshard_raft::Leadership;
use reshard_session::expect;
use reshard_session::{Callee, CatalogCall, CatalogReply, Errand, Session, Signed, call_voter, patience_for};
use reshard_wire::message::{CatalogResponse, DataRequest, PeerRequest, PeerResponse, Request, StoreRequest};

use super::{CatalogServer, Traffic, frame_bytes};

/// The most nodes that the leader reaches through another voter.
const MAX_DETOURS: usize = 4096;

/// The leader's ways to the nodes.
pub(super) struct Routes {
    session: Arc<Session>,
    traffic: Arc<Traffic>,
    /// By a node's address, the voter that passed its last heartbeat on.
    detours: Mutex<BTreeMap<String, String>>,
    /// By the address of a store that this leader can't connect to, a voter that can.
    proxies: Mutex<BTreeMap<String, String>>,
}

impl Routes {
    pub fn new(session: Arc<Session>, traffic: Arc<Traffic>) -> Self {
        Self { session, traffic, detours: Mutex::default(), proxies: Mutex::default() }
    }

    /// Notes which way a node's heartbeat came.
    pub fn note(&self, node: &str, through: Option<&str>) {
        let mut detours = self.detours.lock();
        detours.remove(node);
        if let Some(voter) = through {
            if detours.len() >= MAX_DETOURS {
                detours.clear();
            }
            detours.insert(node.to_owned(), voter.to_owned());
        }
    }

    /// Makes one exchange with a node, by the way that last reached it, or else that its heartbeats come.
    pub async fn ask<R: Request>(&self, address: &str, request: R) -> Result<R::Response> {
        let proxy = self.proxies.lock().get(address).cloned();
        self.ask_through(proxy.or_else(|| self.detours.lock().get(address).cloned()), address, request).await
    }

    /// Whether the store with this id answers at this address. A link may be broken in only one direction, so if the way of
    /// its heartbeats fails, the other voters are tried.
    pub async fn find(&self, id: NodeId, address: &str) -> bool {
        let try_way = async |voter: Option<String>| {
            let answer = self.ask_through(voter.clone(), address, PeerRequest::Stats).await;
            matches!(answer, Ok(PeerResponse::Stats(stats)) if stats.id == id).then_some(voter)
        };
        let usual = self.detours.lock().get(address).cloned();
        let is_usual = try_way(usual).await.is_some();
        let voters = if is_usual { Vec::new() } else { self.session.sighting().borrow().voters.clone() };
        let mut tries = FuturesUnordered::from_iter(voters.into_iter().map(Some).map(try_way));
        while let Some(tried) = tries.next().await {
            if let Some(voter) = tried.flatten() {
                self.proxies.lock().insert(address.to_owned(), voter);
                return true;
            }
        }
        self.proxies.lock().remove(address);
        is_usual
    }

    async fn ask_through<R: Request>(
        &self,
        voter: Option<String>,
        address: &str,
        request: R,
    ) -> Result<R::Response> {
        let Some(voter) = voter else { return self.ask_directly(address, &request).await };
        let connection =
            self.session.endpoint.call(&Address::Tcp(voter), Lane::Catalog, Load::MESSAGES, PATIENCE).await?;
        let errand = Errand::AskNode { address: address.to_owned(), request: Box::new(request.into()) };
        let reply = call_voter(connection, &CatalogCall::new(Stamp::default(), errand)).await?;
        decode(&expect!(reply.response?, CatalogResponse::Answer(bytes) => bytes)?, "a node's answer")
    }

    async fn ask_directly<R: Request>(&self, address: &str, request: &R) -> Result<R::Response> {
        let mut call = self.session.call_peer(address, Callee::Store, PATIENCE).await?;
        let before = frame_bytes(call.frame_bytes());
        let response = call.exchange(request).await?;
        if !matches!(request.envelope(), DataRequest::Peer(PeerRequest::Stats)) {
            self.traffic.count(frame_bytes(call.frame_bytes()) - before);
        }
        call.finish();
        response
    }
}

impl CatalogServer {
    /// Whether this voter follows the leader at `address`.
    pub(super) fn follows(&self, address: &str) -> bool {
        is_led_by(&self.voter.leadership().borrow(), address)
    }

    /// Names the leader, once this voter knows one that isn't at `quiet`.
    pub(super) async fn successor_of(&self, quiet: &str) -> CatalogReply {
        let successor = |now: &Leadership| {
            match now {
                Leadership::Leading { .. } => Some(self.address.clone()),
                Leadership::Following { leader } => leader.clone(),
            }
            .filter(|leader| leader != quiet)
        };
        let mut leadership = self.voter.leadership();
        let leader =
            leadership.wait_for(|now| successor(now).is_some()).await.ok().and_then(|now| successor(&now));
        CatalogReply::unstamped(Ok(CatalogResponse::Elsewhere(leader)), Vec::new())
    }

    /// Carries a request to the leader, and its reply back. The leader checks the caller's role by the signature.
    pub(super) async fn pass_on(
        &self,
        leader: &str,
        from: String,
        seen: Stamp,
        signed: Signed,
    ) -> CatalogReply {
        let carry = async {
            // The leader may be of a later release, and know a request that this voter doesn't.
            let patience =
                decode(&signed.request, "a request").map_or(ATTEND_PATIENCE, |it| patience_for(&it));
            let connection = self
                .session
                .endpoint
                .call(&Address::Tcp(leader.into()), Lane::Catalog, Load::MESSAGES, patience)
                .await?;
            let errand = Errand::PassedOn { by: self.address.clone(), from, signed };
            call_voter(connection, &CatalogCall::new(seen, errand)).await
        };
        let mut leadership = self.voter.leadership();
        let carried = tokio::select! {
            biased;
            carried = carry => carried,
            _ = leadership.wait_for(|now| !is_led_by(now, leader)) => Err(Error::unavailable("the leader changed")),
        };
        match carried {
            // A leader that has stepped down may name itself no successor, or one that this voter doesn't follow.
            Ok(CatalogReply { response: Ok(CatalogResponse::Elsewhere(_)), .. }) => {
                CatalogReply::unstamped(Ok(CatalogResponse::Elsewhere(None)), Vec::new())
            }
            Ok(reply) => CatalogReply { passed_on: true, ..reply },
            Err(error) => {
                let error = Error::unavailable(format!("{} can't reach the leader: {error}", self.address));
                CatalogReply::unstamped(Err(error), Vec::new())
            }
        }
    }

    /// Puts one of the leader's questions to a member of the cluster.
    pub(super) async fn ask_for_leader(
        &self,
        address: &str,
        request: &DataRequest,
    ) -> Result<CatalogResponse> {
        let is_store =
            self.voter.read(|catalog| catalog.stores.values().any(|store| store.address == address));
        if !is_store && !self.voter.voters().iter().any(|voter| voter.address == address) {
            return Err(Error::unavailable(format!(
                "{} knows no store or voter at {address:?}",
                self.address
            )));
        }
        let answer = match request {
            DataRequest::Peer(request @ PeerRequest::Stats) => {
                encode(&self.routes.ask_directly(address, request).await?)
            }
            DataRequest::Store(request) if is_leaders(request) => {
                encode(&self.routes.ask_directly(address, request).await?)
            }
            _ => return Err(Error::invalid("a voter passes on only the leader's questions")),
        };
        Ok(CatalogResponse::Answer(answer.into()))
    }
}

/// Every request is named, so that a new one of the leader's can't be forgotten.
fn is_leaders(request: &StoreRequest) -> bool {
    use StoreRequest::*;
    match request {
        Witness | Confirm { .. } | ReadBack { .. } | Forecast { .. } | Repair { .. } | Archive { .. } => true,
        Put { .. } | CatchUp { .. } | Ancestry(_) | Survey { .. } | CountHops { .. } => false,
        ReadDelta(_) | ReadScraps { .. } | ReadChunk { .. } | ReadChunkScraps { .. } | ReadExtent { .. } => {
            false
        }
    }
}

fn is_led_by(leadership: &Leadership, address: &str) -> bool {
    matches!(leadership, Leadership::Following { leader: Some(leader) } if leader == address)
}
