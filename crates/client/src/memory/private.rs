//! Patching host memory that nothing else writes meanwhile.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use reshard_plan::{PieceWriter, Sum};
use reshard_wire::message::Patch;

use super::batches::{PatchSet, Patched, Pieces};

/// For memory that has the sums `found`, and lacks no piece.
pub(super) fn patch(
    pieces: Pieces<'_>,
    patches: &PatchSet,
    found: &[Sum],
    mut writers: Vec<PieceWriter<'_>>,
) -> Patched {
    pieces.threads.for_each_piece(pieces.plan, &mut writers, |piece, writer| match &patches.pieces[piece] {
        _ if found[piece] == patches.target[piece] => {}
        Patch::Cuts(cuts) => cuts.iter().for_each(|cut| writer.patch(cut)),
        Patch::Whole(bytes) => writer.write(bytes),
    });
    Patched::All
}

/// One pass, which patches each piece while its sum has it in cache. If a piece is lacking, it undoes what it has done.
/// It doesn't read the pieces that were `found` at the target.
pub(super) fn sum_and_patch(
    pieces: Pieces<'_>,
    patches: &PatchSet,
    found: Option<&[Sum]>,
    writers: Vec<PieceWriter<'_>>,
) -> Patched {
    let mut writers: Vec<_> = writers.into_iter().map(|writer| (writer, false)).collect();
    let is_lacking = AtomicBool::new(false);
    pieces.threads.for_each_piece(pieces.plan, &mut writers, |piece, (writer, is_patched)| {
        let Patch::Cuts(cuts) = &patches.pieces[piece] else { return };
        if is_lacking.load(Relaxed) || found.is_some_and(|found| found[piece] == patches.target[piece]) {
            return;
        }
        match writer.sum() {
            sum if sum == patches.target[piece] => {}
            sum if sum == patches.base[piece] => {
                cuts.iter().for_each(|cut| writer.patch(cut));
                *is_patched = true;
            }
            _ => is_lacking.store(true, Relaxed),
        }
    });
    // Whole pieces can't be undone, so they have waited.
    let is_lacking = is_lacking.into_inner();
    pieces.threads.for_each(writers.into_iter().zip(&patches.pieces), |((mut writer, is_patched), patch)| {
        match patch {
            Patch::Cuts(cuts) if is_lacking && is_patched => {
                cuts.iter().rev().for_each(|cut| writer.unpatch(cut))
            }
            Patch::Whole(bytes) if !is_lacking => writer.write(bytes),
            _ => {}
        }
    });
    if is_lacking { Patched::Lacking { is_torn: false } } else { Patched::All }
}
