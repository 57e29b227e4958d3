//! Stencils, cuts, sums and patches of random models, compared with a model that goes element by element.

mod common;

use std::{
    collections::BTreeSet,
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    thread,
};

use common::{in_tensor, indices, model::*};
use fastrand::Rng;
use proptest::prelude::{ProptestConfig, proptest};
use reshard_base::{Hash, decode, encode};
use reshard_plan::*;

/// A model's bytes after one step, in which one element in `one_in` changes. Without that, before the step.
#[derive(Clone, Copy)]
struct State {
    one_in: Option<u64>,
}

impl State {
    fn element(self, shard: &Shard, index: &[u64]) -> Vec<u8> {
        let hash = |salt: u8| {
            BuildHasherDefault::<DefaultHasher>::default().hash_one((stored_name(&shard.name), index, salt))
        };
        let bits = match self.one_in {
            Some(one_in) if hash(1) % one_in == 0 => {
                let (near, far) = (hash(0) ^ 1, hash(0) ^ (hash(2) % 1024));
                [near, hash(2), 0, u64::MAX, near, near, far, far][hash(3) as usize % 8]
            }
            _ => hash(0),
        };
        bits.to_le_bytes()[..shard.dtype.size()].to_vec()
    }

    fn fill(self, arrays: &[Array], shards: &[Shard]) -> Vec<Array> {
        let fill =
            |(array, shard): (&Array, _)| array.clone().filled_by(shard, |index| self.element(shard, index));
        arrays.iter().zip(shards).map(fill).collect()
    }

    fn snapshots(self, model: &Model, layout: &Layout) -> Vec<Vec<u8>> {
        let snapshot = |(shards, rank): (&Vec<Shard>, u32)| {
            let bytes = |shard: &Shard| {
                indices(&shard.size).flat_map(|at| self.element(shard, &in_tensor(shard, &at))).collect()
            };
            let arrays: Vec<Vec<u8>> = shards.iter().map(bytes).collect();
            common::snapshot(layout, rank, shards, &Sources::contiguous(arrays.iter().map(Vec::as_slice)))
        };
        model.ranks.iter().zip(0..).map(snapshot).collect()
    }
}

/// What a store gives for one piece.
struct Served {
    old: Vec<u8>,
    new: Vec<u8>,
    /// There is none if a delta would save too little.
    cut: Option<Vec<u8>>,
}

fn serve(layout: &Layout, plan: &Plan, states: &[Vec<Vec<u8>>; 2]) -> Vec<Served> {
    let (mut cutter, mut served) = (Cutter::default(), Vec::new());
    for extent in 0..layout.extent_count() {
        let Some(stencil) = plan.stencil(layout, extent) else { continue };
        let stencil: Stencil = decode(&encode(&stencil), "a stencil").unwrap();
        let info = layout.extent(extent);
        let [old, new] = states
            .each_ref()
            .map(|state| &state[info.rank as usize][info.offset as usize..][..info.len as usize]);
        let cut = changes::encode(&layout.lanes(extent), old, new).map(|delta| {
            let mut cut = Vec::new();
            cutter.load(&Delta::parse(&delta).unwrap()).unwrap();
            cutter.cut(&stencil, &mut cut).unwrap();
            cut
        });
        let [old, new] = [old, new].map(|bytes| {
            let mut packed = vec![0; stencil.check(info.len).unwrap() as usize];
            stencil.pack_window(&bytes[stencil.span()], stencil.span().start, &mut packed);
            packed
        });
        served.push(Served { old, new, cut });
    }
    assert!(served.iter().flat_map(|served| &served.old).eq(&common::stage(layout, plan, &states[0])));
    served
}

/// Each way to patch in one pass must give the old sum, and do just what `unpatch` undoes.
fn check_fused(plan: &PatchPlan, piece: usize, cut: &[u8], destinations: &mut Destinations<'_>) {
    let (old, sum, none) =
        (plan.read(piece, destinations), plan.sum(piece, destinations), Default::default());
    let (_, kept) = plan.verify_and_keep(piece, &[cut], none, none).unwrap();
    for list in [None, kept.as_ref()] {
        let (all, unchanged) = plan.sum_apart(piece, destinations, (cut, list));
        let writer = &mut plan.writers(destinations).unwrap()[piece];
        assert_eq!((all, writer.sum_and_patch((cut, list), Summing::All)), (sum, sum));
        writer.unpatch(cut);
        assert_eq!(writer.sum_and_patch((cut, list), Summing::Changed), sum - unchanged);
        writer.unpatch(cut);
        writer.patch_from((cut, list));
        writer.unpatch(cut);
        assert!(plan.read(piece, destinations) == old, "wrong fused patch");
    }
}

