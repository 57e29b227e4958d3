//! A node's folder: its identity, and a lock so that only one process uses it.

mod check;
mod extents;
mod format;
mod label;
mod locks;
mod moving;
mod record;
#[cfg(test)]
mod tests;
mod watch;

use std::{
    collections::BTreeSet,
    io,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};

use base64::{Engine, prelude::BASE64_STANDARD};
use check::{Checked, Place, check};
pub(crate) use check::{Roles, check_stands_alone};
pub use format::{Formatted, Order, Source, format};
pub(crate) use format::{adopt, relabel, relabel_late_extents};
use label::{Label, Part};
pub use moving::{FolderId, retire, undo_retirement};
use parking_lot::Mutex;
use record::{FORMAT, Found, Record, is_garbled};
use reshard_base::{Context, Error, NodeId, Result, random_u64};
use reshard_net::{FolderLock, OpenDir, create_dir, shown};
use reshard_raft::{Birth, LogState, LogSummary};
use reshard_wire::change::Warrants;
pub(crate) use watch::LogFiles;

/// A node that has just been killed keeps its lock until its last thread has exited.
const LOCK_WAIT: Duration = Duration::from_secs(2);
const LOCK_POLL: Duration = Duration::from_millis(20);

pub(crate) struct Folder {
    pub id: NodeId,
    own: Place,
    /// The extents and the catalog, as far as the node uses them.
    inner: Vec<Place>,
    /// Its own label as it is now, if it runs as a store or a voter.
    label: Mutex<Option<Label>>,
    record: Mutex<Record>,
    /// The log as it was found. Only a voter minds an error.
    log: Result<LogState>,
    _lock: FolderLock,
    _inner_locks: Vec<locks::Lock>,
}

impl Folder {
    /// Locks all parts of a folder and reads it, whatever its labels say, and leaves its record as it is until [`Self::save`].
    pub fn open(dir: &Path) -> Result<Self> {
        Self::open_parts(dir, &Part::INNER)
    }

    fn open_parts(dir: &Path, parts: &[Part]) -> Result<Self> {
        create_dir(dir).context(|| format!("cannot create the folder {dir:?}"))?;
        crate::level::check(dir)?;
        let own =
            Place::open(dir, Part::Folder)?.ok_or_else(|| Error::not_found(format!("{dir:?} is gone")))?;
        let lock = lock(&own.dir, FolderLock::try_take)?;
        Self::read(own, Place::open_all(dir, parts)?, lock)
    }

    /// Opens the folder for a node with these roles. The inner error says what the node must wait for.
    pub fn open_as(dir: &Path, cluster: u64, roles: Roles) -> Result<Result<Self>> {
        crate::level::check(dir)?;
        adopt(dir, cluster)?;
        if !roles.voter && !roles.store {
            return Self::open_parts(dir, &[Part::Catalog])?.join(cluster).map(Ok);
        }
        // `reshard format` needs the lock while this waits, and may change the labels until it is taken.
        let lock = match check(dir, cluster, roles)? {
            Ok(first) => (lock(&first.folder.dir, FolderLock::try_take)?, first.folder),
            Err(obstacle) => return Ok(Err(obstacle)),
        };
        let (Checked { folder: own, inner }, lock) = match check(dir, cluster, roles)? {
            Ok(second) if second.folder.dir.is_at(&lock.1.dir.path())? => (second, lock.0),
            Ok(_) => return Ok(Err(Error::conflict(format!("{dir:?} has just been replaced")))),
            Err(obstacle) => return Ok(Err(obstacle)),
        };
        let mut folder = Self::read(own, inner, lock)?;
        folder.inner.iter().for_each(Place::make_private);
        if std::fs::File::open(folder.path()).and_then(|it| Birth::of(&it)).is_ok_and(|it| !it.is_known()) {
            tracing::warn!(
                "the file system of {dir:?} gives no times of birth, so a copy of this folder passes for the original. \
                 Take backups only as docs/operations/backups.md says, which marks them"
            );
        }
        folder.record.get_mut().cluster = Some(cluster);
        *folder.label.get_mut() = folder.own.label().cloned();
        folder.place(Part::Extents).map_or(Ok(()), |place| extents::check_cluster(&place.dir, cluster))?;
        if folder.place(Part::Catalog).is_some_and(|log| reshard_raft::is_original(&log.dir.path())) {
            folder.change_label(|label| label.has_restored_log = false)?;
        }
        // A crash may have come before the label was written, and those files may be last copies by now.
        if folder.is_on_trial()
            && folder.place(Part::Extents).map(Place::has_files).transpose()? == Some(true)
        {
            folder.end_trial()?;
        }
        Ok(Ok(folder))
    }

