//! Bringing a version to this process: from the host's node if there is one, and otherwise from the stores.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use reshard_base::{Error, ErrorKind, Result, timing::NODE_PATIENCE};
use reshard_session::Session;
use reshard_stager::{Stagings, pull_pieces};
use reshard_wire::{HoldId, Relapse, Selector, message::Resolved};
use tokio::time::Instant;

use super::{
    alone::Alone,
    by_node::ByNode,
    hold::Hold,
    last_keepers::LastKeepers,
    patches::Draft,
    plans::{Bound, Wanted},
    registration::{Mappings, Registration},
    state::State,
    supply::{Arrival, Request, Supply},
    whole::Whole,
};
use crate::{
    Store,
    keeper::Keeper,
    local::{LOOK_FOR_NODE_EVERY, LocalNode, NodeError},
};

/// Pieces that are pulled by themselves are on the heap. They may have this many bytes together, or a sixteenth of
/// the view if that is more. Past that the view is staged whole, within the budget for that.
const MAX_PULLED_BYTES: u64 = 64 << 20;
/// How long a reader that has a node tries the stores for pieces. It may have that node's socket and no network.
pub(super) const PIECES_PATIENCE: Duration = Duration::from_secs(10);

/// A held version, and the selector for whose newer meaning a pull that is stuck gives up.
pub(super) type Read<'a> = (&'a Arc<Hold>, &'a Selector);

/// Whether these pieces are few enough to be pulled by themselves.
pub(super) fn may_pull_pieces(bound: &Bound, pieces: &[usize]) -> bool {
    let view_bytes = bound.own_plan().bytes();
    bound.bytes_of(pieces.iter().copied()) <= MAX_PULLED_BYTES.max(view_bytes / 16).min(view_bytes / 2)
}

pub(super) struct Source {
    pub store: Store,
    pub wanted: Arc<Wanted>,
    mappings: Arc<Mappings>,
    registration: Registration,
    /// For reading without the node.
    own_stages: Mutex<Option<Arc<Stagings>>>,
    last_keepers: LastKeepers,
    last_was_whole: AtomicBool,
    warned: AtomicBool,
}

impl Source {
    pub fn new(store: Store, wanted: Arc<Wanted>) -> Self {
        Self {
            store,
            wanted,
            mappings: Arc::default(),
            registration: Registration::default(),
            own_stages: Mutex::default(),
            last_keepers: LastKeepers::default(),
            last_was_whole: AtomicBool::new(false),
            warned: AtomicBool::new(false),
        }
    }

    pub fn session(&self) -> &Arc<Session> {
        self.store.session()
    }

    /// Puts the view in its host's demand, unless it is there.
    pub async fn register(&self, node: &LocalNode) -> Result<()> {
        self.registration.ensure(node, &self.wanted, &self.mappings).await
    }

    /// Every conversation with the node begins here, since the node may have restarted and forgotten the view.
    async fn by_node(
        &self,
        node: &LocalNode,
        mappings: &Mappings,
        request: &Request<'_>,
        under: Option<HoldId>,
    ) -> Result<(Arc<Hold>, Arrival)> {
        self.register(node).await?;
        ByNode { store: &self.store, node, wanted: &self.wanted, mappings, request, under }.arrive().await
    }

    /// Holds a version and brings it here, as patches from the base where that is less.
    pub async fn stage(&self, request: &Request<'_>) -> Result<(Arc<Hold>, Supply)> {
        let (hold, mut arrival) = self.arrive(request).await?;
        if let (Arrival::Whole { reason, .. }, Some(relapse)) = (&mut arrival, request.relapse) {
            *reason = relapse.reason().into();
        }
        self.note_arrival(matches!(arrival, Arrival::Whole { .. }));
        let supply = self.complete((&hold, request.selector), arrival).await?;
        Ok((hold, supply))
    }

    /// Brings a held version here once more, from another base or from none.
    pub async fn stage_again(
        &self,
        (hold, selector): Read<'_>,
        base: Option<Arc<State>>,
        why: Relapse,
    ) -> Result<Supply> {
        // The buffer is needed only once, so nothing is kept of it.
        let (store, wanted, mappings) = (&self.store, &*self.wanted, &Mappings::default());
        let request = &Request {
            held_as: &Selector::Number(hold.version.number),
            selector,
            is_own: false,
            base: &|| base.clone(),
            relapse: Some(why),
            held: &Default::default(),
        };
        let resolved = loop {
            if let Some(node) = store.node() {
                let arrive = async |under| self.by_node(node, mappings, request, under).await;
                let arrived = match Box::pin(arrive(None)).await {
                    // A version that a user has removed takes no new hold, and can still be read under the old one.
                    Err(error) if error.kind == ErrorKind::NotFound && request.held.borrow().is_none() => {
                        Box::pin(arrive(Some(hold.id))).await
                    }
                    arrived => arrived,
                };
                match arrived {
                    Ok((again, arrival)) if again.version.publish == hold.version.publish => {
                        return Box::pin(self.complete((&again, selector), arrival)).await;
                    }
                    Err(error) if !error.is_transient() => return Err(error),
                    _ => {}
                }
            }
            if let Some(resolved) = store.without_node(self.resolve_again(hold)).await {
                break resolved?;
            }
        };
        let alone = Alone { store, wanted, stages: &self.new_own_stages() };
        let arrival = alone.pull((hold.id, selector), &resolved, &hold.bound, base.clone()).await?;
        Box::pin(self.complete((hold, selector), arrival)).await
    }

