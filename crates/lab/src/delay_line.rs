//! A link that takes time, for kernels without netem: two TUN devices, and threads that pass each packet on late.
//!
//! The devices hand over whole unsegmented packets with their checksums left open, as a veth pair does, so
//! 1 Gbit/s is only 2,000 packets a second.

use std::{
    fs::File,
    io::{self, PipeReader, PipeWriter, Read, Write},
    os::fd::AsRawFd,
    sync::mpsc::{Receiver, SyncSender, sync_channel},
    thread,
    time::{Duration, Instant},
};

use reshard_base::{Context, Result};
use rustix::event::{PollFd, PollFlags, poll};

use crate::Namespace;

/// The kernel's largest packet, and the header that tells how to cut it up.
const PACKET_BYTES: usize = (64 << 10) + 256;
/// The threads stand for a wire, which doesn't wait for a busy machine.
const NICENESS: i32 = -15;

/// Its devices and threads end when it is dropped.
#[derive(Debug)]
pub struct DelayLine {
    _alive: PipeWriter,
}

impl DelayLine {
    /// How many packets may be on their way in one direction, and how many more should wait in a device.
    pub const QUEUE_PACKETS: usize = 30_000;

    /// Makes a device of the given name in each namespace.
    pub fn lay(ends: [(&Namespace, &str); 2], one_way: Duration) -> Result<Self> {
        let [near, far] = ends.map(|(namespace, name)| {
            namespace.within(|| open_device(name)).context(|| "a site's round trip needs /dev/net/tun")
        });
        let (near, far, (dropped, _alive)) = (near?, far?, io::pipe()?);
        for (from, to) in [(near.try_clone()?, far.try_clone()?), (far, near)] {
            let ((sender, receiver), dropped) = (sync_channel(Self::QUEUE_PACKETS), dropped.try_clone()?);
            spawn_urgent(move || take(from, &dropped, one_way, &sender).expect("a TUN device can be read"));
            spawn_urgent(move || deliver(&receiver, to));
        }
        Ok(Self { _alive })
    }
}

fn open_device(name: &str) -> io::Result<File> {
    let device = File::options().read(true).write(true).open("/dev/net/tun")?;
    let flags = libc::IFF_TUN | libc::IFF_NO_PI | libc::IFF_VNET_HDR;
    let mut request = libc::ifreq {
        ifr_name: std::array::from_fn(|at| name.as_bytes().get(at).map_or(0, |byte| *byte as libc::c_char)),
        ifr_ifru: libc::__c_anonymous_ifr_ifru { ifru_flags: flags as libc::c_short },
    };
    let offloads = libc::c_ulong::from(libc::TUN_F_CSUM | libc::TUN_F_TSO4);
    // SAFETY: the first request takes a pointer to a live `ifreq`, and the second a number.
    let has_failed = unsafe {
        libc::ioctl(device.as_raw_fd(), libc::TUNSETIFF, &raw mut request) < 0
            || libc::ioctl(device.as_raw_fd(), libc::TUNSETOFFLOAD, offloads) < 0
    };
    if has_failed { Err(io::Error::last_os_error()) } else { Ok(device) }
}

fn spawn_urgent(work: impl FnOnce() + Send + 'static) {
    thread::spawn(|| {
        // Where that is not allowed, the delay is only less even.
        let _ = rustix::process::setpriority_process(Some(rustix::thread::gettid()), NICENESS);
        work();
    });
}

fn take(
    mut device: File,
    dropped: &PipeReader,
    delay: Duration,
    line: &SyncSender<(Instant, Vec<u8>)>,
) -> io::Result<()> {
    let mut packet = vec![0; PACKET_BYTES];
    loop {
        let mut watched = [PollFd::new(dropped, PollFlags::IN), PollFd::new(&device, PollFlags::IN)];
        rustix::io::retry_on_intr(|| poll(&mut watched, None))?;
        if !watched[0].revents().is_empty() {
            return Ok(());
        }
        let len = device.read(&mut packet)?;
        line.send((Instant::now() + delay, packet[..len].to_vec()))
            .expect("the other thread outlives this one");
    }
}

fn deliver(line: &Receiver<(Instant, Vec<u8>)>, mut device: File) {
    for (due, packet) in line {
        thread::sleep(due.saturating_duration_since(Instant::now()));
        // A device that is not up yet loses the packet, as any link would.
        let _ = device.write(&packet);
    }
}
