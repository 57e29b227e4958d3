//! The end of a job's cluster. From then on a model with an archive takes no change, since that would go with the cluster.

use reshard_base::{Error, Result};

use super::Catalog;
use reshard_wire::change::Change;

impl Catalog {
    /// The models that have an archive.
    pub fn archived_models(&self) -> Vec<String> {
        self.models.values().filter(|it| it.archive.is_some()).map(|it| it.name.clone()).collect()
    }

    pub(super) fn check_unfinished(&self, model: &str) -> Result<()> {
        match self.is_job_finished && self.models.get(model).is_some_and(|it| it.archive.is_some()) {
            true => Err(Error::conflict(format!(
                "`reshard job finish` has ended this job, so model {model:?} takes no more changes; \
                 to archive in the middle of a job, give it --keep-open"
            ))),
            false => Ok(()),
        }
    }

    pub(super) fn check_change_lasts(&self, change: &Change) -> Result<()> {
        use Change::{BidForPin, MovePin, Pin, Remove, Unpin};
        match change {
            Pin { model, .. }
            | MovePin { model, .. }
            | BidForPin { model, .. }
            | Unpin { model, .. }
            | Remove { model, .. } => self.check_unfinished(model),
            _ => Ok(()),
        }
    }

    pub(super) fn end_finished_groups(&mut self) {
        let refusal = |(id, group): (&u64, &super::Group)| {
            Some((*id, self.check_unfinished(&group.sealed.model).err()?))
        };
        for (group, reason) in Vec::from_iter(self.groups.iter().filter_map(refusal)) {
            self.end_group(group, reason);
        }
    }
}
