//! All of staging: bringing a version's bytes from the stores to a host.
//!
//! A read takes a lease on a version, has the model's [`Stagings`] open a [`Staging`] for it, and fills that. Each
//! staging has a task that pulls its parcels into a buffer. A node's [`Stager`] does this once for all its host's
//! readers, and relays the parcels. A client with no node on its host does it for itself.

#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

mod ahead;
mod host;
mod patches;
mod pull;
mod repairs;
mod slots;
mod spill;
mod stages;
mod staging;
mod tally;

pub use host::Stager;
pub use patches::{Audience, ViewPatches, pull_pieces};
pub use spill::{SpillFailure, SpillFolder, Spilled};
pub use stages::{Need, Stagings};
pub use staging::{Loan, Staging, Want, check_order};
pub use tally::Tally;
