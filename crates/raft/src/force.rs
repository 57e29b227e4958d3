//! Forcing a majority: making one stopped voter the whole group, after the others are lost for good.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use openraft::{EntryPayload, LogIdOptionExt};
use reshard_base::{Era, Error, NodeId, Result};

use crate::{
    disk::Change,
    lineage::Lineage,
    machine::{Applied, State, apply_commands},
    reigns::name_in,
    storage::{Contents, Standing, afresh_changes, restart_changes},
    types::{Batch, Entry, Id, LeaderId, LogId, Membership, Vote, sole_voter},
};

/// Puts a forced membership ahead of any term that the lost voters may have reached.
const FORCED_TERM_STEP: u64 = 1 << 20;
const DAY_US: u64 = 86_400_000_000;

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

    /// The changes that make `id` the only voter in `era`, with its whole log. `state` must be blank.
    ///
    /// They leave a snapshot and no entries before it, so every later voter gets what [`crate::Machine::note_lost_commands`] did.
    pub fn force(&self, state: &dyn State, id: Id, era: Era) -> Result<Vec<Change>> {
        let (membership, whole) = (self.membership(), state.blank());
        self.replay(&*whole)?;
        // A voter that was alone already is forced because nobody is left to vouch for it.
        let written_off = match sole_voter(&membership) == Some(id) {
            true => {
                let addresses = whole.witnesses().into_values().chain(self.standing.written_off.clone());
                Vec::from_iter(BTreeSet::from_iter(addresses))
            }
            false => membership.nodes().map(|(_, address)| address.clone()).collect(),
        };
        self.force_with(state, id, Era { number: era.number.max(whole.reach() + 1), ..era }, written_off)
    }

    /// [`Self::force`], in exactly this era and with these addresses given up on.
    pub fn force_with(
        &self,
        state: &dyn State,
        id: Id,
        era: Era,
        written_off: Vec<String>,
    ) -> Result<Vec<Change>> {
        let Some(address) = self.membership().get_node(&id).cloned() else {
            return Err(Error::invalid(format!("its log doesn't list {} as a member", NodeId(id))));
        };
        let term = self.vote.map_or(0, |vote| vote.leader_id.term) + FORCED_TERM_STEP;
        let log_id = LogId::new(LeaderId { term, node_id: id }, self.entry_count());
        let alone = EntryPayload::Membership(Membership::from(BTreeMap::from([(id, address)])));

        // The lost voters may have committed other entries in place of the last ones here. So those come after the
        // leap, where they can't give a lost name to something else. They stay entries, since it may leap again.
        let certain = self.certain_count(id);
        let mut applied = Applied::restore(state, self.snapshot.as_ref())?;
        apply_all(state, &mut applied, self.past_snapshot().filter(|entry| entry.log_id.index < certain))?;
        let rest = Vec::from_iter(self.past_snapshot().filter(|entry| entry.log_id.index >= certain));
        let doubtful = rest[apply_proven(state, &mut applied, &rest)?..].iter().copied();
        let rewrite = |(index, batch)| Entry {
            log_id: LogId { index, ..log_id },
            payload: EntryPayload::Normal(batch),
        };
        let entries =
            Vec::from_iter((log_id.index + 1..).zip(carry_over(state, era, doubtful)?).map(rewrite));
        state.note_lost_commands(era);

        // The era keeps the lost voters' logs out. Without those they may join again.
        let retired = applied.retired.clone();
        applied.note(Entry { log_id, payload: alone });
        applied.retired = retired;

        let mut changes = afresh_changes(&Standing { lineage: Lineage::of(era), rival: None, written_off });
        changes.extend(restart_changes(
            &Vote::new_committed(term, id),
            &applied.snapshot(state.freeze()()),
            log_id,
            &entries,
        ));
        Ok(changes)
    }

    /// How many entries are surely the same in every log that has committed as many.
    fn certain_count(&self, id: Id) -> u64 {
        let is_alone = sole_voter(&self.membership()) == Some(id);
        if self.standing.lineage.is_newly_forced() {
            // Its entries are those that the last force had its doubts about.
            return 0;
        }
        match self.progress {
            Some(progress) if !is_alone => progress.committed.next_index(),
            _ => self.entry_count(),
        }
    }

    /// Applies the snapshot and every entry, committed or not, to the blank `state`.
    pub fn replay(&self, state: &dyn State) -> Result<()> {
        apply_all(state, &mut Applied::restore(state, self.snapshot.as_ref())?, self.past_snapshot())
    }
}

/// Applies the first of the `entries` that follow `state`, as far as later ones prove them committed. Returns how many.
fn apply_proven(state: &dyn State, applied: &mut Applied, entries: &[&Entry]) -> Result<usize> {
    let mut proven = 0;
    for (place, entry) in entries.iter().enumerate() {
        let EntryPayload::Normal(batch) = &entry.payload else { continue };
        for command in batch.0.iter().filter(|command| name_in(command).is_none()) {
            while proven < place && state.is_behind_proposer_of(command)? {
                apply_all(state, applied, std::iter::once(entries[proven]))?;
                proven += 1;
            }
        }
    }
    Ok(proven)
}

/// The commands of the `entries` that follow `state`, in a form that does after a force what they would have done here.
fn carry_over<'a>(
    state: &dyn State,
    era: Era,
    entries: impl Iterator<Item = &'a Entry>,
) -> Result<Vec<Batch>> {
    let (unforced, forced, saved) = (state.blank(), state.blank(), state.freeze()());
    unforced.load(&saved)?;
    forced.load(&saved)?;
    forced.note_lost_commands(era);
    let carry = |command: &Bytes| {
        let carried = unforced.carry_over(command, &*forced)?;
        forced.apply(&carried)?;
        unforced.apply(command).map(|_| carried)
    };
    let batches = entries.filter_map(|entry| match &entry.payload {
        EntryPayload::Normal(batch) if batch.0.iter().all(|command| name_in(command).is_none()) => {
            Some(batch)
        }
        _ => None,
    });
    batches.map(|batch| batch.0.iter().map(carry).collect::<Result<_>>().map(Batch)).collect()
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
