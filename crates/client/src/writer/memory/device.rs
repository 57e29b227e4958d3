//! Arrays on a device, which compares them with the snapshot. See `journal/writer-on-a-device.md`.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use futures::future::BoxFuture;
use parking_lot::{Mutex, MutexGuard};
use reshard_base::{Error, Result};
use reshard_memory::Memory;
use reshard_plan::{
    Checksums, DeviceSources, Layout, Load, NonFinite, PlanId, ReplicaSums, SnapshotPlan, Sum, Update,
    Updated,
    flat::{Batch, Change, Differences, Run},
};
use reshard_session::Environment;

use super::{Compared, Inlet, RankLayout, WholeBytes, WriterMemory, host::for_each_on_threads, pages::Pages};
use crate::memory::{Device, Summer};

/// The device takes one extent at a time, and the other threads encode what it has found.
const MAX_THREADS: usize = 16;

/// A device that keeps a snapshot. It also has a *tray*, to which its batches pack and fill, and which they sum.
pub trait Comparer: Device + Clone + 'static {
    /// One extent of the snapshot, in the device's memory or in memory that it reads quickly.
    type Extent: Send + Sync;
    /// Bytes that have come from the device.
    type Bytes: AsRef<[u8]>;

    /// A multiple of 16, and at least the longest extent.
    fn tray_bytes(&self) -> usize;

    /// Memory for an extent.
    fn extent(&self, len: usize) -> Result<Self::Extent>;

    /// Copies an extent from the host.
    fn write(&self, extent: &Self::Extent, bytes: &[u8]) -> Result<()>;

    /// Copies an extent to the host.
    fn read(&self, extent: &Self::Extent, bytes: &mut [u8]) -> Result<()>;

    /// Makes an extent equal to the start of the tray. It gives the fields of the [`Differences`] of each run.
    fn take(&self, extent: &Self::Extent, runs: &[Run]) -> Result<Vec<[Self::Bytes; 4]>>;
}

/// What each publish is given: the arrays, and the batches that have been made for them.
pub struct DeviceSource<D: Comparer> {
    device: D,
    arrays: DeviceSources,
    programs: Mutex<Programs<D>>,
}

type Program<D> = (Load, Summer<D>);

struct Programs<D: Device> {
    plan: PlanId,
    extents: BTreeMap<u32, Program<D>>,
    replicas: Option<Vec<Program<D>>>,
}

impl<D: Device> Programs<D> {
    fn new(plan: PlanId) -> Self {
        Self { plan, extents: BTreeMap::new(), replicas: None }
    }
}

impl<D: Comparer> DeviceSource<D> {
    /// The device must count the arrays' words from the start of their span, and have the tray of the snapshot's.
    pub fn new(device: D, arrays: DeviceSources) -> Self {
        assert!(device.scratch_bytes() >= Run::MIN_SCRATCH_BYTES, "a device needs more scratch memory");
        Self { device, arrays, programs: Programs::new(PlanId::default()).into() }
    }

    /// For [`DeviceSnapshot::new`].
    pub fn device(&self) -> &D {
        &self.device
    }

    /// Whoever has them has the tray.
    fn programs(&self, plan: &SnapshotPlan) -> MutexGuard<'_, Programs<D>> {
        let mut programs = self.programs.lock();
        if programs.plan != *plan.id() {
            *programs = Programs::new(plan.id().clone());
        }
        programs
    }

    fn program(&self, plan: &SnapshotPlan, load: Load) -> Result<Program<D>> {
        self.summer(plan, &load).map(|summer| (load, summer))
    }

    fn summer(&self, plan: &SnapshotPlan, load: &Load) -> Result<Summer<D>> {
        let scratch_bytes = self.device.scratch_bytes();
        Summer::new(&self.device, |sink| plan.batch_packs(load, &self.arrays, (scratch_bytes, sink)))
    }

    /// Puts a load on the tray, and gives its sums.
    fn run(&self, plan: &SnapshotPlan, (load, summer): &mut Program<D>) -> Result<Vec<Sum>> {
        if !summer.is_sound(&self.device)? {
            *summer = self.summer(plan, load)?;
        }
        let run = |batch: &Batch| self.device.run(batch).map(drop);
        plan.batch_fills(load, &self.arrays, (self.device.scratch_bytes(), &run))?;
        summer.run(&self.device)
    }
}

