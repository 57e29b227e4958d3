//! Scripted stories about racks, sites and three copies, in a cluster with no other fault.

use std::time::Duration;

use reshard_base::{
    ErrorKind,
    timing::{HOLDER_LATE_AT_LEAST, STORE_LOST_AFTER},
};
use reshard_wire::{PublishOptions, VersionState};
use tokio::time::sleep;

use super::{name_rack, store_hosts, stores_in};
use crate::{
    Promise,
    absences::{Job, UNDISTURBED, chains, check, check_time, cut_off, newest},
    disk::Kind,
    drills::MODEL,
    faults,
    judge::{
        self,
        progress::eventually,
        racks::{is_waiting, misplaced},
        saving::{self, machine_of},
    },
    node,
    world::{DEADLINE, VOTERS, note, world},
};

/// A story about where copies go. The tests in `tests/absences.rs` say what each shows.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs, reason = "see above")]
pub enum RackStory {
    RackIsCutOff { copies: u32 },
    RackReturnsLate,
    OnlyRackLosesItsFiles,
    PinIsOvertaken { is_lost: bool },
    NamedUnderATrainer,
    ThirdHolderIsAway,
    CopiesChange,
    SiteIsShortOfStores,
}

impl RackStory {
    pub(crate) async fn play(self) {
        let needs_hosts = match self {
            Self::ThirdHolderIsAway | Self::CopiesChange => 3,
            _ => world().store_count().max(5),
        };
        if store_hosts().len() < needs_hosts {
            return;
        }
        note("story played", self);
        let job = &mut Job::start().await;
        match self {
            Self::RackIsCutOff { copies } => outlast_a_rack(job, copies).await,
            Self::RackReturnsLate => take_a_rack_back(job).await,
            Self::OnlyRackLosesItsFiles => lose_the_only_rack(job).await,
            Self::PinIsOvertaken { is_lost } => overtake_a_pin(job, is_lost).await,
            Self::NamedUnderATrainer => name_racks_late(job).await,
            Self::ThirdHolderIsAway => outlast_a_third_holder(job).await,
            Self::CopiesChange => change_copies(job).await,
            Self::SiteIsShortOfStores => leave_the_site_and_return(job).await,
        }
    }
}

async fn set_copies(job: &Job, copies: u32) {
    job.store.configure(MODEL, None, None, Some(copies), DEADLINE).await.expect("there are three hosts");
}

async fn restart_stores() {
    for store in 0..world().store_count() {
        faults::crash(store, false);
        node::start(store);
    }
    sleep(Duration::from_secs(4)).await;
}

/// Rack "b" has one voter and all other stores that don't vote, except for the trainer's.
async fn name_two_racks(job: &Job) {
    for (store, host) in store_hosts().iter().enumerate() {
        name_rack(host, Some(if store < VOTERS - 1 || store == job.home { "a" } else { "b" }));
    }
    restart_stores().await;
}

async fn settle(job: &mut Job) {
    eventually(Promise::Progress, async || misplaced(&world().log.borrow().catalog)).await;
    for _ in 0..6 {
        job.commit().await;
        sleep(Duration::from_secs(2)).await;
    }
    sleep(Duration::from_secs(10)).await;
    job.chains = chains();
}

async fn cut_a_rack_off(job: &mut Job, copies: u32) {
    set_copies(job, copies).await;
    name_two_racks(job).await;
    while world().log.borrow().leader.as_ref().is_none_or(|it| stores_in("b").contains(&it.process.machine)) {
        restart_stores().await;
    }
    settle(job).await;
    stores_in("b").into_iter().for_each(cut_off);
}

async fn take_a_rack_back(job: &mut Job) {
    cut_a_rack_off(job, 2).await;
    job.sync(2).await;
    sleep(2 * STORE_LOST_AFTER).await;
    check(chains() != job.chains, "repair has copied nothing");
    world().network.edit_cuts(Vec::clear);
    let before = job.chains.clone();
    settle(job).await;
    check(chains() == before, "chains went to other stores than those that had their bases");
}

async fn lose_the_only_rack(job: &mut Job) {
    cut_a_rack_off(job, 2).await;
    sleep(2 * STORE_LOST_AFTER).await;
    let commit = job.publish().await;
    let number = commit.wait_committed(DEADLINE).await.expect("one rack has enough stores");
    eventually(Promise::Progress, async || {
        (!is_waiting(MODEL, number)).then(|| "it waits for no rack".into())
    })
    .await;
    wipe_the_only_rack();
    world().network.edit_cuts(Vec::clear);
    let outcome = commit.wait(4 * STORE_LOST_AFTER).await;
    check(
        outcome.as_ref().is_err_and(|it| it.kind == ErrorKind::Lost),
        &format!("its writer heard {outcome:?}"),
    );
}

