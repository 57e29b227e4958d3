use std::{fmt, path::PathBuf};

use serde::{Deserialize, Serialize};

use crate::Role;

/// Where a node listens.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Address {
    /// `host:port`. A host name is resolved again for every new connection.
    Tcp(String),
    /// A Unix socket's file.
    Unix(PathBuf),
}

impl fmt::Display for Address {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        // Addresses reach logs and terminals, and some come from peers.
        match self {
            Address::Tcp(address) => write!(formatter, "{}", address.escape_debug()),
            Address::Unix(path) => write!(formatter, "{}", path.to_string_lossy().escape_debug()),
        }
    }
}

/// What a connection is for. It is known before any costly work, so each lane can have its own threads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Lane {
    /// Between voters.
    Raft,
    /// To the catalog.
    Catalog,
    /// To a store or a stager.
    Data,
    /// From `reshard format` to a node, which may be waiting for it.
    Operator,
}

impl Lane {
    /// The role that a server must cover before a client believes it on this lane.
    pub(crate) fn server_role(self) -> Role {
        match self {
            Lane::Raft | Lane::Catalog | Lane::Operator => Role::Node,
            Lane::Data => Role::Stager,
        }
    }
}
