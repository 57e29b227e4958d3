//! The data lane: requests to a node's store and stager.

use std::sync::Arc;

use reshard_base::{Error, NodeId, Result, timing::PEER_PATIENCE};
use reshard_net::{Connection, Role};
use reshard_proto::message::{DataRequest, DataResponse};

use reshard_session::serve::{Failure, Served, reply, working};
use reshard_store::{Offer, Store};

use crate::{Node, server::require};

pub(crate) async fn serve(node: &Node, mut connection: Connection) -> Result<()> {
    connection.set_patience(PEER_PATIENCE);
    while let Some(request) = connection.next_request().await? {
        match dispatch(node, &mut connection, request).await {
            Ok(()) => {}
            Err(Failure::Refused(error)) => connection.send(&Err::<DataResponse, _>(error)).await?,
            Err(Failure::Broken(error)) => return Err(error),
        }
    }
    Ok(())
}

async fn dispatch(node: &Node, connection: &mut Connection, request: DataRequest) -> Served {
    use DataRequest::*;
    match &request {
        Put { .. } => require(connection, Role::Writer)?,
        Confirm { .. }
        | Repair { .. }
        | ReadExtent { .. }
        | Survey { .. }
        | ReadChunk { .. }
        | Lineage(_)
        | ReadDelta(_) => require(connection, Role::Node)?,
        Register { .. } | Hold { .. } if !connection.is_local() => {
            return Err(Error::invalid("a node stages only for the clients on its Unix socket").into());
        }
        _ => require(connection, Role::Reader)?,
    }
    // Work that may call the catalog or other nodes is boxed. Every idle connection would otherwise have room for it.
    match request {
        Stats => reply(connection, DataResponse::Stats(node.stats()), &[]).await,
        Voters => {
            let voters = node.session.sighting().borrow().voters.clone();
            reply(connection, DataResponse::Voters(voters), &[]).await
        }
        Layout(hash) => {
            let layout = working(connection, Box::pin(node.session.layout(hash, None))).await?;
            reply(connection, DataResponse::Layout(layout.encode().into()), &[]).await
        }
        Answer(hash) => {
            let answer = working(connection, Box::pin(node.session.answer(hash))).await?;
            reply(connection, DataResponse::Answer(answer), &[]).await
        }
        Put { store: id, turn, seal, durability, base } => {
            store(node, Some(id))?
                .put(&node.session, connection, Offer { turn, seal, durability }, base)
                .await
        }
        Confirm { store: id, publish, extents, durability } => {
            store(node, Some(id))?.confirm(publish, &extents, durability)?;
            reply(connection, DataResponse::Done, &[]).await
        }
        Repair { store: id, order } => {
            working(connection, Box::pin(store(node, Some(id))?.repair(&node.session, &order))).await?;
            reply(connection, DataResponse::Done, &[]).await
        }
        ReadExtent { id, digest } => store(node, None)?.send_extent(connection, id, digest).await,
        Lineage(state) => store(node, None)?.send_lineage(connection, state).await,
        ReadDelta(link) => store(node, None)?.send_delta(connection, link).await,
        Survey { id, digest } => store(node, None)?.send_remains(connection, id, digest).await,
        ReadChunk { seal, chunk } => store(node, None)?.send_chunk(connection, seal, chunk).await,
        Cut { id, name, gather } => store(node, None)?.cut(connection, id, name, &gather).await,
        Patches(request) => store(node, None)?.patches(connection, request).await,
        RelayPatches(request) => Box::pin(node.stager.relay_patches(connection, request)).await,
        Relay(relay) => Box::pin(node.stager.relay(connection, relay)).await,
        Register { model, view } => Box::pin(node.stager.register(connection, &model, view)).await,
        Hold { model, selector, basis } => {
            Box::pin(node.stager.hold(connection, &model, selector, basis)).await
        }
        Stage { .. } | Ping | Release => Err(Error::invalid("this connection holds no version").into()),
    }
}

/// The node's store, if it is the one that the peer means. A wiped node has a new id at the old address.
fn store(node: &Node, meant: Option<NodeId>) -> Result<&Arc<Store>> {
    let store = node.store.as_ref().filter(|_| meant.is_none_or(|id| id == node.peer.id));
    store.ok_or_else(|| Error::unavailable(format!("{} isn't the store that it was", node.peer.address)))
}
