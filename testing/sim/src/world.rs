//! The state of one run. It lives in its thread, so that all chance comes from one generator.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    fmt,
    ops::Range,
    rc::Rc,
    time::Duration,
};

use fastrand::Rng;
use reshard_base::{Checksum, NodeId, encode};
use reshard_net::Url;
use reshard_wire::{Place, Time};
use tokio::{
    sync::Notify,
    time::{Instant, sleep},
};

use crate::{
    Plan, Report, Violation,
    disk::Disk,
    disk_rate::DiskRate,
    far_sites::Setting,
    geography::Geography,
    judge::Judge,
    log::Log,
    network::{Network, address},
    node::Node,
    process::Process,
    scheduler::Scheduler,
    tensor::MODELS,
    voter::EXTENT_BYTES,
};

/// The first machines vote.
pub const VOTERS: usize = 3;
/// The timeout that users give a call that may not wait for ever.
pub const DEADLINE: Duration = Duration::from_secs(20);

thread_local! {
    static WORLD: RefCell<Option<Rc<World>>> = const { RefCell::new(None) };
}

/// Which machines a run has, and where.
pub enum Scene {
    OneSite,
    FarSites,
    Planned(Plan),
}

/// What a machine's node does.
#[derive(Clone, Debug)]
pub enum Job {
    Store,
    /// Reads these columns of a model.
    Stager(&'static str, Range<u64>),
    /// Stages for the reader that a story of a [`Fleet`](crate::Fleet) gives it.
    Scripted,
}

pub struct Machine {
    /// Its failure domain.
    pub host: String,
    /// The `--site` and the `--rack` of its node's next start.
    pub place: RefCell<Place>,
    pub job: Job,
    pub disk: Rc<RefCell<Disk>>,
    /// The `--disk` of its node's next start.
    pub disk_limit_bytes: Cell<u64>,
    pub disk_rate: DiskRate,
    /// `None` while it is down.
    pub node: RefCell<Option<Rc<Node>>>,
    /// Where its node's socket would be. The claims on holds are real files there.
    pub socket_folder: tempfile::TempDir,
    /// The processes of its readers.
    pub workers: RefCell<[Option<Rc<Process>>; 2]>,
}

pub struct World {
    pub machines: Vec<Machine>,
    pub url: Url,
    /// Each node's `--keep-memory`.
    pub keep_memory: Option<u64>,
    pub scheduler: Scheduler,
    pub network: Network,
    pub geography: Geography,
    pub extent_bytes: usize,
    pub log: RefCell<Log>,
    pub judge: Judge,
    /// Runs what no fault can stop.
    pub background: Rc<Process>,
    /// Every rank that was ever launched.
    pub ranks: RefCell<Vec<Rc<Process>>>,
    /// Whether the faults are over.
    pub calm: Cell<bool>,
    /// Whether the readers should finish.
    pub closing: Cell<bool>,
    pub finished: Notify,
    pub violation: RefCell<Option<Violation>>,
    random: RefCell<Rng>,
    began: Instant,
    counts: RefCell<BTreeMap<&'static str, u64>>,
    fingerprint: RefCell<Checksum>,
    trace: bool,
}

impl World {
    pub fn create(seed: u64, trace: bool, scene: &Scene) {
        let plan = if let Scene::Planned(plan) = scene { Some(plan) } else { None };
        let mut random = Rng::with_seed(seed);
        let stores = plan.map_or_else(|| random.usize(VOTERS..=6), |plan| plan.stores);
        // Two stores on one host must never hold both copies.
        let hosts = stores - usize::from(plan.is_none() && stores > VOTERS && random.bool());
        // Three hosts are twins. Two others want more, so that they own extents for the rest.
        let views = [8..40, 8..40, 8..40, 0..64, 4..64].map(|columns| (MODELS[0], columns));
        let views = views.into_iter().chain([(MODELS[1], 0..64)]);
        let stagers = views.map(|(model, columns)| Job::Stager(model, columns));
        let mut stagers: Vec<_> =
            plan.map_or_else(|| stagers.collect(), |plan| vec![Job::Scripted; plan.hosts.len()]);
        let Setting { geography, keep_memory } = match scene {
            Scene::Planned(plan) => Setting { geography: plan.geography(), keep_memory: plan.keep_memory },
            Scene::FarSites => Setting::draw(&mut random, stores, &mut stagers),
            Scene::OneSite => Setting::one_site(stores + stagers.len()),
        };
        let jobs = std::iter::repeat_n(Job::Store, stores).chain(stagers);
        let machines = jobs.enumerate().map(|(index, job)| Machine {
            host: format!("host{}", if index < stores { index % hosts } else { index }),
            place: RefCell::default(),
            job,
            disk: Rc::new(RefCell::new(Disk::new(NodeId(random.u64(..))))),
            disk_limit_bytes: Cell::new(u64::MAX),
            disk_rate: DiskRate::default(),
            socket_folder: tempfile::tempdir().expect("a folder can be made"),
            workers: RefCell::default(),
            node: RefCell::default(),
        });
        WORLD.set(Some(Rc::new(Self {
            machines: machines.collect(),
            url: Url::from_secret(vec![address(0)], true, b"simulated"),
            scheduler: Scheduler::default(),
            network: Network::new(&mut random),
            geography,
            keep_memory,
            extent_bytes: plan.map_or(EXTENT_BYTES, |plan| plan.extent_bytes),
            log: RefCell::default(),
            judge: Judge::default(),
            background: Process::new(0),
            ranks: RefCell::default(),
            calm: Cell::new(false),
            closing: Cell::new(false),
            finished: Notify::new(),
            violation: RefCell::default(),
            random: RefCell::new(random),
            began: Instant::now(),
            counts: RefCell::default(),
            fingerprint: RefCell::default(),
            trace,
        })));
    }

