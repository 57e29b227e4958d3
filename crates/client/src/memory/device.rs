//! The caller's arrays on a device, which are summed and patched there. See `journal/reader-on-a-device.md`.

use std::{
    ops::Range,
    sync::{
        Arc, Weak,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use parking_lot::Mutex;
use reshard_base::{Error, ErrorKind, Result};
use reshard_memory::Sharing;
use reshard_plan::{
    DeviceArrays, PatchPlan, PlanId, Sum, View,
    flat::{Batch, Sink, StepBatcher, Totals},
};
use reshard_wire::message::Patch;

use super::{
    ViewMemory,
    batches::{PatchSet, Patched, Pieces, Prior, Window, WriteError},
};

/// What runs [flat operations](reshard_plan::flat) on one device. Calls may come from several threads at once, and each is
/// complete when it returns.
pub trait Device: Send + Sync {
    /// A batch in the device's memory, which dropping it frees.
    type Kept: Send + Sync;

    /// The scratch memory that it has set aside, so that running a batch needs no more.
    fn scratch_bytes(&self) -> usize;

    /// Copies a batch to the device, and touches no array. The error is `Full` if there is no room for it.
    fn keep(&self, batch: &Batch) -> Result<Self::Kept>;

    /// Runs a batch by way of the scratch memory, and gives its totals.
    fn run(&self, batch: &Batch) -> Result<Vec<i64>>;

    /// Whether batches that it has kept are still as they were given. A flipped bit could send a write anywhere.
    fn are_sound(&self, batches: &[Self::Kept]) -> Result<bool>;

    /// Runs batches that it has kept, and gives the totals of each.
    fn run_kept(&self, batches: &[Self::Kept]) -> Result<Vec<Vec<i64>>>;

    /// Copies the arrays' bytes from this place in their span to the host.
    fn download(&self, start: u64, bytes: &mut [u8]) -> Result<()>;
}

/// Arrays on a device, as a reader's memory. The host keeps no copy of them.
pub struct DeviceMemory<D: Device> {
    device: D,
    arrays: DeviceArrays,
    summer: Mutex<Option<(PlanId, Summer<D>)>>,
    loaded: Mutex<Option<Loaded<D>>>,
}

/// The batches that sum some pieces. They run in the order in which they were made.
pub(crate) struct Summer<D: Device> {
    empty: Totals,
    kept: Vec<D::Kept>,
    pieces_of_kept: Vec<Range<usize>>,
    /// Those that the device had no room for.
    on_host: Vec<Batch>,
}

/// The steps of the patches that were preloaded last.
struct Loaded<D: Device> {
    patches: Weak<PatchSet>,
    /// It is `None` if the device had no room for them.
    kept: Option<Vec<D::Kept>>,
}

impl<D: Device> Summer<D> {
    /// Has the device keep as many as it can of the batches that `make` gives.
    pub fn new(device: &D, make: impl FnOnce(Sink<'_>) -> Result<Totals>) -> Result<Self> {
        let (kept, on_host) = (Mutex::new(Vec::new()), Mutex::new(Vec::new()));
        let empty = make(&|batch| {
            let has_room = on_host.lock().is_empty();
            match has_room.then(|| unless_full(device.keep(batch))).transpose()?.flatten() {
                Some(there) => kept.lock().push((there, batch.pieces.clone())),
                None => on_host.lock().push(batch.clone()),
            }
            Ok(())
        })?;
        let (kept, pieces_of_kept) = kept.into_inner().into_iter().unzip();
        Ok(Self { empty, kept, pieces_of_kept, on_host: on_host.into_inner() })
    }

    /// It must be made again otherwise.
    pub fn is_sound(&self, device: &D) -> Result<bool> {
        device.are_sound(&self.kept)
    }

    pub fn run(&self, device: &D) -> Result<Vec<Sum>> {
        let mut totals = self.empty.clone();
        for (at, found) in device.run_kept(&self.kept)?.iter().enumerate() {
            totals.add(self.pieces_of_kept[at].clone(), found)?;
        }
        for batch in &self.on_host {
            totals.add(batch.pieces.clone(), &device.run(batch)?)?;
        }
        Ok(totals.into_sums())
    }
}

fn unless_full<T>(outcome: Result<T>) -> Result<Option<T>> {
    match outcome {
        Err(error) if error.kind == ErrorKind::Full => Ok(None),
        other => other.map(Some),
    }
}

impl<D: Device> DeviceMemory<D> {
    /// The device must count words from the start of the arrays' span.
    pub fn new(device: D, arrays: DeviceArrays) -> Self {
        assert!(device.scratch_bytes() >= Batch::MIN_SCRATCH_BYTES, "a device needs more scratch memory");
        Self { device, arrays, summer: Mutex::default(), loaded: Mutex::default() }
    }

    /// Makes the batches with the cuts of those pieces that don't have the target's sum in `found`.
    fn batch_steps(
        &self,
        pieces: Pieces<'_>,
        patches: &PatchSet,
        found: &[Sum],
        (sink, is_undoing): (Sink<'_>, bool),
    ) -> Result<()> {
        let (plan, next, outcome) = (pieces.plan, AtomicUsize::new(0), Mutex::new(Ok(())));
        let work = || {
            let batcher = StepBatcher::new(self.device.scratch_bytes(), sink);
            let mut batcher = if is_undoing { batcher.undoing() } else { batcher };
            while let Some(&piece) = plan.memory_order().get(next.fetch_add(1, Relaxed)) {
                if let Patch::Cuts(cuts) = &patches.pieces[piece]
                    && found[piece] != patches.target[piece]
                {
                    cuts.iter()
                        .try_for_each(|cut| plan.batch_steps((piece, cut), &self.arrays, &mut batcher))?;
                }
            }
            batcher.finish()
        };
        pieces.threads.for_patches(patches.pieces.iter().map(Patch::bytes).sum()).each(|| {
            if let Err(error) = work() {
                next.store(plan.extents().len(), Relaxed);
                *outcome.lock() = Err(error);
            }
        });
        outcome.into_inner()
    }

    fn write(&self, pieces: Pieces<'_>, patches: &Arc<PatchSet>, found: &[Sum]) -> Result<()> {
        let run = |batch: &Batch| self.device.run(batch).map(drop);
        let is_as_loaded = |piece: usize| {
            found[piece] == patches.base[piece] || matches!(patches.pieces[piece], Patch::Whole(_))
        };
        let loaded = self.loaded.lock().take_if(|loaded| loaded.is_of(patches));
        match loaded.and_then(|loaded| loaded.kept).filter(|_| (0..found.len()).all(is_as_loaded)) {
            Some(kept) if self.device.are_sound(&kept)? => drop(self.device.run_kept(&kept)?),
            _ => self.batch_steps(pieces, patches, found, (&run, false))?,
        }
        let whole = patches.pieces.iter().enumerate().filter_map(|(piece, patch)| match patch {
            Patch::Whole(bytes) if found[piece] != patches.target[piece] => Some((piece, &bytes[..])),
            _ => None,
        });
        pieces.plan.batch_fills(whole, &self.arrays, (self.device.scratch_bytes(), &run))
    }

    fn with_summer<T>(&self, plan: &PatchPlan, work: impl FnOnce(&Summer<D>) -> Result<T>) -> Result<T> {
        plan.check_device(&self.arrays)?;
        let mut known = self.summer.lock();
        let summer = match known.take().filter(|(id, _)| id == plan.id()) {
            Some((_, summer)) if summer.is_sound(&self.device)? => summer,
            _ => Summer::new(&self.device, |sink| {
                plan.batch_sums(&self.arrays, self.device.scratch_bytes(), sink)
            })?,
        };
        work(&known.insert((plan.id().clone(), summer)).1)
    }
}

impl<D: Device> Loaded<D> {
    fn is_of(&self, patches: &Arc<PatchSet>) -> bool {
        std::ptr::eq(self.patches.as_ptr(), &**patches)
    }
}

impl<D: Device> ViewMemory for DeviceMemory<D> {
    fn spans(&self) -> Arc<[Range<usize>]> {
        self.arrays.spans().clone()
    }

    fn sharing(&self) -> Sharing {
        Sharing::Private
    }

    fn may_fail(&self) -> bool {
        true
    }

    fn fits(&self, view: &View) -> Result<()> {
        self.arrays.fit(view)
    }

    fn preload(&self, pieces: Pieces<'_>, patches: &Arc<PatchSet>) -> Result<()> {
        self.with_summer(pieces.plan, |_| Ok(()))?;
        let mut loaded = self.loaded.lock();
        if loaded.as_ref().is_some_and(|loaded| loaded.is_of(patches)) {
            return Ok(());
        }
        // The last ones make room first.
        *loaded = None;
        let kept = Mutex::new(Vec::new());
        let keep = |batch: &Batch| self.device.keep(batch).map(|there| kept.lock().push(there));
        let has_fit = unless_full(self.batch_steps(pieces, patches, &patches.base, (&keep, false)))?;
        *loaded =
            Some(Loaded { patches: Arc::downgrade(patches), kept: has_fit.map(|()| kept.into_inner()) });
        Ok(())
    }

    fn unload(&self, patches: &Arc<PatchSet>) {
        self.loaded.lock().take_if(|loaded| loaded.is_of(patches) || loaded.patches.strong_count() == 0);
    }

    fn sum(&self, pieces: Pieces<'_>, only: Option<&[usize]>) -> Result<Vec<Sum>> {
        let all = self.with_summer(pieces.plan, |summer| summer.run(&self.device))?;
        Ok(only.map(|only| only.iter().map(|&piece| all[piece]).collect()).unwrap_or(all))
    }

    fn read(&self, pieces: Pieces<'_>, piece: usize) -> Result<Vec<u8>> {
        pieces.plan.read_from_device(piece, &self.arrays, |start, bytes| self.device.download(start, bytes))
    }

    fn patch(
        &mut self,
        pieces: Pieces<'_>,
        patches: &Arc<PatchSet>,
        prior: Prior<'_>,
    ) -> Result<Patched, WriteError> {
        pieces.plan.check_device(&self.arrays)?;
        let can_be_undone =
            matches!(prior, Prior::Unknown) && patches.pieces.iter().all(|it| matches!(it, Patch::Cuts(_)));
        // The one sum comes after the write. Steps are added, so it is right only if the arrays were right before.
        let found = match prior {
            Prior::Summed(found) | Prior::Dated(found, _) => found,
            Prior::Unknown if can_be_undone => &patches.base,
            Prior::Unknown => &self.sum(pieces, None)?,
            Prior::Shared => {
                return Err(Error::invalid("a device's memory can't be patched as shared").into());
            }
        };
        if !patches.lacking(found).is_empty() {
            return Ok(Patched::Lacking { is_torn: false });
        }
        self.write(pieces, patches, found).map_err(WriteError::torn)?;
        let is_exact = self.sum(pieces, None).map_err(WriteError::torn)?[..] == patches.target[..];
        if !is_exact && can_be_undone {
            let run = |batch: &Batch| self.device.run(batch).map(drop);
            self.batch_steps(pieces, patches, found, (&run, true)).map_err(WriteError::torn)?;
        }
        Ok(if is_exact { Patched::All } else { Patched::Lacking { is_torn: !can_be_undone } })
    }

    fn copy(&mut self, window: &Window<'_>) -> Result<(), WriteError> {
        self.fits(window.view)?;
        let run = |batch: &Batch| self.device.run(batch).map(drop);
        let fill = |copies: &reshard_plan::ApplyPlan| {
            Ok(copies.batch_fills(window.bytes, &self.arrays, (self.device.scratch_bytes(), &run)))
        };
        window.with_copies(fill)?.map_err(WriteError::torn)
    }
}
