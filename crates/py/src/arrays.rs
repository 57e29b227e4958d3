//! A list of shards with their arrays, examined once and checked again before every copy.

use std::{
    cell::LazyCell,
    ops::Range,
    sync::{
        OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use pyo3::{exceptions::PyException, ffi, intern, prelude::*, types::PyList};
use reshard_client::{DType, Destinations, DeviceMemory, DeviceSource, RawArray, Shard, Sources, ViewMemory};
use reshard_plan::{Declaration, DeviceArrays, DeviceSources};
use tokio::sync::{Mutex, MutexGuard};

use crate::{
    device::TorchDevice,
    error::{invalid, raise},
    memory::{Geometry, Lender},
    snapshot::{Snapshot, Source},
    wait::{seconds, take_turn},
    watched::{Access, Round, Watched, Whereabouts},
};

/// A Python `Shard`, the names of its array's dtype and of its `store_as`, the position of the lent tensor that its array
/// is a view of, and whether that is on a device.
type Entry<'py> = (Bound<'py, PyAny>, Bound<'py, PyAny>, Option<Bound<'py, PyAny>>, Option<usize>, bool);

/// The addresses that can't be written. The kernel is only asked if some array's memory is of unknown origin.
type ReadOnly = LazyCell<Vec<Range<usize>>>;

/// An array as it was first seen.
struct Seen {
    geometry: Geometry,
    /// Whether it is a destination whose memory may be from elsewhere than NumPy's or torch's allocator.
    is_foreign: bool,
}

impl Seen {
    fn raw(&self) -> RawArray {
        RawArray { data: self.geometry.address as *mut u8, strides: self.geometry.strides.to_vec() }
    }
}

enum Pointers {
    Sources(Source),
    /// Two threads may apply at once.
    Destinations(Box<Mutex<dyn ViewMemory>>),
}

#[pyclass(frozen, module = "reshard._native")]
pub struct Arrays {
    pub shards: Vec<Shard>,
    pub bytes: u64,
    seen: Vec<Seen>,
    watched: Vec<Watched>,
    /// The tensors that the caller lends. It fills the list for each call.
    lent: Py<PyList>,
    pointers: Pointers,
    /// The number of the version that they hold, or 0. It is set here, with the copy, because Ctrl-C can be raised
    /// between a native call and the next line of Python.
    version: AtomicU64,
    /// The arrays that the reader was given in their place, which may be the same memory.
    successor: OnceLock<Py<Arrays>>,
    /// The addresses that they cover: sorted, and apart from each other.
    spans: OnceLock<Vec<Range<i128>>>,
}

#[pymethods]
impl Arrays {
    #[new]
    fn new(
        entries: Vec<Entry<'_>>,
        writable: bool,
        lent: Bound<'_, PyList>,
        workspace: Option<&Bound<'_, PyAny>>,
    ) -> PyResult<Self> {
        let read_only: ReadOnly = LazyCell::new(reshard_memory::read_only_addresses);
        let (shards, seen, watched): (Vec<_>, Vec<_>, Vec<_>) = entries
            .iter()
            .map(|entry| examine(entry, writable.then_some(&read_only), &lent))
            .collect::<PyResult<_>>()?;
        let raw = seen.iter().map(Seen::raw).collect();
        let foreign = seen.iter().filter(|seen| seen.is_foreign).count();
        // SAFETY: the shards were made from these arrays. The pointers are only reached through `Locked`,
        // which shows that they are still right and keeps their memory in place. As with NumPy's own
        // operations, keeping other threads off the elements meanwhile is the caller's part.
        let pointers = unsafe {
            match (workspace, writable) {
                (Some(workspace), true) => {
                    let arrays = DeviceArrays::new(&shards, raw).map_err(raise)?;
                    let device = TorchDevice::new(workspace, arrays.span())?;
                    Pointers::Destinations(Box::new(Mutex::new(DeviceMemory::new(device, arrays))))
                }
                (Some(workspace), false) => {
                    let is_on_device = entries.iter().map(|entry| entry.4).collect();
                    let arrays = DeviceSources::new(&shards, raw, is_on_device).map_err(raise)?;
                    let device = TorchDevice::new(workspace, arrays.span())?;
                    Pointers::Sources(Source::Device(DeviceSource::new(device, arrays).into()))
                }
                (None, true) => Pointers::Destinations(Box::new(Mutex::new(
                    Destinations::strided(&shards, raw).map_err(raise)?.with_mapped_at_most(foreign),
                ))),
                (None, false) => Pointers::Sources(Source::Host(Sources::strided(raw))),
            }
        };
        let bytes = shards.iter().map(Shard::bytes).fold(0, u64::saturating_add);
        Ok(Self {
            shards,
            bytes,
            seen,
            watched,
            lent: lent.unbind(),
            pointers,
            version: AtomicU64::new(0),
            successor: OnceLock::new(),
            spans: OnceLock::new(),
        })
    }

    #[getter]
    fn version(&self) -> Option<u64> {
        Some(self.version.load(Relaxed)).filter(|number| *number > 0)
    }

    /// Has a write to these arrays that ends later, in another thread, tell `successor`.
    fn hand_over(&self, successor: Py<Self>) {
        _ = self.successor.set(successor);
    }

    /// Refuses what opening a writer would refuse on this rank alone, while the others wait for it.
    fn check_declarable(&self, aliases: Vec<(String, String)>, world_size: u32) -> PyResult<()> {
        Declaration::new(&self.shards, &aliases, world_size).map(drop).map_err(raise)
    }

    /// Refuses arrays that can't stand in for those that a writer or reader was opened with.
    fn check_like(&self, opened: &Self) -> PyResult<()> {
        let opened = &opened.shards;
        let (given, expected) = (self.shards.len(), opened.len());
        let problem = match self.shards.iter().zip(opened).position(|(new, old)| !same_box(new, old)) {
            _ if given != expected => format!("there are {given} shards instead of {expected}"),
            Some(at) => {
                format!("shard {at} is {} instead of {}", describe(&self.shards[at]), describe(&opened[at]))
            }
            None => return Ok(()),
        };
        Err(invalid(format!("other arrays must have the same boxes in the same order, but {problem}")))
    }
}

impl Arrays {
    /// Records that every element is now of this version, or that they are of no one version.
    pub fn note_filled(&self, version: Option<u64>) {
        self.version.store(version.unwrap_or(0), Relaxed);
        self.note_copied(version, self);
    }

    /// Records that `written`, which may be some of these arrays, now hold `version`.
    pub fn note_copied(&self, version: Option<u64>, written: &Self) {
        for arrays in self.with_successors() {
            let differs = arrays.version().is_some_and(|held| Some(held) != version);
            if differs && written.spans().any(|span| arrays.covers(&span)) {
                arrays.version.store(0, Relaxed);
            }
        }
    }

    /// The version that the arrays hold which the reader has now.
    pub fn readers_version(&self) -> Option<u64> {
        self.with_successors().last().and_then(Self::version)
    }

    /// Whether writing `other` may change these arrays, or any that the reader was given in their place.
    pub fn is_reached_by(&self, other: &Self) -> bool {
        self.with_successors().any(|arrays| other.spans().any(|span| arrays.covers(&span)))
    }

    fn with_successors(&self) -> impl Iterator<Item = &Self> {
        std::iter::successors(Some(self), |arrays| arrays.successor.get().map(Py::get))
    }

    fn spans(&self) -> impl Iterator<Item = Range<i128>> {
        self.shards.iter().zip(&self.seen).filter_map(|(shard, seen)| seen.geometry.span(shard.dtype.size()))
    }

    /// Whether any of the arrays reaches into these addresses.
    fn covers(&self, addresses: &Range<i128>) -> bool {
        let spans = self.spans.get_or_init(|| {
            let mut sorted: Vec<_> = self.spans().collect();
            sorted.sort_unstable_by_key(|span| span.start);
            let mut merged = Vec::<Range<i128>>::new();
            for span in sorted {
                match merged.last_mut() {
                    Some(last) if span.start <= last.end => last.end = last.end.max(span.end),
                    _ => merged.push(span),
                }
            }
            merged
        });
        let next = spans.partition_point(|span| span.end <= addresses.start);
        spans.get(next).is_some_and(|span| span.start < addresses.end)
    }

    /// Checks that no array has changed, and keeps their memory in place until the lenders are dropped.
    pub fn lock<'py>(&self, py: Python<'py>) -> PyResult<(Locked<'_>, Vec<Lender<'py>>)> {
        Ok((Locked(&self.pointers), self.borrow(self.lent.bind(py))?))
    }

    /// Whether these are a reader's shared arrays, and something else has written them. It doesn't wait for another
    /// thread's call, which may be waiting for the stores. So `lent` has the tensors, if any are lent for each call.
    pub fn are_overwritten(&self, reader: &reshard_client::Reader, lent: &Bound<'_, PyList>) -> bool {
        if !reader.shares_arrays() || self.watched.iter().any(Watched::is_on_device) {
            return false;
        }
        let (Pointers::Destinations(memory), Ok(_lenders)) = (&self.pointers, self.borrow(lent)) else {
            return false;
        };
        lent.py().detach(|| match memory.try_lock() {
            Ok(memory) => reader.finds_overwritten(&*memory),
            Err(_) => {
                // SAFETY: the shards were made from these arrays, which are on the host and are kept in place by the
                // lenders. They are only read, in a turn that keeps this process's writes off them.
                let second =
                    unsafe { Destinations::strided(&self.shards, self.seen.iter().map(Seen::raw).collect()) };
                second.is_ok_and(|memory| reader.finds_overwritten(&memory))
            }
        })
    }

    fn borrow<'py>(&self, lent: &Bound<'py, PyList>) -> PyResult<Vec<Lender<'py>>> {
        let (py, mut round) = (lent.py(), Round::new(lent));
        let check = |(shard, watched): (&Shard, &Watched)| {
            watched.check(&mut round).map_err(|error| about(py, &shard.name, error))
        };
        without_gc(py, || self.shards.iter().zip(&self.watched).map(check).collect())
    }

    /// A snapshot for a writer's arrays. Making it reads no element, so the arrays aren't checked.
    pub async fn snapshot(&self, rank: reshard_client::RankLayout) -> reshard_client::Result<Snapshot> {
        Snapshot::new(rank, Locked(&self.pointers).sources()?).await
    }

    /// Has a reader's memory take a version's patches ahead. That touches no element, so the arrays aren't checked.
    pub async fn preload(&self, staged: &reshard_client::Staged, timeout: f64) -> reshard_client::Result<()> {
        staged.preload(&*Locked(&self.pointers).destinations(timeout).await?.0)
    }

    /// Has a reader's memory free what it has preloaded of a version, unless another call is using it.
    pub fn unload(&self, staged: &reshard_client::Staged) {
        if let Pointers::Destinations(memory) = &self.pointers
            && let Ok(memory) = memory.try_lock()
        {
            staged.unload(&*memory);
        }
    }

    /// Refuses a write that went to memory which an array has left meanwhile. `lenders` are from [`Self::lock`].
    pub fn check_unmoved(&self, lenders: &[Lender<'_>]) -> PyResult<()> {
        for (shard, lender) in self.shards.iter().zip(lenders) {
            if lender.has_moved()? {
                return Err(invalid(format!(
                    "tensor {:?}: another thread replaced its storage during the read, so it may have parts of two \
                     versions: pass the current arrays to rebind(), and read again",
                    shard.name
                )));
            }
        }
        Ok(())
    }
}

