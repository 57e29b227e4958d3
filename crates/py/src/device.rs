//! A device whose operations are written in torch. `python/reshard/_torch/device/flat.py` is the other half.

use std::{ops::Range, sync::Arc};

use pyo3::{prelude::*, pybacked::PyBackedBytes, types::PyTuple};
use reshard_client::{Comparer, Device, Error, Result};
use reshard_plan::flat::{Batch, List, Op, Run};

/// A Python `Space`.
#[derive(Clone)]
pub struct TorchDevice {
    space: Arc<Py<PyAny>>,
    scratch_bytes: usize,
    tray_bytes: usize,
}

impl TorchDevice {
    /// These addresses, on the device of a Python `Workspace`.
    pub fn new(workspace: &Bound<'_, PyAny>, span: Range<u64>) -> PyResult<Self> {
        let space = workspace.call_method1("space", (span.start, span.end - span.start))?.unbind().into();
        let size = |name| workspace.getattr(name)?.extract();
        Ok(Self { space, scratch_bytes: size("scratch_bytes")?, tray_bytes: size("tray_bytes")? })
    }

    /// Calls Python on a new thread. No signal's handler can raise there in mid-write, and none of the caller's modes,
    /// streams or memory pools applies.
    fn call<T: Send>(&self, work: impl FnOnce(&Bound<'_, PyAny>) -> PyResult<T> + Send) -> Result<T> {
        let failed =
            |error: &dyn std::fmt::Display| Error::unavailable(format!("the device failed: {error}"));
        let work = || Python::attach(|py| work(self.space.bind(py)).map_err(|error| failed(&error)));
        std::thread::scope(|scope| {
            let thread = std::thread::Builder::new().name("reshard-device".into()).spawn_scoped(scope, work);
            thread.map_err(|error| failed(&error))?.join().unwrap_or_else(|it| std::panic::resume_unwind(it))
        })
    }

    /// Calls a method that takes a batch, and keeps nothing of its bytes.
    fn lend<T: Send + for<'py> FromPyObjectOwned<'py>>(&self, method: &str, batch: &Batch) -> Result<T> {
        self.call(|space| {
            let py = space.py();
            let ops: Vec<_> = batch.ops.iter().map(|op| describe(py, op)).collect::<PyResult<_>>()?;
            let bytes = (batch.bytes.as_ptr().expose_provenance(), batch.bytes.len());
            space.call_method1(method, (bytes, ops, batch.pieces.len()))?.extract().map_err(Into::into)
        })
    }
}

impl Device for TorchDevice {
    type Kept = Py<PyAny>;

    fn scratch_bytes(&self) -> usize {
        self.scratch_bytes
    }

    fn keep(&self, batch: &Batch) -> Result<Self::Kept> {
        self.lend::<Option<_>>("keep", batch)?.ok_or_else(|| Error::full("the device has no room"))
    }

    fn run(&self, batch: &Batch) -> Result<Vec<i64>> {
        self.lend("run", batch).map(|bytes| totals(&bytes))
    }

    fn are_sound(&self, batches: &[Self::Kept]) -> Result<bool> {
        Ok(batches.is_empty() || self.call(|space| space.call_method1("are_sound", (batches,))?.extract())?)
    }

    fn run_kept(&self, batches: &[Self::Kept]) -> Result<Vec<Vec<i64>>> {
        let found: Vec<PyBackedBytes> =
            self.call(|space| space.call_method1("run_kept", (batches,))?.extract())?;
        Ok(found.iter().map(totals).collect())
    }

    fn download(&self, start: u64, bytes: &mut [u8]) -> Result<()> {
        let lent = (bytes.as_mut_ptr().expose_provenance(), bytes.len());
        self.call(|space| space.call_method1("download", (start, lent)).map(drop))
    }
}

impl Comparer for TorchDevice {
    type Extent = Py<PyAny>;
    type Bytes = PyBackedBytes;

    fn tray_bytes(&self) -> usize {
        self.tray_bytes
    }

    fn extent(&self, len: usize) -> Result<Self::Extent> {
        self.call(|space| space.call_method1("extent", (len,)).map(Bound::unbind))
    }

    fn write(&self, extent: &Self::Extent, bytes: &[u8]) -> Result<()> {
        let lent = (bytes.as_ptr().expose_provenance(), bytes.len());
        self.call(|space| space.call_method1("write", (extent, lent)).map(drop))
    }

    fn read(&self, extent: &Self::Extent, bytes: &mut [u8]) -> Result<()> {
        let lent = (bytes.as_mut_ptr().expose_provenance(), bytes.len());
        self.call(|space| space.call_method1("read", (extent, lent)).map(drop))
    }

    fn take(&self, extent: &Self::Extent, runs: &[Run]) -> Result<Vec<[Self::Bytes; 4]>> {
        let runs: Vec<_> = runs.iter().map(|run| (run.bytes.start, run.bytes.end, run.width)).collect();
        self.call(|space| space.call_method1("take", (extent, runs))?.extract())
    }
}

fn totals(bytes: &PyBackedBytes) -> Vec<i64> {
    bytes.as_chunks().0.iter().copied().map(i64::from_le_bytes).collect()
}

/// An operation's name, and the arguments of the method with that name.
fn describe<'py>(py: Python<'py>, op: &Op) -> PyResult<Bound<'py, PyTuple>> {
    let at = |list: &List| (list.start, list.end);
    match op {
        Op::Sum { shape, keys, starts, factors, pieces } => {
            ("sum", shape.word_bytes, &shape.axes[..], at(keys), at(starts), at(factors), at(pieces))
                .into_pyobject(py)
        }
        Op::Add { word_bytes, gap_bytes, gaps, jump_places, jumps, steps } => {
            ("add", word_bytes, gap_bytes, at(gaps), at(jump_places), at(jumps), at(steps)).into_pyobject(py)
        }
        Op::Pack { shape, sources, narrows, word_bytes, offsets, starts } => {
            let (from, to) =
                ((shape.word_bytes, &shape.axes[..], at(sources)), (word_bytes, at(offsets), at(starts)));
            ("pack", from, narrows, to).into_pyobject(py)
        }
        Op::Fill { word_bytes, offsets, sources, starts } => {
            ("fill", word_bytes, at(offsets), at(sources), at(starts)).into_pyobject(py)
        }
    }
}
