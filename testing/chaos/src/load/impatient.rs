//! A worker that cancels its fetches at random moments, as a timeout around the call would.

use std::time::Duration;

use reshard_base::Result;
use reshard_client::Selector;

use super::{Client, TIMEOUT, arrays::Arrays};
use crate::{
    models::{Cut, Model},
    record::{Call, Found},
};

/// A fetch is cancelled after 2 to the power of one of these, in microseconds: from 0.1 ms to 4 s.
const PATIENCE_EXPONENTS: std::ops::Range<f64> = 7.0..22.0;

impl Client {
    pub(super) async fn fetch_and_cancel(&mut self, model: Model, cut: Cut) -> Result<()> {
        let regions = model.regions(cut);
        let (mut arrays, mut read) = (Arrays::new(model, regions.clone(), false), None);
        let reader = self.open_reader(&arrays).await?;
        loop {
            self.pause(model.spec().pause_ms / 2).await;
            let selector =
                if self.random.bool() { Selector::Latest } else { Selector::After(read.unwrap_or(0)) };
            // A fetch has to pull what changed arrays lack, so it can be cancelled between its check and its write.
            if self.one_in(4) {
                arrays.nick(&mut self.random);
            }
            self.note_watch(model, &selector)?;
            let before = arrays.sums();
            let (from, patience) = (self.now(), self.patience());
            let mut into = arrays.destinations();
            let outcome =
                tokio::time::timeout(patience, reader.fetch(selector.clone(), &mut into, TIMEOUT)).await;
            drop(into);
            let sums = arrays.sums();
            if let Ok(result) = outcome.as_ref().cloned() {
                let result = result.map(|version| Found { version, origin: None });
                self.record(model, from, Call::Resolve { selector, result })?;
            }
            if let Ok(Ok(version)) = outcome {
                read = Some(version);
                self.record(model, from, Call::Read { version, regions: regions.clone(), result: Ok(sums) })?;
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