/// Takes the destinations from the old state to the new, on two threads.
fn advance(plan: &PatchPlan, served: &[Served], destinations: &mut Destinations<'_>) {
    assert_eq!(plan.extents().len(), served.len());
    for (piece, Served { old, new, cut }) in served.iter().enumerate() {
        let [old, new] = [old, new].map(|packed| plan.stencil(piece).sum(packed));
        assert_eq!(plan.sum(piece, destinations), old);
        assert!(cut.iter().all(|cut| plan.verify(piece, cut) == Ok(new - old)));
    }
    for (piece, Served { cut, .. }) in served.iter().enumerate() {
        cut.iter().for_each(|cut| check_fused(plan, piece, cut, destinations));
    }
    let mut work: Vec<_> = plan.writers(destinations).unwrap().into_iter().zip(served).collect();
    thread::scope(|scope| {
        for share in work.chunks_mut(served.len().div_ceil(2).max(1)) {
            scope.spawn(|| {
                for (writer, served) in share {
                    let Some(cut) = &served.cut else {
                        writer.write(&served.new);
                        continue;
                    };
                    let mut copy = Vec::new();
                    writer.with_copy(&mut copy, |copy| {
                        assert_eq!(copy.sum(), writer.sum());
                        copy.patch(cut);
                    });
                    assert!(copy == served.new, "wrong patch of a copy");
                    writer.unpatch(cut);
                    writer.patch(cut);
                    writer.patch(cut);
                }
            });
        }
    });
    for (piece, served) in served.iter().enumerate() {
        assert_eq!(plan.sum(piece, destinations), plan.stencil(piece).sum(&served.new));
    }
}

