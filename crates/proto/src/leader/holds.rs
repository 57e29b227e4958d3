//! The leases of holds. `journal/lapsed-holds.md` has the reasons.
//!
//! A hold that isn't renewed for a whole lease is *silent*. Its holder may only be paused or cut off, so silence alone
//! doesn't end it. One of these does:
//!
//! | What the leader sees | What it shows |
//! |---|---|
//! | The holder's lifeline is closed from the other end, and not reset. | The kernel has closed it, since the process has ended. A node's is closed only once its readers that claim a hold have ended too. |
//! | The holder renews other holds, and leaves this one out. | Its release was lost, or a node has restarted and no reader claims it. |
//! | An hour has passed, or an operator says so. | |
//!
//! The first two must hold both for the holder that took the hold and for the last that renewed it. Several readers may share
//! a node's hold, and one that has taken it over knows nothing of another that is paused.
//!
//! A lack of room is no such reason. A publish that doesn't fit fails, and names the silent holders.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Bound,
    time::Duration,
};

use reshard_base::{
    Error, Result, Scope,
    timing::{HOLD_LEASE, HOLD_TAKEN_OVER_WITHIN, SILENT_HOLD_LASTS},
};

use super::{Call, Pending, Step};
use crate::{
    HoldId, HoldStatus, HolderId, Time,
    catalog::{Command, Outcome},
    message::CatalogResponse,
};

/// While this many holds remain, releases wait for each other, so that a crowd shares a few log entries.
const CROWD: usize = 8;
/// How long releases gather into one entry.
const RELEASES_GATHER_FOR: Duration = Duration::from_millis(200);
/// How often the leases are looked through.
const SCAN_EVERY: Duration = Duration::from_millis(250);
/// The most holds that one tick looks at, so that no number of them keeps the leader from its calls.
const HOLDS_PER_TICK: usize = 1024;
/// The most silent holders of one version that are named.
const MAX_NAMED_HOLDERS: usize = 8;
/// The most of a holder's name that is kept. No name is a reason to refuse a renewal.
const MAX_NAME_CHARS: usize = 200;

#[derive(Debug)]
struct Lease {
    renewed: Time,
    /// Who renewed it last. A reader takes its node's holds over when that fails.
    keeper: HolderId,
    /// When its taker and its keeper had both been heard without it, or found dead.
    disowned: Option<Time>,
}

impl Lease {
    fn new(keeper: HolderId, now: Time) -> Self {
        Self { renewed: now, keeper, disowned: None }
    }

    fn is_silent(&self, now: Time) -> bool {
        now > self.renewed + HOLD_LEASE
    }

    /// Whether its taker and its keeper have shown for long enough that they will never renew it.
    fn is_abandoned(&mut self, (taker, keeper): (&Holder, &Holder), now: Time) -> bool {
        let known_until = taker.known_until(now).min(keeper.known_until(now));
        known_until > self.renewed
            && known_until > *self.disowned.get_or_insert(known_until) + HOLD_TAKEN_OVER_WITHIN
    }
}

#[derive(Debug)]
struct Holder {
    name: String,
    heard: Time,
    lifeline: Option<u64>,
    is_dead: bool,
}

impl Holder {
    /// The time up to which the leader knows which holds it keeps.
    fn known_until(&self, now: Time) -> Time {
        if self.is_dead { now } else { self.heard }
    }
}

