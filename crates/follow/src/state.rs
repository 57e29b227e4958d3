//! What a follower knows, and what follows from that. Nothing here waits or does I/O.

use std::time::Duration;

use reshard_base::timing::{ENGINE_PATIENCE, TURN_LEASE, WITHDRAWN_SERVES, WITHDRAWN_SERVES_AT_MOST};
use reshard_wire::message::{History, ReplicaProgress, RolloutOrder};
use serde::Serialize;
use tokio::time::Instant;

use crate::{Options, engine::Sighting, lag::Lag};

/// How a replica is doing.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Status {
    /// The version that it serves.
    pub version: Option<u64>,
    /// The newest version, or the pin's, as the cluster last said.
    pub wanted: Option<u64>,
    /// How many versions, or moves of the pin, it has missed.
    pub behind: usize,
    /// Whether it has a version, and isn't too far behind.
    pub ready: bool,
    /// What keeps it from following.
    pub error: Option<String>,
    /// What its last update cost.
    pub last_update: Option<Update>,
}

/// What one version has cost a replica.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Update {
    /// Its number.
    pub version: u64,
    /// What all ranks pulled.
    pub received_bytes: u64,
    /// How long staging took, while the engine served.
    pub stage_s: f64,
    /// How long it then waited for its turn.
    pub queued_s: f64,
    /// How long the engine took to load it and reset its caches, with any wait for running requests to finish.
    pub pause_s: f64,
    /// The tokens of running requests whose KV cache it dropped, and computes again after the pause.
    pub recomputed_tokens: u64,
}

/// What a follower tells its engine of the replica's version.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Verdict {
    /// It has yet to hear from the cluster or the engine, so the replica stays as ready as it is.
    Unknown,
    Fresh,
    /// The replica is unready while it has this version.
    Stale(u64),
}

/// The version in the engine.
#[derive(Clone, Copy)]
struct Served {
    number: u64,
    time_ms: Option<u64>,
    /// Whether this follower has loaded it, or the catalog has vouched for it. Any other may be another cluster's.
    is_ours: bool,
    /// When the follower learned that it was removed or lost, or is another cluster's.
    withdrawn_at: Option<Instant>,
    /// Whether that is too long ago for the replica to be ready.
    is_overdue: bool,
    /// Whether the engine is unready with it, perhaps by an earlier follower's word.
    is_marked_stale: bool,
}

#[derive(Default)]
pub struct State {
    is_pinned: bool,
    takes_turns: bool,
    max_behind: usize,
    served: Option<Served>,
    /// Present once the cluster has answered.
    lag: Option<Lag>,
    pub failed: Option<u64>,
    /// The version that it is bringing the replica to.
    pub updating_to: Option<u64>,
    /// Present while the replica wants a turn or uses one.
    pub attempt: Option<u64>,
    attempts: u64,
    pub order: RolloutOrder,
    /// When the report was made that `order` answers. The leader's lease began no sooner.
    pub ordered_at: Option<Instant>,
    /// When the last load ended. What the ranks said before that is out of date.
    loaded_at: Option<Instant>,
    /// While a load's answer is awaited, only that answer moves the version, since it also brings `last_update`.
    pub is_applying: bool,
    last_update: Option<Update>,
    engine_answers: bool,
    /// Whether the ranks have been silent for too long to keep a turn.
    is_stalled: bool,
    /// A reading of the engine's clock, and a moment by which it had been made.
    engine_clock: Option<(u64, Instant)>,
    pub engine_error: Option<String>,
    pub cluster_error: Option<String>,
    pub update_error: Option<String>,
}

impl State {
    pub fn new(options: &Options) -> Self {
        let (is_pinned, takes_turns) = (options.pin.is_some(), options.max_paused.is_some());
        Self { is_pinned, takes_turns, max_behind: options.max_behind, ..Default::default() }
    }

    pub fn note_history(&mut self, history: History, now: Instant) {
        self.lag.get_or_insert_with(|| Lag::new(self.is_pinned)).note(history);
        self.cluster_error = None;
        self.recognise();
        self.time_withdrawal(now);
    }

    /// Takes in the answer to a call that was made at `asked_at`.
    pub fn note_sighting(&mut self, sighting: Result<Sighting, String>, asked_at: Instant, now: Instant) {
        let sighting = sighting.and_then(|it| match it.is_hung {
            true => Err(format!("the engine's ranks haven't answered for {} s", it.silent_ms / 10_000 * 10)),
            false => Ok(it),
        });
        self.engine_error = sighting.as_ref().err().cloned();
        let Ok(it) = sighting else {
            (self.engine_answers, self.served) = (false, None);
            return;
        };
        self.is_stalled = Duration::from_millis(it.silent_ms) >= ENGINE_PATIENCE;
        self.engine_clock = Some((it.clock_ms, now));
        let seen_at = it.age_ms.and_then(|age| asked_at.checked_sub(Duration::from_millis(age)));
        if seen_at.is_some() && seen_at >= self.loaded_at && !self.is_applying {
            self.engine_answers = true;
            self.serve(it.version, it.time_ms);
            self.served.iter_mut().for_each(|served| served.is_marked_stale = it.stale == it.version);
        }
        self.recognise();
        self.time_withdrawal(now);
    }

    pub fn note_load(&mut self, update: Update, time_ms: u64, now: Instant) {
        self.serve(Some(update.version), Some(time_ms));
        self.served.iter_mut().for_each(|served| served.is_ours = true);
        (self.last_update, self.loaded_at, self.is_stalled) = (Some(update), Some(now), false);
    }

    fn serve(&mut self, number: Option<u64>, time_ms: Option<u64>) {
        if self.served.is_none_or(|it| (Some(it.number), it.time_ms) != (number, time_ms)) {
            self.served = number.map(|number| Served {
                number,
                time_ms,
                is_ours: false,
                withdrawn_at: None,
                is_overdue: false,
                is_marked_stale: false,
            });
        }
    }

