//! Which parcel a host pulls from where, and when it gives up on a source.
//!
//! A parcel's route is its owner in the cohort, its second source, then its two stores. Pulls from stores
//! have a window of their own and never wait for a relay, so relays can't wait for each other in a cycle.
//!
//! The caller runs each [`Order::Pull`], and reports its end with [`Scheduler::finished`] only once it has
//! stopped writing, also after an [`Order::Cancel`]. A parcel never has two pulls at a time.

mod deal;
mod loss;
mod pace;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
    time::Duration,
};

pub use deal::deal;
pub use loss::LossCheck;
use pace::Pace;

use crate::{Located, Time};

/// The most pulls in flight from the cohort.
const RELAY_WINDOW: usize = 20;
/// The most pulls in flight from stores. A member of a cohort takes only its part of this, so that its first
/// parcels arrive early and it has something to relay.
const STORE_WINDOW: usize = 16;
/// But it takes at least this many.
const MIN_STORE_WINDOW: usize = 4;
/// The most pulls in flight from one source. Several connections fill a link that one can't.
const PULLS_PER_SOURCE: usize = 8;
/// How long a source that failed or fell behind is passed over.
const SHUN_FOR: Duration = Duration::from_secs(5);
/// How long a parcel rests after its whole route has failed, times the rounds so far.
const REST_PER_ROUND: Duration = Duration::from_millis(100);
/// The most rounds that lengthen rests and patience.
const MAX_ROUNDS: u32 = 8;
/// With this few sources still sending, they are compared with the past and not with each other.
const TAIL_SOURCES: usize = 2;
/// At most one source in this many is passed over for being slow.
const SOURCES_PER_LAGGARD: usize = 16;

/// What a source is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    /// A holder of the extent.
    Store,
    /// A member of the cohort.
    Relay,
}

/// What the caller must do.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the fields are described with their variant")]
pub enum Order {
    /// Pull a parcel. `round` counts how often its whole route has failed.
    Pull { parcel: u32, kind: Kind, address: String, round: u32 },
    /// Stop its pull.
    Cancel(u32),
    /// Its whole route has failed, and will be tried again. `lacking` tells that both stores answered, and
    /// neither has the extent.
    Stuck { parcel: u32, lacking: bool },
}

/// How a pull ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    /// The parcel is staged and verified.
    Staged,
    /// The source works, but doesn't have this parcel.
    Lacking,
    /// The source failed or refused.
    Failed,
    /// It was cancelled.
    Cancelled,
}

type SourceId = usize;

#[derive(Debug)]
struct Source {
    kind: Kind,
    address: String,
    queue: VecDeque<u32>,
    flying: usize,
    shunned_until: Time,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum State {
    #[default]
    Unrouted,
    Queued(SourceId),
    Flying,
    Resting,
    Staged,
}

#[derive(Debug, Default)]
struct Parcel {
    extent: u32,
    len: u32,
    state: State,
    /// Another host waits for it, so it may only come from a store.
    relayed: bool,
    tried: Vec<SourceId>,
    lacking: u8,
    round: u32,
    cancels: u32,
}

#[derive(Debug)]
struct Flight {
    source: SourceId,
    began: Time,
    cancelled: bool,
}

/// Schedules the pulls of one demand of one publish.
#[derive(Debug)]
pub struct Scheduler {
    parcels: Vec<Parcel>,
    holders: BTreeMap<u32, [SourceId; 2]>,
    sources: Vec<Source>,
    source_ids: BTreeMap<(Kind, String), SourceId>,
    /// The cohort in its common order. `None` is this host.
    cohort: Vec<Option<SourceId>>,
    owners: Vec<[u32; 2]>,
    flights: BTreeMap<u32, Flight>,
    resting: BTreeSet<(Time, u32)>,
    /// Whether this host wants everything, or only what others ask it for.
    eager: bool,
    missing: usize,
    /// How many parcels have known holders.
    located: usize,
    rotation: usize,
    /// For each kind, where the search for the next source starts.
    cursors: [SourceId; 2],
    pace: Pace,
    orders: Vec<Order>,
}

impl Scheduler {
    /// Takes each parcel's extent and length, in order. `rotation` should differ from host to host.
    pub fn new(parcels: impl Iterator<Item = (u32, u32)>, rotation: u32) -> Self {
        let parcels: Vec<_> =
            parcels.map(|(extent, len)| Parcel { extent, len, ..Default::default() }).collect();
        Self {
            missing: parcels.len(),
            located: 0,
            parcels,
            holders: BTreeMap::new(),
            sources: Vec::new(),
            source_ids: BTreeMap::new(),
            cohort: Vec::new(),
            owners: Vec::new(),
            flights: BTreeMap::new(),
            resting: BTreeSet::new(),
            eager: false,
            rotation: rotation as usize,
            cursors: [rotation as usize; 2],
            pace: Pace::default(),
            orders: Vec::new(),
        }
    }

