//! What goes wrong. Faults overlap, and each is undone after a while.

use std::{ops::Range, rc::Rc, time::Duration};

use reshard_base::NodeId;
use reshard_wire::{Durability, PublishId};
use tokio::time::sleep;

use crate::{
    disk::{Disk, Kind},
    judge::{copies, saving, window},
    log, node,
    process::Process,
    reader,
    world::{VOTERS, below, chance, mishap, note, now, random, sleep_ms, some_ms, world},
};

/// The chance that a fault is aimed between a version's commit and its saving.
const WINDOW_STRUCK: f64 = 0.25;

/// Injects faults until it is dropped.
pub async fn inject() {
    let world = world();
    // A reckless run destroys copies faster than repair replaces them. Versions are then lost, but no
    // answer may be wrong.
    let (reckless, longest_gap_ms) = (chance(0.15), [2000, 6000, 15_000][below(3)]);
    let mut backups: Vec<_> = world.machines.iter().map(|machine| machine.disk.borrow().clone()).collect();
    loop {
        sleep_ms(0..longest_gap_ms).await;
        let (machine, store) = (below(world.machines.len()), below(world.store_count()));
        let disk = &world.machines[store].disk;
        if chance(0.3) || backups[store].id != disk.borrow().id {
            backups[store] = disk.borrow().clone();
        }
        let may_destroy = || saving::allow_loss(reckless);
        match below(24) {
            0..3 if !has_memory_copies(machine) || may_destroy() => crash(machine, chance(0.5)),
            3..5 => pause_machine(machine, chance(0.5), some_ms(duration_ms())),
            5..8 => partition(machine),
            8..10 if may_destroy() => wipe(store),
            10 if may_destroy() => replace_disk("rollback", store, backups[store].clone()),
            11..13 if may_destroy() => damage(store, Kind::Any, 0.3),
            13 => fill(store),
            14..17 => upset_rank(),
            17 if chance(0.5) => cut_all_power(),
            17 if may_destroy() => lose_headers(),
            18 => upset_reader(),
            19 => rot(store),
            20 if may_destroy() => lose_files(store),
            21 if may_destroy() => {
                split_chains(store, (store + 1 + below(world.store_count() - 1)) % world.store_count())
            }
            22.. => world.background.spawn(upset_leader()),
            _ => {}
        }
    }
}

/// Comes just after a commit that has yet to be saved. A moment picked by the clock would seldom fall in that window.
pub async fn aim_at_window(publish: PublishId) {
    let world = world();
    if !mishap(WINDOW_STRUCK) {
        return;
    }
    // At once it comes before the read-back, and a little later between that and the entry.
    if chance(0.5) {
        sleep_ms(0..30).await;
    }
    let (holders, has_stand_in) = {
        let catalog = &world.log.borrow().catalog;
        let version = catalog.version_of(publish).filter(|_| window::is_unsaved(catalog, publish));
        let placed = version.map(|version| version.extents[below(version.extents.len())]);
        let stores = placed.iter().flat_map(|placed| placed.stores()).filter_map(saving::machine_of);
        (Vec::from_iter(stores), placed.is_some_and(|placed| placed.stand_in.is_some()))
    };
    let Some(&holder) = random(|random| random.choice(&holders)).filter(|_| !world.calm.get()) else {
        return;
    };
    let what = match below(5) {
        0 if !has_memory_copies(holder) || saving::allow_loss(false) => {
            crash(holder, chance(0.5));
            "crash in the window"
        }
        // Where no copy is promised any more, writers and readers must still be told the truth about a loss.
        1 if saving::is_all_excused() => {
            holders.iter().copied().for_each(wipe);
            "all holders wiped in the window"
        }
        1 if saving::allow_loss(false) => {
            wipe(holder);
            "wipe in the window"
        }
        2 if saving::allow_loss(false) => {
            damage(holder, Kind::Wholes, 1.0);
            "bases damaged in the window"
        }
        3 => {
            let ranks = world.ranks.borrow().clone();
            let is_writer =
                |rank: &&Rc<Process>| rank.tap.publish.get().is_some_and(|it| it.group == publish.group);
            ranks.iter().filter(is_writer).for_each(|rank| rank.kill());
            "writers killed in the window"
        }
        4 => {
            log::elect();
            "election in the window"
        }
        _ => return,
    };
    note(what, (publish, holder));
    if has_stand_in {
        note("struck beside a stand-in", what);
    }
}

