//! One rank, with the steps of the real client's writer.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    pin::pin,
    rc::Rc,
    time::Duration,
};

use futures::future::try_join_all;
use reshard_base::{Error, ErrorKind, NodeId, Result};
use reshard_plan::{Declaration, Layout, SnapshotPlan, Sources};
use reshard_proto::{
    Durability, ExtentId, Placed, PublishId, PublishOptions, Seal, Time,
    message::{Base, CatalogRequest, CatalogResponse, Closing, Opened, Opening, Receipt},
    placement::{StoreEntry, Stores},
    rejoin::{Past, Progress},
};
use tokio::time::{sleep, timeout};

use crate::{
    judge,
    network::call,
    node::Node,
    process::Process,
    store::Store,
    tensor::Content,
    trainer::Launch,
    voter::ask,
    world::{chance, mishap, note, now, random, sleep_ms, world},
};

const OPEN_WITHIN: Duration = Duration::from_secs(20);
const LEAVE_WITHIN: Duration = Duration::from_secs(5);
const SHUN_FOR: Duration = Duration::from_secs(10);
const UNREACHABLE_FOR: Duration = Duration::from_secs(30);
const FULL_FOR: Duration = Duration::from_secs(5);
const MAX_REDOS: u64 = 100;

struct Rank<'a> {
    process: &'a Process,
    rank: u32,
    group: u64,
    turn: u32,
    layout: Layout,
    stores: RefCell<Stores>,
    durability: Cell<Durability>,
    failed: RefCell<BTreeMap<NodeId, Time>>,
    progress: RefCell<Progress>,
}

/// One extent of a snapshot, and the stores that have it.
struct Extent {
    seal: Seal,
    bytes: Vec<u8>,
    base: Option<(Base, Vec<u8>)>,
    holders: Vec<StoreEntry>,
}

impl Extent {
    fn placed(&self) -> (u32, Placed) {
        let holders = [0, 1].map(|copy| self.holders[copy].peer.id);
        (self.seal.id.index, Placed { digest: self.seal.digest(), holders, is_delta: false })
    }
}

/// Opens a writer, publishes the launch's steps, and leaves. After a failure it may open another.
pub async fn run(process: &Process, launch: &Launch, rank: u32) -> Result<()> {
    sleep_ms(0..if mishap(0.2) { 4000 } else { 200 }).await;
    let (mut next_step, mut past, mut recoveries, waits) = (0, None, 0, chance(0.5));
    loop {
        let opened = timeout(OPEN_WITHIN, Rank::open(process, launch, rank, past)).await;
        let rank = opened.map_err(|_| Error::timeout("opening"))??;
        let first_step = next_step;
        let result = rank.train(launch, first_step, waits).await;
        _ = timeout(LEAVE_WITHIN, rank.leave()).await;
        next_step = first_step + rank.progress.borrow().publishes();
        if result.is_ok() || recoveries == launch.recoveries || next_step >= launch.steps {
            return result;
        }
        note("writer reopened", (launch.id, rank.rank, next_step));
        next_step -= u64::from(launch.retries);
        past = rank.progress.borrow().past(true);
        recoveries += 1;
    }
}

impl<'a> Rank<'a> {
    async fn open(process: &'a Process, launch: &Launch, rank: u32, past: Option<Past>) -> Result<Self> {
        let opening = CatalogRequest::Open(Opening {
            model: launch.model.into(),
            run: launch.run.clone(),
            rank,
            world_size: launch.world_size,
            token: random(|random| random.u64(..)),
            host: world().machines[process.machine].host.clone(),
            declaration: Declaration::new(&launch.part(rank).shards(), &[], launch.world_size)?,
            attempt: Default::default(),
            past,
        });
        let CatalogResponse::Opened(Opened { group, layout, turn, stores, durability, footing }) =
            ask(process, &opening).await?
        else {
            panic!("the answer doesn't fit an opening");
        };
        let layout = crate::reader::layout(process, layout).await?;
        let (stores, durability) = (RefCell::new(stores), Cell::new(durability));
        let progress = RefCell::new(Progress::new(group, footing));
        Ok(Self {
            process,
            rank,
            group,
            turn,
            layout,
            stores,
            durability,
            failed: RefCell::default(),
            progress,
        })
    }

