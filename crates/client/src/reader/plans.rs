//! What stays the same from version to version: the view, and its plans for one layout.

use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use reshard_base::{Hash, Result};
use reshard_plan::{ApplyPlan, Demand, Layout, PatchPlan, Plan, Shard, View};
use reshard_wire::VersionInfo;

use crate::{
    Store,
    memory::{Pieces, Threads},
};

/// A reader's view, whatever the layout.
pub(super) struct Wanted {
    pub model: String,
    pub demand: Demand,
    shards: Vec<Shard>,
    threads: Threads,
    bound: Mutex<Option<Arc<Bound>>>,
    /// The version whose tensors the view didn't fit, if that is how the last staging failed.
    pub misfit: Mutex<Option<(VersionInfo, Arc<Layout>)>>,
}

impl Wanted {
    pub fn new(model: &str, shards: Vec<Shard>, available_threads: usize) -> Result<Self> {
        let demand = Demand::of(&shards)?;
        let bytes = shards.iter().map(Shard::bytes).fold(0, u64::saturating_add);
        let threads = Threads::for_view(bytes, available_threads);
        Ok(Self {
            model: model.to_owned(),
            demand,
            shards,
            threads,
            bound: Mutex::default(),
            misfit: Mutex::default(),
        })
    }

    pub async fn bind_version(&self, store: &Store, version: &VersionInfo) -> Result<Arc<Bound>> {
        let layout = self.layout(store, version.layout).await?;
        self.bind(layout.clone()).inspect_err(|_| *self.misfit.lock() = Some((version.clone(), layout)))
    }

    pub async fn layout(&self, store: &Store, hash: Hash) -> Result<Arc<Layout>> {
        match self.bound_to(hash) {
            Some(bound) => Ok(bound.layout.clone()),
            None => store.layout(hash).await,
        }
    }

    fn bound_to(&self, layout: Hash) -> Option<Arc<Bound>> {
        self.bound.lock().clone().filter(|bound| bound.layout.hash() == layout)
    }

    pub fn bind(&self, layout: Arc<Layout>) -> Result<Arc<Bound>> {
        if let Some(bound) = self.bound_to(layout.hash()) {
            return Ok(bound);
        }
        let view = View::bind(&layout, &self.shards)
            .map_err(|error| error.context(format!("model {:?}", self.model)))?;
        let is_narrower =
            |shard: &Shard| layout.tensor(&shard.name).is_some_and(|it| shard.dtype.size() < it.dtype.size());
        let bound = Bound {
            narrows: self.shards.iter().filter(|shard| shard.cast).any(is_narrower),
            layout,
            view: Arc::new(view),
            demand: self.demand.clone(),
            threads: self.threads,
            planned: Mutex::default(),
            own_plan: OnceLock::new(),
            damaged_buffer: Mutex::default(),
            in_arrays: OnceLock::new(),
            in_mirror: OnceLock::new(),
            from_mirror: OnceLock::new(),
        };
        Ok(self.bound.lock().insert(Arc::new(bound)).clone())
    }
}

/// The view, matched with one layout. Each plan is made when it is first needed.
pub(super) struct Bound {
    pub layout: Arc<Layout>,
    pub threads: Threads,
    pub view: Arc<View>,
    /// Whether some shard casts to a smaller dtype than the stored one.
    pub narrows: bool,
    /// The last spill file or buffer that couldn't be read. The node is told, or it would hand out the same one again.
    pub damaged_buffer: Mutex<Option<u64>>,
    demand: Demand,
    planned: Mutex<Option<Arc<Planned>>>,
    own_plan: OnceLock<Plan>,
    in_arrays: OnceLock<Option<PatchPlan>>,
    in_mirror: OnceLock<PatchPlan>,
    from_mirror: OnceLock<Arc<ApplyPlan>>,
}

/// The way from one demand's buffer to the view.
pub(super) struct Planned {
    pub demand: Demand,
    pub plan: Arc<Plan>,
    pub apply: Arc<ApplyPlan>,
}

impl Bound {
    /// The demand whose buffer the view was copied from last.
    pub fn known_demand(&self) -> Option<Demand> {
        self.planned.lock().as_ref().map(|planned| planned.demand.clone())
    }

    pub fn plan_for(&self, demand: &Demand, plan: impl FnOnce() -> Arc<Plan>) -> Result<Arc<Planned>> {
        let mut cached = self.planned.lock();
        if let Some(planned) = cached.as_ref().filter(|planned| planned.demand.hash() == demand.hash()) {
            return Ok(planned.clone());
        }
        let plan = plan();
        let apply = Arc::new(ApplyPlan::new(&self.layout, &plan, &self.view)?);
        Ok(cached.insert(Arc::new(Planned { demand: demand.clone(), plan, apply })).clone())
    }

    /// The plan of the view's own demand, which orders its patches and its mirror.
    pub fn own_plan(&self) -> &Plan {
        self.own_plan.get_or_init(|| Plan::new(&self.layout, &self.demand))
    }

    fn in_arrays(&self) -> Option<&PatchPlan> {
        self.in_arrays
            .get_or_init(|| PatchPlan::in_arrays(&self.layout, self.own_plan(), &self.view))
            .as_ref()
    }

    fn in_mirror(&self) -> &PatchPlan {
        self.in_mirror.get_or_init(|| PatchPlan::in_mirror(&self.layout, self.own_plan()))
    }

    /// The view's pieces. They and their sums are the same in the arrays and in a mirror.
    pub fn pieces(&self) -> &PatchPlan {
        self.in_arrays().unwrap_or_else(|| self.in_mirror())
    }

    /// The way from a mirror to the arrays.
    pub fn mirror_to_arrays(&self) -> &Arc<ApplyPlan> {
        self.from_mirror.get_or_init(|| {
            let apply = ApplyPlan::new(&self.layout, self.own_plan(), &self.view);
            Arc::new(apply.expect("a view's own demand covers it"))
        })
    }

    pub fn all_pieces(&self) -> Vec<usize> {
        (0..self.own_plan().extents().len()).collect()
    }

    /// The bytes of some pieces together.
    pub fn bytes_of(&self, pieces: impl IntoIterator<Item = usize>) -> u64 {
        pieces
            .into_iter()
            .map(|piece| self.pieces().staged(piece))
            .map(|staged| staged.end - staged.start)
            .sum()
    }

    /// The pieces as they lie in the arrays. It is `None` if those can't be patched.
    pub fn array_pieces(&self) -> Option<Pieces<'_>> {
        self.in_arrays().map(|plan| Pieces { plan, threads: self.threads })
    }

    pub fn mirror_pieces(&self) -> Pieces<'_> {
        Pieces { plan: self.in_mirror(), threads: self.threads }
    }
}
