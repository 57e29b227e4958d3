//! Exports that are killed, fail or race, with each fault injected at each system call by `strace`.

use std::{
    collections::BTreeSet,
    fs,
    path::PathBuf,
    process::{Command, Stdio},
    sync::atomic::{AtomicBool, Ordering},
    thread,
};

use crate::common::{
    Cluster, Process, Ran, eventually,
    tensors::{Model, load, random_model, save},
};
use reshard_client::ErrorKind::*;
use safetensors::Dtype::U8;
use serde_json::Value;

use crate::safetensors::RECEIPT;

const INDEX: &str = "model.safetensors.index.json";
/// Files that are no part of any export, some of them named much like those that are.
const USERS_FILES: [&str; 5] = [
    ".reshard-backup",
    "config.json",
    "model.safetensors.bak",
    "pytorch_model.bin",
    "value_head.safetensors",
];
/// The shard sizes that give four files, two and one.
const FOUR: &str = "1KiB";
const TWO: &str = "2KiB";
const ONE: &str = "1MiB";
const RENAMES: &str = "/^rename";
const UNLINKS: &str = "/^unlink";

fn model(version: u64) -> Model {
    random_model(version, &["a", "b", "c", "d"].map(|name| (name, U8, &[1024u64][..])))
}

/// A cluster with two versions, and a folder to export them to.
struct Site {
    cluster: Cluster,
    folder: PathBuf,
}

impl Site {
    fn new() -> Self {
        let cluster = Cluster::start();
        for version in [1, 2] {
            save(&model(version), &cluster.home.path("in.safetensors"), None);
            cluster.json(&["import", "m", "in.safetensors"]);
        }
        let folder = cluster.home.path("out");
        fs::create_dir(&folder).unwrap();
        for name in USERS_FILES {
            fs::write(folder.join(name), "{}").unwrap();
        }
        Self { cluster, folder }
    }

    /// An export under `strace` with these options. What it traces goes to the file `trace`.
    fn traced(&self, options: &[&str], version: u64, shard_size: &str) -> Command {
        let home = &self.cluster.home;
        let mut command = Command::new("strace");
        command.arg("-o").arg(home.path("trace")).args(options).arg(env!("CARGO_BIN_EXE_reshard-tested"));
        command.args(["export", "m", "--shard-size", shard_size, "--version", &version.to_string()]);
        command.arg(&self.folder).env("RESHARD_URL", &self.cluster.url).env_remove("RESHARD_SOCKET");
        command.env("RESHARD_RUNTIME_DIR", home.path("")).stdin(Stdio::null());
        command
    }

    fn was_injected(&self) -> bool {
        let trace = fs::read_to_string(self.cluster.home.path("trace")).unwrap();
        ["INJECTED", "killed by SIGKILL", "--- SIGINT", "--- SIGTERM"].iter().any(|sign| trace.contains(sign))
    }

    /// Exports with no fault, after which the folder must hold that version, the user's files and no more.
    fn export(&self, version: u64, shard_size: &str) {
        let number = version.to_string();
        let done =
            self.cluster.json(&["export", "m", "out", "--version", &number, "--shard-size", shard_size]);
        let written = done["files"].as_array().unwrap().iter();
        let written = written.map(|path| path.as_str().unwrap().trim_start_matches("out/").to_owned());
        assert_eq!(self.names(), written.collect());
        assert_eq!(self.version(), Some(version));
    }

    /// The folder's names apart from the receipt and the user's files, which must be as they were.
    fn names(&self) -> BTreeSet<String> {
        for name in USERS_FILES {
            assert_eq!(fs::read(self.folder.join(name)).unwrap(), b"{}");
        }
        let names = fs::read_dir(&self.folder).unwrap().map(|entry| entry.unwrap().file_name());
        names
            .map(|name| name.into_string().unwrap())
            .filter(|name| name != RECEIPT && !USERS_FILES.contains(&&**name))
            .collect()
    }

