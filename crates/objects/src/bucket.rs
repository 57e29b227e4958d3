//! The objects below one location.

use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::SystemTime,
};

use base64::{Engine, prelude::BASE64_STANDARD};
use bytes::Bytes;
use futures::{TryStreamExt, future::BoxFuture, stream::BoxStream};
use http::{HeaderMap, HeaderName, HeaderValue, StatusCode, header::IF_MATCH};
use md5::{Digest, Md5};
use object_store::{
    ClientOptions, GetOptions, ObjectMeta, ObjectStore, ObjectStoreExt, PutMode, UpdateVersion,
    aws::{AmazonS3, AmazonS3Builder},
    list::{PaginatedListOptions, PaginatedListStore},
    multipart::MultipartStore,
    path::Path,
};
use reshard_base::{Context, Error, ErrorKind, Result};

use crate::{
    Location, Payload, RANGE_BYTES, Upload, Variables, read_ahead,
    retry::{failure, root_cause, set_apart},
    settings::{HOW_TO_GIVE_CREDENTIALS, Settings},
    transport::Pace,
};

/// No object has this ETag.
const NO_TAG: &str = "\"00000000000000000000000000000000\"";

/// An object as it was at one moment.
#[derive(Clone, Debug, Eq)]
pub struct Object {
    /// Its name, below the location.
    pub key: String,
    /// Its length in bytes.
    pub size: u64,
    /// Its ETag, which changes when its bytes do.
    pub tag: Option<String>,
    /// When it was written, by the server's clock.
    pub written_at: Option<SystemTime>,
}

/// A listing and a download may round the time differently.
impl PartialEq for Object {
    fn eq(&self, other: &Self) -> bool {
        (&self.key, self.size, &self.tag) == (&other.key, other.size, &other.tag)
    }
}

/// How an object was removed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Deletion {
    /// By one request.
    Over,
    /// An earlier attempt may still arrive, and remove an object with the same key and bytes.
    Repeated,
}

/// A client for the objects below one location. Keys are relative to that. Clones share their connections.
#[derive(Clone)]
pub struct Bucket {
    location: Location,
    pub(crate) settings: Arc<Settings>,
    pub(crate) store: AmazonS3,
    pace: Option<Pace>,
}

impl Bucket {
    /// Takes the credentials, the region and the endpoint from this process's `AWS_*` variables. It sends nothing.
    pub fn open(location: &Location) -> Result<Self> {
        Self::open_with(location, &Variables::of_process())
    }

    /// Like [`Self::open`], with other variables.
    pub fn open_with(location: &Location, variables: &Variables) -> Result<Self> {
        let settings = Arc::new(Settings::new(location.bucket(), variables)?);
        let store = (settings.builder.clone().build()).map_err(|error| {
            Error::invalid(format!("the AWS_* variables are wrong: {}", root_cause(&error)))
        })?;
        Ok(Self { location: location.clone(), settings, store, pace: None })
    }

    /// A clone that awaits `turn` before it sends each 128 KiB of an upload. Servers bear a wait of some seconds.
    pub fn paced(&self, turn: impl Fn() -> BoxFuture<'static, ()> + Send + Sync + 'static) -> Self {
        Self { pace: Some(Arc::new(turn)), ..self.clone() }
    }

    /// Whether TLS keeps its answers from damage on the way.
    pub fn has_tls(&self) -> bool {
        self.settings.has_tls
    }

    /// What the keys are relative to.
    pub fn location(&self) -> &Location {
        &self.location
    }

    /// Describes an object, if it is there.
    pub async fn head(&self, key: &str) -> Result<Option<Object>> {
        let find = |path| async move {
            match self.store.head(&path).await {
                // That answer has no body, and so doesn't say who found what missing.
                Err(object_store::Error::NotFound { .. }) => {
                    Ok(self.store.get_opts(&path, GetOptions::default()).await?.meta)
                }
                found => found,
            }
        };
        match self.request("find", key, find).await {
            Err(error) if error.kind == ErrorKind::NotFound => Ok(None),
            found => Ok(Some(self.object(found?))),
        }
    }

