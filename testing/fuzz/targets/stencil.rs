//! A stencil, by which a delta is cut. The cut must turn the old packed bytes into the new, and carry their sums.

#![no_main]

use std::sync::LazyLock;

use reshard_base::{decode, encode};
use reshard_fuzz::seed;
use reshard_plan::{
    Cutter, Delta, Lanes, Stencil,
    changes::{self, Changes, ListCodec},
};

/// The widths of the extent's lanes, and the bytes of each. The extent is longer than a cutter's window.
const WIDTHS: [usize; 3] = [4, 2, 1];
const RUN_BYTES: usize = 100_000;

/// A stencil's fields: for each width, each piece's offset, run, and counts with strides, innermost first.
type Fields = [Vec<(u32, u32, Vec<(u32, u32)>)>; 3];

/// The old state, and new ones whose changes are cut as a list and as layers.
static STATES: LazyLock<[Vec<u8>; 3]> = LazyLock::new(|| {
    let noise = |at: u32| (at.wrapping_mul(2_654_435_761) >> 24) as u8;
    let state = |changed: u8| {
        (0..3 * RUN_BYTES as u32).map(move |at| noise(at) ^ u8::from(noise(at ^ at << 7) < changed))
    };
    [0, 3, 45].map(|changed| state(changed).collect())
});
static DELTAS: LazyLock<[Vec<u8>; 2]> = LazyLock::new(|| {
    let lanes = Lanes::from_runs(WIDTHS.map(|width| (width, RUN_BYTES)));
    [1, 2].map(|state| changes::encode(&lanes, &STATES[0], &STATES[state]).unwrap())
});

fn example() -> Fields {
    [
        vec![(8, 12, vec![(5, 40)])],
        vec![(100_002, 66, vec![(4, 200), (3, 9000)])],
        vec![(262_001, 99, vec![(3, 101)])],
    ]
}

libfuzzer_sys::fuzz_target!(init: seed([encode(&example())]), |data: &[u8]| {
    let Ok(stencil) = decode::<Stencil>(data, "a stencil") else { return };
    let Ok(len) = stencil.check(3 * RUN_BYTES as u64) else { return };
    let [old, new, dense] = STATES.each_ref().map(|state| {
        let mut packed = vec![0; len as usize];
        stencil.pack_window(state, 0, &mut packed);
        packed
    });
    let (mut cutter, mut cut, sum) = (Cutter::default(), Vec::new(), stencil.sum(&new) - stencil.sum(&old));
    cutter.load(&Delta::parse(&DELTAS[0]).unwrap()).unwrap();
    if cutter.cut(&stencil, &mut cut).is_err() {
        return;
    }
    let (mut expected, mut at, mut lane) = (Changes::default(), 0, 0);
    for (width, pieces) in WIDTHS.into_iter().zip(decode::<Fields>(data, "a stencil").unwrap()) {
        let bytes: u32 = pieces.iter().map(|(_, run, loops)| loops.iter().fold(*run, |len, (count, _)| len * count)).sum();
        for _ in 0..bytes as usize / width {
            let value = |bytes: &[u8]| bytes[at..at + width].iter().rev().fold(0, |value, &byte| value << 8 | i64::from(byte));
            if value(&new) != value(&old) {
                expected.push(lane, value(&new) - value(&old));
            }
            at += width;
            lane += 1;
        }
    }
    let (mut rest, mut found) = (&cut[..], Changes::default());
    ListCodec::default().decode(&mut rest, lane, &mut found).unwrap();
    assert!(found == expected);
    assert_eq!(rest.try_into().map_or(0, u64::from_le_bytes), u64::from(sum));

    // The layers' sum is the last field of their cut too.
    let (sum, mut cut) = (u64::from(stencil.sum(&dense) - stencil.sum(&old)), Vec::new());
    cutter.load(&Delta::parse(&DELTAS[1]).unwrap()).unwrap();
    cutter.cut(&stencil, &mut cut).unwrap();
    assert!(sum == 0 || cut.ends_with(&sum.to_le_bytes()));
});
