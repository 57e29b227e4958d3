//! Staging a view of a version, and applying it.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use reshard_base::{Hash, Result};
use reshard_plan::{ApplyPlan, Demand, Destinations, Layout, Plan, Shard, View};
use reshard_proto::{Selector, VersionInfo, limits::check_name};

use crate::{
    Store,
    engine::{Need, Staging},
    hold::Keeper,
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
}

/// One worker's view of a model. Dropping it takes the view out of its host's demand.
pub struct Reader {
    store: Store,
    model: String,
    shards: Vec<Shard>,
    view: Demand,
    cache: Mutex<Cache>,
}

impl Reader {
    pub(crate) async fn open(store: &Store, model: &str, shards: Vec<Shard>) -> Result<Self> {
        check_name("model", model)?;
        let reader = Self {
            store: store.clone(),
            model: model.to_owned(),
            view: Demand::of(&shards)?,
            shards,
            cache: Mutex::default(),
        };
        Ok(reader)
    }

    /// Brings the view of a version to this host and verifies it, without touching the caller's arrays.
    pub async fn stage(&self, selector: Selector, timeout: Duration) -> Result<Staged> {
        let what = || match &selector {
            Selector::After(after) => {
                format!("waiting for a version of model {:?} after {after}", self.model)
            }
            _ => format!("staging model {:?}", self.model),
        };
        self.store.engine().within(timeout, what, self.stage_alone(&selector)).await
    }

    /// Stages and applies, and returns the version's number. If it fails, the destinations are as they were.
    pub async fn fetch(
        &self,
        selector: Selector,
        destinations: &mut Destinations<'_>,
        timeout: Duration,
    ) -> Result<u64> {
        let staged = self.stage(selector, timeout).await?;
        staged.apply(destinations).map(|()| staged.version.number)
    }

    async fn stage_alone(&self, selector: &Selector) -> Result<Staged> {
        let stages = self.store.own_stages(&self.model);
        let (lease, _) = stages.resolve(selector, || None, || {}).await?;
        let version = lease.resolved.version.clone();
        let bound = self.bind(version.layout).await?;
        let staging = stages.open(version.publish, &bound.layout, &self.view, Need::Reader)?;
        let planned = self.plan(&bound, &self.view, || staging.plan().clone())?;
        staging.fill(lease.id(), &lease.resolved).await?;
        Ok(Staged { version, planned, staging, _keeper: Keeper::Own(Box::new(lease)) })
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

/// A version whose view is on this host, verified and held. Dropping it releases both.
pub struct Staged {
    version: VersionInfo,
    planned: Arc<Planned>,
    staging: Arc<Staging>,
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

    /// Copies the view into the caller's arrays, on this thread. It fails only if they don't fit the
    /// reader's shards, and then before it writes.
    pub fn apply(&self, destinations: &mut Destinations<'_>) -> Result<()> {
        self.planned.apply.run(self.bytes(), destinations)
    }

    /// Copies any part of the view.
    pub fn copy(&self, part: &[Shard], destinations: &mut Destinations<'_>) -> Result<()> {
        let Planned { layout, plan, .. } = &*self.planned;
        ApplyPlan::new(layout, plan, &View::bind(layout, part)?)?.run(self.bytes(), destinations)
    }

    fn bytes(&self) -> &[u8] {
        self.staging.buffer()
    }
}
