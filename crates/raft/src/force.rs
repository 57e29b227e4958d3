//! Forcing a majority: making one stopped voter the whole group, after the others are lost for good.

use std::collections::{BTreeMap, BTreeSet};

use openraft::{EntryPayload, LogIdOptionExt};
use reshard_base::{Era, Error, NodeId, Result};

use crate::{
    disk::Change,
    lineage::Lineage,
    machine::{Applied, State, apply_commands, commands_in},
    storage::{Contents, Standing, afresh_changes, forced_copy_mark, restart_changes},
    types::{Entry, Id, LeaderId, LogId, Membership, Vote, sole_voter},
};

/// Puts a forced membership ahead of any term that the lost voters may have reached.
const FORCED_TERM_STEP: u64 = 1 << 20;
const DAY_US: u64 = 86_400_000_000;

/// What the operator says when one voter is made the whole group.
#[derive(Clone, Copy, Debug)]
pub enum Force<'a> {
    /// The group goes on without these voters.
    Majority {
        /// The id or the address of each other voter.
        lost: &'a [String],
    },
    /// The log founds another cluster, which no node of the old one can reach.
    Restore,
}

impl Contents {
    /// The least era that a force at this time opens: one past all that this voter knows of, `seen` among them.
    pub fn next_era(&self, seen: Era, now_us: u64) -> Era {
        let rival = self.standing.rival.as_ref().map(|rival| rival.stamp.line.era).unwrap_or_default();
        let last = self.standing.lineage.era.max(rival).max(seen);
        // Two forces on one backup differ only by the clock, so it counts even if it is behind the last force's.
        let after_last = last.forced_at_us + 1 + now_us % DAY_US;
        Era {
            number: last.number + 1,
            forced_at_us: if now_us > last.forced_at_us { now_us } else { after_last },
        }
    }

    /// The changes that make `id` the only voter in `era`. `state` must be blank.
    ///
    /// They leave a snapshot and no entries, so every later voter gets what [`crate::Machine::note_force`] did.
    pub fn force(&self, state: &dyn State, id: Id, era: Era, force: Force) -> Result<Vec<Change>> {
        let (membership, whole) = (self.membership(), state.blank());
        self.replay(&*whole)?;
        let is_restore = matches!(force, Force::Restore);
        let mut written_off = BTreeSet::from_iter(membership.nodes().map(|(_, address)| address.clone()));
        // A voter that was alone already is forced because nobody is left to vouch for it.
        if is_restore || sole_voter(&membership) == Some(id) {
            written_off.extend(whole.witnesses().into_values().chain(self.standing.written_off.clone()));
        }
        let era = Era { number: era.number.max(whole.reach() + 1), ..era };
        let applied = self.leap(state, id, era)?;
        match force {
            Force::Majority { lost } => self.check_named(id, lost)?,
            Force::Restore => state.note_restore(),
        }
        let mut changes = sole_voter_changes(state, &applied, era, Vec::from_iter(written_off));
        changes.extend((!is_restore && (self.is_copy || self.awaits_an_original())).then(forced_copy_mark));
        Ok(changes)
    }

    /// The changes that move a force which has not led yet to a higher `era`.
    pub fn force_higher(&self, state: &dyn State, id: Id, era: Era) -> Result<Vec<Change>> {
        let applied = self.leap(state, id, era)?;
        let mut changes = sole_voter_changes(state, &applied, era, self.standing.written_off.clone());
        changes.extend(self.awaits_an_original().then(forced_copy_mark));
        Ok(changes)
    }

    /// Whether it was forced on a copy, and has yet to reach a node whose folder is none.
    pub fn awaits_an_original(&self) -> bool {
        self.was_forced_on_a_copy && self.standing.lineage.is_newly_forced()
    }

    /// Refuses unless `lost` names every other voter. It may name more, since this log may be behind.
    fn check_named(&self, id: Id, lost: &[String]) -> Result<()> {
        let membership = self.membership();
        let address = |voter: Id| membership.get_node(&voter).cloned().unwrap_or_default();
        let is_named =
            |voter: Id| lost.contains(&NodeId(voter).to_string()) || lost.contains(&address(voter));
        if is_named(id) && !self.is_copy && !self.awaits_an_original() {
            return Err(Error::invalid(format!(
                "--lost names voter {} at {}, whose own folder this is",
                NodeId(id),
                address(id)
            )));
        }
        let others = Vec::from_iter(membership.voter_ids().filter(|voter| *voter != id));
        if others.iter().copied().all(is_named) {
            return Ok(());
        }
        let all = BTreeSet::from_iter(others.into_iter().map(address));
        Err(Error::invalid(format!(
            "every other voter loses its seat, and commits that only they have are lost. If each of them is gone for \
             good or stopped, say so with `--lost {}`",
            Vec::from_iter(all).join(",")
        )))
    }