/// The memory of a writer whose arrays are on a device. Only changes cross the bus, unless an extent goes whole.
pub struct DeviceSnapshot<D: Comparer> {
    layout: Arc<Layout>,
    plan: Arc<SnapshotPlan>,
    extents: Arc<Extents<D>>,
}

struct Extents<D: Comparer> {
    layout: Arc<Layout>,
    plan: Arc<SnapshotPlan>,
    device: D,
    environment: Environment,
    all: BTreeMap<u32, Extent<D>>,
}

struct Extent<D: Comparer> {
    memory: D::Extent,
    len: usize,
    /// What it must give, if it has been filled. It is locked while the extent is read or written.
    sums: Mutex<Option<Checksums>>,
    /// Whether it may have a weight that isn't finite, which its changes wouldn't show. It is set under that lock.
    has_non_finite: AtomicBool,
}

impl<D: Comparer> Extents<D> {
    /// Brings an extent to the host, and checks it against the sum that was taken of the arrays.
    fn download(&self, extent: &Extent<D>, linear: Sum) -> Result<(Arc<Pages>, Checksums)> {
        let mut bytes = Memory::private(extent.len)?;
        self.device.read(&extent.memory, &mut bytes)?;
        let sums = Checksums::of(&bytes);
        if sums.linear != linear {
            return Err(Error::unavailable(
                "the snapshot was damaged on its device, or on its way from there",
            ));
        }
        Ok((Pages::new(bytes), sums))
    }
}

impl<D: Comparer> Inlet for Extents<D> {
    fn fill(&self, index: u32, bytes: Arc<Pages>) -> Result<Arc<Pages>> {
        let extent = &self.all[&index];
        let mut sums = extent.sums.lock();
        *sums = None;
        self.device.write(&extent.memory, bytes.memory())?;
        let mut screen = self.plan.screen(&self.layout, index, false);
        let has_nan = screen.check(0, None, bytes.memory()).is_err();
        extent.has_non_finite.store(has_nan || screen.passed() != NonFinite::Absent, Relaxed);
        *sums = Some(Checksums::of(bytes.memory()));
        Ok(bytes)
    }

    fn screen(&self, index: u32, old: Option<&[u8]>, new: &[u8]) -> Result<Option<String>> {
        self.plan.screen_whole(&self.layout, index, old, new)
    }
}

impl<D: Comparer> WholeBytes for (Arc<Extents<D>>, u32) {
    fn fetch(&self) -> BoxFuture<'_, Result<Arc<Pages>>> {
        let (extents, index) = self.clone();
        Box::pin(self.0.environment.blocking(move || {
            let extent = &extents.all[&index];
            let sums = extent.sums.lock();
            let sums = sums.as_ref().ok_or_else(|| Error::unavailable("the snapshot has moved on"))?;
            extents.download(extent, sums.linear).map(|(pages, _)| pages)
        }))
    }
}

impl<D: Comparer> DeviceSnapshot<D> {
    /// Takes all its memory now.
    pub fn new(RankLayout { layout, rank, shards, environment, .. }: RankLayout, device: D) -> Result<Self> {
        let plan = Arc::new(SnapshotPlan::new(&layout, rank, &shards)?);
        let extent = |index| {
            let len = layout.extent(index).len as usize;
            assert!(len <= device.tray_bytes(), "an extent must fit the tray");
            let (sums, has_non_finite) = Default::default();
            Ok((index, Extent { memory: device.extent(len)?, len, sums, has_non_finite }))
        };
        let all = layout.extents_of(rank).map(extent).collect::<Result<_>>()?;
        let extents = Extents { layout: layout.clone(), plan: plan.clone(), device, environment, all };
        Ok(Self { layout, plan, extents: extents.into() })
    }

