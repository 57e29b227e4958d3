//! Bringing a version to this process: from the host's node if there is one, and otherwise from the stores.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use reshard_base::{Error, ErrorKind, Result};
use reshard_plan::{Demand, Plan};
use reshard_proto::{
    HoldId, Selector, VersionInfo,
    message::{DataRequest, DataResponse, Patch, Resolved},
};
use reshard_session::{Session, unexpected_answer};
use reshard_stager::{Audience, Need, Spilled, Stagings, check_order, pull_pieces};

use super::{
    base::{Contents, State},
    patches::{Draft, Patches},
    plans::{Bound, Planned, Wanted},
    registration::{Mappings, Registration},
    whole::{Buffer, Whole},
};
use crate::{
    Store,
    hold::Keeper,
    local::{LocalNode, NodeError},
};

/// Pieces that are pulled by themselves are on the heap. They may have this many bytes together, or a sixteenth of
/// the view if that is more. Past that the view is staged whole, within the budget for that.
const MAX_PULLED_BYTES: u64 = 64 << 20;
/// How long a reader that has a node tries the stores for pieces. It may have that node's socket and no network.
const PIECES_PATIENCE: Duration = Duration::from_secs(10);

/// A version that is held, with the view bound to its layout.
pub(super) struct Hold {
    id: HoldId,
    pub version: VersionInfo,
    pub bound: Arc<Bound>,
    keeper: Keeper,
}

/// A version as it is on this host, verified.
#[derive(Clone)]
pub(super) enum Supply {
    Whole(Arc<Whole>),
    Patches(Arc<Patches>),
}

/// A version as it has arrived.
enum Arrival {
    Whole { contents: Contents, planned: Arc<Planned>, buffer: Buffer, is_dense: bool },
    Patches(Draft),
}

/// Gives the reader's base at that moment. It may move while a version is waited for.
pub(super) type BaseNow<'a> = &'a (dyn Fn() -> Option<Arc<State>> + Sync);

pub(super) struct Source {
    pub store: Store,
    pub wanted: Arc<Wanted>,
    pub mappings: Arc<Mappings>,
    /// For reading without the node.
    own_stages: Mutex<Option<Arc<Stagings>>>,
    last_was_whole: AtomicBool,
    warned: AtomicBool,
}

impl Source {
    pub fn new(store: Store, wanted: Arc<Wanted>) -> Self {
        Self {
            store,
            wanted,
            mappings: Arc::default(),
            own_stages: Mutex::default(),
            last_was_whole: AtomicBool::new(false),
            warned: AtomicBool::new(false),
        }
    }

    pub fn session(&self) -> &Arc<Session> {
        self.store.session()
    }

    /// Holds a version and brings it here, as patches from the base where that is less.
    pub async fn stage(
        &self,
        registration: &Registration,
        selector: &Selector,
        base: BaseNow<'_>,
    ) -> Result<(Arc<Hold>, Supply)> {
        let (hold, arrival) = self.arrive(registration, selector, base).await?;
        self.note_arrival(matches!(arrival, Arrival::Whole { .. }));
        let supply = self.complete(&hold, arrival).await?;
        Ok((hold, supply))
    }

    /// Brings a held version here once more, from another base or from none.
    pub async fn stage_again(&self, hold: &Arc<Hold>, base: Option<Arc<State>>) -> Result<Supply> {
        // The buffer is needed only once, so nothing is kept of it.
        let once = Self::new(self.store.clone(), self.wanted.clone());
        if let Some(node) = self.store.node() {
            match once.arrive_by_node(node, &Selector::Number(hold.version.number), &|| base.clone()).await {
                Ok((again, arrival)) if again.version.publish == hold.version.publish => {
                    return Box::pin(self.complete(&again, arrival)).await;
                }
                // A version that a user has removed takes no new hold, and can still be read under the old one.
                Err(error) if !error.is_transient() && error.kind != ErrorKind::NotFound => {
                    return Err(error);
                }
                _ => {}
            }
        }
        let resolved = self.resolve_again(hold).await?;
        let arrival = once.pull_alone(&once.stages(), hold.id, &resolved, &hold.bound, base).await?;
        Box::pin(self.complete(hold, arrival)).await
    }

