//! What goes wrong. Faults overlap, and each is undone after a while.

use std::{ops::Range, rc::Rc};

use reshard_base::NodeId;
use reshard_proto::Durability;

use crate::{
    judge::saving,
    log,
    network::flip_a_bit,
    node,
    process::Process,
    store::Disk,
    world::{VOTERS, below, chance, note, now, random, sleep_ms, some_ms, world},
};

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
        match below(20) {
            0..3 if !has_memory_copies(machine) || may_destroy() => crash(machine),
            3..5 => world.node(machine).into_iter().for_each(|node| pause(node.process.clone())),
            5..8 => partition(machine),
            8..10 if may_destroy() => {
                replace_disk("wipe", store, Disk::new(NodeId(random(|random| random.u64(..)))));
            }
            10 if may_destroy() => replace_disk("rollback", store, backups[store].clone()),
            11..13 if may_destroy() => damage(store),
            13 => fill(store),
            14..17 => upset_rank(),
            17 if chance(0.5) => cut_all_power(),
            17 if may_destroy() => lose_headers(),
            18.. => _ = world.background.spawn(upset_leader()),
            _ => {}
        }
    }
}

/// Undoes every fault, except that one store may be gone for good.
pub async fn calm_down() {
    let world = world();
    note("calm", ());
    world.calm.set(true);
    world.network.cut.borrow_mut().clear();
    world.ranks.borrow().iter().for_each(|rank| rank.set_paused(false));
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
fn duration_ms() -> Range<u64> {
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

fn has_memory_copies(machine: usize) -> bool {
    world().machines[machine].disk.borrow().copies.values().any(|copy| copy.durability == Durability::Memory)
}

fn crash(index: usize) {
    let world = world();
    let machine = &world.machines[index];
    note("crash", index);
    machine.node.take().inspect(|node| node.process.kill());
    let copies = std::mem::take(&mut machine.disk.borrow_mut().copies);
    for (id, mut copy) in copies {
        copy.checked = false;
        match copy.durability {
            Durability::Memory => saving::copy_lost(index, &copy),
            Durability::Disk => _ = machine.disk.borrow_mut().copies.insert(id, copy),
        }
    }
    undo_later(move || node::start(index));
}

fn replace_disk(what: &'static str, index: usize, other: Disk) {
    let world = world();
    note(what, index);
    let disk = &world.machines[index].disk;
    disk.borrow().copies.values().for_each(|copy| saving::copy_lost(index, copy));
    disk.replace(Disk { full: false, ..other });
    crash(index);
}

fn cut_all_power() {
    note("all lose power", ());
    (0..world().machines.len()).for_each(crash);
    saving::excuse_memory();
}

/// All stores come back from a loss of power with some headers damaged, so an extent may have no header left.
fn lose_headers() {
    cut_all_power();
    for (index, machine) in world().machines.iter().enumerate() {
        let hit: Vec<_> = machine.disk.borrow_mut().copies.extract_if(.., |_, _| chance(0.4)).collect();
        for (_, copy) in hit {
            saving::copy_lost(index, &copy);
            machine.disk.borrow_mut().nameless.push(copy);
        }
    }
}

fn damage(index: usize) {
    let world = world();
    let disk = &world.machines[index].disk;
    note("damage", index);
    let ids: Vec<_> = disk.borrow().copies.keys().copied().filter(|_| chance(0.3)).collect();
    for id in ids {
        saving::copy_lost(index, &disk.borrow().copies[&id]);
        disk.borrow_mut().copies.entry(id).and_modify(|copy| flip_a_bit(&mut copy.bytes));
    }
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

/// Cuts `machine` and a few others off from the rest, in one direction or both.
fn partition(machine: usize) {
    let world = world();
    let (inside, outside): (Vec<_>, Vec<_>) =
        (0..world.machines.len()).partition(|other| *other == machine || chance(0.2));
    let directions = [&[true][..], &[false], &[true, false], &[true, false]][below(4)];
    note("partition", (&inside, directions));
    let pairs = inside.iter().flat_map(|one| outside.iter().map(|other| (*one, *other)));
    let links = pairs.flat_map(|(a, b)| directions.iter().map(move |out| if *out { (a, b) } else { (b, a) }));
    let links: Vec<_> = links.collect();
    world.network.cut.borrow_mut().extend(&links);
    undo_later(move || {
        let world = self::world();
        let mut cut = world.network.cut.borrow_mut();
        for link in links {
            cut.iter().position(|down| *down == link).map(|at| cut.swap_remove(at));
        }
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
    let is_whole = world.network.cut.borrow().is_empty()
        && (0..VOTERS).all(|voter| world.node(voter).is_some_and(|node| node.process.is_running()));
    // Without a quorum for most of a run, little else would be tried.
    match below(6) {
        0 if is_whole && !has_memory_copies(process.machine) => crash(process.machine),
        1 if is_whole => pause(process),
        2 if is_whole => partition(process.machine),
        _ => log::elect(),
    }
}
