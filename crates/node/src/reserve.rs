//! Keeping file descriptors in reserve, so that a crowd of clients can't take those that the catalog, the store's files
//! and the other nodes need. A leader with none would go on leading, and answer nobody.

use std::sync::Arc;

use reshard_base::{Error, Result, timing::PATIENCE};
use reshard_net::{Connection, Lane, MAX_CONNECTIONS, Role, share_of_files};
use reshard_session::{CatalogCall, CatalogReply};
use reshard_wire::{limits::MAX_WORLD_SIZE, message::DataRequest};
use serde::{Serialize, de::DeserializeOwned};
use tokio::time::timeout;

/// The share of the descriptors up to which the host's own clients are served. They can do without their node.
const FOR_LOCAL_CLIENTS: f64 = 5.0 / 8.0;
/// The same for other hosts' reads and writes, which have another store to turn to.
const FOR_DATA: f64 = 6.0 / 8.0;
/// The same for calls to the catalog. The rest is for voters, stores and files.
const FOR_THE_CATALOG: f64 = 7.0 / 8.0;
/// A credential whose connections take under half of this share may pass each of those by this much. So one that has
/// taken all that it can shuts no other out.
const FOR_THE_MODEST: f64 = 1.0 / 16.0;

// The leader must take the largest writer group, with a few connections for each rank, and other clients besides.
const _: () = assert!(4 * MAX_WORLD_SIZE as usize <= MAX_CONNECTIONS);

/// Whether a connection that came while this share of the descriptors was in use may stay.
pub(crate) fn admits(connection: &Connection, share_in_use: f64) -> bool {
    let is_modest = share_of_files(connection.connections_of_peer() as u64) < FOR_THE_MODEST / 2.0;
    let share_in_use = if is_modest { share_in_use - FOR_THE_MODEST } else { share_in_use };
    match connection.lane() {
        _ if connection.peer_access().role == Role::Node => true,
        Lane::Data if connection.is_local() => share_in_use < FOR_LOCAL_CLIENTS,
        Lane::Data => share_in_use < FOR_DATA,
        Lane::Catalog | Lane::Operator => share_in_use < FOR_THE_CATALOG,
        Lane::Raft => true,
    }
}

/// Answers the first requests with the reason, and hangs up.
pub(crate) async fn turn_away(connection: Connection, address: &str) -> Result<()> {
    let error = Error::unavailable(format!(
        "the node at {address} has too many open files; raise its limit, as with `ulimit -n` or LimitNOFILE"
    ));
    match connection.lane() {
        Lane::Catalog => {
            refuse::<CatalogCall>(connection, CatalogReply::unstamped(Err(error), Vec::new())).await
        }
        _ => refuse::<DataRequest>(connection, Err::<(), _>(error)).await,
    }
}

/// Gives one answer to each call that comes soon, and has the client leave the connection.
pub(crate) async fn refuse<Request: DeserializeOwned + Send + 'static>(
    connection: Connection,
    answer: impl Serialize + Send + Sync + 'static,
) -> Result<()> {
    let answer = Arc::new(answer);
    let start = |mut call: Connection| {
        let answer = answer.clone();
        tokio::spawn(async move {
            call.set_patience(PATIENCE);
            call.recv::<Request>().await?;
            call.dismiss();
            call.send(&*answer).await
        });
    };
    timeout(PATIENCE, connection.each_call(start)).await.unwrap_or(Ok(()))
}
