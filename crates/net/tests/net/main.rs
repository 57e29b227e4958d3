//! The crate as its callers see it, over real sockets.

mod coding;
mod credentials;
mod frames;
mod lending;
mod listening;
mod refusals;
mod scopes;
mod streams;
mod support;
mod waiting;
mod wire;