fn wipe_the_only_rack() {
    for store in stores_in("a") {
        faults::crash(store, false);
        saving::count_losses(store, || world().machines[store].disk.borrow_mut().lose_files(Kind::Any, 1.0));
    }
    saving::note_split();
    stores_in("a").into_iter().for_each(node::start);
}

/// Two versions bid for one pin, so retention deletes the first. A later one, which has no pin, is the first in two racks.
async fn overtake_a_pin(job: &mut Job, is_lost: bool) {
    cut_a_rack_off(job, 2).await;
    sleep(2 * STORE_LOST_AFTER).await;
    let pinned = || PublishOptions { pin: Some("best".into()), move_pin: true, ..Default::default() };
    let first = job.publish_with(pinned()).await;
    let number = first.wait_committed(DEADLINE).await.expect("one rack has enough stores");
    job.publish_with(pinned()).await;
    while world().log.borrow().catalog.models[MODEL].versions.contains_key(&number) {
        job.commit().await;
    }
    sleep(Duration::from_secs(4)).await;
    is_lost.then(wipe_the_only_rack);
    world().network.edit_cuts(Vec::clear);
    let wait = async {
        let outcome = first.wait(4 * STORE_LOST_AFTER).await.map(drop);
        judge::told_of_saving(MODEL, number, &outcome);
        outcome.err().map(|error| error.kind)
    };
    let (failure, _) = futures::join!(wait, job.commit());
    check(failure == is_lost.then_some(ErrorKind::Lost), &format!("its writer heard {failure:?}"));
}

async fn outlast_a_rack(job: &mut Job, copies: u32) {
    cut_a_rack_off(job, copies).await;
    check_time(job.sync(1).await, 2 * HOLDER_LATE_AT_LEAST + UNDISTURBED, "the first commit");
    job.sync(3).await;
    check_time(job.sync(1).await, UNDISTURBED, "a later commit");
    world().network.edit_cuts(Vec::clear);
    job.recover().await;
}

/// The trainer never pauses, so it is always ahead of repair.
async fn outrun_repair(job: &mut Job) {
    for _ in 0..40 {
        job.commit().await;
    }
    job.publish().await.wait(DEADLINE).await.expect("all is well");
}

async fn name_racks_late(job: &mut Job) {
    job.store.pin(MODEL, 1, "best", DEADLINE).await.expect("it is retained");
    name_two_racks(job).await;
    outrun_repair(job).await;
    settle(job).await;
}

async fn outlast_a_third_holder(job: &mut Job) {
    set_copies(job, 3).await;
    settle(job).await;
    let leader = world().log.borrow().leader.as_ref().map(|it| it.process.machine);
    let mut holders = newest().extents[0].holders.into_iter().filter_map(machine_of);
    let holder = holders.find(|it| Some(*it) != leader).expect("there are three");
    faults::crash(holder, false);
    check_time(job.sync(5).await, UNDISTURBED, "a commit");
    check(newest().info.state == VersionState::Committed, "a version was saved without its third copy");
    node::start(holder);
    job.recover().await;
}

async fn change_copies(job: &mut Job) {
    job.store.pin(MODEL, 1, "best", DEADLINE).await.expect("it is retained");
    for copies in [3, 2] {
        set_copies(job, copies).await;
        outrun_repair(job).await;
        settle(job).await;
    }
    job.store.unpin(MODEL, "best", DEADLINE).await.expect("it is pinned");
    settle(job).await;
    check(chains().len() == 2 * newest().extents.len(), "the third copies aren't freed");
}

async fn leave_the_site_and_return(job: &mut Job) {
    let near = [job.home, VOTERS];
    for (store, machine) in world().machines.iter().enumerate() {
        machine.place.borrow_mut().site = Some(if near.contains(&store) { "near" } else { "far" }.into());
    }
    let is_near = || {
        let extents = newest().extents;
        extents
            .iter()
            .flat_map(|it| it.stores())
            .all(|id| machine_of(id).is_some_and(|it| near.contains(&it)))
    };
    restart_stores().await;
    settle(job).await;
    check(is_near(), "chains stay at the far site");
    faults::crash(VOTERS, false);
    job.sync(3).await;
    sleep(STORE_LOST_AFTER).await;
    job.publish().await.wait(DEADLINE).await.expect("the far site has stores");
    node::start(VOTERS);
    settle(job).await;
    check(is_near(), "chains don't come back from the far site");
}
