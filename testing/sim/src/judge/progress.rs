//! Once the faults stop, the cluster has to get well by itself.

use std::{collections::BTreeMap, time::Duration};

use futures::future::join_all;
use reshard_proto::message::{CatalogRequest, CatalogResponse};
use tokio::time::{sleep, timeout};

use super::{Promise, broken, deletion, order, recovery, saving};
use crate::{
    network::MAX_DELAY_MS,
    process::Process,
    tensor::MODELS,
    trainer::Launch,
    world::{Job, now, world},
};

/// How long each step of getting well may take. It covers a lagging reader and then its lease.
const DEADLINE: Duration = Duration::from_secs(120);
/// How long the last messages and entries of the faulty time may be on their way.
const STRAGGLERS: Duration = Duration::from_millis(MAX_DELAY_MS + 8000);

#[derive(Default)]
pub(super) struct Record {
    /// The highest version that each machine has read.
    read: BTreeMap<usize, u64>,
}

pub fn read(machine: usize, number: u64) {
    let world = world();
    world
        .judge
        .progress
        .borrow_mut()
        .read
        .entry(machine)
        .and_modify(|n| *n = number.max(*n))
        .or_insert(number);
}

pub async fn check() {
    let world = world();
    sleep(STRAGGLERS).await;
    eventually(Promise::Progress, async || {
        let ranks = world.ranks.borrow();
        ranks.iter().position(|rank| !rank.has_ended()).map(|rank| format!("process {rank} waits for ever"))
    })
    .await;
    // Before new versions come, since they make every store report again.
    copies_return().await;
    join_all(MODELS.map(launch_succeeds)).await;
    eventually(Promise::Progress, async || {
        world.machines.iter().enumerate().find_map(|(index, machine)| {
            let Job::Stager(model, _) = machine.job else { return None };
            let read = world.judge.progress.borrow().read.get(&index).copied();
            (read < Some(order::newest_seen(model))).then(|| format!("machine {index} stays at {read:?}"))
        })
    })
    .await;
    world.closing.set(true);
    eventually(Promise::Deletion, async || deletion::leftover(&world.log.borrow().catalog)).await;
    copies_return().await;
}

async fn copies_return() {
    let world = world();
    eventually(Promise::Progress, async || {
        let log = world.log.borrow();
        let mut extents = log.catalog.extents();
        let short = extents.find(|(id, placed)| {
            saving::good_hosts(*id, placed).len() < 2 && saving::is_recoverable(*id, placed)
        });
        short.map(|(id, placed)| format!("{id} stays short of copies: {placed:?}"))
    })
    .await;
    eventually(Promise::Recovery, async || {
        match Process::new(0).session(None).call(&CatalogRequest::Status).await {
            Ok(CatalogResponse::Status(status)) => recovery::misreport(&status, &world.log.borrow().catalog),
            other => panic!("{other:?} isn't a status"),
        }
    })
    .await;
    saving::check_survival();
}

async fn launch_succeeds(model: &'static str) {
    let launch = Launch::new(model, None);
    _ = timeout(DEADLINE, launch.clone().run()).await;
    let (told, due) = (launch.acknowledgements.get(), launch.steps * u64::from(launch.world_size));
    require!(Progress, told == due, "launch {} got {told} of {due} acknowledgements", launch.id);
}

/// Waits until there is no complaint.
async fn eventually(promise: Promise, complaint: impl AsyncFn() -> Option<String>) {
    let (deadline, silence) = (now() + DEADLINE, Some("the catalog doesn't answer".to_owned()));
    while let Some(complaint) = timeout(DEADLINE, complaint()).await.unwrap_or(silence.clone()) {
        if now() > deadline {
            return broken(promise, complaint);
        }
        sleep(Duration::from_secs(1)).await;
    }
}
