//! A node's folder: its identity, and a lock so that only one process uses it.

mod btrfs;
mod extents;
mod hidden;
mod links;
mod mounts;
mod record;
mod watch;

use std::{
    collections::BTreeSet,
    fs::DirEntry,
    io,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use base64::{Engine, prelude::BASE64_STANDARD};
use parking_lot::Mutex;
use record::{FORMAT, Found, Record, is_garbled};
use reshard_base::{Context, Error, NodeId, Result, random_u64};
use reshard_net::FolderLock;
use reshard_net::create_dir;
use reshard_proto::{Site, catalog::Warrants};
use reshard_raft::{LogState, LogSummary};
pub(crate) use watch::LogFiles;

const CATALOG: &str = "catalog";
const EXTENTS: &str = "extents";
/// A node that has just been killed keeps its lock until its last thread has exited.
const LOCK_WAIT: Duration = Duration::from_secs(2);
const LOCK_POLL: Duration = Duration::from_millis(20);

pub(crate) struct Folder {
    pub id: NodeId,
    dir: PathBuf,
    record: Mutex<Record>,
    /// Whether the record was missing or damaged, so that the id is new or comes from the log.
    is_record_new: bool,
    /// The log as it was found. Only a voter minds an error.
    log: Result<LogState>,
    lock: FolderLock,
    /// Present once it is a store's.
    _extents_lock: Option<extents::Lock>,
    /// Where its store's files are.
    pub site: Option<Site>,
    /// The folder, its extents and its catalog, once it is a store's or a voter's.
    opened: [Option<hidden::Opened>; 3],
}

/// Where a voter stands in its group, as far as its settings tell.
pub(crate) struct Seat<'a> {
    pub address: &'a str,
    /// Whether it knows of no other voter.
    pub is_alone: bool,
    /// The id to take if the folder has no log.
    pub id: Option<NodeId>,
}

impl Folder {
    /// Locks and reads the folder, and leaves its record as it is until [`Self::save`]. One that is new or was
    /// wiped gets a new id. A voter's log names its owner, so a voter keeps its id when only its record is lost.
    pub fn open(dir: &Path) -> Result<Self> {
        create_dir(dir).context(|| format!("cannot create the folder {dir:?}"))?;
        let lock = lock(dir, FolderLock::try_take)?;
        let found = Record::read(dir)?;
        let log = reshard_raft::inspect(&dir.join(CATALOG));
        let owner = match &log {
            Ok(LogState::Sound(log)) => log.owner,
            _ => None,
        };
        let is_record_new = !matches!(found, Found::Sound(_));
        // Files on a mount point prove nothing: they may be the originals of those on the disk.
        let parts = [dir.to_owned(), dir.join(EXTENTS), dir.join(CATALOG)];
        parts.iter().filter(|part| part.is_dir()).try_for_each(|part| mounts::check_mounted(part))?;
        let mut record = match (found, &log) {
            (Found::Sound(record), _) => *record,
            (_, Err(error)) => return Err(error.clone()),
            (_, Ok(_)) => Record::new(owner.unwrap_or_else(|| NodeId(random_u64()))),
        };
        if let Some(owner) = owner.filter(|owner| is_garbled(record.id.0, owner.0)) {
            tracing::warn!("the id in {dir:?} is damaged; the Raft log gives it as {owner}");
            record.id = owner;
        }
        // Raised before anything is written in this format, so that an earlier release refuses the folder. Its
        // older contents stay as they are, since this release reads them.
        record.format = FORMAT;
        let (site, opened) = Default::default();
        Ok(Self {
            site,
            opened,
            id: record.id,
            dir: dir.to_owned(),
            record: record.into(),
            is_record_new,
            log,
            lock,
            _extents_lock: None,
        })
    }

    pub fn catalog(&self) -> PathBuf {
        self.dir.join(CATALOG)
    }

    pub fn spill(&self) -> PathBuf {
        self.dir.join("spill")
    }

    pub fn extents(&self) -> PathBuf {
        self.dir.join(EXTENTS)
    }

    /// What the names of its extent files start with, once it has joined a cluster.
    pub fn extent_prefix(&self) -> Option<String> {
        self.record.lock().cluster.map(extents::prefix_of)
    }

