//! Each model's newest launch, which no earlier one may fence.

use std::collections::BTreeMap;

use reshard_base::{FeatureLevel, Result};

use super::{Catalog, Group, NewGroup};
use reshard_wire::launch::{Footing, LaunchId, replaced};

impl Catalog {
    /// The first launch of the trainer that has the model.
    pub fn newest_launch(&self, model: &str) -> Option<LaunchId> {
        self.newest_launches.get(model).copied()
    }

    /// Refuses a launch that has had a group, if another has begun since.
    fn check_not_replaced(&self, model: &str, launch: LaunchId) -> Result<()> {
        match self.newest_launches.get(model) {
            Some(newest) if *newest != launch => Err(replaced(model)),
            _ => Ok(()),
        }
    }

    /// Refuses a launch that opens again after it has been replaced.
    ///
    /// Where no launch is known, as after an upgrade, a later launch shows that if it has committed several
    /// versions, which no import or restore does.
    pub fn check_may_reopen(&self, model: &str, launch: LaunchId) -> Result<()> {
        if self.newest_launches.contains_key(model) || self.feature_level() < FeatureLevel::SECOND {
            return self.check_not_replaced(model, launch);
        }
        let Some((last, _)) = self.groups_of(model, launch).next() else { return Ok(()) };
        let later = self.groups.range(last + 1..).map(|(_, group)| group);
        let mut commits_by_launch = BTreeMap::new();
        for Group { sealed, committed, .. } in later.filter(|group| group.sealed.model == model) {
            if sealed.footing == Footing::Together {
                commits_by_launch.insert(sealed.launch(), 0);
            }
            let Some(commits) = commits_by_launch.get_mut(&sealed.launch()) else { continue };
            *commits += committed;
            if *commits > 1 {
                return Err(replaced(model));
            }
        }
        Ok(())
    }

    /// Gives the model to a trainer's first group, and refuses a later group of a trainer that has lost it.
    ///
    /// Where no launch is known, as after an upgrade, one that only opens again can't show that it is the newest.
    pub(super) fn admit_launch(&mut self, group: &NewGroup) -> Result<()> {
        let Some(first) = group.first_launch else { return Ok(()) };
        let is_new = group.launch() == Some(first)
            && group.footing == Footing::Together
            && self.groups_of(&group.model, first).next().is_none();
        if is_new {
            self.newest_launches.insert(group.model.clone(), first);
        }
        self.check_not_replaced(&group.model, first)
    }
}
