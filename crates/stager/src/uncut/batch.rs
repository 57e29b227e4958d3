//! Pulling a few extents of a held version uncut, for a caller that looks at each once.

use std::{ops::Range, sync::Arc};

use parking_lot::Mutex;
use reshard_base::{Hash, Result};
use reshard_memory::Pool;
use reshard_plan::Layout;
use reshard_session::{PeerCall, Session};
use reshard_transfer::pull::{Pull, Reach, Sink, Transfer};
use reshard_wire::{
    HoldId, Located, PublishId, Selector,
    message::{Form, Goal, Head, Resolved, Tier},
};

use super::Uncut;
use crate::repairs::await_completion;

/// Pulls these extents, which must be in order, from the stores. Each comes as its deltas since `base` if a store has short
/// ones, and otherwise whole, in a buffer of `pool`.
pub async fn pull_uncut(
    (session, pool): (&Arc<Session>, &Arc<Pool>),
    (model, layout): (&str, &Arc<Layout>),
    (hold, resolved): (HoldId, &Resolved),
    base: Option<PublishId>,
    extents: &[u32],
) -> Result<Vec<Uncut>> {
    if extents.is_empty() {
        return Ok(Vec::new());
    }
    let (publish, selector) = (resolved.version.publish, Selector::Number(resolved.version.number));
    let transfer = Transfer {
        session: session.clone(),
        goal: Goal { model: model.into(), layout: layout.hash(), model_bytes: layout.bytes(), publish, base },
        layout: layout.clone(),
        weights: extents.iter().map(|extent| layout.extent(*extent).len as u32).collect(),
        takes_patches: false,
        reach: Reach::Stores(None),
        tally: None,
    };
    let arrived = Mutex::new(extents.iter().map(|_| None).collect());
    let batch =
        Arc::new(Batch { layout: layout.clone(), pool: pool.clone(), extents: extents.into(), arrived });
    let pull = Pull::start(transfer, batch.clone());
    pull.want(true);
    pull.locate(&resolved.manifest);
    await_completion(session, model, (hold, &selector), resolved, &pull).await?;
    Ok(batch.arrived.lock().iter_mut().map(|it| it.take().expect("the pull is complete")).collect())
}

struct Batch {
    layout: Arc<Layout>,
    pool: Arc<Pool>,
    /// Each is one parcel.
    extents: Vec<u32>,
    arrived: Mutex<Vec<Option<Uncut>>>,
}

impl Sink for Batch {
    fn parcels_of(&self, extent: u32) -> Range<u32> {
        self.extents.binary_search(&extent).map_or(0..0, |at| at as u32..at as u32 + 1)
    }

    fn form(&self, _: u32, _: Hash, _: Tier) -> Form {
        Form::Uncut
    }

    async fn receive(
        self: &Arc<Self>,
        parcel: u32,
        extent: &Located,
        head: Head,
        call: &mut PeerCall,
    ) -> Result<u64> {
        let uncut = Uncut::read(call, (&self.layout, extent), head, &self.pool).await?;
        let bytes = uncut.bytes();
        self.arrived.lock()[parcel as usize] = Some(uncut);
        Ok(bytes)
    }
}
