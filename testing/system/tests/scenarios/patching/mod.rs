//! Readers that patch: each way of missing the base gives exact bytes, and costs no more than it must.

mod bases;
mod failures;
mod job;
mod layouts;
mod memories;
mod miscuts;
mod polling;
mod random;
mod reverts;
mod sharing;
mod sites;
