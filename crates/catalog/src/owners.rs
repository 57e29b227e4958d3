//! Which trainer has each model. Only groups that carry its claim open, until a new claim or launch takes the model over.

use reshard_base::{FeatureLevel, Result};
use reshard_wire::{
    launch::{ClaimId, Footing, replaced},
    limits::check_name,
};

use super::{Catalog, Model, NewGroup};

impl Catalog {
    /// The claim of the trainer that has the model.
    pub fn owner(&self, model: &str) -> Option<ClaimId> {
        self.owners.get(model).copied()
    }

    /// Refuses any claim but the owner's.
    pub fn check_claim(&self, model: &str, claim: ClaimId) -> Result<()> {
        // Earlier levels' entries were admitted where no owner was known.
        let is_old_entry = self.feature_level() < FeatureLevel::THIRD;
        self.owner(model).map_or(is_old_entry, |it| it == claim).then_some(()).ok_or_else(|| replaced(model))
    }

    /// A claim that finds another owner than its caller saw does nothing. So neither a retry nor a dead process's late
    /// request takes the model from a later trainer.
    pub(super) fn claim(&mut self, model: String, from: Option<ClaimId>, to: ClaimId) -> Result<()> {
        check_name("model", &model)?;
        self.check_unfinished(&model)?;
        if self.owner(&model) != from || from == Some(to) {
            return Ok(());
        }
        // An import stands by, and is no trainer's.
        for id in self.open_groups(&model) {
            if self.groups[&id].sealed.claim.is_some() {
                self.end_group(id, replaced(&model));
            }
        }
        self.models.entry(model.clone()).or_insert_with(|| Model::new(&model));
        self.owners.insert(model, to);
        Ok(())
    }

    /// Gives the model to a new launch that carries no other claim, and refuses a group whose claim has ended.
    pub(super) fn admit_claim(&mut self, group: &NewGroup) -> Result<()> {
        let Some(claim) = group.claim else { return Ok(()) };
        let takes_over = group.launch() == Some(claim)
            && group.footing == Footing::Together
            && self.groups_of(&group.model, claim).next().is_none();
        if takes_over {
            self.owners.insert(group.model.clone(), claim);
        }
        self.check_claim(&group.model, claim)
    }

    /// Later claims may have been lost with the voters, so none stands. The models don't pass for new ones either.
    pub(super) fn end_claims(&mut self, supposed: &Self) {
        self.owners = supposed.owners.keys().map(|model| (model.clone(), ClaimId::NOBODY)).collect();
    }
}
