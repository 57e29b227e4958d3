//! Stores on real ext4 file systems that are damaged or full. They need root, loop devices and e2fsprogs.

use std::{
    fs::{self, File},
    io::Write,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    process::Command,
};

use reshard_kit::{Cluster, skip};

use crate::{
    common::WAIT,
    damage::{damage_found, extent_files, files_of},
    rig::*,
};

const BLOCK_BYTES: u64 = 4096;
/// Where an inode keeps its modification time, which only the inode's checksum guards.
const MTIME_OFFSET: u64 = 16;

const NEEDS: &str = "it needs root and loop devices";

fn can_mount() -> bool {
    File::options().write(true).open("/dev/loop-control").is_ok()
}

fn run(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{command:?}: {output:?}");
    String::from_utf8(output.stdout).unwrap()
}

/// A file system that is mounted on a store's folder of extents until it is dropped.
struct Mount(PathBuf);

impl Mount {
    fn new(cluster: &Cluster, host: usize, image: &Path) -> Self {
        let dir = cluster.data_dir(host).join("extents");
        fs::create_dir_all(&dir).unwrap();
        run(Command::new("mount").args(["-n", "-o", "loop"]).arg(image).arg(&dir));
        Self(dir)
    }
}

impl Drop for Mount {
    fn drop(&mut self) {
        _ = Command::new("umount").args(["-n", "--lazy"]).arg(&self.0).status();
    }
}

fn image(cluster: &Cluster, host: usize) -> PathBuf {
    cluster.folder().join(format!("{host}.image"))
}

/// Two stores, each on its own small file system. The mounts are dropped first.
async fn launch() -> (Rig, [Mount; 2]) {
    let cluster = Cluster::new(spec(&[VOTER, STORE, STORE], &[])).unwrap();
    let mounts = [1, 2].map(|host| {
        File::create(image(&cluster, host)).unwrap().set_len(32 * MIB).unwrap();
        run(Command::new("mkfs.ext4").args(["-q", "-m", "0", "-b", "4096"]).arg(image(&cluster, host)));
        Mount::new(&cluster, host, &image(&cluster, host))
    });
    cluster.start_all(cluster.init().await.unwrap()).unwrap();
    cluster.wait_ready(WAIT).await.unwrap();
    (Rig::on(cluster, 3).await, mounts)
}

/// Covers a store's folder with a copy of its file system in which one bit of a file's inode is wrong. The kernel
/// has none of the copy's inodes in its cache.
fn flip_inode_bit(rig: &Rig, host: usize, file: &Path) -> Mount {
    let copy = image(rig, host).with_extension("damaged");
    run(Command::new("sync").arg("--file-system").arg(file));
    fs::copy(image(rig, host), &copy).unwrap();
    // A journal that is still to be replayed would write the inode again.
    Command::new("e2fsck").args(["-p", "-E", "journal_only"]).arg(&copy).output().unwrap();
    let request = format!("imap {}", file.file_name().unwrap().display());
    let place = run(Command::new("debugfs").args(["-R", &request]).arg(&copy));
    let (block, offset) =
        place.split_once("located at block ").unwrap().1.trim().split_once(", offset 0x").unwrap();
    let at =
        block.parse::<u64>().unwrap() * BLOCK_BYTES + u64::from_str_radix(offset, 16).unwrap() + MTIME_OFFSET;
    let (image, mut byte) = (File::options().read(true).write(true).open(&copy).unwrap(), [0]);
    image.read_exact_at(&mut byte, at).unwrap();
    image.write_all_at(&[byte[0] ^ 1], at).unwrap();
    let mount = Mount::new(rig, host, &copy);
    assert_eq!(File::open(file).unwrap_err().raw_os_error(), Some(74), "EBADMSG");
    mount
}

#[tokio::test(flavor = "multi_thread")]
async fn a_bad_inode_is_found_by_the_scrub_and_at_the_start_and_costs_only_its_file() {
    if !can_mount() {
        return skip(NEEDS);
    }
    let (rig, _mounts) = launch().await;
    commit(&mut [Rank::open(&rig.store, &weights(1), 0, 1).await], &weights(1)).await;
    let mut covers = Vec::new();
    for (host, restart) in [(1, true), (2, false)] {
        covers.push(flip_inode_bit(&rig, host, &files_of(&rig, host, &weights(1))[0]));
        if restart {
            rig.restart(host).unwrap();
        }
        until("the damage is found", async || damage_found(&rig, host).await == 1).await;
        until("the copy is back", async || files_of(&rig, host, &weights(1)).len() == 1).await;
        assert!(fs::read_to_string(rig.log(&format!("host{host}"))).unwrap().contains("Bad message"));
    }
    rig.check(1, &weights(1)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn two_damaged_copies_on_full_disks_are_read_and_then_mended_once_there_is_room() {
    if !can_mount() {
        return skip(NEEDS);
    }
    let ((rig, _mounts), model) = (launch().await, sized(1, 2 * MIB));
    commit(&mut [Rank::open(&rig.store, &model, 0, 1).await], &model).await;
    let filler = |host| rig.data_dir(host).join("extents/filler");
    for (host, chunk) in [(1, 0), (2, 1)] {
        rig.kill(host);
        let path = files_of(&rig, host, &model).remove(0);
        let file = File::options().write(true).open(&path).unwrap();
        file.write_all_at(&[0; 256 << 10], HEADER_BYTES as u64 + chunk * MIB).unwrap();
        let is_spare = |other: &PathBuf| *other != path && other.is_file();
        extent_files(&rig, host)
            .into_iter()
            .filter(is_spare)
            .for_each(|spare| fs::remove_file(spare).unwrap());
        assert!(File::create(filler(host)).unwrap().write_all(&vec![1; 32 << 20]).is_err());
    }
    [1, 2].into_iter().for_each(|host| rig.start(host).unwrap());
    rig.check(1, &model).await;
    let was_pieced = |log| fs::read_to_string(rig.log(log)).unwrap().contains("pieced together");
    until("repair has tried", async || ["host1", "host2"].into_iter().any(was_pieced)).await;
    // Each store finds its damage in its own time, and tells the leader in its next heartbeat.
    let neither_counts = async || {
        let status = rig.status().await;
        status.extents_unreported == 1
            && status.nodes.iter().all(|it| it.alive && it.ready && it.unchecked_files == 0)
    };
    until("neither copy counts", neither_counts).await;
    rig.check(1, &model).await;
    let status = rig.status().await;
    assert_eq!((status.extents_unreported, status.unreadable), (1, vec![]));
    for host in [1, 2] {
        fs::remove_file(filler(host)).unwrap();
        until("the copy is back", async || files_of(&rig, host, &model).len() == 1).await;
    }
}
