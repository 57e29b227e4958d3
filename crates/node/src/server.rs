//! Accepting connections, and giving each to the threads of its lane.

use std::{sync::Arc, time::Duration};

use reshard_base::{Error, Result};
use reshard_net::{Connection, Greeted, Lane, Listener};
use reshard_session::{CatalogCall, CatalogReply};
use reshard_wire::message::CatalogResponse;
use tokio::runtime::Handle;

use crate::{Node, catalog::CurrentVoter, clients::Visit, crowd::Crowd, data, reserve, waiting};

/// The pause after accepting has failed.
pub(crate) const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

/// The runtime of each lane.
#[derive(Clone)]
pub(crate) struct Lanes {
    pub raft: Handle,
    pub catalog: Handle,
    pub data: Handle,
}

pub(crate) async fn accept(
    node: Arc<Node>,
    voter: Option<Arc<CurrentVoter>>,
    listener: Listener,
    lanes: Lanes,
) {
    let crowd = Crowd::new(node.session.clone());
    loop {
        let incoming = match listener.accept().await {
            Ok(incoming) => incoming,
            Err(error) => {
                tracing::warn!(%error, "can't accept connections");
                tokio::time::sleep(ACCEPT_PAUSE).await;
                continue;
            }
        };
        let (node, voter, lanes) = (node.clone(), voter.clone(), lanes.clone());
        let (member, files_in_use) = (crowd.join(), incoming.share_of_files_in_use());
        tokio::spawn(async move {
            let greeted = incoming.greet().await.inspect_err(log).ok()?;
            let runtime = match greeted.lane() {
                Lane::Raft => lanes.raft,
                Lane::Catalog => lanes.catalog,
                Lane::Data | Lane::Operator => lanes.data,
            };
            Some(runtime.spawn(async move {
                serve(node, voter, greeted, files_in_use, member).await.inspect_err(log)
            }))
        });
    }
}

/// A call that its peer has cancelled ends like a broken connection, so that is nothing to report.
fn log(error: &Error) {
    match error.is_transient() {
        true => tracing::debug!(%error, "a connection ended"),
        false => tracing::warn!(%error, "a connection was refused"),
    }
}

async fn serve(
    node: Arc<Node>,
    voter: Option<Arc<CurrentVoter>>,
    greeted: Greeted,
    files_in_use: f64,
    member: impl Send + Sync + 'static,
) -> Result<()> {
    let connection = greeted.establish().await?;
    if !reserve::admits(&connection, files_in_use) {
        return reserve::turn_away(connection, &node.peer.address).await;
    }
    match (connection.lane(), voter) {
        (Lane::Raft, Some(voter)) => voter.get().serve(connection).await,
        // Its log may have promised what a witness would not tell, so to the other voters it is down.
        (Lane::Raft, None) if node.pulse.lacks_its_voter() => {}
        _ => serve_calls(node, connection, member).await?,
    }
    Ok(())
}

/// Serves any connection that isn't for this node's own Raft, with a task for each call. `kept` lasts as long as all do.
pub(crate) async fn serve_calls(
    node: Arc<Node>,
    connection: Connection,
    kept: impl Send + Sync + 'static,
) -> Result<()> {
    let (environment, visit) =
        (node.session.environment.here(), Arc::new((node.clients.visit(&connection), kept)));
    let start = |call| {
        let (node, visit) = (node.clone(), visit.clone());
        environment.spawn(Box::pin(async move { serve_call(&node, call, &visit.0).await.inspect_err(log) }));
    };
    connection.each_call(start).await
}

async fn serve_call(node: &Node, mut connection: Connection, visit: &Visit) -> Result<()> {
    let seen = || node.session.sighting().borrow().clone();
    // If all voters have moved, only their calls say where to.
    let called_by = |voter| {
        if !node.pulse.reaches_leader() {
            node.session.try_voter(voter);
        }
    };
    match (connection.lane(), &node.catalog) {
        (Lane::Data, _) => data::serve(node, connection, visit).await?,
        (Lane::Operator, _) => {
            let folder = node.folder.clone().ok_or_else(|| Error::invalid("this node has no folder"));
            waiting::obey(connection, move |order| folder?.obey(&order)).await?;
        }
        (Lane::Catalog, Some(catalog)) => catalog.serve(connection, visit).await?,
        (Lane::Raft, _) => reshard_raft::serve_as_witness(connection, node.peer.id, seen, called_by).await?,
        (Lane::Catalog, None) => {
            while connection.next_known_request::<CatalogCall, _>(CatalogReply::refusal).await?.is_some() {
                connection
                    .send(&CatalogReply::unstamped(Ok(CatalogResponse::Elsewhere(None)), seen().voters))
                    .await?;
            }
        }
    }
    Ok(())
}
