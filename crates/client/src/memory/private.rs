//! Patching host memory that nothing else writes meanwhile.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use reshard_plan::{PieceWriter, Sum, Summing};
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
        Patch::Cuts(_) => patches.cuts(piece).for_each(|cut| writer.patch_from(cut)),
        Patch::Whole(bytes) => writer.write(bytes),
    });
    Patched::All
}

/// One pass, which patches each piece as it sums it. If a piece is lacking, it undoes what it has done.
///
/// It doesn't read the pieces that were `found` at the target, nor the boxes that add what is `unchanged` to the sums.
pub(super) fn sum_and_patch(
    pieces: Pieces<'_>,
    patches: &PatchSet,
    (found, unchanged): (Option<&[Sum]>, Option<&[Sum]>),
    writers: Vec<PieceWriter<'_>>,
) -> Patched {
    let mut writers: Vec<_> = writers.into_iter().map(|writer| (writer, false)).collect();
    let (is_lacking, has_met_target) = (AtomicBool::new(false), AtomicBool::new(false));
    pieces.threads.for_each_piece(pieces.plan, &mut writers, |piece, (writer, is_patched)| {
        let (base, target) = (patches.base[piece], patches.target[piece]);
        let is_whole = matches!(patches.pieces[piece], Patch::Whole(_));
        if is_whole || is_lacking.load(Relaxed) || found.is_some_and(|found| found[piece] == target) {
            return;
        }
        // Arrays that have one piece of the target probably have all, and each would be patched only to be undone.
        let fused = patches.lone_cut(piece).filter(|_| !has_met_target.load(Relaxed));
        let sum = match (fused, unchanged) {
            (Some(cut), Some(unchanged)) => writer.sum_and_patch(cut, Summing::Changed) + unchanged[piece],
            (Some(cut), None) => writer.sum_and_patch(cut, Summing::All),
            (None, _) => writer.sum(),
        };
        *is_patched = sum == base && base != target;
        match fused {
            Some((cut, _)) if !*is_patched => writer.unpatch(cut),
            None if *is_patched => patches.cuts(piece).for_each(|cut| writer.patch_from(cut)),
            _ => {}
        }
        if sum != base {
            (if sum == target { &has_met_target } else { &is_lacking }).store(true, Relaxed);
        }
    });
    // Whole pieces can't be undone, so they have waited.
    let is_lacking = is_lacking.into_inner();
    let is_left = |((_, is_patched), patch): &((_, bool), &Patch)| {
        if is_lacking { *is_patched } else { matches!(patch, Patch::Whole(_)) }
    };
    let left = Vec::from_iter(writers.into_iter().zip(&patches.pieces).filter(is_left));
    pieces.threads.at_most(left.len()).for_each(left.into_iter(), |((mut writer, _), patch)| match patch {
        Patch::Cuts(cuts) => cuts.iter().rev().for_each(|cut| writer.unpatch(cut)),
        Patch::Whole(bytes) => writer.write(bytes),
    });
    if is_lacking { Patched::Lacking { is_torn: false } } else { Patched::All }
}
