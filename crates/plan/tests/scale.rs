//! Sizes and counts for models that are large, or whose rows are.

mod common;

use reshard_plan::{DType::*, *};

fn numbered(count: usize, shape: &[u64], offset: &[u64], size: &[u64]) -> Vec<Shard> {
    (0..count).map(|index| Shard::part(format!("t.{index}"), BF16, shape, offset, size)).collect()
}

#[test]
fn a_140_gb_model_has_small_metadata() {
    let shape = [8192, 4272];
    let declare =
        |rank: u64| Declaration::new(&numbered(2000, &shape, &[rank * 32, 0], &[32, 4272]), &[], 256);
    let declarations: Vec<_> = (0..256).map(|rank| declare(rank).unwrap()).collect();
    assert!(declarations.iter().all(|declaration| declaration.encoded_len() < 500));
    let layout = Layout::seal(&declarations).unwrap();
    assert!(layout.encode().len() < 500);
    assert_eq!((layout.bytes(), layout.extent_count()), (2000 * 8192 * 4272 * 2, 256 * 17));
    assert!(layout.tensors().map(|info| info.name).eq(numbered(2000, &[], &[], &[]).iter().map(|t| &t.name)));

    let column = |rank: u64| Demand::of(&numbered(2000, &shape, &[0, rank * 534], &[8192, 534])).unwrap();
    let columns: Vec<_> = (0..8).map(column).collect();
    let whole = Demand::union(&columns);
    assert_eq!(whole, Demand::of(&numbered(2000, &shape, &[0, 0], &shape)).unwrap());
    assert_eq!(whole, Demand::of_host(&columns));
    let plan = Plan::new(&layout, &whole);
    assert!((0..plan.parcel_count()).all(|index| plan.gather(index).as_range().is_some()));
    let plan = Plan::new(&layout, &columns[3]);
    assert_eq!((plan.bytes() * 8, plan.intersections()), (layout.bytes(), 512_000));
    for index in 0..plan.parcel_count() {
        let (parcel, gather) = (plan.parcel(index), plan.gather(index));
        assert_eq!(gather.check(layout.extent(parcel.extent).len), Ok(parcel.len));
        assert!(reshard_base::encode(&gather).len() < 100);
    }
}

#[test]
fn narrow_columns_are_staged_reader_by_reader() {
    let shape = [4, 256];
    let layout = common::seal(&[vec![Shard::whole("w", U8, &shape)]], &[], MAX_EXTENT_BYTES).unwrap();
    let column = |rank: u64| Demand::of(&[Shard::part("w", U8, &shape, &[0, rank * 32], &[4, 32])]).unwrap();
    let columns: Vec<_> = (0..8).map(column).collect();
    let (demand, whole) = (Demand::of_host(&columns), Demand::union(&columns));
    assert!(demand.covers(&whole) && whole.covers(&demand));
    let column_of_each_byte: Vec<u8> = (0..4 * 256).map(|at| (at % 256 / 32) as u8).collect();
    let staged = common::stage(&layout, &Plan::new(&layout, &demand), &[column_of_each_byte]);
    assert!(staged.len() == 4 * 256 && staged.is_sorted());
}

#[test]
fn the_far_corner_of_a_huge_tensor_is_found() {
    let shape = [3, 1 << 33];
    let layout = common::seal(&[vec![Shard::whole("w", F32, &shape)]], &[], MAX_EXTENT_BYTES).unwrap();
    let view = [Shard::part("w", F32, &shape, &[1, (1 << 33) - 2], &[2, 2])];
    let plan = Plan::new(&layout, &Demand::of(&view).unwrap());
    let start = |index| {
        layout.extent(plan.parcel(index).extent).offset + plan.gather(index).as_range().unwrap().start as u64
    };
    assert_eq!((plan.parcel_count(), start(0), start(1)), (2, (2 << 35) - 8, (3 << 35) - 8));
    let (staged, mut out) = (std::array::from_fn::<u8, 16, _>(|at| at as u8), [0; 16]);
    let apply = ApplyPlan::new(&layout, &plan, &View::bind(&layout, &view).unwrap()).unwrap();
    apply.run(&staged, &mut Destinations::contiguous([&mut out[..]])).unwrap();
    assert_eq!(out, staged);
}

#[test]
fn rows_may_be_wider_than_an_extent() {
    let width = MAX_EXTENT_BYTES + 12_345;
    let (mut data, shape) = (vec![0; 2 * width], [2, width as u64]);
    fastrand::Rng::with_seed(1).fill(&mut data);
    let view = [Shard::part("w", U8, &shape, &[0, 5], &[2, width as u64 - 7])];
    let out = common::round_trip(&[Shard::whole("w", U8, &shape)], &[&data], &view).unwrap();
    assert!(out[0] == [&data[5..width - 2], &data[width + 5..2 * width - 2]].concat());
}

