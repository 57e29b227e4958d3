//! Bringing along the files that a disk hides when it is mounted over a running node's folder.
//!
//! Nothing tells a new node that a disk is still to come, so it may have taken commits on the mount point. Only the
//! descriptors that it has open reach those files afterwards.

use std::{
    fs::{self, File},
    io,
    os::{fd::AsRawFd, unix::fs::MetadataExt},
    path::{Path, PathBuf},
    pin::pin,
    sync::Arc,
    time::Duration,
};

use reshard_base::{Context, Error, Result, random_u64};
use reshard_net::{FolderLock, create_dir};
use reshard_store::Store;

use super::{
    CATALOG, EXTENTS, Folder,
    extents::check_cluster,
    links::Link,
    mounts,
    record::{self, Found, Record},
};

const TRY_AGAIN_AFTER: Duration = Duration::from_secs(2);

struct Route {
    from: PathBuf,
    to: PathBuf,
}

impl Route {
    /// A link that has been made again may lead to the files where they are.
    fn is_needed(&self) -> bool {
        let [from, to] = [&self.from, &self.to].map(|path| fs::metadata(path).ok().map(inode));
        from != to
    }
}

/// A folder that stays within reach whatever is mounted over it.
pub(super) struct Opened {
    handle: File,
    /// Where the next start looks for it.
    name: PathBuf,
    links: Vec<Link>,
    real_path: PathBuf,
    /// The mount point of its disk, when it was opened.
    mount: Option<PathBuf>,
}

impl Opened {
    pub fn new(dir: &Path) -> io::Result<Self> {
        let (handle, real_path) = (File::open(dir)?, dir.canonicalize()?);
        let (name, links) = (dir.to_owned(), Link::on_the_way_to(dir));
        Ok(Self { handle, name, links, mount: mounts::point_of(&real_path), real_path })
    }

    /// Its mount point, if a disk further up hides that. Its own disk will be back on top after a reboot, so its files must stay.
    fn covered_mount(&self) -> Option<&PathBuf> {
        let now = self.if_covered().and_then(|_| mounts::point_of(&self.real_path))?;
        self.mount.as_ref().filter(|then| !now.starts_with(then))
    }

    /// Where its files are and where they belong, if they are hidden and can move.
    fn route(&self) -> Option<Route> {
        let from = self.if_hidden().filter(|_| self.covered_mount().is_none())?;
        Some(Route { from, to: self.name.clone() })
    }

    /// A path to it, if it is where it was and its name now leads elsewhere. One that was moved or deleted isn't hidden.
    fn if_hidden(&self) -> Option<PathBuf> {
        let if_unlinked = || self.if_not_at(&self.name).filter(|_| self.links.iter().any(Link::is_hidden));
        self.if_covered().or_else(if_unlinked)
    }

    /// The same, if a disk hides the folder itself and not only a link to it.
    fn if_covered(&self) -> Option<PathBuf> {
        self.if_not_at(&self.real_path)
    }

    fn if_not_at(&self, path: &Path) -> Option<PathBuf> {
        let link = PathBuf::from(format!("/proc/self/fd/{}", self.handle.as_raw_fd()));
        let leads_elsewhere = match fs::metadata(path) {
            Ok(named) => inode(named) != inode(self.handle.metadata().ok()?),
            Err(error) => error.kind() == io::ErrorKind::NotFound,
        };
        (leads_elsewhere && fs::read_link(&link).ok()? == self.real_path).then_some(link)
    }

    /// Makes its hidden links again on the new disk, if its name leads nowhere and its files can stay where they are.
    fn link_again(&self) -> io::Result<()> {
        if self.if_hidden().is_none() || self.if_covered().is_some() || self.name.try_exists()? {
            return Ok(());
        }
        let mut copy = Copying::default();
        for link in self.links.iter().filter(|link| link.is_hidden()) {
            copy.create(link.folder())?;
            copy.link(&link.target, link.path.clone())?;
            File::open(link.folder())?.sync_all()?;
        }
        Ok(())
    }
}

fn inode(file: fs::Metadata) -> (u64, u64) {
    (file.dev(), file.ino())
}

