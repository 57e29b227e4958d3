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

use reshard_net::FolderLock;
use tokio::{task::spawn_blocking, time::sleep};

use super::{Folder, record::Found, record::Record};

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
    /// Only the record is gone or damaged, and the node has it in memory.
    NeedsRecord,
    Lost(PathBuf),
}

fn look(dir: &Path, watched: &[Watched]) -> Look {
    if let Some(lost) = watched.iter().find(|watched| watched.is_lost()) {
        return Look::Lost(lost.path.clone());
    }
    match Record::read(dir) {
        Ok(Found::Missing | Found::Damaged(_)) => Look::NeedsRecord,
        Ok(Found::Sound(_)) | Err(_) => Look::Whole,
    }
}

impl Folder {
    /// Resolves, with its path, once something is gone that a node with these roles can't run without.
    pub fn lost(self: &Arc<Self>, voter: bool, store: bool) -> impl Future<Output = PathBuf> + use<> {
        let mut watched = vec![Watched::open_file(self.dir.join(FolderLock::FILE))];
        watched.extend(voter.then(|| LogFiles::in_folder(&self.catalog()).0).into_iter().flatten());
        watched.extend(store.then(|| Watched::open_file(self.extents())));
        self.clone().watch(watched.into())
    }

    async fn watch(self: Arc<Self>, watched: Arc<[Watched]>) -> PathBuf {
        let mut was_whole = true;
        loop {
            sleep(LOOK_EVERY).await;
            let (folder, watched) = (self.clone(), watched.clone());
            let check = move || {
                let seen = look(&folder.dir, &watched);
                if !was_whole
                    && matches!(seen, Look::NeedsRecord)
                    && let Err(error) = folder.save()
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
