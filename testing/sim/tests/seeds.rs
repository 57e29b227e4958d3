//! Runs the simulation. `RESHARD_SIM_SEEDS` says how many seeds, `RESHARD_SIM_FIRST` where they start, and
//! `RESHARD_SIM_TRACE` prints what happens.

use std::{collections::BTreeMap, env, ops::Range, sync::Mutex, thread};

use reshard_sim::{Report, run, run_at_sites, run_in_racks, run_resumes};

const DEFAULT_SEEDS: Range<u64> = 0..100;
const SEEDS_AT_SITES: Range<u64> = 0..8;
const SEEDS_IN_RACKS: Range<u64> = 0..24;
/// More threads only wait for each other, since every buffer is mapped into one address space.
const MAX_THREADS: usize = 8;

/// A run that checks nothing passes too, so the default seeds must reach all of these.
const MUST_HAPPEN: &[&str] = &[
    "all lose power",
    "array bridged",
    "array overwritten",
    "chain whole on no store",
    "copy repaired",
    "crash",
    "crash during a write",
    "damage found",
    "disk full",
    "duplicate",
    "files lost",
    "fill flipped",
    "fresh backup restored",
    "hold lapsed",
    "leader starts afresh",
    "leases yield",
    "mirror bridged",
    "nameless file recognised",
    "nameless files freed",
    "origin flipped",
    "owner asked for bytes",
    "owner asked for patches",
    "parcel relayed",
    "partition",
    "pause",
    "payload blanked",
    "payload damaged",
    "payload replayed",
    "pin followed",
    "pin moved back",
    "proposal committed by the next leader",
    "proposal lost",
    "publish freed",
    "pull cancelled",
    "pulling ahead",
    "rank catches up",
    "rank killed",
    "read refused",
    "read resolved again",
    "reader killed",
    "redo",
    "request to a deposed leader",
    "revert refused",
    "rollback",
    "rot",
    "rolling restart",
    "small disks",
    "snapshot filled",
    "step skipped",
    "store lost for good",
    "surplus freed",
    "unsynced write torn",
    "version deleted",
    "version read",
    "version reverted",
    "watch overtaken",
    "wipe",
];

/// They must reach these too, between a commit and its saving.
const MUST_HAPPEN_IN_WINDOW: &[&str] = &[
    "bases damaged in the window",
    "committed on an unsaved version",
    "committed with a stand-in",
    "crash in the window",
    "election in the window",
    "version lost",
    "struck beside a stand-in",
    "wipe in the window",
    "writers killed in the window",
];

const MUST_HAPPEN_IN_RACKS: &[&str] = &[
    "rack cut off",
    "rack loses power",
    "rack lost",
    "rack paused",
    "rack wiped",
    "saved with three copies",
    "two stores lost",
];

const MUST_HAPPEN_AT_SITES: &[&str] = &[
    "keeper asked for bytes",
    "keeper asked for patches",
    "kept bytes damaged",
    "reader falls behind",
    "reader host replaced",
    "site cut off",
    "site loses power",
    "version assumed",
    "version assumed wrongly",
];

fn chosen_seeds(default: &Range<u64>) -> Range<u64> {
    let number = |name| env::var(name).ok().map(|text| text.parse::<u64>().expect("a number"));
    let first = number("RESHARD_SIM_FIRST").unwrap_or(default.start);
    first..first + number("RESHARD_SIM_SEEDS").unwrap_or(default.end)
}

fn run_all(run: fn(u64, bool) -> Report, seeds: Range<u64>) -> BTreeMap<u64, Report> {
    let (seeds, reports) = (Mutex::new(seeds), Mutex::new(BTreeMap::new()));
    let next = || seeds.lock().unwrap().next();
    thread::scope(|scope| {
        for _ in 0..thread::available_parallelism().map_or(1, usize::from).min(MAX_THREADS) {
            scope.spawn(|| {
                while let Some(seed) = next() {
                    let report = run(seed, env::var_os("RESHARD_SIM_TRACE").is_some());
                    reports.lock().unwrap().insert(seed, report);
                }
            });
        }
    });
    reports.into_inner().unwrap()
}

#[test]
fn every_promise_is_kept() {
    judge(run, &DEFAULT_SEEDS, &[MUST_HAPPEN, MUST_HAPPEN_IN_WINDOW].concat());
}

#[test]
fn racks_and_third_copies_outlast_their_faults() {
    judge(run_in_racks, &SEEDS_IN_RACKS, MUST_HAPPEN_IN_RACKS);
}

#[test]
fn far_sites_and_their_keepers_outlast_their_faults() {
    judge(run_at_sites, &SEEDS_AT_SITES, MUST_HAPPEN_AT_SITES);
}

fn judge(run: fn(u64, bool) -> Report, default_seeds: &Range<u64>, due: &[&str]) {
    let reports = run_all(run, chosen_seeds(default_seeds));
    let mut counts = BTreeMap::<_, u64>::new();
    for (what, count) in reports.values().flat_map(|report| &report.counts) {
        *counts.entry(*what).or_default() += count;
    }
    println!("{} seeds: {counts:#?}", reports.len());
    let describe = |(seed, report): (&u64, &Report)| {
        Some(format!("RESHARD_SIM_SEEDS=1 RESHARD_SIM_FIRST={seed}: {}", report.violation.as_ref()?))
    };
    let failures: Vec<_> = reports.iter().filter_map(describe).collect();
    assert!(
        failures.is_empty(),
        "{} of {} seeds fail:\n{}",
        failures.len(),
        reports.len(),
        failures.join("\n")
    );
    if chosen_seeds(default_seeds) == *default_seeds {
        let missed: Vec<_> = due.iter().filter(|what| !counts.contains_key(*what)).collect();
        assert!(missed.is_empty(), "this never happened: {missed:?}");
    }
}

#[test]
fn a_seed_replays_exactly() {
    let reports = run_all(run, 0..3);
    assert_eq!(reports, run_all(run, 0..3));
    assert_eq!(run_all(run_at_sites, 3..4), run_all(run_at_sites, 3..4));
    assert_ne!(reports[&0].fingerprint, reports[&1].fingerprint);
}

#[test]
fn no_trainer_that_claims_commits_over_a_state_that_it_has_not_loaded() {
    let reports =
        Vec::from_iter((0..3).map(|seed| run_resumes(seed, env::var_os("RESHARD_SIM_TRACE").is_some())));
    for (seed, report) in reports.iter().enumerate() {
        assert_eq!(report.violation, None, "seed {seed}");
    }
    for event in ["trainer went on", "trainer refused", "claim repeated", "claim unheard", "proposal lost"] {
        assert!(reports.iter().any(|report| report.counts.contains_key(event)), "no run had {event:?}");
    }
}
