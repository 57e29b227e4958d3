//! The data lane: requests to a node's store and stager.

use std::sync::Arc;

use reshard_base::{
    Error, ErrorKind, Hash, NodeId, Result, Scope, encode,
    timing::{NODE_PATIENCE, PEER_PATIENCE},
};
use reshard_net::Connection;
use reshard_session::{
    Recent,
    serve::{Failure, Served, reply, working},
};
use reshard_store::{Offer, Store};
use reshard_wire::message::{
    CatalogRequest, DataRequest, LocalRequest, LocalResponse, PeerRequest, PeerResponse, StoreRequest,
    StoreResponse, Subject, Tier,
};

use crate::{Node, clients::Visit, needs::Needs, readers};

/// The pairs of a scope and a subject that the leader has vetted, by their hashes. What an id or a hash belongs to
/// doesn't change, so a node asks once for a writer group, and not once for each version or parcel.
pub(crate) type Vetted = Recent<(), 1024>;

pub(crate) async fn serve(node: &Node, mut connection: Connection, visit: &Visit) -> Result<()> {
    connection.set_patience(PEER_PATIENCE);
    let level = node.session.feature_level();
    while let Some(request) = connection.next_known_request(Err::<(), _>).await? {
        let checked = visit.check(*level.borrow());
        if let Err(error) = checked {
            connection.send(&Err::<(), _>(error)).await?;
            continue;
        }
        visit.note_request(&request);
        let is_astray =
            matches!(&request, DataRequest::Store(it) if it.store().is_some_and(|id| id != node.peer.id));
        match dispatch(node, &mut connection, request).await {
            Ok(()) => {}
            // The peer then looks its name up again.
            Err(Failure::Refused(error)) if is_astray => {
                connection.dismiss();
                return connection.send(&Err::<(), _>(error)).await;
            }
            Err(Failure::Refused(error)) => connection.send(&Err::<(), _>(error)).await?,
            Err(Failure::Broken(error)) => return Err(error),
        }
    }
    Ok(())
}

/// Work that may call the catalog or other nodes is boxed. Every idle connection would otherwise have room for it.
async fn dispatch(node: &Node, connection: &mut Connection, request: DataRequest) -> Served {
    admit(node, connection, &request).await?;
    match request {
        DataRequest::Store(request) => serve_as_store(node, connection, request).await,
        DataRequest::Peer(request) => serve_peer(node, connection, request).await,
        DataRequest::Local(request) => serve_reader(node, connection, request).await,
    }
}

async fn serve_as_store(node: &Node, connection: &mut Connection, request: StoreRequest) -> Served {
    use StoreRequest::*;
    match request {
        Put { store: id, turn, insists, seal, durability, base } => {
            store(node, Some(id))?
                .ingest
                .put(&node.session, connection, Offer { turn, insists, seal, durability }, base)
                .await
        }
        CatchUp { store: id, state, holders } => {
            let caught_up = store(node, Some(id))?.repairer.catch_up(&node.session, state, &holders);
            working(connection, Box::pin(caught_up)).await?;
            reply(connection, StoreResponse::Done, &[]).await
        }
        Confirm { store: id, publish, extents, durability, occasion } => {
            let confirmed = store(node, Some(id))?.verifier.confirm(publish, &extents, durability, occasion);
            let is_proven = working(connection, Box::pin(confirmed)).await?;
            reply(connection, if is_proven { StoreResponse::Done } else { StoreResponse::Unproven }, &[])
                .await
        }
        ReadBack { store: id, parts, pass } => {
            let failed =
                working(connection, Box::pin(store(node, Some(id))?.verifier.read_back_all(&parts, pass)))
                    .await?;
            reply(connection, StoreResponse::Unsound(failed), &[]).await
        }
        Forecast { store: id, deletions } => {
            let room = working(connection, Box::pin(store(node, Some(id))?.forecast(deletions))).await?;
            reply(connection, StoreResponse::Room(room), &[]).await
        }
        Witness => {
            working(connection, Box::pin(node.session.call(&CatalogRequest::Ping))).await?;
            reply(connection, StoreResponse::Done, &[]).await
        }
        Repair { store: id, order } => {
            working(connection, Box::pin(store(node, Some(id))?.repairer.repair(&node.session, &order)))
                .await?;
            reply(connection, StoreResponse::Done, &[]).await
        }
        Archive { store: id, order } => {
            let upload = store(node, Some(id))?.archiver.upload(&node.session, *order);
            let uploaded = working(connection, Box::pin(upload)).await?;
            reply(connection, StoreResponse::Uploaded(uploaded), &[]).await
        }
        ReadExtent { id, digest } => store(node, None)?.server.send_extent(connection, id, digest).await,
        Ancestry(state) => store(node, None)?.server.send_ancestry(connection, state).await,
        ReadDelta(link) => store(node, None)?.server.send_delta(connection, link).await,
        ReadChunkScraps { seal, chunk, skip } => {
            store(node, None)?.server.send_chunk_scraps(connection, seal, chunk, skip).await
        }
        ReadScraps { link, skip } => store(node, None)?.server.send_scraps(connection, link, skip).await,
        Survey { id, digest } => store(node, None)?.server.send_remains(connection, id, digest).await,
        ReadChunk { seal, chunk } => store(node, None)?.server.send_chunk(connection, seal, chunk).await,
        CountHops { base, states } => {
            reply(connection, StoreResponse::Hops(store(node, None)?.server.count_hops(base, &states)), &[])
                .await
        }
    }
}

