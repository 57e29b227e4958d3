//! Writing and reading the objects of one version. Whatever is read is checked before it is given out.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use futures::{
    StreamExt, TryStreamExt,
    future::OptionFuture,
    stream::{self, BoxStream},
};
use reshard_base::{Context, Error, ErrorKind, Hash, Result, checksum};
use reshard_memory::Memory;
use reshard_objects::{Bucket, Payload};
use reshard_plan::Layout;
use reshard_wire::{
    ExtentId, PublishId, VersionInfo,
    message::{ArchiveDescent, ArchiveOrigin, ArchivedPins, ManifestName, PinRecord},
};

use crate::{
    Header, Manifest, Origin, damaged,
    extent::MAX_HEADER_BYTES,
    manifest::{by_series_name, convert_pins, decode, encode, series_name},
    names::{Key, RecordKey, Revision},
    record::Record,
};

/// How many objects of one chain are fetched at a time.
const LINKS_AT_ONCE: usize = 8;
/// An object counts as damaged once it has been wrong in the same way this many times in a row.
const EQUAL_READS: usize = 3;
/// The most downloads of an object that comes wrong in different ways.
const MAX_READS: usize = 12;

/// One version's place in an archive. It shares its objects with the other versions of its series.
#[derive(Clone)]
pub struct Archived {
    pub(crate) bucket: Bucket,
    pub(crate) key: Key,
    /// Its last revision, if it comes from a listing. That is the default if it has none.
    pub(crate) last_revision: Option<Revision>,
}

/// What a version is made of.
pub struct Contents {
    /// Its tensors.
    pub layout: Arc<Layout>,
    /// Each extent's object.
    pub objects: Arc<[Hash]>,
}

impl Archived {
    /// The number that its manifest's key gives.
    pub fn number(&self) -> u64 {
        self.key.number
    }

    /// The name of its series' folders.
    pub fn series(&self) -> String {
        series_name(self.key.series)
    }

    /// Uploads an extent's object, and returns its length.
    pub async fn put_extent(&self, header: &Header, body: Bytes) -> Result<u64> {
        self.put(self.key.object(header.name()), vec![header.encode().into(), body]).await
    }

    /// Makes the version part of the archive, once all its `objects` are there. Returns the bytes that this has added.
    pub async fn put_manifest(
        &self,
        name: &ManifestName,
        info: &VersionInfo,
        Contents { layout, objects }: &Contents,
        (descent, model_pins, pin_changes): (Option<&ArchiveDescent>, Option<&ArchivedPins>, Option<u64>),
        (archived_ms, is_push): (u64, bool),
    ) -> Result<u64> {
        // A store that stalls from here on must not replace the manifest of a later push. Where the server lets it, the
        // push's revision stands.
        let key = self.key.manifest();
        let old = self.bucket.head(&key).await?;
        let revision = match old.is_some() || is_push {
            true => self.highest_revision(old.is_some()).await?.saturating_add(1),
            false => 0,
        };
        let table = Vec::from_iter(objects.iter().flat_map(|object| object.0));
        let manifest = Manifest {
            model: name.model.clone(),
            version: name.number,
            id: name.id,
            step: info.step,
            meta: info.meta.clone(),
            run: info.run.clone(),
            pins: info.pins.clone(),
            bytes: info.bytes,
            time_ms: info.time_ms,
            archived_ms,
            layout: layout.hash(),
            extents: Hash::of(&table),
            copy_of: descent.and_then(|it| it.copy_of).map(|id| id.to_string()),
            follows: descent.map(|it| by_series_name(&it.follows)),
            origin: descent.and_then(|it| it.origin).map(Origin::from),
            was_newest: descent.is_some_and(|it| it.was_newest),
            model_pins: model_pins.map(convert_pins),
            pin_changes,
            job: descent.and_then(|it| it.job).map(|job| job.to_string()),
            revision,
        };
        let bytes = Bytes::from(encode(&manifest));
        let put = |bytes: Vec<u8>| self.put(self.key.object(Hash::of(&bytes)), vec![bytes.into()]);
        let (layout_bytes, table_bytes) = futures::try_join!(put(layout.encode()), put(table))?;
        let manifest_bytes = bytes.len() as u64;
        self.bucket.replace_on_any_server(&key, old.as_ref(), bytes.clone()).await?;
        let revision_bytes = match revision {
            0 => 0,
            number => self.put(self.key.revision(Revision { number, archived_ms }), vec![bytes]).await?,
        };
        Ok(layout_bytes + table_bytes + manifest_bytes + revision_bytes)
    }

