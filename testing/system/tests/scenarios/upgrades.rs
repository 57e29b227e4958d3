//! Rolling upgrades, between this release and the [pretended](reshard_base::pretend) next one.

use std::{
    cell::Cell,
    env,
    ffi::OsString,
    process::{Output, Stdio},
    time::Duration,
};

use reshard_base::{FeatureLevel, FeatureLevels, pretend};
use reshard_client::{ConnectOptions, Selector, Store};
use reshard_kit::{Cluster, Process, Roles};
use reshard_net::Role;
use serde_json::{Value, json};
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines},
    process::{ChildStdin, ChildStdout},
};

use crate::{
    common::{
        WAIT,
        tensors::{assert_filled, cut, destinations, poisoned, shards},
    },
    rig::*,
    worker::step,
};

/// Three stagers are the fewest that have a courier.
const HOSTS: [Roles; 7] = [BOTH, BOTH, BOTH, STORE, STAGER, STAGER, STAGER];
/// The test's program runs again as each client, with this variable saying which.
const CLIENT: &str = "RESHARD_TEST_CLIENT";
const TEST: &str =
    "upgrades::a_loaded_cluster_rolls_forward_back_and_forward_with_no_failed_call_and_no_whole_read";
/// Names another build of `reshard` for the old nodes and commands to run.
const OLD_PROGRAM: &str = "RESHARD_TEST_OLD_PROGRAM";
const BETWEEN_SYNCS: Duration = Duration::from_millis(150);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Release {
    Old,
    New,
}
use Release::*;

impl Release {
    fn run(self, program: OsString) -> Vec<OsString> {
        match self {
            Old => vec![program],
            New => vec!["env".into(), format!("{}=1", pretend::VARIABLE).into(), program],
        }
    }

    fn reshard(self) -> Vec<OsString> {
        self.run(
            env::var_os(OLD_PROGRAM)
                .filter(|_| self == Old)
                .unwrap_or(env!("CARGO_BIN_EXE_reshard-tested").into()),
        )
    }
}

/// For each line of its input, a client publishes or reads the next version. Any failed call or later whole read ends it.
async fn be_a_client(part: &str) {
    let store = Store::connect(ConnectOptions::default(), WAIT).await.unwrap();
    let mut model = weights(0);
    let versions = std::io::stdin().lines().map(|line| line.unwrap().parse::<u64>().unwrap());
    match Vec::from_iter(part.split(' '))[..] {
        ["writer", rank, after] => {
            (1..=after.parse().unwrap()).for_each(|version| step(&mut model, version));
            let mut rank = Rank::open_in(after, &store, &model, rank.parse().unwrap(), 2).await;
            let mut commits = Vec::new();
            for version in versions {
                step(&mut model, version);
                commits.push((version, rank.publish(&model, None).await));
                println!("\ndone {version}");
            }
            for (version, commit) in commits {
                assert_eq!(commit.wait(WAIT).await, Ok(version));
            }
        }
        ["reader", half] => {
            let view = [(0, 1), (half.parse().unwrap(), 2)];
            let shards = shards(&cut(&model, &view));
            let (mut arrays, reader) = (poisoned(&shards), store.reader(MODEL, shards, WAIT).await.unwrap());
            for (count, version) in versions.enumerate() {
                (if count == 0 { 1 } else { version }..=version).for_each(|it| step(&mut model, it));
                let read =
                    reader.fetch(Selector::After(version - 1), &mut destinations(&mut arrays), WAIT).await;
                assert_eq!(read, Ok(version));
                assert_filled(&arrays, &cut(&model, &view));
                let cost = reader.last_read().unwrap();
                assert!(count == 0 || cost.received_bytes < arrays[0].len() as u64 / 4, "{cost:?}");
                println!("\ndone {version}");
            }
        }
        _ => println!("\ndone {}", store.upgrade_status(WAIT).await.unwrap().pretended_count.unwrap_or(0)),
    }
}

struct Client {
    process: Process,
    input: ChildStdin,
    output: Lines<BufReader<ChildStdout>>,
}

impl Client {
    fn start(cluster: &Cluster, host: usize, release: Release, part: &str) -> Self {
        let program = release.run(env::current_exe().unwrap().into());
        let mut command = cluster.command_on(host, &program, Role::Writer).unwrap();
        command.args(["--exact", TEST, "--nocapture"]).env(CLIENT, part);
        command.stdin(Stdio::piped()).stdout(Stdio::piped());
        let name = format!("{release:?} {part} on host {host}");
        let mut process = Process::spawn(name.clone(), command, &cluster.log(&name)).unwrap();
        let (input, output) = process.take_pipes().unwrap();
        let output = BufReader::new(ChildStdout::from_std(output).unwrap()).lines();
        Self { process, input: ChildStdin::from_std(input).unwrap(), output }
    }