#[derive(Debug, Default)]
pub(super) struct Holds {
    releasing: Vec<(Call, HoldId)>,
    gathering_since: Time,
    next_scan: Time,
    /// The last hold that an unfinished scan has looked at.
    scanned: Option<HoldId>,
    /// The holders that have renewed, or been found to keep a hold, since the last scan ended.
    keepers: BTreeSet<HolderId>,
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
        (holder, name): (HolderId, String),
        scope: Scope,
        holds: &[HoldId],
        lifeline: Option<u64>,
    ) -> CatalogResponse {
        let is_known = |id: &&HoldId| step.catalog.holds.get(id).is_some_and(|hold| scope.has(&hold.model));
        let (known, lapsed): (Vec<HoldId>, Vec<HoldId>) = holds.iter().partition(is_known);
        self.leases.extend(known.into_iter().map(|hold| (hold, Lease::new(holder, step.now))));
        self.keepers.insert(holder);
        // A process's last renewal may come after the end of its lifeline, and must not hide that.
        let last = self.holders.get(&holder).and_then(|by_scope| by_scope.get(&scope));
        let is_dead = last.is_some_and(|it| it.is_dead && lifeline.is_some() && it.lifeline == lifeline);
        let lifeline = lifeline.filter(|name| self.lifelines.contains_key(name));
        let name = format!("{name:.MAX_NAME_CHARS$}");
        let speaker = Holder { name, heard: step.now, lifeline, is_dead };
        self.holders.entry(holder).or_default().insert(scope, speaker);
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

    /// Gives the lifeline's name, if this was its last call. A holder that lives opens another.
    pub fn close_lifeline(&mut self, call: Call) -> Option<u64> {
        let name = self.lifeline_names.remove(&call)?;
        let calls = self.lifelines.entry(name).or_default();
        calls.remove(&call);
        calls.is_empty().then(|| self.lifelines.remove(&name)).map(|_| name)
    }

    pub fn hangup(&mut self, step: &Step, call: Call) {
        let Some(name) = self.close_lifeline(call) else { return };
        let holders = self.holders.values_mut().flat_map(BTreeMap::values_mut);
        for holder in holders.filter(|holder| holder.lifeline == Some(name)) {
            (holder.heard, holder.is_dead) = (step.now, true);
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

    pub fn release_silent(&mut self, step: &mut Step, call: Call, model: &str) {
        let of_model = step.catalog.holds.iter().filter(|(_, hold)| hold.model == model);
        let silent = of_model.filter(|(id, _)| self.is_silent(step, **id));
        let (ids, versions): (Vec<_>, BTreeSet<_>) = silent.map(|(id, hold)| (*id, hold.version)).unzip();
        step.propose(Pending::Numbers(call, versions.into_iter().collect()), Command::Release(ids));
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
        if self.scanned.is_none() && step.now < self.next_scan {
            return;
        }
        let ended = self.scan(step);
        if !ended.is_empty() {
            step.propose(Pending::Nothing, Command::Release(ended));
        }
        if self.scanned.is_none() {
            self.next_scan = step.now + SCAN_EVERY;
            let keepers = std::mem::take(&mut self.keepers);
            let has_news = |holder: &Holder| {
                step.now <= holder.heard + HOLD_LEASE
                    || holder.lifeline.is_some_and(|name| self.lifelines.contains_key(&name))
            };
            self.holders.retain(|id, by_scope| keepers.contains(id) || by_scope.values().any(has_news));
        }
    }

    /// Looks at the next few holds, and gives those that must end.
    fn scan(&mut self, step: &Step) -> Vec<HoldId> {
        let (holds, start) = (&step.catalog.holds, self.scanned.map_or(Bound::Unbounded, Bound::Excluded));
        self.scanned = holds.range((start, Bound::Unbounded)).nth(HOLDS_PER_TICK).map(|(id, _)| *id);
        let range = (start, self.scanned.map_or(Bound::Unbounded, Bound::Included));
        self.leases.extract_if(range, |id, _| !holds.contains_key(id)).for_each(drop);
        let mut ended = Vec::new();
        for (&id, hold) in holds.range(range) {
            let lease = self.leases.entry(id).or_insert(Lease::new(id.holder(), step.now));
            self.keepers.extend([id.holder(), lease.keeper]);
            let [taker, keeper] =
                [id.holder(), lease.keeper].map(|holder| speaker(&self.holders, holder, &hold.model));
            let is_abandoned = taker.zip(keeper).is_some_and(|both| lease.is_abandoned(both, step.now));
            if lease.is_silent(step.now) && (is_abandoned || step.now > lease.renewed + SILENT_HOLD_LASTS) {
                // A fresh lease keeps it from being proposed again on every scan.
                *lease = Lease::new(lease.keeper, step.now);
                ended.push(id);
            }
        }
        ended
    }

    /// The holds on each version.
    pub fn status(&self, step: &Step) -> Vec<HoldStatus> {
        let mut versions = BTreeMap::new();
        for (id, hold) in &step.catalog.holds {
            let (model, version) = (&hold.model, hold.version);
            let none = || HoldStatus { model: model.clone(), version, ..Default::default() };
            let status = versions.entry((model, version)).or_insert_with(none);
            status.holds += 1;
            status.without_node += u64::from(!hold.by_node);
            if self.is_silent(step, *id) {
                status.silent += 1;
                let (named, keeper) =
                    (&mut status.silent_holders, speaker(&self.holders, self.leases[id].keeper, model));
                let is_new =
                    |keeper: &&Holder| named.len() < MAX_NAMED_HOLDERS && !named.contains(&keeper.name);
                let name = keeper.filter(is_new).map(|keeper| keeper.name.clone());
                named.extend(name);
            }
        }
        versions.into_values().collect()
    }

    /// The scope's versions that would be deleted but for holds, of which some are silent.
    pub fn in_the_way(&self, step: &Step, scope: &Scope) -> Vec<HoldStatus> {
        let mut versions = self.status(step);
        versions.retain(|it| {
            it.silent > 0 && scope.has(&it.model) && !step.catalog.models[&it.model].keeps(it.version)
        });
        versions
    }
}

/// What was last said under the keeper's id, by a credential that may speak for this model.
fn speaker<'a>(
    holders: &'a BTreeMap<HolderId, BTreeMap<Scope, Holder>>,
    keeper: HolderId,
    model: &str,
) -> Option<&'a Holder> {
    let entitled = holders.get(&keeper)?.iter().filter(|(scope, _)| scope.has(model));
    entitled.map(|(_, holder)| holder).max_by_key(|holder| holder.heard)
}
