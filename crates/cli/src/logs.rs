//! Log lines on their way to standard error, whose reader may stop at any time.
//!
//! A thread of their own writes them, so a full pipe stops no thread that serves the cluster. `O_NONBLOCK` won't do,
//! since other processes share the pipe.

use std::{
    collections::VecDeque,
    io::{self, IsTerminal, Write},
    sync::{Arc, LazyLock},
    time::{Duration, Instant},
};

use parking_lot::{Condvar, Mutex};
use tracing_subscriber::EnvFilter;

/// Past this many bytes of unwritten lines, new ones are dropped.
const MAX_QUEUED_BYTES: usize = 4 << 20;
/// How long a thread waits for its line to be written, so that a crash or an exit right after it doesn't lose it.
const WRITTEN_WITHIN: Duration = Duration::from_millis(100);
/// How long a process that ends waits for its last lines. A log that nobody reads must not keep it from ending.
const FLUSHED_WITHIN: Duration = Duration::from_secs(10);

static QUEUE: LazyLock<Arc<Queue>> = LazyLock::new(|| Queue::to(io::stderr()));

/// Sends logs to standard error, filtered by `$RESHARD_LOG` or else by `default_filter`.
pub fn start(default_filter: &str, json: bool) {
    let filter = EnvFilter::try_from_env("RESHARD_LOG").unwrap_or_else(|_| EnvFilter::new(default_filter));
    let logs = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(QUEUE.clone())
        .with_ansi(io::stderr().is_terminal())
        // Its own complaint about a closed standard error would panic.
        .log_internal_errors(false);
    // A process that embeds the command may have a subscriber already, and keeps it.
    let _ = if json { logs.json().try_init() } else { logs.try_init() };
}

/// Queues a process's last line, even past the limit.
pub fn say_last(line: &str) {
    QUEUE.push(&mut QUEUE.backlog.lock(), format!("{line}\n").as_bytes());
}

/// Waits for the queued lines, before the process exits or is replaced. A restart that a signal turns into an exit waits only once.
pub fn flush() {
    static DEADLINE: LazyLock<Instant> = LazyLock::new(|| Instant::now() + FLUSHED_WITHIN);
    let is_busy = |backlog: &mut Backlog| backlog.is_behind || !backlog.lines.is_empty();
    QUEUE.changed.wait_while_until(&mut QUEUE.backlog.lock(), is_busy, *DEADLINE);
}

#[derive(Default)]
struct Backlog {
    /// The first stays here while it is being written.
    lines: VecDeque<Arc<[u8]>>,
    bytes: usize,
    written_lines: u64,
    dropped_lines: u64,
    /// Set from a line that was late until the backlog is empty. Nobody waits for a line meanwhile.
    is_behind: bool,
}

#[derive(Default)]
struct Queue {
    backlog: Mutex<Backlog>,
    changed: Condvar,
}

impl Queue {
    fn to(mut sink: impl Write + Send + 'static) -> Arc<Self> {
        let queue = Arc::new(Self::default());
        let shared = queue.clone();
        std::thread::spawn(move || {
            loop {
                // A closed standard error is no reason to stop a node.
                _ = sink.write_all(&shared.first());
                if let Some(dropped_lines) = shared.note_written() {
                    // This line doesn't wait for its own thread, since the backlog still counts as behind.
                    tracing::warn!(
                        "{dropped_lines} log lines were dropped, since standard error wasn't being read"
                    );
                }
            }
        });
        queue
    }

    fn push(&self, backlog: &mut Backlog, line: &[u8]) {
        backlog.bytes += line.len();
        backlog.lines.push_back(line.into());
        self.changed.notify_all();
    }

    fn first(&self) -> Arc<[u8]> {
        let mut backlog = self.backlog.lock();
        backlog.is_behind &= !backlog.lines.is_empty();
        self.changed.notify_all();
        self.changed.wait_while(&mut backlog, |backlog| backlog.lines.is_empty());
        backlog.lines[0].clone()
    }

    /// Gives the count of dropped lines, once there is room to say so.
    fn note_written(&self) -> Option<u64> {
        let mut backlog = self.backlog.lock();
        backlog.bytes -= backlog.lines.pop_front().map_or(0, |line| line.len());
        backlog.written_lines += 1;
        self.changed.notify_all();
        (backlog.lines.is_empty() && backlog.dropped_lines > 0)
            .then(|| std::mem::take(&mut backlog.dropped_lines))
    }
}

/// The subscriber gives each line in one call.
impl Write for &Queue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut backlog = self.backlog.lock();
        if backlog.bytes >= MAX_QUEUED_BYTES {
            backlog.dropped_lines += 1;
            backlog.is_behind = true;
            return Ok(line.len());
        }
        self.push(&mut backlog, line);
        let number = backlog.written_lines + backlog.lines.len() as u64;
        let waits = |backlog: &mut Backlog| !backlog.is_behind && backlog.written_lines < number;
        if self.changed.wait_while_for(&mut backlog, waits, WRITTEN_WITHIN).timed_out() {
            backlog.is_behind |= backlog.written_lines < number;
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;

    use super::*;

    #[test]
    fn a_pipe_that_nobody_reads_costs_only_the_lines_past_the_limit() {
        let (mut reader, writer) = io::pipe().unwrap();
        let (queue, line_bytes) = (Queue::to(writer), 1 << 15);
        let lines = || (0..=u8::MAX).map(|number| vec![number; line_bytes]);
        lines().for_each(|line| (&*queue).write_all(&line).unwrap());
        assert!(queue.backlog.lock().bytes <= MAX_QUEUED_BYTES);
        let mut kept = vec![0; MAX_QUEUED_BYTES];
        reader.read_exact(&mut kept).unwrap();
        assert!(kept.chunks(line_bytes).zip(lines()).all(|(read, written)| read == written));
    }
}
