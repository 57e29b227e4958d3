//! Filling a new rank's snapshot from the model's newest version, so that its first publish sends deltas too.
//!
//! A fill is never needed, and never trusted: a delta is offered only if the bytes that it was made from have its
//! parent's digest. An extent that isn't filled goes whole. See `journal/filling-the-snapshot.md`.

mod fetch;
mod origin;
mod sluice;

use std::sync::Arc;

use parking_lot::Mutex;
use reshard_base::{Error, Result};
use reshard_memory::Memory;
use reshard_plan::{Checksums, Sum};
use reshard_wire::Selector;
use tokio::{
    sync::{mpsc, oneshot},
    task::JoinSet,
};

pub(super) use self::{
    fetch::Fetcher,
    origin::{Origin, Purpose},
    sluice::Sluice,
};
use super::{
    commit::Launch,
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
    pub origin: Option<StoringOrigin>,
    /// Whether zeros stand in there for tensors that the version lacks.
    pub has_gaps: bool,
}

impl Filled {
    pub fn new(index: u32, sums: Option<Checksums>) -> Self {
        Self { index, sums, origin: None, has_gaps: false }
    }
}

/// It ends once an extent of the origin is stored, or can't be. Dropping it ends the storing.
pub(super) type StoringOrigin = oneshot::Receiver<()>;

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
    /// Fills the rank's extents. It is `None` if there is nothing to fill them from.
    pub fn start(rank: &Arc<Rank>, launch: &Launch, inlet: Arc<dyn Inlet>) -> Option<Self> {
        let extents = Vec::from_iter(rank.layout.extents_of(rank.rank));
        let parent = rank.outlook.lock().parent(*extents.first()?).map(|parent| parent.base.publish);
        let has_version = parent.is_some_and(|publish| !publish.is_origin());
        // All ranks must make their origin of one version.
        let version = if has_version { None } else { Some(Selector::Number(rank.in_other_layout?)) };
        let sample = (extents.len() / AT_ONCE_ONE_IN).clamp(MIN_AT_ONCE, MAX_AT_ONCE);
        let (sender, filled) = mpsc::unbounded_channel();
        let gate = Arc::new(Mutex::new(Some((inlet, sender))));
        let filler = Arc::new(Filler {
            rank: rank.clone(),
            fetcher: Fetcher::new(rank.clone(), &launch.model),
            origin: version.map(|version| Origin::new(rank.clone(), launch.clone(), version)),
            gate: gate.clone(),
            waiting: Mutex::new(spread(&extents, sample).into_iter()),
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
    origin: Option<Origin>,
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
                    self.gate.lock().iter().for_each(|(_, done)| _ = done.send(Filled::new(index, None)));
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
        let memory = spare.filter(|spare| spare.len() == len).map_or_else(|| Memory::private(len), Ok)?;
        let Some(origin) = &self.origin else {
            let (memory, sums) = self.read(index, memory).await?;
            return self.put_in(Pages::new(memory), Filled::new(index, Some(sums))).await;
        };
        let (mut memory, has_all) = origin.read(&self.fetcher, index, memory, Purpose::Deltas).await?;
        let gate = self.gate.clone();
        let sum = move || {
            gate.lock().iter().for_each(|(inlet, _)| inlet.tamper(&mut memory));
            (Checksums::of(&memory), memory)
        };
        let (sums, memory) = self.rank.session.environment.blocking(sum).await;
        let (pages, (mut wanted, storing)) = (Pages::new(memory), oneshot::channel());
        let store = origin.store(index, pages.clone(), sums.clone()).await?;
        // The task outlasts a fill that is stopped, for as long as a delta waits for it. So it begins before a publish
        // can hear of the extent.
        let stored = self.rank.session.environment.spawn(async move {
            tokio::select! {
                biased;
                () = wanted.closed() => Ok(()),
                stored = store => stored,
            }
        });
        let filled = Filled { index, sums: Some(sums), origin: Some(storing), has_gaps: !has_all };
        let spare = self.put_in(pages, filled).await?;
        if let Ok(Err(error)) = stored.await {
            tracing::info!(%error, "readers will take this launch's first version whole");
            *self.waiting.lock() = Default::default();
        }
        Ok(spare)
    }

    /// Reads an extent of a version that has the rank's layout.
    async fn read(&self, index: u32, mut out: Memory) -> Result<(Memory, Checksums)> {
        let parent = self.rank.outlook.lock().parent(index).cloned();
        let parent = parent.ok_or_else(|| Error::not_found("the newest version has no such extent"))?;
        let seal = self.fetcher.whole(index, &parent, &mut out).await?;
        let sum = move || {
            // The seals of earlier releases have no linear sum. With a wrong one, the stores would refuse the delta.
            let linear = seal.linear_sum.unwrap_or_else(|| Sum::of_bytes(&out, 0));
            Ok((out, Checksums::new(seal.sums, linear)))
        };
        self.rank.session.environment.blocking(sum).await
    }

    async fn put_in(&self, pages: Arc<Pages>, filled: Filled) -> Result<Arc<Pages>> {
        let gate = self.gate.clone();
        let put_in = move || {
            let gate = gate.lock();
            let (inlet, done) = gate.as_ref().ok_or_else(|| Error::conflict("the fill has been stopped"))?;
            inlet.fill(filled.index, pages).inspect(|_| _ = done.send(filled))
        };
        self.rank.session.environment.blocking(put_in).await
    }
}

/// The extents, in an order whose first `sample` lie evenly among all.
fn spread(extents: &[u32], sample: usize) -> Vec<u32> {
    let stride = extents.len().div_ceil(sample);
    (0..stride).flat_map(|first| extents[first..].iter().step_by(stride).copied()).collect()
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_first_extents_lie_evenly_among_all() {
        assert_eq!(super::spread(&Vec::from_iter(10..17), 3), [10, 13, 16, 11, 14, 12, 15]);
    }
}
