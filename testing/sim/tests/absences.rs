//! What a sync costs while a holder is away, with the real writer, stores and leader on the virtual clock.

use std::env;

use reshard_sim::{Absence, Outage, RackStory, run_absence, run_rack_story};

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
    let reports = Vec::from_iter((0..6).map(|seed| run_absence(Absence::OutlastsTheTrail, seed, false)));
    assert_eq!(reports.iter().find_map(|report| report.violation.as_ref()), None);
    // With other seeds repair has replaced the holder by then.
    assert!(reports.iter().any(|report| report.counts.contains_key("trail filled")));
}

#[test]
fn no_stand_in_counts_on_a_version_that_is_not_kept_for_it() {
    play(Absence::AfterARevert);
}

/// An open bug, which `journal/bugs/publish-copies-a-full-holders-chains.md` describes.
#[test]
#[should_panic(expected = "the publish copied a chain")]
fn a_sync_costs_its_change_when_a_holder_is_full() {
    play(Absence::Full);
}

/// Most of these stories need five hosts, which only some seeds have.
fn play_in_racks(story: RackStory) {
    let trace = env::var_os("RESHARD_SIM_TRACE").is_some();
    let reports = (0..).map(|seed| (seed, run_rack_story(story, seed, trace)));
    for (seed, report) in reports.filter(|(_, report)| report.counts.contains_key("story played")).take(4) {
        assert!(report.violation.is_none(), "{story:?}, seed {seed}: {}", report.violation.unwrap());
    }
}

#[test]
fn a_silent_rack_is_waited_for_twice_and_keeps_its_chains() {
    [2, 3].into_iter().for_each(|copies| play_in_racks(RackStory::RackIsCutOff { copies }));
}

#[test]
fn a_rack_that_returns_after_repair_gets_its_own_chains_back() {
    play_in_racks(RackStory::RackReturnsLate);
}

#[test]
fn a_version_that_loses_its_copies_while_it_waits_for_a_rack_is_called_lost() {
    play_in_racks(RackStory::OnlyRackLosesItsFiles);
}

#[test]
fn a_deleted_version_waits_for_the_later_move_of_its_pin_and_is_lost_with_it() {
    [false, true].into_iter().for_each(|is_lost| play_in_racks(RackStory::PinIsOvertaken { is_lost }));
}

#[test]
fn copies_from_before_the_racks_were_named_are_moved_apart() {
    play_in_racks(RackStory::NamedUnderATrainer);
}

#[test]
fn with_one_holder_of_three_away_a_sync_costs_its_change_even_if_nobody_can_stand_in() {
    play_in_racks(RackStory::ThirdHolderIsAway);
}

#[test]
fn existing_versions_gain_and_lose_a_third_copy_under_a_trainer() {
    play_in_racks(RackStory::CopiesChange);
}

#[test]
fn chains_are_at_another_site_only_while_the_writers_has_too_few_stores() {
    play_in_racks(RackStory::SiteIsShortOfStores);
}

#[test]
fn a_relaunch_after_an_outage_fills_from_the_hosts_own_bases() {
    Outage::ThenARelaunch.play(0);
}

#[test]
fn a_store_regains_its_chains_after_an_outage_for_the_deltas_that_it_lacks() {
    Outage::ThenSyncs.play(0);
}

#[test]
fn no_sync_waits_for_a_drain_to_copy_chains() {
    Outage::Drain.play(0);
}

#[test]
fn a_rank_that_closes_again_after_a_moved_pin_holds_up_no_change() {
    play(Absence::AfterAMovedPin);
}
