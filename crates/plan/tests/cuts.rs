//! What the sums catch, and what bad stencils and cuts can't do.

mod common;

use fastrand::Rng;
use reshard_base::{Hash, decode, encode};
use reshard_plan::{changes::*, *};

const SHAPE: [u64; 2] = [96, 700];
const EXTENT_BYTES: usize = 5 * 96 * 700 * 2;

/// Five bf16 tensors in one extent, which spans several of the cutter's windows.
struct Rig {
    layout: Layout,
    states: Vec<Vec<u8>>,
}

fn columns(start: u64, count: u64) -> Vec<Shard> {
    let shard = |name| Shard::part(format!("t.{name}"), DType::BF16, &SHAPE, &[0, start], &[SHAPE[0], count]);
    (0..5).map(shard).collect()
}

impl Rig {
    fn new() -> Self {
        let layout = common::seal(&[columns(0, SHAPE[1])], &[], MAX_EXTENT_BYTES).unwrap();
        let (mut random, mut states) = (Rng::with_seed(1), vec![vec![0; EXTENT_BYTES]]);
        random.fill(&mut states[0]);
        for _ in 0..3 {
            let mut state = states[states.len() - 1].clone();
            // So few changes are cut as a list. `forms.rs` has the denser ones.
            (0..EXTENT_BYTES / 60).for_each(|_| state[random.usize(..EXTENT_BYTES)] = random.u8(..));
            states.push(state);
        }
        Self { layout, states }
    }

    fn plan(&self, start: u64, count: u64) -> PatchPlan {
        PatchPlan::in_mirror(
            &self.layout,
            &Plan::new(&self.layout, &Demand::of(&columns(start, count)).unwrap()),
        )
    }

    fn packed(&self, plan: &PatchPlan, state: usize) -> Vec<u8> {
        let mut packed = vec![0; plan.stencil(0).bytes() as usize];
        plan.stencil(0).pack_window(&self.states[state], 0, &mut packed);
        packed
    }

    /// A cutter with the delta from this state to the next.
    fn cutter(&self, state: usize, from: Hash, to: Hash) -> Cutter {
        let delta =
            changes::encode(&self.layout.lanes(0), &self.states[state], &self.states[state + 1]).unwrap();
        let mut cutter = Cutter::default();
        cutter.load_between(&Delta::parse(&delta).unwrap(), from, to).unwrap();
        cutter
    }

    fn cut(&self, plan: &PatchPlan, state: usize, from: Hash, to: Hash) -> Vec<u8> {
        let mut cut = Vec::new();
        self.cutter(state, from, to).cut(plan.stencil(0), &mut cut).unwrap();
        cut
    }
}

/// An offset, a run, and counts with strides, innermost first.
type Piece = (u32, u32, Vec<(u32, u32)>);

/// A stencil as a peer could send it, with pieces whose lanes have 4, 2 and 1 bytes.
fn stencil(by_width: [Vec<Piece>; 3]) -> Stencil {
    decode(&encode(&by_width), "a stencil").unwrap()
}

fn digest(state: u8) -> Hash {
    Hash::of(&[state])
}

#[test]
fn stencils_that_are_cut_together_each_get_their_changes() {
    cut_and_patch(&[(0, 700), (0, 1), (699, 1), (5, 33), (20, 34), (100, 534), (5, 33)]);
}

#[test]
fn stencils_that_tile_rows_each_get_their_changes() {
    let tiles = |count| (0..700).step_by(count as usize).map(move |at| (at, count));
    cut_and_patch(&Vec::from_iter(tiles(7).chain(tiles(175)).chain([(5, 33), (0, 700)])));
}

/// Each view has a first column and a number of columns.
fn cut_and_patch(views: &[(u64, u64)]) {
    let rig = Rig::new();
    let plans = Vec::from_iter(views.iter().map(|&(at, count)| rig.plan(at, count)));
    let (mut cutter, mut out) = (rig.cutter(0, Hash::default(), Hash::default()), vec![7]);
    let places = cutter.cut_all(&Vec::from_iter(plans.iter().map(|plan| plan.stencil(0))), &mut out).unwrap();
    assert_eq!(places.len(), plans.len());
    for (plan, place) in plans.iter().zip(places) {
        let (mut mirror, new, cut) = (rig.packed(plan, 0), rig.packed(plan, 1), &out[place]);
        assert_eq!(plan.verify(0, cut), Ok(plan.stencil(0).sum(&new) - plan.stencil(0).sum(&mirror)));
        plan.writers(&mut Destinations::contiguous([&mut mirror[..]])).unwrap()[0].patch(cut);
        assert!(mirror == new);
    }
}

