//! Each reader pays only for what it lacks, whatever its neighbours do, and can tell what it paid. Bytes are counted as
//! the kernel hands them over from TCP sockets. `RESHARD_FLEET_SEEDS` runs more seeds.

use std::collections::BTreeSet;

use futures::future::{OptionFuture, join_all};
use reshard_client::{Durability, LastRead, Reader, Selector, Store};
use safetensors::Dtype;

use crate::{
    common::{
        WAIT,
        tensors::{Model, Piece, assert_filled, cut, destinations, poisoned, random_model, shards},
    },
    rig::*,
};

const DEFAULT_SEEDS: u64 = 2;
const ROUNDS: usize = 14;
/// The hosts that have a node and no store.
const HOSTS: [usize; 3] = [2, 3, 4];
const ROWS: u64 = 2048;
const COLUMNS: u64 = 4096;
const MODEL_BYTES: u64 = 2 * ROWS * COLUMNS;
/// What a host may receive in a round besides tensors: manifests, rosters and answers to heartbeats.
const CHATTER_BYTES: u64 = 64 << 10;

/// A trainer of four ranks, whose steps move some elements of one bf16 matrix up or down by one.
struct Trainer {
    rig: Rig,
    ranks: Vec<Rank>,
    /// By number, from 1.
    versions: Vec<Model>,
    random: fastrand::Rng,
}

impl Trainer {
    async fn launch(seed: u64) -> Self {
        let rig = Rig::launch(&[BOTH, STORE, STAGER, STAGER, STAGER], &[]).await;
        rig.configure(100, Durability::Disk).await;
        let model = random_model(seed, &[("w", Dtype::BF16, &[ROWS, COLUMNS])]);
        let mut ranks = join_all((0..4).map(|rank| Rank::open(&rig.store, &model, rank, 4))).await;
        commit(&mut ranks, &model).await;
        Self { rig, ranks, versions: vec![model], random: fastrand::Rng::with_seed(seed) }
    }

    /// The next version, in which one element in `one_in` has moved. They are drawn from one in `among` of all.
    fn draw(&mut self, one_in: usize, among: usize) -> Model {
        let mut model = self.versions.last().unwrap().clone();
        let elements = model.get_mut("w").unwrap().bytes.as_chunks_mut::<2>().0;
        for _ in 0..elements.len() / one_in {
            let element = &mut elements[self.random.usize(..elements.len() / among) * among];
            let step = if self.random.bool() { 1 } else { -1 };
            *element = i16::from_le_bytes(*element).wrapping_add(step).to_le_bytes();
        }
        self.versions.push(model.clone());
        model
    }

    async fn step(&mut self, one_in: usize, among: usize) -> u64 {
        let model = self.draw(one_in, among);
        commit(&mut self.ranks, &model).await
    }

    async fn received(&self, host: usize) -> u64 {
        self.rig.counters(host).await.received_bytes
    }
}

/// Gives a reader's boxes of a model, with the bytes that its arrays must have.
type View = Box<dyn Fn(&Model) -> Vec<Piece>>;

struct Worker {
    store: Store,
    reader: Reader,
    view: View,
    arrays: Vec<Vec<u8>>,
}

impl Worker {
    async fn open(trainer: &Trainer, host: Option<usize>, cuts: &[(u64, u64)]) -> Self {
        let cuts = cuts.to_vec();
        Self::with_view(trainer, host, Box::new(move |model| cut(model, &cuts))).await
    }

    async fn with_view(trainer: &Trainer, host: Option<usize>, view: View) -> Self {
        let (store, shards) = (trainer.rig.client(host, true).await, shards(&view(&trainer.versions[0])));
        let (arrays, reader) = (poisoned(&shards), store.reader(MODEL, shards, WAIT).await.unwrap());
        Self { store, reader, view, arrays }
    }

