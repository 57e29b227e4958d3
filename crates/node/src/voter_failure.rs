//! What a node does when its voter can't write or open its log.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use reshard_base::{Error, ErrorCode, ErrorKind, Result, timing::RAFT_LEASE};
use reshard_raft::{LogState, VoterConfig};
use tokio::{
    runtime::Handle,
    task::spawn_blocking,
    time::{Instant, sleep},
};

use crate::{
    Ending,
    catalog::CurrentVoter,
    folder::{Folder, LogFiles},
    heartbeat::Pulse,
};

/// The free space at which a voter is tried again: several times what opening its log takes.
const ROOM_BYTES: u64 = 4 << 20;
const LOOK_EVERY: Duration = Duration::from_secs(2);
/// Free space says nothing of a quota, or of what the next write needs. So the pause doubles after each try that fails.
const LONGEST_PAUSE: Duration = Duration::from_secs(16);

/// Opens the log again whenever it has lacked room, and resolves with any other failure. The rest of the node runs on,
/// since a restart would lose the copies that are only in its memory.
pub(crate) async fn keep_open(voter: &Arc<CurrentVoter>, config: VoterConfig, lane: &Handle) -> Error {
    let (mut pause, log) = (LOOK_EVERY, Arc::new(LogFiles::in_folder(&config.dir)));
    loop {
        let opened = Instant::now();
        let error = voter.get().failed().await;
        if error.kind != ErrorKind::Full {
            return error;
        }
        tracing::error!("{error}; the node runs on without its voter, which returns once there is room");
        if opened.elapsed() > LONGEST_PAUSE {
            pause = LOOK_EVERY;
        }
        loop {
            sleep(pause).await;
            let (dir, log) = (config.dir.clone(), log.clone());
            // A folder that has been replaced makes the node start again, and must get no new log before that.
            let can_open = spawn_blocking(move || has_room(&dir) && log.are_in_place());
            if !can_open.await.expect("looking doesn't panic") {
                continue;
            }
            pause = LONGEST_PAUSE.min(2 * pause);
            match lane.spawn(voter.clone().reopen(config.clone())).await.expect("opening doesn't panic") {
                Ok(()) => break,
                Err(error) if error.kind == ErrorKind::Full => tracing::debug!("{error}"),
                Err(error) => return error,
            }
        }
        tracing::warn!("the disk has room, so the voter starts again");
    }
}

/// Gives `None` if the disk keeps a log from opening, so that the rest of the node starts without its voter.
pub(crate) fn unless_the_disk_refuses<T>(folder: &Folder, opened: Result<T>) -> Result<Option<T>> {
    match opened {
        Err(error) if is_the_disks(&error) && folder.has_log() => {
            tracing::error!("{error}; the node runs without its voter, and starts again once the log opens");
            Ok(None)
        }
        opened => opened.map(Some),
    }
}

/// Resolves once the disk no longer keeps a log in `dir` from opening. Only a new start can then give the node its voter.
pub(crate) async fn await_the_disk(dir: PathBuf, pulse: Arc<Pulse>) {
    let (mut pause, began) = (LOOK_EVERY, Instant::now());
    loop {
        sleep(pause).await;
        // A leader that needed this voter goes on answering for a while.
        let (dir, is_spare) = (dir.clone(), began.elapsed() > RAFT_LEASE && pulse.reaches_leader());
        let is_refused = move || match reshard_raft::inspect(&dir) {
            // The next start must set it aside, and make a new one.
            Ok(LogState::Damaged(_)) => !has_room(&dir) || refuses_a_folder(&dir),
            // A leader that answers without this voter has all that its log has.
            Err(error) if is_the_disks(&error) && is_spare && is_alone_unreadable(&dir) => {
                let tell = |place: &PathBuf| {
                    let place = reshard_net::shown(place);
                    tracing::warn!(
                        "{error}. It is set aside in {place:?}, and the other voters will send theirs"
                    );
                };
                reshard_raft::set_aside(&dir).inspect(tell).is_err()
            }
            inspected => inspected.is_err_and(|error| is_the_disks(&error)),
        };
        if !spawn_blocking(is_refused).await.expect("looking doesn't panic") {
            return tracing::warn!("the disk is well again, so the node starts again with its voter");
        }
        pause = LONGEST_PAUSE.min(2 * pause);
    }
}

/// A thin disk whose pool is full gives either error.
fn is_the_disks(error: &Error) -> bool {
    error.kind == ErrorKind::Full || error.code == ErrorCode::IoError
}

/// Whether a file of the log can't be read although its disk takes a new one. That lasts, as with a bad sector, or with
/// pages that the kernel has dropped after a failed sync.
fn is_alone_unreadable(dir: &Path) -> bool {
    let is_unreadable = |path: &PathBuf| {
        let read = File::open(path).and_then(|mut file| io::copy(&mut file, &mut io::sink()));
        read.is_err_and(|error| is_the_disks(&error.into()))
    };
    reshard_raft::log_files(dir).iter().any(is_unreadable) && takes_a_file(dir)
}

fn takes_a_file(dir: &Path) -> bool {
    let trial = dir.join("log.trial");
    let read_back = File::create(&trial).and_then(|mut file| {
        file.write_all(&vec![1; ROOM_BYTES as usize])?;
        file.sync_all()?;
        rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?;
        fs::read(&trial)
    });
    _ = fs::remove_file(&trial);
    read_back.is_ok()
}

/// Free space says nothing of inodes or a quota.
fn refuses_a_folder(dir: &Path) -> bool {
    let trial = dir.join("trial");
    let made = fs::create_dir(&trial);
    _ = fs::remove_dir(&trial);
    made.is_err_and(|error| is_the_disks(&error.into()))
}

fn has_room(dir: &Path) -> bool {
    rustix::fs::statvfs(dir).is_ok_and(|disk| disk.f_bavail.saturating_mul(disk.f_frsize) >= ROOM_BYTES)
}

/// The next start sets a damaged log aside. Any other failure would only happen again.
pub(crate) fn restart_if_damaged(folder: &Folder, error: Error) -> Result<Ending> {
    if !matches!(reshard_raft::inspect(&folder.catalog()), Ok(LogState::Damaged(_))) {
        return Err(error);
    }
    tracing::error!("{error}, so the node starts again");
    Ok(Ending::NeedsRestart)
}