    /// A whole object, in one request.
    pub async fn get(&self, key: &str) -> Result<Bytes> {
        Ok(self.fetch(key, GetOptions::default()).await?.1.into())
    }

    /// The first `length` bytes of an object that isn't empty, or all of a shorter one, in one request.
    pub async fn get_start(&self, key: &str, length: u64) -> Result<Bytes> {
        Ok(self.fetch(key, GetOptions::new().with_range(Some(0..length))).await?.1.into())
    }

    /// Exactly these bytes of an object, in one request.
    pub async fn get_range(&self, key: &str, range: Range<u64>) -> Result<Bytes> {
        if range.is_empty() {
            return Ok(Bytes::new());
        }
        let (object, bytes) = self.fetch(key, GetOptions::new().with_range(Some(range.clone()))).await?;
        if object.size < range.end {
            let (url, size) = (self.location.join(key), object.size);
            return Err(Error::invalid(format!(
                "{url} has {size} bytes, and at least {} are needed",
                range.end
            )));
        }
        Ok(bytes.into())
    }

    /// These bytes of an object, in order, from parallel requests. It is a conflict if the object has changed.
    pub fn read(&self, object: &Object, range: Range<u64>) -> BoxStream<'static, Result<Bytes>> {
        let shared = Arc::new((self.clone(), object.clone()));
        let end = range.end;
        let read = move |start: u64| {
            let shared = shared.clone();
            async move { Ok(shared.0.read_once(&shared.1, start..end.min(start + RANGE_BYTES)).await?.into()) }
        };
        Box::pin(read_ahead(range.step_by(RANGE_BYTES as usize).map(read)))
    }

    /// Like [`Self::read`], in one request.
    pub async fn read_once(&self, object: &Object, range: Range<u64>) -> Result<Payload> {
        if range.is_empty() {
            return Ok(Payload::new());
        }
        let options = GetOptions::new().with_range(Some(range)).with_if_match(object.tag.clone());
        match self.fetch(&object.key, options).await {
            // Some servers ignore the condition.
            Ok((found, bytes)) if found == *object => Ok(bytes),
            Err(error) if !matches!(error.kind, ErrorKind::Conflict | ErrorKind::NotFound) => Err(error),
            _ => {
                Err(Error::conflict(format!("{} changed while it was read", self.location.join(&object.key))))
            }
        }
    }

    async fn fetch(&self, key: &str, options: GetOptions) -> Result<(Object, Payload)> {
        let options = &options;
        let fetch = |path| async move {
            let answer = self.store.get_opts(&path, options.clone()).await?;
            let object = self.object(answer.meta.clone());
            Ok((object, answer.into_stream().try_collect::<Vec<Bytes>>().await?.into_iter().collect()))
        };
        self.request("read", key, fetch).await
    }

    /// Every object in `folder` or below, in the order of their keys. The folder `""` is the location itself.
    pub async fn list(&self, folder: &str) -> Result<Vec<Object>> {
        Ok(self.list_pages(folder, None).await?.0)
    }

    /// The objects directly in `folder`, and the keys of the folders directly in it, with no slash at their ends.
    pub async fn children(&self, folder: &str) -> Result<(Vec<Object>, Vec<String>)> {
        self.list_pages(folder, Some("/")).await
    }

    async fn list_pages(
        &self,
        folder: &str,
        delimiter: Option<&'static str>,
    ) -> Result<(Vec<Object>, Vec<String>)> {
        let (mut objects, mut folders) = (Vec::new(), Vec::new());
        let mut next = PaginatedListOptions { delimiter: delimiter.map(Into::into), ..Default::default() };
        loop {
            let options = &next;
            let list = |path: Path| async move {
                let prefix = (!path.as_ref().is_empty()).then(|| format!("{path}/"));
                self.store.list_paginated(prefix.as_deref(), options.clone()).await
            };
            let page = self.request("list", folder, list).await.map_err(as_misaddressed)?;
            objects.extend(page.result.objects.into_iter().map(|meta| self.object(meta)));
            folders.extend(page.result.common_prefixes.iter().map(|path| self.location.key_of(path)));
            next.page_token = page.page_token;
            if next.page_token.is_none() {
                // Consoles mark a folder with an empty object of its name.
                objects.retain(|object| object.key != folder.trim_end_matches('/'));
                objects.sort_by(|one, other| one.key.cmp(&other.key));
                return Ok((objects, folders));
            }
        }
    }

    /// Writes or replaces an object in one request, which suits up to some tens of MiB.
    pub async fn put(&self, key: &str, bytes: impl Into<Payload>) -> Result<()> {
        self.put_as(key, &bytes.into(), &PutMode::Overwrite).await?
    }

    /// Like [`Self::put`], but it is a conflict if an object with other bytes is there.
    pub async fn create(&self, key: &str, bytes: impl Into<Payload>) -> Result<()> {
        self.replace(key, None, &bytes.into()).await?
    }

    /// Like [`Self::put`], but it is a conflict unless the key still has `old`, or has these bytes already. Only a server
    /// that answers a condition with 501 or `NotImplemented` gets a write without one, after a last look at the key.
    pub async fn replace_on_any_server(
        &self,
        key: &str,
        old: Option<&Object>,
        bytes: impl Into<Payload>,
    ) -> Result<()> {
        let bytes = bytes.into();
        match self.replace(key, old, &bytes).await? {
            Ok(()) => Ok(()),
            Err(_) if self.head(key).await?.as_ref() == old => self.put(key, bytes).await,
            Err(_) => Err(Error::conflict(format!("{} has changed", self.location.join(key)))),
        }
    }

    /// The inner error is the answer of a server that has no conditional writes.
    async fn replace(&self, key: &str, old: Option<&Object>, bytes: &Payload) -> Result<Result<()>> {
        let (mode, lost) = match old {
            None => (PutMode::Create, "exists already"),
            Some(old) => {
                (PutMode::Update(UpdateVersion { e_tag: old.tag.clone(), version: None }), "has changed")
            }
        };
        match self.put_as(key, bytes, &mode).await {
            // It may be this call's own, from an attempt whose answer was lost. `NotFound` says that `old` is gone.
            Err(error) if matches!(error.kind, ErrorKind::Conflict | ErrorKind::NotFound) => {
                match self.fetch(key, GetOptions::default()).await {
                    Ok((_, found)) if Bytes::from(found.clone()) == Bytes::from(bytes.clone()) => Ok(Ok(())),
                    // The other object may have gone again, as a lock does.
                    Err(error) if error.kind != ErrorKind::NotFound => Err(error),
                    _ => Err(Error::conflict(format!("{} {lost}", self.location.join(key)))),
                }
            }
            written => written,
        }
    }

    async fn put_as(&self, key: &str, bytes: &Payload, mode: &PutMode) -> Result<Result<()>> {
        let store = &self.store_for(bytes).await?;
        let put = |path| async move {
            let answer = store.put_opts(&path, bytes.clone(), mode.clone().into()).await;
            match mode {
                PutMode::Overwrite => answer.map(|_| Ok(())),
                _ => set_apart((StatusCode::NOT_IMPLEMENTED, "NotImplemented"), answer),
            }
        };
        let written = self.request("write", key, put).await?;
        Ok(written.context(|| format!("cannot write {}", self.location.join(key))))
    }

    /// Begins an object of any size. It may grow to `expected_bytes` or to 160 GB, whichever is more.
    pub fn upload(&self, key: &str, expected_bytes: u64) -> Upload {
        self.announced_upload(key, expected_bytes, |_| {})
    }

    /// Like [`Self::upload`], and tells `on_begin` the id for [`Self::abort_upload`] before any part is sent.
    pub fn announced_upload(
        &self,
        key: &str,
        expected_bytes: u64,
        on_begin: impl Fn(&str) + Send + Sync + 'static,
    ) -> Upload {
        Upload::new(self.clone(), key, expected_bytes, Box::new(on_begin))
    }

    /// Removes the parts of an upload, if that is unfinished.
    pub async fn abort_upload(&self, key: &str, id: &str) -> Result<()> {
        let id = &id.to_owned();
        let abort = |path| async move { self.store.abort_multipart(&path, id).await };
        match self.request("remove the unfinished upload of", key, abort).await {
            Err(error) if error.kind == ErrorKind::NotFound => Ok(()),
            aborted => aborted,
        }
    }

    /// Removes an object, if it is there.
    pub async fn delete(&self, key: &str) -> Result<()> {
        match self.request("remove", key, |path| async move { self.store.delete(&path).await }).await {
            Err(error) if error.kind == ErrorKind::NotFound => Ok(()),
            removed => removed,
        }
    }

    /// Like [`Self::delete`], but an attempt that arrives late spares an object with other bytes.
    pub async fn delete_present(&self, key: &str) -> Result<Deletion> {
        let tag = self.head(key).await?.and_then(|object| object.tag);
        let store = self.with_header(IF_MATCH, tag.as_deref().unwrap_or(NO_TAG))?;
        let (store, attempts) =
            (&store.with_disable_bulk_delete(true).build().map_err(failure)?, AtomicU32::new(0));
        let delete = |path| {
            attempts.fetch_add(1, Relaxed);
            async move { store.delete(&path).await }
        };
        match self.request("remove", key, delete).await {
            Err(error) if error.kind == ErrorKind::NotFound => {}
            Err(error) if error.kind == ErrorKind::Conflict && self.head(key).await?.is_none() => {}
            removed => removed?,
        }
        Ok(if attempts.into_inner() > 1 { Deletion::Repeated } else { Deletion::Over })
    }

    /// A client on the same connections that signs and sends the MD5 of `bytes`. That is the only checksum which all
    /// servers check.
    pub(crate) async fn store_for(&self, bytes: &Payload) -> Result<AmazonS3> {
        let bytes = bytes.clone();
        let hash = move || bytes.iter().fold(Md5::new(), Md5::chain_update).finalize();
        let md5 = BASE64_STANDARD.encode(tokio::task::spawn_blocking(hash).await.map_err(failure)?);
        self.with_header(HeaderName::from_static("content-md5"), &md5)?.build().map_err(failure)
    }

    /// `object_store` takes headers only for a whole client.
    pub(crate) fn with_header(&self, name: HeaderName, value: &str) -> Result<AmazonS3Builder> {
        let header = (name, HeaderValue::try_from(value).map_err(failure)?);
        Ok((self.settings.builder.clone().with_credentials(self.store.credentials().clone()))
            .with_client_options(ClientOptions::new().with_default_headers(HeaderMap::from_iter([header])))
            .with_http_connector(self.settings.transport.paced(self.pace.clone())))
    }

    /// Makes one request about `key`, with retries. The error says that it cannot `verb` the object.
    pub(crate) async fn request<T, F>(&self, verb: &str, key: &str, send: impl Fn(Path) -> F) -> Result<T>
    where
        F: Future<Output = object_store::Result<T>>,
    {
        let location = self.location.join(key);
        let attempt = || async {
            if !self.settings.is_anonymous {
                let found = self.store.credentials().get_credential().await.map_err(failure);
                found.context(|| format!("found no credentials; {HOW_TO_GIVE_CREDENTIALS}"))?;
            }
            send(location.path()?).await.map_err(failure)
        };
        self.settings.retries.run(attempt).await.context(|| format!("cannot {verb} {location}"))
    }

    fn object(&self, meta: ObjectMeta) -> Object {
        Object {
            key: self.location.key_of(&meta.location),
            size: meta.size,
            tag: meta.e_tag.map(quoted),
            written_at: Some(meta.last_modified.into()),
        }
    }
}

/// An empty folder has an empty listing. A server that says "no such key" has taken the listing for a read of an object.
fn as_misaddressed(error: Error) -> Error {
    match error.kind {
        ErrorKind::NotFound => {
            Error::invalid(format!("{}; the endpoint's URL must not name the bucket", error.message))
        }
        _ => error,
    }
}

/// Some servers quote a tag in a header, and not in a listing.
fn quoted(tag: String) -> String {
    if tag.ends_with('"') { tag } else { format!("\"{tag}\"") }
}
