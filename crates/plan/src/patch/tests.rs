//! What users can't reach: each level of vector instructions that this processor has.

use super::*;
use crate::{Cutter, DType, Declaration, Delta, Demand, Shard, changes};

#[test]
fn every_level_verifies_and_patches_layers() {
    for (dtype, max_step) in [(DType::U8, 9), (DType::BF16, 9), (DType::BF16, 900), (DType::F32, 90_000)] {
        let layout =
            Layout::seal(&[Declaration::new(&[Shard::whole("w", dtype, &[90, 700])], &[], 1).unwrap()])
                .unwrap();
        let (mut random, mut old) = (fastrand::Rng::with_seed(1), vec![0; layout.extent(0).len as usize]);
        random.fill(&mut old);
        let mut new = old.clone();
        for lane in new.chunks_mut(dtype.size()).filter(|_| random.bool()) {
            let value = lane.iter().rev().fold(0, |value, &byte| value << 8 | i64::from(byte));
            lane.copy_from_slice(
                &(value + value * 31 % (2 * max_step) - max_step).to_le_bytes()[..dtype.size()],
            );
        }
        let demand = Demand::of(&[Shard::part("w", dtype, &[90, 700], &[0, 5], &[90, 333])]).unwrap();
        let plan = PatchPlan::in_mirror(&layout, &Plan::new(&layout, &demand));
        let (delta, mut cutter, mut cut) =
            (changes::encode(&layout.lanes(0), &old, &new).unwrap(), Cutter::default(), Vec::new());
        cutter.load(&Delta::parse(&delta).unwrap()).unwrap();
        cutter.cut(plan.stencil(0), &mut cut).unwrap();
        for level in Level::all() {
            with_scratch(|scratch| scratch.codec = crate::changes::SectionCodec::at_level(level));
            let [mut mirror, expected] = [&old, &new].map(|state| {
                let mut packed = vec![0; plan.stencil(0).bytes() as usize];
                plan.stencil(0).pack_window(state, 0, &mut packed);
                packed
            });
            let added = plan.stencil(0).sum(&expected) - plan.stencil(0).sum(&mirror);
            assert_eq!(plan.verify(0, &cut), Ok(added), "{dtype}, {level:?}");
            plan.writers(&mut Destinations::contiguous([&mut mirror[..]])).unwrap()[0].patch(&cut);
            assert!(mirror == expected, "{dtype}, {level:?}");
        }
    }
}

#[test]
fn the_shards_that_a_cut_changes_are_exactly_those_whose_bytes_differ() {
    let dtypes = [DType::BF16, DType::U8, DType::F32];
    let shards = |offset: [u64; 2], size: [u64; 2]| {
        Vec::from_iter(
            (0..30).map(|at| Shard::part(format!("w{at}"), dtypes[at % 3], &[20, 30], &offset, &size)),
        )
    };
    let layout = Layout::seal(&[Declaration::new(&shards([0, 0], [20, 30]), &[], 1).unwrap()]).unwrap();
    let wanted = shards([3, 5], [11, 13]);
    let staged = Plan::new(&layout, &Demand::of(&wanted).unwrap());
    let plan = PatchPlan::in_arrays(&layout, &staged, &View::bind(&layout, &wanted).unwrap()).unwrap();
    assert_eq!(plan.extents(), [0]);
    let (mut random, old, mut depths) =
        (fastrand::Rng::with_seed(1), vec![0; layout.extent(0).len as usize], Vec::new());
    // Few changes are listed, and many come in layers.
    for run in [1, 1, 1, 1, 300, 1500, 3000, 3000] {
        let mut new = old.clone();
        (0..12).for_each(|_| {
            new[random.usize(..old.len() - run)..][..run].iter_mut().step_by(4).for_each(|it| *it = 1)
        });
        let (delta, mut cutter, mut cut) =
            (changes::encode(&layout.lanes(0), &old, &new).unwrap(), Cutter::default(), Vec::new());
        cutter.load(&Delta::parse(&delta).unwrap()).unwrap();
        cutter.cut(plan.stencil(0), &mut cut).unwrap();
        let mut arrays = Vec::from_iter(wanted.iter().map(|it| vec![0u8; it.bytes() as usize]));
        plan.writers(&mut Destinations::contiguous(arrays.iter_mut().map(|it| &mut it[..]))).unwrap()[0]
            .patch(&cut);
        let differing =
            Vec::from_iter((0..30).filter(|&at| arrays[at as usize].iter().any(|byte| *byte != 0)));
        let mut changed = plan.shards_changed(0, [&cut]).unwrap();
        changed.sort_unstable();
        assert_eq!(changed, differing);
        depths.push(with_scratch(|scratch| scratch.changes.layers().len()));
    }
    assert!(depths.contains(&0) && depths.iter().any(|depth| *depth > 0), "{depths:?}");
}
