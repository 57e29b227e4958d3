//! Writing labels: `reshard format`, and the folders of releases that had none.
//!
//! Each writes the folder's own label last, and can be run again after a crash.

use std::{collections::BTreeSet, fs, path::Path};

use reshard_base::{Context, Error, NodeId, Result, random_u64};
use reshard_net::{FolderLock, create_dir};
use reshard_raft::LogState;
use serde::{Deserialize, Serialize};

use super::{
    check::Place,
    extents, foreign,
    label::{Label, Part},
    lock, locks,
    record::{self, LAST_FORMAT_WITHOUT_LABELS, Record, is_garbled},
};

/// Where an operator says that a folder comes from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Source {
    /// Whatever it lacks is on a new disk.
    #[default]
    New,
    /// It is a backup, of any age.
    Restored,
    /// It is the one copy of a retired folder that will ever run.
    Moved,
}

/// What an operator says of a folder.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Order {
    /// Where it comes from.
    pub source: Source,
    /// The id of the lost voter whose seat it takes.
    pub voter_id: Option<NodeId>,
    /// Whether it may replace a store that has last copies.
    pub lose_data: bool,
    /// The stores with last copies, of which it may replace one.
    pub last_holders: Vec<NodeId>,
    /// Whether its voter founds the cluster. A folder that has a label stays as it is.
    #[serde(default)]
    pub founds: bool,
}

/// What came of an [`Order`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Formatted {
    /// The node's id.
    pub id: NodeId,
    /// False if the folder was a member already.
    pub has_changed: bool,
}

/// A stopped node's folder, locked.
pub(super) struct Stopped {
    pub folder: Place,
    pub inner: Vec<Place>,
    pub record: Option<Record>,
    _locks: (FolderLock, Vec<locks::Lock>),
}

impl Stopped {
    pub fn open(dir: &Path) -> Result<Self> {
        let missing = || Error::not_found(format!("there is no folder {dir:?}"));
        let opened = Place::open(dir, Part::Folder)?.ok_or_else(missing)?.dir;
        let own_lock = lock(&opened, FolderLock::try_take)?;
        let folder = Place { part: Part::Folder, found: Label::read(&opened, Part::Folder)?, dir: opened };
        let inner = Place::open_all(dir, &Part::INNER)?;
        let _locks = (own_lock, locks::take(&folder, &inner)?);
        let record = match Record::read(&folder.dir.path())? {
            record::Found::Sound(record) => Some(*record),
            _ => None,
        };
        Ok(Self { inner, folder, record, _locks })
    }

    pub fn places(&self) -> impl Iterator<Item = &Place> {
        self.inner.iter().chain([&self.folder])
    }

    pub fn log(&self) -> Result<Option<&Place>> {
        let catalog = self.inner.iter().find(|place| place.part == Part::Catalog);
        Ok(if catalog.map(Place::has_files).transpose()? == Some(true) { catalog } else { None })
    }

    /// The voter that has run on the log. One that can't be read counts as used.
    fn log_use(&self) -> Result<LogUse> {
        Ok(match self.log()?.map(|place| reshard_raft::inspect(&place.dir.path())) {
            None | Some(Ok(LogState::Absent)) => LogUse::default(),
            Some(Ok(LogState::Sound(log))) => LogUse { owner: log.author, has_entries: log.end.is_some() },
            Some(_) => LogUse { owner: None, has_entries: true },
        })
    }

    fn check_cluster(&self, cluster: u64) -> Result<()> {
        let noted = self.record.as_ref().and_then(|record| record.cluster);
        if noted.is_some_and(|own| own != cluster && !is_garbled(own, cluster)) {
            return Err(foreign(self.folder.dir.name()));
        }
        self.places().try_for_each(|place| place.check_cluster(cluster))?;
        let mut stores = self.inner.iter().filter(|place| place.part == Part::Extents);
        stores.try_for_each(|place| extents::check_cluster(&place.dir, cluster))
    }

    /// Labels the parts that hold the files of a release without labels.
    pub fn adopt(&mut self, cluster: u64) -> Result<()> {
        let is_old = |record: &&Record| record.format <= LAST_FORMAT_WITHOUT_LABELS;
        let mut label = match (self.folder.label(), self.record.as_ref().filter(is_old)) {
            (Some(label), _) if self.folder.obstacle(label).is_none() => label.clone(),
            (None, Some(record)) => {
                let mended = self.log_use()?.owner.filter(|owner| is_garbled(record.id.0, owner.0));
                Label::new(cluster, mended.unwrap_or(record.id))
            }
            _ => return Ok(()),
        };
        self.check_cluster(cluster)?;
        let known = label.parts.len();
        for place in &mut self.inner {
            let is_another = place.label().is_some_and(|own| own.node != label.node);
            if !label.parts.contains_key(&place.part) && !is_another && place.has_files()? {
                let own = Label::new(cluster, label.node);
                label.parts.insert(place.part, own.serial);
                place.write(own)?;
            }
        }
        if label.parts.len() > known { self.folder.write(label) } else { Ok(()) }
    }

