//! Telling a new disk from a mount point whose disk hasn't come yet.
//!
//! Both are empty. A store on the second would take commits whose files the real disk then hides.

use std::{
    fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use reshard_base::{Context, Error, Result};
use reshard_proto::Site;

use super::btrfs;

const PLANNED: &str = "/etc/fstab";
const MOUNTED: &str = "/proc/self/mountinfo";
/// Mount points of the system's own disk. A container gets the second from its host's.
const OF_THE_SYSTEM: [&str; 2] = ["/", "/etc/hosts"];

/// One line of [`MOUNTED`].
struct Mount {
    id: String,
    parent: String,
    device: String,
    /// The folder of its file system that it shows.
    root: PathBuf,
    point: PathBuf,
    /// The device that it was mounted from, or one of them.
    source: PathBuf,
    /// Those of its file system, which end the line.
    options: String,
}

fn mounts() -> Result<Vec<Mount>> {
    let table = fs::read(MOUNTED).context(|| format!("reading {MOUNTED}"))?;
    Ok(String::from_utf8_lossy(&table).lines().filter_map(Mount::parse).collect())
}

impl Mount {
    fn parse(line: &str) -> Option<Self> {
        let [id, parent, device, root, point, ..] = Vec::from_iter(line.split(' '))[..] else { return None };
        let [id, parent, device] = [id, parent, device].map(String::from);
        let mut from_the_end = line.rsplit(' ');
        let (options, source) = (from_the_end.next()?.to_owned(), unescape(from_the_end.next()?));
        Some(Self { id, parent, device, root: unescape(root), point: unescape(point), source, options })
    }

    /// Whether it shows all of the subvolume that an option of [`PLANNED`] names, and not a folder within one.
    fn shows_subvolume(&self, option: &str) -> bool {
        let is_root = |name: &str| Path::new("/").join(unescape(name)) == self.root;
        let is_named = match option.strip_prefix("subvol=") {
            Some(name) => is_root(name),
            None => self.options.split(',').any(|own| own == option),
        };
        // Only btrfs has that option, and it always shows it.
        is_named && self.options.split_once("subvol=").is_some_and(|(_, own)| is_root(own))
    }

    /// Whether a later mount above its point hides it. The table goes on listing it then.
    fn is_covered(&self, all: &[Self]) -> bool {
        let parent = |mount: &&Self| all.iter().find(|it| it.id == mount.parent && it.id != mount.id);
        let covers = |above: &Self, mount: &Self| {
            let is_higher = above.point != mount.point && mount.point.starts_with(&above.point);
            above.parent == mount.parent && above.point.parent().is_some() && is_higher
        };
        let mut line = std::iter::successors(Some(self), parent).take(all.len());
        line.any(|mount| parent(&mount).is_some() && all.iter().any(|above| covers(above, mount)))
    }

    /// Where a path at or below its point lies in its file system.
    fn within(&self, path: &Path) -> Option<PathBuf> {
        Some(self.root.components().chain(path.strip_prefix(&self.point).ok()?.components()).collect())
    }

    /// The mount that brought its files. That is itself, unless it shows the very folder that it covers, as when a
    /// service manager binds a folder onto itself to make it writable. Such a mount is no disk.
    fn disk<'a>(&'a self, all: &'a [Self]) -> &'a Self {
        let same_below = |mount: &&'a Self| {
            let below = all.iter().find(|it| it.id == mount.parent && it.id != mount.id)?;
            (below.device == mount.device && below.within(&mount.point)? == mount.root).then_some(below)
        };
        std::iter::successors(Some(self), same_below).take(all.len()).last().unwrap_or(self)
    }
}

/// Options that only change how an existing mount is shared. Each has a recursive form, with an `r`.
const PROPAGATIONS: [&str; 4] = ["shared", "slave", "private", "unbindable"];

/// One line of [`PLANNED`].
struct Plan<'a> {
    source: PathBuf,
    point: PathBuf,
    options: Vec<&'a str>,
}