    async fn answer(&mut self) -> u64 {
        while let Some(line) = self.output.next_line().await.unwrap() {
            if let Some(number) = line.strip_prefix("done ") {
                return number.parse().unwrap();
            }
        }
        panic!("{}", self.process.failure("has ended"));
    }

    async fn stop(mut self) {
        drop(self.input);
        assert!(self.process.wait().await.success(), "{}", self.process.failure("has failed"));
    }
}

struct Fleet {
    cluster: Cluster,
    /// The newest version that all readers have.
    synced: Cell<u64>,
}

impl Fleet {
    async fn found(roles: &[Roles], releases: &[Release]) -> Self {
        let cluster = Cluster::new(spec(roles, &[])).unwrap();
        releases.iter().enumerate().for_each(|(host, release)| cluster.set_program(host, release.reshard()));
        cluster.start_all(cluster.init().await.unwrap()).unwrap();
        let fleet = Self { cluster, synced: Cell::new(0) };
        fleet.wait_for(releases).await;
        fleet
    }

    async fn run(&self, release: Release, words: &[&str]) -> Output {
        let mut command = self.cluster.command_on(0, &release.reshard(), Role::Admin).unwrap();
        command.args(words);
        tokio::process::Command::from(command).output().await.unwrap()
    }

    async fn upgrade(&self, release: Release, flags: &[&str]) -> Value {
        let output = self.run(release, &[&["upgrade", "--json", "--timeout", "120"], flags].concat()).await;
        serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{output:?}"))
    }