    /// The id that the folder keeps, unless it takes a lost voter's.
    fn choose_id(&self, log: &LogUse, voter_id: Option<NodeId>) -> Result<NodeId> {
        let name = self.folder.dir.name();
        let in_use = log.owner.filter(|_| log.has_entries);
        let with_files =
            self.inner.iter().find(|place| place.label().is_some() && place.has_files() == Ok(true));
        let labelled = self.folder.label().or(with_files.and_then(Place::label)).map(|label| label.node);
        let recorded = self.record.as_ref().map(|record| record.id);
        let own = self.folder.label().map(|label| label.node).or(in_use).or(labelled).or(recorded);
        let id = voter_id.or(own).unwrap_or_else(|| NodeId(random_u64()));
        match in_use {
            Some(owner) if owner != id => Err(Error::conflict(format!(
                "the Raft log in {name:?} belongs to voter {owner}, not to {id}. Mount the right disk, or move the files \
                 in its catalog/ aside"
            ))),
            _ => Ok(id),
        }
    }

    /// Fails if a part has files that may be out of date.
    fn check_is_current(&self, log: &LogUse) -> Result<()> {
        for place in self.places() {
            // A part that lacks its label, or the folder's, is judged by what it can show by itself.
            let label = self.folder.label().or(place.label());
            let obstacle = match (place.part, place.label(), label) {
                (Part::Extents, ..) if !place.has_files()? => None,
                (Part::Catalog, ..) if !log.has_entries => None,
                (Part::Catalog, None, _) if !reshard_raft::is_original(&place.dir.path()) => {
                    Some(Error::conflict(format!(
                        "the Raft log in {:?} has no label, and may be a copy. Run `reshard format --restored`",
                        place.dir.name()
                    )))
                }
                (_, Some(_), Some(label)) if self.folder.label().is_some() => place.obstacle(label),
                (_, Some(own), _) => {
                    place.obstacle(&Label { parts: [(place.part, own.serial)].into(), ..own.clone() })
                }
                (_, None, _) => None,
            };
            obstacle.map_or(Ok(()), Err)?;
        }
        Ok(())
    }

    /// Gives new labels to the parts that `is_kept` doesn't name, and then writes the folder's.
    fn label_all(&mut self, mut folder: Label, is_kept: impl Fn(&Place) -> bool) -> Result<()> {
        for part in Part::INNER {
            if self.inner.iter().all(|place| place.part != part) {
                let name = part.place(self.folder.dir.name());
                create_dir(&name).context(|| format!("cannot create the folder {name:?}"))?;
                self.inner.extend(Place::open(self.folder.dir.name(), part)?);
            }
        }
        for place in self.inner.iter_mut().filter(|place| !is_kept(place)) {
            let own = Label::new(folder.cluster, folder.node);
            folder.parts.insert(place.part, own.serial);
            place.write(own)?;
        }
        self.folder.write(Label { is_retired: false, successor: None, ..folder })
    }

    /// The extents, unless they have neither a label nor files, and so may be the mount point of a disk that comes later.
    fn present_extents(&self) -> Result<Option<&Place>> {
        let Some(place) = self.inner.iter().find(|place| place.part == Part::Extents) else {
            return Ok(None);
        };
        Ok((place.label().is_some() || place.has_files()?).then_some(place))
    }

    /// Gives the files of extents that are present to the cluster `into`, and says whether there are such extents.
    fn rename_extents(&self, from: u64, into: u64) -> Result<bool> {
        let Some(Place { dir, .. }) = self.present_extents()? else { return Ok(false) };
        // The new cluster would free the files of any third one.
        extents::check_cluster(dir, into).or_else(|_| extents::check_cluster(dir, from))?;
        extents::rename_for(dir, into).context(|| format!("cannot rename the files in {:?}", dir.name()))?;
        Ok(true)
    }

    /// Makes the log count as a copy until it has caught up, whatever becomes of its own mark.
    fn disown_log(&self) -> Result<bool> {
        let Some(log) = self.log()? else { return Ok(false) };
        reshard_raft::disown(&log.dir.path()).context(|| format!("cannot write in {:?}", log.dir.name()))?;
        Ok(true)
    }

