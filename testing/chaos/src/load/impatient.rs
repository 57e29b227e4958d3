//! A worker that cancels its fetches at random moments, as a timeout around the call would.

use std::time::Duration;

use reshard_base::{Result, checksum};
use reshard_client::{Destinations, Selector};

use super::{Client, TIMEOUT};
use crate::{
    models::{Cut, Model},
    record::{Call, Found},
};

/// A fetch is cancelled after 2 to the power of one of these, in microseconds: from 0.1 ms to 4 s.
const PATIENCE_EXPONENTS: std::ops::Range<f64> = 7.0..22.0;

impl Client {
    pub(super) async fn fetch_and_cancel(&mut self, model: Model, cut: Cut) -> Result<()> {
        let regions = model.regions(cut);
        let reader = loop {
            match self.store.reader(model.name(), model.shards(&regions), TIMEOUT).await {
                Err(error) if error.is_transient() => {}
                reader => break reader?,
            }
        };
        let sums_of = |buffers: &[Vec<u8>]| Vec::from_iter(buffers.iter().map(|buffer| checksum(buffer)));
        let (mut buffers, mut read) = (model.buffers(&regions), None);
        let mut sums = sums_of(&buffers);
        loop {
            self.pause(model.spec().pause_ms / 2).await;
            let selector =
                if self.random.bool() { Selector::Latest } else { Selector::After(read.unwrap_or(0)) };
            let (from, patience) = (self.now(), self.patience());
            let mut into = Destinations::contiguous(buffers.iter_mut().map(Vec::as_mut_slice));
            let outcome =
                tokio::time::timeout(patience, reader.fetch(selector.clone(), &mut into, TIMEOUT)).await;
            drop(into);
            let before = std::mem::replace(&mut sums, sums_of(&buffers));
            if let Ok(result) = outcome.as_ref().cloned() {
                let result = result.map(|version| Found { version, origin: None });
                self.record(model, from, Call::Resolve { selector, result })?;
            }
            if let Ok(Ok(version)) = outcome {
                read = Some(version);
                self.record(
                    model,
                    from,
                    Call::Read { version, regions: regions.clone(), result: Ok(sums.clone()) },
                )?;
                self.note_progress()?;
            } else if sums != before {
                self.record(model, from, Call::Scribbled)?;
            }
            self.record(model, from, Call::Claimed { said: reader.version(), read })?;
        }
    }

    fn patience(&mut self) -> Duration {
        let std::ops::Range { start, end } = PATIENCE_EXPONENTS;
        Duration::from_micros((start + self.random.f64() * (end - start)).exp2() as u64)
    }
}
