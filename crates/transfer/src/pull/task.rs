//! The task that carries out a transfer's schedule.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::future::OptionFuture;
use parking_lot::Mutex;
use reshard_base::Result;
use reshard_plan::MAX_PARCEL_BYTES;
use reshard_session::Effort;
use reshard_wire::{
    Located,
    message::{PullTime, Roster},
};
use tokio::{
    sync::{mpsc, oneshot, watch},
    task::{self, AbortHandle, JoinError, JoinSet},
    time::{Instant, MissedTickBehavior},
};

use super::{
    request::{Arrival, Request},
    transfer::{Reach, Sighted, Sink, Transfer, is_worth_sharing},
};
use crate::schedule::{Action, Circumstances, Ending, FarWindow, Meter, RequestId, Routes, Scheduler};

/// How often requests in flight are checked for falling behind.
const CHECK_EVERY: Duration = Duration::from_millis(50);
/// Until some have come, patches are taken to have this share of the bytes that they stand for.
const GUESSED_DENSITY: f64 = 1.0 / 32.0;

/// What the task that pulls is told.
pub(super) enum Input {
    Wake,
    Locate(Vec<Located>),
    /// One more, or one fewer, wants every parcel that is located.
    Want(bool),
    /// The sender is dropped once the parcel has come, or no source would give it.
    Hurry(u32, Arc<Located>, oneshot::Sender<()>),
}

/// What a task that pulls reports.
#[derive(Clone, Debug, Default)]
pub enum Progress {
    /// It is under way.
    #[default]
    Pulling,
    /// No source would give some part.
    Stuck {
        /// An extent that both its holders say they lack.
        lacking: Option<u32>,
        /// How long ago that part was first stuck.
        lasted: Duration,
    },
    /// Every parcel has come, or the sink has failed.
    Complete,
}

/// The process's link, which all its transfers share.
struct Link {
    began: Instant,
    meter: Mutex<Meter>,
    far_window: Mutex<FarWindow>,
}

impl Default for Link {
    fn default() -> Self {
        Self { began: Instant::now(), meter: Mutex::default(), far_window: Mutex::default() }
    }
}

/// How far one parcel is.
#[derive(Clone, Default)]
enum Stage {
    #[default]
    Unlocated,
    Located(Arc<Located>),
    Here,
}

pub(super) struct Puller<S> {
    transfer: Arc<Transfer>,
    sink: Arc<S>,
    progress: watch::Sender<Progress>,
    scheduler: Scheduler,
    routes: Routes,
    link: Arc<Link>,
    stages: Vec<Stage>,
    /// How many parcels have been located, and how many have come.
    located: usize,
    pub here: Arc<AtomicUsize>,
    wants: usize,
    /// An extent has gone, as after an aborted publish. Pulling rests until extents are located again.
    is_halted: bool,
    requests: JoinSet<Result<Ending>>,
    running: BTreeMap<task::Id, (RequestId, AbortHandle)>,
    arrivals: (mpsc::UnboundedSender<Arrival>, mpsc::UnboundedReceiver<Arrival>),
    waiters: BTreeMap<u32, Vec<oneshot::Sender<()>>>,
    /// When each parcel that hasn't come was first refused by all its sources.
    stuck_since: BTreeMap<u32, Instant>,
    /// The bytes that have come, and for how long a request has been out.
    bytes: u64,
    busy: Duration,
}

impl<S: Sink> Puller<S> {
    pub fn new(transfer: Transfer, sink: Arc<S>, progress: watch::Sender<Progress>) -> Self {
        let environment = &transfer.session.environment;
        let density = if transfer.goal.base.is_some() { GUESSED_DENSITY } else { 1.0 };
        Self {
            scheduler: Scheduler::new(density, environment.random_u64() as u32 as usize),
            routes: Routes::direct(transfer.takes_patches).with_base(transfer.goal.base.is_some()),
            link: environment.global(),
            stages: vec![Stage::default(); transfer.weights.len()],
            transfer: Arc::new(transfer),
            sink,
            progress,
            located: 0,
            here: Arc::default(),
            wants: 0,
            is_halted: false,
            requests: JoinSet::new(),
            running: BTreeMap::new(),
            arrivals: mpsc::unbounded_channel(),
            waiters: BTreeMap::new(),
            stuck_since: BTreeMap::new(),
            bytes: 0,
            busy: Duration::ZERO,
        }
    }

