//! The answers that this voter gave as a hash, kept for the couriers that fetch them.

use bytes::Bytes;
use reshard_base::{Error, Hash, Result, encode};
use reshard_proto::message::CatalogResponse;
use reshard_session::Recent;

/// A shorter answer is sent as it is: its packet would hardly shrink.
const MIN_HASHED_BYTES: usize = 256;
/// A publish makes a handful. A host whose answer has been dropped asks again.
const KEPT: usize = 64;

#[derive(Default)]
pub(super) struct Answers(Recent<Bytes, KEPT>);

impl Answers {
    /// What to send for `response` to a host that takes a hash.
    pub fn hashed(&self, response: CatalogResponse) -> CatalogResponse {
        let bytes = encode(&response);
        if bytes.len() < MIN_HASHED_BYTES {
            return response;
        }
        let hash = Hash::of(&bytes);
        self.0.insert(hash, bytes.into());
        CatalogResponse::Hashed(hash)
    }

    pub fn get(&self, hash: Hash) -> Result<CatalogResponse> {
        let gone = || Error::not_found(format!("this voter doesn't have the answer {hash}"));
        self.0.get(hash).map(CatalogResponse::Answer).ok_or_else(gone)
    }
}
