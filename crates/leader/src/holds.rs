//! Renewing and ending holds. `journal/holds-and-leases.md` has the reasons.
//!
//! A hold that isn't renewed for 30 s is *silent*. Its holder may only be paused or cut off, so silence alone doesn't end
//! it. One of these does:
//!
//! | What the leader sees | What it shows |
//! |---|---|
//! | The holder's lifeline is closed from the other end, and not reset. | The kernel has closed it, since the process has ended. A node's is closed only once its readers that claim a hold have ended too. |
//! | The holder renews other holds, and leaves this one out. | Its release was lost, or a node has restarted and no reader claims it. |
//! | An operator says so. | |
//! | An hour has passed, and its [`Tenure`] is no more than that. | |
//! | A publish needs its room, and it is only a lease. | |
//!
//! A node's processes are one holder, and a dead one's last renewal may come after its successor's. So a lifeline counts only if
//! no other process has renewed since it was opened.
//!
//! A death is logged, so a new leader ends the hold too, unless somebody renews it within 30 s.
//!
//! The first two must hold both for the holder that took the hold and for the last that renewed it. Several readers may share
//! a node's hold, and one that has taken it over knows nothing of another that is paused.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Bound,
    sync::Arc,
    time::Duration,
};

use reshard_base::{
    Error, Result, Scope,
    timing::{HOLD_LEASE, HOLD_TAKEN_OVER_WITHIN, SILENT_HOLD_LASTS},
};

use super::{Call, Pending, Step, manifests::LastManifest};
use reshard_base::{metered::Metered, multimap::MultiMap};
use reshard_catalog::{Command, Outcome};
use reshard_wire::{
    HoldId, HoldStatus, HolderId, Selector, Tenure, Time,
    limits::check_name,
    message::{CatalogRequest, CatalogResponse, Repeated},
};

/// While this many holds remain, releases wait for each other, so that a crowd shares a few log entries.
const CROWD: usize = 8;
/// How long releases gather into one entry.
const RELEASES_GATHER_FOR: Duration = Duration::from_millis(200);
/// How often the holds are looked through.
const SCAN_EVERY: Duration = Duration::from_millis(250);
/// The most holds that one tick looks at, so that no number of them keeps the leader from its calls.
const HOLDS_PER_TICK: usize = 1024;
/// The most silent holders of one version that are named.
const MAX_NAMED_HOLDERS: usize = 8;
/// The most of a holder's name that is kept. No name is a reason to refuse a renewal.
const MAX_NAME_CHARS: usize = 200;

#[derive(Debug)]
struct Renewals {
    renewed: Time,
    /// Whether it has been taken or renewed under this leader.
    was_heard: bool,
    /// Who speaks for its taker, if that is gone: the next node, or its only reader.
    heir: Option<HolderId>,
    /// Who renewed it last. A reader takes its node's holds over when that fails.
    keeper: HolderId,
    /// When its taker and its keeper had both been heard without it, or found dead.
    disowned: Option<Time>,
}

