//! An inference worker: it stages and applies one view, version after version.

use std::time::Duration;

use reshard_base::Result;
use reshard_client::{Reader, Selector, Staged};
use serde::{Deserialize, Serialize};

use super::{Client, MAX_SILENCE, TIMEOUT};
use crate::{
    models::{Cut, Model, Region},
    record::Call,
};

const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Habit {
    /// Waits for each new version, and so pulls ahead of its commit.
    Prompt,
    /// Asks for the latest now and then, so its base for deltas is several versions old.
    Skipping,
    /// Asks by number for a version behind the latest.
    Lagging,
    /// Applies long after staging, while newer versions go by.
    Slow,
    /// Fetches into the same arrays each time, and cancels most calls part of the way.
    Impatient,
}

impl Client {
    pub(super) async fn follow(&mut self, model: Model, cut: Cut, habit: Habit) -> Result<()> {
        let (regions, mut last) = (model.regions(cut), 0);
        loop {
            // Opening again changes the host's demand, and forgets what this reader had mapped.
            let reader = match self.store.reader(model.name(), model.shards(&regions), TIMEOUT).await {
                Err(error) if error.is_transient() => continue,
                reader => reader?,
            };
            while !self.one_in(100) {
                match self.take_one(&reader, model, &regions, habit, last).await? {
                    Some(version) => last = version,
                    None => tokio::time::sleep(PAUSE_AFTER_FAILURE).await,
                }
            }
        }
    }

    async fn take_one(
        &mut self,
        reader: &Reader,
        model: Model,
        regions: &[Region],
        habit: Habit,
        last: u64,
    ) -> Result<Option<u64>> {
        let spec = model.spec();
        if matches!(habit, Habit::Skipping | Habit::Lagging) {
            self.pause((2 * spec.pause_ms).min(1000)).await;
        }
        let selector = match habit {
            Habit::Prompt => Selector::After(last),
            Habit::Skipping | Habit::Slow | Habit::Impatient => Selector::Latest,
            Habit::Lagging => {
                let Some(latest) = self.latest(model).await? else { return Ok(None) };
                Selector::Number(latest.saturating_sub(self.random.u64(..=u64::from(spec.retain))).max(1))
            }
        };
        let (asked, stage) = (self.now(), async |selector| reader.stage(selector, TIMEOUT).await);
        let Some(staged) = self.resolve(model, selector, stage, Staged::version).await? else {
            return Ok(None);
        };
        let (version, since) = (staged.version().number, self.now());
        if habit == Habit::Slow {
            self.pause(700).await;
            if self.now() - asked < MAX_SILENCE {
                self.record(model, since, Call::Held(version))?;
            }
        }
        if self.read(model, version, regions, async |into| staged.apply(into)).await?.is_ok() {
            self.note_progress()?;
        }
        Ok(Some(version))
    }
}
