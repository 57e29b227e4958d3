//! The requests of one transfer.
//!
//! The caller runs each [`Action::Ask`], reports its parcels as they come, and reports its end only once it has stopped
//! writing, also after an [`Action::Cancel`]. A parcel is never in two requests at a time, so nothing is sent twice.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use reshard_wire::{Time, message::Tier};

use super::{
    far::{FAR_REQUEST_BYTES, FarWindow},
    last_keeper::{Hindsight, KeeperPace},
    source::{Source, SourceId, Ticket},
    takeover::Pace,
};
use crate::lateness::Usual;

/// A request takes no more parcels once it is expected to bring this many bytes.
const REQUEST_BYTES: f64 = (256 << 10) as f64;
/// The most parcels in one request.
pub(super) const REQUEST_PARCELS: usize = reshard_wire::message::MAX_ORDERS;
/// How long a source that failed is passed over.
const SHUN_FAILED_FOR: Duration = Duration::from_secs(5);
/// How long a source that has declined is offered no optional work.
const DECLINED_FOR: Duration = Duration::from_millis(150);
/// How long a parcel rests after its whole route has failed, times the rounds so far.
const REST_PER_ROUND: Duration = Duration::from_millis(100);
/// The most rounds that lengthen rests and patience.
const MAX_ROUNDS: u32 = 8;
const TIERS: [Tier; 4] = [Tier::Store, Tier::Keeper, Tier::Owner, Tier::Relay];

/// Names a request.
pub type RequestId = u64;

/// How many requests may be out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Windows {
    /// For each [`Tier`]. Each has its own, so that requests which wait for a lower tier can't crowd that out.
    pub tiers: [usize; 4],
    /// To one source. Several connections fill a link that one can't.
    pub per_source: usize,
    /// Whether a parcel goes to whichever holder has less to do, and not to the first of its route.
    pub spreads_over_holders: bool,
}

/// What a scheduler is told whenever it is polled.
#[derive(Clone, Copy, Debug)]
pub struct Circumstances {
    /// How many requests may be out.
    pub windows: Windows,
    /// Whether this host's link could carry more.
    pub has_room: bool,
    /// Whether it has been given all of the transfer's parcels.
    pub is_all_located: bool,
    /// Whether the parcels are patches, which leave the stores idle once the owners have their deltas.
    pub takes_patches: bool,
}

/// What the caller must do.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the fields are described with their variant")]
pub enum Action {
    /// Ask a source for parcels. `round` counts how often the whole route of one of them has failed. The request
    /// `is_optional` if they were all moved only to gain time.
    Ask { request: RequestId, tier: Tier, address: String, parcels: Vec<u32>, round: u32, is_optional: bool },
    /// Stop a request.
    Cancel(RequestId),
    /// A parcel's whole route has failed, and will be tried again. `lacking` tells that both stores answered, and
    /// neither has the extent.
    Stuck { parcel: u32, lacking: bool },
}

/// How a request ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    /// The source answered every order. It lacks the parcels that didn't come.
    Answered,
    /// The source failed or refused.
    Failed,
    /// It was optional, and the source has other work.
    Declined,
    /// It was cancelled.
    Cancelled,
    /// The source was silent while its [rival](Scheduler::rival) answered. It is asked again if the others fail.
    Quiet,
    /// The source is a host that has failed to reach stores which this one reaches. It is asked again if the others fail.
    CutOff,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum State {
    #[default]
    Unrouted,
    Queued(SourceId),
    Flying(RequestId),
    Resting,
}

/// A parcel that is wanted and hasn't come.
#[derive(Debug)]
pub(super) struct Parcel {
    /// The bytes of the version that it stands for.
    pub weight: u64,
    pub route: Vec<SourceId>,
    /// How often a request for it was cancelled for being late.
    pub cancels: u32,
    /// The source that it was moved from only to gain time, and goes back to if the new one declines.
    pub borrowed_from: Option<SourceId>,
    /// Its first choice, whose pace it is counted towards.
    pub assigned_to: Option<SourceId>,
    ticket: Ticket,
    state: State,
    /// The sources that have failed it in this round.
    pub tried: Vec<SourceId>,
    lacking: u8,
    round: u32,
}

#[derive(Debug)]
pub(super) struct Request {
    pub source: SourceId,
    /// Its parcels that haven't come.
    pub parcels: Vec<u32>,
    /// The weight of all its parcels, and the bytes that have come.
    pub weight: u64,
    pub bytes: u64,
    /// What it takes of the [`FarWindow`].
    pub far_bytes: f64,
    pub began: Time,
    pub is_cancelled: bool,
}