impl Renewals {
    fn new(keeper: HolderId, now: Time) -> Self {
        Self { renewed: now, was_heard: true, heir: None, keeper, disowned: None }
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
    /// The process that has renewed last.
    process: u64,
    /// How many lifelines had been opened when that process took another's place.
    earlier_lifelines: u64,
    heard: Time,
    lifeline: Option<u64>,
    is_dead: bool,
    /// Its last renewal, with that one's checksum.
    last: Option<Arc<(u64, CatalogRequest)>>,
}

impl Holder {
    /// The time up to which the leader knows which holds it keeps.
    fn known_until(&self, now: Time) -> Time {
        if self.is_dead { now } else { self.heard }
    }
}

#[derive(Debug)]
struct Lifeline {
    /// How many were opened before it.
    turn: u64,
    /// A request that the network has doubled opens it twice.
    calls: BTreeSet<Call>,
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
    /// A hold that this leader hasn't seen yet counts as just renewed.
    renewals: Metered<HoldId, Renewals>,
    /// A node's id as a holder is no secret, so what is said under it counts only for the speaker's own models.
    holders: Metered<HolderId, BTreeMap<Scope, Holder>>,
    /// The holders that have named each open lifeline.
    named_by: MultiMap<u64, HolderId>,
    /// The open lifelines, by name.
    lifelines: Metered<u64, Lifeline>,
    opened_lifelines: u64,
    lifeline_names: Metered<Call, u64>,
    manifest: LastManifest,
}

impl Holds {
    pub fn request(
        &mut self,
        step: &mut Step,
        call: Call,
        request: CatalogRequest,
        scope: Scope,
    ) -> Result<()> {
        use CatalogRequest::{Keep, Release, ReleaseSilent, Renew, Resolve, SilentHolds};
        match request {
            Resolve { model, selector, hold: id, by_node, .. } => {
                check_name("model", &model)?;
                step.catalog.check_hold_count(id, &model)?;
                let pending = Pending::Hold(call, id, model.clone());
                let (tenure, credential) = (Tenure::Lease, None);
                step.propose(pending, Command::Hold { id, model, selector, by_node, tenure, credential });
            }
            Keep { hold: id, model, version, by_node, tenure, credential } => {
                check_name("model", &model)?;
                step.catalog.check_hold_count(id, &model)?;
                // Before the entry is applied, so that no scan ends the hold under its old tenure.
                self.note_heard(step, id);
                let selector = Selector::Number(version);
                let command = Command::Hold { id, model, selector, by_node, tenure, credential };
                step.propose(Pending::Keep(call, version), command);
            }
            Renew { .. } => {
                let (lapsed, has_lifeline) =
                    self.take_renewal(step, &scope, Arc::new((request.checksum(), request)));
                step.reply(call, Ok(CatalogResponse::Renewed { lapsed, has_lifeline }));
            }
            CatalogRequest::Lifeline(name) => {
                self.open_lifeline(call, name);
                step.reply(call, Ok(CatalogResponse::Done));
            }
            SilentHolds => step.reply(call, Ok(CatalogResponse::Holds(self.in_the_way(step, &scope)))),
            ReleaseSilent { model } => {
                step.catalog.model(&model)?;
                self.release_silent(step, call, &model);
            }
            Release(hold) => self.release(step, call, hold),
            _ => unreachable!("not about holds"),
        }
        Ok(())
    }

    /// Takes the holder's last renewal again, if this leader has that one.
    pub fn repeat(
        &mut self,
        step: &Step,
        holder: HolderId,
        scope: &Scope,
        checksum: u64,
    ) -> Option<Repeated> {
        let last = self.holders.get(&holder)?.get(scope)?.last.clone().filter(|last| last.0 == checksum)?;
        let (lapsed, has_lifeline) = self.take_renewal(step, scope, last);
        Some(Repeated::Renewal { lapsed, has_lifeline })
    }

    /// Gives the holds that have lapsed, and whether this leader has the lifeline.
    fn take_renewal(
        &mut self,
        step: &Step,
        scope: &Scope,
        renewal: Arc<(u64, CatalogRequest)>,
    ) -> (Vec<HoldId>, bool) {
        let CatalogRequest::Renew { holder, name, holds, lifeline, tenures, inherited, process } = &renewal.1
        else {
            unreachable!("not a renewal")
        };
        let renewed = self.renew(step, (*holder, *process, name), scope.clone(), (holds, tenures), *lifeline);
        self.note_heir(step, *holder, scope, inherited);
        let speaker = self.holders.get_mut(holder).and_then(|by_scope| by_scope.get_mut(scope));
        speaker.expect("it has just renewed").last = Some(renewal);
        renewed
    }

    fn note_heard(&mut self, step: &Step, id: HoldId) {
        let keeper = self.renewals.get(&id).map_or(id.holder(), |it| it.keeper);
        self.renewals.insert(id, Renewals::new(keeper, step.now));
    }

    fn note_heir(&mut self, step: &Step, heir: HolderId, scope: &Scope, inherited: &[HoldId]) {
        for id in inherited {
            if step.catalog.holds.get(id).is_some_and(|hold| hold.by_node && scope.has(&hold.model)) {
                self.renewals.entry(*id).and_modify(|renewals| renewals.heir = Some(heir));
            }
        }
    }

    pub fn held(&mut self, step: &mut Step, call: Call, id: HoldId, model: &str, outcome: Result<Outcome>) {
        let resolved = outcome.and_then(|_| {
            let hold =
                step.catalog.holds.get(&id).ok_or_else(|| Error::unavailable("the hold has just ended"))?;
            if hold.model != model {
                return Err(Error::conflict("the hold's id is taken, for another model"));
            }
            self.note_heard(step, id);
            self.manifest.describe(step.catalog, &hold.model, hold.version)
        });
        step.reply(call, resolved.map(CatalogResponse::Resolved));
    }

