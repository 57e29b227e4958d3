//! Reading extents that aren't whole in memory: from their files, or rebuilt from their chains.
//!
//! Checking a parcel takes every chunk that it touches, which for a narrow column is the whole extent. So an
//! extent that is in demand returns to memory for a while, if the budget has room. Otherwise it passes
//! through a buffer of one chunk.

use std::{
    ops::{Deref, Range},
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use reshard_base::Result;
use reshard_memory::{Budget, Buffer, Pool};
use reshard_plan::{CHUNK_BYTES, Gather};
use reshard_source::Resident;
use reshard_wire::Seal;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::Instant,
};

use super::Cache;
use crate::{
    chains::{Chains, Part},
    copy::{ExtentCopy, Reads},
    fault::Fault,
    file::Wanted,
};

/// How many whole extents are read into memory beyond the budget at a time, for fills, repair or readers. Each
/// waits for the disk and computes in turn, so it takes several to keep both busy.
const LOADS_OVER_BUDGET: usize = 8;
/// How many may be there. Those that are loaded wait for their askers, so a few that are paused hold up no other.
const EXTENTS_OVER_BUDGET: usize = 16;
/// How many parcels are read from the disk at a time, each through a buffer of its own.
const SCANS_AT_ONCE: usize = 16;
/// An extent is loaded once reads have touched one in this many of its chunks.
const LOAD_AT_ONE_IN: usize = 4;
/// How long reads count towards that, and a loaded extent stays, after the last read.
const DEMAND_LASTS: Duration = Duration::from_secs(3);

/// Bounds the memory that reading takes beyond the budget.
pub(crate) struct Permits {
    scans: Semaphore,
    loads: Arc<Semaphore>,
    extents: Arc<Semaphore>,
    /// For those extents, and for the one that is being compacted.
    buffers: Arc<Pool>,
}

impl Default for Permits {
    fn default() -> Self {
        Self {
            scans: Semaphore::new(SCANS_AT_ONCE),
            loads: Semaphore::new(LOADS_OVER_BUDGET).into(),
            extents: Semaphore::new(EXTENTS_OVER_BUDGET).into(),
            buffers: Pool::new(Budget::new("the extents that are being read", u64::MAX), false),
        }
    }
}

impl Permits {
    /// A buffer that is at least as long as the extent. There are few sizes, so that buffers are reused.
    pub fn extent_buffer(&self, seal: &Seal) -> Result<Buffer> {
        self.buffers.take((seal.len as usize).next_power_of_two())
    }

    /// Waits until one more whole extent may be read into memory beyond the budget.
    pub async fn turn_over_budget(&self) -> OwnedSemaphorePermit {
        self.loads.clone().acquire_owned().await.expect("it is never closed")
    }

    /// Frees the spare buffers, but for this many.
    pub fn keep_spares(&self, count: usize) {
        let mut places = 0..self.buffers.spare_ids().len().saturating_sub(count);
        self.buffers.keep_spares(|_| places.next().is_none());
    }
}

/// What a parcel is sent from.
pub(crate) enum Span {
    /// The whole extent.
    Memory(Whole),
    /// The parcel itself.
    Packed(Vec<u8>),
}

/// All of an extent's bytes. Whatever is made of them counts only once they have passed a check after that.
pub(crate) struct Whole {
    pub bytes: Resident,
    copy: Arc<ExtentCopy>,
    chains: Arc<Chains>,
    /// Counts them, if they are beyond the budget.
    _permit: Option<OwnedSemaphorePermit>,
}

impl Whole {
    /// Checks all the bytes, and blocks meanwhile. Damaged ones leave the cache.
    pub fn check(&self) -> Result<()> {
        self.bytes.check(0..self.len())().inspect_err(|_| self.drop_damaged())
    }

    /// [`Self::check`] for the bytes in `span`, without blocking.
    pub async fn verify(&self, span: Range<usize>) -> Result<()> {
        self.bytes.verify(&self.chains.environment, span).await.inspect_err(|_| self.drop_damaged())
    }

    fn drop_damaged(&self) {
        self.copy.drop_damaged(&self.chains.index, &self.bytes);
    }
}

impl Deref for Whole {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.bytes
    }
}

impl AsRef<[u8]> for Whole {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

impl Cache {
    /// Gets a parcel's bytes, checked if they come from the disk.
    pub(crate) async fn read(
        self: &Arc<Self>,
        copy: &Arc<ExtentCopy>,
        gather: &Gather,
    ) -> Result<Span, Fault> {
        let span = gather.span();
        if let Some(memory) =
            self.cached(copy, span.end.div_ceil(CHUNK_BYTES) - span.start / CHUNK_BYTES).await?
        {
            return Ok(Span::Memory(self.whole(copy, memory, None)));
        }
        let (copy, gather, _permit) = (copy.clone(), gather.clone(), self.reading.scans.acquire().await);
        self.on_disk_for(copy.seal.id, move |part| {
            let mut parcel = vec![0; gather.check(copy.seal.len.into())? as usize];
            part.chains.rebuild(&copy, Wanted::Again, |rebuilder| {
                rebuilder.scan(&part.chains.files, span.clone(), |chunk, at| {
                    gather.pack_window(chunk, at, &mut parcel)
                })
            })?;
            Ok(Span::Packed(parcel))
        })
        .await
    }

