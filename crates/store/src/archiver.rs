//! Uploading extents and manifests to a model's archive, and fetching extents back for repair.
//!
//! An extent goes up as one delta from the last archived version, however many versions lie between the two. Uploads have
//! memory of their own, so a bucket that hangs holds nothing that a sync needs. See `journal/archive.md`.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use bytes::Bytes;
use futures::FutureExt;
use reshard_archive::{Archive, Archived, Contents, Header};
use reshard_base::{Error, ErrorKind, Hash, Result};
use reshard_memory::{Budget, Buffer, Memory, Pool};
use reshard_plan::{Lanes, Summed};
use reshard_session::{Recent, Session};
use reshard_source::Resident;
use reshard_wire::{
    chain::State,
    message::{ArchiveOrder, ArchivePart, ArchivedExtent, ManifestName, Uploaded},
};
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::{
    chains::{Chains, Part},
    copy::ExtentCopy,
    fault::Fault,
    file::Wanted,
};

/// The most extents that are on their way to archives, besides one for each archive. Each may have one extent in memory.
const TRANSFERS_AT_ONCE: usize = 15;
/// The most that are being read or compared. Each takes a core, and may have a second extent in memory.
const READS_AT_ONCE: usize = 4;
/// How many archives' connections, and how many versions' lists of objects, are kept.
const KEPT: usize = 16;

/// A store's way to the archives.
pub struct Archiver {
    chains: Arc<Chains>,
    /// Each has one turn of its own, so that it goes on while others hang with all the shared ones.
    archives: Recent<(Archive, Arc<Semaphore>), KEPT>,
    objects: Recent<Arc<[Hash]>, KEPT>,
    transfers: Semaphore,
    reads: Semaphore,
    buffers: Arc<Pool>,
}

impl Part for Archiver {
    fn chains(&self) -> &Chains {
        &self.chains
    }
}

/// The right to one transfer. The last to end frees the spare buffers.
struct Turn<'a> {
    archiver: &'a Archiver,
    _permit: SemaphorePermit<'a>,
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        let Archiver { transfers, buffers, .. } = self.archiver;
        let mut others = 1..TRANSFERS_AT_ONCE - transfers.available_permits();
        buffers.keep_spares(|_| others.next().is_some());
    }
}

/// An extent that both this store and the archive have.
struct Base {
    copy: Arc<ExtentCopy>,
    header: Header,
}

impl Archiver {
    pub(crate) fn new(chains: Arc<Chains>) -> Arc<Self> {
        Arc::new(Self {
            chains,
            archives: Recent::default(),
            objects: Recent::default(),
            transfers: Semaphore::new(TRANSFERS_AT_ONCE),
            reads: Semaphore::new(READS_AT_ONCE),
            buffers: Pool::new(Budget::new("the extents that are being archived", u64::MAX), false),
        })
    }

    /// Uploads a part of a version, and returns once the bucket has acknowledged it.
    pub async fn upload(self: &Arc<Self>, session: &Session, order: ArchiveOrder) -> Result<Uploaded> {
        let (version, own_turn) = self.open(&order.manifest).await?;
        if let ArchivePart::Removal { origin } = order.part {
            return version.mark_removed(origin).await.map(|()| Uploaded::default());
        }
        if let ArchivePart::Pins { record, changes, follows } = order.part {
            return version.put_pins(record, changes, &follows).await.map(|()| Uploaded::default());
        }
        let layout = session.layout(order.layout, None).await?;
        match order.part {
            ArchivePart::Extent { state, base } if state.id.index < layout.extent_count() => {
                let _turn = self.turn(&own_turn).await;
                self.upload_extent(&version, state, (base, order.is_checked), layout.lanes(state.id.index))
                    .await
            }
            ArchivePart::Manifest { info, objects, descent, model_pins, pin_changes }
                if objects.len() == layout.extent_count() as usize =>
            {
                let (contents, now) =
                    (Contents { layout, objects: objects.into() }, self.chains.environment.unix_ms());
                let bytes = version
                    .put_manifest(
                        &order.manifest,
                        &info,
                        &contents,
                        (descent.as_deref(), model_pins.as_ref(), pin_changes),
                        (now, order.is_checked),
                    )
                    .await?;
                let is_removed = match descent.filter(|it| order.is_checked && it.copy_of.is_none()) {
                    Some(descent) => version.is_marked_removed(descent.origin).await?,
                    None => false,
                };
                Ok(Uploaded { object: order.manifest.id, bytes, is_removed })
            }
            _ => Err(Error::invalid("what is to be archived doesn't fit its layout")),
        }
    }

    async fn upload_extent(
        self: &Arc<Self>,
        version: &Archived,
        state: State,
        (base, is_checked): (Option<ArchivedExtent>, bool),
        lanes: Lanes,
    ) -> Result<Uploaded> {
        let copy = self.chains.find_readable(state.id, state.digest)?;
        lanes.check(copy.seal.len as usize)?;
        let base = self.find_base(base, is_checked).await?;
        if let Some(Base { header, .. }) = base.as_ref().filter(|base| base.header.gives(&copy.seal)) {
            return Ok(Uploaded { object: header.name(), ..Uploaded::default() });
        }
        let (header, body) = {
            let _permit = self.reads.acquire().await;
            self.chains.traffic.give_way().await;
            self.on_disk(move |part| part.make_object(&copy, base, &lanes)).await?
        };
        let bytes = version.put_extent(&header, body).await?;
        Ok(Uploaded { object: header.name(), bytes, is_removed: false })
    }

