//! Users who look at a model, pin, revert, remove and configure, and an operator who drains stores.

use std::pin::pin;

use futures::future::select;
use reshard_base::{
    ErrorKind, Result,
    timing::{HOLD_LEASE, HOLD_RENEWAL},
};
use reshard_session::Session;
use reshard_wire::{
    Durability, Selector,
    change::Change,
    message::{CatalogRequest, CatalogResponse},
};

use crate::{
    judge::{self, Question},
    process::Process,
    world::{DEADLINE, VOTERS, below, chance, note, sleep_ms, until, world},
};

/// The pin that is moved, by users and by trainers, and that some workers follow.
pub const SERVED: &str = "served";

/// Every machine takes a turn at asking, so that some are always on the wrong side of a partition.
pub async fn manage(model: &'static str) {
    let look = async {
        while !world().closing.get() {
            sleep_ms(0..600).await;
            let process = Process::new(below(world().machines.len()));
            let session = process.session(None);
            world().background.spawn(async move { look(&session, model).await });
        }
    };
    let edit = async {
        let session = Process::new(below(world().machines.len())).session(None);
        while !world().calm.get() {
            edit(&session, model).await;
            sleep_ms(0..5000).await;
        }
    };
    futures::join!(look, edit);
}

/// Moves a pin among the last versions and reverts to them, until the faults end.
pub async fn promote(model: &'static str) {
    let process = Process::new(below(world().machines.len()));
    let promote = async {
        let store = process.connect(false).await;
        loop {
            sleep_ms(0..4000).await;
            let version = judge::order::newest_seen(model).saturating_sub(below(4) as u64);
            if chance(0.5) {
                let question = Question::new(model);
                let answer = store.move_pin(model, version, SERVED, DEADLINE).await;
                judge::pins::answered(question, SERVED, version, &answer);
                continue;
            }
            let question = judge::reverting::asked(model, version);
            let answer = store.revert(model, Selector::Number(version), DEADLINE).await;
            judge::reverting::answered(question, version, answer);
        }
    };
    select(pin!(promote), pin!(until(100, || world().calm.get()))).await;
    process.kill();
}

async fn look(session: &Session, model: &'static str) {
    let (question, latest) = (Question::new(model), chance(0.7));
    let request = match latest {
        true => CatalogRequest::Latest { model: model.into() },
        false => CatalogRequest::Versions { model: model.into(), polled: None },
    };
    match session.call(&request).await {
        Ok(CatalogResponse::Numbers(numbers)) if latest => question.latest(numbers.first().map_or(0, |n| *n)),
        Ok(CatalogResponse::Numbers(numbers)) => question.versions(&numbers),
        other => panic!("{other:?} doesn't fit {request:?}"),
    }
}

async fn edit(session: &Session, model: &'static str) {
    let version = judge::order::newest_seen(model).saturating_sub(below(4) as u64);
    let (name, owned) = (String::from("best"), String::from(model));
    let wanted = match below(20) {
        0..5 => Change::Pin { model: owned, version, name },
        5..9 => Change::Unpin { model: owned, name },
        9..12 => Change::Remove { model: owned, version: Some(version) },
        12 => Change::Remove { model: owned, version: None },
        13..17 => Change::Configure {
            model: owned,
            retain: Some(1 + below(4) as u32),
            durability: None,
            copies: None,
            archive: None,
        },
        _ => {
            let durability = Some(if chance(0.4) { Durability::Memory } else { Durability::Disk });
            Change::Configure { model: owned, retain: None, durability, copies: None, archive: None }
        }
    };
    _ = change(session, wanted).await;
}

/// Drains one store at a time, and only where two other hosts are left.
pub async fn drain_stores() {
    let (world, session) = (world(), Process::new(0).session(None));
    while world.store_count() > VOTERS && !world.calm.get() {
        sleep_ms(0..40_000).await;
        let node = world.machines[below(world.store_count())].disk.borrow().id;
        if world.calm.get() || change(&session, Change::Drain { node, draining: true }).await.is_err() {
            continue;
        }
        sleep_ms(0..15_000).await;
        let undone = change(&session, Change::Drain { node, draining: false }).await;
        assert!(undone.is_ok() || undone.is_err_and(|error| error.kind == ErrorKind::NotFound));
    }
}

/// Gives up on a reader that has just been paused, as soon as its hold has fallen silent, and removes its version.
pub async fn give_up_on_a_reader(model: &'static str, version: u64) {
    tokio::time::sleep(HOLD_LEASE + HOLD_RENEWAL).await;
    let session = Process::new(0).session(None);
    release_silent(&session, model).await;
    // Once the faults are over, the newest version must stay for every reader to reach.
    if version < judge::order::newest_seen(model) || !world().calm.get() {
        _ = change(&session, Change::Remove { model: model.into(), version: Some(version) }).await;
    }
}

pub async fn release_silent(session: &Session, model: &str) {
    _ = session.call(&CatalogRequest::ReleaseSilent { model: model.into() }).await;
}

pub async fn change(session: &Session, change: Change) -> Result<CatalogResponse> {
    note("change", &change);
    session.call_once(|request| CatalogRequest::Change { request, change: change.clone() }, drop).await
}
