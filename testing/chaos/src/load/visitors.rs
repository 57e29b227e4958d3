//! The clients that neither train nor serve: they hold, pin, remove and ask.

use reshard_base::{Result, checksum};
use reshard_client::{Durability, Held, Selector, Tenure, VersionState};

use super::{Client, MAX_SILENCE, MOVING_PIN, TIMEOUT};
use crate::{
    models::Model,
    record::{Call, Found, SECOND},
};

/// How many pins a curator leaves on its model.
pub(super) const PINS_KEPT: usize = 2;

impl Client {
    /// Holds a version while newer ones push it out of retention, and goes on reading it.
    pub(super) async fn keep_holding(&mut self, model: Model) -> Result<()> {
        loop {
            self.pause(100).await;
            let mut heard = self.now();
            let Some(held) = self.hold(model, Selector::Latest).await? else { continue };
            // Some holds outlast their first lease.
            let lasts = SECOND * if self.one_in(6) { 45 } else { self.random.i64(1..5) };
            let (version, since) = (held.version().number, self.now());
            while self.now() < since + lasts {
                self.pause(300).await;
                let asked = self.now();
                let answered = self.versions(model).await?.is_some();
                _ = self.read_held(model, &held).await?;
                if self.now() - heard > MAX_SILENCE {
                    self.record(model, since, Call::HeldInSilence(version))?;
                    break;
                }
                self.record(model, since, Call::Held(version))?;
                heard = if answered { asked } else { heard };
            }
        }
    }

    pub(super) async fn hold(&self, model: Model, selector: Selector) -> Result<Option<Held>> {
        self.hold_for(model, selector, Tenure::UntilClosed).await
    }

    pub(super) async fn hold_for(
        &self,
        model: Model,
        selector: Selector,
        tenure: Tenure,
    ) -> Result<Option<Held>> {
        let hold = async |selector| self.store.hold_for(model.name(), selector, tenure, TIMEOUT).await;
        self.resolve(model, selector, hold, Held::version).await
    }

    /// Gives how the read ended.
    pub(super) async fn read_held(&mut self, model: Model, held: &Held) -> Result<Result<()>> {
        let regions = [model.random_region(&mut self.random)];
        let (version, shards) = (held.version().number, model.shards(&regions));
        let outcome =
            self.read(model, version, &regions, async |into| held.read(&shards, into, TIMEOUT).await).await?;
        if outcome.is_ok() {
            self.note_progress()?;
        }
        Ok(outcome)
    }

    /// Asks about every model, often.
    pub(super) async fn poll(&mut self) -> Result<()> {
        loop {
            self.pause(40).await;
            let model = self.random.choice(Model::ALL).expect("there are models");
            match self.random.u32(..20) {
                0 => self.get(model).await?,
                1..=3 => _ = self.versions(model).await?,
                4..=6 => {
                    let info = async |selector| self.store.info(model.name(), selector, TIMEOUT).await;
                    let from = self.now();
                    let found = self.resolve(model, Selector::Latest, info, |info| &info.version).await?;
                    if let Some(info) = found.filter(|info| info.version.state == VersionState::Committed) {
                        self.record(model, from, Call::Unsaved(info.version.number))?;
                    }
                }
                _ if self.latest(model).await?.is_some() => self.note_progress()?,
                _ => {}
            }
        }
    }

    async fn get(&mut self, model: Model) -> Result<()> {
        let region = model.random_region(&mut self.random);
        let (name, ranges) = (model.shard(&region).name, [region.rows.clone(), region.columns.clone()]);
        let from = self.now();
        let got = self.store.get(model.name(), &name, Selector::Latest, Some(&ranges), TIMEOUT).await;
        let result = got.as_ref().map(|tensor| Found { version: tensor.version, origin: None });
        self.record(
            model,
            from,
            Call::Resolve { selector: Selector::Latest, result: result.map_err(Clone::clone) },
        )?;
        let Ok(tensor) = got else { return Ok(()) };
        let result = Ok(vec![checksum(&tensor.bytes)]);
        self.record(model, from, Call::Read { version: tensor.version, regions: vec![region], result })
    }

