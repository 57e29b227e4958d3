//! Random models, cuts and views, compared with a model that goes element by element.

mod common;

use std::collections::BTreeSet;

use common::{in_tensor, indices, model::*};
use fastrand::Rng;
use proptest::prelude::{ProptestConfig, proptest};
use reshard_base::{decode, encode};
use reshard_plan::*;

fn publish(random: &mut Rng, model: &Model, layout: &Layout) -> Vec<Vec<u8>> {
    let (mut snapshots, mut sums) = (Vec::new(), Vec::new());
    for (shards, rank) in model.ranks.iter().zip(0..) {
        let is_plain = random.bool();
        let mut arrays: Vec<_> =
            shards.iter().map(|shard| Array::new(random, shard, is_plain).filled(shard)).collect();
        let sources = match is_plain {
            true => Sources::contiguous(arrays.iter().map(|array| &array.buffer[..])),
            // SAFETY: the arrays were made for these shards, and outlive the sources.
            false => unsafe { Sources::strided(arrays.iter_mut().map(Array::raw).collect()) },
        };
        let snapshot = common::snapshot(layout, rank, shards, &sources);
        sums.push(
            SnapshotPlan::new(layout, rank, shards)
                .unwrap()
                .replica_sums(&sources, &snapshot.chunks(7).collect::<Vec<_>>())
                .unwrap(),
        );
        snapshots.push(snapshot);
    }
    assert!(reshard_plan::ReplicaSums::agree(sums.iter().map(|sums| sums.balance)));
    layout.check_replicas(&sums.into_iter().map(|sums| sums.boxes).collect::<Vec<_>>()).unwrap();
    snapshots
}

fn read(random: &mut Rng, layout: &Layout, plan: &Plan, staged: &[u8], view: &[Shard]) {
    let is_plain = random.bool();
    let mut arrays: Vec<_> = view.iter().map(|shard| Array::new(random, shard, is_plain)).collect();
    let expected: Vec<_> =
        arrays.iter().zip(view).map(|(array, shard)| array.clone().filled(shard)).collect();
    let mut destinations = match is_plain {
        true => Destinations::contiguous(arrays.iter_mut().map(|array| &mut array.buffer[..])),
        // SAFETY: the arrays were made for these shards, and outlive the destinations.
        false => unsafe { Destinations::strided(view, arrays.iter_mut().map(Array::raw).collect()).unwrap() },
    };
    let apply = ApplyPlan::new(layout, plan, &View::bind(layout, view).unwrap()).unwrap();
    apply.run_on(random.usize(1..=4), staged, &mut destinations).unwrap();
    for ((array, expected), shard) in arrays.iter().zip(expected).zip(view) {
        assert!(array.buffer == expected.buffer, "wrong bytes for {shard:?}, strides {:?}", array.strides);
    }
}

fn elements(view: &[Shard]) -> BTreeSet<(&str, Vec<u64>)> {
    view.iter()
        .flat_map(|shard| indices(&shard.size).map(|at| (&shard.name[..], in_tensor(shard, &at))))
        .collect()
}

/// Sorted parcels give all of their bytes back, and give each view its own from only the ranges that it reads.
fn check_sorting(layout: &Layout, (plan, staged): (&Plan, &[u8]), seams: &Seams, views: &[Demand]) {
    let spoil = |bytes: &[u8]| Vec::from_iter(bytes.iter().map(|byte| !byte));
    let own_plans = Vec::from_iter(views.iter().map(|view| Plan::new(layout, view)));
    for own in own_plans.iter().chain([plan]) {
        let mut unsorted = spoil(staged);
        for index in 0..plan.parcel_count() {
            let (parcel, mut sorting) = (plan.parcel(index), Sorting::new(plan, seams, index));
            let place = parcel.offset as usize..parcel.offset as usize + parcel.len as usize;
            let mut sorted = vec![0; place.len()];
            sorting.sort(&staged[place.clone()], &mut sorted);
            assert!(!sorting.is_in_order() || sorted == staged[place.clone()]);
            sorting.narrow_to(own);
            let mut read = spoil(&sorted);
            sorting.ranges().for_each(|range| read[range.clone()].copy_from_slice(&sorted[range]));
            sorting.unsort(&read, &mut unsorted[place]);
        }
        let [found, expected] = [&unsorted[..], staged].map(|bytes| {
            let mut repacked = vec![0; own.bytes() as usize];
            own.repack(layout, plan, bytes, &mut repacked).map(|()| repacked).unwrap()
        });
        assert!(found == expected, "wrong bytes from sorted parcels");
    }
}