    /// Whether every parcel is staged.
    pub fn is_complete(&self) -> bool {
        self.missing == 0
    }

    /// Whether time alone could bring a new order.
    pub fn is_busy(&self) -> bool {
        !self.flights.is_empty() || !self.resting.is_empty()
    }

    /// Says whether this host wants every parcel.
    pub fn set_eager(&mut self, now: Time, eager: bool) {
        if std::mem::replace(&mut self.eager, eager) != eager {
            self.reroute_all(now);
        }
    }

    /// Gives the cohort's addresses, and this host's. Members that have left keep their share, which falls
    /// to its second sources: dealing again would move everyone's.
    pub fn set_cohort(&mut self, now: Time, members: &[String], me: &str) {
        let cohort: Vec<_> =
            members.iter().map(|member| (member != me).then(|| self.source(Kind::Relay, member))).collect();
        let known: BTreeSet<_> = self.cohort.iter().collect();
        if cohort.iter().any(|member| !known.contains(member)) {
            self.rotation = cohort.iter().position(Option::is_none).unwrap_or(self.rotation);
            let lens: Vec<_> = self.parcels.iter().map(|parcel| parcel.len).collect();
            self.owners = deal(&lens, cohort.len(), self.rotation % cohort.len());
            self.cursors[Kind::Relay as usize] = cohort[(self.rotation + 1) % cohort.len()].unwrap_or(0);
            self.cohort = cohort;
            self.reroute_all(now);
        }
    }

    /// Says where an extent is, or is now.
    pub fn locate(&mut self, now: Time, extent: &Located) {
        let parcels = self.parcels_of(extent.index);
        let holders = extent.holders.each_ref().map(|address| self.source(Kind::Store, address));
        self.located += if self.holders.contains_key(&extent.index) { 0 } else { parcels.len() };
        if !parcels.is_empty() && self.holders.insert(extent.index, holders) != Some(holders) {
            for parcel in parcels {
                self.parcels[parcel as usize].lacking = 0;
                self.reroute(now, parcel);
            }
        }
    }

    /// Another host waits for this parcel, so it goes first, and comes from a store.
    pub fn read_through(&mut self, now: Time, parcel: u32) {
        if !std::mem::replace(&mut self.parcels[parcel as usize].relayed, true) {
            if self.flights.get(&parcel).is_some_and(|flight| self.sources[flight.source].kind == Kind::Relay)
            {
                self.cancel(parcel);
            }
            self.reroute(now, parcel);
        }
    }

    /// Reports the end of a pull.
    pub fn finished(&mut self, now: Time, parcel: u32, ending: Ending) {
        let flight = self.flights.remove(&parcel).expect("only a pull in flight ends");
        let (source, state) = (&mut self.sources[flight.source], &mut self.parcels[parcel as usize]);
        source.flying -= 1;
        if ending == Ending::Staged {
            (state.state, state.tried) = (State::Staged, Vec::new());
            self.missing -= 1;
            return self.pace.record(flight.began, now);
        }
        state.state = State::Unrouted;
        state.tried.push(flight.source);
        match ending {
            Ending::Lacking if source.kind == Kind::Store => state.lacking += 1,
            Ending::Failed => self.shun(now, flight.source),
            _ => {}
        }
        self.reroute(now, parcel);
    }

