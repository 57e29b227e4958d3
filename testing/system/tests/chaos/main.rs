//! Recorded loads on real clusters, under faults and while their members change.

#[path = "../common/mod.rs"]
mod common;

mod rolling;
mod runs;
