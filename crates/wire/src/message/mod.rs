//! What travels between processes. Every exchange is one request and one `Result` of a response, and
//! every request is safe to send twice.

mod abridged;
mod archive;
mod catalog;
mod census;
mod course;
mod data;
mod keepers;
mod local;
pub(crate) mod manifest;
mod orders;
mod parcels;
mod patches;
mod peer;
mod put;
mod readers;
mod rollout;
mod roster;
mod saving;
mod sequel;
mod store;
mod subject;
mod updates;
mod watch;

pub use abridged::Heard;
pub use archive::*;
pub use catalog::*;
pub use census::*;
pub use course::*;
pub use data::*;
pub use keepers::*;
pub use local::*;
pub use orders::*;
pub use parcels::*;
pub use patches::*;
pub use peer::*;
pub use put::*;
pub use readers::*;
pub use rollout::*;
pub use roster::*;
pub use saving::*;
pub use sequel::*;
pub use store::*;
pub use subject::*;
pub use updates::*;
pub use watch::*;
