//! The leases of holds.

use std::collections::BTreeMap;

use reshard_base::{Error, Result};

use super::{Call, Pending, Step};
use crate::{
    HoldId, Time,
    catalog::{Command, Outcome},
    limits::HOLD_LEASE,
    message::CatalogResponse,
};

#[derive(Debug, Default)]
pub(super) struct Holds {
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

    pub fn renew(&mut self, step: &Step, holds: &[HoldId]) {
        let known = holds.iter().filter(|hold| step.catalog.holds.contains_key(hold));
        self.renewed.extend(known.map(|hold| (*hold, step.now)));
    }

    pub fn tick(&mut self, step: &mut Step) {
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
