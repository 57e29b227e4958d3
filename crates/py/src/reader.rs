//! Staging, applying and holding versions.

use std::sync::{
    Arc, Weak,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use pyo3::{
    prelude::*,
    types::{PyList, PyTuple},
};
use reshard_client::{self as client, Error, Layout, Result, VersionInfo, Writing};
use tokio::sync::{Mutex, SetOnce};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    arrays::Arrays,
    error::without_panics,
    handle::Handle,
    store::{Which, selector},
    wait::seconds,
};

type LastRead = (u64, u64, f64, f64, Option<String>);

#[pyclass(frozen, module = "reshard._native")]
pub struct Reader {
    handle: Handle<client::Reader>,
    bytes: u64,
    /// It follows the arrays' own version, which also knows of `rebind` and of copies into them.
    listing: Option<Handle<client::Listing>>,
}

impl Reader {
    pub fn new(handle: Handle<client::Reader>, bytes: u64, listing: Option<client::Listing>) -> Self {
        listing.iter().zip(handle.get()).for_each(|(listing, reader)| reader.trace_to(listing));
        Self {
            listing: listing.map(|listing| handle.child("reader", listing.closing_with_its_store())),
            handle,
            bytes,
        }
    }

    fn listing(&self) -> PyResult<Option<Arc<client::Listing>>> {
        self.listing.as_ref().map(Handle::get).transpose()
    }
}

#[pymethods]
impl Reader {
    /// Starts staging in the background, where it goes on whoever has the GIL.
    #[pyo3(signature = (which, timeout, lease, preferred=None))]
    fn stage(
        &self,
        py: Python<'_>,
        which: Option<Which>,
        timeout: f64,
        lease: bool,
        preferred: Option<u64>,
    ) -> PyResult<Staged> {
        let (reader, outcome) = (self.handle.get()?, Arc::new(SetOnce::new()));
        let result = outcome.clone();
        let stage = async move {
            let tenure = if lease { client::Tenure::Lease } else { client::Tenure::UntilClosed };
            let stage = reader.stage_preferring(selector(which), preferred, tenure, seconds(timeout));
            _ = result.set(without_panics(stage).await.flatten());
        };
        let task = AbortOnDropHandle::new(self.handle.process.runtime_for(py, self.bytes)?.spawn(stage));
        let listing = self.listing()?.as_ref().map(Arc::downgrade).unwrap_or_default();
        Ok(Staged(
            self.handle.child("staged version or its reader", Staging { outcome, listing, _task: task }),
        ))
    }

    /// It does nothing once either is closed.
    fn trace_to(&self, listing: &crate::listing::Listing) {
        if let (Ok(reader), Ok(listing)) = (self.handle.get(), listing.handle.get()) {
            reader.trace_to(&listing);
        }
    }

    /// Lists the reader with the version of the arrays that it was given in place of its last.
    fn note_rebound(&self, arrays: &Arrays) -> PyResult<()> {
        self.listing().map(|listing| listing.iter().for_each(|listing| listing.set(arrays.readers_version())))
    }

    /// The version whose tensors the shards didn't fit, if that is how the last staging failed.
    fn misfit(&self) -> PyResult<Option<Version>> {
        self.handle
            .get()
            .map(|reader| reader.misfit().map(|(version, layout)| Version::new(&version, &layout)))
    }

    fn assume(&self, py: Python<'_>, which: Option<Which>, arrays: &Arrays, timeout: f64) -> PyResult<bool> {
        let (locked, _owners) = arrays.lock(py)?;
        self.handle.call(py, async |reader| {
            let (destinations, left) = locked.destinations(timeout).await?;
            Ok(reader.assume(selector(which), &*destinations, left).await)
        })
    }

    fn is_cold(&self) -> PyResult<bool> {
        self.handle.get().map(|reader| reader.is_cold())
    }

    /// Takes a version straight into the reader's `own` arrays.
    fn load(&self, py: Python<'_>, which: Option<Which>, own: &Arrays, timeout: f64) -> PyResult<u64> {
        let (locked, owners) = own.lock(py)?;
        let listed = self.listing()?.map(|listing| listing.begin_write());
        let loaded = self.handle.call_moving(py, own.bytes, async |reader| {
            let (mut destinations, left) = locked.destinations(timeout).await?;
            let number =
                reader.load(selector(which), &mut *destinations, left, || own.note_filled(None)).await?;
            own.note_filled(Some(number));
            Ok(number)
        });
        let unmoved = own.check_unmoved(&owners).inspect_err(|_| own.note_filled(None));
        listed.inspect(|listed| listed.leaves(own.readers_version()));
        unmoved.and(loaded)
    }

