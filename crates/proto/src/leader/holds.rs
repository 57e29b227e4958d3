//! The leases of holds. `journal/lapsed-holds.md` has the reasons.
//!
//! A hold that isn't renewed for a whole lease is *silent*. Its holder may only be paused or cut off, so silence alone
//! doesn't end it. One of these does:
//!
//! | What the leader sees | What it shows |
//! |---|---|
//! | The holder's lifeline is closed from the other end. | The kernel has closed it, since the process has ended. |
//! | The holder renews other holds, and leaves this one out. | Its release was lost, or a node has restarted. |
//! | A store that has the version is short of room. | Keeping the version would soon stop training. |
//! | An hour has passed, or an operator says so. | |

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use reshard_base::{
    Error, Result, Scope,
    timing::{HOLD_LEASE, HOLD_TAKEN_OVER_WITHIN, SILENT_HOLD_LASTS},
};

use super::{Call, Pending, Step, nodes::Nodes};
use crate::{
    HoldId, HolderId, Time,
    catalog::{Command, Hold, Outcome},
    message::CatalogResponse,
};

/// While this many holds remain, releases wait for each other, so that a crowd shares a few log entries.
const CROWD: usize = 8;
/// How long releases gather into one entry.
const RELEASES_GATHER_FOR: Duration = Duration::from_millis(200);
/// How often the leases are looked through.
const SCAN_EVERY: Duration = Duration::from_millis(250);

#[derive(Debug)]
struct Lease {
    renewed: Time,
    /// Who renewed it last. A reader takes its node's holds over when that fails.
    keeper: HolderId,
    /// When the keeper was first heard without it, or found dead.
    disowned: Option<Time>,
}

impl Lease {
    fn new(keeper: HolderId, now: Time) -> Self {
        Self { renewed: now, keeper, disowned: None }
    }

    fn is_silent(&self, now: Time) -> bool {
        now > self.renewed + HOLD_LEASE
    }

    /// Whether its keeper has shown for long enough that it will never renew it.
    fn is_abandoned(&mut self, keeper: &Holder, now: Time) -> bool {
        let known_until = if keeper.is_dead { now } else { keeper.heard };
        known_until > self.renewed
            && known_until > *self.disowned.get_or_insert(known_until) + HOLD_TAKEN_OVER_WITHIN
    }
}

#[derive(Debug)]
struct Holder {
    heard: Time,
    lifeline: Option<u64>,
    is_dead: bool,
}

#[derive(Debug, Default)]
pub(super) struct Holds {
    releasing: Vec<(Call, HoldId)>,
    gathering_since: Time,
    next_scan: Time,
    /// A hold that this leader hasn't seen yet gets a full lease.
    leases: BTreeMap<HoldId, Lease>,
    /// A node's id as a holder is no secret, so what is said under it counts only for the speaker's own models.
    holders: BTreeMap<HolderId, BTreeMap<Scope, Holder>>,
    /// The open lifelines, by name. A request that the network has doubled opens one twice.
    lifelines: BTreeMap<u64, BTreeSet<Call>>,
    lifeline_names: BTreeMap<Call, u64>,
}

impl Holds {
    pub fn held(&mut self, step: &mut Step, call: Call, id: HoldId, model: &str, outcome: Result<Outcome>) {
        let resolved = outcome.and_then(|_| {
            let hold =
                step.catalog.holds.get(&id).ok_or_else(|| Error::unavailable("the hold has just ended"))?;
            if hold.model != model {
                return Err(Error::conflict("the hold's id is taken, for another model"));
            }
            let keeper = self.leases.get(&id).map_or(id.holder(), |lease| lease.keeper);
            self.leases.insert(id, Lease::new(keeper, step.now));
            step.catalog.describe(&hold.model, hold.version)
        });
        step.reply(call, resolved.map(CatalogResponse::Resolved));
    }

    pub fn renew(
        &mut self,
        step: &Step,
        holder: HolderId,
        scope: Scope,
        holds: &[HoldId],
        lifeline: Option<u64>,
    ) -> CatalogResponse {
        let is_known = |id: &&HoldId| step.catalog.holds.get(id).is_some_and(|hold| scope.has(&hold.model));
        let (known, lapsed): (Vec<HoldId>, _) = holds.iter().partition(is_known);
        self.leases.extend(known.into_iter().map(|hold| (hold, Lease::new(holder, step.now))));
        let lifeline = lifeline.filter(|name| self.lifelines.contains_key(name));
        self.holders
            .entry(holder)
            .or_default()
            .insert(scope, Holder { heard: step.now, lifeline, is_dead: false });
        CatalogResponse::Renewed { lapsed, has_lifeline: lifeline.is_some() }
    }

