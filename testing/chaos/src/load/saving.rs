//! A rank's wait for the saving of a version, which goes on beside its next publishes.

use std::time::Duration;

use reshard_base::Result;
use reshard_client::{Commit, FOREVER, Selector, VersionState};
use tokio::task::JoinHandle;

use super::{Client, Manner, Mark, TIMEOUT};
use crate::{
    models::Model,
    record::{Call, Event},
};

const LOOK_EVERY: Duration = Duration::from_millis(200);

/// How the ranks of one launch wait for their savings. They agree, since one rank that waited would hold up all.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Waiting {
    BeforePublishing,
    /// They publish on meanwhile.
    Aside,
    /// They only look, since the leader hurries repair for a caller that waits.
    Never,
}

impl Waiting {
    pub fn of(launch: u64) -> Self {
        [Self::BeforePublishing, Self::Aside, Self::Never][(launch / Manner::ALL.len() as u64 % 3) as usize]
    }
}

impl Client {
    /// Records for how long a version that has just committed stays unsaved, and how its saving ends.
    pub(super) fn watch_saving(
        &self,
        model: Model,
        version: u64,
        commit: Commit,
        waiting: Waiting,
    ) -> JoinHandle<()> {
        let (store, recorder, progress) = (self.store.clone(), self.recorder.clone(), self.progress.clone());
        tokio::spawn(async move {
            let record = |from, call, mark: Mark| -> Result<()> {
                mark.write(&progress, recorder.now())?;
                recorder.write(from, Event::Call(model, call))
            };
            let look = async {
                loop {
                    let (from, info) =
                        (recorder.now(), store.info(model.name(), Selector::Number(version), TIMEOUT).await);
                    if !info.is_ok_and(|info| info.version.state == VersionState::Committed) {
                        return Ok(());
                    }
                    record(from, Call::Unsaved(version), Mark::SeenUnsaved)?;
                    tokio::time::sleep(LOOK_EVERY).await;
                }
            };
            let wait = async {
                let (from, result) = (recorder.now(), commit.wait(FOREVER).await.map(drop));
                record(from, Call::Saved { version, result }, Mark::SavingEnded)
            };
            let recorded = match waiting {
                Waiting::Never => look.await.and(wait.await),
                _ => tokio::try_join!(look, wait).map(drop),
            };
            recorded.expect("the record can be written");
        })
    }
}