fn with_destinations(
    arrays: &mut [Array],
    view: &[Shard],
    is_plain: bool,
    work: impl FnOnce(&mut Destinations<'_>),
) {
    work(&mut match is_plain {
        true => Destinations::contiguous(arrays.iter_mut().map(|array| &mut array.buffer[..])),
        // SAFETY: the arrays were made for these shards, and outlive the destinations.
        false => unsafe { Destinations::strided(view, arrays.iter_mut().map(Array::raw).collect()).unwrap() },
    });
}

fn without_casts(layout: &Layout, shard: &Shard) -> Shard {
    Shard { dtype: layout.tensor(&shard.name).unwrap().dtype, store_as: None, ..shard.clone() }
}

/// Disjoint boxes, several of which may adjoin. Tensors of one shape are often cut alike.
fn disjoint_view(random: &mut Rng, model: &Model) -> Vec<Shard> {
    let (usual_seed, mut view) = (random.u64(..), Vec::new());
    for tensor in model.tensors.iter().filter(|tensor| stored_name(&tensor.name) == tensor.name) {
        let cutting = &mut Rng::with_seed(usual_seed ^ u64::from(random.u8(..4) == 0));
        let (cells, takes_all) = (random_cut(cutting, &tensor.size, 1), usual_seed % 3 == 0);
        let is_wanted = random.u8(..6) != 0;
        let cells = Vec::from_iter(cells.into_iter().filter(|_| is_wanted && (takes_all || cutting.bool())));
        for ((offset, size), _) in cells {
            view.push(or_folded(
                cutting,
                Shard::part(&tensor.name, tensor.dtype, &tensor.size, &offset, &size),
            ));
        }
    }
    random.shuffle(&mut view);
    view
}

fn is_one_to_one(layout: &Layout, view: &[Shard]) -> bool {
    let mut seen = BTreeSet::new();
    view.iter().all(|shard| {
        let is_cast = layout.tensor(&shard.name).unwrap().dtype != shard.dtype;
        indices(&shard.size)
            .all(|at| !is_cast && seen.insert((stored_name(&shard.name), in_tensor(shard, &at))))
    })
}

fn check_patching(seed: u64, side: u64, extent_bytes: &[usize]) {
    let random = &mut Rng::with_seed(seed);
    let mut model = Model::random(random, side);
    let layout = common::seal(&model.ranks, &model.aliases, *random.choice(extent_bytes).unwrap()).unwrap();
    model.ranks.iter_mut().flatten().for_each(|shard| *shard = without_casts(&layout, shard));
    let (old, new) =
        (State { one_in: None }, State { one_in: random.choice([1, 1, 2, 5, 8, 50, 200, 1000]) });
    let states = [old, new].map(|state| state.snapshots(&model, &layout));

    for (view, is_plain) in
        [(model.random_view(random), random.bool()), (disjoint_view(random, &model), random.bool())]
    {
        let plan = Plan::new(&layout, &Demand::of(&view).unwrap());
        let served = serve(&layout, &plan, &states);
        let [mut mirror, expected] = states.each_ref().map(|state| common::stage(&layout, &plan, state));
        advance(
            &PatchPlan::in_mirror(&layout, &plan),
            &served,
            &mut Destinations::contiguous([&mut mirror[..]]),
        );
        assert!(mirror == expected, "wrong bytes in the mirror");

        let in_arrays = PatchPlan::in_arrays(&layout, &plan, &View::bind(&layout, &view).unwrap());
        assert_eq!(in_arrays.is_some(), is_one_to_one(&layout, &view));
        let Some(in_arrays) = in_arrays else { continue };
        let blank: Vec<_> = view.iter().map(|shard| Array::new(random, shard, is_plain)).collect();
        let (mut patched, mut written) = (old.fill(&blank, &view), blank.clone());
        with_destinations(&mut patched, &view, is_plain, |destinations| {
            advance(&in_arrays, &served, destinations)
        });
        with_destinations(&mut written, &view, is_plain, |destinations| {
            let writers = in_arrays.writers(destinations).unwrap();
            writers.into_iter().zip(&served).for_each(|(mut writer, served)| writer.write(&served.new));
        });
        for (number, expected) in new.fill(&blank, &view).iter().enumerate() {
            assert!(patched[number].buffer == expected.buffer, "wrong patch of {:?}", view[number]);
            assert!(written[number].buffer == expected.buffer, "wrong write of {:?}", view[number]);
        }
    }
}

/// Weaves some random views, and gives how many of their pieces were woven.
fn check_weaving(seed: u64, side: u64, extent_bytes: &[usize]) -> usize {
    let random = &mut Rng::with_seed(seed);
    let mut model = Model::random(random, side);
    let layout = common::seal(&model.ranks, &model.aliases, *random.choice(extent_bytes).unwrap()).unwrap();
    model.ranks.iter_mut().flatten().for_each(|shard| *shard = without_casts(&layout, shard));
    let states =
        [None, random.choice([2, 5, 8, 50])].map(|one_in| State { one_in }.snapshots(&model, &layout));
    let view = |_| if random.bool() { model.random_view(random) } else { disjoint_view(random, &model) };
    let plans =
        Vec::from_iter((0..2 + seed % 3).map(view).map(|it| Plan::new(&layout, &Demand::of(&it).unwrap())));
    let mut mirrors = Vec::from_iter(plans.iter().map(|plan| common::stage(&layout, plan, &states[0])));
    let (mut woven, [from, to]) = (0, [b"old", b"new"].map(|it| Hash::of(it)));
    for extent in 0..layout.extent_count() {
        let info = layout.extent(extent);
        let [old, new] =
            states.each_ref().map(|it| &it[info.rank as usize][info.offset as usize..][..info.len as usize]);
        let pack = |stencil: &Stencil, bytes: &[u8]| {
            let mut packed = vec![0; stencil.check(info.len).unwrap() as usize];
            stencil.pack_window(bytes, 0, &mut packed);
            packed
        };
        // Each byte of the extent is named by its offset.
        let offsets = |stencil: &Stencil| {
            let digit = |at: u32| {
                pack(stencil, &Vec::from_iter((0..info.len).map(|offset| (offset >> (8 * at)) as u8)))
            };
            let digits = [0, 1, 2].map(digit);
            Vec::from_iter((0..digits[0].len()).map(|at| digits.each_ref().map(|it| it[at])))
        };
        let views =
            Vec::from_iter((0..plans.len()).filter(|view| plans[*view].stencil(&layout, extent).is_some()));
        let taken = Vec::from_iter(
            views.iter().flat_map(|it| offsets(&plans[*it].stencil(&layout, extent).unwrap())),
        );
        let union = BTreeSet::from_iter(taken.iter().copied());
        let weave = Weave::of(&layout, &Vec::from_iter(views.iter().map(|view| &plans[*view])), extent);
        assert_eq!(weave.is_some(), union.len() < taken.len(), "only views that overlap are woven");
        let Some(Weave { strands, looms }) = weave else { continue };
        let mut stranded = Vec::from_iter(strands.iter().flat_map(offsets));
        stranded.sort_unstable();
        assert!(stranded.iter().eq(&union), "each wanted byte is in one strand");

        let delta = changes::encode(&layout.lanes(extent), old, new);
        let (mut cutter, mut all) = (Cutter::default(), Vec::new());
        let cuts = delta.map(|delta| {
            cutter.load_between(&Delta::parse(&delta).unwrap(), from, to).unwrap();
            cutter.cut_all(&Vec::from_iter(&strands), &mut all).unwrap()
        });
        for (view, loom) in views.into_iter().zip(looms) {
            let plan = PatchPlan::in_mirror(&layout, &plans[view]);
            let piece = plan.extents().binary_search(&extent).unwrap();
            let (stencil, wholes) =
                (plan.stencil(piece), Vec::from_iter(loom.strands().map(|it| pack(&strands[it], new))));
            let [old, new] = [old, new].map(|bytes| pack(stencil, bytes));
            assert!(loom.piece(&Vec::from_iter(wholes.iter().map(Vec::as_slice))).as_ref() == Some(&new));
            let Some(cuts) = &cuts else { continue };
            let cut = loom.cut(&Vec::from_iter(loom.strands().map(|strand| &all[cuts[strand].clone()])));
            assert_eq!(
                plan.verify_between(piece, [&cut], from, to),
                Ok(stencil.sum(&new) - stencil.sum(&old))
            );
            assert!(plan.verify_between(piece, [&cut], to, to).is_err(), "it leads from another state");
            let (mut damaged, bit) = (cut.clone(), random.usize(..8 * cut.len()));
            damaged[bit / 8] ^= 1 << (bit % 8);
            // A bit of padding may flip without harm.
            let cut = if plan.verify_between(piece, [&damaged], from, to).is_ok() { damaged } else { cut };
            let mirror = &mut Destinations::contiguous([&mut mirrors[view][..]]);
            plan.writers(mirror).unwrap()[piece].patch(&cut);
            assert!(plan.read(piece, mirror) == new, "wrong patch of extent {extent}");
            woven += 1;
        }
    }
    woven
}

#[test]
fn views_that_overlap_get_each_change_once() {
    let weave = |(seed, side, extent_bytes): (u64, u64, &[usize])| {
        println!("seed {seed}");
        check_weaving(seed, side, extent_bytes)
    };
    let small = (0..150).map(|seed| (seed, 14, &[200, 1024, MAX_EXTENT_BYTES][..]));
    assert!(small.map(weave).sum::<usize>() > 100);
    assert!((0..4).map(|seed| (seed, 100, &[200_000, MAX_EXTENT_BYTES][..])).map(weave).sum::<usize>() > 4);
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, max_shrink_iters: 0, ..Default::default() })]

    #[test]
    fn patched_readers_have_what_writers_gave(seed: u64) {
        check_patching(seed, 14, &[24, 64, 200, 1024, MAX_EXTENT_BYTES, MAX_EXTENT_BYTES]);
    }
}

/// Large enough for the kernels' tiles and vectors.
#[test]
fn patched_readers_have_what_writers_gave_in_larger_models() {
    for seed in 0..8 {
        println!("seed {seed}");
        check_patching(seed, 160, &[200_000, MAX_EXTENT_BYTES]);
    }
}
