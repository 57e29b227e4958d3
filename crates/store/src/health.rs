//! Noticing that the disk is slow, hangs or fails, so that nobody else waits for it. `journal/slow-disks.md` has the reasons.
//!
//! A call to the disk can't be cancelled, so its thread is left to it. Each call is timed, and has an allowance for
//! all the bytes that the disk was moving meanwhile. So a disk that is merely busy isn't called slow.
//!
//! An error may be one file's, so it only has the disk probed. A disk *fails* for as long as its probes do.

use std::{
    collections::BTreeMap,
    io,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use reshard_base::timing::{DISK_CALL_STUCK_AFTER, DISK_HANGS_AFTER};
use tokio::sync::watch;

use super::{
    disk::{Attributes, Disk, FileReader, Space},
    fault::is_damage,
};

/// Calls age by ticks and not by the clock, so that a process that was paused doesn't blame its disk.
pub(super) const TICK: Duration = Duration::from_millis(250);
/// The least speed of a healthy disk.
const MIN_BYTES_PER_S: f64 = 50e6;
/// A write that takes this long has the disk probed. One that takes this much more than its allowance is late.
const LATE_AFTER: Duration = Duration::from_secs(1);
/// Once this many reads are stuck, no more are tried, since each would keep a thread.
const MAX_STUCK_READS: usize = 16;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    Read,
    Write,
}

struct Call {
    kind: Kind,
    bytes: u64,
    waited: Duration,
    /// The most bytes that all calls together had on their way, at any time during this one.
    peak_bytes: u64,
}

impl Call {
    fn is_a_late_write(&self) -> bool {
        self.kind == Kind::Write && self.lateness() + TICK / 2 > LATE_AFTER
    }

    fn lateness(&self) -> Duration {
        self.waited.saturating_sub(Duration::from_secs_f64(self.peak_bytes as f64 / MIN_BYTES_PER_S))
    }
}

#[derive(Default)]
struct Calls {
    /// By their numbers, which count up from 1.
    running: BTreeMap<u64, Call>,
    begun: u64,
    /// Whether a write has taken long since the last probe began, and whether one has been late.
    has_long_write: bool,
    has_late_write: bool,
    /// Whether a write was late before the probe that is running.
    is_suspect: bool,
    /// Set by a stuck call or a late probe, and cleared by a probe that is in time.
    is_slow: bool,
    /// Whether a call has failed or damage was found since the last probe began.
    has_error: bool,
    /// Why the last probe failed.
    failure: Option<String>,
    /// How many probes have failed after one that hadn't.
    failure_count: u64,
}

/// Whether an error speaks against the disk. A full one is sound, and so is one from which a file was deleted.
fn is_the_disks(error: &io::Error) -> bool {
    use io::ErrorKind::{NotFound, QuotaExceeded, StorageFull};
    is_damage(error) && !matches!(error.kind(), NotFound | QuotaExceeded | StorageFull)
}

/// What the last tick found.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Verdict {
    pub is_slow: bool,
    pub hangs: bool,
    pub fails: bool,
    stuck_reads: usize,
    /// The number of the newest of those.
    last_stuck_read: u64,
}

/// The timing of one disk's calls.
#[derive(Default)]
pub(super) struct Health {
    calls: Mutex<Calls>,
    verdict: watch::Sender<Verdict>,
}

impl Health {
    pub fn verdict(&self) -> Verdict {
        *self.verdict.borrow()
    }

    /// Resolves once the verdict is of this kind.
    pub async fn until(&self, is_so: impl FnMut(&Verdict) -> bool) {
        _ = self.verdict.subscribe().wait_for(is_so).await;
    }

    /// Gives the test for whether a read that begins now is held up: by being stuck, or by too many others that are.
    pub fn holds_up_next_read(&self) -> impl Fn(&Verdict) -> bool + use<> {
        let earlier = self.calls.lock().begun;
        move |verdict| verdict.last_stuck_read > earlier || verdict.stuck_reads >= MAX_STUCK_READS
    }

