//! Timing each version's saving, beside the versions that follow it.

use std::{cell::RefCell, collections::BTreeMap, time::Duration};

use reshard_base::{Context, Error, Result, timing::SAVING_PUT_OFF_AT_MOST};
use reshard_client::{Store, VersionState};
use tokio::{
    task::JoinHandle,
    time::{Instant, sleep},
};

use super::{crew::Crew, report::Report};
use crate::{clock::now_ns, job::MODEL};

/// The pause between two looks is this, or a twentieth of the wait so far.
const LEAST_PAUSE: Duration = Duration::from_millis(10);

/// By version, each task gives the time at which it saw that version saved.
#[derive(Default)]
pub struct Savings(RefCell<BTreeMap<u64, JoinHandle<Result<u64>>>>);

impl Crew<'_> {
    /// Comes as soon as the version is committed.
    pub async fn watch_saving(&self, version: u64) -> Result<()> {
        let timeout = self.job.timeout();
        let spawn = async move |store| Ok(tokio::spawn(look_until_saved(store, version, timeout)));
        let task = self.own.cluster.admin(spawn).await?;
        self.savings.0.borrow_mut().insert(version, task);
        Ok(())
    }

    /// Adds the savings that have ended to the report. After the last version it waits for all.
    pub async fn report_savings(&self, report: &mut Report, is_last: bool) -> Result<()> {
        if is_last {
            let timeout = self.job.timeout();
            self.own
                .cluster
                .admin(async move |store: Store| store.start_saving(MODEL, timeout).await)
                .await?;
        }
        let ended = Vec::from_iter(
            self.savings.0.borrow_mut().extract_if(.., |_, task| is_last || task.is_finished()),
        );
        for (version, task) in ended {
            let saved_ns =
                task.await.expect("looking doesn't panic").context(|| format!("saving version {version}"))?;
            report.note_saving(self.job, version, saved_ns);
        }
        Ok(())
    }
}

/// It looks and doesn't wait, because the leader saves at once, and copies chains sooner, for a caller that waits. A trainer is no such caller.
async fn look_until_saved(store: Store, version: u64, timeout: Duration) -> Result<u64> {
    let began = Instant::now();
    while began.elapsed() < SAVING_PUT_OFF_AT_MOST + timeout {
        let listed =
            Vec::from_iter(store.models(timeout).await?.into_iter().flat_map(|model| model.versions));
        match listed.iter().find(|it| it.number == version).map(|it| it.state) {
            Some(VersionState::Saved) => return Ok(now_ns()),
            Some(VersionState::Committed) => sleep(LEAST_PAUSE.max(began.elapsed() / 20)).await,
            // Retention has deleted it since its saving.
            None if listed.last().is_some_and(|it| it.number > version && it.lost_count == 0) => {
                return Ok(now_ns());
            }
            // It may be lost. The catalog says at once whether it is.
            _ => return store.wait_saved(MODEL, version, timeout).await.map(|()| now_ns()),
        }
    }
    Err(Error::timeout(format!("it is still unsaved after {} s", began.elapsed().as_secs())))
}
