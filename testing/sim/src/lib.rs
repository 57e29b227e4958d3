//! A seeded simulation of a whole cluster under faults, on one thread and a virtual clock.
//!
//! | The product's | Modelled |
//! |---|---|
//! | The client: its writer, reader, holds and session | Trainers, workers and an operator, who call it |
//! | The node: its stager, store, heartbeat, catalog and leader | Raft's log and elections |
//! | Connections: frames, keepalives, patience and pools | Links, disks, processes and the clock |
//!
//! A run is [`FAULTS_FOR`] of load and faults, then calm, in which the cluster must recover, and then one
//! drill of an operator's. Checkers that share no code with the catalog judge each [`Promise`] throughout.
//!
//! ```sh
//! RESHARD_SIM_SEEDS=5000 cargo test --release -p reshard-sim -- --nocapture
//! RESHARD_SIM_SEEDS=1 RESHARD_SIM_FIRST=17 RESHARD_SIM_TRACE=1 cargo test -p reshard-sim promise -- --nocapture
//! ```

#![forbid(unsafe_code)]

mod absences;
mod disk;
mod disk_rate;
mod drills;
mod far_sites;
mod faults;
mod fleet;
mod flips;
mod geography;
mod judge;
mod link;
mod log;
mod network;
mod node;
mod operator;
mod process;
mod racks;
mod rank;
mod reader;
mod resumes;
mod scheduler;
mod silences;
mod tap;
mod tensor;
mod trainer;
mod voter;
mod world;

use std::{collections::BTreeMap, panic::resume_unwind, thread, time::Duration};

pub use absences::Absence;
pub use fleet::{Fleet, Host, Outage, Plan, Traffic};
pub use flips::Flips;
pub use geography::{Carried, Site};
pub use judge::{Promise, Violation};
pub use racks::RackStory;
pub use silences::Case;
use tokio::{runtime::Builder, time::timeout};
use world::{Scene, World, world};

/// How much virtual time has faults in it.
pub const FAULTS_FOR: Duration = Duration::from_secs(90);
/// A client's task makes its server's on its own stack, and an unoptimised build copies both several times.
const STACK_BYTES: usize = 32 << 20;

/// What a run did. The same seed gives the same report.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    /// The first promise that was broken.
    pub violation: Option<Violation>,
    /// How often each kind of thing happened.
    pub counts: BTreeMap<&'static str, u64>,
    /// A checksum of all those things, with their order and times.
    pub fingerprint: u64,
}

/// Simulates one cluster. With `trace`, prints what happens.
pub fn run(seed: u64, trace: bool) -> Report {
    run_on_a_thread(seed, trace, story)
}

/// Like [`run`], with more reader hosts at far sites, whose readers lag, restart and assume versions.
pub fn run_at_sites(seed: u64, trace: bool) -> Report {
    run_in(Scene::FarSites, seed, trace, far_sites::story)
}

/// Like [`run`], with trainers that claim one model, resume from it, and replace each other.
pub fn run_resumes(seed: u64, trace: bool) -> Report {
    run_on_a_thread(seed, trace, resumes::story)
}

/// Plays one scripted case, with no random faults.
pub fn run_case(case: Case, seed: u64, trace: bool) -> Report {
    run_on_a_thread(seed, trace, async move || {
        start(true);
        case.play().await;
    })
}

/// Plays one story about stand-ins, with no random faults.
pub fn run_absence(story: Absence, seed: u64, trace: bool) -> Report {
    run_on_a_thread(seed, trace, async move || {
        start(true);
        story.play().await;
    })
}

/// Plays a story about a fleet, with no random faults. It may `assert!`, and `RESHARD_SIM_TRACE` prints what happens.
///
/// # Panics
///
/// If a promise is broken.
pub fn run_fleet(plan: Plan, seed: u64, story: impl AsyncFnOnce(&Fleet) + Send + 'static) {
    let trace = std::env::var_os("RESHARD_SIM_TRACE").is_some();
    let report = run_in(Scene::Planned(plan.clone()), seed, trace, async move || {
        world().calm.set(true);
        world().background.spawn(log::hold_elections());
        story(&Fleet::start(plan).await).await;
    });
    report.violation.inspect(|violation| panic!("seed {seed}: {violation}"));
}

/// Like [`run`], with racks that fail as a whole, and with models whose number of copies changes.
pub fn run_in_racks(seed: u64, trace: bool) -> Report {
    run_on_a_thread(seed, trace, racks::story)
}

/// Plays one story about racks, sites or three copies, with no random faults.
pub fn run_rack_story(story: RackStory, seed: u64, trace: bool) -> Report {
    run_on_a_thread(seed, trace, async move || {
        start(true);
        story.play().await;
    })
}

fn run_on_a_thread(seed: u64, trace: bool, story: impl AsyncFnOnce() + Send + 'static) -> Report {
    run_in(Scene::OneSite, seed, trace, story)
}

/// `RESHARD_SIM_SHIFT` is added to the seed, to see what margin a story has.
fn run_in(scene: Scene, seed: u64, trace: bool, story: impl AsyncFnOnce() + Send + 'static) -> Report {
    let seed = seed + std::env::var("RESHARD_SIM_SHIFT").map_or(0, |it| it.parse::<u64>().expect("a number"));
    let thread =
        thread::Builder::new().stack_size(STACK_BYTES).spawn(move || run_here(scene, seed, trace, story));
    thread.expect("a thread can be started").join().unwrap_or_else(|panic| resume_unwind(panic))
}

fn run_here(scene: Scene, seed: u64, trace: bool, story: impl AsyncFnOnce() + 'static) -> Report {
    let runtime = Builder::new_current_thread().enable_time().start_paused(true).build();
    let runtime = runtime.expect("a runtime without threads or sockets can be built");
    let report = runtime.block_on(async {
        World::create(seed, trace, &scene);
        let world = world();
        tokio::spawn(world.scheduler.clone().dispatch());
        world.background.spawn(async move {
            story().await;
            self::world().finished.notify_one();
        });
        world.finished.notified().await;
        let report = world.report();
        world.network.close_all();
        report
    });
    // Tasks use the world as they are dropped.
    drop(runtime);
    World::destroy();
    report
}

fn start(is_calm: bool) {
    let world = world();
    world.calm.set(is_calm);
    (0..world.machines.len()).for_each(node::start);
    world.background.spawn(log::hold_elections());
    world.background.spawn(judge::patrol());
}

async fn story() {
    endure_faults().await;
    faults::calm_down().await;
    judge::progress::check().await;
    drills::run_one().await;
}

async fn endure_faults() {
    start_load();
    _ = timeout(FAULTS_FOR, faults::inject()).await;
}

fn start_load() {
    let world = world();
    start(false);
    for model in tensor::MODELS {
        world.background.spawn(trainer::keep_launching(model));
        world.background.spawn(operator::manage(model));
        world.background.spawn(operator::promote(model));
    }
    world.background.spawn(operator::drain_stores());
}
