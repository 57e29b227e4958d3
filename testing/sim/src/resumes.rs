//! Trainers that claim a model, load its newest state and go on from there, while they are paused, killed and replaced.

use std::{rc::Rc, time::Duration};

use reshard_base::{ErrorCode, Result};
use reshard_client::{PublishOptions, Sources, Store, WriterOptions};
use tokio::time::timeout;

use crate::{
    FAULTS_FOR, Promise,
    drills::MODEL,
    faults,
    judge::{self, broken, progress::eventually},
    process::Process,
    tensor::{COLUMNS, Content, Part, ROWS},
    world::{DEADLINE, below, chance, note, sleep_ms, some_ms, world},
};

const ALL: Part = Part { rows: 0..ROWS, columns: 0..COLUMNS };

pub async fn story() {
    crate::start(false);
    world().background.spawn(keep_replacing());
    _ = timeout(FAULTS_FOR, faults::inject()).await;
    faults::calm_down().await;
    world().clients().iter().for_each(|it| it.kill());
    eventually(Promise::Progress, async || {
        let store = Process::new(0).connect(false).await;
        match train(&store, u32::MAX.into(), 1).await {
            Ok(1) => None,
            Err(error) if error.code == ErrorCode::LaunchReplaced => {
                broken(Promise::Progress, "the only trainer that lives is locked out".into());
                None
            }
            outcome => Some(format!("the last trainer commits nothing: {outcome:?}")),
        }
    })
    .await;
    claim_unheard().await;
}

/// The first call gives up at each point of its way in turn, and must not fence the one that repeats it.
async fn claim_unheard() {
    let (store, owner) = (Process::new(0).connect(false).await, || world().log.borrow().catalog.owner(MODEL));
    for patience_ms in 0..100 {
        let before = owner();
        if store.claim(MODEL, Duration::from_millis(patience_ms)).await.is_ok() {
            continue;
        }
        if owner() != before {
            note("claim unheard", patience_ms);
        }
        let claim = store.claim(MODEL, DEADLINE).await.ok();
        sleep_ms(200..300).await;
        if claim.is_some() && claim != owner() {
            broken(Promise::Progress, "a trainer is fenced by its own earlier claim".into());
        }
    }
}

/// A trainer that is replaced runs on, or wakes later.
async fn keep_replacing() {
    for trainer in 0.. {
        if world().calm.get() {
            return;
        }
        let process = Process::new(below(world().machines.len()));
        world().ranks.borrow_mut().push(process.clone());
        process.spawn(run(process.clone(), trainer));
        sleep_ms(0..if chance(0.4) { 300 } else { 8000 }).await;
        if chance(0.5) {
            process.set_paused(true);
            let pause = tokio::time::sleep(some_ms(0..10_000));
            world().background.spawn(async move {
                pause.await;
                process.set_paused(false);
            });
        }
    }
}

async fn run(process: Rc<Process>, trainer: u64) {
    let store = process.connect(chance(0.8)).await;
    if train(&store, trainer, 8).await.is_err_and(|error| error.code == ErrorCode::LaunchReplaced) {
        note("trainer refused", trainer);
    }
    process.kill();
}

/// Each save is a new launch, as a checkpoint's is. It tells how many of them have committed.
async fn train(store: &Store, trainer: u64, steps: u64) -> Result<u64> {
    while store.claim(MODEL, if world().calm.get() { DEADLINE } else { some_ms(0..200) }).await.is_err() {
        note("claim repeated", trainer);
        sleep_ms(0..50).await;
    }
    judge::claims::loaded(trainer, store.latest(MODEL, DEADLINE).await?);
    let mut commits = 0;
    for step in 0..steps {
        sleep_ms(0..1200).await;
        let options = WriterOptions { launch: Some(store.launch()), run: "run".into(), ..Default::default() };
        let mut writer = store.writer(MODEL, ALL.shards(), options, DEADLINE).await?;
        let content = Content { launch: trainer, step };
        let (array, meta) = (content.bytes(&ALL), Some(content.meta()));
        let options = PublishOptions { meta, ..Default::default() };
        if let Ok(commit) = writer.publish(&Sources::contiguous([&array[..]]), options, DEADLINE).await {
            commits += u64::from(commit.wait_committed(DEADLINE).await.is_ok());
        }
    }
    Ok(commits)
}
