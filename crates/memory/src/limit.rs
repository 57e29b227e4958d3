//! How much memory this process may have.

use std::{fs, path::Path};

/// The most memory that this process can have: the lesser of the RAM and its cgroups' limits.
pub fn memory_limit() -> u64 {
    let system = rustix::system::sysinfo();
    let ram = system.totalram as u64 * u64::from(system.mem_unit);
    let membership = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    cgroup_limit(&membership, Path::new("/sys/fs/cgroup")).map_or(ram, |limit| limit.min(ram))
}

/// The lowest limit on the way from the process's cgroup to the root. A container may see only the root.
fn cgroup_limit(membership: &str, mount: &Path) -> Option<u64> {
    let limit_of_line = |line: &str| {
        let (controllers, group) = line.split_once(':')?.1.split_once(':')?;
        let (root, file) = match controllers {
            "" => (mount.to_path_buf(), "memory.max"),
            _ if controllers.split(',').any(|name| name == "memory") => {
                (mount.join("memory"), "memory.limit_in_bytes")
            }
            _ => return None,
        };
        let limit_of =
            |group: &Path| fs::read_to_string(root.join(group).join(file)).ok()?.trim().parse().ok();
        Path::new(group.trim_start_matches('/')).ancestors().filter_map(limit_of).min()
    };
    membership.lines().filter_map(limit_of_line).min()
}

#[cfg(test)]
mod tests {
    use super::*;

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