/// Undoes every fault, except that one store may be gone for good.
pub async fn calm_down() {
    let world = world();
    note("calm", ());
    world.calm.set(true);
    world.network.edit_cuts(Vec::clear);
    world.clients().iter().for_each(|client| client.set_paused(false));
    for (index, machine) in world.machines.iter().enumerate() {
        machine.disk.borrow_mut().full = false;
        node::start(index);
        world.node(index).inspect(|node| node.process.set_paused(false));
    }
    sleep_ms(0..40_000).await;
    if chance(0.5) && saving::allow_loss(false) {
        let store = below(world.store_count());
        replace_disk("store lost for good", store, Disk::new(NodeId(0)));
    }
}

/// Some outlast the leases and the leader's patience with a store.
pub fn duration_ms() -> Range<u64> {
    [0..500, 0..5000, 0..5000, 15_000..45_000][below(4)].clone()
}

fn undo_later(undo: impl FnOnce() + 'static) {
    world().background.spawn(async {
        sleep_ms(duration_ms()).await;
        if !world().calm.get() {
            undo();
        }
    });
}

pub fn has_memory_copies(machine: usize) -> bool {
    copies::replicas(machine).values().any(|replica| replica.durability == Durability::Memory)
}

/// Ends the node, and with the machine's power also its readers. `aftermath` then edits the disk.
fn stop(index: usize, loses_power: bool, aftermath: impl FnOnce(&mut Disk)) {
    let world = world();
    let machine = &world.machines[index];
    note("crash", (index, loses_power));
    saving::count_losses(index, || {
        machine.node.take().inspect(|node| node.process.kill());
        aftermath(&mut machine.disk.borrow_mut());
        if loses_power {
            machine.workers.take().iter().flatten().for_each(|worker| worker.kill());
            machine.disk.borrow_mut().lose_power();
        }
        copies::forget(index);
    });
    undo_later(move || node::start(index));
}

pub fn crash(index: usize, loses_power: bool) {
    stop(index, loses_power, |_| {});
}

/// Comes right after a node's blocking work, before anything has heard of it. If the disk has picked one of the writes
/// in it, the node has died during that write.
pub fn maybe_crash_in_write(index: usize) {
    let world = world();
    let Some(midway) = world.machines[index].disk.borrow_mut().interrupted.take() else { return };
    if !has_memory_copies(index) {
        note("crash during a write", index);
        world.machines[index].disk.replace(*midway);
        copies::forget(index);
        crash(index, chance(0.5));
    }
}

pub fn replace_disk(what: &'static str, index: usize, other: Disk) {
    note(what, index);
    saving::disk_goes(index);
    stop(index, true, |disk| {
        *disk = other;
        disk.full = false;
    });
}

pub fn wipe(index: usize) {
    replace_disk("wipe", index, Disk::new(NodeId(random(|random| random.u64(..)))));
}

fn cut_all_power() {
    note("all lose power", ());
    (0..world().machines.len()).for_each(|index| crash(index, true));
    saving::excuse_memory();
}

/// All stores come back from a loss of power with some headers damaged, so an extent may have no header left.
fn lose_headers() {
    cut_all_power();
    for (index, machine) in world().machines.iter().enumerate() {
        saving::count_losses(index, || machine.disk.borrow_mut().damage_headers(0.4));
    }
}

fn damage(index: usize, kind: Kind, share: f64) {
    note("damage", index);
    saving::count_silent_losses(index, || {
        world().machines[index].disk.borrow_mut().damage_bodies(kind, share)
    });
}

/// One bad block in a file is no loss. It may come at any time, and excuses nothing.
fn rot(index: usize) {
    note("rot", index);
    world().machines[index].disk.borrow_mut().rot(0.5);
}

fn lose_files(index: usize) {
    note("files lost", index);
    saving::count_losses(index, || world().machines[index].disk.borrow_mut().lose_files(Kind::Any, 0.3));
}

