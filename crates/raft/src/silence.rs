//! Decides when a leader has been silent for too long. The limit follows how slow the group has
//! lately been, so a healthy group fails over in about a second and a starved one keeps its leader.
//! [`crate::limping`] cuts it short if only the leader is slow.

use std::time::Duration;

use parking_lot::Mutex;
use reshard_base::timing::{RAFT_LEADER_OUTWAITS, RAFT_MAX_SILENCE, RAFT_MIN_SILENCE};

/// Silence is counted in ticks, not read from a clock, so little of it passes while this process is
/// starved or paused and can't have heard anything.
pub(crate) const TICK: Duration = Duration::from_millis(50);
const MIN_PATIENCE_TICKS: u32 = ticks(RAFT_MIN_SILENCE);
const MAX_PATIENCE_TICKS: u32 = ticks(RAFT_MAX_SILENCE);
/// Patience is at least this many times the last gap between two messages.
const GAP_FACTOR: u32 = 4;
/// A prompt message takes one part in this many off the patience.
const DECAY: u32 = 32;
/// The spread of campaigns among voters that are known to answer each other promptly.
const PROMPT_SPREAD: Duration = Duration::from_millis(150);
const LEADER_EXTRA_TICKS: u32 = ticks(RAFT_LEADER_OUTWAITS);

const fn ticks(duration: Duration) -> u32 {
    (duration.as_millis() / TICK.as_millis()) as u32
}

struct Count {
    patience: u32,
    /// Ticks until this voter gives up on the leader or the candidate that it last heard of.
    left: u32,
    /// Ticks since the present leader was last heard, if it has been.
    gap: Option<u32>,
    /// Messages that are being handled. A leader sends no more until they are answered.
    handling: u32,
    /// Whether the leader is much slower than the other voters.
    leader_limps: bool,
}

impl Count {
    fn wait_for_candidate(&mut self, factor: u32) {
        // What a leader that limps has taught this voter says nothing of the group.
        self.patience = if self.leader_limps {
            MIN_PATIENCE_TICKS
        } else {
            (self.patience * factor).min(MAX_PATIENCE_TICKS)
        };
        (self.left, self.gap, self.leader_limps) = (self.patience, None, false);
    }
}

/// How long this voter has been without a working leader, which may be itself.
pub(crate) struct Silence(Mutex<Count>);

impl Default for Silence {
    fn default() -> Self {
        Self(Mutex::new(Count {
            patience: MIN_PATIENCE_TICKS,
            left: 0,
            gap: None,
            handling: 0,
            leader_limps: false,
        }))
    }
}

impl Silence {
    pub fn leader_works(&self) -> bool {
        self.0.lock().left > 0
    }

    pub fn wants_election(&self) -> bool {
        let count = self.0.lock();
        count.left == 0 || count.leader_limps
    }

    /// How long the present leader has been silent, if it has been heard at all.
    pub fn gap(&self) -> Option<Duration> {
        self.0.lock().gap.map(|ticks| TICK * ticks)
    }

    /// A verdict that comes after an election has begun is about the leader before.
    pub fn set_leader_limps(&self, limps: bool) {
        let mut count = self.0.lock();
        count.leader_limps = limps && count.gap.is_some();
    }

    /// The longest wait before a campaign. Voters draw theirs at random, so that they seldom collide.
    pub fn spread(&self) -> Duration {
        let count = self.0.lock();
        if count.leader_limps { PROMPT_SPREAD } else { TICK * count.patience / 2 }
    }

    /// Waits for no leader or candidate any longer.
    pub fn give_up(&self) {
        let mut count = self.0.lock();
        (count.left, count.gap, count.leader_limps) = (0, None, false);
    }

    /// A leader's count never stops. What it handles is from its successor, and never ends if its disk hangs.
    pub fn tick(&self, is_leader: bool) {
        let mut count = self.0.lock();
        if count.handling == 0 || is_leader {
            count.left = count.left.saturating_sub(1);
            count.gap = count.gap.map(|gap| gap.saturating_add(1));
        }
    }

    pub fn heard_leader(&self) {
        self.heard(0);
    }

    pub fn heard_quorum(&self) {
        self.heard(LEADER_EXTRA_TICKS);
    }

    fn heard(&self, extra_ticks: u32) {
        let mut count = self.0.lock();
        // A gap that no patience would cover was an outage, and says nothing about speed.
        if let Some(gap @ 1..MAX_PATIENCE_TICKS) = count.gap.replace(0) {
            let decayed = count.patience - count.patience.div_ceil(DECAY);
            count.patience = decayed.max(gap * GAP_FACTOR).clamp(MIN_PATIENCE_TICKS, MAX_PATIENCE_TICKS);
        }
        count.left = count.patience + extra_ticks;
    }

    pub fn wait_for_candidate(&self) {
        self.0.lock().wait_for_candidate(1);
    }

    /// Doubles the patience, in case the election before failed for lack of time.
    pub fn election_began(&self) {
        self.0.lock().wait_for_candidate(2);
    }

    /// Stops a follower's count while `work` runs.
    pub async fn during<T>(&self, work: impl Future<Output = T>) -> T {
        struct Resume<'a>(&'a Silence);
        impl Drop for Resume<'_> {
            fn drop(&mut self) {
                self.0.0.lock().handling -= 1;
            }
        }
        self.0.lock().handling += 1;
        let _resume = Resume(self);
        work.await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn hear_after(silence: &Silence, ticks: u32) {
        (0..ticks).for_each(|_| silence.tick(false));
        silence.heard_leader();
    }

    #[test]
    fn patience_grows_with_slow_messages_and_returns_with_prompt_ones() {
        let silence = Silence::default();
        let left = || silence.0.lock().left;
        hear_after(&silence, 100);
        assert_eq!(left(), MIN_PATIENCE_TICKS);
        hear_after(&silence, 20);
        assert_eq!(left(), 20 * GAP_FACTOR);
        (0..60).for_each(|_| hear_after(&silence, 2));
        assert_eq!(left(), MIN_PATIENCE_TICKS);
        hear_after(&silence, MAX_PATIENCE_TICKS);
        assert_eq!(left(), MIN_PATIENCE_TICKS);
    }
}