/// Schedules the requests of one transfer.
#[derive(Debug)]
pub struct Scheduler {
    pub(super) parcels: BTreeMap<u32, Parcel>,
    pub(super) sources: Vec<Source>,
    pub(super) requests: BTreeMap<RequestId, Request>,
    pub(super) pace: Pace,
    /// Bounds the requests to other sites, in the place of the [`Windows`].
    pub far_window: FarWindow,
    /// What the requests to other sites have taken, by their weights.
    pub(super) far_pace: Usual,
    /// What the host's last transfer has shown of the keepers.
    pub hindsight: Hindsight,
    pub(super) keeper_pace: KeeperPace,
    /// The share of the transfer by which a healthy host may be behind the others, since owners take extents whole.
    pub slack: f64,
    /// Whether this host wants every parcel, or only those that others wait for.
    pub(super) is_eager: bool,
    /// This host as an owner and as a keeper.
    pub(super) own: Vec<SourceId>,
    source_ids: [BTreeMap<String, SourceId>; 4],
    /// For each tier, how many requests are out, and where the search for the next source starts.
    flying: [usize; 4],
    cursors: [usize; 4],
    resting: BTreeSet<(Time, u32)>,
    /// The bytes that have come, and the weight that they stood for.
    received: (f64, f64),
    tickets: u32,
    next_request: RequestId,
    actions: Vec<Action>,
}

impl Scheduler {
    /// `density` guesses the bytes that a parcel has for each of its weight. `rotation` should differ between hosts.
    pub fn new(density: f64, rotation: usize) -> Self {
        Self {
            parcels: BTreeMap::new(),
            sources: Vec::new(),
            requests: BTreeMap::new(),
            pace: Pace::default(),
            far_window: FarWindow::default(),
            far_pace: Usual::default(),
            hindsight: Hindsight::default(),
            keeper_pace: KeeperPace::default(),
            slack: 0.0,
            is_eager: false,
            own: Vec::new(),
            source_ids: Default::default(),
            flying: [0; 4],
            cursors: [rotation; 4],
            resting: BTreeSet::new(),
            received: (density, 1.0),
            tickets: 0,
            next_request: 0,
            actions: Vec::new(),
        }
    }

    /// Whether time alone could bring a new action.
    pub fn needs_time(&self) -> bool {
        !self.requests.is_empty() || !self.resting.is_empty()
    }

    /// The parcels that it was given and that haven't come.
    pub fn missing(&self) -> impl Iterator<Item = u32> {
        self.parcels.keys().copied()
    }

    /// Says whether this host wants every parcel.
    pub fn set_eager(&mut self, is_eager: bool) {
        self.is_eager = is_eager;
    }

