//! A trainer and any number of reader hosts that follow a script, for stories about bytes and seconds.

#[cfg(test)]
mod crowds;
#[cfg(test)]
mod far_faults;
#[cfg(test)]
mod keepers;
#[cfg(test)]
mod links;
#[cfg(test)]
mod long_runs;
mod outages;
#[cfg(test)]
mod pauses;
#[cfg(test)]
mod placement;
mod plan;
#[cfg(test)]
mod restless;
#[cfg(test)]
mod tests;
mod weights;

use std::{
    cell::{Cell, RefCell},
    rc::Rc,
    time::Duration,
};

use futures::future::{join, join_all};
pub use outages::Outage;
pub use plan::{Host, Plan};
use reshard_client::{
    DType, Destinations, LaunchId, NodeStats, PublishOptions, Reader, Selector, Shard, Sources, Store,
    Writer, WriterOptions,
};
use tokio::{sync::Mutex, time::sleep};
use weights::Weights;

use crate::{
    geography::Carried,
    node,
    process::Process,
    world::{now, random, until, world},
};

/// Thin links take their time, and a stuck call should still end its story.
const TIMEOUT: Duration = Duration::from_secs(300);

/// What the links have carried in some time.
#[derive(Clone, Debug)]
pub struct Traffic {
    /// Into each far site.
    pub site_in: Vec<Carried>,
    /// Out of each.
    pub site_out: Vec<Carried>,
    /// What each reader host has received on the data lane.
    pub received: Vec<u64>,
    /// And what it has sent.
    pub sent: Vec<u64>,
    /// What reader hosts have received on the data lane from the stores' machines.
    pub from_stores: u64,
    /// One of the two copies that the stores have taken from the trainer: deltas, and extents that came whole.
    pub published: u64,
}

struct Worker {
    process: Rc<Process>,
    reader: Reader,
    array: Vec<u8>,
}

/// Reader hosts are named by their places in [`Plan::hosts`]. Calls on different hosts may run side by side, and
/// beside a publish. Every read is checked, and any failure panics.
pub struct Fleet {
    /// What it was built from.
    pub plan: Plan,
    /// An administrator's client at the stores' site.
    pub admin: Store,
    writers: Mutex<Vec<Writer>>,
    weights: RefCell<Weights>,
    workers: Vec<Mutex<Option<Worker>>>,
    /// What the stores had taken when the traffic was last counted.
    stored_bytes: Cell<u64>,
}

impl Fleet {
    /// The model's name.
    pub const MODEL: &str = "fleet";
    /// The time in which [`Self::sync`]'s readers wait before the publish begins. A few heartbeats fit in it.
    pub const TRAINING_STEP: Duration = Duration::from_secs(3);

    pub(crate) async fn start(plan: Plan) -> Self {
        for (machine, rack) in world().machines.iter().zip(&plan.racks) {
            machine.place.borrow_mut().rack = Some((*rack).into());
        }
        (0..plan.stores).for_each(node::start);
        until(100, || world().log.borrow().catalog.stores.len() == plan.stores).await;
        Self {
            writers: open_writers(&plan, 1).await.into(),
            admin: Process::new(0).connect(false).await,
            weights: Weights::new(plan.shape, random(|random| random.fork())).into(),
            workers: plan.hosts.iter().map(|_| Mutex::default()).collect(),
            stored_bytes: Cell::default(),
            plan,
        }
    }

    /// A reader host's place among all machines.
    pub fn machine(&self, host: usize) -> usize {
        self.plan.stores + host
    }

    /// The version that was published last.
    pub fn newest(&self) -> u64 {
        self.weights.borrow().newest()
    }

    /// Starts the hosts' nodes unless they are up, and gives each host a new reader that holds nothing.
    pub async fn join(&self, hosts: impl IntoIterator<Item = usize>) {
        let join = async |host: usize| {
            node::start(self.machine(host));
            let (process, shards) =
                (Process::new(self.machine(host)), shards(&self.plan, &self.plan.hosts[host]));
            let array = vec![0xA5; shards[0].bytes() as usize];
            let reader = process.connect(true).await.reader(Self::MODEL, shards, TIMEOUT).await;
            let worker = Worker { process, reader: reader.expect("a reader opens"), array };
            self.workers[host].lock().await.replace(worker).inspect(|old| old.process.kill());
        };
        join_all(hosts.into_iter().map(join)).await;
    }

    /// Kills a host's node. Its reader runs on.
    pub fn kill_node(&self, host: usize) {
        world().machines[self.machine(host)].node.take().inspect(|node| node.process.kill());
    }

    /// Kills a host's node and its reader, once that is in no call.
    pub async fn kill(&self, host: usize) {
        self.workers[host].lock().await.take().inspect(|worker| worker.process.kill());
        self.kill_node(host);
    }

    /// Drops everything on a far site's link.
    pub fn cut_off(&self, site: usize) {
        world().network.edit_cuts(|cuts| cuts.extend(world().geography.border(site)));
    }

    /// Undoes every [`Self::cut_off`].
    pub fn heal(&self) {
        world().network.edit_cuts(Vec::clear);
    }

