//! Patching memory that other processes may be patching at the same time. See `journal/shared-memory.md`.
//!
//! Steps are only ever added to a private copy of a piece whose sum has been checked. What is written back are the
//! version's values, which any number of readers can write in any order.

use std::{
    convert::Infallible,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use parking_lot::Mutex;
use reshard_plan::{PieceWriter, Sum};
use reshard_wire::message::Patch;

use super::batches::{PatchSet, Patched, Pieces};

/// A piece that is of neither version may be one that another reader is writing. It is looked at again after 1 ms,
/// then after twice as long each time, up to this. Once nothing has changed for that long, it is pulled.
const LONGEST_PAUSE: Duration = Duration::from_millis(256);
/// The most looks, in case something writes the arrays all the time.
const MAX_LOOKS: usize = 32;
/// Each thread of another reader writes one piece at a time, so more pieces than this were overwritten for good.
const MAX_PIECES_IN_FLUX: usize = 64;

/// Brings the arrays to the target, piece by piece.
pub(super) fn patch(pieces: Pieces<'_>, patches: &PatchSet, writers: Vec<PieceWriter<'_>>) -> Patched {
    let writers: Vec<_> = writers.into_iter().map(Mutex::new).collect();
    let (spare_copies, wrote) = (Mutex::new(Vec::new()), AtomicBool::new(false));
    let write = |piece: usize| {
        let mut copy = spare_copies.lock().pop().unwrap_or_default();
        let sum = write_piece(patches, piece, &mut writers[piece].lock(), &mut copy, &wrote);
        spare_copies.lock().push(copy);
        sum
    };
    let Ok(sums) = settle(patches, |only| Ok::<_, Infallible>(pieces.sum_each(only, write)));
    if *sums == *patches.target { Patched::All } else { Patched::Lacking { is_torn: wrote.into_inner() } }
}

/// Returns the sum that the piece is left with.
fn write_piece(
    patches: &PatchSet,
    piece: usize,
    writer: &mut PieceWriter<'_>,
    copy: &mut Vec<u8>,
    wrote: &AtomicBool,
) -> Sum {
    let (base, target) = (patches.base[piece], patches.target[piece]);
    let values: &[u8] = match &patches.pieces[piece] {
        Patch::Whole(bytes) => bytes,
        Patch::Cuts(_) if base == target => return writer.sum(),
        Patch::Cuts(cuts) => {
            let found = writer.with_copy(copy, |copy| {
                let found = copy.sum();
                cuts.iter().filter(|_| found == base).for_each(|cut| copy.patch(cut));
                found
            });
            if found != base {
                return found;
            }
            copy
        }
    };
    wrote.store(true, Relaxed);
    writer.write(values);
    target
}

/// Has `visit` give the sums of all pieces, and again those of the lacking ones for as long as they change.
/// So it outwaits other readers that are in the middle of writing a piece.
#[allow(clippy::disallowed_methods, reason = "the simulation has no shared memory")]
pub(crate) fn settle<E>(
    patches: &PatchSet,
    visit: impl Fn(Option<&[usize]>) -> Result<Vec<Sum>, E>,
) -> Result<Vec<Sum>, E> {
    let shortest = Duration::from_millis(1);
    let (mut sums, mut pause) = (visit(None)?, shortest);
    for _ in 0..MAX_LOOKS {
        let lacking = patches.lacking(&sums);
        if !(1..=MAX_PIECES_IN_FLUX).contains(&lacking.len()) || pause > LONGEST_PAUSE {
            break;
        }
        std::thread::sleep(pause);
        pause *= 2;
        for (&piece, sum) in lacking.iter().zip(visit(Some(&lacking))?) {
            if std::mem::replace(&mut sums[piece], sum) != sum {
                pause = shortest;
            }
        }
    }
    Ok(sums)
}
