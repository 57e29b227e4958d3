//! Sending without a copy: the kernel takes references to the pages, by way of a pipe.

use std::{
    cell::RefCell,
    io,
    mem::MaybeUninit,
    os::fd::{BorrowedFd, OwnedFd},
    ptr,
};

use rustix::{
    io::Errno,
    pipe::{self, IoSliceRaw, PipeFlags, SpliceFlags},
};

use reshard_base::Creator;

/// Each thread that sends has one pipe. It counts towards `fs.pipe-user-pages-soft`, usually 64 MiB.
const PIPE_BYTES: usize = 256 << 10;

/// Empty between sends.
struct Pipe {
    read: OwnedFd,
    write: OwnedFd,
    creator: Creator,
}

thread_local! {
    static PIPE: RefCell<Option<Pipe>> = const { RefCell::new(None) };
}

impl Pipe {
    fn new() -> Option<Self> {
        let (read, write) = pipe::pipe_with(PipeFlags::CLOEXEC | PipeFlags::NONBLOCK).ok()?;
        pipe::fcntl_setpipe_size(&write, PIPE_BYTES).ok()?;
        Some(Self { read, write, creator: Creator::current() })
    }
}

/// Whether a peer that hangs up can't end this process. A splice has no `MSG_NOSIGNAL`.
fn ignores_sigpipe() -> bool {
    let mut action = MaybeUninit::<libc::sigaction>::zeroed();
    // SAFETY: with no new action the call only fills in the current one, and zeros are a valid one too.
    unsafe {
        libc::sigaction(libc::SIGPIPE, ptr::null(), action.as_mut_ptr()) == 0
            && action.assume_init().sa_sigaction == libc::SIG_IGN
    }
}

/// Queues the start of `bytes` on a socket, which reads them from where they are until they are delivered.
///
/// Gives `None` where that can't be done, as in a sandbox that forbids these calls. Nothing was sent then.
pub(crate) fn try_splice(socket: BorrowedFd<'_>, bytes: &[u8]) -> Option<io::Result<usize>> {
    if !ignores_sigpipe() {
        return None;
    }
    let pipe = PIPE.take().filter(|pipe| pipe.creator.is_current()).or_else(Pipe::new)?;
    // SAFETY: this is the pipe's writing end, so the kernel only reads the bytes.
    let taken =
        unsafe { pipe::vmsplice(&pipe.write, &[IoSliceRaw::from_slice(bytes)], SpliceFlags::NONBLOCK) };
    let taken = taken.ok()?;
    let more = if taken < bytes.len() { SpliceFlags::MORE } else { SpliceFlags::empty() };
    let sent = pipe::splice(&pipe.read, None, socket, None, taken, SpliceFlags::NONBLOCK | more);
    // What the socket didn't take goes with its pipe, so that a waiting connection holds none.
    if sent == Ok(taken) {
        PIPE.set(Some(pipe));
    }
    match sent {
        Err(Errno::NOSYS | Errno::PERM | Errno::INVAL) => None,
        sent => Some(sent.map_err(io::Error::from)),
    }
}