#[test]
fn a_miscut_is_refused() {
    let (rig, none) = (Rig::new(), Hash::default());
    let plan = rig.plan(5, 33);
    let (cut, mut codec, mut changes) =
        (rig.cut(&plan, 0, none, none), ListCodec::default(), Changes::default());
    let mut value = &cut[..];
    codec.decode(&mut value, u32::MAX, &mut changes).unwrap();
    let mut verify = |spoil: &dyn Fn(&mut Changes)| {
        let (mut changes, mut cut) = (changes.clone(), Vec::new());
        spoil(&mut changes);
        codec.encode(&changes.indices, &changes.steps, &mut cut);
        plan.verify(0, &[&cut, value].concat())
    };
    verify(&|_| {}).unwrap();
    for at in 1..changes.len() - 1 {
        verify(&|changes| _ = (changes.indices.remove(at), changes.steps.remove(at))).unwrap_err();
        verify(&|changes| changes.steps[at] *= -1).unwrap_err();
        verify(&|changes| changes.steps[at] *= 2).unwrap_err();
        if changes.indices[at - 1] + 1 < changes.indices[at] {
            verify(&|changes| changes.indices[at] -= 1).unwrap_err();
            verify(&|changes| changes.indices[at..].iter_mut().for_each(|index| *index -= 1)).unwrap_err();
        }
    }
    rig.plan(6, 33).verify(0, &cut).unwrap_err();
    rig.plan(5, 34).verify(0, &cut).unwrap_err();
    (0..cut.len()).for_each(|len| _ = plan.verify(0, &cut[..len]).unwrap_err());
    plan.verify(0, &[&cut[..], &[0]].concat()).unwrap_err();
}

/// Many small tensors make a reader keep the keys within a box. Its arrays each hold only a part of a box.
#[test]
fn cuts_of_many_alike_boxes_are_verified_exactly() {
    const FROZEN_BYTES: usize = 100_000;
    let (mut random, mut codec, mut changes) = (Rng::with_seed(1), ListCodec::default(), Changes::default());
    for dtype in [DType::U8, DType::BF16, DType::F32, DType::F64] {
        // The boxes differ only in their rows' distance in the extent.
        for width in [30, 31] {
            let shards = |start, count| {
                (0..40).map(move |name| {
                    Shard::part(format!("t.{name}"), dtype, &[12, width], &[0, start], &[12, count])
                })
            };
            // With an unchanged tensor at the end, the changes are few enough to be cut as a list.
            let all = shards(0, width).chain([Shard::whole("z", DType::U8, &[FROZEN_BYTES as u64])]);
            let layout = common::seal(&[all.collect()], &[], MAX_EXTENT_BYTES).unwrap();
            let own = Vec::from_iter(shards(3, 9).chain(shards(12, 11)));
            let (plan, view) =
                (Plan::new(&layout, &Demand::of(&own).unwrap()), View::bind(&layout, &own).unwrap());
            let mut old = vec![0; layout.extent(0).len as usize];
            random.fill(&mut old);
            let mut new = old.clone();
            let len = old.len() - FROZEN_BYTES;
            (0..len / dtype.size() / 7).for_each(|_| new[random.usize(..len)] = random.u8(..));
            let (delta, mut cutter) =
                (changes::encode(&layout.lanes(0), &old, &new).unwrap(), Cutter::default());
            cutter.load(&Delta::parse(&delta).unwrap()).unwrap();
            for plan in
                [PatchPlan::in_arrays(&layout, &plan, &view).unwrap(), PatchPlan::in_mirror(&layout, &plan)]
            {
                let (stencil, mut cut) = (plan.stencil(0), Vec::new());
                let [before, after] = [&old, &new].map(|state| {
                    let mut packed = vec![0; stencil.bytes() as usize];
                    stencil.pack_window(state, 0, &mut packed);
                    stencil.sum(&packed)
                });
                cutter.cut(stencil, &mut cut).unwrap();
                assert_eq!(plan.verify(0, &cut), Ok(after - before));
                let mut value = &cut[..];
                codec.decode(&mut value, u32::MAX, &mut changes).unwrap();
                for at in 0..changes.len() {
                    let (mut steps, mut miscut) = (changes.steps.clone(), Vec::new());
                    steps[at] *= -1;
                    codec.encode(&changes.indices, &steps, &mut miscut);
                    plan.verify(0, &[&miscut, value].concat()).unwrap_err();
                }
            }
        }
    }
}

