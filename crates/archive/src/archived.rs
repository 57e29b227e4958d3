//! Writing and reading the objects of one version. Whatever is read is checked before it is given out.

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use reshard_base::{Context, ErrorKind, Hash, Result};
use reshard_memory::Memory;
use reshard_objects::{Bucket, Payload};
use reshard_plan::Layout;
use reshard_proto::{VersionInfo, message::ManifestName};

use crate::{Header, Manifest, damaged, extent::MAX_HEADER_BYTES, names::Key};

/// How many objects of one chain are fetched at a time.
const LINKS_AT_ONCE: usize = 8;

/// One version's place in an archive. It shares its objects with the other versions of its series.
#[derive(Clone)]
pub struct Archived {
    pub(crate) bucket: Bucket,
    pub(crate) key: Key,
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
        format!("{:016x}", self.key.series)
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
        archived_ms: u64,
    ) -> Result<u64> {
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
        };
        let put = |bytes: Vec<u8>| self.put(self.key.object(Hash::of(&bytes)), vec![bytes.into()]);
        let (layout_bytes, table_bytes) = futures::try_join!(put(layout.encode()), put(table))?;
        Ok(layout_bytes + table_bytes + self.put(self.key.manifest(), vec![manifest.encode().into()]).await?)
    }

    async fn put(&self, key: String, parts: Vec<Bytes>) -> Result<u64> {
        let bytes = parts.iter().map(|part| part.len() as u64).sum();
        self.bucket.put(&key, Payload::from_iter(parts)).await.map(|()| bytes)
    }

    /// Reads the version's manifest.
    pub async fn manifest(&self) -> Result<Manifest> {
        let key = self.key.manifest();
        let manifest = Manifest::decode(&needed(self.bucket.get(&key).await)?).and_then(|manifest| {
            let fits = (manifest.version, manifest.id) == (self.key.number, self.key.id);
            fits.then_some(manifest).ok_or_else(|| damaged("a manifest has another version's name"))
        });
        manifest.context(|| self.bucket.location().join(&key))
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

    /// Reads only the names.
    pub async fn objects(&self, manifest: &Manifest) -> Result<Arc<[Hash]>> {
        Ok(self.hashed(manifest.extents).await?.as_chunks().0.iter().copied().map(Hash).collect())
    }

    async fn hashed(&self, name: Hash) -> Result<Bytes> {
        let bytes = Some(self.get(name).await?).filter(|bytes| Hash::of(bytes) == name);
        self.blame(name, bytes.ok_or_else(|| damaged("an object doesn't match its name")))
    }

    /// Reads the header of an object that a new one is to rest on. It also looks for the chain's base, which is the first
    /// object that a bucket's rule of expiry would take.
    pub async fn footing(&self, name: Hash) -> Result<Header> {
        let header = self.header(name).await?;
        if let Some(base) = header.ancestors().next() {
            self.header(base).await?;
        }
        Ok(header)
    }

    async fn header(&self, name: Hash) -> Result<Header> {
        let start = needed(self.bucket.get_start(&self.key.object(name), MAX_HEADER_BYTES).await)?;
        self.blame(name, Header::split(name, &start).map(|(header, _)| header))
    }

    /// Rebuilds an extent from its chain. That takes at most three times its length in memory.
    pub async fn extent(&self, last: Hash) -> Result<Memory> {
        let header = self.header(last).await?;
        let chain = Vec::from_iter(header.ancestors().chain([last]));
        let (base, mut memory) = (chain[0], Memory::private(header.extent_len())?);
        let fetch = |name| async move { self.get(name).await.map(|object| (name, object)) };
        let mut objects = stream::iter(chain).map(fetch).buffered(LINKS_AT_ONCE);
        while let Some((name, object)) = objects.try_next().await? {
            let apply = move || {
                let (header, body) = Header::split(name, &object)?;
                header.apply(body, &mut memory)?;
                [base, last].contains(&name).then(|| header.check(&memory)).transpose()?;
                Ok(memory)
            };
            memory =
                self.blame(name, tokio::task::spawn_blocking(apply).await.map_err(std::io::Error::from)?)?;
        }
        Ok(memory)
    }

    async fn get(&self, name: Hash) -> Result<Bytes> {
        needed(self.bucket.get(&self.key.object(name)).await)
    }

    fn blame<T>(&self, name: Hash, result: Result<T>) -> Result<T> {
        result.context(|| self.bucket.location().join(&self.key.object(name)))
    }
}

/// A script takes `NotFound` for an empty archive, and starts from scratch. So a missing object must not give that.
fn needed<T>(result: Result<T>) -> Result<T> {
    result.map_err(|error| if error.kind == ErrorKind::NotFound { damaged(&error.message) } else { error })
}