fn check_whole_path(seed: u64, side: u64, extent_bytes: &[usize]) {
    let random = &mut Rng::with_seed(seed);
    let model = Model::random(random, side);
    let layout = common::seal(&model.ranks, &model.aliases, *random.choice(extent_bytes).unwrap()).unwrap();
    let stored = model.tensors.iter().filter(|tensor| stored_name(&tensor.name) == tensor.name);
    assert_eq!(layout.bytes(), stored.map(Shard::bytes).sum::<u64>());
    assert_eq!(layout.tensor_count(), model.tensors.len());
    let snapshots = publish(random, &model, &layout);

    let views: Vec<_> = (0..random.usize(1..4)).map(|_| model.random_view(random)).collect();
    let demands: Vec<_> = views.iter().map(|view| Demand::of(view).unwrap()).collect();
    let demand: Demand = decode(&encode(&Demand::union(&demands)), "a demand").unwrap();
    let all = views.concat();
    assert_eq!(demand.hash(), Demand::of(&all).unwrap().hash());

    let needed: BTreeSet<_> = elements(&all).into_iter().map(|(name, at)| (stored_name(name), at)).collect();
    let needed_bytes = needed.iter().map(|(name, _)| layout.tensor(name).unwrap().dtype.size() as u64);
    let (needed_bytes, of_host) = (needed_bytes.sum::<u64>(), Demand::of_host(&demands));
    assert_eq!(of_host, decode(&encode(&of_host), "a demand").unwrap());
    assert_eq!(of_host, Demand::of_host(demands.iter().rev()));
    for demand in [demand, of_host] {
        let plan = Plan::new(&layout, &demand);
        assert_eq!(plan.bytes(), needed_bytes);
        let staged = common::stage(&layout, &plan, &snapshots);
        views.iter().for_each(|view| read(random, &layout, &plan, &staged, view));
        // The first view has opened too late to be sorted by.
        check_sorting(&layout, (&plan, &staged), &Seams::of(&layout, &demands[1..]), &demands);
        for demand in &demands {
            let own = Plan::new(&layout, demand);
            let (mut repacked, expected) = (vec![0; staged.len()], common::stage(&layout, &own, &snapshots));
            own.repack(&layout, &plan, &staged, &mut repacked).unwrap();
            assert!(repacked[..expected.len()] == expected, "wrong bytes in another order");
            repacked.fill(0);
            for parcel in (0..plan.parcel_count()).map(|index| plan.parcel(index)) {
                let window = parcel.offset..parcel.offset + u64::from(parcel.len);
                let bytes = &staged[window.start as usize..window.end as usize];
                own.repack_window(&layout, &plan, (window, bytes), (0..own.bytes(), &mut repacked)).unwrap();
            }
            assert!(repacked[..expected.len()] == expected, "wrong bytes from windows");
            assert_eq!(
                plan.repack(&layout, &own, &expected, &mut repacked).is_ok(),
                own.bytes() == plan.bytes()
            );
        }
    }
}

/// The same tensors, each whole on one of a few ranks.
fn recut(random: &mut Rng, model: &Model) -> Model {
    let mut ranks = vec![Vec::new(); random.usize(1..4)];
    for tensor in model.tensors.iter().filter(|tensor| stored_name(&tensor.name) == tensor.name) {
        random.choice(&mut ranks).unwrap().push(tensor.clone());
    }
    Model { tensors: model.tensors.clone(), aliases: model.aliases.clone(), ranks }
}

fn check_translation(seed: u64) {
    let random = &mut Rng::with_seed(seed);
    let model = Model::random(random, 12);
    let demand = Demand::of(&model.random_view(random)).unwrap();
    let sides = [recut(random, &model), model].map(|model| {
        let layout = common::seal(&model.ranks, &model.aliases, 8 << random.u8(..10)).unwrap();
        (publish(random, &model, &layout), Plan::new(&layout, &demand), std::sync::Arc::new(layout))
    });
    for [(old_bytes, old_plan, old), (new_bytes, new_plan, new)] in
        [[0, 1], [1, 0]].map(|it| it.map(|at| &sides[at]))
    {
        let translation = Translation::new(old.clone(), new.clone());
        for index in 0..new.extent_count() {
            let (ExtentInfo { rank, offset, len }, excerpt) = (new.extent(index), translation.extent(index));
            let (plan, mut bytes) = (translation.plan(&excerpt).unwrap(), vec![7; len as usize]);
            translation.fill(&excerpt, (&plan, &common::stage(old, &plan, old_bytes)), &mut bytes).unwrap();
            assert!(bytes == new_bytes[rank as usize][offset as usize..][..len as usize], "extent {index}");
            if let Some(stencil) = new_plan.stencil(new, index) {
                let mut piece = vec![0; stencil.bytes() as usize];
                stencil.pack_window(&bytes, 0, &mut piece);
                assert_eq!(stencil.sum_in(&bytes), stencil.sum(&piece));
            }
        }
        let mut mirror = vec![7; new_plan.bytes() as usize];
        translation
            .repack((old_plan, &common::stage(old, old_plan, old_bytes)), new_plan, &mut mirror)
            .unwrap();
        assert!(mirror == common::stage(new, new_plan, new_bytes), "wrong bytes in the new order");
    }
}

