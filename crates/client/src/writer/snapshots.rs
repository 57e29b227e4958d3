//! The buffers that a rank copies its boxes into. With deltas two take turns, and without them one is reused.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use reshard_base::Result;
use reshard_memory::Memory;
use reshard_session::Environment;
use tokio::time::sleep;

use super::{Commit, commit::Outcome};

/// How long after its first commit a writer that is still open prepares its second buffer.
const PREPARE_AFTER: Duration = Duration::from_millis(100);

/// One rank's packed boxes.
pub(super) struct Snapshot {
    pub bytes: Arc<Memory>,
    /// Those of the publish before, for deltas.
    pub base: Option<Arc<Memory>>,
}

pub(super) struct Snapshots {
    environment: Environment,
    len: usize,
    delta: bool,
    last: Option<Arc<Memory>>,
    /// The buffer for the next snapshot, if it is ready.
    spare: Arc<OnceLock<Arc<Memory>>>,
}

impl Snapshots {
    /// Prepares the first buffer, so that the first publish takes no page faults.
    pub async fn new(environment: Environment, len: usize, delta: bool) -> Result<Self> {
        let first = environment.blocking(move || touched(len)).await?;
        Ok(Self { environment, len, delta, last: None, spare: Arc::new(first.into()) })
    }

    /// Has `fill` write the next snapshot. A buffer that an upload may still read is never reused.
    pub fn take(&mut self, fill: impl FnOnce(&mut Memory) -> Result<()>) -> Result<Snapshot> {
        let spare = std::mem::take(&mut self.spare).get().cloned();
        let (free, base) = match self.delta {
            true => (spare, self.last.take()),
            false => (spare.or(self.last.take()), None),
        };
        let mut bytes = free.and_then(Arc::into_inner).map_or_else(|| Memory::private(self.len), Ok)?;
        fill(&mut bytes)?;
        if let Some(base) = &base {
            _ = self.spare.set(base.clone());
        }
        Ok(Snapshot { bytes: self.last.insert(Arc::new(bytes)).clone(), base })
    }

    /// Prepares the second buffer only after `first`, since a writer that is closed then never needs it.
    pub fn prepare_second(&self, first: Commit) {
        if !self.delta {
            return;
        }
        let (spare, len) = (Arc::downgrade(&self.spare), self.len);
        let environment = self.environment.clone();
        self.environment.spawn(async move {
            if let Outcome::Failed(_) = first.outcome().await {
                return None;
            }
            sleep(PREPARE_AFTER).await;
            spare.upgrade()?;
            let memory = environment.blocking(move || touched(len)).await.ok()?;
            spare.upgrade()?.set(memory).ok()
        });
    }
}

fn touched(len: usize) -> Result<Arc<Memory>> {
    Memory::private(len).inspect(Memory::populate).map(Arc::new)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Gives what the buffer held before, and the base.
    fn write(snapshots: &mut Snapshots, value: u8) -> (u8, Option<u8>) {
        let mut before = 0;
        let fill = |bytes: &mut Memory| {
            before = std::mem::replace(&mut bytes[0], value);
            Ok(())
        };
        let base = snapshots.take(fill).unwrap().base;
        (before, base.map(|base| base[0]))
    }

    #[tokio::test]
    async fn buffers_take_turns_with_deltas_and_one_is_reused_without() {
        let (mut two, mut one) = (
            Snapshots::new(Environment::real(), 1, true).await.unwrap(),
            Snapshots::new(Environment::real(), 1, false).await.unwrap(),
        );
        assert_eq!([1, 2, 3].map(|value| write(&mut two, value)), [(0, None), (0, Some(1)), (1, Some(2))]);
        assert_eq!([1, 2, 3].map(|value| write(&mut one, value)), [(0, None), (1, None), (2, None)]);
    }

    #[tokio::test]
    async fn a_buffer_that_is_still_read_is_left_alone() {
        let mut snapshots = Snapshots::new(Environment::real(), 1, false).await.unwrap();
        write(&mut snapshots, 1);
        let uploading = snapshots.last.clone().unwrap();
        assert_eq!((write(&mut snapshots, 2), uploading[0]), ((0, None), 1));
    }
}