    fn now(&self) -> Duration {
        self.link.began.elapsed()
    }

    pub async fn run(mut self, mut inputs: mpsc::UnboundedReceiver<Input>) {
        let mut roster = match &self.transfer.reach {
            Reach::Peers(peers) => {
                self.scheduler.hindsight = peers.hindsight();
                Some(peers.roster())
            }
            Reach::Stores(_) | Reach::Keepers(..) => None,
        };
        self.link.far_window.lock().share_among(*self.transfer.session.roster_size.lock());
        self.scheduler.far_window = *self.link.far_window.lock();
        self.plan(&mut roster).await;
        let mut check = tokio::time::interval(CHECK_EVERY);
        check.set_missed_tick_behavior(MissedTickBehavior::Delay);
        while self.here.load(Relaxed) < self.stages.len() && !self.sink.has_failed() {
            self.act();
            let (before, is_asking) = (Instant::now(), !self.requests.is_empty());
            tokio::select! {
                biased;
                Some(arrival) = self.arrivals.1.recv() => {
                    self.arrived(arrival);
                    self.take_arrivals();
                }
                Some(ended) = self.requests.join_next_with_id() => self.ended(ended),
                input = inputs.recv() => match input {
                    Some(input) => {
                        self.take(input);
                        // What comes together shares requests.
                        while let Ok(input) = inputs.try_recv() {
                            self.take(input);
                        }
                    }
                    None => return,
                },
                Some(Ok(())) = OptionFuture::from(roster.as_mut().map(watch::Receiver::changed)) => {
                    self.plan(&mut roster).await;
                }
                _ = check.tick(), if self.scheduler.needs_time() => {}
            }
            self.busy += if is_asking { before.elapsed() } else { Duration::ZERO };
        }
        self.finish().await;
    }

    async fn finish(mut self) {
        self.transfer.session.note_success(Effort::Pull(self.transfer.goal.publish));
        if self.sink.has_failed() {
            self.requests.abort_all();
        } else if let Reach::Peers(peers) = &self.transfer.reach {
            let (publish, busy_ms) = (self.transfer.goal.publish, self.busy.as_millis() as u64);
            peers.note_complete(
                PullTime { publish, bytes: self.bytes, busy_ms },
                self.scheduler.next_hindsight(),
            );
        }
        // Let go of the sink first: whoever hears of the end may want to reuse its buffer at once.
        while self.requests.join_next().await.is_some() {}
        let progress = self.progress.clone();
        drop(self);
        progress.send_replace(Progress::Complete);
    }

    /// Routes the parcels that haven't come by the newest roster.
    async fn plan(&mut self, roster: &mut Option<watch::Receiver<Arc<Roster>>>) {
        let Transfer { session, goal, reach, layout, takes_patches, .. } = &*self.transfer;
        let (routes, keepers) = match (reach, roster) {
            (Reach::Peers(peers), Some(roster)) => {
                let roster = roster.borrow_and_update().clone();
                peers.routes(roster, &self.transfer).await
            }
            (Reach::Keepers(keepers, away), _) => {
                (Routes::direct(*takes_patches).without(away.clone()), keepers.clone())
            }
            _ => return,
        };
        self.routes = routes.with_keepers(
            keepers,
            session.place().cloned().unwrap_or_default(),
            goal.leads_forward() && is_worth_sharing(layout),
        );
        let extents = (0..layout.extent_count()).map(|extent| self.sink.parcels_of(extent));
        self.routes.set_extents(&self.transfer.weights, extents);
        let bytes = self.transfer.weights.iter().copied().map(u64::from).sum();
        self.scheduler.slack = self.routes.slack(layout, bytes);
        self.scheduler.set_ring(self.routes.ring());
        self.routes.me().inspect(|me| self.scheduler.set_own_address(me));
        Vec::from_iter(self.scheduler.missing()).into_iter().for_each(|parcel| self.route(parcel));
    }

