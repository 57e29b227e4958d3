//! What a sync costs while a holder is away, with the real writer, stores and leader on the virtual clock.

use std::env;

use reshard_sim::{Absence, run_absence};

/// Each seed has another number of stores, and other delays.
fn play(story: Absence) {
    for seed in 0..6 {
        let violation = run_absence(story, seed, env::var_os("RESHARD_SIM_TRACE").is_some()).violation;
        assert!(violation.is_none(), "{story:?}, seed {seed}: {}", violation.unwrap());
    }
}

#[test]
fn a_holder_that_is_away_is_waited_for_once_and_keeps_its_chains() {
    [Absence::Killed, Absence::Paused, Absence::CutOff].into_iter().for_each(play);
}

#[test]
fn a_holder_that_falls_silent_before_it_confirms_gets_a_stand_in() {
    play(Absence::SilentAfterItsPut);
}

#[test]
fn a_holder_that_returns_as_the_other_leaves_fills_its_gap_from_the_stand_in() {
    play(Absence::OneAfterTheOther);
}

#[test]
fn a_stand_in_serves_patches_and_its_deltas_are_joined_with_the_absent_holders_base() {
    play(Absence::OtherIsWiped);
}

#[test]
fn the_deltas_of_several_stand_ins_are_joined() {
    let reports = Vec::from_iter((0..6).map(|seed| run_absence(Absence::StandInChanges, seed, false)));
    assert_eq!(reports.iter().find_map(|report| report.violation.as_ref()), None);
    assert!(reports.iter().any(|report| report.counts.contains_key("stand-in changed")));
}

#[test]
fn a_version_is_not_lost_while_its_stand_in_is_only_away() {
    play(Absence::StandInIsAway);
}

#[test]
fn a_slow_holder_still_gets_its_delta_from_the_writer() {
    play(Absence::Slow);
}

#[test]
fn a_dead_holder_is_replaced_at_once_for_a_caller_that_waits() {
    play(Absence::Awaited);
}

#[test]
fn stand_ins_take_no_version_beyond_the_bound_on_unsaved_ones() {
    play(Absence::OutlastsTheTrail);
}

#[test]
fn no_stand_in_counts_on_a_version_that_is_not_kept_for_it() {
    play(Absence::AfterARevert);
}