async fn serve_peer(node: &Node, connection: &mut Connection, request: PeerRequest) -> Served {
    use PeerRequest::*;
    match request {
        Stats if !connection.peer_access().scope.contains(node.session.endpoint.url().scope()) => {
            reply(connection, PeerResponse::Stats(node.stats().without_counters()), &[]).await
        }
        Stats => reply(connection, PeerResponse::Stats(node.stats()), &[]).await,
        Voters => {
            if let Some(refusal) = node.session.refusal().filter(|_| !node.pulse.reaches_leader()) {
                return Err(refusal.into());
            }
            // A node that is stranded may know former voters only. Without a list, its clients ask for themselves.
            let mut voters = node.session.sighting().borrow().voters.clone();
            voters.retain(|_| node.pulse.reaches_leader());
            reply(connection, PeerResponse::Voters(voters, node.session.revocations()), &[]).await
        }
        Layout(hash) => {
            let layout = working(connection, Box::pin(node.session.layout(hash, None))).await?;
            reply(connection, PeerResponse::Layout(layout.encode().into()), &[]).await
        }
        Answer(hash) => {
            let answer = working(connection, Box::pin(node.session.answer(hash))).await?;
            reply(connection, PeerResponse::Answer(answer), &[]).await
        }
        Ask(ask) if ask.tier == Tier::Store => {
            Box::pin(store(node, None)?.server.answer(connection, ask)).await
        }
        Ask(ask) => Box::pin(node.stager.answer(connection, ask)).await,
        Expect(notice) => {
            node.store.iter().for_each(|store| store.server.expect(notice.clone()));
            node.stager.expect(notice);
            reply(connection, PeerResponse::Done, &[]).await
        }
        Keepers { model } => {
            reply(
                connection,
                PeerResponse::Keepers(node.stager.keepers(&model).await, node.place.clone()),
                &[],
            )
            .await
        }
    }
}

async fn serve_reader(node: &Node, connection: &mut Connection, request: LocalRequest) -> Served {
    use LocalRequest::*;
    match request {
        Stage { .. } | Keep(_) | Ping | Release => {
            Err(Error::invalid("this connection holds no version").into())
        }
        _ if !connection.is_local() => {
            Err(Error::invalid("a node stages only for the clients on its Unix socket").into())
        }
        HasVersion { model, number } => {
            let ask = tokio::time::timeout(NODE_PATIENCE, Box::pin(node.session.has_version(&model, number)));
            let late = |_| Err(Error::unavailable("the node doesn't reach the catalog"));
            let exists = working(connection, async { ask.await.unwrap_or_else(late) }).await?;
            reply(connection, LocalResponse::HasVersion(exists), &[]).await
        }
        Register { model, view } => Box::pin(node.stager.register(connection, &model, view)).await,
        Hold { model, selector, waiter, is_own } => {
            Box::pin(node.stager.hold(connection, &model, selector, waiter, is_own)).await
        }
        Adopt { model, number, hold, tenure } => {
            Box::pin(node.stager.adopt(connection, &model, number, (hold, tenure))).await
        }
        Report(report) => Box::pin(readers::serve(node, connection, report)).await,
    }
}

/// Checks a request against the peer's credential. The node would serve it with its own, which may allow more or less.
async fn admit(node: &Node, connection: &mut Connection, request: &DataRequest) -> Served {
    let (mut needs, access) = (Needs::of_data(request), connection.peer_access().clone());
    needs.check_role(&access)?;
    needs.subjects.dedup();
    for subject in needs.subjects {
        if !subject.needs_catalog() {
            subject.check_alone(&access.scope)?;
            let own = subject.check_alone(node.session.endpoint.url().scope());
            own.map_err(|_| Error::unavailable("this node is for other models"))?;
        } else if access.scope.is_limited() {
            working(connection, Box::pin(vet(node, &access.scope, subject))).await?;
        }
    }
    Ok(())
}

/// Has the leader check that an id or a hash belongs to the scope.
async fn vet(node: &Node, scope: &Scope, subject: Subject) -> Result<()> {
    let (key, request) =
        (Hash::of(&encode(&(scope, &subject))), CatalogRequest::Vet { scope: scope.clone(), subject });
    let ask = node.vetted.get_or_fetch(key, async { node.session.call(&request).await.map(drop) });
    match tokio::time::timeout(NODE_PATIENCE, ask).await {
        // The catalog has forgotten the group, so none of its versions is left.
        Ok(Err(error)) if error.kind == ErrorKind::Conflict => Err(Error::not_found("that version is gone")),
        Ok(vetted) => vetted,
        Err(_) => Err(Error::unavailable("the catalog hasn't said whether the credential is for that data")),
    }
}

/// The node's store, if it is the one that the peer means. A wiped node has a new id at the old address.
fn store(node: &Node, meant: Option<NodeId>) -> Result<&Arc<Store>> {
    let store = node.store.as_ref().filter(|_| meant.is_none_or(|id| id == node.peer.id));
    store.ok_or_else(|| Error::unavailable(format!("{} isn't the store that it was", node.peer.address)))
}
