//! What every other crate shares: the error type, hashes and checksums, the ids of nodes, the stamps
//! of the catalog, the scopes of credentials, and the table of timeouts.

#![forbid(unsafe_code)]

mod code;
mod creator;
mod error;
mod hash;
mod id;
pub mod metered;
pub mod multimap;
#[cfg(feature = "pretend")]
pub mod pretend;
mod release;
mod scope;
mod secrets;
mod stamp;
pub mod timing;
pub mod wire;

pub use code::ErrorCode;
pub use creator::Creator;
pub use error::{Context, Error, ErrorKind, Result};
pub use hash::{Checksum, Hash, checksum};
pub use id::{NodeId, random_u64};
pub use release::{FeatureLevel, FeatureLevels, Introduction, Release};
pub use scope::{MAX_SCOPE_BYTES, Scope, fits_pattern};
pub use secrets::hide_credentials;
pub use stamp::{BareSighting, Era, Line, Reign, Sighting, Stamp};

/// The frozen encoding, for what is hashed, signed or kept in a file. It is positional, so a type can't change once a
/// release has encoded it this way. Messages use [`wire`].
pub fn encode<T: serde::Serialize + ?Sized>(value: &T) -> Vec<u8> {
    // Most values are short, and growing from nothing would cost more than encoding them.
    postcard::to_extend(value, Vec::with_capacity(128)).expect("our types have an encoding")
}

/// Decodes what [`encode`] made. `what` names the thing in the error.
pub fn decode<'a, T: serde::Deserialize<'a>>(bytes: &'a [u8], what: &str) -> Result<T> {
    postcard::from_bytes(bytes).map_err(|error| Error::invalid(format!("cannot decode {what}: {error}")))
}