    /// Lists the hosts that may become sources, beginning with the one after this host. Among equals each host then
    /// asks the next round the ring from its own place, so that the hosts stay spread over the sources.
    pub fn set_ring<'a>(&mut self, ring: impl Iterator<Item = (Tier, &'a str)>) {
        let ids: Vec<_> = ring.map(|(tier, address)| self.source(tier, address)).collect();
        for &id in ids.iter().rev() {
            self.cursors[self.sources[id].tier as usize] = id;
        }
    }

    /// Names this host, which is never left for being late: what it owns would cross its link twice.
    pub fn set_own_address(&mut self, address: &str) {
        self.own = [Tier::Owner, Tier::Keeper].map(|tier| self.source(tier, address)).into();
    }

    /// Gives a parcel that hasn't come its sources, best first, or changes them.
    pub fn route<'a>(
        &mut self,
        now: Time,
        parcel: u32,
        weight: u64,
        route: impl Iterator<Item = (Tier, &'a str)>,
    ) {
        let mut route: Vec<_> = route.map(|(tier, address)| self.source(tier, address)).collect();
        route.retain(|source| !self.is_sick_relay(*source));
        for alike in route.chunk_by_mut(|a, b| self.sources[*a].tier == self.sources[*b].tier) {
            alike.sort_by_key(|source| self.sources[*source].is_far);
        }
        let state = self.parcels.entry(parcel).or_insert_with(|| {
            self.tickets += 1;
            let ticket = Ticket { can_wait: true, number: self.tickets, parcel };
            let (route, cancels, state, tried, lacking, round) = Default::default();
            Parcel {
                weight,
                route,
                cancels,
                borrowed_from: None,
                assigned_to: None,
                ticket,
                state,
                tried,
                lacking,
                round,
            }
        });
        // A takeover reorders a route, which hearing of the same sources again mustn't undo.
        if route.len() != state.route.len() || route.iter().any(|source| !state.route.contains(source)) {
            (state.route, state.lacking, state.borrowed_from) = (route, 0, None);
            state.tried.retain(|source| self.sources[*source].tier != Tier::Store);
            let first = state.route[0];
            self.assign(parcel, first);
            self.requeue(now, parcel);
        }
    }

    fn assign(&mut self, parcel: u32, source: SourceId) {
        let state = self.parcels.get_mut(&parcel).expect("it hasn't come");
        if let Some(before) = state.assigned_to.replace(source) {
            self.sources[before].assigned -= state.weight;
        }
        self.sources[source].assigned += state.weight;
    }

    /// Another host waits for this parcel, so it goes first, and doesn't come from a relay.
    pub fn hurry(&mut self, now: Time, parcel: u32) {
        let Some(state) = self.parcels.get(&parcel).filter(|state| state.ticket.can_wait) else { return };
        if let State::Flying(request) = state.state
            && self.sources[self.requests[&request].source].tier == Tier::Relay
        {
            self.cancel(request);
        }
        self.dequeue(parcel);
        self.parcels.get_mut(&parcel).expect("it was just found").ticket.can_wait = false;
        self.requeue(now, parcel);
    }

    /// Reports a parcel that has come and is verified.
    pub fn arrived(&mut self, now: Time, request: RequestId, parcel: u32, bytes: u64) {
        self.credit_keeper(now, parcel);
        let request = self.requests.get_mut(&request).expect("only a request that is out brings parcels");
        request.parcels.retain(|other| *other != parcel);
        request.bytes += bytes;
        let weight = self.parcels.remove(&parcel).expect("a parcel comes once").weight;
        let source = &mut self.sources[request.source];
        source.note_delivered(now, weight);
        source.flying -= weight;
        self.received = (self.received.0 + bytes as f64, self.received.1 + weight as f64);
    }

    /// Reports the end of a request.
    pub fn ended(&mut self, now: Time, request: RequestId, ending: Ending) {
        let request = self.requests.remove(&request).expect("it was out");
        if self.sources[request.source].is_far && request.parcels.is_empty() {
            self.note_far(now, &request);
        }
        let Request { source: id, parcels, began, .. } = request;
        let source = &mut self.sources[id];
        source.note_ended(now);
        self.flying[source.tier as usize] -= usize::from(!source.is_far);
        if parcels.is_empty() && source.assigned > 0 {
            self.pace.record(now - began);
        }
        for parcel in &parcels {
            let state = self.parcels.get_mut(parcel).expect("it hasn't come");
            source.flying -= state.weight;
            state.state = State::Unrouted;
            state.tried.extend(matches!(ending, Ending::Answered | Ending::Failed).then_some(id));
            state.lacking += u8::from(ending == Ending::Answered && source.tier == Tier::Store);
            state.cancels += u32::from(ending == Ending::Quiet);
        }
        if matches!(ending, Ending::Failed | Ending::Quiet) {
            self.shun(now, id, SHUN_FAILED_FOR);
        }
        if ending == Ending::CutOff {
            self.leave_host(now, id);
        }
        if ending == Ending::Declined {
            self.sources[id].declines_until = now + DECLINED_FOR;
            let queued = Vec::from_iter(self.sources[id].queue.iter().map(|ticket| ticket.parcel));
            queued.iter().chain(&parcels).for_each(|parcel| self.give_back(now, *parcel));
        }
        for parcel in parcels {
            self.requeue(now, parcel);
            // A keeper may lack much, and the sources that then do the work must have a pace to be compared by.
            if let State::Queued(next) = self.parcels[&parcel].state
                && (ending, self.sources[id].tier) == (Ending::Answered, Tier::Keeper)
            {
                self.assign(parcel, next);
            }
        }
    }

    /// What to do now. Call it after every input, and some twenty times a second while it [needs time](Self::needs_time).
    pub fn poll(&mut self, now: Time, circumstances: Circumstances) -> Vec<Action> {
        let windows = circumstances.windows;
        while let Some(&(_, parcel)) = self.resting.first().filter(|(until, _)| *until <= now) {
            self.resting.pop_first();
            self.parcels.get_mut(&parcel).expect("a parcel at rest can't come").state = State::Unrouted;
            self.requeue(now, parcel);
        }
        self.take_over(now, circumstances);
        let may_ask = |source: &Source| !source.is_far && source.requests < windows.per_source;
        for tier in TIERS {
            while self.flying[tier as usize] < windows.tiers[tier as usize]
                && let Some(source) = self.next_source(tier, may_ask)
            {
                self.launch(now, source, windows);
            }
        }
        self.launch_far(now, windows);
        std::mem::take(&mut self.actions)
    }

    /// The bytes that a parcel is expected to have for each of its weight.
    pub(super) fn density(&self) -> f64 {
        self.received.0 / self.received.1
    }

    fn next_ticket(&self, source: SourceId) -> Option<Ticket> {
        self.sources[source].queue.first().copied().filter(|ticket| self.is_eager || !ticket.can_wait)
    }

    /// The source with the fewest requests, and among equals the next round the ring.
    pub(super) fn next_source(&mut self, tier: Tier, may_ask: impl Fn(&Source) -> bool) -> Option<SourceId> {
        let (count, cursor) = (self.sources.len(), self.cursors[tier as usize]);
        let is_ready = |id: &SourceId| {
            let source = &self.sources[*id];
            source.tier == tier && may_ask(source) && self.next_ticket(*id).is_some()
        };
        let ready = (0..count).map(|step| (step + cursor) % count).filter(is_ready);
        let next = ready.min_by_key(|id| self.sources[*id].requests)?;
        self.cursors[tier as usize] = next + 1;
        Some(next)
    }

    pub(super) fn launch(&mut self, now: Time, id: SourceId, windows: Windows) {
        let (request, density) = (self.next_request, self.density());
        let most_bytes = if self.sources[id].is_far { FAR_REQUEST_BYTES } else { REQUEST_BYTES };
        let (mut parcels, mut weight, mut round) = (Vec::new(), 0, 0);
        while weight as f64 * density < most_bytes
            && parcels.len() < REQUEST_PARCELS
            && let Some(Ticket { parcel, .. }) = self.next_ticket(id)
        {
            if windows.spreads_over_holders && self.move_to_idler_holder(now, parcel, id, weight) {
                continue;
            }
            self.dequeue(parcel);
            let state = self.parcels.get_mut(&parcel).expect("it was queued");
            (state.state, weight, round) =
                (State::Flying(request), weight + state.weight, round.max(state.round));
            parcels.push(parcel);
        }
        if parcels.is_empty() {
            return;
        }
        let source = &mut self.sources[id];
        source.note_asked(now);
        source.flying += weight;
        self.flying[source.tier as usize] += usize::from(!source.is_far);
        let far_bytes = if source.is_far { most_bytes.min(weight as f64 * density) } else { 0.0 };
        self.next_request += 1;
        let (tier, address) = (source.tier, source.address.clone());
        self.requests.insert(
            request,
            Request {
                source: id,
                parcels: parcels.clone(),
                weight,
                bytes: 0,
                far_bytes,
                began: now,
                is_cancelled: false,
            },
        );
        let is_optional = parcels.iter().all(|parcel| self.parcels[parcel].borrowed_from.is_some());
        self.actions.push(Action::Ask { request, tier, address, parcels, round, is_optional });
    }

    /// Gives a parcel to its other holder if that would still have less to do than the store `id` without it.
    fn move_to_idler_holder(&mut self, now: Time, parcel: u32, id: SourceId, taken: u64) -> bool {
        let load = |id: SourceId| self.sources[id].queued + self.sources[id].flying;
        let other = self.alternative(now, parcel, id).filter(|_| self.sources[id].tier == Tier::Store);
        let other = other.filter(|other| load(*other) + 2 * self.parcels[&parcel].weight <= load(id) + taken);
        let Some(other) = other else { return false };
        if self.parcels[&parcel].assigned_to == Some(id) {
            self.assign(parcel, other);
        }
        self.prefer(now, parcel, other);
        true
    }

    /// The sources that the parcel may still try in this round, best first.
    pub(super) fn untried(&self, parcel: u32) -> impl Iterator<Item = SourceId> {
        let state = &self.parcels[&parcel];
        let may_wait_for =
            |source: SourceId| state.ticket.can_wait || self.sources[source].tier != Tier::Relay;
        state
            .route
            .iter()
            .copied()
            .filter(move |source| !state.tried.contains(source) && may_wait_for(*source))
    }

    /// The source that the parcel is on its way from, unless that request has been cancelled.
    pub(super) fn asked_for(&self, parcel: u32) -> Option<SourceId> {
        let State::Flying(request) = self.parcels[&parcel].state else { return None };
        Some(&self.requests[&request]).filter(|request| !request.is_cancelled).map(|request| request.source)
    }

    /// Where a parcel could go from `source`. One of a higher tier would only wait for the same store. No gain in time is
    /// worth another crossing between sites, which a second keeper would make too.
    pub(super) fn alternative(&self, now: Time, parcel: u32, source: SourceId) -> Option<SourceId> {
        self.untried(parcel).find(|other| {
            let (its, own) = (&self.sources[*other], &self.sources[source]);
            *other != source
                && its.shunned_until <= now
                && (own.is_far || !its.is_far)
                && (own.tier != Tier::Keeper || !self.must_cross(parcel))
                && (own.tier != Tier::Store || its.tier == Tier::Store)
        })
    }

    /// Makes `source` the parcel's best.
    pub(super) fn prefer(&mut self, now: Time, parcel: u32, source: SourceId) {
        let state = self.parcels.get_mut(&parcel).expect("it hasn't come");
        state.route.sort_by_key(|other| *other != source);
        state.borrowed_from = None;
        self.requeue(now, parcel);
    }

    fn give_back(&mut self, now: Time, parcel: u32) {
        if let Some(source) = self.parcels[&parcel].borrowed_from {
            self.prefer(now, parcel, source);
        }
    }

    /// The first holder of the parcel that may be offered optional work.
    pub(super) fn spare_store(&self, now: Time, parcel: u32) -> Option<SourceId> {
        let is_near_store = |source: &Source| source.tier == Tier::Store && !source.is_far;
        let store = self.untried(parcel).find(|source| is_near_store(&self.sources[*source]));
        store.filter(|store| {
            self.sources[*store].shunned_until.max(self.sources[*store].declines_until) <= now
        })
    }

    pub(super) fn cancel(&mut self, request: RequestId) {
        if !std::mem::replace(&mut self.requests.get_mut(&request).expect("it is out").is_cancelled, true) {
            self.actions.push(Action::Cancel(request));
        }
    }

    /// Has every parcel turn from a source to its others.
    pub(super) fn turn_from(&mut self, now: Time, source: SourceId) {
        self.parcels.values_mut().for_each(|parcel| parcel.tried.push(source));
        let own = self.requests.iter().filter(|(_, request)| request.source == source);
        Vec::from_iter(own.map(|(id, _)| *id)).into_iter().for_each(|request| self.cancel(request));
        self.shun(now, source, Duration::ZERO);
    }

    /// A host that reaches no store is as slow a relay as it is a keeper.
    fn leave_host(&mut self, now: Time, source: SourceId) {
        let address = self.sources[source].address.clone();
        for tier in [Tier::Keeper, Tier::Relay] {
            if let Some(&role) = self.source_ids[tier as usize].get(&address) {
                self.turn_from(now, role);
            }
        }
    }

    pub(super) fn shun(&mut self, now: Time, source: SourceId, duration: Duration) {
        self.sources[source].shunned_until = now + duration;
        for ticket in self.sources[source].queue.clone() {
            self.requeue(now, ticket.parcel);
        }
    }

    fn dequeue(&mut self, parcel: u32) {
        let state = self.parcels.get_mut(&parcel).expect("it hasn't come");
        if let State::Queued(id) = state.state {
            self.sources[id].queue.remove(&state.ticket);
            self.sources[id].queued -= state.weight;
            state.state = State::Unrouted;
        }
    }

    /// Puts a parcel that is neither on its way nor at rest in the queue of its best source.
    fn requeue(&mut self, now: Time, parcel: u32) {
        self.dequeue(parcel);
        let best = self.untried(parcel).min_by_key(|source| self.sources[*source].shunned_until > now);
        let state = self.parcels.get_mut(&parcel).expect("it hasn't come");
        match (state.state, best) {
            (State::Unrouted, Some(id)) => {
                self.sources[id].queue.insert(state.ticket);
                self.sources[id].queued += state.weight;
                state.state = State::Queued(id);
            }
            (State::Unrouted, None) => {
                self.actions.push(Action::Stuck { parcel, lacking: state.lacking >= 2 });
                (state.ticket.can_wait, state.lacking) = (true, 0);
                (state.state, state.round) = (State::Resting, (state.round + 1).min(MAX_ROUNDS));
                state.tried.clear();
                self.resting.insert((now + REST_PER_ROUND * state.round, parcel));
            }
            _ => {}
        }
    }

    pub(super) fn source(&mut self, tier: Tier, address: &str) -> SourceId {
        let ids = &mut self.source_ids[tier as usize];
        ids.get(address).copied().unwrap_or_else(|| {
            ids.insert(address.to_owned(), self.sources.len());
            self.sources.push(Source::new(tier, address.to_owned()));
            self.sources.len() - 1
        })
    }
}
