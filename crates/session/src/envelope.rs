//! What travels on the catalog's lane: a request with what its sender has seen, and an answer with its place in the
//! catalog's history.

use std::borrow::Cow;

use bytes::Bytes;
use reshard_base::{Error, ErrorCode, FeatureLevel, Result, Sighting, Stamp, wire::encode};
use reshard_net::{Endpoint, Voucher};
use reshard_wire::message::{CatalogRequest, CatalogResponse, DataRequest};
use serde::{Deserialize, Serialize};

/// A call to a voter.
#[derive(Serialize, Deserialize)]
pub struct CatalogCall<'a> {
    /// The newest catalog that has answered the caller. One that doesn't descend from it does nothing, and refuses.
    pub seen: Stamp,
    /// What the caller wants.
    pub errand: Errand<'a>,
    /// Whether the leader should fill in [`CatalogReply::stores`].
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub wants_stores: bool,
    /// Whether an overloaded leader may answer with `Later`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub may_wait: bool,
    /// The caller needs keepalives only this many milliseconds apart.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub keepalive_ms: Option<u32>,
    /// See [`reshard_base::pretend`].
    #[cfg(feature = "pretend")]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[serde(deserialize_with = "reshard_base::pretend::field")]
    pub pretended_weight: Option<u64>,
}

impl<'a> CatalogCall<'a> {
    /// A call that wants nothing but the errand.
    pub fn new(seen: Stamp, errand: Errand<'a>) -> Self {
        Self {
            seen,
            errand,
            wants_stores: false,
            may_wait: false,
            keepalive_ms: None,
            #[cfg(feature = "pretend")]
            pretended_weight: reshard_base::pretend::is_on().then_some(1),
        }
    }
}

/// What a voter is asked to do.
#[derive(Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields are described with their variant")]
#[allow(clippy::large_enum_variant, reason = "the large variant is the usual one, and none is kept")]
pub enum Errand<'a> {
    /// Answer, or name the leader.
    Ask(Cow<'a, CatalogRequest>),
    /// The same, but pass the request on if the leader is at `leader`, which the caller can't reach.
    Around { leader: String, signed: Signed },
    /// Answer a request that the voter at `by` got from the peer at `from`. It goes no further.
    PassedOn { by: String, from: String, signed: Signed },
    /// Put the leader's question to a node that it can't reach. Answered with `Answer`: the encoded response.
    AskNode { address: String, request: Box<DataRequest> },
    /// Wait for a leader that isn't at `of`, and name it with `Elsewhere`, though it be this voter.
    Successor { of: String },
}

/// A request that keeps its sender's role, whoever carries it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Signed {
    /// The encoded [`CatalogRequest`].
    pub request: Bytes,
    /// The sender's signature on it.
    pub voucher: Box<Voucher>,
}

impl Signed {
    /// Signs with the endpoint's credential.
    pub fn new(endpoint: &Endpoint, request: &CatalogRequest) -> Self {
        let request = Bytes::from(encode(request));
        Self { voucher: Box::new(endpoint.vouch(&request)), request }
    }
}

/// A voter's reply.
#[derive(Serialize, Deserialize)]
pub struct CatalogReply {
    /// From the leader, the state that gave the answer, and the voters if they have changed. From any other node, no
    /// stamp, and the voters that it knows.
    pub sighting: Sighting,
    /// Whether it came through another voter.
    pub passed_on: bool,
    /// The [fingerprint](reshard_wire::change::fingerprint) of the revocations in the catalog that answered.
    pub revocations: u64,
    /// A few stores that don't vote, if the caller wanted them. They can tell it where the voters have moved to.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub stores: Vec<String>,
    /// The feature level of the catalog that answered.
    #[serde(default = "least_level", skip_serializing_if = "is_least_level")]
    pub feature_level: FeatureLevel,
    /// The answer.
    pub response: Result<CatalogResponse>,
}

/// No leader that speaks this protocol answers at a lower level, so a reply need not name this one.
fn least_level() -> FeatureLevel {
    FeatureLevel::THIRD
}

fn is_least_level(level: &FeatureLevel) -> bool {
    *level == least_level()
}

impl CatalogReply {
    /// The refusal of the leader at `address`, whose catalog doesn't descend from the one that the caller has seen.
    pub fn older(address: &str) -> Self {
        let message = format!(
            "the catalog at {address} is older than one that this process has seen, or has forked from it; if its \
             voters were restored from a backup, see \"A node is restored from a backup\" in docs/operations/backups.md"
        );
        Self::refusal(Error::unavailable(message).with_code(ErrorCode::OlderCatalog))
    }

    /// The reply of the node at `address`, which is as good as down for this reason.
    pub fn waiting(address: &str, reason: &str) -> Self {
        let message = format!("the node at {address} is waiting: {reason}");
        Self::refusal(Error::unavailable(message).with_code(ErrorCode::NodeWaiting))
    }

    /// An error that doesn't speak for the catalog.
    pub fn refusal(error: Error) -> Self {
        Self::unstamped(Err(error), Vec::new())
    }

    /// A reply that doesn't speak for the catalog.
    pub fn unstamped(response: Result<CatalogResponse>, voters: Vec<String>) -> Self {
        Self {
            sighting: Sighting { stamp: Stamp::default(), voters },
            passed_on: false,
            revocations: 0,
            stores: Vec::new(),
            feature_level: least_level(),
            response,
        }
    }
}
