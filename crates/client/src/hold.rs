//! Holding a version, and one-off reads from it.

use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use reshard_base::{Error, ErrorKind, Hash, Result};
use reshard_memory::Pool;
use reshard_plan::{ApplyPlan, DType, Demand, Destinations, Layout, Shard, View};
use reshard_stager::{Loan, Need};
use reshard_wire::{HoldId, Selector, Tenure, VersionInfo, message::Resolved};
use tokio::sync::OnceCell;

use crate::{
    Store,
    errands::Errands,
    keeper::Keeper,
    local::NodeError,
    memory::{ViewMemory, Window},
    store::private_pool,
    turns::Turns,
};

/// A larger read gives its buffer back at once, and not only when the hold ends.
const MAX_REUSED_BYTES: u64 = 64 << 20;

/// A copy of a tensor, or of a box of it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Tensor {
    /// The version that it is from.
    pub version: u64,
    /// Its dtype.
    pub dtype: DType,
    /// The shape of what was read.
    pub shape: Vec<u64>,
    /// Its elements, row-major.
    pub bytes: Vec<u8>,
}

/// A version that won't be deleted until this is dropped, or the runtime that its store was connected on ends.
pub struct Held {
    store: Store,
    model: String,
    id: HoldId,
    /// What it was asked for by.
    selector: Selector,
    gives_way: AtomicBool,
    version: VersionInfo,
    layout: Arc<Layout>,
    resolved: Arc<OnceCell<Resolved>>,
    /// The reads that have timed out, by their demands.
    pulls: Errands<Hash, Result<Loan>>,
    /// Reads of one size, such as a checkpoint's batches, reuse each other's buffers.
    pool: Arc<Pool>,
    keeper: Keeper,
}

impl Held {
    /// Holds a version with this tenure, which the catalog has granted by the time that it returns.
    pub(crate) async fn take_for(
        store: &Store,
        model: &str,
        selector: Selector,
        tenure: Tenure,
    ) -> Result<Self> {
        loop {
            let held = Self::lease(store, model, selector.clone(), true, tenure > Tenure::Lease).await?;
            match held.keeper.keep(tenure).await {
                Err(error)
                    if error.kind == ErrorKind::NotFound && !matches!(selector, Selector::Number(_)) => {}
                kept => return kept.map(|()| held),
            }
        }
    }

    /// Takes a lease. `by_node` has the host's node renew it, so that it outlasts a pause of this process.
    pub(crate) async fn take(store: &Store, model: &str, selector: Selector, by_node: bool) -> Result<Self> {
        Self::lease(store, model, selector, by_node, false).await
    }

    async fn lease(
        store: &Store,
        model: &str,
        selector: Selector,
        by_node: bool,
        is_own: bool,
    ) -> Result<Self> {
        store.session().environment.check_running()?;
        let (id, version, resolved, keeper) = loop {
            if let Some(node) = store.node().filter(|_| by_node) {
                match node.hold(model, &selector, is_own).await.map_err(NodeError::from) {
                    Ok(hold) => {
                        break (
                            hold.id,
                            hold.version.clone(),
                            None,
                            Keeper::Node(hold.keep(store.session(), model)),
                        );
                    }
                    Err(NodeError::Refused(error)) => return Err(error),
                    Err(NodeError::Unreachable(_)) => {}
                }
            }
            let stages = store.own_stages(model);
            if let Some(resolved) = store.without_node(stages.resolve(&selector, &(), || {})).await {
                let (lease, _) = resolved?;
                let resolved = lease.resolved.clone();
                break (lease.id(), resolved.version.clone(), Some(resolved), Keeper::Own(Box::new(lease)));
            }
        };
        let (layout, resolved) = (store.layout(version.layout).await?, OnceCell::new_with(resolved));
        Ok(Self {
            store: store.clone(),
            model: model.to_owned(),
            id,
            selector,
            gives_way: AtomicBool::new(false),
            version,
            layout,
            resolved: Arc::new(resolved),
            pulls: Errands::default(),
            pool: private_pool(),
            keeper,
        })
    }

    /// Has its reads fail with `NotFound` once no store gives the version and its selector has come to mean another.
    #[doc(hidden)]
    pub fn give_way(&self) {
        self.gives_way.store(true, Relaxed);
    }

    /// The version.
    pub fn version(&self) -> &VersionInfo {
        &self.version
    }

    /// Its tensors.
    pub fn layout(&self) -> &Arc<Layout> {
        &self.layout
    }