    /// The version that the arrays hold.
    fn version(&self, py: Python<'_>, arrays: &Arrays) -> Option<u64> {
        let is_intact = !self.finds_overwritten(arrays, &PyList::empty(py));
        arrays.readers_version().filter(|_| is_intact)
    }

    fn shares_arrays(&self) -> bool {
        self.handle.get().is_ok_and(|reader| reader.shares_arrays())
    }

    /// Shared arrays are read for that, unless the reader is closed. `lent` has the tensors that are lent for each call.
    fn finds_overwritten(&self, arrays: &Arrays, lent: &Bound<'_, PyList>) -> bool {
        self.handle.get().is_ok_and(|reader| arrays.are_overwritten(&reader, lent))
    }

    fn keep_mirror(&self) -> PyResult<()> {
        self.handle.get().map(|reader| reader.keep_mirror())
    }

    fn set_live(&self) -> PyResult<()> {
        self.handle.get().map(|reader| reader.set_live())
    }

    /// The version, the bytes, the seconds of staging and of the pause, and the reason.
    fn last_read(&self) -> PyResult<Option<LastRead>> {
        let tuple = |it: client::LastRead| {
            (it.version, it.received_bytes, it.stage.as_secs_f64(), it.pause.as_secs_f64(), it.reason)
        };
        self.handle.get().map(|reader| reader.last_read().map(tuple))
    }

    fn set_arrays_private(&self, are_private: bool) -> PyResult<()> {
        self.handle.get().map(|reader| reader.set_arrays_private(are_private))
    }

    fn check_open(&self) -> PyResult<()> {
        self.handle.get().map(drop)
    }

    fn close(&self) {
        self.handle.close();
    }
}

struct Staging {
    outcome: Arc<SetOnce<Result<client::Staged>>>,
    listing: Weak<client::Listing>,
    _task: AbortOnDropHandle<()>,
}

impl Staging {
    /// Lists the reader with no version while `write` runs, and then with whichever its arrays have.
    fn listed_write<T>(&self, own: &Arrays, write: impl FnOnce() -> T) -> T {
        let listed = self.listing.upgrade().map(|listing| listing.begin_write());
        let outcome = write();
        listed.inspect(|listed| listed.leaves(own.readers_version()));
        outcome
    }

    async fn staged(&self) -> Result<&client::Staged> {
        self.outcome.wait().await.as_ref().map_err(Clone::clone)
    }
}

#[pyclass(frozen, module = "reshard._native")]
pub struct Staged(Handle<Staging>);

#[pymethods]
impl Staged {
    fn ready(&self) -> PyResult<bool> {
        Ok(self.0.get()?.outcome.initialized())
    }

    fn wait(&self, py: Python<'_>, timeout: f64) -> PyResult<Version> {
        self.0.call(py, async |staging| {
            let late =
                |_| Error::timeout(format!("timed out after {timeout} s; staging goes on, so wait again"));
            let staged = tokio::time::timeout(seconds(timeout), staging.staged()).await.map_err(late)??;
            Ok(Version::new(staged.version(), staged.layout()))
        })
    }

    /// Fills the reader's `own` arrays, or else `part`, which has any part of their boxes. `timeout` is for pulling
    /// what they lack.
    fn copy(&self, py: Python<'_>, own: &Arrays, part: Option<&Arrays>, timeout: f64) -> PyResult<()> {
        let staging = self.0.get()?;
        let written = part.unwrap_or(own);
        let (locked, owners) = written.lock(py)?;
        let note = |version| match part {
            Some(part) => own.note_copied(version, part),
            None => own.note_filled(version),
        };
        let write = || {
            self.0.call(py, async |staging| {
                let (staged, (mut destinations, left)) =
                    (staging.staged().await?, locked.destinations(timeout).await?);
                let writing = part.map_or(Writing::View, |part| Writing::Part(&part.shards));
                staged.write(writing, &mut *destinations, left, || note(None)).await?;
                note(Some(staged.version().number));
                Ok(())
            })?;
            written.check_unmoved(&owners).inspect_err(|_| note(None))
        };
        if part.is_none_or(|part| own.is_reached_by(part)) {
            staging.listed_write(own, write)
        } else {
            write()
        }
    }