    fn has_litter(&self) -> bool {
        self.names().iter().any(|name| name.starts_with('.'))
    }

    /// The version that transformers would load, if any. No loader may find a mix, or only a part.
    fn version(&self) -> Option<u64> {
        let names = self.names();
        let tensors = |name: &str| load(&self.folder.join(name)).0;
        let all: Vec<_> = names
            .iter()
            .filter(|name| name.ends_with(".safetensors"))
            .flat_map(|name| tensors(name))
            .collect();
        let is_of = |version| all.iter().all(|(name, tensor)| model(version)[name] == *tensor);
        let version = [1, 2].into_iter().find(|&version| is_of(version)).expect("the files mix two versions");

        let mut files = vec!["model.safetensors".to_owned()];
        if !names.contains(&files[0]) {
            let index = fs::read(self.folder.join(INDEX)).expect("loaders would take pytorch_model.bin");
            let index: Value = serde_json::from_slice(&index).unwrap();
            let listed = index["weight_map"].as_object().unwrap().values();
            files = listed.map(|file| file.as_str().unwrap().to_owned()).collect();
        }
        if !files.iter().all(|file| names.contains(file)) {
            return None;
        }
        assert_eq!(files.iter().flat_map(|file| tensors(file)).collect::<Model>(), model(version));
        Some(version)
    }

    /// The version that `import` takes from the folder, if it takes any.
    fn imported_version(&self) -> Option<u64> {
        let ran = self.cluster.run(&["import", "back", "out"]);
        if ran.code != Some(0) {
            assert!(matches!(ran.code, Some(2 | 4)), "{ran:?}");
            return None;
        }
        self.cluster.json(&["export", "back", "back.safetensors"]);
        let back = load(&self.cluster.home.path("back.safetensors")).0;
        Some([1, 2].into_iter().find(|&version| model(version) == back).expect("it imported a mix"))
    }

    /// Exports version 2 over version 1 with the fault at the first such call, then at the second, and so on.
    fn at_each_call(&self, calls: &str, fault: &str, check: impl Fn(Ran)) {
        for (old, new) in [(FOUR, FOUR), (FOUR, TWO), (TWO, ONE), (ONE, TWO), (ONE, ONE)] {
            for nth in 1.. {
                self.export(1, old);
                let inject = format!("--inject={calls}:{fault}:when={nth}");
                println!("{inject}, from shards of {old} to shards of {new}");
                let ran = Ran::of(&mut self.traced(&[&inject], 2, new));
                let version = self.version();
                assert!(ran.code != Some(0) || version == Some(2), "{ran:?}");
                assert!((old, new) != (ONE, ONE) || version.is_some());
                if !self.was_injected() {
                    assert!(nth > 1 && ran.code == Some(0), "{ran:?}");
                    break;
                }
                check(ran);
            }
        }
    }
}

#[test]
fn an_export_that_is_killed_at_any_step_leaves_one_version_or_none() {
    let site = Site::new();
    for calls in [RENAMES, UNLINKS] {
        site.at_each_call(calls, "signal=KILL", |_| assert_eq!(site.imported_version(), site.version()));
    }
}

#[test]
fn an_export_that_fails_at_any_step_leaves_one_version_or_none_and_no_litter() {
    let site = Site::new();
    for (calls, fault, code) in [(RENAMES, "error=ENOSPC", 8), ("fsync", "error=EIO", 5)] {
        site.at_each_call(calls, fault, |ran| {
            assert_eq!((ran.code, site.has_litter()), (Some(code), false), "{ran:?}");
            assert!(site.version() == Some(1) || ran.stderr.contains("may not load"), "{ran:?}");
        });
    }
}

#[test]
fn a_full_disk_leaves_the_old_version() {
    let site = Site::new();
    site.export(1, FOUR);
    for inject in ["--inject=pwrite64:error=ENOSPC", "--inject=fsync:error=ENOSPC"] {
        Ran::of(&mut site.traced(&["-f", inject], 2, FOUR)).fails(Full, &["No space left"]);
        assert_eq!((site.version(), site.has_litter()), (Some(1), false));
    }
}

