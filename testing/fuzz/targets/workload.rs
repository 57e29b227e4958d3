//! A workload file.

#![no_main]

use reshard_fuzz::seed;

const SEEDS: [&[u8]; 2] = [
    include_bytes!("../../../crates/bench/src/workload/quick.json"),
    include_bytes!("../../../bench/workloads/halvard-faults.json"),
];

libfuzzer_sys::fuzz_target!(init: seed(SEEDS.map(Vec::from)), |data: &[u8]| {
    _ = reshard_bench::check_workload(&String::from_utf8_lossy(data));
});
