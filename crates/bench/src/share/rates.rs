//! A machine's memory, disk and link rates, with none of the product's code in the way.

use std::{
    fs::File,
    hint::black_box,
    io::{self, Read, Seek, Write},
    net::{TcpListener, TcpStream},
    num::NonZero,
    path::Path,
    sync::Barrier,
    thread,
    time::{Duration, Instant},
};

use reshard_base::{Context, Error, Result};
use serde::{Deserialize, Serialize};

use crate::workload::mix;

/// How long each rate is measured for.
const MEMORY_TIME: Duration = Duration::from_millis(500);
const DISK_TIME: Duration = Duration::from_secs(2);
const LINK_TIME: Duration = Duration::from_secs(2);
/// What all threads copy between, on each side. It is more than a processor's caches hold.
const MEMORY_BYTES: usize = 256 << 20;
/// The disk is synced after each piece of this size. The file starts over once it has its largest size.
const PIECE_BYTES: usize = 4 << 20;
const MAX_FILE_BYTES: u64 = 1 << 30;
const FLOWS: usize = 4;
const SEGMENT_BYTES: usize = 256 << 10;
const ACCEPT_POLL: Duration = Duration::from_millis(1);

/// Bytes a second.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Rates {
    pub machine: usize,
    pub cores: usize,
    /// Copying memory on one thread, and on all cores together.
    pub copy_one_core: f64,
    pub copy_all_cores: f64,
    pub disk_write: f64,
    /// What it receives from the machine before it while it sends to the next. Absent on a single machine.
    pub link: Option<f64>,
}

impl Rates {
    /// Measures all but the link.
    pub fn measure(machine: usize, folder: &Path) -> Result<Self> {
        let cores = thread::available_parallelism().map_or(1, NonZero::get);
        let disk_write = tempfile::tempfile_in(folder).and_then(disk_rate);
        Ok(Self {
            machine,
            cores,
            copy_one_core: copy_rate(1),
            copy_all_cores: copy_rate(cores),
            disk_write: disk_write.context(|| format!("cannot measure the disk in {folder:?}"))?,
            link: None,
        })
    }
}

fn copy_rate(threads: usize) -> f64 {
    let ready = Barrier::new(threads);
    let copy = || {
        let (source, mut target) = (vec![1u8; MEMORY_BYTES / threads], vec![2u8; MEMORY_BYTES / threads]);
        ready.wait();
        let (start, mut bytes) = (Instant::now(), 0);
        while start.elapsed() < MEMORY_TIME {
            black_box(&mut target).copy_from_slice(black_box(&source));
            bytes += source.len();
        }
        bytes as f64 / start.elapsed().as_secs_f64()
    };
    thread::scope(|scope| {
        let copiers: Vec<_> = (0..threads).map(|_| scope.spawn(copy)).collect();
        copiers.into_iter().map(|copier| copier.join().expect("copying can't fail")).sum()
    })
}

fn disk_rate(mut file: File) -> io::Result<f64> {
    let piece = noise(PIECE_BYTES);
    let (start, mut bytes) = (Instant::now(), 0);
    while start.elapsed() < DISK_TIME {
        if file.stream_position()? >= MAX_FILE_BYTES {
            file.rewind()?;
        }
        file.write_all(&piece)?;
        file.sync_data()?;
        bytes += piece.len();
    }
    Ok(bytes as f64 / start.elapsed().as_secs_f64())
}

/// Sends to `next` while it takes and drops what the machine before sends to `listener`. Returns that rate.
pub fn link_rate(listener: &TcpListener, next: &str, patience: Duration) -> Result<f64> {
    let receive = || -> io::Result<(Instant, usize)> {
        let (mut stream, mut segment) = (accept(listener, patience)?, vec![0; SEGMENT_BYTES]);
        let (start, mut bytes) = (Instant::now(), 0);
        stream.set_read_timeout(Some(patience))?;
        while let len @ 1.. = stream.read(&mut segment)? {
            bytes += len;
        }
        Ok((start, bytes))
    };
    thread::scope(|scope| {
        let receivers: Vec<_> = (0..FLOWS).map(|_| scope.spawn(receive)).collect();
        let senders: Vec<_> = (0..FLOWS).map(|_| scope.spawn(|| send(next, patience))).collect();
        let flows = receivers.into_iter().map(|receiver| receiver.join().expect("receiving doesn't panic"));
        let flows = flows.collect::<io::Result<Vec<_>>>()?;
        let seconds = flows.iter().map(|(start, _)| start.elapsed().as_secs_f64()).fold(0.0, f64::max);
        senders.into_iter().try_for_each(|sender| sender.join().expect("sending doesn't panic"))?;
        Ok::<_, Error>(flows.iter().map(|(_, bytes)| bytes).sum::<usize>() as f64 / seconds)
    })
    .context(|| format!("cannot measure the link to {next}"))
}

fn accept(listener: &TcpListener, patience: Duration) -> io::Result<TcpStream> {
    listener.set_nonblocking(true)?;
    let start = Instant::now();
    loop {
        match listener.accept() {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock && start.elapsed() < patience => {
                thread::sleep(ACCEPT_POLL)
            }
            accepted => return Ok(accepted?.0),
        }
    }
}

fn send(next: &str, patience: Duration) -> io::Result<()> {
    let (mut stream, segment, start) = (TcpStream::connect(next)?, noise(SEGMENT_BYTES), Instant::now());
    stream.set_write_timeout(Some(patience))?;
    while start.elapsed() < LINK_TIME {
        stream.write_all(&segment)?;
    }
    Ok(())
}

/// Bytes that no disk or link can compress.
fn noise(len: usize) -> Vec<u8> {
    (0..).flat_map(|at| mix(0, at).to_le_bytes()).take(len).collect()
}