    fn recognise(&mut self) {
        if let (Some(lag), Some(it)) = (&self.lag, &mut self.served) {
            it.is_ours |= lag.vouches_for(it.number, it.time_ms);
        }
    }

    /// One `rm` must not take a whole fleet out, so a replica gets time to load another version, unless it is already unready.
    fn time_withdrawal(&mut self, now: Instant) {
        let is_on_its_way = self.target().is_some() && self.failed != self.target();
        let grace = if is_on_its_way { WITHDRAWN_SERVES_AT_MOST } else { WITHDRAWN_SERVES };
        let is_withdrawn = self.is_withdrawn();
        let Some(it) = &mut self.served else { return };
        it.withdrawn_at = is_withdrawn.then(|| it.withdrawn_at.unwrap_or(now));
        it.is_overdue =
            it.withdrawn_at.is_some_and(|at| it.is_overdue || it.is_marked_stale || now >= at + grace);
    }

    pub fn version(&self) -> Option<u64> {
        self.served.map(|it| it.number)
    }

    /// Whether the replica's version was removed or lost, or isn't known to be this cluster's.
    pub fn is_withdrawn(&self) -> bool {
        let known = self.lag.as_ref().zip(self.served);
        known.is_some_and(|(lag, it)| !it.is_ours || lag.is_withdrawn(it.number, it.time_ms))
    }

    /// Only a pin, or the end of its own version, takes a replica back to an older one.
    fn is_news(&self, version: u64) -> bool {
        let has = self.version().filter(|_| !self.is_withdrawn());
        has.is_none_or(|has| if self.is_pinned { version != has } else { version > has })
    }

    pub fn wanted(&self) -> Option<u64> {
        self.lag.as_ref()?.wanted()
    }

    /// The version to load next.
    pub fn target(&self) -> Option<u64> {
        let version = if self.takes_turns { self.order.version } else { self.wanted() };
        version.filter(|version| self.engine_answers && self.is_news(*version))
    }

    /// Why a version that is staged must not be loaded any more.
    pub fn objection(&self, version: u64) -> Option<&'static str> {
        let is_detour = !self.is_pinned && Some(version) < self.version() && Some(version) < self.wanted();
        let is_needless =
            is_detour || !self.is_news(version) || self.wanted().is_some_and(|wanted| !self.is_news(wanted));
        self.lag.as_ref()?.objection(version).or(is_needless.then_some("the replica no longer needs it"))
    }

    /// What a rollout is told. It neither waits for a replica whose ranks are silent, nor lets it keep a turn.
    pub fn progress(&self) -> ReplicaProgress {
        match self.is_stalled {
            true => ReplicaProgress::default(),
            false => ReplicaProgress { version: self.version(), failed: self.failed, attempt: self.attempt },
        }
    }

    pub fn ask_for_a_turn(&mut self) {
        self.attempts += 1;
        self.attempt = Some(self.attempts);
    }

    /// The earliest that the leader may give this replica's turn to another.
    fn turn_ends(&self) -> Option<Instant> {
        let ordered_at =
            self.ordered_at.filter(|_| self.attempt.is_some() && self.order.turn == self.attempt)?;
        Some(ordered_at + TURN_LEASE)
    }

    /// Whether the replica has a turn, with time left to renew it.
    pub fn may_start(&self, now: Instant) -> bool {
        !self.is_stalled && self.turn_ends().is_some_and(|end| now + TURN_LEASE / 2 < end)
    }

    /// The leader believes a follower that claims a turn, so one that may have run out unused is asked for anew.
    pub fn give_up_a_lapsed_turn(&mut self, now: Instant) {
        if self.turn_ends().is_some() && !self.may_start(now) && !self.is_applying {
            self.ask_for_a_turn();
        }
    }

    /// The end of the turn on the engine's clock, or a little before.
    pub fn start_by_ms(&self) -> Option<u64> {
        let (end, (clock_ms, read_by)) = self.turn_ends().zip(self.engine_clock)?;
        Some(clock_ms.saturating_add(end.saturating_duration_since(read_by).as_millis() as u64))
    }

    fn behind(&self) -> usize {
        self.lag.as_ref().zip(self.version()).map_or(0, |(lag, version)| lag.missed(version))
    }

    pub fn verdict(&self) -> Verdict {
        match self.served {
            _ if self.lag.is_none() || !self.engine_answers => Verdict::Unknown,
            Some(it) if it.is_overdue || self.behind() > self.max_behind => Verdict::Stale(it.number),
            _ => Verdict::Fresh,
        }
    }

    /// Whether the replica is ready with this version of this cluster. Without a pin, a later one will do.
    pub fn has_reached(&self, version: Option<u64>) -> bool {
        let is_confirmed = self.lag.is_some() && !self.is_withdrawn();
        is_confirmed && self.status().ready && version.is_none_or(|version| !self.is_news(version))
    }

    pub fn status(&self) -> Status {
        let update_error = self.update_error.as_ref().filter(|_| self.target().is_some());
        let withdrawal = |number| format!("version {number} was removed or lost, or is another cluster's");
        let error = self.engine_error.as_ref().or(self.cluster_error.as_ref()).or(update_error).cloned();
        Status {
            version: self.version(),
            wanted: self.wanted(),
            behind: self.behind(),
            ready: self
                .served
                .is_some_and(|it| !it.is_marked_stale && self.verdict() != Verdict::Stale(it.number)),
            error: error.or_else(|| self.version().filter(|_| self.is_withdrawn()).map(withdrawal)),
            last_update: self.last_update,
        }
    }
}

#[cfg(test)]
mod tests;
