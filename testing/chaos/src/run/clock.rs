//! Wall clocks that jump, through libfaketime. Monotonic clocks stay real: a node sees one jump when it is paused.

use std::{
    ffi::OsString,
    fs,
    path::{Path, PathBuf},
};

use reshard_base::{Error, Result};
use reshard_kit::command;

use super::tool;

/// Each node reads its offset from a file beside its socket. The library also makes two files, which a node that
/// is killed would leave behind, so they are unlinked once it has them open.
const WRAPPER: &str = r#"(sleep 5; rm -f /dev/shm/faketime_shm_$$ /dev/shm/sem.faketime_sem_$$) >/dev/null 2>&1 &
export LD_PRELOAD="$0" FAKETIME_TIMESTAMP_FILE="$RESHARD_SOCKET.clock"
export FAKETIME_CACHE_DURATION=1 FAKETIME_DONT_FAKE_MONOTONIC=1 NO_FAKE_STAT=1
exec "$@""#;
const YEAR_S: i64 = 365 * 24 * 3600;

/// What to put in front of a node's command, once it is seen to move a clock. `folder` is for the trial.
pub fn wrapper(folder: &Path) -> Result<Vec<OsString>> {
    let folders =
        [format!("/usr/lib/{}-linux-gnu", std::env::consts::ARCH), "/usr/lib64".into(), "/usr/lib".into()];
    let mut libraries = folders.iter().map(|folder| Path::new(folder).join("faketime/libfaketimeMT.so.1"));
    let library = libraries.find(|path| path.exists());
    let library = library.ok_or_else(|| Error::unavailable("libfaketime is not installed"))?;
    let wrapper = vec!["sh".into(), "-c".into(), WRAPPER.into(), library.into()];

    let socket = folder.join("trial");
    set_offset(&socket, -30 * YEAR_S)?;
    let year = || ["date", "+%Y"].map(OsString::from);
    match tool(command(&wrapper)?.args(year()).env("RESHARD_SOCKET", socket))?
        == tool(&mut command(&year())?)?
    {
        true => Err(Error::unavailable("libfaketime doesn't move the clock")),
        false => Ok(wrapper),
    }
}

/// Sets the clock of the node with this socket. It notices within a second.
pub fn set_offset(socket: &Path, seconds: i64) -> Result<()> {
    let (draft, file): (PathBuf, PathBuf) = (socket.with_extension("draft"), socket.with_extension("clock"));
    fs::write(&draft, format!("{seconds:+}\n"))?;
    Ok(fs::rename(draft, file)?)
}

pub fn random_offset(random: &mut fastrand::Rng) -> i64 {
    random.choice([45, 3600, 10 * YEAR_S]).expect("not empty") * if random.bool() { 1 } else { -1 }
}
