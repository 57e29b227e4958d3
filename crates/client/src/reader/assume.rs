//! Taking arrays that the caller has filled in some other way as the base. See `journal/assuming.md`.

use std::sync::Arc;

use reshard_base::{Error, Result};
use reshard_session::Lease;
use reshard_stager::pull_fingerprints;
use reshard_wire::{Selector, message::Fingerprint};

use super::{
    base::{Base, Standing},
    hold::Hold,
    mirror::Mirror,
    source::{PIECES_PATIENCE, Source, may_pull_pieces},
    state::{Contents, State},
};
use crate::memory::ViewMemory;

/// Makes a version the reader's base, if the arrays have nearly all of it. The error says why they are of no use.
pub(super) async fn assume(
    source: &Source,
    standing: &Standing,
    selector: &Selector,
    arrays: &dyn ViewMemory,
) -> Result<()> {
    let (session, model) = (source.session(), &source.wanted.model);
    let take = Lease::take(session, model, selector.clone());
    let lease = session.within(PIECES_PATIENCE, || "asking the catalog".into(), take).await?;
    let (hold, resolved) = Hold::of_lease(source, lease).await?;
    let (id, bound) = (hold.id, hold.bound.clone());
    let pieces = bound.array_pieces().ok_or_else(|| Error::invalid("its shards cast, or overlap"))?;
    arrays.fits(&bound.view)?;

    let (plan, all) = (pieces.plan, bound.all_pieces());
    let read = |piece| arrays.read(pieces, piece);
    let fingerprint = |piece| read(piece).map(|bytes| Fingerprint::of(plan.stencil(piece), &bytes));
    let own = pieces.threads.map(all.len(), |piece| Some(fingerprint(piece)));
    let own: Vec<_> = own.into_iter().flatten().collect::<Result<_>>()?;
    let stencils = all.iter().map(|&piece| (plan.extents()[piece], plan.stencil(piece).clone()));
    let sources = (session, source.keepers().await);
    let stored = pull_fingerprints(sources, model, (id, selector), &resolved, stencils.collect()).await?;

    let differing = Vec::from_iter(all.into_iter().filter(|&piece| own[piece] != stored[piece]));
    if !may_pull_pieces(&bound, &differing) {
        return Err(Error::invalid(format!("{} of {} pieces differ", differing.len(), own.len())));
    }
    let contents =
        Contents::new(&hold.version, resolved.manifest.extents.iter().map(|it| it.digest).collect());
    let state = Arc::new(State { contents, sums: stored.iter().map(|it| it.sum).collect() });
    let base = if standing.notes().wants_mirror {
        let pulled = source.pull_pieces((&hold, selector), &differing).await?.unwrap_or_default();
        // The arrays are read again, and may have changed.
        let is_right = |piece, bytes: &[u8]| Fingerprint::of(plan.stencil(piece), bytes) == stored[piece];
        let bytes = |piece| match differing.binary_search(&piece) {
            Ok(at) => pulled.get(at).map(|bytes| bytes.to_vec()),
            Err(_) => read(piece).ok().filter(|bytes| is_right(piece, bytes)),
        };
        Base::Mirror(Arc::new(Mirror::of_pieces(&bound, state, bytes)?))
    } else {
        let found = || differing.iter().map(|&piece| (piece, own[piece].sum)).collect();
        standing.notes().misassumed = (!differing.is_empty()).then(|| (hold.version.layout, found()));
        Base::Arrays(state)
    };
    standing.note_taken(&hold.version);
    *standing.base.lock() = base;
    Ok(())
}
