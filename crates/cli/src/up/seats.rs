//! Formatting the folders of a local cluster, whose operator is `up` itself.
//!
//! A voter that has lost its folder normally joins under a new id, which takes a leader. Voters that have all just
//! started elect none without its vote. `up` knows that a port is always the same node's, so it gives the node its
//! old id back. To the others it is then a voter whose disk was rolled back, and the usual recovery applies.

use std::time::Duration;

use reshard_base::{Context, NodeId, Result};
use reshard_net::Endpoint;
use reshard_node::Order;
use tokio::time::sleep;

use super::{
    folder::{Folder, MAX_VOTERS, node_dir},
    ports::address,
};

const LOOK_EVERY: Duration = Duration::from_secs(1);

/// What each node's folder is formatted with when it is lost.
pub struct Seats(Vec<Order>);

impl Seats {
    /// Formats the folders that are new or lost. Fails if the nodes would only wait for an operator.
    pub fn prepare(folder: &Folder) -> Result<Self> {
        let ids = voter_ids(folder)?;
        let prepare = |index| {
            let order =
                Order { voter_id: ids.get(index).copied().flatten(), lose_data: true, ..Order::default() };
            let dir = node_dir(&folder.path, index);
            let id = reshard_node::format(&dir, folder.admin.cluster_id(), &order)?.id;
            // While three voters run, two of them can replace the third with a new one. One of two can't.
            Ok(Order { voter_id: (folder.ports.len() < MAX_VOTERS).then_some(id), ..order })
        };
        let orders = (0..folder.ports.len()).map(prepare).collect::<Result<_>>();
        orders.map(Self).context(|| format!("cannot start the cluster in {:?}", folder.path))
    }

    /// Formats a folder that is lost later, once its node waits for that. A node that can't be formatted logs why.
    pub async fn format_lost_folders(&self, folder: &Folder) -> Result<()> {
        let endpoint = Endpoint::new(&folder.admin)?;
        loop {
            sleep(LOOK_EVERY).await;
            for (index, (order, port)) in self.0.iter().zip(&folder.ports).enumerate() {
                let (dir, cluster) = (node_dir(&folder.path, index), folder.admin.cluster_id());
                if let Ok(Some(_)) = reshard_node::obstacle(&dir, cluster, index < MAX_VOTERS) {
                    _ = reshard_node::format_at(&endpoint, &address(*port), order).await;
                }
            }
        }
    }
}

/// The id that the newest log lists at each voter's address, for those that have no log with entries of their own.
fn voter_ids(folder: &Folder) -> Result<Vec<Option<NodeId>>> {
    let ports = folder.ports.iter().take(MAX_VOTERS);
    let read = |index| reshard_node::survey(&node_dir(&folder.path, index)).ok()?.log;
    let found: Vec<_> = (0..ports.len()).map(read).collect();
    let logs = Vec::from_iter(found.iter().flatten());
    let newest = logs.iter().max_by_key(|log| log.end);
    let checked = newest.map_or(Ok(()), |newest| newest.check_originals(&logs));
    checked.context(|| format!("cannot start the cluster in {:?}", folder.path))?;
    let seat = |port| newest?.seats.get(&address(port)).copied();
    let has_entries = |log: &Option<_>| matches!(log, Some(reshard_node::LogSummary { end: Some(_), .. }));
    Ok(ports.zip(&found).map(|(&port, log)| seat(port).filter(|_| !has_entries(log))).collect())
}