    /// Pins versions, reads them by their pins long after, unpins them, and removes a version now and then.
    /// One model's curator also changes its durability.
    /// A pin's name is used once, so a request that arrives late can't touch another pin.
    pub(super) async fn curate(&mut self, model: Model) -> Result<()> {
        loop {
            self.pause(500).await;
            let Ok(models) = self.store.models(TIMEOUT).await else { continue };
            let summary = models.into_iter().filter(|summary| summary.name == model.name());
            let versions: Vec<_> = summary.flat_map(|summary| summary.versions).collect();
            let mut pins: Vec<_> = versions.iter().flat_map(|version| version.pins.clone()).collect();
            pins.retain(|pin| pin != MOVING_PIN);
            self.random.shuffle(&mut pins);
            for name in pins.split_off(PINS_KEPT.min(pins.len())) {
                self.unpin(model, name).await?;
            }
            let selector = pins.pop().map_or(Selector::Latest, Selector::Pin);
            if let Some(held) = self.hold(model, selector).await? {
                _ = self.read_held(model, &held).await?;
            }
            let Some((newest, older)) = versions.split_last() else { continue };
            if model == Model::Scratch && self.one_in(5) {
                let durability = self.random.choice([Durability::Disk, Durability::Memory]);
                let is_set =
                    self.store.configure(model.name(), None, durability, None, TIMEOUT).await.is_ok();
                if is_set && (newest.durability, durability) == (Durability::Memory, Some(Durability::Disk)) {
                    self.pin_first_on_disk(model, newest.number).await?;
                }
            }
            // A version that is in memory only may be lost, and a pin would keep it listed for ever.
            if self.one_in(6) && newest.durability == Durability::Disk {
                self.pin(model, newest.number).await?;
            } else if let Some(victim) = self.random.choice(older).filter(|_| self.one_in(6)) {
                self.remove(model, victim.number).await?;
            }
        }
    }

    /// The first version for the disk rests on versions that were in memory only. A pin keeps it for the surveys.
    async fn pin_first_on_disk(&self, model: Model, mut after: u64) -> Result<()> {
        while let Some(held) = self.hold(model, Selector::After(after)).await? {
            after = held.version().number;
            if held.version().durability == Durability::Disk {
                return self.pin(model, after).await.map(drop);
            }
        }
        Ok(())
    }

    /// Gives the new pin's name, if it was acknowledged.
    pub(super) async fn pin(&self, model: Model, version: u64) -> Result<Option<String>> {
        let (from, name) = (self.now(), format!("pin-{:x}", reshard_base::random_u64()));
        if self.store.pin(model.name(), version, &name, TIMEOUT).await.is_err() {
            return Ok(None);
        }
        self.record(model, from, Call::Pinned { name: name.clone(), version })?;
        Ok(Some(name))
    }

    /// Unpins, and then asks for the pin, which must be gone.
    pub(super) async fn unpin(&self, model: Model, name: String) -> Result<()> {
        let from = self.now();
        self.record(model, from, Call::Unpinning(name.clone()))?;
        if self.store.unpin(model.name(), &name, TIMEOUT).await.is_ok() {
            self.record(model, from, Call::Unpinned(name.clone()))?;
            self.hold(model, Selector::Pin(name)).await?;
        }
        Ok(())
    }

    /// Removes a version, and then asks for it. It must be gone even if others hold it.
    async fn remove(&self, model: Model, version: u64) -> Result<()> {
        let from = self.now();
        self.record(model, from, Call::Removing(version))?;
        if self.store.remove(model.name(), Some(version), TIMEOUT).await.is_ok() {
            self.record(model, from, Call::Removed(version))?;
            self.hold(model, Selector::Number(version)).await?;
        }
        Ok(())
    }
}
