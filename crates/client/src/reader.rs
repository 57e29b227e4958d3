//! Staging a view of a version, and applying it.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::FutureExt;
use parking_lot::Mutex;
use reshard_base::{Error, Hash, Result};
use reshard_memory::Mapping;
use reshard_net::Connection;
use reshard_plan::{ApplyPlan, Demand, Destinations, Layout, Plan, Shard, View};
use reshard_proto::{
    Selector, VersionInfo,
    limits::check_name,
    message::{DataRequest, DataResponse},
};
use reshard_session::expect;
use reshard_stager::{Loan, Need, Stagings, check_order};

use crate::{
    Store,
    hold::Keeper,
    local::{LocalNode, NodeError},
};

/// The view, matched with one layout.
struct Bound {
    layout: Arc<Layout>,
    view: View,
}

/// The way from one demand's buffer to the view.
struct Planned {
    layout: Arc<Layout>,
    demand: Demand,
    plan: Arc<Plan>,
    apply: ApplyPlan,
}

/// What stays the same from version to version.
#[derive(Default)]
struct Cache {
    bound: Option<Arc<Bound>>,
    planned: Option<Arc<Planned>>,
    /// The node's buffers, by id. Mapping one again would cost a page fault for every few pages.
    mappings: BTreeMap<u64, Arc<Mapping>>,
}

/// One worker's view of a model. Dropping it takes the view out of its host's demand.
pub struct Reader {
    store: Store,
    model: String,
    shards: Vec<Shard>,
    view: Demand,
    /// The view is in the host's demand for as long as this is open.
    registration: tokio::sync::Mutex<Option<Connection>>,
    /// For reading without the node.
    own_stages: Mutex<Option<Arc<Stagings>>>,
    warned: AtomicBool,
    cache: Mutex<Cache>,
    applied: Applied,
}

/// The number of the version that a reader applied last, or 0.
type Applied = Arc<AtomicU64>;

impl Reader {
    pub(crate) async fn open(store: &Store, model: &str, shards: Vec<Shard>) -> Result<Self> {
        check_name("model", model)?;
        let reader = Self {
            store: store.clone(),
            model: model.to_owned(),
            view: Demand::of(&shards)?,
            shards,
            registration: Default::default(),
            own_stages: Mutex::default(),
            warned: AtomicBool::new(false),
            cache: Mutex::default(),
            applied: Applied::default(),
        };
        if let Some(node) = store.node()
            && let Err(NodeError::Refused(error)) = reader.register(node).await.map_err(NodeError::from)
        {
            return Err(error);
        }
        Ok(reader)
    }

    /// The version that [`Self::fetch`] or [`Staged::apply`] wrote last. A call that fails or is dropped before it
    /// has returned leaves this as it was, like the destinations.
    pub fn version(&self) -> Option<u64> {
        Some(self.applied.load(Relaxed)).filter(|number| *number > 0)
    }

    /// Brings the view of a version to this host and verifies it, without touching the caller's arrays.
    pub async fn stage(&self, selector: Selector, timeout: Duration) -> Result<Staged> {
        let what = || match &selector {
            Selector::After(after) => {
                format!("waiting for a version of model {:?} after {after}", self.model)
            }
            _ => format!("staging model {:?}", self.model),
        };
        self.store.session().within(timeout, what, self.stage_by_node_or_alone(&selector)).await
    }

    /// Stagings and applies, and returns the version's number. If it fails, the destinations are as they were.
    pub async fn fetch(
        &self,
        selector: Selector,
        destinations: &mut Destinations<'_>,
        timeout: Duration,
    ) -> Result<u64> {
        let staged = self.stage(selector, timeout).await?;
        staged.apply(destinations).map(|()| staged.version.number)
    }

    async fn stage_by_node_or_alone(&self, selector: &Selector) -> Result<Staged> {
        if let Some(node) = self.store.node() {
            match self.stage_by_node(node, selector).await.map_err(NodeError::from) {
                Ok(staged) => {
                    self.warned.store(false, Relaxed);
                    *self.own_stages.lock() = None;
                    return Ok(staged);
                }
                Err(NodeError::Refused(error)) => return Err(error),
                Err(NodeError::Unreachable(error)) if !self.warned.swap(true, Relaxed) => {
                    tracing::warn!(
                        "no node answers on this host, so this reader pulls from the stores: {error}"
                    );
                }
                Err(NodeError::Unreachable(_)) => {}
            }
        }
        self.stage_alone(selector).await
    }

    /// Registers the view, unless the node that it was registered with is still there.
    async fn register(&self, node: &LocalNode) -> Result<()> {
        let mut registration = self.registration.lock().await;
        if registration.as_mut().is_none_or(|connection| connection.closed().now_or_never().is_some()) {
            let mut connection = node.connect().await?;
            let request = DataRequest::Register { model: self.model.clone(), view: self.view.clone() };
            node.exchange(&mut connection, &request).await?;
            *registration = Some(connection);
        }
        Ok(())
    }

