//! Running a part's work on other threads, in ways that end when the disk doesn't answer.

use std::sync::Arc;

use reshard_base::timing::DISK_CALL_STUCK_AFTER;
use reshard_wire::ExtentId;
use tokio::time::Instant;

use super::Chains;
use crate::{fault::Fault, health::Verdict};

/// A part of the store. All parts work on the same chains.
pub(crate) trait Part: Send + Sync + Sized + 'static {
    fn chains(&self) -> &Chains;

    /// Runs `work` to its end on another thread, even if the caller is cancelled.
    async fn blocking<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        let part = self.clone();
        self.chains().environment.blocking(move || work(&part)).await
    }

    /// [`Self::blocking`] for work that reads files. It fails once a read is stuck, so that the asker goes to another
    /// store and gives back what it holds here.
    async fn on_disk<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Self) -> Result<T, Fault> + Send + 'static,
    ) -> Result<T, Fault> {
        self.on_disk_unless(self.chains().files.health.holds_up_next_read(), work).await
    }

    /// [`Self::on_disk`] for an extent that somebody has asked for. Who asks again for what has come too late has no
    /// other copy to turn to, and is served however slowly, unless the disk hangs.
    async fn on_disk_for<T: Send + 'static>(
        self: &Arc<Self>,
        id: ExtentId,
        work: impl FnOnce(&Self) -> Result<T, Fault> + Send + 'static,
    ) -> Result<T, Fault> {
        let (is_patient, is_held_up) =
            (self.chains().late_reads.has(id), self.chains().files.health.holds_up_next_read());
        let timed = move |part: &Self| {
            let began = Instant::now();
            work(part).inspect(|_| {
                _ = (began.elapsed() > DISK_CALL_STUCK_AFTER).then(|| part.chains().late_reads.note(id))
            })
        };
        self.on_disk_unless(|disk| if is_patient { disk.hangs } else { is_held_up(disk) }, timed).await
    }

    async fn on_disk_unless<T: Send + 'static>(
        self: &Arc<Self>,
        is_too_bad: impl FnMut(&Verdict) -> bool,
        work: impl FnOnce(&Self) -> Result<T, Fault> + Send + 'static,
    ) -> Result<T, Fault> {
        let read = async {
            // The thread keeps the permit, even if the disk never answers.
            let thread = self.chains().threads.clone().acquire_owned().await.expect("it is never closed");
            let work = move |part: &Self| {
                let _thread = thread;
                work(part)
            };
            Ok(self.blocking(work).await)
        };
        self.chains().unless_disk(is_too_bad, read).await?
    }
}

impl Part for Chains {
    fn chains(&self) -> &Chains {
        self
    }
}
