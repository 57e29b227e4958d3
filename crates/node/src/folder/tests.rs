//! What labels allow, on folders in which no node runs.

use std::{fs, process::Command};

use tempfile::TempDir;

use super::*;

const CLUSTER: u64 = 7;
const BOTH: Roles = Roles { voter: true, store: true };
const EXTENT: &str = "extents/7-1.extent";

struct Home(TempDir);

impl Home {
    /// It has the formatted folder `a`, with an extent and a log.
    fn new() -> Self {
        let home = Self(TempDir::new().unwrap());
        crate::init(&home.path("a"), CLUSTER).unwrap();
        fs::write(home.path("a").join(EXTENT), "bytes").unwrap();
        reshard_raft::renew(&home.path("a/catalog")).unwrap();
        home
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    /// Files that are made within one tick of the kernel's clock have the same birth, so each script waits for the next.
    fn run(&self, script: &str) {
        let script = format!("touch tick; until touch tock && [ tock -nt tick ]; do :; done; {script}");
        assert!(Command::new("bash").args(["-ec", &script]).current_dir(&self.0).status().unwrap().success());
    }

    /// Why a node would wait, or nothing if it runs.
    fn wait(&self, name: &str) -> String {
        Folder::open_as(&self.path(name), CLUSTER, BOTH)
            .unwrap()
            .err()
            .map(|it| it.message)
            .unwrap_or_default()
    }

    fn format(&self, name: &str, source: Source) -> Result<Formatted> {
        format(&self.path(name), CLUSTER, &Order { source, ..Order::default() })
    }

    fn retire(&self, name: &str, to: &str) -> Result<NodeId> {
        self.run(&format!("mkdir -p {to}"));
        retire(&self.path(name), FolderId::of(&self.path(to))?)
    }

    fn is_log_a_copy(&self, name: &str) -> bool {
        reshard_raft::was_copied(&self.path(name).join("catalog"))
    }
}

#[test]
fn an_empty_part_waits_until_it_is_formatted() {
    for part in ["a", "a/extents", "a/catalog"] {
        let home = Home::new();
        home.run(&format!("rm -r {part}; mkdir {part}"));
        assert!(home.wait("a").contains("has no label"), "{part}");
        assert_eq!(fs::read_dir(home.path(part)).unwrap().count(), 0);
        assert_eq!([(); 2].map(|()| home.format("a", Source::New).unwrap().has_changed), [true, false]);
        assert_eq!(home.wait("a"), "");
    }
}

#[test]
fn a_part_that_was_replaced_comes_back_only_as_a_backup() {
    let home = Home::new();
    home.run("mv a/extents old");
    home.format("a", Source::New).unwrap();
    home.run("rm -r a/extents; mv old a/extents");
    assert!(home.wait("a").contains("not the one") && home.format("a", Source::New).is_err());
    home.format("a", Source::Restored).unwrap();
    assert_eq!((home.wait("a").as_str(), home.is_log_a_copy("a")), ("", false));
}

#[test]
fn a_copy_waits_until_it_is_restored() {
    let home = Home::new();
    home.run("cp -a a b; rm b/catalog/log.origin");
    assert!(home.wait("b").contains("is a copy") && home.format("b", Source::New).is_err());
    home.format("b", Source::Restored).unwrap();
    assert_eq!(home.wait("b"), "");
}

#[test]
fn a_restored_log_stays_a_copy_without_its_mark_and_over_a_move() {
    let home = Home::new();
    home.run("cp -a a b");
    home.format("b", Source::Restored).unwrap();
    home.run("rm b/catalog/log.origin");
    assert_eq!((home.wait("b").as_str(), home.is_log_a_copy("b")), ("", true));
    home.retire("b", "c").unwrap();
    home.run("cp -a b/. c");
    home.format("c", Source::Moved).unwrap();
    assert_eq!((home.wait("c").as_str(), home.is_log_a_copy("c")), ("", true));
}

#[test]
fn only_a_whole_copy_of_a_retired_folder_has_moved() {
    let home = Home::new();
    home.run("cp -a a early");
    home.retire("a", "b").unwrap();
    for copy in
        ["cp -a early/. b", "cp -a a/. b; rm -r b/extents", "cp -a a/. b; cp early/catalog/* b/catalog"]
    {
        home.run(&format!("rm -rf b/*; {copy}"));
        assert!(home.format("b", Source::Moved).is_err() && !home.wait("b").is_empty(), "{copy}");
    }
    home.run("rm -r b/*; cp -a a/. b");
    home.format("b", Source::Moved).unwrap();
    assert_eq!((home.wait("b").as_str(), home.is_log_a_copy("b")), ("", false));
}

#[test]
fn a_retired_folder_runs_no_more() {
    let home = Home::new();
    home.retire("a", "b").unwrap();
    assert!(home.wait("a").contains("was retired") && home.format("a", Source::New).is_err());
}

#[test]
fn only_the_copy_in_the_named_folder_has_moved() {
    let home = Home::new();
    home.retire("a", "b").unwrap();
    home.run("cp -a a/. b; cp -a a second; cp -a b third");
    home.format("b", Source::Moved).unwrap();
    assert!(home.retire("a", "b").is_err());
    assert!(home.retire("a", "second").is_err() && undo_retirement(&home.path("second")).is_err());
    for name in ["a", "second", "third"] {
        assert!(home.format(name, Source::Moved).is_err() && !home.wait(name).is_empty(), "{name}");
    }
}

#[test]
fn one_part_moves_alone_and_a_move_can_be_called_off() {
    let home = Home::new();
    home.retire("a", "unused").unwrap();
    undo_retirement(&home.path("a")).unwrap();
    assert_eq!((home.wait("a").as_str(), home.is_log_a_copy("a")), ("", false));
    home.retire("a", "disk").unwrap();
    home.run("cp -a a/extents/. disk; mv a/extents old; ln -s ../disk a/extents");
    home.format("a", Source::Moved).unwrap();
    assert_eq!(home.wait("a"), "");
    home.run("rm a/extents; mv old a/extents");
    assert!(home.format("a", Source::Moved).is_err() && undo_retirement(&home.path("a")).is_err());
}

#[test]
fn no_command_on_a_copy_changes_the_original_through_a_link() {
    for part in ["extents", "catalog"] {
        let home = Home::new();
        home.run(&format!("mv a/{part} disk; ln -s ../disk a/{part}; cp -a a b"));
        let running = Folder::open_as(&home.path("a"), CLUSTER, BOTH).unwrap().unwrap();
        home.run("cp -a disk before");
        let restoration: crate::Restoration =
            format!("{CLUSTER:016x}-{:016x}-{:016x}", 8, 9).parse().unwrap();
        assert!(restoration.join(&home.path("b")).unwrap_err().message.contains("is a link"), "{part}");
        let refusal = home.format("b", Source::Restored).unwrap_err();
        assert!(refusal.message.contains("another node is using"), "{part}");
        drop(running);
        assert!(restoration.join(&home.path("b")).unwrap_err().message.contains("is a link"), "{part}");
        home.run("diff -r before disk");
    }
}

#[test]
fn an_earlier_releases_parts_label_themselves_whenever_they_come_unless_they_are_empty() {
    let home = Home::new();
    home.run(r#"rm a/*.label a/*/*.label; echo '{"format":3,"id":9,"cluster":7,"revoked":[]}' >a/node.json"#);
    home.run("mv a/extents late; mkdir a/extents");
    assert!(home.wait("a").contains("extents\" has no label"));
    home.run("rmdir a/extents; mv late a/extents");
    let folder = Folder::open_as(&home.path("a"), CLUSTER, BOTH).unwrap().unwrap();
    assert_eq!(folder.id, NodeId(9));
    folder.save().unwrap();
    drop(folder);
    for labels in ["a/extents/*.label", "a/*.label a/catalog/*.label"] {
        home.run(&format!("rm {labels}"));
        assert!(home.wait("a").contains("has no label"), "they do so only once");
    }
}

#[test]
fn an_earlier_releases_folder_labels_itself_even_if_a_force_comes_first() {
    let home = Home::new();
    home.run(r#"rm a/*.label a/*/*.label; echo '{"format":3,"id":9,"cluster":7,"revoked":[]}' >a/node.json"#);
    let refusal = crate::force_majority(&home.path("a"), &[]).unwrap_err();
    assert!(refusal.message.contains("a/catalog"), "{refusal}");
    assert_eq!(home.wait("a"), "");
}

#[test]
fn another_cluster_gets_a_folder_only_by_relabelling() {
    let (home, order) =
        (Home::new(), Order { source: Source::Restored, lose_data: true, ..Order::default() });
    let dir = home.path("a");
    assert!(format(&dir, 800, &order).is_err() && Folder::open_as(&dir, 800, BOTH).is_err());
    let id = Folder::open(&dir).unwrap().id;
    assert_eq!([(); 2].map(|()| relabel(&dir, CLUSTER, 800).unwrap()), [id; 2]);
    assert!(Folder::open_as(&dir, 800, BOTH).unwrap().is_ok() && dir.join("extents/800-1.extent").exists());
}

#[test]
fn a_folder_that_takes_the_place_of_the_open_one_keeps_its_record() {
    let home = tempfile::tempdir().unwrap();
    let [dir, disk, hidden] = ["dir", "disk", "hidden"].map(|name| home.path().join(name));
    let [stand_in, real] = [&dir, &disk].map(|path| Folder::open(path).unwrap());
    real.save().unwrap();
    let ids = [stand_in.id, real.id];
    drop(real);
    std::fs::rename(&dir, &hidden).and_then(|()| std::fs::rename(disk, &dir)).unwrap();
    stand_in.save().unwrap();
    drop(stand_in);
    assert_eq!([hidden, dir].map(|path| Folder::open(&path).unwrap().id), ids);
}
