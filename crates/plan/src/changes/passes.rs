//! The passes over a section's lanes, a group at a time: finding changes, taking their digits, and adding them.

use super::{
    SECTION_BYTES,
    layer::{Layer, MAX_LAYERS, digit, narrow_digit},
};
use crate::kernel::{
    prefetch,
    vectors::{GROUP, Group, Vectors, array, array_mut},
};

/// Calls a function that is generic over the width of lanes.
macro_rules! with_width {
    ($width:expr, $($function:ident)::+($($argument:expr),*)) => {
        match $width {
            1 => $($function)::+::<1>($($argument),*),
            2 => $($function)::+::<2>($($argument),*),
            _ => $($function)::+::<4>($($argument),*),
        }
    };
}
pub(crate) use with_width;

/// Evaluates `$body` with a name for the unsigned integer of a width. Vectors hold more of those than of wider ones.
macro_rules! with_integer {
    ($width:expr, |$name:ident| $body:expr) => {
        match $width {
            1 => with_integer!(@as $name, u8, $body),
            2 => with_integer!(@as $name, u16, $body),
            _ => with_integer!(@as $name, u32, $body),
        }
    };
    (@as $name:ident, $integer:ty, $body:expr) => {{
        type $name = $integer;
        $body
    }};
}

const LINE_BYTES: usize = 64;

type LaneGroup<const WIDTH: usize> = [[u8; WIDTH]; GROUP];

#[inline(always)]
pub(crate) fn value<const WIDTH: usize>(lane: [u8; WIDTH]) -> i64 {
    let mut word = [0; 8];
    *array_mut(&mut word) = lane;
    i64::from_le_bytes(word)
}

/// The lane plus a digit times `factor`, with wrap-around.
#[inline(always)]
pub(crate) fn add_digit<const WIDTH: usize>(lane: [u8; WIDTH], digit: u8, factor: u32) -> [u8; WIDTH] {
    with_integer!(WIDTH, |Lane| {
        let step = (digit.cast_signed() as Lane).wrapping_mul(factor as Lane);
        *array(&Lane::from_le_bytes(*array(&lane)).wrapping_add(step).to_le_bytes())
    })
}

/// Whether adding a digit to `old` gives `new`, with no wrap-around.
#[inline(always)]
fn leads<const WIDTH: usize>(old: [u8; WIDTH], digit: u8, new: [u8; WIDTH]) -> bool {
    with_integer!(WIDTH, |Lane| {
        let (old, new) = (Lane::from_le_bytes(*array(&old)), Lane::from_le_bytes(*array(&new)));
        (old.wrapping_add(digit.cast_signed() as Lane) == new) & ((digit.cast_signed() < 0) == (new < old))
    })
}

/// The lanes after the last whole group, padded with zeros.
#[inline(always)]
fn last_group<const WIDTH: usize>(lanes: &[[u8; WIDTH]]) -> LaneGroup<WIDTH> {
    let mut group = [[0; WIDTH]; GROUP];
    group[..lanes.len()].copy_from_slice(lanes);
    group
}

/// Visits each group of both states, with its number.
#[inline(always)]
fn compare_groups<const WIDTH: usize>(
    old: &[u8],
    new: &[u8],
    mut visit: impl FnMut(usize, &LaneGroup<WIDTH>, &LaneGroup<WIDTH>),
) {
    let (old, old_rest) = old.as_chunks::<WIDTH>().0.as_chunks();
    let (new, new_rest) = new.as_chunks::<WIDTH>().0.as_chunks();
    for group in 0..old.len().min(new.len()) {
        visit(group, &old[group], &new[group]);
    }
    if !old_rest.is_empty() {
        visit(old.len(), &last_group(old_rest), &last_group(new_rest));
    }
}

/// Lets `visit` change each group, given its number.
#[inline(always)]
fn change_groups<const WIDTH: usize>(bytes: &mut [u8], mut visit: impl FnMut(usize, &mut LaneGroup<WIDTH>)) {
    let (groups, rest) = bytes.as_chunks_mut::<WIDTH>().0.as_chunks_mut();
    for group in 0..groups.len() {
        visit(group, &mut groups[group]);
    }
    if !rest.is_empty() {
        let mut last = last_group(rest);
        visit(groups.len(), &mut last);
        rest.copy_from_slice(&last[..rest.len()]);
    }
}

