//! A list of changes from a peer. Whatever is accepted must be sound, and survive a round trip.

#![no_main]

use reshard_fuzz::seed;
use reshard_plan::changes::{Changes, ListCodec};

const LIMIT: u32 = 30_000_000;

fn list(count: u32, gap: u32, magnitude: i64) -> Vec<u8> {
    let indices: Vec<_> = (0..count).map(|at| at * gap + at * at % gap).collect();
    let steps: Vec<_> = (0..count as usize).map(|at| [1, -1, magnitude, -1, -magnitude][at % 5]).collect();
    let mut bytes = Vec::new();
    ListCodec::default().encode(&indices, &steps, &mut bytes);
    bytes
}

libfuzzer_sys::fuzz_target!(
    init: seed([list(300, 50, 7), list(130, 1, 300), list(9, 3_000_000, u32::MAX.into())]),
    |data: &[u8]| {
        let (mut codec, mut list) = (ListCodec::default(), Changes::default());
        if codec.decode(&mut &data[..], LIMIT, &mut list).is_ok() {
            assert!(list.indices.iter().all(|&index| index < LIMIT));
            let (mut bytes, mut again) = (Vec::new(), Changes::default());
            codec.encode(&list.indices, &list.steps, &mut bytes);
            let mut unread = &bytes[..];
            codec.decode(&mut unread, LIMIT, &mut again).unwrap();
            assert!(again == list && unread.is_empty());
        }
    }
);