    /// Gets a whole extent, checked if it comes from the disk.
    pub(crate) async fn read_whole(self: &Arc<Self>, copy: &Arc<ExtentCopy>) -> Result<Whole, Fault> {
        match self.cached(copy, copy.seal.sums.len()).await? {
            Some(memory) => Ok(self.whole(copy, memory, None)),
            None => self.read_over_budget(copy, Wanted::Again).await,
        }
    }

    /// [`Self::read_whole`] for an extent that won't be wanted again, and so shouldn't stay in memory.
    pub(crate) async fn read_once(self: &Arc<Self>, copy: &Arc<ExtentCopy>) -> Result<Whole, Fault> {
        self.read_over_budget(copy, Wanted::Once).await
    }

    /// [`Self::read_once`] for bytes that are sent with their seal. Their receiver would find damage too, but can't mend it.
    pub(crate) async fn read_to_send(self: &Arc<Self>, copy: &Arc<ExtentCopy>) -> Result<Whole, Fault> {
        let cached = copy.memory.lock().clone().map(|memory| self.whole(copy, memory, None));
        match cached {
            Some(whole) if whole.verify(0..whole.len()).await.is_ok() => Ok(whole),
            _ => self.read_once(copy).await,
        }
    }

    fn whole(&self, copy: &Arc<ExtentCopy>, bytes: Resident, _permit: Option<OwnedSemaphorePermit>) -> Whole {
        Whole { bytes, copy: copy.clone(), chains: self.chains.clone(), _permit }
    }

    async fn read_over_budget(
        self: &Arc<Self>,
        copy: &Arc<ExtentCopy>,
        wanted: Wanted,
    ) -> Result<Whole, Fault> {
        if let Some(memory) = copy.memory.lock().clone() {
            return Ok(self.whole(copy, memory, None));
        }
        let permit = self.reading.extents.clone().acquire_owned().await.expect("it is never closed");
        let _turn = self.reading.turn_over_budget().await;
        let bytes = self.load(copy, self.reading.extent_buffer(&copy.seal)?, wanted).await?;
        Ok(self.whole(copy, bytes, Some(permit)))
    }

    /// Puts the whole extent at the start of the buffer.
    async fn load(
        self: &Arc<Self>,
        copy: &Arc<ExtentCopy>,
        mut buffer: Buffer,
        wanted: Wanted,
    ) -> Result<Resident, Fault> {
        let copy = copy.clone();
        self.on_disk_for(copy.seal.id, move |part| {
            let bytes = &mut buffer[..copy.seal.len as usize];
            part.chains.rebuild(&copy, wanted, |rebuilder| rebuilder.fill(0, bytes))?;
            Ok(Resident::new(copy.seal.clone(), buffer.into()))
        })
        .await
    }

    /// The copy's memory, loaded if this read of `chunks` makes that worthwhile. Loading evicts no extent.
    async fn cached(
        self: &Arc<Self>,
        copy: &Arc<ExtentCopy>,
        chunks: usize,
    ) -> Result<Option<Resident>, Fault> {
        // Held while it loads, so that reads which come together wait for one load.
        let mut reads = copy.reads.lock().await;
        if let Some(memory) = copy.memory.lock().clone() {
            reads.last = reads.last.map(|_| Instant::now());
            return Ok(Some(memory));
        }
        *reads = Reads { chunks: reads.chunks + chunks, last: Some(Instant::now()) };
        let worthwhile = reads.chunks * LOAD_AT_ONE_IN >= copy.seal.sums.len()
            && !copy.quarantined.load(Relaxed)
            && !self.is_memory_short_for(&copy.seal);
        let Some(Ok(buffer)) = worthwhile.then(|| self.pool.take(copy.seal.len as usize)) else {
            return Ok(None);
        };
        match self.load(copy, buffer, Wanted::Again).await {
            Ok(loaded) => Ok(Some(copy.memory.lock().insert(loaded).clone())),
            // The damage may be in chunks that this read doesn't need.
            Err(Fault::Damaged(_)) => Ok(None),
            Err(fault) => Err(fault),
        }
    }

    /// Lets go of the loaded extents that nobody reads any more.
    pub(crate) fn unload_idle(&self) {
        for copy in self.chains.copies() {
            let Ok(mut reads) = copy.reads.try_lock() else { continue };
            if reads.last.is_some_and(|last| last.elapsed() > DEMAND_LASTS) {
                *reads = Reads::default();
                copy.uncache();
            }
        }
    }
}
