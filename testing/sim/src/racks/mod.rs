//! Runs in which racks fail as a whole, beside all other faults, and an operator changes the number of copies.

mod stories;

use std::collections::BTreeSet;

use reshard_session::Session;
use reshard_wire::change::Change;
pub use stories::RackStory;
use tokio::time::timeout;

use crate::{
    FAULTS_FOR,
    drills::{self, MODEL},
    faults,
    judge::{
        self,
        progress::{copies_return, launch_succeeds},
        racks::{can_spare, rack_of},
        saving,
    },
    node, operator,
    process::Process,
    tensor::MODELS,
    trainer::Launch,
    world::{below, chance, note, sleep_ms, some_ms, world},
};

pub async fn story() {
    let racks = 2 + below(2);
    for (at, host) in store_hosts().iter().enumerate() {
        // The racks may be unequal, and a host may name none.
        let rack = if at < racks { at } else { below(racks + 1) };
        name_rack(host, (rack < racks).then(|| format!("rack{rack}")).as_deref());
    }
    let session = Process::new(0).session(None);
    let upsets = async { futures::join!(strike_racks(), change_copies(&session)) };
    _ = futures::join!(crate::endure_faults(), timeout(FAULTS_FOR, upsets));
    faults::calm_down().await;
    // One host may be gone for good by now.
    for model in MODELS.into_iter().filter(|_| store_hosts().len() < 4) {
        set_copies(&session, model, 2).await;
    }
    give_up_dead_racks(&session).await;
    judge::progress::check().await;
    lose_all_that_may_be_lost(&session).await;
}

/// Saving waits for a rack until an operator drains its stores.
async fn give_up_dead_racks(session: &Session) {
    let stores = world().log.borrow().catalog.stores.clone();
    for (node, store) in stores {
        if stores_in(&rack_of(&store.host)).into_iter().all(|machine| world().node(machine).is_none()) {
            _ = operator::change(session, Change::Drain { node, draining: true }).await;
        }
    }
}

fn store_hosts() -> Vec<String> {
    let world = world();
    Vec::from_iter(BTreeSet::from_iter(
        world.machines[..world.store_count()].iter().map(|it| it.host.clone()),
    ))
}

fn name_rack(host: &str, rack: Option<&str>) {
    for machine in world().machines.iter().filter(|machine| machine.host == host) {
        machine.place.borrow_mut().rack = rack.map(Into::into);
    }
}

fn stores_in(rack: &str) -> Vec<usize> {
    (0..world().store_count()).filter(|store| rack_of(&world().machines[*store].host) == rack).collect()
}

fn any_rack() -> String {
    rack_of(&world().machines[below(world().store_count())].host)
}

async fn set_copies(session: &Session, model: &str, copies: u32) {
    let change = Change::Configure {
        model: model.into(),
        retain: None,
        durability: None,
        copies: Some(copies),
        archive: None,
    };
    _ = operator::change(session, change).await;
}

async fn change_copies(session: &Session) {
    loop {
        sleep_ms(0..15_000).await;
        set_copies(session, MODELS[below(MODELS.len())], if chance(0.65) { 3 } else { 2 }).await;
    }
}

async fn strike_racks() {
    loop {
        sleep_ms(5000..30_000).await;
        let rack = any_rack();
        let (stores, lasts) = (stores_in(&rack), some_ms(faults::duration_ms()));
        let may_destroy = || saving::allow_loss(false) && can_spare(&rack);
        let what = match below(5) {
            0 if !stores.iter().any(|store| faults::has_memory_copies(*store)) || may_destroy() => {
                stores.iter().for_each(|store| faults::crash(*store, true));
                "rack loses power"
            }
            1 => {
                stores.iter().for_each(|store| faults::pause_machine(*store, true, lasts));
                "rack paused"
            }
            2 => {
                faults::separate(|machine| stores.contains(&machine));
                "rack cut off"
            }
            3.. if may_destroy() => {
                stores.iter().copied().for_each(faults::wipe);
                "rack wiped"
            }
            _ => continue,
        };
        note(what, rack);
    }
}

/// The disks go as soon as the trainer has its acknowledgements. Nobody looks first where the copies are.
async fn lose_all_that_may_be_lost(session: &Session) {
    let count = world().store_count();
    drills::remove_models(session).await;
    // Saving doesn't wait for a store that has failed repair since it started.
    (0..count).for_each(|store| faults::crash(store, false));
    (0..count).for_each(node::start);
    drills::until_healthy(session).await;
    let (first, has_three) = (below(count), chance(0.5));
    set_copies(session, MODEL, 2 + u32::from(has_three)).await;
    launch_succeeds(Launch::sparse(MODEL, 4, 4)).await;
    let doomed =
        if has_three { vec![first, (first + 1 + below(count - 1)) % count] } else { stores_in(&any_rack()) };
    note(if has_three { "two stores lost" } else { "rack lost" }, &doomed);
    doomed.iter().copied().for_each(faults::wipe);
    doomed.into_iter().for_each(node::start);
    copies_return().await;
}