    /// A manifest may be there whose revision is still on its way.
    async fn highest_revision(&self, has_manifest: bool) -> Result<u64> {
        let listed = self.list_revisions().await?.number;
        match OptionFuture::from(has_manifest.then(|| self.manifest_at(self.key.manifest()))).await {
            None | Some(Err(Error { kind: ErrorKind::Lost, .. })) => Ok(listed),
            Some(manifest) => Ok(listed.max(manifest?.revision)),
        }
    }

    async fn list_revisions(&self) -> Result<Revision> {
        let objects = self.bucket.list(&self.key.revisions()).await?;
        Ok(objects.iter().filter_map(|it| Some(Key::parse_revision(&it.key)?.1)).max().unwrap_or_default())
    }

    /// Records the series' pins, while this is its newest version. No record replaces another, so a late one does no harm.
    pub async fn put_pins(
        &self,
        record: PinRecord,
        changes: u64,
        follows: &BTreeMap<u64, u64>,
    ) -> Result<()> {
        let Key { model_folder, series, number: newest, .. } = self.key.clone();
        let key = RecordKey { model_folder, series, changes, newest };
        self.bucket.put(&key.to_string(), encode(&Record::new(record, follows))).await
    }

    /// Reads a record of pins from the same archive.
    pub(crate) async fn record(&self, key: &RecordKey) -> Result<Record> {
        self.read(key.to_string(), None, |bytes| decode(&bytes)).await
    }

    /// Marks the version and all its copies as removed, so that only a restore that names one takes it.
    pub async fn mark_removed(&self, origin: Option<ArchiveOrigin>) -> Result<()> {
        let own = self.key.as_origin();
        let origin = origin.map_or(own, Origin::from);
        self.bucket.put(&self.key.lasting_removal(origin), "removed").await?;
        for name in BTreeSet::from([origin, own]) {
            self.bucket.put(&self.key.removal(name), "removed").await?;
        }
        Ok(())
    }

