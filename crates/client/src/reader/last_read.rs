//! What a read has cost, and why.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use parking_lot::Mutex;
use reshard_wire::{Relapse, message::Patch};
use tokio::time::Instant;

use super::{hold::Hold, supply::Supply};
use crate::{Point, Tracer};

/// A piece of up to this many bytes is about as short as any patch, so it isn't worth a reason.
const TINY_PIECE_BYTES: u64 = 256;
const SOME_PIECES_DENSE: &str = "too much of some pieces has changed since the version that it had";

/// What one version has cost a reader.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LastRead {
    /// The version's number.
    pub version: u64,
    /// The bytes of the patches and pieces that came for this reader's view, through its node or not. Bytes that several
    /// readers of a host want cross its link once, and count for each.
    pub received_bytes: u64,
    /// How long staging took once the version was there.
    pub stage: Duration,
    /// How long checking and writing the arrays took, with pulling what they lacked.
    pub pause: Duration,
    /// Why any of it came whole.
    pub reason: Option<String>,
}

/// Adds up the cost of one staged version.
pub(super) struct Meter(Mutex<LastRead>, OnceLock<Tracer>);

/// Counts as a pause until it is dropped.
pub(super) struct Pause(Arc<Meter>, Instant);

impl Meter {
    pub fn of_staging(hold: &Hold, supply: &Supply) -> Arc<Self> {
        let ((received_bytes, reason), stage) = (cost_of(hold, supply), hold.since.elapsed());
        let read =
            LastRead { version: hold.version.number, received_bytes, stage, pause: Duration::ZERO, reason };
        Arc::new(Self(Mutex::new(read), OnceLock::new()))
    }

    /// For a version that has just gone straight into the arrays. All of that counts as a pause.
    pub fn of_load(hold: &Hold) -> Arc<Self> {
        Arc::new(Self(
            Mutex::new(LastRead {
                version: hold.version.number,
                received_bytes: hold.bound.own_plan().bytes(),
                stage: Duration::ZERO,
                pause: hold.since.elapsed(),
                reason: Some("it has no earlier version to patch".into()),
            }),
            OnceLock::new(),
        ))
    }

    pub fn read(&self) -> LastRead {
        self.0.lock().clone()
    }

    /// Tells the timeline that the version is staged, and from now on what it costs.
    pub fn trace_to(&self, tracer: Tracer) {
        self.1.get_or_init(|| tracer).pass(self.read().version, Point::Staged);
        self.trace_cost();
    }

    fn trace_cost(&self) {
        let (Some(tracer), LastRead { version, received_bytes, reason, .. }) = (self.1.get(), self.read())
        else {
            return;
        };
        tracer.count(version, received_bytes, 0);
        reason.inspect(|reason| tracer.remark(version, &format!("whole: {reason}")));
    }

    /// Counts the time of an earlier attempt, whose bytes the node had kept.
    pub fn add_staging(&self, took: Duration) {
        self.0.lock().stage += took;
    }

    /// Counts a version that was staged again.
    pub fn add_supply(&self, hold: &Hold, supply: &Supply, why: Relapse) {
        let (bytes, reason) = cost_of(hold, supply);
        self.add(bytes, reason.map(|_| why));
    }

    pub fn add(&self, bytes: u64, why_whole: Option<Relapse>) {
        let mut read = self.0.lock();
        read.received_bytes += bytes;
        read.reason = why_whole.map(|why| why.reason().to_owned()).or(read.reason.take());
        drop(read);
        self.trace_cost();
    }

    pub fn pause(self: &Arc<Self>) -> Pause {
        Pause(self.clone(), Instant::now())
    }
}

impl Drop for Pause {
    fn drop(&mut self) {
        self.0.0.lock().pause += self.1.elapsed();
    }
}

/// The bytes that have come, and why any came whole.
fn cost_of(hold: &Hold, supply: &Supply) -> (u64, Option<String>) {
    match supply {
        Supply::Whole(whole) => (hold.bound.own_plan().bytes(), Some(whole.reason.clone())),
        Supply::Patches(patches) => {
            let is_whole =
                |patch: &Patch| matches!(patch, Patch::Whole(_)) && patch.bytes() > TINY_PIECE_BYTES;
            let reason = patches.set.pieces.iter().any(is_whole).then(|| SOME_PIECES_DENSE.to_owned());
            (patches.set.pieces.iter().map(Patch::bytes).sum(), reason)
        }
    }
}
