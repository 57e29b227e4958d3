//! Drawing faults from the seed, within what the promises cover.

use std::time::{Duration, Instant};

use clap::ValueEnum;
use reshard_base::{Error, Result};

use super::testbed::Testbed;
use crate::record::FaultKind::{self, *};

const MAX_OVERLAPPING: usize = 4;
/// Long faults outlast the timers that give up on a store, and the lease of a hold.
const LONG_MS: std::ops::Range<u64> = 21_000..36_000;
const SHORT_MS: std::ops::Range<u64> = 100..5000;
const START_MS: std::ops::Range<u64> = 0..2500;
/// Among other faults, no drill starts with less time left than this.
const DRILL_NEEDS: Duration = Duration::from_secs(60);

pub struct Fault {
    pub kind: FaultKind,
    /// From the start of the round.
    pub starts: Duration,
    pub ends: Duration,
    /// Picks the targets.
    pub seed: u64,
}

/// Faults that overlap.
pub struct Round {
    pub faults: Vec<Fault>,
    /// Three voters can't lose a log while another of them is still recovering from a restart.
    pub recover_first: bool,
    /// Otherwise the next round hits a cluster that is still recovering.
    pub then_recover: bool,
}

pub struct Planner {
    random: fastrand::Rng,
    kinds: Vec<FaultKind>,
    /// Kinds are dealt like cards, so that even a short run has many of them.
    deck: Vec<FaultKind>,
    drills: Vec<FaultKind>,
    drill_deck: Vec<FaultKind>,
    /// Drills get half of the time since the run began.
    drilled: Duration,
    began: Instant,
    voters: usize,
}

fn destroys(kind: FaultKind) -> bool {
    matches!(kind, Wipe | RollBack | FlipExtents | FlipLog)
}

fn may_lose_log(kind: FaultKind) -> bool {
    matches!(kind, Wipe | RollBack | FlipLog)
}

fn restarts(kind: FaultKind) -> bool {
    matches!(kind, Kill | KillRack | Stop | FillDisk | PowerCut | PowerCutAll)
}

impl Planner {
    pub fn new(seed: u64, wanted: &[FaultKind], bed: &Testbed) -> Result<Self> {
        let mut kinds = if wanted.is_empty() { FaultKind::value_variants() } else { wanted }.to_vec();
        kinds.retain(|kind| !bed.skipped.contains_key(kind) && (bed.has_racks || !kind.needs_racks()));
        if let Some(kind) = wanted.iter().find(|kind| kind.needs_racks() && !bed.has_racks) {
            return Err(Error::invalid(format!("the fault {kind} needs --racks")));
        }
        kinds.retain(|kind| bed.has_sites || !kind.needs_sites());
        if let Some(kind) = wanted.iter().find(|kind| kind.needs_sites() && !bed.has_sites) {
            return Err(Error::invalid(format!("the fault {kind} needs --sites")));
        }
        if let Some((kind, why)) = wanted.iter().find_map(|kind| bed.skipped.get_key_value(kind)) {
            return Err(Error::invalid(format!("this machine can't do the fault {kind}: {why}")));
        }
        let (drills, kinds) = kinds.into_iter().partition(|kind| kind.is_drill());
        Ok(Self {
            random: fastrand::Rng::with_seed(seed),
            kinds,
            deck: Vec::new(),
            drills,
            drill_deck: Vec::new(),
            drilled: Duration::ZERO,
            began: Instant::now(),
            voters: bed.voters,
        })
    }

    pub fn note_drill(&mut self, took: Duration) {
        self.drilled += took;
    }

    fn next_drill(&mut self, time_left: Duration) -> Option<Fault> {
        let is_due = time_left > DRILL_NEEDS && 2 * self.drilled < self.began.elapsed();
        if !is_due && !self.kinds.is_empty() {
            return None;
        }
        if self.drill_deck.is_empty() {
            self.drill_deck = self.drills.clone();
            self.random.shuffle(&mut self.drill_deck);
        }
        let kind = self.drill_deck.pop()?;
        Some(Fault { kind, starts: Duration::ZERO, ends: Duration::ZERO, seed: self.random.u64(..) })
    }

    /// No long fault is drawn that would outlast `time_left`.
    pub fn next_round(&mut self, time_left: Duration) -> Round {
        if let Some(drill) = self.next_drill(time_left) {
            return Round { faults: vec![drill], recover_first: true, then_recover: true };
        }
        let mut faults: Vec<Fault> = Vec::new();
        let is_long = self.random.u32(..12) == 0 && time_left > Duration::from_millis(LONG_MS.end);
        for _ in 0..self.random.usize(1..=MAX_OVERLAPPING) {
            if self.deck.is_empty() {
                self.deck = self.kinds.clone();
                self.random.shuffle(&mut self.deck);
            }
            let fits = |kind: &FaultKind| faults.iter().all(|fault| self.may_overlap(fault.kind, *kind));
            let Some(at) = self.deck.iter().position(fits) else { break };
            let [starts, short, long] = [START_MS, SHORT_MS, LONG_MS].map(|range| self.random.u64(range));
            let ends = starts + if is_long { long } else { short };
            let [starts, ends] = [starts, ends].map(Duration::from_millis);
            faults.push(Fault { kind: self.deck.remove(at), starts, ends, seed: self.random.u64(..) });
        }
        let then_recover = self.random.u32(..3) == 0 || faults.iter().any(|fault| destroys(fault.kind));
        let recover_first = self.voters == 3 && faults.iter().any(|fault| may_lose_log(fault.kind));
        Round { faults, recover_first, then_recover }
    }

    /// Two copies survive the loss of one. And with three voters, none can restart while one has no log.
    fn may_overlap(&self, first: FaultKind, second: FaultKind) -> bool {
        let excludes = |one: FaultKind, other: FaultKind| {
            (destroys(one) && destroys(other)) || (self.voters == 3 && may_lose_log(one) && restarts(other))
        };
        !excludes(first, second) && !excludes(second, first)
    }
}
