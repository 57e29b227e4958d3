//! How the leader learns which clients are connected to the nodes.

use std::collections::BTreeSet;

use reshard_base::NodeId;
use serde::{Deserialize, Serialize};

use super::Roll;
use crate::ClientRelease;

/// A node's answer to a census.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClientList {
    /// The census, as [`Guidance::census`](super::Guidance::census) named it.
    pub census: Roll,
    /// The node.
    pub node: NodeId,
    /// Its clients.
    pub clients: Vec<ClientRelease>,
}

/// What a census has found.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Census {
    /// The nodes that have answered.
    pub nodes: BTreeSet<NodeId>,
    /// Their clients.
    pub clients: Vec<ClientRelease>,
}
