//! The overtaken bids whose versions retention has deleted while they waited for a rack.
//!
//! Such an *orphan* can't be fulfilled, and its version isn't acknowledged while it lasts. It ends like any bid, when a later
//! call decides on the pin. It *fails* if no later bid is left to do that, and its version is then lost.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::{RangeBounds, RangeInclusive},
};

use serde::{Deserialize, Serialize};

use super::bids::Turn;
use reshard_wire::PublishId;

/// How many a pin keeps apart. A trainer may pin every step of a long outage, so the oldest are then merged.
const KEPT_APART: usize = 256;

/// One bid, or several that were merged. Those stand for every deleted version between them, with the last of their turns.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Orphan {
    first: u64,
    last: u64,
    turn: Turn,
    /// The last publish that has made one of its versions.
    pub publish: PublishId,
}

impl Orphan {
    pub fn numbers(&self) -> RangeInclusive<u64> {
        self.first..=self.last
    }

    fn absorb(&mut self, other: Self) {
        (self.first, self.last) = (self.first.min(other.first), self.last.max(other.last));
        (self.turn, self.publish) = (self.turn.max(other.turn), self.publish.max(other.publish));
    }
}

/// By pin, in the order of their deletion. No list is empty.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Orphans {
    by_pin: BTreeMap<String, VecDeque<Orphan>>,
}

impl Orphans {
    pub fn is_empty(&self) -> bool {
        self.by_pin.is_empty()
    }

    /// The oldest version that has one.
    pub fn first(&self) -> Option<u64> {
        self.by_pin.values().flatten().map(|it| it.first).min()
    }

    /// Whether this deleted version may have one.
    pub fn cover(&self, number: u64) -> bool {
        self.by_pin.values().flatten().any(|it| it.numbers().contains(&number))
    }

    pub fn add(&mut self, pin: &str, turn: Turn, number: u64, publish: PublishId) {
        let orphans = self.by_pin.entry(pin.to_owned()).or_default();
        orphans.push_back(Orphan { first: number, last: number, turn, publish });
        if orphans.len() > KEPT_APART {
            let oldest = orphans.pop_front().expect("not empty");
            orphans[0].absorb(oldest);
        }
    }

    /// Ends those of these turns.
    pub fn cancel(&mut self, pin: &str, turns: &impl RangeBounds<Turn>) {
        let Some(orphans) = self.by_pin.get_mut(pin) else { return };
        orphans.retain(|it| !turns.contains(&it.turn));
        if orphans.is_empty() {
            self.by_pin.remove(pin);
        }
    }

    /// Takes out those that come after their pin's last bid, and returns them with their pins.
    pub fn take_failed(&mut self, last_bid: impl Fn(&str) -> Option<Turn>) -> Vec<(String, Orphan)> {
        let mut failed = Vec::new();
        self.by_pin.retain(|pin, orphans| {
            let last = last_bid(pin);
            let has_failed = |it: &Orphan| last <= Some(it.turn);
            failed.extend(orphans.iter().copied().filter(has_failed).map(|it| (pin.clone(), it)));
            orphans.retain(|it| !has_failed(it));
            !orphans.is_empty()
        });
        failed
    }
}
