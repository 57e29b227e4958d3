//! What a request is about.

use std::fmt;

use reshard_base::{Hash, NodeId, Result, Scope};
use serde::{Deserialize, Serialize};

use crate::HoldId;

/// Something that a request names. A credential for some models may name only what belongs to those.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Subject {
    /// The cluster itself, which belongs to no model.
    Cluster,
    /// A model, whether or not it exists.
    Model(String),
    /// A stager, which belongs to the scope whose [brand](Scope::brand) its id has.
    Node(NodeId),
    /// A writer group, and so its publishes and their extents.
    Group(u64),
    /// A hold.
    Hold(HoldId),
    /// A layout. It belongs to every model that has it.
    Layout(Hash),
    /// One of the leader's answers, by its hash. It belongs where its request does.
    Answer(Hash),
}

impl Subject {
    /// Whether only the catalog's leader can tell what it belongs to.
    pub fn needs_catalog(&self) -> bool {
        !matches!(self, Self::Cluster | Self::Model(_) | Self::Node(_))
    }

    /// Checks that it belongs to the scope, without the catalog. What [needs that](Self::needs_catalog) is refused.
    pub fn check_alone(&self, scope: &Scope) -> Result<()> {
        let is_inside = match self {
            Self::Model(model) => scope.has(model),
            Self::Node(id) => scope.brand(*id) == *id,
            _ => !scope.is_limited(),
        };
        is_inside.then_some(()).ok_or_else(|| scope.refuse(self))
    }
}

impl fmt::Display for Subject {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Cluster => formatter.write_str("the whole cluster"),
            Self::Model(model) => write!(formatter, "model {model:?}"),
            Self::Node(id) => write!(formatter, "node {id}"),
            Self::Group(group) => write!(formatter, "writer group {group}"),
            Self::Hold(_) => formatter.write_str("that hold"),
            Self::Layout(hash) => write!(formatter, "layout {hash}"),
            Self::Answer(hash) => write!(formatter, "the answer {hash}"),
        }
    }
}