/// Asks for the same group of the next section, which arrives while this one is worked on.
#[inline(always)]
fn prefetch_next<const WIDTH: usize>(group: &LaneGroup<WIDTH>) {
    for line in 0..WIDTH {
        prefetch(group.as_ptr().cast::<u8>().wrapping_add(SECTION_BYTES + line * LINE_BYTES));
    }
}

/// The largest of the lanes, with some bits flipped and only some kept.
#[inline(always)]
pub(crate) fn largest<const WIDTH: usize>(bytes: &[u8], flipped: u32, kept: u32) -> u32 {
    let lanes = bytes.as_chunks::<WIDTH>().0;
    with_integer!(WIDTH, |Lane| {
        let mut largest: Lane = 0;
        for lane in lanes {
            largest = largest.max((Lane::from_le_bytes(*array(lane)) ^ flipped as Lane) & kept as Lane);
        }
        largest as u32
    })
}

/// Whether two sections are equal.
#[inline(always)]
pub(super) fn are_equal(first: &[u8], second: &[u8]) -> bool {
    let ((first, first_rest), (second, second_rest)) =
        (first.as_chunks::<LINE_BYTES>(), second.as_chunks::<LINE_BYTES>());
    let mut differences = [0; LINE_BYTES];
    for line in 0..first.len().min(second.len()) {
        for byte in 0..LINE_BYTES {
            differences[byte] |= first[line][byte] ^ second[line][byte];
        }
    }
    differences == [0; LINE_BYTES] && first.len() == second.len() && first_rest == second_rest
}

/// Marks the lanes that differ, and returns their number.
#[inline(always)]
pub(crate) fn find<const WIDTH: usize>(
    vectors: impl Vectors,
    old: &[u8],
    new: &[u8],
    marks: &mut [u64],
) -> usize {
    let mut count = 0;
    compare_groups::<WIDTH>(
        old,
        new,
        #[inline(always)]
        |group, old, new| {
            prefetch_next(old);
            marks[group] = vectors.differing(old, new);
            count += marks[group].count_ones() as usize;
        },
    );
    count
}

/// Fills an empty layer with the steps of one digit, marks the lanes that have longer ones, and returns their number.
#[inline(always)]
pub(super) fn take_short_steps<const WIDTH: usize>(
    vectors: impl Vectors,
    old: &[u8],
    new: &[u8],
    marks: &mut [u64],
    layer: &mut Layer,
) -> usize {
    layer.fill(
        0,
        old.len() / WIDTH,
        #[inline(always)]
        |filler| {
            compare_groups::<WIDTH>(
                old,
                new,
                #[inline(always)]
                |group, old, new| {
                    prefetch_next(old);
                    let (digits, is_short) = short_steps(vectors, old, new);
                    filler.add_group(vectors, vectors.test_any(&digits, u8::MAX) & is_short, &digits);
                    marks[group] = !is_short;
                },
            );
        },
    );
    marks.iter().map(|marks| marks.count_ones() as usize).sum()
}

/// The lowest digit of each lane's step, and marks for the steps that have no other.
#[inline(always)]
fn short_steps<const WIDTH: usize>(
    vectors: impl Vectors,
    old: &LaneGroup<WIDTH>,
    new: &LaneGroup<WIDTH>,
) -> (Group, u64) {
    let (mut digits, mut is_short) = ([0; GROUP], [0; GROUP]);
    for lane in 0..GROUP {
        digits[lane] = with_integer!(WIDTH, |Lane| {
            let difference =
                Lane::from_le_bytes(*array(&new[lane])).wrapping_sub(Lane::from_le_bytes(*array(&old[lane])));
            difference.to_le_bytes()[0]
        });
        is_short[lane] = u8::from(leads(old[lane], digits[lane], new[lane])).wrapping_neg();
    }
    (digits, vectors.test(&is_short, 0x80))
}

/// Fills an empty layer with one digit of every step.
#[inline(always)]
pub(super) fn take_digit<const WIDTH: usize>(
    vectors: impl Vectors,
    old: &[u8],
    new: &[u8],
    number: usize,
    layer: &mut Layer,
) {
    layer.fill(
        0,
        old.len() / WIDTH,
        #[inline(always)]
        |filler| {
            compare_groups::<WIDTH>(
                old,
                new,
                #[inline(always)]
                |_, old, new| {
                    let mut digits = [0; GROUP];
                    for lane in 0..GROUP {
                        let step = value(new[lane]) - value(old[lane]);
                        digits[lane] =
                            if WIDTH < 4 { narrow_digit(step as i32, number) } else { digit(step, number) };
                    }
                    filler.add_group(vectors, vectors.test_any(&digits, u8::MAX), &digits);
                },
            );
        },
    );
}

