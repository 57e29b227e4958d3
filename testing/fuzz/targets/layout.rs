//! A layout, and plans against it.

#![no_main]

use reshard_fuzz::{LAYOUT, check_layout, pack, seed, unpack};
use reshard_plan::Layout;

libfuzzer_sys::fuzz_target!(init: seed([unpack(&LAYOUT.encode()), LAYOUT.encode()]), |data: &[u8]| {
    [data, &pack(data)].into_iter().flat_map(Layout::decode).for_each(|layout| check_layout(&layout));
});
