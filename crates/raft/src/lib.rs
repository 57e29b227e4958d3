//! The Raft group that holds the catalog: openraft, with a durable log, founding, joining, and
//! recovery from a disk that was rolled back.
//!
//! A voter can't tell that its disk is old, so it distrusts the disk after every start:
//!
//! 1. Before it runs Raft it adopts the highest vote of enough other voters (`recovery`).
//! 2. It is a *suspect* until it has caught up with a leader. An election that counts a suspect
//!    needs one voter to spare (`quorum`).
//! 3. A candidate collects its votes twice, so that step 1 finds every vote that counted (`election`).
//! 4. A voter that is a quorum by itself asks the stores what they have seen (`inquiry`), and names the entries that it
//!    goes on to write, so that they are never taken for those that it may have lost (`lineage`).
//!
//! This keeps every acknowledged command while at most one voter at a time has an old disk. Three more rules limit what
//! copies of disks can do:
//!
//! - A folder that was copied file by file knows it (`origin`), and any number of those may be old at once, as may
//!   voters that have lost their logs (`quorum`).
//! - An id counts at one address, and moves only when no process answers for it there (`identity`).
//! - Each leader names its entries, and stops if a store has seen entries that it lacks (`reigns`).
//!
//! `member` runs a voter. Each rule above is a type with its own state, and all of them share only `local`.

#![forbid(unsafe_code)]

mod disk;
mod election;
mod file;
mod force;
mod identity;
mod inquiry;
mod instance;
mod limping;
mod lineage;
mod links;
mod local;
mod log;
mod machine;
mod member;
mod membership;
mod message;
mod network;
mod opening;
mod origin;
mod peers;
mod pieces;
mod progress;
mod proposals;
mod quorum;
mod recovery;
mod reigns;
mod rumours;
mod salvage;
mod silence;
#[cfg(test)]
mod sim;
mod storage;
mod stranded;
mod tail;
mod tcp;
mod types;
mod upkeep;
mod voter;

pub use force::Force;
pub use instance::Leadership;
pub use machine::{Frozen, Machine, Saved};
pub use membership::MAX_MEMBERS;
pub use origin::{Birth, disown, is_original, renew, was_copied};
pub use peers::OwnSighting;
pub use salvage::{LogState, LogSummary, inspect, log_files, set_aside};
pub use tcp::serve_as_witness;
pub use voter::{Voter, VoterConfig, VoterInfo, force_majority, found};