    /// A rank that `waits` hears of a failure from its commit, and any other from its next publish.
    async fn train(&self, launch: &Launch, first_step: u64, waits: bool) -> Result<()> {
        let (part, mut attending, mut extents) = (launch.part(self.rank), pin!(self.attend()), Vec::new());
        let plan = SnapshotPlan::new(&self.layout, self.rank, &part.shards())?;
        let mut publish = PublishId { group: self.group, sequence: 0 };
        for step in first_step..launch.steps {
            let number = self.progress.borrow_mut().begin_publish();
            tokio::select! {
                biased;
                ended = &mut attending => return Err(ended),
                () = sleep_ms(0..if mishap(0.02) { 20_000 } else { 1200 }) => {}
            }
            let content = Content { launch: launch.id, step };
            let options = self.options(launch, content)?;
            self.progress.borrow_mut().note_sent();
            let heard = |error: Error| {
                match waits {
                    true => self.progress.borrow_mut().begin_wait(number),
                    false => _ = self.progress.borrow_mut().begin_publish(),
                }
                error
            };
            let behind = tokio::select! {
                biased;
                behind = self.is_behind(publish, options.step) => behind,
                ended = &mut attending => Err(ended),
            };
            if behind.map_err(heard)? {
                continue;
            }
            let mut snapshot = vec![0; plan.bytes() as usize];
            plan.run(&Sources::contiguous([&content.bytes(&part)[..]]), &mut snapshot)?;
            extents = self.cut(publish, &snapshot, extents);
            let (outcome, ended) = tokio::select! {
                biased;
                outcome = self.publish(publish, &mut extents, options) => (outcome, None),
                ended = &mut attending => (self.final_outcome(publish).await, Some(ended)),
            };
            judge::told(launch.model, publish, content, &outcome);
            outcome.map_err(heard)?;
            self.progress.borrow_mut().note_commit();
            launch.acknowledgements.update(|count| count + 1);
            if let Some(ended) = ended {
                self.progress.borrow_mut().begin_publish();
                return Err(ended);
            }
            publish.sequence += 1;
        }
        Ok(())
    }

    /// What the trainer gives to a publish, unless that is refused at once.
    fn options(&self, launch: &Launch, content: Content) -> Result<PublishOptions> {
        if mishap(0.01) {
            return Err(Error::invalid("the trainer gave a wrong array"));
        }
        // Only one rank gives `meta`, so that comparing it can't hide a mix of launches.
        let options = PublishOptions {
            meta: (self.rank == 0).then(|| content.meta()),
            pin: (self.rank == 0 && chance(0.03)).then(|| format!("kept{}-{}", launch.id, content.step)),
            step: launch.gives_steps.then_some(content.step as i64),
            ..Default::default()
        };
        self.progress.borrow().check(&options).inspect_err(|_| note("ranks apart", launch.id))?;
        Ok(options)
    }

    async fn is_behind(&self, publish: PublishId, step: Option<i64>) -> Result<bool> {
        let Some(step) = step.filter(|_| self.progress.borrow().must_align()) else { return Ok(false) };
        let response = ask(self.process, &CatalogRequest::Align { publish, rank: self.rank, step }).await?;
        let CatalogResponse::Behind { ahead, .. } = response else { return Ok(false) };
        note("step skipped", (publish, self.rank, step));
        self.progress.borrow_mut().skip(step, ahead).map(|()| true)
    }

    fn cut(&self, publish: PublishId, snapshot: &[u8], before: Vec<Extent>) -> Vec<Extent> {
        let base =
            |old: Extent| (Base { publish: old.seal.id.publish, digest: old.seal.digest() }, old.bytes);
        let mut bases = before.into_iter().map(base);
        let extent = |index| {
            let info = self.layout.extent(index);
            let bytes = snapshot[info.offset as usize..][..info.len as usize].to_vec();
            let seal = Seal::of(ExtentId { publish, index }, &bytes);
            Extent { seal, bytes, base: bases.next(), holders: Vec::new() }
        };
        self.layout.extents_of(self.rank).map(extent).collect()
    }

    /// Returns when the group has ended.
    async fn attend(&self) -> Error {
        loop {
            let (group, rank, stores) = (self.group, self.rank, self.stores.borrow().epoch());
            match ask(self.process, &CatalogRequest::Attend { group, rank, stores }).await {
                Ok(CatalogResponse::Attended { stores, durability }) => {
                    self.durability.set(durability);
                    stores.map(|stores| self.stores.replace(stores));
                }
                other => return other.expect_err("the answer doesn't fit attending"),
            }
        }
    }

    async fn leave(&self) -> Result<CatalogResponse> {
        let (group, rank, reason) = (self.group, self.rank, "has closed its writer".into());
        ask(self.process, &CatalogRequest::Leave { group, rank, reason }).await
    }