#[test]
fn a_folder_that_cannot_be_synced_or_locked_still_gets_its_export() {
    let site = Site::new();
    let folder = site.folder.to_str().unwrap();
    for options in [&["-P", folder, "--inject=fsync:error=EINVAL"][..], &["--inject=flock:error=ENOSYS"]] {
        site.export(1, FOUR);
        Ran::of(&mut site.traced(options, 2, FOUR)).ok();
        assert_eq!((site.was_injected(), site.version(), site.has_litter()), (true, Some(2), false));
    }
    Ran::of(&mut site.traced(&["-P", folder, "--inject=fsync:error=EIO"], 1, FOUR))
        .fails(Unavailable, &["sync"]);
    assert_eq!((site.version(), site.has_litter()), (Some(2), false));
}

#[test]
fn exports_at_once_all_succeed_and_an_import_meanwhile_never_takes_a_mix() {
    let site = Site::new();
    site.export(1, FOUR);
    let slow = format!("--inject={RENAMES}:delay_enter=20ms");
    let done = AtomicBool::new(false);
    let race = |options: &[&str], sizes: [&str; 3]| {
        let start =
            |(version, size)| Process::start(site.traced(options, version, size).stdout(Stdio::null()));
        let exports: Vec<Process> = [1, 2, 1].into_iter().zip(sizes).map(start).collect();
        for mut export in exports {
            assert!(export.0.wait().unwrap().success());
        }
        assert_eq!((site.version().is_some(), site.has_litter()), (true, false));
    };
    thread::scope(|scope| {
        scope.spawn(|| {
            while !done.load(Ordering::Relaxed) {
                site.imported_version();
            }
        });
        let races = scope.spawn(|| {
            for sizes in [[FOUR; 3], [FOUR, TWO, ONE], [ONE, FOUR, ONE]] {
                race(&[&slow], sizes);
                race(&[&slow, "--inject=flock:error=ENOSYS"], sizes);
            }
        });
        let outcome = races.join();
        done.store(true, Ordering::Relaxed);
        outcome.unwrap();
    });
}

#[test]
fn an_import_notices_an_export_between_two_of_its_opens() {
    let site = Site::new();
    site.export(1, FOUR);
    let (trace, third) =
        (site.cluster.home.path("trace"), site.folder.join("model-00003-of-00004.safetensors"));
    // The import stops once it has opened the third shard.
    let mut import = Command::new("strace");
    import.arg("-o").arg(&trace).arg("-P").arg(&third).args(["-f", "--inject=openat:signal=STOP:when=1"]);
    import
        .args([env!("CARGO_BIN_EXE_reshard-tested"), "import", "back", "--url", &site.cluster.url])
        .arg(&site.folder);
    let mut import = Process::start(import.env("RESHARD_RUNTIME_DIR", site.cluster.home.path("")));
    let traced = || fs::read_to_string(&trace).unwrap_or_default();
    eventually("the import stops", || traced().contains("stopped by SIGSTOP"));
    site.export(2, FOUR);
    let traced = traced();
    let (pid, _) = traced.lines().find(|line| line.contains("openat")).unwrap().split_once(' ').unwrap();
    crate::common::signal(pid.parse().unwrap(), rustix::process::Signal::CONT);
    assert_eq!(import.0.wait().unwrap().code(), Some(4));
}

#[test]
fn a_loader_of_any_speed_finds_only_its_own_version_under_the_names_in_its_index() {
    let site = Site::new();
    let mut seen = BTreeSet::new();
    for (version, size) in [(1, FOUR), (2, FOUR), (1, FOUR), (2, TWO), (1, ONE), (2, FOUR), (1, TWO)] {
        site.export(version, size);
        let shards: BTreeSet<_> = site.names().into_iter().filter(|name| name.contains("-of-")).collect();
        assert_eq!(shards.is_empty(), size == ONE);
        assert!(shards.is_disjoint(&seen), "{shards:?} has a name of an earlier export");
        seen.extend(shards);
    }
}

