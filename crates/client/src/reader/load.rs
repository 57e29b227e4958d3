//! Taking a first version straight into the arrays, a few pieces at a time. See `journal/straight-into-the-arrays.md`.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use futures::{StreamExt, stream};
use reshard_base::{Error, Result};
use reshard_memory::{Sharing, refuse_mapped_twice};
use reshard_plan::Sum;
use reshard_session::Lease;
use reshard_stager::pull_pieces;
use reshard_wire::{Selector, message::Resolved};

use super::{
    base::Left,
    hold::Hold,
    jobs::Jobs,
    last_read::Meter,
    plans::Bound,
    source::Read,
    state::{Contents, State},
    whole::WINDOW_BYTES,
    write::CONTRADICTORY,
};
use crate::{
    Point,
    memory::{ViewMemory, Window},
};

/// So many batches are on their way while one is written.
const BATCHES_AHEAD: usize = 3;

/// Fills the arrays with the first version that can be read, and gives its number. They are as they were until it calls
/// `on_torn`. It gives `None` for arrays that need a fetch.
pub(super) async fn load(
    jobs: &Jobs,
    selector: &Selector,
    arrays: &mut dyn ViewMemory,
    on_torn: impl FnOnce(),
) -> Result<Option<u64>> {
    let (Jobs { source, standing, moving_on, .. }, mut on_torn) = (jobs, Some(on_torn));
    loop {
        moving_on.leave_dead_end(&source.store, &source.wanted.model, selector).await;
        let lease = Lease::take(source.session(), &source.wanted.model, selector.clone()).await?;
        let (hold, resolved) = Hold::of_lease(source, lease).await?;
        let (number, sharing) = (hold.version.number, standing.sharing_of(arrays));
        // Only a whole private copy tells what these should hold. Another process may write them during the load.
        if sharing != Sharing::Private && hold.bound.array_pieces().is_none() {
            return Ok(None);
        }
        let tell = || on_torn.take().into_iter().for_each(|tell| tell());
        match fill(jobs, (&hold, selector), &resolved, (arrays, sharing), tell).await {
            Err(error) if moving_on.resolves_again(selector, number, &error) => {}
            filled => return filled.map(|()| Some(number)),
        }
    }
}

/// It calls `on_write` before each write.
async fn fill(
    Jobs { source, standing, .. }: &Jobs,
    (hold, selector): Read<'_>,
    resolved: &Resolved,
    (arrays, sharing): (&mut dyn ViewMemory, Sharing),
    mut on_write: impl FnMut(),
) -> Result<()> {
    let bound = &hold.bound;
    arrays.fits(&bound.view)?;
    if sharing == Sharing::Aliased {
        refuse_mapped_twice(&arrays.spans())?;
    }
    let (keepers, plan) = (source.keepers().await, bound.pieces());
    let pulls = Vec::from_iter(batches(bound).into_iter().map(async |batch| {
        let stencils = batch.clone().map(|piece| (plan.extents()[piece], plan.stencil(piece).clone()));
        let (sources, model) = ((source.session(), keepers.clone()), &source.wanted.model);
        pull_pieces(sources, model, (hold.id, selector), resolved, stencils.collect())
            .await
            .map(|it| (batch, it))
    }));
    let mut pulls = stream::iter(pulls).buffer_unordered(BATCHES_AHEAD);
    let (mut sums, mut packed) = (vec![Sum::default(); plan.extents().len()], Vec::new());
    let (_listed, tracer) = (standing.begin_write(), standing.tracer());
    tracer.pass(hold.version.number, Point::Paused);
    tracer.count(hold.version.number, bound.own_plan().bytes(), 0);
    while let Some((batch, pulled)) = pulls.next().await.transpose()? {
        on_write();
        let _turn = standing.turns.to_write(arrays);
        write(bound, (batch.clone(), pulled), &mut packed, arrays, &mut sums[batch])?;
    }
    if let (Sharing::Aliased, Some(pieces)) = (sharing, bound.array_pieces())
        && arrays.sum(pieces, None)? != sums
    {
        return Err(Error::invalid(CONTRADICTORY));
    }
    let contents =
        Contents::new(&hold.version, resolved.manifest.extents.iter().map(|it| it.digest).collect());
    let state = Arc::new(State { contents, sums: sums.into() });
    standing.notes().left_in_shared =
        (sharing != Sharing::Private).then(|| (bound.clone(), Left::Sums(state.sums.clone())));
    if standing.keeps_base() && bound.array_pieces().is_some() {
        standing.note_written(state, false);
    }
    standing.notes().last_read = Some(Meter::of_load(hold));
    standing.note_taken(&hold.version);
    standing.set_version(Some(hold.version.number));
    Ok(())
}

/// Runs of pieces that each have about a window's bytes.
fn batches(bound: &Bound) -> Vec<Range<usize>> {
    let (plan, mut batches) = (bound.pieces(), Vec::<Range<usize>>::new());
    for piece in 0..plan.extents().len() {
        match batches.last_mut() {
            Some(last) if plan.staged(piece).end - plan.staged(last.start).start <= WINDOW_BYTES => {
                last.end += 1
            }
            _ => batches.push(piece..piece + 1),
        }
    }
    batches
}

/// Copies a batch into the arrays, and sets its pieces' sums. `packed` is scratch memory.
fn write(
    bound: &Bound,
    (batch, pulled): (Range<usize>, Vec<Bytes>),
    packed: &mut Vec<u8>,
    arrays: &mut dyn ViewMemory,
    sums: &mut [Sum],
) -> Result<()> {
    let (plan, view) = (bound.pieces(), &*bound.view);
    let is_lone = pulled.len() == 1;
    packed.clear();
    for ((piece, bytes), sum) in batch.clone().zip(&pulled).zip(sums) {
        *sum = plan.stencil(piece).sum(bytes);
        if !is_lone {
            packed.extend_from_slice(bytes);
        }
    }
    let range = plan.staged(batch.start).start..plan.staged(batch.end - 1).end;
    let bytes = if is_lone { &pulled[0][..] } else { packed };
    let window = Window { layout: &bound.layout, plan: bound.own_plan(), range, bytes, view, apply: None };
    arrays.copy(&window).map_err(|failed| failed.error)
}