    async fn fetch(&mut self, selector: Selector, versions: &[Model]) -> LastRead {
        let version = self.reader.fetch(selector, &mut destinations(&mut self.arrays), WAIT).await.unwrap();
        assert_filled(&self.arrays, &(self.view)(&versions[version as usize - 1]));
        let read = self.reader.last_read().unwrap();
        assert_eq!(read.version, version);
        read
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Habit {
    /// It waits for each version.
    Follows,
    /// It reads each version so many later.
    Lags(u64),
    /// It reads in one round of three.
    Skips,
    /// It follows, and its arrays are overwritten in one round of three.
    Sleeps { has_mirror: bool },
}

struct Member {
    worker: Worker,
    host: Option<usize>,
    habit: Habit,
    /// Which sixteenths of the matrix it reads, in four rows of four.
    cells: BTreeSet<(u64, u64)>,
}

impl Member {
    async fn draw(trainer: &mut Trainer, host: Option<usize>) -> Self {
        let random = &mut trainer.random;
        let cuts = [(); 2].map(|()| {
            let places = 1 << random.u32(..3);
            (random.u64(..places), places)
        });
        let [rows, columns] = cuts.map(|(place, places)| place * 4 / places..(place + 1) * 4 / places);
        let cells = rows.flat_map(|row| columns.clone().map(move |column| (row, column))).collect();
        let habits = [
            Habit::Follows,
            Habit::Lags(random.u64(1..6)),
            Habit::Skips,
            Habit::Sleeps { has_mirror: random.bool() },
        ];
        let habit = random.choice(habits).unwrap();
        let worker = Worker::open(trainer, host, &cuts).await;
        if habit == (Habit::Sleeps { has_mirror: true }) {
            worker.reader.keep_mirror();
        }
        Self { worker, host, habit, cells }
    }

    /// Takes its part in the round in which `newest` is published.
    async fn play(&mut self, newest: u64, is_its_turn: bool, versions: &[Model]) -> Option<LastRead> {
        let (had, is_overwritten) =
            (self.worker.reader.version(), is_its_turn && matches!(self.habit, Habit::Sleeps { .. }));
        let selector = match self.habit {
            Habit::Lags(lag) if newest <= lag => return None,
            Habit::Lags(lag) => Selector::Number(newest - lag),
            Habit::Skips if !is_its_turn => return None,
            _ => Selector::After(newest - 1),
        };
        if is_overwritten {
            self.worker.arrays.iter_mut().for_each(|array| array.fill(0));
        }
        let read = self.worker.fetch(selector, versions).await;
        let may_be_whole =
            had.is_none() || (is_overwritten && self.habit == Habit::Sleeps { has_mirror: false });
        let view_bytes = self.cells.len() as u64 * MODEL_BYTES / 16;
        assert!(may_be_whole || read.reason.is_none(), "{:?}: {read:?}", self.habit);
        assert_eq!(read.reason.is_some(), read.received_bytes >= view_bytes, "{:?}: {read:?}", self.habit);
        Some(read)
    }
}

/// What one host has received in a round, and the reads that its readers made.
struct Round {
    received: u64,
    reads: Vec<LastRead>,
    /// Whether one of its readers had never read. A node stages a version for those too, since they usually ask soon.
    had_newcomer: bool,
    /// What its node took in uncut for other hosts, whether or not they then asked for it.
    owned: u64,
}

/// One host's rounds. A reader without a node counts as a host.
struct Account {
    host: Option<usize>,
    demand_bytes: u64,
    rounds: Vec<Round>,
}

impl Account {
    /// The rounds in which it received over 1.1 times its demand for each version that was read.
    fn excesses(&self) -> Vec<String> {
        let mut faults = Vec::new();
        for (Round { received, reads, .. }, newest) in self.rounds.iter().zip(2..) {
            let versions = BTreeSet::from_iter(reads.iter().map(|read| read.version)).len() as u64;
            if *received > versions * self.demand_bytes * 11 / 10 + CHATTER_BYTES {
                let demand = self.demand_bytes;
                faults.push(format!("at version {newest} it received {received} for {versions} × {demand}"));
            }
        }
        faults
    }

    /// Whether what it received differs from what its readers tell.
    fn disagreements(&self) -> Vec<String> {
        let mut faults = Vec::new();
        // A node may pull a reader's patches a round early, so the rounds are added up.
        let rounds = || self.rounds.iter().filter(|round| self.host.is_none() || !round.had_newcomer);
        let received: u64 = rounds().map(|round| round.received).sum();
        let told: u64 = rounds().flat_map(|round| &round.reads).map(|read| read.received_bytes).sum();
        // Readers of one host count the bytes that they have in common each for itself.
        let least =
            rounds().filter_map(|round| round.reads.iter().map(|read| read.received_bytes).max()).sum();
        let owned: u64 = rounds().map(|round| round.owned).sum();
        if !(least..=told * 11 / 10 + owned + CHATTER_BYTES).contains(&received) {
            let each = |round: &Round| {
                (round.received, round.owned, Vec::from_iter(round.reads.iter().map(|it| it.received_bytes)))
            };
            faults.push(format!(
                "it received {received}, and tells of {told}: {:?}",
                Vec::from_iter(rounds().map(each))
            ));
        }
        faults
    }
}

async fn received_by(host: Option<usize>, trainer: &Trainer, fleet: &[Member]) -> u64 {
    let members = fleet.iter().filter(|member| member.host == host);
    let by_node = OptionFuture::from(host.map(|host| trainer.received(host))).await.unwrap_or(0);
    by_node + members.map(|member| member.worker.store.traffic().received).sum::<u64>()
}

async fn play(seed: u64) -> Vec<Account> {
    let (mut trainer, mut fleet, mut accounts) = (Trainer::launch(seed).await, Vec::new(), Vec::new());
    for host in HOSTS.map(Some).into_iter().chain([None]) {
        let mut cells = BTreeSet::new();
        for _ in 0..host.map_or(1, |_| trainer.random.usize(1..=4)) {
            let member = Member::draw(&mut trainer, host).await;
            println!("seed {seed}: {:?} on {host:?} reads {:?}", member.habit, member.cells);
            cells.extend(member.cells.clone());
            fleet.push(member);
        }
        accounts.push(Account {
            host,
            demand_bytes: cells.len() as u64 * MODEL_BYTES / 16,
            rounds: Vec::new(),
        });
    }
    for _ in 0..ROUNDS {
        let one_in = trainer.random.choice([1000, 50, 50, 10]).unwrap();
        let (model, newest) = (trainer.draw(one_in, 1), trainer.versions.len() as u64);
        let before =
            join_all(accounts.iter().map(|account| received_by(account.host, &trainer, &fleet))).await;
        let owned = async |trainer: &Trainer, host| trainer.rig.counters(host).await.owned_bytes;
        let owned_before = join_all(HOSTS.map(|host| owned(&trainer, host))).await;
        let newcomers =
            Vec::from_iter(fleet.iter().filter(|it| it.worker.reader.version().is_none()).map(|it| it.host));
        let Trainer { ranks, versions, random, .. } = &mut trainer;
        let reads =
            join_all(fleet.iter_mut().map(|member| member.play(newest, random.u8(..3) == 0, versions)));
        let (reads, _) = tokio::join!(reads, commit(ranks, &model));
        let owned_after = join_all(HOSTS.map(|host| owned(&trainer, host))).await;
        for (Account { host, rounds, .. }, before) in accounts.iter_mut().zip(before) {
            let own = fleet.iter().zip(&reads).filter(|(member, _)| member.host == *host);
            rounds.push(Round {
                received: received_by(*host, &trainer, &fleet).await - before,
                reads: own.filter_map(|(_, read)| read.clone()).collect(),
                had_newcomer: newcomers.contains(host),
                owned: (HOSTS.iter().position(|it| Some(*it) == *host))
                    .map_or(0, |at| owned_after[at] - owned_before[at]),
            });
        }
    }
    accounts
}

#[tokio::test(flavor = "multi_thread")]
async fn random_fleets_are_exact_and_pay_what_they_tell() {
    judge_fleets(Account::disagreements).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_host_of_a_random_fleet_receives_much_more_than_its_demand() {
    judge_fleets(Account::excesses).await;
}

async fn judge_fleets(judge: fn(&Account) -> Vec<String>) {
    let seeds = std::env::var("RESHARD_FLEET_SEEDS").map_or(DEFAULT_SEEDS, |seeds| seeds.parse().unwrap());
    let mut faults = Vec::new();
    for seed in 0..seeds {
        let accounts = play(seed).await;
        let reads = accounts.iter().flat_map(|account| &account.rounds).flat_map(|round| &round.reads);
        assert!(reads.filter(|read| read.reason.is_none()).count() > ROUNDS, "few reads were patched");
        for account in &accounts {
            faults.extend(
                judge(account).iter().map(|fault| format!("seed {seed}, host {:?}: {fault}", account.host)),
            );
        }
    }
    assert!(faults.is_empty(), "{}", faults.join("\n"));
}

/// The views differ, and all have the upper half of the matrix.
#[tokio::test(flavor = "multi_thread")]
async fn a_tensor_that_eight_ranks_of_a_host_read_whole_costs_its_delta_once() {
    let (mut trainer, mut workers) = (Trainer::launch(1).await, Vec::new());
    for rank in 0..8 {
        let view = move |model: &Model| [cut(model, &[(0, 2)]), cut(model, &[(1, 2), (rank, 8)])].concat();
        workers.push(Worker::with_view(&trainer, Some(2), Box::new(view)).await);
    }
    for version in 1..=4 {
        let before = trainer.received(2).await;
        join_all(workers.iter_mut().map(|worker| worker.fetch(Selector::Latest, &trainer.versions))).await;
        let received = trainer.received(2).await - before;
        let info = trainer.rig.store.info(MODEL, Selector::Latest, WAIT).await.unwrap();
        let stored = info.version.stored_bytes().unwrap();
        assert!(
            received < stored * 5 / 4,
            "version {version} takes {stored}, and the host received {received}"
        );
        trainer.step(50, 1).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_small_reader_on_an_old_version_costs_its_neighbour_nothing() {
    let mut trainer = Trainer::launch(2).await;
    let mut worker = Worker::open(&trainer, Some(2), &[]).await;
    let mut probe = Worker::open(&trainer, Some(2), &[(0, ROWS)]).await;
    worker.fetch(Selector::Latest, &trainer.versions).await;
    for version in 2..=12 {
        let (model, before) = (trainer.draw(50, 1), trainer.received(2).await);
        let old = Selector::Number([1, version / 2, version - 1][version as usize % 3]);
        let publish = async {
            probe.fetch(old, &trainer.versions).await;
            commit(&mut trainer.ranks, &model).await
        };
        let (read, _) = tokio::join!(worker.fetch(Selector::After(version - 1), &trainer.versions), publish);
        let received = trainer.received(2).await - before;
        assert!(read.reason.is_none() && read.received_bytes < MODEL_BYTES / 40, "{read:?}");
        assert!(received < read.received_bytes + CHATTER_BYTES, "received {received} for {read:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_worker_that_is_far_behind_gets_one_merged_delta_or_at_most_the_view() {
    for (one_in, among, behind) in [(50, 8, 16), (4, 1, 8), (1, 1, 8)] {
        let mut trainer = Trainer::launch(3).await;
        let mut workers =
            [Worker::open(&trainer, Some(2), &[]).await, Worker::open(&trainer, None, &[]).await];
        for worker in &mut workers {
            worker.fetch(Selector::Latest, &trainer.versions).await;
        }
        for _ in 0..behind {
            trainer.step(one_in, among).await;
        }
        let [first, last] = [&trainer.versions[0], &trainer.versions[behind]].map(|model| &model["w"].bytes);
        let lanes = reshard_plan::Lanes::uniform(2, first.len());
        let one_delta =
            reshard_plan::changes::encode(&lanes, first, last).map_or(first.len(), |delta| delta.len());
        for worker in &mut workers {
            let before = trainer.received(2).await + worker.store.traffic().received;
            worker.fetch(Selector::Latest, &trainer.versions).await;
            let received = trainer.received(2).await + worker.store.traffic().received - before;
            let most = (one_delta as u64 * 3 / 2).min(MODEL_BYTES * 102 / 100);
            assert!(
                received <= most,
                "{behind} steps of 1 in {one_in}: {received} for a delta of {one_delta}"
            );
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_leader_hears_what_a_sleeper_pulled_again_and_why() {
    let mut trainer = Trainer::launch(4).await;
    let mut worker = Worker::open(&trainer, Some(2), &[]).await;
    worker.fetch(Selector::Latest, &trainer.versions).await;
    let version = trainer.step(50, 1).await;
    let report = async || trainer.rig.store.sync_history(MODEL, WAIT).await.unwrap().remove(0);
    let staged = worker.reader.stage(Selector::Latest, WAIT).await.unwrap();
    until("the patches are reported", async || {
        let history = trainer.rig.store.sync_history(MODEL, WAIT).await.unwrap();
        history.first().is_some_and(|newest| newest.version == version && newest.store_bytes > 0)
    })
    .await;
    assert!(report().await.store_bytes < MODEL_BYTES / 20 && report().await.whole_hosts.is_empty());

    worker.arrays[0].fill(0);
    staged.apply(&mut destinations(&mut worker.arrays)).unwrap();
    let read = worker.reader.last_read().unwrap();
    until("the whole pull is reported", async || report().await.store_bytes >= read.received_bytes).await;
    let (report, reason) = (report().await, read.reason.unwrap());
    assert!(read.received_bytes > MODEL_BYTES && reason.contains("overwritten"));
    assert!(report.store_bytes < read.received_bytes + CHATTER_BYTES);
    assert_eq!((report.version, report.whole_hosts), (version, [(reason, 1)].into()));
    assert!(report.footprint.unwrap().changed_fraction().is_some_and(|it| (0.019..0.02).contains(&it)));
}
