//! The leases of holds.

use std::{collections::BTreeMap, time::Duration};

use reshard_base::{Error, Result, timing::HOLD_LEASE};

use super::{Call, Pending, Step};
use crate::{
    HoldId, Time,
    catalog::{Command, Outcome},
    message::CatalogResponse,
};

/// While this many holds remain, releases wait for each other, so that a crowd shares a few log entries.
const CROWD: usize = 8;
/// How long releases gather into one entry.
const RELEASES_GATHER_FOR: Duration = Duration::from_millis(200);

#[derive(Debug, Default)]
pub(super) struct Holds {
    releasing: Vec<(Call, HoldId)>,
    gathering_since: Time,
    /// When each hold was last renewed. One that this leader hasn't seen yet gets a full lease.
    renewed: BTreeMap<HoldId, Time>,
}

impl Holds {
    pub fn held(&mut self, step: &mut Step, call: Call, id: HoldId, outcome: Result<Outcome>) {
        self.renew(step, &[id]);
        let resolved = outcome.and_then(|_| {
            let hold =
                step.catalog.holds.get(&id).ok_or_else(|| Error::unavailable("the hold has just ended"))?;
            step.catalog.describe(&hold.model, hold.version)
        });
        step.reply(call, resolved.map(CatalogResponse::Resolved));
    }

    /// Returns the holds that the catalog doesn't have, so that their holders take them again.
    pub fn renew(&mut self, step: &Step, holds: &[HoldId]) -> Vec<HoldId> {
        let (known, lapsed): (Vec<HoldId>, _) =
            holds.iter().partition(|hold| step.catalog.holds.contains_key(hold));
        self.renewed.extend(known.into_iter().map(|hold| (hold, step.now)));
        lapsed
    }

    pub fn release(&mut self, step: &mut Step, call: Call, hold: HoldId) {
        if self.releasing.is_empty() {
            self.gathering_since = step.now;
        }
        self.releasing.push((call, hold));
        self.propose_releases(step);
    }

    fn propose_releases(&mut self, step: &mut Step) {
        if step.catalog.holds.len() < self.releasing.len() + CROWD
            || step.now >= self.gathering_since + RELEASES_GATHER_FOR
        {
            for (call, hold) in std::mem::take(&mut self.releasing) {
                step.propose(Pending::Reply(call), Command::Release(vec![hold]));
            }
        }
    }

    pub fn tick(&mut self, step: &mut Step) {
        self.propose_releases(step);
        self.renewed.retain(|hold, _| step.catalog.holds.contains_key(hold));
        let mut expired = Vec::new();
        for hold in step.catalog.holds.keys() {
            let renewed = self.renewed.entry(*hold).or_insert(step.now);
            if step.now > *renewed + HOLD_LEASE {
                // So that it isn't proposed again on every tick.
                *renewed = step.now;
                expired.push(*hold);
            }
        }
        if !expired.is_empty() {
            step.propose(Pending::Nothing, Command::Release(expired));
        }
    }
}