    /// Replaces some of the patches by whole pieces, or all of them by the whole view if that is too much.
    pub async fn mend(&self, hold: &Arc<Hold>, mut draft: Draft, pieces: &[usize]) -> Result<Supply> {
        let (bound, view_bytes) = (&hold.bound, hold.bound.own_plan().bytes());
        if bound.bytes_of(pieces.iter().copied()) > MAX_PULLED_BYTES.max(view_bytes / 16).min(view_bytes / 2)
        {
            return self.stage_again(hold, None).await;
        }
        let pull = async {
            let plan = bound.pieces();
            let stencils = pieces.iter().map(|&piece| (plan.extents()[piece], plan.stencil(piece).clone()));
            let resolved = self.resolve_again(hold).await?;
            pull_pieces(self.session(), &self.wanted.model, hold.id, &resolved, stencils.collect()).await
        };
        let patience = if matches!(hold.keeper, Keeper::Node(_)) { PIECES_PATIENCE } else { crate::FOREVER };
        let Ok(pulled) = tokio::time::timeout(patience, pull).await else {
            return self.stage_again(hold, None).await;
        };
        draft.replace(bound, pieces, pulled?);
        let patches =
            draft.finish().ok_or_else(|| Error::unavailable("a store sent a piece of another size"))?;
        Ok(Supply::Patches(Arc::new(patches)))
    }

    async fn resolve_again(&self, hold: &Hold) -> Result<Resolved> {
        let (model, number) = (&self.wanted.model, hold.version.number);
        let resolved = self.session().resolve_again(model, number, hold.id).await?;
        if resolved.version.publish != hold.version.publish {
            return Err(Error::not_found(format!(
                "version {number} of model {model:?} is gone, and another has its number; stage again"
            )));
        }
        Ok(resolved)
    }

    /// Pulls the pieces whose patches were refused.
    async fn complete(&self, hold: &Arc<Hold>, arrival: Arrival) -> Result<Supply> {
        match arrival {
            Arrival::Whole { contents, planned, buffer, is_dense } => {
                Ok(Supply::Whole(Arc::new(Whole { contents, planned, buffer, is_dense, hold: hold.clone() })))
            }
            Arrival::Patches(draft) => {
                let refused = draft.refused();
                if refused.is_empty() {
                    return Ok(Supply::Patches(Arc::new(draft.finish().expect("none is refused"))));
                }
                let (count, number, model) = (refused.len(), hold.version.number, &self.wanted.model);
                tracing::warn!(
                    "{count} patches to version {number} of model {model:?} don't add up to their stores' sums, \
                     so those pieces are pulled whole"
                );
                self.mend(hold, draft, &refused).await
            }
        }
    }

    async fn add(&self, bound: &Arc<Bound>, mut draft: Draft, patches: Vec<(u32, Patch)>) -> Result<Draft> {
        let bound = bound.clone();
        self.session().environment.blocking(move || draft.add(&bound, patches).map(|()| draft)).await
    }

    /// Buffers are kept for the next version only while versions keep coming whole.
    fn note_arrival(&self, is_whole: bool) {
        let last_was_whole = self.last_was_whole.swap(is_whole, Relaxed);
        if self.session().delta && is_whole != last_was_whole {
            self.mappings.keep_only(&[]);
            *self.own_stages.lock() = None;
        }
    }

