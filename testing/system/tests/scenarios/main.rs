//! Failures, one story at a time, on real node processes.

#[path = "../common/mod.rs"]
mod common;

mod archives;
mod budgets;
mod chain_damage;
mod chain_files;
mod chains;
#[cfg(target_arch = "x86_64")]
mod coded_damage;
mod couriers;
mod crowds;
mod damage;
mod deltas;
mod detours;
mod edges;
mod ext4;
mod fleets;
mod histories;
mod lapses;
mod late_requests;
mod node_ties;
mod order;
mod owners;
mod patching;
mod readers;
mod relaunches;
mod relayed_patches;
mod releases;
mod resuming;
mod reverts;
mod rig;
mod rollout;
mod room;
mod saving;
mod sending;
mod slow_disks;
mod spills;
mod stored;
mod stored_releases;
mod stores;
mod surplus;
mod upgrades;
mod voters;
mod witnesses;
mod worker;
mod writers;
