//! Object storage: the only crate that speaks to S3 or to the Hugging Face [`Hub`].
//!
//! A [`Bucket`] reads and writes the objects below one [`Location`]. Every request is retried, the server checks each
//! upload against its MD5, and an object appears whole or not at all. No error shows a credential.

mod bucket;
mod hub;
mod location;
mod pages;
mod ranges;
mod retry;
mod settings;
#[cfg(test)]
mod tests;
mod transport;
mod unfinished;
mod upload;

pub use bucket::{Bucket, Deletion, Object};
pub use hub::{Hub, HubLocation};
pub use location::Location;
/// The bytes of one request. It is made from a `Bytes` or a `Vec<u8>`, or collected from several `Bytes`.
pub use object_store::PutPayload as Payload;
pub use ranges::{RANGE_BYTES, read_ahead};
pub use settings::Variables;
pub use upload::{Upload, wait_for_aborts};