/// Owners are objects that Python's collector counts, so making many would have it scan the whole heap.
fn without_gc<T>(_: Python<'_>, work: impl FnOnce() -> T) -> T {
    // SAFETY: the GIL is held.
    let was_enabled = unsafe { ffi::PyGC_Disable() } != 0;
    let result = work();
    if was_enabled {
        // SAFETY: the GIL is held.
        unsafe { ffi::PyGC_Enable() };
    }
    result
}

/// Pointers that are valid while the lenders that came with them live.
pub struct Locked<'a>(&'a Pointers);

impl<'a> Locked<'a> {
    pub fn sources(&self) -> reshard_client::Result<&'a Source> {
        match self.0 {
            Pointers::Sources(sources) => Ok(sources),
            Pointers::Destinations(_) => Err(reshard_client::Error::invalid("these arrays are a reader's")),
        }
    }

    /// Waits for another thread's call on these arrays, and gives what is left of `timeout` too.
    pub async fn destinations(
        &self,
        timeout: f64,
    ) -> reshard_client::Result<(MutexGuard<'a, dyn ViewMemory + 'static>, Duration)> {
        match self.0 {
            Pointers::Destinations(destinations) => take_turn(destinations, seconds(timeout)).await,
            Pointers::Sources(_) => Err(reshard_client::Error::invalid("these arrays are a writer's")),
        }
    }
}