    fn renew(
        &mut self,
        step: &Step,
        (holder, process, name): (HolderId, u64, &str),
        scope: Scope,
        (holds, tenures): (&[HoldId], &[(HoldId, Tenure)]),
        lifeline: Option<u64>,
    ) -> (Vec<HoldId>, bool) {
        let is_known = |id: &&HoldId| step.catalog.holds.get(id).is_some_and(|hold| scope.has(&hold.model));
        let (known, mut lapsed): (Vec<HoldId>, Vec<HoldId>) = holds.iter().partition(is_known);
        for hold in known {
            let heir = self.renewals.get(&hold).and_then(|it| it.heir);
            self.renewals.insert(hold, Renewals { heir, ..Renewals::new(holder, step.now) });
        }
        // A read that resolved its version again after a lapse has brought the hold back as a lease.
        let is_weaker =
            |(id, tenure): &&(HoldId, Tenure)| is_known(&id) && step.catalog.holds[id].tenure < *tenure;
        lapsed.extend(tenures.iter().filter(is_weaker).map(|(id, _)| id));
        self.keepers.insert(holder);
        // A process's last renewal may come after the end of its lifeline, and must not hide that.
        let last = self.holders.get(&holder).and_then(|by_scope| by_scope.get(&scope));
        let is_dead = last.is_some_and(|it| it.is_dead && lifeline.is_some() && it.lifeline == lifeline);
        let earlier_lifelines = match last {
            Some(last) if last.process == process => last.earlier_lifelines,
            None if process == 0 => 0,
            _ => self.opened_lifelines,
        };
        let counts = |name: &u64| self.lifelines.get(name).is_some_and(|it| it.turn >= earlier_lifelines);
        let lifeline = lifeline.filter(counts);
        lifeline.into_iter().for_each(|name| self.named_by.insert(name, holder));
        let name = format!("{name:.MAX_NAME_CHARS$}");
        let speaker =
            Holder { name, process, earlier_lifelines, heard: step.now, lifeline, is_dead, last: None };
        self.holders.entry(holder).or_default().insert(scope, speaker);
        (lapsed, lifeline.is_some())
    }

    /// A lifeline counts only once a renewal names it. Until then its holder may give up on it, and close it.
    fn open_lifeline(&mut self, call: Call, name: u64) {
        let new = Lifeline { turn: self.opened_lifelines, calls: BTreeSet::new() };
        self.lifelines.entry(name).or_insert(new).calls.insert(call);
        self.opened_lifelines += 1;
        self.lifeline_names.insert(call, name);
    }

    pub fn has_lifeline(&self, name: u64) -> bool {
        self.lifelines.contains_key(&name)
    }

    /// Gives the lifeline's name and the holders that have named it, if this was its last call. A holder that lives opens another.
    pub fn close_lifeline(&mut self, call: Call) -> Option<(u64, BTreeSet<HolderId>)> {
        let name = self.lifeline_names.remove(&call)?;
        let calls = &mut self.lifelines.get_mut(&name)?.calls;
        calls.remove(&call);
        calls.is_empty().then(|| self.lifelines.remove(&name)).map(|_| (name, self.named_by.take(&name)))
    }

    pub fn hangup(&mut self, step: &Step, call: Call) {
        let Some((name, ids)) = self.close_lifeline(call) else { return };
        for id in ids {
            let speakers = self.holders.get_mut(&id).into_iter().flat_map(BTreeMap::values_mut);
            for holder in speakers.filter(|holder| holder.lifeline == Some(name)) {
                (holder.heard, holder.is_dead) = (step.now, true);
            }
        }
    }

    pub fn is_silent(&self, step: &Step, hold: HoldId) -> bool {
        self.renewals.get(&hold).is_some_and(|it| it.is_silent(step.now))
    }

    fn release(&mut self, step: &mut Step, call: Call, hold: HoldId) {
        if self.releasing.is_empty() {
            self.gathering_since = step.now;
        }
        self.releasing.push((call, hold));
        self.propose_releases(step);
    }

