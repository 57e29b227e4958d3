//! Imports whose files change meanwhile, or whose surroundings fail.

use std::{
    fs::{self, File},
    io::Write,
    path::Path,
    process::{Command, Stdio},
    time::{Duration, UNIX_EPOCH},
};

use crate::common::{
    Cluster, Process, Ran, WAIT, eventually,
    tensors::{Model, cut, load, random_model, save, shards, small_model, sources},
};
use reshard_client::{ErrorKind::Conflict, PublishOptions, WriterOptions};
use rustix::process::Signal;
use safetensors::Dtype::U8;

fn model(seed: u64) -> Model {
    random_model(seed, &["a", "b", "c", "d"].map(|name| (name, U8, &[100_000u64][..])))
}

/// Imports the file as model "m", and calls `change` once the import has read one tensor. It gives the exit code.
fn import_during(cluster: &Cluster, file: &Path, change: impl FnOnce()) -> Option<i32> {
    import_stopped_at(cluster, file, ("pread64", file), change)
}

/// The same for any `path`, with the change after the first such system call on that file.
fn import_stopped_at(
    cluster: &Cluster,
    path: &Path,
    (call, file): (&str, &Path),
    change: impl FnOnce(),
) -> Option<i32> {
    let trace = cluster.home.path("trace");
    fs::write(&trace, "").unwrap();
    let mut import = Command::new("strace");
    import
        .arg("-o")
        .arg(&trace)
        .arg("-P")
        .arg(file)
        .args(["-f", &format!("--inject={call}:signal=STOP:when=1")]);
    import.args([
        env!("CARGO_BIN_EXE_reshard-tested"),
        "import",
        "m",
        "--timeout",
        "90",
        "--url",
        &cluster.url,
    ]);
    let mut import = Process::start(import.arg(path).env("RESHARD_RUNTIME_DIR", cluster.home.path("")));
    let traced = || fs::read_to_string(&trace).unwrap();
    eventually("the import stops", || traced().contains("stopped by SIGSTOP"));
    change();
    let pid = traced().split_once(' ').unwrap().0.parse().unwrap();
    // Each thread stops at its own first read.
    eventually("the import ends", || {
        let _ = rustix::process::kill_process(rustix::process::Pid::from_raw(pid).unwrap(), Signal::CONT);
        import.0.try_wait().unwrap().is_some()
    });
    import.0.wait().unwrap().code()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_that_is_saved_again_in_place_is_refused_and_fences_nobody() {
    let cluster = Cluster::start();
    let pieces = cut(&small_model(1), &[]);
    let store = cluster.store().await;
    let mut trainer = store.writer("m", shards(&pieces), WriterOptions::default(), WAIT).await.unwrap();
    let (file, next) = (cluster.home.path("in.safetensors"), cluster.home.path("next.safetensors"));
    save(&model(2), &next, None);
    let next = fs::read(next).unwrap();
    let overwrite = || File::options().write(true).open(&file).unwrap().write_all(&next).unwrap();
    let changes: [&dyn Fn(); 4] = [
        &overwrite,
        &|| fs::write(&file, &next[..150_000]).unwrap(),
        &|| fs::write(&file, [&next[..], b"longer"].concat()).unwrap(),
        &|| {
            let modified = fs::metadata(&file).unwrap().modified().unwrap();
            overwrite();
            File::open(&file).unwrap().set_modified(modified).unwrap();
        },
    ];
    for (change, version) in changes.into_iter().zip(1..) {
        save(&model(1), &file, None);
        assert_eq!(import_during(&cluster, &file, change), Some(4));
        let commit = trainer.publish(&sources(&pieces), PublishOptions::default(), WAIT).await.unwrap();
        assert_eq!(commit.wait(WAIT).await.unwrap(), version);
    }
}

#[test]
fn a_file_that_another_replaces_by_name_is_imported_as_it_was() {
    let cluster = Cluster::start();
    let (file, next) = (cluster.home.path("in.safetensors"), cluster.home.path("next.safetensors"));
    save(&model(1), &file, None);
    save(&model(2), &next, None);
    assert_eq!(import_during(&cluster, &file, || fs::rename(&next, &file).unwrap()), Some(0));
    cluster.json(&["export", "m", "out.safetensors"]);
    assert_eq!(load(&cluster.home.path("out.safetensors")).0, model(1));
}

#[test]
fn a_shard_that_another_replaces_by_name_is_refused() {
    let cluster = Cluster::start();
    let [first, second, next] =
        ["in/1.safetensors", "in/2.safetensors", "next"].map(|name| cluster.home.path(name));
    for (path, step, name) in [(&second, 1, "b"), (&first, 2, "a"), (&next, 2, "b")] {
        save(&random_model(step, &[(name, U8, &[1000])]), path, None);
    }
    let go_on_saving = || fs::rename(&next, &second).unwrap();
    assert_eq!(
        import_stopped_at(&cluster, &cluster.home.path("in"), ("pread64", &first), go_on_saving),
        Some(4)
    );
}

#[test]
fn a_folder_that_an_export_replaces_while_its_small_files_are_read_is_refused() {
    let cluster = Cluster::start();
    let (source, out) = (cluster.home.path("in"), cluster.home.path("out"));
    fs::create_dir(&source).unwrap();
    for version in [1, 2] {
        save(&model(version), &source.join("model.safetensors"), None);
        fs::write(source.join("config.json"), "{}").unwrap();
        fs::write(source.join("vocab.json"), version.to_string()).unwrap();
        cluster.json(&["import", "source", "in"]);
    }
    for size in ["1GB", "150kB"] {
        let export = |version| {
            cluster.json(&["export", "source", "out", "--version", version, "--shard-size", size]);
        };
        export("1");
        let code = import_stopped_at(&cluster, &out, ("read", &out.join("vocab.json")), || export("2"));
        assert_eq!(code, Some(4), "{size}");
    }
}

#[test]
fn other_weights_and_pickles_stay_behind() {
    let cluster = Cluster::start();
    let folder = cluster.home.path("in");
    fs::create_dir(&folder).unwrap();
    save(&model(1), &folder.join("model.safetensors"), None);
    for name in ["config.json", "args.pkl", "a.pickle", "weights.npz", "w.npy", "last.pth.tar", "OLD.PT"] {
        fs::write(folder.join(name), "{}").unwrap();
    }
    fs::write(folder.join("pickled_none"), b"\x80\x04N.").unwrap();
    assert_eq!(cluster.json(&["import", "m", "in"])["files"], serde_json::json!(["config.json"]));
}

#[test]
fn a_change_that_cannot_be_printed_has_still_succeeded() {
    let cluster = Cluster::start();
    save(&model(1), &cluster.home.path("in.safetensors"), None);
    let changes: [(&[&str], &str); 8] = [
        (&["import", "m", "in.safetensors"], "as version 1"),
        (&["export", "m", "out"], "of version 1"),
        (&["revert", "m", "1"], "Version 2"),
        (&["pin", "m", "1", "base"], "Pinned"),
        (&["unpin", "m", "base"], "Removed pin"),
        (&["configure", "m", "--retain", "9"], "retain 9"),
        (&["rm", "m", "1"], "Deleted"),
        (&["rescue", "m"], "again as version 3"),
    ];
    let run = |args: &[&str]| {
        let mut command = cluster.home.command(args);
        command.args(["--timeout", "90"]).env("RESHARD_URL", &cluster.url);
        Ran::of(command.stdout(File::create("/dev/full").unwrap()))
    };
    for (args, result) in changes {
        let ran = run(args);
        assert!(ran.code == Some(0) && ran.stderr.contains(result), "{ran:?}");
    }
    // These have nothing to give but their output.
    for args in [&["ls"][..], &["configure", "m"]] {
        assert_eq!(run(args).code, Some(8));
    }
}

#[test]
fn without_a_quorum_import_and_export_give_up_as_other_commands_do() {
    let cluster = Cluster::start();
    save(&model(1), &cluster.home.path("in.safetensors"), None);
    cluster.json(&["import", "m", "in.safetensors"]);
    cluster.nodes[1..].iter().for_each(crate::common::Node::kill);
    let start = |args: &[&str]| {
        Process::start(cluster.home.command(args).env("RESHARD_URL", &cluster.url).stdout(Stdio::null()))
    };
    for mut command in [start(&["import", "m", "in.safetensors"]), start(&["export", "m", "out"])] {
        eventually("the command ends", || command.0.try_wait().unwrap().is_some());
        assert!(matches!(command.0.wait().unwrap().code(), Some(5 | 6)));
    }
}

#[test]
fn a_checkpoint_of_several_shares_is_one_version_without_a_step() {
    let cluster = Cluster::start();
    let model = random_model(1, &[("a", U8, &[64 << 20]), ("b", U8, &[1000])]);
    save(&model, &cluster.home.path("in.safetensors"), None);
    cluster.json(&["import", "m", "in.safetensors"]);
    let shown = cluster.json(&["show", "m"]);
    assert_eq!((shown["world_size"].as_u64(), shown["step"].as_u64()), (Some(2), None));
    cluster.json(&["export", "m", "out.safetensors"]);
    assert_eq!(load(&cluster.home.path("out.safetensors")).0, model);
}

#[test]
fn a_save_that_has_stopped_half_way_is_refused_and_a_download_is_not() {
    let cluster = Cluster::start();
    let [first, second, index, config] =
        ["1.safetensors", "2.safetensors", "model.safetensors.index.json", "config.json"]
            .map(|name| cluster.home.path("in").join(name));
    save(&random_model(2, &[("a", U8, &[1000])]), &first, None);
    save(&random_model(1, &[("b", U8, &[1000])]), &second, None);
    fs::write(&index, r#"{"weight_map": {"a": "1.safetensors", "b": "2.safetensors"}}"#).unwrap();
    fs::write(&config, "{}").unwrap();
    let import = |order: [&Path; 4], flags: &[&str]| {
        for (second, path) in (1..).zip(order) {
            File::open(path).unwrap().set_modified(UNIX_EPOCH + Duration::from_secs(second)).unwrap();
        }
        cluster.run(&[&["import", "m", "in"], flags].concat())
    };
    import([&second, &index, &config, &first], &[]).fails(Conflict, &["2.safetensors", "--ignore-times"]);
    import([&second, &index, &config, &first], &["--ignore-times"]).ok();
    import([&second, &index, &first, &config], &[]).fails(Conflict, &["--ignore-times"]);
    import([&config, &first, &second, &index], &[]).ok();
    import([&config, &index, &second, &first], &[]).ok();
    import([&config, &first, &index, &second], &[]).ok();
    import([&config, &second, &index, &first], &[]).ok();
}

#[test]
fn a_copy_that_keeps_the_files_times_gets_time_for_its_next_shard() {
    let cluster = Cluster::start();
    let [first, second, index] = ["1.safetensors", "2.safetensors", "model.safetensors.index.json"]
        .map(|name| cluster.home.path("in").join(name));
    save(&random_model(2, &[("b", U8, &[1000])]), &second, None);
    fs::write(&index, r#"{"weight_map": {"a": "1.safetensors", "b": "2.safetensors"}}"#).unwrap();
    let written_at = |path| fs::metadata(path).unwrap().modified().unwrap();
    eventually("the disk's clock ticks", || {
        save(&random_model(1, &[("a", U8, &[1000])]), &first, None);
        written_at(&first) > written_at(&index)
    });
    let copied_at = written_at(&first);
    File::open(&first).unwrap().set_modified(UNIX_EPOCH).unwrap();
    cluster.json(&["import", "m", "in"]);
    assert!(copied_at.elapsed().unwrap().as_secs() >= 5);
}

#[test]
fn a_copy_that_has_written_the_index_between_its_shards_gets_time_for_the_next() {
    let cluster = Cluster::start();
    let path = |name| cluster.home.path("in").join(name);
    let age =
        |name| fs::metadata(path(name)).unwrap().modified().unwrap().elapsed().unwrap_or_default().as_secs();
    save(&random_model(1, &[("b", U8, &[1000])]), &path("2.safetensors"), None);
    eventually("the shard is an old one", || age("2.safetensors") >= 5);
    save(&random_model(2, &[("a", U8, &[1000])]), &path("1.safetensors"), None);
    let index = r#"{"weight_map": {"a": "1.safetensors", "b": "2.safetensors"}}"#;
    fs::write(path("model.safetensors.index.json"), index).unwrap();
    cluster.json(&["import", "m", "in"]);
    assert!(age("1.safetensors") >= 5);
}
