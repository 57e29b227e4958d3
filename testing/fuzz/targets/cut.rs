//! A cut for one of a reader's pieces. Any that can be decoded must patch only that piece, and be undone exactly.

#![no_main]

use std::sync::LazyLock;

use reshard_fuzz::seed;
use reshard_plan::{
    Cutter, DType, Declaration, Delta, Demand, Destinations, Layout, PatchPlan, Plan, Shard, Weave, changes,
};

const OLD_BYTE: u8 = 0x80;

/// Some columns of a matrix of each width. A piece has enough lanes for its marks to get a ladder.
fn columns(start: u64, count: u64) -> [Shard; 3] {
    [DType::F32, DType::BF16, DType::U8]
        .map(|it| Shard::part(it.to_string(), it, &[16, 100], &[0, start], &[16, count]))
}

static LAYOUT: LazyLock<Layout> = LazyLock::new(|| {
    Layout::seal_with_extent_bytes(&[Declaration::new(&columns(0, 100), &[], 1).unwrap()], 4096).unwrap()
});
static PLAN: LazyLock<Plan> = LazyLock::new(|| Plan::new(&LAYOUT, &Demand::of(&columns(3, 77)).unwrap()));
static PATCHING: LazyLock<PatchPlan> = LazyLock::new(|| PatchPlan::in_mirror(&LAYOUT, &PLAN));

/// A piece's number, and then a true cut for it, in which one byte in `period` changes.
fn example(piece: usize, period: usize, is_woven: bool) -> Vec<u8> {
    let extent = PATCHING.extents()[piece];
    let old = vec![OLD_BYTE; LAYOUT.extent(extent).len as usize];
    let mut new = old.clone();
    new.iter_mut().step_by(period).for_each(|byte| *byte += 1);
    let (mut cutter, mut input) = (Cutter::default(), vec![piece as u8]);
    cutter
        .load(&Delta::parse(&changes::encode(&LAYOUT.lanes(extent), &old, &new).unwrap()).unwrap())
        .unwrap();
    if is_woven {
        let other = Plan::new(&LAYOUT, &Demand::of(&columns(0, 40)).unwrap());
        let other = if other.stencil(&LAYOUT, extent).is_some() { &other } else { &*PLAN };
        let (weave, mut all) = (Weave::of(&LAYOUT, &[&PLAN, other, other], extent).unwrap(), Vec::new());
        let cuts = cutter.cut_all(&Vec::from_iter(&weave.strands), &mut all).unwrap();
        input.extend(
            weave.looms[0].cut(&Vec::from_iter(weave.looms[0].strands().map(|it| &all[cuts[it].clone()]))),
        );
    } else {
        cutter.cut(PATCHING.stencil(piece), &mut input).unwrap();
    }
    input
}

/// These periods give lists, a layer, a layer with a list, and several layers.
fn examples() -> impl Iterator<Item = Vec<u8>> {
    let cases =
        (0..PATCHING.extents().len()).flat_map(|piece| [201, 20, 17, 3].map(|period| (piece, period)));
    cases.flat_map(|(piece, period)| [false, true].map(|is_woven| example(piece, period, is_woven)))
}

libfuzzer_sys::fuzz_target!(init: seed(examples()), |data: &[u8]| {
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
