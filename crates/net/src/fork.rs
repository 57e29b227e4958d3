//! Keeping a forked child away from what its parent has.
//!
//! Peers learn that a process has died when its sockets close. A child that kept copies of them, such as a
//! data loader's worker, would keep its dead parent's holds, buffers and ranks alive. Linux closes
//! descriptors on `exec` but not on `fork`, so a handler does that here.

use std::{
    cell::Cell,
    collections::BTreeSet,
    io,
    mem::ManuallyDrop,
    os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd, RawFd},
    ptr,
    sync::{
        Mutex, MutexGuard, PoisonError,
        atomic::{AtomicBool, AtomicPtr, Ordering::SeqCst},
    },
};

use rustix::net::{AddressFamily, SocketFlags, SocketType, socket_with};

type Listed = MutexGuard<'static, BTreeSet<RawFd>>;

/// Every open [`SocketFd`]. The standard mutex, since a child can unlock it without touching other locks.
static SOCKETS: Mutex<BTreeSet<RawFd>> = Mutex::new(BTreeSet::new());

thread_local! {
    /// The lock, while this thread forks. With no destructor, it works in a thread that is exiting too.
    static FORKING: Cell<Option<ManuallyDrop<Listed>>> = const { Cell::new(None) };
}

fn sockets() -> Listed {
    SOCKETS.lock().unwrap_or_else(PoisonError::into_inner)
}

/// A descriptor, usually a socket's, which in a forked child names a socket that is connected to nothing.
pub struct SocketFd(OwnedFd);

impl SocketFd {
    /// No fork comes between `open`, which must not block, and the listing of its descriptor.
    pub fn open<E: Into<io::Error>>(open: impl FnOnce() -> Result<OwnedFd, E>) -> io::Result<Self> {
        install_handlers();
        let mut sockets = sockets();
        let fd = open().map_err(Into::into)?;
        sockets.insert(fd.as_raw_fd());
        Ok(Self(fd))
    }
}

impl AsFd for SocketFd {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

impl AsRawFd for SocketFd {
    fn as_raw_fd(&self) -> RawFd {
        self.0.as_raw_fd()
    }
}

impl Drop for SocketFd {
    fn drop(&mut self) {
        sockets().remove(&self.as_raw_fd());
    }
}

/// A value for a static, of which a forked child makes its own. Its parent's may be locked for ever.
pub struct PerProcess<T>(AtomicPtr<(u32, T)>);

impl<T: Default + Sync> PerProcess<T> {
    /// The value is made when it is first used.
    pub const fn unmade() -> Self {
        Self(AtomicPtr::new(ptr::null_mut()))
    }

    /// This process's value.
    pub fn get(&'static self) -> &'static T {
        let process = std::process::id();
        loop {
            let latest = self.0.load(SeqCst);
            // SAFETY: the pointer is null or to a leaked box, to which there are only shared references.
            if let Some((_, value)) = unsafe { latest.as_ref() }.filter(|(maker, _)| *maker == process) {
                return value;
            }
            // A thread that loses the race leaks its empty value.
            _ = self.0.compare_exchange(
                latest,
                Box::into_raw(Box::new((process, T::default()))),
                SeqCst,
                SeqCst,
            );
        }
    }
}

/// Threads that race may each install them. With a `Once`, a child forked meanwhile would wait for ever.
fn install_handlers() {
    static INSTALLED: AtomicBool = AtomicBool::new(false);
    if !INSTALLED.load(SeqCst) {
        // SAFETY: the handlers don't unwind, take no lock but their own, and do nothing when run twice.
        let failure = unsafe { libc::pthread_atfork(Some(before), Some(in_parent), Some(in_child)) };
        INSTALLED.fetch_or(failure == 0, SeqCst);
    }
}

extern "C" fn before() {
    FORKING.set(FORKING.take().or_else(|| Some(ManuallyDrop::new(sockets()))));
}

extern "C" fn in_parent() {
    drop(FORKING.take().map(ManuallyDrop::into_inner));
}

/// The numbers stay taken, since the child's copies of their owners may still use or close them.
extern "C" fn in_child() {
    let Some(mut sockets) = FORKING.take().map(ManuallyDrop::into_inner) else { return };
    // Forgotten and not freed: a child that is about to `exec` may not use the allocator.
    let inherited = ManuallyDrop::new(std::mem::take(&mut *sockets));
    let Ok(dead) = socket_with(AddressFamily::UNIX, SocketType::STREAM, SocketFlags::CLOEXEC, None) else {
        return;
    };
    for &fd in inherited.iter() {
        // SAFETY: a listed descriptor is open and belongs to a `SocketFd`, and it stays open.
        unsafe { libc::dup3(dead.as_raw_fd(), fd, libc::O_CLOEXEC) };
    }
}