    fn update(&self, source: &DeviceSource<D>, index: u32, update: Update) -> Result<Compared> {
        let (extent, lanes, device) = (&self.extents.all[&index], self.layout.lanes(index), &source.device);
        let mut sums = extent.sums.lock();
        let old = sums.take().filter(|_| update.wants_delta);
        let mut screen = update.screens.then(|| self.plan.screen(&self.layout, index, update.has_old));
        let runs = if old.is_some() { Run::all(&lanes, device.scratch_bytes()) } else { Vec::new() };
        let (linear, found) = {
            let mut programs = source.programs(&self.plan);
            let program = match programs.extents.entry(index) {
                Entry::Occupied(known) => known.into_mut(),
                Entry::Vacant(new) => {
                    new.insert(source.program(&self.plan, self.plan.load_of(&self.layout, index))?)
                }
            };
            (source.run(&self.plan, program)?[0], device.take(&extent.memory, &runs)?)
        };
        let found = found.iter().map(|fields| {
            let [ends, places, old, new] = fields.each_ref().map(AsRef::as_ref);
            Differences { ends, places, old, new }
        });
        let change =
            old.map(|old| Change::of(&lanes, (&old, linear), runs.iter().zip(found), screen.as_mut()));
        let mut non_finite = screen.map_or(NonFinite::Absent, |screen| screen.passed());
        if extent.has_non_finite.fetch_or(non_finite != NonFinite::Absent, Relaxed) && update.screens {
            non_finite = non_finite.max(NonFinite::Old);
        }
        let changed = match change.transpose()? {
            Some(Change::Delta(updated)) => {
                *sums = Some(updated.sums.clone());
                let updated = Updated { non_finite, ..updated };
                return Ok(Compared { index, updated, whole: Box::new((self.extents.clone(), index)) });
            }
            Some(Change::Dense(changed)) => Some(changed),
            Some(Change::Unproved) => {
                tracing::warn!(
                    "the snapshot of extent {index} was damaged on its device, so it is sent whole"
                );
                None
            }
            None => None,
        };
        let (pages, new) = self.extents.download(extent, linear)?;
        // Of a dense extent, the changes have been screened.
        if update.screens && changed.is_none() {
            let mut screen = self.plan.screen(&self.layout, index, false);
            screen.check(0, None, pages.memory())?;
            non_finite = screen.passed();
            extent.has_non_finite.store(non_finite != NonFinite::Absent, Relaxed);
        }
        *sums = Some(new.clone());
        let updated = Updated {
            sums: new,
            delta: None,
            old_sums: Vec::new(),
            lanes: lanes.count() as u64,
            changed,
            non_finite,
        };
        Ok(Compared { index, updated, whole: Box::new(pages) })
    }
}

impl<D: Comparer> WriterMemory for DeviceSnapshot<D> {
    type Arrays<'a> = DeviceSource<D>;

    fn check(&self, source: &DeviceSource<D>) -> Result<()> {
        self.plan.check_device(&source.arrays)
    }

    fn compare(
        &mut self,
        source: &DeviceSource<D>,
        extents: &[u32],
        update: Update,
        ready: &(dyn Fn(Compared) + Sync),
    ) -> Result<()> {
        let threads = self.extents.environment.threads().min(extents.len()).clamp(1, MAX_THREADS);
        for_each_on_threads(threads, extents.iter(), |&index| self.update(source, index, update).map(ready))
    }

    fn replica_sums(&self, source: &DeviceSource<D>) -> Result<ReplicaSums> {
        let (plan, mut programs) = (&self.plan, source.programs(&self.plan));
        let make = || {
            let loads = plan.replica_loads(source.device.tray_bytes() as u64);
            loads.into_iter().map(|load| source.program(plan, load)).collect()
        };
        let made = programs.replicas.take().map_or_else(make, Ok)?;
        let programs = programs.replicas.insert(made);
        let sums: Vec<_> =
            programs.iter_mut().map(|program| source.run(plan, program)).collect::<Result<_>>()?;
        Ok(plan.replica_sums_from(programs.iter().map(|(load, _)| load), &sums.concat()))
    }

    fn inlet(&self) -> Arc<dyn Inlet> {
        self.extents.clone()
    }
}