impl<'a> Plan<'a> {
    /// Leaves out a line that isn't mounted at boot.
    fn parse(line: &'a str) -> Option<Self> {
        let mut fields = line.split_whitespace();
        let (source, point) = (fields.next()?, fields.next()?);
        let kind = fields.next();
        let options = Vec::from_iter(fields.next().unwrap_or_default().split(','));
        let is_propagation =
            |option: &&str| PROPAGATIONS.contains(&option.strip_prefix('r').unwrap_or(option));
        let plans_no_disk = source == "none" && (kind == Some("none") || options.iter().all(is_propagation));
        let is_meant = !source.starts_with('#') && !options.contains(&"noauto") && !plans_no_disk;
        is_meant.then(|| Self { source: unescape(source), point: unescape(point), options })
    }

    /// Whether its point shows the folder or the subvolume that it names already, so that it has nothing to hide.
    fn is_in_place(&self, mounts: &[Mount], system: &Path) -> bool {
        let inode = |path: &Path| fs::metadata(path).ok().map(|it| (it.dev(), it.ino()));
        if self.options.iter().any(|option| matches!(*option, "bind" | "rbind")) {
            return inode(&self.point).is_some_and(|it| Some(it) == inode(&self.source));
        }
        let is_subvolume = |option: &&&str| option.starts_with("subvol=") || option.starts_with("subvolid=");
        let names = Vec::from_iter(self.options.iter().filter(is_subvolume));
        let mut here = mounts.iter().filter(|it| it.point == self.point && !it.is_covered(mounts));
        !names.is_empty()
            && here.any(|it| {
                names.iter().all(|name| it.shows_subvolume(name))
                    && !btrfs::is_another(system, &self.source, &it.source)
            })
    }
}

fn unescape(path: &str) -> PathBuf {
    path.replace("\\040", " ").into()
}

/// The disk that a real path leads to.
fn disk_of<'a>(path: &Path, all: &'a [Mount]) -> Option<&'a Mount> {
    // Of several at one point, the last is on top.
    let above = all.iter().filter(|it| path.starts_with(&it.point) && !it.is_covered(all));
    Some(above.max_by_key(|it| &it.point)?.disk(all))
}

/// The mount point of the disk of a real path, which need not exist.
pub(super) fn point_of(path: &Path) -> Option<PathBuf> {
    Some(disk_of(path, &mounts().ok()?)?.point.clone())
}

/// The number of that mount.
pub(super) fn id_of(path: &Path) -> Option<String> {
    Some(disk_of(path, &mounts().ok()?)?.id.clone())
}

/// Whether the mount with this id is still above a real path, which now leads to another.
pub(super) fn is_overlaid(id: &str, path: &Path) -> bool {
    mounts().is_ok_and(|all| {
        all.iter().any(|it| it.id == id && path.starts_with(&it.point))
            && disk_of(path, &all).is_some_and(|now| now.id != id)
    })
}

/// Where a folder is, unless it or the table of mounts can't be found.
pub(super) fn site_of(dir: &Path) -> Option<Site> {
    let (folder, mounts) = (dir.canonicalize().ok()?, mounts().ok()?);
    let disk @ Mount { point, device, .. } = disk_of(&folder, &mounts)?;
    let within = disk.within(&folder)?;
    let is_systems = |it: &Mount| it.device == *device && OF_THE_SYSTEM.map(Path::new).contains(&&*it.point);
    let within = if mounts.iter().any(is_systems) { &within } else { within.strip_prefix("/").ok()? };
    let [folder, mount, within] = [&*folder, point, within].map(|path| path.display().to_string());
    Some(Site { folder, mount, within })
}

/// Refuses a folder that lies at or below a mount point of `/etc/fstab` on which nothing is mounted.
pub(super) fn check_mounted(dir: &Path) -> Result<()> {
    // A container has no such table, and gets its volumes before it starts.
    let Ok(planned) = fs::read_to_string(PLANNED) else { return Ok(()) };
    let real_dir = dir.canonicalize().context(|| format!("the folder {dir:?}"))?;
    missing_mount(&real_dir, &planned, &mounts()?, "/".as_ref()).map_or(Ok(()), |point| {
        Err(Error::unavailable(format!(
            "{PLANNED} has a disk for {point:?} that isn't mounted, and that would hide the folder {dir:?}. Mount it, or \
             if it isn't to come, remove its line"
        )))
    })
}