    /// Publishes a version in which this share of the elements has changed, and gives the time to its commit.
    pub async fn publish(&self, share: f64) -> Duration {
        let (mut writers, began) = (self.writers.lock().await, now());
        self.weights.borrow_mut().step(share);
        let version = self.newest();
        let publish = async |(rank, writer): (usize, &mut Writer)| {
            let array = self.bytes(version, &part_of(&self.plan, rank));
            let options = PublishOptions { step: Some(version as i64), ..Default::default() };
            writer
                .publish(&Sources::contiguous([&array[..]]), options, TIMEOUT)
                .await?
                .wait_committed(TIMEOUT)
                .await
        };
        for committed in join_all(writers.iter_mut().enumerate().map(publish)).await {
            assert_eq!(committed, Ok(version));
        }
        println!("figure: commit {}", (now() - began).as_secs_f64());
        now() - began
    }

    /// Has the hosts read a version, and gives the time that each took.
    pub async fn read(&self, hosts: impl IntoIterator<Item = usize>, selector: Selector) -> Vec<Duration> {
        let (began, selector) = (now(), &selector);
        let read = async |host: usize| {
            let mut worker = self.workers[host].lock().await;
            let Worker { reader, array, .. } = worker.as_mut().expect("the host has joined");
            let mut arrays = Destinations::contiguous([&mut array[..]]);
            let version = reader.fetch(selector.clone(), &mut arrays, TIMEOUT).await;
            let version = version.unwrap_or_else(|error| panic!("host {host} failed to read: {error}"));
            assert!(
                *array == self.bytes(version, &self.plan.hosts[host]),
                "host {host} has wrong bytes in version {version}"
            );
            now() - began
        };
        let times = join_all(hosts.into_iter().map(read)).await;
        println!("figure: read {}", (now() - began).as_secs_f64());
        times
    }

    /// Publishes while the hosts wait for that version, and gives each one's time from the publish on.
    pub async fn sync(&self, share: f64, hosts: impl IntoIterator<Item = usize>) -> Vec<Duration> {
        let publish = async {
            sleep(Self::TRAINING_STEP).await;
            self.publish(share).await
        };
        let (times, _) = join(self.read(hosts, Selector::After(self.newest())), publish).await;
        times.into_iter().map(|time| time - Self::TRAINING_STEP).collect()
    }

    /// Fills a host's array with one version, and has its reader assume that it holds another, or the same.
    pub async fn assume(&self, host: usize, held: u64, assumed: u64) -> bool {
        let mut worker = self.workers[host].lock().await;
        let Worker { reader, array, .. } = worker.as_mut().expect("the host has joined");
        array.copy_from_slice(&self.bytes(held, &self.plan.hosts[host]));
        reader.assume(Selector::Number(assumed), &Destinations::contiguous([&mut array[..]]), TIMEOUT).await
    }

    /// What the links have carried since the last call.
    pub fn take_traffic(&self) -> Traffic {
        let geography = &world().geography;
        let (site_in, site_out) = geography.take_site_counts().into_iter().map(<(_, _)>::from).unzip();
        let (pairs, stores) = (geography.take_data_counts(), self.plan.stores);
        println!("figure: bytes {}", pairs.values().sum::<u64>());
        let sum = |counts: &dyn Fn(usize, usize) -> bool| {
            pairs.iter().filter(|((from, to), _)| counts(*from, *to)).map(|(_, bytes)| bytes).sum::<u64>()
        };
        let machines = stores..stores + self.plan.hosts.len();
        let (received, sent) =
            machines.map(|own| (sum(&|_, to| to == own), sum(&|from, _| from == own))).unzip();
        let stored_by = |machine| {
            let mut stats = NodeStats::default();
            world().node(machine)?.store.as_ref()?.report(&mut stats);
            Some(stats.stored_bytes)
        };
        let stored_bytes: u64 = (0..stores).filter_map(stored_by).sum();
        Traffic {
            published: stored_bytes.saturating_sub(self.stored_bytes.replace(stored_bytes)) / 2,
            site_in,
            site_out,
            received,
            sent,
            from_stores: sum(&|from, to| from < stores && to >= stores),
        }
    }

    fn bytes(&self, version: u64, Host { rows, columns, .. }: &Host) -> Vec<u8> {
        self.weights.borrow().bytes(version, rows, columns)
    }
}

async fn open_writers(plan: &Plan, launch: u64) -> Vec<Writer> {
    let open = async |rank: usize| {
        let options = WriterOptions {
            rank: rank as u32,
            world_size: plan.stores as u32,
            launch: Some(LaunchId::draw(|| launch)),
            run: "run".into(),
            ..Default::default()
        };
        let (store, shards) = (Process::new(rank).connect(true).await, shards(plan, &part_of(plan, rank)));
        store.writer(Fleet::MODEL, shards, options, TIMEOUT).await.expect("a writer opens")
    };
    join_all((0..plan.stores).map(open)).await
}

fn part_of(plan: &Plan, rank: usize) -> Host {
    let row = |rank: usize| plan.shape[0] * rank as u64 / plan.stores as u64;
    Host { site: None, rows: row(rank)..row(rank + 1), columns: 0..plan.shape[1] }
}

fn shards(plan: &Plan, Host { rows, columns, .. }: &Host) -> Vec<Shard> {
    let size = [rows.end - rows.start, columns.end - columns.start];
    vec![Shard::part("w", DType::BF16, &plan.shape, &[rows.start, columns.start], &size)]
}
