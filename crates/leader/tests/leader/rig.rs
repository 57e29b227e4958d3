//! A leader whose log, clock and stores the test drives.

use std::{collections::VecDeque, time::Duration};

use reshard_base::{Error, ErrorKind, Hash, NodeId, Result, Scope, timing::LEADER_TICK};
use reshard_catalog::{Catalog, Command};
use reshard_leader::{Action, Call, Clock, Event, Leader, Ticket};
use reshard_plan::{DType, Declaration, Shard};
use reshard_wire::{
    ClusterStatus, Condition, Durability, FeatureLevels, Inventory, Peer, Placed, PublishId, PublishOptions,
    Standing, Time,
    launch::LaunchId,
    message::{
        ArchiveOrder, CatalogRequest, CatalogResponse, Closing, Heartbeat, Occasion, Opening, Receipt,
    },
};

pub const MODEL: &str = "m";
/// The first publish of the first group.
pub const FIRST: PublishId = PublishId { group: 1, sequence: 0 };

pub fn peer(store: u64) -> Peer {
    Peer { id: NodeId(store), address: format!("store{store}:7400") }
}

pub fn register(store: u64, host: u64) -> Command {
    Command::RegisterStore { peer: peer(store), host: format!("host{host}"), place: Default::default() }
}

/// A catalog with stores 1 to 3, each on its own host.
pub fn with_stores() -> Catalog {
    let mut catalog = Catalog::default();
    (1..=3).for_each(|store| drop(catalog.apply(register(store, store))));
    catalog
}

/// What a leader does before all else.
pub fn raised(mut catalog: Catalog) -> Catalog {
    catalog.apply(Command::RaiseLevel { to: FeatureLevels::own().lowest }).unwrap();
    catalog
}

pub fn placed(holders: [u64; 2]) -> Placed {
    Placed { digest: Hash([7; 16]), holders: holders.map(NodeId).into(), is_delta: false, stand_in: None }
}

/// In these tests a run's name stands for one launch.
pub fn launch(run: &str) -> LaunchId {
    LaunchId::draw(|| reshard_base::checksum(run.as_bytes()))
}

/// Each rank has one row, and so one extent. One process has it in all launches.
pub fn opening(run: &str, rank: u32, world_size: u32, token: u64) -> CatalogRequest {
    let shard = Shard::part("w", DType::U8, &[world_size.into(), 8], &[rank.into(), 0], &[1, 8]);
    let declaration = Declaration::new(&[shard], &[], world_size).unwrap();
    let (model, launch, run, host) = (MODEL.into(), launch(run), run.into(), "host1".into());
    let (has_opened, has_heard_of, is_standby) = Default::default();
    CatalogRequest::Open(Opening {
        model,
        run,
        rank,
        world_size,
        token,
        host,
        declaration,
        launch,
        process: rank.into(),
        has_opened,
        has_heard_of,
        is_standby,
        claim: None,
        unanswered: None,
    })
}

/// An opening of run "a" in a group of two, by a rank that has been in one before.
pub fn reopening(rank: u32, token: u64) -> CatalogRequest {
    let CatalogRequest::Open(opening) = opening("a", rank, 2, token) else { unreachable!() };
    CatalogRequest::Open(Opening { has_opened: true, ..opening })
}

pub fn closing(publish: PublishId, rank: u32, holders: [u64; 2], options: PublishOptions) -> CatalogRequest {
    let closing = Some(Closing { options, durability: Durability::Disk, ..Default::default() });
    CatalogRequest::Receipt(Receipt { publish, rank, extents: vec![(rank, placed(holders))], closing })
}

pub fn heartbeat(store: u64, host: u64, inventory: Option<Inventory>) -> CatalogRequest {
    CatalogRequest::Heartbeat(Heartbeat {
        peer: peer(store),
        host: format!("host{host}"),
        place: Default::default(),
        store: true,
        inventory,
        standing: Default::default(),
        keeping: Default::default(),
        sequel: None,
        repeats: Vec::new(),
        readings: Default::default(),
        usage: Default::default(),
        condition: Condition { feature_levels: FeatureLevels::own(), ..Default::default() },
    })
}

