//! A bucket, or a commit on the Hub, seen as folders of files.

use std::{
    collections::BTreeMap,
    ops::Range,
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use reshard_base::{Error, ErrorKind, Result, random_u64};
use reshard_objects::{Bucket, Deletion, Hub, HubLocation, Location, Object, Payload, Upload, Variables};
use tokio::runtime::Handle;

use super::{
    Found, Staged, Volume,
    note::{Begun, Note},
};
use crate::{
    Stop,
    source::{FILE_SUFFIX, WHOLE_FILE},
};

const REQUESTS_AT_ONCE: usize = 16;
const MAX_DOWNLOADS: usize = 8;
/// How often a small file is sent, if the server keeps reporting a conflict of requests and nobody has replaced it.
const UPLOADS_OF_A_FILE: usize = 5;
const LOCK_FILE: &str = ".reshard-export.lock";
/// Says that the deletion of the whole file beside it was sent more than once.
const REPEATED_FILE: &str = ".reshard-export.repeated";

/// What a folder holds, by name. An entry with no object is a folder.
type Listing = BTreeMap<String, Option<Object>>;

enum Server {
    Bucket(Bucket),
    Hub(Box<Hub>),
}

pub struct Remote {
    server: Server,
    /// The URL of the bucket or the repository, with which every path starts.
    root: PathBuf,
    /// The key that the user gave. Nothing above it is asked for, since the user may have no right to that.
    named: String,
    /// Each folder as it was first seen, so that all decisions rest on one state.
    listings: Mutex<BTreeMap<String, Arc<Listing>>>,
    /// The keys that are written only if they still have these objects.
    watched: Mutex<BTreeMap<String, Option<Object>>>,
    /// After a request has failed, all others do.
    failure: OnceLock<Error>,
    /// An export has one.
    note: OnceLock<Arc<Note>>,
    /// The ids of the uploads that this process has begun.
    uploads: Arc<Mutex<Vec<String>>>,
    runtime: Handle,
    stop: Stop,
}

impl Remote {
    pub(super) fn in_bucket(location: &Location, stop: &Stop) -> Result<(Volume, PathBuf)> {
        let server = Server::Bucket(Bucket::open(&location.root())?);
        Ok((Self::volume(server, location.root(), location.prefix(), stop), location.to_string().into()))
    }

    pub(super) async fn on_hub(location: &HubLocation, stop: &Stop) -> Result<(Volume, PathBuf)> {
        let server = Server::Hub(Hub::open(location, &Variables::of_process()).await?.into());
        Ok((Self::volume(server, location.root(), &location.path, stop), location.to_string().into()))
    }

    fn volume(server: Server, root: impl ToString, named: &str, stop: &Stop) -> Volume {
        let (root, named, runtime) = (root.to_string().into(), named.to_owned(), Handle::current());
        let (listings, watched, failure, note, uploads) = Default::default();
        Volume::Remote(Arc::new(Self {
            server,
            root,
            named,
            listings,
            watched,
            failure,
            note,
            uploads,
            runtime,
            stop: stop.clone(),
        }))
    }

    /// The Hub's commit that all files come from.
    pub fn commit(&self) -> Option<&str> {
        if let Server::Hub(hub) = &self.server { Some(hub.commit()) } else { None }
    }

    pub(super) fn check_answered(&self) -> Result<()> {
        self.failure.get().cloned().map_or(Ok(()), Err)
    }

    pub(super) fn wait<T>(&self, request: impl Future<Output = Result<T>>) -> Result<T> {
        self.check_answered()?;
        self.stop.wait_for(&self.runtime, request).inspect_err(|error| _ = self.failure.set(error.clone()))
    }

    pub(super) fn refresh(&self) {
        self.listings.lock().clear();
    }

    fn key(&self, path: &Path) -> String {
        let below = path.strip_prefix(&self.root).expect("every path is made from the volume's own");
        Vec::from_iter(below.iter().map(|part| part.to_string_lossy())).join("/")
    }

    fn listing(&self, folder: &str) -> Result<Arc<Listing>> {
        let mut listings = self.listings.lock();
        if !listings.contains_key(folder) {
            let (objects, folders) = match &self.server {
                Server::Bucket(bucket) => self.wait(bucket.children(folder)),
                Server::Hub(hub) => self.wait(hub.children(folder)),
            }?;
            let folders = folders.iter().map(|key| (split(key).1.to_owned(), None));
            let objects = objects.into_iter().map(|object| (split(&object.key).1.to_owned(), Some(object)));
            listings.insert(folder.to_owned(), Arc::new(folders.chain(objects).collect()));
        }
        Ok(listings[folder].clone())
    }

    /// The key that the user gave is a file if it ends like a checkpoint's or an index's, and otherwise a folder.
    pub(super) fn entry(&self, key: &str) -> Result<Option<Object>> {
        let (folder, name) = split(key);
        let entry = match (key == self.named, &self.server) {
            (true, _) if !key.ends_with(FILE_SUFFIX) && !key.ends_with(".json") => Some(None),
            (true, Server::Bucket(bucket)) => self.wait(bucket.head(key))?.map(Some),
            _ => self.listing(folder)?.get(name).cloned(),
        };
        entry.ok_or_else(|| Error::not_found(format!("there is no {:?}", self.path(key))))
    }

    pub(super) fn path(&self, key: &str) -> PathBuf {
        self.root.join(key)
    }

    pub(super) fn find(&self, path: &Path) -> Result<Found> {
        Ok(self.entry(&self.key(path))?.map_or(Found::Folder, |object| Found::File { bytes: object.size }))
    }

    pub(super) fn object(&self, path: &Path) -> Result<Object> {
        self.entry(&self.key(path))?.ok_or_else(|| Error::invalid(format!("{path:?} is a folder")))
    }

    pub(super) fn names(&self, folder: &Path) -> Result<Vec<String>> {
        Ok(self.listing(&self.key(folder))?.keys().cloned().collect())
    }

    /// It is a conflict if the object has changed.
    pub(super) async fn read(&self, object: &Object, range: Range<u64>) -> Result<Payload> {
        let has_tls = match &self.server {
            Server::Bucket(bucket) => bucket.has_tls(),
            Server::Hub(hub) => hub.has_tls(),
        };
        let first = self.download(object, range.clone()).await?;
        if has_tls {
            return Ok(first);
        }
        // A range has no checksum, so without TLS only another download can show damage on the way.
        let mut last = Bytes::from(first);
        for _ in 1..MAX_DOWNLOADS {
            let next = Bytes::from(self.download(object, range.clone()).await?);
            if next == last {
                return Ok(next.into());
            }
            last = next;
        }
        let path = self.path(&object.key);
        Err(Error::unavailable(format!(
            "each download of {path:?} gives other bytes, so the network damages them"
        )))
    }

    /// The first of these files that an unfinished upload is to replace.
    pub async fn first_being_replaced(&self, paths: Vec<PathBuf>) -> Result<Option<PathBuf>> {
        let Server::Bucket(bucket) = &self.server else { return Ok(None) };
        let objects = paths.iter().map(|path| self.object(path)).collect::<Result<Vec<_>>>()?;
        let ask =
            |it: Object| async move { Ok(bucket.is_being_replaced(&it).await?.then(|| self.path(&it.key))) };
        let found: Result<Vec<_>> =
            stream::iter(objects).map(ask).buffered(REQUESTS_AT_ONCE).try_collect().await;
        Ok(found?.into_iter().flatten().next())
    }

    async fn download(&self, object: &Object, range: Range<u64>) -> Result<Payload> {
        match &self.server {
            Server::Bucket(bucket) => bucket.read_once(object, range).await,
            Server::Hub(hub) => hub.read_once(object, range).await,
        }
    }

    pub(super) fn read_whole(&self, path: &Path, limit: u64) -> Result<Option<Vec<u8>>> {
        let object = self.object(path)?;
        let read = || Ok(Bytes::from(self.wait(self.read(&object, 0..object.size))?).into());
        (object.size <= limit).then(read).transpose()
    }

    fn bucket(&self) -> &Bucket {
        let Server::Bucket(bucket) = &self.server else { unreachable!("the Hub is opened only to read") };
        bucket
    }

    /// Has each later write of this small file fail if anybody else has written it since now.
    pub fn watch(&self, path: &Path) -> Result<()> {
        let object = self.object(path).ok();
        self.watched.lock().insert(self.key(path), object);
        self.check_answered()
    }

    /// Fails if anybody else has written a watched file.
    pub fn check_watched(&self) -> Result<()> {
        let watched = self.watched.lock().clone();
        let changed = watched.iter().find(|(key, old)| self.entry(key).ok().flatten() != **old);
        self.check_answered()?;
        changed.map_or(Ok(()), |(key, _)| Err(overtaken(&self.path(key))))
    }

    /// Fails if no object can have this name.
    pub fn check_name(&self, path: &Path) -> Result<()> {
        self.bucket().location().join(&self.key(path)).check()
    }

    /// An export works without notes too, and only cleans up less.
    pub(super) async fn begin_export(&self, url: &Path) {
        let noted = Note::new(url).map(|note| _ = self.note.set(Arc::new(note)));
        if let Err(error) = noted.and(Note::clear_abandoned(self.bucket(), url).await) {
            tracing::warn!("the parts and the lock of a killed export may stay in the bucket: {error}");
        }
    }

    /// The lock never expires, since an export that is only paused would still write.
    pub(super) async fn lock(&self, folder: &Path) -> Result<Lock<'_>> {
        // A signal must not leave the lock behind.
        self.stop.last_chance().await;
        let (path, owner) = (folder.join(LOCK_FILE), format!("{:016x}\n", random_u64()));
        let key = self.key(&path);
        self.note.get().inspect(|note| note.add(&Begun::Lock { key: key.clone(), owner: owner.clone() }));
        self.wait(self.bucket().create(&key, owner)).map_err(|error| match error.kind {
            ErrorKind::Conflict => Error::conflict(format!(
                "another export is replacing these files; if it has ended, delete {path:?} and export again"
            )),
            _ => error,
        })?;
        Ok(Lock { remote: self, key })
    }

    /// Keeps a killed export's last writes of these files from taking effect. It needs the lock, under which alone exports
    /// send small files and marks. Any other upload of weights may be a live export's.
    pub fn void_earlier_writes(&self, paths: Vec<PathBuf>, mark_bytes: u64) -> Result<()> {
        self.for_each(paths, async |path| {
            let key = self.key(&path);
            for (id, bytes) in self.bucket().unfinished_uploads(&key).await? {
                let is_small = !key.ends_with(FILE_SUFFIX) || bytes == Some(mark_bytes);
                if is_small && !self.uploads.lock().contains(&id) {
                    self.bucket().abort_upload(&key, &id).await?;
                }
            }
            Ok(())
        })
    }

    pub fn upload(&self, path: &Path, bytes: u64) -> Upload {
        let (key, note, uploads) = (self.key(path), self.note.get().cloned(), self.uploads.clone());
        self.bucket().announced_upload(&self.key(path), bytes, move |id| {
            uploads.lock().push(id.to_owned());
            note.iter().for_each(|note| note.add(&Begun::Upload { key: key.clone(), id: id.to_owned() }))
        })
    }

    /// No file changes before the server has the bytes of all.
    pub(super) fn place(&self, staged: impl IntoIterator<Item = Staged>) -> Result<()> {
        let sent = Mutex::new(Vec::new());
        self.for_each(staged, async |staged| {
            let (small, upload) = match staged {
                Staged::Small(path, bytes) => {
                    let bytes = Bytes::from(bytes);
                    let upload = self.send_small(&path, &bytes).await?;
                    (Some((path, bytes)), upload)
                }
                Staged::Large(upload) => (None, upload),
                Staged::File(_) => unreachable!("a volume places only its own files"),
            };
            sent.lock().push((small, upload));
            Ok(())
        })?;
        self.for_each(sent.into_inner(), async |(small, upload)| match small {
            Some((path, bytes)) => self.put(&path, &bytes, upload).await,
            None => upload.finish().await,
        })
    }

    async fn send_small(&self, path: &Path, bytes: &Bytes) -> Result<Upload> {
        let mut upload = self.upload(path, bytes.len() as u64);
        upload.write(bytes.clone()).await?;
        upload.flush_as_parts().await.map(|()| upload)
    }

    async fn put(&self, path: &Path, bytes: &Bytes, mut upload: Upload) -> Result<()> {
        let key = self.key(path);
        let watched = self.watched.lock().get(&key).cloned();
        let old = match watched.clone() {
            Some(old) => old,
            None => self.bucket().head(&key).await?,
        };
        for made in 1.. {
            let Err(error) = upload.finish_over(old.as_ref()).await else { break };
            match error.kind {
                ErrorKind::Conflict | ErrorKind::NotFound if self.bucket().head(&key).await? != old => {
                    return Err(overtaken(path));
                }
                ErrorKind::Conflict if made < UPLOADS_OF_A_FILE => {
                    upload = self.send_small(path, bytes).await?
                }
                _ => return Err(error),
            }
        }
        if watched.is_some() {
            let new = self.bucket().head(&key).await?;
            self.watched.lock().insert(key, new);
        }
        Ok(())
    }

    pub(super) fn remove(&self, paths: impl Iterator<Item = PathBuf>) -> Result<()> {
        self.for_each(paths, async |path| {
            let deletion = self.bucket().delete_present(&self.key(&path)).await?;
            if deletion == Deletion::Repeated && path.ends_with(WHOLE_FILE) {
                self.bucket().put(&self.key(&path.with_file_name(REPEATED_FILE)), WHOLE_FILE).await?;
            }
            Ok(())
        })
    }

    /// Whether a request to delete this folder's `model.safetensors` may still be on its way.
    pub fn may_lose_whole_file(&self, folder: &Path) -> bool {
        self.object(&folder.join(REPEATED_FILE)).is_ok()
    }

    fn for_each<T>(
        &self,
        items: impl IntoIterator<Item = T>,
        request: impl AsyncFn(T) -> Result<()>,
    ) -> Result<()> {
        self.wait(stream::iter(items).map(Ok).try_for_each_concurrent(REQUESTS_AT_ONCE, |item| request(item)))
    }
}

/// An object that keeps other exports out of its folder.
pub struct Lock<'a> {
    remote: &'a Remote,
    key: String,
}

impl Drop for Lock<'_> {
    fn drop(&mut self) {
        let Self { remote, key } = self;
        // A write that got no answer may still take effect.
        if remote.failure.get().is_some_and(|error| error.kind == ErrorKind::Unavailable) {
            return;
        }
        // A conflict means that the next export has the lock already.
        if let Err(error) = remote.stop.wait_for(&remote.runtime, remote.bucket().delete_present(key))
            && error.kind != ErrorKind::Conflict
        {
            tracing::warn!("{error}; delete it before the next export");
        }
    }
}

fn overtaken(path: &Path) -> Error {
    Error::conflict(format!("something else has written {path:?} during this export; export again"))
}

/// A key's folder and its name.
fn split(key: &str) -> (&str, &str) {
    key.rsplit_once('/').unwrap_or(("", key))
}
