//! What any process may ask of any node: parcels, and what the node knows of the cluster.

use bytes::Bytes;
use reshard_base::Hash;
use serde::{Deserialize, Serialize};

use super::{Ask, Head, Notice};
use crate::NodeStats;

/// A request that every node answers, whether or not it is a store.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields are described with their variant")]
pub enum PeerRequest {
    /// Answered with `Stats`.
    Stats,
    /// Answered with `Layout`.
    Layout(Hash),
    /// Answered with `Answer`: the leader's encoded answer with this hash.
    Answer(Hash),
    /// Answered with `Voters`: their addresses, as the leader last gave them to this node, and the fingerprint of the
    /// revocations that it knows.
    Voters,
    /// Asks a store, a keeper, an owner or a relay for parcels. Answered with `Parcels` until each order has been, or
    /// with `Declined`.
    Ask(Ask),
    /// Answered with `Done`.
    Expect(Notice),
    /// Answered with `Keepers`: those that this node knows of a model, and its place.
    Keepers { model: String },
}

/// See [`PeerRequest`] for which goes with which.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "described with their requests")]
pub enum PeerResponse {
    Done,
    Stats(NodeStats),
    Layout(Bytes),
    Answer(Bytes),
    Voters(Vec<String>, u64),
    Keepers(super::Keepers, crate::Place),
    Declined,
    /// Each head has the place of the order that it answers. Their bytes follow end to end, as entropy-coded blocks if it
    /// `is_coded`, which only a single parcel is.
    Parcels {
        heads: Vec<(u32, Head)>,
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        is_coded: bool,
    },
}
