//! A node's folder, log or record is lost, damaged or out of reach.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    process::Command,
};

use crate::common::{
    Cluster, Home, Process, Ran, WAIT, assert_mentions, eventually, free_addresses,
    tensors::{check_fetch, cut, publish, small_model},
};
use reshard_client::{ErrorKind::*, Selector};
use rustix::{
    fs::{CWD, RenameFlags, renameat_with},
    process::Signal,
};
use serde_json::Value;

#[derive(Clone, Copy, Debug)]
enum Harm {
    Deleted,
    Emptied,
    LogDamaged,
    LogDeleted,
    RecordDamaged,
    RecordDeleted,
    /// One digit of this field of `node.json` changes, which leaves it valid.
    Garbled(&'static str),
}

use Harm::*;

impl Harm {
    fn inflict(self, dir: &Path) {
        let (log, record) = (dir.join("catalog/log.redb"), dir.join("node.json"));
        match self {
            // A running node may add a file meanwhile.
            Deleted => eventually("the folder is deleted", || fs::remove_dir_all(dir).is_ok()),
            Emptied => eventually("the folder is emptied", || {
                Command::new("find").arg(dir).args(["-mindepth", "1", "-delete"]).status().unwrap().success()
            }),
            LogDamaged => {
                let mut bytes = fs::read(&log).unwrap();
                bytes[4096..].iter_mut().step_by(61).for_each(|byte| *byte ^= 1);
                fs::write(log, bytes).unwrap();
            }
            LogDeleted => fs::remove_file(log).unwrap(),
            RecordDamaged => fs::write(record, b"{\"form\xff").unwrap(),
            RecordDeleted => fs::remove_file(record).unwrap(),
            Garbled(field) => {
                let mut fields: Value = serde_json::from_slice(&fs::read(&record).unwrap()).unwrap();
                fields[field] = (fields[field].as_u64().unwrap() ^ 1).into();
                fs::write(record, fields.to_string()).unwrap();
            }
        }
    }
}

/// Every file under `dir`, with its bytes.
fn contents(dir: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    let read = |path: PathBuf| match path.is_dir() {
        true => contents(&path),
        false => [(path.clone(), fs::read(path).unwrap())].into(),
    };
    paths.flat_map(read).collect()
}

fn id_in(dir: &Path) -> Option<u64> {
    serde_json::from_slice::<Value>(&fs::read(dir.join("node.json")).ok()?).ok()?["id"].as_u64()
}

/// A local cluster, and how many versions it has acknowledged.
struct Trial {
    cluster: Cluster,
    versions: u64,
}

impl Trial {
    async fn start(nodes: &str) -> Self {
        let cluster = Cluster::start_in(&Home::new(), &["--nodes", nodes]);
        cluster.json(&["configure", "m", "--retain", "100"]);
        let mut trial = Self { cluster, versions: 0 };
        trial.check_and_publish().await;
        trial
    }

    fn start_again(&mut self) {
        self.cluster = Cluster::start_in(&self.cluster.home.clone(), &[]);
    }

