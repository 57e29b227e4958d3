//! A rank's wait for the saving of a version, which goes on beside its next publishes.

use reshard_base::Result;
use reshard_client::{Commit, FOREVER, Selector, VersionState};
use tokio::task::JoinHandle;

use super::{Client, Manner, Mark};
use crate::{
    models::Model,
    record::{Call, Event},
};

/// Whether a launch's ranks publish on while their versions are unsaved. One rank that waited would hold up all.
pub(super) fn runs_ahead(launch: u64) -> bool {
    !(launch / Manner::ALL.len() as u64).is_multiple_of(3)
}

impl Client {
    /// Records whether a version that has just committed is still unsaved, and then how its saving ends.
    pub(super) fn watch_saving(&self, model: Model, version: u64, commit: Commit) -> JoinHandle<()> {
        let (store, recorder, progress) = (self.store.clone(), self.recorder.clone(), self.progress.clone());
        tokio::spawn(async move {
            let from = recorder.now();
            let record = |call, mark: Mark| -> Result<()> {
                mark.write(&progress, recorder.now())?;
                recorder.write(from, Event::Call(model, call))
            };
            let look = async {
                let info = store.info(model.name(), Selector::Number(version), super::TIMEOUT).await;
                match info.is_ok_and(|info| info.version.state == VersionState::Committed) {
                    true => record(Call::Unsaved(version), Mark::SeenUnsaved),
                    false => Ok(()),
                }
            };
            let wait = async {
                let result = commit.wait(FOREVER).await.map(drop);
                record(Call::Saved { version, result }, Mark::SavingEnded)
            };
            tokio::try_join!(look, wait).expect("the record can be written");
        })
    }
}