/// `system` is the folder that has `sys` and `dev`.
fn missing_mount(dir: &Path, planned: &str, mounts: &[Mount], system: &Path) -> Option<PathBuf> {
    let visible = mounts.iter().filter(|it| !it.is_covered(mounts));
    let mounted = Vec::from_iter(visible.map(|it| &it.disk(mounts).point));
    let plans = planned.lines().filter_map(Plan::parse);
    // Only points that aren't mounted are resolved, since one whose server is gone would hang.
    let absent = plans.filter(|it| it.point.is_absolute() && !mounted.contains(&&it.point));
    let resolved = absent.map(|it| Plan { point: it.point.canonicalize().unwrap_or(it.point), ..it });
    let above = resolved.filter(|it| it.point.parent().is_some() && dir.starts_with(&it.point));
    let point = above.filter(|it| !it.is_in_place(mounts, system)).map(|it| it.point).max()?;
    // A mount at or below the planned point gives the folder its disk, whatever becomes of that plan.
    (!mounted.iter().any(|it| it.starts_with(&point) && dir.starts_with(it))).then_some(point)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_mount_that_shows_the_folder_below_it_is_no_disk() {
        for (below, mount, is_no_disk) in [
            ("1 0 8:1 / /", "2 1 8:1 /home /home", true),
            ("1 0 8:1 / /", "2 1 8:2 /home /home", false),
            ("1 0 0:35 /root /", "2 1 0:35 /home /home", false),
            ("1 0 0:35 /root /", "2 1 0:35 /root/home /home", true),
            ("1 0 8:2 / /var", "2 1 8:2 /lib/n /var/lib/n", true),
            ("1 0 8:2 / /var", "2 1 8:2 / /var", true),
            ("1 0 8:2 / /var", "2 1 8:2 /other /var/lib/n", false),
        ] {
            let all = [below, mount].map(|line| Mount::parse(line).unwrap());
            assert_eq!(all[1].disk(&all).id == "1", is_no_disk, "{mount} on {below}");
        }
    }

    #[test]
    fn a_mount_that_a_later_one_covers_is_not_a_folders() {
        for (table, id) in [
            (&["2 1 8:2 / /a", "3 2 8:3 / /a/b"][..], "3"),
            (&["2 1 8:2 / /a/b", "3 1 8:3 / /a"], "3"),
            (&["2 1 8:2 / /a/b", "3 2 8:3 / /a/b/c", "4 1 8:4 / /a"], "4"),
            (&["2 1 8:2 / /a", "3 2 8:3 / /a/b", "4 2 8:4 / /a"], "4"),
            (&["2 1 8:2 / /a/b", "3 1 8:3 / /a", "4 3 8:2 / /a/b"], "4"),
            (&["2 9 8:2 / /a/b", "3 9 8:3 / /a"], "2"),
        ] {
            let all = Vec::from_iter(["1 1 8:1 / /"].iter().chain(table).map(|it| Mount::parse(it).unwrap()));
            assert_eq!(disk_of("/a/b/c".as_ref(), &all).unwrap().id, id, "{table:?}");
        }
    }

    #[test]
    fn only_a_disk_that_is_planned_above_the_folder_and_is_absent_is_missed() {
        let root = "/dev/a / ext4 rw 0 0\n";
        for (planned, mounted, missing) in [
            ("UUID=1 /no-such/my\\040disk/ xfs defaults,nofail 0 2", "", Some("/no-such/my disk")),
            ("UUID=1 /no-such/my\\040disk xfs defaults", "2 1 8:2 / /no-such", Some("/no-such/my disk")),
            ("UUID=1 /no-such/my\\040disk xfs defaults", "2 1 8:2 / /no-such/my\\040disk", None),
            ("UUID=1 /no-such xfs defaults", "2 1 8:2 / /no-such/my\\040disk", None),
            ("UUID=1 /no-such xfs defaults", "2 1 8:1 /no-such /no-such", Some("/no-such")),
            (
                "UUID=1 /no-such btrfs subvol=no-such",
                "2 1 8:1 /no-such /no-such - btrfs a subvol=/no-such",
                None,
            ),
            (
                "UUID=1 /no-such btrfs subvol=no-such",
                "2 1 8:1 /no-such /no-such - ext4 a rw",
                Some("/no-such"),
            ),
            ("UUID=1 /no-such btrfs subvol=other", "2 1 8:1 /no-such /no-such", Some("/no-such")),
            (
                "UUID=1 /no-such btrfs subvolid=7",
                "2 1 8:1 /no-such /no-such - btrfs a subvolid=7,subvol=/no-such",
                None,
            ),
            (
                "UUID=1 /no-such btrfs subvolid=7",
                "2 1 8:1 /no-such /no-such - btrfs a subvolid=5,subvol=/no-such",
                Some("/no-such"),
            ),
            ("none /no-such none rshared", "2 1 8:1 /no-such /no-such", None),
            ("none /no-such none rshared,nofail", "2 1 8:1 /no-such /no-such", None),
            ("none /no-such tmpfs rshared,size=1g", "2 1 8:1 /no-such /no-such", Some("/no-such")),
            ("/other /no-such none bind", "2 1 8:1 /no-such /no-such", Some("/no-such")),
            ("UUID=1 /no-such/my xfs defaults", "", None),
            ("UUID=1 /no-such xfs user,noauto", "", None),
            ("#UUID=1 /no-such xfs defaults", "", None),
        ] {
            let found = missing_mount(
                "/no-such/my disk/node".as_ref(),
                &[root, planned].concat(),
                &Vec::from_iter(["1 1 8:1 / /", mounted].into_iter().filter_map(Mount::parse)),
                "/no-such".as_ref(),
            );
            assert_eq!(found, missing.map(PathBuf::from), "{planned}");
        }
    }

    #[test]
    fn a_subvolume_is_in_place_only_if_it_is_whole_and_of_the_planned_disk() {
        let system = tempfile::tempdir().unwrap();
        let at = |path: &str| system.path().join(path);
        for folder in ["sys/fs/btrfs/ab-1/devices/a", "sys/fs/btrfs/ab-1/devices/b", "dev/disk/by-partuuid"] {
            fs::create_dir_all(at(folder)).unwrap();
        }
        for (file, text) in
            [("sys/fs/btrfs/ab-1/label", "my disk\n"), ("dev/a", ""), ("dev/b", ""), ("dev/c", "")]
        {
            fs::write(at(file), text).unwrap();
        }
        std::os::unix::fs::symlink("../../b", at("dev/disk/by-partuuid/p")).unwrap();
        let is_missed = |source: &str, options: &str, mounted: &str| {
            let table = ["1 1 0:9 / /", &format!("2 1 0:9 /no-such /no-such - btrfs {mounted}")];
            let (mounts, planned) =
                (table.map(|it| Mount::parse(it).unwrap()), format!("{source} /no-such btrfs {options}"));
            missing_mount("/no-such".as_ref(), &planned, &mounts, system.path()).is_some()
        };

        let whole = "/dev/a rw,subvolid=256,subvol=/no-such";
        for options in ["subvolid=256", "subvol=no-such", "nofail,subvolid=256,subvol=/no-such"] {
            for source in
                ["UUID=ab-1", "UUID=\"AB-1\"", "LABEL=my\\040disk", "PARTUUID=p", "/dev/a", "/dev/b"]
            {
                assert!(!is_missed(source, options, whole), "{source} {options}");
            }
            for source in ["UUID=ab-2", "LABEL=other", "PARTUUID=q", "/dev/c", "/dev/absent"] {
                assert!(is_missed(source, options, whole), "{source} {options}");
                // A service may be shown no devices, and the names are then all that can be compared.
                assert!(!is_missed(source, options, &whole.replace("/dev/a", "/dev/hidden")));
            }
            assert!(is_missed("UUID=ab-1", options, "/dev/a rw,subvolid=256,subvol=/"), "{options}");
        }
        assert!(is_missed("UUID=ab-1", "subvolid=256,subvol=/data", whole));
    }
}