    async fn stage_by_node(&self, node: &LocalNode, selector: &Selector) -> Result<Staged> {
        self.register(node).await?;
        let mut hold = node.hold(&self.model, selector).await?;
        let bound = self.bind(hold.version.layout).await?;
        let known = self.cache.lock().planned.as_ref().map(|planned| planned.demand.clone());
        let request = DataRequest::Stage {
            view: self.view.hash(),
            known: known.as_ref().map(Demand::hash),
            basis: None,
        };
        let response = node.exchange(&mut hold.connection, &request).await?;
        let (demand, order, id, live) = expect!(
            response,
            DataResponse::Staged { demand, order, buffer, live, spilled: None, .. } => (demand, order, buffer, live)
        )?;
        let descriptor = hold.connection.recv_fd().await?;
        let demand =
            demand.or(known).ok_or_else(|| Error::unavailable("the node didn't say what it staged"))?;
        let planned = self.plan(&bound, &demand, || Arc::new(Plan::new(&bound.layout, &demand)))?;
        check_order(&planned.plan, order)?;

        let mapped = self.cache.lock().mappings.get(&id).cloned();
        let mapping = match mapped {
            Some(mapping) => mapping,
            None => Arc::new(Mapping::open(descriptor)?),
        };
        let mappings = &mut self.cache.lock().mappings;
        mappings.retain(|id, _| live.contains(id));
        mappings.insert(id, mapping.clone());
        let version = hold.version.clone();
        let keeper = Keeper::Node(hold.keep(self.store.session(), &self.model));
        Ok(self.staged(version, planned, Bytes::Shared(mapping), keeper))
    }

    async fn stage_alone(&self, selector: &Selector) -> Result<Staged> {
        self.cache.lock().mappings.clear();
        let stages = self
            .own_stages
            .lock()
            .get_or_insert_with(|| Arc::new(self.store.own_stages(&self.model)))
            .clone();
        let (lease, _pulling_ahead) = stages
            .resolve(selector, || Some(reshard_stager::Audience::of_one(&self.view, None)), || {})
            .await?;
        let version = lease.resolved.version.clone();
        let bound = self.bind(version.layout).await?;
        let staging = stages.open(version.publish, &bound.layout, &self.view, Need::Reader)?;
        let planned = self.plan(&bound, &self.view, || staging.plan().clone())?;
        staging.fill(lease.id(), &lease.resolved).await?;
        Ok(self.staged(version, planned, Bytes::Own(staging), Keeper::Own(Box::new(lease))))
    }

    fn staged(&self, version: VersionInfo, planned: Arc<Planned>, bytes: Bytes, keeper: Keeper) -> Staged {
        Staged { version, planned, bytes, applied: self.applied.clone(), _keeper: keeper }
    }

    async fn bind(&self, layout: Hash) -> Result<Arc<Bound>> {
        if let Some(bound) = self.cache.lock().bound.clone().filter(|bound| bound.layout.hash() == layout) {
            return Ok(bound);
        }
        let layout = self.store.layout(layout).await?;
        let view = View::bind(&layout, &self.shards)
            .map_err(|error| error.context(format!("model {:?}", self.model)))?;
        Ok(self.cache.lock().bound.insert(Arc::new(Bound { layout, view })).clone())
    }

    fn plan(&self, bound: &Bound, demand: &Demand, plan: impl FnOnce() -> Arc<Plan>) -> Result<Arc<Planned>> {
        let cached = &mut self.cache.lock().planned;
        let fits = |planned: &&Arc<Planned>| {
            (planned.layout.hash(), planned.demand.hash()) == (bound.layout.hash(), demand.hash())
        };
        if let Some(planned) = cached.as_ref().filter(fits) {
            return Ok(planned.clone());
        }
        let plan = plan();
        let apply = ApplyPlan::new(&bound.layout, &plan, &bound.view)?;
        Ok(cached
            .insert(Arc::new(Planned { layout: bound.layout.clone(), demand: demand.clone(), plan, apply }))
            .clone())
    }
}

enum Bytes {
    Shared(Arc<Mapping>),
    Own(Loan),
}

/// A version whose view is on this host, verified and held. Dropping it releases both.
pub struct Staged {
    version: VersionInfo,
    planned: Arc<Planned>,
    bytes: Bytes,
    applied: Applied,
    _keeper: Keeper,
}

impl Staged {
    /// The version.
    pub fn version(&self) -> &VersionInfo {
        &self.version
    }

    /// Its tensors.
    pub fn layout(&self) -> &Arc<Layout> {
        &self.planned.layout
    }

    /// Copies the view into the caller's arrays, and blocks meanwhile. It fails only if they don't fit the
    /// reader's shards, and then before it writes.
    pub fn apply(&self, destinations: &mut Destinations<'_>) -> Result<()> {
        self.planned.apply.run(self.bytes(), destinations)?;
        self.applied.store(self.version.number, Relaxed);
        Ok(())
    }

    /// Copies any part of the view.
    pub fn copy(&self, part: &[Shard], destinations: &mut Destinations<'_>) -> Result<()> {
        let Planned { layout, plan, .. } = &*self.planned;
        ApplyPlan::new(layout, plan, &View::bind(layout, part)?)?.run(self.bytes(), destinations)
    }

    fn bytes(&self) -> &[u8] {
        match &self.bytes {
            Bytes::Shared(mapping) => mapping,
            Bytes::Own(staging) => staging.buffer(),
        }
    }
}
