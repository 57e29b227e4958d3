//! Folders that go away with this process, however it ends.

use std::{
    env, fs,
    os::unix::{fs::PermissionsExt, process::CommandExt},
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
};

use reshard_base::{Context, Result};

/// Waits until its input closes, gives the dying nodes a moment to stop writing, and removes the folder.
const JANITOR: &str = r#"read -r _; sleep 1; rm -rf -- "$0""#;

/// A new private folder.
#[derive(Debug)]
pub struct Scratch {
    path: PathBuf,
    /// A shell that removes the folder if this process is killed. Absent for a folder that is kept.
    janitor: Option<Child>,
}

impl Scratch {
    /// Makes a folder inside `parent`. Unless `keep` is set, it is removed again.
    pub fn new(parent: &Path, keep: bool) -> Result<Self> {
        let make = || {
            fs::create_dir_all(parent)?;
            let private = fs::Permissions::from_mode(0o700);
            tempfile::Builder::new()
                .prefix("reshard-")
                .permissions(private)
                .tempdir_in(parent.canonicalize()?)
        };
        let folder = make().context(|| format!("cannot make a folder in {parent:?}"))?;
        let mut janitor = Command::new("sh");
        janitor.args(["-c", JANITOR]).arg(folder.path()).process_group(0);
        janitor.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
        let janitor = (!keep).then(|| janitor.spawn()).transpose().context(|| "cannot run sh")?;
        Ok(Self { path: folder.keep(), janitor })
    }

    /// The folder.
    pub fn path(&self) -> &Path {
        &self.path
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        if let Some(janitor) = &mut self.janitor {
            let _ = fs::remove_dir_all(&self.path);
            let _ = janitor.kill();
            let _ = janitor.wait();
        }
    }
}

/// The temporary folder, unless it is in memory, where a sync would cost nothing, and `/var/tmp` is not.
pub fn default_parent() -> PathBuf {
    let choices = [env::temp_dir(), "/var/tmp".into()];
    choices.into_iter().find(|path| path.is_dir() && !is_in_memory(path)).unwrap_or_else(env::temp_dir)
}

/// Whether `path` is on a file system that lives in memory.
pub fn is_in_memory(path: &Path) -> bool {
    rustix::fs::statfs(path).is_ok_and(|stats| stats.f_type == libc::TMPFS_MAGIC)
}