    /// A folder without a label is a stager's, and gets a new id if it has no record.
    fn read(own: Place, inner: Vec<Place>, lock: FolderLock) -> Result<Self> {
        let _inner_locks = locks::take(&own, &inner)?;
        let mut record = match Record::read(&own.dir.path())? {
            Found::Sound(record) => *record,
            _ => Record::new(NodeId(random_u64())),
        };
        record.id = own.label().map_or(record.id, |label| label.node);
        let catalog = inner.iter().find(|place| place.part == Part::Catalog);
        let log = catalog.map_or(Ok(LogState::Absent), |catalog| inspect(catalog, own.label()));
        // Raised before anything is written in this format, so that an earlier release refuses the folder. Its
        // older contents stay as they are, since this release reads them.
        record.format = FORMAT;
        let (id, label, record) = (record.id, Mutex::default(), record.into());
        Ok(Self { id, own, inner, label, record, log, _lock: lock, _inner_locks })
    }

    fn place(&self, part: Part) -> Option<&Place> {
        self.inner.iter().find(|place| place.part == part)
    }

    /// Leads to the folder that was opened, whatever has its name by now.
    pub fn path(&self) -> PathBuf {
        self.own.dir.path()
    }

    /// The same for a voter's log.
    pub fn catalog(&self) -> PathBuf {
        self.place(Part::Catalog).map_or_else(|| Part::Catalog.place(&self.path()), |it| it.dir.path())
    }

    pub fn spill(&self) -> PathBuf {
        self.own.dir.name().join("spill")
    }

    /// The folder of the extents, if the node is a store.
    pub fn extents(&self) -> io::Result<Option<OpenDir>> {
        self.place(Part::Extents).map(|place| place.dir.try_clone()).transpose()
    }

    /// What the names of its extent files start with, once it has joined a cluster.
    pub fn extent_prefix(&self) -> Option<String> {
        self.record.lock().cluster.map(extents::prefix_of)
    }

    /// The cluster that its label names.
    pub fn labelled_cluster(&self) -> Option<u64> {
        self.own.label().map(|label| label.cluster)
    }

    /// The cluster that it last ran in. A stager's folder and one of release 0.4 have no label.
    pub fn recorded_cluster(&self) -> Option<u64> {
        self.record.lock().cluster
    }

    /// Whether a voter has begun a log here.
    pub fn has_log(&self) -> bool {
        !matches!(self.log, Ok(LogState::Absent))
    }

    /// The log as it was found, if it was sound.
    pub fn into_log(self) -> Option<LogSummary> {
        match self.log {
            Ok(LogState::Sound(log)) => Some(log),
            _ => None,
        }
    }

    /// Begins the log that founds a cluster. It may be in a folder that an interrupted `init` has labelled for another.
    pub fn found(self) -> Result<()> {
        let name = self.own.dir.name();
        if self.record.lock().cluster.is_some() || !lacks_extents(name)? {
            return Err(Error::conflict(format!("{name:?} already belongs to a node of another cluster")));
        }
        reshard_raft::found(&self.catalog())?;
        for part in [Part::Folder, Part::Extents, Part::Catalog] {
            Place::open(name, part)?.map_or(Ok(()), |place| Label::remove(&place.dir, part))?;
        }
        Ok(())
    }

    /// Ties a stager's folder to a cluster. It may be a store's again later.
    fn join(mut self, cluster: u64) -> Result<Self> {
        self.own.check_cluster(cluster)?;
        if self.recorded_cluster().is_some_and(|own| own != cluster && !is_garbled(own, cluster)) {
            let name = self.own.dir.name();
            if self.has_log() || !lacks_extents(name)? {
                return Err(foreign(name));
            }
            // A stager keeps nothing, so it follows its URL, as after a restore.
            crate::seen::forget_all(&self.path()).context(|| format!("cannot write in {name:?}"))?;
            *self.record.get_mut() = Record::new(self.id);
        }
        self.record.get_mut().cluster = Some(cluster);
        self.inner.clear();
        self._inner_locks.clear();
        Ok(self)
    }

    /// Whether its store may replace one with last copies, for all that is known.
    pub fn is_on_trial(&self) -> bool {
        self.place(Part::Extents).is_some() && self.label.lock().as_ref().is_some_and(|it| it.is_on_trial)
    }

    /// Notes that a leader has accepted its store, without waiting for the disk.
    pub fn end_trial_soon(self: Arc<Self>) {
        tokio::task::spawn_blocking(move || self.end_trial().inspect_err(|error| tracing::warn!("{error}")));
    }

    fn end_trial(&self) -> Result<()> {
        self.change_label(|label| label.is_on_trial = false)
    }

    /// Carries out an order for a node that runs, and so is a member already.
    pub fn obey(&self, order: &Order) -> Result<Formatted> {
        let name = self.own.dir.name();
        if self.label.lock().is_none() {
            return Err(Error::invalid(format!("the node in {name:?} only stages, and needs no formatting")));
        }
        if order.voter_id.is_some_and(|id| id != self.id) {
            let id = self.id;
            return Err(Error::conflict(format!(
                "the node in {name:?} runs as {id}; stop it, and use --dir"
            )));
        }
        let has_changed = order.lose_data && self.is_on_trial();
        has_changed.then(|| self.end_trial()).transpose()?;
        Ok(Formatted { id: self.id, has_changed })
    }