/// The heartbeat of a store on its own host.
pub fn heartbeat_with(store: u64, inventory: Option<Inventory>, standing: Standing) -> CatalogRequest {
    let CatalogRequest::Heartbeat(beat) = heartbeat(store, store, inventory) else { unreachable!() };
    CatalogRequest::Heartbeat(Heartbeat { standing: standing.into(), ..beat })
}

#[track_caller]
pub fn assert_refused<T: std::fmt::Debug>(result: Result<T>, kind: ErrorKind, words: &str) {
    let error = result.unwrap_err();
    assert!(error.kind == kind && error.message.contains(words), "{error:?}");
}

pub struct Rig {
    pub catalog: Catalog,
    /// While set, proposals and barriers wait.
    pub stalled: bool,
    /// That of the credential which sends the requests.
    pub scope: Scope,
    pub proposals: VecDeque<(Option<Ticket>, Command)>,
    /// The confirmations and repairs that stores haven't answered, each with its store.
    pub asked: Vec<(u64, Ticket)>,
    /// The passes of reading that they haven't answered, each with its store and its number of versions.
    pub passes: Vec<(u64, Ticket, usize)>,
    pub last_repair: Option<reshard_wire::salvage::RepairOrder>,
    /// The uploads that they haven't answered.
    pub uploads: Vec<(u64, Ticket, ArchiveOrder)>,
    pub last_occasion: Option<Occasion>,
    /// What a store says of its room without these publishes.
    pub room_without: fn(u64, &[PublishId]) -> Result<u64>,
    pub leader: Leader,
    pub now: Time,
    /// The leader's wall clock at time 0. Without it that clock stands still.
    pub epoch_ms: Option<u64>,
    calls: u64,
    barriers: Vec<Ticket>,
    replies: Vec<(Call, Result<CatalogResponse>)>,
}

impl Rig {
    pub fn new() -> Self {
        let (stalled, proposals, asked, passes, last_occasion, now, calls, barriers, replies) =
            Default::default();
        let (catalog, leader) = (raised(with_stores()), Leader::new(1, now));
        Self {
            catalog,
            stalled,
            scope: Scope::ALL,
            proposals,
            asked,
            passes,
            uploads: Vec::new(),
            last_repair: None,
            room_without: |_, _| Ok(0),
            last_occasion,
            leader,
            now,
            epoch_ms: None,
            calls,
            barriers,
            replies,
        }
    }

    /// With group 1 open, of run "a", and ranks whose tokens are their numbers.
    pub fn with_group(world_size: u32) -> Self {
        let mut rig = Self::new();
        (0..world_size).for_each(|rank| _ = rig.send(opening("a", rank, world_size, rank.into())));
        rig
    }

    /// With version 1, whose one extent is on stores 1 and 2.
    pub fn with_version() -> Self {
        let mut rig = Self::with_group(1);
        rig.send(closing(FIRST, 0, [1, 2], PublishOptions::default()));
        rig.confirm_all();
        rig
    }

    /// The old leader's proposals stay in the log.
    pub fn change_leader(&mut self) {
        self.leader = Leader::new(2, self.now);
        self.proposals.iter_mut().for_each(|(ticket, _)| *ticket = None);
        self.asked.clear();
        self.passes.clear();
        self.uploads.clear();
    }

