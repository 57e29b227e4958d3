//! A process that has one version of the drills' model, and reads it when it is told to.

use std::{cell::Cell, rc::Rc};

use crate::{
    Promise,
    drills::MODEL,
    judge::{
        order,
        progress::{eventually, launch_succeeds},
    },
    process::Process,
    reader::{self, Parked},
    trainer::Launch,
    world::{until, world},
};

#[derive(Default)]
struct Progress {
    has_version: Cell<bool>,
    may_read: Cell<bool>,
    read: Cell<Option<u64>>,
}

pub struct Sleeper {
    pub process: Rc<Process>,
    pub parked: Parked,
    pub version: u64,
    progress: Rc<Progress>,
}

/// Where sleepers run: the first machine that is no store.
pub fn machine() -> usize {
    world().store_count()
}

/// Publishes a version that rests on no other.
pub async fn publish() -> u64 {
    launch_succeeds(Launch::sparse(MODEL, 1, 1)).await;
    order::newest_seen(MODEL)
}

impl Sleeper {
    /// Publishes a version for it, and returns once it has that and is paused.
    pub async fn on_a_new_version(parked: Parked, by_node: bool) -> Self {
        Self::on(publish().await, parked, by_node).await
    }

    pub async fn on(version: u64, parked: Parked, by_node: bool) -> Self {
        let (process, progress) = (Process::new(machine()), Rc::<Progress>::default());
        let (own, told) = (process.clone(), progress.clone());
        process.spawn(async move {
            let delay = async {
                told.has_version.set(true);
                until(100, || told.may_read.get()).await;
            };
            told.read.set(reader::read_after(own.clone(), (MODEL, version), (parked, by_node), delay).await);
            own.kill();
        });
        let is_held = || world().log.borrow().catalog.holds.values().any(|hold| hold.version == version);
        let has_it = || if parked == Parked::Reading { is_held() } else { progress.has_version.get() };
        until(1, || has_it() || process.has_ended()).await;
        process.set_paused(true);
        Self { process, parked, version, progress }
    }

    pub fn has_lost_its_version(&self) -> bool {
        !world().log.borrow().catalog.models[MODEL].versions.contains_key(&self.version)
    }

    /// Has it read, close and exit. It gives the version that it has read.
    pub async fn wake(&self) -> Option<u64> {
        self.progress.may_read.set(true);
        self.process.set_paused(false);
        let hangs = async || (!self.process.has_ended()).then(|| "a holder hangs".into());
        eventually(Promise::Progress, hangs).await;
        self.progress.read.get()
    }
}