/// Adds the lowest layer, and returns whether every lane stayed in its range.
#[inline(always)]
pub(super) fn add_short_steps<const WIDTH: usize>(
    vectors: impl Vectors,
    layer: &Layer,
    bytes: &mut [u8],
) -> bool {
    with_integer!(WIDTH, |Lane| {
        let (marks, mut rank, mut strays) = (layer.marks(), 0, [0 as Lane; GROUP]);
        change_groups::<WIDTH>(
            bytes,
            #[inline(always)]
            |group, lanes| {
                let digits = vectors.expand(array(layer.digits_from(rank)), marks[group]);
                for lane in 0..GROUP {
                    let (old, step) =
                        (Lane::from_le_bytes(*array(&lanes[lane])), digits[lane].cast_signed() as Lane);
                    let new = old.wrapping_add(step);
                    lanes[lane] = *array(&new.to_le_bytes());
                    // The top bit is set if the addition carries and the step isn't negative, or the other way round.
                    strays[lane] |= (old & step | (old | step) & !new) ^ step;
                }
                rank += marks[group].count_ones() as usize;
            },
        );
        strays.iter().fold(0, |all, stray| all | stray) >> (Lane::BITS - 1) == 0
    })
}

/// Adds whole steps, and returns whether every lane stayed in its range.
#[inline(always)]
pub(super) fn add_layers<const WIDTH: usize>(
    vectors: impl Vectors,
    layers: &[Layer],
    bytes: &mut [u8],
) -> bool {
    let (mut ranks, mut all_values) = ([0; MAX_LAYERS], 0);
    change_groups::<WIDTH>(
        bytes,
        #[inline(always)]
        |group, lanes| {
            if WIDTH < 4 {
                all_values |= i64::from(add_narrow_steps(vectors, layers, group, &mut ranks, lanes));
                return;
            }
            let (steps, _) = next_steps(vectors, layers, group, &mut ranks);
            for lane in 0..GROUP {
                let new = value(lanes[lane]) + steps[lane];
                lanes[lane] = *array(&new.to_le_bytes());
                all_values |= new;
            }
        },
    );
    all_values >> (8 * WIDTH) == 0
}

/// Adds a group's steps to lanes of 1 or 2 bytes, which have one layer more, and returns all bits of the results.
#[inline(always)]
fn add_narrow_steps<const WIDTH: usize>(
    vectors: impl Vectors,
    layers: &[Layer],
    group: usize,
    ranks: &mut [usize; MAX_LAYERS],
    lanes: &mut LaneGroup<WIDTH>,
) -> i32 {
    assert!(layers.len() <= WIDTH + 1);
    let (mut digits, mut all_values) = ([[0; GROUP]; 3], 0);
    for number in 0..layers.len() {
        let marks = layers[number].marks()[group];
        digits[number] = vectors.expand(array(layers[number].digits_from(ranks[number])), marks);
        ranks[number] += marks.count_ones() as usize;
    }
    for lane in 0..GROUP {
        let part = |number: usize| i32::from(digits[number][lane].cast_signed()) << (8 * number);
        let new = value(lanes[lane]) as i32 + part(0) + part(1) + part(2);
        lanes[lane] = *array(&new.to_le_bytes());
        all_values |= new;
    }
    all_values
}

/// The steps of a group's lanes, and marks for those that have one. `ranks` counts each layer's earlier digits.
#[inline(always)]
pub(crate) fn next_steps(
    vectors: impl Vectors,
    layers: &[Layer],
    group: usize,
    ranks: &mut [usize; MAX_LAYERS],
) -> ([i64; GROUP], u64) {
    let (mut steps, mut changed) = ([0; GROUP], 0);
    for number in 0..layers.len() {
        let marks = layers[number].marks()[group];
        if marks != 0 {
            let digits = vectors.expand(array(layers[number].digits_from(ranks[number])), marks);
            for lane in 0..GROUP {
                steps[lane] += i64::from(digits[lane].cast_signed()) << (8 * number);
            }
            ranks[number] += marks.count_ones() as usize;
            changed |= marks;
        }
    }
    (steps, changed)
}
