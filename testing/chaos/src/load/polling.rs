//! A worker that looks for a new version between two batches, with a timeout that no transfer fits in.

use std::time::Duration;

use reshard_base::{ErrorKind, Result};
use reshard_client::Selector;

use super::{Client, arrays::Arrays};
use crate::{
    models::{Cut, Model},
    record::{Call, Found, Way},
};

const POLL_TIMEOUT: Duration = Duration::from_millis(1);
const BATCH: Duration = Duration::from_millis(30);

impl Client {
    /// It polls with `stage` if it `stages`, and otherwise with `fetch`. Timeouts are too many to record.
    pub(super) async fn poll_for_versions(&mut self, model: Model, cut: Cut, stages: bool) -> Result<()> {
        let mut arrays = Arrays::new(model, model.regions(cut), false);
        let reader = self.open_reader(&arrays).await?;
        let mut before = arrays.sums();
        loop {
            tokio::time::sleep(BATCH).await;
            // The watch must then not give less.
            if self.one_in(30) {
                self.latest(model).await?;
            }
            let selector = Selector::After(arrays.version.unwrap_or(0));
            self.note_watch(model, &selector)?;
            let from = self.now();
            let (outcome, were_patches) = if stages {
                let staged = reader.stage(selector.clone(), POLL_TIMEOUT).await;
                let were_patches = staged.as_ref().is_ok_and(|staged| staged.is_patches());
                let apply = |staged: reshard_client::Staged| {
                    staged.apply(&mut arrays.destinations()).map(|()| staged.version().number)
                };
                (staged.and_then(apply), were_patches)
            } else {
                (reader.fetch(selector.clone(), &mut arrays.destinations(), POLL_TIMEOUT).await, false)
            };
            if !outcome.as_ref().is_err_and(|error| error.kind == ErrorKind::Timeout) {
                let result = outcome.clone().map(|version| Found { version, origin: None });
                self.record(model, from, Call::Resolve { selector, result })?;
            }
            let sums = arrays.sums();
            let Ok(version) = outcome else {
                if std::mem::replace(&mut before, sums) != before {
                    self.record(model, from, Call::Scribbled)?;
                }
                continue;
            };
            arrays.version = Some(version);
            self.record(
                model,
                from,
                Call::Read { version, regions: arrays.regions.clone(), result: Ok(sums) },
            )?;
            self.record(model, from, Call::Claimed { said: reader.version(), read: arrays.version })?;
            self.record(model, from, Call::Came(if were_patches { Way::Polled } else { Way::Whole }))?;
            self.note_progress()?;
            // What the arrays then lack must come through short calls too.
            if self.one_in(4) {
                arrays.nick(&mut self.random);
            }
            before = arrays.sums();
        }
    }
}
