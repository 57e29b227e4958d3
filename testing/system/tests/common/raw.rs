//! Requests as a peer sends them that skips the client's own checks.

use std::borrow::Cow;

use reshard_base::{NodeId, Result};
use reshard_client::{DType, Shard};
use reshard_net::{Address, Connection, Endpoint, Lane, Load};
use reshard_plan::Declaration;
use reshard_session::{CatalogCall, Errand, call_voter};
use reshard_wire::{
    Peer,
    message::{CatalogRequest, CatalogResponse, Heartbeat, Opening, Request},
};

use super::{Cluster, Node, WAIT};

/// A message of no length.
const KEEPALIVE: [u8; 4] = [0; 4];

/// A way into a node.
pub struct Door {
    pub address: Address,
    /// Whether requests come as streams of a shared connection.
    pub is_shared: bool,
}

/// Each node's port, in both ways, and its socket.
pub fn doors(cluster: &Cluster) -> Vec<Door> {
    let all = |node: &Node| {
        let (port, socket) = (Address::Tcp(node.address.clone()), Address::Unix(node.socket.clone()));
        [(port.clone(), false), (port, true), (socket, false)]
    };
    cluster.nodes.iter().flat_map(all).map(|(address, is_shared)| Door { address, is_shared }).collect()
}

/// A stream is its connection's second, since the credential must hold for each. Raft has no streams.
pub async fn connect(url: &str, door: &Door, lane: Lane) -> Result<Connection> {
    let endpoint = Endpoint::new(&url.parse()?)?;
    if !door.is_shared || lane == Lane::Raft {
        return endpoint.connect(&door.address, lane, WAIT).await;
    }
    let call = || endpoint.call(&door.address, lane, Load::MESSAGES, WAIT);
    call().await?.send_payload(&KEEPALIVE).await?;
    call().await
}

pub async fn ask_catalog(url: &str, door: &Door, request: &CatalogRequest) -> Result<CatalogResponse> {
    let mut seen = Default::default();
    loop {
        let call = CatalogCall::new(seen, Errand::Ask(Cow::Borrowed(request)));
        let reply = call_voter(connect(url, door, Lane::Catalog).await?, &call).await?;
        if reply.response != Ok(CatalogResponse::Again) {
            return reply.response;
        }
        seen = reply.sighting.stamp;
    }
}

pub async fn ask_data<R: Request>(url: &str, door: &Door, request: &R) -> Result<R::Response> {
    connect(url, door, Lane::Data).await?.call(&request.envelope()).await?
}

pub fn opening(model: String, world_size: u32) -> CatalogRequest {
    let declaration = Declaration::new(&[Shard::whole("w", DType::U8, &[1])], &[], 1).unwrap();
    let (run, host) = ("run".into(), "host".into());
    let (has_heard_of, is_standby) = Default::default();
    CatalogRequest::Open(Opening {
        model,
        run,
        rank: 0,
        world_size,
        token: 1,
        host,
        declaration,
        launch: reshard_client::LaunchId::draw(|| 1),
        process: 1,
        has_opened: false,
        has_heard_of,
        is_standby,
        claim: None,
        unanswered: None,
    })
}

pub fn heartbeat(id: NodeId, store: bool) -> CatalogRequest {
    let (peer, host) = (Peer { id, address: "127.0.0.1:1".into() }, "host".into());
    let (readings, usage, condition) = Default::default();
    CatalogRequest::Heartbeat(Heartbeat {
        place: Default::default(),
        peer,
        host,
        store,
        inventory: None,
        standing: Default::default(),
        keeping: Default::default(),
        sequel: None,
        repeats: Vec::new(),
        readings,
        usage,
        condition,
    })
}
