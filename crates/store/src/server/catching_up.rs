//! One change in the place of many, or of the whole extent, for an asker that is far behind. See `journal/catching-up.md`.

use std::sync::Arc;

use bytes::Bytes;
use reshard_base::Result;
use reshard_plan::Delta;
use reshard_wire::{ExtentId, PublishId, chain::State, message::Hop};

use super::Server;
use crate::{chains::Part, copy::ExtentCopy, fault::Fault, index::Index};

/// How many differences are worked out at a time. Each has two whole extents in memory.
pub(super) const DIFFERENCES_AT_ONCE: usize = 4;
/// So many deltas cross to a site singly, since its keepers serve readers at each of the last versions from them.
pub(super) const MAX_UNMERGED: usize = 4;

/// Two states of an extent that a store can rebuild.
pub(super) struct Ends {
    from: Arc<ExtentCopy>,
    to: Arc<ExtentCopy>,
    /// The delta that led to the later state, which names the lanes. An extent that came whole changes too much.
    last_delta: Arc<ExtentCopy>,
}

impl Ends {
    pub fn find(index: &Index, base: PublishId, state: State) -> Option<Self> {
        let from = index.sound(ExtentId { publish: base, ..state.id }).next()?.state();
        let last_delta = index.delta(if base > state.id.publish { from } else { state })?.clone();
        Some(Self {
            from: index.chain(from)?.head().clone(),
            to: index.chain(state)?.head().clone(),
            last_delta,
        })
    }
}

impl Server {
    /// What leads from the extent's state in `base` to this one: the writer's deltas, or else the two states' difference.
    pub(super) async fn changes_since(
        self: &Arc<Self>,
        state: State,
        base: PublishId,
    ) -> Result<Option<Vec<(Hop, Bytes)>>, Fault> {
        match self.deltas_since(state, base).await? {
            None => Ok(Box::pin(self.difference(state, base)).await.map(|hop| vec![hop])),
            deltas => Ok(deltas),
        }
    }

    /// Whatever keeps it from being made, the asker gets the extent whole, or that read's error.
    async fn difference(self: &Arc<Self>, state: State, base: PublishId) -> Option<(Hop, Bytes)> {
        let Ends { from, to, last_delta } = Ends::find(&self.chains.index.lock(), base, state)?;
        let _turn = self.differences.acquire().await;
        let (last_delta, _) =
            self.on_disk(move |part| last_delta.read_delta(&part.chains.index)).await.ok()?;
        let lanes = Delta::parse(&last_delta).ok()?.lanes().clone();
        [&from, &to].iter().try_for_each(|copy| lanes.check(copy.seal.len as usize)).ok()?;
        let (old, new) = (self.cache.read_once(&from).await.ok()?, self.cache.read_once(&to).await.ok()?);
        let subtract = move |part: &Self| {
            let delta = part.chains.proven_delta(&to.seal, &lanes, &old.bytes, &new)?;
            Some((
                Hop::new(from.digest, to.digest, delta.bytes.len() as u32, delta.checksum),
                delta.bytes.into(),
            ))
        };
        self.blocking(subtract).await
    }
}

/// One hop in the place of several, if that is shorter.
pub(super) fn merge(hops: Vec<(Hop, Bytes)>) -> Result<Vec<(Hop, Bytes)>> {
    let [(first, _), .., (last, _)] = &hops[..] else { return Ok(hops) };
    let deltas = hops.iter().map(|(_, delta)| Delta::parse(delta)).collect::<Result<Vec<_>>>()?;
    let bytes: usize = hops.iter().map(|(_, delta)| delta.len()).sum();
    let merged = Delta::merged(&deltas)?.filter(|merged| merged.bytes.len() < bytes);
    // The new checksum would vouch for whatever had happened to the deltas in memory.
    Ok(match merged.filter(|_| hops.iter().all(|(hop, delta)| hop.matches(delta))) {
        Some(it) => {
            vec![(Hop::new(first.from, last.to, it.bytes.len() as u32, it.checksum), it.bytes.into())]
        }
        None => hops,
    })
}
