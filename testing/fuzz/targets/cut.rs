//! A cut for one of a reader's pieces. Any that can be decoded must patch only that piece, and be undone exactly.

#![no_main]

use std::sync::LazyLock;

use reshard_fuzz::{LAYOUT, demand, seed};
use reshard_plan::{Cutter, Delta, Destinations, PatchPlan, Plan, changes};

const OLD_BYTE: u8 = 0x80;

static PLAN: LazyLock<Plan> = LazyLock::new(|| Plan::new(&LAYOUT, &demand()));
static PATCHING: LazyLock<PatchPlan> = LazyLock::new(|| PatchPlan::in_mirror(&LAYOUT, &PLAN));

/// A piece's number, and then a true cut for it.
fn example(piece: usize) -> Vec<u8> {
    let extent = PATCHING.extents()[piece];
    let old = vec![OLD_BYTE; LAYOUT.extent(extent).len as usize];
    let mut new = old.clone();
    new.iter_mut().step_by(17).for_each(|byte| *byte += 1);
    let (mut cutter, mut input) = (Cutter::default(), vec![piece as u8]);
    cutter
        .load(&Delta::parse(&changes::encode(&LAYOUT.lanes(extent), &old, &new).unwrap()).unwrap())
        .unwrap();
    cutter.cut(PATCHING.stencil(piece), &mut input).unwrap();
    input
}

libfuzzer_sys::fuzz_target!(init: seed((0..PATCHING.extents().len()).map(example)), |data: &[u8]| {
    let Some((&piece, cut)) = data.split_first() else { return };
    let piece = usize::from(piece) % PATCHING.extents().len();
    // A fuzzer can't guess the sum, so cuts that have only a wrong one are patched too.
    if PATCHING.verify(piece, cut).is_err_and(|error| !error.message.contains("don't add up")) {
        return;
    }
    let mut mirror = vec![OLD_BYTE; PLAN.bytes() as usize + 8];
    PATCHING.writers(&mut Destinations::contiguous([&mut mirror[..]])).unwrap()[piece].patch(cut);
    assert!(mirror.iter().zip(0..).all(|(&byte, at)| byte == OLD_BYTE || PATCHING.staged(piece).contains(&at)));
    PATCHING.writers(&mut Destinations::contiguous([&mut mirror[..]])).unwrap()[piece].unpatch(cut);
    assert!(mirror.iter().all(|&byte| byte == OLD_BYTE));
});
