//! How much memory this process may have, and how much of that is free.

use std::{
    fs,
    path::{Path, PathBuf},
};

const CGROUPS: &str = "/sys/fs/cgroup";

/// A cgroup that limits this process's memory.
struct Cgroup {
    folder: PathBuf,
    limit: u64,
}

impl Cgroup {
    /// The limit, less the memory that can't be dropped: anonymous and shared pages, by either version's names.
    fn available(&self) -> u64 {
        let stat = fs::read_to_string(self.folder.join("memory.stat")).unwrap_or_default();
        let either = |names: [&str; 2]| names.into_iter().find_map(|name| field(&stat, name)).unwrap_or(0);
        self.limit.saturating_sub(either(["total_rss", "anon"]) + either(["total_shmem", "shmem"]))
    }
}

/// The most memory that this process can have: the lesser of the RAM and its cgroups' limits.
pub fn memory_limit() -> u64 {
    own_cgroups().iter().map(|cgroup| cgroup.limit).fold(ram(), u64::min)
}

/// How much more memory this process could take now, if the kernel dropped its caches.
pub fn memory_available() -> u64 {
    let meminfo = fs::read_to_string("/proc/meminfo").unwrap_or_default();
    let machine = field(&meminfo, "MemAvailable:").map_or_else(ram, |kib| kib << 10);
    own_cgroups().iter().map(Cgroup::available).fold(machine, u64::min)
}

fn ram() -> u64 {
    let system = rustix::system::sysinfo();
    system.totalram as u64 * u64::from(system.mem_unit)
}

/// The number after the word `name` at the start of a line.
fn field(text: &str, name: &str) -> Option<u64> {
    let mut lines = text.lines().map(str::split_whitespace);
    lines.find_map(|mut words| (words.next()? == name).then(|| words.next()?.parse().ok())?)
}

fn own_cgroups() -> Vec<Cgroup> {
    cgroups(&fs::read_to_string("/proc/self/cgroup").unwrap_or_default(), Path::new(CGROUPS))
}

/// Those with a limit on the way from the process's cgroup to the root. A container may see only the root.
fn cgroups(membership: &str, mount: &Path) -> Vec<Cgroup> {
    let cgroups_of_line = |line: &str| {
        let (controllers, group) = line.split_once(':')?.1.split_once(':')?;
        let (root, file) = match controllers {
            "" => (mount.to_path_buf(), "memory.max"),
            _ if controllers.split(',').any(|name| name == "memory") => {
                (mount.join("memory"), "memory.limit_in_bytes")
            }
            _ => return None,
        };
        let limited = |group: &Path| {
            let folder = root.join(group);
            Some(Cgroup { limit: fs::read_to_string(folder.join(file)).ok()?.trim().parse().ok()?, folder })
        };
        Some(Vec::from_iter(Path::new(group.trim_start_matches('/')).ancestors().filter_map(limited)))
    };
    membership.lines().filter_map(cgroups_of_line).flatten().collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn cgroup_limit(membership: &str, mount: &Path) -> Option<u64> {
        cgroups(membership, mount).iter().map(|cgroup| cgroup.limit).min()
    }

    #[test]
    fn a_cgroups_file_cache_counts_as_free() {
        let folder = tempfile::tempdir().unwrap();
        let cgroup = Cgroup { folder: folder.path().into(), limit: 1000 };
        for stat in ["anon 300\nfile 650\nshmem 50\n", "rss 1\nshmem 1\ntotal_rss 300\ntotal_shmem 50\n"] {
            fs::write(folder.path().join("memory.stat"), stat).unwrap();
            assert_eq!(cgroup.available(), 650);
        }
    }

    #[test]
    fn the_lowest_cgroup_limit_applies() {
        let mount = tempfile::tempdir().unwrap();
        for (file, limit) in [
            ("job/memory.max", "1000\n"),
            ("job/step/memory.max", "max\n"),
            ("job/step/task/memory.max", "3000\n"),
            ("memory/memory.limit_in_bytes", "2000\n"),
        ] {
            let path = mount.path().join(file);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, limit).unwrap();
        }
        assert_eq!(cgroup_limit("0::/job/step/task\n", mount.path()), Some(1000));
        assert_eq!(cgroup_limit("5:cpu:/job\n4:blkio,memory:/hidden/from/us\n", mount.path()), Some(2000));
        assert_eq!(cgroup_limit("0::/\n", mount.path()), None);
    }
}