    /// Reads boxes straight from the stores, without adding them to the host's demand. If it fails, the
    /// destinations are as they were. If it times out, the next read of the same boxes continues it.
    pub async fn read(
        &self,
        shards: &[Shard],
        destinations: &mut dyn ViewMemory,
        timeout: Duration,
    ) -> Result<()> {
        let what = || format!("reading version {} of model {:?}", self.version.number, self.model);
        self.store.session().within(timeout, what, self.read_into(shards, destinations)).await
    }

    async fn read_into(&self, shards: &[Shard], destinations: &mut dyn ViewMemory) -> Result<()> {
        self.store.session().environment.check_running()?;
        let (view, demand) = (View::bind(&self.layout, shards)?, Demand::of(shards)?);
        // The stores may still have a deleted version's bytes, below a later one's deltas.
        self.store.session().check_not_lost(&self.model, self.version.number)?;
        let small = shards.iter().map(Shard::bytes).fold(0, u64::saturating_add) <= MAX_REUSED_BYTES;
        let (environment, key) = (&self.store.session().environment, demand.hash());
        let stages =
            self.store.stages_in(&self.model, if small { self.pool.clone() } else { private_pool() });
        let plan_for = |staging: &Loan| {
            let apply = ApplyPlan::new(&self.layout, staging.plan(), &view)?;
            destinations.fits(&view).map(|()| apply)
        };
        let (apply, staging) = match self.pulls.resume(environment, &key) {
            Some(earlier) => earlier.await.and_then(|staging| Ok((plan_for(&staging)?, staging)))?,
            None => {
                let staging = stages.open(self.version.publish, &self.layout, &demand, Need::Reader)?;
                (plan_for(&staging)?, self.pulls.begin(environment, key, self.fill(staging)).await?)
            }
        };
        if destinations.may_be_mapped_twice() {
            reshard_memory::refuse_mapped_twice(&destinations.spans())?;
        }
        let turns = Turns::of(&self.store.session().environment);
        let _turn = turns.to_write(destinations);
        let window = Window::all(&self.layout, (staging.plan(), staging.buffer()), (&view, &apply));
        destinations.copy(&window).map_err(|failed| failed.error)
    }

    /// Its hold, and where its extents are.
    pub(crate) async fn resolved(&self) -> Result<(HoldId, &Resolved)> {
        let resolve = || Box::pin(self.store.session().resolve_same(&self.model, &self.version, self.id));
        Ok((self.id, self.resolved.get_or_try_init(resolve).await?))
    }

    fn fill(&self, staging: Loan) -> impl Future<Output = Result<Loan>> + use<> {
        let (session, resolved) = (self.store.session().clone(), self.resolved.clone());
        let (model, version, id) = (self.model.clone(), self.version.clone(), self.id);
        let selector = if self.gives_way.load(Relaxed) {
            self.selector.clone()
        } else {
            Selector::Number(version.number)
        };
        async move {
            let resolved =
                resolved.get_or_try_init(|| Box::pin(session.resolve_same(&model, &version, id))).await?;
            Box::pin(staging.fill((id, &selector), resolved)).await.map(|()| staging)
        }
    }

    pub(crate) async fn get(&self, name: &str, ranges: Option<&[Range<u64>]>) -> Result<Tensor> {
        let (model, version) = (&self.model, self.version.number);
        let missing =
            || Error::not_found(format!("version {version} of model {model:?} has no tensor {name:?}"));
        let tensor = self.layout.tensor(name).ok_or_else(missing)?;
        let shard = match ranges {
            None => Shard::whole(name, tensor.dtype, tensor.shape),
            Some(ranges) => {
                if let Some(range) = ranges.iter().find(|range| range.start > range.end) {
                    return Err(Error::invalid(format!(
                        "the range {range:?} of tensor {name:?} runs backwards"
                    )));
                }
                let (offset, size): (Vec<_>, Vec<_>) =
                    ranges.iter().map(|r| (r.start, r.end - r.start)).unzip();
                Shard::part(name, tensor.dtype, tensor.shape, &offset, &size)
            }
        };
        let shards = [shard];
        // Checked before its size is trusted for an allocation.
        View::bind(&self.layout, &shards)?;
        let mut bytes = vec![0; shards[0].bytes() as usize];
        self.read_into(&shards, &mut Destinations::contiguous([&mut bytes[..]])).await?;
        let [Shard { dtype, size: shape, .. }] = shards;
        Ok(Tensor { version, dtype, shape, bytes })
    }
}