    /// A lifeline counts only once a renewal names it. Until then its holder may give up on it, and close it.
    pub fn open_lifeline(&mut self, call: Call, name: u64) {
        self.lifelines.entry(name).or_default().insert(call);
        self.lifeline_names.insert(call, name);
    }

    pub fn has_lifeline(&self, name: u64) -> bool {
        self.lifelines.contains_key(&name)
    }

    pub fn hangup(&mut self, call: Call) {
        let Some(name) = self.lifeline_names.remove(&call) else { return };
        let calls = self.lifelines.entry(name).or_default();
        calls.remove(&call);
        if calls.is_empty() {
            self.lifelines.remove(&name);
            let holders = self
                .holders
                .values_mut()
                .flat_map(BTreeMap::values_mut)
                .filter(|holder| holder.lifeline == Some(name));
            holders.for_each(|holder| holder.is_dead = true);
        }
    }

    pub fn is_silent(&self, step: &Step, hold: HoldId) -> bool {
        self.leases.get(&hold).is_some_and(|lease| lease.is_silent(step.now))
    }

    pub fn release(&mut self, step: &mut Step, call: Call, hold: HoldId) {
        if self.releasing.is_empty() {
            self.gathering_since = step.now;
        }
        self.releasing.push((call, hold));
        self.propose_releases(step);
    }

    pub fn release_silent(&mut self, step: &mut Step, call: Call, model: &str) -> Result<()> {
        step.catalog.model(model)?;
        let of_model = step.catalog.holds.iter().filter(|(_, hold)| hold.model == model);
        let silent = of_model.filter(|(id, _)| self.is_silent(step, **id));
        let (ids, versions): (Vec<_>, BTreeSet<_>) = silent.map(|(id, hold)| (*id, hold.version)).unzip();
        step.propose(Pending::Numbers(call, versions.into_iter().collect()), Command::Release(ids));
        Ok(())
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

    pub fn tick(&mut self, step: &mut Step, nodes: &Nodes) {
        self.propose_releases(step);
        if step.now < self.next_scan {
            return;
        }
        self.next_scan = step.now + SCAN_EVERY;
        let ended = self.scan(step, nodes);
        if !ended.is_empty() {
            step.propose(Pending::Nothing, Command::Release(ended));
        }
        let keepers: BTreeSet<_> = self.leases.values().map(|lease| lease.keeper).collect();
        self.holders.retain(|id, by_scope| {
            keepers.contains(id) || by_scope.values().any(|holder| step.now <= holder.heard + HOLD_LEASE)
        });
    }

    /// The holds that must end.
    fn scan(&mut self, step: &Step, nodes: &Nodes) -> Vec<HoldId> {
        self.leases.retain(|hold, _| step.catalog.holds.contains_key(hold));
        let (mut ended, mut in_the_way) = (Vec::new(), BTreeMap::new());
        for (&id, hold) in &step.catalog.holds {
            let lease = self.leases.entry(id).or_insert(Lease::new(id.holder(), step.now));
            let speakers = self.holders.get(&lease.keeper).into_iter().flatten();
            let entitled = speakers.filter(|(scope, _)| scope.has(&hold.model)).map(|(_, holder)| holder);
            let keeper = entitled.max_by_key(|holder| holder.heard);
            let is_abandoned = keeper.is_some_and(|keeper| lease.is_abandoned(keeper, step.now));
            let mut takes_scarce_room = || {
                let known = in_the_way.entry((&hold.model, hold.version));
                *known.or_insert_with(|| is_in_the_way(step, nodes, hold))
            };
            if lease.is_silent(step.now)
                && (is_abandoned || step.now > lease.renewed + SILENT_HOLD_LASTS || takes_scarce_room())
            {
                // A fresh lease keeps it from being proposed again on every scan.
                *lease = Lease::new(lease.keeper, step.now);
                ended.push(id);
            }
        }
        ended
    }
}

/// Whether only holds keep the version, and one of its stores is short of room.
fn is_in_the_way(step: &Step, nodes: &Nodes, hold: &Hold) -> bool {
    let model = &step.catalog.models[&hold.model];
    let mut holders = model.versions[&hold.version].extents.iter().flat_map(|placed| placed.holders);
    !model.keeps(hold.version) && holders.any(|store| nodes.is_short_of_room(step, store))
}
