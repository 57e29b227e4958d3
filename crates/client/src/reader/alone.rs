//! Bringing a version straight from the stores, with the stager's code in this process.

use std::sync::Arc;

use reshard_base::Result;
use reshard_stager::{Guard, LoneReader, Need, Stagings};
use reshard_wire::{HoldId, Selector, message::Resolved};
use tokio::time::Instant;

use super::{
    buffer::{Buffer, Place},
    hold::Hold,
    patches::Received,
    plans::{Bound, Wanted},
    state::{Contents, State},
    supply::{Arrival, Request, verify},
};
use crate::{Store, keeper::Keeper};

/// One read without a node.
pub(super) struct Alone<'a> {
    pub store: &'a Store,
    pub wanted: &'a Wanted,
    pub stages: &'a Stagings,
}

impl Alone<'_> {
    pub async fn arrive(&self, request: &Request<'_>) -> Result<(Arc<Hold>, Arrival)> {
        let Request { held_as, selector, base, .. } = *request;
        let audience = LoneReader(&self.wanted.demand, || base().map(|base| base.contents.basis));
        let (lease, _pulling_ahead) = self.stages.resolve(held_as, &audience, || {}).await?;
        let (id, version, since) = (lease.id(), lease.resolved.version.clone(), Instant::now());
        request.held.send_replace(Some(version.number));
        let bound = self.wanted.bind_version(self.store, &version).await?;
        let arrival = self.pull((id, selector), &lease.resolved, &bound, base()).await?;
        self.stages.give_notice(&bound.layout, &lease.resolved.manifest, vec![self.wanted.demand.clone()]);
        Ok((Arc::new(Hold { id, version, bound, keeper: Keeper::Own(Box::new(lease)), since }), arrival))
    }

    /// Pulls a version that is held already.
    pub async fn pull(
        &self,
        read: (HoldId, &Selector),
        resolved: &Resolved,
        bound: &Arc<Bound>,
        base: Option<Arc<State>>,
    ) -> Result<Arrival> {
        let (view, version) = (&self.wanted.demand, &resolved.version);
        let contents = Contents::new(version, resolved.manifest.extents.iter().map(|it| it.digest).collect());
        let basis = base.as_ref().map(|base| base.contents.basis);
        let reason = match self.stages.patches(view, basis, read, resolved, &bound.layout).await? {
            Ok(cut) => {
                let with_digest = |(extent, patch)| ((extent, contents.digests[extent as usize]), patch);
                let patches = cut.patches.into_iter().map(with_digest).collect();
                let received = Received::new(bound, base.expect("patches need a base"), None);
                let received = verify(self.store.session(), bound, received, patches).await?;
                return Ok(Arrival::Patches(received.into_draft(bound, contents)));
            }
            Err(reason) => reason,
        };
        if basis.is_some() {
            let (number, model) = (version.number, &self.wanted.model);
            tracing::info!("this reader takes version {number} of model {model:?} whole: {reason}");
        }
        let staging = self.stages.open(version.publish, &bound.layout, view, Need::Reader)?;
        let planned = bound.plan_for(view, || staging.plan().clone())?;
        staging.fill(read, resolved).await?;
        let is_dense = !resolved.manifest.extents.iter().any(|entry| entry.is_delta);
        let (id, demand) = (staging.buffer().id(), staging.demand().hash());
        let guard = Guard::new(
            staging.plan().clone(),
            demand,
            contents.digests.clone(),
            staging.sums(),
            Default::default(),
        );
        Ok(Arrival::Whole {
            contents,
            planned,
            buffer: Buffer::new(Place::Own(staging, guard), id),
            is_dense,
            reason: reason.into(),
        })
    }
}