    /// Replaces some of the patches by whole pieces, or all of them by the whole view if that is too much.
    pub async fn mend(
        &self,
        read @ (hold, _): Read<'_>,
        mut draft: Draft,
        pieces: &[usize],
        why: Relapse,
    ) -> Result<Supply> {
        let Some(pulled) = self.pull_pieces(read, pieces).await? else {
            return self.stage_again(read, None, why).await;
        };
        draft.replace(&hold.bound, pieces, pulled);
        let patches =
            draft.finish().ok_or_else(|| Error::unavailable("a store sent a piece of another size"))?;
        Ok(Supply::Patches(Arc::new(patches)))
    }

    /// Pulls some pieces whole. It gives `None` if the view should be staged whole instead.
    pub async fn pull_pieces(
        &self,
        read @ (hold, _): Read<'_>,
        pieces: &[usize],
    ) -> Result<Option<Vec<Bytes>>> {
        if !may_pull_pieces(&hold.bound, pieces) {
            return Ok(None);
        }
        self.pull_batch(read, pieces, PIECES_PATIENCE).await
    }

    /// [`Self::pull_pieces`] for those that a buffer has failed to give. A spill file can be filled again, but staging
    /// in memory again takes a second buffer, for which there may be no room.
    pub async fn pull_damaged(
        &self,
        read @ (hold, _): Read<'_>,
        whole: &Whole,
        pieces: &[usize],
    ) -> Result<Option<Vec<Bytes>>> {
        match !whole.is_spilled() && hold.bound.bytes_of(pieces.iter().copied()) <= MAX_PULLED_BYTES {
            true => self.pull_batch(read, pieces, PIECES_PATIENCE).await,
            false => self.pull_pieces(read, pieces).await,
        }
    }

    /// The keepers that this process may ask itself. Without a node it knows of none.
    pub async fn keepers(&self) -> reshard_wire::message::Keepers {
        let Some(node) = self.store.node() else { return Default::default() };
        node.keepers(&self.wanted.model).await.unwrap_or_default()
    }

    /// Pulls pieces from keepers or stores onto the heap. A reader that has a node gives up after `patience`, with `None`.
    pub async fn pull_batch(
        &self,
        (hold, selector): Read<'_>,
        pieces: &[usize],
        patience: Duration,
    ) -> Result<Option<Vec<Bytes>>> {
        let pull = async {
            let plan = hold.bound.pieces();
            let stencils = pieces.iter().map(|&piece| (plan.extents()[piece], plan.stencil(piece).clone()));
            let resolved = self.resolve_again(hold).await?;
            pull_pieces(
                (self.session(), self.keepers().await),
                &self.wanted.model,
                (hold.id, selector),
                &resolved,
                stencils.collect(),
            )
            .await
        };
        let patience = if matches!(hold.keeper, Keeper::Node(_)) { patience } else { crate::FOREVER };
        tokio::time::timeout(patience, pull).await.ok().transpose()
    }

    fn new_own_stages(&self) -> Stagings {
        self.store.own_stages(&self.wanted.model).with_keepers(self.last_keepers.get())
    }

    async fn resolve_again(&self, hold: &Hold) -> Result<Resolved> {
        self.session().resolve_same(&self.wanted.model, &hold.version, hold.id).await
    }

    /// Pulls the pieces whose patches were refused.
    async fn complete(&self, read @ (hold, _): Read<'_>, arrival: Arrival) -> Result<Supply> {
        match arrival {
            Arrival::Whole { contents, planned, buffer, is_dense, reason } => {
                Ok(Supply::Whole(Arc::new(Whole {
                    contents,
                    planned,
                    buffer,
                    is_dense,
                    reason,
                    hold: hold.clone(),
                })))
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
                self.mend(read, draft, &refused, Relapse::WrongPatches).await
            }
        }
    }

    /// Buffers are kept for the next version only while versions keep coming whole.
    fn note_arrival(&self, is_whole: bool) {
        let last_was_whole = self.last_was_whole.swap(is_whole, Relaxed);
        if self.session().delta && is_whole != last_was_whole {
            self.mappings.keep_only(&[]);
            *self.own_stages.lock() = None;
        }
    }

    async fn arrive(&self, request: &Request<'_>) -> Result<(Arc<Hold>, Arrival)> {
        let (store, wanted, mappings) = (&self.store, &*self.wanted, &*self.mappings);
        let mut stays_away = LOOK_FOR_NODE_EVERY;
        loop {
            if let Some(node) = store.node() {
                match self.by_node(node, mappings, request, None).await.map_err(NodeError::from) {
                    Ok(arrived) => {
                        self.warned.store(false, Relaxed);
                        *self.own_stages.lock() = None;
                        self.last_keepers.refresh(store, &wanted.model);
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
            mappings.keep_only(&[]);
            let stages =
                self.own_stages.lock().get_or_insert_with(|| Arc::new(self.new_own_stages())).clone();
            let alone = Alone { store, wanted, stages: &stages };
            // A wait goes back to its node, so that the host takes the version once. A pull that has begun goes on, unless the
            // node has only stalled, and for the first time: it may have most of the version by now.
            let has_stalled =
                stays_away == LOOK_FOR_NODE_EVERY && store.node().is_some_and(|it| it.silence.lasts());
            let may_go_back = async {
                let left = Instant::now();
                store.node_answers(stays_away).await;
                request.held_as.waits() && request.held.borrow().is_none()
                    || has_stalled && left.elapsed() < NODE_PATIENCE
            };
            tokio::select! {
                biased;
                arrived = store.without_node(alone.arrive(request)) => {
                    if let Some(arrived) = arrived {
                        return arrived;
                    }
                }
                // A node that answers, and yet fails every read, must not keep interrupting.
                true = Box::pin(may_go_back), if request.held_as.waits() || has_stalled => stays_away *= 2,
            }
        }
    }
}