    pub fn destroy() {
        WORLD.take();
    }

    pub fn report(&self) -> Report {
        Report {
            violation: self.violation.take(),
            counts: self.counts.take(),
            fingerprint: self.fingerprint.borrow().finish(),
        }
    }

    /// The machine's node, if it is up.
    pub fn node(&self, machine: usize) -> Option<Rc<Node>> {
        self.machines[machine].node.borrow().clone()
    }

    /// The ranks and the readers that are alive.
    pub fn clients(&self) -> Vec<Rc<Process>> {
        let workers = self.machines.iter().flat_map(|machine| machine.workers.borrow().clone()).flatten();
        self.ranks.borrow().iter().cloned().chain(workers).filter(|client| !client.has_ended()).collect()
    }

    pub fn is_scripted(&self) -> bool {
        self.machines.last().is_some_and(|machine| matches!(machine.job, Job::Scripted))
    }

    /// The stores are the first machines.
    pub fn store_count(&self) -> usize {
        self.machines.iter().filter(|machine| matches!(machine.job, Job::Store)).count()
    }
}

pub fn world() -> Rc<World> {
    WORLD.with_borrow(|world| world.clone().expect("called inside a run"))
}

pub fn now() -> Time {
    world().began.elapsed()
}

pub fn random<T>(draw: impl FnOnce(&mut Rng) -> T) -> T {
    draw(&mut world().random.borrow_mut())
}

pub fn below(count: usize) -> usize {
    random(|random| random.usize(..count))
}

pub fn chance(probability: f64) -> bool {
    random(Rng::f64) < probability
}

/// A [`chance`] that ends with the faults.
pub fn mishap(probability: f64) -> bool {
    !world().calm.get() && chance(probability)
}

pub fn some_ms(range: Range<u64>) -> Duration {
    Duration::from_millis(random(|random| random.u64(range)))
}

pub async fn sleep_ms(range: Range<u64>) {
    sleep(some_ms(range)).await;
}

/// Waits until `done`, looking every `period_ms`.
pub async fn until(period_ms: u64, mut done: impl FnMut() -> bool) {
    while !done() {
        sleep(Duration::from_millis(period_ms)).await;
    }
}

/// Counts something that happened, and traces it.
pub fn note(what: &'static str, detail: impl fmt::Debug) {
    let world = world();
    *world.counts.borrow_mut().entry(what).or_default() += 1;
    world.fingerprint.borrow_mut().update(&encode(&(what, now())));
    if world.trace {
        println!("{:8.3} {what}: {detail:?}", now().as_secs_f64());
    }
}
