//! Slow and hung disks, for any folder and without root.
//!
//! A node is started under a seccomp filter that makes its calls on files wait for a thread of this process. That
//! thread lets each one go on at once, later, or only when the fault is over. Unlike a frozen file system this leaves
//! the node killable, and nothing to clean up. Opening, renaming and listing files are not held, nor are page faults.

use std::{
    io,
    mem::zeroed,
    os::fd::{AsRawFd, FromRawFd, OwnedFd},
    sync::{Arc, Weak, mpsc},
    thread,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use reshard_base::{Context, Result};
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use crate::process::Forker;

const READS: [libc::c_long; 3] = [libc::SYS_pread64, libc::SYS_preadv, libc::SYS_preadv2];
const WRITES: [libc::c_long; 5] =
    [libc::SYS_pwrite64, libc::SYS_pwritev, libc::SYS_pwritev2, libc::SYS_fallocate, libc::SYS_ftruncate];
const SYNCS: [libc::c_long; 3] = [libc::SYS_fsync, libc::SYS_fdatasync, libc::SYS_syncfs];
/// How long a slow disk takes for a sync, and for any other call.
const SLOW_SYNC: Duration = Duration::from_millis(1200);
const SLOW_CALL: Duration = Duration::from_millis(60);
/// How often the calls that wait are looked at.
const TICK: Timespec = Timespec { tv_sec: 0, tv_nsec: 10_000_000 };

/// How a node's disk answers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum DiskPace {
    /// As fast as it can.
    #[default]
    Full,
    /// A sync takes 1.2 s longer, and a read or a write 60 ms.
    Slow,
    /// No read returns.
    ReadsHang,
    /// No read, write or sync returns.
    Hung,
}

impl DiskPace {
    fn delay(self, call: libc::c_long) -> Duration {
        match self {
            Self::Slow if SYNCS.contains(&call) => SLOW_SYNC,
            Self::Slow => SLOW_CALL,
            Self::ReadsHang if READS.contains(&call) => Duration::MAX,
            Self::Hung => Duration::MAX,
            Self::Full | Self::ReadsHang => Duration::ZERO,
        }
    }
}

/// Sets the pace of the disk for all processes that its `forker` starts.
pub struct Brake {
    pub(crate) forker: Forker,
    pace: Arc<Mutex<DiskPace>>,
}

impl Brake {
    /// Fails on a kernel before 5.5, and in a sandbox that forbids such filters.
    pub fn new() -> Result<Self> {
        let (sender, listener) = mpsc::channel();
        let forker = Forker::new(move || drop(sender.send(filter_this_thread())));
        let listener = listener.recv().expect("the forking thread reports on its filter");
        let listener = listener.context(|| "cannot install the seccomp filter that slows a disk")?;
        let pace = Arc::default();
        let watched = Arc::downgrade(&pace);
        thread::spawn(move || release_calls(&listener, &watched));
        Ok(Self { forker, pace })
    }

    pub(crate) fn set(&self, pace: DiskPace) {
        *self.pace.lock() = pace;
    }
}

/// Makes the calls on files of this thread, and of all that it starts, wait for whoever has the result.
fn filter_this_thread() -> io::Result<OwnedFd> {
    let statement = |code: u32, k: u32, jf: u8| libc::sock_filter { code: code as u16, jt: 0, jf, k };
    // The program loads the call's number, and then has a test and a verdict for each call that is held.
    let mut program = vec![statement(libc::BPF_LD | libc::BPF_W | libc::BPF_ABS, 0, 0)];
    for call in [&READS[..], &WRITES, &SYNCS].concat() {
        program.push(statement(libc::BPF_JMP | libc::BPF_JEQ, call as u32, 1));
        program.push(statement(libc::BPF_RET, libc::SECCOMP_RET_USER_NOTIF, 0));
    }
    program.push(statement(libc::BPF_RET, libc::SECCOMP_RET_ALLOW, 0));
    let program = libc::sock_fprog { len: program.len() as u16, filter: program.as_mut_ptr() };
    rustix::thread::set_no_new_privs(true)?;
    // The second flag keeps older kernels from slowing the node with defences that are meant for sandboxes.
    let flags = libc::SECCOMP_FILTER_FLAG_NEW_LISTENER | libc::SECCOMP_FILTER_FLAG_SPEC_ALLOW;
    // SAFETY: the kernel only reads the program, which is alive, and returns a new descriptor that nobody else owns.
    unsafe {
        match libc::syscall(libc::SYS_seccomp, libc::SECCOMP_SET_MODE_FILTER, flags, &raw const program) {
            ..0 => Err(io::Error::last_os_error()),
            fd => Ok(OwnedFd::from_raw_fd(fd as i32)),
        }
    }
}

/// Runs until the brake is dropped.
fn release_calls(listener: &OwnedFd, pace: &Weak<Mutex<DiskPace>>) {
    let mut waiting = Vec::new();
    while let Some(pace) = pace.upgrade() {
        waiting.extend(next_call(listener).map(|call| (call, Instant::now())));
        let pace = *pace.lock();
        let due = waiting.extract_if(.., |(call, since)| since.elapsed() >= pace.delay(call.data.nr.into()));
        for (call, _) in due {
            let flags = libc::SECCOMP_USER_NOTIF_FLAG_CONTINUE as u32;
            let answer = libc::seccomp_notif_resp { id: call.id, val: 0, error: 0, flags };
            // SAFETY: the request reads one answer. It fails only if the caller has been killed or interrupted.
            unsafe { libc::ioctl(listener.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_SEND, &raw const answer) };
        }
    }
}

/// Waits for a call for one tick.
fn next_call(listener: &OwnedFd) -> Option<libc::seccomp_notif> {
    let mut watched = [PollFd::new(listener, PollFlags::IN)];
    poll(&mut watched, Some(&TICK)).ok()?;
    if !watched[0].revents().contains(PollFlags::IN) {
        return None;
    }
    // SAFETY: the request fills in one notice, which is all integers, and which the kernel wants zeroed.
    unsafe {
        let mut call: libc::seccomp_notif = zeroed();
        (libc::ioctl(listener.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_RECV, &raw mut call) == 0)
            .then_some(call)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Process, command};

    #[tokio::test]
    async fn a_sync_waits_for_a_hung_disk_and_its_process_can_be_killed() {
        let brake = match Brake::new() {
            Ok(brake) => brake,
            Err(error) => return reshard_kit::skip(error),
        };
        let folder = tempfile::tempdir().unwrap();
        let sync = || {
            let command = command(&["sync".into(), folder.path().into()]).unwrap();
            Process::spawn_from(&brake.forker, "sync".into(), command, &folder.path().join("log")).unwrap()
        };
        brake.set(DiskPace::Hung);
        let (mut waiting, killed) = (sync(), sync());
        assert!(tokio::time::timeout(SLOW_SYNC, waiting.wait()).await.is_err());
        drop(killed);
        brake.set(DiskPace::Full);
        assert!(waiting.wait().await.success());

        brake.set(DiskPace::Slow);
        let began = Instant::now();
        assert!(sync().wait().await.success() && began.elapsed() >= SLOW_SYNC);
    }
}
