//! Publishing a version that is already cut into extents, as an import or an archive has it. This process is all of its ranks.
//!
//! The version keeps its layout, so its trainer can return and send deltas. Only a few extents are in memory at a time.

use std::{sync::Arc, time::Duration};

use futures::{
    FutureExt, Stream, StreamExt, TryStreamExt,
    future::{BoxFuture, try_join, try_join_all},
    stream,
};
use parking_lot::Mutex;
use reshard_base::{Hash, Result};
use reshard_memory::Memory;
use reshard_plan::{Checksums, Declaration, Layout, ReplicaSums};
use reshard_wire::{Footprint, PublishOptions, limits::check_name};
use tokio::sync::{mpsc, oneshot, watch};

use super::{
    Commit, Pages, WholeBytes, WriterOptions,
    commit::Launch,
    inbox::{Copied, Job, Unbegun},
    packed::{Difference, Packed},
    rank::Rank,
    seat::{Place, Seat},
    session,
};
use crate::{Error, FOREVER, Store};

/// How many extents are being read at a time, and how many are being stored.
const READ_AT_ONCE: usize = 12;
const STORED_AT_ONCE: usize = 8;

/// Gives the bytes of the extent with an index. It may be asked for one again.
pub type ExtentSource = Arc<dyn Fn(u32) -> BoxFuture<'static, Result<Memory>> + Send + Sync>;

/// An extent that is in memory only until it is stored.
struct Passing {
    index: u32,
    source: ExtentSource,
    /// Dropping the sender lets the next extent be read.
    pages: Mutex<Option<(Arc<Pages>, oneshot::Sender<()>)>>,
}

impl WholeBytes for Passing {
    fn fetch(&self) -> BoxFuture<'_, Result<Arc<Pages>>> {
        match &*self.pages.lock() {
            Some((pages, _)) => std::future::ready(Ok(pages.clone())).boxed(),
            None => (self.source)(self.index).map(|memory| memory.map(Pages::new)).boxed(),
        }
    }

    fn release(&self) {
        self.pages.lock().take();
    }
}

/// One rank, in its only publish.
struct Feed {
    rank: Arc<Rank>,
    extents: mpsc::UnboundedSender<Packed>,
    commit: Commit,
    _jobs: mpsc::Sender<Job>,
}

impl Feed {
    async fn open(
        (store, model): (&Store, &str),
        place: WriterOptions,
        layout: &Layout,
        options: PublishOptions,
        replicas: oneshot::Receiver<Copied>,
    ) -> Result<Self> {
        let own = Place::new(store.session(), model, place.rank, place.world_size);
        let seat = Seat::new(store.session(), own, place.launch.expect("the caller has drawn one"));
        let declared = (Declaration::of_layout(layout, place.rank), Hash::default());
        let mut rank = Rank::join(store, model, &place, true, seat.clone(), declared).await?;
        // A rank gives its own host's store a copy of each extent, which here would be the whole model.
        rank.outlook.get_mut().host.name.clear();
        let (rank, (jobs, inbox)) = (Arc::new(rank), mpsc::channel(1));
        store.session().spawn_goodbye(session::run(rank.clone(), inbox));
        let (ready, extents) = mpsc::unbounded_channel();
        let (outcome, receiver) = watch::channel(None);
        let unbegun = Unbegun { rank: rank.clone(), outcome, is_begun: false };
        let number = rank.progress.lock().begin_publish();
        let fate = rank.fate(None, number, receiver);
        let job = Job { extents, options, given: None, replicas, unbegun, fate: fate.clone() };
        jobs.try_send(job).map_err(|_| rank.ended())?;
        let launch = Launch { store: store.clone(), model: model.to_owned(), seat };
        Ok(Self { commit: Commit { launch, given: None, fate }, rank, extents: ready, _jobs: jobs })
    }