    async fn arrive(
        &self,
        registration: &Registration,
        selector: &Selector,
        base: BaseNow<'_>,
    ) -> Result<(Arc<Hold>, Arrival)> {
        if let Some(node) = self.store.node() {
            let by_node = async {
                registration.ensure(self, node).await?;
                self.arrive_by_node(node, selector, base).await
            };
            match by_node.await.map_err(NodeError::from) {
                Ok(arrived) => {
                    self.warned.store(false, Relaxed);
                    *self.own_stages.lock() = None;
                    return Ok(arrived);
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
        self.arrive_alone(selector, base).await
    }

    async fn arrive_by_node(
        &self,
        node: &LocalNode,
        selector: &Selector,
        base: BaseNow<'_>,
    ) -> Result<(Arc<Hold>, Arrival)> {
        let model = &self.wanted.model;
        let mut held = node.hold(model, selector, base().map(|base| base.contents.basis)).await?;
        let bound = self.wanted.bind(&self.store, held.version.layout).await?;
        let (base, known) = (base(), bound.known_demand());
        let request = DataRequest::Stage {
            view: self.wanted.demand.hash(),
            known: known.as_ref().map(Demand::hash),
            basis: base.as_ref().map(|base| base.contents.basis),
            damaged: *bound.damaged_spill.lock(),
        };
        let (mut response, mut draft) = (node.exchange(&mut held.connection, &request).await?, None);
        if let DataResponse::Patching { order, digests } = response {
            let base = base.filter(|base| base.contents.basis.layout == held.version.layout);
            let mut growing =
                Draft::new(base.ok_or_else(unexpected_answer)?, Contents::new(&held.version, digests));
            check_order(bound.own_plan(), order)?;
            response = loop {
                match node.next_answer(&mut held.connection).await? {
                    DataResponse::Patches(patches) => growing = self.add(&bound, growing, patches).await?,
                    last => break last,
                }
            };
            draft = Some(growing);
        }
        let arrival = match (response, draft) {
            (DataResponse::Done, Some(draft)) => Arrival::Patches(draft),
            (DataResponse::Staged { demand, order, buffer, live, digests, spilled, is_dense }, _) => {
                let descriptor = held.connection.recv_fd().await?;
                let demand = demand
                    .or(known)
                    .ok_or_else(|| Error::unavailable("the node didn't say what it staged"))?;
                let planned = bound.plan_for(&demand, || Arc::new(Plan::new(&bound.layout, &demand)))?;
                check_order(&planned.plan, order)?;
                let contents = Contents::new(&held.version, digests.clone());
                let buffer = match spilled {
                    Some(sums) => Buffer::Spilled(
                        Spilled::new(descriptor, sums, demand.hash(), digests, planned.plan.clone()),
                        buffer,
                    ),
                    None => Buffer::Shared(self.mappings.open(buffer, descriptor, &live)?),
                };
                Arrival::Whole { contents, planned, buffer, is_dense }
            }
            _ => return Err(unexpected_answer()),
        };
        let (id, version) = (held.id, held.version.clone());
        let keeper = Keeper::Node(held.keep(self.session(), model));
        Ok((Arc::new(Hold { id, version, bound, keeper }), arrival))
    }

    fn stages(&self) -> Arc<Stagings> {
        let mut stages = self.own_stages.lock();
        stages.get_or_insert_with(|| Arc::new(self.store.own_stages(&self.wanted.model))).clone()
    }

    async fn arrive_alone(&self, selector: &Selector, base: BaseNow<'_>) -> Result<(Arc<Hold>, Arrival)> {
        self.mappings.keep_only(&[]);
        let stages = self.stages();
        let audience = || Some(Audience::of_one(&self.wanted.demand, base().map(|base| base.contents.basis)));
        let (lease, _pulling_ahead) = stages.resolve(selector, audience, || {}).await?;
        let (id, version) = (lease.id(), lease.resolved.version.clone());
        let bound = self.wanted.bind(&self.store, version.layout).await?;
        let arrival = self.pull_alone(&stages, id, &lease.resolved, &bound, base()).await?;
        Ok((Arc::new(Hold { id, version, bound, keeper: Keeper::Own(Box::new(lease)) }), arrival))
    }

    async fn pull_alone(
        &self,
        stages: &Stagings,
        hold: HoldId,
        resolved: &Resolved,
        bound: &Arc<Bound>,
        base: Option<Arc<State>>,
    ) -> Result<Arrival> {
        let (view, version) = (&self.wanted.demand, &resolved.version);
        let contents = Contents::new(version, resolved.manifest.extents.iter().map(|it| it.digest).collect());
        if let Some(base) = base {
            match stages.patches(view, Some(base.contents.basis), hold, resolved, &bound.layout).await? {
                Ok(cut) => {
                    return self
                        .add(bound, Draft::new(base, contents), cut.patches)
                        .await
                        .map(Arrival::Patches);
                }
                Err(reason) => {
                    let (number, model) = (version.number, &self.wanted.model);
                    tracing::info!("this reader takes version {number} of model {model:?} whole: {reason}");
                }
            }
        }
        let staging = stages.open(version.publish, &bound.layout, view, Need::Reader)?;
        let planned = bound.plan_for(view, || staging.plan().clone())?;
        staging.fill(hold, resolved).await?;
        let is_dense = !resolved.manifest.extents.iter().any(|entry| entry.is_delta);
        Ok(Arrival::Whole { contents, planned, buffer: Buffer::Own(staging), is_dense })
    }
}
