//! Bringing a reopened group's ranks to one step before they store anything.
//!
//! Nothing here needs to outlive a leader, since each question brings the rank's whole [`Trail`].

use std::{
    cmp::Ordering,
    collections::{BTreeMap, BTreeSet},
};

use reshard_base::{Error, Result};

use super::{Call, Step};
use crate::{
    PublishId, VersionInfo,
    catalog::{Catalog, NewGroup},
    message::{CatalogResponse, Closing},
    rejoin::{Footing, Trail},
};

/// The steps at which the ranks of one publish are.
#[derive(Debug, Default)]
pub(super) struct Alignment {
    /// The trail of the rank that is furthest on.
    ahead: Option<Trail>,
    /// The ranks that are level with it. A late copy of a request can't set one back.
    ready: BTreeSet<u32>,
    pub calls: BTreeMap<Call, Question>,
}

/// A call that waits for its answer.
#[derive(Debug)]
pub(super) struct Question {
    training_step: i64,
    /// A version from before this may have that step, but in another round.
    last_fall: Option<PublishId>,
    is_behind: bool,
}

impl Alignment {
    /// Fails if it can't be known whether this rank is behind.
    pub fn ask(&mut self, call: Call, rank: u32, trail: Trail) -> Result<()> {
        let training_step = trail.step().ok_or_else(|| Error::invalid("a rank has given no step"))?;
        let order = self.ahead.as_ref().map_or(Ok(Ordering::Greater), |ahead| trail.compare(ahead))?;
        let last_fall = trail.last_fall();
        if order.is_gt() {
            self.ahead = Some(trail);
            self.ready.clear();
            self.calls.values_mut().for_each(|question| question.is_behind = true);
        }
        if order.is_ge() {
            self.ready.insert(rank);
        }
        self.calls.insert(call, Question { training_step, last_fall, is_behind: order.is_lt() });
        Ok(())
    }

    /// Whether no rank is ahead of this one, which so waits for the others.
    pub fn is_ready(&self, rank: u32) -> bool {
        self.ready.contains(&rank)
    }

    /// Sends back the ranks that are behind, and lets the rest go on once all are level. A rank that has
    /// closed gave no step, or was let go on by an earlier leader, so it won't ask.
    pub fn answer(&mut self, step: &mut Step, group: &NewGroup, closings: &BTreeMap<u32, Closing>) {
        let ahead = self.ahead.as_ref().and_then(Trail::step);
        let Some(ahead) = ahead.filter(|_| !self.calls.is_empty()) else { return };
        // A revert has the step of its original, but is no publish of these ranks.
        let model = step.catalog.models.get(&group.model);
        let newest = model.and_then(|model| model.visible().rfind(|it| it.info.reverted_to.is_none()));
        let newest =
            newest.map(|version| &version.info).filter(|info| is_of_launch(step.catalog, info, group));
        for (call, Question { training_step, last_fall, .. }) in
            self.calls.extract_if(.., |_, it| it.is_behind)
        {
            let saved =
                newest.filter(|info| info.step == Some(training_step) && Some(info.publish) >= last_fall);
            let saved_as = saved.map(|info| info.number);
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
