//! A gather, packed by the copy kernel and by a loop over single bytes.

#![no_main]

use std::sync::LazyLock;

use reshard_base::{decode, encode};
use reshard_fuzz::{LAYOUT, demand, seed};
use reshard_plan::{Gather, Plan};

static EXTENT: LazyLock<Vec<u8>> =
    LazyLock::new(|| (0..1u32 << 18).map(|at| (at.wrapping_mul(2_654_435_761) >> 24) as u8).collect());

/// A gather's fields: each piece's offset, run, and counts with strides, innermost first.
type Pieces = Vec<(u32, u32, Vec<(u32, u32)>)>;

fn walk(offset: u32, run: u32, loops: &[(u32, u32)], out: &mut Vec<u8>) {
    match loops.split_last() {
        None => out.extend(&EXTENT[offset as usize..][..run as usize]),
        Some((&(count, stride), inner)) => {
            (0..count).for_each(|at| walk(offset + at * stride, run, inner, out))
        }
    }
}

libfuzzer_sys::fuzz_target!(init: seed([encode(&Plan::new(&LAYOUT, &demand()).gather(0))]), |data: &[u8]| {
    let Ok(gather) = decode::<Gather>(data, "a gather") else { return };
    let Ok(len) = gather.check(EXTENT.len() as u64) else { return };
    let (mut packed, mut expected) = (vec![0; len as usize], Vec::new());
    gather.pack(&EXTENT[gather.span()], gather.span().start, &mut packed);
    for (offset, run, loops) in decode::<Pieces>(data, "a gather").unwrap() {
        walk(offset, run, &loops, &mut expected);
    }
    assert!(packed == expected);
});
