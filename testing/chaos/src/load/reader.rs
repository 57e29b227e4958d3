//! An inference worker: it stages and applies one view, version after version, into arrays that it keeps.

use std::time::Duration;

use reshard_base::Result;
use reshard_client::{Reader, Selector, Staged};
use serde::{Deserialize, Serialize};

use super::{Client, MAX_SILENCE, MOVING_PIN, Mark, TIMEOUT, arrays::Arrays};
use crate::{
    models::{Cut, Model},
    record::{Call, Time, Way},
};

pub(super) const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(100);
/// How many versions a juggling reader has staged at once.
const JUGGLED: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Habit {
    /// Waits for each new version, and so pulls ahead of its commit.
    Prompt,
    /// Asks for the latest now and then, so its base for deltas is several versions old.
    Skipping,
    /// Asks by number for a version behind the latest, and so often goes backwards.
    Lagging,
    /// Waits for the moving pin to name another version, older or newer.
    Following,
    /// Applies long after staging, while newer versions go by.
    Slow,
    /// Fetches into the same arrays each time, and cancels most calls part of the way.
    Impatient,
    /// Reads bf16 tensors as f32.
    Casting,
    /// Changes one or two elements of its arrays before most reads.
    Nicking,
    /// Overwrites all of its arrays before most reads.
    Overwriting,
    /// Stages several versions, applies them in any order, and copies parts of them elsewhere.
    Juggling,
    /// Is two readers that write the same memory at once.
    Sharing,
    /// Opens a new reader after a few versions. Most of those assume a version, and often the wrong one.
    Restarting,
    /// These call `stage` or `fetch` again and again, with a timeout that no transfer fits in.
    PollingStage,
    PollingFetch,
}

/// A staged version, with the times at which its call began and ended.
pub(super) struct Ready {
    pub staged: Staged,
    asked: Time,
    since: Time,
}

impl Client {
    pub(super) async fn follow(&mut self, model: Model, cut: Cut, habit: Habit) -> Result<()> {
        let (mut arrays, mut last) = (Arrays::new(model, model.regions(cut), habit == Habit::Casting), 0);
        loop {
            // Opening again changes the host's demand, and forgets what this reader had mapped.
            let reader = self.open_reader(&arrays).await?;
            let (held, restarts) = (arrays.version.take(), habit == Habit::Restarting);
            arrays.assumption = None;
            if let Some(held) = held.filter(|_| restarts && !self.one_in(4)) {
                self.assume(&reader, &mut arrays, held).await;
            }
            while !self.one_in(if restarts { 3 } else { 100 }) {
                let mut batch = Vec::new();
                while batch.len() < if habit == Habit::Juggling { JUGGLED } else { 1 } {
                    let Some(ready) = self.stage_next(&reader, model, habit, last).await? else {
                        tokio::time::sleep(PAUSE_AFTER_FAILURE).await;
                        break;
                    };
                    last = ready.staged.version().number;
                    batch.push(ready);
                }
                self.random.shuffle(&mut batch);
                for ready in &batch {
                    self.take(&reader, ready, &mut arrays, habit).await?;
                }
            }
        }
    }

    async fn assume(&mut self, reader: &Reader, arrays: &mut Arrays, held: u64) {
        let assumed =
            if self.one_in(3) { self.random.u64(held.saturating_sub(2).max(1)..=held + 1) } else { held };
        let is_nicked = self.one_in(3);
        is_nicked.then(|| arrays.nick(&mut self.random));
        let is_of_use = reader.assume(Selector::Number(assumed), &arrays.destinations(), TIMEOUT).await;
        arrays.assumption =
            is_of_use.then_some(if is_nicked || assumed != held { Way::Misassumed } else { Way::Assumed });
    }

    pub(super) async fn stage_next(
        &mut self,
        reader: &Reader,
        model: Model,
        habit: Habit,
        last: u64,
    ) -> Result<Option<Ready>> {
        let spec = model.spec();
        if matches!(habit, Habit::Skipping | Habit::Lagging) {
            self.pause((2 * spec.pause_ms).min(1000)).await;
        }
        let selector = match habit {
            Habit::Skipping | Habit::Slow | Habit::Impatient => Selector::Latest,
            Habit::Lagging => {
                let Some(latest) = self.latest(model).await? else { return Ok(None) };
                Selector::Number(latest.saturating_sub(self.random.u64(..=u64::from(spec.retain))).max(1))
            }
            Habit::Following => Selector::Changed(MOVING_PIN.into(), last),
            _ => Selector::After(last),
        };
        if !selector.waits() {
            self.mark(Mark::TransferBegan)?;
        }
        self.note_watch(model, &selector)?;
        let (asked, stage) = (self.now(), async |selector| reader.stage(selector, TIMEOUT).await);
        let staged = self.resolve(model, selector, stage, Staged::version).await?;
        Ok(staged.map(|staged| Ready { staged, asked, since: self.now() }))
    }

    async fn take(
        &mut self,
        reader: &Reader,
        ready: &Ready,
        arrays: &mut Arrays,
        habit: Habit,
    ) -> Result<()> {
        let (model, staged, version) = (arrays.model, &ready.staged, ready.staged.version().number);
        if habit == Habit::Slow {
            self.pause(700).await;
        }
        if matches!(habit, Habit::Slow | Habit::Juggling) {
            let held = if self.now() - ready.asked < MAX_SILENCE { Call::Held } else { Call::HeldInSilence };
            self.record(model, ready.since, held(version))?;
        }
        if habit == Habit::Juggling && self.one_in(60) {
            let part = [self.random.choice(&arrays.regions).expect("a view has regions").clone()];
            let shards = model.shards(&part);
            _ = self.read(model, version, &part, async |into| staged.copy(&shards, into)).await?;
        }
        let was_changed = self.meddle(arrays, habit);
        let from = self.now();
        if self.read_into(arrays, version, async |into| staged.apply(into)).await?.is_ok() {
            let layout = staged.version().layout;
            let is_bridged =
                arrays.layout.replace(layout).is_some_and(|it| it != layout) && staged.is_patches();
            let way = if is_bridged { Way::Bridged } else { way(reader, staged, was_changed) };
            let way = arrays.assumption.take().filter(|_| staged.is_patches()).unwrap_or(way);
            self.record(model, from, Call::Came(way))?;
            arrays.version = Some(version);
            self.note_progress()?;
        }
        self.record(model, from, Call::Claimed { said: reader.version(), read: arrays.version })
    }

    /// Does to the arrays what a caller may do between reads, and gives whether that changed them.
    fn meddle(&mut self, arrays: &mut Arrays, habit: Habit) -> bool {
        if self.one_in(20) {
            arrays.relocate();
        }
        let is_nicked = if habit == Habit::Nicking { !self.one_in(3) } else { self.one_in(30) };
        let is_poisoned = if habit == Habit::Overwriting { !self.one_in(3) } else { self.one_in(60) };
        if is_poisoned {
            arrays.poison();
        } else if is_nicked {
            arrays.nick(&mut self.random);
        }
        is_nicked || is_poisoned
    }
}

fn way(reader: &Reader, staged: &Staged, was_changed: bool) -> Way {
    match (staged.is_patches(), reader.has_mirror()) {
        (false, _) if staged.is_spilled() => Way::Spilled,
        (false, _) => Way::Whole,
        (true, true) => Way::Mirrored,
        (true, false) if was_changed => Way::Mended,
        (true, false) => Way::Patched,
    }
}
