//! The rules about holds and silences that take time, with the real client and node on the virtual clock.

use std::env;

use reshard_sim::{Case, run_case};

/// Each seed has another number of stores, and other delays.
const SEEDS: u64 = 3;

fn play(case: Case, seeds: u64) {
    for seed in 0..seeds {
        let violation = run_case(case, seed, env::var_os("RESHARD_SIM_TRACE").is_some()).violation;
        assert!(violation.is_none(), "seed {seed}: {}", violation.unwrap());
    }
}

#[test]
fn a_reader_keeps_its_version_when_its_node_dies_and_a_closed_hold_ends_without_that_node() {
    play(Case::NodeDies, SEEDS);
}

#[test]
fn a_removed_version_stays_held_when_its_holders_node_dies() {
    play(Case::NodeDiesAndVersionIsRemoved, SEEDS);
}

#[test]
fn a_paused_reader_keeps_its_version_when_its_node_restarts_under_a_new_leader() {
    play(Case::NodeRestartsUnderANewLeader, SEEDS);
}

#[test]
fn a_readers_death_ends_its_hold_though_the_leader_never_knew_its_node() {
    play(Case::NodeGoesAndTheLeaderChanges, SEEDS);
}

#[test]
fn a_lapsed_hold_is_taken_again_with_its_tenure_or_its_read_is_refused() {
    play(Case::Released, SEEDS);
}

#[test]
fn a_lapsed_holds_read_is_refused_although_a_chain_still_has_the_bytes() {
    play(Case::ReleasedBelowAChain, SEEDS);
}

#[test]
fn a_hold_outlasts_an_hour_of_silence() {
    play(Case::SilentForOverAnHour, 1);
}

#[test]
fn a_lease_yields_to_a_publish_and_what_a_call_has_returned_does_not() {
    play(Case::DisksFill, SEEDS);
}

#[test]
fn a_call_leaves_a_silent_leader_as_soon_as_another_leads() {
    play(Case::LeaderIsReplaced, SEEDS);
}