    /// What to do now. Call it after every input, and a few times a second while [`Self::is_busy`].
    pub fn poll(&mut self, now: Time) -> Vec<Order> {
        while let Some(&(_, parcel)) = self.resting.first().filter(|(until, _)| *until <= now) {
            self.resting.pop_first();
            self.parcels[parcel as usize].state = State::Unrouted;
            self.reroute(now, parcel);
        }
        self.cancel_laggards(now);
        for kind in [Kind::Store, Kind::Relay] {
            let flying =
                self.flights.values().filter(|flight| self.sources[flight.source].kind == kind).count();
            for _ in flying..self.window(kind) {
                let Some(source) = self.next_source(kind) else { break };
                self.launch(now, source);
            }
        }
        std::mem::take(&mut self.orders)
    }

    fn window(&self, kind: Kind) -> usize {
        match kind {
            Kind::Store => (STORE_WINDOW / self.cohort.len().max(1)).max(MIN_STORE_WINDOW),
            // While only some parcels are located, only their owners have work. Every host would fill its
            // window from those few, and be stuck in their queues when the rest come.
            Kind::Relay => (RELAY_WINDOW * self.located)
                .div_ceil(self.cohort.len().min(self.parcels.len()).max(1))
                .min(RELAY_WINDOW),
        }
    }

    /// The least busy source. Among equals each host takes the next round the ring from its own place, so
    /// that the hosts stay spread over the sources.
    fn next_source(&mut self, kind: Kind) -> Option<SourceId> {
        let (count, cursor) = (self.sources.len(), &mut self.cursors[kind as usize]);
        let ready = (0..count).map(|k| (k + *cursor) % count).filter(|id| {
            let source = &self.sources[*id];
            source.kind == kind && !source.queue.is_empty() && source.flying < PULLS_PER_SOURCE
        });
        ready.min_by_key(|id| self.sources[*id].flying).inspect(|id| *cursor = id + 1)
    }

    fn launch(&mut self, now: Time, id: SourceId) {
        let source = &mut self.sources[id];
        let parcel = source.queue.pop_front().expect("chosen for its queue");
        source.flying += 1;
        let state = &mut self.parcels[parcel as usize];
        state.state = State::Flying;
        self.flights.insert(parcel, Flight { source: id, began: now, cancelled: false });
        self.orders.push(Order::Pull {
            parcel,
            kind: source.kind,
            address: source.address.clone(),
            round: state.round,
        });
    }

    fn cancel_laggards(&mut self, now: Time) {
        let Some(late_after) = self.pace.late_after() else { return };
        let sending: BTreeSet<_> = self.flights.values().map(|flight| flight.source).collect();
        let late = self.flights.iter().filter(|(parcel, flight)| {
            // Each cancel doubles the next wait, so that a parcel can't be passed round for ever.
            let limit = late_after * (1 << self.parcels[**parcel as usize].cancels.min(MAX_ROUNDS));
            !flight.cancelled
                && now > flight.began + limit
                && (sending.len() <= TAIL_SOURCES || self.pace.has_overtaken(flight.began))
                && self
                    .route(**parcel)
                    .any(|other| other != flight.source && self.sources[other].shunned_until <= now)
        });
        let late: Vec<_> = late.map(|(parcel, flight)| (*parcel, flight.source)).collect();
        for (parcel, source) in late {
            // When many sources are slow the cause isn't theirs, and moving their load only adds to it.
            let kind = self.sources[source].kind;
            let peers = self.sources.iter().filter(|other| other.kind == kind);
            let (count, shunned) =
                (peers.clone().count(), peers.filter(|other| other.shunned_until > now).count());
            if self.sources[source].shunned_until <= now && shunned >= count.div_ceil(SOURCES_PER_LAGGARD) {
                continue;
            }
            self.parcels[parcel as usize].cancels += 1;
            self.cancel(parcel);
            self.shun(now, source);
        }
    }