    /// Ages the running calls by one [`TICK`], and judges them.
    pub fn tick(&self) {
        let (mut verdict, calls) = (Verdict::default(), &mut *self.calls.lock());
        for (number, call) in &mut calls.running {
            call.waited += TICK;
            verdict.hangs |= call.lateness() > DISK_HANGS_AFTER;
            if call.lateness() > DISK_CALL_STUCK_AFTER {
                calls.is_slow = true;
                if call.kind == Kind::Read {
                    (verdict.stuck_reads, verdict.last_stuck_read) = (verdict.stuck_reads + 1, *number);
                }
            }
        }
        (verdict.is_slow, verdict.fails) = (calls.is_slow, calls.failure.is_some());
        self.verdict.send_if_modified(|last| std::mem::replace(last, verdict) != verdict);
    }

    /// Whether a probe could change the verdict.
    pub fn wants_probe(&self) -> bool {
        let calls = self.calls.lock();
        calls.is_slow || calls.has_long_write || calls.has_error || calls.failure.is_some()
    }

    /// Has the disk probed, since it may be what spoils files.
    pub fn note_damage(&self) {
        self.calls.lock().has_error = true;
    }

    /// Whether a call has failed, and it isn't known whether the file or the whole disk is at fault.
    pub fn has_unexplained_error(&self) -> bool {
        let calls = self.calls.lock();
        calls.has_error && calls.failure.is_none()
    }

    /// How often the disk has begun to fail.
    pub fn failure_count(&self) -> u64 {
        self.calls.lock().failure_count
    }

    /// Why the disk fails, if it does.
    pub fn failure(&self) -> Option<String> {
        self.calls.lock().failure.clone()
    }

    /// Whether a write is or has been late, and no probe has shown since that the disk is well.
    pub fn is_suspect(&self) -> bool {
        let calls = self.calls.lock();
        calls.is_suspect || calls.has_late_write || calls.running.values().any(Call::is_a_late_write)
    }

    /// Runs a small write, which shows whether the disk is slow or fails now. One late write may have been a hiccup.
    pub fn probe(&self, write: impl FnOnce() -> io::Result<()>) {
        {
            let calls = &mut *self.calls.lock();
            (calls.is_suspect, calls.has_long_write) = (std::mem::take(&mut calls.has_late_write), false);
            calls.has_error = false;
        }
        let result = write();
        let calls = &mut *self.calls.lock();
        let failure = result.err().filter(is_the_disks).map(|error| error.to_string());
        calls.failure_count += u64::from(failure.is_some() && calls.failure.is_none());
        calls.failure = failure;
        (calls.is_slow, calls.is_suspect) = (calls.has_late_write, false);
    }

    fn time<T>(&self, kind: Kind, bytes: usize, call: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        let number = {
            let calls = &mut *self.calls.lock();
            calls.begun += 1;
            let call = Call { kind, bytes: bytes as u64, waited: Duration::ZERO, peak_bytes: 0 };
            calls.running.insert(calls.begun, call);
            let total = calls.running.values().map(|call| call.bytes).sum();
            calls.running.values_mut().for_each(|call| call.peak_bytes = call.peak_bytes.max(total));
            calls.begun
        };
        let result = call();
        let calls = &mut *self.calls.lock();
        let call = calls.running.remove(&number).expect("only its own thread ends a call");
        calls.has_long_write |= kind == Kind::Write && call.waited + TICK / 2 > LATE_AFTER;
        calls.has_late_write |= call.is_a_late_write();
        calls.has_error |= result.as_ref().is_err_and(is_the_disks);
        result
    }
}

/// A disk, or one of its open files, whose calls are timed.
pub(super) struct Timed<T: ?Sized> {
    pub health: Arc<Health>,
    pub inner: Box<T>,
}

impl Disk for Timed<dyn Disk> {
    fn dir(&self) -> &Path {
        self.inner.dir()
    }

    fn list(&self) -> io::Result<Vec<io::Result<PathBuf>>> {
        self.health.time(Kind::Read, 0, || self.inner.list())
    }

    fn space(&self) -> io::Result<Space> {
        self.health.time(Kind::Write, 0, || self.inner.space())
    }