#[test]
fn a_version_is_translated_to_any_other_layout() {
    (0..200).for_each(check_translation);
}

fn random_boxes(random: &mut Rng, shape: &[u64]) -> Vec<Shard> {
    let shard = |_| {
        let (offset, size) = random_box(random, shape);
        Shard::part(["a", "b"][random.usize(..2)], DType::U8, shape, &offset, &size)
    };
    (0..6).map(shard).collect()
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, max_shrink_iters: 0, ..Default::default() })]

    #[test]
    fn readers_get_what_writers_gave(seed: u64) {
        check_whole_path(seed, 14, &[8, 24, 64, 200, 1024, MAX_EXTENT_BYTES]);
    }

    #[test]
    fn demands_behave_as_sets_of_elements(seed: u64) {
        let random = &mut Rng::with_seed(seed);
        let shape: Vec<_> = (0..random.usize(..4)).map(|_| random.u64(1..5)).collect();
        let (ours, theirs) = (random_boxes(random, &shape), random_boxes(random, &shape));
        let demand = Demand::of(&ours).unwrap();
        let single = |(name, at): &(&str, Vec<u64>)| Shard::part(*name, DType::U8, &shape, at, &vec![1; at.len()]);
        assert_eq!(demand, Demand::of(&elements(&ours).iter().map(single).collect::<Vec<_>>()).unwrap());
        let whole = ["a", "b"].map(|name| Shard::whole(name, DType::U8, &shape)).to_vec();
        let layout = common::seal(&[whole], &[], MAX_EXTENT_BYTES).unwrap();
        for theirs in [&theirs[..1], &theirs] {
            let (other, covered) = (Demand::of(theirs).unwrap(), elements(&ours).is_superset(&elements(theirs)));
            assert_eq!(demand.covers(&other), covered);
            assert_eq!(demand == other, elements(&ours) == elements(theirs));
            let view = View::bind(&layout, theirs).unwrap();
            assert_eq!(ApplyPlan::new(&layout, &Plan::new(&layout, &demand), &view).is_ok(), covered);
        }
    }

    #[test]
    fn only_exact_tilings_are_sealed(seed: u64) {
        let random = &mut Rng::with_seed(seed);
        let shape: Vec<_> = (0..random.usize(1..4)).map(|_| random.u64(1..7)).collect();
        let mut cells: Vec<_> = random_cut(random, &shape, 1).into_iter().map(|(cell, _)| cell).collect();
        let changed = random.usize(..cells.len());
        cells[changed] = random_box(random, &shape);
        let shard = |(offset, size): &Cell| Shard::part("a", DType::U8, &shape, offset, size);
        let distinct: Vec<_> = cells.iter().collect::<BTreeSet<_>>().into_iter().map(shard).collect();
        let total = shape.iter().product::<u64>();
        let tiles = elements(&distinct).len() as u64 == total && distinct.iter().map(Shard::bytes).sum::<u64>() == total;
        let ranks: Vec<_> = cells.iter().map(|cell| vec![shard(cell)]).collect();
        assert_eq!(common::seal(&ranks, &[], MAX_EXTENT_BYTES).is_ok(), tiles);
    }

    #[test]
    fn exactly_the_overlapping_destinations_are_refused(seed: u64) {
        let random = &mut Rng::with_seed(seed);
        let mut memory = vec![0u8; 4096];
        let (mut shards, mut arrays, mut touched) = (Vec::new(), Vec::new(), Vec::new());
        for _ in 0..random.usize(1..4) {
            let size: Vec<_> = (0..random.usize(..4)).map(|_| random.u64(..4)).collect();
            let strides: Vec<_> = size.iter().map(|_| random.isize(-30..30)).collect();
            let (dtype, start) = ([DType::U8, DType::F16, DType::F32][random.usize(..3)], random.isize(2000..2040));
            for index in indices(&size) {
                let at = start + index.iter().zip(&strides).map(|(&at, by)| at as isize * by).sum::<isize>();
                touched.extend(at..at + dtype.size() as isize);
            }
            shards.push(Shard::whole("a", dtype, &size));
            arrays.push(RawArray { data: memory.as_mut_ptr().wrapping_offset(start), strides });
        }
        // SAFETY: every element lies in `memory`, and nothing is copied.
        let accepted = unsafe { Destinations::strided(&shards, arrays) }.is_ok();
        assert_eq!(accepted, touched.iter().collect::<BTreeSet<_>>().len() == touched.len());
    }
}

/// Large enough for several parcels in an extent, and for the kernel's tiles.
#[test]
fn readers_get_what_writers_gave_in_larger_models() {
    for seed in 0..8 {
        println!("seed {seed}");
        check_whole_path(seed, 220, &[200_000, MAX_EXTENT_BYTES]);
    }
}