    fn cancel(&mut self, parcel: u32) {
        self.flights.get_mut(&parcel).expect("in flight").cancelled = true;
        self.orders.push(Order::Cancel(parcel));
    }

    fn shun(&mut self, now: Time, source: SourceId) {
        self.sources[source].shunned_until = now + SHUN_FOR;
        for parcel in std::mem::take(&mut self.sources[source].queue) {
            self.parcels[parcel as usize].state = State::Unrouted;
            self.reroute(now, parcel);
        }
    }

    /// The sources that the parcel hasn't tried in this round, best first.
    fn route(&self, parcel: u32) -> impl Iterator<Item = SourceId> {
        let state = &self.parcels[parcel as usize];
        let mut stores = self.holders[&state.extent];
        let backlog = stores.map(|store| self.sources[store].queue.len() + self.sources[store].flying);
        if (backlog[0], (parcel as usize + self.rotation) % 2) > (backlog[1], 0) {
            stores.reverse();
        }
        let owners = self.owners.get(parcel as usize).filter(|_| !state.relayed);
        let [owner, second] = owners.map_or([None; 2], |owners| owners.map(|at| self.cohort[at as usize]));
        // An owner that can reach neither store may still reach a host that can.
        let [first, last] =
            if owner.is_some() { [[owner, second], [None; 2]] } else { [[None; 2], [second, None]] };
        let route = first.into_iter().chain(stores.map(Some)).chain(last);
        route.flatten().filter(|source| !state.tried.contains(source))
    }

    fn reroute_all(&mut self, now: Time) {
        for parcel in self.sources.iter_mut().flat_map(|source| std::mem::take(&mut source.queue)) {
            self.parcels[parcel as usize].state = State::Unrouted;
        }
        for parcel in 0..self.parcels.len() as u32 {
            self.reroute(now, parcel);
        }
    }

    /// Puts a parcel that isn't on its way in the queue of its best source.
    fn reroute(&mut self, now: Time, parcel: u32) {
        let state = &mut self.parcels[parcel as usize];
        match state.state {
            State::Flying | State::Resting | State::Staged => return,
            State::Queued(source) => self.sources[source].queue.retain(|queued| *queued != parcel),
            State::Unrouted => {}
        }
        state.state = State::Unrouted;
        if !(self.eager || state.relayed) || !self.holders.contains_key(&state.extent) {
            return;
        }
        let best = self.route(parcel).min_by_key(|source| self.sources[*source].shunned_until > now);
        let state = &mut self.parcels[parcel as usize];
        match best {
            Some(source) if state.relayed => self.sources[source].queue.push_front(parcel),
            Some(source) => self.sources[source].queue.push_back(parcel),
            None => {
                self.orders.push(Order::Stuck { parcel, lacking: state.lacking >= 2 });
                (state.relayed, state.lacking, state.round) = (false, 0, (state.round + 1).min(MAX_ROUNDS));
                state.tried.clear();
                self.resting.insert((now + REST_PER_ROUND * state.round, parcel));
            }
        }
        state.state = best.map_or(State::Resting, State::Queued);
    }

    fn parcels_of(&self, extent: u32) -> Range<u32> {
        let before = |extent| self.parcels.partition_point(|parcel| u64::from(parcel.extent) < extent) as u32;
        before(u64::from(extent))..before(u64::from(extent) + 1)
    }

    fn source(&mut self, kind: Kind, address: &str) -> SourceId {
        *self.source_ids.entry((kind, address.to_owned())).or_insert_with(|| {
            let address = address.to_owned();
            self.sources.push(Source {
                kind,
                address,
                queue: VecDeque::new(),
                flying: 0,
                shunned_until: Time::ZERO,
            });
            self.sources.len() - 1
        })
    }
}