    /// Gives the test for whether `extents/` is another cluster's now. One file of this store's would make it pass for its own.
    pub fn test_for_foreign_extents(&self) -> impl Fn() -> bool + use<> {
        let (extents, cluster) = (self.extents(), self.record.lock().cluster);
        move || cluster.is_some_and(|own| extents::check_cluster(&extents, own).is_err())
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

    /// Ties the folder to a cluster. Another cluster would tell it to free extents that this one needs.
    pub fn join(&mut self, cluster: u64) -> Result<()> {
        let record = self.record.get_mut();
        if record.cluster.is_some_and(|own| own != cluster && !is_garbled(own, cluster)) {
            return Err(Error::invalid(format!(
                "the folder {:?} belongs to another cluster than this URL",
                self.dir
            )));
        }
        record.cluster = Some(cluster);
        Ok(())
    }

    /// Makes the folder for a store's extents, unless they had a disk of their own that is absent, or are another's.
    pub fn prepare_extents(&mut self) -> Result<()> {
        let extents = self.extents();
        create_dir(&extents).context(|| format!("the store's folder {extents:?}"))?;
        self.site = mounts::site_of(&extents);
        // A link on a disk is absent with that disk, so only the link's own path is the same in both boots.
        let own_disk = mounts::site_of(&self.dir).filter(|it| !it.is_on_the_systems_disk());
        if let Some((site, dir)) = self.site.as_mut().zip(own_disk) {
            site.folder =
                Path::new(&dir.folder).join(extents.file_name().unwrap_or_default()).display().to_string();
        }
        note_own_disk(&self.dir, &extents, &mut self.record.get_mut().extents_disk)?;
        self.record.get_mut().cluster.map_or(Ok(()), |cluster| extents::check_cluster(&extents, cluster))?;
        if !self.lock.is_on(&extents)? {
            self._extents_lock = Some(lock(&extents, extents::Lock::try_take)?);
        }
        self.hold_open();
        Ok(())
    }

    /// Makes the folder for a voter's log, unless that had a disk of its own that is absent.
    pub fn prepare_catalog(&mut self) -> Result<()> {
        let catalog = self.catalog();
        create_dir(&catalog).context(|| format!("the voter's folder {catalog:?}"))?;
        note_own_disk(&self.dir, &catalog, &mut self.record.get_mut().catalog_disk)?;
        self.hold_open();
        Ok(())
    }

    fn hold_open(&mut self) {
        self.opened = [&self.dir, &self.extents(), &self.catalog()].map(|dir| hidden::Opened::new(dir).ok());
    }

    /// Leaves a log that the voter can start from, or none. The extents stay as they are.
    pub fn prepare_log(&mut self, seat: &Seat) -> Result<()> {
        match self.log.as_ref().map_err(Error::clone)? {
            LogState::Sound(log) if log.end.is_some() => return self.check_not_copied(log, seat),
            LogState::Sound(log) if log.owner.zip(seat.id).is_some_and(|(owner, id)| owner != id) => {
                self.set_log_aside("the Raft log is empty, and another voter's")?;
            }
            LogState::Damaged(error) if seat.is_alone => {
                return Err(Error::invalid(format!(
                    "{error}, and this voter knows of no other to get it from. If there are others, move {:?} \
                     aside and add their addresses to its URL. If not, restore that from a backup and keep the rest of \
                     the folder",
                    self.catalog()
                )));
            }
            LogState::Damaged(error) => self.set_log_aside(&error.message)?,
            LogState::Sound(_) | LogState::Absent => {}
        }
        self.id = seat.id.unwrap_or(self.id);
        self.record.get_mut().id = self.id;
        Ok(())
    }

    /// A log that was copied here from another voter would make two voters with one id.
    fn check_not_copied(&self, log: &LogSummary, seat: &Seat) -> Result<()> {
        let listed = log.seats.iter().find(|(_, id)| **id == self.id);
        match listed.filter(|(address, _)| self.is_record_new && *address != seat.address) {
            None => Ok(()),
            Some((address, id)) => Err(Error::invalid(format!(
                "{:?} has no sound node.json, and its Raft log belongs to voter {id} at {address:?}. Start it at \
                 that address if it is that voter, or else move {:?} aside",
                self.dir,
                self.catalog()
            ))),
        }
    }

    fn set_log_aside(&self, reason: &str) -> Result<()> {
        let place = reshard_raft::set_aside(&self.catalog())?;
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

    /// Writes only to the folder that was opened. A disk that has since been mounted over it has a record of its own.
    pub fn save(&self) -> Result<()> {
        let check = || match self.lock.is_on(&self.dir)? {
            true => Ok(()),
            false => Err(io::Error::other("the folder has been replaced")),
        };
        self.record.lock().save(&self.dir, check)
    }
}

/// Keeps in `disk` where a part of the folder is, if it has a disk of its own. Fails if it is empty, and has lost that.
fn note_own_disk(dir: &Path, part: &Path, disk: &mut Option<Site>) -> Result<()> {
    let site = mounts::site_of(part);
    let is_absent =
        site.as_ref().zip(disk.as_ref()).is_some_and(|(now, then)| now.lacks_the_disk_of(then, true));
    let is_lock = |file: io::Result<DirEntry>| file.is_ok_and(|file| file.file_name() == FolderLock::FILE);
    if is_absent && part.read_dir().is_ok_and(|mut files| files.all(is_lock)) {
        return Err(Error::unavailable(format!(
            "{part:?} had a disk of its own, which isn't mounted. Mount that disk or a new one, or if there will be none, \
             rename this node's folder and change its --dir"
        )));
    }
    let own_mount = mounts::site_of(dir).map(|site| site.mount);
    *disk = site.filter(|site| Some(&site.mount) != own_mount.as_ref());
    Ok(())
}

fn lock<Lock>(dir: &Path, try_take: impl Fn(&Path) -> io::Result<Option<Lock>>) -> Result<Lock> {
    let began = Instant::now();
    loop {
        if let Some(lock) = try_take(dir).context(|| format!("cannot lock the folder {dir:?}"))? {
            return Ok(lock);
        }
        if began.elapsed() > LOCK_WAIT {
            return Err(Error::conflict(format!("another node is using the folder {dir:?}")));
        }
        std::thread::sleep(LOCK_POLL);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_that_takes_the_place_of_the_open_one_keeps_its_record() {
        let home = tempfile::tempdir().unwrap();
        let [dir, disk, hidden] = ["dir", "disk", "hidden"].map(|name| home.path().join(name));
        let [stand_in, real] = [&dir, &disk].map(|path| Folder::open(path).unwrap());
        real.save().unwrap();
        let id = real.id;
        drop(real);
        std::fs::rename(&dir, hidden).and_then(|()| std::fs::rename(disk, &dir)).unwrap();
        assert!(stand_in.save().is_err());
        assert_eq!(Folder::open(&dir).unwrap().id, id);
    }
}
