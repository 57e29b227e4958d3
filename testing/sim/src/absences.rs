//! Scripted stories in which a holder is away while sparse versions are published, in a cluster with no other fault.

use std::{collections::BTreeSet, time::Duration};

use reshard_base::{
    NodeId,
    timing::{HOLDER_LATE_AT_LEAST, NODE_DEAD_AFTER, PATIENCE, STORE_LOST_AFTER},
};
use reshard_catalog::Version;
use reshard_client::{
    Commit, Destinations, PublishOptions, Reader, Selector, Sources, Store, Writer, WriterOptions,
};
use reshard_wire::{NodeStats, VersionState};
use tokio::time::sleep;

use crate::{
    Promise,
    disk::Disk,
    drills::MODEL,
    faults,
    judge::{broken, copies, progress::eventually, saving::machine_of},
    network, node,
    process::Process,
    tensor::{COLUMNS, Content, Part, ROWS},
    world::{DEADLINE, VOTERS, note, now, until, world},
};

/// What a commit takes at most if nobody is waited for. The mean is 150 ms.
pub const UNDISTURBED: Duration = Duration::from_millis(250);
const ALL: Part = Part { rows: 0..ROWS, columns: 0..COLUMNS };

/// A story about stand-ins. The tests in `tests/absences.rs` say what each shows.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs, reason = "see above")]
pub enum Absence {
    Killed,
    Paused,
    CutOff,
    Slow,
    SilentAfterItsPut,
    OneAfterTheOther,
    OtherIsWiped,
    StandInChanges,
    StandInIsAway,
    Awaited,
    OutlastsTheTrail,
    AfterARevert,
    Full,
    AfterAMovedPin,
}

impl Absence {
    pub(crate) async fn play(self) {
        let mut job = Job::start().await;
        let [own, other] = job.holders;
        match self {
            Self::Killed => job.outlast(|| faults::crash(own, false), || node::start(own)).await,
            Self::Paused => job.outlast(|| set_paused(own, true), || set_paused(own, false)).await,
            Self::CutOff => job.outlast(|| cut_off(other), || world().network.edit_cuts(Vec::clear)).await,
            Self::Slow => job.overtake().await,
            Self::SilentAfterItsPut => job.lose_holder_while_confirming().await,
            Self::OneAfterTheOther => job.restart_both().await,
            Self::OtherIsWiped => job.join_base_and_deltas().await,
            Self::StandInChanges => job.join_two_stand_ins().await,
            Self::StandInIsAway => job.wait_for_the_stand_in().await,
            Self::Awaited => job.wait_for_saving().await,
            Self::OutlastsTheTrail => job.fill_the_trail().await,
            Self::Full => job.publish_past_a_full_disk(other).await,
            Self::AfterAMovedPin => job.publish_after_a_moved_pin().await,
            Self::AfterARevert => job.publish_after_a_revert().await,
        }
    }
}

/// Some sessions have deltas turned off.
async fn connect(machine: usize, by_node: bool) -> Store {
    let process = Process::new(machine);
    let session =
        std::iter::repeat_with(|| process.session(None)).find(|it| it.delta).expect("it is endless");
    Store::connect_through(session, by_node.then(network::socket), DEADLINE).await.expect("all is well")
}

fn set_paused(machine: usize, is_paused: bool) {
    world().node(machine).expect("it is up").process.set_paused(is_paused);
}

pub fn cut_off(machine: usize) {
    let others = (0..world().machines.len()).filter(|other| *other != machine);
    world().network.edit_cuts(|cuts| cuts.extend(others.flat_map(|it| [(machine, it), (it, machine)])));
}

pub fn newest() -> Version {
    world().log.borrow().catalog.models[MODEL].visible().next_back().expect("it has a version").clone()
}

/// Each machine with the index of each extent that it can rebuild in some version.
pub fn chains() -> BTreeSet<(usize, u32)> {
    let of = |machine| copies::intact(machine).into_iter().map(move |id| (machine, id.index));
    (0..world().store_count()).flat_map(of).collect()
}

pub fn check(holds: bool, complaint: &str) {
    if !holds {
        broken(Promise::Progress, complaint.into());
    }
}

pub fn check_time(took: Duration, limit: Duration, what: &str) {
    check(took < limit, &format!("{what} took {took:?}"));
}

/// A trainer of one rank on a store's host, and a reader that keeps up.
pub struct Job {
    pub store: Store,
    writer: Writer,
    reader: Reader,
    array: Vec<u8>,
    content: Content,
    /// The machines that hold some chain together, and don't lead. The first is on the trainer's host.
    holders: [usize; 2],
    /// The trainer's machine.
    pub home: usize,
    pub chains: BTreeSet<(usize, u32)>,
}

