//! Child processes that can't outlive this one.

use std::{
    ffi::OsString,
    fs::{self, File},
    io::{self, Read, Seek, SeekFrom},
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{Child, ChildStdin, ChildStdout, Command, ExitStatus},
    sync::{LazyLock, mpsc},
    thread,
    time::Duration,
};

use reshard_base::{Context, Error, Result};
use rustix::process::{Signal, getpid, getppid, set_parent_process_death_signal};
use serde::{Deserialize, Serialize};

use crate::Signals;

const EXIT_POLL: Duration = Duration::from_millis(5);
const LOG_TAIL_BYTES: u64 = 4096;
const LOG_TAIL_LINES: usize = 15;

/// A child process with a log. It is killed when this is dropped, and when this process dies in any way.
#[derive(Debug)]
pub struct Process {
    name: String,
    log: PathBuf,
    child: Child,
    signals: Signals,
}

/// What a process has used since it started.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    /// Processor time, in the process and in the kernel.
    pub cpu_ns: u64,
    /// The most resident memory, shared pages included.
    pub peak_bytes: u64,
    /// The memory that is resident now, shared pages included.
    pub resident_bytes: u64,
    /// What the kernel has counted as written to disks.
    pub written_bytes: u64,
}

impl Process {
    /// Starts `command`, with its standard error appended to `log`. Errors call it `name`.
    pub fn spawn(name: String, command: Command, log: &Path) -> Result<Self> {
        static LASTING: LazyLock<Forker> = LazyLock::new(|| Forker::new(|| ()));
        Self::spawn_from(&LASTING, name, command, log)
    }

    pub(crate) fn spawn_from(
        forker: &Forker,
        name: String,
        mut command: Command,
        log: &Path,
    ) -> Result<Self> {
        let file = File::options().create(true).append(true).open(log);
        command.stderr(file.context(|| format!("cannot open the log {log:?}"))?);
        // In a group of its own, it doesn't see Ctrl-C and is not reported as having crashed.
        command.process_group(0);
        let parent = getpid();
        let die_with_parent = move || {
            set_parent_process_death_signal(Some(Signal::KILL))?;
            if getppid() == Some(parent) { Ok(()) } else { Err(io::ErrorKind::BrokenPipe.into()) }
        };
        // SAFETY: between fork and exec the closure makes two system calls, and neither allocates nor locks.
        unsafe { command.pre_exec(die_with_parent) };
        let program = command.get_program().to_owned();
        let child = forker.spawn(command).context(|| format!("cannot run {program:?} as {name}"))?;
        Ok(Self { name, log: log.to_owned(), signals: Signals::new(&child), child })
    }

    /// The process's id.
    pub fn id(&self) -> u32 {
        self.child.id()
    }

    /// Takes standard input and output, if both are pipes.
    pub fn take_pipes(&mut self) -> Option<(ChildStdin, ChildStdout)> {
        self.child.stdin.take().zip(self.child.stdout.take())
    }

    /// How the process ended, if it has.
    pub fn exit_status(&mut self) -> Option<ExitStatus> {
        self.signals.reap(|| self.child.try_wait().ok().flatten())
    }

    /// Waits until the process ends.
    pub async fn wait(&mut self) -> ExitStatus {
        loop {
            match self.exit_status() {
                Some(status) => return status,
                None => tokio::time::sleep(EXIT_POLL).await,
            }
        }
    }

    /// Sends a signal, unless the process has ended.
    pub fn signal(&mut self, signal: Signal) {
        self.signals.send(signal);
    }

    /// The means to pause or starve it from elsewhere.
    pub fn signals(&self) -> Signals {
        self.signals.clone()
    }

