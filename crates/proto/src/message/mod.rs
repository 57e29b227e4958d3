//! What travels between processes. Every exchange is one request and one `Result` of a response, and
//! every request is safe to send twice.

mod catalog;
mod data;
pub(crate) mod manifest;
mod patches;
mod put;

pub use catalog::*;
pub use data::*;
pub use patches::*;
pub use put::*;