impl Folder {
    /// Comes once the node has stopped. No later process can reach the files, so it tries until `give_up` resolves.
    pub async fn bring_hidden_files(&self, store: Option<&Arc<Store>>, give_up: impl Future<Output = ()>) {
        if self.opened.iter().flatten().all(|it| it.if_hidden().is_none()) || self.has_another_cluster() {
            return;
        }
        let (mut give_up, mut said) = (pin!(give_up), String::new());
        while let Err(error) = self.move_hidden_files().and_then(|()| self.check_own_disks()) {
            if said != error.message {
                tracing::error!(
                    "{error}. The node waits until that is mended; stopping it leaves them hidden"
                );
                said = error.message;
            }
            if tokio::time::timeout(TRY_AGAIN_AFTER, &mut give_up).await.is_ok() {
                return;
            }
        }
        if let Some(store) = store.filter(|_| !self.has_another_cluster()) {
            // What it has in memory had no folder to go to. Its own syncs of names reach only the hidden one.
            store.stop().await;
            if let Err(error) = File::open(self.extents()).and_then(|folder| folder.sync_all()) {
                tracing::warn!("cannot sync {:?}: {error}", self.extents());
            }
        }
    }

    fn has_another_cluster(&self) -> bool {
        let Ok(Found::Sound(other)) = Record::read(&self.dir) else { return false };
        other.cluster.is_some_and(|it| Some(it) != self.record.lock().cluster)
    }

    fn check_own_disks(&self) -> Result<()> {
        self.opened.iter().flatten().find_map(Opened::covered_mount).map_or(Ok(()), |point| {
            Err(Error::unavailable(format!(
                "a new disk hides this node's files on the disk at {point:?}, which must be mounted there again"
            )))
        })
    }

    /// A new disk gets the whole folder, and one that has a node already gets the extents. A failure leaves the disk as it was.
    fn move_hidden_files(&self) -> Result<()> {
        if self.has_another_cluster() {
            return Ok(());
        }
        let [dir, extents, catalog] = self.opened.each_ref().map(Option::as_ref);
        let relinked = dir.map_or(Ok(()), Opened::link_again);
        relinked.context(|| format!("cannot make the link {:?} again, which a disk hides", self.dir))?;
        // Links that were on a covered disk return with it.
        let awaits_a_disk = self.check_own_disks().is_err();
        let route = |it: &Opened| it.route().filter(|_| !awaits_a_disk || it.if_covered().is_some());
        let has_another_log = catalog.is_none_or(|it| it.if_hidden().is_some())
            && reshard_raft::log_files(&self.catalog()).iter().any(|file| file.exists());
        let (is_new, is_own) = match Record::read(&self.dir)? {
            Found::Missing => (true, true),
            Found::Sound(record) => (false, record.id == self.id),
            Found::Damaged(_) => (false, false),
        };
        let extents = extents.and_then(route);
        if let Some((Route { to, .. }, cluster)) = extents.as_ref().zip(self.record.lock().cluster) {
            // With this node's files among them, another cluster's would pass for its own at the next start.
            check_cluster(to, cluster)?;
        }
        let catalog = catalog.filter(|_| is_own && !has_another_log).and_then(route);
        let dir = dir.filter(|_| is_new && !has_another_log).and_then(route);

        let parts = self.opened[1..].iter().flatten().filter_map(|it| it.handle.metadata().ok());
        let places = self.opened.iter().flatten().map(|it| it.real_path.clone()).collect();
        let mut copy = Copying { parts: parts.map(inode).collect(), places, ..Copying::default() };
        if let Err(error) = copy.node(dir.as_ref(), [&extents, &catalog].into_iter().flatten()) {
            for path in copy.made.iter().rev() {
                _ = fs::remove_file(path).or_else(|_| fs::remove_dir(path));
            }
            return Err(error)
                .context(|| format!("cannot move the files that a disk hides into {:?}", self.dir));
        }
        if copy.originals.is_empty() {
            return Ok(());
        }
        let to = &self.dir;
        tracing::warn!("a disk was mounted over files in {to:?}, so they were moved onto that disk");
        // A record that stayed behind would let the mount point pass for this node's disk.
        let delete = || copy.originals.iter().try_for_each(fs::remove_file);
        let finished = match &catalog.filter(Route::is_needed) {
            Some(Route { from, to }) => reshard_raft::finish_move(from, to, delete),
            None => delete(),
        };
        if let Err(error) = finished {
            tracing::error!("cannot finish the move into {to:?}: {error}");
        }
        Ok(())
    }
}

/// One try at copying a folder.
#[derive(Default)]
struct Copying {
    /// The inodes of the extents' and the catalog's folders. Links may give them other names in the node's.
    parts: Vec<(u64, u64)>,
    /// The real paths that the node's folders had.
    places: Vec<PathBuf>,
    /// The inodes of the folders that have been copied.
    seen: Vec<(u64, u64)>,
    /// The files that have been copied.
    originals: Vec<PathBuf>,
    /// What it has added, with folders before their files.
    made: Vec<PathBuf>,
}