    fn release_silent(&mut self, step: &mut Step, call: Call, model: &str) {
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
        self.scan(step);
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

    /// Looks at the next few holds, ends those that must end, and logs what has become known of their holders.
    fn scan(&mut self, step: &mut Step) {
        let (holds, start) = (&step.catalog.holds, self.scanned.map_or(Bound::Unbounded, Bound::Excluded));
        self.scanned = holds.range((start, Bound::Unbounded)).nth(HOLDS_PER_TICK).map(|(id, _)| *id);
        let range = (start, self.scanned.map_or(Bound::Unbounded, Bound::Included));
        self.renewals.extract_if(range, |id, _| !holds.contains_key(id)).for_each(drop);
        let [mut ended, mut dead, mut alive] = [const { Vec::new() }; 3];
        for (&id, hold) in holds.range(range) {
            let unheard = Renewals { was_heard: false, ..Renewals::new(id.holder(), step.now) };
            let renewals = self.renewals.entry(id).or_insert(unheard);
            let or_heir = |holder| renewals.heir.filter(|_| holder == id.holder()).unwrap_or(holder);
            let holders = [id.holder(), renewals.keeper].map(or_heir);
            self.keepers.extend(holders);
            let [taker, keeper] = holders.map(|holder| speaker(&self.holders, holder, &hold.model));
            let is_abandoned = taker.zip(keeper).is_some_and(|both| renewals.is_abandoned(both, step.now));
            let has_expired = hold.tenure <= Tenure::Hour && step.now > renewals.renewed + SILENT_HOLD_LASTS;
            let is_orphaned = step.catalog.is_orphaned(id);
            if renewals.disowned.is_none() {
                alive.extend((is_orphaned && renewals.was_heard).then_some(id));
            } else if !is_orphaned && [taker, keeper].iter().flatten().any(|holder| holder.is_dead) {
                dead.push(id);
            }
            let is_abandoned = is_abandoned || is_orphaned && !renewals.was_heard;
            if renewals.is_silent(step.now) && (is_abandoned || has_expired) {
                // A fresh start keeps it from being proposed again on every scan.
                *renewals = Renewals::new(renewals.keeper, step.now);
                ended.push(id);
            }
        }
        if !ended.is_empty() {
            step.propose(Pending::Nothing, Command::Release(ended));
        }
        if dead.len() + alive.len() > 0 {
            step.propose(Pending::Nothing, Command::NoteDeaths { dead, alive });
        }
    }

    /// The holds on each version.
    pub fn status(&self, step: &Step) -> Vec<HoldStatus> {
        let mut versions = BTreeMap::new();
        for (id, hold) in &step.catalog.holds {
            let (model, version) = (&hold.model, hold.version);
            let none = || HoldStatus { model: model.clone(), version, ..Default::default() };
            let status = versions.entry((model, version)).or_insert_with(none);
            status.holds += 1;
            status.leases += u64::from(hold.tenure == Tenure::Lease);
            status.without_node += u64::from(!hold.by_node);
            if self.is_silent(step, *id) {
                status.silent += 1;
                status.silent_for_ever += u64::from(hold.tenure == Tenure::UntilClosed);
                let (named, keeper) =
                    (&mut status.silent_holders, speaker(&self.holders, self.renewals[id].keeper, model));
                let is_new =
                    |keeper: &&Holder| named.len() < MAX_NAMED_HOLDERS && !named.contains(&keeper.name);
                let name = keeper.filter(is_new).map(|keeper| keeper.name.clone());
                named.extend(name);
            }
        }
        versions.into_values().collect()
    }

    /// The scope's versions that would be deleted but for holds, of which some are silent.
    fn in_the_way(&self, step: &Step, scope: &Scope) -> Vec<HoldStatus> {
        let mut versions = self.status(step);
        versions.retain(|it| {
            it.silent > 0 && scope.has(&it.model) && !step.catalog.models[&it.model].keeps(it.version)
        });
        versions
    }
}

/// The answer to `Keep`. After a force, the hold's id may stand for another number.
pub(super) fn kept(version: u64, outcome: Outcome) -> Result<CatalogResponse> {
    match outcome {
        Outcome::Version(held) if held == version => Ok(CatalogResponse::Done),
        _ => Err(Error::not_found(format!("the hold is no longer on version {version}"))),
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
