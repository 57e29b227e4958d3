//! What counts as one machine, and one folder as two machines see it.

use std::{fs, path::Path, process::Command};

use crate::common::{Cluster, Home, Process, Ran, eventually, free_addresses};
use reshard_client::ErrorKind::Conflict;
use serde_json::Value;

/// Makes `view` what a second NFS client has of `dir`: the same files, in a directory whose locks are its own.
fn second_view(dir: &Path, view: &Path) {
    fs::create_dir(view).unwrap();
    for file in fs::read_dir(dir).unwrap().map(Result::unwrap).filter(|entry| entry.path().is_file()) {
        fs::hard_link(file.path(), view.join(file.file_name())).unwrap();
    }
}

#[test]
fn a_folder_in_use_is_refused_on_another_nfs_client() {
    let cluster = Cluster::start();
    let (home, url_file) = (&cluster.home, cluster.dir.join("node.url"));
    second_view(&cluster.nodes[1].dir, &home.path("node"));
    second_view(&cluster.nodes[1].dir.join("extents"), &home.path("node/extents"));
    // The socket is taken, so that a node which gets the lock ends too.
    let ([address], url_file) = (free_addresses(), url_file.to_str().unwrap());
    let socket = cluster.nodes[1].socket.to_str().unwrap();
    home.run(&[
        "node",
        "--dir",
        "node",
        "--store",
        "--listen",
        &address,
        "--socket",
        socket,
        "--url-file",
        url_file,
    ])
    .fails(Conflict, &["another node is using"]);
    home.run(&["force-majority", "--dir", "node"]).fails(Conflict, &["another node is using"]);

    second_view(&cluster.dir, &home.path("up"));
    home.run(&["up", "--dir", "up"]).fails(Conflict, &["in use by another `reshard up`"]);
}

#[test]
fn a_folder_whose_locks_stay_on_this_machine_is_refused() {
    if !crate::common::can_unshare() {
        return;
    }
    let home = Home::new();
    // The command sees a table of mounts in which the home folder's device has this type and these options.
    let run = |mount: &str, args: &[&str]| {
        let script = format!(
            "echo \"9 1 $(stat -c %Hd:%Ld .) / / rw shared:1 - {mount}\" >mounts && \
             mount --bind mounts /proc/$$/mountinfo && exec \"$@\""
        );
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
        Ran::of(command.args(args).current_dir(home.path("")).env("RESHARD_RUNTIME_DIR", home.path("")))
    };
    let [address] = free_addresses();
    let init = ["init", "--few-voters", "--dir", "a", "--voters", &address];
    run("nfs nolock rw,vers=3,local_lock=posix", &init).ok();
    for (mount, word) in [
        ("nfs host:/ rw,vers=3,nolock,local_lock=all", "nolock"),
        ("nfs4 host:/ rw,local_lock=flock", "local_lock=flock"),
        ("fuse.sshfs host:/ rw", "sshfs"),
    ] {
        let ran = run(mount, &["force-majority", "--dir", "a"]);
        assert!(ran.code != Some(0) && ran.stderr.contains(word), "{ran:?}");
    }
}

#[test]
fn containers_with_their_own_boot_ids_are_one_host() {
    if !crate::common::can_unshare() {
        return;
    }
    let (cluster, addresses) = (Cluster::start(), free_addresses::<3>());
    let start = |(index, address): (usize, &String)| {
        // The first runs on the machine itself. The others get what LXC and systemd-nspawn give a container.
        let script = format!(
            "cat /proc/sys/kernel/random/uuid >boot-{index} && hostname container-{index} && \
             mount --bind boot-{index} /proc/sys/kernel/random/boot_id && mount -t tmpfs none /dev/shm && exec \"$@\""
        );
        let container = [
            "unshare",
            "--map-root-user",
            "--mount",
            "--uts",
            "--ipc",
            "--cgroup",
            "sh",
            "-c",
            &script,
            "sh",
        ];
        crate::common::format(&cluster.home.path(&format!("n{index}")), &cluster.url);
        let mut command = Command::new("env");
        command.args(container.iter().filter(|_| index > 0)).arg(env!("CARGO_BIN_EXE_reshard-tested"));
        command.args(["node", "--store", "--dir", &format!("n{index}"), "--listen", address]);
        command.arg("--url-file").arg(cluster.dir.join("node.url")).current_dir(cluster.home.path(""));
        Process::start(command.env("RESHARD_RUNTIME_DIR", cluster.home.path("")).env("RESHARD_LOG", "error"))
    };
    let _nodes: Vec<_> = addresses.iter().enumerate().map(start).collect();
    let mut hosts: Vec<Value> = Vec::new();
    eventually("the nodes join", || {
        let status = cluster.json(&["status"]);
        let is_new = |node: &&Value| addresses.iter().any(|address| node["address"] == *address);
        hosts = status["nodes"]
            .as_array()
            .unwrap()
            .iter()
            .filter(is_new)
            .map(|node| node["host"].clone())
            .collect();
        hosts.len() == addresses.len()
    });
    assert!(hosts.iter().all(|host| *host == hosts[0]), "{hosts:?}");
}

#[test]
fn a_store_whose_kernel_does_not_name_its_machine_needs_a_host_id() {
    let (home, [address]) = (Home::new(), free_addresses());
    home.run(&["init", "--few-voters", "--dir", "n", "--voters", &address]).ok();
    // It then has an old release's number, as gVisor has, and a boot id that nothing is mounted over.
    let mut command = Command::new("timeout");
    command.args(["20", "setarch", "--uname-2.6", env!("CARGO_BIN_EXE_reshard-tested")]);
    command.args(["node", "--store", "--dir", "n", "--listen", &address]).env_remove("RESHARD_URL");
    Ran::of(command.current_dir(home.path("")).env("RESHARD_RUNTIME_DIR", home.path("")))
        .fails(reshard_client::ErrorKind::InvalidArgument, &["gVisor", "--host-id"]);
}