    fn route(&mut self, parcel: u32) {
        if let Stage::Located(extent) = &self.stages[parcel as usize] {
            let far = extent.sources.iter().filter(|source| self.transfer.session.is_far_from(&source.place));
            far.for_each(|source| self.scheduler.set_far(&source.address));
            let weight = self.transfer.weights[parcel as usize].into();
            self.scheduler.route(self.link.began.elapsed(), parcel, weight, self.routes.of(parcel, extent));
        }
    }

    fn take(&mut self, input: Input) {
        match input {
            Input::Wake => {}
            Input::Locate(extents) => self.locate_all(extents),
            Input::Want(more) => self.wants = if more { self.wants + 1 } else { self.wants - 1 },
            Input::Hurry(parcel, extent, waiter) => {
                if matches!(self.stages[parcel as usize], Stage::Unlocated) {
                    self.locate(&extent);
                }
                if matches!(self.stages[parcel as usize], Stage::Located(_)) {
                    self.waiters.entry(parcel).or_default().push(waiter);
                    self.scheduler.hurry(self.now(), parcel);
                }
            }
        }
    }

    fn locate_all(&mut self, mut extents: Vec<Located>) {
        self.is_halted = false;
        if matches!(self.transfer.reach, Reach::Peers(_)) && !self.transfer.takes_patches {
            take_turns_among_stores(&mut extents);
        }
        let sight = |extent: Arc<Located>| Sighted {
            is_news: self.locate(&extent),
            parcels: self.sink.parcels_of(extent.index),
            extent,
        };
        let sighted = extents.into_iter().map(Arc::new).map(sight).collect();
        if let Reach::Peers(peers) = &self.transfer.reach {
            peers.note_located(&self.transfer, &self.routes, sighted);
        }
    }

    /// Tells whether the extent has parcels whose place is news.
    fn locate(&mut self, extent: &Arc<Located>) -> bool {
        let mut is_news = false;
        for parcel in self.sink.parcels_of(extent.index) {
            match &self.stages[parcel as usize] {
                Stage::Here => continue,
                Stage::Located(known) if known == extent => continue,
                Stage::Located(_) => {}
                Stage::Unlocated => self.located += 1,
            }
            (self.stages[parcel as usize], is_news) = (Stage::Located(extent.clone()), true);
            self.route(parcel);
        }
        is_news
    }

    fn act(&mut self) {
        let now = self.now();
        // Smaller parcels don't get wider windows, since what limits those isn't the link.
        let parcels_per_s = self.link.meter.lock().best_rate(now) / MAX_PARCEL_BYTES as f64;
        let mut windows = self.routes.windows(self.located, self.stages.len(), parcels_per_s);
        if let Reach::Stores(Some(window)) = self.transfer.reach {
            windows.tiers = [window; 4];
        }
        self.scheduler.set_eager(self.wants > 0 && !self.is_halted && !self.sink.is_sated());
        let has_room = self.link.meter.lock().has_room(now);
        let (is_all_located, takes_patches) =
            (self.located == self.stages.len(), self.transfer.takes_patches);
        for action in
            self.scheduler.poll(now, Circumstances { windows, has_room, is_all_located, takes_patches })
        {
            self.obey(action);
        }
    }

    fn extent_of(&self, parcel: u32) -> &Arc<Located> {
        let Stage::Located(extent) = &self.stages[parcel as usize] else {
            unreachable!("the scheduler has only parcels that are located")
        };
        extent
    }

