//! Comparing two versions of one layout: by their deltas, and otherwise by both states of an extent.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use reshard_base::{Hash, Result};
use reshard_plan::{ChangeCounts, Delta, TensorInfo};
use reshard_session::unexpected_answer;
use reshard_stager::{Uncut, pull_uncut};
use reshard_wire::message::Hop;

use super::{BATCHES_AT_ONCE, batches};
use crate::{Held, Store, store::private_pool};

/// The changed elements of each of `tensors`.
pub(super) async fn count(
    store: &Store,
    model: &str,
    mut versions: [&Held; 2],
    tensors: &[TensorInfo<'_>],
) -> Result<Vec<u64>> {
    // Deltas lead from the earlier publish, which a revert may have given the higher number.
    versions.sort_by_key(|held| held.version().publish);
    let (session, pool, layout) = (store.session(), private_pool(), versions[0].layout());
    let (old, new) = (versions[0].resolved().await?, versions[1].resolved().await?);
    let digests = |extent: u32| [old.1, new.1].map(|it| it.manifest.extents[extent as usize].digest);
    let counts = Arc::new(ChangeCounts::new(layout.clone()));
    let pull = async |held, base, extents: &[u32]| {
        pull_uncut((session, &pool), (model, layout), held, base, extents).await
    };
    let count_batch = async |extents: Vec<u32>| {
        let changes = pull(new, Some(old.1.version.publish), &extents).await?;
        let count_extent = async |(extent, change): (u32, Uncut)| {
            let counts = counts.clone();
            let after = match change {
                Uncut::Deltas(hops, _) if joins(hops.iter().map(|(hop, _)| hop), digests(extent)) => {
                    let add = move || {
                        let deltas = hops.iter().map(|(_, delta)| Delta::parse(delta));
                        counts.add_deltas(extent, &deltas.collect::<Result<Vec<_>>>()?)
                    };
                    return session.environment.blocking(add).await;
                }
                Uncut::Deltas(..) => pull(new, None, &[extent]).await?.pop(),
                whole => Some(whole),
            };
            let (Some(Uncut::Whole(before)), Some(Uncut::Whole(after))) =
                (pull(old, None, &[extent]).await?.pop(), after)
            else {
                return Err(unexpected_answer());
            };
            session.environment.blocking(move || counts.add_whole(extent, &before, &after)).await;
            Ok(())
        };
        try_join_all(extents.iter().copied().zip(changes).map(count_extent)).await.map(drop)
    };
    let differing = (0..layout.extent_count()).filter(|extent| digests(*extent)[0] != digests(*extent)[1]);
    let work = Vec::from_iter(batches(differing, |it| layout.extent(*it).len).into_iter().map(count_batch));
    stream::iter(work).buffer_unordered(BATCHES_AT_ONCE).try_collect::<()>().await?;
    Ok(tensors.iter().map(|it| counts.of(it.name).expect("both versions have it")).collect())
}

/// Whether the hops lead from one digest to the other, with none missing.
fn joins<'a>(mut hops: impl Iterator<Item = &'a Hop>, [from, to]: [Hash; 2]) -> bool {
    hops.try_fold(from, |at, hop| (hop.from == at).then_some(hop.to)) == Some(to)
}
