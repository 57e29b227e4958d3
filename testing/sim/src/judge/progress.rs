//! Once the faults stop, the cluster has to get well by itself.

use std::{collections::BTreeMap, rc::Rc, time::Duration};

use futures::future::join_all;
use reshard_session::Session;
use reshard_wire::{
    Selector,
    change::Change,
    message::{CatalogRequest, CatalogResponse},
};
use tokio::time::{sleep, timeout};

use super::{Promise, broken, deletion, order, pins, recovery, reverting, saving, window};
use crate::{
    network::MAX_DELAY_MS,
    operator::{self, SERVED},
    process::Process,
    reader,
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
    /// The version that each machine's follower of the pin has read last.
    followed: BTreeMap<usize, u64>,
}

pub fn followed(machine: usize, number: u64) {
    world().judge.progress.borrow_mut().followed.insert(machine, number);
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
    eventually(Promise::Progress, async || pins::undecided()).await;
    join_all(MODELS.map(|model| launch_succeeds(Launch::new(model, None)))).await;
    eventually(Promise::Progress, async || {
        world.machines.iter().enumerate().find_map(|(index, machine)| {
            let Job::Stager(model, _) = machine.job else { return None };
            let read = world.judge.progress.borrow().read.get(&index).copied();
            (read < Some(order::newest_seen(model))).then(|| format!("machine {index} stays at {read:?}"))
        })
    })
    .await;
    let session = Process::new(0).session(None);
    pin_goes_there_and_back(&session).await;
    world.closing.set(true);
    eventually(Promise::Deletion, async || deletion::hold_of_a_node(&world.log.borrow().catalog)).await;
    eventually(Promise::Deletion, async || {
        join_all(MODELS.map(|model| operator::release_silent(&session, model))).await;
        deletion::leftover(&world.log.borrow().catalog)
    })
    .await;
    copies_return().await;
}

/// The newest version is reverted to, and the pin that moves goes to the revert and then back to the original.
async fn pin_goes_there_and_back(session: &Session) {
    let (model, store) = (MODELS[0], Process::new(0).connect(false).await);
    let original = order::newest_seen(model);
    _ = operator::change(
        session,
        Change::MovePin { model: model.into(), version: original, name: "best".into() },
    )
    .await;
    let question = reverting::asked(model, original);
    let answer = store.revert(model, Selector::Number(original), DEADLINE).await;
    require!(Progress, answer.is_ok(), "with no fault, a revert gave {answer:?}");
    reverting::answered(question, original, answer.clone());
    for version in answer.into_iter().chain([original]) {
        followers_arrive(session, model, version).await;
    }
}

async fn followers_arrive(session: &Session, model: &str, version: u64) {
    let world = world();
    _ = operator::change(session, Change::MovePin { model: model.into(), version, name: SERVED.into() })
        .await;
    eventually(Promise::Progress, async || {
        let mut followers = (0..world.machines.len()).filter(|machine| reader::follows_the_pin(*machine));
        let followed = &world.judge.progress.borrow().followed;
        let behind = followers.find(|machine| followed.get(machine) != Some(&version));
        behind
            .map(|machine| format!("the follower on machine {machine} stays at {:?}", followed.get(&machine)))
    })
    .await;
}

pub async fn copies_return() {
    let world = world();
    eventually(Promise::Progress, async || window::unsettled(&world.log.borrow().catalog)).await;
    eventually(Promise::Progress, async || {
        let log = world.log.borrow();
        let mut extents = saving::saved_extents(&log.catalog);
        let short = extents.find(|(id, placed)| {
            saving::good_hosts(*id, placed).len() < 2 && saving::is_recoverable(*id, placed)
        });
        short.map(|(id, placed)| format!("{id} stays short of copies: {placed:?}"))
    })
    .await;
    eventually(Promise::Progress, async || super::racks::misplaced(&world.log.borrow().catalog)).await;
    eventually(Promise::Recovery, async || {
        match Process::new(0).session(None).call(&CatalogRequest::Status).await {
            Ok(CatalogResponse::Status(status)) => recovery::misreport(&status, &world.log.borrow().catalog),
            other => panic!("{other:?} isn't a status"),
        }
    })
    .await;
    saving::check_survival();
}

pub async fn launch_succeeds(launch: Rc<Launch>) {
    _ = timeout(DEADLINE, launch.clone().run()).await;
    let (told, due) = (launch.acknowledgements.get(), launch.steps * u64::from(launch.world_size));
    require!(Progress, told == due, "launch {} got {told} of {due} acknowledgements", launch.id);
}

/// Waits until there is no complaint.
pub async fn eventually(promise: Promise, complaint: impl AsyncFn() -> Option<String>) {
    let (deadline, silence) = (now() + DEADLINE, Some("the catalog doesn't answer".to_owned()));
    while let Some(complaint) = timeout(DEADLINE, complaint()).await.unwrap_or(silence.clone()) {
        if now() > deadline {
            return broken(promise, complaint);
        }
        sleep(Duration::from_secs(1)).await;
    }
}