    async fn assert_finishing_names(&self, obstacle: &str) {
        let output = self.run(New, &["upgrade", "--finish", "--timeout", "120"]).await;
        let says = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.code() == Some(4) && says.contains(obstacle), "{obstacle} isn't in {output:?}");
    }

    /// The guide's gate between two restarts, and then until `reshard upgrade` shows these releases.
    async fn wait_for(&self, releases: &[Release]) {
        until("the check passes", async || {
            self.cluster.check_alive().unwrap();
            tokio::time::sleep(BETWEEN_SYNCS).await;
            self.run(New, &["status", "--check"]).await.status.success()
        })
        .await;
        until("the nodes run their releases", async || {
            let Some(first) = releases.first() else { return true };
            let shown = self.upgrade(*first, &[]).await;
            releases.iter().enumerate().all(|(host, release)| {
                shown["nodes"].as_array().unwrap().iter().any(|node| {
                    let is_new = node["release"]["feature_levels"]["highest"] == FeatureLevel::PRETENDED.0;
                    node["address"] == self.cluster.address(host)
                        && node["alive"] == true
                        && is_new == (*release == New)
                })
            })
        })
        .await;
    }

    /// Syncs one version after another for as long as `work` takes.
    async fn loaded(&self, mut clients: Vec<&mut Client>, work: impl Future<Output = ()>) {
        let is_over = Cell::new(false);
        let load = async {
            while !is_over.get() {
                let version = self.synced.get() + 1;
                for client in &mut clients {
                    _ = client.input.write_all(format!("{version}\n").as_bytes()).await;
                }
                let answers = futures::future::join_all(clients.iter_mut().map(|it| it.answer())).await;
                assert!(answers.iter().all(|it| *it == version));
                self.synced.set(version);
                tokio::time::sleep(BETWEEN_SYNCS).await;
            }
        };
        tokio::join!(load, async {
            self.sync().await;
            work.await;
            self.sync().await;
            is_over.set(true);
        });
    }

    /// Waits for a sync that begins after this call.
    async fn sync(&self) {
        let before = self.synced.get();
        until("a version is synced", async || self.synced.get() >= before + 2).await;
    }

    async fn roll(&self, hosts: impl Iterator<Item = usize>, release: Release) {
        for host in hosts {
            self.cluster.stop(host, WAIT).await.unwrap();
            self.sync().await;
            self.cluster.set_program(host, release.reshard());
            self.cluster.start(host).unwrap();
            self.wait_for(&[]).await;
            self.sync().await;
        }
    }

    /// Starts a stopped node with the old release, which must end by itself.
    async fn assert_cannot_go_back(&self, host: usize, words: &str) {
        self.cluster.set_program(host, Old.reshard());
        self.cluster.start(host).unwrap();
        until("the old node ends", async || self.cluster.check_alive().is_err()).await;
        let log = self.cluster.check_alive().unwrap_err().message;
        let last = log.lines().rfind(|line| line.contains("error: ")).unwrap_or_default();
        assert!(last.contains(words) && last.contains("run a later release"), "{log}");
        self.cluster.kill(host);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_loaded_cluster_rolls_forward_back_and_forward_with_no_failed_call_and_no_whole_read() {
    if let Ok(part) = env::var(CLIENT) {
        return be_a_client(&part).await;
    }
    let fleet = Fleet::found(&HOSTS, &[Old; 7]).await;
    let start = |host, release, part: &str| Client::start(&fleet.cluster, host, release, part);
    let mut ranks = [start(0, Old, "writer 0 0"), start(3, New, "writer 1 0")];
    let mut new = [4, 5, 6].map(|host| start(host, New, "reader 0"));
    // Host 7 has no node.
    let mut old = [4, 7].map(|host| start(host, Old, "reader 1"));
    let old_ids = [&ranks[0], &old[0], &old[1]].map(|client| client.process.id());
    let rolls = async {
        fleet.roll(0..6, New).await;
        fleet.assert_finishing_names(fleet.cluster.address(6)).await;
        fleet.roll(6..7, New).await;
        fleet.roll((0..7).rev(), Old).await;
        fleet.wait_for(&[Old; 7]).await;
        fleet.roll([4, 0, 3, 5, 1, 6, 2].into_iter(), New).await;
        fleet.wait_for(&[New; 7]).await;
    };
    fleet.loaded(ranks.iter_mut().chain(&mut new).chain(&mut old).collect(), rolls).await;

    until("the old clients are listed", async || {
        let shown = fleet.upgrade(New, &[]).await;
        old_ids.iter().zip(["writer", "reader", "reader"]).all(|(id, role)| {
            let is_it = |it: &Value| it["name"].as_str().unwrap().ends_with(&format!(":{id}"));
            shown["clients"].as_array().unwrap().iter().any(|it| is_it(it) && it["roles"] == json!([role]))
        })
    })
    .await;
    for client in ranks.into_iter().chain(old) {
        client.stop().await;
    }
    // This one takes its first version through a new node's shared memory.
    let mut last = start(5, Old, "reader 1");
    let mut ranks = [0, 1].map(|rank| start(3 * rank, New, &format!("writer {rank} {}", fleet.synced.get())));
    fleet.loaded(ranks.iter_mut().chain(&mut new).chain([&mut last]).collect(), async {}).await;
    fleet.assert_finishing_names(&format!(":{} runs", last.process.id())).await;
    last.stop().await;

    let count = async || start(0, New, "count").answer().await;
    let finish = async {
        fleet.cluster.stop(3, WAIT).await.unwrap();
        fleet.assert_finishing_names(&format!("{} doesn't answer", fleet.cluster.address(3))).await;
        fleet.roll(3..4, New).await;
        assert_eq!(count().await, 0);
        until("it is finished", async || fleet.run(New, &["upgrade", "--finish"]).await.status.success())
            .await;
        until("the new command is used", async || count().await > 0).await;
        check_that_nothing_goes_back(&fleet).await;
    };
    fleet.loaded(ranks.iter_mut().chain(&mut new).collect(), finish).await;
    futures::future::join_all(ranks.map(Client::stop)).await;
}

async fn check_that_nothing_goes_back(fleet: &Fleet) {
    let refused = fleet.run(Old, &["ls", "--timeout", "120"]).await;
    let says = String::from_utf8_lossy(&refused.stderr);
    assert!(refused.status.code() == Some(7) && says.contains("run a later release"), "{refused:?}");

    let status = fleet.run(New, &["status", "--json", "--timeout", "120"]).await;
    let status: Value = serde_json::from_slice(&status.stdout).unwrap();
    let leader = status["voters"].as_array().unwrap().iter().find(|voter| voter["leader"] == true);
    let leader = (0..3).find(|host| leader.is_none_or(|it| it["address"] == fleet.cluster.address(*host)));
    for host in [leader.unwrap(), 3, 4] {
        let has_files = HOSTS[host].store;
        let level = fleet.cluster.data_dir(host).join("level");
        until("the level is saved", async || !has_files || level.exists()).await;
        fleet.cluster.kill(host);
        fleet
            .assert_cannot_go_back(host, if has_files { "cannot use the folder" } else { "feature level" })
            .await;
        fleet.roll(host..host + 1, New).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_new_cluster_has_the_highest_level_that_all_its_founders_support() {
    for (releases, level) in
        [([New; 3], FeatureLevel::PRETENDED), ([New, New, Old], FeatureLevels::own().highest)]
    {
        let fleet = Fleet::found(&[BOTH; 3], &releases).await;
        until("it has that level", async || fleet.upgrade(New, &[]).await["feature_level"] == level.0).await;
        // Only an operator raises it after that.
        fleet.cluster.set_program(2, New.reshard());
        fleet.cluster.restart(2).unwrap();
        fleet.wait_for(&[New; 3]).await;
        assert_eq!(fleet.upgrade(New, &[]).await["feature_level"], level.0);
    }
}