    /// Returns the extent's length once it is stored, or the publish has failed.
    async fn pass(&self, index: u32, memory: Memory, source: &ExtentSource) -> Result<u64> {
        let Rank { layout, session, .. } = &*self.rank;
        let len = layout.extent(index).len;
        if memory.len() as u64 != len {
            return Err(Error::invalid(format!("extent {index} has another length than its layout gives")));
        }
        let (sums, memory) = session.environment.blocking(move || (Checksums::of(&memory), memory)).await;
        let (holding, released) = oneshot::channel();
        let pages = Mutex::new(Some((Pages::new(memory), holding)));
        let whole = Arc::new(Passing { index, source: source.clone(), pages });
        let footprint = Footprint { elements: layout.lanes(index).count() as u64, ..Footprint::default() };
        // The stores make the deltas. A rank would have to keep its own until the commit, which has no bound.
        let difference = if session.delta { Difference::Unknown } else { Difference::Whole };
        let packed = Packed { index, whole, sums, difference, footprint };
        // A rank that has failed stops listening, and its commit says why.
        _ = self.extents.send(packed);
        _ = released.await;
        Ok(len)
    }
}

impl Store {
    /// Publishes the extents of a layout as one version, and returns its number once it is saved. The model's trainer goes on
    /// until the commit, which fences it. `progress` is told each extent's length, and `timeout` bounds each wait for the catalog.
    pub async fn publish_extents(
        &self,
        (model, run): (&str, &str),
        (layout, source): (&Layout, ExtentSource),
        options: PublishOptions,
        progress: impl Fn(u64),
        timeout: Duration,
    ) -> Result<u64> {
        let read = |index| source(index).map(move |memory| Ok((index, memory?)));
        let extents = stream::iter(0..layout.extent_count()).map(read).buffer_unordered(READ_AT_ONCE);
        self.publish_stream((model, run), (layout, extents, source.clone()), options, progress, timeout).await
    }

    /// Like [`Self::publish_extents`], with a stream that gives each extent once, in any order. Nothing commits unless
    /// the stream ends without an error. The source is asked only for an extent that a store has lost meanwhile.
    pub async fn publish_stream(
        &self,
        (model, run): (&str, &str),
        (layout, extents, source): (&Layout, impl Stream<Item = Result<(u32, Memory)>>, ExtentSource),
        options: PublishOptions,
        progress: impl Fn(u64),
        timeout: Duration,
    ) -> Result<u64> {
        check_name("model", model).and_then(|()| options.check())?;
        let (world_size, launch) = (layout.world_size(), Some(self.launch()));
        let (finished, replicas): (Vec<_>, Vec<_>) = (0..world_size).map(|_| oneshot::channel()).unzip();
        let open = |(rank, replicas)| {
            let place = WriterOptions {
                rank,
                world_size,
                launch,
                run: run.to_owned(),
                aliases: Vec::new(),
                succession: None,
            };
            Feed::open((self, model), place, layout, options.clone(), replicas)
        };
        let what = || format!("opening a writer of model {model:?}");
        let feeds = self.session().within(timeout, what, try_join_all((0..).zip(replicas).map(open))).await?;
        let pass = async |(index, memory)| {
            feeds[layout.extent(index).rank as usize].pass(index, memory, &source).await.map(&progress)
        };
        // The end of the group reaches every rank.
        let commit = &feeds[0].commit;
        let saving = async {
            let began = tokio::time::Instant::now();
            let passed = extents.try_for_each_concurrent(STORED_AT_ONCE, pass).await;
            passed.inspect_err(|error| feeds.iter().for_each(|feed| feed.rank.fail(error)))?;
            // Any replicas were compared when the version was first published.
            let copied = || Copied {
                replicas: ReplicaSums::default(),
                case: None,
                times: Default::default(),
                at: began,
            };
            finished.into_iter().for_each(|rank| _ = rank.send(copied()));
            commit.wait(timeout).await
        };
        Ok(try_join(saving, commit.wait(FOREVER)).await?.0)
    }
}