    async fn send_receipt(
        &self,
        publish: PublishId,
        extents: Vec<(u32, Placed)>,
        closing: Option<Closing>,
    ) -> Result<CatalogResponse> {
        let receipt = Receipt { publish, rank: self.rank, extents, closing };
        ask(self.process, &CatalogRequest::Receipt(receipt)).await
    }

    async fn final_outcome(&self, publish: PublishId) -> Result<u64> {
        loop {
            match self.send_receipt(publish, Vec::new(), None).await? {
                CatalogResponse::Committed { version, .. } => return Ok(version),
                _ => sleep_ms(20..21).await,
            }
        }
    }

    async fn publish(&self, id: PublishId, extents: &mut [Extent], options: PublishOptions) -> Result<u64> {
        let (mut durability, mut failure) = (self.durability.get(), Error::unavailable("too many redos"));
        for redos in 0..MAX_REDOS {
            match try_join_all(extents.iter_mut().map(|extent| self.store(extent, durability))).await {
                Ok(_) => {}
                Err(error) if redos == 0 => return Err(error),
                Err(error) => {
                    failure = error;
                    break;
                }
            }
            if redos == 0 {
                judge::saving::rank_closes(id);
            }
            let closing = Closing { options: options.clone(), durability, ..Default::default() };
            match self.send_receipt(id, extents.iter().map(Extent::placed).collect(), Some(closing)).await? {
                CatalogResponse::Committed { version, .. } => return Ok(version),
                CatalogResponse::Redo { lost, durability: asked } => {
                    note("redo", (id, self.rank, lost));
                    self.failed.borrow_mut().extend(lost.map(|lost| (lost, now())));
                    for extent in &mut *extents {
                        extent.holders.retain(|holder| Some(holder.peer.id) != lost && asked <= durability);
                    }
                    durability = durability.max(asked);
                }
                other => panic!("{other:?} doesn't fit a closing receipt"),
            }
            sleep(Duration::from_millis(20 * redos)).await;
        }
        // An earlier receipt may still lead to a commit. Only the log can rule that out.
        self.leave().await?;
        self.final_outcome(id).await.map_err(|_| failure)
    }

    /// Brings an extent to two copies, and sometimes reports it early.
    async fn store(&self, extent: &mut Extent, durability: Durability) -> Result<()> {
        let (began, mut tried, mut failure) = (now(), Vec::new(), Error::unavailable("too few stores"));
        while extent.holders.len() < 2 {
            if let Some(store) = self.best_store(extent, &tried) {
                tried.push(store.peer.id);
                match self.put(&store, extent, durability).await {
                    Ok(()) => extent.holders.push(store),
                    Err(error) => {
                        self.failed.borrow_mut().insert(store.peer.id, now());
                        failure = error;
                    }
                }
            } else if now() - began > if failure.is_transient() { UNREACHABLE_FOR } else { FULL_FOR } {
                return Err(failure);
            } else {
                tried.clear();
                sleep_ms(200..201).await;
            }
        }
        if chance(0.5) {
            _ = self.send_receipt(extent.seal.id.publish, vec![extent.placed()], None).await;
        }
        Ok(())
    }

    fn best_store(&self, extent: &Extent, tried: &[NodeId]) -> Option<StoreEntry> {
        let (index, stores, failed) = (extent.seal.id.index, self.stores.borrow(), self.failed.borrow());
        let turn = self.turn + index - self.layout.extents_of(self.rank).start;
        let ranked = stores.ranked(&world().machines[self.process.machine].host, index, turn);
        let allowed = ranked.into_iter().filter(|store| {
            !tried.contains(&store.peer.id) && extent.holders.iter().all(|holder| holder.host != store.host)
        });
        let shunned = |id| failed.get(&id).is_some_and(|when| now() < *when + SHUN_FOR);
        allowed.min_by_key(|store| (!store.alive, shunned(store.peer.id))).cloned()
    }

    async fn put(&self, store: &StoreEntry, extent: &Extent, durability: Durability) -> Result<()> {
        let send = async |base| {
            let (id, seal, bytes) = (store.peer.id, extent.seal.clone(), extent.bytes.clone());
            let put = async move |node: Rc<Node>| {
                Store::meant(&node, id)?.put(seal, durability, &bytes, base).await
            };
            call(self.process, &store.peer.address, put).await
        };
        match send(extent.base.clone()).await {
            Err(error) if error.kind == ErrorKind::InvalidArgument => send(None).await,
            result => result,
        }
    }
}