#[test]
fn ctrl_c_at_any_sync_either_changes_nothing_or_lets_the_export_succeed() {
    let site = Site::new();
    for signal in ["signal=INT", "signal=TERM"] {
        site.at_each_call("fsync", signal, |ran| {
            let trace = fs::read_to_string(site.cluster.home.path("trace")).unwrap();
            let has_begun = trace.split_once("--- SIG").unwrap().0.contains("rename");
            let expected = if has_begun { (Some(0), Some(2)) } else { (Some(130), Some(1)) };
            assert_eq!((ran.code, site.version()), expected, "{ran:?}");
            assert!(!site.has_litter());
        });
    }
}

#[test]
fn ctrl_c_while_one_file_is_synced_leaves_the_old_one() {
    let mut site = Site::new();
    site.folder.push("old.safetensors");
    site.cluster.json(&["export", "m", "out/old.safetensors", "--version", "1"]);
    let mut export = Command::new("strace");
    export.args([
        "-o",
        "/dev/null",
        "--inject=fsync:signal=INT:when=1",
        env!("CARGO_BIN_EXE_reshard-tested"),
    ]);
    export.args(["export", "m", "--url", &site.cluster.url]).arg(&site.folder);
    let ran = Ran::of(export.env("RESHARD_RUNTIME_DIR", site.cluster.home.path("")));
    assert_eq!((ran.code, load(&site.folder).0), (Some(130), model(1)), "{ran:?}");
}

#[test]
fn a_new_config_is_without_weights_for_long_enough_that_a_running_loader_misses_them() {
    let site = Site::new();
    let home = &site.cluster.home;
    save(&model(2), &home.path("in/model.safetensors"), None);
    fs::write(home.path("in/config.json"), "{\"rope_theta\": 2}").unwrap();
    site.cluster.json(&["import", "m", "in"]);
    site.export(1, FOUR);
    Ran::of(site.traced(&["-ttt", "-s", "4096", "--trace=/^rename"], 3, FOUR).arg("--replace-config")).ok();
    let trace = fs::read_to_string(home.path("trace")).unwrap();
    let first = |name: &str| -> f64 {
        trace.lines().find(|line| line.contains(name)).unwrap().split_once(' ').unwrap().0.parse().unwrap()
    };
    // Load can only make the gap longer.
    assert!(first("-of-00004") - first("config.json") >= 0.2, "{trace}");
}

#[test]
fn a_file_that_cannot_be_read_is_never_taken_for_missing() {
    let site = Site::new();
    let home = &site.cluster.home;
    site.export(1, FOUR);
    let (index, shard) = (site.folder.join(INDEX), site.folder.join("model-00002-of-00004.safetensors"));
    for (path, calls) in [(&index, "openat"), (&shard, "statx")] {
        let inject = format!("--inject={calls}:error=EIO");
        let ran = Ran::of(&mut site.traced(&["-f", "-P", path.to_str().unwrap(), &inject], 2, TWO));
        assert_eq!((ran.code, site.version()), (Some(2), Some(1)), "{ran:?}");
    }

    save(&model(1), &home.path("in/model.safetensors"), None);
    fs::create_dir(home.path("in/templates")).unwrap();
    fs::write(home.path("in/tokenizer.json"), "{}").unwrap();
    for name in ["in/templates", "in/tokenizer.json"] {
        let mut import = Command::new("strace");
        import.args(["-o", "/dev/null", "-f", "--inject=openat:error=EIO", "-P"]).arg(home.path(name));
        import.args([env!("CARGO_BIN_EXE_reshard-tested"), "import", "back", "--url", &site.cluster.url]);
        let ran = Ran::of(import.arg(home.path("in")).env("RESHARD_RUNTIME_DIR", home.path("")));
        assert!(ran.code == Some(2) && ran.stderr.contains(name), "{ran:?}");
    }
}
