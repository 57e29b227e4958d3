//! Watching the disk, and telling when it is slow, hangs or fails.

use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use parking_lot::Mutex;
use reshard_base::{Error, Result};
use reshard_wire::{DiskTrouble, ExtentId};
use tokio::time::{Instant, sleep};

use super::{Chains, Part};
use crate::{
    health::{TICK, Verdict},
    schedule::Schedule,
};

/// The pause between two probes of a disk that is slow or fails.
const PROBE_GAP: Duration = Duration::from_millis(500);
/// How long a chain's reads are waited for after one of them has come late.
const LATE_READS_REMEMBERED: Duration = Duration::from_secs(60);

/// The chains that the disk has lately given, but only after a long time. By writer group and extent.
#[derive(Default)]
pub(super) struct LateReads(Mutex<BTreeMap<(u64, u32), Instant>>);

impl LateReads {
    pub fn note(&self, id: ExtentId) {
        let mut chains = self.0.lock();
        chains.retain(|_, when| when.elapsed() < LATE_READS_REMEMBERED);
        chains.insert((id.publish.group, id.index), Instant::now());
    }

    pub fn has(&self, id: ExtentId) -> bool {
        self.0
            .lock()
            .get(&(id.publish.group, id.index))
            .is_some_and(|when| when.elapsed() < LATE_READS_REMEMBERED)
    }
}

/// See [`Chains::probe_after_errors`].
pub(super) struct ProbeAfterErrors<'a>(&'a Chains);

impl Drop for ProbeAfterErrors<'_> {
    fn drop(&mut self) {
        if self.0.files.health.has_unexplained_error() {
            self.0.probe();
        }
    }
}

impl Chains {
    /// For reads whose failure may have an extent given up. If one fails, the disk is probed at once, so that the leader
    /// hears even of an outage that is over before the next regular probe.
    pub(super) fn probe_after_errors(&self) -> ProbeAfterErrors<'_> {
        ProbeAfterErrors(self)
    }

    /// What operators and the leader are told of a disk that is slow, hangs or fails.
    pub fn disk_trouble(&self) -> Option<DiskTrouble> {
        let (Verdict { is_slow, hangs, .. }, failure) =
            (self.files.health.verdict(), self.files.health.failure());
        let folder = || self.files.dir().display().to_string();
        (is_slow || failure.is_some()).then(|| DiskTrouble { folder: folder(), hangs, failure })
    }

    /// A store that is stopping, or whose disk fails, takes nothing and vouches for nothing. It still gives what it can.
    pub(crate) fn check_fit(&self) -> Result<()> {
        self.check_running()?;
        self.files.health.failure().map_or(Ok(()), |why| {
            Err(Error::unavailable(format!(
                "the disk of {:?} on store {} fails: {why}",
                self.files.dir(),
                self.id
            )))
        })
    }

    /// Resolves when the disk's trouble begins, changes or ends.
    pub async fn disk_news(&self) {
        let trouble = |verdict: &Verdict| (verdict.is_slow, verdict.hangs, verdict.fails);
        let before = trouble(&self.files.health.verdict());
        self.files.health.until(|now| trouble(now) != before).await;
    }

    /// Times the disk's calls, and probes the disk for as long as it is or may be in trouble.
    pub(crate) async fn watch_disk(self: Arc<Self>) {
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
            let mut damage_found = 0;
            loop {
                sleep(PROBE_GAP).await;
                let now_found = self.index.lock().damage_found();
                (std::mem::replace(&mut damage_found, now_found) < now_found).then(|| health.note_damage());
                if health.wants_probe() {
                    self.blocking(Self::probe).await;
                }
            }
        };
        tokio::join!(tick, probe);
    }

    fn probe(&self) {
        let has_failed = self.files.health.failure().is_some();
        // Nothing that a failing disk holds counts again before it has been read back.
        for copy in has_failed.then(|| self.copies()).iter().flatten().filter(|copy| copy.is_on_disk()) {
            copy.checked.store(false, Relaxed);
            *copy.scrub.lock() = Schedule::new(false);
        }
        has_failed.then(|| self.index.lock().touch_all());
        self.files.probe();
        match (has_failed, self.files.health.failure()) {
            (false, Some(why)) => tracing::error!(why, "the disk of {:?} fails", self.files.dir()),
            (true, None) => {
                tracing::info!("the disk of {:?} works again", self.files.dir());
                self.files.retry_deletions();
            }
            _ => {}
        }
    }

    /// Runs `work`, but fails at once if the disk is or becomes as bad as `is_too_bad` says.
    pub(crate) async fn unless_disk<T>(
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

    pub(crate) fn slow_disk(&self) -> Error {
        Error::unavailable(format!("the disk of {:?} on store {} is slow", self.files.dir(), self.id))
    }
}
