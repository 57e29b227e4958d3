//! Noticing that a running node's folder has been deleted, emptied or replaced.
//!
//! Its open files would go on taking writes that no later start finds, and its store would list copies that it
//! no longer has.

use std::{
    fs,
    io::ErrorKind,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use reshard_base::Result;
use reshard_net::{FolderLock, shown};
use tokio::{task::spawn_blocking, time::sleep};

use super::{
    Folder,
    check::Place,
    label::Label,
    record::{Found, Record},
};

/// How often the folder is looked at. A change counts at the second look, so that whoever is deleting the folder
/// can finish before the node writes to it again.
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// A path that the node needs.
struct Watched {
    path: PathBuf,
    /// The device and inode that it must keep, since the node has it open.
    inode: Option<(u64, u64)>,
}

impl Watched {
    fn open_file(path: PathBuf) -> Self {
        Self { inode: fs::metadata(&path).ok().map(|file| (file.dev(), file.ino())), path }
    }

    /// The name of a folder, which must go on leading to it.
    fn name_of(place: &Place) -> Self {
        Self { path: place.dir.name().into(), ..Self::open_file(place.dir.path()) }
    }

    /// A disk that fails to answer has lost nothing yet.
    fn is_lost(&self) -> bool {
        match fs::metadata(&self.path) {
            Ok(file) => self.inode.is_some_and(|inode| inode != (file.dev(), file.ino())),
            Err(error) => error.kind() == ErrorKind::NotFound,
        }
    }
}

/// The files of a running voter's log.
pub(crate) struct LogFiles([Watched; 2]);

impl LogFiles {
    pub fn in_folder(catalog: &Path) -> Self {
        Self(reshard_raft::log_files(catalog).map(Watched::open_file))
    }

    pub fn are_in_place(&self) -> bool {
        !self.0.iter().any(Watched::is_lost)
    }
}

enum Look {
    Whole,
    /// Only the record or a label is gone or damaged, and the node has those in memory.
    NeedsMending,
    Lost(PathBuf),
}

impl Folder {
    /// Resolves, with its path, once something is gone that the node can't run without.
    pub fn lost(self: &Arc<Self>, has_voter: bool) -> impl Future<Output = PathBuf> + use<> {
        let mut watched = Vec::from_iter([&self.own].into_iter().chain(&self.inner).map(Watched::name_of));
        watched.push(Watched::open_file(self.path().join(FolderLock::FILE)));
        watched.extend(has_voter.then(|| LogFiles::in_folder(&self.catalog()).0).into_iter().flatten());
        self.clone().watch(watched.into())
    }

    fn look(&self, watched: &[Watched]) -> Look {
        if let Some(lost) = watched.iter().find(|watched| watched.is_lost()) {
            return Look::Lost(shown(&lost.path));
        }
        let lacks_record = matches!(Record::read(&self.path()), Ok(Found::Missing | Found::Damaged(_)));
        if lacks_record || self.harmed_labels().next().is_some() { Look::NeedsMending } else { Look::Whole }
    }

    /// The parts that have lost a file of their label, with what that should say.
    fn harmed_labels(&self) -> impl Iterator<Item = (&Place, Label)> {
        let own = self.label.lock().clone().map(|label| (&self.own, label));
        let inner = self.inner.iter().filter_map(|place| Some((place, place.label()?.clone())));
        let is_harmed = |place: &Place| {
            Label::read(&place.dir, place.part).is_ok_and(|found| found.is_none_or(|found| !found.is_whole))
        };
        own.into_iter().chain(inner).filter(move |(place, _)| is_harmed(place))
    }

    fn mend(&self) -> Result<()> {
        self.save()?;
        let _one_writer = self.record.lock();
        self.harmed_labels().try_for_each(|(place, label)| label.write(&place.dir, place.part))
    }

    async fn watch(self: Arc<Self>, watched: Arc<[Watched]>) -> PathBuf {
        let mut was_whole = true;
        loop {
            sleep(LOOK_EVERY).await;
            let (folder, watched) = (self.clone(), watched.clone());
            let check = move || {
                let seen = folder.look(&watched);
                if !was_whole
                    && matches!(seen, Look::NeedsMending)
                    && let Err(error) = folder.mend()
                {
                    tracing::warn!("{error}");
                }
                seen
            };
            match spawn_blocking(check).await {
                Ok(Look::Lost(path)) if !was_whole => return path,
                seen => was_whole = matches!(seen, Ok(Look::Whole)),
            }
        }
    }
}
