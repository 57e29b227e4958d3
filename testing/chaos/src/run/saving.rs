//! Every committed version must end up saved, lost or superseded, whether or not its writers live.

use std::collections::BTreeSet;

use reshard_base::{Error, Result};
use reshard_client::{ModelSummary, VersionInfo, VersionState};

use super::{Run, recovery::ASK_WITHIN};
use crate::{
    models::Model,
    record::{Call, Event},
};

/// The versions that have been in their window at every look so far. It is `None` before the first.
pub(super) type Awaited = Option<BTreeSet<(Model, u64)>>;

/// A model's versions after its newest saved one.
pub(super) fn in_window(model: &ModelSummary) -> impl Iterator<Item = &VersionInfo> {
    model.versions.iter().rev().take_while(|version| version.state != VersionState::Saved)
}

impl Run<'_> {
    /// Passes once all that was committed before the first look has left its window. It records which versions it is told
    /// are saved, so that surveys hold them to that even if their writers never heard.
    pub(super) fn check_saving(&self, awaited: &mut Awaited) -> Result<()> {
        let (from, mut unsaved) = (self.recorder.now(), BTreeSet::new());
        for summary in self.bed.admin(|store| async move { store.models(ASK_WITHIN).await })? {
            let Some(model) = Model::ALL.into_iter().find(|it| it.name() == summary.name) else { continue };
            unsaved.extend(in_window(&summary).map(|version| (model, version.number)));
            for saved in summary.versions.iter().filter(|it| it.state == VersionState::Saved) {
                let call = Call::Saved { version: saved.number, result: Ok(()) };
                self.recorder.write(from, Event::Call(model, call))?;
            }
        }
        let awaited = awaited.get_or_insert_with(|| unsaved.clone());
        awaited.retain(|version| unsaved.contains(version));
        awaited.first().map_or(Ok(()), |(model, number)| {
            Err(Error::timeout(format!("version {number} of {} is still unsaved", model.name())))
        })
    }
}