/// Covers each width that has a loop of its own, in copies large enough to bypass the cache.
#[test]
fn columns_of_every_width_are_copied() {
    let (count, rows, width) = (70, 260, 1100);
    let mut data = vec![0; count * rows * width];
    fastrand::Rng::with_seed(1).fill(&mut data);
    let shape = [rows as u64, width as u64];
    let part = |index: usize, offset: [usize; 2], size: [usize; 2]| {
        Shard::part(
            format!("t.{index}"),
            U8,
            &shape,
            &offset.map(|at| at as u64),
            &size.map(|len| len as u64),
        )
    };
    let ranks: Vec<Vec<_>> =
        (0..rows).map(|row| (0..count).map(|t| part(t, [row, 0], [1, width])).collect()).collect();
    let layout = common::seal(&ranks, &[], MAX_EXTENT_BYTES).unwrap();
    let snapshot = |row: usize| {
        let sources = Sources::contiguous(data.chunks(width).skip(row).step_by(rows));
        common::snapshot(&layout, row as u32, &ranks[row], &sources)
    };
    let plan = Plan::new(&layout, &Demand::of(&ranks.concat()).unwrap());
    let staged = common::stage(&layout, &plan, &(0..rows).map(snapshot).collect::<Vec<_>>());
    for len in [1, 2, 3, 4, 7, 8, 9, 16, 31, 32, 33, 64, 100, 128, 255, 256, 257, 512, 1068] {
        let view: Vec<_> = (0..count).map(|index| part(index, [0, 5], [rows, len])).collect();
        let apply = ApplyPlan::new(&layout, &plan, &View::bind(&layout, &view).unwrap()).unwrap();
        for skew in [0, 1] {
            let mut out = vec![0; count * rows * len + skew];
            apply.run(&staged, &mut Destinations::contiguous(out[skew..].chunks_mut(rows * len))).unwrap();
            assert!(
                out[skew..].chunks(len).eq(data.chunks(width).map(|row| &row[5..][..len])),
                "width {len}"
            );
        }
    }
}

#[test]
fn replicas_are_shared_out_evenly() {
    let shards: Vec<_> =
        (0..64).map(|index| Shard::whole(format!("t.{index}"), U8, &[100 + index % 2])).collect();
    let layout = common::seal(&vec![shards.clone(); 8], &[], MAX_EXTENT_BYTES).unwrap();
    assert!((0..8).all(|rank| SnapshotPlan::new(&layout, rank, &shards).unwrap().bytes() == 804));
}

#[test]
fn a_union_that_is_too_intricate_grows_to_its_bounding_box() {
    let shape = [1200, 1200];
    let row = |at: u64| Shard::part("w", U8, &shape, &[2 * at, 0], &[1, 1200]);
    let column = |at: u64| Shard::part("w", U8, &shape, &[0, 2 * at], &[1200, 1]);
    let [rows, columns] = [(0..600).map(row).collect::<Vec<_>>(), (0..600).map(column).collect()];
    let [rows, columns] = [rows, columns].map(|shards| Demand::of(&shards).unwrap());
    let union = Demand::union([&rows, &columns]);
    assert_eq!(union, Demand::of(&[Shard::whole("w", U8, &shape)]).unwrap());
    assert!(union.covers(&rows) && union.covers(&columns) && !rows.covers(&columns));
}

#[test]
fn a_tensor_may_come_in_very_many_boxes() {
    let (count, shape) = (50_000, [50_000, 3]);
    let mut data = vec![0; 3 * count];
    fastrand::Rng::with_seed(1).fill(&mut data);
    // Each row is cut at another place than the one before, so the cells form no grid.
    let halves = |row: u64| {
        [(0, 1 + row % 2), (1 + row % 2, 2 - row % 2)]
            .map(|(start, len)| Shard::part("w", U8, &shape, &[row, start], &[1, len]))
    };
    let shards: Vec<_> = (0..count as u64).flat_map(halves).collect();
    let mut rest = &data[..];
    let arrays: Vec<_> =
        shards.iter().map(|shard| rest.split_off(..shard.bytes() as usize).unwrap()).collect();
    let view: Vec<_> =
        (0..count as u64).step_by(2).map(|row| Shard::part("w", U8, &shape, &[row, 0], &[1, 3])).collect();
    assert!(common::round_trip(&shards, &arrays, &view).unwrap().iter().eq(data.chunks(3).step_by(2)));
}

#[test]
fn a_view_that_gets_several_threads_is_copied_whole() {
    let (rows, row_bytes) = (4099, 65_537);
    let mut array = vec![0; rows * row_bytes];
    fastrand::Rng::with_seed(1).fill(&mut array);
    let shards = [Shard::whole("w", U8, &[rows as u64, row_bytes as u64])];
    assert!(common::round_trip(&shards, &[&array], &shards).unwrap()[0] == array);
}