    /// The first step of filling `own`, which leaves them as they are.
    fn check(&self, py: Python<'_>, own: Py<Arrays>, timeout: f64) -> PyResult<Checked> {
        self.0.get()?;
        let checked = {
            let (locked, _owners) = own.get().lock(py)?;
            self.0.call(py, async |staging| {
                let (destinations, left) = locked.destinations(timeout).await?;
                staging.staged().await?.check(&*destinations, left).await
            })?
        };
        let (may_fail, staging) = (checked.may_fail(), self.0.get()?);
        let handle = self.0.child("staged version or its reader", (staging, Mutex::new(Some(checked))));
        Ok(Checked { handle, own, may_fail, wrote: AtomicBool::new(false) })
    }

    /// Has `own` take the patches ahead, if they are on a device. It touches none of their elements.
    fn preload(&self, py: Python<'_>, own: &Arrays, timeout: f64) -> PyResult<()> {
        self.0.call(py, async |staging| own.preload(staging.staged().await?, timeout).await)
    }

    /// The bytes that have come for it so far.
    fn received_bytes(&self, py: Python<'_>) -> PyResult<u64> {
        self.0.call(py, async |staging| Ok(staging.staged().await?.received_bytes()))
    }

    /// Whether `own` hold this version, or `None` if no sum can tell.
    fn is_in(&self, py: Python<'_>, own: &Arrays) -> PyResult<Option<bool>> {
        let (locked, _owners) = own.lock(py)?;
        self.0.call(py, async |staging| {
            staging.staged().await?.is_in(&*locked.destinations(f64::INFINITY).await?.0)
        })
    }

    /// Undoes `preload`. It does nothing once this is closed.
    fn unload(&self, own: &Arrays) {
        if let Some(Ok(staged)) = self.0.get().ok().as_ref().and_then(|staging| staging.outcome.get()) {
            own.unload(staged);
        }
    }

    /// Says whether it is a step of a fetch. Staging must have ended.
    fn give_way(&self, gives_way: bool) -> PyResult<()> {
        self.0
            .get()
            .map(|staging| staging.outcome.get().into_iter().flatten().for_each(|it| it.give_way(gives_way)))
    }

    /// Whether the fetch should stage again, after a `NotFound` with this message and code.
    fn moves_on(&self, message: &str, code: &str) -> PyResult<bool> {
        let error = Error::not_found(message).with_code(client::ErrorCode::named(code));
        let moves_on = |staged: &client::Staged| staged.moves_on(&error);
        self.0.get().map(|staging| staging.outcome.get().into_iter().flatten().any(moves_on))
    }

    /// Has the reader keep it for the next call that asks for the same, if staging has succeeded.
    fn set_aside(&self) {
        if let Some(Ok(staged)) = self.0.get().ok().as_ref().and_then(|staging| staging.outcome.get()) {
            staged.set_aside();
        }
    }

    fn close(&self) {
        self.0.close();
    }
}

/// A staged version that can be written into the arrays that were checked, as a rule with no network.
#[pyclass(frozen, module = "reshard._native")]
pub struct Checked {
    handle: Handle<(Arc<Staging>, Mutex<Option<client::Checked>>)>,
    own: Py<Arrays>,
    #[pyo3(get)]
    may_fail: bool,
    wrote: AtomicBool,
}

