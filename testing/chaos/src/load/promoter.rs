//! The client that decides which version is served: it moves a pin, and now and then reverts to the pinned version.

use std::time::Duration;

use reshard_base::{ErrorKind, Result};
use reshard_client::Selector;

use super::{Client, TIMEOUT};
use crate::{models::Model, record::Call};

/// The one pin that moves. Only its model's promoter changes it.
pub const MOVING_PIN: &str = "served";
/// A revert waits for a holder that restarts.
const REVERT_WITHIN: Duration = Duration::from_secs(30);

impl Client {
    pub(super) async fn promote(&mut self, model: Model) -> Result<()> {
        loop {
            self.pause(400).await;
            let listed = self.versions(model).await?.unwrap_or_default();
            // The newest few are mostly of one launch, so that the way back is a patch.
            let among = if self.one_in(4) { listed.len() } else { model.spec().retain as usize };
            let Some(&version) = self.random.choice(&listed[listed.len().saturating_sub(among)..]) else {
                continue;
            };
            if !self.move_pin(model, version).await? {
                continue;
            }
            self.hold(model, Selector::Pin(MOVING_PIN.into())).await?;
            if self.one_in(3) {
                self.revert(model, version).await?;
            }
        }
    }

    /// Gives whether the move was acknowledged.
    async fn move_pin(&self, model: Model, version: u64) -> Result<bool> {
        let from = self.now();
        self.record(model, from, Call::Moving(version))?;
        match self.store.move_pin(model.name(), version, MOVING_PIN, TIMEOUT).await {
            Ok(()) => self.record(model, from, Call::Moved(version)).map(|()| true),
            Err(error) if error.kind == ErrorKind::NotFound => {
                self.record(model, from, Call::Unmoved(version)).map(|()| false)
            }
            Err(_) => Ok(false),
        }
    }

    async fn revert(&mut self, model: Model, to: u64) -> Result<()> {
        let from = self.now();
        self.record(model, from, Call::Reverting(to))?;
        let result = self.store.revert(model.name(), Selector::Number(to), REVERT_WITHIN).await;
        self.record(model, from, Call::Reverted { to, result: result.clone() })?;
        let Ok(number) = result else { return Ok(()) };
        self.note_progress()?;
        if let Some(held) = self.hold(model, Selector::Number(number)).await? {
            _ = self.read_held(model, &held).await?;
        }
        Ok(())
    }
}