impl Job {
    pub async fn start() -> Self {
        let world = world();
        until(100, || world.log.borrow().catalog.stores.len() == world.store_count()).await;
        let leader = world.log.borrow().leader.as_ref().expect("it has registered them").process.machine;
        let home = (0..world.store_count())
            .rfind(|it| world.machines[*it].host != world.machines[leader].host)
            .expect("there are three hosts");
        let store = connect(home, true).await;
        let options = WriterOptions { run: "run".into(), ..Default::default() };
        let writer = store.writer(MODEL, ALL.shards(), options, DEADLINE).await.expect("all is well");
        let worker = connect(world.store_count(), false).await;
        let reader = worker.reader(MODEL, ALL.shards(), DEADLINE).await.expect("all is well");
        let content = Content { launch: Content::sparse_launch(0), step: 0 };
        let mut job = Self {
            store,
            writer,
            reader,
            array: content.bytes(&ALL),
            content,
            holders: [0; 2],
            home,
            chains: chains(),
        };
        job.sync(3).await;
        let holders =
            Vec::from_iter(newest().extents.iter().flat_map(|it| it.holders).filter_map(machine_of));
        let find = |is_home| {
            let fits = |it: &&usize| {
                **it != leader && (world.machines[**it].host == world.machines[home].host) == is_home
            };
            *holders.iter().find(fits).expect("copies are spread")
        };
        job.holders = [true, false].map(find);
        job.chains = chains();
        job
    }

    pub async fn publish(&mut self) -> Commit {
        self.publish_with(PublishOptions::default()).await
    }

    pub async fn publish_with(&mut self, options: PublishOptions) -> Commit {
        self.content.step += 1;
        let (array, meta) = (self.content.bytes(&ALL), Some(self.content.meta()));
        let options = PublishOptions { meta, ..options };
        self.writer
            .publish(&Sources::contiguous([&array[..]]), options, DEADLINE)
            .await
            .expect("a publish failed")
    }

    /// Tells how long it took.
    pub async fn commit(&mut self) -> Duration {
        let began = now();
        self.publish().await.wait_committed(DEADLINE).await.expect("a commit failed");
        now() - began
    }

    async fn read_patches(&mut self) {
        let mut arrays = Destinations::contiguous([&mut self.array[..]]);
        let number = self.reader.fetch(Selector::Latest, &mut arrays, DEADLINE).await.expect("a read failed");
        check(self.array == self.content.bytes(&ALL), "the reader has wrong bytes");
        let reason = self.reader.last_read().and_then(|read| read.reason).filter(|_| number > 1);
        check(reason.is_none(), &format!("a version came whole: {reason:?}"));
    }

    /// Publishes and reads so many versions, a second apart, and tells how long the slowest commit took.
    pub async fn sync(&mut self, versions: u32) -> Duration {
        let mut slowest = Duration::ZERO;
        for _ in 0..versions {
            let next = now() + Duration::from_secs(1);
            slowest = slowest.max(self.commit().await);
            self.read_patches().await;
            sleep(next.saturating_sub(now())).await;
        }
        slowest
    }

    /// Every holder is back, so all ends as if none had been away.
    pub async fn recover(&mut self) {
        eventually(Promise::Progress, async || {
            check(chains() == self.chains, "a chain was copied");
            let has_loose_deltas =
                |it| copies::inventory(it).is_none_or(|has| has.damaged.iter().next().is_some());
            let is_over = newest().info.state == VersionState::Saved
                && !newest().has_stand_ins()
                && !(0..world().store_count()).any(has_loose_deltas);
            (!is_over).then(|| "the stand-ins stay".into())
        })
        .await;
    }

    async fn outlast(&mut self, begin: impl Fn(), end: impl Fn()) {
        begin();
        check_time(self.sync(1).await, HOLDER_LATE_AT_LEAST + UNDISTURBED, "the first commit");
        check_time(self.sync(4).await, UNDISTURBED, "a later commit");
        check(newest().has_stand_ins() && newest().info.state == VersionState::Committed, "nobody stood in");
        end();
        check_time(self.sync(2).await, UNDISTURBED, "a commit while the holder catches up");
        self.recover().await;
    }

    async fn publish_past_a_full_disk(&mut self, holder: usize) {
        world().machines[holder].disk.borrow_mut().full = true;
        self.commit().await;
        check(chains().is_subset(&self.chains), "the publish copied a chain");
    }

    async fn publish_after_a_moved_pin(&mut self) {
        let operator = connect(world().store_count(), false).await;
        for version in [1, 2, 3] {
            operator.move_pin(MODEL, version, "prod", DEADLINE).await.expect("it is retained");
            self.commit().await;
            let began = now();
            operator.unpin(MODEL, "prod", DEADLINE).await.expect("it is pinned");
            check_time(now() - began, 2 * UNDISTURBED, "a change after that publish");
        }
    }

    async fn overtake(&mut self) {
        let (holder, mut stats) = (self.holders[1], NodeStats::default());
        set_paused(holder, true);
        self.commit().await;
        check(newest().has_stand_ins(), "nobody stood in");
        // Repair could otherwise overtake the put, if the leader looks just now.
        let leader = world().log.borrow().leader.clone().expect("nothing has upset it").process.machine;
        world().network.edit_cuts(|cuts| cuts.push((leader, holder)));
        set_paused(holder, false);
        sleep(Duration::from_millis(500)).await;
        world().network.edit_cuts(Vec::clear);
        self.recover().await;
        world().node(holder).and_then(|node| node.store.clone()).expect("it is up").report(&mut stats);
        check(stats.repaired_bytes == 0, "the holder's own put was cancelled");
    }

