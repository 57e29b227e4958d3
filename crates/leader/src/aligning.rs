//! Bringing a reopened group's ranks to one step before they store anything.
//!
//! Steps only grow within a launch, so the rank with the lower one is behind. Nothing here needs to outlive a leader,
//! since the ranks ask the next one again.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use reshard_base::Result;

use super::{Call, Step};
use reshard_base::metered::{Metered, note_scan};
use reshard_catalog::{Catalog, NewGroup};
use reshard_wire::{
    VersionInfo,
    launch::{Beginning, unequal_first_steps},
    message::{CatalogResponse, Closing},
};

/// The steps at which the ranks of one publish are.
#[derive(Debug, Default)]
pub(super) struct Alignment {
    /// A rank, and the step with which it began the launch.
    first: Option<(u32, i64)>,
    /// The first steps and beginnings of the ranks that are level, until those are compared.
    beginnings: BTreeMap<u32, (i64, Beginning)>,
    /// The step of the rank that is furthest on.
    ahead: Option<i64>,
    /// The ranks that are level with it. A late copy of a request can't set one back.
    ready: BTreeSet<u32>,
    /// The calls that wait for their answers, with their steps.
    pub calls: Metered<Call, i64>,
    /// Whether any of those may be behind.
    is_uneven: bool,
}

impl Alignment {
    /// Fails if the ranks began at different steps. Skipping would then pair steps that only have one number.
    pub fn ask(
        &mut self,
        call: Call,
        rank: u32,
        (first_step, beginning): (i64, Beginning),
        training_step: i64,
    ) -> Result<()> {
        self.calls.insert(call, training_step);
        self.is_uneven |= Some(training_step) != self.ahead;
        if beginning.unnamed_steps() == 0 {
            let first = *self.first.get_or_insert((rank, first_step));
            if first.1 != first_step {
                return Err(unequal_first_steps(first, (rank, first_step)));
            }
        }
        if Some(training_step) > self.ahead {
            self.ahead = Some(training_step);
            self.ready.clear();
            self.beginnings.clear();
        }
        if Some(training_step) == self.ahead {
            self.ready.insert(rank);
            self.beginnings.insert(rank, (first_step, beginning));
        }
        Ok(())
    }

    /// Once all ranks are level, fails if one began later than its abandoned publishes account for.
    pub fn check_beginnings(&mut self, group: &NewGroup) -> Result<()> {
        if self.beginnings.len() < group.tokens.len() {
            return Ok(());
        }
        let all = std::mem::take(&mut self.beginnings);
        let latest =
            all.iter().max_by_key(|(_, (first_step, it))| (*first_step, Reverse(it.unnamed_steps())));
        let (late_rank, (late_step, late)) = latest.expect("a group has a rank");
        let early = all.iter().find(|(_, (_, it))| it.steps_below(*late_step) > late.unnamed_steps());
        early.map_or(Ok(()), |(rank, (first, _))| {
            Err(unequal_first_steps((*rank, *first), (*late_rank, *late_step)))
        })
    }

    /// Whether no rank is ahead of this one, which so waits for the others.
    pub fn is_ready(&self, rank: u32) -> bool {
        self.ready.contains(&rank)
    }

    /// Sends back the ranks that are behind, and lets the rest go on once all are level. A rank that has
    /// closed gave no step, or was let go on by an earlier leader, so it won't ask.
    pub fn answer(&mut self, step: &mut Step, group: &NewGroup, closings: &BTreeMap<u32, Closing>) {
        let Some(ahead) = self.ahead.filter(|_| !self.calls.is_empty()) else { return };
        if std::mem::take(&mut self.is_uneven) {
            let newest = newest_of_launch(step.catalog, group);
            for (call, training_step) in self.calls.scan_mut().extract_if(.., |_, it| *it < ahead) {
                let committed_as = newest
                    .filter(|info| info.step == Some(training_step))
                    .map(|info| (info.number, info.publish));
                step.reply(call, Ok(CatalogResponse::Behind { ahead, committed_as }));
            }
        }
        if self.ready.len() + closings.len() < group.tokens.len() {
            return;
        }
        note_scan(group.tokens.len());
        if (0..group.tokens.len() as u32).all(|rank| self.is_ready(rank) || closings.contains_key(&rank)) {
            for call in std::mem::take(self.calls.scan_mut()).into_keys() {
                step.reply(call, Ok(CatalogResponse::Done));
            }
        }
    }
}

/// The model's newest publish, if the launch of `group` made it.
fn newest_of_launch<'a>(catalog: &'a Catalog, group: &NewGroup) -> Option<&'a VersionInfo> {
    // A revert has the step of its original, but is no publish of these ranks.
    let newest = catalog.models.get(&group.model)?.visible().rfind(|it| it.info.reverted_to.is_none())?;
    let publisher = &catalog.groups.get(&newest.info.publish.group)?.sealed;
    (publisher.launch() == group.launch()).then_some(&newest.info)
}