    fn format(&mut self, cluster: u64, order: &Order) -> Result<Formatted> {
        let is_restored = order.source == Source::Restored;
        let is_log_sound = |log: &Place| {
            self.folder
                .label()
                .is_some_and(|it| log.obstacle(it).is_none() && self.folder.obstacle(it).is_none())
        };
        // That comes before the log is read, since a running voter's files are copied one after the other.
        let has_restored_log = is_restored && !self.log()?.is_none_or(is_log_sound) && self.disown_log()?;
        let log = self.log_use()?;
        let id = self.choose_id(&log, order.voter_id)?;
        if !is_restored {
            self.check_is_current(&log)?;
        }
        if is_restored {
            let dir = &self.folder.dir;
            crate::seen::forget_stamp(&dir.path()).context(|| format!("cannot write in {:?}", dir.name()))?;
        }
        let old = self.folder.label().filter(|label| label.node == id).cloned();
        let kept = BTreeSet::from_iter(self.places().filter_map(|place| {
            old.as_ref().is_some_and(|old| place.obstacle(old).is_none()).then_some(place.part)
        }));
        let mut label = old.clone().unwrap_or_else(|| Label::new(cluster, id));
        label.has_restored_log |= has_restored_log;
        let extents = self.inner.iter().find(|place| place.part == Part::Extents);
        if !kept.contains(&Part::Extents) && !extents.map_or(Ok(false), Place::has_files)? {
            self.check_last_copies(order, id)?;
            label.is_on_trial = true;
        }
        label.is_on_trial &= !order.lose_data;
        if kept.len() == 1 + Part::INNER.len() && old.as_ref() == Some(&label) {
            return Ok(Formatted { id, has_changed: false });
        }
        self.label_all(label, |place| kept.contains(&place.part))?;
        Ok(Formatted { id, has_changed: true })
    }

    /// An empty folder doesn't say whose place it takes.
    fn check_last_copies(&self, order: &Order, id: NodeId) -> Result<()> {
        let is_known = self.folder.label().is_some() || order.voter_id.is_some();
        let replaced = order.last_holders.iter().find(|holder| !is_known || **holder == id);
        match replaced.filter(|_| !order.lose_data) {
            Some(holder) => Err(Error::conflict(format!(
                "{:?} may replace store {holder}, which has the last copies of some versions. Mount that store's disk, \
                 or bring back the store that has the other copies. If those are gone for good, add --lose-data",
                self.folder.dir.name()
            ))),
            None => Ok(()),
        }
    }
}

#[derive(Default)]
struct LogUse {
    owner: Option<NodeId>,
    has_entries: bool,
}

/// Makes `dir` a store's or a voter's in this cluster. It deletes nothing, and its node must be stopped or waiting.
pub fn format(dir: &Path, cluster: u64, order: &Order) -> Result<Formatted> {
    if order.source == Source::New {
        create_dir(dir).context(|| format!("cannot create the folder {dir:?}"))?;
    }
    let mut stopped = Stopped::open(dir)?;
    stopped.check_cluster(cluster)?;
    stopped.adopt(cluster)?;
    if order.founds && stopped.folder.label().is_none() {
        reshard_raft::found(&Part::Catalog.place(dir))?;
    }
    match order.source {
        Source::Moved => stopped.finish_move(),
        Source::New | Source::Restored => stopped.format(cluster, order),
    }
}

/// Gives a stopped node's folder, or a copy of it, to another cluster. The node keeps its id and its files. Its log counts
/// as a copy. Extents that aren't there get no label, so a store waits for them.
pub(crate) fn relabel(dir: &Path, from: u64, into: u64) -> Result<NodeId> {
    let mut stopped = Stopped::open(dir)?;
    let has_extents = stopped.rename_extents(from, into)?;
    let has_restored_log = stopped.disown_log()?;
    let id = stopped.choose_id(&stopped.log_use()?, None)?;
    Record { cluster: Some(into), ..Record::new(id) }.save(&stopped.folder.dir.path())?;
    let label = Label { has_restored_log, ..Label::new(into, id) };
    stopped.label_all(label, |place| place.part == Part::Extents && !has_extents).map(|()| id)
}

/// Does the same for extents that have come after [`relabel`], and says whether there were any.
pub(crate) fn relabel_late_extents(dir: &Path, from: u64) -> Result<bool> {
    let mut stopped = Stopped::open(dir)?;
    let Some(label) = stopped.folder.label().cloned() else { return Ok(false) };
    if stopped.present_extents()?.is_none_or(|place| place.belongs_to(&label)) {
        return Ok(false);
    }
    stopped.rename_extents(from, label.cluster)?;
    stopped.label_all(label, |place| place.part != Part::Extents).map(|()| true)
}

/// Labels those parts of `dir` that hold the files of a release without labels. It writes nothing in any other folder.
pub(crate) fn adopt(dir: &Path, cluster: u64) -> Result<()> {
    let Some(folder) = Place::open(dir, Part::Folder)? else { return Ok(()) };
    let is_unlabelled = |part: &&Part| folder.label().is_none_or(|label| !label.parts.contains_key(part));
    let may_be_old = folder.found.is_some() || fs::exists(dir.join(record::FILE)).unwrap_or(true);
    for part in Part::INNER.iter().filter(is_unlabelled).filter(|_| may_be_old) {
        if Place::open(dir, *part)?.map(|place| place.has_files()).transpose()? == Some(true) {
            return Stopped::open(dir)?.adopt(cluster);
        }
    }
    Ok(())
}