/// One store comes back from a loss of power without some deltas, and another with bad bases. Neither may have a whole
/// chain then, but each has what the other lacks.
pub fn split_chains(first: usize, second: usize) {
    let world = world();
    note("chains split", (first, second));
    cut_all_power();
    saving::count_losses(first, || world.machines[first].disk.borrow_mut().lose_files(Kind::Deltas, 0.4));
    saving::count_losses(second, || {
        world.machines[second].disk.borrow_mut().damage_bodies(Kind::Wholes, 1.0)
    });
    saving::note_split();
}

fn fill(index: usize) {
    note("disk full", index);
    world().machines[index].disk.borrow_mut().full = true;
    undo_later(move || world().machines[index].disk.borrow_mut().full = false);
}

fn pause(process: Rc<Process>) {
    note("pause", process.machine);
    process.set_paused(true);
    undo_later(move || process.set_paused(false));
}

/// Pauses a machine's node, and with `whole` also its readers, so that nothing renews their holds.
pub fn pause_machine(index: usize, whole: bool, lasts: Duration) {
    let world = world();
    note("pause", (index, whole));
    let workers = world.machines[index].workers.borrow().clone().into_iter().flatten().filter(|_| whole);
    let paused: Vec<_> =
        world.node(index).map(|node| node.process.clone()).into_iter().chain(workers).collect();
    paused.iter().for_each(|process| process.set_paused(true));
    world.background.spawn(async move {
        sleep(lasts).await;
        paused.iter().for_each(|process| process.set_paused(false));
    });
}

/// Cuts `machine` and a few others off from the rest, in one direction or both.
fn partition(machine: usize) {
    separate(|other| other == machine || chance(0.2));
}

pub fn separate(is_inside: impl Fn(usize) -> bool) {
    let world = world();
    let (inside, outside): (Vec<_>, Vec<_>) = (0..world.machines.len()).partition(|other| is_inside(*other));
    let directions = [&[true][..], &[false], &[true, false], &[true, false]][below(4)];
    note("partition", (&inside, directions));
    let pairs = inside.iter().flat_map(|one| outside.iter().map(|other| (*one, *other)));
    let links = pairs.flat_map(|(a, b)| directions.iter().map(move |out| if *out { (a, b) } else { (b, a) }));
    cut_links(links.collect());
}

/// Each link is a sender and a receiver.
pub fn cut_links(links: Vec<(usize, usize)>) {
    world().network.edit_cuts(|cut| cut.extend(&links));
    undo_later(move || {
        world().network.edit_cuts(|cut| {
            for link in links {
                cut.iter().position(|down| *down == link).map(|at| cut.swap_remove(at));
            }
        });
    });
}

fn upset_rank() {
    let live: Vec<_> = world().ranks.borrow().iter().filter(|rank| rank.is_running()).cloned().collect();
    match live.get(below(live.len().max(1))) {
        Some(rank) if chance(0.5) => pause(rank.clone()),
        Some(rank) => {
            note("rank killed", rank.machine);
            rank.kill();
        }
        None => {}
    }
}

fn upset_reader() {
    let world = world();
    let machine = world.store_count() + below(world.machines.len() - world.store_count());
    let Some(worker) = world.machines[machine].workers.borrow()[below(2)].clone() else { return };
    if chance(0.5) {
        return pause(worker);
    }
    note("reader killed", machine);
    worker.kill();
    undo_later(move || reader::start(machine));
}

pub async fn upset_leader() {
    let world = world();
    if chance(0.15) {
        note("log stalls", ());
        world.log.borrow_mut().stalled_until = now() + some_ms(0..8000);
        return;
    }
    sleep_ms(0..25).await;
    let leader = world.log.borrow().leader.clone().filter(|_| !world.calm.get());
    let Some(process) = leader.map(|leader| leader.process.clone()) else { return };
    let is_whole = world.network.is_whole()
        && (0..VOTERS).all(|voter| world.node(voter).is_some_and(|node| node.process.is_running()));
    // Without a quorum for most of a run, little else would be tried.
    match below(6) {
        0 if is_whole && !has_memory_copies(process.machine) => crash(process.machine, chance(0.5)),
        1 if is_whole => pause(process),
        2 if is_whole => partition(process.machine),
        _ => log::elect(),
    }
}
