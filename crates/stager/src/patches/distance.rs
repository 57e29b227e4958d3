//! Finding out, before anything is pulled, whether the stores have deltas from a reader's base.

use std::{collections::BTreeMap, time::Duration};

use futures::future::join_all;
use reshard_base::{Result, timing::SOURCE_LATE_AT_LEAST};
use reshard_session::{Callee, Session, expect};
use reshard_wire::{
    ExtentId, Manifest, PublishId,
    chain::State,
    message::{StoreRequest, StoreResponse},
};

use super::orders::Orders;

/// How many extents stand for all.
const SAMPLE: usize = 16;

/// How far a publish is from a base.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Distance {
    /// One delta leads there, which is as short uncut as cut. So owners may take it.
    OneStep,
    /// None or several do, or no store has told. A store merges several, so only twins share them.
    Other,
    /// The stores lack the deltas for most of what the views take.
    OutOfReach,
}

impl Distance {
    /// The distance, if the two publishes' names tell it.
    pub fn between(base: PublishId, publish: PublishId) -> Option<Self> {
        let is_next = base.group == publish.group && base.sequence.checked_add(1) == Some(publish.sequence);
        if is_next { Some(Self::OneStep) } else { (base == publish).then_some(Self::Other) }
    }

    /// Asks the holders of a few extents.
    pub async fn measure(
        session: &Session,
        orders: &Orders,
        base: PublishId,
        publish: PublishId,
        manifests: &[&Manifest],
    ) -> Self {
        let extents = manifests.iter().flat_map(|manifest| manifest.located());
        let extents: Vec<_> = extents.filter(|extent| orders.bytes_of(extent.index) > 0).collect();
        let mut by_holder = BTreeMap::<&str, Vec<State>>::new();
        for extent in extents.iter().step_by(extents.len().div_ceil(SAMPLE).max(1)) {
            let state = State { id: ExtentId { publish, index: extent.index }, digest: extent.digest };
            by_holder.entry(extent.addresses().next().unwrap_or_default()).or_default().push(state);
        }
        let ask = async |(holder, states): (&str, Vec<State>)| {
            let hops =
                tokio::time::timeout(patience(session), count_hops(session, holder, base, &states)).await;
            Vec::from_iter(states.into_iter().zip(hops.ok().and_then(Result::ok).unwrap_or_default()))
        };
        let answers: Vec<_> = join_all(by_holder.into_iter().map(ask)).await.concat();
        let bytes = |is_lacking: bool| -> u64 {
            let alike = answers.iter().filter(|(_, hops)| hops.is_none() == is_lacking);
            alike.map(|(state, _)| orders.bytes_of(state.id.index)).sum()
        };
        match answers.iter().filter_map(|(_, hops)| *hops).max() {
            _ if bytes(true) > bytes(false) => Self::OutOfReach,
            // An owner has only the delta, and so can't give the sums that cuts from an origin need.
            Some(1) if !base.is_origin() => Self::OneStep,
            _ => Self::Other,
        }
    }
}

fn patience(session: &Session) -> Duration {
    SOURCE_LATE_AT_LEAST + session.way_to_leader()
}

async fn count_hops(
    session: &Session,
    holder: &str,
    base: PublishId,
    states: &[State],
) -> Result<Vec<Option<u32>>> {
    let call = session.call_peer(holder, Callee::Store, patience(session)).await?;
    let response = call.ask(&StoreRequest::CountHops { base, states: states.to_vec() }).await?;
    expect!(response, StoreResponse::Hops(hops) => hops)
}