    fn obey(&mut self, action: Action) {
        let session = &self.transfer.session;
        match action {
            Action::Ask { request: id, tier, address, parcels, round, is_optional } => {
                let request = Request {
                    id,
                    transfer: self.transfer.clone(),
                    sink: self.sink.clone(),
                    tier,
                    is_optional,
                    address,
                    rival: self.scheduler.rival(self.now(), id).map(str::to_owned),
                    parcels: parcels
                        .into_iter()
                        .map(|parcel| (parcel, self.extent_of(parcel).clone()))
                        .collect(),
                    round,
                    arrivals: self.arrivals.0.clone(),
                };
                let handle = session.environment.spawn_in(&mut self.requests, request.run());
                self.running.insert(handle.id(), (id, handle));
            }
            Action::Cancel(request) => {
                session.counters.cancelled.fetch_add(1, Relaxed);
                self.running.values().filter(|(id, _)| *id == request).for_each(|(_, handle)| handle.abort());
            }
            Action::Stuck { parcel, lacking } => {
                self.waiters.remove(&parcel);
                let lacking = lacking.then(|| self.extent_of(parcel).index);
                let lasted = self.stuck_since.entry(parcel).or_insert_with(Instant::now).elapsed();
                if !self.is_halted {
                    self.progress.send_replace(Progress::Stuck { lacking, lasted });
                }
                self.is_halted |= lacking.is_some();
            }
        }
    }

    fn arrived(&mut self, Arrival { request, parcel, bytes, has_crossed_link, far_round_trip }: Arrival) {
        far_round_trip.inspect(|round_trip| self.link.far_window.lock().round_trip = *round_trip);
        let now = self.now();
        (self.stages[parcel as usize], self.bytes) = (Stage::Here, self.bytes + bytes);
        self.here.fetch_add(1, Relaxed);
        self.waiters.remove(&parcel);
        self.stuck_since.remove(&parcel);
        if let Reach::Peers(peers) = &self.transfer.reach {
            peers.note_arrival(&self.transfer);
        }
        self.scheduler.arrived(now, request, parcel, bytes);
        if has_crossed_link {
            self.link.meter.lock().record(now, bytes);
        }
    }

    fn take_arrivals(&mut self) {
        while let Ok(arrival) = self.arrivals.1.try_recv() {
            self.arrived(arrival);
        }
    }

    /// A task is only joined once its future has been dropped, so it has stopped writing to the sink.
    fn ended(&mut self, ended: Result<(task::Id, Result<Ending>), JoinError>) {
        self.take_arrivals();
        let (task, ending) = match ended {
            Ok((task, Ok(ending))) => (task, ending),
            Ok((task, Err(error))) => {
                self.transfer.session.note_failure(Effort::Pull(self.transfer.goal.publish), &error);
                (task, Ending::Failed)
            }
            Err(error) if error.is_cancelled() => (error.id(), Ending::Cancelled),
            Err(error) => std::panic::resume_unwind(error.into_panic()),
        };
        let (request, _) = self.running.remove(&task).expect("every request is listed");
        let mut shared = self.link.far_window.lock();
        self.scheduler.far_window = *shared;
        self.scheduler.ended(self.now(), request, ending);
        *shared = self.scheduler.far_window;
    }
}

/// Puts each store's first extent before any store's second, so that hosts which keep this order use all stores at once.
fn take_turns_among_stores(extents: &mut [Located]) {
    let mut counts = BTreeMap::<String, u32>::new();
    let turn = |extent: &Located| {
        let count = counts
            .entry(extent.sources.first().map(|it| it.address.clone()).unwrap_or_default())
            .or_default();
        std::mem::replace(count, *count + 1)
    };
    let turns = BTreeMap::from_iter(extents.iter().map(|extent| extent.index).zip(extents.iter().map(turn)));
    extents.sort_by_key(|extent| turns[&extent.index]);
}