/// `read_only` is given for a destination.
fn examine(
    &(ref shard, ref dtype, ref store_as, position, is_on_device): &Entry<'_>,
    read_only: Option<&ReadOnly>,
    lent: &Bound<'_, PyList>,
) -> PyResult<(Shard, Seen, Watched)> {
    let py = shard.py();
    let name: String = field(shard, intern!(py, "name"), "a tensor's name must be a string")?;
    let parse = |name: &Bound<'_, PyAny>| name.extract::<&str>()?.parse::<DType>().map_err(raise);
    let rest = || {
        let (dtype, array) = (parse(dtype)?, shard.getattr(intern!(py, "array"))?);
        let access = Access { element_bytes: dtype.size(), writes: read_only.is_some(), is_on_device };
        let found = access.find(&array)?;
        let is_foreign = !is_on_device && read_only.is_some() && found.lender.may_be_read_only()?;
        if let Some(read_only) = read_only
            && (!found.writable || is_foreign && found.geometry.reaches(read_only, dtype.size()))
        {
            return Err(invalid("the destination is read-only"));
        }
        let shard = Shard {
            name: name.clone(),
            dtype,
            size: found.geometry.size.iter().map(|&len| len as u64).collect(),
            box_size: field(shard, intern!(py, "size"), "size must be a tuple of integers from 0")?,
            offset: field(shard, intern!(py, "offset"), "offset must be a tuple of integers from 0")?,
            shape: field(shard, intern!(py, "shape"), "shape must be a tuple of integers from 0")?,
            cast: field(shard, intern!(py, "cast"), "cast must be True or False")?,
            store_as: store_as.as_ref().map(parse).transpose()?,
        };
        let seen = Seen { geometry: found.geometry.clone(), is_foreign };
        let watched = match position {
            None => Watched::new(&array, found, Whereabouts::Kept(array.clone().unbind()), access)?,
            Some(position) => {
                let whole = lent.get_item(position)?;
                let found = if whole.is(&array) {
                    found
                } else {
                    drop(found);
                    access.find(&whole)?
                };
                Watched::new(&whole, found, Whereabouts::Lent(position), access)?
            }
        };
        Ok((shard, seen, watched))
    };
    rest().map_err(|error| about(py, &name, error))
}

