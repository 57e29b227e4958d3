//! Bringing some destinations to a staged version: [prepare](super::prepare), [write](super::write), and prepare again for
//! whatever the write has found lacking.

use std::time::Duration;

use reshard_base::{ErrorKind, Result};
use reshard_plan::Shard;
use tokio::time::{Instant, sleep};

use super::{
    source::PIECES_PATIENCE,
    stage::Route,
    staged::Staged,
    write::{Checked, Unfinished, Written},
};
use crate::memory::ViewMemory;

/// How long a write that must be finished waits after a failure.
const RETRY_PAUSE: Duration = Duration::from_secs(1);

pub(super) struct Apply<'a> {
    staged: &'a Staged,
    /// Without it, the destinations take all of the view.
    part: Option<&'a [Shard]>,
    on_torn: &'a (dyn Fn() + Sync),
    is_torn: bool,
    /// What is left, once a spill file or a buffer has failed in mid-write.
    rest: Option<Box<Unfinished>>,
    /// How long the stores get for a batch of that.
    patience: Duration,
    has_warned: bool,
}

impl<'a> Apply<'a> {
    pub fn new(staged: &'a Staged, part: Option<&'a [Shard]>, on_torn: &'a (dyn Fn() + Sync)) -> Self {
        Self {
            staged,
            part,
            on_torn,
            is_torn: false,
            rest: None,
            patience: PIECES_PATIENCE,
            has_warned: false,
        }
    }

    /// Writes what was prepared, if anything. It is false if more must be prepared.
    pub fn write(&mut self, checked: Option<Checked>, destinations: &mut dyn ViewMemory) -> Result<bool> {
        let Some(checked) = checked else { return Ok(false) };
        let written = checked.try_write(destinations)?;
        if written.is_torn() && !std::mem::replace(&mut self.is_torn, true) {
            self.staged.give_way(false);
            (self.on_torn)();
        }
        match written {
            Written::All => return Ok(true),
            Written::Failed(error) => return Err(error),
            Written::Unfinished(rest) => self.rest = Some(rest),
            Written::Lacking { .. } => {}
        }
        Ok(false)
    }

    /// Prepares and writes until the destinations have the version.
    pub async fn finish(
        mut self,
        route: Route<'_>,
        destinations: &mut dyn ViewMemory,
        timeout: Duration,
    ) -> Result<()> {
        let (began, mut is_first) = (Instant::now(), true);
        loop {
            let checked = if self.rest.is_some() {
                self.prepare_rest(route, destinations).await?
            } else {
                let prepare = async {
                    // It may need no network, and the timeout must get its chance all the same.
                    if !std::mem::take(&mut is_first) {
                        tokio::task::yield_now().await;
                    }
                    self.staged.prepare(route, self.part, destinations).await
                };
                let prepared = tokio::time::timeout(timeout.saturating_sub(began.elapsed()), prepare).await;
                prepared.map_err(|_| self.staged.timed_out(route, timeout))??
            };
            if self.write(Some(checked), destinations)? {
                return Ok(());
            }
        }
    }

    /// It has no time limit: the old bytes are gone, so the arrays are of no use until the rest has come, and a caller that
    /// took an error to mean "unchanged" would serve a mix.
    async fn prepare_rest(&mut self, route: Route<'_>, destinations: &dyn ViewMemory) -> Result<Checked> {
        let (staged, left) = (self.staged, self.rest.as_mut().expect("a write has left some"));
        loop {
            let pulled = left.rest.pull(route.source, &staged.stage().meter, self.patience).await;
            if pulled != Ok(true) && !std::mem::replace(&mut self.has_warned, true) {
                let (number, model) = (staged.version().number, &route.source.wanted.model);
                tracing::warn!(
                    "the arrays have part of version {number} of model {model:?}, so this read waits for a store, however long that takes"
                );
            }
            let prepared = match pulled {
                Ok(true) => Ok(left.resume()),
                // The link may be slow. Or this process has no network, and its node may stage the view once more.
                Ok(false) => {
                    self.patience = self.patience.saturating_mul(2);
                    staged.prepare(route, self.part, destinations).await
                }
                Err(error) => Err(error),
            };
            match prepared {
                Err(error) if error.is_transient() || error.kind == ErrorKind::Full => {
                    sleep(RETRY_PAUSE).await
                }
                prepared => return prepared,
            }
        }
    }
}