impl Copying {
    /// Copies the node's folder around its parts. Links to those come first, since they say where the parts go.
    fn node<'a>(&mut self, dir: Option<&Route>, parts: impl Iterator<Item = &'a Route>) -> io::Result<()> {
        if let Some(Route { from, to }) = dir {
            self.create(to)?;
            for part in [EXTENTS, CATALOG].into_iter().filter(|part| from.join(part).is_symlink()) {
                self.link(&fs::read_link(from.join(part))?, to.join(part))?;
            }
        }
        parts.filter(|it| it.is_needed()).try_for_each(|Route { from, to }| self.folder(from, to, &[]))?;
        dir.map_or(Ok(()), |Route { from, to }| self.folder(from, to, &[EXTENTS, CATALOG]))
    }

    /// Makes what it takes for a path to lead to a folder, also through `..` and through links that lead nowhere.
    fn create(&mut self, folder: &Path) -> io::Result<()> {
        // With a slash at its end, a link would be followed.
        let folder = folder.components().as_path();
        let Some(parent) = folder.parent() else { return Ok(()) };
        if !folder.try_exists()? {
            self.create(parent)?;
        }
        if folder.try_exists()? {
            Ok(())
        } else if let Ok(target) = fs::read_link(folder) {
            // The new disk's own link, in place of a folder, may lead to a disk that is still to come.
            if self.places.contains(&parent.canonicalize()?.join(folder.file_name().unwrap_or_default())) {
                return Err(io::Error::other(format!("the link {folder:?} leads nowhere")));
            }
            self.create(&parent.join(target))
        } else {
            self.made.push(folder.to_owned());
            create_dir(folder)
        }
    }

    fn link(&mut self, target: &Path, new: PathBuf) -> io::Result<()> {
        if !new.is_symlink() && !new.exists() {
            std::os::unix::fs::symlink(target, &new)?;
            self.made.push(new);
        }
        Ok(())
    }

    /// Copies and syncs the files that `to` lacks. The folders among `parts` are only made, since they may be mount points.
    fn folder(&mut self, from: &Path, to: &Path, parts: &[&str]) -> io::Result<()> {
        self.create(to)?;
        let own = inode(fs::metadata(from)?);
        if self.seen.contains(&own) {
            return File::open(to)?.sync_all();
        }
        self.seen.push(own);
        let mut entries = fs::read_dir(from)?.collect::<io::Result<Vec<_>>>()?;
        // The record comes last, so that a move which is cut short doesn't pass for the whole node.
        entries.sort_by_key(|entry| entry.file_name() == record::FILE);
        for entry in entries.into_iter().filter(|entry| entry.file_name() != FolderLock::FILE) {
            let (kind, old, new) = (entry.file_type()?, entry.path(), to.join(entry.file_name()));
            let is_part = || {
                parts.iter().any(|part| entry.file_name() == *part)
                    || fs::metadata(&old).is_ok_and(|it| self.parts.contains(&inode(it)))
            };
            if kind.is_dir() && is_part() {
                self.create(&new)?;
            } else if kind.is_dir() {
                self.folder(&old, &new, &[])?;
            } else if kind.is_symlink() {
                self.link(&fs::read_link(old)?, new)?;
            } else if kind.is_file() && !new.exists() {
                self.file(old, new)?;
            } else if kind.is_file() && new.extension().is_some_and(|suffix| suffix == "extent") {
                // A store writes new extents into old files, so one name may stand for two of them.
                self.file(old, new.with_extension(format!("{:016x}.extent", random_u64())))?;
            }
        }
        File::open(to)?.sync_all()
    }

    fn file(&mut self, old: PathBuf, new: PathBuf) -> io::Result<()> {
        let draft = new.with_added_extension("moving");
        let copied = fs::copy(&old, &draft).and_then(|_| File::open(&draft)?.sync_all());
        if let Err(error) = copied.and_then(|()| fs::rename(&draft, &new)) {
            _ = fs::remove_file(draft);
            // A damaged file must not keep the others back.
            let read = File::open(&old).and_then(|mut file| io::copy(&mut file, &mut io::sink()));
            let Err(damage) = read else { return Err(error) };
            tracing::warn!("the file for {new:?} can't be read, and stays below the disk: {damage}");
            return Ok(());
        }
        self.originals.push(old);
        self.made.push(new);
        Ok(())
    }
}
