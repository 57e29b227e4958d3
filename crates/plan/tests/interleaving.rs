//! Destinations that are many views of one buffer.

use fastrand::Rng;
use reshard_plan::{DType::U8, Destinations, RawArray, Shard};

/// A view's first byte, and the count and stride of each axis.
type View = (usize, Vec<(u64, isize)>);

fn refusal(views: &[View], buffer_bytes: usize) -> Option<String> {
    let mut buffer = vec![0u8; buffer_bytes];
    let base = buffer.as_mut_ptr();
    let describe = |(start, axes): &View| {
        let (size, strides): (Vec<_>, _) = axes.iter().copied().unzip();
        (Shard::whole("a", U8, &size), RawArray { data: base.wrapping_add(*start), strides })
    };
    let (shards, arrays): (Vec<_>, _) = views.iter().map(describe).unzip();
    // SAFETY: every element lies in the buffer, and nothing is copied.
    unsafe { Destinations::strided(&shards, arrays) }.err().map(|error| error.message)
}

#[test]
fn any_number_of_columns_is_accepted_until_one_comes_twice() {
    const COUNT: usize = 100_000;
    let row = COUNT as isize;
    let columns = |at| (at, vec![(4, row)]);
    let last_axis = |at| (at, vec![(2, 2 * row), (2, row)]);
    let two_bands = |at| (at / 2 + at % 2 * 2 * COUNT, vec![(2, row)]);
    let every_other = |at| (at / 2 * 4 + at % 2, vec![(2, 2 * row), (2, 2)]);
    let cuts: [&dyn Fn(usize) -> View; 4] = [&columns, &last_axis, &two_bands, &every_other];
    for cut in cuts {
        let mut views: Vec<View> = (0..COUNT).map(cut).collect();
        assert_eq!(refusal(&views, 4 * COUNT), None);
        views.push(cut(COUNT / 3));
        assert!(refusal(&views, 4 * COUNT).unwrap().contains("tensor \"a\" overlap"));
    }
}

#[test]
fn boxes_of_one_buffer_are_refused_exactly_if_they_share_a_byte() {
    const SIDE: usize = 6;
    for seed in 0..20_000 {
        let random = &mut Rng::with_seed(seed);
        let mut uses = [0; 2 * SIDE * SIDE * SIDE];
        let mut view = |_| {
            let start = random.usize(..SIDE * SIDE * SIDE);
            let axes = [SIDE * SIDE, SIDE, 1].map(|stride| (random.usize(1..4), stride * random.usize(1..3)));
            let mut bytes = vec![start];
            for (count, stride) in axes {
                bytes = bytes.iter().flat_map(|at| (0..count).map(move |step| at + step * stride)).collect();
            }
            bytes.into_iter().for_each(|at| uses[at] += 1);
            (start, axes.map(|(count, stride)| (count as u64, stride as isize)).to_vec())
        };
        let views: Vec<View> = (0..2 + seed % 6).map(&mut view).collect();
        let share_a_byte = uses.iter().any(|&count| count > 1);
        assert_eq!(refusal(&views, uses.len()).is_some(), share_a_byte, "seed {seed}");
    }
}
