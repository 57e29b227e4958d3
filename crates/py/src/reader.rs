//! Staging, applying and holding versions.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use pyo3::{prelude::*, types::PyTuple};
use reshard_client::{self as client, Error, Layout, Result, SpillFailure, VersionInfo};
use tokio::sync::{Mutex, SetOnce};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    arrays::Arrays,
    handle::Handle,
    store::{Which, selector},
    wait::seconds,
};

#[pyclass(frozen, module = "reshard._native")]
pub struct Reader {
    pub handle: Handle<client::Reader>,
    pub bytes: u64,
}

#[pymethods]
impl Reader {
    /// Starts staging in the background, where it goes on whoever has the GIL.
    fn stage(&self, py: Python<'_>, which: Option<Which>, timeout: f64) -> PyResult<Staged> {
        let (reader, outcome) = (self.handle.get()?, Arc::new(SetOnce::new()));
        let result = outcome.clone();
        let stage = async move { _ = result.set(reader.stage(selector(which), seconds(timeout)).await) };
        let task = AbortOnDropHandle::new(self.handle.process.runtime_for(py, self.bytes)?.spawn(stage));
        Ok(Staged(self.handle.child("staged version or its reader", Staging { outcome, _task: task })))
    }

    fn keep_mirror(&self) -> PyResult<()> {
        self.handle.get().map(|reader| reader.keep_mirror())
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
    _task: AbortOnDropHandle<()>,
}

impl Staging {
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
        self.0.get()?;
        let arrays = part.unwrap_or(own);
        let (locked, _owners) = arrays.lock(py)?;
        self.0.call(py, async |staging| {
            let (staged, mut destinations) = (staging.staged().await?, locked.destinations().await?);
            if part.is_none() && staged.try_patch(&mut destinations)? {
                own.note_filled(staged.version().number);
                return Ok(());
            }
            let checked = match part {
                Some(part) => staged.check_part(&part.shards, seconds(timeout)).await?,
                None => staged.check(&destinations, seconds(timeout)).await?,
            };
            let outcome = checked.write_reporting(&mut destinations);
            note(own, part, Outcome::of(&outcome, staged.version().number));
            outcome.map_err(|failure| failure.error)
        })
    }

    /// The first step of filling `own`, which leaves them as they are.
    fn check(&self, py: Python<'_>, own: Py<Arrays>, timeout: f64) -> PyResult<Checked> {
        self.0.get()?;
        let (version, checked) = {
            let (locked, _owners) = own.get().lock(py)?;
            self.0.call(py, async |staging| {
                let (staged, destinations) = (staging.staged().await?, locked.destinations().await?);
                Ok((staged.version().number, staged.check(&destinations, seconds(timeout)).await?))
            })?
        };
        let may_fail = checked.may_fail();
        let handle = self.0.child("staged version or its reader", Mutex::new(Some(checked)));
        Ok(Checked { handle, own, version, may_fail, wrote: AtomicBool::new(false) })
    }

    fn close(&self) {
        self.0.close();
    }
}

/// What a write did to its destinations.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Outcome {
    Untouched,
    Torn,
    Filled(u64),
}

impl Outcome {
    fn of(result: &Result<(), SpillFailure>, version: u64) -> Self {
        match result {
            Ok(()) => Self::Filled(version),
            Err(SpillFailure { wrote: true, .. }) => Self::Torn,
            Err(_) => Self::Untouched,
        }
    }
}

/// Records which version the reader's `own` arrays hold, after a write to them or to `part`.
fn note(own: &Arrays, part: Option<&Arrays>, outcome: Outcome) {
    let version = match outcome {
        Outcome::Untouched => return,
        // No version has this number.
        Outcome::Torn => 0,
        Outcome::Filled(version) => version,
    };
    match part {
        Some(part) => own.note_copied(version, part),
        None => own.note_filled(version),
    }
}

/// A staged version that can be written into the arrays that were checked, with no network.
#[pyclass(frozen, module = "reshard._native")]
pub struct Checked {
    handle: Handle<Mutex<Option<client::Checked>>>,
    own: Py<Arrays>,
    version: u64,
    #[pyo3(get)]
    may_fail: bool,
    wrote: AtomicBool,
}

#[pymethods]
impl Checked {
    fn write(&self, py: Python<'_>) -> PyResult<()> {
        self.handle.get()?;
        let own = self.own.get();
        let (locked, _owners) = own.lock(py)?;
        self.handle.call(py, async |checked| {
            let mut destinations = locked.destinations().await?;
            let checked = checked.lock().await.take();
            let checked = checked.ok_or_else(|| Error::invalid("a check serves for one write"))?;
            let result = checked.write_reporting(&mut destinations);
            let outcome = Outcome::of(&result, self.version);
            self.wrote.store(outcome != Outcome::Untouched, Relaxed);
            note(own, None, outcome);
            result.map_err(|failure| failure.error)
        })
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
    fn read(&self, py: Python<'_>, arrays: &Arrays, timeout: f64) -> PyResult<()> {
        let (locked, _owners) = arrays.lock(py)?;
        self.0.call_moving(py, arrays.bytes, async |held| {
            held.read(&arrays.shards, &mut *locked.destinations().await?, seconds(timeout)).await
        })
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
    layout: Arc<Layout>,
}

impl Version {
    pub fn new(version: &VersionInfo, layout: &Arc<Layout>) -> Self {
        let VersionInfo { number, step, meta, run, time_ms, pins, bytes, durability, .. } = version.clone();
        let (durability, layout) = (durability.to_string(), layout.clone());
        Self { number, step, meta, run, time_ms, pins, nbytes: bytes, durability, layout }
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
