//! Forcing a majority: making one stopped voter the whole group, after the others are lost for good.

use std::collections::BTreeMap;

use openraft::{EntryPayload, LogIdOptionExt};
use parking_lot::RwLock;
use reshard_base::{Error, NodeId, Result};

use crate::{
    disk::Change,
    machine::{Applied, Machine, State, apply_commands},
    storage::{Contents, restart_changes},
    types::{Entry, Id, LeaderId, LogId, Membership, Vote},
};

/// Puts a forced membership ahead of any term that the lost voters may have reached.
const FORCED_TERM_STEP: u64 = 1 << 20;

impl Contents {
    /// The changes that make `id` the only voter, with its whole log applied.
    ///
    /// They leave a snapshot and no entries, so every later voter gets what [`Machine::note_lost_commands`] did.
    pub fn force_majority<M: Machine>(&self, id: Id) -> Result<Vec<Change>> {
        let Some(address) = self.membership().get_node(&id).cloned() else {
            return Err(Error::invalid(format!("its log doesn't list {} as a member", NodeId(id))));
        };
        let term = self.vote.map_or(0, |vote| vote.leader_id.term) + FORCED_TERM_STEP;
        let log_id = LogId::new(LeaderId { term, node_id: id }, self.last_log_id().next_index());
        let alone = EntryPayload::Membership(Membership::from(BTreeMap::from([(id, address)])));

        let state = RwLock::new(M::default());
        let mut applied = Applied::restore(&state, self.snapshot.as_ref())?;
        for entry in self.past_snapshot().cloned().chain([Entry { log_id, payload: alone }]) {
            apply_commands(&state, &entry)?;
            applied.note(entry);
        }
        state.write().note_lost_commands();
        Ok(restart_changes(&Vote::new_committed(term, id), &applied.snapshot(state.save()), log_id))
    }
}

/// Whether a majority was forced between the ends of two logs. The older may then hold commits that the group has
/// lost, and Raft never takes a commit back.
pub(crate) fn forced_since(older: Option<LogId>, newer: Option<LogId>) -> bool {
    let era = |end: LogId| end.leader_id.term / FORCED_TERM_STEP;
    older.zip(newer).is_some_and(|(older, newer)| era(older) < era(newer))
}