    /// Brings the blank `state` into `era`, with `id` as the only voter.
    fn leap(&self, state: &dyn State, id: Id, era: Era) -> Result<Applied> {
        let Some(address) = self.membership().get_node(&id).cloned() else {
            return Err(Error::invalid(format!("its log doesn't list {} as a member", NodeId(id))));
        };
        // The lost voters may have committed other entries in place of the last ones here.
        let certain = self.certain_count(id);
        let mut applied = Applied::restore(state, self.snapshot.as_ref())?;
        apply_all(state, &mut applied, self.past_snapshot().filter(|entry| entry.log_id.index < certain))?;
        let in_doubt = self.past_snapshot().filter(|entry| entry.log_id.index >= certain);
        state.note_force(era, &Vec::from_iter(in_doubt.flat_map(commands_in)))?;

        let term = self.vote.map_or(0, |vote| vote.leader_id.term) + FORCED_TERM_STEP;
        let log_id = LogId::new(LeaderId { term, node_id: id }, self.entry_count());
        let alone = EntryPayload::Membership(Membership::from(BTreeMap::from([(id, address)])));
        // The era keeps the lost voters' logs out. Without those they may join again.
        let retired = applied.retired.clone();
        applied.note(Entry { log_id, payload: alone });
        Ok(Applied { retired, ..applied })
    }

    /// How many entries are surely the same in every log that has committed as many.
    pub fn certain_count(&self, id: Id) -> u64 {
        let noted = self.progress.and_then(|progress| progress.committed).next_index();
        // A force of release 0.4 left its commands in doubt as entries, until its voter led.
        match sole_voter(&self.membership()) == Some(id) && !self.standing.lineage.is_newly_forced() {
            true => self.entry_count(),
            false => noted.max(self.proven_count()),
        }
    }

    /// Applies the snapshot and every entry, committed or not, to the blank `state`.
    pub fn replay(&self, state: &dyn State) -> Result<()> {
        apply_all(state, &mut Applied::restore(state, self.snapshot.as_ref())?, self.past_snapshot())
    }
}

/// The changes that leave only a snapshot of `state`, whose last entry has made its writer the only voter.
fn sole_voter_changes(
    state: &dyn State,
    applied: &Applied,
    era: Era,
    written_off: Vec<String>,
) -> Vec<Change> {
    let end = applied.last.expect("the force is an entry");
    let vote = Vote::new_committed(end.leader_id.term, end.leader_id.node_id);
    let mut changes = afresh_changes(&Standing { lineage: Lineage::of(era), rival: None, written_off });
    changes.extend(restart_changes(&vote, &applied.snapshot(state.freeze()()), end));
    changes
}

fn apply_all<'a>(
    state: &dyn State,
    applied: &mut Applied,
    entries: impl Iterator<Item = &'a Entry>,
) -> Result<()> {
    for entry in entries {
        apply_commands(state, entry)?;
        applied.note(entry.clone());
    }
    Ok(())
}

/// Whether a majority was forced between the ends of two logs. The older may then hold commits that the group has
/// lost, and Raft never takes a commit back. A force in a log of format 1 has left no era, but only this trace.
pub(crate) fn forced_since(older: Option<LogId>, newer: Option<LogId>) -> bool {
    let era = |end: LogId| end.leader_id.term / FORCED_TERM_STEP;
    older.zip(newer).is_some_and(|(older, newer)| era(older) < era(newer))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn forces_whose_clocks_are_behind_the_last_one_follow_it_as_far_apart_as_those_clocks() {
        let last = Era { number: 1, forced_at_us: 9 * DAY_US };
        let [first, second] = [0, 5_000_000].map(|now| Contents::default().next_era(last, now).forced_at_us);
        assert!(first > last.forced_at_us);
        assert_eq!(second - first, 5_000_000);
    }
}
