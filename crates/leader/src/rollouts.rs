//! Rolling updates: which version a set of followers loads, and whose turn it is to pause. See `journal/following.md`.
//!
//! A turn is a lease, and isn't logged. A new leader gives none until those that have one have had time to say so.

use std::{collections::BTreeMap, sync::Arc};

use reshard_base::{
    Error, Result,
    timing::{FOLLOWER_REPORTS_EVERY, ROLLOUT_WAITS, TURN_LEASE, TURNS_CLAIMED_WITHIN},
};

use super::{Call, Step};
use reshard_wire::{
    Selector, Time,
    limits::{check_name, check_pin},
    message::{CatalogResponse, FollowerReport, RolloutOrder},
};

/// The most followers that take turns with each other.
const MAX_FOLLOWERS: usize = 4096;

/// The model, the pin and the site.
type RolloutKey = (String, Option<String>, Option<Arc<str>>);

#[derive(Debug)]
pub(super) struct Rollouts {
    gives_turns_from: Time,
    all: BTreeMap<RolloutKey, Rollout>,
}

#[derive(Debug, Default)]
struct Rollout {
    version: Option<u64>,
    /// When that version was chosen, or a replica that loads it last wanted a turn.
    moved_at: Time,
    followers: BTreeMap<u64, Follower>,
}

#[derive(Debug)]
struct Follower {
    report: FollowerReport,
    heard_at: Time,
    /// When its attempt first asked for a turn.
    queued_at: Time,
    has_turn: bool,
    call: Option<Call>,
}

impl Rollouts {
    pub fn new(now: Time) -> Self {
        Self { gives_turns_from: now + TURNS_CLAIMED_WITHIN, all: BTreeMap::new() }
    }

    /// Takes a report, once a quorum has confirmed that no other leader gives turns.
    pub fn hear(&mut self, step: &mut Step, call: Call, report: FollowerReport) {
        if let Err(error) = self.take(step, call, report) {
            step.reply(call, Err(error));
        }
    }

    fn take(&mut self, step: &mut Step, call: Call, report: FollowerReport) -> Result<()> {
        check_name("model", &report.model)?;
        report.pin.as_deref().map_or(Ok(()), check_pin)?;
        report.site.as_deref().map_or(Ok(()), |site| check_name("site", site))?;
        let key = (report.model.clone(), report.pin.clone(), report.site.clone());
        let rollout = self.all.entry(key.clone()).or_default();
        rollout.note(step, call, report)?;
        rollout.settle(step, &key, self.gives_turns_from);
        Ok(())
    }

    pub fn tick(&mut self, step: &mut Step) {
        self.all.retain(|key, rollout| {
            rollout.followers.retain(|_, it| it.call.is_some() || step.now < it.heard_at + TURN_LEASE);
            rollout.settle(step, key, self.gives_turns_from);
            !rollout.followers.is_empty()
        });
    }
}

impl Rollout {
    fn note(&mut self, step: &mut Step, call: Call, report: FollowerReport) -> Result<()> {
        let attempt = report.replica.attempt;
        let (mut has_turn, mut queued_at) = (attempt.is_some() && report.heard.turn == attempt, step.now);
        match self.followers.get(&report.follower) {
            Some(last) if last.report.sequence > report.sequence => {
                return Err(Error::conflict("a later report of this follower has come first"));
            }
            Some(last) => {
                if let Some(call) = last.call {
                    step.reply(call, Ok(CatalogResponse::Rollout(last.report.heard)));
                }
                if last.report.replica.attempt == attempt {
                    (has_turn, queued_at) = (has_turn || last.has_turn, last.queued_at);
                }
            }
            None if self.followers.len() >= MAX_FOLLOWERS => {
                return Err(Error::full(format!("at most {MAX_FOLLOWERS} followers can share one limit")));
            }
            None => {}
        }
        let follower = Follower { report, heard_at: step.now, queued_at, has_turn, call: Some(call) };
        self.followers.insert(follower.report.follower, follower);
        Ok(())
    }

    fn settle(&mut self, step: &mut Step, (model, pin, _): &RolloutKey, gives_turns_from: Time) {
        self.choose_version(step, model, pin.as_ref());
        if step.now >= gives_turns_from {
            self.give_turns();
        }
        for follower in self.followers.values_mut() {
            let turn = follower.report.replica.attempt.filter(|_| follower.has_turn);
            let order = RolloutOrder { version: self.version, turn };
            let is_due =
                order != follower.report.heard || step.now >= follower.heard_at + FOLLOWER_REPORTS_EVERY;
            if let Some(call) = follower.call.take_if(|_| is_due) {
                step.reply(call, Ok(CatalogResponse::Rollout(order)));
            }
        }
    }

    /// Keeps the version while a replica that serves is on its way to it. One that has none yet, has failed, or is far
    /// slower than the others holds nobody up. A pin that moves back ends the rollout.
    fn choose_version(&mut self, step: &Step, model: &str, pin: Option<&String>) {
        let resolve = |selector| step.catalog.models.get(model)?.resolve(&selector).ok();
        let next = resolve(pin.cloned().map_or(Selector::After(0), Selector::Pin));
        if let Some(version) =
            self.version.filter(|it| Some(*it) <= next).and_then(|number| resolve(Selector::Number(number)))
        {
            // Without a pin, a replica that has a later version may keep that.
            let lacks_it = |has: u64| if pin.is_some() { has != version } else { has < version };
            let replicas = self.followers.values().map(|follower| follower.report.replica);
            let mut awaited =
                replicas.filter(|it| it.version.is_some_and(lacks_it) && it.failed != Some(version));
            if awaited.clone().any(|replica| replica.attempt.is_some()) {
                self.moved_at = step.now;
            }
            if awaited.next().is_some() && step.now < self.moved_at + ROLLOUT_WAITS {
                return;
            }
        }
        if next != self.version {
            (self.version, self.moved_at) = (next, step.now);
        }
    }

    /// First come, first served.
    fn give_turns(&mut self) {
        let limit = self.followers.values().map(|it| it.report.limit.get() as usize).min().unwrap_or(0);
        for _ in self.followers.values().filter(|it| it.has_turn).count()..limit {
            let waits = |it: &&mut Follower| !it.has_turn && it.report.replica.attempt.is_some();
            match self.followers.values_mut().filter(waits).min_by_key(|it| it.queued_at) {
                Some(first) => first.has_turn = true,
                None => return,
            }
        }
    }
}
