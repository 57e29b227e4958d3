//! Waiting for the disk in ways that end when the disk doesn't answer.

use std::{sync::Arc, time::Duration};

use reshard_base::{Error, Result};
use reshard_proto::DiskTrouble;
use tokio::time::sleep;

use super::{
    Store,
    fault::Fault,
    health::{TICK, Verdict},
};

/// The pause between two probes of a disk that is slow.
const PROBE_GAP: Duration = Duration::from_millis(500);

impl Store {
    /// What operators and the leader are told of a disk that is slow or hangs.
    pub fn disk_trouble(&self) -> Option<DiskTrouble> {
        let Verdict { is_slow, hangs, .. } = self.files.health.verdict();
        is_slow.then(|| DiskTrouble { folder: self.files.dir().display().to_string(), hangs })
    }

    /// Resolves when the disk's trouble begins, changes or ends.
    pub async fn disk_news(&self) {
        let Verdict { is_slow, hangs, .. } = self.files.health.verdict();
        self.files.health.until(|now| (now.is_slow, now.hangs) != (is_slow, hangs)).await;
    }

    /// Times the disk's calls, and probes the disk for as long as it is or may be slow.
    pub(super) async fn watch_disk(self: Arc<Self>) {
        let health = &self.files.health;
        let tick = async {
            loop {
                sleep(TICK).await;
                let was_slow = health.verdict().is_slow;
                health.tick();
                match (was_slow, health.verdict().is_slow) {
                    (false, true) => tracing::warn!("{}", self.slow_disk().message),
                    (true, false) => {
                        tracing::info!("the disk of {:?} answers in time again", self.files.dir())
                    }
                    _ => {}
                }
            }
        };
        let probe = async {
            loop {
                sleep(PROBE_GAP).await;
                if health.wants_probe() {
                    self.blocking(|store| store.files.probe()).await;
                }
            }
        };
        tokio::join!(tick, probe);
    }

    /// [`Store::blocking`] for work that reads files. It fails once a read is stuck, so that the asker goes to another
    /// store and gives back what it holds here.
    pub(super) async fn on_disk<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Self) -> Result<T, Fault> + Send + 'static,
    ) -> Result<T, Fault> {
        let read = async {
            let thread = self.reading.thread().await;
            let work = move |store: &Self| {
                let _thread = thread;
                work(store)
            };
            Ok(self.blocking(work).await)
        };
        self.unless_disk(self.files.health.holds_up_next_read(), read).await?
    }

    /// Runs `work`, but fails at once if the disk is or becomes as bad as `is_too_bad` says.
    pub(super) async fn unless_disk<T>(
        &self,
        is_too_bad: impl FnMut(&Verdict) -> bool,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        tokio::select! {
            biased;
            () = self.files.health.until(is_too_bad) => Err(self.slow_disk()),
            result = work => result,
        }
    }

    pub(super) fn slow_disk(&self) -> Error {
        Error::unavailable(format!("the disk of {:?} on store {} is slow", self.files.dir(), self.id))
    }
}
