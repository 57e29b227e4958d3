//! One source as a scheduler sees it: what waits for it, and how fast it has been.

use std::{collections::BTreeSet, time::Duration};

use reshard_wire::{Time, message::Tier};

/// A delivery counts a third as much after the source has been busy for this long.
const MEMORY: Duration = Duration::from_secs(1);

pub(super) type SourceId = usize;

/// A parcel's place in a queue. Those that other hosts wait for come first, and the rest as they were located.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Ticket {
    pub can_wait: bool,
    pub number: u32,
    pub parcel: u32,
}

#[derive(Debug)]
pub(super) struct Source {
    pub tier: Tier,
    pub address: String,
    /// Whether it is a store at another site.
    pub is_far: bool,
    pub queue: BTreeSet<Ticket>,
    pub requests: usize,
    /// The weight of the parcels in its queue, and of those that it has been asked for and hasn't delivered.
    pub queued: u64,
    pub flying: u64,
    /// The weight of the parcels for which it is the first choice, and of all that it has delivered.
    pub assigned: u64,
    total: u64,
    first_asked: Option<Time>,
    /// When it last got a request while it had none.
    busy_since: Time,
    /// It has failed or been left, and is tried last until then.
    pub shunned_until: Time,
    /// It is offered no optional work until then.
    pub declines_until: Time,
    /// The weight that it has lately delivered, and the seconds that this took.
    delivered: f64,
    took: f64,
    /// When it last delivered, or got a request while it had none. `None` if it has never been asked.
    heard: Option<Time>,
}

impl Source {
    pub fn new(tier: Tier, address: String) -> Self {
        Self {
            tier,
            address,
            is_far: false,
            queue: BTreeSet::new(),
            requests: 0,
            queued: 0,
            flying: 0,
            assigned: 0,
            total: 0,
            first_asked: None,
            busy_since: Time::ZERO,
            shunned_until: Time::ZERO,
            declines_until: Time::ZERO,
            delivered: 0.0,
            took: 0.0,
            heard: None,
        }
    }

    pub fn since_first_asked(&self, now: Time) -> Duration {
        self.first_asked.map_or(Duration::ZERO, |first| now.saturating_sub(first))
    }

    pub fn busy_for(&self, now: Time) -> Duration {
        if self.requests == 0 { Duration::ZERO } else { now.saturating_sub(self.busy_since) }
    }

    /// How much of what it was assigned it has delivered itself.
    pub fn share_delivered(&self) -> f64 {
        if self.assigned == 0 { 1.0 } else { self.total as f64 / self.assigned as f64 }
    }

    /// How much of what it was assigned no longer waits for it.
    pub fn share_settled(&self) -> f64 {
        1.0 - ((self.queued + self.flying) as f64 / self.assigned.max(1) as f64).min(1.0)
    }

    pub fn note_asked(&mut self, now: Time) {
        self.first_asked.get_or_insert(now);
        if self.requests == 0 {
            (self.heard, self.busy_since) = (Some(now), now);
        }
        self.requests += 1;
    }

    pub fn note_delivered(&mut self, now: Time, weight: u64) {
        let took = self.silence(now).as_secs_f64();
        let kept = (-took / MEMORY.as_secs_f64()).exp();
        (self.delivered, self.took) = (self.delivered * kept + weight as f64, self.took * kept + took);
        (self.heard, self.total) = (Some(now), self.total + weight);
    }

    /// The time that it took in vain counts against it when it is next compared with others.
    pub fn note_ended(&mut self, now: Time) {
        if self.requests == 1 {
            self.took += self.silence(now).as_secs_f64();
        }
        self.requests -= 1;
    }

    /// How long it has had a request and delivered nothing.
    pub fn silence(&self, now: Time) -> Duration {
        self.heard.filter(|_| self.requests > 0).map_or(Duration::ZERO, |heard| now.saturating_sub(heard))
    }

    /// The seconds that it would take for all that it has, and `more` weight. It is `None` if nothing tells.
    ///
    /// It is hopeful, since it supposes that one request is about to be answered. But a source that has been silent
    /// for some time is expected to stay so for as long again.
    pub fn needs(&self, now: Time, more: u64) -> Option<f64> {
        let silence = self.silence(now).as_secs_f64();
        let delivered = self.delivered + self.flying as f64 / self.requests.max(1) as f64;
        let outstanding = (self.queued + self.flying + more) as f64;
        (self.delivered > 0.0 || silence > 0.0 && delivered > 0.0)
            .then(|| (outstanding * (self.took + silence) / delivered).max(silence))
    }
}
