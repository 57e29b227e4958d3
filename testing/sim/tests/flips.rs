//! Bits that flip in a trainer's memory after the writer's proof.

use std::{collections::BTreeSet, env};

use reshard_sim::{Case, Flips, run_case};

/// Returns all that has happened. The stores of every other seed read nothing back.
fn play(flips: Flips, seeds: u64) -> BTreeSet<&'static str> {
    let run = |seed| {
        let case = Case::BitsFlip { flips, trusts_disk: seed % 2 == 0 };
        let report = run_case(case, seed, env::var_os("RESHARD_SIM_TRACE").is_some());
        assert!(report.violation.is_none(), "seed {seed}: {}", report.violation.unwrap());
        report.counts.into_keys()
    };
    (0..seeds).flat_map(run).collect()
}

#[test]
fn no_damaged_delta_or_seal_is_committed_and_every_publish_succeeds() {
    let happened = play(Flips::Many, 12);
    assert_eq!(happened.iter().filter(|what| what.contains("flipped")).count(), 6, "{happened:?}");
    // A store would find damage only in what it had taken.
    assert!(happened.contains("version read") && !happened.contains("damage found"), "{happened:?}");
}

#[test]
fn a_publish_fails_if_its_snapshot_is_damaged_too() {
    play(Flips::WithSnapshots, 4);
}