    /// Reads every version, and adds one, which must get the next number.
    async fn check_and_publish(&mut self) {
        self.cluster.wait_until_healthy();
        let store = self.cluster.connect(&self.cluster.url, None).await.unwrap();
        assert_eq!(store.versions("m", WAIT).await.unwrap(), Vec::from_iter(1..=self.versions));
        for version in 1..=self.versions {
            check_fetch(&store, "m", Selector::Number(version), &cut(&small_model(version), &[])).await;
        }
        self.versions += 1;
        assert_eq!(publish(&store, "m", &small_model(self.versions)).await, Ok(self.versions));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn up_comes_back_after_any_one_folder_is_lost() {
    for (nodes, losses) in [("3", &[2, 0, 1][..]), ("2", &[0, 1]), ("4", &[3, 0])] {
        let mut trial = Trial::start(nodes).await;
        for (&index, (signal, harm)) in
            losses.iter().zip([(Signal::TERM, Deleted), (Signal::KILL, Emptied), (Signal::KILL, Deleted)])
        {
            trial.cluster.stop(signal);
            harm.inflict(&trial.cluster.nodes[index].dir);
            trial.start_again();
            trial.check_and_publish().await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_voter_with_a_damaged_log_or_record_keeps_its_id_and_its_extents() {
    let mut trial = Trial::start("3").await;
    let harms = [LogDamaged, LogDeleted, RecordDamaged, RecordDeleted, Garbled("id"), Garbled("cluster")];
    for (round, harm) in harms.into_iter().enumerate() {
        trial.cluster.stop([Signal::KILL, Signal::TERM][round % 2]);
        let dir = trial.cluster.nodes[round % 3].dir.clone();
        let (id, extents) = (id_in(&dir), contents(&dir.join("extents")));
        harm.inflict(&dir);
        trial.start_again();
        assert_eq!(id_in(&dir), id, "{harm:?}");
        let kept = contents(&dir.join("extents"));
        let is_committed = |bytes: &[u8]| bytes.get(8..15) == Some(b"RSHDEXT");
        for (path, bytes) in extents.iter().filter(|(_, bytes)| is_committed(bytes)) {
            assert!(kept.get(path) == Some(bytes), "{harm:?} cost {path:?}");
        }
        trial.check_and_publish().await;
    }
    let catalog = contents(&trial.cluster.nodes[0].dir.join("catalog"));
    assert_eq!(
        catalog.keys().filter(|path| path.ends_with("log.redb")).count(),
        2,
        "the damaged log is kept"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_folder_that_is_lost_under_a_running_node_comes_back() {
    for (nodes, losses) in
        [("3", &[(0, Deleted), (1, LogDeleted), (2, RecordDamaged)][..]), ("2", &[(1, Emptied)])]
    {
        let mut trial = Trial::start(nodes).await;
        for &(index, harm) in losses {
            let dir = trial.cluster.nodes[index].dir.clone();
            harm.inflict(&dir);
            eventually("the node mends its folder", || {
                id_in(&dir).is_some() && dir.join("catalog/log.redb").exists()
            });
            trial.check_and_publish().await;
        }
        trial.cluster.stop(Signal::KILL);
        trial.start_again();
        trial.check_and_publish().await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_store_whose_folder_is_replaced_by_an_earlier_one_waits_until_that_is_restored() {
    let mut trial = Trial::start("2").await;
    trial.cluster.stop(Signal::TERM);
    let dirs = [0, 1].map(|index| trial.cluster.nodes[index].dir.clone());
    dirs.iter().for_each(|dir| fs::rename(dir.join("extents"), dir.join("late")).unwrap());
    trial.start_again();
    // A mount, too, leaves no moment without a folder.
    for dir in dirs {
        renameat_with(CWD, dir.join("late"), CWD, dir.join("extents"), RenameFlags::EXCHANGE).unwrap();
    }
    for node in &trial.cluster.nodes {
        eventually("the node waits", || fs::read_to_string(&node.log).unwrap().contains("format --restored"));
        trial.cluster.run(&["format", "--restored", &node.address]).ok();
    }
    trial.check_and_publish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn one_of_two_nodes_is_wiped_and_started_by_its_command() {
    let mut trial = Trial::start("2").await;
    trial.cluster.nodes[0].kill();
    Deleted.inflict(&trial.cluster.nodes[0].dir);
    let _node = trial.cluster.restart_node(0);
    trial.check_and_publish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn up_runs_on_a_copy_of_its_folder_only_if_the_original_was_retired() {
    let mut trial = Trial::start("3").await;
    trial.cluster.stop(Signal::TERM);
    let Cluster { home, dir: folder, nodes, .. } = &trial.cluster;
    let (original, up) = (home.path("original"), ["up", "--dir", folder.to_str().unwrap()]);
    let copy = || {
        fs::rename(folder, &original).unwrap();
        assert!(Command::new("cp").arg("-a").args([&original, folder]).status().unwrap().success());
    };
    let on_each = |command: &[&str]| {
        Vec::from_iter(
            nodes
                .iter()
                .map(|it| trial.cluster.run(&[command, &["--dir", it.dir.to_str().unwrap()]].concat())),
        )
    };
    copy();
    nodes.iter().for_each(|node| fs::remove_file(node.dir.join("catalog/log.origin")).unwrap());
    home.run(&up).fails(Conflict, &["are copies", "reshard retire"]);
    on_each(&["format", "--moved"]).into_iter().for_each(|ran| _ = ran.fails(Conflict, &["wasn't retired"]));
    on_each(&["retire", "--to", "original"])
        .into_iter()
        .for_each(|ran| _ = ran.fails(Conflict, &["is a copy"]));

    fs::remove_dir_all(folder).and_then(|()| fs::rename(&original, folder)).unwrap();
    let moved = home.path("moved");
    trial.cluster.retire_and_copy(&moved);
    fs::rename(folder, &original).and_then(|()| fs::rename(moved, folder)).unwrap();
    on_each(&["format", "--moved"]).into_iter().for_each(|ran| _ = ran.ok());
    home.run(&["up", "--dir", "original"]).fails(Conflict, &["was retired"]);
    trial.start_again();
    trial.check_and_publish().await;
}

/// A cluster's only voter, stopped, and the arguments that start it.
fn sole_voter() -> (Home, Vec<String>) {
    let (home, [address]) = (Home::new(), free_addresses());
    home.run(&["init", "--few-voters", "--dir", "n", "--voters", &address]).ok();
    let args = ["node", "--dir", "n", "--voter", "--store", "--listen", &address];
    let mut node = Process::start(&mut home.command(&args));
    eventually("the voter leads", || home.run(&["ls", "--url-file", "n/admin.url"]).code == Some(0));
    node.stop(Signal::TERM);
    let args = args.map(String::from).into();
    (home, args)
}

#[test]
fn a_sound_log_that_cannot_be_opened_is_not_called_damaged() {
    if !crate::common::can_unshare() {
        return;
    }
    let (home, args) = sole_voter();
    let names = || Vec::from_iter(contents(&home.path("n")).into_keys());
    let before = names();
    // Each runs in namespaces of its own, and the node then has no privilege.
    let obstacles = [
        ("mount --bind -o ro n/catalog n/catalog", "Read-only"),
        ("mount --bind -o ro n/catalog/log.mark n/catalog/log.mark", "Read-only"),
        ("mount --bind -o ro n n", "Read-only"),
        ("chmod 400 n/catalog/log.redb", "Permission denied"),
        ("chmod 000 n/catalog/log.mark", "Permission denied"),
        ("chmod 000 n/catalog", "Permission denied"),
        ("chmod 000 n/node.json", "Permission denied"),
        ("exec 9<n/catalog/log.redb && flock 9", "is using it"),
    ];
    for (obstacle, cause) in obstacles {
        let script = format!("{obstacle} && exec timeout 60 setpriv --bounding-set -all \"$@\"");
        let mut command = Command::new("unshare");
        command.args([
            "--map-root-user",
            "--mount",
            "sh",
            "-c",
            &script,
            "sh",
            env!("CARGO_BIN_EXE_reshard-tested"),
        ]);
        let ran =
            Ran::of(command.args(&args).current_dir(home.path("")).env("RESHARD_RUNTIME_DIR", home.path("")));
        assert!(Command::new("chmod").args(["-R", "u+rwX"]).arg(home.path("n")).status().unwrap().success());
        assert_mentions(&ran.stderr, &[cause]);
        assert!(!ran.stderr.contains("damaged") && !ran.stderr.contains("empty"), "{obstacle}: {ran:?}");
        assert_eq!(names(), before, "{obstacle}");
    }
}

#[test]
fn the_last_log_stays_where_it_is() {
    let (home, args) = sole_voter();
    LogDamaged.inflict(&home.path("n"));
    let args = Vec::from_iter(args.iter().map(String::as_str));
    let names = || Vec::from_iter(contents(&home.path("n/catalog")).into_keys());
    let before = names();
    home.run(&args).fails(InvalidArgument, &["damaged", "no other", "backup"]);
    assert_eq!(names(), before);
}

#[test]
fn a_log_that_was_copied_from_another_voter_is_refused() {
    let (home, _) = sole_voter();
    fs::create_dir(home.path("copy")).unwrap();
    fs::rename(home.path("n/catalog"), home.path("copy/catalog")).unwrap();
    let format = ["format", "--dir", "copy", "--url-file", "n/node.url", "--lose-data"];
    home.run(&[&format[..], &["--voter-id", "0123456789abcdef"]].concat())
        .fails(Conflict, &["belongs to voter"]);
    // In a formatted folder, it is not the part that the label lists.
    home.run(&["format", "--dir", "new", "--url-file", "n/node.url", "--lose-data"]).ok();
    fs::remove_dir_all(home.path("new/catalog")).unwrap();
    fs::rename(home.path("copy/catalog"), home.path("new/catalog")).unwrap();
    let restored = ["format", "--dir", "new", "--url-file", "n/node.url", "--restored"];
    home.run(&restored).fails(Conflict, &["belongs to voter"]);
}
