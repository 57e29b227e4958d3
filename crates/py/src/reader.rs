//! Staging, applying and holding versions.

use std::sync::Arc;

use pyo3::{prelude::*, types::PyTuple};
use reshard_client::{self as client, Error, Layout, Result, VersionInfo};
use tokio::sync::SetOnce;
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

    /// Fills the reader's `own` arrays, or else `part`, which has any part of their boxes.
    fn copy(&self, py: Python<'_>, own: &Arrays, part: Option<&Arrays>) -> PyResult<()> {
        self.0.get()?;
        let arrays = part.unwrap_or(own);
        let (locked, _owners) = arrays.lock(py)?;
        self.0.call(py, async |staging| {
            let (staged, mut destinations) = (staging.staged().await?, locked.destinations().await?);
            let version = staged.version().number;
            if let Some(part) = part {
                staged.copy(&part.shards, &mut destinations)?;
                own.note_copied(version, part);
            } else {
                staged.apply(&mut destinations)?;
                own.note_filled(version);
            }
            Ok(())
        })
    }

    fn close(&self) {
        self.0.close();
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