    /// Whether any cluster has [marked](Self::mark_removed) the version or its origin.
    pub async fn is_marked_removed(&self, origin: Option<ArchiveOrigin>) -> Result<bool> {
        for name in origin.map(Origin::from).into_iter().chain([self.key.as_origin()]) {
            if self.bucket.head(&self.key.lasting_removal(name)).await?.is_some() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    async fn put(&self, key: String, parts: Vec<Bytes>) -> Result<u64> {
        let bytes = parts.iter().map(|part| part.len() as u64).sum();
        self.bucket.put(&key, Payload::from_iter(parts)).await.map(|()| bytes)
    }

    /// Reads the version's manifest, or the revision that a late write has displaced.
    pub async fn manifest(&self) -> Result<Manifest> {
        let manifest = self.manifest_at(self.key.manifest()).await?;
        let last = match self.last_revision {
            Some(listed) => listed,
            None => self.list_revisions().await?,
        };
        match last > (Revision { number: manifest.revision, archived_ms: manifest.archived_ms }) {
            true => self.manifest_at(self.key.revision(last)).await,
            false => Ok(manifest),
        }
    }

    async fn manifest_at(&self, key: String) -> Result<Manifest> {
        let check = |bytes: Bytes| {
            let fits = |it: &Manifest| (it.version, it.id) == (self.key.number, self.key.id);
            Some(decode(&bytes)?).filter(fits).ok_or_else(|| damaged("a manifest has another version's name"))
        };
        self.read(key, None, check).await
    }

    /// Reads the version's layout, and the names of its extents' objects.
    pub async fn contents(&self, manifest: &Manifest) -> Result<Contents> {
        let (layout, objects) = futures::try_join!(self.hashed(manifest.layout), self.objects(manifest))?;
        let layout = Arc::new(Layout::decode(&layout)?);
        match objects.len() == layout.extent_count() as usize {
            true => Ok(Contents { layout, objects }),
            false => Err(damaged("a version's extents don't fit its layout")),
        }
    }

    /// Whether a publish whose extents have these digests has the version's bytes.
    pub async fn equals(&self, manifest: &Manifest, publish: PublishId, digests: &[Hash]) -> Result<bool> {
        let objects = self.objects(manifest).await?;
        let digest = |(index, name)| async move {
            self.header(name).await.map(|header| header.digest_as(ExtentId { publish, index }))
        };
        let own = stream::iter((0..).zip(objects.iter().copied())).map(digest).buffered(LINKS_AT_ONCE);
        Ok(own.try_collect::<Vec<_>>().await? == digests)
    }

    /// Reads only the names.
    pub async fn objects(&self, manifest: &Manifest) -> Result<Arc<[Hash]>> {
        Ok(self.hashed(manifest.extents).await?.as_chunks().0.iter().copied().map(Hash).collect())
    }

    async fn hashed(&self, name: Hash) -> Result<Bytes> {
        let check = |bytes: Bytes| {
            (Hash::of(&bytes) == name)
                .then_some(bytes)
                .ok_or_else(|| damaged("an object doesn't match its name"))
        };
        self.read(self.key.object(name), None, check).await
    }

    /// Reads the header of an object that a version is to rest on, and looks for the rest of its chain. If the version
    /// `is_checked`, it reads every byte of that.
    pub async fn footing(&self, name: Hash, is_checked: bool) -> Result<Header> {
        let header = self.header(name).await?;
        if is_checked {
            return self.chain(&header, name).try_for_each(async |_| Ok(())).await.map(|()| header);
        }
        let ancestors = stream::iter(Vec::from_iter(header.ancestors()));
        let mut found = ancestors.map(|name| self.header(name)).buffered(LINKS_AT_ONCE);
        while found.try_next().await?.is_some() {}
        Ok(header)
    }

    async fn header(&self, name: Hash) -> Result<Header> {
        self.read(self.key.object(name), Some(MAX_HEADER_BYTES), |start| Ok(Header::split(name, &start)?.0))
            .await
    }

    /// The objects of the chain that ends with this header, base first. Each has passed its checksums.
    fn chain(&self, header: &Header, last: Hash) -> BoxStream<'_, Result<(Hash, Header, Bytes)>> {
        let fetch = |name| {
            self.read(self.key.object(name), None, move |object: Bytes| {
                let (header, body) = Header::split(name, &object)?;
                header.check_body(body).map(|()| (name, header, object.slice_ref(body)))
            })
        };
        let chain = Vec::from_iter(header.ancestors().chain([last]));
        stream::iter(chain).map(fetch).buffered(LINKS_AT_ONCE).boxed()
    }

    /// Rebuilds an extent from its chain. That takes at most three times its length in memory.
    pub async fn extent(&self, last: Hash) -> Result<Memory> {
        let header = self.header(last).await?;
        let mut memory = Memory::private(header.extent_len())?;
        let mut objects = self.chain(&header, last);
        while let Some((name, header, body)) = objects.try_next().await? {
            let apply = move || {
                header.apply(&body, &mut memory)?;
                (name == last).then(|| header.check(&memory)).transpose().map(|_| memory)
            };
            memory = tokio::task::spawn_blocking(apply).await.map_err(std::io::Error::from)??;
        }
        Ok(memory)
    }

    /// Reads an object, or its first `len` bytes, until `check` accepts them: they may have been damaged only on their way.
    async fn read<T>(&self, key: String, len: Option<u64>, check: impl Fn(Bytes) -> Result<T>) -> Result<T> {
        let (mut last_sum, mut equal_reads) = (None, 0);
        for _ in 0..MAX_READS {
            let bytes = match len {
                Some(len) => self.bucket.get_start(&key, len).await,
                None => self.bucket.get(&key).await,
            };
            // A script takes `NotFound` for an empty archive, and starts from scratch. So a missing object must not give that.
            let bytes =
                bytes.map_err(|it| if it.kind == ErrorKind::NotFound { damaged(&it.message) } else { it })?;
            let error = match check(bytes.clone()) {
                Ok(checked) => return Ok(checked),
                Err(error) => error,
            };
            let sum = checksum(&bytes);
            equal_reads = if last_sum.replace(sum) == Some(sum) { equal_reads + 1 } else { 1 };
            if equal_reads == EQUAL_READS {
                return Err(error).context(|| self.bucket.location().join(&key));
            }
            // A gateway's page is the same each time too, but it can't pass for a listing.
            self.bucket.list(&key).await?;
        }
        let url = self.bucket.location().join(&key);
        Err(Error::unavailable(format!("{MAX_READS} downloads of {url} were damaged on their way")))
    }
}
