//! What every source of parcels does, be it a store, a keeper, an owner or a relay: cutting and packing on request, and sending
//! the answers in turn. Where the extents come from is the caller's business.

#![forbid(unsafe_code)]
#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

mod answer;
mod bulk;
mod crossing;
mod cuts;
mod fingerprints;
mod notices;
mod outlet;
mod parcel;
mod resident;
mod room;
mod traffic;
mod turns;
mod workshop;

pub use crossing::{FarSite, FarSites};
pub use cuts::Deltas;
pub use outlet::Outlet;
pub use parcel::Parcel;
pub use resident::Resident;
pub use room::{Making, Share};
pub use traffic::Traffic;
pub use workshop::{Workshop, check_stencils};
