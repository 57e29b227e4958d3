//! How a job tells its node to end.

use std::{io, mem::MaybeUninit, ptr};

use futures::future::{FutureExt, LocalBoxFuture};
use libc::{SIGALRM, SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGUSR1, SIGUSR2, SIGXCPU, c_int};
use reshard_base::Result;
use tokio::{process::Command, sync::oneshot};

use crate::runtime;

/// What a node knows when its time is up.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Ending {
    /// The job has said that it needs nothing of the folder.
    Delete,
    /// The job has said that it needs the folder, or can no longer be heard.
    Keep,
    /// The job has ended without a word.
    Unexplained,
}

/// Ends at SIGINT or SIGTERM.
pub fn by_signal() -> Result<LocalBoxFuture<'static, Ending>> {
    Ok(runtime::stop_signal()?.map(|()| Ending::Unexplained).boxed_local())
}

/// Ends at the first line of standard input, or at its end.
pub fn by_input() -> LocalBoxFuture<'static, Ending> {
    let (sender, ending) = oneshot::channel();
    // The runtime would wait at its end for a read of its own.
    std::thread::spawn(|| {
        let mut line = String::new();
        sender.send(match io::stdin().read_line(&mut line) {
            Ok(0) => Ending::Unexplained,
            Ok(_) if line.trim() == "delete" => Ending::Delete,
            _ => Ending::Keep,
        })
    });
    ending.map(|ending| ending.unwrap_or(Ending::Keep)).boxed_local()
}

/// A scheduler sends these to all of a job's processes, to warn its command.
fn warnings() -> impl Iterator<Item = c_int> {
    let named = [SIGHUP, SIGINT, SIGQUIT, SIGUSR1, SIGUSR2, SIGALRM, SIGTERM, SIGXCPU];
    named.into_iter().chain(libc::SIGRTMIN()..=libc::SIGRTMAX())
}

/// Makes this process ignore a scheduler's warnings.
pub fn ignore_warnings() {
    for signal in warnings() {
        // SAFETY: this installs no handler, so no code runs at the signal.
        unsafe { libc::signal(signal, libc::SIG_IGN) };
    }
}

/// Keeps a scheduler's warnings from a node, which would install handlers for some. SIGINT is let through for a
/// clean stop, even if this process has it blocked, as one that a Ray worker starts does.
pub fn block_warnings(node: &mut Command) {
    let mut signals = MaybeUninit::zeroed();
    // SAFETY: the pointer is to a set, which `sigemptyset` initialises.
    let signals = unsafe {
        libc::sigemptyset(signals.as_mut_ptr());
        warnings()
            .filter(|signal| *signal != SIGINT)
            .for_each(|signal| _ = libc::sigaddset(signals.as_mut_ptr(), signal));
        signals.assume_init()
    };
    // SAFETY: between fork and exec the closure makes one system call, which neither allocates nor locks.
    unsafe {
        node.pre_exec(move || match libc::sigprocmask(libc::SIG_SETMASK, &signals, ptr::null_mut()) {
            0 => Ok(()),
            _ => Err(io::Error::last_os_error()),
        })
    };
}