    pub fn handle(&mut self, event: Event) {
        let unix_ms = self.epoch_ms.map_or(1, |epoch_ms| epoch_ms + self.now.as_millis() as u64);
        for action in self.leader.handle(Clock { now: self.now, unix_ms }, &self.catalog, event) {
            match action {
                Action::Reply(call, response) => self.replies.push((call, response)),
                Action::Propose(ticket, command) => self.proposals.push_back((Some(ticket), command)),
                Action::Barrier(ticket) => self.barriers.push(ticket),
                Action::Seal(ticket, job) => self.handle(Event::Sealed(ticket, job.run())),
                Action::ReadBack { ticket, store, parts, .. } => {
                    self.passes.push((store.id.0, ticket, parts.len()))
                }
                Action::Forecast { ticket, store, deletions } => {
                    let after = |round| (self.room_without)(store.id.0, &deletions.rounds[..=round].concat());
                    self.handle(Event::Forecast(ticket, (0..deletions.rounds.len()).map(after).collect()))
                }
                Action::Archive { ticket, store, order } => self.uploads.push((store.id.0, ticket, *order)),
                Action::Repair { ticket, store, order } => {
                    self.last_repair = Some(order);
                    self.asked.push((store.id.0, ticket));
                }
                Action::Confirm { ticket, store, occasion, .. } => {
                    self.last_occasion = Some(occasion);
                    self.asked.push((store.id.0, ticket));
                }
            }
        }
        if !self.stalled {
            self.resume();
        }
    }

    /// Commits all that waits.
    pub fn resume(&mut self) {
        // Or each proposal would take a frame of the stack.
        self.stalled = true;
        while let Some((ticket, command)) = self.proposals.pop_front() {
            let outcome = self.catalog.apply(command);
            ticket.into_iter().for_each(|ticket| self.handle(Event::Applied(ticket, outcome.clone())));
        }
        self.stalled = false;
        while let Some(ticket) = self.barriers.pop() {
            self.handle(Event::Passed(ticket));
        }
    }

    /// Sends a request as a live process does, which repeats an opening if the leader asks for that.
    pub fn send(&mut self, request: CatalogRequest) -> Call {
        let call = self.send_once(request.clone());
        match (request, self.replies.last()) {
            (CatalogRequest::Open(opening), Some(&(to, Ok(CatalogResponse::Waiting(token)))))
                if to == call =>
            {
                self.send_once(CatalogRequest::Open(Opening { has_heard_of: Some(token), ..opening }))
            }
            _ => call,
        }
    }

    pub fn send_once(&mut self, request: CatalogRequest) -> Call {
        self.calls += 1;
        let call = Call(self.calls);
        self.handle(Event::Request(call, request, self.scope.clone()));
        call
    }

    pub fn reply(&mut self, call: Call) -> Option<Result<CatalogResponse>> {
        let mut replies = self.replies.extract_if(.., |(answered, _)| *answered == call);
        let first = replies.next();
        assert!(replies.next().is_none(), "a call is answered once");
        first.map(|(_, response)| response)
    }

    pub fn take_replies(&mut self) -> Vec<(Call, Result<CatalogResponse>)> {
        std::mem::take(&mut self.replies)
    }

    #[track_caller]
    pub fn ask(&mut self, request: CatalogRequest) -> Result<CatalogResponse> {
        let call = self.send(request);
        self.reply(call).expect("it is answered at once")
    }

    pub fn status(&mut self) -> ClusterStatus {
        let Ok(CatalogResponse::Status(status)) = self.ask(CatalogRequest::Status) else {
            panic!("no status")
        };
        status
    }

    pub fn asked_stores(&self) -> Vec<u64> {
        self.asked.iter().map(|(store, _)| *store).collect()
    }

    pub fn answer(&mut self, store: u64, result: Result<(), Error>) {
        let at = self.asked.iter().position(|(asked, _)| *asked == store).expect("the store was asked");
        let (_, ticket) = self.asked.remove(at);
        self.handle(Event::Answered(ticket, result));
    }

    pub fn confirm_all(&mut self) {
        self.asked_stores().into_iter().for_each(|store| self.answer(store, Ok(())));
    }

    /// Lets time pass. Each second begins with these requests.
    pub fn pass(&mut self, seconds: u64, requests: &[CatalogRequest]) {
        for _ in 0..seconds {
            requests.iter().for_each(|request| _ = self.send(request.clone()));
            self.tick(Duration::from_secs(1).div_duration_f64(LEADER_TICK).round() as u32);
        }
    }

    pub fn tick(&mut self, ticks: u32) {
        for _ in 0..ticks {
            self.now += LEADER_TICK;
            self.handle(Event::Tick);
        }
    }
}
