//! Exact tests of the catalog and the leader: set a state, deliver events, compare all that comes out.

mod announcements;
mod catalog;
mod chains;
mod commits;
mod formats;
mod groups;
mod reopening;
mod rig;
mod surplus;
mod upkeep;
