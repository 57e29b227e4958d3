//! `tracing` events as Python log records.
//!
//! Background threads never take the GIL: a trainer that holds it can't stall a lease, and an exit can't
//! deadlock. Events wait in a queue until some thread is inside a call.

use std::{collections::VecDeque, fmt, fmt::Write, time::Duration};

use parking_lot::{Condvar, Mutex};
use pyo3::{intern, prelude::*};
use tracing::{Event, Level, Subscriber, field::Field};
use tracing_subscriber::{
    Layer,
    filter::Targets,
    layer::{Context, SubscriberExt},
};

use crate::process::Process;

/// Past this many undelivered events, the oldest are dropped.
const MAX_QUEUED: usize = 1024;

/// How long an exit waits for another thread's log handler.
const DELIVERED_WITHIN: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Logs {
    /// Messages with their Python levels.
    queued: Mutex<VecDeque<(u8, String)>>,
    /// How many deliveries are under way.
    deliveries: Mutex<usize>,
    delivered: Condvar,
}

impl Logs {
    pub fn deliver(&self, py: Python<'_>) -> PyResult<()> {
        let queued = std::mem::take(&mut *self.queued.lock());
        *self.deliveries.lock() += 1;
        let outcome = queued.into_iter().try_for_each(|(level, message)| {
            let logger = py.import(intern!(py, "logging"))?.call_method1("getLogger", ("reshard",))?;
            logger.call_method1("log", (level, message)).map(drop)
        });
        *self.deliveries.lock() -= 1;
        self.delivered.notify_all();
        outcome
    }

    /// Python's exit ends a daemon thread by unwinding it, which aborts the process if a handler runs below a Rust frame.
    pub fn wait_for_deliveries(&self, py: Python<'_>) {
        py.detach(|| {
            self.delivered.wait_while_for(&mut self.deliveries.lock(), |it| *it > 0, DELIVERED_WITHIN)
        });
    }
}

/// Starts queueing events for the current process.
pub fn collect() {
    let ours = Targets::new().with_target("reshard", Level::DEBUG).with_target("_native", Level::DEBUG);
    // A forked child has its parent's subscriber, which serves it as well.
    _ = tracing::subscriber::set_global_default(tracing_subscriber::registry().with(Queue).with(ours));
}

struct Queue;

impl<S: Subscriber> Layer<S> for Queue {
    fn on_event(&self, event: &Event<'_>, _: Context<'_, S>) {
        let Some(process) = Process::current() else { return };
        let mut message = String::new();
        event.record(&mut |field: &Field, value: &dyn fmt::Debug| {
            _ = match field.name() {
                "message" => write!(message, "{value:?}"),
                name => write!(message, " {name}={value:?}"),
            };
        });
        let level = match *event.metadata().level() {
            Level::ERROR => 40,
            Level::WARN => 30,
            Level::INFO => 20,
            _ => 10,
        };
        let mut queued = process.logs.queued.lock();
        if queued.len() == MAX_QUEUED {
            queued.pop_front();
        }
        queued.push_back((level, message));
    }
}