fn field<'py, T: FromPyObjectOwned<'py>>(
    shard: &Bound<'py, PyAny>,
    name: &Bound<'py, pyo3::types::PyString>,
    rule: &str,
) -> PyResult<T> {
    let value = shard.getattr(name)?;
    let shown = || value.repr().map_or("this value".into(), |text| text.to_string());
    value.extract().map_err(|_| invalid(format!("{rule}, not {}", shown())))
}

/// Names the tensor. Whatever NumPy or torch raised about an array is bad input too.
fn about(py: Python<'_>, name: &str, error: PyErr) -> PyErr {
    match error.is_instance_of::<PyException>(py) {
        true => invalid(format!("tensor {name:?}: {}", error.value(py))),
        false => error,
    }
}

fn same_box(new: &Shard, old: &Shard) -> bool {
    let at_origin = |shard: &Shard| shard.offset.iter().flatten().all(|&start| start == 0);
    (&new.name, new.dtype, &new.size, new.store_as) == (&old.name, old.dtype, &old.size, old.store_as)
        && new.box_size == old.box_size
        && (new.offset == old.offset || at_origin(new) && at_origin(old))
        && new.shape.as_ref().zip(old.shape.as_ref()).is_none_or(|(new, old)| new == old)
}

fn describe(shard: &Shard) -> String {
    let offset = shard.offset.as_ref().map(|offset| format!(" at {offset:?}")).unwrap_or_default();
    let shape = shard.shape.as_ref().map(|shape| format!(" of {shape:?}")).unwrap_or_default();
    let stored = shard.store_as.map(|dtype| format!(" stored as {dtype}")).unwrap_or_default();
    format!("{:?} ({} {:?}{offset}{shape}{stored})", shard.name, shard.dtype, shard.size)
}
