//! Memory that the reader can reach only through its interface, as a device's is.

use std::{
    ops::Range,
    sync::{Arc, Mutex},
};

use reshard_client::*;

use super::job::{Cost, Job, Worker, columns};
use crate::common::{WAIT, tensors::destinations};

/// It notes each call that would cost a device something.
struct Device<'a> {
    arrays: Destinations<'a>,
    calls: Mutex<Vec<&'static str>>,
    /// Whether each write reports a failure after it has written.
    is_faulty: bool,
}

impl<'a> Device<'a> {
    fn on(arrays: &'a mut [Vec<u8>]) -> Self {
        Self { arrays: destinations(arrays), calls: Mutex::default(), is_faulty: false }
    }

    fn note(&self, call: &'static str) {
        self.calls.lock().unwrap().push(call);
    }

    fn take_calls(&self) -> Vec<&'static str> {
        std::mem::take(&mut self.calls.lock().unwrap())
    }

    fn wrote<T>(&self, call: &'static str, outcome: T) -> Result<T, WriteError> {
        self.note(call);
        if self.is_faulty { Err(WriteError::torn(Error::full("out of device memory"))) } else { Ok(outcome) }
    }
}

impl ViewMemory for Device<'_> {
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
        self.arrays.fits(view)
    }

    fn preload(&self, _: Pieces<'_>, _: &Arc<PatchSet>) -> Result<()> {
        self.note("preload");
        Ok(())
    }

    fn sum(&self, pieces: Pieces<'_>, only: Option<&[usize]>) -> Result<Vec<Sum>> {
        self.note("sum");
        self.arrays.sum(pieces, only)
    }

    fn patch(
        &mut self,
        pieces: Pieces<'_>,
        patches: &Arc<PatchSet>,
        prior: Prior<'_>,
    ) -> Result<Patched, WriteError> {
        let patched = self.arrays.patch(pieces, patches, prior)?;
        self.wrote(if matches!(prior, Prior::Summed(_)) { "patch" } else { "sum and patch" }, patched)
    }

    fn copy(&mut self, window: &Window<'_>) -> Result<(), WriteError> {
        self.arrays.copy(window)?;
        self.wrote("copy", ())
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_version_takes_a_few_calls_however_many_pieces_it_has() {
    let mut job = Job::launch(1, &[]).await;
    let mut worker = Worker::open(&job, true, columns).await;
    let mut device = Device::on(&mut worker.arrays);
    assert_eq!(worker.reader.fetch(Selector::Latest, &mut device, WAIT).await, Ok(1));
    assert_eq!(device.take_calls(), ["copy", "sum"]);

    job.step().await;
    assert_eq!(worker.reader.fetch(Selector::Latest, &mut device, WAIT).await, Ok(2));
    assert_eq!(device.take_calls(), ["sum and patch"]);
    drop(device);
    worker.assert_holds(&job, 2);
    worker.take_received(&job).await;

    for is_nicked in [false, true] {
        let version = job.step().await;
        let staged = worker.stage(version).await;
        worker.arrays[0][1000] ^= u8::from(is_nicked);
        let mut device = Device::on(&mut worker.arrays);
        staged.preload(&device).unwrap();
        assert_eq!(device.take_calls(), ["preload"]);
        let checked = staged.check(&device, WAIT).await.unwrap();
        // A piece that had to be pulled is preloaded too, before the vote.
        assert_eq!(device.take_calls(), ["preload", "sum", "preload"][..2 + usize::from(is_nicked)]);
        assert!(checked.may_fail());
        checked.write(&mut device).unwrap();
        assert_eq!(device.take_calls(), ["patch"]);
        drop(device);
        worker.assert_holds(&job, version);
        assert_eq!(worker.cost(&job).await, Cost::Little);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn memory_that_fails_in_mid_write_has_no_version_until_the_next_read() {
    let mut job = Job::launch(2, &[]).await;
    let [mut worker, _] = Worker::pair(&job, columns).await;
    for is_dense in [false, true] {
        let version = if is_dense { job.dense_step().await } else { job.step().await };
        let (staged, was_told) = (worker.stage(version).await, Mutex::new(false));
        let mut device = Device { is_faulty: true, ..Device::on(&mut worker.arrays) };
        let written =
            staged.write(Writing::View, &mut device, WAIT, || *was_told.lock().unwrap() = true).await;
        assert_eq!(written.unwrap_err().kind, ErrorKind::Full);
        assert_eq!((worker.reader.version(), was_told.into_inner().unwrap()), (None, true));
        drop(device);
        worker.fetch(&job, version).await;
    }
}
