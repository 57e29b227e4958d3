//! The crate as its callers see it, over real sockets.

mod coding;
mod credentials;
mod frames;
mod lending;
mod listening;
mod refusals;
mod scopes;
mod support;
mod waiting;
mod wire;
