//! Filling a new rank's snapshot from the model's newest version, so that its first publish sends deltas too.
//!
//! A fill is never needed, and never trusted: a delta is offered only if the bytes that it was made from have its
//! parent's digest. An extent that isn't filled goes whole. See `journal/filling-the-snapshot.md`.

mod fetch;

use std::{ops::Range, sync::Arc};

use parking_lot::Mutex;
use reshard_base::{Error, Result};
use reshard_memory::Memory;
use reshard_plan::{Checksums, Sum};
use tokio::{sync::mpsc, task::JoinSet};

use self::fetch::Fetcher;
use super::{
    memory::{Inlet, pages::Pages},
    rank::Rank,
};

/// One in this many of a rank's extents is fetched at a time, and so many show whether filling is of any use.
const AT_ONCE_ONE_IN: usize = 8;
const MIN_AT_ONCE: usize = 2;
const MAX_AT_ONCE: usize = 8;

/// An extent that the fill is done with.
pub(super) struct Filled {
    pub index: u32,
    /// The checksums that the snapshot should now have there, unless the extent couldn't be filled.
    pub sums: Option<Checksums>,
}

/// The way into the snapshot. It is locked while an extent goes in, and is `None` once the fill has been stopped.
type Gate = Mutex<Option<(Arc<dyn Inlet>, mpsc::UnboundedSender<Filled>)>>;

/// A fill that runs in the background. Dropping it ends its transfers.
pub(super) struct Fill {
    gate: Arc<Gate>,
    /// It has room for the rank's extents, each of which comes once.
    filled: mpsc::UnboundedReceiver<Filled>,
    workers: JoinSet<()>,
    /// How many extents are a fair sample of the rank's. They are the first to be filled.
    pub sample: usize,
}

impl Fill {
    /// It is `None` if there is nothing to fill from.
    pub fn start(rank: &Arc<Rank>, model: &str, inlet: Arc<dyn Inlet>) -> Option<Self> {
        let extents = rank.layout.extents_of(rank.rank);
        if !rank.session.delta || extents.is_empty() || rank.outlook.lock().parent(extents.start).is_none() {
            return None;
        }
        let sample = (extents.len() / AT_ONCE_ONE_IN).clamp(MIN_AT_ONCE, MAX_AT_ONCE);
        let (sender, filled) = mpsc::unbounded_channel();
        let gate = Arc::new(Mutex::new(Some((inlet, sender))));
        let filler = Arc::new(Filler {
            rank: rank.clone(),
            fetcher: Fetcher::new(rank.clone(), model),
            gate: gate.clone(),
            waiting: Mutex::new(spread(extents, sample).into_iter()),
        });
        let mut workers = JoinSet::new();
        for _ in 0..sample {
            rank.session.environment.spawn_in(&mut workers, filler.clone().work());
        }
        Some(Self { gate, filled, workers, sample })
    }

    /// One that gives what is sent to it, and samples two extents.
    #[cfg(test)]
    pub fn of(filled: mpsc::UnboundedReceiver<Filled>) -> Self {
        let mut workers = JoinSet::new();
        workers.spawn(std::future::pending());
        Self { gate: Arc::default(), filled, workers, sample: 2 }
    }

    /// Waits for an extent, and gives all that are ready. It gives none if no more will come.
    pub async fn next(&mut self) -> Vec<Filled> {
        let mut ready = Vec::new();
        tokio::select! {
            biased;
            _ = self.filled.recv_many(&mut ready, usize::MAX) => {}
            () = async { while self.workers.join_next().await.is_some() {} } => {}
        }
        ready
    }

    /// Leaves the snapshot alone from now on, and gives the extents that were ready.
    pub fn stop(mut self) -> Vec<Filled> {
        self.gate.lock().take();
        std::iter::from_fn(|| self.filled.try_recv().ok()).collect()
    }
}

/// What a fill's workers share.
struct Filler {
    rank: Arc<Rank>,
    fetcher: Fetcher,
    gate: Arc<Gate>,
    waiting: Mutex<std::vec::IntoIter<u32>>,
}

impl Filler {
    async fn work(self: Arc<Self>) {
        let mut spare = None;
        while let Some(index) = self.take_next() {
            match self.fill(index, spare.take()).await {
                Ok(pages) => spare = Pages::into_memory(pages),
                Err(error) => {
                    tracing::debug!(%error, "extent {index} of the snapshot isn't filled");
                    self.gate.lock().iter().for_each(|(_, done)| _ = done.send(Filled { index, sums: None }));
                }
            }
        }
    }

    fn take_next(&self) -> Option<u32> {
        self.waiting.lock().next()
    }

    /// Gives pages that the next extent can be fetched into.
    async fn fill(&self, index: u32, spare: Option<Memory>) -> Result<Arc<Pages>> {
        let len = self.rank.layout.extent(index).len as usize;
        let mut memory = spare.filter(|spare| spare.len() == len).map_or_else(|| Memory::private(len), Ok)?;
        let parent = self.rank.outlook.lock().parent(index).cloned();
        let parent = parent.ok_or_else(|| Error::not_found("the newest version has no such extent"))?;
        let sums = self.fetcher.whole(index, &parent, &mut memory).await?.sums;
        let gate = self.gate.clone();
        let put_in = move || {
            // The seals of earlier releases have no linear sum.
            let sums = Checksums::new(sums, Sum::of_bytes(&memory, 0));
            let gate = gate.lock();
            let (inlet, done) = gate.as_ref().ok_or_else(|| Error::conflict("the fill has been stopped"))?;
            let spare = inlet.fill(index, Pages::new(memory))?;
            _ = done.send(Filled { index, sums: Some(sums) });
            Ok(spare)
        };
        self.rank.session.environment.blocking(put_in).await
    }
}

/// The extents, in an order whose first `sample` lie evenly among all.
fn spread(extents: Range<u32>, sample: usize) -> Vec<u32> {
    let (first, stride) = (extents.start, extents.len().div_ceil(sample) as u32);
    let mut order = Vec::from_iter(extents);
    order.sort_by_key(|index| (index - first) % stride);
    order
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_first_extents_lie_evenly_among_all() {
        assert_eq!(super::spread(10..17, 3), [10, 13, 16, 11, 14, 12, 15]);
    }
}