#[test]
fn only_an_unbroken_path_of_cuts_is_accepted() {
    let rig = Rig::new();
    let plan = rig.plan(5, 33);
    let [a, b, c] = [0, 1, 2].map(|state| rig.cut(&plan, state.into(), digest(state), digest(state + 1)));
    let verify = |cuts: &[&Vec<u8>]| plan.verify_between(0, cuts, digest(0), digest(3));
    let sum = |state| plan.stencil(0).sum(&rig.packed(&plan, state));
    assert_eq!(verify(&[&a, &b, &c]), Ok(sum(3) - sum(0)));
    let other_extents = rig.cut(&plan, 1, digest(11), digest(12));
    for cuts in [&[][..], &[&a, &b], &[&a, &c], &[&b, &c], &[&a, &b, &b, &c], &[&a, &other_extents, &c]] {
        assert!(verify(cuts).unwrap_err().message.contains("don't add up"));
    }
}

#[test]
fn overwritten_swapped_and_shifted_elements_change_the_sum() {
    let rig = Rig::new();
    let plan = rig.plan(5, 3);
    let (stencil, packed) = (plan.stencil(0), rig.packed(&plan, 0));
    let mut seen = std::collections::HashSet::from([stencil.sum(&packed)]);
    let mut check = |spoil: &dyn Fn(&mut [u8])| {
        let mut spoiled = packed.clone();
        spoil(&mut spoiled);
        assert!(spoiled == packed || seen.insert(stencil.sum(&spoiled)));
    };
    (0..packed.len() * 8).for_each(|bit| check(&|bytes| bytes[bit / 8] ^= 1 << (bit % 8)));
    // These are the bytes of an element, a row and a tensor.
    for len in [2, 6, 576] {
        for at in (0..packed.len() - 2 * len).step_by(len) {
            check(&|bytes| bytes[at..][..2 * len].rotate_left(len));
        }
        check(&|bytes| bytes.rotate_left(len));
    }
}

/// Sums modulo 2^64 with powers for keys miss this, since everything in it is a multiple of a power of two.
#[test]
fn swapping_large_constant_tensors_changes_the_sum() {
    let stencil = stencil([vec![(0, 8 << 20, vec![])], vec![], vec![]]);
    let [ones, zeros] = [1f32, 0.0].map(|value| value.to_le_bytes().repeat(1 << 20));
    assert_ne!(stencil.sum(&[&ones[..], &zeros].concat()), stencil.sum(&[zeros, ones].concat()));
}

#[test]
fn bad_stencils_are_refused_before_any_work() {
    let (rig, len) = (Rig::new(), EXTENT_BYTES as u32);
    let mut cutter = rig.cutter(0, Hash::default(), Hash::default());
    let mut cut = |by_width: [Vec<Piece>; 3]| {
        let (stencil, mut out) = (stencil(by_width), Vec::new());
        let result = cutter.cut(&stencil, &mut out);
        assert_eq!(result.is_err(), out.is_empty());
        result
    };
    cut([vec![], vec![(2, 4, vec![(9, 6)])], vec![]]).unwrap();
    for (pieces, flaw) in [
        (vec![], "must take 1 to"),
        (vec![(0, len, vec![]); 2], "must take 1 to"),
        (vec![(2, len, vec![])], "reaches past"),
        (vec![(0, 2, vec![(u32::MAX, u32::MAX); 9])], "reaches past"),
        (vec![(0, 2, vec![(u32::MAX, 0)])], "no box"),
        (vec![(0, 4, vec![(9, 2)])], "no box"),
        (vec![(0, 2, vec![(0, 2)])], "no box"),
        (vec![(0, 2, vec![(1, 2); 99])], "no box"),
        (vec![(0, 0, vec![])], "no box"),
        (vec![(1, 2, vec![])], "no box"),
        (vec![(0, 2, vec![(2, 3)])], "no box"),
    ] {
        assert!(cut([vec![], pieces.clone(), vec![]]).unwrap_err().message.contains(flaw), "{pieces:?}");
    }
    assert!(cut([vec![(0, 4, vec![])], vec![], vec![]]).unwrap_err().message.contains("other widths"));
    Cutter::default().cut(rig.plan(0, 1).stencil(0), &mut Vec::new()).unwrap_err();
}

#[test]
fn destinations_of_another_size_are_refused() {
    let (rig, shards) = (Rig::new(), columns(5, 3));
    let plan = Plan::new(&rig.layout, &Demand::of(&shards).unwrap());
    let in_arrays =
        PatchPlan::in_arrays(&rig.layout, &plan, &View::bind(&rig.layout, &shards).unwrap()).unwrap();
    let mut memory = vec![0; plan.bytes() as usize - 1];
    in_arrays.writers(&mut Destinations::contiguous(memory.chunks_mut(576))).unwrap_err();
    rig.plan(5, 3).writers(&mut Destinations::contiguous([&mut memory[..]])).unwrap_err();
    for other in [&shards[1..], &columns(5, 2), &columns(6, 3)] {
        assert!(PatchPlan::in_arrays(&rig.layout, &plan, &View::bind(&rig.layout, other).unwrap()).is_none());
    }
}
