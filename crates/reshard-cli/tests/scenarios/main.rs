//! Failures, one story at a time, on real node processes.

#[path = "../common/mod.rs"]
mod common;

mod budgets;
mod couriers;
mod deltas;
mod edges;
mod lapses;
mod order;
mod readers;
mod rig;
mod stored;
mod stores;
mod voters;
mod writers;