    /// A disk that hangs doesn't keep the label locked, since heartbeats read it.
    fn change_label(&self, change: impl FnOnce(&mut Label)) -> Result<()> {
        let _one_writer = self.record.lock();
        let Some(old) = self.label.lock().clone() else { return Ok(()) };
        let mut new = old.clone();
        change(&mut new);
        *self.label.lock() = Some(new.clone());
        if new == old { Ok(()) } else { new.write(&self.own.dir, Part::Folder) }
    }

    /// Leaves a log that the voter can start from, or none. `is_alone` says that it knows of no other voter.
    pub fn prepare_log(&mut self, is_alone: bool) -> Result<()> {
        let name = shown(&self.catalog());
        match (self.log.as_ref().map_err(Error::clone)?, self.id) {
            (LogState::Sound(LogSummary { author: Some(owner), end: None, .. }), id) if *owner != id => {
                self.set_log_aside("the Raft log is empty, and another voter's".into())
            }
            (LogState::Sound(LogSummary { author: Some(owner), .. }), id) if *owner != id => {
                Err(Error::invalid(format!("the Raft log in {name:?} belongs to voter {owner}, not to {id}")))
            }
            (LogState::Damaged(error), _) if is_alone => Err(Error::invalid(format!(
                "{error}, and this voter knows of no other to get it from. If there are others, add their addresses to \
                 its URL. If not, restore {name:?} from a backup and keep the rest of the folder"
            ))),
            (LogState::Damaged(error), _) => self.set_log_aside(error.message.clone()),
            (LogState::Sound(_) | LogState::Absent, _) => Ok(()),
        }
    }

    /// A file with a bad inode moves only with its folder, whose label then goes on a new one.
    fn set_log_aside(&mut self, reason: String) -> Result<()> {
        let catalog = self.inner.iter_mut().find(|it| it.part == Part::Catalog).expect("a voter has one");
        let (name, label) = (catalog.dir.name().to_owned(), catalog.label().expect("it was checked").clone());
        if !catalog.dir.is_at(&name)? {
            return Err(Error::unavailable(format!("{name:?} has just been replaced")));
        }
        let place = reshard_raft::set_aside(&name)?;
        if !place.starts_with(&name) {
            catalog.dir = create_dir(&name).and_then(|()| OpenDir::open(&name))?;
            catalog.write(label)?;
        }
        tracing::warn!("{reason}. It is set aside in {place:?}, and the other voters will send theirs");
        Ok(())
    }

    pub fn revoked(&self) -> BTreeSet<u64> {
        self.record.lock().revoked.clone()
    }

    /// A damaged one is left out. Other nodes have it too.
    pub fn warrants(&self) -> Warrants {
        let read = |(id, warrant): (&String, &String)| {
            Some((u64::from_str_radix(id, 16).ok()?, BASE64_STANDARD.decode(warrant).ok()?.into()))
        };
        self.record.lock().warrants.iter().filter_map(read).collect()
    }

    /// Adds to the revocations, until [`Self::save`] only in memory.
    pub fn revoke(&self, credentials: &BTreeSet<u64>, warrants: &Warrants) {
        let mut record = self.record.lock();
        record.revoked.extend(credentials);
        record
            .warrants
            .extend(warrants.iter().map(|(id, it)| (format!("{id:016x}"), BASE64_STANDARD.encode(it))));
    }

    pub fn save(&self) -> Result<()> {
        self.record.lock().save(&self.path())
    }
}

/// The labels tell a copy too, so a log that lacks its own mark never passes for an original by that.
fn inspect(catalog: &Place, folder: Option<&Label>) -> Result<LogState> {
    let path = catalog.dir.path();
    let is_copy = catalog.found.as_ref().is_some_and(|found| found.is_copy)
        || folder.is_some_and(|label| label.has_restored_log && !reshard_raft::is_original(&path));
    if is_copy && catalog.has_files()? && !reshard_raft::was_copied(&path) {
        reshard_raft::disown(&path).context(|| format!("cannot write in {:?}", catalog.dir.name()))?;
    }
    reshard_raft::inspect(&path)
}

fn foreign(dir: &Path) -> Error {
    Error::invalid(format!("the folder {dir:?} belongs to another cluster than this URL"))
}

/// Why a store or a voter with this folder would wait.
pub(crate) fn obstacle(dir: &Path, cluster: u64, roles: Roles) -> Result<Option<Error>> {
    Ok(check(dir, cluster, roles)?.err())
}

/// Whether `dir` has no extent files.
pub(crate) fn lacks_extents(dir: &Path) -> Result<bool> {
    Place::open(dir, Part::Extents)?.map_or(Ok(true), |place| Ok(!place.has_files()?))
}

fn lock<Lock>(dir: &OpenDir, try_take: impl Fn(&Path) -> io::Result<Option<Lock>>) -> Result<Lock> {
    let (began, path, dir) = (Instant::now(), dir.path(), dir.name());
    loop {
        if let Some(lock) = try_take(&path).context(|| format!("cannot lock the folder {dir:?}"))? {
            return Ok(lock);
        }
        if began.elapsed() > LOCK_WAIT {
            return Err(Error::conflict(format!("another node is using the folder {dir:?}")));
        }
        std::thread::sleep(LOCK_POLL);
    }
}
