//! Pausing a child process, and taking part of its time, from any thread.

use std::{
    process::{Child, ExitStatus},
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use rustix::{
    process::{Pid, Signal, kill_process},
    time::{ClockId, clock_gettime},
};

/// A starved process runs and stands still in turn for this long, as a guest does whose host has twice too many.
const SLICE_NS: u64 = 10_000_000;
/// A process that limps stands still for this long at first, then for half as long again each time, up to the second.
const LIMP_STALLS: (Duration, Duration) = (Duration::from_millis(400), Duration::from_secs(2));
const LIMP_RUNS: Duration = Duration::from_millis(50);

/// How a process loses its time.
#[derive(Clone, Copy, Debug)]
enum Starving {
    Half,
    LimpingSince(Instant),
}

impl Starving {
    /// Whether it stands still now, and when to look again.
    fn now(self) -> (bool, Duration) {
        let now_ns = clock_gettime(ClockId::Monotonic).tv_nsec as u64;
        let stands = match self {
            Self::Half => (now_ns / SLICE_NS).is_multiple_of(2),
            Self::LimpingSince(since) => is_in_a_stall(since.elapsed()),
        };
        (stands, Duration::from_nanos(SLICE_NS - now_ns % SLICE_NS))
    }
}

fn is_in_a_stall(mut limped_for: Duration) -> bool {
    let (mut stall, longest) = LIMP_STALLS;
    while let Some(rest) = limped_for.checked_sub(stall + LIMP_RUNS) {
        (limped_for, stall) = (rest, longest.min(stall * 3 / 2));
    }
    limped_for < stall
}

/// The means to signal one child. They stay harmless after it has ended.
#[derive(Clone, Debug)]
pub struct Signals(Arc<Mutex<State>>);

#[derive(Debug)]
struct State {
    /// Absent once the child has been waited for, since its id may then belong to another process.
    pid: Option<Pid>,
    is_paused: bool,
    starving: Option<Starving>,
    has_starver: bool,
}

impl State {
    fn send(&self, signal: Signal) {
        // This can't fail for a child that has not been waited for.
        self.pid.inspect(|pid| _ = kill_process(*pid, signal));
    }
}

impl Signals {
    pub(crate) fn new(child: &Child) -> Self {
        let pid = Some(Pid::from_child(child));
        Self(Arc::new(Mutex::new(State { pid, is_paused: false, starving: None, has_starver: false })))
    }

    /// Runs `wait`, which may reap the child, while no signal is on its way.
    pub(crate) fn reap(&self, wait: impl FnOnce() -> Option<ExitStatus>) -> Option<ExitStatus> {
        let mut state = self.0.lock();
        wait().inspect(|_| state.pid = None)
    }

    /// Sends a signal. `STOP` pauses the process until `CONT`, starved or not.
    pub fn send(&self, signal: Signal) {
        let mut state = self.0.lock();
        state.is_paused = signal == Signal::STOP || (state.is_paused && signal != Signal::CONT);
        state.send(signal);
    }

    /// Lets the process run only half of the time, or undoes that. All starved processes stand still together.
    pub fn starve(&self, is_starved: bool) {
        self.set_starving(is_starved.then_some(Starving::Half));
    }

    /// Stops the process again and again, for ever longer, or undoes that.
    pub fn limp(&self, limps: bool) {
        self.set_starving(limps.then(|| Starving::LimpingSince(Instant::now())));
    }

    fn set_starving(&self, starving: Option<Starving>) {
        let mut state = self.0.lock();
        state.starving = starving;
        if starving.is_some() && !std::mem::replace(&mut state.has_starver, true) {
            let signals = self.clone();
            thread::spawn(move || signals.keep_starving());
        }
    }

    fn keep_starving(&self) {
        loop {
            let mut state = self.0.lock();
            let (stands, lasts) = state.starving.map(Starving::now).unwrap_or_default();
            if !state.is_paused {
                state.send(if stands { Signal::STOP } else { Signal::CONT });
            }
            if state.starving.is_none() || state.pid.is_none() {
                return state.has_starver = false;
            }
            drop(state);
            thread::sleep(lasts);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;
    use crate::{Process, command};

    #[test]
    fn the_stalls_of_a_limp_grow_to_their_bound() {
        let stands = |ms| is_in_a_stall(Duration::from_millis(ms));
        let runs_from = (1..8000).filter(|&ms| stands(ms - 1) && !stands(ms));
        assert_eq!(Vec::from_iter(runs_from), [400, 1050, 2000, 3400, 5450, 7500]);
    }

    #[test]
    fn a_starved_process_stops_and_runs_in_turn_and_a_pause_outlasts_that() {
        let folder = tempfile::tempdir().unwrap();
        let command = command(&["sleep".into(), "1000".into()]).unwrap();
        let process = Process::spawn("sleep".into(), command, &folder.path().join("log")).unwrap();
        let is_stopped = || {
            thread::sleep(Duration::from_millis(1));
            fs::read_to_string(format!("/proc/{}/stat", process.id())).unwrap().contains(") T ")
        };
        let becomes = |stopped: bool| assert!((0..30_000).any(|_| is_stopped() == stopped));
        let signals = process.signals();
        signals.starve(true);
        [true, false, true, false].into_iter().for_each(becomes);

        signals.send(Signal::STOP);
        signals.starve(false);
        becomes(true);
        assert!((0..100).all(|_| is_stopped()));
        signals.send(Signal::CONT);
        becomes(false);
        assert!((0..100).all(|_| !is_stopped()));
    }
}
