//! Moving extents between hosts: whom to ask, when a peer is late, and where to turn then.
//!
//! | Module | Job | I/O |
//! |---|---|---|
//! | [`lateness`] | When a peer is late, and which peers have been | none |
//! | [`schedule`] | Which parcel of a transfer comes from where | none |
//! | [`put`] | Which stores are offered a writer's extent, and when | none |
//! | [`fetch`] | Asking a source, and getting one thing from the first of several | [calls](reshard_session::PeerCall) |
//! | [`pull`] | Carrying out a schedule | through [`fetch`] |
//!
//! See `journal/one-transfer-layer.md`.

#![forbid(unsafe_code)]
#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

pub mod fetch;
pub mod lateness;
pub mod pull;
pub mod put;
pub mod schedule;
