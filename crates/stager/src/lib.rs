//! All of staging: bringing a version's bytes from the stores to a host.
//!
//! A read takes a lease on a version, has the model's [`Stagings`] open a [`Staging`] for it, and fills that. Each
//! staging has a task that pulls its parcels into a buffer. A node's [`Stager`] does this once for all its host's
//! readers, and serves other hosts as a keeper, an owner and a relay. A client with no node on its host does it for itself.

#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

mod ahead;
mod depot;
mod guard;
mod host;
mod keep;
mod notices;
mod outage;
mod patches;
mod peers;
mod planning;
mod repairs;
mod slots;
mod spill;
mod spilled;
mod stages;
mod staging;
mod uncut;

pub use ahead::{Audience, LoneReader};
pub use guard::{Guard, Taken};
pub use host::Stager;
pub use keep::{Room, Survivors};
pub use patches::{ViewPatches, pull_fingerprints, pull_pieces};
pub use reshard_transfer::pull::Tally;
pub use spill::SpillFolder;
pub use spilled::Spilled;
pub use stages::{KnownKeepers, Need, Stagings};
pub use staging::{Loan, Staging, Want, check_order};
pub use uncut::{Uncut, pull_uncut};
