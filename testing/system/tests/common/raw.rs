//! Requests as a peer sends them that skips the client's own checks.

use std::borrow::Cow;

use reshard_base::{NodeId, Result};
use reshard_client::{DType, Shard};
use reshard_net::{Address, Connection, Endpoint, Lane};
use reshard_plan::Declaration;
use reshard_session::{CatalogCall, Errand, call_voter};
use reshard_wire::{
    Peer,
    message::{CatalogRequest, CatalogResponse, Heartbeat, Opening, Request},
};

use super::{Cluster, Node, WAIT};

/// Each node's port and socket.
pub fn doors(cluster: &Cluster) -> Vec<Address> {
    let both = |node: &Node| [Address::Tcp(node.address.clone()), Address::Unix(node.socket.clone())];
    cluster.nodes.iter().flat_map(both).collect()
}

pub async fn connect(url: &str, door: &Address, lane: Lane) -> Result<Connection> {
    Endpoint::new(&url.parse()?)?.connect(door, lane, WAIT).await
}

pub async fn ask_catalog(url: &str, door: &Address, request: &CatalogRequest) -> Result<CatalogResponse> {
    let call = CatalogCall::new(Default::default(), Errand::Ask(Cow::Borrowed(request)));
    call_voter(connect(url, door, Lane::Catalog).await?, &call).await?.response
}

pub async fn ask_data<R: Request>(url: &str, door: &Address, request: &R) -> Result<R::Response> {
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
