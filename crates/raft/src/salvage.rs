//! Looking at a stopped voter's log, and getting a damaged one out of its way.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{self, ErrorKind},
    path::{Path, PathBuf},
    time::SystemTime,
};

use reshard_base::{Context, Error, NodeId, Result};

use crate::{
    disk::Records,
    file::{DATABASE, Failure, Files, WATERMARK},
    origin,
    progress::{self, Progress},
    storage::{Contents, author},
    tail,
    types::Id,
};

/// What a voter's folder holds.
#[derive(Debug)]
pub enum LogState {
    /// No log has been started there.
    Absent,
    /// The log's bytes are wrong, so no later attempt can open it.
    Damaged(Error),
    /// The log passes every check.
    Sound(LogSummary),
}

/// What a sound log says about its voter and its group.
#[derive(Debug)]
pub struct LogSummary {
    /// Whether a majority was forced on it, and its voter has yet to lead. Its end then says nothing of its commits.
    pub is_newly_forced: bool,
    /// The voter that wrote it. Unknown until a voter first runs on it.
    pub author: Option<NodeId>,
    /// The term and index of its last entry. Of two logs, the one with the greater end is the newer.
    pub end: Option<(u64, u64)>,
    /// How many of its entries it knows to be committed. A force has its doubts about the rest.
    pub certain: u64,
    /// The voters, by address.
    pub seats: BTreeMap<String, NodeId>,
    /// Whether the folder is a copy of the voter's, and has not caught up with a leader since.
    is_copy: bool,
}

impl LogSummary {
    /// Fails if so many of this log's voters have copies among `logs` that they would wait for an operator.
    pub fn check_originals(&self, logs: &[&Self]) -> Result<()> {
        let is_copy = |id: &&NodeId| logs.iter().any(|log| log.is_copy && log.author == Some(**id));
        match self.seats.values().filter(is_copy).count() > self.seats.len() / 2 {
            true => {
                Err(Error::conflict(format!("the voters' folders are copies. {}", origin::ADVICE_ON_COPIES)))
            }
            false => Ok(()),
        }
    }
}

/// The log of the stopped voter `id`, with all that its folder knows about it.
pub(crate) fn stopped_contents(dir: &Path, files: &Files, records: Records, id: Id) -> Result<Contents> {
    let mut contents = Contents::load(records, id)?;
    if let Some(progress) = Progress::read(dir).filter(|read| read.line == contents.standing.lineage.tip()) {
        contents.note_committed(progress.committed);
    }
    contents.is_copy = files.is_copy && contents.vote.is_some();
    Ok(contents)
}

/// Checks the log in `dir`. An error says nothing about the log itself: the system kept it from being opened, or
/// it has another format.
pub fn inspect(dir: &Path) -> Result<LogState> {
    let exists = |name| dir.join(name).try_exists().map_err(Failure::from);
    let summarise = || {
        if !exists(DATABASE)? && !exists(WATERMARK)? {
            return Ok(LogState::Absent);
        }
        let (files, records) = Files::load(dir)?;
        let author = author(&records).map_err(Failure::Damage)?;
        let id = author.unwrap_or_default();
        let contents = stopped_contents(dir, &files, records, id).map_err(Failure::Damage)?;
        let membership = contents.membership();
        let seat = |id| Some((membership.get_node(&id)?.clone(), NodeId(id)));
        Ok(LogState::Sound(LogSummary {
            author: author.map(NodeId),
            end: contents.last_log_id().map(|end| (end.leader_id.term, end.index)),
            seats: membership.voter_ids().filter_map(seat).collect(),
            certain: contents.certain_count(id),
            is_copy: contents.is_copy,
            is_newly_forced: contents.standing.lineage.is_newly_forced(),
        }))
    };
    match summarise() {
        Ok(state) => Ok(state),
        Err(failure @ Failure::Damage(_)) => Ok(LogState::Damaged(failure.in_opening(dir))),
        Err(failure) => Err(failure.in_opening(dir)),
    }
}

/// Moves a stopped voter's log to a new folder, which it returns. Nothing is deleted.
///
/// The voter then starts as one whose disk was rolled back to nothing, and recovers from the others.
pub fn set_aside(dir: &Path) -> Result<PathBuf> {
    let unix_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis();
    let name = format!("set-aside-{unix_ms}");
    let (inside, beside) = (dir.join(&name), dir.with_extension(&name));
    // The files move first, since `dir` may be a mount point. One with a bad inode moves only with its folder.
    let moved = match move_files(dir, &inside) {
        Ok(()) => Ok(inside),
        // The folder would take its label along, and a full disk has no room for a new one.
        Err(error) if matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded) => Err(error),
        Err(error) => fs::rename(dir, &beside).map(|()| beside).map_err(|_| error),
    };
    moved.context(|| format!("cannot set the Raft log in {dir:?} aside"))
}

fn move_files(dir: &Path, to: &Path) -> io::Result<()> {
    fs::create_dir(to)?;
    // After a crash part way, the mark alone is a damaged log, which is set aside in its turn.
    for name in [origin::FILE, DATABASE, tail::FILE, progress::FILE, WATERMARK] {
        match fs::rename(dir.join(name), to.join(name)) {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            moved => moved?,
        }
    }
    File::open(to)?.sync_all()?;
    File::open(dir)?.sync_all()
}

/// The files that a running voter in `dir` writes its log to.
pub fn log_files(dir: &Path) -> [PathBuf; 2] {
    [DATABASE, tail::FILE].map(|name| dir.join(name))
}
