//! The ranks' declarations, and the layout that is sealed from them.

#![no_main]

use reshard_base::{decode, encode};
use reshard_fuzz::{check_layout, declarations, pack, seed, unpack};
use reshard_plan::{Declaration, Layout};

/// A declaration's fields: the world size and two records.
type Fields = (u32, Vec<u8>, Vec<u8>);

fn uncompressed() -> Vec<u8> {
    let ranks: Vec<Fields> = decode(&encode(&declarations()), "declarations").unwrap();
    encode(&ranks.iter().map(|(size, a, b)| (size, unpack(a), unpack(b))).collect::<Vec<_>>())
}

libfuzzer_sys::fuzz_target!(init: seed([uncompressed(), encode(&declarations())]), |data: &[u8]| {
    let Ok(ranks) = decode::<Vec<Fields>>(data, "declarations") else { return };
    let packed = encode(&ranks.iter().map(|(size, a, b)| (size, pack(a), pack(b))).collect::<Vec<_>>());
    for bytes in [data, &packed] {
        if let Ok(layout) = Layout::seal(&decode::<Vec<Declaration>>(bytes, "declarations").unwrap()) {
            check_layout(&Layout::decode(&layout.encode()).expect("a sealed layout can be decoded"));
        }
    }
});
