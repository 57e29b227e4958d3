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
