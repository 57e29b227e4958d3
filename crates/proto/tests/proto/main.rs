//! Exact tests of the catalog and the leader: set a state, deliver events, compare all that comes out.

mod ageing;
mod announcements;
mod archives;
mod catalog;
mod chains;
mod commits;
mod fleets;
mod forces;
mod formats;
mod groups;
mod holds;
mod levelling;
mod racks;
mod reopening;
mod repairs;
mod restarts;
mod reverts;
mod rig;
mod rollouts;
mod saving;
mod scopes;
mod sources;
mod stand_ins;
mod surplus;
mod upgrades;
mod upkeep;
