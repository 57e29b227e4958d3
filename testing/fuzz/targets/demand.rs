//! A reader's demand, its union with another, and their plans.

#![no_main]

use reshard_base::{decode, encode};
use reshard_fuzz::{LAYOUT, check_plan, demand, pack, seed, unpack_demand};
use reshard_plan::Demand;

libfuzzer_sys::fuzz_target!(init: seed([unpack_demand(&demand()), encode(&demand())]), |data: &[u8]| {
    for view in [data, &encode(&pack(data))].into_iter().flat_map(|bytes| decode::<Demand>(bytes, "a demand")) {
        let union = Demand::union([&view, &demand()]);
        assert!(union.covers(&demand()), "one reader's demand must not break another's");
        _ = union.covers(&view);
        check_plan(&LAYOUT, &view);
        check_plan(&LAYOUT, &decode(&encode(&union), "a union").unwrap());
    }
});
