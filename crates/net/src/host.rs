//! Facts about this host and this process.

use std::{
    env, fs, io,
    os::unix::fs::{DirBuilderExt, MetadataExt},
    path::{Path, PathBuf},
    sync::LazyLock,
};

use reshard_base::{Context, Error, Result, random_u64};
use rustix::{
    fs::{MemfdFlags, fstatvfs, memfd_create},
    io::Errno,
    process::{Resource, Rlimit, geteuid, getpriority_process, getrlimit, setpriority_process, setrlimit},
    system::uname,
    time::{ClockId, clock_gettime},
};

use crate::Url;

const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";

/// This user's private folder for sockets: `$RESHARD_RUNTIME_DIR`, else `/tmp/reshard-UID`. It is created.
///
/// `$XDG_RUNTIME_DIR` and `$TMPDIR` are passed over, because a service and a batch job see different ones.
pub fn runtime_dir() -> Result<PathBuf> {
    let chosen = env::var_os("RESHARD_RUNTIME_DIR").filter(|path| !path.is_empty());
    let path = chosen.map_or_else(|| format!("/tmp/reshard-{}", geteuid().as_raw()).into(), PathBuf::from);
    make_private_dir(&path).context(|| {
        format!("cannot use {path:?} as the runtime folder, which RESHARD_RUNTIME_DIR can move")
    })?;
    Ok(path)
}

/// Makes a folder that only this user can enter, or checks that it is one.
pub fn make_private_dir(path: &Path) -> Result<()> {
    fs::DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    let folder = fs::symlink_metadata(path)?;
    if !folder.is_dir() || folder.uid() != geteuid().as_raw() || folder.mode() & 0o077 != 0 {
        return Err(Error::denied("it must be this user's own folder, with mode 700"));
    }
    Ok(())
}

/// Where this host's node listens for clients of the URL's cluster.
pub fn default_socket(url: &Url) -> Result<PathBuf> {
    Ok(runtime_dir()?.join(format!("{:016x}.sock", url.cluster_id())))
}

/// What people call this machine or container.
pub fn host_name() -> String {
    uname().nodename().to_string_lossy().into_owned()
}

/// A name for the running kernel. All its containers share it, and no two machines do, even if one image made both.
///
/// LXC and systemd-nspawn show each container a boot id of its own, so that serves only before Linux 6.1.
pub fn default_host_id() -> Result<String> {
    if let Some(id) = kernel_id()? {
        return Ok(format!("{id:016x}"));
    }
    match fs::read_to_string(BOOT_ID) {
        Ok(id) => Ok(id.trim().into()),
        // Some releases of gVisor have none. Nothing then shows that another process has the same kernel.
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            static DRAWN: LazyLock<u64> = LazyLock::new(random_u64);
            Ok(format!("{}-{:016x}", host_name(), *DRAWN))
        }
        Err(error) => Err(unidentified(error, "cannot read the kernel's boot id")),
    }
}

/// Clients ask too, and have no `--host-id`. It would not help a process that has run out of descriptors either.
fn unidentified(error: io::Error, what: &str) -> Error {
    let advice = match Errno::from_io_error(&error) {
        Some(Errno::MFILE | Errno::NFILE) => "raise the limit on open files (`ulimit -n`)",
        _ => "a node can be given --host-id",
    };
    let error = Error::from(error);
    Error { message: format!("{what}: {}; {advice}", error.message), ..error }
}

/// Whether [`default_host_id`] is the machine's. A boot id isn't, since a container or a sandbox may have its own.
pub fn knows_its_machine() -> Result<bool> {
    Ok(kernel_id()?.is_some())
}

/// The random id that Linux gives at boot to the one file system that holds every memfd. No namespace has its own, and
/// reading it takes no privilege.
fn kernel_id() -> Result<Option<u64>> {
    if !draws_early_ids_at_random(&uname().release().to_string_lossy()) {
        return Ok(None);
    }
    let system = memfd_create("reshard-host", MemfdFlags::CLOEXEC).and_then(fstatvfs);
    let id = system.map_err(|error| unidentified(error.into(), "cannot identify this machine"))?.f_fsid;
    Ok((id != 0).then_some(id))
}

/// Kernels from 5.13 on have that id, but the older ones draw it before their generator has any seed of the machine's
/// own, so that machines which boot alike get the same few. The boot id is drawn much later, when it is first read.
fn draws_early_ids_at_random(release: &str) -> bool {
    let mut numbers = release.split(|it: char| !it.is_ascii_digit()).map(|number| number.parse::<u32>().ok());
    numbers.next().flatten().zip(numbers.next().flatten()).is_some_and(|version| version >= (6, 1))
}

/// Whether the file system says that its own record of a file is damaged, as ext4 and XFS do.
pub fn is_damaged_metadata(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::BADMSG | Errno::UCLEAN))
}

/// Raises the limit on open files as far as this process may.
pub fn raise_file_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
}

/// The processor time that this thread has had.
pub fn thread_cpu_time() -> std::time::Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("it isn't negative")
}

/// This thread's niceness, which the threads that it starts inherit.
pub fn thread_niceness() -> i32 {
    getpriority_process(None).expect("a thread may ask for its own")
}

/// Sets that, as far as its range goes. Only a privileged process may lower it, and for any other this then does nothing.
pub fn try_thread_niceness(niceness: i32) {
    _ = setpriority_process(None, niceness);
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::{PermissionsExt, symlink};

    use super::*;

    #[test]
    fn only_kernels_that_seed_their_generator_early_are_named_by_their_memfds() {
        for release in
            ["4.18.0-553.el8", "5.13.0", "5.15.0-105-generic", "5.15.167+", "6.0.9", "6", "", "v6.8"]
        {
            assert!(!draws_early_ids_at_random(release), "{release}");
        }
        for release in ["6.1.0-18-amd64", "6.12-rc1", "7.0.0", "10.2.3"] {
            assert!(draws_early_ids_at_random(release), "{release}");
        }
    }

    #[test]
    fn a_lack_of_descriptors_is_not_blamed_on_the_host_id() {
        let advice = |errno: Errno| unidentified(errno.into(), "cannot").message;
        assert!(advice(Errno::MFILE).contains("ulimit -n") && !advice(Errno::MFILE).contains("--host-id"));
        assert!(advice(Errno::NOSYS).contains("--host-id"));
    }

    #[test]
    fn a_runtime_folder_that_others_could_reach_is_refused() {
        let parent = tempfile::tempdir().unwrap();
        let (folder, link) = (parent.path().join("run"), parent.path().join("link"));
        make_private_dir(&folder).unwrap();
        symlink(&folder, &link).unwrap();
        assert!(make_private_dir(&link).is_err());
        fs::set_permissions(&folder, fs::Permissions::from_mode(0o755)).unwrap();
        assert!(make_private_dir(&folder).is_err());
    }
}
