//! The rules that depend on time, on a clock of the test's own.

use super::*;

const SECOND: Duration = Duration::from_secs(1);

fn history(listed: &[u64]) -> History {
    History { listed: listed.iter().map(|number| (*number, *number)).collect(), ..History::default() }
}

fn sighting(version: u64) -> Sighting {
    let (version, age_ms) = (Some(version), Some(0));
    Sighting {
        version,
        time_ms: version,
        age_ms,
        silent_ms: 0,
        is_hung: false,
        stale: None,
        clock_ms: 500,
        first_tokens: vec![],
    }
}

/// A replica that has version 2.
fn replica(listed: &[u64], now: Instant) -> State {
    let mut state = State { max_behind: 3, ..State::default() };
    state.note_sighting(Ok(sighting(2)), now, now);
    assert_eq!(state.verdict(), Verdict::Unknown);
    state.note_history(history(listed), now);
    state
}

#[test]
fn a_replica_with_a_removed_version_is_ready_until_its_deadline() {
    for (listed, failed, grace) in [
        (&[][..], None, WITHDRAWN_SERVES),
        (&[1], Some(1), WITHDRAWN_SERVES),
        (&[1], None, WITHDRAWN_SERVES_AT_MOST),
    ] {
        let start = Instant::now();
        let mut state = State { failed, ..replica(listed, start) };
        assert!(!state.has_reached(None) && state.target() == listed.last().copied());
        for (now, verdict) in [(start + grace - SECOND, Verdict::Fresh), (start + grace, Verdict::Stale(2))] {
            state.note_sighting(Ok(sighting(2)), now, now);
            assert_eq!(state.verdict(), verdict);
        }
    }
}

#[test]
fn a_new_follower_gives_a_removed_version_no_second_deadline() {
    let now = Instant::now();
    let mut state = State::default();
    state.note_sighting(Ok(Sighting { stale: Some(2), ..sighting(2) }), now, now);
    state.note_history(history(&[]), now);
    assert_eq!(state.verdict(), Verdict::Stale(2));
}

#[test]
fn a_turn_that_may_have_run_out_is_neither_used_nor_claimed() {
    let start = Instant::now();
    let mut state = replica(&[2, 3], start);
    state.ask_for_a_turn();
    (state.order.turn, state.ordered_at) = (state.attempt, Some(start));
    state.give_up_a_lapsed_turn(start + SECOND);
    assert!(state.may_start(start + SECOND) && !state.may_start(start + TURN_LEASE));
    assert_eq!(state.start_by_ms(), Some(10_500));
    state.give_up_a_lapsed_turn(start + TURN_LEASE);
    assert!(state.progress().attempt.is_some_and(|attempt| Some(attempt) != state.order.turn));
}

#[test]
fn silent_ranks_lose_their_turn_before_the_replica_loses_its_version() {
    let now = Instant::now();
    let mut state = replica(&[2, 3], now);
    state.ask_for_a_turn();
    state.note_sighting(Ok(Sighting { silent_ms: 10_000, ..sighting(2) }), now, now);
    assert!(state.progress() == ReplicaProgress::default() && state.status().ready);
    state.note_sighting(Ok(Sighting { silent_ms: 30_000, is_hung: true, ..sighting(2) }), now, now);
    assert!(!state.status().ready && state.verdict() == Verdict::Unknown);
}

#[test]
fn a_forgotten_version_ends_a_wait_only_if_it_is_known_to_be_this_clusters() {
    let (now, later) = (Instant::now(), || History { forgotten: 20, pinned: vec![281], ..history(&[281]) });
    let mut stranger = State { is_pinned: true, max_behind: 3, ..State::default() };
    stranger.note_sighting(Ok(sighting(2)), now, now);
    stranger.note_history(later(), now);
    assert!(!stranger.has_reached(None) && !stranger.has_reached(Some(2)));
    assert_eq!(stranger.target(), Some(281));

    let mut known = replica(&[2], now);
    known.note_history(later(), now);
    assert!(known.has_reached(None));
}

#[test]
fn a_forgotten_version_stays_ready_only_if_it_is_known_to_be_this_clusters() {
    for (is_known, verdict) in [(false, Verdict::Stale(2)), (true, Verdict::Fresh)] {
        let start = Instant::now();
        let mut state = State { is_pinned: true, max_behind: 3, failed: Some(281), ..State::default() };
        state.note_sighting(Ok(sighting(2)), start, start);
        if is_known {
            state.note_history(History { pinned: vec![2], ..history(&[2]) }, start);
        }
        for now in [start, start + WITHDRAWN_SERVES] {
            state.note_history(History { forgotten: 20, pinned: vec![281], ..history(&[281]) }, now);
        }
        assert_eq!(state.verdict(), verdict);
    }
}

#[test]
fn a_replica_goes_back_only_to_the_newest_version() {
    let now = Instant::now();
    assert!(replica(&[1], now).objection(1).is_none());
    assert!(replica(&[1, 3], now).objection(1).is_some());
    assert!(replica(&[1, 3, 4], now).objection(3).is_none());
}