    async fn lose_holder_while_confirming(&mut self) {
        let (world, began, holder) = (world(), now(), self.holders[1]);
        let leader = world.log.borrow().leader.clone().expect("nothing has upset it").process.machine;
        // The leader's questions are lost on their way, and the rank's puts aren't.
        world.network.edit_cuts(|cuts| cuts.push((leader, holder)));
        self.commit().await;
        check(now() - began < PATIENCE && newest().has_stand_ins(), "the commit bore the holder's silence");
        world.network.edit_cuts(Vec::clear);
        self.recover().await;
    }

    async fn restart_both(&mut self) {
        let [first, second] = self.holders;
        faults::crash(first, false);
        self.sync(2).await;
        node::start(first);
        faults::crash(second, false);
        self.sync(2).await;
        node::start(second);
        self.recover().await;
    }

    async fn join_base_and_deltas(&mut self) {
        let [absent, whole] = self.holders;
        faults::crash(absent, false);
        self.sync(5).await;
        self.commit().await;
        faults::replace_disk("wipe", whole, Disk::new(NodeId(0)));
        // With three stores, two of the voters are down now.
        if self.holders.iter().any(|machine| *machine >= VOTERS) {
            self.read_patches().await;
        }
        node::start(absent);
        self.read_whole().await;
    }

    /// The rank loses its way to the first stand-in, which has the first delta all the same.
    async fn join_two_stand_ins(&mut self) {
        let (world, [absent, whole]) = (world(), self.holders);
        if world.store_count() < 5 {
            return;
        }
        faults::crash(absent, false);
        self.commit().await;
        let stand_in = || {
            let (extents, id) = (newest().extents, world.machines[whole].disk.borrow().id);
            machine_of(extents.iter().find(|it| it.holders.contains(&id))?.stand_in?.store)
        };
        let first = stand_in().expect("a store has stood in");
        world.network.edit_cuts(|cuts| cuts.push((self.home, first)));
        self.commit().await;
        if stand_in().is_some_and(|second| second != first) {
            note("stand-in changed", first);
        }
        world.network.edit_cuts(Vec::clear);
        faults::replace_disk("wipe", whole, Disk::new(NodeId(0)));
        // Once the wiped store counts as replaced, one repair that fails would have the version logged as lost.
        node::start(whole);
        sleep(2 * NODE_DEAD_AFTER).await;
        node::start(absent);
        self.read_whole().await;
    }

    /// The stand-in has the last copy of a delta, and stays away until it counts as lost.
    async fn wait_for_the_stand_in(&mut self) {
        let [absent, whole] = self.holders;
        faults::crash(absent, false);
        self.commit().await;
        let (extents, id) = (newest().extents, world().machines[whole].disk.borrow().id);
        let stand_in = extents.iter().filter(|it| it.holders.contains(&id)).find_map(|it| it.stand_in);
        let stand_in = stand_in.and_then(|it| machine_of(it.store)).expect("a store has stood in");
        cut_off(stand_in);
        faults::replace_disk("wipe", whole, Disk::new(NodeId(!id.0)));
        self.holders.into_iter().for_each(node::start);
        sleep(3 * STORE_LOST_AFTER).await;
        world().network.edit_cuts(Vec::clear);
        self.read_whole().await;
    }

    pub async fn read_whole(&mut self) {
        self.array.fill(0);
        let mut arrays = Destinations::contiguous([&mut self.array[..]]);
        self.reader
            .fetch(Selector::Latest, &mut arrays, DEADLINE)
            .await
            .expect("no store has joined the parts");
        check(self.array == self.content.bytes(&ALL), "the reader has wrong bytes");
    }

    async fn wait_for_saving(&mut self) {
        faults::crash(self.holders[0], false);
        check(
            self.publish().await.wait(STORE_LOST_AFTER / 4).await.is_ok(),
            "saving waited for a dead store",
        );
        self.sync(3).await;
        self.commit().await;
        check(!newest().has_stand_ins(), "the writer still names the holder that was replaced");
    }

    async fn fill_the_trail(&mut self) {
        faults::crash(self.holders[0], false);
        self.sync(7).await;
        // Repair begins once the trail is half full, and gives way to the versions that follow at once.
        let mut most = 0.0;
        for _ in 0..28 {
            self.commit().await;
            most = world().log.borrow().catalog.models[MODEL].trail_share().max(most);
        }
        check(most <= 1.0, &format!("saving has trailed by {most} of its bound"));
        (most == 1.0).then(|| note("trail filled", ()));
    }

    /// The writer's deltas rest on its own last version, which is no longer the one before.
    async fn publish_after_a_revert(&mut self) {
        crate::judge::reverting::asked(MODEL, 2);
        self.store.revert(MODEL, Selector::Number(2), DEADLINE).await.expect("it is retained");
        faults::crash(self.holders[0], false);
        self.commit().await;
        check(!newest().has_stand_ins(), "a stand-in's delta rests on a version that retention is deleting");
    }
}
