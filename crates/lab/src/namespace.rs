//! A network namespace without a name. It lasts as long as a process or a descriptor refers to it, so there is
//! nothing to clean up.

use std::{
    fs::{self, File},
    io::{self, Seek, Write},
    os::{
        fd::{AsFd, AsRawFd},
        unix::process::CommandExt,
    },
    panic::resume_unwind,
    process::{self, Command},
    sync::Arc,
    thread,
};

use reshard_base::{Context, Error, Result};
use rustix::thread::{LinkNameSpaceType, UnshareFlags, move_into_link_name_space, unshare_unsafe};

/// A network namespace.
#[derive(Clone, Debug)]
pub struct Namespace(Arc<File>);

impl Namespace {
    /// One in which only loopback works.
    pub fn with_loopback() -> Result<Self> {
        let namespace = Self::isolated()?;
        namespace.batch("ip", "link set lo up\n").map(|()| namespace)
    }

    /// One that has no link to any other.
    pub fn isolated() -> Result<Self> {
        Self::create(false)
    }

    pub(crate) fn create(forwards: bool) -> Result<Self> {
        let create = move || {
            // SAFETY: only unsharing the descriptor table is unsafe, and this unshares the network alone.
            unsafe { unshare_unsafe(UnshareFlags::NEWNET) }?;
            if forwards {
                fs::write("/proc/sys/net/ipv4/ip_forward", "1")?;
            }
            File::open("/proc/thread-self/ns/net")
        };
        let file = thread::spawn(create).join().expect("making a namespace doesn't panic");
        file.map(|file| Self(Arc::new(file))).map_err(|error| {
            Error::denied(format!("cannot make a network namespace, which capped links and partitions need; run as root: {error}"))
        })
    }

    /// Moves the calling thread in.
    pub fn enter(&self) -> io::Result<()> {
        Ok(move_into_link_name_space(self.0.as_fd(), Some(LinkNameSpaceType::Network))?)
    }

    /// Runs `work` inside. The sockets and devices that it opens stay there.
    pub fn within<T: Send>(&self, work: impl FnOnce() -> io::Result<T> + Send) -> io::Result<T> {
        let done = thread::scope(|scope| scope.spawn(|| self.enter().and_then(|()| work())).join());
        done.unwrap_or_else(|panic| resume_unwind(panic))
    }

    /// Its name for `ip`.
    pub(crate) fn path(&self) -> String {
        format!("/proc/{}/fd/{}", process::id(), self.0.as_raw_fd())
    }

    /// Makes `command` run inside.
    pub fn confine(&self, command: &mut Command) {
        let namespace = self.clone();
        // SAFETY: between fork and exec the closure makes one system call, and neither allocates nor locks.
        unsafe { command.pre_exec(move || namespace.enter()) };
    }

    /// Runs the lines of `script` through `ip` or `tc`.
    pub(crate) fn batch(&self, tool: &str, script: &str) -> Result<()> {
        let mut input = tempfile::tempfile()?;
        input.write_all(script.as_bytes())?;
        input.rewind()?;
        let mut command = Command::new(tool);
        self.confine(command.args(["-batch", "-"]).stdin(input));
        let output =
            command.output().context(|| format!("cannot run `{tool}`, which is part of iproute2"))?;
        if output.status.success() {
            return Ok(());
        }
        Err(Error::unavailable(format!(
            "`{tool}` failed: {}",
            String::from_utf8_lossy(&output.stderr).trim()
        )))
    }
}
