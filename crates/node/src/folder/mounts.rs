//! Telling a new disk from a mount point whose disk hasn't come yet.
//!
//! Both are empty. A store on the second would take commits whose files the real disk then hides.

use std::{
    fs,
    path::{Path, PathBuf},
};

use reshard_base::{Context, Error, Result};
use reshard_proto::Site;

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
}

fn mounts() -> Result<Vec<Mount>> {
    let table = fs::read(MOUNTED).context(|| format!("reading {MOUNTED}"))?;
    Ok(String::from_utf8_lossy(&table).lines().filter_map(Mount::parse).collect())
}

impl Mount {
    fn parse(line: &str) -> Option<Self> {
        let [id, parent, device, root, point, ..] = Vec::from_iter(line.split(' '))[..] else { return None };
        let [id, parent, device] = [id, parent, device].map(String::from);
        Some(Self { id, parent, device, root: unescape(root), point: unescape(point) })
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

    /// A service manager binds a folder onto itself to make it writable, which brings no disk.
    fn is_bound_onto_itself(&self, all: &[Self]) -> bool {
        let has_it = |below: &Self| below.device == self.device && below.root == below.point;
        self.root == self.point
            && self.point.parent().is_some()
            && all.iter().any(|below| below.id == self.parent && has_it(below))
    }
}

fn unescape(path: &str) -> PathBuf {
    path.replace("\\040", " ").into()
}

/// The mount that a real path leads to.
fn mount_of<'a>(path: &Path, all: &'a [Mount]) -> Option<&'a Mount> {
    // Of several at one point, the last is on top.
    all.iter().filter(|it| path.starts_with(&it.point) && !it.is_covered(all)).max_by_key(|it| &it.point)
}

/// The nearest mount point at or above a real path, which need not exist.
pub(super) fn point_of(path: &Path) -> Option<PathBuf> {
    Some(mount_of(path, &mounts().ok()?)?.point.clone())
}

/// Where a folder is, unless it or the table of mounts can't be found.
pub(super) fn site_of(dir: &Path) -> Option<Site> {
    let (folder, mounts) = (dir.canonicalize().ok()?, mounts().ok()?);
    let Mount { root, point, device, .. } = mount_of(&folder, &mounts)?;
    let within: PathBuf = root.components().chain(folder.strip_prefix(point).ok()?.components()).collect();
    let is_systems = |it: &Mount| it.device == *device && OF_THE_SYSTEM.map(Path::new).contains(&&*it.point);
    let within = if mounts.iter().any(is_systems) { &within } else { within.strip_prefix("/").ok()? };
    let [folder, mount, within] = [&*folder, point, within].map(|path| path.display().to_string());
    Some(Site { folder, mount, within })
}

/// Refuses a folder that lies at or below a mount point of `/etc/fstab` on which nothing is mounted.
pub(super) fn check_mounted(dir: &Path) -> Result<()> {
    // A container has no such table, and gets its volumes before it starts.
    let Ok(planned) = fs::read_to_string(PLANNED) else { return Ok(()) };
    let mounts = mounts()?;
    let disks = mounts.iter().filter(|it| !it.is_bound_onto_itself(&mounts) && !it.is_covered(&mounts));
    let mounted = Vec::from_iter(disks.map(|mount| mount.point.clone()));
    let real_dir = dir.canonicalize().context(|| format!("the folder {dir:?}"))?;
    missing_mount(&real_dir, &planned, &mounted).map_or(Ok(()), |point| {
        Err(Error::unavailable(format!(
            "{PLANNED} has a disk for {point:?} that isn't mounted, and that would hide the folder {dir:?}. Mount it, or \
             if it isn't to come, remove its line"
        )))
    })
}

fn missing_mount(dir: &Path, planned: &str, mounted: &[PathBuf]) -> Option<PathBuf> {
    // Only points that aren't mounted are resolved, since one whose server is gone would hang.
    let absent = mount_points(planned).filter(|point| point.is_absolute() && !mounted.contains(point));
    let resolved = absent.map(|point| point.canonicalize().unwrap_or(point));
    let point = resolved.filter(|point| point.parent().is_some() && dir.starts_with(point)).max()?;
    // A mount at or below the planned point gives the folder its disk, whatever becomes of that plan.
    (!mounted.iter().any(|it| it.starts_with(&point) && dir.starts_with(it))).then_some(point)
}

/// A table like [`PLANNED`] has the mount point as a line's second field, and any options as the fourth.
fn mount_points(table: &str) -> impl Iterator<Item = PathBuf> {
    table.lines().filter_map(|line| {
        let mut fields = line.split_whitespace();
        let (device, point, options) = (fields.next()?, fields.next()?, fields.nth(1).unwrap_or_default());
        let is_meant = !device.starts_with('#') && !options.split(',').any(|option| option == "noauto");
        is_meant.then(|| unescape(point))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_subvolume_with_the_name_of_its_mount_point_is_a_disk() {
        for (below, mount, is_no_disk) in [
            ("1 0 8:1 / /", "2 1 8:1 /home /home", true),
            ("1 0 8:1 / /", "2 1 8:2 /home /home", false),
            ("1 0 0:35 /root /", "2 1 0:35 /home /home", false),
        ] {
            let all = [below, mount].map(|line| Mount::parse(line).unwrap());
            assert_eq!(all[1].is_bound_onto_itself(&all), is_no_disk, "{mount} on {below}");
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
            assert_eq!(mount_of("/a/b/c".as_ref(), &all).unwrap().id, id, "{table:?}");
        }
    }

    #[test]
    fn only_a_disk_that_is_planned_above_the_folder_and_is_absent_is_missed() {
        let root = "/dev/a / ext4 rw 0 0\n";
        for (planned, mounted, missing) in [
            ("UUID=1 /no-such/my\\040disk/ xfs defaults,nofail 0 2", "", Some("/no-such/my disk")),
            (
                "UUID=1 /no-such/my\\040disk xfs defaults",
                "/dev/b /no-such xfs rw 0 0",
                Some("/no-such/my disk"),
            ),
            ("UUID=1 /no-such/my\\040disk xfs defaults", "/dev/b /no-such/my\\040disk xfs rw 0 0", None),
            ("UUID=1 /no-such xfs defaults", "/dev/b /no-such/my\\040disk xfs rw 0 0", None),
            ("UUID=1 /no-such/my xfs defaults", "", None),
            ("UUID=1 /no-such xfs user,noauto", "", None),
            ("#UUID=1 /no-such xfs defaults", "", None),
        ] {
            let found = missing_mount(
                "/no-such/my disk/node".as_ref(),
                &[root, planned].concat(),
                &Vec::from_iter(mount_points(&[root, mounted].concat())),
            );
            assert_eq!(found, missing.map(PathBuf::from), "{planned}");
        }
    }
}
