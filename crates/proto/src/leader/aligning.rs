//! Bringing a reopened group's ranks to one step before they store anything.
//!
//! This only spares the group a failure. What keeps two steps out of one version is the comparison of the
//! closing receipts, so nothing here needs to outlive a leader.

use std::collections::BTreeMap;

use super::{Call, Step};
use crate::{
    VersionInfo,
    catalog::{Catalog, NewGroup},
    message::{CatalogResponse, Closing},
    rejoin::Footing,
};

/// The steps at which the ranks of one publish are.
#[derive(Debug, Default)]
pub(super) struct Alignment {
    /// The highest that any rank has given.
    ahead: Option<i64>,
    /// Each rank's highest, so that a late copy of a request can't set it back.
    steps: BTreeMap<u32, i64>,
    /// The step that each waiting call gave.
    pub calls: BTreeMap<Call, i64>,
}

impl Alignment {
    pub fn ask(&mut self, call: Call, rank: u32, training_step: i64) {
        self.calls.insert(call, training_step);
        let highest = self.steps.entry(rank).or_insert(training_step);
        *highest = training_step.max(*highest);
        self.ahead = self.ahead.max(Some(training_step));
    }

    /// Whether the rank is at the highest step, and so waits for the others.
    pub fn is_ready(&self, rank: u32) -> bool {
        self.ahead.is_some() && self.steps.get(&rank).copied() == self.ahead
    }

    /// Sends back the ranks that are behind, and lets the rest go on once all are level. A rank that has
    /// closed gave no step, or was let go on by an earlier leader, so it won't ask.
    pub fn answer(&mut self, step: &mut Step, group: &NewGroup, closings: &BTreeMap<u32, Closing>) {
        let Some(ahead) = self.ahead.filter(|_| !self.calls.is_empty()) else { return };
        // A revert has the step of its original, but is no publish of these ranks.
        let model = step.catalog.models.get(&group.model);
        let newest = model.and_then(|model| model.visible().rfind(|it| it.info.reverted_to.is_none()));
        let newest =
            newest.map(|version| &version.info).filter(|info| is_of_launch(step.catalog, info, group));
        for (call, behind) in self.calls.extract_if(.., |_, own| *own < ahead) {
            let saved_as = newest.filter(|info| info.step == Some(behind)).map(|info| info.number);
            step.reply(call, Ok(CatalogResponse::Behind { ahead, saved_as }));
        }
        if (0..group.tokens.len() as u32).all(|rank| self.is_ready(rank) || closings.contains_key(&rank)) {
            for call in std::mem::take(&mut self.calls).into_keys() {
                step.reply(call, Ok(CatalogResponse::Done));
            }
        }
    }
}

/// Whether the ranks of `group` published this version. A later launch may have the same run name and the same steps,
/// but its first group starts together, as no group does that reopens after a failure.
fn is_of_launch(catalog: &Catalog, version: &VersionInfo, group: &NewGroup) -> bool {
    let first = version.publish.group;
    let mut since = catalog.groups.range(first + 1..).map(|(_, later)| &later.sealed);
    let starts_afresh = |later: &NewGroup| {
        (&later.model, &later.run, later.footing) == (&group.model, &group.run, Footing::Together)
    };
    version.run == group.run && catalog.groups.contains_key(&first) && !since.any(starts_afresh)
}