#[pymethods]
impl Checked {
    /// `timeout` is for another thread's call on the arrays and, if it `may_pull`, for what they turn out to lack after all.
    #[pyo3(signature = (timeout, may_pull=true))]
    fn write(&self, py: Python<'_>, timeout: f64, may_pull: bool) -> PyResult<()> {
        let (staging, own) = (self.handle.get()?.0.clone(), self.own.get());
        let (locked, owners) = own.lock(py)?;
        let write = || {
            self.handle.call(py, async |parts| {
                let (staging, checked) = &*parts;
                let (staged, (mut destinations, left)) =
                    (staging.staged().await?, locked.destinations(timeout).await?);
                let checked = checked.lock().await.take();
                let checked = checked.ok_or_else(|| Error::invalid("a check serves for one write"))?;
                let note = |version| {
                    self.wrote.store(true, Relaxed);
                    own.note_filled(version);
                };
                let (destinations, on_torn) = (&mut *destinations, || note(None));
                match may_pull {
                    true => staged.write(Writing::Checked(checked), destinations, left, on_torn).await?,
                    false => checked.write_and_tell(destinations, on_torn)?,
                };
                note(Some(staged.version().number));
                Ok(())
            })?;
            own.check_unmoved(&owners).inspect_err(|_| own.note_filled(None))
        };
        staging.listed_write(own, write)
    }

    /// Whether `write` has changed the arrays, also if it raised.
    #[getter]
    fn wrote(&self) -> bool {
        self.wrote.load(Relaxed)
    }
}

#[pyclass(frozen, module = "reshard._native")]
pub struct Held(pub Handle<client::Held>);

#[pymethods]
impl Held {
    fn give_way(&self) -> PyResult<()> {
        self.0.get().map(|held| held.give_way())
    }

    fn read(&self, py: Python<'_>, arrays: &Arrays, timeout: f64) -> PyResult<()> {
        let (locked, owners) = arrays.lock(py)?;
        self.0.call_moving(py, arrays.bytes, async |held| {
            let (mut destinations, left) = locked.destinations(timeout).await?;
            held.read(&arrays.shards, &mut *destinations, left).await
        })?;
        arrays.check_unmoved(&owners)
    }

    fn close(&self) {
        self.0.close();
    }
}

/// A tensor's name, shape and dtype, and the tensor that it is an alias of.
type Tensor<'a, 'py> = (&'a str, Bound<'py, PyTuple>, &'static str, Option<&'a str>);

/// What is known of a version. It holds nothing, so it outlives its handle.
#[pyclass(frozen, module = "reshard._native")]
pub struct Version {
    #[pyo3(get)]
    number: u64,
    #[pyo3(get)]
    step: Option<i64>,
    #[pyo3(get)]
    meta: Option<String>,
    #[pyo3(get)]
    run: String,
    #[pyo3(get)]
    time_ms: u64,
    #[pyo3(get)]
    pins: Vec<String>,
    #[pyo3(get)]
    nbytes: u64,
    #[pyo3(get)]
    durability: String,
    #[pyo3(get)]
    changed_fraction: Option<f64>,
    #[pyo3(get)]
    stored_bytes: Option<u64>,
    #[pyo3(get)]
    reverted_to: Option<u64>,
    #[pyo3(get)]
    saved: bool,
    #[pyo3(get)]
    archived: bool,
    layout: Arc<Layout>,
}

impl Version {
    pub fn new(version: &VersionInfo, layout: &Arc<Layout>) -> Self {
        let VersionInfo { number, step, meta, run, time_ms, pins, bytes, durability, .. } = version.clone();
        let (durability, layout) = (durability.to_string(), layout.clone());
        let (changed_fraction, stored_bytes) = (version.changed_fraction(), version.stored_bytes());
        Self {
            number,
            step,
            meta,
            run,
            time_ms,
            pins,
            nbytes: bytes,
            durability,
            changed_fraction,
            stored_bytes,
            reverted_to: version.reverted_to,
            saved: version.state == reshard_client::VersionState::Saved,
            archived: version.archive == Some(reshard_client::ArchiveState::Archived),
            layout,
        }
    }
}

#[pymethods]
impl Version {
    #[getter]
    fn layout(&self) -> String {
        self.layout.hash().to_string()
    }

    fn names(&self) -> Vec<&str> {
        self.layout.tensors().map(|tensor| tensor.name).collect()
    }

    fn tensor_count(&self) -> usize {
        self.layout.tensor_count()
    }

    fn tensor<'py>(&self, py: Python<'py>, name: &str) -> PyResult<Option<Tensor<'_, 'py>>> {
        let Some(tensor) = self.layout.tensor(name) else { return Ok(None) };
        Ok(Some((tensor.name, PyTuple::new(py, tensor.shape)?, tensor.dtype.name(), tensor.alias_of)))
    }
}