    fn write(&self, path: &Path, new: bool, parts: [&[u8]; 3]) -> io::Result<Attributes> {
        let bytes = parts.iter().map(|part| part.len()).sum();
        self.health.time(Kind::Write, bytes, || self.inner.write(path, new, parts))
    }

    fn sync_names(&self) -> io::Result<()> {
        self.health.time(Kind::Write, 0, || self.inner.sync_names())
    }

    fn attributes(&self, path: &Path) -> io::Result<Attributes> {
        self.health.time(Kind::Read, 0, || self.inner.attributes(path))
    }

    fn read(&self, path: &Path) -> io::Result<Box<dyn FileReader>> {
        let inner = self.health.time(Kind::Read, 0, || self.inner.read(path))?;
        Ok(Box::new(Timed { health: self.health.clone(), inner }))
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        self.health.time(Kind::Write, 0, || self.inner.remove(path))
    }
}

impl FileReader for Timed<dyn FileReader> {
    fn size(&self) -> io::Result<u64> {
        self.health.time(Kind::Read, 0, || self.inner.size())
    }

    fn read_at(&self, bytes: &mut [u8], offset: usize) -> io::Result<()> {
        self.health.time(Kind::Read, bytes.len(), || self.inner.read_at(bytes, offset))
    }

    fn read_once_at(&self, bytes: &mut [u8], offset: usize) -> io::Result<()> {
        self.health.time(Kind::Read, bytes.len(), || self.inner.read_once_at(bytes, offset))
    }

    fn sync(&self) -> io::Result<()> {
        self.health.time(Kind::Write, 0, || self.inner.sync())
    }

    fn forget_cache(&self) -> io::Result<()> {
        self.health.time(Kind::Read, 0, || self.inner.forget_cache())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Makes a call during which this much time passes, and gives the verdict just before it ends.
    fn call(health: &Health, kind: Kind, bytes: usize, millis: u32) -> Verdict {
        during(health, kind, bytes, || (0..millis / TICK.as_millis() as u32).for_each(|_| health.tick()));
        health.verdict()
    }

    fn during<T>(health: &Health, kind: Kind, bytes: usize, work: impl FnOnce() -> T) -> T {
        health.time(kind, bytes, || Ok(work())).unwrap()
    }

    fn is_slow_after_probe(health: &Health, millis: u32) -> bool {
        assert!(health.wants_probe());
        health.probe(|| {
            call(health, Kind::Write, 4096, millis);
            Ok(())
        });
        health.tick();
        health.verdict().is_slow
    }

    #[test]
    fn a_disk_that_is_busy_is_not_slow() {
        let health = Health::default();
        let small_behind_large =
            during(&health, Kind::Write, 500 << 20, || call(&health, Kind::Write, 4096, 10_000));
        assert!(!small_behind_large.is_slow && !health.is_suspect());
        assert!(!is_slow_after_probe(&health, 0) && !health.wants_probe());
    }

    #[test]
    fn one_late_write_is_a_hiccup_and_a_late_probe_is_not() {
        let health = Health::default();
        for (probe_millis, is_slow) in [(0, false), (1250, true)] {
            assert!(!call(&health, Kind::Write, 4096, 1250).is_slow && health.is_suspect());
            assert_eq!(is_slow_after_probe(&health, probe_millis), is_slow);
        }
        assert!(!is_slow_after_probe(&health, 250) && !health.is_suspect());
    }

    #[test]
    fn a_write_makes_the_disk_suspect_before_it_returns() {
        let health = Health::default();
        during(&health, Kind::Write, 4096, || {
            call(&health, Kind::Read, 0, 1250);
            assert!(health.is_suspect());
        });
    }

    #[test]
    fn a_stuck_read_holds_up_its_own_asker_and_no_later_one() {
        let health = Health::default();
        let is_held_up = health.holds_up_next_read();
        during(&health, Kind::Read, 0, || {
            let verdict = call(&health, Kind::Write, 0, 2500);
            assert!(is_held_up(&verdict) && !health.holds_up_next_read()(&verdict));
            assert!(verdict.is_slow && !verdict.hangs);
            assert!(call(&health, Kind::Write, 0, 8000).hangs);
        });
    }
}