    /// What the process has used; nothing once it has ended.
    pub fn usage(&self) -> Usage {
        let (mut clock, mut time) = (0, libc::timespec { tv_sec: 0, tv_nsec: 0 });
        // SAFETY: both calls only write through the pointers, which are to live values of the right types.
        unsafe {
            if libc::clock_getcpuclockid(self.id() as libc::pid_t, &mut clock) == 0 {
                libc::clock_gettime(clock, &mut time);
            }
        }
        let memory = |key| proc_bytes(format!("/proc/{}/status", self.id()), key).unwrap_or(0);
        Usage {
            cpu_ns: time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64,
            peak_bytes: memory("VmHWM:"),
            resident_bytes: memory("VmRSS:"),
            written_bytes: proc_number(format!("/proc/{}/io", self.id()), "write_bytes:").unwrap_or(0),
        }
    }

    /// An error that says what happened to the process, and ends with the last lines of its log.
    pub fn failure(&self, what: impl std::fmt::Display) -> Error {
        let tail = log_tail(&self.log).unwrap_or_default();
        let ending =
            if tail.is_empty() { "Its log is empty.".to_owned() } else { format!("Its log ends:{tail}") };
        Error::unavailable(format!("{} {what}. {ending}", self.name))
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.signal(Signal::KILL);
        self.signals.reap(|| self.child.wait().ok());
    }
}

/// A thread that starts processes, which inherit what was done to it. The kernel sends the death signal when the
/// *thread* that forked ends, so they are killed when this is dropped.
pub(crate) struct Forker(mpsc::SyncSender<(Command, mpsc::SyncSender<io::Result<Child>>)>);

impl Forker {
    /// The thread runs `prepare` first.
    pub fn new(prepare: impl FnOnce() + Send + 'static) -> Self {
        let (requests, incoming) = mpsc::sync_channel(0);
        let forker = Self(requests);
        thread::spawn(move || {
            prepare();
            incoming.iter().for_each(|(mut command, reply)| drop(reply.send(command.spawn())))
        });
        forker
    }

    fn spawn(&self, command: Command) -> io::Result<Child> {
        let (reply, outcome) = mpsc::sync_channel(1);
        self.0.send((command, reply)).expect("the forking thread lasts as long as its sender");
        outcome.recv().expect("the forking thread answers every request")
    }
}

/// A command that runs `program`, which is a path followed by its first arguments.
pub fn command(program: &[OsString]) -> Result<Command> {
    let (path, arguments) =
        program.split_first().ok_or_else(|| Error::invalid("the command to run is empty"))?;
    let mut command = Command::new(path);
    command.args(arguments);
    Ok(command)
}

/// Reads a line such as `VmHWM: 12 kB` from a file in `/proc`.
pub fn proc_bytes(path: impl AsRef<Path>, key: &str) -> Option<u64> {
    Some(proc_number(path, key)? * 1024)
}

fn proc_number(path: impl AsRef<Path>, key: &str) -> Option<u64> {
    let text = fs::read_to_string(path).ok()?;
    let value = text.lines().find_map(|line| line.strip_prefix(key))?;
    value.split_whitespace().next()?.parse().ok()
}

fn log_tail(log: &Path) -> io::Result<String> {
    let (mut file, mut bytes) = (File::open(log)?, Vec::new());
    file.seek(SeekFrom::Start(file.metadata()?.len().saturating_sub(LOG_TAIL_BYTES)))?;
    file.take(LOG_TAIL_BYTES).read_to_end(&mut bytes)?;
    let text = String::from_utf8_lossy(&bytes);
    let lines = text.lines().skip(text.lines().count().saturating_sub(LOG_TAIL_LINES));
    Ok(lines.map(|line| format!("\n  {}", line.replace(char::is_control, " "))).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_child_outlives_the_thread_that_asked_for_it_and_reports_its_log() {
        let folder = tempfile::tempdir().unwrap();
        let log = folder.path().join("log");
        let command = command(&["sh".into(), "-c".into(), "sleep 0.2; echo why >&2; exit 3".into()]).unwrap();
        let mut process =
            thread::spawn(move || Process::spawn("the child".into(), command, &log)).join().unwrap().unwrap();
        assert_eq!(process.wait().await.code(), Some(3));
        assert_eq!(process.failure("ended").message, "the child ended. Its log ends:\n  why");
    }
}
