//! Failures, one story at a time, on real node processes.

#[path = "../common/mod.rs"]
mod common;

mod budgets;
mod chain_damage;
mod chain_files;
mod chains;
mod couriers;
mod damage;
mod deltas;
mod detours;
mod edges;
mod ext4;
mod histories;
mod lapses;
mod order;
mod patching;
mod readers;
mod relayed_patches;
mod rig;
mod sending;
mod spills;
mod stored;
mod stores;
mod surplus;
mod voters;
mod worker;
mod writers;
