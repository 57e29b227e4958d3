//! A seeded simulation of a whole cluster under faults, on one thread and a virtual clock.
//!
//! | Real | Modelled after the real one |
//! |---|---|
//! | The catalog and its encoding, the leader, placement | Raft's log and elections |
//! | Layouts, plans and the pull scheduler | The network, disks and processes |
//! | Seals, parcel checksums and the delta kernel | Writers, stores, stagers and an operator |
//!
//! A run is [`FAULTS_FOR`] of load and faults, then calm, in which the cluster must recover. Checkers that
//! share no code with the catalog judge each [`Promise`] throughout.
//!
//! ```sh
//! RESHARD_SIM_SEEDS=5000 cargo test --release -p reshard-sim -- --nocapture
//! RESHARD_SIM_SEEDS=1 RESHARD_SIM_FIRST=17 RESHARD_SIM_TRACE=1 cargo test -p reshard-sim promise -- --nocapture
//! ```

mod faults;
mod judge;
mod log;
mod network;
mod node;
mod operator;
mod process;
mod reader;
mod staging;
mod store;
mod tensor;
mod trainer;
mod voter;
mod world;
mod writer;

use std::{collections::BTreeMap, time::Duration};

pub use judge::{Promise, Violation};
use tokio::{runtime::Builder, task::LocalSet, time::timeout};
use world::{World, world};

/// How much virtual time has faults in it.
pub const FAULTS_FOR: Duration = Duration::from_secs(90);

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
    let runtime = Builder::new_current_thread().enable_time().start_paused(true).build();
    let runtime = runtime.expect("a runtime without threads or sockets can be built");
    let tasks = LocalSet::new();
    let report = tasks.block_on(&runtime, async {
        World::create(seed, trace);
        let world = world();
        world.background.spawn(async {
            story().await;
            self::world().finished.notify_one();
        });
        world.finished.notified().await;
        world.report()
    });
    // Tasks use the world as they are dropped.
    let _context = runtime.enter();
    drop(tasks);
    World::destroy();
    report
}

async fn story() {
    let world = world();
    (0..world.machines.len()).for_each(node::start);
    world.background.spawn(log::hold_elections());
    world.background.spawn(judge::patrol());
    for model in tensor::MODELS {
        world.background.spawn(trainer::keep_launching(model));
        world.background.spawn(operator::manage(model));
    }
    world.background.spawn(operator::drain_stores());
    _ = timeout(FAULTS_FOR, faults::inject()).await;
    faults::calm_down().await;
    judge::progress::check().await;
}