    /// There is none if this store or the bucket has lost it. The extent then starts a new chain.
    async fn find_base(&self, base: Option<ArchivedExtent>, is_checked: bool) -> Result<Option<Base>> {
        let Some(base) = base else { return Ok(None) };
        let Ok(copy) = self.chains.find_readable(base.state.id, base.state.digest) else { return Ok(None) };
        let (version, _) = self.open(&base.manifest).await?;
        let footing = async {
            let objects = self.objects.get_or_fetch(base.manifest.id, objects_of(&version)).await?;
            self.chains.traffic.give_way().await;
            version.footing(object_of(&objects, &base)?, is_checked).await
        };
        match footing.await {
            Ok(header) => Ok(header.gives(&copy.seal).then_some(Base { copy, header })),
            Err(error) if error.kind == ErrorKind::Lost => Ok(None),
            Err(error) => Err(error),
        }
    }

    fn make_object(
        &self,
        copy: &Arc<ExtentCopy>,
        base: Option<Base>,
        lanes: &Lanes,
    ) -> Result<(Header, Bytes), Fault> {
        let (seal, base) = (&copy.seal, base.filter(|base| base.copy.seal.len == copy.seal.len));
        let on =
            |base: &Base, delta: Summed| Some((base.header.followed_by(&delta, seal)?, delta.bytes.into()));
        if let Some(object) = base.as_ref().and_then(|base| on(base, self.own_delta(copy, base)?)) {
            return Ok(object);
        }
        let whole = self.read(copy)?;
        let compare = |base: &Base| {
            let old = Resident::new(base.copy.seal.clone(), self.read(&base.copy).ok()?.into());
            self.chains.proven_delta(seal, lanes, &old, &whole)
        };
        let delta = base.and_then(|base| on(&base, compare(&base)?));
        Ok(delta.unwrap_or_else(|| (Header::of_whole(seal), Bytes::from_owner(Whole(whole)))))
    }

    /// The delta that the writer sent, if that leads from the base and this store has seen it give the right bytes.
    fn own_delta(&self, copy: &ExtentCopy, base: &Base) -> Option<Summed> {
        let delta = self.chains.index.lock().delta(copy.state())?.clone();
        let link = delta
            .link
            .as_ref()
            .filter(|it| it.parent == base.copy.state() && delta.was_rebuilt.load(Relaxed))?;
        let read = Summed::new(delta.read_delta(&self.chains.index).ok()?.0.to_vec());
        (read.checksum == link.sum).then_some(read)
    }

    /// A private copy of an extent that matches its seal.
    fn read(&self, copy: &Arc<ExtentCopy>) -> Result<Buffer, Fault> {
        let mut buffer = self.buffers.take(copy.seal.len as usize)?;
        self.chains.rebuild(copy, Wanted::Again, |rebuilder| rebuilder.fill(0, &mut buffer))?;
        // Rebuilding trusts an extent that is in memory.
        if !copy.seal.matches(0, &buffer) {
            copy.uncache();
            return Err(Fault::Damaged(format!("{} is damaged in this store's memory", copy.seal.id)));
        }
        Ok(buffer)
    }

    /// Fetches an extent. A bucket that doesn't answer counts as a store that doesn't: it may still have the bytes.
    pub(crate) async fn download(&self, extent: &ArchivedExtent) -> Result<Memory, Fault> {
        let fetched = async {
            // A push may have given the version other objects than those that are kept here.
            let (version, _) = self.open(&extent.manifest).await?;
            version.extent(object_of(&objects_of(&version).await?, extent)?).await
        };
        fetched.await.map_err(|error| match error.kind {
            ErrorKind::Lost => Fault::Absent(error.message),
            _ => Fault::Unreachable(error.message),
        })
    }

    async fn open(&self, name: &ManifestName) -> Result<(Archived, Arc<Semaphore>)> {
        let chains = self.chains.clone();
        let give_way = move || {
            let chains = chains.clone();
            async move { chains.traffic.give_way().await }.boxed()
        };
        let open = async { Ok((Archive::open_paced(&name.url, give_way)?, Arc::new(Semaphore::new(1)))) };
        let (archive, own_turn) = self.archives.get_or_fetch(Hash::of(name.url.as_bytes()), open).await?;
        Ok((archive.version(name), own_turn))
    }

    async fn turn<'a>(&'a self, own: &'a Semaphore) -> Turn<'a> {
        let permit = tokio::select! {
            biased;
            permit = self.transfers.acquire() => permit,
            permit = own.acquire() => permit,
        };
        Turn { archiver: self, _permit: permit.expect("it is never closed") }
    }
}

async fn objects_of(version: &Archived) -> Result<Arc<[Hash]>> {
    version.objects(&version.manifest().await?).await
}

fn object_of(objects: &[Hash], ArchivedExtent { state, .. }: &ArchivedExtent) -> Result<Hash> {
    let lacking = || Error::lost(format!("the archive doesn't have {}", state.id));
    objects.get(state.id.index as usize).copied().ok_or_else(lacking)
}

struct Whole(Buffer);

impl AsRef<[u8]> for Whole {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}
