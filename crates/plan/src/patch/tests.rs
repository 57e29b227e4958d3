//! What users can't reach: each level of vector instructions that this processor has.

use super::*;
use crate::{Cutter, DType, Declaration, Delta, Demand, Shard, changes, kernel::Summer};

/// Some columns of a tensor before and after a step, and the cut between them.
fn stepped(dtype: DType, max_step: i64, one_in: u32) -> (PatchPlan, [Vec<u8>; 2], Vec<u8>) {
    let shape = [300, 700];
    let layout =
        Layout::seal(&[Declaration::new(&[Shard::whole("w", dtype, &shape)], &[], 1).unwrap()]).unwrap();
    let (mut random, mut old) = (fastrand::Rng::with_seed(1), vec![0; layout.extent(0).len as usize]);
    random.fill(&mut old);
    let mut new = old.clone();
    for lane in new.chunks_mut(dtype.size()).filter(|_| random.u32(..one_in) == 0) {
        let value = lane.iter().rev().fold(0, |value, &byte| value << 8 | i64::from(byte));
        lane.copy_from_slice(&(value + value * 31 % (2 * max_step) - max_step).to_le_bytes()[..dtype.size()]);
    }
    let demand = Demand::of(&[Shard::part("w", dtype, &shape, &[0, 5], &[300, 333])]).unwrap();
    let plan = PatchPlan::in_mirror(&layout, &Plan::new(&layout, &demand));
    let (delta, mut cutter, mut cut) =
        (changes::encode(&layout.lanes(0), &old, &new).unwrap(), Cutter::default(), Vec::new());
    cutter.load(&Delta::parse(&delta).unwrap()).unwrap();
    cutter.cut(plan.stencil(0), &mut cut).unwrap();
    let states = [&old, &new].map(|state| {
        let mut packed = vec![0; plan.stencil(0).bytes() as usize];
        plan.stencil(0).pack_window(state, 0, &mut packed);
        packed
    });
    (plan, states, cut)
}

fn patched(plan: &PatchPlan, old: &[u8], patch: impl FnOnce(&mut PieceWriter<'_>)) -> Vec<u8> {
    let mut mirror = old.to_vec();
    patch(&mut plan.writers(&mut Destinations::contiguous([&mut mirror[..]])).unwrap()[0]);
    mirror
}

const STEPS: [(DType, i64); 5] =
    [(DType::U8, 9), (DType::BF16, 9), (DType::BF16, 140), (DType::BF16, 900), (DType::F32, 90_000)];

#[test]
fn every_level_verifies_and_patches_layers_and_lists() {
    for ((dtype, max_step), one_in) in
        STEPS.into_iter().flat_map(|it| [2, 40, 150, 90_000].map(|one_in| (it, one_in)))
    {
        let (plan, [old, new], cut) = stepped(dtype, max_step, one_in);
        let (before, after) = (plan.stencil(0).sum(&old), plan.stencil(0).sum(&new));
        for level in Level::all() {
            with_scratch(|scratch| {
                (scratch.codec, scratch.summer) =
                    (changes::SectionCodec::at_level(level), Summer::at_level(level));
            });
            let (added, kept) = plan.verify_and_keep(0, &[&cut], Hash::default(), Hash::default()).unwrap();
            let (case, listed) =
                (format!("{dtype}, {max_step}, {one_in}, {level:?}"), (&cut[..], kept.as_ref()));
            assert_eq!(added, after - before, "{case}");
            assert!(one_in != 2 || kept.is_none(), "{case}");
            let fused = patched(&plan, &old, |it| assert_eq!(it.sum_and_patch(listed, Summing::All), before));
            let others =
                [patched(&plan, &old, |it| it.patch(&cut)), patched(&plan, &old, |it| it.patch_from(listed))];
            assert!(fused == new && others.iter().all(|it| *it == new), "{case}");
        }
    }
}

#[test]
fn a_list_in_which_a_bit_has_flipped_gives_way_to_its_cut() {
    let mut random = fastrand::Rng::with_seed(1);
    for (dtype, max_step) in STEPS {
        let (plan, [old, new], cut) = stepped(dtype, max_step, 150);
        for _ in 0..20 {
            let (_, kept) = plan.verify_and_keep(0, &[&cut], Hash::default(), Hash::default()).unwrap();
            let mut kept = kept.expect("it is sparse");
            kept.flip(&mut random);
            let listed = (&cut[..], Some(&kept));
            assert!(patched(&plan, &old, |it| _ = it.sum_and_patch(listed, Summing::Changed)) == new);
            assert!(patched(&plan, &old, |it| it.patch_from(listed)) == new);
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
        let mut changed = with_scratch(|Scratch { codec, changes, .. }| {
            let touched = changed::Touched::by(codec, (&cut, None), plan.stencil(0), changes).unwrap();
            let boxes = plan.pieces[0].parts.iter().flat_map(|part| {
                let boxes = plan.holders[part.holders.clone()].iter().enumerate();
                boxes.filter(move |(number, _)| touched.includes(part, *number..number + 1))
            });
            Vec::from_iter(boxes.map(|(_, holder)| holder.shard))
        });
        changed.sort_unstable();
        assert_eq!(changed, differing);
        depths.push(with_scratch(|scratch| scratch.changes.layers().len()));
    }
    assert!(depths.contains(&0) && depths.iter().any(|depth| *depth > 0), "{depths:?}");
}
